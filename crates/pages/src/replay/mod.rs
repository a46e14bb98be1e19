//! Bringing a copy of a page up to date from entries of the logs. It does no I/O.

mod lost;
mod warm_spare_copy;

pub(crate) use self::lost::{Lost, LostRedo};
pub(crate) use self::warm_spare_copy::{Size, WarmSpareCopies, WarmSpareCopy};
