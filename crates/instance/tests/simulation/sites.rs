//! Two sites with data, 2 ms apart, and a third with a vote, 30 ms away. Each is lost or cut off, and returns.

use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::{View, Zones};
use conclave_instance::Stack;
use conclave_instance::admin::Session;
use conclave_instance::config::Layout;
use conclave_instance::testing::SimulatedCluster;
use conclave_routing::WarmSparePolicy;
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{LinkQuality, Process, World, catch_bug, simulate};
use conclave_storage::{Options, Purpose, Reshape};
use conclave_types::{DiskId, NodeId};

use crate::drains::{Clients, connect, increment, start_as};
use crate::faults::Faults;
use crate::files::inside;
use crate::run::{MILLISECOND, PATIENCE, SECOND, scenario_with};
use crate::shape::Shape;

/// Odd numbers are at site 1 and even ones at site 2, but for the last disk.
pub fn stretched(instances: u16, disks: u16) -> Layout {
    Layout {
        instances,
        disks,
        vote_hosts: Layout::default().disk_hosts,
        instance_sites: vec![1, 2],
        disk_sites: vec![1, 2],
        vote_sites: vec![3],
        ..Layout::default()
    }
}

pub fn site(cluster: &SimulatedCluster, id: u16) -> Vec<Process> {
    let config = &cluster.deployment.config;
    let nodes =
        config.instances.iter().filter(|it| it.site == Some(id)).map(|it| cluster.node(it.id.0));
    let disks =
        config.disks.iter().filter(|it| it.site == Some(id)).map(|it| cluster.disk(it.id.0));
    nodes.chain(disks).collect()
}

