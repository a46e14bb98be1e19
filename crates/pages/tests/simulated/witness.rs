//! No copy of a page that is online has its last write, and only the witness knows.

use std::time::Duration;

use conclave_pages::testing::{PATIENCE, Setup, Shape};
use conclave_pages::{Error, Flaw, PageId, WITNESS_FILE, export};
use conclave_simulator::{Drive, LinkQuality, Process, simulate};
use conclave_storage::{Priority, Reshape, invert_checksum};
use conclave_types::{BLOCK_SIZE, DiskId};

use crate::common::Workload;
use crate::damage::{
    Mirror, PAGE, check, checkpoint, flaws, prepare, restart_all, trust_damaged_marks,
};
use crate::last_copy::{resync_in_full, roles, stop};
use crate::rig::{Rig, SECOND};
use crate::scenarios::{change, quiet};

/// Where the sheet with the mark of `PAGE` is.
fn sheet_on(drive: &Drive) -> Option<u64> {
    let is_sheet = |offset: &u64| drive.peek(*offset, BLOCK_SIZE)[4..8] == *b"wit2";
    drive.used_blocks().into_iter().find(is_sheet)
}

fn sheets(rig: &Rig) -> Vec<(Drive, u64)> {
    let drives = (1..=4).map(|disk| rig.cluster.drive(disk));
    drives.filter_map(|drive| sheet_on(&drive).map(|offset| (drive, offset))).collect()
}

pub fn resealed(mut block: Vec<u8>, change: impl FnOnce(&mut [u8])) -> Vec<u8> {
    change(&mut block);
    let checksum = crc32c::crc32c(&block[4..]);
    block[..4].copy_from_slice(&checksum.to_le_bytes());
    block
}

/// Every way to the page gives `error`.
async fn assert_refused(rig: &Rig, error: Error) {
    assert_eq!(change(rig, 1, PAGE).await, Err(error.clone()));
    let copy = rig.on(2, |pages, _| async move { pages.borrow(PAGE).await }).await;
    assert_eq!(copy.map(|it| it.version()), Err(error.clone()));
    let export = rig.on(3, |pages, _| async move { pages.export(PAGE.0..PAGE.0 + 1).await }).await;
    assert_eq!(export.map(drop), Err(error));
}

#[test]
fn a_write_that_the_only_online_copy_lost_is_waited_for() {
    simulate(0..4, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        stop(&rig, good.disk).await;
        match world.seed() / 2 % 2 {
            0 => bad.drive.poke(bad.offset, &bad.old),
            _ => bad.drive.poke(bad.offset, &[0; BLOCK_SIZE]),
        }
        assert_refused(&rig, Error::Unavailable).await;
        resync_in_full(&rig, good.disk).await;
        rig.verify_on(1).await;
    });
}

/// The disk drops all that it is sent, the mark too. Afterwards both mirrors agree on the old page.
#[test]
fn a_resync_does_not_make_an_old_page_current() {
    simulate(0..4, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [away, bad] = roles(&rig, &mirrors);
        stop(&rig, away.disk).await;
        let places = sheet_on(&bad.drive).into_iter().chain([bad.offset]);
        let old = Vec::from_iter(places.map(|it| (it, bad.drive.peek(it, BLOCK_SIZE))));
        change(&rig, 1, PAGE).await.unwrap();
        checkpoint(&rig).await;
        old.iter().for_each(|(offset, block)| bad.drive.poke(*offset, block));
        resync_in_full(&rig, away.disk).await;
        assert!(away.block() == bad.block());
        assert_refused(&rig, Error::Corrupt(PAGE)).await;
        let report = check(&rig, true).await;
        assert!(flaws(&report) == [(PAGE, Flaw::Outdated)] && !report.is_sound(), "{report:?}");
        change(&rig, 1, PAGE.next()).await.unwrap();
    });
}

