//! Seeing, cancelling and ending the sessions of other instances.

use std::time::Duration;

use conclave_simulator::simulate;

use crate::connection::Connection;
use crate::{connect, start};

const MOMENT: Duration = Duration::from_millis(300);

#[test]
fn an_administrator_finds_the_session_that_blocks_another_and_ends_it() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 3).await;
        let (mut holder, mut waiter) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        let mut watcher = connect(&cluster, 3).await;
        holder.run("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
        let pid = holder.run("SELECT pg_backend_pid()").await;
        holder.run("BEGIN; SELECT * FROM t WHERE id = 1 FOR UPDATE").await;
        let watch = async {
            world.sleep(MOMENT).await;
            let blocked = "SELECT instance, state, wait_event_type, query, pg_blocking_pids(pid)
                FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0";
            let expected = format!("2|active|Lock|BEGIN; SELECT id FROM t FOR UPDATE|{{{pid}}}");
            assert_eq!(watcher.run(blocked).await, expected);
            let end = format!(
                "SELECT state, pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = {pid}"
            );
            assert_eq!(watcher.run(&end).await, "idle in transaction|t");
            // Its connection would now drop it.
            assert_eq!(holder.session.canceller().termination().unwrap().state.as_str(), "57P01");
            drop(holder);
        };
        let wait = waiter.run("BEGIN; SELECT id FROM t FOR UPDATE");
        let (row, ()) = world
            .within(Duration::from_secs(2), async { futures::future::join(wait, watch).await })
            .await;
        assert_eq!(row, "1");
        assert_eq!(watcher.run("SELECT count(*) FROM pg_stat_activity").await, "2");
    });
}

#[test]
fn a_role_sees_and_cancels_only_its_own_sessions() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2).await;
        let mut administrator = connect(&cluster, 1).await;
        let pid = administrator.run("CREATE USER bank; SELECT pg_backend_pid()").await;
        let log_in =
            async |node| Connection::new(cluster.next_life(node).await.layers, "bank", false);
        let (mut sleeper, mut bank) = (log_in(1).await, log_in(2).await);
        let watch = async {
            world.sleep(MOMENT).await;
            let others = "SELECT usename, wait_event, query FROM pg_stat_activity WHERE instance = 1 ORDER BY 1";
            let expected = "bank|PgSleep|SELECT pg_sleep(60) conclave||<insufficient privilege>";
            assert_eq!(bank.run(others).await, expected);
            assert_eq!(bank.refusal(&format!("SELECT pg_terminate_backend({pid})")).await, "42501");
            assert_eq!(bank.run("SELECT pg_cancel_backend(1)").await, "f");
            bank.run(
                "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'",
            )
            .await;
        };
        let (state, ()) =
            futures::future::join(sleeper.refusal("SELECT pg_sleep(60)"), watch).await;
        assert_eq!(state, "57014");
        assert_eq!(sleeper.run("SELECT 1").await, "1");
    });
}

#[test]
fn an_instance_that_is_cut_off_does_not_hide_the_others() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 3).await;
        let mut watcher = connect(&cluster, 1).await;
        watcher.run("SELECT 1").await;
        world.isolate(&cluster.node(3));
        assert_eq!(watcher.run("SELECT instance FROM pg_stat_activity").await, "1");
    });
}

#[test]
fn an_instance_that_is_cut_off_does_not_show_itself_as_the_whole_cluster() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 3).await;
        let (mut watcher, mut other) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        watcher.run("SELECT count(*) FROM pg_stat_activity").await;
        let pid = other.run("SELECT pg_backend_pid()").await;
        world.isolate(&cluster.node(1));
        let look = format!("SELECT count(*) FROM pg_stat_activity WHERE pid = {pid}");
        assert_eq!(world.within(Duration::from_secs(10), watcher.refusal(&look)).await, "57P03");
    });
}

