//! Nothing is stored that does not have its column's type.

use conclave_simulator::simulate;

use crate::{assert_sound, connect, start};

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
            pg_stat_activity pg_settings pg_database pg_sequence pg_depend pg_description
            information_schema.columns information_schema.tables conclave.columns conclave.sequences";
        for name in names.split_whitespace() {
            let copy = format!("BEGIN; CREATE TABLE copied AS TABLE {name}");
            assert_ne!(connection.query(&copy).await, Err("42804".into()), "{name}");
            connection.run("ROLLBACK").await;
        }
    });
}
