//! Nothing is stored that does not have its column's type.

use conclave_runtime::Bug;
use conclave_simulator::simulate;

use crate::{assert_sound, connect, start};

#[test]
fn new_labels_reach_the_objects_and_rows_that_were_stored_before_them() {
    for is_finalized in [false, true] {
        simulate(0..1, move |world| async move {
            let cluster = match is_finalized {
                true => crate::start(&world, 2).await,
                false => crate::start_at_level_5(&world).await,
            };
            let mut a = crate::connect(&cluster, 1).await;
            a.run("CREATE TYPE e AS ENUM ('a', 'b'); CREATE TYPE c AS (e e); CREATE DOMAIN d AS e;
                CREATE TABLE t (id e PRIMARY KEY, e e CHECK (e <> 'b'), l e[], d d, name text GENERATED ALWAYS AS (CASE WHEN e = 'a' THEN 'first' END) STORED);
                CREATE INDEX ON t (e) WHERE e = 'a'; INSERT INTO t VALUES ('a', 'a', '{b,a}', 'a'); ALTER TABLE t ADD late e DEFAULT 'a';
                CREATE FUNCTION f(c) RETURNS e LANGUAGE sql AS 'SELECT $1.e'; CREATE VIEW v AS SELECT l FROM t").await;
            if is_finalized {
                a.run("CREATE TABLE u (c c, l c[]); INSERT INTO u VALUES (ROW('a'), '{(a),(b)}')")
                    .await;
            }
            a.run("ALTER TYPE e RENAME VALUE 'a' TO 'z'; ALTER TYPE e ADD VALUE 'a'; GRANT SELECT ON t TO PUBLIC").await;
            for has_restarted in [false, true] {
                let mut b = crate::connect(&cluster, 2).await;
                assert_eq!(b.run("TABLE t").await, "z|z|{b,z}|z|first|z");
                assert_eq!(
                    b.run("SELECT late, l FROM t WHERE id = 'z' AND e = 'z'").await,
                    "z|{b,z}"
                );
                assert_eq!(
                    b.run("SELECT f(ROW('a')), 'a'::d, l || '{a}' FROM v").await,
                    "a|a|{b,z,a}"
                );
                if is_finalized {
                    assert_eq!(b.run("TABLE u").await, "(z)|{(z),(b)}");
                    assert_eq!(
                        b.run("SELECT count(*) FROM u WHERE c = '(a)' OR (l[1]).e = 'a'").await,
                        "0"
                    );
                }
                if !has_restarted {
                    cluster.node(2).kill();
                    cluster.node(2).restart();
                    cluster.whole().await;
                }
            }
            crate::assert_sound(&cluster, 2).await;
        });
    }
}

#[test]
fn no_value_passes_for_one_of_another_type() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut connection = connect(&cluster, 1).await;
        connection.run("CREATE TABLE t (n int PRIMARY KEY)").await;
        let expand = "SELECT information_schema._pg_expandarray";
        let disguised = format!(
            "INSERT INTO t SELECT (r).x FROM ({expand}(ARRAY[1]) r WHERE false UNION ALL {expand}(ARRAY[1.5])) q"
        );
        // These two lists of fields have the same hash of 64 bits.
        let record = "DO 'DECLARE r record; BEGIN SELECT 1.5 AS kbdfkpbinfdmlbod INTO r;
            IF false THEN SELECT 1::bigint AS fgkpihgkfkjcdekn INTO r; END IF;
            PERFORM r.fgkpihgkfkjcdekn; END'";
        let wide = "SELECT 4294967295::oid::regclass::int, ARRAY[4294967295::oid::regclass]::int[]";
        let outcomes = [
            connection.query(&disguised).await.map_err(drop),
            connection.query(record).await.map_err(drop),
            connection.query(wide).await.map_err(drop),
        ];
        assert_eq!(outcomes, [Err(()), Err(()), Ok(vec!["-1|{-1}".into()])]);
        assert_sound(&cluster, 1).await;
    });
}

#[test]
fn a_mistyped_value_is_refused_on_every_way_in() {
    simulate(0..1, |world| async move {
        world.plant(Bug("MistypedValue"));
        let (cluster, mut connection, _) = crate::pair(&world).await;
        let schema = "CREATE TABLE t (id int PRIMARY KEY, x float8 DEFAULT random());
            INSERT INTO t SELECT g, 0 FROM generate_series(1, 1000) g;
            CREATE TABLE keyed (x float8 PRIMARY KEY)";
        connection.run(schema).await;
        connection.supply((2000..4000).map(|id| id.to_string()), true);
        for text in [
            "COPY t (id) FROM STDIN",
            "INSERT INTO t VALUES (0)",
            "INSERT INTO keyed VALUES (random())",
            "INSERT INTO t SELECT generate_series(2000, 2040)",
            "INSERT INTO t SELECT g, CASE g WHEN 9000 THEN random() END FROM generate_series(2000, 9000) g",
            "INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET x = random()",
            "UPDATE t SET x = random() WHERE id = 1",
            "UPDATE t SET x = CASE id WHEN 1000 THEN random() END",
            "CREATE TABLE u AS SELECT random()",
            "CREATE TABLE u AS SELECT ARRAY[random()]",
            "ALTER TABLE t ADD COLUMN y float8 DEFAULT random()",
            "ALTER TABLE t ALTER COLUMN x TYPE float8 USING random()",
        ] {
            assert_eq!(connection.refusal(text).await, "42804", "{text}");
        }
        assert_sound(&cluster, 1).await;
    });
}

/// They are made by other code than any other value.
#[test]
fn the_values_of_the_system_catalogs_have_their_types() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut connection = connect(&cluster, 1).await;
        let schema = "CREATE TYPE mood AS ENUM ('sad'); CREATE DOMAIN d AS int CHECK (VALUE > 0);
            CREATE TABLE t (id serial PRIMARY KEY, p int REFERENCES t, m mood DEFAULT 'sad', n d);
            CREATE VIEW v AS TABLE t; CREATE USER bank; GRANT ALL ON t TO bank; COMMENT ON TABLE t IS 'x';
            CREATE FUNCTION f(a int, OUT b int) LANGUAGE sql AS 'SELECT a'";
        connection.run(schema).await;
        let names = "pg_class pg_attribute pg_type pg_proc pg_constraint pg_index pg_roles pg_enum
            pg_stat_activity pg_stat_statements pg_stat_statements_info pg_settings pg_database pg_sequence pg_depend pg_description
            information_schema.columns information_schema.tables conclave.columns conclave.sequences";
        for name in names.split_whitespace() {
            let copy = format!("BEGIN; CREATE TABLE copied AS TABLE {name}");
            assert_ne!(connection.query(&copy).await, Err("42804".into()), "{name}");
            connection.run("ROLLBACK").await;
        }
    });
}

#[test]
fn no_label_is_renamed_beside_a_default_row_that_spells_it() {
    simulate(0..1, async |world| {
        let (_cluster, mut a, _) = crate::pair(&world).await;
        a.run("CREATE TYPE state AS ENUM ('paid', 'void'); CREATE TYPE mark AS (n int, s state)")
            .await;
        a.run("CREATE TABLE marks (m mark DEFAULT row(1, 'paid'))").await;
        assert_eq!(a.refusal("ALTER TYPE state RENAME VALUE 'paid' TO 'done'").await, "0A000");
        a.run("ALTER TYPE state RENAME VALUE 'void' TO 'undone'").await;
    });
}
