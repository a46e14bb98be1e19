//! The list of the logs in one ring.

use conclave_types::{Incarnation, Member, NodeId};
use serde::{Deserialize, Serialize};

use crate::block::Kind;
use crate::frame::Boundary;
use crate::quorum::VoteLayout;
use crate::register::{Cut, Register, Version};
use crate::{Life, LogSpan, Lsn};

/// A log with this many unretired predecessors takes no records, and is forgotten when it ends. So a
/// node that restarts over and over cannot outgrow its directory's one block.
pub(crate) const MOST_UNRETIRED: usize = 60;

/// So many ended logs are remembered, for a reader that follows the rings and was away for a while.
const MOST_REMEMBERED: usize = 32;

/// A sealed log, or the part of it that was not cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub(crate) member: Member,
    pub(crate) start: Lsn,
    /// Of the frame in which it starts.
    pub(crate) first_block: u64,
    pub(crate) end: Boundary,
}

impl Sealed {
    pub(crate) fn span(&self) -> LogSpan {
        LogSpan { member: self.member, start: self.start, end: self.end.lsn }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Directory {
    version: Version,
    /// Those that are not retired, oldest first.
    pub(crate) sealed: Vec<Sealed>,
    /// The life whose log is not sealed, if there is one, and the vote layout with which it began.
    pub(crate) open: Option<(Incarnation, VoteLayout)>,
    /// Where that log starts, or the next will.
    pub(crate) next_start: Boundary,
    /// The last logs to be sealed, retired or not, oldest first and with what was cut from them.
    ended: Vec<Sealed>,
}

impl Directory {
    /// The log that is not sealed, as it began.
    pub(crate) fn open_log(&self, node: NodeId) -> Option<(Member, Cut)> {
        let ((incarnation, vote_layout), boundary) = (self.open?, self.next_start);
        Some((Member { node, incarnation }, Cut { position: boundary.lsn, boundary, vote_layout }))
    }

    /// Notes the end of the open log. Returns false if there is no room to list it.
    pub(crate) fn seal(&mut self, log: Sealed) -> bool {
        if self.ended.len() == MOST_REMEMBERED {
            self.ended.remove(0);
        }
        let Boundary { lsn: start, block: first_block } = self.next_start;
        self.ended.push(Sealed { start, first_block, ..log });
        (self.open, self.next_start) = (None, log.end);
        let has_room = self.sealed.len() < MOST_UNRETIRED;
        assert!(
            has_room || start == log.end.lsn,
            "redo invariant 3: a log with records is forgotten"
        );
        self.sealed.extend(has_room.then_some(log));
        has_room
    }

    pub(crate) fn lives(&self, node: NodeId) -> impl Iterator<Item = Life> {
        let ended = self.remembered().map(|log| Life {
            member: log.member,
            start: log.start,
            end: Some(log.end.lsn),
            kept_from: self.sealed.iter().find(|it| it.member == log.member).map(|it| it.start),
        });
        let open = self.open_log(node).map(|(member, Cut { position, .. })| Life {
            member,
            start: position,
            end: None,
            kept_from: Some(position),
        });
        ended.chain(open)
    }

    /// The first position of `member`'s log with the block of its frame, and its end if it is sealed.
    pub(crate) fn bounds_of(&self, member: Member) -> Option<(Boundary, Option<Boundary>)> {
        if self.open.is_some_and(|(life, _)| life == member.incarnation) {
            return Some((self.next_start, None));
        }
        let log = self.remembered().find(|log| log.member == member)?;
        Some((Boundary { lsn: log.start, block: log.first_block }, Some(log.end)))
    }

    fn remembered(&self) -> impl Iterator<Item = &Sealed> {
        let oldest = self.ended.first().map(|log| log.member);
        self.sealed.iter().filter(move |log| Some(log.member) < oldest).chain(&self.ended)
    }
}

impl Register for Directory {
    const KIND: Kind = Kind::Directory;
    const PLACE: u64 = 0;

    fn version(&self) -> Version {
        self.version
    }

    fn set_version(&mut self, version: Version) {
        self.version = version;
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::{Epoch, codec};

    use super::*;
    use crate::block::tests::{FORMAT, MEMBER, hex};
    use crate::register::CutMark;

    #[test]
    fn a_full_directory_fits_its_block_after_a_century_at_a_gigabyte_a_second() {
        let member = Member { node: NodeId(256), incarnation: Incarnation(1 << 34) };
        let end = Boundary { lsn: Lsn(1 << 62), block: 1 << 50 };
        let log = Sealed { member, start: end.lsn, first_block: end.block, end };
        let mut directory = Directory { next_start: end, ..Directory::default() };
        while directory.seal(log) {}
        let vote_layout = VoteLayout { epoch: Epoch(u64::MAX), vote_slots: 5 };
        directory.open = Some((member.incarnation, vote_layout));
        directory.set_version(Version { vote_layout, writes: u64::MAX });
        assert!(codec::encode(&directory).len() <= crate::block::BODY_BYTES);
    }

    #[test]
    fn golden_bytes_of_a_directory_and_a_cut_mark() {
        fn stored(value: &impl Register) -> String {
            hex(&FORMAT.encode(value.label(), &codec::encode(value))[..48])
        }
        let vote_layout = VoteLayout { epoch: Epoch(7), vote_slots: 5 };
        let (version, end) =
            (Version { vote_layout, writes: 4 }, Boundary { lsn: Lsn(99), block: 8 });
        let mut directory = Directory { version, ..Directory::default() };
        directory.seal(Sealed { member: MEMBER, start: Lsn(40), first_block: 2, end });
        directory.open = Some((Incarnation(10), vote_layout));
        let cut = Cut { position: Lsn(100), boundary: end, vote_layout };
        let mark = CutMark { version, incarnation: Incarnation(10), cut };
        assert_eq!(
            [stored(&directory), stored(&mark)],
            [
                "7f860f85440603000700000000000000040000000000000007050401030928026308010a070563080103090000630800",
                "5af7cfcc43060300070000000000000004000000000000000705040a6463080705000000000000000000000000000000"
            ]
        );
    }

    #[test]
    fn fuzz_directories_and_cut_marks() {
        conclave_simulator::fuzz_codec!((Directory, CutMark));
    }
}
