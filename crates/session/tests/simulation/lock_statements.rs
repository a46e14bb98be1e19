//! `LOCK`, and the changes of schema that lock a table.

use std::time::Duration;

use conclave_simulator::simulate;
use futures::future::join;

use crate::connection::Connection;
use crate::remote_sessions::{MOVED, hot_table};
use crate::{connect, pair, start, waits_for};

const SETUP: &str = "CREATE TABLE t (id serial PRIMARY KEY, n int); INSERT INTO t (n) VALUES (1)";
const INSERT: &str = "INSERT INTO t (n) VALUES (10) RETURNING id";

/// Each with the modes that conflict with it.
const MODES: [(&str, &str); 8] = [
    ("ACCESS SHARE", ".......X"),
    ("ROW SHARE", "......XX"),
    ("ROW EXCLUSIVE", "....XXXX"),
    ("SHARE UPDATE EXCLUSIVE", "...XXXXX"),
    ("SHARE", "..XX.XXX"),
    ("SHARE ROW EXCLUSIVE", "..XXXXXX"),
    ("EXCLUSIVE", ".XXXXXXX"),
    ("ACCESS EXCLUSIVE", "XXXXXXXX"),
];

async fn verdict(client: &mut Connection, text: &str) -> char {
    let outcome = client.query(&format!("BEGIN; {text}")).await;
    client.run("ROLLBACK").await;
    outcome.err().inspect(|state| assert_eq!(state, "55P03", "{text}")).map_or('.', |_| 'X')
}

#[test]
fn each_mode_keeps_out_what_it_does_in_postgresql() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        b.run(&format!("{SETUP}; SET lock_timeout = 2000")).await;
        for (mode, conflicts) in MODES {
            a.run(&format!("BEGIN; LOCK t IN {mode} MODE")).await;
            let mut found = String::new();
            for (other, _) in MODES {
                found.push(verdict(&mut b, &format!("LOCK t IN {other} MODE NOWAIT")).await);
            }
            assert_eq!(found, conflicts, "{mode}");
            for end in ["", "; COMMIT"] {
                found.clear();
                for text in ["TABLE t", "SELECT FROM t FOR UPDATE", INSERT] {
                    found.push(verdict(&mut b, &format!("{text}{end}")).await);
                }
                assert_eq!(found, conflicts[..3], "{mode}{end}");
            }
            a.run("COMMIT").await;
        }
    });
}

#[test]
fn a_lock_waits_for_an_open_writer_and_sees_its_rows() {
    for mode in ["SHARE", "EXCLUSIVE"] {
        simulate(0..2, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            a.run(&format!("BEGIN; {INSERT}")).await;
            let close = format!("BEGIN; LOCK t IN {mode} MODE; SELECT sum(n) FROM t");
            let sum = waits_for(&world, b.run(&close), a.run(&format!("{INSERT}; COMMIT"))).await;
            assert_eq!(sum, "21");
        });
    }
}

/// The readers' table is a gate: whoever has closed it has seen all that was inserted behind it.
#[test]
fn an_exclusive_lock_waits_for_open_readers_and_new_ones_wait_behind_it() {
    simulate(0..4, |world| async move {
        let (cluster, mut reader, mut closer) = pair(&world).await;
        // Masters must not move on a whim, since waiters ask a new one in any order.
        world.heal();
        let mut late = connect(&cluster, 1 + world.seed() as u16 % 2).await;
        reader.run(&format!("{SETUP}; CREATE TABLE gate AS SELECT 1 AS day")).await;
        reader.run(&format!("BEGIN; TABLE gate; {INSERT}")).await;
        assert_eq!(verdict(&mut closer, "LOCK gate NOWAIT").await, 'X');
        let close = closer.run("LOCK gate; UPDATE gate SET day = 2; SELECT count(*) FROM t");
        let others = waits_for(&world, late.run("BEGIN; TABLE gate"), async {
            reader.run("TABLE gate; UPDATE gate SET day = 1").await;
            reader.run("COMMIT").await
        });
        assert_eq!(waits_for(&world, close, async { assert_eq!(others.await, "2") }).await, "2");
    });
}

