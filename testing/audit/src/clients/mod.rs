//! The clients, which work for as long as a run lasts and write down all that they see.
//!
//! Each keeps to one instance through thick and thin. A client that failed over would be absent
//! just when a woken or cut-off instance had the chance to give it a wrong answer.

mod books;
mod files;
mod gateways;
mod history;
mod holders;
mod lists;
mod locks;
mod loiterers;
mod office;
mod outcomes;
mod past;
mod rivals;
mod tables;
mod trades;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use conclave_bench::{Dialer, Failure, Target};
use conclave_instance::Deployment;
use conclave_runtime::Runtime;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use rand::random_range;

pub use self::books::ACCOUNTS;
pub use self::trades::{SECRET, TAKE_REGISTERS};
use crate::deeds::{CLERKS, Ticket};
use crate::errands::Trade;
use crate::patience::{Patience, Pauses};
use crate::record::{Exchange, Form, Moment, Outcome, Record, Shape, Transfer, Work};
use crate::session::{Request, Rows, Session};
use crate::{Claim, Findings, alongside};

const THREADS: usize = 4;

/// Of the schema, and of files, in one run.
const CHANGES_MIN: usize = 3;

/// Between two attempts at an instance that is not serving.
const RETRY_PERIOD: Duration = Duration::from_millis(20);

/// For setting up and reading back, on a cluster that may still be recovering.
const CHORE_PATIENCE: Duration = Duration::from_secs(180);

#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// On each instance, for lists, and as many again for transfers.
    pub clients: u32,
    /// The average time that one of those leaves between two transactions.
    pub thinking: Duration,
    /// When a client gives up on an answer. Large work has four times as long.
    pub patience: Duration,
    /// Each change recalls the catalog from all instances, so all work then needs every one of them.
    pub changes_schema: bool,
    /// Adds large jobs, triggers and advisory locks, and payments that wait before they commit.
    pub back_office: bool,
    /// Adds clients that ask `pg_xact_status`. The cluster must be finalized, and stay the primary.
    pub asks_outcomes: bool,
    /// Most payments stay within one of several ranges of accounts and banks.
    pub has_tenants: bool,
    /// So many payments are in the ledger at the start.
    pub history: u64,
    /// Other applications that run beside the ledger.
    pub trades: &'static [Trade],
    /// Also judges the claims that a busy machine can break by itself: bounds on waits, and that
    /// nobody is refused or evicted without a fault.
    pub is_strict: bool,
}

impl Default for Load {
    fn default() -> Self {
        // No fault counts for this long, so only a request that hangs outlasts it.
        Self {
            clients: 8,
            thinking: Duration::from_millis(5),
            patience: Duration::from_secs(45),
            changes_schema: true,
            back_office: false,
            asks_outcomes: false,
            has_tenants: false,
            history: 0,
            trades: &[],
            is_strict: false,
        }
    }
}

/// What all the clients of one run share.
pub struct Crowd {
    dialer: Arc<Dialer>,
    /// Without it there is only SQL, and files are left alone.
    deployment: Option<Deployment>,
    pub load: Load,
    pub pauses: Pauses,
    /// It is odd from just before the cluster is demoted until it is the primary again.
    pub role_changes: AtomicU32,
    /// It is odd from the start of a fault that may lose a slot until the start of one that must not.
    pub slot_hazards: AtomicU32,
    /// Whether the pipelines of a rush mix tenants, and so homes. They are far slower then.
    pub do_rushes_mix: AtomicBool,
    origin: Instant,
    record: Mutex<Record>,
    is_stopping: AtomicBool,
    is_rushing: AtomicBool,
    next_client: AtomicU32,
    /// Transfers acknowledged by each instance.
    settled: Vec<AtomicU64>,
    /// All of those, oldest first.
    paid: Mutex<Vec<Transfer>>,
    /// The last that a trade or a rival has taken.
    tickets: AtomicI64,
    /// The instance on which each trade is changing the schema just now.
    migrators: Mutex<BTreeMap<Trade, u16>>,
    lists: lists::Shared,
    office: office::Shared,
}

