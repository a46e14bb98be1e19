//! The rows in all logs, replayed by position, give the contents of every tree.
//!
//! Clients on every node change rows, there or at the hub, while trees are flushed, loaded, ingested and
//! dropped, and while hubs and whole clusters die. The logs are read back from the disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use conclave_compaction::{Compactor, Gate, Prefixers, Settings};
use conclave_redo::{LogSpan, Lsn};
use conclave_routing::{Forwarded, RequestId, Router};
use conclave_runs::{Listed, Rank, RunMeta};
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};
use conclave_transaction::testing::{self, Cluster, create_tree, drain};
use conclave_transaction::{
    Attachment, Cursor, Database, Direction, Intent, KeyRange, RESERVED, Result, TreeId,
    commits_of, committed,
};
use conclave_tree::{Operation, Row};
use conclave_types::{Member, codec};
use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};

const NODES: [u16; 3] = [1, 2, 3];
const ROUNDS: u8 = 6;

type Contents = BTreeMap<Vec<u8>, Vec<u8>>;

/// One transaction of a client. It adds one to each counter, and sets or deletes each other row.
#[derive(Serialize, Deserialize)]
struct Work {
    tree: TreeId,
    client: (u8, u16),
    number: u32,
    counters: [u8; 2],
    rows: Vec<([u8; 2], Option<usize>)>,
}

/// The value of a row whose key is one byte.
#[derive(Default, Serialize, Deserialize)]
struct Counter {
    count: u32,
    client: (u8, u16),
    number: u32,
}

fn counter(value: Option<&[u8]>) -> Counter {
    value.map(|it| codec::decode(it).unwrap()).unwrap_or_default()
}

impl Work {
    fn random(world: &World, tree: TreeId, client: (u8, u16), number: u32) -> Self {
        let byte = |limit| world.random_in(0..limit) as u8;
        let length = || world.chance(0.7).then(|| *world.choose(&[0, 90, 90, 90, 400, 400, 2500]));
        let rows = (0..world.random_in(0..5)).map(|_| ([byte(8), byte(16)], length())).collect();
        Self { tree, client, number, counters: [byte(4), 4 + byte(4)], rows }
    }

    async fn run(&self, router: &Router, id: Option<RequestId>) -> Result<()> {
        let Self { tree, client, number, .. } = *self;
        let mut it = id.map_or_else(|| router.database().begin(), |id| router.begin_forwarded(id));
        committed!(it, {
            for key in self.counters {
                let count = counter(it.get(tree, &[key], Intent::Write).await?).count + 1;
                it.put(tree, &[key], &codec::encode(&Counter { count, client, number }))?;
            }
            for (key, length) in &self.rows {
                it.get(tree, key, Intent::Write).await?;
                match length {
                    Some(length) => it.put(tree, key, &vec![number as u8; *length])?,
                    None => it.delete(tree, key)?,
                }
            }
            if let Some(id) = id {
                router.commit_forwarded(&mut it, id, b"done").await?;
            }
        })
    }
}

async fn start(world: &World) -> Cluster<Router> {
    let open = |_, database: Database| {
        let router = Router::small(&database);
        let prefixers: Prefixers = Arc::new(|_| Box::pin(async { None }));
        let gate: Gate = Arc::new(|_, _| Box::pin(async { Ok(true) }));
        Compactor::start(&router, prefixers, gate, Settings::small());
        let hub = router.clone();
        router.serve_forwarded(move |Forwarded { id, request, .. }| {
            let (hub, work) = (hub.clone(), codec::decode::<Work>(&request).unwrap());
            Box::pin(async move { work.run(&hub, Some(id)).await.err().map(|_| Vec::new()) })
        });
        async { router }
    };
    testing::start(world, 3, conclave_transaction::Settings::small(), open).await
}

/// One connection. It has a tree of its own, so that not all its commits are ordered by page locks.
async fn client(world: World, router: Router, [shared, own]: [TreeId; 2], client: (u8, u16)) {
    for number in 1..=16 {
        let (tree, mut reader) = (*world.choose(&[shared, shared, own]), router.database().begin());
        let work = Work::random(&world, tree, client, number);
        let hub = router.other_owner(tree, &[]).filter(|_| tree == shared && world.chance(0.8));
        let is_done = match hub {
            Some(hub) => router
                .forward(&mut reader, hub, &codec::encode(&work), Default::default())
                .await
                .is_ok(),
            None => work.run(&router, None).await.is_ok(),
        };
        if !is_done {
            return;
        }
        world.sleep(*world.choose(&[Duration::ZERO, Duration::from_millis(40)])).await;
    }
}

fn everything(tree: TreeId) -> Cursor {
    Cursor::prefix(tree, &[], Direction::Forward, Intent::Read)
}

