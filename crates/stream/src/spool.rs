//! The segments that some reader has yet to copy, in mirrored files on the data disks.
//!
//! A file holds an [`Opening`] and then segments, each padded to whole blocks. One collector writes it, once, from
//! its start. The next collector goes on after the last sound segment, in a file of its own. So no place is ever
//! given two contents, and whatever lies beyond the segment before a later file's first does not count.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};
use conclave_runs::RunId;
use conclave_runtime::{Bug, Runtime};
use conclave_storage::{DiskGroup, File, Options, Priority};
use conclave_types::BLOCK_SIZE;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::frame::Frame;
use crate::segment::Progress;
use crate::{Break, Link, Result, Segment, for_now};

const PREFIX: &str = "db/stream/spool-";

/// The least that is read at a time, and the most that is written in one piece.
const PIECE_BYTES: usize = 256 << 10;
/// Redo may have to wait behind these. But the collector waits for them too, so they hold a usual segment.
const PIECES_AT_ONCE: usize = 4;

/// No more segments are added to an answer that has this much.
const DELIVERY_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SpoolFile {
    pub spool: u64,
    /// Counts the spool's files.
    pub index: u64,
    /// The number of its first segment.
    pub first: u64,
    pub size: u64,
}

impl SpoolFile {
    fn name(self) -> String {
        let Self { spool, index, first, size } = self;
        format!("{PREFIX}{spool:016x}-{index:016x}-{first:x}-{size:x}")
    }

    pub fn of(name: &str) -> Option<Self> {
        let mut numbers = name.strip_prefix(PREFIX)?.split('-');
        let mut next = || u64::from_str_radix(numbers.next()?, 16).ok();
        Some(Self { spool: next()?, index: next()?, first: next()?, size: next()? })
    }

    /// Those of each spool are in order.
    pub async fn list(group: &DiskGroup) -> Result<Vec<Self>> {
        let names = group.names(PREFIX).await.map_err(for_now)?;
        Ok(names.iter().filter_map(|name| Self::of(name)).collect())
    }

    pub async fn delete(self, group: &DiskGroup) -> Result<()> {
        match group.delete(&self.name()).await {
            Err(conclave_storage::Error::NotFound(_)) => Ok(()),
            outcome => outcome.map_err(for_now),
        }
    }
}

/// Where the stream stands. Each file begins with it, so that the last one alone says how to go on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Opening {
    pub link: Link,
    pub progress: Progress,
    /// The runs that a reader may yet need, each with the segment that attaches it.
    pub attached: BTreeMap<RunId, u64>,
    /// The feed's position after `link`. It is the body of the frame. Without one it is 2³², since clients take 0 for none.
    #[serde(skip)]
    pub offset: u64,
}

impl Opening {
    pub fn pass(&mut self, segment: &Segment, span: u64) {
        self.offset += span;
        (self.link, self.progress) = (segment.link(), segment.header.progress.clone());
        self.attached
            .extend(segment.header.attached.iter().map(|(_, run)| (run.id, self.link.number)));
    }

    /// Where the stream stands at the end of `file`, unless its writer did not even open it.
    pub async fn after(
        runtime: &Runtime,
        group: &DiskGroup,
        file: SpoolFile,
    ) -> Result<Option<Self>> {
        let mut frames = Frames::open(group, Place { file, offset: 0 }).await?;
        let Some(frame) = frames.next().await? else { return Ok(None) };
        let (mut opening, period, body) = frame.open_with::<Self, _>().map_err(|_| Break::Lost)?;
        opening.progress.dating.period = period;
        let body = body.unpack().map_err(|_| Break::Lost)?;
        opening.offset = body.first_chunk().map_or(1 << 32, |it| u64::from_le_bytes(*it));
        let mut last = (0, frame);
        while let (offset, Some(frame)) = (frames.place.offset, frames.next().await?) {
            let segment = Segment::of(frame).map_err(|_| Break::Lost)?;
            segment.link_after(opening.link).map_err(|_| Break::Lost)?;
            let span = segment.span().map_err(|_| Break::Lost)?;
            opening
                .pass(&segment, if runtime.planted(Bug::FeedPositionsRestart) { 0 } else { span });
            last = (offset, segment.frame);
        }
        // Its writer may have died before all copies had it.
        write(&frames.file, last.0, &last.1).await?;
        Ok(Some(opening))
    }
}

