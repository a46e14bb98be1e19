//! What a leaf knows of the runs beneath its tree, and the two steps by which its rows move there.
//!
//! The layers above give the marks their meaning. Here they only ever rise: a split gives both halves
//! the same, and a merge takes the greater of each.
//!
//! A leaf is *pending* from a flush's copy until a trim of all its keys. Flushes of separate ranges run together, and
//! get their generations only as they publish. So one may trim a part of a leaf, or its neighbour, with a higher
//! number than another has marked it with. `copied` is then raised beyond that, and the leaf stays pending.

use conclave_pages::{Lsn, Mode};
use conclave_runtime::Bug;
use conclave_types::{KeyRange, number_type};
use serde::{Deserialize, Serialize};

use crate::announce::Boundary;
use crate::borrow::Stretch;
use crate::latches::Changes;
use crate::node::{Node, Shape};
use crate::upkeep::{Cause, UNDERFULL_SIZE};
use crate::{Direction, Forest, Key, Latched, Leaf, Result, Side, Supplies, TreeId, Want, change};

number_type! {
    /// Counts the flushes of one tree that have been published.
    Generation(u32)
}

impl Generation {
    /// That of a tree without runs.
    pub const NONE: Self = Self(0);
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// Above every generation that had been published when a flush of some of the leaf's keys began.
    pub copied: Generation,
    /// The latest flush that may have removed rows from it.
    pub trimmed: Generation,
}

impl Marks {
    pub(crate) fn merged(self, other: Self) -> Self {
        let trimmed = self.trimmed.max(other.trimmed);
        let least = if self.is_pending() || other.is_pending() { trimmed.next() } else { trimmed };
        Self { copied: self.copied.max(other.copied).max(least), trimmed }
    }

    /// Whether a flush may yet publish rows that it has copied from the leaf.
    pub fn is_pending(self) -> bool {
        self.copied > self.trimmed
    }

    /// Such a leaf is left where it is, however empty: the traffic that filled it will do so again.
    pub(crate) fn is_refilling(self) -> bool {
        self.trimmed > Generation::NONE && self.trimmed == self.copied
    }
}

/// Where a walk along the leaves goes on, if anywhere, and where its last change was logged.
pub struct Step {
    pub next: Option<Vec<u8>>,
    pub logged_at: Lsn,
}

impl Forest {
    /// Marks the leaf that holds `key` as copied by `flush`, and shows it to `copy` at that instant.
    /// If the leaf has hardly filled since its last trim, it is offered to its neighbours.
    pub async fn mark_copied(
        &self,
        (tree, key): (TreeId, &[u8]),
        flush: Generation,
        mut copy: impl FnMut(&Leaf),
    ) -> Result<Step> {
        let mark = |latched: Latched, supplies: &mut Supplies| {
            let (leaf, mut changes) = (latched.leaf(0), Changes::default());
            let marks = leaf.marks().merged(Marks { copied: flush, ..Marks::default() });
            changes.add(leaf.page(), |output| change::mark(marks, output));
            let next = leaf.high().map(<[u8]>::to_vec);
            leaf.node.prefetch_all_cells();
            let is_idle = leaf.node.size() < UNDERFULL_SIZE;
            let boundaries =
                Vec::from_iter(Boundary::around(leaf.node.shape()).filter(|_| is_idle));
            let logged_at =
                latched.rewrite(&changes, supplies, |latched| copy(&latched.leaf(0)))?;
            boundaries
                .into_iter()
                .for_each(|boundary| self.0.chores.merge(boundary, Cause::Idleness));
            Ok(Step { next, logged_at })
        };
        self.commit(&mut [Want::new(tree, key, Side::At, Mode::Exclusive)], mark).await
    }

