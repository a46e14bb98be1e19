//! Both disks of a pair crawl.

use std::time::Duration;

use conclave_cluster::Change;
use conclave_pages::testing::{PATIENCE, Setup, Shape};
use conclave_pages::{Error, Event, Mode, OFFLOAD_PREFIX, Observation, PageId, WITNESS_FILE};
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{DeviceSpeed, NetworkPath, World, catch_bug_by, simulate};
use conclave_storage::{Location, Options};
use conclave_types::{BLOCK_SIZE, DiskId};

use crate::common::Workload;
use crate::damage::{check, checkpoint, flaws, restart_all};
use crate::last_copy::{resync_in_full, stop};
use crate::rig::{Rig, SECOND};
use crate::scenarios::change;

/// Bytes a second.
const CRAWL: u64 = 300_000;
const SLOWEST_CRAWL: u64 = 30_000;
const PAGES: u64 = 4000;
const QUICK: u64 = 1 << 40;

/// Two pairs with two votes each and a third with one, as `conclave init` makes them; or two pairs without.
fn shape(has_vote: bool) -> Shape {
    if has_vote {
        Shape { vote_disks: 5, ..Shape::new(3, 6) }
    } else {
        Shape { vote_only_disks: 3, ..Shape::new(3, 7) }
    }
}

/// Also returns a pair with so many `votes`.
async fn start(world: &World, votes: usize) -> (Rig, Vec<DiskId>) {
    start_as(world, shape(votes > 0), votes).await
}

async fn start_as(world: &World, shape: Shape, votes: usize) -> (Rig, Vec<DiskId>) {
    world.configure(|settings| settings.buggify = false);
    let (mut setup, workload) = (Setup::small(8000), Workload::new(PAGES, 8, 1, 0));
    setup.pages.checkpoint_duration = conclave_pages::Settings::default().checkpoint_duration;
    let rig = Rig::start(world, shape, setup, workload).await;
    change_all(&rig).await;
    checkpoint(&rig).await;
    let view = rig.cluster.whole().await;
    let count = |pair: &[DiskId]| pair.iter().filter(|disk| view.disks[disk].vote).count();
    let pair = view.mirror_sets.iter().find(|pair| count(pair) == votes).unwrap().clone();
    (rig, pair)
}

/// On node 2.
async fn change_together(rig: &Rig, pages: impl Iterator<Item = u64>) -> Result<(), Error> {
    let wanted = Vec::from_iter(pages.map(|page| (PageId(page), Mode::Exclusive)));
    rig.on(2, |pages, workload| async move { workload.transact(&pages, &wanted).await }).await
}

async fn change_all(rig: &Rig) {
    for first in (0..PAGES).step_by(100) {
        change_together(rig, first..first + 100).await.unwrap();
    }
}

fn limit(rig: &Rig, pair: &[DiskId], speed: u64) {
    pair.iter().for_each(|disk| rig.world.limit_link_speed(&rig.cluster.disk(disk.0), speed));
}

async fn offload_files(rig: &Rig) -> Vec<String> {
    rig.on(1, |pages, _| async move { pages.group().names(OFFLOAD_PREFIX).await.unwrap() }).await
}

async fn await_write_back(rig: &Rig) {
    let all_gone = async {
        while !offload_files(rig).await.is_empty() {
            rig.world.sleep(SECOND).await;
        }
    };
    rig.world.within(2 * PATIENCE, all_gone).await;
}

/// A log takes ten seconds of these commits, and the pair would take about twenty for the pages of one round.
async fn commits_go_on(world: World) {
    let votes = world.seed() as usize % 2;
    commits_go_on_beside(world, votes, CRAWL).await;
}

async fn commits_go_on_beside(world: World, votes: usize, speed: u64) {
    commits_go_on_while(world, (votes, Duration::ZERO), |rig, pair| limit(rig, pair, speed)).await;
}

