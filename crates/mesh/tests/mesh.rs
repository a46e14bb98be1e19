//! The mesh's invariants, in the simulator and on real threads.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use conclave_mesh::{Channel, Gone, Mesh, Peer, Settings};
use conclave_runtime::Runtime;
use conclave_simulator::{Fault, Mayhem, Process, World, simulate};
use conclave_transport::Credentials;
use conclave_types::{ClusterId, Incarnation, Member, NodeId};
use futures::future::join_all;

const SECOND: Duration = Duration::from_secs(1);

fn member(node: usize, incarnation: u64) -> Member {
    Member { node: NodeId(node as u16), incarnation: Incarnation(incarnation) }
}

/// Starts a mesh, and returns it with what the others must be told of it.
fn start(runtime: Runtime, me: Member, address: &str, settings: &Settings) -> (Mesh, Peer) {
    let listener = runtime.listen(address).unwrap();
    let peer = Peer { member: me, address: listener.address().to_owned(), present: true };
    let mesh = Mesh::new(runtime, Credentials::new(ClusterId(1), [7; 32]), me, settings.clone());
    mesh.listen(listener);
    (mesh, peer)
}

struct Cluster {
    processes: Vec<Process>,
    meshes: Vec<Mesh>,
    peers: Vec<Peer>,
}

impl Cluster {
    /// Nodes that have not yet been told of each other.
    fn strangers(world: &World, count: usize, settings: &Settings) -> Self {
        let processes: Vec<_> =
            (0..count).map(|node| world.process(&format!("node{node}"))).collect();
        let started = |node: usize| {
            start(processes[node].boot(), member(node, 1), &format!("node{node}:1"), settings)
        };
        let (meshes, peers) = (0..count).map(started).unzip();
        Self { processes, meshes, peers }
    }

    fn new(world: &World, count: usize, settings: &Settings) -> Self {
        let cluster = Self::strangers(world, count, settings);
        cluster.meshes.iter().for_each(|mesh| mesh.set_members(&cluster.peers));
        cluster
    }
}

/// Serves messages and calls that are numbered from zero by each sender, and counts them.
fn expect_in_order(mesh: &Mesh) -> Arc<[AtomicU64; 4]> {
    let counts = Arc::<[AtomicU64; 4]>::default();
    let counter = counts.clone();
    let check = move |from: Member, message: &[u8]| {
        let expected = counter[from.node.0 as usize].fetch_add(1, Relaxed);
        assert_eq!(u64::from_le_bytes(*message.first_chunk().unwrap()), expected);
        assert!(message[8..].iter().all(|&byte| byte == expected as u8));
    };
    mesh.serve(Channel::Pages, check.clone());
    mesh.serve_calls(Channel::Pages, move |from, request| {
        check(from, &request);
        async move { request.to_vec() }
    });
    counts
}

fn numbered(number: u64, padding: u64) -> Vec<u8> {
    [&number.to_le_bytes()[..], &vec![number as u8; padding as usize]].concat()
}

/// Sends `count` numbered messages and calls, sleeping now and then for up to `longest_rest`.
async fn chatter(runtime: Runtime, mesh: Mesh, to: Member, count: u64, longest_rest: Duration) {
    let mut calls = Vec::new();
    for number in 0..count {
        let longest = if runtime.random_in(0..50) == 0 { 20_000 } else { 100 };
        let message = numbered(number, runtime.random_in(0..longest));
        mesh.room(to, Channel::Pages).await;
        if runtime.random_in(0..4) == 0 {
            let reply = mesh.call(to, Channel::Pages, &message);
            calls.push(async move { assert_eq!(reply.await.unwrap(), message) });
        } else {
            mesh.send(to, Channel::Pages, |buffer| buffer.extend(message));
        }
        if runtime.random_in(0..8) == 0 {
            runtime.sleep(longest_rest / 100 * runtime.random_in(0..100) as u32).await;
        }
    }
    join_all(calls).await;
}

