//! The check notices damage that is done behind SQL's back.

use conclave_routing::Router;
use conclave_simulator::simulate;
use conclave_sql::{Engine, Settings};
use conclave_transaction::{Cursor, Direction, Intent, TreeId, testing};

use crate::connection::Connection;

#[test]
fn a_row_that_is_changed_without_its_index_is_found() {
    simulate(0..1, |world| async move {
        let open = async |runtime, database: conclave_transaction::Database| {
            (Engine::start(runtime, Router::small(&database), Settings::default()), database)
        };
        let cluster = testing::start(&world, 1, Default::default(), open).await;
        let (engine, database) = cluster.next_life(1).await.layers;
        let mut connection = Connection::new(engine.clone(), "conclave", true);
        connection.run("CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE CHECK (n > id))").await;
        connection.run("INSERT INTO t VALUES (1, 2), (2, 3)").await;
        assert_eq!(engine.check().await, Ok(Vec::new()));

        // The table's entry in the catalog begins with its kind, oid, name and tree.
        let mut transaction = database.begin();
        let all =
            |tree, prefix: &[u8]| Cursor::prefix(tree, prefix, Direction::Forward, Intent::Write);
        let entries = transaction.scan(&mut all(TreeId::ROOT, &[1]), 1).await.unwrap();
        let ((_, _, _, tree), _): ((u8, u32, &str, TreeId), _) =
            conclave_types::codec::decode_prefix(entries.get(0).unwrap().1).unwrap();
        let rows = transaction.scan(&mut all(tree, &[]), 2).await.unwrap();
        transaction.put(tree, rows.get(1).unwrap().0, rows.get(0).unwrap().1).unwrap();
        transaction.commit().await.unwrap();

        let problems = engine.check().await.unwrap();
        assert!(problems[0].contains("violates check constraint \"t_check\""), "{problems:?}");
        assert!(problems[1].contains("index t_n_key does not match"), "{problems:?}");
    });
}

#[test]
fn a_catalog_of_an_unknown_format_is_refused() {
    simulate(0..1, |world| async move {
        let open = async |runtime, database: conclave_transaction::Database| {
            (Engine::start(runtime, Router::small(&database), Settings::default()), database)
        };
        let cluster = testing::start(&world, 1, Default::default(), open).await;
        let (engine, database) = cluster.next_life(1).await.layers;
        let mut transaction = database.begin();
        transaction.put(TreeId::ROOT, &[0], &[99; 9]).unwrap();
        transaction.commit().await.unwrap();

        let error = engine.check().await.unwrap_err();
        assert!(error.message.starts_with("the catalog has format 99"), "{error}");
        let mut connection = Connection::new(engine, "conclave", true);
        assert_eq!(connection.refusal("CREATE TABLE t (id int)").await, "XX001");
    });
}
