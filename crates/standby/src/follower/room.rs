//! Rows that readers can see cannot be taken back, so no batch is begun that the disks are unlikely to hold.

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
    /// Each takes a page.
    trees: u64,
    /// A few must pass on full disks too, or no table could be dropped.
    catalog_bytes: u64,
}

impl Follower {
    /// Leaves out the last of the `segments`, as far as the rows in them lack room. It fails if none is left.
    pub(super) async fn keep_what_fits(&self, segments: &mut Vec<Segment>) -> Result<()> {
        let bytes: u64 = segments.iter().map(Segment::unpacked_bytes).sum();
        if self.lack_for(pages_for(bytes / SLOT_BYTES, bytes) + bytes / SLOT_BYTES).await? == 0 {
            return Ok(());
        }
        let begun = if self.keeps_readers_out().await? { self.bookmark.begun } else { 0 };
        let mut sum = Need::default();
        for (index, segment) in segments.iter().enumerate() {
            self.database.runtime().aside(async { self.add_need_of(segment, &mut sum) }).await?;
            let of_catalog = sum.trees + pages_for(0, sum.catalog_bytes);
            let lack = self.lack_for(pages_for(sum.rows, sum.bytes) + of_catalog).await?;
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

    /// What only frees space needs no room.
    fn add_need_of(&self, segment: &Segment, sum: &mut Need) -> Result<()> {
        let flawed = flawed(segment.link());
        for commit in Commit::all_of(&segment.unpack().map_err(flawed)?) {
            let commit = commit.map_err(flawed)?;
            for row in commit.rows().map_err(flawed)? {
                let bytes = (row.key.len() + row.value.len()) as u64;
                match row.tree {
                    _ if row.operation == Operation::Delete
                        || self.bookmark.is_in_base(&commit) => {}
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

    /// How many bytes the disks lack for so many more pages.
    async fn lack_for(&self, pages: u64) -> Result<u64> {
        let (forest, group) = (self.database.forest(), self.database.forest().pages().group());
        let growth = pages.saturating_sub(forest.count_free_pages(pages).await.map_err(for_now)?);
        if growth == 0 {
            return Ok(0);
        }
        let disks = group.status().await.map_err(for_now)?;
        let needed = 2 * (growth * PAGE + 2 * group.extent_size());
        Ok((disks.headroom_bytes() + needed).saturating_sub(disks.free_bytes()))
    }
}
