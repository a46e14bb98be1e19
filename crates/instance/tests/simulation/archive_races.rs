//! An archive beside what happens only for a moment: a load's last step, another backup, a first start.

use std::sync::Arc;

use conclave_backup::{
    Contents, Goal, Manifest, MemoryStore, Route, Series, Store, Time, encrypt_if_empty, unlock,
};
use conclave_instance::admin::Session;
use conclave_instance::config::Layout;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{Probe, World, simulate};

use crate::archive_events::answer_at;
use crate::archive_rules::{Reader, run, start};
use crate::archives::{Archive, restore};
use crate::backups::{elsewhere, take_into};
use crate::drains::{self, increment};
use crate::run::{PATIENCE, SECOND};

async fn back_up_within_a_load(world: &World) -> Archive {
    const LATE: &str = "bulk load: a tree defers to its first runs late";
    let cluster = &start(world, 1, |_| {}).await;
    let archive = Archive::begin(cluster).await;
    world.force_buggify("bulk load: small runs", 1.0);
    world.force_buggify(LATE, 1.0);
    let back_up = async {
        world.until(PATIENCE, || world.probe_count(LATE) > 0).await;
        take_into(cluster, &archive.files, &Watched::default()).await.unwrap();
        world.force_buggify(LATE, 0.0);
    };
    tokio::join!(biased; run(cluster, 1, "CREATE INDEX ON counts (filler)"), back_up);
    archive
}

#[test]
fn a_backup_between_the_two_records_of_a_new_trees_runs_leads_to_all_its_rows() {
    simulate(0..3, async |world: World| {
        let archive = back_up_within_a_load(&world).await;
        archive.verify(archive.base().await).await;
    });
}

#[test]
fn a_check_finds_the_runs_that_an_earlier_releases_restore_has_left_hidden() {
    simulate(0..1, async |world: World| {
        let archive = back_up_within_a_load(&world).await;
        archive.catch_up().await;
        let files = archive.files.clone();
        let route = Route::plan(&*files, None, Goal::Latest).await.unwrap();
        let report = elsewhere(world.runtime().random(), |world| async move {
            world.plant(Bug("FirstRunsStayHidden"));
            let run = restore(world, files, route).await;
            let session = Session::attach(&run.runtime, &run.cluster.deployment, None).await;
            format!("{:?}", session.unwrap().check(false).await.unwrap().problems)
        });
        assert!(report.contains("has runs whose rows its leaves hide"), "{report}");
    });
}

#[test]
fn a_backup_that_began_before_the_archive_does_not_replace_its_base() {
    simulate(0..2, async |world: World| {
        let cluster = &start(&world, 1, |_| {}).await;
        let (archive, progress) = (Archive::named(cluster, "a"), Watched::default());
        take_into(cluster, &archive.files, &progress).await.unwrap();
        let before = archive.files.files.lock().clone();
        take_into(cluster, &archive.files, &progress).await.unwrap();
        // The archiver begins while the second is under way.
        let after = std::mem::replace(&mut *archive.files.files.lock(), before);
        archive.catch_up().await;
        archive.files.files.lock().extend(after);
        let store: std::sync::Arc<dyn Store> = archive.files.clone();
        run(cluster, 1, &increment(1)).await;
        archive.catch_up().await;
        Series::read(&*store).await.unwrap().keep_latest(&store, 1).await.unwrap();
        let sum = "SELECT sum(n)::bigint FROM counts";
        assert_eq!(answer_at(&world, &archive, Goal::Latest, sum).await, [1]);
    });
}

#[test]
fn an_instance_that_dies_before_it_has_a_log_breaks_no_archive() {
    simulate(0..3, async |world: World| {
        let mut cluster = start(&world, 2, |_| {}).await;
        let archive = Archive::begin(&cluster).await;
        let (first, stack) = (archive.base().await, cluster.stack(1).unwrap());
        cluster.add_instance(3);
        let mut view = stack.membership.view();
        while view.members.len() < 3 {
            view = stack.membership.view_after(view.epoch).await.unwrap();
        }
        cluster.node(3).kill();
        world.sleep(20 * SECOND).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        archive.verify(first).await;
        assert_eq!(archive.last_break(), None);
    });
}

#[test]
fn no_timer_gives_up_redo_that_an_absent_vote_disk_has() {
    simulate(0..1, async |world: World| {
        let rare_ticks = |it: &mut conclave_instance::Settings| {
            (it.stream.tick_period, it.stream.redo_patience) = (20 * SECOND, SECOND / 4);
        };
        let cluster = &drains::start_on(&world, (1, 3), rare_ticks).await;
        world.heal();
        let (mut reader, group) =
            (Reader::subscribe(cluster).await, cluster.stack(1).unwrap().group);
        reader.read_on().await;
        let files = group.list().await.unwrap();
        let ring = files.iter().find(|it| it.name == "db/redo-1").unwrap();
        let blocks =
            Vec::from_iter(ring.extents().flatten().filter(|it| it.disk.0 != 3).flat_map(|it| {
                let start =
                    conclave_disk::RESERVED_BYTES + u64::from(it.extent) * group.extent_size();
                (start..start + group.extent_size())
                    .step_by(4096)
                    .map(move |at| (cluster.drive(it.disk.0), at))
            }));
        let before = Vec::from_iter(blocks.iter().map(|(drive, at)| drive.peek(*at, 4096)));
        run(cluster, 1, &increment(1)).await;
        world.sleep(SECOND).await;
        cluster.disk(3).kill();
        let written =
            blocks.iter().zip(before).filter(|((drive, at), old)| drive.peek(*at, 4096) != old);
        written.for_each(|((drive, at), _)| drive.corrupt(*at));
        world.sleep(60 * SECOND).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert!(!reader.read_on().await.is_empty());
    });
}