    /// Removes from the leaf that holds `key` the entries that are in the run of `flush`, which must
    /// have been published for `keys`. `in_run` makes a judge, which is asked of each entry in order. Nothing is
    /// removed once a later flush has copied the leaf: it may have seen other values in between.
    /// The second result is then false.
    pub async fn trim<Judge: FnMut(Key, &[u8]) -> bool>(
        &self,
        (tree, key): (TreeId, &[u8]),
        (flush, keys): (Generation, &KeyRange),
        in_run: impl Fn(&Leaf) -> Judge,
    ) -> Result<(Step, bool)> {
        let ignores_marks = self.0.runtime.planted(Bug("TrimAfterLaterCopy"));
        let trim = |latched: Latched, supplies: &mut Supplies| {
            let (leaf, mut changes) = (latched.leaf(0), Changes::default());
            let next = leaf.high().map(<[u8]>::to_vec);
            if leaf.marks().copied > flush && !ignores_marks {
                self.0.runtime.probe("tree: a trim came after a later copy");
                return Ok((Step { next, logged_at: leaf.logged_at() }, false));
            }
            let mut marks = Marks { copied: flush, trimmed: flush };
            let is_shared =
                leaf.low() < &keys.low[..] || leaf.high().unwrap_or(KeyRange::END) > &keys.high[..];
            if is_shared && !self.0.runtime.planted(Bug("TrimForgetsNeighbour")) {
                self.0.runtime.probe("tree: a part of a leaf was trimmed");
                marks = marks.merged(leaf.marks());
            }
            changes.add(leaf.page(), |output| retain(leaf.node, marks, in_run(&leaf), output));
            Ok((Step { next, logged_at: latched.rewrite(&changes, supplies, |_| ())? }, true))
        };
        self.commit(&mut [Want::new(tree, key, Side::At, Mode::Exclusive)], trim).await
    }

    /// Has a tree that was never written defer to the runs of `first`, which must have been published.
    /// Unlike a trim it removes nothing, so it cannot come too late.
    pub async fn mark_as_filled(&self, tree: TreeId, first: Generation) -> Result<Lsn> {
        let mark = |latched: Latched, supplies: &mut Supplies| {
            let (leaf, mut changes) = (latched.leaf(0), Changes::default());
            assert!(leaf.high().is_none() && leaf.entries().next().is_none(), "it has entries");
            if leaf.marks().copied > first {
                self.0.runtime.probe("tree: a flush had copied an empty tree");
            }
            let marks = leaf.marks().merged(Marks { copied: first, trimmed: first });
            changes.add(leaf.page(), |output| change::mark(marks, output));
            latched.rewrite(&changes, supplies, |_| ())
        };
        self.commit(&mut [Want::new(tree, &[], Side::At, Mode::Exclusive)], mark).await
    }

    /// Offers the leaf that holds `key` to its neighbours if it is here and small, refilling or not.
    pub fn offer_if_small(&self, tree: TreeId, key: &[u8]) {
        let offer = |leaf: &Leaf| {
            if leaf.node.size() < UNDERFULL_SIZE {
                let boundaries = Boundary::around(leaf.node.shape());
                boundaries.for_each(|boundary| self.0.chores.merge(boundary, Cause::Deletes));
            }
        };
        self.read(Want::new(tree, key, Side::At, Mode::Shared), offer);
    }

    /// Brings the next few leaves from `low` to `high` here in one wave, so that a walk over leaves that are
    /// elsewhere does not wait for each. Returns how many. It is only a guess.
    pub async fn fetch_for_walk(&self, tree: TreeId, low: &[u8], high: &[u8]) -> Result<usize> {
        let stretch =
            Stretch { tree, level: 0, low, high: Some(high), direction: Direction::Forward };
        let pages = self.likely_pages(stretch, self.0.settings.batch_pages);
        let wave = Vec::from_iter(pages.into_iter().flatten().map(|page| (page, Mode::Exclusive)));
        self.claim().acquire(&wave).await?;
        Ok(wave.len().max(1))
    }
}

/// Logs the entries that stay, since those are the fewer.
fn retain(
    node: Node,
    marks: Marks,
    mut goes: impl FnMut(Key, &[u8]) -> bool,
    output: &mut Vec<u8>,
) {
    node.prefetch_all_cells();
    let staying = Vec::from_iter(node.entries().filter(|&(key, value)| !goes(key, value)));
    change::image(Shape { marks, ..node.shape() }, staying.into_iter(), output);
}
