//! Having each layer check a part of its own files.

use std::ops::Range;

use anyhow::Result;
use conclave_pages::{DATA_FILE, ring_of_file};
use conclave_storage::{Extent, FileMap, Kind};
use conclave_types::BLOCK_SIZE;

use super::Worker;

const BLOCK: u64 = BLOCK_SIZE as u64;

#[derive(Default)]
pub(super) struct Findings {
    pub bytes_read: u64,
    pub repaired: u64,
    pub unrepairable: u64,
    /// Describes those that are unrepairable.
    pub problems: Vec<String>,
}

impl Findings {
    pub fn problem(description: String) -> Self {
        Self { unrepairable: 1, problems: vec![description], ..Self::default() }
    }

    pub fn add(&mut self, other: Self) {
        self.bytes_read += other.bytes_read;
        self.repaired += other.repaired;
        self.unrepairable += other.unrepairable;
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
        Ok(findings)
    }

    /// `bytes` lie in one extent.
    pub(super) async fn scrub_part(&self, file: &FileMap, bytes: Range<u64>) -> Result<Findings> {
        if file.options.kind == Kind::Plain {
            self.scrub_plain(file, bytes).await
        } else if file.name == DATA_FILE {
            self.scrub_pages(bytes.start / BLOCK..bytes.end / BLOCK).await
        } else if let Some(node) = ring_of_file(&file.name) {
            let flaws = self.pages.check_ring(node, bytes, true).await?;
            Ok(Findings {
                bytes_read: flaws.checked * BLOCK,
                repaired: flaws.damaged,
                ..Findings::default()
            })
        } else {
            // The bookmark, which every pass rewrites, or hedge logs, whose blocks matter only for a moment.
            Ok(Findings::default())
        }
    }

    async fn scrub_pages(&self, pages: Range<u64>) -> Result<Findings> {
        let (report, blank) = self.pages.scrub(pages).await?;
        let lost = self.forest.lost_among(blank).await?;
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
        })
    }

    async fn scrub_plain(&self, file: &FileMap, bytes: Range<u64>) -> Result<Findings> {
        let found = self.group.scrub_extent(file, bytes.start / self.group.extent_size()).await?;
        let mut findings = match found {
            Extent::Hole => return Ok(Findings::default()),
            Extent::Equal => Findings::default(),
            Extent::Repaired => Findings { repaired: 1, ..Findings::default() },
            Extent::Unequal => Findings::problem(format!(
                "the copies of {:?} differ in bytes {bytes:?}, and nothing shows which is right",
                file.name
            )),
        };
        findings.bytes_read = bytes.end - bytes.start;
        Ok(findings)
    }
}
