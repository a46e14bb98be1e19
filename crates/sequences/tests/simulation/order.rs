//! Draws that are shown respect real time, and none is given twice, whatever fails.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::Bug;
use conclave_sequences::{Definition, Error, Result};
use conclave_simulator::{Mayhem, NetworkPath, Probe, World, catch_bug_by, simulate};
use conclave_transaction::testing::Cluster;
use parking_lot::Mutex;

use crate::{MILLISECOND, NODES, Node, SECOND, start};

#[derive(Default)]
struct Shown {
    values: BTreeSet<i64>,
    /// The highest that was drawn, or seen by a look.
    floor: i64,
    last_times: BTreeMap<u16, Duration>,
}

#[derive(Clone)]
struct Clients {
    world: World,
    definition: Definition,
    shown: Arc<Mutex<Shown>>,
}

impl Clients {
    /// The nodes take turns at being busy, so that the master follows them.
    async fn run(self, node: Node) {
        let number = node.database.me().node.0;
        loop {
            let is_busy =
                self.world.elapsed().as_secs() % u64::from(NODES) + 1 == u64::from(number);
            let most = if is_busy { 8 } else { 150 } * MILLISECOND;
            node.database.runtime().sleep(self.world.random_duration(Duration::ZERO..most)).await;
            _ = self.take_turn(&node).await;
        }
    }

    async fn take_turn(&self, Node { database, sequences }: &Node) -> Result<()> {
        let (definition, floor) = (&self.definition, self.shown.lock().floor);
        if self.world.chance(0.05) {
            let (place, _) = sequences.look(definition, None).await?;
            database.membership().confirm().await.map_err(|_| Error::Unavailable)?;
            assert!(place.last >= floor, "out of order: a look saw {place:?} after {floor}");
            let mut shown = self.shown.lock();
            shown.floor = shown.floor.max(place.last - i64::from(!place.is_called));
            return Ok(());
        }
        let mut block = sequences.draw(definition, *self.world.choose(&[1, 1, 9]), None).await?;
        let values = Vec::from_iter((0..4).map_while(|_| block.take_one()));
        if block.left > 0 {
            sequences.give_back(definition, block, None).await?;
        }
        database.membership().confirm().await.map_err(|_| Error::Unavailable)?;
        let mut shown = self.shown.lock();
        for value in values {
            assert!(shown.values.insert(value), "given twice: {value}");
            assert!(value > floor, "out of order: {value} came after {floor}");
            shown.floor = shown.floor.max(value);
        }
        shown.last_times.insert(database.me().node.0, self.world.elapsed());
        Ok(())
    }
}

/// Runs clients on all nodes through `faults`, after which each must draw again.
async fn under(world: World, faults: impl AsyncFnOnce(&Cluster<Node>)) {
    let (cluster, definition) = start(&world).await;
    let clients = Clients { world: world.clone(), definition, shown: Arc::default() };
    for number in 1..=NODES {
        let (cluster, clients) = (cluster.clone(), clients.clone());
        world.runtime().spawn(async move {
            let mut last = None;
            loop {
                let life = cluster.next_life(number).await;
                if last.replace(life.membership.me()) != Some(life.membership.me()) {
                    (0..2)
                        .for_each(|_| life.runtime.spawn(clients.clone().run(life.layers.clone())));
                }
                clients.world.sleep(10 * MILLISECOND).await;
            }
        });
    }
    faults(&cluster).await;
    let healed_at = world.elapsed();
    world.heal();
    let has_drawn = |node| clients.shown.lock().last_times.get(&node) > Some(&healed_at);
    world.until(90 * SECOND, || (1..=NODES).all(has_drawn)).await;
}