/// Ends every fault, and leaves the distances.
pub fn heal(cluster: &SimulatedCluster) {
    cluster.world.heal();
    for (one, other, each_way) in
        [(1, 2, MILLISECOND), (1, 3, 15 * MILLISECOND), (2, 3, 15 * MILLISECOND)]
    {
        let quality = || LinkQuality { delay: each_way..each_way * 11 / 10, ..Default::default() };
        for one in site(cluster, one) {
            for other in site(cluster, other) {
                cluster.world.set_link_quality(&one, &other, quality());
                cluster.world.set_link_quality(&other, &one, quality());
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Loss {
    Power,
    Killed,
    CutOff,
    /// Only from the next site, so that both reach the third.
    CutFromOne,
}

const LOSSES: [Loss; 4] = [Loss::Power, Loss::Killed, Loss::CutOff, Loss::CutFromOne];

pub fn lose(cluster: &SimulatedCluster, id: u16, loss: Loss) {
    let (lost, mut others) = (site(cluster, id), (1..=3).filter(|it| *it != id));
    let cut = |other| cluster.world.partition(&lost, &site(cluster, other));
    match loss {
        Loss::Power => lost.iter().for_each(Process::cut_power),
        Loss::Killed => lost.iter().for_each(Process::kill),
        Loss::CutOff => others.for_each(cut),
        Loss::CutFromOne => cut(others.next().unwrap()),
    }
}

fn newest_view(cluster: &SimulatedCluster) -> Option<Arc<View>> {
    let stacks = cluster.deployment.config.instances.iter().filter_map(|it| cluster.stack(it.id.0));
    stacks.map(|stack| stack.membership.view()).max_by_key(|view| view.epoch)
}

pub async fn await_that_any_site_can_be_lost(cluster: &SimulatedCluster) {
    for _ in 0..PATIENCE.as_secs() {
        let status = cluster.status().await;
        if status.all_serve() && status.sites.iter().filter(|site| site.can_be_lost).count() == 3 {
            return assert!(status.sites.iter().map(|site| site.votes).eq([2, 2, 1]));
        }
        cluster.world.sleep(SECOND).await;
    }
    panic!("a site cannot be lost: {:?}", cluster.status().await.sites);
}

/// How long it takes until a change that leaves the sum alone has been committed through `instance`.
async fn time_a_commit(cluster: &SimulatedCluster, instance: u16) -> Duration {
    let change = format!("{}; UPDATE counts SET n = n - 1 WHERE id = 200", increment(100));
    loop {
        if let Ok(mut connection) = connect(cluster, instance).await {
            let began = cluster.world.elapsed();
            if connection.query(&[change.clone().into()]).await.is_ok_and(|it| it.error.is_none()) {
                return cluster.world.elapsed() - began;
            }
        }
        cluster.world.sleep(20 * MILLISECOND).await;
    }
}

async fn assert_commits_stay_near(cluster: &SimulatedCluster, instance: u16) {
    let mut times = Vec::new();
    for _ in 0..21 {
        times.push(time_a_commit(cluster, instance).await);
    }
    times.sort();
    assert!(times[10] < 25 * MILLISECOND, "commits wait for the far site: {times:?}");
}

/// It returns while the logs are checked for the move of one of its votes.
async fn bring_a_site_back_during_a_move(world: World) {
    world.heal();
    let cluster = start_as(&world, stretched(2, 6), |_| {}).await;
    heal(&cluster);
    lose(&cluster, 1, Loss::CutOff);
    world.sleep(3 * SECOND).await;
    let (gate, stack) = (Watched::new(false), cluster.stack(2).unwrap());
    let held = gate.clone();
    stack.group.before_a_vote_slot_moves(move || {
        let held = held.clone();
        Box::pin(async move { _ = held.wait_until(|is_open| *is_open).await })
    });
    world.until(PATIENCE, || world.probe_count("storage: step seat filled") > 0).await;
    heal(&cluster);
    await_that_any_site_can_be_lost(&cluster).await;
    gate.set(true);
    world.sleep(5 * SECOND).await;
    assert_eq!(
        world.probe_count("storage: step seat moved"),
        0,
        "a vote has left a site that is back"
    );
}

#[test]
fn no_vote_leaves_a_site_that_is_back() {
    simulate(0..2, bring_a_site_back_during_a_move);
    let failure =
        catch_bug(Bug("VoteLeavesADiskThatIsBack"), 0..1, bring_a_site_back_during_a_move);
    assert!(failure.contains("a vote has left"), "{failure}");
}

#[test]
fn a_site_is_given_up_if_its_link_loses_a_quarter_of_the_packets() {
    simulate(0..2, async |world: World| {
        world.heal();
        let cluster = start_as(&world, stretched(2, 6), |_| {}).await;
        heal(&cluster);
        let lossy = || LinkQuality { delay: MILLISECOND..2 * MILLISECOND, loss: 0.25 };
        for one in site(&cluster, 1) {
            for other in site(&cluster, 2) {
                world.set_link_quality(&one, &other, lossy());
                world.set_link_quality(&other, &one, lossy());
            }
        }
        world.sleep(20 * SECOND).await;
        let commit_many = |instance| {
            let cluster = &cluster;
            Box::pin(async move {
                for _ in 0..100 {
                    time_a_commit(cluster, instance).await;
                }
            })
        };
        let through_either = futures::future::select_all([1, 2].map(commit_many));
        assert!(world.runtime().timeout(8 * SECOND, through_either).await.is_ok(), "commits crawl");
    });
}

async fn lose_each_site_in_turn(world: World) {
    world.heal();
    let layout = stretched(*world.choose(&[2, 3, 4]), 6);
    let cluster = start_as(&world, layout, |it| it.routing.standby = WarmSparePolicy::Always).await;
    heal(&cluster);
    assert_commits_stay_near(&cluster, 1).await;
    let (loss, first) = (LOSSES[world.seed() as usize % 4], 1 + world.seed() as u16 / 4 % 2);
    for (id, is_long) in [(first, true), (3 - first, false), (3, false)] {
        let clients = Clients::start(&cluster);
        world.sleep(world.random_duration(2 * SECOND..3 * SECOND)).await;
        lose(&cluster, id, loss);
        world.sleep(100 * MILLISECOND).await;
        let through = [1, 2].map(|instance| Box::pin(time_a_commit(&cluster, instance)));
        let commit = futures::future::select_all(through);
        let went_on = world.runtime().timeout(9900 * MILLISECOND, commit).await.is_ok();
        assert!(went_on, "the cluster stopped without site {id}");
        world.sleep(10 * SECOND).await;
        clients.stop();
        if is_long {
            world.sleep(10 * SECOND).await;
            assert_commits_stay_near(&cluster, newest_view(&cluster).unwrap().control.node.0).await;
        }
        heal(&cluster);
        await_that_any_site_can_be_lost(&cluster).await;
        clients.finish(&cluster).await;
        let reset = "UPDATE counts SET n = 0".to_owned().into();
        assert_eq!(connect(&cluster, 1).await.unwrap().query(&[reset]).await.unwrap().error, None);

        world.sleep(5 * SECOND).await;
        let (roles, view) =
            (cluster.stack(1).unwrap().router.statistics(), newest_view(&cluster).unwrap());
        let [hub, standby] =
            [roles.hub, roles.standby].map(|it| view.zones.of_node(it.unwrap().node));
        assert_ne!(hub, standby, "the standby would be lost with the hub");
    }
}

#[test]
fn any_site_is_lost_or_cut_off_for_under_ten_seconds_and_returns() {
    simulate(0..8, lose_each_site_in_turn);
}

#[test]
fn mirrors_within_a_site_and_votes_that_do_not_return_are_caught() {
    let failure = catch_bug(Bug("MirrorsIgnoreZones"), 0..1, |world| async move {
        let cluster = start_as(&world, stretched(2, 4), |_| {}).await;
        lose(&cluster, 1, Loss::Power);
        let commit = world.runtime().timeout(10 * SECOND, time_a_commit(&cluster, 2)).await;
        assert!(commit.is_ok(), "the cluster stopped");
    });
    assert!(failure.contains("the cluster stopped"), "{failure}");
    let failure = catch_bug(Bug("VotesStayAbroad"), 0..1, lose_each_site_in_turn);
    assert!(failure.contains("too few vote disks are online at the other sites"), "{failure}");
}

async fn split_while_the_larger_site_lacks_a_disk(world: World) {
    world.heal();
    let cluster = start_as(&world, stretched(*world.choose(&[2, 3, 5]), 6), |_| {}).await;
    heal(&cluster);
    let clients = Clients::start(&cluster);
    cluster.disk(5).kill();
    world.sleep(world.random_duration(2 * SECOND..3 * SECOND)).await;
    let sites = cluster.status().await.sites;
    assert!(sites.iter().map(|site| site.can_be_lost).eq([true, false, true]));
    lose(&cluster, 1, Loss::CutFromOne);
    let commit = world.runtime().timeout(10 * SECOND, time_a_commit(&cluster, 2)).await;
    assert!(commit.is_ok(), "the side that was kept cannot work");
    heal(&cluster);
    await_that_any_site_can_be_lost(&cluster).await;
    clients.finish(&cluster).await;
}

#[test]
fn a_split_keeps_the_site_that_has_all_the_data() {
    simulate(0..8, split_while_the_larger_site_lacks_a_disk);
    let failure =
        catch_bug(Bug("SplitIgnoresZones"), 0..1, split_while_the_larger_site_lacks_a_disk);
    assert!(failure.contains("cannot work"), "{failure}");
}

/// The instances still hear each other. Site 1 lacks a disk, and may be lost for good a little later.
async fn cut_the_storage_link(world: World) {
    world.heal();
    let (instances, is_lost) = ([3, 4, 5, 2][world.seed() as usize % 4], world.seed() % 8 >= 4);
    let cluster = start_as(&world, stretched(instances, 6), |_| {}).await;
    heal(&cluster);
    cluster.disk(5).kill();
    world.sleep(world.random_duration(2 * SECOND..3 * SECOND)).await;
    for instance in 1..=instances {
        for disk in (1..=6).filter(|disk| disk % 2 != instance % 2) {
            world.cut(&cluster.node(instance), &cluster.disk(disk));
        }
    }
    if is_lost {
        world.sleep(world.random_duration(SECOND..6 * SECOND)).await;
        lose(&cluster, 1, Loss::Power);
    }
    let commit = world.runtime().timeout(10 * SECOND, time_a_commit(&cluster, 2)).await;
    assert!(commit.is_ok(), "the site with all the data cannot work");
}

#[test]
fn a_cut_between_the_sites_disks_keeps_the_site_that_has_all_the_data() {
    simulate(0..16, cut_the_storage_link);
    let failure = catch_bug(Bug("SplitIgnoresZones"), 0..1, cut_the_storage_link);
    assert!(failure.contains("cannot work"), "{failure}");
}

/// The side with the lowest instance lacks both disks of a pair, and either side reaches most votes.
async fn split_without_sites(world: World) {
    world.heal();
    let layout =
        Layout { instances: [2, 3][world.seed() as usize % 2], disks: 6, ..Layout::default() };
    let cluster = start_as(&world, layout.clone(), |_| {}).await;
    let view = newest_view(&cluster).unwrap();
    let pair = view
        .mirror_sets
        .iter()
        .min_by_key(|set| set.iter().filter(|it| view.disks[it].vote).count());
    let mut near = vec![cluster.node(layout.instances)];
    near.extend(pair.unwrap().iter().map(|disk| cluster.disk(disk.0)));
    let far = Vec::from_iter((1..layout.instances).map(|it| cluster.node(it)));
    world.partition(&near, &far);
    world.sleep(100 * MILLISECOND).await;
    let commit = time_a_commit(&cluster, layout.instances);
    assert!(
        world.runtime().timeout(4 * SECOND, commit).await.is_ok(),
        "the side that was kept cannot work"
    );
    assert!(view.contains(cluster.stack(layout.instances).unwrap().membership.me()));
}

#[test]
fn a_split_without_sites_keeps_the_side_that_has_all_the_data() {
    simulate(0..4, split_without_sites);
    let failure = catch_bug(Bug("SplitIgnoresZones"), 0..1, split_without_sites);
    assert!(failure.contains("cannot work"), "{failure}");
}

async fn may_compact(cluster: &SimulatedCluster, purpose: Purpose) -> bool {
    let make_output = move |Stack { group, .. }| async move {
        let (merging, size) = (group.for_purpose(purpose), group.extent_size());
        merging.create("output", size, Options::plain()).await?.require_whole_pairs().await
    };
    inside(cluster.stack(2).unwrap(), make_output).await.unwrap().is_ok()
}

#[test]
fn votes_and_copies_stay_in_their_site_and_no_order_takes_a_site_away() {
    simulate(0..2, |world| async move {
        world.heal();
        let layout = stretched(2, 8);
        let cluster =
            start_as(&world, layout, |it| it.storage.copy_patience = Some(12 * SECOND)).await;
        heal(&cluster);
        let mut session =
            Session::attach(&world.runtime(), &cluster.deployment, None).await.unwrap();
        let removal = |disk| Reshape { remove: Some(DiskId(disk)), ..Reshape::default() };
        assert!(session.reshape(removal(9)).await.unwrap_err().to_string().contains("or site"));
        session.reshape(removal(2)).await.unwrap();
        cluster.disk(1).kill();
        let are_paired = |view: Arc<View>| view.mirror_sets.concat().iter().any(|disk| disk.0 <= 2);
        world.until(PATIENCE, || !are_paired(newest_view(&cluster).unwrap())).await;
        await_that_any_site_can_be_lost(&cluster).await;

        let pairs = newest_view(&cluster).unwrap().mirror_sets.clone();
        lose(&cluster, 1, Loss::Power);
        world.sleep(30 * SECOND).await;
        world.within(SECOND, time_a_commit(&cluster, 2)).await;
        assert!(!may_compact(&cluster, Purpose::Merging).await);
        assert!(!may_compact(&cluster, Purpose::Compacting).await);
        world.sleep(35 * SECOND).await;
        assert!(!may_compact(&cluster, Purpose::Merging).await);
        assert!(!may_compact(&cluster, Purpose::Compacting).await);
        assert_eq!(newest_view(&cluster).unwrap().mirror_sets, pairs);
    });
}

#[test]
fn a_cluster_that_is_given_sites_moves_its_votes_and_copies_by_itself() {
    simulate(0..6, |world| async move {
        world.heal();
        let cluster = start_as(&world, Layout { disks: 6, ..Layout::default() }, |_| {}).await;
        let (clients, id) = (Clients::start(&cluster), DiskId(7));
        let mut disk = cluster.deployment.config.next_disk(id, Some("disk7"), None);
        disk.vote_only = true;
        cluster.add_disk_server(&disk);
        let sites = *world.choose(&[[1, 1, 2, 1, 2, 2, 3], [1, 1, 1, 1, 2, 2, 3]]);
        let mut zones = Zones::default();
        (1..).zip(sites).for_each(|(group, site)| zones.put_group(group, site));
        (1..).zip([1, 2, 1]).for_each(|(node, site)| zones.put_node(NodeId(node), site));
        let mut session =
            Session::attach(&world.runtime(), &cluster.deployment, None).await.unwrap();
        session.set_zones(zones).await.unwrap();
        world.sleep(world.random_duration(Duration::ZERO..3 * SECOND)).await;
        let (address, capacity_bytes) = (disk.address.to_string(), disk.size.0);
        let new = conclave_storage::NewDisk {
            id,
            address,
            failure_group: 7,
            capacity_bytes,
            holds_data: false,
        };
        session.reshape(Reshape { add: Some(new), ..Reshape::default() }).await.unwrap();
        await_that_any_site_can_be_lost(&cluster).await;

        let disks = (1..).zip(sites).filter(|it| it.1 == 1).map(|(id, _)| cluster.disk(id));
        disks.chain([cluster.node(1), cluster.node(3)]).for_each(|it| it.cut_power());
        world.within(10 * SECOND, time_a_commit(&cluster, 2)).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        clients.finish(&cluster).await;
    });
}

/// The whole load and its oracles. Other faults overlap those of the sites, so the cluster may have to wait.
async fn lose_sites_in_turn(world: World, while_away: impl AsyncFn(&Faults, Loss)) {
    let mut shape = Shape::draw(&world);
    let (disk_size, instances) = (shape.layout.disk_size, shape.layout.instances.clamp(2, 5));
    let layout = stretched(instances, *world.choose(&[4, 5, 6]));
    shape.layout = Layout { disk_size, vote_disk_size: disk_size, ..layout };
    shape.settings.storage.vote_patience = Some(*world.choose(&[SECOND / 2, 10 * SECOND]));
    let strike = async |faults: &Faults| {
        let run = faults.run();
        for _ in 0..3 {
            heal(&run.cluster);
            run.sleep_up_to(*world.choose(&[SECOND, 8 * SECOND])).await;
            run.rush(50 * MILLISECOND);
            run.sleep_up_to(50 * MILLISECOND).await;
            let (site, loss) = (*world.choose(&[1, 1, 2, 2, 3]), *world.choose(&LOSSES));
            lose(&run.cluster, site, loss);
            while_away(faults, loss).await;
        }
    };
    scenario_with(world.clone(), shape, strike).await;
}

#[test]
fn every_promise_is_kept_while_sites_come_and_go() {
    simulate(0..12, |world| {
        lose_sites_in_turn(world, async |faults: &Faults, _| {
            let (run, world) = (faults.run(), &faults.run().world);
            let absence = world.random_duration(SECOND..*world.choose(&[3 * SECOND, 12 * SECOND]));
            let other_fault = async {
                run.sleep_up_to(absence).await;
                if world.chance(0.4) {
                    faults.any_passing_fault().await;
                }
            };
            let return_of_the_site = async {
                world.sleep(absence).await;
                heal(&run.cluster);
            };
            tokio::join!(biased; other_fault, return_of_the_site);
        })
    });
}

#[test]
fn every_promise_is_kept_while_a_site_stays_away_for_all_of_another_fault() {
    simulate(0..12, |world| {
        lose_sites_in_turn(world, async |faults: &Faults, loss| {
            let (run, world) = (faults.run(), &faults.run().world);
            // Some faults wait for an instance to serve. It cannot if it is cut off, or if the site had last copies.
            let is_site_needed = matches!(loss, Loss::CutOff | Loss::CutFromOne)
                || run.is_reshaping.get()
                || newest_view(&run.cluster).is_none_or(|view| view.disks_away().count() > 0);
            let late_return = async {
                world.sleep(PATIENCE / 2).await;
                if is_site_needed {
                    heal(&run.cluster);
                }
                std::future::pending().await
            };
            run.sleep_up_to(*world.choose(&[3 * SECOND, 12 * SECOND])).await;
            if world.chance(0.4) {
                tokio::select! {
                    biased;
                    () = faults.any_passing_fault() => {}
                    () = late_return => {}
                }
            }
        })
    });
}

async fn start_stretched(world: &World) -> SimulatedCluster {
    world.configure(|settings| settings.buggify = false);
    let cluster = start_as(world, stretched(4, 6), |_| {}).await;
    heal(&cluster);
    cluster
}

#[test]
fn each_of_many_cuts_between_the_sites_costs_as_little_as_the_first() {
    simulate(0..2, |world| async move {
        let (cluster, mut stalls) = (start_stretched(&world).await, Vec::new());
        for _ in 0..8 {
            await_that_any_site_can_be_lost(&cluster).await;
            lose(&cluster, 1, Loss::CutFromOne);
            let began = world.elapsed();
            let through = [1, 2].map(|instance| Box::pin(time_a_commit(&cluster, instance)));
            futures::future::select_all(through).await;
            stalls.push(world.elapsed() - began);
            heal(&cluster);
        }
        assert!(stalls.iter().all(|&it| it < 5 * SECOND), "the stalls grow: {stalls:?}");
    });
}

#[test]
#[should_panic(expected = "commits wait for the third site")]
fn known_issue_a_cut_between_one_site_and_the_third_stalls_nobody() {
    simulate(0..2, |world| async move {
        let cluster = start_stretched(&world).await;
        world.partition(&site(&cluster, 1), &site(&cluster, 3));
        let end = world.elapsed() + 15 * SECOND;
        while world.elapsed() < end {
            for instance in [1, 2] {
                let commit =
                    world.runtime().timeout(SECOND, time_a_commit(&cluster, instance)).await;
                assert!(commit.is_ok(), "commits wait for the third site");
            }
            world.sleep(100 * MILLISECOND).await;
        }
    });
}

/// So the third site's vote must stay online although a whole site has lost it.
#[test]
fn a_site_may_lose_the_third_first_and_then_the_other() {
    simulate(0..4, |world| async move {
        let cluster = start_stretched(&world).await;
        await_that_any_site_can_be_lost(&cluster).await;
        world.partition(&site(&cluster, 1), &site(&cluster, 3));
        world.sleep((1 + 3 * world.seed() as u32 % 12) * SECOND).await;
        lose(&cluster, 1, Loss::CutOff);
        world.within(10 * SECOND, time_a_commit(&cluster, 2)).await;
    });
}
