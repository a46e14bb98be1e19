//! The metadata, a register and a plain file under faults from the budget, judged by its table.

use std::sync::Arc;

use conclave_runtime::Bug;
use conclave_simulator::{Budget, Outcome, catch_bug_by, simulate};
use conclave_storage::Options;
use conclave_storage::testing::DiskFaults;
use parking_lot::Mutex;

use crate::registers::{REGISTER, TAG, edition, versions_of};
use crate::reshape::{CAPACITY, replace};
use crate::*;

const SECOND: Duration = Duration::from_secs(1);
/// Of the register and of the plain file. Each node writes every other one.
const BLOCKS: usize = 12;

/// What has been acknowledged.
#[derive(Clone, Default)]
struct Ledger {
    last_value: u64,
    register: [u64; BLOCKS],
    plain: [u64; BLOCKS],
    names: Vec<String>,
}

async fn work(life: Life, ledger: Arc<Mutex<Ledger>>) -> Result<(), Error> {
    let Life { runtime, membership, layers: group, .. } = life;
    let (register, plain) = (group.open_file("register").await?, group.open_file("plain").await?);
    loop {
        runtime.sleep(Duration::from_millis(runtime.random_in(0..200))).await;
        let block =
            runtime.random_in(0..BLOCKS as u64 / 2) * 2 + u64::from(membership.me().node.0) - 1;
        ledger.lock().last_value += 1;
        let value = ledger.lock().last_value;
        match runtime.random_in(0..4) {
            0 => {
                group.create(&value.to_string(), 0, Options::database()).await?;
                ledger.lock().names.push(value.to_string());
            }
            1 => match plain.write(block * BLOCK, block_of(value), Priority::Read).await {
                Err(Error::Rotten { .. }) => {}
                outcome => ledger.lock().plain[block as usize] = outcome.map(|()| value)?,
            },
            _ => {
                register.write_editions(&[(block, &edition(value))], Priority::Read).await?;
                ledger.lock().register[block as usize] = value;
            }
        }
    }
}

/// A node that cannot open the disk group waits, where elsewhere that fails the test.
async fn start(world: &World) -> Cluster {
    let (disks, vote_disks, failure_groups) =
        *world.choose(&[(6, 5, 6), (6, 5, 6), (6, 5, 3), (4, 3, 4)]);
    let shape =
        Shape { vote_disks, failure_groups, disk_capacity: CAPACITY, ..Shape::new(2, disks) };
    let format = async |runtime, membership| {
        conclave_storage::format(&runtime, &membership, testing::settings()).await.unwrap();
    };
    let open = |runtime, membership| async move {
        match DiskGroup::open(&runtime, &membership, testing::settings()).await {
            Err(Error::Damaged(_)) => std::future::pending().await,
            outcome => outcome,
        }
    };
    Cluster(testing::Cluster::start(world, shape, format, open).await)
}