/// Until the votes are suspended, but for the `onset` at most, a commit may take twice as long.
async fn commits_go_on_while(
    world: World,
    (votes, onset): (usize, Duration),
    slow_down: impl FnOnce(&Rig, &[DiskId]),
) {
    let (rig, pair) = start(&world, votes).await;
    slow_down(&rig, &pair);
    let (settled, end) = (world.elapsed() + onset, world.elapsed() + 50 * SECOND);
    let (mut epochs, mut commits) = (std::collections::BTreeSet::new(), 0);
    while world.elapsed() < end {
        let began = world.elapsed();
        let is_early = began < settled && rig.life(2).membership.view().stale_vote_slots.is_empty();
        let pages = (world.random_in(0..PAGES / 8)..PAGES).step_by(PAGES as usize / 8);
        commits += u32::from(change_together(&rig, pages).await.is_ok());
        let (wait, limit) = (world.elapsed() - began, if is_early { SECOND } else { SECOND / 2 });
        assert!(wait <= limit, "a commit waited {wait:?}");
        epochs.insert(rig.life(2).membership.view().epoch);
        world.sleep(SECOND / 125).await;
    }
    assert!(commits >= 50 * 125 * 2 / 3, "commits crawl: there were {commits}");
    assert!(rig.life(2).layers.statistics().offloaded_pages > 0);
    // The vote disk leaves once, and its vote does not move to its mirror.
    assert!(epochs.len() <= 2, "a slow disk came and went: {epochs:?}");
    limit(&rig, &pair, QUICK);
    pair.iter().for_each(|disk| rig.cluster.drive(disk.0).repair());
    world.within(PATIENCE, rig.cluster.whole()).await;
    await_write_back(&rig).await;
    let is_suspended = || rig.life(2).membership.view().suspended_vote_slots().next().is_some();
    world.until(PATIENCE, || !is_suspended()).await;
    checkpoint(&rig).await;
    restart_all(&rig).await;
    rig.verify_on(3).await;
    assert_eq!(flaws(&check(&rig, false).await), []);
}

#[test]
fn no_commit_waits_for_a_pair_that_crawls_with_or_without_a_vote() {
    simulate(0..4, commits_go_on).assert_reached(&[
        "pages: a write was left to straggle",
        "storage: new extents avoided a slow pair",
        "pages: an off-load file has been written back",
    ]);
    catch_bug_by(Bug("SlowPairIsWaitedFor"), &["a commit waited"], 0..1, commits_go_on);
}

/// Making an off-load file takes stamps, which would wait behind the writes that are on their way to the slow disks.
#[test]
fn no_commit_waits_for_a_pair_that_barely_moves() {
    simulate(0..1, |world| commits_go_on_beside(world, 0, SLOWEST_CRAWL));
    simulate(5..6, |world| commits_go_on_beside(world, 1, SLOWEST_CRAWL));
}

/// In this history the disk with the vote is put out a second late.
#[test]
#[should_panic(expected = "a commit waited 1.0")]
fn known_issue_no_commit_waits_while_one_vote_begins_to_crawl() {
    simulate(1..2, |world| commits_go_on_beside(world, 1, SLOWEST_CRAWL));
}

#[test]
#[should_panic(expected = "a commit waited 1.0")]
fn known_issue_no_commit_waits_while_two_votes_begin_to_crawl() {
    simulate(0..1, |world| commits_go_on_beside(world, 2, SLOWEST_CRAWL));
}

/// Only one of the two could go offline, and the logs would need the other.
#[test]
fn commits_pass_a_slow_pair_whose_disks_both_vote() {
    let both_vote = |world| commits_go_on_beside(world, 2, CRAWL);
    simulate(0..2, both_vote);
    catch_bug_by(Bug("SlowPairKeepsItsVoteSlots"), &["commits crawl"], 0..1, both_vote);
}

