//! Sending a chain of whole transactions to the hub, and learning their outcomes even if the hub dies.
//!
//! The hub writes the request's id and its answers into each commit's own redo record. If the hub
//! is evicted before it answers, the origin looks in its sealed log: a call is there exactly if
//! it, or a later one, committed. Only if that part of the log has been overwritten, or no verdict comes
//! in time, is an outcome unknown.

mod blame;
mod cancels;
mod chain;
pub(crate) mod inbox;
mod note;
mod pressure;
mod queue;
pub(crate) mod replies;
mod throttle;
mod width;
mod workers;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_cluster::{Membership, Stage, View};
use conclave_mesh::{Channel, Messages};
use conclave_pages::{Age, Lsn, Pages, Reading};
use conclave_profile::{Profiler, Stopwatch};
use conclave_runtime::{Bug, Instant, Runtime};
use conclave_transaction::Error;
use conclave_types::{HashMap, HashSet, Member, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::sync::oneshot;

pub use self::cancels::Interruption;
use self::chain::Answers;
pub use self::chain::{Chain, Outcome};
use self::inbox::{Inbox, SHORT_QUEUE};
use self::note::Note;
pub use self::pressure::Pressure;
use self::pressure::{BACKLOG, Gauge, LATE_REPLY};
pub use self::queue::{Refusal, Standing, Terms};
pub use self::workers::{GROUP_CALLS, Pauses, Worker};

/// Names one piece of forwarded work.
#[derive(Clone, Copy, Debug)]
pub struct RequestId {
    pub origin: Member,
    number: u64,
    /// Its place in its chain.
    call: u32,
}

/// What the bytes of a request are.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// Something for the layer above to run.
    Work,
    Proposal,
}

/// A request that has been sent here.
#[derive(Clone)]
pub struct Forwarded {
    pub origin: Member,
    pub id: RequestId,
    pub(crate) kind: Kind,
    pub(crate) terms: Terms,
    pub request: Bytes,
    pub arrived_at: Instant,
    /// That of its group. Only one request of a group is ever under way.
    pub(crate) age: Option<Age>,
    /// If there is one, the handler must only word it.
    pub refusal: Option<Refusal>,
    /// For [`conclave_transaction::Transaction::time_with`].
    pub stopwatch: Stopwatch,
}

impl Forwarded {
    #[inline]
    fn new(
        (origin, number): (Member, u64),
        (kind, terms): (Kind, Terms),
        request: &[u8],
        (arrived_at, stopwatch): (Instant, Stopwatch),
    ) -> Self {
        let (id, request) =
            (RequestId { origin, number, call: 0 }, Bytes::copy_from_slice(request));
        Self { origin, id, kind, terms, request, arrived_at, age: None, refusal: None, stopwatch }
    }

    /// Its timeout is for each statement, so only a single wait can be known to exceed it.
    #[inline]
    pub fn wait_limits(&self) -> conclave_transaction::WaitLimits {
        conclave_transaction::WaitLimits { longest: self.terms.timeout, ..Default::default() }
    }

    /// For a request that has had no effect, or is still open.
    pub fn reply(&self, answer: &[u8]) -> Chain {
        let mut chain = Chain::new(self.id, false, Stopwatch::default());
        chain.add_answer(answer);
        chain
    }
}

/// Followed by the bytes of the request or the reply. Both carry the clock, so that a connection's
/// commits have rising positions wherever each was made.
#[derive(Serialize, Deserialize)]
enum Header {
    /// `weight` is that of the origin's stopwatch.
    Request { number: u64, kind: Kind, terms: Terms, weight: u32, clock: Reading },
    Reply {
        number: u64,
        durable: Lsn,
        clock: Reading,
        /// A failure has kept the answers of further calls, which committed nothing, from leaving.
        is_blocked: bool,
    },
}

#[repr(align(64))] // Keeps the hot reference count off the fields' cache lines.
pub(crate) struct Forwarder {
    runtime: Runtime,
    membership: Membership,
    pages: Pages,
    pub profiler: Arc<Profiler>,
    blocked_limit: Duration,
    state: Mutex<State>,
    cancels: cancels::Cancels,
    pub inbox: Inbox,
    pub pressure: Gauge,
}

