//! One disk has the only good copy of a page, and routine events follow.

use conclave_cluster::DiskState;
use conclave_disk::RESERVED_BYTES;
use conclave_pages::testing::PATIENCE;
use conclave_pages::{DATA_FILE, Error, PageId, export};
use conclave_simulator::simulate;
use conclave_types::{BLOCK_SIZE, DiskId};

use crate::damage::{Mirror, PAGE, check, checkpoint, prepare, restart_all};
use crate::rig::Rig;
use crate::scenarios::change;
use crate::witness::resealed;

impl Mirror {
    pub fn block(&self) -> Vec<u8> {
        self.drive.peek(self.offset, BLOCK_SIZE).to_vec()
    }
}

/// The good and the bad mirror, which take turns by the seed.
pub fn roles<'a>(rig: &Rig, mirrors: &'a [Mirror]) -> [&'a Mirror; 2] {
    [0, 1].map(|index| &mirrors[(index + rig.cluster.world.seed() as usize) % 2])
}

pub async fn stop(rig: &Rig, disk: u16) {
    rig.cluster.disk(disk).kill();
    let state = || rig.life(1).membership.view().disks[&DiskId(disk)].state;
    rig.cluster.world.until(PATIENCE, || state() == DiskState::Offline).await;
}

/// Brings a disk back once nobody remembers what was written without it.
pub async fn resync_in_full(rig: &Rig, disk: u16) {
    rig.cluster.nodes().iter().for_each(|node| drop(node.restart()));
    rig.cluster.members(1..=3).await;
    rig.cluster.disk(disk).restart();
    rig.cluster.world.within(PATIENCE, rig.cluster.whole()).await;
}

#[test]
fn a_write_that_one_disk_lost_is_neither_served_nor_exported() {
    simulate(0..8, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        bad.drive.poke(bad.offset, &bad.old);
        let export = rig.on(2, |pages, _| async move { pages.export(PAGE.0..PAGE.0 + 1).await });
        let entries = export.await.unwrap();
        assert_eq!(Vec::from_iter(export::changes(&entries).map(|it| it.version.0)), [2]);
        rig.verify_on(1).await;
        checkpoint(&rig).await;
        assert!(bad.block() == good.block(), "the old copy is mended");
    });
}

#[test]
fn a_resync_keeps_a_page_that_is_newer_than_its_source_or_that_has_rotted_there() {
    simulate(0..8, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        stop(&rig, good.disk).await;
        match world.seed() / 2 % 2 {
            0 => bad.drive.poke(bad.offset, &bad.old),
            _ => bad.drive.corrupt(bad.offset),
        }
        resync_in_full(&rig, good.disk).await;
        rig.verify_on(1).await;
    });
}

#[test]
fn a_page_that_may_be_stale_is_neither_served_nor_overwritten() {
    simulate(0..4, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [away, bad] = roles(&rig, &mirrors);
        let kept = away.block();
        stop(&rig, away.disk).await;
        change(&rig, 1, PAGE).await.unwrap();
        checkpoint(&rig).await;
        bad.drive.poke(bad.offset, &[[0, 0xa5][world.seed() as usize / 2 % 2]; BLOCK_SIZE]);
        resync_in_full(&rig, away.disk).await;
        assert_eq!(change(&rig, 1, PAGE).await, Err(Error::Corrupt(PAGE)));
        let report = rig.on(2, |pages, _| async move { pages.check(true).await }).await;
        assert!(!report.unwrap().is_sound());
        assert!(away.block()[4..] == kept[4..]);
    });
}

#[test]
fn a_page_is_not_reported_lost_while_its_good_copy_is_away() {
    simulate(0..4, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        stop(&rig, good.disk).await;
        bad.drive.poke(bad.offset, &[0xa5; BLOCK_SIZE]);
        assert_eq!(change(&rig, 1, PAGE).await, Err(Error::Unavailable));
        world.heal_and_demand(PATIENCE, rig.cluster.whole()).await;
        rig.verify_on(1).await;
    });
}

#[test]
fn a_resync_brings_a_page_whose_checksum_equals_that_of_its_old_version() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [away, present] = roles(&rig, &mirrors);
        stop(&rig, away.disk).await;
        let twin = with_checksum_of(&present.block(), &away.old);
        away.drive.poke(away.offset, &twin);
        resync_in_full(&rig, away.disk).await;
        assert!(away.block() == present.block());
        restart_all(&rig).await;
        rig.verify_on(1).await;
    });
}

