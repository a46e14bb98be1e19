//! Code has no rights but those of the role that it runs for.

use std::time::Duration;

use conclave_session::{Bind, Engine, Request};
use conclave_simulator::{World, simulate};
use conclave_transaction::testing::Cluster;

use crate::connection::{Connection, extended};
use crate::{connect, start};

/// The administrator, who has run `setup`, and the role `bank` on another instance.
async fn with_bank(world: &World, setup: &str) -> (Cluster<Engine>, Connection, Connection) {
    let cluster = start(world, 2).await;
    let mut administrator = connect(&cluster, 1).await;
    administrator.run(&format!("CREATE USER bank PASSWORD 'x'; {setup}")).await;
    let mut bank = Connection::new(cluster.next_life(2).await.layers, "bank", false);
    bank.run("SELECT 1").await;
    (cluster, administrator, bank)
}

const PRIVATE: &str = "CREATE TABLE private (id int PRIMARY KEY); INSERT INTO private VALUES (1)";

#[test]
fn what_is_deferred_to_a_lone_commit_runs_as_the_role() {
    simulate(0..2, |world| async move {
        let setup = format!(
            "{PRIVATE}; CREATE TABLE notes (id int); GRANT INSERT ON notes TO bank;
            CREATE FUNCTION draw() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM private; RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER draw AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION draw();
            CREATE TABLE child (id int REFERENCES private INITIALLY DEFERRED);
            CREATE PROCEDURE add() LANGUAGE sql SECURITY DEFINER AS 'INSERT INTO child VALUES (4711)'"
        );
        let (_cluster, mut administrator, mut bank) = with_bank(&world, &setup).await;
        for (change, state) in [("INSERT INTO notes VALUES (1)", "42501"), ("CALL add()", "23503")]
        {
            bank.run(&format!("BEGIN; {change}")).await;
            assert_eq!(bank.refusal("COMMIT").await, state);
            assert_eq!(bank.inbox.detail, "");
        }
        assert_eq!(administrator.run("TABLE private").await, "1");
    });
}

#[test]
fn a_dropped_role_is_not_the_next_of_its_name() {
    simulate(0..1, |world| async move {
        let (_cluster, mut administrator, mut intruder) = with_bank(&world, PRIVATE).await;
        let mut deputy = Connection::new(administrator.engine.clone().unwrap(), "conclave", true);
        deputy.run("SET ROLE bank").await;
        administrator
            .run("DROP USER bank; CREATE USER bank; GRANT SELECT ON private TO bank")
            .await;
        for text in ["TABLE private", "ALTER ROLE bank PASSWORD 'y'", "RESET ROLE; TABLE private"] {
            assert_eq!(intruder.refusal(text).await, "42501", "{text}");
        }
        assert_eq!(intruder.refusal("SET ROLE bank; TABLE private").await, "42501");
        assert_eq!(deputy.refusal("TABLE private").await, "42501");
        assert_eq!(deputy.run("SET ROLE bank; TABLE private").await, "1");
    });
}

/// A dump takes the owner from there, and a cascade into the table runs as its owner.
#[test]
fn the_catalog_shows_the_owner_of_a_table() {
    simulate(0..1, |world| async move {
        let setup = format!("{PRIVATE}; ALTER TABLE private OWNER TO bank");
        let (_cluster, mut administrator, _) = with_bank(&world, &setup).await;
        let owner = "SELECT tableowner FROM pg_tables WHERE tablename = 'private'";
        assert_eq!(administrator.run(owner).await, "bank", "the catalog hides the owner");
    });
}