#[test]
fn the_sessions_of_a_member_that_answers_late_are_shown() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 3).await;
        for node in 1..=3 {
            cluster.restart_with(node, |settings| settings.node_timeout *= 3);
        }
        cluster.whole().await;
        let (mut watcher, mut other) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        watcher.run("SELECT count(*) FROM pg_stat_activity").await;
        other.run("SELECT 1").await;
        cluster.node(2).pause();
        let resume = async {
            world.sleep(Duration::from_millis(2500)).await;
            cluster.node(2).resume();
        };
        let look = watcher.run("SELECT instance FROM pg_stat_activity ORDER BY 1");
        let (shown, ()) = futures::future::join(look, resume).await;
        assert_eq!(shown, "1 2");
    });
}

#[test]
fn an_advisory_lock_has_one_holder_in_the_cluster_until_it_is_gone() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 3).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        let mut c = connect(&cluster, 3).await;
        a.run("BEGIN; SELECT pg_advisory_xact_lock(1), pg_advisory_lock(2)").await;
        let try_both = "SELECT pg_try_advisory_lock(1), pg_try_advisory_lock_shared(2)";
        assert_eq!(c.run(try_both).await, "f|f");
        a.run("ROLLBACK").await;
        assert_eq!(c.run(try_both).await, "t|f");
        assert_eq!(b.refusal("SET lock_timeout = 100; SELECT pg_advisory_lock(2)").await, "55P03");
        drop(a);
        world.within(MOMENT, b.run("SELECT pg_advisory_lock(2)")).await;
        assert_eq!(b.run("SELECT pg_try_advisory_lock(1)").await, "f");
        cluster.node(3).kill();
        world.within(Duration::from_secs(10), b.run("SELECT pg_advisory_lock(1)")).await;
    });
}

#[test]
fn a_long_statement_shows_how_far_it_has_come() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2).await;
        let (mut worker, mut watcher) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        worker.run("CREATE TABLE t AS SELECT g AS id FROM generate_series(1, 500) g; CREATE TABLE u (id int)").await;
        let watch = async {
            world.sleep(10 * MOMENT).await;
            let progress =
                "SELECT stage, rows_read >= 500, rows_written >= 500 FROM pg_stat_activity
                WHERE instance = 1";
            assert_eq!(watcher.run(progress).await, "running|t|t");
        };
        futures::future::join(
            worker.run("INSERT INTO u SELECT * FROM t; SELECT pg_sleep(5)"),
            watch,
        )
        .await;
    });
}

#[test]
fn a_crowd_of_administrators_shares_its_surveys_and_each_sees_itself() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 3).await;
        let mut crowd = Vec::new();
        for _ in 0..100 {
            crowd.push(connect(&cluster, 1).await);
        }
        let look = async |(number, own): (usize, &mut Connection)| {
            let query = format!(
                "SELECT count(*) FROM pg_stat_activity WHERE query LIKE '%mark {number}.%' AND state = 'active'"
            );
            assert_eq!(own.run(&query).await, "1");
        };
        futures::future::join_all(crowd.iter_mut().enumerate().map(look)).await;
        let surveys = world.probe_count("execute: the members were asked about their sessions");
        assert!((1..=10).contains(&surveys), "{surveys} surveys");
    });
}

#[test]
fn an_administrators_cursors_over_the_sessions_are_bounded() {
    simulate(0..1, |world| async move {
        let (cluster, _) = crate::rights::with_budget(&world, 4 << 20).await;
        let mut crowd = Vec::new();
        for _ in 0..200 {
            crowd.push(connect(&cluster, 1).await);
        }
        let open = "BEGIN; DECLARE c CURSOR FOR SELECT 1 FROM pg_stat_activity; FETCH c";
        let mut last = crowd.pop().unwrap();
        assert_eq!(crowd[0].run(open).await, "1");
        futures::future::join_all(crowd[1..].iter_mut().map(|own| own.query(open))).await;
        assert_eq!(last.refusal(open).await, "53200");
        drop(crowd);
        world.sleep(MOMENT).await;
        assert_eq!(last.run("ROLLBACK; SELECT count(*) FROM pg_stat_activity").await, "1");
    });
}
