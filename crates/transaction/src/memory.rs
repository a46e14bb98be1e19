//! One budget for the reads and writes of all clients' transactions on an instance.
//!
//! A role may hold no more of it than it leaves free. The system's own transactions do not draw on it,
//! so no client can keep an instance from reading its catalog or its manifests.

use conclave_types::HashMap;
use parking_lot::Mutex;

use crate::{Error, Result};

/// What a transaction may use without asking, and the step in which it asks for more. Ordinary
/// transactions thus never touch the shared counter, and are never refused.
const STEP_BYTES: usize = 32 << 10;

pub(crate) struct Budget(Mutex<Accounts>);

struct Accounts {
    free_bytes: usize,
    bytes_by_role: HashMap<u32, usize>,
}

/// What one transaction has taken from the budget.
#[derive(Default)]
pub(crate) struct Share {
    bytes: usize,
    payer: Payer,
}

#[derive(Default)]
enum Payer {
    #[default]
    Administrator,
    Role(u32),
    System,
}

impl Share {
    pub const OF_SYSTEM: Self = Self { bytes: 0, payer: Payer::System };

    /// Whether so much may be used without asking.
    #[inline]
    pub fn covers(&self, used_bytes: usize) -> bool {
        used_bytes <= self.bytes + STEP_BYTES || self.is_of_system()
    }

    #[inline]
    pub fn is_of_system(&self) -> bool {
        matches!(self.payer, Payer::System)
    }

    /// 0 for an administrator, or the system.
    pub fn role(&self) -> u32 {
        if let Payer::Role(role) = self.payer { role } else { 0 }
    }

    pub fn assign_to(&mut self, role: u32) {
        if self.bytes == 0 && matches!(self.payer, Payer::Administrator) {
            self.payer = Payer::Role(role);
        }
    }
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        Self(Mutex::new(Accounts { free_bytes: bytes, bytes_by_role: HashMap::default() }))
    }

    /// Grows `share` so that it covers `used_bytes`.
    #[inline]
    pub fn cover(&self, share: &mut Share, used_bytes: usize) -> Result<()> {
        if share.covers(used_bytes) {
            return Ok(());
        }
        self.grow(share, used_bytes)
    }

    fn grow(&self, share: &mut Share, used_bytes: usize) -> Result<()> {
        let (more, mut accounts) = (used_bytes - share.bytes, self.0.lock());
        let left = accounts.free_bytes.checked_sub(more).ok_or(Error::TooLarge)?;
        if let Payer::Role(role) = &share.payer {
            let own = accounts.bytes_by_role.get(role).map_or(more, |held| held + more);
            if own > left {
                return Err(Error::TooLarge);
            }
            accounts.bytes_by_role.insert(*role, own);
        }
        (accounts.free_bytes, share.bytes) = (left, used_bytes);
        Ok(())
    }

    pub fn give_back(&self, share: &mut Share) {
        if share.bytes == 0 {
            return;
        }
        let (bytes, mut accounts) = (std::mem::take(&mut share.bytes), self.0.lock());
        accounts.free_bytes += bytes;
        if let Payer::Role(role) = &share.payer {
            let own = accounts.bytes_by_role.remove(role).expect("the role holds them") - bytes;
            accounts.bytes_by_role.extend((own > 0).then_some((*role, own)));
        }
    }
}
