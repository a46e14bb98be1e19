//! Checking a run: every copy of its blocks, and that all its parts tell the same story.

use std::ops::Range;
use std::sync::atomic::Ordering;

use conclave_storage::Priority;
use conclave_types::{BLOCK_SIZE, KeyBuffer, KeyRange, key_after};

use crate::file::{Flaws, RunFile, payloads, section_of};
use crate::filter::{self, KeyHash};
use crate::layout::{Digest, Section, Segment};
use crate::list::{List, Malformed};
use crate::{Error, Result, Run, RunMeta, Store, ends};

/// How much of every copy is read at once.
const BATCH_BLOCKS: u64 = 256;

/// Everything of one segment.
struct Contents<'a> {
    segment: &'a Segment,
    blocks: &'a [u8],
    index: &'a [u8],
    ends: &'a [u8],
    planes: &'a [u8],
}

impl From<Malformed> for &'static str {
    fn from(_: Malformed) -> Self {
        "a block with a sound checksum is malformed"
    }
}

impl Store {
    /// Reads every copy of a run, once. If no block is lost, it also checks that every row can be found through the directory, the
    /// index, the prefix ends and the filter, since a false "absent" admits a duplicate; and that the rows are those that were written.
    pub async fn check(&self, meta: RunMeta, repairs: bool) -> Result<Flaws> {
        self.runtime().probe("runs: a run is checked");
        let (run, mut flaws) = (Run::new(self, meta), Flaws::default());
        let (meta, file) = (run.meta(), &run.open_file().await?);
        let damaged = |problem: &str| Error::Damaged(meta.id, problem.to_owned());
        // Reading the directory would repair it unseen.
        let end = meta.directory.blocks().start;
        compare(file, end..meta.blocks, repairs, &mut flaws).await?;
        let (mut digest, mut next) = (Digest::default(), 0);
        if flaws.lost.is_empty() {
            let segments = &run.directory().await?.segments;
            let span = segments.first().zip(segments.last());
            if span.map(|(a, b)| KeyRange::new(&a.keys.low, &b.keys.high)).as_ref()
                != Some(&meta.keys)
                || !segments.is_sorted_by(|one, other| one.keys.high <= other.keys.low)
            {
                return Err(damaged("its segments do not divide its keys"));
            }
            for segment in segments {
                let blocks = blocks_of(segment);
                if blocks.start != std::mem::replace(&mut next, blocks.end) {
                    return Err(damaged("its segments do not divide its blocks"));
                }
                let bytes = compare(file, blocks, repairs, &mut flaws).await?;
                if flaws.lost.is_empty() {
                    digest += run.verify_segment(segment, &bytes).await?;
                }
            }
        }
        for first in (next..end).step_by(BATCH_BLOCKS as usize) {
            compare(file, first..end.min(first + BATCH_BLOCKS), repairs, &mut flaws).await?;
        }
        match digest == meta.digest || !flaws.lost.is_empty() {
            true => Ok(flaws),
            false => Err(damaged("its rows are not those written")),
        }
    }
}

/// Its rows, and all that leads to them.
fn blocks_of(segment: &Segment) -> Range<u64> {
    segment.blocks.start..segment.planes(0..segment.plane_count()).blocks().end
}

/// Returns the best that the copies of `blocks` have, and adds what is wrong with them to `flaws`.
async fn compare(
    file: &RunFile,
    blocks: Range<u64>,
    repairs: bool,
    flaws: &mut Flaws,
) -> Result<Vec<u8>> {
    let mut all = Vec::with_capacity(blocks.clone().count() * BLOCK_SIZE);
    for first in blocks.clone().step_by(BATCH_BLOCKS as usize) {
        let batch = first..blocks.end.min(first + BATCH_BLOCKS);
        let (bytes, found) = file.compare_copies(batch, repairs, Priority::Background).await?;
        all.extend_from_slice(&bytes);
        (flaws.checked, flaws.damaged) =
            (flaws.checked + found.checked, flaws.damaged + found.damaged);
        flaws.lost.extend(found.lost);
    }
    Ok(all)
}

