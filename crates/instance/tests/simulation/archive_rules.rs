//! Each rule of the change stream and of the archive, where it matters most, and with its planted bug.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use conclave_backup::{Error, Goal, MemoryStore, Refusal, Route, Series, Source, Store, Time};
use conclave_instance::Settings;
use conclave_instance::backup::Cluster;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{World, catch_bug_by, simulate};
use conclave_stream::{Break, Commit, Delivery, Link, Order, Request, Segment, Start};
use conclave_types::{BLOCK_SIZE, codec};
use futures::future::{BoxFuture, join_all};
use serde::de::DeserializeOwned;

use crate::archives::Archive;
use crate::drains::{self, ask, connect};
use crate::run::{MILLISECOND, PATIENCE, SECOND};

pub async fn run(cluster: &SimulatedCluster, instance: u16, sql: &str) {
    assert_eq!(ask(&mut connect(cluster, instance).await.unwrap(), sql).await.error, None, "{sql}");
}

pub async fn start(
    world: &World,
    instances: u16,
    change: impl FnOnce(&mut Settings),
) -> SimulatedCluster {
    let cluster = drains::start_with(world, instances, change).await;
    world.heal();
    cluster
}

async fn restart(cluster: &SimulatedCluster, instance: u16) {
    cluster.node(instance).cut_power();
    cluster.node(instance).revive();
    cluster.world.sleep(3 * SECOND).await;
    cluster.world.within(PATIENCE, cluster.whole()).await;
}

/// Reads the stream as a feed would.
pub struct Reader<'a> {
    cluster: &'a SimulatedCluster,
    link: Link,
}

impl<'a> Reader<'a> {
    pub async fn subscribe(cluster: &'a SimulatedCluster) -> Self {
        let order = Order::Subscribe { reader: "r".into(), start: Start::default() };
        let link = Self { cluster, link: Link::default() }.ask(Request::Order(order)).await;
        Self { cluster, link }
    }

    async fn ask<T: DeserializeOwned>(&self, request: Request) -> T {
        codec::decode(&self.cluster.stack(1).unwrap().stream.answer(request).await.unwrap())
            .unwrap()
    }

    pub async fn read_on(&mut self) -> Vec<Segment> {
        let (end, mut segments): (Option<Link>, _) =
            (self.ask(Request::Order(Order::Mark)).await, Vec::new());
        while self.link.number < end.unwrap().number {
            let mut delivery: Delivery =
                self.ask(Request::Read { reader: "r".into(), after: self.link, place: None }).await;
            while !delivery.segments.is_empty() {
                let segment = Segment::take(&mut delivery.segments).unwrap();
                self.link = segment.link_after(self.link).unwrap();
                segments.push(segment);
            }
        }
        segments
    }
}

/// Each instance commits for itself, by a clock of its own.
async fn start_spread(world: &World) -> SimulatedCluster {
    let cluster = drains::start_with(world, 3, |it| {
        (it.routing.always_spread, it.stream.tick_period) = (true, 20 * MILLISECOND);
    })
    .await;
    cluster.node(world.random_in(1..4) as u16).jump_wall_clock(-100);
    cluster
}

async fn counters_rise_in_order(world: World) {
    world.force_buggify("stream: a member is asked late", 0.5);
    let cluster = &start_spread(&world).await;
    run(cluster, 1, "CREATE TABLE chain (id int PRIMARY KEY, n text); INSERT INTO chain VALUES (0, '100000'), (1, '100000')").await;
    let mut reader = Reader::subscribe(cluster).await;
    let count = async |instance| {
        let mut connection = connect(cluster, instance).await.ok()?;
        for id in 0..40 {
            let update = format!("UPDATE chain SET n = (n::int + 1)::text WHERE id = {}", id % 2);
            world
                .runtime()
                .timeout(20 * SECOND, connection.query(&[update.into()]))
                .await
                .ok()?
                .ok()?;
        }
        Some(())
    };
    let strike = async {
        world.sleep(world.random_duration(MILLISECOND..300 * MILLISECOND)).await;
        restart(cluster, world.random_in(1..4) as u16).await;
    };
    tokio::join!(biased; join_all([1, 2, 3].map(&count)), strike);
    world.heal_and_demand(PATIENCE, cluster.whole()).await;

    let (mut counters, mut closed) = (BTreeMap::new(), Time(0));
    for segment in reader.read_on().await {
        for commit in Commit::all_of(&segment.unpack().unwrap()).map(Result::unwrap) {
            assert!(commit.time() > closed, "a commit came after its time was closed");
            for row in commit.rows().unwrap() {
                let Some(digits) = row.value.windows(6).find(|it| it.starts_with(b"100")) else {
                    continue;
                };
                let (count, time) = counters.entry(row.key.to_vec()).or_insert((100_000, closed));
                *count += 1;
                assert_eq!(digits, count.to_string().as_bytes(), "a commit is out of order");
                assert!(std::mem::replace(time, commit.time()) <= *time, "the times have fallen");
            }
        }
        closed = segment.closed();
    }
    let stored =
        ask(&mut connect(cluster, 1).await.unwrap(), "SELECT n::int FROM chain ORDER BY id").await;
    assert_eq!(stored.results[0].concat(), Vec::from_iter(counters.values().map(|it| it.0)));
}

