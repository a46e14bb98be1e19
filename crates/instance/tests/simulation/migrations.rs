//! Migrations of a table whose rows lie in runs, beside a writer, while instances are killed and paused.

use std::collections::BTreeMap;

use conclave_instance::admin::Session;
use conclave_instance::testing::SimulatedCluster;
use conclave_instance::{Settings, Stack};
use conclave_runtime::Watched;
use conclave_simulator::{World, simulate};

use crate::connection::Row;
use crate::drains::{code, connect};
use crate::files::inside;
use crate::run::{MILLISECOND, PATIENCE, SECOND};

const ROWS: i64 = 1200;

/// Each leaves the same rows if it is run twice, so one whose outcome is unknown can be sent again.
const MIGRATIONS: &[&str] = &[
    "DROP INDEX by_n; CREATE INDEX by_n ON t (n)",
    "ALTER TABLE t ALTER n TYPE numeric; ALTER TABLE t ALTER n TYPE int",
    "ALTER TABLE t ALTER n TYPE bigint USING n + 0",
    "ALTER TABLE t DROP token, ADD token bigint NOT NULL DEFAULT nextval('tokens')",
    "ALTER TABLE t DROP CONSTRAINT t_pkey; ALTER TABLE t ADD CONSTRAINT t_pkey PRIMARY KEY (id)",
    "ALTER TABLE t DROP CONSTRAINT IF EXISTS once, ADD CONSTRAINT once UNIQUE (n, id)",
    "ALTER TABLE t DROP CONSTRAINT IF EXISTS own, ADD CONSTRAINT own CHECK (abs(n) = id)",
    "CREATE TABLE u (LIKE t INCLUDING DEFAULTS); LOCK t; INSERT INTO u TABLE t; DROP TABLE t;
     ALTER TABLE u RENAME TO t; ALTER TABLE t ADD CONSTRAINT t_pkey PRIMARY KEY (id);
     CREATE INDEX by_n ON t (n)",
];

/// Sends it until it succeeds, at first to this instance.
async fn insist(cluster: &SimulatedCluster, mut instance: u16, text: &str) -> Vec<Vec<Row>> {
    loop {
        if let Ok(mut connection) = connect(cluster, instance).await
            && let Ok(reply) = connection.query(&[text.to_owned().into()]).await
        {
            match code(&reply) {
                None => return reply.results,
                Some("40001" | "40P01" | "57P01" | "57P03" | "08007") => {}
                Some(_) => panic!("{text}: {:?}", reply.error),
            }
        }
        cluster.world.sleep(100 * MILLISECOND).await;
        instance = instance % 3 + 1;
    }
}

/// Touches each key once, so that it does not matter how often or when a change is made.
async fn write(cluster: &SimulatedCluster, rows: &mut BTreeMap<i64, i64>, turn: i64) {
    let (old, new) = (1 + turn * 7 % ROWS, ROWS + 1 + turn);
    let text = match if turn < ROWS { turn % 3 } else { 0 } {
        0 => {
            rows.insert(new, new);
            format!("INSERT INTO t (id, n) VALUES ({new}, {new}) ON CONFLICT DO NOTHING")
        }
        1 => {
            rows.insert(old, -old);
            format!("UPDATE t SET n = -id WHERE id = {old}")
        }
        _ => {
            rows.remove(&old);
            format!("DELETE FROM t WHERE id = {old}")
        }
    };
    insist(cluster, 1 + turn as u16 % 3, &text).await;
}

/// Flushes every tree that may have runs, and returns whether any has.
async fn flush(cluster: &SimulatedCluster) -> bool {
    let flush = |Stack { database, compactor, .. }| async move {
        for tree in database.read_manifests().await.ok()?.into_keys() {
            _ = compactor.flush(tree).await;
        }
        let manifests = database.read_manifests().await.ok()?;
        Some(manifests.values().any(|it| it.levels.runs().next().is_some()))
    };
    let Some(stack) = cluster.stack(1) else { return false };
    inside(stack, flush).await == Some(Some(true))
}

async fn strike(world: &World, cluster: &SimulatedCluster, migrator: u16) {
    let longest = *world.choose(&[10 * MILLISECOND, 100 * MILLISECOND, 500 * MILLISECOND]);
    world.sleep(world.random_duration(MILLISECOND..longest)).await;
    let victim = cluster.node(*world.choose(&[migrator, migrator, 1, 2, 3]));
    if world.chance(0.5) {
        victim.kill();
    } else {
        victim.pause();
    }
    world.sleep(*world.choose(&[300 * MILLISECOND, 4 * SECOND])).await;
    victim.revive();
}

async fn migrations_are_struck(world: World) {
    let mut settings = Settings::varied(&world, 2048);
    settings.compaction = conclave_compaction::Settings::small();
    settings.sql.small_table_rows = 50;
    let cluster = SimulatedCluster::start(&world, 3, 4, settings).await;
    let create = format!(
        "CREATE SEQUENCE tokens;
         CREATE TABLE t (id int PRIMARY KEY, n int, token bigint DEFAULT nextval('tokens'));
         CREATE INDEX by_n ON t (n); INSERT INTO t SELECT g, g FROM generate_series(1, {ROWS}) g"
    );
    insist(&cluster, 1, &create).await;
    world.sleep(3 * SECOND).await;
    let (mut rows, mut turn) = (BTreeMap::from_iter((1..=ROWS).map(|id| (id, id))), 0);
    for round in 0..4 {
        if flush(&cluster).await {
            world.runtime().probe("test: a table with runs was migrated");
        }
        let (migrator, is_done) = (world.random_in(1..4) as u16, Watched::new(false));
        let migration = MIGRATIONS[(world.seed() as usize * 3 + round) % MIGRATIONS.len()];
        let migrate = async {
            insist(&cluster, migrator, migration).await;
            is_done.set(true);
        };
        let keep_writing = async {
            while !is_done.get() {
                write(&cluster, &mut rows, turn).await;
                turn += 1;
                world.sleep(20 * MILLISECOND).await;
            }
        };
        let all = async {
            tokio::join!(biased; migrate, keep_writing, strike(&world, &cluster, migrator))
        };
        world.within(PATIENCE, all).await;
        world.within(PATIENCE, cluster.whole()).await;
        let look = "SELECT id, n FROM t ORDER BY id;
            SELECT count(*) FROM t WHERE n > -1000000; SELECT count(DISTINCT token) FROM t";
        let (found, count) =
            (world.within(PATIENCE, insist(&cluster, 2, look)).await, rows.len() as i64);
        let expected = Vec::from_iter(rows.iter().map(|(&id, &n)| vec![id, n]));
        assert!(found == [expected, vec![vec![count]], vec![vec![count]]], "after {migration}");
    }
    world.sleep(3 * SECOND).await;
    world.within(PATIENCE, cluster.whole()).await;
    let session = Session::attach(&world.runtime(), &cluster.deployment, None).await;
    assert!(session.unwrap().check(false).await.unwrap().sound);
}

#[test]
fn no_row_is_lost_when_a_migration_of_runs_is_struck() {
    simulate(0..8, migrations_are_struck).assert_reached(&["test: a table with runs was migrated"]);
}
