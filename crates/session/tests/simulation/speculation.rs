//! Calls on a hot row read each other's writes, some of which are never committed.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use futures::future::join_all;

use crate::connect;
use crate::remote_sessions::hot_table;

const ADD: &str = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n";
const ADD_OR_DRAW: &str = "UPDATE t SET n = CASE WHEN n < 1000000 THEN n + 1 ELSE nextval('alarms') END WHERE id = 1 RETURNING n";
/// No committed `n` comes near a million.
const OVERDO: &str = "UPDATE t SET n = n + 1000000 WHERE id = 1; UPDATE t SET n = -1 WHERE id = 2";
const CLIENTS: u16 = 18;
const CALLS: usize = 30;

async fn refused_writers_come_between_calls(world: World) {
    let (cluster, mut a, _) = hot_table(&world).await;
    a.run("CREATE SEQUENCE alarms").await;
    world.force_buggify("sql: a call dawdles after a step", 0.8);
    world.force_buggify("sql: a call speculates while it waits", 0.9);
    let clients = (0..CLIENTS).map(async |number| {
        let (mut client, mut counts) = (connect(&cluster, 1 + number % 3).await, Vec::new());
        for _ in 0..CALLS {
            world.sleep(Duration::from_micros(world.random_in(0..500))).await;
            let text = match number / 3 {
                0 => ADD,
                1 | 2 => ADD_OR_DRAW,
                3 | 4 => OVERDO,
                _ => "SELECT n FROM t WHERE id = 1 FOR UPDATE",
            };
            let answer = client.call(text).await;
            if text == OVERDO {
                assert_eq!(answer, Err("23514".into()));
                continue;
            }
            let answer = answer.expect("a dirty read has failed a call");
            let seen: usize = answer[0].parse().unwrap();
            assert!(seen < 1_000_000, "a dirty read was answered");
            counts.extend([ADD, ADD_OR_DRAW].contains(&text).then_some(seen));
        }
        counts
    });
    let mut counts = join_all(clients).await.concat();
    counts.sort_unstable();
    assert_eq!(counts, Vec::from_iter(1..=9 * CALLS), "an update was lost");
    assert_eq!(a.run("SELECT is_called FROM alarms").await, "f", "a dirty read led to a draw");
}

#[test]
fn nothing_shows_of_a_write_that_is_refused() {
    simulate(0..6, refused_writers_come_between_calls).assert_reached(&[
        "transaction: read a write that was not committed",
        "transaction: an effect would have rested on an uncommitted write",
    ]);
}

#[test]
fn careless_speculation_is_caught() {
    for (bug, messages) in [
        (Bug("EffectsRestOnGuesses"), &["led to a draw"][..]),
        (Bug("SpeculativeReadIsTrusted"), &["a dirty read", "an update was lost"]),
        (Bug("UsedColumnsAreIgnored"), &["a dirty read", "an update was lost"]),
    ] {
        catch_bug_by(bug, messages, 0..6, refused_writers_come_between_calls);
    }
}
