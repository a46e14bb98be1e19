//! A disk that answers, but far too slowly for the checkpoints.

use conclave_cluster::Published;
use conclave_pages::testing::{Setup, Shape};
use conclave_runtime::Watched;
use conclave_simulator::{DeviceSpeed, World, simulate};
use conclave_types::DiskId;

use crate::common::Workload;
use crate::rig::{Rig, SECOND};

/// Disks 4 and 5 are the only pair. Returns those that have gone offline.
async fn run_beside(world: &World, slow: &[u16]) -> Vec<DiskId> {
    world.configure(|settings| settings.buggify = false);
    let (shape, mut setup) =
        (Shape { vote_only_disks: 3, ..Shape::new(2, 5) }, Setup::varied(world, 1000));
    setup.pages.redo.capacity_bytes = 1 << 20;
    // Only the filling of a log begins a round.
    (setup.pages.redo_target_bytes, setup.pages.checkpoint_interval) =
        (Some(1 << 30), 1000 * SECOND);
    let usual = conclave_pages::Settings::default();
    (setup.pages.write_batch_pages, setup.pages.write_batches) =
        (usual.write_batch_pages, usual.write_batches);
    let rig = Rig::start(world, shape, setup, Workload::new(300, 8, 5, 200)).await;
    let (before, away) = (rig.cluster.whole().await, Watched::new(Vec::new()));
    let noted = away.clone();
    world.observe(move |_, Published { view, .. }| {
        noted.update(|all| all.extend(view.disks_away()))
    });
    for &disk in slow {
        rig.cluster
            .drive(disk)
            .set_speed(DeviceSpeed { service: SECOND / 50, ..DeviceSpeed::default() });
    }
    rig.set_storm(true);
    rig.run_clients();
    world.runtime().timeout(20 * SECOND, away.wait_until(|all| !all.is_empty())).await.ok();
    assert_eq!(rig.cluster.next_life(1).await.membership.view().members, before.members);
    let mut away = away.get();
    away.dedup();
    away
}

#[test]
fn one_that_lets_a_log_fill_goes_offline() {
    simulate(0..3, |world| async move { assert_eq!(run_beside(&world, &[5]).await, [DiskId(5)]) });
}

#[test]
fn but_not_if_its_mirror_is_as_slow() {
    simulate(0..3, |world| async move { assert_eq!(run_beside(&world, &[4, 5]).await, []) });
}
