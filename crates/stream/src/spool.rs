//! The segments that some reader has yet to copy, in mirrored files on the data disks.
//!
//! A file holds an [`Opening`] and then segments, each as a record. One collector writes it, once, from
//! its start. The next collector goes on after the last sound segment, in a file of its own. So no place is ever
//! given two contents, and whatever lies beyond the segment before a later file's first does not count.

use std::collections::BTreeMap;

use conclave_runs::RunId;
use conclave_storage::{DiskGroup, File, Flaws, Priority, Records, Verdict};
use serde::{Deserialize, Serialize};

use crate::frame::Frame;
use crate::segment::Progress;
use crate::{Break, Flaw, Link, Result, Segment, for_now};

pub(crate) const PREFIX: &str = "db/stream/spool-";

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

    pub async fn open(self, group: &DiskGroup) -> Result<File> {
        group.open_file(&self.name()).await.map_err(for_now)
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

    pub fn of(frame: &Frame) -> Result<Self, Flaw> {
        let (mut opening, period, body) = frame.open_with::<Self, _>()?;
        opening.progress.dating.period = period;
        opening.offset = body.unpack()?.first_chunk().map_or(1 << 32, |it| u64::from_le_bytes(*it));
        Ok(opening)
    }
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
        let size = (frame.room() + room).next_multiple_of(group.extent_size());
        let place = Place {
            file: SpoolFile { spool, index, first: opening.link.number + 1, size },
            offset: 0,
        };
        let name = place.file.name();
        let options = group.options_for_records();
        let file = group.create(&name, size, options).await.map_err(for_now)?;
        Self { file, place }.append(&frame).await
    }

    pub fn has_room_for(&self, frame: &Frame) -> bool {
        self.place.offset + frame.room() <= self.place.file.size
    }

    /// After a failure the file takes no more.
    pub async fn append(mut self, frame: &Frame) -> Result<Self> {
        let writing = self.file.write_record(self.place.offset, frame.bytes());
        self.place.offset = writing.await.map_err(for_now)?;
        Ok(self)
    }
}

/// Reads the sound frames of a file, and passes over the others if it can.
pub(crate) struct Frames {
    pub records: Records,
    /// Where the last one began.
    pub start: u64,
    /// Whether a copy was away at any place that had no sound frame.
    pub is_in_doubt: bool,
    /// Whether the last such place is as a writer's death may leave it.
    pub looks_unfinished: bool,
}

impl Frames {
    pub fn of(file: &File, start: u64) -> Self {
        let records = file.records(start, Frame::claimed_length);
        Self { records, start, is_in_doubt: false, looks_unfinished: false }
    }

    /// It looks beyond damage only if a later frame `may_count`.
    pub async fn next(&mut self, may_count: bool) -> Result<Option<Frame>> {
        loop {
            self.start = self.records.offset;
            match self.records.next(|it| Frame::first_of(it).ok()).await.map_err(for_now)? {
                Verdict::Sound(frame) => return Ok(Some(frame)),
                Verdict::Unknown => self.is_in_doubt = true,
                Verdict::Unwritten | Verdict::Lost => {}
            }
            self.looks_unfinished = self.records.looks_unfinished();
            if !(may_count || self.start == 0) || !self.records.skip().await.map_err(for_now)? {
                return Ok(None);
            }
        }
    }

    /// For a frame that should have been among them.
    pub fn lack(&self) -> crate::Error {
        match self.is_in_doubt {
            true => for_now("a part of the change stream is damaged, and its other copy is away"),
            false => Break::Lost.into(),
        }
    }
}

/// Looks at every copy of `file`, in a spool that has come as far as number `tip`. No reader needs those up to `released`.
pub(crate) async fn check(
    group: &DiskGroup,
    file: SpoolFile,
    (released, tip): (u64, u64),
    repair: bool,
) -> Result<Flaws> {
    let files = SpoolFile::list(group).await?;
    let later = files.iter().filter(|it| it.spool == file.spool && it.index > file.index);
    let last = later.map(|it| it.first - 1).fold(tip, u64::min);
    let (mut frames, mut flaws) = (Frames::of(&file.open(group).await?, 0), Flaws::default());
    frames.records.priority = Priority::Background;
    let mut passed = file.first - 1;
    while passed < last {
        let number = match frames.next(passed + 1 < last).await? {
            Some(_) if frames.start == 0 => passed,
            Some(frame) => Segment::of(frame).map_err(|_| Break::Lost)?.link().number,
            None => last + 1,
        };
        flaws.has_gap |= number > passed.max(released) + 1;
        if number <= last {
            frames.records.check_last(repair, &mut flaws).await.map_err(for_now)?;
        }
        passed = number;
    }
    Ok(flaws)
}

pub(crate) async fn find(group: &DiskGroup, file: SpoolFile, number: u64) -> Result<Segment> {
    let mut frames = Frames::of(&file.open(group).await?, 0);
    frames.records.priority = Priority::Background;
    while let Some(frame) = frames.next(true).await? {
        if frames.start > 0
            && let Ok(segment) = Segment::of(frame)
            && segment.link().number == number
        {
            return Ok(segment);
        }
    }
    Err(frames.lack())
}

/// Reads the segments of `file` that follow `after`, up to number `last` at the most. `hint` may say where they begin.
pub(crate) async fn read(
    group: &DiskGroup,
    (file, hint): (SpoolFile, Option<Place>),
    mut after: Link,
    last: u64,
) -> Result<(Vec<u8>, Link, Place)> {
    let is_here = |hint: &Place| hint.file == file && hint.offset <= file.size;
    let mut place = hint.filter(is_here).unwrap_or(Place { file, offset: 0 });
    let (mut frames, mut segments) =
        (Frames::of(&file.open(group).await?, place.offset), Vec::new());
    while after.number < last && segments.len() < DELIVERY_BYTES {
        let segment = match frames.next(true).await? {
            Some(_) if frames.start == 0 => continue,
            frame => frame.map(Segment::of).transpose().map_err(|_| Break::Lost)?,
        };
        match segment.filter(|it| it.link().number <= after.number + 1) {
            None if segments.is_empty() => return Err(frames.lack()),
            None => break,
            Some(segment) if segment.link().number > after.number => {
                after = segment.link_after(after).map_err(|_| Break::Forked)?;
                segments.extend_from_slice(segment.frame.bytes());
                place.offset = frames.records.offset;
            }
            Some(_) => {}
        }
    }
    Ok((segments, after, place))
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
