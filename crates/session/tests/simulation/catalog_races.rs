//! Changes of the catalog conflict just if they share an object, and those that race end as if one had come first.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use futures::future::{join, join_all};

use crate::connection::Connection;
use crate::statistics::shown;
use crate::{assert_sound, connect, pair, start};

/// In these texts `@` stands for a schema, which also begins the names of its roles.
const OBJECTS: &str = "CREATE SCHEMA @; CREATE ROLE @_clerk; CREATE ROLE @_team; CREATE SCHEMA @_annex;
    CREATE TABLE @.parent (id int PRIMARY KEY, n int); CREATE TABLE @.child (id int, n int); INSERT INTO @.child VALUES (1, 1);
    CREATE TYPE @.mood AS ENUM ('low', 'high'); CREATE TYPE @.couple AS (a int, b int); CREATE DOMAIN @.amount AS int;
    CREATE SEQUENCE @.numbers; CREATE VIEW @.seen AS SELECT id FROM @.child;
    CREATE FUNCTION @.twice(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + $2';
    CREATE FUNCTION @.stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'";

const CHANGES: &[&str] = &[
    "CREATE TABLE @.fresh (id serial PRIMARY KEY, n int UNIQUE CHECK (n > 0))",
    "CREATE TABLE IF NOT EXISTS @.fresh (other text)",
    "CREATE TABLE @.fresh (m @.mood DEFAULT 'low', c @.couple)",
    "CREATE TABLE @.priced AS SELECT (-1)::@.amount AS a",
    "CREATE TABLE @.linked (id int REFERENCES @.parent, n int DEFAULT nextval('@.numbers'))",
    "CREATE TABLE @.alike (LIKE @.parent INCLUDING ALL)",
    "CREATE TABLE @_annex.extra (id int)",
    "CREATE INDEX fresh ON @.child (n)",
    "CREATE INDEX fresh_pkey ON @.parent (n)",
    "CREATE VIEW @.fresh AS SELECT n, @.twice(id, n), 'low'::@.mood FROM @.parent",
    "CREATE VIEW @.above AS SELECT * FROM @.seen",
    "CREATE OR REPLACE VIEW @.seen AS SELECT id FROM @.parent",
    "CREATE TYPE @.fresh AS ENUM ('one')",
    "CREATE DOMAIN @.fresh AS @.amount",
    "CREATE SEQUENCE @.fresh OWNED BY @.parent.n",
    "CREATE FUNCTION @.twice(@.mood) RETURNS @.amount LANGUAGE sql AS 'SELECT 1'",
    "CREATE FUNCTION @.twice(@.mood) RETURNS text LANGUAGE sql AS 'SELECT null'",
    "CREATE FUNCTION @.first(@.parent) RETURNS int LANGUAGE sql AS 'SELECT 1'",
    "CREATE AGGREGATE @.total(int) (sfunc = @.twice, stype = int)",
    "CREATE TRIGGER stamped BEFORE INSERT ON @.child FOR EACH ROW EXECUTE FUNCTION @.stamp()",
    "ALTER TABLE @.child ADD FOREIGN KEY (n) REFERENCES @.parent NOT VALID",
    "ALTER TABLE @.child ADD m @.mood DEFAULT 'high', ADD a @.amount",
    "ALTER TABLE @.parent DROP n",
    "ALTER TABLE @.parent DROP CONSTRAINT parent_pkey",
    "ALTER TABLE @.parent RENAME TO fresh",
    "ALTER TABLE @.parent RENAME n TO m",
    "ALTER TABLE @.parent SET SCHEMA @_annex",
    "ALTER TABLE @.child OWNER TO @_clerk",
    "ALTER TYPE @.mood ADD VALUE 'even'",
    "ALTER TYPE @.mood RENAME VALUE 'low' TO 'down'",
    "ALTER TYPE @.mood RENAME TO temper",
    "ALTER TYPE @.couple DROP ATTRIBUTE b",
    "ALTER DOMAIN @.amount ADD CHECK (VALUE > 0)",
    "ALTER SEQUENCE @.numbers RENAME TO counter",
    "COMMENT ON TABLE @.parent IS 'first'",
    "COMMENT ON COLUMN @.parent.n IS 'second'",
    "GRANT SELECT ON @.parent TO @_clerk",
    "GRANT @_team TO @_clerk",
    "GRANT @_clerk TO @_team",
    "ALTER DEFAULT PRIVILEGES IN SCHEMA @ GRANT SELECT ON TABLES TO @_clerk",
    "ALTER DEFAULT PRIVILEGES IN SCHEMA @_annex GRANT SELECT ON TABLES TO @_team",
    "GRANT INSERT ON ALL TABLES IN SCHEMA @ TO @_team",
    "TRUNCATE @.parent",
    "DROP TABLE @.parent",
    "DROP TABLE @.parent, @.child CASCADE",
    "DROP VIEW @.seen",
    "DROP TYPE @.mood",
    "DROP TYPE @.mood CASCADE",
    "DROP DOMAIN @.amount",
    "DROP SEQUENCE @.numbers",
    "DROP FUNCTION @.twice(int, int)",
    "DROP FUNCTION @.stamp",
    "DROP SCHEMA @_annex",
    "DROP ROLE @_clerk",
    "DROP OWNED BY @_clerk",
];

const CLEARING: &str =
    "DROP SCHEMA IF EXISTS @, @_annex CASCADE; DROP ROLE IF EXISTS @_clerk, @_team";

/// All that there is, without identifiers.
const LISTING: &str = "SELECT * FROM (
    SELECT concat_ws(' ', oid::regclass, relkind, relowner::regrole, relacl) FROM pg_class WHERE oid > 16384
    UNION ALL SELECT concat_ws(' ', attrelid::regclass, attname, atttypid::regtype) FROM pg_attribute WHERE attrelid > 16384
    UNION ALL SELECT concat_ws(' ', adrelid::regclass, pg_get_expr(adbin, adrelid)) FROM pg_attrdef
    UNION ALL SELECT concat_ws(' ', conrelid::regclass, pg_get_constraintdef(oid)) FROM pg_constraint WHERE oid > 16384
    UNION ALL SELECT concat_ws(' ', oid::regprocedure, prorettype::regtype) FROM pg_proc WHERE oid > 16384
    UNION ALL SELECT concat_ws(' ', enumtypid::regtype, enumlabel) FROM pg_enum
    UNION ALL SELECT definition FROM pg_views WHERE schemaname NOT IN ('pg_catalog', 'information_schema')
    UNION ALL SELECT concat_ws(' ', roleid::regrole, member::regrole) FROM pg_auth_members
    UNION ALL SELECT concat_ws(' ', defaclnamespace::regnamespace, defaclacl) FROM pg_default_acl
    UNION ALL SELECT description FROM pg_description WHERE objoid > 16384
    UNION ALL SELECT tgname FROM pg_trigger WHERE NOT tgisinternal
    UNION ALL SELECT nspname FROM pg_namespace UNION ALL SELECT rolname FROM pg_roles) all_rows ORDER BY 1";

