//! `check`, the scrub and changes of disks, on a database whose runs come and go.

use conclave_disk::RESERVED_BYTES;
use conclave_instance::admin::Session;
use conclave_instance::check::CheckReport;
use conclave_instance::scrub::{Order, Pass};
use conclave_instance::testing::SimulatedCluster;
use conclave_runs::RunMeta;
use conclave_runtime::{Task, Watched};
use conclave_simulator::{Drive, Process, World, simulate};
use conclave_storage::{NewDisk, Options, Priority, Reshape};
use conclave_tree::{Generation, TreeId};
use conclave_types::{BLOCK_SIZE, DiskId};

use crate::drains::{self, ask, code, connect};
use crate::run::{MILLISECOND, PATIENCE, SECOND};

const BATCH: i64 = 10;

/// Inserts rows until it is told to stop, and returns how many.
struct Writer(Watched<bool>, Task<i64>);

impl Writer {
    fn start(cluster: &SimulatedCluster) -> Self {
        let (is_stopped, cluster) = (Watched::new(false), cluster.clone());
        let (stop, runtime) = (is_stopped.clone(), cluster.world.runtime());
        let write = async move {
            let (mut connection, mut rows) = (connect(&cluster, 1).await.unwrap(), 0);
            while !stop.get() {
                let insert = format!(
                    "INSERT INTO notes SELECT i * 7919 % 100003, i, repeat('x', 100) \
                     FROM generate_series({rows}, {rows} + {BATCH} - 1) i"
                );
                assert_eq!(ask(&mut connection, &insert).await.error, None);
                rows += BATCH;
                cluster.world.sleep(100 * MILLISECOND).await;
            }
            rows
        };
        Self(is_stopped, runtime.spawn_owned(write))
    }

    async fn finish(self, cluster: &SimulatedCluster) -> i64 {
        self.0.set(true);
        let rows = self.1.await.unwrap();
        cluster.world.sleep(10 * SECOND).await;
        assert_eq!(count(cluster).await, Ok(rows));
        rows
    }
}

async fn start(world: &World) -> (SimulatedCluster, Writer) {
    let cluster = drains::start_with(world, 2, |settings| {
        settings.compaction = conclave_compaction::Settings::small();
        settings.transaction.runs = conclave_runs::Settings::small();
        settings.storage.extent_size = 64 << 10;
    })
    .await;
    let create =
        "DROP TABLE counts; CREATE TABLE notes (id int PRIMARY KEY, tag int UNIQUE, text text)";
    assert_eq!(ask(&mut connect(&cluster, 1).await.unwrap(), create).await.error, None);
    let writer = Writer::start(&cluster);
    world.sleep(3 * SECOND).await;
    (cluster, writer)
}

async fn start_at_rest(world: &World) -> (SimulatedCluster, i64) {
    let (cluster, writer) = start(world).await;
    let rows = writer.finish(&cluster).await;
    (cluster, rows)
}

async fn count(cluster: &SimulatedCluster) -> Result<i64, String> {
    let mut connection = connect(cluster, 2).await.unwrap();
    let reply = ask(&mut connection, "SELECT count(text) FROM notes").await;
    code(&reply).map_or_else(|| Ok(reply.results[0][0][0]), |code| Err(code.to_owned()))
}

async fn attach(cluster: &SimulatedCluster) -> Session {
    Session::attach(&cluster.world.runtime(), &cluster.deployment, None).await.unwrap()
}

async fn check(cluster: &SimulatedCluster, repair: bool) -> CheckReport {
    attach(cluster).await.check(repair).await.unwrap()
}

pub async fn scrub(cluster: &SimulatedCluster) -> Pass {
    let order = |order| (1..=2).find_map(|id| cluster.stack(id)?.scrubber.order(order));
    cluster.world.until(PATIENCE, || order(Order::Look).is_some()).await;
    order(Order::Run { bytes_per_second: 1 << 30 });
    cluster.world.until(PATIENCE, || order(Order::Look).unwrap().running.is_none()).await;
    order(Order::Look).unwrap().last.unwrap()
}

#[track_caller]
fn assert_only_problem(report: &CheckReport, text: &str) {
    let is_found = match &report.problems[..] {
        [only] => only.description.contains(text),
        [cause, effect] => {
            cause.description.contains(text)
                && ["no sound copy", "has no file", "its manifest has only"].contains(&text)
                && effect.description.starts_with("table notes cannot be read in full")
        }
        _ => false,
    };
    assert!(is_found && !report.sound, "{report:?}");
}

