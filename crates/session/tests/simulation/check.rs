//! The check notices damage that is done behind SQL's back.

use conclave_plan::catalog::{Catalog, read_version};
use conclave_routing::Router;
use conclave_session::check::{Checkers, Failure, Findings, Opened, Opening, Part, TableCheck};
use conclave_session::{Engine, Settings};
use conclave_simulator::simulate;
use conclave_transaction::{
    Cursor, Direction, ExportedSnapshot, Intent, Transaction, TreeId, testing,
};

use crate::connection::Connection;

struct Alone<'a>(&'a Engine);

impl Checkers for Alone<'_> {
    type Held = ExportedSnapshot;

    fn width(&self) -> usize {
        2
    }

    async fn open(&self, opening: Opening) -> Result<Option<(Self::Held, Opened)>, Failure> {
        self.0.open_check(opening).await
    }

    async fn check(&self, part: Part) -> Result<Findings, Failure> {
        self.0.check_part(part).await
    }
}

/// Returns what is wrong with all tables.
pub async fn check(engine: &Engine) -> Result<Vec<String>, String> {
    let describe =
        |(Failure::SnapshotLost(why) | Failure::Unreadable(why) | Failure::Other(why))| why;
    let (runtime, checkers, mut problems) = (engine.runtime(), &Alone(engine), Vec::new());
    for table in &engine.tables_to_check().await.map_err(describe)? {
        let check = TableCheck { runtime, checkers, table, sound: None, report: &|_, _| () };
        problems.extend(check.run().await?);
    }
    Ok(problems)
}

#[test]
fn a_row_that_is_changed_without_its_index_is_found() {
    simulate(0..1, |world| async move {
        let open = async |runtime, database: conclave_transaction::Database| {
            (
                conclave_session::start(runtime, Router::small(&database), Settings::default()),
                database,
            )
        };
        let cluster = testing::start(&world, 1, Default::default(), open).await;
        let (engine, database) = cluster.next_life(1).await.layers;
        let mut connection = Connection::new(engine.clone(), "conclave", true);
        connection.run("CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE CHECK (n > id))").await;
        connection.run("INSERT INTO t VALUES (1, 2), (2, 3)").await;
        assert_eq!(check(&engine).await, Ok(Vec::new()));

        let mut transaction = database.begin();
        let all =
            |tree, prefix: &[u8]| Cursor::prefix(tree, prefix, Direction::Forward, Intent::Write);
        let tree = first_tree(&mut transaction).await;
        let rows = transaction.scan(&mut all(tree, &[]), 2).await.unwrap();
        transaction.put(tree, rows.get(1).unwrap().0, rows.get(0).unwrap().1).unwrap();
        transaction.commit().await.unwrap();

        let problems = check(&engine).await.unwrap();
        assert!(problems[0].contains("violates check constraint \"t_check\""), "{problems:?}");
        assert!(problems[1].contains("index t_n_key does not match"), "{problems:?}");
    });
}

/// The tree of the table whose name comes first. Its entry begins with its kind, oid, name and tree.
async fn first_tree(transaction: &mut Transaction) -> TreeId {
    let mut all = Cursor::prefix(TreeId::ROOT, &[1], Direction::Forward, Intent::Read);
    let entries = transaction.scan(&mut all, 1).await.unwrap();
    let ((_, _, _, tree), _): ((u8, u32, &str, TreeId), _) =
        conclave_types::codec::decode_prefix(entries.get(0).unwrap().1).unwrap();
    tree
}

#[test]
fn orphans_and_wrong_generated_values_are_found_even_during_a_rename() {
    simulate(0..1, |world| async move {
        let open = async |runtime, database: conclave_transaction::Database| {
            (
                conclave_session::start(runtime, Router::small(&database), Settings::default()),
                database,
            )
        };
        let cluster = testing::start(&world, 1, Default::default(), open).await;
        let (engine, database) = cluster.next_life(1).await.layers;
        let mut connection = Connection::new(engine.clone(), "conclave", true);
        connection
            .run(
                "CREATE TABLE a (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED);
                INSERT INTO a SELECT generate_series(1, 20000);
                CREATE TABLE z (id int REFERENCES a); INSERT INTO z VALUES (1), (1), (2), (NULL)",
            )
            .await;
        assert_eq!(check(&engine).await, Ok(Vec::new()));

        let mut transaction = database.begin();
        let tree = first_tree(&mut transaction).await;
        let mut all = Cursor::prefix(tree, &[], Direction::Forward, Intent::Write);
        let rows = transaction.scan(&mut all, 2).await.unwrap();
        transaction.put(tree, rows.get(1).unwrap().0, rows.get(0).unwrap().1).unwrap();
        transaction.delete(tree, rows.get(0).unwrap().0).unwrap();
        transaction.commit().await.unwrap();

        // The check lists the tables first, and is then held up until one has been renamed.
        let mut check = std::pin::pin!(self::check(&engine));
        for _ in 0..2 {
            assert!(futures::future::poll_immediate(&mut check).await.is_none());
            world.sleep(std::time::Duration::from_millis(10)).await;
        }
        connection.run("ALTER TABLE z RENAME TO y").await;
        let problems = check.await.unwrap();
        assert!(problems[0].contains("generated column \"twice\""), "{problems:?}");
        assert!(problems[1].contains("table y has 2 rows whose foreign key"), "{problems:?}");
    });
}

