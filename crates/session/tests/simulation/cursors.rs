//! A cursor gives the rows that there were when it was opened, or its transaction gets 40001.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_session::Request;
use conclave_simulator::{World, catch_bug, simulate};
use futures::future::join;

use crate::connection::{Connection, Outcome, extended};
use crate::read_committed::{GRANT, log_in};
use crate::{connect, pair};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, unread int, pad text);
    CREATE TABLE log (n int);
    CREATE FUNCTION balance(k int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
        RAISE NOTICE 'asked'; RETURN (SELECT n FROM t WHERE id = k);
    END $$;
    CREATE FUNCTION echo(k int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN k; END';
    CREATE FUNCTION listing() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
        RETURN QUERY SELECT n FROM t ORDER BY id;
    END $$";
const FILL: &str =
    "DELETE FROM t; INSERT INTO t SELECT generate_series(1, 20), 0, 0, repeat('x', 500)";
const WRITE: &str = "INSERT INTO log VALUES (1)";
const PLAIN: &str = "SELECT n FROM t ORDER BY id";
const QUERIES: [&str; 5] = [
    PLAIN,
    "SELECT n FROM t WHERE id IN (1, 20) ORDER BY id",
    "SELECT balance(k) FROM generate_series(1, 20) k",
    "SELECT echo(n) FROM t ORDER BY id",
    "SELECT * FROM listing()",
];
const CREDIT: &str = "UPDATE t SET n = 1 WHERE id = 20";
const UNSEEN: &str = "UPDATE t SET unread = 1 WHERE id IN (1, 20)";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Declared,
    Held,
    Portal,
}

const KINDS: [Kind; 3] = [Kind::Declared, Kind::Held, Kind::Portal];

impl Kind {
    /// Takes its first row too.
    async fn open(self, client: &mut Connection, query: &str) {
        if self != Self::Portal {
            let hold = if self == Self::Held { "WITH HOLD" } else { "" };
            client.run(&format!("DECLARE c CURSOR {hold} FOR {query}; FETCH c")).await;
            return;
        }
        let [parse, Request::Bind(mut bind), ..] = extended(query, &[], 0) else {
            unreachable!("a statement is bound once it is parsed")
        };
        bind.portal = "p".into();
        let first = Request::Execute { portal: "p".into(), row_limit: 1 };
        client.send([parse, Request::Bind(bind), first, Request::Sync]).await.unwrap();
    }

    async fn fetch(self, client: &mut Connection, row_limit: u32) -> Outcome {
        let execute = Request::Execute { portal: "p".into(), row_limit };
        match self {
            Self::Portal => client.send([execute, Request::Sync]).await,
            _ => client.query(&format!("FETCH {row_limit} c")).await,
        }
    }

    async fn rest(self, client: &mut Connection) -> Outcome {
        let mut rows = Vec::new();
        for _ in 0..3 {
            rows.extend(self.fetch(client, 10).await?);
        }
        Ok(rows)
    }
}

/// Returns whether the transaction has got through. If it has not, it must have got 40001.
async fn read_beside(
    (client, other): (&mut Connection, &mut Connection),
    (kind, query): (Kind, &str),
    [begin, change, between]: [&str; 3],
) -> bool {
    let case = format!("{begin}; {kind:?} {query}; [{change}]; {between}");
    other.run(FILL).await;
    client.run(begin).await;
    let expected = other.query(query).await.unwrap().split_off(1);
    kind.open(client, query).await;
    other.run(change).await;
    let outcome = async {
        client.query(between).await?;
        assert_eq!(kind.rest(client).await?, expected, "{case}");
        client.query("COMMIT").await
    };
    let error = outcome.await.err();
    assert!(error.as_ref().is_none_or(|it| it == "40001"), "{case}: {error:?}");
    client.run("ROLLBACK; CLOSE ALL").await;
    error.is_none()
}

#[test]
fn a_serializable_cursor_is_failed_only_by_a_commit_that_it_would_show() {
    for query in QUERIES {
        simulate(0..3, move |world| async move {
            let (_cluster, mut client, mut other) = pair(&world).await;
            other.run(SCHEMA).await;
            let cursor = (KINDS[world.seed() as usize % KINDS.len()], query);
            for (first, between, is_reader) in [
                ("", "", true),
                ("", WRITE, false),
                ("", "LOCK log; INSERT INTO log VALUES (1)", false),
                (WRITE, "", false),
                ("UPDATE t SET unread = 2 WHERE id = 9", "DELETE FROM t WHERE id = 10", false),
            ] {
                for change in [CREDIT, UNSEEN] {
                    let steps = [&format!("BEGIN; {first}"), change, between];
                    let is_through = read_beside((&mut client, &mut other), cursor, steps).await;
                    let is_short = cursor.0 == Kind::Portal && QUERIES[1..3].contains(&query);
                    let may_fail = change == CREDIT && (!is_reader || is_short);
                    assert!(is_through || may_fail, "{cursor:?}, {steps:?} is refused");
                }
            }
        });
    }
}

#[test]
fn no_level_shows_a_cursor_a_row_that_has_come_gone_or_been_written_anew() {
    let changes = [
        CREDIT,
        "INSERT INTO t VALUES (21, 0)",
        "DELETE FROM t WHERE id = 20",
        "ALTER TABLE t ALTER n TYPE int USING n + id / 20",
    ];
    for query in [
        PLAIN,
        "SELECT n FROM t WHERE random() < 2 ORDER BY id",
        "SELECT balance(k) FROM generate_series(1, 20) k WHERE random() < 2",
        "SELECT echo(balance(k)) FROM generate_series(1, 20) k",
        "SELECT echo((SELECT n FROM t WHERE id = k)) FROM generate_series(1, 20) k",
    ] {
        simulate(0..3, move |world| async move {
            let (_cluster, mut client, mut other) = pair(&world).await;
            other.run(SCHEMA).await;
            let cursor = (KINDS[world.seed() as usize % KINDS.len()], query);
            for level in ["", "ISOLATION LEVEL READ COMMITTED", "ISOLATION LEVEL REPEATABLE READ"] {
                for (first, between) in
                    [("", "SELECT sum(n) FROM t"), ("", WRITE), (WRITE, ""), (WRITE, "LOCK t")]
                {
                    for change in changes {
                        let steps = [&format!("BEGIN {level}; {first}"), change, between];
                        // A change of schema would wait for the cursor.
                        if !change.starts_with("ALTER") || first.is_empty() {
                            read_beside((&mut client, &mut other), cursor, steps).await;
                        }
                    }
                }
            }
        });
    }
}

#[test]
fn a_cursor_of_read_committed_outlasts_any_commit_beside_its_own_writes() {
    simulate(0..3, async |world| {
        let (cluster, _, mut other) = pair(&world).await;
        other.run(&format!("{SCHEMA}; {GRANT}")).await;
        let (mut client, kind) =
            (log_in(&cluster, 1).await, KINDS[world.seed() as usize % KINDS.len()]);
        for query in &QUERIES[..3] {
            for begin in ["BEGIN", "BEGIN READ ONLY", "BEGIN; INSERT INTO log VALUES (1)"] {
                for between in ["", "SELECT sum(n) FROM t", "DELETE FROM t"] {
                    let steps = [begin, "UPDATE t SET n = 1", between];
                    if !begin.ends_with("ONLY") || !between.starts_with("DELETE") {
                        let reading = read_beside((&mut client, &mut other), (kind, query), steps);
                        assert!(reading.await, "{kind:?} {query}, {steps:?} is refused");
                    }
                }
            }
        }
        other.run(FILL).await;
        client.run("BEGIN; UPDATE t SET n = 7, pad = repeat('y', 9000) WHERE id = 19").await;
        kind.open(&mut client, "SELECT n, length(pad) FROM t WHERE id > 17 ORDER BY id").await;
        other.run(CREDIT).await;
        client.run("UPDATE t SET n = 8").await;
        assert_eq!(kind.rest(&mut client).await.unwrap(), ["7|9000", "0|500"]);
    });
}

#[test]
fn what_its_transaction_changes_after_reading_it_ahead_fails_no_cursor() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(SCHEMA).await;
        for between in [
            "UPDATE t SET n = 9; CREATE INDEX ON t (n)",
            "DELETE FROM log; SET LOCAL search_path = ''",
            "TRUNCATE t",
            "ALTER TABLE t ALTER unread TYPE bigint",
            "DROP FUNCTION balance",
        ] {
            let (cursor, steps) = ((Kind::Portal, QUERIES[2]), ["BEGIN", UNSEEN, between]);
            assert!(read_beside((&mut client, &mut other), cursor, steps).await, "{between}");
        }
    });
}

