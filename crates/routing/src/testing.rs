//! For the tests of this layer and those above it.

use std::time::Duration;

use conclave_profile::Profiler;
use conclave_transaction::Database;
use futures::future::BoxFuture;

use crate::{Chain, Forwarded, Pauses, Router, Settings, Worker};

impl Settings {
    /// Makes the rare paths common with little traffic.
    pub fn small() -> Self {
        Self {
            placement_interval: Duration::from_millis(100),
            first_recheck: Duration::from_millis(10),
            hot_writes_per_second: 10,
            ..Self::default()
        }
    }
}

/// A worker that keeps nothing.
struct Handler<F>(F);

type Reply = BoxFuture<'static, Option<Vec<u8>>>;

impl<F: Fn(Forwarded) -> Reply + Send + 'static> Worker for Handler<F> {
    fn prepare<'a>(&mut self, _: impl Iterator<Item = &'a Forwarded>) {}

    async fn run(&mut self, request: &Forwarded, _: &Pauses) -> Option<Chain> {
        self.0(request.clone()).await.map(|reply| request.reply(&reply))
    }

    fn rest(&mut self) {}
}

impl Router {
    /// Has `handler` run each request. It returns the reply, unless a commit has taken charge of that.
    pub fn serve_forwarded(&self, handler: impl Fn(Forwarded) -> Reply + Clone + Send + 'static) {
        self.start_workers(move || Handler(handler.clone()));
    }

    /// With [`Settings::small`].
    pub fn small(database: &Database) -> Self {
        Self::start(database, &Profiler::new(database.runtime()), Settings::small())
    }
}
