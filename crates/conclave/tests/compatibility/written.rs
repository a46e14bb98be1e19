//! The scripts in `cases/`. Each line is one message, unless it ends inside `$$`.

use conclave_testbed::Process;

use crate::peer::{Peer, bind, execute, message, parse, query, sync};
use crate::{Comparison, start_cluster};

fn compare(script: &str) {
    compare_in(Comparison::start(), script);
}

fn compare_in(mut comparison: Comparison, script: &str) {
    let mut sql = String::new();
    for line in script.lines().filter(|line| !line.is_empty() && !line.starts_with("--")) {
        sql += line;
        if sql.matches("$$").count() % 2 == 1 {
            sql += "\n";
            continue;
        }
        if let Some(refused) = sql.strip_prefix("refused: ") {
            let answer = comparison.ours.query(refused);
            comparison.differences.extend(
                (!answer.is_refusal()).then(|| format!("{refused}\n  was not refused: {answer}")),
            );
        } else if let Some(limited) = sql.strip_prefix("limited: ") {
            let answer = comparison.ours.query(limited);
            comparison.differences.extend(
                (!answer.is_error()).then(|| format!("{limited}\n  did not fail: {answer}")),
            );
        } else {
            comparison.statement(&sql);
        }
        sql.clear();
    }
    comparison.cluster.succeed(["check"]);
}

#[test]
fn syntax() {
    compare(include_str!("cases/syntax.sql"));
}

#[test]
fn own_objects() {
    compare(include_str!("cases/own_objects.sql"));
}

#[test]
fn groups() {
    compare(include_str!("cases/groups.sql"));
}

#[test]
fn column_sources() {
    compare(include_str!("cases/column_sources.sql"));
}

#[test]
fn regular_expressions() {
    compare(include_str!("cases/regular_expressions.sql"));
}

#[test]
fn bits() {
    compare(include_str!("cases/bits.sql"));
}

#[test]
fn later_migrations() {
    compare(include_str!("cases/later_migrations.sql"));
}

#[test]
fn listed_rows() {
    compare(include_str!("cases/listed_rows.sql"));
}

#[test]
fn equal_nulls() {
    compare(include_str!("cases/equal_nulls.sql"));
}

#[test]
fn audit_triggers() {
    compare(include_str!("cases/audit_triggers.sql"));
}

#[test]
fn first_questions() {
    compare(include_str!("cases/first_questions.sql"));
}

#[test]
fn effects() {
    compare(include_str!("cases/effects.sql"));
}

#[test]
fn applications() {
    compare(include_str!("cases/applications.sql"));
}

#[test]
fn routine_cursors() {
    compare(include_str!("cases/routine_cursors.sql"));
}

#[test]
fn lowering() {
    compare(include_str!("cases/lowering.sql"));
}

#[test]
fn tables() {
    compare(include_str!("cases/tables.sql"));
}

#[test]
fn publications() {
    compare(include_str!("cases/publications.sql"));
}

#[test]
fn reports() {
    compare(include_str!("cases/reports.sql"));
}

#[test]
fn routines() {
    compare(include_str!("cases/routines.sql"));
}

#[test]
fn transactions() {
    compare(include_str!("cases/transactions.sql"));
}

#[test]
fn visibility() {
    compare(include_str!("cases/visibility.sql"));
}

#[test]
fn evaluated_once() {
    compare(include_str!("cases/evaluated_once.sql"));
}

#[test]
fn search_paths() {
    compare(include_str!("cases/search_paths.sql"));
}

#[test]
fn closed_public() {
    compare(include_str!("cases/closed_public.sql"));
}

#[test]
fn closed_schemas() {
    compare(include_str!("cases/closed_schemas.sql"));
}

#[test]
fn a_call_that_another_role_has_made_often_passes_over_a_closed_schema() {
    let calls = "select rounded(1.25)\n".repeat(12);
    compare(&format!(
        "create role bank; create schema closed; create domain closed.amount as numeric(9); create domain amount as numeric
        create function rounded(x numeric) returns numeric language plpgsql set search_path = closed, public as 'begin return x::amount; end'
        {calls}set role bank
        {calls}"
    ));
}

#[test]
fn trigger_moments() {
    compare(include_str!("cases/trigger_moments.sql"));
}

#[test]
fn stale_values() {
    compare(include_str!("cases/stale_values.sql"));
}

#[test]
fn late_lookups() {
    compare(include_str!("cases/late_lookups.sql"));
}

#[test]
fn interleaved() {
    compare(include_str!("cases/interleaved.sql"));
}

#[test]
fn cursors() {
    compare(include_str!("cases/cursors.sql"));
}

#[test]
fn calls() {
    compare(include_str!("cases/calls.sql"));
}

#[test]
fn loops() {
    compare(include_str!("cases/loops.sql"));
}

#[test]
fn variables() {
    compare(include_str!("cases/variables.sql"));
}

#[test]
fn settings() {
    compare(include_str!("cases/settings.sql"));
}

#[test]
fn schemas_of_columns() {
    compare(include_str!("cases/schemas_of_columns.sql"));
}

#[test]
fn changed_meanwhile() {
    compare(include_str!("cases/changed_meanwhile.sql"));
}

