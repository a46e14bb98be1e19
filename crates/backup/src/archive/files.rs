//! The archive's files. Their names alone say what can be restored.
//!
//! ```text
//! stream/STREAM-FIRST-LAST-CLOSED      a volume: the segments with these numbers, one after the other
//! stream/…-CLOSED-SINCE                the same, of a later period than the stream's first
//! stream/STREAM-SEGMENT-run-RUN-INDEX  a slice of a run that this segment attaches
//! end-of-stream                        names the last volume, so that the loss of the last ones shows
//! end-of-stream.owner                  see [`super::owner`]
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;

use bytes::Bytes;
use conclave_runs::RunId;
use conclave_stream::{Link, Segment, Time};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::manifest::{self, Description};
use crate::{Error, Manifest, Result, Store};

pub(crate) const FOLDER: &str = "stream/";

pub(crate) const END: &str = "end-of-stream";

/// An archiver may replace [`END`] while it is being read.
const READINGS_OF_THE_END: usize = 16;

const REMOVALS_AT_ONCE: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Volume {
    pub stream: u64,
    pub first: u64,
    pub last: u64,
    /// See [`Segment::closed`].
    pub closed: Time,
    /// See [`Segment::since`]. It is the same for all of them.
    #[serde(skip)]
    pub since: Time,
}

impl Description for Volume {
    const FORMAT: u32 = 6;
}

impl Volume {
    /// The last that an archiver has reported. It was durable by then.
    pub async fn at_end(store: &dyn Store) -> Result<Option<Self>> {
        let mut found = Ok(None);
        for reading in 0..READINGS_OF_THE_END {
            found = manifest::read(store, &store.list().await?, END).await;
            if found.as_ref().is_ok_and(|end| end.is_some() || reading > 0) {
                break;
            }
        }
        found
    }

    /// Anybody can make a name. In an encrypted store, opening the file shows that it was made with the key.
    pub async fn authenticate(self, store: &dyn Store) -> Result<()> {
        let Err(error) = store.read(self.name(), 0..0).await else { return Ok(()) };
        // An archiver removes an empty volume once a later one says more.
        let says_more = |end: &Self| {
            (end.stream, end.last) == (self.stream, self.last) && end.closed >= self.closed
        };
        Self::at_end(store).await?.filter(says_more).map(drop).ok_or(error.into())
    }

    pub async fn save(self, store: &dyn Store, segments: Bytes) -> Result<()> {
        store.put(self.name(), segments).await?;
        Ok(store.put(END.into(), manifest::encode(&self)).await?)
    }

    pub fn name(self) -> String {
        let Self { stream, first, last, closed: Time(closed), since: Time(since) } = self;
        let name = format!("{FOLDER}{stream:016x}-{first:012}-{last:012}-{closed}");
        if since == 0 { name } else { format!("{name}-{since}") }
    }

    fn of(name: &str) -> Option<Self> {
        let ((stream, first), mut rest) = (place_of(name)?, name.split('-').skip(2));
        let (last, closed) = (rest.next()?.parse().ok()?, Time(rest.next()?.parse().ok()?));
        let since = Time(rest.next().map_or(Ok(0), str::parse).ok()?);
        Some(Self { stream, first, last, closed, since })
            .filter(|it| it.name() == name && last < u64::MAX)
    }

    /// Such a one says only that nothing has happened.
    pub fn is_empty(&self) -> bool {
        self.first > self.last
    }
}

pub(super) fn slice_name(segment: Link, run: RunId, index: u64) -> String {
    format!("{FOLDER}{:016x}-{:012}-run-{run}-{index}", segment.stream, segment.number)
}

/// The stream and the first segment that any of its files is about.
fn place_of(name: &str) -> Option<(u64, u64)> {
    let mut parts = name.strip_prefix(FOLDER)?.split('-');
    let stream = parts.next().filter(|it| it.len() == 16)?;
    Some((u64::from_str_radix(stream, 16).ok()?, parts.next()?.parse().ok()?))
}

/// The files that were there at one time.
#[derive(Default)]
pub(super) struct Shelf {
    files: BTreeMap<String, u64>,
    volumes: BTreeSet<Volume>,
}

impl Shelf {
    pub async fn list(store: &dyn Store) -> Result<Self> {
        let files = store.list_in(FOLDER).await?;
        Ok(Self { volumes: files.keys().filter_map(|name| Volume::of(name)).collect(), files })
    }

    /// The same while an archiver may be at work. One listing could show a new file, and miss an earlier one.
    pub async fn list_steadily(store: &dyn Store) -> Result<Self> {
        let mut ends = BTreeMap::new();
        for volume in Self::list(store).await?.volumes {
            let end = ends.entry(volume.stream).or_default();
            *end = volume.last.max(*end);
        }
        let mut shelf = Self::list(store).await?;
        shelf.volumes.retain(|volume| ends.get(&volume.stream) >= Some(&volume.last));
        Ok(shelf)
    }

    fn filled(&self) -> impl Iterator<Item = Volume> {
        self.volumes.iter().copied().filter(|volume| !volume.is_empty())
    }

    pub fn newest(&self) -> Option<Volume> {
        self.filled().max_by_key(|volume| (volume.closed, volume.last))
    }

