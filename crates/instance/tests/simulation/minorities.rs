//! Most votes are lost for good, and the operator opens the site that is left.

use conclave_cluster::{Change, Error, Minority, Published, Role, RoleChange, Unopenable};
use conclave_instance::config::Layout;
use conclave_instance::testing::SimulatedCluster;
use conclave_instance::{Settings, Stack};
use conclave_runtime::Bug;
use conclave_simulator::{NetworkPath, Probe, Process, World, catch_bug, simulate};
use conclave_types::{DiskId, NodeId};

use crate::archive_rules::{Reader, run};
use crate::drains::{Clients, ask, connect, increment, start_as};
use crate::files::inside;
use crate::operator::blank;
use crate::run::{PATIENCE, SECOND};
use crate::sites::{site, stretched};

async fn find(cluster: &SimulatedCluster) -> Result<Minority, Unopenable> {
    let config = cluster.deployment.cluster_config(&Default::default());
    Minority::find(&cluster.world.runtime(), &config).await.map_err(|error| match error {
        Error::Unopenable(why) => why,
        other => panic!("{other}"),
    })
}

async fn open(cluster: &SimulatedCluster) -> Result<(), Error> {
    let config = cluster.deployment.cluster_config(&Default::default());
    find(cluster).await?.open(&cluster.world.runtime(), &config).await
}

fn all_but_site_2(cluster: &SimulatedCluster) -> Vec<Process> {
    [site(cluster, 1), site(cluster, 3)].concat()
}

async fn leave_only_the_disks_of_site_2(cluster: &SimulatedCluster) {
    all_but_site_2(cluster).iter().for_each(Process::cut_power);
    cluster.node(2).kill();
    cluster.world.sleep(3 * SECOND).await;
}

async fn sum(cluster: &SimulatedCluster) -> i64 {
    cluster.world.until(20 * SECOND, || cluster.has_loaded_catalog(2)).await;
    ask(&mut connect(cluster, 2).await.unwrap(), "SELECT sum(n) FROM counts").await.results[0][0][0]
}

/// Site 2 is left with two votes of five, on one host or on two, or with one of three.
async fn open_a_site_and_take_the_others_back(world: World) {
    world.heal();
    let two_sites =
        |disks| Layout { vote_hosts: vec![], vote_sites: vec![], ..stretched(2, disks) };
    let layout = match world.seed() % 3 {
        0 => stretched(2, 6),
        1 => Layout { disk_hosts: vec!["a".into(), "b".into()], ..two_sites(8) },
        _ => two_sites(4),
    };
    let cluster = start_as(&world, layout, |_| {}).await;
    let (clients, lost) = (Clients::start(&cluster), all_but_site_2(&cluster));
    let timeline = cluster.stack(2).unwrap().membership.view().timeline;
    world.sleep(world.random_duration(SECOND..3 * SECOND)).await;
    assert!(matches!(find(&cluster).await, Err(Unopenable::StillRunning(_))));
    leave_only_the_disks_of_site_2(&cluster).await;
    clients.stop();
    if world.seed() % 2 == 1 {
        let mut last = Some(cluster.disk(2));
        world.observe(move |_, Probe(name)| {
            let is_time = *name == "cluster: a disk of a minority is opened";
            last.take_if(|_| is_time).inspect(|disk| drop(disk.restart()));
        });
        assert!(open(&cluster).await.is_err());
        world.sleep(SECOND).await;
        // Whoever is told that they are strangers will blank them.
        let mut troubles = cluster.status().await.disks.into_iter().filter_map(|it| it.unreachable);
        assert!(troubles.all(|why| why != conclave_disk::Error::OtherHistory.to_string()));
    }
    open(&cluster).await.unwrap();
    cluster.node(2).revive();
    let opened_with = sum(&cluster).await;
    assert_eq!(cluster.stack(2).unwrap().membership.view().timeline.parent, Some(timeline.id));

    // The old majority comes back as it was, and must draw neither a member nor a newcomer.
    lost.iter().for_each(Process::revive);
    world.sleep(15 * SECOND).await;
    let status = cluster.status().await;
    let are_lost = status.disks.iter().filter(|it| lost.contains(&cluster.disk(it.id.0)));
    assert!(are_lost.clone().all(|it| it.unreachable.is_some()), "a lost disk was taken back");
    assert!(status.all_serve());
    cluster.nodes().iter().for_each(|node| drop(node.restart()));
    world.sleep(SECOND).await;
    assert_eq!(sum(&cluster).await, opened_with);

    for disk in are_lost {
        cluster.disk(disk.id.0).kill();
        cluster.drive(disk.id.0).wipe();
    }
    world.heal_and_demand(PATIENCE, cluster.whole()).await;
    let votes = || cluster.stack(2).unwrap().membership.view().vote_disks().count();
    world.until(PATIENCE, || votes() == if world.seed().is_multiple_of(3) { 5 } else { 3 }).await;
    clients.finish(&cluster).await;
}

