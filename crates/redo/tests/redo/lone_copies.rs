//! The only online copy of a log drops its last write, and the writer dies.

use std::collections::BTreeSet;

use conclave_cluster::testing::disk_address;
use conclave_cluster::{DiskState, DiskWait, Need, Note, Published, Topic};
use conclave_disk::{ControlClient, Priority, RESERVED_BYTES};
use conclave_redo::{Error, Lsn};
use conclave_simulator::{Lane, Probe, Process, World, simulate};
use conclave_storage::{NewDisk, Reshape};
use conclave_types::{BLOCK_SIZE, DiskId, NodeId};
use futures::future::join_all;

use crate::damage::{both_copies_of, copies_of, fill, ring_of};
use crate::{Cluster, Layers, SECOND, commit, read_all, restart, start};

type Records = Vec<(Lsn, Vec<u8>)>;

/// Node 2 has written a log, in two copies or in three.
struct Scene {
    cluster: Cluster,
    written: Records,
    /// The disk of the copy that stays, and those of the others.
    lone: DiskId,
    others: Vec<DiskId>,
}

impl Scene {
    async fn set(world: &World) -> Self {
        let cluster = start(world, 2, [2, 8][world.seed() as usize % 2], ring_of(1 << 20)).await;
        let life = cluster.next_life(2).await;
        let written = vec![(commit(&life.layers.redo, b"first").await.unwrap(), b"first".to_vec())];
        let files = life.layers.group.list().await.unwrap();
        let ring = files.iter().find(|file| file.name == "db/redo-2").unwrap();
        let mut others = Vec::from_iter(ring.extents().next().unwrap().iter().map(|it| it.disk));
        // One of the pair has to stay, and the lower disks have the votes.
        let lone = others.remove(usize::from(others[1] < others[0]));
        Self { cluster, written, lone, others }
    }

    async fn stop_others(&self) {
        self.others.iter().for_each(|disk| self.cluster.disk(disk.0).kill());
        let membership = self.cluster.next_life(1).await.membership;
        let is_offline = |disk| membership.view().disks[disk].state == DiskState::Offline;
        self.cluster.world.until(60 * SECOND, || self.others.iter().all(is_offline)).await;
    }

    /// Stops the disk of the third copy, which so misses what follows.
    async fn stop_third(&mut self) -> Process {
        let third = self.cluster.disk(self.others.pop().unwrap().0);
        third.kill();
        self.cluster.world.sleep(3 * SECOND).await;
        third
    }

    /// The lone copy takes the write, and then shows what it held before.
    async fn commit_and_drop(&mut self) {
        let offset = self.commit().await;
        self.drop_write(offset);
    }

    /// Returns where the lone copy has the record.
    async fn commit(&mut self) -> u64 {
        let (redo, record) = (self.cluster.next_life(2).await.layers.redo, b"a payment".to_vec());
        self.written.push((commit(&redo, &record).await.unwrap(), record.clone()));
        let drive = self.cluster.drive(self.lone.0);
        let is_there = |at: &u64| drive.peek(*at, 64).windows(record.len()).any(|it| it == record);
        let offsets = BTreeSet::from_iter(copies_of(&self.cluster, &record).iter().map(|it| it.1));
        offsets.into_iter().find(is_there).unwrap()
    }

    fn drop_write(&self, offset: u64) {
        let drive = self.cluster.drive(self.lone.0);
        drive.poke(offset, &drive.peek(offset + BLOCK_SIZE as u64, BLOCK_SIZE));
    }

    async fn drop_the_payment_and_wipe_the_others(&mut self) {
        let drive = self.cluster.drive(self.lone.0);
        let is_it = |at: &u64| drive.peek(*at, 64).windows(9).any(|it| it == b"a payment");
        self.drop_write(drive.used_blocks().into_iter().find(is_it).unwrap());
        self.cluster.node(2).kill();
        self.stop_others().await;
        self.others.iter().for_each(|disk| self.cluster.drive(disk.0).wipe());
        let found = self.recover_while_others_return().await;
        assert!(matches!(found, Err(Error::Corrupt { .. })), "a commit is lost");
    }