/// `block`, with its last four bytes chosen so that it is sound under the checksum of `other`.
fn with_checksum_of(other: &[u8], block: &[u8]) -> Vec<u8> {
    let unshift =
        |crc: u32, _| if crc >> 31 == 1 { (crc ^ 0x82F6_3B78) << 1 | 1 } else { crc << 1 };
    let (wanted, kept) = (u32::from_le_bytes(*other.first_chunk().unwrap()), &block[4..4092]);
    let patch = (0..32).fold(!wanted, unshift) ^ !crc32c::crc32c(kept);
    let twin = [&other[..4], kept, &patch.to_le_bytes()].concat();
    assert_eq!(crc32c::crc32c(&twin[4..]), wanted);
    twin
}

#[test]
fn a_bad_sector_is_repaired_where_it_is() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let ([good, bad], epoch) = (roles(&rig, &mirrors), rig.cluster.whole().await.epoch);
        bad.drive.spoil_sector(bad.offset);
        rig.verify_on(1).await;
        checkpoint(&rig).await;
        assert!(bad.block() == good.block());
        assert_eq!(rig.cluster.whole().await.epoch, epoch);
    });
}

#[test]
fn recovery_waits_for_the_good_copy_of_a_page_and_then_loses_nothing() {
    simulate(0..4, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        change(&rig, 3, PAGE).await.unwrap();
        stop(&rig, good.disk).await;
        bad.drive.corrupt(bad.offset);
        rig.cluster.node(3).kill();
        assert_eq!(change(&rig, 1, PAGE).await, Err(Error::Unavailable));
        world.heal_and_demand(PATIENCE, rig.cluster.whole()).await;
        rig.verify_on(1).await;
        checkpoint(&rig).await;
    });
}

#[test]
fn a_write_that_the_only_online_copy_lost_is_noticed() {
    simulate(0..1, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        stop(&rig, good.disk).await;
        bad.drive.poke(bad.offset, &bad.old);
        let copy = rig.on(1, |pages, _| async move { pages.borrow(PAGE).await }).await;
        assert!(
            copy.is_err() || copy.is_ok_and(|it| it.version().0 == 2),
            "an old version was served"
        );
    });
}

/// Its good copy is set aside, since nobody remembers that it was not written meanwhile. The witness does.
#[test]
fn garbage_on_the_only_online_copy_ends_with_the_return_of_its_mirror() {
    simulate(0..1, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        stop(&rig, good.disk).await;
        bad.drive.poke(bad.offset, &[0xa5; BLOCK_SIZE]);
        resync_in_full(&rig, good.disk).await;
        assert!(change(&rig, 1, PAGE).await.is_ok(), "a page with a good copy is an error");
    });
}

/// One log may still hold a page's first changes when another has long been cut past its later ones.
#[test]
fn recovery_builds_no_page_that_is_older_than_a_copy_which_is_set_aside() {
    simulate(0..4, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let ([good, _], page) = (roles(&rig, &mirrors), PAGE.next());
        change(&rig, 3, page).await.unwrap();
        // Version 1 is what a crash between the two first writes leaves.
        let version = 1 + world.seed() / 2 % 2;
        let mut block = good.block();
        block[8..24].copy_from_slice([page.0, version].map(u64::to_le_bytes).as_flattened());
        let checksum = !crc32c::crc32c(&block[4..]);
        block[..4].copy_from_slice(&checksum.to_le_bytes());
        good.drive.poke(good.offset + BLOCK_SIZE as u64, &block);
        rig.cluster.node(3).kill();
        let expected = if version == 1 { Ok(()) } else { Err(Error::Corrupt(page)) };
        assert_eq!(change(&rig, 1, page).await.map(drop), expected);
    });
}

/// The mirror's copy is old, so what reads as garbage for a while is the only one of the last write.
#[test]
fn a_copy_that_is_set_aside_replaces_none_that_cannot_be_read() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [away, bad] = roles(&rig, &mirrors);
        stop(&rig, away.disk).await;
        change(&rig, 1, PAGE).await.unwrap();
        checkpoint(&rig).await;
        let last = bad.block();
        bad.drive.poke(bad.offset, &[0xa5; BLOCK_SIZE]);
        resync_in_full(&rig, away.disk).await;
        stop(&rig, bad.disk).await;
        resync_in_full(&rig, bad.disk).await;
        assert!(bad.block() == [0xa5; BLOCK_SIZE], "the last write has been overwritten");
        bad.drive.poke(bad.offset, &last);
        rig.verify_on(1).await;
    });
}