#[test]
fn a_site_that_was_current_opens_with_every_commit_and_the_others_return_only_blank() {
    simulate(0..12, open_a_site_and_take_the_others_back);
    let failure =
        catch_bug(Bug("OpenedSiteKeepsLineage"), 0..1, open_a_site_and_take_the_others_back);
    assert!(failure.contains("a lost disk was taken back"), "{failure}");
}

async fn open_a_site_with_a_disk_that_was_left_behind(world: World) {
    let cluster = start_as(&world, stretched(2, 6), |_| {}).await;
    cluster.disk(6).kill();
    world.sleep(3 * SECOND).await;
    cluster.nodes().iter().for_each(Process::kill);
    world.sleep(3 * SECOND).await;
    assert_eq!(find(&cluster).await.err(), Some(Unopenable::HasMajority));
    leave_only_the_disks_of_site_2(&cluster).await;
    cluster.disk(6).revive();
    world.sleep(SECOND).await;
    assert!(
        matches!(find(&cluster).await, Err(Unopenable::LacksData(_))),
        "old pages would be served"
    );
}

#[test]
fn a_site_that_was_left_behind_is_not_opened() {
    simulate(0..2, open_a_site_with_a_disk_that_was_left_behind);
    let failure =
        catch_bug(Bug("StaleSiteOpens"), 0..1, open_a_site_with_a_disk_that_was_left_behind);
    assert!(failure.contains("old pages would be served"), "{failure}");
}

/// Disks 5 to 9 only vote, and site 2 has 7 and 8.
fn with_votes_apart() -> Layout {
    let (vote_hosts, vote_sites) =
        (vec![Layout::default().disk_hosts.remove(0); 5], vec![1, 1, 2, 2, 3]);
    Layout { vote_hosts, vote_sites, ..stretched(2, 4) }
}

/// One vote slot of site 2 is away, and the other is late. The rest would make a quorum.
async fn commit_while_a_site_is_late(world: World) {
    world.heal();
    let cluster = start_as(&world, with_votes_apart(), |_| {}).await;
    let mut connection = connect(&cluster, 1).await.unwrap();
    cluster.disk(7).kill();
    if world.seed() % 2 == 1 {
        leave_only_the_disks_of_site_2(&cluster).await;
        return assert_eq!(find(&cluster).await.err(), Some(Unopenable::LacksRedo));
    }
    world.sleep(2 * SECOND).await;
    assert_eq!(ask(&mut connection, &increment(1)).await.error, None);
    cluster
        .nodes()
        .iter()
        .for_each(|node| world.cut_path(node, &cluster.disk(8), NetworkPath::DiskData));
    let reply = world.runtime().timeout(SECOND / 2, ask(&mut connection, &increment(1))).await;
    let acknowledged = 1 + i64::from(reply.is_ok_and(|reply| reply.error.is_none()));
    leave_only_the_disks_of_site_2(&cluster).await;
    world.repair_link(&cluster.node(2), &cluster.disk(8));
    cluster.disk(8).restart();
    world.sleep(SECOND).await;
    open(&cluster).await.unwrap();
    cluster.node(2).revive();
    assert!(sum(&cluster).await >= acknowledged, "a site that was online lacks a commit");
}

#[test]
fn no_commit_passes_a_site_with_data_by() {
    simulate(0..4, commit_while_a_site_is_late);
    let failure = catch_bug(Bug("QuorumIgnoresZones"), 0..4, commit_while_a_site_is_late);
    assert!(failure.contains("lacks a commit"), "{failure}");
}

async fn commit_without_site_2(cluster: &SimulatedCluster) {
    cluster.world.partition(&all_but_site_2(cluster), &site(cluster, 2));
    conclave_pages::testing::fork_history(&cluster.world, NodeId(2));
    cluster.world.sleep(10 * SECOND).await;
    run(cluster, 1, &increment(1)).await;
}

