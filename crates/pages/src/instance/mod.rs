//! The parts put together, behind one handle. This is the only module that knows them all.
//!
//! `dispatch` hands each message to its part, and `generation` leads the parts through each change of
//! members. Draining (`handover`), `check`, `naming` and `export` are built on the parts, and keep no state.
//! `impasse` has the member evicted if its tasks wait for each other.

pub(crate) mod check;
mod dispatch;
pub mod export;
mod generation;
mod handover;
mod impasse;
mod naming;
mod write_back;

use std::sync::Arc;

use conclave_cluster::Membership;
use conclave_redo::{Lsn, Redo, Reservation};
use conclave_runtime::{Bug, Runtime};
use conclave_storage::{DiskGroup, Purpose};
use conclave_types::BLOCK_SIZE;
use conclave_types::{Member, NodeId};

use self::dispatch::Gate;
use crate::age::Age;
use crate::cache::bias::BiasedLatch;
use crate::cache::entry::CommitHeader;
use crate::cache::hold::Hold;
use crate::cache::latch::{Peek, ReadLatch, WriteLatch};
use crate::cache::record::Record;
use crate::cache::{BufferCache, Frames};
use crate::checkpoint::Checkpointer;
use crate::clock::{Clock, Position};
use crate::context::Context;
use crate::disk::{Evictor, Loader, PageWriter};
use crate::error::Error;
use crate::file::DataFile;
use crate::locks::{Claim, Locks, Offer};
use crate::page::{Apply, Mode, PageCopy, PageId, Prefetch, Version};
use crate::peers::message::Post;
use crate::peers::roster::Roster;
use crate::recovery::Recovery;
use crate::recovery::dead_log::Notes;
use crate::settings::Settings;
use crate::statistics::Statistics;
use crate::stranded::StrandedRedo;
use crate::warm_spare::WarmSpare;

/// The frames of a cache. Making those of a large one takes a good part of a second, for which the
/// other members must not be kept waiting.
pub struct EmptyCache(Frames);

impl EmptyCache {
    pub fn new(settings: &Settings) -> Self {
        Self(Frames::new(settings.frame_count()))
    }
}

/// One incarnation's view of the database's pages. A cheap handle.
#[derive(Clone)]
pub struct Pages(Arc<Instance>);

#[repr(align(64))] // Keeps the hot reference count off the fields' cache lines.
struct Instance {
    context: Context,
    redo: Redo,
    file: Arc<DataFile>,
    stranded: Arc<StrandedRedo>,
    cache: Arc<BufferCache>,
    post: Arc<Post>,
    locks: Arc<Locks>,
    writer: Arc<PageWriter>,
    warm_spare: Arc<WarmSpare>,
    recovery: Arc<Recovery>,
    checkpointer: Arc<Checkpointer>,
    gate: Gate,
}

impl Instance {
    /// Makes the parts from the bottom up, and starts their tasks.
    fn assemble(
        context: Context,
        redo: Redo,
        file: DataFile,
        frames: Frames,
        apply: Apply,
    ) -> Self {
        let file = Arc::new(file);
        let cache = BufferCache::new(&context, frames, &redo, apply);
        let post = Arc::new(Post {
            mesh: context.membership.mesh().clone(),
            clock: Clock::new(&context.runtime, context.membership.view().control == context.me),
        });
        let warm_spare = WarmSpare::new(&context, &cache, &redo, &file, &post, apply);
        let locks = Locks::start(&context, &cache, &redo, &post, warm_spare.clone());
        let writer = PageWriter::start(&context, &cache, &redo, &file, &locks);
        let stranded = StrandedRedo::start(&context, file.group());
        Loader::start(&context, &file, &stranded, &locks, apply);
        Evictor::start(&context, &cache, &locks, &writer);
        context.spawn(warm_spare.clone().follow_primaries(locks.clone()));
        let recovery = Recovery::start(&context, &redo, &file, &post, &locks, &warm_spare);
        let checkpointer =
            Checkpointer::new(&context, &cache, &redo, &post, &locks, &writer, &warm_spare);
        let gate = Gate::default();
        Self {
            context,
            redo,
            file,
            stranded,
            cache,
            post,
            locks,
            writer,
            warm_spare,
            recovery,
            checkpointer,
            gate,
        }
    }

