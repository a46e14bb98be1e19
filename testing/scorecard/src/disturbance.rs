//! What is done to a cluster while its rate is held.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use conclave_bench::{Dialer, Failure};
use conclave_runtime::Runtime;
use rustix::process::Signal;

use crate::cluster::{Cluster, Process};

/// Long enough for the hub to be evicted.
const HUB_PAUSE: Duration = Duration::from_secs(5);
/// Too short for the disk to be taken offline.
const DISK_PAUSE: Duration = Duration::from_millis(300);
const DISK_PAUSE_PERIOD: Duration = Duration::from_secs(2);

/// A day in the back office, over and over: reports, a report whose result is stored, a bulk change
/// to a table of its own, and changes to the schema.
const BACK_OFFICE: &[&str] = &[
    "CREATE TABLE IF NOT EXISTS daily (total numeric)",
    "SELECT count(*), sum(balance), max(entries) FROM accounts",
    "INSERT INTO daily SELECT sum(balance) FROM accounts",
    "SELECT bank, count(*), sum(amount) FROM transfers WHERE bank < 100 GROUP BY bank",
    "DROP TABLE IF EXISTS extract",
    "CREATE TABLE extract (id bigint PRIMARY KEY, balance bigint)",
    "INSERT INTO extract SELECT id, balance FROM accounts WHERE id <= 20000",
    "CREATE INDEX extract_balance ON extract (balance)",
    "UPDATE extract SET balance = balance + 1",
];

#[derive(Clone, Copy, Debug)]
pub(crate) enum Disturbance {
    KillHub,
    PauseHub,
    StutterDisk,
    BackOffice,
}

impl Disturbance {
    /// Begins now, and is over at about `end`. Returns a remark, if there is more to tell.
    pub fn inflict(self, cluster: &Cluster, end: Instant) -> Result<Option<String>> {
        let wait_a_quarter = || sleep(end.saturating_duration_since(Instant::now()) / 4);
        match self {
            Self::KillHub => {
                wait_a_quarter();
                cluster.hub()?.signal(Signal::KILL)?;
            }
            Self::PauseHub => {
                wait_a_quarter();
                cluster.hub()?.pause_for(HUB_PAUSE)?;
            }
            Self::StutterDisk => {
                while Instant::now() + DISK_PAUSE_PERIOD < end {
                    busiest_disk(cluster, DISK_PAUSE_PERIOD - DISK_PAUSE)?.pause_for(DISK_PAUSE)?;
                }
            }
            Self::BackOffice => return work_in_back_office(cluster, end).map(Some),
        }
        Ok(None)
    }

    /// Whether the work changes hands, so that no one process is "the hub".
    pub fn moves_the_hub(self) -> bool {
        matches!(self, Self::KillHub | Self::PauseHub)
    }
}

/// Waits for `period`, and finds the disk with the most writes at the end of it. That is one which
/// the hub's log is going to.
fn busiest_disk(cluster: &Cluster, period: Duration) -> Result<Process> {
    const WATCH: Duration = Duration::from_millis(100);
    sleep(period - WATCH);
    let before = cluster.status()?.disks;
    sleep(WATCH);
    let writes = before.iter().zip(cluster.status()?.disks).filter_map(|(before, after)| {
        Some((after.counters?.writes - before.counters?.writes, after.pid?))
    });
    Ok(writes.max().context("no disk answers")?.1)
}

fn work_in_back_office(cluster: &Cluster, end: Instant) -> Result<String> {
    let dialer = Dialer::new(cluster.target()?)?;
    let (mut done, mut refused) = (0, 0);
    Runtime::run(1, async |runtime| {
        let mut connection = dialer.connect(&runtime, 0).await?;
        for statement in BACK_OFFICE.iter().cycle() {
            let left = end.saturating_duration_since(Instant::now());
            match runtime.timeout(left, connection.run(statement, |_| ())).await {
                Ok(Ok(())) => done += 1,
                Ok(Err(Failure::Server { .. })) => refused += 1,
                Ok(Err(lost)) => return Err(lost).context("the back office was cut off"),
                Err(_) => break,
            }
        }
        Ok(())
    })??;
    Ok(format!("{done} statements done, {refused} refused"))
}
