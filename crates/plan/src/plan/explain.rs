//! `EXPLAIN`: a plan's shape, one operator to a line.

use std::sync::Arc;

use conclave_transaction::Direction;
use conclave_types::HashMap;

use super::{Action, Body, Choices, Join, JoinKind, Method, Modify, Node, Plan, Scan};
use crate::catalog::Path;

/// What `EXPLAIN ANALYZE` has seen, by the addresses of nodes.
#[derive(Default)]
pub struct Actuals {
    /// In all, however often the node was run.
    pub rows: HashMap<usize, u64>,
    /// The plans that were made by cost.
    pub plans: HashMap<usize, Arc<Node>>,
}

pub fn address(node: &Node) -> usize {
    std::ptr::from_ref(node).addr()
}

impl Plan {
    pub fn explain(&self, actuals: Option<&Actuals>) -> Vec<String> {
        let mut lines = Vec::new();
        for prelude in &self.preludes {
            explain_modify(prelude, actuals, &mut lines);
        }
        match &self.body {
            Body::Query(query) => explain_node(&query.node, 0, actuals, &mut lines),
            Body::Modify(modify) => explain_modify(modify, actuals, &mut lines),
            _ => lines.push("Utility Statement".to_owned()),
        }
        // A table's key has this between its schema and its name.
        lines.iter().map(|line| line.replace('\0', ".")).collect()
    }
}

fn explain_modify(modify: &Modify, actuals: Option<&Actuals>, lines: &mut Vec<String>) {
    let verb = match modify.action {
        Action::Insert { .. } => "Insert",
        Action::Update { .. } => "Update",
        Action::Delete { .. } => "Delete",
    };
    lines.push(format!("{verb} on {}", modify.table.name));
    explain_node(&modify.source, 1, actuals, lines);
}

fn explain_node(node: &Node, depth: usize, actuals: Option<&Actuals>, lines: &mut Vec<String>) {
    let title = match node {
        Node::Project { input, .. } => return explain_node(input, depth, actuals, lines),
        Node::Adaptive(adaptive) => {
            let by_cost = actuals.and_then(|actuals| actuals.plans.get(&address(node)));
            return explain_node(
                by_cost.map_or(&adaptive.by_rules, |it| it),
                depth,
                actuals,
                lines,
            );
        }
        Node::Matches { .. } => "Matches",
        Node::Rescan(_) => "Memoize",
        Node::Scan(scan) => &describe_scan(scan),
        Node::Once => "Result",
        Node::Values { .. } => "Values Scan",
        Node::Series(_) | Node::Unnest(_) | Node::Routine { .. } => "Function Scan",
        Node::Prelude { .. } | Node::Spooled { .. } => "CTE Scan",
        Node::CopyIn(_) => "Copy",
        Node::Filter { .. } => "Filter",
        Node::Join(join) => &describe_join(join),
        Node::Aggregate(grouping) if grouping.keys.is_empty() => "Aggregate",
        Node::Aggregate(grouping) if grouping.is_streamed => "GroupAggregate",
        Node::Aggregate(_) => "HashAggregate",
        Node::Window(_) => "WindowAgg",
        Node::Sort(_) => "Sort",
        Node::Distinct { .. } => "Unique",
        Node::Limit { .. } => "Limit",
        Node::Append(_) => "Append",
        Node::Recursion(_) => "Recursive Union",
        Node::SetOperation { keeps_matches: true, .. } => "SetOp Intersect",
        Node::SetOperation { keeps_matches: false, .. } => "SetOp Except",
    };
    let (mut title, estimate) = match node {
        Node::Scan(scan) if !scan.cuts.is_empty() => (format!("Parallel {title}"), scan.estimate),
        Node::Scan(scan) => (title.to_owned(), scan.estimate),
        Node::Join(join) => (title.to_owned(), join.estimate),
        _ => (title.to_owned(), None),
    };
    title.extend(estimate.map(|estimate| format!("  (rows={:.0})", estimate.rows)));
    let rows = actuals.map(|actuals| actuals.rows.get(&address(node)).unwrap_or(&0));
    title.extend(rows.map(|rows| format!("  (actual rows={rows})")));
    lines.push(match depth {
        0 => title,
        _ => format!("{}  ->  {title}", "      ".repeat(depth - 1)),
    });
    if let Node::Spooled { source, .. } = node {
        explain_node(&source.rows.query.node, depth + 1, actuals, lines);
    }
    for input in node.inputs() {
        explain_node(input, depth + 1, actuals, lines);
    }
}

fn describe_join(join: &Join) -> String {
    let method = match join.method {
        Method::Loop if matches!(join.kind, JoinKind::Inner) => return "Nested Loop".to_owned(),
        Method::Loop => "Nested Loop",
        Method::Hash => "Hash",
        Method::ReducedHash => "Reduced Hash",
        Method::Lookup => "Lookup",
    };
    let kind = match join.kind {
        JoinKind::Inner => "",
        JoinKind::Left => " Left",
        JoinKind::Semi => " Semi",
        JoinKind::Anti => " Anti",
        JoinKind::Apply(_) => " Subquery",
    };
    format!("{method}{kind} Join")
}

fn describe_scan(scan: &Scan) -> String {
    let (table, access) = (&scan.table, &scan.access);
    let parts = scan.key_parts(access.path);
    let mut names = parts
        .iter()
        .map(|it| it.as_slot().map_or("expr", |slot| &table.columns[slot - scan.base].name));
    let mut conditions: Vec<_> = (access.equal.iter().zip(&mut names))
        .map(|(choices, name)| match choices {
            Choices::One(_) => format!("{name} = ?"),
            Choices::Null => format!("{name} IS NULL"),
            Choices::List(_)
            | Choices::Subquery(..)
            | Choices::Paired(_)
            | Choices::PairedOutput(_) => {
                format!("{name} IN (?)")
            }
        })
        .collect();
    if let Some(name) = names.next() {
        for (bound, sign) in [(&access.lower, '>'), (&access.upper, '<')] {
            let describe = |(_, inclusive): &(_, bool)| {
                format!("{name} {sign}{} ?", if *inclusive { "=" } else { "" })
            };
            conditions.extend(bound.as_ref().map(describe));
        }
    }
    let backward = if access.direction == Direction::Backward { " Backward" } else { "" };
    if access.path == Path::Primary && conditions.is_empty() {
        return format!("Seq Scan{backward} on {}", table.name);
    }
    let title =
        format!("Index Scan{backward} using {} on {}", table.name_of(access.path), table.name);
    if conditions.is_empty() { title } else { format!("{title} ({})", conditions.join(" AND ")) }
}
