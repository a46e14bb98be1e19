//! A record has the fields of the row that it was last given, which the text cannot always tell. An
//! instruction that finds others than it expects has its routine compiled again, for this call alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Program;
use super::variables::Record;
use crate::Charge;
use crate::execute::{Executor, Frame};
use crate::stop::Flow;

/// The records that instructions have found, by the positions of those.
pub(super) type Findings = BTreeMap<usize, Vec<Record>>;

#[derive(Default)]
pub(super) struct Reshaping {
    pub findings: Findings,
    /// For the program that is this call's own.
    charge: Charge,
}

impl Reshaping {
    /// The program for the records in the frame, if the instruction at `position` expects others.
    pub fn fit(
        &mut self,
        executor: &mut Executor,
        (program, position): (&Program, usize),
        frame: &Frame,
    ) -> Flow<Option<Arc<Program>>> {
        let mut is_other = false;
        for &(slot, expected) in &program.records[position] {
            let shape = frame.slots[slot].as_int().filter(|&it| it != 0 && it != expected);
            let Some(shape) = shape else { continue };
            let found = self.findings.entry(position).or_default();
            found.retain(|record| record.slot != slot);
            found.push(Record { slot, fields: program.source.shapes.fields(shape), shape });
            is_other = true;
        }
        if !is_other {
            return Ok(None);
        }
        let new = program.recompile(executor, position, &self.findings)?;
        executor.note_copied(new.memory_bytes);
        self.charge.resize_for_role(new.memory_bytes, executor.engine)?;
        // Otherwise the old one stays, and refuses to read the record.
        Ok(Some(new).filter(|new| new.is_within(program)))
    }
}

impl Program {
    /// Whether it does nothing that its callers have been told that the other does not.
    fn is_within(&self, other: &Self) -> bool {
        (other.writes || !self.writes)
            && (other.is_dynamic || !self.is_dynamic)
            && (other.involves_session || !self.involves_session)
            && (other.minds_order || !self.minds_order)
            && (other.reads_clock || !self.reads_clock)
            && (other.heeds_others || !self.heeds_others)
            && self.tables.iter().all(|table| other.may_use(table))
            && self.callees.iter().all(|callee| other.callees.contains(callee))
    }
}
