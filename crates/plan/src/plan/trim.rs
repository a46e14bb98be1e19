//! Finds the slots that each operator must keep with its rows: those that something above it reads.

use conclave_transaction::Intent;

use super::*;

/// Those of `slots` that are among `needed`, which is sorted.
fn among(mut slots: Vec<Slot>, needed: &[Slot]) -> Vec<Slot> {
    slots.retain(|slot| needed.binary_search(slot).is_ok());
    sorted(slots)
}

fn sorted(mut slots: Vec<Slot>) -> Vec<Slot> {
    slots.sort_unstable();
    slots.dedup();
    slots
}

fn with_reads<'e>(
    slots: &[Slot],
    expressions: impl IntoIterator<Item = &'e Expression>,
) -> Vec<Slot> {
    let mut slots = slots.to_vec();
    expressions.into_iter().for_each(|expression| expression.add_reads(&mut slots));
    sorted(slots)
}

impl Node {
    pub(super) fn trim(&mut self, above: &[Slot]) {
        let above = &sorted(above.to_vec())[..];
        if let Self::Project { assignments, .. } = self {
            assignments.retain(|(slot, value)| above.contains(slot) || value.as_slot().is_none());
        }
        let mut below = with_reads(above, self.expressions());
        match self {
            Self::Scan(scan) if scan.intent == Intent::Read => {
                let slots = scan.row().zip(&mut scan.wanted);
                slots.for_each(|(slot, wanted)| *wanted &= below.binary_search(&slot).is_ok());
            }
            Self::Sort(sort) => sort.carried = among(sort.input.slots(), above),
            Self::Window(window) => window.carried = among(window.input.slots(), above),
            Self::Aggregate(grouping) => {
                grouping.carried = among(std::mem::take(&mut grouping.carried), above);
            }
            Self::SetOperation { counts, .. } => below.extend(*counts),
            Self::Recursion(recursion) => below.extend(recursion.slots.clone()),
            Self::Join(join) => return join.trim(above, below),
            _ => {}
        }
        self.inputs_mut().into_iter().for_each(|input| input.trim(&below));
    }
}

impl Join {
    fn trim(&mut self, above: &[Slot], mut own: Vec<Slot>) {
        let mut after_probe = with_reads(above, &self.conditions);
        if let JoinKind::Apply(apply) = &self.kind {
            let query = &apply.subquery.as_subquery().expect("it is one").query;
            let mut read = with_reads(&[], &query.outputs);
            add_all_reads(&query.node, &mut read);
            // What is above reads the subquery's slots only by running it as it was written.
            after_probe = sorted(read);
            own.extend(&after_probe);
        }
        self.right.trim(&own);
        add_all_reads(&self.right, &mut own);
        self.left.trim(&own);
        self.carried =
            [among(self.left.slots(), &sorted(own)), among(self.right.slots(), &after_probe)];
    }
}

fn add_all_reads(node: &Node, slots: &mut Vec<Slot>) {
    node.expressions().into_iter().for_each(|expression| expression.add_reads(slots));
    node.inputs().into_iter().for_each(|input| add_all_reads(input, slots));
}
