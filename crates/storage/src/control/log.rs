//! The metadata log.
//!
//! The metadata file has two halves. The one in use starts with a checkpoint, which frames of
//! records follow; the next checkpoint goes to the start of the other half. One frame is written at
//! a time, so only the last can be torn. A checkpoint holds nothing that the log before it does
//! not, so a torn one is simply passed over.
//!
//! Damage must not pass for either. So the place after a frame holds a filler before the frame is
//! written, and once a checkpoint is durable a filler strikes out the one in the other half.
//! Nor must a lost write, so the log has to pass through the point that was last noted (`witness`).

use std::sync::Arc;

use bytes::Bytes;
use conclave_cluster::{Disk, Need, View};
use conclave_disk::Priority;
use conclave_types::{BLOCK_SIZE, codec};

use super::witness::{
    Point, await_holders, awaits_second_copy, gives_up_missing_disks, holders, incomplete_since,
    is_alone,
};
use crate::metadata::catalog::{Catalog, Contents, Record};
use crate::metadata::frame::{self, CheckpointNumber, Header};
use crate::metadata::map::Sequence;
use crate::node::Node;
use crate::{Error, File};

/// How much is read at a time, and how far past its end a log is searched for signs of damage.
const READ_STEP: usize = 256 << 10;

/// How far beyond a frame fillers are written, when it needs some.
const FILLERS_AHEAD: u64 = 16 * BLOCK;
const BLOCK: u64 = BLOCK_SIZE as u64;

pub(crate) struct Log {
    node: Arc<Node>,
    file: File,
    salt: u32,
    checkpoint_after_bytes: u64,
    checkpoint: CheckpointNumber,
    /// Where in its half the checkpoint ends, and where the log does.
    checkpoint_end: u64,
    end: u64,
    /// See [`Point::checksum`].
    checksum: u32,
    /// The places from `end` up to here hold fillers.
    filled: u64,
}

/// What the disks hold.
pub(super) struct Found {
    pub log: Log,
    pub catalog: Catalog,
    /// Whether some online copy lacks a frame that another has.
    pub copies_differ: bool,
    /// The half in use up to the log's end, unless every copy is known to hold just that.
    rewrite: Option<Bytes>,
}

/// How the log is read.
#[derive(Clone, Copy, Default)]
struct Reading {
    /// It must pass through this point.
    noted: Point,
    /// It must reach this one, which a server has taken.
    receipted: Point,
    /// Nothing after the noted point has taken effect.
    ends_there: bool,
    /// Disks that have yet to catch up are read too.
    with_returning: bool,
    gives_up_end: bool,
}

impl Log {
    fn new(node: &Arc<Node>, checkpoint: CheckpointNumber) -> Self {
        let (file, salt) = (File::metadata(node), node.root.salt);
        let checkpoint_after_bytes = node.settings.checkpoint_after_bytes.min(file.size() / 8);
        Self {
            node: node.clone(),
            file,
            salt,
            checkpoint_after_bytes,
            checkpoint,
            checkpoint_end: 0,
            end: 0,
            checksum: 0,
            filled: 0,
        }
    }

    pub async fn format(node: &Arc<Node>) -> Result<(), Error> {
        let empty = codec::encode(&Contents::default());
        // An earlier attempt on these disks may have left a note.
        let (noted, _) = Point::noted(node).await?;
        let first =
            if noted == Point::default() { noted.checkpoint } else { noted.checkpoint.next() };
        Self::new(node, first).write_checkpoint(empty).await
    }

