//! Locks on rows and keys exclude as PostgreSQL's do, wherever their holders and waiters are connected.

use std::time::Duration;

use conclave_simulator::{World, simulate};
use futures::future::{join, join_all};

use crate::connection::{Connection, Outcome};
use crate::{connect, start};

const TABLES: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, code text UNIQUE);
    INSERT INTO t VALUES (1, 1, 'a'), (2, 9, 'b'), (3, 1, 'c');
    CREATE TABLE child (id serial PRIMARY KEY, t int REFERENCES t, code text REFERENCES t (code))";
const FREE: &str = "SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED";

/// Runs `case` with each of two clients on the hub and off it. The second gives up a wait after a second.
fn with_two(
    case: impl AsyncFn(&World, &mut Connection, &mut Connection) + Copy + Send + Sync + 'static,
) {
    for (seed, nodes) in (0..).zip([(1, 1), (1, 2), (2, 1), (2, 2)]) {
        simulate(seed..seed + 1, move |world| async move {
            let cluster = crate::bulk_transactions::start(&world).await;
            let (mut a, mut b) =
                (connect(&cluster, nodes.0).await, connect(&cluster, nodes.1).await);
            a.run(&format!("{TABLES}; SET lock_blocking_budget = 0")).await;
            b.run("SET lock_timeout = '1s'").await;
            case(&world, &mut a, &mut b).await;
        });
    }
}

async fn later(world: &World, millis: u64, client: &mut Connection, text: &str) -> Outcome {
    world.sleep(Duration::from_millis(millis)).await;
    client.query(text).await
}

/// Whether the statement waits, both as a transaction of its own and in a block. It leaves no effect.
async fn waits(client: &mut Connection, text: &str) -> bool {
    let mut errors = Vec::new();
    for text in [format!("BEGIN; {text}; ROLLBACK"), format!("BEGIN; {text}")] {
        errors.push(client.query(&text).await.err());
        client.run("ROLLBACK").await;
    }
    assert_eq!(errors[0], errors[1], "{text}");
    if let Some(state) = &errors[0] {
        assert_eq!([state, &client.refusal(text).await], ["55P03"; 2], "{text}");
    }
    errors[0].is_some()
}

#[test]
fn modes_conflict_as_in_postgresql() {
    // From the weakest. Two conflict if their strengths add up to three.
    const STATEMENTS: [(u8, &str); 10] = [
        (0, "SELECT FROM t WHERE id = 1 FOR KEY SHARE"),
        (0, "INSERT INTO child (t) VALUES (1)"),
        (0, "INSERT INTO child (code) SELECT 'a' FROM generate_series(1, 30)"),
        (1, "SELECT FROM t WHERE code = 'a' FOR SHARE"),
        (2, "SELECT FROM t WHERE id < 2 FOR NO KEY UPDATE"),
        (2, "UPDATE t SET n = n + 1 WHERE id = 1"),
        (2, "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 0 WHERE false"),
        (3, "SELECT FROM t, t other WHERE t.id = 1 AND other.id = 3 FOR UPDATE OF t"),
        (3, "UPDATE t SET code = 'z' WHERE id = 1"),
        (3, "DELETE FROM t WHERE id = 1"),
    ];
    with_two(async |_, a, b| {
        for (held, hold) in STATEMENTS {
            a.run(&format!("BEGIN; {hold}")).await;
            for (wanted, want) in STATEMENTS {
                assert_eq!(waits(b, want).await, held + wanted >= 3, "{hold}; {want}");
            }
            assert!(!waits(b, "DELETE FROM t WHERE id = 3").await, "{hold}");
            a.run("ROLLBACK").await;
        }
    });
}

