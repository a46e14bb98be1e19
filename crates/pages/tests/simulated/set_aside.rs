//! A page and its sheet rot on one disk, and all their other copies are then resynced from that disk.

use bytes::Bytes;
use conclave_cluster::testing::disk_address;
use conclave_cluster::{DiskWait, MissingDisks, Need};
use conclave_disk::RESERVED_BYTES;
use conclave_pages::testing::{PATIENCE, Setup, Shape};
use conclave_pages::{DATA_FILE, Error, PageId, WITNESS_FILE};
use conclave_simulator::{NetworkPath, Process, World, simulate};
use conclave_storage::{Location, NewDisk, Reshape};
use conclave_types::{BLOCK_SIZE, DiskId};

use crate::common::Workload;
use crate::damage::{PAGE, check, checkpoint, restart_all, trust_damaged_marks};
use crate::last_copy::stop;
use crate::rig::{Rig, SECOND};
use crate::scenarios::change;

struct Scene {
    rig: Rig,
    /// It has copies of both `PAGE` and its sheet, at these offsets.
    bad: u16,
    offsets: [u64; 2],
    /// As many other holders of the sheet as may be away, first the page's mirror.
    others: Vec<u16>,
}

impl Scene {
    /// Leaves `PAGE` at version 2, on disk, in no cache and in no log. Every disk votes, and the last two are a pair.
    async fn prepare(world: &World, disks: u16) -> Self {
        world.configure(|settings| settings.buggify = false);
        let shape = Shape { vote_disks: disks, vote_only_disks: disks - 2, ..Shape::new(3, disks) };
        let rig = Rig::start(world, shape, Setup::small(100), Workload::new(48, 4, 16, 0)).await;
        let files = rig.on(1, |pages, _| async move { pages.group().list().await.unwrap() }).await;
        let extent_size = rig.life(1).layers.group().extent_size();
        let map = |name| files.iter().find(|file| file.name == name).unwrap();
        let (sheets, at) =
            (map(WITNESS_FILE).extents().next().unwrap(), PAGE.0 * BLOCK_SIZE as u64);
        let pages = map(DATA_FILE).extents().nth((at / extent_size) as usize).unwrap();
        let has_sheet = |copy: &&Location| sheets.iter().any(|it| it.disk == copy.disk);
        let page =
            pages.iter().filter(has_sheet).min_by_key(|it| it.disk).expect("a disk has both");
        let sheet = sheets.iter().find(|copy| copy.disk == page.disk).unwrap();
        let offset = |copy: &Location| RESERVED_BYTES + u64::from(copy.extent) * extent_size;
        let mut others = Vec::from_iter(sheets.iter().chain(&pages).map(|copy| copy.disk.0));
        others.sort_by_key(|disk| (pages.iter().all(|copy| copy.disk.0 != *disk), *disk));
        others.dedup();
        others.retain(|disk| *disk != page.disk.0);
        others.truncate(usize::from(disks / 2));
        for page in [PAGE, PAGE.next(), PAGE] {
            change(&rig, 1, page).await.unwrap();
            checkpoint(&rig).await;
        }
        restart_all(&rig).await;
        let offsets = [offset(page) + at % extent_size, offset(sheet)];
        let tags =
            offsets.map(|at| rig.cluster.drive(page.disk.0).peek(at, BLOCK_SIZE).slice(4..8));
        assert_eq!((tags[0][0], &tags[1][..]), (1, &b"wit2"[..]));
        Self { rig, bad: page.disk.0, offsets, others }
    }

    /// Garbage or zeros, by the seed. Apart from the others, one disk is left with a sound sheet.
    fn rot(&self) {
        let (drive, seed) = (self.rig.cluster.drive(self.bad), self.rig.world.seed());
        for (offset, bit) in self.offsets.into_iter().zip([1, 2]) {
            drive.poke(offset, &[if seed & bit == 0 { 0xa5 } else { 0 }; BLOCK_SIZE]);
        }
        if self.others.len() > 1 {
            let drive = self.rig.cluster.drive(2);
            let mut blocks = drive.used_blocks().into_iter();
            let sheet = blocks.find(|at| drive.peek(at + 4, 4) == b"wit2"[..]).unwrap();
            drive.poke(sheet, &[0xa5; BLOCK_SIZE]);
        }
    }

    async fn stop_the_others(&self) {
        for disk in &self.others {
            stop(&self.rig, *disk).await;
        }
    }