#[test]
fn literal_times() {
    compare(include_str!("cases/literal_times.sql"));
}

#[test]
fn sets_on_demand() {
    compare(include_str!("cases/sets_on_demand.sql"));
}

#[test]
fn ends_of_sets() {
    compare(include_str!("cases/ends_of_sets.sql"));
}

#[test]
fn under_cursors() {
    compare(include_str!("cases/under_cursors.sql"));
}

#[test]
fn unnamed_rows() {
    compare(include_str!("cases/unnamed_rows.sql"));
}

#[test]
fn discarded_plans() {
    let mut comparison = Comparison::start();
    for sql in [
        "SET timezone = 'UTC'; PREPARE p AS SELECT '2020-01-01'::timestamptz",
        "SET timezone = 'Asia/Tokyo'; EXECUTE p; DISCARD PLANS; EXECUTE p",
        "SET timezone = 'UTC'; EXECUTE p; DISCARD PLANS; DISCARD PLANS",
        "SET timezone = 'America/Lima'; EXECUTE p",
        "SET timezone = 'UTC'; SELECT 1 / 0; DISCARD PLANS",
        "SET timezone = 'UTC'; EXECUTE p",
        "PREPARE q AS SELECT '2020-01-01'::timestamptz; DISCARD PLANS; SET timezone = 5; EXECUTE q",
        "DISCARD PLANS; EXECUTE p; SET timezone = 'UTC'; DISCARD PLANS; EXECUTE p; EXECUTE q",
    ] {
        comparison.statement(sql);
    }
}

#[test]
fn pending() {
    compare(include_str!("cases/pending.sql"));
}

#[test]
fn named_objects() {
    compare(include_str!("cases/named_objects.sql"));
}

#[test]
fn record_shapes() {
    compare(include_str!("cases/record_shapes.sql"));
}

#[test]
fn watched_columns() {
    compare(include_str!("cases/watched_columns.sql"));
}

/// PostgreSQL commits the orphan, and then cannot restore its own dump.
#[test]
fn a_trigger_that_calls_a_cascade_off_leaves_no_orphan() {
    let cluster = start_cluster(false);
    let mut peer = Peer::log_in(&cluster, 1);
    let create = "create table p (id int primary key); insert into p values (1);
        create table c (p int references p on delete cascade on update cascade deferrable);
        create function keep() returns trigger language plpgsql as
            $$ begin if tg_op = 'UPDATE' then return old; end if; return null; end $$;
        create trigger keep before update or delete on c for each row execute function keep();
        insert into c values (1)";
    assert!(!peer.query(create).is_error());
    for change in ["delete from p", "update p set id = 2"] {
        for mode in ["immediate", "deferred"] {
            let answer = peer.query(&format!("set constraints all {mode}; {change}"));
            assert!(answer.has("ERROR 23503 c_p_fkey"), "{change}: {answer}");
        }
    }
    let renew = "set constraints all deferred; delete from p; insert into p values (1)";
    assert!(!peer.query(renew).is_error());
    cluster.succeed(["check"]);
}

#[test]
fn grants() {
    compare(include_str!("cases/grants.sql"));
}

#[test]
fn owners() {
    compare(include_str!("cases/owners.sql"));
}

#[test]
fn mistakes() {
    compare(include_str!("cases/mistakes.sql"));
}

#[test]
fn a_portal_that_has_ended_changes_nothing_more() {
    let mut comparison = Comparison::start();
    comparison.statement("CREATE TABLE t AS SELECT 1 AS n");
    for sql in ["UPDATE t SET n = n + 1", "UPDATE t SET n = n + 1 RETURNING n", "TABLE t"] {
        let twice =
            [parse("", sql, &[]), bind("", "", &[], false), execute("", 0), execute("", 0), sync()];
        comparison.exactly(sql, |peer| peer.exchange(&twice));
    }
}

#[test]
fn small_answers() {
    compare(include_str!("cases/small_answers.sql"));
}

#[test]
fn corners() {
    compare(include_str!("cases/corners.sql"));
}

#[test]
fn sessions() {
    compare(include_str!("cases/sessions.sql"));
}

#[test]
fn values() {
    compare(include_str!("cases/values.sql"));
}

#[test]
fn objects() {
    let mut comparison = Comparison::start();
    comparison.statement(include_str!("drivers/bank.sql"));
    compare_in(comparison, include_str!("cases/objects.sql"));
}

#[test]
fn collations() {
    compare(include_str!("cases/collations.sql"));
}

#[test]
fn nothing_that_is_written_is_passed_over() {
    compare(include_str!("cases/passed_over.sql"));
}

#[test]
fn regression() {
    compare(include_str!("cases/regression.sql"));
}

#[test]
fn compared_rows() {
    compare(include_str!("cases/compared_rows.sql"));
}

#[test]
fn a_lifted_literal_has_a_type_for_each_use() {
    let often = "select count(*) from q where id = 1 and '2024-03-28 15:00' between d and t\n";
    compare(&(include_str!("cases/lifted.sql").to_owned() + &often.repeat(12)));
}

#[test]
fn domains_within() {
    compare(include_str!("cases/domains_within.sql"));
}

