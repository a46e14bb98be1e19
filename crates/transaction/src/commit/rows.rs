//! What a proposal's writes mean to a reader of the log.

use conclave_tree::{Describe, Edited, Generation, Meaning, Operation, TreeId};

use super::Proposal;
use crate::cold::unless_tombstone;
use crate::reads::Lookup;

/// For a proposal whose reads have just been found to stand, so that they give the rows in the runs.
pub(super) struct RowsOf<'a> {
    proposal: &'a Proposal,
    read: Lookup<'a>,
}

impl<'a> RowsOf<'a> {
    pub fn new(proposal: &'a Proposal) -> Self {
        Self { proposal, read: proposal.reads.lookup() }
    }
}

impl Describe for RowsOf<'_> {
    fn describe(&self, edited: &Edited) -> Option<Meaning> {
        let Edited { tree, key, .. } = *edited;
        if tree == TreeId::MANIFESTS || self.proposal.retrieves == Some(tree) {
            return None;
        }
        let before = match edited.old {
            Some(stored) => Some(unless_tombstone(stored)),
            None if edited.trimmed == Generation::NONE => Some(None),
            // Its own runs come between its reads and its rows.
            None if self.proposal.ingested.iter().any(|it| it.0 == tree) => None,
            None => self.read.value(tree, key),
        };
        let operation = match (before, edited.new.and_then(unless_tombstone)) {
            (Some(None), None) => return None,
            (_, None) => Operation::Delete,
            (Some(None), Some(_)) => Operation::Insert,
            (Some(Some(_)), Some(_)) => Operation::Update,
            (None, Some(_)) => Operation::Put,
        };
        // With those of the catalog, a reader can work out what it was at any position.
        Some(Meaning { operation, logs_old: tree == TreeId::ROOT })
    }
}
