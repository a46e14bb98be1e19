//! Changes of schema in bulk transactions, which commit only the last state of each object.

use std::cell::Cell;
use std::time::Duration;

use conclave_simulator::{World, simulate};

use crate::{assert_sound, pair};

const LARGE: &str = "CREATE TABLE t (id int PRIMARY KEY, n int);
    INSERT INTO t SELECT i, i FROM generate_series(1, 200) i";

#[test]
fn a_routine_that_a_bulk_transaction_made_outlives_later_ones() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(LARGE).await;
        a.run("BEGIN; CREATE INDEX ON t (n)").await;
        for column in 0..12 {
            a.run(&format!("ALTER TABLE t ADD c{column} int")).await;
        }
        a.run("CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 7'; COMMIT").await;
        for it in 0..20 {
            b.run(&format!("CREATE FUNCTION f{it}() RETURNS int LANGUAGE sql AS 'SELECT 0'")).await;
        }
        assert_eq!(b.run("SELECT fee()").await, "7");
    });
}

#[test]
fn the_oid_of_a_default_that_a_bulk_transaction_dropped_is_not_given_again() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(LARGE).await;
        a.run("BEGIN; CREATE INDEX ON t (n); ALTER TABLE t ADD fee int DEFAULT 0").await;
        let dropped = a.run("SELECT oid FROM pg_attrdef").await;
        a.run("ALTER TABLE t ALTER fee DROP DEFAULT; COMMIT").await;
        b.run("CREATE DOMAIN amount AS int CHECK (VALUE > 0); CREATE TABLE u (n amount)").await;
        a.run("ALTER TABLE t ALTER fee SET DEFAULT 1").await;
        assert_eq!(b.refusal("INSERT INTO u VALUES (-1)").await, "23514");
        let is_later =
            format!("SELECT oid::int - 1 > {dropped} FROM pg_type WHERE typname = 'amount'");
        assert_eq!(b.run(&is_later).await, "t");
    });
}

#[test]
fn a_bulk_transaction_may_swap_the_names_of_tables_and_indexes() {
    simulate(0..1, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run(&format!("{LARGE}; CREATE TABLE u (id int PRIMARY KEY); CREATE TABLE v ()")).await;
        a.run(
            "CREATE INDEX ON t (n); DROP TABLE v; CREATE TABLE v AS SELECT 1;
            ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u;
            ALTER INDEX t_pkey RENAME TO x; ALTER INDEX u_pkey RENAME TO t_pkey",
        )
        .await;
        assert_eq!(
            b.run("SELECT count(*) FROM u; SELECT count(*) FROM t; TABLE v").await,
            "200 0 1"
        );
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_default_may_not_write_to_the_table_that_is_written_anew_for_it() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
        a.run("CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (0) RETURNING 1'").await;
        assert_eq!(a.refusal("ALTER TABLE t ADD n int DEFAULT f()").await, "55006");
    });
}

#[test]
fn a_rewritten_key_is_verified_against_children_that_come_meanwhile() {
    simulate(0..3, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run(&format!("{LARGE}; CREATE TABLE c (id int REFERENCES t)")).await;
        a.run("INSERT INTO c SELECT generate_series(1, 100)").await;
        let renumber = |from| {
            format!(
                "ALTER TABLE t ALTER id TYPE bigint USING CASE id WHEN {from} THEN 0 ELSE id END"
            )
        };
        assert_eq!(a.refusal(&renumber(100)).await, "23503");
        a.run(&format!("BEGIN; {}", renumber(150))).await;
        let (inserted, committed) = (
            b.query("SET lock_timeout = 500; INSERT INTO c VALUES (150)").await,
            a.query("COMMIT").await,
        );
        assert!(inserted.is_ok() != committed.is_ok(), "{inserted:?} {committed:?}");
        assert_eq!(b.run("SELECT count(*) FROM c WHERE id NOT IN (SELECT id FROM t)").await, "0");
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_stored_composite_loses_the_field_whose_type_is_dropped() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run("CREATE TYPE way AS ENUM ('up'); CREATE TYPE price AS (amount int, way way)").await;
        a.run("CREATE TABLE t (price price); INSERT INTO t VALUES ('(5,up)')").await;
        assert_eq!(a.query("DROP TYPE way CASCADE; TABLE t").await, Ok(vec!["(5)".to_owned()]));
    });
}

#[test]
fn prepare_takes_the_users_types() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run("CREATE TYPE way AS ENUM ('up')").await;
        assert_eq!(a.query("PREPARE p (way) AS SELECT $1").await, Ok(Vec::new()));
    });
}

