//! A session of PostgreSQL keeps what it first made of a literal time in PL/pgSQL, until something has it
//! plan again. Our programs are shared, and read it at each run. Where the two could differ, that is refused.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_value::{Context, SqlError};

use crate::catalog::{Oid, Routine};
use crate::plan::{Expression, Moment};
use crate::stop::{Flow, fail};

const READINGS_MAX: usize = 4096;

/// When each instruction with such literals was first run, by its routine and its position.
#[derive(Default)]
pub struct Readings(BTreeMap<(Oid, usize), (Arc<Routine>, Moment)>);

impl Readings {
    pub fn require_same(
        &mut self,
        (routine, position): (&Arc<Routine>, usize),
        literals: &[Expression],
        context: &Context,
    ) -> Flow<()> {
        let key = (routine.oid, position);
        match self.0.get(&key) {
            Some((known, first)) if Arc::ptr_eq(known, routine) || known.body == routine.body => {
                if !first.agrees_with(context, literals) {
                    let what = "reading a routine's literal time again, as another value,";
                    let hint = "Use now() or current_date, or write the time zone into the \
                        literal. DISCARD PLANS has it read anew.";
                    return Err(SqlError::unsupported(what).with_hint(hint).into());
                }
            }
            None if self.0.len() == READINGS_MAX => fail!(
                PROGRAM_LIMIT_EXCEEDED,
                "a session can run at most {READINGS_MAX} statements of routines with literal times"
            ),
            _ => _ = self.0.insert(key, (routine.clone(), Moment::of(context))),
        }
        Ok(())
    }

    pub fn forget(&mut self) {
        self.0.clear();
    }
}
