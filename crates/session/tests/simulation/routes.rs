//! What is predicted of a statement, where that sends it, and what is shown of both.

use conclave_simulator::simulate;

use crate::connection::Connection;
use crate::pair;
use crate::statistics::away_from_home;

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
        let shown = async |client: &mut Connection, columns: &str, query: &str| {
            let row = format!("concat_ws(' ', {columns})");
            client
                .run(&format!("SELECT {row} FROM pg_stat_statements WHERE query LIKE '{query}'"))
                .await
        };
        let columns = "home_calls, failed_attempt_causes, unpredicted_relations, moved_pages";
        assert_eq!(shown(&mut client, columns, "CALL%").await, r#"5 {"home_moved": 1} {"t": 1} 0"#);
        // Only its origin can run this.
        client.run(&format!("DO $$ BEGIN {change}; END $$")).await;
        assert_eq!(shown(&mut client, "moved_page_relations", "DO%").await, r#"{"t": 1}"#);
    });
}
