//! What operators and the layers above ask of the service.

use std::collections::BTreeSet;

use bytes::Bytes;
use conclave_cluster::testing::{Shape, disk_address};
use conclave_cluster::{Change, DiskState, Error, NodeState, ProposeError, Reason, Refusal};
use conclave_cluster::{format, join, observe};
use conclave_mesh::Channel;
use conclave_simulator::{Process, simulate};
use conclave_types::{DiskId, NodeId};
use futures::future::join_all;

use crate::harness::*;

const SEEDS: std::ops::Range<u64> = 0..4;

#[test]
fn an_unfinished_format_admits_nobody_and_starts_over_but_a_finished_one_is_refused() {
    simulate(SEEDS, |world| async move {
        let shape = Shape::new(1, 4);
        (1..=4).for_each(|disk| shape.start_disk(&world, disk));
        let (runtime, config) = (world.runtime(), shape.config());
        let (node, its_config) = (world.process("node1").boot(), config.clone());
        let mut joining =
            node.clone().spawn_owned(async move { join(&node, &its_config, NodeId(1)).await });

        let first = format(&runtime, &config).await.unwrap();
        let root = Change::SetStorageRoot { expected: Bytes::new(), new: "half done".into() };
        first.propose(root).await.unwrap();
        drop(first);
        assert!(runtime.timeout(seconds(5), &mut joining).await.is_err());

        let second = format(&runtime, &config).await.unwrap();
        assert!(second.view().storage_root.is_empty());
        second.finish_format().await.unwrap();
        world.within(seconds(1), joining).await.unwrap().unwrap();
        assert!(matches!(format(&runtime, &config).await, Err(Error::AlreadyFormatted(_))));
    });
}

#[test]
fn a_format_whose_last_step_was_decided_but_reached_no_disk_can_be_completed() {
    simulate(SEEDS, |world| async move {
        let shape = Shape::new(1, 3);
        (1..=3).for_each(|disk| shape.start_disk(&world, disk));
        let (formatter, config) = (world.process("formatter"), shape.config());
        let (runtime, its_config, its_world) = (formatter.boot(), config.clone(), world.clone());
        runtime.clone().spawn(async move {
            let membership = format(&runtime, &its_config).await.unwrap();
            its_world.observe(|origin, conclave_simulator::Probe(name)| {
                if *name == "cluster: step decided" && &*origin.process.name() == "formatter" {
                    origin.process.pause();
                }
            });
            drop(membership.finish_format().await);
        });
        world.until(seconds(5), || !formatter.is_running()).await;
        world.processes().iter().filter(|it| &*it.name() != "test").for_each(|it| it.cut_power());
        world.heal();

        let outcome = format(&world.runtime(), &config).await;
        assert!(matches!(outcome, Err(Error::AlreadyFormatted(_))), "{:?}", outcome.err());
        let node = world.process("node1").boot();
        world.within(seconds(10), join(&node, &config, NodeId(1))).await.unwrap();
    })
    .assert_reached(&["cluster: a formatter completed the last step of another"]);
}

#[test]
fn a_node_that_is_not_configured_or_is_running_already_is_refused() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, Shape::new(2, 4)).await;
        let epoch = settle_in(&cluster).await;
        let (runtime, config) = (cluster.node(1).runtime(), cluster.shape.config());
        assert!(matches!(join(&runtime, &config, NodeId(9)).await, Err(Error::UnknownNode(_))));
        assert!(matches!(join(&runtime, &config, NodeId(1)).await, Err(Error::Listen { .. })));
        assert_eq!(settle_in(&cluster).await, epoch);
    });
}

#[test]
fn of_rival_changes_to_the_storage_root_exactly_one_is_made() {
    simulate(0..16, |world| async move {
        let cluster = start(&world, Shape::new(5, 4)).await;
        let set = async |node: u16| {
            let new = Bytes::from(node.to_string());
            let change = Change::SetStorageRoot { expected: Bytes::new(), new };
            membership(&cluster, node).propose(change).await
        };
        let outcomes = world.within(seconds(2), join_all((1..=5).map(set))).await;
        let lost = Err(ProposeError::Refused(Refusal::RootChanged));
        assert_eq!(outcomes.iter().filter(|&outcome| *outcome == lost).count(), 4);
        let winner = outcomes.iter().position(Result::is_ok).unwrap() + 1;
        assert_eq!(cluster.whole().await.storage_root, winner.to_string());
    });
}

