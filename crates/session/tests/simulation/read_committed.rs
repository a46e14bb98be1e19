//! `READ COMMITTED` is for those to whom an administrator has given it.

use std::time::Duration;

use conclave_session::{Engine, Session, User};
use conclave_simulator::simulate;
use futures::future::{join, join_all};

use crate::connection::Connection;
use crate::{Cluster, connect, pair};

const TABLES: &str =
    "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0);
    CREATE TABLE copy (n int)";
pub const GRANT: &str =
    "ALTER ROLE CURRENT_USER SET default_transaction_isolation = 'read committed'";
const ADD: &str = "UPDATE t SET n = n + 1 WHERE id < 2";

/// With the defaults that are stored by now.
pub async fn log_in(cluster: &Cluster<Engine>, node: u16) -> Connection {
    log_in_as(cluster, node, "").await
}

pub async fn log_in_as(cluster: &Cluster<Engine>, node: u16, application: &str) -> Connection {
    let mut client = connect(cluster, node).await;
    let admission = cluster.next_life(node).await.layers.admit("conclave", None).await.unwrap();
    let user = User { name: "conclave".into(), is_administrator: true };
    client.session =
        Session::admitted(user, &admission, &[("application_name".into(), application.into())])
            .unwrap();
    client
}

#[test]
fn asking_is_not_enough_and_more_can_still_be_asked_for() {
    simulate(0..2, |world| async move {
        let (cluster, mut earlier, mut other) = pair(&world).await;
        earlier.run(&format!("{TABLES}; {GRANT}")).await;
        let mut clients = [earlier, log_in(&cluster, 1).await];
        for (client, level, shown) in [
            (0, "READ COMMITTED", "serializable"),
            (1, "REPEATABLE READ", "serializable"),
            (1, "READ COMMITTED", "read committed"),
        ] {
            let (client, is_weak) = (&mut clients[client], shown != "serializable");
            let begin = format!("BEGIN ISOLATION LEVEL {level}; SHOW transaction_isolation");
            assert_eq!(client.run(&begin).await, shown);
            client.run("INSERT INTO copy SELECT sum(n) FROM t").await;
            other.run(ADD).await;
            assert_eq!(client.query("COMMIT").await.err(), (!is_weak).then(|| "40001".to_owned()));
        }
        assert_eq!(other.run("TABLE copy").await, "2");
    });
}

#[test]
fn each_statement_sees_what_was_committed_before_it() {
    simulate(0..3, |world| async move {
        let (cluster, _, mut other) = pair(&world).await;
        other.run(&format!("{TABLES}; {GRANT}")).await;
        other
            .run("CREATE TABLE wide AS SELECT repeat('x', 900) FROM generate_series(1, 1000)")
            .await;
        let (mut client, mut count) = (log_in(&cluster, 1).await, 0);
        for begin in ["BEGIN READ ONLY", "BEGIN", "BEGIN; INSERT INTO copy VALUES (1); SAVEPOINT s"]
        {
            client.run(begin).await;
            for long in ["", ", (SELECT count(*) FROM wide) w", ""] {
                let read = format!("SELECT n FROM t{long} WHERE id = 1");
                assert_eq!(client.run(&read).await, count.to_string(), "{begin}");
                other.run(ADD).await;
                count += 1;
            }
            client.run("COMMIT").await;
        }
    });
}

#[test]
fn a_statement_that_has_waited_runs_again_by_itself() {
    let coverage = simulate(0..4, |world| async move {
        let (cluster, _, mut other) = pair(&world).await;
        other.run(&format!("{TABLES}; {GRANT}")).await;
        let mut client = log_in(&cluster, 1).await;
        for first in ["TABLE t", "INSERT INTO copy SELECT n FROM t RETURNING n"] {
            other.run(&format!("BEGIN; {ADD}")).await;
            client.run(&format!("BEGIN; {first}")).await;
            let commit = async {
                world.sleep(Duration::from_millis(500)).await;
                other.run("COMMIT").await
            };
            join(client.run(&format!("INSERT INTO copy VALUES (9); {ADD}")), commit).await;
            client.run("COMMIT").await;
        }
        assert_eq!(
            other.run("SELECT max(n) FROM t; SELECT n FROM copy ORDER BY n").await,
            "4 0 2 9 9"
        );
    });
    coverage.assert_reached(&["sql: ran only the new statements again"]);
}