#[test]
fn a_routine_or_a_view_has_the_rights_of_its_owner() {
    simulate(0..1, |world| async move {
        let setup = format!(
            "{PRIVATE}; CREATE ROLE clerk;
            CREATE FUNCTION lent() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'TABLE private';
            CREATE VIEW inner_view AS TABLE private; CREATE VIEW outer_view AS TABLE inner_view;
            ALTER FUNCTION lent OWNER TO clerk; ALTER VIEW inner_view OWNER TO clerk;
            CREATE OR REPLACE FUNCTION lent() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'TABLE private';
            CREATE OR REPLACE VIEW inner_view AS TABLE private;
            GRANT SELECT ON inner_view, outer_view TO bank"
        );
        let (_cluster, mut administrator, mut bank) = with_bank(&world, &setup).await;
        for object in ["FUNCTION lent", "VIEW inner_view", "VIEW outer_view", "TABLE outer_view"] {
            let mistake = format!("ALTER {object} OWNER TO clerck");
            assert_eq!(administrator.refusal(&mistake).await, "42704");
        }
        let uses = ["SELECT lent()", "TABLE inner_view", "TABLE outer_view"];
        for text in uses {
            assert_eq!(bank.refusal(text).await, "42501", "{text}");
            assert_eq!(administrator.refusal(text).await, "42501", "{text}");
        }
        let owners = "SELECT pg_get_userbyid(proowner) FROM pg_proc WHERE proname = 'lent';
            SELECT pg_get_userbyid(relowner) FROM pg_class WHERE relname = 'inner_view'";
        assert_eq!(administrator.run(owners).await, "clerk clerk");
        administrator.run("GRANT SELECT ON private TO clerk").await;
        assert_eq!(bank.run(&uses.join(";")).await, "1 1 1");
        let back = "ALTER FUNCTION lent OWNER TO conclave; ALTER VIEW inner_view OWNER TO conclave;
            REVOKE ALL ON private FROM clerk; DROP ROLE clerk";
        administrator.run(back).await;
        assert_eq!(bank.run(&uses.join(";")).await, "1 1 1");
    });
}

#[test]
fn every_way_to_an_object_needs_its_privilege() {
    simulate(0..1, |world| async move {
        let setup = format!(
            "{PRIVATE}; GRANT INSERT ON private TO bank;
            CREATE FUNCTION peek() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'TABLE private';
            REVOKE EXECUTE ON FUNCTION peek FROM PUBLIC;
            CREATE VIEW v AS SELECT peek(); CREATE TABLE d (id int DEFAULT peek());
            CREATE SCHEMA closed; CREATE TABLE closed.t (id int); CREATE SEQUENCE closed.s;
            CREATE TABLE r (id serial, n bigint DEFAULT nextval('closed.s'));
            GRANT ALL ON v, d, r, closed.t, closed.s TO bank"
        );
        let (_cluster, _, mut bank) = with_bank(&world, &setup).await;
        let mut allowed = Vec::new();
        for text in [
            "TABLE v",
            "INSERT INTO d DEFAULT VALUES",
            "TRUNCATE closed.t",
            "DO 'BEGIN LOCK closed.t IN ACCESS SHARE MODE; END'",
            "SELECT setval('closed.s', 100)",
            "SELECT nextval('closed.s')",
            "TRUNCATE r RESTART IDENTITY",
            "INSERT INTO private VALUES (1) ON CONFLICT (id) DO NOTHING",
            "INSERT INTO private VALUES (1) ON CONFLICT ON CONSTRAINT private_pkey DO NOTHING",
        ] {
            allowed.extend((bank.query(text).await != Err("42501".into())).then_some(text));
        }
        assert_eq!(allowed, [""; 0]);
        bank.run("INSERT INTO private VALUES (1) ON CONFLICT DO NOTHING").await;
        bank.run("INSERT INTO r VALUES (1); TRUNCATE r").await;
    });
}

#[test]
fn a_role_that_is_set_in_a_routine_applies_at_once() {
    simulate(0..1, |world| async move {
        let setup = format!(
            "{PRIVATE}; CREATE PROCEDURE switch() LANGUAGE sql SECURITY DEFINER AS 'SET ROLE bank'"
        );
        let (_cluster, mut administrator, _) = with_bank(&world, &setup).await;
        for text in [
            "DO 'BEGIN SET LOCAL ROLE bank; DELETE FROM private; END'",
            "DO 'BEGIN PERFORM set_config(''role'', ''bank'', true); DELETE FROM private; END'",
            "CALL switch()",
        ] {
            assert_eq!(administrator.refusal(text).await, "42501", "{text}");
        }
        let undone = "DO 'BEGIN SET LOCAL ROLE bank; DELETE FROM private;
            EXCEPTION WHEN insufficient_privilege THEN UPDATE private SET id = 2; END'; TABLE private";
        assert_eq!(administrator.run(undone).await, "2");
    });
}

