//! Recognises a change that finds its rows by their partners in one other table.

use super::decorrelate::as_semi_join;
use super::optimize::Planner;
use super::*;

/// The rows of `target` that meet all the `conditions` together with a row of `partner`.
pub struct Pairing {
    pub target: Scan,
    pub partner: Scan,
    /// Those that a scan has made into keys may be missing. None has a task.
    pub conditions: Vec<Expression>,
    /// The primary key of the only partner that a row can have.
    pub key: Vec<Expression>,
}

impl Pairing {
    /// For a source that is a join, `IN` or `EXISTS`.
    pub fn of(source: &Node) -> Option<Self> {
        let logical = if let Node::Adaptive(query) = source { &query.logical } else { source };
        let (input, mut conditions) = match logical {
            Node::Filter { input, conditions } => (&**input, conditions.clone()),
            Node::Scan(scan) => (logical, scan.filter.clone()),
            _ => return None,
        };
        let (target, partner) = match input {
            Node::Join(join) if matches!(join.kind, JoinKind::Inner) && join.keys[0].is_empty() => {
                conditions.extend(join.conditions.iter().cloned());
                (&join.left, join.right.clone())
            }
            target => {
                let subquery = conditions.remove(conditions.iter().position(Expression::has_task)?);
                let (partner, more) = as_semi_join(&subquery)?;
                conditions.extend(more);
                (target, partner)
            }
        };
        let (Node::Scan(target), Node::Scan(partner)) = (target, partner) else { return None };
        if conditions.iter().chain(target.access.expressions()).any(Expression::has_task) {
            return None;
        }
        let by_key = Planner::BY_RULES.plain(Node::Scan(partner.clone()), conditions.clone());
        let Node::Scan(by_key) = by_key else { return None };
        let value =
            |it: &Choices| if let Choices::One(value) = it { Some(value.clone()) } else { None };
        let key = by_key
            .is_point()
            .then(|| by_key.access.equal.iter().map(value).collect::<Option<_>>())??;
        Some(Self { target: Scan::clone(target), partner: *partner, conditions, key })
    }
}
