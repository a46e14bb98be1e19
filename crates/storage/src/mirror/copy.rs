//! Giving a returning disk the blocks that it lacks, without spreading the rot of their source.
//!
//! That the disk's block is sound and the source's is not is no reason to keep it: it may be out of
//! date, and would then be served in place of an error. It is kept only if it is known to be current.

use std::ops::Range;

use bytes::Bytes;
use conclave_disk::Priority;
use conclave_runtime::Durability;
use conclave_types::{BLOCK_SIZE, DiskId};
use futures::future::join_all;

use super::{Blocks, Disks, Payload, Put, Span};
use crate::{Error, Location};

impl Disks {
    /// Brings those blocks of `span` on `disk` up to date that are among `suspects`, unless a write
    /// races with that. Returns whether it could: one attempt is made, and the disk may be gone again.
    pub async fn copy_to(
        &self,
        disk: DiskId,
        span: &Span,
        suspects: &Blocks,
        priority: Priority,
    ) -> Result<bool, Error> {
        let routes = self.routes()?;
        let Some(client) = routes.client(disk) else { return Ok(false) };
        let copy = span.mirrors.iter().find(|copy| copy.disk == disk).expect("it has a copy there");
        let offset = self.offset(*copy, span.bytes.start);
        let found = client.read(offset, span.len(), priority);
        let wanted = self.read(span, priority).await?;
        let runs = match found.await {
            Ok(found) if found == wanted => return Ok(true),
            Ok(found) => {
                let sources = self.sources(span, &wanted, priority).await?;
                outdated(&found, &wanted, &sources, |at| suspects.contains(offset + at as u64))
            }
            Err(_) => std::iter::once(0..wanted.len()).collect(),
        };
        let write = |run: Range<usize>| {
            let (offset, payload) = (offset + run.start as u64, payload_of(wanted.slice(run)));
            Put { disk, offset, payload }.send(client, Durability::Durable, priority)
        };
        let written: Result<(), _> =
            join_all(runs.into_iter().map(write)).await.into_iter().collect();
        Ok(written.inspect_err(|error| self.report_failed_write(&routes, client, error)).is_ok())
    }

    /// Makes `copy`, which is new, equal to the first online mirror of `span`, unless a write races
    /// with that. Returns whether it could, as [`Disks::copy_to`] does.
    pub async fn fill(
        &self,
        copy: Location,
        span: &Span,
        priority: Priority,
    ) -> Result<bool, Error> {
        let payload = payload_of(self.read(span, priority).await?);
        let routes = self.routes()?;
        let Some(client) = routes.client(copy.disk) else { return Ok(false) };
        let put = Put { disk: copy.disk, offset: self.offset(copy, span.bytes.start), payload };
        let written = put.send(client, Durability::Durable, priority).await;
        Ok(written.inspect_err(|error| self.report_failed_write(&routes, client, error)).is_ok())
    }

    /// Makes durable all that `disk` has shown. Returns whether it could, as [`Disks::copy_to`] does.
    pub async fn flush(&self, disk: DiskId) -> Result<bool, Error> {
        let routes = self.routes()?;
        let Some(client) = routes.client(disk) else { return Ok(false) };
        let flushed = client.flush(Priority::Read).await;
        Ok(flushed.inspect_err(|error| self.report_failed_write(&routes, client, error)).is_ok())
    }

    /// Every online copy of `span`, of which `first` is one.
    async fn sources(
        &self,
        span: &Span,
        first: &Bytes,
        priority: Priority,
    ) -> Result<Vec<Bytes>, Error> {
        if span.mirrors.len() == 2 {
            return Ok(vec![first.clone()]);
        }
        Ok(self.read_copies(std::slice::from_ref(span), priority).await?.remove(0).current)
    }
}

/// Zeros are sent as such, which keeps a sparse device sparse.
fn payload_of(data: Bytes) -> Payload {
    match data.iter().all(|byte| *byte == 0) {
        true => Payload::Zeros(data.len() as u64),
        false => Payload::Data(data),
    }
}

/// The runs of blocks to write so that `found` is as good as `wanted`, which is one of `sources`.
fn outdated(
    found: &[u8],
    wanted: &[u8],
    sources: &[Bytes],
    is_suspect: impl Fn(usize) -> bool,
) -> Vec<Range<usize>> {
    let differs = |at: usize| block(found, at) != block(wanted, at);
    let is_vouched_for = |at: usize| {
        sources.iter().any(|source| block(source, at) == block(found, at))
            || is_decayed_copy(block(wanted, at), block(found, at))
    };
    let may_write = |&at: &usize| is_suspect(at) && !(differs(at) && is_vouched_for(at));
    let starts: Vec<usize> = (0..found.len()).step_by(BLOCK_SIZE).filter(may_write).collect();
    let runs = starts.chunk_by(|one, next| one + BLOCK_SIZE == *next);
    let runs = runs.filter(|run| run.iter().copied().any(differs));
    runs.map(|run| run[0]..run[run.len() - 1] + BLOCK_SIZE).collect()
}

fn block(blocks: &[u8], at: usize) -> &[u8] {
    &blocks[at..at + BLOCK_SIZE]
}

/// Pages and redo begin each block with a CRC-32C of the rest. If `sound` passes that test, and
/// `other` has either the same checksum or the same rest, the two were once the same write.
fn is_decayed_copy(other: &[u8], sound: &[u8]) -> bool {
    let ((checksum, rest), (other_checksum, other_rest)) = (sound.split_at(4), other.split_at(4));
    (checksum == other_checksum || rest == other_rest)
        && checksum == crc32c::crc32c(rest).to_le_bytes()
}
