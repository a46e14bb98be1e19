//! Verifying the runs, and what the leaves say of them, while flushes and compactions go on.

use std::collections::BTreeSet;

use conclave_runs::{self as runs, RunId, RunMeta};
use conclave_transaction::{Result, TreeId};
use conclave_tree::Marks;

use crate::Compactor;

#[derive(Debug, Default)]
pub struct RunsReport {
    pub listed: Vec<(TreeId, RunMeta)>,
    /// Files that are still being written, wait to be deleted, or are kept for the change stream.
    pub unlisted: BTreeSet<RunId>,
    pub problems: Vec<String>,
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
    /// Finds the runs that are listed now, for [`Self::check_run`].
    pub async fn runs_to_check(&self, repair: bool) -> Result<RunsReport> {
        let database = self.database();
        if repair {
            self.sweep().await?;
        }
        let problems = self.runs_without_files().await?;
        let (mut unlisted, mut listed) =
            (BTreeSet::from_iter(database.runs().files().await?), Vec::new());
        for (tree, manifest) in database.read_manifests().await? {
            for (_, run) in manifest.levels.runs() {
                unlisted.remove(&run.meta().id);
                listed.push((tree, run.meta().clone()));
            }
        }
        // A slow compaction may yet list what it wrote before the damage was done.
        for &run in unlisted.iter().filter(|_| repair) {
            database.runs().repair_unlisted(run).await?;
        }
        Ok(RunsReport { listed, unlisted, problems })
    }

    /// One that has been deleted is passed over: the compaction has compared what it read with what it wrote.
    pub async fn check_run(
        &self,
        owner: impl std::fmt::Display,
        run: RunMeta,
        repair: bool,
    ) -> Result<Option<Problem>> {
        let id = run.id;
        let describe = |flaw: &str| format!("run {id} of {owner}: {flaw}");
        Ok(match self.database().runs().check(run, repair).await {
            Ok(flaws) if !flaws.lost.is_empty() => {
                let flaw = format!("{} blocks have no sound copy", flaws.lost.len());
                Some(Problem::lasting(describe(&flaw)))
            }
            Ok(flaws) => (flaws.damaged > 0).then(|| {
                let description =
                    describe(&format!("{} blocks have a damaged copy", flaws.damaged));
                Problem { description, is_repaired: repair }
            }),
            Err(runs::Error::Deleted(_)) => None,
            Err(runs::Error::Damaged(_, flaw)) => Some(Problem::lasting(describe(&flaw))),
            Err(error) => return Err(error.into()),
        })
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
