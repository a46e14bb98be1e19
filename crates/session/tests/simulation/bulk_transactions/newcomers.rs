//! A copy comes before the later writers of its source, so whoever comes after them must not miss it.

use std::time::Duration;

use conclave_simulator::{World, simulate};
use futures::future::join;

use crate::{assert_sound, connect, pair, start};

const SOURCE: &str = "CREATE TABLE t (id int PRIMARY KEY, n int);
    INSERT INTO t SELECT i, i FROM generate_series(1, 200) i";
const COPY: &str = "CREATE TABLE u AS SELECT t.* FROM t, generate_series(1, 20)";
const IS_LISTED: &str = "SELECT count(*) FROM pg_class WHERE relname = 'u'";

#[test]
fn a_copy_that_somebody_has_missed_lacks_no_earlier_commit() {
    for look in [
        "SELECT FROM u",
        "SELECT to_regclass('u')",
        "DROP TABLE IF EXISTS u",
        "BEGIN READ ONLY; SELECT FROM pg_class WHERE relname = 'u'; COMMIT",
        "DO $$ BEGIN PERFORM FROM u; EXCEPTION WHEN undefined_table THEN END $$",
        "SELECT FROM information_schema.tables",
        "SELECT FROM conclave.relations",
        "SELECT NULL::u",
        "BEGIN; GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC; ROLLBACK",
        "SELECT pg_table_is_visible(n::oid) FROM generate_series(16384, 16500) n",
        // Its plan is older than the copy.
        "SET search_path = public, old; SELECT FROM u; RESET search_path",
    ] {
        for change in ["UPDATE t SET id = 0 WHERE id = 1", "DELETE FROM t WHERE id = 1"] {
            simulate(0..1, move |world| async move {
                let (cluster, mut a, mut b) = pair(&world).await;
                a.run(&format!("{SOURCE}; CREATE SCHEMA old; CREATE TABLE old.u ()")).await;
                _ = b.query(look).await;
                a.run(&format!("BEGIN; {COPY}")).await;
                b.run(&format!("SET lock_timeout = 500; {change}")).await;
                assert_ne!(b.query(look).await, Err("55P03".into()));
                // It cannot keep its place, and at a later one it would have other rows.
                assert_eq!(a.refusal("COMMIT").await, "40001", "{look}");
                assert_sound(&cluster, 2).await;
            });
        }
    }
}

#[test]
fn a_copy_keeps_its_snapshot_if_only_other_names_were_missed() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SOURCE).await;
        a.run(&format!("BEGIN; {COPY}")).await;
        b.run("DELETE FROM t WHERE id = 1; CREATE TABLE other ()").await;
        assert_eq!(b.refusal("SELECT FROM nothing").await, "42P01");
        a.run("CREATE TABLE v AS SELECT DISTINCT * FROM u; CREATE INDEX ON u (id)").await;
        b.run("DELETE FROM t WHERE id = 2").await;
        a.run("COMMIT").await;
        assert_eq!(b.run("SELECT (SELECT count(*) FROM u), count(*) FROM v").await, "4000|200");
    });
}

#[test]
fn a_report_does_not_miss_a_copy_that_has_committed_since_it_began() {
    for look in ["SELECT count(to_regclass('u'))", IS_LISTED] {
        simulate(0..2, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(SOURCE).await;
            a.run(&format!("BEGIN; {COPY}")).await;
            b.run("DELETE FROM t WHERE id = 1").await;
            assert_eq!(b.run("BEGIN READ ONLY; SELECT count(*) FROM t").await, "199");
            a.run("COMMIT").await;
            assert_eq!(
                b.query(look).await,
                Err("40001".into()),
                "its snapshot has no serial order"
            );
        });
    }
}

