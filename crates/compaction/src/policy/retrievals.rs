//! Deciding which rows to take back from the runs: where scans keep passing tombstones, and from then on just ahead of those who delete.

use std::collections::BTreeMap;

use conclave_transaction::{Clutter, Direction, Growth, KeyBuffer, KeyRange, RESERVED, TreeId};

use crate::Settings;

/// The first retrieval, which scans are waiting for, is so many times smaller than those that follow.
pub(crate) const URGENCY: usize = 8;

/// Where each tree is to be retrieved next.
#[derive(Default)]
pub(super) struct Retrievals {
    /// It fades, so that only scans that keep meeting it count.
    clutter: BTreeMap<TreeId, Clutter>,
    frontiers: BTreeMap<TreeId, Frontier>,
    heads: BTreeMap<TreeId, Head>,
}

/// Rows that have been retrieved, and not yet deleted.
#[derive(Default)]
struct Head {
    bytes: u64,
    /// Where they end, if they are the tree's first.
    end: KeyBuffer,
    /// Whether some have been deleted since the last flush.
    is_shrinking: bool,
}

/// Where the last retrieval ended.
pub(crate) struct Frontier {
    pub next: Retrieval,
    /// Once so many more bytes have been deleted, the consumers are near.
    pub lead_bytes: u64,
    /// For so many more ticks, clutter is taken to be what has just been cleared.
    pub echo_ticks: u32,
}

pub(crate) struct Retrieval {
    /// From where it starts to the end of the tree.
    pub rest: KeyRange,
    pub direction: Direction,
    pub bytes: usize,
    /// A row of the last retrieval, which will be gone if that is being consumed.
    pub witness: Option<KeyBuffer>,
}

impl Retrievals {
    /// Takes the deletes of retrieved rows out of `growth`. They do not make a tree a queue: a ledger
    /// that is purged at one end still needs its flushes.
    pub fn hear(&mut self, growth: &mut [(TreeId, Growth)], clutter: Vec<(TreeId, Clutter)>) {
        for (tree, growth) in growth {
            if let Some(frontier) = self.frontiers.get_mut(tree) {
                frontier.lead_bytes = frontier.lead_bytes.saturating_sub(growth.removed);
            }
            if let Some(head) = self.heads.get_mut(tree) {
                let deleted = head.bytes.min(growth.removed);
                (head.bytes, growth.removed) = (head.bytes - deleted, growth.removed - deleted);
                head.is_shrinking |= deleted > 0;
            }
        }
        for (tree, more) in clutter {
            self.clutter.entry(tree).and_modify(|it| it.add(more.clone())).or_insert(more);
        }
    }

    /// Where a flush of `tree` is to begin, so that it leaves the consumers their rows.
    pub fn start_of_flush(&mut self, tree: TreeId) -> Vec<u8> {
        let Some(head) = self.heads.remove(&tree).filter(|it| it.is_shrinking) else {
            self.frontiers.remove(&tree);
            return Vec::new();
        };
        let start = head.end.to_vec();
        self.heads.insert(tree, Head { is_shrinking: false, ..head });
        start
    }

    pub fn advance(&mut self, tree: TreeId, frontier: Frontier, bytes: u64) {
        let (head, Retrieval { rest, .. }) = (self.heads.entry(tree).or_default(), &frontier.next);
        // Once the runs have no more, it is a queue like any other.
        let end = if rest.is_empty() { KeyBuffer::new() } else { rest.low.clone() };
        *head = Head { bytes: head.bytes + bytes, end, is_shrinking: true };
        self.frontiers.insert(tree, frontier);
    }

    /// The next retrieval among the trees that `may` have one. To be asked once for each tick.
    pub fn take_due(
        &mut self,
        settings: &Settings,
        may: impl Fn(TreeId) -> bool,
    ) -> Option<(TreeId, Retrieval)> {
        for (tree, frontier) in self.frontiers.iter_mut().filter(|it| it.1.echo_ticks > 0) {
            frontier.echo_ticks -= 1;
            self.clutter.remove(tree);
        }
        let is_near = |tree: &TreeId, it: &mut Frontier| it.lead_bytes == 0 && may(*tree);
        if let Some((tree, frontier)) = self.frontiers.extract_if(.., is_near).next() {
            return Some((tree, frontier.next));
        }
        let is_due =
            |tree: &TreeId, it: &mut Clutter| it.tombstones >= settings.clutter_max && may(*tree);
        let due = self.clutter.extract_if(.., is_due).next();
        self.clutter.retain(|_, it| {
            it.tombstones -= it.tombstones.div_ceil(16);
            it.tombstones > 0
        });
        let (tree, Clutter { start, direction, .. }) = due?;
        let mut rest = KeyRange::new(&[], &[RESERVED]);
        rest.advance_to(&start, direction);
        // If the last did not keep ahead of the scans, a small one would not catch up.
        let is_first = self.frontiers.remove(&tree).is_none();
        let bytes = settings.retrieval_bytes().div_ceil(if is_first { URGENCY } else { 1 });
        Some((tree, Retrieval { rest, direction, bytes, witness: None }))
    }
}

impl Settings {
    pub(crate) fn retrieval_bytes(&self) -> usize {
        self.slice_bytes.min(self.delta_bytes as usize)
    }
}