    /// While the others are away, the bad disk drops version 3 of `PAGE` and its mark.
    async fn drop_a_lone_write(&self) {
        self.stop_the_others().await;
        let drive = self.rig.cluster.drive(self.bad);
        let old = self.offsets.map(|at| (at, drive.peek(at, BLOCK_SIZE)));
        change(&self.rig, 1, PAGE).await.unwrap();
        checkpoint(&self.rig).await;
        old.iter().for_each(|(at, block)| drive.poke(*at, block));
    }

    async fn restart_disk(&self, disk: u16) {
        self.rig.cluster.disk(disk).restart();
        self.rig.world.sleep(3 * SECOND).await;
        self.rig.world.heal_and_demand(PATIENCE, self.rig.cluster.whole()).await;
    }

    async fn assert_no_old_page(&self) {
        let copy = self.rig.on(2, |pages, _| async move { pages.borrow(PAGE).await }).await;
        assert!(!copy.is_ok_and(|it| it.version().0 < 3), "an old page was served");
    }

    /// Nobody is left who remembers what was written without them.
    async fn resync_in_full(&self) {
        self.others.iter().for_each(|disk| drop(self.rig.cluster.disk(*disk).restart()));
        self.rig.world.within(PATIENCE, restart_all(&self.rig)).await;
    }
}

#[test]
fn a_page_is_not_lost_although_its_sheet_has_rotted_on_the_same_disk() {
    for disks in [5, 3] {
        simulate(0..4, |world| async move {
            let scene = Scene::prepare(&world, disks).await;
            scene.rot();
            scene.stop_the_others().await;
            scene.resync_in_full().await;
            assert_eq!(change(&scene.rig, 1, PAGE).await, Ok(()));
            assert!(check(&scene.rig, true).await.is_sound());
            scene.rig.verify_on(1).await;
        });
    }
}

#[test]
fn a_rotten_sheet_is_not_made_anew_while_its_sound_copies_are_away() {
    simulate(0..8, |world| async move {
        let scene = Scene::prepare(&world, 5).await;
        change(&scene.rig, 1, PAGE.next()).await.unwrap();
        scene.rot();
        scene.stop_the_others().await;
        let write = scene.rig.on(1, |pages, _| async move {
            let work = async {
                match pages.runtime().random() % 2 {
                    0 => pages.checkpoint().await,
                    _ => pages.scrub(0..64).await.map(drop),
                }
            };
            drop(pages.runtime().timeout(3 * SECOND, work).await);
        });
        write.await;
        scene.resync_in_full().await;
        assert_eq!(change(&scene.rig, 1, PAGE).await, Ok(()));
        scene.rig.verify_on(1).await;
    });
}

#[test]
fn zeros_on_the_only_copy_of_a_sheet_do_not_make_its_pages_blank() {
    for disks in [5, 3] {
        simulate(2..4, |world| async move {
            let scene = Scene::prepare(&world, disks).await;
            scene.rot();
            scene.stop_the_others().await;
            assert_eq!(change(&scene.rig, 1, PAGE).await, Err(Error::Unavailable));
            scene.resync_in_full().await;
            scene.rig.verify_on(1).await;
        });
    }
}

/// Its mark is raised when its redo leaves the logs, so that must not be before the old mark has been seen.
#[test]
fn a_recovery_gives_up_no_mark_that_is_away() {
    simulate(0..2, |world| async move {
        let scene = Scene::prepare(&world, 5).await;
        change(&scene.rig, 3, PAGE).await.unwrap();
        scene.rot();
        scene.stop_the_others().await;
        // Nobody remembers the writes after this, and the same members then see the disks return.
        scene.rig.cluster.nodes().iter().for_each(|node| drop(node.restart()));
        world.sleep(10 * SECOND).await;
        world.heal_and_demand(PATIENCE, scene.rig.settled()).await;
        checkpoint(&scene.rig).await;
        restart_all(&scene.rig).await;
        scene.rig.verify_on(1).await;
    });
}

#[test]
fn the_last_disk_to_leave_is_believed_although_the_first_has_missed_a_write() {
    simulate(0..4, |world| async move {
        let scene = Scene::prepare(&world, 5).await;
        stop(&scene.rig, scene.others[0]).await;
        change(&scene.rig, 1, PAGE.next()).await.unwrap();
        checkpoint(&scene.rig).await;
        stop(&scene.rig, scene.others[1]).await;
        scene.rot();
        scene.resync_in_full().await;
        scene.rig.verify_on(1).await;
    });
}