/// Only the monitor waits, and only for the second run.
#[test]
fn a_copy_commits_beside_a_writer_and_a_monitor() {
    simulate(0..4, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        let mut monitor = connect(&cluster, 2).await;
        a.run(SOURCE).await;
        b.run("SET lock_timeout = 100").await;
        let write = async {
            loop {
                b.run("UPDATE t SET n = n + 1 WHERE id = 1").await;
                world.sleep(Duration::from_millis(10)).await;
            }
        };
        let watch = async {
            let (look, mut before_copy) =
                (format!("SELECT n, ({IS_LISTED}) FROM t WHERE id = 1"), 0);
            while let Some(n) = monitor.run(&look).await.strip_suffix("|0") {
                before_copy = n.parse().unwrap();
                world.sleep(Duration::from_millis(30)).await;
            }
            before_copy
        };
        let copy = format!("{COPY}; SELECT pg_sleep(1)");
        let before_copy: i64 = tokio::select! {
            biased;
            (_, seen) = join(a.run(&copy), watch) => seen,
            () = write => unreachable!(),
        };
        let copied: i64 = a.run("SELECT min(n) FROM u WHERE id = 1").await.parse().unwrap();
        assert!(before_copy <= copied, "no serial order: {before_copy} and {copied}");
    });
}

#[test]
fn a_wait_for_a_locked_out_name_may_time_out_within_a_savepoint() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SOURCE).await;
        let look = async {
            world.sleep(Duration::from_secs(1)).await;
            b.run(&format!("DELETE FROM t WHERE id = 1; {IS_LISTED}")).await;
            world.sleep(Duration::from_secs(3)).await;
            b.run("SET lock_timeout = 100; BEGIN; DELETE FROM t WHERE id = 2; SAVEPOINT p").await;
            assert_eq!(b.refusal("SELECT FROM u").await, "55P03");
            b.run("ROLLBACK TO p; COMMIT; RESET lock_timeout").await;
            assert_eq!(b.run("SELECT min(id) FROM u").await, "2");
        };
        join(a.run(&format!("{COPY}; SELECT pg_sleep(3)")), look).await;
    });
}

#[test]
fn a_report_does_not_miss_a_copy_that_has_come_and_gone_since_it_began() {
    for look in ["SELECT count(to_regclass('u'))", IS_LISTED] {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(SOURCE).await;
            a.run(&format!("BEGIN; {COPY}")).await;
            b.run("DELETE FROM t WHERE id = 1").await;
            assert_eq!(b.run("BEGIN READ ONLY; SELECT count(*) FROM t").await, "199");
            a.run("COMMIT; DELETE FROM t WHERE id = 2; DROP TABLE u").await;
            assert_eq!(b.query(look).await, Err("40001".into()), "no serial order");
        });
    }
}

#[test]
fn a_report_goes_on_if_it_misses_another_name_than_that_of_a_copy() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SOURCE).await;
        a.run(&format!("BEGIN; {COPY}")).await;
        b.run("BEGIN READ ONLY; SELECT count(*) FROM t").await;
        a.run("COMMIT; DELETE FROM t WHERE id = 2; CREATE TABLE other ()").await;
        assert_eq!(b.run("SELECT count(*), count(to_regclass('missing')) FROM t").await, "200|0");
    });
}

/// The second run holds `s` from its start, and so comes before the later writers of `t`.
#[test]
fn nobody_is_shown_a_definition_that_a_copy_has_replaced_before_them() {
    const FILL: &str = "INSERT INTO r SELECT t.* FROM t, generate_series(1, 20)";
    for (change, look) in [
        ("ALTER TABLE s ADD c int", "PREPARE p AS SELECT c FROM s; DEALLOCATE p"),
        ("ALTER TABLE s ADD c int", "SELECT count(*) FROM pg_attribute WHERE attname = 'c'"),
        ("DROP TABLE s", "SELECT count(to_regclass('s'))"),
    ] {
        simulate(0..1, move |world| async move {
            let (cluster, mut a, mut b) = pair(&world).await;
            let mut monitor = connect(&cluster, 2).await;
            a.run(&format!("{SOURCE}; CREATE TABLE s (); CREATE TABLE r (id int, n int)")).await;
            let (old, mut written, mut before_change) = (monitor.query(look).await, 1, 0);
            let watch = async {
                loop {
                    b.run("UPDATE t SET n = n + 1 WHERE id = 1").await;
                    written += 1;
                    if monitor.query(look).await != old {
                        break;
                    }
                    before_change = written;
                    world.sleep(Duration::from_millis(100)).await;
                }
            };
            join(a.run(&format!("{change}; {FILL}; SELECT pg_sleep(1)")), watch).await;
            let copied: i64 = a.run("SELECT min(n) FROM r WHERE id = 1").await.parse().unwrap();
            assert!(before_change <= copied, "no serial order: {look}");
        });
    }
}

