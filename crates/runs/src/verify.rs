//! Checking a run: every copy of its blocks, and that all its parts tell the same story.

use std::ops::Range;
use std::sync::atomic::Ordering;

use conclave_storage::Priority;
use conclave_types::{KeyBuffer, KeyRange, key_after};

use crate::file::{Flaws, payloads};
use crate::filter::{self, KeyHash};
use crate::layout::{Digest, Segment};
use crate::list::{List, Malformed};
use crate::run::Directory;
use crate::{Error, Result, Run, ends};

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

    /// Checks that every row can be found through the directory, the index, the prefix ends and the
    /// filter, since a false "absent" admits a duplicate; and that the rows are those that were written.
    pub async fn verify(&self) -> Result<()> {
        let (directory, meta) = (self.directory().await?, self.meta());
        let damaged = |problem: &str| Error::Damaged(meta.id, problem.to_owned());
        let segments = &directory.segments;
        let span = segments.first().zip(segments.last());
        if span.map(|(a, b)| KeyRange::new(&a.keys.low, &b.keys.high)).as_ref() != Some(&meta.keys)
            || !segments.is_sorted_by(|one, other| one.keys.high <= other.keys.low)
        {
            return Err(damaged("its segments do not divide its keys"));
        }
        let mut digest = Digest::default();
        for segment in segments {
            digest += self.verify_segment(directory, segment).await?.map_err(damaged)?;
        }
        if digest == meta.digest { Ok(()) } else { Err(damaged("its rows are not those written")) }
    }

    /// The same for the segments that begin among these blocks, each by itself. Returns how many blocks
    /// were repaired on the way, since the last segment may reach beyond them.
    pub async fn verify_part(&self, blocks: Range<u64>) -> Result<u64> {
        let directory = self.directory().await?;
        let repaired = || directory.file.repaired.load(Ordering::Relaxed);
        let before = repaired();
        for segment in directory.segments.iter().filter(|it| blocks.contains(&it.blocks.start)) {
            let verdict = self.verify_segment(directory, segment).await?;
            verdict.map_err(|problem| Error::Damaged(self.meta().id, problem.to_owned()))?;
        }
        Ok(repaired() - before)
    }

    async fn verify_segment(
        &self,
        directory: &Directory,
        segment: &Segment,
    ) -> Result<Result<Digest, &'static str>> {
        let read = |section| self.read_section(&directory.file, section, Priority::Background);
        let mut blocks = Vec::new();
        for start in segment.blocks.clone().step_by(self.store.settings().read_ahead_blocks) {
            let end =
                segment.blocks.end.min(start + self.store.settings().read_ahead_blocks as u64);
            blocks
                .extend_from_slice(&self.read(directory, start..end, Priority::Background).await?);
        }
        let (index, planes) =
            (read(segment.index()).await?, read(segment.planes(0..segment.plane_count())).await?);
        let ends =
            if segment.ends_bytes > 0 { read(segment.ends()).await? } else { Box::default() };
        let contents =
            Contents { segment, blocks: &blocks, index: &index, ends: &ends, planes: &planes };
        Ok(self.store.runtime().aside(async { contents.verify() }).await)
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
