//! Mirrored files with the batches that are being applied: the segments of each, and then the slices of their attachments.
//! Until the first batch, one has the bookmark that the restore has left. Each of these is a record:
//!
//! ```text
//! length:u64 hash:u64 bytes
//! ```
//!
//! The numbers are little-endian, and the hash is XXH3. A file is written once, by one follower, and the bookmark says
//! where its batch is. Releases before 0.5 had one file, in which each batch overwrote the last. That is still read.

use bytes::{Buf, Bytes};
use conclave_storage::{DiskGroup, Error, File, Flaws, Purpose, Records, Verdict, room_for_record};
use conclave_types::BLOCK_SIZE;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Result, for_now, refused};

pub(crate) const PREFIX: &str = "db/stream/inbox";
const HEADER_BYTES: usize = 16;

/// A file grows by a quarter, but by no more than this. Between batches none is larger.
const GROWTH_BYTES_MAX: u64 = 64 << 20;

/// A new file has room for so many batches like its first.
const BATCHES_PER_FILE: u64 = 16;

/// Where a batch is. The default stands for the one file of releases before 0.5.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    file: u64,
    start: u64,
    end: u64,
}

impl Place {
    /// That of the bookmark which a restore has left.
    const FIRST: Self = Self { file: 1, start: 0, end: 0 };

    fn name(self) -> String {
        if self.file == 0 { PREFIX.to_owned() } else { format!("{PREFIX}-{:016x}", self.file) }
    }

    /// What a bookmark keeps of it.
    pub fn to_keep(self) -> Self {
        if self.file == 0 { Self::default() } else { self }
    }

    /// Looks at every copy of the batch, as far as it is in these `blocks` of the file with this `name`.
    pub async fn check(
        self,
        group: &DiskGroup,
        (name, blocks): (&str, std::ops::Range<u64>),
        repair: bool,
    ) -> Result<Flaws, Error> {
        if self.file == 0 || self.name() != name {
            return Ok(Flaws::default());
        }
        let [start, end] = [self.start, self.end].map(|offset| offset / BLOCK_SIZE as u64);
        group
            .open_file(name)
            .await?
            .check_copies(start.max(blocks.start)..end.min(blocks.end), repair)
            .await
    }
}

pub(super) struct Inbox {
    group: DiskGroup,
    /// That of the last batch that was begun here.
    last: Option<(File, Place)>,
}

fn seal(bytes: &[u8]) -> Vec<u8> {
    let header = [bytes.len() as u64, xxh3_64(bytes)].map(u64::to_le_bytes);
    [header.as_flattened(), bytes].concat()
}

fn unseal(mut record: Bytes) -> Option<Bytes> {
    let (length, hash) = (record.try_get_u64_le().ok()?, record.try_get_u64_le().ok()?);
    let bytes = record.slice_ref(record.get(..length.try_into().ok()?)?);
    (xxh3_64(&bytes) == hash).then_some(bytes)
}

impl Inbox {
    pub fn of(group: &DiskGroup) -> Self {
        Self { group: group.clone(), last: None }
    }

    /// Deletes all files but that of the batch which is `unfinished`.
    pub async fn clear(&mut self, unfinished: Option<Place>) -> Result<()> {
        self.last = None;
        for name in self.group.names(PREFIX).await.map_err(for_now)? {
            if unfinished.is_none_or(|it| it.name() != name) {
                self.group.delete(&name).await.map_err(for_now)?;
            }
        }
        Ok(())
    }

    async fn open(&mut self, place: Place, size: u64) -> Result<()> {
        let (group, name) = (&self.group, place.name());
        let file = match group.open_file(&name).await {
            Err(Error::NotFound(_)) => {
                let options = group.options_for_records();
                group.create(&name, size.next_multiple_of(group.extent_size()), options).await
            }
            file => file,
        };
        self.last = Some((file.map_err(for_now)?, place));
        Ok(())
    }

    pub async fn leave_bookmark(&mut self, bytes: &[u8]) -> Result<()> {
        self.clear(None).await?;
        self.open(Place::FIRST, 1).await?;
        self.append(bytes).await.map(drop)
    }

    pub async fn first_bookmark(&self) -> Result<Bytes> {
        let is_old = self.group.names(&Place::FIRST.name()).await.map_err(for_now)?.is_empty();
        self.read(if is_old { Place::default() } else { Place::FIRST }).await?.next(Some).await
    }

