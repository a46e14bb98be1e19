//! Copies of pages that have gone bad on disk.

use std::mem::replace;
use std::time::Duration;

use bytes::Bytes;

use conclave_pages::testing::{Setup, Shape};
use conclave_pages::{CheckReport, Error, Flaw, PageId};
use conclave_simulator::{DeviceFailure, Drive, Probe, World, simulate};
use conclave_types::BLOCK_SIZE;

use crate::common::Workload;
use crate::rig::{Rig, SECOND};
use crate::scenarios::{change, quiet};

pub const PAGE: PageId = PageId(32);

/// One mirror of `PAGE`, and what it held at version 1.
pub struct Mirror {
    pub disk: u16,
    pub drive: Drive,
    pub offset: u64,
    pub old: Bytes,
}

/// Leaves `PAGE` at version 2, on disk, in no cache and in no log.
pub async fn prepare(world: &World) -> (Rig, Vec<Mirror>) {
    prepare_with(world, Setup::small(100)).await
}

pub async fn prepare_with(world: &World, setup: Setup) -> (Rig, Vec<Mirror>) {
    prepare_on(quiet(world, setup).await).await
}

pub async fn prepare_on(rig: Rig) -> (Rig, Vec<Mirror>) {
    change(&rig, 1, PAGE).await.unwrap();
    checkpoint(&rig).await;
    let identity = [PAGE.0, 1].map(u64::to_le_bytes).concat();
    let mut mirrors = Vec::new();
    for (disk, drive) in (1..=4).map(|disk| (disk, rig.cluster.drive(disk))) {
        for offset in drive.used_blocks() {
            let old = drive.peek(offset, BLOCK_SIZE);
            if old[4] == 1 && old[8..24] == identity {
                mirrors.push(Mirror { disk, drive: drive.clone(), offset, old });
            }
        }
    }
    assert_eq!(mirrors.len(), 2);
    change(&rig, 1, PAGE).await.unwrap();
    checkpoint(&rig).await;
    restart_all(&rig).await;
    (rig, mirrors)
}

pub async fn checkpoint(rig: &Rig) {
    rig.on(1, |pages, _| async move { pages.checkpoint().await.unwrap() }).await;
}

pub async fn restart_all(rig: &Rig) {
    rig.cluster.nodes().iter().for_each(|node| drop(node.restart()));
    rig.cluster.whole().await;
}

pub async fn check(rig: &Rig, repair: bool) -> CheckReport {
    rig.on(2, |pages, _| async move { pages.check(repair).await.unwrap() }).await
}

pub async fn trust_damaged_marks(rig: &Rig) -> u64 {
    rig.on(2, |pages, _| async move { pages.trust_damaged_marks().await.unwrap() }).await
}

pub fn flaws(report: &CheckReport) -> Vec<(PageId, Flaw)> {
    report.problems.iter().map(|problem| (problem.page, problem.flaw)).collect()
}

#[test]
fn a_damaged_or_zeroed_copy_is_never_served_and_is_repaired() {
    for (which, is_zeroed) in [(0, false), (0, true), (1, false), (1, true)] {
        simulate(0..2, |world| async move {
            let (rig, mirrors) = prepare(&world).await;
            let Mirror { drive, offset, .. } = &mirrors[which];
            if is_zeroed {
                drive.poke(*offset, &[0; BLOCK_SIZE])
            } else {
                drive.corrupt(*offset)
            }
            rig.verify_on(3).await;
            world.sleep(SECOND).await;
            // Reading repaired it if it was the copy that is read; otherwise the check must.
            let was_read = rig.life(3).layers.statistics().repaired_pages == 1;
            let report = check(&rig, true).await;
            assert!(report.is_sound() && report.problems.len() == usize::from(!was_read));
            assert_eq!(flaws(&check(&rig, false).await), []);
            mirrors[1 - which].drive.corrupt(mirrors[1 - which].offset);
            restart_all(&rig).await;
            rig.verify_on(1).await;
        });
    }
}

#[test]
fn the_check_keeps_the_newer_of_two_sound_copies() {
    for which in [0, 1] {
        simulate(0..2, |world| async move {
            let (rig, mirrors) = prepare(&world).await;
            let Mirror { drive, offset, old, .. } = &mirrors[which];
            drive.poke(*offset, old);
            let report = check(&rig, true).await;
            assert_eq!(flaws(&report), [(PAGE, Flaw::MirrorsDiffer)]);
            assert!(report.is_sound());
            restart_all(&rig).await;
            rig.verify_on(1).await;
        });
    }
}

#[test]
fn recovery_uses_the_mirror_of_a_damaged_or_old_copy() {
    for (which, is_old) in [(0, false), (0, true), (1, false), (1, true)] {
        simulate(0..2, |world| async move {
            let (rig, mirrors) = prepare(&world).await;
            change(&rig, 3, PAGE).await.unwrap();
            let Mirror { drive, offset, old, .. } = &mirrors[which];
            if is_old {
                drive.poke(*offset, old)
            } else {
                drive.corrupt(*offset)
            }
            rig.cluster.node(3).kill();
            rig.verify_on(1).await;
            checkpoint(&rig).await;
            assert_eq!(flaws(&check(&rig, false).await), []);
        });
    }
}

