//! Interactive transactions that move to the hub, and what can happen to them there.

use std::time::Duration;

use conclave_session::{Engine, Request, TransactionStatus};
use conclave_simulator::{World, simulate};
use conclave_transaction::testing::Cluster;
use futures::future::{join, join_all};

use crate::connection::{Connection, extended};
use crate::{connect, start_with};

const ADD: &str = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n";
pub const MOVED: &str = "sql: an interactive transaction moved to the hub";

/// Keeps the table's one leaf busy from the first two instances, without changing an answer.
/// The third is the hub, unless it hands the role on.
pub async fn hot_table(world: &World) -> (Cluster<Engine>, Connection, Connection) {
    heat(world, start_with(world, 3, conclave_transaction::Settings::small()).await).await
}

pub async fn heat(
    world: &World,
    cluster: Cluster<Engine>,
) -> (Cluster<Engine>, Connection, Connection) {
    let (mut a, b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
    a.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0)); CREATE SEQUENCE s;
           INSERT INTO t VALUES (1, 0), (2, 0), (3, 0), (9, 0)",
    )
    .await;
    for node in 1..=2 {
        let (mut other, runtime) =
            (connect(&cluster, node).await, cluster.next_life(node).await.runtime);
        runtime.clone().spawn(async move {
            loop {
                _ = other.query("UPDATE t SET n = n + 1 WHERE id = 9").await;
                runtime.sleep(Duration::from_millis(20)).await;
            }
        });
    }
    world.sleep(Duration::from_secs(2)).await;
    (cluster, a, b)
}

#[test]
fn each_holder_of_a_row_sees_the_last_and_none_fails() {
    let coverage = simulate(0..6, |world| async move {
        let (cluster, mut a, _) = hot_table(&world).await;
        let clients = (0..30).map(async |client| {
            let mut connection = connect(&cluster, 1 + client % 3).await;
            connection.run("BEGIN").await;
            if client % 2 == 0 {
                connection.run("UPDATE t SET n = n + 1 WHERE id = 2 RETURNING n").await;
            }
            let shown: u32 = connection.run(ADD).await.parse().unwrap();
            // Long enough for the last to be told several times that it is still waiting.
            world.sleep(Duration::from_millis(200)).await;
            connection.run(&format!("INSERT INTO t VALUES (100 + {shown}, 0)")).await;
            connection.run(if client % 5 == 0 { "ROLLBACK" } else { "COMMIT" }).await;
        });
        join_all(clients).await;
        assert_eq!(a.run("SELECT n FROM t WHERE id < 3 ORDER BY id").await, "24 12");
        assert_eq!(a.run("SELECT count(*), max(id) FROM t WHERE id > 100").await, "24|124");
    });
    coverage.assert_reached(&[MOVED, "sql: a transaction is still queued on the hub"]);
}

/// Every way of locking two rows, in order. PostgreSQL would ask none of them to try again.
#[test]
fn clients_that_lock_in_order_in_any_mix_of_ways_never_fail() {
    let coverage = simulate(0..6, |world| async move {
        let (cluster, mut a, _) = hot_table(&world).await;
        a.run("CREATE TABLE log (id int PRIMARY KEY)").await;
        let [one, two] = [1, 2].map(|id| format!("UPDATE t SET n = n + 1 WHERE id = {id}"));
        let lock = "SELECT n FROM t WHERE id < 3 ORDER BY id FOR UPDATE";
        let upsert = "INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = t.n + 1";
        let (returning, whole) = (format!("{two} RETURNING n"), format!("{one}; {two}"));
        let (upsert, count) = (format!("{upsert} RETURNING n"), "SELECT count(*) FROM log");
        let append = "INSERT INTO log SELECT count(*) FROM log";
        let ways: [&[&str]; 6] = [
            &["BEGIN", lock, &one, &two, "COMMIT"],
            &["BEGIN", &one, &two, "COMMIT"],
            &["BEGIN", &one, &returning, "COMMIT"],
            &["BEGIN", &one, count, append, &two, "COMMIT"],
            &["BEGIN", &upsert, &two, "COMMIT"],
            &[&whole],
        ];
        let clients = (0..18).map(async |client| {
            let mut connection = connect(&cluster, 1 + client / 6).await;
            for statement in ways[usize::from(client) % 6].repeat(3) {
                connection.run(statement).await;
                world.sleep(world.random_duration(Duration::ZERO..Duration::from_millis(3))).await;
            }
        });
        join_all(clients).await;
        assert_eq!(a.run("SELECT n FROM t WHERE id < 3").await, "54 54");
    });
    coverage.assert_reached(&["sql: a commit queued for passes"]);
}

#[test]
fn a_holder_that_is_getting_on_is_not_overtaken() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = hot_table(&world).await;
        a.run(&format!("BEGIN; {ADD}")).await;
        let holder = async {
            for _ in 0..15 {
                world.sleep(Duration::from_millis(100)).await;
                a.run("SELECT n FROM t WHERE id = 2").await;
            }
            a.run("COMMIT").await;
        };
        assert_eq!(join(b.run(ADD), holder).await.0, "2");
    });
}

