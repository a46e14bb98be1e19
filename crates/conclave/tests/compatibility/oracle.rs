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
    /// Without one it has only its socket.
    port: Option<u16>,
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
        Self::start_on(None)
    }

    /// It also serves at [`Self::url`].
    pub fn start_with_tcp() -> Self {
        Self::start_on(Some(conclave_testbed::claim_port()))
    }

    fn start_on(port: Option<u16>) -> Self {
        let directory = tempfile::Builder::new().prefix("oracle-").tempdir().unwrap();
        let is_root = directory.path().metadata().unwrap().uid() == 0;
        if is_root {
            chown(&directory, Some(NOBODY), Some(NOBODY)).unwrap();
        }
        let oracle = Self { directory, is_root, port };
        assert!(oracle.run(
            "initdb",
            &["--no-sync", "--auth=trust", "--username=oracle", "--locale=C.UTF-8"]
        ));
        oracle.launch("");
        oracle
    }

    fn launch(&self, more: &str) {
        let settings = format!(
            "-k {} -p {} -c listen_addresses={} -c fsync=off -c timezone=UTC -c jit=off -c wal_level=logical -c wal_retrieve_retry_interval=200 {more}",
            self.directory.path().display(),
            self.port(),
            self.port.map_or("", |_| "127.0.0.1")
        );
        assert!(self.run("pg_ctl", &["start", "--log=log", "-o", &settings]));
    }

    /// It ends without warning, and then recovers.
    pub fn crash(&self) {
        self.crash_into("");
    }

    /// The same, and it starts with these options.
    pub fn crash_into(&self, options: &str) {
        assert!(self.run("pg_ctl", &["stop", "--mode=immediate"]));
        self.launch(options);
    }

    /// It stops cleanly, which must take under a minute.
    pub fn restart(&self) {
        assert!(self.run("pg_ctl", &["stop", "--mode=fast", "--timeout=60"]));
        self.launch("");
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
        let (host, port) = (self.directory.path().display(), self.port());
        format!("host={host} port={port} user=oracle dbname=postgres")
    }

    pub fn url(&self) -> String {
        format!("postgres://oracle@127.0.0.1:{}/postgres", self.port.expect("it has TCP"))
    }

    fn port(&self) -> u16 {
        self.port.unwrap_or(5432)
    }

    pub fn connect(&self) -> Peer {
        let mut peer = Peer::over(
            UnixStream::connect(self.directory.path().join(format!(".s.PGSQL.{}", self.port())))
                .unwrap(),
        );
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
