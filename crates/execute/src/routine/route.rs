//! What `EXPLAIN VERBOSE` says of where a statement would run.

use std::collections::BTreeSet;

use conclave_plan::plan::Plan;
use conclave_plan::stop::Flow;
use conclave_transaction::{AccessSet, TreeId};
use conclave_value::Value;

use crate::executor::{Executor, Frame};

/// Always so many lines, since a replay must give as many, whatever has become hot meanwhile.
pub(super) fn explain_route(
    executor: &mut Executor<'_>,
    plan: &Plan,
    frame: &Frame,
) -> Flow<[Value; 3]> {
    // A hub would speak of itself.
    executor.identity()?;
    let (work, mut access_set) = (&*executor.work, AccessSet::default());
    let (catalog, router) = (&*work.attempt.catalog, executor.engine.router());
    let asker = (catalog, catalog.rights_of(work.attempt.configuration.role.as_ref()));
    let is_predicted = !catalog.is_private
        && plan.predict(asker, &frame.slots, &work.context, &mut Vec::new(), &mut access_set);
    let names = executor.engine.names_of_trees();
    let list = |trees: BTreeSet<TreeId>| {
        let names = BTreeSet::from_iter(trees.iter().filter_map(|it| Some(&**names.get(it)?)));
        if names.is_empty() { "none".to_owned() } else { Vec::from_iter(names).join(", ") }
    };
    let route = match router.destination(&access_set).filter(|_| is_predicted) {
        Some(home) => format!("instance {}, the home of its rows", home.node.0),
        None if is_predicted => "this instance".to_owned(),
        None => "this instance, since its rows cannot be predicted".to_owned(),
    };
    let hot = access_set.uses().map(|it| it.0).filter(|&it| router.is_hot(it));
    let lines = [
        format!("Route: {route}"),
        format!("Hot: {}", list(hot.collect())),
        format!("Keys Not Predicted: {}", list(access_set.unkeyed().map(|it| it.0).collect())),
    ];
    Ok(lines.map(|line| executor.work.sight(Value::text(line))))
}
