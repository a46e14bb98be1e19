//! The one way in which the policy averages a rate.

use std::time::Duration;

/// An amount for each second, in which the past fades.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Average {
    pub per_second: f64,
}

impl Average {
    /// Takes the `amount` of the time that has `elapsed`, and forgets over about `memory`.
    pub fn follow(&mut self, amount: f64, elapsed: Duration, memory: Duration) {
        let weight = elapsed.div_duration_f64(memory).min(1.0);
        self.per_second += (amount / elapsed.as_secs_f64() - self.per_second) * weight;
    }
}
