//! All that transactions ask of the layer that decides where they run.

use conclave_tree::{TreeId, Want};
use conclave_types::Member;

/// See [`crate::Database::set_hooks`]. No invariant rests on what these do.
pub trait Hooks: Send + Sync + 'static {
    /// The hub, or else the member that is about to be.
    fn hub_to_be(&self) -> Member;

    /// The same for the home of a tree.
    fn home_to_be(&self, tree: TreeId) -> Member;

    /// Whether the work on that leaf is being sent to another member.
    fn is_hot_elsewhere(&self, want: &Want) -> bool;
}