    /// Writes the first record of a batch. Another may be `unfinished`.
    pub async fn begin(&mut self, bytes: &[u8], unfinished: Option<Place>) -> Result<Place> {
        let room = room_for_record(HEADER_BYTES + bytes.len());
        match &mut self.last {
            Some((file, place)) if place.file != 0 && place.end + room <= file.size() => {
                place.start = place.end
            }
            _ => {
                self.clear(unfinished).await?;
                let place = Place { file: self.group.runtime().random() | 2, start: 0, end: 0 };
                self.open(place, (BATCHES_PER_FILE * room).min(GROWTH_BYTES_MAX / 4).max(room))
                    .await?;
            }
        }
        self.append(bytes).await
    }

    /// Adds a record to the last batch, and returns where all of that is.
    pub async fn append(&mut self, bytes: &[u8]) -> Result<Place> {
        let (record, (file, place)) = (seal(bytes), self.last.as_mut().expect("a batch was begun"));
        let (size, end) = (file.size(), place.end + room_for_record(record.len()));
        if end > size {
            let size = end.max(size + (size / 4).min(GROWTH_BYTES_MAX));
            let size = size.next_multiple_of(self.group.extent_size());
            self.group.extend(file.name(), size).await.map_err(for_now)?;
            file.refresh().await.map_err(for_now)?;
        }
        place.end = file.write_record(place.end, &record).await.map_err(for_now)?;
        Ok(*place)
    }

    pub async fn read(&self, place: Place) -> Result<Reading> {
        self.read_from(place, place.start).await
    }

    /// What was added to a batch after it had this `place`.
    pub async fn read_after(&self, place: Place) -> Result<Reading> {
        self.read_from(place, place.end).await
    }

    async fn read_from(&self, place: Place, offset: u64) -> Result<Reading> {
        let (name, length_of) =
            (place.name(), |mut it: &[u8]| (it.get_u64_le() as usize).saturating_add(HEADER_BYTES));
        match self.group.open_file(&name).await {
            Err(error @ Error::NotFound(_)) => Err(refused(error)),
            file => {
                Ok(Reading { records: file.map_err(for_now)?.records(offset, length_of), name })
            }
        }
    }

    /// Fails unless the disks would give a cluster that is short of room the first files of a spool.
    pub async fn try_room_for_spool(&self) -> Result<()> {
        let (group, name) = (self.group.for_purpose(Purpose::Tidying), format!("{PREFIX}-trial"));
        let options = group.options_for_records();
        match group.create(&name, 2 * group.extent_size(), options).await {
            Ok(_) => {
                // If this follower ends here, the next clears the file away with the rest of the inbox.
                group.runtime().probe("switchover: room was found");
                group.delete(&name).await.map_err(for_now)
            }
            Err(error @ Error::NoSpace { .. }) => Err(refused(format_args!(
                "the standby has no room to keep its commits for the other cluster ({error}), so nothing was changed; add a disk"
            ))),
            Err(error) => Err(for_now(error)),
        }
    }

    /// Only while no batch is unfinished.
    pub async fn shrink(&mut self) -> Result<()> {
        match self.last.as_ref().is_none_or(|(file, _)| file.size() > GROWTH_BYTES_MAX) {
            true => self.clear(None).await,
            false => Ok(()),
        }
    }
}

pub(super) struct Reading {
    name: String,
    records: Records,
}

impl Reading {
    /// The next record, from a copy that passes the `test`. A disk that has dropped a write may have an earlier batch's.
    pub async fn next<T>(&mut self, test: impl Fn(Bytes) -> Option<T>) -> Result<T> {
        let (name, offset) = (&self.name, self.records.offset);
        let damaged =
            |rest| refused(format_args!("the file {name} is damaged at byte {offset}{rest}"));
        match self.records.next(|it| test(unseal(it.clone())?)).await.map_err(for_now)? {
            Verdict::Sound(found) => Ok(found),
            Verdict::Unknown => Err(damaged(", and its other copy is away; bring that disk back")),
            Verdict::Unwritten | Verdict::Lost => Err(damaged("")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_a_record() {
        let record = seal(b"abc");
        assert_eq!(record, *b"\x03\0\0\0\0\0\0\0\x50\x39\x2f\x89\x94\x5f\xaf\x78abc");
        assert_eq!(unseal([record, vec![0; 9]].concat().into()), Some("abc".into()));
        assert_eq!(unseal(vec![0; BLOCK_SIZE].into()), None);
    }

    #[test]
    fn fuzz_records() {
        conclave_simulator::fuzz("records of the inbox", &[&seal(b"abc")], |input| {
            assert_eq!(unseal(input.to_vec().into())?, "abc");
            Some(input.to_vec())
        });
    }
}
