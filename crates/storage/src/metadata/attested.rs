//! The versions of those blocks of checksums whose last write reached only two failure groups.
//!
//! Should one of the two drop that write, or rot, the other's copy is alone, and no disk can tell whether it is
//! current (invariant 10). The catalog is then the second witness. Each write of checksums notes its version
//! here before it ends, or else strikes out an earlier one. To forget a version is always safe.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::map::FileId;

/// For some blocks of a file of checksums, the version just written, or `None` if enough disks have it.
pub(crate) type Attestation = Vec<(u64, Option<u64>)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attested(BTreeMap<(FileId, u64), u64>);

impl Attested {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// No write of that block with a later version has ended.
    pub fn version_of(&self, file: FileId, block: u64) -> Option<u64> {
        self.0.get(&(file, block)).copied()
    }

    /// Beyond the `most` that may be kept, the older half is forgotten.
    pub fn note(&mut self, file: FileId, news: &Attestation, most: usize) {
        for &(block, version) in news {
            match version {
                Some(version) => self.0.insert((file, block), version),
                None => self.0.remove(&(file, block)),
            };
        }
        while self.0.len() > most {
            let mut versions = Vec::from_iter(self.0.values().copied());
            let median = *versions.select_nth_unstable(self.0.len() / 2).1;
            self.0.retain(|_, version| *version > median);
        }
    }

    pub fn forget_from(&mut self, file: FileId, first: u64) {
        self.0.retain(|&(owner, block), _| owner != file || block < first);
    }
}
