//! Who asks for what.

use conclave_transaction::{Lock, LockKind, LockMode, SessionId, TreeId};
use conclave_types::Member;
use serde::{Deserialize, Serialize};

/// The mode for a row that has been read, and is likely to be updated. PostgreSQL has no such lock.
pub const INTENT: LockMode = LockMode::ShareUpdateExclusive;

/// The locks that share a master. It is stored, as the key of its mastership.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Domain {
    Tree(TreeId),
    Advisory,
}

impl Domain {
    pub fn of(lock: &Lock) -> Self {
        if lock.kind == LockKind::Advisory { Self::Advisory } else { Self::Tree(lock.tree) }
    }
}

/// A locker, as masters know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Owner {
    /// Its keeper never gives the same twice.
    pub number: u64,
    /// The member that has its ledger.
    pub keeper: Member,
    pub session: SessionId,
    /// Its locks outlast transactions.
    pub is_of_session: bool,
}

/// A set of modes, each of a real lock or of a pass.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Modes {
    real: u8,
    passes: u8,
}

/// For each set of modes, all that oppose one of them.
const OPPONENTS: [u8; 256] = {
    let (mut all, mut bits) = ([0; 256], 1_usize);
    while bits < all.len() {
        all[bits] =
            all[bits & (bits - 1)] | LockMode::ALL[bits.trailing_zeros() as usize].opponents();
        bits += 1;
    }
    all
};

impl Modes {
    pub fn real(mode: LockMode) -> Self {
        Self { real: 1 << mode as u8, passes: 0 }
    }

    pub fn pass(mode: LockMode) -> Self {
        Self { real: 0, passes: 1 << mode as u8 }
    }

    pub fn opposes(self, other: Self) -> bool {
        !self.opponents().and(other).is_empty()
    }

    /// All that oppose one of these.
    pub(crate) fn opponents(self) -> Self {
        let of = |bits: u8| OPPONENTS[usize::from(bits)];
        Self { real: of(self.real | self.passes), passes: of(self.real) }
    }

    pub(crate) fn is_empty(self) -> bool {
        self == Self::default()
    }

    pub(crate) fn has_passes(self) -> bool {
        self.passes != 0
    }

    pub(crate) fn only_real(self) -> Self {
        Self { passes: 0, ..self }
    }

    pub(crate) fn contains(self, other: Self) -> bool {
        other.without(self).is_empty()
    }

    pub(crate) fn with(self, other: Self) -> Self {
        Self { real: self.real | other.real, passes: self.passes | other.passes }
    }

    pub(crate) fn and(self, other: Self) -> Self {
        Self { real: self.real & other.real, passes: self.passes & other.passes }
    }

    pub(crate) fn without(self, other: Self) -> Self {
        Self { real: self.real & !other.real, passes: self.passes & !other.passes }
    }

    /// A mode comes twice if it is both real and a pass.
    pub(crate) fn iter(self) -> impl Iterator<Item = LockMode> {
        modes_in(self.real).chain(modes_in(self.passes))
    }
}

pub(crate) fn modes_in(mut bits: u8) -> impl Iterator<Item = LockMode> {
    std::iter::from_fn(move || {
        let mode = *LockMode::ALL.get(bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(mode)
    })
}

/// Some modes of one lock.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Claim {
    pub lock: Lock,
    pub modes: Modes,
}

impl Claim {
    pub fn real(lock: Lock, mode: LockMode) -> Self {
        Self { lock, modes: Modes::real(mode) }
    }

    pub fn pass(lock: Lock, mode: LockMode) -> Self {
        Self { lock, modes: Modes::pass(mode) }
    }

    pub fn is_real(&self) -> bool {
        !self.modes.has_passes()
    }

    pub(crate) fn domain(&self) -> Domain {
        Domain::of(&self.lock)
    }
}

/// What an asker does if a lock is taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manner {
    /// It is refused, instead of waiting.
    pub only_tries: bool,
    /// Its client knows of no lock, so it is the one to give way in a deadlock.
    pub may_yield: bool,
    /// It waits only for holders, and not for its turn.
    pub jumps_queue: bool,
}

#[cfg(test)]
mod tests {
    use conclave_types::codec;

    use super::*;

    #[test]
    fn domains_keep_their_stored_bytes() {
        assert_eq!(codec::encode(&Domain::Tree(TreeId::ROOT)), [0, 3, 0]);
        assert_eq!(codec::encode(&Domain::Advisory), [1]);
    }
}
