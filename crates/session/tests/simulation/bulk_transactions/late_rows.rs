//! A row that commits while a bulk transaction is open comes before all of it, whatever the bulk transaction has gone on to do.

use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};

use super::{fill, start};
use crate::connect;

/// The late row is either numbered as the 101st, or it makes the migration run again.
#[test]
fn a_late_row_is_not_numbered_from_where_the_bulk_transaction_has_moved_its_sequence() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        const OWN: &str = "t_number_seq";
        a.run("CREATE SEQUENCE heir").await;
        for (later, sequence, next) in [
            ("PERFORM setval('t_number_seq', 7)", OWN, 8),
            ("ALTER SEQUENCE t_number_seq INCREMENT -1", OWN, 100),
            ("PERFORM nextval('t_number_seq')", OWN, 103),
            ("PERFORM setval('heir', (SELECT last_value FROM t_number_seq))", "heir", 102),
        ] {
            a.run("CREATE TABLE t (id int PRIMARY KEY)").await;
            a.run(&fill("t", "g", 1, 100)).await;
            let migration = format!("ALTER TABLE t ADD number serial; DO $$ BEGIN {later}; END $$");
            a.run(&format!("BEGIN; {migration}")).await;
            b.run("INSERT INTO t VALUES (0)").await;
            if sequence == OWN {
                a.run("COMMIT").await;
            } else {
                // Others have seen that `setval`, so only a migration that arrives whole can call another.
                assert_eq!(a.refusal("COMMIT").await, "40001");
                b.run("DELETE FROM t WHERE id = 0").await;
                let late = async {
                    world.sleep(std::time::Duration::from_secs(1)).await;
                    b.run("INSERT INTO t VALUES (0)").await
                };
                futures::future::join(a.run(&format!("{migration}; SELECT pg_sleep(2)")), late)
                    .await;
            }
            let query =
                format!("SELECT count(DISTINCT number), max(number), nextval('{sequence}') FROM t");
            assert_eq!(b.run(&query).await, format!("101|101|{next}"), "{later}");
            a.run("DROP TABLE t").await;
        }
    });
}

/// Whoever goes on from the mark would otherwise take the late row for a newer one.
#[test]
fn a_late_row_is_not_filled_beyond_a_mark_that_the_bulk_transaction_has_taken() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run("CREATE SEQUENCE shared").await;
        let mut beyond = Vec::new();
        for (kind, column, mark) in [
            ("int", "serial", "currval('t_filled_seq')"),
            ("int", "serial", "lastval()"),
            ("int", "int DEFAULT nextval('shared')", "nextval('shared')"),
            ("timestamptz", "timestamptz DEFAULT clock_timestamp()", "clock_timestamp()"),
        ] {
            a.run(&format!("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE m (mark {kind})"))
                .await;
            a.run(&fill("t", "g", 1, 100)).await;
            a.run(&format!(
                "BEGIN; ALTER TABLE t ADD filled {column}; INSERT INTO m SELECT {mark}"
            ))
            .await;
            b.run("INSERT INTO t VALUES (0)").await;
            // A run that has the late row would store another mark.
            if a.query("COMMIT").await != Err("40001".into()) {
                beyond.push(mark);
            }
            a.run("DROP TABLE t, m").await;
        }
        assert_eq!(beyond, [""; 0]);
    });
}

/// The child saw the parent and the note as they were, so the bulk transaction's delete would have failed.
fn refuses_a_late_child(bulk_transaction: &'static str) {
    simulate(0..1, move |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run("CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE)").await;
        a.run("CREATE TABLE child (code int REFERENCES t (code), notes bigint)").await;
        a.run(&(fill("t", "g, g", 1, 1000) + "CREATE TABLE notes (n int)")).await;
        a.run(&format!("BEGIN; INSERT INTO notes VALUES (1); {bulk_transaction}")).await;
        b.run("INSERT INTO child SELECT 5, count(*) FROM notes").await;
        assert_eq!(a.refusal("COMMIT").await, "40001");
    });
}

#[test]
fn a_late_child_counts_against_a_delete_that_was_rolled_back() {
    refuses_a_late_child("SAVEPOINT s; DELETE FROM t WHERE id > 1; ROLLBACK TO s");
}

#[test]
fn a_late_child_is_not_saved_by_a_parent_that_comes_again_in_a_rewritten_table() {
    refuses_a_late_child(
        "DELETE FROM t WHERE id > 1; ALTER TABLE t ADD number serial; INSERT INTO t VALUES (5, 5)",
    );
}

/// The late row breaks a rule of the bulk transaction, which has been done but not committed.
async fn commit_after_a_late_row(world: World, work: &str, late_row: &str) {
    let cluster = start(&world).await;
    let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
    a.run("CREATE TABLE t (id int PRIMARY KEY, n int, pad text)").await;
    a.run(&fill("t", "g, g", 1, 100)).await;
    a.run(&format!("BEGIN; {work}")).await;
    b.run(&format!("INSERT INTO t VALUES ({late_row})")).await;
    assert!(a.query("COMMIT").await.is_err(), "both have committed: {work}");
    assert_eq!(b.run("SELECT count(*) FROM t").await, "101");
}

#[test]
fn a_new_constraint_is_checked_against_a_late_row() {
    for work in ["ALTER TABLE t ADD CHECK (n IS NOT NULL)", "ALTER TABLE t ALTER n SET NOT NULL"] {
        let test = move |world| commit_after_a_late_row(world, work, "0, NULL");
        simulate(0..2, test);
        catch_bug_by(Bug("ConstraintIgnoresLateRows"), &["both have committed"], 0..2, test);
    }
}

#[test]
fn a_load_does_not_replace_a_late_row_with_one_of_its_keys() {
    const LOAD: &str =
        "INSERT INTO t SELECT g, g, repeat('x', 200) FROM generate_series(101, 3000) g";
    let test = |world| commit_after_a_late_row(world, LOAD, "2000, 0");
    simulate(0..2, test);
    catch_bug_by(Bug("PatchIgnoresLateKeys"), &["both have committed"], 0..2, test);
}
