//! `conclave check`.

use std::fmt::Write;
use std::io::{IsTerminal, stderr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use conclave_instance::Directory;
use conclave_instance::admin::{Error, Session};
use conclave_instance::check::{self, CheckReport, Progress};
use conclave_runtime::{Runtime, Watched};
use conclave_types::NodeId;

use crate::serve::stop_requested;
use crate::{ERASE_LINE, print, print_json};

/// A check that is shorter leaves no bookmark, and says nothing of its progress.
const SAVE_PERIOD: Duration = Duration::from_secs(10);
const SAVES_PER_LOGGED_LINE: u32 = 6;

#[derive(clap::Args)]
pub struct Arguments {
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
    /// Repair what can be repaired from a sound copy.
    #[arg(long)]
    repair: bool,
    /// Serve pages again whose marks are damaged on too many vote disks. If a disk has also dropped a write of
    /// such a page, that write is lost.
    #[arg(long, requires = "repair")]
    trust_damaged_marks: bool,
    /// The instance that does all the work. By default all share it, but for the homes of busy tables.
    #[arg(long, value_name = "ID")]
    instance: Option<u16>,
    /// Leave out the runs and rows that an unfinished check has found sound.
    #[arg(long)]
    resume: bool,
    /// Where a check notes how far it has come. The default is `check.json` in the cluster's directory.
    #[arg(long, value_name = "FILE")]
    bookmark: Option<PathBuf>,
}

pub async fn run(runtime: &Runtime, directory: &Directory, arguments: Arguments) -> Result<()> {
    let (deployment, instance) = (directory.load()?, arguments.instance.map(NodeId));
    let path = arguments.bookmark.unwrap_or_else(|| directory.path().join("check.json"));
    let progress = Watched::new(Progress::default());
    if arguments.resume {
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
        let bookmark = read().with_context(|| format!("cannot resume from {}", path.display()))?;
        progress.update(|it| it.bookmark = bookmark);
        if let Some(age) = path.metadata()?.modified()?.elapsed().ok().map(crate::status::age) {
            eprintln!("Leaving out what a check had found sound {age} ago.");
        }
    } else if let Err(error) = std::fs::remove_file(&path)
        && path.exists()
    {
        // A later --resume would take it for this check's.
        return Err(error).context(format!("cannot remove the old bookmark {}", path.display()));
    }
    if arguments.trust_damaged_marks {
        let mut session = Session::attach(runtime, &deployment, instance).await?;
        eprintln!("Trusted the damaged marks of {} pages.", session.trust_damaged_marks().await?);
    }
    let (stop, mut is_saved) = (stop_requested()?, arguments.resume);
    let outcome = tokio::select! {
        biased;
        () = stop => Err(anyhow!("interrupted")),
        report = check::run(runtime, &deployment, (arguments.repair, instance), &progress) => {
            report.map_err(|error| match error {
                Error::Unknown(why) if !arguments.repair => Error::Failed(why).into(),
                error => error.into(),
            })
        }
        () = follow(runtime, &progress, (&path, &mut is_saved)) => unreachable!("it goes on for ever"),
    };
    if is_saved && stderr().is_terminal() {
        eprint!("{ERASE_LINE}");
    }
    // One whose bookmark was refused has not.
    let has_begun = progress.read(|it| it.total_bytes > 0);
    if outcome.is_err() && is_saved && has_begun && save(&progress, &path).is_ok() {
        eprintln!("conclave: to go on from here, run the command again with --resume");
    }
    let report = outcome?;
    if is_saved {
        _ = std::fs::remove_file(&path);
    }
    if arguments.json { print_json(&report) } else { print(describe(&report)?) }?;
    ensure!(report.sound, "the check found problems that remain");
    Ok(())
}

/// Saves the bookmark now and then, and says how far the check is.
async fn follow(
    runtime: &Runtime,
    progress: &Watched<Progress>,
    (path, is_saved): (&Path, &mut bool),
) {
    progress.wait_for(|it| (it.total_bytes > 0).then_some(())).await;
    let started = runtime.now();
    for tick in 0_u32.. {
        runtime.sleep(SAVE_PERIOD).await;
        match save(progress, path) {
            Ok(()) => *is_saved = true,
            Err(error) if tick == 0 => {
                eprintln!(
                    "conclave: cannot write {}, so this check cannot be resumed: {error}",
                    path.display()
                );
            }
            Err(_) => {}
        }
        let line = progress.read(|it| outlook(it, runtime.now() - started));
        if stderr().is_terminal() {
            eprint!("{ERASE_LINE}{line}");
        } else if tick.is_multiple_of(SAVES_PER_LOGGED_LINE) {
            eprintln!("{line}");
        }
    }
}

fn save(progress: &Watched<Progress>, path: &Path) -> Result<()> {
    let draft = path.with_added_extension("new");
    std::fs::write(&draft, progress.read(|it| serde_json::to_vec(&it.bookmark))?)?;
    Ok(std::fs::rename(draft, path)?)
}

fn outlook(progress: &Progress, elapsed: Duration) -> String {
    let &Progress { done_bytes: done, total_bytes: total, skipped_bytes: skipped, .. } = progress;
    let line = format!("Checked {}%", 100 * done / total);
    match done.saturating_sub(skipped) {
        0 => line,
        own => {
            let left = elapsed.mul_f64(total.saturating_sub(done) as f64 / own as f64);
            format!("{line}; about {} more", crate::status::age(left))
        }
    }
}

fn describe(report: &CheckReport) -> Result<String> {
    let CheckReport { files, extents, pages, trees, runs, entries, .. } = report;
    let mut text = format!(
        "Checked {files} files of {extents} extents, {pages} pages, {runs} runs, and {trees} trees of {entries} entries.\n"
    );
    for disk in &report.unchecked_disks {
        writeln!(text, "Disk {disk} was not online throughout, so its copies were left out.")?;
    }
    for problem in &report.problems {
        let outcome = if problem.repaired { " (repaired)" } else { "" };
        writeln!(text, "{}: {}{outcome}", problem.layer, problem.description)?;
    }
    if report.sound {
        writeln!(text, "All is sound.")?;
    }
    Ok(text)
}
