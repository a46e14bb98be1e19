//! The less usual ways to a commit, and publishing a table under open transactions.

use conclave_follower::{Follower, query};
use conclave_instance::testing::SimulatedCluster;
use conclave_simulator::{World, simulate};
use futures::future::join_all;

use super::changes::{compare, start};
use super::follower;
use crate::archive_rules::{self, run};
use crate::drains::{ask, code, connect, increment};

/// Those of the changes since the last call.
pub async fn tags(cluster: &SimulatedCluster, follower: &mut Follower) -> String {
    compare(cluster, follower).await;
    std::mem::take(&mut follower.replica.as_mut().unwrap().tags)
}

const SCHEMA: &str = "CREATE TYPE mood AS ENUM ('a', 'b');
    CREATE TABLE p (id int PRIMARY KEY, n int CHECK (n < 1000), m mood DEFAULT 'a'); CREATE INDEX ON p (n);
    CREATE TABLE c (p int REFERENCES p ON DELETE SET NULL, note text); CREATE INDEX ON c (p);
    CREATE TABLE outbox (id int PRIMARY KEY); CREATE TABLE log (n int);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (NEW.n); RETURN NEW; END $$;
    CREATE CONSTRAINT TRIGGER late AFTER UPDATE ON p INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
    CREATE PROCEDURE pay(amount int) LANGUAGE plpgsql AS $$ BEGIN
        UPDATE p SET n = n + 1 WHERE id = 1;
        BEGIN INSERT INTO log VALUES (amount); UPDATE p SET n = n + amount WHERE id = 2;
        EXCEPTION WHEN check_violation THEN NULL; END;
    END $$;
    CREATE PROCEDURE steps() LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO p VALUES (7); COMMIT; DELETE FROM p WHERE id = 1; ROLLBACK; DELETE FROM p WHERE id = 7;
    END $$";

#[test]
fn every_way_to_a_commit_logs_just_its_changes() {
    simulate(0..3, async |world: World| {
        let (cluster, mut follower) = start(&world, 2).await;
        for (sql, expected) in [
            (SCHEMA, ""),
            (
                "INSERT INTO p VALUES (1, 0), (2, 0), (3, 500); INSERT INTO c VALUES (3, 'x'), (2, 'y')",
                "IIIII",
            ),
            ("INSERT INTO outbox VALUES (1); DELETE FROM outbox WHERE id = 1", "ID"),
            ("UPDATE counts SET n = n WHERE id = 1", "U"),
            ("CALL pay(1)", "UIUII"),
            ("CALL pay(5000)", "UI"),
            ("CALL steps()", "ID"),
            ("ALTER TABLE p REPLICA IDENTITY FULL; DELETE FROM p WHERE n = 500", "DU"),
            ("WITH d AS (DELETE FROM c WHERE p = 2 RETURNING p) INSERT INTO log TABLE d", "DI"),
            (
                "BEGIN; SAVEPOINT s; TRUNCATE log; DROP TABLE c; ROLLBACK TO s; INSERT INTO c VALUES (1); COMMIT",
                "I",
            ),
            ("ALTER TYPE mood ADD VALUE 'between' BEFORE 'b'", ""),
            ("INSERT INTO p VALUES (4, 0, 'between'), (5, 0, 'b')", "II"),
            (
                "INSERT INTO outbox VALUES (2), (3); ALTER TABLE outbox DROP CONSTRAINT outbox_pkey; UPDATE outbox SET id = 4 WHERE id = 3",
                "IIU",
            ),
            (
                "ALTER TABLE outbox ALTER id TYPE text, ADD PRIMARY KEY (id); DELETE FROM outbox",
                "DD",
            ),
            ("BEGIN; SELECT 1 FROM p FOR UPDATE; LOCK c; COMMIT; REINDEX TABLE p", ""),
        ] {
            run(&cluster, 1 + u16::from(world.chance(0.5)), sql).await;
            assert_eq!(tags(&cluster, &mut follower).await, expected, "{sql}");
        }
        // These are lowered, chained, and run again after conflicts.
        let pay = async |instance| {
            let mut connection = connect(&cluster, instance).await.unwrap();
            for amount in [1, 5000].repeat(15) {
                assert_eq!(ask(&mut connection, &format!("CALL pay({amount})")).await.error, None);
            }
        };
        join_all([1, 2, 1, 2].map(&pay)).await;
        assert_eq!(tags(&cluster, &mut follower).await.len(), 4 * 15 * "UIUIIUI".len());
    });
}

#[test]
fn a_large_update_never_gives_a_row_a_key_that_another_has_yet_to_leave() {
    simulate(0..2, async |world: World| {
        let cluster =
            archive_rules::start(&world, 2, |it| it.sql.operator_memory_bytes = 512 << 10).await;
        let create = "CREATE TABLE big (id int PRIMARY KEY, note text);
            INSERT INTO big SELECT n, repeat('x', 300) FROM generate_series(1, 2000) n";
        run(&cluster, 1, create).await;
        let shift = "UPDATE big SET id = id + 1";
        run(&cluster, 2, shift).await;
        run(&cluster, 1, "CREATE PUBLICATION f FOR TABLE big").await;
        let mut follower = follower(&cluster);
        follower.begin(1, 2).await.unwrap();
        let shifted = ask(&mut connect(&cluster, 2).await.unwrap(), shift).await;
        run(&cluster, 2, "UPDATE big SET id = id - 1 WHERE id < 12").await;
        assert_eq!(tags(&cluster, &mut follower).await, "U".repeat(10));
        assert_eq!(code(&shifted), Some("53200"));
    })
    .assert_reached(&["sql: rewrote a table for an update or a delete"]);
}

