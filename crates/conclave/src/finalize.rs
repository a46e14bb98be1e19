//! `conclave upgrade finalize`: the end of a rolling upgrade, and of the way back.

use anyhow::Result;
use conclave_instance::Directory;
use conclave_instance::standby::finalize_after_standbys;
use conclave_runtime::Runtime;

use crate::print;

#[derive(clap::Subcommand)]
pub enum Step {
    /// End a rolling upgrade, once every instance and disk server runs this release. There is then no
    /// way back, even if this command is interrupted: run it again.
    Finalize,
}

pub async fn run(runtime: &Runtime, directory: &Directory) -> Result<()> {
    let level = finalize_after_standbys(runtime, &directory.load()?).await?;
    print(format_args!("The cluster is at level {level}, and refuses releases that lack it.\n"))
}
