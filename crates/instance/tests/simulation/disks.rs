//! An operator who adds, replaces and removes disks, whatever else is going on.

use std::time::Duration;

use conclave_instance::admin::{Error, Session};
use conclave_instance::config::Layout;
use conclave_runtime::Task;
use conclave_simulator::simulate;
use conclave_storage::{NewDisk, Reshape};
use conclave_types::DiskId;
use futures::future::join_all;

use crate::faults::Faults;
use crate::run::{PATIENCE, Run, SECOND, scenario_with};
use crate::shape::Shape;

/// What a change of disks may take besides its bytes and its moves, and how long it may stand still.
const SLACK: Duration = Duration::from_secs(45);
const STANDSTILL_MAX: Duration = Duration::from_secs(30);

/// A move is four records of metadata. On slow disks each waits behind those of the load's files.
const MOVE_TIME: Duration = SECOND;

/// What the operator's changes were planned to take, when each began.
#[derive(Clone, Copy, Default)]
pub struct Plan {
    copying: Duration,
    extents: u64,
}

pub fn start_operator(run: &Run) -> Option<Task<()>> {
    run.is_reshaping.get().then(|| run.runtime.spawn_owned(operate(run.clone(), None)))
}

/// Waits until the operator is done. No fixed limit suits every seed, which draws the rate, the extents and
/// the disks. So the changes get time for their planned bytes and for each move, up to one for each extent.
pub async fn await_operator(run: &Run) {
    let world = &run.world;
    let count = |step| world.probe_count(&format!("storage: step {step}"));
    let steps = || ["move copied some", "move switched", "metadata moved", "reshaped"].map(count);
    let (began, earlier_moves) = (world.elapsed(), count("move switched"));
    let (mut last, mut stepped_at) = (steps(), began);
    while run.runtime.timeout(SECOND, run.is_reshaping.wait_until(|it| !it)).await.is_err() {
        let (now, Plan { copying, extents }) = (world.elapsed(), run.reshaping_plan.get());
        if steps() != last {
            (last, stepped_at) = (steps(), now);
        }
        assert!(now - stepped_at < STANDSTILL_MAX, "the change of disks stands still");
        let moves = (count("move switched") - earlier_moves).min(extents) as u32;
        let limit = SLACK + copying + moves * MOVE_TIME;
        assert!(now - began < limit, "the change of disks takes over {limit:?} with {moves} moves");
    }
}

/// For clients that have been told to stop.
pub async fn await_all(run: &Run, clients: impl IntoIterator<Item = Task<()>>) {
    tokio::join!(biased; run.world.within(PATIENCE, join_all(clients)), await_operator(run));
}

/// By `choice`, or by chance, it replaces a disk, adds one and then removes another, or only adds one.
/// The cluster never ends up with fewer disks than it began with, so its data goes on fitting.
async fn operate(run: Run, choice: Option<i64>) {
    run.sleep_up_to(6 * SECOND).await;
    let config = &run.cluster.deployment.config;
    let (old, id) = (run.world.choose(&config.disks).id, DiskId(run.shape.layout.disks + 1));
    let choice = choice.unwrap_or_else(|| run.below(3));
    let replaced = (choice == 0).then_some(old);
    let mut disk = config.next_disk(id, None, replaced);
    disk.failure_group = replaced.map_or(id.0, |old| config.disk(old).unwrap().failure_group);
    disk.address.host = format!("disk{id}");
    run.cluster.add_disk_server(&disk);

    let (address, capacity_bytes) = (disk.address.to_string(), disk.size.0);
    let add = Some(NewDisk {
        id,
        address,
        failure_group: disk.failure_group,
        capacity_bytes,
        holds_data: true,
    });
    let bytes_per_second = Some(*run.world.choose(&[1, 4, 64]) << 20);
    let request = Reshape { bytes_per_second, ..Reshape::default() };
    carry_out(&run, Reshape { add, remove: replaced, ..request.clone() }).await;
    if choice == 1 {
        carry_out(&run, Reshape { remove: Some(old), ..request }).await;
    }
    run.is_reshaping.set(false);
}

/// Faults may make a request wrong for a while. One that stays refused is given up.
async fn carry_out(run: &Run, request: Reshape) {
    let attach = || Session::attach(&run.runtime, &run.cluster.deployment, None);
    let mut refusals = 0;
    while refusals < 5 {
        if let Ok(mut session) = attach().await {
            match session.reshape(request.clone()).await {
                Ok(_) => break,
                Err(Error::Failed(_)) => refusals += 1,
                Err(Error::Unknown(_)) => {}
            }
        }
        run.runtime.sleep(SECOND).await;
    }
    let mut is_planned = false;
    loop {
        match async { attach().await?.rebalancing().await }.await {
            Ok(None) => return,
            Ok(Some(it)) if !std::mem::replace(&mut is_planned, true) => {
                // A change that takes a lower rate than it was given must not earn time by that.
                let rate = it.bytes_per_second.max(request.bytes_per_second.unwrap_or_default());
                run.reshaping_plan.update(|plan| {
                    plan.copying += SECOND.mul_f64(it.total_bytes as f64 / rate as f64);
                    plan.extents += it.total_bytes / run.shape.settings.storage.extent_size;
                });
            }
            _ => {}
        }
        run.runtime.sleep(SECOND).await;
    }
}

#[test]
fn a_change_of_disks_beside_busy_files_never_stands_still_nor_outgrows_its_plan() {
    // In every third seed the scenario brings no operator of its own, so that each kind of change can be chosen.
    simulate((0..9).step_by(3), |world| async move {
        let mut shape = Shape::draw(&world);
        (shape.layout.instances, shape.layout.disks, shape.backs_up) = (3, 3, false);
        shape.layout.disk_hosts = Layout::default().disk_hosts;
        let watch = async |faults: &Faults| {
            let (run, world) = (faults.run(), &faults.run().world);
            let attach = Session::attach(&run.runtime, &run.cluster.deployment, None);
            let mut session = attach.await.unwrap();
            let (mut last, mut planned, mut moved_at) = (None, None, world.elapsed());
            let operator = operate(run.clone(), Some(world.seed() as i64 / 3 % 3));
            let _operating = (!run.is_reshaping.get()).then(|| run.runtime.spawn_owned(operator));
            run.is_reshaping.set(true);
            while run.is_reshaping.get() {
                world.sleep(SECOND / 4).await;
                let now =
                    session.rebalancing().await.unwrap().map(|it| (it.moved_bytes, it.total_bytes));
                if now.is_none() || now != last {
                    (last, moved_at) = (now, world.elapsed());
                }
                planned = now.map(|(_, total)| planned.unwrap_or(total));
                assert!(world.elapsed() - moved_at < 5 * SECOND, "it stands still at {now:?}");
                assert!(now.map(|it| it.0) <= planned.map(|it| 2 * it), "{now:?} of {planned:?}");
            }
        };
        scenario_with(world, shape, watch).await;
    })
    .assert_reached(&["storage: step move ended"]);
}
