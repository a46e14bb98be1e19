//! Running a transaction again: one state machine for whole transactions, open ones and forwarded ones.
//!
//! 1. Whatever ends an attempt early returns a [`RetryCause`](conclave_plan::stop::RetryCause), and chooses nothing.
//! 2. The session gathers the [`Facts`], and [`next`] chooses where to start again, how to read, what to wait for and
//!    where to run. That function is pure, and nothing outside `policy` can change a [`Strategy`].
//! 3. The session waits as it was told, and [`Work::begin_attempt`](crate::work::Work::begin_attempt) does the rest.
//!
//! After a conflict, `Transaction::restart` adds the measures of the layer below, which its other users need too:
//! a short back-off, a claim on the leaves, and priority over younger writers.

mod begin;
mod counts;
mod policy;
#[cfg(test)]
mod tests;

pub use self::begin::Groundwork;
pub use self::counts::RetryCounts;
pub use self::policy::{
    Contention, Facts, GiveUp, IngestedRuns, Loss, Next, Place, Queue, Reads, Space, Start,
    Strategy, Wait, next,
};
