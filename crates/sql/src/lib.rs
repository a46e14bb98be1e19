//! SQL: the catalog, the planner, the executor, PL/pgSQL and sessions.

mod engine;
mod protocol;
mod session;

pub use engine::{Engine, Settings};
pub use protocol::*;
pub use session::{Canceller, Session, User};
