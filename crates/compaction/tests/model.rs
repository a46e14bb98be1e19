//! Every interleaving of rival flushes and a retrieval with writes, splits and merges, for a tree of two keys.
//!
//! It checks the rule that reads and commits rest on, in every state: a leaf that lacks a key defers
//! to the runs of any published generation from its last trim on. A flush that dies takes no more steps,
//! and compactions are left out, as they change no generation's answers.

use stateright::{Checker, Model, Property};

const KEYS: [usize; 2] = [0, 1];
const RULE: &str = "a leaf and its runs give the last value written";

/// A row's value. In a leaf or a run, `ABSENT` is a tombstone.
type Value = u8;
const ABSENT: Value = 0;

type Generation = usize;

#[derive(Clone, Copy, PartialEq)]
enum Mistake {
    TrimAfterLaterCopy,
    NoTombstoneUntilTrim,
    MergeForgetsMarks,
    PublishOverRival,
    RetrieveUnmarked,
}

struct Tree {
    flushes: usize,
    retrieves: bool,
    writes: u8,
    mistake: Option<Mistake>,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct State {
    written: [Value; 2],
    writes_left: u8,
    entries: [Option<Value>; 2],
    /// Of the leaf of each key.
    marks: [Marks; 2],
    is_one_leaf: bool,
    /// What the runs of each published generation say.
    generations: Vec<[Value; 2]>,
    flushes: Vec<Flush>,
    /// How many steps the retrieval of the first key has taken, and its generation.
    retrieval: (u8, Generation),
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Marks {
    copied: Generation,
    trimmed: Generation,
}

/// Each leaf is a slice, which is copied without waiting for the one before to be published.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Flush {
    /// The generation of its next slice, once it has read the manifest.
    next: Option<Generation>,
    next_key: usize,
    unpublished: Vec<Slice>,
    published: Vec<Slice>,
}

type Slice = (Generation, [Option<Value>; 2]);

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Write { key: usize, value: Value },
    SplitOrMerge,
    Retrieve,
    CopyOrBegin { flush: usize },
    Publish { flush: usize },
    Trim { flush: usize, slice: usize, key: usize },
}

impl State {
    fn leaf_of(&self, key: usize) -> std::ops::Range<usize> {
        if self.is_one_leaf { 0..2 } else { key..key + 1 }
    }

    fn is_right(&self, key: usize) -> bool {
        let is_written = |runs: &[Value; 2]| runs[key] == self.written[key];
        match (self.entries[key], self.marks[key].trimmed) {
            (Some(value), _) => value == self.written[key],
            (None, trimmed) => self.generations[trimmed..].iter().all(is_written),
        }
    }

    fn copy_or_begin(&mut self, flush: usize) -> Option<()> {
        let Flush { next, next_key, .. } = self.flushes[flush];
        let Some(generation) = next else {
            self.flushes[flush].next = Some(self.generations.len());
            return Some(());
        };
        let (leaf, mut copies) = (self.leaf_of(*KEYS.get(next_key)?), [None; 2]);
        for key in leaf.clone() {
            self.marks[key].copied = self.marks[key].copied.max(generation);
            copies[key] = self.entries[key].filter(|_| key >= next_key);
        }
        let flush = &mut self.flushes[flush];
        flush.next_key = leaf.end;
        if copies != [None; 2] {
            flush.unpublished.push((generation, copies));
            flush.next = Some(generation + 1);
        }
        Some(())
    }
}

impl Tree {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn write(&self, state: &mut State, key: usize, value: Value) -> Option<()> {
        let Marks { copied, trimmed } = state.marks[key];
        let is_copied = copied > trimmed && !self.makes(Mistake::NoTombstoneUntilTrim);
        // The member may know any of these.
        let is_in_runs = state.generations[trimmed..].iter().all(|runs| runs[key] != ABSENT);
        state.writes_left = state.writes_left.checked_sub(1)?;
        state.written[key] = value;
        state.entries[key] = (value != ABSENT || is_copied || is_in_runs).then_some(value);
        Some(())
    }

    fn split_or_merge(&self, state: &mut State) {
        let [left, right] = state.marks;
        let (copied, trimmed) = (left.copied.max(right.copied), left.trimmed.max(right.trimmed));
        let forgets = self.makes(Mistake::MergeForgetsMarks);
        state.marks = [if forgets { left } else { Marks { copied, trimmed } }; 2];
        state.is_one_leaf = !state.is_one_leaf;
    }

