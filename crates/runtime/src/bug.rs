//! Mistakes that a test build can be told to make, to prove that the tests would notice them.

use std::fmt;

/// A deliberate mistake, by its name in `testing/planted-bugs.md`. See [`crate::Runtime::planted`].
///
/// The name is a string, so that a new bug rebuilds only the crate that makes the mistake. The
/// simulator plants bugs by call. A real process built with the `planted-bugs` feature reads their
/// names, separated by commas, from the variable [`Bug::VARIABLE`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Bug(pub &'static str);

impl Bug {
    /// Whether this build has the `planted-bugs` feature.
    pub const CAN_BE_PLANTED: bool = cfg!(feature = "planted-bugs");

    /// The environment variable that names a real process's planted bugs.
    pub const VARIABLE: &str = "CONCLAVE_PLANTED_BUGS";
}

impl fmt::Display for Bug {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.0)
    }
}
