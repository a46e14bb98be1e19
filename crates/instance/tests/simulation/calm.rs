//! The whole load with no fault, where every refusal must have been earned by a rival.

use conclave_simulator::{World, simulate};

use crate::faults::Faults;
use crate::run::{MILLISECOND, SECOND, scenario_with};
use crate::shape::Shape;

async fn without_faults(world: World) {
    let work = async |faults: &Faults| {
        let run = faults.run();
        run.is_calm.set(true);
        for _ in 0..6 {
            run.sleep_up_to(3 * SECOND).await;
            run.rush(*run.world.choose(&[20, 50, 150]) * MILLISECOND);
        }
        run.world.sleep(SECOND).await;
        run.is_calm.set(false);
    };
    scenario_with(world.clone(), Shape::draw(&world), work).await;
}

/// `make simulate` runs this too.
#[test]
fn nothing_is_refused_without_a_cause() {
    simulate(0..24, without_faults);
}