    /// Reads the log and makes its copies equal. The last control node must have been fenced.
    pub(super) async fn recover(node: &Arc<Node>) -> Result<(Self, Catalog), Error> {
        loop {
            let (view, away_since) = (node.membership.view(), incomplete_since(node));
            let (noted, noted_in) = Point::noted(node).await?;
            let ends_there = away_since.is_some_and(|since| since <= noted_in);
            let needs_a_second_copy =
                !ends_there && is_alone(node, &view, |it| it.behind.is_none());
            if needs_a_second_copy && awaits_second_copy(node, &view) {
                if let Some(found) = Self::read_as_receipted(node, &view, noted).await? {
                    node.runtime.probe("storage: receipts vouch for a lone copy of the metadata");
                    return Self::make_equal(node, found, true).await;
                }
                tracing::warn!(
                    "waiting for the disks that are away, which may hold the last changes to files; \
                     see --give-up-missing-disks"
                );
                await_holders(node, &view, Need::LogEnd).await?;
                continue;
            }
            // The copy that could have mended a dropped write may have returned blank or old.
            let receipted = match needs_a_second_copy && !gives_up_missing_disks(node) {
                true => Point::receipted(node).await?.unwrap_or_default(),
                false => Point::default(),
            };
            let with_returning = needs_a_second_copy;
            let reading = Reading { noted, receipted, with_returning, ..Reading::default() };
            let damage = match Self::read_as(node, reading).await {
                _ if holders(node, &node.membership.view()).any(|it| it.since > view.epoch) => {
                    continue;
                }
                Err(damage @ Error::Damaged(_)) => damage,
                found => return Self::make_equal(node, found?, away_since.is_some()).await,
            };
            let salvage = Reading { ends_there, with_returning: true, ..reading };
            if let Some(found) = Self::salvage(node, salvage).await? {
                return Self::start_afresh(found, noted).await;
            }
            if holders(node, &view).all(Disk::in_group) && node.membership.view() == view {
                // The receipts last only until their server restarts.
                let unreceipted = Reading { receipted: Point::default(), ..reading };
                if Self::read_as(node, unreceipted).await.is_ok() {
                    receipted.note(node).await?;
                }
                return Err(damage);
            }
            // An error would stop every instance, and none would be left to take that disk back.
            tracing::warn!(%damage, "waiting for the disks that are away, which may have it whole");
            await_holders(node, &view, Need::SoundLog).await?;
        }
    }

    /// Reads the copies that are online in `view`, if the receipts show that they lack nothing.
    async fn read_as_receipted(
        node: &Arc<Node>,
        view: &View,
        noted: Point,
    ) -> Result<Option<Found>, Error> {
        let Some(receipted) = Point::receipted(node).await? else { return Ok(None) };
        match Self::read_as(node, Reading { noted, receipted, ..Reading::default() }).await {
            _ if holders(node, &node.membership.view()).any(|it| it.since > view.epoch) => Ok(None),
            Err(Error::Damaged(_)) => Ok(None),
            found => found.map(Some),
        }
    }

    /// Reads a log that the online disks do not have whole, if it can be shown or the operator says so.
    async fn salvage(node: &Arc<Node>, reading: Reading) -> Result<Option<Found>, Error> {
        // The operator's word counts only for the takeover with which this member begins.
        let gives_up = node.membership.settings().give_up_damaged_log_ends
            && node.first_view.control == node.membership.me();
        let last_resort = gives_up.then(|| Reading { gives_up_end: true, ..Reading::default() });
        for reading in [reading].into_iter().chain(last_resort) {
            match Self::read_as(node, reading).await {
                Err(Error::Damaged(_)) => {}
                found => return found.map(Some),
            }
        }
        Ok(None)
    }

    /// Leaves behind a log that was salvaged, whatever lies in it or after it.
    async fn start_afresh(found: Found, noted: Point) -> Result<(Self, Catalog), Error> {
        let Found { mut log, catalog, .. } = found;
        log.node.runtime.probe("storage: the metadata was salvaged");
        log.checkpoint = log.checkpoint.next();
        while log.checkpoint <= noted.checkpoint {
            log.checkpoint = log.checkpoint.next().next();
        }
        log.write_checkpoint(codec::encode(catalog.contents())).await?;
        Ok((log, catalog))
    }

    async fn make_equal(
        node: &Node,
        Found { mut log, catalog, rewrite, .. }: Found,
        was_incomplete: bool,
    ) -> Result<(Self, Catalog), Error> {
        node.runtime.probe("storage: step log read");
        // A torn frame may lie there, or damage on some copy.
        log.filled = log.end;
        log.fill_beyond(log.end).await?;
        if let Some(frames) = rewrite {
            node.runtime.probe("storage: the copies of the metadata log were made equal");
            log.file.write(log.start(), frames, Priority::Redo).await?;
        }
        log.strike_out_other_half().await?;
        log.note_if(was_incomplete).await?;
        Ok((log, catalog))
    }

    /// Reads the log and changes nothing.
    pub(super) async fn read(node: &Arc<Node>) -> Result<Found, Error> {
        Self::read_as(node, Reading::default()).await
    }

