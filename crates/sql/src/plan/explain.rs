//! `EXPLAIN`: a plan's shape, one operator to a line.

use conclave_transaction::Direction;

use super::{Action, Body, Choices, Modify, Node, Plan, Scan};
use crate::catalog::Path;

impl Plan {
    pub fn explain(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for prelude in &self.preludes {
            explain_modify(prelude, &mut lines);
        }
        match &self.body {
            Body::Query(query) => explain_node(&query.node, 0, &mut lines),
            Body::Modify(modify) => explain_modify(modify, &mut lines),
            _ => lines.push("Utility Statement".to_owned()),
        }
        lines
    }
}

fn explain_modify(modify: &Modify, lines: &mut Vec<String>) {
    let verb = match modify.action {
        Action::Insert { .. } => "Insert",
        Action::Update { .. } => "Update",
        Action::Delete { .. } => "Delete",
    };
    lines.push(format!("{verb} on {}", modify.table.name));
    explain_node(&modify.source, 1, lines);
}

fn explain_node(node: &Node, depth: usize, lines: &mut Vec<String>) {
    let title = match node {
        Node::Project { input, .. } => return explain_node(input, depth, lines),
        Node::Scan(scan) => &describe_scan(scan),
        Node::Once => "Result",
        Node::Values { .. } => "Values Scan",
        Node::Series(_) | Node::Unnest(_) | Node::Routine { .. } => "Function Scan",
        Node::Prelude { .. } => "CTE Scan",
        Node::CopyIn(_) => "Copy",
        Node::Filter { .. } => "Filter",
        Node::Join(join) => match (&join.hash_keys, join.is_outer) {
            (Some(_), false) => "Hash Join",
            (Some(_), true) => "Hash Left Join",
            (None, false) => "Nested Loop",
            (None, true) => "Nested Loop Left Join",
        },
        Node::Aggregate(grouping) if grouping.keys.is_empty() => "Aggregate",
        Node::Aggregate(grouping) if grouping.is_streamed => "GroupAggregate",
        Node::Aggregate(_) => "HashAggregate",
        Node::Window(_) => "WindowAgg",
        Node::Sort(_) => "Sort",
        Node::Distinct { .. } => "Unique",
        Node::Limit { .. } => "Limit",
        Node::Append(_) => "Append",
        Node::Recursion(_) => "Recursive Union",
        Node::Match { keeps_matches: true, .. } => "HashSetOp Intersect",
        Node::Match { keeps_matches: false, .. } => "HashSetOp Except",
    };
    lines.push(match depth {
        0 => title.to_owned(),
        _ => format!("{}  ->  {title}", "      ".repeat(depth - 1)),
    });
    for input in node.inputs() {
        explain_node(input, depth + 1, lines);
    }
}

fn describe_scan(scan: &Scan) -> String {
    let (table, access) = (&scan.table, &scan.access);
    let mut names = table.columns_of(access.path).iter().map(|&column| &table.columns[column].name);
    let mut conditions: Vec<_> = (access.equal.iter().zip(&mut names))
        .map(|(choices, name)| match choices {
            Choices::One(_) => format!("{name} = ?"),
            Choices::List(_) | Choices::Subquery(_) => format!("{name} IN (?)"),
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
