//! Verifying the copies of every page, while they stay in use.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_redo::Flaws as RingFlaws;
use conclave_runtime::Bug;
use conclave_storage::Priority;
use conclave_types::NodeId;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, oneshot};

use crate::cache::Round;
use crate::error::Error;
use crate::instance::Pages;
use crate::offload::Name;
use crate::page::{Block, Body, DATA_FILE, Mode, PageId, Version};
use crate::stored::StoredPage;
use crate::witness::{Mark, Marks, SHEET_PAGES};

const READ_PAGES: u64 = 256;
const READ_SHEETS: u64 = 64;
const READS_IN_FLIGHT: usize = 16;
/// How long a scrub gives a write to end, before it takes copies that differ for damage.
const WRITE_PATIENCE: Duration = Duration::from_millis(250);
/// Suspects are settled after this many pages, which bounds their number.
const SECTION_PAGES: u64 = 1 << 20;
/// A repair can be spoiled by the page being taken away, or hidden by a further write.
const REPAIR_ATTEMPTS: usize = 8;
/// A repair may wait for a recovery, and that for the disk whose resync has asked. So it gets this long, and so many times as long as a read takes.
const REPAIR_PATIENCE: Duration = Duration::from_millis(2750);
const REPAIR_ROUND_TRIPS: u32 = 8;
const PROBLEMS_LISTED_MAX: usize = 1000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckReport {
    pub pages_checked: u64,
    /// Pages that had a problem, repaired or not.
    pub problem_count: u64,
    pub repaired_count: u64,
    /// The first of them.
    pub problems: Vec<Problem>,
    /// Blocks of marks that a vote disk has damaged or out of date. They make no page unsound, and a repair repairs them.
    pub bad_sheets: u64,
}

impl CheckReport {
    /// Whether all is sound, or has been made so.
    pub fn is_sound(&self) -> bool {
        self.problem_count == self.repaired_count
    }

    fn note(&mut self, problem: Problem) {
        self.problem_count += 1;
        self.repaired_count += u64::from(problem.is_repaired);
        if self.problems.len() < PROBLEMS_LISTED_MAX {
            self.problems.push(problem);
        }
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
    Outdated,
    NoMark,
}

impl std::fmt::Display for Problem {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let flaw = match self.flaw {
            Flaw::DamagedCopy => "has a copy that fails its checksum",
            Flaw::MirrorsDiffer => "has copies that differ",
            Flaw::NoSoundCopy => "has no sound copy",
            Flaw::Outdated => "has lost its last write on every copy",
            Flaw::NoMark => {
                "has a mark that too few vote disks have sound (see --trust-damaged-marks)"
            }
        };
        let outcome = if self.is_repaired { " (repaired)" } else { "" };
        write!(formatter, "page {} {flaw}{outcome}", self.page)
    }
}

/// A page whose copies looked wrong, which may have been no more than a write in flight.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Suspect {
    page: PageId,
    flaw: Flaw,
    /// The checksum of the worst copy, or of all if they are in several places. Any write of the page would change it.
    checksum: u32,
}

impl Suspect {
    fn among(page: PageId, stored: &StoredPage) -> Option<Self> {
        let StoredPage { copies, blocks, .. } = stored;
        let flaw = match stored.best() {
            _ if stored.is_beyond_its_mark() => Flaw::NoMark,
            None => Flaw::NoSoundCopy,
            Some(_) if stored.mark.is_in_doubt() => Flaw::NoMark,
            Some((version, _)) if version < stored.floor() => Flaw::Outdated,
            Some(_) if stored.is_damaged() => Flaw::DamagedCopy,
            Some(_) if !stored.is_unanimous() => Flaw::MirrorsDiffer,
            Some(_) => return None,
        };
        let rank = |&index: &usize| match blocks[index] {
            Block::Damaged | Block::SetAside => None,
            Block::Zeros => Some(Version(0)),
            Block::Sound(version, _) => Some(version),
        };
        let worst = (0..copies.len()).min_by_key(rank).expect("a page has copies");
        let watched = if stored.has_several_places { &copies[..] } else { &copies[worst..=worst] };
        let checksum = watched.iter().fold(0, |sum, copy| crc32c::crc32c_append(sum, copy));
        Some(Self { page, flaw, checksum })
    }
}

