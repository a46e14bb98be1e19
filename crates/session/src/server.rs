//! What an instance does for sessions that are not its clients': those of other instances, and those that have ended.

use std::sync::Arc;
use std::time::Duration;

use conclave_execute::{Engine, Settings, WeakEngine};
use conclave_routing::Router;
use conclave_runtime::Runtime;

use crate::forward::serve;
use crate::remote::HostedSessions;
use crate::sweeper::sweep_temporary_schemas;

pub(super) struct Server {
    pub engine: WeakEngine,
    pub hosted_sessions: HostedSessions,
}

/// Starts an incarnation's SQL layer, which also serves the transactions that other instances forward.
pub fn start(runtime: Runtime, router: Router, settings: Settings) -> Engine {
    let engine = Engine::new(runtime.clone(), router, settings);
    let server =
        Arc::new(Server { engine: engine.downgrade(), hosted_sessions: HostedSessions::default() });
    runtime.spawn(sweep_temporary_schemas(
        runtime.clone(),
        engine.tenancies().clone(),
        engine.downgrade(),
    ));
    // The router keeps the handler, so a strong reference would keep both for ever.
    let weak = Arc::downgrade(&server);
    runtime.spawn(server.expire_hosted_sessions(runtime.clone()));
    engine.router().serve_forwarded(move |work| Box::pin(serve(weak.upgrade(), work)));
    engine
}

impl Server {
    /// This task owns the server, which therefore ends with the engine or the incarnation.
    async fn expire_hosted_sessions(self: Arc<Self>, runtime: Runtime) {
        loop {
            runtime.sleep(Duration::from_secs(1)).await;
            let Some(engine) = self.engine.upgrade() else { return };
            let is_alive = |origin| !engine.database().has_evicted(origin);
            self.hosted_sessions.expire(
                runtime.now(),
                engine.settings().remote_idle_limit,
                is_alive,
            );
        }
    }
}
