//! Whether a key still names the row that it did at a snapshot's cut.
//!
//! A row has no identity but its key, and its before-image is the same whether it was updated, or deleted and then
//! inserted. So a commit that deletes a row leaves a second, empty before-image, under a reserved key that no row has.
//! A new key for a row is a delete and an insert. So that before-image also says whether the commit has given any row of the tree one.

use conclave_tree::TreeId;
use conclave_types::Level;

use super::keeping::BeforeImageWriter;
use super::{Question, Snapshot};
use crate::ingested_run::Mark;
use crate::rows::{KeyRange, key_after};
use crate::{RESERVED, Result, prefix_end};

const DELETED_PREFIX: [u8; 2] = [RESERVED, b'd'];
const MOVED_PREFIX: [u8; 2] = [RESERVED, b'm'];

/// How a row has left its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    Deleted,
    /// It was deleted, or lives on under another key.
    MayHaveMoved,
}

impl Departure {
    fn key_for(self, key: &[u8]) -> Vec<u8> {
        match self {
            Self::Deleted => [&DELETED_PREFIX, key].concat(),
            Self::MayHaveMoved => [&MOVED_PREFIX, key].concat(),
        }
    }
}

/// Those of one commit.
#[derive(Default)]
pub(crate) struct Departures<'a> {
    rows: Vec<(TreeId, &'a [u8])>,
}

impl<'a> Departures<'a> {
    pub fn add(&mut self, tree: TreeId, key: &'a [u8]) {
        self.rows.push((tree, key));
    }

    pub fn keep_in(self, before_images: &mut BeforeImageWriter, rekeyed: &[TreeId]) {
        for (tree, key) in self.rows {
            let departure = match rekeyed.contains(&tree) {
                true => Departure::MayHaveMoved,
                false => Departure::Deleted,
            };
            before_images.keep(tree, &departure.key_for(key), None);
        }
    }
}

impl Snapshot {
    /// Members of release 0.5 do not note departures. This holds for the writes that were found before the call.
    fn knows_departures(&self) -> bool {
        self.view.level >= Level::V0_6 || self.membership.all_since_support(&self.view, Level::V0_6)
    }

    /// Those of the ascending keys that a row has left since the cut. One may be listed for both ways.
    pub async fn departures_among(
        &self,
        tree: TreeId,
        keys: Vec<Vec<u8>>,
    ) -> Result<Vec<(Vec<u8>, Departure)>> {
        // This also fails if an ingested run or a dead member, which leave no notes, may have written any of them.
        let written = self.written_among(tree, keys).await?;
        if !self.knows_departures() {
            return Ok(written.into_iter().map(|key| (key, Departure::MayHaveMoved)).collect());
        }
        let mut all = Vec::new();
        for departure in [Departure::MayHaveMoved, Departure::Deleted] {
            let notes = written.iter().map(|key| departure.key_for(key)).collect();
            let found = self.written_among(tree, notes).await?;
            all.extend(found.iter().map(|note| (note[MOVED_PREFIX.len()..].to_vec(), departure)));
        }
        Ok(all)
    }

    /// False only if no row of the tree has been given another key since the cut.
    pub async fn may_any_have_moved(&self, tree: TreeId) -> Result<bool> {
        let is_written = self.has_before_images(tree).await?;
        if !is_written || !self.knows_departures() {
            return Ok(is_written);
        }
        // The log of a dead member has no such notes, so it cannot stand in for it.
        let strict = self.original.as_deref().unwrap_or(self);
        let end = prefix_end(&MOVED_PREFIX).expect("it ends in a letter");
        for range in [&KeyRange::new(&MOVED_PREFIX, &end), &Mark::all()] {
            let question = Question { tree, range, keys: &[], is_paged: true };
            if !strict.earliest_before_images(question).await?.0.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn written_among(&self, tree: TreeId, mut keys: Vec<Vec<u8>>) -> Result<Vec<Vec<u8>>> {
        let Some((first, last)) = keys.first().zip(keys.last()) else { return Ok(keys) };
        let range = &KeyRange::new(first, &key_after(last));
        let asked = Vec::from_iter(keys.iter().map(Vec::as_slice));
        let question = Question { tree, range, keys: &asked, is_paged: false };
        let (written, _) = self.earliest_before_images(question).await?;
        keys.retain(|key| written.has(key));
        Ok(keys)
    }
}