/// What some pages looked like on disk.
#[derive(Default)]
struct Survey {
    suspects: Vec<Suspect>,
    /// Those of which no copy shows a change.
    blank: Vec<PageId>,
    bad_sheets: BTreeSet<u64>,
}

/// The first page and the length of each read.
fn runs_of(pages: Range<u64>) -> impl Iterator<Item = (PageId, u64)> {
    let firsts = pages.clone().step_by(READ_PAGES as usize);
    firsts.map(move |first| (PageId(first), READ_PAGES.min(pages.end - first)))
}

impl Pages {
    /// Like [`Pages::check`] with repair, for a few pages, and gentler: it reads one run at a time and
    /// seldom forces a checkpoint, since rewriting a sound page does no harm. Also returns the pages that
    /// are blank on disk, which only the layer above can tell from lost ones.
    pub async fn scrub(&self, pages: Range<u64>) -> Result<(CheckReport, Vec<PageId>), Error> {
        let (mut report, mut blank) = (CheckReport::default(), Vec::new());
        for (first, count) in runs_of(pages) {
            let survey = self.survey(first, count, true).await?;
            report.pages_checked += count;
            blank.extend(survey.blank);
            let suspects = self.unchanged(survey.suspects).await?;
            if !suspects.is_empty() {
                self.0.context.runtime.sleep(WRITE_PATIENCE).await;
            }
            let mut suspects = self.unchanged(suspects).await?;
            // A mark whose writer has died is ahead of the disks until the next checkpoint.
            if suspects.iter().any(|it| it.flaw == Flaw::Outdated) {
                suspects = self.confirm_flaws(suspects).await?;
            }
            for Suspect { page, flaw, .. } in suspects {
                report.note(Problem { page, flaw, is_repaired: self.repair(page).await? });
            }
        }
        Ok((report, blank))
    }

