//! Checks the foreign keys of many rows at a time, on a bulk transaction's snapshot.

use std::sync::Arc;

use conclave_plan::catalog::{ForeignKey, Table, age_of_value, encode_columns};
use conclave_plan::stop::Flow;
use conclave_transaction::{Intent, KEY_LENGTH_MAX, RowAge, TreeId};
use conclave_value::Value;

use crate::executor::Executor;
use crate::spill::{KeyTable, Lease, Record, hash, pack, unpack};

const KEYS_AT_ONCE: usize = 16_384;
/// The more keys are sorted together, the fewer times each of the parent's leaves is copied.
const PARTS_OF_OPERATOR_MEMORY: usize = 4;

type Columns = smallvec::SmallVec<[usize; 4]>;

/// The keys that some rows refer to.
pub(super) struct Parents {
    /// If the parent's rows expire, the child's retention column comes last.
    columns: Columns,
    /// Of the age that then ends each key that is sought.
    age_bytes: usize,
    parent: Arc<Table>,
    tree: TreeId,
    /// Otherwise they are known to have existed, and only the bulk transaction can have deleted them.
    are_new: bool,
    /// Otherwise the rows that are found stay locked.
    pub is_of_bulk_change: bool,
    /// With their values.
    sought: KeyTable,
    lease: Lease,
    bytes_max: usize,
    buffers: [Vec<u8>; 2],
}

impl Parents {
    pub fn new(
        executor: &Executor,
        (child, key): (&Table, &ForeignKey),
        parent: &Arc<Table>,
        are_new: bool,
    ) -> Self {
        let path =
            parent.unique_path_on(&key.parent_columns).expect("a referenced key cannot be dropped");
        let aged_by = parent.retention.and(child.retention).map(|it| it.column);
        let columns = key.columns.iter().copied().chain(aged_by).collect();
        let (tree, pool) = (parent.tree_of(path), executor.pool());
        let (lease, bytes_max) = (pool.lease(), pool.limit() / PARTS_OF_OPERATOR_MEMORY);
        let (sought, buffers) = Default::default();
        Self {
            columns,
            age_bytes: aged_by.map_or(0, |_| RowAge::SIZE),
            parent: parent.clone(),
            tree,
            are_new,
            is_of_bulk_change: true,
            sought,
            lease,
            bytes_max,
            buffers,
        }
    }

    pub fn add(&mut self, row: &[Value]) -> Flow<()> {
        self.add_from(&self.columns.clone(), row)
    }

    pub(crate) fn add_values(&mut self, values: &[Value]) -> Flow<()> {
        self.add_from(&Columns::from_iter(0..self.columns.len()), values)
    }

    fn add_from(&mut self, columns: &[usize], row: &[Value]) -> Flow<()> {
        let [key, payload] = &mut self.buffers;
        let (of_key, of_age) = columns.split_at(columns.len() - usize::from(self.age_bytes > 0));
        encode_columns(of_key, row, key);
        of_age.iter().filter_map(|&at| age_of_value(&row[at])).for_each(|age| age.append_to(key));
        let has_null = columns.iter().any(|&column| row[column].is_null());
        if !has_null && self.sought.find(hash(key), key).is_none() {
            payload.clear();
            pack(columns, row, payload);
            self.sought.insert(hash(key), Record { key, payload });
            self.lease.resize(self.sought.memory_bytes())?;
        }
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        // It may double with the next key.
        2 * self.sought.memory_bytes() >= self.bytes_max
    }

    /// The values of a key that has no row. It forgets the keys so far.
    pub(crate) async fn find_missing(
        &mut self,
        executor: &mut Executor<'_>,
    ) -> Flow<Option<Vec<Value>>> {
        let sought = std::mem::take(&mut self.sought);
        let mut keys = Vec::from_iter(sought.iter().map(|record| record.key));
        let is_many = keys.len() > KEYS_AT_ONCE;
        let sort = async { keys.sort_unstable() };
        if is_many {
            executor.engine.runtime().aside(sort).await
        } else {
            sort.await
        }
        if self.are_new {
            executor.work.transaction.rely_on_rows_of(self.tree);
        }
        for keys in keys.chunks(KEYS_AT_ONCE) {
            if let Some(key) = self.first_missing(executor, keys).await? {
                let record = sought.get(sought.find(hash(key), key).expect("it came from there"));
                let mut values = vec![Value::Null; self.columns.len()];
                unpack(&Vec::from_iter(0..values.len()), record.payload, &mut values);
                return Ok(Some(values));
            }
            if is_many {
                executor.pause().await?;
            }
        }
        Ok(None)
    }

    async fn first_missing<'k>(
        &self,
        executor: &mut Executor<'_>,
        keys: &[&'k [u8]],
    ) -> Flow<Option<&'k [u8]>> {
        let transaction = &mut executor.work.transaction;
        let key_in = |sought: &'k [u8]| &sought[..sought.len() - self.age_bytes];
        // The child has not expired, so neither has a parent that is no older.
        let age_in = |bytes: &[u8]| {
            RowAge::split(&bytes[bytes.len().saturating_sub(self.age_bytes)..]).map(|it| it.1)
        };
        let serves =
            |stored: Option<&[u8]>, sought| stored.is_some_and(|it| age_in(it) >= age_in(sought));
        if !self.are_new {
            for key in keys {
                let entry = transaction.own_entry(self.tree, key_in(key)).await?;
                if entry.is_some_and(|stored| !serves(stored.as_deref(), key)) {
                    return Ok(Some(key));
                }
            }
            return Ok(None);
        }
        let mut short = Vec::from_iter(
            keys.iter().map(|it| key_in(it)).filter(|key| key.len() <= KEY_LENGTH_MAX),
        );
        short.dedup();
        let found = transaction.look_up_with_ages(self.tree, &short).await?;
        let missing = keys.iter().copied().find(|key| !serves(found.find(key_in(key)), key));
        if let Some(key) = missing.map(key_in).filter(|key| key.len() <= KEY_LENGTH_MAX) {
            // The transaction may go on from the error, and then rests on the row's absence.
            transaction.get(self.tree, key, Intent::Read).await?;
        }
        for (key, value) in found.iter() {
            let value = &value[..value.len() - self.parent.retention.map_or(0, |_| RowAge::SIZE)];
            let key = if self.tree == self.parent.storage_id() { key } else { value };
            executor.locking().note_parent(&self.parent, key, self.is_of_bulk_change);
        }
        Ok(missing)
    }
}
