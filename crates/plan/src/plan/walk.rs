//! Questions about all the parts of a plan.

use super::*;

impl Node {
    pub(crate) fn inputs_mut(&mut self) -> Vec<&mut Self> {
        match self {
            Self::Filter { input, .. } | Self::Project { input, .. } => vec![input],
            Self::Distinct { input, .. } | Self::Limit { input, .. } => vec![input],
            Self::SetOperation { input, .. } => vec![input],
            Self::Join(join) => vec![&mut join.left, &mut join.right],
            Self::Aggregate(grouping) => vec![&mut grouping.input],
            Self::Window(window) => vec![&mut window.input],
            Self::Sort(sort) => vec![&mut sort.input],
            Self::Append(branches) => branches.iter_mut().collect(),
            Self::Recursion(recursion) => recursion.terms.iter_mut().collect(),
            Self::Adaptive(adaptive) => vec![&mut adaptive.by_rules],
            Self::Rescan(rescan) => vec![&mut rescan.input],
            leaf => {
                assert!(leaf.inputs().is_empty(), "a node with inputs is not listed");
                Vec::new()
            }
        }
    }

    /// Those that it evaluates itself.
    pub fn expressions(&self) -> Vec<&Expression> {
        fn of_limit(limit: &Limit) -> [&Expression; 2] {
            [&limit.count, &limit.offset]
        }
        match self {
            Self::Once | Self::Prelude { .. } | Self::CopyIn(_) | Self::Matches { .. } => {
                Vec::new()
            }
            Self::Spooled { source, .. } => source.outer.iter().collect(),
            Self::Append(_) | Self::Recursion(_) => Vec::new(),
            Self::SetOperation { .. } | Self::Adaptive(_) | Self::Rescan(_) => Vec::new(),
            Self::Scan(scan) => {
                let limit = scan.enough.iter().flat_map(of_limit);
                scan.access.expressions().chain(&scan.filter).chain(limit).collect()
            }
            Self::Values { rows, .. } => rows.iter().flatten().collect(),
            Self::Unnest(unnest) => {
                let arrays = unnest.lists.iter().flat_map(|list| match &list.source {
                    ListSource::Array(array) => std::slice::from_ref(array),
                    ListSource::System(_, Some(key)) => &key.values,
                    ListSource::System(_, None) | ListSource::Sequence(_) => &[],
                });
                arrays.collect()
            }
            Self::Series(series) => series.bounds.iter().collect(),
            Self::Routine { call, .. } => call.arguments.iter().collect(),
            Self::Filter { conditions: all, .. } | Self::Distinct { keys: all, .. } => {
                all.iter().collect()
            }
            Self::Project { assignments, .. } => {
                assignments.iter().map(|(_, value)| value).collect()
            }
            Self::Limit { limit, .. } => of_limit(limit).into(),
            Self::Join(join) => {
                let apply = if let JoinKind::Apply(apply) = &join.kind {
                    Some(&apply.subquery)
                } else {
                    None
                };
                join.keys.iter().flatten().chain(&join.conditions).chain(apply).collect()
            }
            Self::Aggregate(grouping) => {
                let calls = grouping.calls.iter().flat_map(|call| {
                    let order = call.order.iter().map(|key| &key.expression);
                    call.arguments.iter().chain(&call.filter).chain(order)
                });
                grouping.keys.iter().map(|(_, key)| key).chain(calls).collect()
            }
            Self::Window(window) => {
                let Window { partition, order, call, .. } = &**window;
                let distances = call.frame.iter().filter_map(|edge| match edge {
                    FrameEdge::Row { distance, .. } => Some(distance),
                    FrameEdge::Partition | FrameEdge::Peers => None,
                });
                let own = call.arguments.iter().chain(&call.filter).chain(distances);
                partition.iter().chain(order).chain(own).collect()
            }
            Self::Sort(sort) => {
                let limit = sort.limit.iter().flat_map(of_limit);
                sort.keys.iter().map(|key| &key.expression).chain(limit).collect()
            }
        }
    }

    /// Whether `test` holds for it, or for a node below it. Subqueries are not looked into.
    pub fn any(&self, test: &dyn Fn(&Self) -> bool) -> bool {
        test(self) || self.inputs().into_iter().any(|input| input.any(test))
    }

    pub(crate) fn any_scan(&self, test: &dyn Fn(&Scan) -> bool) -> bool {
        self.any(&|node| matches!(node, Self::Scan(scan) if test(scan)))
    }

