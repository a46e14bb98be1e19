//! Asking all members about their sessions.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use conclave_locks::Listed;
use conclave_mesh::Channel;
use conclave_plan::catalog::{Oid, Rights};
use conclave_plan::memory::Payer;
use conclave_plan::stop::{Flow, fail};
use conclave_runtime::Bug;
use conclave_transaction::{Lock, LockKind, TreeId};
use conclave_types::{Level, Member, codec};
use conclave_value::Value;
use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::deadlock::{Place, Waits};
use super::{LockWait, Pid, Report, Waiter};
use crate::Engine;
use crate::engine::Monitoring;
use crate::executor::{Executor, interruptible};
use crate::locks::blockade::Offence;
use crate::locks::readers::Notice;
use crate::statistics::Counts;

/// For questions that can do without the answer of a member that is paused or cut off.
const PATIENCE: Duration = Duration::from_secs(2);
/// A client is never shown a part of the cluster as the whole, so it waits for such a member's eviction.
const EVICTION_PATIENCE: Duration = Duration::from_secs(5);
/// A statement that asks about each session in turn makes do with one survey for this long.
const FRESHNESS: Duration = Duration::from_millis(500);
/// An administrator's query waits so long for those before it to give back their rows.
const MEMORY_PATIENCE: Duration = Duration::from_secs(8);
const MEMORY_POLL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Signal {
    Cancel,
    Terminate,
}

#[derive(Serialize, Deserialize)]
enum Question {
    Report,
    Waits,
    Locks,
    /// Of this role.
    Offence(Oid, Offence),
    /// The sender is a role, or else an administrator. With no signal, it only asks whether it could send one.
    Signal {
        pid: Pid,
        signal: Option<Signal>,
        sender: Option<Oid>,
    },
    /// Who waits for the table locks with this token.
    IsAwaited(u64),
    /// How long this role has yet to rest after its table locks.
    Rest(Oid),
    Notice(Notice),
    /// Of the notice with this number.
    Withdrawal(u64),
    /// This and those that follow may be asked from level 6 on.
    Counts,
    ResetCounts,
    /// A client's cancel request, with its secret.
    Cancel(Pid, u32),
    /// Whether the session is in the transaction with this `now()`.
    IsInTransaction(Pid, i64),
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Report(Vec<Report>, Vec<LockWait>),
    Locks(Vec<Listed>),
    Noted,
    /// Releases before 0.5 sent it. It keeps the positions of those that follow.
    Retired,
    NoSuchSession,
    Denied,
    Signalled,
    Awaited(Option<Waiter>),
    Rest(Duration),
    PlacedWaits(Vec<Place>, Waits),
    Counts(Counts),
}

/// Answers the other members, for as long as `engine` gives one.
pub fn serve(own: &Engine, engine: impl Fn() -> Option<Engine> + Send + Sync + 'static) {
    own.database().membership().mesh().serve_calls(Channel::Sessions, move |_, question| {
        let engine = engine();
        async move {
            let question = codec::decode(&question).expect("members speak one protocol");
            let Some(engine) = engine else { return codec::encode(&Answer::NoSuchSession) };
            codec::encode(&answer(&engine, &question).await)
        }
    });
}

