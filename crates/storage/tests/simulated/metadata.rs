//! The metadata log: its bounds, and damage to it.

use std::sync::Arc;

use conclave_cluster::{Change, DiskState, LogEnd, NodeAddresses};
use conclave_disk::{Event, RESERVED_BYTES};
use conclave_runtime::Bug;
use conclave_simulator::{Probe, World, catch_bug, simulate};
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

/// Where writes land that have `text` in them.
fn watch_for(world: &World, text: &'static [u8]) -> Arc<Mutex<Vec<(DiskId, u64)>>> {
    let places = Arc::new(Mutex::new(Vec::new()));
    let found = places.clone();
    world.observe(move |_, event: &Event| {
        if let Event::Written { disk, offset, data: Some(data), .. } = event
            && data.windows(text.len()).any(|name| name == text)
        {
            found.lock().push((*disk, RESERVED_BYTES + offset));
        }
    });
    places
}

/// Makes three files, and returns where the copies of the second one's record are.
async fn three_files(world: &World) -> (Cluster, Vec<(DiskId, u64)>) {
    files_named(world, ["first", "second", "third"]).await
}

/// Makes three files, and returns where the copies of the record of the one named "second" are.
async fn files_named(world: &World, names: [&str; 3]) -> (Cluster, Vec<(DiskId, u64)>) {
    world.configure(|settings| settings.buggify = false);
    // In one extent, the frames of a log lie next to each other.
    let settings = Settings { extent_size: 256 << 10, ..testing::settings() };
    let cluster = Cluster::start(world, five_votes(), settings).await;
    let copies = watch_for(world, b"second");
    for name in names {
        cluster.group(1).await.create(name, BLOCK, Options::plain()).await.unwrap();
    }
    let mut copies = copies.lock().clone();
    copies.sort();
    assert_eq!(copies.len(), 5);
    (cluster, copies)
}

#[test]
fn one_whole_copy_of_a_record_is_enough_to_start_and_repairs_the_others() {
    simulate(0..6, |world| async move {
        let (cluster, mut copies) = three_files(&world).await;
        cluster.stop_everything();
        copies.remove(world.seed() as usize % 5);
        for (disk, offset) in copies {
            cluster.drive(disk.0).poke(offset + world.random_in(0..24), &[0xa5; 4]);
        }
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_eq!(cluster.group(2).await.list().await.unwrap().len(), 3);
        assert_sound(&cluster).await;
    });
}

/// One disk has one block of the log, or the filler after it, in the place of another.
#[test]
fn a_misplaced_frame_is_damage_like_any_other() {
    simulate(0..48, |world| async move {
        let (cluster, copies) = files_named(&world, ["first", "third", "second"]).await;
        cluster.stop_everything();
        let (disk, last) = copies[[0, 0, 4][world.seed() as usize % 3]];
        let (drive, start) = (cluster.drive(disk.0), last - (last - RESERVED_BYTES) % (256 << 10));
        let places = Vec::from_iter((start..last + 3 * BLOCK).step_by(BLOCK_SIZE));
        drive.poke(*world.choose(&places), &drive.peek(*world.choose(&places), BLOCK_SIZE));
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_eq!(cluster.group(2).await.list().await.unwrap().len(), 3);
        assert!(cluster.group(2).await.check(true).await.unwrap().is_sound());
    });
}

