//! Edits that stay within their node. They are first planned, which changes nothing, and then made and logged at once.

use conclave_pages::{BODY_SIZE, Body};

use crate::key::compare;
use crate::node::{Node, entry_size};
use crate::row::{Describe, Edited, Effect, Meaning, Row};
use crate::{ENTRY_SIZE_MAX, KEY_SIZE_MAX, Slot, TreeId, change};

/// Sets a key to a value, or removes it. A node's edits come in key order, one for each key.
#[derive(Clone, Copy, Debug)]
pub struct Edit<'a> {
    pub(crate) want: usize,
    pub(crate) key: &'a [u8],
    pub(crate) value: Option<&'a [u8]>,
    slot: Option<Slot>,
    /// These two are left by [`plan`].
    effect: Effect,
    meaning: Option<Meaning>,
}

/// What planned edits come to.
pub(crate) struct Plan {
    pub node_size: usize,
    /// The most that their change takes.
    pub log_bytes: usize,
}

impl<'a> Edit<'a> {
    /// `want` is the index of one whose leaf covers the key and was latched exclusively. `slot` is what a search for
    /// the key gave, if one was made in this very version of the leaf.
    #[inline]
    pub fn new(want: usize, key: &'a [u8], value: Option<&'a [u8]>, slot: Option<Slot>) -> Self {
        let size = key.len() + value.map_or(0, <[u8]>::len);
        assert!(key.len() <= KEY_SIZE_MAX && size <= ENTRY_SIZE_MAX, "an entry is too big");
        Self { want, key, value, slot, effect: Effect::None, meaning: None }
    }

    #[inline(always)]
    pub(crate) fn search(&self, node: Node) -> Result<usize, usize> {
        self.slot.map_or_else(|| self.search_anew(node), Slot::index)
    }

    fn search_anew(&self, node: Node) -> Result<usize, usize> {
        let found = node.search(self.key);
        assert!(node.covers_searched(self.key, found), "tree invariant 1: this is the wrong leaf");
        found
    }

    /// What it does to a row of `node`, whose entry for its key is `old`.
    #[inline(always)]
    pub(crate) fn meaning(
        &self,
        node: Node,
        old: Option<&[u8]>,
        rows: &dyn Describe,
    ) -> Option<Meaning> {
        old.or(self.value)?;
        let (tree, trimmed) = (node.tree(), node.marks().trimmed);
        rows.describe(&Edited { tree, trimmed, key: self.key, old, new: self.value })
    }

    #[inline(always)]
    pub(crate) fn row(
        &self,
        tree: TreeId,
        meaning: Meaning,
        old: impl FnOnce() -> Option<&'a [u8]>,
    ) -> Row<'a> {
        let (value, old) = (self.value.unwrap_or_default(), meaning.logs_old.then(old).flatten());
        Row { operation: meaning.operation, tree, key: self.key, value, old }
    }

    #[inline]
    pub(crate) fn is_planned(&self) -> bool {
        self.effect != Effect::None
    }

    /// The value that it is about to replace or remove.
    fn old_in<'n>(&self, body: &'n Body) -> Option<&'n [u8]> {
        let (Effect::Replace(slot) | Effect::Remove(slot)) = self.effect else { return None };
        Some(Node::new(body).cell(slot).value)
    }

    #[cold]
    fn log_for_recovery(&self, body: &Body, suffix: &[u8], output: &mut Vec<u8>) {
        let (old, new) = (self.old_in(body).unwrap_or_default(), self.value.unwrap_or_default());
        match self.effect {
            Effect::None => {}
            Effect::Insert(slot) => change::insert(slot, suffix, new, output),
            Effect::Replace(slot) => change::update(slot, old, new, output),
            Effect::Remove(slot) => change::remove(slot, output),
        }
    }
}

/// Plans `edits` within the node, unless they would overflow it at any step. Then none is left planned.
#[inline(always)]
pub(crate) fn plan(node: Node, edits: &mut [Edit], rows: &dyn Describe) -> Option<Plan> {
    let ascend = || edits.is_sorted_by(|one, next| compare(one.key, next.key).is_lt());
    assert!(edits.len() == 1 || ascend(), "a leaf's edits must ascend");
    let (prefix_length, tree_length) = (node.prefix().len(), node.tree().encoded_length());
    let (mut node_size, mut log_bytes, mut shift) = (node.size(), 0, 0);
    for edit in &mut *edits {
        let found @ (Ok(index) | Err(index)) = edit.search(node);
        let (slot, old) =
            (index.wrapping_add_signed(shift), found.ok().map(|at| node.cell(at).value));
        edit.effect = match (old, edit.value) {
            (None, None) => Effect::None,
            (None, Some(_)) => Effect::Insert(slot),
            (Some(_), Some(_)) => Effect::Replace(slot),
            (Some(_), None) => Effect::Remove(slot),
        };
        edit.meaning = edit.meaning(node, old, rows);
        shift += isize::from(edit.value.is_some()) - isize::from(old.is_some());
        let size_of = |value: &[u8]| entry_size(edit.key.len() - prefix_length, value.len());
        let (old_size, new_size) =
            (old.map_or(0, size_of), size_of(edit.value.unwrap_or_default()));
        node_size = node_size + edit.value.map_or(0, |_| new_size) - old_size;
        // In place of its slot a step has a tag, an index, and perhaps a longer length of its key.
        log_bytes += tree_length + prefix_length + new_size;
        if edit.meaning.is_some_and(|it| it.logs_old) {
            log_bytes += old_size;
        }
        if node_size > BODY_SIZE {
            edits.iter_mut().for_each(|edit| edit.effect = Effect::None);
            return None;
        }
    }
    Some(Plan { node_size, log_bytes })
}

/// Makes the edits that have been planned for this very node, and appends their change.
#[inline(always)]
pub(crate) fn make(body: &mut Body, edits: &[Edit], output: &mut Vec<u8>) {
    let node = Node::new(body);
    let (tree, prefix_length) = (node.tree(), node.prefix().len());
    for edit in edits {
        let suffix = &edit.key[prefix_length..];
        match edit.meaning {
            Some(meaning) => {
                edit.row(tree, meaning, || edit.old_in(body)).encode(edit.effect, output)
            }
            None => edit.log_for_recovery(body, suffix, output),
        }
        edit.effect
            .apply(body, suffix, edit.value.unwrap_or_default())
            .expect("a planned edit fits");
    }
}