#[test]
fn shared_types() {
    compare(include_str!("cases/shared_types.sql"));
}

#[test]
fn whole_rows() {
    compare(include_str!("cases/whole_rows.sql"));
}

#[test]
fn a_whole_row_has_its_columns_types_in_binary() {
    let mut comparison = Comparison::start();
    comparison.statement("CREATE TABLE t AS SELECT 1 AS n, 'a'::varchar AS s, NULL::date AS d");
    let sql = "SELECT t FROM t";
    let messages = [parse("", sql, &[]), bind("", "", &[], true), execute("", 0), sync()];
    comparison.exactly(sql, |peer| peer.exchange(&messages));
}

#[test]
fn a_binary_row_names_the_domains_of_its_fields() {
    let cluster = start_cluster(false);
    let mut peer = Peer::log_in(&cluster, 1);
    let create = "CREATE DOMAIN d AS int; CREATE TABLE t (n d); INSERT INTO t VALUES (7)";
    assert!(!peer.query(create).is_error());
    let spelt = "SELECT int4send(1) || int4send('d'::regtype::int) || int4send(4) || int4send(7)";
    let [given, wanted] = ["SELECT t FROM t", spelt].map(|sql| {
        peer.exchange(&[parse("", sql, &[]), bind("", "", &[], true), execute("", 0), sync()])
    });
    assert!(!given.is_error() && given.lines == wanted.lines, "{given} is not {wanted}");
}

/// One from before `upgrade finalize` fares the same.
#[test]
fn a_ctid_that_a_subquery_hands_on_is_compared_with_no_place_in_a_file() {
    compare(
        "create table t as select 1\nrefused: select from (select ctid c from t) q where c = '(0,1)'",
    );
}

#[test]
fn unlike_rows_within_rows_are_not_compared() {
    compare("refused: select array[row(row(1))] = array[row(row(1.0))]");
}

#[test]
fn refusals() {
    compare(include_str!("cases/refusals.sql"));
}

#[test]
fn results_of_routines() {
    compare(include_str!("cases/results.sql"));
}

#[test]
fn stored_texts() {
    compare(include_str!("cases/stored_texts.sql"));
}

#[test]
fn retyped_rows() {
    compare(include_str!("cases/retyped_rows.sql"));
}

#[test]
fn beyond_ranges() {
    compare(include_str!("cases/beyond_ranges.sql"));
}

#[test]
fn transaction_ids() {
    let mut comparison = Comparison::start();
    let sql = "SELECT $1, ARRAY[$1], $1 > '9223372036854775807'";
    let given = [
        parse("", sql, &[5069]),
        bind("", "", &[Some(&(u64::MAX - 1).to_be_bytes())], true),
        execute("", 0),
        sync(),
    ];
    comparison.exactly(sql, |peer| peer.exchange(&given));
    compare_in(comparison, include_str!("cases/transaction_ids.sql"));
}

/// Releases before 0.6 have stored `bigint` for `xid8`.
#[test]
fn an_xid8_goes_with_the_bigints_of_earlier_releases() {
    let cluster = start_cluster(false);
    let mut peer = Peer::log_in(&cluster, 1);
    let answer = peer.query(
        "CREATE TABLE outbox (id bigint PRIMARY KEY DEFAULT pg_current_xact_id());
        CREATE FUNCTION after(id bigint) RETURNS SETOF bigint LANGUAGE plpgsql AS
            'DECLARE x xid8 := coalesce(id::xid8, 0); BEGIN x := x + 1; RETURN QUERY SELECT x; END';
        INSERT INTO outbox DEFAULT VALUES; INSERT INTO outbox SELECT after(pg_current_xact_id());
        SELECT string_agg((id - pg_current_xact_id())::text, ' ' ORDER BY id) FROM outbox
            WHERE id >= pg_current_xact_id()",
    );
    assert!(answer.has("row '0 1'"), "{answer}");
    let twin =
        "CREATE OR REPLACE FUNCTION after(id xid8) RETURNS SETOF xid8 LANGUAGE sql AS 'SELECT id'";
    assert!(peer.query(twin).is_refusal());
}

/// One of each kind of what `scripts/regress.py` still counts, as docs/differences.md describes them.
#[test]
fn a_view_is_shown_as_written_and_vacuum_runs_in_a_transaction() {
    let mut comparison = Comparison::start();
    comparison.statement("CREATE TABLE t AS SELECT 'a'::text AS s; CREATE VIEW v AS TABLE t");
    comparison.differs("SELECT pg_get_viewdef('v')", "row ' TABLE t;'");
    comparison.differs("SELECT 1; VACUUM", "done VACUUM");
}

#[test]
fn a_literal_time_is_read_at_other_moments_than_in_postgresql() {
    let mut comparison = Comparison::start();
    comparison.statement(
        "SET timezone = 'UTC'; CREATE TABLE one AS SELECT 1;
        PREPARE analyzed AS SELECT '2020-01-01'::timestamptz FROM one;
        CREATE FUNCTION inlined() RETURNS timestamptz LANGUAGE sql STABLE
            AS 'SELECT ''2020-01-01''::timestamptz';
        CREATE FUNCTION start() RETURNS timestamptz LANGUAGE plpgsql
            AS 'BEGIN RETURN ''2020-01-01''::timestamptz; END';
        PREPARE inlining AS SELECT inlined()",
    );
    comparison.statement(
        "SELECT start(); EXECUTE inlining; EXECUTE analyzed; SET timezone = 'Asia/Tokyo'",
    );
    comparison.differs("SELECT start()", "ERROR 0A000");
    comparison.differs("EXECUTE inlining", "row '2020-01-01 00:00:00+09'");
    comparison.differs("ANALYZE one; EXECUTE analyzed", "row '2020-01-01 09:00:00+09'");
}

