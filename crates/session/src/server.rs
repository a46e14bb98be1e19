//! What an instance does for sessions that are not its clients': those of other instances, and those that have ended.

use std::sync::Arc;
use std::time::Duration;

use conclave_execute::{Engine, Settings};
use conclave_routing::Router;
use conclave_runtime::Runtime;

use crate::forward::HubWorker;
use crate::remote::HostedSessions;
use crate::sweeper::{expire_outcomes, keep_vintages, sweep_temporary_schemas};

/// Only tasks keep it, so it ends with the incarnation.
pub(super) struct Server {
    pub engine: Engine,
    pub hosted_sessions: HostedSessions,
}

/// Starts an incarnation's SQL layer, which also serves the transactions that other instances forward.
pub fn start(runtime: Runtime, router: Router, settings: Settings) -> Engine {
    let engine = Engine::new(runtime.clone(), router, settings);
    let server =
        Arc::new(Server { engine: engine.clone(), hosted_sessions: HostedSessions::default() });
    runtime.spawn(sweep_temporary_schemas(
        runtime.clone(),
        engine.tenancies().clone(),
        engine.downgrade(),
    ));
    if engine.database().membership().upgraded_from().is_some() {
        runtime.spawn(keep_vintages(runtime.clone(), engine.downgrade()));
    }
    runtime.spawn(expire_outcomes(runtime.clone(), engine.downgrade()));
    runtime.spawn(server.clone().expire_hosted_sessions(runtime.clone()));
    engine.router().start_workers(move || HubWorker::new(server.clone()));
    engine
}

impl Server {
    async fn expire_hosted_sessions(self: Arc<Self>, runtime: Runtime) {
        loop {
            runtime.sleep(Duration::from_secs(1)).await;
            let engine = &self.engine;
            let is_alive = |origin| !engine.database().has_evicted(origin);
            self.hosted_sessions.expire(
                runtime.now(),
                engine.settings().remote_idle_limit,
                is_alive,
            );
        }
    }
}