#[test]
fn commits_pass_a_pair_of_vote_disks_that_barely_moves() {
    let both_vote = |world| commits_go_on_beside(world, 2, SLOWEST_CRAWL);
    simulate(1..3, both_vote).assert_reached(&["storage: a stale vote slot was renewed"]);
}

#[test]
fn commits_pass_a_pair_that_reads_quickly_and_writes_slowly() {
    let scenario = |world: World| {
        let votes = world.seed() as usize % 3;
        // Until two such votes are suspended, the logs queue behind the pages that are at the devices.
        let onset = if votes == 2 { 5 * SECOND } else { Duration::ZERO };
        commits_go_on_while(world, (votes, onset), |rig, pair| {
            pair.iter().for_each(|disk| rig.cluster.drive(disk.0).limit_writes(CRAWL));
        })
    };
    simulate(0..6, scenario);
    catch_bug_by(Bug("TrialsOnlyRead"), &["a commit waited", "came and went"], 0..3, scenario);
}

/// The members have long been trying that pair with short probes, and the newcomer begins with long ones.
#[test]
fn nobody_is_evicted_for_a_pair_that_is_slow_for_all() {
    simulate(0..4, |world| async move {
        let (rig, pair) = start(&world, 0).await;
        limit(&rig, &pair, SLOWEST_CRAWL);
        let restarts = async {
            for _ in 0..3 {
                world.sleep(8 * SECOND).await;
                rig.cluster.node(3).restart();
                world.sleep(20 * SECOND).await;
            }
        };
        let commits = async {
            loop {
                let pages = (world.random_in(0..PAGES / 8)..PAGES).step_by(PAGES as usize / 8);
                drop(change_together(&rig, pages).await);
                world.sleep(SECOND / 50).await;
            }
        };
        tokio::select! { biased; () = restarts => {} () = commits => {} }
        let events = rig.life(2).membership.history().into_iter().flat_map(|it| it.events);
        let cut =
            Vec::from_iter(events.map(|it| it.to_string()).filter(|it| it.contains("cut from")));
        assert!(cut.is_empty(), "{cut:?}");
    });
}

/// The logs are on just the three other vote disks then. One of those fails, with or without the writer.
#[test]
fn suspended_vote_slots_stand_in_for_one_that_fails() {
    simulate(0..6, |world| async move {
        let (rig, pair) = start(&world, 2).await;
        let view = || rig.life(1).membership.view();
        limit(&rig, &pair, CRAWL);
        let deadline = world.elapsed() + 5 * SECOND;
        while !view().suspended_vote_slots().eq(pair.clone()) {
            assert!(world.elapsed() < deadline, "the logs still wait for the pair");
            change(&rig, 2, rig.workload.page(0)).await.unwrap();
        }
        change_all(&rig).await;
        let other = view().vote_disks().find(|it| !pair.contains(it)).unwrap();
        let mut victims = vec![rig.cluster.disk(other.0)];
        match world.seed() % 3 {
            0 => {}
            1 => victims.push(rig.cluster.node(2)),
            _ => victims.extend(rig.cluster.nodes()),
        }
        victims.iter().for_each(|it| it.cut_power());
        limit(&rig, &pair, QUICK);
        rig.cluster.nodes().iter().for_each(|it| it.revive());
        world.sleep(10 * SECOND).await;
        world.within(5 * SECOND, change(&rig, 1, rig.workload.page(0))).await.unwrap();
        rig.verify_on(3).await;
        world.heal_and_demand(PATIENCE, rig.cluster.whole()).await;
        restart_all(&rig).await;
        rig.verify_on(2).await;
        assert_eq!(flaws(&check(&rig, false).await), []);
    });
}

