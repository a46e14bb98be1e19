//! This instance's side of the global locks, for the pages of one share: what it holds, what it
//! has asked for, and what is being asked of it.
//!
//! Every event only notes a fact, and then *advances* the page: it does whatever has become possible
//! for it. Advancing a page once too often is harmless.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use conclave_redo::LogPosition;
use conclave_types::{Epoch, HashMap, Member};
use tokio::sync::OwnedSemaphorePermit;

use crate::cache::image;
use crate::cache::{Contents, Frame, FrameId};
use crate::checkpoint::Round;
use crate::disk::load::{Job, Source};
use crate::locks::age::Age;
use crate::locks::keeper::{Keeper, Keepers, Pins};
use crate::locks::lease::Lease;
use crate::locks::recall::Recall;
use crate::page::{BLANK, Body, Mode, PageId, Version};
use crate::peers::message::{Holding, Selection, ToDirectory, ToHolder};
use crate::peers::roster::Roster;
use crate::recovery::lost::LostRedo;
use crate::understudy::Shadow;
use crate::{Delay, Error, Event, Instance};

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
}

#[derive(Default)]
struct Activity {
    keepers: Keepers,
    request: Option<Request>,
    recall: Option<Recall>,
    lease: Option<Lease>,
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
        self.is_coming() || self.recall.is_some() || self.lease.is_some()
    }

    fn is_coming(&self) -> bool {
        self.request.is_some() || self.is_loading || self.sweep.is_some()
    }
}

struct Request {
    generation: Epoch,
    age: Age,
    /// The request keeps its frame even if its wave is abandoned, so it keeps the right to it too.
    _pins: Option<Pins>,
    _turn: OwnedSemaphorePermit,
    /// As it was when the request named its version.
    shadow: Option<Arc<Shadow>>,
}

/// A page that has been read from disk.
pub(crate) struct Loaded<'a> {
    pub version: Version,
    pub body: &'a Body,
    /// Whether the disk's copies may differ from this.
    pub is_dirty: bool,
}

pub(crate) struct Holder {
    roster: Arc<Roster>,
    slots: HashMap<PageId, Slot>,
    /// Lost pages that are owned here, but have yet to be rebuilt. With each
    /// are the entries that the logs have for it.
    backlog: HashMap<PageId, LostRedo>,
}

/// One page, while its share's holder is locked.
pub(crate) struct Visit<'a> {
    pub instance: &'a Arc<Instance>,
    pub roster: &'a Roster,
    pub page: PageId,
    pub held: &'a mut Held,
}

