//! The PostgreSQL that the ledgers are compared with.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use conclave_bench::Target;

use crate::Options;

#[derive(Clone, Debug)]
pub(crate) enum Postgres {
    /// A new server for each run, as scripts/postgres.sh tunes it.
    Fresh,
    Given(Target),
}

/// A server that takes connections. A fresh one is stopped and deleted when this is dropped.
pub(crate) struct Server {
    pub target: Target,
    _scratch: Option<Scratch>,
}

struct Scratch {
    script: PathBuf,
    directory: PathBuf,
}

impl Postgres {
    pub fn parse(text: &str) -> Result<Self> {
        Ok(if text == "start" { Self::Fresh } else { Self::Given(Target::from_url(text)?) })
    }

    pub fn open(&self, options: &Options, connections: u32) -> Result<Server> {
        if let Self::Given(target) = self {
            return Ok(Server { target: target.clone(), _scratch: None });
        }
        let scratch = Scratch {
            script: options.repository.join("scripts/postgres.sh"),
            directory: options.scratch().join(format!("scorecard-postgres-{}", options.port)),
        };
        // An interrupted run leaves its server behind.
        scratch.remove();
        let url = scratch.run("start", &[options.port.to_string(), connections.to_string()])?;
        Ok(Server { target: Target::from_url(url.trim())?, _scratch: Some(scratch) })
    }
}

impl Scratch {
    fn run(&self, verb: &str, arguments: &[String]) -> Result<String> {
        let output =
            Command::new(&self.script).arg(verb).arg(&self.directory).args(arguments).output();
        let output = output.with_context(|| format!("cannot run {}", self.script.display()))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "cannot {verb} PostgreSQL: {complaint}");
        Ok(String::from_utf8(output.stdout)?)
    }

    fn remove(&self) {
        drop((self.run("stop", &[]), fs::remove_dir_all(&self.directory)));
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.remove();
    }
}
