//! Adding, replacing and removing disks, by the operator's own commands.
//!
//! The links of a disk that is added have no relays, so they cannot be cut. With
//! [`Options::cuttable`](crate::Options) the instances keep their first `cluster.toml`, like hosts
//! that an operator has forgotten, until [`Testbed::sync_hosts`].

use std::process::{Child, Stdio};

use conclave_types::DiskId;

use crate::{Process, Testbed};

/// A `conclave disks` command that is running. Dropping this interrupts it, but not the cluster.
pub struct Reshaping<'a> {
    testbed: &'a Testbed,
    command: Child,
}

impl Testbed {
    /// `more` are further arguments, such as `["--rate", "8MiB"]`.
    pub fn add_disk(&self, new: u16, more: &[&str]) -> Reshaping<'_> {
        self.reshape(&[&["add", &new.to_string()], more].concat(), Some(new))
    }

    pub fn replace_disk(&self, old: u16, new: u16, more: &[&str]) -> Reshaping<'_> {
        let arguments = ["replace", &old.to_string(), "--with", &new.to_string()];
        self.reshape(&[&arguments, more].concat(), Some(new))
    }

    pub fn remove_disk(&self, old: u16, more: &[&str]) -> Reshaping<'_> {
        self.reshape(&[&["remove", &old.to_string()], more].concat(), None)
    }

    /// Runs `disks sync` wherever an instance has a `cluster.toml` of its own.
    pub fn sync_hosts(&self) {
        for host in self.instances().into_iter().filter(|_| self.network.is_some()) {
            let directory = self.root.path().join(host.to_string());
            self.succeed(["disks", "sync", "--dir", &directory.to_string_lossy()]);
        }
    }

    /// Starts the command and, once that has configured it, the server of the `new` disk.
    fn reshape(&self, arguments: &[&str], new: Option<u16>) -> Reshaping<'_> {
        let mut command = self.command([&["disks"], arguments].concat());
        let command = command.stdout(Stdio::null()).spawn().expect("the program can be run");
        let mut reshaping = Reshaping { testbed: self, command };
        if let Some(new) = new.filter(|new| self.pid(Process::Disk(*new)).is_none()) {
            self.await_until(&format!("disk {new} is configured"), || {
                assert!(!reshaping.has_ended(), "disk {new} was not added");
                self.config().disk(DiskId(new)).map(drop)
            });
            self.launch(Process::Disk(new));
        }
        reshaping
    }
}

impl Reshaping<'_> {
    pub fn has_ended(&mut self) -> bool {
        self.command.try_wait().expect("a child can be waited for").is_some()
    }

    /// Waits for the command, which must succeed, and kills the servers of the disks that have gone.
    pub fn finish(mut self) {
        let testbed = self.testbed;
        testbed.await_until("the disks have changed", || self.has_ended().then_some(()));
        assert!(self.command.wait().is_ok_and(|status| status.success()), "the command failed");
        let (disks, running) =
            (testbed.disks(), Vec::from_iter(testbed.children.lock().keys().copied()));
        let is_gone = |it: &Process| matches!(it, Process::Disk(_)) && !disks.contains(it);
        running.into_iter().filter(is_gone).for_each(|disk| testbed.kill(disk));
    }
}

impl Drop for Reshaping<'_> {
    fn drop(&mut self) {
        drop((self.command.kill(), self.command.wait()));
    }
}
