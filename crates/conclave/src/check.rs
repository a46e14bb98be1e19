//! `conclave check`.

use std::fmt::Write;

use anyhow::{Result, ensure};
use conclave_instance::Directory;
use conclave_instance::admin::{Error, Session};
use conclave_instance::check::CheckReport;
use conclave_runtime::Runtime;
use conclave_types::NodeId;

use crate::{print, print_json};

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
    /// The instance that does the work. The default is any.
    #[arg(long, value_name = "ID")]
    instance: Option<u16>,
}

pub async fn run(runtime: &Runtime, directory: &Directory, arguments: Arguments) -> Result<()> {
    let mut session =
        Session::attach(runtime, &directory.load()?, arguments.instance.map(NodeId)).await?;
    if arguments.trust_damaged_marks {
        eprintln!("Trusted the damaged marks of {} pages.", session.trust_damaged_marks().await?);
    }
    let report = session.check(arguments.repair).await.map_err(|error| match error {
        Error::Unknown(why) if !arguments.repair => Error::Failed(why),
        error => error,
    })?;
    if arguments.json { print_json(&report) } else { print(describe(&report)?) }?;
    ensure!(report.sound, "the check found problems that remain");
    Ok(())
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
