//! One disk drops writes, or returns blank or old, while disks and nodes come and go in any order.
//! No commit and no file may vanish in silence, and all that honest disks hold must come back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_cluster::testing::{PATIENCE, Shape, disk_address};
use conclave_cluster::{LogEnd, Membership, Published, View};
use conclave_disk::RESERVED_BYTES;
use conclave_redo::{Error, Lsn, Redo, Settings};
use conclave_runtime::{Runtime, Watched};
use conclave_simulator::{
    BlocksWritten, Budget, DiskFault, Drive, NetworkPath, Outcome, Process, Snapshot, World,
    simulate,
};
use conclave_storage::{DiskGroup, NewDisk, Options, Reshape};
use conclave_types::{BLOCK_SIZE, DiskId, Member};
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::{Cluster, Layers, SECOND, commit, read_all};

/// What clients were told.
#[derive(Default)]
struct Ledger {
    acknowledged: BTreeMap<Member, Lsn>,
    /// Where each log was found to end. It may have been retired since.
    recovered: BTreeMap<Member, Lsn>,
    files: BTreeSet<String>,
    last_error: Option<Error>,
}

impl Ledger {
    fn assert_no_commit_is_lost(&self) {
        for (member, end) in &self.recovered {
            assert!(self.acknowledged.get(member) <= Some(end), "a commit of {member} is lost");
        }
    }
}

/// What every life of every node does.
#[derive(Clone)]
struct Clients {
    ledger: Arc<Mutex<Ledger>>,
    /// Each round of commits and changes to files begins when this rises.
    rounds: Watched<u64>,
}

impl Clients {
    /// An instance that cannot open says why, and is started again.
    async fn open(
        self,
        runtime: Runtime,
        membership: Membership,
        settings: Settings,
    ) -> Result<Layers, Error> {
        let open = async {
            let group = DiskGroup::open(&runtime, &membership, storage_settings()).await?;
            let redo =
                Redo::open(runtime.clone(), membership.clone(), group.clone(), settings).await?;
            Ok(Layers { group, redo })
        };
        let opened = open.await.inspect_err(|error| self.report(error));
        let Ok(Layers { group, redo }) = opened.clone() else {
            runtime.sleep(3 * SECOND).await;
            membership.leave().await;
            return opened;
        };
        let (me, it) = (membership.me(), self.clone());
        runtime.spawn(it.commit_in_rounds(runtime.clone(), me, redo.clone()));
        runtime.spawn(self.clone().make_files(runtime.clone(), me, group.clone()));
        runtime.spawn(self.clone().recover_for_ever(runtime.clone(), membership, (group, redo)));
        opened
    }

    fn report(&self, error: &Error) {
        if *error != Error::Evicted {
            self.ledger.lock().last_error = Some(error.clone());
        }
    }

    async fn next_round(&self) -> u64 {
        let last = self.rounds.read(|it| *it);
        self.rounds.wait_for(|it| (*it > last).then_some(*it)).await
    }

    async fn commit_in_rounds(self, runtime: Runtime, me: Member, redo: Redo) {
        let commit_some = async |_| {
            for _ in 0..runtime.random_in(1..3) {
                let end = commit(&redo, &vec![7; runtime.random_in(1..6000) as usize]).await?;
                let mut ledger = self.ledger.lock();
                let last = ledger.acknowledged.entry(me).or_default();
                *last = end.max(*last);
                ledger.assert_no_commit_is_lost();
            }
            Ok::<_, Error>(())
        };
        loop {
            self.next_round().await;
            let cuts = runtime.random_in(0..3) == 0;
            if cuts && redo.cut(redo.durable_position()).await.is_err()
                || try_join_all((0..runtime.random_in(1..4)).map(commit_some)).await.is_err()
            {
                return;
            }
        }
    }

