//! Where a transaction runs, and forwarding it there.
//!
//! Moving a leaf between instances costs a log flush and a hop, which is more than it costs to send
//! a whole transaction to the leaf. So work on trees that several instances write is sent from its
//! *origin* to one instance, their *home*. That is the *hub*, until the hub finds busy groups of trees that
//! have little to do with each other, and deals them out. Where work is forwarded, "hub" stands for any
//! home. A transaction that arrives whole is run like this:
//!
//! ```text
//! origin: if Router::route names a hub, Router::forward; else run it here
//! hub:    Router::begin_forwarded, run it, Router::commit_forwarded
//! ```
//!
//! | module | idea |
//! |---|---|
//! | `placement` | which trees have which home, who is next, and which transactions go there |
//! | `forward` | sending a transaction, running it in its turn, and learning its outcome |
//! | `proposal` | sending only its reads and writes |
//!
//! # Invariants
//!
//! 1. **Forwarded work is run at most once**, and is called "no effect" only on the word of the hub
//!    or of its sealed log. The commit's own redo record names the request, so the log has that name
//!    exactly if it committed. (`forward`)
//! 2. **No reply leaves early.** It waits for all that a local answer would: see invariant 2 of
//!    `conclave_transaction`. (`forward::replies`)
//! 3. **No answer rests on placement.** A home takes page locks like any instance, and a commit is one record
//!    in one log, so instances that disagree about the map only move some pages.
//! 4. **A request on which a hub has panicked is run nowhere else.** (`forward::blame`)
//! 5. **Nothing commits for an instance whose failure has been recovered from.** The hub looks at its
//!    view under the commit's latches, and every recovery waits for the hub to have that view.
//! 6. **An overloaded hub gives each role an equal share of its calls.** Its queue is bounded in bytes and in
//!    time, and what that refuses is never begun. New work can be held to a rate, and then waits there too. (`forward::queue`)
//! 7. **The calls of a chain take effect in order, and none is run again once a later one has committed.** Their
//!    records are in one log, and each holds the answers since the one before. (`forward::chain`)

#![recursion_limit = "256"] // Proving that a commit is `Send` goes through every layer below.

mod forward;
mod placement;
mod proposal;
mod router;
mod settings;
#[cfg(feature = "testing")]
mod testing;

pub use forward::{
    Chain, Forwarded, GROUP_CALLS, Interruption, Outcome, Pauses, Pressure, Refusal, RequestId,
    Standing, Terms, Worker,
};
pub use placement::{PlacedGroup, Restraint};
pub use proposal::{Proposed, ProposedLocks, Verdict};
pub use router::{Home, Router, Statistics};
pub use settings::{Settings, WarmSparePolicy};
