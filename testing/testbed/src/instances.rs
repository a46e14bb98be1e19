//! What an operator does to instances.

use std::process::{Child, ExitStatus};

use conclave_instance::status::InstanceState;
use rustix::process::Signal;

use crate::{Process, Testbed, signal};

/// An instance that has been sent SIGTERM.
pub struct Drain<'a> {
    testbed: &'a Testbed,
    process: Process,
    child: Child,
}

impl Drain<'_> {
    pub fn finish(mut self) -> ExitStatus {
        self.testbed.await_end(self.process, &mut self.child)
    }

    pub fn kill(mut self) {
        self.child.kill().expect("a child can be killed");
        self.finish();
    }
}

impl Testbed {
    pub fn start_drain(&self, id: u16) -> Drain<'_> {
        let process = Process::Instance(id);
        let child = self.children.lock().remove(&process).expect("it is not running");
        signal(child.id(), Signal::TERM);
        Drain { testbed: self, process, child }
    }

    /// Drains an instance with SIGTERM, starts it again, and waits until it serves. Its clients get
    /// 57P01, which means "no effect", or 57P03 if their statement outlasts the drain's grace.
    pub fn drain_and_restart(&self, id: u16) {
        let status = self.terminate(Process::Instance(id));
        assert!(status.success(), "instance {id} ended with {status}");
        self.launch_and_await(id);
    }

    /// Does that to every instance, one after another.
    pub fn restart_in_turn(&self) {
        (1..=self.options.instances).for_each(|id| self.drain_and_restart(id));
    }

    /// Runs `conclave instances remove`, on an instance that may be running or not.
    pub fn remove_instance(&self, id: u16) {
        let process = Process::Instance(id);
        // It is about to end by itself, which is no crash.
        let child = self.children.lock().remove(&process);
        self.succeed(["instances", "remove", &id.to_string()]);
        if let Some(mut child) = child {
            let _input = child.stdin.take();
            assert!(child.wait().expect("a child can be waited for").success());
            self.network.iter().for_each(|network| network.set_alive(process, false));
        }
    }

    /// Runs `conclave instances add` for an instance that was removed, and waits until it serves.
    pub fn add_instance(&self, id: u16) {
        self.succeed(["instances", "add", &id.to_string()]);
        self.launch_and_await(id);
    }

    fn launch_and_await(&self, id: u16) {
        self.launch(Process::Instance(id));
        self.await_status(&format!("instance {id} serves"), |status| {
            status.instances.iter().any(|it| it.id.0 == id && it.state == InstanceState::Serving)
        });
    }
}