/// One log has a change that the old copy has too, and the log with the next change has been cut.
#[test]
fn recovery_builds_no_page_that_is_older_than_its_mark() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        change(&rig, 3, PAGE).await.unwrap();
        let old = bad.block();
        // Nothing else can leave the logs so for long.
        rig.on(1, |pages, _| async move {
            let file = pages.group().open_file(WITNESS_FILE).await.unwrap();
            let mut sheet =
                file.read_editions(0..1, Priority::Read).await.unwrap().remove(0).newest;
            sheet.parts[0][12 * PAGE.0 as usize] = 4;
            file.write_editions(&[(0, &sheet)], Priority::Read).await.unwrap();
        })
        .await;
        stop(&rig, good.disk).await;
        rig.cluster.node(3).kill();
        assert_eq!(change(&rig, 1, PAGE).await, Err(Error::Unavailable));
        assert!(bad.block() == old);
    });
}

#[test]
fn a_page_that_has_gone_back_on_every_copy_is_repaired_from_a_cache() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        change(&rig, 1, PAGE).await.unwrap();
        checkpoint(&rig).await;
        mirrors.iter().for_each(|mirror| mirror.drive.poke(mirror.offset, &mirror.old));
        let report = check(&rig, true).await;
        assert!(flaws(&report) == [(PAGE, Flaw::Outdated)] && report.is_sound(), "{report:?}");
        restart_all(&rig).await;
        rig.verify_on(1).await;
    });
}

#[test]
fn a_lost_mark_is_never_worked_out_from_the_copies_of_its_page() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        // Neither the control node nor its memory of the sheet is involved.
        change(&rig, 3, PAGE.next()).await.unwrap();
        let sheets = sheets(&rig);
        assert_eq!(sheets.len(), 3);
        sheets.iter().for_each(|(drive, offset)| drive.poke(*offset, &[0xa5; 512]));
        mirrors.iter().for_each(|mirror| mirror.drive.poke(mirror.offset, &mirror.old));
        assert_refused(&rig, Error::Corrupt(PAGE)).await;
        // Writing a neighbour from a cache marks that one, and no other.
        checkpoint(&rig).await;
        assert!(flaws(&check(&rig, true).await).contains(&(PAGE, Flaw::NoMark)));
        restart_all(&rig).await;
        assert_refused(&rig, Error::Corrupt(PAGE)).await;
        for page in [PAGE.next(), PageId(41)] {
            assert_eq!(change(&rig, 1, page).await, Ok(()));
        }
    });
}

/// What is left of the marks still refuses a page that has gone back.
#[test]
fn an_operator_can_have_the_last_copy_of_a_sheet_trusted() {
    simulate(0..2, |world| async move {
        let ((rig, mirrors), has_gone_back) = (prepare(&world).await, world.seed() % 2 == 1);
        sheets(&rig)[1..].iter().for_each(|(drive, offset)| drive.poke(*offset, &[0; BLOCK_SIZE]));
        mirrors.iter().filter(|_| has_gone_back).for_each(|it| it.drive.poke(it.offset, &it.old));
        assert_refused(&rig, Error::Corrupt(PAGE)).await;
        assert!(trust_damaged_marks(&rig).await > 0);
        assert_eq!(check(&rig, true).await.is_sound(), !has_gone_back);
        assert_eq!(change(&rig, 1, PAGE).await.is_ok(), !has_gone_back);
    });
}

#[test]
fn the_scrub_repairs_a_copy_of_the_witness() {
    simulate(0..3, |world| async move {
        let (rig, _) = prepare(&world).await;
        let sheets = sheets(&rig);
        let (drive, offset) = &sheets[world.seed() as usize % 3];
        drive.corrupt(*offset);
        rig.on(2, |pages, _| async move { pages.scrub(0..64).await.unwrap() }).await;
        let repaired = drive.peek(*offset, BLOCK_SIZE);
        assert!(sheets.iter().all(|(drive, offset)| drive.peek(*offset, BLOCK_SIZE) == repaired));
    });
}

