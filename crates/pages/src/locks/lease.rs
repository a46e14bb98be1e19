//! Letting another instance change a page for a moment, without the lock or the duty to write it.
//!
//! The *lessor* owns the page. It closes the page to its own latches and sends a copy. The *tenant*
//! uses that like any page that it holds exclusively, and logs its changes in its own log, but tells
//! no directory and never writes it. When those changes are durable it sends them back, and the
//! lessor applies them to the page that it kept. So the tenant takes in one page and sends out a few
//! bytes, where owning it would have cost a lock, a read, a write to each mirror and an eviction.
//!
//! The crate's invariants hold because:
//!
//! - **One holder.** Until the lease ends the lessor serves no latch and no recall, so to everybody
//!   else it is simply the owner, and slow.
//! - **If the tenant dies,** the lessor takes the changes from its sealed log instead.
//! - **If the lessor dies,** the page is lost like any other that it owned. The tenant gives up all
//!   leases at each change of membership, takes none from a member that has left, and answers no
//!   census until what it logged for them is durable. So recovery finds every change.
//! - **Redo is kept.** The lessor marks the page dirty in its present round before the copy leaves,
//!   and cannot write it until the lease ends. The tenant refuses unless it has begun that round too.
//!   So any round that would cut the tenant's changes, or retire its log, waits for that write.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use conclave_redo::LogPosition;
use conclave_runtime::Bug;
use conclave_types::{Epoch, HashMap, Member, codec};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::cache::entry::{self, Entry};
use crate::cache::image;
use crate::checkpoint::Round;
use crate::locks::holder::Visit;
use crate::page::{Mode, PageId, Version};
use crate::peers::message::Message;
use crate::queue::Queue;
use crate::{Error, Event, Instance, Pages};

const CHANGE_SHARDS: usize = 64;

/// This instance's part in the lease of one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lease {
    /// It has let the page to this tenant, whose log had reached this position by then.
    Let(Member, LogPosition),
    /// It has taken the page from this lessor, in the tenancy with this number.
    Taken(Member, u64),
}

/// What precedes the image of each page in a parcel.
#[derive(Serialize, Deserialize)]
struct Terms {
    page: PageId,
    version: Version,
    round: Round,
    clock: u64,
}

/// The end of a lease, on its way to the lessor.
struct Return {
    lessor: Member,
    generation: Epoch,
    page: PageId,
    version: Version,
    logged_at: LogPosition,
    changes: Vec<u8>,
}

pub(crate) struct Leases {
    /// What has been done to the pages that are taken.
    changes: [Mutex<HashMap<PageId, Vec<u8>>>; CHANGE_SHARDS],
    tenancy_count: AtomicU64,
    /// Taken pages, until their time is up.
    taken: Queue<(PageId, Lease)>,
    undurable: Queue<Return>,
    /// The end of the last change to any page that has been given up.
    logged_at: AtomicU64,
    /// A position that each tenant's log is known to have reached.
    reached: Mutex<HashMap<Member, LogPosition>>,
}

/// Leased pages, which go back when this is dropped, if they have not already. Never drop it under
/// a latch.
#[derive(Default)]
pub struct Tenancy {
    pages: SmallVec<[PageId; 4]>,
    lease: Option<(Arc<Instance>, Lease)>,
}

impl Pages {
    /// Lets to `tenant` those of `pages` that are held exclusively here and can leave at once. They
    /// are of no use to anyone until the tenant has passed the parcel to [`Pages::take_lease`], or
    /// has been evicted, so it must be sent.
    #[must_use]
    pub fn lease(&self, tenant: Member, pages: &[PageId]) -> Vec<u8> {
        let (instance, mut parcel) = (&self.0, Vec::new());
        if pages.is_empty() || tenant == instance.me {
            return parcel;
        }
        let reached = instance.leases.reached.lock().get(&tenant).copied().unwrap_or_default();
        parcel.reserve(pages.len() * (size_of::<Terms>() + image::SIZE_MAX));
        for &page in pages {
            instance.holder(page).with_lease(instance, page, |visit, lease, is_busy| {
                if !is_busy && visit.roster.contains(tenant) && visit.let_out(&mut parcel) {
                    *lease = Some(Lease::Let(tenant, reached));
                }
            });
        }
        parcel
    }

    /// Opens the pages of a parcel to this instance's latches, or else returns them at once.
    pub fn take_lease(&self, lessor: Member, mut parcel: &[u8]) -> Tenancy {
        let (instance, mut tenancy) = (&self.0, Tenancy::default());
        if parcel.is_empty() {
            return tenancy;
        }
        let number = instance.leases.tenancy_count.fetch_add(1, Ordering::Relaxed);
        let taken = Lease::Taken(lessor, number);
        tenancy.lease = Some((instance.clone(), taken));
        while !parcel.is_empty() {
            let (terms @ Terms { page, .. }, rest) =
                codec::decode_prefix(parcel).expect("members speak one version of the protocol");
            let image;
            (image, parcel) = rest.split_at(image::length(rest).expect("an image follows"));
            instance.post.clock.advance(terms.clock);
            instance.holder(page).with_lease(instance, page, |visit, lease, is_busy| {
                if !is_busy && visit.roster.contains(lessor) && visit.move_in(&terms, image) {
                    *lease = Some(taken);
                    tenancy.pages.push(page);
                    instance.leases.taken.push((page, taken));
                } else {
                    instance.runtime.probe("pages: a lease was refused");
                    instance.send_back(lessor, visit.roster.generation, page, &[]);
                }
            });
        }
        tenancy
    }
}

