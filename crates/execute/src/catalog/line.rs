//! All commits that change the catalog write the row of its version, so they go one at a time.
//!
//! They wait in their instance's line. While that is busy, its head also waits for a lock that the other instances'
//! heads take, or the one that is nearest to the hub would always win. No safety rests on any of this.

use std::sync::Arc;
use std::time::Duration;

use conclave_locks::{Claim, Manner};
use conclave_runtime::{Instant, Task};
use conclave_transaction::{Lock, LockMode, SessionId, Transaction, TreeId};
use tokio::sync::Mutex;

use crate::Engine;

/// The holder of a turn may be blocked, even by somebody behind it.
const TURN_MAX: Duration = Duration::from_millis(250);
/// For the turns of all other instances.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Line {
    back: Arc<Mutex<()>>,
    /// With the time at which the last turn began.
    front: Arc<Mutex<Option<Instant>>>,
}

impl Line {
    pub(super) fn is_taken(&self) -> bool {
        self.front.try_lock().is_err()
    }
}

/// Where a commit joins the line.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Place {
    Back,
    /// Others may be waiting for it, as for the end of a table lock.
    Front,
}

/// It ends when it is dropped, or after [`TURN_MAX`].
pub(crate) struct Turn(#[expect(dead_code, reason = "dropping it ends the turn")] Task<()>);

impl Engine {
    /// Must precede the transaction's last read of the version. One that keeps others off its leaves does not wait.
    pub(crate) async fn await_turn_for(
        &self,
        transaction: &mut Transaction,
        place: Place,
    ) -> Option<Turn> {
        if transaction.may_have_insisted() {
            return None;
        }
        transaction.let_go();
        let (line, runtime, database) = (&self.catalogs().line, self.runtime(), self.database());
        let back = match place {
            Place::Back => Some(line.back.clone().lock_owned().await),
            Place::Front => None,
        };
        let mut front = line.front.clone().lock_owned().await;
        let is_busy = front.is_some_and(|last| runtime.now() <= last + TURN_MAX);
        let locker = (is_busy && !database.membership().misses_a_peer_or_a_disk())
            .then(|| self.locks().for_transaction(SessionId { pid: 0, origin: database.me() }));
        if let Some(locker) = &locker {
            let claims = [Claim::real(Lock::table(TreeId::ROOT), LockMode::Exclusive)];
            _ = runtime.timeout(PATIENCE, locker.take(&claims, Manner::default())).await;
        }
        *front = Some(runtime.now());
        let clock = runtime.clone();
        Some(Turn(runtime.spawn_owned(async move {
            clock.sleep(TURN_MAX).await;
            drop((locker, front, back));
        })))
    }
}
