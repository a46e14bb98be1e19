//! Counters that all instances draw from in order.
//!
//! A sequence counts in the memory of its master (`conclave_masters`), which is the instance that draws most.
//! There a draw is an addition. Elsewhere it is a request.
//!
//! | module | idea |
//! |---|---|
//! | `place` | a sequence's definition, where it stands, and blocks of its values |
//! | `handle` | what every member does: asking the master, and asking again in a new term |
//! | `protocol` | those requests and their answers |
//! | `counter` | the master's decisions, without input or output |
//! | `master` | the task that carries them out |
//! | `store` | the rows in the sequence's tree |
//!
//! # Invariants
//!
//! 1. **No value is given twice,** unless the sequence cycles or is set back. The master gives none beyond
//!    the *ceiling*, which is durable, and a new master begins there. Every commit checks the term.
//! 2. **A draw that begins after another has been shown gets a later value.** No instance keeps
//!    values: each draw is answered by the master after it began. Since that master may have been evicted,
//!    the caller must commit, or prove its own membership afresh, before it shows the value.
//! 3. **A value goes back only if nobody could tell:** nobody has drawn since, nor looked, nor set it.
//! 4. **A setting takes effect once, and no cached value outlives its answer.** Its commit names it, so a
//!    new master knows whether it was made. If an earlier release has cached values, the answer comes in the next term.

#![recursion_limit = "256"] // A commit's future nests those of all the layers below.

mod counter;
mod handle;
mod master;
mod place;
mod protocol;
mod store;

pub use handle::{Pause, Sequences};
pub use place::{Block, Definition, Place, Version};
pub use protocol::{Error, Result};