/// The mirror lacks the last write, but a log still has its change. A page of an earlier database, at the
/// same version, would not lead to that write.
#[test]
fn an_older_copy_that_is_set_aside_is_brought_up_to_date_from_the_logs() {
    simulate(0..4, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let ([away, bad], is_foreign) = (roles(&rig, &mirrors), world.seed() / 2 % 2 == 1);
        stop(&rig, away.disk).await;
        change(&rig, 3, PAGE).await.unwrap();
        // Its repair writes the page, and unlike a checkpoint cuts no log.
        bad.drive.corrupt(bad.offset);
        rig.on(3, |pages, _| async move { pages.scrub(0..64).await.unwrap() }).await;
        assert_eq!(bad.block()[16], 3);
        bad.drive.poke(bad.offset, &[0xa5; BLOCK_SIZE]);
        if is_foreign {
            away.drive.poke(away.offset, &resealed(away.block(), |block| block[4000] ^= 1));
        }
        resync_in_full(&rig, away.disk).await;
        match is_foreign {
            true => assert_eq!(change(&rig, 1, PAGE).await, Err(Error::Corrupt(PAGE))),
            false => rig.verify_on(1).await,
        }
    });
}

/// They may not be the last, but no page may be older.
#[test]
fn marks_that_are_set_aside_still_refuse_an_old_page() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        for (drive, offset) in sheets(&rig) {
            drive.poke(offset, &invert_checksum(&drive.peek(offset, BLOCK_SIZE)));
        }
        mirrors.iter().for_each(|mirror| mirror.drive.poke(mirror.offset, &mirror.old));
        assert_refused(&rig, Error::Corrupt(PAGE)).await;
        check(&rig, true).await;
        assert_refused(&rig, Error::Corrupt(PAGE)).await;
    });
}

/// The page is given up while no sheet can vouch for its copy, and its redo goes. Then a sheet returns.
#[test]
fn a_mark_that_returns_late_does_not_bring_back_a_page_without_its_last_changes() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let ([good, bad], sheets) = (roles(&rig, &mirrors), sheets(&rig));
        change(&rig, 3, PAGE).await.unwrap();
        good.drive.poke(good.offset, &invert_checksum(&good.block()));
        bad.drive.poke(bad.offset, &[0xa5; BLOCK_SIZE]);
        let (drive, offset) = &sheets[0];
        let sheet = drive.peek(*offset, BLOCK_SIZE);
        sheets.iter().for_each(|(drive, offset)| drive.poke(*offset, &[0xa5; BLOCK_SIZE]));
        rig.cluster.node(3).restart();
        assert_eq!(change(&rig, 1, PAGE).await, Err(Error::Corrupt(PAGE)));
        rig.cluster.whole().await;
        checkpoint(&rig).await;
        drive.poke(*offset, &sheet);
        assert_refused(&rig, Error::Corrupt(PAGE)).await;
    });
}

/// Both copies are destroyed, and the logs are cut. Then one disk is put back from before it was damaged.
#[test]
fn a_disk_that_goes_back_brings_back_no_page_without_its_last_changes() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [back, _] = roles(&rig, &mirrors);
        let image = back.drive.snapshot();
        change(&rig, 3, PAGE).await.unwrap();
        mirrors.iter().for_each(|mirror| mirror.drive.poke(mirror.offset, &[0xa5; BLOCK_SIZE]));
        rig.cluster.node(3).restart();
        assert_eq!(change(&rig, 1, PAGE).await, Err(Error::Corrupt(PAGE)));
        rig.cluster.whole().await;
        checkpoint(&rig).await;
        stop(&rig, back.disk).await;
        back.drive.restore(image);
        resync_in_full(&rig, back.disk).await;
        let export = rig.on(3, |pages, _| async move { pages.export(PAGE.0..PAGE.0 + 1).await });
        let entries = export.await.unwrap();
        assert_eq!(Vec::from_iter(export::changes(&entries).map(|it| it.version.0)), [3]);
        rig.verify_on(1).await;
    });
}

/// The sheets of new pages were made while a disk was away.
#[test]
fn new_pages_are_blank_whichever_vote_disk_is_then_missing() {
    simulate(0..3, |world| async move {
        let (rig, late) = (quiet(&world, Setup::small(100)).await, world.seed() as u16 % 3 + 1);
        let count = 400 * rig.life(1).layers.group().extent_size() / BLOCK_SIZE as u64;
        stop(&rig, late).await;
        rig.on(1, move |pages, _| async move { pages.ensure_capacity(count).await }).await.unwrap();
        resync_in_full(&rig, late).await;
        for disk in (1..=4).filter(|disk| *disk != late) {
            stop(&rig, disk).await;
            assert_eq!(change(&rig, 1, PageId(count - u64::from(disk))).await, Ok(()));
            world.heal_and_demand(PATIENCE, rig.cluster.whole()).await;
        }
    });
}