impl Tenancy {
    pub fn pages(&self) -> &[PageId] {
        &self.pages
    }
}

impl Drop for Tenancy {
    fn drop(&mut self) {
        if let Some((instance, lease)) = &self.lease {
            self.pages.iter().for_each(|&page| _ = instance.give_up(page, *lease));
        }
    }
}

/// The lessor's side.
impl Visit<'_> {
    fn let_out(&self, parcel: &mut Vec<u8>) -> bool {
        if self.held.lock != Some(Mode::Exclusive) {
            return false;
        }
        let (instance, page, frame) = (self.instance, self.page, self.frame());
        let mut contents = frame.contents.write();
        let (version, durable) = (contents.version, instance.redo.durable_position());
        // A page that was let again and again could keep a round from ending.
        if frame.access() != Some(Mode::Exclusive)
            || frame.is_writing()
            || contents.logged_at > durable
            || frame.is_behind(instance.rounds.ending())
        {
            return false;
        }
        let round = instance.rounds.current();
        frame.mark_dirty(round);
        frame.begin_lease(&mut contents);
        self.set_access(&mut contents, None);
        instance.observe(|| Event::Left { page, version, durable });
        instance.counters.leases_out.add(1);
        codec::encode_into(
            &Terms { page, version, round, clock: instance.post.clock.now() },
            parcel,
        );
        image::append(parcel, contents.body());
        true
    }

    /// `changes` are in order, and may begin with some that the page has had.
    fn take_back(&self, changes: &[u8]) {
        let (page, frame) = (self.page, self.frame());
        let mut contents = frame.contents.write();
        for change in entry::changes(changes) {
            if change.version > contents.version {
                assert_eq!(change.version, contents.version.next(), "page {page} skips a change");
                (self.instance.apply)(contents.body_mut(), change.bytes);
                contents.version = change.version;
            }
        }
        frame.end_write();
        self.instance.arrivals.fetch_add(1, Ordering::Relaxed);
        self.set_access(&mut contents, self.held.lock);
        self.instance.batch_written.notify_waiters();
    }
}

/// The tenant's side.
impl Visit<'_> {
    fn move_in(&mut self, terms: &Terms, image: &[u8]) -> bool {
        let instance = self.instance;
        let is_early = instance.rounds.current() < terms.round;
        if self.held.frame.is_some()
            || is_early
            || instance.runtime.buggify("pages: refuse a lease")
        {
            return false;
        }
        self.held.frame = instance.try_bind_frame(self.page);
        if self.held.frame.is_none() {
            return false;
        }
        let mut contents = self.frame().contents.write();
        image::unpack(image, contents.body_mut());
        (contents.version, contents.logged_at) = (terms.version, LogPosition::default());
        self.frame().begin_lease(&mut contents);
        instance.arrivals.fetch_add(1, Ordering::Relaxed);
        self.set_access(&mut contents, Some(Mode::Exclusive));
        instance.counters.leases_in.add(1);
        instance.runtime.probe("pages: a page was taken on lease");
        true
    }

    /// The frame is freed by the next advance, unless it is needed again.
    pub fn move_out(&self, lessor: Member) {
        let (instance, page, frame) = (self.instance, self.page, self.frame());
        let mut contents = frame.contents.write();
        self.set_access(&mut contents, None);
        let (version, logged_at) = (contents.version, contents.logged_at);
        let was_awaited = frame.take_dirty().is_some_and(|it| it < instance.rounds.current());
        frame.end_write();
        if was_awaited {
            instance.batch_written.notify_waiters();
        }
        let generation = self.roster.generation;
        let Some(changes) = instance.leases.changes_of(page).remove(&page) else {
            return instance.send_back(lessor, generation, page, &[]);
        };
        instance.leases.logged_at.fetch_max(logged_at.0, Ordering::SeqCst);
        let owed = Return { lessor, generation, page, version, logged_at, changes };
        instance.leases.undurable.push(owed);
    }
}

impl Leases {
    pub fn new() -> Self {
        let (tenancy_count, taken, undurable, logged_at, reached) = Default::default();
        let changes = std::array::from_fn(|_| Mutex::default());
        Self { changes, tenancy_count, taken, undurable, logged_at, reached }
    }

