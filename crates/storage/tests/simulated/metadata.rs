//! The metadata log: its bounds, and damage to it.

use std::sync::Arc;

use conclave_cluster::{DiskState, NodeAddresses};
use conclave_disk::{Event, RESERVED_BYTES};
use conclave_simulator::{World, simulate};
use conclave_storage::{Error, Options};
use conclave_types::{DiskId, NodeId};
use parking_lot::Mutex;

use crate::mirrors::until_state;
use crate::*;

#[test]
fn the_log_stays_within_its_space_however_much_is_done() {
    let coverage = simulate(0..2, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let cluster = Cluster::small(&world, 2, 3).await;
        let group = cluster.group(2).await;
        group.create("file", 0, Options::plain()).await.unwrap();
        let used = used_bytes(&group).await;
        for _ in 0..100 {
            group.extend("file", 10 * group.extent_size()).await.unwrap();
            group.truncate("file", 0).await.unwrap();
        }
        assert_eq!(used_bytes(&group).await, used);
        assert_sound(&cluster).await;
    });
    coverage.assert_reached(&["storage: a metadata checkpoint was written"]);
}

/// Makes three files, and returns where the copies of the second one's record are.
async fn three_files(world: &World) -> (Cluster, Vec<(DiskId, u64)>) {
    files_named(world, ["first", "second", "third"]).await
}

/// Makes three files, and returns where the copies of the record of the one named "second" are.
async fn files_named(world: &World, names: [&str; 3]) -> (Cluster, Vec<(DiskId, u64)>) {
    files_on(world, 4, names).await
}

async fn files_on(world: &World, disks: u16, names: [&str; 3]) -> (Cluster, Vec<(DiskId, u64)>) {
    world.configure(|settings| settings.buggify = false);
    let cluster = Cluster::small(world, 2, disks).await;
    let copies = Arc::new(Mutex::new(Vec::new()));
    let found = copies.clone();
    world.observe(move |_, event: &Event| {
        if let Event::Written { disk, offset, data: Some(data), .. } = event
            && data.windows(6).any(|name| name == b"second")
        {
            found.lock().push((*disk, RESERVED_BYTES + offset));
        }
    });
    for name in names {
        cluster.group(1).await.create(name, BLOCK, Options::plain()).await.unwrap();
    }
    let copies = copies.lock().clone();
    assert_eq!(copies.len(), usize::from(disks.min(3)));
    (cluster, copies)
}

#[test]
fn one_whole_copy_of_a_record_is_enough_to_start_and_mends_the_others() {
    simulate(0..6, |world| async move {
        let (cluster, mut copies) = three_files(&world).await;
        cluster.stop_everything();
        copies.remove(world.seed() as usize % 3);
        for (disk, offset) in copies {
            cluster.drive(disk.0).poke(offset + world.random_in(0..24), &[0xa5; 4]);
        }
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_eq!(cluster.group(2).await.list().await.unwrap().len(), 3);
        assert_sound(&cluster).await;
    });
}

#[test]
fn a_check_finds_damaged_metadata_and_repairs_it_from_memory() {
    simulate(0..3, |world| async move {
        let (cluster, copies) = three_files(&world).await;
        for (disk, offset) in &copies[..=world.seed() as usize % 3] {
            cluster.drive(disk.0).poke(*offset, b"garbage");
        }
        let group = cluster.group(2).await;
        assert!(!group.check(false).await.unwrap().is_sound());
        let repaired = group.check(true).await.unwrap();
        assert!(repaired.is_sound() && repaired.problems.len() == 1);
        cluster.stop_everything();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_eq!(cluster.group(2).await.list().await.unwrap().len(), 3);
        assert_sound(&cluster).await;
    });
}

#[test]
fn a_record_damaged_in_every_copy_is_an_error_and_not_a_shorter_log() {
    damage_every_copy(["first", "second", "third"]);
}

