//! Drops the temporary schemas whose sessions have ended, here or with their instances; and what the bulk transactions of
//! dead instances have announced. It lets the outcomes of transactions expire. After an upgrade it also stores the vintages of routines.

use std::sync::Arc;
use std::time::Duration;

use conclave_execute::define::store_vintages;
use conclave_execute::executor::{Tenancies, is_abandoned};
use conclave_execute::large::newcomers::remove_void_announcements;
use conclave_execute::{Engine, WeakEngine};
use conclave_plan::catalog::{Object, TEMPORARY_PREFIX};
use conclave_plan::protocol::{
    Client, CopyInput, Disconnected, Request, Response, TransactionStatus, User,
};
use futures::future::BoxFuture;

use crate::Session;

const INTERVAL: Duration = Duration::from_secs(1);
const OUTCOMES_INTERVAL: Duration = Duration::from_secs(60);
/// Longer than a weekend.
const OUTCOMES_KEPT: Duration = Duration::from_secs(3 * 24 * 3600);

/// Runs for as long as `engine` lives. What fails is tried again in the next round.
pub(crate) async fn sweep_temporary_schemas(
    runtime: conclave_runtime::Runtime,
    tenancies: Arc<Tenancies>,
    engine: WeakEngine,
) {
    loop {
        let has_ended = runtime.timeout(INTERVAL, tenancies.has_ended.notified()).await.is_ok();
        let Some(engine) = engine.upgrade() else { return };
        if !engine.database().is_primary() {
            continue;
        } else if has_ended {
            // The session's last commit may be news even here.
            _ = engine.current_catalog().await;
        }
        remove_void_announcements(&engine).await;
        let catalog = engine.latest_catalog();
        let abandoned =
            catalog.relations_from(TEMPORARY_PREFIX).filter_map(|object| match object {
                Object::Schema(schema) if is_abandoned(schema, &engine) => {
                    Some(schema.name.as_str())
                }
                _ => None,
            });
        for name in Vec::from_iter(abandoned) {
            drop_schema(&engine, name).await;
        }
    }
}

/// Runs for as long as `engine` lives. Only the control node does the work.
pub(crate) async fn expire_outcomes(runtime: conclave_runtime::Runtime, engine: WeakEngine) {
    loop {
        runtime.sleep(OUTCOMES_INTERVAL).await;
        let Some(engine) = engine.upgrade() else { return };
        let database = engine.database();
        if database.is_primary() && database.membership().view().control == database.me() {
            let limit = crate::present(&engine) - OUTCOMES_KEPT.as_micros() as i64;
            if let Err(error) = conclave_execute::outcomes::expire(&engine, limit).await {
                tracing::debug!(%error, "the expiry of transactions' outcomes was put off");
            }
        }
    }
}

/// Runs until the vintages are stored, which a standby can do only once it is promoted.
pub(crate) async fn keep_vintages(runtime: conclave_runtime::Runtime, engine: WeakEngine) {
    while let Some(engine) = engine.upgrade() {
        let membership = engine.database().membership();
        let epoch = membership.view().epoch;
        if engine.database().is_primary() && store_vintages(&engine).await {
            return;
        } else if let Ok(Err(_)) = runtime.timeout(INTERVAL, membership.view_after(epoch)).await {
            break;
        }
    }
}

async fn drop_schema(engine: &Engine, name: &str) {
    let user =
        User { name: engine.settings().administrator.as_str().into(), is_administrator: true };
    let mut session = Session::new(user, "", &[]).expect("no option can be wrong");
    let query = Request::Query(format!("DROP SCHEMA IF EXISTS {name} CASCADE").into());
    _ = session.run(Some(engine), &mut vec![query], &mut Log).await;
    _ = engine.current_catalog().await;
}

/// A client that only logs errors.
struct Log;

impl Client for Log {
    fn send(&mut self, response: Response<'_>) {
        if let Response::Error(error) = response {
            tracing::warn!(%error, "could not drop a temporary schema");
        }
    }

    fn ready(&mut self, _: TransactionStatus) {}

    fn flush(&mut self) -> BoxFuture<'_, Result<(), Disconnected>> {
        Box::pin(async { Ok(()) })
    }

    fn copy_input(&mut self) -> BoxFuture<'_, Result<CopyInput, Disconnected>> {
        Box::pin(async { Err(Disconnected) })
    }
}