async fn lost_attempts(watcher: &mut Connection) -> u32 {
    let lost = shown(watcher, "failed_attempts", "%").await;
    lost.split_whitespace().map(|it| it.parse::<u32>().unwrap()).sum()
}

fn steady(world: &World) {
    world.configure(|settings| settings.buggify = false);
}

#[test]
fn an_open_change_outlasts_the_same_change_of_other_objects() {
    simulate(0..1, |world| async move {
        steady(&world);
        let (cluster, mut a, mut b) = pair(&world).await;
        let mut watcher = connect(&cluster, 1).await;
        let mut losers: Vec<&str> = Vec::new();
        for change in CHANGES {
            for schema in ["own", "other"] {
                a.run(&format!("{CLEARING}; {OBJECTS}").replace('@', schema)).await;
            }
            a.run(&format!("BEGIN; {}", change.replace('@', "own"))).await;
            b.run(&change.replace('@', "other")).await;
            watcher.run("SELECT pg_stat_statements_reset()").await;
            a.run("SELECT count(*) FROM generate_series(1, 3)").await;
            a.run("COMMIT").await;
            losers.extend((lost_attempts(&mut watcher).await > 0).then_some(*change));
        }
        assert!(losers.is_empty(), "they ran again: {losers:#?}");
    });
}

#[test]
fn a_shown_identifier_outlasts_other_changes_and_a_replay() {
    simulate(0..4, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE read (id int)").await;
        let own = "SELECT 't'::regclass::oid, 'e'::regtype::oid, 'f'::regproc::oid";
        a.run("BEGIN; TABLE read; CREATE TABLE t (id int); CREATE TYPE e AS ENUM ()").await;
        a.run("CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'").await;
        let before = a.run(own).await;
        b.run(
            "CREATE TABLE u (id int); COMMENT ON TABLE read IS ''; GRANT SELECT ON read TO PUBLIC",
        )
        .await;
        a.run("COMMIT").await;
        assert_eq!(b.run(own).await, before);
    });
}

