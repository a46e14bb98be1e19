//! Damage to plain files, and to their checksums.

use conclave_cluster::DiskState;
use conclave_simulator::{Drive, simulate};
use conclave_storage::Options;

use crate::mirrors::until_state;
use crate::rot::{prepare, sealed_block, sealed_blocks, while_away};
use crate::*;

async fn first_block(file: &File) -> Result<Bytes, Error> {
    file.read(0, BLOCK_SIZE, Priority::Read).await
}

/// Rot, zeros, or a bad sector.
fn damage(world: &World, drive: &Drive, offset: u64) {
    match world.random_in(0..3) {
        0 => drive.poke(offset + 100, b"rot"),
        1 => drive.poke(offset, &[0; BLOCK_SIZE]),
        _ => drive.spoil_sector(offset),
    }
}

/// Has `disk` compared in full, though it lacks no write.
pub async fn resync_in_full(cluster: &Cluster, disk: u16) {
    let old = cluster.drive(disk).snapshot();
    cluster.group(1).await.raise_stamp().await.unwrap();
    while_away(cluster, disk, async { cluster.drive(disk).restore(old) }).await;
}

#[test]
fn nothing_spreads_the_rot_of_one_copy() {
    simulate(0..20, |world| async move {
        let (cluster, file, copies) = prepare(&world, Options::plain()).await;
        let [bad, good] = [0, 1].map(|index| copies[(index + world.seed() as usize) % 2]);
        let group = cluster.group(1).await;
        damage(&world, &cluster.drive(bad.0), bad.1);
        match world.seed() / 2 % 5 {
            0 => file.write(3000, sealed_block(1).slice(3000..3001), Priority::Read).await.unwrap(),
            1 => group.truncate("file", 3000).await.unwrap(),
            2 => assert!(group.check(true).await.unwrap().is_sound()),
            3 => resync_in_full(&cluster, good.0).await,
            _ => {
                cluster.start_disk(11);
                cluster.carry_out(&crate::reshape::replace(good.0, 11)).await;
            }
        }
        assert!(file.read(0, 3000, Priority::Read).await == Ok(sealed_block(1).slice(..3000)));
        assert!(group.check(true).await.unwrap().is_sound());
        assert_sound(&cluster).await;
    });
}

#[test]
fn rot_or_a_lost_write_on_the_only_online_copy_is_an_error() {
    simulate(0..4, |world| async move {
        let (cluster, file, copies) = prepare(&world, Options::plain()).await;
        let [(away, _), (present, offset)] = copies[..] else { panic!("two copies") };
        file.write(0, sealed_block(2), Priority::Read).await.unwrap();
        cluster.disk(away).kill();
        until_state(&cluster, away, DiskState::Offline, PATIENCE).await;
        match world.seed() % 2 {
            0 => damage(&world, &cluster.drive(present), offset),
            _ => cluster.drive(present).poke(offset, &sealed_block(1)),
        }
        assert!(first_block(&file).await.is_err());
        assert!(file.write(7, Bytes::from_static(b"x"), Priority::Read).await.is_err());
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert!(first_block(&file).await == Ok(sealed_block(2)));
    });
}

/// While it is planted, the disks are written as by release 0.4.
const OLD_SUMS: conclave_runtime::Bug = conclave_runtime::Bug("SumsAreCrcs");

fn with_trailer(byte: u64) -> Bytes {
    let rest = block_of(byte).slice(4..);
    Bytes::from([&rest[..], &crc32c::crc32c(&rest).to_le_bytes()].concat())
}

#[test]
fn an_old_sum_that_fits_two_copies_chooses_neither() {
    simulate(0..1, |world| async move {
        world.plant(OLD_SUMS);
        let cluster = Cluster::start(&world, five_votes(), testing::settings()).await;
        let group = cluster.group(1).await;
        let file = group.create("file", BLOCK, Options::plain()).await.unwrap();
        file.write(0, with_trailer(2), Priority::Read).await.unwrap();
        let copy = map_of(&group, "file").await.unwrap().extents().next().unwrap()[0];
        cluster.drive(copy.disk.0).poke(device_offset(&group, copy), &with_trailer(1));
        assert!(first_block(&file).await.is_err());
        assert!(!group.check(true).await.unwrap().is_sound());
    });
}