#[test]
fn a_revocation_reaches_an_open_report() {
    simulate(0..2, |world| async move {
        let setup = format!("{PRIVATE}; GRANT SELECT ON private TO bank");
        let (_cluster, mut administrator, mut bank) = with_bank(&world, &setup).await;
        for (revocation, query) in [
            ("REVOKE SELECT ON private FROM bank", "TABLE private"),
            ("DROP ROLE bank", "SELECT 1"),
        ] {
            bank.run("BEGIN READ ONLY").await;
            bank.run(query).await;
            administrator.run(revocation).await;
            assert_eq!(bank.refusal(query).await, "42501");
            bank.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_revocation_reaches_statements_that_read_no_row() {
    const SIGN: &str = "CREATE FUNCTION sign() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
        REVOKE ALL ON FUNCTION sign FROM PUBLIC; CREATE SEQUENCE numbers";
    let (raise, lower) = ("ALTER ROLE bank SUPERUSER", "ALTER ROLE bank NOSUPERUSER");
    simulate(0..2, move |world| async move {
        let (_cluster, mut administrator, mut bank) = with_bank(&world, SIGN).await;
        let pid = administrator.run("SELECT pg_backend_pid()").await;
        for begin in ["BEGIN", "BEGIN READ ONLY", "BEGIN ISOLATION LEVEL REPEATABLE READ"] {
            for (grant, revocation, statement) in [
                (raise, lower, &*format!("SELECT pg_cancel_backend({pid})")),
                (raise, lower, "SELECT FROM pg_stat_activity WHERE query LIKE 'ALTER%'"),
                (
                    "GRANT ALL ON FUNCTION sign TO bank",
                    "REVOKE ALL ON FUNCTION sign FROM bank",
                    "SELECT sign()",
                ),
                (
                    "GRANT ALL ON numbers TO bank",
                    "REVOKE ALL ON numbers FROM bank",
                    "SELECT nextval('numbers')",
                ),
            ] {
                administrator.run(grant).await;
                bank.run(&format!("{begin}; SELECT 1")).await;
                administrator.run(revocation).await;
                let outcome = bank.query(statement).await;
                let is_refused = outcome.as_ref().map_or_else(|it| it == "42501", Vec::is_empty);
                assert!(is_refused, "{begin}; {statement}: {outcome:?}");
                bank.run("ROLLBACK").await;
            }
        }
        assert_eq!(administrator.run("SELECT nextval('numbers')").await, "1");
    });
}

#[test]
fn an_error_goes_by_the_grants_of_its_own_table() {
    simulate(0..1, |world| async move {
        let setup = "CREATE SCHEMA ledger; CREATE TABLE accounts (id int); GRANT SELECT ON accounts TO bank;
            CREATE TABLE ledger.accounts (holder text, balance int NOT NULL CHECK (balance >= 0));
            CREATE PROCEDURE open(n int) LANGUAGE sql SECURITY DEFINER AS 'INSERT INTO ledger.accounts VALUES (''Ada'', n)'";
        let (_cluster, mut administrator, mut bank) = with_bank(&world, setup).await;
        for (grant, is_shown) in [
            ("SELECT 1", false),
            ("GRANT SELECT ON ledger.accounts TO bank", false),
            ("GRANT USAGE ON SCHEMA ledger TO bank; DROP TABLE accounts", true),
        ] {
            administrator.run(grant).await;
            for text in ["CALL open(-1)", "CALL open(NULL)"] {
                bank.refusal(text).await;
                assert_eq!(bank.inbox.detail.contains("Ada"), is_shown, "{grant}; {text}");
            }
        }
    });
}

#[test]
fn a_role_whose_updates_are_deferred_keeps_nobody_from_their_rows() {
    simulate(0..2, |world| async move {
        let setup = "CREATE TABLE accounts (id int PRIMARY KEY, n int); INSERT INTO accounts VALUES (1, 0);
            CREATE TABLE own (id int PRIMARY KEY); INSERT INTO own VALUES (1); GRANT ALL ON own TO bank;
            CREATE PROCEDURE pay() LANGUAGE sql SECURITY DEFINER AS 'UPDATE accounts SET n = n + 1 WHERE id = 1'";
        let (_cluster, mut administrator, mut bank) = with_bank(&world, setup).await;
        bank.run("SET defer_updates = on").await;
        for read in ["TABLE accounts", "TABLE own", "SELECT id FROM own WHERE id = 1 FOR UPDATE"] {
            bank.run("BEGIN; CALL pay(); SAVEPOINT s").await;
            _ = bank.query(read).await;
            let lock = "SELECT id FROM accounts WHERE id = 1 FOR UPDATE";
            let locking = async { administrator.run(&format!("BEGIN; {lock}")).await };
            world.within(Duration::from_millis(150), locking).await;
            administrator.run("ROLLBACK").await;
            bank.run("ROLLBACK").await;
        }
    });
}

#[test]
fn nothing_is_forwarded_for_a_role_that_may_not_run_it() {
    let coverage = simulate(0..2, |world| async move {
        let (cluster, mut administrator, _) = crate::remote_sessions::hot_table(&world).await;
        let setup = "CREATE USER bank;
            CREATE PROCEDURE add() LANGUAGE sql AS 'UPDATE t SET n = n + 1 WHERE id = 1'";
        administrator.run(setup).await;
        for node in 1..=3 {
            let mut bank = Connection::new(cluster.next_life(node).await.layers, "bank", false);
            for text in ["UPDATE t SET n = 0 WHERE id = 1", "CALL add()"].repeat(2) {
                assert_eq!(bank.refusal(text).await, "42501");
            }
        }
        assert_eq!(world.probe_count("sql: a hub refused a role"), 0);
    });
    coverage.assert_reached(&["sql: forwarded a whole transaction"]);
}

#[test]
fn a_large_change_catches_up_at_a_lone_commit_with_the_rights_of_its_session() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = crate::pair(&world).await;
        a.run("CREATE TABLE t (id int PRIMARY KEY); CREATE SEQUENCE s").await;
        a.run("INSERT INTO t SELECT generate_series(1, 300)").await;
        a.run("BEGIN; ALTER TABLE t ADD COLUMN n bigint DEFAULT nextval('s')").await;
        b.run("INSERT INTO t VALUES (0)").await;
        a.run("COMMIT").await;
        assert_eq!(b.run("SELECT count(DISTINCT n) FROM t").await, "301");
    });
}

#[test]
fn a_full_budget_refuses_no_small_statement() {
    simulate(0..1, |world| async move {
        let open = async |runtime, database| {
            let settings =
                conclave_session::Settings { client_memory_bytes: 0, ..Default::default() };
            conclave_session::start(runtime, conclave_routing::Router::small(&database), settings)
        };
        let cluster =
            conclave_transaction::testing::start(&world, 1, Default::default(), open).await;
        connect(&cluster, 1)
            .await
            .run(&format!("{PRIVATE}; CREATE USER bank; GRANT ALL ON private TO bank"))
            .await;
        let mut bank = Connection::new(cluster.next_life(1).await.layers, "bank", false);
        assert_eq!(bank.run("UPDATE private SET id = 2 RETURNING id").await, "2");
        assert_eq!(bank.refusal(&format!("SELECT 1 IN ({}1)", "1,".repeat(20_000))).await, "53200");
    });
}

#[test]
fn a_revocation_from_the_owner_of_a_view_reaches_an_open_report() {
    simulate(0..1, |world| async move {
        let setup = format!(
            "{PRIVATE}; CREATE ROLE clerk; GRANT SELECT ON private TO clerk;
            CREATE VIEW lent AS TABLE private; ALTER VIEW lent OWNER TO clerk; GRANT SELECT ON lent TO bank"
        );
        let (_cluster, mut administrator, mut bank) = with_bank(&world, &setup).await;
        bank.run("BEGIN READ ONLY").await;
        for _ in 0..2 {
            assert_eq!(bank.run("TABLE lent").await, "1");
        }
        administrator.run("REVOKE SELECT ON private FROM clerk").await;
        assert_eq!(bank.refusal("TABLE lent").await, "42501");
    });
}

#[test]
fn a_new_role_neither_sees_nor_ends_the_sessions_of_a_dropped_one_of_its_name() {
    simulate(0..1, |world| async move {
        let (cluster, mut administrator, mut old) = with_bank(&world, PRIVATE).await;
        let pid = old.run("SELECT pg_backend_pid() -- secret").await;
        administrator.run("DROP USER bank; CREATE USER bank").await;
        let mut new = Connection::new(cluster.next_life(2).await.layers, "bank", false);
        let shown = new.run("SELECT query FROM pg_stat_activity").await;
        assert!(!shown.contains("secret"), "it sees the other's statement");
        for signal in ["cancel", "terminate"] {
            assert_eq!(new.refusal(&format!("SELECT pg_{signal}_backend({pid})")).await, "42501");
        }
    });
}

/// As the gate does while a role's other sessions want more than their share of the threads.
#[test]
fn a_request_that_is_held_back_is_not_taken_for_one_that_a_failure_has_blocked() {
    simulate(0..1, |world| async move {
        let setup = "CREATE TABLE own (n int); GRANT INSERT ON own TO bank";
        let (cluster, _administrator, mut bank) = with_bank(&world, setup).await;
        bank.run("SELECT 1").await;
        let (pace, runtime) = (bank.session.pace(), cluster.next_life(2).await.runtime);
        let mut insert = std::pin::pin!(bank.query("INSERT INTO own VALUES (1)"));
        assert!(futures::FutureExt::now_or_never(&mut insert).is_none());
        pace.hold_back(&runtime, world.sleep(std::time::Duration::from_secs(10))).await;
        assert_eq!(insert.await.err(), None);
    });
}

#[test]
fn arguments_are_paid_for_as_they_are_made() {
    simulate(0..1, |world| async move {
        let open = async |runtime, database| {
            let settings =
                conclave_session::Settings { client_memory_bytes: 16 << 20, ..Default::default() };
            conclave_session::start(runtime, conclave_routing::Router::small(&database), settings)
        };
        let cluster =
            conclave_transaction::testing::start(&world, 1, Default::default(), open).await;
        let mut administrator = connect(&cluster, 1).await;
        administrator.run("CREATE USER bank").await;
        let mut bank = Connection::new(cluster.next_life(1).await.layers, "bank", false);
        let prepare = format!("PREPARE p({}) AS SELECT 1", ["text"; 20].join(","));
        let execute = |length: usize| {
            format!("EXECUTE p({});", vec![format!("repeat('x', {length})"); 20].join(","))
        };
        bank.run(&prepare).await;
        assert_eq!(bank.refusal(&execute(1 << 20)).await, "53200");
        assert_eq!(bank.refusal(&execute(1 << 16).repeat(10)).await, "53200");
        assert_eq!(bank.run(&execute(1 << 16)).await, "1");

        administrator.run(&prepare).await;
        assert_eq!(administrator.refusal(&execute(16_000_000)).await, "54000");
    });
}

/// Each change makes every transaction of the cluster start again.
#[test]
fn a_role_changes_its_password_once_a_second_through_all_instances() {
    simulate(0..1, |world| async move {
        let (cluster, _administrator, second) = with_bank(&world, "").await;
        let mut banks = [Connection::new(cluster.next_life(1).await.layers, "bank", false), second];
        let began = world.elapsed();
        banks[0].run("ALTER ROLE bank PASSWORD NULL").await;
        assert!((world.elapsed() - began).as_millis() < 500);
        for turn in 1..=10 {
            banks[turn % 2].run("ALTER ROLE bank PASSWORD NULL").await;
        }
        assert!((9..=11).contains(&(world.elapsed() - began).as_secs()));
    });
}

/// Keeps so many bytes until its transaction ends.
fn hoard(bytes: usize) -> String {
    format!("PREPARE p(text) AS SELECT 1; BEGIN; EXECUTE p(repeat('x', {bytes}))")
}

#[test]
fn many_roles_together_leave_another_its_part_of_the_memory() {
    simulate(0..1, |world| async move {
        let open = async |runtime, database| {
            let settings =
                conclave_session::Settings { client_memory_bytes: 16 << 20, ..Default::default() };
            conclave_session::start(runtime, conclave_routing::Router::small(&database), settings)
        };
        let cluster =
            conclave_transaction::testing::start(&world, 1, Default::default(), open).await;
        let users = String::from_iter((0..10).map(|n| format!("CREATE USER u{n};")));
        connect(&cluster, 1).await.run(&users).await;
        let (engine, mut hoarders) = (cluster.next_life(1).await.layers, Vec::new());
        for (user, shift) in (1..10).flat_map(|user| (15..22).rev().map(move |it| (user, it))) {
            let mut hoarder = Connection::new(engine.clone(), &format!("u{user}"), false);
            _ = hoarder.query(&hoard(1 << shift)).await;
            hoarders.push(hoarder);
        }
        let mut bank = Connection::new(engine, "u0", false);
        let block = |bytes| format!("DO $$ DECLARE v text = repeat('x', {bytes}); BEGIN END $$");
        bank.run(&block(300_000)).await;
        assert_eq!(bank.refusal(&block(500_000)).await, "53200");
    });
}

#[test]
fn many_roles_together_leave_another_its_part_of_the_space_for_spilling() {
    simulate(0..1, |world| async move {
        let open = async |runtime, database| {
            let settings = conclave_session::Settings {
                operator_memory_bytes: 64 << 10,
                spill_bytes: 6 << 20,
                ..Default::default()
            };
            conclave_session::start(runtime, conclave_routing::Router::small(&database), settings)
        };
        let cluster =
            conclave_transaction::testing::start(&world, 1, Default::default(), open).await;
        let users = String::from_iter((0..7).map(|n| format!("CREATE USER u{n};")));
        connect(&cluster, 1).await.run(&users).await;
        let sort = |rows: usize| {
            format!(
                "BEGIN; DECLARE c CURSOR FOR SELECT repeat(md5(g::text), 31) \
                 FROM generate_series(1, {rows}) g ORDER BY 1; FETCH c"
            )
        };
        let (engine, mut hoarders) = (cluster.next_life(1).await.layers, Vec::new());
        for user in 1..7 {
            for rows in [1000, 300, 80] {
                loop {
                    let mut hoarder = Connection::new(engine.clone(), &format!("u{user}"), false);
                    if let Err(code) = hoarder.query(&sort(rows)).await {
                        assert_eq!(code, "53400");
                        break;
                    }
                    hoarders.push(hoarder);
                    assert!(hoarders.len() < 200, "they keep nothing");
                }
            }
        }
        Connection::new(engine, "u0", false).run(&sort(80)).await;
    });
}

#[test]
fn an_instance_that_is_not_serving_stops_parsing_for_a_session_that_is_to_end() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let wide = format!("BEGIN; SELECT 1 IN ({}1); COMMIT", "1,".repeat(100_000));
        // Only a parser that has been stopped misses the `COMMIT`.
        for (first, status) in [
            ("SELECT 1", conclave_session::TransactionStatus::Idle),
            ("SELECT pg_advisory_lock(1)", conclave_session::TransactionStatus::Failed),
        ] {
            let mut client = connect(&cluster, 1).await;
            client.run(first).await;
            client.session.release_engine();
            client.engine = None;
            assert_eq!(client.refusal(&wide).await, "57P03");
            assert_eq!(client.inbox.status, Some(status));
        }
    });
}

