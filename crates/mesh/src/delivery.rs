//! From batches that have arrived to their handlers.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use conclave_types::Member;
use futures::future::BoxFuture;

use crate::Mesh;
use crate::batch::{Batch, Kind};
use crate::link::Link;

/// At least one, in order.
pub type Messages<'a, 'b> = &'a mut dyn Iterator<Item = &'b [u8]>;

type MessageHandler = Arc<dyn Fn(Member, Messages) + Send + Sync>;
type CallHandler = Arc<dyn Fn(Member, Bytes) -> BoxFuture<'static, Vec<u8>> + Send + Sync>;

/// One channel's handlers.
#[derive(Clone, Default)]
pub(crate) struct Handlers {
    pub(crate) messages: Option<MessageHandler>,
    pub(crate) calls: Option<CallHandler>,
}

impl Handlers {
    pub(crate) fn add(&mut self, new: &Self) {
        fn fill<T: Clone>(slot: &mut Option<T>, new: Option<&T>) {
            if let Some(new) = new {
                assert!(slot.replace(new.clone()).is_none(), "a channel was given a handler twice");
            }
        }
        fill(&mut self.messages, new.messages.as_ref());
        fill(&mut self.calls, new.calls.as_ref());
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    /// What waits for a handler or for room on the link, or behind something that does.
    kept: VecDeque<(Kind, Bytes)>,
    kept_bytes: usize,
    /// Whether the first that is kept waits for a handler. Only then may replies pass it, so that a
    /// layer may make calls before it serves them.
    lacks_handler: bool,
    bytes_since_nudge: usize,
    /// What has come so far of a long message.
    parts: Vec<u8>,
}

/// The peer broke the protocol, or nothing more can be kept for a missing handler. The connection is
/// dropped, and the peer sends the batch again.
#[derive(Debug)]
pub(crate) struct Undeliverable;

pub(crate) fn receive(mesh: &Mesh, link: &Arc<Link>, batch: &Batch) -> Result<(), Undeliverable> {
    let mut inbox = link.inbox.lock();
    // Invariant 3: the inbox of a member that is gone has been taken, under this lock.
    let inbox = inbox.as_mut().ok_or(Undeliverable)?;
    let expected = link.counts.received.load(Ordering::Relaxed);
    if batch.acknowledged > link.counts.sent.load(Ordering::Relaxed)
        || (batch.number > expected && !batch.body.is_empty())
    {
        tracing::error!(peer = %link.peer, channel = ?link.channel, "a batch is out of sequence");
        return Err(Undeliverable);
    }
    link.counts.acknowledged.fetch_max(batch.acknowledged, Ordering::Relaxed);
    if batch.body.is_empty() {
        return Ok(());
    }
    if batch.number < expected {
        mesh.0.runtime.probe("mesh: a batch arrives twice");
        return Ok(());
    }
    if inbox.lacks_handler && inbox.kept_bytes > link.settings.queue_limit_bytes {
        return Err(Undeliverable);
    }
    assert_eq!(batch.number, expected, "invariant 1: batches are delivered in order, once");
    link.counts.received.store(expected + 1, Ordering::Relaxed);
    link.activity.notify_one();
    inbox.bytes_since_nudge += batch.body.len();
    if inbox.bytes_since_nudge >= link.settings.window_bytes {
        inbox.bytes_since_nudge = 0;
        link.nudge();
    }
    deliver(mesh, link, inbox, batch);
    Ok(())
}

fn deliver(mesh: &Mesh, link: &Arc<Link>, inbox: &mut Inbox, batch: &Batch) {
    // Loaded under the inbox's lock: a handler that is set later is followed by `deliver_kept`.
    let handlers = mesh.0.handlers.load();
    let dispatcher = Dispatcher { mesh, link, handlers: handlers.get(&link.channel) };
    dispatcher.drain(inbox);
    let mut entries = batch.entries().peekable();
    let may_pass = |(kind, _): &(Kind, _)| *kind == Kind::Message && !link.is_full();
    if let Some(Handlers { messages: Some(handler), .. }) = dispatcher.handlers
        && inbox.kept.is_empty()
        && inbox.parts.is_empty()
        && let Some(first) = entries.next_if(may_pass)
    {
        let further = std::iter::from_fn(|| entries.next_if(may_pass));
        handler(link.peer, &mut [first].into_iter().chain(further).map(|(_, payload)| payload));
    }
    for (kind, payload) in entries {
        if kind != Kind::Part && inbox.parts.is_empty() {
            dispatcher.offer(inbox, kind, &batch.body, payload);
            continue;
        }
        inbox.parts.extend_from_slice(payload);
        if kind != Kind::Part {
            let whole = Bytes::from(std::mem::take(&mut inbox.parts));
            dispatcher.offer(inbox, kind, &whole, &whole);
        }
    }
}

pub(crate) async fn deliver_when_relieved(mesh: Mesh, link: Arc<Link>) -> Infallible {
    loop {
        link.relieved.notified().await;
        deliver_kept(&mesh, &link);
    }
}

/// Hands over what was waiting for a handler, or for room.
pub(crate) fn deliver_kept(mesh: &Mesh, link: &Arc<Link>) {
    if let Some(inbox) = link.inbox.lock().as_mut() {
        Dispatcher { mesh, link, handlers: mesh.0.handlers.load().get(&link.channel) }.drain(inbox);
    }
}

struct Dispatcher<'a> {
    mesh: &'a Mesh,
    link: &'a Arc<Link>,
    handlers: Option<&'a Handlers>,
}

