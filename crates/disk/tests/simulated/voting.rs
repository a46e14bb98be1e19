//! Ballots, stamps and heartbeat slots.

use conclave_disk::Priority::Background;
use conclave_disk::{Ballot, Slot, Stamp};
use conclave_runtime::Durability::Volatile;
use conclave_simulator::{DeviceFailure, simulate};

use super::*;

fn ballot(epoch: u64, round: u64) -> Ballot {
    Ballot { epoch: Epoch(epoch), round, proposer: 1 }
}

#[test]
fn promises_and_values_outlast_a_power_cut() {
    simulate(0..10, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let (base, value) = (Bytes::from("base"), Bytes::from("value"));
        let control = &rig.control;
        assert!(!control.prepare(boot, ballot(1, 9), base.clone()).await.unwrap().granted);
        assert!(control.accept(boot, ballot(2, 1), value.clone()).await.unwrap().granted);
        assert!(control.prepare(boot, ballot(2, 3), base.clone()).await.unwrap().granted);

        let boot = rig.power_cycle().await.boot;
        let vote = control.accept(boot, ballot(2, 2), "other".into()).await.unwrap();
        assert!(!vote.granted && !vote.header.open);
        assert_eq!((vote.register.promised, vote.register.base), (ballot(2, 3), base));
        assert_eq!(vote.register.accepted, Some((ballot(2, 1), value)));
    });
}

#[test]
fn stamps_only_rise() {
    simulate(0..5, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let stamp = |count| Stamp { epoch: Epoch(1), count };
        rig.control.raise_stamps(boot, stamp(5), stamp(2)).await.unwrap();
        rig.control.raise_stamps(boot, stamp(4), stamp(3)).await.unwrap();
        let header = rig.power_cycle().await;
        assert_eq!((header.stamp, header.recorded), (stamp(5), stamp(3)));
    });
}

#[test]
fn a_slot_belongs_to_the_highest_incarnation_that_is_not_fenced() {
    simulate(0..5, |world| async move {
        let (rig, _) = Rig::open(&world).await;
        let beat = async |member, text: &'static str| {
            let slots = rig.control.beat(member, text.into()).await.unwrap().slots;
            slots.into_iter().map(|slot| slot.payload).collect::<Vec<_>>()
        };
        assert_eq!(beat(member(1, 3), "newer").await, ["newer"]);
        assert_eq!(beat(member(1, 2), "new").await, ["newer"]);
        assert_eq!(beat(ONE, "old").await, ["old"], "a newcomer hides a member");
        assert_eq!(beat(member(1, 2), "new").await, ["old"], "a newcomer displaces a member");
        assert_eq!(beat(TWO, "member").await, ["old", "member"]);
        rig.fence(2, &[]).await.unwrap();
        assert_eq!(beat(member(1, 2), "new").await, ["new", "member"]);
        assert_eq!(beat(ONE, "old").await, ["new", "member"]);
        assert_eq!(beat(TWO, "fenced").await, ["new", "member"]);
    });
}

#[test]
fn a_life_that_has_hung_up_does_not_hide_the_heartbeats_of_a_lower_one() {
    simulate(0..2, |world| async move {
        let (rig, _) = Rig::open(&world).await;
        let node = world.process("node");
        let control =
            ControlClient::new(&node.boot(), &credentials(), endpoint(), &Settings::default());
        control.beat(member(1, 7), "of an earlier format".into()).await.unwrap();
        node.kill();
        world.sleep(SECOND).await;
        assert_eq!(rig.control.beat(ONE, Bytes::new()).await.unwrap().slots[0].member, ONE);
    });
}

/// It closes no connection, so the server cannot tell that it is gone.
#[test]
fn a_life_whose_machine_has_lost_power_does_not_hide_the_heartbeats_of_a_member() {
    simulate(0..2, |world| async move {
        let (rig, _) = Rig::open(&world).await;
        let node = world.process("node");
        let control =
            ControlClient::new(&node.boot(), &credentials(), endpoint(), &Settings::default());
        control.beat(member(1, 7), "of an earlier format".into()).await.unwrap();
        node.cut_power();
        assert_eq!(rig.control.beat(ONE, Bytes::new()).await.unwrap().slots[0].member, ONE);
    });
}

#[test]
fn a_slot_shows_its_age_and_that_its_writer_has_hung_up() {
    simulate(0..5, |world| async move {
        let rig = Rig::blank(&world).await;
        let node = world.process("node");
        let control =
            ControlClient::new(&node.boot(), &credentials(), endpoint(), &Settings::default());
        assert!(control.beat(ONE, Bytes::new()).await.unwrap().slots[0].connected);
        node.kill();
        world.sleep(SECOND).await;
        let Slot { age, connected, .. } = rig.control.survey().await.unwrap().slots[0];
        assert!(!connected && age >= SECOND);
    });
}

/// The device fails at any moment of a fence, whose sender then dies.
#[test]
fn a_ballot_that_is_refused_for_a_record_can_learn_it() {
    simulate(0..200, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        rig.client(ONE, boot).write(0, block(1), Volatile, Background).await.unwrap();
        let fail = async {
            world.sleep(world.random_duration(SECOND / 100_000..SECOND / 200)).await;
            rig.drive.fail(DeviceFailure::Writes);
        };
        let _ = tokio::join!(biased; rig.fence(2, &[TWO]), fail);
        rig.drive.repair();
        world.sleep(SECOND).await;
        let boot = rig.header().await.boot;
        let vote = rig.control.prepare(boot, ballot(2, 1), Bytes::new()).await.unwrap();
        assert!(vote.granted || vote.header.epoch == Some(Epoch(2)), "{vote:?}");
    })
    .assert_reached(&["disk: a ballot finished a fence"]);
}
