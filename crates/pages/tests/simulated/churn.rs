//! Members that hold the others up without ever falling silent.

use std::time::Duration;

use conclave_pages::testing::{Life, Setup, Shape};
use conclave_simulator::{Lane, simulate};

use crate::common::Workload;
use crate::rig::{Rig, SECOND};
use crate::scenarios::quiet;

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
            world.delay_lane(node, &rig.cluster.disk(disk), Lane::DiskData, delay);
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

/// Two tasks share out the room in the log, and each waits for what the other has. No thread is blocked.
#[test]
#[should_panic(expected = "a member whose tasks wait for each other was not evicted")]
fn known_issue_a_member_whose_tasks_wait_for_each_other_is_evicted() {
    simulate(0..1, |world| async move {
        let rig = quiet(&world, Setup::small(1000)).await;
        let Life { layers: pages, membership, .. } = rig.life(1);
        for pages in [pages.clone(), pages] {
            pages.runtime().clone().spawn(async move {
                let mut held = Vec::new();
                loop {
                    held.extend(pages.reserve(1).await);
                    pages.runtime().sleep(Duration::from_millis(1)).await;
                }
            });
        }
        world.sleep(20 * SECOND).await;
        assert!(rig.life(1).layers.try_reserve(1).is_none() || membership.is_evicted());
        assert!(
            membership.is_evicted(),
            "a member whose tasks wait for each other was not evicted"
        );
    });
}
