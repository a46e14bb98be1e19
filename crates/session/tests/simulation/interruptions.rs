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
            (format!("SET search_path = {}", repeated("a", 1000)), "54000"),
            ("SELECT has_table_privilege('pg_class', repeat(',', 99999))".to_owned(), "22023"),
            ("SELECT to_char(now(), repeat('-', 1000000))".to_owned(), "54000"),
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

/// How often it is polled.
async fn turns_of(running: impl Future) -> usize {
    let (mut running, mut turns) = (pin!(running), 0);
    poll_fn(|context| {
        turns += 1;
        running.as_mut().poll(context)
    })
    .await;
    turns
}

#[test]
fn wide_numbers_are_counted_wherever_they_hide() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut client = connect(&cluster, 1).await;
        let numbers = repeated("9e131071", 8);
        let powers = repeated("0.5 ^ (100000 + g)", 200);
        for value in [
            format!("cardinality(string_to_array('{numbers},' || g, ',')::numeric[])"),
            format!("jsonb_array_length(('[{numbers},' || g || ']')::jsonb)"),
            format!("greatest({powers})"),
        ] {
            let statement = format!("SELECT {value} FROM generate_series(1, 1) g");
            assert_eq!(client.refusal(&statement).await, "54000", "{statement:.40}");
        }
        let honest = "SELECT round(1.05 ^ 360), cardinality('{9e131071,1e-16383}'::numeric[])";
        assert_eq!(client.run(honest).await, "42476396|2");
    });
}

/// Nothing else counts a conversion that fails, or one into a variable.
#[test]
fn a_loop_of_conversions_gives_its_thread_up() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut client = connect(&cluster, 1).await;
        client.run("CREATE USER guest").await;
        for (body, count) in [
            ("BEGIN PERFORM t::numeric(5); EXCEPTION WHEN others THEN END", 1000),
            ("SELECT t INTO n", 1000),
            ("ALTER ROLE guest PASSWORD 'x'", 300),
        ] {
            let statement = format!(
                "DO $$ DECLARE t text := '1e30000'; n numeric;
                 BEGIN FOR i IN 1..{count} LOOP {body}; END LOOP; END $$"
            );
            let turns = turns_of(client.run(&statement)).await;
            assert!(turns > 25, "{turns} turns for {body}");
        }
    });
}

/// To compare a short value with a long one can take as long as to read that.
#[test]
fn a_loop_of_comparisons_gives_its_thread_up() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut client = connect(&cluster, 1).await;
        let long = "('[' || repeat('1,', 20000) || '1]')::jsonb";
        let statement = format!(
            "SELECT cardinality(max(ARRAY[CASE g WHEN 1 THEN {long} ELSE '1' END]))
             FROM generate_series(1, 100) g"
        );
        assert!(turns_of(client.run(&statement)).await > 50);
    });
}

/// The binder leaves to the executor what it has no fuel for.
#[test]
fn constants_that_take_long_are_not_computed_while_planning() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut client = connect(&cluster, 1).await;
        let matches = repeated(&format!("'{}' ~ 'a{{200}}b'", "a".repeat(250)), 600);
        let statement = format!("SELECT true IN ({matches}), '7'::int + 1, ARRAY['x'] = '{{x}}'");
        assert_eq!(client.run(&statement).await, "f|8|t");
    });
}