/// So whoever opens that site cannot be told whether a commit is lost. To wait for it would let one site stop the others.
#[test]
fn a_site_that_is_cut_off_looks_the_same_with_and_without_a_later_commit() {
    simulate(0..2, |world| async move {
        world.heal();
        let cluster = start_as(&world, stretched(2, 6), |_| {}).await;
        world.partition(&all_but_site_2(&cluster), &site(&cluster, 2));
        cluster.node(2).kill();
        world.sleep(10 * SECOND).await;
        let look = || {
            let blocks = [2, 4, 6].map(|disk| cluster.drive(disk)).into_iter().flat_map(|drive| {
                drive.used_blocks().into_iter().map(move |at| (at, drive.peek(at, 4096)))
            });
            Vec::from_iter(blocks)
        };
        let without_it = look();
        run(&cluster, 1, &increment(1)).await;
        world.sleep(10 * SECOND).await;
        assert!(!without_it.is_empty() && look() == without_it);
    });
}

async fn stop_the_instances_and_open_site_2(cluster: &SimulatedCluster) {
    let (world, config) = (&cluster.world, cluster.deployment.cluster_config(&Default::default()));
    cluster.nodes().iter().for_each(Process::kill);
    world.sleep(3 * SECOND).await;
    let operator = world.process("operator");
    world.partition(&all_but_site_2(cluster), std::slice::from_ref(&operator));
    operator.start(move |runtime| {
        let config = config.clone();
        async move {
            let minority = Minority::find(&runtime, &config).await.unwrap();
            minority.open(&runtime, &config).await.unwrap();
            std::future::pending().await
        }
    });
    world.sleep(3 * SECOND).await;
    cluster.node(2).revive();
    assert_eq!(sum(cluster).await, 0);
}

async fn checkpoint(cluster: &SimulatedCluster) {
    let checkpoint = |stack: Stack| async move { stack.pages.checkpoint().await };
    inside(cluster.stack(1).unwrap(), checkpoint).await.unwrap().unwrap();
}

/// The lost disks have the marks and the logs of what was given up, and only their headers are wiped.
async fn take_back_disks_that_only_look_blank(
    world: World,
    return_before_the_instance: bool,
) -> SimulatedCluster {
    world.heal();
    let no_runs = |it: &mut Settings| it.compaction = conclave_compaction::Settings::off();
    let cluster = start_as(&world, stretched(2, 6), no_runs).await;
    // Its last pages share no block of marks with any that the opened site writes.
    run(&cluster, 1, "CREATE TABLE wide (id int PRIMARY KEY, n int, filler text)").await;
    for first in (0..4000).step_by(200) {
        let rows =
            format!("SELECT i, 0, repeat('x', 700) FROM generate_series({first}, {first} + 199) i");
        run(&cluster, 1, &format!("INSERT INTO wide {rows}")).await;
    }
    checkpoint(&cluster).await;
    run(&cluster, 1, "UPDATE counts SET filler = '' WHERE id = 1").await;
    commit_without_site_2(&cluster).await;
    run(&cluster, 1, "UPDATE wide SET n = 1 WHERE id % 100 = 0").await;
    if !return_before_the_instance {
        checkpoint(&cluster).await;
    }
    cluster.node(1).kill();
    leave_only_the_disks_of_site_2(&cluster).await;
    world.repair_network();
    open(&cluster).await.unwrap();
    if !return_before_the_instance {
        cluster.node(2).revive();
        assert_eq!(sum(&cluster).await, 0);
    }
    for disk in [1, 3, 5, 7] {
        blank(&cluster, disk, true);
        cluster.disk(disk).revive();
    }
    world.sleep(SECOND).await;
    world.heal_and_demand(PATIENCE, cluster.whole()).await;
    for _ in 0..2 {
        assert_eq!(sum(&cluster).await, 0, "what was given up has come back");
        world.sleep(15 * SECOND).await;
        cluster.nodes().iter().for_each(|node| drop(node.restart()));
        world.sleep(SECOND).await;
    }
    assert_eq!(sum(&cluster).await, 0, "what was given up has come back");
    cluster
}

