//! This instance's pool of free pages, locked and cached ahead of need so that a split never waits.
//!
//! Each page of each batch in the node's ledger has one [`Spare`], which is spent once the page has
//! been seen in use. A batch leaves the ledger when all its spares are spent. The node's next
//! incarnation starts again from the ledger, and finds out which pages are still free.
//!
//! Emptying a table takes a few pages before it frees any. So each pool keeps a *reserve*, which is
//! filled first and which ordinary splits leave alone, and full disks can always be emptied.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_pages::{Claim, Error as PagesError, Mode, PageId, Version, WriteLatch};
use conclave_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::demand::Demand;
use crate::latches::{Changes, Latches};
use crate::node::Kind;
use crate::space::{Batch, LEDGER_BATCHES_MAX, Ledger, SPACE_PAGE, Space, Stored, Trunk};
use crate::{Error, Forest, Result, Settings, change};

/// How long the pool rests after it could not be filled.
const RETRY_DELAY: Duration = Duration::from_millis(100);
const RESTOCK_DELAY: Duration = Duration::from_secs(1);

const BATCHES_AT_ONCE_MAX: usize = 8;
/// A pool in demand is filled by about so many visits of the space page.
const VISITS_PER_POOL: usize = 3;

/// Demand may fill one in this many of the cache's frames with spares.
const CACHE_PER_SPARE: u64 = 32;

/// It keeps freed pages for up to so many times its demand, and while its ledger is not about to be crowded.
const DEMANDS_KEPT: usize = 4;
const BATCHES_KEPT_MAX: usize = LEDGER_BATCHES_MAX * 7 / 16;
/// So many batches that are used up are worth a visit of the space page.
const BATCHES_RETIRED_TOGETHER: usize = LEDGER_BATCHES_MAX / 16;

#[derive(Clone, Copy)]
struct Spare {
    page: PageId,
    batch: Batch,
}

/// Spares that are set aside. Dropping them returns them to their pool.
#[derive(Default)]
pub(crate) struct Spares {
    list: VecDeque<Spare>,
    pool: Option<Arc<Pool>>,
    pub allowance: Allowance,
}

/// Which free pages something may take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Allowance {
    #[default]
    Ordinary,
    /// The reserve too, if there are no others. Only for what leads to pages being freed.
    Reserve,
}

struct Waiter {
    count: usize,
    allowance: Allowance,
    reply: oneshot::Sender<Result<Spares>>,
}

impl Spares {
    /// Notes that the first `count` are in use, by a record that has been appended.
    pub fn spend(&mut self, count: usize) {
        if let Some(pool) = self.pool.as_ref().filter(|_| count > 0) {
            let mut state = pool.state.lock();
            self.list.drain(..count).for_each(|spare| state.spend(spare));
        }
    }
}

impl Drop for Spares {
    fn drop(&mut self) {
        if let Some(pool) = self.pool.as_ref().filter(|_| !self.list.is_empty()) {
            let mut state = pool.state.lock();
            self.list.drain(..).rev().for_each(|spare| state.ready.push_front(spare));
        }
    }
}

pub(crate) struct Pool {
    reserve_target: usize,
    state: Mutex<PoolState>,
    running_low: Notify,
    /// The trunk in the ledger that merges are filling, and that the pool does not have yet (`recycle`).
    pub open_trunk: tokio::sync::Mutex<Option<PageId>>,
}

struct PoolState {
    demand: Demand,
    /// Free and locked here when last seen. The oldest go first, so that their batches end.
    ready: VecDeque<Spare>,
    /// Were ready once. The newest go first, so that the others keep few batches from ending.
    reserve: Vec<Spare>,
    /// To be fetched before they can be used.
    cold: VecDeque<Spare>,
    /// Those that the ledger lists as blank, in order.
    blank: VecDeque<Spare>,
    /// How many spares of each batch are not yet spent.
    unspent: BTreeMap<Batch, usize>,
    waiters: VecDeque<Waiter>,
    /// The task that fills the pool has ended with its incarnation.
    is_closed: bool,
}

impl PoolState {
    fn spend(&mut self, spare: Spare) {
        *self.unspent.get_mut(&spare.batch).expect("a batch outlives its spares") -= 1;
        self.demand.note_spent();
    }

    fn lose(&mut self, spare: Spare) {
        self.cold.push_back(spare);
        self.demand.note_lost();
    }

    fn restock(&mut self, reserve_target: usize) {
        let count = (reserve_target - self.reserve.len()).min(self.ready.len());
        self.reserve.extend(self.ready.drain(..count));
    }

