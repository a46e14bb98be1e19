//! The choices of the faults: whom they strike, where and when. A round's seed fixes them.
//!
//! What a choice is among may depend on the cluster (who is the hub), and the clients draw freely:
//! real processes keep no schedule. So a seed repeats the attack, and not the run.

use std::cell::RefCell;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

thread_local! {
    /// Faults are drawn on the thread of their round.
    static SOURCE: RefCell<StdRng> = RefCell::new(StdRng::from_os_rng());
}

/// Each fault starts afresh, so that it does not depend on how much the earlier ones drew.
pub fn begin(seed: u64, fault: usize) {
    SOURCE.set(StdRng::seed_from_u64(seed.rotate_left(8) ^ fault as u64));
}

pub fn random_range<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    SOURCE.with_borrow_mut(|source| source.random_range(range))
}

pub fn chance(probability: f64) -> bool {
    SOURCE.with_borrow_mut(|source| source.random_bool(probability))
}

pub fn fill(bytes: &mut [u8]) {
    SOURCE.with_borrow_mut(|source| source.fill(bytes));
}
