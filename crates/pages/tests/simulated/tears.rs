//! Power cuts that tear the write of a page, while no other copy of it is any good.

use conclave_pages::testing::PATIENCE;
use conclave_runtime::Bug;
use conclave_simulator::{BlocksWritten, Process, World, catch_bug_by, simulate};
use conclave_types::{BLOCK_SIZE, DiskId};
use tokio::sync::oneshot;

use crate::damage::{Mirror, PAGE, prepare};
use crate::last_copy::{roles, stop};
use crate::one_bad_disk::is_page;
use crate::rig::{Rig, SECOND};
use crate::scenarios::change;

/// Cuts all power as the next page lands on one of `disks`, and tears it there. Returns which disk that was.
pub fn cut_power_in_a_write<I: IntoIterator<Item = u16>>(
    rig: &Rig,
    disks: I,
) -> impl Future<Output = DiskId> + use<I> {
    let (cluster, (sender, torn)) = (&rig.cluster, oneshot::channel());
    let machines = [cluster.nodes(), cluster.disks()].concat();
    let disks =
        Vec::from_iter(disks.into_iter().map(|it| (it, cluster.disk(it), cluster.drive(it))));
    let (mut sender, runtime) = (Some(sender), rig.world.runtime());
    rig.world.observe(move |origin, write: &BlocksWritten| {
        if sender.as_ref().is_some_and(|it| !it.is_closed())
            && let Some((disk, _, drive)) = disks.iter().find(|it| it.1 == origin.process)
            && is_page(&write.data[..BLOCK_SIZE])
            && let Some(sender) = sender.take()
        {
            if drive.tear_unflushed() > 0 {
                runtime.probe(TORN);
            }
            machines.iter().for_each(Process::cut_power);
            sender.send(DiskId(*disk)).unwrap();
        }
    });
    async move { torn.await.unwrap() }
}

const TORN: &str = "test: a power cut tore a page";

/// Has node 3 change `PAGE` in several sectors, and write it.
async fn change_and_write(rig: &Rig) {
    for _ in 0..8 {
        change(rig, 3, PAGE).await.unwrap();
    }
    let life = rig.life(3);
    life.runtime.spawn(async move { drop(life.layers.checkpoint().await) });
}

async fn tear(rig: &Rig, torn: &Mirror, write: impl Future<Output = ()>) {
    let cut = cut_power_in_a_write(rig, [torn.disk]);
    write.await;
    rig.world.within(PATIENCE, cut).await;
    assert!(!is_page(&torn.block()), "the page has not torn");
}

async fn scenario(world: World) {
    let (rig, mirrors) = prepare(&world).await;
    let ([other, torn], case) = (roles(&rig, &mirrors), world.seed() / 2 % 5);
    crate::damage::checkpoint(&rig).await;
    if case == 0 {
        stop(&rig, other.disk).await;
    }
    tear(&rig, torn, change_and_write(&rig)).await;
    match case {
        // It was behind, or dies in the same cut, and never returns.
        0 | 1 => other.drive.wipe(),
        2 => other.drive.poke(other.offset, &[0xa5; BLOCK_SIZE]),
        3 => other.drive.spoil_sector(other.offset),
        _ => other.drive.poke(other.offset, &torn.block()),
    }
    // The repairing is cut short too.
    let cut = cut_power_in_a_write(&rig, [torn.disk]);
    rig.cluster.disk(torn.disk).revive();
    world.runtime().timeout(SECOND, cut).await.ok();
    world.heal_and_demand(PATIENCE, rig.cluster.whole()).await;
    assert_eq!(change(&rig, 1, PAGE).await, Ok(()), "a torn page is lost");
    rig.verify_on(2).await;
}

#[test]
fn a_page_that_tears_on_its_only_copy_is_recovered() {
    simulate(0..10, scenario).assert_reached(&[TORN]);
}

#[test]
fn a_disk_that_writes_only_in_place_loses_it() {
    catch_bug_by(Bug("NoDoublewrite"), &["a torn page is lost"], 0..10, scenario);
}

#[test]
fn a_resync_that_is_cut_short_leaves_a_whole_page() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [source, behind] = roles(&rig, &mirrors);
        stop(&rig, behind.disk).await;
        change_and_write(&rig).await;
        crate::damage::checkpoint(&rig).await;
        tear(&rig, behind, async { rig.cluster.disk(behind.disk).revive() }).await;
        rig.cluster.disk(behind.disk).revive();
        world.sleep(SECOND).await;
        assert!(behind.block() == source.block());
        source.drive.corrupt(source.offset);
        world.heal_and_demand(PATIENCE, rig.cluster.whole()).await;
        rig.verify_on(1).await;
    });
}
