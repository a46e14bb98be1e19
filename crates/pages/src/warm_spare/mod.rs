//! Keeping ready to take another member's place.
//!
//! When one member has all the pages in use, its death or its drain would move them all, and its
//! whole log, through one network link or a few. Its *warm spare* does that beforehand. It follows
//! the *primary's* log on the disks, and keeps a *warm spare copy* of each page in it, in memory that its
//! own cache has no use for. The primary waits for none of this, and warm spare copies hold no lock.
//!
//! - When the warm spare asks for a page, it names its warm spare copy's version. A holder with that very
//!   version sends the lock without the page. Durable versions are never reused, so this is exact.
//! - When the primary has died, the warm spare copies stand for the part of its log that was followed. Only
//!   the rest is read, and the warm spare inherits all lost pages instead of their lock masters.
//!
//! It begins with the dead logs that no checkpoint has retired yet, since a recovery would have to read those too.
//! Entries wait for their pages, which come from the disks (`seed`). Entries alone already stand for a log, so a
//! warm spare that is not yet ready recovers its primary all the same, and reads the pages that it lacks.
//!
//! If the pages do not fit, only the busy ones get a copy. Of the others it keeps just the entries, which are far smaller, and reads
//! each from the disks when it is first needed. So its memory follows the length of the log, and not the size of the tables.
//!
//! A second warm spare does the same, and is then ready at once for the next primary (`inheritance`).
//!
//! # When a warm spare copy can replace the disk's copy
//!
//! A page may have left the primary, been changed and written elsewhere, and come back. A recovery need not
//! find those changes. But their write was marked, so a warm spare copy is used only if it leads to the page's mark.

mod absorb;
mod follow;
mod inheritance;
mod partitions;
mod seed;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use conclave_redo::{LogSpan, Lsn, Redo};
use conclave_runtime::{Bug, Instant, Runtime, Watched};
use conclave_types::{HashMap, HashSet, Member};
use parking_lot::Mutex;

use self::inheritance::Inheritance;
use self::partitions::{Locked, Partitions};
use crate::cache::BufferCache;
use crate::context::Context;
use crate::file::DataFile;
use crate::locks::UnlockedCopies;
use crate::page::{Apply, PageId, Prefetch};
use crate::peers::message::{Holding, Post, Selection};
use crate::peers::report::Cover;
use crate::peers::roster::{Partition, Roster};
use crate::queue::Queue;
use crate::replay::{LostRedo, Size, WarmSpareCopy};
use crate::witness::SHEET_PAGES;

/// A warm spare is ready while at most one warm spare copy in so many lacks its page, if all fit.
const UNSEEDED_PART: usize = 16;

/// All that has been learnt of one primary.
pub(crate) struct Replica {
    primary: Member,
    partitions: Partitions,
    unseeded: Queue<PageId>,
    /// How far the log has been followed, or nothing once it is no longer to be. Held while
    /// records are absorbed.
    followed_to: tokio::sync::Mutex<Option<Lsn>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Whether some entries that may yet be needed are in no warm spare copy.
    has_holes: bool,
    /// Since when the log has been followed without a jump.
    watching_since: Instant,
    is_ready: bool,
    is_hurried: bool,
    /// The last cut whose copies have been dropped.
    forgotten_until: Lsn,
    /// Whether copies of all the pages would not fit.
    is_short_of_memory: bool,
    /// How far the log had been followed when a recovery first asked.
    frozen_at: Option<Lsn>,
    /// Earlier primaries, for whose whole logs the warm spare copies stand as well.
    predecessors: Vec<Member>,
    /// What is left of the dead logs that are to join those. The last is read first.
    unread: Vec<LogSpan>,
    /// Whether little is left of all the logs.
    has_caught_up: bool,
    is_second: bool,
}

impl State {
    fn has_dead_logs(&self) -> bool {
        !self.predecessors.is_empty() || !self.unread.is_empty()
    }
}

