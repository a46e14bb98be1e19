//! What is predicted of a statement, where that sends it, and what is shown of both.

use conclave_plan::protocol::Target;
use conclave_session::Request;
use conclave_simulator::simulate;

use crate::connection::{Connection, extended};
use crate::pair;
use crate::statistics::{away_from_home, shown};

/// The part of `EXPLAIN VERBOSE` that begins with `label`.
async fn explained(client: &mut Connection, statement: &str, label: &str) -> String {
    let text = client.run(&format!("EXPLAIN VERBOSE {statement}")).await;
    let (_, rest) = text.split_once(label).unwrap_or_else(|| panic!("no {label} in {text}"));
    let end = ["Hot: ", "Keys Not Predicted: "].iter().filter_map(|it| rest.find(it)).min();
    rest[..end.unwrap_or(rest.len())].trim_end_matches(|it: char| !it.is_alphanumeric()).to_owned()
}

#[test]
fn keys_are_followed_through_routines_and_triggers() {
    const TOUCH: &str = "UPDATE a SET n = 1 WHERE id =";
    // A key that is predicted is not listed. So each case ends with a row of `z` that shows that the walk got there.
    const END: &str = "UPDATE z SET n = 1 WHERE id = (random() * 9)::int;";
    let cases = [
        (format!("PERFORM FROM b WHERE id = p; IF FOUND THEN {TOUCH} p; {END} END IF;"), "z"),
        (
            format!(
                "DELETE FROM b WHERE id = p; GET DIAGNOSTICS v = ROW_COUNT; IF v > 0 THEN {END} END IF;"
            ),
            "b_n_idx, z",
        ),
        (format!("INSERT INTO b VALUES (p, 1) RETURNING id INTO v; {TOUCH} v; {END}"), "z"),
        (format!("SELECT * INTO r FROM b WHERE id = p; {TOUCH} r.id; {END}"), "z"),
        (format!("SELECT * INTO r FROM b WHERE id = p; {TOUCH} r.n; {END}"), "a, z"),
        (format!("SELECT * INTO w FROM b WHERE id = p; {TOUCH} w.id; {END}"), "z"),
        (format!("SELECT id INTO v FROM b WHERE id = p; IF v IS NULL THEN {END} END IF;"), "z"),
        (
            format!("UPDATE b SET n = 2 WHERE id = p RETURNING n INTO v; {TOUCH} v; {END}"),
            "b_n_idx, z",
        ),
        (
            format!(
                "WITH x AS (UPDATE a SET n = 2 WHERE id = p RETURNING id) INSERT INTO b SELECT id, 1 FROM x; {END}"
            ),
            "z",
        ),
        (
            format!(
                "FOR r IN SELECT * FROM (VALUES (p), (p + 1)) l (id) LOOP {TOUCH} r.id; {END} END LOOP;"
            ),
            "z",
        ),
        (
            format!(
                "FOR w IN SELECT * FROM b WHERE id IN (p, p + 1) LOOP {TOUCH} w.id; {END} END LOOP;"
            ),
            "z",
        ),
        (format!("EXECUTE 'SELECT 5' INTO p; {TOUCH} p; {END}"), "a, z"),
        ("INSERT INTO fires VALUES (p, (random() * 9)::int);".to_owned(), "z"),
    ];
    simulate([0], |world| {
        let cases = cases.clone();
        async move {
            let (_cluster, mut client, _) = pair(&world).await;
            for table in ["a", "b", "z", "fires"] {
                client.run(&format!("CREATE TABLE {table} (id int PRIMARY KEY, n int)")).await;
            }
            let trigger = format!(
                "CREATE INDEX ON b (n);
                 CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                     IF TG_OP = 'INSERT' THEN {TOUCH} NEW.id; {END} ELSE {TOUCH} OLD.n; END IF; RETURN NEW;
                 END $$;
                 CREATE TRIGGER fire BEFORE INSERT OR DELETE ON fires FOR EACH ROW EXECUTE FUNCTION fire()"
            );
            client.run(&trigger).await;
            for (body, expected) in cases {
                let function = format!(
                    "CREATE OR REPLACE FUNCTION f(p int) RETURNS void LANGUAGE plpgsql AS $$
                     DECLARE v int; r record; w b; BEGIN {body} END $$"
                );
                client.run(&function).await;
                let found = explained(&mut client, "SELECT f(3)", "Keys Not Predicted: ").await;
                assert_eq!(found, expected, "{body}");
            }
        }
    });
}