#[test]
fn so_is_the_very_last_record() {
    damage_every_copy(["first", "third", "second"]);
}

fn damage_every_copy(names: [&'static str; 3]) {
    simulate(0..4, |world| async move {
        let (cluster, copies) = files_named(&world, names).await;
        cluster.stop_everything();
        let within = [0, 22][world.seed() as usize % 2];
        let poke = |bytes: &[u8]| {
            copies
                .iter()
                .for_each(|(disk, offset)| cluster.drive(disk.0).poke(offset + within, bytes));
        };
        let original = cluster.drive(copies[0].0.0).peek(copies[0].1 + within, 4);
        poke(&[0xa5; 4]);
        let refusal = refusal_to_open(&cluster).await.expect("the damage is noticed");
        assert!(matches!(refusal, Error::Damaged(_)), "{refusal}");

        // Nothing was changed, so whoever can mend the record has lost nothing.
        cluster.stop_everything();
        poke(&original);
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_eq!(cluster.group(1).await.list().await.unwrap().len(), 3);
    });
}

/// Starts the disks of a cluster that has stopped, and has a new node try them.
async fn refusal_to_open(cluster: &Cluster) -> Option<Error> {
    cluster.disks().iter().for_each(|disk| drop(disk.restart()));
    refusal_of_a_newcomer(cluster).await
}

async fn refusal_of_a_newcomer(cluster: &Cluster) -> Option<Error> {
    let (newcomer, mut config) = (cluster.world.process("node9"), cluster.shape.config());
    let addresses = NodeAddresses { mesh: "node9:1".into(), heartbeat: "node9:2".into() };
    config.nodes.insert(NodeId(9), addresses);
    let runtime = newcomer.boot();
    let open = runtime.clone().spawn_owned(async move {
        let membership = conclave_cluster::join(&runtime, &config, NodeId(9)).await.unwrap();
        DiskGroup::open(&runtime, &membership, testing::settings()).await.err()
    });
    let refusal = cluster.world.within(PATIENCE, open).await.unwrap();
    newcomer.kill();
    refusal
}

#[test]
fn garbage_or_zeros_over_the_last_frames_are_an_error_and_not_the_end() {
    simulate(0..2, |world| async move {
        let (cluster, copies) = files_named(&world, ["first", "third", "second"]).await;
        cluster.stop_everything();
        for (disk, offset) in copies {
            let byte = [0, 0xa5][world.seed() as usize % 2];
            cluster.drive(disk.0).poke(offset, &[byte; 2 * BLOCK_SIZE]);
        }
        assert!(matches!(refusal_to_open(&cluster).await, Some(Error::Damaged(_))));
    });
}

#[test]
fn the_operator_can_go_on_past_garbage_beyond_the_last_frame() {
    simulate(0..2, |world| async move {
        let (cluster, copies) = files_named(&world, ["first", "third", "second"]).await;
        cluster.stop_everything();
        for (disk, offset) in copies {
            cluster.drive(disk.0).poke(offset + 2 * BLOCK, &[0xa5; BLOCK_SIZE]);
        }
        assert!(matches!(refusal_to_open(&cluster).await, Some(Error::Damaged(_))));
        cluster.restart_with(1, |settings| settings.give_up_damaged_log_ends = true);
        assert_eq!(world.within(PATIENCE, cluster.group(1)).await.list().await.unwrap().len(), 3);
        cluster.node(1).kill();
        cluster.node(2).restart();
        assert_eq!(world.within(PATIENCE, cluster.group(2)).await.list().await.unwrap().len(), 3);
    });
}

#[test]
fn the_loss_of_a_whole_half_does_not_bring_back_the_one_before() {
    simulate(0..1, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let cluster = Cluster::small(&world, 2, 3).await;
        let mut number = 0;
        while world.probe_count("storage: a metadata checkpoint was written") == 0 {
            number += 1;
            let (group, name) = (cluster.group(1).await, format!("file-{number}"));
            group.create(&name, 0, Options::plain()).await.unwrap();
        }
        cluster.stop_everything();
        // The frames of checkpoint 1 carry its number behind their checksum.
        for drive in (1..=3).map(|disk| cluster.drive(disk)) {
            let is_newest = |at: &u64| {
                *at >= RESERVED_BYTES && drive.peek(at + 4, 8)[..] == 1_u64.to_le_bytes()
            };
            let newest = Vec::from_iter(drive.used_blocks().into_iter().filter(is_newest));
            newest.iter().for_each(|at| drive.poke(*at, &[0xa5; BLOCK_SIZE]));
        }
        assert!(matches!(refusal_to_open(&cluster).await, Some(Error::Damaged(_))));
    });
}

