//! Sending a whole transaction to the hub, and learning its outcome even if the hub dies.
//!
//! The hub writes the request's id and its reply into the commit's own redo record. If the hub
//! is evicted before it answers, the origin looks in its sealed log: the id is there exactly if
//! the transaction committed. Only if that part of the log has been overwritten, or no verdict comes
//! in time, is the outcome unknown.

mod blame;
pub(crate) mod inbox;
mod note;
mod pressure;
mod queue;
pub(crate) mod replies;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_cluster::{Membership, View};
use conclave_mesh::Channel;
use conclave_pages::{Age, Lsn, Pages, Reading};
use conclave_profile::{Profiler, Stopwatch};
use conclave_runtime::{Instant, Runtime};
use conclave_transaction::{Error, Result};
use conclave_types::{HashMap, HashSet, Member, codec};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use self::inbox::{Inbox, SHORT_QUEUE};
use self::note::Note;
pub use self::pressure::Pressure;
use self::pressure::{BACKLOG, Gauge, LATE_REPLY};
pub use self::queue::{Refusal, Terms};

/// Names one piece of forwarded work.
#[derive(Clone, Copy, Debug)]
pub struct RequestId {
    pub origin: Member,
    number: u64,
    pub(crate) age: Age,
}

impl RequestId {
    /// What the commit's redo record says of it.
    pub(crate) fn note(self, reply: &[u8]) -> SmallVec<[u8; 64]> {
        Note { origin: self.origin, request: self.number, call: 0, earlier: Vec::new() }
            .with_answer(reply)
    }
}

/// What the bytes of a request are.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// Something for the layer above to run.
    Work,
    Proposal,
}

/// A transaction that another instance has sent here.
pub struct Forwarded {
    pub origin: Member,
    pub id: RequestId,
    pub(crate) kind: Kind,
    pub request: Bytes,
    pub arrived_at: Instant,
    /// If there is one, the handler must only word it.
    pub refusal: Option<Refusal>,
    /// For [`conclave_transaction::Transaction::time_with`].
    pub stopwatch: Stopwatch,
}

/// Followed by the bytes of the request or the reply. Both carry the clock, so that a connection's
/// commits have rising positions wherever each was made.
#[derive(Serialize, Deserialize)]
enum Header {
    /// `weight` is that of the origin's stopwatch.
    Request {
        number: u64,
        kind: Kind,
        terms: Terms,
        weight: u32,
        clock: Reading,
    },
    Reply {
        number: u64,
        durable: Lsn,
        clock: Reading,
    },
    /// It only read, and a failure has kept its answer from leaving.
    Blocked {
        number: u64,
    },
}

#[repr(align(64))] // Keeps the hot reference count off the fields' cache lines.
pub(crate) struct Forwarder {
    runtime: Runtime,
    membership: Membership,
    pages: Pages,
    profiler: Arc<Profiler>,
    blocked_limit: Duration,
    state: Mutex<State>,
    pub inbox: Arc<Inbox>,
    pub pressure: Gauge,
}

#[derive(Default)]
struct State {
    last_number: u64,
    /// At most one for each client connection.
    unanswered: HashMap<u64, Unanswered>,
    /// A position that each hub's log is known to have reached.
    log_reached: HashMap<Member, Lsn>,
}

impl State {
    /// Positions come over two channels, and so in no order.
    fn note_reached(&mut self, hub: Member, position: Lsn) {
        let reached = self.log_reached.entry(hub).or_default();
        *reached = position.max(*reached);
    }
}

struct Unanswered {
    hub: Member,
    /// Its record, if any, lies after this in the hub's log.
    logged_after: Lsn,
    sent_at: Instant,
    being_looked_up: bool,
    /// The hub has said that it dies of this request.
    is_fatal: bool,
    /// Dropped if the outcome is unknown.
    outcome: oneshot::Sender<Result<Bytes>>,
}

impl Forwarder {
    pub fn start(pages: &Pages, profiler: &Arc<Profiler>, blocked_limit: Duration) -> Arc<Self> {
        let (runtime, membership) = (pages.runtime(), pages.membership());
        let forwarder = Arc::new(Self {
            runtime: runtime.clone(),
            membership: membership.clone(),
            pages: pages.clone(),
            profiler: profiler.clone(),
            blocked_limit,
            state: Mutex::default(),
            inbox: Inbox::new(runtime),
            pressure: Gauge::default(),
        });
        forwarder.exchange_blame();
        runtime.spawn(forwarder.clone().watch_hubs());
        forwarder
    }