#[test]
fn a_node_that_leaves_is_evicted_at_once_and_the_history_says_why() {
    simulate(SEEDS, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        let epoch = settle_in(&cluster).await;
        let survivor = membership(&cluster, 3);
        world.within(millis(100), membership(&cluster, 1).leave()).await;
        cluster.node(1).kill();
        let view = world.within(millis(50), cluster.members([2, 3])).await;
        survivor.note_recovery(view.epoch, millis(123));
        world.sleep(seconds(1)).await;
        assert_eq!(evictions_after(&cluster, epoch), [(1, Reason::Left)]);

        // The timings outlive the nodes that took them, once a later epoch has recorded them.
        cluster.node(3).kill();
        cluster.members([2]).await;
        cluster.node(2).kill();
        cluster.disks().iter().for_each(|disk| drop(disk.restart()));
        world.sleep(seconds(1)).await;
        let seen = observe(&world.runtime(), &cluster.shape.config()).await.unwrap();
        let timing = seen.history.iter().find(|it| it.epoch == view.epoch).unwrap().timing;
        assert_eq!(timing.recovery, Some(millis(123)));
        assert!(timing.fencing.unwrap() < millis(50));
    });
}

#[test]
fn an_observer_tells_members_from_evicted_joining_and_dead_nodes() {
    simulate(SEEDS, |world| async move {
        let cluster = start(&world, Shape::new(4, 4)).await;
        cluster.node(2).kill();
        cluster.node(3).pause();
        world.cut(&cluster.node(1), &cluster.node(4));
        cluster.disk(4).kill();
        world.sleep(seconds(6)).await;
        let seen = observe(&world.runtime(), &cluster.shape.config()).await.unwrap();
        let states: Vec<_> = seen.nodes.values().map(|node| node.state).collect();
        use NodeState::{Down, Evicted, Joining, Member};
        assert_eq!(states, [Member, Down, Evicted, Joining]);
        assert!(seen.formatted && seen.settled && seen.has_vote_majority);
        assert!(seen.disks[&DiskId(4)].is_err());
        assert_eq!(seen.view.unwrap().disks[&DiskId(4)].state, DiskState::Offline);
    });
}

#[test]
fn a_node_that_the_others_have_never_heard_of_joins_and_is_reached_over_the_mesh() {
    simulate(SEEDS, |world| async move {
        let cluster = start(&world, Shape::new(2, 4)).await;
        cluster.start_node(3);
        world.within(seconds(1), cluster.members(1..=3)).await;
        let (old, new) = (membership(&cluster, 1), membership(&cluster, 3));
        new.mesh().serve_calls(Channel::Cluster, |_, request| async move { request.to_vec() });
        let reply = old.mesh().call(new.me(), Channel::Cluster, b"hello");
        assert_eq!(world.within(seconds(1), reply).await.unwrap(), "hello");
    });
}

#[test]
fn every_vote_disk_can_be_replaced_by_a_disk_that_is_added_later() {
    simulate(SEEDS, |world| async move {
        let cluster = start(&world, Shape::new(3, 6)).await;
        let (member, sleeper) = (membership(&cluster, 1), membership(&cluster, 3));
        let refusal = async |change| match member.propose(change).await {
            Err(ProposeError::Refused(refusal)) => refusal,
            other => panic!("not refused: {other:?}"),
        };
        let votes = |disks: &[u16]| {
            Change::SetVoteDisks(disks.iter().copied().map(DiskId).collect::<BTreeSet<_>>())
        };
        let add = Change::AddDisk {
            disk: DiskId(7),
            address: disk_address(7),
            failure_group: 7,
            holds_data: true,
        };
        member.propose(add).await.unwrap();
        assert_eq!(refusal(votes(&[5, 6, 7])).await, Refusal::Offline(DiskId(7)));
        assert_eq!(refusal(votes(&[5, 6])).await, Refusal::VoteCount(2));
        assert_eq!(refusal(Change::RemoveDisk(DiskId(1))).await, Refusal::Votes(DiskId(1)));
        cluster.start_disk(7);
        world.within(seconds(2), cluster.whole()).await;

        // Node 3 sleeps through the change and its own eviction, and then asks the old vote disks.
        cluster.node(3).pause();
        member.propose(votes(&[5, 6, 7])).await.unwrap();
        assert_eq!(refusal(Change::RemoveDisk(DiskId(1))).await, Refusal::Mirrors(DiskId(1)));
        member.propose(Change::SetMirrorSets(vec![vec![DiskId(5), DiskId(6)]])).await.unwrap();
        for disk in 1..=3 {
            member.propose(Change::RemoveDisk(DiskId(disk))).await.unwrap();
        }
        world.within(seconds(3), cluster.members([1, 2])).await;
        let confirmed = sleeper.confirm();
        cluster.node(3).resume();
        assert!(confirmed.await.is_err());

        [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::kill);
        cluster.disk(7).restart();
        [&cluster.nodes(), &cluster.disks()[3..]].concat().iter().for_each(|it| drop(it.restart()));
        let view = world.within(seconds(2), cluster.whole()).await;
        assert!(view.vote_disks().eq([5, 6, 7].map(DiskId)));
    });
}

#[test]
fn confirmations_that_arrive_together_share_a_round() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, Shape::new(2, 4)).await;
        let member = membership(&cluster, 1);
        let all = join_all((0..10_000).map(|_| member.confirm()));
        assert!(world.within(millis(20), all).await.iter().all(Result::is_ok));
    });
}
