//! A table that a transaction has written anew is still the one that others use and lock.

use conclave_simulator::simulate;

use super::{fill, start};
use crate::{assert_sound, connect};

const REWRITES: [&str; 5] = [
    "ALTER TABLE t ALTER amount TYPE numeric(12, 2)",
    "ALTER TABLE t ALTER id TYPE numeric",
    "ALTER TABLE t ALTER ref TYPE numeric",
    "ALTER TABLE t ADD twice int GENERATED ALWAYS AS (2 * amount) STORED",
    "ALTER TABLE t RENAME TO u; ALTER TABLE u ALTER amount TYPE numeric; ALTER TABLE u RENAME TO t",
];

/// A lock, and a statement that must wait for it.
const OPPOSED: [(&str, &str); 9] = [
    ("LOCK t", "LOCK t IN ACCESS SHARE MODE"),
    ("LOCK t IN SHARE MODE", "UPDATE t SET amount = 5 WHERE id = 1"),
    ("TRUNCATE t, child", "INSERT INTO t VALUES (0)"),
    ("SELECT FROM t WHERE id = 1 FOR UPDATE SKIP LOCKED", "SELECT FROM t WHERE id = 1 FOR SHARE"),
    ("SELECT FROM t WHERE id < 3 FOR SHARE", "DELETE FROM t WHERE id = 2"),
    ("UPDATE t SET amount = 7 WHERE id = 1", "SELECT FROM t WHERE id = 1 FOR UPDATE"),
    ("INSERT INTO t VALUES (0)", "INSERT INTO t VALUES (0)"),
    ("INSERT INTO t VALUES (0, 0)", "INSERT INTO t VALUES (-1, 0)"),
    ("INSERT INTO child VALUES (1)", "DELETE FROM t WHERE id = 1"),
];

#[test]
fn its_locks_keep_others_out() {
    for rows in [10, 100] {
        simulate(0..1, move |world| async move {
            let cluster = start(&world).await;
            let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
            a.run(
                "CREATE TABLE t (id int PRIMARY KEY, ref int UNIQUE, code int UNIQUE, amount int)",
            )
            .await;
            a.run(
                &(fill("t", "g, g, g, 0", 1, rows)
                    + "CREATE TABLE child (n int REFERENCES t (code))"),
            )
            .await;
            for rewrite in REWRITES {
                for (lock, opponent) in OPPOSED {
                    a.run(&format!("BEGIN; {rewrite}")).await;
                    a.run(lock).await;
                    let outcome =
                        b.query(&format!("BEGIN; SET lock_timeout = 200; {opponent}")).await;
                    assert_eq!(outcome, Err("55P03".into()), "{rewrite}; {lock}");
                    b.run("ROLLBACK").await;
                    a.run("ROLLBACK").await;
                }
            }
            a.run(&format!("BEGIN; {}; UPDATE t SET amount = 7 WHERE id = 1", REWRITES[0])).await;
            b.run("SET lock_timeout = 200; UPDATE t SET amount = 8 WHERE id = 2").await;
            assert_eq!(a.run("COMMIT; SELECT sum(amount) FROM t").await, "15.00");
            assert_sound(&cluster, 2).await;
        });
    }
}
