//! Episodes of faults.
//!
//! Faults that destroy nothing strike in any number: the cluster may then wait, but never answer
//! wrongly. Data is destroyed in one failure group only, while the others are sound, and is made
//! good before they are harmed. That is what the interface promises to survive.

use std::sync::Arc;
use std::time::Duration;

use conclave_instance::{Stack, Stop};
use conclave_pages::{Event, Observation};
use conclave_simulator::{
    DeviceFailure, DeviceSpeed, Drive, Fault, Mayhem, Probe, Process, Snapshot, World,
};
use conclave_storage::{Error, Options};
use conclave_types::NodeId;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::client::Client;
use crate::files::inside;
use crate::ledger::Ledger;
use crate::run::{MILLISECOND, PATIENCE, Run, SECOND, Trouble};

const EPISODES: u64 = 3;
const SLOWEST_OPERATION: Duration = Duration::from_secs(3);

/// The beginnings of the names of the probes at which a process may be struck.
const MOMENTS: &[&str] = &[
    "cluster: step",
    "storage: step",
    "storage: a",
    "redo: ",
    "pages: ",
    "pages: a dead log",
    "pages: a checkpoint is",
    "tree: ",
    "snapshot: ",
    "snapshot: an answer",
    "placement: ",
    "forward: ",
    "bulk load",
    "backup: commits",
    "instance: step",
    "pages: a draining",
    "scrub: ",
    "flush: ",
    "compaction: ",
    "sql: waited",
    "sql: turned",
    "sql: forwarded",
    ADOPTION,
];

const MOMENTS_OF_A_HUB: &[&str] = &[
    "sql: forwarded",
    "sql: forwarded",
    "sql: forwarded",
    "pages: a checkpoint is",
    "snapshot: before-images",
    "sql: an interactive",
];

const MOMENTS_OF_SUCCESSION: &[&str] = &[
    ADOPTION,
    "redo: sealing",
    "pages: a standby recovered",
    "pages: a lost page was",
    "pages: a dead log",
    "forward: ",
];

/// While a lock or a sequence changes its master.
const MOMENTS_OF_MASTERS: &[&str] =
    &["masters: committed a term", "masters: called the roll", "locks: ", "sequences: ", ADOPTION];

/// Every step of a flush and of a compaction, and the rare ways of reading their runs.
const MOMENTS_OF_RUNS: &[&str] = &[
    "flush: a leaf was marked",
    "flush: copied",
    "runs: a write began",
    "flush: written",
    "transaction: an edit of a manifest is about",
    "transaction: an edit of a manifest was committed",
    "flush: published",
    "flush: a leaf was trimmed",
    "compaction: merged",
    "compaction: published",
    "compaction: a run was deleted",
    "sweep: ",
    "transaction: a manifest was too old",
    "transaction: a run was deleted",
];

/// The steps that every flush, compaction and retrieval takes.
pub const STEPS_OF_RUNS: &[&str] = &[
    "flush: a leaf was marked",
    "flush: copied",
    "runs: a write began",
    "flush: written",
    "transaction: an edit of a manifest is about",
    "transaction: an edit of a manifest was committed",
    "flush: published",
    "flush: a leaf was trimmed",
    "compaction: merged",
    "compaction: published",
    "compaction: a run was deleted",
    "retrieval: marked",
    "retrieval: promoted",
    "retrieval: published",
    "retrieval: trimmed",
];

/// How many kinds of fault [`Faults::strike_step`] knows.
pub const FAULTS_AT_A_STEP: u64 = 12;

/// Stands for a change of membership, as the page layer takes it up.
const ADOPTION: &str = "adoption";

/// Stands for the moment before one chosen instance cuts its own log.
const CUT: &str = "cut";

