//! A tree with runs beneath it answers as a plain one does, whoever flushes and compacts it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use conclave_compaction::{Compactor, Gate, Prefixers, Settings};
use conclave_routing::Router;
use conclave_runtime::{Bug, Runtime};
use conclave_simulator::{Probe, World, catch_bug, simulate};
use conclave_storage::Options;
use conclave_transaction::testing::{self, Cluster, Row, Setup, create_tree, drain};
use conclave_transaction::{
    AccessSet, Coverage, Cursor, Database, Direction, Error, Indexed, Intent, KeyRange, Prefixer,
    Transaction, TreeId, committed,
};
use futures::future::{join_all, try_join};

#[derive(Clone)]
struct Layers {
    database: Database,
    compactor: Compactor,
}

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

async fn start(world: &World, settings: Settings) -> (Cluster<Layers>, Vec<Layers>, TreeId) {
    start_slow(world, settings, Duration::ZERO).await
}

/// Each run takes `delay` longer to write.
async fn start_slow(
    world: &World,
    settings: Settings,
    delay: Duration,
) -> (Cluster<Layers>, Vec<Layers>, TreeId) {
    start_in(world, settings, delay, Setup::varied(world, 1024)).await
}

async fn start_in(
    world: &World,
    settings: Settings,
    delay: Duration,
    setup: Setup,
) -> (Cluster<Layers>, Vec<Layers>, TreeId) {
    let open = move |runtime: Runtime, database: Database| {
        let by_first_byte = || -> Prefixer { Arc::new(|_| 1) };
        let prefixers: Prefixers = Arc::new(move |_| {
            let delay = runtime.sleep(delay);
            Box::pin(async move {
                delay.await;
                Some(by_first_byte())
            })
        });
        let gate: Gate = Arc::new(|_, _| Box::pin(async { Ok(true) }));
        let compactor =
            Compactor::start(&Router::small(&database), prefixers, gate, settings.clone());
        async { Layers { database, compactor } }
    };
    let small = conclave_transaction::Settings::small();
    let cluster = testing::start_with(world, (3, setup), small, open).await;
    let mut nodes = Vec::new();
    for number in 1..=3 {
        nodes.push(cluster.next_life(number).await.layers);
    }
    let tree = create_tree(&nodes[0].database).await;
    (cluster, nodes, tree)
}

fn random_key(world: &World) -> Vec<u8> {
    vec![world.random_in(0..12) as u8, world.random_in(0..24) as u8]
}

/// Few values, so that a row often changes back. One looks like a tombstone, and one ends like it.
fn random_value(world: &World) -> Vec<u8> {
    let (byte, length) =
        *world.choose(&[(1, 90), (2, 90), (3, 0), (4, 9), (0xF7, 1), (0xF7, 2929)]);
    vec![byte; if length > 100 && world.chance(0.9) { 40 } else { length }]
}

async fn set(
    transaction: &mut Transaction,
    tree: TreeId,
    key: &[u8],
    value: Option<&[u8]>,
) -> Result<(), Error> {
    transaction.get(tree, key, Intent::Write).await?;
    match value {
        Some(value) => transaction.put(tree, key, value),
        None => transaction.delete(tree, key),
    }
}

async fn write_some(world: &World, database: &Database, tree: TreeId, model: &mut Model) {
    let change = |_| (random_key(world), world.chance(0.7).then(|| random_value(world)));
    let changes = BTreeMap::from_iter((0..world.random_in(1..12)).map(change));
    let (mut transaction, mut access_set) = (database.begin(), AccessSet::default());
    changes.keys().for_each(|key| access_set.add_key(tree, key, Intent::Write));
    access_set.add_append(tree, &random_key(world)[..1]);
    transaction.look_ahead(&access_set).await;
    world.sleep(world.random_duration(Duration::ZERO..Duration::from_millis(40))).await;
    let outcome = committed!(transaction, {
        for (key, value) in &changes {
            let old = model.get(key);
            if old.is_some_and(|old| old.len() > 50) && world.chance(0.3) || old.is_none() {
                assert_eq!(
                    transaction.get(tree, key, Intent::Write).await?,
                    old.map(Vec::as_slice)
                );
            }
            match (old.is_some_and(|old| old.len() == 90), value) {
                (true, None) => transaction.delete(tree, key)?,
                (_, value) => set(&mut transaction, tree, key, value.as_deref()).await?,
            }
        }
    });
    outcome.unwrap();
    for (key, value) in changes {
        model.remove(&key);
        model.extend(value.map(|value| (key, value)));
    }
}

async fn compare(
    world: &World,
    transaction: &mut Transaction,
    tree: TreeId,
    model: &Model,
) -> Result<(), Error> {
    let prefix = &random_key(world)[..world.random_in(0..3) as usize];
    let direction = *world.choose(&[Direction::Forward, Direction::Backward]);
    let (limit, mut access_set) = (*world.choose(&[1, 3, 1000]), AccessSet::default());
    access_set.add_scan(tree, (prefix, prefix), (direction, limit), Intent::Read);
    transaction.look_ahead(&access_set).await;
    let mut found =
        drain(transaction, Cursor::prefix(tree, prefix, direction, Intent::Read), limit).await?;
    transaction.confirm().await?;
    if direction == Direction::Backward {
        found.reverse();
    }
    let expected = model.iter().filter(|(key, _)| key.starts_with(prefix));
    let expected: Vec<Row> = expected.map(|(key, value)| (key.clone(), value.clone())).collect();
    assert!(found == expected, "a scan of {prefix:?} found other rows than were written");
    Ok(())
}