#[test]
fn clients_that_read_and_then_add_lose_nothing_and_never_fail() {
    simulate(0..4, |world| async move {
        let (cluster, mut first, _) = pair(&world).await;
        first.run(&format!("{TABLES}; CREATE INDEX ON t (n); {GRANT}")).await;
        let work = async |node| {
            let mut client = log_in(&cluster, node).await;
            let ends = [format!("{ADD}; COMMIT"), format!("{ADD}\nCOMMIT")];
            for _ in 0..20 {
                let begin =
                    ["BEGIN", "SELECT sum(n) FROM t", "INSERT INTO copy SELECT max(n) FROM t"];
                for text in begin.into_iter().chain(world.choose(&ends).lines()) {
                    client.run(text).await;
                }
            }
        };
        join_all([1, 2, 1, 2].map(work)).await;
        let sums = "SELECT sum(n) FROM t; SELECT count(*) FROM copy";
        assert_eq!(connect(&cluster, 2).await.run(sums).await, "80 80");
        crate::assert_sound(&cluster, 1).await;
    });
}

#[test]
fn a_cursor_shows_no_half_of_a_transfer() {
    for before in ["", "INSERT INTO copy VALUES (0)"] {
        simulate(0..2, move |world| async move {
            let (cluster, _, mut other) = pair(&world).await;
            other.run(&format!("{TABLES}; {GRANT}")).await;
            other.run("INSERT INTO t SELECT generate_series(3, 1500), 0").await;
            let mut client = log_in(&cluster, 1).await;
            let declare = "DECLARE c CURSOR FOR SELECT n FROM t ORDER BY id";
            assert_eq!(client.run(&format!("BEGIN; {before}; {declare}; FETCH c")).await, "0");
            other.run("UPDATE t SET n = sign(id - 2) WHERE id IN (1, 1500)").await;
            match client.query("MOVE 1498 IN c; FETCH c").await {
                Ok(last) => assert_eq!(last, ["0"]),
                Err(state) => assert_eq!(state, "40001"),
            }
        });
    }
}

const WIDE: &str = "CREATE TABLE wide (id int PRIMARY KEY, n int, pad text);
    INSERT INTO wide SELECT generate_series(1, 1000), 0, repeat('x', 900)";
const POLL: &str = "SELECT n FROM t WHERE id = 1";
const DECLARE: &str = "DECLARE c CURSOR FOR SELECT n FROM wide ORDER BY id";

/// What may move a transaction to a snapshot, or tie it to one. A line is a request.
fn distractions() -> [String; 6] {
    [
        String::new(),
        "SAVEPOINT s".into(),
        "SAVEPOINT s\nSELECT count(*) FROM wide\nROLLBACK TO s".into(),
        format!("{DECLARE}\nFETCH c"),
        format!("SAVEPOINT s; {DECLARE}; FETCH c\nDECLARE d CURSOR FOR TABLE wide\nFETCH d"),
        "portal".into(),
    ]
}

async fn distract(client: &mut Connection, requests: &str) {
    for request in requests.lines() {
        if request == "portal" {
            let open = crate::connection::extended("SELECT n FROM wide", &[], 1);
            client.send(open.into_iter().chain([conclave_session::Request::Sync])).await.unwrap();
        } else {
            client.run(request).await;
        }
    }
}

