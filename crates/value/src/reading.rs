//! The meanings that earlier releases gave to a few texts.

use crate::Context;

/// By which release's rules a pattern, a date or an interval is read.
///
/// Rows and indexes rest on what a stored definition meant when they were written. So a mend that changes what
/// any text means keeps the old way under the readings before it, and `stored_texts` in the upgrade tests holds it to that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reading {
    /// That of release 0.5 and before. What those refused is read as in 0.6.
    Of0_5,
    /// That of release 0.6. What only 0.5 took is still taken.
    Of0_6,
    /// PostgreSQL's, but a pattern that only release 0.5 took is still taken.
    Forgiving,
    /// PostgreSQL's.
    #[default]
    Current,
}

impl Reading {
    pub const FORMER: [Self; 2] = [Self::Of0_5, Self::Of0_6];

    pub fn is_former(self) -> bool {
        self < Self::Forgiving
    }

    /// The default one, but for this reading.
    pub fn context(self) -> Context {
        Context { reading: self, ..Context::default() }
    }
}