#[test]
fn old_sums_are_renewed_after_an_upgrade() {
    upgrade_with_old_sums(Mishap::None);
}

#[test]
fn the_renewal_of_old_sums_outlasts_a_restart() {
    upgrade_with_old_sums(Mishap::Restart);
}

#[test]
fn a_repairing_check_beside_the_renewal_of_old_sums_finds_nothing_amiss() {
    upgrade_with_old_sums(Mishap::RestartAndRepair);
}

#[test]
fn the_renewal_of_old_sums_waits_for_a_mirror_that_is_away() {
    upgrade_with_old_sums(Mishap::AbsentMirror);
}

#[derive(Clone, Copy)]
enum Mishap {
    None,
    Restart,
    RestartAndRepair,
    AbsentMirror,
}

fn upgrade_with_old_sums(mishap: Mishap) {
    const RENEWED: &str = "storage: the sums of plain files were renewed";
    simulate(0..4, |world| async move {
        world.plant(OLD_SUMS);
        let cluster = Cluster::start(&world, five_votes(), testing::settings()).await;
        let group = cluster.group(1).await;
        let file = group.create("file", 4 * BLOCK, Options::plain()).await.unwrap();
        file.write(0, with_trailer(2), Priority::Read).await.unwrap();
        let copies = map_of(&group, "file").await.unwrap().extents().next().unwrap();
        let offset = device_offset(&group, copies[0]);
        cluster.stop_everything();
        world.uproot(OLD_SUMS);
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        match mishap {
            Mishap::None => {}
            Mishap::Restart | Mishap::RestartAndRepair => {
                cluster.stop_everything();
                world.heal_and_demand(PATIENCE, cluster.whole()).await;
                let repairs = matches!(mishap, Mishap::RestartAndRepair);
                assert_eq!(cluster.group(1).await.check(repairs).await.unwrap().problems, []);
            }
            Mishap::AbsentMirror => {
                while_away(&cluster, copies[1].disk.0, world.sleep(Duration::from_secs(5))).await;
            }
        }
        world.sleep(Duration::from_secs(5)).await;
        assert_sound(&cluster).await;
        cluster.disk(copies[1].disk.0).kill();
        until_state(&cluster, copies[1].disk.0, DiskState::Offline, PATIENCE).await;
        let file = cluster.file(1, "file").await;
        assert!(first_block(&file).await == Ok(with_trailer(2)));
        cluster.drive(copies[0].disk.0).poke(offset, &with_trailer(1));
        assert!(first_block(&file).await.is_err(), "a misplaced block is served");

        // No later control node reads the files again.
        assert_eq!(world.probe_count(RENEWED), 1);
        cluster.stop_everything();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        world.sleep(Duration::from_secs(5)).await;
        assert_eq!(world.probe_count(RENEWED), 1);
    });
}

#[test]
fn a_lost_write_is_noticed_although_the_blocks_end_in_their_own_crc() {
    simulate(0..2, |world| async move {
        let (cluster, file, copies) = prepare(&world, Options::plain()).await;
        for byte in [1, 2] {
            file.write(0, with_trailer(byte), Priority::Read).await.unwrap();
        }
        let (liar, offset) = copies[world.seed() as usize % 2];
        cluster.drive(liar).poke(offset, &with_trailer(1));
        assert!(first_block(&file).await == Ok(with_trailer(2)));
    });
}

