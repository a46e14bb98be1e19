//! An instance's part in a check: the requests that it answers.

use conclave_compaction::Problem;
use conclave_pages::ring_of_file;
use conclave_runs::RunMeta;
use conclave_session::check::{Failure, Listed, Opening, Part};
use conclave_transaction::ExportedSnapshot;
use conclave_tree::{Marks, TreeId};
use conclave_types::codec;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::{CheckReport, unfinished};
use crate::Stack;
use crate::admin::Error;
use crate::role::Role;
use crate::scrub::records;

/// Commands send these from level 6 on. Each may be sent again, to any instance.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered with a [`Capacity`].
    Capacity,
    /// Checks all beneath the runs. Answered with a [`Survey`].
    Survey {
        repair: bool,
    },
    /// Answered with a report of only these.
    Runs {
        repair: bool,
        runs: Vec<(TreeId, RunMeta)>,
    },
    /// Its snapshot is held for as long as the connection lasts.
    Open(Opening),
    Part(Part),
    /// Checks the stream and the logs. Answered with the whole report.
    Conclude {
        repair: bool,
        report: CheckReport,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Capacity {
    /// Half of its threads are left to its clients.
    pub tasks: usize,
    /// Whether payments pass through it.
    pub is_busy: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Survey {
    pub report: CheckReport,
    pub identity: u32,
    pub runs: Vec<(TreeId, RunMeta)>,
    pub tables: Vec<Listed>,
}

pub(crate) async fn answer(
    stack: &Stack,
    request: Request,
    held: &mut Option<ExportedSnapshot>,
) -> Result<Vec<u8>, Error> {
    let (group, engine) = (&stack.group, &stack.engine);
    Ok(match request {
        Request::Capacity => {
            let tasks = stack.forest.check_tasks().min(stack.runtime.parallelism() / 2).max(1);
            codec::encode(&Capacity { tasks, is_busy: stack.membership.is_pivotal() })
        }
        Request::Survey { repair } => {
            let (outset, mut survey) = (group.outset().await?, survey(stack, repair).await?);
            survey.report.leave_out(group.disks_left_out_since(&outset).await?);
            codec::encode(&survey)
        }
        Request::Runs { repair, runs } => {
            let (outset, mut report) = (group.outset().await?, CheckReport::default());
            for (tree, run) in runs {
                let problem = stack.compactor.check_run(format!("tree {tree}"), run, repair).await;
                if let Some(it) = problem.map_err(|error| Error::Failed(error.to_string()))? {
                    report.note("runs", it.description, it.is_repaired);
                }
            }
            report.leave_out(group.disks_left_out_since(&outset).await?);
            codec::encode(&report)
        }
        Request::Open(opening) => {
            let opened = engine.open_check(opening).await;
            let hold = |(snapshot, opened)| {
                *held = Some(snapshot);
                opened
            };
            codec::encode(&opened.map(|opened| opened.map(hold)))
        }
        Request::Part(part) => {
            stack.runtime.probe("check: a part of a table is next");
            codec::encode(&engine.check_part(part).await)
        }
        Request::Conclude { repair, mut report } => {
            let outset = group.outset().await?;
            check_records(stack, repair, &mut report).await?;
            let kept = check_kept_runs(stack, repair).await;
            for it in report.unless_damaged(("runs", repair), kept)?.into_iter().flatten() {
                report.note("runs", it.description, it.is_repaired);
            }
            stack.runtime.probe("check: the logs are next");
            check_redo(stack, repair, &mut report).await?;
            report.leave_out(group.disks_left_out_since(&outset).await?);
            codec::encode(&report)
        }
    })
}

async fn survey(stack: &Stack, repair: bool) -> Result<Survey, Error> {
    let mut report = CheckReport { sound: true, ..CheckReport::default() };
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
    let runs = list_runs(stack, repair, forest.marks, &mut report).await?;
    let describe =
        |(Failure::SnapshotLost(why) | Failure::Unreadable(why) | Failure::Other(why))| why;
    let tables = stack.engine.tables_to_check().await.map_err(describe);
    let tables = report.unless_damaged(("tables", repair), tables)?.unwrap_or_default();
    Ok(Survey { report, identity: stack.group.identity(), runs, tables })
}

async fn list_runs(
    stack: &Stack,
    repair: bool,
    marks: Vec<(TreeId, Marks)>,
    report: &mut CheckReport,
) -> Result<Vec<(TreeId, RunMeta)>, Error> {
    for (tree, marks) in marks {
        let problem = stack.compactor.check_marks(tree, marks).await;
        if let Some(problem) = report.unless_damaged(("runs", repair), problem)?.flatten() {
            report.note("runs", problem, false);
        }
    }
    let runs = stack.compactor.runs_to_check(repair).await;
    let runs = report.unless_damaged(("runs", repair), runs)?.unwrap_or_default();
    (report.runs, report.unlisted_runs) = (runs.listed.len() as u64, runs.unlisted.len() as u64);
    for (_, run) in &runs.listed {
        report.run_bytes += run.bytes();
        report.entries += run.digest.entries;
    }
    runs.problems.into_iter().for_each(|problem| report.note("runs", problem, false));
    Ok(runs.listed)
}

/// Those that no tree lists any more, and that an archive, a standby cluster or a slot has yet to copy.
async fn check_kept_runs(stack: &Stack, repair: bool) -> anyhow::Result<Vec<Problem>> {
    let mut problems = Vec::new();
    for id in stack.compactor.runs_to_check(false).await?.unlisted {
        if let Some(run) = conclave_stream::kept_run(&stack.database, id).await? {
            let meta = run.meta().clone();
            problems.extend(stack.compactor.check_run("the change stream", meta, repair).await?);
        }
    }
    Ok(problems)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Request, (Survey, Capacity));
    }
}