/// Loads `rows` into a fresh tree that replaces `old`, and as an ingested run into `ingested`.
async fn large_work(database: &Database, rows: &Contents, [old, ingested]: [TreeId; 2]) -> TreeId {
    let (mut load, mut ingested_run) = (database.bulk_load(), database.bulk_load());
    for (key, value) in rows {
        load.push(key, value).await.unwrap();
        ingested_run.push(key, value).await.unwrap();
    }
    let (fresh, ingested_run) =
        (load.finish().await.unwrap(), ingested_run.into_ingested_run().await.unwrap());
    let (mut bulk_transaction, mut transaction) = (database.begin(), database.begin());
    bulk_transaction.begin_bulk_transaction(false).await.unwrap();
    bulk_transaction.apply_ingested_run(ingested, &ingested_run, true).await.unwrap();
    bulk_transaction.flush_beneath_ingested_runs().await.unwrap();
    let mut keys = rows.keys();
    bulk_transaction.delete(ingested, keys.next().unwrap()).unwrap();
    bulk_transaction.put(ingested, keys.next().unwrap(), b"after the patch").unwrap();
    let outcome = committed!(transaction, {
        transaction.adopt(&bulk_transaction).await?;
        transaction.attach_tree(&fresh)?;
        transaction.drop_tree(old)?
    });
    outcome.map(|()| fresh.id()).unwrap()
}

/// Deletes rows from the front. Scans that keep passing their tombstones bring about a retrieval.
async fn consume(database: &Database, tree: TreeId) {
    for _ in 0..30 {
        let mut transaction = database.begin();
        transaction.expect_writes();
        let outcome = committed!(transaction, {
            let first = transaction.scan(&mut everything(tree), 1).await?;
            first.iter().try_for_each(|(key, _)| transaction.delete(tree, key))?;
        });
        outcome.unwrap();
        database.runtime().sleep(Duration::from_millis(20)).await;
    }
}

/// All that has been read of the logs.
#[derive(Default)]
struct Logs {
    read_to: BTreeMap<Member, Lsn>,
    records: Vec<Vec<u8>>,
    /// What each round has loaded.
    loads: Vec<Contents>,
}

impl Logs {
    async fn catch_up(&mut self, cluster: &Cluster<Router>, database: &Database) {
        let redo = database.forest().pages().logs();
        for life in redo.lives().await.unwrap() {
            let end = life.end.unwrap_or_else(|| {
                let writer = cluster.life(life.member.node.0).unwrap().layers;
                writer.database().forest().pages().durable_position()
            });
            let start = self.read_to.insert(life.member, end).unwrap_or(life.start);
            for chunk in (LogSpan { member: life.member, start, end }).chunks(64 << 10) {
                let records = redo.read(chunk).await.unwrap();
                self.records.extend(records.iter().map(|(_, record)| record.to_vec()));
            }
        }
    }

    async fn replay(&self, database: &Database) -> Replica {
        let mut commits =
            Vec::from_iter(self.records.iter().flat_map(|it| commits_of(it).unwrap()));
        commits.sort_by_key(|commit| commit.header.position);
        let mut replica = Replica::default();
        for commit in commits {
            for Attachment::Runs { tree, runs, .. } in &commit.attachments {
                replica.trees.entry(*tree).or_default().extend(self.load_in(database, runs).await);
            }
            for row in commit.rows {
                database.runtime().probe(match row.operation {
                    Operation::Put => "stream: a blind write",
                    _ if row.key.starts_with(&[RESERVED, b'v']) => "stream: a piece of a value",
                    _ => "stream: a row",
                });
                replica.apply(row);
            }
        }
        replica
    }

    /// The load that `runs` hold. They are read too, unless a compaction has replaced them.
    async fn load_in(&self, database: &Database, runs: &[RunMeta]) -> Contents {
        let load = self.loads[usize::from(runs[0].keys.low[0])].clone();
        assert_eq!(runs.iter().map(|run| run.digest.entries).sum::<u64>(), load.len() as u64);
        let listed = runs.iter().map(|meta| Listed { rank: Rank::BOTTOM, meta: meta.clone() });
        let levels = database.runs().no_runs().replaced_by(listed);
        let (mut scan, mut found) =
            (levels.scan(KeyRange::all(), Direction::Forward), Contents::new());
        while !scan.rest().is_empty() {
            match scan.read().await {
                Err(conclave_runs::Error::Deleted(_)) => return load,
                outcome => outcome.unwrap(),
            }
            scan.advance(|key, value| {
                found.insert(key.to_vec(), value.unwrap().to_vec()).is_none()
            });
        }
        database.runtime().probe("stream: attached runs were read");
        assert!(found == load, "the attached runs hold other rows than were loaded");
        load
    }
}

#[derive(Default)]
struct Replica {
    trees: BTreeMap<TreeId, Contents>,
    last_numbers: BTreeMap<(u8, u16), u32>,
}