/// So asyncpg asks for a single row. On a snapshot, a payment would go on to read old balances.
#[test]
fn a_portal_that_has_given_its_only_row_needs_no_snapshot() {
    simulate(0..1, async |world| {
        world.configure(|settings| settings.buggify = false);
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(SCHEMA).await;
        for query in [
            "SELECT n FROM t WHERE id = 1",
            "SELECT b.n FROM t a JOIN t b ON b.id = a.id + 1 WHERE a.id = 1",
            "SELECT * FROM balance(1)",
            "SELECT DISTINCT n FROM t WHERE id = 1",
            "SELECT n FROM t WHERE id = 1 UNION ALL SELECT 0",
        ] {
            other.run(FILL).await;
            client.run("BEGIN").await;
            Kind::Portal.open(&mut client, query).await;
            other.run(CREDIT).await;
            assert_eq!(client.run("SELECT n FROM t WHERE id = 20; COMMIT").await, "1", "{query}");
        }
    });
}

fn read_a_range_beside(condition: &'static str, change: &'static str) {
    simulate(0..2, move |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(SCHEMA).await;
        let query = format!("SELECT n FROM t WHERE id < 15 AND {condition} ORDER BY id");
        let steps = ["BEGIN; INSERT INTO log VALUES (1)", change, ""];
        let is_through =
            read_beside((&mut client, &mut other), (Kind::Portal, &query), steps).await;
        assert!(is_through, "it is refused for what it does not show");
    });
}

#[test]
fn neither_a_row_beyond_its_range_nor_a_new_index_fails_a_cursor() {
    read_a_range_beside("random() < 2", CREDIT);
    read_a_range_beside("true", "CREATE INDEX ON t (unread)");
}

