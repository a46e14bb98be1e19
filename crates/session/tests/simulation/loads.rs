//! Bulk loads and index builds, and the holds that keep writers out meanwhile.

use std::ops::Range;
use std::time::Duration;

use conclave_session::Settings;
use conclave_simulator::simulate;
use futures::future::{join, join_all};

use crate::connection::Connection;
use crate::{Router, assert_sound, connect, pair, small_settings, start, testing, waits_for};

async fn copy(connection: &mut Connection, table: &str, ids: Range<i32>) -> Result<String, String> {
    connection.supply(ids.map(|id| format!("{id}\tname {id}")), true);
    connection
        .query(&format!("COPY {table} (id, name) FROM STDIN"))
        .await
        .map(|_| connection.inbox.tags.concat())
}

fn table(name: &str) -> String {
    format!("CREATE TABLE {name} (id int PRIMARY KEY, name text UNIQUE, number serial UNIQUE);")
}

#[test]
fn loads_at_the_same_time_all_succeed_and_lose_no_writer() {
    let coverage = simulate(0..4, |world| async move {
        let cluster = start(&world, 3).await;
        connect(&cluster, 1).await.run(&(table("a") + &table("b"))).await;
        let loads = [(1, "a", 0), (2, "a", 1000), (3, "b", 0), (1, "b", 1000)].map(
            async |(node, table, first)| {
                let tag =
                    copy(&mut connect(&cluster, node).await, table, first..first + 1000).await;
                assert_eq!(tag.unwrap(), "COPY 1000");
            },
        );
        let write = async {
            let mut connection = connect(&cluster, 2).await;
            for id in 1..=30 {
                connection
                    .run(&format!("INSERT INTO a VALUES (-{id}); INSERT INTO b VALUES (-{id})"))
                    .await;
            }
        };
        join(join_all(loads), write).await;
        let counts = "SELECT count(*) FROM a UNION ALL SELECT count(DISTINCT number) FROM b";
        assert_eq!(connect(&cluster, 3).await.run(counts).await, "2030 2030");
        assert_sound(&cluster, 1).await;
    });
    coverage.assert_reached(&["sql: a transaction became a draft", "sql: waited for a held table"]);
}

#[test]
fn batches_that_wait_long_for_a_hub_that_is_merely_slow_all_succeed() {
    simulate(0..2, |world| async move {
        let open = async |runtime, database: conclave_transaction::Database| {
            database.meters().growth.set_too_fast(true);
            conclave_session::start(runtime, Router::small(&database), Settings::default())
        };
        let cluster = testing::start(&world, 2, Default::default(), open).await;
        cluster.whole().await;
        let mut first = connect(&cluster, 1).await;
        first.run("CREATE TABLE t (id int PRIMARY KEY, name text)").await;
        world.configure(|settings| settings.buggify = false);
        world.sleep(Duration::from_secs(2)).await;
        let load = async |number: i32| {
            let mut connection = connect(&cluster, 1).await;
            let ids = 1000 * number..1000 * number + 500;
            assert_eq!(copy(&mut connection, "t", ids).await.unwrap(), "COPY 500");
        };
        join_all((0..60).map(load)).await;
        assert_eq!(first.run("SELECT count(*) FROM t").await, "30000");
    })
    .assert_reached(&["sql: a batch is still queued on the hub"]);
}

#[test]
fn batches_are_committed_by_the_hub_and_refused_as_they_would_be_anywhere() {
    simulate(0..3, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE parents AS SELECT g AS id, 0 AS n FROM generate_series(0, 399) g")
            .await;
        a.run("ALTER TABLE parents ADD PRIMARY KEY (id)").await;
        a.run("CREATE TABLE t (id int PRIMARY KEY REFERENCES parents, name text UNIQUE)").await;
        world.sleep(Duration::from_secs(2)).await;
        let (first, second) = join(copy(&mut a, "t", 0..50), copy(&mut b, "t", 49..99)).await;
        assert_eq!(Vec::from_iter([first, second].into_iter().filter_map(Result::err)), ["23505"]);
        for (own, first) in [(1, 100), (2, 200)] {
            let (mut own, mut other) =
                (connect(&cluster, own).await, connect(&cluster, 3 - own).await);
            assert_eq!(copy(&mut own, "t", 360..401).await.unwrap_err(), "23503");
            own.run("BEGIN").await;
            copy(&mut own, "t", first..first + 40).await.unwrap();
            other.run("UPDATE parents SET n = n + 1").await;
            own.run("COMMIT; BEGIN").await;
            copy(&mut own, "t", first + 40..first + 80).await.unwrap();
            other.run("SET lock_timeout = 500").await;
            let delete = format!("DELETE FROM parents WHERE id = {first} + 50");
            assert_eq!(other.refusal(&delete).await, "55P03");
            own.run("ROLLBACK").await;
        }
        assert_eq!(b.run("SELECT count(*) FROM t").await, "130");
        assert_sound(&cluster, 1).await;
    })
    .assert_reached(&["sql: the hub judged a batch", "transaction: an assumption was wrong"]);
}

