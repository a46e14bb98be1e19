//! Bringing several pages here together, and keeping them long enough to use them.
//!
//! A claim asks for its pages in one *wave*. Those that have arrived are kept from younger claims
//! while it waits for the rest, and yielded to older ones, so the oldest claim always finishes. Once
//! it has them all it waits for nobody, and gets a short turn even against older claims: that is how
//! every waiter is served at one visit of a hot page. A wave that outlasts the claim's patience is
//! probably waiting for a failed node. It then lets go of everything until the stragglers arrive.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::Duration;

use conclave_runtime::Instant;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::age::{Age, Cohorts};
use crate::error::Error;
use crate::locks::interest::{Claimant, Interest, Interests, Pins, Removal, Wave};
use crate::locks::{Locks, Source};
use crate::page::{Mode, PageId};

/// Whoever names many pages, or one many times, needs longer to use them all. With a fixed time it would
/// lose a hot one again and again.
const HOLD_PER_USE: Duration = Duration::from_micros(10);
const HOLD_FOR_USES_MAX: Duration = Duration::from_secs(4);

const LOOK_AT_LIMITS: Duration = Duration::from_millis(25);

/// Brings pages here and keeps them for a short while. Only a courtesy: a latch can still fail after
/// `acquire`, and then the page must be acquired again. Never use or drop a claim under a latch.
pub struct Claim {
    locks: Arc<Locks>,
    age: Age,
    /// Made at the first miss.
    claimant: Option<Arc<Claimant>>,
    is_first_call: bool,
    is_for_upkeep: bool,
    /// The pages that may have one of its interests.
    kept: Vec<PageId>,
    last_delay: Delay,
    limits: WaitLimits,
    has_given_up: bool,
}

/// When a claim's owner would rather fail than go on waiting for the stragglers of a wave.
#[derive(Default)]
pub struct WaitLimits {
    pub until: Option<Instant>,
    /// For any one fetch.
    pub longest: Option<Duration>,
    pub is_cancelled: Option<Box<dyn Fn() -> bool + Send + Sync>>,
}

impl WaitLimits {
    /// When to look again during a fetch that `started` then, unless it is to be given up.
    fn next_look(&self, started: Instant, now: Instant, deadline: Instant) -> Option<Instant> {
        let ends = self.until.into_iter().chain(self.longest.map(|it| started + it));
        let end = ends.fold(deadline, Instant::min);
        match &self.is_cancelled {
            _ if now >= end => None,
            Some(is_cancelled) => {
                (!is_cancelled()).then(|| end.min(now + LOOK_AT_LIMITS + (now - started) / 8))
            }
            None => Some(end),
        }
    }
}

/// What a wave was waiting for: that which kept the last of its pages to come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Delay {
    /// The directory, or another cache.
    #[default]
    Transfer,
    Disk,
    /// A change of members, or the rebuilding of a lost page.
    Recovery,
}

/// What all the claims of this instance share.
pub(super) struct Claims {
    /// Frames that waves may still pin. Closed by an eviction from the cluster.
    pub pins: Arc<Semaphore>,
    cohorts: Cohorts,
    claimant_count: AtomicU64,
    /// When the present generation came to serve every page, in nanoseconds, or else the most. It is
    /// only reported.
    recovered_at: AtomicU64,
}

impl Claims {
    pub fn new(pin_limit: usize) -> Self {
        let (cohorts, claimant_count) = Default::default();
        let (pins, recovered_at) = (Arc::new(Semaphore::new(pin_limit)), AtomicU64::new(u64::MAX));
        Self { pins, cohorts, claimant_count, recovered_at }
    }

    pub fn note_new_generation(&self) {
        self.recovered_at.store(u64::MAX, Ordering::Relaxed);
    }
}

impl Locks {
    pub fn age_now(&self) -> Age {
        let (now, node) = (self.context.runtime.now(), self.context.me.node);
        self.claims.cohorts.age_at(now, &self.post.clock, node)
    }

    /// Whether some pages may be blocked by a change of members.
    pub fn is_recovering(&self) -> bool {
        self.claims.recovered_at.load(Ordering::Relaxed) == u64::MAX
    }

    /// Whether some claim is waiting for pages.
    pub fn has_waves(&self) -> bool {
        self.claims.pins.available_permits() < self.cache.frames().pin_limit()
    }

    /// Waits for the waves that are under way. No other begins while the permit lives.
    pub async fn stop_waves(&self) -> Result<OwnedSemaphorePermit, Error> {
        let all = self.cache.frames().pin_limit() as u32;
        self.claims.pins.clone().acquire_many_owned(all).await.map_err(|_| Error::Evicted)
    }

