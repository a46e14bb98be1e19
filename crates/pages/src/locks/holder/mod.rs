//! This instance's side of the global locks, for the pages of one partition: what it holds, what it
//! has asked for, and what is being asked of it.
//!
//! Every event only notes a fact, and then *advances* the page: it does whatever has become possible
//! for it. Advancing a page once too often is harmless.

mod recovery;
mod visit;

use std::sync::Arc;

use conclave_runtime::Instant;
use conclave_types::{Epoch, HashMap};
use tokio::sync::OwnedSemaphorePermit;

pub(crate) use self::visit::Visit;
use crate::age::Age;
use crate::cache::FrameId;
use crate::cache::Round;
use crate::error::Error;
use crate::locks::Locks;
use crate::locks::interest::{Interest, Interests, Pins};
use crate::locks::recall::Recall;
use crate::locks::{Delay, Loaded};
use crate::page::{Mode, PageId};
use crate::peers::message::{ToDirectory, ToHolder};
use crate::peers::roster::Roster;
use crate::replay::LostRedo;
use crate::replay::WarmSpareCopy;

/// A page that is held here, or wanted.
#[derive(Default)]
struct Slot {
    held: Held,
    /// Most cached pages are at rest, and have none.
    activity: Option<Box<Activity>>,
}

#[derive(Default)]
pub(crate) struct Held {
    /// There is one whenever there is a lock or a request.
    pub frame: Option<FrameId>,
    /// The global lock. Latches get less while the page is being loaded or is about to leave.
    pub lock: Option<Mode>,
    /// Whether this instance was the last to hold the page exclusively.
    pub is_owner: bool,
    /// The second in which the page last came from another cache. It wraps, which can only miscount a page.
    arrived: Option<u16>,
}

impl Held {
    /// A page that leaves within one or two seconds of its arrival is wanted in two places.
    const SECONDS_OF_A_BRIEF_STAY: u16 = 2;

    fn second(now: Instant) -> u16 {
        now.duration_since(Instant::default()).as_secs() as u16
    }

    fn note_arrival(&mut self, now: Instant) {
        self.arrived = Some(Self::second(now));
    }

    pub fn has_just_arrived(&self, now: Instant) -> bool {
        let stay = self.arrived.map(|arrived| Self::second(now).wrapping_sub(arrived));
        stay.is_some_and(|seconds| seconds < Self::SECONDS_OF_A_BRIEF_STAY)
    }
}

#[derive(Default)]
struct Activity {
    interests: Interests,
    request: Option<Request>,
    recall: Option<Recall>,
    is_loading: bool,
    /// Whether the evictor has been asked for a frame.
    is_starved: bool,
    /// Whether it is in the queue for a turn to make its request.
    is_throttled: bool,
    /// Held until the page is rebuilt, if recovery's sweep is waiting for that.
    sweep: Option<OwnedSemaphorePermit>,
}

impl Activity {
    /// Whether the page must keep its frame, whoever else could use it.
    fn is_under_way(&self) -> bool {
        self.request.is_some() || self.recall.is_some() || self.is_loading || self.sweep.is_some()
    }
}

struct Request {
    generation: Epoch,
    age: Age,
    /// The request keeps its frame even if its wave is abandoned, so it keeps the right to it too.
    _pins: Option<Pins>,
    _turn: OwnedSemaphorePermit,
    /// As it was when the request named its version.
    warm_spare_copy: Option<Arc<WarmSpareCopy>>,
}

pub(crate) struct Holder {
    roster: Arc<Roster>,
    slots: HashMap<PageId, Slot>,
    /// Lost pages that are owned here, but have yet to be rebuilt. With each
    /// are the entries that the logs have for it.
    backlog: Backlog,
}

type Backlog = HashMap<PageId, LostRedo>;

/// Returns whether it was there.
fn leave_backlog(backlog: &mut Backlog, page: PageId) -> bool {
    let was_there = backlog.remove(&page).is_some();
    if was_there && backlog.is_empty() {
        backlog.shrink_to_fit();
    }
    was_there
}