impl Dispatcher<'_> {
    /// Hands over what has just arrived, or else keeps it. `payload` is a part of `whole`.
    fn offer(&self, inbox: &mut Inbox, kind: Kind, whole: &Bytes, payload: &[u8]) {
        let may_pass = match kind {
            Kind::Reply(_) => inbox.kept.is_empty() || inbox.lacks_handler,
            _ => inbox.kept.is_empty() && !self.link.is_full(),
        };
        if !(may_pass && self.dispatch(kind, whole, payload)) {
            inbox.lacks_handler |= may_pass;
            self.mesh.0.runtime.probe(match inbox.lacks_handler {
                true => "mesh: a message waits for its handler",
                false => "mesh: a message waits for room to answer it",
            });
            inbox.kept_bytes += payload.len() + size_of::<(Kind, Bytes)>();
            inbox.kept.push_back((kind, Bytes::copy_from_slice(payload)));
        }
    }

    fn drain(&self, inbox: &mut Inbox) {
        inbox.lacks_handler = false;
        // Keeping more would only move the queue, and the link must go on being read.
        let limit = self.link.settings.queue_limit_bytes;
        while let Some((kind, payload)) = inbox.kept.front()
            && (!self.link.is_full() || inbox.kept_bytes > limit)
        {
            if !self.dispatch(*kind, payload, payload) {
                inbox.lacks_handler = true;
                return;
            }
            inbox.kept_bytes -= payload.len() + size_of::<(Kind, Bytes)>();
            inbox.kept.pop_front();
        }
    }

    /// Returns false if there is no handler yet. `payload` is a part of `whole`.
    fn dispatch(&self, kind: Kind, whole: &Bytes, payload: &[u8]) -> bool {
        match (kind, self.handlers) {
            (Kind::Reply(call), _) => self.link.finish_call(call, whole.slice_ref(payload)),
            (Kind::Message, Some(Handlers { messages: Some(handler), .. })) => {
                handler(self.link.peer, &mut [payload].into_iter())
            }
            (Kind::Request(call), Some(Handlers { calls: Some(handler), .. })) => {
                let (link, answer) =
                    (self.link.clone(), handler(self.link.peer, whole.slice_ref(payload)));
                self.mesh.0.runtime.spawn(async move {
                    let reply = answer.await;
                    link.push(Kind::Reply(call), |buffer| buffer.extend_from_slice(&reply));
                });
            }
            _ => return false,
        }
        true
    }
}