/// By the file's size, its checksums fall on the same pair of disks as its first block, or on the other.
#[test]
fn a_write_that_the_only_online_copy_lost_with_its_checksum_is_an_error() {
    simulate(0..4, |world| async move {
        let cluster = Cluster::small(&world, 1, 4).await;
        let group = cluster.group(1).await;
        let size = (1 + world.seed() / 2 % 2) * group.extent_size();
        let file = group.create("file", size, Options::plain()).await.unwrap();
        file.write(0, sealed_block(1), Priority::Read).await.unwrap();
        let has_block = |disk: &u16| {
            let drive = cluster.drive(*disk);
            drive.used_blocks().iter().any(|at| drive.peek(*at, BLOCK_SIZE) == sealed_block(1))
        };
        let mut holders = Vec::from_iter((1..=4).filter(has_block));
        holders.rotate_left(world.seed() as usize % 2);
        let (away, drive) = (holders[0], cluster.drive(holders[1]));
        let is_of_file =
            |(_, block): &(u64, Bytes)| *block == sealed_block(1) || block[4..8] == *b"sum2";
        let blocks = drive.used_blocks().into_iter().map(|at| (at, drive.peek(at, BLOCK_SIZE)));
        let old = Vec::from_iter(blocks.filter(is_of_file));
        cluster.disk(away).kill();
        until_state(&cluster, away, DiskState::Offline, PATIENCE).await;
        file.write(0, sealed_block(2), Priority::Read).await.unwrap();
        old.iter().for_each(|(at, block)| drive.poke(*at, block));
        assert!(first_block(&file).await.is_err());
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert!(first_block(&file).await.is_err());
    });
}

#[test]
fn a_block_that_is_bad_everywhere_is_an_error_until_it_is_written_whole() {
    simulate(0..4, |world| async move {
        let (cluster, file, copies) = prepare(&world, Options::plain()).await;
        copies.iter().for_each(|(disk, offset)| damage(&world, &cluster.drive(*disk), *offset));
        assert!(!cluster.group(2).await.check(true).await.unwrap().is_sound());
        assert!(first_block(&file).await.unwrap_err().to_string().contains("at offset 0"));
        assert!(file.read(BLOCK, BLOCK_SIZE, Priority::Read).await == Ok(sealed_blocks([1], 1)));
        write_block(&file, 0, 5).await;
        assert_sound(&cluster).await;
    });
}

#[test]
fn damage_to_the_checksums_loses_nothing() {
    simulate(0..24, |world| async move {
        let cluster = match world.seed() % 24 < 12 {
            true => Cluster::with_five_votes(&world).await,
            false => Cluster::small(&world, 2, 4).await,
        };
        let file =
            cluster.group(1).await.create("file", 2 * BLOCK, Options::plain()).await.unwrap();
        file.write(0, sealed_block(1), Priority::Read).await.unwrap();
        let sums = copies_of_sums(&cluster);
        let [bad, good] = [0, 1].map(|index| sums[(index + world.seed() as usize) % 2]);
        damage(&world, &cluster.drive(bad.0), bad.1);
        resync_in_full(&cluster, good.0).await;
        assert!(first_block(&file).await == Ok(sealed_block(1)));
        write_block(&file, 1, 5).await;
        assert!(first_block(&file).await == Ok(sealed_block(1)));
        assert_sound(&cluster).await;
    });
}

fn copies_of_sums(cluster: &Cluster) -> Vec<(u16, u64)> {
    let on_disk = |disk| {
        let drive = cluster.drive(disk);
        let mut blocks = drive.used_blocks().into_iter();
        blocks.find(|at| drive.peek(at + 4, 4) == b"sum2"[..]).map(|at| (disk, at))
    };
    (1..=cluster.shape.disks).filter_map(on_disk).collect()
}

#[test]
fn a_blank_disk_beside_damaged_checksums_does_not_make_the_file_read_as_zeros() {
    simulate(0..8, |world| async move {
        let (cluster, file, copies) = prepare(&world, Options::plain()).await;
        for (disk, offset) in copies_of_sums(&cluster) {
            damage(&world, &cluster.drive(disk), offset);
        }
        let blank = copies[world.seed() as usize % 2].0;
        while_away(&cluster, blank, async { cluster.drive(blank).wipe() }).await;
        assert!(first_block(&file).await.ok().is_none_or(|block| block == sealed_block(1)));
    });
}