#[test]
fn a_check_finds_damaged_metadata_and_repairs_it_from_memory() {
    simulate(0..3, |world| async move {
        let (cluster, copies) = three_files(&world).await;
        for (disk, offset) in &copies[..=world.seed() as usize % 3 * 2] {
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

/// The last record passes two suspended vote slots, and is then damaged on all that have it. Those two return, and have a sound end before it.
async fn damage_a_record_that_passed_two_vote_slots(world: World) {
    world.configure(|settings| settings.buggify = false);
    let settings = Settings { extent_size: 256 << 10, ..testing::settings() };
    let cluster = Cluster::start(&world, five_votes(), settings).await;
    let (life, copies) = (cluster.next_life(1).await, watch_for(&world, b"second"));
    life.layers.create("first", BLOCK, Options::plain()).await.unwrap();
    life.membership.propose(Change::SuspendVoteSlots(vec![DiskId(1), DiskId(2)])).await.unwrap();
    life.layers.create("second", BLOCK, Options::plain()).await.unwrap();
    let copies = copies.lock().clone();
    assert!(
        copies.len() == 3 && copies.iter().all(|(disk, _)| disk.0 > 2),
        "it went to {copies:?}"
    );
    cluster.nodes().iter().for_each(|node| node.kill());
    let original = cluster.drive(3).peek(copies.iter().find(|it| it.0.0 == 3).unwrap().1, 4);
    copies.iter().for_each(|(disk, offset)| cluster.drive(disk.0).poke(*offset, &[0xa5; 4]));
    cluster.disk(5).kill();
    cluster.nodes().iter().for_each(|node| node.revive());
    let opened = world.runtime().timeout(PATIENCE / 4, cluster.next_life(1)).await;
    assert!(opened.is_err(), "the log has become shorter");
    copies.iter().for_each(|(disk, offset)| cluster.drive(disk.0).poke(*offset, &original));
    world.heal_and_demand(PATIENCE, cluster.whole()).await;
    assert_eq!(cluster.group(1).await.list().await.unwrap().len(), 2);
}

#[test]
fn vote_slots_that_were_suspended_deny_no_record() {
    let scenario = damage_a_record_that_passed_two_vote_slots;
    simulate(0..3, scenario);
    let failure = catch_bug(Bug("SuspendedMetadataDenies"), 0..1, scenario);
    assert!(failure.contains("has become shorter"), "{failure}");
    let failure = catch_bug(Bug("MarksWaitForSuspendedVoteSlots"), 0..1, scenario);
    assert!(failure.contains("it went to"), "{failure}");
}

/// Nobody renews the marks here. In a cluster that waits for the two that are away.
#[test]
#[should_panic(expected = "did not happen within")]
fn known_issue_the_metadata_opens_after_two_votes_were_stale_and_two_away() {
    simulate(0..1, |world| async move {
        let settings = Settings { extent_size: 256 << 10, ..testing::settings() };
        let cluster = Cluster::start(&world, five_votes(), settings).await;
        let life = cluster.next_life(1).await;
        life.layers
            .create(conclave_storage::WITNESS_FILE, BLOCK, Options::register(1))
            .await
            .unwrap();
        let suspension = Change::SuspendVoteSlots(vec![DiskId(1), DiskId(2)]);
        life.membership.propose(suspension).await.unwrap();
        [3, 5].into_iter().for_each(|disk| cluster.disk(disk).kill());
        let second = life.layers.create("second", BLOCK, Options::plain());
        drop(world.runtime().timeout(PATIENCE / 4, second).await);
        cluster.nodes().iter().for_each(|node| node.kill());
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert!(!cluster.group(1).await.list().await.unwrap().is_empty());
    });
}

fn damage_every_copy(names: [&'static str; 3]) {
    simulate(0..4, |world| async move {
        let (cluster, copies) = files_named(&world, names).await;
        cluster.stop_everything();
        let within = [0, 34][world.seed() as usize % 2];
        let poke = |bytes: &[u8]| {
            copies
                .iter()
                .for_each(|(disk, offset)| cluster.drive(disk.0).poke(offset + within, bytes));
        };
        let original = cluster.drive(copies[0].0.0).peek(copies[0].1 + within, 4);
        poke(&[0xa5; 4]);
        let refusal = refusal_to_open(&cluster).await.expect("the damage is noticed");
        assert!(matches!(refusal, Error::Damaged(_)), "{refusal}");

        // Nothing was changed, so whoever can repair the record has lost nothing.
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

/// Restarts node 1 with the flag that `refusal` names.
fn give_up(cluster: &Cluster, refusal: Error) {
    let ends = Vec::from_iter(LogEnd::quoted_in(&refusal.to_string()));
    cluster.restart_with(1, |settings| settings.given_up_log_ends = ends);
}

pub async fn refusal_of_a_newcomer(cluster: &Cluster) -> Option<Error> {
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
            cluster.drive(disk.0).poke(offset + BLOCK, &[0xa5; BLOCK_SIZE]);
        }
        give_up(&cluster, refusal_to_open(&cluster).await.expect("the damage is noticed"));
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
        // Frames carry the number of their checkpoint behind their checksum and its epoch.
        for drive in (1..=3).map(|disk| cluster.drive(disk)) {
            let mut newest = drive.used_blocks();
            newest.retain(|at| *at >= RESERVED_BYTES);
            let number = newest.iter().map(|at| drive.peek(at + 12, 1)).max().unwrap();
            newest.retain(|at| drive.peek(at + 12, 1) == number);
            newest.iter().for_each(|at| drive.poke(*at, &[0xa5; BLOCK_SIZE]));
        }
        assert!(matches!(refusal_to_open(&cluster).await, Some(Error::Damaged(_))));
    });
}

#[test]
fn a_resync_does_not_copy_garbage_over_the_other_copy_of_the_metadata() {
    simulate(0..4, |world| async move {
        let (cluster, copies) = three_files(&world).await;
        copies[1..].iter().for_each(|copy| destroy(&cluster, *copy));
        crate::rot::while_away(&cluster, 1, async {}).await;
        cluster.stop_everything();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_eq!(file_count(&cluster).await, 3);
    });
}

const LAST_IS_SECOND: [&str; 3] = ["first", "third", "second"];

async fn file_count(cluster: &Cluster) -> usize {
    cluster.world.within(PATIENCE, cluster.group(1)).await.list().await.unwrap().len()
}

/// Puts the filler back over the last frame.
fn drop_change(cluster: &Cluster, (disk, offset): (DiskId, u64)) {
    let drive = cluster.drive(disk.0);
    drive.poke(offset, &drive.peek(offset + BLOCK, BLOCK_SIZE));
}

fn destroy(cluster: &Cluster, (disk, offset): (DiskId, u64)) {
    let byte = *cluster.world.choose(&[0, 0xa5]);
    cluster.drive(disk.0).poke(offset, &[byte; 2 * BLOCK_SIZE]);
}

#[test]
fn a_change_outlasts_one_disk_that_drops_it_and_two_that_die_or_rot_with_the_control_node() {
    simulate(0..15, |world| async move {
        let (cluster, mut copies) = files_named(&world, LAST_IS_SECOND).await;
        copies.rotate_left(world.seed() as usize % 5);
        cluster.nodes().iter().for_each(Process::kill);
        drop_change(&cluster, copies[0]);
        let (dead, rotten) = copies[1..3].split_at(world.seed() as usize % 3);
        dead.iter().for_each(|(disk, _)| cluster.disk(disk.0).kill());
        rotten.iter().for_each(|copy| destroy(&cluster, *copy));
        cluster.node(1).restart();
        assert_eq!(file_count(&cluster).await, 3);
        world.heal();
        assert_sound(&cluster).await;
    });
}

#[test]
fn a_dropped_change_is_found_after_its_server_has_restarted_beside_a_blank_disk() {
    simulate(0..2, |world| async move {
        let (cluster, copies) = files_named(&world, LAST_IS_SECOND).await;
        cluster.stop_everything();
        drop_change(&cluster, copies[0]);
        cluster.drive(2).wipe();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_eq!(file_count(&cluster).await, 3);
    });
}

async fn only_the_liar_can_tell(world: World) {
    let (cluster, copies) = files_named(&world, LAST_IS_SECOND).await;
    cluster.stop_everything();
    drop_change(&cluster, copies[0]);
    copies[1..].iter().for_each(|copy| destroy(&cluster, *copy));
    refusal_to_open(&cluster).await.expect("a file is lost");
    give_up(&cluster, refusal_to_open(&cluster).await.expect("a restart has lost the file"));
    assert_eq!(file_count(&cluster).await, 2);
    cluster.node(1).restart();
    world.heal();
    assert_sound(&cluster).await;
}

#[test]
fn the_word_of_one_disk_on_the_end_is_an_error_until_the_operator_gives_that_up() {
    simulate(0..2, only_the_liar_can_tell);
}

async fn a_disk_that_missed_the_change_agrees_with_the_liar(world: World) {
    let (cluster, copies) = files_named(&world, LAST_IS_SECOND).await;
    cluster.disk(5).kill();
    until_state(&cluster, 5, DiskState::Offline, PATIENCE).await;
    let places = watch_for(&world, b"fourth");
    cluster.group(1).await.create("fourth", 0, Options::database()).await.unwrap();
    cluster.nodes().iter().for_each(Process::kill);
    let places = places.lock().clone();
    assert_eq!(places.len(), copies.len() - 1);
    let (liar, offset) = places[0];
    cluster.drive(liar.0).poke(offset, &cluster.drive(5).peek(offset, BLOCK_SIZE));
    places[1..].iter().for_each(|copy| destroy(&cluster, *copy));
    cluster.disk(5).restart();
    refusal_of_a_newcomer(&cluster).await.expect("a file is lost");
}

#[test]
fn a_disk_that_has_yet_to_catch_up_is_no_second_witness() {
    simulate(0..2, a_disk_that_missed_the_change_agrees_with_the_liar);
}

#[test]
fn each_shortcut_with_the_metadata_is_caught() {
    for failure in [
        catch_bug(Bug("OneVoteDiskIsBelieved"), 0..1, only_the_liar_can_tell),
        catch_bug(Bug("DamagedMetadataDenies"), 0..1, only_the_liar_can_tell),
        catch_bug(
            Bug("StaleMetadataDenies"),
            0..1,
            a_disk_that_missed_the_change_agrees_with_the_liar,
        ),
    ] {
        assert!(failure.contains("a file is lost"), "{failure}");
    }
}

#[test]
fn one_that_died_with_the_control_node_is_waited_for_and_is_one() {
    let coverage = simulate(0..2, |world| async move {
        let (cluster, copies) = files_named(&world, LAST_IS_SECOND).await;
        cluster.nodes().iter().chain([&cluster.disk(5)]).for_each(Process::kill);
        copies[..3].iter().for_each(|copy| destroy(&cluster, *copy));
        if world.seed() % 2 == 1 {
            drop_change(&cluster, copies[3]);
        }
        cluster.node(1).restart();
        world.sleep(PATIENCE / 3).await;
        cluster.disk(5).restart();
        assert_eq!(file_count(&cluster).await, 3);
    });
    coverage.assert_reached(&["storage: a takeover waited for a vote disk"]);
}

#[test]
fn it_is_no_error_if_the_control_node_merely_died_in_a_write() {
    simulate(0..8, |world| async move {
        let mut settings = testing::settings();
        (settings.extent_size, settings.checkpoint_after_bytes) = (2 * BLOCK, 4 * BLOCK);
        let cluster = Cluster::start(&world, Shape::new(2, 3), settings).await;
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
        assert!(file_count(&cluster).await >= made);
    });
}

#[test]
fn the_catalog_has_no_ceiling_wherever_the_control_node_dies_as_it_grows() {
    simulate(0..2, |world| async move {
        const FILES: usize = 600;
        let cluster = Cluster::small(&world, 3, 4).await;
        let (asker, mut deaths) = (cluster.node(3), world.seed() % 2 * 2);
        world.observe(move |origin, Probe(name)| {
            if *name == "storage: step metadata grown" && origin.process != asker && deaths > 0 {
                deaths -= 1;
                origin.process.kill();
            }
        });
        let names = Vec::from_iter((0..FILES).map(|number| format!("{number:0>250}")));
        let group = cluster.group(3).await;
        for name in &names {
            group.create(name, 0, Options::database()).await.unwrap();
        }
        assert!(world.probe_count("storage: step metadata grown") >= 3);
        cluster.stop_everything();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert!(cluster.group(1).await.names("0").await == Ok(names));
        assert_eq!(file_count(&cluster).await, FILES);
        assert_sound(&cluster).await;
    });
}

#[test]
fn the_last_current_vote_disk_can_refill_the_others() {
    simulate(0..1, |world| async move {
        let cluster = Cluster::start(&world, one_pair(), testing::settings()).await;
        let old = cluster.drive(1).snapshot();
        cluster.disk(2).kill();
        cluster.group(1).await.create("file", 0, Options::database()).await.unwrap();
        cluster.stop_everything();
        cluster.drive(1).restore(old);
        world.heal();
        world.runtime().timeout(PATIENCE, cluster.whole()).await.expect("it waits for ever");
        assert_eq!(file_count(&cluster).await, 1);
    });
}

/// Where its fillers should be it has zeros, which look like damage.
#[test]
#[should_panic(expected = "too few vote disks can tell whether its log ends")]
fn known_issue_three_vote_disks_outlast_dropped_fillers_while_one_is_away() {
    simulate(0..1, |world| async move {
        let cluster = Cluster::start(&world, one_pair(), testing::settings()).await;
        let (drive, earlier) = (cluster.drive(1), world.drive("an earlier image"));
        earlier.restore(drive.snapshot());
        cluster.disk(3).kill();
        for number in 0..20 {
            cluster
                .group(1)
                .await
                .create(&format!("file{number}"), 0, Options::database())
                .await
                .unwrap();
        }
        cluster.stop_everything();
        for offset in drive.used_blocks().into_iter().filter(|it| *it >= RESERVED_BYTES) {
            drive.poke(offset, &earlier.peek(offset, BLOCK_SIZE));
        }
        assert_eq!(refusal_to_open(&cluster).await, None);
    });
}

/// So no rule can serve in the test above without losing a file in this one.
#[test]
fn dropped_fillers_and_a_lost_record_leave_the_same_log_on_all_three_vote_disks() {
    simulate(0..2, |world| async move {
        let cluster = Cluster::start(&world, one_pair(), testing::settings()).await;
        let look = |disk: u16| {
            let drive = cluster.drive(disk);
            let places = drive.used_blocks().into_iter().filter(|it| *it >= RESERVED_BYTES);
            let blocks = places.map(|offset| (offset, drive.peek(offset, BLOCK_SIZE)));
            Vec::from_iter(blocks.filter(|(_, block)| block[..] != [0; BLOCK_SIZE]))
        };
        let drop_writes_since = |disk: u16, earlier: &[(u64, Bytes)]| {
            look(disk).iter().for_each(|(at, _)| cluster.drive(disk).poke(*at, &[0; BLOCK_SIZE]));
            earlier.iter().for_each(|(at, block)| cluster.drive(disk).poke(*at, block));
        };
        let (group, at_first) = (cluster.group(1).await, look(1));
        cluster.disk(3).kill();
        for number in 0..20 {
            group.create(&format!("file{number}"), 0, Options::database()).await.unwrap();
        }
        let without_the_fillers = [at_first, look(2), look(3)];

        group.create("another", 0, Options::database()).await.unwrap();
        cluster.stop_everything();
        drop_writes_since(1, &without_the_fillers[0]);
        drop_writes_since(2, &without_the_fillers[1]);
        assert!([1, 2, 3].map(look) == without_the_fillers);
        assert!(refusal_to_open(&cluster).await.is_some(), "a file is lost in silence");
    });
}