    pub fn last_of(&self, stream: u64) -> Option<Volume> {
        self.filled().filter(|volume| volume.stream == stream).max_by_key(|volume| volume.last)
    }

    /// The volumes that lead on from `start`, which may overlap. If a gap ends them, also its first segment.
    pub fn chain(&self, start: Link) -> (Vec<Volume>, Option<u64>) {
        let (mut chain, mut reached) = (Vec::new(), start.number);
        for &volume in self.volumes.iter().filter(|volume| volume.stream == start.stream) {
            if volume.first > reached + 1 {
                return (chain, Some(reached + 1));
            } else if volume.last >= reached {
                reached = volume.last;
                chain.push(volume);
            }
        }
        (chain, None)
    }

    pub async fn read(&self, store: &dyn Store, name: &str) -> Result<Bytes> {
        let length =
            self.files.get(name).ok_or_else(|| Error::Damaged(format!("{name} is missing")))?;
        Ok(store.read(name.to_owned(), 0..*length).await?)
    }

    /// That of its own segment with the stream and number of `place`, if it has a sound one.
    pub async fn link_at(&self, store: &dyn Store, place: Link) -> Result<Option<Link>> {
        let has_it =
            |it: &Volume| it.stream == place.stream && (it.first..=it.last).contains(&place.number);
        let Some(volume) = self.filled().find(has_it) else { return Ok(None) };
        match self.segments(store, volume).await {
            Err(Error::Damaged(_)) => Ok(None),
            segments => Ok(Some(segments?[(place.number - volume.first) as usize].link())),
        }
    }

    /// They have passed their checksums, and are as many as its name says.
    pub async fn segments(&self, store: &dyn Store, volume: Volume) -> Result<Vec<Segment>> {
        let name = volume.name();
        let mut bytes = self.read(store, &name).await?;
        let take = |number| {
            Segment::take(&mut bytes)
                .map_err(|flaw| Error::Damaged(format!("segment {number} in {name} {flaw}")))
        };
        (volume.first..=volume.last).map(take).collect()
    }
}

/// The numbers of those `backups` that have their place in a stream.
pub(crate) async fn bases_among(store: &dyn Store, backups: Vec<&Manifest>) -> Result<Vec<u64>> {
    let shelf = Shelf::list(store).await?;
    let is_base = |backup: &&Manifest| {
        backup.anchor().is_some_and(|(Link { stream, .. }, _)| {
            stream != backup.id || shelf.volumes.iter().any(|volume| volume.stream == stream)
        })
    };
    Ok(backups.into_iter().filter(is_base).map(|backup| backup.number).collect())
}

/// Removes what comes before all of `backups`, and the streams that none of them leads into.
pub(crate) async fn prune(store: &dyn Store, backups: Vec<&Manifest>) -> Result<()> {
    let starts = Vec::from_iter(backups.into_iter().filter_map(|it| Some(it.anchor()?.0)));
    let mut files = store.list_in(FOLDER).await?;
    files.retain(|name, _| {
        let place = Volume::of(name).map(|it| (it.stream, it.last)).or(place_of(name));
        place.is_some_and(|(stream, last)| {
            starts.iter().all(|it| it.stream != stream || it.number > last)
        })
    });
    let remove = |name| async move {
        match store.remove(name).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    };
    Ok(stream::iter(files.into_keys())
        .map(remove)
        .buffer_unordered(REMOVALS_AT_ONCE)
        .try_collect()
        .await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_names_of_the_archive() {
        let volume = Volume { stream: 77, first: 3, last: 12, closed: Time(1008), since: Time(0) };
        assert_eq!(volume.name(), "stream/000000000000004d-000000000003-000000000012-1008");
        assert_eq!(Volume::of(&volume.name()), Some(volume));
        assert_eq!(Volume::of(&(volume.name() + ".new")), None);
        let later = Volume { since: Time(900), ..volume };
        assert_eq!(
            (later.name(), Volume::of(&later.name())),
            (volume.name() + "-900", Some(later))
        );
        let slice =
            slice_name(Link::start_of(77), conclave_types::codec::decode(&[2, 3, 4]).unwrap(), 5);
        assert_eq!(slice, "stream/000000000000004d-000000000000-run-2.3.0000000000000004-5");
        assert_eq!((Volume::of(&slice), place_of(&slice)), (None, Some((77, 0))));
    }

    #[test]
    fn golden_bytes_of_the_end() {
        let end = manifest::encode(&Volume {
            stream: 77,
            first: 3,
            last: 12,
            closed: Time(1008),
            since: Time(0),
        });
        assert_eq!(end[..end.len() - 4], *b"CONCLAVE BACKUP\n\x06\0\0\0\x4d\x03\x0c\xf0\x07");
    }

    #[test]
    fn fuzz_ends() {
        conclave_simulator::fuzz_codec!(Volume);
    }

    #[test]
    fn volumes_may_overlap_and_a_gap_ends_them() {
        let volume =
            |(first, last)| Volume { stream: 7, first, last, closed: Time(last), since: Time(0) };
        let volumes = [(1, 4), (2, 3), (3, 6), (7, 6), (9, 8)].map(volume).into();
        let (chain, gap) = Shelf { volumes, ..Shelf::default() }.chain(Link::start_of(7));
        assert_eq!((chain, gap), ([(1, 4), (3, 6), (7, 6)].map(volume).into(), Some(7)));
    }
}