/// PostgreSQL reads it whenever it plans again, which an automatic `ANALYZE` can cause at any moment.
#[test]
fn a_literal_time_has_a_value_that_it_may_have_in_postgresql() {
    let mut both = Comparison::start();
    both.statement(
        "SET timezone = 'UTC'; CREATE TABLE one AS SELECT 1;
        CREATE FUNCTION inlined() RETURNS timestamptz LANGUAGE sql STABLE
            AS 'SELECT ''2020-01-01''::timestamptz';
        CREATE FUNCTION start() RETURNS timestamptz LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT ''2020-01-01''::timestamptz FROM one); END';
        PREPARE written AS SELECT '2020-01-01'::timestamptz FROM one;
        PREPARE inlining AS SELECT inlined() FROM one",
    );
    let statements = ["EXECUTE written", "EXECUTE inlining", "SELECT start()"];
    both.statement(&(statements.join("; ") + "; SET timezone = 'Asia/Tokyo'"));
    let kept = statements.map(|sql| both.theirs.query(sql).lines);
    both.statement("ANALYZE one");
    for (sql, kept) in statements.into_iter().zip(kept) {
        let (ours, anew) = (both.ours.query(sql), both.theirs.query(sql).lines);
        assert_ne!(kept, anew, "{sql} has only one answer");
        assert!([kept, anew].contains(&ours.lines) || ours.is_refusal(), "{sql}: {ours}");
    }
}

#[test]
#[should_panic(expected = "some answers differ")]
fn known_issue_json_agg_collects_as_many_rows_as_its_result_can_hold() {
    compare(
        "SELECT length(json_agg(r)::text) FROM (SELECT g AS a, g AS b FROM generate_series(1, 200000) g) r",
    );
}

#[test]
#[should_panic(expected = "all of them differ")]
fn known_issue_a_row_variable_may_be_null_for_a_not_null_domain() {
    let mut comparison = Comparison::start();
    comparison.statement("CREATE DOMAIN nn AS int NOT NULL; CREATE TABLE t (id int, n nn)");
    let bodies = ["x.id := 1; x.n := 1", "SELECT 1, 2 INTO x WHERE false"];
    for body in bodies {
        comparison.statement(&format!("DO 'DECLARE x t; BEGIN {body}; END'"));
    }
    let count = std::mem::take(&mut comparison.differences).len();
    assert_ne!(count, bodies.len(), "all of them differ");
}

/// In PostgreSQL 15 a routine's bound cursor has its variable's name for the whole transaction.
#[test]
fn a_routines_cursor_has_no_name_beside_the_clients() {
    let mut comparison = Comparison::start();
    let open = "DO 'DECLARE c CURSOR FOR SELECT 2; BEGIN OPEN c; END'";
    for (sql, ours) in [
        (format!("DECLARE c CURSOR FOR SELECT 1; {open}; FETCH c"), "row '1'"),
        (format!("{open}; {open}; SELECT 3"), "row '3'"),
        (format!("{open}; FETCH c"), "ERROR 34000"),
    ] {
        comparison.differs(&format!("BEGIN; {sql}"), ours);
        comparison.statement("ROLLBACK");
    }
}

#[test]
#[should_panic(expected = "all of them differ")]
fn known_issue_foreach_takes_apart_rows_without_a_named_type() {
    let mut comparison = Comparison::start();
    let statements =
        ["r IN ARRAY (SELECT array_agg((1, 2)))", "a, b IN ARRAY ARRAY[(1, 2), (1.5, 2)]"].map(
            |it| {
                format!(
                    "DO $$ DECLARE r record; a int; b int; BEGIN FOREACH {it} LOOP END LOOP; END $$"
                )
            },
        );
    for sql in &statements {
        comparison.exactly(sql, |peer| peer.exchange(&[query(sql)]));
    }
    let count = std::mem::take(&mut comparison.differences).len();
    assert_ne!(count, statements.len(), "all of them differ");
}

#[test]
fn an_oid_is_a_string_in_json() {
    compare(include_str!("cases/oids_in_json.sql"));
}

#[test]
fn a_parameter_with_a_malformed_name_is_refused() {
    let names = ["a..b", ".a", "a.", "a.1b", "a.$b", "a b.c", "a-b.c", "a.b$1", "é._b.c"];
    let uses = names.map(|name| {
        format!(
            "SELECT set_config('{name}', '1', true)\nSET \"{name}\" = 1\nRESET \"{name}\"
            SELECT current_setting('{name}', true)\nALTER ROLE clerk SET \"{name}\" = 1"
        )
    });
    compare(&format!("CREATE ROLE clerk\n{}", uses.join("\n")));
}

