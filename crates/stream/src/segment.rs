//! A segment is a frame. Its head is a [`Header`], and its body a series of commits:
//!
//! ```text
//! commit   an `Entry` in the common encoding, any parts, and then its rows as the redo has them
//! part     of its change log: a zero, with which no row begins, a length, and the part as the redo has it
//! ```

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};
use conclave_pages::{CommitHeader, Lsn, Position};
use conclave_runs::RunMeta;
use conclave_transaction::{Attachment, ChangePart, TreeId};
use conclave_tree::Row;
use conclave_types::{Epoch, Incarnation, Level, Member, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::dating::Dating;
use crate::frame::{FORMAT_WITH_LEAP, Frame, Packed};
use crate::{Cursors, Flaw, Time};

/// Stands for the tree of the runs into which a change log has spilled.
pub const NO_TREE: TreeId = TreeId::MANIFESTS;

/// What a change log takes of the feed's positions beyond its bytes.
const SPAN_OVERHEAD: u64 = 64;

pub(crate) fn append_part(part: &[u8], output: &mut Vec<u8>) {
    output.push(0);
    codec::append_number(output, part.len() as u64);
    output.extend_from_slice(part);
}

fn take_part<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let mut rest = input.strip_prefix(&[0])?;
    let length = codec::try_take_number(&mut rest)?;
    rest.split_off(..length as usize).inspect(|_| *input = rest)
}

/// Names a segment, and with it all before it. Number 0 stands before a stream's first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub stream: u64,
    pub number: u64,
    hash: u64,
}

impl Link {
    pub fn start_of(stream: u64) -> Self {
        Self { stream, number: 0, hash: 0 }
    }
}

/// All that a collector needs to go on after a segment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub cursors: Cursors,
    pub dating: Dating,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    previous: Link,
    pub progress: Progress,
    latest_lives: BTreeMap<NodeId, Incarnation>,
    /// Those of [`NO_TREE`] come last.
    pub attached: Vec<(TreeId, RunMeta)>,
}

/// Its signed numbers are differences from those of the commit before.
#[derive(Serialize, Deserialize)]
struct Entry {
    member: Member,
    end: i64,
    generation: Epoch,
    timestamp: i64,
    index: u32,
    time: i64,
    role: u32,
    origin: u32,
    attachments: Vec<Attachment>,
    row_bytes: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Commit<'a> {
    /// Whose log it is in.
    pub member: Member,
    /// Where its record ends there.
    pub end: Lsn,
    /// Its time is the one that invariant 2 speaks of. Its generation is only for comparing with others of its segment.
    /// Sorted by generation, era and time, those still keep invariant 1, and no open snapshot parts them in two places.
    pub header: CommitHeader,
    /// They take effect before the rows.
    pub attachments: Vec<Attachment>,
    /// After the parts of its change log.
    pub(crate) rows: &'a [u8],
}

impl<'a> Commit<'a> {
    pub fn time(&self) -> Time {
        Time(self.header.unix_micros)
    }

    pub fn rows(&self) -> Result<Vec<Row<'a>>, Flaw> {
        let mut rows = self.rows;
        while take_part(&mut rows).is_some() {}
        conclave_tree::rows(rows).ok_or(Flaw::Malformed)
    }

    pub fn change_log(&self) -> impl Iterator<Item = Result<ChangePart<'a>, Flaw>> + use<'a> {
        let mut rest = self.rows;
        std::iter::from_fn(move || {
            Some(ChangePart::decode(take_part(&mut rest)?).ok_or(Flaw::Malformed))
        })
    }

    /// How many of the feed's positions it takes: none unless it has a change log, and else over one for each byte.
    pub fn span(&self) -> u64 {
        let length =
            self.change_log().flatten().map(|part| part.length()).reduce(u64::saturating_add);
        length.map_or(0, |length| length.saturating_add(SPAN_OVERHEAD))
    }

    /// The commits in what [`Segment::unpack`] has given.
    pub fn all_of(mut body: &'a [u8]) -> impl Iterator<Item = Result<Self, Flaw>> {
        let mut last = [0; 3];
        std::iter::from_fn(move || {
            let commit = (!body.is_empty()).then(|| Self::take(&mut body, &mut last))?;
            Some(commit.ok_or(Flaw::Malformed).inspect_err(|_| body = &[]))
        })
    }

    fn take(body: &mut &'a [u8], last: &mut [u64; 3]) -> Option<Self> {
        let (entry, rest): (Entry, _) = codec::decode_prefix(body).ok()?;
        let Entry { member, generation, index, role, origin, attachments, .. } = entry;
        let (rows, differences) =
            (rest.get(..entry.row_bytes)?, [entry.end, entry.timestamp, entry.time]);
        *body = &rest[rows.len()..];
        *last = std::array::from_fn(|at| last[at].wrapping_add_signed(differences[at]));
        let [end, timestamp, unix_micros] = *last;
        let position = Position { generation, timestamp, index };
        let header = CommitHeader { position, unix_micros, role, origin };
        Some(Self { member, end: Lsn(end), header, attachments, rows })
    }
}

