//! Instances that each write keys of their own, over links as slow as those of separate machines.

#[expect(dead_code, reason = "other tests use the rest")]
mod common;

use std::time::Duration;

use conclave_pages::testing::{Cluster, Life, Setup};
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use conclave_tree::{Forest, Settings, TreeId};

const MILLISECOND: Duration = Duration::from_millis(1);

async fn start(world: &World, nodes: u16, settings: Settings) -> Cluster<Forest> {
    world.configure(|settings| (settings.buggify, settings.hiccup_chance) = (false, 0.0));
    let mut setup = Setup::small(20_000);
    setup.pages.redo.capacity_bytes = 64 << 20;
    let cluster = common::start(world, nodes, setup, settings).await;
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
        let cluster = start(&world, 3, Settings::default()).await;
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

/// Fills about a hundred leaves with new keys and empties them again, as payments and flushes do.
fn keep_filling_and_emptying(life: Life<Forest>, prefix: u8) {
    life.layers.set_bystander(true);
    life.runtime.clone().spawn(async move {
        for round in 0_u32.. {
            for value in [Some(&[0; 900][..]), None] {
                for number in 0_u32..50 {
                    let key = |it: u8| {
                        [&[prefix][..], &round.to_be_bytes(), &number.to_be_bytes(), &[it]].concat()
                    };
                    let keys = Vec::from_iter((0..8).map(key));
                    let rows = Vec::from_iter(keys.iter().map(|key| (&key[..], value)));
                    _ = life.layers.write(TreeId::ROOT, &rows).await;
                    life.runtime.sleep(2 * MILLISECOND).await;
                }
            }
        }
    });
}

async fn fill_and_empty_on_all(world: World) {
    let settings = Settings { spare_pages: 32, batch_pages: 16, ..Settings::default() };
    let cluster = start(&world, 4, settings).await;
    for node in 1..=4 {
        keep_filling_and_emptying(cluster.next_life(node).await, node as u8);
    }
    let counts = || {
        ["tree: two nodes were merged", "tree: freed pages were taken for reuse"]
            .map(|probe| world.probe_count(probe))
    };
    world.sleep(Duration::from_secs(6)).await;
    let before = counts();
    world.sleep(Duration::from_secs(3)).await;
    let [merges, visits] = std::array::from_fn(|at| counts()[at] - before[at]);
    assert!(
        merges > 1000 && visits * 16 < merges / 4,
        "{merges} freed pages took {visits} visits of the space page"
    );
    cluster.nodes().iter().for_each(|node| node.kill());
    (1..=4).for_each(|node| cluster.start_node(node));
    cluster.whole().await;
    let life = cluster.next_life(1).await;
    let forest = life.layers.clone();
    life.run(async move { common::assert_sound(&forest).await }).await.unwrap();
}

#[test]
fn busy_instances_reuse_what_they_free_without_the_space_page_and_leak_nothing_when_they_die() {
    simulate(0..2, fill_and_empty_on_all);
    for (bug, symptom) in [
        (Bug("FreedPagesAreAlwaysShared"), "visits of the space page"),
        (Bug("KeptPagesAreNotListed"), "neither used nor free"),
    ] {
        catch_bug_by(bug, &[symptom], 0..1, fill_and_empty_on_all);
    }
}