#[test]
fn the_stream_has_each_commit_once_after_and_no_earlier_than_those_that_it_rests_on() {
    simulate(0..8, counters_rise_in_order);
    catch_bug_by(Bug("StreamIgnoresPositions"), &["out of order"], 0..20, counters_rise_in_order);
    catch_bug_by(Bug("TickEndsRaggedly"), &["out of order"], 0..100, counters_rise_in_order);
    let symptoms = ["have fallen", "out of order"];
    catch_bug_by(Bug("CommitTimeIsLocal"), &symptoms, 0..20, counters_rise_in_order);
}

async fn numbers_are_drawn_before_they_are_used(world: World) {
    let cluster = &start_spread(&world).await;
    world.heal();
    let mut reader = Reader::subscribe(cluster).await;
    for instance in 1..=3 {
        run(cluster, instance, &format!("CREATE TABLE t{instance} (id serial PRIMARY KEY)")).await;
        for start in [1, 1_000_000] {
            run(
                cluster,
                instance % 3 + 1,
                &format!("SELECT setval('t{instance}_id_seq', {start})"),
            )
            .await;
            reader.read_on().await;
            for other in (1..=3).filter(|&it| it != instance) {
                cluster.node(other).jump_monotonic_clock(50 * MILLISECOND);
            }
            run(cluster, instance, &format!("INSERT INTO t{instance} DEFAULT VALUES")).await;
            let bodies =
                Vec::from_iter(reader.read_on().await.iter().map(|it| it.unpack().unwrap()));
            let commits =
                || bodies.iter().flat_map(|body| Commit::all_of(body)).map(Result::unwrap);
            assert!(commits().map(|it| it.time()).is_sorted(), "the times have fallen");
            assert_eq!(
                commits().last().unwrap().member.node.0,
                instance,
                "the row comes before its number"
            );
        }
    }
}

#[test]
fn no_moment_has_a_row_whose_number_its_sequence_has_yet_to_give() {
    simulate(0..2, numbers_are_drawn_before_they_are_used);
    catch_bug_by(
        Bug("DrawsWithoutClock"),
        &["before its number"],
        0..20,
        numbers_are_drawn_before_they_are_used,
    );
}

/// While no archiver runs, rows are loaded, their runs become needless, and the collector dies.
async fn large_work_is_archived_late(world: World) {
    let cluster = &start(&world, 1, |_| {}).await;
    let archive = Archive::begin(cluster).await;
    let first = archive.base().await;
    run(cluster, 1, "CREATE TABLE gone (LIKE counts INCLUDING ALL)").await;
    run(cluster, 1, "INSERT INTO gone SELECT * FROM counts").await;
    for table in ["gone", "counts"] {
        run(
            cluster,
            1,
            &format!("INSERT INTO {table} SELECT -i, 0, '' FROM generate_series(1, 5000) i"),
        )
        .await;
        run(cluster, 1, &format!("INSERT INTO {table} SELECT i, 0, repeat('y', 400) FROM generate_series(1001, 2200) i")).await;
    }
    for sql in
        ["DELETE FROM counts WHERE id % 7 = 0", &drains::increment(1002), &drains::increment(1002)]
    {
        run(cluster, 1, sql).await;
    }
    cluster.stack(1).unwrap().stream.catch_up().await;
    restart(cluster, 1).await;
    run(cluster, 1, "DROP TABLE gone").await;
    world.sleep(20 * SECOND).await;
    archive.verify(first).await;
    assert_eq!(archive.last_break(), None, "the archive was broken");
}

#[test]
fn the_rows_of_large_work_are_kept_until_they_are_archived() {
    let scenario = large_work_is_archived_late;
    simulate(0..2, scenario)
        .assert_reached(&["stream: a run was kept", "archive: a slice was copied"]);
    catch_bug_by(Bug("StreamForgetsAttachments"), &["was broken"], 0..10, scenario);
}