    fn batches_at_once(&self, batch_pages: usize) -> usize {
        match self.waiters.is_empty() {
            true => {
                (self.demand.target() / VISITS_PER_POOL / batch_pages).clamp(1, BATCHES_AT_ONCE_MAX)
            }
            false => BATCHES_AT_ONCE_MAX,
        }
    }

    fn available(&self, allowance: Allowance) -> usize {
        self.ready.len() + if allowance == Allowance::Reserve { self.reserve.len() } else { 0 }
    }

    fn take(&mut self, allowance: Allowance) -> Option<Spare> {
        self.ready.pop_front().or_else(|| self.reserve.pop_if(|_| allowance == Allowance::Reserve))
    }
}

impl Pool {
    pub fn new(settings: &Settings, cache_pages: u64) -> Self {
        let most = settings.spare_pages_max.min((cache_pages / CACHE_PER_SPARE) as usize);
        let demand = Demand::new(settings.spare_pages, most);
        let (ready, reserve, cold, blank, unspent, waiters, is_closed) = Default::default();
        let state = PoolState { demand, ready, reserve, cold, blank, unspent, waiters, is_closed };
        Self {
            reserve_target: settings.reserve_pages,
            state: Mutex::new(state),
            running_low: Notify::new(),
            open_trunk: None.into(),
        }
    }

    /// Whether it would soon use more. One that has no batch may have yet to adopt its ledger.
    pub fn wants_freed_pages(&self, now: Instant, is_forced: bool) -> bool {
        let mut state = self.state.lock();
        state.demand.advance_to(now);
        (state.demand.is_raised() || is_forced)
            && state.cold.len() < DEMANDS_KEPT * state.demand.lately_spent()
            && (1..BATCHES_KEPT_MAX).contains(&state.unspent.len())
    }

    fn has_many_to_retire(&self) -> bool {
        self.state.lock().unspent.values().filter(|&&it| it == 0).count()
            >= BATCHES_RETIRED_TOGETHER
    }

    /// Whether a split, even of a root, would find its pages at once.
    pub fn has_ready(&self) -> bool {
        self.state.lock().ready.len() >= 2
    }

    /// The pages that the next splits will probably take, in order.
    pub fn upcoming(&self, count: usize) -> Vec<PageId> {
        self.state.lock().ready.iter().take(count).map(|spare| spare.page).collect()
    }

    /// Waits until `spares` has at least `count`.
    pub async fn top_up(self: &Arc<Self>, spares: &mut Spares, count: usize) -> Result<()> {
        while spares.list.len() < count {
            if self.take_one(spares) {
                continue;
            }
            let (reply, receiver) = oneshot::channel();
            let (count, allowance) = (count - spares.list.len(), spares.allowance);
            let waiter = Waiter { count, allowance, reply };
            match allowance {
                Allowance::Ordinary => self.state.lock().waiters.push_back(waiter),
                // It must not fail with one that the disks have no room for.
                Allowance::Reserve => self.state.lock().waiters.push_front(waiter),
            }
            self.running_low.notify_one();
            if self.state.lock().is_closed {
                return Err(PagesError::Evicted.into());
            }
            let mut more = receiver.await.map_err(|_| PagesError::Evicted)??;
            spares.list.append(&mut more.list);
        }
        Ok(())
    }

    fn take_one(self: &Arc<Self>, spares: &mut Spares) -> bool {
        spares.pool.get_or_insert_with(|| self.clone());
        let mut state = self.state.lock();
        state.restock(self.reserve_target);
        let spare = state.take(spares.allowance);
        if state.ready.len() < state.demand.target() {
            self.running_low.notify_one();
        }
        spares.list.extend(spare);
        spare.is_some()
    }

    pub fn add_batch(&self, batch: Batch, pages: &[PageId], blank: &Range<u64>) {
        let mut state = self.state.lock();
        state.unspent.insert(batch, pages.len());
        for &page in pages {
            let queue = if blank.contains(&page.0) { &mut state.blank } else { &mut state.cold };
            queue.push_back(Spare { page, batch });
        }
    }

    /// Serves the waiters that can be served, in order. Returns how many more spares are wanted.
    fn serve(self: &Arc<Self>) -> usize {
        loop {
            let mut state = self.state.lock();
            state.restock(self.reserve_target);
            let can_have = |next: &Waiter| next.count <= state.available(next.allowance);
            if !state.waiters.front().is_some_and(can_have) {
                let awaited: usize = state.waiters.iter().map(|waiter| waiter.count).sum();
                let wanted = awaited + state.demand.target() + self.reserve_target;
                return wanted.saturating_sub(state.available(Allowance::Reserve));
            }
            let Waiter { count, allowance, reply } =
                state.waiters.pop_front().expect("it is there");
            let list = (0..count).filter_map(|_| state.take(allowance)).collect();
            drop(state);
            drop(reply.send(Ok(Spares { list, pool: Some(self.clone()), allowance })));
        }
    }

