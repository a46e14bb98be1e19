//! Members that hold the others up without ever falling silent.

use std::time::Duration;

use conclave_cluster::JobKind;
use conclave_pages::testing::{Life, Setup, Shape};
use conclave_pages::{Mode, Pages};
use conclave_runtime::Bug;
use conclave_simulator::{DeviceSpeed, LinkQuality, NetworkPath, World, simulate};

use crate::common::Workload;
use crate::rig::{Rig, SECOND};
use crate::scenarios::{change, change_all, quiet};

/// By the seed, deaths are less than a recovery apart, or less than a checkpoint.
#[test]
fn recoveries_and_checkpoints_end_however_often_members_come_and_go() {
    simulate(0..2, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let mut setup = Setup::small(1000);
        setup.pages.redo.capacity_bytes = 128 << 10;
        let rig = Rig::start(&world, Shape::new(4, 4), setup, Workload::new(60, 8, 5, 1500)).await;
        rig.run_clients();
        for (node, disk) in rig.cluster.nodes().iter().flat_map(|it| (1..=4).map(move |n| (it, n)))
        {
            let delay = SECOND * 3 / 10..SECOND * 31 / 100;
            world.delay_path(node, &rig.cluster.disk(disk), NetworkPath::DiskData, delay);
        }
        let deaths = async {
            for node in (2..=4).cycle() {
                world.sleep(SECOND * (1 + world.seed() as u32)).await;
                if rig.life(1).membership.view().members.iter().any(|it| it.node.0 == node) {
                    rig.cluster.node(node).restart();
                }
            }
        };
        let checkpoints = || rig.life(1).layers.statistics().checkpoints;
        let demand = async {
            world.sleep(10 * SECOND).await;
            for _ in 0..2 {
                let before = (checkpoints(), rig.workload.acknowledged());
                let has_gone_on =
                    || checkpoints() > before.0 && rig.workload.acknowledged() > before.1;
                world.until(40 * SECOND, has_gone_on).await;
            }
        };
        tokio::select! { biased; () = demand => {}, () = deaths => unreachable!() }
        rig.heal_and_verify().await;
    });
}

/// The disks are slow, so that the recovery lasts. The dead member is back at once, and a survivor's link is full.
#[test]
fn neither_a_newcomer_nor_a_full_link_begins_a_long_recovery_again() {
    const BEGAN: &str = "pages: a long recovery began";
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let mut setup = Setup::small(1000);
        (setup.pages.long_recovery_bytes, setup.pages.checkpoint_duration) = (1, 30 * SECOND);
        let rig = Rig::start(&world, Shape::new(4, 4), setup, Workload::new(48, 4, 16, 0)).await;
        change_all(&rig, 4).await;
        let (late, survivor) = (rig.cluster.node(3), rig.life(3).membership);
        for other in [rig.cluster.nodes(), rig.cluster.disks()].concat() {
            let delay = SECOND * 30 / 1000..SECOND * 31 / 1000;
            world.set_link_quality(&late, &other, LinkQuality { delay, loss: 0.0 });
        }
        let slow = DeviceSpeed { latency: SECOND / 20..SECOND / 19, ..Default::default() };
        (1..=4).for_each(|disk| rig.cluster.drive(disk).set_speed(slow.clone()));
        rig.cluster.node(4).kill();
        world.until(5 * SECOND, || world.probe_count(BEGAN) == 3).await;
        rig.cluster.node(4).restart();
        let statistics = |node| rig.life(node).layers.statistics();
        let checkpoints = statistics(1).checkpoints;
        world.within(10 * SECOND, rig.cluster.members(1..=4)).await;
        assert_eq!((1..=3).map(|node| statistics(node).rebuilt_pages).sum::<u64>(), 48);
        world.until(10 * SECOND, || statistics(1).checkpoints > checkpoints).await;
        assert!(!survivor.is_evicted());
        world.within(4 * SECOND, survivor.evicted()).await;
        rig.run_clients();
        rig.heal_and_verify().await;
    });
}

/// Two tasks share out the room in the log, and each waits for what the other has. No thread is blocked.
fn deadlock(pages: &Pages) {
    for pages in [pages.clone(), pages.clone()] {
        pages.runtime().clone().spawn(async move {
            let mut held = Vec::new();
            loop {
                held.extend(pages.reserve(1).await);
                pages.runtime().sleep(Duration::from_millis(1)).await;
            }
        });
    }
}

