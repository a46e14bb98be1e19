//! The processes that `up` starts, and how other commands find them.
//!
//! Each has a file `run/NAME.pid`, which it holds open and locked as its standard input. The lock
//! ends with the process, however that ends, so a stale id is never believed.

use std::fmt;
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use conclave_instance::Directory;
use conclave_instance::config::{Address, Config, DiskConfig, InstanceConfig};
use rustix::process::{Pid, Signal, kill_process};

#[derive(Clone)]
pub struct Process {
    directory: Directory,
    command: &'static str,
    id: u16,
    pub address: Address,
}

impl Process {
    pub fn disk(directory: &Directory, disk: &DiskConfig) -> Self {
        Self {
            directory: directory.clone(),
            command: "disk",
            id: disk.id.0,
            address: disk.address.clone(),
        }
    }

    pub fn instance(directory: &Directory, instance: &InstanceConfig) -> Self {
        let address = instance.admin.clone();
        Self { directory: directory.clone(), command: "instance", id: instance.id.0, address }
    }

    pub fn disks(directory: &Directory, config: &Config) -> Vec<Self> {
        config.disks.iter().map(|disk| Self::disk(directory, disk)).collect()
    }

    pub fn instances(directory: &Directory, config: &Config) -> Vec<Self> {
        config.instances.iter().map(|instance| Self::instance(directory, instance)).collect()
    }

    /// Its id, if `up` started it and it is still running.
    pub fn pid(&self) -> Option<u32> {
        let path = self.file("run", "pid");
        let running =
            matches!(File::open(&path).ok()?.try_lock_shared(), Err(TryLockError::WouldBlock));
        running.then(|| fs::read_to_string(&path).ok()?.trim().parse().ok())?
    }

    /// Does nothing unless it is running.
    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid().and_then(|pid| Pid::from_raw(pid.try_into().ok()?)) {
            let _ = kill_process(pid, signal);
        }
    }

    /// Starts it, unless someone else holds its lock.
    pub fn start(&self) -> Result<Option<Child>> {
        self.start_with(&[])
    }

    /// The same for a disk server that must not outlive this command, even if that is killed.
    pub fn borrow(&self) -> Result<Option<Child>> {
        self.start_with(&["--borrower", &std::process::id().to_string()])
    }

    fn start_with(&self, flags: &[&str]) -> Result<Option<Child>> {
        let open = |path: PathBuf| {
            fs::create_dir_all(path.parent().expect("a file in a directory"))
                .and_then(|()| OpenOptions::new().create(true).read(true).append(true).open(&path))
                .with_context(|| format!("cannot write {}", path.display()))
        };
        let mut pid_file = open(self.file("run", "pid"))?;
        match pid_file.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            locked => locked?,
        }
        pid_file.set_len(0)?;
        let child = Command::new(std::env::current_exe()?)
            .args([self.command, &self.id.to_string(), "--dir"])
            .arg(self.directory.path())
            .args(flags)
            .stdin(pid_file.try_clone()?)
            .stdout(Stdio::null())
            .stderr(open(self.log_path())?)
            // Out of reach of the terminal's Ctrl-C, so that they can be stopped in order.
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start {self}"))?;
        pid_file.write_all(format!("{}\n", child.id()).as_bytes())?;
        Ok(Some(child))
    }

    pub fn log_path(&self) -> PathBuf {
        self.file("logs", "log")
    }

    fn file(&self, folder: &str, extension: &str) -> PathBuf {
        self.directory.path().join(format!("{folder}/{}-{}.{extension}", self.command, self.id))
    }
}

impl fmt::Display for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.command, self.id)
    }
}