async fn write(file: &File, offset: u64, frame: &Frame) -> Result<()> {
    let blocks = frame.padded();
    let write = |start: usize| {
        let piece = blocks.slice(start..blocks.len().min(start + PIECE_BYTES));
        file.write(offset + start as u64, piece, Priority::Read)
    };
    let writes = stream::iter((0..blocks.len()).step_by(PIECE_BYTES)).map(write);
    let outcomes: Vec<_> = writes.buffer_unordered(PIECES_AT_ONCE).collect().await;
    outcomes.into_iter().collect::<Result<(), _>>().map_err(for_now)
}

/// Where a frame begins.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Place {
    pub(crate) file: SpoolFile,
    offset: u64,
}

pub(crate) struct Appender {
    file: File,
    pub place: Place,
}

impl Appender {
    /// Makes the file with this `index`, and with at least `room` after its opening.
    pub async fn create(
        group: &DiskGroup,
        (spool, index): (u64, u64),
        opening: &Opening,
        room: u64,
    ) -> Result<Self> {
        let frame = Frame::seal_with(
            opening,
            &opening.progress.dating.period,
            &opening.offset.to_le_bytes(),
        );
        let size = (frame.padded_length() + room).next_multiple_of(group.extent_size());
        let place = Place {
            file: SpoolFile { spool, index, first: opening.link.number + 1, size },
            offset: 0,
        };
        let name = place.file.name();
        let file = group.create(&name, size, Options::database()).await.map_err(for_now)?;
        Self { file, place }.append(&frame).await
    }

    pub fn has_room_for(&self, frame: &Frame) -> bool {
        self.place.offset + frame.padded_length() <= self.place.file.size
    }

    /// After a failure the file takes no more.
    pub async fn append(mut self, frame: &Frame) -> Result<Self> {
        write(&self.file, self.place.offset, frame).await?;
        self.place.offset += frame.padded_length();
        Ok(self)
    }
}

/// Reads a file's frames, each from whichever copy has it sound.
struct Frames {
    file: File,
    place: Place,
    /// What one copy has from there on.
    buffer: Bytes,
    /// Whether every copy was heard where the frames ended.
    is_end_certain: bool,
}

impl Frames {
    async fn open(group: &DiskGroup, place: Place) -> Result<Self> {
        let file = group.open_file(&place.file.name()).await.map_err(for_now)?;
        Ok(Self { file, place, buffer: Bytes::new(), is_end_certain: true })
    }

    async fn next(&mut self) -> Result<Option<Frame>> {
        let left = (self.place.file.size - self.place.offset) as usize;
        let (mut copies, mut read) = (vec![std::mem::take(&mut self.buffer)], 0);
        loop {
            for mut copy in copies.iter().cloned() {
                if let Ok(frame) = Frame::first_of(&copy) {
                    copy.advance(frame.padded_length() as usize);
                    self.place.offset += frame.padded_length();
                    self.buffer = copy;
                    return Ok(Some(frame));
                }
            }
            // The block beyond it gives the length of the next.
            let claims = copies.iter().map(|copy| Frame::claimed_length(copy));
            let longest = claims.filter(|&length| length <= left).max().unwrap_or_default();
            let wanted =
                (longest.next_multiple_of(BLOCK_SIZE) + BLOCK_SIZE).max(PIECE_BYTES).min(left);
            if wanted <= read {
                return Ok(None);
            }
            let found = self.file.read_copies(self.place.offset, wanted, Priority::Read).await;
            let found = found.map_err(for_now)?;
            (copies, self.is_end_certain, read) = (found.current, found.complete, wanted);
        }
    }
}

