//! A database of release 0.4 or before comes to level 6, and gets a name.

use conclave_cluster::Change;
use conclave_pages::testing::{PATIENCE, Setup, Shape};
use conclave_pages::{DATA_FILE, Error};
use conclave_runtime::Bug;
use conclave_simulator::{Probe, World, catch_bug, simulate};
use conclave_storage::{BlockFormat, Options};
use conclave_types::Level;

use crate::common::Workload;
use crate::damage::{PAGE, check, checkpoint, prepare_on, restart_all};
use crate::last_copy::{resync_in_full, roles, stop};
use crate::rig::{Rig, SECOND};
use crate::scenarios::{change, change_all};
use crate::witness::leave_a_strangers_page;

const NAMELESS: BlockFormat = BlockFormat::Versioned { tag: 1 };

/// An empty database as release 0.5 has left one that 0.4 had made.
async fn start_nameless(world: &World, setup: Setup) -> Rig {
    let mut shape = Shape::new(3, 4);
    shape.settings.first_level = Level::V0_5;
    let rig = Rig::start(world, shape, setup, Workload::new(48, 4, 16, 0)).await;
    rig.workload.allow_rewrites();
    rig.on(1, |pages, _| async move {
        let group = pages.group();
        let size = group.open_file(DATA_FILE).await.unwrap().size();
        group.delete(DATA_FILE).await.unwrap();
        group.create(DATA_FILE, size, Options::database_of(NAMELESS)).await.unwrap();
    })
    .await;
    restart_all(&rig).await;
    rig
}

async fn finalize(rig: &Rig) {
    let change = Change::RaiseLevel { level: Level::V0_6, instances: Default::default() };
    rig.on(2, |pages, _| async move { pages.membership().propose(change).await.unwrap() }).await;
}

async fn format_of(rig: &Rig) -> BlockFormat {
    rig.on(2, |pages, _| async move { pages.group().open_file(DATA_FILE).await.unwrap().format() })
        .await
        .unwrap()
}

async fn await_name(rig: &Rig) {
    let naming = async {
        loop {
            rig.settled().await;
            if matches!(format_of(rig).await, BlockFormat::Versioned { tag: 2.. }) {
                return;
            }
        }
    };
    rig.world.within(5 * PATIENCE, naming).await;
}

#[test]
fn a_resync_tells_two_databases_of_earlier_releases_apart() {
    simulate(0..2, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (rig, mirrors) = prepare_on(start_nameless(&world, Setup::small(100)).await).await;
        world.sleep(5 * SECOND).await;
        assert_eq!(format_of(&rig).await, NAMELESS, "release 0.5 could not read another");
        finalize(&rig).await;
        world.sleep(5 * SECOND).await;
        restart_all(&rig).await;
        let [good, bad] = roles(&rig, &mirrors);
        stop(&rig, good.disk).await;
        leave_a_strangers_page(bad, 50);
        resync_in_full(&rig, good.disk).await;
        assert_ne!(
            change(&rig, 1, PAGE).await,
            Err(Error::Corrupt(PAGE)),
            "the resync has spread it"
        );
        rig.verify_on(2).await;
    });
}

#[test]
fn the_naming_loses_nothing_under_load_whatever_dies_at_its_steps() {
    const STEPS: [(&str, u64); 6] = [
        ("storage: step file reformatted", 1),
        ("storage: step file reformatted", 2),
        ("pages: some pages were given the database's name", 1),
        ("pages: some pages were given the database's name", 7),
        ("pages: every page has the database's name", 1),
        ("storage: step file reformatted", 3),
    ];
    simulate(0..4 * STEPS.len() as u64, |world| async move {
        let rig = start_nameless(&world, Setup::varied(&world, 100)).await;
        change_all(&rig, 1).await;
        checkpoint(&rig).await;
        // The clients leave most of those pages alone until the naming has ended.
        rig.run_clients();
        let ((step, mut count), victim) =
            (STEPS[world.seed() as usize % STEPS.len()], world.seed() / STEPS.len() as u64 % 4);
        let (nodes, disks, mut has_struck) = (rig.cluster.nodes(), rig.cluster.disks(), false);
        let turns = count;
        world.observe(move |origin, Probe(name)| {
            count = count.saturating_sub(u64::from(*name == step));
            if count == 0 && !std::mem::replace(&mut has_struck, true) {
                match victim {
                    0 => drop(origin.process.restart()),
                    1 => drop(nodes[2].restart()),
                    2 => disks[3].cut_power(),
                    _ => nodes.iter().chain(&disks).for_each(|process| process.cut_power()),
                }
            }
        });
        finalize(&rig).await;
        world.until(PATIENCE, || world.probe_count(step) >= turns).await;
        world.sleep(3 * SECOND).await;
        world.heal_and_demand(PATIENCE, rig.settled()).await;
        await_name(&rig).await;
        rig.heal_and_verify().await;
    });
}

/// One mirror of a page is away, or both misread it.
async fn name_beside_a_page_that_cannot_be_written(world: World) {
    world.configure(|settings| settings.buggify = false);
    let (rig, mirrors) = prepare_on(start_nameless(&world, Setup::small(100)).await).await;
    let ([good, bad], is_away) = (roles(&rig, &mirrors), world.seed() % 2 == 1);
    let sound = good.block();
    [good, bad].iter().filter(|_| !is_away).for_each(|it| it.drive.corrupt(it.offset));
    let mut mirror = is_away.then(|| rig.cluster.disk(bad.disk));
    world.observe(move |_, Probe(name)| {
        mirror.take_if(|_| *name == "storage: step file reformatted").inspect(|disk| disk.kill());
    });
    finalize(&rig).await;
    world.sleep(20 * SECOND).await;
    assert!(!is_away || good.block() == sound, "a page has been left with one current copy");
    good.drive.poke(good.offset, &sound);
    world.heal_and_demand(PATIENCE, rig.settled()).await;
    await_name(&rig).await;
    assert_eq!(change(&rig, 1, PAGE).await, Ok(()), "a page without the name is lost");
    assert!(check(&rig, false).await.problems.is_empty());
    rig.verify_on(2).await;
}

#[test]
fn the_naming_ends_only_once_every_page_could_be_written() {
    simulate(0..4, name_beside_a_page_that_cannot_be_written);
    let failure =
        catch_bug(Bug("NamingPassesOverPages"), 0..2, name_beside_a_page_that_cannot_be_written);
    assert!(failure.contains("a page without the name is lost"), "{failure}");
}