#[test]
fn everything_arrives_once_and_in_order_whatever_the_network_does() {
    const COUNT: u64 = 300;
    let coverage = simulate(0..200, |world| async move {
        let small = Settings { batch_bytes: 200, window_bytes: 1000, ..Settings::default() };
        let cluster = Cluster::new(&world, 3, world.choose(&[small, Settings::default()]));
        let mut senders = Vec::new();
        for (process, mesh) in cluster.processes.iter().zip(&cluster.meshes) {
            for peer in &cluster.peers {
                let work = chatter(process.runtime(), mesh.clone(), peer.member, COUNT, SECOND);
                senders.push(process.runtime().spawn_owned(work));
            }
        }
        world.sleep(world.random_duration(Duration::ZERO..SECOND)).await;
        let counts: Vec<_> = cluster.meshes.iter().map(expect_in_order).collect();
        let mut mayhem = Mayhem::new(&cluster.processes);
        mayhem.faults.retain(|fault| ![Fault::Kill, Fault::CutPower].contains(fault));
        mayhem.run(&world, 20 * SECOND).await;

        let ended = world.heal_and_demand(40 * SECOND, join_all(senders)).await;
        assert!(ended.iter().all(Result::is_ok));
        let all_arrived = || {
            counts.iter().flat_map(|counts| &counts[..3]).all(|count| count.load(Relaxed) == COUNT)
        };
        world.until(5 * SECOND, all_arrived).await;
        world.sleep(5 * SECOND).await;
        assert!(cluster.meshes.iter().all(|mesh| mesh.broken_links().is_empty()));
    });
    coverage.assert_reached(&[
        "mesh: a batch arrives twice",
        "mesh: a message waits for its handler",
        "mesh: a stalled connection is replaced",
        "mesh: both ends dialled",
    ]);
}

#[test]
fn an_idle_mesh_does_nothing_at_all() {
    simulate(0..20, |world| async move {
        let cluster = Cluster::new(&world, 2, &Settings::default());
        expect_in_order(&cluster.meshes[1]);
        chatter(world.runtime(), cluster.meshes[0].clone(), member(1, 1), 50, Duration::ZERO).await;
        world.sleep(5 * SECOND).await;
        let before = world.fingerprint();
        world.sleep(60 * SECOND).await;
        assert_eq!(world.fingerprint(), before);
    });
}

#[test]
fn traffic_waits_until_both_ends_know_each_other() {
    simulate(0..20, |world| async move {
        let Cluster { meshes, peers, .. } = Cluster::strangers(&world, 2, &Settings::default());
        let counts = expect_in_order(&meshes[1]);
        let reply = meshes[0].call(member(1, 1), Channel::Pages, &numbered(0, 0));
        let first = world.seed() as usize % 2;
        for mesh in [&meshes[first], &meshes[1 - first]] {
            world.sleep(3 * SECOND).await;
            assert_eq!(counts[0].load(Relaxed), 0);
            mesh.set_members(&peers);
        }
        assert!(world.within(SECOND, reply).await.is_ok());
    });
}

#[test]
fn a_removed_member_is_not_heard_and_its_calls_fail() {
    simulate(0..40, |world| async move {
        let Cluster { processes, meshes, peers } = Cluster::new(&world, 2, &Settings::default());
        let counts = expect_in_order(&meshes[0]);
        meshes[1].serve_calls(Channel::Tree, |_, _| pending());
        let reply = meshes[0].call(member(1, 1), Channel::Tree, b"never answered");
        let runtime = processes[1].runtime();
        runtime.spawn(chatter(
            runtime.clone(),
            meshes[1].clone(),
            member(0, 1),
            10_000,
            SECOND / 100,
        ));
        world.sleep(world.random_duration(Duration::ZERO..SECOND / 10)).await;

        meshes[0].set_members(&peers[..1]);
        let heard = counts[1].load(Relaxed);
        assert_eq!(reply.await, Err(Gone));
        meshes[0].set_members(&peers);
        assert_eq!(meshes[0].call(member(1, 1), Channel::Tree, b"").await, Err(Gone));
        world.sleep(SECOND).await;
        assert_eq!(counts[1].load(Relaxed), heard);
    });
}