#[test]
fn a_dead_writer_beside_damaged_checksums_does_not_keep_their_good_copy_from_returning() {
    simulate(0..6, |world| async move {
        let (cluster, file) = on_one_pair(&world).await;
        cluster.disk(2).kill();
        until_state(&cluster, 2, DiskState::Offline, PATIENCE).await;
        let (_, sums) = blocks_of_file(&cluster.drive(3));
        cluster.drive(3).poke(sums, &[0; BLOCK_SIZE]);
        let writer = cluster.in_every_life(2, |life| async move {
            let file = life.layers.open_file("file").await?;
            loop {
                if file.write(0, sealed_block(1), Priority::Read).await == Err(Error::Evicted) {
                    return Err::<(), _>(Error::Evicted);
                }
            }
        });
        world.sleep(Duration::from_secs(1)).await;
        cluster.node(2).kill();
        drop(writer);
        world.sleep(Duration::from_secs(5)).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert!(first_block(&file).await == Ok(sealed_block(1)));
    });
}

/// A disk that drops the first writes of a block shows zeros, and so cannot be told from one that has rotted.
#[test]
fn a_plain_file_on_three_vote_slots_outlasts_dropped_checksums_while_one_is_away() {
    simulate(0..12, |world| async move {
        let cluster = Cluster::start(&world, one_pair(), testing::settings()).await;
        let group = cluster.group(1).await;
        let file = group.create("file", 3 * BLOCK, Options::plain()).await.unwrap();
        file.write(0, block_of(1).repeat(3).into(), Priority::Read).await.unwrap();
        let (away, liar) =
            [(2, 3), (3, 2), (1, 2), (1, 3), (2, 1), (3, 1)][world.seed() as usize % 6];
        let (_, sums) = copies_of_sums(&cluster)[usize::from(liar) - 1];
        while_away(&cluster, away, async {
            write_block(&file, 0, 2).await;
            cluster.drive(liar).poke(sums, &[0; BLOCK_SIZE]);
        })
        .await;
        if world.seed() / 6 % 2 == 1 {
            cluster.stop_everything();
            world.heal_and_demand(PATIENCE, cluster.whole()).await;
        }
        let file = cluster.file(2, "file").await;
        assert!(first_block(&file).await == Ok(block_of(2)), "the file has lost a block");
        write_block(&file, 2, 3).await;
        assert!(read_all(&file).await == [2, 1, 3].map(block_of).concat());
        assert_sound(&cluster).await;
    });
}

/// The disks look as they do above, but the zeros are rot, and the lone copy has dropped the last write.
#[test]
fn a_lone_copy_of_checksums_that_lacks_a_write_is_never_believed() {
    simulate(0..4, |world| async move {
        let (cluster, file) = on_one_pair(&world).await;
        let (liar, sums) = (cluster.drive(3), copies_of_sums(&cluster));
        let places = <[u64; 2]>::from(blocks_of_file(&liar));
        let write = async |value| file.write(0, sealed_block(value), Priority::Read).await.unwrap();
        while_away(&cluster, 2, write(2)).await;
        let old = places.map(|at| liar.peek(at, BLOCK_SIZE));
        let drop_a_write = async {
            write(3).await;
            places.iter().zip(old).for_each(|(at, block)| liar.poke(*at, &block));
            sums[..2].iter().for_each(|&(disk, at)| cluster.drive(disk).poke(at, &[0; BLOCK_SIZE]));
        };
        match world.seed() % 2 {
            0 => while_away(&cluster, 2, drop_a_write).await,
            _ => drop_a_write.await,
        }
        assert!(matches!(first_block(&file).await, Err(Error::Rotten { .. })));
    });
}