async fn assert_every_page_is_read(cluster: &SimulatedCluster) {
    cluster.nodes().iter().for_each(|node| drop(node.restart()));
    cluster.world.sleep(SECOND).await;
    sum(cluster).await;
    let reply = ask(&mut connect(cluster, 2).await.unwrap(), "SELECT sum(n) FROM wide").await;
    assert!(reply.error.is_none(), "a mark that was given up counts: {:?}", reply.error);
    assert_eq!(reply.results, [[[0]]]);
}

#[test]
fn no_log_counts_on_a_disk_whose_header_was_wiped() {
    let scene = |world| async move {
        assert_every_page_is_read(&take_back_disks_that_only_look_blank(world, true).await).await;
    };
    simulate(0..3, scene);
    let failure = catch_bug(Bug("BlankDiskKeepsItsVoteFiles"), 0..3, scene);
    assert!(failure.contains("has come back"), "{failure}");
}

#[test]
fn no_mark_counts_on_a_disk_whose_header_was_wiped() {
    let scene = |world: World| async move {
        assert_every_page_is_read(&take_back_disks_that_only_look_blank(world, false).await).await;
    };
    simulate(0..2, scene);
    let failure = catch_bug(Bug("BlankDiskKeepsItsVoteFiles"), 0..2, scene);
    assert!(failure.contains("a mark that was given up counts"), "{failure}");
}

/// They say just what the marks of pages that have lost a write on every copy would.
#[test]
#[should_panic(expected = "a mark that was given up counts")]
fn known_issue_marks_that_an_earlier_release_has_taken_back_count_no_more() {
    simulate(0..4, |world| async move {
        let release_0_6 = Bug("BlankDiskKeepsItsVoteFiles");
        world.plant(release_0_6);
        let cluster = take_back_disks_that_only_look_blank(world.clone(), false).await;
        world.uproot(release_0_6);
        assert_every_page_is_read(&cluster).await;
    });
}

/// Its client might go on from a position of the other history, and so pass over commits of this one.
#[test]
fn a_slot_is_lost_when_a_site_is_opened() {
    simulate(0..2, |world| async move {
        world.heal();
        let cluster = start_as(&world, stretched(2, 6), |_| {}).await;
        run(&cluster, 1, "CREATE PUBLICATION f FOR TABLE counts").await;
        let mut follower = crate::feed::follower(&cluster);
        follower.begin(1, 1).await.unwrap();
        leave_only_the_disks_of_site_2(&cluster).await;
        open(&cluster).await.unwrap();
        cluster.node(2).revive();
        assert_eq!(sum(&cluster).await, 0);
        if world.seed() % 2 == 1 {
            world.sleep(5 * SECOND).await;
            let readers = cluster.stack(2).unwrap().stream.status().unwrap().readers;
            assert!(readers["slot:f"].is_broken, "nothing tells the operator");
        }
        let ended = world.runtime().timeout(10 * SECOND, follower.follow(2, u64::MAX)).await;
        let error = ended.expect("the slot goes on in another history").unwrap_err();
        assert!(error.is("55000"), "{error}");
        follower.begin(2, 2).await.unwrap();
        run(&cluster, 2, &increment(1)).await;
        world.within(PATIENCE, follower.compare(2)).await.unwrap();
    });
}

/// Another reader keeps the stream going, and the slot's client has had commits that the opened site lacks.
async fn a_client_keeps_its_position(world: World) {
    world.heal();
    let cluster = start_as(&world, stretched(2, 6), |_| {}).await;
    run(&cluster, 1, "CREATE PUBLICATION f FOR TABLE counts").await;
    let (_, mut follower) = (Reader::subscribe(&cluster).await, crate::feed::follower(&cluster));
    // Otherwise the opened site has never heard of any slot.
    if world.seed() % 2 == 1 {
        follower.begin(1, 1).await.unwrap();
    }
    commit_without_site_2(&cluster).await;
    follower.begin(1, 1).await.unwrap();
    let kept = follower.replica.as_ref().unwrap().position;
    stop_the_instances_and_open_site_2(&cluster).await;
    follower.begin(2, 2).await.unwrap();
    let start = follower.replica.as_ref().unwrap().position;
    assert!(start > kept, "the positions from {start:X} to {kept:X} are given again");
    for _ in 0..2 {
        run(&cluster, 2, &increment(1)).await;
        world.within(PATIENCE, follower.compare(2)).await.unwrap();
        cluster.node(2).restart();
        world.sleep(SECOND).await;
        sum(&cluster).await;
    }
}