/// A transaction that cannot write overdraws nothing, so there asking is enough.
#[test]
fn no_savepoint_or_cursor_keeps_a_statement_from_the_latest_rows() {
    simulate(0..2, |world| async move {
        let (cluster, asker, mut other) = pair(&world).await;
        other.run(&format!("{TABLES}; {GRANT}; {WIDE}")).await;
        let (mut clients, mut count) = ([log_in(&cluster, 1).await, asker], 0);
        for (client, begin) in [
            (0, "BEGIN"),
            (0, "BEGIN READ ONLY"),
            (1, "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY"),
            (1, "BEGIN READ ONLY\nSET TRANSACTION ISOLATION LEVEL READ COMMITTED"),
        ] {
            let client = &mut clients[client];
            for distraction in distractions() {
                distract(client, begin).await;
                for before in ["", &distraction, "", ""] {
                    other.run(ADD).await;
                    distract(client, before).await;
                    other.run(&format!("{ADD}; CREATE TABLE new{count} ()")).await;
                    let seen = client.run(&format!("{POLL}; TABLE new{count}")).await;
                    count += 2;
                    assert_eq!(seen, count.to_string(), "{begin}; {distraction}");
                }
                assert_eq!(
                    client.run("SHOW transaction_isolation; COMMIT").await,
                    "read committed"
                );
            }
        }
    });
}

#[test]
fn a_cursor_keeps_its_rows_while_other_statements_see_later_ones() {
    simulate(0..2, |world| async move {
        let (cluster, _, mut other) = pair(&world).await;
        other.run(&format!("{TABLES}; {GRANT}; {WIDE}")).await;
        let mut client = log_in(&cluster, 1).await;
        client.run(&format!("BEGIN; {DECLARE}; FETCH c")).await;
        other.run("UPDATE wide SET n = 1 WHERE id IN (1, 500, 1000)").await;
        assert_eq!(
            client.run("SELECT n FROM wide WHERE id = 500; MOVE 498 IN c; FETCH c").await,
            "1 0"
        );
        assert_eq!(client.run("UPDATE wide SET n = n + 1 WHERE id = 1000 RETURNING n").await, "2");
        assert_eq!(
            client.run("MOVE 499 IN c; FETCH c; COMMIT; SELECT sum(n) FROM wide").await,
            "0 4"
        );
    });
}

/// One that may write stays serializable if it has only asked. Nor can a bulk transaction, or a cursor's function, leave a snapshot.
#[test]
fn a_statement_that_cannot_have_the_latest_rows_gets_no_older_ones() {
    simulate(0..2, |world| async move {
        let (cluster, asker, mut other) = pair(&world).await;
        other.run(&format!("{TABLES}; {GRANT}; {WIDE}")).await;
        let mut clients = [log_in(&cluster, 1).await, asker];
        let cases = distractions().map(|it| (1, it)).into_iter().chain([
            (1, "SAVEPOINT s; SET TRANSACTION READ ONLY".into()),
            (
                0,
                "DECLARE c CURSOR FOR SELECT current_setting('TimeZone') FROM wide; FETCH c".into(),
            ),
            (0, "LOCK copy".into()),
        ]);
        for (client, distraction) in cases {
            let client = &mut clients[client];
            distract(client, &format!("BEGIN ISOLATION LEVEL READ COMMITTED\n{distraction}")).await;
            let latest = other.run(&format!("{ADD} RETURNING n")).await;
            assert_eq!(client.run(POLL).await, latest, "{distraction}");
            other.run(ADD).await;
            assert_eq!(client.query(POLL).await, Err("40001".into()), "{distraction}");
            client.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_statement_in_one_message_with_begin_sees_what_was_committed_in_between() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(TABLES).await;
        let text = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY; SELECT FROM pg_sleep(2); {POLL}"
        );
        let add = async {
            world.sleep(Duration::from_secs(1)).await;
            other.run(ADD).await
        };
        assert_eq!(join(client.run(&text), add).await.0.trim(), "1");
    });
}

#[test]
fn a_statement_on_an_old_snapshot_finds_new_tables() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(&format!("{TABLES}; {WIDE}")).await;
        for first in [DECLARE, "LOCK copy", "ALTER TABLE t ALTER n TYPE bigint", "SELECT"] {
            for look in ["TABLE new", "SELECT count(to_regclass('new'))"] {
                client.run(&format!("BEGIN ISOLATION LEVEL READ COMMITTED; {first}; SELECT")).await;
                other.run("CREATE TABLE new AS SELECT 1 AS n").await;
                assert_eq!(client.run(look).await, "1", "{first}; {look}");
                client.run("ROLLBACK; DROP TABLE new").await;
            }
        }
    });
}

