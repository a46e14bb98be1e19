//! Clusters whose directory and disks were made elsewhere.

use std::fs;
use std::path::{Path, PathBuf};

use conclave_instance::Directory;

use crate::{Testbed, claim_subnet};

impl Testbed {
    /// Moves the stopped cluster in the directory `path` into a testbed, and starts nothing. Only the
    /// hosts in its `cluster.toml` change.
    pub fn adopt(program: impl Into<PathBuf>, path: &Path) -> Self {
        let ((subnet, claim), config) = (claim_subnet(), path.join("cluster.toml"));
        let text = fs::read_to_string(&config).expect("a cluster's directory");
        fs::write(config, text.replace("127.0.0.1", &format!("{subnet}.1"))).expect("it is ours");
        let mut testbed = Self::attach(program, Directory::new(path));
        testbed.directory = Directory::new(testbed.root.path().join("cluster"));
        fs::rename(path, testbed.directory()).expect("both are temporary directories");
        testbed.claim = Some(claim);
        testbed
    }
}
