//! Runs in a backup. Each is kept block for block, in files that are named after the run and their first
//! block, and all backups of a series share them. The blocks' own checksums cover the run and the place.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use conclave_runs::{RunId, verify_block};
use conclave_storage::RUN_FILE_PREFIX;
use conclave_types::BLOCK_SIZE;
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use crate::{Error, Result, Store};

const PREFIX: &str = "run-";
const READS_AT_ONCE: usize = 16;
pub(crate) const BLOCK: u64 = BLOCK_SIZE as u64;

/// A run that the database lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub id: RunId,
    pub blocks: u64,
}

/// The blocks of a run that one file holds.
#[derive(Clone, Debug)]
pub(crate) struct Piece {
    pub run: RunId,
    pub blocks: Range<u64>,
}

impl Run {
    /// The pieces among `files` that follow one another, from its first block and again after each gap.
    pub fn pieces(self, files: &BTreeMap<String, u64>) -> Vec<Piece> {
        let prefix = format!("{PREFIX}{}-", self.id);
        let named = files.range(prefix.clone()..).map_while(|(name, &length)| {
            Some((name, name.strip_prefix(&prefix)?.parse::<u64>().ok(), length))
        });
        let ends = BTreeMap::from_iter(named.filter_map(|(name, first, length)| {
            let end = first?.checked_add(length / BLOCK)?;
            let fits = length > 0 && length.is_multiple_of(BLOCK) && end <= self.blocks;
            (fits && of_file(name).is_some()).then_some((first?, end))
        }));
        let from = |block: u64| {
            let (&first, &end) = ends.range(block..).next()?;
            Some(Piece { run: self.id, blocks: first..end })
        };
        std::iter::successors(from(0), |last| from(last.blocks.end)).collect()
    }

    /// Its blocks that are in none of those.
    pub fn gaps(self, files: &BTreeMap<String, u64>) -> Vec<Range<u64>> {
        let pieces = self.pieces(files);
        let starts = [0].into_iter().chain(pieces.iter().map(|it| it.blocks.end));
        let ends = pieces.iter().map(|it| it.blocks.start).chain([self.blocks]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
    }

    pub fn require_whole(self, files: &BTreeMap<String, u64>) -> Result<()> {
        let Some(first) = self.gaps(files).first().map(|gap| gap.start) else { return Ok(()) };
        let name = piece_name(self.id, first);
        Err(Error::Damaged(match files.get(&name) {
            Some(length) => format!("{name} has {length} bytes, which do not fit its run"),
            None => format!("{name} is missing"),
        }))
    }
}

impl Piece {
    pub fn name(&self) -> String {
        piece_name(self.run, self.blocks.start)
    }

    /// Its blocks, in parts of at most `size`.
    pub fn batches(&self, size: u64) -> impl Iterator<Item = (Self, Range<u64>)> + use<> {
        let piece = self.clone();
        batches(self.blocks.clone(), size).map(move |blocks| (piece.clone(), blocks))
    }

    /// Reads and verifies some of its blocks.
    pub async fn read(&self, store: &dyn Store, blocks: Range<u64>) -> Result<Bytes> {
        let offset = |block: u64| (block - self.blocks.start) * BLOCK;
        let bytes = store.read(self.name(), offset(blocks.start)..offset(blocks.end)).await?;
        let mut found = blocks.zip(bytes.chunks(BLOCK_SIZE));
        match found.find(|&(place, block)| !verify_block(self.run, place, block)) {
            None => Ok(bytes),
            Some((place, _)) => Err(Error::Damaged(format!(
                "{} fails its checksum at byte {}",
                self.name(),
                offset(place)
            ))),
        }
    }
}

/// Reads and verifies `batches`, several at a time, and reports the blocks of each.
pub(crate) async fn read_all(
    store: &dyn Store,
    batches: impl IntoIterator<Item = (Piece, Range<u64>), IntoIter: Send>,
    report: impl Fn(u64),
) -> Result<()> {
    let (mut batches, mut reads) = (batches.into_iter(), FuturesUnordered::new());
    loop {
        while reads.len() < READS_AT_ONCE
            && let Some((piece, blocks)) = batches.next()
        {
            reads.push(async move { piece.read(store, blocks).await });
        }
        let Some(bytes) = reads.try_next().await? else { return Ok(()) };
        report(bytes.len() as u64 / BLOCK);
    }
}

/// `blocks`, in parts of at most `size`.
pub(crate) fn batches(blocks: Range<u64>, size: u64) -> impl Iterator<Item = Range<u64>> {
    let end = blocks.end;
    blocks.step_by(size as usize).map(move |first| first..end.min(first + size))
}

fn piece_name(run: RunId, first_block: u64) -> String {
    format!("{PREFIX}{run}-{first_block}")
}

/// The run of which a file with this name is a piece.
pub(crate) fn of_file(name: &str) -> Option<RunId> {
    let (run, first_block) = name.strip_prefix(PREFIX)?.split_once('-')?;
    let run = RunId::of_file(&format!("{RUN_FILE_PREFIX}{run}"))?;
    (piece_name(run, first_block.parse().ok()?) == name).then_some(run)
}
