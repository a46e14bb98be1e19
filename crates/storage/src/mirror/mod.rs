//! One member's I/O to the disks: which copies a read or a write goes to as disks come and go, and
//! the memory of what a returning disk may lack. It knows extents, but not files.

mod bequests;
mod chunks;
mod copy;
mod hedge;
mod io;
mod laggards;
mod omissions;
mod receipts;
mod routes;
mod seats;
mod sectors;
mod stamps;
mod tracker;

pub(crate) use bequests::{Bequest, Bequests, Estate};
pub(crate) use chunks::{Blocks, ChunkMask, Chunks, Grain};
pub(crate) use copy::{IsLastWrite, Misreads, Verifier};
pub(crate) use io::{Payload, Put, Skipped, Span};
pub use omissions::Outset;
pub(crate) use routes::Disks;
pub(crate) use stamps::Stamps;
pub(crate) use tracker::Changes;