#[test]
fn a_reader_keeps_no_lock_out_once_it_has_ended_or_gone_back() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        for (begin, end) in [("BEGIN READ ONLY", "COMMIT"), ("BEGIN; SAVEPOINT p", "ROLLBACK TO p")]
        {
            a.run(&format!("{begin}; TABLE t")).await;
            assert_eq!(verdict(&mut b, "LOCK t IN EXCLUSIVE MODE NOWAIT").await, '.');
            assert_eq!(verdict(&mut b, "LOCK t NOWAIT").await, 'X');
            a.run(end).await;
            assert_eq!(verdict(&mut b, "TABLE t; LOCK t NOWAIT").await, '.');
        }
    });
}

/// Its savepoint brings it back to its origin.
#[test]
fn nor_does_one_that_has_gone_back_on_a_hub() {
    simulate(0..4, |world| async move {
        let (_cluster, mut a, mut b) = hot_table(&world).await;
        world.heal();
        a.run("CREATE TABLE gate ()").await;
        for _ in 0..2 {
            world.sleep(Duration::from_secs(1)).await;
            for step in
                ["BEGIN", "UPDATE t SET n = n + 1 WHERE id = 1", "SAVEPOINT p", "TABLE gate"]
            {
                a.run(step).await;
            }
            assert_eq!(verdict(&mut b, "LOCK gate NOWAIT").await, 'X');
            a.run("ROLLBACK TO p").await;
            assert_eq!(verdict(&mut b, "SET LOCAL lock_timeout = 1000; LOCK gate").await, '.');
            a.run("ROLLBACK").await;
            std::mem::swap(&mut a, &mut b);
        }
    })
    .assert_reached(&[MOVED, "sql: a transaction came back from the hub"]);
}

/// The open writer has the lower key, and would be missed for good by a migration that goes on from the highest.
#[test]
fn a_change_of_a_table_commits_only_after_its_open_writers() {
    for change in [
        "ALTER TABLE t ADD COLUMN more int",
        "ALTER TABLE t ALTER n SET DEFAULT 0",
        "CREATE INDEX ON t (n)",
        "CREATE TRIGGER nothing AFTER DELETE ON t EXECUTE FUNCTION nothing()",
    ] {
        simulate(0..2, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            a.run("CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'").await;
            a.run(&format!("BEGIN; {INSERT}")).await;
            b.run(INSERT).await;
            let migrate = format!("{change}; SELECT max(id), count(*) FROM t");
            assert_eq!(waits_for(&world, b.run(&migrate), a.run("COMMIT")).await, "3|3");
        });
    }
}

const CLOSINGS: [&str; 4] = [
    "TRUNCATE gate",
    "DROP TABLE gate; CREATE TABLE gate ()",
    "ALTER TABLE gate ADD COLUMN more int",
    "DROP TABLE IF EXISTS old; ALTER TABLE gate RENAME TO old; CREATE TABLE gate ()",
];

/// It has only read the gate, but has the lower key in another table.
#[test]
fn a_change_of_a_table_commits_only_after_its_open_readers_that_have_drawn() {
    simulate(0..4, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(&format!("{SETUP}; CREATE TABLE gate ()")).await;
        for change in CLOSINGS {
            a.run("BEGIN; SELECT FROM gate").await;
            a.run(&format!("{INSERT}; SAVEPOINT p")).await;
            a.run("ROLLBACK TO p").await;
            assert_eq!(verdict(&mut b, "LOCK gate IN EXCLUSIVE MODE NOWAIT").await, '.');
            let last = b.run(INSERT).await;
            let count = format!("SELECT count(*) FROM t WHERE id <= {last}");
            let end = a.run("INSERT INTO gate SELECT WHERE false; COMMIT");
            let counted = waits_for(&world, b.run(&format!("{change}; {count}")), end).await;
            assert_eq!(counted, b.run(&count).await, "{change}");
        }
    });
}