#[test]
fn a_resync_keeps_a_block_whose_source_has_lost_the_write_and_its_checksum() {
    simulate(0..2, |world| async move {
        let (cluster, file) = on_one_pair(&world).await;
        let (drive, is_zeros) = (cluster.drive(3), world.seed() % 2 == 1);
        let places = <[u64; 2]>::from(blocks_of_file(&drive));
        let old = places.map(|at| if is_zeros { block_of(0) } else { drive.peek(at, BLOCK_SIZE) });
        file.write(0, sealed_block(2), Priority::Read).await.unwrap();
        places.iter().zip(old).for_each(|(at, block)| drive.poke(*at, &block));
        resync_in_full(&cluster, 2).await;
        assert!(
            cluster
                .drive(2)
                .used_blocks()
                .iter()
                .any(|at| { cluster.drive(2).peek(*at, BLOCK_SIZE) == sealed_block(2) })
        );
        assert!(first_block(&file).await == Ok(sealed_block(2)));
    });
}

/// A file of one block, at 1.
async fn on_one_pair(world: &World) -> (Cluster, File) {
    let cluster = Cluster::start(world, one_pair(), testing::settings()).await;
    let file = cluster.group(1).await.create("file", BLOCK, Options::plain()).await.unwrap();
    file.write(0, sealed_block(1), Priority::Read).await.unwrap();
    (cluster, file)
}

/// Where that block is, and its checksum.
fn blocks_of_file(drive: &Drive) -> (u64, u64) {
    let find = |is_it: fn(Bytes) -> bool| {
        drive.used_blocks().into_iter().find(|at| is_it(drive.peek(*at, BLOCK_SIZE))).unwrap()
    };
    (
        find(|block| block == sealed_block(1)),
        find(|block| block[4..8] == *b"sum2" && block[8..16] != [0; 8]),
    )
}

/// Cuts a file while a disk is away, grows it again then or later, and reads what was cut off.
async fn cut_and_regrow(world: &World) -> (Cluster, Bytes) {
    let settings = Settings { extent_size: 4 << 20, ..testing::settings() };
    let cluster = Cluster::start(world, one_pair(), settings).await;
    let (group, late) = (cluster.group(1).await, 3 << 20);
    let file = group.create("file", 4 << 20, Options::plain()).await.unwrap();
    file.write(late, sealed_block(1), Priority::Read).await.unwrap();
    while_away(&cluster, 2, async {
        group.truncate("file", BLOCK).await.unwrap();
        if world.seed().is_multiple_of(2) {
            group.extend("file", 4 << 20).await.unwrap();
        }
    })
    .await;
    group.extend("file", 4 << 20).await.unwrap();
    file.write(0, sealed_block(2), Priority::Read).await.unwrap();
    let found = file.read(late, BLOCK_SIZE, Priority::Read).await.unwrap();
    (cluster, found)
}

#[test]
fn what_was_cut_off_while_a_disk_was_away_does_not_return_with_it() {
    simulate(0..2, |world| async move {
        let (cluster, found) = cut_and_regrow(&world).await;
        assert!(found == block_of(0));
        assert!(cluster.group(1).await.check(false).await.unwrap().is_sound(), "false damage");
    });
}