    /// Whether the disks that are online have the last write of each of `pages`, by its mark.
    pub async fn are_current_on_disk(&self, pages: Range<u64>) -> Result<bool, Error> {
        for (first, count) in runs_of(pages) {
            let mut suspects = self.survey(first, count, false).await?.suspects;
            if !suspects.is_empty() {
                self.0.context.runtime.sleep(WRITE_PATIENCE).await;
                suspects = self.unchanged(suspects).await?;
            }
            if suspects.iter().any(|it| !matches!(it.flaw, Flaw::DamagedCopy | Flaw::MirrorsDiffer))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn advise_resyncs(&self) {
        let pages = self.clone();
        self.group().look_for_dropped_writes(move |name, places| {
            let (pages, name) = (pages.clone(), name.to_owned());
            Box::pin(async move { pages.has_lost_a_write(&name, places).await == Ok(true) })
        });
    }

    /// Whether the last write to one of some `places` of a file is on no online disk, and neither a cache nor the redo has it.
    /// Those that they have are written again.
    async fn has_lost_a_write(&self, file: &str, mut places: Vec<u64>) -> Result<bool, Error> {
        let runtime = self.runtime();
        places.sort_unstable();
        let (pages, runs): (Vec<_>, Vec<_>) = match (Name::parse(file), &places[..]) {
            (Some(name), _) if !runtime.planted(Bug("OffloadResyncAsksNobody")) => {
                let pages = places.iter().filter_map(|&it| name.page_at(self.group(), it));
                let pages = self.0.file.not_offloaded(pages.collect()).await?;
                pages.into_iter().map(|page| (page, (page, 1))).unzip()
            }
            (_, &[first, ..]) if file == DATA_FILE => {
                let runs = runs_of(first..places[places.len() - 1] + 1).collect();
                (places.into_iter().map(PageId).collect(), runs)
            }
            _ => return Ok(false),
        };
        let mut suspects = self.survey_all(runs, false).await?.suspects;
        suspects.retain(|it| it.flaw == Flaw::Outdated && pages.binary_search(&it.page).is_ok());
        if !suspects.is_empty() {
            runtime.sleep(WRITE_PATIENCE).await;
        }
        let began = runtime.now();
        let (suspects, pages) = (self.unchanged(suspects).await?, self.clone());
        let patience = REPAIR_PATIENCE + REPAIR_ROUND_TRIPS * (runtime.now() - began);
        let repair = async move {
            for Suspect { page, .. } in suspects {
                pages.runtime().probe("pages: a resync met a page that was behind its mark");
                if !pages.repair(page).await? {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        // It outlives a resync that tires of waiting, so no repair is cut short.
        let (sender, answer) = oneshot::channel();
        runtime.spawn(async move { drop(sender.send(repair.await)) });
        runtime.timeout(patience, answer).await.ok().and_then(Result::ok).unwrap_or(Ok(false))
    }

    /// Checks some `bytes` of the file that holds `node`'s redo. With `repair`, nothing that is
    /// needed stays damaged: what cannot be repaired is made needless by a checkpoint.
    pub async fn check_ring(
        &self,
        node: NodeId,
        bytes: Range<u64>,
        repair: bool,
    ) -> Result<RingFlaws, Error> {
        let flaws = self.0.redo.check(node, bytes, repair).await?;
        if repair && flaws.beyond_repair > 0 {
            self.checkpoint().await?;
        }
        Ok(flaws)
    }

    /// Takes a checkpoint whenever the log needs a block that a vote disk cannot be given.
    pub(super) async fn outlive_gaps_in_the_log(self) -> Result<(), Error> {
        loop {
            self.0.redo.wait_for_gaps().await?;
            tracing::warn!("a vote disk cannot be given all of the log, so a checkpoint begins");
            self.checkpoint().await?;
            // The gap may be in the log of an earlier life, which is retired a moment later.
            self.0.context.runtime.sleep(std::time::Duration::from_secs(1)).await;
        }
    }

    /// Compares and checksums every copy of every page. With `repair`, a flawed page is rewritten
    /// from a cache or from its best copy.
    pub async fn check(&self, repair: bool) -> Result<CheckReport, Error> {
        let count = self.0.file.page_count().await?;
        let mut report = CheckReport { pages_checked: count, ..CheckReport::default() };
        for start in (0..count).step_by(SECTION_PAGES as usize) {
            let end = count.min(start + SECTION_PAGES);
            let survey = self.survey_all(runs_of(start..end).collect(), repair).await?;
            report.bad_sheets += survey.bad_sheets.len() as u64;
            for Suspect { page, flaw, .. } in self.confirm_flaws(survey.suspects).await? {
                let is_repaired = repair && self.repair(page).await?;
                report.note(Problem { page, flaw, is_repaired });
            }
        }
        report.bad_sheets +=
            self.check_sheets(count.div_ceil(SHEET_PAGES)..u64::MAX, repair).await?;
        if repair {
            self.tidy_stranded_redo().await?;
        }
        Ok(report)
    }

    /// Counts the blocks of the witness among `sheets` that have a damaged copy. It needs none of their pages,
    /// so it also serves for those that the data file has yet to grow into. One in doubt is left as it is.
    pub async fn check_sheets(&self, sheets: Range<u64>, repair: bool) -> Result<u64, Error> {
        if self.0.context.runtime.planted(Bug("UnusedMarksAreNotChecked")) {
            return Ok(0);
        }
        let (witness, mut damaged) = (self.0.file.witness(), 0);
        let end = sheets.end.min(witness.sheet_count().await?);
        for first in (sheets.start..end).step_by(READ_SHEETS as usize) {
            let pages = first * SHEET_PAGES..end.min(first + READ_SHEETS) * SHEET_PAGES;
            let testimony = witness.read(pages.clone(), Priority::Background).await?;
            let is_repairable = |&first: &u64| {
                testimony.has_bad_copy(PageId(first), Version(0))
                    && !(first..first + SHEET_PAGES)
                        .any(|it| testimony.mark(PageId(it)).is_in_doubt())
            };
            let firsts = pages.step_by(SHEET_PAGES as usize).filter(is_repairable);
            let marks = Marks::from_iter(firsts.map(|page| (PageId(page), Mark::default())));
            damaged += marks.len() as u64;
            if repair && !marks.is_empty() {
                witness.record(&marks).await?;
            }
        }
        Ok(damaged)
    }

    pub async fn has_marks_in_doubt(&self) -> Result<bool, Error> {
        for (PageId(first), count) in runs_of(0..self.0.file.page_count().await?) {
            let marks = self.0.file.witness().read(first..first + count, Priority::Read).await?;
            if (first..first + count).any(|page| marks.mark(PageId(page)).is_in_doubt()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For an operator who accepts that their pages may be out of date: believes what is left of the marks that
    /// are in doubt or behind every copy, unless a disk that is away may settle them. Returns how many there were.
    pub async fn trust_damaged_marks(&self) -> Result<u64, Error> {
        let (witness, mut trusted) = (self.0.file.witness(), 0);
        for (PageId(first), count) in runs_of(0..self.0.file.page_count().await?) {
            let all = self.0.file.read(PageId(first), count, Priority::Background).await?;
            let mut marks = Marks::new();
            for page in (first..first + count).map(PageId) {
                let stored = all.page(page);
                if stored.mark.is_in_doubt() && !witness.awaits(page, &all.testimony)
                    || stored.is_complete && stored.is_beyond_its_mark()
                {
                    let both = stored.mark_by_copies().into_iter().chain([Mark::TRUST]);
                    marks.extend(both.map(|mark| (page, mark)));
                    trusted += 1;
                }
            }
            if !marks.is_empty() {
                tracing::warn!(first, "damaged marks are trusted, on an operator's word");
                witness.record(&marks).await?;
            }
        }
        Ok(trusted)
    }

    /// For a page whose contents nobody needs. If it is lost for good, it gets this `body` as its next version. Returns whether it can be read now.
    pub async fn replace_lost(&self, page: PageId, body: Box<Body>) -> Result<bool, Error> {
        let stand_ins = &self.0.file.stand_ins;
        stand_ins.lock().insert(page, body);
        let _offer = scopeguard::guard((), |()| drop(stand_ins.lock().remove(&page)));
        let mut claim = self.0.locks.claim(self.0.locks.age_now());
        match claim.acquire(&[(page, Mode::Exclusive)]).await {
            Err(Error::Corrupt(_)) => return Ok(false),
            outcome => outcome?,
        }
        tracing::warn!(%page, "a lost page that held no rows has been given up");
        Ok(true)
    }

    /// Deletes the redo that was kept for pages without a sound copy, if they have one again.
    pub async fn tidy_stranded_redo(&self) -> Result<(), Error> {
        Ok(self.0.stranded.tidy(&self.0.file).await?)
    }

    /// Looks at every copy of the file of stranded redo with this `name`.
    pub async fn check_stranded_redo(
        &self,
        name: &str,
        repair: bool,
    ) -> Result<conclave_storage::Flaws, conclave_storage::Error> {
        self.0.stranded.check(name, repair).await
    }

    /// Reads runs of pages, each given by its first and their number.
    async fn survey_all(&self, runs: Vec<(PageId, u64)>, repair: bool) -> Result<Survey, Error> {
        let start = |(first, count)| {
            let pages = self.clone();
            self.0
                .context
                .runtime
                .spawn_owned(async move { pages.survey(first, count, repair).await })
        };
        let mut surveys = stream::iter(runs).map(start).buffered(READS_IN_FLIGHT);
        let mut all = Survey::default();
        while let Some(survey) = surveys.next().await {
            let survey = survey.map_err(|_| Error::Evicted)??;
            all.suspects.extend(survey.suspects);
            all.bad_sheets.extend(survey.bad_sheets);
        }
        Ok(all)
    }

    /// With `repair` it also repairs the witness, which is safe even beside a write: marks only rise.
    async fn survey(&self, first: PageId, count: u64, repair: bool) -> Result<Survey, Error> {
        let all = self.0.file.read(first, count, Priority::Background).await?;
        let (mut survey, mut marks) = (Survey::default(), Marks::new());
        for page in (first.0..first.0 + count).map(PageId) {
            let stored = all.page(page);
            let is_blank = stored.best().is_some_and(|it| it.0.max(stored.floor()).0 == 0);
            survey.blank.extend(is_blank.then_some(page));
            survey.suspects.extend(Suspect::among(page, &stored));
            if !all.testimony.is_awaited(page) && all.testimony.is_flawed(page) {
                // This mark says nothing, and only has the sheet written again.
                marks.push((page, Mark::default()));
            }
        }
        if marks.is_empty() {
            return Ok(survey);
        }
        // A page is written only once every vote disk has its mark, so a write under way does not count here.
        let later =
            self.0.file.witness().read(first.0..first.0 + count, Priority::Background).await?;
        for &(page, _) in marks.iter().filter(|(page, _)| !later.mark(*page).is_in_doubt()) {
            let version = all.page(page).best().map_or(Version(0), |(version, _)| version);
            survey
                .bad_sheets
                .extend(later.has_bad_copy(page, version).then_some(page.0 / SHEET_PAGES));
        }
        if repair {
            self.0.context.runtime.probe("pages: the witness was mended");
            self.0.file.witness().record(&marks).await?;
        }
        Ok(survey)
    }

    /// A checkpoint ends every write that was in flight and every recovery that was under way, so a
    /// bad copy that outlives one is really bad. Most suspects clear themselves without it.
    async fn confirm_flaws(&self, suspects: Vec<Suspect>) -> Result<Vec<Suspect>, Error> {
        let suspects = self.unchanged(suspects).await?;
        if !suspects.is_empty() {
            self.checkpoint().await?;
        }
        self.unchanged(suspects).await
    }

    async fn unchanged(&self, before: Vec<Suspect>) -> Result<Vec<Suspect>, Error> {
        let mut now =
            self.survey_all(before.iter().map(|it| (it.page, 1)).collect(), false).await?.suspects;
        now.retain(|suspect| {
            let found = before.binary_search_by_key(&suspect.page, |it| it.page);
            found.is_ok_and(|index| before[index] == *suspect)
        });
        Ok(now)
    }

    /// Returns whether the page's copies were seen to be sound afterwards.
    pub(super) async fn repair(&self, page: PageId) -> Result<bool, Error> {
        let batches = Arc::new(Semaphore::new(1));
        for _ in 0..REPAIR_ATTEMPTS {
            let mut claim = self.0.locks.claim(self.0.locks.age_now());
            match claim.acquire(&[(page, Mode::Exclusive)]).await {
                Err(Error::Corrupt(_)) => return Ok(false),
                // Its good copy may be on a disk that is away.
                Err(Error::Unavailable) if !self.0.file.read_page(page).await?.is_complete() => {
                    return Ok(false);
                }
                other => other?,
            }
            self.mark_for_repair(page).await?;
            self.0.writer.write_all(vec![page], Round::BEFORE_ALL.next(), &batches).await;
            if self.survey(page, 1, false).await?.suspects.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Makes the page dirty, after taking the best copy if the cache was filled from a worse one.
    async fn mark_for_repair(&self, page: PageId) -> Result<(), Error> {
        let stored = self.0.file.read_page(page).await?;
        let stored = stored.page(page);
        let Some(mut latch) = self.write(page) else { return Ok(()) };
        if let Some((version, body)) = stored.best().filter(|it| it.0 > latch.version()) {
            latch.contents.version = version;
            *latch.contents.body_mut() = *body;
        }
        // Blank is only a guess, which must not replace a copy that is away or set aside.
        let is_surely_blank = stored.is_complete && stored.current().is_some();
        if latch.version() > Version(0) || is_surely_blank {
            latch.frame.mark_dirty(Round::BEFORE_ALL);
        }
        Ok(())
    }
}
