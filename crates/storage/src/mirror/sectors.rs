//! Reading round bad sectors.
//!
//! A disk that cannot read a few blocks has lost just those. They read as [`UNREADABLE`], which the
//! file's owner takes for any other damaged copy, and writes again. That is how a sector heals.

use std::ops::Range;

use bytes::Bytes;
use conclave_disk::{DataClient, Error as DiskError, Priority};
use conclave_types::BLOCK_SIZE;

use super::Disks;
use crate::blocks::UNREADABLE;

/// Places spread over a disk. One that can read none of them is failing as a whole.
const PROBES: u64 = 3;

impl Disks {
    /// Reads again what has just failed, down to single blocks. It fails with [`DiskError::Device`] only
    /// if the whole device does: that may pass, so nothing is given up for it.
    pub(super) async fn read_round_bad_sectors(
        &self,
        client: &DataClient,
        (offset, length): (u64, usize),
        priority: Priority,
    ) -> Result<Bytes, DiskError> {
        let capacity = self.view().ok().and_then(|it| Some(it.disks.get(&client.disk())?.capacity));
        let mut data = vec![0; length];
        let mut left: Vec<Range<usize>> = std::iter::once(0..length).collect();
        while let Some(part) = left.pop() {
            let (at, is_one_block) = (offset + part.start as u64, part.len() == BLOCK_SIZE);
            if is_one_block {
                probe(client, capacity.unwrap_or(0), priority).await?;
            }
            match client.read(at, part.len(), priority).await {
                Ok(found) => data[part].copy_from_slice(&found),
                Err(DiskError::Device(_)) if is_one_block => {
                    probe(client, capacity.unwrap_or(0), priority).await?;
                    self.runtime.probe("storage: a bad sector was read round");
                    tracing::warn!(disk = %client.disk(), offset = at, "a block cannot be read");
                    data[part].copy_from_slice(&UNREADABLE);
                }
                Err(DiskError::Device(_)) => {
                    let middle = part.start + part.len() / BLOCK_SIZE / 2 * BLOCK_SIZE;
                    left.extend([middle..part.end, part.start..middle]);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(data.into())
    }
}

/// Succeeds if the device can read anything at all.
async fn probe(client: &DataClient, capacity: u64, priority: Priority) -> Result<(), DiskError> {
    let (stride, mut outcome) = (capacity / BLOCK_SIZE as u64 / PROBES * BLOCK_SIZE as u64, Ok(()));
    for place in 0..PROBES {
        outcome = client.read(place * stride, BLOCK_SIZE, priority).await.map(drop);
        if !matches!(outcome, Err(DiskError::Device(_))) {
            break;
        }
    }
    outcome
}