    async fn make_files(self, runtime: Runtime, me: Member, group: DiskGroup) {
        loop {
            let name = format!("{me} {}", self.next_round().await);
            if runtime.random_in(0..2) == 0
                && group.create(&name, 0, Options::database()).await.is_ok()
            {
                self.ledger.lock().files.insert(name);
            }
        }
    }

    async fn recover_for_ever(
        self,
        runtime: Runtime,
        membership: Membership,
        (group, redo): (DiskGroup, Redo),
    ) {
        loop {
            let view = membership.view();
            if let Err(error) = self.recover(&view, &group, &redo).await {
                self.report(&error);
            }
            if membership.view_after(view.epoch).await.is_err() {
                return;
            }
            runtime.yield_now().await;
        }
    }

    async fn recover(&self, view: &View, group: &DiskGroup, redo: &Redo) -> Result<(), Error> {
        let made = self.ledger.lock().files.clone();
        let files = BTreeSet::from_iter(group.names("").await?);
        assert!(files.is_superset(&made), "files are lost: {:?}", made.difference(&files));
        self.ledger.lock().files.extend(files);
        let spans = redo.sealed_logs().await?;
        for &span in &spans {
            match read_all(redo, span, 16 * BLOCK_SIZE).await {
                Err(Error::Cut) if self.ledger.lock().recovered.contains_key(&span.member) => {}
                outcome => drop(outcome?),
            }
            let first = *self.ledger.lock().recovered.entry(span.member).or_insert(span.end);
            assert_eq!(first, span.end, "two recoveries disagree");
            self.ledger.lock().assert_no_commit_is_lost();
            redo.retire(span.member).await?;
        }
        let ledger = self.ledger.lock();
        for member in ledger.acknowledged.keys().filter(|it| view.has_evicted(**it)) {
            assert!(ledger.recovered.contains_key(member), "the log of {member} is lost");
        }
        Ok(())
    }
}

fn storage_settings() -> conclave_storage::Settings {
    conclave_storage::Settings { extent_size: 128 << 10, ..Default::default() }
}

async fn start(world: &World, clients: Clients) -> Cluster {
    let shapes = [(3, 3, 3), (4, 3, 2), (8, 5, 4), (5, 5, 5), (6, 3, 3), (8, 5, 8)];
    let (disks, vote_disks, failure_groups) = shapes[world.seed() as usize % shapes.len()];
    let shape =
        Shape { vote_disks, failure_groups, disk_capacity: 64 << 20, ..Shape::new(2, disks) };
    let settings = Settings {
        capacity_bytes: *world.choose(&[128 << 10, 128 << 10, 300 << 10]),
        ..Settings::default()
    };
    let format = |runtime, membership| async move {
        conclave_storage::format(&runtime, &membership, storage_settings()).await.unwrap();
    };
    let open =
        move |runtime, membership| clients.clone().open(runtime, membership, settings.clone());
    Cluster::start(world, shape, format, open).await
}

/// What the disk that lies held at some moment.
struct Past {
    whole: Snapshot,
    blocks: BTreeMap<u64, Bytes>,
}

impl Past {
    fn put_back(&self, drive: &Drive, offset: u64) {
        drive.poke(offset, self.blocks.get(&offset).map_or(&[0; BLOCK_SIZE], |block| block));
    }
}

/// What has become of the disk that lies.
#[derive(Default)]
struct Liar {
    pasts: Vec<Arc<Past>>,
    /// While it has this, no write sticks.
    frozen_at: Option<Arc<Past>>,
    has_gone_back: bool,
}

struct Play {
    cluster: Cluster,
    clients: Clients,
    id: DiskId,
    liar: Arc<Mutex<Liar>>,
    /// One or two more of the vote disks.
    others: Vec<u16>,
    budget: Arc<Mutex<Budget>>,
    newest: Watched<Arc<View>>,
}

