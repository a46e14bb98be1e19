//! Keeps a node that is run for each row of another from comparing every pair, where an equality could be hashed.
//!
//! Whether that pays is known only as it runs: a key's bound may leave ten rows, or a million. So the plan stays as it
//! is, and only says what could be hashed. The executor does so once the runs have wasted as much as that costs. The
//! rows then come in the same order as before.

use std::mem::take;

use super::join::hash_key;
use super::*;

/// A scan, or a filter, whose conditions compare its rows with values that change from run to run.
#[derive(Clone, Serialize)]
pub struct Rescan {
    pub input: Node,
    #[serde(skip)]
    pub hashing: Arc<Hashing>,
}

pub struct Hashing {
    /// The changing values by which a scan finds its keys. Each choice of them has a table of its own.
    pub prefix: Vec<Expression>,
    /// What must be equal: of the changing values, and of the rows.
    pub keys: [Vec<Expression>; 2],
    /// The conditions that are the same for every run.
    pub fixed: Vec<Expression>,
    /// All others.
    pub rest: Vec<Expression>,
    changing: Vec<Slot>,
}

impl Rescan {
    /// All the rows that any run with the present prefix could give, and more.
    pub fn rows(&self) -> Node {
        let mut scan = match &self.input {
            Node::Scan(scan) => scan.clone(),
            Node::Filter { input, .. } => return Node::clone(input),
            _ => unreachable!("nothing else has conditions"),
        };
        // The conditions that have given the bounds are in the filter too.
        for bound in [&mut scan.access.lower, &mut scan.access.upper] {
            bound.take_if(|it| it.0.reads_any(&self.hashing.changing));
        }
        (scan.filter, scan.enough, scan.cuts) = Default::default();
        Node::Scan(scan)
    }
}

impl Hashing {
    fn of(conditions: &[Expression], own: &[Slot], changing: &[Slot]) -> Option<Self> {
        let (prefix, keys, fixed, rest) = Default::default();
        let mut hashing = Self { prefix, keys, fixed, rest, changing: changing.to_vec() };
        // A volatile condition must meet the same rows as before.
        let mut may_move = true;
        for condition in conditions {
            may_move &= condition.is_steady();
            let key = hash_key(condition, changing, own)
                .filter(|(outer, inner)| outer.reads_any(changing) && inner.reads_any(own));
            match key {
                Some((outer, inner)) if may_move => {
                    hashing.keys[0].push(outer.clone());
                    hashing.keys[1].push(inner.clone());
                }
                _ if may_move && !condition.has_task() && !condition.reads_any(changing) => {
                    hashing.fixed.push(condition.clone())
                }
                _ => hashing.rest.push(condition.clone()),
            }
        }
        Some(hashing).filter(|it| !it.keys[0].is_empty())
    }
}

impl Node {
    /// For a finished plan. The `changing` slots are all that it reads from outside and that are not the same for the
    /// whole statement.
    pub(super) fn prepare_for_rescans(&mut self, changing: &[Slot], is_repeated: bool) {
        match self {
            Self::Join(join) => {
                join.left.prepare_for_rescans(changing, is_repeated);
                match join.method {
                    Method::Loop => join.right.prepare_for_rescans(
                        &[changing, &join.left.slots()].concat(),
                        is_repeated || !join.left.is_single(),
                    ),
                    Method::Lookup => {}
                    Method::Hash
                        if is_repeated
                            && join.right.is_fixed(changing)
                            && join.keys[1]
                                .iter()
                                .all(|it| it.is_steady() && !it.reads_any(changing)) =>
                    {
                        join.fixed_right = Some(Arc::default());
                        join.right.prepare_for_rescans(&[], false);
                    }
                    _ => join.right.prepare_for_rescans(changing, is_repeated),
                }
            }
            Self::Recursion(recursion) => {
                let with_row =
                    Vec::from_iter(changing.iter().copied().chain(recursion.current.clone()));
                recursion.terms[0].prepare_for_rescans(changing, is_repeated);
                recursion.terms[1].prepare_for_rescans(&with_row, true);
            }
            _ => {
                let inputs = self.inputs_mut().into_iter();
                inputs.for_each(|it| it.prepare_for_rescans(changing, is_repeated));
            }
        }
        if is_repeated && let Some(hashing) = self.hashing(changing) {
            *self = Self::Rescan(Box::new(Rescan { input: take(self), hashing: hashing.into() }));
        }
    }

    fn hashing(&self, changing: &[Slot]) -> Option<Hashing> {
        match self {
            Self::Scan(scan) if !scan.has_whole_keys() && scan.early_lock.is_none() => {
                let equal = Access { lower: None, upper: None, ..scan.access.clone() };
                let prefix = equal.expressions().filter(|it| it.reads_any(changing)).cloned();
                let hashing = Hashing::of(&scan.filter, &Vec::from_iter(scan.row()), changing)?;
                Some(Hashing { prefix: prefix.collect(), ..hashing })
                    .filter(|it| it.prefix.iter().all(Expression::is_steady))
            }
            // Changes in `WITH` are not made ahead of need.
            Self::Filter { input, conditions }
                if !input.is_single()
                    && input.is_fixed(changing)
                    && !input.any(&|it| matches!(it, Self::Prelude { .. })) =>
            {
                Hashing::of(conditions, &input.slots(), changing)
            }
            _ => None,
        }
    }

    /// Whether the rows of one run may stand for those of all.
    fn is_fixed(&self, changing: &[Slot]) -> bool {
        let has_hidden_input = |node: &Self| match node {
            Self::Spooled { source, .. } => source.is_current.is_some(),
            other => matches!(other, Self::Matches { .. }),
        };
        self.is_steady() && !self.reads_any(changing) && !self.any(&has_hidden_input)
    }
}

impl Expression {
    /// Whether it has a subquery that may come to hash its rows. A join could do so with more than fit in memory.
    pub(super) fn has_rescan(&self) -> bool {
        let has_it = |it: &Subquery| it.query.node.any(&|it| matches!(it, Node::Rescan(_)));
        self.any(&|part| part.as_subquery().is_some_and(has_it))
    }
}
