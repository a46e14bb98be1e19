//! A site with a minority of the votes is opened by itself, as runbook 5 has it.

use std::fs;
use std::thread::sleep;

use conclave_instance::status::DiskState;
use conclave_testbed::{Process, Testbed};

use super::LINGER;
use super::backups::{Choice, Taken};
use super::disks::{Return, copy, swap};
use super::sites::{
    STALL_BOUND_SECONDS, all_at, disks_at, heal, instances_at, isolate, settle,
    site_of_hub_or_control,
};
use crate::Claim;
use crate::stage::{Stage, any, processes};

/// The disks that are left must be running, and no instance.
fn open(cluster: &Testbed, instances: &[u16]) {
    let command = cluster.await_until("`sites open` says what to give up", || {
        let advice = String::from_utf8(cluster.run(["sites", "open"], &[]).stderr).ok()?;
        advice.split('`').find(|it| it.contains("--give-up-missing-disks")).map(String::from)
    });
    cluster.succeed(command.split(' ').skip(1));
    processes(instances).into_iter().for_each(|instance| cluster.launch(instance));
    cluster.await_serving(instances);
}

/// The others have not gone on without it, and each commit waits for both sites with data. So here none may be lost.
pub fn open_the_last(stage: &mut Stage) {
    settle(stage);
    let (cluster, (last, other)) = (stage.cluster, any(&[(1, 2), (2, 1)]));
    let survivors = instances_at(stage, last);
    let lost_disks = [disks_at(stage, other), disks_at(stage, 3)].concat();
    let lost = [all_at(stage, other), all_at(stage, 3)].concat();
    stage.strike(&Vec::from_iter(stage.instances()), None);
    isolate(stage, last);
    cluster.kill_all(&lost);
    sleep(LINGER);
    cluster.kill_all(&processes(&survivors));
    cluster.heal();
    open(cluster, &survivors);
    stage.await_payments(&survivors);

    let servers = Vec::from_iter(lost_disks.iter().copied().map(Process::Disk));
    servers.iter().for_each(|&disk| cluster.launch(disk));
    sleep(4 * LINGER);
    stage.await_payments(&survivors);
    for disk in cluster.status().disks.into_iter().filter(|it| lost_disks.contains(&it.id.0)) {
        if disk.state != DiskState::Offline {
            stage.crowd.object(Claim::Opened, format!("disk {} is {:?}", disk.id, disk.state));
        }
    }
    cluster.kill_all(&servers);
    lost_disks.iter().for_each(|&disk| swap(stage, disk, Return::Wiped));
    stage.repair();
    lost.into_iter().for_each(|process| cluster.launch(process));
}

/// The copy is judged as if everything had lost power at the cut.
pub fn copy_one_that_is_cut_off(stage: &mut Stage) {
    settle(stage);
    let (cluster, site) = (stage.cluster, site_of_hub_or_control(stage));
    let (disks, instances) = (disks_at(stage, site), instances_at(stage, site));
    stage.strike(&instances, Some(STALL_BOUND_SECONDS));
    let began = stage.crowd.now();
    isolate(stage, site);
    let span = began..stage.crowd.now();
    stage.await_eviction();
    let twin = cluster.twin();
    disks.iter().for_each(|&disk| cluster.pause(Process::Disk(disk)));
    for &disk in &disks {
        let path = twin.disk_path(disk);
        fs::create_dir_all(path.parent().expect("it is in a directory")).expect("a directory");
        copy(&cluster.disk_path(disk), &path);
    }
    disks.iter().for_each(|&disk| cluster.resume(Process::Disk(disk)));
    heal(stage);
    let path = twin.directory().to_owned();
    let choice = Choice::Site(Site { cluster: twin, disks, instances }.into());
    stage.backups.push(Taken { path, choice, span });
}

/// A cluster of which only these are left.
pub(super) struct Site {
    cluster: Testbed,
    disks: Vec<u16>,
    instances: Vec<u16>,
}

impl Site {
    pub fn open(&self) -> &Testbed {
        self.disks.iter().for_each(|&disk| self.cluster.launch(Process::Disk(disk)));
        open(&self.cluster, &self.instances);
        &self.cluster
    }
}