#[test]
fn nobody_without_the_key_can_make_an_archive_seem_to_reach_further() {
    simulate(0..2, async |world: World| {
        let cluster = &start(&world, 1, |_| {}).await;
        let files = Archive::begin(cluster).await.files.files.lock().clone();
        let raw = Arc::new(MemoryStore::default());
        encrypt_if_empty(raw.clone(), [7; 32]).await.unwrap();
        let store = unlock(raw.clone(), Some([7; 32])).await.unwrap();
        for (name, file) in &files {
            store.put(name.clone(), file.clone()).await.unwrap();
        }
        let reach = Route::plan(&*store, None, Goal::Latest).await.unwrap().time;
        let parts = Vec::from_iter(files.keys().next_back().unwrap().split('-'));
        let (last, later) = (parts[2].parse::<u64>().unwrap(), reach.0 + 60_000_000);
        let forged = format!("{}-{:012}-{last:012}-{later}", parts[0], last + 1);
        raw.put(forged, Default::default()).await.unwrap();
        for goal in [Goal::At(Time(later)), Goal::Latest] {
            assert!(Route::plan(&*store, None, goal).await.is_err(), "a forged name is believed");
        }
        Route::plan(&*store, None, Goal::At(reach)).await.unwrap();

        raw.files.lock().retain(|name, _| !name.contains('/'));
        raw.put("end-of-stream".into(), Default::default()).await.unwrap();
        assert!(
            Route::plan(&*store, None, Goal::Latest).await.is_err(),
            "a forged end is believed"
        );
    });
}

/// So no restore can take the one and refuse the other.
#[test]
fn an_old_copy_of_an_archive_has_the_very_bytes_of_one_whose_cluster_was_lost() {
    let [whole, old_copy] = [true, false].map(|is_lost| {
        crate::backups::elsewhere(0, move |world| async move {
            let cluster = &start(&world, 1, |_| {}).await;
            let archive = Archive::begin(cluster).await;
            let look = || archive.files.files.lock().clone();
            if is_lost {
                cluster.nodes().iter().chain(&cluster.disks()).for_each(|it| it.cut_power());
                world.sleep(PATIENCE).await;
                return look();
            }
            let copy = look();
            run(cluster, 1, &increment(1)).await;
            archive.catch_up().await;
            assert!(look() != copy);
            copy
        })
    });
    assert!(whole == old_copy);
}

#[test]
fn an_old_copy_of_an_archive_claims_no_time_after_the_first_commit_that_it_lacks() {
    simulate(0..1, async |world: World| {
        let cluster = &start(&world, 1, |_| {}).await;
        let archive = Archive::begin(cluster).await;
        let copy = MemoryStore { files: archive.files.files.lock().clone().into() };
        let before_the_commit = conclave_stream::Time::from(world.runtime().wall_clock());
        run(cluster, 1, &increment(1)).await;
        archive.catch_up().await;
        let reached = Route::plan(&copy, None, Goal::Latest).await.unwrap().time;
        assert!(reached <= before_the_commit, "clients would not send that commit again");
    });
}

#[test]
fn an_archive_and_a_standby_have_the_values_that_a_change_of_type_works_out() {
    simulate(0..2, async |world: World| {
        let crate::switchovers::Sites { first, second, .. } =
            &crate::switchovers::Sites::start(&world).await;
        let archive = Archive::begin(first).await;
        run(first, 1, "CREATE PUBLICATION f FOR ALL TABLES").await;
        run(first, 1, "ALTER TABLE counts ALTER n TYPE int USING n + 7").await;
        crate::standbys::demand_equality(first, second).await;
        let (sum, due) = ("SELECT sum(n)::bigint FROM counts", [7 * drains::ROWS as i64]);
        assert_eq!(crate::switchovers::query(second, 1, sum).await, due);
        archive.catch_up().await;
        assert_eq!(answer_at(&world, &archive, Goal::Latest, sum).await, due);
    });
}

