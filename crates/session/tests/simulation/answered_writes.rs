//! A statement that has been answered commits what it has worked out, or nothing.

use conclave_simulator::simulate;

use crate::bulk_transactions::start;
use crate::connect;

const SETUP: &str = "DROP TABLE IF EXISTS rate, booked, refused, account, heap, upload, new;
    CREATE TABLE rate AS SELECT 1 AS n, 0 AS unread; CREATE TABLE heap AS SELECT generate_series(1, 2) id, 0 AS n;
    CREATE TABLE booked (id int PRIMARY KEY, n int); INSERT INTO booked VALUES (1, 0), (2, 0);
    CREATE TABLE refused (LIKE booked); CREATE TABLE upload (id serial PRIMARY KEY, n int);
    CREATE TABLE account (id int PRIMARY KEY, n int); INSERT INTO account VALUES (1, 0)";
const COPY_RATE: &str = "INSERT INTO booked SELECT 3, n FROM rate";
const UPLOAD: &str = "INSERT INTO upload (n) SELECT 1 FROM generate_series(1, 1000)";

fn either(first: &str, second: &str) -> String {
    format!("DO $$ BEGIN IF (SELECT n FROM rate) = 1 THEN {first}; ELSE {second}; END IF; END $$")
}

/// Each transaction is run again at its commit. That must succeed exactly if the rate is still the same.
fn assert_bound_to_the_rate(transactions: fn() -> Vec<Vec<String>>) {
    simulate(0..2, move |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        for statements in transactions() {
            for (column, error) in [("unread", None), ("n", Some("40001"))] {
                a.run(SETUP).await;
                a.run("BEGIN").await;
                for statement in &statements {
                    let outcome = a.query(statement).await;
                    assert_eq!(outcome.is_err(), statement.contains("pg_sleep"), "{statement}");
                }
                b.run(&format!("UPDATE rate SET {column} = 2")).await;
                assert_eq!(a.query("COMMIT").await.err().as_deref(), error, "{statements:?}");
                std::mem::swap(&mut a, &mut b);
            }
        }
    })
    .assert_reached(&["sql: replayed an interactive transaction"]);
}

#[test]
fn the_same_values_are_not_taken_for_the_same_change() {
    assert_bound_to_the_rate(|| {
        let branches = [
            ("INSERT INTO booked VALUES (3, 10)", "INSERT INTO refused VALUES (3, 10)"),
            ("UPDATE booked SET n = 0 WHERE id = 1", "DELETE FROM booked WHERE id = 1"),
            ("UPDATE booked SET id = 3 WHERE id = 1", "UPDATE booked SET id = 3 WHERE id = 2"),
            ("UPDATE heap SET id = 3 WHERE id = 1", "UPDATE heap SET id = 3 WHERE id = 2"),
            ("INSERT INTO heap VALUES (1, 0)", "DELETE FROM heap WHERE id = 1"),
            ("TRUNCATE refused", "TRUNCATE booked"),
            ("NULL", "DROP TABLE booked"),
            (
                "PERFORM set_config('app.rate', '1', false)",
                "PERFORM set_config('app.rate', '2', false)",
            ),
            ("SET LOCAL app.rate = 1", "RESET app.rate"),
            ("NOTIFY payments, 'booked'", "NOTIFY payments, 'refused'"),
        ];
        branches
            .map(|(first, second)| vec!["DELETE FROM account".to_owned(), either(first, second)])
            .into()
    });
}

#[test]
fn no_other_statement_switches_the_check_off() {
    assert_bound_to_the_rate(|| {
        let others: [&[&str]; 6] = [
            &["CREATE TEMP TABLE scratch (n int) ON COMMIT DROP"],
            &["CREATE TABLE new (n int)"],
            &["ALTER TABLE account ALTER n TYPE bigint"],
            &[UPLOAD],
            &["SET LOCAL defer_updates = on", "UPDATE account SET n = n + 1"],
            &["SAVEPOINT s; SET statement_timeout = 50", "SELECT pg_sleep(1)", "ROLLBACK TO s"],
        ];
        let orders =
            |it: &[&'static str]| [[it, &[COPY_RATE]].concat(), [&[COPY_RATE], it].concat()];
        let all = others.into_iter().flat_map(orders);
        all.map(|texts| texts.into_iter().map(str::to_owned).collect()).collect()
    });
}

#[test]
fn rows_in_bulk_and_in_new_tables_count_too() {
    assert_bound_to_the_rate(|| {
        let last = [
            "INSERT INTO upload (n) SELECT n FROM rate, generate_series(1, 1000)",
            "UPDATE upload SET n = (SELECT n + 5 FROM rate)",
            "UPDATE upload SET n = (SELECT n + 5 FROM rate) WHERE id > 1",
            "DELETE FROM upload WHERE id % 2 = (SELECT n - 1 FROM rate)",
            "CREATE TABLE new AS SELECT n FROM rate",
        ];
        last.map(|it| vec![UPLOAD.to_owned(), it.to_owned()]).into()
    });
}

/// Its tag has left with the rows of the query that follows it in the same message.
#[test]
fn a_statement_whose_answer_has_left_early_is_bound_too() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run(SETUP).await;
        let text = format!(
            "BEGIN; {COPY_RATE}; SELECT generate_series(1, 1000); SELECT pg_sleep(2); TABLE account"
        );
        let change = async {
            world.sleep(std::time::Duration::from_secs(1)).await;
            b.run("UPDATE rate SET n = 2").await
        };
        assert_eq!(futures::future::join(a.refusal(&text), change).await.0, "40001");
    });
}