    fn fail_waiters(&self, error: &Error) {
        let waiters = std::mem::take(&mut self.state.lock().waiters);
        waiters.into_iter().for_each(|waiter| drop(waiter.reply.send(Err(error.clone()))));
    }
}

/// What the task that fills the pool remembers.
#[derive(Default)]
struct Filler {
    has_adopted_ledger: bool,
    /// The files hold at least so many pages.
    capacity: u64,
}

/// What came of trying to take a batch.
enum Taken {
    Batch(Batch, Vec<PageId>),
    NeedsTrunk(PageId),
    NeedsCapacity(u64),
    LedgerFull,
}

impl Forest {
    /// Latches the first `count` of `spares`, filling up from the pool, if that needs no waiting.
    pub(crate) fn latch_spares(
        &self,
        spares: &mut Spares,
        count: usize,
    ) -> Option<Vec<WriteLatch<'_>>> {
        let pool = &self.0.pool;
        let mut latches = Vec::with_capacity(count);
        while latches.len() < count {
            if spares.list.len() == latches.len() && !pool.take_one(spares) {
                self.0.runtime.probe("tree: a split waited for spare pages");
                return None;
            }
            let spare = spares.list[latches.len()];
            match self.pages().try_write(spare.page) {
                // It is lost, and may have been in use. It stays listed in the ledger.
                Some(latch) if latch.version() == Version(0) => {}
                Some(latch) if Kind::Free.is(latch.body()) => {
                    latches.push(latch);
                    continue;
                }
                Some(_) => pool.state.lock().spend(spare),
                None => pool.state.lock().lose(spare),
            }
            spares.list.remove(latches.len());
        }
        Some(latches)
    }

    pub(crate) async fn keep_pool_filled(self) {
        let (pool, mut filler) = (&self.0.pool, Filler::default());
        scopeguard::defer! {
            pool.state.lock().is_closed = true;
            pool.fail_waiters(&PagesError::Evicted.into());
        }
        loop {
            pool.state.lock().demand.advance_to(self.0.runtime.now());
            let wanted = pool.serve();
            if wanted == 0 {
                pool.running_low.notified().await;
            } else if let Err(error) = self.fill_pool(&mut filler, wanted).await {
                tracing::debug!(%error, "no spare pages could be fetched");
                pool.fail_waiters(&error);
                self.0.runtime.sleep(RETRY_DELAY).await;
                if pool.state.lock().reserve.len() < pool.reserve_target {
                    // What the reserve has helped to free must not all go to other instances.
                    _ = self.0.runtime.timeout(RESTOCK_DELAY, pool.running_low.notified()).await;
                } else {
                    pool.running_low.notified().await;
                }
            }
        }
    }

    /// Takes one step towards having `wanted` more spares ready.
    async fn fill_pool(&self, filler: &mut Filler, wanted: usize) -> Result<()> {
        let step = if !filler.has_adopted_ledger {
            self.adopt_ledger().await.inspect(|()| filler.has_adopted_ledger = true)
        } else if !self.0.pool.state.lock().blank.is_empty() {
            self.mark_blank_spares_free().await
        } else if self.0.pool.state.lock().cold.is_empty() {
            self.take_batch(filler, wanted).await
        } else if self.0.pool.has_many_to_retire() {
            self.retire_batches(&mut self.claim()).await
        } else {
            return self.warm_spares().await;
        };
        match step {
            Ok(()) => Ok(()),
            Err(error) => self.do_without_list(error).await,
        }
    }

    async fn adopt_ledger(&self) -> Result<()> {
        let node = Ledger::owner(self.0.me.node);
        if !Space::of(self.borrow_page(SPACE_PAGE).await?.body()).ledgers.contains(&node) {
            return Ok(());
        }
        let ledger = Ledger::of(self.borrow_page(Ledger::page(node)).await?.body());
        let mut batches = Vec::new();
        for batch in ledger.batches {
            self.0.runtime.probe("tree: a batch of an earlier incarnation was adopted");
            let pages = self.pages_of(batch).await?;
            batches.push((batch, pages.expect("only this node retires the trunks in its ledger")));
        }
        for (batch, pages) in batches {
            self.0.pool.add_batch(batch, &pages, &ledger.blank);
        }
        Ok(())
    }

    /// Gives some blank pages their first change, in the record that stops listing them as blank.
    /// That costs no write unless one is still unused at a checkpoint.
    async fn mark_blank_spares_free(&self) -> Result<()> {
        let (state, ledger_page) =
            (&self.0.pool.state, Ledger::page(Ledger::owner(self.0.me.node)));
        let blank: Vec<PageId> =
            state.lock().blank.iter().take(self.0.settings.batch_pages).map(|it| it.page).collect();
        let mut claim = self.claim();
        let is_listed =
            |latches: &Latches, _: &mut Changes| Ledger::read(latches.body(ledger_page)).is_some();
        if !self.rewrite(&mut claim, &[ledger_page], is_listed).await? {
            // The ledger was lost, so a repair frees them.
            state.lock().blank.clear();
            return Ok(());
        }
        claim.release();
        self.pages().acquire_blank(&blank).await?;
        let mark = |latches: &Latches, changes: &mut Changes| {
            latches.require_written(ledger_page)?;
            let mut ledger = Ledger::of(latches.body(ledger_page));
            assert_eq!(
                ledger.blank.start, blank[0].0,
                "tree invariant 9: blank pages are listed exactly"
            );
            ledger.blank.start += blank.len() as u64;
            ledger.write(ledger_page, changes);
            blank.iter().for_each(|&page| changes.add(page, |output| change::store(&[], output)));
            Ok::<_, Error>(())
        };
        let pages = [&blank[..], &[ledger_page]].concat();
        self.rewrite_unchecked(&mut claim, &pages, mark).await??;
        let PoolState { ready, blank: listed, .. } = &mut *state.lock();
        ready.extend(listed.drain(..blank.len()));
        Ok(())
    }

    async fn warm_spares(&self) -> Result<()> {
        let state = &self.0.pool.state;
        let wave = |spare: &Spare| (spare.page, Mode::Exclusive);
        let wanted: Vec<_> =
            state.lock().cold.iter().take(self.0.settings.batch_pages).map(wave).collect();
        let mut claim = self.claim();
        match claim.acquire(&wanted).await {
            // One unreadable page must not stop all allocation. It stays listed in the ledger.
            Err(PagesError::Corrupt(page)) if wanted.iter().any(|&(spare, _)| spare == page) => {
                state.lock().cold.retain(|spare| spare.page != page);
                return Ok(());
            }
            outcome => outcome?,
        }
        for (page, _) in wanted {
            let in_use = self.pages().read(page).is_some_and(|latch| !Kind::Free.is(latch.body()));
            let mut state = state.lock();
            let spare = state.cold.pop_front().expect("only this task takes cold spares");
            if in_use { state.spend(spare) } else { state.ready.push_back(spare) }
        }
        Ok(())
    }

    /// Retires the batches that are used up, and takes another: freed pages if there are enough.
    async fn take_batch(&self, filler: &mut Filler, wanted: usize) -> Result<()> {
        let (node, mut claim) = (Ledger::owner(self.0.me.node), self.claim());
        self.retire_batches(&mut claim).await?;
        let mut pages = vec![SPACE_PAGE, Ledger::page(node)];
        let (batch, pages) = loop {
            let capacity = filler.capacity;
            let plan = |latches: &Latches, changes: &mut Changes| {
                latches.require_written(SPACE_PAGE)?;
                let has_ledger = Space::of(latches.body(SPACE_PAGE)).ledgers.contains(&node);
                let mut written =
                    pages.iter().filter(|&&it| has_ledger || it != Ledger::page(node));
                written.try_for_each(|&page| latches.require_written(page))?;
                Ok::<_, Error>(self.plan_batch(latches, changes, wanted, capacity))
            };
            match self.rewrite_unchecked(&mut claim, &pages, plan).await?? {
                Taken::Batch(batch, pages) => break (batch, pages),
                Taken::NeedsTrunk(trunk) => pages = vec![pages[0], pages[1], trunk],
                Taken::NeedsCapacity(capacity) => {
                    claim.release();
                    self.grow_to(capacity).await?;
                    filler.capacity = capacity;
                    self.grow_ahead_of(capacity);
                }
                Taken::LedgerFull => return Err(PagesError::TooLarge.into()),
            }
        };
        let blank = match batch {
            Batch::Fresh { start, count } => start..start + u64::from(count),
            Batch::Trunk(_) => 0..0,
        };
        self.0.pool.add_batch(batch, &pages, &blank);
        Ok(())
    }

    fn plan_batch(
        &self,
        latches: &Latches,
        changes: &mut Changes,
        wanted: usize,
        capacity: u64,
    ) -> Taken {
        let (node, batch_pages) = (Ledger::owner(self.0.me.node), self.0.settings.batch_pages);
        let mut space = Space::of(latches.body(SPACE_PAGE));
        let mut ledger = Ledger::of(latches.body(Ledger::page(node)));
        // A huge commit could fill the ledger with trunks, so from some point it gets one range.
        let is_crowded = ledger.batches.len() >= LEDGER_BATCHES_MAX / 2;
        let (batch, pages) = match space.top_trunk.filter(|_| !is_crowded) {
            _ if ledger.batches.len() == LEDGER_BATCHES_MAX => return Taken::LedgerFull,
            Some(page) if !latches.holds(page) => return Taken::NeedsTrunk(page),
            Some(page) => {
                self.0.runtime.probe("tree: freed pages were taken for reuse");
                let trunk = Trunk::read(latches.body(page)).expect("the stack holds only trunks");
                space.top_trunk = trunk.below;
                (Batch::Trunk(page), trunk.pages)
            }
            None => {
                // The space page goes from instance to instance too slowly for a load on all of them.
                let usual = batch_pages * self.0.pool.state.lock().batches_at_once(batch_pages);
                let count = if is_crowded { wanted.max(usual) } else { usual } as u32;
                let start = space.frontier;
                space.frontier += u64::from(count);
                if space.frontier > capacity {
                    // Other nodes move the frontier too, so ask for some slack.
                    return Taken::NeedsCapacity(space.frontier + 8 * batch_pages as u64);
                }
                ledger.blank = start..space.frontier;
                (Batch::Fresh { start, count }, ledger.blank.clone().map(PageId).collect())
            }
        };
        space.ledgers.insert(node);
        ledger.batches.push(batch);
        space.write(SPACE_PAGE, changes);
        ledger.write(Ledger::page(node), changes);
        Taken::Batch(batch, pages)
    }

    async fn grow_to(&self, page_count: u64) -> Result<(), PagesError> {
        let frees_space = |waiter: &Waiter| waiter.allowance == Allowance::Reserve;
        match self.pages().ensure_capacity(page_count).await {
            Err(PagesError::NoSpace)
                if self.0.pool.state.lock().waiters.iter().any(frees_space) =>
            {
                self.0.runtime.probe("tree: the reserve ran out, and the headroom was asked");
                self.pages().ensure_capacity_for_deletes(page_count).await
            }
            outcome => outcome,
        }
    }

    /// Growing a file takes a while, so it is done long before the space is needed.
    fn grow_ahead_of(&self, page_count: u64) {
        // A young file would otherwise be outgrown faster than it can grow.
        let surge = self.0.pool.state.lock().demand.target() - self.0.settings.spare_pages;
        let ahead =
            page_count + (page_count / 8).max(4 * surge as u64).min(self.0.settings.growth_pages);
        let pages = self.pages().clone();
        self.0.runtime.spawn(async move { drop(pages.ensure_capacity(ahead).await) });
    }

    async fn retire_batches(&self, claim: &mut Claim) -> Result<()> {
        let (state, batch_pages) = (&self.0.pool.state, self.0.settings.batch_pages);
        let is_used_up = |(batch, unspent): (&Batch, &usize)| (*unspent == 0).then_some(*batch);
        let used_up: Vec<Batch> =
            state.lock().unspent.iter().filter_map(is_used_up).take(batch_pages).collect();
        let ledger_page = Ledger::page(Ledger::owner(self.0.me.node));
        let mut pages = vec![SPACE_PAGE, ledger_page];
        pages.extend(used_up.iter().filter_map(|batch| match batch {
            Batch::Trunk(page) => Some(page),
            Batch::Fresh { .. } => None,
        }));
        if used_up.is_empty() {
            return Ok(());
        }
        self.rewrite(claim, &pages, |latches, changes| {
            let mut space = Space::of(latches.body(SPACE_PAGE));
            let mut ledger = Ledger::of(latches.body(ledger_page));
            // Those of a lost ledger are a repair's to free.
            let listed =
                pages[2..].iter().filter(|it| ledger.batches.contains(&Batch::Trunk(**it)));
            listed.for_each(|&trunk| space.free(trunk, batch_pages, changes));
            space.write(SPACE_PAGE, changes);
            ledger.batches.retain(|batch| !used_up.contains(batch));
            ledger.write(ledger_page, changes);
        })
        .await?;
        state.lock().unspent.retain(|batch, _| !used_up.contains(batch));
        Ok(())
    }
}