impl Crowd {
    /// Makes the tables, replacing those of an earlier run.
    pub fn prepare(
        target: Target,
        deployment: Option<Deployment>,
        load: Load,
    ) -> Result<Arc<Self>> {
        let crowd = Self::new(target, deployment, load)?;
        crowd.as_client(1, tables::create)?;
        Ok(crowd)
    }

    fn new(target: Target, deployment: Option<Deployment>, load: Load) -> Result<Arc<Self>> {
        let instances = target.hosts.len() as u16;
        Ok(Arc::new(Self {
            dialer: Arc::new(Dialer::new(target)?),
            deployment,
            load,
            pauses: Pauses::default(),
            role_changes: AtomicU32::new(0),
            slot_hazards: AtomicU32::new(0),
            do_rushes_mix: AtomicBool::new(false),
            origin: Instant::now(),
            record: Mutex::default(),
            is_stopping: AtomicBool::new(false),
            is_rushing: AtomicBool::new(false),
            next_client: AtomicU32::new(1),
            settled: (0..instances).map(|_| AtomicU64::new(0)).collect(),
            paid: Mutex::default(),
            tickets: AtomicI64::new(0),
            migrators: Mutex::default(),
            lists: lists::Shared::default(),
            office: office::Shared::default(),
        }))
    }

    /// Has the clients work while `meanwhile` runs, and until their last requests have ended.
    pub fn work<T>(self: &Arc<Self>, meanwhile: impl FnOnce() -> T) -> T {
        let clients = |stop: &AtomicBool| {
            let run = async |runtime: Runtime| {
                let roles = self.roles(&runtime).into_iter().map(|role| runtime.spawn_owned(role));
                let roles = Vec::from_iter(roles);
                while !stop.load(Ordering::Relaxed) {
                    runtime.sleep(RETRY_PERIOD).await;
                }
                self.is_stopping.store(true, Ordering::Relaxed);
                join_all(roles).await;
            };
            Runtime::run(THREADS, run).expect("an executor");
        };
        alongside(clients, meanwhile)
    }

    /// Gives up the record of the work, with the database as that left it.
    pub fn finish(self: &Arc<Self>) -> Record {
        let mut record = self.read_back(self);
        let changes = record.remains.as_ref().and_then(|it| it.lists.get(&lists::SCHEMA_LIST));
        if self.load.changes_schema && changes.map_or(0, Vec::len) < CHANGES_MIN {
            record.findings.note(Claim::Exercised, "the schema hardly changed");
        }
        let filed = record.filings.iter().filter(|filing| filing.outcome.is_ok()).count();
        if self.deployment.is_some() && filed < CHANGES_MIN {
            record.findings.note(Claim::Exercised, "files hardly changed");
        }
        record
    }

    /// Reads a copy of this crowd's database, which lies in another cluster.
    pub fn read_copy(&self, target: Target) -> Result<Record> {
        Ok(Self::new(target, None, self.load)?.read_back(self))
    }

    /// Reads all that `maker` made, through the first and the last instance.
    fn read_back(self: &Arc<Self>, maker: &Self) -> Record {
        let shapes = maker.shapes();
        let read =
            |instance| self.as_client(instance, async |it| tables::read_back(it, &shapes).await);
        match read(1).and_then(|first| Ok((read(self.instances())? == first, first))) {
            Ok((agree, remains)) => {
                if !agree {
                    self.object(Claim::Fresh, "two instances differ about the final state");
                }
                self.record.lock().remains = Some(remains);
            }
            Err(error) => self.object(Claim::Durable, format!("cannot read the data: {error:#}")),
        }
        std::mem::take(&mut self.record.lock())
    }

    /// Runs `sql` once, and leaves it out of the record.
    pub fn attempt(self: &Arc<Self>, instance: u16, sql: &str) -> (Outcome, Vec<Rows>) {
        let request = Request::script(sql);
        self.as_client(instance, async |client| client.attempt(&request, CHORE_PATIENCE).await)
    }

    /// Records one report that keeps its snapshot open for so long.
    pub fn report_slowly(self: &Arc<Self>, instance: u16, dwell: Duration) -> Outcome {
        let report =
            async |client: &mut _| books::report_once(client, Form::Interactive, Some(dwell)).await;
        self.as_client(instance, report)
    }

