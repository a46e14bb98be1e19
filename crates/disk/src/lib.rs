//! The disk server and its clients.
//!
//! A disk server is as dumb as a disk in a storage network: it reads, writes and zeroes blocks for
//! the members that its fence record admits, and keeps a small vote area. It knows nothing of files
//! or pages, and never talks to another disk. A [`DataClient`] moves blocks; a [`ControlClient`]
//! does everything else.
//!
//! # Invariants
//!
//! 1. The disk durably holds the newest [`FenceRecord`] that it has acknowledged. It refuses an
//!    older one, a different one with the same epoch, and one that would readmit a member that an
//!    earlier record dropped.
//! 2. Once a fence is acknowledged, no write of a member outside it lands. A request's member is
//!    checked, and the request counted as in flight, under one lock as it goes to the device. A
//!    fence takes that lock to revoke, then waits for the count to reach zero. A read is checked again when it ends,
//!    so a member never sees what was written after its fence.
//! 3. Once a member's new session is open, no write of the sessions that it replaces lands. So a
//!    request that is sent again cannot be overtaken by its own earlier copy, and one that is not has been withdrawn.
//! 4. Within one [`BootId`], reads see every finished write. The disk draws a new boot id whenever
//!    it may have lost one: at each start, and after the device fails a write or a flush. It is
//!    then closed to data until someone who has seen that boot id opens it.
//! 5. Control requests never wait behind data. They have their own connections, thread and device
//!    queue, and the data that a fence must wait for is bounded by the [`Settings`]' queue depths.
//! 6. Whatever the control path has acknowledged as durable is in two checksummed copies, written
//!    one after the other, so neither a torn write nor one damaged copy can take back a fence or a
//!    promise.
//! 7. A server that finds blank or older contents on its device stops serving, and leaves them as
//!    they are for the next start to show. It looks after each read, around each durable change,
//!    and ten times a second. Contents pass for current only if they lack no more than the last
//!    tenth of a second's writes.
//! 8. Once a fence is acknowledged, whatever can be read of the writes that ended before it is
//!    durable. A write that failed, or whose flush never came, may lie in the device's cache; so
//!    a fence flushes the device if there has been one, and so does every start.
//! 9. A block of [`DataClient::write_whole`] is never read torn, whatever crashes or fails. One whose write
//!    was not answered, or has failed, may land as late as the next start, but never on a later write.
//!
//! Heartbeat slots are kept in memory only. A beat says "I was alive a moment ago", which is of no
//! use after a restart, and no safety argument rests on one.

mod batch;
mod client;
mod error;
mod protocol;
mod server;
mod settings;
mod vocabulary;

pub use client::{ControlClient, DataClient, DataProbe, Endpoint, Pending};
pub use conclave_runtime::Durability;
pub use error::{Error, StartError};
pub use server::{Config, DiskServer, Event, RESERVED_BYTES};
pub use settings::Settings;
pub use vocabulary::{
    Ballot, BootId, Confirmation, Counters, FenceRecord, HEAD_BYTES, Header, NODES_MAX, Priority,
    RECORD_BYTES_MAX, Register, SLOT_BYTES_MAX, Slot, Slots, Stamp, Survey, TRANSFER_MAX, VolumeId,
    Vote, WHOLE_BATCH_BLOCKS, heads_of,
};
