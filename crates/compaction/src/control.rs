//! The task that owns the policy: at each tick it reads the load, and carries out the plan.
//!
//! It never waits for a disk or for another member. Flushes, retrievals, merges, samples and reports all run in other tasks.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use conclave_runs::Pace;
use conclave_runtime::{Bug, Instant};
use conclave_transaction::{Growth, TreeId};
use conclave_types::Member;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, oneshot};

use crate::Compactor;
use crate::compact::{Job, Survey};
use crate::policy::{
    CacheLoad, FlushCause, LEAF_BYTES, Load, LogLoad, Outcome, Plan, Policy, Sample, SampleRequest,
    Throttle, ThrottleLimit, TreeLoad, Work,
};
use crate::report::{Advisor, Hub, Mail, Report, Reporter};

/// Senders wait while so many events do.
const EVENTS_MAX: usize = 256;
/// The hub is given up after `Settings::retry_pause`, which is far fewer ticks.
const MAILS_MAX: usize = 256;

/// The throttle may open and close at every tick, so the log mentions it at most this often.
const THROTTLE_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// What other tasks tell the controller.
pub(crate) enum Event {
    Report {
        from: Member,
        report: Report,
        reply: oneshot::Sender<Vec<u8>>,
    },
    /// The hub's word of what all homes have counted.
    Handover(Vec<(TreeId, Growth)>),
    Sample(Sample),
}

pub(crate) struct Controller {
    compactor: Compactor,
    policy: Policy,
    reporter: Reporter,
    advisor: Advisor,
    requests: mpsc::UnboundedSender<SampleRequest>,
    outbox: mpsc::Sender<Mail>,
    /// For the next load.
    samples: Vec<Sample>,
    /// The flushes and retrievals under way.
    work: FuturesUnordered<BoxFuture<'static, (TreeId, Outcome)>>,
    flushes: BTreeMap<TreeId, (FlushCause, Pace)>,
    merges: Vec<Job>,
    /// At most one, and only while no pair of disks is whole does it outlast its tick.
    surveys: FuturesUnordered<BoxFuture<'static, Survey>>,
    /// The last plan's limit, and when it was set.
    throttled: Option<(ThrottleLimit, Instant)>,
    throttle_logged_at: Option<Instant>,
}

impl Controller {
    /// Starts this task, the one that samples and the one that talks to the hub.
    pub fn start(compactor: &Compactor) {
        let (events, inbox) = mpsc::channel(EVENTS_MAX);
        let ((requests, to_sample), (outbox, to_send)) =
            (mpsc::unbounded_channel(), mpsc::channel(MAILS_MAX));
        let controller = Self {
            compactor: compactor.clone(),
            policy: Policy::new(compactor.settings.clone()),
            reporter: Reporter::default(),
            advisor: Advisor::default(),
            requests,
            outbox,
            samples: Vec::new(),
            work: FuturesUnordered::new(),
            flushes: BTreeMap::new(),
            merges: Vec::new(),
            surveys: FuturesUnordered::new(),
            throttled: None,
            throttle_logged_at: None,
        };
        compactor.serve_reports(events.clone());
        compactor.runtime().spawn(controller.run(inbox));
        compactor.runtime().spawn(compactor.clone().keep_sampling(to_sample, events.clone()));
        compactor.runtime().spawn(compactor.clone().keep_reporting(to_send, events));
    }

    async fn run(mut self, mut inbox: mpsc::Receiver<Event>) {
        let compactor = self.compactor.clone();
        loop {
            let mut tick = pin!(compactor.runtime().sleep(compactor.settings.tick));
            loop {
                tokio::select! {
                    biased;
                    Some((tree, outcome)) = self.work.next() => {
                        self.flushes.remove(&tree);
                        self.policy.note_end(tree, outcome);
                    }
                    Some(survey) = self.surveys.next() => compactor.deal_compactions(survey, &mut self.merges),
                    () = &mut tick => break,
                    Some(event) = inbox.recv() => self.hear(event),
                }
            }
            // On a saturated instance, events and the tick are often due together.
            std::iter::from_fn(|| inbox.try_recv().ok())
                .take(EVENTS_MAX)
                .for_each(|it| self.hear(it));
            self.start_merges();
            self.tick(&compactor);
        }
    }