/// The page's first write has reached one disk only, so its mirror has zeros there.
#[test]
fn zeros_replace_no_copy_that_cannot_be_read() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let ([away, bad], page) = (roles(&rig, &mirrors), PAGE.next());
        stop(&rig, away.disk).await;
        change(&rig, 1, page).await.unwrap();
        checkpoint(&rig).await;
        let offset = bad.offset + BLOCK_SIZE as u64;
        let last = bad.drive.peek(offset, BLOCK_SIZE);
        bad.drive.spoil_sector(offset);
        let spoilt = bad.drive.peek(offset, BLOCK_SIZE);
        resync_in_full(&rig, away.disk).await;
        stop(&rig, bad.disk).await;
        resync_in_full(&rig, bad.disk).await;
        assert!(bad.drive.peek(offset, BLOCK_SIZE) == spoilt, "the only write is overwritten");
        bad.drive.poke(offset, &last);
        change(&rig, 1, page).await.unwrap();
    });
}

/// Makes the file longer. Returns the first new page that both `disks` hold, and where on each.
async fn grow_onto(rig: &Rig, disks: [u16; 2]) -> (PageId, [u64; 2]) {
    // As if no whole pair had room.
    rig.world.plant(conclave_runtime::Bug("AllocateOnHalfAPair"));
    rig.on(1, |pages, _| async move {
        let size = pages.group().extent_size();
        let (per_extent, count) = (size / BLOCK_SIZE as u64, pages.page_count().await.unwrap());
        pages.ensure_capacity(count + 4 * per_extent).await.unwrap();
        let files = pages.group().list().await.unwrap();
        let extents = files.iter().find(|file| file.name == DATA_FILE).unwrap().extents();
        let mut new = (0..).zip(extents).skip((count / per_extent) as usize);
        new.find_map(|(index, mirrors)| {
            let [one, other] = disks.map(|disk| mirrors.iter().find(|it| it.disk.0 == disk));
            let offsets = [one?, other?].map(|it| RESERVED_BYTES + u64::from(it.extent) * size);
            Some((PageId(index * per_extent), offsets))
        })
    })
    .await
    .unwrap()
}

/// The disk has missed the zeroing of an extent, and takes a page's write before its resync has come so far.
/// Only the mark tells that from what an earlier database has left there.
#[test]
fn a_disk_that_missed_a_growth_keeps_the_last_good_copy_of_a_page_in_it() {
    simulate(0..8, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let ([away, bad], is_foreign) = (roles(&rig, &mirrors), world.seed() / 4 % 2 == 1);
        stop(&rig, away.disk).await;
        let (page, [target, source]) = grow_onto(&rig, [away.disk, bad.disk]).await;
        change(&rig, 1, page).await.unwrap();
        checkpoint(&rig).await;
        let block = bad.drive.peek(source, BLOCK_SIZE).to_vec();
        away.drive.poke(target, &resealed(block, |it| it[4000] ^= u8::from(is_foreign)));
        match world.seed() / 2 % 2 {
            0 => bad.drive.spoil_sector(source),
            _ => bad.drive.poke(source, &[0; BLOCK_SIZE]),
        }
        resync_in_full(&rig, away.disk).await;
        let expected = if is_foreign { Err(Error::Corrupt(page)) } else { Ok(()) };
        assert_eq!(change(&rig, 1, page).await, expected);
    });
}

#[test]
fn what_an_earlier_database_left_there_does_not_spoil_a_blank_page() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [away, present] = roles(&rig, &mirrors);
        stop(&rig, away.disk).await;
        let (page, [target, _]) = grow_onto(&rig, [away.disk, present.disk]).await;
        let block = resealed(away.block(), |it| it[8..16].copy_from_slice(&page.0.to_le_bytes()));
        away.drive.poke(target, &block);
        resync_in_full(&rig, away.disk).await;
        rig.on(1, |pages, _| async move {
            assert_eq!(pages.borrow(page).await.unwrap().version().0, 0);
        })
        .await;
    });
}

#[test]
fn a_bad_sector_where_no_page_was_written_is_repaired_after_a_full_resync() {
    simulate(0..4, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [away, bad] = roles(&rig, &mirrors);
        stop(&rig, away.disk).await;
        bad.drive.spoil_sector(bad.offset + BLOCK_SIZE as u64);
        if world.seed() / 2 % 2 == 1 {
            away.drive.wipe();
        }
        resync_in_full(&rig, away.disk).await;
        assert!(check(&rig, true).await.is_sound());
        assert!(check(&rig, false).await.problems.is_empty());
    });
}
