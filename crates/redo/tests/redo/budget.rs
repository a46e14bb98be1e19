//! Logs are written, killed and recovered among faults that are drawn from the budget, and judged by its table.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_cluster::testing::PATIENCE;
use conclave_cluster::{Published, VoteSlot};
use conclave_simulator::DiskFault::{Lies, Shows};
use conclave_simulator::{Budget, DiskFault, NetworkPath, Outcome, World, simulate};
use conclave_types::{BLOCK_SIZE, NodeId};
use parking_lot::Mutex;

use crate::scene::{CUT_MARK, DIRECTORY, GARBAGE, REACH, Records, Scene, ZEROS};
use crate::{SECOND, commit};

struct Play {
    world: World,
    scene: Scene,
    budget: Arc<Mutex<Budget>>,
    /// What each vote disk held of the ring at earlier moments.
    images: BTreeMap<u16, Vec<Vec<Bytes>>>,
    /// The vote slots whose disks have been stopped.
    away: Vec<VoteSlot>,
    /// What was appended and not acknowledged.
    doubtful: Records,
    next_disk: u16,
}

impl Play {
    fn record(&self) -> Vec<u8> {
        let length =
            self.world.random_in(0..*self.world.choose(&[100, 100, 3 * BLOCK_SIZE as u64]));
        let mask = *self.world.choose(&[0, 0x0f0f_0f0f_0f0f_0f0f, u64::MAX]);
        let words = (0..length / 8).map(|_| self.world.random_in(0..u64::MAX) & mask);
        words.flat_map(u64::to_le_bytes).collect()
    }

    fn probe(&self, name: &'static str) {
        self.world.runtime().probe(name);
    }

    /// A vote slot for which the budget has room, if the draw finds one.
    async fn victim(&self, fault: DiskFault) -> Option<VoteSlot> {
        let vote_slot = *self.world.choose(&self.scene.vote_slots().await);
        self.budget.lock().try_spend(fault, vote_slot.group).then_some(vote_slot)
    }

    fn take_images(&mut self) {
        for disk in self.scene.disks() {
            self.images.entry(disk).or_default().push(self.scene.image(disk));
        }
    }

    async fn work(&mut self, records: u64) {
        self.take_images();
        let redo = self.scene.writer().await;
        for _ in 0..records {
            if redo.usage().used > redo.usage().capacity / 2 {
                self.scene.cut().await;
            }
            let record = self.record();
            let position = self.world.within(PATIENCE, commit(&redo, &record)).await.unwrap();
            self.scene.written.push((position, record));
        }
    }

    /// A disk leaves, if the votes can spare it, or one returns.
    async fn come_or_go(&mut self) {
        if self.away.len() < self.scene.disks().len() / 2 && self.world.chance(0.6) {
            let vote_slot = self.victim(Shows).await;
            if let Some(vote_slot) =
                vote_slot.filter(|it| self.away.iter().all(|away| away.disk != it.disk))
            {
                self.scene.stop(&[vote_slot.disk.0]).await;
                self.away.push(vote_slot);
            }
        } else if let Some(vote_slot) = self.away.pop() {
            if self.world.chance(0.4) {
                self.probe("a disk returns blank");
                self.scene.cluster.drive(vote_slot.disk.0).wipe();
            }
            self.scene.bring_back(&[vote_slot.disk.0]).await;
        }
    }

    async fn move_a_vote_slot(&mut self) {
        if let Some(vote_slot) = self.victim(Shows).await.filter(|_| self.away.is_empty()) {
            self.probe("a seat moves");
            self.next_disk += 1;
            self.scene.move_vote_slot(vote_slot.disk.0, self.next_disk).await;
            self.take_images();
        }
    }

    /// Its last commits may lack a failure group, and it has writes under way.
    async fn end_the_writer(&mut self) {
        let (cluster, world) = (self.scene.cluster.clone(), self.world.clone());
        let (redo, vote_slots) = (self.scene.writer().await, self.scene.vote_slots().await);
        if redo.usage().used > redo.usage().capacity / 4 {
            self.scene.cut().await;
        }
        self.take_images();
        let slow = world.chance(0.6).then(|| world.choose(&vote_slots).group);
        for vote_slot in vote_slots.iter().filter(|vote_slot| Some(vote_slot.group) == slow) {
            world.cut_path(
                &cluster.node(2),
                &cluster.disk(vote_slot.disk.0),
                NetworkPath::DiskData,
            );
        }
        for _ in 0..world.random_in(1..5) {
            let record = self.record();
            self.doubtful
                .push((redo.append(redo.try_reserve(record.len()).unwrap(), &record), record));
            world.sleep(world.random_duration(Duration::ZERO..SECOND / 300)).await;
        }
        let mut missing = Vec::from_iter(self.away.iter().map(|vote_slot| vote_slot.group));
        missing.dedup();
        cluster.node(2).cut_power();
        if world.chance(0.4) && !self.budget.lock().may_cold_start_wait(missing.len()) {
            self.probe("all power is cut");
            let running = Vec::from_iter(world.processes().into_iter().filter(|it| it.is_alive()));
            running.iter().for_each(|process| process.cut_power());
            running.iter().for_each(|process| process.revive());
        }
        let told = self.doubtful.partition_point(|(end, _)| *end <= redo.durable_position());
        self.scene.written.extend(self.doubtful.drain(..told));
        self.scene.kill_writer().await;
        world.repair_network();
    }

    /// Strikes the blocks that decide where the log begins and ends.
    async fn damage(&mut self) {
        let last = self.scene.last_block();
        for _ in 0..self.world.random_in(0..12) {
            match self.world.random_in(0..5) {
                0 => self.come_or_go().await,
                1 | 2 => self.rot(last).await,
                _ => self.lie().await,
            }
        }
    }

