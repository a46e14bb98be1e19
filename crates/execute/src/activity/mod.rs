//! What every session of the cluster is doing, and cancelling or ending one from another.
//!
//! A session notes the start and the end of each request in a record of its own, whose lock nobody
//! else takes unless somebody is looking. Everything else is worked out by the one who looks: it
//! asks each member for its records and the waits for its locks (`survey`).

mod deadlock;
mod progress;
mod survey;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

pub use conclave_locks::Wait as LockWait;
use conclave_plan::catalog::Oid;
use conclave_plan::catalog::RoleId;
use conclave_plan::configuration::BlockingLimits;
use conclave_plan::protocol::{TransactionStatus, User};
use conclave_runtime::Instant;
use conclave_transaction::LockKind;
use conclave_types::{Member, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::deadlock::{Cycle, find_cycle};
pub use self::progress::{Meter, Progress, Stage};
pub use self::survey::{
    Signal, all_locks, announce_offence, blocking_pids, rest_of, send_signal, serve, survey,
    waiter_for,
};
pub(crate) use self::survey::{
    all_counts, give_notice, is_in_transaction, reset_counts, withdraw_notice,
};
use crate::deadline::Deadline;
use crate::locks::blockade::Allowance;
use crate::locks::readers::Readers;
use crate::{Canceller, Engine};

/// Of a statement's text, as in PostgreSQL.
const TEXT_BYTES_MAX: usize = 1024;
/// A pid's leading digits are the number of its instance.
const PIDS_PER_NODE: u64 = 10_000_000;
const NODES_TOLD_APART: u64 = i32::MAX as u64 / PIDS_PER_NODE;

/// Names a session in the whole cluster, as a process id does in PostgreSQL.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Pid(pub i32);

impl Pid {
    /// From the number by which locks know a session.
    pub(crate) fn of(number: u32) -> Self {
        Self(number.cast_signed())
    }

    fn is_of(self, node: NodeId) -> bool {
        u64::from(self.0.cast_unsigned()) / PIDS_PER_NODE == u64::from(node.0) % NODES_TOLD_APART
    }
}

/// What a session waits for, beyond the work of its own request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Blockage {
    Lock(LockKind),
    /// For the table that has a table lock with this token.
    Table(u64),
    Sleep,
    /// For the client to read results, or to send the data of a `COPY`.
    Client,
}

/// Who waits for a held table, from the least urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Waiter {
    Query,
    /// Whatever else may go on to write.
    Writer,
}

/// One session at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub pid: Pid,
    pub node: NodeId,
    pub user: Arc<str>,
    /// Which role of that name has logged in. Absent for the administrator.
    pub role: Option<Oid>,
    pub database: String,
    pub application: String,
    /// Its address and port.
    pub client: String,
    /// Absent while a request runs.
    pub idle: Option<TransactionStatus>,
    /// The statement that is running, or that ran last.
    pub statement: String,
    pub blockage: Option<Blockage>,
    pub blocked_by: Vec<Pid>,
    pub progress: Progress,
    /// A number for its transaction, if that has locked a table in order to change or lock rows.
    pub writer: Option<u32>,
    /// The token of the table locks that its transaction has on tables.
    pub table_lock: Option<u64>,
    // How long ago each began.
    pub session_age: Duration,
    pub transaction_age: Option<Duration>,
    pub statement_age: Duration,
    pub state_age: Duration,
}

/// One session's record.
pub struct Activity {
    user: User,
    database: String,
    canceller: Canceller,
    state: Mutex<State>,
    pub meter: Arc<Meter>,
    pub deadline: Arc<Deadline>,
    pub(crate) allowance: Mutex<Allowance>,
    pub excuses: Arc<crate::locks::oversight::Excuses>,
}

