//! Which variables an instruction may read.

use super::Instruction;
use crate::plan::{Action, Body, Expression, JoinKind, Node, Plan, Query, Slot};

/// Of nodes and expressions. A larger instruction is taken to read all.
const PARTS_MAX: usize = 512;

/// What is yet to be looked at.
#[derive(Default)]
struct Pending<'p> {
    nodes: Vec<&'p Node>,
    expressions: Vec<&'p Expression>,
}

impl<'p> Pending<'p> {
    fn add_query(&mut self, query: &'p Query) {
        self.nodes.push(&query.node);
        self.expressions.extend(&query.outputs);
    }

    fn add_plan(&mut self, plan: &'p Plan) -> Option<()> {
        match &plan.body {
            Body::Query(query) => self.add_query(query),
            Body::Call(call) => self.expressions.extend(&call.arguments),
            Body::Modify(_) => {}
            _ => return None,
        }
        for modify in plan.modifications() {
            self.nodes.push(&modify.source);
            self.expressions.extend(&modify.returning);
            let assignments = match &modify.action {
                Action::Insert { values, on_conflict } => {
                    self.expressions.extend(values);
                    self.expressions.extend(on_conflict.iter().flat_map(|it| &it.filter));
                    on_conflict.as_ref().and_then(|it| it.assignments.as_ref())
                }
                Action::Update { assignments, .. } => Some(assignments),
                Action::Delete { .. } => None,
            };
            self.expressions.extend(assignments.into_iter().flatten().map(|it| &it.1));
        }
        Some(())
    }

    /// Only for the kinds of nodes that surely read a variable nowhere but in their expressions.
    fn add_parts_of(&mut self, node: &'p Node) -> Option<()> {
        use Node::*;
        match node {
            Once | Scan(_) | Values { .. } | Series(_) | Unnest(_) | Prelude { .. } => {}
            Routine { .. } | Filter { .. } | Project { .. } | Limit { .. } => {}
            Aggregate(_) | Sort(_) | Append(_) => {}
            Join(join) if !matches!(join.kind, JoinKind::Apply(_)) => {}
            Adaptive(query) => self.nodes.push(&query.by_rules),
            _ => return None,
        }
        self.nodes.extend(node.inputs());
        self.expressions.extend(node.expressions());
        Some(())
    }
}

impl Instruction {
    /// The slots that it may read, if that is easy to tell. Those of its statement are among them.
    pub fn reads(&self) -> Option<Vec<Slot>> {
        let (mut pending, mut slots) = (Pending::default(), Vec::new());
        match self {
            Self::Assign(_, value) | Self::JumpUnless(value, _) => pending.expressions.push(value),
            Self::Run { plan, .. } | Self::Open { plan, returned: None } => {
                pending.add_plan(plan)?
            }
            Self::Emit(values) => pending.expressions.extend(values),
            Self::Raise(raise) => pending.expressions.extend(raise.parts()),
            Self::Fetch { .. } | Self::Unprotect | Self::Fail(_) => {}
            _ => return None,
        }
        for _ in 0..PARTS_MAX {
            if let Some(part) = pending.expressions.pop() {
                slots.extend(part.as_slot());
                pending.expressions.extend(&part.operands);
                part.as_subquery().into_iter().for_each(|it| pending.add_query(&it.query));
            } else if let Some(node) = pending.nodes.pop() {
                pending.add_parts_of(node)?;
            } else {
                return Some(slots);
            }
        }
        None
    }
}