/// Returns the archive of some seconds of updates, and its backup's number.
async fn archive_of_updates(world: &World) -> (SimulatedCluster, Archive, u64) {
    let cluster = start(world, 1, |_| {}).await;
    let archive = Archive::begin(&cluster).await;
    let (first, keeping) = (archive.base().await, archive.keep());
    for round in 0..30 {
        run(&cluster, 1, &format!("UPDATE counts SET n = n + 1 WHERE id / 10 IN (0, {round})"))
            .await;
        world.sleep(300 * MILLISECOND).await;
    }
    drop(keeping);
    (cluster, archive, first)
}

async fn updates_are_restored(world: World) {
    let (cluster, archive, first) = archive_of_updates(&world).await;
    restart(&cluster, 1).await;
    archive.verify(first).await;
}

#[test]
fn bugs_of_the_archiver_and_of_the_restore_are_caught() {
    simulate(0..2, updates_are_restored);
    catch_bug_by(Bug("ArchiveConfirmsEarly"), &["unbroken archive"], 0..20, updates_are_restored);
    catch_bug_by(Bug("ApplierKeepsFirstChange"), &["other rows"], 0..20, updates_are_restored);
    catch_bug_by(Bug("AppliedBeforeWritten"), &["other rows"], 0..40, updates_are_restored);
    catch_bug_by(Bug("RestoreRepeatsMembers"), &["has lived before"], 0..20, updates_are_restored);
}

async fn flaws_are_named(world: World) {
    let (_cluster, archive, _) = archive_of_updates(&world).await;
    archive.catch_up().await;
    let sound = archive.files.files.lock().clone();
    let verify = async |name: &String, contents| {
        let mut files = sound.clone();
        files.remove(name);
        files.extend(Option::map(contents, |it| (name.clone(), it)));
        let store: Arc<dyn Store> = Arc::new(MemoryStore { files: files.into() });
        Route::plan(&*store, None, Goal::Latest)
            .await?
            .verify(&world.runtime(), &store, &Watched::default())
            .await
    };
    let volumes =
        Vec::from_iter(sound.iter().filter(|(name, file)| name.contains('/') && !file.is_empty()));
    let middle = volumes.len() / 2;
    let (name, file) = volumes[middle];
    let first: u64 = name.split('-').nth(1).unwrap().parse().unwrap();
    assert!(
        matches!(verify(name, None).await, Err(Error::Gap { segment, .. }) if segment == first)
    );
    let mut flipped = file.to_vec();
    flipped[world.random_in(0..file.len() as u64) as usize] ^= 1;
    for damaged in [flipped.into(), file.slice(..file.len() - 1), file.slice(..0)] {
        assert!(
            matches!(verify(name, Some(damaged)).await, Err(Error::Damaged(why)) if why.contains(name))
        );
    }
    let others = volumes[middle + 1].1.repeat(1000);
    assert!(
        matches!(verify(name, Some(others.into())).await, Err(Error::Damaged(_))),
        "other segments have passed"
    );
}

#[test]
fn a_gap_or_a_damaged_segment_is_an_error_that_names_it() {
    simulate(0..2, flaws_are_named);
    catch_bug_by(Bug("ReaderIgnoresLinks"), &["have passed"], 0..4, flaws_are_named);
}

/// Commits go on, the archive is broken for this reason, and it begins again.
async fn outrun(world: World, why: Break, change: fn(&mut Settings)) {
    let cluster = &start(&world, 1, change).await;
    let (archive, stack) = (Archive::begin(cluster).await, cluster.stack(1).unwrap());
    // A restarted archiver must not go back to this backup, whose place is in the broken stream.
    if world.seed() % 2 == 1 {
        crate::backups::take_into(cluster, &archive.files, &Watched::default()).await.unwrap();
    }
    let mut connection = connect(cluster, 1).await.unwrap();
    // However well they pack, each takes a block of a ring, and of the spool.
    for round in 0..1500 {
        assert_eq!(
            ask(&mut connection, &format!("INSERT INTO counts VALUES (-{round})")).await.error,
            None
        );
        if archive.last_break().is_some() {
            break;
        }
    }
    world.sleep(60 * SECOND).await;
    assert_eq!(archive.last_break(), Some(why), "it was not told");
    assert_eq!(stack.group.names("db/stream/spool").await.unwrap(), [""; 0]);
    let last_break = || stack.stream.status().unwrap().readers["a"].last_break;
    let first_break = last_break();
    archive.verify(0).await;
    assert!(why != Break::RedoLost || last_break() == first_break, "it broke a second time");
}

