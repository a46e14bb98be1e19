//! Each path by itself is late or cut, and stays so. Payments must go on meanwhile.

use std::time::Duration;

use conclave_instance::Stop;
use conclave_instance::testing::SimulatedCluster;
use conclave_pages::{Event, Observation};
use conclave_runtime::Watched;
use conclave_simulator::{DeviceSpeed, NetworkPath, Process, World, simulate};
use futures::future::join_all;

use crate::connection::Connection;
use crate::drains::{Clients, ask, code, connect, increment, start_on};
use crate::run::{MILLISECOND, PATIENCE, SECOND};

/// Several times the bound, so that a victim has time to be admitted again by mistake.
const OUTAGE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, PartialEq)]
enum Victim {
    Hub,
    Other,
}

/// Three instances at work. By the seed, the victim is the hub or another.
struct Stage {
    cluster: SimulatedCluster,
    clients: Clients,
    victim: u16,
}

impl Stage {
    async fn set(world: &World) -> Self {
        Self::against(world, [Victim::Hub, Victim::Other][world.seed() as usize % 2]).await
    }

    async fn against(world: &World, victim: Victim) -> Self {
        // The simulator's own sleeps would count towards the bounds.
        world.configure(|settings| settings.buggify = false);
        let cluster = start_on(world, (3, 4), |_| {}).await;
        let clients = Clients::start(&cluster);
        world.sleep(2 * SECOND).await;
        let hub = cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0;
        let victim = if victim == Victim::Hub { hub } else { hub % 3 + 1 };
        Self { cluster, clients, victim }
    }

    fn others(&self) -> Vec<u16> {
        (1..=3).filter(|&it| it != self.victim).collect()
    }

    fn peers(&self) -> Vec<Process> {
        self.others().into_iter().map(|it| self.cluster.node(it)).collect()
    }

    /// Lengthens the victim's round trips by `delay`, or else cuts it off.
    fn harm(&self, far_ends: &[Process], path: NetworkPath, delay: Option<Duration>) {
        let (world, victim) = (&self.cluster.world, self.cluster.node(self.victim));
        for far_end in far_ends {
            match delay {
                Some(delay) => world.delay_path(&victim, far_end, path, delay..delay * 21 / 20),
                None => world.cut_path(&victim, far_end, path),
            }
        }
    }

    /// Makes every heartbeat to a disk late, and waits until all have got used to that.
    async fn delay_all_heartbeats(&self, delay: Duration) {
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        for node in cluster.nodes() {
            for disk in cluster.disks() {
                world.delay_path(&node, &disk, NetworkPath::DiskControl, delay..delay * 21 / 20);
            }
        }
        world.sleep(12 * SECOND).await;
    }

    /// No payment through `instances` takes longer than `bound`, with all its retries, and none is lost.
    async fn demand_payments(self, instances: &[u16], bound: Duration) {
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        let end = world.elapsed() + OUTAGE;
        let keep_paying = async |instance| {
            while world.elapsed() < end {
                world.within(bound, pay(cluster, instance)).await;
                world.sleep(100 * MILLISECOND).await;
            }
        };
        join_all(instances.iter().map(|&it| keep_paying(it))).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        self.clients.finish(cluster).await;
    }
}

/// It adds nothing, so that the clients' tally stays right.
async fn pay(cluster: &SimulatedCluster, instance: u16) {
    let row = 1 + cluster.world.random_in(0..300);
    let attempt = async || {
        let mut connection = connect(cluster, instance).await.ok()?;
        let update = [increment(row).replace("n + 1", "n + 0").into()];
        connection.query(&update).await.ok().filter(|reply| code(reply).is_none())
    };
    while attempt().await.is_none() {
        cluster.world.sleep(50 * MILLISECOND).await;
    }
}

/// By the seed, a cut or one of `millis`.
fn harm_of(world: &World, millis: &[u32]) -> Option<Duration> {
    millis.get(world.seed() as usize / 2 % (millis.len() + 1)).map(|&it| it * MILLISECOND)
}

#[test]
fn payments_go_on_while_the_mesh_of_one_is_late_or_cut() {
    simulate(0..4, |world| async move {
        let stage = Stage::set(&world).await;
        stage.harm(&stage.peers(), NetworkPath::Mesh, harm_of(&world, &[800]));
        let others = stage.others();
        stage.demand_payments(&others, 4 * SECOND).await;
    });
}

#[test]
fn payments_go_on_while_the_heartbeats_of_one_to_its_peers_are_late_or_cut() {
    simulate(0..4, |world| async move {
        let stage = Stage::set(&world).await;
        stage.harm(&stage.peers(), NetworkPath::Heartbeat, harm_of(&world, &[800]));
        let others = stage.others();
        stage.demand_payments(&others, 4 * SECOND).await;
    });
}