#[test]
fn a_member_whose_tasks_wait_for_each_other_is_evicted() {
    simulate(0..4, |world| async move {
        let rig = quiet(&world, Setup::small(1000)).await;
        let Life { layers: pages, membership, .. } = rig.life(1);
        let others = [2, 3].map(|node| rig.life(node).membership);
        if world.seed() % 2 == 1 {
            rig.run_clients();
            world.sleep(SECOND).await;
        }
        deadlock(&pages);
        world.until(SECOND, || pages.try_reserve(1).is_none()).await;
        world.within(SECOND * 7 / 2, membership.evicted()).await;
        world.within(SECOND, rig.cluster.whole()).await;
        assert!(!others.iter().any(|it| it.is_evicted()));
        change(&rig, 1, rig.workload.page(0)).await.unwrap();
    });
}

#[test]
fn so_is_the_only_member() {
    simulate(0..1, |world| async move {
        let rig = quiet(&world, Setup::small(1000)).await;
        [2, 3].into_iter().for_each(|node| rig.cluster.node(node).kill());
        world.sleep(2 * SECOND).await;
        let Life { layers: pages, membership, .. } = rig.life(1);
        deadlock(&pages);
        world.within(15 * SECOND, membership.evicted()).await;
        world.within(2 * SECOND, rig.cluster.members([1])).await;
        change(&rig, 1, rig.workload.page(0)).await.unwrap();
    });
}

#[test]
fn so_is_a_member_whose_log_is_never_written() {
    simulate(0..2, |world| async move {
        let rig = quiet(&world, Setup::small(1000)).await;
        let lives = [1, 2, 3].map(|node| rig.life(node).membership);
        world.sleep(SECOND).await;
        world.plant(Bug("WriterSleeps"));
        tokio::select! {
            biased;
            () = world.within(4 * SECOND, lives[0].evicted()) => {}
            Ok(()) = change(&rig, 1, rig.workload.page(0)) => panic!("the log was written"),
        }
        assert!(!lives[1].is_evicted() && !lives[2].is_evicted());
    });
}

#[test]
fn a_member_that_waits_with_all_the_room_for_a_slow_disk_stays() {
    simulate(0..2, |world| async move {
        let rig = quiet(&world, Setup::small(1000)).await;
        let Life { layers: pages, membership, runtime, .. } = rig.life(1);
        deadlock(&pages);
        for (node, disk) in rig.cluster.nodes().iter().flat_map(|it| (1..=4).map(move |n| (it, n)))
        {
            world.delay_path(
                node,
                &rig.cluster.disk(disk),
                NetworkPath::DiskData,
                5 * SECOND..6 * SECOND,
            );
        }
        let wanted = [(rig.workload.page(0), Mode::Shared)];
        runtime.spawn(async move { drop(pages.claim(pages.age_now()).acquire(&wanted).await) });
        world.sleep(5 * SECOND).await;
        assert!(!membership.is_evicted());
    });
}

/// No thread is blocked, and the log has room and nothing to write.
#[test]
fn a_member_whose_log_is_held_for_good_is_evicted() {
    simulate(0..2, |world| async move {
        let rig = quiet(&world, Setup::small(1000)).await;
        let Life { layers: pages, membership, runtime, .. } = rig.life(1);
        runtime.spawn(async move {
            let _hold = pages.hold_log();
            while pages.reserve(1).await.is_err() {
                pages.runtime().sleep(SECOND).await;
            }
        });
        world.sleep(4 * SECOND).await;
        assert!(membership.is_evicted(), "it is still a member");
    });
}

#[test]
fn a_member_whose_log_is_held_again_and_again_stays() {
    simulate(0..1, |world| async move {
        let rig = quiet(&world, Setup::small(1000)).await;
        let Life { layers: pages, membership, .. } = rig.life(1);
        let mut hold = pages.hold_log();
        for _ in 0..30 {
            world.sleep(SECOND / 2).await;
            drop(std::mem::replace(&mut hold, pages.hold_log()));
        }
        assert!(!membership.is_evicted());
    });
}

/// No thread is blocked, and the log does not stand still.
#[test]
fn a_member_is_evicted_whatever_its_tasks_wait_for() {
    simulate(0..1, |world| async move {
        let rig = quiet(&world, Setup::small(1000)).await;
        let Life { layers: pages, membership, runtime, .. } = rig.life(1);
        change(&rig, 1, rig.workload.page(0)).await.unwrap();
        world.plant(Bug("CheckpointSleeps"));
        runtime.spawn(async move { drop(pages.checkpoint().await) });
        world.sleep(20 * SECOND).await;
        assert!(membership.is_evicted(), "it is still a member");
    });
}