    async fn recover(&self) -> Result<Records, Error> {
        self.cluster.members([1]).await;
        let (redo, mut found) = (self.cluster.next_life(1).await.layers.redo, Vec::new());
        for span in redo.sealed_logs().await?.into_iter().filter(|it| it.member.node == NodeId(2)) {
            found.extend(read_all(&redo, span, 4 * BLOCK_SIZE).await?);
        }
        Ok(found)
    }

    /// The other disks return long after the recovery could have ended.
    async fn recover_while_others_return(&self) -> Result<Records, Error> {
        let bring_back = async {
            self.cluster.world.sleep(20 * SECOND).await;
            self.others.iter().for_each(|disk| drop(self.cluster.disk(disk.0).restart()));
        };
        let both = async { tokio::join!(biased; self.recover(), bring_back) };
        self.cluster.world.within(90 * SECOND, both).await.0
    }
}

#[test]
fn a_commit_that_no_other_copy_took_is_an_error_until_the_operator_gives_it_up() {
    simulate(0..4, |world| async move {
        let mut scene = Scene::set(&world).await;
        scene.stop_others().await;
        scene.commit_and_drop().await;
        scene.cluster.node(2).kill();
        let found = scene.recover_while_others_return().await;
        assert!(matches!(found, Err(Error::Corrupt { .. })), "a commit is lost");
        scene.cluster.restart_with(1, |settings| settings.give_up_damaged_log_ends = true);
        assert!(scene.recover().await.unwrap() == scene.written[..1]);
    });
}

/// The view still shows the mirror when the lone copy takes the write.
#[test]
fn so_is_one_that_was_under_way_as_the_mirror_died() {
    simulate([0], |world| async move {
        let mut scene = Scene::set(&world).await;
        scene.cluster.disk(scene.others[0].0).cut_power();
        scene.commit_and_drop().await;
        scene.cluster.node(2).kill();
        let found = scene.recover_while_others_return().await;
        assert!(matches!(found, Err(Error::Corrupt { .. })), "a commit is lost");
    });
}

#[test]
fn a_commit_from_before_the_others_left_is_taken_from_them() {
    simulate(0..4, |world| async move {
        let mut scene = Scene::set(&world).await;
        scene.commit_and_drop().await;
        scene.stop_others().await;
        world.sleep(SECOND).await;
        scene.cluster.node(2).kill();
        let found = scene.recover_while_others_return().await.unwrap();
        assert!(found == scene.written, "a commit is lost");
    });
}

#[test]
fn so_it_is_if_they_left_as_its_writer_died() {
    simulate(0..4, |world| async move {
        let mut scene = Scene::set(&world).await;
        scene.commit_and_drop().await;
        scene.cluster.node(2).kill();
        scene.stop_others().await;
        let found = scene.recover_while_others_return().await.unwrap();
        assert!(found == scene.written, "a commit is lost");
    });
}

/// The devices that are left look just as they do in the test above, but their servers' receipts do not.
#[test]
fn a_writer_that_dies_with_the_mirrors_of_its_log_is_recovered_without_them() {
    let coverage = simulate(0..12, |world| async move {
        let mut scene = Scene::set(&world).await;
        let redo = scene.cluster.next_life(2).await.layers.redo;
        // Writes are under way at its death, and some have crossed into another extent.
        let commit_for_ever = async {
            loop {
                let record = vec![7; world.random_in(1..9000) as usize];
                scene.written.push((commit(&redo, &record).await.unwrap(), record));
            }
        };
        let life = SECOND / 100 * (world.seed() as u32 / 2);
        world.runtime().timeout(life, commit_for_ever).await.ok();
        scene.cluster.node(2).kill();
        scene.stop_others().await;
        let found = world.within(5 * SECOND, scene.recover()).await.unwrap();
        assert!(found.starts_with(&scene.written), "a commit is lost");
    });
    coverage.assert_reached(&["redo: receipts vouch for a lone copy"]);
}

#[test]
fn a_disk_that_has_caught_up_knows_of_the_writes_that_it_missed() {
    simulate([1, 3], |world| async move {
        let mut scene = Scene::set(&world).await;
        let offset = scene.commit().await;
        scene.cluster.disk(scene.lone.0).restart();
        world.sleep(SECOND).await;
        world.within(60 * SECOND, scene.cluster.whole()).await;
        scene.drop_write(offset);
        scene.cluster.node(2).kill();
        scene.stop_others().await;
        let found = scene.recover_while_others_return().await.unwrap();
        assert!(found == scene.written, "a commit is lost");
    });
}