    fn hear(&mut self, event: Event) {
        match event {
            Event::Report { from, report, reply } => {
                _ = reply.send(self.advisor.hear(from, report, &mut self.policy));
            }
            Event::Handover(handover) => {
                self.reporter.note_handover(&handover, |tree| self.compactor.other_home(tree));
            }
            Event::Sample(sample) => self.samples.push(sample),
        }
    }

    fn start_merges(&mut self) {
        if self.surveys.is_empty() {
            // Only before a survey: one that began earlier may still list the inputs of a merge that has ended.
            self.merges.retain_mut(|job| !job.has_ended());
            self.surveys.push(self.compactor.clone().survey_runs().boxed());
        }
        if let Some(Some(survey)) = self.surveys.next().now_or_never() {
            self.compactor.deal_compactions(survey, &mut self.merges);
        }
    }

    fn tick(&mut self, compactor: &Compactor) {
        let is_rival = compactor.runtime().buggify("flush: a rival");
        let home_of = |tree| compactor.other_home(tree).filter(|_| !is_rival);
        let (hub, me) = (home_of(TreeId::MANIFESTS), compactor.database().me());
        let is_home = hub.is_none() || compactor.router.owners().contains(&me);
        let hub_for_misses = hub.filter(|_| !is_home);
        let activities =
            self.reporter.next(&compactor.router, &mut self.policy, home_of, hub_for_misses);
        let is_own = |tree| home_of(tree).is_none();
        let load = self.read_load(is_home, &is_own);
        let mut plan = self.policy.plan(&load);
        self.start_work(&mut plan);
        self.set_rates(&plan, &load);
        self.set_throttle(plan.throttle, &load);
        for request in plan.samples {
            let is_census = matches!(request, SampleRequest::Census(_));
            if !(is_census && compactor.runtime().planted(Bug("CrowdingIsIgnored"))) {
                _ = self.requests.send(request);
            }
        }
        let hub = match hub {
            Some(hub) => Hub::Elsewhere(hub, plan.outlook),
            None => Hub::Here(self.advisor.advise(plan.outlook)),
        };
        // A report that is lost only puts a flush or a retrieval off.
        _ = self.outbox.try_send(Mail { activities, hub });
    }

