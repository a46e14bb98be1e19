//! Registers and rings: what the vote disks may do to them, and what follows a vote when it moves.

use conclave_cluster::DiskState;
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{Probe, catch_bug, simulate};
use conclave_storage::{Edition, Heard, Obstacle, Options, PARTS, Reshape};
use conclave_types::DiskId;

use crate::mirrors::until_state;
use crate::reshape::{CAPACITY, replace};
use crate::rot::while_away;
use crate::*;

const SECTOR: usize = BLOCK_SIZE / PARTS;
pub const TAG: u32 = 7;
pub const REGISTER: Options = Options::register(TAG);

pub fn edition(version: u64) -> Edition {
    let mut edition = Edition { version, ..Edition::default() };
    edition.parts.iter_mut().for_each(|part| part[..8].copy_from_slice(&version.to_le_bytes()));
    edition
}

/// Which [`edition`] each part is of.
pub fn versions_of(heard: &Heard) -> [u64; PARTS] {
    heard.newest.parts.map(|part| u64::from_le_bytes(*part.first_chunk().unwrap()))
}

/// A register whose first block is at version 1.
pub struct Scene {
    pub cluster: Cluster,
    offsets: Vec<u64>,
    first: Bytes,
}

impl Scene {
    pub async fn on(cluster: Cluster, size: u64) -> Self {
        let group = cluster.group(1).await;
        group.create("file", size, REGISTER).await.unwrap();
        let mut copies = map_of(&group, "file").await.unwrap().extents().next().unwrap();
        copies.sort();
        let offsets = Vec::from_iter(copies.iter().map(|copy| device_offset(&group, *copy)));
        let scene = Self { cluster, offsets, first: Bytes::new() };
        scene.write(1).await;
        Self { first: scene.held(1), ..scene }
    }

    async fn on_five(world: &World) -> Self {
        Self::on(Cluster::with_five_votes(world).await, BLOCK).await
    }

    pub async fn write(&self, version: u64) {
        let file = self.cluster.file(1, "file").await;
        file.write_editions(&[(0, &edition(version))], Priority::Read).await.unwrap();
    }

    async fn hear(&self) -> Heard {
        let file = self.cluster.file(2, "file").await;
        file.read_editions(0..1, Priority::Read).await.unwrap().remove(0)
    }

    /// `None` if it is in doubt.
    pub async fn read(&self) -> Option<u64> {
        Some(self.hear().await).filter(|it| it.is_certain).map(|it| versions_of(&it)[0])
    }

    pub fn held(&self, disk: u16) -> Bytes {
        self.cluster.drive(disk).peek(self.offsets[usize::from(disk) - 1], BLOCK_SIZE)
    }

    pub fn put(&self, disk: u16, bytes: &[u8]) {
        self.cluster.drive(disk).poke(self.offsets[usize::from(disk) - 1], bytes);
    }

    pub fn rot(&self, disk: u16) {
        self.put(disk, &block_of(self.cluster.world.random_in(0..2) * 77));
    }

    pub fn go_back(&self, disk: u16) {
        self.put(disk, &self.first);
    }
}

async fn one_liar_and_three_rotten_disks(world: World) {
    let scene = Scene::on_five(&world).await;
    scene.write(2).await;
    let disk = |nth: u64| ((world.seed() + nth) % 5) as u16 + 1;
    scene.go_back(disk(0));
    (1..=3).for_each(|nth| scene.rot(disk(nth)));
    assert_eq!(scene.read().await, Some(2), "a write is lost");
}

#[test]
fn a_register_outlasts_one_liar_and_three_rotten_disks() {
    simulate(0..5, one_liar_and_three_rotten_disks);
}

async fn only_the_liar_is_sound(world: World) {
    let scene = Scene::on_five(&world).await;
    while_away(&scene.cluster, 5, async {
        scene.write(2).await;
        scene.go_back(1);
        (2..=4).for_each(|disk| scene.rot(disk));
        assert_eq!(scene.read().await, None, "one disk is believed");
    })
    .await;
    assert_eq!(scene.read().await, None, "a resync has made two witnesses of one");
    scene.cluster.start_disk(11);
    scene.cluster.carry_out(&replace(2, 11)).await;
    assert_eq!(scene.read().await, None, "a move has made two witnesses of one");
    scene.write(3).await;
    assert_eq!(scene.read().await, Some(3));
}

#[test]
fn a_single_sound_copy_is_believed_by_no_reader_resync_or_move() {
    simulate(0..2, only_the_liar_is_sound);
}

