//! Every way to lose a transaction, in every state of a session: what is stored is what a driver has said.

use std::time::Duration;

use conclave_session::{Engine, Request, TransactionStatus};
use conclave_simulator::{World, simulate};
use futures::future::join;

use crate::connection::{Connection, Outcome, extended};
use crate::{Cluster, connect, pair};

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, n int); INSERT INTO accounts VALUES (1, 0), (2, 0);
    CREATE TABLE payments (id int PRIMARY KEY);
    CREATE PROCEDURE two() LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO payments VALUES (1); COMMIT; INSERT INTO payments VALUES (2);
    END $$";
const FIRST: &str = "SELECT n FROM accounts WHERE id = 1; INSERT INTO payments VALUES (1)";
const SECOND: &str = "INSERT INTO payments VALUES (2) RETURNING id";

/// It strikes while the second payment waits for a rival, unless it has struck before.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    Conflict,
    ConflictBefore,
    Cancel,
    StatementTimeout,
    LockTimeout,
    Deadlock,
    Eviction,
    EvictionBefore,
}

const LOSSES: [Loss; 8] = {
    use Loss::*;
    [
        Conflict,
        ConflictBefore,
        Cancel,
        StatementTimeout,
        LockTimeout,
        Deadlock,
        Eviction,
        EvictionBefore,
    ]
};

/// How the second payment is sent.
#[derive(Clone, Copy, Debug)]
enum Form {
    Query,
    Portal,
    BesideCursor,
    Copy,
    ExtendedCopy,
    /// With the rest of its transaction, as a simple query or under one `Sync`.
    WithCommit,
    Pipeline,
}

struct Scene<'a> {
    world: &'a World,
    cluster: &'a Cluster<Engine>,
    loss: Loss,
    rival: Connection,
}

impl<'a> Scene<'a> {
    async fn set(world: &'a World, cluster: &'a Cluster<Engine>, loss: Loss) -> (Self, Connection) {
        let (mut client, mut rival) = (connect(cluster, 2).await, connect(cluster, 1).await);
        rival.run("DELETE FROM payments").await;
        rival.run(&format!("BEGIN; {SECOND}")).await;
        match loss {
            Loss::StatementTimeout => client.run("SET statement_timeout = 700").await,
            Loss::LockTimeout => client.run("SET lock_timeout = 700").await,
            _ => String::new(),
        };
        (Self { world, cluster, loss, rival }, client)
    }

    async fn evict(&self) {
        self.cluster.node(2).pause();
        self.world.sleep(Duration::from_secs(5)).await;
        self.cluster.node(2).resume();
        self.world.sleep(Duration::from_secs(2)).await;
        self.cluster.whole().await;
    }

    async fn conflict(&self) {
        connect(self.cluster, 1).await.run("UPDATE accounts SET n = n + 1").await;
    }

    async fn strike_before(&self, client: &mut Connection) {
        match self.loss {
            Loss::ConflictBefore => self.conflict().await,
            Loss::EvictionBefore => self.evict().await,
            _ => {}
        }
        self.follow(client).await;
    }

    async fn follow(&self, client: &mut Connection) {
        client.engine = connect(self.cluster, 2).await.engine;
    }

    async fn strike(
        &mut self,
        client: &mut Connection,
        request: impl AsyncFnOnce(&mut Connection) -> Outcome,
    ) -> Outcome {
        let canceller = client.session.canceller().clone();
        let fault = async {
            self.world.sleep(Duration::from_millis(500)).await;
            match self.loss {
                Loss::Conflict => self.conflict().await,
                Loss::Cancel => canceller.cancel(),
                Loss::Deadlock => _ = self.rival.query("INSERT INTO payments VALUES (1)").await,
                Loss::Eviction => self.evict().await,
                _ => {}
            }
            self.world.sleep(Duration::from_secs(2)).await;
            self.rival.run("ROLLBACK").await;
        };
        let (outcome, ()) = join(request(client), fault).await;
        self.follow(client).await;
        outcome
    }

    async fn stored(mut self) -> String {
        self.rival.run("SELECT id FROM payments ORDER BY id").await
    }
}