#[test]
fn a_cursor_with_a_volatile_condition_outlasts_a_change_that_it_does_not_show() {
    for condition in ["random() < 2", "echo(n) = 0", "clock_timestamp() > now() - interval '1h'"] {
        read_a_range_beside(condition, "UPDATE t SET unread = 1");
    }
}

#[test]
fn a_twin_repeats_no_volatile_call_and_notices_other_arguments() {
    simulate(0..3, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(&format!("{SCHEMA}; {FILL}")).await;
        let logged = "CREATE FUNCTION logged(k int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO log VALUES (k); RETURN k; END $$";
        other.run(logged).await;
        let kind = KINDS[world.seed() as usize % KINDS.len()];
        client.run(&format!("BEGIN; {WRITE}")).await;
        kind.open(&mut client, "SELECT id FROM t WHERE logged(id) % 5 = 0 ORDER BY id").await;
        other.run(UNSEEN).await;
        assert_eq!(kind.rest(&mut client).await.unwrap(), ["10", "15", "20"]);
        assert_eq!(client.run("SELECT count(*) FROM log; COMMIT; CLOSE ALL").await, "21");
        for condition in ["echo(n) = 0", "echo(balance(id)) = 0", "(SELECT echo(n)) = 0"] {
            let query = format!("SELECT id FROM t WHERE {condition} ORDER BY id");
            let steps = ["BEGIN; INSERT INTO log VALUES (1)", CREDIT, ""];
            assert!(!read_beside((&mut client, &mut other), (kind, &query), steps).await);
        }
    });
}

#[test]
fn a_cursor_outlasts_the_death_of_an_instance_that_has_changed_none_of_its_rows() {
    let cases = [(WRITE, ""), (WRITE, CREDIT), ("", CREDIT), (WRITE, "UPDATE t SET n = 1")];
    for (first, change) in cases {
        simulate(0..3, move |world| async move {
            world.configure(|settings| settings.buggify = false);
            let (cluster, mut client, mut other) = pair(&world).await;
            other.run(&format!("{SCHEMA}; {FILL}")).await;
            let kind = KINDS[world.seed() as usize % KINDS.len()];
            client.run(&format!("BEGIN; {first}")).await;
            kind.open(&mut client, "SELECT balance(k) FROM generate_series(1, 15) k").await;
            other.run(&format!("{WRITE}; {}", change.replace("= 1", "= sign(id - 1)"))).await;
            cluster.node(2).kill();
            let rest = kind.rest(&mut client).await;
            let may_fail = change == cases[3].1 && rest == Err("40001".into());
            assert!(may_fail || rest == Ok(vec!["0".to_owned(); 14]), "{change}: {rest:?}");
        });
    }
}

#[test]
fn a_twin_sends_no_notices() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(SCHEMA).await;
        let steps = ["BEGIN; INSERT INTO log VALUES (1)", UNSEEN, ""];
        assert!(read_beside((&mut client, &mut other), (Kind::Portal, QUERIES[2]), steps).await);
        // One is for the `ROLLBACK` after its commit.
        assert_eq!(client.inbox.notices, 20 + 1);
    })
    .assert_reached(&["sql: compared a cursor with its twin"]);
}

#[test]
fn a_routines_cursors_and_loops_show_no_half_of_a_transfer() {
    let bodies = [
        "FOR r IN SELECT id, n, clock_timestamp() FROM t ORDER BY id LOOP",
        "OPEN c; LOOP FETCH c INTO r; EXIT WHEN NOT found;",
        "FOR r IN c LOOP",
    ];
    simulate(0..2, move |world| async move {
        let (cluster, plain, mut other) = pair(&world).await;
        other.run(&format!("{SCHEMA}; {FILL}; {GRANT}")).await;
        for mut client in [plain, log_in(&cluster, 1).await] {
            for (body, first) in bodies.into_iter().flat_map(|it| [(it, ""), (it, WRITE)]) {
                let sum = format!(
                    "DO $$ DECLARE r record; sum int := 0; c CURSOR FOR SELECT id, echo(n) AS n FROM t;
                    BEGIN {body} sum := sum + r.n; PERFORM pg_sleep(1) WHERE r.id = 1; END LOOP;
                    ASSERT sum = 0; END $$"
                );
                let transfer = async {
                    world.sleep(Duration::from_millis(500)).await;
                    other.run("UPDATE t SET n = n + sign(id - 2) WHERE id IN (1, 20)").await
                };
                client.run(&format!("BEGIN; {first}")).await;
                join(client.run(&sum), transfer).await;
                client.run("COMMIT").await;
            }
        }
    });
}