async fn answers_are_those_of_a_map(world: World) {
    let (_cluster, nodes, tree) = start(&world, Settings::small()).await;
    let (mut model, mut report) = (Model::new(), None::<(Transaction, Model)>);
    for _ in 0..150 {
        write_some(&world, &world.choose(&nodes).database, tree, &mut model).await;
        let mut reader = world.choose(&nodes).database.begin();
        committed!(reader, { compare(&world, &mut reader, tree, &model).await? }).unwrap();
        if let Some((reader, then)) = &mut report {
            compare(&world, reader, tree, then).await.unwrap();
        }
        if world.chance(0.05) {
            let mut reader = world.choose(&nodes).database.begin();
            reader.use_snapshot().await.unwrap();
            report = Some((reader, model.clone()));
        }
    }
    for manifest in nodes[0].database.read_manifests().await.unwrap().values() {
        assert!(manifest.levels.depth() < 12, "compaction keeps up");
    }
    // Rivals meet by chance in only one seed of twenty.
    write_some(&world, &nodes[0].database, tree, &mut model).await;
    join_all(nodes.iter().map(|node| node.compactor.flush(tree))).await;
    let mut reader = nodes[1].database.begin();
    committed!(reader, { compare(&world, &mut reader, tree, &model).await? }).unwrap();
}

#[test]
fn a_tree_with_runs_answers_as_a_map_does() {
    simulate(0..16, answers_are_those_of_a_map).assert_reached(&[
        "flush: trimmed",
        "flush: a rival came first",
        "compaction: published",
        "retrieval: trimmed",
        "transaction: a manifest was too old",
        "transaction: a before-image was read from the runs",
    ]);
}

#[test]
fn mistakes_with_tombstones_and_before_images_are_caught() {
    for bug in
        [Bug("NoTombstoneUntilTrim"), Bug("RetrievalSkipsRows"), Bug("BeforeImageIgnoresRuns")]
    {
        catch_bug(bug, 0..32, answers_are_those_of_a_map);
    }
}

async fn insert(database: &Database, tree: TreeId, key: &[u8]) {
    let mut transaction = database.begin();
    committed!(transaction, { set(&mut transaction, tree, key, Some(b"paid")).await? }).unwrap();
}

/// Checked by value alone, the key would look absent both times, and the payment be made twice.
async fn a_key_that_is_inserted_and_flushed_is_a_conflict(world: World) {
    let (_cluster, nodes, tree) = start(&world, Settings::off()).await;
    insert(&nodes[0].database, tree, b"old").await;
    nodes[0].compactor.flush(tree).await.unwrap();
    let (mut second, mut bystander) = (nodes[1].database.begin(), nodes[1].database.begin());
    set(&mut second, tree, b"payment", Some(b"paid again")).await.unwrap();
    set(&mut bystander, tree, b"old", Some(b"changed")).await.unwrap();
    drain(&mut bystander, Cursor::prefix(tree, b"o", Direction::Forward, Intent::Read), 9)
        .await
        .unwrap();
    insert(&nodes[2].database, tree, b"payment").await;
    nodes[2].compactor.flush(tree).await.unwrap();
    assert_eq!(second.commit().await, Err(Error::Conflict));
    assert_eq!(bystander.commit().await, Ok(()), "a flush aborts nobody");
}

#[test]
fn a_flush_hides_no_conflict_and_makes_none() {
    simulate(0..4, a_key_that_is_inserted_and_flushed_is_a_conflict);
    catch_bug(Bug("TrustOldGenerations"), 0..4, a_key_that_is_inserted_and_flushed_is_a_conflict);
}

/// The first flush finds the row as it copied it, but the second has copied the value in between.
async fn a_row_changes_and_changes_back_between_two_flushes(world: World) {
    let second = Duration::from_secs(1);
    let settings = Settings { trim_delay: 2 * second, ..Settings::off() };
    let (_cluster, nodes, tree) = start_slow(&world, settings, 3 * second).await;
    let database = &nodes[2].database;
    let write = async |value| {
        let mut transaction = database.begin();
        committed!(transaction, { set(&mut transaction, tree, b"row", Some(value)).await? })
    };
    write(b"on").await.unwrap();
    let rival = async {
        world.sleep(4 * second).await;
        write(b"no").await.unwrap();
        let change_back = async {
            world.sleep(second / 2).await;
            write(b"on").await
        };
        try_join(nodes[1].compactor.flush(tree), change_back).await
    };
    try_join(nodes[0].compactor.flush(tree), rival).await.unwrap();
    assert_eq!(database.begin().get(tree, b"row", Intent::Read).await, Ok(Some(&b"on"[..])));
}

