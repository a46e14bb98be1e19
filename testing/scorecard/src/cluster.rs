//! A fresh cluster of any version, seen only through its commands.
//!
//! The testbed will not do here: it writes `cluster.toml` and reads `status` with this version's
//! own types, which an older binary need not share.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use conclave_bench::Target;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::Options;

pub(crate) struct Cluster {
    program: PathBuf,
    directory: PathBuf,
    /// `conclave up`, in the foreground so that Ctrl-C stops the cluster too.
    launcher: Child,
}

/// What the scorecard needs of `status --json`.
#[derive(Debug, Deserialize)]
pub(crate) struct Status {
    pub instances: Vec<Instance>,
    pub disks: Vec<Disk>,
    pub history: Vec<Epoch>,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Instance {
    id: u16,
    sql: String,
    pub pid: Option<Process>,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Disk {
    pub pid: Option<Process>,
    pub counters: Option<Counters>,
}

/// The work of a disk since its server started.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Counters {
    pub reads: u64,
    pub writes: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Epoch {
    pub evicts: bool,
}

#[derive(Deserialize)]
struct Top {
    instances: Vec<Role>,
}

#[derive(Deserialize)]
struct Role {
    id: u16,
    is_hub: bool,
}

impl Cluster {
    /// Returns once every instance serves.
    pub fn start(options: &Options, program: &Path, cache: Option<&str>) -> Result<Self> {
        let directory = options.scratch().join(format!("scorecard-cluster-{}", options.port));
        // An interrupted run leaves its files behind.
        let _ = fs::remove_dir_all(&directory);
        let complaints = options.results.join("up.log");
        let Options { instances, disks, port, .. } = options;
        let launcher = Command::new(program)
            .args(format!("up --instances {instances} --disks {disks} --port {port}").split(' '))
            .args(cache.into_iter().flat_map(|size| ["--cache", size]))
            .env("CONCLAVE_DIR", &directory)
            .stdout(Stdio::piped())
            .stderr(File::create(&complaints)?)
            .spawn()
            .with_context(|| format!("cannot run {}", program.display()))?;
        let mut cluster = Self { program: program.into(), directory, launcher };
        // It prints how to connect once all serve, and ends if they do not.
        let output = cluster.launcher.stdout.as_mut().expect("its output is a pipe");
        let has_started = BufReader::new(output).read_line(&mut String::new())? > 0;
        ensure!(has_started, "the cluster did not start: {}", fs::read_to_string(complaints)?);
        Ok(cluster)
    }

    pub fn status(&self) -> Result<Status> {
        self.ask_for_json("status --json")
    }

    pub fn target(&self) -> Result<Target> {
        let exports = self.ask("env")?;
        let variable = |name| {
            let value = exports.split_whitespace().find_map(|word| word.strip_prefix(name));
            value.map(String::from).with_context(|| format!("env does not give {name}"))
        };
        Ok(Target {
            hosts: self.status()?.instances.into_iter().map(|instance| instance.sql).collect(),
            user: variable("PGUSER=")?,
            password: variable("PGPASSWORD=")?,
            database: variable("PGDATABASE=")?,
            authority: None,
        })
    }

    pub fn hub(&self) -> Result<Process> {
        let top: Top = self.ask_for_json("top --once --json --interval 100ms")?;
        let hub = top.instances.iter().find(|role| role.is_hub).context("there is no hub")?;
        let instance = self.status()?.instances.into_iter().find(|it| it.id == hub.id);
        instance.and_then(|instance| instance.pid).context("the hub is not running")
    }

    /// Copies the processes' logs into `place`.
    pub fn keep_logs(&self, place: &Path) -> Result<()> {
        fs::create_dir_all(place)?;
        for log in fs::read_dir(self.directory.join("logs"))? {
            let log = log?;
            fs::copy(log.path(), place.join(log.file_name()))?;
        }
        Ok(())
    }

    fn ask(&self, arguments: &str) -> Result<String> {
        let mut command = Command::new(&self.program);
        let output =
            command.args(arguments.split(' ')).env("CONCLAVE_DIR", &self.directory).output()?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{arguments} failed: {complaint}");
        Ok(String::from_utf8(output.stdout)?)
    }

    fn ask_for_json<T: DeserializeOwned>(&self, arguments: &str) -> Result<T> {
        serde_json::from_str(&self.ask(arguments)?)
            .with_context(|| format!("cannot understand the output of {arguments}"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // A clean stop would first write out the caches, to disks that are about to be deleted.
        if let Ok(Status { instances, disks, .. }) = self.status() {
            let pids = instances.iter().map(|it| it.pid).chain(disks.iter().map(|it| it.pid));
            pids.flatten().for_each(|process| drop(process.signal(Signal::KILL)));
        }
        drop((self.ask("down"), self.launcher.kill(), self.launcher.wait()));
        let _ = fs::remove_dir_all(&self.directory);
    }
}

/// One of the cluster's processes, by its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct Process(i32);

impl Process {
    pub fn signal(self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_raw(self.0).context("a process has the id 0")?, signal)?)
    }

    pub fn pause_for(self, duration: Duration) -> Result<()> {
        self.signal(Signal::STOP)?;
        std::thread::sleep(duration);
        self.signal(Signal::CONT)
    }

    /// Since it started, in the kernel too. `None` if it has ended.
    pub fn processor_time(self) -> Option<Duration> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.0)).ok()?;
        // After the name, which may hold spaces, come 11 fields and then utime and stime: proc(5).
        let times = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
        let ticks = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<u64>>()?;
        Some(Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()))
    }

    /// The most bytes that it has had resident.
    pub fn peak_memory(self) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0)).ok()?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    }
}
