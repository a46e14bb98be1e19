//! Advancing one page: finding it a frame, asking for its lock, and taking it in.

use conclave_redo::Lsn;
use conclave_runtime::Bug;
use conclave_types::Epoch;
use tokio::sync::OwnedSemaphorePermit;

use super::{Activity, Backlog, Held, Request, leave_backlog};
use crate::age::Age;
use crate::cache::Round;
use crate::cache::{Contents, Frame, image};
use crate::event::Event;
use crate::locks::{Delay, Job, Locks, Source};
use crate::page::{BLANK, Mode, PageCopy, PageId, Version};
use crate::peers::message::{ToDirectory, ToHolder};
use crate::peers::roster::Roster;
use crate::replay::LostRedo;

/// One page, while its partition's holder is locked.
pub(crate) struct Visit<'a> {
    pub locks: &'a Locks,
    pub roster: &'a Roster,
    pub page: PageId,
    pub held: &'a mut Held,
}

impl<'a> Visit<'a> {
    pub fn frame(&self) -> &'a Frame {
        self.locks.cache.frames().get(self.held.frame.expect("a locked page has a frame"))
    }

    pub(super) fn access(&self) -> Option<Mode> {
        self.held.frame.and_then(|_| self.frame().access())
    }

    pub fn set_access(&self, contents: &mut Contents, access: Option<Mode>) {
        let (page, version) = (self.page, contents.version);
        assert!(
            access <= self.held.lock,
            "pages invariant 1: page {page} is opened beyond its lock"
        );
        self.locks.cache.revoke_biases(self.frame(), contents);
        self.frame().set_access(contents, access);
        self.locks.context.observe(|| Event::Access { page, access, version });
    }

    /// Gives up the lock. The frame is freed by the next advance, unless it is needed again.
    pub fn unlock(&mut self, contents: &mut Contents) {
        let (page, frame) = (self.page, self.frame());
        assert!(
            !frame.is_writing() && !frame.is_pinned()
                || self.locks.context.runtime.planted(Bug("ShipWhileWriting")),
            "pages invariant 3: page {page} is given up while it is written"
        );
        assert_eq!(frame.dirty_since(), None, "pages invariant 4: page {page} is given up dirty");
        self.set_access(contents, None);
        self.held.lock = None;
        self.held.is_owner = false;
    }

    pub fn tell_directory(&self, message: ToDirectory) {
        self.locks.post.send_to_directory(self.roster, self.page, message);
    }

    /// Puts the page in its frame, and opens it to latches.
    pub(super) fn install(
        &self,
        version: Version,
        dirty_since: Option<Round>,
        fill: impl FnOnce(&mut Contents),
    ) {
        let mut contents = self.frame().contents.write();
        assert!(
            self.access().is_none() || contents.version == version,
            "pages invariant 1: the copy of page {} that was held is not current",
            self.page
        );
        fill(&mut contents);
        contents.version = version;
        contents.logged_at = Lsn::default();
        if version > Version(0) {
            self.locks.cache.note_arrival();
        }
        if let Some(round) = dirty_since {
            self.frame().mark_dirty(round);
        }
        self.set_access(&mut contents, self.held.lock);
    }

    /// Whether the page has a frame. If not, the evictor will call again.
    fn find_frame(&mut self, activity: &mut Activity) -> bool {
        if self.held.frame.is_none() && !activity.is_starved {
            self.held.frame = self.locks.cache.bind_frame(self.page);
            activity.is_starved = self.held.frame.is_none();
        }
        self.held.frame.is_some()
    }

    fn find_turn(&self, activity: &mut Activity) -> Option<OwnedSemaphorePermit> {
        let turn = self.locks.throttle.turns.clone().try_acquire_owned().ok();
        if turn.is_none() && !std::mem::replace(&mut activity.is_throttled, true) {
            self.locks.context.runtime.probe("pages: a request waited for its turn");
            self.locks.throttle.waiting.push(self.page);
        }
        turn
    }

    fn begin_load(&self, activity: &mut Activity) {
        match activity.interests.source() {
            Source::Blank => self.install(Version(0), None, |it| *it.body_mut() = BLANK),
            Source::Disk => {
                activity.is_loading = true;
                self.locks.disk_work.load(self.page, Job::Load);
            }
        }
    }

    /// Returns whether the page is here already.
    fn begin_rebuild(&mut self, activity: &mut Activity, backlog: &mut Backlog) -> bool {
        if activity.is_loading || !self.find_frame(activity) {
            return false;
        }
        if self.adopt_copy(backlog) {
            (activity.interests.delay, activity.sweep) = (Delay::Recovery, None);
            activity.interests.update(self.access());
            return true;
        }
        activity.is_loading = true;
        self.own_lost_page(&backlog[&self.page]);
        self.locks.disk_work.load(self.page, Job::Rebuild(backlog[&self.page].clone()));
        false
    }

    fn own_lost_page(&mut self, redo: &LostRedo) {
        self.held.lock = Some(if redo.is_unshared { Mode::Exclusive } else { Mode::Shared });
        self.held.is_owner = true;
    }

    /// Fills the frame of a lost page with its warm spare copy, if the mark is at hand and shows that to be current.
    pub(super) fn adopt_copy(&mut self, backlog: &mut Backlog) -> bool {
        let (locks, page) = (self.locks, self.page);
        let Some(redo) = backlog.get_mut(&page) else { return false };
        let mark = redo.warm_spare_copy().and_then(|_| locks.marks.at_hand(page));
        let Some(PageCopy { version, body, .. }) =
            mark.and_then(|mark| locks.rebuild_from_copy(redo, mark))
        else {
            return false;
        };
        locks.context.runtime.probe("pages: a standby copy became a frame at once");
        locks.context.counters.rebuilt_pages.add(1);
        self.own_lost_page(redo);
        self.install(version, Some(Round::BEFORE_ALL), |it| it.set_body(body));
        leave_backlog(backlog, page)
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
            let _pins = activity.interests.pins();
            let warm_spare_copy = self.locks.unlocked.copy_of(self.page);
            let version = warm_spare_copy.as_ref().and_then(|it| Some(it.copy.as_ref()?.version));
            activity.request = Some(Request { generation, age, _pins, _turn, warm_spare_copy });
            self.locks.context.counters.lock_requests.add(1);
            let holds = self.held.lock.is_some();
            self.tell_directory(ToDirectory::Request {
                mode,
                age,
                holds,
                warm_spare_copy: version,
            });
        }
    }

    pub(super) fn advance(&mut self, activity: &mut Activity, backlog: &mut Backlog) {
        activity.interests.update(self.access());
        let is_wanted = activity.is_under_way() || !activity.interests.is_empty();
        if is_wanted && backlog.contains_key(&self.page) && !self.begin_rebuild(activity, backlog) {
            return;
        }
        if let Some(recall) = activity.recall.as_mut().filter(|_| !activity.is_loading) {
            if recall.serve(self, &mut activity.interests) {
                activity.recall = None;
            }
            activity.interests.update(self.access());
        }
        if let Some((mode, age)) = activity.interests.want() {
            self.request(activity, mode, age);
        }
        if self.held.lock.is_none() && activity.request.is_none() {
            self.free_frame();
        }
    }

    pub(super) fn free_frame(&mut self) {
        if let Some(frame) = self.held.frame.take() {
            self.locks.cache.unbind_frame(self.page, frame);
        }
    }

    pub(super) fn accept(
        &mut self,
        activity: &mut Activity,
        generation: Epoch,
        grant: ToHolder,
        image: &[u8],
    ) {
        let request = activity.request.take().expect("a lock is granted on request");
        assert_eq!(
            request.generation, generation,
            "pages invariant 1: page {} was granted twice",
            self.page
        );
        let had_lock = self.held.lock.replace(Mode::Exclusive).is_some();
        match grant {
            ToHolder::GrantFromDisk => {
                assert!(
                    !had_lock,
                    "pages invariant 1: a holder of page {} was overlooked",
                    self.page
                );
                self.begin_load(activity);
            }
            ToHolder::Upgrade if activity.is_loading => {}
            ToHolder::Upgrade if had_lock => {
                self.set_access(&mut self.frame().contents.write(), self.held.lock);
            }
            // Only a failed rebuild drops a lock while a request is under way.
            ToHolder::Upgrade => self.begin_load(activity),
            ToHolder::Transfer { mode, version, dirty_since } => {
                assert!(
                    dirty_since.is_none() || mode == Mode::Exclusive,
                    "pages invariant 3: the duty to write page {} came to a reader",
                    self.page
                );
                self.held.lock = Some(mode);
                let warm_spare_copy = request
                    .warm_spare_copy
                    .as_ref()
                    .and_then(|warm_spare_copy| warm_spare_copy.copy.as_ref());
                self.install(version, dirty_since, |it| match warm_spare_copy {
                    Some(copy) if copy.version == version => *it.body_mut() = *copy.body,
                    _ => image::unpack(image, it.body_mut()),
                });
                self.frame().give_credit();
                self.held.note_arrival(self.locks.context.runtime.now());
                self.locks.context.counters.transfers_in.add(1);
                if generation == self.roster.generation {
                    self.tell_directory(ToDirectory::Received);
                } else {
                    self.locks
                        .context
                        .runtime
                        .probe("pages: a page arrived from an earlier generation");
                }
            }
            other => unreachable!("{other:?} grants no lock"),
        }
        self.held.is_owner = self.held.lock == Some(Mode::Exclusive);
        self.frame().touch();
    }
}
