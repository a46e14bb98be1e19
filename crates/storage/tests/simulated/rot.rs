//! Blocks that have gone bad on one copy.

use conclave_cluster::DiskState;
use conclave_simulator::simulate;
use conclave_storage::{BlockFormat, Mirrors, Options, is_stray};

use crate::mirrors::until_state;
use crate::*;

/// Large enough for a chunk to have several blocks.
fn settings() -> Settings {
    Settings { extent_size: 1 << 20, ..testing::settings() }
}

const TAG: u32 = 7;
/// The format of [`sealed_blocks`].
pub const LABELLED: Options = Options::database_of(BlockFormat::Versioned { tag: TAG });

/// Blocks for these `places` of a file. Each begins with a checksum and a label, as pages do.
pub fn sealed_blocks(places: impl IntoIterator<Item = u64>, version: u64) -> Bytes {
    let block = |place: u64| {
        let rest =
            [&TAG.to_le_bytes()[..], &place.to_le_bytes(), &block_of(version)[16..]].concat();
        [&crc32c::crc32c(&rest).to_le_bytes(), &rest[..]].concat()
    };
    places.into_iter().flat_map(block).collect()
}

pub fn sealed_block(version: u64) -> Bytes {
    sealed_blocks([0], version)
}

/// A file of one extent whose first two blocks are at 1, and its copies.
pub async fn prepare(world: &World, options: Options) -> (Cluster, File, Vec<(u16, u64)>) {
    let cluster = Cluster::start(world, Shape::new(2, 4), settings()).await;
    let group = cluster.group(1).await;
    let file = group.create("file", 1 << 20, options).await.unwrap();
    file.write(0, sealed_blocks(0..2, 1), Priority::Read).await.unwrap();
    world.sleep(Duration::from_secs(6)).await;
    let mirrors = map_of(&group, "file").await.unwrap().extents().next().unwrap();
    let copies = mirrors.iter().map(|copy| (copy.disk.0, device_offset(&group, *copy))).collect();
    (cluster, file, copies)
}

pub async fn while_away(cluster: &Cluster, disk: u16, work: impl Future<Output = ()>) {
    cluster.disk(disk).kill();
    until_state(cluster, disk, DiskState::Offline, PATIENCE).await;
    work.await;
    cluster.disk(disk).restart();
    until_state(cluster, disk, DiskState::Online, PATIENCE).await;
}

#[test]
fn a_resync_leaves_alone_the_neighbours_of_the_blocks_that_were_written() {
    simulate(0..4, |world| async move {
        let (cluster, file, copies) = prepare(&world, Options::database()).await;
        let [(away, target), (present, source)] = copies[..] else { panic!("two copies") };
        while_away(&cluster, away, async {
            file.write(BLOCK, sealed_blocks([1], 2), Priority::Read).await.unwrap();
            cluster.drive(present).poke(source, &block_of(world.seed() % 2 * 77));
        })
        .await;
        let expected = [sealed_block(1), sealed_blocks([1], 2)].concat();
        assert!(cluster.drive(away).peek(target, 2 * BLOCK_SIZE) == expected);
    });
}

#[test]
fn a_full_resync_keeps_a_block_whose_source_has_rotted_but_never_an_older_one() {
    simulate(0..8, |world| async move {
        let (cluster, file, copies) = prepare(&world, LABELLED).await;
        let [(away, target), (present, source)] = copies[..] else { panic!("two copies") };
        let old = cluster.drive(away).snapshot();
        while_away(&cluster, away, async {
            file.write(BLOCK, sealed_blocks([1], 2), Priority::Read).await.unwrap();
            cluster.drive(present).corrupt(source);
            cluster.drive(present).corrupt(source + BLOCK);
            cluster.drive(away).restore(old);
        })
        .await;
        assert!(cluster.drive(away).peek(target, BLOCK_SIZE) == sealed_block(1));
        assert!(cluster.drive(away).peek(target + BLOCK, BLOCK_SIZE) != sealed_blocks([1], 1));
    });
}