#[test]
fn zeros_beside_a_later_sheet_that_is_set_aside_are_no_blank_sheet() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let sheets = sheets(&rig);
        let (drive, offset) = &sheets[0];
        drive.poke(*offset, &invert_checksum(&drive.peek(*offset, BLOCK_SIZE)));
        sheets[1..].iter().for_each(|(drive, offset)| drive.poke(*offset, &[0; BLOCK_SIZE]));
        mirrors.iter().for_each(|mirror| mirror.drive.poke(mirror.offset, &mirror.old));
        assert_refused(&rig, Error::Corrupt(PAGE)).await;
    });
}

/// Has node 3 write `PAGE` with no log being cut, as its repair does, and kills it as soon as `has_begun`.
async fn kill_the_writer(rig: &Rig, damaged: &Mirror, has_begun: impl Fn() -> bool) {
    change(rig, 3, PAGE).await.unwrap();
    damaged.drive.corrupt(damaged.offset);
    let life = rig.life(3);
    let pages = life.layers.clone();
    let scrub = life.run(async move { pages.scrub(0..64).await });
    let kill = async {
        while !has_begun() {
            rig.world.sleep(Duration::from_micros(20)).await;
        }
        rig.cluster.nodes().iter().for_each(Process::kill);
    };
    drop(tokio::join!(biased; scrub, kill));
}

#[test]
fn a_write_whose_writer_died_at_once_is_used_although_it_is_set_aside() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        kill_the_writer(&rig, bad, || mirrors.iter().all(|it| it.block()[16] == 3)).await;
        world.sleep(SECOND).await;
        good.drive.poke(good.offset, &invert_checksum(&good.block()));
        bad.drive.poke(bad.offset, &[0xa5; BLOCK_SIZE]);
        restart_all(&rig).await;
        assert!(change(&rig, 1, PAGE).await.is_ok(), "a page with a good copy is an error");
        rig.verify_on(1).await;
    });
}

#[test]
fn a_mark_whose_write_never_came_loses_nothing() {
    simulate(0..4, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let ([good, bad], (drive, at)) = (roles(&rig, &mirrors), sheets(&rig).remove(0));
        let (old, sheet) = (good.block(), drive.peek(at, BLOCK_SIZE));
        // Timers have a grain of a millisecond. The answer to the mark must take longer than one look.
        let delay = Duration::from_millis(5)..Duration::from_millis(6);
        let control = rig.cluster.node(rig.life(3).membership.view().control.node.0);
        world.set_link_quality(&control, &rig.cluster.node(3), LinkQuality { delay, loss: 0.0 });
        kill_the_writer(&rig, bad, || drive.peek(at, BLOCK_SIZE) != sheet).await;
        world.repair_network();
        world.sleep(SECOND).await;
        assert!(good.block() == old, "the page was written before its mark");
        let is_damaged = world.seed() / 2 % 2 == 1;
        good.drive.poke(good.offset, &if is_damaged { invert_checksum(&old) } else { old.clone() });
        bad.drive.poke(bad.offset, &if is_damaged { vec![0xa5; BLOCK_SIZE] } else { old });
        restart_all(&rig).await;
        let (report, _) =
            rig.on(2, |pages, _| async move { pages.scrub(0..64).await }).await.unwrap();
        assert!(report.is_sound() && (is_damaged || report.problems.is_empty()), "{report:?}");
        rig.verify_on(1).await;
    });
}

