//! The page cache, its global locks, checkpoints and recovery. It knows nothing of what pages hold.
//!
//! A page is used under a *latch*, which is local and short, and can be had only while this instance
//! has the page's *global lock*. Locks stay where they are until another instance asks. A directory,
//! hashed over the members, knows who holds what, and dirty pages go from cache to cache.
//!
//! | module | idea |
//! |---|---|
//! | `cache` | using and changing the pages that are here |
//! | `locks` | getting those that are not: claims, and the lock protocol |
//! | `peers` | the members, and the messages between them |
//! | `disk` | reading, writing and evicting pages |
//! | `checkpoint` | bounding the logs |
//! | `recovery` | changes of membership, by a death or a drain |
//! | `standby` | making the hub's death or departure cheap |
//! | `export`, `hold` | what a backup needs |
//!
//! # Invariants
//!
//! 1. **Among the members, a page that is held exclusively is held by nobody else, and every held
//!    copy is current.** The directory runs one operation on a page at a time, and after a change of
//!    membership serves no page of which it is unsure until every member has said what it holds. An
//!    evicted instance may go on with old copies, so answers must wait for [`Pages::confirm`] or for
//!    a write to the log, both of which it is refused.
//! 2. **A version leaves its instance, for a peer or a disk, only once its redo is durable.** So the
//!    logs hold, without gaps, every version that anyone else has seen, and no number is used twice.
//! 3. **Only a page's owner has it written, once at a time, and stays its owner until the write has
//!    ended.** A late write can therefore never land on a newer one. A dead owner's are fenced.
//! 4. **A page without an owner is current on every mirror, or else is a suspect of its directory
//!    partition.** An owner drops a page only when it is clean, and passes on the duty to write it
//!    otherwise. A page becomes a suspect when its owner or its partition's lock master dies, or any member
//!    dies while the page is in transit. A suspect is granted to nobody until the logs have been read.
//! 5. **Redo is kept until its version of the page, or a later one, is on every mirror,** wherever
//!    the page has gone since; see `checkpoint`. With 2, any sound copy on disk plus the logs gives a
//!    lost page's last durable version. A gap is reported as corruption, never skipped.
//! 6. **No safety argument mentions time.** Timers only decide how long claims keep pages, when
//!    checkpoints run, and when a blocked request gives up.
//! 7. **Memory does not grow with the data.** The directory lists only pages that are cached or being
//!    recovered, and recovery takes as many passes as it needs to stay within its allowance.
//!
//! Mutexes are taken in the order: gate; one directory partition, one holder or the deposits; latches
//! in rising order of page; one partition of standby copies; anything else.

mod cache;
mod checkpoint;
mod clock;
mod disk;
mod error;
mod event;
pub mod export;
mod hold;
mod locks;
mod page;
mod peers;
mod queue;
mod recovery;
mod settings;
mod standby;
mod statistics;
#[cfg(feature = "testing")]
pub mod testing;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use conclave_cluster::Membership;
use conclave_mesh::Channel;
use conclave_redo::Redo;
use conclave_runtime::{Runtime, Watched};
use conclave_storage::{DiskGroup, File, Options};
use conclave_types::{Epoch, Member};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, Semaphore};

pub use cache::latch::{ReadLatch, WriteLatch};
pub use cache::record::{Record, record_size};
use checkpoint::coalesce;
pub use clock::Clock;
pub use conclave_redo::{Flaws as RingFlaws, Lsn, Reservation, node_of_file as ring_of_file};
pub use disk::check::{CheckReport, Flaw, Problem};
use disk::{evict, load};
pub use error::Error;
pub use event::{Event, Observation};
pub use hold::Hold;
pub use locks::age::Age;
pub use locks::claim::{Claim, Delay};
use locks::directory::Directory;
use locks::holder::Holder;
use locks::{age, borrow};
pub use page::{Apply, BODY_SIZE, Body, Mode, PageCopy, PageId, Version};
pub use peers::roster::NODE_MAX;
use peers::roster::{Partition, Roster};
use peers::{inbox, message};
use queue::Queue;
pub use settings::Settings;
pub use statistics::Statistics;

