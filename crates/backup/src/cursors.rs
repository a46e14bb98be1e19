//! How far each node's logs have been followed.

use std::collections::BTreeMap;

use conclave_redo::{Chunk, LogPosition, LogSpan};
use conclave_types::{Incarnation, Member, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// One log, as far as it is known to be durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Log {
    pub span: LogSpan,
    /// What lies before this is in the pages on disk.
    pub needed_from: LogPosition,
}

/// For each node, a log of it and a place there. All records that begin earlier are accounted for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursors(BTreeMap<NodeId, (Incarnation, LogPosition)>);

/// `logs` are always the latest of every node, in order of member.
impl Cursors {
    /// Before all that the pages on disk may lack.
    pub fn at_start(logs: &[Log]) -> Self {
        let mut cursors = Self::default();
        for logs in by_node(logs) {
            let first = logs.iter().find(|log| log.needed_from < log.span.end);
            let first = first.unwrap_or(&logs[logs.len() - 1]);
            cursors.advance(first.span.member, first.needed_from);
        }
        cursors
    }

    /// All that lies beyond the cursors, in an order in which they can advance.
    pub fn ahead(&self, logs: &[Log], chunk_bytes: usize) -> Result<Vec<Chunk>> {
        let is_listed = |(&node, &(incarnation, _)): (&NodeId, &(_, _))| {
            logs.iter().any(|log| log.span.member == Member { node, incarnation })
        };
        if !self.0.iter().all(is_listed) {
            return Err(Error::Overtaken);
        }
        let mut chunks = Vec::new();
        for logs in by_node(logs) {
            // A node that is new must be followed from the very start of its ring.
            let (life, mut at) = self.0.get(&logs[0].span.member.node).copied().unwrap_or_default();
            for Log { span, .. } in logs.iter().filter(|it| it.span.member.incarnation >= life) {
                if span.start > at {
                    return Err(Error::Overtaken);
                }
                chunks.extend(LogSpan { start: at, ..*span }.chunks(chunk_bytes));
                at = at.max(span.end);
            }
        }
        Ok(chunks)
    }

    pub fn advance(&mut self, member: Member, to: LogPosition) {
        let cursor = self.0.entry(member.node).or_default();
        *cursor = (member.incarnation, to).max(*cursor);
    }

    /// Notes that all of [`Cursors::ahead`] has been read, which also passes logs that are empty.
    pub fn pass(&mut self, logs: &[Log]) {
        logs.iter().for_each(|log| self.advance(log.span.member, log.span.end));
    }
}

fn by_node(logs: &[Log]) -> impl Iterator<Item = &[Log]> {
    logs.chunk_by(|one, other| one.span.member.node == other.span.member.node)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Positions are in blocks.
    fn log(node: u16, life: u64, [start, needed_from, end]: [u64; 3]) -> Log {
        let member = Member { node: NodeId(node), incarnation: Incarnation(life) };
        let [start, needed_from, end] = [start, needed_from, end].map(|it| LogPosition(it << 12));
        Log { span: LogSpan { member, start, end }, needed_from }
    }

    fn ends(cursors: &Cursors, logs: &[Log]) -> Option<Vec<(u64, u64)>> {
        let chunks = cursors.ahead(logs, 1 << 30).ok()?;
        Some(chunks.iter().map(|it| (it.member().incarnation.0, it.end().0 >> 12)).collect())
    }

    #[test]
    fn logs_are_followed_from_the_oldest_that_is_needed_through_every_later_life() {
        let logs = [log(1, 1, [0, 4, 4]), log(1, 2, [4, 6, 9]), log(1, 4, [9, 9, 12])];
        let mut cursors = Cursors::at_start(&logs);
        assert_eq!(ends(&cursors, &logs), Some(vec![(2, 9), (4, 12)]));
        cursors.pass(&logs);
        let logs = [log(1, 4, [9, 20, 20]), log(1, 5, [20, 22, 22]), log(2, 7, [0, 3, 3])];
        assert_eq!(ends(&cursors, &logs), Some(vec![(4, 20), (5, 22), (7, 3)]));
    }

    #[test]
    fn a_break_is_never_passed_over() {
        let cursors = Cursors::at_start(&[log(1, 1, [0, 2, 4])]);
        assert_eq!(ends(&cursors, &[log(1, 2, [4, 4, 9])]), None, "its log is forgotten");
        assert_eq!(ends(&cursors, &[]), None, "its ring is gone");
        assert_eq!(ends(&cursors, &[log(1, 1, [0, 2, 4]), log(2, 40, [8, 8, 9])]), None);
    }
}
