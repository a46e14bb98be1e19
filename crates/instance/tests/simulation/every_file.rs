//! Every kind of file on the disks outlasts damage to one copy, whatever then befalls another.

use std::sync::Arc;

use conclave_instance::admin::Session;
use conclave_instance::scrub::Order;
use conclave_instance::testing::{Role, SimulatedCluster};
use conclave_instance::{Settings, Stack};
use conclave_simulator::{World, simulate};
use conclave_storage::{FileMap, Options, Priority};
use conclave_types::BLOCK_SIZE;

use crate::archive_rules::{Reader, run};
use crate::drains::{self, increment};
use crate::files::inside;
use crate::run::{MILLISECOND, PATIENCE, SECOND};
use crate::switchovers::{Sites, query};

const SUM: &str = "SELECT sum(n)::bigint FROM counts";

const KINDS: [&str; 7] = ["plain", "pages", "witness", "redo", "run", "spool", "register"];

/// Rot or a dropped write, and then one of three events.
const CASES: u64 = 6;

/// A new role does not compile until it has a test.
fn kind_of(file: &FileMap) -> &'static str {
    match Role::of(file).unwrap() {
        Role::Plain => "plain",
        Role::Pages => "pages",
        Role::Witness => "witness",
        Role::Redo(_) => "redo",
        Role::Run(_) => "run",
        Role::Stream => {
            let kind = ["spool", "register", "inbox", "discarded"]
                .into_iter()
                .find(|it| file.name.contains(it));
            kind.unwrap_or("untested")
        }
        // The tests of `conclave_pages` can strand a page.
        Role::StrandedRedo => "stranded",
        // And they can slow a pair.
        Role::OffloadedPages => "offloaded",
        Role::ScrubBookmark => "dispensable",
    }
}

fn impatient(settings: &mut Settings) {
    settings.storage.copy_patience = Some(12 * SECOND);
    settings.stream.tick_period = 200 * MILLISECOND;
    settings.compaction = conclave_compaction::Settings::small();
}

async fn file_of(stack: Stack, kind: &str) -> Arc<FileMap> {
    let files = inside(stack, |it| async move { it.group.list().await }).await.unwrap().unwrap();
    let found = files.iter().rfind(|file| kind_of(file) == kind).expect("there is such a file");
    assert!(kind != "register" || files.iter().all(|file| kind_of(file) != "untested"));
    found.clone()
}

/// Strikes the first, the last or all of the written blocks in one copy of the first extent. Returns a disk with another.
fn damage(cluster: &SimulatedCluster, file: &FileMap, extent_size: u64) -> u16 {
    let (world, copies) = (&cluster.world, file.extents().next().unwrap());
    let drive = cluster.drive(copies[0].disk.0);
    let start = conclave_disk::RESERVED_BYTES + u64::from(copies[0].extent) * extent_size;
    let blocks = (start..start + extent_size.min(file.size)).step_by(BLOCK_SIZE);
    let written =
        Vec::from_iter(blocks.filter(|&it| drive.peek(it, BLOCK_SIZE) != [0; BLOCK_SIZE][..]));
    for &offset in *world.choose(&[&written[..1], &written[written.len() - 1..], &written[..]]) {
        let mut block = drive.peek(offset, BLOCK_SIZE).to_vec();
        match world.seed() % 2 {
            0 => block[30] ^= 1,
            _ => block.fill(0),
        }
        drive.poke(offset, &block);
    }
    copies[1].disk.0
}

async fn recover(cluster: &SimulatedCluster) {
    cluster.disks().iter().for_each(|disk| disk.revive());
    cluster.world.sleep(5 * SECOND).await;
    cluster.world.within(PATIENCE, cluster.whole()).await;
}

async fn repair(cluster: &SimulatedCluster) {
    let runtime = cluster.world.runtime();
    let attaching = conclave_instance::admin::Session::attach(&runtime, &cluster.deployment, None);
    let report = attaching.await.unwrap().check(true).await.unwrap();
    assert!(report.sound, "{report:?}");
}

