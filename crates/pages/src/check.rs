//! Verifying the copies of every page, while they stay in use.

use std::sync::Arc;

use conclave_storage::Priority;
use conclave_types::BLOCK_SIZE;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::checkpoint::Round;
use crate::load::offset_of;
use crate::page::{Block, Mode, PageId, Version};
use crate::{Error, Pages};

const READ_PAGES: u64 = 256;
const READS_IN_FLIGHT: usize = 8;
/// How often a page is examined that keeps being changed or taken away meanwhile.
const ATTEMPTS: usize = 16;
const PROBLEMS_LISTED_MAX: usize = 1000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckReport {
    pub pages_checked: u64,
    /// Pages that had a problem, repaired or not.
    pub problem_count: u64,
    pub repaired_count: u64,
    /// The first of them.
    pub problems: Vec<Problem>,
}

impl CheckReport {
    /// Whether all is sound, or has been made so.
    pub fn is_sound(&self) -> bool {
        self.problem_count == self.repaired_count
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    pub page: PageId,
    pub flaw: Flaw,
    pub is_repaired: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flaw {
    DamagedCopy,
    MirrorsDiffer,
    NoSoundCopy,
}

impl std::fmt::Display for Problem {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let flaw = match self.flaw {
            Flaw::DamagedCopy => "has a copy that fails its checksum",
            Flaw::MirrorsDiffer => "has copies that differ",
            Flaw::NoSoundCopy => "has no sound copy",
        };
        let outcome = if self.is_repaired { " (repaired)" } else { "" };
        write!(formatter, "page {} {flaw}{outcome}", self.page)
    }
}

fn flaw_in(page: PageId, copies: &[&[u8]]) -> Option<Flaw> {
    let blocks: Vec<_> = copies.iter().map(|copy| Block::parse(page, copy)).collect();
    if Block::best(&blocks).is_none() {
        Some(Flaw::NoSoundCopy)
    } else if blocks.contains(&Block::Damaged) {
        Some(Flaw::DamagedCopy)
    } else {
        copies.iter().any(|copy| *copy != copies[0]).then_some(Flaw::MirrorsDiffer)
    }
}

impl Pages {
    /// Compares and checksums every copy of every page. With `repair`, a flawed page is rewritten
    /// from a cache or from its best copy. Without, it still may be, as it would by any other reader.
    pub async fn check(&self, repair: bool) -> Result<CheckReport, Error> {
        let count = self.0.file.refresh().await? / BLOCK_SIZE as u64;
        let mut report = CheckReport { pages_checked: count, ..CheckReport::default() };
        let starts = stream::iter((0..count).step_by(READ_PAGES as usize));
        let reads = starts.map(|first| self.flaws(PageId(first), READ_PAGES.min(count - first)));
        let mut reads = reads.buffered(READS_IN_FLIGHT);
        while let Some(flaws) = reads.next().await {
            for (page, _) in flaws? {
                let Some(problem) = self.examine(page, repair).await? else { continue };
                report.problem_count += 1;
                report.repaired_count += u64::from(problem.is_repaired);
                if report.problems.len() < PROBLEMS_LISTED_MAX {
                    report.problems.push(problem);
                }
            }
        }
        Ok(report)
    }

    /// Some of them may be no more than a write in flight.
    async fn flaws(&self, first: PageId, count: u64) -> Result<Vec<(PageId, Flaw)>, Error> {
        let length = count as usize * BLOCK_SIZE;
        let copies =
            self.0.file.read_copies(offset_of(first), length, Priority::Background).await?;
        let flaw = |index: usize| {
            let page = PageId(first.0 + index as u64);
            let blocks = copies.current.iter().map(|it| &it[index * BLOCK_SIZE..][..BLOCK_SIZE]);
            Some((page, flaw_in(page, &blocks.collect::<Vec<_>>())?))
        };
        Ok((0..count as usize).filter_map(flaw).collect())
    }

    async fn flaw(&self, page: PageId) -> Result<Option<Flaw>, Error> {
        Ok(self.flaws(page, 1).await?.first().map(|&(_, flaw)| flaw))
    }

    /// Tells a flaw from a write in flight by looking again while the page is owned here and clean.
    async fn examine(&self, page: PageId, repair: bool) -> Result<Option<Problem>, Error> {
        let Some(first_flaw) = self.flaw(page).await? else { return Ok(None) };
        let problem = |flaw, is_repaired| Ok(Some(Problem { page, flaw, is_repaired }));
        let mut confirmed = (first_flaw != Flaw::MirrorsDiffer).then_some(first_flaw);
        let mut claim = self.claim(self.age_now());
        for _ in 0..ATTEMPTS {
            match claim.acquire(&[(page, Mode::Exclusive)]).await {
                Err(Error::Corrupt(_)) => return problem(Flaw::NoSoundCopy, false),
                other => other?,
            }
            let batches = Arc::new(Semaphore::new(1));
            self.0.write_all(vec![page], Round(1), &batches).await;
            self.0.start_writes(&[page], Priority::Read, &batches).await;
            drop(batches.acquire().await);

            let before = self.clean_version(page);
            let Some(flaw) = self.flaw(page).await? else {
                return confirmed.map_or(Ok(None), |flaw| problem(flaw, true));
            };
            if before.is_some() && before == self.clean_version(page) {
                if !repair {
                    return problem(flaw, false);
                }
                confirmed = Some(flaw);
                self.mark_for_repair(page).await?;
            }
        }
        problem(first_flaw, false)
    }

    fn clean_version(&self, page: PageId) -> Option<Version> {
        let latch = self.write(page)?;
        latch.frame.unwritten_since().is_none().then(|| latch.version())
    }

    /// Makes the page dirty, after taking the best copy if the cache was filled from a worse one.
    async fn mark_for_repair(&self, page: PageId) -> Result<(), Error> {
        let copies = self.0.file.read_copies(offset_of(page), BLOCK_SIZE, Priority::Read).await?;
        let blocks: Vec<_> = copies.current.iter().map(|copy| Block::parse(page, copy)).collect();
        let Some(mut latch) = self.write(page) else { return Ok(()) };
        if let Some((version, body)) = Block::best(&blocks).filter(|best| best.0 > latch.version())
        {
            latch.contents.version = version;
            *latch.contents.body_mut() = *body;
        }
        latch.frame.mark_dirty(Round::BEFORE_ALL);
        self.0.counters.repaired_pages.add(1);
        Ok(())
    }
}