#[derive(Default)]
struct State {
    last_number: u64,
    /// To other instances.
    calls_sent: u64,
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
    /// The hub has said that it dies of this call.
    fatal_call: Option<u32>,
    /// Dropped if the outcome is unknown.
    outcome: oneshot::Sender<Outcome>,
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
            cancels: Default::default(),
            inbox: Inbox::new(runtime),
            pressure: Gauge::default(),
        });
        forwarder.exchange_blame();
        runtime.spawn(forwarder.clone().watch_hubs());
        forwarder
    }

    /// Sends `request` to the hub, which may be this instance. The outcome is dropped if it is unknown.
    pub fn send(
        &self,
        hub: Member,
        (kind, terms): (Kind, Terms),
        request: &[u8],
        stopwatch: &Stopwatch,
    ) -> oneshot::Receiver<Outcome> {
        let (outcome, answered) = oneshot::channel();
        let (sent_at, is_own) = (self.runtime.now(), hub == self.membership.me());
        let number = {
            let mut state = self.state.lock();
            // Under the lock, so that `watch_hubs` sees every request to a hub that it saw die.
            let is_evicted = self.membership.is_evicted();
            if is_evicted || !(is_own || self.membership.look_at_view(|view| view.contains(hub))) {
                _ = outcome.send(Outcome::failed(if is_evicted {
                    Error::Unavailable
                } else {
                    Error::Conflict
                }));
                return answered;
            }
            state.last_number += 1;
            state.calls_sent += if is_own { 0 } else { u64::from(terms.calls.max(1)) };
            let number = state.last_number;
            let logged_after = state.log_reached.get(&hub).copied().unwrap_or_default();
            let (being_looked_up, fatal_call) = (false, None);
            let entry =
                Unanswered { hub, logged_after, sent_at, being_looked_up, fatal_call, outcome };
            state.unanswered.insert(number, entry);
            if state.unanswered.len() > BACKLOG && !is_own {
                self.pressure.note(Pressure::Overload, sent_at);
            }
            number
        };
        if is_own {
            stopwatch.leave_queued();
            let timing = (sent_at, stopwatch.clone());
            let request = Forwarded::new((hub, number), (kind, terms), request, timing);
            self.queue([(request, terms)], sent_at);
            return answered;
        }
        self.membership.mesh().send(hub, Channel::Forward, |buffer| {
            let (weight, clock) = (stopwatch.weight(), self.pages.clock().reading());
            codec::encode_into(&Header::Request { number, kind, terms, weight, clock }, buffer);
            buffer.extend_from_slice(request);
        });
        answered
    }

    /// How many calls this incarnation has sent to others.
    pub fn sent(&self) -> u64 {
        self.state.lock().calls_sent
    }

    fn receive_replies(
        &self,
        hub: Member,
        durable: Lsn,
        replies: Vec<(u64, Outcome)>,
        now: Instant,
    ) {
        let entries = {
            let mut state = self.state.lock();
            state.note_reached(hub, durable);
            Vec::from_iter(replies.iter().map(|(number, _)| state.unanswered.remove(number)))
        };
        for (entry, (_, outcome)) in entries.into_iter().zip(replies) {
            let Some(entry) = entry else { continue };
            assert_eq!(entry.hub, hub, "invariant 1: only the hub that was asked may answer");
            if now - entry.sent_at > LATE_REPLY {
                self.pressure.note(Pressure::Delay, now);
            }
            // The client may have gone.
            let _ = entry.outcome.send(outcome);
        }
    }

    /// Takes note that `hub`'s log has reached `position`, which shortens a later search of it.
    pub fn note_log_position(&self, hub: Member, position: Lsn) {
        self.state.lock().note_reached(hub, position);
    }

    fn serve(self: &Arc<Self>) {
        let weak = Arc::downgrade(self);
        self.membership.mesh().serve_together(Channel::Forward, move |from, messages| {
            weak.upgrade().inspect(|forwarder| forwarder.receive(from, messages));
        });
    }

    fn receive(&self, from: Member, messages: Messages) {
        let (now, mut requests) = (self.runtime.now(), Vec::new());
        let (mut replies, mut reached) = (Vec::new(), Lsn::default());
        for message in messages {
            match codec::decode_prefix(message).expect("a member sends only these") {
                (Header::Reply { number, durable, clock, is_blocked }, answers) => {
                    self.observe(clock);
                    reached = reached.max(durable);
                    let answers = Answers(SmallVec::from_slice(answers));
                    replies.push((number, outcome_of(answers, is_blocked)));
                }
                (Header::Request { number, kind, terms, weight, clock }, request) => {
                    self.observe(clock);
                    let timing = (now, self.profiler.time_forwarded(weight));
                    let request = Forwarded::new((from, number), (kind, terms), request, timing);
                    requests.push((request, terms));
                }
            }
        }
        if !requests.is_empty() {
            self.queue(requests, now);
        }
        if !replies.is_empty() {
            self.receive_replies(from, reached, replies, now);
        }
    }

    fn observe(&self, clock: Reading) {
        if !self.runtime.planted(Bug("ForwardWithoutClock")) {
            self.pages.clock().observe(clock);
        }
    }

    fn queue(&self, requests: impl IntoIterator<Item = (Forwarded, Terms)>, now: Instant) {
        let length = self.inbox.push(requests);
        if length > SHORT_QUEUE {
            let pressure = if length > BACKLOG { Pressure::Overload } else { Pressure::Delay };
            self.pressure.note(pressure, now);
        }
    }

    fn send_answers(
        &self,
        RequestId { origin, number, .. }: RequestId,
        answers: Answers,
        is_blocked: bool,
    ) {
        if origin == self.membership.me() {
            let entry = self.state.lock().unanswered.remove(&number);
            drop(entry.map(|entry| entry.outcome.send(outcome_of(answers, is_blocked))));
        // An evicted hub could only say "unknown". Its log will say more.
        } else if !self.membership.is_evicted() {
            let (durable, clock) = (self.pages.durable_position(), self.pages.clock().reading());
            self.membership.mesh().send(origin, Channel::Forward, |buffer| {
                codec::encode_into(&Header::Reply { number, durable, clock, is_blocked }, buffer);
                buffer.extend_from_slice(&answers.0);
            });
        }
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
            let has_died = !view.contains(entry.hub) && entry.hub != self.membership.me();
            if has_died && !std::mem::replace(&mut entry.being_looked_up, true) {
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
        let orphans: HashMap<u64, Unanswered> =
            state.unanswered.extract_if(|_, entry| entry.hub == hub).collect();
        drop(state);
        let Some(notes) = notes else {
            return self.runtime.probe("forward: the dead hub's log could not tell");
        };
        self.membership.reach_for(hub, Stage::OutcomesKnown);
        let (mut committed, mut found) =
            (HashSet::default(), HashMap::<u64, (usize, Answers)>::default());
        for note in notes.found {
            let (Note { origin, request: number, call, earlier }, answer) =
                codec::decode_prefix(&note).expect("every note is an id and its answers");
            let is_overlooked = self.runtime.planted(Bug("OverlookDeadHubsCommits"))
                || (!earlier.is_empty() && self.runtime.planted(Bug("RefusedCallsAreSentAgain")));
            if origin != self.membership.me() || is_overlooked {
                continue;
            }
            assert!(
                committed.insert((number, call)),
                "invariant 1: a request commits at most once"
            );
            if !orphans.contains_key(&number) {
                continue;
            }
            let (count, answers) = found.entry(number).or_default();
            // Otherwise an earlier note has been overwritten.
            if *count + earlier.len() == call as usize {
                self.runtime.probe("forward: a commit was found in the dead hub's log");
                if !earlier.is_empty() {
                    self.runtime.probe("forward: a note held the answers of earlier calls");
                }
                earlier.into_iter().chain([answer]).for_each(|answer| answers.push(answer));
                *count = call as usize + 1;
            }
        }
        for (number, Unanswered { logged_after, fatal_call, outcome, .. }) in orphans {
            let failure = if logged_after < notes.whole_from {
                self.runtime.probe("forward: the dead hub's log could not tell");
                Error::Unknown
            } else {
                Error::Conflict
            };
            let answers = found.remove(&number).map(|it| it.1);
            if answers.is_none() && failure == Error::Conflict {
                self.runtime.probe("forward: the dead hub's log showed no effect");
            }
            let _ = outcome.send(Outcome {
                answers: answers.unwrap_or_default(),
                failure: Some(failure),
                fatal_call,
            });
        }
    }
}

fn outcome_of(answers: Answers, is_blocked: bool) -> Outcome {
    Outcome { answers, failure: is_blocked.then_some(Error::Unavailable), fatal_call: None }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Header);
    }
}