#[test]
fn a_statement_goes_by_its_tables_if_its_keys_are_unknown_but_a_report_stays() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, home) = away_from_home(&world).await;
        let there = format!("instance {home}, the home of its rows");
        for (statement, route, hot) in [
            ("SELECT n FROM t WHERE id = 1", &*there, "t"),
            ("UPDATE t SET n = n WHERE id = (SELECT 1 + length(version()) % 2)", &there, "t"),
            ("SELECT n FROM t ORDER BY id DESC LIMIT 1", &there, "t"),
            ("SELECT sum(u.n) FROM t JOIN t u ON u.id = t.n", "this instance", "none"),
        ] {
            assert_eq!(explained(&mut client, statement, "Route: ").await, route, "{statement}");
            assert_eq!(explained(&mut client, statement, "Hot: ").await, hot, "{statement}");
        }
    });
}

#[test]
fn one_stopped_run_teaches_a_statement_its_tables_and_moved_pages_are_counted() {
    simulate(0..3, |world| async move {
        let (_cluster, mut client, _) = away_from_home(&world).await;
        let change = "UPDATE t SET n = n + 1 WHERE id = 1";
        let opaque = format!("AS $$ BEGIN EXECUTE '{change}'; END $$");
        client.run(&format!("CREATE PROCEDURE opaque() LANGUAGE plpgsql {opaque}")).await;
        client.run(change).await;
        for _ in 0..5 {
            client.run("CALL opaque()").await;
        }
        let columns =
            "concat_ws(' ', home_calls, failed_attempt_causes, unpredicted_relations, moved_pages)";
        assert_eq!(shown(&mut client, columns, "CALL%").await, r#"5 {"home_moved": 1} {"t": 1} 0"#);
        // Only its origin can run this.
        client.run(&format!("DO $$ BEGIN {change}; END $$")).await;
        assert_eq!(shown(&mut client, "moved_page_relations", "DO%").await, r#"{"t": 1}"#);
    });
}

#[test]
fn relations_are_shown_with_their_schemas() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE SCHEMA bank; CREATE TABLE bank.t (id int PRIMARY KEY, n int)").await;
        a.run("INSERT INTO bank.t VALUES (1, 0)").await;
        b.run("DO $$ BEGIN UPDATE bank.t SET n = 1 WHERE id = 1; END $$").await;
        let moved = shown(&mut b, "moved_page_relations", "DO%").await;
        assert!(moved.contains(r#""bank.t": "#), "{moved}");
        let unkeyed = "UPDATE bank.t SET n = 2 WHERE id = (SELECT length(version()))";
        assert_eq!(explained(&mut b, unkeyed, "Keys Not Predicted: ").await, "bank.t");
    });
}

/// Each follows an update of `TABLE`, and says whether a home can run it.
const ENDINGS: [(&str, bool); 16] = [
    ("COMMIT;", true),
    ("IF v > 0 THEN COMMIT; RETURN; END IF; RAISE 'no';", true),
    ("SET LOCAL statement_timeout = '5s';", true),
    ("PERFORM set_config('statement_timeout', '5s', true); COMMIT;", true),
    ("SET statement_timeout = '7s';", false),
    ("ROLLBACK;", false),
    ("COMMIT; RAISE 'no';", false),
    ("COMMIT; v = v / 0;", false),
    ("COMMIT; UPDATE TABLE SET n = n + 1 WHERE id = 1; ROLLBACK;", false),
    ("FOR i IN 1..2 LOOP v = 1 / (2 - i); COMMIT; END LOOP;", false),
    ("BEGIN COMMIT; EXCEPTION WHEN division_by_zero THEN NULL; END;", false),
    ("CALL commits();", false),
    // A commit first reads a loop's query to its end, or refuses the loop.
    (
        "FOR v IN SELECT 1 / (2 - g) FROM generate_series(1, 2) g LOOP COMMIT; RETURN; END LOOP;",
        false,
    ),
    (
        "FOR v IN UPDATE TABLE SET n = 9 WHERE id = 1 RETURNING n LOOP COMMIT; RETURN; END LOOP;",
        false,
    ),
    (
        "DECLARE c CURSOR FOR SELECT 1 / (2 - g) FROM generate_series(1, 2) g;
         BEGIN FOR r IN c LOOP COMMIT; RETURN; END LOOP; END;",
        false,
    ),
    ("FOR v IN SELECT 1 LOOP NULL; END LOOP; COMMIT;", true),
];

/// What a client is told of each way to send a call, and what that leaves in the table and the session.
async fn record_of_calls(client: &mut Connection, table: &str, ending: &str) -> Vec<String> {
    let (call, mut record) = (format!("CALL pay_{table}(0)"), Vec::new());
    client
        .run(&format!(
            "CREATE OR REPLACE PROCEDURE pay_{table}(INOUT v int) LANGUAGE plpgsql AS $$ BEGIN
                 UPDATE {table} SET n = n + 1 WHERE id = 1 RETURNING n INTO v; {} END $$;
             UPDATE {table} SET n = 0 WHERE id = 1; RESET statement_timeout",
            ending.replace("TABLE", table)
        ))
        .await;
    let portal = || extended(&call, &[], 0).into_iter();
    for form in 0..14 {
        let outcome = match form {
            0..8 => client.call(&call).await,
            8 => client.send(portal().chain([Request::Sync])).await,
            9 => client.send(portal().chain(portal()).chain([Request::Sync])).await,
            10 => {
                let close = Request::Close(Target::Portal(Default::default()));
                client.send(portal().chain([close, Request::Sync])).await
            }
            11 => client.call(&format!("BEGIN; {call}; COMMIT")).await,
            12 => client.call(&format!("COMMIT; {call}")).await,
            _ => client.call(&format!("{call}; SELECT 1 / 0")).await,
        };
        client.run("ROLLBACK").await;
        let state =
            format!("SELECT n, current_setting('statement_timeout') FROM {table} WHERE id = 1");
        record.push(format!("{form}: {outcome:?}, {}", client.run(&state).await));
    }
    record
}

#[test]
fn a_home_runs_a_last_commit_or_a_local_timeout_and_answers_as_the_origin_would() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, _) = away_from_home(&world).await;
        client
            .run("CREATE TABLE cold (id int PRIMARY KEY, n int); INSERT INTO cold VALUES (1)")
            .await;
        client.run("CREATE PROCEDURE commits() LANGUAGE plpgsql AS $$ BEGIN COMMIT; END $$").await;
        for (ending, runs_at_home) in ENDINGS {
            client.run("SELECT pg_stat_statements_reset()").await;
            let at_origin = record_of_calls(&mut client, "cold", ending).await;
            assert_eq!(record_of_calls(&mut client, "t", ending).await, at_origin, "{ending}");
            assert_ne!(shown(&mut client, "home_calls > 0", "CALL pay_cold%").await, "t");
            let at_home = shown(&mut client, "home_calls >= 8", "CALL pay_t%").await;
            assert_eq!(at_home == "t", runs_at_home, "{ending}");
        }
    })
    .assert_reached(&["sql: a hub's commit served for a routine's"]);
}

