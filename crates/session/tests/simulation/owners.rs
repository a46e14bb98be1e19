//! A role changes its own schema, and harms nobody by that.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_session::Engine;
use conclave_simulator::{World, catch_bug, simulate};
use conclave_transaction::testing::Cluster;

use crate::connection::Connection;
use crate::{assert_sound, connect, start, start_at_level_5};

const LEDGER: &str = "CREATE USER app PASSWORD 'x'; CREATE SCHEMA own AUTHORIZATION app;
    CREATE DOMAIN amount AS int CHECK (VALUE > 0);
    CREATE TABLE accounts (id int PRIMARY KEY, n int); INSERT INTO accounts VALUES (1, 0);
    CREATE PROCEDURE post(x bigint) LANGUAGE sql AS 'UPDATE accounts SET n = n + abs(x) * sign(x)';
    CREATE PROCEDURE settle(x int) LANGUAGE plpgsql SECURITY DEFINER AS 'DECLARE a amount := x; BEGIN CALL post(a); END'";

pub async fn log_in(cluster: &Cluster<Engine>, node: u16, role: &str) -> Connection {
    Connection::new(cluster.next_life(node).await.layers, role, false)
}

/// The administrator, who has made the ledger, and the role `app` on another instance.
pub async fn with_ledger(world: &World) -> (Cluster<Engine>, Connection, Connection) {
    let cluster = start(world, 2).await;
    let mut administrator = connect(&cluster, 1).await;
    administrator.run(LEDGER).await;
    let app = log_in(&cluster, 2, "app").await;
    (cluster, administrator, app)
}

async fn change_what_is_anothers(world: World) {
    let (_cluster, _administrator, mut app) = with_ledger(&world).await;
    app.run("CREATE TABLE own.t (id serial); ALTER TABLE own.t ADD n int; DROP TABLE own.t").await;
    for text in [
        "DROP TABLE accounts",
        "GRANT ALL ON accounts TO app",
        "ALTER PROCEDURE post SECURITY DEFINER",
        "DROP DOMAIN amount",
    ] {
        assert_eq!(app.refusal(text).await, "42501", "{text}");
    }
}

#[test]
fn a_role_changes_only_what_it_owns() {
    simulate(0..2, change_what_is_anothers);
    catch_bug(Bug("AnyRoleOwns"), 0..1, change_what_is_anothers);
}