async fn answer(engine: &Engine, question: &Question) -> Answer {
    if let Question::Notice(notice) = question {
        let are_locked = Box::pin(engine.readers().heed(engine, notice)).await;
        return if are_locked { Answer::Noted } else { Answer::Denied };
    }
    if let Question::Withdrawal(number) = *question {
        engine.readers().forget(number);
        return Answer::Noted;
    }
    if let Question::IsAwaited(token) = *question {
        let listed = Vec::from_iter(engine.sessions().listed.lock().by_pid.values().cloned());
        let waiters = listed.iter().filter_map(|it| it.upgrade()?.waiter_for(token));
        return Answer::Awaited(waiters.max());
    }
    if let Question::Rest(role) = *question {
        return Answer::Rest(engine.rests().left_of(role, engine.runtime().now()));
    }
    if let Question::Counts = question {
        return Answer::Counts(engine.statement_counts());
    }
    if let Question::ResetCounts = question {
        engine.statistics().clear(engine.database().clock().day().now());
        return Answer::Noted;
    }
    if let Question::Cancel(pid, secret) = *question {
        let is_careless = engine.runtime().planted(Bug("CancelNeedsNoSecret"));
        let target =
            engine.sessions().find(pid).filter(|it| it.canceller.has_secret(secret) || is_careless);
        target.inspect(|it| it.canceller.cancel());
        return Answer::Noted;
    }
    if let Question::IsInTransaction(pid, began) = *question {
        let is_in_it = |it: Arc<super::Activity>| it.state.lock().transaction == Some(began);
        let is_in_it = engine.sessions().find(pid).is_some_and(is_in_it);
        return if is_in_it { Answer::Noted } else { Answer::NoSuchSession };
    }
    if let Question::Locks = question {
        return Answer::Locks(engine.locks().list());
    }
    if let Question::Offence(role, offence) = *question {
        engine.blockers().note(role, offence, engine.runtime().now());
        return Answer::Noted;
    }
    if let Question::Waits = question {
        let mut waits = Waits::of(engine);
        return Answer::PlacedWaits(waits.take_places(), waits);
    }
    let Question::Signal { pid, signal, sender } = question else {
        return Answer::Report(engine.reports(), engine.locks().waits());
    };
    let target = engine.sessions().find(*pid);
    let Some(target) = target else { return Answer::NoSuchSession };
    match (sender, signal) {
        (Some(role), _) if target.state.lock().role != Some(*role) => {
            return Answer::Denied;
        }
        (_, None) => {}
        (_, Some(Signal::Cancel)) => target.canceller.cancel(),
        (_, Some(Signal::Terminate)) => target.canceller.terminate(),
    }
    Answer::Signalled
}

impl Engine {
    /// Brings a client's cancel request to the instance of its session. As in PostgreSQL, nobody hears whether it had an effect.
    pub async fn pass_on_cancel(&self, pid: Pid, secret: u32) {
        let view = self.database().membership().view();
        let member = view.members.iter().find(|it| pid.is_of(it.node));
        if let Some(&member) = member.filter(|_| view.level >= Level::V0_6) {
            let question = Question::Cancel(pid, secret);
            _ = self.runtime().timeout(PATIENCE, ask_member(self, member, &question)).await;
        }
    }
}

/// For a silent instance it waits until that is evicted.
pub(crate) async fn is_in_transaction(engine: &Engine, pid: Pid, began: i64) -> bool {
    let (view, question) =
        (engine.database().membership().view(), Question::IsInTransaction(pid, began));
    let members = view.members.iter().filter(|it| pid.is_of(it.node));
    let answers = join_all(members.map(|&it| ask_member(engine, it, &question))).await;
    answers.iter().any(|it| matches!(it, Some(Answer::Noted)))
}

/// Sessions ask the members one at a time, so that no crowd can fill the links or the memory with the answers.
#[derive(Default)]
pub(super) struct Queues {
    roles: tokio::sync::Mutex<Option<Survey>>,
    /// An administrator never waits behind the roles.
    administrators: tokio::sync::Mutex<Option<Survey>>,
    surveys_begun: AtomicU64,
}

/// The latest of a queue. It also serves all who were waiting there when it began.
struct Survey {
    /// How many had begun before it.
    number: u64,
    reports: Arc<[Report]>,
}

type QueueHead<'a> = tokio::sync::MutexGuard<'a, Option<Survey>>;