/// Whether the online copies of `file` have all its segments, in a spool that has come as far as number `tip`.
pub(crate) async fn is_whole(group: &DiskGroup, file: SpoolFile, tip: u64) -> Result<bool> {
    let files = SpoolFile::list(group).await?;
    let later = files.iter().filter(|it| it.spool == file.spool && it.index > file.index);
    let end = later.map(|it| it.first).fold(tip + 1, u64::min);
    let mut frames = Frames::open(group, Place { file, offset: 0 }).await?;
    // The opening counts only if a segment follows it.
    for _ in (file.first..=end).filter(|_| file.first < end) {
        if frames.next().await?.is_none() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Reads the segments of `file` that follow `after`, up to number `last` at the most. `hint` may say where they begin.
pub(crate) async fn read(
    group: &DiskGroup,
    (file, hint): (SpoolFile, Option<Place>),
    mut after: Link,
    last: u64,
) -> Result<(Vec<u8>, Link, Place)> {
    let is_here = |hint: &Place| hint.file == file && hint.offset <= file.size;
    let mut frames =
        Frames::open(group, hint.filter(is_here).unwrap_or(Place { file, offset: 0 })).await?;
    let mut segments = Vec::new();
    while after.number < last && segments.len() < DELIVERY_BYTES {
        let is_opening = frames.place.offset == 0;
        let frame = match frames.next().await? {
            None if frames.is_end_certain => return Err(Break::Lost.into()),
            None => return Err(for_now("a segment is damaged, and its other copy is away")),
            Some(_) if is_opening => continue,
            Some(frame) => frame,
        };
        let segment = Segment::of(frame).map_err(|_| Break::Lost)?;
        if segment.link().number > after.number {
            after = segment.link_after(after).map_err(|_| Break::Forked)?;
            segments.extend_from_slice(segment.frame.bytes());
        }
    }
    Ok((segments, after, frames.place))
}

#[cfg(test)]
mod tests {
    use conclave_simulator::DeviceSpeed;

    use super::*;

    #[test]
    fn golden_bytes_of_a_file_of_the_spool() {
        let file = SpoolFile { spool: 77, index: 2, first: 31, size: 4 << 20 };
        assert_eq!(file.name(), "db/stream/spool-000000000000004d-0000000000000002-1f-400000");
        assert_eq!(SpoolFile::of(&file.name()), Some(file));
        let attached = [(conclave_types::codec::decode(&[2, 3, 4]).unwrap(), 30)].into();
        let opening = Opening { link: Link::start_of(77), attached, ..Opening::default() };
        assert_eq!(
            crate::segment::tests::hex(Frame::seal(&opening, &[]).bytes()),
            "0e000000fdea43575b992df6014d00000000000000010203041e"
        );
    }

    #[test]
    fn a_full_segment_waits_for_the_disks_once() {
        use conclave_transaction::{Settings, testing};
        conclave_simulator::simulate(0..4, |world| async move {
            let latency = std::time::Duration::from_millis(100);
            let cluster = testing::start(&world, 1, Settings::small(), |_, it| async { it }).await;
            let pages = cluster.next_life(1).await.layers.forest().pages().clone();
            let opening = Opening::default();
            let appender =
                Appender::create(pages.group(), (1, 1), &opening, 1 << 20).await.unwrap();
            let speed = DeviceSpeed { latency: latency..latency * 11 / 10, ..Default::default() };
            (1..=3).for_each(|disk| cluster.drive(disk).set_speed(speed.clone()));
            let (frame, began) = (Frame::seal(&vec![1_u8; 1_000_000], &[]), pages.runtime().now());
            appender.append(&frame).await.unwrap();
            let took = pages.runtime().now() - began;
            assert!(took < 3 * latency, "{took:?}");
        });
    }

    #[test]
    fn fuzz_openings() {
        conclave_simulator::fuzz_codec!(Opening);
    }
}