#[test]
fn a_checkpoint_that_stands_still_names_its_wait_and_costs_nobody_its_membership() {
    simulate(0..2, |world| async move {
        let rig = quiet(&world, Setup::small(1000)).await;
        let lives = [1, 2, 3].map(|node| rig.life(node).membership);
        change(&rig, 2, rig.workload.page(0)).await.unwrap();
        let pages = rig.life(2).layers;
        let outage = async {
            (1..=4).for_each(|disk| rig.cluster.disk(disk).pause());
            world.sleep(30 * SECOND).await;
            let waits = lives.each_ref().map(|it| match &it.standstills()[..] {
                [only] if only.job == JobKind::Checkpoint => only.waits_for.clone(),
                others => panic!("{others:?}"),
            });
            assert_eq!(waits, ["instance 2", "the disks", "instance 2"]);
            (1..=4).for_each(|disk| rig.cluster.disk(disk).resume());
        };
        tokio::join!(biased; outage, pages.checkpoint()).1.unwrap();
        world.sleep(SECOND).await;
        assert!(lives.iter().all(|it| !it.is_evicted() && it.standstills().is_empty()));
    });
}

const LONG_RECOVERY: &str = "pages: a long recovery began";
const LOST_PAGES: u64 = 384;

/// Node 4 has died, and the disks are so slow that its recovery takes over 25 s.
async fn begin_a_long_recovery(world: &World) -> Rig {
    world.configure(|settings| settings.buggify = false);
    let mut setup = Setup::small(1000);
    (setup.pages.long_recovery_bytes, setup.pages.sweep_pages) = (1, 1);
    setup.pages.checkpoint_interval = 100 * SECOND;
    let rig = Rig::start(world, Shape::new(4, 4), setup, Workload::new(LOST_PAGES, 4, 16, 0)).await;
    change_all(&rig, 4).await;
    rig.cluster.node(4).kill();
    let slow = DeviceSpeed { latency: SECOND / 4..SECOND * 26 / 100, ..Default::default() };
    (1..=4).for_each(|disk| rig.cluster.drive(disk).set_speed(slow.clone()));
    world.until(20 * SECOND, || world.probe_count(LONG_RECOVERY) == 3).await;
    rig
}

fn set_queue(rig: &Rig, node: u16, delay: Duration) {
    for other in [rig.cluster.nodes(), rig.cluster.disks()].concat() {
        let quality = LinkQuality { delay: delay..delay * 8 / 7, loss: 0.0 };
        rig.world.set_link_quality(&rig.cluster.node(node), &other, quality);
    }
}

/// In even seeds the dead member is back at once. In odd ones the survivors' links are full, and one stays so.
#[test]
fn a_recovery_that_gets_on_is_not_begun_again_however_long_it_takes() {
    simulate(0..4, |world| async move {
        let rig = begin_a_long_recovery(&world).await;
        let (began, lives) = (world.elapsed(), [1, 2, 3].map(|node| rig.life(node)));
        if world.seed() % 2 == 0 {
            rig.cluster.node(4).restart();
        } else {
            (1..=3).for_each(|node| set_queue(&rig, node, SECOND / 8));
            world.sleep(2 * SECOND).await;
            (1..=2).for_each(|node| set_queue(&rig, node, SECOND / 5000));
        }
        while lives.iter().map(|it| it.layers.statistics().rebuilt_pages).sum::<u64>() < LOST_PAGES
        {
            assert_eq!(world.probe_count(LONG_RECOVERY), 3, "it was begun again");
            world.sleep(SECOND / 10).await;
        }
        assert!(world.elapsed() - began > 25 * SECOND, "{:?}", world.elapsed() - began);
        drop(lives);
        rig.run_clients();
        rig.heal_and_verify().await;
    });
}

#[test]
fn a_member_that_alone_is_slow_in_a_recovery_is_evicted() {
    simulate(0..2, |world| async move {
        let rig = begin_a_long_recovery(&world).await;
        let (judge, slow) = (rig.life(1).membership, rig.life(3).membership.me());
        set_queue(&rig, 3, SECOND / 8);
        world.until(6 * SECOND, || judge.knows_evicted(slow)).await;
    });
}