async fn largest_run(cluster: &SimulatedCluster) -> (TreeId, RunMeta) {
    let manifests = cluster.stack(1).unwrap().database.read_manifests().await.unwrap();
    let (&tree, manifest) = manifests.iter().max_by_key(|it| it.1.levels.bytes()).unwrap();
    let metas = manifest.levels.runs().map(|(_, run)| run.meta().clone());
    (tree, metas.max_by_key(|meta| meta.blocks).unwrap())
}

async fn copies_of(cluster: &SimulatedCluster, run: &RunMeta, block: u64) -> Vec<(Drive, u64)> {
    let group = cluster.stack(1).unwrap().group;
    let (files, size) = (group.list().await.unwrap(), group.extent_size());
    let file = files.iter().find(|file| file.name == run.id.file_name()).unwrap();
    let offset = block * BLOCK_SIZE as u64;
    let mirrors = file.extents().nth((offset / size) as usize).unwrap();
    let place = |extent: u32| RESERVED_BYTES + u64::from(extent) * size + offset % size;
    mirrors.iter().map(|it| (cluster.drive(it.disk.0), place(it.extent))).collect()
}

#[test]
fn a_bad_copy_of_a_run_is_found_and_repaired_and_the_loss_of_all_is_reported() {
    simulate(0..4, |world| async move {
        let (cluster, _) = start_at_rest(&world).await;
        let (_, run) = largest_run(&cluster).await;
        let copies = copies_of(&cluster, &run, world.random_in(0..run.blocks)).await;
        let rot = |copy: usize| match world.seed() % 2 {
            0 => copies[copy].0.corrupt(copies[copy].1),
            _ => copies[copy].0.poke(copies[copy].1, &[0; BLOCK_SIZE]),
        };
        // An instance that loads the run into its memory may come upon the block first, and repair it.
        let repaired = || world.probe_count("runs: a block was mended from its mirror");
        let report = loop {
            rot(1);
            let (before, report) = (repaired(), check(&cluster, false).await);
            if !report.problems.is_empty() || repaired() == before {
                break report;
            }
        };
        assert_only_problem(&report, "a damaged copy");
        rot(1);
        assert!(check(&cluster, true).await.sound);
        let pass = loop {
            rot(0);
            let (before, pass) = (repaired(), scrub(&cluster).await);
            if pass.repaired > 0 || repaired() == before {
                break pass;
            }
        };
        assert_eq!((pass.repaired, pass.unrepairable), (1, 0), "{pass:?}");
        let report = check(&cluster, false).await;
        assert!(report.problems.is_empty() && report.runs > 0 && report.unlisted_runs == 0);

        (0..2).for_each(rot);
        assert_only_problem(&check(&cluster, true).await, "no sound copy");
        assert_eq!(scrub(&cluster).await.unrepairable, 1);
    });
}

/// Its checksums are sound, so only a comparison with the rows can show it.
#[test]
fn a_filter_that_lacks_a_key_is_found() {
    simulate(0..2, |world| async move {
        let (cluster, _) = start_at_rest(&world).await;
        let (_, run) = largest_run(&cluster).await;
        let file = cluster.stack(1).unwrap().group.open_file(&run.id.file_name()).await.unwrap();
        // The first segment's filter ends the block that follows its rows.
        let (place, payload) =
            (conclave_runs::Settings::small().segment_blocks as u64, BLOCK_SIZE - 4);
        let offset = place * BLOCK_SIZE as u64;
        let mut block = file.read(offset, payload + 4, Priority::Read).await.unwrap().to_vec();
        let end = block[..payload].iter().rposition(|&byte| byte != 0).unwrap();
        block[end - 40..=end].iter_mut().for_each(|byte| *byte = world.random_in(0..256) as u8);
        let identity = [conclave_runs::FORMAT.into(), run.id.number, place].map(u64::to_le_bytes);
        let sum = crc32c::crc32c(&[identity.as_flattened(), &block[..payload]].concat());
        block[payload..].copy_from_slice(&sum.to_le_bytes());
        assert!(conclave_runs::verify_block(run.id, place, &block));
        file.write(offset, block.into(), Priority::Read).await.unwrap();

        assert_only_problem(&check(&cluster, false).await, "its filter lacks a key");
        assert!(scrub(&cluster).await.problems[0].contains("its filter lacks a key"));
    });
}

