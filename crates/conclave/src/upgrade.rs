//! `conclave upgrade`.

use anyhow::{Context, Result, anyhow};
use conclave_instance::{Directory, Settings};
use conclave_runtime::Runtime;
use conclave_upgrade::Outcome;

use crate::serve::stop_requested;
use crate::{local, print};

/// So that sending and receiving go on while blocks are converted.
const THREADS: usize = 4;

pub fn run(directory: &Directory) -> Result<()> {
    Runtime::run(THREADS, async |runtime| {
        let (started, stop) = (runtime.now(), stop_requested()?);
        let outcome = tokio::select! {
            biased;
            () = stop => Err(anyhow!("interrupted; run the command again")),
            outcome = upgrade(&runtime, directory) => outcome,
        };
        let seconds = (runtime.now() - started).as_secs_f64();
        match outcome.context("cannot upgrade")? {
            Outcome::Upgraded => print(format_args!("Upgraded the disks in {seconds:.1} s.\n"))?,
            Outcome::NothingToDo => {
                return print("This release can serve these disks already.\n");
            }
        }
        print(
            "Start it with `conclave up`, or with `conclave instance ID` on each machine.\nThen run `conclave upgrade finalize`.\n",
        )
    })?
}

async fn upgrade(runtime: &Runtime, directory: &Directory) -> Result<Outcome> {
    let deployment = crate::secrets::load_and_follow(runtime, directory)?;
    let settings = Settings::of(&deployment.config, &deployment.config.instances[0]);
    // Those of the old release cannot be asked, and nor can its disk servers.
    let runs = |it: &&_| local::Process::instance(directory, it).pid().is_some();
    if let Some(instance) = deployment.config.instances.iter().find(runs) {
        return Err(conclave_upgrade::Error::StillRunning(instance.id).into());
    }
    // A server would put a blank file in the place of a disk that is not mounted.
    let exists = |disk: &_| directory.disk_path(disk).exists();
    let _disks = local::borrow_disks(runtime, directory, &deployment, exists).await?;
    Ok(conclave_upgrade::upgrade(runtime, &deployment, &settings).await?)
}