#[test]
fn a_late_trim_leaves_what_a_later_flush_has_copied() {
    let test = a_row_changes_and_changes_back_between_two_flushes;
    simulate(0..4, test).assert_reached(&["tree: a trim came after a later copy"]);
    catch_bug(Bug("TrimAfterLaterCopy"), 0..4, test);
}

/// The left flush trims the leaf while the right one has only copied it. A row of that is then deleted.
async fn two_members_flush_the_halves_of_a_leaf(world: World) {
    let second = Duration::from_secs(1);
    let (_cluster, nodes, tree) = start_slow(&world, Settings::off(), 6 * second).await;
    let database = &nodes[2].database;
    insert(database, tree, b"left").await;
    insert(database, tree, b"right").await;
    let left = async {
        nodes[0].compactor.flush_range(tree, KeyRange::new(b"", b"m")).await?;
        let mut deleter = database.begin();
        committed!(deleter, { set(&mut deleter, tree, b"right", None).await? })
    };
    let right = async {
        world.sleep(3 * second).await;
        nodes[1].compactor.flush_range(tree, KeyRange::new(b"m", KeyRange::END)).await
    };
    try_join(left, right).await.unwrap();
    assert_stays_deleted(&world, database, tree, b"right").await;
    assert_eq!(database.begin().get(tree, b"left", Intent::Read).await, Ok(Some(&b"paid"[..])));
}

#[test]
fn flushes_of_separate_ranges_are_both_published_and_bring_no_deleted_row_back() {
    let test = two_members_flush_the_halves_of_a_leaf;
    simulate(0..4, test).assert_reached(&[
        "transaction: a flush followed one of other keys",
        "tree: a part of a leaf was trimmed",
    ]);
    let failure = catch_bug(Bug("TrimForgetsNeighbour"), 0..4, test);
    assert!(failure.contains("a deleted row is back"), "{failure}");
}

/// Each member keeps flushing ranges of its own choice, as homes do that disagree about their borders.
async fn ranges_are_flushed_side_by_side(world: World) {
    let settings = Settings { delta_bytes: 1 << 20, promoted_bytes: 1 << 20, ..Settings::small() };
    let (_cluster, nodes, tree) = start_slow(&world, settings, Duration::from_millis(400)).await;
    let keep_flushing = async |node: &Layers| {
        loop {
            let low = random_key(&world);
            let high = [low[0] + world.random_in(1..6) as u8];
            let _ = node.compactor.flush_range(tree, KeyRange::new(&low, &high)).await;
            world.sleep(world.random_duration(Duration::ZERO..Duration::from_millis(300))).await;
        }
    };
    let write_and_compare = async {
        let mut model = Model::new();
        for _ in 0..120 {
            write_some(&world, &world.choose(&nodes).database, tree, &mut model).await;
            let mut reader = world.choose(&nodes).database.begin();
            committed!(reader, { compare(&world, &mut reader, tree, &model).await? }).unwrap();
        }
    };
    tokio::select! {
        biased;
        () = write_and_compare => {}
        _ = join_all(nodes.iter().map(keep_flushing)) => unreachable!(),
    }
}

#[test]
fn a_tree_whose_ranges_are_flushed_side_by_side_answers_as_a_map_does() {
    simulate(0..12, ranges_are_flushed_side_by_side).assert_reached(&[
        "transaction: a flush followed one of other keys",
        "flush: a rival came first",
        "tree: two nodes were merged",
        "compaction: published",
    ]);
    for bug in [Bug("TrimForgetsNeighbour"), Bug("FlushIgnoresRivals")] {
        catch_bug(bug, 0..32, ranges_are_flushed_side_by_side);
    }
}

#[test]
fn a_dropped_tree_gives_back_its_runs() {
    simulate(0..2, |world| async move {
        let (_cluster, nodes, tree) = start(&world, Settings::off()).await;
        let database = &nodes[1].database;
        insert(database, tree, b"row").await;
        nodes[1].compactor.flush(tree).await.unwrap();
        assert_eq!(database.runs().files().await.unwrap().len(), 1);
        let mut transaction = database.begin();
        committed!(transaction, { transaction.drop_tree(tree)? }).unwrap();
        world.sleep(Duration::from_secs(10)).await;
        assert_eq!(database.runs().files().await.unwrap(), []);
        assert!(nodes.iter().all(|node| node.database.known_manifests().is_empty()));
    });
}

/// Takes the first row from one end, and returns its key.
async fn take_first(database: &Database, tree: TreeId, direction: Direction) -> Vec<u8> {
    let mut transaction = database.begin();
    let taken = committed!(transaction, {
        let mut cursor = Cursor::prefix(tree, &[], direction, Intent::Write);
        let key = transaction.scan(&mut cursor, 1).await?.row(0).0.to_vec();
        transaction.delete(tree, &key)?;
        key
    });
    taken.unwrap()
}

