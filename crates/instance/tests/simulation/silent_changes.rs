//! Payments beside an instance that falls silent at any point of a change of the catalog.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use futures::future::{join_all, select};

use crate::drains::{ask, code, connect, increment, start_with};
use crate::run::{MILLISECOND, SECOND};

const CHANGES: [&[&str]; 5] = [
    &["CREATE TEMP TABLE scratch (id int)", "DROP TABLE scratch"],
    &[
        "BEGIN; CREATE TEMP TABLE scratch AS TABLE other; SELECT count(*) FROM scratch; COMMIT",
        "DROP TABLE scratch",
    ],
    &[
        "ALTER TABLE other ADD CONSTRAINT sane CHECK (n >= 0)",
        "ALTER TABLE other DROP CONSTRAINT sane",
    ],
    &["BEGIN; LOCK other", "UPDATE other SET n = n + 1", "COMMIT"],
    &["TRUNCATE other"],
];

async fn pay_beside_a_silent_change(world: World) {
    world.configure(|settings| settings.buggify = false);
    // No checkpoint ends while a member is silent, so the log must last until its eviction.
    let cluster = start_with(&world, 3, |it| it.pages.redo.capacity_bytes = 16 << 20).await;
    world.sleep(2 * SECOND).await;
    let hub = cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0;
    let (origin, silent) = (hub % 3 + 1, (hub + 1) % 3 + 1);
    let mut changer = connect(&cluster, silent).await.unwrap();
    let create =
        "CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other VALUES (1, 0), (2, 0)";
    assert_eq!(code(&ask(&mut changer, create).await), None);
    let (is_silent, longest) = (Cell::new(false), Cell::new(Duration::ZERO));
    let pay = async |instance| {
        let mut payer = connect(&cluster, instance).await.unwrap();
        loop {
            let sent = world.elapsed();
            assert_eq!(code(&ask(&mut payer, &increment(1)).await), None);
            if is_silent.get() {
                longest.set(longest.get().max(world.elapsed() - sent));
            }
            world.sleep(MILLISECOND).await;
        }
    };
    let change = async {
        world.sleep(2 * SECOND).await;
        for text in CHANGES[world.seed() as usize % CHANGES.len()].iter().cycle() {
            if is_silent.get() || code(&ask(&mut changer, text).await).is_some() {
                assert!(is_silent.get(), "{text} has failed");
                std::future::pending::<()>().await;
            }
        }
    };
    let fall_silent = async {
        world.sleep(2 * SECOND + world.random_duration(100 * MILLISECOND..300 * MILLISECOND)).await;
        cluster.node(silent).pause();
        is_silent.set(true);
        world.sleep(5 * SECOND).await;
    };
    let all = futures::future::join(change, join_all([hub, origin, hub, origin, origin].map(&pay)));
    select(pin!(fall_silent), pin!(all)).await;
    assert!(longest.get() > Duration::ZERO);
    assert!(longest.get() < SECOND / 4, "a payment has waited for {:?}", longest.get());
}

/// P29 and P1081.
#[test]
fn no_payment_waits_for_an_instance_that_falls_silent_in_a_change_of_the_catalog() {
    simulate(0..20, pay_beside_a_silent_change)
        .assert_reached(&["routing: a change of the catalog was left to the hub"]);
    let bug = Bug("OriginKeepsCatalog");
    catch_bug_by(bug, &["a payment has waited"], 0..20, pay_beside_a_silent_change);
}