#[test]
fn payments_go_on_while_the_blocks_of_one_are_late_or_cut() {
    simulate(0..6, |world| async move {
        let stage = Stage::set(&world).await;
        stage.harm(&stage.cluster.disks(), NetworkPath::DiskData, harm_of(&world, &[900, 4000]));
        let others = stage.others();
        stage.demand_payments(&others, 4 * SECOND).await;
    });
}

#[test]
fn payments_go_on_while_the_heartbeats_of_one_to_the_disks_are_late_or_cut() {
    simulate(0..4, |world| async move {
        let stage = Stage::set(&world).await;
        let delay = harm_of(&world, &[4700]);
        stage.harm(&stage.cluster.disks(), NetworkPath::DiskControl, delay);
        let payers = if delay.is_some() { vec![1, 2, 3] } else { stage.others() };
        stage.demand_payments(&payers, 4 * SECOND).await;
    });
}

/// Late heartbeats are no excuse, since its blocks pass them on the way to the other disks.
#[test]
fn payments_go_on_while_all_heartbeats_are_late_and_the_blocks_of_one_miss_a_disk() {
    simulate(0..4, |world| async move {
        let stage = Stage::set(&world).await;
        stage.delay_all_heartbeats(4700 * MILLISECOND).await;
        let disk = stage.cluster.disk([1, 4][world.seed() as usize / 2 % 2]);
        stage.harm(&[disk], NetworkPath::DiskData, None);
        let others = stage.others();
        stage.demand_payments(&others, 4 * SECOND).await;
    });
}

#[test]
fn a_drain_keeps_its_bound_while_all_heartbeats_are_late() {
    simulate(0..2, |world| async move {
        let stage = Stage::set(&world).await;
        stage.delay_all_heartbeats(4700 * MILLISECOND).await;
        let payments = async {
            loop {
                world.within(SECOND / 4, pay(&stage.cluster, stage.others()[0])).await;
            }
        };
        let drain = async {
            world.within(PATIENCE, stage.cluster.stop(stage.victim, Stop::Drain)).await;
            world.sleep(SECOND).await;
        };
        tokio::select! { biased; () = drain => {}, () = payments => {} }
    });
}

/// P31. By the seed it votes or not, and pauses or dies. It must stay out, although its heartbeats are not yet missed.
#[test]
fn payments_go_on_while_a_disk_is_silent_behind_late_heartbeats() {
    simulate(0..3, |world| async move {
        let stage = Stage::set(&world).await;
        stage.delay_all_heartbeats(4700 * MILLISECOND).await;
        let disk = stage.cluster.disk([1, 4][world.seed() as usize % 2]);
        match world.seed() / 2 % 2 {
            0 => disk.pause(),
            _ => disk.kill(),
        }
        stage.demand_payments(&[1, 2, 3], 3 * SECOND).await;
    });
}

/// At some lateness, the heartbeats learn of the death just before the trial of the data path would have ended.
/// The seeds divide the latenesses among them.
#[test]
fn payments_go_on_when_a_disk_dies_however_late_the_heartbeats_are() {
    simulate(0..6, |world| async move {
        let stage = Stage::set(&world).await;
        let least = (800 + world.seed() as u32 % 6 * 650) * MILLISECOND;
        stage.delay_all_heartbeats(world.random_duration(least..least + 650 * MILLISECOND)).await;
        world.sleep(world.random_duration(MILLISECOND..SECOND)).await;
        stage.cluster.disk([1, 4][world.seed() as usize % 2]).kill();
        stage.demand_payments(&[1, 2, 3], 3 * SECOND).await;
    })
    .assert_reached(&["cluster: a trial outlives its disk"]);
}

/// A pause that a disk survives beside prompt heartbeats must not put it out beside late ones.
#[test]
fn a_disk_stays_through_a_hiccup_behind_late_heartbeats() {
    simulate(0..2, |world| async move {
        let stage = Stage::set(&world).await;
        stage.delay_all_heartbeats(2 * SECOND).await;
        let membership = stage.cluster.stack(1).unwrap().membership.clone();
        let epoch = membership.view().epoch;
        for disk in stage.cluster.disks() {
            disk.pause();
            world.sleep(1850 * MILLISECOND).await;
            disk.resume();
            world.sleep(world.random_duration(3 * SECOND..4 * SECOND)).await;
        }
        assert_eq!(membership.view().epoch, epoch, "{:?}", membership.history().last());
    });
}

