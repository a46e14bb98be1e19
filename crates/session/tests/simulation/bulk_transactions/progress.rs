//! Honest bulk transaction commits: alone, and beside busy rows.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use conclave_session::Settings;
use conclave_simulator::{NetworkPath, World, simulate};
use futures::future::{join_all, select, select_all};

use super::{fill, start, start_with};
use crate::connection::Connection;
use crate::{assert_sound, connect, small_settings};

async fn copy(connection: &mut Connection, table: &str, ids: Range<i32>) {
    connection.supply(ids.map(|id| format!("{id}\tname {id}")), true);
    connection.run(&format!("COPY {table} FROM STDIN")).await;
}

#[test]
fn two_tables_are_reloaded_in_one_transaction() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        a.run("CREATE TABLE a (id int PRIMARY KEY, s text); CREATE TABLE b (LIKE a INCLUDING ALL)")
            .await;
        for ids in [0..1000, 500..1600] {
            a.run("BEGIN").await;
            for table in ["a", "b"] {
                a.run(&format!("DELETE FROM {table}")).await;
                copy(&mut a, table, ids.clone()).await;
            }
            a.run("COMMIT").await;
        }
        a.run("BEGIN; CREATE TABLE c (id int PRIMARY KEY, s text); CREATE INDEX ON c (s)").await;
        copy(&mut a, "c", 0..1000).await;
        a.run("CREATE TABLE d (id int PRIMARY KEY REFERENCES c, s text)").await;
        copy(&mut a, "d", 0..1000).await;
        a.run("COMMIT").await;
        assert_eq!(a.run("SELECT count(*) FROM a JOIN d USING (id)").await, "500");
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn an_error_that_was_caught_is_the_same_in_a_bulk_transaction() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        a.run("CREATE TABLE days (); CREATE TABLE t (id int PRIMARY KEY)").await;
        a.run("CREATE TABLE child (id int REFERENCES t); CREATE TABLE loose (id int)").await;
        a.run(&(fill("t", "g", 1, 100) + &fill("loose", "-g", 1, 3))).await;
        for (statement, state) in [
            (fill("t", "120 - g", 1, 80), "23505"),
            (fill("child", "-g", 1, 3), "23503"),
            ("ALTER TABLE loose ADD FOREIGN KEY (id) REFERENCES t".to_owned(), "23503"),
        ] {
            a.run("BEGIN; SAVEPOINT s").await;
            assert_eq!(a.refusal(&statement).await, state);
            a.run("ROLLBACK TO s; LOCK days; COMMIT").await;
        }
    });
}

#[test]
fn a_copy_whose_load_is_not_kept_can_run_again() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        a.run("CREATE FUNCTION one() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'").await;
        a.run("CREATE TABLE days (); CREATE TABLE plain (id int PRIMARY KEY, s text)").await;
        a.run("CREATE TABLE t (id int PRIMARY KEY, s text, n int DEFAULT one())").await;
        a.run("INSERT INTO plain VALUES (900); BEGIN").await;
        copy(&mut a, "t (id, s)", 0..12_000).await;
        a.run("SAVEPOINT s").await;
        a.supply((0..1000).map(|id| format!("{id}\tname")), true);
        assert_eq!(a.refusal("COPY plain FROM STDIN").await, "23505");
        a.run("ROLLBACK TO s; LOCK days; COMMIT").await;
        assert_eq!(a.run("SELECT sum(n), sum(id) FROM t").await, "12000|71994000");
    });
}

/// Each copy is spilled because of the savepoint, and each but the first has the transaction run again.
#[test]
fn spilled_copies_do_not_use_up_the_memory_for_running_again() {
    simulate(0..1, |world| async move {
        let settings = Settings { replay_bytes: 96 << 10, ..small_settings() };
        let cluster = start_with(&world, settings, conclave_transaction::Settings::small()).await;
        let mut a = connect(&cluster, 1).await;
        let tables = ["a", "b", "c", "d"];
        for table in tables {
            a.run(&format!("CREATE TABLE {table} (id int PRIMARY KEY, s text)")).await;
        }
        a.run("BEGIN; SAVEPOINT s").await;
        for table in tables {
            copy(&mut a, table, 0..4000).await;
        }
        a.run("COMMIT").await;
        assert_eq!(a.run("SELECT count(*) FROM a JOIN d USING (id, s)").await, "4000");
    });
}

