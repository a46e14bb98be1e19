//! The functions that take and release advisory locks.

use conclave_value::Type;
use serde::{Deserialize, Serialize};

/// What one of the functions `pg_advisory_…` and `pg_try_advisory_…` asks for.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct LockRequest {
    pub verb: LockVerb,
    pub is_shared: bool,
    pub ends_with_transaction: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum LockVerb {
    Lock,
    Try,
    Unlock,
    UnlockAll,
}

impl LockRequest {
    pub const UNLOCK_ALL: Self =
        Self { verb: LockVerb::UnlockAll, is_shared: false, ends_with_transaction: false };

    pub fn named(function: &str) -> Option<Self> {
        let name = function.strip_suffix("_shared").unwrap_or(function);
        let verb = match name {
            "pg_advisory_lock" | "pg_advisory_xact_lock" => LockVerb::Lock,
            "pg_try_advisory_lock" | "pg_try_advisory_xact_lock" => LockVerb::Try,
            "pg_advisory_unlock" => LockVerb::Unlock,
            "pg_advisory_unlock_all" if name == function => LockVerb::UnlockAll,
            _ => return None,
        };
        Some(Self {
            verb,
            is_shared: name != function,
            ends_with_transaction: name.contains("xact"),
        })
    }

    pub(crate) fn takes_key(self) -> bool {
        self.verb != LockVerb::UnlockAll
    }

    pub fn result(self) -> Type {
        if matches!(self.verb, LockVerb::Try | LockVerb::Unlock) { Type::Bool } else { Type::Void }
    }
}
