//! An archive through what operators do, and what befalls their files and disks.

use std::sync::Arc;

use conclave_backup::{Error, Goal, MemoryStore, Route};
use conclave_instance::Stop;
use conclave_instance::admin::Session;
use conclave_instance::backup::Cluster;
use conclave_instance::testing::SimulatedCluster;
use conclave_simulator::{World, simulate};
use conclave_storage::{NewDisk, Reshape};
use conclave_stream::{Applier, Break};
use conclave_tree::{Operation, Row};
use conclave_types::{Direction, DiskId, NodeId};

use crate::archive_rules::{run, start};
use crate::archives::{Archive, restore};
use crate::backups::elsewhere;
use crate::drains::{Clients, ask, connect, increment};
use crate::run::{MILLISECOND, PATIENCE, SECOND};

const SUM: &str = "SELECT sum(n)::bigint FROM counts";

/// One at which nothing happens.
async fn quiet_moment(world: &World) -> Goal {
    world.sleep(SECOND).await;
    let now = world.runtime().wall_clock().into();
    world.sleep(SECOND).await;
    Goal::At(now)
}

/// What `sql` gives after a restore.
pub async fn answer_at(world: &World, archive: &Archive, goal: Goal, sql: &str) -> Vec<i64> {
    let (route, files) =
        (Route::plan(&*archive.files, None, goal).await.unwrap(), archive.files.clone());
    elsewhere(world.runtime().random(), |world| async move {
        let restored = restore(world, files, route).await;
        restored.world.within(PATIENCE, restored.check(false)).await;
        let reply = ask(&mut connect(&restored.cluster, 1).await.unwrap(), sql).await;
        assert_eq!(reply.error, None);
        reply.results.concat().concat()
    })
}

async fn count_to(cluster: &SimulatedCluster, archive: &Archive, count: u64) {
    for row in 1..=count {
        run(cluster, 1, &increment(row)).await;
        archive.catch_up().await;
    }
}

#[test]
fn the_latest_moment_of_an_archive_that_has_lost_its_end_is_an_error() {
    simulate(0..2, async |world: World| {
        let cluster = &start(&world, 1, |_| {}).await;
        let archive = Archive::begin(cluster).await;
        count_to(cluster, &archive, 3).await;
        let moment = quiet_moment(&world).await;
        archive.catch_up().await;
        let sound = archive.files.files.lock().clone();
        let last =
            sound.iter().rfind(|(name, file)| name.contains('/') && !file.is_empty()).unwrap().0;
        for (from, loses_the_mark) in [(&last[..], false), ("stream/", false), (last, true)] {
            let mut files = sound.clone();
            files.retain(|name, _| **name < *from && !(loses_the_mark && name == "end-of-stream"));
            let store = MemoryStore { files: files.into() };
            assert!(Route::plan(&store, None, moment).await.is_err());
            let Err(Error::Gap { reach, .. } | Error::Endless(reach)) =
                Route::plan(&store, None, Goal::Latest).await
            else {
                panic!("the loss of the files from {from} on has passed");
            };
            Route::plan(&store, None, Goal::At(reach)).await.unwrap();
        }
    });
}

#[test]
fn disks_that_are_put_back_break_the_archive_and_both_histories_can_be_restored() {
    simulate(0..4, async |world: World| {
        let cluster = &start(&world, 1, |_| {}).await;
        let archive = &Archive::begin(cluster).await;
        let processes = [cluster.nodes(), cluster.disks()].concat();
        let stop = || processes.iter().for_each(|it| it.cut_power());
        let go_on = async || {
            processes.iter().for_each(|it| it.revive());
            world.sleep(3 * SECOND).await;
            world.within(PATIENCE, cluster.whole()).await;
        };
        stop();
        let past = [1, 2, 3, 4].map(|disk| (cluster.drive(disk), cluster.drive(disk).snapshot()));
        go_on().await;
        count_to(cluster, archive, 3).await;
        let first = quiet_moment(&world).await;
        archive.catch_up().await;
        let mut baseless = archive.files.files.lock().clone();

        stop();
        world.drop_observers();
        past.into_iter().for_each(|(drive, contents)| drive.restore(contents));
        go_on().await;
        // The new history may have more segments than the old one, or fewer.
        let count = [1, 40][world.seed() as usize % 2];
        for _ in 0..count {
            run(cluster, 1, &increment(9)).await;
            world.sleep(SECOND / 2).await;
        }
        let between = quiet_moment(&world).await;
        archive.catch_up().await;
        assert_eq!(archive.last_break(), Some(Break::Forked));
        assert!(Route::plan(&*archive.files, None, between).await.is_err());
        assert_eq!(answer_at(&world, archive, first, SUM).await, [3]);
        assert_eq!(answer_at(&world, archive, Goal::Latest, SUM).await, [count]);

        let files = archive.files.files.lock().clone().into_iter();
        baseless.extend(files.filter(|(name, _)| name.contains("stream")));
        let plan = Route::plan(&MemoryStore { files: baseless.into() }, None, Goal::Latest).await;
        assert!(matches!(plan, Err(Error::Baseless(_))), "the old history passes for the latest");
    });
}

