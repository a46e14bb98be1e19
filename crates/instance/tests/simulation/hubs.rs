//! The same load and oracles, on clusters whose hub has a standby, and with every fault aimed
//! at those two.

use std::time::Duration;

use conclave_routing::StandbyPolicy;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};

use crate::faults::Faults;
use crate::run::scenario_with;
use crate::shape::Shape;

async fn hubs_are_struck(world: World) {
    let mut shape = Shape::draw(&world);
    shape.layout.instances = shape.layout.instances.clamp(3, 5);
    (shape.accounts, shape.hot_share) = (500, *world.choose(&[0.3, 0.5]));
    shape.settings.pages.follow_interval = Duration::from_millis(*world.choose(&[5, 25]));
    let routing = &mut shape.settings.routing;
    routing.forwarding = true;
    routing.standby = StandbyPolicy::Always;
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
    let failure = catch_bug(Bug::TrustOldStandbyCopies, 0..400, hubs_are_struck);
    assert!(failure.contains("stale"), "{failure}");
}
