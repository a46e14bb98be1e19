//! Rows in the redo log.
//!
//! A row that a commit changes is logged once, as a step of its leaf's change. Recovery uses the step's
//! slot, and a reader of the log its tree and operation, with no need for the page.
//!
//! ```text
//! step   tag, tree, slot (unless the effect is none), key, value, old value (if the tag says so)
//! tag    0x40 | has an old value << 4 | operation << 2 | effect
//! ```
//!
//! Rows that only move, in a split, a merge, a trim or a retrieval, do so by the steps of `change`.

use crate::change::{put_bytes, take_bytes};
use crate::node::{put_length, take_length};
use crate::{Generation, TreeId};

const ROW: u8 = 0x40;
const HAS_OLD_VALUE: u8 = 0x10;
pub(crate) const TAGS: std::ops::Range<u8> = ROW..ROW + 2 * HAS_OLD_VALUE;

/// What a commit did to a row, whatever that took in its leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Insert = 0,
    Update = 1,
    /// A writer that has not looked may delete a row that was not there.
    Delete = 2,
    /// An insert or an update, by a writer that has not looked.
    Put = 3,
}

/// What a step does to its leaf, and at which slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    None,
    Insert(usize),
    Replace(usize),
    Remove(usize),
}

impl Effect {
    /// That of the step at the start of `input`, if it is a row.
    #[inline]
    pub fn of_step(mut input: &[u8]) -> Option<Self> {
        let tag = *input.split_off_first().filter(|tag| TAGS.contains(tag))?;
        TreeId::take_from(&mut input)?;
        Self::take(tag, &mut input)
    }

    #[inline(always)]
    fn take(tag: u8, input: &mut &[u8]) -> Option<Self> {
        Some(match tag & 3 {
            0 => Self::None,
            1 => Self::Insert(take_length(input)?),
            2 => Self::Replace(take_length(input)?),
            _ => Self::Remove(take_length(input)?),
        })
    }
}

/// One change of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row<'a> {
    pub operation: Operation,
    pub tree: TreeId,
    pub key: &'a [u8],
    /// As it is stored. After a delete it is what stands in the row's place, if anything does.
    pub value: &'a [u8],
    /// What it replaces, if that was to be logged.
    pub old: Option<&'a [u8]>,
}

/// A write as its leaf sees it.
#[derive(Clone, Copy)]
pub struct Edited<'a> {
    pub tree: TreeId,
    pub trimmed: Generation,
    pub key: &'a [u8],
    /// The leaf's entry before the write.
    pub old: Option<&'a [u8]>,
    pub new: Option<&'a [u8]>,
}

/// What a write does to a row.
#[derive(Clone, Copy, Debug)]
pub struct Meaning {
    pub operation: Operation,
    /// Whether the leaf's entry before the write is logged too.
    pub logs_old: bool,
}

/// Knows what the writes of a commit mean, which a leaf above runs cannot tell.
pub trait Describe {
    /// Nothing if the write changes no row.
    fn describe(&self, edited: &Edited) -> Option<Meaning>;
}

/// For entries that are no rows, or not worth a reader's while.
pub(crate) struct NoRows;

impl Describe for NoRows {
    fn describe(&self, _: &Edited) -> Option<Meaning> {
        None
    }
}

/// For writes among which there is no tombstone.
pub(crate) struct PlainRows;

impl Describe for PlainRows {
    fn describe(&self, edited: &Edited) -> Option<Meaning> {
        let operation = match (edited.old, edited.new) {
            (_, None) => Operation::Delete,
            _ if edited.trimmed > Generation::NONE => Operation::Put,
            (None, _) => Operation::Insert,
            (Some(_), _) => Operation::Update,
        };
        Some(Meaning { operation, logs_old: false })
    }
}

impl<'a> Row<'a> {
    /// Appends it as a step that changes no page, for [`crate::rows`] to read.
    pub fn append_to(&self, output: &mut Vec<u8>) {
        self.encode(Effect::None, output);
    }

    #[inline(always)]
    pub(crate) fn encode(&self, effect: Effect, output: &mut Vec<u8>) {
        let (effect, slot) = match effect {
            Effect::None => (0, None),
            Effect::Insert(slot) => (1, Some(slot)),
            Effect::Replace(slot) => (2, Some(slot)),
            Effect::Remove(slot) => (3, Some(slot)),
        };
        let has_old_value = if self.old.is_some() { HAS_OLD_VALUE } else { 0 };
        output.push(ROW | has_old_value | (self.operation as u8) << 2 | effect);
        self.tree.append_to(output);
        if let Some(slot) = slot {
            put_length(slot, output);
        }
        put_bytes(self.key, output);
        put_bytes(self.value, output);
        if let Some(old) = self.old {
            put_bytes(old, output);
        }
    }

    /// Takes what follows `tag`, which is one of [`TAGS`].
    #[inline(always)]
    pub(crate) fn decode(tag: u8, input: &mut &'a [u8]) -> Option<(Self, Effect)> {
        use Operation::{Delete, Insert, Put, Update};
        let operation = [Insert, Update, Delete, Put][usize::from(tag >> 2 & 3)];
        let tree = TreeId::take_from(input)?;
        let effect = Effect::take(tag, input)?;
        let (key, value) = (take_bytes(input)?, take_bytes(input)?);
        let old = if tag & HAS_OLD_VALUE != 0 { Some(take_bytes(input)?) } else { None };
        Some((Self { operation, tree, key, value, old }, effect))
    }
}