#[test]
fn a_resync_does_not_copy_garbage_over_the_other_copy_of_the_metadata() {
    simulate(0..4, |world| async move {
        // Disk 1 is the only one that votes.
        let (cluster, copies) = files_on(&world, 2, ["first", "second", "third"]).await;
        let (_, offset) = copies.iter().find(|(disk, _)| disk.0 == 1).unwrap();
        cluster.drive(1).poke(*offset, &[0xa5; 16 * BLOCK_SIZE]);
        crate::rot::while_away(&cluster, 2, async {}).await;
        cluster.stop_everything();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_eq!(cluster.group(2).await.list().await.unwrap().len(), 3);
    });
}

/// Makes three files on two disks. Disk 2 dies with all nodes, or else before a fourth `is_written_alone`.
/// Returns where disk 1 has the record of the third.
async fn files_with_a_disk_away(world: &World, is_written_alone: bool) -> (Cluster, u64) {
    let (cluster, copies) = files_on(world, 2, ["first", "third", "second"]).await;
    cluster.disk(2).kill();
    if is_written_alone {
        until_state(&cluster, 2, DiskState::Offline, PATIENCE).await;
        cluster.group(1).await.create("fourth", BLOCK, Options::plain()).await.unwrap();
    }
    cluster.nodes().iter().for_each(|node| node.kill());
    (cluster, copies.iter().find(|(disk, _)| disk.0 == 1).unwrap().1)
}

/// Starts node 1, and disk 2 much later. Returns how many files there are then.
async fn files_after_its_return(cluster: &Cluster) -> usize {
    cluster.node(1).restart();
    cluster.world.sleep(PATIENCE / 3).await;
    cluster.disk(2).restart();
    cluster.world.heal_and_demand(PATIENCE, cluster.whole()).await;
    assert_sound(cluster).await;
    cluster.group(1).await.list().await.unwrap().len()
}

#[test]
fn what_is_destroyed_on_the_only_online_copy_is_taken_from_one_that_returns() {
    let coverage = simulate(0..4, |world| async move {
        let is_written_alone = world.seed() % 2 == 1;
        let (cluster, offset) = files_with_a_disk_away(&world, is_written_alone).await;
        let place = [offset, offset - 2 * BLOCK][world.seed() as usize / 2 % 2];
        cluster.drive(1).poke(place, &[0xa5; 2 * BLOCK_SIZE]);
        assert_eq!(files_after_its_return(&cluster).await, 3 + usize::from(is_written_alone));
    });
    coverage.assert_reached(&["storage: the metadata was salvaged"]);
}

/// Puts fillers over the two frames of a change.
fn drop_change(cluster: &Cluster, offset: u64) {
    let drive = cluster.drive(1);
    drive.poke(offset, &drive.peek(offset + 2 * BLOCK, BLOCK_SIZE).repeat(2));
}

#[test]
fn so_is_a_change_that_it_has_dropped() {
    simulate(0..2, |world| async move {
        let (cluster, offset) = files_with_a_disk_away(&world, false).await;
        drop_change(&cluster, offset);
        assert_eq!(files_after_its_return(&cluster).await, 3);
    });
}

