//! One budget for all the memory that clients can make an instance hold.
//!
//! Sorts and hash tables, variables, prepared statements, open transactions, and messages and
//! results on their way each have a [`Charge`]. A role may hold no more than it leaves free, so
//! one role takes at most half. Many together could still leave next to nothing, so beside the budget
//! lies a reserve, of which every role has an equal part whatever the others hold. The space for
//! spilling is shared out in the same way, but its reserve lies within its limit, which is a promise.
//!
//! Some sizes are guesses, and some memory is taken before it is charged for. So whoever watches the
//! process can sound a [`MemoryAlarm`], and nothing more is then given but those parts.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use conclave_types::HashMap;
use conclave_value::{Result, SqlError, Value};
use parking_lot::Mutex;

use crate::catalog::Oid;
use crate::stop::error;

/// A charge may hold this much without asking, so that small transactions share no counter, and
/// are never refused.
pub const GRAIN: usize = 32 << 10;

/// What a role may hold for its statements however full the budget is, so that the administrator's
/// reports cannot keep a payment from being prepared.
const ALLOWANCE: usize = 1 << 20;

/// The reserve is as large as the budget divided by this.
pub const RESERVE_DIVISOR: usize = 4;

/// Sounds while the process has nearly all the memory that it can get. Its clones are one alarm.
#[derive(Clone, Debug, Default)]
pub struct MemoryAlarm(Arc<AtomicBool>);

impl MemoryAlarm {
    /// Returns whether it sounded before.
    pub fn set(&self, sounds: bool) -> bool {
        self.0.swap(sounds, Ordering::Relaxed)
    }

    pub fn sounds(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub fn refusal(&self) -> Option<SqlError> {
        self.sounds().then(|| out_of_memory("The instance's machine has none to spare.".into()))
    }
}

/// A role on one instance, as far as its memory goes.
pub trait Payer {
    /// Absent for the administrator.
    fn role(&self) -> Option<Oid>;
    /// How many roles share the reserve.
    fn role_count(&self) -> usize;
    fn budget(&self) -> &Arc<Budget>;
    fn spill_budget(&self) -> &Arc<Budget>;
    /// What one step of a query may hold.
    fn operator_memory_bytes(&self) -> usize;
}

/// Absent for the administrator.
type Owner = Option<Oid>;

pub struct Budget {
    limit: usize,
    alarm: MemoryAlarm,
    /// Whether the reserve is the last part of the limit, rather than beside it.
    includes_reserve: bool,
    taken: Mutex<Taken>,
}

#[derive(Default)]
struct Taken {
    total: usize,
    by_owner: HashMap<Owner, usize>,
}

/// Bytes taken from the budget. They are given back when this is dropped.
pub struct Reservation {
    budget: Arc<Budget>,
    owner: Owner,
    bytes: usize,
    /// How much more it could have taken when it last asked.
    room: usize,
    /// Its owner's part of the reserve.
    part: usize,
}

/// The memory that one thing holds, of which the first `GRAIN` bytes are free.
#[derive(Default)]
pub struct Charge {
    used: usize,
    reservation: Option<Box<Reservation>>,
}

impl Budget {
    pub fn new(limit: usize, alarm: MemoryAlarm) -> Arc<Self> {
        Arc::new(Self { limit, alarm, includes_reserve: false, taken: Mutex::default() })
    }

    pub fn of_disks(limit: usize) -> Arc<Self> {
        let (alarm, taken) = Default::default();
        Arc::new(Self { limit, alarm, includes_reserve: true, taken })
    }

    pub fn is_half_taken(&self) -> bool {
        self.taken.lock().total > self.limit / 2
    }

    /// How far all together may go when one takes more than its part of the reserve, and when it does not.
    fn ceilings(&self, owner: Owner) -> (usize, usize) {
        match (self.includes_reserve, owner) {
            (false, _) => (usize::MAX, usize::MAX),
            (true, None) => (self.limit, self.limit),
            (true, Some(_)) => (self.limit - self.limit / RESERVE_DIVISOR, self.limit),
        }
    }
}

impl Reservation {
    pub fn new(payer: &impl Payer) -> Self {
        Self::within(payer.budget(), payer)
    }

    fn within(budget: &Arc<Budget>, payer: &impl Payer) -> Self {
        let (budget, owner) = (budget.clone(), payer.role());
        let reserve = budget.limit / RESERVE_DIVISOR;
        let part = owner.map_or(0, |_| reserve / payer.role_count().max(1));
        Self { budget, owner, bytes: 0, room: usize::MAX, part }
    }