async fn under_one_sync(client: &mut Connection, texts: &[&str], row_limit: u32) -> Outcome {
    let requests = texts.iter().flat_map(|text| extended(text, &[], row_limit));
    let outcome = client.send(requests.chain([Request::Sync])).await;
    if client.inbox.status.is_none() {
        return outcome.and(client.send([Request::Sync]).await);
    }
    outcome
}

async fn pay_second(client: &mut Connection, form: Form) -> Outcome {
    let (copy, rest) = ("COPY payments FROM STDIN", [SECOND, "RELEASE s", "COMMIT"]);
    client.supply(["2".to_owned()].into_iter(), true);
    client.query("SAVEPOINT s").await?;
    match form {
        Form::Query => client.query(SECOND).await,
        Form::Portal => under_one_sync(client, &[SECOND], 1).await,
        Form::BesideCursor => {
            client.query(&format!("DECLARE c CURSOR FOR TABLE accounts; FETCH c; {SECOND}")).await
        }
        Form::Copy => client.query(copy).await,
        Form::ExtendedCopy => under_one_sync(client, &[copy], 0).await,
        Form::WithCommit => client.query(&rest.join(";")).await,
        Form::Pipeline => under_one_sync(client, &rest, 0).await,
    }
}

/// As a driver does, it heeds neither an error of `ROLLBACK TO` nor the tag of `COMMIT`, and uses one name for all savepoints.
#[test]
fn a_commit_that_succeeds_has_stored_every_payment_that_was_not_skipped() {
    use Form::*;
    for form in [Query, Portal, BesideCursor, Copy, ExtendedCopy, WithCommit, Pipeline] {
        simulate(0..1, move |world| async move {
            let (cluster, mut first, _) = pair(&world).await;
            first.run(SCHEMA).await;
            for loss in LOSSES {
                let (mut scene, mut client) = Scene::set(&world, &cluster, loss).await;
                client.run(&format!("BEGIN; SAVEPOINT s; {FIRST}")).await;
                scene.strike_before(&mut client).await;
                let second = scene.strike(&mut client, async |it| pay_second(it, form).await).await;
                if second.is_err() {
                    _ = client.query("ROLLBACK TO s").await;
                }
                let told = match (client.query("COMMIT").await, &second) {
                    (Ok(_), Ok(_)) => "1 2",
                    (Ok(_), Err(_)) => "1",
                    (Err(_), _) => "",
                };
                assert!(second.is_err() || loss == Loss::Deadlock, "{form:?} was spared {loss:?}");
                assert_eq!(scene.stored().await, told, "{form:?}, {loss:?}, {second:?}");
                assert_eq!(client.inbox.status, Some(TransactionStatus::Idle));
            }
        });
    }
}

#[test]
fn an_eviction_after_an_error_is_not_hidden_by_going_back_to_a_savepoint() {
    simulate(0..1, async |world| {
        let (cluster, mut first, _) = pair(&world).await;
        first.run(SCHEMA).await;
        let (scene, mut client) = Scene::set(&world, &cluster, Loss::EvictionBefore).await;
        client.refusal(&format!("BEGIN; {FIRST}; SAVEPOINT s; SELECT 1 / 0")).await;
        scene.strike_before(&mut client).await;
        for text in ["ROLLBACK TO s", "COMMIT"] {
            assert_eq!(client.refusal(text).await, "57P03");
        }
    });
}

#[test]
fn a_routine_that_has_committed_is_never_said_to_have_had_no_effect() {
    simulate(0..1, async |world| {
        let (cluster, mut first, _) = pair(&world).await;
        first.run(SCHEMA).await;
        for loss in LOSSES {
            let (mut scene, mut client) = Scene::set(&world, &cluster, loss).await;
            scene.strike_before(&mut client).await;
            let call = async |it: &mut Connection| under_one_sync(it, &["CALL two()"], 1).await;
            let outcome = scene.strike(&mut client, call).await;
            let expected = match loss {
                Loss::Cancel | Loss::StatementTimeout => Some("57014"),
                Loss::LockTimeout => Some("55P03"),
                Loss::Eviction => Some("08007"),
                _ => None,
            };
            assert_eq!(outcome.err().as_deref(), expected, "{loss:?}");
            assert_eq!(scene.stored().await, expected.map_or("1 2", |_| "1"), "{loss:?}");
        }
    });
}

