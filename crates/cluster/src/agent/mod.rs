//! The tasks of one incarnation, and what they share.
//!
//! Heartbeats, ballots and fences run on a thread of their own, so that a busy node is not taken
//! for a dead one. Confirmations and the publishing of views run among the node's ordinary tasks.

pub(crate) mod clocks;
mod confirm;
mod disks;
mod enforce;
mod peers;
mod publish;
mod stamp;
mod steward;
mod strangers;
mod trials;
mod watchdog;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use conclave_mesh::Mesh;
use conclave_runtime::{Instant, Listener, Runtime, Scope, Watched};
use conclave_types::{DiskId, Epoch, Level, Member, NodeId};
use parking_lot::Mutex;

use crate::jobs::Jobs;
use crate::knowledge::Knowledge;
use crate::record::{FORMATTER, Record, Token};
use crate::takeover::TakeoverClock;
use crate::waits::Waits;
use crate::{Config, Error, Evicted, Settings, View};
use confirm::Rounds;
use disks::DiskLink;
use strangers::Strangers;

/// How long the tasks keep up their hurried pace after an alarm, in beat periods.
const HURRIED_BEATS: u32 = 2;

pub(crate) struct Agent {
    /// The service's own thread.
    pub runtime: Runtime,
    /// The node's ordinary threads.
    workers: Runtime,
    pub config: Config,
    token: Token,
    knowledge: Mutex<Knowledge>,
    /// Copies of the fields of `knowledge` with the same names, for tasks to wait on.
    pub record: Watched<Option<Arc<Record>>>,
    settled: Watched<Option<Arc<Record>>>,
    alarm: Watched<Alarm>,
    disks: Mutex<BTreeMap<DiskId, DiskLink>>,
    pub strangers: Mutex<Strangers>,
    /// A copy of [`Knowledge::detours`], at most a beat old.
    detours: Watched<BTreeSet<DiskId>>,
    /// And of [`Knowledge::quicker_members`].
    pub quicker_members: Watched<Vec<Member>>,
    /// The highest round used or seen. Held for a whole ballot, so that a node never outbids itself.
    round: tokio::sync::Mutex<u64>,
    /// The last epoch that a ballot of this node decided, and when that ballot began.
    decided_here: Mutex<Option<(Epoch, Instant)>>,
    /// The longest that this node has lately waited for the first vote on a request, and when that came.
    last_vote: Mutex<Option<(Instant, Duration)>>,
    /// When one of the node's ordinary tasks was last seen to run.
    progress_at: Mutex<Instant>,
    pub rounds: Rounds,
    pub waits: Waits,
    pub jobs: Jobs,
    pub takeover: TakeoverClock,
    pub in_contact: AtomicBool,
    pub has_answers: AtomicBool,
    /// Set before the first view is published.
    pub admission: OnceLock<(Member, Mesh)>,
    pub standing: Watched<Standing>,
    /// Those of the view in `standing`.
    pub epoch: AtomicU64,
    pub is_primary: AtomicBool,
    /// [`View::logs_whole_in`], as far as this member has proved it. Below level 7 nothing else has it.
    pub logs_whole_in: AtomicU64,
    /// What `standing` has, for those who must take no lock. They are changed under that lock.
    pub view: arc_swap::ArcSwapOption<View>,
    pub has_ended: AtomicBool,
    /// Why a node that was never admitted gave up.
    pub failure: Mutex<Option<Error>>,
    scope: Mutex<Option<Scope>>,
}