#[test]
fn a_new_life_gets_nothing_meant_for_the_last() {
    simulate(0..20, |world| async move {
        let Cluster { processes, meshes, peers } = Cluster::new(&world, 2, &Settings::default());
        let (reborn, peer) =
            start(processes[1].restart(), member(1, 3), "node1:1", &Settings::default());
        let peers = [peers[0].clone(), peer];
        reborn.set_members(&peers);
        expect_in_order(&reborn);
        let [old, skipped, new] = [(1, 9), (2, 9), (3, 0)].map(|(life, number)| {
            meshes[0].call(member(1, life), Channel::Pages, &numbered(number, 0))
        });
        world.sleep(SECOND).await;
        meshes[0].set_members(&peers);
        assert_eq!((old.await, skipped.await), (Err(Gone), Err(Gone)));
        assert!(world.within(SECOND, new).await.is_ok());
    });
}

#[test]
fn a_long_cut_is_reported_until_it_heals_and_a_full_link_never() {
    simulate(0..20, |world| async move {
        let settings = Settings { queue_limit_bytes: 10_000, ..Settings::default() };
        let Cluster { processes, meshes, .. } = Cluster::new(&world, 2, &settings);
        let counts = expect_in_order(&meshes[1]);
        let send = |number| {
            meshes[0]
                .send(member(1, 1), Channel::Pages, |buffer| buffer.extend(numbered(number, 1000)))
        };
        world.cut_one_way(&processes[1], &processes[0]);
        send(0);
        world.sleep(settings.broken_after - SECOND).await;
        assert_eq!(meshes[0].broken_links(), []);
        world.until(2 * SECOND, || meshes[0].broken_links() == [member(1, 1)]).await;
        world
            .heal_and_demand(SECOND, world.until(SECOND, || meshes[0].broken_links().is_empty()))
            .await;

        (1..100).for_each(send);
        world.sleep(SECOND).await;
        send(100);
        world.sleep(SECOND).await;
        assert_eq!(meshes[0].broken_links(), []);
        assert_eq!(counts[0].load(Relaxed), 101);
    });
}

/// A small message is answered with a large one, and far more is asked for than a link holds. If both
/// ends ask, answers queue behind requests, and all that is left to demand is that nothing gets stuck.
#[test]
fn a_full_link_holds_back_the_requests_that_would_fill_it_further() {
    const COUNT: u64 = 500;
    simulate(0..20, |world| async move {
        let settings = Settings { queue_limit_bytes: 100_000, ..Settings::default() };
        let Cluster { meshes, .. } = Cluster::new(&world, 2, &settings);
        let answered = Arc::new(AtomicU64::new(0));
        let both_ask = world.seed() % 2 == 1;
        for mesh in &meshes {
            let (own, answered) = (mesh.clone(), answered.clone());
            mesh.serve(Channel::Pages, move |from, message| match message.len() {
                1 => {
                    assert!(both_ask || !own.is_congested(), "a request was served on a full link");
                    own.send(from, Channel::Pages, |buffer| buffer.extend([0; 10_000]));
                }
                _ => drop(answered.fetch_add(1, Relaxed)),
            });
        }
        for (from, to) in [(0, 1), if both_ask { (1, 0) } else { (0, 1) }].repeat(COUNT as usize) {
            meshes[from].send(member(to, 1), Channel::Pages, |buffer| buffer.push(1));
        }
        world.until(5 * SECOND, || answered.load(Relaxed) == 2 * COUNT).await;
        assert!(meshes.iter().all(|it| it.broken_links().is_empty() && !it.is_congested()));
    });
}