#[test]
fn an_archive_that_is_outrun_is_broken_and_holds_up_no_commit() {
    let by_the_ring = |world| {
        outrun(world, Break::RedoLost, |it| {
            (it.pages.redo.capacity_bytes, it.stream.tick_period) = (512 << 10, 20 * SECOND);
        })
    };
    simulate(0..2, by_the_ring);
    catch_bug_by(Bug("StreamSkipsLostRedo"), &["not told"], 0..4, by_the_ring);
    simulate(0..1, |world| {
        outrun(world, Break::TooFarBehind, |it| {
            (it.stream.spool_bytes, it.stream.tick_period) = (0, MILLISECOND);
        })
    });
}

#[test]
fn the_collector_does_not_queue_behind_the_files_of_compactions() {
    simulate(0..2, async |world: World| {
        let cluster = &start(&world, 1, |_| {}).await;
        let group = cluster.stack(1).unwrap().group.for_purpose(conclave_storage::Purpose::Tidying);
        let create = async |number| {
            group.create(&format!("run-{number}"), 0, conclave_storage::Options::database()).await
        };
        let subscribe = async {
            world.sleep(10 * MILLISECOND).await;
            Reader::subscribe(cluster).await;
            group.names("run-").await.unwrap().len()
        };
        let (files, earlier) = tokio::join!(biased; join_all((0..200).map(create)), subscribe);
        assert!(files.iter().all(Result::is_ok));
        assert!(earlier < 100, "it waited for {earlier} files");
    });
}

/// Holds back each of a backup's marks in the stream until the test lets it go.
struct LateMarks {
    source: Cluster,
    is_waiting: Watched<bool>,
}

impl Source for LateMarks {
    fn ask(
        &self,
        request: conclave_backup::Request,
        patience: std::time::Duration,
    ) -> BoxFuture<'_, Result<Bytes, Refusal>> {
        Box::pin(async move {
            if matches!(request, conclave_backup::Request::Stream(Request::Order(Order::Mark))) {
                self.is_waiting.set(true);
                self.is_waiting.wait_until(|is_waiting| !is_waiting).await;
            }
            self.source.ask(request, patience).await
        })
    }
}

#[test]
fn the_latest_moment_is_not_that_of_a_backup_whose_second_mark_the_archive_lacks() {
    simulate(0..2, async |world: World| {
        let (cluster, runtime) = (&start(&world, 1, |_| {}).await, world.runtime());
        let (archive, is_waiting) = (Archive::begin(cluster).await, Watched::new(false));
        let source = Cluster::reach(&runtime, &cluster.deployment, None).await.unwrap();
        let source = Arc::new(LateMarks { source, is_waiting: is_waiting.clone() });
        let (settings, progress) = Default::default();
        let backup =
            conclave_backup::take(&runtime, source, archive.files.clone(), &settings, &progress);
        let overtake = async {
            for _ in 0..2 {
                is_waiting.wait_until(|is_waiting| *is_waiting).await;
                run(cluster, 1, &drains::increment(1)).await;
                archive.catch_up().await;
                is_waiting.set(false);
            }
        };
        tokio::join!(biased; backup, world.within(PATIENCE, overtake)).0.unwrap();
        let sum = "SELECT sum(n)::bigint FROM counts";
        assert_eq!(
            crate::archive_events::answer_at(&world, &archive, Goal::Latest, sum).await,
            [2]
        );
    });
}

#[test]
fn the_archive_goes_with_the_last_backup_that_leads_into_it() {
    simulate(0..2, async |world: World| {
        let (cluster, archive, _) = archive_of_updates(&world).await;
        let earlier = Goal::At(world.runtime().wall_clock().into());
        let second =
            crate::backups::take_into(&cluster, &archive.files, &Watched::default()).await.unwrap();
        run(&cluster, 1, &drains::increment(1)).await;
        archive.catch_up().await;
        let store: Arc<dyn Store> = archive.files.clone();
        let before = store.list_in("stream/").await.unwrap().len();
        assert!(Route::plan(&*store, None, earlier).await.unwrap().base < second.number);
        Series::read(&*store).await.unwrap().keep_latest(&store, 1).await.unwrap();
        assert!(store.list_in("stream/").await.unwrap().len() < before - 2);
        assert!(matches!(Route::plan(&*store, None, earlier).await, Err(Error::BeforeBackups(_))));
        archive.verify(second.number).await;
    });
}