/// The resync has a slow extent to copy first, so the file is long again before its turn comes.
/// In the later seeds it has also grown once while the disk was away.
#[test]
fn nor_if_the_file_grows_again_during_the_resync() {
    simulate(0..4, |world| async move {
        const EXTENT: u64 = 4 << 20;
        let settings = Settings {
            extent_size: EXTENT,
            batch_extents: 1,
            resync_bytes_per_second: EXTENT / 2,
            ..testing::settings()
        };
        let cluster = Cluster::start(&world, one_pair(), settings).await;
        let (group, late) = (cluster.group(1).await, 3 << 20);
        let first = group.create("first", EXTENT, Options::database()).await.unwrap();
        let file = group.create("file", EXTENT, Options::plain()).await.unwrap();
        file.write(0, sealed_block(2), Priority::Read).await.unwrap();
        file.write(late, sealed_block(1), Priority::Read).await.unwrap();
        cluster.disk(2).kill();
        until_state(&cluster, 2, DiskState::Offline, PATIENCE).await;
        first.write(0, vec![7; EXTENT as usize].into(), Priority::Read).await.unwrap();
        group.truncate("file", BLOCK).await.unwrap();
        if world.seed() >= 2 {
            group.extend("file", late + BLOCK).await.unwrap();
        }
        cluster.disk(2).restart();
        until_state(&cluster, 2, DiskState::Resyncing, PATIENCE).await;
        world.sleep(Duration::from_millis(500)).await;
        group.extend("file", EXTENT).await.unwrap();
        until_state(&cluster, 2, DiskState::Online, PATIENCE).await;
        let found = file.read(late, BLOCK_SIZE, Priority::Read).await;
        assert!(found == Ok(block_of(0)), "what was cut off is back");
        assert!(first_block(&file).await == Ok(sealed_block(2)));
        assert!(group.check(false).await.unwrap().is_sound(), "false damage");
    });
}

/// The log stands still until the writer is evicted, perhaps with the end of its turn in the queue.
#[test]
fn the_next_writer_waits_while_a_dead_one_is_tidied_up_after() {
    simulate(0..48, |world| async move {
        let cluster = Cluster::small(&world, 3, 3).await;
        cluster.group(1).await.create("file", 2 * BLOCK, Options::plain()).await.unwrap();
        let next = cluster.group(2).await.open_file("file").await.unwrap();
        let writer = cluster.in_every_life(3, |life| async move {
            let file = life.layers.open_file("file").await?;
            for value in 1.. {
                file.write(0, block_of(value), Priority::Read).await?;
            }
            Ok::<_, Error>(())
        });
        let time = Duration::from_millis(50)..Duration::from_millis(100);
        world.sleep(world.random_duration(time)).await;
        cluster.node(3).pause();
        cluster.disk(3).kill();
        write_block(&next, 1, 7).await;
        drop(writer);
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        let file = cluster.group(1).await.open_file("file").await.unwrap();
        assert!(file.read(BLOCK, BLOCK_SIZE, Priority::Read).await == Ok(block_of(7)));
    });
}

/// The block and its checksum rot on one disk, and nobody remembers what was written while the other was away.
#[test]
fn a_block_is_not_lost_although_its_checksum_has_rotted_on_the_same_disk() {
    simulate(0..8, |world| async move {
        let ((cluster, file), is_stale) = (on_one_pair(&world).await, world.seed() % 2 == 1);
        let (data, sums) = blocks_of_file(&cluster.drive(3));
        while_away(&cluster, 2, async {
            if is_stale {
                file.write(0, sealed_block(2), Priority::Read).await.unwrap();
            }
            cluster.drive(3).poke(data, &block_of(77));
            match world.seed() / 2 % 2 {
                0 => cluster.drive(3).poke(sums, &block_of(77)),
                _ => cluster.drive(3).poke(sums, &[0; BLOCK_SIZE]),
            }
            cluster.nodes().iter().for_each(|node| drop(node.restart()));
            cluster.members(1..=2).await;
        })
        .await;
        let read = first_block(&cluster.file(1, "file").await).await;
        assert!(if is_stale { read.is_err() } else { read == Ok(sealed_block(1)) });
    });
}

#[test]
fn what_was_cut_off_does_not_return_with_a_disk_that_has_dropped_the_zeros() {
    simulate(0..2, |world| async move {
        let settings = Settings { extent_size: 4 << 20, ..testing::settings() };
        let cluster = Cluster::start(&world, one_pair(), settings).await;
        let (group, drive, late) = (cluster.group(1).await, cluster.drive(3), 3 << 20);
        let file = group.create("file", 4 << 20, Options::plain()).await.unwrap();
        file.write(late, sealed_block(1), Priority::Read).await.unwrap();
        let old =
            <[u64; 2]>::from(blocks_of_file(&drive)).map(|at| (at, drive.peek(at, BLOCK_SIZE)));
        group.truncate("file", world.seed() % 2 * BLOCK).await.unwrap();
        group.extend("file", 4 << 20).await.unwrap();
        old.iter().for_each(|(at, block)| drive.poke(*at, block));
        assert!(file.read(late, BLOCK_SIZE, Priority::Read).await == Ok(block_of(0)));
    });
}

