//! What a role pays for the trees of a batch until each statement has been planned, and pays for itself.
//!
//! Until then they would rest on the budget for parsing, which all roles share. Planning takes as long as a
//! role likes, so a few roles could keep that from all others.

use std::collections::VecDeque;

use conclave_execute::Engine;
use conclave_plan::memory::Reservation;
use conclave_types::HashSet;
use conclave_value::SqlError;

use crate::step::Step;

#[derive(Default)]
pub(super) struct Deposit {
    /// For each statement, with the position of the first step that uses it.
    parts: VecDeque<(usize, Reservation)>,
}

impl Deposit {
    /// Stops at the first step whose tree the role cannot afford.
    pub fn cover(&mut self, steps: &[Step], engine: &Engine) -> Result<(), (usize, SqlError)> {
        let mut covered = HashSet::default();
        for (position, step) in steps.iter().enumerate() {
            if let Some(statement) = step.unpaid_statement()
                && let Some(bytes) = statement.price_of_tree()
                && covered.insert(std::ptr::from_ref(statement))
            {
                let part = Reservation::for_statement(bytes, engine);
                self.parts.push_back((position, part.map_err(|error| (position, error))?));
            }
        }
        Ok(())
    }

    /// Gives back what was for the steps up to this one, so that no tree is paid for twice.
    pub fn refund(&mut self, position: usize) {
        while self.parts.pop_front_if(|(first_use, _)| *first_use <= position).is_some() {}
    }
}
