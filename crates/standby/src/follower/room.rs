//! Rows that readers can see cannot be taken back, so no batch is begun until the file of pages has room for it.

use conclave_stream::{Commit, Segment};
use conclave_transaction::TreeId;
use conclave_tree::Operation;
use conclave_types::BLOCK_SIZE;

use super::{Follower, flawed};
use crate::{Error, Result, for_now};

const PAGE: u64 = BLOCK_SIZE as u64;

/// Of so many rows each may split a leaf, however short it is.
const SPLITS_MAX: u64 = 512;

/// What a row takes of a leaf beside its key and value.
const SLOT_BYTES: u64 = 8;

/// What a new tree takes of a segment, in which it is a commit of its own.
const NEW_TREE_BYTES_MIN: u64 = 16;

pub(super) fn lacking(bytes: u64) -> Error {
    let lack = bytes.div_ceil(1 << 20);
    for_now(format_args!(
        "the standby's disks lack {lack} MiB for a load of the primary; add a disk"
    ))
}

/// They may be under half full.
fn pages_for(rows: u64, bytes: u64) -> u64 {
    rows.min(SPLITS_MAX) + (bytes + rows * SLOT_BYTES) * 5 / 2 / PAGE
}

/// What some segments store.
#[derive(Default)]
struct Need {
    rows: u64,
    bytes: u64,
    /// Of a row that lies in a run, each leaves a tombstone.
    deletes: u64,
    deleted_key_bytes: u64,
    /// Each takes a page.
    trees: u64,
    /// A few must pass on full disks too, or no table could be dropped.
    catalog_bytes: u64,
}

impl Need {
    fn pages_for_rows(&self) -> u64 {
        pages_for(self.rows, self.bytes) + self.trees + pages_for(0, self.catalog_bytes)
    }
}

impl Follower {
    /// Leaves out the last of the `segments`, as far as the rows in them lack room. It fails if none is left.
    pub(super) async fn keep_what_fits(&self, segments: &mut Vec<Segment>) -> Result<()> {
        let bytes: u64 = segments.iter().map(Segment::unpacked_bytes).sum();
        let most = pages_for(bytes / SLOT_BYTES, bytes) + bytes / NEW_TREE_BYTES_MIN;
        let disks = self.database.forest().pages().group().status().await.map_err(for_now)?;
        if !disks.is_tight && disks.free_bytes() / 2 > disks.headroom_bytes() + 2 * most * PAGE {
            return Ok(());
        }
        let begun = if self.keeps_readers_out().await? { self.bookmark.begun } else { 0 };
        let mut sum = Need::default();
        for (index, segment) in segments.iter().enumerate() {
            self.database.runtime().aside(async { self.add_need_of(segment, &mut sum) }).await?;
            let lack = self.reserve(&sum, disks.headroom_bytes() > 0).await?;
            if lack > 0 && segment.link().number > begun {
                self.database.runtime().probe("standby: a segment lacked room");
                // An earlier release has written rows of all up to there, into trees that a shorter batch may show.
                let is_bound = segment.link().number <= self.bookmark.begun;
                segments.truncate(index);
                return if index == 0 || is_bound { Err(lacking(lack)) } else { Ok(()) };
            }
        }
        Ok(())
    }

    fn add_need_of(&self, segment: &Segment, sum: &mut Need) -> Result<()> {
        let flawed = flawed(segment.link());
        for commit in Commit::all_of(&segment.unpack().map_err(flawed)?) {
            let commit = commit.map_err(flawed)?;
            for row in commit.rows().map_err(flawed)? {
                let bytes = (row.key.len() + row.value.len()) as u64;
                match row.tree {
                    _ if self.bookmark.is_in_base(&commit) => {}
                    tree if row.operation == Operation::Delete => {
                        if !TreeId::FIXED.contains(&tree) {
                            sum.deletes += 1;
                            sum.deleted_key_bytes += row.key.len() as u64;
                        }
                    }
                    TreeId::REGISTRY => sum.trees += 1,
                    tree if TreeId::FIXED.contains(&tree) => {
                        sum.catalog_bytes += bytes + SLOT_BYTES
                    }
                    _ => (sum.rows, sum.bytes) = (sum.rows + 1, sum.bytes + bytes),
                }
            }
        }
        Ok(())
    }

    /// Grows the file of pages, and returns how many bytes the disks lack for that. Only deletes that come alone may take
    /// of the headroom, and they leave no tombstones unless the database `has_runs`.
    async fn reserve(&self, need: &Need, has_runs: bool) -> Result<u64> {
        let (forest, for_rows) = (self.database.forest(), need.pages_for_rows());
        let all = for_rows + u64::from(has_runs) * pages_for(need.deletes, need.deleted_key_bytes);
        let Some(capacity) = forest.capacity_to_have(all).await.map_err(for_now)? else {
            return Ok(0);
        };
        let grown = match for_rows {
            0 => forest.pages().ensure_capacity_for_deletes(capacity).await,
            _ => forest.pages().ensure_capacity(capacity).await,
        };
        match grown {
            Err(conclave_pages::Error::NoSpace) => {
                Ok(2 * PAGE * capacity.saturating_sub(forest.pages().capacity()))
            }
            outcome => outcome.map(|()| 0).map_err(for_now),
        }
    }
}