impl Play {
    async fn set(world: &World) -> Self {
        let clients = Clients { ledger: Arc::default(), rounds: Watched::new(0) };
        let cluster = start(world, clients.clone()).await;
        let life = cluster.next_life(1).await;
        let newest = Watched::new(life.membership.view());
        let mut vote_slots = life.membership.view().vote_slots();
        let groups = BTreeSet::from_iter(vote_slots.iter().map(|vote_slot| vote_slot.group)).len();
        let budget = Arc::new(Mutex::new(Budget::within_tolerance(groups)));
        let mut draw =
            || vote_slots.remove(world.random_in(0..vote_slots.len() as u64) as usize).disk;
        let (id, others) = (draw(), (0..world.random_in(1..3)).map(|_| draw().0).collect());
        let play = Self { cluster, clients, id, liar: Arc::default(), others, budget, newest };
        play.watch();
        play.remember();
        if play.cluster.shape.disks >= 4 && world.chance(0.3) {
            play.replace_a_disk(&life.layers.group).await;
        }
        play
    }

    fn watch(&self) {
        let (world, id) = (&self.cluster.world, self.id);
        let (budget, newest) = (self.budget.clone(), self.newest.clone());
        world.observe(move |_, Published { view, .. }| {
            let before = newest.read(|it| it.epoch);
            if before < view.epoch {
                newest.set(view.clone());
                let changed =
                    view.vote_slots().into_iter().filter(|vote_slot| vote_slot.changed > before);
                changed
                    .for_each(|vote_slot| budget.lock().spend(DiskFault::Shows, vote_slot.group));
            }
        });
        let (liar, drive) = (self.liar.clone(), self.cluster.drive(id.0));
        world.observe(move |_, BlocksWritten { path, offset, data, .. }| {
            let is_hit = path.ends_with(format!("disk{id}")) && *offset >= RESERVED_BYTES;
            if let Some(past) = liar.lock().frozen_at.as_ref().filter(|_| is_hit) {
                let places = (*offset..offset + data.len() as u64).step_by(BLOCK_SIZE);
                places.for_each(|at| past.put_back(&drive, at));
            }
        });
    }

    /// A write that it drops may be a filler, which shows.
    fn count_a_lie(&self) {
        let vote_slots = self.newest.read(|view| view.vote_slots());
        for vote_slot in vote_slots.iter().filter(|vote_slot| vote_slot.disk == self.id) {
            self.budget.lock().spend(DiskFault::Lies, vote_slot.group);
            self.budget.lock().spend(DiskFault::Shows, vote_slot.group);
        }
    }

    /// Slowly, so that the moves go on among the faults.
    async fn replace_a_disk(&self, group: &DiskGroup) {
        let (shape, world) = (&self.cluster.shape, &self.cluster.world);
        let old = DiskId(*world.choose(&[self.id.0, self.others[0]]));
        let (id, failure_group) =
            (DiskId(shape.disks + 1), shape.config().disks[&old].failure_group);
        self.cluster.start_disk(id.0);
        let (address, capacity_bytes) = (disk_address(id.0), shape.disk_capacity);
        let add = Some(NewDisk { id, address, failure_group, capacity_bytes, holds_data: true });
        let bytes_per_second = Some(*world.choose(&[64 << 10, 1 << 20]));
        let order = Reshape { add, remove: Some(old), bytes_per_second, ..Reshape::default() };
        group.reshape(order).await.unwrap();
    }

    fn remember(&self) -> Arc<Past> {
        let drive = self.cluster.drive(self.id.0);
        let blocks = data_of(&drive).map(|at| (at, drive.peek(at, BLOCK_SIZE))).collect();
        let past = Arc::new(Past { whole: drive.snapshot(), blocks });
        self.liar.lock().pasts.push(past.clone());
        past
    }

    fn lie(&self) -> Arc<Past> {
        self.count_a_lie();
        let (world, liar) = (&self.cluster.world, self.liar.lock());
        if world.chance(0.7) { liar.pasts.last().unwrap() } else { world.choose(&liar.pasts) }
            .clone()
    }