#[test]
fn calls_that_a_home_could_run_take_the_fast_path_at_their_origin_too() {
    simulate(0..2, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (cluster, mut administrator, _) = pair(&world).await;
        administrator.run("CREATE USER bank PASSWORD 'x'").await;
        administrator
            .run("CREATE TABLE t (id int PRIMARY KEY, n int); GRANT ALL ON t TO bank")
            .await;
        administrator.run("INSERT INTO t VALUES (1, 0)").await;
        for (name, ending) in
            [("committed", "COMMIT;"), ("limited", "SET LOCAL statement_timeout = '5s';")]
        {
            let body = format!("BEGIN UPDATE t SET n = n + 1 WHERE id = 1; {ending} END");
            let head = format!("CREATE PROCEDURE {name}() LANGUAGE plpgsql");
            administrator.run(&format!("{head} AS $$ {body} $$")).await;
            let mut bank = Connection::new(cluster.next_life(1).await.layers, "bank", false);
            for _ in 0..12 {
                bank.call(&format!("CALL {name}()")).await.unwrap();
            }
            let columns = "calls, home_calls, fast_path_calls > 5";
            let counts = shown(&mut administrator, columns, &format!("CALL {name}%")).await;
            assert_eq!(counts, "12|0|t", "{name}");
        }
        assert_eq!(administrator.run("SELECT n FROM t").await, "24");
    });
}