#[derive(Default)]
pub(crate) struct Standing {
    pub view: Option<Arc<View>>,
    pub ended: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Alarm {
    count: u64,
    hurry_until: Instant,
}

impl Agent {
    /// Starts to ask for admission as `node`. `first_record` is for disks that hold none yet.
    pub async fn start(
        runtime: &Runtime,
        config: &Config,
        node: NodeId,
        first_record: Option<Record>,
    ) -> Result<Arc<Self>, Error> {
        let scope = runtime.scope();
        let (workers, runtime) = (scope.runtime(), scope.runtime().dedicated("cluster"));
        let (mut heartbeats, mut mesh) = (None, None);
        if node != FORMATTER {
            let addresses = config.nodes.get(&node).ok_or(Error::UnknownNode(node))?;
            heartbeats = Some(listen(&runtime, &addresses.heartbeat, &config.settings).await?);
            mesh = Some(listen(&workers, &addresses.mesh, &config.settings).await?);
        }
        let (token, now) = (Token(runtime.random()), runtime.now());
        let agent = Arc::new(Self {
            runtime: runtime.clone(),
            workers: workers.clone(),
            config: config.clone(),
            token,
            knowledge: Mutex::new(Knowledge::new(config, node, token, now)),
            record: Watched::default(),
            settled: Watched::default(),
            alarm: Watched::default(),
            disks: Mutex::default(),
            strangers: Mutex::default(),
            detours: Watched::default(),
            quicker_members: Watched::default(),
            round: tokio::sync::Mutex::default(),
            decided_here: Mutex::default(),
            last_vote: Mutex::default(),
            progress_at: Mutex::new(now),
            rounds: Rounds::default(),
            waits: Waits::default(),
            jobs: Jobs::default(),
            takeover: TakeoverClock::default(),
            in_contact: AtomicBool::new(true),
            has_answers: AtomicBool::new(true),
            admission: OnceLock::new(),
            standing: Watched::default(),
            epoch: AtomicU64::default(),
            logs_whole_in: AtomicU64::default(),
            is_primary: AtomicBool::default(),
            view: Default::default(),
            has_ended: AtomicBool::new(false),
            failure: Mutex::default(),
            scope: Mutex::new(Some(scope)),
        });
        agent.know(|knowledge| first_record.map(|record| knowledge.learn(record)));
        runtime.spawn(agent.clone().keep_disk_links());
        if node != FORMATTER && !config.remembered_disks.is_empty() {
            runtime.spawn(agent.clone().ask_remembered_disks());
        }
        if let Some(listener) = heartbeats {
            runtime.spawn(agent.clone().answer_peers(listener));
            runtime.spawn(agent.clone().keep_peer_links());
            runtime.spawn(agent.clone().look_beyond_the_record());
        }
        runtime.spawn(agent.clone().act_on_verdicts());
        runtime.spawn(agent.clone().enforce_records());
        runtime.spawn(watchdog::EndOnDrop(agent.clone()).watch());
        workers.spawn(agent.clone().publish_views(mesh));
        workers.urgent().spawn(agent.clone().run_confirmations());
        Ok(agent)
    }

    fn settings(&self) -> &Settings {
        &self.config.settings
    }

    /// Reads or adds to what this node knows, and wakes whoever that concerns.
    pub fn know<R>(&self, visit: impl FnOnce(&mut Knowledge) -> R) -> R {
        let mut knowledge = self.knowledge.lock();
        let now = self.runtime.now();
        knowledge.advance(now);
        let result = visit(&mut knowledge);
        if knowledge.take_alarm() {
            let level = knowledge.record.as_ref().map(|record| record.view.level);
            if let Err(outdated) = self.config.credentials.follow(level.unwrap_or_default()) {
                drop(knowledge);
                self.fail(outdated.into());
                return result;
            }
            if let Some(record) = &knowledge.record {
                let is_member = record.member_with(self.token).is_some();
                self.takeover.note_history(&record.history, is_member, now);
            }
            self.record.set(knowledge.record.clone());
            self.settled.set(knowledge.settled.clone());
            let hurry_until = now + self.settings().beat_period * HURRIED_BEATS;
            self.alarm.update(|alarm| *alarm = Alarm { count: alarm.count + 1, hurry_until });
        }
        let ousted = knowledge.ousted;
        drop(knowledge);
        if ousted {
            self.end("the cluster evicted it");
        }
        result
    }