    async fn read_as(node: &Arc<Node>, reading: Reading) -> Result<Found, Error> {
        let half = |number| Half::new(Self::new(node, CheckpointNumber(number)), reading);
        let mut halves = [0, 1].map(half);
        let [first, second] = &mut halves;
        let checkpoints =
            futures::future::try_join(first.checkpoint(), second.checkpoint()).await?;
        let [first, second] = halves;
        let (mut half, other, (number, payload)) = match checkpoints {
            (Some(one), Some(other)) if other.0 > one.0 => (second, first, other),
            (Some(one), _) => (first, second, one),
            (None, Some(other)) => (second, first, other),
            (None, None) => return Err(Error::Damaged("no checkpoint can be read".to_owned())),
        };
        if other.has_header_from(BLOCK_SIZE, |header| header.checkpoint > number) {
            return Err(Error::Damaged("no copy of the latest checkpoint is whole".to_owned()));
        }
        let mut catalog =
            Catalog::new(&node.maps.metadata_map(), node.root.extent_size, decode(&payload)?)?;
        half.log.checkpoint = number;
        half.log.checkpoint_end = half.log.end;
        let mut is_current = number > reading.noted.checkpoint || reading.noted == Point::default();
        loop {
            is_current |= half.log.point() == reading.noted;
            if is_current && reading.ends_there {
                break;
            }
            let Some((_, payload)) = half.next_frame(|header| header.checkpoint == number).await?
            else {
                half.check_end().await?;
                break;
            };
            let (after, records): (Sequence, Vec<Record>) = decode(&payload)?;
            if after != catalog.contents().sequence {
                return Err(Error::Damaged(format!("the log is out of order at record {after}")));
            }
            records.iter().for_each(|record| catalog.apply(record));
        }
        if !is_current || !half.log.point().reaches(reading.receipted) {
            let damage = "no copy of the log has its last writes; see --give-up-damaged-log-ends";
            return Err(Error::Damaged(damage.to_owned()));
        }
        let rewrite = (half.copies_differ || !half.complete).then(|| half.frames.into());
        Ok(Found { log: half.log, catalog, copies_differ: half.copies_differ, rewrite })
    }

    /// The largest that a checkpoint may be made to grow. The rest of a half is left for the log,
    /// and for what shrinking and writing files adds, which must work in a full disk group too.
    pub(super) fn contents_limit(&self) -> usize {
        self.half_size() as usize / 4
    }

    /// Makes `records` durable. They follow record `after`.
    pub(super) async fn append(
        &mut self,
        after: Sequence,
        records: &[Record],
    ) -> Result<(), Error> {
        let (start, was_incomplete) = (self.end, self.is_incomplete());
        self.write_frame(&codec::encode(&(after, records))).await?;
        // The loss of the last frame cannot always be noticed, so a change to a file is never that.
        // Nor is a frame of several blocks, whose damage looks like a tear.
        if records.iter().any(Record::changes_a_file) || self.end - start > BLOCK {
            let last = Sequence(after.0 + records.len() as u64);
            self.write_frame(&codec::encode(&(last, &records[..0]))).await?;
        }
        self.note_if(was_incomplete).await
    }

    /// Notes the log's end if some copy is not online.
    pub(super) async fn note(&self) -> Result<(), Error> {
        if self.is_between_halves() { Ok(()) } else { self.note_if(false).await }
    }

    fn is_incomplete(&self) -> bool {
        incomplete_since(&self.node).is_some()
    }

    /// Notes the log's end on every disk, if that `is_due` or some copy of the log is not online.
    async fn note_if(&self, is_due: bool) -> Result<(), Error> {
        if is_due || self.is_incomplete() { self.point().note(&self.node).await } else { Ok(()) }
    }

    fn point(&self) -> Point {
        Point { checkpoint: self.checkpoint, end: self.end, checksum: self.checksum }
    }

    pub(super) fn wants_checkpoint(&self) -> bool {
        self.is_between_halves() || self.end - self.checkpoint_end >= self.checkpoint_after_bytes
    }

    /// A checkpoint has failed, as on eviction. Whoever has the log next must repeat that one.
    fn is_between_halves(&self) -> bool {
        self.end == 0
    }

    /// Starts the other half with `contents`: the encoding of all that has been appended.
    pub(super) async fn checkpoint(&mut self, contents: Vec<u8>) -> Result<(), Error> {
        if !self.is_between_halves() {
            self.checkpoint = self.checkpoint.next();
        }
        self.write_checkpoint(contents).await
    }