#[test]
fn changes_of_other_tables_fail_no_statement() {
    simulate(0..4, |world| async move {
        let (cluster, mut client, mut other) = pair(&world).await;
        other.run(TABLES).await;
        let churn = async |node| {
            let mut migrator = connect(&cluster, node).await;
            loop {
                migrator.run("BEGIN; LOCK copy; COMMIT").await;
            }
        };
        let poll = async {
            client.run("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY").await;
            for count in 0..100 {
                assert_eq!(client.run(POLL).await, count.to_string());
                other.run(ADD).await;
            }
        };
        tokio::select! { biased; () = poll => {}, _ = join_all([1, 2].map(churn)) => {} }
    });
}

#[test]
fn large_work_that_polls_for_a_table_notices_when_it_has_come() {
    simulate(0..1, |world| async move {
        const LOOK: &str = "SELECT count(to_regclass('new'))";
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(TABLES).await;
        client.run(&format!("BEGIN ISOLATION LEVEL READ COMMITTED; LOCK copy; {LOOK}")).await;
        other.run("CREATE TABLE new ()").await;
        assert_eq!(client.query(LOOK).await, Err("40001".into()), "it has missed the table again");
    });
}

#[test]
fn no_statement_of_large_work_misses_an_earlier_commit() {
    const RAISE: &str = "UPDATE rates SET v = 7 WHERE id = 2";
    const NEW: &str = "INSERT INTO rates VALUES (9, 7)";
    let schema = "DROP TABLE IF EXISTS upload, fees, rates, busy; CREATE TABLE upload (id int PRIMARY KEY);
        CREATE TABLE rates (id int PRIMARY KEY, v int); INSERT INTO rates VALUES (1, 0), (2, 0), (3, 0);
        CREATE TABLE fees (id int PRIMARY KEY REFERENCES rates, v int); INSERT INTO fees TABLE rates;
        CREATE TABLE busy AS SELECT 0 AS v;
        CREATE OR REPLACE FUNCTION rate() RETURNS int STABLE LANGUAGE plpgsql AS
            'BEGIN RETURN (SELECT v FROM rates WHERE id = 2); END'";
    let cases: [(&str, &[&str], &str); 7] = [
        (
            RAISE,
            &["UPDATE fees f SET v = r.v FROM rates r WHERE r.id = f.id AND r.v > 0"],
            "UPDATE 1",
        ),
        (RAISE, &["DELETE FROM fees f USING rates r WHERE r.id = f.id AND r.v = 0"], "DELETE 2"),
        (RAISE, &["DECLARE c CURSOR FOR SELECT FROM rates WHERE v = 7", "FETCH c"], "FETCH 1"),
        (RAISE, &["DECLARE c CURSOR FOR SELECT WHERE rate() = 7", "FETCH c"], "FETCH 1"),
        (NEW, &["INSERT INTO fees VALUES (9, 0)"], "INSERT 0 1"),
        (NEW, &["SELECT FROM rates WHERE v = 7 FOR UPDATE SKIP LOCKED"], "SELECT 1"),
        (NEW, &["DECLARE c CURSOR FOR SELECT FROM rates FOR SHARE", "MOVE ALL c"], "MOVE 4"),
    ];
    simulate(0..2, move |world| async move {
        let cluster = crate::bulk_transactions::start(&world).await;
        let mut other = connect(&cluster, 2).await;
        other.run(GRANT).await;
        let mut client = log_in(&cluster, 1).await;
        let mut wrong = Vec::new();
        for (change, statements, tag) in cases {
            other.run(schema).await;
            client.run("BEGIN; LOCK upload; INSERT INTO upload VALUES (1); UPDATE fees SET v = 0 WHERE id = 1").await;
            other.run("UPDATE busy SET v = 1").await;
            client.run("TABLE busy").await;
            other.run(change).await;
            for statement in statements {
                _ = client.query(statement).await;
            }
            wrong.extend(
                (client.inbox.tags != [tag]).then(|| (statements, client.inbox.tags.clone())),
            );
            _ = client.query("COMMIT").await;
        }
        assert_eq!(wrong, []);
    });
}