#[test]
fn an_instance_that_is_short_of_memory_does_only_small_work() {
    simulate(0..1, |world| async move {
        let alarm = conclave_session::MemoryAlarm::default();
        let settings =
            conclave_session::Settings { memory_alarm: alarm.clone(), ..Default::default() };
        let open = move |runtime, database| {
            let router = conclave_routing::Router::small(&database);
            std::future::ready(conclave_session::start(runtime, router, settings.clone()))
        };
        let cluster =
            conclave_transaction::testing::start(&world, 1, Default::default(), open).await;
        let mut client = connect(&cluster, 1).await;
        // The one is charged for as it grows, and the other only when it has been planned.
        let gather = "SELECT cardinality(array_agg(g)) FROM generate_series(1, 100000) g";
        let wide = format!("SELECT 1 IN ({}1)", "1,".repeat(100_000));
        alarm.set(true);
        for text in [gather, &wide] {
            assert_eq!(client.refusal(text).await, "53200");
        }
        client.run(PRIVATE).await;
        assert_eq!(client.run("UPDATE private SET id = 2 RETURNING id").await, "2");
        alarm.set(false);
        assert_eq!(client.run(&format!("{gather}; {wide}")).await, "100000 t");
    });
}

/// With a budget of so many bytes, and the role `bank`.
pub async fn with_budget(world: &World, client_memory_bytes: usize) -> (Cluster<Engine>, Engine) {
    let open = move |runtime, database| {
        let settings = conclave_session::Settings { client_memory_bytes, ..Default::default() };
        let router = conclave_routing::Router::small(&database);
        std::future::ready(conclave_session::start(runtime, router, settings))
    };
    let cluster = conclave_transaction::testing::start(world, 1, Default::default(), open).await;
    connect(&cluster, 1).await.run("CREATE USER bank").await;
    let engine = cluster.next_life(1).await.layers;
    (cluster, engine)
}

