//! Whether spreading pays. **If the homes together do worse than the hub did alone, all goes back to the hub.**
//!
//! No count of pages foretells that: it depends on how busy the moving leaves are, on the logs, and on whether the members share
//! processors. So the hub compares what it measures. It spreads again only if work queues at it: after a rest, or as soon as it
//! proves to be the slower after all (journal 1421).

use conclave_runtime::Bug;

use super::judge::Load;
use super::planner::{Scene, rest_after};

/// How much of a running average is left after an interval.
const FADING: f64 = 0.7;

/// Homes are slower if they have less than this share of the hub's rate, for so many intervals,
const SLOWER: f64 = 0.85;
const INTERVALS_OF_LOSING: u32 = 8;
/// although over this share of as many requests are under way. Otherwise clients only send less, or have stopped.
const WAITING: f64 = 0.9;
/// Once homes have not been slower for so many, only moving pages can be held against them. A failing disk must not be.
const INTERVALS_OF_TRIAL: u32 = 60;

/// Homes are hindered if this share of their requests' time goes to waiting for pages,
const PAGING_OF_HINDRANCE: f64 = 0.33;
/// and so many of those that come leave again at once. In a move none do.
const RETURNING_OF_HINDRANCE: f64 = 0.15;
/// With this share for so many intervals, the hub is tried even at a rate that it has never had.
const PAGING_OF_A_JAM: f64 = 0.5;
const INTERVALS_OF_A_JAM: u32 = 40;
/// But not at so many times the rate at which work queued at it: when traffic began, and it may have been cold; and later.
const ROOM_OF_A_COLD_HUB: f64 = 2.0;
const ROOM_OF_A_WARM_HUB: f64 = 1.1;

/// Work queues at the hub if it waits there for so many microseconds.
const QUEUE_MICROS: f64 = 2000.0;
/// A hub that spends more of the time on it is still fetching its pages.
const PAGING_OF_A_WARM_HUB: f64 = 0.1;

/// How far the work has been spread.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Spread {
    Gathered,
    /// Members are getting their first work.
    Dealing,
    Dealt,
}

/// Of all members in an interval, as running averages. Times are in microseconds.
#[derive(Clone, Copy, Default)]
struct Figures {
    transactions: f64,
    waited: f64,
    worked: f64,
    paging: f64,
    pages_in: f64,
    pages_out: f64,
    hub_queue: f64,
}

#[derive(Default)]
pub(super) struct Payoff {
    now: Figures,
    /// When the hub was last the only home.
    alone: Option<Figures>,
    /// For how many intervals homes have been slower, in a jam, and neither.
    losing: u32,
    jammed: u32,
    passed: u32,
    hold: Option<Hold>,
    failures: u32,
}

/// Keeps all work at the hub.
struct Hold {
    intervals_left: u64,
    /// The transactions that the homes had, and for how many intervals the hub has had fewer.
    of_homes: f64,
    losing: u32,
}

fn count_while(intervals: &mut u32, holds: bool) -> u32 {
    *intervals = if holds { *intervals + 1 } else { 0 };
    *intervals
}

impl Figures {
    fn add(&mut self, scene: &Scene) {
        let sum = |of: fn(&Load) -> u64| scene.loads.values().map(of).sum::<u64>();
        let hub_queue = scene.loads.get(&scene.hub).map_or(0, |it| it.strain.queue);
        for (average, latest) in [
            (&mut self.transactions, sum(|it| it.commits + it.readers)),
            (&mut self.waited, sum(|it| it.strain.waited)),
            (&mut self.worked, sum(|it| it.strain.worked)),
            (&mut self.paging, sum(|it| it.strain.paging)),
            (&mut self.pages_in, sum(|it| it.pages_in)),
            (&mut self.pages_out, sum(|it| it.pages_out)),
            (&mut self.hub_queue, hub_queue),
        ] {
            *average += (1.0 - FADING) * (latest as f64 - *average);
        }
    }

    fn has_queue(&self) -> bool {
        self.hub_queue > QUEUE_MICROS
    }

    fn is_hindered(&self, paging: f64) -> bool {
        self.paging > self.worked * paging
            && self.pages_out > self.pages_in * RETURNING_OF_HINDRANCE
    }

    /// Whether it has a lower rate, and not just because clients send less.
    fn is_slower_than(&self, other: &Self) -> bool {
        self.transactions < other.transactions * SLOWER && self.waited > other.waited * WAITING
    }
}

impl Payoff {
    /// Whether all work is to be at the hub.
    pub fn gathers(&self) -> bool {
        self.hold.is_some()
    }

    pub fn close_interval(&mut self, spread: Spread, scene: &Scene) {
        self.now.add(scene);
        if spread == Spread::Gathered || self.gathers() {
            (self.alone, self.losing, self.jammed, self.passed) = (Some(self.now), 0, 0, 0);
            return self.review_hold(scene);
        }
        if !scene.is_calm {
            // The hub would have suffered from that too.
            (self.losing, self.jammed, self.passed) = (0, 0, INTERVALS_OF_TRIAL);
        } else if self.has_lost(spread == Spread::Dealt, scene)
            && !scene.runtime.planted(Bug("SpreadingIsNeverJudged"))
        {
            let seconds = scene.settings.placement_interval.as_secs_f64();
            let [homes, hub] = [self.now, self.alone.unwrap_or_default()]
                .map(|it| (it.transactions / seconds) as u64);
            tracing::info!(
                homes,
                hub,
                "gathering all tables, as the homes settle no more a second than the hub can"
            );
            scene.runtime.probe("placement: spreading did not pay");
            let intervals_left = 2 * rest_after(&mut self.failures);
            self.hold = Some(Hold { intervals_left, of_homes: self.now.transactions, losing: 0 });
        }
    }

    fn has_lost(&mut self, is_dealt: bool, scene: &Scene) -> bool {
        let (now, is_on_trial) = (self.now, is_dealt && self.passed < INTERVALS_OF_TRIAL);
        let is_slower = self.alone.is_some_and(|alone| now.is_slower_than(&alone))
            && (is_on_trial || now.is_hindered(PAGING_OF_HINDRANCE));
        let room = if self.failures == 0 { ROOM_OF_A_COLD_HUB } else { ROOM_OF_A_WARM_HUB };
        let limit = self.alone.filter(Figures::has_queue).map(|it| it.transactions * room);
        let is_jammed = is_dealt
            && now.transactions >= scene.split_load()
            && now.is_hindered(PAGING_OF_A_JAM)
            && limit.is_none_or(|limit| now.transactions < limit);
        self.passed += u32::from(is_on_trial && !is_slower);
        (count_while(&mut self.losing, is_slower) >= INTERVALS_OF_LOSING)
            | (count_while(&mut self.jammed, is_jammed) >= INTERVALS_OF_A_JAM)
    }

    fn review_hold(&mut self, scene: &Scene) {
        let (now, Some(hold)) = (self.now, &mut self.hold) else { return };
        hold.intervals_left = hold.intervals_left.saturating_sub(1);
        let is_full = now.has_queue() && now.paging <= now.worked * PAGING_OF_A_WARM_HUB;
        let is_slower = is_full && now.transactions < hold.of_homes * SLOWER;
        if count_while(&mut hold.losing, is_slower) >= INTERVALS_OF_LOSING
            || is_full && hold.intervals_left == 0
        {
            tracing::info!("tables may be spread again, as work queues at the hub");
            scene.runtime.probe("placement: spreading was tried again");
            self.hold = None;
        }
    }
}
