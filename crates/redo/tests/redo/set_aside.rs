//! One disk's blocks are destroyed, and a resync sets aside the last sound copies of them.

use conclave_cluster::Change;
use conclave_redo::{Error, Lsn};
use conclave_simulator::{Drive, World, simulate};
use conclave_storage::invert_checksum;
use conclave_types::{BLOCK_SIZE, DiskId, NodeId};

use crate::damage::{both_copies_of, fill, ring_of};
use crate::ends::stop_disk_2;
use crate::{Cluster, Layers, SECOND, commit, read_all, restart, start};

const BLOCK: u64 = BLOCK_SIZE as u64;
const GARBAGE: [u8; BLOCK_SIZE] = [0xa5; BLOCK_SIZE];

/// Node 2 has written a log.
struct Scene {
    cluster: Cluster,
    written: Vec<(Lsn, Vec<u8>)>,
}

#[derive(Clone, Copy)]
enum Place {
    Directory,
    CutMark,
    LastBlock,
    AfterTheEnd,
}

impl Scene {
    async fn set(world: &World) -> Self {
        let cluster = start(world, 2, 2, ring_of(1 << 20)).await;
        Self { written: fill(&cluster).await, cluster }
    }

    /// In order of disk.
    fn copies(&self, place: Place) -> [(Drive, u64); 2] {
        let (record, distance) = match place {
            Place::Directory => (self.written.first(), -2),
            Place::CutMark => (self.written.first(), -1),
            Place::LastBlock => (self.written.last(), 0),
            Place::AfterTheEnd => (self.written.last(), 1),
        };
        let copies = both_copies_of(&self.cluster, &record.unwrap().1);
        let shifted = |offset: u64| offset.strict_add_signed(distance * BLOCK as i64);
        [0, 1].map(|index| (copies[index].0.clone(), shifted(copies[index].1)))
    }

    /// As a resync leaves it.
    fn set_aside(&self, place: Place) {
        let [(good, at), (bad, offset)] = self.copies(place);
        good.poke(at, &invert_checksum(&good.peek(at, BLOCK_SIZE)));
        bad.poke(offset, &GARBAGE);
    }

    fn restart_all(&self) {
        self.cluster.nodes().iter().for_each(|node| node.kill());
        self.cluster.node(1).restart();
    }

    async fn recover(&self) -> Result<(), Error> {
        let redo = self.cluster.next_life(1).await.layers.redo;
        let logs = redo.sealed_logs().await?;
        let span = logs.into_iter().find(|log| log.member.node == NodeId(2)).unwrap();
        assert!(read_all(&redo, span, 4 * BLOCK_SIZE).await? == self.written, "a commit is lost");
        Ok(())
    }
}

#[test]
fn those_who_wrote_them_write_them_again_when_the_resync_is_over() {
    simulate(0..2, |world| async move {
        let scene = Scene::set(&world).await;
        let places = [Place::Directory, Place::CutMark, Place::LastBlock, Place::AfterTheEnd];
        let copies = places.map(|place| scene.copies(place));
        copies.iter().for_each(|[_, (drive, offset)]| drive.poke(*offset, &GARBAGE));
        let (disk, membership) = (DiskId(1), scene.cluster.next_life(1).await.membership);
        let boot = membership.view().disks[&disk].boot;
        membership.propose(Change::Distrust { disk, boot }).await.unwrap();
        world.within(60 * SECOND, scene.cluster.whole()).await;
        world.sleep(SECOND).await;
        scene.restart_all();
        scene.recover().await.unwrap();
        let is_mended = |(drive, at): &(Drive, u64)| drive.peek(*at, BLOCK_SIZE) != GARBAGE[..];
        assert!(copies.iter().flatten().all(is_mended));
    });
}

#[test]
fn a_cut_mark_that_may_be_old_is_good_enough() {
    simulate(0..1, |world| async move {
        let scene = Scene::set(&world).await;
        scene.set_aside(Place::CutMark);
        scene.restart_all();
        scene.recover().await.unwrap();
    });
}

#[test]
fn a_check_keeps_the_last_copy_of_a_block_of_an_earlier_life() {
    simulate(0..1, |world| async move {
        let scene = Scene::set(&world).await;
        let redo = restart(&scene.cluster, 2).await.layers.redo;
        scene.set_aside(Place::LastBlock);
        redo.check(NodeId(2), 0..1 << 20, true).await.unwrap();
        scene.recover().await.unwrap();
    });
}

#[test]
fn only_the_operator_can_accept_a_directory_that_is_old() {
    simulate(0..1, |world| async move {
        let scene = Scene::set(&world).await;
        let [(drive, offset), _] = scene.copies(Place::Directory);
        let old = drive.peek(offset, BLOCK_SIZE);
        restart(&scene.cluster, 2).await;
        drive.poke(offset, &old);
        scene.set_aside(Place::Directory);
        scene.restart_all();
        assert!(matches!(scene.recover().await, Err(Error::Corrupt { .. })));
        scene.cluster.restart_with(1, |settings| settings.give_up_damaged_log_ends = true);
        scene.recover().await.unwrap();
        scene.restart_all();
        scene.recover().await.unwrap();
    });
}

/// Its writer died before the resync was over, and had noted nothing that it wrote to the bad disk alone.
#[test]
fn what_is_set_aside_after_its_writer_died_is_used_if_no_note_speaks_against_it() {
    simulate(0..2, |world| async move {
        let scene = Scene::set(&world).await;
        scene.set_aside([Place::AfterTheEnd, Place::Directory][world.seed() as usize % 2]);
        scene.restart_all();
        assert!(scene.recover().await.is_ok(), "a log with a good copy is an error");
    });
}

#[test]
fn a_filler_that_is_set_aside_does_not_hide_a_commit_that_its_disk_missed_or_lost() {
    simulate(0..2, |world| async move {
        let scene = Scene::set(&world).await;
        let [(bad, offset), (mirror, _)] = scene.copies(Place::AfterTheEnd);
        let (before, goes_back) = (mirror.snapshot(), world.seed() % 2 == 1);
        if !goes_back {
            stop_disk_2(&scene.cluster).await;
        }
        let Layers { redo, group } = scene.cluster.next_life(2).await.layers;
        commit(&redo, b"a payment").await.unwrap();
        group.raise_stamp().await.unwrap();
        scene.cluster.nodes().iter().for_each(|node| node.kill());
        scene.cluster.disk(2).kill();
        mirror.restore(before);
        bad.poke(offset, &GARBAGE);
        scene.cluster.disk(2).restart();
        scene.restart_all();
        assert!(matches!(scene.recover().await, Err(Error::Corrupt { .. })), "a commit is lost");
    });
}
