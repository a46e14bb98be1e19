//! A bank's role can settle payments, and do nothing else.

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
