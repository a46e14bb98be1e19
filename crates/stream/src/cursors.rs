//! How far each node's logs have been followed.

use std::collections::BTreeMap;

use conclave_cluster::View;
use conclave_redo::{Chunk, Life, LogSpan, Lsn};
use conclave_types::{BLOCK_SIZE, Incarnation, Member, NodeId};
use serde::{Deserialize, Serialize};

/// One log, as far as it is known to be durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Log {
    pub span: LogSpan,
    /// What lies before this is in the pages on disk.
    pub needed_from: Lsn,
    pub is_sealed: bool,
}

/// What there is to follow of one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ring {
    /// Its latest logs, each of which continues the last. There are none if the node was removed.
    pub logs: Vec<Log>,
    /// The node's lives up to this one had ended before the logs were listed.
    pub ended: Incarnation,
    /// If it is known: no later life had a log in a ring that has been discarded.
    #[serde(skip)]
    pub discarded: Option<Incarnation>,
}

pub type Rings = BTreeMap<NodeId, Ring>;

/// The rings of every node that was ever a member, from the `live` logs that their writers have reported. Also
/// whether each open log is among those. One that is not is given as empty.
pub fn rings_of(view: &View, lives: Vec<Life>, live: &[LogSpan]) -> (Rings, bool) {
    let ring = |(&node, &latest): (&NodeId, &Incarnation)| {
        let ended = Incarnation(latest.0 - u64::from(view.member_on(node).is_some()));
        (node, Ring { ended, ..Ring::default() })
    };
    let (mut rings, mut is_complete) = (Rings::from_iter(view.latest_lives.iter().map(ring)), true);
    for Life { member, start, end, kept_from } in lives {
        let (reported, is_sealed) = (live.iter().find(|log| log.member == member), end.is_some());
        is_complete &= is_sealed || reported.is_some();
        let (needed_from, end) = match (end, reported) {
            (Some(end), _) => (kept_from.unwrap_or(end), end),
            (None, Some(reported)) => (reported.start, reported.end),
            (None, None) => (start, start),
        };
        let log = Log { span: LogSpan { member, start, end }, needed_from, is_sealed };
        rings.entry(member.node).or_default().logs.push(log);
    }
    (rings, is_complete)
}

/// All records of earlier lives, and those of this one that begin before the position, are
/// accounted for. The default comes before a node's first life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Cursor {
    life: Incarnation,
    position: Lsn,
    /// Whether that life has no more.
    is_at_end: bool,
}