/// Each holds little, so many can be open, and all of that is charged.
#[test]
fn a_role_pays_for_the_batches_of_its_open_cursors() {
    let queries = [
        "SELECT id FROM t",
        "SELECT id FROM t WHERE random() < 2",
        "SELECT id FROM t, LATERAL (SELECT 1 FROM one WHERE one.id <= t.id LIMIT 1) o",
    ];
    simulate(0..3, move |world| async move {
        let (cluster, engine) = with_budget(&world, 16 << 20).await;
        let setup = "CREATE TABLE t (id int PRIMARY KEY, pad text);
            CREATE TABLE one (id int PRIMARY KEY); INSERT INTO one VALUES (0);
            GRANT SELECT ON t, one TO bank";
        let mut administrator = connect(&cluster, 1).await;
        administrator.run(setup).await;
        for first in (0..40_000).step_by(4000) {
            let ids = format!("generate_series({first}, {first} + 3999)");
            administrator.run(&format!("INSERT INTO t SELECT {ids}, repeat('x', 100)")).await;
        }
        let query = queries[world.seed() as usize % queries.len()];
        let (mut bank, mut open) = (Connection::new(engine, "bank", false), 0);
        bank.run("BEGIN").await;
        let declare = |n| format!("DECLARE c{n} CURSOR FOR {query}; MOVE 1500 c{n}");
        let mut outcome = Ok(Vec::new());
        while outcome.is_ok() && open < 100 {
            (outcome, open) = (bank.query(&declare(open)).await, open + 1);
        }
        assert_eq!(outcome.unwrap_err(), "53200", "{query}");
        assert!(open > 12, "{query}: only {open} cursors fit");
    });
}

