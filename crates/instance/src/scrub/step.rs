//! Having each layer check a part of its own files.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use conclave_runs::{Run, RunId};
use conclave_storage::{Extent, FileMap};
use conclave_transaction::{Database, Manifest};
use conclave_types::BLOCK_SIZE;

use super::{Worker, records};
use crate::role::Role;

const BLOCK: u64 = BLOCK_SIZE as u64;

#[derive(Default)]
pub(super) struct Findings {
    pub bytes_read: u64,
    pub repaired: u64,
    pub unrepairable: u64,
    /// Describes those that are unrepairable.
    pub problems: Vec<String>,
    /// In a part that another member has read.
    pub missed_copies: bool,
}

impl Findings {
    pub fn problem(description: String) -> Self {
        Self { unrepairable: 1, problems: vec![description], ..Self::default() }
    }

    pub fn add(&mut self, other: Self) {
        self.bytes_read += other.bytes_read;
        self.repaired += other.repaired;
        self.unrepairable += other.unrepairable;
        self.missed_copies |= other.missed_copies;
        self.problems.extend(other.problems);
    }
}

impl Worker {
    pub(super) async fn scrub_metadata(&self) -> Result<Findings> {
        let mut findings = Findings::default();
        for problem in self.group.scrub_metadata().await? {
            match problem.repaired {
                true => findings.repaired += 1,
                false => findings.add(Findings::problem(problem.description)),
            }
        }
        for problem in self.compactor.runs_without_files().await? {
            findings.add(Findings::problem(problem));
        }
        Ok(findings)
    }

    /// `bytes` lie in one extent.
    pub(super) async fn scrub_part(&self, file: &FileMap, bytes: Range<u64>) -> Result<Findings> {
        let blocks = bytes.start / BLOCK..bytes.end / BLOCK;
        match Role::of(file) {
            Ok(Role::Plain) => self.scrub_plain(file, bytes).await,
            Ok(Role::Pages) => self.scrub_pages(blocks).await,
            Ok(Role::Run(run)) => self.scrub_run(run, blocks).await,
            Ok(Role::Redo(node)) => {
                let flaws = self.pages.check_ring(node, bytes, true).await?;
                let (bytes_read, repaired) = (flaws.checked * BLOCK, flaws.damaged);
                let missed_copies = flaws.missed_copies;
                Ok(Findings { bytes_read, repaired, missed_copies, ..Findings::default() })
            }
            Ok(Role::StrandedRedo) => {
                self.pages.tidy_stranded_redo().await?;
                self.scrub_records(file, bytes).await
            }
            // Marks are repaired with their pages too, but most have none yet.
            Ok(Role::Witness) => {
                self.pages.check_sheets(blocks, true).await?;
                Ok(Findings::default())
            }
            // They are read and repaired with the pages.
            Ok(Role::OffloadedPages) => Ok(Findings::default()),
            // Every pass rewrites the one, and the other's blocks matter only for a moment.
            Ok(Role::ScrubBookmark) => Ok(Findings::default()),
            Ok(Role::Stream) => self.scrub_records(file, bytes).await,
            Err(problem) if bytes.start == 0 => Ok(Findings::problem(problem)),
            Err(_) => Ok(Findings::default()),
        }
    }

    /// Only its start says where a file's records are, so the first part stands for all.
    async fn scrub_records(&self, file: &FileMap, bytes: Range<u64>) -> Result<Findings> {
        let mut findings = Findings::default();
        if bytes.start == 0 {
            let flaws = records::check(&self.database, (file, records::WHOLE_FILE), true).await?;
            (findings.bytes_read, findings.repaired) = (flaws.checked * BLOCK, flaws.damaged);
            if flaws.has_gap {
                findings.add(Findings::problem(records::describe_gap(file)));
            }
        }
        Ok(findings)
    }

    /// A run that is not needed is still being written, or will never be read again.
    async fn scrub_run(&self, id: RunId, blocks: Range<u64>) -> Result<Findings> {
        let Some(run) = needed_run(&self.database, id).await? else {
            return Ok(Findings::default());
        };
        let mut findings = Findings::default();
        let scrub = async {
            let flaws = run.check_copies(blocks.clone(), true).await?;
            (findings.bytes_read, findings.repaired) = (flaws.checked * BLOCK, flaws.damaged);
            for block in &flaws.lost {
                findings
                    .add(Findings::problem(format!("block {block} of run {id} has no sound copy")));
            }
            if flaws.lost.is_empty() {
                findings.repaired += run.verify_part(blocks).await?;
            }
            Ok(())
        };
        match scrub.await {
            Ok(()) | Err(conclave_runs::Error::Deleted(_)) => {}
            Err(error @ conclave_runs::Error::Damaged(..)) => {
                findings.add(Findings::problem(error.to_string()))
            }
            Err(error) => return Err(error.into()),
        }
        Ok(findings)
    }

    async fn scrub_pages(&self, pages: Range<u64>) -> Result<Findings> {
        let (report, blank) = self.pages.scrub(pages).await?;
        let lost = self.database.forest().lost_among(blank).await?;
        // The copies of a lost page can be made equal, but that does not bring it back.
        let is_lost = |problem: &&conclave_pages::Problem| lost.contains(&problem.page);
        let in_vain = report.problems.iter().filter(is_lost).count() as u64;
        let remaining = report.problems.iter().filter(|it| !it.is_repaired && !is_lost(it));
        let mut problems: Vec<String> = remaining.map(ToString::to_string).collect();
        problems.extend(
            lost.iter().map(|page| format!("page {page} has lost its contents on every copy")),
        );
        let repaired = report.repaired_count.saturating_sub(in_vain);
        Ok(Findings {
            bytes_read: report.pages_checked * BLOCK,
            repaired,
            unrepairable: report.problem_count - in_vain - repaired + lost.len() as u64,
            problems,
            ..Findings::default()
        })
    }

    async fn scrub_plain(&self, file: &FileMap, bytes: Range<u64>) -> Result<Findings> {
        let found = self.group.scrub_extent(file, bytes.start / self.group.extent_size()).await?;
        let mut findings = match found {
            Extent::Hole => return Ok(Findings::default()),
            Extent::Equal => Findings::default(),
            Extent::Repaired => Findings { repaired: 1, ..Findings::default() },
            Extent::Unequal => Findings::problem(format!(
                "some of bytes {bytes:?} of {:?} match their checksums on no copy",
                file.name
            )),
        };
        findings.bytes_read = bytes.end - bytes.start;
        Ok(findings)
    }
}

/// One that a tree lists, or that a reader of the change stream has yet to copy.
pub(super) async fn needed_run(database: &Database, id: RunId) -> Result<Option<Arc<Run>>> {
    match listed_run(database, id).await? {
        None => Ok(conclave_stream::kept_run(database, id).await?),
        listed => Ok(listed),
    }
}

pub(super) async fn listed_run(database: &Database, id: RunId) -> Result<Option<Arc<Run>>> {
    Ok(match run_among(database.known_manifests().values(), id) {
        None => run_among(database.read_manifests().await?.values(), id),
        known => known,
    })
}

fn run_among<'a>(
    manifests: impl Iterator<Item = &'a Arc<Manifest>>,
    id: RunId,
) -> Option<Arc<Run>> {
    let mut runs = manifests.flat_map(|manifest| manifest.levels.runs());
    runs.find(|(_, run)| run.meta().id == id).map(|(_, run)| run.clone())
}
