//! Runs a long query on several threads.
//!
//! A node is *divided* into cursors whose rows, one after another, are its own: a scan by ranges of
//! keys, a join by its left side, and whatever has been partitioned by its partitions. Workers take
//! these parts one at a time. Each has a reader of the same snapshot and a copy of the frame, and
//! ends when its query is dropped.
//!
//! All the workers of an instance together compute on half of its threads at most, and each gives
//! its thread up every few hundred microseconds, so payments do not wait for them. If payments wait
//! all the same, the workers share one thread, and a part of one while the hub is overloaded.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use conclave_plan::plan::{Method, Node, Slot};
use conclave_plan::stop::Flow;
use conclave_routing::Pressure;
use conclave_runtime::Task;
use conclave_transaction::Error;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::rows::Replay;
use super::{Cursor, group, hash_join, join, scan, window};
use crate::Engine;
use crate::executor::analysis::{Analysis, PlanCopy};
use crate::executor::{Caller, Employer, Executor, Frame};
use crate::lifetimes::Attempt;
use crate::spill::{Pool, Record, Spool, pack};
use crate::work::Work;

/// A worker passes rows on so many bytes at a time, and so many of those may wait for each part.
const MESSAGE_BYTES: usize = 48 << 10;
const MESSAGES_MAX: usize = 4;
/// For a query that may pause, each part's messages start at this size and double. Only one of them may wait.
const FIRST_MESSAGE_BYTES: usize = 4 << 10;

/// Before each turn. The timer rounds it up to a millisecond, which leaves the workers about a quarter of one thread.
const REST_IN_OVERLOAD: Duration = Duration::from_micros(100);

/// What takes all the rows of a node, or one worker's share of them.
pub(super) trait Sink: Sized + Send + 'static {
    type Plan: Clone + Send + Sync + 'static;

    fn input(plan: &Self::Plan) -> &Node;

    /// Takes all of the cursor's rows.
    fn drain(
        &mut self,
        plan: &Self::Plan,
        cursor: &mut Cursor,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> impl Future<Output = Flow<()>> + Send;
}

fn has_cuts(node: &Node) -> bool {
    match node {
        Node::Scan(scan) => !scan.cuts.is_empty(),
        Node::Filter { input, .. } | Node::Project { input, .. } => has_cuts(input),
        Node::SetOperation { input, .. } => has_cuts(input),
        Node::Join(join) => has_cuts(&join.left) || has_cuts(&join.right),
        Node::Aggregate(grouping) => has_cuts(&grouping.input),
        Node::Window(window) => has_cuts(&window.input),
        Node::Sort(sort) => has_cuts(&sort.input),
        Node::Append(branches) => branches.iter().any(has_cuts),
        _ => false,
    }
}

/// Whether a scan that may be divided is among what it reads.
pub(super) fn may_divide(executor: &Executor, node: &Node) -> bool {
    has_cuts(node) && executor.work.transaction.can_fork()
}

/// Rows that are equal in the slots `together`, if it is given, are adjacent and must stay in one
/// part. There is one part at least.
pub(super) fn divide<'s>(
    executor: &'s mut Executor<'_>,
    node: &'s Node,
    together: Option<Vec<Slot>>,
    frame: &'s mut Frame,
) -> BoxFuture<'s, Flow<Vec<Cursor>>> {
    Box::pin(async move {
        if !may_divide(executor, node) {
            return Ok(vec![Cursor::Fresh]);
        }
        match node {
            Node::Scan(it) => scan::divide(executor, it, together.as_deref(), frame).await,
            Node::Filter { input, .. } => divide(executor, input, together, frame).await,
            Node::Project { input, assignments, .. } => {
                let source = |slot| match assignments.iter().find(|(own, _)| *own == slot) {
                    Some((_, value)) => value.as_slot(),
                    None => Some(slot),
                };
                let together = together.map(|it| it.into_iter().filter_map(source).collect());
                divide(executor, input, together, frame).await
            }
            Node::Join(it) if it.method != Method::Loop => {
                hash_join::divide(executor, it, together, frame).await
            }
            Node::Join(it) if !has_cuts(&it.right) => {
                Ok(divide(executor, &it.left, together, frame)
                    .await?
                    .into_iter()
                    .map(join::over)
                    .collect())
            }
            Node::Aggregate(it) if !it.keys.is_empty() => {
                group::divide(executor, it, together, frame).await
            }
            Node::Window(it) => {
                let together =
                    narrow(together, it.partition.iter().filter_map(|key| key.as_slot()));
                let parts = divide(executor, &it.input, together, frame).await?;
                Ok(parts.into_iter().map(|part| window::over(executor, it, part)).collect())
            }
            Node::SetOperation { input, .. } if together.is_none() => {
                let parts = divide(executor, input, None, frame).await?;
                Ok(parts.into_iter().map(|part| Cursor::Counted(Box::new((part, 0)))).collect())
            }
            Node::Append(branches) if together.is_none() => {
                let mut all = Vec::new();
                for (position, branch) in branches.iter().enumerate() {
                    let parts = divide(executor, branch, None, frame).await?;
                    all.extend(
                        parts.into_iter().map(|part| Cursor::Branch(Box::new((part, position)))),
                    );
                }
                Ok(all)
            }
            _ => Ok(vec![Cursor::Fresh]),
        }
    })
}