/// PostgreSQL's `name` has the collation "C", under which only the letters of ASCII have a case.
#[test]
fn only_the_ascii_letters_of_a_name_have_a_case() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run("CREATE TABLE t (n name, s text); INSERT INTO t VALUES ('aéÉb', 'é')").await;
        let cases =
            "upper(n), lower(n), initcap(n), upper(s || n), upper(n::text), upper(s || length(n))";
        assert_eq!(a.run(&format!("SELECT {cases} FROM t")).await, "AéÉB|aéÉb|AéÉB|éAéÉB|AéÉB|É4");
        let matches = "n ILIKE 'AéÉ%', n ILIKE 'aÉ%', n NOT ILIKE 'aÉ%', n ILIKE ANY ('{aÉ%}')";
        assert_eq!(a.run(&format!("SELECT {matches}, s ILIKE 'É' FROM t")).await, "t|f|t|f|t");
    });
}

#[test]
fn a_text_from_a_subquery_remembers_that_it_was_a_name() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        let changed = a.run("SELECT upper(n) FROM (SELECT 'é'::name::text AS n) s").await;
        assert_eq!(changed, "é", "a name has the case of a text");
    });
}

/// The two parts of a statement draw their values in turns.
async fn take_turns(world: World, before: &str) {
    let (_cluster, mut a, _) = pair(&world).await;
    a.run("CREATE TABLE t (id serial, n int); CREATE TABLE u (id int)").await;
    a.run(&format!(
        "BEGIN; {before}; WITH new AS (INSERT INTO t (n) SELECT generate_series(1, 2) RETURNING id)
        INSERT INTO u SELECT nextval('t_id_seq') FROM new; COMMIT"
    ))
    .await;
    assert_eq!(a.run("SELECT id FROM u ORDER BY id").await, "2 4", "the parts take turns");
}

#[test]
fn a_change_in_with_waits_for_its_reader_in_a_bulk_transaction_too() {
    for before in ["", "LOCK t"] {
        simulate(0..1, move |world| take_turns(world, before));
    }
}

/// Copies a table that never stands still, and then makes this `change` in the same transaction.
async fn copy_a_busy_table(world: World, change: &str) {
    let (_cluster, mut a, mut b) = pair(&world).await;
    a.run(&format!("{LARGE}; CREATE VIEW latest AS SELECT 1 AS n")).await;
    let write = async {
        loop {
            b.run("UPDATE t SET n = n + 1 WHERE id = 1").await;
            world.sleep(Duration::from_micros(100)).await;
        }
    };
    let text = format!(
        "CREATE TABLE u AS SELECT t.* FROM t, generate_series(1, 20); SELECT pg_sleep(0.02); {change}"
    );
    tokio::select! {
        biased;
        outcome = a.query(&text) => assert!(outcome.is_ok(), "{outcome:?}"),
        () = write => {}
    }
}

#[test]
fn a_copy_of_a_busy_table_may_have_a_comment() {
    simulate(0..1, |world| copy_a_busy_table(world, "COMMENT ON TABLE u IS 'a copy'"));
}

/// It would have to keep out the writers of a table that it only reads, and only `LOCK` does that.
#[test]
#[should_panic(expected = "40001")]
fn known_issue_a_copy_of_a_busy_table_cannot_also_replace_a_view() {
    simulate(0..1, |world| {
        copy_a_busy_table(world, "CREATE OR REPLACE VIEW latest AS SELECT n FROM u")
    });
}

#[test]
fn a_copy_that_also_replaces_a_view_keeps_no_writer_of_its_source_waiting() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(&format!("{LARGE}; CREATE VIEW latest AS SELECT 1 AS n")).await;
        b.run("SET lock_timeout = 500").await;
        let write = async {
            loop {
                b.run("UPDATE t SET n = n + 1 WHERE id = 1").await;
                world.sleep(Duration::from_millis(100)).await;
            }
        };
        let text =
            "CREATE TABLE u AS SELECT t.* FROM t, generate_series(1, 20); SELECT pg_sleep(2);
            CREATE OR REPLACE VIEW latest AS SELECT n FROM u";
        tokio::select! {
            biased;
            _ = a.query(text) => {}
            () = write => {}
        }
    });
}