#[test]
fn a_full_resync_keeps_a_block_that_a_third_copy_agrees_with() {
    simulate(0..4, |world| async move {
        let (cluster, _, copies) = prepare(&world, Options { copies: 3, ..Options::plain() }).await;
        let [(rotten, source), (away, target), _] = copies[..] else { panic!("three copies") };
        let old = cluster.drive(away).snapshot();
        cluster.group(1).await.raise_stamp().await.unwrap();
        while_away(&cluster, away, async {
            cluster.drive(rotten).poke(source, &block_of(77));
            cluster.drive(away).restore(old);
        })
        .await;
        assert!(cluster.drive(away).peek(target, BLOCK_SIZE) == sealed_block(1));
    });
}

#[test]
fn no_stale_block_is_read_from_a_disk_that_was_rolled_back_under_its_server() {
    simulate(0..16, |world| async move {
        let (cluster, file, copies) = prepare(&world, Options::database()).await;
        let (server, drive) = (cluster.disk(copies[0].0), cluster.drive(copies[0].0));
        let old = if world.chance(0.8) { drive.snapshot() } else { Default::default() };
        write_block(&file, 0, 2).await;
        world.sleep(Duration::from_millis(120)).await;
        if world.chance(0.5) {
            server.pause();
        }
        drive.restore(old);
        let resume = async {
            world.sleep(Duration::from_millis(200)).await;
            server.resume();
        };
        assert_eq!(tokio::join!(biased; read_block(&file, 0), resume).0, 2);

        server.restart();
        world.sleep(Duration::from_secs(1)).await;
        assert_sound(&cluster).await;
        assert!(drive.peek(copies[0].1, BLOCK_SIZE) == block_of(2));
    });
}

#[test]
fn a_rotten_copy_of_a_plain_file_is_passed_over() {
    simulate(0..6, |world| async move {
        let options = Options { copies: 2 + world.seed() as u8 % 2, ..Options::plain() };
        let (cluster, file, copies) = prepare(&world, options).await;
        let (disk, offset) = copies[world.seed() as usize / 2 % copies.len()];
        cluster.drive(disk).corrupt(offset + BLOCK);
        assert_eq!(file.read(0, BLOCK_SIZE, Priority::Read).await, Ok(sealed_block(1)));
        let expected = Ok(sealed_blocks([1], 1).slice(7..));
        assert_eq!(file.read(BLOCK + 7, BLOCK_SIZE - 7, Priority::Read).await, expected);
    });
}

#[test]
fn a_write_under_way_is_not_taken_for_rot() {
    simulate(0..4, |world| async move {
        let (cluster, file, _) = prepare(&world, Options::plain()).await;
        let other = cluster.file(2, "file").await;
        let write = async {
            for value in 1..30 {
                write_block(&other, 5, value).await;
            }
        };
        let read = async {
            let mut seen = 0;
            while seen < 29 {
                let block = file.read(5 * BLOCK, BLOCK_SIZE, Priority::Read).await;
                let value = value_of(&block.unwrap());
                assert!(std::mem::replace(&mut seen, value) <= value);
            }
        };
        tokio::join!(biased; write, read);
    });
}

#[test]
fn a_resync_takes_no_new_block_for_a_rotten_copy_of_the_old() {
    simulate(0..2, |world| async move {
        let options = [Options::plain(), Options::database()][world.seed() as usize % 2];
        let (cluster, file, copies) = prepare(&world, options).await;
        let new = Bytes::from([&sealed_block(1)[..4], &block_of(2)[4..]].concat());
        let write = async { file.write(0, new.clone(), Priority::Read).await.unwrap() };
        while_away(&cluster, copies[0].0, write).await;
        assert!(cluster.drive(copies[0].0).peek(copies[0].1, BLOCK_SIZE) == new);
    });
}