impl Cursor {
    /// Where to go on reading in `ring`, unless records may have been lost from it.
    fn place_in(self, ring: &Ring) -> Option<Lsn> {
        if ring.logs.iter().any(|log| log.span.member.incarnation == self.life) {
            return Some(self.position);
        }
        // The ring has been discarded, or is new. No log may have come and gone unseen.
        let is_unbroken = match ring.logs.first() {
            _ if ring.discarded.is_some_and(|last| last <= self.life) => true,
            Some(first) => first.span.member.incarnation == self.life.next(),
            None => ring.ended <= self.life,
        };
        let is_at_end = self.is_at_end || self == Self::default();
        (is_at_end && is_unbroken).then(Lsn::default)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursors(BTreeMap<NodeId, Cursor>);

impl Cursors {
    /// Before all that the pages on disk may lack.
    pub fn at_start(rings: &Rings) -> Self {
        let cursor = |Ring { logs, ended, .. }: &Ring| {
            let first = logs.iter().find(|log| log.needed_from < log.span.end).or(logs.last());
            match first {
                Some(log) => {
                    let life = log.span.member.incarnation;
                    Cursor { life, position: log.needed_from, is_at_end: false }
                }
                None => Cursor { life: *ended, is_at_end: true, ..Cursor::default() },
            }
        };
        Self(rings.iter().map(|(&node, ring)| (node, cursor(ring))).collect())
    }

    /// After all that `rings` hold.
    pub fn at_end(rings: &Rings) -> Self {
        let mut cursors = Self::at_start(rings);
        cursors.pass(rings);
        cursors
    }

    /// Whether they have passed the record that ends at `end` in the log of `member`.
    pub fn covers(&self, member: Member, end: Lsn) -> bool {
        let cursor = self.0.get(&member.node);
        cursor.is_some_and(|it| {
            (member.incarnation, end) <= (it.life, if it.is_at_end { end } else { it.position })
        })
    }

    /// Whether they have come to the log of `member`.
    pub(crate) fn have_reached(&self, member: Member) -> bool {
        self.0.get(&member.node).is_some_and(|it| it.life >= member.incarnation)
    }

    /// Whether they have passed all records that the `others` have.
    pub fn cover_all_of(&self, others: &Self) -> bool {
        others.0.iter().all(|(&node, &Cursor { life: incarnation, position, .. })| {
            position == Lsn::default() || self.covers(Member { node, incarnation }, position)
        })
    }

    /// All that lies beyond the cursors, in an order in which they can advance. `None` if some is lost.
    pub fn ahead(&self, rings: &Rings, chunk_bytes: usize) -> Option<Vec<Chunk>> {
        Some(self.spans_ahead(rings)?.iter().flat_map(|span| span.chunks(chunk_bytes)).collect())
    }

    /// Of the same, only the start of each log's part.
    pub(crate) fn first_ahead(&self, rings: &Rings) -> Option<Vec<Chunk>> {
        Some(
            self.spans_ahead(rings)?
                .iter()
                .filter_map(|span| span.chunks(BLOCK_SIZE).next())
                .collect(),
        )
    }

    /// Whether they have passed records that a log has lost, as when an operator has given up its end.
    pub(crate) fn are_beyond(&self, rings: &Rings) -> bool {
        let mut sealed = rings.values().flat_map(|ring| &ring.logs).filter(|log| log.is_sealed);
        sealed.any(|Log { span: LogSpan { member, end, .. }, .. }| {
            self.0
                .get(&member.node)
                .is_some_and(|it| it.life == member.incarnation && it.position > *end)
        })
    }

    fn spans_ahead(&self, rings: &Rings) -> Option<Vec<LogSpan>> {
        if self.are_beyond(rings) {
            return None;
        }
        let mut ahead = Vec::new();
        for (node, ring) in rings {
            let cursor = self.0.get(node).copied().unwrap_or_default();
            let mut at = cursor.place_in(ring)?;
            let spans = ring.logs.iter().map(|log| log.span);
            for span in spans.filter(|span| span.member.incarnation >= cursor.life) {
                if span.start > at {
                    return None;
                }
                ahead.push(LogSpan { start: at, ..span });
                at = at.max(span.end);
            }
        }
        Some(ahead)
    }

    pub fn advance(&mut self, chunk: &Chunk) {
        self.raise(chunk.member(), chunk.end(), false);
    }

    /// Notes that all of [`Cursors::ahead`] has been read, which also passes logs that are empty.
    pub fn pass(&mut self, rings: &Rings) {
        rings.values().for_each(|ring| self.pass_ring(ring));
    }

    pub(crate) fn pass_ring(&mut self, ring: &Ring) {
        for log in &ring.logs {
            self.raise(log.span.member, log.span.end, log.is_sealed);
        }
    }

    pub(crate) fn raise(&mut self, member: Member, position: Lsn, is_at_end: bool) {
        let cursor = self.0.entry(member.node).or_default();
        *cursor = Cursor { life: member.incarnation, position, is_at_end }.max(*cursor);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One node's logs: each a life and its start, cut and end in blocks. Those up to `ended` are sealed.
    fn ring(ended: u64, logs: &[(u64, [u64; 3])]) -> Rings {
        let log = |&(life, places): &(u64, [u64; 3])| {
            let member = Member { node: NodeId(1), incarnation: Incarnation(life) };
            let [start, needed_from, end] = places.map(|block| Lsn(block << 12));
            Log { span: LogSpan { member, start, end }, needed_from, is_sealed: life <= ended }
        };
        let ring = Ring {
            logs: logs.iter().map(log).collect(),
            ended: Incarnation(ended),
            discarded: None,
        };
        [(NodeId(1), ring)].into()
    }

    fn ends(cursors: &Cursors, rings: &Rings) -> Option<Vec<(u64, u64)>> {
        let chunks = cursors.ahead(rings, 1 << 30)?;
        Some(chunks.iter().map(|it| (it.member().incarnation.0, it.end().0 >> 12)).collect())
    }

    #[test]
    fn logs_are_followed_from_the_oldest_that_is_needed_through_every_later_life() {
        let first = ring(3, &[(1, [0, 4, 4]), (2, [4, 6, 9]), (4, [9, 9, 12])]);
        let mut cursors = Cursors::at_start(&first);
        assert_eq!(ends(&cursors, &first), Some(vec![(2, 9), (4, 12)]));
        cursors.pass(&first);
        let later = ring(6, &[(4, [9, 20, 20]), (6, [20, 22, 22])]);
        assert_eq!(ends(&cursors, &later), Some(vec![(4, 20), (6, 22)]));
    }

    #[test]
    fn a_node_may_be_removed_once_it_has_been_read_to_its_end_and_be_added_again() {
        let (mut cursors, last) = (Cursors::default(), ring(1, &[(1, [0, 4, 4])]));
        assert_eq!(ends(&cursors, &last), Some(vec![(1, 4)]));
        cursors.pass(&last);
        assert_eq!(ends(&cursors, &ring(1, &[])), Some(vec![]));
        assert_eq!(ends(&cursors, &ring(1, &[(2, [0, 0, 3])])), Some(vec![(2, 3)]));
        assert_eq!(ends(&cursors, &ring(2, &[])), None, "a life has come and gone");
        assert_eq!(ends(&cursors, &ring(2, &[(3, [0, 0, 3])])), None, "with a ring of its own");
    }

    #[test]
    fn the_end_of_a_removed_node_covers_all_of_its_last_life() {
        let cursors = Cursors::at_end(&ring(2, &[]));
        let member = |life| Member { node: NodeId(1), incarnation: Incarnation(life) };
        assert_eq!([1, 2, 3].map(|life| cursors.covers(member(life), Lsn(9))), [true, true, false]);
    }

    #[test]
    fn a_break_is_never_passed_over() {
        let cursors = Cursors::at_start(&ring(0, &[(1, [0, 2, 4])]));
        assert_eq!(ends(&cursors, &ring(1, &[(2, [4, 4, 9])])), None, "its log is forgotten");
        assert_eq!(ends(&cursors, &ring(1, &[])), None, "its ring is gone");
        assert_eq!(
            ends(&cursors, &ring(1, &[(1, [0, 1, 1]), (2, [1, 1, 9])])),
            None,
            "its end is given up"
        );
        assert_eq!(ends(&Cursors::default(), &ring(39, &[(40, [8, 8, 9])])), None);
    }
}