#[test]
fn so_do_the_locks_that_it_has_asked_for() {
    assert_bound_to_the_rate(|| {
        let locks = [
            "SELECT pg_advisory_xact_lock(n) FROM rate",
            "SELECT pg_advisory_lock_shared(n, 0) FROM rate",
            "SAVEPOINT s; SELECT pg_advisory_lock_shared(n, 1) FROM rate; ROLLBACK TO s",
            "DO 'BEGIN PERFORM FROM booked WHERE id = (SELECT n FROM rate) FOR UPDATE; END'",
            "SELECT FROM heap WHERE id = (SELECT n FROM rate) FOR SHARE",
        ];
        locks.map(|it| vec!["DELETE FROM account".to_owned(), it.to_owned()]).into()
    });
}

#[test]
fn so_do_the_order_of_updates_and_what_a_routine_fills_a_column_with() {
    assert_bound_to_the_rate(|| {
        let function = "CREATE OR REPLACE FUNCTION fee() RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT n FROM rate); END'";
        let changes = [
            "UPDATE account SET n = (SELECT n FROM rate); UPDATE account SET n = (SELECT 3 - n FROM rate)",
            "ALTER TABLE account ALTER n TYPE bigint USING n + fee()",
        ];
        changes.map(|it| vec![function.to_owned(), it.to_owned()]).into()
    });
}

#[test]
fn so_does_the_order_of_whatever_can_undo_what_came_before() {
    assert_bound_to_the_rate(|| {
        let replace =
            |n| format!("DELETE FROM booked WHERE id = 1; INSERT INTO booked VALUES (1, {n})");
        let set = |n| format!("PERFORM set_config('app.rate', '{n}', false)");
        let pairs = [
            [replace(1), replace(2)],
            [replace(0), "UPDATE booked SET n = 5 WHERE id = 1".to_owned()],
            [set(1), set(2)],
            ["INSERT INTO refused VALUES (1, 1)", "TRUNCATE refused"].map(str::to_owned),
            ["NOTIFY payments, 'booked'", "NOTIFY payments, 'undone'"].map(str::to_owned),
        ];
        let in_either_order =
            |[a, b]: [String; 2]| either(&format!("{a}; {b}"), &format!("{b}; {a}"));
        pairs.map(|it| vec!["DELETE FROM account".to_owned(), in_either_order(it)]).into()
    });
}

#[test]
fn only_the_values_of_deferred_rows_may_be_worked_out_again() {
    assert_bound_to_the_rate(|| {
        let defer =
            "SET LOCAL defer_updates = on; SET LOCAL defer_inserts = on; DELETE FROM account";
        let add = |id| format!("UPDATE booked SET n = n + 1 WHERE id = {id}");
        let undone = "SAVEPOINT s; UPDATE rate SET unread = 1; ROLLBACK TO s";
        let cases = [
            vec![either(&add(1), &add(2))],
            vec![either(&add(1), "NULL")],
            vec![add(1), either("INSERT INTO refused TABLE booked", "NULL")],
            vec![undone.to_owned(), COPY_RATE.to_owned()],
        ];
        cases.map(|it| [vec![defer.to_owned()], it].concat()).into()
    });
}

#[test]
fn rows_that_pass_through_one_key_do_not_trade_places() {
    assert_bound_to_the_rate(|| {
        let renumber = |from, to| {
            format!(
                "UPDATE booked SET id = 9 WHERE id = {from}; UPDATE booked SET id = {to} WHERE id = 9"
            )
        };
        let both = |first, second| format!("{}; {}", renumber(first, 3), renumber(second, 4));
        vec![vec!["UPDATE booked SET n = id".to_owned(), either(&both(1, 2), &both(2, 1))]]
    });
}

#[test]
fn a_deferred_change_keeps_its_row_and_its_key() {
    assert_bound_to_the_rate(|| {
        let changes = [
            "UPDATE booked SET id = 10 + (SELECT n FROM rate) WHERE id = 1",
            "UPDATE booked SET id = 10 * (SELECT n FROM rate) - 9 WHERE id = 1",
            "UPDATE heap SET n = 5 WHERE id = (SELECT n FROM rate)",
            "DELETE FROM heap WHERE id = (SELECT n FROM rate)",
            "INSERT INTO heap VALUES (3, 0), (4, 0); UPDATE heap SET n = 5 WHERE id = 2 + (SELECT n FROM rate)",
        ];
        changes.map(|it| vec!["SET LOCAL defer_updates = on".to_owned(), it.to_owned()]).into()
    });
}

#[test]
fn a_deferred_update_of_a_row_without_a_key_is_worked_out_again() {
    simulate(0..2, async |world| {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run(SETUP).await;
        a.run("BEGIN; SET LOCAL defer_updates = on; UPDATE heap SET n = n + 1 WHERE id = 1").await;
        b.run("UPDATE heap SET n = n + 10 WHERE id = 1").await;
        assert_eq!(a.run("COMMIT; SELECT n FROM heap WHERE id = 1").await, "11");
    });
}
