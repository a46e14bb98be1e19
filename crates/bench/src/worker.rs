//! One thread's connections, and the clock that releases requests to them.

use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::Runtime;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::client::{Connection, Failure};
use crate::desk::{Answer, Desk, Request};
use crate::hosts::Hosts;
use crate::target::Dialer;
use crate::workload::OPENING_BALANCE;
use crate::{Form, Options};

/// Arrivals are released at each tick of the timer, which is a millisecond. The wait until then
/// counts as latency.
const TICK: Duration = Duration::from_micros(1);

const RECONNECT_DELAY: Duration = Duration::from_millis(50);

/// How long a login may take. Thousands may be queued at once.
const LOGIN_LIMIT: Duration = Duration::from_secs(30);

pub(crate) struct Worker {
    runtime: Runtime,
    dialer: Arc<Dialer>,
    form: Form,
    full_mix: bool,
    hosts: Hosts,
    pub desk: Mutex<Desk>,
    /// In an open loop, a permit for each queued job. Idle connections get them in turn.
    jobs: Option<Semaphore>,
}

/// One of a worker's connections.
#[derive(Clone, Copy)]
pub(crate) struct Seat {
    pub index: usize,
    /// The instance that it uses whenever it can.
    pub home: usize,
}

/// Logs in and prepares the statements.
pub(crate) async fn open(
    runtime: &Runtime,
    dialer: &Dialer,
    host: usize,
    form: Form,
    full_mix: bool,
) -> Result<Connection, Failure> {
    let opening = async {
        let mut connection = dialer.connect(runtime, host).await?;
        connection.prepare_for(form, full_mix).await?;
        Ok(connection)
    };
    runtime.timeout(LOGIN_LIMIT, opening).await.map_err(std::io::Error::from)?
}

impl Worker {
    pub fn new(
        runtime: Runtime,
        dialer: Arc<Dialer>,
        options: &Options,
        hosts: Hosts,
        desk: Desk,
    ) -> Self {
        let jobs = desk.is_open_loop().then(|| Semaphore::new(0));
        let Options { form, full_mix, .. } = *options;
        Self { runtime, dialer, form, full_mix, hosts, desk: Mutex::new(desk), jobs }
    }

    pub async fn release_arrivals(self: Arc<Self>) {
        let Some(jobs) = &self.jobs else { return };
        loop {
            let arrivals = self.desk.lock().admit(self.runtime.now());
            jobs.add_permits(arrivals);
            self.runtime.sleep(TICK).await;
        }
    }

    /// Sends requests for ever, over `first` and then over whatever replaces it.
    pub async fn drive(self: Arc<Self>, seat: Seat, mut first: Option<Connection>) {
        for turn in seat.index.. {
            let host = if first.is_some() { seat.home } else { self.hosts.choose(seat.home, turn) };
            let connection = first.take();
            let serving = async {
                let opening = open(&self.runtime, &self.dialer, host, self.form, self.full_mix);
                let connection = match connection {
                    Some(connection) => connection,
                    None => Box::pin(opening).await.ok()?,
                };
                self.serve(seat, host, connection).await
            };
            let is_going_home = tokio::select! {
                biased;
                left = serving => left.is_some(),
                () = self.hosts.falls_silent(host) => false,
            };
            self.end(seat, host, Answer::Unknown);
            if !is_going_home {
                self.hosts.suspect(host);
                self.runtime.sleep(RECONNECT_DELAY).await;
            }
        }
    }

    /// Returns `Some` when the seat's own instance is back, and `None` when `host` fails.
    async fn serve(&self, seat: Seat, host: usize, mut connection: Connection) -> Option<()> {
        while host == seat.home || !self.hosts.is_serving(seat.home) {
            if let Some(jobs) = &self.jobs {
                jobs.acquire().await.expect("the semaphore is never closed").forget();
            }
            let request = self.desk.lock().begin(seat.index, host, self.runtime.now());
            let outcome = match request {
                Some(Request::Read(read)) => connection.read(read).await,
                Some(
                    Request::Transfer(transfer, _)
                    | Request::Overdraft(transfer)
                    | Request::Duplicate(transfer),
                ) => connection.settle(self.form, &transfer).await.map(|()| true),
                // The run is ending, but another connection may yet leave a request to resend.
                None => {
                    self.runtime.sleep(RECONNECT_DELAY).await;
                    continue;
                }
            };
            let answer = match outcome {
                Ok(true) => Answer::Done,
                Ok(false) => Answer::Impossible,
                Err(failure) => failure.into(),
            };
            let has_failed = matches!(answer, Answer::Unavailable | Answer::Unknown);
            self.end(seat, host, answer);
            if has_failed {
                return None;
            }
            connection.roll_back().await.ok()?;
        }
        Some(())
    }

    fn end(&self, seat: Seat, host: usize, answer: Answer) {
        let is_queued = self.desk.lock().end(seat.index, host, answer, self.runtime.now());
        if let Some(jobs) = self.jobs.as_ref().filter(|_| is_queued) {
            jobs.add_permits(1);
        }
    }

    /// Keeps one report running, on each instance in turn, and checks its answer.
    pub async fn report(self: Arc<Self>, accounts: u32) {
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
        while self.runtime.now() < until {
            let mut sum = String::new();
            let sql = "SELECT sum(balance) FROM accounts";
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
