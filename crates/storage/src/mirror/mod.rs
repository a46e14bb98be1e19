//! One member's I/O to the disks: which copies a read or a write goes to as disks come and go, and
//! the memory of what a returning disk may lack. It knows extents, but not files.

mod chunks;
mod copy;
mod handovers;
mod hedge;
mod io;
mod laggards;
mod omissions;
mod receipts;
mod routes;
mod sectors;
mod slow;
mod stamps;
mod tracker;
mod vote_slots;

pub(crate) use chunks::{Blocks, ChunkMask, Chunks, Grain};
pub use copy::IsLastWrite;
pub(crate) use copy::{Misreads, Verifier};
pub(crate) use handovers::{Estate, Handover, Handovers};
pub(crate) use io::{Payload, Put, Skipped, Span};
pub use omissions::Outset;
pub(crate) use routes::Disks;
pub(crate) use stamps::Stamps;
pub(crate) use tracker::Changes;