/// If it `hunts_registers`, the faults are as many as can be, and spare the metadata, whose loss would hide all else.
async fn scenario(world: World, hunts_registers: bool) {
    let (cluster, ledger) = (start(&world).await, Arc::new(Mutex::new(Ledger::default())));
    let (view, group) = (cluster.whole().await, cluster.group(1).await);
    for (name, options) in [("register", REGISTER), ("plain", Options::plain())] {
        group.create(name, BLOCKS as u64 * BLOCK, options).await.unwrap();
    }
    let start_worker = |node| {
        let ledger = ledger.clone();
        cluster.in_every_life(node, move |life| {
            let work = work(life, ledger.clone());
            async move {
                match work.await {
                    Err(Error::Damaged(_)) => std::future::pending().await,
                    outcome => outcome,
                }
            }
        })
    };
    let workers = [1, 2].map(start_worker);
    let machine = |disk| (cluster.disk(disk), cluster.drive(disk));
    let budget = |groups| match hunts_registers {
        true => Budget::short_of_silence(groups),
        false => Budget::draw(&world, groups),
    };
    let at_risk = |block: &[u8]| !hunts_registers || block[4..8] == TAG.to_le_bytes();
    let mut faults = DiskFaults::new(&world, &view, budget, machine);
    faults.strikes_only_blocks = world.chance(0.3) || hunts_registers;
    for round in 0..4 {
        faults.remember();
        world.sleep(world.random_duration(SECOND / 10..2 * SECOND)).await;
        if round == world.seed() % 8
            && let Some(life) = cluster.life(1)
        {
            let (old, disk) = *world.choose(&Vec::from_iter(&view.disks));
            let mut order = replace(old.0, 11);
            order.add.as_mut().unwrap().failure_group = disk.failure_group;
            cluster.start_disk(11);
            life.runtime.spawn(async move { drop(life.layers.reshape(order).await) });
        }
        for _ in 0..world.random_in(0..5) {
            faults.strike(at_risk);
            world.sleep(*world.choose(&[Duration::ZERO, Duration::ZERO, SECOND])).await;
        }
        match world.random_in(0..4) {
            0 => cluster.stop_everything(),
            1 => cluster.nodes().iter().for_each(|node| drop(node.restart())),
            2 => drop(world.choose(&cluster.nodes()).restart()),
            _ => continue,
        }
        world.sleep(*world.choose(&[SECOND / 10, 3 * SECOND])).await;
        world.heal();
    }
    drop(workers);
    cluster.stop_everything();
    // Nobody is left who could repair these from memory.
    faults.strikes_only_blocks = true;
    (0..world.random_in(0..12)).for_each(|_| faults.strike(at_risk));
    world.heal();
    let verdict = verdict(&cluster, ledger.lock().clone(), &faults);
    let outcome = match world.runtime().timeout(PATIENCE, verdict).await {
        Err(_) if faults.may_have_lost_a_pair() => return,
        outcome => outcome.unwrap_or(Outcome::Stops),
    };
    world.runtime().probe(match (outcome, faults.budget().worst_allowed()) {
        (Outcome::Whole, Outcome::Whole) => "test: all was whole, as it had to be",
        (Outcome::Whole, _) => "test: all was whole",
        _ => "test: something could not be read",
    });
    faults.budget().judge(outcome);
}

async fn verdict(cluster: &Cluster, ledger: Ledger, faults: &DiskFaults) -> Outcome {
    cluster.whole().await;
    let group = cluster.group(1).await;
    let unless_lost = |is_there| if is_there { Outcome::Whole } else { Outcome::Silent };
    let names = group.names("").await.unwrap();
    let mut worst = unless_lost(ledger.names.iter().all(|name| names.contains(name)));
    let (register, plain) = (cluster.file(1, "register").await, cluster.file(1, "plain").await);
    let heard = register.read_editions(0..BLOCKS as u64, Priority::Read).await.unwrap();
    for (block, heard) in heard.iter().enumerate() {
        let is_current = versions_of(heard).iter().all(|it| *it >= ledger.register[block]);
        worst = worst.max(if heard.is_certain { unless_lost(is_current) } else { Outcome::Stops });
        worst =
            worst.max(match plain.read(block as u64 * BLOCK, BLOCK_SIZE, Priority::Read).await {
                Ok(data) => unless_lost(value_of(&data) >= ledger.plain[block]),
                Err(_) if faults.has_hit_a_whole_pair() => Outcome::Whole,
                Err(_) => Outcome::Stops,
            });
    }
    worst
}

#[test]
fn the_faults_of_the_budget_give_what_its_table_allows() {
    simulate(0..60, |world| scenario(world, false)).assert_reached(&[
        "test: all was whole, as it had to be",
        "test: something could not be read",
        "storage: step seat moved",
        "storage: a disk was compared in full",
        "storage: the copies of the metadata log were made equal",
    ]);
}

#[test]
fn any_damage_to_a_register_beside_one_liar_is_never_silent() {
    let hunt = |world| scenario(world, true);
    simulate(0..30, hunt).assert_reached(&["test: something could not be read"]);
    catch_bug_by(Bug("OneVoteDiskIsBelieved"), &["Silent"], 0..1000, hunt);
}
