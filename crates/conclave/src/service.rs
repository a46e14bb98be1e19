//! What a long-lived process owes its service manager.

use std::io;

use conclave_disk::StartError;
use conclave_runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

use crate::WrongUsage;

/// For a unit of `Type=notify`. It does nothing under any other supervisor.
pub fn report_ready() {
    if let Err(error) = sd_notify::notify(false, &[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot tell the service manager that this process serves");
    }
}

/// SIGHUP asks PostgreSQL for a reload. Left alone it ends a process, in a way that systemd takes for clean.
pub fn survive_hangups(runtime: &Runtime) -> io::Result<()> {
    let mut hangups = signal(SignalKind::hangup())?;
    runtime.spawn(async move {
        while hangups.recv().await.is_some() {
            tracing::info!(
                "SIGHUP: new secrets are taken up anyway, and cluster.toml needs a restart"
            );
        }
    });
    Ok(())
}

/// Gives exit code 2 to an error with which starting the same program again cannot help.
pub fn as_wrong_usage_if_lasting(error: anyhow::Error) -> anyhow::Error {
    use conclave_cluster::Error::{NeedsUpgrade, OtherRelease, Outdated, UnknownFormat};
    let is_lasting = match error.downcast_ref() {
        Some(StartError::Listen { .. }) => false,
        Some(StartError::Device(error)) => error.kind() == io::ErrorKind::Unsupported,
        Some(_) => true,
        None => matches!(
            error.downcast_ref(),
            Some(UnknownFormat(_) | NeedsUpgrade(_) | Outdated(_) | OtherRelease(..))
        ),
    };
    if is_lasting { WrongUsage(format!("{error:#}")).into() } else { error }
}