#[test]
fn zeros_over_a_block_and_its_checksums_are_an_error() {
    simulate(0..2, |world| async move {
        let (cluster, file) = on_one_pair(&world).await;
        cluster.drive(3).poke(blocks_of_file(&cluster.drive(3)).0, &block_of(0));
        for (disk, offset) in copies_of_sums(&cluster) {
            cluster
                .drive(disk)
                .poke(offset, &block_of(if u64::from(disk) == world.seed() { 77 } else { 0 }));
        }
        assert!(first_block(&file).await.is_err(), "zeros are served");
        cluster.stop_everything();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert!(first_block(&cluster.file(1, "file").await).await.is_err(), "zeros are served");
    });
}

#[test]
fn also_for_a_member_that_last_saw_the_block_unwritten() {
    simulate(0..2, |world| async move {
        let cluster = Cluster::small(&world, 2, 4).await;
        let file = cluster.group(1).await.create("file", BLOCK, Options::plain()).await.unwrap();
        let other = cluster.file(2, "file").await;
        assert!(first_block(&other).await == Ok(block_of(0)));
        assert_eq!(copies_of_sums(&cluster), [], "new space needs no writing");
        file.write(0, sealed_block(1), Priority::Read).await.unwrap();
        for drive in (1..=4).map(|disk| cluster.drive(disk)) {
            for at in drive.used_blocks() {
                let block = drive.peek(at, BLOCK_SIZE);
                if block == sealed_block(1) || block[4..8] == *b"sum2" {
                    drive.poke(at, &block_of(0));
                }
            }
        }
        assert!(first_block(&other).await.is_err(), "zeros are served");
    });
}

#[test]
fn a_check_looks_at_the_checksums_of_a_hole() {
    simulate(0..2, |world| async move {
        let (cluster, file) = on_one_pair(&world).await;
        let group = cluster.group(1).await;
        let map = map_of(&group, "file").await.unwrap();
        let punch = || {
            for copy in map.extents().flatten() {
                cluster.drive(copy.disk.0).punch(device_offset(&group, copy));
            }
        };
        punch();
        assert!(first_block(&file).await.is_err());
        assert!(!group.check(true).await.unwrap().is_sound(), "the loss was overlooked");
        assert_eq!(group.scrub_extent(&map, 0).await, Ok(conclave_storage::Extent::Unequal));

        write_block(&file, 0, 0).await;
        punch();
        let (disk, at) = copies_of_sums(&cluster)[0];
        cluster.drive(disk).poke(at + 100, b"rot");
        assert_eq!(group.scrub_extent(&map, 0).await, Ok(conclave_storage::Extent::Repaired));
        assert_sound(&cluster).await;
    });
}

#[test]
fn a_lost_last_block_can_be_written_again_although_the_file_ends_within_it() {
    simulate(0..2, |world| async move {
        let (cluster, file) = on_one_pair(&world).await;
        let (group, contents) = (cluster.group(1).await, Bytes::from(vec![7; 900]));
        group.truncate("file", 900).await.unwrap();
        for copy in map_of(&group, "file").await.unwrap().extents().flatten() {
            cluster.drive(copy.disk.0).poke(device_offset(&group, copy), b"rot");
        }
        assert!(file.write(0, contents.slice(..899), Priority::Read).await.is_err());
        file.write(0, contents.clone(), Priority::Read).await.unwrap();
        assert!(read_all(&file).await == contents);
    });
}
