//! Compares every row of both sides, as of one position, while the source goes on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use crate::catalog::Table;
use crate::client::Client;
use crate::snapshot::Snapshot;
use crate::{BEGIN_ANEW, Import, Retries, WHY_ROWS_DIFFER, computed, say};

/// Of rows in any order.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Digest {
    rows: u64,
    sum: u128,
}

impl Digest {
    fn add(&mut self, other: Self) {
        *self = Self { rows: self.rows + other.rows, sum: self.sum.wrapping_add(other.sum) };
    }

    fn of(client: &mut Client, copy: &str, read: &AtomicU64) -> Result<Self> {
        const STEP: u64 = 1024;
        let (mut digest, mut line) = (Self::default(), Vec::new());
        client.copy_out(copy, |data| {
            for part in data.split_inclusive(|&byte| byte == b'\n') {
                line.extend_from_slice(part);
                if line.ends_with(b"\n") {
                    digest.add(Self { rows: 1, sum: xxh3_128(&line) });
                    line.clear();
                    if digest.rows % STEP == 0 {
                        read.fetch_add(STEP, Relaxed);
                    }
                }
            }
            Ok(())
        })?;
        Ok(digest)
    }
}

/// The cluster must have just the transactions that `snapshot` shows. This gives the tables that
/// could not be compared, since they were written anew meanwhile.
pub fn run(
    import: &Import,
    source: &mut Client,
    mut snapshot: Snapshot,
    tables: &[&Table],
) -> Result<BTreeSet<u32>> {
    let (lsn, ranges) = (snapshot.lsn, snapshot.ranges(tables, import.options.range << 20)?);
    let (digests, read) = (Mutex::new(BTreeMap::<_, [Digest; 2]>::new()), AtomicU64::new(0));
    let rewritten = Mutex::new(BTreeSet::new());
    let work = |reader: &mut Client, task: usize| {
        let (table, side, digest) = match task.checked_sub(tables.len()).map(|it| &ranges[it]) {
            Some(range) => {
                let copy = range.copy_out("*");
                let Some(digest) = range.read(reader, |it| Digest::of(it, &copy, &read))? else {
                    rewritten.lock().insert(range.table.oid);
                    return Ok(());
                };
                (range.table, 0, digest)
            }
            None => {
                let copy = format!("COPY (SELECT * FROM {}) TO STDOUT", tables[task].name);
                let digest = || {
                    Digest::of(
                        &mut Client::connect(&import.target.starting_at(task))?,
                        &copy,
                        &read,
                    )
                };
                (tables[task], 1, Retries::default().run(digest)?)
            }
        };
        digests.lock().entry(&table.name).or_default()[side].add(digest);
        Ok(())
    };
    let report = || eprintln!("Comparing: {} rows read from both sides.", read.load(Relaxed));
    snapshot.share(source, tables.len() + ranges.len(), work, report)?;
    let (mut digests, rewritten) = (digests.into_inner(), rewritten.into_inner());
    let (skipped, tables): (Vec<&Table>, Vec<_>) =
        tables.iter().partition(|it| rewritten.contains(&it.oid));
    for table in skipped {
        eprintln!("{} was written anew, and is compared next.", table.name);
        digests.remove(&table.name);
    }
    let differing = digests.iter().filter(|(_, [there, here])| there != here);
    let differing = Vec::from_iter(differing.map(|(name, [there, here])| {
        format!("{name} ({} rows there, {} here)", there.rows, here.rows)
    }));
    let is_computed =
        |it: &&Table| it.has_generated && digests[&it.name][0] != digests[&it.name][1];
    let or = if tables.iter().any(is_computed) {
        format!(" Or {}.", computed::CAUSE)
    } else {
        String::new()
    };
    ensure!(
        differing.is_empty(),
        "the rows differ in {}. {WHY_ROWS_DIFFER}.{or} The source is as it was; {BEGIN_ANEW}",
        differing.join(", ")
    );
    let rows: u64 = digests.values().map(|it| it[0].rows).sum();
    say(format_args!("Compared at {lsn}: all {rows} rows of {} tables are equal.", tables.len()));
    Ok(rewritten)
}
