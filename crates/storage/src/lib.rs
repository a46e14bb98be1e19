//! The storage manager: growable, mirrored files on the cluster's shared disks.
//!
//! A file is a list of extents, each with copies on a mirror pair, or else on every vote disk. The control node alone
//! changes those lists, one record at a time in a log on the vote disks (`control`). Every member caches
//! them and does its own I/O (`file`, `mirror`), so reading and writing a [`Kind::Database`] file
//! involves no other node.
//!
//! # Invariants
//!
//! 1. **An extent belongs to one file, is in quarantine, or is free.** Only the catalog is stored,
//!    and free space is worked out from it, so nothing can leak. Each change is one record, which
//!    takes effect once it is durable, and leaves a receipt for the request that may be sent again.
//! 2. **No write lands in another file.** Truncating or deleting puts extents in quarantine. They
//!    are freed only after each member has installed the shorter map and seen its earlier I/O to
//!    the file end, or has been fenced. A write keeps its place at the file's gate until every disk
//!    has answered or has ended that session, even if its caller gives up. Extents are zeroed before a file gets them, but for what the
//!    maker of a run will overwrite: no other file's block passes a run's checksum.
//! 3. **A finished write is durable on every copy that is not offline.** It skips an offline disk
//!    only when every member has stopped reading that disk. The cluster service never takes the
//!    last online disk of a mirror pair offline, and every extent's first two copies are on a pair.
//!    A write that is withdrawn never finishes, and lands on none that begins after its end.
//! 4. **Only online disks are read, and a disk comes online only when it equals its mirrors.** Each
//!    member remembers where it has written since it last raised the stamp, and a resync compares
//!    those places, and those where the mirrors saw a member write that has died (`mirror::handovers`).
//!    It compares everything if the disk is older than the stamp, or if a member has gone
//!    without handing that memory on, and may have written without the disk. A copy that a write may
//!    have raced with is done again. The metadata is not copied, but written anew from memory. A vote disk
//!    catches up on its files first, and is online for them from then on. If it has come back blank, its copies of those
//!    read as zeros, and are zeroed before that: a blank header does not make the rest blank.
//! 5. **Readers of a plain file agree, even about a write whose writer died.** Reads take the first
//!    online copy that matches its checksum, and that is written last. Writers log their intent with the control node,
//!    which lets overlapping ones take turns, and makes a dead writer's copies equal in its turn.
//! 6. **Two takeovers never disagree.** A new control node acts only once the old one is fenced.
//!    It takes each frame of the log from any copy that has it whole, and writes what it took to
//!    all copies, as a checkpoint of its own, before it answers anyone.
//! 7. **A move loses no write, and nothing is read from a copy that is not whole.** New copies are
//!    written by every member before they are filled, and read only once they are full. Old ones are
//!    written until nobody reads them, and freed as in 2. Any member may fill them (`fill`), and
//!    several files may move at once (`control::agenda`). A disk is removed only once it holds
//!    nothing, and a pair is a mirror set from before its first extent until after its last.
//! 8. **Nothing overwrites a copy that may be the last good one.** A resync or a move takes each block
//!    from the best online copy, by the [`BlockFormat`] that the owner gave. It keeps a sound block in
//!    the face of an unsound or older one, and sets it aside if it cannot be shown to be current
//!    (`mirror::copy`). A bad sector reads as a damaged block, and costs no other (`mirror::sectors`).
//!    Only a sound block replaces a damaged one, which may be read aright another time. Zeros may be a misread too,
//!    so a resync keeps them if the file's owner finds that their source has dropped a write.
//!    A disk that has failed loses its copies only by 13, unless it was offline at the operator's order and ever since.
//! 9. **There is no lone copy of what vouches for the rest.** The metadata and the registers, such as the checksums of
//!    plain files, have a copy on each vote disk. A write of them ends only once all that are not offline have it, and
//!    those are a majority in at least two failure groups (`mirror::vote_slots`). Only a minority that an operator has opened
//!    has fewer than three, and it takes more at once.
//! 10. **Two failure groups must be heard.** So one that returns sound but earlier contents hides nothing. A register
//!     reads as the newest of at least two sound copies, also to a resync or a move, or else is in doubt. The metadata log
//!     ends only where two deny the next frame; damage denies nothing. Only a sector is trusted not to tear.
//!     The last group that is online is believed alone, since another has then been caught lying, or the operator has said so.
//!     For the same reason one other group is enough to give checksums to a disk that has gone back.
//!     For checksums that only two groups were given, the catalog is a witness too (`metadata::attested`).
//! 11. **A block of a register is set aside only if its disk may really lack a write of it.** So the catalog lists each
//!     such write that skips a disk, before the write ends and before that disk's resync begins (`metadata::absences`).
//!     It also lists what a resync overwrites, which may undo a write that races with it.
//! 12. **Only its owner writes a ring.** No resync, move or check copies a block of one. A vote that moves arrives with
//!     blank rings, one vote at a time, and only once every member finds its logs whole (`control::vote_slots`).
//!     The old disk keeps its rings until they are whole on the new vote slots too. The new one can show that it has taken no write of a ring yet
//!     ([`is_untouched`]), so between them the two can speak for the vote slot.
//! 13. **No timer gives up the last copy of anything.** A disk that stays away loses its vote, and later its copies, but only
//!     those that the online disks are seen to have whole and current (`control::repair`). It stays in the cluster.
//! 14. **If there are zones, every new pair spans two.** Copies never leave a zone that is away as a whole. Its votes do,
//!     and come back (`reshape::votes`).
//! 15. **Nothing changes for a member that anybody has seen evicted.** Its request is dropped at the door of the log,
//!     however long it has waited, and no answer overtakes a record that got in just before (`control::commit`).
//! 16. **Marks and metadata wait for no vote slot that the logs pass.** They leave out one that is suspended and stale, once every member knows
//!     that, so 9 holds among the others. Until all are written anew (`control::stale`), it denies no frame of the metadata, and only those of its
//!     marks count whose version was made since it came online. The control node alone writes both, so no later write has passed such a mark.
//!
//! One fault escapes 4: a disk comes back without the writes since the last stamp, and no mirror of it
//! has kept running. It passes for restarted, but lacks a member's receipt (`mirror::receipts`), and the cluster starts cold.
//! So the owner of a database
//! file must be able to redo a write until [`DiskGroup::raise_stamp`] has followed it. Pages and redo
//! replay onto every copy; a run is stamped before it is listed, and a growth before anybody sees it.
//!
//! None of this mentions a clock. What a member reads after its eviction may be stale, so a caller
//! confirms its membership before it lets such data out.

