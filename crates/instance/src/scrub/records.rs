//! The files that are rows of records: those of the change stream, and stranded redo.

use std::ops::Range;

use anyhow::Result;
use conclave_storage::{FileMap, Flaws};
use conclave_transaction::Database;

use crate::role::Role;

pub(crate) const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// Has the owner look at every copy of what counts, at least in these `blocks`. It passes over files of other roles.
pub(crate) async fn check(
    database: &Database,
    (file, blocks): (&FileMap, Range<u64>),
    repair: bool,
) -> Result<Flaws> {
    let (pages, name) = (database.forest().pages(), &file.name);
    let checking = async {
        Ok(match Role::of(file) {
            Ok(Role::StrandedRedo) => pages.check_stranded_redo(name, repair).await?,
            Ok(Role::Stream) => {
                conclave_standby::check_stream_file(database, (name, blocks), repair).await?
            }
            _ => Flaws::default(),
        })
    };
    match Box::pin(checking).await {
        Err(_) if !pages.group().names(name).await?.contains(name) => Ok(Flaws::default()),
        outcome => outcome,
    }
}

pub(crate) fn describe_gap(file: &FileMap) -> String {
    format!("a part of {:?} that is still needed is sound on no disk that is online", file.name)
}
