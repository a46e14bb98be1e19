//! Runs statements of every kind, and the programs that `conclave_plan::routine` compiles.

mod call;
mod dispatch;
mod loops;
mod path;
mod reshape;
mod run;

pub use self::call::{Paused, call, call_for_rows};
pub use self::dispatch::run as run_statement;
