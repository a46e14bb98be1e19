//! A PostgreSQL server of the test's own.

use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

use crate::peer::Peer;

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65534;

pub struct Oracle {
    directory: TempDir,
    is_root: bool,
}

/// The release whose answers Conclave gives.
const RELEASE: u32 = 15;

/// In `POSTGRES_BIN`; or else of the nearest release that Debian has installed; or else on the path.
fn program(name: &str) -> PathBuf {
    let installed = std::fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let servers = installed.filter_map(|entry| {
        let (release, programs) =
            (entry.file_name().to_str()?.parse().ok()?, entry.path().join("bin"));
        programs.join("initdb").exists().then(|| (RELEASE.abs_diff(release), programs))
    });
    let chosen = std::env::var_os("POSTGRES_BIN").map(PathBuf::from);
    chosen.or(servers.min().map(|(_, programs)| programs)).unwrap_or_default().join(name)
}

impl Oracle {
    pub fn start() -> Self {
        let directory = tempfile::Builder::new().prefix("oracle-").tempdir().unwrap();
        let is_root = directory.path().metadata().unwrap().uid() == 0;
        if is_root {
            chown(&directory, Some(NOBODY), Some(NOBODY)).unwrap();
        }
        let oracle = Self { directory, is_root };
        assert!(oracle.run(
            "initdb",
            &["--no-sync", "--auth=trust", "--username=oracle", "--locale=C.UTF-8"]
        ));
        oracle.launch();
        oracle
    }

    fn launch(&self) {
        let settings = format!(
            "-k {} -c listen_addresses= -c fsync=off -c timezone=UTC -c jit=off -c wal_level=logical -c wal_retrieve_retry_interval=200",
            self.directory.path().display()
        );
        assert!(self.run("pg_ctl", &["start", "--log=log", "-o", &settings]));
    }

    /// It ends without warning, and then recovers.
    pub fn crash(&self) {
        assert!(self.run("pg_ctl", &["stop", "--mode=immediate"]));
        self.launch();
    }

    fn run(&self, name: &str, arguments: &[&str]) -> bool {
        let mut command = Command::new(program(name));
        command.args(arguments).current_dir(&self.directory).env_clear().env("PGDATA", "data");
        command.envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        if self.is_root {
            command.uid(NOBODY).gid(NOBODY);
        }
        let output = command.output().expect("PostgreSQL is installed, or POSTGRES_BIN is set");
        eprint!("{}", String::from_utf8_lossy(&output.stderr));
        output.status.success()
    }

    /// For a client's `--dbname`.
    pub fn address(&self) -> String {
        format!("host={} port=5432 user=oracle dbname=postgres", self.directory.path().display())
    }

    pub fn connect(&self) -> Peer {
        let mut peer =
            Peer::over(UnixStream::connect(self.directory.path().join(".s.PGSQL.5432")).unwrap());
        assert!(!peer.start("oracle", "postgres", "").is_error());
        peer
    }
}

impl Drop for Oracle {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log =
                std::fs::read_to_string(self.directory.path().join("log")).unwrap_or_default();
            eprint!("{}", &log[log.floor_char_boundary(log.len().saturating_sub(2000))..]);
        }
        self.run("pg_ctl", &["stop", "--mode=immediate"]);
    }
}