    fn join(self: &Arc<Self>, roster: Arc<Roster>) {
        self.adopt(&roster);
        self.serve();
        self.context.spawn(self.clone().watch_for_impasse());
        let (instance, closer) = (self.clone(), CloseOnDrop(self.locks.clone()));
        self.context.spawn(async move {
            let _closer = closer;
            instance.follow_membership(roster).await
        });
    }
}

/// Fails everyone who waits for a page, when the instance is evicted or its scope is dropped.
struct CloseOnDrop(Arc<Locks>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Pages {
    /// Starts this incarnation's log and joins the lock protocol, then waits for any recovery that is
    /// under way. Every member must call it soon after it joins: its partitions wait for it.
    pub async fn open(
        runtime: &Runtime,
        membership: &Membership,
        group: &DiskGroup,
        settings: Settings,
        apply: Apply,
    ) -> Result<Self, Error> {
        Self::open_with(runtime, membership, group, EmptyCache::new(&settings), settings, apply)
            .await
    }

    /// The same, with a cache that was made for these `settings` before the member joined.
    pub async fn open_with(
        runtime: &Runtime,
        membership: &Membership,
        group: &DiskGroup,
        EmptyCache(frames): EmptyCache,
        settings: Settings,
        apply: Apply,
    ) -> Result<Self, Error> {
        let redo =
            Redo::open(runtime.clone(), membership.clone(), group.clone(), settings.redo.clone());
        let context = Context::new(runtime, membership, settings);
        let (redo, file) = tokio::join!(biased; redo, DataFile::open(&context, group));
        let (file, redo, view) = (file?, redo?, membership.view());
        if !view.contains(context.me) {
            return Err(Error::Evicted);
        }
        let instance = Arc::new(Instance::assemble(context, redo, file, frames, apply));
        instance.join(Arc::new(Roster::of(&view)));
        tokio::select! {
            biased;
            () = membership.evicted() => Err(Error::Evicted),
            () = instance.recovery.opened(view.duties_since) => {
                let pages = Self(instance.clone());
                pages.advise_resyncs();
                pages.name_if_nameless();
                instance.context.spawn(pages.clone().write_back_offloaded());
                instance.context.spawn(pages.clone().outlive_gaps_in_the_log());
                Ok(pages)
            }
        }
    }

    /// Confirms that this instance was still a member at some instant after the call began.
    pub async fn confirm(&self) -> Result<(), Error> {
        Ok(self.0.context.membership.confirm().await?)
    }

    #[inline]
    pub fn clock(&self) -> &Clock {
        &self.0.post.clock
    }

    /// The header of a commit that holds its latches, under which it has ticked the clock to `timestamp`.
    pub fn commit_header(&self, timestamp: u64) -> CommitHeader {
        let mut position = Position { generation: self.clock().generation(), timestamp, index: 0 };
        if self.runtime().planted(Bug("PositionIsTimestampAlone")) {
            position = Position { timestamp, ..Position::default() };
        }
        let unix_micros = match self.runtime().planted(Bug("CommitTimeIsLocal")) {
            true => crate::clock::time_of_day(self.runtime()),
            false => self.clock().steady_time(),
        };
        CommitHeader { position, unix_micros, role: 0, origin: 0 }
    }

    pub fn group(&self) -> &DiskGroup {
        self.0.file.group()
    }

    pub fn membership(&self) -> &Membership {
        &self.0.context.membership
    }

    #[inline]
    pub fn runtime(&self) -> &Runtime {
        &self.0.context.runtime
    }

    /// How many bytes of the cache neither pages nor warm spare copies take. Pages are evicted, in the
    /// background, so that it comes to at least `wanted`. A warm spare gives up no more than it has spare.
    pub fn spare_memory(&self, wanted: u64) -> u64 {
        let (cache, copies) = (&self.0.cache, self.0.warm_spare.frames_taken());
        let most = if copies > 0 { cache.frames().capacity() / 8 } else { usize::MAX };
        cache.lend_frames((wanted as usize / BLOCK_SIZE).min(most));
        (cache.frames().bare_count().saturating_sub(copies) * BLOCK_SIZE) as u64
    }

    /// Whether an eighth of the cache is free, beyond warm spare copies and `bytes` that others use of it.
    pub fn has_room_beside(&self, bytes: u64) -> bool {
        let cache = &self.0.cache;
        let taken =
            cache.lent_frames().max(bytes as usize / BLOCK_SIZE) + self.0.warm_spare.frames_taken();
        cache.frames().free_count().saturating_sub(taken) > cache.frames().capacity() / 8
    }

    pub fn statistics(&self) -> Statistics {
        let (frames, redo) = (self.0.cache.frames(), self.0.redo.usage());
        Statistics {
            cache_capacity: frames.capacity() as u64,
            cached_pages: (frames.capacity() - frames.free_count()) as u64,
            redo_bytes: redo.used,
            redo_capacity: redo.capacity,
            redo_writes: redo.writes,
            is_recovering: self.0.locks.is_recovering(),
            ..self.0.context.counters.read()
        }
    }
}

/// Latches are taken in rising order of page, each page once. While a thread holds any, it must not
/// await, nor use or drop a [`Claim`].
impl Pages {
    /// Has the processor load what finding `page` will read.
    #[inline]
    pub fn prefetch(&self, page: PageId) {
        self.0.cache.prefetch(page);
    }

    /// Where `page` is, if it seems to be cached here in this mode.
    #[inline]
    pub fn peek(&self, page: PageId, mode: Mode) -> Option<Peek<'_>> {
        self.0.cache.peek(page, mode)
    }

    /// Latches `page` for reading, if it is cached here under a global lock.
    #[inline(always)]
    pub fn read(&self, page: PageId) -> Option<ReadLatch<'_>> {
        self.0.cache.read(page)
    }

    /// A shared latch on `page` if it has this `version`, which threads do not contend for. It never waits.
    pub fn try_keep(&self, page: PageId, version: Version) -> Option<BiasedLatch<'_>> {
        self.0.cache.try_keep(page, version)
    }

    /// Latches `page` for writing, if it is cached here under the exclusive global lock.
    #[inline(always)]
    pub fn write(&self, page: PageId) -> Option<WriteLatch<'_>> {
        self.0.cache.write(page)
    }

    /// Like [`Pages::write`], but gives up if the page is latched, so it may be called in any order.
    pub fn try_write(&self, page: PageId) -> Option<WriteLatch<'_>> {
        self.0.cache.try_write(page)
    }

    /// Returns once every write latch that was held at the call has been let go.
    pub async fn outwait_writers(&self) {
        self.0.cache.outwait_writers(self.runtime()).await;
    }

    /// Grows before any page that is new to this cache, and not blank, can be latched.
    pub fn arrivals(&self) -> u64 {
        self.0.cache.arrivals()
    }
}

