//! What this member can say of who holds what, and who waits for whom.

use conclave_runtime::BusyMutex;
use conclave_transaction::{Lock, LockKind, LockMode};
use conclave_types::HashMap;
use serde::{Deserialize, Serialize};

use crate::{Locks, Modes};

/// A session that waits at this master.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub pid: u32,
    /// Tells its waits apart.
    pub request: u64,
    pub kind: LockKind,
    /// Those in its way.
    pub rivals: Vec<u32>,
    /// They are only waiting themselves.
    pub is_for_turn: bool,
    #[serde(skip)]
    pub is_at_origin: bool,
    /// The rivals that are in its way only with what they have at a hub.
    #[serde(skip)]
    pub rivals_at_hubs: Vec<u32>,
}

/// A lock that a locker of this member has, or asks for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Listed {
    pub pid: u32,
    pub lock: Lock,
    pub mode: LockMode,
    pub is_granted: bool,
}

impl Locks {
    pub fn waits(&self) -> Vec<Wait> {
        self.0.state.lock_busy().table.waits()
    }

    /// The pids of this member's sessions that have locked a table for more than reading, with their lockers' numbers.
    pub fn writers(&self) -> HashMap<u32, u64> {
        let writes = |(lock, modes): (&Lock, &Modes)| {
            lock.kind == LockKind::Table && modes.opposes(Modes::pass(LockMode::Exclusive))
        };
        let state = self.0.state.lock_busy();
        let ledgers = state.ledgers.values().filter(|it| it.held.iter().any(writes));
        ledgers.map(|it| (it.owner.session.pid, it.owner.number)).collect()
    }

    /// As in PostgreSQL, rows and keys are listed only while they are asked for.
    pub fn list(&self) -> Vec<Listed> {
        let mut listed = Vec::new();
        for ledger in self.0.state.lock_busy().ledgers.values() {
            let held = ledger.held.iter().filter(|it| !it.0.is_of_row_or_key());
            let held = held.map(|(lock, modes)| (lock, modes.only_real(), true));
            let open = ledger.request.iter().filter(|request| request.verdict.is_none());
            let asked = open.map(|it| (&it.claims[0].lock, it.claims[0].modes, false));
            for (lock, modes, is_granted) in held.chain(asked).filter(|it| !it.0.is_turn()) {
                let pid = ledger.owner.session.pid;
                let entry = |mode| Listed { pid, lock: lock.clone(), mode, is_granted };
                listed.extend(modes.iter().map(entry));
            }
        }
        listed
    }
}