#[test]
fn a_whole_block_that_is_interrupted_stays_failed() {
    simulate(0..2, async |world| {
        let (cluster, mut first, _) = pair(&world).await;
        first.run(SCHEMA).await;
        let block = |id| format!("BEGIN; INSERT INTO payments VALUES ({id}); COMMIT");
        for loss in [Loss::Cancel, Loss::StatementTimeout, Loss::LockTimeout] {
            for way in ["query", "pipeline", "chain"] {
                let (mut scene, mut client) = Scene::set(&world, &cluster, loss).await;
                for id in 3..9 {
                    client.call(&block(id)).await.unwrap();
                }
                let send = async |it: &mut Connection| match way {
                    "query" => it.query(&block(2)).await,
                    "chain" => it.call(&block(2)).await,
                    _ => under_one_sync(it, &["BEGIN", SECOND, "COMMIT"], 0).await,
                };
                scene.strike(&mut client, send).await.unwrap_err();
                assert_eq!(client.refusal(FIRST).await, "25P02", "{loss:?}, {way}");
                assert_eq!(scene.stored().await, "3 4 5 6 7 8");
            }
        }
    });
}

#[test]
fn a_commit_that_fails_beside_a_savepoint_has_ended_without_effect() {
    simulate(0..1, async |world| {
        let (cluster, mut first, _) = pair(&world).await;
        first.run(SCHEMA).await;
        let deferred = "CREATE FUNCTION second() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO payments VALUES (2); RETURN NULL;
            END $$;
            CREATE CONSTRAINT TRIGGER second AFTER INSERT ON payments INITIALLY DEFERRED
                FOR EACH ROW WHEN (new.id = 1) EXECUTE FUNCTION second()";
        first.run(deferred).await;
        for (loss, is_simple) in LOSSES.into_iter().flat_map(|it| [(it, true), (it, false)]) {
            let (mut scene, mut client) = Scene::set(&world, &cluster, loss).await;
            client.run(&format!("BEGIN; SAVEPOINT s; {FIRST}")).await;
            scene.strike_before(&mut client).await;
            let commit = async |it: &mut Connection| match is_simple {
                true => it.query("COMMIT").await,
                false => under_one_sync(it, &["COMMIT"], 0).await,
            };
            let told = scene.strike(&mut client, commit).await.map_or("", |_| "1 2");
            assert_eq!(scene.stored().await, told, "{loss:?}");
            assert_eq!(client.inbox.status, Some(TransactionStatus::Idle));
        }
    });
}

/// A replay has to wait for a table that it writes, since it cannot know that the routine will undo that again.
const UNDONE_WRITE: &str = "DO $$ BEGIN
    UPDATE accounts SET n = 1 WHERE id = 2; RAISE 'undone'; EXCEPTION WHEN raise_exception THEN
END $$";

#[test]
fn an_interrupted_replay_waits_no_longer_and_leaves_no_false_savepoint() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        client.run(SCHEMA).await;
        client.run("SET lock_timeout = 500").await;
        let cases = [(&["COMMIT"][..], 700), (&["SAVEPOINT s", SECOND], 700), (&[SECOND], 5000)];
        for (texts, hold_millis) in cases {
            client.run(&format!("BEGIN; {UNDONE_WRITE}; SAVEPOINT s")).await;
            client.run("INSERT INTO payments VALUES (1)").await;
            other.run("BEGIN; LOCK accounts IN EXCLUSIVE MODE").await;
            let release = async {
                world.sleep(Duration::from_millis(hold_millis)).await;
                other.run("COMMIT").await
            };
            let request =
                world.within(Duration::from_secs(3), under_one_sync(&mut client, texts, 0));
            assert_eq!(join(request, release).await.0, Err("55P03".into()), "{texts:?}");
            client.refusal("ROLLBACK TO s").await;
            assert_eq!(client.query("COMMIT").await.is_ok(), texts == ["COMMIT"]);
            assert_eq!(other.run("TABLE payments").await, "");
        }
    });
}