#[test]
fn a_table_that_is_published_under_an_open_transaction_has_all_its_changes() {
    const WRITES: [&str; 4] = [
        "INSERT INTO c VALUES (2, 1)",
        "DELETE FROM p WHERE id = 1",
        "CALL touch()",
        "INSERT INTO c SELECT n, 1, repeat('x', 300) FROM generate_series(2, 1500) n",
    ];
    simulate(0..8, async |world: World| {
        let cluster = archive_rules::start(&world, 2, |_| {}).await;
        let schema = "CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1);
            CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p ON DELETE CASCADE, note text); INSERT INTO c VALUES (1, 1, '');
            CREATE PROCEDURE touch() LANGUAGE plpgsql AS $$ BEGIN UPDATE c SET note = note || '.' WHERE id = 1; END $$;
            CREATE PUBLICATION f FOR TABLE counts";
        run(&cluster, 1, schema).await;
        let (mut follower, mut writer) = (follower(&cluster), connect(&cluster, 2).await.unwrap());
        for _ in 0..20 {
            ask(&mut writer, "CALL touch()").await;
        }
        let write = format!("BEGIN; {}; {}", increment(1), WRITES[world.seed() as usize % 4]);
        assert_eq!(ask(&mut writer, &write).await.error, None);
        let publish = async {
            run(&cluster, 1, "ALTER PUBLICATION f ADD TABLE c").await;
            while let Err(error) = follower.begin(1, 1).await {
                assert!(error.is("40001"), "{error}");
            }
        };
        let commit = async {
            world.sleep(2 * crate::run::SECOND).await;
            assert_eq!(ask(&mut writer, "COMMIT").await.error, None);
        };
        tokio::join!(biased; publish, commit);
        assert_eq!(ask(&mut writer, "CALL touch()").await.error, None);
        compare(&cluster, &mut follower).await;
    });
}

#[test]
fn an_imported_snapshot_lasts_for_just_its_transaction() {
    simulate(0..3, async |world: World| {
        let (cluster, follower) = start(&world, 2).await;
        let mut maker = follower.connect(1).await.unwrap();
        let slot = query(&mut maker, "CREATE_REPLICATION_SLOT s LOGICAL pgoutput").await.unwrap();
        let name = slot[0]["snapshot_name"].clone().unwrap();
        let import =
            format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{name}'");
        run(&cluster, 2, &increment(1)).await;
        let (mut reader, read) =
            (connect(&cluster, 2).await.unwrap(), "SELECT n FROM counts WHERE id = 1");
        for (before, expected) in [
            (&*import, 0),
            ("SAVEPOINT s; ROLLBACK TO s", 0),
            ("LOCK counts IN ACCESS SHARE MODE", 0),
            ("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ", 1),
            ("COMMIT", 1),
            (&format!("{import}; LOCK counts IN ACCESS SHARE MODE"), 0),
            ("ROLLBACK", 1),
            (&format!("{import}; COMMIT"), 1),
        ] {
            let reply = ask(&mut reader, &format!("{before}; {read}")).await;
            assert_eq!(reply.results.concat().concat(), [expected], "{before}: {:?}", reply.error);
        }
        let whole = ask(&mut reader, &format!("{import}; {read}; COMMIT")).await;
        assert_eq!(whole.results.concat().concat(), [0]);
        let write = format!("{import}; {} RETURNING n; COMMIT", increment(1));
        assert_eq!(code(&ask(&mut reader, &write).await), Some("40001"));
    });
}

/// So Debezium begins a copy if its slot exists already.
#[test]
fn a_copy_that_begins_at_the_present_position_is_not_ended_by_payments() {
    simulate(0..4, async |world: World| {
        let cluster = archive_rules::start(&world, 2, |_| {}).await;
        run(&cluster, 1, "CREATE PUBLICATION f FOR ALL TABLES").await;
        let mut copier = connect(&cluster, 1).await.unwrap();
        for sql in ["BEGIN; SELECT count(*) FROM pg_class", "SELECT FROM pg_current_wal_lsn()"] {
            run(&cluster, 2, &increment(1)).await;
            assert_eq!(ask(&mut copier, sql).await.error, None);
        }
        assert_eq!(ask(&mut copier, "SELECT txid_current()").await.error, None);
        for sql in ["SELECT max(n) FROM counts", "SELECT sum(n)::bigint FROM counts"] {
            let reply = ask(&mut copier, sql).await;
            assert_eq!((code(&reply), reply.results.concat().concat()), (None, vec![2]));
            run(&cluster, 2, &increment(1)).await;
        }
        assert_eq!(ask(&mut copier, "COMMIT").await.error, None);
    });
}

#[test]
fn a_payment_that_asks_for_the_position_is_not_taken_for_a_copy() {
    simulate(0..2, async |world: World| {
        let (cluster, _) = start(&world, 2).await;
        let (asks, reads) = (
            "SELECT FROM pg_current_wal_lsn(), txid_current()",
            "SELECT n FROM counts WHERE id = 1",
        );
        let (mut client, pays) = (connect(&cluster, 1).await.unwrap(), increment(1));
        for [first, rest @ ..] in
            [[asks, reads, &pays, "COMMIT"], [reads, asks, "SELECT 1", "COMMIT"]]
        {
            assert_eq!(ask(&mut client, &format!("BEGIN; {first}")).await.error, None);
            run(&cluster, 2, &increment(1)).await;
            for sql in rest {
                assert_eq!(ask(&mut client, sql).await.error, None, "{sql}");
            }
        }
    });
}
