//! The state of one link, which outlives its connections.
//!
//! Lock order: `inbox`, then the locks of whoever handles messages, then `calls` or `outbox`.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::Watched;
use conclave_types::Member;
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::{Notify, oneshot};

use crate::batch::{self, CallNumber, Kind};
use crate::connection::Offer;
use crate::delivery::Inbox;
use crate::{Channel, Settings};

pub(crate) struct Link {
    pub(crate) peer: Member,
    pub(crate) channel: Channel,
    pub(crate) settings: Settings,
    outbox: Mutex<Outbox>,
    /// `None` once the link is closed, as is `calls`.
    pub(crate) inbox: Mutex<Option<Inbox>>,
    calls: Mutex<Option<Slab<oneshot::Sender<Bytes>>>>,
    /// Changed only under the lock of `outbox`.
    is_full: AtomicBool,
    congestion: Arc<Congestion>,
    pub(crate) counts: Counts,
    /// For how long something has been waiting to be acknowledged, with no progress.
    pub(crate) stall: Watched<Duration>,
    /// The best connection that the peer has made and that has not been looked at yet.
    pub(crate) offer: Watched<Option<Offer>>,
    /// Wakes the link's clock, which stops while there is nothing to time.
    pub(crate) activity: Notify,
    emptied: Notify,
    /// Says that the link is no longer full.
    pub(crate) relieved: Notify,
}

/// How many of a mesh's links are full.
#[derive(Default)]
pub(crate) struct Congestion {
    full_links: AtomicUsize,
    relieved: Notify,
}

impl Congestion {
    pub(crate) fn has_full_links(&self) -> bool {
        self.full_links.load(Ordering::Acquire) > 0
    }

    pub(crate) async fn relief(&self) {
        loop {
            let relieved = self.relieved.notified();
            if !self.has_full_links() {
                return;
            }
            relieved.await;
        }
    }
}

/// Numbers of batches. Each only rises.
#[derive(Default)]
pub(crate) struct Counts {
    pub(crate) sent: AtomicU64,
    /// How many of those sent the peer is known to have.
    pub(crate) acknowledged: AtomicU64,
    pub(crate) received: AtomicU64,
}

#[derive(Default)]
struct Outbox {
    /// Batches that take no more entries, oldest first. All are older than `open`.
    full: VecDeque<Vec<u8>>,
    full_bytes: usize,
    open: Vec<u8>,
    /// The writer should run even if there is no batch.
    nudged: bool,
    is_closed: bool,
    /// Set only while the writer is idle, so that a burst costs one wake-up.
    idle_writer: Option<Waker>,
}

/// Of a message that is too long for one batch.
const PART_BYTES: usize = 1 << 20;

impl Outbox {
    /// See [`batch::append`].
    fn append(
        &mut self,
        kind: Kind,
        fill: impl FnOnce(&mut Vec<u8>),
        settings: &Settings,
    ) -> Option<Vec<u8>> {
        if self.open.len() >= settings.batch_bytes {
            self.full_bytes += self.open.len();
            self.full.push_back(mem::take(&mut self.open));
        }
        batch::append(&mut self.open, kind, fill)
    }

    fn bytes(&self) -> usize {
        self.full_bytes + self.open.len()
    }
}

impl Link {
    pub(crate) fn new(
        peer: Member,
        channel: Channel,
        settings: Settings,
        congestion: Arc<Congestion>,
    ) -> Self {
        Self {
            peer,
            channel,
            settings,
            outbox: Mutex::default(),
            inbox: Mutex::new(Some(Inbox::default())),
            calls: Mutex::new(Some(Slab::new())),
            is_full: AtomicBool::new(false),
            congestion,
            counts: Counts::default(),
            stall: Watched::default(),
            offer: Watched::default(),
            activity: Notify::new(),
            emptied: Notify::new(),
            relieved: Notify::new(),
        }
    }

    pub(crate) fn push(&self, kind: Kind, fill: impl FnOnce(&mut Vec<u8>)) {
        self.change_outbox(|outbox| {
            if outbox.is_closed {
                return;
            }
            if let Some(long) = outbox.append(kind, fill, &self.settings) {
                let mut parts = long.chunks(PART_BYTES).peekable();
                while let Some(part) = parts.next() {
                    let kind = if parts.peek().is_some() { Kind::Part } else { kind };
                    outbox.append(kind, |buffer| buffer.extend_from_slice(part), &self.settings);
                }
            }
            self.review_fullness(outbox);
        });
    }

