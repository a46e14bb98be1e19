//! The rows of system tables that a catalog keeps, and who pays for them.
//!
//! **A role pays for rows as they are made.** If they are kept it goes on paying until their catalog is dropped, and
//! otherwise its query holds the charge.

use std::collections::BTreeMap;

use conclave_value::{Result, Value, fuel};
use parking_lot::Mutex;

use super::SessionView;
use crate::catalog::{ObjectKey, Oid};
use crate::memory::Charge;

/// Of what one role has made of one catalog: some 40,000 rows of `pg_attribute`.
const KEPT_BYTES_MAX: usize = 32 << 20;

/// A table's name, and an object if it is only that one's rows.
type Described = (&'static str, Option<ObjectKey>);

#[derive(Default)]
pub struct Description(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    rows: BTreeMap<Described, Value>,
    charges: BTreeMap<Option<Oid>, Charge>,
}

impl Description {
    /// `make` tells its argument how many bytes it has taken so far. What is not kept is added to `charge`.
    pub(super) fn rows(
        &self,
        key: Described,
        (session, charge): (&dyn SessionView, &mut Charge),
        make: impl FnOnce(&mut dyn FnMut(usize) -> Result<()>) -> Result<Value>,
    ) -> Result<Value> {
        if let Some(rows) = self.0.lock().rows.get(&key) {
            return Ok(rows.clone());
        }
        let before = charge.used();
        let rows = make(&mut |bytes| session.pay(charge, before + bytes))?;
        // What was stopped must not be kept.
        fuel::burn(0)?;
        let (bytes, mut kept) = (size_of::<Described>() + rows.memory_size(), self.0.lock());
        if kept.rows.contains_key(&key) {
            return session.pay(charge, before + bytes).map(|()| rows);
        }
        let lasting = kept.charges.entry(session.payer()).or_default();
        if lasting.used() + bytes > KEPT_BYTES_MAX {
            return session.pay(charge, before + bytes).map(|()| rows);
        }
        session.pay(charge, before)?;
        let held = lasting.used();
        if let Err(refusal) = session.pay(lasting, held + bytes) {
            return session.pay(lasting, held).and(Err(refusal));
        }
        kept.rows.insert(key, rows.clone());
        Ok(rows)
    }
}