    /// Looks, through `instance`, for the payments of unknown outcome that `is_settled` picks.
    pub fn look_up_unknown(
        self: &Arc<Self>,
        instance: u16,
        is_settled: impl Fn(&Exchange) -> bool,
    ) {
        let doubt = |exchange: &Exchange| match (&exchange.outcome, &exchange.work) {
            (Outcome::Unknown, Work::Transfer(transfer)) if is_settled(exchange) => Some(*transfer),
            _ => None,
        };
        let doubts = Vec::from_iter(self.record.lock().exchanges.iter().filter_map(doubt));
        self.as_client(instance, async |client| books::look_up(client, doubts).await);
    }

    /// Keeps an account locked for some seconds, and is never silent for long. The schema is left
    /// alone meanwhile, since a change would send whoever waits on the hub back to their origin.
    pub fn hold_quiet_account(self: &Arc<Self>, instance: u16) {
        self.with_schema_at_rest(|| self.as_client(instance, books::hold_quiet_account));
    }

    /// The ledger's clients begin no change of schema while `meanwhile` runs.
    pub fn with_schema_at_rest(&self, meanwhile: impl FnOnce()) {
        self.lists.schema_rests.store(true, Ordering::Relaxed);
        meanwhile();
        self.lists.schema_rests.store(false, Ordering::Relaxed);
    }

    /// Pipelines are long, and follow each other at once, while `meanwhile` runs.
    pub fn in_a_rush<T>(&self, meanwhile: impl FnOnce() -> T) -> T {
        self.is_rushing.store(true, Ordering::Relaxed);
        scopeguard::defer!(self.is_rushing.store(false, Ordering::Relaxed));
        meanwhile()
    }

    pub fn migrator(&self, trade: Trade) -> Option<u16> {
        self.migrators.lock().get(&trade).copied()
    }

    /// Times how long the holder of a row, on `instance`, keeps out a client of `other`.
    pub fn hold_rows(self: &Arc<Self>, instance: u16, other: u16) {
        let trial = async |client: &mut _| holders::hold_in_every_way(client, other).await;
        if let Err(error) = self.as_client(instance, trial) {
            self.object(Claim::Earned, format!("the holder of a row: {error:#}"));
        }
    }

    /// Falls silent at every step at which a client can, and times how long that is borne.
    pub fn loiter(self: &Arc<Self>, instance: u16) {
        self.as_client(instance, async |client| loiterers::loiter_everywhere(client).await);
    }

    pub fn pay_from_quiet_account(self: &Arc<Self>, instance: u16) {
        self.as_client(instance, books::pay_from_quiet_account);
    }

    /// Has large jobs run on this instance, or on any.
    pub fn seat_manager(&self, instance: Option<u16>) {
        self.office.seat.store(instance.unwrap_or(0), Ordering::Relaxed);
    }

    pub fn jobs_done(&self) -> usize {
        self.office.jobs_done.load(Ordering::Relaxed)
    }

    pub fn now(&self) -> Moment {
        self.origin.elapsed()
    }

    pub fn settled_by(&self, instance: u16) -> u64 {
        self.settled[usize::from(instance - 1)].load(Ordering::Relaxed)
    }

    pub fn object(&self, claim: Claim, evidence: impl std::fmt::Display) {
        self.record.lock().findings.note(claim, evidence);
    }

    /// Those that were made since the record was given up.
    pub fn take_findings(&self) -> Findings {
        std::mem::take(&mut self.record.lock().findings)
    }

    fn instances(&self) -> u16 {
        self.settled.len() as u16
    }

    fn shapes(&self) -> Vec<Shape> {
        let all = || 1..=self.instances();
        let private = all().flat_map(|home| all().map(move |away| Shape::Private(home, away)));
        let triggered = self.load.back_office.then_some(Shape::Triggered);
        Shape::COMMON.into_iter().chain(private).chain(triggered).collect()
    }