mod blocks;
mod check;
mod control;
mod errand;
mod error;
mod file;
mod fill;
#[cfg(test)]
mod golden;
mod group;
mod headroom;
mod import;
mod metadata;
mod mirror;
mod node;
mod protocol;
mod register;
mod reshape;
mod service;
mod settings;
#[cfg(feature = "testing")]
pub mod testing;

pub use blocks::{
    BlockFormat, MISSED, RING_HEAD_BLOCKS, invert_checksum, is_set_aside, is_stray, is_untouched,
    write_once_checksum,
};
pub use check::{CheckReport, Extent, Problem};
pub use conclave_disk::{HEAD_BYTES, Priority, WHOLE_BATCH_BLOCKS};
pub use error::{Error, SearchedSpace};
pub use file::{Copies, File, Flaws, Records, Verdict, room_for_record};
pub use group::{DiskGroup, format};
pub use headroom::{Purpose, RUN_FILE_PREFIX};
pub use import::{DiskWrite, Import};
pub use metadata::map::{FileMap, Kind, Location, Mirrors, Options, Placement};
pub use mirror::{IsLastWrite, Outset};
pub use protocol::{DiskUsage, ResyncProgress, Status};
pub use register::{Edition, Heard, PART_BYTES, PARTS, Part, WITNESS_FILE};
pub use reshape::{Mistake, NewDisk, Obstacle, Rebalancing, Reshape};
pub use settings::Settings;