#[test]
fn a_restore_goes_on_from_the_furthest_copy_of_its_bookmark() {
    simulate(0..2, async |world: World| {
        let cluster = &start(&world, 1, |_| {}).await;
        let block = |rest: &[u8]| {
            let rest = [rest, &vec![0; 4092 - rest.len()]].concat();
            [&crc32c::crc32c(&rest).to_le_bytes()[..], &rest].concat()
        };
        let group = cluster.stack(1).unwrap().group;
        group.create("db/restore", 4096, conclave_storage::Options::database()).await.unwrap();
        let files = group.list().await.unwrap();
        let copies =
            files.iter().find(|it| it.name == "db/restore").unwrap().extents().next().unwrap();
        // They name other backups only to be told apart. The second has begun to apply the archive.
        let mut blocks = [block(&[1, 7, 0, 0, 0]), block(&[1, 8, 0, 9, 1, 5, 0, 0])];
        blocks.rotate_left(world.seed() as usize % 2);
        for (copy, block) in copies.iter().zip(blocks) {
            let offset =
                conclave_disk::RESERVED_BYTES + u64::from(copy.extent) * group.extent_size();
            cluster.drive(copy.disk.0).poke(offset, &block);
        }
        let found = conclave_backup::Bookmark::find(&group).await.unwrap();
        assert_eq!(found.unwrap().backup, Some(8), "a stale bookmark is believed");
    });
}

/// As when one disk has dropped its writes, and the mirror is away or has been given the same.
#[test]
fn a_restore_writes_no_page_again_although_every_copy_of_its_bookmark_is_stale() {
    simulate(0..2, async |world: World| {
        let cluster = &start(&world, 1, |_| {}).await;
        let archive = Archive::begin(cluster).await;
        for row in 1..=6 {
            run(cluster, 1, &increment(row)).await;
            archive.catch_up().await;
        }
        let route = Route::plan(&*archive.files, None, Goal::Latest).await.unwrap();
        let store = archive.files.clone();
        let sum = elsewhere(world.seed(), |world| restore_by_a_stale_bookmark(world, store, route));
        assert_eq!(sum, [6]);
    });
}

async fn restore_by_a_stale_bookmark(
    world: World,
    store: Arc<dyn Store>,
    route: Route,
) -> Vec<i64> {
    let mut settings = conclave_instance::Settings::varied(&world, 256);
    (settings.stream.batch_bytes, settings.backup.save_period) = (1, std::time::Duration::ZERO);
    let layout = Layout { instances: 1, disks: 3, ..Layout::default() };
    let cluster = SimulatedCluster::blank(&world, layout, settings.clone());
    let manifest = Manifest::open_number(&*store, Some(route.base)).await.unwrap();
    let contents = Contents { route: Some(&route), ..(&store, &manifest).into() };
    let (runtime, progress) = (world.runtime(), Watched::default());
    let restore = || {
        conclave_instance::backup::restore(
            &runtime,
            &cluster.deployment,
            &settings,
            contents,
            &progress,
        )
    };
    let (sender, written) = tokio::sync::oneshot::channel();
    let mut sender = Some(sender);
    world.observe(move |_, Probe(name)| {
        sender
            .take_if(|_| *name == "backup: a restore has written everything")
            .map(|it| it.send(()));
    });
    tokio::select! {
        biased;
        _ = written => {}
        outcome = restore() => panic!("it was not interrupted: {:?}", outcome.err()),
    }
    world.sleep(5 * SECOND).await;
    let mut rest = conclave_types::codec::encode(&Some(contents.id()));
    let head = rest.clone();
    rest.resize(4092, 0);
    let (first, mut copies) = ([&crc32c::crc32c(&rest).to_le_bytes()[..], &rest].concat(), 0);
    for drive in (1..=3).map(|disk| cluster.drive(disk)) {
        let places = drive.used_blocks().into_iter();
        for at in places.filter(|at| drive.peek(*at, 4096)[4..].starts_with(&head)) {
            drive.poke(at, &first);
            copies += 1;
        }
    }
    assert_eq!(copies, 2);
    world.within(PATIENCE, restore()).await.unwrap();
    cluster.start_instances().await;
    crate::switchovers::query(&cluster, 1, "SELECT sum(n)::bigint FROM counts").await
}

#[test]
fn an_archiver_and_a_relay_that_the_cluster_has_outgrown_end_and_say_why() {
    simulate(0..1, async |world: World| {
        let (mut cluster, runtime) = (start(&world, 1, |_| {}).await, world.runtime());
        let credentials = &mut cluster.deployment.credentials;
        *credentials = credentials.posing_as(conclave_types::Level::OLDEST);
        let pair = crate::standbys::pair_of(&runtime, &cluster, &cluster);
        let place = (Arc::new(MemoryStore::default()) as _, "a".to_owned());
        let archiver = conclave_backup::Archiver::new(
            &runtime,
            pair.primary.clone(),
            place,
            &Default::default(),
        );
        let Err(error) = world.within(PATIENCE, archiver.run(std::future::pending)).await;
        assert!(error.to_string().contains("run the new release"), "{error}");
        let state = Watched::new(Err(conclave_standby::Error::ForNow(String::new())));
        let Err(error) = world.within(PATIENCE, conclave_standby::follow(pair, &state)).await;
        assert!(error.to_string().contains("run the new release"), "{error}");
    });
}
