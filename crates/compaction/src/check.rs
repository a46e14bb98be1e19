//! Verifying the runs, and what the leaves say of them, while flushes and compactions go on.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_runs::{self as runs, Run, RunId};
use conclave_transaction::{Error, Result, TreeId};
use conclave_tree::Marks;
use futures::{StreamExt, stream};

use crate::Compactor;

/// How much of every copy is read at once.
const BATCH_BLOCKS: u64 = 256;

#[derive(Debug, Default)]
pub struct RunsReport {
    pub runs: u64,
    pub bytes: u64,
    /// Including tombstones, and rows that newer ones hide.
    pub entries: u64,
    /// Files that are still being written, or wait to be deleted.
    pub unlisted: u64,
    pub problems: Vec<Problem>,
}

#[derive(Debug)]
pub struct Problem {
    pub description: String,
    pub is_repaired: bool,
}

impl Problem {
    fn lasting(description: String) -> Self {
        Self { description, is_repaired: false }
    }
}

impl Compactor {
    /// Checks the runs that are listed now. One that is replaced meanwhile is passed over: the
    /// compaction has compared what it read with what it wrote.
    pub async fn check(&self, repair: bool) -> Result<RunsReport> {
        let (database, mut report) = (self.database(), RunsReport::default());
        if repair {
            self.sweep().await?;
        }
        report.problems.extend(self.runs_without_files().await?.into_iter().map(Problem::lasting));
        let (mut unlisted, mut listed) =
            (BTreeSet::from_iter(database.runs().files().await?), Vec::new());
        for (tree, manifest) in database.read_manifests().await? {
            for (_, run) in manifest.levels.runs() {
                unlisted.remove(&run.meta().id);
                report.bytes += run.meta().bytes();
                report.entries += run.meta().digest.entries;
                listed.push((tree, run.clone()));
            }
        }
        (report.runs, report.unlisted) = (listed.len() as u64, unlisted.len() as u64);
        let start = |(tree, run)| self.runtime().spawn_owned(check_run(tree, run, repair));
        let mut checks = stream::iter(listed).map(start).buffered(database.forest().check_tasks());
        while let Some(problem) = checks.next().await {
            report.problems.extend(problem.map_err(|_| Error::Unavailable)??);
        }
        // A slow compaction may yet list what it wrote before the damage was done.
        for run in unlisted.into_iter().filter(|_| repair) {
            database.runs().repair_unlisted(run).await?;
        }
        Ok(report)
    }

    /// Describes each run that had no file at a time when it was listed.
    pub async fn runs_without_files(&self) -> Result<Vec<String>> {
        // A run is never listed again once it has ceased to be.
        let before = self.listed_runs().await?;
        let files = BTreeSet::from_iter(self.database().runs().files().await?);
        let after = self.listed_runs().await?;
        let missing = before.intersection(&after).filter(|(_, run)| !files.contains(run));
        Ok(missing.map(|(tree, run)| format!("run {run} of tree {tree} has no file")).collect())
    }

    async fn listed_runs(&self) -> Result<BTreeSet<(TreeId, RunId)>> {
        let manifests = self.database().read_manifests().await?;
        let runs = manifests.iter().flat_map(|(&tree, manifest)| {
            manifest.levels.runs().map(move |(_, run)| (tree, run.meta().id))
        });
        Ok(runs.collect())
    }

    /// Describes what is wrong with the greatest marks that were seen on the leaves of `tree`. A leaf
    /// that is ahead of its manifest has given up rows that no run has.
    pub async fn check_marks(&self, tree: TreeId, marks: Marks) -> Result<Option<String>> {
        let database = self.database();
        // A tree that is still being loaded has no manifest yet, and one that was dropped has none any more.
        if !database.is_kept(tree).await? {
            return Ok(None);
        }
        let manifest = database.read_manifest(tree).await?;
        // Leaves are marked before a kept tree has runs, so they are looked at again.
        if marks == Marks::default()
            && manifest.levels.runs().next().is_some()
            && database
                .forest()
                .check(tree)
                .await
                .is_ok_and(|it| it.problems.is_empty() && it.marks == marks)
            && database.is_kept(tree).await?
        {
            return Ok(Some(format!("tree {tree} has runs whose rows its leaves hide")));
        }
        let generation = manifest.generation();
        // A flush may have copied several slices that it has yet to publish, so `copied` has no bound.
        let is_ahead = marks.trimmed > generation && database.is_kept(tree).await?;
        Ok(is_ahead.then(|| {
            format!(
                "tree {tree} has leaves that flush {} has trimmed, but its manifest has only {generation}",
                marks.trimmed
            )
        }))
    }
}

async fn check_run(tree: TreeId, run: Arc<Run>, repair: bool) -> Result<Option<Problem>> {
    let describe = |flaw: &str| format!("run {} of tree {tree}: {flaw}", run.meta().id);
    let check = async {
        let (mut damaged, mut lost) = (0, 0);
        for first in (0..run.meta().blocks).step_by(BATCH_BLOCKS as usize) {
            let flaws = run.check_copies(first..first + BATCH_BLOCKS, repair).await?;
            (damaged, lost) = (damaged + flaws.damaged, lost + flaws.lost.len());
        }
        if lost > 0 {
            return Ok(Some(Problem::lasting(describe(&format!(
                "{lost} blocks have no sound copy"
            )))));
        }
        run.verify().await?;
        let description = describe(&format!("{damaged} blocks have a damaged copy"));
        Ok((damaged > 0).then_some(Problem { description, is_repaired: repair }))
    };
    match check.await {
        Err(runs::Error::Deleted(_)) => Ok(None),
        Err(runs::Error::Damaged(_, flaw)) => Ok(Some(Problem::lasting(describe(&flaw)))),
        outcome => Ok(outcome?),
    }
}