#[test]
fn no_change_of_a_table_waits_for_a_report() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        b.run("CREATE TABLE gate (); SET lock_timeout = 5000").await;
        for begin in ["BEGIN; SELECT now()", "BEGIN READ ONLY; SELECT clock_timestamp()"] {
            for change in CLOSINGS {
                a.run(&format!("{begin}, count(*) FROM gate")).await;
                b.run(change).await;
                a.run("ROLLBACK").await;
            }
        }
        // This one may yet store its time.
        for change in CLOSINGS {
            a.run("BEGIN; SELECT clock_timestamp(), count(*) FROM gate").await;
            waits_for(&world, b.run(change), a.run("COMMIT")).await;
        }
    });
}

#[test]
fn truncate_and_drop_wait_for_open_writers_and_lockers() {
    let uses = [INSERT, "SELECT FROM t FOR SHARE", "LOCK t IN ACCESS SHARE MODE"];
    for (open, change) in uses.into_iter().flat_map(|it| [(it, "TRUNCATE t"), (it, "DROP TABLE t")])
    {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            a.run(&format!("BEGIN; {open}")).await;
            waits_for(&world, b.run(change), a.run("TABLE t; COMMIT")).await;
            assert_eq!(a.query("TABLE t").await.unwrap_or_default(), [""; 0]);
        });
    }
}

const ALTERATIONS: [&str; 5] =
    ["ADD more int", "DROP n", "RENAME n TO m", "ALTER n TYPE text USING n + 1", "RENAME TO u"];

#[test]
fn alter_table_waits_for_access_share_and_stops_no_writer_meanwhile() {
    let openings = [
        "BEGIN; LOCK t IN ACCESS SHARE MODE",
        "BEGIN; LOCK t IN ACCESS SHARE MODE NOWAIT",
        "BEGIN; SAVEPOINT s; LOCK t IN ROW SHARE MODE; ROLLBACK TO s; LOCK t IN ACCESS SHARE MODE",
        "BEGIN READ ONLY; LOCK t IN ACCESS SHARE MODE",
        "BEGIN READ ONLY ISOLATION LEVEL READ COMMITTED; SELECT 1; LOCK t IN ACCESS SHARE MODE",
    ];
    for (open, change) in openings.into_iter().flat_map(|it| ALTERATIONS.map(|own| (it, own))) {
        simulate(0..1, move |world| async move {
            let (cluster, mut a, mut b) = pair(&world).await;
            let mut c = connect(&cluster, 1).await;
            a.run(SETUP).await;
            c.run("SET lock_timeout = 1000").await;
            a.run(open).await;
            b.run("CREATE INDEX ON t (id)").await;
            let holder = async {
                c.run("UPDATE t SET id = id").await;
                let hasty = verdict(&mut c, "LOCK t IN ACCESS SHARE MODE NOWAIT").await;
                assert_eq!(hasty, 'X', "{open}; {change}");
                assert_eq!(a.run("SELECT *, n FROM t; COMMIT").await, "1|1|1", "{open}; {change}");
            };
            waits_for(&world, b.run(&format!("ALTER TABLE t {change}")), holder).await;
        });
    }
}

#[test]
fn a_writer_gets_access_share_while_alter_table_waits_for_it() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        a.run(&format!("BEGIN; {INSERT}")).await;
        let writer = async {
            a.run("LOCK t IN ACCESS SHARE MODE NOWAIT").await;
            a.run("COMMIT").await
        };
        waits_for(&world, b.run("ALTER TABLE t ADD more int"), writer).await;
    });
}

/// As `pg_dump` does.
#[test]
fn a_report_that_locks_after_its_first_query_holds_up_no_alter_table_and_sees_none() {
    for change in ALTERATIONS {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            a.run("BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY").await;
            a.run("SELECT count(*) FROM pg_class").await;
            a.run("LOCK t IN ACCESS SHARE MODE").await;
            b.run(&format!("SET lock_timeout = 1000; ALTER TABLE t {change}")).await;
            assert_eq!(a.run("SELECT *, n FROM t; COMMIT").await, "1|1|1", "{change}");
        });
    }
}