/// Thousands may be before this session, which is no sign of a failure.
async fn wait_in_queue<'a>(executor: &mut Executor<'a>) -> Flow<QueueHead<'a>> {
    let (engine, identity) = (executor.engine, executor.identity()?);
    let queues = &engine.sessions().asking;
    let queue = if engine.role().is_some() { &queues.roles } else { &queues.administrators };
    let mut turn = pin!(identity.deadline.suspended(engine.runtime(), queue.lock()));
    loop {
        match interruptible(engine, identity, Some(executor.next_look()), &mut turn).await {
            Some(turn) => return Ok(turn),
            None => executor.check_interrupts()?,
        }
    }
}

async fn wait_for_turn_and_memory<'a>(executor: &mut Executor<'a>) -> Flow<QueueHead<'a>> {
    let (engine, arrival) = (executor.engine, executor.engine.runtime().now());
    let head = wait_in_queue(executor).await?;
    // A whole crowd would otherwise make its rows at once, and most would get 53200.
    while engine.role().is_none()
        && Monitoring(engine).budget().is_half_taken()
        && engine.runtime().now() < arrival + MEMORY_PATIENCE
    {
        engine.runtime().sleep(MEMORY_POLL).await;
        executor.check_interrupts()?;
    }
    Ok(head)
}

/// A member's answer, or none once it has left the cluster, and its sessions with it.
async fn ask_member(engine: &Engine, member: Member, question: &Question) -> Option<Answer> {
    let membership = engine.database().membership();
    if member == membership.me() {
        return Some(answer(engine, question).await);
    }
    let mesh = membership.mesh();
    mesh.room(member, Channel::Sessions).await;
    if let Ok(reply) = mesh.call(member, Channel::Sessions, &codec::encode(question)).await {
        return Some(codec::decode(&reply).expect("members speak one protocol"));
    }
    // The links also end if it is this instance that goes, and the others' sessions then live on.
    let mut view = membership.view();
    while view.members.contains(&member) || !view.members.contains(&membership.me()) {
        let Ok(next) = membership.view_after(view.epoch).await else { return pending().await };
        view = next;
    }
    None
}

/// Like [`ask_all`], for a question whose answers are small. An administrator's waits in no queue.
async fn tell_all(executor: &mut Executor<'_>, question: &Question) -> Flow<Vec<Flow<Answer>>> {
    let is_role = executor.engine.role().is_some();
    let _head = if is_role { Some(wait_in_queue(executor).await?) } else { None };
    ask_all(executor, question).await
}

/// The answers of all members. An error stands for one that neither answers nor leaves in time.
async fn ask_all(executor: &mut Executor<'_>, question: &Question) -> Flow<Vec<Flow<Answer>>> {
    let (engine, identity) = (executor.engine, executor.identity()?);
    let ask = async |&member: &Member| {
        let asking = ask_member(engine, member, question);
        let Ok(answer) = engine.runtime().timeout(EVICTION_PATIENCE, asking).await else {
            let node = member.node;
            fail!(CANNOT_CONNECT_NOW, "instance {node} does not say what its sessions are doing");
        };
        Ok(answer)
    };
    let view = engine.database().membership().view();
    let asking = join_all(view.members.iter().map(ask));
    let mut asking = pin!(identity.deadline.suspended(engine.runtime(), asking));
    loop {
        match interruptible(engine, identity, Some(executor.next_look()), &mut asking).await {
            Some(answers) => return Ok(answers.into_iter().filter_map(Flow::transpose).collect()),
            None => executor.check_interrupts()?,
        }
    }
}

/// The most urgent of the cluster's sessions that wait for the table locks with this token.
pub async fn waiter_for(engine: &Engine, token: u64) -> Option<Waiter> {
    let (membership, question) =
        (engine.database().membership(), codec::encode(&Question::IsAwaited(token)));
    let (view, mesh) = (membership.view(), membership.mesh());
    let calls = view.members.iter().map(|&member| mesh.call(member, Channel::Sessions, &question));
    let replies = join_all(calls.map(|call| engine.runtime().timeout(PATIENCE, call))).await;
    let waiter = |reply: &[u8]| match codec::decode(reply) {
        Ok(Answer::Awaited(waiter)) => waiter,
        _ => None,
    };
    replies.into_iter().flatten().flatten().filter_map(|reply| waiter(&reply)).max()
}

