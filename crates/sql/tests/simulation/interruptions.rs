//! No statement keeps its thread for long: it pauses, and so can be cancelled, or it is refused.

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

#[test]
fn one_long_expression_notices_a_cancellation() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut client = connect(&cluster, 1).await;
        let elements = "(SELECT array_agg(n) FROM generate_series(1, 300) n)";
        for expression in [
            format!("ARRAY[{}]", repeated("random()", 500)),
            format!(
                "(SELECT count(*) FROM generate_series(1, 100) g WHERE -g < ALL (SELECT unnest({elements})))"
            ),
        ] {
            // The cancellation comes from within, so it is there before the expression begins.
            let statement = format!(
                "SELECT CASE WHEN pg_cancel_backend(pg_backend_pid()) THEN {expression} END"
            );
            assert_eq!(client.refusal(&statement).await, "57014", "{expression:.40}");
        }
    });
}