    fn patience_with(&self, instance: u16, limit: Duration) -> Patience<'_> {
        Patience { limit, instance, pauses: &self.pauses }
    }

    fn is_working(&self) -> bool {
        !self.is_stopping.load(Ordering::Relaxed)
    }

    fn client(self: &Arc<Self>, runtime: &Runtime, instance: u16) -> Client {
        let id = self.next_client.fetch_add(1, Ordering::Relaxed);
        Client {
            crowd: self.clone(),
            runtime: runtime.clone(),
            dialer: self.dialer.clone(),
            id,
            instance,
            session: None,
            longest_wait: Duration::ZERO,
            arrivals: Vec::new(),
        }
    }

    fn as_client<T>(
        self: &Arc<Self>,
        instance: u16,
        work: impl AsyncFnOnce(&mut Client) -> T,
    ) -> T {
        let run = async |runtime| work(&mut self.client(&runtime, instance)).await;
        Runtime::run(1, run).expect("an executor")
    }

    fn roles(self: &Arc<Self>, runtime: &Runtime) -> Vec<BoxFuture<'static, ()>> {
        let mut roles = Vec::new();
        for home in 1..=self.instances() {
            let client = || self.client(runtime, home);
            for index in 0..self.load.clients {
                let is_hot = index % 2 == 0;
                roles.push(lists::transact(client(), &Shape::COMMON, is_hot).boxed());
                roles.push(books::settle(client(), is_hot).boxed());
            }
            for away in 1..=self.instances() {
                for shape in [Shape::Text, Shape::Private(home, away)] {
                    roles.push(lists::watch(client(), self.client(runtime, away), shape).boxed());
                }
            }
            roles.extend([client(), client()].map(|it| history::revisit(it).boxed()));
            roles.extend([client(), client()].map(|it| rivals::compete(it).boxed()));
            if self.load.asks_outcomes {
                roles.extend([client(), client()].map(|it| outcomes::inquire(it).boxed()));
            }
            roles.push(gateways::pay(client()).boxed());
            roles.push(gateways::pipeline(client()).boxed());
            roles.push(lists::shift_schema(client()).boxed());
            roles.push(books::report(client()).boxed());
            roles.push(tables::change_own_row(client()).boxed());
            roles.push(tables::knock(client()).boxed());
        }
        if self.load.back_office {
            roles.extend(self.office_roles(runtime));
        }
        roles.extend(trades::staff(self, runtime));
        let deployment = self.deployment.clone();
        roles.extend(deployment.map(|it| files::churn(self.clone(), runtime.clone(), it).boxed()));
        roles
    }

    fn office_roles(self: &Arc<Self>, runtime: &Runtime) -> Vec<BoxFuture<'static, ()>> {
        let at = |number: u16| self.client(runtime, (number - 1) % self.instances() + 1);
        let mut roles = vec![office::manage(at(1)).boxed()];
        roles.extend((1..=CLERKS).map(|clerk| office::assist(at(clerk as u16), clerk).boxed()));
        roles.extend((1..=6).map(|number| locks::keep_gate(at(number)).boxed()));
        for home in 1..=self.instances() {
            roles.extend(
                [false, true].map(|is_thorough| office::survey(at(home), is_thorough).boxed()),
            );
            roles.extend([home, home + 1].map(|id| locks::contend(at(id), home).boxed()));
            roles.push(lists::transact(at(home), &[Shape::Triggered], true).boxed());
            roles.push(books::dawdle(at(home)).boxed());
        }
        roles
    }
}

pub struct Client {
    crowd: Arc<Crowd>,
    runtime: Runtime,
    dialer: Arc<Dialer>,
    id: u32,
    instance: u16,
    session: Option<Session>,
    /// Of the round trips of the last attempt.
    longest_wait: Duration,
    /// When each of its results came.
    arrivals: Vec<Instant>,
}

impl Client {
    /// Sends `request`, and records it as what `describe` makes of its results.
    async fn ask(&mut self, request: &Request, describe: impl FnOnce(&[Rows]) -> Work) -> Outcome {
        let sent = self.crowd.now();
        let (outcome, work) = match self.log_in().await {
            Ok(()) => {
                let patience = self.crowd.load.patience * if request.is_long { 4 } else { 1 };
                let (outcome, results) = self.attempt(request, patience).await;
                (outcome, describe(&results))
            }
            Err(outcome) => (outcome, Work::Knock),
        };
        // A dead instance has nothing to say, fifty times a second.
        if !matches!((&work, &outcome), (Work::Knock, Outcome::Abandoned)) {
            self.note(request.form, sent, outcome.clone(), work);
        }
        if outcome.is_inconclusive() {
            self.runtime.sleep(RETRY_PERIOD).await;
        }
        outcome
    }

