//! Which instances are worth sending to.
//!
//! A paused instance answers nothing, yet keeps its connections. Instead of a timer for every
//! request, one watcher for each instance sends it empty queries, and gives it up for all of them.

use std::io::ErrorKind;
use std::time::Duration;

use conclave_runtime::{Runtime, Watched};

use crate::client::{Connection, Failure};
use crate::target::Dialer;

const WATCH_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Health {
    #[default]
    Serving,
    /// It has refused a login or dropped a connection, so new ones go elsewhere.
    Failing,
    /// It has not answered in time, or is gone, so requests that wait for it are sent elsewhere.
    Silent,
}

/// One thread's copy of each instance's health, so that looking at it is never contended.
#[derive(Clone)]
pub(crate) struct Hosts(Vec<Watched<Health>>);

impl Hosts {
    pub fn new(count: usize) -> Self {
        Self((0..count).map(|_| Watched::default()).collect())
    }

    pub fn is_serving(&self, host: usize) -> bool {
        self.0[host].get() == Health::Serving
    }

    pub fn suspect(&self, host: usize) {
        if self.is_serving(host) {
            self.0[host].set(Health::Failing);
        }
    }

    pub async fn falls_silent(&self, host: usize) {
        self.0[host].wait_until(|health| *health == Health::Silent).await;
    }

    /// `home` if it serves; else one of the others, picked by `turn` so as to spread the load.
    pub fn choose(&self, home: usize, turn: usize) -> usize {
        if self.is_serving(home) {
            return home;
        }
        let serving: Vec<usize> = (0..self.0.len()).filter(|&host| self.is_serving(host)).collect();
        if serving.is_empty() { turn % self.0.len() } else { serving[turn % serving.len()] }
    }
}

/// Keeps the health of `host` up to date in all `copies`, for ever.
pub(crate) async fn watch(
    runtime: &Runtime,
    dialer: &Dialer,
    host: usize,
    patience: Duration,
    copies: &[Hosts],
) {
    let mut connection = None;
    loop {
        let is_trusted = copies.iter().all(|hosts| hosts.is_serving(host));
        let asking = ask(runtime, dialer, host, connection.take().filter(|_| is_trusted));
        let health = match runtime.timeout(patience, asking).await {
            Ok(Ok(answered)) => {
                connection = Some(answered);
                Health::Serving
            }
            // A machine that has lost power has closed nothing, and may be back before it was missed.
            Ok(Err(Failure::Lost(error))) if error.kind() == ErrorKind::ConnectionRefused => {
                Health::Silent
            }
            Ok(Err(_)) => Health::Failing,
            Err(_) => Health::Silent,
        };
        for cell in copies.iter().map(|hosts| &hosts.0[host]).filter(|cell| cell.get() != health) {
            cell.set(health);
        }
        runtime.sleep(WATCH_INTERVAL).await;
    }
}

/// An instance is trusted again only once it has run a statement. After that an empty query is
/// enough, which waits for no data: one that merely waits for a recovery must not be given up.
async fn ask(
    runtime: &Runtime,
    dialer: &Dialer,
    host: usize,
    trusted: Option<Connection>,
) -> Result<Connection, Failure> {
    let (mut connection, sql) = match trusted {
        Some(connection) => (connection, ""),
        None => (dialer.connect(runtime, host).await?, "SELECT 1"),
    };
    connection.run(sql, |_| ()).await?;
    Ok(connection)
}
