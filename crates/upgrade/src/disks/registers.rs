//! Copying the marks of pages, and the checksums of plain files, to the vote disks.
//!
//! The entries keep their bytes, but fewer fit a block now that each sector has a label.
//!
//! ```text
//! old block: checksum:u32 tag:[u8; 4] number:u64 version:u64 entry*
//! ```

use std::ops::Range;
use std::sync::Arc;

use conclave_pages::{SHEET_PAGES, sheet_of_marks};
use conclave_runtime::Bug;
use conclave_storage::{Edition, FileMap, Import, PART_BYTES, PARTS};
use conclave_types::BLOCK_SIZE;
use futures::{StreamExt, TryStreamExt, stream};

use super::catalog::{File, SUMS_TAG};
use super::io::{BLOCK, Copies, Disks, is_sound, newest_of_two, number_at};
use super::metadata::OldGroup;
use super::{Error, Result};

const LABEL_BYTES: usize = 24;
const MARK_BYTES: usize = 12;
const CHECKSUM_BYTES: usize = 8;

/// So many new blocks are made in one step, and so many steps are under way.
const STEP_BLOCKS: u64 = 256;
const STEPS_AT_ONCE: usize = 16;

const _: () = assert!(PART_BYTES.is_multiple_of(CHECKSUM_BYTES), "checksums fill a part");

#[derive(Clone, Copy, PartialEq)]
pub enum Contents {
    Marks,
    /// Zeros are a sound block of them in the old format.
    Checksums,
}

pub struct Register<'a> {
    pub contents: Contents,
    pub old: &'a File,
    pub new: Arc<FileMap>,
    /// One for each block of the file that it vouches for.
    pub entries: u64,
}

pub async fn convert_all(
    registers: &[Register<'_>],
    (disks, group): (&Disks, &OldGroup),
    import: &Import,
) -> Result<()> {
    let steps = registers.iter().flat_map(|register| {
        let blocks = register.new.size.next_multiple_of(group.extent_size) / BLOCK;
        let firsts = (0..blocks).step_by(STEP_BLOCKS as usize);
        firsts.map(move |first| (register, first..blocks.min(first + STEP_BLOCKS)))
    });
    let steps = Vec::from_iter(steps);
    let convert = |index: usize| {
        let (register, blocks) = steps[index].clone();
        register.convert(blocks, (disks, group), import)
    };
    stream::iter(0..steps.len()).map(convert).buffer_unordered(STEPS_AT_ONCE).try_collect().await
}

impl Register<'_> {
    /// Writes these `blocks` of the new file.
    async fn convert(
        &self,
        blocks: Range<u64>,
        (disks, group): (&Disks, &OldGroup),
        import: &Import,
    ) -> Result<()> {
        let (entry_bytes, per_block) = match self.contents {
            Contents::Marks => (MARK_BYTES, SHEET_PAGES),
            Contents::Checksums => (CHECKSUM_BYTES, (PARTS * PART_BYTES / CHECKSUM_BYTES) as u64),
        };
        let [first, end] = [blocks.start, blocks.end].map(|it| self.entries.min(it * per_block));
        let old = self.read_old(first..end, entry_bytes, (disks, group)).await?;
        let (mut pieces, mut writes) = (old.chunks(per_block as usize * entry_bytes), Vec::new());
        for number in blocks {
            let entries = pieces.next().unwrap_or_default();
            writes.extend(match self.contents {
                Contents::Marks => {
                    import.write(&self.new, number, &sheet_of_marks(entries.as_chunks().0))
                }
                Contents::Checksums => {
                    let mut edition = Edition { version: 1, ..Edition::default() };
                    edition.parts.as_flattened_mut()[..entries.len()].copy_from_slice(entries);
                    import.write(&self.new, number, &edition)
                }
            });
        }
        disks.write(writes).await
    }

    async fn read_old(
        &self,
        entries: Range<u64>,
        entry_bytes: usize,
        (disks, group): (&Disks, &OldGroup),
    ) -> Result<Vec<u8>> {
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        let per_block = ((BLOCK_SIZE - LABEL_BYTES) / entry_bytes) as u64;
        let numbers = entries.start / per_block..entries.end.div_ceil(per_block);
        let mut bytes = Vec::new();
        for (number, mut copies) in numbers.clone().zip(group.read(disks, self.old, numbers).await?)
        {
            if disks.runtime.planted(Bug("UpgradeBelievesOneCopy")) {
                copies = vec![copies[0].clone(); 2];
            }
            let block = self.newest(number, &copies)?;
            bytes.extend_from_slice(&block[LABEL_BYTES..][..per_block as usize * entry_bytes]);
        }
        bytes.drain(..(entries.start % per_block) as usize * entry_bytes);
        bytes.truncate((entries.end - entries.start) as usize * entry_bytes);
        Ok(bytes)
    }

    fn newest<'b>(&self, number: u64, copies: &'b Copies) -> Result<&'b [u8]> {
        let tag = if self.contents == Contents::Marks { *b"wit1" } else { SUMS_TAG };
        let sound = copies.iter().map(|block| &block[..]).filter(|block| {
            block[4..8] == tag && number_at(block, 8) == number && is_sound(block)
                || self.contents == Contents::Checksums && is_zeros(block)
        });
        newest_of_two(sound, |block| number_at(block, 16)).ok_or_else(|| {
            let name = &self.old.name;
            Error::Damaged(format!("too few copies of block {number} of {name:?} are sound"))
        })
    }
}

fn is_zeros(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}
