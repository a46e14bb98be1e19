//! An operator who changes disks, instances and sites as soon as `status` allows, and then suffers the loss that it says can be borne.

use std::collections::BTreeSet;

use conclave_cluster::View;
use conclave_disk::RESERVED_BYTES;
use conclave_instance::Stop;
use conclave_instance::admin::Session;
use conclave_instance::config::Layout;
use conclave_instance::status::{DiskState, DiskStatus, InstanceState, Status};
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{Process, World, catch_bug, simulate};
use conclave_storage::{NewDisk, Reshape};
use conclave_types::{DiskId, Level, NodeId};

use crate::drains::{Clients, ROWS, ask, connect, start_as};
use crate::run::{MILLISECOND, PATIENCE, SECOND};
use crate::sites::stretched;

const LOG_BYTES: u64 = 4 << 20;

/// Instances 1 and 2 serve. This one comes and goes.
const VISITOR: u16 = 3;
/// This one is given a log, and never started.
const UNUSED: NodeId = NodeId(4);

/// As the disk server's errors advise, or with a new device.
pub fn blank(cluster: &SimulatedCluster, disk: u16, only_the_header: bool) {
    cluster.disk(disk).kill();
    match only_the_header {
        true => cluster.drive(disk).poke(0, &vec![0; RESERVED_BYTES as usize]),
        false => cluster.drive(disk).wipe(),
    }
}

struct Operator {
    world: World,
    cluster: SimulatedCluster,
    last_disk: u16,
}

impl Operator {
    async fn start(world: &World) -> Self {
        world.heal();
        let layout = match world.seed() % 4 {
            0 | 1 => Layout { instances: 3, disks: 6, ..Layout::default() },
            2 => Layout { instances: 3, disks: 4, ..Layout::default() },
            _ => stretched(3, 6),
        };
        let cluster = start_as(world, layout, |it| {
            // Flushes would empty the log.
            if world.chance(0.8) {
                it.compaction = conclave_compaction::Settings::off();
            }
            it.cluster.first_level =
                *world.choose(&[Level::V0_5, Level::V0_6, Level::V0_7, Level::V0_7]);
            it.pages.redo.capacity_bytes = LOG_BYTES;
            (it.pages.redo_target_bytes, it.pages.checkpoint_interval) =
                (Some(LOG_BYTES), 300 * SECOND);
        })
        .await;
        Self { world: world.clone(), cluster, last_disk: 10 }
    }

    async fn await_status(&self, what: &str, is_so: impl Fn(&Status) -> bool) -> Status {
        let deadline = self.world.elapsed() + 2 * PATIENCE;
        loop {
            let status = self.cluster.status().await;
            if is_so(&status) {
                return status;
            }
            assert!(self.world.elapsed() < deadline, "it is never so that {what}: {status:?}");
            self.world.sleep(40 * MILLISECOND).await;
        }
    }

    /// The manual's condition for the next step.
    async fn go_ahead(&self) -> Status {
        let is_well = |status: &Status| {
            status.instances[..2].iter().all(|it| it.state == InstanceState::Serving)
                && status
                    .disks
                    .iter()
                    .all(|it| it.state == DiskState::Online && it.used_bytes.is_some())
                && status.rebalancing.is_none()
                && status.tolerance.spare_groups > 0
                && status.sites.iter().all(|site| site.can_be_lost)
        };
        self.await_status("all is well", is_well).await
    }

    fn view(&self) -> View {
        let stacks = [1, 2].into_iter().filter_map(|id| self.cluster.stack(id));
        View::clone(&stacks.map(|it| it.membership.view()).max_by_key(|it| it.epoch).unwrap())
    }

    async fn session(&self) -> Session {
        Session::attach(&self.world.runtime(), &self.cluster.deployment, None).await.unwrap()
    }

    /// Gives the hub a log that takes a while to copy.
    async fn fill_the_log(&self) {
        let mut client = connect(&self.cluster, 1).await.unwrap();
        for _ in 0..self.world.random_in(4..16) {
            let noise = String::from_iter(
                (0..40).map(|_| format!("{:016x}", self.world.random_in(0..u64::MAX))),
            );
            let update = format!(
                "UPDATE counts SET filler = md5(id || '{noise}') || md5('{noise}' || id) || '{}' WHERE id <= {ROWS}",
                &noise[..136]
            );
            assert_eq!(ask(&mut client, &update).await.error, None);
        }
    }

    async fn await_offline(&self, disks: &[u16]) {
        let are_out = || disks.iter().all(|&it| !self.view().disks[&DiskId(it)].in_group());
        self.world.until(PATIENCE, are_out).await;
    }

    async fn swap(&self, disks: &[u16]) {
        disks.iter().for_each(|&disk| self.cluster.disk(disk).kill());
        self.await_offline(disks).await;
        match self.world.random_in(0..5) {
            0 => self.world.sleep(SECOND).await,
            kind => disks.iter().for_each(|&disk| blank(&self.cluster, disk, kind == 1)),
        }
        disks.iter().for_each(|&disk| self.cluster.disk(disk).revive());
    }

    /// Adds a disk like `model`, in its place or beside it. The cluster may refuse.
    async fn add(&mut self, model: &DiskStatus, replaces: bool) {
        self.last_disk += 1;
        let id = DiskId(self.last_disk);
        let mut disk = self.cluster.deployment.config.next_disk(id, None, None);
        disk.address.host = format!("disk{id}");
        self.cluster.add_disk_server(&disk);
        let add = Some(NewDisk {
            id,
            address: disk.address.to_string(),
            failure_group: model.failure_group,
            capacity_bytes: disk.size.0,
            holds_data: !model.vote_only,
        });
        let order = Reshape { add, remove: replaces.then_some(model.id), ..Reshape::default() };
        self.session().await.reshape(order).await.ok();
    }