fn pay_beside_a_lock_after(undone: &'static str, mode: &'static str) {
    simulate(0..1, move |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        client.run(SCHEMA).await;
        client.run(&format!("BEGIN; SET lock_timeout = 500; {undone}")).await;
        other.run(&format!("BEGIN; LOCK accounts IN {mode} MODE")).await;
        assert!(client.query(SECOND).await.is_ok(), "it waits for a table that it has let go of");
        assert!(client.query("LOCK payments").await.is_ok(), "it does so as large work");
        assert_eq!(client.refusal("UPDATE accounts SET n = 1 WHERE id = 2").await, "55P03");
    });
}

#[test]
fn a_write_that_was_rolled_back_waits_for_no_later_lock() {
    for undone in [
        "SAVEPOINT s; UPDATE accounts SET n = 1 WHERE id = 2; ROLLBACK TO s",
        "SAVEPOINT s; UPDATE accounts SET n = 1 WHERE id = 2; CREATE TABLE new (); ROLLBACK TO s",
        "LOCK payments; SAVEPOINT s; UPDATE accounts SET n = 1 WHERE id = 2; ROLLBACK TO s",
        "CREATE TABLE new (); SAVEPOINT s; INSERT INTO accounts VALUES (3, 0); ROLLBACK TO s",
    ] {
        pay_beside_a_lock_after(undone, "ACCESS EXCLUSIVE");
    }
}

#[test]
fn an_undone_change_of_a_tables_schema_waits_for_no_later_lock() {
    let undone = "SAVEPOINT w; UPDATE accounts SET n = 1 WHERE id = 2;
        ALTER TABLE accounts ADD undone int; ROLLBACK TO w; RELEASE w";
    pay_beside_a_lock_after(undone, "ACCESS EXCLUSIVE");
}

#[test]
#[should_panic(expected = "it waits for a table that it has let go of")]
fn known_issue_a_write_that_a_routine_has_undone_waits_for_no_later_lock() {
    pay_beside_a_lock_after(UNDONE_WRITE, "EXCLUSIVE");
}

#[test]
fn a_call_that_waits_for_a_paused_instance_heeds_its_timeout() {
    simulate(0..1, async |world| {
        let (cluster, mut client, mut other) = pair(&world).await;
        client.run(&format!("{SCHEMA}; SET statement_timeout = 200")).await;
        let credit = "UPDATE accounts SET n = n + 1 WHERE id = 1";
        for _ in 0..5 {
            client.call(credit).await.unwrap();
        }
        other.run(credit).await;
        cluster.node(2).pause();
        let answer = world.runtime().timeout(Duration::from_millis(500), client.call(credit)).await;
        assert!(answer.is_ok(), "it has outlasted its timeout");
    });
}

#[test]
fn a_request_that_fails_outside_a_block_is_answered_and_leaves_nothing() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, _) = pair(&world).await;
        client.run(&format!("{SCHEMA}; SET statement_timeout = 500")).await;
        let discards = under_one_sync(&mut client, &[SECOND, "DISCARD ALL", SECOND], 0).await;
        assert_eq!(discards.unwrap_err(), "25001");
        under_one_sync(&mut client, &["", "DISCARD ALL"], 0).await.unwrap();
        client.run("; DISCARD ALL").await;
        client.run("SET statement_timeout = 500").await;
        let close = Request::Close(conclave_session::Target::Statement("s".into()));
        let query = Request::Query("SELECT pg_sleep(2); BEGIN; SELECT 1; COMMIT".into());
        assert_eq!(client.send([close, query]).await.unwrap_err(), "57014");
        assert_eq!(client.inbox.status, Some(TransactionStatus::Idle));
        assert_eq!(client.run("TABLE payments").await, "");
    });
}

const ENTRIES: &str = "CREATE TABLE entries (id int REFERENCES accounts INITIALLY DEFERRED)";