/// Marks and metadata pass the suspended vote slots. One of the other three then fails, with the control node, and the copies of
/// the marks on the rest may be damaged. The two that return agree on what is long out of date.
async fn stale_vote_slots_return(world: World) {
    let (rig, pair) = start(&world, 2).await;
    let (membership, disks) = (rig.life(2).membership.clone(), pair.clone());
    let suspend = async move { membership.propose(Change::SuspendVoteSlots(disks)).await };
    let view = rig.on(2, |_, _| suspend).await.unwrap();
    let group = rig.life(1).layers.group().clone();
    let (before, size) = (group.list().await.unwrap(), group.extent_size());
    let witness =
        before.iter().find(|it| it.name == WITNESS_FILE).unwrap().extents().next().unwrap();
    change_all(&rig).await;
    checkpoint(&rig).await;
    rig.on(2, |pages, _| async move {
        pages.group().create("late", 1, Options::plain()).await.map(drop)
    })
    .await
    .unwrap();
    let others = Vec::from_iter(witness.iter().filter(|it| !pair.contains(&it.disk)));
    rig.cluster.nodes().iter().for_each(|it| it.kill());
    rig.cluster.disk(others[0].disk.0).kill();
    let is_damaged = world.seed() % 2 == 1;
    if is_damaged {
        for copy in &others[1..] {
            let start = conclave_disk::RESERVED_BYTES + u64::from(copy.extent) * size;
            rig.cluster.drive(copy.disk.0).poke(start, &[0xa5; BLOCK_SIZE]);
        }
    }
    rig.cluster.nodes().iter().for_each(|it| it.revive());
    rig.cluster.members(1..=3).await;
    assert!(pair.iter().all(|it| view.stale_vote_slots.contains(it)));
    let names = rig.on(1, |pages, _| async move { pages.group().names("late").await.unwrap() });
    assert_eq!(names.await, ["late"]);
    if is_damaged {
        let is_in_doubt = rig.on(1, |pages, _| async move { pages.has_marks_in_doubt().await });
        assert!(is_in_doubt.await.unwrap(), "old marks are believed");
        return;
    }
    rig.verify_on(3).await;
    world.until(PATIENCE, || rig.life(1).membership.view().stale_vote_slots.is_empty()).await;
    // Now the two can stand in for another.
    rig.cluster.disk(others[1].disk.0).kill();
    rig.cluster.nodes().iter().for_each(|it| drop(it.restart()));
    rig.cluster.members(1..=3).await;
    rig.verify_on(2).await;
}

#[test]
fn a_vote_slot_that_was_suspended_is_believed_only_once_it_is_renewed() {
    simulate(0..4, stale_vote_slots_return)
        .assert_reached(&["storage: a stale vote slot was read"]);
    catch_bug_by(Bug("StaleMarksAreBelieved"), &["old marks"], 1..2, stale_vote_slots_return);
}

/// Logs on just two vote disks could not be ended without both. So the loss of one machine would need the operator.
#[test]
fn a_slow_pair_with_two_of_three_votes_outlasts_the_third_and_the_writer() {
    simulate(0..2, |world| async move {
        let (rig, pair) = start_as(&world, Shape { vote_disks: 3, ..Shape::new(3, 4) }, 2).await;
        limit(&rig, &pair, CRAWL);
        // A member asks for this only when one of the two happens to be far behind the other.
        let (membership, disks) = (rig.life(2).membership.clone(), pair.clone());
        let suspend = async move { membership.propose(Change::SuspendVoteSlots(disks)).await };
        rig.on(2, |_, _| suspend).await.unwrap();
        world.sleep(SECOND).await;
        change_together(&rig, 0..8).await.unwrap();
        let view = rig.life(1).membership.view();
        let other = view.vote_disks().find(|it| !pair.contains(it)).unwrap();
        rig.cluster.disk(other.0).cut_power();
        rig.cluster.node(2).cut_power();
        limit(&rig, &pair, QUICK);
        world.sleep(10 * SECOND).await;
        let commit =
            world.runtime().timeout(5 * SECOND, change(&rig, 1, rig.workload.page(0))).await;
        commit
            .expect("recovery waits for the lost disk")
            .expect("recovery waits for the lost disk");
        rig.verify_on(3).await;
    });
}