/// The write is still on its way when its origin dies, and the lock goes to another.
#[test]
fn nothing_sent_under_an_advisory_lock_commits_once_another_has_it() {
    simulate(0..4, |world| async move {
        let (cluster, mut a, mut b) = hot_table(&world).await;
        let mut blocker = connect(&cluster, 3).await;
        let (update, read) =
            ("UPDATE t SET n = n + 1 WHERE id = 1", "SELECT n FROM t WHERE id = 1");
        let (first, last) = match world.seed() % 2 {
            0 => ("SELECT pg_advisory_lock(1)".to_owned(), update),
            _ => (
                format!("SET defer_updates = on; SELECT pg_advisory_lock(1); BEGIN; {update}"),
                "COMMIT",
            ),
        };
        for statement in first.split("; ") {
            a.run(statement).await;
        }
        blocker.run(&format!("BEGIN; {read} FOR UPDATE")).await;
        let kill = async {
            world.sleep(Duration::from_millis(20)).await;
            cluster.node(1).kill();
            b.run("SELECT pg_advisory_lock(1)").await;
        };
        let keep_busy = async {
            loop {
                blocker.run(read).await;
                world.sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::select! {
            biased;
            () = kill => {}
            _ = join(a.query(last), keep_busy) => {}
        }
        let seen = b.run(read).await;
        blocker.run("ROLLBACK").await;
        world.sleep(Duration::from_secs(1)).await;
        assert_eq!(b.run(read).await, seen);
    });
}

#[test]
fn a_transaction_outlives_its_hub_at_any_step() {
    let coverage = simulate(0..16, |world| async move {
        let (cluster, mut a, mut b) = hot_table(&world).await;
        let steps =
            ["BEGIN", ADD, "UPDATE t SET n = nextval('s') WHERE id = 2 RETURNING n", ADD, "COMMIT"];
        let (fatal, delay) =
            (*world.choose(&[1, 2, 3, 4, 4]), *world.choose(&[0, 300, 1000, 3000]));
        let mut shown = Vec::new();
        for (position, step) in steps.into_iter().enumerate() {
            let fault = async {
                if position == fatal {
                    world.sleep(Duration::from_micros(delay)).await;
                    cluster.node(3).kill();
                }
            };
            shown.push(join(a.run(step), fault).await.0);
        }
        assert_eq!((&*shown[1], &*shown[3]), ("1", "2"));
        assert_eq!(
            b.run("SELECT n FROM t WHERE id < 3 ORDER BY id").await,
            format!("2 {}", shown[2])
        );
        assert_eq!(a.run("SELECT currval('s')").await, shown[2]);
    });
    coverage.assert_reached(&[MOVED, "forward: the dead hub's log showed no effect"]);
}

#[test]
fn a_transaction_that_comes_back_keeps_its_row() {
    let coverage = simulate(0..6, |world| async move {
        let (cluster, mut a, mut b) = hot_table(&world).await;
        a.run("BEGIN").await;
        assert_eq!(a.run(ADD).await, "1");
        let holder = async {
            world.sleep(Duration::from_millis(300)).await;
            connect(&cluster, 3).await.run("CREATE TABLE unrelated (x int)").await;
            assert_eq!(a.run(ADD).await, "2");
            a.run("SAVEPOINT p").await;
            assert_eq!(a.refusal("UPDATE t SET n = -1 WHERE id = 1").await, "23514");
            a.run("ROLLBACK TO p").await;
            world.sleep(Duration::from_millis(300)).await;
            a.run("COMMIT").await;
        };
        let waiter = async {
            b.run("BEGIN").await;
            assert_eq!(b.run(ADD).await, "3");
            b.run("COMMIT").await;
        };
        world.within(Duration::from_secs(3), join(holder, waiter)).await;
    });
    coverage.assert_reached(&["sql: a transaction came back from the hub"]);
}

#[test]
fn a_row_is_let_go_however_its_holder_or_a_waiter_ends() {
    let coverage = simulate(0..6, |world| async move {
        let (cluster, mut a, mut b) = hot_table(&world).await;
        let soon = Duration::from_millis(1500);
        a.run(&format!("BEGIN; {ADD}")).await;
        for (setting, state) in [("lock_timeout", "55P03"), ("statement_timeout", "57014")] {
            b.run(&format!("SET {setting} = 100")).await;
            assert_eq!(world.within(soon, b.refusal(&format!("BEGIN; {ADD}"))).await, state);
            b.run("ROLLBACK; RESET ALL").await;
        }
        let (canceller, wait) = (b.session.canceller().clone(), format!("BEGIN; {ADD}"));
        let cancel = async {
            world.sleep(Duration::from_millis(100)).await;
            canceller.cancel();
        };
        assert_eq!(world.within(soon, join(b.refusal(&wait), cancel)).await.0, "57014");
        b.run("ROLLBACK").await;

        assert_eq!(a.refusal("UPDATE t SET n = -1 WHERE id = 2").await, "23514");
        assert_eq!(a.inbox.status, Some(TransactionStatus::Failed));
        assert_eq!(world.within(soon, b.run(&wait)).await, "1");
        drop(b);
        a.run("ROLLBACK").await;
        assert_eq!(world.within(soon, a.run(&wait)).await, "1");
        cluster.node(1).kill();
        let mut last = connect(&cluster, 2).await;
        assert_eq!(world.within(4 * soon, last.run(&wait)).await, "1");
    });
    coverage.assert_reached(&[MOVED]);
}

#[test]
fn a_reader_on_the_hub_commits_although_what_it_was_shown_has_changed() {
    let coverage = simulate(0..4, |world| async move {
        let (_cluster, mut a, mut b) = hot_table(&world).await;
        assert_eq!(a.run("BEGIN; SELECT n FROM t WHERE id = 1").await, "0");
        b.run(ADD).await;
        a.run("COMMIT").await;
    });
    coverage.assert_reached(&[MOVED]);
}

#[test]
fn a_pipeline_that_is_flushed_commits_at_its_sync() {
    let coverage = simulate(0..4, |world| async move {
        let (_cluster, mut a, mut b) = hot_table(&world).await;
        assert_eq!(a.send(extended(ADD, &[], 0)).await.unwrap(), ["1"]);
        let [parse, bind, describe, execute] = extended(ADD, &[], 0);
        a.send([parse, bind, describe]).await.unwrap();
        assert_eq!(a.send([execute]).await.unwrap(), ["2"]);
        assert_eq!(b.run("SELECT n FROM t WHERE id = 1").await, "0");
        a.send([Request::Sync]).await.unwrap();
        assert_eq!(b.run("SELECT n FROM t WHERE id = 1").await, "2");
    });
    coverage.assert_reached(&[MOVED]);
}

#[test]
fn workers_skip_each_others_rows() {
    simulate(0..6, |world| async move {
        let (_cluster, mut a, mut b) = hot_table(&world).await;
        let next =
            "SELECT id FROM t WHERE id < 9 AND n = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
        assert_eq!(a.run(&format!("BEGIN; {next}")).await, "1");
        assert_eq!(b.refusal("SELECT n FROM t WHERE id = 1 FOR UPDATE NOWAIT").await, "55P03");
        assert_eq!(
            b.run(&format!("UPDATE t SET n = 1 WHERE id = ({next}) RETURNING id")).await,
            "2"
        );
        assert_eq!(b.run(&format!("BEGIN; {next}")).await, "3");
        a.run("UPDATE t SET n = 1 WHERE id = 1; COMMIT").await;
        assert_eq!(a.run(next).await, "");
        b.run("UPDATE t SET n = 1 WHERE id = 3; COMMIT").await;
        assert_eq!(a.run(&next.replace("BY id", "BY n")).await, "");
    });
}

#[test]
fn temporary_tables_and_settings_follow_a_transaction_to_the_hub() {
    simulate(0..4, |world| async move {
        let (cluster, mut a, mut b) = hot_table(&world).await;
        a.run(
            "SET intervalstyle = iso_8601; CREATE TEMP TABLE kept (n int);
             CREATE TEMP TABLE emptied (n int) ON COMMIT DELETE ROWS",
        )
        .await;
        b.run("CREATE TEMP TABLE kept AS SELECT 7 AS n").await;
        let work = [ADD, "INSERT INTO kept VALUES (1)", "INSERT INTO emptied VALUES (1)"];
        for steps in [&work[..2], &work[..]] {
            a.run(&steps.join(";")).await;
            for step in [&["BEGIN"], steps, &["COMMIT"]].concat() {
                a.run(step).await;
            }
        }
        let counts = "SELECT n, (SELECT sum(n) FROM kept), (SELECT count(*) FROM emptied), n * interval '1 day' FROM t WHERE id = 1";
        assert_eq!(a.run(counts).await, "4|4|0|P4D");
        drop(a);
        world.sleep(Duration::from_secs(2)).await;
        assert_eq!(b.run("SELECT n, (SELECT count(*) FROM pg_class WHERE relpersistence = 't') FROM kept").await, "7|1");
        crate::assert_sound(&cluster, 2).await;
    })
    .assert_reached(&[MOVED]);
}

#[test]
fn a_hub_names_the_sources_of_its_columns() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, _) = hot_table(&world).await;
        for sql in [ADD, "BEGIN", ADD, ADD] {
            a.inbox.sources.clear();
            a.run(sql).await;
            assert_eq!(a.inbox.sources, if sql == ADD { &[2][..] } else { &[] });
        }
    })
    .assert_reached(&[MOVED]);
}
