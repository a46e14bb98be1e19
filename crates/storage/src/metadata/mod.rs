//! What the disk group knows about itself, as plain data: no I/O happens here.

pub(crate) mod absences;
pub(crate) mod attested;
pub(crate) mod catalog;
pub(crate) mod frame;
pub(crate) mod layout;
pub(crate) mod map;
pub(crate) mod space;
pub(crate) mod sums;
pub(crate) mod tenure;