    pub fn note_recovered(&self) {
        self.claims.recovered_at.store(self.context.runtime.now().as_nanos(), Ordering::Relaxed);
    }

    pub fn claim(self: &Arc<Self>, age: Age) -> Claim {
        let locks = self.clone();
        let (kept, last_delay, limits, has_given_up) = Default::default();
        Claim {
            locks,
            age,
            claimant: None,
            is_first_call: true,
            is_for_upkeep: false,
            kept,
            last_delay,
            limits,
            has_given_up,
        }
    }

    fn claim_from(self: &Arc<Self>, source: Source) -> Claim {
        let mut claim = self.claim(self.age_now()).for_upkeep();
        claim.claimant = Some(claim.new_claimant(source));
        claim
    }

    pub async fn acquire_blank(self: &Arc<Self>, pages: &[PageId]) -> Result<(), Error> {
        let mut claim = self.claim_from(Source::Blank);
        for wave in pages.chunks(self.cache.frames().pin_limit()) {
            let wanted: Vec<_> = wave.iter().map(|&page| (page, Mode::Exclusive)).collect();
            claim.acquire(&wanted).await?;
        }
        Ok(())
    }
}

impl Claim {
    /// Such a claim never waits for a [`Precedence`](crate::Precedence).
    #[must_use]
    pub fn for_upkeep(mut self) -> Self {
        self.is_for_upkeep = true;
        self
    }

    /// Fetches all of `wanted` in parallel, and returns when they are here together. Repeats are
    /// allowed. Pages of earlier calls stay kept, but are not fetched again if they were lost. If
    /// the first call finds everything here it keeps nothing, and costs almost nothing.
    pub async fn acquire(&mut self, wanted: &[(PageId, Mode)]) -> Result<(), Error> {
        let cache = &self.locks.cache;
        let is_here = |&(page, mode)| cache.find(page).is_some_and(|it| it.allows(page, mode));
        let (are_all_here, earlier_delay) = (wanted.iter().all(is_here), self.last_delay);
        if std::mem::take(&mut self.is_first_call) && are_all_here {
            return Ok(());
        }
        let hold = (HOLD_PER_USE * wanted.len() as u32).min(HOLD_FOR_USES_MAX);
        let mut wanted: SmallVec<[_; 8]> = SmallVec::from_slice(wanted);
        wanted.sort_unstable_by_key(|&(page, mode)| (page, std::cmp::Reverse(mode)));
        wanted.dedup_by_key(|(page, _)| *page);
        if wanted.len() > self.locks.cache.frames().pin_limit() {
            return Err(Error::TooLarge);
        }
        let fetching = Fetching(self);
        fetching.0.fetch(&wanted, hold).await?;
        std::mem::forget(fetching);
        if are_all_here {
            self.last_delay = earlier_delay;
        }
        Ok(())
    }

    /// Like `acquire`, for work that has lost its pages before: they are kept even if they are all
    /// here already, and younger claims wait for up to `hold`.
    pub async fn insist(&mut self, wanted: &[(PageId, Mode)], hold: Duration) -> Result<(), Error> {
        self.is_first_call = false;
        self.acquire(wanted).await?;
        self.claimant.as_ref().inspect(|claimant| claimant.lengthen_hold(hold));
        Ok(())
    }

    pub fn last_delay(&self) -> Delay {
        self.last_delay
    }

    /// They last until they are set again. A fetch that meets one fails as if it were blocked.
    #[inline]
    pub fn limit_waits(&mut self, limits: WaitLimits) {
        (self.limits, self.has_given_up) = (limits, false);
    }

    /// Whether one has.
    pub fn has_given_up(&self) -> bool {
        self.has_given_up
    }

    /// Lets go of every page. The claim keeps its age and can be used again.
    pub fn release(&mut self) {
        let Some(claimant) = &self.claimant else { return };
        if std::thread::panicking() {
            // An invariant is broken, and letting go would send pages to other instances.
            return;
        }
        claimant.wave.lock().end();
        self.remove_interests(claimant, Removal::All);
        self.kept.clear();
    }

    /// Becomes a new claim of this age.
    pub fn renew(&mut self, age: Age) {
        self.release();
        (self.age, self.claimant, self.is_first_call) = (age, None, true);
        self.last_delay = Delay::default();
    }

