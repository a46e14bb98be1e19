//! Bringing what earlier releases stored to this release's formats.
//!
//! Only this crate knows the formats that are no longer written. Its decoders are frozen,
//! and are tested on what the old programs themselves wrote.
//!
//! [`upgrade`] takes the disks of 20d960c and of 0.2 to 0.4 to level 5, in place (`disks`). [`Backup`] opens a backup of
//! any release, and converts those of bd4fd95 and 4faee0d as they are restored (`backups`).
//!
//! # Invariants
//!
//! 1. **Until one epoch switches, the disks are the old release's.** Before it, only extents that the old
//!    metadata gives to no file are written. So an upgrade can die anywhere, and either program can follow.
//! 2. **Every record that was not cut is carried into a new ring,** for the first start to recover. All copies
//!    must agree on a log's end, and no hedge log may have more. (`disks::logs`, `disks::rings`)
//! 3. **No single copy is believed.** Metadata, directories, marks and checksums are the newest of at least
//!    two sound copies, so a disk that has dropped a write changes nothing. Where those may have caught up from
//!    a lone copy, they must also have every write that the old release noted. (`disks::notes`)
//! 4. **An upgraded cluster can start.** The vote disks have room for every instance's log. (`disks::plan`)
//! 5. **Pages, runs and the data of plain files are neither read nor written.**
//! 6. **A backup is never changed, and converts to the same pages each time.** So a restore can be resumed.

mod backups;
mod disks;

pub use backups::Backup;
pub use disks::{Error, Outcome, upgrade};

/// As `fuzz_codec`, for a format that is only read.
#[cfg(test)]
fn fuzz_decoder<T: serde::de::DeserializeOwned>() {
    conclave_simulator::fuzz(std::any::type_name::<T>(), &[&[]], |input| {
        let padded = [input, &[0; 128]].concat();
        let (_, rest) = conclave_types::codec::decode_prefix::<T>(&padded).ok()?;
        Some(padded[..padded.len() - rest.len()].to_vec())
    });
}