impl<'a> Visit<'a> {
    pub fn frame(&self) -> &'a Frame {
        self.instance.cache.frame(self.held.frame.expect("a locked page has a frame"))
    }

    fn access(&self) -> Option<Mode> {
        self.held.frame.and_then(|_| self.frame().access())
    }

    pub fn set_access(&self, contents: &mut Contents, access: Option<Mode>) {
        self.frame().set_access(contents, access);
        let (page, version) = (self.page, contents.version);
        self.instance.observe(|| Event::Access { page, access, version });
    }

    /// Gives up the lock. The frame is freed by the next advance, unless it is needed again.
    pub fn unlock(&mut self, contents: &mut Contents) {
        self.set_access(contents, None);
        self.held.lock = None;
        self.held.is_owner = false;
    }

    pub fn tell_directory(&self, message: ToDirectory) {
        self.instance.post.send_to_directory(self.roster, self.page, message);
    }

    /// Puts the page in its frame, and opens it to latches.
    fn install(&self, version: Version, dirty_since: Option<Round>, fill: impl FnOnce(&mut Body)) {
        let mut contents = self.frame().contents.write();
        fill(contents.body_mut());
        contents.version = version;
        contents.logged_at = LogPosition::default();
        self.instance.arrivals.fetch_add((version > Version(0)).into(), Ordering::Relaxed);
        if let Some(round) = dirty_since {
            self.frame().mark_dirty(round);
        }
        self.set_access(&mut contents, self.held.lock);
    }

    /// Whether the page has a frame. If not, the evictor will call again.
    fn find_frame(&mut self, activity: &mut Activity) -> bool {
        if self.held.frame.is_none() && !activity.is_starved {
            self.held.frame = self.instance.bind_frame(self.page);
            activity.is_starved = self.held.frame.is_none();
        }
        self.held.frame.is_some()
    }

    fn find_turn(&self, activity: &mut Activity) -> Option<OwnedSemaphorePermit> {
        let turn = self.instance.request_turns.clone().try_acquire_owned().ok();
        if turn.is_none() && !std::mem::replace(&mut activity.is_throttled, true) {
            self.instance.runtime.probe("pages: a request waited for its turn");
            self.instance.throttled.push(self.page);
        }
        turn
    }

    fn begin_load(&self, activity: &mut Activity) {
        match activity.keepers.source() {
            Source::Blank => self.install(Version(0), None, |body| *body = BLANK),
            source => {
                activity.is_loading = true;
                self.instance.loads.push((self.page, Job::Load(source)));
            }
        }
    }

    fn begin_rebuild(&mut self, activity: &mut Activity, redo: &LostRedo) {
        if !activity.is_loading && self.find_frame(activity) {
            activity.is_loading = true;
            let mode = if redo.is_unshared { Mode::Exclusive } else { Mode::Shared };
            self.held.lock = Some(mode);
            self.held.is_owner = true;
            self.instance.loads.push((self.page, Job::Rebuild(redo.clone())));
        }
    }

    fn request(&mut self, activity: &mut Activity, mode: Mode, age: Age) {
        let generation = self.roster.generation;
        if let Some(request) = &mut activity.request {
            if age < request.age && request.generation == generation {
                request.age = age;
                self.tell_directory(ToDirectory::Urge(age));
            }
        } else if self.held.lock < Some(mode)
            && let Some(_turn) = self.find_turn(activity)
            && self.find_frame(activity)
        {
            let _pins = activity.keepers.pins();
            let shadow = self.instance.shadow_of(self.page);
            let version = shadow.as_ref().and_then(|it| Some(it.copy.as_ref()?.version));
            activity.request = Some(Request { generation, age, _pins, _turn, shadow });
            self.instance.counters.lock_requests.add(1);
            let holds = self.held.lock.is_some();
            self.tell_directory(ToDirectory::Request { mode, age, holds, shadow: version });
        }
    }

    fn advance(&mut self, activity: &mut Activity, redo: Option<&LostRedo>) {
        activity.keepers.update(self.access());
        if activity.lease.is_some() {
            return;
        }
        let is_wanted = activity.is_under_way() || !activity.keepers.is_empty();
        if let Some(redo) = redo.filter(|_| is_wanted) {
            return self.begin_rebuild(activity, redo);
        }
        if let Some(recall) = activity.recall.as_mut().filter(|_| !activity.is_loading) {
            if recall.serve(self, &mut activity.keepers) {
                activity.recall = None;
            }
            activity.keepers.update(self.access());
        }
        if let Some((mode, age)) = activity.keepers.want() {
            self.request(activity, mode, age);
        }
        if self.held.lock.is_none() && activity.request.is_none() {
            self.free_frame();
        }
    }

    fn free_frame(&mut self) {
        if let Some(frame) = self.held.frame.take() {
            self.instance.unbind_frame(self.page, frame);
        }
    }

    fn accept(
        &mut self,
        activity: &mut Activity,
        generation: Epoch,
        grant: ToHolder,
        image: &[u8],
    ) {
        let request = activity.request.take().expect("a lock is granted on request");
        assert_eq!(request.generation, generation, "page {} was granted twice", self.page);
        let had_lock = self.held.lock.replace(Mode::Exclusive).is_some();
        match grant {
            ToHolder::GrantFromDisk => {
                assert!(!had_lock, "the directory overlooked a holder of page {}", self.page);
                self.begin_load(activity);
            }
            ToHolder::Upgrade if activity.is_loading => {}
            ToHolder::Upgrade if had_lock => {
                self.set_access(&mut self.frame().contents.write(), self.held.lock);
            }
            // Only a failed rebuild drops a lock while a request is under way.
            ToHolder::Upgrade => self.begin_load(activity),
            ToHolder::Transfer { mode, version, dirty_since } => {
                self.held.lock = Some(mode);
                let shadow = request.shadow.as_ref().and_then(|shadow| shadow.copy.as_ref());
                self.install(version, dirty_since, |body| match shadow {
                    Some(copy) if copy.version == version => *body = *copy.body,
                    _ => image::unpack(image, body),
                });
                self.frame().give_credit();
                self.instance.counters.transfers_in.add(1);
                if generation == self.roster.generation {
                    self.tell_directory(ToDirectory::Received);
                } else {
                    self.instance.runtime.probe("pages: a page arrived from an earlier generation");
                }
            }
            other => unreachable!("{other:?} grants no lock"),
        }
        self.held.is_owner = self.held.lock == Some(Mode::Exclusive);
        self.frame().touch();
    }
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
        instance: &Arc<Instance>,
        page: PageId,
        note: impl FnOnce(&mut Visit<'_>, &mut Activity) -> R,
    ) -> R {
        let slot = self.slots.entry(page).or_default();
        let activity = slot.activity.get_or_insert_default();
        let mut visit = Visit { instance, roster: &self.roster, page, held: &mut slot.held };
        let result = note(&mut visit, activity);
        visit.advance(activity, self.backlog.get(&page));

        if !activity.is_under_way() && activity.keepers.is_empty() {
            slot.activity = None;
            if slot.held.frame.is_none() {
                self.slots.remove(&page);
            }
        }
        result
    }

    pub fn advance(&mut self, instance: &Arc<Instance>, page: PageId) {
        if self.slots.get(&page).is_some_and(|slot| slot.activity.is_some()) {
            self.update(instance, page, |_, _| {});
        }
    }

    pub fn handle(
        &mut self,
        instance: &Arc<Instance>,
        generation: Epoch,
        page: PageId,
        message: ToHolder,
        image: &[u8],
    ) {
        if matches!(message, ToHolder::Recall(..)) && instance.runtime.buggify("pages: evict early")
        {
            self.try_evict(instance, page);
        }
        // A page on its way from an earlier generation is taken in, so that it is not lost.
        let is_current = generation == self.roster.generation;
        match message {
            ToHolder::Recall(..) | ToHolder::Urge(_) | ToHolder::Lend { .. } if !is_current => {}
            ToHolder::Lend { ticket, borrower } => {
                instance.lend(generation, self.roster.member(borrower), ticket, page);
            }
            ToHolder::Recall(demand, age) => self.update(instance, page, |_, activity| {
                activity.keepers.grant_turns();
                let previous = activity.recall.replace(Recall::new(demand, age));
                assert!(previous.is_none(), "page {page} is recalled twice");
            }),
            ToHolder::Urge(age) => self.update(instance, page, |_, activity| {
                activity.recall.iter_mut().for_each(|recall| recall.urge(age));
            }),
            grant => self.update(instance, page, |visit, activity| {
                visit.accept(activity, generation, grant, image);
            }),
        }
    }

    pub fn keep(&mut self, instance: &Arc<Instance>, page: PageId, mode: Mode, keeper: Keeper) {
        self.update(instance, page, |_, activity| activity.keepers.insert(mode, keeper));
    }

    /// Changes the page's keepers, if it has any.
    pub fn with_keepers(
        &mut self,
        instance: &Arc<Instance>,
        page: PageId,
        change: impl FnOnce(&mut Keepers),
    ) {
        if self.slots.get(&page).is_some_and(|slot| slot.activity.is_some()) {
            self.update(instance, page, |_, activity| change(&mut activity.keepers));
        }
    }

    pub fn lease(&self, page: PageId) -> Option<Lease> {
        self.slots.get(&page)?.activity.as_ref()?.lease
    }

    /// Changes the page's lease. `change` is told whether the page is too busy for a new one.
    pub fn with_lease(
        &mut self,
        instance: &Arc<Instance>,
        page: PageId,
        change: impl FnOnce(&mut Visit<'_>, &mut Option<Lease>, bool),
    ) {
        let is_lost = self.backlog.contains_key(&page);
        self.update(instance, page, |visit, activity| {
            let is_busy = is_lost || activity.is_coming() || activity.lease.is_some();
            change(visit, &mut activity.lease, is_busy);
        });
    }

    /// Looks again at a recall that was put off.
    pub fn reconsider(&mut self, instance: &Arc<Instance>, page: PageId) {
        self.update(instance, page, |_, activity| {
            activity.recall.iter_mut().for_each(Recall::reconsider);
        });
    }

    /// Tries again to find the page a frame.
    pub fn feed(&mut self, instance: &Arc<Instance>, page: PageId) {
        self.update(instance, page, |_, activity| activity.is_starved = false);
    }

    /// Tries again to make the page's request.
    pub fn unthrottle(&mut self, instance: &Arc<Instance>, page: PageId) {
        self.update(instance, page, |_, activity| activity.is_throttled = false);
    }

    pub fn finish_load(
        &mut self,
        instance: &Arc<Instance>,
        page: PageId,
        loaded: Result<Loaded<'_>, Error>,
    ) {
        let was_lost = self.backlog.remove(&page).is_some();
        if was_lost && self.backlog.is_empty() {
            self.backlog.shrink_to_fit();
        }
        self.update(instance, page, |visit, activity| {
            assert!(std::mem::take(&mut activity.is_loading), "page {page} was not being loaded");
            activity.keepers.delay = if was_lost { Delay::Recovery } else { Delay::Disk };
            match loaded {
                Ok(Loaded { version, body, is_dirty }) => {
                    let dirty_since = is_dirty.then_some(Round::BEFORE_ALL);
                    visit.install(version, dirty_since, |frame| *frame = *body);
                }
                Err(error) => {
                    activity.keepers.fail(&error);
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
    pub fn try_evict(&mut self, instance: &Arc<Instance>, page: PageId) -> bool {
        let Some(slot) = self.slots.get_mut(&page) else { return false };
        let is_pinned = |it: &Activity| it.is_under_way() || it.keepers.pins().is_some();
        if slot.held.lock.is_none() || slot.activity.as_deref().is_some_and(is_pinned) {
            return false;
        }
        let mut visit = Visit { instance, roster: &self.roster, page, held: &mut slot.held };
        let frame = visit.frame();
        match frame.contents.try_write() {
            Some(mut contents) if frame.unwritten_since().is_none() => visit.unlock(&mut contents),
            _ => return false,
        }
        visit.tell_directory(ToDirectory::Evicted);
        visit.free_frame();
        if slot.activity.is_none() {
            self.slots.remove(&page);
        }
        self.advance(instance, page);
        true
    }

    fn active_pages(&self) -> Vec<PageId> {
        let active = self.slots.iter().filter(|(_, slot)| slot.activity.is_some());
        active.map(|(&page, _)| page).collect()
    }

    pub fn fail_all(&mut self, error: &Error) {
        let activities = self.slots.values_mut().filter_map(|slot| slot.activity.as_mut());
        activities.for_each(|activity| activity.keepers.fail(error));
    }
}

/// Changes of membership, and recovery.
impl Holder {
    /// Enters a new generation. Recalls are forgotten, so no page leaves on an old one's behalf.
    /// Taken pages are given up, and those whose tenants have just left are added to `orphans`.
    pub fn adopt(
        &mut self,
        instance: &Arc<Instance>,
        roster: Arc<Roster>,
        orphans: &mut Vec<(PageId, Member, LogPosition)>,
    ) {
        let before = std::mem::replace(&mut self.roster, roster);
        for page in self.active_pages() {
            self.update(instance, page, |visit, activity| {
                match activity.lease {
                    Some(Lease::Taken(lessor, _)) => {
                        instance.runtime.probe("pages: a new generation ended a lease");
                        activity.lease = None;
                        visit.move_out(lessor);
                    }
                    Some(Lease::Let(tenant, reached))
                        if before.contains(tenant) && !visit.roster.contains(tenant) =>
                    {
                        orphans.push((page, tenant, reached));
                    }
                    Some(Lease::Let(..)) | None => {}
                }
                if activity.recall.take().is_some() && visit.access().is_some() {
                    visit.set_access(&mut visit.frame().contents.write(), visit.held.lock);
                }
            });
        }
    }

    /// Repeats the requests of earlier generations, once no answer to them can arrive.
    pub fn renew_requests(&mut self, instance: &Arc<Instance>) {
        let generation = self.roster.generation;
        for page in self.active_pages() {
            self.update(instance, page, |_, activity| {
                if activity.request.take_if(|request| request.generation < generation).is_some() {
                    instance.runtime.probe("pages: a request was repeated");
                }
            });
        }
    }

    pub fn holdings(&self, selection: Selection) -> Vec<Holding> {
        let pages = match selection {
            Selection::Pages(pages) => pages,
            Selection::Everything => {
                let unslotted = self.backlog.keys().filter(|page| !self.slots.contains_key(page));
                self.slots.keys().chain(unslotted).copied().collect()
            }
        };
        let holding = |page| {
            if self.backlog.contains_key(&page) {
                return Some(Holding { page, is_owner: true });
            }
            let held = &self.slots.get(&page)?.held;
            held.lock.map(|_| Holding { page, is_owner: held.is_owner })
        };
        pages.into_iter().filter_map(holding).collect()
    }

    /// Becomes the owner of a lost page, whose entries in the logs are `redo`.
    pub fn inherit(&mut self, instance: &Arc<Instance>, page: PageId, redo: LostRedo) {
        match self.slots.get_mut(&page).map(|slot| &mut slot.held) {
            // A shared copy is current. Only the duty to write it was lost.
            Some(held @ Held { lock: Some(_), .. }) => {
                assert!(!std::mem::replace(&mut held.is_owner, true), "page {page} was not lost");
                let frame = instance.cache.frame(held.frame.expect("a locked page has a frame"));
                let _latch = frame.contents.write();
                frame.mark_dirty(Round::BEFORE_ALL);
                instance.runtime.probe("pages: a lost page was still cached");
            }
            _ => {
                assert!(self.backlog.insert(page, redo).is_none(), "page {page} was not lost");
                instance.runtime.probe("pages: a lost page was inherited");
                self.advance(instance, page);
            }
        }
    }

    pub fn backlog(&self) -> Vec<PageId> {
        self.backlog.keys().copied().collect()
    }

    /// Rebuilds the page if it still needs it, and drops `permit` when that is done.
    pub fn sweep(&mut self, instance: &Arc<Instance>, page: PageId, permit: OwnedSemaphorePermit) {
        if self.backlog.contains_key(&page) {
            self.update(instance, page, |_, activity| activity.sweep = Some(permit));
        }
    }
}
