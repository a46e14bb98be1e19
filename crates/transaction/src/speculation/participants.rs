//! The attempts that are speculating just now, and how one waits for another.

use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use conclave_runtime::Runtime;
use crossbeam_utils::CachePadded;

const PLACE_BITS: u32 = 6;
/// Further threads do without speculation.
pub(super) const PLACES: usize = 1 << PLACE_BITS;
/// One that makes no progress for so long has probably lost its processor.
const PATIENCE: Duration = Duration::from_micros(250);
/// A wait looks at the clock, and for a cycle, after so many spins. It ends after so many looks, whatever the clock says.
const SPINS_PER_LOOK: usize = 32;
const LOOKS_MAX: usize = 512;

/// One thread's right to speculate, from [`crate::Transaction::speculate`] to [`crate::Database::end_speculation`].
#[derive(Clone, Copy)]
#[must_use]
pub struct Admission {
    pub(super) place: usize,
    tenure: u64,
}

/// Names one attempt. No two have the same.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Ticket(u64);

impl Ticket {
    fn place(self) -> usize {
        self.0 as usize % PLACES
    }

    fn number(self) -> u64 {
        self.0 >> PLACE_BITS
    }
}

#[derive(Default)]
struct Place {
    /// Odd while it is taken.
    tenure: AtomicU64,
    /// Of the attempt that is running, or else of the next. Anybody may end an attempt, by raising it.
    number: AtomicU64,
    /// How many writes that has made.
    progress: AtomicU32,
    /// A ticket, or the default, which no attempt has.
    waits_for: AtomicU64,
}

pub(super) struct Participants(Box<[CachePadded<Place>; PLACES]>);

impl Default for Participants {
    fn default() -> Self {
        let place = |_| CachePadded::new(Place { number: 1.into(), ..Place::default() });
        Self(Box::new(std::array::from_fn(place)))
    }
}

impl Participants {
    /// The `usual` place is probably free, and in this processor's cache.
    #[inline]
    pub fn admit(&self, usual: usize) -> Option<Admission> {
        (usual..usual + PLACES).map(|it| it % PLACES).find_map(|place| {
            let take = |tenure: u64| tenure.is_multiple_of(2).then_some(tenure + 1);
            let tenure = self.0[place].tenure.fetch_update(Acquire, Relaxed, take).ok()? + 1;
            Some(Admission { place, tenure })
        })
    }

    /// Ends its attempt too. It may be repeated, but only by the admitted task.
    #[inline]
    pub fn dismiss(&self, admission: Admission) {
        if let Some(place) = self.place_of(admission) {
            place.number.fetch_add(1, Release);
            place.tenure.store(admission.tenure + 1, Release);
        }
    }

    #[inline]
    fn place_of(&self, Admission { place, tenure }: Admission) -> Option<&Place> {
        Some(&*self.0[place]).filter(|it| it.tenure.load(Relaxed) == tenure)
    }

    pub fn begin(&self, admission: Admission, progress: u32) -> Option<Ticket> {
        let place = self.place_of(admission)?;
        place.progress.store(progress, Relaxed);
        Some(Ticket(place.number.load(Relaxed) << PLACE_BITS | admission.place as u64))
    }

    #[inline]
    pub fn is_running(&self, ticket: Ticket) -> bool {
        self.0[ticket.place()].number.load(Acquire) == ticket.number()
    }

    /// From now on nobody waits for it, and what it has left in the queues is void. It may itself go on, and even commit.
    pub fn end(&self, ticket: Ticket) {
        let number = ticket.number();
        _ = self.0[ticket.place()].number.compare_exchange(number, number + 1, AcqRel, Relaxed);
    }

    pub fn progress(&self, ticket: Ticket) -> u32 {
        self.0[ticket.place()].progress.load(Acquire)
    }

    /// Only for one's own.
    pub fn set_progress(&self, ticket: Ticket, progress: u32) {
        if self.is_running(ticket) {
            self.0[ticket.place()].progress.store(progress, Release);
        }
    }

    /// Spins until `other` has ended or has got `beyond` that progress, or until the `own` attempt has been ended.
    /// It ends the one if that stands still, and the own if they wait for each other. Returns how long it has waited.
    pub fn wait(&self, runtime: &Runtime, own: Ticket, other: Ticket, beyond: u32) -> Duration {
        let is_over =
            || !self.is_running(other) || self.progress(other) > beyond || !self.is_running(own);
        if is_over() {
            return Duration::ZERO;
        }
        let (began, waits_for) = (runtime.now(), &self.0[own.place()].waits_for);
        waits_for.store(other.0, Release);
        let spin = |_| {
            std::hint::spin_loop();
            is_over()
        };
        let mut looks = 0;
        while !(0..SPINS_PER_LOOK).any(spin) {
            looks += 1;
            if self.awaited_by(other).any(|it| it == own) {
                runtime.probe("transaction: speculating attempts waited for each other");
                self.end(own);
            } else if looks == LOOKS_MAX || runtime.now() - began > PATIENCE {
                runtime.probe("transaction: a speculating attempt stood still");
                self.end(self.awaited_by(other).last().unwrap_or(other));
                self.end(other);
            }
        }
        waits_for.store(0, Relaxed);
        runtime.now() - began
    }

    /// The one for which it waits, and so on.
    fn awaited_by(&self, ticket: Ticket) -> impl Iterator<Item = Ticket> {
        let next = |it: &Ticket| {
            Some(Ticket(self.0[it.place()].waits_for.load(Acquire)))
                .filter(|&it| self.is_running(it))
        };
        std::iter::successors(next(&ticket), next).take(PLACES)
    }
}