#[test]
fn a_load_that_fails_or_is_rolled_back_changes_nothing() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run(&(table("t") + "INSERT INTO t VALUES (999, 'x')")).await;
        assert_eq!(copy(&mut a, "t", 0..1000).await.unwrap_err(), "23505");
        a.run("BEGIN; INSERT INTO t VALUES (5000); SAVEPOINT s").await;
        copy(&mut a, "t", 1000..2000).await.unwrap();
        assert_eq!(a.run("SELECT count(*) FROM t").await, "1002");
        assert_eq!(b.run("SELECT count(*) FROM t").await, "1");
        a.run("ROLLBACK TO s; COMMIT").await;
        b.run("INSERT INTO t VALUES (1)").await;
        assert_eq!(b.run("SELECT id FROM t").await, "1 999 5000");
        assert_sound(&cluster, 1).await;
    });
}

#[test]
fn a_table_is_emptied_loaded_changed_and_keyed_in_one_transaction() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE t (id int, name text); INSERT INTO t VALUES (1, 'old')").await;
        a.run("BEGIN; TRUNCATE t").await;
        copy(&mut a, "t", 0..1000).await.unwrap();
        b.run("CREATE TABLE unrelated ()").await;
        a.run("CREATE INDEX ON t (name); DELETE FROM t WHERE name = 'name 7'").await;
        a.run("ALTER TABLE t ADD PRIMARY KEY (id); INSERT INTO t SELECT id + 1000, name FROM t")
            .await;
        assert_eq!(b.run("SELECT name FROM t").await, "old");
        a.run("COMMIT").await;
        assert_eq!(b.run("SELECT count(*), max(id) FROM t").await, "1998|1999");
        assert_eq!(b.run("SELECT id FROM t WHERE name IN ('name 7', 'name 8')").await, "8 1008");
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_hold_stops_writers_but_not_readers_and_dies_with_its_instance() {
    let coverage = simulate(0..3, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run(&table("t")).await;
        a.supply((0..1000).map(|id| format!("{id}\t{id}")), false);
        let life = cluster.next_life(1).await;
        life.runtime.spawn(async move { drop(a.query("COPY t (id, name) FROM STDIN").await) });
        world.sleep(Duration::from_secs(2)).await;
        assert_eq!(b.run("SELECT count(*) FROM t").await, "0");
        assert_eq!(b.refusal("SET lock_timeout = '1s'; INSERT INTO t VALUES (1)").await, "55P03");
        cluster.node(1).kill();
        cluster.members([2]).await;
        assert_eq!(b.run("INSERT INTO t VALUES (1); SELECT id FROM t").await, "1");
        assert_sound(&cluster, 2).await;
    });
    coverage.assert_reached(&["sql: removed the hold of a dead instance"]);
}

#[test]
fn two_holders_that_want_each_others_tables_do_not_wait_for_ever() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(&(table("a") + &table("b"))).await;
        for (connection, table) in [(&mut a, "a"), (&mut b, "b")] {
            connection.run("BEGIN").await;
            copy(connection, table, 0..1000).await.unwrap();
        }
        let (first, second) = join(
            a.query("INSERT INTO b VALUES (-1); COMMIT"),
            b.query("INSERT INTO a VALUES (-1); COMMIT"),
        )
        .await;
        let states: Vec<_> = [first, second].into_iter().filter_map(Result::err).collect();
        assert_eq!(states, ["40P01"]);
    });
}