const LOCKING_QUERIES: [&str; 5] = [
    "SELECT id FROM t WHERE n = 0 FOR UPDATE",
    "SELECT id FROM t WHERE n = 0 ORDER BY id LIMIT 17 FOR UPDATE SKIP LOCKED",
    "SELECT echo(id) FROM t WHERE n = 0 AND random() < 2 ORDER BY id + 0 FOR SHARE",
    "SELECT a.id FROM t a JOIN t b USING (id) WHERE b.n = 0 ORDER BY id FOR UPDATE OF a",
    "SELECT a.id FROM t a LEFT JOIN t b ON b.id = a.id + 50 WHERE a.n = 0 FOR UPDATE OF a",
];
const GAPS: &str = "DELETE FROM t WHERE id = 15; UPDATE t SET n = 1 WHERE id = 16; COMMIT; BEGIN";
const ARRIVALS: [&str; 2] =
    ["INSERT INTO t VALUES (15, 0), (21, 0)", "UPDATE t SET n = 0 WHERE id = 16"];

#[test]
fn a_cursor_that_locks_gives_no_row_that_has_been_added_or_has_come_to_fit() {
    simulate(0..2, async |world| {
        let (cluster, mut serializable, mut other) = pair(&world).await;
        other.run(&format!("{SCHEMA}; {GRANT}")).await;
        let kind = [Kind::Declared, Kind::Portal][world.seed() as usize % 2];
        let mut committed = log_in(&cluster, 1).await;
        for (query, change) in LOCKING_QUERIES.iter().flat_map(|it| ARRIVALS.map(|by| (*it, by))) {
            let (cursor, steps) = ((kind, query), [GAPS, change, ""]);
            for client in [&mut serializable, &mut committed] {
                let is_through = read_beside((client, &mut other), cursor, steps).await;
                assert_eq!(is_through, query == LOCKING_QUERIES[1], "{query}");
            }
            let steps =
                [GAPS, "UPDATE t SET unread = 1 WHERE id = 20; INSERT INTO t VALUES (21, 1)", ""];
            let is_through = read_beside((&mut serializable, &mut other), cursor, steps).await;
            // A join reads that row without a lock too.
            let is_refused = query.contains("random") || query.contains("JOIN");
            assert!(is_through != is_refused, "{query}");
        }
        for (query, change) in [
            ("SELECT echo(id) FROM t FOR UPDATE SKIP LOCKED", ARRIVALS[0]),
            (LOCKING_QUERIES[0], "UPDATE t SET id = 30 WHERE id = 20"),
        ] {
            assert!(
                !read_beside((&mut committed, &mut other), (kind, query), [GAPS, change, ""]).await
            );
        }
        let nested = "SELECT id FROM generate_series(1, 21) k,
            LATERAL (SELECT id FROM t WHERE id = k AND n = 0 LIMIT 1 FOR UPDATE) locked";
        for (change, is_through) in [("", true), (ARRIVALS[0], false), (ARRIVALS[1], false)] {
            let reading =
                read_beside((&mut committed, &mut other), (kind, nested), [GAPS, change, ""]);
            assert_eq!(reading.await, is_through, "{change}");
        }
    });
}

#[test]
fn a_cursor_that_locks_gives_the_latest_values_of_the_rows_that_still_fit() {
    simulate(0..2, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(&format!("{SCHEMA}; {FILL}")).await;
        let kind = [Kind::Declared, Kind::Portal][world.seed() as usize % 2];
        client.run("BEGIN; INSERT INTO t VALUES (21, 2)").await;
        kind.open(&mut client, "SELECT id, n FROM t WHERE id > 16 AND n < 5 FOR UPDATE").await;
        other
            .run(&format!(
                "DELETE FROM t WHERE id = 18; UPDATE t SET n = 5 WHERE id = 19; {CREDIT}"
            ))
            .await;
        client.run("INSERT INTO t VALUES (22, 0)").await;
        assert_eq!(kind.rest(&mut client).await.unwrap(), ["20|1", "21|2"]);
        client.run("LOCK log; COMMIT").await;
    });
}

fn lock_beside_a_new_row(query: &'static str, id: u8) {
    simulate(0..2, move |world| async move {
        let (cluster, serializable, mut other) = pair(&world).await;
        other.run(&format!("{SCHEMA}; {GRANT}")).await;
        let kind = [Kind::Declared, Kind::Portal][world.seed() as usize % 2];
        for mut client in [log_in(&cluster, 1).await, serializable] {
            let steps = [GAPS, &format!("INSERT INTO t VALUES ({id}, 0)"), ""];
            let is_through = read_beside((&mut client, &mut other), (kind, query), steps).await;
            assert!(is_through, "it is refused: {query}");
        }
    });
}

#[test]
fn a_cursor_that_locks_passes_over_rows_that_were_added_after_its_last() {
    lock_beside_a_new_row(LOCKING_QUERIES[0], 21);
    lock_beside_a_new_row("SELECT id FROM t WHERE n = 0 ORDER BY n, id FOR SHARE", 21);
}

/// It may be one of those to come, with a new key.
#[test]
#[should_panic(expected = "it is refused")]
fn known_issue_a_cursor_that_locks_passes_over_rows_that_were_added_among_its_own() {
    lock_beside_a_new_row(LOCKING_QUERIES[0], 15);
}

