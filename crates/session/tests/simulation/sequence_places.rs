//! A sequence gives no value twice while a transaction moves it.

use conclave_simulator::simulate;

use crate::{pair, waits_for};

#[test]
fn values_that_a_setval_skips_go_to_nobody_else() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        const RESERVE: &str = "BEGIN; CREATE TEMP TABLE scratch () ON COMMIT DROP;
            SELECT pg_advisory_lock(1), setval('s', nextval('s') + 99), pg_advisory_unlock(1)";
        a.run("CREATE SEQUENCE s").await;
        a.run(RESERVE).await;
        assert_eq!(
            b.run("SELECT pg_advisory_lock(1), nextval('s'), pg_advisory_unlock(1)").await,
            "|101|t"
        );
        a.run("COMMIT").await;

        a.run(RESERVE).await;
        a.run("COMMIT").await;
        assert_eq!(b.run("SELECT nextval('s')").await, "202");
    });
}

#[test]
fn a_whole_transaction_reserves_no_values_that_another_has_drawn() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE SEQUENCE s").await;
        let reserve = a.query("SELECT setval('s', nextval('s') + 99 + length(pg_sleep(2)::text))");
        let draw = async {
            world.sleep(std::time::Duration::from_secs(1)).await;
            b.run("SELECT nextval('s')").await
        };
        let (reserved, drawn) = futures::future::join(reserve, draw).await;
        assert_eq!((&*reserved.unwrap()[0], &*drawn), ("102", "2"));
    });
}

#[test]
fn a_block_can_be_reserved_beside_a_client_that_keeps_drawing() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE SEQUENCE s").await;
        let draw = async {
            loop {
                b.run("SELECT nextval('s')").await;
                world.sleep(std::time::Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            biased;
            _ = a.run("SELECT setval('s', nextval('s') + 99); SELECT pg_sleep(1)") => {}
            () = draw => {}
        }
    });
}

#[test]
fn a_restart_further_on_does_not_go_back_behind_the_draws_of_others() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE SEQUENCE s").await;
        a.run("BEGIN; ALTER SEQUENCE s RESTART WITH 5").await;
        assert_eq!(waits_for(&world, b.run("SELECT nextval('s')"), a.run("COMMIT")).await, "5");

        a.run("BEGIN; SAVEPOINT p; ALTER SEQUENCE s RESTART WITH 100; ROLLBACK TO p").await;
        assert_eq!(b.run("SELECT nextval('s')").await, "6");
        a.run("COMMIT").await;
    });
}

#[test]
fn a_rollback_leaves_a_sequence_after_all_that_was_drawn() {
    for others in [1, 3, 9] {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run("CREATE SEQUENCE s").await;
            a.run("BEGIN; CREATE TABLE t (); SELECT setval('s', 2)").await;
            assert_eq!(a.run("SELECT max(nextval('s')) FROM generate_series(1, 6)").await, "8");
            b.run(&format!("SELECT nextval('s') FROM generate_series(1, {others})")).await;
            a.run("ROLLBACK").await;
            assert_eq!(b.run(&format!("SELECT nextval('s') > {}", others.max(8))).await, "t");
        });
    }
}

#[test]
fn a_snapshot_draws_nothing_from_before_a_setval() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE SEQUENCE s; CREATE TABLE t AS SELECT generate_series(1, 9) AS n").await;
        a.run("SELECT max(nextval('s')) FROM generate_series(1, 3000)").await;
        a.run("BEGIN; DECLARE c CURSOR FOR SELECT * FROM t; FETCH c").await;
        b.run("SELECT setval('s', 3000)").await;
        assert_eq!(b.run("SELECT nextval('s')").await, "3001");
        assert_eq!(a.run("SELECT nextval('s')").await, "3002");
        assert_eq!(a.run("FETCH c").await, "2");
    });
}

#[test]
fn a_statement_that_times_out_keeps_the_values_and_locks_that_it_has_shown() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        const SLOW: &str =
            "SELECT nextval('s'), n = 1 AND pg_try_advisory_lock(9), repeat('x', 1000),
            CASE n WHEN 3000 THEN pg_sleep(9) END FROM generate_series(1, 3000) n";
        a.run("BEGIN; CREATE SEQUENCE s; SAVEPOINT p; SET LOCAL statement_timeout = 3000").await;
        assert_eq!(a.refusal(SLOW).await, "57014");
        assert_eq!(a.run("ROLLBACK TO p; SELECT nextval('s')").await, "3001");
        assert_eq!(b.run("SELECT pg_try_advisory_lock(9)").await, "f");
    });
}

#[test]
fn a_setval_follows_one_that_was_rolled_back() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run("CREATE SEQUENCE r; CREATE SEQUENCE s").await;
        a.run("BEGIN; SAVEPOINT p; CREATE TABLE t (); SELECT setval('r', 10); ROLLBACK TO p").await;
        a.run("SELECT setval('s', 20)").await;
        a.run("COMMIT").await;
        assert_eq!(a.run("SELECT nextval('r'), nextval('s')").await, "11|21");
    });
}

#[test]
fn a_block_that_is_taken_ahead_is_not_the_draw_of_another() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        for count in (40..130).step_by(5) {
            let draws = format!("SELECT max(nextval('s{count}')) FROM generate_series(1, {count})");
            a.run(&format!("CREATE SEQUENCE s{count}")).await;
            a.run(&format!("BEGIN; CREATE TABLE t{count} ()")).await;
            a.run(&format!("{draws}; SELECT setval('s{count}', 100000)")).await;
            a.run("COMMIT").await;
        }
    });
}

#[test]
fn a_widening_that_is_rolled_back_leaves_a_place_that_can_be_restored() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE SEQUENCE s MAXVALUE 2; SELECT nextval('s'), nextval('s')").await;
        a.run("BEGIN; ALTER SEQUENCE s MAXVALUE 10").await;
        assert_eq!(a.run("SELECT nextval('s'); SELECT last_value FROM s").await, "3 3");
        a.run("ROLLBACK").await;
        assert_eq!(b.refusal("SELECT nextval('s')").await, "2200H");
        assert_eq!(b.run("SELECT setval('s', last_value, is_called) FROM s").await, "2");
    });
}