    /// Keeps a change to a taken page for its lessor.
    pub fn note_change(&self, page: PageId, version: Version, change: &[u8]) {
        entry::append_change(self.changes_of(page).entry(page).or_default(), page, version, change);
    }

    /// How far the log must be durable for a recovery to find all changes to pages given up so far.
    pub fn logged_at(&self) -> LogPosition {
        LogPosition(self.logged_at.load(Ordering::SeqCst))
    }

    fn changes_of(&self, page: PageId) -> MutexGuard<'_, HashMap<PageId, Vec<u8>>> {
        self.changes[page.0 as usize % CHANGE_SHARDS].lock()
    }
}

impl Instance {
    /// Returns whether the page was still here under that lease.
    fn give_up(self: &Arc<Self>, page: PageId, taken: Lease) -> bool {
        let mut holder = self.holder(page);
        let (Lease::Taken(lessor, _), true) = (taken, holder.lease(page) == Some(taken)) else {
            return false;
        };
        holder.with_lease(self, page, |visit, lease, _| {
            *lease = None;
            visit.move_out(lessor);
        });
        true
    }

    fn send_back(&self, lessor: Member, generation: Epoch, page: PageId, changes: &[u8]) {
        let message = Message::ToLessor(page, self.redo.durable_position());
        self.post.send_with(generation, lessor, message, |buffer| buffer.extend(changes));
    }

    pub(crate) async fn return_when_durable(self: Arc<Self>) -> Result<(), Error> {
        loop {
            for owed in self.leases.undurable.take().await {
                let Return { lessor, generation, page, version, logged_at, changes } = owed;
                self.redo.durable(logged_at).await?;
                let durable = self.redo.durable_position();
                self.observe(|| Event::Left { page, version, durable });
                self.send_back(lessor, generation, page, &changes);
            }
        }
    }

    /// Work that is blocked here must not block the pages that it came with.
    pub(crate) async fn end_long_leases(self: Arc<Self>) -> Result<(), Error> {
        loop {
            let taken = self.leases.taken.take().await;
            self.runtime.sleep(self.settings.lease_limit).await;
            for some in taken.chunks(self.settings.write_batch_pages) {
                if some.iter().filter(|&&(page, lease)| self.give_up(page, lease)).count() > 0 {
                    self.runtime.probe("pages: a lease ran out");
                }
                self.runtime.yield_now().await;
            }
        }
    }

    pub(crate) fn receive_return(
        self: &Arc<Self>,
        (tenant, reached): (Member, LogPosition),
        page: PageId,
        changes: &[u8],
    ) {
        self.leases.reached.lock().insert(tenant, reached);
        self.end_lease(tenant, page, changes);
    }

    /// A dead tenant's last word and its log say the same, and whichever comes first counts.
    fn end_lease(self: &Arc<Self>, tenant: Member, page: PageId, changes: &[u8]) {
        self.holder(page).with_lease(self, page, |visit, lease, _| {
            if lease.take_if(|it| matches!(*it, Lease::Let(to, _) if to == tenant)).is_some() {
                visit.take_back(changes);
            }
        });
    }

    /// Starts to get back the pages whose tenants have been evicted.
    pub(crate) fn repossess(self: &Arc<Self>, orphans: Vec<(PageId, Member, LogPosition)>) {
        let view = self.membership.view();
        self.leases.reached.lock().retain(|&tenant, _| view.contains(tenant));
        let mut tenants: HashMap<Member, Vec<_>> = HashMap::default();
        for (page, tenant, reached) in orphans {
            tenants.entry(tenant).or_default().push((page, reached));
        }
        for (tenant, pages) in tenants {
            self.spawn(|instance| instance.repossess_from(tenant, pages));
        }
    }

    async fn repossess_from(
        self: Arc<Self>,
        tenant: Member,
        pages: Vec<(PageId, LogPosition)>,
    ) -> Result<(), Error> {
        let since = pages.iter().map(|&(_, reached)| reached).min().unwrap_or_default();
        let search = || async {
            let mut found: HashMap<PageId, Vec<u8>> =
                pages.iter().map(|&(page, _)| (page, Vec::new())).collect();
            let mut keep = |entry: Entry| {
                if let Entry::Change(change) = entry
                    && !change.is_image
                    && let Some(changes) = found.get_mut(&change.page)
                {
                    entry::append_change(changes, change.page, change.version, change.bytes);
                }
            };
            // Nothing of an open lease can have been cut or retired, but the leases may have ended.
            let logs = self.redo.sealed_logs().await?;
            if let Some(log) = logs.iter().find(|log| log.member == tenant) {
                self.read_dead_log(log, since.max(log.start), &mut keep).await?;
            }
            Ok(found)
        };
        for (page, mut changes) in self.persist(search).await? {
            if !changes.is_empty() {
                self.runtime.probe("pages: a leased page's changes were found in a dead log");
            }
            if self.runtime.planted(Bug::ForgetTenantsChanges) {
                changes.clear();
            }
            self.end_lease(tenant, page, &changes);
        }
        Ok(())
    }
}