#[test]
fn if_the_other_returns_blank_that_is_an_error_until_the_operator_gives_it_up() {
    simulate(0..2, |world| async move {
        let (cluster, offset) = files_with_a_disk_away(&world, false).await;
        drop_change(&cluster, offset);
        cluster.drive(2).wipe();
        cluster.disk(2).restart();
        let refusal = refusal_of_a_newcomer(&cluster).await;
        assert!(matches!(refusal, Some(Error::Damaged(_))), "a file is lost");
        let refusal = refusal_to_open(&cluster).await;
        assert!(matches!(refusal, Some(Error::Damaged(_))), "a restart has lost the file");
        cluster.restart_with(1, |settings| settings.give_up_damaged_log_ends = true);
        assert_eq!(world.within(PATIENCE, cluster.group(1)).await.list().await.unwrap().len(), 2);
        cluster.node(1).restart();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_sound(&cluster).await;
    });
}

#[test]
fn it_is_no_error_if_the_control_node_merely_died_in_a_write() {
    simulate(0..8, |world| async move {
        let mut settings = testing::settings();
        (settings.extent_size, settings.checkpoint_after_bytes) = (2 * BLOCK, 4 * BLOCK);
        let cluster = Cluster::start(&world, Shape::new(2, 2), settings).await;
        let (group, mut made) = (cluster.group(1).await, 0);
        let create_for_ever = async {
            while group.create(&format!("{made:0>100}"), 0, Options::plain()).await.is_ok() {
                made += 1;
            }
        };
        let life = PATIENCE / 10_000 * world.random_in(1..100) as u32;
        world.runtime().timeout(life, create_for_ever).await.ok();
        cluster.nodes().iter().for_each(Process::cut_power);
        cluster.disk(2).kill();
        cluster.drive(2).wipe();
        cluster.disk(2).restart();
        cluster.node(1).restart();
        assert!(world.within(PATIENCE, cluster.group(1)).await.list().await.unwrap().len() >= made);
    });
}

#[test]
fn a_takeover_does_not_wait_for_a_copy_that_died_with_the_control_node() {
    let coverage = simulate(0..2, |world| async move {
        let (cluster, _) = files_with_a_disk_away(&world, false).await;
        cluster.node(1).restart();
        assert_eq!(world.within(PATIENCE, cluster.group(1)).await.list().await.unwrap().len(), 3);
    });
    coverage.assert_reached(&["storage: receipts vouch for a lone copy of the metadata"]);
}

#[test]
fn a_takeover_does_not_wait_for_a_copy_whose_departure_was_noted() {
    simulate(0..2, |world| async move {
        let (cluster, _) = files_on(&world, 2, ["first", "second", "third"]).await;
        cluster.disk(2).kill();
        world.sleep(PATIENCE / 10).await;
        cluster.nodes().iter().for_each(|node| drop(node.restart()));
        assert_eq!(world.within(PATIENCE, cluster.group(1)).await.list().await.unwrap().len(), 3);
    });
}

#[test]
fn a_change_that_only_that_copy_took_is_an_error_until_the_operator_gives_it_up() {
    simulate(0..2, |world| async move {
        let (cluster, offset) = files_with_a_disk_away(&world, true).await;
        match world.seed() % 2 {
            0 => drop_change(&cluster, offset + 2 * BLOCK),
            _ => cluster.drive(1).poke(offset + 2 * BLOCK, &[0xa5; 2 * BLOCK_SIZE]),
        }
        assert!(matches!(refusal_to_open(&cluster).await, Some(Error::Damaged(_))));
        cluster.restart_with(1, |settings| settings.give_up_damaged_log_ends = true);
        assert_eq!(world.within(PATIENCE, cluster.group(1)).await.list().await.unwrap().len(), 3);
        cluster.node(1).restart();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_sound(&cluster).await;
    });
}