#[test]
fn a_page_with_no_sound_copy_fails_alone() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        mirrors.iter().for_each(|mirror| mirror.drive.corrupt(mirror.offset));
        assert_eq!(change(&rig, 1, PAGE).await, Err(Error::Corrupt(PAGE)));
        assert_eq!(change(&rig, 2, PAGE).await, Err(Error::Corrupt(PAGE)));
        change(&rig, 1, PAGE.next()).await.unwrap();
        let report = check(&rig, true).await;
        assert_eq!(flaws(&report), [(PAGE, Flaw::NoSoundCopy)]);
        assert!(!report.is_sound());
    });
}

#[test]
fn a_page_that_cannot_be_read_for_a_while_is_waited_for_and_not_given_up() {
    simulate(0..4, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        change(&rig, 3, PAGE).await.unwrap();
        // The logs are read first, and then the page.
        let drives = Vec::from_iter(mirrors.iter().map(|mirror| mirror.drive.clone()));
        let mut has_failed = false;
        world.observe(move |_, Probe(name)| {
            if *name == "pages: a lost page was inherited" && !replace(&mut has_failed, true) {
                drives.iter().for_each(|drive| drive.fail(DeviceFailure::Reads));
            }
        });
        rig.cluster.node(3).kill();
        world.sleep(5 * SECOND).await;
        mirrors.iter().for_each(|mirror| mirror.drive.repair());
        rig.verify_on(1).await;
    })
    .assert_reached(&["pages: a lost page was inherited"]);
}

#[test]
fn a_gap_before_the_redo_is_never_skipped_even_once_the_redo_is_gone() {
    simulate(0..4, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        change(&rig, 3, PAGE).await.unwrap();
        mirrors.iter().for_each(|mirror| mirror.drive.poke(mirror.offset, &mirror.old));
        rig.cluster.node(3).kill();
        assert_eq!(change(&rig, 1, PAGE).await, Err(Error::Corrupt(PAGE)));
        checkpoint(&rig).await;
        restart_all(&rig).await;
        assert_eq!(change(&rig, 2, PAGE).await, Err(Error::Corrupt(PAGE)));
    });
}

#[test]
fn the_check_finds_nothing_wrong_with_pages_in_use() {
    simulate(0..8, |world| async move {
        let rig = Rig::varied(&world).await;
        rig.set_storm(true);
        for _ in 0..5 {
            assert_eq!(flaws(&check(&rig, false).await), []);
            world.sleep(SECOND / 10).await;
        }
    });
}

#[test]
fn no_page_is_stale_after_both_mirrors_restart_and_one_has_gone_back_a_moment() {
    simulate(0..8, |world| async move {
        let workload = Workload::new(300, 1, 5, 0);
        let rig = Rig::start(&world, Shape::new(3, 4), Setup::small(16), workload).await;
        rig.run_clients();
        world.sleep(SECOND + world.random_duration(SECOND / 100..SECOND)).await;
        let drive = rig.cluster.drive(1 + world.seed() as u16 % 4);
        let old = drive.snapshot();
        world.sleep(SECOND / 3).await;
        rig.cluster.disks().iter().for_each(|disk| disk.cut_power());
        drive.restore(old);
        rig.heal_and_verify().await;
    });
}

#[test]
fn nothing_is_lost_when_any_machines_restart_and_one_disk_returns_old_and_late() {
    simulate(0..12, |world| async move {
        let rig = Rig::varied(&world).await;
        let (cluster, moment) = (&rig.cluster, || world.random_duration(SECOND / 100..SECOND));
        for _ in 0..3 {
            let number = world.random_in(0..cluster.disks().len() as u64) as u16 + 1;
            let old = cluster.drive(number).snapshot();
            world.sleep(moment()).await;
            let mut victims = [cluster.nodes(), cluster.disks()].concat();
            let share = *world.choose(&[0.3, 0.7, 1.0]);
            victims.retain(|victim| *victim != cluster.disk(number) && world.chance(share));
            victims.iter().for_each(|victim| victim.cut_power());
            cluster.disk(number).cut_power();
            cluster.drive(number).restore(old);
            world.sleep(moment()).await;
            victims.iter().for_each(|victim| victim.revive());
            world.sleep(*world.choose(&[0, 1, 5]) * SECOND).await;
            world.heal();
            world.sleep(4 * SECOND).await;
            world.within(60 * SECOND, cluster.whole()).await;
        }
        rig.heal_and_verify().await;
    });
}

