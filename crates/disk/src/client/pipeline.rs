//! Requests that wait for their answers, across any number of connections.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::{Instant, Runtime, Watched};
use conclave_transport::{Connection, FrameReader, Outbox};
use serde::Serialize;
use tokio::sync::{Notify, oneshot};

use crate::protocol::{self, Reply, RequestId};
use crate::{Error, Settings};

type Outcome = Result<Bytes, Error>;

/// The answer to a request that is already on its way. Dropping this does not stop the request.
#[must_use = "the request may fail"]
pub struct Pending<T> {
    receiver: oneshot::Receiver<Outcome>,
    decode: fn(Bytes) -> Result<T, Error>,
}

impl<T> Pending<T> {
    pub(super) fn failed(error: Error) -> Self {
        let (sender, receiver) = oneshot::channel();
        let _ = sender.send(Err(error));
        Self { receiver, decode: |_| unreachable!("a failure is not decoded") }
    }
}

impl<T> Future for Pending<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let outcome = Pin::new(&mut self.receiver).poll(context);
        outcome.map(|outcome| outcome.unwrap_or(Err(Error::ClientClosed)).and_then(self.decode))
    }
}

#[derive(Clone)]
pub(super) struct Pipeline<Request> {
    runtime: Runtime,
    state: Watched<State<Request>>,
    backlog_requests: usize,
    backlog_bytes: usize,
    withdrawal: Arc<Notify>,
}

struct State<Request> {
    next_id: RequestId,
    waiting: BTreeMap<RequestId, Waiting<Request>>,
    waiting_bytes: usize,
    /// Those that the next connection does not send again.
    withdrawn: BTreeSet<RequestId>,
    /// The current connection's, if there is one.
    outbox: Option<Outbox>,
    /// The later of the disk's last sign of life and the last time that nothing was waiting.
    heard: Instant,
    ended: Option<Error>,
}

struct Waiting<Request> {
    request: Request,
    payload: Bytes,
    reply: oneshot::Sender<Outcome>,
    since: Instant,
}

impl<Request: Serialize> State<Request> {
    fn enqueue(&mut self, waiting: Waiting<Request>, since: impl FnOnce() -> Instant) {
        if self.waiting.is_empty() {
            self.heard = since();
        }
        let id = self.next_id;
        self.next_id = id.next();
        if let Some(outbox) = &self.outbox {
            protocol::send(outbox, &(id, &waiting.request), &waiting.payload);
        }
        self.waiting_bytes += waiting.payload.len();
        self.waiting.insert(id, waiting);
    }
}

impl<Request: Serialize> Pipeline<Request> {
    pub fn new(runtime: &Runtime, settings: &Settings) -> Self {
        let state = State {
            next_id: RequestId::default(),
            waiting: BTreeMap::new(),
            waiting_bytes: 0,
            withdrawn: BTreeSet::new(),
            outbox: None,
            heard: runtime.now(),
            ended: None,
        };
        Self {
            runtime: runtime.clone(),
            state: Watched::new(state),
            backlog_requests: settings.backlog_requests,
            backlog_bytes: settings.backlog_bytes,
            withdrawal: Arc::default(),
        }
    }

    pub fn submit<T>(
        &self,
        request: Request,
        payload: Bytes,
        decode: fn(Bytes) -> Result<T, Error>,
    ) -> Pending<T> {
        self.state.update(|state| {
            if let Some(error) = &state.ended {
                return Pending::failed(error.clone());
            }
            if state.waiting.len() >= self.backlog_requests
                || state.waiting_bytes >= self.backlog_bytes
            {
                return Pending::failed(Error::Overloaded);
            }
            let (reply, receiver) = oneshot::channel();
            let since = self.runtime.now();
            state.enqueue(Waiting { request, payload, reply, since }, || since);
            Pending { receiver, decode }
        })
    }

    /// Sends every waiting request, and all later ones, over `connection` until it fails or
    /// `given_up` ends.
    pub async fn run(&self, connection: Connection, given_up: impl Future<Output = ()>) -> Error {
        let outbox = Outbox::default();
        self.state.update(|state| {
            for id in mem::take(&mut state.withdrawn) {
                state.waiting_bytes -= state.waiting.remove(&id).map_or(0, |it| it.payload.len());
            }
            for (id, waiting) in &state.waiting {
                protocol::send(&outbox, &(id, &waiting.request), &waiting.payload);
            }
            state.outbox = Some(outbox.clone());
        });
        let error = tokio::select! {
            biased;
            sent = outbox.run(connection.writer) => sent.err().map_or(Error::ClientClosed, Error::from),
            Err(error) = self.receive(connection.reader) => error,
            () = given_up => Error::Silent,
        };
        self.state.update(|state| state.outbox = None);
        error
    }

    async fn receive(&self, mut reader: FrameReader) -> Result<(), Error> {
        loop {
            let frame = reader.next().await?;
            let (reply, payload) =
                protocol::split(frame).map_err(conclave_transport::Error::from)?;
            let (id, outcome) = match reply {
                Reply::Done(id) => (Some(id), Ok(payload)),
                Reply::Failed(id, error) => (Some(id), Err(error)),
                Reply::Working => (None, Ok(payload)),
            };
            let now = self.runtime.now();
            let answered = self.state.update(|state| {
                state.heard = now;
                let waiting = state.waiting.remove(&id?)?;
                state.waiting_bytes -= waiting.payload.len();
                Some(waiting)
            });
            if let Some(waiting) = answered {
                let _ = waiting.reply.send(outcome);
            }
        }
    }