async fn befall(cluster: &SimulatedCluster, disk: u16, event: u64) {
    let world = &cluster.world;
    if event == 2 {
        repair(cluster).await;
    }
    cluster.disk(disk).kill();
    world.sleep(3 * SECOND).await;
    match event {
        0 => cluster.nodes().iter().for_each(|node| drop(node.restart())),
        // Its copies are moved, as far as they can be.
        1 => world.sleep(30 * SECOND).await,
        _ => cluster.drive(disk).wipe(),
    }
    world.sleep(6 * SECOND).await;
    recover(cluster).await;
}

#[test]
fn no_file_of_a_primary_loses_its_last_sound_copy() {
    simulate(0..KINDS.len() as u64 * CASES, async |world: World| {
        let cluster = &drains::start_on(&world, (2, 6), impatient).await;
        world.heal();
        world.drop_observers();
        let (mut late, mut prompt) =
            (Reader::subscribe(cluster).await, Reader::subscribe(cluster).await);
        run(cluster, 1, "CREATE TABLE old AS SELECT id, filler FROM counts").await;
        let stack = cluster.stack(1).unwrap();
        inside(stack.clone(), crate::backlog::flush_all).await.unwrap().unwrap();
        let write = |it: Stack| async move {
            let file = it.group.create("plain", 9000, Options::plain()).await?;
            file.write(0, vec![7; 9000].into(), Priority::Read).await
        };
        inside(stack.clone(), write).await.unwrap().unwrap();
        for row in 1..=9 {
            run(cluster, 1, &increment(row)).await;
            world.sleep(SECOND).await;
        }
        let links =
            |all: Vec<conclave_stream::Segment>| Vec::from_iter(all.iter().map(|it| it.link()));
        let shown = links(prompt.read_on().await);
        let kind = KINDS[(world.seed() / CASES) as usize % KINDS.len()];
        let other =
            damage(cluster, &*file_of(stack.clone(), kind).await, stack.group.extent_size());
        befall(cluster, other, world.seed() % CASES / 2).await;

        let sums = format!("{SUM}; SELECT count(*) FROM counts FULL JOIN old USING (id, filler)");
        assert_eq!(query(cluster, 2, &sums).await, [9, drains::ROWS as i64]);
        let read = |it: Stack| async move {
            it.group.open_file("plain").await?.read(0, 9000, Priority::Read).await
        };
        assert_eq!(inside(cluster.stack(1).unwrap(), read).await.unwrap().unwrap(), [7; 9000][..]);
        assert!(links(late.read_on().await).starts_with(&shown), "the stream has changed");
        repair(cluster).await;
    });
}

#[test]
fn a_half_applied_batch_outlasts_damage_beside_an_absent_disk() {
    simulate(0..CASES, async |world: World| {
        let layout =
            conclave_instance::config::Layout { instances: 2, disks: 6, ..Default::default() };
        let sites @ Sites { first, second, .. } = &Sites::start_as(&world, layout, impatient).await;
        crate::standbys::demand_equality(first, second).await;
        run(first, 1, "UPDATE counts SET n = 1 WHERE id <= 9").await;
        first.stack(1).unwrap().stream.catch_up().await;
        let stack = second.stack(1).unwrap();
        let inbox = file_of(stack.clone(), "inbox").await;
        sites.until("standby: a batch was begun", sites.relay()).await;
        [first.nodes(), second.nodes()].concat().iter().for_each(|node| node.kill());
        second.disk(damage(second, &inbox, stack.group.extent_size())).kill();
        second.nodes().iter().for_each(|node| node.revive());
        world.sleep([8, 40][world.seed() as usize / 2 % 2] * SECOND).await;
        recover(second).await;
        assert_eq!(query(second, 1, SUM).await, [9]);
        sites.promote(&*sites.pair().standby).await;
    })
    .assert_reached(&["standby: a batch was finished from the inbox"]);
}