#[test]
fn a_role_pays_for_the_values_that_the_steps_of_its_query_keep() {
    simulate(0..1, |world| async move {
        let (_cluster, engine) = with_budget(&world, 16 << 20).await;
        let mut bank = Connection::new(engine, "bank", false);
        let large = "repeat('x', 1000000 + g)";
        let queries = |count| {
            let each = |part: &dyn Fn(usize) -> String| String::from_iter((1..=count).map(part));
            let list = |n| {
                format!(
                    ", LATERAL (SELECT length(x) l{n} FROM unnest(ARRAY['a', {large} || l{}]) x OFFSET 0) t{n}",
                    n - 1
                )
            };
            let memo =
                |n| format!("WHEN {n} THEN length((SELECT {large} FROM generate_series(1, 1) g)) ");
            let extreme = |n| format!(", max({large}) FILTER (WHERE g = {n})");
            [
                format!(
                    "SELECT 1 FROM generate_series(1, 1) g, generate_series(1, 1) l0 {} LIMIT 1",
                    each(&list)
                ),
                format!("SELECT count(CASE h {} END) FROM generate_series(1, 30) h", each(&memo)),
                // It never comes to make their results.
                format!(
                    "SELECT sum(1 / (30 - g)) {} FROM generate_series(1, 30) g",
                    each(&extreme)
                ),
            ]
        };
        let mut outcomes = Vec::new();
        for query in [queries(2), queries(20)].concat() {
            outcomes.push(bank.query(&query).await.err().unwrap_or_default());
        }
        assert_eq!(outcomes, ["", "", "22012", "53200", "53200", "53200"]);
    });
}