#[test]
fn a_third_copy_that_has_caught_up_from_the_lone_one_does_not_end_the_wait() {
    simulate([1, 3], |world| async move {
        let mut scene = Scene::set(&world).await;
        let third = scene.stop_third().await;
        scene.commit_and_drop().await;
        scene.cluster.node(2).kill();
        scene.stop_others().await;
        third.restart();
        let found = scene.recover_while_others_return().await.unwrap();
        assert!(found == scene.written, "a commit is lost");
    });
}

#[test]
fn nor_does_it_if_the_server_of_the_lone_one_has_forgotten_its_receipts() {
    simulate([1, 3, 5, 7], |world| async move {
        let mut scene = Scene::set(&world).await;
        let third = scene.stop_third().await;
        scene.commit_and_drop().await;
        scene.cluster.node(2).kill();
        scene.stop_others().await;
        scene.cluster.node(1).restart();
        scene.cluster.disk(scene.lone.0).restart();
        world.sleep(3 * SECOND).await;
        third.restart();
        let found = scene.recover_while_others_return().await.unwrap();
        assert!(found == scene.written, "a commit is lost");
    });
}

#[test]
fn nor_does_a_mirror_that_leaves_again_before_it_is_read() {
    simulate([1, 3, 5, 7], |world| async move {
        let mut scene = Scene::set(&world).await;
        let third = scene.stop_third().await;
        scene.commit_and_drop().await;
        scene.cluster.node(2).kill();
        scene.stop_others().await;
        if world.seed() % 4 == 3 {
            scene.cluster.node(1).restart();
            scene.cluster.disk(scene.lone.0).restart();
        }
        third.restart();
        world.sleep(10 * SECOND).await;
        let (id, mirror) = (scene.others[0], scene.cluster.disk(scene.others[0].0));
        let mut failing = Some(mirror.clone());
        world.observe(move |_, Published { view, .. }| {
            failing.take_if(|_| view.is_online(id)).iter().for_each(Process::kill);
        });
        mirror.restart();
        let found = scene.recover_while_others_return().await.unwrap();
        assert!(found == scene.written, "a commit is lost");
    });
}

#[test]
fn if_the_mirror_returns_blank_the_commit_is_an_error_until_the_operator_gives_it_up() {
    simulate(0..4, |world| async move {
        let mut scene = Scene::set(&world).await;
        let third = if scene.others.len() == 2 { Some(scene.stop_third().await) } else { None };
        scene.commit_and_drop().await;
        scene.cluster.node(2).kill();
        scene.stop_others().await;
        scene.cluster.drive(scene.others[0].0).wipe();
        third.iter().for_each(|disk| drop(disk.restart()));
        let found = scene.recover_while_others_return().await;
        assert!(matches!(found, Err(Error::Corrupt { .. })), "a commit is lost");
        scene.cluster.restart_with(1, |settings| settings.give_up_damaged_log_ends = true);
        assert!(scene.recover().await.unwrap() == scene.written[..1]);
    });
}

/// If the mirror does, the log is single once more. If both do, the receipts are gone.
#[test]
fn it_stays_an_error_when_disks_restart() {
    simulate([0, 2, 4, 6], |world| async move {
        let mut scene = Scene::set(&world).await;
        scene.commit_and_drop().await;
        scene.cluster.node(2).kill();
        scene.stop_others().await;
        scene.cluster.drive(scene.others[0].0).wipe();
        assert!(scene.recover_while_others_return().await.is_err());
        scene.cluster.disk(scene.others[0].0).restart();
        if world.seed() % 4 == 2 {
            scene.cluster.disk(scene.lone.0).restart();
        }
        world.sleep(10 * SECOND).await;
        let found = world.within(60 * SECOND, scene.recover()).await;
        assert!(matches!(found, Err(Error::Corrupt { .. })), "a commit is lost");
    });
}