    fn next_ticket(&self) -> Ticket {
        self.crowd.tickets.fetch_add(1, Ordering::Relaxed) + 1
    }

    fn note(&self, form: Form, sent: Moment, outcome: Outcome, work: Work) {
        self.note_span(form, sent..self.crowd.now(), outcome, work);
    }

    fn note_span(&self, form: Form, span: Range<Moment>, outcome: Outcome, work: Work) {
        let (client, instance, longest_wait) = (self.id, self.instance, self.longest_wait);
        let Range { start: sent, end: answered } = span;
        let exchange =
            Exchange { client, instance, form, sent, answered, longest_wait, outcome, work };
        self.crowd.record.lock().exchanges.push(exchange);
    }

    /// For a request that can safely be repeated, and must succeed.
    async fn chore(&mut self, sql: String) -> Result<Vec<Rows>> {
        let (request, deadline) = (Request::script(sql), self.crowd.now() + CHORE_PATIENCE);
        loop {
            match self.attempt(&request, CHORE_PATIENCE).await {
                (Outcome::Committed, results) => return Ok(results),
                (outcome, _) if outcome.is_inconclusive() && self.crowd.now() < deadline => {
                    self.runtime.sleep(RETRY_PERIOD).await;
                }
                (outcome, _) => bail!("instance {} answered {outcome:?}", self.instance),
            }
        }
    }

    async fn attempt(&mut self, request: &Request, limit: Duration) -> (Outcome, Vec<Rows>) {
        if let Err(outcome) = self.log_in().await {
            return (outcome, Vec::new());
        }
        let session = self.session.as_mut().expect("it has logged in");
        let patience = self.crowd.patience_with(self.instance, limit);
        let answer = session.ask(&self.runtime, request, patience).await;
        self.longest_wait = session.longest_wait;
        self.arrivals = std::mem::take(&mut session.arrivals);
        self.session.take_if(|session| !session.is_usable());
        answer
    }

    async fn log_in(&mut self) -> Result<(), Outcome> {
        self.longest_wait = Duration::ZERO;
        if self.session.is_none() {
            let opening = Session::open(&self.runtime, &self.dialer, self.instance);
            let patience = self.crowd.patience_with(self.instance, self.crowd.load.patience);
            match patience.bear(&self.runtime, opening).await {
                Some(Ok(session)) => self.session = Some(session),
                Some(Err(Failure::Server { code, message })) => {
                    return Err(Outcome::Refused { code, message });
                }
                Some(Err(Failure::Lost(_))) => return Err(Outcome::Abandoned),
                None => return Err(Outcome::Unanswered),
            }
        }
        Ok(())
    }

    /// Waits for `average` or so, and says whether the run still goes on.
    async fn rest(&mut self, average: Duration) -> bool {
        let mut left = random_range(Duration::ZERO..=2 * average);
        while !left.is_zero() && self.crowd.is_working() {
            let nap = left.min(Duration::from_millis(200));
            self.runtime.sleep(nap).await;
            left -= nap;
        }
        self.crowd.is_working()
    }
}

fn any_of<T: Copy>(choices: &[T]) -> T {
    choices[random_range(0..choices.len())]
}

fn any_form() -> Form {
    any_of(&[Form::Routine, Form::Pipeline, Form::Message, Form::Interactive])
}

/// A row of so many integers.
fn numbers<const COUNT: usize>(row: &[String]) -> Option<[i64; COUNT]> {
    let numbers: Option<Vec<i64>> = row.iter().map(|column| column.parse().ok()).collect();
    numbers?.try_into().ok()
}

/// A result of one such row.
fn only_row<const COUNT: usize>(rows: &Rows) -> Option<[i64; COUNT]> {
    if let [row] = &rows[..] { numbers(row) } else { None }
}