/// Each in turn seems to be the one at fault, and goes. But the last stays, and then it is the disk that goes.
#[test]
fn a_disk_that_loses_its_instances_one_by_one_cannot_put_them_all_out() {
    simulate(0..2, |world| async move {
        let stage = Stage::set(&world).await;
        let (cluster, disk) = (&stage.cluster, stage.cluster.disk(world.random_in(1..5) as u16));
        let members = [1, 2, 3].map(|it| cluster.stack(it).unwrap().membership.clone());
        for instance in [vec![stage.victim], stage.others()].concat() {
            world.cut_path(&cluster.node(instance), &disk, NetworkPath::DiskData);
            world.sleep(world.random_duration(2 * SECOND..4 * SECOND)).await;
        }
        world.within(10 * SECOND, join_all([1, 2, 3].map(|it| pay(cluster, it)))).await;
        assert!(members.iter().any(|it| !it.is_evicted()));
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        stage.clients.finish(cluster).await;
    });
}

/// Either end may go, so it is the third instance that pays.
#[test]
fn payments_go_on_while_one_link_between_two_is_slow() {
    simulate(0..2, |world| async move {
        let stage = Stage::set(&world).await;
        for path in [NetworkPath::Mesh, NetworkPath::Heartbeat] {
            stage.harm(&stage.peers()[..1], path, Some(800 * MILLISECOND));
        }
        let third = stage.others()[1];
        stage.demand_payments(&[third], 4 * SECOND).await;
    });
}

/// Has the victim run `change` while it is late to the vote disks alone, and another
/// read the same table. Late heartbeats must cost nobody a membership, and its blocks wait in the same queue.
async fn read_behind_a_late_instance(world: &World, victim: Victim, change: &str) {
    read_after(world, victim, change, async |_, _| {}).await;
}

async fn read_after(
    world: &World,
    victim: Victim,
    change: &str,
    prelude: impl AsyncFnOnce(&Stage, &mut Connection),
) {
    let stage = Stage::against(world, victim).await;
    let mut writer = connect(&stage.cluster, stage.victim).await.unwrap();
    let mut reader = connect(&stage.cluster, stage.others()[0]).await.unwrap();
    ask(&mut writer, "CREATE TABLE notes (id int PRIMARY KEY)").await;
    ask(&mut writer, "INSERT INTO notes VALUES (0)").await;
    stage.cluster.stack(stage.victim).unwrap().pages.checkpoint().await.unwrap();
    for path in [NetworkPath::DiskData, NetworkPath::DiskControl] {
        stage.harm(&stage.cluster.disks()[..3], path, Some(4700 * MILLISECOND));
    }
    world.sleep(15 * SECOND).await;
    prelude(&stage, &mut writer).await;
    let read = async {
        world.sleep(100 * MILLISECOND).await;
        let reading = ask(&mut reader, "SELECT count(*) FROM notes");
        let reply = world.runtime().timeout(4 * SECOND, reading).await;
        assert!(reply.is_ok(), "the reader still waits");
    };
    let change = [change.to_owned().into()];
    _ = tokio::join!(biased; writer.query(&change), read);
}

const INSERT: &str = "INSERT INTO notes VALUES (1)";
const INSERT_WITHOUT_THE_HUB: &str = "DO $$ BEGIN INSERT INTO notes VALUES (2); END $$";

#[test]
fn an_instance_that_is_late_to_the_vote_disks_alone_holds_nobody_up() {
    simulate(0..3, async |world| read_behind_a_late_instance(&world, Victim::Other, INSERT).await);
}

/// A page may not leave while it is being written, or that write could overtake its next holder's.
#[test]
#[should_panic(expected = "the reader still waits")]
fn known_issue_a_late_instance_holds_nobody_up_with_a_page_that_it_is_writing() {
    async fn begin_to_write(stage: &Stage, writer: &mut Connection) {
        let (world, victim, in_flight) = (&stage.cluster.world, stage.victim, Watched::new(0));
        let count = in_flight.clone();
        world.observe(move |_, Observation { event, .. }| match *event {
            Event::Writing { owner, is_in_flight, .. } if owner.node.0 == victim => {
                count.update(|count| *count += if is_in_flight { 1 } else { -1 });
            }
            _ => {}
        });
        ask(writer, INSERT_WITHOUT_THE_HUB).await;
        let pages = stage.cluster.stack(victim).unwrap().pages.clone();
        world.runtime().spawn(async move { drop(pages.checkpoint().await) });
        world.within(PATIENCE, in_flight.wait_until(|&count| count > 0)).await;
    }
    simulate(0..2, async |world| read_after(&world, Victim::Other, INSERT, begin_to_write).await);
}

#[test]
fn a_hub_that_is_late_to_the_vote_disks_alone_holds_nobody_up() {
    simulate(0..3, async |world| read_behind_a_late_instance(&world, Victim::Hub, INSERT).await);
}

