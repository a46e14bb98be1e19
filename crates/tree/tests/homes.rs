//! Instances that each write keys of their own, over links as slow as those of separate machines.

#[expect(dead_code, reason = "other tests use the rest")]
mod common;

use std::time::Duration;

use conclave_pages::testing::{Cluster, Life, Setup};
use conclave_simulator::{World, simulate};
use conclave_tree::{Forest, Settings, TreeId};

const MILLISECOND: Duration = Duration::from_millis(1);

async fn start(world: &World, nodes: u16) -> Cluster<Forest> {
    world.configure(|settings| (settings.buggify, settings.hiccup_chance) = (false, 0.0));
    let mut setup = Setup::small(20_000);
    setup.pages.redo.capacity_bytes = 64 << 20;
    let cluster = common::start(world, nodes, setup, Settings::default()).await;
    cluster.whole().await;
    world.configure(|settings| settings.link.delay = MILLISECOND..MILLISECOND * 3 / 2);
    cluster
}

/// About four rows fill a leaf.
fn keep_appending(life: Life<Forest>, prefix: u8, pause: Duration) {
    life.runtime.clone().spawn(async move {
        for number in 0_u32.. {
            let key = [&[prefix][..], &number.to_be_bytes()].concat();
            life.layers.write(TreeId::ROOT, &[(&key[..], Some(&[0; 900][..]))]).await.unwrap();
            life.runtime.sleep(pause).await;
        }
    });
}

#[test]
fn a_claim_catches_up_with_a_leaf_that_another_instance_keeps_splitting() {
    simulate(0..3, |world| async move {
        let cluster = start(&world, 3).await;
        keep_appending(cluster.next_life(1).await, 1, 4 * MILLISECOND);
        world.sleep(Duration::from_secs(1)).await;
        let (life, waves) = (cluster.next_life(2).await, world.probe_count("tree: a second wave"));
        for _ in 0..40 {
            let (forest, last) = (life.layers.clone(), vec![(vec![2], Some(vec![0]))]);
            let write = async move { common::write(&forest, TreeId::ROOT, &last).await };
            life.run(write).await.unwrap().unwrap();
            world.sleep(50 * MILLISECOND).await;
        }
        let waves = world.probe_count("tree: a second wave") - waves;
        assert!(waves < 30, "40 writes took {waves} further waves");
    });
}