#[test]
fn a_catalog_of_an_unknown_format_is_refused() {
    assert_format_is_refused(99);
}

/// Its views and defaults could call a user's function in place of a built-in one.
#[test]
fn a_catalog_of_the_last_format_is_refused() {
    assert_format_is_refused(7);
}

fn assert_format_is_refused(format: u8) {
    simulate(0..1, move |world| async move {
        let open = async |runtime, database: conclave_transaction::Database| {
            (
                conclave_session::start(runtime, Router::small(&database), Settings::default()),
                database,
            )
        };
        let cluster = testing::start(&world, 1, Default::default(), open).await;
        let (engine, database) = cluster.next_life(1).await.layers;
        let mut transaction = database.begin();
        transaction.put(TreeId::ROOT, &[0], &[&[format][..], &[0; 12]].concat()).unwrap();
        transaction.commit().await.unwrap();

        let error = check(&engine).await.unwrap_err();
        assert!(error.starts_with(&format!("the catalog has format {format},")), "{error}");
        let mut connection = Connection::new(engine, "conclave", true);
        assert_eq!(connection.refusal("CREATE TABLE t (id int)").await, "XX001");
    });
}

#[test]
fn a_hold_that_the_last_release_has_left_behind_stops_nobody() {
    simulate(0..1, |world| async move {
        let cluster = crate::start(&world, 1).await;
        let engine = cluster.next_life(1).await.layers;
        crate::connect(&cluster, 1).await.run("CREATE TABLE t (id int PRIMARY KEY)").await;
        let mut transaction = engine.database().begin();
        let tree = conclave_types::codec::encode(&first_tree(&mut transaction).await);
        let hold = [&[5], &tree[..], &[1, 2, 9, 2]].concat();
        transaction.put(TreeId::ROOT, &[&[1, 3], &tree[..]].concat(), &hold).unwrap();
        transaction.commit().await.unwrap();
        let version = read_version(&mut transaction).await.unwrap();
        let catalog = Catalog::default().catch_up(&mut transaction, version).await.unwrap();
        assert!(catalog.is_name_taken("t") && !catalog.has_table_locks());
    });
}

/// Release 0.4.1 could store a load in the layout that its table had had before a change of its retention column.
#[test]
fn rows_that_are_stored_for_another_retention_are_found_and_stop_no_instance() {
    use conclave_transaction::{Horizons, RowAge};
    const AGED: &str = "WITH (retention_column = day, retain_from = 5)";
    const BY_KEY: &str = "SELECT day, fee FROM t WHERE id = 1";
    for (options, age, answer) in [
        (AGED, None, Err("XX001")),
        (AGED, Some(500), Ok("9|0")),
        (AGED, Some(4), Ok("")),
        ("", Some(9), Err("XX001")),
    ] {
        simulate(0..1, move |world| async move {
            let cluster = crate::start(&world, 1).await;
            let (engine, mut client) =
                (cluster.next_life(1).await.layers, crate::connect(&cluster, 1).await);
            client
                .run(&format!("CREATE TABLE t (id int PRIMARY KEY, day int NOT NULL) {options}"))
                .await;
            client.run("INSERT INTO t SELECT generate_series(1, 20000), 9").await;
            assert_eq!(check(&engine).await, Ok(Vec::new()));

            let (mut transaction, mut horizons) = (engine.database().begin(), Horizons::default());
            let tree = first_tree(&mut transaction).await;
            let mut all = Cursor::prefix(tree, &[], Direction::Forward, Intent::Write);
            let rows = transaction.scan(&mut all, 1).await.unwrap();
            horizons.set(tree, age.and(Some(RowAge::OLDEST)));
            transaction.heed_horizons(&horizons);
            transaction.put_aged(tree, rows.get(0).unwrap().0, &[9], age.map(RowAge)).unwrap();
            transaction.commit().await.unwrap();

            let problems = check(&engine).await.unwrap();
            assert!(problems.iter().any(|it| it.starts_with("table t")), "{age:?}: {problems:?}");
            client.run("ALTER TABLE t ADD fee int DEFAULT 0").await;
            for query in [BY_KEY, "SELECT day, fee FROM t WHERE id * id = 1"] {
                let outcome = client.query(query).await.map(|rows| rows.concat());
                assert_eq!(outcome.as_deref().map_err(|it| &**it), answer, "{age:?}: {query}");
            }
        });
    }
}