/// Leaves the last writes of the slow pair's pages in off-load files alone, and in no log.
async fn offloaded(world: &World) -> (Rig, Vec<DiskId>) {
    let (rig, pair) = start(world, 0).await;
    limit(&rig, &pair, [CRAWL, SLOWEST_CRAWL][world.seed() as usize / 4 % 2]);
    for _ in 0..2 {
        change_all(&rig).await;
        checkpoint(&rig).await;
    }
    assert!(!offload_files(&rig).await.is_empty());
    (rig, pair)
}

async fn the_writer_dies(world: World) {
    let (rig, pair) = offloaded(&world).await;
    // These have redo, which leads on from the off-loaded writes.
    for index in 0..8 {
        change(&rig, 2, rig.workload.page(index)).await.unwrap();
    }
    world.processes().iter().for_each(|it| it.cut_power());
    limit(&rig, &pair, QUICK);
    world.heal_and_demand(PATIENCE, rig.cluster.whole()).await;
    rig.verify_on(3).await;
    let export = rig.on(3, |pages, _| async move { pages.export(8..PAGES).await }).await.unwrap();
    assert!(
        conclave_pages::export::changes(&export).map(|it| it.version.0).eq([3; PAGES as usize - 8])
    );
    assert_eq!(flaws(&check(&rig, false).await), []);
    await_write_back(&rig).await;
    restart_all(&rig).await;
    rig.verify_on(1).await;
}

#[test]
fn offloaded_pages_outlast_a_power_cut_and_are_written_back_by_the_control_node() {
    simulate(0..6, the_writer_dies).assert_reached(&["pages: a read looked in an off-load file"]);
    catch_bug_by(Bug("OffloadedPagesAreDropped"), &["Corrupt"], 0..1, the_writer_dies);
}

#[test]
fn one_bad_copy_of_an_offload_file_costs_no_page() {
    simulate(0..8, |world| async move {
        let (rig, pair) = offloaded(&world).await;
        let group = rig.life(1).layers.group().clone();
        let files = group.list().await.unwrap();
        rig.cluster.nodes().iter().for_each(|node| node.kill());
        let files = files.iter().filter(|it| it.name.starts_with(OFFLOAD_PREFIX));
        for copies in files.flat_map(|file| file.extents()) {
            let (copy, size) = (copies[world.seed() as usize % 2], group.extent_size());
            let start = conclave_disk::RESERVED_BYTES + u64::from(copy.extent) * size;
            for offset in (start..start + size).step_by(BLOCK_SIZE) {
                let byte = [0, 0xa5][world.seed() as usize / 2 % 2];
                rig.cluster.drive(copy.disk.0).poke(offset, &[byte; BLOCK_SIZE]);
            }
        }
        limit(&rig, &pair, QUICK);
        restart_all(&rig).await;
        rig.verify_on(3).await;
        await_write_back(&rig).await;
        restart_all(&rig).await;
        rig.verify_on(1).await;
        assert_eq!(flaws(&check(&rig, false).await), []);
    });
}

/// Both copies read as zeros for as long as a write-back takes, and then aright again.
async fn an_offload_file_is_misread(world: World) {
    let (rig, pair) = offloaded(&world).await;
    let group = rig.life(1).layers.group().clone();
    let (files, size) = (group.list().await.unwrap(), group.extent_size() as usize);
    rig.cluster.nodes().iter().for_each(|node| node.kill());
    let files = files.iter().filter(|it| it.name.starts_with(OFFLOAD_PREFIX));
    let mut hidden = Vec::new();
    for copy in files.flat_map(|file| file.extents()).flatten() {
        let start = conclave_disk::RESERVED_BYTES + u64::from(copy.extent) * size as u64;
        let drive = rig.cluster.drive(copy.disk.0);
        hidden.push((drive.clone(), start, drive.peek(start, size)));
        drive.poke(start, &vec![0; size]);
    }
    limit(&rig, &pair, QUICK);
    restart_all(&rig).await;
    world.sleep(30 * SECOND).await;
    assert!(!offload_files(&rig).await.is_empty(), "the only copies of some pages were deleted");
    hidden.iter().for_each(|(drive, start, bytes)| drive.poke(*start, bytes));
    await_write_back(&rig).await;
    restart_all(&rig).await;
    rig.verify_on(3).await;
}