    fn publish(&self, state: &mut State, flush: usize) -> Option<()> {
        let flush = &mut state.flushes[flush];
        let (generation, copies) = *flush.unpublished.first()?;
        if generation != state.generations.len() && !self.makes(Mistake::PublishOverRival) {
            return None;
        }
        let below = *state.generations.last()?;
        state.generations.push(KEYS.map(|key| copies[key].unwrap_or(below[key])));
        flush.published.push(flush.unpublished.remove(0));
        Some(())
    }

    /// Reads the manifest, marks, promotes, publishes, and trims.
    fn retrieve(&self, state: &mut State) -> Option<()> {
        let (steps, generation) = state.retrieval;
        let (is_next, newest) = (generation == state.generations.len(), *state.generations.last()?);
        match steps {
            0 => state.retrieval.1 = state.generations.len(),
            1 if self.makes(Mistake::RetrieveUnmarked) => {}
            1 => state.leaf_of(0).for_each(|key| {
                state.marks[key].copied = state.marks[key].copied.max(generation);
            }),
            2 if is_next => {
                state.entries[0] = state.entries[0].or(Some(newest[0]).filter(|&it| it != ABSENT));
            }
            3 if is_next => state.generations.push([ABSENT, newest[1]]),
            4 => self.trim(state, (generation, [Some(ABSENT), None]), 0),
            _ => return None,
        }
        state.retrieval.0 += 1;
        Some(())
    }

    fn trim(&self, state: &mut State, (generation, copies): Slice, key: usize) {
        if state.marks[key].copied > generation && !self.makes(Mistake::TrimAfterLaterCopy) {
            return;
        }
        for key in state.leaf_of(key) {
            let Marks { copied, trimmed } = &mut state.marks[key];
            (*copied, *trimmed) = (generation.max(*copied), generation.max(*trimmed));
            state.entries[key].take_if(|value| Some(*value) == copies[key]);
        }
    }
}

impl Model for Tree {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            written: [1; 2],
            writes_left: self.writes,
            entries: [Some(1); 2],
            marks: Default::default(),
            is_one_leaf: false,
            generations: vec![[ABSENT; 2]],
            flushes: vec![Flush::default(); self.flushes],
            retrieval: (0, 0),
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.push(Step::SplitOrMerge);
        steps.extend(self.retrieves.then_some(Step::Retrieve));
        for key in KEYS {
            steps.extend([ABSENT, 1, 2].map(|value| Step::Write { key, value }));
        }
        for (flush, Flush { published, .. }) in state.flushes.iter().enumerate() {
            steps.extend([Step::CopyOrBegin { flush }, Step::Publish { flush }]);
            for slice in 0..published.len() {
                steps.extend(KEYS.map(|key| Step::Trim { flush, slice, key }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Write { key, value } => self.write(&mut next, key, value)?,
            Step::SplitOrMerge => self.split_or_merge(&mut next),
            Step::Retrieve => self.retrieve(&mut next)?,
            Step::CopyOrBegin { flush } => next.copy_or_begin(flush)?,
            Step::Publish { flush } => self.publish(&mut next, flush)?,
            Step::Trim { flush, slice, key } => {
                self.trim(&mut next, state.flushes[flush].published[slice], key);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(RULE, |_, state: &State| KEYS.iter().all(|&key| state.is_right(key)))]
    }
}

fn assert_holds(flushes: usize, retrieves: bool, writes: u8) {
    let checker = Tree { flushes, retrieves, writes, mistake: None }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn the_rule_holds_for_two_flushes_and_three_writes() {
    assert_holds(2, false, 3);
}

#[test]
fn the_rule_holds_with_a_retrieval() {
    assert_holds(2, true, 2);
}

#[test]
#[ignore = "`make model` runs it"]
fn the_rule_holds_for_more_flushes_or_more_writes() {
    assert_holds(3, false, 2);
    assert_holds(2, false, 5);
    assert_holds(2, true, 3);
}

#[test]
fn each_safeguard_is_needed() {
    use Mistake::*;
    for mistake in [TrimAfterLaterCopy, NoTombstoneUntilTrim, MergeForgetsMarks, PublishOverRival] {
        let tree = Tree { flushes: 2, retrieves: false, writes: 3, mistake: Some(mistake) };
        println!("{}", tree.checker().spawn_bfs().join().assert_any_discovery(RULE));
    }
}

#[test]
fn a_retrieval_needs_its_marks() {
    let mistake = Some(Mistake::RetrieveUnmarked);
    let tree = Tree { flushes: 1, retrieves: true, writes: 1, mistake };
    tree.checker().spawn_bfs().join().assert_any_discovery(RULE);
}