    /// All since some moment, or some of them. Its server notices nothing.
    fn drop_writes(&self) {
        let (world, drive) = (&self.cluster.world, self.cluster.drive(self.id.0));
        let (past, share) = (self.lie(), *world.choose(&[1.0, 1.0, 0.5]));
        data_of(&drive).filter(|_| world.chance(share)).for_each(|at| past.put_back(&drive, at));
    }

    fn begin_or_end_dropping(&self) {
        let (now, mut liar) = (self.remember(), self.liar.lock());
        self.count_a_lie();
        liar.frozen_at = liar.frozen_at.take().xor(Some(now));
    }

    fn go_back(&self) {
        let (disk, drive) = (self.cluster.disk(self.id.0), self.cluster.drive(self.id.0));
        disk.kill();
        let (past, is_blank) = (self.lie(), self.cluster.world.chance(0.3));
        drive.restore(if is_blank { Snapshot::default() } else { past.whole.clone() });
        disk.restart();
        let mut liar = self.liar.lock();
        (liar.has_gone_back, liar.frozen_at) = (true, None);
    }

    /// It may end with writes under way.
    async fn work(&self) {
        self.remember();
        self.clients.rounds.update(|it| *it += 1);
        let world = &self.cluster.world;
        let limit = *world.choose(&[SECOND / 200, SECOND / 20, SECOND / 20]);
        world.sleep(world.random_duration(Duration::ZERO..limit)).await;
    }

    fn others(&self) -> Vec<Process> {
        self.others.iter().map(|it| self.cluster.disk(*it)).collect()
    }

    fn stop(&self, process: &Process) {
        let ways = [Process::kill, Process::kill, Process::cut_power, Process::pause];
        self.cluster.world.choose(&ways)(process);
    }

    /// The last writes are dropped, and most who know of them stop at once.
    async fn strike(&self) {
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        // The last blocks then reach only the liar and those that are about to stop.
        let is_aloof = |disk: &u16| *disk != self.id.0 && !self.others.contains(disk);
        if world.chance(0.3) {
            for disk in (1..=cluster.shape.disks).filter(is_aloof).map(|it| cluster.disk(it)) {
                cluster
                    .nodes()
                    .iter()
                    .for_each(|node| world.cut_path(node, &disk, NetworkPath::DiskData));
            }
        }
        self.work().await;
        self.drop_writes();
        let victims = [cluster.nodes(), self.others()].concat();
        victims.iter().filter(|_| world.chance(0.85)).for_each(|it| self.stop(it));
        world.repair_network();
    }

    /// The first four drop writes or make some, and the fifth takes the disk back.
    async fn act(&self, events: Range<u64>) {
        let (cluster, world, others) = (&self.cluster, &self.cluster.world, self.others());
        let (nodes, other) = (cluster.nodes(), world.choose(&others));
        let event = world.random_in(events);
        tracing::info!(event, liar = %self.id, "the next event");
        match event {
            0 => self.work().await,
            1 => self.drop_writes(),
            2 => self.begin_or_end_dropping(),
            3 => self.strike().await,
            4 => self.go_back(),
            5..8 => drop(cluster.disk(self.id.0).restart()),
            8..10 => self.stop(other),
            10 => drop(other.restart()),
            11..16 => other.revive(),
            16 => self.stop(world.choose(&nodes)),
            17 => drop(world.choose(&nodes).restart()),
            18 => nodes.iter().for_each(Process::revive),
            19 => world.choose(&cluster.disks()).revive(),
            20 => self.stop(world.choose(&cluster.disks())),
            _ => {
                let mut all = [cluster.nodes(), cluster.disks()].concat();
                all.retain(Process::is_running);
                all.iter().for_each(Process::cut_power);
                all.iter().for_each(Process::revive);
            }
        }
    }

    async fn act_often(&self, times: Range<u64>) {
        for _ in 0..self.cluster.world.random_in(times) {
            self.act(0..22).await;
            self.pause().await;
        }
    }

