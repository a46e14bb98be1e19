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
    /// That of release 0.2. Like those of levels 3 and 4, its stored formats are read, but its messages are not.
    pub const V0_2: Self = Self(2);
    /// That of release 0.3.
    pub const V0_3: Self = Self(3);
    /// That of release 0.4.
    pub const V0_4: Self = Self(4);
    /// That of release 0.5.
    pub const V0_5: Self = Self(5);
    /// What release 0.6 has added to the messages and formats is used only from this level on.
    pub const V0_6: Self = Self(6);
    /// Likewise for release 0.7.
    pub const V0_7: Self = Self(7);
    /// The oldest that this release can serve at, and so roll from. An upgrade with a stop ends here.
    pub const OLDEST: Self = Self::V0_5;
    /// That of this release.
    pub const CURRENT: Self = Self::V0_7;

    /// Names the release that brought it.
    pub fn release(self) -> String {
        match self.0 {
            ..=1 => "release 0.1".to_owned(),
            level if self <= Self::CURRENT => format!("release 0.{level}"),
            _ => "a later release".to_owned(),
        }
    }

    /// The one that an epoch record has. From format 8 on it follows the format's number, so that any
    /// program can tell which release it would take.
    pub fn of_record(bytes: &[u8]) -> Option<Self> {
        match bytes.split_first()? {
            (..7, _) => None,
            (7, _) => Some(Self::LEGACY),
            (_, rest) => crate::codec::decode_prefix(rest).ok().map(|(level, _)| level),
        }
    }
}
