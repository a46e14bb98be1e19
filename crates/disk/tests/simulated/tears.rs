//! Blocks that are written whole, through power cuts and failures of the device.

use conclave_disk::Durability::Durable;
use conclave_disk::Priority::{Background, Read};
use conclave_disk::{Priority, RESERVED_BYTES};
use conclave_runtime::Bug;
use conclave_simulator::{DeviceFailure, catch_bug_by, simulate};
use futures::future::join_all;

use super::*;

const BLOCKS: u64 = 200;
const WRITERS: u64 = 4;

/// The numbers that each block may carry.
struct Oracle(Vec<Vec<u64>>);

impl Oracle {
    async fn check(&self, data: &DataClient) -> Vec<u64> {
        let all = data.read(0, BLOCKS as usize * BLOCK_SIZE, Read).await.unwrap();
        let check = |(found, allowed): (&[u8], &Vec<u64>)| {
            assert!(found == block(number_in(found)), "a block is torn");
            assert!(allowed.contains(&number_in(found)), "a block has gone back");
            number_in(found)
        };
        all.chunks(BLOCK_SIZE).zip(&self.0).map(check).collect()
    }
}

async fn reopen(rig: &Rig) -> DataClient {
    rig.client(ONE, rig.fence(1, &[ONE, TWO]).await.unwrap().boot)
}

async fn scenario(world: World) {
    let (rig, _) = Rig::open(&world).await;
    let mut oracle = Oracle(vec![vec![0]; BLOCKS as usize]);
    for number in (1..16).step_by(2) {
        let (data, share) = (reopen(&rig).await, *world.choose(&[0.1, 0.9]));
        oracle.check(&data).await;
        let write = |writer| {
            let places = (0..BLOCKS).filter(|it| it / 5 % WRITERS == writer && world.chance(share));
            let pieces = Vec::from_iter(places.map(|place| (place * BLOCK, block(number))));
            let writing = data.write_whole(&pieces, *world.choose(&Priority::ALL));
            async move { (pieces, writing.await) }
        };
        let writes = join_all((0..WRITERS).map(write));
        world.sleep(world.random_duration(Duration::ZERO..SECOND / 100)).await;
        match *world.choose(&[None, Some(DeviceFailure::Full), Some(DeviceFailure::Writes)]) {
            Some(failure) => rig.drive.fail(failure),
            None => _ = rig.power_cycle().await,
        }
        for (pieces, outcome) in world.within(10 * SECOND, writes).await {
            for (offset, _) in pieces {
                let allowed = &mut oracle.0[(offset / BLOCK) as usize];
                allowed.retain(|_| outcome.is_err());
                allowed.push(number);
            }
        }
        rig.drive.repair();

        // No start may bring back a failed write over these.
        let data = reopen(&rig).await;
        oracle.check(&data).await;
        for place in (0..BLOCKS).filter(|_| world.chance(0.02)) {
            let later = *world.choose(&[0, number + 1]);
            match later {
                0 => data.zero(place * BLOCK, BLOCK, Background).await.unwrap(),
                _ => data.write(place * BLOCK, block(later), Durable, Background).await.unwrap(),
            }
            oracle.0[place as usize] = vec![later];
        }
        if world.chance(0.5) {
            rig.power_cycle().await;
            let read = oracle.check(&reopen(&rig).await).await;
            let stored = rig.drive.peek(RESERVED_BYTES, BLOCKS as usize * BLOCK_SIZE);
            assert!(stored == Vec::from_iter(read.into_iter().map(block)).concat());
        }
    }
}

#[test]
fn a_block_that_is_written_whole_never_tears_and_never_comes_back() {
    simulate(0..40, scenario).assert_reached(&[
        "disk: a start found blocks that may have torn",
        "disk: an unfinished doublewrite was finished",
    ]);
}

#[test]
fn writing_only_in_place_is_caught() {
    catch_bug_by(Bug("NoDoublewrite"), &["is torn"], 0..40, scenario);
}

#[test]
fn a_record_that_outlives_a_later_write_is_caught() {
    catch_bug_by(Bug("DoublewriteOutlivesLaterWrites"), &["gone back"], 0..40, scenario);
}

#[test]
fn a_batch_with_a_bad_place_writes_nothing() {
    simulate(0..1, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let data = rig.client(ONE, boot);
        for bad in [(CAPACITY, block(2)), (1, block(2)), (BLOCK, block(2).slice(1..))] {
            assert!(data.write_whole(&[(0, block(1)), bad], Background).await.is_err());
        }
        assert_eq!(data.read(0, BLOCK_SIZE, Read).await, Ok(block(0)));
    });
}
