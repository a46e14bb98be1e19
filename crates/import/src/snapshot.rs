//! Several connections that read the source as it was at one position of its WAL.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};

use anyhow::{Context, Result};

use crate::catalog::Table;
use crate::client::{Client, literal};
use crate::state::{Lsn, random_name};
use crate::{Import, REPORT_PERIOD, source};

/// A range is a transaction, and is what a failure of the cluster costs: 1 GiB at most.
const MOST_BLOCKS: u64 = 1 << 17;
/// A `COPY` into a table that is nearly empty keeps all others out, so a short one goes first.
const SEED_BLOCKS: u64 = 64;

/// The new slot whose snapshot is taken.
pub enum Slot {
    /// The import's own.
    Kept,
    Temporary,
}

pub struct Snapshot {
    /// It shows just the transactions that committed before this.
    pub lsn: Lsn,
    readers: Vec<Client>,
    /// The import's.
    name: String,
}

/// Some blocks of a table.
pub struct Range<'a> {
    pub table: &'a Table,
    pub blocks: u64,
    /// It is to be done before the other ranges of its table begin.
    pub is_seed: bool,
    condition: String,
}

impl Range<'_> {
    /// Runs `read`, and has the table's lock only meanwhile. It gives none if the table has been written
    /// anew, since no snapshot shows the rows from before a `TRUNCATE`.
    pub fn read<T>(
        &self,
        reader: &mut Client,
        read: impl FnOnce(&mut Client) -> Result<T>,
    ) -> Result<Option<T>> {
        let Table { name, oid, .. } = self.table;
        let [is_same] = reader.row(&format!(
            "SAVEPOINT s; LOCK {name} IN ACCESS SHARE MODE;
            SELECT relfilenode = pg_relation_filenode({}) FROM pg_class WHERE oid = {oid}",
            literal(name)
        ))?;
        let value = (is_same == "t").then(|| read(reader)).transpose()?;
        reader.query("ROLLBACK TO s; RELEASE s")?;
        Ok(value)
    }

    pub fn copy_out(&self, columns: &str) -> String {
        format!(
            "COPY (SELECT {columns} FROM {} WHERE {}) TO STDOUT",
            self.table.name, self.condition
        )
    }
}

impl Snapshot {
    /// `name` is the import's.
    pub fn take(import: &Import, name: &str, slot: Slot) -> Result<Self> {
        eprintln!("Taking a snapshot, once the source's open transactions have ended.");
        let slot = match slot {
            Slot::Kept => name.to_owned(),
            Slot::Temporary => format!("{} TEMPORARY", random_name()),
        };
        let mut exporter = source::connect_for_replication(&import.source, name)?;
        let create = format!("CREATE_REPLICATION_SLOT {slot} LOGICAL pgoutput EXPORT_SNAPSHOT");
        let [_, lsn, snapshot, _] = exporter.row(&create)?;
        let mut readers = Vec::new();
        for _ in 0..import.options.jobs {
            let mut reader = source::connect(&import.source, name)?;
            reader.query(&format!(
                "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT {};
                SET lock_timeout = '5s'; SET max_parallel_workers_per_gather = 0",
                literal(&snapshot)
            ))?;
            readers.push(reader);
        }
        Ok(Self { lsn: Lsn::parse(&lsn)?, readers, name: name.into() })
    }

    /// The seeds, and then the large tables first, each in a range for every reader unless those would be under `least` bytes.
    pub fn ranges<'a>(&mut self, tables: &[&'a Table], least: u64) -> Result<Vec<Range<'a>>> {
        let mut sized = Vec::new();
        for &table in tables {
            let [bytes, block] = self.readers[0].row(&format!(
                "SELECT pg_relation_size({}), current_setting('block_size')",
                table.oid
            ))?;
            let block: u64 = block.parse()?;
            sized.push((bytes.parse::<u64>()? / block, least.div_ceil(block), table));
        }
        sized.sort_by_key(|it| std::cmp::Reverse(it.0));
        let mut ranges = Vec::new();
        for (blocks, least, table) in sized {
            let step = blocks.div_ceil(self.readers.len() as u64).min(MOST_BLOCKS).max(least);
            let seed = if blocks > step + SEED_BLOCKS { SEED_BLOCKS } else { 0 };
            let mut starts = Vec::from_iter((seed..blocks.max(1)).step_by(step as usize));
            starts.splice(..0, (seed > 0).then_some(0));
            for (n, &first) in starts.iter().enumerate() {
                let (end, mut condition) = (starts.get(n + 1), format!("ctid >= '({first},0)'"));
                condition.extend(end.map(|end| format!(" AND ctid < '({end},0)'")));
                let blocks = end.unwrap_or(&blocks) - first;
                ranges.push(Range { table, blocks, is_seed: first < seed, condition });
            }
        }
        ranges.sort_by_key(|it| !it.is_seed);
        Ok(ranges)
    }

    /// Does tasks `0..count`, begun in order, each with some reader, until one fails. Meanwhile it calls `report`,
    /// and ends any reader that keeps the source's own work waiting.
    pub fn share(
        mut self,
        source: &mut Client,
        count: usize,
        work: impl Fn(&mut Client, usize) -> Result<()> + Sync,
        report: impl Fn(),
    ) -> Result<()> {
        let (next, has_failed) = (AtomicUsize::new(0), AtomicBool::new(false));
        let take = || {
            let task = next.fetch_add(1, Ordering::Relaxed);
            (task < count && !has_failed.load(Ordering::Relaxed)).then_some(task)
        };
        let (sender, outcomes) = mpsc::channel();
        std::thread::scope(|scope| {
            for reader in &mut self.readers {
                let (sender, work, take) = (sender.clone(), &work, &take);
                let run = move || {
                    sender.send(std::iter::from_fn(take).try_for_each(|it| work(reader, it)))
                };
                std::thread::Builder::new()
                    .spawn_scoped(scope, run)
                    .context("cannot start a job")?;
            }
            drop(sender);
            let mut outcome = Ok(());
            loop {
                match outcomes.recv_timeout(REPORT_PERIOD) {
                    Ok(next) => outcome = outcome.and(next),
                    Err(RecvTimeoutError::Timeout) => {
                        report();
                        outcome = outcome.and(source::give_way(source, &self.name));
                    }
                    Err(RecvTimeoutError::Disconnected) => return outcome,
                }
                has_failed.store(outcome.is_err(), Ordering::Relaxed);
            }
        })
    }
}
