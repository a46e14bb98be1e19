//! Reading and writing the disks with no storage manager. Any disk that fails ends the upgrade.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use conclave_cluster::Membership;
use conclave_disk::{DataClient, Durability, Priority, Settings, TRANSFER_MAX};
use conclave_runtime::Runtime;
use conclave_storage::{DiskWrite, FileMap, Location};
use conclave_types::{BLOCK_SIZE, DiskId};
use futures::future::try_join_all;

use super::extents::ExtentMap;
use super::{Error, Result};

pub const BLOCK: u64 = BLOCK_SIZE as u64;

/// For one request.
const PATIENCE: Duration = Duration::from_secs(20);

static UNREADABLE: [u8; BLOCK_SIZE] = [0xdb; BLOCK_SIZE];

pub struct Disks {
    pub runtime: Runtime,
    clients: BTreeMap<DiskId, DataClient>,
}

/// Every copy of one block.
pub type Copies = Vec<Bytes>;

impl Disks {
    pub fn new(runtime: &Runtime, membership: &Membership, settings: &Settings) -> Self {
        let (view, credentials, me) =
            (membership.view(), membership.credentials(), membership.me());
        let clients = view.disks.iter().map(|(&id, disk)| {
            let endpoint = membership.endpoint(id).expect("the view has this disk");
            (id, DataClient::new(runtime, credentials, endpoint, me, disk.boot, settings))
        });
        Self { runtime: runtime.clone(), clients: clients.collect() }
    }

    /// Some `blocks` of the old file that has these `extents`.
    pub async fn read(
        &self,
        (extents, extent_size): (&ExtentMap, u64),
        blocks: Range<u64>,
    ) -> Result<Vec<Copies>> {
        let (mut found, mut offset, end) = (Vec::new(), blocks.start * BLOCK, blocks.end * BLOCK);
        while offset < end {
            let within = offset % extent_size;
            let length = (end - offset).min(extent_size - within).min(TRANSFER_MAX as u64) as usize;
            let reads = extents.copies(offset / extent_size).into_iter().map(|copy| {
                self.read_blocks(copy.disk, u64::from(copy.extent) * extent_size + within, length)
            });
            let copies = try_join_all(reads).await?;
            let block = |at| copies.iter().map(|it| it.slice(at..at + BLOCK_SIZE)).collect();
            found.extend((0..length).step_by(BLOCK_SIZE).map(block));
            offset += length as u64;
        }
        Ok(found)
    }

    /// A bad sector reads as a block that is sound in no format, and costs no other.
    async fn read_blocks(&self, disk: DiskId, start: u64, length: usize) -> Result<Bytes> {
        let read = |offset, length| {
            let request = self.clients[&disk].read(offset, length, Priority::Read);
            self.answer(disk, async {
                match request.await {
                    Err(conclave_disk::Error::Device(_)) => Ok(None),
                    outcome => outcome.map(Some),
                }
            })
        };
        if let Some(blocks) = read(start, length).await? {
            return Ok(blocks);
        }
        let each = (0..length as u64).step_by(BLOCK_SIZE).map(|at| read(start + at, BLOCK_SIZE));
        let blocks = try_join_all(each).await?.into_iter();
        Ok(blocks.flat_map(|block| block.unwrap_or(Bytes::from_static(&UNREADABLE))).collect())
    }

    /// Makes them all durable, in as few requests as may be.
    pub async fn write(&self, mut writes: Vec<DiskWrite>) -> Result<()> {
        writes.sort_by_key(|&(disk, offset, _)| (disk, offset));
        let mut requests = Vec::new();
        for run in writes.chunk_by(|a, b| a.0 == b.0 && a.1 + a.2.len() as u64 == b.1) {
            let (disk, start, _) = run[0];
            let data = Bytes::from(Vec::from_iter(run.iter().map(|it| &it.2[..])).concat());
            for (offset, piece) in (start..).step_by(TRANSFER_MAX).zip(data.chunks(TRANSFER_MAX)) {
                let (client, piece) = (&self.clients[&disk], data.slice_ref(piece));
                let write = client.write(offset, piece, Durability::Durable, Priority::Read);
                requests.push(self.answer(disk, write));
            }
        }
        try_join_all(requests).await.map(drop)
    }

    /// Clears a new file, in whose extents an earlier attempt may have written.
    pub async fn zero(&self, file: &FileMap, extent_size: u64) -> Result<()> {
        for copies in file.extents() {
            let zero = |&Location { disk, extent }: &Location| {
                let offset = u64::from(extent) * extent_size;
                self.answer(disk, self.clients[&disk].zero(offset, extent_size, Priority::Read))
            };
            try_join_all(Vec::from_iter(copies.iter().map(zero))).await?;
        }
        for (&disk, client) in &self.clients {
            self.answer(disk, client.flush(Priority::Read)).await?;
        }
        Ok(())
    }

    pub async fn answer<T>(
        &self,
        disk: DiskId,
        request: impl Future<Output = std::result::Result<T, conclave_disk::Error>>,
    ) -> Result<T> {
        let why = match self.runtime.timeout(PATIENCE, request).await {
            Ok(Ok(answer)) => return Ok(answer),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "a request has timed out".to_owned(),
        };
        Err(Error::DiskMissing { disk, why })
    }
}

/// Whether a block begins with the CRC-32C of its rest.
pub fn is_sound(block: &[u8]) -> bool {
    block[..4] == crc32c::crc32c(&block[4..]).to_le_bytes()
}

pub fn number_at(block: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*block[at..].first_chunk().expect("a whole block"))
}

/// The last in `order` of the `sound` copies, if there are two (invariant 3).
pub fn newest_of_two<T, O: Ord>(sound: impl Iterator<Item = T>, order: fn(&T) -> O) -> Option<T> {
    Some(Vec::from_iter(sound)).filter(|all| all.len() >= 2)?.into_iter().max_by_key(order)
}