#[test]
fn a_bad_sector_that_has_missed_a_write_does_not_heal_into_a_second_witness() {
    simulate(0..2, |world| async move {
        let scene = Scene::on_five(&world).await;
        let mut spoilt = Bytes::new();
        while_away(&scene.cluster, 5, async {
            scene.write(2).await;
            scene.go_back(1);
            (2..=4).for_each(|disk| scene.rot(disk));
            scene.cluster.drive(5).spoil_sector(scene.offsets[4]);
            spoilt = scene.held(5);
        })
        .await;
        assert!(world.probe_count("storage: a bad sector was read round") > 0);
        // Unless it has been written, it may be read aright another time.
        if scene.held(5) == spoilt {
            scene.go_back(5);
        }
        assert_eq!(scene.read().await, None, "a write is lost");
    });
}

#[test]
fn each_shortcut_with_registers_is_caught() {
    for (failure, expected) in [
        (
            catch_bug(Bug("RegisterSkipsAVoteDisk"), 0..5, one_liar_and_three_rotten_disks),
            "is lost",
        ),
        (catch_bug(Bug("OneVoteDiskIsBelieved"), 0..1, only_the_liar_is_sound), "one disk is"),
        (catch_bug(Bug("ResyncFromOneVoteDisk"), 0..1, only_the_liar_is_sound), "a resync has"),
    ] {
        assert!(failure.contains(expected), "{failure}");
    }
}

#[test]
fn a_block_that_is_torn_on_every_copy_is_old_or_new_in_each_part() {
    simulate(0..4, |world| async move {
        let scene = Scene::on_five(&world).await;
        scene.write(2).await;
        let (second, mut expected) = (scene.held(1), [1; PARTS]);
        for disk in 1..=5 {
            let mut torn = scene.first.to_vec();
            for part in (0..PARTS).filter(|_| world.chance(0.15)) {
                torn[part * SECTOR..][..SECTOR].copy_from_slice(&second[part * SECTOR..][..SECTOR]);
                expected[part] = 2;
            }
            scene.put(disk, &torn);
        }
        let heard = scene.hear().await;
        assert_eq!((heard.is_certain, versions_of(&heard)), (true, expected));
    });
}

#[test]
fn a_read_does_not_wait_for_one_vote_disk_that_stands_still() {
    simulate(0..5, |world| async move {
        let scene = Scene::on_five(&world).await;
        let file = scene.cluster.file(2, "file").await;
        scene.cluster.disk(world.seed() as u16 % 5 + 1).pause();
        let read = file.read_editions_soonest(0..1, Priority::Read);
        assert!(world.within(Duration::from_millis(200), read).await.unwrap()[0].is_certain);
    });
}

const UNTOUCHED: u64 = u64::MAX;

async fn vote_slot_of(ring: &File, disk: u16) -> Option<u64> {
    let block = ring.read_vote_slot(DiskId(disk), 0, BLOCK_SIZE, Priority::Redo).await.unwrap();
    block.map(
        |block| if conclave_storage::is_untouched(&block) { UNTOUCHED } else { value_of(&block) },
    )
}

/// Stands in for the owners of the rings.
async fn let_vote_slots_move(cluster: &Cluster) {
    for node in 1..=2 {
        cluster.group(node).await.before_a_vote_slot_moves(|| Box::pin(async {}));
    }
}

/// If it has had the vote slot before, what it then held would deny the blocks that have been written since.
#[test]
fn a_new_vote_slot_has_blank_rings_although_its_disk_was_away_for_the_zeros() {
    simulate(0..2, |world| async move {
        let shape = Shape { disk_capacity: CAPACITY, ..one_pair() };
        let cluster = Cluster::start(&world, shape, testing::settings()).await;
        let group = cluster.group(1).await;
        let ring = group.create("ring", 8 * BLOCK, Options::ring()).await.unwrap();
        let_vote_slots_move(&cluster).await;
        let mut order = replace(1, 11);
        cluster.start_disk(11);
        let (drive, mut server) = (cluster.drive(11), Some(cluster.disk(11)));
        world.observe(move |_, Probe(name)| {
            if let Some(server) = server.take_if(|_| *name == "storage: step metadata moved") {
                server.kill();
            }
        });
        let remove = order.remove.take();
        cluster.carry_out(&order).await;
        drive.poke(RESERVED_BYTES, &block_of(9).repeat(1024));
        cluster.begin(&Reshape { remove, ..Reshape::default() }).await;
        until_state(&cluster, 11, DiskState::Offline, PATIENCE).await;
        cluster.disk(11).revive();
        world.within(PATIENCE, cluster.carry_out(&Reshape::default())).await;
        assert_eq!(vote_slot_of(&ring, 11).await, Some(UNTOUCHED));
        let rest = ring.read_vote_slot(DiskId(11), 5 * BLOCK, 3 * BLOCK_SIZE, Priority::Redo).await;
        assert!(rest == Ok(Some(block_of(0).repeat(3).into())));
    });
}