#[test]
fn a_transaction_takes_any_number_of_batches() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        a.run("CREATE TABLE t (id int PRIMARY KEY, n int, pad text); CREATE INDEX ON t (n)").await;
        a.run(&fill("t", "-g, 0", 1, 100)).await;
        a.run("BEGIN; LOCK t").await;
        for batch in 0..530 {
            let rows = fill("t", "g, 1, repeat('x', 300)", batch * 5, batch * 5 + 4);
            a.run(&format!("SAVEPOINT s; {rows} RELEASE s")).await;
        }
        a.run("COMMIT").await;
        assert_eq!(a.run("SELECT count(*) FROM t WHERE n = 1").await, "2650");
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn savepoints_that_stay_do_not_limit_the_number_of_batches() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        a.run("CREATE TABLE t (id int PRIMARY KEY, n int, pad text)").await;
        a.run(&("CREATE INDEX ON t (n);".repeat(15) + &fill("t", "-g, 0", 1, 100))).await;
        a.run("BEGIN; LOCK t").await;
        for batch in 0..70 {
            let rows = fill("t", "g, 1, repeat('x', 4000)", batch * 5, batch * 5 + 4);
            assert_eq!(a.query(&format!("SAVEPOINT s; {rows}")).await.err(), None);
        }
    });
}

/// A rollback may go to any point within what has been merged, and merges go on from there.
#[test]
fn ingested_runs_that_were_merged_across_savepoints_come_apart_again() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        a.run("CREATE TABLE t (id int PRIMARY KEY, n int, pad text)").await;
        a.run(&(fill("t", "g, 0, repeat('x', 300)", -99, 0) + "BEGIN; LOCK t")).await;
        let (totals, mut depth) = ("SELECT count(*), sum(n) FROM t", 0);
        for batches in [40, 12, 12] {
            for _ in 0..batches {
                let rows = fill("t", "g, 0, repeat('x', 300)", depth * 5 + 1, depth * 5 + 5);
                let update = "UPDATE t SET n = n + 1 WHERE id BETWEEN -9 AND 0";
                a.run(&format!("SAVEPOINT s{depth}; {rows} {update}")).await;
                depth += 1;
            }
            depth = world.random_in(1..depth as u64) as i32;
            let expected = format!("{}|{}", 100 + 5 * depth, 10 * depth);
            assert_eq!(a.run(&format!("ROLLBACK TO s{depth}; {totals}")).await, expected);
        }
        let before = a.run(totals).await;
        assert_eq!(a.run(&format!("COMMIT; {totals}")).await, before);
        assert_sound(&cluster, 2).await;
    })
    .assert_reached(&["transaction: a draft's patches were merged"]);
}

/// The client was told that the keys were free, however many such answers it has had since.
#[test]
fn a_bulk_transaction_rests_on_the_keys_of_any_number_of_undone_batches() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run("CREATE TABLE days (n int); CREATE TABLE t (id int PRIMARY KEY, pad text)").await;
        a.run(&fill("t", "-g", 1, 100)).await;
        a.run("BEGIN; INSERT INTO days VALUES (1); SAVEPOINT s").await;
        for batch in 0..70 {
            let rows = fill("t", "g, repeat('x', 4000)", batch * 5, batch * 5 + 4);
            a.run(&format!("{rows} ROLLBACK TO s")).await;
        }
        b.run("INSERT INTO t SELECT 2, count(*) FROM days").await;
        assert_eq!(a.refusal("COMMIT").await, "40001");
    });
}

/// A transaction with a savepoint comes back from the hub, so its origin knows which statement has failed.
#[test]
fn duplicates_that_the_hub_has_found_are_blamed_alike_in_a_bulk_transaction() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        a.run("CREATE TABLE days (); CREATE TABLE t (id int PRIMARY KEY, n int)").await;
        a.run(&fill("t", "g, 0", 1, 100)).await;
        for node in [1, 2, 1, 2] {
            let mut own = connect(&cluster, node).await;
            own.run("BEGIN; UPDATE t SET n = 1 WHERE id = 1").await;
            own.run("UPDATE t SET n = 1 WHERE id = 2").await;
            own.run("SAVEPOINT s").await;
            assert_eq!(own.refusal(&fill("t", "120 - g, 0", 1, 60)).await, "23505");
            own.run("ROLLBACK TO s; LOCK days; COMMIT").await;
        }
    })
    .assert_reached(&["sql: the hub judged a batch"]);
}

/// Beside a client that keeps changing the schema, it would otherwise never commit.
#[test]
fn a_bulk_transaction_does_not_run_again_for_a_change_of_other_tables() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run("CREATE TABLE pending (id int PRIMARY KEY, due int)").await;
        a.run("CREATE TABLE settled (number serial, id int, due int)").await;
        a.run(&fill("pending", "g, g % 3", 1, 3000)).await;
        for statement in [
            "WITH batch AS (SELECT * FROM pending ORDER BY due LIMIT 1000),
                copied AS (INSERT INTO settled (id, due) SELECT * FROM batch)
            DELETE FROM pending WHERE id IN (SELECT id FROM batch)",
            "WITH gone AS (DELETE FROM settled RETURNING id, due) INSERT INTO pending TABLE gone",
            "INSERT INTO settled (id, due) SELECT g, 0 FROM generate_series(1, 1000) g",
            "UPDATE pending SET due = 0 WHERE id > 1000",
        ] {
            a.run(&format!("BEGIN; {statement}")).await;
            b.run("DROP TABLE IF EXISTS other; CREATE TABLE other (id serial PRIMARY KEY)").await;
            a.run("COMMIT").await;
            assert_eq!(
                world.probe_count("sql: the catalog changed under a draft"),
                0,
                "{statement}"
            );
        }
    })
    .assert_reached(&["transaction: patches were listed"]);
}