#[test]
fn two_archives_go_on_unbroken_while_an_instance_is_removed() {
    simulate(0..4, async |world: World| {
        let cluster = &start(&world, 3, |it| it.routing.always_spread = true).await;
        let eager = Archive::begin(cluster).await;
        let (keeping, clients) = (eager.keep(), Clients::start(cluster));
        let idle = Archive::begin_as(cluster, "b").await;
        let bases = [eager.base().await, idle.base().await];
        if world.seed() % 2 == 1 {
            world.within(PATIENCE, cluster.stop(3, Stop::Drain)).await;
        }
        cluster.node(3).kill();
        world.sleep(SECOND).await;
        let mut session =
            Session::attach(&world.runtime(), &cluster.deployment, Some(NodeId(1))).await.unwrap();
        assert_eq!(world.within(PATIENCE, session.discard_ring(NodeId(3))).await, Ok(true));
        cluster.node(3).revive();
        world.sleep(3 * SECOND).await;
        world.within(PATIENCE, cluster.whole()).await;
        clients.finish(cluster).await;
        drop(keeping);
        for (archive, base) in [eager, idle].iter().zip(bases) {
            archive.verify(base).await;
            assert_eq!(archive.last_break(), None);
        }
    });
}

#[test]
fn each_moment_has_the_rows_that_its_horizon_kept() {
    simulate(0..3, async |world: World| {
        let cluster = &start(&world, 2, |it| {
            it.compaction = conclave_compaction::Settings::small();
            (it.storage.extent_size, it.transaction.runs.run_bytes) = (64 << 10, 48 << 10);
        })
        .await;
        run(cluster, 1, "CREATE TABLE paid (id int PRIMARY KEY, token int UNIQUE, day int NOT NULL, note text)").await;
        let fill = |day| {
            format!(
                "INSERT INTO paid SELECT n, -n, {day} + n % 4, repeat('x', (n % 99 = 0)::int * 5000 + 200) \
                 FROM generate_series(1, 1500) n WHERE {day} = 0 OR n % 4 < 2"
            )
        };
        run(cluster, 1, &fill(0)).await;
        let (archive, mut moments) = (Archive::begin(cluster).await, Vec::new());
        let (first, keeping) = (archive.base().await, archive.keep());
        let sums = "SELECT count(*), sum(day), sum(length(note)) FROM paid; SELECT count(*) FROM paid WHERE token > -99";
        for sql in [
            "ALTER TABLE paid SET (retention_column = day)",
            "ALTER TABLE paid SET (retain_from = 2)",
            &fill(3),
            "ALTER TABLE paid SET (retain_from = 4)",
        ] {
            run(cluster, 2, sql).await;
            world.sleep(3 * SECOND).await;
            let seen = ask(&mut connect(cluster, 1).await.unwrap(), sums).await.results;
            moments.push((quiet_moment(&world).await, seen.concat().concat()));
        }
        drop(keeping);
        archive.verify(first).await;
        assert_eq!(archive.last_break(), None);
        for (moment, seen) in moments {
            assert_eq!(answer_at(&world, &archive, moment, sums).await, seen);
        }
    })
    .assert_reached(&["runs: a merge met an expired row"]);
}

