//! The blocks that a log may still open or reserve.
//!
//! Every record reserves a block or two and gives nearly all of them back. So each thread keeps what it gives back
//! in a *pocket*, on a cache line of its own, for as long as nobody lacks room.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use crossbeam_utils::CachePadded;
use tokio::sync::Semaphore;

/// Further threads share them.
pub(crate) const THREAD_SLOTS: usize = 32;

pub(crate) fn thread_slot() -> usize {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    thread_local!(static OWN: usize = THREADS.fetch_add(1, SeqCst) % THREAD_SLOTS);
    OWN.with(|it| *it)
}

pub(crate) struct FreeBlocks {
    stock: Arc<Stock>,
    pockets: [Arc<CachePadded<Pocket>>; THREAD_SLOTS],
}

struct Stock {
    spare: CachePadded<AtomicUsize>,
    in_pockets: [CachePadded<AtomicUsize>; THREAD_SLOTS],
    waiting: AtomicUsize,
    /// Serves those who wait, in turn. It is closed with the log.
    queue: Semaphore,
}

/// A reservation refers to the stock through this, so that no count of references is shared either.
struct Pocket {
    stock: Arc<Stock>,
    number: usize,
}

/// Room for one record. Dropping it gives the room back.
#[must_use]
pub struct Reservation {
    pocket: Arc<CachePadded<Pocket>>,
    blocks: usize,
    bytes: usize,
}

impl Stock {
    fn is_awaited(&self) -> bool {
        self.waiting.load(SeqCst) > 0
    }

    /// Either this sees a new waiter, or that sees these blocks.
    fn give(&self, counter: &AtomicUsize, blocks: usize) {
        if blocks > 0 {
            counter.fetch_add(blocks, SeqCst);
            if self.is_awaited() {
                self.queue.add_permits(counter.swap(0, SeqCst));
            }
        }
    }

    fn serve_queue(&self) {
        let counters = self.in_pockets.iter().chain([&self.spare]);
        let stocked = counters.filter(|it| it.load(SeqCst) > 0);
        self.queue.add_permits(stocked.map(|it| it.swap(0, SeqCst)).sum());
    }
}

impl FreeBlocks {
    pub(crate) fn new() -> Self {
        let (spare, in_pockets, waiting) = Default::default();
        let stock = Arc::new(Stock { spare, in_pockets, waiting, queue: Semaphore::new(0) });
        let pocket = |number| Arc::new(Pocket { stock: stock.clone(), number }.into());
        Self { pockets: std::array::from_fn(pocket), stock }
    }

    pub(crate) fn is_awaited(&self) -> bool {
        self.stock.is_awaited()
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.stock.queue.is_closed()
    }

    pub(crate) fn close(&self) {
        self.stock.queue.close();
    }

    pub(crate) fn give(&self, blocks: usize) {
        self.stock.give(&self.stock.spare, blocks);
    }

    /// It takes nothing that another is waiting for.
    pub(crate) fn try_take(&self, blocks: usize) -> bool {
        let Stock { spare, in_pockets, queue, .. } = &*self.stock;
        let take_from = |counter: &AtomicUsize| {
            counter.fetch_update(SeqCst, SeqCst, |count| count.checked_sub(blocks)).is_ok()
        };
        let own = &in_pockets[thread_slot()];
        if !self.is_awaited() && !self.is_closed() && (take_from(own) || take_from(spare)) {
            return true;
        }
        self.stock.serve_queue();
        queue.try_acquire_many(blocks as u32).map(|permits| permits.forget()).is_ok()
    }

    pub(crate) fn try_reserve(&self, blocks: usize, bytes: usize) -> Option<Reservation> {
        self.try_take(blocks).then(|| self.reservation(blocks, bytes))
    }

    /// Calls `announce` once it counts as waiting. `None` if the log has been closed.
    pub(crate) async fn reserve(
        &self,
        (blocks, bytes): (usize, usize),
        announce: impl FnOnce(),
    ) -> Option<Reservation> {
        self.stock.waiting.fetch_add(1, SeqCst);
        let _waiter = Waiter(&self.stock);
        announce();
        self.stock.serve_queue();
        self.stock.queue.acquire_many(blocks as u32).await.ok()?.forget();
        Some(self.reservation(blocks, bytes))
    }

    fn reservation(&self, blocks: usize, bytes: usize) -> Reservation {
        Reservation { pocket: self.pockets[thread_slot()].clone(), blocks, bytes }
    }
}

struct Waiter<'a>(&'a Stock);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiting.fetch_sub(1, SeqCst);
    }
}

impl Reservation {
    /// The length of the longest record that it covers.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Gives back all but the blocks that its record has `opened` in the log of `room`.
    pub(crate) fn spend(mut self, room: &FreeBlocks, opened: usize) {
        assert!(
            Arc::ptr_eq(&self.pocket.stock, &room.stock),
            "redo invariant 6: a reservation is for another log"
        );
        let left = self.blocks.checked_sub(opened);
        self.blocks = left.expect("redo invariant 6: a reservation covers its record");
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let Pocket { stock, number } = &**self.pocket;
        stock.give(&stock.in_pockets[*number], self.blocks);
    }
}

impl std::fmt::Debug for Reservation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Reservation").field(&self.bytes).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use conclave_runtime::Runtime;
    use futures::future::join_all;

    use super::*;

    const BLOCKS: usize = 12;

    async fn reserve_again_and_again(
        runtime: Runtime,
        room: Arc<FreeBlocks>,
        out: Arc<AtomicUsize>,
    ) {
        for _ in 0..4000 {
            let most = if runtime.random_in(0..20) == 0 { BLOCKS } else { 2 };
            let blocks = 1 + runtime.random_in(0..most as u64) as usize;
            let reservation = match room.try_reserve(blocks, 0) {
                Some(reservation) => reservation,
                None => room.reserve((blocks, 0), || ()).await.unwrap(),
            };
            assert!(out.fetch_add(blocks, SeqCst) + blocks <= BLOCKS);
            if runtime.random_in(0..4) == 0 {
                runtime.hurry();
                runtime.yield_now().await;
            }
            out.fetch_sub(blocks, SeqCst);
            reservation.spend(&room, blocks / 2);
            room.give(blocks / 2);
        }
    }

    #[test]
    fn threads_neither_lose_nor_double_a_block_and_none_waits_for_ever() {
        let room = Arc::new(FreeBlocks::new());
        room.give(BLOCKS);
        Runtime::run(8, async |runtime| {
            let out = Arc::<AtomicUsize>::default();
            let task = |_| reserve_again_and_again(runtime.clone(), room.clone(), out.clone());
            let tasks = join_all((0..16).map(task).map(|it| runtime.spawn_owned(it)));
            runtime.timeout(Duration::from_secs(300), tasks).await.unwrap();
        })
        .unwrap();
        assert!(room.try_take(BLOCKS) && !room.try_take(1));
    }
}
