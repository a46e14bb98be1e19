//! Identities and encodings that every layer shares.
//!
//! # Invariants
//!
//! 1. A [`Member`] names one life of one node, and is never used for another. The cluster service
//!    hands out incarnations; everything else may therefore treat "this member is gone" as final.
//! 2. Nothing here depends on a clock or on randomness, and the hash tables iterate in an order
//!    that depends only on what was put into them. That lets a seed replay a whole cluster.

pub mod codec;
mod identity;
mod key;
mod level;
mod lock_mode;

pub use identity::{ClusterId, DiskId, Epoch, Incarnation, Member, NodeId};
pub use key::{
    Direction, KeyBuffer, KeyRange, common_prefix_length, compare_keys, key_after, key_head,
};
pub use level::Level;
pub use lock_mode::LockMode;
pub use rustc_hash::{FxHashMap as HashMap, FxHashSet as HashSet};

/// The unit in which disks are read and written, in bytes. A power cut may tear one between its sectors.
pub const BLOCK_SIZE: usize = 4096;