    /// Of the disks' space, which is shared out in the same way.
    pub fn on_disk(bytes: usize, payer: &impl Payer) -> Result<Self> {
        let budget = payer.spill_budget();
        let mut reservation = Self::within(budget, payer);
        reservation.resize(bytes).map(|()| reservation).map_err(|_| {
            error!(CONFIGURATION_LIMIT_EXCEEDED, "the query spills too much to disk").with_detail(format!(
                "The queries of an instance share {} MiB, and a role may hold as much as it leaves free.",
                budget.limit >> 20
            ))
        })
    }

    /// For what even a small transaction needs. It is refused only beyond the role's allowance.
    pub fn for_statement(bytes: usize, payer: &impl Payer) -> Result<Self> {
        let mut reservation = Self::new(payer);
        reservation.resize_for_statement(bytes).map(|()| reservation)
    }

    pub fn resize_for_statement(&mut self, bytes: usize) -> Result<()> {
        self.resize(bytes).or_else(|error| {
            let own = self.budget.taken.lock().by_owner.get(&self.owner).copied();
            if own.unwrap_or(0) <= ALLOWANCE { Ok(()) } else { Err(error) }
        })
    }

    /// Always takes effect. It fails if it has grown beyond the budget: the caller must then let go.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        let before = std::mem::replace(&mut self.bytes, bytes);
        let mut taken = self.budget.taken.lock();
        let own = taken.by_owner.remove(&self.owner).unwrap_or(0) + bytes - before;
        taken.by_owner.extend((own > 0).then_some((self.owner, own)));
        taken.total = taken.total + bytes - before;
        let needed = taken.total + if self.owner.is_some() { own } else { 0 };
        let limit = if self.budget.alarm.sounds() { 0 } else { self.budget.limit };
        self.room = limit.saturating_sub(needed) >> u32::from(self.owner.is_some());
        self.room = self.room.max(self.part.saturating_sub(own));
        let (shared, whole) = self.budget.ceilings(self.owner);
        let is_within_share = needed <= limit && taken.total <= shared;
        if bytes <= before || is_within_share || (own <= self.part && taken.total <= whole) {
            return Ok(());
        }
        self.budget.alarm.refusal().map_or(Ok(()), Err)?;
        Err(out_of_memory(format!(
            "The clients of an instance share {} MiB, and a role may hold as much as it leaves free.",
            self.budget.limit >> 20
        )))
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0).expect("giving back cannot fail");
    }
}

fn out_of_memory(detail: String) -> SqlError {
    error!(OUT_OF_MEMORY, "out of memory").with_detail(detail)
}

impl Charge {
    pub fn used(&self) -> usize {
        self.used
    }

    /// About how much more the budget would give it.
    pub fn room(&self) -> usize {
        self.reservation.as_ref().map_or(usize::MAX, |reservation| reservation.room)
    }

    /// Makes it `bytes` in all, for `payer`. After an error, which is 53200,
    /// the memory must be freed.
    #[inline]
    pub fn resize(&mut self, bytes: usize, payer: &impl Payer) -> Result<()> {
        self.used = bytes;
        if bytes <= GRAIN {
            self.reservation = None;
            return Ok(());
        }
        let reservation = self.reservation.get_or_insert_with(|| Box::new(Reservation::new(payer)));
        match bytes.abs_diff(reservation.bytes) {
            ..=GRAIN => Ok(()),
            _ => reservation.resize(bytes),
        }
    }

    /// The same for what only a role is charged for.
    pub fn resize_for_role(&mut self, bytes: usize, payer: &impl Payer) -> Result<()> {
        if payer.role().is_some() { self.resize(bytes, payer) } else { Ok(()) }
    }

    /// For an operator, which has a limit of its own too.
    #[inline]
    pub fn add(&mut self, bytes: usize, payer: &impl Payer) -> Result<()> {
        self.used += bytes;
        if self.used <= GRAIN { Ok(()) } else { self.grow(payer) }
    }

    /// For a row that is a vector of its own, in a table or a list.
    pub fn add_row(&mut self, row: &[Value], payer: &impl Payer) -> Result<()> {
        const OVERHEAD: usize = 64;
        self.add(OVERHEAD + size_of_values(row), payer)
    }

    fn grow(&mut self, payer: &impl Payer) -> Result<()> {
        let limit = payer.operator_memory_bytes();
        let outcome = match self.used > limit {
            true => {
                Err(out_of_memory(format!("One step of a query may hold {} MiB.", limit >> 20)))
            }
            false => self.resize(self.used, payer),
        };
        let hint = "Select fewer rows at a time.";
        outcome.map_err(|error| error.with_hint(hint))
    }
}

#[inline]
pub fn size_of_values(values: &[Value]) -> usize {
    values.iter().map(Value::memory_size).sum()
}
