//! The import does the source no harm.

use super::*;

/// No standby exists, so only the import could let the commit end.
#[test]
fn it_never_stands_in_for_a_synchronous_standby() {
    let it = Move::new(false, SMALL);
    let following = it.follow();
    let ask_for = |names: &str| {
        it.there(&format!(
            "ALTER SYSTEM SET synchronous_standby_names = '{names}'; SELECT pg_reload_conf()"
        ))
    };
    ask_for("*");
    let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    let mut writer = it.oracle.connect();
    writer.send(&crate::peer::query("SELECT pg_sleep(1); INSERT INTO t VALUES (3)"));
    it.await_here("count(*) = 3 FROM t");
    it.there("SET synchronous_commit = local; INSERT INTO t VALUES (4)");
    it.await_here("count(*) = 4 FROM t");
    assert_eq!(it.there(waiting), "1");
    assert_eq!(it.there("SELECT DISTINCT sync_state FROM pg_stat_replication"), "async");
    it.there("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
    drop(following);

    // Nor does it switch before such a standby has the fence.
    let mut switching = it.start(&["--switch"]);
    it.await_line(&mut switching, "a synchronous standby of the source may be away");
    ask_for("");
    it.await_end(&mut switching, 0, "Done.");
    it.assert_equal();
}

#[test]
fn the_source_forgets_its_wal_and_can_stop_beside_a_paused_command() {
    let it = Move::new(false, SMALL);
    let following = it.follow();
    let lsn = it.there("SELECT pg_current_wal_lsn(); INSERT INTO t VALUES (3)");
    let passed = format!(
        "SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn > '{lsn}' AND active"
    );
    it.cluster.await_until("the slot has advanced", || (it.there(&passed) == "1").then_some(()));
    it.oracle.restart();
    it.there("INSERT INTO t VALUES (4)");
    it.await_here("count(*) = 4 FROM t");
    let is_streaming = || {
        let has_compared = following.output().matches(FOLLOWING).count() == 2;
        (has_compared && it.there("SELECT state FROM pg_stat_replication") == "streaming")
            .then_some(())
    };
    it.cluster.await_until("it follows again", is_streaming);
    let pause = format!("kill -STOP {}", following.child.id());
    assert!(Command::new("sh").args(["-c", &pause]).status().unwrap().success());
    it.there("INSERT INTO t VALUES (5)");
    it.oracle.restart();
    it.switch();
    it.assert_equal();
}

#[test]
fn commands_that_are_killed_while_they_wait_leave_no_slot() {
    let it = Move::new(false, SMALL);
    drop(it.follow());
    let mut open = it.oracle.connect();
    open.query("BEGIN; INSERT INTO t VALUES (3)");
    let temporary = "SELECT slot_name FROM pg_replication_slots WHERE temporary";
    let mut earlier = String::new();
    for _ in 0..3 {
        let _running = it.start(&[]);
        let new = || Some(it.there(temporary)).filter(|it| !it.is_empty() && *it != earlier);
        earlier = it.cluster.await_until("it waits for its snapshot", new);
        assert_eq!(earlier.lines().count(), 1);
    }
    it.abandon();
}

#[test]
fn a_truncate_does_not_wait_for_the_copy() {
    let it = Move::new(false, &format!("{SMALL} CREATE TABLE staging (id int PRIMARY KEY)"));
    let (mut running, lock) = it.start_held_at("t", &["--switch"]);
    it.there("SET lock_timeout = '5s'; TRUNCATE staging; INSERT INTO staging VALUES (1)");
    it.there("SET lock_timeout = '20s'; TRUNCATE t; INSERT INTO t VALUES (3)");
    drop(lock);
    it.await_end(&mut running, 0, "Done.");
    it.assert_equal();
}

#[test]
fn a_value_that_the_cluster_refuses_costs_only_its_table() {
    let it = Move::new(false, &format!("{SMALL} CREATE TABLE grids (id int PRIMARY KEY, a int[])"));
    let mut following = it.follow();
    it.there("BEGIN; INSERT INTO t VALUES (3); INSERT INTO grids VALUES (1, '{1}'), (2, '{{1},{2}}'); COMMIT");
    it.await_end(&mut following, 1, "cannot change public.grids");
    it.fails(&[], "cannot copy public.grids");
    it.there("UPDATE grids SET a = '{1,2}'; DELETE FROM t WHERE id = 3");
    assert!(it.switch().contains("Copied 1 tables"));
    it.assert_equal();
}

#[test]
fn it_can_be_abandoned_without_the_cluster_unless_it_may_have_switched() {
    let stop = |it: &Move| (1..=2).for_each(|n| it.cluster.kill(Process::Instance(n)));
    let it = Move::new(false, SMALL);
    drop(it.follow());
    let other = start_cluster(false);
    let mut command = other.command(["import", "--abandon", "--from", &it.oracle.url()]);
    it.await_end(&mut it.spawn(&mut command), 1, "this cluster has no import");
    stop(&it);
    it.abandon();

    let it = Move::new(false, SMALL);
    it.switch();
    stop(&it);
    it.fails(&["--abandon"], "may have moved already");
    assert!(it.try_there("DELETE FROM t").is_err());
}

/// Each dump tries a write, after the pause that a distant source would cost it.
#[test]
fn no_dump_runs_while_the_writers_are_stopped() {
    let it = Move::new(false, SMALL);
    let write = "sleep 1; psql -XAtc 'UPDATE public.t SET v = v' >> writes 2>&1; true";
    it.await_end(&mut it.switch_with_dumps_that_run(write), 0, "Done.");
    let writes = std::fs::read_to_string(it.cluster.directory().join("writes")).unwrap();
    assert!(writes.lines().count() >= 3 && writes.lines().all(|it| it == "UPDATE 2"), "{writes}");
}

#[test]
fn the_switch_is_refused_if_its_sequences_would_fill_the_table_of_locks() {
    let it = Move::new(false, "SELECT 'CREATE SEQUENCE s' || generate_series(1, 201) \\gexec");
    it.oracle.crash_into("-c max_locks_per_transaction=10 -c max_connections=30");
    it.fails(&["--check"], "Refused: the switch locks all 201 sequences");
}