#[test]
fn a_cursor_that_locks_passes_over_no_row_with_a_new_key_and_locks_no_new_one() {
    simulate(0..2, async |world| {
        let (cluster, _, mut other) = pair(&world).await;
        other.run(&format!("{SCHEMA}; {GRANT}")).await;
        let kind = [Kind::Declared, Kind::Portal][world.seed() as usize % 2];
        let mut client = log_in(&cluster, 1).await;
        for query in [
            "SELECT n FROM t FOR UPDATE",
            "SELECT n FROM t OFFSET 1 FOR UPDATE",
            "SELECT generate_series(n, 1) FROM t WHERE id > 17 FOR UPDATE",
        ] {
            for id in [18, 19, 20] {
                let steps = ["BEGIN", &format!("UPDATE t SET id = 30 WHERE id = {id}"), ""];
                // The first row is locked.
                if id > 18 || !query.contains("series") {
                    assert!(!read_beside((&mut client, &mut other), (kind, query), steps).await);
                }
            }
        }
        other.run(FILL).await;
        client.run("BEGIN").await;
        kind.open(&mut client, LOCKING_QUERIES[0]).await;
        other.run("INSERT INTO t VALUES (21, 0)").await;
        assert_eq!(kind.rest(&mut client).await.unwrap().len(), 19);
        other.run("SELECT FROM t WHERE id = 21 FOR UPDATE NOWAIT").await;
    });
}

#[test]
fn a_cursor_that_locks_shows_no_later_rows_of_its_other_tables() {
    const ROWS: &str = "DELETE FROM log; DELETE FROM jobs;
        INSERT INTO log VALUES (0); INSERT INTO jobs SELECT generate_series(1, 21)";
    let queries = [
        "SELECT id, n FROM t WHERE EXISTS (SELECT FROM log WHERE log.n <= t.n FOR SHARE)",
        "(SELECT * FROM (SELECT id, 0 FROM jobs WHERE id = 1 FOR UPDATE) j) UNION ALL SELECT id, n FROM t",
        "SELECT id, n FROM jobs JOIN t USING (id) ORDER BY id FOR UPDATE OF jobs",
        "SELECT id, n FROM jobs LEFT JOIN t USING (id) ORDER BY id FOR UPDATE OF jobs",
        "SELECT id, (SELECT n FROM t WHERE t.id = jobs.id) FROM jobs FOR UPDATE",
        "SELECT id, balance(id) FROM jobs FOR UPDATE SKIP LOCKED",
        "SELECT id FROM jobs WHERE balance(id) = 0 FOR UPDATE SKIP LOCKED",
        "SELECT id FROM jobs WHERE (SELECT n FROM t WHERE t.id = jobs.id) = 0 FOR UPDATE SKIP LOCKED",
        "SELECT a.id, b.n FROM t a JOIN t b ON b.id = a.id + 10 ORDER BY a.id FOR UPDATE OF a",
    ];
    simulate(0..18, move |world| async move {
        let (cluster, serializable, mut other) = pair(&world).await;
        other.run(&format!("{SCHEMA}; CREATE TABLE jobs (id int PRIMARY KEY); {GRANT}")).await;
        let kind = [Kind::Declared, Kind::Portal][world.seed() as usize % 2];
        let cursor = (kind, queries[world.seed() as usize / 2 % queries.len()]);
        other.run(&format!("{ROWS}; CREATE TABLE unused (n int)")).await;
        for mut client in [serializable, log_in(&cluster, 1).await] {
            for between in ["", "INSERT INTO unused VALUES (1)", "LOCK unused"] {
                let changes =
                    [CREDIT, "INSERT INTO t VALUES (21, 0)", "DELETE FROM t WHERE id = 20"];
                for change in changes {
                    read_beside((&mut client, &mut other), cursor, ["BEGIN", change, between])
                        .await;
                }
            }
            let steps = ["BEGIN", "INSERT INTO unused VALUES (2)", ""];
            assert!(read_beside((&mut client, &mut other), cursor, steps).await, "{cursor:?}");
        }
    });
}

#[test]
fn a_cursor_that_locks_outlasts_changes_to_rows_that_it_does_not_read() {
    simulate(0..2, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        let jobs =
            "CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 0), (2, 0)";
        other.run(&format!("{SCHEMA}; {FILL}; {jobs}")).await;
        let kind = [Kind::Declared, Kind::Portal][world.seed() as usize % 2];
        client.run("BEGIN").await;
        kind.open(&mut client, "SELECT n, balance(id) FROM jobs FOR UPDATE").await;
        other.run(&format!("{CREDIT}; UPDATE jobs SET n = 7 WHERE id = 2")).await;
        assert_eq!(kind.rest(&mut client).await.unwrap(), ["7|0"]);
        client.run("COMMIT").await;
    });
}

/// The cursor is read ahead as a part of that write.
#[test]
#[should_panic(expected = "55000")]
fn known_issue_a_write_that_is_cancelled_leaves_an_older_cursor_where_it_was() {
    simulate(0..1, async |world| {
        world.configure(|settings| settings.buggify = false);
        let (_cluster, mut client, _) = pair(&world).await;
        client.run(SCHEMA).await;
        let query = "SELECT k FROM generate_series(1, 20000) k WHERE k < 9";
        client.run(&format!("BEGIN; {WRITE}; DECLARE c CURSOR FOR {query}")).await;
        client.run("FETCH 2 c; SAVEPOINT s").await;
        let canceller = client.session.canceller().clone();
        for next in ["3", "4"] {
            assert_eq!(join(client.refusal(WRITE), async { canceller.cancel() }).await.0, "57014");
            assert_eq!(client.run("ROLLBACK TO s; FETCH c").await, next);
        }
        assert_eq!(join(client.refusal(WRITE), async { canceller.cancel() }).await.0, "57014");
        assert_eq!(client.run(&format!("ROLLBACK TO s; {WRITE}; FETCH c")).await, "5");
        assert_eq!(client.run("LOCK log; FETCH ALL c").await, "6 7 8");
    });
}