#[test]
fn a_later_block_in_a_hedge_log_does_not_hide_it() {
    simulate([0, 2], |world| async move {
        let mut scene = Scene::set(&world).await;
        let Layers { group, redo } = scene.cluster.next_life(2).await.layers;
        let offset = scene.commit().await;
        commit(&redo, b"another").await.unwrap();
        let later = offset + BLOCK_SIZE as u64;
        let block = scene.cluster.drive(scene.lone.0).peek(later, BLOCK_SIZE);
        let hedge_logs = group.open_file("db/sidings-2").await.unwrap();
        hedge_logs.write(2 * BLOCK_SIZE as u64, block, Priority::Redo).await.unwrap();
        [later, offset].into_iter().for_each(|at| scene.drop_write(at));
        scene.cluster.node(2).kill();
        scene.stop_others().await;
        scene.cluster.drive(scene.others[0].0).wipe();
        let found = scene.recover_while_others_return().await;
        assert!(matches!(found, Err(Error::Corrupt { .. })), "a commit is lost");
    });
}

/// All that is left is just as after a power cut before the commit, and one blank disk.
#[test]
#[should_panic(expected = "a commit is lost")]
fn known_issue_a_dropped_commit_is_missed_after_a_restart_beside_a_blank_mirror() {
    simulate([0], |world| async move {
        let mut scene = Scene::set(&world).await;
        scene.commit_and_drop().await;
        [scene.cluster.nodes(), scene.cluster.disks()].concat().iter().for_each(Process::kill);
        scene.cluster.drive(scene.others[0].0).wipe();
        scene.cluster.disks().iter().for_each(Process::revive);
        scene.cluster.node(1).restart();
        let found = world.within(60 * SECOND, scene.recover()).await;
        assert!(found.is_err() || found == Ok(scene.written), "a commit is lost");
    });
}

/// All that is left is just as if the commit had reached only the disk that dropped it, and the other had restarted.
#[test]
fn a_dropped_commit_is_an_error_beside_a_mirror_that_is_old_by_less_than_a_stamp() {
    simulate([0], |world| async move {
        let mut scene = Scene::set(&world).await;
        let mirror = scene.cluster.drive(scene.others[0].0);
        let offset = scene.commit().await;
        let (_, mirrored) = both_copies_of(&scene.cluster, b"a payment").remove(1);
        scene.drop_write(offset);
        scene.cluster.node(2).kill();
        scene.stop_others().await;
        mirror.poke(mirrored, &mirror.peek(mirrored + BLOCK_SIZE as u64, BLOCK_SIZE));
        let found = scene.recover_while_others_return().await;
        assert!(found.is_err() || found == Ok(scene.written), "a commit is lost");
    });
}

/// The price of that: here the commit did reach only the disk that dropped it, and was never acknowledged.
#[test]
#[should_panic(expected = "recovery stops")]
fn known_issue_a_dropped_write_that_was_never_acknowledged_stops_no_recovery() {
    simulate([0], |world| async move {
        let scene = Scene::set(&world).await;
        let (cluster, mirror) = (&scene.cluster, scene.cluster.disk(scene.others[0].0));
        let redo = cluster.next_life(2).await.layers.redo;
        world.cut_lane(&cluster.node(2), &mirror, Lane::DiskData);
        redo.append(redo.reserve(9).await.unwrap(), b"a payment");
        world.until(SECOND, || !copies_of(cluster, b"a payment").is_empty()).await;
        world.sleep(SECOND / 50).await;
        scene.drop_write(copies_of(cluster, b"a payment").remove(0).1);
        cluster.node(2).kill();
        scene.stop_others().await;
        assert!(scene.recover_while_others_return().await.is_ok(), "recovery stops");
    });
}

/// By the highest receipt alone, the server might have refused the first write.
#[test]
fn a_later_write_that_overlapped_the_dropped_one_does_not_hide_it() {
    simulate([0], |world| async move {
        let mut scene = Scene::set(&world).await;
        let redo = scene.cluster.next_life(2).await.layers.redo;
        // The two blocks go out together, so the second does not show that the first was durable.
        let records = [b"a payment".to_vec(), vec![7; BLOCK_SIZE]];
        let ends = join_all(records.iter().map(|record| commit(&redo, record))).await;
        scene.written.extend(ends.into_iter().map(Result::unwrap).zip(records));
        let (drive, offset) = both_copies_of(&scene.cluster, b"a payment").remove(0);
        drive.poke(offset, &drive.peek(offset + 2 * BLOCK_SIZE as u64, BLOCK_SIZE));
        scene.cluster.node(2).kill();
        scene.stop_others().await;
        scene.cluster.drive(scene.others[0].0).wipe();
        let found = scene.recover_while_others_return().await;
        assert!(found.is_err() || found == Ok(scene.written), "a commit is lost");
    });
}

