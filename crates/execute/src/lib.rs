//! Runs plans and programs on a transaction of the layer below.
//!
//! An [`Engine`] is what the sessions of one incarnation share. A statement is parsed once for each instance
//! (`statement`), and run by an `executor` on its transaction's `work`: `query` reads rows, `change` changes them,
//! `define` changes the schema, and `routine` runs PL/pgSQL. What an operator holds is in `spill`.
//! A short statement has a quicker way through all those: see `lowered`. When an attempt ends early, `retry` chooses the next.
//!
//! # Invariants
//!
//! `plan`, `execute` and `session` number their invariants together, so a number means the same in all three.
//!
//! - **1. Nothing that depends on data leaves unconfirmed.** Statements run on optimistic reads that
//!   may not fit together. So rows, notices and errors alike are held in `answers`, and delivered
//!   only after the transaction's `confirm` or `commit` has succeeded. The errors that bypass this
//!   (cancellation, eviction, giving up) say nothing about data.
//! - **3. Every transaction reads the schema version first, and every change of the catalog raises
//!   it.** So a change of schema is atomic on all instances, with no message sent. A catalog is
//!   shared only if its version is committed, and used only by a transaction that read that
//!   version, or else as a hint. **It goes on under a later version only while nothing that it has looked up, read or
//!   written has changed or been held** since its own (`loader::SchemaPremise`). That holds for
//!   one that changes the catalog too, whose changes are numbered only as it commits (`catalog`).
//! - **4. A table is read outside the transaction only while nobody else can change it:** its trees
//!   are the transaction's own, or a committed hold keeps writers out. A table lock ends with its
//!   transaction, or with its instance's membership. **A bulk transaction takes its place in history at a
//!   snapshot** at which its reads are true, and from which until its commit nobody can use what it
//!   writes (`large::bulk_transaction`, `change::commit`), or be told of the schema that it replaces (`large::newcomers`).
//!   No backup is of that time (`large::gaps`).
//! - **5. A row and its index entries change together,** in one function (`write_row`) or one bulk
//!   load, and are committed by one transaction. [`Engine::check`] is this invariant's twin.
//! - **6. A statement does not see its own changes.** They are worked out before any is made, or else
//!   it reads as of a savepoint at its start. Its stable functions read likewise; its volatile ones
//!   see all that has been done so far.
//!   **What it names once it evaluates once.** Two runs of a query may differ, so one that is read
//!   in several places is spooled (`plan::Spooled`), unless it `is_repeatable`. A routine's search
//!   path holds for all that runs inside it.
//!   **Nothing is done ahead of need if anything could tell:** a change in `WITH` (`change::interleave`),
//!   a cursor's rows (`Executor::may_read_ahead`), a loop's (`routine::loops`), those of a function in a select list
//!   (`routine::Paused`), or the error that a spool meets.
//! - **8. Whatever is not supported fails with 0A000.** Memory, nesting and waits are bounded, and
//!   every loop yields its thread and notices cancellation; what cannot pause, from parsing on, burns fuel
//!   under a watch (`executor::interrupts`), and is kept by no cache if it is stopped. No request outlives its incarnation: it
//!   ends with 57P03, or with 08007 if it may have committed. So does one that failures have blocked for
//!   `request_limit` in all, and nothing that follows its run waits beyond that (`deadline`).
//! - **9. Code has no rights until it is given a principal** (`executor::authority`), and a session knows
//!   its role by an identifier that no later role has. Nothing is predicted, forwarded or queued for
//!   before the rights to it have been checked.
//! - **12. A stored text means what it meant when it was made.** Every statement that changes the schema
//!   binds again the texts that name what it changed (`define::meanings`).
//! - **13. A client cannot tell that its transaction ran twice, but for gaps in a sequence.** This is all that
//!   a statement can touch outside its transaction, and why that holds for each:
//!   - *Answers, notices and the data of a `COPY`:* invariants 1 and 2; the data is kept on the tape.
//!   - *Settings, `currval` and held cursors:* each run starts from the session's, and changes a copy.
//!   - *Prepared statements and portals' names* are resolved once, before the first run.
//!   - *`now()` and random numbers* say nothing about other transactions, and are simply repeated.
//!   - *`nextval` and the clock* are drawn anew, unless nobody has drawn since, or they may have been shown
//!     and all that led up to them is the same (`replay::order`). A draw counts as a read of the schema version.
//!   - *Sessions, locks and timings* are repeated in a replay (`replay::sights`).
//!   - *`last_value`* is repeated only in a replay.
//!   - *`setval`* is carried out once its locks are real and its reads confirmed, and every later run must
//!     come to it again (`sequence::set`).
//!   - *Locks:* when answers leave, the session has all that the run has noted or claims, and none that it has
//!     given up (`locks`). A replay writes the same rows as the statements that were answered (`replay::writes`).
//!   - *Holds* only make others wait, and end with the transaction.
//!   - *New trees and kept loads* are private until the commit, and used again only for the same.
//!   - *Signals* are sent once, after the reads that chose their target have been confirmed, and every later run
//!     must choose the same (`replay::signal`).
//!   - *A transaction's status* is repeated in a replay. Asking only ends a transaction that its session has left (`outcomes`).
//!   - *A slot* is made, advanced or dropped once, and the statistics are reset once. Every later run must come to
//!     the same call, and is given the same result.
//!   - *A line in the log* is left out of a replay. It tells only of durable rows, as they were at one instant.
//!   - *Sleeps and timeouts* belong to a step's first answer, and a replay has neither. A role's run under
//!     an overseen hold does not sleep again either, unless it has read the clock (`locks::oversight`).
//!     All runs before that answer share one timeout, and their number is bounded (`replay::spending`).
//!     The timeout begins anew only for a run that has to sum its writes or to time its steps.
//!     A run that one step ends by its own doing is charged to no other.
//!
//!   All that no rollback undoes passes one gate (`replay::outside`). Its request then gets 08007 in place of 57P03 or 57P01.
//! - **16. Every change of a published table is in its transaction's change log,** in the order in which it was made, and
//!   after the table's definition at that time (`change::publish`). Rows that `ALTER TABLE` converts are no such change.
//! - **18. A role changes only what it owns, at a bounded pace, and nothing that it makes runs with rights that it was not lent.**
//!   Each definition passes `define::permission`, which refuses what it does not know, and `define::quota`. Code that has an
//!   owner's rights is checked for impostors each time it is bound anew or entered (`Executor::refuse_impostors`).

#![recursion_limit = "256"] // A statement's future nests those of all the layers below.

pub mod activity;
mod admission;
pub mod answers;
mod busiest;
mod cancel;
pub mod catalog;
pub mod change;
pub mod check;
pub mod deadline;
pub mod define;
mod engine;
pub mod executor;
mod feed;
mod identity;
pub mod large;
pub mod lifetimes;
mod loader;
pub mod locks;
pub mod lowered;
pub mod notify;
pub mod outcomes;
pub mod query;
pub mod replay;
pub mod retry;
pub mod routine;
pub mod sequence;
mod sizes;
mod spill;
pub mod statement;
pub mod statistics;
mod system;
pub mod work;

pub use activity::{Blockage, LockWait, Pid, Progress, Report, Stage};
pub use admission::LoginDefaults;
pub use busiest::Busy;
pub use cancel::Canceller;
pub use deadline::Pace;
pub use engine::{Engine, Login, Settings, WeakEngine};
pub use identity::Identity;