#[test]
fn a_cursor_that_would_not_wait_gives_no_old_row_as_locked() {
    simulate(0..4, async |world| {
        let (cluster, serializable, mut other) = pair(&world).await;
        other.run(&format!("{SCHEMA}; {GRANT}")).await;
        let kind = [Kind::Declared, Kind::Portal][world.seed() as usize % 2];
        let first = ["", "LOCK log"][world.seed() as usize / 2 % 2];
        for mut client in [serializable, log_in(&cluster, 1).await] {
            for (change, next) in [("UPDATE t SET n = 1", "3|1"), ("DELETE FROM t", "4|0")] {
                other.run("DELETE FROM t; INSERT INTO t SELECT generate_series(1, 8), 0").await;
                client.run(&format!("BEGIN; {first}")).await;
                kind.open(&mut client, "SELECT id, n FROM t ORDER BY id FOR UPDATE NOWAIT").await;
                assert_eq!(kind.fetch(&mut client, 1).await.unwrap(), ["2|0"]);
                other.run(&format!("{change} WHERE id = 3")).await;
                assert_eq!(kind.fetch(&mut client, 1).await.unwrap(), [next], "{change}");
                client.run("COMMIT").await;
            }
        }
    });
}

#[test]
fn a_cursor_of_read_committed_outlasts_the_conflict_of_a_write_that_reads_it_ahead() {
    simulate(0..2, async |world| {
        let (cluster, _, mut other) = pair(&world).await;
        other.run(&format!("{SCHEMA}; {FILL}; {GRANT}")).await;
        let kind = [Kind::Declared, Kind::Portal][world.seed() as usize % 2];
        let mut client = log_in(&cluster, 1).await;
        for first in ["", WRITE] {
            client.run(&format!("BEGIN; {first}; SELECT n FROM t WHERE id = 20")).await;
            kind.open(&mut client, "SELECT id FROM t WHERE id < 4").await;
            let change = async {
                world.sleep(Duration::from_millis(500)).await;
                other.run("UPDATE t SET n = n + 1 WHERE id = 20").await
            };
            let write = format!("SELECT n FROM t WHERE id = 20; SELECT pg_sleep(1); {WRITE}");
            join(client.run(&write), change).await;
            assert_eq!(kind.rest(&mut client).await.unwrap(), ["2", "3"]);
            client.run("COMMIT").await;
        }
        client.run("BEGIN").await;
        kind.open(&mut client, "SELECT id FROM t WHERE id < 4").await;
        cluster.node(2).kill();
        world.sleep(Duration::from_secs(3)).await;
        world.within(Duration::from_secs(5), client.run(WRITE)).await;
        assert_eq!(kind.rest(&mut client).await.unwrap(), ["2", "3"]);
    });
}

#[test]
fn a_cursor_that_locks_misses_no_row_whose_new_key_is_beyond_its_limit() {
    simulate(0..2, async |world| {
        let (cluster, serializable, mut other) = pair(&world).await;
        other.run(&format!("{SCHEMA}; {GRANT}")).await;
        let kind = [Kind::Declared, Kind::Portal][world.seed() as usize % 2];
        for mut client in [serializable, log_in(&cluster, 1).await] {
            for query in [
                "SELECT id FROM t ORDER BY id LIMIT 4 FOR UPDATE",
                "SELECT id FROM t WHERE random() < 2 ORDER BY id LIMIT 4 FOR UPDATE",
            ] {
                for (change, is_through) in
                    [("UPDATE t SET id = 103 WHERE id = 3", false), ("", true)]
                {
                    let reading = read_beside(
                        (&mut client, &mut other),
                        (kind, query),
                        ["BEGIN", change, ""],
                    );
                    assert_eq!(reading.await, is_through, "{query}");
                }
            }
        }
    });
}

/// In each, a key comes to name another row, or a row gets a key that the cursor has passed or never comes to.
const CHANGES_OF_IDENTITY: [&str; 8] = [
    "UPDATE t SET id = 21 WHERE id = 20; INSERT INTO t VALUES (20, 7)",
    "DELETE FROM t WHERE id = 19; INSERT INTO t VALUES (19, 7)",
    "BEGIN; DELETE FROM t WHERE id = 19; COMMIT; INSERT INTO t VALUES (19, 7)",
    "DELETE FROM t WHERE id = 19; INSERT INTO t VALUES (19, 0, 0, repeat('x', 500))",
    "LOCK log; DELETE FROM t WHERE id = 19; INSERT INTO t VALUES (19, 7)",
    "UPDATE t SET id = 0 WHERE id = 19; UPDATE t SET id = 19 WHERE id = 18;
     UPDATE t SET id = 18 WHERE id = 0",
    "UPDATE t SET id = 0 WHERE id = 19",
    "UPDATE t SET id = 0 WHERE id = 20",
];

