//! A *standby cluster*: one of any shape that applies the change stream of a *primary*, answers readers, and can take
//! the primary's place. (The standby of a hub, in `conclave_pages`, is another thing.)
//!
//! Neither cluster knows how to reach the other. A command that knows both *relays* the stream, and keeps no state,
//! so it may be killed at any point, and several may run at once. On the standby the control node does all the work.
//!
//! | module | runs in | idea |
//! |---|---|---|
//! | `base` | the command | the backup that a new standby begins with |
//! | `pair`, `switchover`, `compare` | the command | relaying; changing places; comparing every row |
//! | `service` | every member | orders, and the members' part in them |
//! | `follower` | a standby's control node | applying what is delivered, and how far that has come |
//! | `digest` | each control node | hashing rows for `compare` |
//!
//! # Invariants
//!
//! 1. **A standby applies each commit of the stream, in order, or stops with an error.** Every segment must have the
//!    hash of the one before. The bookmark is committed after the rows that it covers, and the primary is told only
//!    of that. (`follower`)
//! 2. **Readers see the state after some whole segment.** A batch is written between two commits to the root tree,
//!    which tell readers of it (`conclave_transaction`). That tree itself, which has the catalog, goes from the state
//!    after one commit to that after a later one in a single transaction if that fits, and never back. (`follower::batch`)
//! 3. **A batch that was begun can be finished without the primary,** since all of it is first put on the standby's own
//!    disks. No promotion comes before that, once readers could see any of it. (`follower::inbox`)
//! 4. **A switchover loses nothing, and the two never both commit.** The primary is demoted by an epoch that names its one
//!    successor. Each member has seen that, and has ended the commits under way, before the stream's last segment is
//!    fixed. The successor is promoted only with that segment, and with its own stream already kept for the other.
//!    Only such a successor is ever followed. (`switchover`, `service`)
//! 5. **What a cluster keeps for itself is not copied:** the bookmark, the masters of locks, and local trees. It changes
//!    nothing else while it is not the primary, and no member of it has a name that the rows may hold.

#![recursion_limit = "256"] // A commit's future nests those of all the layers below.

mod base;
mod compare;
mod digest;
mod follower;
mod pair;
mod service;
mod switchover;

use std::time::Duration;

pub use base::take_base;
pub use compare::{Comparison, Difference};
pub use conclave_stream::{Error, Result};
pub use follower::{Bookmark, Progress, check_stream_file};
pub use pair::{Pair, Peer, follow, forget, look, require_level_of_standbys};
pub use service::{Order, Reply, Service, Standing, TreeNames};
pub use switchover::{promote, promote_as_seen};

/// Sizes and times. No promise depends on any of them.
#[derive(Clone, Debug)]
pub struct Settings {
    /// How often a relay that has caught up asks for more.
    pub poll_period: Duration,
    /// How long an instance gets to answer before it is asked again, or another is.
    pub request_patience: Duration,
    /// How long a command goes on without any progress.
    pub patience: Duration,
    /// How many rows are compared at a time.
    pub compared_rows: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            poll_period: Duration::from_millis(40),
            request_patience: Duration::from_secs(10),
            patience: Duration::from_secs(120),
            compared_rows: 1 << 18,
        }
    }
}

fn for_now(cause: impl std::fmt::Display) -> Error {
    Error::ForNow(cause.to_string())
}

fn refused(cause: impl std::fmt::Display) -> Error {
    Error::Refused(cause.to_string())
}

fn decode<T: serde::de::DeserializeOwned>(answer: &[u8]) -> Result<T> {
    conclave_types::codec::decode(answer).map_err(for_now)
}
