//! Locks on rows, inserted keys, tables and advisory keys, with PostgreSQL's modes, across the cluster.
//!
//! The locks of one tree, or the advisory ones, are a *domain*, whose master keeps them in its table. A
//! [`Locker`] asks for locks, and its own member keeps a ledger of what it has been granted. A transaction
//! that arrives whole usually needs neither: it only notes its locks, and its commit looks whether anybody
//! holds them. If somebody may, it queues for *passes*, which keep out real locks but not each other.
//!
//! | module | idea |
//! |---|---|
//! | `claim` | domains, owners and sets of modes |
//! | `table` | the master's holders, queues, deadlocks and blame, without I/O |
//! | `slots`, `admission` | what a commit looks at under its latches, and draws under noted locks |
//! | `ledger`, `locker` | what one owner has and asks for, and handing that to its origin |
//! | `service`, `message` | one member's part: terms, messages and upkeep |
//! | `demand` | whether a domain belongs at its home, or with its sole user |
//! | `survey` | who holds what and who waits for whom, for people and for finding deadlocks |
//!
//! # Invariants
//!
//! 1. **No two sessions hold opposing modes of a lock.** Nothing expires, and nobody is overtaken. The exception is
//!    an [`INTENT`], on which only speed rests. (`table`)
//! 2. **What a ledger has, the master that serves has too.** A grant enters a ledger only in the term that its
//!    member has adopted, every ledger is listed at the roll call, and a lock leaves the ledger before the
//!    master is told. So a lock lasts as long as the member that keeps its ledger. (`ledger`, `service`)
//! 3. **A commit is admitted only while no other session holds a lock that opposes its notes.** A domain is
//!    marked as taken, and a slot as held, before any grant there is told; the commit looks under its
//!    latches, so whoever is granted the lock later reads what it has written. (`admission`, `slots`)
//! 4. **A value that is drawn under a lock is drawn within its tenure.** If the lock was only noted, the commit is
//!    refused when an opposing lock, real or noted, has ended since the draw. (`admission`)
//! 5. **A lock is released only once its transaction can no longer commit.** A hub releases its origin's locks when
//!    the commit is durable, and not before, since the origin would otherwise run it again. An origin in doubt first
//!    has the hub [abandon](Locks::abandon) the transaction. An evicted member's locks last until its recovery.

mod admission;
mod claim;
mod demand;
mod ledger;
mod locker;
mod message;
mod service;
mod slots;
mod survey;
mod table;

pub use claim::{Claim, INTENT, Manner, Modes};
pub use locker::{Grants, Locker, Refusal, Release, Taken};
pub use service::Locks;
pub use survey::{Listed, Wait};
pub use table::Blockade;