#[test]
fn an_opened_site_does_not_give_the_positions_of_the_lost_ones() {
    simulate(0..4, a_client_keeps_its_position)
        .assert_reached(&["stream: the feed's positions leapt"]);
    let failure = catch_bug(Bug("CopyRepeatsPositions"), 0..2, a_client_keeps_its_position);
    assert!(failure.contains("are given again"), "{failure}");
}

/// The majority goes on for a while. Only its instance is then stopped, so its disk servers are those that the record names.
#[test]
fn disks_that_were_only_cut_off_are_kept_out_too() {
    simulate(0..4, |world| async move {
        world.heal();
        let cluster = start_as(&world, stretched(2, 6), |_| {}).await;
        let lost = all_but_site_2(&cluster);
        commit_without_site_2(&cluster).await;
        stop_the_instances_and_open_site_2(&cluster).await;
        if world.seed() % 2 == 1 {
            // The operator's word was wrong.
            cluster.node(1).revive();
            world.until(20 * SECOND, || cluster.has_loaded_catalog(1)).await;
        }

        world.heal();
        world.sleep(20 * SECOND).await;
        for instance in [2, 1] {
            let view = cluster.stack(instance).unwrap().membership.view();
            let is_back = view.group().any(|(disk, _)| lost.contains(&cluster.disk(disk.0)));
            assert!(!is_back, "a lost disk was taken back");
        }
        assert_eq!(sum(&cluster).await, 0);
    });
}

/// A vote slot is online before its rings are refilled. Until then it denies the commits that it has missed.
#[test]
fn a_vote_slot_that_has_only_just_returned_does_not_cut_a_log_short_in_silence() {
    simulate(0..4, |world| async move {
        world.heal();
        let cluster = start_as(&world, with_votes_apart(), |_| {}).await;
        let mut connection = connect(&cluster, 1).await.unwrap();
        [7, 8].iter().for_each(|&disk| cluster.disk(disk).kill());
        world.sleep(2 * SECOND).await;
        for _ in 0..20 {
            assert_eq!(ask(&mut connection, &increment(1)).await.error, None);
        }
        let has_time = world.seed() >= 2;
        let mut nodes = (!has_time).then(|| cluster.nodes());
        world.observe(move |_, Published { view, .. }| {
            let nodes = nodes.take_if(|_| view.has_online_vote_slot(DiskId(8)));
            nodes.iter().flatten().for_each(Process::cut_power);
        });
        cluster.disk(8).revive();
        world.sleep(5 * SECOND).await;
        assert_eq!(cluster.node(1).is_alive(), has_time);
        leave_only_the_disks_of_site_2(&cluster).await;
        open(&cluster).await.unwrap();
        cluster.node(2).revive();
        let is_in_doubt = || world.probe_count("redo: a log is damaged") > 0;
        world.until(20 * SECOND, || is_in_doubt() || cluster.has_loaded_catalog(2)).await;
        assert!(is_in_doubt() || sum(&cluster).await == 20, "a log was cut short in silence");
        assert_eq!(is_in_doubt(), !has_time);
    });
}

/// The majority may have been promoted, and have committed on the timeline that both had.
#[test]
fn a_standbys_site_is_opened_on_a_timeline_of_its_own() {
    simulate(0..2, |world| async move {
        world.heal();
        let cluster = start_as(&world, stretched(2, 6), |_| {}).await;
        let membership = cluster.stack(2).unwrap().membership;
        let (timeline, successor, own) = (membership.view().timeline.id, 7, 8);
        for change in [
            RoleChange::Demote { timeline, successor },
            RoleChange::Follow { successor, own, lives: Default::default() },
        ] {
            // The second ends this member.
            _ = world.runtime().timeout(SECOND, membership.propose(Change::Role(change))).await;
        }
        world.sleep(10 * SECOND).await;
        leave_only_the_disks_of_site_2(&cluster).await;
        open(&cluster).await.unwrap();
        let config = cluster.deployment.cluster_config(&Default::default());
        let view =
            conclave_cluster::observe(&world.runtime(), &config).await.unwrap().view.unwrap();
        assert_eq!((view.role(), view.timeline.parent), (Role::Standby, Some(successor)));
        assert_ne!(view.timeline.id, own);
    });
}