/// The answers of the members that give one soon.
async fn ask_briefly(engine: &Engine, question: &Question) -> impl Iterator<Item = Answer> + use<> {
    let (membership, encoded) = (engine.database().membership(), codec::encode(question));
    let (view, mesh) = (membership.view(), membership.mesh());
    let ask = async |&member| {
        if member == membership.me() {
            return Some(answer(engine, question).await);
        }
        mesh.room(member, Channel::Sessions).now_or_never()?;
        let reply = mesh.call(member, Channel::Sessions, &encoded);
        codec::decode(&engine.runtime().timeout(PATIENCE / 4, reply).await.ok()?.ok()?).ok()
    };
    join_all(view.members.iter().map(ask)).await.into_iter().flatten()
}

/// Who waits for whom, on the members that answer soon. A cycle through another is found later.
pub(super) async fn waits(engine: &Engine) -> Vec<Waits> {
    let waits = |answer| match answer {
        Answer::PlacedWaits(places, waits) => Some(waits.with_places(places)),
        _ => None,
    };
    ask_briefly(engine, &Question::Waits).await.filter_map(waits).collect()
}

/// Tells all members that the role has kept others waiting.
pub fn announce_offence(engine: &Engine, role: Oid, offence: Offence) {
    let (own, question) = (engine.clone(), Question::Offence(role, offence));
    engine.runtime().spawn(async move { drop(ask_briefly(&own, &question).await) });
}

/// Returns whether all open readers of its tables have locks on them.
pub(crate) async fn give_notice(executor: &mut Executor<'_>, notice: Notice) -> Flow<bool> {
    let answers = tell_all(executor, &Question::Notice(notice)).await?;
    answers.into_iter().try_fold(true, |all, answer| Ok(!matches!(answer?, Answer::Denied) && all))
}

pub(crate) fn withdraw_notice(engine: &Engine, number: u64) {
    let (own, question) = (engine.clone(), Question::Withdrawal(number));
    engine.runtime().spawn(async move {
        let view = own.database().membership().view();
        join_all(view.members.iter().map(|&member| ask_member(&own, member, &question))).await;
    });
}

/// The locks of the whole cluster, as `pg_locks` shows them.
pub async fn all_locks(executor: &mut Executor<'_>) -> Flow<Vec<Listed>> {
    // A transaction may look for its own.
    if executor.work.transaction.notes().pending().any(|it| it.lock.kind == LockKind::Advisory) {
        executor.locking().make_locks_real().await?;
    }
    let (_head, mut locks) = (wait_in_queue(executor).await?, Vec::new());
    for answer in ask_all(executor, &Question::Locks).await? {
        if let Answer::Locks(own) = answer? {
            locks.extend(own);
        }
    }
    // That one orders the commits of the catalog, and is no session's.
    locks.retain(|it| it.lock != Lock::table(TreeId::ROOT));
    locks.sort_unstable();
    locks.dedup();
    Ok(locks)
}

/// What the whole cluster has counted of its statements.
pub(crate) async fn all_counts(executor: &mut Executor<'_>) -> Flow<Counts> {
    let (_head, mut counts) = (wait_for_turn_and_memory(executor).await?, Counts::default());
    for answer in ask_all(executor, &Question::Counts).await? {
        if let Answer::Counts(own) = answer? {
            counts.add(own);
        }
    }
    Ok(counts)
}

pub(crate) async fn reset_counts(executor: &mut Executor<'_>) -> Flow<()> {
    tell_all(executor, &Question::ResetCounts).await?.into_iter().try_for_each(|it| it.map(drop))
}

/// How long the role has yet to rest, whichever member it has had its table locks on.
pub async fn rest_of(engine: &Engine, role: Oid) -> Duration {
    let left = |answer| if let Answer::Rest(left) = answer { Some(left) } else { None };
    ask_briefly(engine, &Question::Rest(role)).await.filter_map(left).max().unwrap_or_default()
}

