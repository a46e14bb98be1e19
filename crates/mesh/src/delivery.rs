//! From batches that have arrived to their handlers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use conclave_types::Member;
use futures::future::BoxFuture;

use crate::Mesh;
use crate::batch::{Batch, Kind};
use crate::link::Link;

type MessageHandler = Arc<dyn Fn(Member, &[u8]) + Send + Sync>;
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
    /// Messages and requests that wait for a handler, or behind one that does. Replies never wait,
    /// so a layer may make calls before it serves them.
    kept: VecDeque<(Kind, Bytes)>,
    kept_bytes: usize,
    bytes_since_nudge: usize,
}

/// The peer broke the protocol, or this link can take no more.
#[derive(Debug)]
pub(crate) struct Undeliverable;

pub(crate) fn receive(mesh: &Mesh, link: &Arc<Link>, batch: &Batch) -> Result<(), Undeliverable> {
    let mut inbox = link.inbox.lock();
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
    if inbox.kept_bytes > link.settings.queue_limit_bytes {
        link.report_overflow();
        return Err(Undeliverable);
    }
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
    for (kind, payload) in batch.entries() {
        let may_pass = inbox.kept.is_empty() || matches!(kind, Kind::Reply(_));
        if !(may_pass && dispatcher.dispatch(kind, &batch.body, payload)) {
            mesh.0.runtime.probe("mesh: a message waits for its handler");
            inbox.kept_bytes += payload.len() + size_of::<(Kind, Bytes)>();
            inbox.kept.push_back((kind, Bytes::copy_from_slice(payload)));
        }
    }
}

/// Hands over what was waiting for a handler.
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
    fn drain(&self, inbox: &mut Inbox) {
        while let Some((_, payload)) =
            inbox.kept.pop_front_if(|(kind, payload)| self.dispatch(*kind, payload, payload))
        {
            inbox.kept_bytes -= payload.len() + size_of::<(Kind, Bytes)>();
        }
    }

    /// Returns false if there is no handler yet. `payload` is a part of `whole`.
    fn dispatch(&self, kind: Kind, whole: &Bytes, payload: &[u8]) -> bool {
        match (kind, self.handlers) {
            (Kind::Reply(call), _) => self.link.finish_call(call, whole.slice_ref(payload)),
            (Kind::Message, Some(Handlers { messages: Some(handler), .. })) => {
                handler(self.link.peer, payload)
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