/// In PostgreSQL the change waits for the dump, and all writers behind it.
#[test]
#[should_panic(expected = "40001")]
fn known_issue_a_dump_outlives_the_rewrite_of_a_table() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(&format!("{SETUP}; INSERT INTO t (n) SELECT generate_series(1, 3000)")).await;
        a.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM pg_class")
            .await;
        a.run("LOCK t IN ACCESS SHARE MODE").await;
        let dump = async {
            world.sleep(Duration::from_secs(10)).await;
            a.run("SELECT sum(n) FROM t; COMMIT").await
        };
        join(b.run("ALTER TABLE t ALTER n TYPE text USING n + 1"), dump).await;
    });
}

#[test]
fn an_insert_waits_for_an_open_truncate_and_outlives_it() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        a.run("BEGIN; TRUNCATE t RESTART IDENTITY").await;
        waits_for(&world, b.run(INSERT), a.run("COMMIT")).await;
        assert_eq!(a.run("TABLE t").await, "1|10");
    });
}

#[test]
fn no_insert_draws_its_key_until_the_last_sharer_has_left() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        let mut c = connect(&cluster, 1).await;
        a.run(SETUP).await;
        a.run("BEGIN; LOCK t IN SHARE MODE").await;
        b.run("BEGIN; LOCK t IN SHARE MODE").await;
        a.run("COMMIT").await;
        let last = async { assert_eq!(b.run(&format!("{INSERT}; COMMIT")).await, "2") };
        assert_eq!(waits_for(&world, c.run(INSERT), last).await, "3");
    });
}

#[test]
fn two_sharers_who_both_write_are_in_a_deadlock() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        a.run("BEGIN; LOCK t IN SHARE MODE").await;
        b.run("BEGIN; LOCK t IN SHARE MODE").await;
        let (one, other) = join(a.query(INSERT), b.query(INSERT)).await;
        assert_eq!(one.err().xor(other.err()).as_deref(), Some("40P01"));
    });
}

#[test]
fn a_lock_ends_with_its_savepoint_or_its_instance() {
    for mode in ["SHARE", "ACCESS EXCLUSIVE"] {
        simulate(0..2, move |world| async move {
            let cluster = start(&world, 3).await;
            let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
            a.run(SETUP).await;
            let lock = format!("LOCK t IN {mode} MODE");
            a.run(&format!("BEGIN; SAVEPOINT p; {lock}")).await;
            waits_for(&world, b.run(INSERT), a.run("ROLLBACK TO p")).await;
            a.run(&lock).await;
            waits_for(&world, b.run(INSERT), async { cluster.node(1).kill() }).await;
        });
    }
}

#[test]
fn a_refusal_of_nowait_is_repeated_in_a_replay() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        a.run(&format!("BEGIN; {INSERT}")).await;
        assert_eq!(b.refusal("BEGIN; SAVEPOINT p; LOCK t NOWAIT").await, "55P03");
        a.run("CREATE TABLE other (); COMMIT").await;
        b.run("ROLLBACK TO p; LOCK t NOWAIT; COMMIT").await;
    })
    .assert_reached(&["sql: replayed an interactive transaction"]);
}

/// Letting go of its locks and running again does not end this cycle, since the hold stays.
#[test]
fn a_whole_transaction_whose_hold_is_in_a_deadlock_does_not_run_for_ever() {
    simulate(0..4, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(&format!("{SETUP}; CREATE TABLE rate AS SELECT 1 AS n")).await;
        a.run("BEGIN; UPDATE rate SET n = 2").await;
        let insert = async {
            world.sleep(std::time::Duration::from_secs(1)).await;
            a.query(&format!("{INSERT}; COMMIT")).await
        };
        let both = join(insert, b.query("LOCK t; UPDATE rate SET n = 3"));
        let (one, other) = world.within(std::time::Duration::from_secs(15), both).await;
        assert_eq!(one.err().xor(other.err()).as_deref(), Some("40P01"));
    });
}

