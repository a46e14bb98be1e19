//! Verifying every layer of a running cluster, from the bottom up.

use conclave_types::DiskId;
use serde::{Deserialize, Serialize};

use crate::Stack;
use crate::admin::Error;

/// What a check looked at, and what it found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckReport {
    /// Whether nothing is wrong any more.
    pub sound: bool,
    pub files: u64,
    pub extents: u64,
    /// Those that were not online, so that their copies could not be looked at.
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
}

pub(crate) async fn run(stack: &Stack, repair: bool) -> Result<CheckReport, Error> {
    let mut report = CheckReport { sound: true, ..CheckReport::default() };
    let storage = stack.group.check(repair).await?;
    (report.files, report.extents) = (storage.files, storage.extents);
    report.unchecked_disks = storage.unchecked_disks;
    for problem in storage.problems {
        report.note("storage", problem.description, problem.repaired);
    }
    Ok(report)
}