#[test]
fn an_offload_file_that_is_misread_as_zeros_is_kept() {
    simulate(0..2, an_offload_file_is_misread);
    let bug = Bug("OffloadedZerosAreBelieved");
    catch_bug_by(bug, &["were deleted"], 0..1, an_offload_file_is_misread);
}

/// One disk of an off-load file has dropped a page's last write. The other returns, and misreads that page for a while.
async fn an_offload_file_is_resynced(world: World) {
    let (rig, pair) = offloaded(&world).await;
    let group = rig.life(1).layers.group().clone();
    let files = group.list().await.unwrap();
    let copies = files.iter().filter(|it| it.name.starts_with(OFFLOAD_PREFIX));
    let at = |copy: &Location| {
        let start = conclave_disk::RESERVED_BYTES + u64::from(copy.extent) * group.extent_size();
        (rig.cluster.drive(copy.disk.0), start + 9 * BLOCK_SIZE as u64)
    };
    let peek = |copy: &Location| at(copy).0.peek(at(copy).1, BLOCK_SIZE);
    let poke = |copy: &Location, block: &[u8]| at(copy).0.poke(at(copy).1, block);
    let mut before =
        Vec::from_iter(copies.flat_map(|it| it.extents()).map(|it| (peek(&it[0]), it)));
    change_all(&rig).await;
    checkpoint(&rig).await;
    before.retain(|(old, copies)| *old != [0; BLOCK_SIZE][..] && peek(&copies[0]) != *old);
    let (old, copies) = before.first().expect("a page is off-loaded twice to one place");
    let ([good, bad], last) = ([&copies[0], &copies[1]], peek(&copies[0]));
    let misread = [[0, 0xa5][world.seed() as usize % 2]; BLOCK_SIZE];
    stop(&rig, good.disk.0).await;
    poke(bad, old);
    poke(good, &misread);
    resync_in_full(&rig, good.disk.0).await;
    assert!(peek(good) == misread[..], "the last copy is overwritten");
    poke(good, &last);
    limit(&rig, &pair, QUICK);
    rig.verify_on(1).await;
}

#[test]
fn a_resync_of_an_offload_file_spares_a_last_copy_that_is_misread() {
    simulate([0, 1, 4, 5], an_offload_file_is_resynced);
    for seed in 0..2 {
        let bug = Bug("OffloadResyncAsksNobody");
        catch_bug_by(bug, &["is overwritten"], seed..seed + 1, an_offload_file_is_resynced);
    }
}