#[test]
fn through_moves_drains_and_joins() {
    simulate(0..12, |world| {
        under(world.clone(), async move |cluster| {
            for node in 1..=NODES {
                let (one, other) = (cluster.node(node), cluster.node(node % NODES + 1));
                world.delay_path(&one, &other, NetworkPath::Mesh, Duration::ZERO..10 * MILLISECOND);
                world.sleep(world.random_duration(SECOND..3 * SECOND)).await;
                world.repair_network();
                let life = cluster.next_life(node).await;
                let (membership, sequences) =
                    (life.membership.clone(), life.layers.sequences.clone());
                let leaving = life.run(async move {
                    _ = membership.drain().await;
                    sequences.store_exact_places().await;
                    membership.leave().await;
                });
                leaving.await;
            }
        })
    })
    .assert_reached(&[
        "sequences: followed the traffic",
        "sequences: raised a ceiling ahead of need",
        "masters: a draining master handed over",
    ]);
}

#[test]
fn through_any_faults() {
    simulate(0..16, |world| {
        under(world.clone(), async move |cluster| {
            Mayhem::new(&cluster.nodes()).run(&world, 20 * SECOND).await;
        })
    })
    .assert_reached(&["masters: replaced a dead master"]);
}

/// Has `fault` strike when a node next reaches the probe, and returns once that has happened.
async fn strike_at(
    world: &World,
    moment: &'static str,
    fault: impl FnOnce(&conclave_simulator::Process) + Send + 'static,
) {
    let (mut fault, count) = (Some(fault), world.probe_count(moment));
    world.observe(move |origin, &Probe(name)| {
        if let Some(fault) = fault.take_if(|_| name == moment) {
            fault(&origin.process);
        }
    });
    world.until(60 * SECOND, || world.probe_count(moment) > count).await;
}

#[test]
fn through_failures_in_the_middle_of_a_move() {
    const MOMENTS: [&str; 3] = [
        "sequences: a master stored where it stopped",
        "masters: committed a term",
        "masters: called the roll",
    ];
    simulate(0..16, |world| {
        under(world.clone(), async move |cluster| {
            for moment in MOMENTS {
                let (victim, kills) = (world.choose(&cluster.nodes()).clone(), world.chance(0.5));
                let own = victim.clone();
                strike_at(&world, moment, move |_| if kills { own.kill() } else { own.pause() })
                    .await;
                world.sleep(4 * SECOND).await;
                victim.revive();
            }
        })
    })
    .assert_reached(&[
        "masters: a roll call outlasted a member",
        "masters: replaced a dead master",
    ]);
}

/// The master can still prove its membership, but its log goes nowhere.
async fn lose_a_raise(world: World) {
    under(world.clone(), async |cluster| {
        let (its_world, disks) = (world.clone(), cluster.disks());
        let fault = move |master: &conclave_simulator::Process| {
            disks.iter().for_each(|disk| its_world.cut_path(master, disk, NetworkPath::DiskData));
            let (master, delay) = (master.clone(), its_world.sleep(SECOND / 2));
            its_world.runtime().spawn(async move {
                delay.await;
                master.cut_power();
            });
        };
        strike_at(&world, "sequences: raised a ceiling ahead of need", fault).await;
        world.sleep(6 * SECOND).await;
    })
    .await;
}

#[test]
fn through_the_loss_of_a_new_ceiling() {
    simulate(0..6, lose_a_raise);
    catch_bug_by(
        Bug("CeilingUsedBeforeDurable"),
        &["given twice", "out of order"],
        0..16,
        lose_a_raise,
    );
}

#[test]
fn an_instances_draws_from_a_cached_sequence_are_in_order() {
    simulate(0..8, |world| async move {
        let (cluster, definition) = start(&world).await;
        let definition = Definition { cache: 5, ..definition };
        let [master, other] =
            [cluster.next_life(1).await.layers, cluster.next_life(2).await.layers];
        master.sequences.draw(&definition, 1, None).await.unwrap();
        let highest = Mutex::new(0);
        let draw = async |_| {
            for _ in 0..20 {
                let floor = *highest.lock();
                let Ok(block) = other.sequences.draw(&definition, 1, None).await else { continue };
                assert!(block.last > floor, "{} was drawn after {floor}", block.last);
                let floor = *highest.lock();
                *highest.lock() = floor.max(block.last);
                world.sleep(world.random_duration(Duration::ZERO..MILLISECOND)).await;
            }
        };
        futures::future::join_all((0..6).map(draw)).await;
        assert!(*highest.lock() > 100);
    });
}
