//! One disk is damaged all over, under load, and machines then restart with no wait between them.

use conclave_disk::RESERVED_BYTES;
use conclave_pages::testing::{PATIENCE, Setup, Shape};
use conclave_simulator::{Drive, Process, Snapshot, World, simulate};
use conclave_types::BLOCK_SIZE;

use crate::common::Workload;
use crate::rig::{Rig, SECOND};

#[derive(Clone, Copy, PartialEq)]
enum Damage {
    FlippedBits,
    Garbage,
    Zeros,
    BadSectors,
    LostWrites,
}

impl Damage {
    fn strike(self, world: &World, drive: &Drive, earlier: Snapshot) {
        let old = world.drive("an earlier image");
        old.restore(earlier);
        let data = drive.used_blocks().into_iter().filter(|offset| *offset >= RESERVED_BYTES);
        for offset in data.filter(|_| world.chance(0.2)) {
            match self {
                Self::FlippedBits => drive.corrupt(offset),
                Self::Garbage => drive.poke(offset, &[0xa5; BLOCK_SIZE]),
                Self::Zeros => drive.poke(offset, &[0; BLOCK_SIZE]),
                Self::BadSectors => drive.spoil_sector(offset),
                Self::LostWrites => drive.poke(offset, &old.peek(offset, BLOCK_SIZE)),
            }
        }
    }
}

async fn scenario(world: World, damage: Damage) {
    let workload = Workload::new(300, 1, 5, 0);
    let rig = Rig::start(&world, Shape::new(3, 4), Setup::small(16), workload).await;
    let (cluster, bad) = (&rig.cluster, 1 + world.seed() as u16 % 4);
    rig.run_clients();
    world.sleep(SECOND).await;
    let earlier = cluster.drive(bad).snapshot();
    world.sleep(SECOND).await;
    rig.on(1, |pages, _| async move { pages.checkpoint().await.unwrap() }).await;
    damage.strike(&world, &cluster.drive(bad), earlier);

    // While its mirror is away, only a flipped bit leaves enough to show which copy is current.
    let disks =
        if damage == Damage::FlippedBits { cluster.disks() } else { vec![cluster.disk(bad)] };
    let machines = [cluster.nodes(), disks].concat();
    for _ in 0..4 {
        let victims = Vec::from_iter(machines.iter().filter(|_| world.chance(0.4)).cloned());
        victims.iter().for_each(Process::cut_power);
        for victim in victims {
            world.sleep(world.random_duration(SECOND / 100..2 * SECOND)).await;
            victim.revive();
        }
        world.sleep(world.random_duration(SECOND / 100..SECOND)).await;
    }
    world.heal_and_demand(PATIENCE, rig.settled()).await;
    let report = rig.on(1, |pages, _| async move { pages.check(true).await.unwrap() }).await;
    assert!(report.is_sound(), "{report:?}");
    rig.heal_and_verify().await;
}

#[test]
fn flipped_bits_lose_nothing_whatever_restarts() {
    simulate(0..8, |world| scenario(world, Damage::FlippedBits));
}

#[test]
fn garbage_zeros_and_bad_sectors_lose_nothing() {
    for damage in [Damage::Garbage, Damage::Zeros, Damage::BadSectors] {
        simulate(0..4, |world| scenario(world, damage));
    }
}

#[test]
fn lost_writes_lose_nothing() {
    simulate(0..4, |world| scenario(world, Damage::LostWrites));
}
