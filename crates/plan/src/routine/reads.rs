//! Which variables an instruction may read.
//!
//! Nobody searches a plan for them. [`super::Variables`] notes each that it hands to the binder, which has no other
//! way to them.

use super::{Instruction, Program};
use crate::plan::Slot;

impl Program {
    /// The slots of those that the instruction at this position may read. Absent if it may read or write any.
    pub fn reads(&self, position: usize) -> Option<Vec<Slot>> {
        use Instruction::*;
        let mut slots = Vec::from_iter(self.records[position].iter().map(|it| it.0));
        slots.extend(self.uses[position].iter().flat_map(|it| &it.variables));
        // The compiler's own variables have no names, and are never within a subquery.
        match &self.instructions[position] {
            Assign(_, value) | JumpUnless(value, _) => value.add_reads(&mut slots),
            Run { plan, .. } | Open { plan, returned: None } => slots.extend(&plan.uses.variables),
            Emit(values) => values.iter().for_each(|it| it.add_reads(&mut slots)),
            Raise(raise) => raise.parts().for_each(|it| it.add_reads(&mut slots)),
            Fetch { .. } | Unprotect | Fail(_) => {}
            _ => return None,
        }
        Some(slots)
    }
}
