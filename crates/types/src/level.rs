//! Which formats and which protocol a cluster uses.

use crate::number_type;

number_type! {
    /// Selects every stored format, and the protocol between processes. The epoch record holds the
    /// cluster's, and only `conclave upgrade` raises it.
    Level(u16)
}

impl Level {
    /// That of release 0.1, which cannot run beside any other.
    pub const LEGACY: Self = Self(1);
    /// That of this release.
    pub const CURRENT: Self = Self(2);
}
