//! The same load and oracles, on clusters whose hub has a standby, and with every fault aimed
//! at those two.

use std::time::Duration;

use conclave_instance::Settings;
use conclave_instance::testing::SimulatedCluster;
use conclave_routing::WarmSparePolicy;
use conclave_runtime::Bug;
use conclave_simulator::{Process, World, catch_bug_by, simulate};

use crate::drains::{ask, connect};
use crate::faults::Faults;
use crate::run::{MILLISECOND, PATIENCE, SECOND, scenario_with};
use crate::shape::Shape;
use crate::stalls::hub_of;

async fn hubs_are_struck(world: World) {
    let mut shape = Shape::draw(&world);
    shape.layout.instances = shape.layout.instances.clamp(3, 5);
    (shape.accounts, shape.hot_share) = (500, *world.choose(&[0.3, 0.5]));
    shape.settings.pages.follow_interval = Duration::from_millis(*world.choose(&[5, 25]));
    let routing = &mut shape.settings.routing;
    routing.forwarding = true;
    routing.standby = WarmSparePolicy::Always;
    routing.placement_interval = Duration::from_millis(50);
    scenario_with(world, shape, Faults::strike_hubs).await;
}

#[test]
fn a_hub_may_die_and_its_partners_after_it() {
    simulate(0..12, hubs_are_struck)
        .assert_reached(&["pages: a lost page was rebuilt from its standby copy"]);
}

#[test]
fn trusting_a_standby_copy_past_a_cut_is_caught() {
    catch_bug_by(Bug("TrustOldStandbyCopies"), &["stale"], 0..400, hubs_are_struck);
}

/// Each guesses the hub from the view that it has when it is done listening.
#[test]
fn members_that_start_one_after_another_come_to_agree_on_the_hub() {
    simulate(0..40, |world| async move {
        let mut settings = Settings::varied(&world, 128);
        settings.routing = conclave_routing::Settings::default();
        let cluster = SimulatedCluster::start(&world, 5, 3, settings).await;
        cluster.nodes().iter().for_each(Process::kill);
        for node in cluster.nodes() {
            drop(node.restart());
            world.sleep(Duration::from_millis(world.random_in(0..1200))).await;
        }
        world.within(PATIENCE, cluster.whole()).await;
        let hub_of = |id| cluster.stack(id).and_then(|it| it.router.statistics().hub);
        let agreement = async {
            while hub_of(1).is_none() || (2..=5).any(|id| hub_of(id) != hub_of(1)) {
                world.sleep(100 * MILLISECOND).await;
            }
        };
        world.within(3 * SECOND, agreement).await;
    })
    .assert_reached(&["placement: a member was referred to the hub"]);
}

/// As after a load, or a few reads, beside a failover in which nobody commits.
#[test]
fn an_idle_hub_keeps_its_role_beside_a_member_with_a_fuller_cache() {
    simulate(0..2, |world| async move {
        let mut settings = Settings::varied(&world, 8192);
        settings.routing = conclave_routing::Settings::default();
        settings.compaction = conclave_compaction::Settings::off();
        let cluster = SimulatedCluster::start(&world, 3, 3, settings).await;
        world.heal();
        world.sleep(3 * SECOND).await;
        let hub = hub_of(&cluster);
        let mut connection = connect(&cluster, hub % 3 + 1).await.unwrap();
        let mut run = async |sql: &str| assert_eq!(ask(&mut connection, sql).await.error, None);
        run("CREATE TABLE notes (id int PRIMARY KEY, body text)").await;
        for low in (0..14_000).step_by(100) {
            let rows = format!("generate_series({low}, {low} + 99) n");
            run(&format!("INSERT INTO notes SELECT n, repeat('x', 900) FROM {rows}")).await;
        }
        world.sleep(3 * SECOND).await;
        let cached = |id| cluster.stack(id).unwrap().pages.statistics().cached_pages;
        assert!(cached(hub % 3 + 1) > 3000.max(4 * cached(hub)), "the pages are at the hub");
        assert_eq!(hub_of(&cluster), hub, "the hub has given its role away");
    });
}
