//! While the line is busy, an instance commits its sessions' changes of temporary objects as one.
//!
//! No other session can use what such a transaction writes. So it takes its place in history when its reads are
//! confirmed, and the common commit only checks what it has looked up in the catalog. Whatever that refuses is left
//! to the transaction's own commit.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_plan::catalog::{Catalog, ObjectKey, is_key_of_object, number_changes};
use conclave_plan::stop::Flow;
use conclave_runtime::Bug;
use conclave_transaction::{Error, PrivateWrites, Transaction};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{Place, keys_to_number};
use crate::Engine;
use crate::define::ROLE_BYTES_MAX;
use crate::locks::table_lock::commit_at_hub;
use crate::work::Work;

/// Every transaction waits while its instance reads the changes.
const KEYS_MAX: usize = 128;
const BYTES_MAX: usize = 512 << 10;

/// One transaction's changes.
pub struct TemporaryChanges {
    catalog: Arc<Catalog>,
    schemas: BTreeSet<String>,
    keys: Vec<ObjectKey>,
    writes: PrivateWrites,
}

/// Each is told whether it has committed, or nothing if that is unknown.
type Member = (TemporaryChanges, oneshot::Sender<bool>);

/// Present while a task commits them. A session has one at most.
#[derive(Default)]
pub(crate) struct Waiting(Mutex<Option<Vec<Member>>>);

impl TemporaryChanges {
    /// For a transaction that is about to commit. Afterwards it cannot return to a savepoint.
    pub fn of(engine: &Engine, work: &mut Work) -> Option<Self> {
        let catalogs = engine.catalogs();
        (catalogs.line.is_taken() || catalogs.waiting.0.lock().is_some()).then_some(())?;
        let catalog = work.attempt.catalog.clone();
        let (schemas, keys) = (catalog.temporary_schemas_changed()?, keys_to_number(work)?);
        let writes = work.transaction.private_writes(is_key_of_object)?;
        Some(Self { catalog, schemas, keys, writes })
    }

    /// The transaction's reads must have been confirmed. Returns false if it is left to commit by itself.
    pub async fn commit(self, engine: &Engine) -> Flow<bool> {
        let (sender, outcome) = oneshot::channel();
        let is_first = {
            let mut waiting = engine.catalogs().waiting.0.lock();
            let is_first = waiting.is_none();
            waiting.get_or_insert_default().push((self, sender));
            is_first
        };
        if is_first {
            engine.runtime().spawn(commit_all(engine.clone()));
        }
        tokio::select! {
            biased;
            told = outcome => Ok(told.map_err(|_| Error::Unknown)?),
            () = engine.database().evicted() => Err(Error::Unknown.into()),
        }
    }
}

impl Waiting {
    /// The first of them, of different schemas.
    fn take_group(&self) -> Vec<Member> {
        let (mut schemas, mut keys, mut bytes) = (BTreeSet::new(), 0, 0);
        let fits = |(changes, _): &mut Member| {
            let fits =
                keys < KEYS_MAX && bytes < BYTES_MAX && changes.schemas.is_disjoint(&schemas);
            if fits {
                schemas.extend(changes.schemas.iter().cloned());
                (keys, bytes) = (keys + changes.keys.len(), bytes + changes.writes.bytes);
            }
            fits
        };
        self.0.lock().as_mut().map_or(Vec::new(), |all| all.extract_if(.., fits).collect())
    }
}

async fn commit_all(engine: Engine) {
    let waiting = &engine.catalogs().waiting;
    while waiting.0.lock().take_if(|all| all.is_empty()).is_none() {
        let (mut transaction, mut group) = (engine.database().begin(), None);
        let has_committed = loop {
            let _turn = engine.await_turn_for(&mut transaction, Place::Front).await;
            let members = group.get_or_insert_with(|| waiting.take_group());
            let version = match prepare(&engine, &mut transaction, members).await {
                Ok(None) => break Some(false),
                Ok(Some(catalog)) => Ok(catalog.version),
                Err(stop) if stop.is_conflict() => Err(Error::Conflict),
                Err(_) => break Some(false),
            };
            let change = transaction.root_change();
            match async { commit_at_hub(&engine, &mut transaction, version?).await }.await {
                Ok(()) => {
                    let database = engine.database().clone();
                    engine.runtime().spawn(async move { database.share(change).await });
                    break Some(true);
                }
                Err(Error::Conflict) if transaction.restart().await.is_ok() => {}
                Err(Error::Unknown) => break None,
                Err(_) => break Some(false),
            }
        };
        for (_, sender) in group.into_iter().flatten() {
            has_committed.map(|it| sender.send(it));
        }
    }
}

/// Refuses those that no longer stand. Returns the catalog that the others follow, unless there are none.
async fn prepare(
    engine: &Engine,
    transaction: &mut Transaction,
    members: &mut Vec<Member>,
) -> Flow<Option<Arc<Catalog>>> {
    let latest = engine.read_catalog(transaction).await?;
    let is_refused = |(TemporaryChanges { catalog, .. }, sender): &mut Member| {
        let stands =
            catalog.stands_in(&latest) || engine.runtime().planted(Bug("GroupIgnoresLookups"));
        sender.is_closed() || !stands || catalog.outgrows_quota_in(&latest, ROLE_BYTES_MAX)
    };
    members.extract_if(.., is_refused).for_each(|(_, sender)| _ = sender.send(false));
    if members.len() > 1 {
        engine.runtime().probe("sql: changes of temporary objects went together");
    }
    members.iter().try_for_each(|it| transaction.adopt_private_writes(&it.0.writes))?;
    number_changes(transaction, &Vec::from_iter(members.iter().flat_map(|it| it.0.keys.clone())))?;
    Ok(Some(latest).filter(|_| !members.is_empty()))
}