#[derive(Default)]
struct State {
    pid: Pid,
    role: Option<Oid>,
    application: String,
    client: String,
    is_running: bool,
    /// It is sending the changes of a slot. So it is reported as not idle, although it has no transaction.
    is_feeding: bool,
    status: TransactionStatus,
    statement: Vec<u8>,
    blockage: Option<Blockage>,
    blocking_limits: BlockingLimits,
    is_locked_out_query: bool,
    /// A hub has said that its request waits for a lock there, and would say so again by then.
    queued_until: Instant,
    /// Counts its waits.
    waits: u64,
    table_lock: Option<u64>,
    /// The `now()` of its transaction, unless that has come whole in a chain.
    transaction: Option<i64>,
    connected_at: Instant,
    transaction_at: Instant,
    statement_at: Instant,
    changed_at: Instant,
}

impl State {
    fn transaction_age(&self, now: Instant) -> Option<Duration> {
        let is_in_transaction = self.is_running || self.status != TransactionStatus::Idle;
        is_in_transaction.then(|| now.duration_since(self.transaction_at))
    }
}

impl Activity {
    pub fn new(user: &User, database: &str, canceller: &Canceller) -> Arc<Self> {
        let (user, database, canceller) = (user.clone(), database.to_owned(), canceller.clone());
        Arc::new(Self {
            user,
            database,
            canceller,
            state: Mutex::default(),
            meter: Arc::default(),
            deadline: Arc::default(),
            allowance: Mutex::default(),
            excuses: Arc::default(),
        })
    }

    pub fn identify_role(&self, oid: Oid) {
        self.state.lock().role = Some(oid);
    }

    pub fn describe_client(&self, application: &str, address: Option<&str>) {
        let mut state = self.state.lock();
        application[..application.floor_char_boundary(63)].clone_into(&mut state.application);
        address.inspect(|address| (*address).clone_into(&mut state.client));
    }

    pub fn client_host(&self) -> Option<String> {
        Some(self.state.lock().client.rsplit_once(':')?.0.trim_matches(['[', ']']).to_owned())
    }

    /// Without a text, the last statement goes on being shown.
    pub fn begin(&self, text: Option<&[u8]>, now: Instant) {
        let state = &mut *self.state.lock();
        if let Some(text) = text {
            text[..text.len().min(TEXT_BYTES_MAX)].clone_into(&mut state.statement);
        }
        if state.status == TransactionStatus::Idle {
            (state.transaction_at, state.table_lock) = (now, None);
        }
        self.meter.reset();
        (state.is_running, state.statement_at, state.changed_at) = (true, now, now);
    }

    pub fn end(&self, status: TransactionStatus, now: Instant) {
        let state = &mut *self.state.lock();
        (state.is_running, state.status, state.changed_at) = (false, status, now);
    }

    pub fn note_transaction(&self, now: Option<i64>) {
        self.state.lock().transaction = now;
    }

    pub fn note_feeding(&self, is_feeding: bool) {
        self.state.lock().is_feeding = is_feeding;
    }

    pub fn note_table_lock(&self, token: Option<u64>) {
        self.state.lock().table_lock = token;
    }

    pub fn set_blocking_limits(&self, limits: BlockingLimits) {
        self.state.lock().blocking_limits = limits;
    }

    pub(crate) fn blocking_limits(&self) -> BlockingLimits {
        self.state.lock().blocking_limits
    }

    /// For how long its client has not asked for anything, unless a request is running.
    pub(crate) fn silence(&self, now: Instant) -> Option<Duration> {
        let state = self.state.lock();
        (!state.is_running).then(|| now.duration_since(state.changed_at))
    }

    /// Whether its request waits for another's row, or has taken over `grace` without being at work.
    pub(crate) fn is_held_up(&self, now: Instant, grace: Duration) -> bool {
        let state = self.state.lock();
        let is_idle = self.deadline.has_no_reason_to_last(now, grace);
        match state.blockage {
            Some(blockage) => matches!(blockage, Blockage::Lock(LockKind::Row | LockKind::Key)),
            None => state.is_running && is_idle && now.duration_since(state.changed_at) > grace,
        }
    }

    pub fn note_queued(&self, until: Instant) {
        self.state.lock().queued_until = until;
    }

