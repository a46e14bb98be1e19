//! Before-images that have been moved out of memory, into scratch space.
//!
//! They lie there as blocks of rows in order, each cut into pieces that fit a leaf.

use std::ops::Range;

use conclave_tree::{ENTRY_SIZE_MAX, TreeId};
use conclave_types::codec;
use futures::future::try_join_all;

use super::before_images::{Arrival, BeforeImage, Eras, Key, Page};
use super::{Era, Timestamp};
use crate::rows::{KeyRange, key_after};
use crate::{Database, Error, KeyBuffer, Result, Scratch, ScratchWriter};

/// The least that is read back of a spill, and so what one entry in memory stands for.
pub(super) const BLOCK_BYTES: usize = 16 << 10;

const PIECE_BYTES: usize = ENTRY_SIZE_MAX - size_of::<u64>();
const BLOCKS_AT_ONCE: usize = 16;

/// All the before-images of some keys of one tree.
struct Block {
    tree: TreeId,
    first: Key,
    last: Key,
    bytes: usize,
}

pub(super) struct Spill {
    place: Scratch,
    blocks: Vec<Block>,
    pub last_era: Era,
}

fn key_of(block: usize, piece: usize) -> [u8; 8] {
    ((block as u64) << 32 | piece as u64).to_be_bytes()
}

impl Spill {
    pub async fn write(database: &Database, eras: &Eras, block_bytes: usize) -> Result<Self> {
        let (mut blocks, mut bytes) = (Vec::new(), Vec::new());
        let rows = database.0.runtime.aside(async { eras.sorted() }).await;
        let size = rows.iter().map(|(_, key, change)| key.len() + change.encoded().len()).sum();
        let mut writer = database.scratch(size).await?;
        for rows in rows.chunk_by(|one, other| one.0 == other.0) {
            let mut first = 0;
            for (index, &(tree, key, change)) in rows.iter().enumerate() {
                codec::encode_into(&key[..], &mut bytes);
                bytes.extend_from_slice(change.encoded());
                let is_full = |next: &(_, &Key, _)| bytes.len() >= block_bytes && next.1 != key;
                if rows.get(index + 1).is_none_or(is_full) {
                    store(&mut writer, blocks.len(), &bytes).await?;
                    let (first_key, last) = (rows[first].1.clone(), key.clone());
                    blocks.push(Block { tree, first: first_key, last, bytes: bytes.len() });
                    bytes.clear();
                    first = index + 1;
                }
            }
        }
        Ok(Self { place: writer.finish().await?, last_era: eras.last(), blocks })
    }

    /// The first rows of `range` that were replaced from `cut` on.
    pub async fn since(&self, cut: Era, tree: TreeId, range: &KeyRange) -> Result<Page> {
        let (low, high) = ((tree, &range.low[..]), (tree, &range.high[..]));
        let mut next = self.blocks.partition_point(|block| (block.tree, &block.last[..]) < low);
        let end = self.blocks.partition_point(|block| (block.tree, &block.first[..]) < high);
        let mut rows: Vec<BeforeImage> = Vec::new();
        while rows.is_empty() && next < end {
            let blocks = next..end.min(next + BLOCKS_AT_ONCE);
            next = blocks.end;
            let mut rest = &self.read(blocks).await?[..];
            while !rest.is_empty() {
                let (key, replaced_at, value): (&[u8], Timestamp, Option<&[u8]>);
                ((key, replaced_at, value), rest) =
                    codec::decode_prefix(rest).expect("it was encoded here");
                let is_wanted = (low..high).contains(&(tree, key)) && replaced_at.era() >= cut;
                if is_wanted && rows.last().is_none_or(|earlier| earlier.key[..] != *key) {
                    rows.push(BeforeImage {
                        key: key.into(),
                        replaced_at,
                        value: value.map(Into::into),
                    });
                }
            }
        }
        Ok(Page { rows, more: next < end })
    }

    /// The rows of these ascending keys that were replaced from `cut` on.
    pub async fn among(&self, cut: Era, tree: TreeId, keys: &[KeyBuffer]) -> Result<Page> {
        let block_of =
            |key: &[u8]| self.blocks.partition_point(|it| (it.tree, &it.last[..]) < (tree, key));
        let groups = Vec::from_iter(keys.chunk_by(|one, other| block_of(one) == block_of(other)));
        let mut rows = Vec::new();
        for wave in groups.chunks(BLOCKS_AT_ONCE) {
            let ranges = Vec::from_iter(
                wave.iter().map(|it| KeyRange::new(&it[0], &key_after(&it[it.len() - 1]))),
            );
            let pages =
                try_join_all(Vec::from_iter(ranges.iter().map(|it| self.since(cut, tree, it))))
                    .await?;
            let found = pages.into_iter().flat_map(|page| page.rows);
            rows.extend(found.filter(|row| keys.binary_search(&row.key).is_ok()));
        }
        Ok(Page { rows, more: false })
    }

    /// A short block counts in full, so that a limit on this also bounds the memory of their list.
    pub fn charged_bytes(&self) -> u64 {
        (self.blocks.len() * BLOCK_BYTES) as u64
    }

    pub fn block_count(&self) -> usize {
        self.blocks.len()
    }

    /// Appends the rows of one block to `arrivals`.
    pub async fn export(&self, block: usize, arrivals: &mut Vec<u8>) -> Result<()> {
        let mut rest = &self.read(block..block + 1).await?[..];
        while !rest.is_empty() {
            let (key, timestamp, value);
            ((key, timestamp, value), rest) =
                codec::decode_prefix(rest).expect("it was encoded here");
            codec::encode_into::<Arrival>(
                &(timestamp, self.blocks[block].tree, key, value),
                arrivals,
            );
        }
        Ok(())
    }

    async fn read(&self, blocks: Range<usize>) -> Result<Vec<u8>> {
        let expected = self.blocks[blocks.clone()].iter().map(|block| block.bytes).sum();
        let range = KeyRange::new(&key_of(blocks.start, 0), &key_of(blocks.end, 0));
        let mut bytes = Vec::with_capacity(expected);
        self.place.read(range, &mut bytes).await?;
        // Once this instance has been evicted, the others reclaim the space.
        if bytes.len() == expected { Ok(bytes) } else { Err(Error::Conflict) }
    }
}

async fn store(writer: &mut ScratchWriter, block: usize, bytes: &[u8]) -> Result<()> {
    for (number, piece) in bytes.chunks(PIECE_BYTES).enumerate() {
        writer.push(&key_of(block, number), piece).await?;
    }
    Ok(())
}