#[test]
fn a_role_pays_for_its_advisory_locks_and_for_what_it_is_told_of_sessions() {
    simulate(0..1, |world| async move {
        let (_cluster, engine) = with_budget(&world, 256 << 10).await;
        let mut banks =
            Vec::from_iter((0..200).map(|_| Connection::new(engine.clone(), "bank", false)));
        let (ask, lock) = (
            "SELECT pg_blocking_pids(1)",
            "SELECT count(pg_advisory_xact_lock(g)) FROM generate_series",
        );
        banks[0].run(ask).await;
        assert_eq!(banks[0].run(&format!("{lock}(1, 100) g")).await, "100");
        for bank in &mut banks {
            bank.run(&format!("SELECT /* {} */ 1", "x".repeat(1000))).await;
        }
        let outcomes =
            [banks[0].query(ask).await, banks[0].query(&format!("{lock}(1, 1100) g")).await];
        assert_eq!(outcomes.map(|it| it.err().unwrap_or_default()), ["53200", "54000"]);
    });
}

/// A type is never freed, and what looks into one does so by recursion.
#[test]
fn a_role_cannot_make_ever_deeper_types() {
    simulate(0..1, |world| async move {
        let (_cluster, _administrator, mut bank) = with_bank(&world, "").await;
        let expand = |inner: &str| format!("information_schema._pg_expandarray(ARRAY[{inner}])");
        let inner = format!("SELECT {} a", expand("7"));
        assert_eq!(bank.run(&format!("SELECT (a).x FROM ({inner}) t")).await, "7");
        let outer = format!("SELECT ((b).x).x FROM (SELECT {} b FROM ({inner}) t) t", expand("a"));
        assert_eq!(bank.refusal(&outer).await, "0A000");
    });
}

