//! Space and memory that run out, and clocks that lie.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::Duration;

use conclave_testbed::Process;

use super::{LINGER, instances};
use crate::Claim;
use crate::clients::Crowd;
use crate::draws::random_range;
use crate::record::{DISKS_FULL, Outcome};
use crate::stage::Stage;

const DAY_SECONDS: i64 = 86_400;

/// Files take all the free extents, and rows what is left in the database's own. Recovery and a
/// restart must then need no space. Payments may be refused until the files are removed.
pub fn fill_disks(stage: &mut Stage, hub: u16) {
    let (cluster, mut fillers) = (stage.cluster, Vec::new());
    stage.excuse_error(DISKS_FULL);
    for size in (22..36).rev().map(|power| (1_u64 << power).to_string()) {
        let create =
            |name: &String| cluster.run(["fs", "create", name, &size], &[]).status.success();
        fillers.extend((0..).map(|number| format!("filler-{size}-{number}")).take_while(create));
    }
    let first = random_range(0..1 << 20) << 20;
    let mut batches = first..first + 4000;
    let refused =
        batches.find(|&batch| stage.write_ballast(hub, batch, 0).code() == Some(DISKS_FULL));
    let refused = refused.expect("two gigabytes of rows do not fit in a full disk group");

    stage.strike(&[hub], None);
    cluster.kill(Process::Instance(hub));
    sleep(LINGER);
    cluster.launch(Process::Instance(hub));
    cluster.await_all_serving();
    cluster.await_until("the database can be read while it is full", || {
        let (outcome, _) = stage.crowd.attempt(hub, "SELECT sum(balance) FROM audit_accounts");
        (outcome == Outcome::Committed).then_some(())
    });
    stage.repair();
    fillers.iter().for_each(|name| drop(cluster.succeed(["fs", "rm", name])));
    cluster.await_until("the refused rows fit", || {
        (stage.write_ballast(hub, refused, 0) == Outcome::Committed).then_some(())
    });
}

/// Writes faster than checkpoints can follow, and kills the writer when a commit finds no room.
pub fn fill_log(stage: &mut Stage, hub: u16) {
    let (cluster, is_dead) = (stage.cluster, &AtomicBool::new(false));
    let kill = cluster.kill_at(Process::Instance(hub), "redo: a record waits for room");
    let deadline = stage.crowd.now() + conclave_testbed::PATIENCE;
    stage.strike(&[hub], None);
    thread::scope(|scope| {
        for writer in 0..16 {
            let stage = &*stage;
            let goes_on =
                move |_: &u64| !is_dead.load(Ordering::Relaxed) && stage.crowd.now() < deadline;
            let write = move |version| drop(stage.write_ballast(hub, writer, version));
            scope.spawn(move || (0..).take_while(goes_on).for_each(write));
        }
        kill();
        is_dead.store(true, Ordering::Relaxed);
    });
    stage.await_eviction();
    stage.repair();
    cluster.launch(Process::Instance(hub));
}

pub fn outgrow_snapshot_memory(stage: &mut Stage) {
    let mut dwell = Duration::ZERO;
    while dwell < conclave_testbed::PATIENCE / 4 {
        dwell += Duration::from_secs(4);
        stage.plan(&[]);
        let outcome =
            stage.crowd.in_a_rush(|| stage.crowd.report_slowly(stage.any_but(&[]), dwell));
        stage.repair();
        if outcome == Outcome::Committed
            && stage.has_reached("snapshot: before-images were spilled")
        {
            return;
        }
    }
    stage.crowd.object(Claim::Exercised, "no report outlasted a spill of its before-images");
}

pub fn jump_clocks(stage: &mut Stage, hub: u16) {
    super::backups::archive_through_wrong_clocks(stage);
    let cluster = stage.cluster;
    let jump = || {
        for process in [cluster.instances(), cluster.disks()].concat() {
            cluster.set_wall_clock(process, random_range(-30 * DAY_SECONDS..30 * DAY_SECONDS));
        }
        sleep(LINGER);
    };
    (0..3).for_each(|_| jump());
    let (_, rows) = stage.crowd.attempt(hub, "SELECT now()");
    stage
        .remarks
        .push(format!("The hub's clock had jumped to {}.", rows.concat().concat().concat()));
    instances::kill(stage, &[hub]);
    (0..2).for_each(|_| jump());
}

/// Clients that dawdle are no failure, so nobody else may be refused for them. A change of schema would
/// end their transactions early.
pub fn bear(stage: &mut Stage, dawdle: impl FnOnce(&Arc<Crowd>)) {
    stage.plan(&[]);
    stage.crowd.with_schema_at_rest(|| {
        sleep(LINGER);
        dawdle(&stage.crowd);
    });
    stage.repair();
}