    async fn rot(&self, last: u64) {
        let (Some(vote_slot), scene) = (self.victim(Shows).await, &self.scene) else { return };
        let (drive, disk) = (scene.cluster.drive(vote_slot.disk.0), vote_slot.disk.0);
        let blocks = DIRECTORY.chain(CUT_MARK).chain([REACH, last - 1, last, scene.after(last)]);
        for block in blocks.filter(|_| self.world.chance(0.7)) {
            match self.world.random_in(0..4) {
                0 => scene.poke(disk, block, &ZEROS),
                1 => scene.poke(disk, block, &GARBAGE),
                2 => drive.corrupt(scene.offset(disk, block)),
                _ => drive.spoil_sector(scene.offset(disk, block)),
            }
        }
    }

    /// A disk drops all writes since some moment, or some sectors of them.
    async fn lie(&self) {
        let Some(VoteSlot { disk, .. }) = self.victim(Lies).await else { return };
        let (world, images) = (&self.world, &self.images[&disk.0]);
        let image = if world.chance(0.6) { images.last().unwrap() } else { world.choose(images) };
        let (drive, share) = (self.scene.cluster.drive(disk.0), *world.choose(&[1.0, 1.0, 0.3]));
        // Zeros are not sound, so they would be a fault that shows.
        for (block, contents) in (0..).zip(image).filter(|(_, contents)| contents[..] != ZEROS) {
            let offsets = (self.scene.offset(disk.0, block)..).step_by(512);
            let sectors = offsets.zip(contents.chunks(512)).filter(|_| world.chance(share));
            sectors.for_each(|(offset, sector)| drive.poke(offset, sector));
        }
    }

    async fn kill_a_sealer(&mut self) {
        let (cluster, world) = (&self.scene.cluster, &self.world);
        let life = cluster.next_life(1).await;
        let probe =
            *world.choose(&["redo: sealing begins", "redo: an end is about to be recorded"]);
        let (before, deadline) = (world.probe_count(probe), world.elapsed() + SECOND);
        life.runtime.clone().spawn(async move { drop(life.layers.redo.sealed_logs().await) });
        while world.probe_count(probe) == before && world.elapsed() < deadline {
            world.sleep(SECOND / 1000).await;
        }
        if world.probe_count(probe) > before {
            self.probe("a sealer dies");
        }
        world.sleep(world.random_duration(Duration::ZERO..SECOND / 300)).await;
        cluster.node(1).cut_power();
        cluster.node(1).revive();
        world.within(PATIENCE, cluster.members([1])).await;
    }

    /// What a recovery finds, unless it stops.
    async fn recover(&self) -> Option<Records> {
        let found = self.scene.recover().await;
        tracing::info!(error = ?found.as_ref().map(|it| it.as_ref().err()), "a recovery has ended");
        let outcome = self.scene.outcome_of(&found);
        self.budget.lock().judge(outcome);
        self.probe(if outcome == Outcome::Whole { "a log is whole" } else { "a recovery stops" });
        let found = found?.ok()?;
        assert!(
            self.doubtful.starts_with(&found[self.scene.written.len()..]),
            "a record is made up"
        );
        Some(found)
    }

    /// One life of the writer, from whole logs to whole logs. `None` if recovery has rightly stopped.
    async fn episode(&mut self) -> Option<()> {
        self.take_images();
        for _ in 0..self.world.random_in(1..8) {
            match self.world.random_in(0..8) {
                0 => self.move_a_vote_slot().await,
                1..4 => self.come_or_go().await,
                _ => self.work(self.world.random_in(1..30)).await,
            }
        }
        self.end_the_writer().await;
        self.damage().await;
        while self.world.chance(0.4) {
            self.kill_a_sealer().await;
            self.damage().await;
        }
        (self.scene.written, self.doubtful) = (self.recover().await?, Vec::new());
        self.damage().await;
        self.scene.cluster.node(1).restart();
        self.recover().await?;

        let cluster = self.scene.cluster.clone();
        self.world.heal_and_demand(PATIENCE, cluster.whole()).await;
        let redo = self.scene.writer().await;
        for log in redo.sealed_logs().await.unwrap() {
            redo.retire(log.member).await.unwrap();
        }
        self.world.sleep(SECOND).await;
        redo.check(NodeId(2), 0..u64::MAX, true).await.unwrap();
        (self.scene.written, self.away) = Default::default();
        Some(())
    }
}

async fn faults_from_the_budget(world: World) {
    let (vote_slots, groups) = *world.choose(&[(5, 5), (5, 5), (5, 4), (5, 3), (3, 3)]);
    let scene = Scene::with(&world, vote_slots, groups, *world.choose(&[160 << 10, 1 << 20])).await;
    let budget = Arc::new(Mutex::new(Budget::within_tolerance(groups.into())));
    let unasked = budget.clone();
    world.observe(move |_, Published { view, .. }| {
        let away = view.vote_slots().into_iter().filter(|vote_slot| !vote_slot.online);
        away.for_each(|vote_slot| unasked.lock().spend(Shows, vote_slot.group));
    });
    let (images, away, doubtful) = Default::default();
    let mut play = Play { world, scene, budget, images, away, doubtful, next_disk: 10 };
    for _ in 0..3 {
        *play.budget.lock() = Budget::draw(&play.world, groups.into());
        if play.episode().await.is_none() {
            break;
        }
    }
}

#[test]
fn logs_give_what_the_budget_promises() {
    simulate(0..60, faults_from_the_budget).assert_reached(&[
        "a disk returns blank",
        "a seat moves",
        "all power is cut",
        "a sealer dies",
        "a log is whole",
        "a recovery stops",
        "redo: sealing makes the copies equal",
        "redo: damaged copies are mended",
    ]);
}
