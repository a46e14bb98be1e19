//! The blocks that a log may still open or reserve.
//!
//! Every record reserves a block or two and gives nearly all of them back. A semaphore takes a lock for that, so
//! they go to a plain counter for as long as nobody waits.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use tokio::sync::Semaphore;

pub(crate) struct Room {
    spare: AtomicUsize,
    waiting: AtomicUsize,
    /// Serves those who wait, in turn. It is closed with the log.
    queue: Semaphore,
}

/// Room for one record. Dropping it gives the room back.
#[must_use]
pub struct Reservation {
    room: Arc<Room>,
    blocks: usize,
    bytes: usize,
}

impl Room {
    pub(crate) fn new() -> Arc<Self> {
        let (spare, waiting) = Default::default();
        Arc::new(Self { spare, waiting, queue: Semaphore::new(0) })
    }

    pub(crate) fn is_awaited(&self) -> bool {
        self.waiting.load(SeqCst) > 0
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.queue.is_closed()
    }

    pub(crate) fn close(&self) {
        self.queue.close();
    }

    /// Either this sees a new waiter, or that sees these blocks.
    pub(crate) fn give(&self, blocks: usize) {
        if blocks > 0 {
            self.spare.fetch_add(blocks, SeqCst);
            if self.is_awaited() {
                self.serve_queue();
            }
        }
    }

    fn serve_queue(&self) {
        self.queue.add_permits(self.spare.swap(0, SeqCst));
    }

    /// It takes nothing that another is waiting for.
    pub(crate) fn try_take(&self, blocks: usize) -> bool {
        let take = |spare: usize| spare.checked_sub(blocks);
        if !self.is_awaited()
            && !self.is_closed()
            && self.spare.fetch_update(SeqCst, SeqCst, take).is_ok()
        {
            return true;
        }
        self.serve_queue();
        self.queue.try_acquire_many(blocks as u32).map(|permits| permits.forget()).is_ok()
    }

    pub(crate) fn try_reserve(
        self: &Arc<Self>,
        blocks: usize,
        bytes: usize,
    ) -> Option<Reservation> {
        self.try_take(blocks).then(|| Reservation { room: self.clone(), blocks, bytes })
    }

    /// Calls `announce` once it counts as waiting. `None` if the log has been closed.
    pub(crate) async fn reserve(
        self: &Arc<Self>,
        (blocks, bytes): (usize, usize),
        announce: impl FnOnce(),
    ) -> Option<Reservation> {
        self.waiting.fetch_add(1, SeqCst);
        let _waiter = Waiter(self);
        announce();
        self.serve_queue();
        self.queue.acquire_many(blocks as u32).await.ok()?.forget();
        Some(Reservation { room: self.clone(), blocks, bytes })
    }
}

struct Waiter<'a>(&'a Room);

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
    pub(crate) fn spend(mut self, room: &Arc<Room>, opened: usize) {
        assert!(
            Arc::ptr_eq(&self.room, room),
            "redo invariant 6: a reservation is for another log"
        );
        let left = self.blocks.checked_sub(opened);
        self.blocks = left.expect("redo invariant 6: a reservation covers its record");
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.room.give(self.blocks);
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

    async fn reserve_again_and_again(runtime: Runtime, room: Arc<Room>, out: Arc<AtomicUsize>) {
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
        let room = Room::new();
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