#[test]
fn only_one_client_is_told_that_it_has_inserted_a_key() {
    with_two(async |world, a, b| {
        for (row, end, told) in
            [("4, 0, 'x'", "ROLLBACK", "4"), ("5, 0, 'd'", "ROLLBACK", "5"), ("4", "COMMIT", "")]
        {
            let claim = |row| {
                format!("BEGIN; INSERT INTO t VALUES ({row}) ON CONFLICT DO NOTHING RETURNING id")
            };
            assert_eq!(a.run(&claim("4, 0, 'd'")).await, "4");
            assert!(waits(b, &format!("INSERT INTO t VALUES ({row})")).await);
            assert_eq!(join(b.run(&claim(row)), later(world, 500, a, end)).await.0, told);
            b.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_waiter_reads_what_the_holder_has_committed() {
    with_two(async |world, a, b| {
        for (n, read) in (2..).zip([
            "SELECT n FROM t WHERE id = 1 FOR SHARE",
            "BEGIN; SELECT n FROM t WHERE id = 1 FOR UPDATE",
            "BEGIN; SELECT n FROM t ORDER BY code LIMIT 1 FOR UPDATE",
            "BEGIN; UPDATE t SET n = n WHERE id = 1 RETURNING n",
        ]) {
            a.run("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1").await;
            assert_eq!(join(b.run(read), later(world, 700, a, "COMMIT")).await.0, n.to_string());
            b.run("ROLLBACK").await;
        }
    });
}

#[test]
fn just_the_rows_that_are_returned_and_not_rolled_back_are_locked() {
    with_two(async |_, a, b| {
        for (hold, free) in [
            ("DELETE FROM t WHERE id = 2", "1 3"),
            ("SELECT FROM t ORDER BY n DESC LIMIT 1 FOR UPDATE", "1 3"),
            ("SELECT FROM t ORDER BY n DESC LIMIT 1 FOR SHARE SKIP LOCKED", "1 3"),
            ("SELECT FROM t ORDER BY id OFFSET 1 LIMIT 1 FOR UPDATE NOWAIT", "3"),
            ("SELECT FROM t WHERE id = 1 AND n = 9 FOR UPDATE", "1 2 3"),
            ("SELECT FROM t JOIN child ON child.t = t.id FOR UPDATE", "1 2 3"),
            ("UPDATE t SET n = 0 WHERE id = 3; SAVEPOINT s\nDELETE FROM t\nROLLBACK TO s", "1 2"),
        ] {
            for text in format!("BEGIN; {hold}").lines() {
                a.run(text).await;
            }
            assert_eq!(b.run(FREE).await, free, "{hold}");
            a.run("ROLLBACK").await;
            assert_eq!(b.run(FREE).await, "1 2 3");
        }
    });
}

#[test]
fn batches_that_skip_locked_rows_share_none_and_survive_new_rows_and_replays() {
    const TAKE: &str = "BEGIN; SELECT min(id), max(id), count(*) FROM
        (SELECT id FROM t ORDER BY id LIMIT 500 FOR UPDATE SKIP LOCKED) mine";
    with_two(async |_, a, b| {
        a.run("INSERT INTO t SELECT generate_series(4, 800)").await;
        assert_eq!(a.run(TAKE).await, "1|500|500");
        assert_eq!(b.run(TAKE).await, "501|800|300");
        a.run("ROLLBACK; INSERT INTO t VALUES (0), (801); CREATE TABLE causes_a_replay ()").await;
        b.run("DELETE FROM t WHERE id = 501").await;
        assert_eq!(a.run(&format!("SELECT count(*) FROM ({FREE}) free")).await, "502");
        b.run("COMMIT").await;
    });
}

#[test]
fn a_refusal_to_wait_is_repeated_by_a_replay() {
    with_two(async |_, a, b| {
        a.run("BEGIN; SELECT FROM t WHERE id = 1 FOR SHARE").await;
        b.run("BEGIN; SAVEPOINT s").await;
        assert_eq!(b.refusal("SELECT FROM t WHERE id = 1 FOR UPDATE NOWAIT").await, "55P03");
        a.run("COMMIT; CREATE TABLE causes_a_replay ()").await;
        b.run("ROLLBACK TO s; DELETE FROM t WHERE id = 2; COMMIT").await;
    });
}

#[test]
fn a_deadlock_of_rows_fails_one_unless_it_can_be_undone_unseen() {
    with_two(async |world, a, b| {
        let add = |id| format!("UPDATE t SET n = n + 1 WHERE id = {id};");
        a.run(&format!("BEGIN; {}", add(1))).await;
        b.run(&format!("BEGIN; {}", add(3))).await;
        let outcomes = join(a.query(&add(3)), later(world, 100, b, &add(1))).await;
        assert_eq!(outcomes, (Ok(Vec::new()), Err("40P01".to_owned())));
        let (whole, last) = (format!("ROLLBACK; {}{}", add(2), add(1)), add(2) + "COMMIT");
        join(b.run(&whole), later(world, 100, a, &last)).await.1.unwrap();
        assert_eq!(a.run("SELECT n FROM t ORDER BY id").await, "3 11 2");
    });
}

#[test]
fn a_bulk_change_locks_no_rows_but_waits_for_those_of_others() {
    with_two(async |world, a, b| {
        a.run("INSERT INTO t SELECT generate_series(4, 3000), 0").await;
        for (hold, bulk) in [
            ("SELECT FROM t WHERE id = 2000 FOR SHARE", "UPDATE t SET n = 7"),
            ("SELECT FROM t WHERE id = 2000 FOR SHARE", "UPDATE t SET n = 6 WHERE id > 1"),
            ("SELECT FROM t WHERE id = 2900 FOR KEY SHARE", "DELETE FROM t WHERE id > 2000"),
            ("INSERT INTO t VALUES (5000)", "INSERT INTO t SELECT generate_series(4000, 7000)"),
            ("SELECT FROM t WHERE id = 9 FOR UPDATE", "INSERT INTO child (t) SELECT id FROM t"),
        ] {
            a.run(&format!("BEGIN; {hold}")).await;
            assert_eq!(b.refusal(bulk).await, "55P03", "{bulk}");
            let patient = format!("BEGIN; SET LOCAL lock_timeout = 0; {bulk}; COMMIT");
            join(b.run(&patient), later(world, 2000, a, "ROLLBACK")).await.1.unwrap();
        }
        assert!(world.probe_count("sql: a bulk change met another's lock") >= 4);
        a.run("BEGIN; UPDATE t SET n = 8 WHERE id > 1").await;
        assert!(!waits(b, "UPDATE t SET n = 0 WHERE id = 2000").await);
        a.run("ROLLBACK; BEGIN; UPDATE t SET n = 8 RETURNING 1").await;
        assert!(waits(b, "UPDATE t SET n = 0 WHERE id = 2000").await);
    });
}

#[test]
fn a_replay_that_would_write_other_rows_than_it_was_answered_for_fails() {
    with_two(async |_, a, b| {
        a.run("BEGIN; INSERT INTO t SELECT 4, n FROM t WHERE id = 1").await;
        b.run("UPDATE t SET n = 5 WHERE id = 1").await;
        assert_eq!(a.refusal("COMMIT").await, "40001");
    });
}

#[test]
fn a_report_that_gets_a_lock_reads_what_its_last_holder_wrote_unless_it_named_a_level() {
    with_two(async |_, a, b| {
        for (level, seen) in [("", "2"), (", ISOLATION LEVEL REPEATABLE READ", "2")] {
            a.run(&format!("BEGIN READ ONLY{level}; SELECT FROM child")).await;
            b.run("SELECT pg_advisory_xact_lock(1); UPDATE t SET n = n + 1").await;
            a.run("SELECT pg_advisory_xact_lock(1)").await;
            assert_eq!(a.run("SELECT n FROM t WHERE id = 1; COMMIT").await, seen);
        }
    });
}

#[test]
fn open_writers_can_be_seen() {
    const WRITERS: &str = "SELECT count(*) FROM pg_locks WHERE relation = 't'::regclass
        AND mode = 'RowExclusiveLock'; SELECT count(backend_xid) FROM pg_stat_activity";
    with_two(async |_, a, b| {
        a.run("BEGIN; INSERT INTO t VALUES (4)").await;
        assert_eq!(b.run(WRITERS).await, "1 1");
        a.run("COMMIT").await;
        assert_eq!(b.run(WRITERS).await, "0 0");
        let own = "SELECT 1 FROM pg_advisory_xact_lock(7); SELECT objid FROM pg_locks";
        assert_eq!(b.run(own).await, "1 7");
    });
}

#[test]
fn a_silent_holder_loses_its_session_once_others_have_waited_thirty_seconds_in_sum() {
    for (waiters, least, most) in [(200, 250, 500), (16, 1800, 2200), (1, 29_500, 31_000)] {
        simulate(0..2, move |world| async move {
            let cluster = start(&world, 2).await;
            let mut holder = connect(&cluster, *world.choose(&[1, 2])).await;
            holder.run(TABLES).await;
            holder.run("BEGIN; UPDATE t SET n = -1000 WHERE id = 1").await;
            let began = world.elapsed();
            let pay = async |it: u16| {
                connect(&cluster, 1 + it % 2)
                    .await
                    .run("UPDATE t SET n = n + 1 WHERE id = 1")
                    .await;
                (world.elapsed() - began).as_millis()
            };
            // As its connection would, it closes once it has been ended.
            let close = async {
                let canceller = holder.session.canceller().clone();
                while canceller.termination().is_none() {
                    world.sleep(Duration::from_millis(1)).await;
                }
                assert_eq!(canceller.termination().unwrap().state.as_str(), "25P03");
                drop(holder);
            };
            let first =
                join(join_all((0..waiters).map(pay)), close).await.0.into_iter().min().unwrap();
            assert!((least..most).contains(&first), "{waiters} waited for {first} ms");
            let sum = connect(&cluster, 1).await.run("SELECT n FROM t WHERE id = 1").await;
            assert_eq!(sum, (1 + waiters).to_string());
        });
    }
}

#[test]
fn a_key_or_a_child_that_is_being_removed_is_waited_for() {
    with_two(async |world, a, b| {
        a.run("CREATE UNIQUE INDEX ON t (n) WHERE n > 5; INSERT INTO child (t) VALUES (3)").await;
        a.run("BEGIN; SELECT FROM t FOR UPDATE").await;
        assert!(!waits(b, "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING").await);
        a.run("ROLLBACK").await;
        for (removal, text) in [
            ("DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING"),
            ("DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (1, 1, 'a')"),
            ("DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (4, 1, 'a')"),
            ("UPDATE t SET code = id", "INSERT INTO t VALUES (5, 1, 'a') ON CONFLICT DO NOTHING"),
            ("UPDATE t SET n = 0", "INSERT INTO t VALUES (6, 9) ON CONFLICT DO NOTHING"),
            ("DELETE FROM child", "DELETE FROM t WHERE id = 3"),
        ] {
            a.run(&format!("BEGIN; {removal}")).await;
            assert!(waits(b, text).await, "{text}");
            let text = format!("{text} RETURNING 1");
            assert_eq!(join(b.run(&text), later(world, 500, a, "COMMIT")).await.0, "1");
        }
    });
}

#[test]
fn a_row_is_locked_before_its_trigger_is_called() {
    with_two(async |_, a, b| {
        a.run(
            "CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
             CREATE TRIGGER skip BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION skip()",
        )
        .await;
        a.run("BEGIN; UPDATE t SET n = 0 WHERE id = 1; DELETE FROM t WHERE id = 2").await;
        assert_eq!(b.run(FREE).await, "3");
        assert!(!waits(b, "INSERT INTO child (t) VALUES (1)").await);
        assert!(waits(b, "INSERT INTO child (t) VALUES (2)").await);
    });
}

/// A lock is named by its table's tree.
#[test]
fn a_table_is_not_replaced_under_a_lock() {
    for change in [
        "ALTER TABLE t ALTER n TYPE text",
        "INSERT INTO t SELECT generate_series(10, 4000)",
        "ALTER TABLE t RENAME TO old; CREATE TABLE t AS TABLE old; ALTER TABLE t ADD PRIMARY KEY (id)",
    ] {
        for lock in [
            "SELECT FROM t WHERE id = 1 FOR UPDATE",
            "INSERT INTO t VALUES (7) ON CONFLICT DO NOTHING",
            "LOCK t IN SHARE UPDATE EXCLUSIVE MODE",
        ] {
            simulate(0..1, move |world| async move {
                let cluster = crate::bulk_transactions::start(&world).await;
                let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
                let mut c = connect(&cluster, 1).await;
                a.run(TABLES).await;
                a.run(&format!("BEGIN; {lock}")).await;
                let rival = async {
                    let text = format!("BEGIN; SET LOCAL lock_timeout = 1000; {lock}");
                    let outcome = later(&world, 5000, &mut c, &text).await;
                    assert_eq!(outcome, Err("55P03".into()), "{change}; {lock}");
                    a.run("COMMIT").await;
                };
                join(b.run(change), rival).await;
            });
        }
    }
}

#[test]
fn an_upload_to_a_small_table_waits_for_no_other_rows() {
    with_two(async |_, a, b| {
        a.run("BEGIN; UPDATE t SET n = 0 WHERE id = 1").await;
        b.run("INSERT INTO t SELECT generate_series(10, 4000)").await;
        assert!(waits(b, "DELETE FROM t WHERE id = 1").await);
        a.run("COMMIT").await;
    });
}

#[test]
fn one_who_has_waited_for_a_key_draws_after_its_holder() {
    with_two(async |world, a, b| {
        const DRAW: &str = "SELECT nextval('child_id_seq')";
        a.run("BEGIN; INSERT INTO t VALUES (7)").await;
        let (first, second) = (
            format!("{DRAW}; DELETE FROM t WHERE id = 7; COMMIT"),
            format!("INSERT INTO t VALUES (7); {DRAW}"),
        );
        let (second, first) = join(b.query(&second), later(world, 500, a, &first)).await;
        assert!(first.unwrap() < second.unwrap());
    });
}

#[test]
fn draws_are_ordered_by_a_key_that_a_later_transaction_deletes() {
    for (row, draw, removal) in [
        ("7", "nextval('child_id_seq')", "DELETE FROM t WHERE id = 7"),
        ("7", "clock_timestamp()", "DELETE FROM t WHERE id = 7"),
        ("8, 0, 'x'", "nextval('child_id_seq')", "UPDATE t SET code = 'y' WHERE id = 8"),
        ("7", "nextval('child_id_seq')", "DELETE FROM t WHERE id > 3"),
    ] {
        simulate(0..2, move |world| async move {
            world.configure(|settings| settings.buggify = false);
            let cluster = crate::bulk_transactions::start(&world).await;
            // Anywhere else their locks would be real, and one would wait for the other.
            let hub = cluster.next_life(1).await.layers.database().hub_to_be().node.0;
            let (mut slow, mut quick) =
                (connect(&cluster, hub).await, connect(&cluster, hub).await);
            let mut third = connect(&cluster, 1 + world.seed() as u16 % 2).await;
            let enter = |row| format!("INSERT INTO t VALUES ({row}); SELECT {draw}");
            quick.run(TABLES).await;
            quick.run("INSERT INTO t SELECT generate_series(10, 3000)").await;
            slow.run(&enter("4, 0, 'd'")).await;
            quick.run("SELECT pg_advisory_lock(1)").await;
            let text = enter("7, 0, 'x'") + "; SELECT pg_advisory_xact_lock(1)";
            let overtake = async {
                let drawn = later(&world, 300, &mut quick, &enter(row)).await;
                third.run(removal).await;
                quick.run("SELECT pg_advisory_unlock(1)").await;
                drawn
            };
            let (second, first) = join(slow.query(&text), overtake).await;
            assert!(first.unwrap() < second.unwrap(), "out of order: {removal}");
        });
    }
}

#[test]
fn the_keys_that_a_bulk_delete_returns_are_waited_for() {
    with_two(async |world, a, b| {
        for (end, text, told) in [
            ("COMMIT", "(2000)", "1"),
            ("COMMIT", "(2000) ON CONFLICT DO NOTHING", "1"),
            ("COMMIT", "(9000, 0, '2000') ON CONFLICT DO NOTHING", "1"),
            ("ROLLBACK", "(2000) ON CONFLICT DO NOTHING", ""),
        ] {
            a.run("DELETE FROM t WHERE id > 3").await;
            a.run("INSERT INTO t SELECT n, 0, n FROM generate_series(4, 3000) n").await;
            let ingested_runs = world.probe_count("sql: made a patch of a large change");
            a.run("BEGIN; DELETE FROM t WHERE id > 3 RETURNING id").await;
            assert!(world.probe_count("sql: made a patch of a large change") > ingested_runs);
            let text = format!("INSERT INTO t VALUES {text} RETURNING 1");
            assert!(waits(b, &text).await, "{text}");
            let patient = format!("SET LOCAL lock_timeout = 0; {text}");
            assert_eq!(join(b.run(&patient), later(world, 500, a, end)).await.0, told);
        }
    });
}

#[test]
fn a_bulk_change_waits_for_a_key_or_a_child_that_is_being_removed() {
    with_two(async |world, a, b| {
        a.run("INSERT INTO t VALUES (2000)").await;
        b.run("SET lock_timeout = 0").await;
        for (removal, bulk) in [
            ("DELETE FROM t WHERE id = 2000", "INSERT INTO t SELECT generate_series(4, 3000)"),
            ("DELETE FROM child", "DELETE FROM t WHERE id > 3"),
        ] {
            a.run("INSERT INTO child (t) SELECT id FROM t WHERE id = 2500").await;
            a.run(&format!("BEGIN; {removal}")).await;
            let ingested_runs = world.probe_count("sql: made a patch of a large change");
            join(b.run(bulk), later(world, 3000, a, "COMMIT")).await.1.unwrap();
            assert!(world.probe_count("sql: made a patch of a large change") > ingested_runs);
        }
    });
}

/// Its locks are then the hub's to keep, since they go to the origin only with an answer.
#[test]
fn one_who_waits_on_the_hub_with_a_lent_row_loses_its_session_too() {
    const LEND: &str = "CREATE ROLE bank LOGIN;
        CREATE PROCEDURE clear() SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN UPDATE t SET n = 0 WHERE id = 1; END';
        GRANT EXECUTE ON PROCEDURE clear TO bank";
    for (begin, is_lent) in [("BEGIN;", true), ("", true), ("BEGIN;", false), ("", false)] {
        simulate(0..2, move |world| async move {
            world.configure(|settings| settings.buggify = false);
            let (cluster, mut idler, _) = crate::remote_sessions::hot_table(&world).await;
            let hub = cluster.next_life(1).await.layers.database().hub_to_be().node.0;
            idler.run(LEND).await;
            let (engine, user) =
                (cluster.next_life(hub % 2 + 1).await.layers, ["conclave", "bank"]);
            let mut blocker = Connection::new(engine, user[usize::from(is_lent)], !is_lent);
            blocker.run("CALL clear()").await;
            idler.run("BEGIN; UPDATE t SET n = 0 WHERE id = 2").await;
            let text = format!("{begin} CALL clear(); SELECT pg_advisory_xact_lock(7)");
            idler.run("SELECT pg_advisory_xact_lock(7)").await;
            let pay = async |_| {
                let mut client = connect(&cluster, hub).await;
                later(&world, 3000, &mut client, "BEGIN; UPDATE t SET n = n + 1 WHERE id = 1")
                    .await
                    .unwrap();
                client.run("COMMIT").await;
            };
            let block = async move { blocker.query(&text).await.err() };
            let mut all = std::pin::pin!(join(block, join_all((0..16).map(pay))));
            let ended = world.runtime().timeout(Duration::from_secs(10), &mut all).await;
            assert_eq!(ended.ok().and_then(|it| it.0).as_deref(), is_lent.then_some("25P03"));
            if !is_lent {
                assert_eq!(join(all, idler.run("COMMIT")).await.0.0, None);
            }
        })
        .assert_reached(&["sql: a transaction is still queued on the hub"]);
    }
}

#[test]
fn a_holder_that_waits_for_a_table_or_an_advisory_lock_keeps_its_session() {
    const CREDIT: &str = "UPDATE t SET n = n + 1 WHERE id = 1";
    const KEY: &str = "SELECT pg_advisory_xact_lock(7)";
    for (held, wanted) in
        [("LOCK fees", "DELETE FROM fees"), ("LOCK fees", "TABLE fees"), (KEY, KEY)]
    {
        simulate(0..2, move |world| async move {
            let cluster = start(&world, 2).await;
            let (mut payment, mut office) =
                (connect(&cluster, 1).await, connect(&cluster, 2).await);
            office.run(&format!("{TABLES}; CREATE TABLE fees (n int)")).await;
            office.run(&format!("BEGIN; {held}")).await;
            payment.run(&format!("BEGIN; {CREDIT}")).await;
            let queue =
                (0..20).map(async |it| connect(&cluster, 1 + it % 2).await.run(CREDIT).await);
            let pay = async move { payment.run(wanted).await + &payment.run("COMMIT").await };
            let release = later(&world, 6000, &mut office, "COMMIT");
            tokio::join!(biased; pay, join_all(queue), release).2.unwrap();
        });
    }
}

#[test]
fn one_that_waits_to_draw_under_a_row_goes_to_the_hub_once_that_is_hot() {
    const POST: &str = "UPDATE t SET n = n + 1 WHERE id = 1;
        INSERT INTO entries (n) SELECT n FROM t WHERE id = 1";
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2).await;
        let mut holder = connect(&cluster, 1).await;
        holder.run(&format!("{TABLES}; SET lock_blocking_budget = 0")).await;
        holder.run("CREATE TABLE entries (id serial PRIMARY KEY, n int)").await;
        holder.run("BEGIN; UPDATE t SET n = 10 WHERE id = 1").await;
        let post = async |node| connect(&cluster, node).await.run(POST).await;
        let heat = async |node| {
            let mut client = connect(&cluster, node).await;
            world.sleep(Duration::from_millis(500)).await;
            for _ in 0..100 {
                later(&world, 10, &mut client, "UPDATE t SET n = n + 1 WHERE id = 2")
                    .await
                    .unwrap();
            }
        };
        let release = async {
            join_all([1, 2].map(heat)).await;
            assert_eq!(holder.run("SELECT count(*) FROM entries").await, "0");
            holder.run("COMMIT").await;
        };
        join(join_all([1, 2, 1, 2].map(post)), release).await;
        assert_eq!(holder.run("SELECT n FROM entries ORDER BY id").await, "11 12 13 14");
    })
    .assert_reached(&["sql: left the queue of a row that had become hot"]);
}

#[test]
fn a_crowd_that_is_first_to_draw_under_a_lock_takes_no_real_ones() {
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let cluster = start(&world, 1).await;
        let mut clients = join_all((0..40).map(|_| connect(&cluster, 1))).await;
        clients[0]
            .run(&format!("{TABLES}; CREATE TABLE entries (n int PRIMARY KEY, at timestamptz)"))
            .await;
        let post = "UPDATE t SET n = n + 1 WHERE id = 1;
            INSERT INTO entries SELECT n, clock_timestamp() FROM t WHERE id = 1";
        join_all(clients.iter_mut().map(|client| client.run(post))).await;
        assert_eq!(world.probe_count("sql: a draw made its locks real"), 0);
        let in_order =
            "SELECT count(*) FROM entries a JOIN entries b ON b.n = a.n + 1 AND b.at >= a.at";
        assert_eq!(clients[0].run(in_order).await, "39");
    });
}