/// The reader's origin is kept from going on at each point of its request in turn.
#[test]
fn a_reader_whose_first_answer_is_on_its_way_from_the_hub_is_not_passed() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = crate::remote_sessions::hot_table(&world).await;
        b.run("CREATE TABLE rates AS SELECT 1 AS n; SET lock_timeout = 300").await;
        let read = "BEGIN; UPDATE t SET n = (TABLE rates) WHERE id = 1 RETURNING n";
        for polls in 1..8 {
            let (mut reader, mut left) =
                (Box::pin(futures::future::maybe_done(a.run(read))), polls);
            std::future::poll_fn(|context| {
                left -= 1;
                let poll = reader.as_mut().poll(context);
                if left == 0 { std::task::Poll::Ready(()) } else { poll }
            })
            .await;
            world.sleep(Duration::from_millis(50)).await;
            let is_locked = b.query("BEGIN; LOCK rates").await.is_ok();
            let is_answered =
                world.runtime().timeout(Duration::from_millis(300), &mut reader).await.is_ok();
            assert!(!(is_locked && is_answered), "both have the table after {polls} polls");
            b.run("ROLLBACK").await;
            reader.await;
            a.run("ROLLBACK").await;
        }
    })
    .assert_reached(&[crate::remote_sessions::MOVED, "sql: took a lock for an open reader"]);
}

#[test]
fn an_exception_undoes_no_lock_from_before_its_block() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        b.run(&format!("{SETUP}; CREATE TABLE kept (n int); SET lock_timeout = 2000")).await;
        let undone = "BEGIN LOCK t; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END";
        a.run(&format!("BEGIN; DO $$ BEGIN LOCK kept IN SHARE MODE; {undone}; END $$")).await;
        assert_eq!(b.refusal("INSERT INTO kept VALUES (1)").await, "55P03");
    });
}

#[test]
#[should_panic(expected = "55P03")]
fn known_issue_a_lock_ends_with_the_block_that_an_exception_undoes() {
    for mode in ["SHARE", "EXCLUSIVE"] {
        simulate(0..2, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            b.run(&format!("{SETUP}; CREATE TABLE kept (n int); SET lock_timeout = 2000")).await;
            a.run(&format!(
                "BEGIN; DO $$ BEGIN LOCK kept IN {mode} MODE;
                BEGIN LOCK t IN {mode} MODE; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END; END $$"
            ))
            .await;
            for count in ["2", "3"] {
                b.run(INSERT).await;
                assert_eq!(b.refusal("INSERT INTO kept VALUES (1)").await, "55P03");
                if count == "2" {
                    assert_eq!(a.run("SELECT count(*) FROM kept").await, "0");
                }
                assert_eq!(b.run("SELECT count(*) FROM t").await, count);
            }
            a.run("COMMIT").await;
        });
    }
}

#[test]
#[should_panic(expected = "0A000")]
fn known_issue_a_report_may_keep_writers_out() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run(SETUP).await;
        a.run("BEGIN READ ONLY; LOCK t IN SHARE MODE").await;
    });
}

fn end_repeatable_read_with(statement: &'static str) {
    simulate(0..1, move |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(&format!("{SETUP}; CREATE TABLE other ()")).await;
        a.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t").await;
        b.run("UPDATE t SET n = 2").await;
        a.run(statement).await;
        a.run("COMMIT").await;
    });
}

#[test]
#[should_panic(expected = "40001")]
fn known_issue_a_repeatable_read_may_notify_after_its_rows_have_changed() {
    end_repeatable_read_with("NOTIFY done");
}

#[test]
#[should_panic(expected = "40001")]
fn known_issue_a_repeatable_read_may_lock_a_table_after_its_rows_have_changed() {
    end_repeatable_read_with("LOCK other IN SHARE MODE");
}
