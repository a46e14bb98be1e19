//! `conclave secrets`, and how running processes take up what it has changed.

use std::io::stdin;
use std::time::Duration;

use anyhow::{Result, ensure};
use conclave_instance::{Deployment, Directory};
use conclave_runtime::Runtime;

use crate::{WrongUsage, print};

/// How often a running process reads its secrets again.
const PERIOD: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make new keys and certificates for the cluster's processes and for SQL clients.
    ///
    /// The same authority signs them, so clients need nothing new. It needs `authority.key`. That for
    /// SQL clients is good for the instances' hosts, and the `names` under `[clients]` in cluster.toml.
    Renew,
    /// Add a second cluster key. Processes talk to each other if they have any key in common.
    AddKey,
    /// Remove the older cluster key, once every host has had the newer for a few seconds.
    RetireKey,
    /// Give the administrator a new password, drawn at random.
    Password {
        /// Take it from the first line of standard input instead.
        #[arg(long)]
        stdin: bool,
    },
}

pub async fn run(runtime: &Runtime, directory: &Directory, command: Command) -> Result<()> {
    let config = directory.read_config()?;
    match command {
        Command::Renew => {
            ensure!(config.tls, WrongUsage("this cluster does not use TLS".into()));
            directory.renew_certificates(runtime, &config)?;
        }
        Command::AddKey => directory.add_key(runtime)?,
        Command::RetireKey => directory.retire_key()?,
        Command::Password { stdin: false } => directory.set_password(runtime, None)?,
        Command::Password { stdin: true } => {
            let line = stdin().lines().next().transpose()?.unwrap_or_default();
            let is_fit = !line.is_empty() && line.trim() == line;
            ensure!(
                is_fit,
                WrongUsage("a password is not empty, and has no spaces at its ends".into())
            );
            directory.set_password(runtime, Some(line))?;
        }
    }
    // The next command may rely on the processes of this directory having taken it up.
    runtime.sleep(2 * PERIOD).await;
    print(format_args!(
        "Changed {}/secrets. Copy it to any other hosts; running processes take it up by themselves.\n",
        directory.path().display()
    ))
}

/// For a command that may connect again later, by when the cluster key may have been changed.
pub fn load_and_follow(runtime: &Runtime, directory: &Directory) -> Result<Deployment> {
    let deployment = directory.load()?;
    let (own, directory, first) = (runtime.clone(), directory.clone(), deployment.clone());
    runtime.spawn(async move {
        let take_up = |new: &Deployment| {
            first.credentials.replace(&new.credentials);
            Ok(())
        };
        follow(&own, &directory, &first, take_up).await
    });
    Ok(deployment)
}

/// Gives `take_up` the deployment whenever the directory's secrets have changed. Ones that cannot be
/// used, as when only some of the files have been replaced yet, leave the process as it is.
pub async fn follow(
    runtime: &Runtime,
    directory: &Directory,
    deployment: &Deployment,
    take_up: impl Fn(&Deployment) -> Result<()>,
) -> ! {
    let (mut digest, mut problem) = (deployment.secrets_digest, String::new());
    loop {
        runtime.sleep(PERIOD).await;
        let (directory, config) = (directory.clone(), deployment.config.clone());
        // A file system that hangs must not stop a thread that has heartbeats to answer.
        let load = tokio::task::spawn_blocking(move || directory.load_secrets(config));
        let outcome = async {
            let new = load.await??;
            if new.secrets_digest != digest {
                take_up(&new)?;
                digest = new.secrets_digest;
                tracing::info!("took up new secrets");
            }
            anyhow::Ok(())
        };
        let now = outcome.await.err().map(|error| format!("{error:#}")).unwrap_or_default();
        if now != problem && !now.is_empty() {
            tracing::warn!(problem = now, "the secrets cannot be used, so the earlier ones stay");
        }
        problem = now;
    }
}