/// The disk drops the mark with the page.
#[test]
fn of_two_failure_groups_one_disk_cannot_hide_that_it_lost_a_write() {
    simulate(0..1, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let workload = Workload::new(48, 4, 16, 0);
        let shape = Shape { failure_groups: 2, vote_only_disks: 1, ..Shape::new(3, 3) };
        let rig = Rig::start(&world, shape, Setup::small(100), workload).await;
        change(&rig, 1, PAGE).await.unwrap();
        checkpoint(&rig).await;
        stop(&rig, 2).await;
        let drive = rig.cluster.drive(3);
        let is_page = |at: &u64| {
            let header = drive.peek(*at, 16);
            header[4] == 1 && header[8..] == PAGE.0.to_le_bytes()
        };
        assert!(drive.used_blocks().iter().any(is_page));
        let places = drive.used_blocks().into_iter().filter(is_page).chain(sheet_on(&drive));
        let old = Vec::from_iter(places.map(|at| (at, drive.peek(at, BLOCK_SIZE))));
        change(&rig, 1, PAGE).await.unwrap();
        checkpoint(&rig).await;
        old.iter().for_each(|(at, block)| drive.poke(*at, block));
        rig.cluster.node(1).restart();
        rig.cluster.members(1..=3).await;
        let copy = rig.on(2, |pages, _| async move { pages.borrow(PAGE).await }).await;
        assert!(!copy.is_ok_and(|it| it.version().0 < 2), "an old page was served");
    });
}

/// What an earlier database has left in the page's place, on a disk that has dropped every write there since.
pub fn leave_a_strangers_page(mirror: &Mirror, version: u64) {
    let block = resealed(mirror.old.to_vec(), |block| {
        block[16..24].copy_from_slice(&version.to_le_bytes());
        block[24..].fill(0x55);
    });
    mirror.drive.poke(mirror.offset, &block);
}

#[test]
fn a_page_of_an_earlier_database_neither_is_served_nor_replaces_its_mirror() {
    simulate(0..8, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        let sound = good.block();
        leave_a_strangers_page(bad, [2, 50][world.seed() as usize / 2 % 2]);
        if world.seed() / 4 % 2 == 0 {
            rig.verify_on(1).await;
        }
        assert!(check(&rig, true).await.is_sound());
        assert!(good.block() == sound && bad.block() == sound);
    });
}

#[test]
fn nor_is_it_served_while_its_mirror_is_away() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        stop(&rig, good.disk).await;
        leave_a_strangers_page(bad, 50);
        assert_refused(&rig, Error::Unavailable).await;
    });
}

#[test]
fn a_full_resync_spreads_no_page_of_an_earlier_database() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        stop(&rig, good.disk).await;
        leave_a_strangers_page(bad, 50);
        bad.drive.poke(bad.offset, &resealed(bad.block().to_vec(), |it| it[5] ^= 1));
        resync_in_full(&rig, good.disk).await;
        assert_ne!(
            change(&rig, 1, PAGE).await,
            Err(Error::Corrupt(PAGE)),
            "the resync has spread it"
        );
        rig.verify_on(2).await;
    });
}

/// So a resync that spared the marked copy there would serve an old page here, with no error.
#[test]
fn a_strangers_page_looks_to_a_full_resync_like_a_write_whose_mark_was_dropped() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [away, online] = roles(&rig, &mirrors);
        stop(&rig, away.disk).await;
        let places = [sheets(&rig), vec![(away.drive.clone(), away.offset)]].concat();
        let look = || Vec::from_iter(places.iter().map(|(drive, at)| drive.peek(*at, BLOCK_SIZE)));
        let beside_a_stranger = look();
        change(&rig, 1, PAGE).await.unwrap();
        checkpoint(&rig).await;
        sheets(&rig).iter().zip(&beside_a_stranger).for_each(|(it, old)| it.0.poke(it.1, old));
        assert!(look() == beside_a_stranger && online.block()[16] > away.block()[16]);
        resync_in_full(&rig, away.disk).await;
        assert_refused(&rig, Error::Corrupt(PAGE)).await;
        assert_eq!(trust_damaged_marks(&rig).await, 1);
        rig.verify_on(1).await;
    });
}