#[derive(Default)]
pub(crate) struct SegmentBuilder {
    body: Vec<u8>,
    last: [u64; 3],
    attached: Vec<(TreeId, RunMeta)>,
    leap: u64,
    /// That of its leap and all its commits.
    pub span: u64,
}

impl SegmentBuilder {
    pub fn leaping(leap: u64) -> Self {
        Self { leap, span: leap, ..Self::default() }
    }

    pub fn push(&mut self, commit: Commit) {
        self.span += commit.span();
        for part in commit.change_log() {
            if let Ok(ChangePart::Spilled { runs, .. }) = part {
                self.attached.extend(runs.into_iter().map(|run| (NO_TREE, run)));
            }
        }
        let Commit { member, end, header, attachments, rows } = commit;
        for Attachment::Runs { tree, runs, .. } in &attachments {
            self.attached.extend(runs.iter().map(|run| (*tree, run.clone())));
        }
        let CommitHeader { position, unix_micros, role, origin } = header;
        let Position { generation, timestamp, index } = position;
        let before = std::mem::replace(&mut self.last, [end.0, timestamp, unix_micros]);
        let [end, timestamp, time] =
            std::array::from_fn(|at| self.last[at].wrapping_sub(before[at]).cast_signed());
        let row_bytes = rows.len();
        let entry = Entry {
            member,
            end,
            generation,
            timestamp,
            index,
            time,
            role,
            origin,
            attachments,
            row_bytes,
        };
        codec::encode_into(&entry, &mut self.body);
        self.body.extend_from_slice(rows);
    }

    pub fn bytes(&self) -> usize {
        self.body.len()
    }

    pub fn finish(
        mut self,
        previous: Link,
        progress: Progress,
        latest_lives: BTreeMap<NodeId, Incarnation>,
    ) -> Segment {
        self.attached.sort_by_key(|(tree, _)| *tree == NO_TREE);
        let header = Header { previous, progress, latest_lives, attached: self.attached };
        let period = &header.progress.dating.period;
        let frame = match self.leap {
            0 => Frame::seal_with(&header, period, &self.body),
            leap => Frame::seal_as(FORMAT_WITH_LEAP, &(&header, period, leap), &self.body),
        };
        Segment::of(frame).expect("it was just made")
    }
}

/// Consecutive commits of the stream. It has passed its checksum.
#[derive(Clone, Debug)]
pub struct Segment {
    pub(crate) frame: Frame,
    pub(crate) header: Header,
    leap: u64,
    body: Packed,
}

impl Segment {
    pub(crate) fn of(frame: Frame) -> Result<Self, Flaw> {
        let ((mut header, period, leap), body): ((Header, _, _), _) = match frame.format() {
            Some(FORMAT_WITH_LEAP) => frame.open()?,
            _ => frame.open_with().map(|(header, period, body)| ((header, period, 0), body))?,
        };
        header.progress.dating.period = period;
        header.previous.number.checked_add(1).ok_or(Flaw::Malformed)?;
        Ok(Self { frame, header, leap, body })
    }

    /// The same commits, as a segment of a cluster at this `level`. That gives it another link.
    pub(crate) fn at_level(self, level: Level) -> Self {
        Self::of(self.frame.at_level(level)).expect("a member has its cluster's level")
    }

    /// Its cluster's, when it was written. Level 5 also stands for those before it.
    pub fn level(&self) -> Level {
        self.frame.level()
    }

    /// Takes the segment at the start of `bytes`.
    pub fn take(bytes: &mut Bytes) -> Result<Self, Flaw> {
        let frame = Frame::first_of(bytes)?;
        bytes.advance(frame.bytes().len());
        Self::of(frame)
    }

    pub fn link(&self) -> Link {
        let Link { stream, number, .. } = self.header.previous;
        Link { stream, number: number + 1, hash: self.frame.hash() }
    }

    /// Its own link, if it is the one after `previous`.
    pub fn link_after(&self, previous: Link) -> Result<Link, Flaw> {
        let follows = self.header.previous == previous;
        follows.then(|| self.link()).ok_or(Flaw::Unlinked(previous.number))
    }

    /// The first moment of its period. The times of other periods cannot be compared with its own.
    pub fn since(&self) -> Time {
        self.header.progress.dating.period.since
    }

    /// How far it has taken the logs.
    pub fn cursors(&self) -> &Cursors {
        &self.header.progress.cursors
    }

    /// No later segment of its period has a commit of this time, or an earlier one.
    pub fn closed(&self) -> Time {
        self.header.progress.dating.closed()
    }

    /// Its rows may name these members and earlier ones.
    pub fn latest_lives(&self) -> &BTreeMap<NodeId, Incarnation> {
        &self.header.latest_lives
    }