#[test]
fn later_objects_have_greater_identifiers_on_any_instance() {
    simulate(0..2, |world| async move {
        let (_cluster, a, b) = pair(&world).await;
        let mut clients = [a, b];
        for number in 0..10 {
            let client = &mut clients[world.random_in(0..2) as usize];
            client.run(&format!("CREATE TABLE t{number} (id int)")).await;
        }
        let names = "SELECT relname FROM pg_class WHERE relname LIKE 't_' ORDER BY oid";
        assert_eq!(clients[0].run(names).await, "t0 t1 t2 t3 t4 t5 t6 t7 t8 t9");
    });
}

#[test]
fn temporary_tables_make_nobody_run_again() {
    simulate(0..4, |world| async move {
        steady(&world);
        let cluster = start(&world, 3).await;
        let mut watcher = connect(&cluster, 1).await;
        watcher.run("CREATE USER app; SELECT pg_stat_statements_reset()").await;
        let work = async |number: u16| {
            let engine = cluster.next_life(1 + number % 3).await.layers;
            let is_administrator = number.is_multiple_of(2);
            let user = if is_administrator { "conclave" } else { "app" };
            let mut client = Connection::new(engine, user, is_administrator);
            for ending in ["PRESERVE ROWS", "DELETE ROWS", "DROP"] {
                client.run("BEGIN").await;
                let table = "picked (id serial PRIMARY KEY, n int)";
                client.run(&format!("CREATE TEMP TABLE {table} ON COMMIT {ending}")).await;
                client.run("INSERT INTO picked (n) SELECT generate_series(1, 10)").await;
                assert_eq!(client.run("SELECT sum(n) FROM picked").await, "55");
                client.run("COMMIT").await;
                client.run("DISCARD TEMP").await;
            }
            client
        };
        let _clients = join_all((0..24).map(work)).await;
        // A first statement may find its instance's catalog newer than the version that it has just read.
        for later in ["INSERT%", "COMMIT"] {
            assert_eq!(shown(&mut watcher, "failed_attempts", later).await, "0 0", "{later}");
        }
        assert!(lost_attempts(&mut watcher).await < 12);
        assert_sound(&cluster, 2).await;
    })
    .assert_reached(&["sql: changes of temporary objects went together"]);
}

/// Sessions make temporary tables of a type that keeps being dropped, and one instance dies.
async fn temporary_tables_race(world: World) {
    let cluster = start(&world, 3).await;
    let (mut keeper, victim) = (connect(&cluster, 1).await, world.random_in(2..4) as u16);
    keeper.run("CREATE TYPE mood AS ENUM ('low')").await;
    let work = async |node: u16| {
        let mut client = connect(&cluster, node).await;
        for number in 0..8 {
            let text = format!("CREATE TEMP TABLE t{number} AS SELECT {number} AS n, 'low'::mood");
            let (outcome, read) = (client.query(&text).await, format!("SELECT n FROM t{number}"));
            let expected = match outcome.as_ref().map_err(String::as_str) {
                Ok(_) => Ok(vec![number.to_string()]),
                Err("08007" | "57P03") => continue,
                Err(_) => Err("42P01".to_owned()),
            };
            assert_eq!(client.query(&read).await, expected, "{outcome:?}");
        }
        client
    };
    let replace = async {
        for _ in 0..4 {
            _ = keeper.query("DROP TYPE mood CASCADE; CREATE TYPE mood AS ENUM ('low')").await;
            let strays = "SELECT count(*) FROM pg_attribute WHERE attname = 'mood' AND atttypid <> 'mood'::regtype";
            world.sleep(Duration::from_millis(20)).await;
            assert_eq!(keeper.run(strays).await, "0", "a column has outlived its type");
        }
    };
    let doomed = async {
        world.sleep(Duration::from_millis(world.random_in(0..300))).await;
        cluster.node(victim).kill();
    };
    let crowd = join_all([1, 5 - victim].repeat(6).into_iter().map(work));
    let _clients = join(crowd, join(replace, doomed)).await;
    assert_sound(&cluster, 1).await;
}

#[test]
fn temporary_tables_that_commit_together_heed_what_they_use() {
    simulate(0..8, temporary_tables_race)
        .assert_reached(&["sql: changes of temporary objects went together"]);
    catch_bug_by(Bug("GroupIgnoresLookups"), &["outlived its type"], 0..8, temporary_tables_race);
}

