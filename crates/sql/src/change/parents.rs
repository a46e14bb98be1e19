//! Checks the foreign keys of many rows at a time, on a draft's snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_transaction::{Intent, KEY_LENGTH_MAX, TreeId};
use conclave_value::{Value, key};

use super::reference::pick_whole;
use crate::catalog::{ForeignKey, Table, encode_columns};
use crate::execute::Executor;
use crate::stop::Flow;

const KEYS_AT_ONCE: usize = 8192;

/// The keys that some rows refer to.
pub(super) struct Parents {
    columns: Vec<usize>,
    tree: TreeId,
    /// Otherwise they are known to have existed, and only the draft can have deleted them.
    are_new: bool,
    sought: BTreeMap<Vec<u8>, Vec<Value>>,
    buffer: Vec<u8>,
}

impl Parents {
    pub fn new(key: &ForeignKey, parent: &Arc<Table>, are_new: bool) -> Self {
        let path =
            parent.unique_path_on(&key.parent_columns).expect("a referenced key cannot be dropped");
        let (columns, tree) = (key.columns.clone(), parent.tree_of(path));
        Self { columns, tree, are_new, sought: BTreeMap::new(), buffer: Vec::new() }
    }

    pub fn add(&mut self, row: &[Value]) {
        encode_columns(&self.columns, row, &mut self.buffer);
        if !self.sought.contains_key(&self.buffer) {
            self.sought.extend(pick_whole(&self.columns, row).map(|it| (self.buffer.clone(), it)));
        }
    }

    pub fn add_values(&mut self, values: Vec<Value>) {
        let mut encoded = Vec::new();
        values.iter().for_each(|value| key::encode(value, &mut encoded));
        self.sought.insert(encoded, values);
    }

    pub fn is_full(&self) -> bool {
        self.sought.len() >= KEYS_AT_ONCE
    }

    /// The values of a key that has no row. It forgets the keys so far.
    pub async fn find_missing(&mut self, executor: &mut Executor<'_>) -> Flow<Option<Vec<Value>>> {
        let (sought, transaction) =
            (std::mem::take(&mut self.sought), &mut executor.work.transaction);
        if !self.are_new {
            for (key, values) in sought {
                if transaction.own_entry(self.tree, &key).await? == Some(None) {
                    return Ok(Some(values));
                }
            }
            return Ok(None);
        }
        transaction.rely_on_rows_of(self.tree);
        let keys = Vec::from_iter(
            sought.keys().map(Vec::as_slice).filter(|key| key.len() <= KEY_LENGTH_MAX),
        );
        let found = transaction.look_up_all(self.tree, &keys).await?;
        let Some((key, values)) = sought.iter().find(|(key, _)| found.find(key).is_none()) else {
            return Ok(None);
        };
        if key.len() <= KEY_LENGTH_MAX {
            // The transaction may go on from the error, and then rests on the row's absence.
            transaction.get(self.tree, key, Intent::Read).await?;
        }
        Ok(Some(values.clone()))
    }
}