    async fn fetch(&mut self, wanted: &[(PageId, Mode)], hold: Duration) -> Result<(), Error> {
        let claimant = self.claimant.clone().unwrap_or_else(|| self.new_claimant(Source::Disk));
        self.claimant = Some(claimant.clone());
        claimant.lengthen_hold(hold);
        self.note_kept(wanted);
        let (locks, runtime) = (&self.locks, &self.locks.context.runtime);
        let started = runtime.now();
        let deadline = started + locks.context.settings.blocked_limit;

        let mut place = match self.is_for_upkeep {
            true => None,
            false => locks.give_way(wanted).await,
        };
        // Waves pin their pages, so together they may have only part of the cache.
        let pins = locks.claims.pins.clone().acquire_many_owned(wanted.len() as u32);
        let pins = runtime.timeout_at(deadline, pins).await.map_err(|_| Error::Unavailable)?;
        let pins = Arc::new(pins.map_err(|_| Error::Evicted)?);
        loop {
            let patience = self.begin_wave(&claimant, wanted, &pins)?;
            if let Ok(result) = runtime.timeout(patience, claimant.end_of_wave()).await {
                locks.claims.cohorts.note_wait(runtime.now() - started);
                let overlapped =
                    locks.claims.recovered_at.load(Ordering::Relaxed) > started.as_nanos();
                let delay = std::mem::take(&mut claimant.wave.lock().delay);
                self.last_delay = if overlapped { Delay::Recovery } else { delay };
                return result;
            }
            runtime.probe("pages: a wave outlasted its patience");
            drop(place.take());
            claimant.wave.lock().is_stalled = true;
            self.remove_interests(&claimant, Removal::Satisfied);
            let stragglers = loop {
                let Some(look) = self.limits.next_look(started, runtime.now(), deadline) else {
                    self.has_given_up = runtime.now() < deadline;
                    break None;
                };
                if let Ok(result) = runtime.timeout_at(look, claimant.end_of_wave()).await {
                    break Some(result);
                }
            };
            stragglers.filter(|_| runtime.now() < deadline).ok_or(Error::Unavailable)??;
            claimant.wave.lock().patience = 2 * patience;
        }
    }

    fn new_claimant(&self, source: Source) -> Arc<Claimant> {
        let patience = self.locks.context.settings.patience;
        let wave = Wave { patience, hold: patience, ..Wave::default() };
        let rank = (self.age, self.locks.claims.claimant_count.fetch_add(1, Ordering::Relaxed));
        Arc::new(Claimant { rank, source, wave: Mutex::new(wave) })
    }

    fn note_kept(&mut self, wanted: &[(PageId, Mode)]) {
        // Tidying only when the list would grow keeps a long life's cost linear.
        if self.kept.len() + wanted.len() > self.kept.capacity() {
            self.kept.sort_unstable();
            self.kept.dedup();
            self.kept.reserve(self.kept.len() + wanted.len());
        }
        self.kept.extend(wanted.iter().map(|&(page, _)| page));
    }

    fn begin_wave(
        &self,
        claimant: &Arc<Claimant>,
        wanted: &[(PageId, Mode)],
        pins: &Pins,
    ) -> Result<Duration, Error> {
        let (wave, patience) = {
            let mut wave = claimant.wave.lock();
            (wave.missing, wave.is_stalled, wave.failure) = (wanted.len(), false, None);
            wave.pins = Some(pins.clone());
            (wave.number, wave.patience)
        };
        for &(page, mode) in wanted {
            let interest = Interest { claimant: claimant.clone(), wave };
            self.locks.holder(page).keep(&self.locks, page, mode, interest);
        }
        // An eviction closes the pins and then fails all interests, so one or the other is noticed.
        if self.locks.claims.pins.is_closed() { Err(Error::Evicted) } else { Ok(patience) }
    }

    fn remove_interests(&self, claimant: &Claimant, removal: Removal) {
        for &page in &self.kept {
            let remove = |interests: &mut Interests| interests.remove(claimant.rank, removal);
            self.locks.holder(page).with_interests(&self.locks, page, remove);
        }
    }
}

impl Claimant {
    fn lengthen_hold(&self, hold: Duration) {
        let mut wave = self.wave.lock();
        wave.hold = wave.hold.max(hold);
    }

    async fn end_of_wave(&self) -> Result<(), Error> {
        poll_fn(|context| {
            let mut wave = self.wave.lock();
            if wave.missing > 0 && wave.failure.is_none() {
                wave.waker = Some(context.waker().clone());
                return Poll::Pending;
            }
            wave.end();
            Poll::Ready(wave.failure.take().map_or(Ok(()), Err))
        })
        .await
    }
}

/// Releases a claim whose wave failed or was abandoned.
struct Fetching<'a>(&'a mut Claim);

impl Drop for Fetching<'_> {
    fn drop(&mut self) {
        self.0.release();
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.release();
    }
}
