//! Where a sequence stands after it has been set, has moved, or has lost its master.

use conclave_runtime::Bug;
use conclave_sequences::{Definition, Error, Place, Sequences};
use conclave_simulator::{Probe, World, catch_bug_by, simulate};
use conclave_transaction::testing::Cluster;
use futures::future::join_all;

use crate::{MILLISECOND, Node, SECOND, start};

async fn all_of(cluster: &Cluster<Node>) -> [Sequences; 3] {
    cluster.whole().await;
    [1, 2, 3].map(|node| cluster.life(node).unwrap().layers.sequences)
}

async fn next(sequences: &Sequences, definition: &Definition) -> i64 {
    sequences.draw(definition, 1, None).await.unwrap().take_one().unwrap()
}

#[test]
fn only_the_death_of_a_busy_master_leaves_a_gap() {
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (cluster, definition) = start(&world).await;
        let ([a, b, c], mut due) = (all_of(&cluster).await, 1..);
        for sequences in [&a, &b, &c] {
            let until = world.elapsed() + SECOND;
            while world.elapsed() < until {
                assert_eq!(Some(next(sequences, &definition).await), due.next());
                world.sleep(MILLISECOND).await;
            }
            assert!(sequences.is_mastered_here(definition.tree));
        }
        world.sleep(SECOND).await;
        cluster.node(3).kill();
        assert_eq!(Some(next(&a, &definition).await), due.next());

        world.sleep(70 * SECOND).await;
        assert!(![&a, &b].iter().any(|it| it.is_mastered_here(definition.tree)));
        for _ in 0..100 {
            assert_eq!(Some(next(&b, &definition).await), due.next());
        }
        b.store_exact_places().await;
        cluster.node(2).kill();
        assert_eq!(Some(next(&a, &definition).await), due.next());
    });
}

async fn draw_at_home_after_another(world: World) {
    world.configure(|settings| settings.buggify = false);
    let (cluster, definition) = start(&world).await;
    let all = all_of(&cluster).await;
    let home = usize::from(cluster.life(1).unwrap().layers.database.hub_to_be().node.0) - 1;
    let (home, other) = (&all[home], &all[(home + 1) % all.len()]);
    assert_eq!(next(other, &definition).await, 1);
    let mut values = join_all((0..60).map(|_| next(home, &definition))).await;
    // The master may first have to raise its ceiling. Its next review is much later.
    world.sleep(50 * MILLISECOND).await;
    assert!(world.probe_count("sequences: followed the traffic") > 0, "its home must still ask");
    world.until(SECOND, || home.is_mastered_here(definition.tree)).await;
    values.sort_unstable();
    values.push(next(home, &definition).await);
    assert_eq!(values, Vec::from_iter(2..=62));
}

#[test]
fn a_sequence_goes_to_its_busy_home_at_once_and_without_a_gap() {
    simulate(0..4, draw_at_home_after_another);
    catch_bug_by(
        Bug("SequenceAwaitsReview"),
        &["must still ask"],
        0..4,
        draw_at_home_after_another,
    );
}

#[test]
fn a_sequence_ends_or_cycles_at_its_limit() {
    simulate(0..2, |world| async move {
        let (cluster, definition) = start(&world).await;
        let definition = Definition { first: 9, increment: -4, maximum: 9, ..definition };
        let all = all_of(&cluster).await;
        for cycle in [false, true] {
            for (sequences, due) in all.iter().zip([9, 5, 1]) {
                assert_eq!(next(sequences, &Definition { cycle, ..definition }).await, due);
            }
            assert_eq!(all[0].draw(&definition, 1, None).await.unwrap_err(), Error::Exhausted);
        }
    });
}

/// As in earlier releases, each instance keeps a block until it learns of a new term.
async fn set_beside_caches(world: World) {
    let (cluster, definition) = start(&world).await;
    let (definition, all) = (Definition { cache: 50, ..definition }, all_of(&cluster).await);
    let mut caches = Vec::new();
    for sequences in &all {
        let block = sequences.draw(&definition, 50, None).await.unwrap();
        caches.push((block, sequences.term(definition.tree)));
    }
    assert_eq!(all[1].set(&definition, Place::after(1000), None, None).await, Ok(true));
    for (sequences, (block, term)) in all.iter().zip(caches).rev() {
        let is_kept = term == sequences.term(definition.tree);
        let value = if is_kept { block.last } else { next(sequences, &definition).await };
        assert!(value > 1000, "a cache has outlived it");
    }
}

#[test]
fn a_setting_empties_all_caches() {
    simulate(0..4, set_beside_caches);
    catch_bug_by(Bug("CachesOutliveSetval"), &["has outlived it"], 0..4, set_beside_caches);
}

/// The master dies between its commit and its answer, and another member draws before the setter asks again.
async fn set_at_a_dying_master(world: World) {
    world.configure(|settings| settings.buggify = false);
    let (cluster, definition) = start(&world).await;
    let [a, b, c] = all_of(&cluster).await;
    next(&a, &definition).await;
    let master = cluster.node(1);
    world.observe(move |_, &Probe(name)| {
        if name == "sequences: committed a setting" {
            master.cut_power();
        }
    });
    let draw = async {
        world.until(SECOND, || !cluster.node(1).is_alive()).await;
        next(&c, &definition).await
    };
    let (is_set, drawn) =
        tokio::join!(biased; b.set(&definition, Place::after(500), None, None), draw);
    assert_eq!((is_set, drawn), (Ok(true), 501));
    assert_eq!(next(&b, &definition).await, 502, "it was set twice");
}

#[test]
fn a_setting_is_made_once_although_its_master_dies() {
    simulate(0..4, set_at_a_dying_master)
        .assert_reached(&["sequences: a setting had been made in an earlier term"]);
    catch_bug_by(Bug("SetvalRepeatsInANewTerm"), &["set twice"], 0..4, set_at_a_dying_master);
}

#[test]
fn a_pause_keeps_others_out_for_its_time_only_and_no_value_rests_on_it() {
    simulate(0..2, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (cluster, definition) = start(&world).await;
        let [a, b, _] = all_of(&cluster).await;
        for (delay, expected) in [(SECOND / 2, (Ok(true), 101)), (2 * SECOND, (Ok(false), 103))] {
            let pause = a.pause(&definition, SECOND);
            let first = a.draw(&definition, 1, Some(&pause)).await.unwrap().last;
            let reserve = async {
                world.sleep(delay).await;
                let unused = Some(i128::from(first) + 1);
                a.set(&definition, Place::after(first + 99), unused, Some(&pause)).await
            };
            assert_eq!(tokio::join!(biased; reserve, next(&b, &definition)), expected);
        }
    });
}
