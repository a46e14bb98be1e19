//! The vote disks keep the logs, so enough of their vote slots must stay online.

use conclave_cluster::testing::Shape;
use conclave_cluster::{Change, DiskEvent, ProposeError, Published, Refusal};
use conclave_simulator::{Process, World, simulate};
use conclave_types::DiskId;

use crate::harness::*;

/// Disks 1 to 5 hold only a vote, so no mirror set speaks for them.
async fn start_with_small_voters(world: &World) -> Cluster {
    world.observe(|_, Published { view, .. }| {
        assert!(
            view.vote_slots().iter().filter(|vote_slot| vote_slot.online).count() >= 3,
            "{:?}",
            view.vote_slots()
        );
    });
    start(world, Shape { vote_disks: 5, vote_only_disks: 5, ..Shape::new(2, 7) }).await
}

#[test]
fn a_vote_slot_that_restarts_is_resynced_unless_most_do() {
    simulate(0..10, |world| async move {
        let (cluster, count) = (start_with_small_voters(&world).await, 1 + world.seed() as u16 % 5);
        let epoch = settle_in(&cluster).await;
        (1..=count).for_each(|disk| drop(cluster.disk(disk).restart()));
        settle_in(&cluster).await;
        let view = cluster.whole().await;
        assert!(view.founded <= epoch);
        for (disk, vote_slot) in (1..=count).zip(view.vote_slots()) {
            let expected: &[_] = match count {
                3.. => &[DiskEvent::Reopened],
                _ => &[DiskEvent::Restarted, DiskEvent::Resynced],
            };
            assert_eq!(disk_events_after(&cluster, epoch, disk), expected);
            assert_eq!(vote_slot.changed > epoch, count < 3);
        }
    });
}

#[test]
fn a_third_vote_slot_cannot_be_failed() {
    simulate(0..2, |world| async move {
        let cluster = start_with_small_voters(&world).await;
        settle_in(&cluster).await;
        let member = membership(&cluster, 1);
        let fail = |disk| Change::DiskFailed { disk, boot: member.view().disks[&disk].boot };
        member.propose(fail(DiskId(1))).await.unwrap();
        member.propose(fail(DiskId(2))).await.unwrap();
        let refusal = ProposeError::Refused(Refusal::LastCopy(DiskId(3)));
        assert_eq!(member.propose(fail(DiskId(3))).await, Err(refusal));
    });
}

#[test]
fn three_vote_slots_stay_online_through_any_deaths_and_restarts() {
    simulate(0..24, |world| async move {
        let cluster = start_with_small_voters(&world).await;
        for _ in 0..40 {
            let disk = cluster.disk(world.random_in(1..6) as u16);
            let restart: fn(&Process) = |disk| drop(disk.restart());
            world.choose(&[Process::kill, Process::pause, restart, restart, restart])(&disk);
            world.sleep(world.random_duration(millis(0)..millis(700))).await;
        }
        world.heal_and_demand(seconds(60), settle_in(&cluster)).await;
    });
}

#[test]
fn a_vote_slot_that_cannot_be_spared_stays_online_while_its_restarted_disk_is_resynced() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, Shape::new(2, 6)).await;
        settle_in(&cluster).await;
        let member = membership(&cluster, 1);
        cluster.disk(1).kill();
        world.until(seconds(1), || !member.view().has_online_vote_slot(DiskId(1))).await;
        let before = member.view();
        cluster.disk(3).restart();
        world.sleep(seconds(5)).await;
        let events = disk_events_after(&cluster, before.epoch, 3);
        assert_eq!(events, [DiskEvent::RestartedInVoteSlot, DiskEvent::Resynced]);
        assert_eq!(member.view().vote_slots(), before.vote_slots());
    });
}