/// Changing pages, and the log.
impl Pages {
    /// Room in the log, if there is some now. May be called under latches. See
    /// [`record_size`](crate::record_size).
    #[inline]
    pub fn try_reserve(&self, bytes: usize) -> Option<Reservation> {
        self.0.cache.try_reserve(bytes)
    }

    /// Waits for room in the log.
    pub async fn reserve(&self, bytes: usize) -> Result<Reservation, Error> {
        self.0.cache.reserve(bytes).await
    }

    #[inline]
    pub fn record(&self, reservation: Reservation) -> Record<'_> {
        self.0.cache.record(reservation)
    }

    /// Whether there is a failure that this member's work may be waiting for.
    pub fn sees_a_failure(&self) -> bool {
        self.0.locks.is_recovering()
            || self.group().has_a_silent_disk()
            || self.membership().misses_a_peer_or_a_disk()
    }

    /// Makes every commit here wait, so the hold must be short.
    pub fn hold_log(&self) -> Hold {
        self.0.cache.hold_log()
    }

    /// Waits until the log is durable up to `position`. After an error, whether it is is unknown.
    pub async fn durable(&self, position: Lsn) -> Result<(), Error> {
        Ok(self.0.redo.durable(position).await?)
    }

    /// Has the log up to `position` written at once, at the cost of a smaller group of commits.
    pub fn hurry(&self, position: Lsn) {
        self.0.redo.hurry(position);
    }

    /// See [`Redo::write_when_idle`].
    pub fn write_when_idle(&self, position: Lsn) {
        self.0.redo.write_when_idle(position);
    }

    /// Says how many members' logs are busy. They share the vote disks' writes.
    pub fn set_busy_logs(&self, count: usize) {
        self.0.redo.set_busy_logs(count);
    }

    /// How far the log is durable now.
    pub fn durable_position(&self) -> Lsn {
        self.0.redo.durable_position()
    }

    /// The most bytes that one record may have.
    pub fn record_limit(&self) -> usize {
        self.0.redo.record_limit()
    }

    /// The end of the last record appended.
    pub fn log_end(&self) -> Lsn {
        self.0.redo.end()
    }
}