#[test]
fn congestion_ends_when_the_link_drains_or_its_peer_goes() {
    simulate(0..8, |world| async move {
        let settings = Settings { queue_limit_bytes: 10_000, ..Settings::default() };
        let Cluster { processes, meshes, peers } = Cluster::new(&world, 2, &settings);
        world.cut(&processes[0], &processes[1]);
        for number in 0..100 {
            let fill = |buffer: &mut Vec<u8>| buffer.extend(numbered(number, 1000));
            meshes[0].send(member(1, 1), Channel::Pages, fill);
        }
        assert!(world.runtime().timeout(SECOND, meshes[0].uncongested()).await.is_err());
        if world.seed() % 2 == 0 {
            meshes[0].set_members(&peers[..1]);
            return world.within(SECOND, meshes[0].uncongested()).await;
        }
        // The receiver keeps no more than its limit, and takes the rest once it has a handler.
        world.heal();
        world.sleep(2 * SECOND).await;
        let counts = expect_in_order(&meshes[1]);
        world.until(2 * SECOND, || counts[0].load(Relaxed) == 100).await;
        world.within(SECOND, meshes[0].uncongested()).await;
    });
}

#[test]
fn dropping_its_scope_fails_calls_and_frees_handlers() {
    simulate(0..8, |world| async move {
        let scope = world.runtime().scope();
        let (mesh, _) = start(scope.runtime(), member(0, 1), "test:1", &Settings::default());
        let token = Arc::new(mesh.clone());
        let held = token.clone();
        mesh.serve(Channel::Pages, move |_, _| held.close());
        let reply = mesh.call(mesh.me(), Channel::Tree, b"");
        drop(scope);
        assert_eq!(reply.await, Err(Gone));
        assert_eq!(Arc::strong_count(&token), 1);
    });
}

#[test]
fn real_threads_keep_the_order() {
    const COUNT: u64 = 10_000;
    Runtime::run(4, |runtime| async move {
        let settings = Settings { batch_bytes: 2000, window_bytes: 20_000, ..Settings::default() };
        let started = |node| start(runtime.clone(), member(node, 1), "127.0.0.1:0", &settings);
        let (meshes, peers): (Vec<_>, Vec<_>) = (0..3).map(started).unzip();
        let mut senders = Vec::new();
        for mesh in &meshes {
            let send = |peer: &Peer| {
                chatter(runtime.clone(), mesh.clone(), peer.member, COUNT, Duration::ZERO)
            };
            senders.extend(peers.iter().map(|peer| runtime.spawn_owned(send(peer))));
            mesh.set_members(&peers);
        }
        let counts: Vec<_> = meshes.iter().map(expect_in_order).collect();
        let all_arrived = async {
            join_all(senders).await;
            while counts
                .iter()
                .flat_map(|counts| &counts[..3])
                .any(|count| count.load(Relaxed) < COUNT)
            {
                runtime.sleep(Duration::from_millis(5)).await;
            }
        };
        runtime.timeout(120 * SECOND, all_arrived).await.unwrap();
    })
    .unwrap();
}

#[test]
fn a_message_of_any_length_arrives_whole_and_in_its_turn() {
    simulate(0..2, |world| async move {
        let cluster = Cluster::new(&world, 2, &Settings::default());
        let counts = expect_in_order(&cluster.meshes[1]);
        let (mesh, to) = (&cluster.meshes[0], member(1, 1));
        let long = conclave_mesh::MESSAGE_BYTES_MAX as u64;
        for (number, padding) in [(0, 1), (1, long), (2, 1)] {
            mesh.send(to, Channel::Pages, |buffer| buffer.extend(numbered(number, padding)));
        }
        let request = numbered(3, long + 12345);
        assert!(mesh.call(to, Channel::Pages, &request).await.unwrap() == request);
        assert_eq!(counts[0].load(Relaxed), 4);
    });
}
