//! All that transactions ask of the layer that decides where they run.

use conclave_types::Member;

/// See [`crate::Database::set_hooks`]. No invariant rests on what these do.
pub trait Hooks: Send + Sync + 'static {
    /// The member that keeps the row queues.
    fn queue_master(&self) -> Member;
}