impl Holder {
    pub fn new(roster: Arc<Roster>) -> Self {
        Self { roster, slots: HashMap::default(), backlog: HashMap::default() }
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    /// Notes a fact about `page`, and then does whatever has become possible.
    fn update<R>(
        &mut self,
        locks: &Locks,
        page: PageId,
        note: impl FnOnce(&mut Visit<'_>, &mut Activity) -> R,
    ) -> R {
        let slot = self.slots.entry(page).or_default();
        let activity = slot.activity.get_or_insert_default();
        let mut visit = Visit { locks, roster: &self.roster, page, held: &mut slot.held };
        let result = note(&mut visit, activity);
        visit.advance(activity, &mut self.backlog);

        if !activity.is_under_way() && activity.interests.is_empty() {
            slot.activity = None;
            if slot.held.frame.is_none() {
                self.slots.remove(&page);
            }
        }
        result
    }

    pub fn advance(&mut self, locks: &Locks, page: PageId) {
        if self.slots.get(&page).is_some_and(|slot| slot.activity.is_some()) {
            self.update(locks, page, |_, _| {});
        }
    }

    pub fn handle(
        &mut self,
        locks: &Arc<Locks>,
        generation: Epoch,
        page: PageId,
        message: ToHolder,
        image: &[u8],
    ) {
        if matches!(message, ToHolder::Recall(..))
            && locks.context.runtime.buggify("pages: evict early")
        {
            self.try_evict(locks, page);
        }
        // A page on its way from an earlier generation is taken in, so that it is not lost.
        let is_current = generation == self.roster.generation;
        match message {
            ToHolder::Recall(..) | ToHolder::Urge(_) | ToHolder::Lend { .. } if !is_current => {}
            ToHolder::Lend { number, borrower } => {
                locks.lend(generation, self.roster.member(borrower), number, page);
            }
            ToHolder::Recall(demand, age) => self.update(locks, page, |_, activity| {
                activity.interests.grant_turns();
                let previous = activity.recall.replace(Recall::new(demand, age));
                assert!(previous.is_none(), "pages invariant 1: page {page} is recalled twice");
            }),
            ToHolder::Urge(age) => self.update(locks, page, |_, activity| {
                activity.recall.iter_mut().for_each(|recall| recall.urge(age));
            }),
            grant => self.update(locks, page, |visit, activity| {
                visit.accept(activity, generation, grant, image);
            }),
        }
    }

    pub fn keep(&mut self, locks: &Locks, page: PageId, mode: Mode, interest: Interest) {
        self.update(locks, page, |_, activity| activity.interests.insert(mode, interest));
    }

    /// Changes the page's interests, if it has any.
    pub fn with_interests(
        &mut self,
        locks: &Locks,
        page: PageId,
        change: impl FnOnce(&mut Interests),
    ) {
        if self.slots.get(&page).is_some_and(|slot| slot.activity.is_some()) {
            self.update(locks, page, |_, activity| change(&mut activity.interests));
        }
    }

    /// Looks again at a recall that was put off.
    pub fn reconsider(&mut self, locks: &Locks, page: PageId) {
        self.update(locks, page, |_, activity| {
            activity.recall.iter_mut().for_each(Recall::reconsider);
        });
    }

    /// Tries again to find the page a frame.
    pub fn feed(&mut self, locks: &Locks, page: PageId) {
        self.update(locks, page, |_, activity| activity.is_starved = false);
    }

    /// Tries again to make the page's request.
    pub fn unthrottle(&mut self, locks: &Locks, page: PageId) {
        self.update(locks, page, |_, activity| activity.is_throttled = false);
    }

    pub fn finish_load(&mut self, locks: &Locks, page: PageId, loaded: Result<Loaded<'_>, Error>) {
        let was_lost = leave_backlog(&mut self.backlog, page);
        self.update(locks, page, |visit, activity| {
            assert!(std::mem::take(&mut activity.is_loading), "page {page} was not being loaded");
            activity.interests.delay = if was_lost { Delay::Recovery } else { Delay::Disk };
            match loaded {
                Ok(Loaded { version, body, is_dirty }) => {
                    let dirty_since = is_dirty.then_some(Round::BEFORE_ALL);
                    visit.install(version, dirty_since, |it| *it.body_mut() = *body);
                }
                Err(error) => {
                    activity.interests.fail(&error);
                    visit.unlock(&mut visit.frame().contents.write());
                    // Otherwise it could cross a grant, and make the directory forget that.
                    if activity.request.is_none() {
                        visit.tell_directory(ToDirectory::Evicted);
                    }
                }
            }
            activity.sweep = None;
        });
    }

    /// Drops the page if it is clean and nobody is waiting with it.
    pub fn try_evict(&mut self, locks: &Locks, page: PageId) -> bool {
        let Some(slot) = self.slots.get_mut(&page) else { return false };
        let is_pinned = |it: &Activity| it.is_under_way() || it.interests.pins().is_some();
        if slot.held.lock.is_none() || slot.activity.as_deref().is_some_and(is_pinned) {
            return false;
        }
        let mut visit = Visit { locks, roster: &self.roster, page, held: &mut slot.held };
        let frame = visit.frame();
        match frame.contents.try_write() {
            Some(mut contents) if frame.unwritten_since().is_none() && !frame.is_pinned() => {
                visit.unlock(&mut contents)
            }
            _ => return false,
        }
        visit.tell_directory(ToDirectory::Evicted);
        visit.free_frame();
        if slot.activity.is_none() {
            self.slots.remove(&page);
        }
        self.advance(locks, page);
        true
    }

    pub fn fail_all(&mut self, error: &Error) {
        let activities = self.slots.values_mut().filter_map(|slot| slot.activity.as_mut());
        activities.for_each(|activity| activity.interests.fail(error));
    }
}