#[test]
fn a_sheet_that_is_waited_for_holds_up_no_other() {
    simulate(0..1, |world| async move {
        let scene = Scene::prepare(&world, 3).await;
        change(&scene.rig, 1, PAGE).await.unwrap();
        scene.rot();
        scene.stop_the_others().await;
        let work = scene.rig.on(1, |pages, _| async move {
            assert!(pages.runtime().timeout(3 * SECOND, pages.checkpoint()).await.is_err());
            pages.ensure_capacity(2000).await.unwrap();
            assert_eq!(pages.borrow(PageId(1999)).await.unwrap().version().0, 0);
        });
        world.within(PATIENCE, work).await;
        world.heal_and_demand(PATIENCE, checkpoint(&scene.rig)).await;
        scene.rig.verify_on(1).await;
    });
}

/// The disks that return agree with each other, and are out of date.
#[test]
fn no_copy_of_a_sheet_is_believed_after_a_write_that_only_the_rotten_disk_took() {
    for disks in [5, 3] {
        simulate(0..4, |world| async move {
            let scene = Scene::prepare(&world, disks).await;
            scene.stop_the_others().await;
            change(&scene.rig, 1, PAGE).await.unwrap();
            checkpoint(&scene.rig).await;
            scene.rot();
            scene.resync_in_full().await;
            world.sleep(5 * SECOND).await;
            assert_eq!(change(&scene.rig, 1, PAGE).await, Err(Error::Corrupt(PAGE)));
        });
    }
}

#[test]
fn no_sheet_is_believed_on_a_disk_that_has_gone_back() {
    simulate(0..2, |world| async move {
        let scene = Scene::prepare(&world, 3).await;
        let drive = scene.rig.cluster.drive(scene.others[0]);
        let old = drive.snapshot();
        change(&scene.rig, 1, PAGE).await.unwrap();
        checkpoint(&scene.rig).await;
        scene.stop_the_others().await;
        drive.restore(old);
        scene.rot();
        scene.resync_in_full().await;
        assert_eq!(change(&scene.rig, 1, PAGE).await, Err(Error::Corrupt(PAGE)));
    });
}

/// The third disk has the sheet's last write and dies, and its place is filled from the page's mirror.
#[test]
fn a_move_does_not_make_two_witnesses_of_one() {
    simulate(0..2, |world| async move {
        let scene = Scene::prepare(&world, 5).await;
        let (rig, [mirror, third]) = (&scene.rig, scene.others[..].try_into().unwrap());
        stop(rig, mirror).await;
        change(rig, 1, PAGE).await.unwrap();
        checkpoint(rig).await;
        stop(rig, third).await;
        scene.rot();
        rig.cluster.disk(mirror).restart();
        let view = || rig.life(1).membership.view();
        world.until(PATIENCE, || view().is_online(DiskId(mirror))).await;
        let order = Reshape { remove: Some(DiskId(third)), ..Reshape::default() };
        rig.on(1, |pages, _| async move { pages.group().reshape(order).await.unwrap() }).await;
        world.until(PATIENCE, || !view().disks.contains_key(&DiskId(third))).await;
        rig.cluster.nodes().iter().for_each(|node| drop(node.restart()));
        rig.cluster.members(1..=3).await;
        assert_eq!(change(rig, 1, PAGE).await, Err(Error::Corrupt(PAGE)));
    });
}

/// See `witness::of_two_failure_groups_one_disk_cannot_hide_that_it_lost_a_write`.
#[test]
fn nor_can_it_with_five_while_two_other_holders_are_away() {
    simulate(0..1, |world| async move {
        let scene = Scene::prepare(&world, 5).await;
        let drive = scene.rig.cluster.drive(scene.bad);
        let old = scene.offsets.map(|at| (at, drive.peek(at, BLOCK_SIZE)));
        change(&scene.rig, 1, PAGE).await.unwrap();
        checkpoint(&scene.rig).await;
        restart_all(&scene.rig).await;
        old.iter().for_each(|(at, block)| drive.poke(*at, block));
        scene.stop_the_others().await;
        let copy = scene.rig.on(2, |pages, _| async move { pages.borrow(PAGE).await }).await;
        assert!(!copy.is_ok_and(|it| it.version().0 < 3), "an old page was served");
    });
}