#[test]
fn a_types_name_is_a_cast_only_where_postgresql_has_such_a_function() {
    let values = [
        ("bool", "true"),
        ("int2", "1"),
        ("int4", "1"),
        ("int8", "1"),
        ("numeric", "1"),
        ("float8", "1"),
        ("text", "1"),
        ("varchar", "1"),
        ("bpchar", "1"),
        ("name", "1"),
        ("inet", "1.1.1.1"),
        ("bit", "1"),
        ("varbit", "1"),
        ("jsonb", "1"),
    ];
    let mut comparison = Comparison::start();
    for (to, _) in values {
        for (from, value) in values.into_iter().chain([("char", "1"), ("xid8", "1")]) {
            let sql = format!("SELECT \"{to}\"('{value}'::\"{from}\")");
            // PostgreSQL has functions of many of these names, and a call that fits none of ours is refused.
            if !comparison.ours.query(&sql).is_refusal() {
                comparison.statement(&sql);
            }
        }
    }
    assert!(comparison.same > 140, "too much was refused");
}

#[test]
fn no_cast_that_is_written_as_a_call_passes_for_a_missing_function() {
    let mut comparison = Comparison::start();
    comparison.statement(
        "CREATE TYPE mood AS ENUM ('1'); CREATE TABLE pair (n int); CREATE DOMAIN price AS int",
    );
    let plain = "xid8 pg_catalog.xid8 regtype regrole regnamespace regproc cid tid xid refcursor";
    let arrays = "_int4 _text _xid8 _xid pg_catalog._int8 _mood public._mood _price";
    let mut calls = Vec::new();
    for (names, value) in [(plain, "1"), (arrays, "{1}"), ("_pair", "{(1)}")] {
        for name in names.split(' ') {
            calls.extend(["", "::text"].map(|cast| format!("SELECT {name}('{value}'{cast})")));
            calls.push(format!("SELECT * FROM {name}('{value}'::text)"));
            calls.push(format!("SELECT '{value}'::{name} AS value"));
        }
    }
    for sql in calls {
        if !comparison.ours.query(&sql).is_refusal() {
            comparison.statement(&sql);
        }
    }
    for missing in
        ["_nothing('{1}')", "xid8('1', '2')", "_int4()", "pair('(1)')", "'{1}'::_nothing"]
    {
        comparison.statement(&format!("SELECT {missing}"));
    }
    assert!(comparison.same >= 6, "a misspelling was refused");
}

#[test]
fn each_mode_of_lock_needs_postgresqls_privileges() {
    let mut comparison = Comparison::start();
    comparison.statement(
        "CREATE ROLE clerk; CREATE ROLE viewer; CREATE TABLE t (n int); CREATE VIEW open AS TABLE t;
        CREATE VIEW lent AS TABLE t; ALTER VIEW lent OWNER TO viewer; CREATE VIEW above AS TABLE lent;
        GRANT ALL ON lent, above TO clerk",
    );
    let weak = ["ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE"];
    let strong =
        ["SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"];
    let lock = |name: &str, mode: &str| format!("SET ROLE clerk; LOCK {name} IN {mode} MODE");
    let writes = ["UPDATE", "DELETE", "TRUNCATE"];
    let others = ["SELECT", "INSERT", "REFERENCES", "SELECT (n)", "UPDATE (n)", "SELECT, INSERT"];
    for privilege in others.into_iter().chain(writes).chain(["SELECT, UPDATE"]) {
        comparison.statement(&format!("GRANT {privilege} ON t TO clerk, viewer"));
        let on_view = (!privilege.contains('(')).then_some("open");
        if on_view.is_some() {
            comparison.statement(&format!("GRANT {privilege} ON open TO clerk"));
        }
        let may_write = writes.iter().any(|it| privilege.ends_with(it));
        let mut locks = Vec::new();
        for name in ["t", "lent", "above"].into_iter().chain(on_view) {
            locks.extend(weak.map(|mode| lock(name, mode)));
        }
        // Here only an owner may take the strong ones, as docs/roles.md says.
        locks.extend(strong.iter().filter(|_| !may_write).map(|mode| lock("t", mode)));
        for sql in locks {
            comparison.statement(&format!("/* {privilege} */ {sql}; RESET ROLE"));
        }
        comparison.statement("REVOKE ALL ON t, open FROM clerk, viewer");
    }
}

