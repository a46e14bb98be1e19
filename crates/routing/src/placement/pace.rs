//! When work may pass between members that both have some, and how much each can take. **Moves must come to rest.**
//!
//! A move costs both ends seconds of fetching, and loads never stop wavering. So moves that only even them out come ever more rarely.
//!
//! A slow home settles little, and so seems idle. What shows it is its queue. A home whose queue is far longer than the others'
//! *lags*: it takes no work, and if that lasts it gets a *handicap*, by which its load counts for more (journal 1421).

use std::collections::BTreeMap;

use conclave_types::Member;

use super::planner::Scene;

/// The intervals after a move before the next: at first, and at most. A home that lags, or is overloaded, waits for no more than the third.
const FIRST_PAUSE: u64 = 2;
const PAUSE_MAX: u64 = 256;
const PAUSE_IN_NEED: u64 = 8;
/// So many times the mean load are no wavering.
const OVERLOAD: f64 = 1.75;

/// A home lags if work waits in its queue for so many microseconds, and so many times as long as at most others.
const LAG_MICROS: u64 = 25_000;
const LAG_FACTOR: u64 = 4;
/// A flush or a checkpoint holds a home up for fewer.
const INTERVALS_OF_LAGGING: u32 = 10;

/// Its load then counts as so many times the mean, which has it give about a third away.
const LOAD_OF_A_LAGGARD: f64 = 1.6;
const HANDICAP_MAX: f64 = 3.0;
/// Half of it is gone after a minute and a half.
const HANDICAP_FADING: f64 = 0.998;

#[derive(Default)]
pub(super) struct Pace {
    /// Since the last move, and how many must pass.
    intervals: u64,
    pause: u64,
    /// For how many intervals each has.
    lagging: BTreeMap<Member, u32>,
    handicaps: BTreeMap<Member, f64>,
}

impl Pace {
    /// Takes each member's load. One that `is_excused` has a queue for the sake of a move.
    pub fn close_interval(
        &mut self,
        loads: &[(Member, f64)],
        is_excused: impl Fn(Member) -> bool,
        scene: &Scene,
    ) {
        self.intervals += 1;
        self.handicaps.retain(|member, handicap| {
            *handicap = 1.0 + (*handicap - 1.0) * HANDICAP_FADING;
            scene.loads.contains_key(member)
        });
        let homes = Vec::from_iter(loads.iter().filter(|it| it.1 > 0.0));
        let queue_of = |home| scene.loads.get(&home).map_or(0, |it| it.strain.queue);
        let mut queues = Vec::from_iter(homes.iter().map(|it| queue_of(it.0)));
        queues.sort_unstable();
        let usual = queues.get(queues.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        let total: f64 = homes.iter().map(|it| it.1 * self.handicap_of(it.0)).sum();
        let earlier = std::mem::take(&mut self.lagging);
        for &&(home, load) in homes.iter().filter(|it| scene.is_calm && !is_excused(it.0)) {
            if queue_of(home) > LAG_MICROS.max(usual * LAG_FACTOR) {
                self.lagging.insert(home, earlier.get(&home).map_or(1, |it| it + 1));
            }
            if self.has_lagged_long(home) {
                scene.runtime.probe("placement: a home lagged");
                let own = self.handicap_of(home);
                let mean = (total - load * own) / (homes.len() - 1) as f64;
                self.handicaps
                    .insert(home, own.max(HANDICAP_MAX.min(LOAD_OF_A_LAGGARD * mean / load)));
            }
        }
    }

    pub fn handicap_of(&self, member: Member) -> f64 {
        self.handicaps.get(&member).copied().unwrap_or(1.0)
    }

    pub fn lags(&self, home: Member) -> bool {
        self.lagging.contains_key(&home)
    }

    fn has_lagged_long(&self, home: Member) -> bool {
        self.lagging.get(&home).is_some_and(|&it| it >= INTERVALS_OF_LAGGING)
    }

    /// To a member that has work. It has so many times the mean `load`.
    pub fn may_give(&self, home: Member, load: f64) -> bool {
        let is_in_need = load >= OVERLOAD || self.has_lagged_long(home);
        self.intervals >= if is_in_need { self.pause.min(PAUSE_IN_NEED) } else { self.pause }
    }

    pub fn note_move(&mut self) {
        let was_at_rest = std::mem::take(&mut self.intervals) > 2 * PAUSE_MAX;
        self.pause = if was_at_rest { 0 } else { (2 * self.pause).clamp(FIRST_PAUSE, PAUSE_MAX) };
    }

    /// For when loads have become uneven for a reason: a member has got its first work, or some has become free to move.
    pub fn begin_anew(&mut self) {
        self.pause = 0;
    }
}