#[test]
fn a_cursor_that_locks_takes_no_row_for_another_that_had_its_key() {
    let queries = [
        "SELECT n FROM t ORDER BY id FOR UPDATE",
        "SELECT n FROM t WHERE random() < 2 FOR SHARE",
        "SELECT n FROM t JOIN jobs ON jobs.job = 1 ORDER BY id FOR UPDATE",
    ];
    simulate(0..6, move |world| async move {
        let (cluster, serializable, mut other) = pair(&world).await;
        let jobs = "CREATE TABLE jobs (job int PRIMARY KEY); INSERT INTO jobs VALUES (1)";
        other.run(&format!("{SCHEMA}; {jobs}; {GRANT}")).await;
        let kind = [Kind::Declared, Kind::Portal][world.seed() as usize % 2];
        let cursor = (kind, queries[world.seed() as usize / 2 % queries.len()]);
        for mut client in [serializable, log_in(&cluster, 1).await] {
            for change in CHANGES_OF_IDENTITY.into_iter().chain([""]) {
                let reading = read_beside((&mut client, &mut other), cursor, ["BEGIN", change, ""]);
                assert_eq!(reading.await, change.is_empty(), "{cursor:?}: {change}");
            }
        }
    });
}

#[test]
fn a_cursor_that_locks_follows_its_rows_beside_keys_that_others_leave() {
    simulate(0..2, async |world| {
        let (cluster, _, mut other) = pair(&world).await;
        let rows = "INSERT INTO log SELECT generate_series(1, 4)";
        other.run(&format!("{SCHEMA}; {FILL}; {rows}; {GRANT}")).await;
        let kind = [Kind::Declared, Kind::Portal][world.seed() as usize % 2];
        let mut client = log_in(&cluster, 1).await;
        client.run("BEGIN").await;
        kind.open(&mut client, "SELECT id, n FROM t WHERE id > 16 FOR UPDATE").await;
        other.run(&format!("UPDATE t SET id = 0 WHERE id = 3; {CREDIT}")).await;
        client.run("DELETE FROM t WHERE id = 18; INSERT INTO t VALUES (18, 7)").await;
        assert_eq!(kind.rest(&mut client).await.unwrap(), ["19|0", "20|1"]);

        // A row of a table without a key keeps its place, and no other takes that.
        client.run("COMMIT; BEGIN").await;
        kind.open(&mut client, "SELECT n FROM log FOR UPDATE").await;
        other.run("DELETE FROM log WHERE n = 3; UPDATE log SET n = 9 WHERE n = 4").await;
        assert_eq!(kind.rest(&mut client).await.unwrap(), ["2", "9"]);
    });
}

/// PostgreSQL gives the row under its new key.
#[test]
fn a_cursor_that_skips_locked_rows_passes_over_none_for_its_new_key() {
    let queries = [
        "SELECT n FROM t ORDER BY id FOR UPDATE SKIP LOCKED",
        "SELECT n FROM t ORDER BY id LIMIT 19 FOR UPDATE SKIP LOCKED",
        "SELECT n FROM t WHERE random() < 2 FOR UPDATE SKIP LOCKED",
    ];
    simulate(0..6, move |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(SCHEMA).await;
        let kind = [Kind::Declared, Kind::Portal][world.seed() as usize % 2];
        let cursor = (kind, queries[world.seed() as usize / 2 % queries.len()]);
        for change in ["UPDATE t SET id = 0 WHERE id = 19", "UPDATE t SET id = 30 WHERE id = 19"] {
            let reading = read_beside((&mut client, &mut other), cursor, ["BEGIN", change, ""]);
            assert!(!reading.await, "{cursor:?}: {change}");
        }
        // A worker that trades its job for a new one gives no row a new key.
        other.run(FILL).await;
        client.run("BEGIN").await;
        kind.open(&mut client, "SELECT id FROM t WHERE id > 16 FOR UPDATE SKIP LOCKED").await;
        other.run("DELETE FROM t WHERE id = 19; INSERT INTO t VALUES (21, 0)").await;
        assert_eq!(kind.rest(&mut client).await.unwrap(), ["18", "20"]);
    });
}

const SKIPPING_QUERIES: [&str; 3] = [
    "SELECT n FROM t ORDER BY id FOR UPDATE SKIP LOCKED",
    "SELECT n FROM t ORDER BY id + 0 FOR UPDATE SKIP LOCKED",
    "SELECT n FROM t ORDER BY id + 0 LIMIT 19 FOR UPDATE SKIP LOCKED",
];
/// The first of these rows has been read ahead, and the second only by a sort.
const NEW_KEYS: [&str; 2] =
    ["UPDATE t SET id = 0 WHERE id = 2", "UPDATE t SET id = 0 WHERE id = 19"];

