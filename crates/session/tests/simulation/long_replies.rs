//! A hub sends no long reply.

use conclave_simulator::simulate;

use crate::remote_sessions::hot_table;

const DECLINED: &str = "sql: a hub declined a transaction";

#[test]
fn a_hub_leaves_long_answers_of_any_kind_to_the_origin() {
    simulate(0..2, |world| async move {
        // Nothing is sent to a hub while its table is forgotten, or its role is being handed on.
        world.force_buggify("placement: hand the role on for no reason", 0.0);
        world.force_buggify("placement: forget the hot trees for no reason", 0.0);
        let (_cluster, mut a, mut b) = hot_table(&world).await;
        let raise = "CREATE PROCEDURE complain() LANGUAGE plpgsql AS 'BEGIN
            UPDATE t SET n = 1 WHERE id = 1; RAISE EXCEPTION ''%'', repeat(''x'', 200000); END'";
        a.run(raise).await;
        let described = format!("SELECT true AS {} WHERE false;", "c".repeat(63)).repeat(100);
        let rowless = format!("{described} UPDATE t SET n = 1 WHERE id = 1");
        for text in ["CALL complain()", &rowless] {
            let outcome = (a.query(text).await, b.query(text).await);
            let before = world.probe_count(DECLINED);
            assert_eq!((a.query(text).await, b.query(text).await), outcome);
            assert!(world.probe_count(DECLINED) > before, "{text}");
        }
    });
}

#[test]
fn an_error_quotes_only_the_start_of_a_value() {
    simulate(0..1, |world| async move {
        let cluster = crate::start(&world, 1).await;
        let mut connection = crate::connect(&cluster, 1).await;
        connection.run("CREATE TABLE t (n int NOT NULL, note text)").await;
        connection.refusal("INSERT INTO t VALUES (NULL, repeat('é', 1000))").await;
        let cut = "é".repeat(32);
        assert_eq!(connection.inbox.detail, format!("Failing row contains (null, {cut}...)."));
    });
}

#[test]
fn answers_without_rows_leave_before_they_pile_up() {
    simulate(0..1, |world| async move {
        let cluster = crate::start(&world, 1).await;
        let mut connection = crate::connect(&cluster, 1).await;
        let shown = connection.query(&"SHOW TimeZone;".repeat(1000)).await.unwrap();
        assert!(shown.len() == 1000 && connection.inbox.flushes > 1);
    });
}
