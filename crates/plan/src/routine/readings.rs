//! A session of PostgreSQL keeps what it first made of a literal time in PL/pgSQL, until something has it
//! plan again. Our programs are shared, and read it at each run. Where the two could differ, that is refused.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use conclave_value::{Context, DateOrder, SqlError};
use serde::{Deserialize, Serialize};

use crate::catalog::{Oid, Routine};
use crate::plan::{Expression, Moment};
use crate::stop::{Flow, fail};

const READINGS_MAX: usize = 4096;
/// A session that has more tells a hub of none.
const LENT_READINGS_MAX: usize = 32;

/// When each instruction with such literals was first run, by its routine and its position.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Readings(BTreeMap<(Oid, usize), Reading>);

#[derive(Clone, Serialize, Deserialize)]
struct Reading {
    /// A hash of the routine's text.
    body: u64,
    moment: Moment,
    /// The moment's, whose encoding leaves it out.
    date_order: DateOrder,
}

fn hash_of(routine: &Routine) -> u64 {
    rustc_hash::FxBuildHasher.hash_one(&routine.body)
}

impl Readings {
    /// Returns false if this is the first reading, which must then be [noted](Self::require_same).
    pub fn check(
        &self,
        (routine, position): (&Routine, usize),
        literals: &[Expression],
        context: &Context,
    ) -> Flow<bool> {
        let first = self.0.get(&(routine.oid, position)).filter(|it| it.body == hash_of(routine));
        let Some(Reading { moment, date_order, .. }) = first else { return Ok(false) };
        let mut moment = moment.clone();
        moment.date_order = *date_order;
        if !moment.agrees_with(context, literals) {
            let what = "reading a routine's literal time again, as another value,";
            let hint = "Use now() or current_date, or write the time zone into the \
                literal. DISCARD PLANS has it read anew.";
            return Err(SqlError::unsupported(what).with_hint(hint).into());
        }
        Ok(true)
    }

    pub fn require_same(
        &mut self,
        place @ (routine, position): (&Routine, usize),
        literals: &[Expression],
        context: &Context,
    ) -> Flow<()> {
        let key = (routine.oid, position);
        if self.check(place, literals, context)? {
            return Ok(());
        } else if self.0.len() == READINGS_MAX && !self.0.contains_key(&key) {
            fail!(
                PROGRAM_LIMIT_EXCEEDED,
                "a session can run at most {READINGS_MAX} statements of routines with literal times"
            );
        }
        let (moment, date_order) = (Moment::of(context), context.date_order);
        self.0.insert(key, Reading { body: hash_of(routine), moment, date_order });
        Ok(())
    }

    /// Those that a hub is told of.
    pub fn lent(&self) -> Option<&Self> {
        (self.0.len() <= LENT_READINGS_MAX).then_some(self)
    }

    pub fn forget(&mut self) {
        self.0.clear();
    }
}