/// The slots that keep both an operator's groups whole and those of what is above it.
pub(super) fn narrow(
    above: Option<Vec<Slot>>,
    own: impl Iterator<Item = Slot>,
) -> Option<Vec<Slot>> {
    Some(own.filter(|slot| above.as_ref().is_none_or(|above| above.contains(slot))).collect())
}

/// Gives all the rows of the plan's input to sinks: one for each worker, and one at least. The sinks'
/// rows, one sink after another, are in the input's order. So a second run of the statement breaks
/// ties as the first did, which it would not if each worker took whatever part came next.
pub(super) async fn consume<S: Sink>(
    executor: &mut Executor<'_>,
    plan: &S::Plan,
    cursor: Cursor,
    frame: &mut Frame,
    mut new_sink: impl FnMut() -> S,
) -> Flow<Vec<S>> {
    let mut parts = match cursor {
        Cursor::Fresh if may_divide(executor, S::input(plan)) => {
            divide(executor, S::input(plan), None, frame).await?
        }
        cursor => vec![cursor],
    };
    if let [only] = &mut parts[..] {
        let mut sink = new_sink();
        let may_pause = std::mem::take(&mut frame.may_pause);
        let outcome = sink.drain(plan, only, executor, frame).await;
        frame.may_pause = may_pause;
        return outcome.map(|()| vec![sink]);
    }
    let count = executor.engine.worker_count().min(parts.len());
    let (shared, mut parts) = (Arc::new(plan.clone()), parts.into_iter());
    let (_copy, query) =
        (executor.counting.note_copy(S::input(&shared), S::input(plan)), Arc::new(()));
    let start = |number| {
        let share = parts.len() / (count - number);
        let own = Vec::from_iter(parts.by_ref().take(share));
        let (plan, mut sink) = (shared.clone(), new_sink());
        let mut worker = Worker::new(executor, frame, &query);
        on_worker(executor.engine, async move {
            for mut part in own {
                let (mut executor, frame) = worker.executor();
                sink.drain(&plan, &mut part, &mut executor, frame).await?;
            }
            Ok(sink)
        })
    };
    let workers: Vec<_> = (0..count).map(start).collect();
    executor.await_workers(try_join_all(workers)).await?
}

fn take<T>(queue: &Mutex<VecDeque<T>>) -> Option<T> {
    queue.lock().pop_front()
}

struct Worker {
    engine: Engine,
    work: Work,
    frame: Frame,
    caller: Caller,
    authority: crate::executor::Authority,
    analysis: Option<Arc<Analysis>>,
    employer: Employer,
}

impl Worker {
    fn new(executor: &Executor, frame: &mut Frame, query: &Arc<()>) -> Self {
        let Work { transaction, context, attempt: Attempt { catalog, configuration, .. }, .. } =
            &*executor.work;
        let mut work =
            Work::new(transaction.fork(), catalog.clone(), configuration.clone(), context.now);
        work.context = context.clone();
        let (engine, analysis) = (executor.engine.clone(), executor.counting.analysis());
        let (meter, authority) = (executor.meter().cloned(), executor.authority.clone());
        let (caller, query) = (executor.caller, Arc::downgrade(query));
        let (frame, deadline) = (frame.fork(), executor.request_deadline().cloned());
        Self {
            engine,
            work,
            frame,
            caller,
            authority,
            analysis,
            employer: Employer { meter, deadline, query },
        }
    }

    fn executor(&mut self) -> (Executor<'_>, &mut Frame) {
        let mut executor = Executor::new(&self.engine, &mut self.work, None, self.caller);
        (executor.employer, executor.authority) = (Some(&self.employer), self.authority.clone());
        executor.counting.analyze(self.analysis.clone());
        (executor, &mut self.frame)
    }
}

/// Starts at once, and is cancelled if the result is dropped.
pub(super) fn on_worker<T: Send + 'static>(
    engine: &Engine,
    work: impl Future<Output = Flow<T>> + Send + 'static,
) -> BoxFuture<'static, Flow<T>> {
    let task = spawn(engine, Box::pin(work));
    Box::pin(async { task.await.map_err(|_| Error::Unavailable)? })
}

/// The task has one of the workers' threads only while it computes, never while it waits.
fn spawn<T: Send + 'static>(engine: &Engine, work: BoxFuture<'static, T>) -> Task<T> {
    let own = engine.clone();
    engine.runtime().probe("sql: started a worker");
    engine.runtime().spawn_owned(async move {
        let mut work = pin!(work);
        loop {
            let thread = own.worker_thread().await;
            if own.router().pressure() == Some(Pressure::Overload) {
                own.runtime().sleep(REST_IN_OVERLOAD).await;
            }
            if let Poll::Ready(output) = poll_fn(|cx| Poll::Ready(work.as_mut().poll(cx))).await {
                return output;
            }
            drop(thread);
            let mut is_woken = false;
            poll_fn(|_| {
                if std::mem::replace(&mut is_woken, true) { Poll::Ready(()) } else { Poll::Pending }
            })
            .await;
        }
    })
}