#[test]
fn a_run_without_a_file_and_a_file_without_an_owner_are_reported() {
    simulate(0..4, |world| async move {
        let (cluster, rows) = start_at_rest(&world).await;
        let ((_, run), group) = (largest_run(&cluster).await, cluster.stack(1).unwrap().group);
        group.create("db/stray", 1 << 20, Options::database()).await.unwrap();
        assert_only_problem(&check(&cluster, false).await, "no file of the database");
        assert_eq!(scrub(&cluster).await.unrepairable, 1);
        group.delete("db/stray").await.unwrap();

        group.delete(&run.id.file_name()).await.unwrap();
        assert_only_problem(&check(&cluster, true).await, "has no file");
        assert!(scrub(&cluster).await.problems[0].contains("has no file"));
        // An instance that has the run's blocks in its cache still has every row.
        let warm = count(&cluster).await;
        assert!([Ok(rows), Err("XX001".to_owned())].contains(&warm), "{warm:?} of {rows} rows");
        (1..=2).for_each(|id| cluster.stack(id).unwrap().database.runs().set_memory(0));
        assert_eq!(count(&cluster).await, Err("XX001".to_owned()));
        cluster.node(2).kill();
        world.sleep(SECOND).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        world.sleep(3 * SECOND).await;
        assert_eq!(count(&cluster).await, Err("XX001".to_owned()));
    });
}

#[test]
fn a_leaf_that_is_ahead_of_its_manifest_is_reported() {
    simulate(0..1, |world| async move {
        let (cluster, _) = start_at_rest(&world).await;
        let ((tree, _), forest) = (largest_run(&cluster).await, cluster.stack(1).unwrap().forest);
        let keep_all = |_: &conclave_tree::Leaf| |_: conclave_tree::Key, _: &[u8]| false;
        let flush = (Generation(1 << 20), &conclave_types::KeyRange::all());
        forest.trim((tree, &[]), flush, keep_all).await.unwrap();
        assert_only_problem(&check(&cluster, false).await, "its manifest has only");
    });
}

async fn reshape(cluster: &SimulatedCluster, add: Option<u16>, remove: Option<u16>) {
    let (config, remove) = (&cluster.deployment.config, remove.map(DiskId));
    let add = add.map(|id| {
        let mut disk = config.next_disk(DiskId(id), None, remove);
        disk.failure_group = remove.map_or(id, |old| config.disk(old).unwrap().failure_group);
        disk.address.host = format!("disk{id}");
        cluster.add_disk_server(&disk);
        let (address, failure_group) = (disk.address.to_string(), disk.failure_group);
        NewDisk {
            id: disk.id,
            address,
            failure_group,
            capacity_bytes: disk.size.0,
            holds_data: true,
        }
    });
    cluster.world.sleep(SECOND).await;
    let mut session = attach(cluster).await;
    let bytes_per_second = Some(*cluster.world.choose(&[2, 64]) << 20);
    session.reshape(Reshape { add, remove, bytes_per_second, ..Reshape::default() }).await.unwrap();
    while session.rebalancing().await.unwrap().is_some() {
        cluster.world.sleep(200 * MILLISECOND).await;
    }
}

#[test]
fn disks_are_moved_replaced_and_resynced_while_runs_come_and_go() {
    simulate(0..6, |world| async move {
        let (cluster, writer) = start(&world).await;
        let assert_sound = async || {
            let (report, pass) = (check(&cluster, false).await, scrub(&cluster).await);
            assert!(report.problems.is_empty() && report.unchecked_disks.is_empty(), "{report:?}");
            assert_eq!((pass.repaired, pass.unrepairable), (0, 0), "{pass:?}");
        };
        for is_wiped in [false, true] {
            cluster.disk(2).kill();
            world.sleep(2 * SECOND).await;
            is_wiped.then(|| cluster.drive(2).wipe());
            cluster.disk(2).restart();
            world.sleep(SECOND).await;
            world.within(PATIENCE, cluster.whole()).await;
            world.within(PATIENCE, assert_sound()).await;
        }
        for (add, remove) in [(Some(5), Some(1)), (Some(6), None), (None, Some(3))] {
            world.within(PATIENCE, reshape(&cluster, add, remove)).await;
            world.within(PATIENCE, assert_sound()).await;
        }
        writer.finish(&cluster).await;
    })
    .assert_reached(&["compaction: published"]);
}

/// No log could redo a run. So a disk that lacks one must never pass for a disk that has only restarted.
#[test]
fn a_disk_that_comes_back_without_the_last_run_is_resynced_although_all_have_restarted() {
    simulate(0..8, |world| async move {
        let (cluster, rows) = start_at_rest(&world).await;
        let ((tree, _), stack) = (largest_run(&cluster).await, cluster.stack(1).unwrap());
        let insert = "INSERT INTO notes VALUES (-1, -1, 'last')";
        assert_eq!(ask(&mut connect(&cluster, 1).await.unwrap(), insert).await.error, None);
        let disk = 1 + world.seed() as u16 % 4;
        let old = cluster.drive(disk).snapshot();
        stack.compactor.flush(tree).await.unwrap();
        [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::cut_power);
        cluster.drive(disk).restore(old);
        world.sleep(SECOND).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_eq!(check(&cluster, false).await.problems, []);
        assert_eq!(count(&cluster).await, Ok(rows + 1));
    });
}