    /// Not at all, until just after some epoch, or until all has settled.
    async fn pause(&self) {
        let world = &self.cluster.world;
        let nodes = self.cluster.nodes();
        if world.chance(0.8) && !nodes.iter().any(Process::is_running) {
            world.choose(&nodes).revive();
        }
        let later = self.newest.read(|it| it.epoch.0) + world.random_in(1..3);
        let epoch = self.newest.wait_for(|it| (it.epoch.0 >= later).then_some(()));
        match world.random_in(0..4) {
            0 => {}
            1 => world.sleep(4 * SECOND).await,
            _ => {
                world.runtime().timeout(4 * SECOND, epoch).await.ok();
                let limit = *world.choose(&[SECOND / 1000, SECOND / 30]);
                world.sleep(world.random_duration(Duration::ZERO..limit)).await;
            }
        }
    }

    /// Whether every log and file is recovered, once all disks are back and all nodes have restarted.
    async fn comes_back(&self) -> bool {
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        self.liar.lock().frozen_at = None;
        cluster.nodes().iter().for_each(Process::kill);
        world.heal();
        let recover = async {
            loop {
                let view = cluster.whole().await;
                let Layers { group, redo } = cluster.next_life(1).await.layers;
                match self.clients.recover(&view, &group, &redo).await {
                    Err(Error::Evicted) => {}
                    outcome => return outcome.inspect_err(|it| self.clients.report(it)).is_ok(),
                }
            }
        };
        world.runtime().timeout(PATIENCE / 2, recover).await.unwrap_or(false)
    }

    async fn judge(&self, is_up: bool) {
        let (runtime, config) = (self.cluster.world.runtime(), self.cluster.shape.config());
        let view = conclave_cluster::observe(&runtime, &config).await.unwrap().view.unwrap();
        // The budget is that of the vote disks. A pair has only two copies.
        let is_last =
            |set: &Vec<DiskId>| set.iter().filter(|it| view.is_online(**it)).eq([&self.id]);
        let has_lost_a_pair =
            self.liar.lock().has_gone_back && view.mirror_sets.iter().any(is_last);
        if !is_up && !has_lost_a_pair {
            tracing::warn!(error = ?self.clients.ledger.lock().last_error, "the cluster stays down");
            self.cluster.world.runtime().probe("the cluster stays down");
            self.budget.lock().judge(Outcome::Stops);
            self.do_as_the_errors_say().await;
        }
    }

    /// Every honest disk is back, so the way out must lose nothing. An error must name it, unless it is to give up the liar.
    async fn do_as_the_errors_say(&self) {
        let mut ends = Vec::new();
        for _ in 0..10 {
            let error = self.clients.ledger.lock().last_error.take();
            if let Some(error) = error {
                let end = LogEnd::quoted_in(&error.to_string()).filter(|end| !ends.contains(end));
                ends.push(end.unwrap_or_else(|| panic!("there is no way out of `{error}`")));
            } else {
                assert!(self.is_back_without_proof().await, "it stops unexplained");
                self.cluster.disk(self.id.0).kill();
                self.cluster.node(2).kill();
                self.cluster.give_up_missing_disks(1);
                self.cluster.world.sleep(15 * SECOND).await;
            }
            for node in [1, 2] {
                self.cluster.restart_with(node, |it| it.given_up_log_ends = ends.clone());
            }
            if self.comes_back().await {
                return;
            }
        }
        panic!("the way out has no end");
    }

    /// A disk that has gone back shows that the others do not lie, unless it looks blank or is in their failure group.
    async fn is_back_without_proof(&self) -> bool {
        let (runtime, config) = (self.cluster.world.runtime(), self.cluster.shape.config());
        let seen = conclave_cluster::observe(&runtime, &config).await.unwrap();
        let view = seen.view.unwrap();
        let group = |disk| view.disks[&disk].failure_group;
        let is_kin =
            |it| it != self.id && view.has_online_vote_slot(it) && group(it) == group(self.id);
        let is_blank = seen.disks[&self.id].as_ref().is_ok_and(|it| it.stamp == Default::default());
        seen.blank_or_old.contains(&self.id) && (is_blank || view.vote_disks().any(is_kin))
    }
}