#[test]
fn a_cluster_that_was_restored_to_a_moment_can_be_archived_and_restored_in_turn() {
    async fn make_tables(cluster: &SimulatedCluster, prefix: &str) -> Arc<MemoryStore> {
        let archive = Archive::begin(cluster).await;
        let first = archive.base().await;
        for table in 1..=3 {
            run(
                cluster,
                1,
                &format!("CREATE TABLE {prefix}{table} AS SELECT * FROM counts WHERE id < 40"),
            )
            .await;
        }
        run(cluster, 1, &format!("DROP TABLE {prefix}3; TRUNCATE old1; UPDATE old2 SET n = n + 1"))
            .await;
        archive.verify(first).await;
        archive.files
    }
    simulate(0..3, async |world: World| {
        let files = make_tables(&start(&world, 1, |_| {}).await, "old").await;
        let route = Route::plan(&*files, None, Goal::Latest).await.unwrap();
        elsewhere(world.runtime().random(), |world| async move {
            make_tables(&restore(world, files, route).await.cluster, "new").await;
        });
    });
}

#[test]
fn rows_can_be_applied_again_after_their_tree_was_half_destroyed() {
    simulate(0..3, async |world: World| {
        let cluster = start(&world, 2, |it| it.tree.batch_pages = 4).await;
        let [here, there] = [1, 2].map(|id| cluster.stack(id).unwrap().database);
        let (forest, fresh) = (here.forest(), there.create_tree().await.unwrap());
        let (tree, keys) = (fresh.id(), Vec::from_iter((0..400_u32).map(u32::to_be_bytes)));
        let apply = async |database| {
            let mut applier = Applier::new(database, &Default::default());
            for key in &keys {
                applier.push(&[Row {
                    operation: Operation::Put,
                    tree,
                    key,
                    value: &[1; 500],
                    old: None,
                }])?;
            }
            applier.finish().await
        };
        apply(&there).await.unwrap();
        let condemned = async {
            while forest.borrow_leaves(tree, &[], None, Direction::Forward, 1).await.is_ok() {
                world.sleep(MILLISECOND / 50).await;
            }
        };
        tokio::select! {
            biased;
            () = condemned => {}
            _ = forest.destroy(tree) => {}
        }
        assert_eq!(apply(&here).await, Ok(()));
        assert!(forest.trees().await.unwrap().iter().all(|it| it.id != tree));
    })
    .assert_reached(&["applier: a tree was found half destroyed"]);
}

/// The command never hears of the change: it has only the configuration that it began with.
#[test]
fn a_command_follows_the_cluster_onto_new_disks_and_instances() {
    simulate(0..3, async |world: World| {
        let mut cluster = crate::drains::start_on(&world, (1, 3), |_| {}).await;
        world.heal();
        let runtime = world.runtime();
        let command = Cluster::new(&runtime, &cluster.deployment);
        let look = async || conclave_standby::look(&command, &Default::default()).await;
        let keep_looking = async {
            loop {
                _ = look().await;
                world.sleep(SECOND).await;
            }
        };
        let replace_all = async {
            for old in 1..=3 {
                replace_disk(&mut cluster, DiskId(old), DiskId(old + 10)).await;
            }
            cluster.add_instance(2);
            world.until(PATIENCE, || cluster.stack(2).is_some()).await;
            cluster.node(1).kill();
        };
        tokio::select! { biased; () = replace_all => {}, () = keep_looking => {} }
        world.within(PATIENCE, async { while look().await.is_err() {} }).await;
    });
}

async fn replace_disk(cluster: &mut SimulatedCluster, old: DiskId, new: DiskId) {
    let (world, config) = (cluster.world.clone(), &cluster.deployment.config);
    let disk = config.next_disk(new, Some(&format!("disk{new}")), Some(old));
    cluster.add_disk_server(&disk);
    let (address, failure_group) = (disk.address.to_string(), disk.failure_group);
    let capacity_bytes = disk.size.0;
    let add = Some(NewDisk { id: new, address, failure_group, capacity_bytes, holds_data: true });
    let request = Reshape { add, remove: Some(old), ..Reshape::default() };
    let runtime = world.runtime();
    let mut session = Session::attach(&runtime, &cluster.deployment, None).await.unwrap();
    session.reshape(request).await.unwrap();
    while session.rebalancing().await.unwrap().is_some() {
        world.sleep(SECOND).await;
    }
    cluster.disk(old.0).kill();
    let config = &mut cluster.deployment.config;
    config.disks.retain(|it| it.id != old);
    config.disks.push(disk);
}
