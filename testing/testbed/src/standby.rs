//! A second cluster that follows the first.

use std::process::{Child, Command, Stdio};

use crate::{Options, Testbed};

/// A command that is killed when this is dropped.
pub struct Running(Child);

impl Running {
    pub fn start(mut command: Command) -> Self {
        Self(
            command
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn()
                .expect("the program can be run"),
        )
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

impl Testbed {
    /// Makes a standby of this cluster, and waits until every instance of that serves.
    #[must_use]
    pub fn create_standby(&self, options: Options) -> Self {
        let standby = Self::new(self.program(), options);
        standby.disks().into_iter().for_each(|disk| standby.launch(disk));
        let output = standby.with_peer("create", self).arg(standby.scratch_path("base")).output();
        let output = output.expect("the program can be run");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        standby.instances().into_iter().for_each(|instance| standby.launch(instance));
        standby.await_all_serving();
        standby
    }

    /// Runs a subcommand of `standby`, and returns what it printed, or else the reason that it gave.
    pub fn standby_command(&self, name: &str, peer: &Self) -> Result<String, String> {
        let output = self.with_peer(name, peer).output().expect("the program can be run");
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if output.status.success() { Ok(said) } else { Err(said) }
    }

    pub fn start_standby_command(&self, name: &str, peer: &Self) -> Running {
        Running::start(self.with_peer(name, peer))
    }

    fn with_peer(&self, name: &str, peer: &Self) -> Command {
        let mut command = self.command(["standby", name, "--peer"]);
        command.arg(peer.directory());
        command
    }
}