/// Only its neighbour is written without the disk.
#[test]
fn a_short_resync_tells_two_databases_of_earlier_releases_apart() {
    simulate(0..2, |world| async move {
        let mut setup = Setup::small(100);
        setup.storage.extent_size = 1 << 20;
        let (rig, mirrors) = crate::damage::prepare_with(&world, setup).await;
        let [good, bad] = roles(&rig, &mirrors);
        world.sleep(5 * SECOND).await;
        stop(&rig, good.disk).await;
        leave_a_strangers_page(bad, 50);
        for neighbour in [PageId(PAGE.0 - 1), PAGE.next()] {
            change(&rig, 1, neighbour).await.unwrap();
        }
        checkpoint(&rig).await;
        rig.cluster.disk(good.disk).restart();
        world.within(PATIENCE, rig.cluster.whole()).await;
        assert!(change(&rig, 1, PAGE).await.is_ok(), "the resync has spread it");
        rig.verify_on(2).await;
    });
}

#[test]
fn so_does_a_move() {
    simulate(0..8, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        leave_a_strangers_page(bad, [2, 50][world.seed() as usize / 2 % 2]);
        let disk = DiskId([good, bad][world.seed() as usize / 4 % 2].disk);
        let order = Reshape { remove: Some(disk), ..Reshape::default() };
        rig.on(1, |pages, _| async move { pages.group().reshape(order).await.unwrap() }).await;
        world.until(PATIENCE, || !rig.life(1).membership.view().disks.contains_key(&disk)).await;
        assert!(change(&rig, 1, PAGE).await.is_ok(), "the move has spread it");
        rig.verify_on(2).await;
    });
}

/// The mirror has dropped the last write, and the returning disk reads `misread` in its place for a while.
fn resync_a_disk_that_misreads(misread: [u8; BLOCK_SIZE]) {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        let sound = good.block();
        stop(&rig, good.disk).await;
        bad.drive.poke(bad.offset, &bad.old);
        good.drive.poke(good.offset, &misread);
        resync_in_full(&rig, good.disk).await;
        assert!(good.block() == misread[..], "the last copy is overwritten");
        good.drive.poke(good.offset, &sound);
        rig.verify_on(1).await;
    });
}

#[test]
fn an_old_page_replaces_no_copy_that_reads_as_junk() {
    resync_a_disk_that_misreads([0xa5; BLOCK_SIZE]);
}

#[test]
fn a_resync_spares_a_last_copy_that_reads_as_zeros() {
    resync_a_disk_that_misreads([0; BLOCK_SIZE]);
}

/// Both copies fail at once, which is beyond the fault model. The resync tires of waiting for the pages' word, and copies the old page.
#[test]
fn misread_zeros_beside_a_mirror_that_drops_a_write_and_pauses_are_an_error() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        stop(&rig, good.disk).await;
        bad.drive.poke(bad.offset, &bad.old);
        good.drive.poke(good.offset, &[0; BLOCK_SIZE]);
        let pause = async {
            while world.probe_count("pages: a resync met a page that was behind its mark") == 0 {
                world.sleep(Duration::from_millis(1)).await;
            }
            rig.cluster.disk(bad.disk).pause();
            world.sleep(4 * SECOND).await;
            rig.cluster.disk(bad.disk).resume();
        };
        tokio::join!(biased; resync_in_full(&rig, good.disk), pause);
        assert!(
            good.block() == bad.old,
            "the resync has spared it, so the fault model can be wider"
        );
        // The disk that was paused may be put out as soon as its mirror is online.
        world.sleep(SECOND).await;
        world.within(PATIENCE, rig.cluster.whole()).await;
        assert_refused(&rig, Error::Corrupt(PAGE)).await;
    });
}

/// The mirror has dropped the last write or has rotted, and the resync begins before the pages are open.
#[test]
fn so_does_one_at_a_cold_start() {
    for (misread, is_rotten) in [(0, false), (0, true), (0xa5, false)] {
        simulate(0..4, |world| async move {
            let (rig, mirrors) = prepare(&world).await;
            let [good, bad] = roles(&rig, &mirrors);
            let (sound, misread) = (good.block(), [misread; BLOCK_SIZE]);
            stop(&rig, good.disk).await;
            rig.cluster.nodes().iter().for_each(Process::kill);
            bad.drive.poke(bad.offset, if is_rotten { &[0xa5; BLOCK_SIZE] } else { &bad.old });
            good.drive.poke(good.offset, &misread);
            rig.cluster.disk(good.disk).restart();
            world.within(PATIENCE, restart_all(&rig)).await;
            assert!(good.block() == misread[..], "the last copy is overwritten");
            good.drive.poke(good.offset, &sound);
            rig.verify_on(1).await;
        });
    }
}

