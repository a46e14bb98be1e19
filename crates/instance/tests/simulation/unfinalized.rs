//! Faults of the change stream that must be withstood while an upgrade is not final.

use conclave_backup::{Goal, Route};
use conclave_instance::Stack;
use conclave_simulator::{World, simulate};
use conclave_types::Level;

use crate::archive_events::answer_at;
use crate::archive_rules::{Reader, run, start};
use crate::archives::Archive;
use crate::drains::{self, increment};
use crate::feed::follower;
use crate::files::inside;
use crate::run::{MILLISECOND, PATIENCE, SECOND};
use crate::switchovers::query;

async fn restore_after_all_clocks_were_ahead(world: World, level: Level) {
    let cluster = &start(&world, 1, |it| {
        (it.cluster.first_level, it.stream.tick_period) = (level, 200 * MILLISECOND);
    })
    .await;
    let archive = Archive::begin(cluster).await;
    let pay = async || {
        run(cluster, 1, &increment(1)).await;
        world.sleep(SECOND).await;
    };
    for step in [50, -50] {
        cluster.node(1).jump_wall_clock(step);
        pay().await;
    }
    pay().await;
    let goal = Goal::At(world.runtime().wall_clock().into());
    world.sleep(60 * SECOND).await;
    archive.catch_up().await;
    if Route::plan(&*archive.files, None, goal).await.is_ok() {
        let sum = answer_at(&world, &archive, goal, "SELECT sum(n)::bigint FROM counts").await;
        assert!(sum == [3], "it lacks commits: {sum:?}");
    }
}

#[test]
fn a_restore_lacks_no_commit_after_all_clocks_were_ahead() {
    simulate(0..1, |world| restore_after_all_clocks_were_ahead(world, Level::OLDEST));
}

async fn drop_the_write_of_a_new_reader(world: World, level: Level) {
    let cluster = &drains::start_on(&world, (1, 6), |it| it.cluster.first_level = level).await;
    world.heal();
    world.drop_observers();
    Reader::subscribe(cluster).await;
    let stack = cluster.stack(1).unwrap();
    let list = |it: Stack| async move { it.group.list().await };
    let files = inside(stack.clone(), list).await.unwrap().unwrap();
    let names = ["db/stream/readers", "db/stream/register"];
    let file = files.iter().find(|it| names.contains(&&it.name[..])).unwrap();
    let copies = file.extents().next().unwrap();
    let (drive, extent) = (cluster.drive(copies[0].disk.0), u64::from(copies[0].extent));
    let offset = conclave_disk::RESERVED_BYTES + extent * stack.group.extent_size();
    let before = drive.peek(offset, file.size as usize);
    run(cluster, 1, "SELECT FROM pg_create_logical_replication_slot('s', 'pgoutput')").await;
    cluster.node(1).kill();
    drive.poke(offset, &before);
    cluster.disk(copies[1].disk.0).kill();
    cluster.node(1).revive();
    world.sleep(20 * SECOND).await;
    world.heal_and_demand(PATIENCE, cluster.whole()).await;
    let lost = "SELECT count(*) FROM pg_replication_slots WHERE wal_status = 'lost'";
    assert_eq!(query(cluster, 1, lost).await, [0], "the slot is lost");
}

#[test]
fn a_slot_outlasts_a_dropped_write_beside_an_absent_disk() {
    simulate(0..1, |world| drop_the_write_of_a_new_reader(world, Level::OLDEST));
}

async fn change_a_table_between_two_publications(world: World, level: Level) {
    let cluster = &start(&world, 1, |it| it.cluster.first_level = level).await;
    run(cluster, 1, "CREATE PUBLICATION f FOR TABLE counts").await;
    let mut client = follower(cluster);
    client.begin(1, 1).await.unwrap();
    for sql in [
        "DROP PUBLICATION f",
        "SELECT FROM pg_replication_slot_advance('f', pg_current_wal_lsn())",
        &increment(1),
        "CREATE PUBLICATION f FOR TABLE counts",
    ] {
        run(cluster, 1, sql).await;
    }
    let outcome = world.within(PATIENCE, client.compare(1)).await;
    assert!(outcome.as_ref().is_err_and(|it| it.is("42704")), "it is passed over: {outcome:?}");
}

#[test]
fn no_change_between_two_publications_of_one_name_is_passed_over() {
    simulate(0..1, |world| change_a_table_between_two_publications(world, Level::OLDEST));
}