    async fn write_checkpoint(&mut self, contents: Vec<u8>) -> Result<(), Error> {
        let was_incomplete = self.is_incomplete();
        (self.end, self.checksum, self.filled) = (0, 0, frame::frame_size(contents.len()) as u64);
        self.write_frame(&contents).await?;
        self.checkpoint_end = self.end;
        self.note_if(was_incomplete).await?;
        self.strike_out_other_half().await
    }

    async fn strike_out_other_half(&self) -> Result<(), Error> {
        let start = self.half_size() - self.start();
        self.write_with_receipt(start, frame::filler(self.salt), self.point()).await
    }

    /// The receipt is for `point`. A longer write has none, as it may be torn with no disk at fault, and
    /// takes effect only by the single block that follows it.
    async fn write_with_receipt(
        &self,
        offset: u64,
        data: Bytes,
        point: Point,
    ) -> Result<(), Error> {
        let receipt = (data.len() == BLOCK_SIZE).then(|| point.as_receipt(&self.node));
        self.file.write_with_receipts(offset, data, move |_| receipt, Priority::Redo).await
    }

    /// Sees to it that every place up to and including `end` holds a filler or a frame.
    async fn fill_beyond(&mut self, end: u64) -> Result<(), Error> {
        let wanted = self.half_size().min(end + FILLERS_AHEAD);
        if self.filled <= end && self.filled < wanted {
            let fillers =
                frame::filler(self.salt).repeat(((wanted - self.filled) / BLOCK) as usize);
            self.file.write(self.start() + self.filled, fillers.into(), Priority::Redo).await?;
            self.filled = wanted;
        }
        Ok(())
    }

    async fn write_frame(&mut self, payload: &[u8]) -> Result<(), Error> {
        let frame = frame::encode(self.salt, self.checkpoint, payload);
        let end = self.end + frame.len() as u64;
        assert!(end <= self.half_size(), "the metadata log has outgrown its half");
        self.fill_beyond(end).await?;
        let point = Point { end, checksum: frame::chain(self.checksum, &frame), ..self.point() };
        self.write_with_receipt(self.start() + self.end, frame, point).await?;
        (self.end, self.checksum) = (point.end, point.checksum);
        Ok(())
    }

    fn half_size(&self) -> u64 {
        self.file.size() / BLOCK / 2 * BLOCK
    }

    fn start(&self) -> u64 {
        self.checkpoint.0 % 2 * self.half_size()
    }
}

fn decode<'a, T: serde::Deserialize<'a>>(payload: &'a [u8]) -> Result<T, Error> {
    codec::decode(payload).map_err(|error| Error::Damaged(error.to_string()))
}

/// One half of the metadata file, being read from its start.
struct Half {
    /// Its `end` is that of the frames taken so far.
    log: Log,
    reading: Reading,
    /// What has been read of each copy.
    copies: [Vec<u8>; 3],
    complete: bool,
    /// The frames taken so far, each from a copy that has it whole.
    frames: Vec<u8>,
    copies_differ: bool,
}

impl Half {
    fn new(log: Log, reading: Reading) -> Self {
        let (copies, frames) = Default::default();
        Self { log, reading, copies, complete: true, frames, copies_differ: false }
    }

    async fn read_up_to(&mut self, end: usize) -> Result<(), Error> {
        let (read, size) = (self.copies[0].len(), self.log.half_size() as usize);
        let end = end.next_multiple_of(READ_STEP).min(size);
        if read < end {
            let offset = self.log.start() + read as u64;
            let more = match self.reading.with_returning {
                true => self.log.file.read_even_returning(offset, end - read).await?,
                false => self.log.file.read_copies(offset, end - read, Priority::Redo).await?,
            };
            self.complete &= more.complete;
            for (copy, more) in self.copies.iter_mut().zip(more.current.iter().cycle()) {
                copy.extend_from_slice(more);
            }
        }
        Ok(())
    }

    fn headers_and_fillers_at(&self, offset: usize) -> impl Iterator<Item = Header> {
        self.copies.iter().filter_map(move |copy| Header::parse(self.log.salt, copy.get(offset..)?))
    }

    fn headers_at(&self, offset: usize) -> impl Iterator<Item = Header> {
        self.headers_and_fillers_at(offset).filter(|header| !header.is_filler())
    }

