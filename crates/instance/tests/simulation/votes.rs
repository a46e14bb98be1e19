//! Vote disks that are blank or missing: what clients and `status` are told, and the operator's way out.

use std::sync::Arc;

use conclave_cluster::{LogEnd, MissingDisks};
use conclave_instance::testing::SimulatedCluster;
use conclave_instance::{Instance, Settings};
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{Process, World, catch_bug, simulate};
use conclave_types::{DiskId, Epoch, NodeId};

use crate::drains::{ask, code, connect, increment, start, start_on};
use crate::run::{PATIENCE, SECOND};

async fn blank_most_vote_disks(world: World) {
    let cluster = start_on(&world, (1 + world.seed() as u16 % 2, 6), |_| {}).await;
    let mut client = connect(&cluster, 1).await.unwrap();
    let view = cluster.stack(1).unwrap().membership.view();
    let voter = |pair: &Vec<DiskId>| pair.iter().find(|it| view.disks[it].vote).unwrap().0;
    let blank = Vec::from_iter(view.mirror_sets.iter().map(voter));
    blank.iter().for_each(|&disk| cluster.disk(disk).kill());
    let copies = Vec::from_iter(blank.iter().map(|&disk| cluster.drive(disk).snapshot()));
    blank.iter().for_each(|&disk| cluster.drive(disk).wipe());
    world.heal();
    world.sleep(7 * SECOND).await;

    assert!(!cluster.stack(1).unwrap().membership.in_contact(), "blank disks count as contact");
    for statement in [increment(1), "SELECT 1".into()] {
        let reply = world.within(SECOND, ask(&mut client, &statement)).await;
        assert_eq!(code(&reply), Some("57P03"));
    }
    let status = cluster.status().await;
    assert!(!status.vote_majority && status.serving == Some(false));
    assert!(status.disks.iter().all(|disk| disk.blank_or_old == blank.contains(&disk.id.0)));

    for (&disk, copy) in blank.iter().zip(copies) {
        cluster.disk(disk).kill();
        cluster.drive(disk).restore(copy);
    }
    world.heal();
    let serves =
        || cluster.stack(1).is_some_and(|stack| stack.membership.view().epoch > view.epoch);
    world.until(PATIENCE, serves).await;
    world.sleep(SECOND).await;
    let mut client = connect(&cluster, 1).await.unwrap();
    assert_eq!(code(&ask(&mut client, &increment(1)).await), None);
}

#[test]
fn with_most_vote_disks_blank_nothing_is_served_or_said_to_be() {
    simulate(0..4, blank_most_vote_disks);
    let failure = catch_bug(Bug::BlankVoteDisksCount, 0..1, blank_most_vote_disks);
    assert!(failure.contains("count as contact"), "{failure}");
}

/// Restarts everything but `lost` and instance 1, which is left down.
fn stop_and_lose(cluster: &SimulatedCluster, lost: u16) {
    [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::kill);
    (1..=4).filter(|&disk| disk != lost).for_each(|disk| drop(cluster.disk(disk).restart()));
}

async fn starts_with(cluster: &SimulatedCluster, word: Option<MissingDisks>) -> bool {
    cluster.restart_with(1, |settings| settings.cluster.given_up_disks = word);
    cluster.world.sleep(15 * SECOND).await;
    cluster.stack(1).is_some()
}

#[test]
fn disks_are_given_up_only_by_name_and_for_one_epoch() {
    simulate(0..4, |world| async move {
        // A disk whose vote has moved would not be waited for a second time, with the flag or without.
        let cluster = start_on(&world, (1, 4), |it| it.storage.vote_patience = None).await;
        let view = cluster.stack(1).unwrap().membership.view();
        // Without it, no pair is whole that does not depend on one other vote disk.
        let both_vote = |pair: &&Vec<DiskId>| pair.iter().all(|it| view.disks[it].vote);
        let &[lost, other] = &view.mirror_sets.iter().find(both_vote).unwrap()[..] else {
            panic!()
        };
        stop_and_lose(&cluster, lost.0);
        assert!(!starts_with(&cluster, None).await);

        let word = cluster.status().await.missing_disks().unwrap();
        assert_eq!(word.disks, [lost].into());
        let earlier = MissingDisks { epoch: Epoch(word.epoch.0 - 1), ..word.clone() };
        assert!(!starts_with(&cluster, Some(earlier)).await);
        let another = MissingDisks { disks: [other].into(), ..word.clone() };
        assert!(!starts_with(&cluster, Some(another)).await);
        assert!(starts_with(&cluster, Some(word.clone())).await);

        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        stop_and_lose(&cluster, lost.0);
        assert!(!starts_with(&cluster, Some(word)).await, "the flag was left in a unit file");
    });
}

