//! What is harmless once, done again and again.

use std::thread::sleep;
use std::time::Duration;

use conclave_testbed::Process;

use super::instances;
use crate::record::Outcome;
use crate::stage::Stage;

/// Whatever grows with each epoch has had time to outgrow its place.
const EPOCHS: u64 = 500;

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

/// Every other drain is the hub's, so that whatever it hands over is handed on. Then it dies.
pub fn drain_for_hundreds_of_epochs(stage: &mut Stage) {
    let staging = "CREATE TABLE audit_staging (id int PRIMARY KEY, note text); \
        INSERT INTO audit_staging SELECT g, 'a table that has grown' FROM generate_series(1, 5000) g";
    for sql in [staging, "DROP TABLE audit_staging"] {
        assert_eq!(stage.crowd.attempt(1, sql).0, Outcome::Committed);
    }
    let all = Vec::from_iter(stage.instances());
    stage.plan(&all);
    for &next in all.iter().cycle() {
        if stage.cluster.status().epoch.is_some_and(|epoch| epoch.0 >= EPOCHS) {
            break;
        }
        stage.cluster.drain_and_restart(stage.hub());
        stage.cluster.drain_and_restart(next);
    }
    stage.repair();
    stage.repeat();
    instances::kill(stage, &[stage.hub()]);
}