async fn skip_beside_new_keys(world: World, is_at_level_5: bool) {
    let cluster = match is_at_level_5 {
        true => crate::start_at_level_5(&world).await,
        false => crate::start(&world, 2).await,
    };
    let (mut client, mut other) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
    other.run(SCHEMA).await;
    let kind = [Kind::Declared, Kind::Portal][world.seed() as usize % 2];
    for (query, change) in SKIPPING_QUERIES.iter().flat_map(|it| NEW_KEYS.map(|by| (*it, by))) {
        let reading = read_beside((&mut client, &mut other), (kind, query), ["BEGIN", change, ""]);
        assert!(!reading.await, "{query}: {change}");
    }
}

#[test]
fn a_cursor_that_skips_locked_rows_passes_over_none_that_it_has_read_ahead() {
    simulate(0..2, |world| skip_beside_new_keys(world, false));
    catch_bug(Bug("CursorSkipsMovedRow"), 0..2, |world| skip_beside_new_keys(world, false));
}

#[test]
fn a_cursor_that_skips_locked_rows_fails_where_it_cannot_tell_a_new_key() {
    simulate(0..2, |world| skip_beside_new_keys(world, true));
    simulate(0..6, async |world| {
        let (cluster, mut client, mut other) = pair(&world).await;
        other.run(&format!("{SCHEMA}; {FILL}")).await;
        client.run("BEGIN").await;
        Kind::Declared.open(&mut client, SKIPPING_QUERIES[world.seed() as usize % 3]).await;
        other.run(NEW_KEYS[world.seed() as usize % 2]).await;
        cluster.node(2).kill();
        assert_eq!(Kind::Declared.rest(&mut client).await, Err("40001".into()));
    });
}

/// So the key of none of its rows can be used again by that.
#[test]
fn no_row_is_retired_under_a_cursor_that_locks() {
    simulate(0..2, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run("CREATE TABLE r (id int PRIMARY KEY, age int NOT NULL) WITH (retention_column = age)").await;
        other.run("INSERT INTO r VALUES (1, 9), (2, 9), (3, 1); SET lock_timeout = 1000").await;
        let kind = [Kind::Declared, Kind::Portal][world.seed() as usize % 2];
        client.run("BEGIN").await;
        kind.open(&mut client, "SELECT id, age FROM r FOR UPDATE").await;
        assert_eq!(other.refusal("ALTER TABLE r SET (retain_from = 5)").await, "55P03");
        assert_eq!(kind.rest(&mut client).await.unwrap(), ["2|9", "3|1"]);
    });
}

#[test]
fn no_row_of_a_later_commit_leaves_before_its_fetch_fails() {
    simulate(0..3, |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(&format!("{SCHEMA}; {FILL}")).await;
        let kind = if world.seed() < 2 { Kind::Declared } else { Kind::Portal };
        other.run("INSERT INTO t SELECT generate_series(21, 400), 0, 0, repeat('x', 500)").await;
        client.run(&format!("BEGIN; {WRITE}")).await;
        kind.open(&mut client, "SELECT n, pad FROM t ORDER BY id").await;
        other.run("UPDATE t SET n = 1 WHERE id = 350").await;
        assert_eq!(kind.fetch(&mut client, 400).await.unwrap_err(), "40001");
        assert!(client.inbox.rows_before_error.iter().all(|it| it.starts_with("0|")));
    });
}

const REPORT: &str =
    "CREATE FUNCTION report() RETURNS SETOF int STABLE LANGUAGE plpgsql AS $$ BEGIN
        RETURN QUERY SELECT n FROM t ORDER BY id;
    END $$";
const WITH_SETTING: &str = "SELECT n, current_setting('TimeZone') FROM t ORDER BY id";

/// The cursor is first read after a change, and perhaps after a write.
fn fetch_in_read_committed(query: &'static str, mode: &'static str, between: &'static str) {
    simulate(0..2, move |world| async move {
        let (cluster, _, mut other) = pair(&world).await;
        other.run(&format!("{SCHEMA}; {FILL}; {REPORT}; {GRANT}")).await;
        let mut client = log_in(&cluster, 1).await;
        let expected = other.run(query).await;
        client.run(&format!("BEGIN {mode}; SELECT sum(n) FROM t")).await;
        client.run(&format!("DECLARE c CURSOR FOR {query}")).await;
        other.run(CREDIT).await;
        assert_eq!(client.run("SELECT sum(n) FROM t").await, "1");
        client.run(between).await;
        let rows = [client.run("FETCH 3 c").await, client.run("FETCH ALL c").await];
        assert_eq!(rows.join(" "), expected);
        client.run("COMMIT").await;
    });
}

#[test]
fn in_read_committed_no_commit_fails_a_reports_cursor_over_a_stable_function() {
    fetch_in_read_committed("SELECT * FROM report()", "READ ONLY", "");
    fetch_in_read_committed(WITH_SETTING, "READ ONLY", "");
}

#[test]
#[should_panic(expected = "40001")]
fn known_issue_no_commit_fails_a_writers_cursor_that_reads_a_setting() {
    fetch_in_read_committed(WITH_SETTING, "", "");
}

#[test]
#[should_panic(expected = "40001")]
fn known_issue_no_commit_fails_a_writers_cursor_over_a_stable_function() {
    fetch_in_read_committed("SELECT * FROM report()", "", "UPDATE t SET n = 2 WHERE id = 5");
}
