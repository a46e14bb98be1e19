//! Many small reads of a snapshot at once.
//!
//! Each costs a copy of a leaf and a question to every member. One after another, a few hundred a
//! second would be all, and a table can grow faster than that.

use conclave_profile::Wait;
use conclave_tree::TreeId;
use conclave_types::HashMap;
use futures::future::try_join_all;

use super::Snapshot;
use crate::overflow::Header;
use crate::rows::{Cursor, Direction, KeyRange, Rows, key_after};
use crate::scan::next_batch;
use crate::{Database, Intent, KeyBuffer, Result, Transaction};

const READS_AT_ONCE: usize = 128;

/// Stored values that were read ahead of their lookups: the last batch of each tree.
#[derive(Default)]
pub(crate) struct ReadAhead(HashMap<TreeId, HashMap<KeyBuffer, Vec<u8>>>);

impl ReadAhead {
    pub fn take(&mut self, tree: TreeId, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get_mut(&tree)?.remove(key)
    }
}

impl Transaction {
    /// Says that these keys will be looked up next. Only a snapshot makes use of that.
    pub async fn read_ahead(&mut self, tree: TreeId, keys: &[&[u8]]) -> Result<()> {
        let Some(snapshot) = self.attempt.snapshot.clone().filter(|it| it.covers(tree)) else {
            return Ok(());
        };
        let _waiting = self.stopwatch.wait(Wait::Snapshot);
        let cursors = keys.iter().map(|key| {
            let range = KeyRange::new(key, &key_after(key));
            Cursor::over(tree, range, Direction::Forward, Intent::Read)
        });
        let values = snapshot.gather(&self.database, cursors.collect()).await?;
        let found = keys.iter().zip(values).filter_map(|(&key, value)| Some((key.into(), value?)));
        self.attempt.read_ahead.0.insert(tree, found.collect());
        Ok(())
    }
}

impl Snapshot {
    /// The first `count` of the `stored` rows, with long values in place of their headers.
    pub async fn with_overflows(
        &self,
        database: &Database,
        tree: TreeId,
        stored: &Rows,
        count: usize,
    ) -> Result<Rows> {
        let mut cursors = Vec::new();
        for (key, value) in stored.iter().take(count) {
            let Some(header) = Header::parse(value) else { continue };
            let mut cursor = header.pieces(tree, key, Intent::Read);
            cursor.read_ahead = header.leaf_count().min(cursor.max_read_ahead);
            cursors.push(cursor);
        }
        let mut overflows = self.gather(database, cursors).await?.into_iter();
        let mut rows = Rows::default();
        for (key, value) in stored.iter().take(count) {
            let Some(header) = Header::parse(value) else {
                rows.push(key, value);
                continue;
            };
            let value = overflows.next().flatten().unwrap_or_default();
            rows.push(key, &header.verify(value)?);
        }
        Ok(rows)
    }

    /// For each cursor, its rows' values end to end, if it has any.
    async fn gather(
        &self,
        database: &Database,
        mut cursors: Vec<Cursor>,
    ) -> Result<Vec<Option<Vec<u8>>>> {
        let mut values = Vec::with_capacity(cursors.len());
        for wave in cursors.chunks_mut(READS_AT_ONCE) {
            let reads = Vec::from_iter(wave.iter_mut().map(|it| self.concatenate(database, it)));
            values.extend(try_join_all(reads).await?);
        }
        Ok(values)
    }

    async fn concatenate(
        &self,
        database: &Database,
        cursor: &mut Cursor,
    ) -> Result<Option<Vec<u8>>> {
        let mut all = None::<Vec<u8>>;
        while !cursor.rest.is_empty() {
            let (range, rows) = next_batch(database, cursor).await?;
            for (_, value) in self.as_of_cut(cursor, range, rows).await?.iter() {
                all.get_or_insert_default().extend_from_slice(value);
            }
        }
        Ok(all)
    }
}