/// As at a cold start, where the control node goes on with a move before any log has been looked at.
#[test]
fn no_vote_slot_moves_while_there_is_a_ring_and_nobody_to_ask_about_it() {
    simulate(0..2, |world| async move {
        let cluster = Cluster::with_five_votes(&world).await;
        cluster.group(1).await.create("ring", 8 * BLOCK, Options::ring()).await.unwrap();
        cluster.start_disk(11);
        cluster.begin(&replace(2, 11)).await;
        world.sleep(PATIENCE).await;
        assert!(world.probe_count("storage: step seat filled") > 0);
        assert!(
            cluster.whole().await.has_online_vote_slot(DiskId(2)),
            "a copy of the ring is gone"
        );
        let_vote_slots_move(&cluster).await;
        world.within(PATIENCE, cluster.carry_out(&Reshape::default())).await;
    });
}

#[test]
fn no_resync_move_or_check_copies_a_block_of_a_ring() {
    simulate(0..2, |world| async move {
        let scene = Scene::on_five(&world).await;
        let (cluster, group) = (&scene.cluster, scene.cluster.group(1).await);
        let ring = group.create("ring", 8 * BLOCK, Options::ring()).await.unwrap();
        let_vote_slots_move(cluster).await;
        let write = |disk: u16| {
            ring.write_vote_slot(DiskId(disk), 0, block_of(disk.into()), Priority::Redo)
        };
        for disk in 1..=5 {
            assert_eq!(write(disk).await, Ok(true));
        }
        while_away(cluster, 1, async {
            assert_eq!((write(1).await, vote_slot_of(&ring, 1).await), (Ok(false), None));
            cluster.drive(1).wipe();
        })
        .await;
        cluster.start_disk(11);
        cluster.carry_out(&replace(2, 11)).await;
        assert!(group.check(true).await.unwrap().is_sound());
        for (disk, expected) in [(1, Some(0)), (2, None), (3, Some(3)), (11, Some(UNTOUCHED))] {
            assert_eq!(vote_slot_of(&ring, disk).await, expected, "disk {disk}");
        }
        // The register has come along to both.
        (3..=5).for_each(|disk| scene.rot(disk));
        assert_eq!(scene.read().await, Some(1));
    });
}

#[test]
fn no_vote_slot_moves_until_every_member_has_its_logs_whole() {
    simulate(0..2, |world| async move {
        let cluster = Cluster::with_five_votes(&world).await;
        let (life, is_whole) = (cluster.next_life(2).await, Watched::new(world.seed() % 2 == 0));
        let shared = is_whole.clone();
        life.layers.before_a_vote_slot_moves(move || {
            let is_whole = shared.clone();
            Box::pin(async move { is_whole.wait_for(|it| it.then_some(())).await })
        });
        let wait = || life.membership.note_wait(conclave_cluster::Need::LogEnd, [DiskId(2)]);
        let sealing = is_whole.get().then(wait);
        cluster.start_disk(11);
        cluster.begin(&replace(2, 11)).await;
        world.sleep(PATIENCE).await;
        let status = life.layers.status().await.unwrap();
        assert_eq!(status.rebalancing.unwrap().obstacle, Some(Obstacle::Sealing));
        assert!(life.membership.view().disks[&DiskId(2)].vote);
        drop(sealing);
        is_whole.set(true);
        world.within(PATIENCE, cluster.carry_out(&Reshape::default())).await;
    });
}

#[test]
fn a_disk_without_data_gets_a_vote_and_its_files_and_nothing_else() {
    simulate(0..2, |world| async move {
        let scene = Scene::on_five(&world).await;
        let (cluster, group) = (&scene.cluster, scene.cluster.group(1).await);
        let mut order = replace(2, 11);
        order.add.as_mut().unwrap().holds_data = false;
        cluster.start_disk(11);
        cluster.carry_out(&order).await;
        group.create("data", CAPACITY / 2, Options::plain()).await.unwrap();
        let view = cluster.whole().await;
        assert!(view.disks[&DiskId(11)].vote && view.mirror_sets == [[DiskId(6), DiskId(7)]]);
        let used =
            Vec::from_iter(group.status().await.unwrap().disks.iter().map(|it| it.used_bytes));
        assert!(used[0] < CAPACITY / 8);
        assert_eq!(used, [[used[0]; 4].as_slice(), &[CAPACITY / 2; 2], &[used[0]]].concat());
        cluster.disk(11).kill();
        until_state(cluster, 11, DiskState::Offline, PATIENCE).await;
        assert_eq!(scene.read().await, Some(1));
    });
}