#[test]
fn merged_ingested_runs_keep_the_last_change_of_each_row_and_their_savepoints() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        a.run("CREATE TABLE t (id int PRIMARY KEY, n int, pad text); CREATE INDEX ON t (n)").await;
        a.run(&fill("t", "g, 0, repeat('x', 100 * (g % 30))", 1, 200)).await;
        a.run("BEGIN; LOCK t").await;
        for round in 1..=24 {
            a.run("UPDATE t SET n = n + 1, pad = left(pad, -90) WHERE id > 100").await;
            a.run(&format!("DELETE FROM t WHERE id BETWEEN {round} * 4 - 3 AND {round} * 4")).await;
            if round == 13 {
                a.run("SAVEPOINT s").await;
            }
        }
        let totals = "SELECT count(*), sum(n) FROM t";
        assert_eq!(a.run(totals).await, "104|2400");
        assert_eq!(a.run(&format!("ROLLBACK TO s; COMMIT; {totals}")).await, "148|1300");
        assert_sound(&cluster, 2).await;
    })
    .assert_reached(&["transaction: a draft's patches were merged"]);
}

/// Runs `slow` through `node`, while another client keeps changing the row 1 of `busy`.
async fn run_beside_a_busy_row(world: &World, node: u16, slow: &str) {
    let cluster = start(world).await;
    let (mut payer, mut own) = (connect(&cluster, 1).await, connect(&cluster, node).await);
    payer.run("CREATE TABLE busy (id int PRIMARY KEY, n int); CREATE TABLE notes (n int)").await;
    payer.run("INSERT INTO busy VALUES (1, 0)").await;
    let pay = async {
        loop {
            payer.run("UPDATE busy SET n = n + 1 WHERE id = 1").await;
            world.sleep(Duration::from_millis(10)).await;
        }
    };
    select(pin!(world.within(Duration::from_secs(30), own.run(slow))), pin!(pay)).await;
}

#[test]
fn a_slow_transaction_on_a_busy_row_commits() {
    const READ: &str = "SELECT n FROM busy WHERE id = 1;";
    for (node, slow) in [
        (1, "UPDATE busy SET n = 0 WHERE id = 1; SELECT pg_sleep(0.05)".to_owned()),
        (2, "UPDATE busy SET n = n - 1 WHERE id = 1; SELECT pg_sleep(2)".to_owned()),
        (2, format!("{READ} SELECT pg_sleep(0.1); INSERT INTO notes VALUES (1)")),
        (2, format!("{READ} SELECT pg_sleep(0.1); {READ}")),
    ] {
        simulate(0..1, move |world| {
            let slow = slow.clone();
            async move { run_beside_a_busy_row(&world, node, &slow).await }
        });
    }
}

/// Each look-up on a snapshot asks every member, so a thousand in turn would take 20 s here.
#[test]
fn a_bulk_transaction_does_not_wait_for_each_key_of_a_list() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        a.run("CREATE TABLE pending (id int PRIMARY KEY); CREATE TABLE settled (id int)").await;
        a.run(&fill("pending", "g", 1, 2000)).await;
        a.run("BEGIN; LOCK settled; DELETE FROM pending WHERE id = 7").await;
        let delay = Duration::from_millis(20)..Duration::from_millis(21);
        world.delay_path(&cluster.node(1), &cluster.node(2), NetworkPath::Mesh, delay);
        let settle = "WITH batch AS (SELECT * FROM generate_series(1, 1000)),
            copied AS (INSERT INTO settled SELECT * FROM batch LIMIT 10)
            DELETE FROM pending WHERE id IN (TABLE batch); SELECT count(*), min(id) FROM pending";
        assert_eq!(world.within(Duration::from_secs(5), a.run(settle)).await, "1000|1001");
        a.run("COMMIT").await;
    });
}