/// The reader is late, and a block of a segment is damaged while its other copy is away for long.
async fn rot_beside_an_absent_disk(world: World) {
    let impatient = |it: &mut Settings| it.storage.copy_patience = Some(12 * SECOND);
    let cluster = &drains::start_on(&world, (2, 6), impatient).await;
    world.heal();
    let mut reader = Reader::subscribe(cluster).await;
    run(cluster, 1, "CREATE TABLE archived (id int)").await;
    world.sleep(5 * SECOND).await;
    let group = cluster.stack(1).unwrap().group;
    let files = group.list_all().await.unwrap();
    let spool = files.iter().find(|it| it.name.starts_with("db/stream/spool")).unwrap();
    let copies = spool.extents().next().unwrap();
    let start = conclave_disk::RESERVED_BYTES + u64::from(copies[0].extent) * group.extent_size();
    let damage = [[0, 0xa5][world.seed() as usize % 2]; BLOCK_SIZE];
    cluster.disk(copies[1].disk.0).kill();
    cluster.drive(copies[0].disk.0).poke(start + BLOCK_SIZE as u64, &damage);
    world.sleep(30 * SECOND).await;
    world.heal_and_demand(PATIENCE, cluster.whole()).await;
    reader.read_on().await;
}

#[test]
fn no_timer_gives_up_the_last_sound_copy_of_a_segment() {
    simulate(0..4, rot_beside_an_absent_disk)
        .assert_reached(&["storage: an absent disk may have the last sound copy"]);
    catch_bug_by(Bug("TimerGivesUpLastCopy"), &["Lost"], 0..4, rot_beside_an_absent_disk);
}

#[test]
fn a_sound_spool_leaves_a_dead_disk() {
    simulate(0..2, |world| async move {
        let impatient = |it: &mut Settings| it.storage.copy_patience = Some(12 * SECOND);
        let cluster = &drains::start_on(&world, (2, 6), impatient).await;
        world.heal();
        let (mut reader, stack) = (Reader::subscribe(cluster).await, cluster.stack(1).unwrap());
        let files = stack.group.list_all().await.unwrap();
        let spool = files.iter().find(|it| it.name.starts_with("db/stream/spool")).unwrap();
        let dead = spool.extents().next().unwrap()[0].disk;
        cluster.disk(dead.0).kill();
        world
            .until(PATIENCE, || !stack.membership.view().mirror_sets.concat().contains(&dead))
            .await;
        reader.read_on().await;
    });
}

#[test]
fn a_reader_that_is_away_outlasts_a_hundred_cold_starts() {
    simulate(0..1, async |world: World| {
        let cluster = &start(&world, 1, |it| it.stream.spool_bytes = 128 << 20).await;
        Reader::subscribe(cluster).await;
        for count in 0..100 {
            restart(cluster, 1).await;
            run(cluster, 1, &drains::increment(1)).await;
            world.sleep(SECOND).await;
            let reader = cluster.stack(1).unwrap().stream.status().unwrap().readers["r"];
            assert_eq!(reader.last_break, None, "after {count} starts");
        }
    });
}

#[test]
fn no_ring_is_discarded_before_the_stream_has_its_logs() {
    simulate(0..8, async |world: World| {
        let cluster = &start(&world, 3, |it| it.stream.tick_period = 60 * SECOND).await;
        Reader::subscribe(cluster).await;
        let control = cluster.stack(1).unwrap().membership.view().control.node;
        let (runtime, leaver) = (world.runtime(), conclave_types::NodeId(control.0 % 3 + 1));
        let session =
            conclave_instance::admin::Session::attach(&runtime, &cluster.deployment, Some(control));
        let mut session = session.await.unwrap();
        run(cluster, leaver.0, &drains::increment(1)).await;
        let node = cluster.node(leaver.0);
        world.observe(move |_, conclave_simulator::Probe(name)| {
            if *name == "stream: a segment is about to be written" {
                node.kill();
            }
        });
        for disk in 1..=4 {
            let latency = MILLISECOND..MILLISECOND * (2 + 5 * (world.seed() as u32 % 8));
            cluster
                .drive(disk)
                .set_speed(conclave_simulator::DeviceSpeed { latency, ..Default::default() });
        }
        while !session.discard_ring(leaver).await.unwrap() {
            cluster.node(leaver.0).kill();
            world.sleep(SECOND).await;
        }
        world.sleep(90 * SECOND).await;
        let status = cluster.stack(control.0).unwrap().stream.status().unwrap();
        assert_eq!(status.readers["r"].last_break, None);
    });
}
