//! No statement keeps its thread for long: it pauses, and so can be cancelled, or it is refused.

use std::future::poll_fn;
use std::pin::pin;

use conclave_simulator::simulate;

use crate::{connect, start};

fn repeated(item: &str, count: usize) -> String {
    vec![item; count].join(",")
}

#[test]
fn what_cannot_pause_is_bounded() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut client = connect(&cluster, 1).await;
        let terms = Vec::from_iter((0..2000).map(|n| format!("g + {n}"))).join(",");
        let sums = Vec::from_iter((0..2000).map(|n| format!("sum(g + {n})"))).join(",");
        let divisions = repeated("9e80000 / (7e40000 + g)", 200);
        for (statement, state) in [
            (format!("SELECT 1 IN ({})", repeated("1e40000", 1000)), "54001"),
            (format!("SELECT FROM generate_series(1, 1) g ORDER BY {terms}"), "54011"),
            (format!("SELECT ARRAY[{sums}] FROM generate_series(1, 1) g"), "54011"),
            (format!("SELECT greatest({divisions}) > 0 FROM generate_series(1, 1) g"), "54000"),
            (
                "SELECT cardinality(array_remove(a, j))
                 FROM (SELECT array_agg('1'::jsonb) a FROM generate_series(1, 10000)) many,
                      (SELECT ('[' || repeat('1,', 10000) || '1]')::jsonb j) large"
                    .to_owned(),
                "54000",
            ),
        ] {
            assert_eq!(client.refusal(&statement).await, state, "{statement:.40}");
        }
    });
}

/// A statement looks for a cancellation whenever it gives its thread up.
#[test]
fn one_long_expression_gives_its_thread_up() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut client = connect(&cluster, 1).await;
        let mut turns = async |statement: String| {
            let (mut running, mut count) = (pin!(client.run(&statement)), 0);
            poll_fn(|context| {
                count += 1;
                running.as_mut().poll(context)
            })
            .await;
            count
        };
        let calls = |count| format!("SELECT cardinality(ARRAY[{}])", repeated("random()", count));
        let all = |count| {
            format!(
                "SELECT count(*) FROM generate_series(1, {count}) g
                 WHERE -g < ALL (SELECT generate_series(1, 1000))"
            )
        };
        assert!(turns(calls(100)).await < 50 && turns(all(1)).await < 50);
        assert!(turns(calls(500)).await > 100 && turns(all(500)).await > 100);
    });
}