#[test]
fn a_constraint_that_is_added_holds_for_rows_written_meanwhile() {
    simulate(0..6, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        let mut c = connect(&cluster, 2).await;
        a.run("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, g FROM generate_series(1, 500) g").await;
        let write = async {
            world.sleep(Duration::from_micros(world.random_in(0..30_000))).await;
            b.query("INSERT INTO t VALUES (-1, 1)").await
        };
        let adding = join(
            a.query("ALTER TABLE t ADD UNIQUE (n)"),
            c.query("ALTER TABLE t ADD CHECK (id > 0)"),
        );
        let ((unique, check), written) = join(adding, write).await;
        assert_eq!(
            written.is_ok(),
            unique.is_err() && check.is_err(),
            "{written:?} {unique:?} {check:?}"
        );
        assert_sound(&cluster, 1).await;
    });
}

#[test]
fn a_silent_loader_does_not_keep_writers_out_for_ever() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(&table("t")).await;
        a.supply((0..1000).map(|id| format!("{id}\t{id}")), false);
        let write = async {
            world.sleep(Duration::from_secs(2)).await;
            b.run("INSERT INTO t VALUES (1); SELECT id FROM t").await
        };
        let (state, rows) = join(a.refusal("COPY t (id, name) FROM STDIN"), write).await;
        assert_eq!((&*state, &*rows), ("57014", "1"));
    });
}

#[test]
fn a_writer_can_read_more_than_a_transaction_holds() {
    simulate(0..1, |world| async move {
        let small = conclave_transaction::Settings {
            transaction_memory_bytes: 1 << 20,
            ..conclave_transaction::Settings::small()
        };
        let cluster = crate::start_with(&world, 1, small).await;
        let mut connection = connect(&cluster, 1).await;
        connection.run("CREATE TABLE t AS SELECT g AS n, repeat('x', 500) FROM generate_series(1, 10000) g").await;
        connection
            .run("CREATE TABLE totals (n bigint); INSERT INTO totals SELECT sum(n) FROM t")
            .await;
        assert_eq!(connection.run("SELECT n FROM totals").await, "50005000");
        let update = "UPDATE t SET n = 0 WHERE n < 1500";
        assert_eq!(connection.refusal(&format!("{update} RETURNING 1")).await, "54000");
        connection.run(update).await;
        assert_eq!(connection.run("SELECT count(*) FROM t WHERE n = 0").await, "1499");
    });
}

#[test]
fn a_load_is_kept_for_a_later_run_only_if_the_rows_before_it_are_the_same() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run(&(table("a") + &table("b") + "CREATE TABLE seed AS SELECT -1 AS id")).await;
        for (change, outcome) in [("UPDATE seed SET id = -2", Err("40001")), ("SELECT", Ok(()))] {
            a.run("BEGIN; DELETE FROM a; INSERT INTO a SELECT id FROM seed").await;
            copy(&mut a, "a", 0..1000).await.unwrap();
            // The second hold makes the transaction run again.
            copy(&mut a, "b", 0..1000).await.unwrap();
            b.run(change).await;
            assert_eq!(a.query("COMMIT").await.map(drop), outcome.map_err(str::to_owned));
        }
        assert_eq!(b.run("SELECT min(id), count(*) FROM a").await, "-2|1001");
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_load_ends_with_its_incarnation_at_whatever_point() {
    simulate(0..12, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run(&table("t")).await;
        let evict = async {
            world.sleep(world.random_duration(Duration::ZERO..Duration::from_millis(600))).await;
            if world.chance(0.5) {
                world.isolate(&cluster.node(1))
            } else {
                cluster.node(1).pause()
            }
            cluster.members([2]).await;
            world.heal();
        };
        let (outcome, ()) =
            world.within(Duration::from_secs(30), join(copy(&mut a, "t", 0..3000), evict)).await;
        let count = b.run("SELECT count(*) FROM t").await;
        match (outcome.as_deref().map_err(String::as_str), &*count) {
            (Ok(_) | Err("08007"), "3000") | (Err("57P03" | "08007"), "0") => {}
            other => panic!("{other:?}"),
        }
    });
}

