//! Nodes that are slow rather than dead. Every member masters locks and owns pages, so one that limps
//! sets the pace of all, whatever its role.
//!
//! A node is slow only beside the others. When all are equally slow nobody is, and a node that is
//! merely busy is not: its heartbeats have a thread of their own, and it gets the processors it asks for.
//! They do share its link with its own traffic, so that is allowed for, and most of all for a bulk load or heavy reads.

use std::time::Duration;

use crate::Slowness;
use crate::evidence::NodeEvidence;
use crate::report::Vigour;

/// How many times worse than the others a node must fare.
pub(super) const MARGIN: u32 = 5;

/// This many times the limit is slow even if most nodes are so, as long as one is not.
pub(super) const CRAWL: u32 = 10;

/// A starved node's threads wait for this many times as long as they run, and for half of each second.
const STARVED_RATIO: f64 = 3.0;
const STARVED_WAITING: Duration = Duration::from_millis(500);

/// With less than a whole processor to spare, another machine would starve the work too.
const SPARE_MIN: Duration = Duration::from_secs(1);

/// Fewer may be bad luck.
const LOSSES_MIN: u32 = 3;

/// A node whose threads run for so long in each second may be filling its own link. That delays only some answers.
const HARD_WORK: Duration = Duration::from_secs(1);

/// How many times later than others `node` may be.
pub(super) fn tolerance_for(node: &NodeEvidence) -> u32 {
    let is_loading = node.report.as_ref().is_some_and(|it| it.is_loading());
    if is_loading { CRAWL } else { 1 }
}

/// How `node` is slow at this moment, if it is, beside those of `members` that are not itself.
/// Its link may be `leeway` times worse than is usual.
pub(crate) fn diagnose(
    node: &NodeEvidence,
    members: &[&NodeEvidence],
    (limit, leeway): (Duration, u32),
) -> Option<Slowness> {
    let is_other =
        |other: &&NodeEvidence| other.member_info.member.node != node.member_info.member.node;
    let others = Vec::from_iter(members.iter().copied().filter(is_other));
    let (own, usual_limit, tolerance) = (vigour(node), limit, tolerance_for(node));
    let limit = limit * tolerance;
    if own.is_stuck && others.iter().any(|other| !vigour(other).is_stuck) {
        return Some(Slowness::Stuck);
    }

    let is_punctual = |it: &&NodeEvidence| it.contact.prompt && vigour(it).lateness < usual_limit;
    if own.lateness >= usual_limit * CRAWL && others.iter().any(is_punctual) {
        return Some(Slowness::Late);
    }

    let usual_ratio = median(others.iter().map(|other| starvation(vigour(other))))?;
    let is_starved = starvation(own) >= STARVED_RATIO.max(usual_ratio * f64::from(MARGIN));
    // On a machine that all share and that is full, whoever has the work waits most.
    let others_have_room = median(others.iter().map(|other| vigour(other).spare))? >= SPARE_MIN;
    if is_starved && own.waiting >= STARVED_WAITING && others_have_room {
        return Some(Slowness::Starved);
    }

    // No traffic makes a node's timers late.
    let is_running = own.lateness < limit / 2;
    let leeway = if is_running { leeway } else { 1 };
    // Where packets are lost for all, chance alone makes one node the worst for a while.
    let usual_losses = median(others.iter().map(|other| vigour(other).losses.lately))?;
    let limit = limit * (1 + usual_losses);
    // The answers of peers that run in fits and starts look just like losses.
    let late_peers = others.iter().filter(|it| vigour(it).lateness >= limit || !it.contact.prompt);
    if own.losses.now >= LOSSES_MIN * (leeway * tolerance + usual_losses) && late_peers.count() < 2
    {
        return Some(Slowness::Late);
    }

    let between = |a: &NodeEvidence, b: &NodeEvidence| a.peer(b).delay.max(b.peer(a).delay);
    let own_link = |other: &&NodeEvidence| match own.running >= HARD_WORK && is_running {
        true => node.peer(other).least_delay().min(other.peer(node).least_delay()),
        false => between(node, other),
    };
    let delay = median(others.iter().map(own_link))?;
    if delay
        < (limit * leeway).max(median(others.iter().map(|other| vigour(other).delay))? * MARGIN)
    {
        return None;
    }
    // Only now, since this goes through every link.
    let pairs =
        others.iter().enumerate().flat_map(|(i, a)| others[..i].iter().map(move |b| (a, b)));
    let usual_link = median(pairs.map(|(a, b)| between(a, b))).unwrap_or_default();
    let is_at_fault = match others[..] {
        [other] => is_the_slow_end(node, other, delay),
        _ => true,
    };
    (delay >= usual_link * MARGIN && is_at_fault).then_some(Slowness::Late)
}

/// Of two nodes, each has the same link. But the one at fault is late in other ways too, or finds the
/// link quick whenever it runs; and the other finds every disk quick.
fn is_the_slow_end(node: &NodeEvidence, other: &NodeEvidence, delay: Duration) -> bool {
    let is_small = |measure: Duration| measure * MARGIN <= delay;
    let mut its_disks = other.report.iter().flat_map(|report| report.disks.values());
    (!is_small(vigour(node).delay) || is_small(node.peer(other).delay))
        && its_disks.all(|disk| !disk.prompt || is_small(disk.delay))
}

pub(super) fn vigour(node: &NodeEvidence) -> Vigour {
    node.report.as_ref().map(|report| report.vigour).unwrap_or_default()
}

fn starvation(Vigour { running, waiting, .. }: Vigour) -> f64 {
    waiting.as_secs_f64() / running.as_secs_f64().max(0.001)
}

/// The lower of two in the middle.
pub(super) fn median<T: Copy + PartialOrd>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_by(|a, b| a.partial_cmp(b).expect("no measure is NaN"));
    values.get(values.len().checked_sub(1)? / 2).copied()
}