/// All sessions of the cluster.
pub async fn survey(executor: &mut Executor<'_>) -> Flow<Arc<[Report]>> {
    let (now, statement) = (executor.engine.runtime().now(), executor.work.attempt.statement);
    if let Some(reports) = executor.work.tape.signals.survey_of(statement) {
        executor.survey = Some((statement, now, reports));
    }
    if let Some((made_for, at, reports)) = &executor.survey
        && *made_for == statement
        && now.duration_since(*at) < FRESHNESS
    {
        return Ok(reports.clone());
    }
    executor.survey = None;
    let reports = fresh_reports(executor).await?;
    let bytes = reports.iter().map(Report::memory_bytes).sum();
    executor.survey_charge.resize_for_role(bytes, executor.engine)?;
    executor.survey = Some((statement, executor.engine.runtime().now(), reports.clone()));
    Ok(reports)
}

/// Those of a survey that began after this call did.
async fn fresh_reports(executor: &mut Executor<'_>) -> Flow<Arc<[Report]>> {
    let begun = &executor.engine.sessions().asking.surveys_begun;
    let begun_on_arrival = begun.load(Ordering::SeqCst);
    let mut latest = wait_for_turn_and_memory(executor).await?;
    if let Some(survey) = latest.as_ref().filter(|it| it.number >= begun_on_arrival) {
        return Ok(survey.reports.clone());
    }
    executor.engine.runtime().probe("execute: the members were asked about their sessions");
    let number = begun.fetch_add(1, Ordering::SeqCst);
    let (mut reports, mut lock_waits) = (Vec::new(), Vec::new());
    for answer in ask_all(executor, &Question::Report).await? {
        if let Answer::Report(own_reports, own_waits) = answer? {
            reports.extend(own_reports);
            lock_waits.extend(own_waits);
        }
    }
    Report::connect(&mut reports, &lock_waits);
    reports.sort_by_key(|report| report.pid);
    Ok(latest.insert(Survey { number, reports: reports.into() }).reports.clone())
}

pub async fn blocking_pids(executor: &mut Executor<'_>, pid: Pid) -> Flow<Value> {
    let reports = survey(executor).await?;
    let found = reports.binary_search_by_key(&pid, |report| report.pid);
    let blockers = found.map_or(&[][..], |position| &reports[position].blocked_by);
    Ok(Value::list(blockers.iter().map(|pid| Value::Int(pid.0.into()))))
}

/// Returns whether there is such a session. A role may signal only its own sessions.
pub async fn send_signal(
    executor: &mut Executor<'_>,
    pid: Pid,
    signal: Option<Signal>,
) -> Flow<bool> {
    let sender = match executor.rights() {
        Rights::None => fail!(INSUFFICIENT_PRIVILEGE, "permission denied to signal a session"),
        Rights::Of(role) => Some(role.oid),
        Rights::All => None,
    };
    let question = Question::Signal { pid, signal, sender };
    let mut outcome = Ok(false);
    for answer in tell_all(executor, &question).await? {
        match answer {
            Ok(Answer::Signalled) => return Ok(true),
            Ok(Answer::Denied) => fail!(
                INSUFFICIENT_PRIVILEGE,
                "must be a superuser, or the role whose session is being signalled"
            ),
            Ok(_) => {}
            Err(silence) => outcome = Err(silence),
        }
    }
    outcome
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_about_counts_keep_their_bytes() {
        assert_eq!(codec::encode(&[Question::Counts, Question::ResetCounts]), [9, 10]);
        assert_eq!(codec::encode(&Answer::Counts(Counts::default())), [10, 0, 0, 0]);
    }

    #[test]
    fn a_cancel_request_keeps_its_bytes() {
        assert_eq!(codec::encode(&Question::Cancel(Pid(3), 300)), [11, 6, 0xac, 2]);
    }

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Question, Answer);
    }
}