/// The two that were away can vote, and the two that are left can refill them.
#[test]
fn a_third_seat_that_is_lost_is_waited_for_until_it_is_given_up_or_returns_blank() {
    simulate(0..8, |world| async move {
        let cluster = start_on(&world, (1, 6), |_| {}).await;
        let view = cluster.stack(1).unwrap().membership.view();
        let voter = |pair: &Vec<DiskId>| *pair.iter().find(|it| view.disks[it].vote).unwrap();
        let [first, second, lost] = [0, 1, 2].map(|index| voter(&view.mirror_sets[index]));
        [first, second].iter().for_each(|disk| cluster.disk(disk.0).kill());
        world.sleep(3 * SECOND).await;
        let mut client = connect(&cluster, 1).await.unwrap();
        assert_eq!(code(&ask(&mut client, &increment(1)).await), None);
        cluster.disk(lost.0).kill();
        [first, second].iter().for_each(|disk| drop(cluster.disk(disk.0).restart()));
        assert!(!starts_with(&cluster, None).await);

        let status = cluster.status().await;
        assert!(status.disk_waits.iter().any(|wait| wait.disks == [lost]));
        let word = status.missing_disks().filter(|_| world.seed() % 2 == 0);
        if word.is_none() {
            cluster.drive(lost.0).wipe();
            cluster.disk(lost.0).restart();
        }
        assert!(starts_with(&cluster, word).await);
        let mut client = connect(&cluster, 1).await.unwrap();
        assert_eq!(ask(&mut client, "SELECT sum(n) FROM counts").await.results, [[[1]]]);
    });
}

/// Of three vote disks, one is behind when a commit is made. Everything stops, and another comes back old or blank.
/// Returns that one.
async fn leave_one_current_vote_disk(cluster: &SimulatedCluster, is_blank: bool) -> u16 {
    let (world, view) = (&cluster.world, cluster.stack(1).unwrap().membership.view());
    let are_mirrors =
        |one, other| view.mirror_sets.iter().any(|it| it.contains(&one) && it.contains(&other));
    let behind = *world.choose(&Vec::from_iter(view.vote_disks()));
    let DiskId(replaced) = view.vote_disks().find(|it| !are_mirrors(*it, behind)).unwrap();
    world.sleep(3 * SECOND).await;
    let old = if is_blank { Default::default() } else { cluster.drive(replaced).snapshot() };
    cluster.disk(behind.0).kill();
    let mut client = connect(cluster, 1).await.unwrap();
    for statement in ["CREATE TABLE late (id int PRIMARY KEY)", "INSERT INTO late VALUES (1)"] {
        assert_eq!(code(&ask(&mut client, statement).await), None);
    }
    world.sleep(3 * SECOND).await;
    [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::kill);
    cluster.drive(replaced).restore(old);
    replaced
}

/// Runs instance 1 by hand, with one more flag each time, until it no longer refuses.
async fn give_up_what_the_errors_name(cluster: &SimulatedCluster, mut settings: Settings) {
    loop {
        let refusal = Watched::new(None);
        let parts = (cluster.deployment.clone(), settings.clone(), refusal.clone());
        cluster.node(1).start(move |runtime| {
            let (deployment, settings, refusal) = parts.clone();
            async move {
                let instance = Instance::new(&runtime, &deployment, NodeId(1), settings).unwrap();
                refusal.set(Arc::new(instance).run().await.err().map(|error| format!("{error:#}")));
            }
        });
        cluster.world.sleep(15 * SECOND).await;
        let Some(error) = refusal.get() else { return cluster.restart_with(1, |_| {}) };
        cluster.node(1).kill();
        let end = LogEnd::quoted_in(&error).expect("the error names a way out");
        assert!(!settings.cluster.given_up_log_ends.contains(&end), "its flag does nothing");
        settings.cluster.given_up_log_ends.push(end);
    }
}

async fn assert_the_commit_is_there(cluster: &SimulatedCluster) {
    cluster.world.heal_and_demand(PATIENCE, cluster.whole()).await;
    let mut client = connect(cluster, 1).await.unwrap();
    assert_eq!(code(&ask(&mut client, "INSERT INTO late VALUES (1)").await), Some("23505"));
}

#[test]
fn the_last_current_vote_disk_refills_the_others_if_one_of_them_is_the_liar() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2).await;
        leave_one_current_vote_disk(&cluster, false).await;
        assert_the_commit_is_there(&cluster).await;
    });
}

#[test]
fn beside_a_blank_one_it_does_so_only_on_the_operators_word() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 1).await;
        let blank = leave_one_current_vote_disk(&cluster, true).await;
        cluster.disks().iter().for_each(Process::revive);
        assert!(!starts_with(&cluster, None).await, "a disk that may lie is believed");
        stop_and_lose(&cluster, blank);
        world.sleep(SECOND).await;
        let config = cluster.deployment.cluster_config(&Default::default());
        let seen = conclave_cluster::observe(&world.runtime(), &config).await.unwrap();
        let word = MissingDisks { epoch: seen.view.unwrap().epoch, disks: [DiskId(blank)].into() };
        let mut settings = None;
        cluster.restart_with(1, |it| {
            settings = Some(it.clone());
            it.cluster.given_up_disks = Some(word);
        });
        world.sleep(15 * SECOND).await;
        cluster.node(1).kill();
        cluster.disk(blank).restart();
        give_up_what_the_errors_name(&cluster, settings.unwrap()).await;
        assert_the_commit_is_there(&cluster).await;
    });
}
