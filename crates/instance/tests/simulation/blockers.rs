//! A session is ended only for time that it has spent itself.

use conclave_simulator::{World, simulate};
use futures::future::{join, join_all};

use crate::drains::{ask, code, connect, increment, start};
use crate::run::{MILLISECOND, SECOND};

/// The holder needs a page of an instance that cannot write its log, and that the others still hear.
async fn hold_a_row_behind_a_failure(world: World, is_long: bool) {
    world.configure(|settings| settings.buggify = false);
    let cluster = start(&world, 3).await;
    let (mut holder, mut victim) =
        (connect(&cluster, 1).await.unwrap(), connect(&cluster, 3).await.unwrap());
    let create = "CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other VALUES (1, 0)";
    assert_eq!(ask(&mut victim, create).await.error, None);
    let mut waiters = Vec::new();
    for _ in 0..40 {
        waiters.push(connect(&cluster, 1).await.unwrap());
    }
    let limits = "SET lock_blocking_grace = '50ms'; SET lock_blocking_budget = '1s'";
    assert_eq!(ask(&mut holder, limits).await.error, None);
    assert_eq!(ask(&mut holder, &format!("BEGIN; {}", increment(1))).await.error, None);

    for disk in cluster.disks() {
        let delay = 2 * SECOND..3 * SECOND;
        match world.seed() % 2 {
            0 => world.cut(&cluster.node(3), &disk),
            _ => world.delay_path(
                &cluster.node(3),
                &disk,
                conclave_simulator::NetworkPath::DiskData,
                delay,
            ),
        }
    }
    let _stuck = world.runtime().spawn_owned(async move {
        victim.query(&["UPDATE other SET n = 1".to_owned().into()]).await.ok()
    });
    world.sleep(20 * MILLISECOND).await;
    let hold = async {
        let short = "SELECT n FROM other WHERE id = 1";
        let long = format!("SELECT count(*) FROM generate_series(1, 200000); {short}");
        for text in [if is_long { &long } else { short }, "COMMIT", "SELECT 1"] {
            let reply = holder.query(&[text.to_owned().into()]).await;
            assert!(reply.is_ok_and(|it| code(&it) != Some("25P03")), "it was ended at {text}");
        }
    };
    join(hold, join_all(waiters.iter_mut().map(async |it| ask(it, &increment(1)).await))).await;
}

#[test]
fn a_holder_is_not_ended_for_the_time_that_another_instances_failure_takes() {
    for is_long in [false, true] {
        simulate(0..8, move |world| hold_a_row_behind_a_failure(world, is_long));
    }
}