const LOAD: &str =
    "CREATE TABLE gone AS SELECT sha512(i::text::bytea) FROM generate_series(1, 100000) i";

/// Returns a cluster whose only runs are kept for its reader.
async fn keep_runs_for_a_reader(world: &World) -> SimulatedCluster {
    let cluster =
        drains::start_on(world, (1, 6), |it| it.storage.copy_patience = Some(12 * SECOND)).await;
    world.heal();
    world.drop_observers();
    Reader::subscribe(&cluster).await;
    run(&cluster, 1, LOAD).await;
    run(&cluster, 1, "DROP TABLE gone").await;
    world.until(PATIENCE, || world.probe_count("stream: a run was kept") > 0).await;
    world.sleep(SECOND).await;
    cluster
}

#[test]
fn a_check_finds_damage_in_a_run_that_only_a_reader_needs() {
    simulate(0..2, async |world: World| {
        let cluster = &keep_runs_for_a_reader(&world).await;
        let (stack, runtime) = (cluster.stack(1).unwrap(), world.runtime());
        let file = file_of(stack.clone(), "run").await;
        let mut session = Session::attach(&runtime, &cluster.deployment, None).await.unwrap();
        assert!(session.check(false).await.unwrap().sound);
        let copies = file.extents().next().unwrap();
        for (count, copy) in (1..).zip(copies.iter()) {
            let start = u64::from(copy.extent) * stack.group.extent_size();
            let offset = conclave_disk::RESERVED_BYTES + start + BLOCK_SIZE as u64;
            cluster.drive(copy.disk.0).poke(offset, &[7; BLOCK_SIZE]);
            let report = session.check(count == copies.len()).await.unwrap();
            let is_named = report.problems.iter().any(|it| it.description.contains("stream"));
            assert!(is_named && !report.sound, "{report:?}");
        }
    });
}

#[test]
fn a_run_that_only_a_reader_needs_is_scrubbed_and_moved_off_a_dead_disk() {
    simulate(0..4, async |world: World| {
        let cluster = &keep_runs_for_a_reader(&world).await;
        let stack = cluster.stack(1).unwrap();
        let file = file_of(stack.clone(), "run").await;
        let disk = file.extents().next().unwrap()[1].disk;
        if world.seed() < 2 {
            damage(cluster, &file, stack.group.extent_size());
            stack.scrubber.order(Order::Run { bytes_per_second: 1 << 30 });
            let pass = || {
                stack
                    .scrubber
                    .order(Order::Look)
                    .and_then(|it| it.last)
                    .filter(|it| it.repaired > 0)
            };
            return world.until(PATIENCE, || pass().is_some()).await;
        }
        cluster.disk(disk.0).kill();
        world.sleep(90 * SECOND).await;
        let moved = file_of(cluster.stack(1).unwrap(), "run").await;
        assert!(moved.name == file.name && moved.extents().flatten().all(|it| it.disk != disk));
    });
}

#[test]
fn runs_that_are_kept_for_a_reader_give_way_as_soon_as_room_is_short() {
    simulate(0..2, async |world: World| {
        let stack = keep_runs_for_a_reader(&world).await.stack(1).unwrap();
        let fill = |Stack { group, runtime, .. }: Stack| async move {
            let disks = group.status().await?;
            let size =
                (disks.free_bytes() - disks.headroom_bytes() - disks.capacity_bytes() / 10) / 2;
            group.create("ballast", size, Options::plain()).await?;
            runtime.sleep(SECOND / 2).await;
            group.names("db/runs/").await
        };
        assert_eq!(inside(stack, fill).await.unwrap().unwrap(), [""; 0]);
    })
    .assert_reached(&["stream: a kept run gave way"]);
}