#[test]
fn a_block_that_a_resync_has_given_is_an_error_if_it_is_dropped_beside_blank_mirrors() {
    simulate([1], |world| async move {
        let mut scene = Scene::set(&world).await;
        scene.cluster.disk(scene.lone.0).kill();
        world.sleep(3 * SECOND).await;
        let redo = scene.cluster.next_life(2).await.layers.redo;
        commit(&redo, b"a payment").await.unwrap();
        world.heal_and_demand(60 * SECOND, scene.cluster.whole()).await;
        scene.drop_the_payment_and_wipe_the_others().await;
    });
}

#[test]
fn so_is_a_block_that_a_move_has_given() {
    simulate([1], |world| async move {
        let mut scene = Scene::set(&world).await;
        scene.commit().await;
        let (old, id, life) = (scene.lone, DiskId(9), scene.cluster.next_life(1).await);
        scene.cluster.start_disk(id.0);
        let failure_group = life.membership.view().disks[&old].failure_group;
        let (address, capacity_bytes) = (disk_address(id.0), scene.cluster.shape.disk_capacity);
        let add = Some(NewDisk { id, address, failure_group, capacity_bytes, holds_data: true });
        let order = Reshape { add, remove: Some(old), ..Reshape::default() };
        life.layers.group.reshape(order).await.unwrap();
        world.until(60 * SECOND, || !life.membership.view().disks.contains_key(&old)).await;
        let files = life.layers.group.list().await.unwrap();
        let ring = files.iter().find(|file| file.name == "db/redo-2").unwrap();
        let holders = ring.extents().next().unwrap().into_iter().map(|it| it.disk);
        (scene.lone, scene.others) = (id, holders.filter(|it| *it != id).collect());
        scene.drop_the_payment_and_wipe_the_others().await;
    });
}

/// The log outgrows the fillers that its mirrors have, and the lone copy drops the others.
async fn drop_fillers_of_a_lone_copy(world: &World) -> Scene {
    let mut scene = Scene::set(world).await;
    scene.stop_others().await;
    let redo = scene.cluster.next_life(2).await.layers.redo;
    for _ in 0..80 {
        scene.written.push((commit(&redo, b"more").await.unwrap(), b"more".to_vec()));
    }
    let offset = scene.commit().await;
    world.sleep(SECOND).await;
    scene.cluster.drive(scene.lone.0).poke(offset + BLOCK_SIZE as u64, &[0; 3 * BLOCK_SIZE]);
    scene
}

#[test]
fn a_filler_that_the_lone_copy_has_dropped_stops_no_recovery() {
    simulate([0], |world| async move {
        let scene = drop_fillers_of_a_lone_copy(&world).await;
        scene.cluster.node(2).kill();
        assert!(scene.recover_while_others_return().await == Ok(scene.written));
    });
}

#[test]
fn nor_does_it_after_the_mirrors_have_caught_up() {
    simulate([0, 2], |world| async move {
        let mut scene = drop_fillers_of_a_lone_copy(&world).await;
        world.heal_and_demand(60 * SECOND, scene.cluster.whole()).await;
        if world.seed() >= 2 {
            scene.commit().await;
        }
        scene.cluster.node(2).kill();
        assert!(scene.recover_while_others_return().await == Ok(scene.written));
    });
}

/// All that is left is just as if the next log had had one block, and that had turned to zeros on both disks.
#[test]
#[should_panic(expected = "one disk stops recovery")]
fn known_issue_a_dropped_filler_stops_no_log_whose_writer_dies_before_its_first_note() {
    simulate([0], |world| async move {
        let scene = drop_fillers_of_a_lone_copy(&world).await;
        let (drive, last) = copies_of(&scene.cluster, b"a payment").remove(0);
        scene.cluster.node(2).kill();
        scene.recover().await.unwrap();
        drive.poke(last + BLOCK_SIZE as u64, &[0; BLOCK_SIZE]);
        world.observe(|origin, Probe(name)| {
            if *name == "redo: the end of a log is noted on every disk" {
                origin.process.kill();
            }
        });
        scene.cluster.node(2).restart();
        world.sleep(5 * SECOND).await;
        assert!(scene.recover_while_others_return().await.is_ok(), "one disk stops recovery");
    });
}