    async fn change_instances(&self) {
        let visitor = self.cluster.node(VISITOR);
        match self.world.random_in(0..5) {
            0 | 1 => self.session().await.provide_ring(UNUSED, LOG_BYTES).await.unwrap(),
            2 => assert!(self.session().await.discard_ring(UNUSED).await.unwrap()),
            _ if !visitor.is_alive() => visitor.revive(),
            3 => visitor.kill(),
            _ => self.world.within(PATIENCE, self.cluster.stop(VISITOR, Stop::Drain)).await,
        }
    }

    async fn change_disks(&mut self) {
        let status = self.go_ahead().await;
        let voters = Vec::from_iter(status.disks.iter().filter(|it| it.vote));
        let chosen = *self.world.choose(&voters);
        match self.world.random_in(0..8) {
            0 => self.add(chosen, true).await,
            1 => self.add(chosen, false).await,
            2 if status.disks.len() > 6 => {
                let order = Reshape { remove: Some(chosen.id), ..Reshape::default() };
                self.session().await.reshape(order).await.ok();
            }
            3 | 4 if !status.sites.is_empty() => {
                for site in &status.sites {
                    self.go_ahead().await;
                    self.swap(&Vec::from_iter(site.disks.iter().map(|it| it.0))).await;
                }
            }
            _ => {
                for disk in &voters[self.world.random_in(0..3) as usize..] {
                    self.go_ahead().await;
                    self.swap(&[disk.id.0]).await;
                }
            }
        }
    }

    /// A site, or as many failure groups as the votes can lose, if every mirror keeps a disk.
    fn bearable_loss(&self, status: &Status) -> Vec<u16> {
        if !status.sites.is_empty() {
            return self.world.choose(&status.sites).disks.iter().map(|it| it.0).collect();
        }
        let (view, mut lost) = (self.view(), BTreeSet::new());
        for _ in 0..status.tolerance.spare_vote_groups {
            let group = self.world.choose(&status.disks).failure_group;
            let more = status.disks.iter().filter(|it| it.failure_group == group).map(|it| it.id);
            let both = &lost | &more.collect();
            if view.mirror_sets.iter().all(|set| set.iter().any(|it| !both.contains(it))) {
                lost = both;
            }
        }
        lost.into_iter().map(|it| it.0).collect()
    }

    /// An instance that asks for a flag fails the test.
    async fn await_a_commit(&self) {
        let commit = async {
            for instance in [1, 2].into_iter().cycle() {
                let update =
                    ["UPDATE counts SET filler = filler || '' WHERE id = 7".to_owned().into()];
                if let Ok(mut client) = connect(&self.cluster, instance).await
                    && client.query(&update).await.is_ok_and(|reply| reply.error.is_none())
                {
                    return;
                }
                self.world.sleep(50 * MILLISECOND).await;
            }
        };
        let outcome = self.world.runtime().timeout(PATIENCE, commit).await;
        assert!(outcome.is_ok(), "the cluster has not borne the loss");
    }

    async fn suffer_the_worst(&self) {
        let (cluster, status) = (&self.cluster, self.go_ahead().await);
        let lost = self.bearable_loss(&status);
        let hub = status.instances.iter().find_map(|it| it.activity.as_ref()?.transactions.hub);
        let hub = cluster.node(hub.map_or(1, |it| it.node.0));
        lost.iter().for_each(|&disk| blank(cluster, disk, false));
        // Two vote slots cannot tell the end of a log that was being written to three, which is a known issue.
        if status.disks.iter().filter(|it| it.vote).count() == 3 {
            self.await_offline(&lost).await;
            self.await_a_commit().await;
        }
        hub.kill();
        self.await_a_commit().await;

        let running = Vec::from_iter(cluster.nodes().into_iter().filter(Process::is_alive));
        running.iter().chain(&cluster.disks()).for_each(Process::cut_power);
        cluster.disks().iter().chain(&running).chain([&hub]).for_each(Process::revive);
        self.await_a_commit().await;
    }
}

async fn change_things_and_suffer_a_loss(world: World) {
    let mut operator = Operator::start(&world).await;
    let cluster = operator.cluster.clone();
    for _ in 0..2 {
        let clients = Clients::start(&cluster);
        operator.fill_the_log().await;
        world.sleep(SECOND / 2).await;
        if world.chance(0.5) {
            clients.stop();
        }
        // An instance whose own link is slow would be evicted.
        if let Some(speed) = *world.choose(&[Some(4 << 20), Some(16 << 20), None]) {
            cluster.disks().iter().for_each(|disk| world.limit_link_speed(disk, speed));
        }
        operator.change_instances().await;
        operator.change_disks().await;
        operator.change_instances().await;
        operator.suffer_the_worst().await;
        clients.stop();
        cluster.disks().iter().for_each(|disk| world.limit_link_speed(disk, 1 << 30));
        operator.go_ahead().await;
        clients.finish(&cluster).await;
        let mut client = connect(&cluster, 1).await.unwrap();
        assert_eq!(ask(&mut client, "UPDATE counts SET n = 0").await.error, None);
    }
}

#[test]
fn what_status_says_can_be_lost_can_be_lost_after_any_change() {
    simulate(0..16, change_things_and_suffer_a_loss);
}

#[test]
fn a_vote_slot_that_counts_at_once_is_caught() {
    let failure = catch_bug(Bug("VoteSlotCountsAtOnce"), 0..16, change_things_and_suffer_a_loss);
    assert!(failure.contains("has not borne the loss") || failure.contains("gave up"), "{failure}");
}