    /// Whether some copy shows that no frame was ever written at `offset`.
    fn is_unwritten(&self, offset: usize) -> bool {
        offset as u64 >= self.log.half_size()
            || self.headers_and_fillers_at(offset).any(|header| header.is_filler())
    }

    fn has_header_from(&self, start: usize, wanted: impl Fn(&Header) -> bool) -> bool {
        let mut offsets = (start..self.copies[0].len()).step_by(BLOCK_SIZE);
        offsets.any(|offset| self.headers_at(offset).any(|header| wanted(&header)))
    }

    async fn checkpoint(&mut self) -> Result<Option<(CheckpointNumber, Vec<u8>)>, Error> {
        // A returning disk may have a later one, that a dead control node left there alone.
        let Reading { noted, ends_there, .. } = self.reading;
        self.next_frame(|header| !ends_there || header.checkpoint == noted.checkpoint).await
    }

    /// Takes the newest whole frame that any copy has at the end of those taken so far.
    async fn next_frame(
        &mut self,
        wanted: impl Fn(&Header) -> bool,
    ) -> Result<Option<(CheckpointNumber, Vec<u8>)>, Error> {
        let start = self.log.end as usize;
        self.read_up_to(start + BLOCK_SIZE).await?;
        let mut headers: Vec<Header> = self.headers_at(start).filter(wanted).collect();
        headers.sort_by_key(|header| std::cmp::Reverse(header.checkpoint));
        for header in headers {
            let end = start + header.frame_size();
            self.read_up_to(end).await?;
            let frames = self.copies.iter().filter_map(|copy| copy.get(start..end));
            let is_whole = |frame: &&[u8]| {
                Header::parse(self.log.salt, frame) == Some(header)
                    && header.payload(frame).is_some()
            };
            if let Some(whole) = frames.clone().find(is_whole) {
                self.copies_differ |= frames.clone().any(|frame| frame != whole);
                self.frames.extend_from_slice(whole);
                (self.log.end, self.log.checksum) =
                    (end as u64, frame::chain(self.log.checksum, whole));
                return Ok(header
                    .payload(whole)
                    .map(|payload| (header.checkpoint, payload.to_vec())));
            }
        }
        Ok(None)
    }

    /// Fails unless the log ends at a filler, or at a torn frame that a filler follows. With
    /// `gives_up_end` it may also end at damage, if no frame follows that.
    async fn check_end(&mut self) -> Result<(), Error> {
        let gives_up_end = self.reading.gives_up_end;
        let (end, checkpoint) = (self.log.end as usize, self.log.checkpoint);
        let ours = |header: &Header| header.checkpoint == checkpoint;
        let torn = self.headers_at(end).find(ours).map(|header| header.frame_size());
        self.read_up_to(end + torn.unwrap_or(0) + READ_STEP).await?;
        // A single block cannot tear.
        let is_end = torn != Some(BLOCK_SIZE) && self.is_unwritten(end + torn.unwrap_or(0));
        let damage = format!("no copy of the log is whole at byte {end}");
        if self.has_header_from(end + BLOCK_SIZE, ours) {
            return Err(Error::Damaged(damage));
        }
        if !is_end && !gives_up_end {
            return Err(Error::Damaged(format!("{damage}; see --give-up-damaged-log-ends")));
        }
        if !is_end {
            tracing::error!(damage, "the damaged end of the metadata is given up");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use conclave_simulator::simulate;

    use super::*;
    use crate::testing::{self, Shape};

    /// A move of the metadata gives the log up when its checkpoint fails, and a record may be waiting.
    #[test]
    fn a_checkpoint_that_an_eviction_has_failed_comes_before_the_next_record() {
        simulate(0..1, |world| async move {
            let cluster = testing::start(&world, Shape::new(2, 4), testing::settings()).await;
            let life = cluster.next_life(1).await;
            let (mut log, catalog) = Log::recover(life.layers.node()).await.unwrap();
            let contents = codec::encode(catalog.contents());
            let next = log.checkpoint.next();
            life.membership.leave().await;
            cluster.next_life(1).await;
            for _ in 0..2 {
                assert_eq!(log.checkpoint(contents.clone()).await, Err(Error::Evicted));
                assert!(log.wants_checkpoint(), "a record would be appended to no checkpoint");
                assert!(log.checkpoint == next, "the half that is in use would be overwritten");
            }
        });
    }
}