    /// Visits it and all below it, and the same in the subqueries that a join could take over.
    pub fn visit<'n>(&'n self, visit: &mut dyn FnMut(&'n Self)) {
        let (mut pending, mut seen) = (vec![self], conclave_types::HashSet::default());
        while let Some(node) = pending.pop() {
            visit(node);
            pending.extend(node.inputs());
            if let Self::Spooled { source, .. } = node {
                let logical = source.rows.logical.iter().map(|(node, _)| node);
                pending.extend(logical.filter(|node| seen.insert(address(node))));
            }
            for expression in node.expressions() {
                expression.visit(&mut |part| {
                    let logical = part.as_subquery().and_then(|subquery| subquery.logical.as_ref());
                    pending.extend(
                        logical.map(|(node, _)| node).filter(|node| seen.insert(address(node))),
                    );
                });
            }
        }
    }

    /// How many parts the expressions of all that [`Self::visit`] finds have.
    pub fn size(&self) -> usize {
        let mut size = 0;
        self.visit(&mut |node| {
            node.expressions().iter().for_each(|it| it.visit(&mut |_| size += 1))
        });
        size
    }

    pub fn reads_any(&self, slots: &[Slot]) -> bool {
        self.any(&|node| node.expressions().iter().any(|it| it.reads_any(slots)))
    }

    pub(crate) fn reads_a_whole_table(&self) -> bool {
        self.any_scan(&|scan| scan.access.equal.is_empty() && scan.enough.is_none())
    }

    /// Whether the query has put its rows in an order. It must not have been planned yet.
    pub fn is_sorted(&self) -> bool {
        match self {
            Self::Sort(_) => true,
            Self::Append(_) | Self::Aggregate(_) => false,
            other => other.inputs().first().is_some_and(|input| input.is_sorted()),
        }
    }

    /// Whether its first rows come before any large input has been read whole.
    pub(crate) fn can_stop_early(&self) -> bool {
        !self.any(&|node| match node {
            Self::Sort(_) => true,
            Self::Aggregate(grouping) => !grouping.is_streamed || grouping.keys.is_empty(),
            Self::Join(join) => join.method == Method::Hash && matches!(join.kind, JoinKind::Inner),
            _ => false,
        })
    }

    /// Whether nobody can tell which rows it reads, or when.
    pub fn is_steady(&self) -> bool {
        self.is_steady_with(&[])
    }

    /// The same, for one who knows these routines to be `stable`.
    pub fn is_steady_with(&self, stable: &[crate::catalog::RoutineId]) -> bool {
        let is_limited = self.any(&|node| matches!(node, Self::Limit { .. }));
        !self.any(&|node| match node {
            Self::Routine { call, .. } if !stable.contains(&call.routine) => true,
            Self::Spooled { source, .. } => !source.rows.is_steady,
            Self::Scan(scan) if scan.skips_locked || (scan.is_locked && is_limited) => true,
            _ => !node.expressions().into_iter().all(Expression::is_steady),
        })
    }

    /// Whether two runs of it surely give the same rows, in some order, and do nothing else.
    pub fn is_repeatable(&self) -> bool {
        !self.any(&|node| match node {
            _ if node.expressions().into_iter().any(Expression::has_task) => true,
            Self::Scan(scan) => scan.is_locked,
            Self::Once | Self::Values { .. } | Self::Series(_) | Self::Unnest(_) => false,
            Self::Prelude { .. } => false,
            // A second run may pass the node that has it filled anew.
            Self::Spooled { source, .. } => source.is_current.is_some(),
            Self::Filter { .. } | Self::Project { .. } | Self::Join(_) | Self::Append(_) => false,
            _ => true,
        })
    }

    /// Whether a worker can run it, with nothing but a snapshot and a copy of the frame's slots.
    pub fn is_portable(&self) -> bool {
        !self.any(&|node| match node {
            Self::Routine { .. } | Self::Prelude { .. } | Self::CopyIn(_) => true,
            Self::Spooled { source, .. } => source.is_lazy,
            Self::Unnest(unnest)
                if unnest.lists.iter().any(|it| !matches!(it.source, ListSource::Array(_))) =>
            {
                true
            }
            Self::Scan(scan) if scan.intent != conclave_transaction::Intent::Read => true,
            _ => !node.expressions().into_iter().all(Expression::is_portable),
        })
    }
}

impl Query {
    pub fn is_steady(&self) -> bool {
        self.node.is_steady() && self.outputs.iter().all(Expression::is_steady)
    }
}

impl Expression {
    pub fn visit<'e>(&'e self, visit: &mut dyn FnMut(&'e Self)) {
        visit(self);
        self.operands.iter().for_each(|operand| operand.visit(visit));
    }

    pub fn is_steady(&self) -> bool {
        !self.is_volatile() && !self.any(&|part| part.as_subquery().is_some_and(|it| !it.is_steady))
    }

    pub fn is_portable(&self) -> bool {
        let is_task = |part: &Self| matches!(part.operation, Operation::Task(_));
        !self.any(&|part| is_task(part) && part.as_subquery().is_none_or(|it| !it.is_portable))
    }

    pub(crate) fn add_reads(&self, slots: &mut Vec<Slot>) {
        self.visit(&mut |part| slots.extend(part.as_slot()));
    }
}