#[test]
fn a_bad_sector_on_each_mirror_costs_neither_a_disk_nor_a_read() {
    simulate(0..4, |world| async move {
        let options = [Options::plain(), Options::database()][world.seed() as usize % 2];
        let (cluster, file, copies) = prepare(&world, options).await;
        for (block, (disk, offset)) in (0..).zip(&copies) {
            cluster.drive(*disk).spoil_sector(offset + block * BLOCK);
        }
        let epoch = cluster.whole().await.epoch;
        for _ in 0..3 {
            let read = file.read(0, 2 * BLOCK_SIZE, Priority::Read).await;
            assert!(read == Ok(sealed_blocks(0..2, 1)));
            world.sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(world.within(PATIENCE, cluster.whole()).await.epoch, epoch);
    });
}

#[test]
fn a_rebuild_goes_on_past_a_bad_sector_of_its_source() {
    simulate(0..4, |world| async move {
        let (cluster, file, copies) = prepare(&world, Options::database()).await;
        let [(dead, _), (present, source)] = copies[..] else { panic!("two copies") };
        cluster.drive(present).spoil_sector(source + BLOCK);
        if world.seed() % 2 == 0 {
            while_away(&cluster, dead, async { cluster.drive(dead).wipe() }).await;
        } else {
            cluster.disk(dead).kill();
            until_state(&cluster, dead, DiskState::Offline, PATIENCE).await;
            cluster.start_disk(11);
            world.within(PATIENCE, cluster.carry_out(&crate::reshape::replace(dead, 11))).await;
        }
        let copies = file.read_copies(0, 2 * BLOCK_SIZE, Priority::Read).await.unwrap();
        assert!(copies.complete);
        for copy in copies.current {
            assert!(copy[..BLOCK_SIZE] == sealed_block(1));
            assert!(copy[BLOCK_SIZE..] != [0; BLOCK_SIZE], "a lost block passes for unwritten");
        }
    });
}

#[test]
fn what_an_earlier_database_left_on_a_disk_does_not_pass_for_newer() {
    simulate(0..4, |world| async move {
        let cluster = Cluster::start(&world, Shape::new(2, 4), settings()).await;
        let group = cluster.group(1).await;
        // As if no whole pair had room.
        world.plant(conclave_runtime::Bug("AllocateOnHalfAPair"));
        let create = async || {
            let file = group.create("file", 1 << 20, LABELLED).await.unwrap();
            file.write(0, sealed_block(1), Priority::Read).await.unwrap();
            let copy = map_of(&group, "file").await.unwrap().extents().next().unwrap()[0];
            (file, copy)
        };
        let (_, copy) = create().await;
        let (drive, offset) = (cluster.drive(copy.disk.0), device_offset(&group, copy));
        let leave_old_blocks = || drive.poke(offset, &sealed_blocks(0..2, 9));
        while_away(&cluster, copy.disk.0, async {
            if world.seed() % 2 == 0 {
                drive.wipe();
            } else {
                group.delete("file").await.unwrap();
                assert_eq!(create().await.1, copy);
            }
            leave_old_blocks();
        })
        .await;
        assert!(drive.peek(offset, BLOCK_SIZE) == sealed_block(1));
        assert!(is_stray(&drive.peek(offset + BLOCK, BLOCK_SIZE)));
    });
}

/// Unless a life that left no word comes between, after which its write must still reach the disk.
#[test]
fn a_clean_stop_of_every_member_does_not_put_a_good_copy_in_doubt() {
    simulate(0..6, |world| async move {
        let cluster = Cluster::start(&world, Shape::new(1, 4), settings()).await;
        let group = cluster.group(1).await;
        let file = group.create("file", 1 << 20, LABELLED).await.unwrap();
        file.write(0, sealed_blocks(0..3, 1), Priority::Read).await.unwrap();
        world.sleep(Duration::from_secs(6)).await;
        let copies = map_of(&group, "file").await.unwrap().extents().next().unwrap();
        let [(away, target), (present, source)] =
            [0, 1].map(|it| (copies[it].disk.0, device_offset(&group, copies[it])));
        let crashes = world.seed() % 3;
        while_away(&cluster, away, async {
            for life in 1..=2 {
                let (Life { membership, layers, .. }, file) =
                    (cluster.next_life(1).await, cluster.file(1, "file").await);
                file.write(life * BLOCK, sealed_blocks([life], 2), Priority::Read).await.unwrap();
                if life != crashes {
                    layers.hand_over().await.unwrap();
                    membership.leave().await;
                }
                cluster.node(1).restart();
            }
            cluster.drive(present).poke(source, &block_of(77));
        })
        .await;
        let found = cluster.drive(away).peek(target, 3 * BLOCK_SIZE);
        assert!(found[BLOCK_SIZE..] == sealed_blocks(1..3, 2));
        assert_eq!(found[..BLOCK_SIZE] == sealed_block(1), crashes == 0);
    });
}

/// Only by them can the owner tell that a crash, and no damage, has left the block on one copy.
#[test]
fn a_block_that_is_set_aside_does_not_replace_the_zeros_of_its_mirror() {
    simulate(0..4, |world| async move {
        let (cluster, file, copies) = prepare(&world, LABELLED).await;
        let [(ahead, offset), (other, _)] = copies[..] else { panic!("two copies") };
        cluster.drive(ahead).poke(offset + 2 * BLOCK, &sealed_blocks([2], 2));
        crate::plain::resync_in_full(&cluster, ahead).await;
        if world.seed() % 2 == 0 {
            crate::plain::resync_in_full(&cluster, other).await;
        } else {
            cluster.start_disk(11);
            cluster.carry_out(&crate::reshape::replace(other, 11)).await;
        }
        let found = file.read_copies(2 * BLOCK, BLOCK_SIZE, Priority::Read).await.unwrap().current;
        assert!(conclave_storage::is_set_aside(&found[0]) && found[1] == [0; BLOCK_SIZE][..]);
    });
}

#[test]
fn a_move_elsewhere_in_a_file_does_not_let_a_resync_overwrite_its_last_good_copy() {
    simulate(0..4, |world| damage_beside_a_move(world, b"rot"));
}

#[test]
fn nor_do_zeros_overwrite_the_last_good_copy_in_a_file_that_has_moved() {
    simulate(0..4, |world| damage_beside_a_move(world, &[0; BLOCK_SIZE]));
}

async fn damage_beside_a_move(world: World, damage: &'static [u8]) {
    let cluster = Cluster::start(&world, Shape::new(2, 6), settings()).await;
    let group = cluster.group(1).await;
    let file = group.create("file", 6 << 20, LABELLED).await.unwrap();
    file.write(0, sealed_block(1), Priority::Read).await.unwrap();
    let mirrors = map_of(&group, "file").await.unwrap().extents().next().unwrap();
    let [away, bad] = [mirrors[0], mirrors[1]];
    let is_elsewhere = |disk: &u16| ![away.disk.0, bad.disk.0].contains(disk);
    while_away(&cluster, away.disk.0, async {
        cluster.start_disk(11);
        let request = crate::reshape::replace((1..=6).rfind(is_elsewhere).unwrap(), 11);
        world.runtime().timeout(Duration::from_secs(30), cluster.carry_out(&request)).await.ok();
        assert!(world.probe_count("storage: step move switched") > 0);
        cluster.drive(bad.disk.0).poke(device_offset(&group, bad), damage);
        cluster.nodes().iter().for_each(|node| drop(node.restart()));
        cluster.members(1..=2).await;
    })
    .await;
    let file = cluster.group(1).await.open_file("file").await.unwrap();
    let found = file.read_copies(0, BLOCK_SIZE, Priority::Read).await.unwrap().current;
    // Nothing shows that zeros were once the same write, so beside them it may be out of date.
    let kept = if damage == [0; BLOCK_SIZE] { set_aside(0, 1) } else { sealed_block(1) };
    assert!(found.contains(&kept), "the last good copy is gone");
}

fn set_aside(place: u64, value: u64) -> Bytes {
    conclave_storage::invert_checksum(&sealed_blocks([place], value)).into()
}

/// The disk goes back to before a move that gave it other parts of the file.
#[test]
fn only_the_extents_that_a_move_brought_are_foreign_on_a_disk_that_has_gone_back() {
    simulate(0..4, |world| async move {
        let cluster = Cluster::start(&world, Shape::new(2, 4), settings()).await;
        let group = cluster.group(1).await;
        let file = group.create("file", 12 << 20, LABELLED).await.unwrap();
        for extent in 0..12 {
            file.write(extent << 20, sealed_blocks([extent << 8], 1), Priority::Read)
                .await
                .unwrap();
        }
        group.raise_stamp().await.unwrap();
        let extents = async || Vec::from_iter(map_of(&group, "file").await.unwrap().extents());
        let (before, old) = (extents().await, cluster.drive(1).snapshot());
        cluster.carry_out(&crate::reshape::remove(4)).await;
        let after = extents().await;
        let copy_on_1 = |has_stayed: bool| {
            let on_1 = |(extent, (before, after)): (u64, (&Mirrors, &Mirrors))| {
                let copy = *after.iter().find(|copy| copy.disk.0 == 1)?;
                let mirror = *after.iter().find(|copy| copy.disk.0 != 1)?;
                (before.contains(&copy) == has_stayed).then_some((copy, mirror, extent << 8))
            };
            (0..).zip(before.iter().zip(&after)).find_map(on_1).unwrap()
        };
        let ((stayed, mirror, old_place), (gained, _, new_place)) =
            (copy_on_1(true), copy_on_1(false));
        let [stayed, gained] = [stayed, gained].map(|copy| device_offset(&group, copy));
        while_away(&cluster, 1, async {
            cluster.drive(1).restore(old);
            cluster.drive(1).poke(gained, &sealed_blocks(new_place..new_place + 2, 9));
            cluster.drive(mirror.disk.0).poke(device_offset(&group, mirror), &[0; BLOCK_SIZE]);
        })
        .await;
        let peek = |offset| cluster.drive(1).peek(offset, BLOCK_SIZE);
        assert!(peek(stayed) == set_aside(old_place, 1), "the last good copy is gone");
        assert!(peek(gained) == sealed_blocks([new_place], 1) && is_stray(&peek(gained + BLOCK)));
    });
}

#[test]
fn a_disk_keeps_its_last_good_copy_in_an_extent_that_it_got_while_it_caught_up() {
    simulate(0..4, |world| async move {
        let slow = Settings { resync_bytes_per_second: 1 << 20, ..settings() };
        let cluster = Cluster::start(&world, one_pair(), slow).await;
        let group = cluster.group(1).await;
        let file = group.create("file", 24 << 20, LABELLED).await.unwrap();
        for extent in 0..24 {
            file.write(extent << 20, sealed_blocks([extent << 8], 1), Priority::Read)
                .await
                .unwrap();
        }
        cluster.disk(2).kill();
        cluster.drive(2).wipe();
        cluster.disk(2).restart();
        until_state(&cluster, 2, DiskState::Resyncing, PATIENCE).await;
        group.extend("file", 25 << 20).await.unwrap();
        file.write(24 << 20, sealed_blocks([24 << 8], 2), Priority::Read).await.unwrap();
        let copies = map_of(&group, "file").await.unwrap().extents().last().unwrap();
        let offset_on =
            |disk| device_offset(&group, *copies.iter().find(|copy| copy.disk.0 == disk).unwrap());
        cluster.drive(3).poke(offset_on(3), &[0; BLOCK_SIZE]);
        cluster.nodes().iter().for_each(|node| drop(node.restart()));
        world.within(PATIENCE, cluster.whole()).await;
        let found = cluster.drive(2).peek(offset_on(2), BLOCK_SIZE);
        assert!(found == set_aside(24 << 8, 2), "the last good copy is gone");
    });
}

#[test]
fn a_resync_overwrites_an_opaque_spool_only_on_the_word_of_its_owner() {
    simulate(0..2, |world| async move {
        let (cluster, is_source_whole) =
            (Cluster::small(&world, 2, 4).await, world.seed() % 2 == 1);
        for node in 1..=2 {
            let group = cluster.group(node).await;
            group.before_a_copy_is_given_up(move |_, _| Box::pin(async move { is_source_whole }));
        }
        let (group, name) = (cluster.group(1).await, "db/stream/spool-1");
        let file = group.create(name, 2 * BLOCK, Options::database()).await.unwrap();
        write_block(&file, 0, 7).await;
        let copies = map_of(&group, name).await.unwrap().extents().next().unwrap();
        let (away, rotten) = (copies[1], copies[usize::from(is_source_whole)]);
        cluster.drive(rotten.disk.0).corrupt(device_offset(&group, rotten));
        while_away(&cluster, away.disk.0, write_block(&file, 1, 8)).await;
        crate::plain::resync_in_full(&cluster, away.disk.0).await;
        let found = cluster.drive(away.disk.0).peek(device_offset(&group, away), 2 * BLOCK_SIZE);
        assert!(found == [7, 8].map(block_of).concat(), "the disk that was away is not whole");
    });
}
