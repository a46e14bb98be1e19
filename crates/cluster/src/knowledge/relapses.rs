//! Keeping out a node whose lives are short, as those of one that crashes or cannot open are.
//!
//! Each coming and going has the others read every log, and cancels their checkpoint. So such a node
//! rests, for longer each time, which leaves the others time to finish both.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_runtime::Instant;
use conclave_types::NodeId;

use crate::record::Record;
use crate::{Event, Reason, Settings, Slowness};

/// What a short life counts for, if it ended by the node's own fault, and if it may have by another's.
const OWN_FAULT: u32 = 2;
const MISHAP: u32 = 1;

/// The first few may well have had causes of their own.
const RESTS_FROM: u32 = 3 * OWN_FAULT;
const REST_DOUBLINGS: u32 = 3;

/// A life of this part of a short one has outlasted a loop of crashes, and may have ended by another
/// cause. The rest after it doubles only once.
const CONVALESCENCE: u32 = 5;

#[derive(Default)]
pub(super) struct Relapses {
    rests_until: BTreeMap<NodeId, Instant>,
}

/// The latest lives of one node. Times are in milliseconds since 1970.
#[derive(Default)]
struct Career {
    admitted_at: Option<u64>,
    evicted_at: u64,
    /// Of the short lives since the last that was not.
    blame: u32,
}

impl Career {
    /// From when, and for how long, no new life of the node is admitted.
    fn rest(&self, settings: &Settings) -> Option<(u64, Duration)> {
        if let Some(admitted_at) = self.admitted_at {
            // The epoch that evicts this life could admit the next, before any record has counted its end.
            let may_earn_one = self.blame + OWN_FAULT >= RESTS_FROM;
            return may_earn_one.then_some((admitted_at, settings.short_life));
        }
        let repeats = self.blame.checked_sub(RESTS_FROM)? / OWN_FAULT;
        Some((self.evicted_at, settings.relapse_rest * (1 << repeats.min(REST_DOUBLINGS))))
    }
}

impl Relapses {
    /// Takes a record that has just been decided. Its history is the only memory that all share.
    pub fn learn(&mut self, record: &Record, now: Instant, settings: &Settings) {
        let latest = record.history.last().map_or(0, |summary| summary.proposed_at_millis);
        let rest = |(node, career): (NodeId, Career)| {
            let (since, length) = career.rest(settings)?;
            let served = Duration::from_millis(latest.saturating_sub(since));
            Some((node, now + length.saturating_sub(served)))
        };
        self.rests_until = careers(record, settings).into_iter().filter_map(rest).collect();
    }

    pub fn is_resting(&self, node: NodeId, now: Instant) -> bool {
        self.rests_until.get(&node).is_some_and(|&until| now < until)
    }
}

fn careers(record: &Record, settings: &Settings) -> BTreeMap<NodeId, Career> {
    let mut careers = BTreeMap::<NodeId, Career>::new();
    let timed = record.history.iter().map(|it| (it.proposed_at_millis, &it.events));
    for (at, event) in timed.flat_map(|(at, events)| events.iter().map(move |event| (at, event))) {
        match *event {
            Event::ColdStart => careers.clear(),
            // A life that is drained has left nothing to recover.
            Event::Draining(member) => drop(careers.remove(&member.node)),
            Event::Admitted(member) => {
                careers.entry(member.node).or_default().admitted_at = Some(at)
            }
            Event::Evicted { member, reason, .. } => {
                let career = careers.entry(member.node).or_default();
                let length = career.admitted_at.take().map(|since| at.saturating_sub(since));
                let blame = career.blame + blame_for(reason);
                career.blame = match length.map(Duration::from_millis) {
                    Some(length) if length < settings.short_life / CONVALESCENCE => blame,
                    Some(length) if length < settings.short_life => {
                        blame.min(RESTS_FROM + OWN_FAULT)
                    }
                    _ => 0,
                };
                career.evicted_at = at;
            }
            _ => {}
        }
    }
    careers
}

fn blame_for(reason: Reason) -> u32 {
    match reason {
        Reason::Died | Reason::Left | Reason::Slow(Slowness::Stuck) => OWN_FAULT,
        // Those have rests of their own.
        Reason::Slow(_) => 0,
        _ => MISHAP,
    }
}