/// Makes the `change` in a bulk transaction, while another client keeps making objects.
async fn change_beside_a_maker(world: World, before: &str, change: &str, proof: (&str, &str)) {
    let (cluster, mut a, mut b) = pair(&world).await;
    a.run(&format!("{LARGE}; {before}")).await;
    let is_done = Cell::new(false);
    let create = async {
        for it in (0..).take_while(|_| !is_done.get()) {
            b.run(&format!(
                "CREATE TABLE other{it} (id serial); DROP TABLE IF EXISTS other{}",
                it / 2
            ))
            .await;
            world.sleep(Duration::from_millis(200)).await;
        }
    };
    let text =
        format!("INSERT INTO t SELECT generate_series(201, 3000); {change}; SELECT pg_sleep(1)");
    tokio::join!(create, async {
        a.run(&text).await;
        is_done.set(true);
    });
    b.run("CREATE FUNCTION later() RETURNS int LANGUAGE sql AS 'SELECT 0'").await;
    assert_eq!(b.run(proof.0).await, proof.1);
    assert_eq!(b.run("SELECT count(*) - count(DISTINCT oid) FROM pg_class").await, "0");
    assert_sound(&cluster, 2).await;
}

#[test]
fn large_work_may_make_a_sequence_while_others_make_tables() {
    let add = "ALTER TABLE t DROP COLUMN IF EXISTS number; ALTER TABLE t ADD number serial";
    let proof =
        ("SELECT count(DISTINCT number), max(number) < nextval('t_number_seq') FROM t", "3000|t");
    for before in ["", add] {
        simulate(0..1, move |world| change_beside_a_maker(world, before, add, proof));
    }
}

#[test]
fn large_work_may_make_a_routine_a_type_and_a_view_while_others_make_tables() {
    let change = "CREATE TYPE way AS ENUM ('up'); ALTER TABLE t ADD way way DEFAULT 'up';
        CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 7';
        CREATE VIEW v AS SELECT fee(), way FROM t WHERE id = 1; COMMENT ON VIEW v IS 'one'";
    let proof = ("SELECT *, obj_description('v'::regclass, 'pg_class') FROM v", "7|up|one");
    simulate(0..1, move |world| change_beside_a_maker(world, "", change, proof));
}

/// Whichever comes first, the other sees it.
#[test]
fn a_bulk_transaction_notices_what_others_attach_to_that_which_it_drops() {
    const SETUP: &str = "ALTER TABLE t ADD number serial; CREATE TABLE u (id int PRIMARY KEY);
        CREATE SEQUENCE s; CREATE SCHEMA z; CREATE DOMAIN d AS int;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'";
    const COLUMN: &str = "ALTER TABLE t DROP number";
    let cases = [
        (COLUMN, "CREATE VIEW v AS SELECT number FROM t"),
        (COLUMN, "CREATE TABLE v (id int DEFAULT nextval('t_number_seq'))"),
        (COLUMN, "CREATE SEQUENCE v OWNED BY t.number"),
        (COLUMN, "COMMENT ON COLUMN t.number IS 'v'"),
        (COLUMN, "COMMENT ON SEQUENCE t_number_seq IS 'v'"),
        ("DROP TABLE u", "CREATE TABLE v (id int REFERENCES u)"),
        ("DROP TABLE u", "CREATE FUNCTION v(u) RETURNS int LANGUAGE sql AS 'SELECT 1'"),
        ("DROP SEQUENCE s", "CREATE VIEW v AS SELECT nextval('s')"),
        ("DROP SCHEMA z", "CREATE TABLE z.v ()"),
        ("DROP DOMAIN d", "CREATE TABLE v (id d)"),
        (
            "DROP FUNCTION f",
            "CREATE TRIGGER v BEFORE INSERT ON u FOR EACH ROW EXECUTE FUNCTION f()",
        ),
    ];
    simulate(0..1, move |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        for (case, (drop, attach)) in cases.into_iter().enumerate() {
            let (schema, zone) = (format!("case{case}"), format!(" z{case}"));
            let [setup, drop, attach] = [SETUP, drop, attach].map(|it| it.replace(" z", &zone));
            a.run(&format!("CREATE SCHEMA {schema}; SET search_path = {schema}; {LARGE}")).await;
            a.run(&setup).await;
            b.run(&format!("SET search_path = {schema}; SET lock_timeout = 500")).await;
            a.run(&format!("BEGIN; CREATE INDEX ON t (n); {drop}")).await;
            let (attached, dropped) = (b.query(&attach).await, a.query("COMMIT").await);
            let remains =
                "SELECT relname FROM pg_class WHERE relname = 'v' AND pg_table_is_visible(oid)
                UNION ALL SELECT description FROM pg_description WHERE description = 'v'";
            let goes_along = attach.contains("OWNED") || attach.contains("COMMENT");
            match (&attached, &dropped) {
                (Ok(_), Ok(_)) if goes_along => assert_eq!(b.run(remains).await, "", "{attach}"),
                _ => assert!(attached.is_ok() != dropped.is_ok(), "{attach}: {dropped:?}"),
            }
        }
    });
}