async fn a_flushed_backlog_is_consumed(world: World) {
    const COUNT: u16 = 600;
    let settings =
        Settings { delta_bytes: 16 << 10, promoted_bytes: 64 << 10, ..Settings::small() };
    let (_cluster, nodes, tree) = start(&world, settings).await;
    let mut keys = Vec::from_iter((0..COUNT).map(|number| number.to_be_bytes().to_vec()));
    for some in keys.chunks(20) {
        let mut transaction = nodes[0].database.begin();
        let outcome = committed!(transaction, {
            some.iter().try_for_each(|key| transaction.put(tree, key, &[7; 60]))?
        });
        outcome.unwrap();
    }
    world.sleep(Duration::from_secs(2)).await;
    nodes[0].compactor.flush(tree).await.unwrap();
    let direction = *world.choose(&[Direction::Forward, Direction::Backward]);
    if direction == Direction::Backward {
        keys.reverse();
    }
    let mut report = nodes[1].database.begin();
    report.use_snapshot().await.unwrap();
    let mut everything = Cursor::prefix(tree, &[], direction, Intent::Read);
    for key in &keys {
        assert_eq!(&take_first(&world.choose(&nodes).database, tree, direction).await, key);
        assert_eq!(report.scan(&mut everything, 1).await.unwrap().row(0).0, key);
        world.sleep(Duration::from_millis(30)).await;
    }
    let database = &nodes[0].database;
    for _ in 0..20 {
        let mut idle = database.begin();
        let all = || Cursor::prefix(tree, &[], direction, Intent::Write);
        committed!(idle, { assert!(idle.scan(&mut all(), 1).await?.is_empty()) }).unwrap();
        world.sleep(Duration::from_millis(100)).await;
    }
    let levels = &database.read_manifest(tree).await.unwrap().levels;
    assert!(levels.runs().count() <= 1 && levels.bytes() < 16 << 10, "the rows were retrieved");
    let leaves = database.forest().borrow_leaves(tree, &[], None, Direction::Forward, 100).await;
    let entries: usize = leaves.unwrap().iter().map(|it| it.leaf().range(&[], None).count()).sum();
    assert!(entries < 20, "{entries} tombstones are left");
}

#[test]
fn a_backlog_is_retrieved_ahead_of_its_consumers() {
    simulate(0..8, a_flushed_backlog_is_consumed);
}

/// As when it follows an index, whose few leaves would never make it long.
#[test]
fn a_reader_that_waits_for_many_rows_of_runs_goes_on_with_a_snapshot() {
    simulate(0..2, |world| async move {
        let (_cluster, nodes, tree) = start(&world, Settings::off()).await;
        let mut writer = nodes[0].database.begin();
        committed!(writer, { (0..40).try_for_each(|key| writer.put(tree, &[key], &[key; 200]))? })
            .unwrap();
        nodes[0].compactor.flush(tree).await.unwrap();
        let (index, mut reader) =
            (create_tree(&nodes[1].database).await, nodes[1].database.begin());
        committed!(reader, {
            for key in 0..40 {
                assert_eq!(reader.get(tree, &[key], Intent::Read).await?, Some(&[key; 200][..]));
            }
            let cursor = Cursor::prefix(index, &[], Direction::Forward, Intent::Read);
            drain(&mut reader, cursor, 1).await?;
            assert!(reader.is_on_snapshot());
        })
        .unwrap();
    });
}

#[test]
fn the_merges_of_one_tree_are_shared_and_outlast_members_that_die_in_them() {
    let scenario = |world: World| async move {
        let (cluster, nodes, tree) = start(&world, Settings::off()).await;
        let step = ["compaction: merged", "compaction: published", "runs: a write began"];
        let (step, mut model) = (step[world.seed() as usize % 3], Model::new());
        let mut grow = async |layers: &Layers| {
            let key = |_| (world.random_in(0..1 << 31) as u32).to_be_bytes().to_vec();
            let (keys, mut writer) = (Vec::from_iter((0..12).map(key)), layers.database.begin());
            committed!(writer, {
                keys.iter().try_for_each(|key| writer.put(tree, key, &[7; 50]))?
            })
            .unwrap();
            model.extend(keys.into_iter().map(|key| (key, vec![7; 50])));
            // One that fails leaves its rows to the next.
            let _ = layers.compactor.flush(tree).await;
            world.sleep(Duration::from_secs(1)).await;
        };
        for _ in 0..40 {
            grow(&nodes[0]).await;
        }
        let mergers = nodes.iter().filter(|it| it.compactor.statistics().compacted_bytes > 0);
        assert!(mergers.count() > 1, "one member did all the merges");
        let (victims, mut kills) = ([2, 3].map(|it| cluster.node(it)), 2);
        let runtime = nodes[0].database.runtime().clone();
        let has_struck = Arc::new(std::sync::atomic::AtomicBool::new(false));
        let striking = has_struck.clone();
        world.observe(move |origin, Probe(name)| {
            let victim = victims.iter().find(|it| it.name() == origin.process.name());
            if let Some(victim) = victim.filter(|_| *name == step && kills > 0) {
                kills -= 1;
                striking.store(true, std::sync::atomic::Ordering::Relaxed);
                victim.restart();
            }
        });
        for _ in 0..40 {
            grow(&nodes[0]).await;
        }
        runtime.sleep(Duration::from_secs(20)).await;
        assert!(has_struck.load(std::sync::atomic::Ordering::Relaxed));
        let levels = nodes[0].database.read_manifest(tree).await.unwrap().levels.clone();
        assert!(levels.debt_bytes() == 0 && levels.depth() <= 7, "{} deep", levels.depth());
        let mut reader = nodes[0].database.begin();
        let all = || Cursor::prefix(tree, &[], Direction::Forward, Intent::Read);
        let rows = committed!(reader, { drain(&mut reader, all(), 1000).await? }).unwrap();
        assert!(rows.into_iter().eq(model));
    };
    simulate(0..6, scenario);
}