/// The lone disk has dropped a filler, and the block that followed it, which was cut before anybody read it.
#[test]
#[should_panic(expected = "one disk stops recovery")]
fn known_issue_nor_one_that_has_come_round_its_ring_to_that_place() {
    simulate([0], |world| async move {
        let scene = drop_fillers_of_a_lone_copy(&world).await;
        let (drive, place) = copies_of(&scene.cluster, b"a payment").remove(0);
        let redo = scene.cluster.next_life(2).await.layers.redo;
        redo.cut(commit(&redo, b"more").await.unwrap()).await.unwrap();
        drive.poke(place, &[0; BLOCK_SIZE]);
        world.heal_and_demand(60 * SECOND, scene.cluster.whole()).await;
        while drive.peek(place - BLOCK_SIZE as u64, 64).windows(5).all(|it| it != b"again") {
            commit(&redo, b"again").await.unwrap();
        }
        scene.cluster.node(2).kill();
        let error = scene.recover().await.err().map(|it| it.to_string()).unwrap_or_default();
        assert!(!error.contains("is damaged on every copy"), "one disk stops recovery");
    });
}

/// The filler had two copies. The third catches up first, so the sound one meets zeros on two disks, and is set aside.
#[test]
#[should_panic(expected = "one disk stops recovery")]
fn known_issue_nor_one_whose_third_copy_catches_up_from_the_disk_that_dropped_it() {
    simulate([1], |world| async move {
        let mut scene = Scene::set(&world).await;
        let Layers { group, redo } = scene.cluster.next_life(2).await.layers;
        let files = group.list().await.unwrap();
        let ring = files.iter().find(|file| file.name == "db/redo-2").unwrap();
        scene.others = ring.extents().nth(2).unwrap().iter().map(|it| it.disk).collect();
        scene.others.sort_unstable();
        scene.lone = scene.others.remove(0);
        let third = scene.stop_third().await;
        for _ in 0..80 {
            commit(&redo, b"more").await.unwrap();
        }
        let offset = scene.commit().await;
        world.sleep(SECOND).await;
        scene.cluster.drive(scene.lone.0).poke(offset + BLOCK_SIZE as u64, &[0; BLOCK_SIZE]);
        scene.cluster.nodes().iter().for_each(Process::kill);
        scene.cluster.disk(scene.others[0].0).kill();
        third.restart();
        scene.cluster.node(1).restart();
        world.sleep(20 * SECOND).await;
        // Nobody then remembers what the mirror has missed.
        scene.cluster.node(1).restart();
        scene.cluster.disk(scene.others[0].0).restart();
        world.sleep(20 * SECOND).await;
        let error = scene.recover().await.err().map(|it| it.to_string()).unwrap_or_default();
        assert!(!error.contains("is damaged on every copy"), "one disk stops recovery");
    });
}

/// That leaves the same on the disks as this does, so a filler that is set aside must not be believed.
#[test]
fn a_commit_that_two_disks_have_destroyed_is_an_error_beside_the_filler_of_a_third() {
    simulate([1], |world| async move {
        let mut scene = Scene::set(&world).await;
        world.sleep(SECOND).await;
        let third = scene.stop_third().await;
        scene.commit().await;
        world.sleep(SECOND).await;
        scene.cluster.nodes().iter().for_each(Process::kill);
        for (drive, offset) in copies_of(&scene.cluster, b"a payment") {
            drive.poke(offset, &[0; BLOCK_SIZE]);
        }
        third.restart();
        scene.cluster.node(1).restart();
        world.sleep(20 * SECOND).await;
        assert!(matches!(scene.recover().await, Err(Error::Corrupt { .. })), "a commit is lost");
    });
}

