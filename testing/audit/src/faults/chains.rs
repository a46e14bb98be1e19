//! A hub that dies in the middle of chains.

use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::Duration;

use conclave_testbed::Process;

use super::instances::{heal, kill_with_redo_unwritten};
use super::{LINGER, sleep_up_to};
use crate::stage::Stage;

/// Its chains have commits whose answers never arrive, or else commits that never reach the log.
/// Each is done first to chains that mix tenants, and then to those of one tenant.
pub fn kill_hub(stage: &mut Stage) {
    let crowd = stage.crowd.clone();
    for (index, kill) in
        [kill_with_answers_unsent, kill_with_redo_unwritten].repeat(2).into_iter().enumerate()
    {
        if index > 0 {
            stage.repeat();
        }
        crowd.do_rushes_mix.store(index < 2, Ordering::Relaxed);
        crowd.with_schema_at_rest(|| {
            crowd.in_a_rush(|| {
                sleep(2 * LINGER);
                kill(stage, stage.hub());
            });
        });
    }
}

fn kill_with_answers_unsent(stage: &mut Stage, hub: u16) {
    let (cluster, process) = (stage.cluster, Process::Instance(hub));
    stage.strike(&[hub], None);
    cluster.instances().into_iter().for_each(|other| cluster.cut_one_way(process, other));
    sleep(Duration::from_millis(150));
    sleep_up_to(150);
    cluster.kill(process);
    heal(stage, &[hub]);
    cluster.launch(process);
}