/// The mirror is dead for good, and the checkpoint waits for its copy of the sheet.
#[test]
fn the_wait_for_a_sheet_ends_when_its_disk_is_replaced() {
    simulate(0..1, |world| async move {
        let scene = Scene::prepare(&world, 3).await;
        let (rig, dead) = (&scene.rig, DiskId(scene.others[0]));
        change(rig, 1, PAGE).await.unwrap();
        scene.rot();
        scene.stop_the_others().await;
        let capacity_bytes = rig.cluster.shape.disk_capacity;
        let [spare, add] = [11, 12].map(|id| {
            rig.cluster.start_disk(id);
            let address = disk_address(id);
            Some(NewDisk {
                id: DiskId(id),
                address,
                failure_group: id,
                capacity_bytes,
                holds_data: true,
            })
        });
        rig.on(1, |pages, _| async move {
            assert!(pages.runtime().timeout(3 * SECOND, pages.checkpoint()).await.is_err());
            // No cluster is left with fewer than three disks.
            pages.group().reshape(Reshape { add: spare, ..Reshape::default() }).await.unwrap();
            pages.runtime().sleep(5 * SECOND).await;
            let order = Reshape { add, remove: Some(dead), ..Reshape::default() };
            pages.group().reshape(order).await.unwrap();
            pages.checkpoint().await.unwrap();
        })
        .await;
        // One of three copies was left of the sheet.
        assert_eq!(change(rig, 2, PageId(0)).await, Err(Error::Corrupt(PageId(0))));
        trust_damaged_marks(rig).await;
        rig.verify_on(1).await;
    });
}

#[test]
fn the_wait_for_a_sheet_names_its_disk_and_ends_when_that_is_given_up() {
    simulate(0..1, |world| async move {
        let scene = Scene::prepare(&world, 3).await;
        let (rig, dead) = (&scene.rig, DiskId(scene.others[0]));
        change(rig, 1, PAGE.next()).await.unwrap();
        scene.rot();
        scene.stop_the_others().await;
        let waits = rig.on(1, |pages, _| async move {
            pages.runtime().timeout(3 * SECOND, pages.checkpoint()).await.is_err()
        });
        assert!(waits.await);
        let control = rig.life(rig.life(1).membership.view().control.node.0);
        let wait = DiskWait { need: Need::SoundData, disks: [dead].into() };
        assert!(control.membership.disk_waits().contains(&wait));

        rig.cluster.nodes().iter().for_each(Process::kill);
        (1..=3).for_each(|node| rig.cluster.give_up_missing_disks(node));
        world.within(PATIENCE, rig.cluster.members(1..=3)).await;
        world.within(PATIENCE, checkpoint(rig)).await;
        assert_eq!(change(rig, 1, PAGE).await, Err(Error::Corrupt(PAGE)));
        trust_damaged_marks(rig).await;
        assert_eq!(change(rig, 1, PAGE).await, Err(Error::Unavailable));
    });
}

#[test]
fn a_disk_that_was_given_up_on_an_earlier_occasion_is_waited_for() {
    simulate(0..2, |world| async move {
        let scene = Scene::prepare(&world, 3).await;
        let (rig, away) = (&scene.rig, DiskId(scene.others[0]));
        let word =
            MissingDisks { epoch: rig.life(1).membership.view().epoch, disks: [away].into() };
        scene.restart_disk(away.0).await;
        change(rig, 1, PAGE.next()).await.unwrap();
        scene.rot();
        scene.stop_the_others().await;
        rig.cluster.nodes().iter().for_each(Process::kill);
        for node in 1..=3 {
            rig.cluster.restart_with(node, |settings| settings.given_up_disks = Some(word.clone()));
        }
        world.sleep(20 * SECOND).await;
        world.heal_and_demand(PATIENCE, rig.settled()).await;
        assert_eq!(change(rig, 1, PAGE).await, Ok(()));
        rig.verify_on(1).await;
    });
}

/// Afterwards every copy agrees on the old page. Its sheet has gone back too, or is destroyed.
#[test]
fn a_dropped_write_is_known_after_a_resync_and_the_restart_of_either_server() {
    simulate(0..6, |world| async move {
        let scene = Scene::prepare(&world, 3).await;
        scene.drop_a_lone_write().await;
        let drive = scene.rig.cluster.drive(scene.bad);
        match world.seed() / 2 {
            0 => {}
            1 => drive.poke(scene.offsets[1], &[0xa5; BLOCK_SIZE]),
            _ => drive.spoil_sector(scene.offsets[0]),
        }
        scene.resync_in_full().await;
        scene.restart_disk([scene.bad, scene.others[0]][world.seed() as usize % 2]).await;
        assert_eq!(change(&scene.rig, 1, PAGE).await, Err(Error::Corrupt(PAGE)));
    });
}