    pub(crate) fn is_full(&self) -> bool {
        self.is_full.load(Ordering::Relaxed)
    }

    fn review_fullness(&self, outbox: &Outbox) {
        let (limit, was_full) = (self.settings.queue_limit_bytes, self.is_full());
        if !was_full && outbox.bytes() >= limit {
            self.is_full.store(true, Ordering::Relaxed);
            self.congestion.full_links.fetch_add(1, Ordering::Release);
        } else if was_full && outbox.bytes() <= limit / 2 {
            self.is_full.store(false, Ordering::Relaxed);
            let counted = self.congestion.full_links.fetch_sub(1, Ordering::Release);
            assert!(counted > 0, "invariant 5: every full link holds new work back");
            self.congestion.relieved.notify_waiters();
            self.relieved.notify_one();
        }
    }

    /// Queues a request, unless the link is closed.
    pub(crate) fn call(&self, request: &[u8]) -> Option<oneshot::Receiver<Bytes>> {
        let (sender, receiver) = oneshot::channel();
        let call = self.calls.lock().as_mut()?.insert(sender);
        self.push(Kind::Request(call as CallNumber), |buffer| buffer.extend_from_slice(request));
        Some(receiver)
    }

    pub(crate) fn finish_call(&self, call: CallNumber, reply: Bytes) {
        let caller = self.calls.lock().as_mut().and_then(|calls| calls.try_remove(call as usize));
        // The caller is free to have stopped waiting.
        let _ = caller.map(|caller| caller.send(reply));
    }

    pub(crate) async fn room(&self) {
        loop {
            let emptied = self.emptied.notified();
            if self.outbox.lock().bytes() < self.settings.window_bytes {
                return;
            }
            emptied.await;
        }
    }

    /// Makes the writer run, to acknowledge what has come and to forget what has been acknowledged.
    pub(crate) fn nudge(&self) {
        self.change_outbox(|outbox| outbox.nudged = true);
    }

    /// Waits until there is a batch to send or, if `or_nudge`, a nudge. For the writer alone.
    pub(crate) async fn wait_for_work(&self, or_nudge: bool) {
        poll_fn(|context| {
            let mut outbox = self.outbox.lock();
            if outbox.bytes() > 0 || (or_nudge && outbox.nudged) {
                return Poll::Ready(());
            }
            outbox.idle_writer = Some(context.waker().clone());
            Poll::Pending
        })
        .await;
    }

    pub(crate) fn has_only_an_open_batch(&self) -> bool {
        let outbox = self.outbox.lock();
        outbox.full.is_empty() && (1..self.settings.batch_bytes).contains(&outbox.open.len())
    }

    /// Exchanges the writer's spent buffer for the oldest batch, or for an empty one.
    pub(crate) fn take_batch(&self, buffer: &mut Vec<u8>) {
        buffer.clear();
        buffer.shrink_to(2 * self.settings.batch_bytes);
        let mut outbox = self.outbox.lock();
        let was_crowded = outbox.bytes() >= self.settings.window_bytes;
        outbox.nudged = false;
        if let Some(batch) = outbox.full.pop_front() {
            outbox.full_bytes -= batch.len();
            *buffer = batch;
        } else {
            mem::swap(buffer, &mut outbox.open);
        }
        self.review_fullness(&outbox);
        drop(outbox);
        if was_crowded {
            self.emptied.notify_waiters();
        }
    }

    /// Whether anything queued here is not yet known to have reached the peer.
    pub(crate) fn is_owed_an_acknowledgement(&self) -> bool {
        let Counts { sent, acknowledged, .. } = &self.counts;
        self.outbox.lock().bytes() > 0
            || acknowledged.load(Ordering::Relaxed) < sent.load(Ordering::Relaxed)
    }

    pub(crate) fn is_broken(&self) -> bool {
        self.stall.get() >= self.settings.broken_after
    }

    pub(crate) fn close(&self) {
        *self.inbox.lock() = None;
        self.change_outbox(|outbox| {
            *outbox = Outbox { is_closed: true, ..Outbox::default() };
            self.review_fullness(outbox);
        });
        let calls = self.calls.lock().take();
        drop(calls);
        self.emptied.notify_waiters();
    }

    fn change_outbox(&self, change: impl FnOnce(&mut Outbox)) {
        let mut outbox = self.outbox.lock();
        change(&mut outbox);
        let writer = outbox.idle_writer.take();
        drop(outbox);
        if let Some(writer) = writer {
            writer.wake();
        }
    }
}