/// The writer has stopped noting by then, so its last note must not pass for the end.
#[test]
fn a_later_commit_that_turns_to_zeros_on_every_copy_is_still_an_error() {
    simulate([0, 2], |world| async move {
        let scene = drop_fillers_of_a_lone_copy(&world).await;
        world.heal_and_demand(60 * SECOND, scene.cluster.whole()).await;
        world.sleep(SECOND * (world.seed() as u32 / 2)).await;
        commit(&scene.cluster.next_life(2).await.layers.redo, b"the last").await.unwrap();
        scene.cluster.node(2).kill();
        for (drive, offset) in copies_of(&scene.cluster, b"the last") {
            drive.poke(offset, &[0; BLOCK_SIZE]);
        }
        let found = scene.recover_while_others_return().await;
        assert!(matches!(found, Err(Error::Corrupt { .. })), "a commit is lost");
    });
}

/// Writes are under way on every track when the writer dies.
#[test]
fn a_mirror_that_returns_blank_is_no_error_beside_a_copy_that_is_whole() {
    simulate((0..8).chain([290]), |world| async move {
        let cluster = start(&world, 2, 2, crate::ring_of(16 << 20)).await;
        let redo = cluster.next_life(2).await.layers.redo;
        let commit_for_ever = async |_| {
            while commit(&redo, &vec![7; world.random_in(1..30_000) as usize]).await.is_ok() {}
        };
        let life = SECOND / 1000 * world.random_in(1..50) as u32;
        world.runtime().timeout(life, join_all((0..8).map(commit_for_ever))).await.ok();
        let acknowledged = redo.durable_position();
        cluster.nodes().iter().for_each(world.choose(&[Process::kill, Process::cut_power]));
        cluster.disk(2).kill();
        cluster.drive(2).wipe();
        if world.seed() % 4 == 0 {
            cluster.disk(1).restart();
        }
        cluster.disk(2).restart();
        cluster.node(1).restart();
        let logs = cluster.next_life(1).await.layers.redo.sealed_logs().await.unwrap();
        assert!(logs.iter().any(|it| it.member.node == NodeId(2) && it.end >= acknowledged));
    });
}

/// The receipt for a block that reached one disk alone outlives that disk, on another that has caught up meanwhile.
#[test]
fn nor_is_a_receipt_that_was_handed_on_from_it() {
    simulate([1, 3], |world| async move {
        let mut scene = Scene::set(&world).await;
        let (cluster, life) = (&scene.cluster, scene.cluster.next_life(2).await);
        for disk in &scene.others {
            world.cut_lane(&cluster.node(2), &cluster.disk(disk.0), Lane::DiskData);
        }
        let redo = life.layers.redo;
        redo.append(redo.reserve(1).await.unwrap(), &[7]);
        let holds_none = |disk: &DiskId| *disk != scene.lone && !scene.others.contains(disk);
        let sets = life.membership.view().mirror_sets.clone();
        let aloof = sets.iter().find(|set| set.iter().all(holds_none)).unwrap();
        let (bystander, another) = (aloof[0], aloof[1]);
        let since = || life.membership.view().disks[&bystander].since;
        let before = since();
        cluster.disk(bystander.0).restart();
        world
            .until(SECOND, || since() > before && life.membership.view().is_online(bystander))
            .await;
        cluster.nodes().iter().for_each(Process::kill);
        cluster.disk(scene.lone.0).kill();
        cluster.drive(scene.lone.0).wipe();
        scene.others.iter().for_each(|disk| drop(cluster.disk(disk.0).restart()));
        world.heal();
        cluster.node(2).kill();
        // With a second disk behind, sealing waits for the blank one.
        cluster.disk(another.0).kill();
        scene.others = vec![another];
        let found = scene.recover_while_others_return().await;
        assert_eq!(found, Ok(scene.written));
    });
}

/// By its old cut mark the log could have no further block.
#[test]
fn a_full_ring_that_has_dropped_its_cut_and_all_since_is_not_taken_for_whole() {
    simulate([0, 2], |world| async move {
        let mut scene = Scene::set(&world).await;
        let redo = scene.cluster.next_life(2).await.layers.redo;
        while let Some(reservation) = redo.try_reserve(1) {
            redo.durable(redo.append(reservation, &[7])).await.unwrap();
        }
        let drive = scene.cluster.drive(scene.lone.0);
        let places = drive.used_blocks().into_iter().filter(|at| *at >= RESERVED_BYTES);
        let old = Vec::from_iter(places.map(|at| (at, drive.peek(at, BLOCK_SIZE))));
        redo.cut(redo.durable_position()).await.unwrap();
        scene.commit().await;
        old.iter().for_each(|(at, block)| drive.poke(*at, block));
        scene.cluster.node(2).kill();
        scene.stop_others().await;
        let found = scene.recover_while_others_return().await.unwrap();
        assert!(found.last() == scene.written.last(), "a commit is lost");
    });
}