#[test]
fn a_member_with_a_proxy_reads_no_run_itself_until_the_proxy_is_gone() {
    simulate(0..2, |world| async move {
        // Without ticks, nobody names other proxies.
        let settings = Settings { tick: Duration::from_secs(3600), ..Settings::off() };
        let (cluster, nodes, tree) = start(&world, settings).await;
        let mut writer = nodes[0].database.begin();
        committed!(writer, { (0..40).try_for_each(|key| writer.put(tree, &[key], &[key; 200]))? })
            .unwrap();
        nodes[0].compactor.flush(tree).await.unwrap();
        let database = &nodes[0].database;
        database.read_manifest(tree).await.unwrap();
        nodes[2].database.read_manifest(tree).await.unwrap();
        world.sleep(Duration::from_secs(1)).await;
        database.set_proxies(vec![nodes[2].database.me()]);
        let reads_for = async |key: u8| {
            let (before, mut reader) = (database.runs().statistics().reads, database.begin());
            let mut access_set = AccessSet::default();
            access_set.add_key(tree, &[key], Intent::Read);
            reader.look_ahead(&access_set).await;
            committed!(reader, {
                assert_eq!(reader.get(tree, &[key], Intent::Read).await?, Some(&[key; 200][..]));
            })
            .unwrap();
            database.runs().statistics().reads - before
        };
        assert_eq!(reads_for(7).await, 0);
        cluster.node(3).kill();
        assert!(reads_for(29).await > 0);
    });
}

/// Fills a tree in small commits.
async fn fill(database: &Database, tree: TreeId, count: u16, value: impl Fn(u16) -> Vec<u8>) {
    for keys in Vec::from_iter(0..count).chunks(20) {
        let mut writer = database.begin();
        committed!(writer, {
            keys.iter().try_for_each(|&key| writer.put(tree, &key.to_be_bytes(), &value(key)))?
        })
        .unwrap();
    }
}

#[test]
fn only_scattered_updates_move_a_tree_that_fits_the_cache_into_runs() {
    const ROWS: u16 = 3000;
    for busy_rows in [ROWS, 100] {
        simulate(0..2, |world| async move {
            world.configure(|settings| settings.buggify = false);
            let (settings, mut setup) = (
                Settings {
                    promoted_bytes: 1 << 40,
                    scattered_leaves_per_second: 50.0,
                    ..Settings::off()
                },
                Setup::small(2048),
            );
            setup.pages.redo_target_bytes = Some(128 << 10);
            let (_cluster, nodes, tree) = start_in(&world, settings, Duration::ZERO, setup).await;
            world.sleep(Duration::from_secs(2)).await;
            let database = &nodes[usize::from(nodes[0].database.hub_to_be().node.0) - 1].database;
            fill(database, tree, ROWS, |_| vec![0; 400]).await;
            let mut model = vec![0; ROWS.into()];
            for round in 1..=200 {
                let (keys, mut writer) = (
                    [(); 8].map(|()| world.random_in(0..busy_rows.into()) as u16),
                    database.begin(),
                );
                committed!(writer, {
                    keys.iter()
                        .try_for_each(|key| writer.put(tree, &key.to_be_bytes(), &[round; 400]))?
                })
                .unwrap();
                keys.into_iter().for_each(|key| model[usize::from(key)] = round);
                world.sleep(Duration::from_millis(20)).await;
            }
            world.sleep(Duration::from_secs(5)).await;
            assert_eq!(database.has_runs_of(tree), busy_rows == ROWS);
            assert_eq!(
                world.probe_count("flush: a tree's writes were scattered") > 0,
                busy_rows == ROWS
            );
            let (mut reader, all) =
                (database.begin(), || Cursor::prefix(tree, &[], Direction::Forward, Intent::Read));
            let rows = committed!(reader, { drain(&mut reader, all(), 500).await? }).unwrap();
            assert!(rows.iter().map(|row| row.1[0]).eq(model));
        });
    }
}

/// Each entry's value is the key of a row in this tree.
struct ByValue(TreeId);

impl Indexed for ByValue {
    fn row_of<'a>(&self, _: TreeId, (_, key): (&'a [u8], &'a [u8])) -> Option<(TreeId, &'a [u8])> {
        Some((self.0, key))
    }
}

