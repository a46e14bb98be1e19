//! What a statement means: the catalog, the binder, the planner and the compiler of PL/pgSQL.
//!
//! A parsed statement is bound to a catalog (`bind`, `catalog`) to make a plan (`plan`), and a routine is compiled
//! into a program (`routine`). `system` describes the catalog as PostgreSQL would. The other modules are the words
//! that this crate shares with those above it: messages, a session's parameters, errors and memory.
//!
//! # Invariants
//!
//! `plan`, `execute` and `session` number their invariants together, so a number means the same in all three.
//!
//! - **14. Nothing here runs a statement.** A plan or a program is made from a text and a catalog, with no session,
//!   and can be shared by all. Samples of tables may change how a plan finds its rows, but never which.
//! - **15. A catalog never changes once it is shared.** A plan or a program is used only with a catalog that answers all
//!   the lookups that made it with the very same objects ([`catalog::Basis`]).
//! - **19. What is bound is authorized before it runs.** The binder is private, and gives other crates a plan, a program or an
//!   [`bind::Unauthorized`]. Only a view lends rights (`bind::needs`), and none reach another session's temporary objects.
//! - **10. Nothing is stored that lacks its column's type or range,** whatever the binder has let through
//!   (`Table::encode_value`).
//! - **11. A change of schema touches only what it means.** No oid is given twice, also through a bulk transaction,
//!   and a table's parts are changed by their oids. `write_change` refuses to replace or remove any
//!   object but the one with the given oid, or to give a name or an oid a second owner.

pub mod bind;
pub mod catalog;
pub mod configuration;
pub mod log;
pub mod lowered;
pub mod memory;
pub mod plan;
pub mod protocol;
pub mod replication;
pub mod routine;
pub mod stop;
pub mod system;