#[test]
fn the_status_of_a_transaction_is_postgresqls() {
    let mut comparison = Comparison::start();
    comparison.statement("CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (0)");
    let endings = ["COMMIT", "ROLLBACK", "SELECT 1 / 0", "INSERT INTO t VALUES (0); COMMIT"];
    let openings = [
        "BEGIN; SELECT pg_current_xact_id()",
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT txid_current()::text; TABLE t",
        "BEGIN; UPDATE t SET n = n RETURNING txid_current()",
        "BEGIN; SELECT * FROM pg_current_xact_id()",
        "BEGIN; SELECT DISTINCT txid_current() FROM t",
        "BEGIN; SELECT txid_current() FROM t GROUP BY 1 ORDER BY 1",
        "BEGIN; SELECT max(txid_current()) FROM t",
        "BEGIN; SELECT sum(txid_current())",
        "BEGIN; SELECT json_agg(own) -> 0 ->> 'id' FROM (SELECT txid_current() AS id) own",
        "BEGIN; SELECT json_object_agg('id', txid_current()) OVER () ->> 'id'",
        "BEGIN; SELECT id FROM (VALUES (txid_current()) UNION SELECT txid_current()) own (id)",
        "BEGIN; WITH own AS (SELECT txid_current()) TABLE own",
        "BEGIN; WITH own AS (UPDATE t SET n = n RETURNING txid_current()) TABLE own",
        "BEGIN; SAVEPOINT s; SELECT txid_current(); ROLLBACK TO s; RELEASE s; UPDATE t SET n = n",
    ];
    for (opening, ending) in openings.iter().flat_map(|it| endings.map(|ending| (it, ending))) {
        comparison.exactly(&format!("{opening}; {ending}"), |peer| {
            let shown = peer.query(opening);
            let id = shown.lines.iter().find_map(|it| it.strip_prefix("row '")?.strip_suffix('\''));
            let id = id.expect("it is shown");
            let asking = format!("SELECT pg_xact_status('{id}'), txid_status({id})");
            let mut all = peer.query(&asking);
            for sql in [ending, "ROLLBACK", &asking] {
                all.lines.extend(peer.query(sql).lines);
            }
            all
        });
    }
    comparison.statement("SELECT pg_xact_status(NULL), txid_status(NULL)");
    comparison.statement("SELECT txid_status(txid_current() + 1000000000)");
    comparison.statement("SELECT pg_xact_status(pg_current_xact_id())");
    comparison.exactly("its parameter", |peer| {
        let text = "SELECT pg_xact_status($1), txid_status($2)";
        peer.exchange(&[parse("", text, &[]), message(b'D', b"S\0"), sync()])
    });
}

#[test]
fn what_postgresql_rejects_or_does_not_find_is_not_accepted() {
    compare(include_str!("cases/rejected.sql"));
}

#[test]
fn statistics_that_are_not_kept_are_null() {
    let cluster = start_cluster(false);
    let mut peer = Peer::log_in(&cluster, 1);
    for view in ["pg_stat_bgwriter", "pg_stat_archiver"] {
        let answer = peer.query(&format!("SELECT (v IS NULL)::int FROM {view} v"));
        assert!(answer.has("row '1'"), "{view}: {answer}");
    }
}

#[test]
fn a_null_record_is_no_next_row() {
    compare(
        "CREATE TYPE pair AS (a int, b int)
        CREATE FUNCTION gap() RETURNS SETOF pair LANGUAGE plpgsql AS 'DECLARE r record := null::pair; BEGIN RETURN NEXT r; END'
        SELECT * FROM gap()
        CREATE FUNCTION gaps() RETURNS SETOF pair LANGUAGE plpgsql AS '<<own>> DECLARE r record := (null, null)::pair; BEGIN RETURN NEXT r; r := null::pair; RETURN NEXT own.r; EXCEPTION WHEN object_not_in_prerequisite_state THEN RETURN NEXT (1, 2); END'
        SELECT * FROM gaps()
        CREATE FUNCTION single() RETURNS pair LANGUAGE plpgsql AS 'DECLARE r record := null::pair; BEGIN RETURN r; END'
        SELECT single()",
    );
}

#[test]
fn a_routine_that_commits_does_not_show_a_label_that_another_session_has_renamed() {
    let cluster = start_cluster(false);
    let [mut caller, mut renamer] = [1, 2].map(|instance| Peer::log_in(&cluster, instance));
    renamer.query(
        "CREATE TYPE side AS ENUM ('debit', 'credit'); CREATE TABLE steps (n int PRIMARY KEY);
        CREATE PROCEDURE show() LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
            EXECUTE 'SELECT ''debit''::side' INTO r; INSERT INTO steps VALUES (1);
            WHILE NOT EXISTS (SELECT FROM steps WHERE n = 2) LOOP COMMIT; PERFORM pg_sleep(0.01); END LOOP;
            RAISE NOTICE '%', r;
        END $$",
    );
    std::thread::scope(|scope| {
        let call = scope.spawn(|| caller.query("CALL show()"));
        cluster.await_until("it has the value", || {
            renamer.query("TABLE steps").has("row '1'").then_some(())
        });
        renamer
            .query("ALTER TYPE side RENAME VALUE 'debit' TO 'due'; INSERT INTO steps VALUES (2)");
        let answer = call.join().unwrap();
        assert!(answer.is_refusal(), "{answer}");
    });
}

#[test]
fn no_renamed_label_changes_a_statement_or_a_cursor() {
    compare(include_str!("cases/renamed_labels.sql"));
}

#[test]
fn select_lists_are_worked_out_as_often_as_in_postgresql() {
    compare(
        "CREATE SEQUENCE alone; CREATE SEQUENCE sorted
        CREATE FUNCTION draw() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN nextval(''sorted''); END'
        SELECT generate_series(1, 2), nextval('alone'); SELECT currval('alone')
        SELECT generate_series(1, g), draw() FROM generate_series(1, 2) g ORDER BY g",
    );
}