#[test]
fn each_range_of_a_large_tree_has_a_reader_and_entries_are_followed_to_their_rows() {
    const ROWS: u16 = 400;
    let scenario = |world: World| async move {
        world.configure(|settings| settings.buggify = false);
        let settings = Settings { least_memory: 0, ..Settings::off() };
        let (cluster, nodes, table) =
            start_in(&world, settings, Duration::ZERO, Setup::small(256)).await;
        let index = create_tree(&nodes[0].database).await;
        fill(&nodes[0].database, table, ROWS, |key| vec![key as u8; 200]).await;
        fill(&nodes[0].database, index, ROWS, |key| (ROWS - 1 - key).to_be_bytes().into()).await;
        for tree in [table, index] {
            nodes[0].compactor.flush(tree).await.unwrap();
        }
        world.sleep(Duration::from_secs(10)).await;
        let hub = usize::from(nodes[0].database.hub_to_be().node.0) - 1;
        let readers = Vec::from_iter((0..3).filter(|&it| it != hub));
        let reads = || [0, 1, 2].map(|at| nodes[at].database.runs().statistics().reads);
        // The first reader looks ahead, and the hub runs it. Returns who has read from the disks.
        let look_up = async |tree: TreeId, row: u16| {
            let (before, mut access_set) = (reads(), AccessSet::default());
            let key = if tree == index { ROWS - 1 - row } else { row }.to_be_bytes();
            access_set.add_key(tree, &key, Intent::Read);
            access_set.follow(index, Arc::new(ByValue(table)));
            let (mut origin, mut reader) =
                (nodes[readers[0]].database.begin(), nodes[hub].database.begin());
            origin.look_ahead(&access_set).await;
            reader.take_findings(origin.findings());
            committed!(reader, {
                assert!(reader.get(tree, &key, Intent::Read).await?.is_some());
                assert_eq!(
                    reader.get(table, &row.to_be_bytes(), Intent::Read).await?,
                    Some(&[row as u8; 200][..])
                );
            })
            .unwrap();
            Vec::from_iter((0..3).filter(|&at| reads()[at] > before[at]))
        };
        assert_eq!(look_up(table, 20).await, [readers[0]]);
        assert_eq!(look_up(table, 380).await, [readers[1]]);
        assert_eq!(look_up(index, 300).await, readers);
        cluster.node(readers[1] as u16 + 1).pause();
        let mut access_set = AccessSet::default();
        access_set.add_key(table, &340_u16.to_be_bytes(), Intent::Read);
        let mut origin = nodes[readers[0]].database.begin();
        world.within(Duration::from_millis(200), origin.look_ahead(&access_set)).await;
        assert!(origin.findings().len() > 200, "it has read the row itself");
    };
    simulate(0..4, scenario)
        .assert_reached(&["transaction: an index entry was followed to its row"]);
}

#[test]
fn tiny_runs_leave_room_for_other_files() {
    simulate(0..2, |world| async move {
        let (_cluster, nodes, _) = start(&world, Settings::small()).await;
        let (database, group) = (&nodes[0].database, nodes[0].database.forest().pages().group());
        let free = async || group.status().await.unwrap().free_bytes();
        let (extent, mut size) = (group.extent_size(), 0);
        group.create("filler", 0, Options::plain()).await.unwrap();
        while free().await > 80 * extent {
            size += (free().await - 80 * extent) / extent / 4 * extent + extent;
            group.extend("filler", size).await.unwrap();
        }
        for _ in 0..50 {
            let (tree, mut writer) = (create_tree(database).await, database.begin());
            committed!(writer, { (0..12).try_for_each(|it| writer.put(tree, &[it], &[0; 200]))? })
                .unwrap();
            world.sleep(Duration::from_millis(300)).await;
        }
        group.create("other", 3 * extent, Options::plain()).await.unwrap();
    })
    .assert_reached(&["flush: put off, as runs are mostly padding"]);
}

/// A compaction may take longer than a repair, and list its output only afterwards.
#[test]
fn a_repair_repairs_a_run_that_is_not_listed_yet() {
    simulate(0..2, |world| async move {
        let (cluster, nodes, tree) = start(&world, Settings::off()).await;
        let (database, group) = (&nodes[0].database, nodes[0].database.forest().pages().group());
        let mut writer = database.runs().writer(None, 0);
        writer.push(b"key", Some(b"value"));
        let run = writer.finish().await.unwrap().unwrap();
        let files = group.list().await.unwrap();
        let file = files.iter().find(|file| file.name == run.meta.id.file_name()).unwrap();
        let copy = file.extents().next().unwrap()[world.seed() as usize % 2];
        let offset = conclave_disk::RESERVED_BYTES + u64::from(copy.extent) * group.extent_size();
        cluster.drive(copy.disk.0).corrupt(offset);

        nodes[1].compactor.runs_to_check(true).await.unwrap();
        let after = database.read_manifest(tree).await.unwrap().generation();
        let coverage = Coverage { after, keys: KeyRange::all() };
        assert_eq!(database.publish_flush(tree, &coverage, &[run]).await, Ok(Some(after.next())));
        let report = nodes[1].compactor.runs_to_check(false).await.unwrap();
        assert!(report.listed.len() == 1 && report.problems.is_empty(), "{report:?}");
        let problem = nodes[1].compactor.check_run(tree, report.listed[0].1.clone(), false).await;
        assert!(matches!(problem, Ok(None)), "{problem:?}");
    });
}

/// Rows with two-byte keys, all in runs.
async fn flushed_backlog(world: &World) -> (Cluster<Layers>, Database, TreeId) {
    let settings = Settings { clutter_max: 16, delta_bytes: 1 << 20, ..Settings::off() };
    let (cluster, nodes, tree) = start(world, settings).await;
    let (database, mut filler) = (&nodes[0].database, nodes[0].database.begin());
    let keys = (0..100).map(|number| [1, number]);
    committed!(filler, { keys.clone().try_for_each(|key| filler.put(tree, &key, &[7]))? }).unwrap();
    while database.read_manifest(tree).await.unwrap().levels.excludes(&[1, 99]) {
        let _ = nodes[0].compactor.flush(tree).await;
    }
    (cluster, database.clone(), tree)
}