impl Run {
    /// Reads every copy of these blocks, as far as the run has them.
    pub async fn check_copies(&self, blocks: Range<u64>, repairs: bool) -> Result<Flaws> {
        let blocks = blocks.start..blocks.end.min(self.meta().blocks);
        if blocks.is_empty() {
            return Ok(Flaws::default());
        }
        let file = self.open_file().await?;
        Ok(file.compare_copies(blocks, repairs, Priority::Background).await?.1)
    }

    /// Checks, as [`Store::check`] does, the segments that begin among these blocks, each by itself. Returns how many blocks
    /// were repaired on the way, since the last segment may reach beyond them.
    pub async fn verify_part(&self, blocks: Range<u64>) -> Result<u64> {
        let directory = self.directory().await?;
        let repaired = || directory.file.repaired.load(Ordering::Relaxed);
        let before = repaired();
        for segment in directory.segments.iter().filter(|it| blocks.contains(&it.blocks.start)) {
            let (blocks, mut bytes) = (blocks_of(segment), Vec::new());
            let step = self.store.settings().read_ahead_blocks;
            for start in blocks.clone().step_by(step) {
                let some = start..blocks.end.min(start + step as u64);
                bytes.extend_from_slice(&self.read(directory, some, Priority::Background).await?);
            }
            self.verify_segment(segment, &bytes).await?;
        }
        Ok(repaired() - before)
    }

    /// `bytes` are all its blocks.
    async fn verify_segment(&self, segment: &Segment, bytes: &[u8]) -> Result<Digest> {
        let at = |block: u64| (block - segment.blocks.start) as usize * BLOCK_SIZE;
        let cut = |section: Section| section_of(&bytes[at(section.blocks().start)..], section);
        let [index, ends, planes] =
            [segment.index(), segment.ends(), segment.planes(0..segment.plane_count())].map(cut);
        let blocks = &bytes[..at(segment.blocks.end)];
        let contents = Contents { segment, blocks, index: &index, ends: &ends, planes: &planes };
        let verdict = self.store.runtime().aside(async { contents.verify() }).await;
        verdict.map_err(|problem| Error::Damaged(self.meta().id, problem.to_owned()))
    }
}

impl Contents<'_> {
    fn verify(&self) -> Result<Digest, &'static str> {
        let require = |holds: bool, otherwise| if holds { Ok(()) } else { Err(otherwise) };
        let (mut digest, mut floor) = (Digest::default(), self.segment.keys.low.clone());
        let mut separators = List::of_keys(self.index)?.cursor();
        let mut groups = (!self.ends.is_empty())
            .then(|| List::of_keys(self.ends))
            .transpose()?
            .map(List::cursor);
        groups.as_mut().map(|groups| groups.advance()).transpose()?;
        for block in payloads(self.blocks) {
            let mut rows = List::of_rows(block)?.cursor();
            let ceiling: KeyBuffer = match separators.advance()? {
                true => separators.key.clone(),
                false => self.segment.keys.high.clone(),
            };
            while rows.advance()? {
                let (key, hash) = (&rows.key, KeyHash::of(&rows.key));
                require(floor <= *key && *key < ceiling, "a key is not where its index leads")?;
                let mut planes = self.planes.chunks(self.segment.plane_bytes());
                require(planes.all(|it| filter::may_contain(it, hash)), "its filter lacks a key")?;
                if let Some(groups) = &mut groups {
                    require(ends::is_next_in(groups, key)?, "its prefix ends lack a key")?;
                }
                digest += Digest::of(hash, rows.value());
                floor = key_after(key);
            }
            floor = ceiling;
        }
        require(!separators.advance()?, "its index has more blocks than it has")?;
        require(digest.entries == u64::from(self.segment.entries), "a segment's count is wrong")?;
        Ok(digest)
    }
}