    /// The runs of its commits' attachments.
    pub fn attached(&self) -> &[(TreeId, RunMeta)] {
        let all = &self.header.attached;
        &all[..all.partition_point(|(tree, _)| *tree != NO_TREE)]
    }

    /// How many of the feed's positions are left out before its first commit.
    pub fn leap(&self) -> u64 {
        self.leap
    }

    /// That of its leap and all its commits.
    pub(crate) fn span(&self) -> Result<u64, Flaw> {
        Commit::all_of(&self.unpack()?)
            .map(|commit| Ok(commit?.span()))
            .chain([Ok(self.leap)])
            .sum()
    }

    pub fn unpacked_bytes(&self) -> u64 {
        self.body.unpacked_bytes()
    }

    pub fn unpack(&self) -> Result<Vec<u8>, Flaw> {
        self.body.unpack()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn hex(bytes: &[u8]) -> String {
        bytes.iter().map(|byte| format!("{byte:02x}")).collect()
    }

    fn commits() -> [Commit<'static>; 2] {
        [(1, 900, 7), (2, 40, 9)].map(|(node, end, timestamp)| Commit {
            member: Member { node: NodeId(node), incarnation: Incarnation(3) },
            end: Lsn(end),
            header: CommitHeader {
                position: Position { generation: Epoch(5), timestamp, index: 0 },
                unix_micros: 1000 + timestamp,
                role: 10,
                origin: 0,
            },
            attachments: Vec::new(),
            rows: b"\x40\x09\x01\x01k\x01v",
        })
    }

    fn example() -> Segment {
        let (mut builder, mut progress) = (SegmentBuilder::default(), Progress::default());
        let clocks = crate::dating::Clocks {
            began: 1008,
            ended: 2000,
            leads: vec![(0, commits()[0].member)],
            lagged_until: 0,
        };
        progress.dating.begin_tick(&clocks);
        for commit in commits() {
            progress.cursors.raise(commit.member, commit.end, false);
            progress.dating.date(commit.member, &commit.header, |_| false);
            builder.push(commit);
        }
        progress.dating.end_tick();
        builder.finish(Link::start_of(77), progress, [(NodeId(1), Incarnation(3))].into())
    }

    #[test]
    fn golden_bytes_of_a_segment_that_leaps() {
        let (progress, lives) = Default::default();
        let segment = SegmentBuilder::leaping(300).finish(Link::start_of(77), progress, lives);
        assert_eq!(hex(&segment.frame.bytes()[12..]), "034d0000000000000000000000ac02");
        assert_eq!((segment.leap(), segment.span()), (300, Ok(300)));
    }

    #[test]
    fn golden_bytes_of_a_segment_s_level() {
        for (level, format) in [(Level::V0_5, 0x01), (Level::V0_6, 0x11), (Level::V0_7, 0x21)] {
            let mut bytes = example().at_level(level).frame.bytes().clone();
            assert_eq!((bytes[12], &bytes[13..]), (format, &example().frame.bytes()[13..]));
            assert_eq!(Segment::take(&mut bytes).map(|it| it.level()), Ok(level));
        }
        let later = Level::CURRENT.next();
        let opened = Segment::of(example().frame.at_level(later));
        assert_eq!(opened.err(), Some(Flaw::LaterLevel(later)));
    }

    #[test]
    fn golden_bytes_of_a_segment() {
        let mut bytes = example().frame.bytes().clone();
        assert_eq!(
            hex(&bytes),
            "4b00000035f97d6d0ff116cc014d000002010384070002032800f007f10705020103ef070203f10701010300\
             28b52ffd2027150100e00103880e050e00de0f0a000007400901016b01760203b70d05040004010098319d"
        );
        let segment = Segment::take(&mut bytes).unwrap();
        assert!(Commit::all_of(&segment.unpack().unwrap()).eq(commits().map(Ok)));
        assert_eq!(segment.link_after(Link::start_of(77)).map(|link| link.number), Ok(1));
        assert_eq!(
            segment.link_after(Link { hash: 1, ..Link::start_of(77) }),
            Err(Flaw::Unlinked(0))
        );
    }

    #[test]
    fn golden_bytes_of_a_commit_with_a_change_log() {
        let [plain, other] = commits();
        let commit = Commit { rows: b"\0\x04\x01abc\x40\x09\x01\x01k\x01v", ..other };
        assert!(commit.change_log().eq([Ok(ChangePart::Inline(b"abc"))]));
        assert_eq!((commit.rows(), commit.span(), plain.span()), (plain.rows(), 67, 0));
    }

    #[test]
    fn fuzz_segments() {
        conclave_simulator::fuzz_codec!(Header);
        conclave_simulator::fuzz("segments' commits", &[&example().unpack().unwrap()], |input| {
            Commit::all_of(input).try_for_each(|commit| commit?.rows().map(drop)).ok()?;
            Some(input.to_vec())
        });
    }
}