    /// Takes the bytes of a decided record.
    fn learn(&self, bytes: &[u8]) {
        if let Some(record) = self.decode(bytes) {
            self.know(|knowledge| knowledge.learn(record));
        }
    }

    /// A node that cannot read a record must not act on older ones.
    fn decode(&self, bytes: &[u8]) -> Option<Record> {
        let followed = self.config.credentials.follow(Level::of_record(bytes).unwrap_or_default());
        let record = followed.map_err(Error::from).and_then(|()| Record::decode(bytes));
        record.map_err(|error| self.fail(error)).ok()
    }

    /// Ends this incarnation, for a reason that would end the next one too.
    fn fail(&self, error: Error) {
        tracing::error!(%error, "cannot be a member");
        *self.failure.lock() = Some(error);
        self.end("its program does not suit the disks");
    }

    /// Ends this incarnation. Its sockets close, so the others evict it at once if they have not.
    pub fn end(&self, why: &str) {
        let Some(scope) = self.scope.lock().take() else { return };
        self.standing.update(|standing| {
            self.has_ended.store(true, std::sync::atomic::Ordering::SeqCst);
            standing.ended = true;
        });
        self.rounds.end();
        if let Some((member, _)) = self.admission.get() {
            tracing::info!(%member, "no longer a member: {why}");
        }
        drop(scope);
    }

    /// Waits for a published view that satisfies `condition`.
    pub async fn view_where(
        &self,
        condition: impl Fn(&View) -> bool,
    ) -> Result<Arc<View>, Evicted> {
        let find = |standing: &Standing| match standing.ended {
            true => Some(Err(Evicted)),
            false => standing.view.clone().filter(|view| condition(view)).map(Ok),
        };
        self.standing.wait_for(find).await
    }

    /// Waits for a record other than that of `epoch`.
    async fn record_other_than(&self, epoch: Option<Epoch>) -> Arc<Record> {
        self.record.wait_for(|record| record.clone().filter(|it| Some(it.epoch()) != epoch)).await
    }

    /// Waits for one beat period, or less if an epoch is expected. `seen` is the alarm as it was
    /// before the caller last looked at anything, so that one raised since is not slept through.
    async fn rest(&self, seen: Alarm) {
        self.rest_for(self.settings().beat_period, seen).await;
    }

    async fn rest_for(&self, usual: Duration, seen: Alarm) {
        let is_hurried = self.runtime.now() < seen.hurry_until;
        let period = if is_hurried { self.settings().hurried_period } else { usual };
        let _ = self.runtime.timeout(period, self.alarm.wait_until(|&alarm| alarm != seen)).await;
    }

    /// The same, but for no less than `gap`.
    async fn rest_at_least(&self, gap: Duration, usual: Duration, seen: Alarm) {
        let until = self.runtime.now() + gap;
        self.rest_for(usual, seen).await;
        if self.runtime.now() < until {
            self.runtime.sleep_until(until).await;
        }
    }

    /// How long the node that is `rank`th in line leaves a step to those before it. A ballot that began
    /// within the two round trips of another's would spoil it.
    fn turn(&self, rank: usize) -> Duration {
        let stagger = self.settings().stagger;
        let lag = self.know(|knowledge| knowledge.vote_lag());
        let Some(ahead) = (rank as u32).checked_sub(1) else { return Duration::ZERO };
        stagger + stagger / 4 * ahead + 2 * lag * (ahead + 1)
    }
}

/// The last incarnation's tasks may take a moment to let go of the address.
async fn listen(runtime: &Runtime, address: &str, settings: &Settings) -> Result<Listener, Error> {
    // Only its own rests count as waiting: a pause of the process holds those tasks up too.
    let mut waited = Duration::ZERO;
    loop {
        match runtime.listen(address) {
            Ok(listener) => return Ok(listener),
            Err(_) if waited < settings.node_timeout => {
                runtime.sleep(settings.hurried_period).await;
                waited += settings.hurried_period;
            }
            Err(source) => return Err(Error::Listen { address: address.to_owned(), source }),
        }
    }
}