/// This member as a warm spare, and as a primary.
pub(crate) struct WarmSpare {
    context: Context,
    cache: Arc<BufferCache>,
    redo: Redo,
    file: Arc<DataFile>,
    post: Arc<Post>,
    apply: Apply,
    pub prefetch: OnceLock<Prefetch>,
    replica: Watched<Option<Arc<Replica>>>,
    inheritance: Mutex<Option<Inheritance>>,
    /// The writers of the dead logs whose lost pages all went to one warm spare, and that warm spare.
    heirs: Mutex<HashMap<Member, Member>>,
    is_leaving: AtomicBool,
    /// When a warm spare that is ready last asked about this member's log.
    followed_at: Mutex<Option<Instant>>,
}

impl WarmSpare {
    pub fn new(
        context: &Context,
        cache: &Arc<BufferCache>,
        redo: &Redo,
        file: &Arc<DataFile>,
        post: &Arc<Post>,
        apply: Apply,
    ) -> Arc<Self> {
        let (replica, inheritance, heirs, is_leaving, followed_at) = Default::default();
        Arc::new(Self {
            context: context.clone(),
            cache: cache.clone(),
            redo: redo.clone(),
            file: file.clone(),
            post: post.clone(),
            apply,
            prefetch: OnceLock::new(),
            replica,
            inheritance,
            heirs,
            is_leaving,
            followed_at,
        })
    }

    pub fn stand_by_for(&self, primary: Option<Member>, is_second: bool) -> bool {
        let lapsed =
            self.inheritance.lock().take_if(|it| it.has_lapsed(self.context.runtime.now()));
        lapsed.into_iter().for_each(|it| self.context.runtime.spawn(async move { drop(it) }));
        let (view, current) = (self.context.membership.view(), self.replica());
        let primary = primary.filter(|&it| it != self.context.me && view.is_on_duty(it));
        match current {
            Some(replica) if Some(replica.primary) == primary => {
                let mut state = replica.state.lock();
                state.is_second = is_second;
                return state.is_ready;
            }
            Some(replica) if !view.is_on_duty(replica.primary) => {}
            None if primary.is_none() => {}
            _ => self.set_replica(primary.map(|it| Replica::new(it, is_second))),
        }
        false
    }

    pub fn hurry_warm_spare(&self) {
        self.is_leaving.store(true, Ordering::Relaxed);
    }
}

impl Replica {
    fn new(primary: Member, is_second: bool) -> Arc<Self> {
        Arc::new(Self {
            primary,
            partitions: Partitions::new(),
            unseeded: Queue::default(),
            followed_to: tokio::sync::Mutex::new(Some(Lsn::default())),
            state: Mutex::new(State { is_second, ..State::default() }),
        })
    }