#[test]
fn a_dropped_write_that_a_read_or_the_scrub_has_found_is_known_for_good() {
    simulate(0..2, |world| async move {
        let scene = Scene::prepare(&world, 3).await;
        let rig = &scene.rig;
        scene.drop_a_lone_write().await;
        scene.resync_in_full().await;
        match world.seed() % 2 {
            0 => scene.assert_no_old_page().await,
            _ => {
                let scrub = rig.on(2, |pages, _| async move { pages.scrub(0..64).await.unwrap() });
                assert!(!scrub.await.0.is_sound());
            }
        }
        [rig.cluster.nodes(), rig.cluster.disks()].concat().iter().for_each(Process::kill);
        world.heal_and_demand(PATIENCE, rig.cluster.whole()).await;
        scene.assert_no_old_page().await;
    });
}

#[test]
fn a_dropped_write_is_known_after_both_its_disks_have_been_replaced() {
    simulate(0..1, |world| async move {
        let scene = Scene::prepare(&world, 5).await;
        let rig = &scene.rig;
        scene.drop_a_lone_write().await;
        scene.resync_in_full().await;
        for (old, id) in [(DiskId(scene.bad), 11), (DiskId(scene.others[0]), 12)] {
            rig.cluster.start_disk(id);
            let view = || rig.life(1).membership.view();
            let (failure_group, address) = (view().disks[&old].failure_group, disk_address(id));
            let capacity_bytes = rig.cluster.shape.disk_capacity;
            let add = Some(NewDisk {
                id: DiskId(id),
                address,
                failure_group,
                capacity_bytes,
                holds_data: true,
            });
            let order = Reshape { add, remove: Some(old), ..Reshape::default() };
            rig.on(1, |pages, _| async move { pages.group().reshape(order).await.unwrap() }).await;
            world.until(PATIENCE, || !view().disks.contains_key(&old)).await;
        }
        scene.assert_no_old_page().await;
    });
}

/// It lacks the last write but no stamp, so its sheet is believed.
#[test]
fn a_mirror_that_has_gone_back_a_moment_brings_back_no_page_that_has_rotted_elsewhere() {
    simulate(0..2, |world| async move {
        let scene = Scene::prepare(&world, 3).await;
        let drive = scene.rig.cluster.drive(scene.others[0]);
        let is_hit = |(_, it): &(u64, Bytes)| it[4..8] == *b"wit2" || (it[4], it[8]) == (1, 32);
        let blocks = drive.used_blocks().into_iter().map(|at| (at, drive.peek(at, BLOCK_SIZE)));
        let old = Vec::from_iter(blocks.filter(is_hit));
        change(&scene.rig, 1, PAGE).await.unwrap();
        checkpoint(&scene.rig).await;
        scene.stop_the_others().await;
        old.iter().for_each(|(at, block)| drive.poke(*at, block));
        scene.rot();
        scene.resync_in_full().await;
        scene.assert_no_old_page().await;
    });
}

#[test]
fn a_dropped_write_is_known_if_a_resync_has_made_it() {
    simulate(0..1, |world| async move {
        let scene = Scene::prepare(&world, 3).await;
        let (cluster, drive) = (&scene.rig.cluster, scene.rig.cluster.drive(scene.bad));
        let old = scene.offsets.map(|at| (at, drive.peek(at, BLOCK_SIZE)));
        let disk = cluster.disk(scene.bad);
        cluster.nodes().iter().for_each(|node| world.cut_path(node, &disk, NetworkPath::DiskData));
        change(&scene.rig, 1, PAGE).await.unwrap();
        checkpoint(&scene.rig).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        restart_all(&scene.rig).await;
        old.iter().for_each(|(at, block)| drive.poke(*at, block));
        scene.stop_the_others().await;
        scene.assert_no_old_page().await;
    });
}

#[test]
fn a_lone_write_that_is_dropped_is_known_after_its_server_restarts() {
    simulate(0..1, |world| async move {
        let scene = Scene::prepare(&world, 3).await;
        scene.drop_a_lone_write().await;
        scene.rig.cluster.disk(scene.bad).restart();
        scene.resync_in_full().await;
        scene.assert_no_old_page().await;
    });
}
