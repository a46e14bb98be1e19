//! No role gets a right that it was not given, by work that is put off, by a stored text or by a temporary object.

use std::time::Duration;

use conclave_simulator::simulate;

use crate::connection::Connection;
use crate::owners::{log_in, with_ledger};

async fn temporary_schema_of(administrator: &mut Connection, table: &str) -> String {
    let query =
        format!("SELECT relnamespace::regnamespace FROM pg_class WHERE relname = '{table}'");
    administrator.run(&query).await
}

#[test]
fn a_deferred_trigger_gets_no_rights_from_whoever_hastens_it() {
    simulate(0..1, async |world| {
        let (_cluster, mut administrator, mut app) = with_ledger(&world).await;
        administrator.run("CREATE TABLE books (n int);
            CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM accounts; RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON books INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit();
            CREATE PROCEDURE book() LANGUAGE plpgsql SECURITY DEFINER SET search_path = public, pg_temp
                AS 'BEGIN INSERT INTO books VALUES (1); SET CONSTRAINTS ALL IMMEDIATE; END'").await;
        app.run("CREATE TABLE own.t (n int);
            CREATE FUNCTION own.promote() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ALTER ROLE app SUPERUSER; RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER late AFTER INSERT ON own.t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION own.promote()").await;
        for _ in 0..5 {
            assert_eq!(app.refusal("INSERT INTO own.t VALUES (1); CALL book()").await, "42501");
            // What the routine has deferred itself has its rights.
            app.run("CALL book()").await;
        }
        assert_eq!(
            administrator.run("SELECT rolsuper FROM pg_roles WHERE rolname = 'app'").await,
            "f"
        );
    });
}

async fn set_the_path_in_a_hastened_trigger(world: conclave_simulator::World) {
    let (_cluster, mut administrator, mut app) = with_ledger(&world).await;
    administrator
        .run(
            "CREATE TABLE books (n int);
        CREATE PROCEDURE book() LANGUAGE plpgsql SECURITY DEFINER SET search_path = public, pg_temp
            AS 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO books VALUES (1); END'",
        )
        .await;
    app.run("CREATE TABLE own.t (command text); CREATE TABLE own.books (n int);
        CREATE FUNCTION own.obey() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.command; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER late AFTER INSERT ON own.t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION own.obey()").await;
    let call = |command: &str| format!("INSERT INTO own.t VALUES ('{command}'); CALL book()");
    for command in ["SET LOCAL search_path = own", "SET search_path = own"] {
        let outcome = app.query(&call(command)).await;
        assert_eq!(outcome, Err("42501".into()), "the routine took its caller's path");
    }
    app.run(&call("SET LOCAL lock_timeout = 5000")).await;
    assert_eq!(administrator.run("TABLE books").await, "1");
}

#[test]
fn a_hastened_trigger_cannot_set_the_path_of_the_routine() {
    simulate(0..1, set_the_path_in_a_hastened_trigger);
    let bug = conclave_runtime::Bug("HastenedTriggerSetsPath");
    let signs = &["took its caller's path"];
    conclave_simulator::catch_bug_by(bug, signs, 0..1, set_the_path_in_a_hastened_trigger);
}

#[test]
fn no_other_session_can_name_a_temporary_object() {
    simulate(0..1, async |world| {
        let (cluster, mut administrator, mut app) = with_ledger(&world).await;
        app.run("CREATE TEMP TABLE staged (id serial PRIMARY KEY, note text); INSERT INTO staged (note) VALUES ('a');
            CREATE TYPE pg_temp.mood AS ENUM ('good');
            CREATE FUNCTION pg_temp.f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RAISE WARNING ''ran''; RETURN 1; END';
            CREATE PROCEDURE pg_temp.p() LANGUAGE plpgsql AS 'BEGIN END'").await;
        let schema = temporary_schema_of(&mut administrator, "staged").await;
        let mut twin = log_in(&cluster, 1, "app").await;
        twin.run("CREATE TEMP TABLE mine (n int); INSERT INTO mine VALUES (1)").await;
        for text in [
            "SELECT * FROM @.staged",
            "ALTER TABLE @.staged ALTER note TYPE int USING note::int",
            "ALTER TABLE @.staged RENAME TO taken",
            "TRUNCATE @.staged",
            "DROP TABLE @.staged",
            "CREATE INDEX ON @.staged (note)",
            "GRANT SELECT ON @.staged TO PUBLIC",
            "BEGIN; LOCK @.staged",
            "CREATE TEMP TABLE t (LIKE @.staged)",
            "CREATE TEMP TABLE t (n int REFERENCES @.staged)",
            "CREATE TEMP TABLE t (m @.mood)",
            "CREATE TEMP VIEW v AS SELECT * FROM @.staged",
            "SELECT nextval('@.staged_id_seq')",
            "SELECT setval('@.staged_id_seq', 7)",
            "ALTER TABLE mine ADD x int DEFAULT nextval('@.staged_id_seq')",
            "ALTER TABLE mine ADD x int DEFAULT @.f()",
            "ALTER TYPE @.mood ADD VALUE 'bad'",
            "SELECT @.f()",
            "CALL @.p()",
            "DROP FUNCTION @.f",
        ] {
            let state = twin.refusal(&text.replace('@', &schema)).await;
            assert!(["0A000", "42501"].contains(&&*state), "{text}: {state}");
            assert_eq!(twin.inbox.warnings, 0, "{text}");
            twin.run("BEGIN; ROLLBACK".split_at(if text.starts_with("BEGIN") { 7 } else { 0 }).1)
                .await;
        }
        assert_eq!(administrator.refusal(&format!("TRUNCATE {schema}.staged")).await, "0A000");
        assert_eq!(
            app.run("SELECT nextval('staged_id_seq'), pg_temp.f(), * FROM staged").await,
            "2|1|1|a"
        );
        administrator.run(&format!("ANALYZE {schema}.staged; DROP TABLE {schema}.staged")).await;
    });
}

#[test]
fn a_default_runs_nothing_of_a_schema_that_its_definer_may_not_use() {
    simulate(0..1, async |world| {
        let (_cluster, mut administrator, mut app) = with_ledger(&world).await;
        administrator.run("CREATE SCHEMA closed;
            CREATE FUNCTION closed.f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RAISE WARNING ''ran''; RETURN 1; END'").await;
        app.run("CREATE TABLE own.t (n int); INSERT INTO own.t VALUES (1)").await;
        assert_eq!(app.refusal("ALTER TABLE own.t ADD x int DEFAULT closed.f()").await, "42501");
        assert_eq!(app.inbox.warnings, 0);
    });
}

#[test]
fn a_routines_definitions_take_no_impostor_for_a_type() {
    simulate(0..1, async |world| {
        let (cluster, mut administrator, _) = with_ledger(&world).await;
        for definition in [
            "CREATE TABLE made (n amount)",
            "CREATE TABLE made (n int); ALTER TABLE made ALTER n TYPE amount",
            "CREATE TABLE made (n int); ALTER TABLE made ALTER n TYPE int USING n::amount",
            "CREATE DOMAIN made AS amount",
            "CREATE PROCEDURE made(n amount) LANGUAGE plpgsql AS 'BEGIN END'",
        ] {
            administrator
                .run(&format!(
                    "CREATE OR REPLACE PROCEDURE make() LANGUAGE plpgsql SECURITY DEFINER
                AS $$ BEGIN {definition}; END $$"
                ))
                .await;
            let mut app = log_in(&cluster, 2, "app").await;
            app.run("BEGIN; CALL make(); ROLLBACK; CREATE DOMAIN pg_temp.amount AS int").await;
            assert_eq!(app.refusal("CALL make()").await, "42501", "{definition}");
        }
    });
}

#[test]
fn a_view_reads_the_passwords_with_its_owners_rights() {
    simulate(0..1, async |world| {
        let (_cluster, mut administrator, mut app) = with_ledger(&world).await;
        for table in ["pg_authid", "pg_shadow"] {
            let count = format!("SELECT count(*) > 0 AS any_row FROM {table}");
            assert_eq!(app.refusal(&count).await, "42501");
            app.run(&format!("CREATE OR REPLACE VIEW own.v AS {count}")).await;
            assert_eq!(administrator.refusal("SELECT * FROM own.v").await, "42501");
            administrator
                .run(&format!("CREATE OR REPLACE VIEW v AS {count}; GRANT SELECT ON v TO app"))
                .await;
            assert_eq!(app.run("SELECT * FROM v").await, "t");
        }
    });
}

#[test]
fn a_blocker_is_not_told_a_key_that_it_may_not_select() {
    simulate(0..1, async |world| {
        let (cluster, mut administrator, mut app) = with_ledger(&world).await;
        administrator.run("CREATE TABLE holders (iban text PRIMARY KEY, n int); INSERT INTO holders VALUES ('HIDDEN', 0);
            CREATE PROCEDURE pay() LANGUAGE sql SECURITY DEFINER AS 'UPDATE holders SET n = n + 1'").await;
        app.run("BEGIN; CALL pay()").await;
        let (mut waiter, canceller) =
            (log_in(&cluster, 1, "app").await, app.session.canceller().clone());
        // As its connection would, it closes once it has been ended.
        let close = async {
            while canceller.termination().is_none() {
                world.sleep(Duration::from_millis(10)).await;
            }
            drop(app);
            canceller.termination().unwrap()
        };
        let (_, farewell) = futures::future::join(waiter.run("CALL pay()"), close).await;
        assert!(farewell.message.ends_with("for a row of \"holders\""), "{farewell}");
    });
}

#[test]
fn a_sessions_temporary_objects_go_in_small_steps() {
    simulate(0..1, async |world| {
        let (_cluster, mut administrator, mut app) = with_ledger(&world).await;
        app.run("CREATE TYPE pg_temp.mood AS ENUM ('good'); CREATE DOMAIN pg_temp.d AS int").await;
        assert_eq!(app.refusal("CREATE TYPE own.pair AS (m mood, n int)").await, "0A000");
        for part in 0..10 {
            let make = |n| {
                format!("CREATE TEMP TABLE \"T{part}_{n}\" (id serial, m mood); CREATE TEMP VIEW v{part}_{n} AS TABLE \"T{part}_{n}\";
                    CREATE FUNCTION pg_temp.f{part}_{n}(d, mood[]) RETURNS int LANGUAGE sql AS 'SELECT 1';")
            };
            app.run(&String::from_iter((0..5).map(make))).await;
        }
        let count = "SELECT count(*) FROM pg_class WHERE relpersistence = 't'";
        let mut counts = vec![administrator.run(count).await.parse::<u32>().unwrap()];
        drop(app);
        let end = world.elapsed() + Duration::from_secs(10);
        while administrator
            .run("SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'pg\\_temp%'")
            .await
            != "0"
        {
            assert!(world.elapsed() < end, "{counts:?}");
            counts.push(administrator.run(count).await.parse().unwrap());
            world.sleep(Duration::from_millis(2)).await;
        }
        counts.push(0);
        assert!(counts.windows(2).all(|it| it[0] - it[1] <= 64), "{counts:?}");
        administrator.run("DROP SCHEMA own; DROP ROLE app").await;
    });
}

#[test]
fn a_routine_does_not_settle_for_its_callers_table() {
    simulate(0..1, async |world| {
        let (_cluster, mut administrator, mut app) = with_ledger(&world).await;
        app.run("SET search_path = own, public; CREATE TABLE notes (n int);
            CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE public.accounts SET n = 7; RETURN NEW; END';
            CREATE TRIGGER take BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION take()").await;
        let define = |options: &str, body: &str| {
            format!(
                "CREATE OR REPLACE PROCEDURE note() LANGUAGE plpgsql SECURITY DEFINER {options} AS $$ BEGIN {body}; END $$"
            )
        };
        for creation in [
            "CREATE TABLE IF NOT EXISTS notes (n int)",
            "CREATE TABLE IF NOT EXISTS notes AS SELECT 1 AS n",
            "EXECUTE 'CREATE TABLE IF NOT EXISTS notes (n int)'",
            "IF to_regclass('notes') IS NULL THEN CREATE TABLE notes (n int); END IF",
            "BEGIN CREATE TABLE notes (n int); EXCEPTION WHEN duplicate_table THEN END",
        ] {
            administrator
                .run(&define("", &format!("{creation}; INSERT INTO notes VALUES (1)")))
                .await;
            assert_eq!(app.refusal("CALL note()").await, "42501", "{creation}");
        }
        assert_eq!(administrator.run("SELECT n FROM accounts").await, "0");
        // Its author has chosen the schema, or the table is the routine's own.
        for (options, name) in [("", "own.notes"), ("SET search_path = own", "notes"), ("", "new")]
        {
            let body = format!("CREATE TABLE IF NOT EXISTS {name} (n int); PERFORM FROM {name}");
            administrator.run(&define(options, &body)).await;
            app.run("CALL note(); CALL note()").await;
        }
    });
}

#[test]
fn what_a_hastened_trigger_sets_holds_only_for_the_caller() {
    simulate(0..1, async |world| {
        let (_cluster, mut administrator, mut app) = with_ledger(&world).await;
        administrator.run("CREATE FUNCTION book() RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = public, pg_temp AS $$ BEGIN
            SET LOCAL app.tenant = 1; SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL app.last = 'routine';
            RETURN concat_ws(' ', current_setting('app.tenant'), current_setting('TimeZone'), '01/02/2026'::date); END $$").await;
        app.run("CREATE TABLE own.t (command text); SET app.count = 0; SET app.last = ''; SET TimeZone = UTC;
            CREATE FUNCTION own.obey() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.command; RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER late AFTER INSERT ON own.t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION own.obey()").await;
        let count =
            "SELECT set_config('app.count', (current_setting('app.count')::int + 1)::text, false)";
        app.run("BEGIN").await;
        for command in [
            "SET LOCAL app.tenant = 2",
            count,
            "SET LOCAL TimeZone = 'Asia/Tokyo'",
            "SET LOCAL DateStyle = 'ISO, DMY'",
            count,
            "SET LOCAL app.last = 'trigger'",
        ] {
            app.run(&format!("INSERT INTO own.t VALUES ($${command}$$)")).await;
        }
        assert_eq!(app.run("SELECT book()").await, "1 UTC 2026-01-02");
        let show = "SELECT current_setting('app.count'), current_setting('TimeZone'), current_setting('app.last')";
        assert_eq!(app.run(show).await, "2|Asia/Tokyo|routine");
        assert_eq!(app.run(&format!("COMMIT; {show}")).await, "2|UTC|");
    });
}
