//! The global locks: getting pages that are not here, and giving up those that are.
//!
//! A `claim` asks for several pages at once, and an `interest` ties it to each; ages say who wins a
//! tie. This instance's `holder` asks the `directory` on the page's lock master, which has the page's
//! present holder give it up (`recall`). A reader may `borrow` a copy, and do without the lock.
//! A page that leaves unwritten is remembered for a recovery (`past`). In a full cache, flushes go first (`precedence`).
//!
//! The locks call nothing above them. They leave what they need of the disks in `disk_work`, and
//! are led through each change of members by way of `generation`.

mod borrow;
mod claim;
mod directory;
mod disk_work;
mod generation;
mod holder;
mod interest;
mod past;
mod precedence;
mod recall;

use std::sync::Arc;

use conclave_redo::Redo;
use conclave_types::{Epoch, NodeId};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Semaphore;

use self::borrow::Loans;
pub use self::borrow::Offer;
use self::claim::Claims;
pub use self::claim::{Claim, Delay, WaitLimits};
use self::directory::{Directory, Outbox};
pub(crate) use self::disk_work::{DiskWork, Job, Loaded, Source};
use self::holder::Holder;
use self::past::PastImages;
use self::precedence::Narrows;
pub use self::precedence::Precedence;
use self::recall::Recalls;
use crate::cache::BufferCache;
use crate::context::Context;
use crate::error::Error;
use crate::page::PageId;
use crate::peers::message::{Message, Post, ToDirectory, ToHolder, ToPartition};
use crate::peers::roster::{Partition, Roster};
use crate::queue::Queue;
use crate::replay::WarmSpareCopy;
use crate::witness::MarkMemo;

/// Copies that this instance has under no lock. A request names one, which may spare a transfer.
pub(crate) trait UnlockedCopies: Send + Sync {
    /// Called while the page's holder is locked.
    fn copy_of(&self, page: PageId) -> Option<Arc<WarmSpareCopy>>;
}

#[repr(align(64))] // Every claim counts a reference. This keeps the count off the fields' cache lines.
pub(crate) struct Locks {
    context: Context,
    cache: Arc<BufferCache>,
    redo: Redo,
    post: Arc<Post>,
    unlocked: Arc<dyn UnlockedCopies>,
    directories: Box<[Mutex<Directory>]>,
    holders: Box<[Mutex<Holder>]>,
    claims: Claims,
    narrows: Narrows,
    throttle: Throttle,
    recalls: Recalls,
    loans: Loans,
    past: Mutex<PastImages>,
    disk_work: DiskWork,
    /// Of the lost pages. Nobody writes one until it has been rebuilt.
    pub marks: MarkMemo,
}

/// Bounds the requests that are unanswered.
struct Throttle {
    turns: Arc<Semaphore>,
    waiting: Queue<PageId>,
}

impl Locks {
    /// Nothing is granted until a generation has been adopted.
    pub fn start(
        context: &Context,
        cache: &Arc<BufferCache>,
        redo: &Redo,
        post: &Arc<Post>,
        unlocked: Arc<dyn UnlockedCopies>,
    ) -> Arc<Self> {
        let nobody = Arc::new(Roster::default());
        let directory = |it| Mutex::new(Directory::new(it, context.me.node, nobody.clone()));
        let turns = Arc::new(Semaphore::new(context.settings.requests_max));
        let locks = Arc::new(Self {
            context: context.clone(),
            cache: cache.clone(),
            redo: redo.clone(),
            post: post.clone(),
            unlocked,
            directories: Partition::all().map(directory).collect(),
            holders: Partition::all().map(|_| Mutex::new(Holder::new(nobody.clone()))).collect(),
            claims: Claims::new(cache.frames().pin_limit()),
            narrows: Narrows::default(),
            throttle: Throttle { turns, waiting: Queue::default() },
            recalls: Recalls::default(),
            loans: Loans::default(),
            past: Mutex::default(),
            disk_work: DiskWork::default(),
            marks: MarkMemo::default(),
        });
        context.spawn(locks.clone().release_throttled());
        context.spawn(locks.clone().reconsider_recalls());
        context.spawn(locks.clone().send_when_durable());
        locks
    }

    /// Fails everyone who waits for a page, now or later.
    pub fn close(&self) {
        self.claims.pins.close();
        Partition::all().for_each(|it| self.holder_of(it).fail_all(&Error::Evicted));
        self.loans.cancel_all();
    }

    /// Makes the requests that had to wait for earlier ones to be answered.
    async fn release_throttled(self: Arc<Self>) -> Result<(), Error> {
        loop {
            for page in self.throttle.waiting.take().await {
                drop(self.throttle.turns.acquire().await);
                self.holder(page).unthrottle(&self, page);
            }
        }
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
}

/// Messages. The generation is compared under the lock of the partition, as each moves on by itself.
impl Locks {
    pub fn tell_directory(
        &self,
        generation: Epoch,
        from: NodeId,
        page: PageId,
        message: ToDirectory,
    ) {
        let mut directory = self.directory(Partition::of(page));
        if directory.roster().generation == generation {
            directory.handle(from, page, message, &mut &*self.post);
        } else if message == ToDirectory::Evicted {
            directory.forget_holder(page, from);
        }
    }

    pub fn tell_partition(
        &self,
        generation: Epoch,
        from: NodeId,
        partition: Partition,
        message: ToPartition,
    ) {
        let mut directory = self.directory(partition);
        if directory.roster().generation == generation {
            directory.handle_partition(from, message, &mut &*self.post);
        }
    }

    pub fn tell_holder(
        self: &Arc<Self>,
        generation: Epoch,
        page: PageId,
        message: ToHolder,
        image: &[u8],
    ) {
        self.holder(page).handle(self, generation, page, message, image);
    }
}

/// For those who read, write and evict pages.
impl Locks {
    pub fn disk_work(&self) -> &DiskWork {
        &self.disk_work
    }

    /// Ends a [`Job::Load`] or a [`Job::Rebuild`].
    pub fn finish_load(&self, page: PageId, loaded: Result<Loaded<'_>, Error>) {
        self.holder(page).finish_load(self, page, loaded);
    }

    /// Ends a write, and lets the page leave if it has been recalled meanwhile.
    pub fn finish_write(&self, page: PageId) {
        let frame = self.cache.find(page);
        frame.expect("pages invariant 3: a page stays while it is written").end_write();
        self.holder(page).advance(self, page);
    }

    /// Keeps a page that is being written here beyond the end of that write, or lets it leave again.
    pub fn set_pinned(&self, page: PageId, is_pinned: bool) {
        let frame = self.cache.find(page);
        frame.expect("pages invariant 3: a page stays while it is written").set_pinned(is_pinned);
        self.holder(page).advance(self, page);
    }

    /// Tries again to find the page a frame.
    pub fn feed(&self, page: PageId) {
        self.holder(page).feed(self, page);
    }

    /// Drops the page if it is clean and nobody is waiting with it.
    pub fn try_evict(&self, page: PageId) -> bool {
        self.holder(page).try_evict(self, page)
    }
}

impl Outbox for &Post {
    fn send(&mut self, roster: &Roster, to: NodeId, message: Message) {
        Post::send(self, roster, to, message);
    }
}
