//! A cluster with just enough on top to put the service's promises to use.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_cluster::testing::{self, Shape};
use conclave_cluster::{
    Change, DiskEvent, DiskState, Event, Evicted, Membership, Published, Reason, Settings,
};
use conclave_disk::{DataClient, Durability, Priority};
use conclave_mesh::{Channel, Gone};
use conclave_runtime::Runtime;
use conclave_simulator::World;
use conclave_types::{BLOCK_SIZE, DiskId, Epoch, Member};
use parking_lot::Mutex;

pub type Cluster = testing::Cluster<()>;

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Starts a cluster whose disks are mirrored in pairs, 1 with 2 and so on. Each member keeps
/// writing to every disk of the group, and confirming its membership. Nodes rest between short
/// lives as they do in production, since these tests say how soon they are back.
pub async fn start(world: &World, mut shape: Shape) -> Cluster {
    shape.settings.relapse_rest = Settings::default().relapse_rest;
    let disks: Vec<_> = (shape.vote_only_disks + 1..=shape.disks).map(DiskId).collect();
    let format = |_, membership: Membership| async move {
        let pairs = disks.chunks_exact(2).map(<[_]>::to_vec).collect();
        membership.propose(Change::SetMirrorSets(pairs)).await.unwrap();
    };
    let newest = newest_view(world);
    let open = move |runtime: Runtime, membership: Membership| {
        runtime.spawn(keep_writing(runtime.clone(), membership.clone()));
        runtime.spawn(keep_confirming(runtime.clone(), membership.clone(), newest.clone()));
        membership.mesh().serve_calls(ECHO, |_, request| async move { request.to_vec() });
        runtime.spawn(keep_resyncing(runtime.clone(), membership));
        async { Ok::<(), Evicted>(()) }
    };
    Cluster::start(world, shape, format, open).await
}

const ECHO: Channel = Channel::Storage;

pub async fn echo(membership: &Membership, to: Member) -> Result<Bytes, Gone> {
    membership.mesh().call(to, ECHO, b"echo").await
}

/// The epoch and the members of the newest view that anyone was given.
type Newest = Arc<Mutex<(Epoch, Vec<Member>)>>;

fn newest_view(world: &World) -> Newest {
    let newest = Newest::default();
    let shared = newest.clone();
    world.observe(move |_, Published { view, .. }| {
        let mut newest = shared.lock();
        if view.epoch > newest.0 {
            *newest = (view.epoch, view.members.clone());
        }
    });
    newest
}

pub fn data_client(runtime: &Runtime, membership: &Membership, disk: DiskId) -> DataClient {
    let (view, settings) = (membership.view(), &membership.settings().disk);
    let (endpoint, boot) = (view.endpoint(disk), view.disks[&disk].boot);
    DataClient::new(runtime, membership.credentials(), endpoint, membership.me(), boot, settings)
}

pub fn write(client: &DataClient, priority: Priority) -> conclave_disk::Pending<()> {
    client.write(0, Bytes::from_static(&[1; BLOCK_SIZE]), Durability::Durable, priority)
}

async fn keep_writing(runtime: Runtime, membership: Membership) {
    loop {
        let (view, scope) = (membership.view(), runtime.scope());
        for (disk, _) in view.group() {
            let (runtime, client) =
                (scope.runtime(), data_client(&scope.runtime(), &membership, disk));
            scope.runtime().spawn(async move {
                while write(&client, Priority::Redo).await.is_ok() {
                    runtime.sleep(millis(runtime.random_in(0..1000))).await;
                }
            });
        }
        if membership.view_after(view.epoch).await.is_err() {
            return;
        }
    }
}

async fn keep_confirming(runtime: Runtime, membership: Membership, newest: Newest) {
    loop {
        let was_member = newest.lock().1.contains(&membership.me());
        if membership.confirm().await.is_err() {
            return;
        }
        assert!(was_member, "{} was confirmed after its eviction", membership.me());
        runtime.sleep(millis(runtime.random_in(0..200))).await;
    }
}

/// Stands in for the storage manager.
pub async fn keep_resyncing(runtime: Runtime, membership: Membership) {
    loop {
        runtime.sleep(millis(300)).await;
        let view = membership.view();
        let behind = view.group().filter(|(_, disk)| disk.state == DiskState::Resyncing);
        for (disk, entry) in behind.filter(|_| view.control == membership.me()) {
            let _ = membership.propose(Change::Resynced { disk, since: entry.since }).await;
        }
    }
}

/// What happened after `epoch`, as the first node that is a member remembers it.
pub fn events_after(cluster: &Cluster, epoch: Epoch) -> Vec<Event> {
    let lives = (1..=cluster.shape.nodes).filter_map(|node| cluster.life(node));
    let life = lives.max_by_key(|life| life.membership.view().epoch).expect("some member");
    let history = life.membership.history().into_iter();
    history.filter(|summary| summary.epoch > epoch).flat_map(|summary| summary.events).collect()
}

pub fn evictions_after(cluster: &Cluster, epoch: Epoch) -> Vec<(u16, Reason)> {
    let eviction = |event| match event {
        Event::Evicted { member, reason, .. } => Some((member.node.0, reason)),
        _ => None,
    };
    let mut evictions: Vec<_> =
        events_after(cluster, epoch).into_iter().filter_map(eviction).collect();
    evictions.sort_by_key(|&(node, _)| node);
    evictions
}

pub fn disk_events_after(cluster: &Cluster, epoch: Epoch, number: u16) -> Vec<DiskEvent> {
    let of_disk = |event| match event {
        Event::Disk(disk, event) if disk == DiskId(number) => Some(event),
        _ => None,
    };
    events_after(cluster, epoch).into_iter().filter_map(of_disk).collect()
}

/// Waits a random part of a second, so that a fault may strike at any point of the heartbeats.
pub async fn settle_in(cluster: &Cluster) -> Epoch {
    cluster
        .world
        .sleep(seconds(2) + cluster.world.random_duration(Duration::ZERO..seconds(1)))
        .await;
    cluster.whole().await.epoch
}

pub fn membership(cluster: &Cluster, node: u16) -> Membership {
    cluster.life(node).expect("the node is a member").membership
}
