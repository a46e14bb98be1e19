//! Runs statements of every kind, and the programs that `conclave_plan::routine` compiles.

mod call;
mod continuation;
mod cursors;
mod dispatch;
mod dynamic;
mod labels;
mod loops;
mod path;
mod reshape;
mod route;
mod run;

pub(crate) use self::call::Outside;
pub use self::call::{Paused, call, call_for_rows};
pub use self::continuation::Continuation;
pub use self::dispatch::run as run_statement;
pub(crate) use self::reshape::has_expected_records;
pub(crate) use self::run::{
    Activation, Interpreter, admits_many_rows, depth_of_call, require_row_count, rows_wanted,
};