/// What the ambush waits for, and whom it tells of the process that it has paused.
type Ambush = Arc<Mutex<Option<(&'static str, oneshot::Sender<Process>)>>>;

pub struct Faults {
    run: Run,
    ledger: Ledger,
    world: World,
    nodes: Vec<Process>,
    ambush: Ambush,
    cutter: Arc<Mutex<Option<Process>>>,
    /// When the last operation that was given to a slowed device will have ended.
    slow_until: Mutex<Duration>,
}

impl Faults {
    pub fn new(ledger: &Ledger) -> Self {
        let run = &ledger.run;
        let (world, ambush) = (run.world.clone(), Ambush::default());
        let spring = |ambush: &Ambush, name: &str, process: &Process| {
            let sprung = ambush.lock().take_if(|(moment, _)| name.starts_with(*moment));
            if let Some((_, sender)) = sprung {
                process.pause();
                drop(sender.send(process.clone()));
            }
        };
        let (at_probes, at_events) = (ambush.clone(), ambush.clone());
        world.observe(move |origin, Probe(name)| spring(&at_probes, name, &origin.process));
        let cutter = Arc::new(Mutex::new(None));
        let chosen = cutter.clone();
        world.observe(move |origin, Observation { member, event }| match event {
            Event::Adopted { .. } => spring(&at_events, ADOPTION, &origin.process),
            Event::Cut { log, .. }
                if log == member && chosen.lock().as_ref() == Some(&origin.process) =>
            {
                spring(&at_events, CUT, &origin.process);
            }
            _ => {}
        });
        let nodes = run.cluster.nodes();
        let slow_until = Mutex::default();
        Self { run: run.clone(), ledger: ledger.clone(), world, nodes, ambush, cutter, slow_until }
    }

    /// Goes through a few episodes. The last one's faults are over, but not its consequences.
    pub async fn strike(&self) {
        let slewed = if self.world.chance(0.3) { self.slew_clocks() } else { Vec::new() };
        self.run.sleep_up_to(2 * SECOND).await;
        for _ in 0..EPISODES {
            match self.run.below(12) {
                0 => self.replace_disks().await,
                1 => self.fill_the_group().await,
                count => {
                    let faults = (0..1 + count % 3).map(|_| self.any_passing_fault());
                    join_all(faults).await;
                }
            }
            self.run.sleep_up_to(*self.world.choose(&[10 * MILLISECOND, 3 * SECOND])).await;
        }
        if self.world.chance(0.15) {
            self.corrupt_a_disk().await;
        }
        slewed.iter().for_each(|process| process.slew_clocks(0));
        self.run.rush(50 * MILLISECOND);
    }

    /// Strikes the hub or one of its partners again and again, and often another soon afterwards.
    pub async fn strike_hubs(&self) {
        for _ in 0..2 * EPISODES {
            self.world.sleep(self.world.random_duration(SECOND..4 * SECOND)).await;
            let stack = self.run.any_stack().await;
            let (statistics, pages) = (stack.router.statistics(), stack.pages);
            let [hub, standby] = [statistics.hub, statistics.standby]
                .map(|it| it.map_or_else(|| self.run.any_instance(), |member| member.node.0));
            if self.world.chance(0.5) {
                stack.runtime.spawn(async move { drop(pages.checkpoint().await) });
            }
            self.work_up_to_it().await;
            let first = *self.world.choose(&[hub, hub, hub, standby, self.run.any_instance()]);
            let second = *self.world.choose(&[hub, standby, self.run.any_instance()]);
            if self.world.chance(0.3) {
                self.kill_before_its_cut(hub).await;
            } else {
                self.strike_at(self.world.choose::<&str>(MOMENTS_OF_A_HUB), first).await;
            }
            if self.world.chance(0.6) {
                self.strike_at(self.world.choose::<&str>(MOMENTS_OF_SUCCESSION), second).await;
            }
            self.run.sleep_up_to(self.length()).await;
            self.nodes.iter().for_each(Process::revive);
        }
        self.run.rush(50 * MILLISECOND);
    }

    /// Strikes any of the instances, one soon after another, while trees move and are flushed.
    pub async fn strike_homes(&self) {
        const MOMENTS_OF_HOMES: &[&str] = &[
            "placement: a group was moved",
            "placement: a group was gathered",
            "locks: a domain followed its home",
            "flush: copied",
            "flush: published",
        ];
        for episode in 0..2 * EPISODES as usize {
            self.world.sleep(self.world.random_duration(SECOND..3 * SECOND)).await;
            let moment = MOMENTS_OF_HOMES[episode % MOMENTS_OF_HOMES.len()];
            self.catch(moment, 2 * SECOND).await.inspect(Process::resume);
            let share = *self.world.choose(&[0.3, 0.3, 0.7]);
            for victim in Vec::from_iter(self.run.instances().filter(|_| self.world.chance(share)))
            {
                let moments = *self.world.choose(&[MOMENTS_OF_A_HUB, MOMENTS_OF_SUCCESSION]);
                self.strike_at(self.world.choose::<&str>(moments), victim).await;
            }
            self.run.sleep_up_to(self.length()).await;
            self.nodes.iter().for_each(Process::revive);
        }
    }

    /// Strikes the hub, which masters most, or an origin, and often another as the masters change.
    pub async fn strike_masters(&self) {
        self.strike_a_roll_call().await;
        for _ in 0..EPISODES {
            self.run.sleep_up_to(3 * SECOND).await;
            for _ in 0..=self.run.below(2) {
                let hub = self.run.cluster.stack(self.run.any_instance());
                let hub = hub.and_then(|stack| stack.router.statistics().hub);
                let victim = hub.filter(|_| self.world.chance(0.5));
                let victim = victim.map_or_else(|| self.run.any_instance(), |hub| hub.node.0);
                self.strike_at(self.world.choose::<&str>(MOMENTS_OF_MASTERS), victim).await;
            }
            self.run.sleep_up_to(self.length()).await;
            self.nodes.iter().for_each(Process::revive);
        }
    }

    /// A member falls silent just before a new master calls it, and then dies.
    async fn strike_a_roll_call(&self) {
        self.run.sleep_up_to(2 * SECOND).await;
        self.any_node().restart();
        let Some(master) = self.catch("masters: committed a term", 3 * SECOND).await else {
            return;
        };
        let others = Vec::from_iter(self.nodes.iter().filter(|&node| *node != master));
        let member = *self.world.choose(&others);
        member.pause();
        master.resume();
        self.run.sleep_up_to(SECOND).await;
        member.restart();
    }

    /// Catches an instance at a step of its work on runs, and has any fault come just then.
    pub async fn strike_runs(&self) {
        for _ in 0..2 * EPISODES {
            self.run.sleep_up_to(2 * SECOND).await;
            self.run.rush(20 * MILLISECOND);
            let moment = self.world.choose::<&str>(MOMENTS_OF_RUNS);
            let Some(victim) = self.catch(moment, 2 * SECOND).await else { continue };
            if self.world.chance(0.4) {
                self.harm(victim, self.length()).await;
                continue;
            }
            // Even a short pause lets its rivals overtake it.
            self.run.sleep_up_to(*self.world.choose(&[MILLISECOND, SECOND / 2])).await;
            victim.resume();
            match self.run.below(10) {
                0 => self.isolate(&victim).await,
                1 => self.harm(self.any_node(), self.length()).await,
                2 => self.harm(self.any_disk(), self.length()).await,
                3 | 4 => self.blackout().await,
                5 => self.split().await,
                6 => self.trouble_devices().await,
                7 => self.drain().await,
                8 => self.deaths_in_a_row().await,
                _ => {}
            }
        }
        match self.run.below(6) {
            0 => self.replace_disks().await,
            1 => self.fill_the_group().await,
            2 => self.corrupt_a_disk().await,
            _ => {}
        }
        self.run.rush(50 * MILLISECOND);
    }

    /// Both disks of one pair after another take seconds over each block, and any other fault comes meanwhile.
    pub async fn strike_pairs(&self) {
        for _ in 0..EPISODES {
            let view = self.run.any_stack().await.membership.view();
            let pair = self.world.choose(&view.mirror_sets).iter();
            let disks = Vec::from_iter(pair.map(|disk| self.run.cluster.disk(disk.0)));
            let limit = |speed| disks.iter().for_each(|it| self.world.limit_link_speed(it, speed));
            limit(*self.world.choose(&[30_000, 100_000]));
            self.run.rush(200 * MILLISECOND);
            self.world.sleep(self.world.random_duration(2 * SECOND..6 * SECOND)).await;
            // It outlasts the other fault, but not one that waits for the cluster to be well.
            let mut fault = Box::pin(self.any_passing_fault());
            let has_ended = self.world.runtime().timeout(16 * SECOND, &mut fault).await.is_ok();
            limit(1 << 40);
            if !has_ended {
                fault.await;
            }
            self.run.sleep_up_to(8 * SECOND).await;
        }
    }

    /// Waits for as long as it takes to catch an instance at `step`, and has just this `fault` come then.
    pub async fn strike_step(&self, step: &'static str, fault: u64) {
        let victim = self.catch(step, 2 * PATIENCE).await;
        let victim = victim.unwrap_or_else(|| panic!("nobody came to {step:?}"));
        if fault < 4 {
            if fault > 0 {
                victim.resume();
                [Process::kill, Process::cut_power, Process::hang][fault as usize - 1](&victim);
            }
            self.world.sleep(self.length()).await;
            return victim.revive();
        }
        victim.resume();
        match fault {
            4 => self.isolate(&victim).await,
            5 => self.harm(self.any_node(), self.length()).await,
            6 => self.harm(self.any_disk(), self.length()).await,
            7 => self.blackout().await,
            8 => self.split().await,
            9 => self.trouble_devices().await,
            10 => self.drain().await,
            _ => self.deaths_in_a_row().await,
        }
    }

    pub fn run(&self) -> &Run {
        &self.run
    }

    /// The others cut their logs, so that of instance `id` keeps changes older than some that are gone.
    async fn kill_before_its_cut(&self, id: u16) {
        let (node, Stack { runtime, pages, .. }) =
            (self.run.cluster.node(id), self.run.any_stack().await);
        *self.cutter.lock() = Some(node.clone());
        runtime.spawn(async move { drop(pages.checkpoint().await) });
        self.catch(CUT, 2 * SECOND).await;
        self.run.sleep_up_to(100 * MILLISECOND).await;
        node.kill();
    }

    /// Stops instance `id` just after anyone has come to `moment`, or else a little later.
    async fn strike_at(&self, moment: &'static str, id: u16) {
        self.run.rush(300 * MILLISECOND);
        if let Some(witness) = self.catch(moment, 300 * MILLISECOND).await {
            witness.resume();
        }
        self.run.sleep_up_to(Duration::from_micros(100 << self.run.below(8))).await;
        self.run.rush(20 * MILLISECOND);
        let node = self.run.cluster.node(id);
        match self.run.below(8) {
            0..=4 => node.kill(),
            5 => node.pause(),
            6 => node.cut_power(),
            _ => {
                let stop = self.run.cluster.stop(id, Stop::Drain);
                let _ = self.run.runtime.timeout(self.length(), stop).await;
                node.kill();
            }
        }
    }

    pub async fn any_passing_fault(&self) {
        self.run.sleep_up_to(*self.world.choose(&[MILLISECOND, 2 * SECOND])).await;
        self.work_up_to_it().await;
        let fault: BoxFuture<()> = match self.run.below(23) {
            0..=3 => Box::pin(self.harm(self.any_node(), self.length())),
            4 => Box::pin(self.harm(self.any_disk(), self.length())),
            5 | 6 => Box::pin(self.deaths_in_a_row()),
            7 | 8 => Box::pin(self.lie_in_ambush()),
            9 => Box::pin(self.blackout()),
            10 | 11 => Box::pin(self.split()),
            12 | 13 => Box::pin(self.trouble_devices()),
            14 => Box::pin(self.leave()),
            20..=22 => Box::pin(self.drain()),
            15 | 16 => Box::pin(self.ask_a_sleeper(false)),
            _ => Box::pin(self.mayhem()),
        };
        fault.await;
    }

    /// Returns at the height of a rush.
    async fn work_up_to_it(&self) {
        let lead = *self.world.choose(&[20, 50, 150]) * MILLISECOND;
        self.run.rush(lead + 20 * MILLISECOND);
        self.world.sleep(lead).await;
    }

    /// Some faults are too short to be noticed, and a few outlast every timeout.
    fn length(&self) -> Duration {
        let longest = *self.world.choose(&[20, 300, 1500, 4000, 4000, 6000, 6000, 16_000]);
        self.world.random_duration(longest * MILLISECOND / 2..longest * MILLISECOND)
    }

    /// Often the control node, which is usually the hub as well.
    fn any_node(&self) -> Process {
        let stack = self.run.cluster.stack(self.run.any_instance());
        match stack.filter(|_| self.world.chance(0.3)) {
            Some(stack) => self.run.cluster.node(stack.membership.view().control.node.0),
            None => self.world.choose(&self.nodes).clone(),
        }
    }

    fn disks(&self) -> Vec<Process> {
        self.run.cluster.disks()
    }

    fn any_disk(&self) -> Process {
        self.world.choose(&self.disks()).clone()
    }

    fn drive_of(&self, disk: &Process) -> Drive {
        self.world.drive(&*disk.name())
    }

    fn everyone(&self) -> Vec<Process> {
        [&self.nodes[..], &self.disks()].concat()
    }

    /// Stops `victim` in some way for a while.
    async fn harm(&self, victim: Process, length: Duration) {
        match self.run.below(8) {
            0..=2 => victim.kill(),
            3 => victim.cut_power(),
            4 => victim.hang(),
            _ => victim.pause(),
        }
        self.world.sleep(length).await;
        if self.world.chance(0.3) {
            self.work_up_to_it().await;
        }
        victim.revive();
    }

    /// Each death comes within moments of a change of membership, and so during a recovery.
    async fn deaths_in_a_row(&self) {
        for _ in 0..2 + self.run.below(4) {
            let victim = if self.world.chance(0.8) { self.any_node() } else { self.any_disk() };
            if victim.is_alive() && self.world.chance(0.6) {
                victim.kill();
            } else {
                victim.restart();
            }
            if let Some(adopter) = self.catch(ADOPTION, SECOND).await {
                adopter.resume();
            }
            self.run.rush(10 * MILLISECOND);
            self.run.sleep_up_to(Duration::from_micros(100 << self.run.below(12))).await;
        }
        self.run.sleep_up_to(SECOND).await;
        self.everyone().iter().for_each(Process::revive);
    }

    /// Pauses whichever process first comes to `moment`.
    async fn catch(&self, moment: &'static str, patience: Duration) -> Option<Process> {
        let (sender, mut receiver) = oneshot::channel();
        *self.ambush.lock() = Some((moment, sender));
        let caught = self.run.runtime.timeout(patience, &mut receiver).await;
        self.ambush.lock().take();
        caught.map_or_else(|_| receiver.try_recv().ok(), Result::ok)
    }

    /// Strikes a process on a rare path, to which another's death may have led it.
    async fn lie_in_ambush(&self) {
        let lure = async {
            if self.world.chance(0.6) {
                self.harm(self.any_node(), self.length()).await;
            }
        };
        let strike = async {
            if let Some(victim) = self.catch(self.world.choose::<&str>(MOMENTS), 3 * SECOND).await {
                if self.world.chance(0.3) {
                    victim.resume();
                    self.isolate(&victim).await;
                } else {
                    self.harm(victim, self.length()).await;
                }
            }
        };
        tokio::join!(biased; strike, lure);
    }

    /// Cuts `victim` from the instances, so that the disks are free to tell it of its eviction.
    async fn isolate(&self, victim: &Process) {
        let others = || self.nodes.iter().filter(|&node| node != victim);
        others().for_each(|other| self.world.cut(victim, other));
        self.world.sleep(self.length()).await;
        others().for_each(|other| self.world.repair_link(victim, other));
    }

    pub fn cut_all_power(&self) {
        self.everyone().iter().for_each(Process::cut_power);
    }

    /// All instances, all disks or everything goes down at once, and comes back bit by bit.
    async fn blackout(&self) {
        let groups = [self.nodes.clone(), self.disks(), self.everyone(), self.everyone()];
        let victims = self.world.choose(&groups);
        let stop = self.world.choose(&[Process::kill, Process::cut_power, Process::cut_power]);
        victims.iter().for_each(stop);
        self.revive_within(victims, self.length()).await;
    }

    async fn revive_within(&self, victims: &[Process], longest: Duration) {
        let revive = async |victim: &Process| {
            self.run.sleep_up_to(longest).await;
            victim.revive();
        };
        join_all(victims.iter().map(revive)).await;
    }

    /// Cuts some instances from the others, from disks, or from both. Clients still reach them all.
    async fn split(&self) {
        let (world, first) = (&self.world, self.any_node());
        let (near, mut far): (Vec<_>, Vec<_>) =
            self.nodes.iter().cloned().partition(|node| *node == first || world.chance(0.25));
        if world.chance(0.2) {
            far.clear();
        }
        let disk_share = *world.choose(&[0.0, 0.5, 1.0]);
        far.extend(self.disks().iter().filter(|_| world.chance(disk_share)).cloned());
        let links = || near.iter().flat_map(|near| far.iter().map(move |far| (near, far)));
        match self.run.below(4) {
            0 => links().for_each(|(near, far)| world.cut_one_way(near, far)),
            1 => links().for_each(|(near, far)| world.cut_one_way(far, near)),
            _ => world.partition(&near, &far),
        }
        world.sleep(self.length()).await;
        links().for_each(|(near, far)| world.repair_link(near, far));
    }

    /// Devices that share a controller or a file system go wrong together.
    async fn trouble_devices(&self) {
        let disks = if self.world.chance(0.3) { self.disks() } else { vec![self.any_disk()] };
        let drives = Vec::from_iter(disks.iter().map(|disk| self.drive_of(disk)));
        let failures = [
            DeviceFailure::Frozen,
            DeviceFailure::Writes,
            DeviceFailure::Reads,
            DeviceFailure::Full,
            DeviceFailure::Everything,
        ];
        let fails = self.world.chance(0.7);
        if fails {
            let failure = *self.world.choose(&failures);
            if matches!(failure, DeviceFailure::Reads | DeviceFailure::Everything) {
                self.run.expect(Trouble::ReadErrors);
            }
            drives.iter().for_each(|drive| drive.fail(failure));
        } else {
            let latency = MILLISECOND..SLOWEST_OPERATION / *self.world.choose(&[1, 8, 100]);
            let speed = DeviceSpeed { service: MILLISECOND, latency };
            drives.iter().for_each(|drive| drive.set_speed(speed.clone()));
        }
        self.world.sleep(self.length()).await;
        drives.iter().for_each(Drive::repair);
        if !fails {
            *self.slow_until.lock() = self.world.elapsed() + SLOWEST_OPERATION;
        }
    }

    /// An instance caches an account and is paused. The others change the account, and the instance
    /// wakes to a request for it, before it can have heard of its eviction. Its clock may have stood still.
    async fn ask_a_sleeper(&self, is_cut_off: bool) {
        let (instance, accounts) = (self.run.any_instance(), self.run.shape.accounts);
        let (sleeper, account) = (self.run.cluster.node(instance), 1 + self.run.below(accounts));
        let mut client = Client::new(&self.run, Some(instance), &[]).patient();
        let mut others = self.everyone();
        others.retain(|other| is_cut_off && *other != sleeper);
        let course = async {
            self.ledger.look(&mut client, &[account], None).await;
            sleeper.pause();
            others.iter().for_each(|other| self.world.cut(&sleeper, other));
            if self.world.seed() % 2 == 1 {
                sleeper.suspend();
            }
            self.ledger.pay_to(account).await;
            let wake = async {
                self.world.sleep(20 * MILLISECOND).await;
                sleeper.resume();
            };
            let accounts = [account];
            tokio::join!(biased; self.ledger.look(&mut client, &accounts, None), wake);
        };
        // Other faults may be in the way, or there may be no other instance.
        let _ = self.run.runtime.timeout(6 * SECOND, course).await;
        sleeper.resume();
        others.iter().for_each(|other| self.world.repair_link(&sleeper, other));
    }

    /// Sleepers that are cut off too, so that nothing tells them of their eviction, among other faults.
    pub async fn strike_sleepers(&self) {
        for _ in 0..EPISODES {
            self.run.sleep_up_to(3 * SECOND).await;
            self.ask_a_sleeper(true).await;
            if self.world.chance(0.5) {
                self.any_passing_fault().await;
            }
        }
    }

    /// An instance leaves of its own accord, as when it is stopped, and joins again.
    async fn leave(&self) {
        let Some(stack) = self.run.cluster.stack(self.run.any_instance()) else { return };
        let patience = self.length();
        stack.runtime.clone().spawn(async move {
            drop(stack.runtime.timeout(patience, stack.pages.checkpoint()).await);
            stack.membership.leave().await;
        });
        self.world.sleep(patience).await;
    }

    /// Instances are stopped in an orderly way, and started again. One may lose its ring between.
    async fn drain(&self) {
        let count = *self.world.choose(&[1, 1, 1, 2, self.nodes.len()]);
        let restart = async |_| {
            let (id, how) = (self.run.any_instance(), [Stop::Drain, Stop::Drain, Stop::Now]);
            let stop = self.run.cluster.stop(id, *self.world.choose(&how));
            let _ = self.run.runtime.timeout(2 * self.length(), stop).await;
            let node = self.run.cluster.node(id);
            node.kill();
            if self.world.chance(0.4) && !self.run.expects(Trouble::FullGroup) {
                let discard = |Stack { pages, stream, .. }| async move {
                    if stream.release_ring(NodeId(id)).await == Ok(true) {
                        drop(pages.discard_ring(NodeId(id)).await);
                    }
                };
                let discard = async { inside(self.run.any_stack().await, discard).await };
                let _ = self.run.runtime.timeout(self.length(), discard).await;
            }
            self.run.sleep_up_to(SECOND).await;
            node.revive();
            // It must have made its new ring before the disk group is filled.
            self.world.until(PATIENCE, || self.run.cluster.stack(id).is_some()).await;
        };
        join_all((0..count).map(restart)).await;
    }

    /// NTP slews some clocks, gently or as fast as chrony does. Returns their processes.
    fn slew_clocks(&self) -> Vec<Process> {
        let slewed = Vec::from_iter(self.everyone().into_iter().filter(|_| self.world.chance(0.4)));
        for process in &slewed {
            process.slew_clocks(*self.world.choose(&[-83_333, -3000, -500, 500, 3000, 83_333]));
        }
        slewed
    }

    /// Short faults of every kind, among them slow links, broken connections and clock jumps.
    async fn mayhem(&self) {
        let victims = self.world.choose(&[self.nodes.clone(), self.everyone()]).clone();
        let gentle = [Fault::SlowLink, Fault::BreakConnections, Fault::JumpClocks];
        let faults = self.world.choose(&[Fault::ALL, &gentle]).to_vec();
        let mayhem = Mayhem { faults, calm: Duration::ZERO..SECOND / 2, ..Mayhem::new(&victims) };
        mayhem.run(&self.world, 4 * SECOND).await;
    }

    /// Leaves no free extent for a while, during which an instance may have to recover or rejoin.
    async fn fill_the_group(&self) {
        self.run.expect(Trouble::FullGroup);
        let fill = |Stack { group, .. }| async move {
            group.create("filler", 0, Options::plain()).await?;
            let (mut size, mut step, mut has_fitted) = (0, 1 << 28, false);
            while step >= group.extent_size() {
                match group.extend("filler", size + step).await {
                    // Two of these did not fit before, so the group has grown: a disk was added.
                    Ok(()) if has_fitted => (size, step) = (size + step, 2 * step),
                    Ok(()) => (size, has_fitted) = (size + step, true),
                    Err(Error::NoSpace { .. }) => (step, has_fitted) = (step / 2, false),
                    Err(error) => return Err(error),
                }
            }
            Ok(())
        };
        let filled = async { inside(self.run.any_stack().await, fill).await };
        self.world.within(PATIENCE, filled).await;
        self.work_up_to_it().await;
        self.run.sleep_up_to(3 * SECOND).await;
        self.any_passing_fault().await;

        let empty = |Stack { group, .. }| async move { group.delete("filler").await };
        let emptied = async {
            while !matches!(
                inside(self.run.any_stack().await, empty).await,
                Some(Ok(()) | Err(Error::NotFound(_)))
            ) {
                self.world.sleep(SECOND).await;
            }
        };
        self.world.within(PATIENCE, emptied).await;
    }

    /// A failure group comes back blank or as it was earlier, perhaps while all else is down too.
    async fn replace_disks(&self) {
        let all = &self.run.cluster.deployment.config.disks;
        let group = self.world.choose(all).failure_group;
        let ids = all.iter().filter(|disk| disk.failure_group == group).map(|disk| disk.id.0);
        let mut victims = Vec::from_iter(ids.map(|id| self.run.cluster.disk(id)));
        let drives = Vec::from_iter(victims.iter().map(|disk| self.drive_of(disk)));
        let blank_or_old = |drive: &Drive| match self.world.chance(0.4) {
            true => Snapshot::default(),
            false => drive.snapshot(),
        };
        let mut contents = Vec::from_iter(drives.iter().map(blank_or_old));
        self.world.within(PATIENCE, self.raise_stamp()).await;
        self.await_sound_disks().await;
        if self.world.chance(0.3) {
            contents = drives.iter().map(Drive::snapshot).collect();
        }
        self.work_up_to_it().await;
        let others = match self.run.below(4) {
            0 => self.everyone(),
            1 => vec![self.any_node()],
            _ => Vec::new(),
        };
        let stop = self.world.choose(&[Process::kill, Process::cut_power]);
        victims.iter().chain(&others).for_each(stop);
        drives.iter().zip(contents).for_each(|(drive, contents)| drive.restore(contents));
        victims.extend(others);
        self.revive_within(&victims, self.length()).await;
        self.world.within(PATIENCE, self.run.settle_down()).await;
    }

    /// A device that was slow may yet be taken offline for the operations that it was given then.
    async fn await_sound_disks(&self) {
        let slow_until = *self.slow_until.lock();
        self.world.sleep(slow_until.saturating_sub(self.world.elapsed())).await;
        self.world.within(PATIENCE, self.run.settle_down()).await;
    }

    async fn raise_stamp(&self) {
        let raise = |Stack { group, .. }| async move { group.raise_stamp().await };
        while inside(self.run.any_stack().await, raise).await != Some(Ok(())) {
            self.world.sleep(SECOND).await;
        }
    }

    /// Flips bits all over one disk. Only the final check repairs them all, so no disk may fail later.
    async fn corrupt_a_disk(&self) {
        // A move would take the damage to another disk, and so to a second failure group.
        crate::disks::await_operator(&self.run).await;
        self.await_sound_disks().await;
        self.run.expect(Trouble::Corruption);
        let drive = self.drive_of(&self.any_disk());
        for _ in 0..2 {
            self.work_up_to_it().await;
            let share = *self.world.choose(&[0.02, 0.3]);
            let blocks = drive.used_blocks().into_iter().filter(|_| self.world.chance(share));
            blocks.for_each(|offset| drive.corrupt(offset));
            let victims = self.world.choose(&[vec![self.any_node()], self.nodes.clone()]).clone();
            victims.iter().for_each(Process::kill);
            self.revive_within(&victims, SECOND).await;
            self.run.sleep_up_to(2 * SECOND).await;
        }
    }
}
