//! Pages and their marks under faults from the budget, judged by its table. The workload and the checkers
//! see to it that no page is ever stale.

use std::time::Duration;

use conclave_pages::testing::{PATIENCE, Setup, Shape};
use conclave_pages::{Error, Flaw};
use conclave_runtime::Bug;
use conclave_simulator::{Budget, Outcome, Process, World, catch_bug_by, simulate};
use conclave_storage::testing::DiskFaults;

use crate::common::Workload;
use crate::one_bad_disk::{begin_move, is_page};
use crate::rig::{Rig, SECOND};
use crate::tears::cut_power_in_a_write;

async fn scenario(world: World) {
    let (disks, vote_disks) = *world.choose(&[(6, 5), (6, 5), (4, 3)]);
    let (shape, workload) =
        (Shape { vote_disks, ..Shape::new(2, disks) }, Workload::new(700, 1, 5, 0));
    let rig = Rig::start(&world, shape, Setup::small(16), workload).await;
    let (cluster, view) = (&rig.cluster, rig.cluster.whole().await);
    let machine = |disk| (cluster.disk(disk), cluster.drive(disk));
    // Beyond what must be outlasted, the logs and the metadata are spared, so that pages can still be asked for.
    let is_within = world.chance(0.5);
    let budget = |groups| {
        if is_within { Budget::within_tolerance(groups) } else { Budget::draw(&world, groups) }
    };
    let mut faults = DiskFaults::new(&world, &view, budget, machine);
    rig.expect_lost_pages();
    rig.run_clients();
    if world.chance(0.3) {
        begin_move(&rig, &Vec::from_iter(view.vote_disks())).await;
    }
    for _ in 0..3 {
        faults.remember();
        world.sleep(world.random_duration(SECOND / 10..2 * SECOND)).await;
        if let Some(life) = cluster.life(1) {
            life.runtime.spawn(async move { drop(life.layers.checkpoint().await) });
        }
        for _ in 0..world.random_in(1..5) {
            world.sleep(*world.choose(&[Duration::ZERO, SECOND / 2])).await;
            faults.strike(|block| is_within || is_page(block) || block[4..8] == *b"wit2");
        }
        match world.random_in(0..4) {
            0 => [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::cut_power),
            1 => cluster.nodes().iter().for_each(|node| drop(node.restart())),
            2 => {
                let cut = cut_power_in_a_write(&rig, 1..=disks);
                if let Ok(torn) = world.runtime().timeout(2 * SECOND, cut).await {
                    faults.strike_a_mirror_of(torn, is_page);
                }
            }
            _ => continue,
        }
        world.sleep(*world.choose(&[SECOND / 10, 3 * SECOND])).await;
        world.heal();
    }
    world.heal();
    let come_to_rest = async {
        rig.settled().await;
        // With most vote disks blank, no epoch can say so.
        while rig.life(1).membership.confirm().await.is_err() {
            rig.settled().await;
        }
        rig.stop_clients().await;
    };
    let outcome = match world.runtime().timeout(PATIENCE, come_to_rest).await {
        Ok(()) => verdict(&rig, faults.has_hit_a_whole_pair()).await,
        Err(_) if faults.may_have_lost_a_pair() => return,
        Err(_) => Outcome::Stops,
    };
    faults.budget().judge(outcome);
}

async fn verdict(rig: &Rig, may_lack_copies: bool) -> Outcome {
    rig.on(1, |pages, workload| async move {
        let report = pages.check(true).await.unwrap();
        let mut is_stopped = report.problems.iter().any(|it| it.flaw == Flaw::NoMark);
        for page in (0..workload.page_count).map(|index| workload.page(index)) {
            match workload.borrow(&pages, page).await {
                Err(Error::Corrupt(_)) => is_stopped |= !may_lack_copies,
                outcome => outcome.unwrap(),
            }
        }
        if is_stopped { Outcome::Stops } else { Outcome::Whole }
    })
    .await
}

#[test]
fn the_faults_of_the_budget_give_what_its_table_allows() {
    simulate(0..24, scenario).assert_reached(&[
        "storage: step seat moved",
        "storage: a disk was compared in full",
        "disk: a start found blocks that may have torn",
    ]);
}

#[test]
fn pages_that_are_written_only_in_place_are_caught() {
    catch_bug_by(Bug("NoDoublewrite"), &["the outcome is Stops"], 0..400, scenario);
}