/// The rows that workers make, in the order of their parts.
pub struct Gather {
    /// A part has ended when it sends no rows.
    parts: VecDeque<mpsc::Receiver<Flow<Spool>>>,
    current: Replay,
    _workers: Vec<Task<()>>,
    _query: Arc<()>,
    _copy: Option<PlanCopy>,
}

/// A cursor for the node whose rows come from workers, if it can be divided. They have only `slots`.
pub(super) async fn gather(
    executor: &mut Executor<'_>,
    node: &Node,
    slots: &[Slot],
    frame: &mut Frame,
) -> Flow<Cursor> {
    start_gathering(executor, node, slots, false, frame).await
}

/// The same for rows that go to the client as they come, who may stop taking them.
pub(super) async fn gather_for_client(
    executor: &mut Executor<'_>,
    node: &Node,
    slots: &[Slot],
    frame: &mut Frame,
) -> Flow<Cursor> {
    start_gathering(executor, node, slots, frame.may_pause, frame).await
}

async fn start_gathering(
    executor: &mut Executor<'_>,
    node: &Node,
    slots: &[Slot],
    may_pause: bool,
    frame: &mut Frame,
) -> Flow<Cursor> {
    let mut parts = divide(executor, node, None, frame).await?;
    if parts.len() == 1 {
        return Ok(parts.remove(0));
    }
    let (shared, slots, pool) =
        (Arc::new(node.clone()), Arc::<[Slot]>::from(slots), executor.pool());
    let count = executor.engine.worker_count().min(parts.len());
    let (first_bytes, messages_max) =
        if may_pause { (FIRST_MESSAGE_BYTES, 1) } else { (MESSAGE_BYTES, MESSAGES_MAX) };
    let (senders, receivers): (Vec<_>, _) =
        parts.iter().map(|_| mpsc::channel(messages_max)).unzip();
    let parts = Arc::new(Mutex::new(VecDeque::from_iter(parts.into_iter().zip(senders))));
    let (_copy, query) = (executor.counting.note_copy(&shared, node), Arc::new(()));
    let start = |_| {
        let (node, slots, parts, pool) =
            (shared.clone(), slots.clone(), parts.clone(), pool.clone());
        let mut worker = Worker::new(executor, frame, &query);
        worker.frame.may_pause = may_pause;
        spawn(
            executor.engine,
            Box::pin(async move {
                while let Some((mut part, sender)) = take(&parts) {
                    let mut bytes = first_bytes;
                    loop {
                        let (mut executor, frame) = worker.executor();
                        let rows = some_rows(
                            &mut executor,
                            (&node, &mut part),
                            &slots,
                            (&pool, bytes),
                            frame,
                        )
                        .await;
                        drop(executor);
                        bytes = MESSAGE_BYTES.min(2 * bytes);
                        let (has_failed, is_last) =
                            (rows.is_err(), rows.as_ref().is_ok_and(Spool::is_empty));
                        if sender.send(rows).await.is_err() || has_failed {
                            return;
                        } else if is_last {
                            break;
                        }
                    }
                }
            }),
        )
    };
    let _workers = (0..count).map(start).collect();
    let current = Replay::new(Spool::default(), slots);
    Ok(Cursor::Gather(Box::new(Gather {
        parts: receivers,
        current,
        _workers,
        _query: query,
        _copy,
    })))
}

async fn some_rows(
    executor: &mut Executor<'_>,
    (node, cursor): (&Node, &mut Cursor),
    slots: &[Slot],
    (pool, bytes): (&Pool, usize),
    frame: &mut Frame,
) -> Flow<Spool> {
    let (mut rows, mut payload) = (Spool::default(), Vec::new());
    let bytes_max = bytes.min(pool.limit() / 1024);
    while rows.bytes() <= bytes_max && cursor.next(node, executor, frame).await? {
        payload.clear();
        pack(slots, &frame.slots, &mut payload);
        rows.push(Record { key: &[], payload: &payload }, pool)?;
    }
    executor.pause().await?;
    Ok(rows)
}

impl Gather {
    pub(crate) fn try_next(&mut self, frame: &mut Frame) -> bool {
        self.current.try_next(frame)
    }

    pub async fn next(&mut self, executor: &mut Executor<'_>, frame: &mut Frame) -> Flow<bool> {
        while !self.current.next(frame).await? {
            let Some(part) = self.parts.front_mut() else { return Ok(false) };
            let rows = executor.await_workers(part.recv()).await?.ok_or(Error::Unavailable)??;
            if rows.is_empty() {
                self.parts.pop_front();
            }
            self.current = self.current.with_rows(rows);
        }
        Ok(true)
    }
}