    /// Sends `request` to the hub. The answer is dropped if it is unknown.
    pub fn send(
        &self,
        hub: Member,
        (kind, terms): (Kind, Terms),
        request: &[u8],
        weight: u32,
    ) -> Result<oneshot::Receiver<Result<Bytes>>> {
        let (outcome, answered) = oneshot::channel();
        let sent_at = self.runtime.now();
        let number = {
            let mut state = self.state.lock();
            // Under the lock, so that `watch_hubs` sees every request to a hub that it saw die.
            if self.membership.is_evicted() {
                return Err(Error::Unavailable);
            } else if !self.membership.view().contains(hub) {
                return Err(Error::Conflict);
            }
            state.last_number += 1;
            let number = state.last_number;
            let logged_after = state.log_reached.get(&hub).copied().unwrap_or_default();
            let (being_looked_up, is_fatal) = (false, false);
            let entry =
                Unanswered { hub, logged_after, sent_at, being_looked_up, is_fatal, outcome };
            state.unanswered.insert(number, entry);
            if state.unanswered.len() > BACKLOG {
                self.pressure.note(Pressure::Overload, sent_at);
            }
            number
        };
        self.membership.mesh().send(hub, Channel::Forward, |buffer| {
            let header = Header::Request {
                number,
                kind,
                terms,
                weight,
                clock: self.pages.clock().reading(),
            };
            codec::encode_into(&header, buffer);
            buffer.extend_from_slice(request);
        });
        Ok(answered)
    }

    /// How many requests this incarnation has sent.
    pub fn sent(&self) -> u64 {
        self.state.lock().last_number
    }

    fn receive_reply(&self, hub: Member, number: u64, durable: Lsn, reply: &[u8]) {
        let entry = {
            let mut state = self.state.lock();
            state.note_reached(hub, durable);
            state.unanswered.remove(&number)
        };
        if let Some(entry) = entry {
            assert_eq!(entry.hub, hub, "invariant 1: only the hub that was asked may answer");
            let now = self.runtime.now();
            if now - entry.sent_at > LATE_REPLY {
                self.pressure.note(Pressure::Delay, now);
            }
            // The client may have gone.
            let _ = entry.outcome.send(Ok(Bytes::copy_from_slice(reply)));
        }
    }

    /// Takes note that `hub`'s log has reached `position`, which shortens a later search of it.
    pub fn note_log_position(&self, hub: Member, position: Lsn) {
        self.state.lock().note_reached(hub, position);
    }

    pub fn serve(
        self: &Arc<Self>,
        handler: impl Fn(Forwarded) -> BoxFuture<'static, Option<Vec<u8>>> + Send + Sync + 'static,
    ) {
        let (handler, replier) = (Arc::new(handler), self.clone());
        self.inbox.start(
            move |forwarded: Forwarded| {
                let (id, stopwatch) = (forwarded.id, forwarded.stopwatch.clone());
                id.answer_for(stopwatch.time(handler(forwarded))).map(move |reply| (id, reply))
            },
            move |(id, reply)| {
                if let Some(reply) = reply {
                    replier.send_reply(id, &reply);
                }
            },
        );
        let weak = Arc::downgrade(self);
        self.membership.mesh().serve(Channel::Forward, move |from, message| {
            let Some(forwarder) = weak.upgrade() else { return };
            match codec::decode_prefix(message).expect("a member sends only these") {
                (Header::Reply { number, durable, clock }, reply) => {
                    forwarder.observe(clock);
                    forwarder.receive_reply(from, number, durable, reply);
                }
                (Header::Blocked { number }, _) => {
                    let entry = forwarder.state.lock().unanswered.remove(&number);
                    drop(entry.map(|entry| entry.outcome.send(Err(Error::Unavailable))));
                }
                (Header::Request { number, kind, terms, weight, clock }, request) => {
                    forwarder.observe(clock);
                    let id = RequestId { origin: from, number, age: forwarder.pages.age_now() };
                    let request = Bytes::copy_from_slice(request);
                    let stopwatch = forwarder.profiler.time_forwarded(weight);
                    let (origin, arrived_at) = (from, forwarder.runtime.now());
                    forwarder.enqueue(
                        Forwarded {
                            origin,
                            id,
                            kind,
                            request,
                            arrived_at,
                            refusal: None,
                            stopwatch,
                        },
                        terms,
                    );
                }
            }
        });
    }

    fn observe(&self, clock: Reading) {
        if !self.runtime.planted(conclave_runtime::Bug::ForwardWithoutClock) {
            self.pages.clock().observe(clock);
        }
    }

