//! All that transactions tell, or ask of, the layer that decides where they run.

use conclave_tree::{Latched, Want};
use conclave_types::{Member, NodeId};

/// See [`crate::Database::set_hooks`]. No invariant rests on what these do.
pub trait Hooks: Send + Sync + 'static {
    /// Called under the latches of each transaction that has been validated, so it must not wait.
    /// `lot` differs from one to the next. `latched` has the leaf of each of `wants`.
    fn sample(&self, lot: u64, origin: NodeId, wants: &[Want], latched: &Latched);

    /// The member that keeps the row queues.
    fn queue_master(&self) -> Member;
}