    pub fn is_connected(&self) -> bool {
        self.state.read(|state| state.outbox.is_some())
    }

    /// Has `other` see to the waiting requests that are `chosen`. They have been silent there for as
    /// long as here, unless it has heard of requests of its own.
    pub fn pass_on(&self, other: &Self, chosen: impl Fn(&Request) -> bool) {
        let (passed, heard) = self.state.update(|state| {
            let (passed, kept): (BTreeMap<_, _>, _) =
                mem::take(&mut state.waiting).into_iter().partition(|(_, it)| chosen(&it.request));
            state.waiting = kept;
            state.waiting_bytes -= passed.values().map(|it| it.payload.len()).sum::<usize>();
            (passed, state.heard)
        });
        other.state.update(|state| {
            for waiting in passed.into_values() {
                match &state.ended {
                    Some(error) => drop(waiting.reply.send(Err(error.clone()))),
                    None => state.enqueue(waiting, || heard),
                }
            }
        });
    }

    /// Returns once the requests whose futures have been dropped are answered, or a new connection has done without them.
    pub async fn withdraw_abandoned(&self) {
        let ids = self.state.update(|state| {
            state.withdrawn.retain(|id| state.waiting.contains_key(id));
            let abandoned = state.waiting.iter().filter(|(_, it)| it.reply.is_closed());
            state.withdrawn.extend(abandoned.map(|(id, _)| *id));
            state.withdrawn.clone()
        });
        self.withdrawal.notify_one();
        let is_over = |state: &State<Request>| !ids.iter().any(|it| state.waiting.contains_key(it));
        self.state.wait_for(|state| is_over(state).then_some(())).await;
    }

    pub async fn withdrawal_begins(&self) {
        self.withdrawal.notified().await;
    }

    pub async fn withdrawals_end(&self) {
        let is_over =
            |it: &State<Request>| !it.withdrawn.iter().any(|id| it.waiting.contains_key(id));
        self.state.wait_for(|state| is_over(state).then_some(())).await;
    }

    /// Waits until requests have waited for `patience` with no sign of life.
    pub async fn silence(&self, patience: Duration) {
        let mut silent = Duration::ZERO;
        while silent < patience {
            self.runtime.sleep(patience - silent).await;
            self.wanted().await;
            silent = self.silent_for();
        }
    }

    /// Waits for the next sign of life.
    pub async fn stirs(&self) {
        let before = self.state.read(|state| state.heard);
        self.state.wait_for(|state| (state.heard != before).then_some(())).await;
    }

    /// For how long requests have been waiting with no sign of life.
    pub fn silent_for(&self) -> Duration {
        let heard = self.state.read(|state| (!state.waiting.is_empty()).then_some(state.heard));
        heard.map_or(Duration::ZERO, |heard| self.runtime.now() - heard)
    }

    pub fn longest_wait(&self) -> Duration {
        let since = self.state.read(|state| Some(state.waiting.first_key_value()?.1.since));
        since.map_or(Duration::ZERO, |since| self.runtime.now() - since)
    }

    pub fn waiting(&self) -> usize {
        self.state.read(|state| state.waiting.len())
    }

    /// Waits until some request is waiting.
    pub async fn wanted(&self) {
        self.state.wait_for(|state| (!state.waiting.is_empty()).then_some(())).await;
    }

    /// Waits until there is a connection, or can be none any more.
    pub async fn connected(&self) -> Result<(), Error> {
        let settled = |state: &State<Request>| match &state.ended {
            Some(error) => Some(Err(error.clone())),
            None => state.outbox.as_ref().map(|_| Ok(())),
        };
        self.state.wait_for(settled).await
    }

    /// The id that the next request will get.
    pub fn next_id(&self) -> RequestId {
        self.state.read(|state| state.next_id)
    }

    /// Waits until every request before `id` has ended.
    pub async fn passed(&self, id: RequestId) {
        let passed = |state: &State<Request>| state.waiting.range(..id).next().is_none();
        self.state.wait_for(|state| passed(state).then_some(())).await;
    }

    /// Fails the requests that are waiting. Later ones may succeed.
    pub fn fail_waiting(&self, error: &Error) {
        let failed = self.state.update(|state| {
            state.waiting_bytes = 0;
            mem::take(&mut state.waiting)
        });
        for waiting in failed.into_values() {
            let _ = waiting.reply.send(Err(error.clone()));
        }
    }

    /// Fails the requests that are waiting and all later ones. The first reason given stands.
    pub fn end(&self, error: Error) {
        let error = self.state.update(|state| {
            state.outbox.take().inspect(Outbox::close);
            state.ended.get_or_insert(error).clone()
        });
        self.fail_waiting(&error);
    }

    pub fn ended(&self) -> Option<Error> {
        self.state.read(|state| state.ended.clone())
    }
}

/// Held by the task that serves a pipeline, so that no request is left waiting if it is cancelled.
pub(super) struct EndOnDrop<Request: Serialize>(pub Pipeline<Request>);

impl<Request: Serialize> Drop for EndOnDrop<Request> {
    fn drop(&mut self) {
        self.0.end(Error::ClientClosed);
    }
}