#[test]
#[should_panic(expected = "the reader still waits")]
fn known_issue_a_late_instance_holds_nobody_up_with_work_that_no_hub_takes() {
    simulate(0..1, |world| async move {
        read_behind_a_late_instance(&world, Victim::Other, INSERT_WITHOUT_THE_HUB).await;
    });
}

/// P18. Each link has a queue of its own, which comes and goes. By the seed it holds the heartbeats of one
/// instance, those of all, or the heartbeats and blocks of one that is not the hub.
#[test]
fn queues_before_the_vote_disks_cost_no_seat_and_no_disk() {
    simulate(0..4, |world| async move {
        let stage = Stage::set(&world).await;
        let (cluster, both) = (&stage.cluster, [NetworkPath::DiskControl, NetworkPath::DiskData]);
        let (nodes, paths) = match world.seed() % 4 {
            0 => (vec![cluster.node(stage.victim)], &both[..1]),
            2 => (cluster.nodes(), &both[..1]),
            _ => (vec![cluster.node(stage.victim)], &both[..]),
        };
        let membership = cluster.stack(stage.others()[0]).unwrap().membership.clone();
        let epoch = membership.view().epoch;
        for _ in 0..15 {
            for (node, disk) in nodes.iter().flat_map(|it| (1..=3).map(move |disk| (it, disk))) {
                let longest = *world.choose(&[2, 1000, 4700]) * MILLISECOND;
                let delay = world.random_duration(MILLISECOND..longest);
                for &path in paths {
                    world.delay_path(node, &cluster.disk(disk), path, delay..delay * 21 / 20);
                }
            }
            world.sleep(world.random_duration(SECOND / 10..4 * SECOND)).await;
        }
        assert!(!membership.is_evicted());
        assert_eq!(membership.view().epoch, epoch, "{:?}", membership.history());
    });
}

/// P18. The heartbeats are quick again a moment before a trial can show that the blocks are.
/// By the seed, the queue ends in each eighth of a probe's round trip.
#[test]
fn the_end_of_a_queue_before_a_vote_disk_costs_no_membership() {
    simulate(0..8, |world| async move {
        let stage = Stage::against(&world, Victim::Other).await;
        let phase = world.seed() as u32 % 8 * 2200 * MILLISECOND / 8;
        let membership = stage.cluster.stack(stage.victim).unwrap().membership.clone();
        for (delay, length) in [(2200, 8), (1, 4)].repeat(2) {
            for path in [NetworkPath::DiskData, NetworkPath::DiskControl] {
                stage.harm(&[stage.cluster.disk(2)], path, Some(delay * MILLISECOND));
            }
            world.sleep(length * SECOND + phase).await;
        }
        assert!(!membership.is_evicted(), "{:?}", membership.history());
    })
    .assert_reached(&["cluster: a trial lingers in a queue that has ended"]);
}

/// P18. Full machines, late heartbeats and one bad disk come and go together. The disk may be taken out.
#[test]
fn troubles_that_are_no_instances_own_cost_no_membership() {
    simulate(0..2, |world| async move {
        let stage = Stage::set(&world).await;
        let (cluster, disk) = (&stage.cluster, world.random_in(1..5) as u16);
        let members = [1, 2, 3].map(|it| cluster.stack(it).unwrap().membership.clone());
        let (are_late, is_bad) = (world.chance(0.7), world.chance(0.7));
        for _ in 0..10 {
            let lag = *world.choose(&[0, 0, 20, 150, 400]) * MILLISECOND;
            cluster.nodes().iter().for_each(|node| node.overload(lag));
            for node in cluster.nodes().iter().filter(|_| are_late) {
                let longest = *world.choose(&[2, 1000, 4700]) * MILLISECOND;
                for disk in cluster.disks() {
                    let delay = world.random_duration(MILLISECOND..longest);
                    world.delay_path(node, &disk, NetworkPath::DiskControl, delay..delay * 21 / 20);
                }
            }
            let latency = *world.choose(&[1, 1, 100, 1500]) * MILLISECOND;
            match world.random_in(0..3) {
                _ if !is_bad => {}
                0 => cluster.disk(disk).pause(),
                1 => {
                    let speed =
                        DeviceSpeed { service: MILLISECOND / 10, latency: latency / 2..latency };
                    cluster.drive(disk).set_speed(speed);
                }
                _ => {}
            }
            world.sleep(world.random_duration(SECOND / 10..4 * SECOND)).await;
            cluster.disk(disk).resume();
        }
        let history = members.each_ref().map(|it| it.history());
        assert!(members.iter().all(|it| !it.is_evicted()), "{history:?}");
    });
}