#[test]
fn a_server_that_has_restarted_vouches_for_nothing() {
    simulate([0, 2], |world| async move {
        let mut scene = Scene::set(&world).await;
        scene.commit_and_drop().await;
        scene.cluster.node(2).kill();
        scene.stop_others().await;
        scene.cluster.node(1).restart();
        scene.cluster.disk(scene.lone.0).restart();
        let found = scene.recover_while_others_return().await.unwrap();
        assert!(found == scene.written, "a commit is lost");
    });
}

#[test]
fn the_wait_names_those_disks_and_the_operator_can_give_them_up() {
    simulate(0..2, |world| async move {
        let mut scene = Scene::set(&world).await;
        scene.commit_and_drop().await;
        scene.cluster.node(2).kill();
        scene.stop_others().await;
        assert!(world.runtime().timeout(5 * SECOND, scene.recover()).await.is_err());
        let disks = Vec::from_iter(BTreeSet::from_iter(scene.others.iter().copied()));
        let waits = scene.cluster.next_life(1).await.membership.disk_waits();
        assert_eq!(waits, [DiskWait { need: Need::LogEnd, disks }]);
        scene.cluster.node(1).kill();
        scene.cluster.give_up_missing_disks(1);
        assert!(world.within(20 * SECOND, scene.recover()).await.unwrap() == scene.written[..1]);
    });
}

#[test]
fn the_wait_for_a_whole_copy_names_its_disk_too() {
    simulate([0], |world| async move {
        let mut scene = Scene::set(&world).await;
        scene.stop_others().await;
        scene.commit_and_drop().await;
        scene.cluster.node(2).kill();
        assert!(world.runtime().timeout(5 * SECOND, scene.recover()).await.is_err());
        let waits = scene.cluster.next_life(1).await.membership.disk_waits();
        assert_eq!(waits, [DiskWait { need: Need::SoundLog, disks: scene.others }]);
    });
}

#[test]
fn a_lone_copy_that_has_all_that_was_noted_waits_for_nobody() {
    simulate(0..4, |world| async move {
        let mut scene = Scene::set(&world).await;
        scene.stop_others().await;
        scene.written.extend(fill(&scene.cluster).await);
        restart(&scene.cluster, 2).await;
        scene.cluster.node(2).kill();
        assert!(world.within(20 * SECOND, scene.recover()).await.unwrap() == scene.written);
    });
}

#[test]
fn a_note_outlasts_the_only_disk_that_took_it() {
    simulate(0..1, |world| async move {
        let mut scene = Scene::set(&world).await;
        scene.stop_others().await;
        scene.commit_and_drop().await;
        world.heal_and_demand(60 * SECOND, scene.cluster.whole()).await;
        let config = scene.cluster.shape.config();
        let endpoint = scene.cluster.next_life(1).await.membership.endpoint(scene.others[0]);
        let (runtime, settings) = (world.runtime(), &config.settings.disk);
        let client = ControlClient::new(&runtime, &config.credentials, endpoint.unwrap(), settings);
        let Note([_, blocks, _]) = client.notes().await.unwrap().1.on(Topic::Log(NodeId(2)));
        assert_eq!(blocks, 2);
    });
}

#[test]
fn a_directory_that_has_dropped_a_whole_log_is_an_error() {
    simulate(0..1, |world| async move {
        let scene = Scene::set(&world).await;
        let (drive, first) = copies_of(&scene.cluster, b"first").remove(0);
        let offset = first - 2 * BLOCK_SIZE as u64;
        scene.stop_others().await;
        world.sleep(SECOND).await;
        scene.cluster.node(2).kill();
        scene.recover().await.unwrap();
        let old = drive.peek(offset, BLOCK_SIZE);
        scene.cluster.node(2).restart();
        fill(&scene.cluster).await;
        scene.cluster.nodes().iter().for_each(|node| node.kill());
        drive.poke(offset, &old);
        scene.cluster.node(1).restart();
        let found = scene.recover_while_others_return().await;
        assert!(matches!(found, Err(Error::Corrupt { .. })), "a log is lost");
    });
}
