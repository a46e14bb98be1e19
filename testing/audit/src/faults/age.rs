//! What is harmless once, done again and again.

use std::thread::sleep;
use std::time::Duration;

use conclave_testbed::Process;

use super::instances;
use crate::stage::Stage;

/// Whatever grows with each epoch has had time to outgrow its place.
const EPOCHS: u64 = 400;

/// As a service manager does with an instance that keeps crashing.
pub fn crash_in_a_loop(stage: &mut Stage, victim: u16) {
    stage.strike(&[victim], Some(2));
    for _ in 0..10 {
        stage.cluster.restart(Process::Instance(victim));
        sleep(Duration::from_secs(2));
    }
    stage.await_survivors();
    stage.let_victims_convalesce();
    stage.repair();
}

/// The hub is drained each time, so that whatever it hands over is handed on. Then it dies.
pub fn drain_for_hundreds_of_epochs(stage: &mut Stage) {
    stage.plan(&Vec::from_iter(stage.instances()));
    while stage.cluster.status().epoch.is_none_or(|epoch| epoch.0 < EPOCHS) {
        stage.cluster.drain_and_restart(stage.hub());
    }
    stage.repair();
    stage.repeat();
    instances::kill(stage, &[stage.hub()]);
}