#[test]
fn updates_and_deletes_of_any_size_succeed_and_lose_no_writer() {
    let coverage = simulate(0..2, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0), pad text)").await;
        a.run("CREATE TABLE plain (id int UNIQUE, pad text); CREATE INDEX ON t (n)").await;
        a.run("INSERT INTO t SELECT g, 0, repeat('x', 400) FROM generate_series(1, 6000) g").await;
        a.run("INSERT INTO plain SELECT id, pad FROM t").await;
        let write = async {
            for id in 1..=20 {
                b.run(&format!("UPDATE t SET n = n + 1 WHERE id = {}", id * 7)).await;
            }
        };
        join(a.run("UPDATE t SET n = n + 10 WHERE id % 3 > 0"), write).await;
        assert_eq!(a.inbox.tags.concat(), "UPDATE 4000");
        assert_eq!(b.run("SELECT sum(n) FROM t WHERE n > 0").await, "40020");

        assert_eq!(a.refusal("UPDATE t SET n = 5999 - id").await, "23514");
        assert_eq!(a.refusal("UPDATE t SET id = -id % 5999 + 7000 WHERE id > 0").await, "23505");
        a.run("BEGIN; UPDATE t SET id = -id; DELETE FROM t; ROLLBACK").await;
        a.run("UPDATE t SET id = -t.id FROM plain p WHERE p.id = t.id AND p.id > 10").await;
        assert_eq!(b.run("SELECT count(*) FROM t WHERE id < 0").await, "5990");
        a.run("DELETE FROM plain WHERE id > 2; DELETE FROM t WHERE id <> -12").await;
        assert_eq!(b.run("SELECT id FROM t UNION ALL SELECT id FROM plain").await, "-12 1 2");
        assert_sound(&cluster, 1).await;
    });
    coverage.assert_reached(&["sql: rewrote a table for an update or a delete"]);
}

#[test]
fn a_few_rows_can_be_changed_by_a_scan_of_more_than_the_cache_holds() {
    simulate(0..1, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE t (id int PRIMARY KEY, n int, pad text)").await;
        a.run("INSERT INTO t SELECT g, g, repeat('x', 900) FROM generate_series(1, 20000) g").await;
        a.run("UPDATE t SET pad = repeat('y', 20000) WHERE id IN (5, 6)").await;
        assert_eq!(b.run("UPDATE t SET pad = '' WHERE n = 5 RETURNING id").await, "5");
        assert_eq!(a.run("DELETE FROM t WHERE n = 6 RETURNING length(pad)").await, "20000");
        assert_sound(&cluster, 1).await;
    })
    .assert_reached(&["sql: a draft caught up"]);
}

#[test]
fn loads_that_queue_for_one_table_are_no_deadlock_however_long_they_wait() {
    simulate(0..6, |world| async move {
        let open = async |runtime, database| {
            let settings = Settings { deadlock_timeout: Duration::ZERO, ..small_settings() };
            conclave_session::start(runtime, Router::small(&database), settings)
        };
        let settings = conclave_transaction::Settings::small();
        let cluster = testing::start(&world, 3, settings, open).await;
        cluster.whole().await;
        connect(&cluster, 1).await.run(&table("a")).await;
        let loads = [1, 2, 3, 4, 5, 6].map(async |number| {
            let mut connection = connect(&cluster, number as u16 % 3 + 1).await;
            copy(&mut connection, "a", number * 1000..(number + 1) * 1000).await.unwrap();
        });
        join_all(loads).await;
    });
}

#[test]
fn a_load_waits_for_whoever_is_removing_its_duplicate() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        let insert = "INSERT INTO a SELECT g, 'name ' || g FROM generate_series(0, 999) g";
        for (row, is_copy) in [("7, ''", true), ("-1, 'name 7'", true), ("7, ''", false)] {
            for (end, error, count) in [("COMMIT", None, "1000"), ("ROLLBACK", Some("23505"), "1")]
            {
                a.run(&format!("{} INSERT INTO a VALUES ({row})", table("a"))).await;
                b.run("BEGIN; DELETE FROM a").await;
                let load = async {
                    match is_copy {
                        true => copy(&mut a, "a", 0..1000).await.err(),
                        false => a.query(insert).await.err(),
                    }
                };
                assert_eq!(waits_for(&world, load, b.run(end)).await.as_deref(), error);
                assert_eq!(a.run("SELECT count(*) FROM a").await, count);
                a.run("DROP TABLE a").await;
            }
        }
    })
    .assert_reached(&["sql: turned an insert into a bulk load"]);
}
