//! Gives an import up, and leaves the source as it was.

use anyhow::{Result, bail, ensure};

use crate::client::Client;
use crate::{Attempt, Import, fence, say, source};

pub fn run(attempt: &mut Attempt) -> Result<()> {
    let Attempt { import, source, target, state, .. } = attempt;
    state.set_phase(target, "abandoned")?;
    fence::open(source, &state.name, &import.cluster)?;
    clear(source, &state.name)?;
    target.query("DROP SCHEMA conclave_import CASCADE")?;
    say("Abandoned. The source is as it was. The tables here are incomplete: drop them.");
    Ok(())
}

/// For a cluster that is away, or has forgotten the import, as `cause` says. Only the cluster knows
/// whether a switch has committed, so a fence that is closed stays.
pub fn without_cluster(import: &Import, source: &mut Client, cause: anyhow::Error) -> Result<()> {
    let names = fence::names(source, &import.cluster)?;
    if names.is_empty() {
        bail!(cause);
    }
    for name in names {
        source::lock(source, &name)?;
        ensure!(
            fence::is_open(source, &name)?,
            "{cause:#}, and the database may have moved already. To let the source take writes all \
             the same, run DROP SCHEMA {name} CASCADE there, and drop the slot and the publication \
             of that name"
        );
        clear(source, &name)?;
    }
    eprintln!("Only the source was changed: {cause:#}.");
    say(
        "Abandoned. The source is as it was. If the cluster has the schema conclave_import, drop it and the tables.",
    );
    Ok(())
}

fn clear(source: &mut Client, name: &str) -> Result<()> {
    source::stop_publishing(source, name)?;
    fence::remove(source, name)
}
