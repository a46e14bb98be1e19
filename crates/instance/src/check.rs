//! Verifying every layer of a running cluster, from the bottom up.

use std::fmt::Display;

use conclave_pages::ring_of_file;
use conclave_tree::{Marks, TreeId};
use conclave_types::DiskId;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::Stack;
use crate::admin::Error;
use crate::role::Role;
use crate::scrub::records;

/// What a check looked at, and what it found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckReport {
    /// Whether nothing is wrong any more.
    pub sound: bool,
    pub files: u64,
    pub extents: u64,
    pub pages: u64,
    pub trees: u64,
    pub runs: u64,
    pub run_bytes: u64,
    /// Runs that are still being written, or wait to be deleted. They are not checked.
    pub unlisted_runs: u64,
    /// Rows and index entries, in leaves and in runs. Those that newer ones hide count too.
    pub entries: u64,
    /// Those that were not online throughout, so that some copies may not have been looked at.
    pub unchecked_disks: Vec<DiskId>,
    pub problems: Vec<Problem>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    pub layer: String,
    pub description: String,
    pub repaired: bool,
}

impl CheckReport {
    fn note(&mut self, layer: &str, description: String, repaired: bool) {
        self.sound &= repaired;
        self.problems.push(Problem { layer: layer.to_owned(), description, repaired });
    }

    /// Damage that has been found may keep a layer from being read. That is one more problem, and no reason to stop.
    fn unless_damaged<T, E: Display>(
        &mut self,
        (layer, repair): (&str, bool),
        outcome: Result<T, E>,
    ) -> Result<Option<T>, Error> {
        match outcome {
            Err(error) if !self.sound => {
                self.note(layer, format!("not all {layer} could be checked: {error}"), false);
                Ok(None)
            }
            outcome => outcome.map(Some).map_err(unfinished(layer, repair)),
        }
    }
}

/// Every layer is checked, whatever those beneath it have lost.
pub(crate) async fn run(stack: &Stack, repair: bool) -> Result<CheckReport, Error> {
    let mut report = CheckReport { sound: true, ..CheckReport::default() };
    let started = stack.runtime.now();
    let done = |layer| tracing::info!(layer, after = ?(stack.runtime.now() - started), "checked");
    let outset = stack.group.outset().await?;
    let storage = stack.group.check(repair).await?;
    (report.files, report.extents) = (storage.files, storage.extents);
    for problem in storage.problems {
        report.note("storage", problem.description, problem.repaired);
    }
    for problem in stack.group.list().await?.iter().filter_map(|file| Role::of(file).err()) {
        report.note("storage", problem, false);
    }

    let check_pages = async || stack.pages.check(repair).await.map_err(unfinished("pages", repair));
    let mut pages = check_pages().await?;
    if let sheets @ 1.. = pages.bad_sheets {
        report.note(
            "pages",
            format!("{sheets} blocks of marks have a damaged or old copy"),
            repair,
        );
    }
    done("pages");
    let mut forest = stack.forest.check_all().await;
    if repair && !(pages.is_sound() && forest.as_ref().is_ok_and(|it| it.problems.is_empty())) {
        let lost = pages.problems.iter().filter(|it| !it.is_repaired).map(|it| it.page);
        // What keeps it from that is among the problems.
        if let Ok(count @ 1..) = stack.forest.repair_space(&Vec::from_iter(lost)).await {
            report.note("trees", format!("{count} pages without rows were lost or leaked"), true);
            (pages, forest) = (check_pages().await?, stack.forest.check_all().await);
        }
    }
    report.pages = pages.pages_checked;
    for problem in &pages.problems {
        let description = conclave_pages::Problem { is_repaired: false, ..*problem }.to_string();
        report.note("pages", description, problem.is_repaired);
    }
    if let unlisted @ 1.. = pages.problem_count - pages.problems.len() as u64 {
        report.note("pages", format!("{unlisted} more pages have such flaws"), pages.is_sound());
    }

    let forest = report.unless_damaged(("trees", repair), forest)?.unwrap_or_default();
    (report.trees, report.entries) = (forest.trees, forest.entries);
    forest.problems.into_iter().for_each(|problem| report.note("trees", problem, false));
    done("trees");
    check_runs(stack, repair, forest.marks, &mut report).await?;
    done("runs");
    let problems = report.unless_damaged(("tables", repair), stack.engine.check().await)?;
    problems.into_iter().flatten().for_each(|problem| report.note("tables", problem, false));
    done("tables");
    check_records(stack, repair, &mut report).await?;
    stack.runtime.probe("check: the logs are next");
    check_redo(stack, repair, &mut report).await?;
    report.unchecked_disks.extend(stack.group.disks_left_out_since(&outset).await?);
    report.unchecked_disks.sort_unstable();
    report.unchecked_disks.dedup();
    Ok(report)
}

async fn check_runs(
    stack: &Stack,
    repair: bool,
    marks: Vec<(TreeId, Marks)>,
    report: &mut CheckReport,
) -> Result<(), Error> {
    for (tree, marks) in marks {
        let problem = stack.compactor.check_marks(tree, marks).await;
        if let Some(problem) = report.unless_damaged(("runs", repair), problem)?.flatten() {
            report.note("runs", problem, false);
        }
    }
    let runs = stack.compactor.check(repair).await;
    let runs = report.unless_damaged(("runs", repair), runs)?.unwrap_or_default();
    (report.runs, report.run_bytes, report.unlisted_runs) = (runs.runs, runs.bytes, runs.unlisted);
    report.entries += runs.entries;
    runs.problems.into_iter().for_each(|it| report.note("runs", it.description, it.is_repaired));
    Ok(())
}

async fn check_records(stack: &Stack, repair: bool, report: &mut CheckReport) -> Result<(), Error> {
    for file in stack.group.list().await? {
        let name = &file.name;
        match records::check(&stack.database, (&file, records::WHOLE_FILE), repair).await {
            Ok(flaws) => {
                if let damaged @ 1.. = flaws.damaged {
                    report.note(
                        "stream",
                        format!("{damaged} blocks of {name:?} have a damaged copy"),
                        repair,
                    );
                }
                if flaws.has_gap {
                    report.note("stream", records::describe_gap(&file), false);
                }
            }
            Err(error) if report.sound => return Err(unfinished("stream", repair)(error)),
            Err(error) => {
                report.note("stream", format!("{name:?} cannot be checked: {error}"), false)
            }
        }
    }
    Ok(())
}

async fn check_redo(stack: &Stack, repair: bool, report: &mut CheckReport) -> Result<(), Error> {
    let files = stack.group.list().await?;
    let nodes: Vec<_> = files.iter().filter_map(|file| ring_of_file(&file.name)).collect();
    let checks = nodes.iter().map(|&node| stack.pages.check_ring(node, 0..u64::MAX, repair));
    let found = try_join_all(checks).await.map_err(unfinished("redo", repair))?;
    report.unchecked_disks.extend(found.iter().flat_map(|flaws| &flaws.unchecked_disks));
    for (node, flaws) in nodes.iter().zip(found).filter(|(_, flaws)| flaws.damaged > 0) {
        let description =
            format!("{} blocks of instance {node}'s log have a damaged copy", flaws.damaged);
        report.note("redo", description, repair);
    }
    Ok(())
}

fn unfinished<E: Display>(layer: &str, repair: bool) -> impl FnOnce(E) -> Error {
    let outcome = if repair { Error::Unknown } else { Error::Failed };
    move |error| outcome(format!("cannot finish checking the {layer}: {error}"))
}