    fn enqueue(&self, forwarded: Forwarded, terms: Terms) {
        let length = self.inbox.push(forwarded, terms);
        if length > SHORT_QUEUE {
            let pressure = if length > BACKLOG { Pressure::Overload } else { Pressure::Delay };
            self.pressure.note(pressure, self.runtime.now());
        }
    }

    pub fn send_reply(&self, id: RequestId, reply: &[u8]) {
        let (durable, clock) = (self.pages.durable_position(), self.pages.clock().reading());
        let header = Header::Reply { number: id.number, durable, clock };
        self.answer(id, &header, reply);
    }

    pub fn send_blocked(&self, id: RequestId) {
        self.answer(id, &Header::Blocked { number: id.number }, &[]);
    }

    fn answer(&self, id: RequestId, header: &Header, reply: &[u8]) {
        // An evicted hub could only say "unknown". Its log will say more.
        if self.membership.is_evicted() {
            return;
        }
        self.membership.mesh().send(id.origin, Channel::Forward, |buffer| {
            codec::encode_into(header, buffer);
            buffer.extend_from_slice(reply);
        });
    }

    /// Ends every wait: by the log of a hub that has died, or else after `blocked_limit`.
    async fn watch_hubs(self: Arc<Self>) {
        // Sessions outlive the incarnation, whose end may cancel this task before it has noticed.
        scopeguard::defer!(self.state.lock().unanswered.clear());
        let mut view = self.membership.view();
        loop {
            let next = self.membership.view_after(view.epoch);
            match self.runtime.timeout(self.blocked_limit / 20, next).await {
                Ok(Ok(next)) => view = next,
                Ok(Err(_evicted)) => return,
                Err(_no_change) => {}
            }
            self.sweep();
        }
    }

    fn sweep(self: &Arc<Self>) {
        let now = self.runtime.now();
        let mut state = self.state.lock();
        let view: Arc<View> = self.membership.view();
        state.log_reached.retain(|&hub, _| view.contains(hub));
        // A hub that is blocked gives up a little sooner, and may know that there was no effect.
        let limit = self.blocked_limit + self.blocked_limit / 20;
        state.unanswered.retain(|_, entry| now.duration_since(entry.sent_at) < limit);
        let mut dead_hubs = HashMap::<Member, Lsn>::default();
        for entry in state.unanswered.values_mut() {
            if !view.contains(entry.hub) && !std::mem::replace(&mut entry.being_looked_up, true) {
                let since = dead_hubs.entry(entry.hub).or_insert(entry.logged_after);
                *since = entry.logged_after.min(*since);
            }
        }
        for (hub, since) in dead_hubs {
            self.runtime.spawn(self.clone().look_up_outcomes(hub, since));
        }
    }

    async fn look_up_outcomes(self: Arc<Self>, hub: Member, since: Lsn) {
        assert!(self.membership.view().has_evicted(hub), "invariant 1: only a sealed log is final");
        // No reply brings the hub's clock, and the page cache may not have adopted this view yet.
        self.pages.clock().enter(self.membership.view().duties_since);
        let notes = self.pages.notes_of(hub, since).await.ok().flatten();
        let mut state = self.state.lock();
        let mut orphans: HashMap<u64, Unanswered> =
            state.unanswered.extract_if(|_, entry| entry.hub == hub).collect();
        drop(state);
        let Some(notes) = notes else {
            return self.runtime.probe("forward: the dead hub's log could not tell");
        };
        let mut committed = HashSet::default();
        for note in notes.found {
            let (Note { origin, request: number, .. }, reply) =
                codec::decode_prefix(&note).expect("every note is an id and a reply");
            if origin != self.membership.me()
                || self.runtime.planted(conclave_runtime::Bug::OverlookDeadHubsCommits)
            {
                continue;
            }
            assert!(committed.insert(number), "invariant 1: a request commits at most once");
            if let Some(entry) = orphans.remove(&number) {
                self.runtime.probe("forward: a commit was found in the dead hub's log");
                let _ = entry.outcome.send(Ok(Bytes::copy_from_slice(reply)));
            }
        }
        for entry in orphans.into_values() {
            if entry.logged_after < notes.whole_from {
                self.runtime.probe("forward: the dead hub's log could not tell");
                continue;
            }
            self.runtime.probe("forward: the dead hub's log showed no effect");
            let _ = entry.outcome.send(Err(if entry.is_fatal {
                Error::Fatal
            } else {
                Error::Conflict
            }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Header);
    }
}