    fn partition(&self, partition: Partition) -> Locked<'_> {
        self.partitions.lock(partition)
    }

    /// Lets go of the copies, so that those of the lost pages can move into the cache.
    pub async fn release(&self, runtime: &Runtime) {
        for partition in Partition::all() {
            drop(std::mem::take(&mut *self.partition(partition)));
            if partition.index() % 256 == 255 {
                runtime.yield_now().await;
            }
        }
    }

    /// Drops the copies that have no entry after `cut`, if there may be any. They may have stood for
    /// dead logs, so no cover names those any more (invariant 14).
    fn forget_until(&self, cut: Lsn, runtime: &Runtime) {
        let mut state = self.state.lock();
        // A recovery that has been promised the warm spare copies must get them.
        if state.frozen_at.is_some() || state.forgotten_until == cut && !state.has_dead_logs() {
            return;
        }
        state.forgotten_until = cut;
        if !runtime.planted(Bug("CoverForgottenLogs")) {
            (state.predecessors, state.unread) = Default::default();
        }
        drop(state);
        runtime.probe("pages: old standby copies were dropped");
        Partition::all().for_each(|partition| self.partition(partition).forget_until(cut));
    }

    fn frames_taken(&self) -> usize {
        self.size().frames()
    }

    fn size(&self) -> Size {
        self.partitions.size()
    }

    /// The lost pages of `partition` that the logs mention, with their redo. `found` is what the rest of
    /// the logs holds, and `start` is that of [`Cover::start_among`].
    ///
    /// A page that any member `claimed` to own in the reconfiguration is not lost, even if it has no owner by now.
    /// It may have been changed since the logs were measured, and only the disk would show that.
    pub fn lost_pages(
        &self,
        (partition, suspects, claimed): (Partition, Selection, Vec<Holding>),
        found: Vec<(PageId, LostRedo)>,
        start: Option<Lsn>,
    ) -> Vec<(PageId, LostRedo)> {
        let warm_spare_copies = self.partition(partition);
        let mut found = HashMap::from_iter(found);
        let held = HashSet::from_iter(claimed.iter().map(|it| it.page));
        let owned = HashSet::from_iter(claimed.iter().filter(|it| it.is_owner).map(|it| it.page));
        let suspects = match suspects {
            Selection::Pages(pages) => pages,
            Selection::AllBut(_claimed) => {
                let uncopied =
                    found.keys().filter(|page| !warm_spare_copies.all.contains_key(page));
                warm_spare_copies.all.keys().chain(uncopied).copied().collect()
            }
        };
        let nothing = LostRedo::default();
        let redo_of = |page| {
            let (found, warm_spare_copy) = (found.remove(&page), warm_spare_copies.all.get(&page));
            let is_mentioned = warm_spare_copy
                .is_some_and(|warm_spare_copy| Some(warm_spare_copy.seen_at) > start);
            let redo = found.or_else(|| is_mentioned.then(|| nothing.clone()))?;
            let mut redo = redo.with_warm_spare_copy(warm_spare_copy.cloned());
            // Otherwise each page would have to be asked for again before it could be changed.
            redo.is_unshared = !held.contains(&page);
            Some((page, redo))
        };
        suspects.into_iter().filter(|page| !owned.contains(page)).filter_map(redo_of).collect()
    }
}

impl WarmSpare {
    /// The memory of the warm spare copies, in frames.
    pub fn frames_taken(&self) -> usize {
        self.replica().map_or(0, |replica| replica.frames_taken())
    }

    fn has_thinned_copies(&self, size: Size) -> bool {
        size.thinned > 0 && !self.context.runtime.planted(Bug("TrustThinnedStandbyCopies"))
    }

    fn replica(&self) -> Option<Arc<Replica>> {
        self.replica.get()
    }

    fn set_replica(&self, replica: Option<Arc<Replica>>) {
        // The last one may hold a whole cache, which is not to be freed under the lock.
        let last = self.replica.update(|current| std::mem::replace(current, replica));
        self.context.runtime.spawn(async move { drop(last) });
    }

    /// Notes who has inherited the lost pages of the logs that `cover` names.
    pub fn note_heir(&self, cover: &Cover, heir: Member) {
        let covered = cover.predecessors.iter().chain([&cover.member]);
        self.heirs.lock().extend(covered.map(|&dead| (dead, heir)));
    }

