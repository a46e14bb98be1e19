//! Which member keeps each lock and each sequence in its memory.
//!
//! A [`Service`] divides its state into *domains*, and each domain has at most one *master*. Every change
//! of master is a commit that begins a new *term*, whether the old one died, drains, or only hands over.
//! The new master then calls the roll: each member adopts the term, and reports what it holds in the
//! domain. From those reports the master rebuilds what its predecessor knew.
//!
//! | module | idea |
//! |---|---|
//! | `service` | what locks and sequences implement |
//! | `handle` | what they call |
//! | `store` | the stored masterships |
//! | `clerk` | the task that reads and changes those |
//! | `roll` | adopting terms, the roll call, and delivering messages |
//! | `views` | knowing that all members have heard of a join or an eviction |
//!
//! # Invariants
//!
//! 1. **A domain's term only rises, and has one master.** A member takes itself for the master only on a
//!    durable row that it has read or written itself. (`store`, `clerk`)
//! 2. **A master serves only when no member can act on an older term.** Each has answered the roll call, or
//!    reads the term before it acts, or has been evicted. (`roll`)
//! 3. **A service gets messages of its adopted term only,** and a master none before it serves. (`roll`)
//! 4. **No joiner misses a term.** It reads the masterships once every member has a view with it. So a
//!    commit either precedes that read, or is followed by a roll call that includes it. (`views`, `clerk`)
//! 5. **An evicted member counts until nothing can commit for it,** which is when every member has a view
//!    without it: forwarded work looks at the view under its latches. (`views`)
//!
//! An evicted master may go on serving for a while. That does no harm: whoever still listens to it holds up
//! its successor's roll call, or is evicted too, and can then neither commit nor answer a client.

#![recursion_limit = "256"] // A commit's future nests those of all the layers below.

mod clerk;
mod handle;
mod roll;
mod service;
mod store;
mod views;

pub use handle::Masters;
pub use service::{Kind, Mastership, Service, Term};
pub use store::TREE_KEY;
pub use views::Gone;
