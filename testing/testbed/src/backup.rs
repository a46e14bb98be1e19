//! Backups, and clusters that are restored from them.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use rustix::process::Signal;

use crate::{Options, Testbed, signal};

impl Testbed {
    /// Takes a backup into the directory `path`, or finishes one there.
    pub fn back_up(&self, path: &Path) {
        self.succeed([OsStr::new("backup"), path.as_os_str()]);
    }

    /// Starts a backup that reads so many bytes of pages each second. The caller waits for it, or
    /// kills it; its output is piped.
    pub fn start_backup(&self, path: &Path, bytes_per_second: u64) -> Child {
        let mut command = self.command([OsStr::new("backup"), path.as_os_str()]);
        command.arg(format!("--rate={bytes_per_second}"));
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command.spawn().expect("the program can be run")
    }

    /// Keeps a command that has been started paused while `meanwhile` runs.
    pub fn silence_command(&self, command: &Child, meanwhile: impl FnOnce()) {
        signal(command.id(), Signal::STOP);
        meanwhile();
        signal(command.id(), Signal::CONT);
    }

    /// Asks a command that has been started to end.
    pub fn terminate_command(&self, command: &Child) {
        signal(command.id(), Signal::TERM);
    }

    pub fn hang_up_on(&self, command: &Child) {
        signal(command.id(), Signal::HUP);
    }

    /// Runs `verify-backup`, which needs no cluster. An error is the reason that it gave.
    pub fn verify_backup(&self, path: &Path) -> Result<(), String> {
        self.outcome_of("verify-backup", path)
    }

    /// Runs `restore`, having started the disks that are not running, and starts no instance.
    pub fn try_restore(&self, path: &Path) -> Result<(), String> {
        let absent = self.disks().into_iter().filter(|&disk| self.pid(disk).is_none());
        absent.for_each(|disk| self.launch(disk));
        self.outcome_of("restore", path)
    }

    /// Like [`Testbed::start`], with the database of a backup in place of an empty one.
    pub fn restore(program: impl Into<PathBuf>, options: Options, path: &Path) -> Self {
        let testbed = Self::new(program, options);
        testbed.try_restore(path).unwrap_or_else(|why| panic!("{why}"));
        testbed.instances().into_iter().for_each(|instance| testbed.launch(instance));
        testbed.await_all_serving();
        testbed
    }

    fn outcome_of(&self, command: &str, path: &Path) -> Result<(), String> {
        let output = self.run([OsStr::new(command), path.as_os_str()], &[]);
        let why = || String::from_utf8_lossy(&output.stderr).into_owned();
        output.status.success().then_some(()).ok_or_else(why)
    }
}