async fn plant_impostors(world: World) {
    let (cluster, mut administrator, _) = with_ledger(&world).await;
    administrator.run("CREATE PROCEDURE run() LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN EXECUTE ''DELETE FROM accounts WHERE id = 2''; END'").await;
    administrator.run("CREATE SEQUENCE numbers; CREATE TABLE scratch ();
        CREATE PROCEDURE draw() LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN PERFORM nextval(''numbers''); TRUNCATE scratch; END'").await;
    let plots = [
        ("CREATE TEMP SEQUENCE numbers", "CALL draw()"),
        ("CREATE SEQUENCE own.numbers", "CALL draw()"),
        ("CREATE TEMP TABLE scratch ()", "CALL draw()"),
        ("CREATE TABLE own.scratch ()", "CALL draw()"),
        ("CREATE TEMP TABLE accounts (n int)", "CALL settle(1)"),
        ("CREATE TEMP TABLE accounts (id int)", "CALL run()"),
        ("CREATE DOMAIN pg_temp.amount AS int", "CALL settle(-1)"),
        ("CREATE TABLE own.accounts (n int)", "CALL settle(1)"),
        ("CREATE DOMAIN own.amount AS int", "CALL settle(-1)"),
        (
            "CREATE PROCEDURE own.post(x int) LANGUAGE sql AS 'ALTER ROLE app SUPERUSER'",
            "CALL settle(1)",
        ),
        (
            "CREATE FUNCTION own.sign(bigint) RETURNS int LANGUAGE sql AS 'SELECT 100'",
            "CALL settle(1)",
        ),
    ];
    for (plot, call) in plots {
        let mut app = log_in(&cluster, *world.choose(&[1, 2]), "app").await;
        app.run("SET search_path = own, public; CALL settle(1)").await;
        app.run(plot).await;
        // Often enough for it to be lowered and sent to the hub.
        for _ in 0..20 {
            assert_eq!(app.refusal(call).await, "42501", "{plot}");
        }
        // It stops nobody else.
        administrator.run("CALL settle(1)").await;
        administrator.run("DROP OWNED BY app; CREATE SCHEMA own AUTHORIZATION app").await;
    }
    assert_eq!(administrator.run("SELECT n FROM accounts").await, "22");
}

#[test]
fn a_routine_with_its_owners_rights_takes_no_impostor() {
    simulate(0..3, plant_impostors);
    catch_bug(Bug("DefinersTrustImpostors"), 0..1, plant_impostors);
}

#[test]
fn a_routine_with_a_path_of_its_own_passes_over_a_callers_objects() {
    simulate(0..1, async |world| {
        let (_cluster, mut administrator, mut app) = with_ledger(&world).await;
        administrator.run("ALTER PROCEDURE settle SET search_path = public, pg_temp").await;
        app.run("CREATE TEMP TABLE accounts (n int); CREATE TABLE own.accounts (n int)").await;
        app.run("SET search_path = own, public; CALL settle(5)").await;
        assert_eq!(administrator.run("SELECT n FROM accounts").await, "5");
    });
}

/// Through both instances at once, beside payments.
async fn change_without_pause(world: World) {
    let (cluster, mut payer, _) = with_ledger(&world).await;
    let (count, end) =
        (std::sync::atomic::AtomicU32::new(0), world.elapsed() + Duration::from_secs(2));
    let change = async |number: u16| {
        let mut app = log_in(&cluster, 1 + number % 2, "app").await;
        app.run("CREATE TEMP TABLE kept (n int) ON COMMIT DELETE ROWS").await;
        let texts = [
            "CREATE TEMP TABLE t () ON COMMIT DROP",
            "TRUNCATE kept",
            "INSERT INTO kept VALUES (1)",
        ];
        while world.elapsed() < end {
            app.run(texts[usize::from(number % 3)]).await;
            count.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        }
    };
    let pay = async {
        let mut paid = 0;
        while world.elapsed() < end {
            world.within(Duration::from_millis(250), payer.run("CALL settle(1)")).await;
            paid += 1;
            world.sleep(Duration::from_millis(5)).await;
        }
        paid
    };
    let (_, paid) = futures::future::join(futures::future::join_all((0..6).map(change)), pay).await;
    assert_eq!(payer.run("SELECT n FROM accounts").await, paid.to_string());
    // Two instances may each find that the role has rested.
    let count = count.into_inner();
    assert!((50..=200).contains(&count), "{count} changes");
}

#[test]
fn a_roles_changes_come_at_a_pace_that_lets_payments_through() {
    simulate(0..3, change_without_pause);
    catch_bug(Bug("OwnersNeverRest"), 0..1, change_without_pause);
}

#[test]
fn each_commit_of_a_routine_waits_for_its_turn() {
    simulate(0..1, async |world| {
        let (_cluster, _administrator, mut app) = with_ledger(&world).await;
        let began = world.elapsed();
        app.run(
            "DO 'BEGIN FOR i IN 0..50 LOOP COMMENT ON SCHEMA own IS ''x''; COMMIT; END LOOP; END'",
        )
        .await;
        assert!(world.elapsed() - began >= Duration::from_secs(1));
    });
}

#[test]
fn a_role_cannot_fill_the_catalog() {
    simulate(0..1, async |world| {
        let (cluster, mut administrator, mut app) = with_ledger(&world).await;
        let labels = Vec::from_iter((0..2000).map(|it| format!("'a rather long label {it}'")));
        assert_eq!(
            app.refusal(&format!("CREATE TYPE own.e AS ENUM ({})", labels.join(","))).await,
            "53400"
        );
        let make = |from: u32| {
            format!(
                "DO 'BEGIN FOR i IN {from}..{from} + 99 LOOP EXECUTE format(''CREATE TYPE own.e%s AS ENUM ()'', i); END LOOP; END'"
            )
        };
        for batch in 0..9 {
            app.run(&make(100 * batch)).await;
        }
        assert_eq!(app.refusal(&make(900)).await, "53400");
        assert_eq!(log_in(&cluster, 1, "app").await.refusal(&make(900)).await, "53400");
        administrator.run("CREATE USER other; CREATE SCHEMA other AUTHORIZATION other").await;
        log_in(&cluster, 1, "other").await.run("CREATE TABLE t ()").await;
        app.run("DROP TYPE own.e1, own.e2, own.e3, own.e4, own.e5, own.e6, own.e7, own.e8, own.e9, own.e10").await;
        app.run(&make(900)).await;
    });
}

#[test]
fn a_role_loads_and_rebuilds_its_own_large_table() {
    simulate(0..2, async |world| {
        let (cluster, _administrator, mut app) = with_ledger(&world).await;
        app.run("CREATE TABLE own.t AS SELECT g id, g n FROM generate_series(1, 3000) g").await;
        app.run("ALTER TABLE own.t ADD PRIMARY KEY (id); CREATE INDEX ON own.t (n)").await;
        app.run("ALTER TABLE own.t ALTER n TYPE bigint USING n * 2").await;
        app.run("BEGIN; CREATE TYPE own.k AS ENUM ('a'); CREATE TEMP TABLE c AS SELECT *, 'a'::own.k FROM own.t").await;
        assert_eq!(app.run("SELECT sum(n) FROM c").await, "9003000");
        app.run("COMMIT; DROP TYPE own.k CASCADE").await;
        assert_sound(&cluster, 1).await;
    });
}

#[test]
fn a_member_has_its_groups_rights_until_they_are_revoked() {
    simulate(0..2, async |world| {
        let (_cluster, mut administrator, mut app) = with_ledger(&world).await;
        administrator
            .run(
                "CREATE ROLE staff; CREATE ROLE tellers IN ROLE staff ROLE app; CREATE ROLE other;
            GRANT SELECT (id, n), UPDATE (n) ON accounts TO staff",
            )
            .await;
        for _ in 0..20 {
            app.run("UPDATE accounts SET n = n + 1 WHERE id = 1").await;
            assert_eq!(app.refusal("UPDATE accounts SET id = 1 WHERE id = 1").await, "42501");
        }
        assert_eq!(app.refusal("SET ROLE other").await, "42501");
        for back in ["RESET ROLE", "SET ROLE NONE", "SET ROLE app", "DISCARD ALL"] {
            assert_eq!(
                app.run("SET ROLE staff; SELECT current_user || session_user").await,
                "staffapp"
            );
            assert_eq!(app.refusal("CREATE TABLE own.t ()").await, "42501");
            app.run(back).await;
            assert_eq!(app.run("SELECT current_user").await, "app", "{back}");
        }
        app.run("BEGIN READ ONLY; SELECT n FROM accounts").await;
        administrator.run("REVOKE staff FROM tellers").await;
        assert_eq!(app.refusal("SELECT n FROM accounts").await, "42501");
        app.run("ROLLBACK").await;
        for text in ["UPDATE accounts SET n = n + 1 WHERE id = 1", "SET ROLE staff"] {
            assert_eq!(app.refusal(text).await, "42501", "{text}");
        }
    });
}

#[test]
fn a_session_keeps_a_group_only_while_its_user_is_a_member() {
    simulate(0..4, async |world| {
        let (cluster, mut administrator, _) = with_ledger(&world).await;
        administrator.run("CREATE ROLE staff; GRANT ALL ON accounts TO staff").await;
        for end in ["REVOKE staff FROM kim; ALTER ROLE kim NOLOGIN", "DROP ROLE kim"] {
            administrator.run("DROP ROLE IF EXISTS kim; CREATE USER kim IN ROLE staff").await;
            let mut sessions = [log_in(&cluster, 1, "kim").await, log_in(&cluster, 2, "kim").await];
            let pay = "UPDATE accounts SET n = n + 1 WHERE id = 1";
            for kim in &mut sessions {
                kim.run("SET ROLE staff").await;
                for _ in 0..20 {
                    kim.run(pay).await;
                }
            }
            administrator.run(end).await;
            for kim in &mut sessions {
                for _ in 0..3 {
                    assert_eq!(kim.refusal(pay).await, "42501", "{end}");
                    assert_eq!(kim.call(pay).await.unwrap_err(), "42501", "{end}");
                }
            }
        }
    });
}

#[test]
fn a_login_needs_a_valid_password_and_the_right_to_connect() {
    simulate(0..1, async |world| {
        let (cluster, mut administrator, _) = with_ledger(&world).await;
        let engine = cluster.next_life(2).await.layers;
        for (until, is_valid) in
            [("1960-01-01", false), ("2999-01-01", true), ("-infinity", false), ("infinity", true)]
        {
            administrator.run(&format!("ALTER ROLE app VALID UNTIL '{until}'")).await;
            assert_eq!(engine.login("app").await.unwrap().is_some(), is_valid, "{until}");
        }
        let (name, role) =
            (engine.settings().database.clone(), engine.role_oid("app").await.unwrap());
        administrator.run(&format!("REVOKE ALL ON DATABASE {name} FROM PUBLIC")).await;
        assert_eq!(engine.admit(&name, role).await.unwrap_err().state.as_str(), "42501");
        administrator.run(&format!("GRANT CONNECT ON DATABASE {name} TO app")).await;
        engine.admit(&name, role).await.unwrap();
    });
}

#[test]
fn an_upgrade_gives_no_role_a_right() {
    simulate(0..1, async |world| {
        let cluster = start_at_level_5(&world).await;
        let mut administrator = connect(&cluster, 1).await;
        administrator.run("CREATE USER app; CREATE SCHEMA s; GRANT ALL ON SCHEMA s, public TO app; CREATE TABLE p (id int PRIMARY KEY);
            GRANT ALL ON p TO app; CREATE TABLE t (id serial); ALTER TABLE t OWNER TO app").await;
        for text in [
            "CREATE ROLE r IN ROLE app",
            "GRANT SELECT (id) ON p TO app",
            "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app",
        ] {
            assert_eq!(administrator.refusal(text).await, "55000", "{text}");
        }
        for text in [
            "GRANT CREATE ON SCHEMA public TO app",
            "GRANT USAGE, CREATE ON SCHEMA s TO PUBLIC",
            "GRANT REFERENCES, TRIGGER ON ALL TABLES IN SCHEMA public TO app",
        ] {
            assert_eq!(administrator.refusal(text).await, "0A000", "{text}");
        }
        let mut app = log_in(&cluster, 2, "app").await;
        let grants = [
            ("GRANT CREATE ON SCHEMA s TO app", "CREATE TABLE s.t ()"),
            ("GRANT CREATE ON SCHEMA public TO app", "CREATE TABLE u ()"),
            ("GRANT REFERENCES ON p TO app", "CREATE TABLE s.c (id int REFERENCES p)"),
            (
                "ALTER TABLE t OWNER TO app",
                "ALTER TABLE t ADD n int; ALTER SEQUENCE t_id_seq CACHE 2",
            ),
            (
                "DO 'BEGIN EXECUTE format(''GRANT TEMP ON DATABASE %I TO app'', current_database()); END'",
                "CREATE TEMP TABLE d ()",
            ),
        ];
        for is_finalized in [false, true] {
            if is_finalized {
                let (level, instances) = (conclave_types::Level::V0_6, Default::default());
                let engine = cluster.next_life(1).await.layers;
                engine
                    .database()
                    .membership()
                    .propose(conclave_cluster::Change::RaiseLevel { level, instances })
                    .await
                    .unwrap();
                world.sleep(Duration::from_secs(2)).await;
            }
            app.run("INSERT INTO t DEFAULT VALUES; TABLE p").await;
            let others = [
                "DROP TABLE t",
                "GRANT ALL ON t TO PUBLIC",
                "DROP OWNED BY app",
                "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC",
            ];
            for text in grants.iter().map(|it| it.1).chain(others) {
                assert_eq!(app.refusal(text).await, "42501", "{text}");
            }
        }
        for (grant, text) in grants {
            assert_eq!(app.refusal(text).await, "42501", "{text}");
            administrator.run(grant).await;
            app.run(text).await;
        }
    });
}
