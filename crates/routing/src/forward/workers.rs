//! The tasks that run requests.
//!
//! A worker takes a group of calls, so that their leaves can be found together, and runs them one after the other in
//! memory that it keeps. Nearly all end without waiting. When one does wait, its worker gives up its permit and the rest
//! of its group, and another is called or started. In a crowd it goes on only once it has a permit again.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::ready;
use std::time::Duration;

use conclave_runtime::{Bug, Runtime};
use futures::FutureExt;

use super::inbox::Permit;
use super::width::lost_runs;
use super::{Chain, Forwarded, Kind};
use crate::Router;

/// A group ends with the request that gives it so many calls.
pub const GROUP_CALLS: usize = 16;
/// A worker ends once it has been idle for between one and two times this.
const IDLE_LIMIT: Duration = Duration::from_secs(1);
/// A poll that takes longer has probably lost its processor, which is not its role's fault.
const LONGEST_POLL: Duration = Duration::from_millis(5);
/// See the planted bug `SlowHub`.
const SLOW_CALL: Duration = Duration::from_millis(5);

/// What the layer above keeps for each task that runs requests.
pub trait Worker: Send + 'static {
    /// Shows it the next requests. It will be given the first of them to run, and perhaps more, in this order.
    fn prepare<'a>(&mut self, group: impl Iterator<Item = &'a Forwarded>);

    /// It commits only by [`Router::commit_forwarded`] or a [`Chain`], and does not route again.
    /// Returns the answers, unless that function has taken charge of them.
    fn run(
        &mut self,
        request: &Forwarded,
        pauses: &Pauses,
    ) -> impl Future<Output = Option<Chain>> + Send;

    /// Must let go of all that the last request has held.
    fn rest(&mut self);
}

/// Tells a worker that lets other tasks run from one that has to wait.
#[derive(Default)]
pub struct Pauses(AtomicBool);

impl Pauses {
    pub async fn take_one(&self, runtime: &Runtime) {
        self.0.store(true, Relaxed);
        runtime.yield_now().await;
        self.0.store(false, Relaxed);
    }
}

struct Shift<W> {
    router: Router,
    worker: W,
    permit: Permit,
    group: VecDeque<Forwarded>,
    /// Their replies are handed in together.
    ended: Vec<Chain>,
}

impl Router {
    /// Has requests run by workers that `new` makes. Until then, this instance gets no replies to its own either.
    pub fn start_workers<W: Worker>(&self, new: impl Fn() -> W + Send + 'static) {
        self.forwarder.serve();
        let (router, runtime) = (self.clone(), self.database().runtime().clone());
        let forwarder = self.forwarder.clone();
        runtime.spawn(async move { forwarder.inbox.keep_throttle().await });
        self.database().runtime().spawn(async move {
            let (inbox, mut review) = (&router.forwarder.inbox, runtime.sleep(IDLE_LIMIT));
            loop {
                tokio::select! {
                    biased;
                    () = &mut review => {
                        inbox.dismiss_spare_workers();
                        review = runtime.sleep(IDLE_LIMIT);
                    }
                    () = inbox.vacancy.notified() => {
                        let (router, group, ended) = (router.clone(), VecDeque::new(), Vec::new());
                        runtime.spawn(Shift { router, worker: new(), permit: Permit::JustGiven, group, ended }.work());
                    }
                }
            }
        });
    }
}

impl<W: Worker> Shift<W> {
    async fn work(mut self) {
        let Router { forwarder, database, .. } = self.router.clone();
        let (runtime, mut enough, mut since_pause) = (database.runtime(), 1, 0);
        loop {
            match forwarder
                .inbox
                .take(self.permit, (&mut self.group, enough), || lost_runs(database.counts()))
            {
                Ok(calls) => (self.permit, since_pause) = (Permit::Kept, since_pause + calls),
                Err(call) => {
                    let Ok(()) = call.await else { return };
                    (self.permit, since_pause) = (Permit::JustGiven, 0);
                    continue;
                }
            }
            let age = database.forest().pages().age_now();
            self.group.iter_mut().for_each(|request| request.age = Some(age));
            self.worker.prepare(self.group.iter().filter(|it| matches!(it.kind, Kind::Work)));
            let mut has_waited = false;
            while let Some(request) = self.group.pop_front() {
                has_waited |= self.run(&request).await;
            }
            self.router.replies.owe_all(&mut self.ended);
            self.worker.rest();
            // While requests keep waiting, most of a large group would be prepared in vain.
            enough =
                if has_waited { enough.div_ceil(4) } else { (2 * enough).min(GROUP_CALLS as u32) };
            if runtime.planted(Bug("SlowHub")) {
                runtime.sleep(SLOW_CALL * std::mem::take(&mut since_pause)).await;
                enough = 1;
            } else if since_pause >= GROUP_CALLS as u32 {
                runtime.yield_now().await;
                since_pause = 0;
            }
        }
    }

    /// Returns whether it has had to wait.
    #[inline]
    async fn run(&mut self, request: &Forwarded) -> bool {
        let (Self { router, worker, permit, group, ended }, pauses) = (self, Pauses::default());
        let work = pin!(async {
            if matches!(request.kind, Kind::Work) {
                return worker.run(request, &pauses).await;
            }
            // In a task of its own, so that small transactions do not wait for it.
            let taking = request
                .id
                .answer_for(router.clone().take_proposal(request.id, request.request.clone()));
            Some(request.reply(&router.database().runtime().spawn_owned(taking).await.ok()??))
        });
        let mut work = request.stopwatch.time(work);
        let (runtime, mut time) = (router.database().runtime(), Duration::ZERO);
        let (mut awaited_permit, mut has_waited) = (None, false);
        let watched = poll_fn(|context| {
            if *permit == Permit::GivenUp && awaited_permit.is_none() {
                awaited_permit = router.forwarder.inbox.resume();
            }
            if let Some(awaited) = &mut awaited_permit {
                ready!(awaited.poll_unpin(context)).expect("the inbox outlives its workers");
                (*permit, awaited_permit) = (Permit::Kept, None);
            }
            let began = runtime.now();
            let polled = request.id.blamed_for(|| work.poll_unpin(context));
            time += (runtime.now() - began).min(LONGEST_POLL);
            if polled.is_pending() {
                router.replies.owe_all(ended);
                if !pauses.0.load(Relaxed)
                    && std::mem::replace(permit, Permit::GivenUp) == Permit::Kept
                {
                    if !group.is_empty() {
                        router
                            .database()
                            .runtime()
                            .probe("forward: a worker passed on the rest of its group");
                    }
                    router.forwarder.inbox.give_up_permit(group);
                    has_waited = true;
                }
            }
            polled
        });
        let chain = watched.await;
        router.forwarder.inbox.charge(request.terms, time);
        match chain {
            Some(chain) if chain.commits.is_empty() && chain.reads.is_empty() => {
                router.end_chain(chain)
            }
            chain => ended.extend(chain),
        }
        has_waited
    }
}