#[test]
fn each_row_beside_a_set_has_a_volatile_call_of_its_own() {
    compare(
        "CREATE SEQUENCE s; CREATE FUNCTION draw() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN nextval(''s''); END'
        SELECT g, n, rank() OVER (ORDER BY v) FROM (SELECT g, generate_series(1, g) n, nextval('s') v FROM generate_series(0, 3) g) q
        SELECT g, n, rank() OVER (ORDER BY v) FROM (SELECT g, generate_series(1, g) n, draw() v FROM generate_series(0, 3) g ORDER BY g DESC) q",
    );
}

#[test]
fn a_cast_that_did_nothing_ends_with_a_change_of_type() {
    compare(include_str!("cases/idle_casts.sql"));
}

#[test]
fn a_call_is_rejected_that_postgresql_finds_ambiguous() {
    compare("select trunc('1')\nselect age('2020-01-01')\nselect '[1, 5]' @> '[2, 3]'");
}

/// One of each kind that `journal/checks/attack-on-migrations.md` lists.
#[test]
fn some_mistakes_get_another_error_than_in_postgresql() {
    let mut comparison = Comparison::start();
    comparison.statement(
        "CREATE TABLE p (id int PRIMARY KEY, n int); INSERT INTO p VALUES (1, 1);
        CREATE TABLE c (p int REFERENCES p INITIALLY DEFERRED);
        CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN UPDATE p SET n = 2; RETURN NULL; END';
        CREATE TRIGGER keep BEFORE DELETE ON p FOR EACH ROW EXECUTE FUNCTION keep()",
    );
    assert!(comparison.differences.is_empty());
    let mistakes = [
        ("DELETE FROM p USING generate_series(1, 2)", "ERROR 0A000"),
        ("BEGIN; DECLARE k CURSOR WITH HOLD FOR TABLE c; TRUNCATE c", "done TRUNCATE TABLE"),
        (
            "DO $$ BEGIN INSERT INTO c VALUES (2); RAISE NOTICE 'lost'; END $$",
            "ERROR 23503 c_p_fkey",
        ),
        (
            "BEGIN; DO $$ BEGIN
            BEGIN BEGIN SET CONSTRAINTS ALL IMMEDIATE; EXCEPTION WHEN OTHERS THEN END; RAISE 'no';
            EXCEPTION WHEN OTHERS THEN END; INSERT INTO c VALUES (2); END $$",
            "done DO",
        ),
    ];
    for (sql, ours) in mistakes {
        comparison.differs_in(ours, |peer| peer.exchange(&[query(sql)]));
        comparison.statement("ROLLBACK");
    }
}

/// They get 22021 for 22P05, and 34000 for 25P02.
#[test]
fn an_undefined_byte_and_a_portal_of_a_failed_block_get_other_codes_than_in_postgresql() {
    let mut comparison = Comparison::start();
    comparison.statement("SET client_encoding = WIN1252");
    comparison
        .differs_in("ERROR 22021", |peer| peer.exchange(&[message(b'Q', b"SELECT '\x81'\0")]));
    comparison.statement("BEGIN");
    let open = [parse("s", "SELECT 1", &[]), bind("p", "s", &[], false), sync()];
    comparison.exactly("open", |peer| peer.exchange(&open));
    comparison.statement("SELECT 1 / 0");
    comparison.differs_in("ERROR 34000", |peer| peer.exchange(&[execute("p", 0), sync()]));
}

/// Its manual calls the order of the parts of a `WITH` unpredictable, and its plans do have both.
#[test]
fn postgresql_too_may_complete_a_change_in_with_before_a_join_reads_it() {
    let mut comparison = Comparison::start();
    let setup = "BEGIN; CREATE TABLE t (id serial); CREATE TABLE one AS SELECT 0 AS n; ANALYZE one";
    let joined = "WITH new AS (INSERT INTO t SELECT FROM generate_series(1, 2) RETURNING id)
        INSERT INTO one SELECT nextval('t_id_seq') FROM new JOIN one ON n = id * 0 RETURNING n; ROLLBACK";
    let ours = comparison.ours.query(&format!("{setup}; {joined}")).to_string();
    let [merged, looped] = ["nestloop", "mergejoin"].map(|method| {
        comparison
            .theirs
            .query(&format!("RESET ALL; SET enable_hashjoin = off; SET enable_{method} = off"));
        comparison.theirs.query(&format!("{setup}; {joined}")).to_string()
    });
    assert_eq!(ours, merged);
    assert_ne!(merged, looped);
}

#[test]
fn migrations() {
    compare(include_str!("cases/migrations.sql"));
}

#[test]
fn meanings() {
    compare(include_str!("cases/meanings.sql"));
}

#[test]
fn temporary() {
    compare(include_str!("cases/temporary.sql"));
}

#[test]
fn frameworks() {
    compare(include_str!("cases/frameworks.sql"));
}