/// Its mirror's page is older than its mark here too, but the last write can be made again.
#[test]
fn a_resync_leaves_no_zeros_in_place_of_a_page_that_a_cache_has() {
    let coverage = simulate(0..4, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [online, away] = roles(&rig, &mirrors);
        stop(&rig, away.disk).await;
        away.drive.poke(away.offset, &[0; BLOCK_SIZE]);
        change(&rig, 3, PAGE).await.unwrap();
        checkpoint(&rig).await;
        let sound = online.block();
        online.drive.poke(online.offset, &online.old);
        rig.cluster.disk(away.disk).restart();
        world.within(PATIENCE, rig.cluster.whole()).await;
        assert!(away.block() == sound, "the disk is online without a copy of the page");
        restart_all(&rig).await;
        rig.verify_on(1).await;
    });
    coverage.assert_reached(&["pages: a resync met a page that was behind its mark"]);
}

#[test]
fn a_move_waits_for_a_last_copy_that_reads_as_zeros() {
    remove_a_disk_that_reads_zeros_for(15 * SECOND, |_| vec![0xa5; BLOCK_SIZE], Ok(()));
}

#[test]
fn a_disk_that_is_to_leave_may_read_zeros_for_minutes() {
    remove_a_disk_that_reads_zeros_for(120 * SECOND, |_| vec![0xa5; BLOCK_SIZE], Ok(()));
}

#[test]
fn a_move_waits_for_zeros_beside_a_mirror_that_has_dropped_the_last_write() {
    remove_a_disk_that_reads_zeros_for(15 * SECOND, |mirror| mirror.old.to_vec(), Ok(()));
}

/// Both copies fail at once, which is beyond the fault model. Zeros on every copy are also what a place holds that was never written.
#[test]
fn zeros_in_a_move_beside_a_mirror_that_has_dropped_every_write_are_an_error() {
    remove_a_disk_that_reads_zeros_for(
        15 * SECOND,
        |_| vec![0; BLOCK_SIZE],
        Err(Error::Corrupt(PAGE)),
    );
}

fn remove_a_disk_that_reads_zeros_for(
    length: Duration,
    on_mirror: fn(&Mirror) -> Vec<u8>,
    outcome: Result<(), Error>,
) {
    let outcome = &outcome;
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        let (sound, disk) = (good.block(), DiskId(good.disk));
        bad.drive.poke(bad.offset, &on_mirror(bad));
        good.drive.poke(good.offset, &[0; BLOCK_SIZE]);
        crate::one_bad_disk::begin_move(&rig, &[disk]).await;
        world.sleep(length).await;
        good.drive.poke(good.offset, &sound);
        world.until(PATIENCE, || !rig.life(1).membership.view().disks.contains_key(&disk)).await;
        assert_eq!(change(&rig, 1, PAGE).await, *outcome);
    });
}

#[test]
fn a_page_whose_mark_has_gone_back_everywhere_is_served_on_an_operators_word() {
    simulate(0..2, |world| async move {
        let (rig, _) = prepare(&world).await;
        let peek = |(drive, offset): (Drive, u64)| (drive.peek(offset, BLOCK_SIZE), drive, offset);
        let old = Vec::from_iter(sheets(&rig).into_iter().map(peek));
        change(&rig, 1, PAGE).await.unwrap();
        checkpoint(&rig).await;
        old.iter().for_each(|(sheet, drive, offset)| drive.poke(*offset, sheet));
        restart_all(&rig).await;
        assert_refused(&rig, Error::Corrupt(PAGE)).await;
        assert_eq!(flaws(&check(&rig, true).await), [(PAGE, Flaw::NoMark)]);
        assert_eq!(trust_damaged_marks(&rig).await, 1);
        rig.verify_on(1).await;
    });
}
