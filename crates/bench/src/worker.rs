//! One thread's connections, and the clock that releases requests to them.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use conclave_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::Form;
use crate::client::{Connection, Failure, Row};
use crate::desk::{Answer, Desk, Request};
use crate::hosts::Hosts;
use crate::statements::{Dialect, ReadCheck};
use crate::target::Dialer;
use crate::workload::{OPENING_BALANCE, Serial, Transfer};

/// Arrivals are released at each tick of the timer, which is a millisecond. The wait until then
/// counts as latency.
const TICK: Duration = Duration::from_micros(1);

const RECONNECT_DELAY: Duration = Duration::from_millis(50);

/// How long a login may take. Thousands may be queued at once.
const LOGIN_LIMIT: Duration = Duration::from_secs(30);

pub(crate) struct Worker {
    runtime: Runtime,
    dialer: Arc<Dialer>,
    dialect: Dialect,
    /// The most requests in flight on one connection.
    depth: usize,
    hosts: Hosts,
    pub desk: Mutex<Desk>,
    /// In an open loop, a permit for each queued job. Connections with room get them in turn.
    jobs: Option<Semaphore>,
    /// How many jobs a connection takes at once, so that a tick's arrivals are spread over all.
    portion: AtomicUsize,
}

/// One of a worker's connections.
#[derive(Clone, Copy)]
pub(crate) struct ClientSlot {
    pub index: usize,
    /// The instance that it uses whenever it can.
    pub home: usize,
}

/// Logs in and prepares the statements.
pub(crate) async fn open(
    runtime: &Runtime,
    dialer: &Dialer,
    host: usize,
    dialect: &Dialect,
) -> Result<Connection, Failure> {
    let opening = async {
        let mut connection = dialer.connect(runtime, host).await?;
        connection.prepare_for(dialect).await?;
        Ok(connection)
    };
    runtime.timeout(LOGIN_LIMIT, opening).await.map_err(std::io::Error::from)?
}

impl Worker {
    pub fn new(
        runtime: Runtime,
        dialer: Arc<Dialer>,
        dialect: Dialect,
        depth: usize,
        hosts: Hosts,
        desk: Desk,
    ) -> Self {
        let jobs = desk.is_open_loop().then(|| Semaphore::new(0));
        let (desk, portion) = (Mutex::new(desk), AtomicUsize::new(1));
        Self { runtime, dialer, dialect, depth, hosts, desk, jobs, portion }
    }

    pub async fn release_arrivals(self: Arc<Self>, connections: usize) {
        let Some(jobs) = &self.jobs else { return };
        loop {
            let arrivals = self.desk.lock().admit(self.runtime.now());
            let queued = jobs.available_permits() + arrivals;
            self.portion.store(queued.div_ceil(connections).max(1), Relaxed);
            jobs.add_permits(arrivals);
            self.runtime.sleep(TICK).await;
        }
    }

    /// Sends requests for ever, over `first` and then over whatever replaces it.
    pub async fn drive(self: Arc<Self>, client_slot: ClientSlot, mut first: Option<Connection>) {
        for turn in client_slot.index.. {
            let host = if first.is_some() {
                client_slot.home
            } else {
                self.hosts.choose(client_slot.home, turn)
            };
            let connection = first.take();
            let serving = async {
                let opening = open(&self.runtime, &self.dialer, host, &self.dialect);
                let connection = match connection {
                    Some(connection) => connection,
                    None => Box::pin(opening).await.ok()?,
                };
                self.serve(client_slot, host, connection).await
            };
            let is_going_home = tokio::select! {
                biased;
                left = serving => left.is_some(),
                () = self.hosts.falls_silent(host) => false,
            };
            let unanswered = self.desk.lock().in_flight(client_slot.index).len();
            (0..unanswered).for_each(|_| _ = self.end_now(client_slot, host, Answer::Unknown));
            if !is_going_home {
                self.hosts.suspect(host);
                self.runtime.sleep(RECONNECT_DELAY).await;
            }
        }
    }

    /// Returns `Some` when the client slot's own instance is back, and `None` when `host` fails.
    async fn serve(
        &self,
        client_slot: ClientSlot,
        host: usize,
        mut connection: Connection,
    ) -> Option<()> {
        let (mut in_flight, mut check) = (0, ReadCheck::default());
        // In a closed loop: whether the run is ending.
        let mut is_dry = false;
        loop {
            let is_leaving = host != client_slot.home && self.hosts.is_serving(client_slot.home);
            if is_leaving && in_flight == 0 {
                return Some(());
            }
            let room = if is_leaving { 0 } else { self.depth - in_flight };
            tokio::select! {
                biased;
                count = self.wait_for_jobs(room, is_dry), if room > 0 => {
                    let (queued, interactive) = self.queue(client_slot, host, count, &mut connection);
                    in_flight += queued;
                    is_dry = queued < count && interactive.is_none();
                    if let Some(transfer) = interactive {
                        Box::pin(self.converse(client_slot, host, &transfer, &mut connection)).await?;
                    }
                }
                received = connection.exchange(), if in_flight > 0 => {
                    // Why the server has hung up may have come earlier, behind the last answer.
                    in_flight -= self.take_answers(client_slot, host, &mut connection, &mut check)?;
                    received.ok()?;
                    is_dry = false;
                }
            }
        }
    }

    /// How many requests to send now. Dropping it loses nothing.
    async fn wait_for_jobs(&self, room: usize, is_dry: bool) -> usize {
        let Some(jobs) = &self.jobs else {
            if is_dry {
                // Another connection may yet leave a request to resend.
                self.runtime.sleep(RECONNECT_DELAY).await;
            }
            return room;
        };
        if self.depth > 1 && jobs.available_permits() > 0 {
            // The connections that were woken with this one take their portions first.
            self.runtime.yield_now().await;
        }
        jobs.acquire().await.expect("the semaphore is never closed").forget();
        1 + jobs.forget_permits(self.portion.load(Relaxed).min(room) - 1)
    }