#[test]
fn a_locked_table_keeps_writers_waiting_until_the_lock_ends() {
    let cluster = start_cluster(false);
    let [mut locker, mut writer] = [1, 2].map(|it| Peer::log_in(&cluster, it));
    assert!(!writer.query("create table t (n int)").is_error());
    for end in ["commit", "rollback"] {
        assert!(!locker.query("begin; lock table t in exclusive mode").is_error());
        assert!(
            writer.query("set lock_timeout = 100; insert into t values (1)").has("ERROR 55P03")
        );
        assert!(
            writer
                .query("select mode from pg_locks where relation = 't'::regclass")
                .has("row 'ExclusiveLock'")
        );
        assert!(!locker.query(end).is_error());
        assert!(!writer.query("insert into t values (1)").is_error());
    }
}

#[test]
fn a_query_locks_the_rows_that_postgresql_locks() {
    let mut both = Comparison::start();
    both.statement(
        "create table t (k int primary key, v int); insert into t values (1, 30), (2, 20), (3, 10);
        create table u (k int primary key); insert into u values (1); create view w as select * from t;
        create view hidden as select v from w where k > 1",
    );
    let mut others = [Peer::log_in(&both.cluster, 2), both._oracle.connect()];
    for sql in [
        "select max(k) from (select * from t for update) q",
        "select k from (select * from t for update) q order by k desc limit 1",
        "select k from (select * from t order by k for update) q order by k limit 1",
        "select * from (select * from t for share) q for update",
        "select * from (select * from t for update) q for share",
        "select * from w order by v limit 1 for update",
        "select * from hidden order by v limit 1 for share",
        "select * from w join u using (k) for update",
        "select * from (select k, v, (select k from u for share) n from t) q order by v limit 1 for update",
        "select * from w, u where w.k = 2 and w.v = u.k for update of w",
        "select * from w left join u using (k) where u.k is null for update of w",
        "select * from (select * from t order by v limit 2) q join u using (k) for update",
        "do $$ declare r t; c cursor for select * from t order by k for update skip locked;
            begin open c; fetch c into r; close c; end $$",
        "do $$ declare r t; c cursor for select * from t where k in (1, 2) order by k for update;
            begin open c; fetch c into r; close c; end $$",
    ] {
        both.statement("begin");
        both.statement(sql);
        for mode in ["update", "share"] {
            let free = format!("select k from t order by k for {mode} skip locked");
            let [ours, theirs] = others.each_mut().map(|it| it.query(&free));
            both.judge(sql, ours, theirs);
        }
        both.statement("rollback");
    }
    let partly = "select from (select t.* from t join u using (k) for update of u) q for update";
    assert!(both.ours.query(partly).is_refusal());
}

#[test]
fn a_query_waits_for_no_row_that_it_does_not_give() {
    let mut both = Comparison::start();
    both.statement(
        "create table t (k int primary key, s text unique, v int); create table u (k int);
        insert into t values (1, 'z', 5), (2, 'a', 0); create view w as select k, v - 1 as rest from t",
    );
    let mut others = [Peer::log_in(&both.cluster, 2), both._oracle.connect()];
    for other in &mut others {
        assert!(!other.query("begin; select from t where k = 2 for update").is_error());
    }
    for sql in [
        "select * from t where k = 2 or s = 'z' order by k limit 1 for update",
        "select * from w where k = 2 and rest > 0 for update",
        "select * from t where k = 2 and exists (select from u where u.k = t.v) for update",
        "update t set v = 1 where k = 2 and v in (select k from u)",
    ] {
        both.statement("begin; set local lock_timeout = '2s'");
        both.statement(sql);
        both.statement("rollback");
    }
}

#[test]
fn a_repeated_query_keeps_the_index_that_its_literals_match() {
    let mut both = Comparison::start();
    both.statement(
        r#"create table messages (id int primary key, kind text, body jsonb, seen int default 0);
        insert into messages values (1, 'note', '{"ref": "abc"}'), (2, 'payment', '{"ref": "5"}');
        create unique index on messages (((body->>'ref')::int)) where kind = 'payment'"#,
    );
    for start in ["select id from messages", "update messages set seen = seen + 1"].repeat(10) {
        both.statement(&format!("{start} where (body->>'ref')::int = 5 and kind = 'payment'"));
    }
}

#[test]
fn domains() {
    compare(include_str!("cases/domains.sql"));
}

/// Another session sees that the table is there and no more. It goes with its session, or its instance.
#[test]
fn a_temporary_table_is_private_and_ends_with_its_session() {
    let cluster = start_cluster(false);
    let [mut watcher, mut leaver, mut victim] = [1, 1, 2].map(|it| Peer::log_in(&cluster, it));
    for (peer, row) in [(&mut leaver, "row '1'"), (&mut victim, "row '2'")] {
        let create = format!("create temp table own as select {}::int n", &row[4..]);
        assert!(!peer.query(&create).is_error() && peer.query("table own").has(row));
    }
    assert!(watcher.query("table own").has("ERROR 42P01"));
    let peek = "do $$ begin execute (select 'table ' || min(oid::regclass::text) from pg_class where relname = 'own'); end $$";
    assert!(watcher.query(peek).is_refusal());
    let mut await_count = |count: usize| {
        let (sql, row) =
            ("select count(*) from pg_class where relname = 'own'", format!("row '{count}'"));
        cluster.await_until("the right count", || watcher.query(sql).has(&row).then_some(()));
    };
    await_count(2);
    drop(leaver);
    await_count(1);
    cluster.kill(Process::Instance(2));
    await_count(0);
}