    /// Whether its request waits for any lock or held table, here or on a hub.
    pub(crate) fn awaits_lock(&self, now: Instant) -> bool {
        let state = self.state.lock();
        matches!(state.blockage, Some(Blockage::Lock(_) | Blockage::Table(_)))
            || (state.is_running && now < state.queued_until)
    }

    pub(crate) fn transaction_age(&self, now: Instant) -> Option<Duration> {
        self.state.lock().transaction_age(now)
    }

    /// The role that has logged in.
    pub(crate) fn role(&self) -> Option<RoleId> {
        self.state.lock().role.map(|oid| RoleId { name: self.user.name.clone(), oid: Some(oid) })
    }

    pub(crate) fn canceller(&self) -> &Canceller {
        &self.canceller
    }

    /// Until the result is dropped. An outer wait is the reason for an inner one, and so stays.
    pub fn wait(&self, blockage: Blockage) -> impl Drop + use<'_> {
        let mut state = self.state.lock();
        let outer = state.blockage;
        state.blockage = outer.or(Some(blockage));
        state.waits += u64::from(outer.is_none());
        scopeguard::guard((), move |()| self.state.lock().blockage = outer)
    }

    /// Says that what waits for a table is a plain query, until the result is dropped.
    pub fn note_locked_out_query(&self) -> impl Drop + use<'_> {
        self.state.lock().is_locked_out_query = true;
        scopeguard::guard((), move |()| self.state.lock().is_locked_out_query = false)
    }

    fn waiter_for(&self, token: u64) -> Option<Waiter> {
        let state = self.state.lock();
        let waiter = if state.is_locked_out_query { Waiter::Query } else { Waiter::Writer };
        (state.blockage == Some(Blockage::Table(token))).then_some(waiter)
    }

    /// Whether it waits for another session or for its client.
    pub(crate) fn is_blocked(&self) -> bool {
        self.state.lock().blockage.is_some_and(|it| it != Blockage::Sleep)
    }

    fn report(&self, node: NodeId, now: Instant) -> Report {
        let state = self.state.lock();
        let transaction_age = state.transaction_age(now);
        let statement = state.statement.utf8_chunks().next().map_or("", |chunk| chunk.valid());
        Report {
            pid: state.pid,
            node,
            user: self.user.name.clone(),
            role: state.role,
            database: self.database.clone(),
            application: state.application.clone(),
            client: state.client.clone(),
            idle: (!state.is_running && !state.is_feeding).then_some(state.status),
            statement: statement.replace('\0', ""),
            blockage: state.blockage,
            blocked_by: Vec::new(),
            writer: None,
            progress: self.meter.read(),
            table_lock: state.table_lock.filter(|_| transaction_age.is_some()),
            session_age: now.duration_since(state.connected_at),
            transaction_age,
            statement_age: now.duration_since(state.statement_at),
            state_age: now.duration_since(state.changed_at),
        }
    }
}

/// The sessions of one incarnation.
#[derive(Default)]
pub struct Sessions {
    listed: Mutex<Listed>,
    asking: survey::Queues,
    last_survey: deadlock::LastSurvey,
    readers: Readers,
}

impl Sessions {
    pub(crate) fn find(&self, pid: Pid) -> Option<Arc<Activity>> {
        self.listed.lock().by_pid.get(&pid).and_then(Weak::upgrade)
    }
}

#[derive(Default)]
struct Listed {
    by_pid: BTreeMap<Pid, Weak<Activity>>,
    count: u64,
}

/// A session's place in the list of one incarnation, until this is dropped.
pub struct Listing {
    sessions: Arc<Sessions>,
    pub pid: Pid,
}

impl Listing {
    /// A session that has outlived an incarnation keeps its pid.
    pub fn new(engine: &Engine, activity: &Arc<Activity>) -> Self {
        let (sessions, me) = (engine.sessions().clone(), engine.database().me());
        let (mut listed, mut state) = (sessions.listed.lock(), activity.state.lock());
        if state.pid == Pid::default() {
            let now = engine.runtime().now();
            (state.connected_at, state.statement_at, state.changed_at) = (now, now, now);
        }
        while state.pid == Pid::default() || listed.by_pid.contains_key(&state.pid) {
            listed.count += 1;
            state.pid = pid_of(me, listed.count);
        }
        listed.by_pid.insert(state.pid, Arc::downgrade(activity));
        let pid = state.pid;
        drop(listed);
        Self { sessions, pid }
    }