/// A bulk transaction that inserts `key` by an ingested run, and is ready to commit.
async fn ingest_with(database: &Database, tree: TreeId, key: &[u8]) -> Transaction {
    let (mut load, mut bulk_transaction) = (database.bulk_load(), database.begin());
    load.push(key, &[9]).await.unwrap();
    bulk_transaction.begin_bulk_transaction(false).await.unwrap();
    bulk_transaction
        .apply_ingested_run(tree, &load.into_ingested_run().await.unwrap(), true)
        .await
        .unwrap();
    bulk_transaction.flush_beneath_ingested_runs().await.unwrap();
    bulk_transaction
}

async fn commit_bulk_transaction(database: &Database, bulk_transaction: &Transaction) {
    let mut transaction = database.begin();
    committed!(transaction, { transaction.adopt(bulk_transaction).await? }).unwrap();
    database.read_manifests().await.unwrap();
}

async fn assert_stays_deleted(world: &World, database: &Database, tree: TreeId, key: &[u8]) {
    world.sleep(Duration::from_secs(1)).await;
    let mut reader = database.begin();
    let is_there = committed!(reader, {
        let mut cursor = Cursor::prefix(tree, key, Direction::Forward, Intent::Read);
        let is_scanned = !reader.scan(&mut cursor, 1).await?.is_empty();
        is_scanned || reader.get(tree, key, Intent::Read).await?.is_some()
    });
    assert_eq!(is_there, Ok(false), "a deleted row is back");
}

async fn a_bulk_transaction_deletes_a_row_of_its_own_ingested_run(world: World) {
    let (_cluster, database, tree) = flushed_backlog(&world).await;
    let mut bulk_transaction = ingest_with(&database, tree, &[2]).await;
    set(&mut bulk_transaction, tree, &[2], None).await.unwrap();
    commit_bulk_transaction(&database, &bulk_transaction).await;
    assert_stays_deleted(&world, &database, tree, &[2]).await;
}

#[test]
fn the_commit_of_an_ingested_run_keeps_its_tombstones() {
    simulate(0..4, a_bulk_transaction_deletes_a_row_of_its_own_ingested_run);
    let failure = catch_bug(
        Bug("PatchDropsTombstones"),
        0..4,
        a_bulk_transaction_deletes_a_row_of_its_own_ingested_run,
    );
    assert!(failure.contains("a deleted row is back"), "{failure}");
}

/// Only the leaves beneath the ingested run are flushed. To any other, a tombstone is a row.
#[test]
fn a_bulk_transaction_deletes_a_row_far_from_its_ingested_run() {
    simulate(0..4, |world| async move {
        let (_cluster, nodes, tree) = start(&world, Settings::off()).await;
        let (database, mut filler) = (&nodes[0].database, nodes[0].database.begin());
        committed!(filler, { (0..100).try_for_each(|it| filler.put(tree, &[it], &[7; 200]))? })
            .unwrap();
        let mut bulk_transaction = ingest_with(database, tree, &[200]).await;
        set(&mut bulk_transaction, tree, &[0], None).await.unwrap();
        commit_bulk_transaction(database, &bulk_transaction).await;
        assert_stays_deleted(&world, database, tree, &[0]).await;
    });
}

async fn an_ingested_run_and_a_delete_overtake_the_trim_of_a_retrieval(world: World) {
    const KEY: &[u8] = &[1, 50, 1];
    let (_cluster, database, tree) = flushed_backlog(&world).await;
    let bulk_transaction = ingest_with(&database, tree, KEY).await;
    for _ in 0..20 {
        take_first(&database, tree, Direction::Forward).await;
    }
    let mut waited = 0;
    while world.probe_count("retrieval: published") == 0 && waited < 5000 {
        world.sleep(Duration::from_millis(1)).await;
        waited += 1;
    }
    commit_bulk_transaction(&database, &bulk_transaction).await;
    let mut deleter = database.begin();
    committed!(deleter, { set(&mut deleter, tree, KEY, None).await? }).unwrap();
    assert_stays_deleted(&world, &database, tree, KEY).await;
}

#[test]
fn a_late_trim_of_a_retrieval_leaves_the_tombstones_over_an_ingested_run() {
    let test = an_ingested_run_and_a_delete_overtake_the_trim_of_a_retrieval;
    simulate(0..128, test).assert_reached(&["retrieval: a trim is slow"]);
    let failure = catch_bug(Bug("RetrievalTrimsAnyTombstone"), 0..100, test);
    assert!(failure.contains("a deleted row is back"), "{failure}");
}