/// Pages move between small caches while one pair after another crawls, and machines fail.
async fn pairs_crawl_in_turn(world: World) {
    let setup = Setup::varied(&world, *world.choose(&[40, 1000]));
    let setup = Setup {
        pages: conclave_pages::Settings { write_batch_pages: 256, ..setup.pages },
        ..setup
    };
    let workload = Workload::new(300, 8, 1, 200);
    let rig = Rig::start(&world, shape(world.seed() % 2 == 1), setup, workload).await;
    let pairs = rig.cluster.whole().await.mirror_sets.clone();
    rig.run_clients();
    for _ in 0..4 {
        let pair = world.choose(&pairs);
        let drives = || pair.iter().map(|disk| rig.cluster.drive(disk.0));
        let service = SECOND / 20;
        match world.chance(0.5) {
            true => limit(&rig, pair, SLOWEST_CRAWL),
            false => {
                drives().for_each(|it| it.set_speed(DeviceSpeed { service, ..Default::default() }))
            }
        }
        world.sleep(world.random_duration(2 * SECOND..8 * SECOND)).await;
        let victims = [rig.cluster.nodes(), rig.cluster.disks()].concat();
        match world.random_in(0..5) {
            0 => victims.iter().for_each(|it| it.cut_power()),
            1 | 2 => world.choose(&rig.cluster.nodes()).kill(),
            3 => world.choose(&victims).cut_power(),
            _ => {}
        }
        world.sleep(world.random_duration(Duration::ZERO..2 * SECOND)).await;
        victims.iter().for_each(|it| it.revive());
        limit(&rig, pair, QUICK);
        drives().for_each(|it| it.repair());
        world.sleep(world.random_duration(Duration::ZERO..14 * SECOND)).await;
    }
    rig.heal_and_verify().await;
    await_write_back(&rig).await;
    restart_all(&rig).await;
    rig.verify_on(1).await;
}

#[test]
fn no_page_is_lost_while_pairs_crawl_in_turn_and_machines_fail() {
    simulate(0..12, pairs_crawl_in_turn).assert_reached(&[
        "pages: a recall waited for a straggler",
        "pages: a read looked in an off-load file",
        "pages: an off-load file has been written back",
    ]);
}

/// The pair is so far away that a write takes long to withdraw. Another member asks for all pages just then.
async fn pages_are_wanted_while_their_writes_straggle(world: World) {
    let (rig, pair) = start(&world, 0).await;
    for disk in pair.iter().map(|it| rig.cluster.disk(it.0)) {
        world.delay_path(
            &rig.cluster.node(2),
            &disk,
            NetworkPath::DiskData,
            2 * SECOND..3 * SECOND,
        );
    }
    change_all(&rig).await;
    let take_all = async {
        while world.probe_count("pages: a write was left to straggle") == 0 {
            world.sleep(SECOND / 100).await;
        }
        rig.on(3, |pages, _| async move {
            let all = Vec::from_iter((0..PAGES).map(|page| (PageId(page), Mode::Exclusive)));
            pages.claim(pages.age_now()).acquire(&all).await.unwrap();
        })
        .await;
    };
    tokio::join!(biased; checkpoint(&rig), take_all);
    rig.verify_on(3).await;
}

#[test]
fn a_page_that_leaves_while_its_write_straggles_is_caught() {
    let scenario = pages_are_wanted_while_their_writes_straggle;
    simulate(0..2, scenario).assert_reached(&["pages: a recall waited for a straggler"]);
    catch_bug_by(Bug("StragglerPinsNothing"), &["straggled"], 0..1, scenario);
}

/// The writes that are given up would take half a minute.
async fn writes_are_withdrawn(world: World) {
    let (rig, pair) = start(&world, 0).await;
    limit(&rig, &pair, CRAWL / 2);
    let pinned = Watched::new(None::<i64>);
    let counted = pinned.clone();
    world.observe(move |_, observation: &Observation| {
        if let Event::Straggling { is_in_flight, .. } = observation.event {
            counted.update(|it| *it.get_or_insert(0) += if is_in_flight { 1 } else { -1 });
        }
    });
    change_all(&rig).await;
    checkpoint(&rig).await;
    world.until(5 * SECOND, || pinned.get() == Some(0)).await;
    world.observe(move |_, event: &conclave_disk::Event| {
        if let conclave_disk::Event::Written { disk, .. } = event {
            assert!(!pair.contains(disk), "a withdrawn write has landed");
        }
    });
    world.sleep(30 * SECOND).await;
}

#[test]
fn a_withdrawn_write_lands_no_more() {
    simulate(0..2, writes_are_withdrawn).assert_reached(&["storage: a write was withdrawn"]);
    catch_bug_by(Bug("WithdrawnWritesGoOn"), &["has landed"], 0..1, writes_are_withdrawn);
}