/// Their origin has the row as they begin, and they wait for the leaf of a key that cannot be predicted.
///
/// Mostly they then stop at the row's leaf, before they can lose. One that has drawn from a sequence does not. So to
/// make them lose, they draw first, and are kept waiting until the row's table is hot.
async fn post_behind_a_paused_leaf(world: World, must_lose: bool) {
    const POST: &str = "UPDATE t SET n = n + 1 WHERE id = 1;
        INSERT INTO entries SELECT n FROM t WHERE id = 1";
    let text = &if must_lose { format!("SELECT nextval('s'); {POST}") } else { POST.into() };
    world.configure(|settings| settings.buggify = false);
    let cluster = start(&world, 3).await;
    world.sleep(Duration::from_secs(2)).await;
    let router = |node| cluster.life(node).unwrap().layers.router().statistics();
    let hub = router(1).hub.unwrap().node.0;
    let (origin, keeper) = (hub % 3 + 1, (hub + 1) % 3 + 1);
    let mut clients = join_all((0..60).map(|at| connect(&cluster, [origin, hub][at % 2]))).await;
    clients[0].run(&format!("{TABLES}; CREATE TABLE entries (n int PRIMARY KEY)")).await;
    let mut heaters = Vec::new();
    if must_lose {
        clients[0].run("CREATE SEQUENCE s CACHE 100").await;
        heaters = join_all([origin, hub].map(|node| connect(&cluster, node))).await;
    }
    clients[1].run(text).await;
    clients[0].run(text).await;
    connect(&cluster, keeper).await.run("INSERT INTO entries VALUES (1)").await;
    cluster.node(keeper).pause();
    let heat = async |client: &mut Connection| {
        world.sleep(Duration::from_millis(50)).await;
        while router(origin).hot_trees == 0 {
            later(&world, 5, client, "UPDATE t SET n = n + 1 WHERE id = 2").await.unwrap();
        }
    };
    let resume = async {
        join(join_all(heaters.iter_mut().map(heat)), world.sleep(Duration::from_millis(500))).await;
        cluster.node(keeper).resume();
    };
    let post = |(at, client)| later(&world, at as u64 % 2 * 20, client, text);
    let (outcomes, ()) = join(join_all(clients.iter_mut().enumerate().map(post)), resume).await;
    assert!(outcomes.iter().all(Result::is_ok));
    assert_eq!(clients[0].run("SELECT count(*), max(n) FROM entries").await, "63|63");
    assert!(!must_lose || world.probe_count("sql: a loser followed its rows to their home") > 0);
}

#[test]
fn whoever_loses_at_its_origin_goes_to_the_hub_and_takes_effect_once() {
    simulate(0..16, |world| post_behind_a_paused_leaf(world, true));
    simulate(0..64, |world| post_behind_a_paused_leaf(world, false));
}

#[test]
fn large_work_shares_the_key_of_no_row_that_has_been_deleted() {
    simulate(0..2, async |world| {
        let (_cluster, mut client, mut other) = crate::pair(&world).await;
        other.run("CREATE TABLE upload (); CREATE TABLE parents (id int PRIMARY KEY, n int); INSERT INTO parents VALUES (1, 0), (2, 0)").await;
        client.run("BEGIN; LOCK upload; INSERT INTO upload DEFAULT VALUES").await;
        other.run("UPDATE parents SET n = 1 WHERE id = 1").await;
        client.run("SELECT FROM parents WHERE id = 1").await;
        other.run("DELETE FROM parents WHERE id = 2").await;
        assert_eq!(client.run("SELECT id FROM parents FOR KEY SHARE").await, "1");
    });
}