/// Runs a slow copy beside a client that adds a row to its source and then looks, again and again.
async fn copy_beside(world: World, steps: [&str; 3], look: &str) {
    let (_cluster, mut a, mut b) = pair(&world).await;
    a.run(SOURCE).await;
    let meanwhile = async {
        for id in 1000.. {
            b.run(&format!("INSERT INTO t VALUES ({id}, 0)")).await;
            b.run(look).await;
            world.sleep(Duration::from_millis(300)).await;
        }
    };
    let copy = async {
        for step in steps {
            a.run(step).await;
        }
    };
    tokio::select! {
        biased;
        () = copy => {}
        () = meanwhile => {}
    }
}

const SLOW_COPY: &str =
    "CREATE TABLE u AS SELECT t.* FROM t, generate_series(1, 20); SELECT pg_sleep(2)";

#[test]
fn an_open_copy_runs_again_before_its_client_has_been_told_how_many_rows_it_has() {
    simulate(0..2, |world| copy_beside(world, ["BEGIN", SLOW_COPY, "COMMIT"], IS_LISTED));
}

#[test]
fn an_open_copy_may_go_by_way_of_a_temporary_table() {
    const FIRST: &str = "BEGIN; CREATE TEMP TABLE w AS SELECT t.* FROM t, generate_series(1, 20);
        SELECT pg_sleep(1)";
    let steps = [FIRST, "CREATE TABLE u AS TABLE w", "COMMIT"];
    simulate(0..1, move |world| copy_beside(world, steps, "SELECT"));
}

/// The first listing has the copy run again. From then on they would have to wait.
fn beside_second_run(look: &'static str) {
    simulate(0..1, move |world| async move {
        let look = format!(
            "SET lock_timeout = 200; DO 'BEGIN IF (SELECT count(*) FROM t) < 204 THEN
                PERFORM FROM pg_class; END IF; END'; {look}"
        );
        copy_beside(world, ["SELECT", SLOW_COPY, "SELECT"], &look).await;
    });
}

#[test]
fn a_second_run_of_a_copy_keeps_nobody_waiting_who_cannot_miss_it() {
    beside_second_run(
        "SELECT to_regclass('other'), 't'::regclass; SELECT FROM pg_roles, pg_proc, pg_extension;
        SELECT FROM pg_stat_activity, pg_locks, conclave.roles; SELECT FROM pg_settings",
    );
}

#[test]
#[should_panic(expected = "55P03")]
fn known_issue_a_listing_does_not_wait_for_the_second_run_of_a_copy() {
    beside_second_run("SELECT FROM pg_type WHERE typname = 'int4'");
}

#[test]
fn the_names_of_a_dead_instances_copy_are_let_go() {
    for delay in [1, 3] {
        simulate(0..1, move |world| async move {
            let cluster = start(&world, 3).await;
            let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
            a.run(SOURCE).await;
            let kill = async {
                world.sleep(Duration::from_millis(500)).await;
                b.run(&format!("DELETE FROM t WHERE id = 1; {IS_LISTED}")).await;
                world.sleep(Duration::from_secs(delay)).await;
                cluster.node(1).kill();
            };
            tokio::select! {
                biased;
                () = kill => {}
                _ = a.query(SLOW_COPY) => unreachable!(),
            }
            assert_eq!(b.run(IS_LISTED).await, "0");
            b.run(COPY).await;
            assert_sound(&cluster, 2).await;
        });
    }
}