/// Each late row costs a commit, as a short sequence has no stock, and two clients add rows, so each round is longer than the last.
#[test]
fn a_bulk_transaction_whose_rounds_only_grow_holds_its_table_and_commits() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut own = connect(&cluster, 2).await;
        own.run("CREATE TABLE t (id int PRIMARY KEY); CREATE SEQUENCE s MAXVALUE 60 CYCLE").await;
        own.run(&fill("t", "-g", 1, 60)).await;
        let delay = Duration::from_millis(60)..Duration::from_millis(61);
        for disk in cluster.disks() {
            for node in [1, 2] {
                world.delay_path(&cluster.node(node), &disk, NetworkPath::DiskData, delay.clone());
            }
        }
        let pay = join_all([0, 1].map(async |first| {
            let mut payer = connect(&cluster, 1).await;
            for id in (first..).step_by(2) {
                payer.run(&format!("INSERT INTO t VALUES ({id})")).await;
                world.sleep(Duration::from_millis(10)).await;
            }
        }));
        let add = own.run("ALTER TABLE t ADD n int DEFAULT nextval('s')");
        select(pin!(world.within(Duration::from_secs(300), add)), pin!(pay)).await;
        assert_eq!(own.run("SELECT count(*) FROM t WHERE n IS NULL").await, "0");
    });
}

/// It changes rows that payments change too, and can commit only by keeping those out for a whole run.
#[test]
#[should_panic(expected = "55P03")]
fn known_issue_a_whole_change_of_many_rows_stops_no_payment() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut job, mut payer) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        job.run("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE log (id serial, n int)")
            .await;
        job.run(&fill("t", "g, 0", 1, 200)).await;
        payer.run("SET lock_timeout = 1000").await;
        // Computing takes no time otherwise.
        let text = "UPDATE t SET n = n + 1 WHERE id <= 80; INSERT INTO log (n) VALUES (1); SELECT pg_sleep(3)";
        let pay = async {
            loop {
                payer.run("UPDATE t SET n = n + 1 WHERE id = 5").await;
                world.sleep(Duration::from_millis(50)).await;
            }
        };
        select(pin!(job.run(text)), pin!(pay)).await;
    });
}

/// It writes its table anew, which rests on its table lock, so it cannot let go of that.
#[test]
#[should_panic(expected = "40P01")]
fn known_issue_a_whole_update_of_all_rows_gives_way_to_an_open_payment() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut job, mut payer) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        job.run("CREATE TABLE t (id int PRIMARY KEY, n int, pad text)").await;
        job.run(&fill("t", "g, 0, repeat('x', 300)", 1, 500)).await;
        payer.run("BEGIN; UPDATE t SET n = n - 1 WHERE id = 2").await;
        let pay = async {
            world.sleep(Duration::from_secs(2)).await;
            payer.run("UPDATE t SET n = n + 1 WHERE id = 77").await;
            payer.run("COMMIT").await
        };
        futures::future::join(job.run("UPDATE t SET n = n + 1"), pay).await;
    });
}

/// Some clients stop midway, having begun while others were committing.
async fn slow_loads_begin_among_quick_ones(world: World) {
    let cluster = start(&world).await;
    let mut first = connect(&cluster, 1).await;
    first.run("CREATE TABLE t (id int PRIMARY KEY, s text)").await;
    copy(&mut first, "t", -1000..0).await;
    let delay = Duration::from_millis(5)..Duration::from_millis(6);
    world.delay_path(&cluster.node(1), &cluster.node(2), NetworkPath::Mesh, delay);
    // Commits then keep the table for most of the time.
    for (disk, node) in cluster.disks().into_iter().flat_map(|it| [(it.clone(), 1), (it, 2)]) {
        let delay = Duration::from_millis(10)..Duration::from_millis(11);
        world.delay_path(&cluster.node(node), &disk, NetworkPath::DiskData, delay);
    }
    let quick = (0..18).map(async |number: i32| {
        let mut connection = connect(&cluster, 1 + number as u16 % 2).await;
        for start in (0..2).map(|round| (number * 2 + round) * 1000) {
            let load = copy(&mut connection, "t", start..start + 1000);
            world.within(Duration::from_secs(30), load).await;
        }
    });
    let slow = (1..=24).map(async |number: i32| {
        world.sleep(Duration::from_millis(101) * number as u32).await;
        let mut connection = connect(&cluster, 1 + number as u16 % 2).await;
        connection.supply((0..1000).map(|id| format!("{}\tslow", number * 1_000_000 + id)), false);
        connection.refusal("COPY t FROM STDIN").await
    });
    // One that kept the others out would be cancelled for its silence before they end.
    select(pin!(join_all(quick)), select_all(slow.map(Box::pin))).await;
    assert_eq!(first.run("SELECT count(*) FROM t").await, "37000");
}

#[test]
fn a_load_that_has_waited_for_the_commit_of_another_keeps_no_load_out() {
    simulate(0..8, slow_loads_begin_among_quick_ones)
        .assert_reached(&["sql: a draft waited for a table before it had begun"]);
}