    /// Queues up to `count` requests, and returns how many. An interactive transfer cannot be
    /// queued, and is returned.
    fn queue(
        &self,
        client_slot: ClientSlot,
        host: usize,
        count: usize,
        connection: &mut Connection,
    ) -> (usize, Option<Transfer>) {
        let (mut desk, now, dialect) = (self.desk.lock(), self.runtime.now(), &self.dialect);
        for queued in 0..count {
            match desk.begin(client_slot.index, host, now) {
                Some(Request::Read(read)) => connection.queue_read(&dialect.workload, read),
                Some(Request::Batch { first, count, connection: sender }) => {
                    let sequences = (first.sequence..).take(count);
                    let transfer = |sequence| {
                        dialect.workload.transfer_through(Serial { sequence, ..first }, sender)
                    };
                    connection.queue_transfers(dialect, sequences.map(transfer));
                }
                Some(
                    Request::Transfer(transfer, _)
                    | Request::Overdraft(transfer)
                    | Request::Duplicate(transfer),
                ) => match dialect.form {
                    Form::Interactive => return (queued, Some(transfer)),
                    _ => connection.queue_transfers(dialect, [transfer]),
                },
                None => return (queued, None),
            }
        }
        (count, None)
    }

    /// Returns how many whole answers had been received, or `None` if `host` has failed.
    fn take_answers(
        &self,
        client_slot: ClientSlot,
        host: usize,
        connection: &mut Connection,
        check: &mut ReadCheck,
    ) -> Option<usize> {
        let (mut desk, now, mut taken) = (self.desk.lock(), self.runtime.now(), 0);
        loop {
            let read = match desk.in_flight(client_slot.index).next() {
                Some(Request::Read(read)) => Some(*read),
                Some(_) => None,
                None => return Some(taken),
            };
            let on_row = |row: Row| read.into_iter().for_each(|read| check.see(read, row));
            let Some(outcome) = connection.take_reply(on_row) else { return Some(taken) };
            let could_be_right =
                read.is_none_or(|it| std::mem::take(check).could_be_right(it, &self.dialect));
            let answer = match outcome {
                Ok(()) if could_be_right => Answer::Done,
                Ok(()) => Answer::Impossible,
                Err(failure) => failure.into(),
            };
            self.end(&mut desk, client_slot, host, answer, now)?;
            taken += 1;
        }
    }

    /// `None` if `host` has failed.
    async fn converse(
        &self,
        client_slot: ClientSlot,
        host: usize,
        transfer: &Transfer,
        connection: &mut Connection,
    ) -> Option<()> {
        let ledger = self.dialect.workload.ledger_of_account(transfer.payer);
        let outcome = connection.settle_interactively(ledger, transfer).await;
        self.end_now(client_slot, host, outcome.map_or_else(Answer::from, |()| Answer::Done))?;
        connection.roll_back().await.ok()
    }

    fn end_now(&self, client_slot: ClientSlot, host: usize, answer: Answer) -> Option<()> {
        self.end(&mut self.desk.lock(), client_slot, host, answer, self.runtime.now())
    }

    /// `None` if the answer shows that `host` has failed.
    fn end(
        &self,
        desk: &mut Desk,
        client_slot: ClientSlot,
        host: usize,
        answer: Answer,
        now: Instant,
    ) -> Option<()> {
        let has_failed = matches!(answer, Answer::Unavailable | Answer::Unknown);
        let is_queued = desk.end(client_slot.index, host, answer, now);
        if let Some(jobs) = self.jobs.as_ref().filter(|_| is_queued) {
            jobs.add_permits(1);
        }
        (!has_failed).then_some(())
    }

    /// Keeps one report running, on each instance in turn, and checks its answer.
    pub async fn report(self: Arc<Self>) {
        let workload = self.dialect.workload;
        let accounts = workload.accounts / workload.ledgers().len() as u32;
        let expected = (i128::from(accounts) * i128::from(OPENING_BALANCE)).to_string();
        for turn in 0.. {
            let host = self.hosts.choose(turn % self.dialer.target.hosts.len(), turn);
            let outcome = tokio::select! {
                biased;
                outcome = self.report_for_a_while(host, &expected) => outcome,
                () = self.hosts.falls_silent(host) => Err(Failure::garbled("the instance is silent")),
            };
            if let Err(failure) = outcome {
                if let Answer::Error(failure) = failure.into() {
                    self.desk.lock().tally.problem(format!("a report failed: {failure}"));
                }
                self.runtime.sleep(RECONNECT_DELAY).await;
            }
        }
    }

    async fn report_for_a_while(&self, host: usize, expected: &str) -> Result<(), Failure> {
        let until = self.runtime.now() + Duration::from_secs(1);
        let mut connection = self.dialer.connect(&self.runtime, host).await?;
        let ledgers = self.dialect.workload.ledgers().into_iter().cycle();
        for ledger in ledgers.skip(host).take_while(|_| self.runtime.now() < until) {
            let mut sum = String::new();
            let sql = &format!("SELECT sum(balance) FROM accounts{ledger}");
            connection
                .run(sql, |row| sum = row.columns().map(String::from_utf8_lossy).collect())
                .await?;
            let tally = &mut self.desk.lock().tally;
            tally.counts.reports += 1;
            if sum != expected {
                tally.problem(format!("a report found {sum} cents instead of {expected}"));
            }
        }
        Ok(())
    }
}
