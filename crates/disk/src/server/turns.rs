//! Writes of one place take turns if either leaves a label (invariant 12).
//!
//! A device may answer first the write that it has made last. The labels would then be those of blocks
//! that it no longer holds, and a sound disk would pass for one that has dropped a write.

use std::collections::BTreeMap;
use std::ops::Range;

use conclave_runtime::Watched;

/// The writes that are under way or waiting, in the order in which they came. The device's queue bounds them.
#[derive(Default)]
pub(super) struct Turns(Watched<BTreeMap<u64, Write>>);

struct Write {
    bytes: Range<u64>,
    is_labelled: bool,
}

/// While this lives, later writes that clash with it wait.
pub(super) struct Turn<'a> {
    turns: &'a Turns,
    number: u64,
}

impl Turns {
    pub async fn take(&self, bytes: Range<u64>, is_labelled: bool) -> Turn<'_> {
        let number = self.0.update(|writes| {
            let number = writes.last_key_value().map_or(0, |(last, _)| last + 1);
            writes.insert(number, Write { bytes: bytes.clone(), is_labelled });
            number
        });
        let turn = Turn { turns: self, number };
        let is_apart = |other: &Write| {
            !(is_labelled || other.is_labelled)
                || other.bytes.end <= bytes.start
                || bytes.end <= other.bytes.start
        };
        let is_next = |writes: &BTreeMap<_, _>| writes.range(..number).all(|(_, it)| is_apart(it));
        self.0.wait_for(|writes| is_next(writes).then_some(())).await;
        turn
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.turns.0.update(|writes| writes.remove(&self.number));
    }
}