    fn read_load<'a>(&mut self, is_home: bool, is_own: &'a dyn Fn(TreeId) -> bool) -> Load<'a> {
        let Compactor { router, counters, spared_depths, .. } = &self.compactor;
        let (database, runtime) = (router.database(), self.compactor.runtime());
        let (manifests, pages) = (database.known_manifests(), database.forest().pages());
        let (statistics, space) = (pages.statistics(), self.compactor.space.get());
        let trees = BTreeMap::from_iter(manifests.iter().map(|(&tree, manifest)| {
            let load = TreeLoad {
                run_bytes: manifest.levels.bytes(),
                depth: manifest.levels.depth(),
                spared_depth: spared_depths.read(|it| it.get(&tree).copied()),
                debt_bytes: manifest.levels.debt_bytes(),
            };
            (tree, load)
        }));
        let merges = self.merges.iter().map(|job| job.load);
        Load {
            now: runtime.now(),
            is_home,
            is_own,
            merges: merges.filter(|it| trees.contains_key(&it.tree)).collect(),
            trees,
            merging_members: self.compactor.merging_members().len().max(1),
            write_time: database.runs().take_write_time(),
            cache: CacheLoad {
                capacity_pages: statistics.cache_capacity,
                used_pages: statistics.cached_pages,
                lookup_sampling: database.settings().growth_sampling,
            },
            log: LogLoad {
                used_bytes: statistics.redo_bytes,
                capacity_bytes: match runtime.planted(Bug("AdmissionIgnoresCheckpoints")) {
                    true => u64::MAX,
                    false => statistics.redo_capacity,
                },
                pages_written: statistics.pages_written,
                late_pages: pages.late_checkpoint_pages(),
                target_bytes: pages.redo_target_bytes(),
                dirt: Vec::from_iter(database.meters().dirt.take()),
            },
            space,
            extent_bytes: self.compactor.extent_size(),
            are_burials_due: space.is_tight
                && is_home
                && manifests.values().any(|it| it.levels.burials().next().is_some()),
            is_flushing: Arc::strong_count(&counters.under_way) > 1
                && !runtime.planted(Bug("AdmissionIgnoresFlushes")),
            are_clients_waiting: router.pressure().is_some(),
            done: Work {
                calls: router.admitted_calls() as f64,
                commits: database.counts().commits as f64,
                added_bytes: database.meters().growth.of_small_commits() as f64,
                flushed_bytes: counters.passed_leaves.load(Relaxed) as f64 * LEAF_BYTES as f64
                    / 2.0,
            },
            samples: std::mem::take(&mut self.samples),
        }
    }

    fn start_work(&mut self, plan: &mut Plan) {
        if let Some(flush) = plan.flush.take() {
            let (tree, pace) = (flush.tree, Pace::new(plan.flush_rate(flush.cause)));
            self.flushes.insert(tree, (flush.cause, pace.clone()));
            self.spawn(tree, self.compactor.clone().flush_or_rest(flush, pace));
        }
        if let Some((tree, retrieval)) = plan.retrieval.take() {
            self.spawn(tree, self.compactor.clone().retrieve_or_rest(tree, retrieval));
        }
    }

    fn spawn(&self, tree: TreeId, work: impl Future<Output = Outcome> + Send + 'static) {
        let task = self.compactor.runtime().spawn_owned(work);
        self.work.push(task.map(move |it| (tree, it.unwrap_or(Outcome::Abandoned))).boxed());
    }

    fn set_rates(&self, plan: &Plan, load: &Load) {
        self.flushes.values().for_each(|(cause, pace)| pace.set(plan.flush_rate(*cause)));
        let is_forced = self.compactor.runtime().buggify("compaction: thrift");
        self.compactor
            .database()
            .runs()
            .set_thrift(plan.is_thrifty || is_forced && !load.space.is_tight);
        let merges = self.merges.iter().filter(|job| load.has_runs(job.load.tree));
        merges.zip(&plan.merge_rates).for_each(|(job, &rate)| job.pace.set(rate));
    }

    fn set_throttle(&mut self, throttle: Option<Throttle>, load: &Load) {
        self.compactor.router.admit_at_most(throttle.map(|it| it.calls_per_second));
        let next = throttle.map(|it| (it.limit, load.now));
        if let Some((limit, since)) = std::mem::replace(&mut self.throttled, next) {
            let counter = &self.compactor.counters.throttled_microseconds[limit as usize];
            counter.fetch_add((load.now - since).as_micros() as u64, Relaxed);
        }
        let Some(Throttle { calls_per_second, limit, .. }) = throttle else { return };
        self.compactor.runtime().probe("flush: work was held to its pace");
        if self.throttle_logged_at.is_none_or(|at| load.now - at >= THROTTLE_LOG_INTERVAL) {
            self.throttle_logged_at = Some(load.now);
            tracing::info!(
                limit = %limit.name(),
                calls_per_second = calls_per_second as u64,
                depth = load.depth(),
                debt_bytes = load.debt_bytes(),
                "new work is throttled, as the background work is behind"
            );
        }
    }
}

impl Compactor {
    /// The home of a tree of which no key is at home here. Each home of a divided tree goes by what it sees itself.
    fn other_home(&self, tree: TreeId) -> Option<Member> {
        self.router.other_owner(tree, &[]).filter(|_| self.router.own_ranges(tree).is_empty())
    }
}