/// The size of the data file.
impl Pages {
    /// How many pages exist, as far as this instance has heard.
    pub fn capacity(&self) -> u64 {
        self.0.file.capacity()
    }

    /// Whether somebody has asked for more than `page_count` pages, as far as the size shows.
    pub fn has_grown_beyond(&self, page_count: u64) -> bool {
        self.0.file.has_grown_beyond(page_count)
    }

    /// Makes sure that the pages below `page_count` exist.
    pub async fn ensure_capacity(&self, page_count: u64) -> Result<(), Error> {
        self.0.file.ensure_capacity(page_count, Purpose::Growth).await
    }

    /// The same from the disk group's headroom, for pages that lead to space being freed.
    pub async fn ensure_capacity_for_deletes(&self, page_count: u64) -> Result<(), Error> {
        self.0.file.ensure_capacity(page_count, Purpose::Deleting).await
    }
}

/// Getting pages that are not here.
impl Pages {
    /// The age of work that begins now. No two are equal, in the whole cluster.
    pub fn age_now(&self) -> Age {
        self.0.locks.age_now()
    }

    /// A durable copy that was current at some instant during the call. As a rule it leaves the
    /// page's lock where it is, and takes no room in the cache.
    pub async fn borrow(&self, page: PageId) -> Result<PageCopy, Error> {
        self.0.locks.borrow(page).await
    }

    /// The same, if it needs no wait.
    pub fn copy_at_hand(&self, page: PageId) -> Option<PageCopy> {
        self.0.locks.copy_at_hand(page)
    }

    /// A durable copy of `page`, if it is here, for a member that has asked for it without knowing its number.
    pub async fn offer(&self, page: PageId) -> Option<Offer> {
        self.0.locks.offer(page).await
    }

    /// Takes what another member has offered since it was asked. It is as good as a borrowed copy.
    pub fn accept(&self, offer: Offer) -> Option<PageCopy> {
        offer.into_copy(&self.membership().view())
    }

    /// A claim on nothing yet.
    pub fn claim(&self, age: Age) -> Claim {
        self.0.locks.claim(age)
    }

    /// For work that makes room in the cache.
    pub fn take_precedence(&self) -> crate::locks::Precedence {
        self.0.locks.take_precedence()
    }