    /// Offers to recover all lost pages here, if that saves time and what is left of `logs` fits. Little is
    /// found in one whose pages a living member has inherited, so that does not count.
    pub async fn offer_cover(
        self: &Arc<Self>,
        roster: &Roster,
        logs: &[LogSpan],
    ) -> Option<(Arc<Replica>, Cover)> {
        let is_listed = |dead: Member| logs.iter().any(|log| log.member == dead);
        self.heirs.lock().retain(|dead, heir| is_listed(*dead) && roster.contains(*heir));
        // A primary that has joined since this generation began is no business of its recovery.
        let is_dead = |it: &Arc<Replica>| is_listed(it.primary);
        // The last primary's successor may have died before this member was asked to follow it.
        self.replica.update(|current| {
            if current.is_none() {
                *current =
                    self.inheritance.lock().take_if(|it| is_dead(&it.replica)).map(|it| it.replica);
            }
        });
        let replica = self.replica().filter(|it| !roster.contains(it.primary)).filter(is_dead)?;
        let log = logs.iter().find(|log| log.member == replica.primary)?;
        let followed_to = self.finish_following(&replica, *log).await;
        let is_thinned = self.has_thinned_copies(replica.size());
        let mut state = replica.state.lock();
        state.frozen_at = state.frozen_at.or(followed_to);
        let cover = Cover {
            member: replica.primary,
            until: state.frozen_at?,
            predecessors: state.predecessors.clone(),
            is_second: state.is_second,
        };
        let is_whole = !state.has_holes && !is_thinned;
        let (is_ready, heirs) = (state.is_ready, self.heirs.lock().clone());
        drop(state);
        let orphans = logs.iter().filter(|log| !heirs.contains_key(&log.member));
        let left: u64 = orphans.clone().map(|&log| cover.rest_of(log).bytes()).sum();
        // What is left comes through this member's link alone, and is indexed here.
        let has_most = 2 * left < orphans.map(LogSpan::bytes).sum()
            && !self.context.runtime.planted(Bug("OnlyReadyStandbysRecover"));
        // Unless the second is ready, the work goes to the first.
        let is_fit = is_ready || has_most && !cover.is_second;
        let saves_time = is_fit && left <= self.context.settings.recovery_bytes;
        let is_offered =
            saves_time || self.context.runtime.buggify("pages: an unready standby recovers");
        if !(is_ready && is_whole && is_offered) {
            tracing::info!(is_ready, is_whole, is_offered, left, "the primary has died too soon");
        }
        (is_whole && is_offered).then_some((replica, cover))
    }

    /// One page of each sheet of marks that a recovery of the dead primary will need.
    pub fn pages_to_mark(&self, roster: &Roster) -> Vec<PageId> {
        let is_heir = |it: &Arc<Replica>| {
            let state = it.state.lock();
            !roster.contains(it.primary) && !state.is_second
        };
        let Some(replica) = self.replica().filter(is_heir) else { return Vec::new() };
        let mut sheets = BTreeSet::new();
        // A sheet has pages of twenty partitions, so a sample finds most of those that matter.
        for partition in Partition::all().step_by(4) {
            let copies = replica.partition(partition);
            sheets.extend(copies.all.keys().take(64).map(|page| page.0 / SHEET_PAGES));
        }
        sheets.into_iter().map(|sheet| PageId(sheet * SHEET_PAGES)).collect()
    }

    /// Ends the following of a primary whose pages have been recovered. With `dead_logs`, which is
    /// when they were not recovered here, its warm spare copies are kept for its successor.
    /// Otherwise it is returned, and no recovery is offered it any more.
    pub fn end_replica_of_departed(
        &self,
        roster: &Roster,
        dead_logs: Option<&[LogSpan]>,
    ) -> Option<Arc<Replica>> {
        let view = self.context.membership.view();
        let has_departed =
            |it: &Arc<Replica>| !roster.contains(it.primary) && view.has_evicted(it.primary);
        let (replica, now) = (self.replica().filter(has_departed)?, self.context.runtime.now());
        *self.inheritance.lock() =
            dead_logs.and_then(|logs| Inheritance::of(replica.clone(), logs, now));
        self.set_replica(None);
        dead_logs.is_none().then_some(replica)
    }
}

impl UnlockedCopies for WarmSpare {
    fn copy_of(&self, page: PageId) -> Option<Arc<WarmSpareCopy>> {
        let replica = self.replica()?;
        let mut warm_spare_copies = replica.partition(Partition::of(page));
        let warm_spare_copy =
            warm_spare_copies.all.get(&page).filter(|it| it.copy.is_some()).cloned()?;
        // The pages of a draining primary are coming to stay, and must not be kept twice.
        if self.context.membership.view().draining.contains(&replica.primary) {
            let mut state = replica.state.lock();
            if state.frozen_at.is_none() {
                state.has_holes = true;
                warm_spare_copies.remove(page);
            }
        }
        Some(warm_spare_copy)
    }
}
