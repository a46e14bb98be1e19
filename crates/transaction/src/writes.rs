//! A transaction's buffered writes.

use std::collections::BTreeMap;
use std::ops::Range;

use conclave_pages::PageId;
use conclave_tree::TreeId;
use smallvec::SmallVec;

use crate::KeyBuffer;
use crate::rows::KeyRange;

/// A point to which a transaction's writes can be rolled back, or as of which they can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Savepoint(usize);

#[derive(Clone)]
struct Change {
    /// The new value's place in `WriteSet::values`, or `None` to delete the row.
    value: Option<Range<usize>>,
    near: Option<PageId>,
    /// How long `WriteSet::undo` was after this write, so it says where the one before it is.
    undo_length: usize,
}

/// One buffered write, as the commit sees it.
pub(crate) struct Pending<'a> {
    pub tree: TreeId,
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
    /// The leaf that probably holds the key.
    pub near: Option<PageId>,
}

#[derive(Default)]
pub(crate) struct WriteSet {
    trees: SmallVec<[(TreeId, BTreeMap<KeyBuffer, Change>); 4]>,
    /// Only ever appended to, so that an overwritten value can be brought back.
    values: Vec<u8>,
    /// What each write replaced. Kept from the first savepoint on.
    undo: Option<Vec<(TreeId, KeyBuffer, Option<Change>)>>,
    entry_bytes: usize,
}

impl WriteSet {
    pub fn is_empty(&self) -> bool {
        self.trees.iter().all(|(_, changes)| changes.is_empty())
    }

    pub fn len(&self) -> usize {
        self.trees.iter().map(|(_, changes)| changes.len()).sum()
    }

    pub fn touches(&self, tree: TreeId) -> bool {
        self.changes(tree).is_some_and(|changes| !changes.is_empty())
    }

    pub fn touches_only(&self, tree: TreeId) -> bool {
        self.trees.iter().all(|(other, changes)| *other == tree || changes.is_empty())
    }

    pub fn memory_bytes(&self) -> usize {
        self.values.len() + self.entry_bytes
    }

    /// `None` if the row has not been written; `Some(None)` if it has been deleted.
    pub fn get(&self, tree: TreeId, key: &[u8], as_of: Option<Savepoint>) -> Option<Option<&[u8]>> {
        Some(self.value(self.rewound(self.changes(tree)?.get(key)?, as_of)?))
    }

    pub fn has_written_since(&self, tree: TreeId, key: &[u8], savepoint: Savepoint) -> bool {
        let change = self.changes(tree).and_then(|changes| changes.get(key));
        change.is_some_and(|change| change.undo_length > savepoint.0)
    }

    /// The write to the same key that was the latest at the savepoint, if there was one.
    fn rewound<'a>(
        &'a self,
        mut change: &'a Change,
        as_of: Option<Savepoint>,
    ) -> Option<&'a Change> {
        while as_of.is_some_and(|savepoint| change.undo_length > savepoint.0) {
            let undo = self.undo.as_ref().expect("a savepoint has been taken");
            change = undo[change.undo_length - 1].2.as_ref()?;
        }
        Some(change)
    }

    pub fn set(&mut self, tree: TreeId, key: &[u8], value: Option<&[u8]>, near: Option<PageId>) {
        let value = value.map(|value| {
            if self.values.is_empty() {
                self.values.reserve(256);
            }
            self.values.extend_from_slice(value);
            self.values.len() - value.len()..self.values.len()
        });
        self.entry_bytes += size_of::<(KeyBuffer, Change)>() + key.len();
        let key = KeyBuffer::from_slice(key);
        let undo_key = self.undo.is_some().then(|| key.clone());
        let undo_length = self.undo.as_ref().map_or(0, |undo| undo.len() + 1);
        let replaced = self.changes_mut(tree).insert(key, Change { value, near, undo_length });
        if let (Some(undo), Some(key)) = (&mut self.undo, undo_key) {
            undo.push((tree, key, replaced));
        }
    }

    /// Notes the leaf of a write, if there is one to this key.
    pub fn locate(&mut self, tree: TreeId, key: &[u8], near: Option<PageId>) {
        let changes = self.trees.iter_mut().find(|entry| entry.0 == tree);
        if let Some(change) = changes.and_then(|entry| entry.1.get_mut(key)) {
            change.near = near;
        }
    }

    pub fn savepoint(&mut self) -> Savepoint {
        Savepoint(self.undo.get_or_insert_default().len())
    }

    pub fn has_savepoints(&self) -> bool {
        self.undo.is_some()
    }

    pub fn rollback_to(&mut self, savepoint: Savepoint) {
        while let Some(undo) = self.undo.as_mut().filter(|undo| undo.len() > savepoint.0) {
            let (tree, key, replaced) = undo.pop().expect("it is longer than something");
            match replaced {
                Some(change) => self.changes_mut(tree).insert(key, change),
                None => self.changes_mut(tree).remove(&key),
            };
        }
    }

    /// The writes within `range`, in ascending order.
    pub fn within<'a>(
        &'a self,
        tree: TreeId,
        range: &'a KeyRange,
        as_of: Option<Savepoint>,
    ) -> impl DoubleEndedIterator<Item = (&'a [u8], Option<&'a [u8]>)> {
        let changes = self.changes(tree).into_iter();
        let within = changes.flat_map(|changes| changes.range::<[u8], _>(range.bounds()));
        within.filter_map(move |(key, change)| {
            Some((&key[..], self.value(self.rewound(change, as_of)?)))
        })
    }

    /// All writes, tree by tree, in ascending order within each.
    pub fn iter(&self) -> impl Iterator<Item = Pending<'_>> {
        self.trees.iter().flat_map(move |&(tree, ref changes)| {
            changes.iter().map(move |(key, change)| Pending {
                tree,
                key,
                value: self.value(change),
                near: change.near,
            })
        })
    }

    fn value(&self, change: &Change) -> Option<&[u8]> {
        change.value.clone().map(|place| &self.values[place])
    }

    fn changes(&self, tree: TreeId) -> Option<&BTreeMap<KeyBuffer, Change>> {
        self.trees.iter().find(|entry| entry.0 == tree).map(|entry| &entry.1)
    }

    fn changes_mut(&mut self, tree: TreeId) -> &mut BTreeMap<KeyBuffer, Change> {
        let index = self.trees.iter().position(|entry| entry.0 == tree).unwrap_or_else(|| {
            self.trees.push((tree, BTreeMap::new()));
            self.trees.len() - 1
        });
        &mut self.trees[index].1
    }
}
