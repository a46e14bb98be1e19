//! Tables that are written anew, while their own transaction and others change them.

use conclave_simulator::simulate;

use super::{fill, start};
use crate::{assert_sound, connect};

/// `change` commits between `migration` and its commit. Then `query` must give `expected`.
fn follows(setup: String, [migration, change, query, expected]: [&'static str; 4]) {
    simulate(0..1, move |world| {
        let setup = setup.clone();
        async move {
            let cluster = start(&world).await;
            let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
            a.run(&setup).await;
            a.run(&format!("BEGIN; {migration}")).await;
            b.run(change).await;
            a.run("COMMIT").await;
            assert_eq!(b.run(query).await, expected);
            assert_sound(&cluster, 2).await;
        }
    });
}

fn bookings() -> String {
    "CREATE TABLE t (id int PRIMARY KEY, at timestamp); CREATE INDEX ON t (at);".to_owned()
        + &fill("t", "g, '2026-06-01 12:00'", 1, 100)
}

#[test]
fn late_rows_are_converted_in_the_zone_of_the_statement() {
    let migration = "SET LOCAL TimeZone = 'Asia/Tokyo'; ALTER TABLE t ALTER at TYPE timestamptz;
        SET LOCAL TimeZone = 'UTC'";
    let change = "UPDATE t SET id = 0 WHERE id = 1; DELETE FROM t WHERE id = 2";
    follows(bookings(), [migration, change, "SELECT DISTINCT at FROM t", "2026-06-01 03:00:00+00"]);
}

#[test]
fn late_rows_are_converted_with_the_settings_of_the_statement() {
    let migration = "SET LOCAL app.n = 'old';
        ALTER TABLE t ALTER at TYPE text USING current_setting('app.n'); SET LOCAL app.n = 'new'";
    let change = "INSERT INTO t VALUES (0)";
    follows(bookings(), [migration, change, "SELECT DISTINCT at FROM t", "old"]);
}

#[test]
fn late_rows_are_numbered_before_their_sequence_is_restarted() {
    let migration = "ALTER TABLE t ADD number serial; ALTER SEQUENCE t_number_seq RESTART 7";
    let query = "SELECT count(DISTINCT number), nextval('t_number_seq') FROM t";
    follows(bookings(), [migration, "INSERT INTO t VALUES (0)", query, "101|7"]);
}

#[test]
fn late_rows_are_checked_in_the_zone_of_the_statement() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run(&bookings()).await;
        a.run(
            "BEGIN; ALTER TABLE t ADD CHECK (at::timestamptz <= '2026-06-01 12:00+00');
             SET LOCAL TimeZone = 'Asia/Tokyo'",
        )
        .await;
        b.run("INSERT INTO t VALUES (0, '2026-06-01 13:00')").await;
        assert_eq!(a.refusal("COMMIT").await, "40001");
    });
}

/// The rows come in an earlier page of the round than that in which their twins go.
#[test]
fn rows_that_come_again_under_a_new_primary_key_keep_their_index_entries() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run("CREATE TABLE t (id int PRIMARY KEY, n int, pad text); CREATE INDEX ON t (n)").await;
        a.run(&fill("t", "g, g, repeat('x', 600)", 1, 2500)).await;
        a.run("BEGIN; ALTER TABLE t ALTER id TYPE bigint USING abs(id)").await;
        b.run("UPDATE t SET id = -id WHERE id = 2500").await;
        for first in (1..2400).step_by(10) {
            b.run(&format!("UPDATE t SET pad = '' WHERE id BETWEEN {first} AND {first} + 9")).await;
        }
        a.run("COMMIT").await;
        assert_eq!(b.run("SELECT id FROM t WHERE n = 2500").await, "2500");
        assert_sound(&cluster, 1).await;
    });
}

#[test]
fn indexes_show_a_transaction_its_own_rows_after_a_new_column() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        let create = "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE INDEX ON t (n);
            INSERT INTO t VALUES (1, 7), (2, 8);";
        let change = "INSERT INTO t VALUES (3, 7); DELETE FROM t WHERE id = 2;
            ALTER TABLE t ADD number serial; SELECT id FROM t WHERE n IN (7, 8);
            SELECT id FROM t WHERE n = 7; ROLLBACK";
        assert_eq!(a.run(&format!("BEGIN; {create} {change}")).await, "1 3 1 3");
        a.run(create).await;
        assert_eq!(a.run(&format!("BEGIN; {change}")).await, "1 3 1 3");
    });
}

#[test]
fn indexes_that_a_new_column_leaves_shared_show_no_later_rows() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run(&bookings()).await;
        a.run("BEGIN; ALTER TABLE t ADD number serial").await;
        b.run("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (0, '2026-06-01 12:00')").await;
        assert_eq!(a.run("SELECT count(*) FROM t WHERE at = '2026-06-01 12:00'").await, "100");
    });
}

#[test]
fn a_row_is_sound_although_its_check_can_be_worked_out_only_under_its_writers_settings() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut writer = connect(&cluster, 1).await;
        writer.run("SET DateStyle = 'ISO, DMY'").await;
        writer.run("CREATE TABLE t (day text CHECK (day::date > '2000-01-01'))").await;
        writer.run("INSERT INTO t VALUES ('25/12/2020')").await;
        crate::assert_sound(&cluster, 1).await;
    });
}
