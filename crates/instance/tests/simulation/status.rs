//! What `status` says while every process is up and nothing is settled.

use conclave_instance::status::{DiskState, InstanceState, Status};
use conclave_simulator::{Process, simulate};
use conclave_types::DiskId;

use crate::drains::{ask, code, connect, increment, start};
use crate::run::SECOND;

#[test]
fn a_lock_that_blocks_everybody_is_a_stall_and_a_long_request_is_none() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2).await;
        let [mut holder, mut payer] =
            [connect(&cluster, 1).await.unwrap(), connect(&cluster, 2).await.unwrap()];
        let look = async || {
            world.sleep(3 * SECOND).await;
            cluster.status().await
        };
        let (_, status) =
            tokio::join!(biased; ask(&mut payer, "SELECT 1 FROM pg_sleep(5)"), look());
        assert!(status.serving == Some(true) && !status.stalled);

        let lock = "SELECT n FROM counts WHERE id = 1 FOR UPDATE";
        ask(&mut holder, &format!("BEGIN; {lock}")).await;
        let release = async {
            let status = look().await;
            assert!(status.stalled && status.progress().blocked == 1, "{:?}", status.progress());
            ask(&mut holder, "COMMIT").await;
        };
        let payment = format!("BEGIN; {lock}; {}", increment(1));
        let (paid, ()) = tokio::join!(biased; ask(&mut payer, &payment), release);
        assert_eq!(code(&paid), None);
        assert!(!look().await.stalled);
    });
}

#[test]
fn a_stall_that_has_ended_is_not_reported() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2).await;
        let [mut holder, mut payer] =
            [connect(&cluster, 1).await.unwrap(), connect(&cluster, 2).await.unwrap()];
        let lock = "BEGIN; SELECT n FROM counts WHERE id = 1 FOR UPDATE";
        ask(&mut holder, lock).await;
        let release = async {
            // Each seed ends it in another part of a second.
            world.sleep(3 * SECOND + (world.seed() % 4) as u32 * SECOND / 4).await;
            assert!(cluster.status().await.stalled);
            ask(&mut holder, "COMMIT").await;
        };
        tokio::join!(biased; ask(&mut payer, lock), release);
        ask(&mut payer, &format!("{}; COMMIT", increment(1))).await;
        assert!(!cluster.status().await.stalled);
    });
}

#[test]
fn nothing_is_served_without_a_pair_of_mirrors() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2).await;
        let view = cluster.stack(1).unwrap().membership.view();
        let has_no_majority = |set: &&Vec<DiskId>| set.iter().any(|it| !view.disks[it].vote);
        let pair = view.mirror_sets.iter().find(has_no_majority).unwrap();
        pair.iter().for_each(|disk| cluster.disk(disk.0).kill());
        world.sleep(SECOND).await;
        let status = cluster.status().await;
        assert!(status.vote_majority && status.serving == Some(false));
        assert_eq!(status.lost_mirror_sets, std::slice::from_ref(pair));
    });
}

#[test]
fn the_counts_of_a_dead_disk_are_null() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 2).await;
        cluster.disk(1).kill();
        world.sleep(3 * SECOND).await;
        for disk in cluster.status().await.disks {
            let known =
                [disk.refused_writes.is_some(), disk.stalled_ms.is_some(), disk.counters.is_some()];
            assert_eq!(known, [disk.id != DiskId(1); 3]);
        }
    });
}

#[test]
fn without_any_disk_nothing_is_made_up() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2).await;
        let epoch = cluster.status().await.epoch;
        cluster.disks().iter().for_each(Process::kill);
        let status = cluster.status().await;
        assert_eq!(
            (status.epoch, status.formatted, status.serving),
            (epoch, Some(true), Some(false))
        );
        cluster.nodes().iter().for_each(Process::kill);
        let status = cluster.status().await;
        assert_eq!((status.epoch, status.formatted, status.serving), (None, None, Some(false)));
    });
}

/// The observer is cut off from more and more, while the cluster has no fault at all.
#[test]
fn what_the_observer_does_not_hear_is_not_known() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2).await;
        let observer = world.process("observer");
        let (runtime, settings) = (observer.boot(), Default::default());
        let lose = async |process: &Process| {
            world.cut(&observer, process);
            let status = Status::collect(&runtime, &cluster.deployment, &settings).await.unwrap();
            assert_ne!(status.serving, Some(false), "without {}", process.name());
            for disk in &status.disks {
                let is_heard = disk.unreachable.is_none();
                assert_eq!(
                    disk.state,
                    if is_heard { DiskState::Online } else { DiskState::Unknown }
                );
            }
            status
        };
        for (lost, disk) in cluster.disks().iter().enumerate() {
            let status = lose(disk).await;
            assert!(status.all_serve() && (lost > 0 || status.serving == Some(true)));
        }
        for (lost, node) in cluster.nodes().iter().enumerate() {
            let status = lose(node).await;
            assert_eq!(
                (status.serving, status.instances[lost].state),
                (None, InstanceState::Unknown)
            );
        }
    });
}

/// They stay members, as none is left to evict another.
#[test]
fn instances_that_are_all_silent_are_not_said_to_serve() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2).await;
        cluster.nodes().iter().for_each(Process::pause);
        world.sleep(5 * SECOND).await;
        let status = cluster.status().await;
        assert_eq!(status.serving, None);
        assert!(status.instances.iter().all(|it| it.state == InstanceState::Unknown));
    });
}

#[test]
fn jobs_that_stand_still_are_named_with_their_waits_but_not_a_wait_for_a_lock() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2).await;
        let [mut holder, mut payer] =
            [connect(&cluster, 1).await.unwrap(), connect(&cluster, 1).await.unwrap()];
        let standstills = async || {
            world.sleep(9 * SECOND / 2).await;
            let all = cluster.status().await.instances.into_iter().flat_map(|it| it.standstills);
            Vec::from_iter(all.map(|it| it.job.to_string()))
        };
        ask(&mut holder, "BEGIN; SELECT n FROM counts WHERE id = 1 FOR UPDATE").await;
        let release = async {
            assert_eq!(standstills().await, [""; 0]);
            ask(&mut holder, "COMMIT").await;
        };
        let payment = increment(1);
        tokio::join!(biased; ask(&mut payer, &payment), release);

        (1..=4).for_each(|id| cluster.drive(id).fail(conclave_simulator::DeviceFailure::Frozen));
        let pages = cluster.stack(1).unwrap().pages;
        world.runtime().spawn(async move { drop(pages.checkpoint().await) });
        let (_, jobs) = tokio::join!(biased; ask(&mut payer, &payment), standstills());
        assert!(
            ["request", "checkpoint"].iter().all(|it| jobs.iter().any(|job| job == it)),
            "{jobs:?}"
        );
    });
}

#[test]
fn a_cluster_that_refuses_the_observers_key_is_not_called_down() {
    simulate(0..1, |world| async move {
        let (cluster, runtime) = (start(&world, 2).await, world.runtime());
        let mut outdated = cluster.deployment.clone();
        outdated.credentials = conclave_transport::Credentials::new(outdated.config.id, [8; 32]);
        let status = Status::glance(&runtime, &outdated, 5 * SECOND).await.unwrap();
        assert_eq!(status.serving, None);
        assert!(status.instances.iter().all(|it| it.state == InstanceState::Unknown));
        assert!(status.disks.iter().all(|it| it.state == DiskState::Unknown));
        let session = conclave_instance::admin::Session::attach(&runtime, &outdated, None).await;
        assert!(session.err().unwrap().to_string().contains("the same cluster secret"));
    });
}
