//! An operator who adds, replaces and removes disks, whatever else is going on.

use conclave_instance::admin::{Error, Session};
use conclave_storage::{NewDisk, Reshape};
use conclave_types::DiskId;

use crate::run::{Run, SECOND};

/// The cluster never ends up with fewer disks than it began with, so its data goes on fitting.
pub async fn operate(run: Run) {
    run.sleep_up_to(6 * SECOND).await;
    let config = &run.cluster.deployment.config;
    let (old, id) = (run.world.choose(&config.disks).id, DiskId(run.shape.layout.disks + 1));
    let choice = run.below(3);
    let replaced = (choice == 0).then_some(old);
    let mut disk = config.next_disk(id, None, replaced);
    disk.failure_group = replaced.map_or(id.0, |old| config.disk(old).unwrap().failure_group);
    disk.address.host = format!("disk{id}");
    run.cluster.add_disk_server(&disk);

    let (address, capacity_bytes) = (disk.address.to_string(), disk.size.0);
    let add = Some(NewDisk { id, address, failure_group: disk.failure_group, capacity_bytes });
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
    while async { attach().await?.rebalancing().await }.await != Ok(None) {
        run.runtime.sleep(SECOND).await;
    }
}