    pub fn is_in(&self, engine: &Engine) -> bool {
        Arc::ptr_eq(&self.sessions, engine.sessions())
    }
}

/// Each incarnation starts far from the last, some of whose sessions are yet to be listed again.
fn pid_of(member: Member, count: u64) -> Pid {
    let own = (member.incarnation.0.wrapping_mul(1_000_003).wrapping_add(count)) % PIDS_PER_NODE;
    Pid((u64::from(member.node.0) % NODES_TOLD_APART * PIDS_PER_NODE + own) as i32)
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.sessions.listed.lock().by_pid.remove(&self.pid);
    }
}

impl Engine {
    pub(crate) fn readers(&self) -> &Readers {
        &self.sessions().readers
    }

    /// This instance's sessions. Only [`survey`] can tell who blocks them.
    pub fn reports(&self) -> Vec<Report> {
        let listed: Vec<_> = self.sessions().listed.lock().by_pid.values().cloned().collect();
        let (node, now) = (self.database().me().node, self.runtime().now());
        let writers = self.locks().writers();
        let report = |it: Arc<Activity>| {
            let report = it.report(node, now);
            // Instances number their lockers independently.
            let number = |&it: &u64| (it << 8 | u64::from(node.0 as u8)) as u32;
            Report { writer: writers.get(&report.pid.0.cast_unsigned()).map(number), ..report }
        };
        listed.iter().filter_map(Weak::upgrade).map(report).collect()
    }
}

impl Report {
    pub fn memory_bytes(&self) -> usize {
        let texts = [&self.database, &self.application, &self.client, &self.statement];
        size_of::<Self>()
            + size_of_val(&*self.blocked_by)
            + texts.map(String::len).iter().sum::<usize>()
    }

    /// Fills in who blocks whom, from the reports of all instances and the waits at all masters.
    pub fn connect(reports: &mut [Self], lock_waits: &[LockWait]) {
        let holders: BTreeMap<_, _> =
            reports.iter().filter_map(|it| Some((it.table_lock?, it.pid))).collect();
        let lock_waits = BTreeMap::from_iter(lock_waits.iter().map(|it| (Pid::of(it.pid), it)));
        for report in reports.iter_mut().filter(|report| report.idle.is_none()) {
            if let Some(wait) = lock_waits.get(&report.pid) {
                report.blockage = Some(Blockage::Lock(wait.kind));
                report.blocked_by = wait.rivals.iter().copied().map(Pid::of).collect();
            } else if let Some(Blockage::Table(token)) = report.blockage {
                report.blocked_by.extend(holders.get(&token));
            }
        }
    }

    /// As `pg_stat_activity` has it.
    pub fn state(&self) -> &'static str {
        match self.idle {
            None => "active",
            Some(TransactionStatus::Idle) => "idle",
            Some(TransactionStatus::Open) => "idle in transaction",
            Some(TransactionStatus::Failed) => "idle in transaction (aborted)",
        }
    }

    pub fn backend_type(&self) -> &'static str {
        match (self.idle, self.transaction_age) {
            (None, None) => "walsender",
            _ => "client backend",
        }
    }

    /// Its type and its name, in PostgreSQL's words.
    pub fn wait_event(&self) -> Option<(&'static str, &'static str)> {
        Some(match self.blockage.or(self.idle.map(|_| Blockage::Client))? {
            Blockage::Lock(LockKind::Row | LockKind::Key) => ("Lock", "transactionid"),
            Blockage::Table(_)
            | Blockage::Lock(LockKind::Table | LockKind::Gate | LockKind::Definition) => {
                ("Lock", "relation")
            }
            Blockage::Lock(LockKind::Advisory) => ("Lock", "advisory"),
            Blockage::Sleep => ("Timeout", "PgSleep"),
            Blockage::Client => ("Client", "ClientRead"),
        })
    }
}
