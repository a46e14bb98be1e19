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

    /// The same cluster at other addresses, with no disks yet and nothing started.
    #[must_use]
    pub fn twin(&self) -> Self {
        let (path, host) = (self.root.path().join("twin"), &self.sql_address(1).host);
        fs::create_dir(&path).expect("a directory");
        let config = self.config().to_toml().replace(host, "127.0.0.1");
        fs::write(path.join("cluster.toml"), config).expect("it is ours");
        let secrets = self.directory().join("secrets");
        std::os::unix::fs::symlink(secrets, path.join("secrets")).expect("a link");
        let mut twin = Self::adopt(self.program(), &path);
        twin.options.bugs.clone_from(&self.options.bugs);
        twin
    }
}