#[test]
fn a_commit_that_times_out_ends_its_block_whatever_shares_its_request() {
    const ENTER: &str = "INSERT INTO entries VALUES (1)";
    simulate(0..2, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        client.run(&format!("{SCHEMA}; {ENTRIES}; SET lock_timeout = 500")).await;
        other.run("SET lock_blocking_budget = 0; BEGIN; SELECT FROM accounts FOR UPDATE").await;
        let cases: [(&str, &[&str]); 5] = [
            ("", &["BEGIN", ENTER, "COMMIT"]),
            ("BEGIN", &[ENTER, "COMMIT"]),
            ("BEGIN; INSERT INTO entries VALUES (1)", &["SELECT 1", "COMMIT"]),
            ("BEGIN; SAVEPOINT s", &[ENTER, "COMMIT"]),
            ("BEGIN; SAVEPOINT s", &["RELEASE s", ENTER, "COMMIT"]),
        ];
        for ((before, texts), is_simple) in
            cases.into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            client.run(before).await;
            let outcome = match is_simple {
                true => client.query(&texts.join(";")).await,
                false => under_one_sync(&mut client, texts, 0).await,
            };
            assert_eq!(outcome, Err("55P03".into()));
            assert!(client.session.is_idle(), "{before}; {texts:?} has outlived its commit");
            // Or a driver would go back to its savepoint, and then commit nothing.
            assert!(!before.contains("SAVEPOINT") || client.inbox.tags.len() == texts.len());
        }
        assert_eq!(other.run("COMMIT; TABLE entries").await, "");
    });
}

#[test]
fn a_block_that_times_out_on_a_deferred_key_at_a_hub_has_ended() {
    simulate(0..2, async |world| {
        world.configure(|settings| settings.buggify = false);
        let (cluster, _, mut other) = crate::remote_sessions::hot_table(&world).await;
        let hub = cluster.next_life(1).await.layers.database().hub_to_be().node.0;
        let mut client = connect(&cluster, hub % 2 + 1).await;
        client.run(&format!("{SCHEMA}; {ENTRIES}; SET lock_timeout = 500")).await;
        other.run("BEGIN; SELECT FROM accounts FOR UPDATE").await;
        let block =
            "BEGIN; UPDATE t SET n = 1 WHERE id = 1; INSERT INTO entries VALUES (1); COMMIT";
        assert_eq!(client.refusal(block).await, "55P03");
        assert!(client.session.is_idle(), "its block has outlived its commit");
        let earlier = block.replace("COMMIT", "UPDATE accounts SET n = 1 WHERE id = 2; COMMIT");
        assert_eq!(client.refusal(&earlier).await, "55P03");
        assert_eq!(client.inbox.status, Some(TransactionStatus::Failed));
    });
}

#[test]
fn an_instance_that_is_cut_off_prepares_and_describes_nothing() {
    let blocks = ["BEGIN; SELECT 1", "BEGIN; UPDATE t SET n = 1 WHERE id = 1"];
    simulate(0..4, move |world| async move {
        let (cluster, mut client, _) = crate::remote_sessions::hot_table(&world).await;
        client.run(blocks[world.seed() as usize % 2]).await;
        world.isolate(&cluster.node(1));
        let [parse, ..] = extended("TABLE t", &[], 0);
        let describe = Request::Describe(conclave_session::Target::Statement("".into()));
        assert_eq!(client.send([parse, describe, Request::Sync]).await, Err("57P03".into()));
    })
    .assert_reached(&[crate::remote_sessions::MOVED]);
}

