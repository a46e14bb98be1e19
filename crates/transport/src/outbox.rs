//! A queue of frames that many tasks fill and one task sends, many to a system call.

use std::future::poll_fn;
use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, Waker};

use conclave_types::codec;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Notify;

use crate::{Error, FrameWriter, append_frame};

/// [`Outbox::room`] waits while this much is queued. It is also the most buffer space that is kept
/// after a burst.
const HIGH_WATER_BYTES: usize = 256 << 10;

/// Frames waiting for one connection. Cheap to clone.
///
/// Pushing never waits, so the owner bounds the queue: by limiting the requests that it has
/// outstanding, or by awaiting [`Outbox::room`] before it takes on more work.
#[derive(Clone, Default)]
pub struct Outbox(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    emptied: Notify,
}

#[derive(Default)]
struct Queue {
    frames: Vec<u8>,
    closed: bool,
    /// Set only while the sender is idle, so that a burst costs one wake-up.
    idle_sender: Option<Waker>,
}

impl Outbox {
    /// Queues one frame, whose contents `fill` appends. Does nothing once closed.
    pub fn push(&self, fill: impl FnOnce(&mut Vec<u8>)) {
        self.change(|queue| {
            if !queue.closed {
                append_frame(&mut queue.frames, fill);
            }
        });
    }

    /// Encodes `message` and queues it as one frame.
    pub fn send<T: Serialize + ?Sized>(&self, message: &T) {
        self.push(|buffer| codec::encode_into(message, buffer));
    }

    /// Makes [`Outbox::run`] return once it has sent what is queued.
    pub fn close(&self) {
        self.change(|queue| queue.closed = true);
    }

    /// Waits until little is queued.
    pub async fn room(&self) {
        while self.is_full() {
            let mut emptied = pin!(self.0.emptied.notified());
            emptied.as_mut().enable();
            if self.is_full() {
                emptied.await;
            }
        }
    }

    /// Sends frames as they are queued, until the outbox is closed or the connection fails.
    pub async fn run(&self, mut writer: FrameWriter) -> Result<(), Error> {
        let mut batch = Vec::new();
        while self.take(&mut batch).await {
            self.0.emptied.notify_waiters();
            writer.write_frames(&batch).await?;
            batch.clear();
            batch.shrink_to(HIGH_WATER_BYTES);
        }
        Ok(())
    }

    /// Swaps the empty `batch` for everything queued. Returns false when no more will come.
    async fn take(&self, batch: &mut Vec<u8>) -> bool {
        poll_fn(|context| {
            let mut queue = self.0.queue.lock();
            if queue.frames.is_empty() && !queue.closed {
                queue.idle_sender = Some(context.waker().clone());
                return Poll::Pending;
            }
            mem::swap(&mut queue.frames, batch);
            Poll::Ready(!batch.is_empty())
        })
        .await
    }

    fn is_full(&self) -> bool {
        self.0.queue.lock().frames.len() >= HIGH_WATER_BYTES
    }

    fn change(&self, change: impl FnOnce(&mut Queue)) {
        let mut queue = self.0.queue.lock();
        change(&mut queue);
        let sender = queue.idle_sender.take();
        drop(queue);
        if let Some(sender) = sender {
            sender.wake();
        }
    }
}
