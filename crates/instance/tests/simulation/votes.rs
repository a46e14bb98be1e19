//! Vote disks that are blank or missing: what clients and `status` are told, and the operator's way out.

use conclave_cluster::{MissingDisks, Published};
use conclave_instance::admin::Session;
use conclave_instance::status::DiskState;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{Process, World, catch_bug, simulate};
use conclave_storage::{NewDisk, Reshape};
use conclave_types::{DiskId, Epoch};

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
    let failure = catch_bug(Bug("BlankVoteDisksCount"), 0..1, blank_most_vote_disks);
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
fn a_third_vote_slot_that_is_lost_is_waited_for_until_it_is_given_up_or_returns_blank() {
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

async fn attach(cluster: &SimulatedCluster) -> Session {
    Session::attach(&cluster.world.runtime(), &cluster.deployment, None).await.unwrap()
}

async fn assert_the_commit_is_there(cluster: &SimulatedCluster) {
    cluster.world.heal_and_demand(PATIENCE, cluster.whole()).await;
    let mut client = connect(cluster, 1).await.unwrap();
    assert_eq!(code(&ask(&mut client, "INSERT INTO late VALUES (1)").await), Some("23505"));
    let report = attach(cluster).await.check(false).await.unwrap();
    assert!(report.sound, "{report:?}");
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
        let writer = cluster.stack(1).unwrap().membership.me();
        let blank = leave_one_current_vote_disk(&cluster, true).await;
        cluster.disks().iter().for_each(Process::revive);
        assert!(!starts_with(&cluster, None).await, "a disk that may lie is believed");
        stop_and_lose(&cluster, blank);
        world.sleep(SECOND).await;
        let config = cluster.deployment.cluster_config(&Default::default());
        let seen = conclave_cluster::observe(&world.runtime(), &config).await.unwrap();
        let word = MissingDisks { epoch: seen.view.unwrap().epoch, disks: [DiskId(blank)].into() };
        cluster.take_doubted_log_ends();
        let serves = starts_with(&cluster, Some(word.clone())).await;
        let seen = conclave_cluster::observe(&world.runtime(), &config).await.unwrap();
        assert!(seen.view.unwrap().epoch > word.epoch, "the flag does nothing");
        cluster.disk(blank).restart();
        cluster.take_doubted_log_ends();
        if !serves {
            starts_with(&cluster, None).await;
        }
        // The one current disk may lie about the log that was open, so each of its parts may be in doubt, once.
        let (mut doubted, mut given_up) = (cluster.take_doubted_log_ends(), Vec::new());
        for part in ["directory-1-".into(), format!("{writer}-cut:"), format!("{writer}:")] {
            if matches!(&doubted[..], [end] if end.to_string().starts_with(&part)) {
                given_up.append(&mut doubted);
                cluster.restart_with(1, |it| it.cluster.given_up_log_ends = given_up.clone());
                world.sleep(15 * SECOND).await;
                doubted = cluster.take_doubted_log_ends();
            }
        }
        assert_eq!(doubted, []);
        assert!(cluster.stack(1).is_some(), "the flags bring no service");
        assert_the_commit_is_there(&cluster).await;
    });
}

#[test]
fn a_smaller_device_is_kept_out_until_one_as_large_takes_its_place() {
    simulate(0..4, |world| async move {
        let cluster = start_on(&world, (1, 6), |_| {}).await;
        let mut disk = cluster.deployment.config.disks[0].clone();
        for is_smaller in [true, false] {
            cluster.disk(1).kill();
            cluster.drive(1).discard();
            world.sleep(world.seed() as u32 % 2 * SECOND).await;
            disk.size.0 = if is_smaller { disk.size.0 / 2 } else { disk.size.0 * 2 };
            cluster.add_disk_server(&disk);
            world.sleep(8 * SECOND).await;
            let status = cluster.status().await;
            let (state, needed_bytes) = (status.disks[0].state, status.disks[0].needed_bytes);
            assert_eq!(state, if is_smaller { DiskState::Offline } else { DiskState::Online });
            assert_eq!(needed_bytes.is_some(), is_smaller);
            let mut client = connect(&cluster, 1).await.unwrap();
            assert_eq!(code(&ask(&mut client, &increment(1)).await), None);
        }
    });
}

/// The old disk is kept for the dead instance's log, which only a checkpoint of the others can free.
#[test]
fn a_vote_disk_is_replaced_although_an_instance_dies_for_good_as_its_vote_slot_moves() {
    simulate(0..4, |world| async move {
        let (disks, victim) = ([4, 6][world.seed() as usize % 2], 1 + world.seed() as u16 / 2 % 2);
        let cluster = start_on(&world, (2, disks), |_| {}).await;
        let mut client = connect(&cluster, victim).await.unwrap();
        let (config, view) =
            (&cluster.deployment.config, cluster.stack(1).unwrap().membership.view());
        let (old, id) = (*world.choose(&Vec::from_iter(view.vote_disks())), DiskId(11));
        let mut disk = config.next_disk(id, None, Some(old));
        disk.address.host = format!("disk{id}");
        cluster.add_disk_server(&disk);
        let add = Some(NewDisk {
            id,
            address: disk.address.to_string(),
            failure_group: view.disks[&old].failure_group,
            capacity_bytes: disk.size.0,
            holds_data: true,
        });
        let mut node = Some(cluster.node(victim));
        world.observe(move |_, Published { view, .. }| {
            node.take_if(|_| !view.has_online_vote_slot(old)).inspect(|node| node.kill());
        });
        let order = Reshape { add, remove: Some(old), ..Reshape::default() };
        attach(&cluster).await.reshape(order).await.unwrap();
        let mut acknowledged = 0;
        let pay = async {
            while let Ok(reply) = client.query(&[increment(1).into()]).await {
                acknowledged += i64::from(reply.error.is_none());
            }
        };
        world.within(PATIENCE, pay).await;
        let survivor = cluster.stack(3 - victim).unwrap().membership;
        world.until(PATIENCE, || survivor.view().removed_disks.contains(&old)).await;
        let mut client = connect(&cluster, 3 - victim).await.unwrap();
        let sum = ask(&mut client, "SELECT sum(n) FROM counts").await.results[0][0][0];
        assert!(acknowledged > 0 && (acknowledged..=acknowledged + 1).contains(&sum));
    });
}