    /// Locks pages exclusively without reading the disk. They must never have been changed.
    pub async fn acquire_blank(&self, pages: &[PageId]) -> Result<(), Error> {
        self.0.locks.acquire_blank(pages).await
    }
}

/// Checkpoints, and being ready for another member's death.
impl Pages {
    /// Follows `primary` from now on, or nobody. Returns whether this member is ready to take its
    /// place. A primary that has died or is draining is kept until its pages have been passed on.
    pub fn stand_by_for(&self, primary: Option<Member>) -> bool {
        self.0.warm_spare.stand_by_for(primary, false)
    }

    /// The same, but leaving a recovery to another warm spare if one is ready.
    pub fn stand_second_for(&self, primary: Member) -> bool {
        self.0.warm_spare.stand_by_for(Some(primary), true)
    }

    /// Says which members are sent the work of others. Lost pages are passed on only to one of those.
    pub fn set_homes(&self, homes: impl IntoIterator<Item = NodeId>) {
        *self.0.recovery.homes.lock() = homes.into_iter().collect();
    }

    /// Tells a warm spare how to have the processor load what changes will need, some time before it applies them.
    pub fn set_prefetch(&self, prefetch: Prefetch) {
        self.0.warm_spare.prefetch.get_or_init(|| prefetch);
    }

    /// Asks this member's warm spare, if it has one, to get ready as fast as it can.
    pub fn hurry_warm_spare(&self) {
        self.0.warm_spare.hurry_warm_spare();
    }

    /// The notes in the records of `dead`'s sealed log that end after `since`, as far as they have
    /// not been overwritten, or `None` if that log is forgotten. Waits until `dead` has been evicted.
    pub async fn notes_of(&self, dead: Member, since: Lsn) -> Result<Option<Notes>, Error> {
        self.0.recovery.notes_of(dead, since).await
    }

    /// Visits the records of that log, from `since` on, the last first. Returns whether none was missed.
    pub async fn read_back(
        &self,
        dead: Member,
        since: Lsn,
        visit: impl FnMut(&[u8]) -> std::ops::ControlFlow<()>,
    ) -> Result<bool, Error> {
        self.0.recovery.read_back(dead, since, visit).await
    }

    /// Waits until this instance begins to cut its log beyond `last`, and returns where.
    pub async fn cut_beyond(&self, last: Lsn) -> Lsn {
        self.0.checkpointer.cutting.wait_until(|&cutting| cutting > last).await
    }

    /// The most redo that this instance's log is meant to keep while a warm spare follows it.
    pub fn redo_target_bytes(&self) -> u64 {
        let members = self.membership().view().members.len().max(1);
        self.0.context.settings.redo_target(members).min(self.0.redo.usage().capacity)
    }

    /// While a checkpoint is late, about how many pages this instance has yet to write for it.
    pub fn late_checkpoint_pages(&self) -> Option<u64> {
        self.0.checkpointer.late_pages()
    }

    /// Returns once everything that this instance has logged is on disk, and cut from its log.
    pub async fn checkpoint(&self) -> Result<(), Error> {
        self.0.checkpointer.checkpoint().await
    }
}

#[cfg(feature = "testing")]
impl Pages {
    /// The longest that the simulator keeps a member from hearing of a generation.
    pub fn lateness_max(&self) -> std::time::Duration {
        10 * self.0.context.settings.patience
    }

    /// Every other part holds the cache or the file, so these are the last to go.
    pub(crate) fn watch_memory(&self) -> impl Fn() -> bool + use<> {
        let Instance { cache, file, .. } = &*self.0;
        let (whole, cache, file) =
            (Arc::downgrade(&self.0), Arc::downgrade(cache), Arc::downgrade(file));
        move || whole.strong_count() + cache.strong_count() + file.strong_count() == 0
    }
}