#[test]
fn what_was_rolled_back_holds_up_no_lock_after_a_replay() {
    simulate(0..2, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        client.run(SCHEMA).await;
        for undone in [
            "LOCK accounts",
            "LOCK accounts; UPDATE accounts SET n = 0 WHERE id = 2",
            "SELECT FROM accounts",
            "DELETE FROM accounts WHERE id = 2",
            "ALTER TABLE accounts ADD undone int",
        ] {
            client.run(&format!("BEGIN; SAVEPOINT w; {undone}; ROLLBACK TO w")).await;
            // It has the transaction run again.
            client.run("LOCK payments").await;
            let outcome = other.query("BEGIN; SET LOCAL lock_timeout = 3000; LOCK accounts").await;
            assert_eq!(outcome.err(), None, "{undone}");
            other.run("UPDATE accounts SET n = n + 1 WHERE id = 1").await;
            let outcome = world.within(Duration::from_secs(3), client.query(SECOND)).await;
            assert_eq!(outcome.err(), None, "{undone}");
            other.run("COMMIT").await;
            client.run("SELECT FROM accounts WHERE id = 2; SAVEPOINT v; ROLLBACK TO v").await;
            client.run("CREATE TABLE new (); LOCK new; DROP TABLE new").await;
            assert_eq!(other.refusal("BEGIN; LOCK accounts NOWAIT").await, "55P03", "{undone}");
            other.run("ROLLBACK").await;
            client.run("COMMIT; DELETE FROM payments").await;
        }
    });
}

#[test]
fn no_kind_of_undone_change_of_schema_harms_a_table_that_is_locked_since() {
    simulate(0..2, async |world| {
        let cluster = crate::bulk_transactions::start(&world).await;
        let (mut client, mut other) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        let rows = [3, 5000][world.seed() as usize % 2];
        client.run(&format!("{SCHEMA}; SET lock_timeout = 2000")).await;
        client.run(&format!("INSERT INTO accounts SELECT generate_series(3, {rows}), 0")).await;
        let mut refused = Vec::new();
        for change in [
            "ALTER TABLE accounts ALTER n TYPE text",
            "ALTER TABLE accounts ADD serial serial",
            "ALTER TABLE accounts ADD CHECK (n >= 0)",
            "ALTER TABLE payments ADD FOREIGN KEY (id) REFERENCES accounts",
            "CREATE INDEX ON accounts (n)",
            "TRUNCATE accounts",
            "DROP TABLE accounts",
            "ALTER TABLE accounts ADD UNIQUE (id, n); ALTER TABLE accounts DROP n",
            "ALTER TABLE accounts RENAME TO old; DELETE FROM old WHERE id = 2",
            "TRUNCATE accounts; INSERT INTO accounts SELECT generate_series(1, 5000), 0",
        ] {
            client.run(&format!("BEGIN; SAVEPOINT s; {change}; ROLLBACK TO s")).await;
            other.run("BEGIN; LOCK accounts; UPDATE accounts SET n = n + 1 WHERE id = 1").await;
            refused.extend(client.query(SECOND).await.err().map(|it| (change, it)));
            other.run("COMMIT").await;
            client.run("COMMIT; DELETE FROM payments").await;
        }
        assert_eq!(other.run("SELECT count(*), sum(n) FROM accounts").await, format!("{rows}|10"));
        crate::assert_sound(&cluster, 2).await;
        assert_eq!(refused, []);
    });
}

/// After four runs it holds whatever it changes, and a replay cannot leave that change out.
#[test]
#[should_panic(expected = "55P03")]
fn known_issue_large_work_that_keeps_running_again_lets_go_of_a_table_that_it_has_undone() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        client
            .run(&format!("{SCHEMA}; CREATE TABLE a (); CREATE TABLE b (); CREATE TABLE c ()"))
            .await;
        client.run("BEGIN; LOCK a; LOCK b; LOCK c; LOCK payments").await;
        client.run("SAVEPOINT s; UPDATE accounts SET n = 1; ROLLBACK TO s").await;
        other.run("SET lock_timeout = 2000; UPDATE accounts SET n = 2").await;
    });
}

#[test]
fn a_commit_waits_for_no_writer_of_a_table_whose_change_was_undone() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        client.run(&format!("{SCHEMA}; SET lock_timeout = 1000")).await;
        client
            .run(&format!("BEGIN; SAVEPOINT s; TRUNCATE accounts; ROLLBACK TO s; {SECOND}"))
            .await;
        other.run("BEGIN; UPDATE accounts SET n = 1 WHERE id = 1").await;
        client.run("COMMIT").await;
    });
}
