//! Instances that fail in the middle of large work, or with advisory locks.

use conclave_testbed::Process;

use super::instances::{self, relaunch};
use super::sleep_up_to;
use crate::stage::Stage;

const STEPS: &[&str] = &[
    "sql: made a patch of a large change",
    "sql: an index that is being built caught up",
    "sql: a draft caught up",
    "sql: a draft took its place at its snapshot",
    "transaction: patches were listed",
];

/// The manager stays on the victim meanwhile.
pub fn kill_at_each_step(stage: &mut Stage) {
    for (index, step) in STEPS.iter().enumerate() {
        if index > 0 {
            stage.repeat();
        }
        let victim = stage.any_but(&[]);
        stage.crowd.seat_manager(Some(victim));
        let kill = stage.cluster.kill_at(Process::Instance(victim), step);
        stage.strike(&[victim], None);
        kill();
        stage.crowd.seat_manager(None);
        relaunch(stage, &[victim]);
    }
}

/// A write that the hub has of theirs must not commit once the lock has gone to another.
pub fn kill_lock_holders(stage: &mut Stage) {
    for attempt in 0..6 {
        if attempt > 0 {
            stage.repeat();
            sleep_up_to(2000);
        }
        instances::kill(stage, &[stage.any_but(&[stage.hub()])]);
    }
}

/// The victim wakes with a job half done, and holds that others have removed.
pub fn pause_manager(stage: &mut Stage, victim: u16) {
    stage.crowd.seat_manager(Some(victim));
    stage.await_probe("sql: made a patch of a large change");
    sleep_up_to(300);
    instances::pause(stage, &[victim]);
    stage.crowd.seat_manager(None);
}
