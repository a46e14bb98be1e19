//! A bank's role can settle payments, and do nothing else.

use std::time::Duration;

use conclave_simulator::simulate;

use crate::connection::Connection;
use crate::{connect, start};

#[test]
fn a_role_reaches_tables_only_through_what_it_is_granted() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 2).await;
        let mut administrator = connect(&cluster, 1).await;
        let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0);
            CREATE VIEW total AS SELECT sum(n) FROM t;
            CREATE PROCEDURE own() LANGUAGE plpgsql AS 'BEGIN IF (SELECT n FROM t) > 0 THEN NULL; END IF; END';
            CREATE PROCEDURE add(x int) LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN UPDATE t SET n = n + 10 / x; CALL own(); END';
            CREATE ROLE boss SUPERUSER;
            CREATE USER bank PASSWORD 'secret'; GRANT SELECT ON total TO bank; GRANT UPDATE ON t TO bank";
        administrator.run(setup).await;
        let engine = cluster.next_life(2).await.layers;
        assert!(
            engine
                .login("bank")
                .await
                .unwrap()
                .is_some_and(|login| !login.verifier.contains("secret"))
        );

        let mut bank = Connection::new(engine, "bank", false);
        assert_eq!(bank.run("CALL add(2); SELECT * FROM total").await, "5");
        let forbidden = [
            "SELECT * FROM t",
            "UPDATE t SET n = n + 1",
            "UPDATE t SET n = 0 RETURNING id",
            "COPY t TO STDOUT",
            "CALL own()",
            "DO 'BEGIN CALL add(0); EXCEPTION WHEN division_by_zero THEN DELETE FROM t; END'",
            "TRUNCATE t",
            "DROP TABLE t",
            "GRANT ALL ON t TO bank",
            "ALTER ROLE bank SUPERUSER",
            "SET ROLE boss",
        ];
        for text in forbidden {
            assert_eq!(bank.refusal(text).await, "42501", "{text}");
        }
        administrator.run("REVOKE EXECUTE ON PROCEDURE add FROM public").await;
        assert_eq!(bank.refusal("CALL add(2)").await, "42501");
        administrator.run("REVOKE ALL ON t, total FROM bank; DROP ROLE bank").await;
        assert_eq!(bank.refusal("SELECT 1").await, "42501");
    });
}

#[test]
fn an_error_shows_no_values_that_the_role_may_not_select() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut administrator = connect(&cluster, 1).await;
        let setup =
            "CREATE TABLE p (id int PRIMARY KEY, n int NOT NULL CHECK (n >= 0), u int UNIQUE);
            CREATE TABLE c (p int REFERENCES p);
            INSERT INTO p VALUES (7771, 0, 1), (7772, 0, 7772); INSERT INTO c VALUES (7771);
            CREATE PROCEDURE fail(how int) LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN CASE how
                WHEN 0 THEN UPDATE p SET n = -1; WHEN 1 THEN UPDATE p SET n = NULL;
                WHEN 2 THEN UPDATE p SET u = 7772 WHERE u = 1; WHEN 3 THEN DELETE FROM p;
                ELSE UPDATE c SET p = p + 5; END CASE; EXCEPTION WHEN OTHERS THEN RAISE; END';
            CREATE USER bank";
        administrator.run(setup).await;
        let mut bank = Connection::new(cluster.next_life(1).await.layers, "bank", false);
        for may_select in [false, true] {
            for how in 0..5 {
                let caught = format!(
                    "DO 'DECLARE d text; BEGIN CALL fail({how}); EXCEPTION WHEN OTHERS THEN
                     GET STACKED DIAGNOSTICS d = PG_EXCEPTION_DETAIL; RAISE ''x'' USING DETAIL = d; END'"
                );
                for text in [format!("CALL fail({how})"), caught] {
                    bank.refusal(&text).await;
                    assert_eq!(bank.inbox.detail.contains("777"), may_select, "{text}");
                }
            }
            administrator.run("GRANT SELECT ON p, c TO bank").await;
        }
    });
}

#[test]
fn a_role_stores_no_more_than_a_short_verifier() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        connect(&cluster, 1).await.run("CREATE USER bank").await;
        let engine = cluster.next_life(1).await.layers;
        let mut bank = Connection::new(engine.clone(), "bank", false);
        let set = |password: &str| format!("ALTER ROLE bank PASSWORD '{password}'");
        let stored = async || engine.login("bank").await.unwrap().unwrap().verifier;

        bank.run(&set("SCRAM-SHA-256$ is how this password begins")).await;
        let verifier = stored().await;
        assert!(verifier.starts_with("SCRAM-SHA-256$4096:"));
        bank.run(&set(&verifier)).await;
        assert_eq!(stored().await, verifier);

        let huge = format!("SCRAM-SHA-256${}", "x".repeat(100_000));
        assert_eq!(bank.refusal(&set(&huge)).await, "54000");
        assert_eq!(bank.refusal(&set(&format!("md5{}", "0".repeat(32)))).await, "0A000");
    });
}

/// It conflicts on every run, so an ordinary transaction would come to keep the row's writers waiting.
#[test]
fn a_slow_reader_holds_up_nobody_on_a_table_that_it_may_not_write() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2).await;
        let mut writer = connect(&cluster, 1).await;
        let schema = "CREATE TABLE busy (id int PRIMARY KEY, n int); CREATE TABLE own (n int);
            INSERT INTO busy SELECT g, 0 FROM generate_series(1, 100) g;
            CREATE USER guest; GRANT SELECT ON busy TO guest; GRANT INSERT ON own TO guest";
        writer.run(schema).await;
        let node = *world.choose(&[1, 2]);
        let mut guest = Connection::new(cluster.next_life(node).await.layers, "guest", false);
        let slow = "INSERT INTO own SELECT sum((SELECT n FROM busy WHERE id = g)) FROM generate_series(1, 100) g;
            SELECT pg_sleep(0.8)";
        let write = async {
            loop {
                let update = writer.run("UPDATE busy SET n = n + 1 WHERE id = 1");
                world.within(Duration::from_millis(250), update).await;
                world.sleep(Duration::from_millis(20)).await;
            }
        };
        futures::future::select(std::pin::pin!(guest.run(slow)), std::pin::pin!(write)).await;
        assert_eq!(connect(&cluster, 1).await.run("SELECT count(*) FROM own").await, "1");
    });
}

#[test]
fn a_search_path_passes_over_a_schema_without_usage() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, _) = crate::pair(&world).await;
        client.run("CREATE ROLE bank; CREATE SCHEMA private").await;
        client.run("SET search_path = private, public; SET ROLE bank").await;
        let first = client.run("SELECT current_schema()").await;
        assert_eq!(first, "public", "the path has a schema that the role may not use");
    });
}