/// The file of the disk group in which page `n` is block `n`.
pub const DATA_FILE: &str = "db/pages";

/// Makes an empty data file in a new disk group.
pub async fn format(group: &DiskGroup) -> Result<(), Error> {
    group.create(DATA_FILE, group.extent_size(), Options::database()).await?;
    Ok(())
}

/// The frames of a cache. Making those of a large one takes a good part of a second, for which the
/// other members must not be kept waiting.
pub struct EmptyCache(cache::Cache);

impl EmptyCache {
    pub fn new(settings: &Settings) -> Self {
        Self(cache::Cache::new(settings.frame_count()))
    }
}

/// One incarnation's view of the database's pages. A cheap handle.
#[derive(Clone)]
pub struct Pages(Arc<Instance>);

#[repr(align(64))] // Keeps the busy reference count off the fields' cache lines.
struct Instance {
    runtime: Runtime,
    settings: Settings,
    me: Member,
    membership: Membership,
    group: DiskGroup,
    file: File,
    redo: Redo,
    holds: Arc<hold::Holds>,
    apply: Apply,
    counters: statistics::Counters,

    cache: cache::Cache,
    /// Frames that waves may still pin. Closed by an eviction from the cluster.
    pins: Arc<Semaphore>,
    eviction: evict::Eviction,
    loads: Queue<(PageId, load::Job)>,
    overdue_writes: Queue<PageId>,
    batch_written: Notify,
    growing: tokio::sync::Mutex<()>,

    post: message::Post,
    gate: inbox::Gate,
    directories: Box<[Mutex<Directory>]>,
    holders: Box<[Mutex<Holder>]>,
    cohorts: age::Cohorts,
    claimant_count: AtomicU64,
    request_turns: Arc<Semaphore>,
    throttled: Queue<PageId>,
    deferred_recalls: Queue<PageId>,
    undurable_recalls: Queue<(Lsn, PageId)>,
    loans: borrow::Loans,

    inbox: Watched<inbox::Inbox>,
    /// The last generation whose recovery got far enough for every page to be served.
    last_opened: Watched<Option<Epoch>>,
    /// When the present generation got that far, in nanoseconds, or else the most. Only reported.
    recovered_at: AtomicU64,
    arrivals: AtomicU64,
    rounds: checkpoint::Rounds,
    deposits: Mutex<coalesce::Deposits>,
    standby: standby::Standby,
}

impl Pages {
    /// Starts this incarnation's log and joins the lock protocol, then waits for any recovery that is
    /// under way. Every member must call it soon after it joins: a partition of the directory waits for it.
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
        EmptyCache(cache): EmptyCache,
        settings: Settings,
        apply: Apply,
    ) -> Result<Self, Error> {
        let redo =
            Redo::open(runtime.clone(), membership.clone(), group.clone(), settings.redo.clone());
        let (redo, file) = tokio::join!(biased; redo, group.open_file(DATA_FILE));
        let me = membership.me();
        let nobody = Arc::new(Roster::default());
        let directory = |partition| Mutex::new(Directory::new(partition, me.node, nobody.clone()));
        let instance = Arc::new(Instance {
            runtime: runtime.clone(),
            request_turns: Arc::new(Semaphore::new(settings.requests_max)),
            settings,
            me,
            membership: membership.clone(),
            group: group.clone(),
            file: file?,
            redo: redo?,
            holds: Arc::default(),
            apply,
            counters: statistics::Counters::default(),
            pins: Arc::new(Semaphore::new(cache.pin_limit())),
            cache,
            eviction: evict::Eviction::default(),
            loads: Queue::default(),
            overdue_writes: Queue::default(),
            batch_written: Notify::new(),
            growing: tokio::sync::Mutex::default(),
            post: message::Post { mesh: membership.mesh().clone(), clock: Clock::default() },
            gate: inbox::Gate::default(),
            directories: Partition::all().map(directory).collect(),
            holders: Partition::all().map(|_| Mutex::new(Holder::new(nobody.clone()))).collect(),
            cohorts: age::Cohorts::default(),
            claimant_count: AtomicU64::new(0),
            throttled: Queue::default(),
            deferred_recalls: Queue::default(),
            undurable_recalls: Queue::default(),
            loans: borrow::Loans::default(),
            inbox: Watched::default(),
            last_opened: Watched::default(),
            arrivals: AtomicU64::new(0),
            recovered_at: AtomicU64::new(u64::MAX),
            rounds: checkpoint::Rounds::default(),
            deposits: Mutex::default(),
            standby: standby::Standby::default(),
        });
        instance.start()?;
        tokio::select! {
            biased;
            () = membership.evicted() => Err(Error::Evicted),
            _ = instance.last_opened.wait_until(Option::is_some) => Ok(Self(instance.clone())),
        }
    }

    /// Confirms that this instance was still a member at some instant after the call began.
    pub async fn confirm(&self) -> Result<(), Error> {
        Ok(self.0.membership.confirm().await?)
    }

    /// Grows before any page that is new to this cache, and not blank, can be latched.
    pub fn arrivals(&self) -> u64 {
        self.0.arrivals.load(Ordering::Relaxed)
    }

    pub fn clock(&self) -> &Clock {
        &self.0.post.clock
    }

    pub fn membership(&self) -> &Membership {
        &self.0.membership
    }

    pub fn runtime(&self) -> &Runtime {
        &self.0.runtime
    }
}