/// Everything loses power. One disk returns as it was `age` earlier, and another so late that the
/// cluster starts without it. The seeds try every such pair.
fn start_with_one_disk_old_and_another_late(age: Duration) {
    simulate(0..12, |world| async move {
        let workload = Workload::new(300, 1, 5, 0);
        let rig = Rig::start(&world, Shape::new(3, 4), Setup::small(1000), workload).await;
        let (cluster, seed) = (&rig.cluster, world.seed() as u16);
        let (drive, late) = (cluster.drive(1 + seed % 4), 1 + (seed + 1 + seed / 4 % 3) % 4);
        rig.run_clients();
        world.sleep(SECOND + world.random_duration(SECOND / 100..SECOND)).await;
        let old = drive.snapshot();
        world.sleep(age).await;
        let everyone = [cluster.nodes(), cluster.disks()].concat();
        everyone.iter().for_each(|machine| machine.cut_power());
        drive.restore(old);
        everyone.iter().filter(|it| **it != cluster.disk(late)).for_each(|it| it.revive());
        world.sleep(8 * SECOND).await;
        rig.heal_and_verify().await;
    });
}

/// Nothing asks for a stamp here, so this rests on those that writers raise of their own accord.
#[test]
fn a_disk_that_went_back_past_a_stamp_is_recognised_without_its_mirror() {
    start_with_one_disk_old_and_another_late(3 * SECOND);
}

#[test]
fn a_disk_that_went_back_less_than_a_stamp_is_recognised_without_its_mirror() {
    start_with_one_disk_old_and_another_late(SECOND / 3);
}

/// The instances stay up, and so would have no reason to replay what the disk has lost.
#[test]
fn a_disk_that_goes_back_a_moment_while_its_mirror_is_dead_is_repaired_from_the_logs() {
    simulate(0..12, |world| async move {
        let workload = Workload::new(300, 1, 5, 0);
        let rig = Rig::start(&world, Shape::new(3, 6), Setup::small(16), workload).await;
        let (cluster, number) = (&rig.cluster, 1 + world.seed() as u16 % 6);
        rig.run_clients();
        cluster.disk((number + 2) % 6 + 1).kill();
        world.sleep(SECOND + world.random_duration(SECOND / 100..SECOND)).await;
        let recorded = async || {
            let seen = conclave_cluster::observe(&world.runtime(), &cluster.shape.config()).await;
            seen.unwrap().disks.values().flatten().map(|header| header.recorded).max()
        };
        // A last copy that went back past a recorded stamp would be refused for good.
        let old = loop {
            let (before, old) = (recorded().await, cluster.drive(number).snapshot());
            world.sleep(SECOND / 3).await;
            // A stamp that the disk has taken is recorded a moment later.
            cluster.disk(number).pause();
            world.sleep(SECOND / 5).await;
            if recorded().await == before {
                break old;
            }
            cluster.disk(number).resume();
            world.sleep(world.random_duration(SECOND / 10..SECOND)).await;
        };
        cluster.disk(number).kill();
        cluster.drive(number).restore(old);
        cluster.disk(number).revive();
        world.sleep(8 * SECOND).await;
        rig.heal_and_verify().await;
    });
}

#[test]
fn a_cold_start_waits_for_late_disks_that_may_hold_the_only_whole_copy_of_a_log() {
    simulate(0..30, |world| async move {
        let workload = Workload::new(300, 1, 5, 0);
        let rig = Rig::start(&world, Shape::new(3, 6), Setup::small(1000), workload).await;
        let (cluster, number) = (&rig.cluster, 1 + world.seed() as u16 % 6);
        let late = [(number + 2) % 6 + 1, world.random_in(1..7) as u16].map(|it| cluster.disk(it));
        rig.run_clients();
        world.sleep(SECOND + world.random_duration(SECOND / 100..SECOND)).await;
        let old = cluster.drive(number).snapshot();
        world.sleep(SECOND / 3).await;
        let everyone = [cluster.nodes(), cluster.disks()].concat();
        everyone.iter().for_each(|machine| machine.cut_power());
        cluster.drive(number).restore(old);
        everyone.iter().filter(|it| !late.contains(it)).for_each(|it| it.revive());
        world.sleep(8 * SECOND).await;
        rig.heal_and_verify().await;
    });
}

#[test]
fn every_machine_may_lose_power_and_return_in_any_order_even_twice() {
    simulate(0..8, |world| async move {
        let rig = Rig::varied(&world).await;
        let longest = *world.choose(&[SECOND / 10, SECOND, 5 * SECOND]);
        let moment = || world.sleep(world.random_duration(SECOND / 1000..longest));
        let everyone = [rig.cluster.nodes(), rig.cluster.disks()].concat();
        world.sleep(SECOND).await;
        let flicker = everyone.iter().map(async |machine| {
            for _ in 0..2 {
                moment().await;
                machine.cut_power();
                moment().await;
                machine.revive();
            }
        });
        futures::future::join_all(flicker).await;
        rig.heal_and_verify().await;
    });
}