/// Payments prepare their statements anew for each version.
#[test]
fn a_table_that_is_dropped_with_its_commit_leaves_the_version_alone() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        let engine = cluster.next_life(1).await.layers;
        let text =
            "CREATE TEMP TABLE t (id int PRIMARY KEY) ON COMMIT DROP; INSERT INTO t VALUES (1)";
        a.run("CREATE TABLE kept (id int)").await;
        a.run(text).await;
        let before = engine.current_catalog().await.ok().map(|it| it.version);
        a.run(&format!("{text}; INSERT INTO kept TABLE t")).await;
        a.run(text).await;
        assert_eq!(engine.current_catalog().await.ok().map(|it| it.version), before);
        assert_eq!(a.run("TABLE kept").await, "1");
        assert_sound(&cluster, 2).await;
    });
}

/// Which of the changes succeed in this order, and what they leave. None of it is kept.
async fn in_turn(client: &mut Connection, changes: &[&str]) -> (Vec<bool>, String) {
    let mut successes = Vec::new();
    client.run("BEGIN").await;
    for change in changes {
        let outcome = client.query(&format!("SAVEPOINT s; {change}")).await;
        if outcome.is_err() {
            client.run("ROLLBACK TO s").await;
        }
        successes.push(outcome.is_ok());
    }
    let listing = client.run(LISTING).await;
    client.run("ROLLBACK").await;
    (successes, listing)
}

/// Commits `second` while `first` is open.
async fn race(world: &World, clients: [&mut Connection; 2], changes: [&str; 2]) {
    let ([a, b], [first, second]) = (clients, changes.map(|it| it.replace('@', "s")));
    a.run(&format!("{CLEARING}; {OBJECTS}").replace('@', "s")).await;
    let forwards = in_turn(a, &[&first, &second]).await;
    let mut backwards = in_turn(a, &[&second, &first]).await;
    backwards.0.reverse();
    let alone = (vec![false, true], in_turn(a, &[&second]).await.1);
    a.run(&format!("BEGIN; {first}")).await;
    let commit = async {
        world.sleep(Duration::from_millis(500)).await;
        a.query("COMMIT").await
    };
    let (committed, other) = join(commit, b.query(&second)).await;
    let raced = (vec![committed.is_ok(), other.is_ok()], b.run(LISTING).await);
    let has_given_way = committed == Err("40001".into()) && raced == alone;
    assert!(
        raced == forwards || raced == backwards || has_given_way,
        "{first} ({committed:?}) beside {second} ({other:?}):\n{raced:?}\n{forwards:?}\n{backwards:?}"
    );
}

#[test]
fn two_changes_that_race_end_as_if_one_had_come_first() {
    simulate(0..8, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        for _ in 0..30 {
            race(&world, [&mut a, &mut b], [*world.choose(CHANGES), *world.choose(CHANGES)]).await;
        }
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn many_changes_that_race_with_a_death_leave_a_sound_catalog() {
    simulate(0..8, |world| async move {
        let cluster = start(&world, 3).await;
        let (mut keeper, victim) = (connect(&cluster, 1).await, world.random_in(2..4) as u16);
        let schemas = ["one", "two", "three"];
        for schema in schemas {
            keeper.run(&OBJECTS.replace('@', schema)).await;
        }
        let work = async |node: u16| {
            let mut client = connect(&cluster, node).await;
            for _ in 0..8 {
                let changes = [(); 2]
                    .map(|()| world.choose(CHANGES).replace('@', world.choose::<&str>(&schemas)));
                for text in ["BEGIN", &changes[0], &changes[1], "COMMIT"] {
                    let state = client.query(text).await.err().unwrap_or_default();
                    assert!(!state.starts_with("XX"), "{text}: {:?}", client.inbox.tags);
                }
            }
        };
        let doomed = async {
            let life = world.sleep(Duration::from_millis(world.random_in(0..500)));
            tokio::select! { biased; () = life => {}, _ = join_all([victim; 3].map(work)) => {} }
            cluster.node(victim).kill();
        };
        join(join_all([1, 5 - victim].repeat(3).into_iter().map(work)), doomed).await;
        cluster.node(victim).restart();
        cluster.whole().await;
        // It reads all rows, where the others have followed the log of changes.
        assert_eq!(connect(&cluster, victim).await.run(LISTING).await, keeper.run(LISTING).await);
        let relations =
            "SELECT oid::regclass FROM pg_class WHERE oid > 16384 AND relkind IN ('r', 'v')";
        for name in keeper.query(relations).await.unwrap() {
            keeper.run(&format!("TABLE {name}")).await;
        }
        assert_sound(&cluster, 1).await;
        for schema in schemas {
            keeper.run(&CLEARING.replace('@', schema)).await;
        }
        assert_eq!(
            keeper.run("SELECT count(*) FROM pg_description WHERE objoid > 16387").await,
            "0"
        );
    });
}