#[test]
fn a_role_pays_for_many_cursors_portals_and_plans_of_which_each_is_small() {
    simulate(0..1, |world| async move {
        let (_cluster, engine) = with_budget(&world, 16 << 20).await;
        let bank = || Connection::new(engine.clone(), "bank", false);
        let declare = |n| format!("DECLARE c{n} CURSOR WITH HOLD FOR SELECT repeat('x', 30000);");
        let (mut client, mut held) = (bank(), 0);
        while held < 500 && client.query(&declare(held)).await.is_ok() {
            held += 1;
        }

        let wide = format!("SELECT {} FROM generate_series(1, 2) g", ["g + 1"; 1600].join(","));
        let [parse, Request::Bind(bind), ..] =
            extended(&format!("SELECT 1 FROM ({wide} OFFSET 0) t"), &[], 0)
        else {
            unreachable!()
        };
        let open = |n: usize| {
            let (portal, formats) = (bytes::Bytes::from(n.to_string()), Default::default);
            let (parameter_formats, result_formats) = (formats(), formats());
            let (statement, parameters) = (bind.statement.clone(), Vec::new());
            let bind = Bind {
                portal: portal.clone(),
                statement,
                parameter_formats,
                parameters,
                result_formats,
            };
            [Request::Bind(bind), Request::Execute { portal, row_limit: 1 }]
        };
        client = bank();
        let portals = |count| (0..count).flat_map(open).chain([Request::Sync]);
        client.send([parse].into_iter().chain(portals(10))).await.unwrap();
        assert_eq!(client.send(portals(400)).await.unwrap_err(), "53200");

        let (mut client, mut prepared) = (bank(), 0);
        let parse = |n: usize| {
            let (name, text) = (n.to_string().into(), "SELECT 1, 2, 3, 4, 5, 6, 7, 8, 9".into());
            [Request::Parse { name, text, parameter_types: Vec::new() }, Request::Sync]
        };
        while prepared < 5000
            && client.query(&format!("SET search_path = s{prepared}")).await.is_ok()
            && client.send(parse(prepared)).await.is_ok()
        {
            prepared += 1;
        }
        assert_eq!([held < 500, prepared < 5000], [true; 2], "{held} {prepared}");
    });
}

/// None of these ticks, and such a batch once kept its thread for a minute.
#[test]
fn a_batch_of_steps_that_read_nothing_gives_way_and_can_be_cancelled() {
    simulate(0..1, |world| async move {
        let (_cluster, _administrator, mut bank) = with_bank(&world, "").await;
        let set = |count| {
            format!(
                "SELECT count(set_config('a.b' || g, '', false)) FROM generate_series(1, {count}) g"
            )
        };
        bank.run(&set(400)).await;
        let wide = format!(
            "SELECT 1 FROM generate_series(1, 2) g WHERE g IN ({}1)",
            "g + 1,".repeat(1000)
        );
        bank.run(&format!("PREPARE wide AS {wide}")).await;
        let describe = |turn: usize| {
            let set = extended(&format!("SET search_path = s{}", turn % 2), &[], 0);
            set.into_iter()
                .chain([Request::Describe(conclave_session::Target::Statement("wide".into()))])
        };
        let batches = [
            vec![Request::Query("SET a.b = 1;".repeat(200).into())],
            vec![Request::Query("END;".repeat(200).into())],
            (0..40).flat_map(describe).chain([Request::Sync]).collect(),
        ];
        for batch in batches {
            let canceller = bank.session.canceller().clone();
            let cancel = async { canceller.cancel() };
            let outcome = futures::future::join(bank.send(batch), cancel).await.0;
            assert_eq!(outcome.err().unwrap_or_default(), "57014");
        }
        assert_eq!(bank.refusal(&set(1000)).await, "53400");
    });
}

#[test]
fn a_session_that_is_full_of_its_own_settings_can_still_change_ours() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut client = connect(&cluster, 1).await;
        client.run(&String::from_iter((0..512).map(|n| format!("SET own.s{n} = 1;")))).await;
        assert_eq!(client.refusal("SET own.more = 1").await, "53400");
        client.run("SET statement_timeout = '1s'; SET search_path = public; RESET ROLE").await;
    });
}
