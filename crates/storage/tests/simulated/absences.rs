//! A block of a register is believed on a disk that returns only if that has missed no write of it.

use conclave_cluster::DiskState;
use conclave_runtime::Bug;
use conclave_simulator::simulate;

use crate::mirrors::until_state;
use crate::registers::{Scene, edition};
use crate::rot::while_away;
use crate::*;

const MISSED: &str = "storage: a disk missed a block of a register";

/// With three votes, the disk that returns is needed for a second opinion as soon as another rots.
async fn prepare(world: &World, size: u64) -> Scene {
    world.configure(|settings| settings.buggify = false);
    let settings = Settings { extent_size: 128 << 10, ..testing::settings() };
    Scene::on(Cluster::start(world, Shape::new(2, 3), settings).await, size).await
}

async fn restart_nodes(cluster: &Cluster) {
    cluster.nodes().iter().for_each(|node| drop(node.restart()));
    cluster.members(1..=2).await;
}

#[test]
fn that_is_known_although_no_member_remembers_its_writes() {
    simulate(0..4, |world| async move {
        let (scene, is_stale) = (prepare(&world, BLOCK).await, world.seed() % 2 == 1);
        while_away(&scene.cluster, 3, async {
            if is_stale {
                scene.write(2).await;
                scene.go_back(1);
            }
            scene.rot(2);
            restart_nodes(&scene.cluster).await;
        })
        .await;
        assert_eq!(scene.read().await, (!is_stale).then_some(1));
    });
}

#[test]
fn it_is_not_believed_if_the_disk_has_gone_back() {
    simulate(0..2, |world| async move {
        let scene = prepare(&world, BLOCK).await;
        let old = scene.cluster.drive(3).snapshot();
        scene.write(2).await;
        scene.cluster.group(1).await.raise_stamp().await.unwrap();
        while_away(&scene.cluster, 3, async {
            scene.cluster.drive(3).restore(old);
            scene.go_back(1);
            scene.rot(2);
        })
        .await;
        assert_eq!(scene.read().await, None);
    });
}

/// The resync's copy of version 2 lands after version 3, and its disk leaves before that is put right.
#[test]
fn a_block_that_a_resync_has_put_back_is_not_believed() {
    simulate(0..2, |world| async move {
        world.plant(Bug("SlowDevice"));
        let scene = prepare(&world, BLOCK).await;
        let cluster = &scene.cluster;
        scene.write(2).await;
        let second = scene.held(1);
        cluster.disk(3).kill();
        until_state(cluster, 3, DiskState::Offline, PATIENCE).await;
        // As if its writer had died before the write was listed.
        scene.go_back(3);
        restart_nodes(cluster).await;
        cluster.disk(3).restart();
        while world.probe_count(MISSED) == 0 {
            world.sleep(Duration::from_millis(1)).await;
        }
        scene.write(3).await;
        assert!(scene.held(3) == scene.held(1));
        while scene.held(3) != second {
            world.sleep(Duration::from_millis(1)).await;
        }
        while_away(cluster, 3, async {
            scene.put(1, &second);
            scene.rot(2);
        })
        .await;
        assert_eq!(scene.read().await, None, "an old block is believed");
    });
}

#[test]
fn a_list_that_overflows_counts_for_every_block() {
    simulate(0..1, |world| async move {
        const STRIDE: u64 = 64;
        const WRITES: u64 = 600;
        let scene = prepare(&world, WRITES * STRIDE * BLOCK).await;
        let (file, first) = (scene.cluster.file(1, "file").await, edition(1));
        let work = async {
            for some in Vec::from_iter((1..WRITES).map(|it| (it * STRIDE, &first))).chunks(64) {
                file.write_editions(some, Priority::Read).await.unwrap();
            }
            restart_nodes(&scene.cluster).await;
            scene.rot(2);
        };
        while_away(&scene.cluster, 3, work).await;
        assert_eq!(scene.read().await, None);
        assert!(scene.cluster.group(1).await.check(false).await.is_ok());
    });
}

#[test]
fn nothing_is_given_up_while_a_vote_disk_merely_fails_to_read() {
    simulate(0..2, |world| async move {
        let scene = prepare(&world, BLOCK).await;
        let (cluster, file) = (&scene.cluster, scene.cluster.file(1, "file").await);
        cluster.disk(3).kill();
        scene.write(2).await;
        cluster.drive(2).fail(conclave_simulator::DeviceFailure::Reads);
        assert_eq!(file.read_editions(0..1, Priority::Read).await, Err(Error::Unreadable));
        cluster.disk(3).restart();
        world.sleep(Duration::from_secs(5)).await;
        cluster.drive(2).repair();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        scene.rot(1);
        assert_eq!(scene.read().await, Some(2));
    });
}
