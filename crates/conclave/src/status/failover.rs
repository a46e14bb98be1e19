//! The stages of the last failover.

use std::collections::BTreeSet;

use conclave_instance::failover::{EvictedInstance, Failover};

use super::milliseconds;
use crate::table::table;

/// A row for each stage, with the instances that reached it first and last. Up to 64 would not fit side by side.
pub fn describe(failover: &Failover) -> String {
    let eviction = |EvictedInstance { id, incarnation, rule }: &EvictedInstance| match rule {
        Some(rule) => format!("instance {id}.{incarnation} was evicted by the rule {rule}"),
        None => format!("instance {id}.{incarnation} was evicted by a rule that is not known"),
    };
    let stages = BTreeSet::from_iter(failover.instances.iter().flat_map(|it| it.stages_ms.keys()));
    let rows = stages.into_iter().filter_map(|stage| {
        let reached = failover.instances.iter();
        let mut times =
            Vec::from_iter(reached.filter_map(|it| Some((*it.stages_ms.get(stage)?, it.id))));
        times.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (&(soonest, first), &(latest, last)) = (times.first()?, times.last()?);
        Some([
            stage.to_string(),
            milliseconds(Some(soonest)),
            first.to_string(),
            milliseconds(Some(latest)),
            last.to_string(),
        ])
    });
    format!(
        "\nThe last failover was in epoch {}: {}.\n{}",
        failover.epoch,
        Vec::from_iter(failover.evicted.iter().map(eviction)).join("; "),
        table(["STAGE", "SOONEST", "ON INSTANCE", "LATEST", "ON INSTANCE"], rows)
    )
}
