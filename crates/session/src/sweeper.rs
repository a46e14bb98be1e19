//! Drops the temporary schemas whose sessions have ended, here or with their instances; and what the bulk transactions of
//! dead instances have announced. It lets the outcomes of transactions expire. After an upgrade it also stores the vintages of routines.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use conclave_execute::define::store_vintages;
use conclave_execute::executor::{Tenancies, is_abandoned};
use conclave_execute::large::newcomers::remove_void_announcements;
use conclave_execute::{Engine, WeakEngine};
use conclave_plan::catalog::{Catalog, Object, TEMPORARY_PREFIX, schema_name, spell_fully};
use conclave_plan::protocol::{
    Client, CopyInput, Disconnected, Request, Response, TransactionStatus, User,
};
use conclave_syntax::quote_identifier;
use futures::future::BoxFuture;

use crate::Session;

const INTERVAL: Duration = Duration::from_secs(1);
/// Every transaction waits while its instance reads a change of the catalog. So one drops at most so many objects, of
/// so much weight unless it has only one, and the next comes after a rest.
const STEP_OBJECTS_MAX: usize = 32;
const STEP_WEIGHT_MAX: usize = 1 << 20;
const STEP_REST: Duration = Duration::from_millis(20);
/// Each step restarts the listings of the catalog that are under way. So after this many there is a rest of [`INTERVAL`].
const STEPS_IN_A_ROW_MAX: usize = 32;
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

/// In small transactions. What cannot be dropped keeps nothing else but the schema.
async fn drop_schema(engine: &Engine, name: &str) {
    let contents = contents_of(&engine.latest_catalog(), name);
    let drop_rest = format!("DROP SCHEMA IF EXISTS {} CASCADE", quote_identifier(name));
    if step_length(&contents) == contents.len() && run(engine, drop_rest.clone()).await {
        return;
    }
    let (mut left, mut is_empty, mut step_count) = (&contents[..], true, 0);
    while !left.is_empty() {
        step_count += 1;
        if step_count % STEPS_IN_A_ROW_MAX == 0 {
            engine.runtime().sleep(INTERVAL).await;
        }
        let step = left.split_off(..step_length(left)).expect("it is no longer than they");
        if !drop_objects(engine, step).await {
            for one in step.chunks(1) {
                is_empty &= drop_objects(engine, one).await;
            }
        }
    }
    if is_empty {
        run(engine, drop_rest).await;
    }
}

/// The newest first, so that `CASCADE` seldom finds anything. Most sequences go with their tables.
fn contents_of(catalog: &Catalog, schema: &str) -> Vec<Object> {
    let routines = catalog.routines().cloned().map(Object::Routine);
    let all = catalog.relations_from(schema).cloned().chain(routines);
    let mut contents = Vec::from_iter(all.filter(|it| schema_name(it.name()) == schema));
    contents.sort_by_key(|it| (matches!(it, Object::Sequence(_)), Reverse(it.oid())));
    contents
}

/// How many of the first objects one transaction may drop.
fn step_length(objects: &[Object]) -> usize {
    let mut weight = 0;
    let fits = |(position, object): &(usize, &Object)| {
        weight += object.weight();
        *position == 0 || weight <= STEP_WEIGHT_MAX
    };
    objects.iter().take(STEP_OBJECTS_MAX).enumerate().take_while(fits).count()
}

/// Those of them that are still there. Returns whether that has succeeded.
async fn drop_objects(engine: &Engine, objects: &[Object]) -> bool {
    let catalog = engine.latest_catalog();
    let statement = |object: &Object| {
        let kind = match object {
            // Only the catalog can spell its parameters.
            Object::Routine(it) => {
                let oid = it.oid;
                return format!(
                    "DO $$ BEGIN EXECUTE 'DROP ROUTINE ' || {oid}::regprocedure::text || ' CASCADE'; END $$;"
                );
            }
            Object::Table(_) => "TABLE",
            Object::View(_) => "VIEW",
            Object::Sequence(_) => "SEQUENCE",
            _ => "TYPE",
        };
        format!("DROP {kind} IF EXISTS {} CASCADE;", spell_fully(object.name()))
    };
    let present = objects.iter().filter(|it| catalog.object(&it.key()).is_some());
    let text = String::from_iter(present.map(statement));
    if text.is_empty() {
        return true;
    }
    let has_succeeded = run(engine, text).await;
    engine.runtime().sleep(STEP_REST).await;
    has_succeeded
}

/// As the administrator, in one transaction. Returns whether it has succeeded.
async fn run(engine: &Engine, text: String) -> bool {
    let user =
        User { name: engine.settings().administrator.as_str().into(), is_administrator: true };
    let mut session = Session::new(user, "", &[]).expect("no option can be wrong");
    let mut log = Log { has_failed: false };
    _ = session.run(Some(engine), &mut vec![Request::Query(text.into())], &mut log).await;
    _ = engine.current_catalog().await;
    !log.has_failed
}

/// A client that only logs errors.
struct Log {
    has_failed: bool,
}

impl Client for Log {
    fn send(&mut self, response: Response<'_>) {
        if let Response::Error(error) = response {
            self.has_failed = true;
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
