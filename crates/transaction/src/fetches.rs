//! The leaves that a transaction has had to fetch, from which the layers above learn where it should have run.

use conclave_pages::{Delay, Mode};
use conclave_tree::{TreeId, Want};
use smallvec::SmallVec;

use crate::{Database, Error, Intent, Result, Transaction};

const TREES_MAX: usize = 32;
/// Of one wave, so many wants are looked at.
const WANTS_MAX: usize = 4096;

/// What one transaction has fetched of one tree.
#[derive(Clone, Copy, Debug)]
pub struct Fetched {
    pub tree: TreeId,
    /// The strongest with which it has wanted a leaf.
    pub intent: Intent,
    /// The leaves that have come from other instances. A wave that has waited for a disk counts none.
    pub moved: u32,
    /// Those of the wave that is under way.
    asked: u32,
}

#[derive(Default)]
pub(crate) struct Fetches {
    trees: Vec<Fetched>,
    /// The weakest intent with which it would rather stop than fetch a leaf that is hot elsewhere.
    stops_from: Option<Intent>,
    has_stopped: bool,
}

fn is_hot_elsewhere(database: &Database, want: &Want) -> bool {
    database.0.hooks.get().is_some_and(|it| it.is_hot_elsewhere(want))
}

impl Fetches {
    /// Whether a scan is of a report, which stays here. On a snapshot it would only borrow copies of the leaves.
    pub fn prefers_snapshot(&mut self, database: &Database, want: &Want) -> bool {
        self.stops_from
            .take_if(|it| *it == Intent::Write && is_hot_elsewhere(database, want))
            .is_some()
    }

    /// Must precede a wave. It fails with a conflict if the transaction is to stop.
    pub fn begin(&mut self, database: &Database, wants: &[Want]) -> Result<()> {
        let forest = database.forest();
        let is_missing = |it: &&Want| !TreeId::FIXED.contains(&it.tree) && !forest.has_leaf(**it);
        let mut leaves = SmallVec::<[_; 8]>::new();
        self.trees.iter_mut().for_each(|it| it.asked = 0);
        for want in wants.iter().take(WANTS_MAX).filter(is_missing) {
            let intent = if want.mode == Mode::Exclusive { Intent::Write } else { Intent::Read };
            self.note(want.tree, intent);
            if self.stops_from.is_some_and(|it| intent >= it) && is_hot_elsewhere(database, want) {
                database.runtime().probe("transaction: stopped at a leaf that is hot elsewhere");
                (self.stops_from, self.has_stopped) = (None, true);
                return Err(Error::Conflict);
            }
            leaves.push((want.tree, forest.guess(*want)));
        }
        leaves.sort_unstable();
        leaves.dedup();
        for it in &mut self.trees {
            it.asked = leaves.iter().filter(|leaf| leaf.0 == it.tree).count() as u32;
        }
        Ok(())
    }

    fn note(&mut self, tree: TreeId, intent: Intent) {
        if let Some(known) = self.trees.iter_mut().find(|it| it.tree == tree) {
            known.intent = known.intent.max(intent);
        } else if self.trees.len() < TREES_MAX {
            self.trees.push(Fetched { tree, intent, moved: 0, asked: 0 });
        }
    }

    /// Must follow a wave that has brought its leaves.
    pub fn end(&mut self, delay: Delay) {
        for it in self.trees.iter_mut().filter(|_| delay == Delay::Transfer) {
            it.moved = it.moved.saturating_add(std::mem::take(&mut it.asked));
        }
    }

    /// From now on it fetches whatever it needs.
    #[inline]
    pub fn go_on(&mut self) {
        self.stops_from = None;
    }
}

impl Transaction {
    /// Has it fail with a conflict, once, before it fetches with at least this `intent` a leaf of a tree that is hot
    /// on another instance. If only writes are to stop it, a scan starts again on a snapshot instead. All this ends
    /// as soon as anything is confirmed, so no answer has left by then.
    #[inline]
    pub fn stop_at_hot_leaves(&mut self, intent: Option<Intent>) {
        (self.fetches.stops_from, self.fetches.has_stopped) = (intent, false);
    }

    pub fn may_stop_at_hot_leaves(&self) -> bool {
        self.fetches.stops_from.is_some()
    }

    /// Whether that has happened since the last call.
    pub fn take_stop_at_hot_leaf(&mut self) -> bool {
        std::mem::take(&mut self.fetches.has_stopped)
    }

    #[inline]
    pub fn has_fetched(&self) -> bool {
        !self.fetches.trees.is_empty()
    }

    /// What it has fetched since the last call, or was about to when it stopped.
    pub fn take_fetched(&mut self) -> Vec<Fetched> {
        std::mem::take(&mut self.fetches.trees)
    }
}