impl Replica {
    fn apply(&mut self, row: Row) {
        let tree = self.trees.entry(row.tree).or_default();
        let old = match row.operation {
            Operation::Delete => tree.remove(row.key),
            _ => tree.insert(row.key.to_vec(), row.value.to_vec()),
        };
        let fits = match row.operation {
            Operation::Insert => old.is_none(),
            Operation::Update | Operation::Delete => old.is_some(),
            Operation::Put => row.key.len() > 2,
        };
        assert!(fits, "out of order: {:?} of {:?}", row.operation, row.key);
        assert_eq!(row.old, old.as_deref().filter(|_| row.tree == TreeId::ROOT), "out of order");
        if row.key.len() == 1 {
            let new = counter(Some(row.value));
            assert_eq!(new.count, counter(old.as_deref()).count + 1, "out of order: a counter");
            let last = self.last_numbers.insert(new.client, new.number);
            assert!(last <= Some(new.number), "a connection's commits were swapped");
        }
    }

    fn kept_trees(&self) -> Vec<TreeId> {
        let references = self.trees[&TreeId::ROOT].keys();
        let references = references.filter_map(|key| key.strip_prefix(&[RESERVED, b't']));
        references.map(|tree| codec::decode(tree).unwrap()).collect()
    }

    /// With long values put together from their pieces.
    fn rows(&self, tree: TreeId) -> Vec<testing::Row> {
        let stored = || self.trees.get(&tree).into_iter().flatten();
        let whole = |(key, value): (&Vec<u8>, &Vec<u8>)| {
            let prefix = [&[RESERVED, b'v', 0, key.len() as u8], &key[..]].concat();
            let pieces = stored().filter(|(key, _)| key.starts_with(&prefix));
            let long = Vec::from_iter(pieces.flat_map(|(_, piece)| piece).copied());
            (key.clone(), if long.is_empty() { value.clone() } else { long })
        };
        stored().filter(|(key, _)| key[0] != RESERVED).map(whole).collect()
    }
}

/// Kills the hub, or in every third round all nodes, while the clients are at work.
async fn round_of_clients(world: &World, cluster: &Cluster<Router>, trees: &[TreeId], round: u8) {
    let lives = NODES.map(|node| (node, cluster.life(node).unwrap()));
    let clients = lives.iter().map(|(node, life)| {
        let trees = [trees[0], trees[usize::from(*node)]];
        life.run(client(world.clone(), life.layers.clone(), trees, (round, *node)))
    });
    let kill = async {
        world
            .sleep(world.random_duration(Duration::from_millis(150)..Duration::from_millis(400)))
            .await;
        let hub = lives[0].1.layers.owner(trees[0], &[]).expect("there is a hub by now");
        let victims =
            Vec::from_iter(NODES.into_iter().filter(|&it| it == hub.node.0 || round % 3 == 2));
        victims.iter().for_each(|&node| cluster.node(node).kill());
        world.sleep(Duration::from_secs(1)).await;
        victims.iter().for_each(|&node| cluster.node(node).revive());
    };
    join(join_all(clients), kill).await;
    cluster.whole().await;
}

async fn the_logs_give_every_tree(world: World) {
    let (cluster, mut logs) = (start(&world).await, Logs::default());
    cluster.whole().await;
    let anybody = || cluster.life(*world.choose(&NODES)).unwrap().layers.database().clone();
    // One for all clients and one for each, one that is replaced, and one that is ingested.
    let mut trees = Vec::new();
    for _ in 0..6 {
        trees.push(create_tree(&anybody()).await);
    }
    for round in 0..ROUNDS {
        world.sleep(Duration::from_secs(1)).await;
        round_of_clients(&world, &cluster, &trees, round).await;

        let database = anybody();
        let rows = (0..world.random_in(2..200) as u8).map(|it| (vec![round, 0, it], vec![it; 80]));
        logs.loads.push(rows.collect());
        trees[4] =
            large_work(&database, &logs.loads[usize::from(round)], [trees[4], trees[5]]).await;
        database.read_manifests().await.unwrap();
        consume(&database, trees[5]).await;

        logs.catch_up(&cluster, &database).await;
        let replica = logs.replay(&database).await;
        let kept = replica.kept_trees();
        assert!(kept.len() == trees.len() && kept.iter().all(|tree| trees.contains(tree)));
        for tree in kept {
            let mut reader = database.begin();
            let rows = committed!(reader, { drain(&mut reader, everything(tree), 100).await? });
            assert!(rows.unwrap() == replica.rows(tree), "the logs give other rows of tree {tree}");
        }
    }
}

#[test]
fn the_rows_of_all_logs_in_order_of_position_give_every_tree() {
    simulate(0..24, the_logs_give_every_tree).assert_reached(&[
        "flush: trimmed",
        "compaction: published",
        "retrieval: promoted",
        "bulk load: a fresh tree was given runs",
        "stream: attached runs were read",
        "stream: a piece of a value",
        "stream: a blind write",
    ]);
}

#[test]
fn timestamps_alone_do_not_order_commits() {
    let failure = catch_bug(Bug("PositionIsTimestampAlone"), 0..4, the_logs_give_every_tree);
    assert!(failure.contains("out of order"), "{failure}");
}

#[test]
fn a_connection_keeps_its_order_only_if_forwarding_carries_the_clock() {
    let failure = catch_bug(Bug("ForwardWithoutClock"), 0..8, the_logs_give_every_tree);
    assert!(failure.contains("commits were swapped"), "{failure}");
}