fn data_of(drive: &Drive) -> impl Iterator<Item = u64> + use<> {
    drive.used_blocks().into_iter().filter(|at| *at >= RESERVED_BYTES)
}

async fn one_disk_lies(world: World) {
    let play = Play::set(&world).await;
    play.act_often(0..3).await;
    if world.chance(0.7) {
        world.heal();
        // One of three copies may be stale.
        if play.others.len() > 1 && world.chance(0.7) {
            play.stop(world.choose(&play.others()));
        }
        world.sleep(4 * SECOND).await;
    }
    play.strike().await;
    play.pause().await;
    play.act_often(1..10).await;
    play.judge(play.comes_back().await).await;
}

#[test]
fn nothing_vanishes_in_silence_in_any_order_of_faults_around_one_disk_that_lies() {
    simulate(0..24, one_disk_lies);
}

#[test]
fn nor_if_the_other_copies_then_return_blank() {
    simulate(0..12, |world| async move {
        let play = Play::set(&world).await;
        let (cluster, others) = (&play.cluster, play.others());
        play.work().await;
        world.sleep(SECOND).await;
        let past = play.remember();
        play.work().await;
        let victims = [cluster.nodes(), others.clone()].concat();
        victims.iter().filter(|_| world.chance(0.85)).for_each(Process::kill);
        let drive = cluster.drive(play.id.0);
        data_of(&drive).for_each(|at| past.put_back(&drive, at));
        for _ in 0..world.random_in(1..8) {
            play.pause().await;
            let (other, node) =
                (*world.choose(&play.others), world.choose(&cluster.nodes()).clone());
            match world.random_in(0..6) {
                0..3 => {
                    cluster.disk(other).kill();
                    cluster.drive(other).wipe();
                    cluster.disk(other).restart();
                }
                3 => cluster.disk(other).kill(),
                4 => cluster.disk(other).revive(),
                _ => drop(node.restart()),
            }
        }
        play.comes_back().await;
    });
}

/// Each fault comes while writes are under way. With `may_go_back`, one disk may return blank or old.
async fn no_write_is_dropped(world: World, may_go_back: bool) {
    let play = Play::set(&world).await;
    let cluster = &play.cluster;
    for _ in 0..world.random_in(2..10) {
        for _ in 0..world.random_in(1..6) {
            play.clients.rounds.update(|it| *it += 1);
            world.sleep(world.random_duration(Duration::ZERO..SECOND / 300)).await;
        }
        let all = [cluster.nodes(), cluster.disks()].concat();
        match world.random_in(0..4) {
            0 => all.iter().filter(|_| world.chance(0.4)).for_each(|it| play.stop(it)),
            1 => cluster.nodes().iter().for_each(|it| play.stop(it)),
            _ => {}
        }
        for _ in 0..world.random_in(1..4) {
            let is_back = may_go_back && world.chance(0.2);
            play.act(if is_back { 4..5 } else { 5..22 }).await;
        }
        if world.chance(0.3) {
            world.heal();
        }
        play.pause().await;
    }
    let is_up = play.comes_back().await;
    let error = play.clients.ledger.lock().last_error.clone();
    if play.liar.lock().has_gone_back {
        play.judge(is_up).await;
    } else {
        assert_eq!((is_up, error), (true, None));
    }
}

#[test]
fn disks_that_never_lie_give_no_error_and_no_endless_wait() {
    simulate(0..6, |world| no_write_is_dropped(world, false));
}

#[test]
fn nor_does_one_that_returns_blank_or_old_within_the_budget() {
    simulate(0..6, |world| no_write_is_dropped(world, true));
}