impl Instance {
    fn start(self: &Arc<Self>) -> Result<(), Error> {
        let view = self.membership.view();
        if !view.contains(self.me) {
            return Err(Error::Evicted);
        }
        let roster = Arc::new(Roster::of(&view));
        self.adopt(&roster);

        // The mesh drops its handlers when it closes, which frees the instance.
        let instance = self.clone();
        self.post.mesh.serve(Channel::Pages, move |from, bytes| instance.receive(from, bytes));
        let instance = self.clone();
        self.post.mesh.serve_calls(Channel::Recovery, move |_, bytes| {
            instance.receive_findings(&bytes);
            std::future::ready(Vec::new())
        });
        let instance = self.clone();
        self.post
            .mesh
            .serve_calls(Channel::Checkpoint, move |from, it| instance.deposit(from, &it));

        let instance = self.clone();
        self.post.mesh.serve_calls(Channel::Pages, move |_, it| instance.clone().answer(it));
        let closer = CloseOnDrop(self.clone());
        self.spawn(|instance| async move {
            let _closer = closer;
            instance.follow_membership(roster).await
        });
        self.spawn(Self::start_reads);
        self.spawn(Self::follow_primaries);
        self.spawn(Self::write_overdue);
        self.spawn(Self::keep_frames_free);
        self.spawn(Self::release_throttled);
        self.spawn(Self::reconsider_recalls);
        self.spawn(Self::send_when_durable);
        Ok(())
    }

    /// Starts a task that ends quietly on eviction. The layers below ride out every other failure.
    fn spawn<F>(self: &Arc<Self>, task: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = Result<(), Error>> + Send + 'static,
    {
        let task = task(self.clone());
        self.runtime.spawn(async move {
            match task.await {
                Ok(()) | Err(Error::Evicted) => {}
                Err(error) => panic!("the page cache cannot go on: {error}"),
            }
        });
    }

    async fn unless_blocked<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let result = self.runtime.timeout(self.settings.blocked_limit, work).await;
        result.unwrap_or(Err(Error::Unavailable))
    }

    fn directory(&self, partition: Partition) -> MutexGuard<'_, Directory> {
        self.directories[partition.index()].lock()
    }

    fn holder_of(&self, partition: Partition) -> MutexGuard<'_, Holder> {
        self.holders[partition.index()].lock()
    }

    fn holder(&self, page: PageId) -> MutexGuard<'_, Holder> {
        self.holder_of(Partition::of(page))
    }

    fn observe(&self, event: impl FnOnce() -> Event) {
        self.runtime.observe(|| Observation { member: self.me, event: event() });
    }
}

/// Fails everyone who waits for a page, when the instance is evicted or its scope is dropped.
struct CloseOnDrop(Arc<Instance>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.pins.close();
        Partition::all()
            .for_each(|partition| self.0.holder_of(partition).fail_all(&Error::Evicted));
        self.0.loans.cancel_all();
    }
}
