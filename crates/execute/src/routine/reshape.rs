//! A record has the fields of the row that it was last given, which the text cannot always tell. An
//! instruction that finds others than it expects has its routine compiled again, for this call alone.

use std::sync::Arc;

use conclave_plan::memory::Charge;
use conclave_plan::plan::Slot;
use conclave_plan::routine::variables::Record;
use conclave_plan::routine::{Findings, Program, Source};
use conclave_plan::stop::{Flow, unsupported};

use conclave_value::DeclaredType;

use crate::executor::{Executor, Frame};

#[derive(Default)]
pub(super) struct Reshaping {
    pub findings: Findings,
    /// For the program that is this call's own.
    charge: Charge,
}

/// The slots and shapes of those that an instruction reads.
fn unexpected_records(
    program: &Program,
    position: usize,
    frame: &Frame,
) -> impl Iterator<Item = (Slot, i64)> {
    program.records[position].iter().filter_map(|&(slot, expected)| {
        Some((slot, frame.slots[slot].as_int().filter(|&it| it != 0 && it != expected)?))
    })
}

pub(crate) fn has_expected_records(program: &Program, position: usize, frame: &Frame) -> bool {
    unexpected_records(program, position, frame).next().is_none()
}

impl Reshaping {
    /// Must follow each compilation for this call alone.
    pub fn pay_for(&mut self, program: &Program, executor: &mut Executor) -> Flow<()> {
        executor.note_copied(program.memory_bytes);
        Ok(self.charge.resize_for_role(program.memory_bytes, executor.engine)?)
    }

    /// The program for the records in the frame, where the instruction at `position` expects others.
    pub fn fit(
        &mut self,
        executor: &mut Executor,
        (program, position): (&Program, usize),
        frame: &Frame,
    ) -> Flow<Option<Arc<Program>>> {
        for (slot, shape) in unexpected_records(program, position, frame) {
            let found = self.findings.entry(position).or_default();
            found.retain(|record| record.slot != slot);
            found.push(Record { slot, fields: program.source.shapes.fields(shape), shape });
        }
        let new = recompile(
            (&program.source, &program.borrowed_types),
            executor,
            position,
            &self.findings,
        )?;
        self.pay_for(&new, executor)?;
        if !new.is_within(program) && program.records[position].iter().any(|it| it.1 == 0) {
            let refusal = conclave_value::SqlError::unsupported(
                "choosing a routine by the columns of an EXECUTE or a cursor",
            );
            return Err(refusal.with_hint("Cast the record's fields.").into());
        }
        // Otherwise the old one stays, and refuses to read the record.
        Ok(Some(new).filter(|new| new.is_within(program)))
    }
}

/// The same routine for another catalog or other records, to go on from `position`.
pub(super) fn recompile(
    (source, borrowed_types): (&Arc<Source>, &[(usize, DeclaredType)]),
    executor: &Executor,
    position: usize,
    findings: &Findings,
) -> Flow<Arc<Program>> {
    let compile = || Program::for_records(executor.catalog(), source, findings);
    let program = executor.interrupts().run(compile)?;
    executor.check_interrupts()?;
    super::call::refuse_impostors(executor, &program)?;
    let mut pairs = borrowed_types.iter().zip(&program.borrowed_types);
    if pairs.any(|((declared_at, before), (_, after))| {
        *declared_at < position && !(before == after && before.base.is_same_version(after.base))
    }) {
        unsupported!("changing the type of a column while a variable has that type");
    }
    Ok(Arc::new(program))
}