/// A flush comes as soon as the fresh tree has a manifest, before its leaf defers to the runs.
#[test]
fn a_load_that_a_flush_meets_is_whole() {
    simulate(0..16, |world| async move {
        let (_cluster, nodes, _) = start(&world, Settings::off()).await;
        let (database, mut load) = (&nodes[0].database, nodes[0].database.bulk_load());
        let count = database.forest().pages().statistics().cache_capacity as u32 * 4;
        for number in 0..count {
            load.push(&number.to_be_bytes(), &[7; 1000]).await.unwrap();
        }
        let flush = async {
            loop {
                for tree in database.known_manifests().into_keys() {
                    let _ = nodes[0].compactor.flush(tree).await;
                }
                world.sleep(Duration::from_micros(50)).await;
            }
        };
        let loaded = tokio::select! { biased; loaded = load.finish() => loaded, () = flush => unreachable!() };
        // Without its handle, the tree would be reclaimed.
        let loaded = loaded.unwrap();
        let mut cursor = Cursor::prefix(loaded.id(), &[], Direction::Forward, Intent::Read);
        assert!(!database.scan_still(&mut cursor, None).await.unwrap().is_empty(), "its rows are lost");
    })
    .assert_reached(&["tree: a flush had copied an empty tree"]);
}

/// Long keys make each run's row in the manifest fill most of a leaf.
#[test]
fn a_manifest_may_be_larger_than_the_cache() {
    simulate(0..2, |world| async move {
        let (cluster, nodes, tree) =
            start_in(&world, Settings::off(), Duration::ZERO, Setup::varied(&world, 128)).await;
        let key = |number: u32| [&[7; 900][..], &number.to_be_bytes()].concat();
        let Layers { database, compactor } = &nodes[0];
        let runs =
            || database.known_manifests().get(&tree).map_or(0, |it| it.levels.runs().count());
        let mut count = 0;
        while runs() < 200 {
            let mut transaction = database.begin();
            committed!(transaction, { transaction.put(tree, &key(count), b"row")? }).unwrap();
            compactor.flush(tree).await.unwrap();
            count += 1;
        }
        cluster.node(3).kill();
        cluster.members([1, 2]).await;
        cluster.node(3).revive();
        cluster.whole().await;
        let newcomer = cluster.next_life(3).await.layers.database;
        let mut transaction = newcomer.begin();
        transaction.expect_writes();
        let found = committed!(transaction, {
            transaction.get(tree, &key(0), Intent::Read).await?.map(<[u8]>::to_vec)
        });
        assert_eq!(found, Ok(Some(b"row".to_vec())));

        let mut transaction = database.begin();
        committed!(transaction, { transaction.drop_tree(tree)? }).unwrap();
        while !database.remove_dead_manifests().await.unwrap().is_empty() {
            world.sleep(Duration::from_secs(1)).await;
        }
        assert!(newcomer.read_manifests().await.unwrap().is_empty());
    });
}

/// As when a tree changes its home in the middle of a flush.
#[test]
fn rows_that_another_member_has_yet_to_trim_are_not_flushed_again() {
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (second, delta_bytes) = (Duration::from_secs(1), 5 << 10);
        let settings = Settings { delta_bytes, trim_delay: second * 3 / 4, ..Settings::off() };
        let (_cluster, nodes, tree) = start(&world, settings).await;
        world.sleep(2 * second).await;
        let at = usize::from(nodes[0].database.hub_to_be().node.0) - 1;
        let (home, other) = (&nodes[at], &nodes[(at + 1) % 3]);
        fill(&home.database, tree, 18, |_| vec![7; 200]).await;
        let grow = async {
            world.until(10 * second, || world.probe_count("flush: published") > 0).await;
            let mut writer = home.database.begin();
            committed!(writer, { (1..11).try_for_each(|key| writer.put(tree, &[key], &[7; 200]))? })
        };
        try_join(other.compactor.flush(tree), grow).await.unwrap();
        world.sleep(5 * second).await;
        let [first, next] = [other, home].map(|it| it.compactor.statistics().flushed_bytes);
        assert!((1..first).contains(&next), "{next} bytes were flushed after {first}");
    })
    .assert_reached(&["flush: it waited for another member's trim"]);
}

#[test]
fn a_flush_takes_no_leaves_back_from_their_new_home() {
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (second, delta_bytes) = (Duration::from_secs(1), 40 << 10);
        let settings = Settings { delta_bytes, trim_delay: 5 * second, ..Settings::off() };
        let (_cluster, nodes, tree) = start(&world, settings).await;
        world.sleep(2 * second).await;
        let hub = || &nodes[usize::from(nodes[0].database.hub_to_be().node.0) - 1].database;
        let old = hub();
        fill(old, tree, 200, |_| vec![7; 200]).await;
        world.until(10 * second, || world.probe_count("flush: published") > 0).await;
        old.membership().drain().await.unwrap();
        world.sleep(second).await;
        let mut writer = hub().begin();
        let keys = Vec::from_iter((0..200_u16).step_by(8).map(u16::to_be_bytes));
        committed!(writer, { keys.iter().try_for_each(|key| writer.put(tree, key, &[8; 200]))? })
            .unwrap();
        let transfers = || old.forest().pages().statistics().transfers_in;
        let before = transfers();
        world.sleep(10 * second).await;
        assert!(transfers() - before < 5, "it took {} pages", transfers() - before);
    })
    .assert_reached(&["flush: its keys went to another home"]);
}
