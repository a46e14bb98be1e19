//! What a transaction took from the world, kept so that a second run can take the same again.
//!
//! A run that draws the same random numbers and sequence values is more likely to give the same
//! answers. Nothing rests on that: the answers themselves are compared.

use conclave_transaction::{FreshTree, TreeId};
use serde::{Deserialize, Serialize};

use super::hold::Holds;
use crate::answers::Hash;
use crate::catalog::SequenceId;

/// Of each source. Later draws are not repeated.
const DRAWS_MAX: usize = 1 << 19;

#[derive(Default)]
pub(crate) struct Tape {
    pub draws: Draws,
    /// Empty trees, each with its purpose and whether this run has taken it.
    trees: Vec<(String, FreshTree, bool)>,
    copies: Vec<CopyData>,
    pub(crate) loads: Vec<Load>,
    pub(super) holds: Option<Holds>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Source {
    Random,
    Clock,
    Sequence(TreeId),
    /// The values given to `setval`.
    Setting(SequenceId),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Draws(Vec<Track>);

#[derive(Clone, Serialize, Deserialize)]
struct Track {
    source: Source,
    values: Vec<i64>,
    #[serde(skip)]
    position: usize,
}

/// What the client sent for one `COPY FROM`.
#[derive(Default)]
pub(crate) struct CopyData {
    statement: u32,
    pub bytes: Vec<u8>,
    pub is_complete: bool,
    /// The data went into a bulk load and was not kept.
    pub is_spent: bool,
}

/// Trees that a later run may take as they are, if it would build them from the same.
#[derive(Clone)]
pub(crate) struct Load {
    pub statement: u32,
    /// Of the tables that were built and read.
    pub basis: Hash,
    pub trees: Vec<FreshTree>,
    pub count: u64,
}

impl Tape {
    pub fn rewind(&mut self) {
        self.draws.0.iter_mut().for_each(|track| track.position = 0);
        self.trees.iter_mut().for_each(|(.., is_taken)| *is_taken = false);
    }

    /// Whether another instance could run the transaction from its draws alone.
    pub fn is_portable(&self) -> bool {
        self.trees.is_empty()
            && self.holds.is_none()
            && self.draws.0.iter().all(|track| track.values.len() <= 256)
    }

    pub fn has_holds(&self) -> bool {
        self.holds.is_some()
    }

    pub fn copied_bytes(&self) -> usize {
        self.copies.iter().map(|copy| copy.bytes.len()).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        let draws = self.draws.0.iter().map(|track| size_of_val(&track.values[..]));
        self.copied_bytes() + draws.sum::<usize>()
    }

    pub fn forget_copies(&mut self) {
        self.copies.clear();
    }

    pub(crate) fn take_tree(&mut self, purpose: &str) -> Option<FreshTree> {
        let (_, tree, is_taken) =
            self.trees.iter_mut().find(|(own, _, taken)| own == purpose && !taken)?;
        *is_taken = true;
        Some(tree.clone())
    }

    pub(crate) fn record_tree(&mut self, purpose: &str, tree: FreshTree) {
        self.trees.push((purpose.to_owned(), tree, true));
    }

    pub(crate) fn copy_data(&mut self, statement: u32) -> &mut CopyData {
        let position = self.copies.iter().position(|copy| copy.statement == statement);
        let position = position.unwrap_or_else(|| {
            self.copies.push(CopyData { statement, ..CopyData::default() });
            self.copies.len() - 1
        });
        &mut self.copies[position]
    }
}

impl Draws {
    /// Drops what earlier runs drew from here on.
    pub(crate) fn forget_rest(&mut self, source: Source) {
        let tracks = self.0.iter_mut().filter(|track| track.source == source);
        tracks.for_each(|track| track.values.truncate(track.position));
    }

    /// The value that an earlier run drew at this point.
    pub(crate) fn repeat(&mut self, source: Source) -> Option<i64> {
        let track = self.0.iter_mut().find(|track| track.source == source)?;
        let value = *track.values.get(track.position)?;
        track.position += 1;
        Some(value)
    }

    pub(crate) fn record(&mut self, source: Source, value: i64) -> i64 {
        match self.0.iter_mut().find(|track| track.source == source) {
            Some(track) if track.values.len() < DRAWS_MAX => {
                track.values.push(value);
                track.position += 1;
            }
            Some(_) => {}
            None => self.0.push(Track { source, values: vec![value], position: 1 }),
        }
        value
    }

    pub(crate) fn rename(&mut self, from: Source, to: Source) {
        self.0.iter_mut().filter(|track| track.source == from).for_each(|track| track.source = to);
    }

    pub(crate) fn positions(&self) -> Vec<usize> {
        self.0.iter().map(|track| track.position).collect()
    }

    /// Forgets what was drawn since `positions`. It is in a load that later runs take as it is, so
    /// they must not be handed it again.
    pub(crate) fn forget_since(&mut self, positions: &[usize]) {
        for (at, track) in self.0.iter_mut().enumerate() {
            track.position = positions.get(at).copied().unwrap_or(0);
            track.values.truncate(track.position);
        }
    }
}