#[test]
fn a_copy_of_a_locked_table_may_replace_a_view() {
    simulate(0..1, |world| {
        copy_a_busy_table(world, "LOCK t; CREATE OR REPLACE VIEW latest AS SELECT n FROM u")
    });
}

#[test]
fn a_foreign_key_goes_with_the_unique_key_that_it_was_made_on() {
    const UNIQUE: &str = "ALTER TABLE p ADD CONSTRAINT u UNIQUE (id)";
    const PRIMARY: &str = "ALTER TABLE p ADD CONSTRAINT k PRIMARY KEY (id)";
    const FOREIGN: &str = "ALTER TABLE c ADD FOREIGN KEY (id) REFERENCES p (id) ON DELETE CASCADE";
    let cases = [
        ([PRIMARY, FOREIGN, UNIQUE], "CONSTRAINT k", Err("2BP01")),
        ([PRIMARY, FOREIGN, UNIQUE], "CONSTRAINT k CASCADE", Ok("1")),
        ([PRIMARY, UNIQUE, FOREIGN], "CONSTRAINT k CASCADE", Ok("1")),
        ([PRIMARY, UNIQUE, FOREIGN], "CONSTRAINT u CASCADE", Ok("0")),
        ([UNIQUE, FOREIGN, PRIMARY], "CONSTRAINT u CASCADE", Ok("1")),
        ([UNIQUE, FOREIGN, PRIMARY], "CONSTRAINT k CASCADE", Ok("0")),
        ([UNIQUE, PRIMARY, FOREIGN], "CONSTRAINT k", Ok("0")),
        ([UNIQUE, PRIMARY, FOREIGN], "CONSTRAINT k CASCADE", Err("0A000")),
        ([UNIQUE, PRIMARY, FOREIGN], "COLUMN id CASCADE", Ok("1")),
    ];
    simulate(0..1, move |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        for (keys, part, children) in cases {
            a.run("DROP TABLE IF EXISTS c, p; CREATE TABLE p AS SELECT 1 AS id, 2 AS n").await;
            a.run(&format!("CREATE TABLE c AS TABLE p; {}", keys.join(";"))).await;
            let text = format!("ALTER TABLE p DROP {part}; DELETE FROM p; SELECT count(*) FROM c");
            let expected = children.map(|it| vec![it.to_owned()]).map_err(str::to_owned);
            assert_eq!(a.query(&text).await, expected, "{part} after {keys:?}");
        }
        assert_sound(&cluster, 2).await;
    });
}

/// The parts take turns, so each row sees the sequence as its own draw has left it.
#[test]
fn a_sequence_that_is_read_beside_a_change_in_with_moves_row_by_row() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run("BEGIN; CREATE SEQUENCE ids; CREATE TABLE t (id int DEFAULT nextval('ids'), n int)")
            .await;
        let text = "WITH new AS (INSERT INTO t (n) VALUES (1), (2), (3) RETURNING id)
            SELECT sum((SELECT last_value FROM ids WHERE id > 0) - id) FROM new";
        assert_eq!(a.run(text).await, "0", "later draws show");
    });
}

/// PostgreSQL's `last_value` is ahead of the last draw only under `CACHE`.
#[test]
fn the_last_value_of_a_busy_sequence_is_its_last_draw() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run("CREATE SEQUENCE ids; CREATE TABLE t (id int DEFAULT nextval('ids'), n int)").await;
        let text = "WITH new AS (INSERT INTO t (n) VALUES (1), (2), (3) RETURNING id)
            SELECT sum((SELECT last_value FROM ids WHERE id > 0) - id) FROM new";
        assert_eq!(a.run(text).await, "0", "later draws show");
    });
}

#[test]
fn an_oid_that_large_work_has_stored_still_names_its_table_after_the_commit() {
    for change in [
        "CREATE TABLE mine (); CREATE TABLE register AS SELECT 'mine'::regclass::oid AS id",
        "CREATE TABLE mine (); CREATE TABLE register (id oid);
        CREATE TRIGGER enter BEFORE INSERT ON mine EXECUTE FUNCTION enter(); INSERT INTO mine DEFAULT VALUES",
    ] {
        let before = "CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO register VALUES (TG_RELID); RETURN NULL; END'";
        let proof = ("SELECT id::regclass FROM register", "mine");
        simulate(0..1, move |world| change_beside_a_maker(world, before, change, proof));
    }
}
