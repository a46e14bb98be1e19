//! One node's layers put together, and what operators need around them.
//!
//! | module | idea |
//! |---|---|
//! | `life`, `stack`, `departure` | joining, opening the layers, serving, and draining |
//! | `config`, `directory`, `deployment`, `settings` | `cluster.toml` and the secrets |
//! | `formatting`, `backup`, `roll_forward`, `standby` | making a database, copying it, and putting a copy back or beside it |
//! | `admin`, `status`, `monitor` | how commands and Prometheus reach a running instance |
//! | `check`, `scrub` | finding and repairing damage |
//!
//! Apart from [`Directory`], all of it runs on any [`conclave_runtime::Runtime`], so the simulator
//! tests the same assembly that production runs.
//!
//! # Invariants
//!
//! 1. An incarnation's tasks and memory all belong to one scope, which is dropped when it is
//!    evicted. The next incarnation starts with nothing cached. Only the listeners
//!    outlive it, and they refuse work while there is none.
//! 2. No node joins a cluster whose format has not been finished, and a finished one is never
//!    formatted again.
//! 3. An answer of the admin service that depends on data leaves only after the instance has
//!    confirmed that it is still a member.

pub mod admin;
pub mod backup;
mod catalog;
pub mod check;
pub mod config;
mod departure;
mod deployment;
mod directory;
pub mod failover;
mod formatting;
pub mod homes;
mod life;
mod logs;
mod marks;
pub mod monitor;
mod remembered;
mod role;
mod roll_forward;
pub mod scrub;
mod settings;
pub mod sites;
mod stack;
pub mod standby;
pub mod status;
#[cfg(feature = "testing")]
pub mod testing;

pub use conclave_session::{ChangeStage, LOG_BACKLOG};
pub use departure::{DepartureSettings, Stop};
pub use deployment::{Deployment, ServerIdentity};
pub use directory::{Directory, DirectoryError, read_private_file};
pub use formatting::{UnfinishedRestore, format, format_over};
pub use life::Instance;
pub use marks::trust_damaged_marks;
pub use remembered::RememberedDisks;
pub use settings::Settings;
pub use stack::Stack;
