//! Commits changes of the catalog, of which those that share no object do not conflict.
//!
//! A change is made in a private catalog, and written to its object's row. Only the commit numbers it, after the
//! latest version. That is right as long as all that the transaction has looked up is unchanged, which its premise
//! sees to (`loader::SchemaPremise`). A commit that loses the race for a number takes the next, and runs nothing again.
//!
//! | module | idea |
//! |---|---|
//! | `line` | commits take turns, so that few lose that race and none starves |
//! | `together` | changes of temporary objects share a turn |
//! | `identifiers` | each instance reserves its own for new objects |

mod identifiers;
mod line;
mod together;

use std::time::Duration;

use conclave_plan::catalog::{ObjectKey, is_key_of_numbering, number_changes, object_key};
use conclave_plan::stop::{Flow, RetryCause, Stop};

pub(crate) use self::identifiers::Identifiers;
pub(crate) use self::line::{Line, Place, Turn};
pub use self::together::TemporaryChanges;
pub(crate) use self::together::Waiting;
use crate::define::ROLE_BYTES_MAX;
use crate::work::Work;
use crate::{Engine, Identity};

/// With turns, only the commits of an earlier release can win so often. Then the usual measures against conflicts are taken.
const RACES_MAX: u32 = 32;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// Takes back the writes of what has come and gone again. Returns nothing if no change is left.
fn keys_to_number(work: &mut Work) -> Option<Vec<ObjectKey>> {
    let (fleeting, mut keys) = work.attempt.catalog.uncommitted_keys();
    if !work.transaction.unwrite_fleeting(&fleeting.iter().map(object_key).collect()) {
        keys.extend(fleeting);
    }
    Some(keys).filter(|it| !it.is_empty())
}

/// As long as the line moves, no failure is what blocks the request.
async fn patiently<T>(
    engine: &Engine,
    identity: Option<&Identity>,
    wait: impl Future<Output = T>,
) -> T {
    let (mut wait, mut seen) = (std::pin::pin!(wait), engine.latest_version());
    let mut has_moved = false;
    loop {
        let _behind = identity.filter(|_| has_moved).map(|it| it.deadline.behind_another());
        if let Ok(outcome) = engine.runtime().timeout(LOOK_INTERVAL, &mut wait).await {
            return outcome;
        }
        has_moved = std::mem::replace(&mut seen, engine.latest_version()) != seen;
    }
}

/// The tries at committing one attempt's changes.
#[derive(Default)]
pub struct CatalogCommit {
    turn: Option<Turn>,
    races_lost: u32,
    changes_nothing: bool,
}

impl CatalogCommit {
    /// Must precede each try. Afterwards the transaction cannot return to a savepoint.
    pub async fn prepare(
        &mut self,
        engine: &Engine,
        work: &mut Work,
        identity: Option<&Identity>,
    ) -> Flow<()> {
        let Some(keys) = keys_to_number(work) else {
            engine.runtime().probe("sql: a transaction left the catalog as it was");
            self.changes_nothing = true;
            return Ok(());
        };
        let (catalog, transaction) = (&work.attempt.catalog, &mut work.transaction);
        let place = if self.races_lost > 0 { Place::Front } else { Place::Back };
        let turn = engine.await_turn_for(transaction, place);
        self.turn = patiently(engine, identity, turn).await;
        transaction.renew_premise().await?;
        if catalog.outgrows_quota_in(&engine.latest_catalog(), ROLE_BYTES_MAX) {
            return Err(Stop::Retry(RetryCause::Conflict));
        }
        number_changes(transaction, &keys)
    }

    /// Must follow the try that has succeeded.
    pub fn finish(self, engine: &Engine, work: &mut Work) {
        if self.changes_nothing {
            work.give_back_oids(engine);
        }
    }

    /// Must follow a try that has had no effect, if there is to be another.
    pub fn take_back(&mut self, work: &mut Work) {
        self.turn = None;
        work.transaction.unwrite_root(is_key_of_numbering);
    }

    /// For a try that has met a conflict. Returns whether that may have been only the race for a number.
    pub async fn may_try_again(&mut self, engine: &Engine, work: &mut Work) -> Flow<bool> {
        self.take_back(work);
        self.races_lost += 1;
        let may = self.races_lost < RACES_MAX && work.transaction.renew_premise().await?;
        if may {
            engine.runtime().probe("sql: a change of the catalog took a later number");
        }
        Ok(may)
    }
}
