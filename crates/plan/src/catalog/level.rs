//! Keeps out of the database what the previous release could not load, for as long as that may still run.

use conclave_types::Level;
use conclave_value::Result;

use crate::stop::error;

/// Refuses `what` unless the cluster has the `level` of this release.
pub fn require_finalized(level: Level, what: &str) -> Result<()> {
    match level >= Level::V0_6 {
        true => Ok(()),
        false => Err(error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "{what} must wait until the upgrade is finalized"
        )
        .with_hint("Run `conclave upgrade finalize`.")),
    }
}
