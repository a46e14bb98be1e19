//! Every interleaving of rival flushes and a retrieval with writes, splits and merges, for a tree of two keys.
//! Each flush takes either key or both, as the homes of ranges do.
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
    TrimForgetsNeighbour,
    MergeForgetsPendingFlush,
    MarkBelowTrim,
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
    /// The keys that each covered.
    covered: Vec<Keys>,
    flushes: Vec<Flush>,
    /// How many steps the retrieval of the first key has taken, and the generation that it began after or has got.
    retrieval: (u8, Generation),
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Marks {
    copied: Generation,
    trimmed: Generation,
}

impl Marks {
    fn merged(self, other: Self, stays_pending: bool) -> Self {
        let is_pending = stays_pending && [self, other].iter().any(|it| it.copied > it.trimmed);
        let trimmed = self.trimmed.max(other.trimmed);
        let copied = self.copied.max(other.copied).max(trimmed + usize::from(is_pending));
        Self { copied, trimmed }
    }
}

/// Each leaf is a slice, which is copied without waiting for the one before to be published.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Flush {
    rest: Keys,
    /// The generation that its next slice comes after, once it has read the manifest for that.
    after: Option<Generation>,
    least_mark: Generation,
    unpublished: Vec<Slice>,
    published: Vec<Slice>,
}

type Keys = std::ops::Range<usize>;

#[derive(Clone, Debug, Hash, PartialEq)]
struct Slice {
    /// The one that it comes after, and once it is published its own.
    generation: Generation,
    keys: Keys,
    copies: [Option<Value>; 2],
}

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
    fn leaf_of(&self, key: usize) -> Keys {
        if self.is_one_leaf { 0..2 } else { key..key + 1 }
    }

    fn is_right(&self, key: usize) -> bool {
        let is_written = |runs: &[Value; 2]| runs[key] == self.written[key];
        match (self.entries[key], self.marks[key].trimmed) {
            (Some(value), _) => value == self.written[key],
            (None, trimmed) => self.generations[trimmed..].iter().all(is_written),
        }
    }

    fn has_rival(&self, after: Generation, keys: &Keys) -> bool {
        self.covered[after + 1..].iter().any(|it| it.start < keys.end && keys.start < it.end)
    }

    /// Returns the new generation.
    fn publish(&mut self, keys: Keys, runs: [Value; 2]) -> Generation {
        self.covered.push(keys);
        self.generations.push(runs);
        self.generations.len() - 1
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
        let merged = left.merged(right, !self.makes(Mistake::MergeForgetsPendingFlush));
        state.marks = [if self.makes(Mistake::MergeForgetsMarks) { left } else { merged }; 2];
        state.is_one_leaf = !state.is_one_leaf;
    }

    fn mark(&self, state: &mut State, key: usize, copied: Generation) {
        for key in state.leaf_of(key) {
            let mark = Marks { copied, trimmed: 0 };
            state.marks[key] = state.marks[key].merged(mark, !self.makes(Mistake::MarkBelowTrim));
        }
    }

    fn copy_or_begin(&self, state: &mut State, index: usize) -> Option<()> {
        let mut flush = state.flushes[index].clone();
        let low = flush.rest.clone().next()?;
        if let Some(after) = flush.after.take() {
            let keys = low..state.leaf_of(low).end.min(flush.rest.end);
            let copies = KEYS.map(|key| state.entries[key].filter(|_| keys.contains(&key)));
            (flush.rest.start, flush.least_mark) = (keys.end, flush.least_mark.max(after + 1));
            self.mark(state, low, flush.least_mark);
            if copies != [None; 2] {
                flush.unpublished.push(Slice { generation: after, keys, copies });
                flush.least_mark += 1;
            }
        } else {
            flush.after = Some(state.generations.len() - 1);
        }
        if flush.rest.is_empty() {
            // States that differ only in this have the same future.
            (flush.rest, flush.least_mark) = Default::default();
        }
        state.flushes[index] = flush;
        Some(())
    }

    fn publish(&self, state: &mut State, flush: usize) -> Option<()> {
        let mut slice = state.flushes[flush].unpublished.first()?.clone();
        if state.has_rival(slice.generation, &slice.keys) && !self.makes(Mistake::PublishOverRival)
        {
            return None;
        }
        let below = *state.generations.last()?;
        let runs = KEYS.map(|key| slice.copies[key].unwrap_or(below[key]));
        slice.generation = state.publish(slice.keys.clone(), runs);
        state.flushes[flush].unpublished.remove(0);
        state.flushes[flush].published.push(slice);
        Some(())
    }

    /// Reads the manifest, marks, promotes, publishes, and trims.
    fn retrieve(&self, state: &mut State) -> Option<()> {
        let ((steps, generation), keys) = (state.retrieval, 0..1);
        let (has_rival, newest) = (state.has_rival(generation, &keys), *state.generations.last()?);
        match steps {
            0 => state.retrieval.1 = state.generations.len() - 1,
            1 if self.makes(Mistake::RetrieveUnmarked) => {}
            1 => self.mark(state, 0, generation + 1),
            2 if !has_rival => {
                state.entries[0] = state.entries[0].or(Some(newest[0]).filter(|&it| it != ABSENT));
            }
            3 if !has_rival => state.retrieval.1 = state.publish(keys, [ABSENT, newest[1]]),
            4 => self.trim(state, &Slice { generation, keys, copies: [Some(ABSENT), None] }, 0),
            _ => return None,
        }
        state.retrieval.0 += 1;
        Some(())
    }

    fn trim(&self, state: &mut State, Slice { generation, keys, copies }: &Slice, key: usize) {
        if state.marks[key].copied > *generation && !self.makes(Mistake::TrimAfterLaterCopy) {
            return;
        }
        let stays_pending = state.leaf_of(key).any(|key| !keys.contains(&key))
            && !self.makes(Mistake::TrimForgetsNeighbour);
        for key in state.leaf_of(key) {
            let mark = Marks { copied: *generation, trimmed: *generation };
            state.marks[key] = state.marks[key].merged(mark, stays_pending);
            state.entries[key].take_if(|value| Some(*value) == copies[key]);
        }
    }
}

impl Model for Tree {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut choices = vec![Vec::<usize>::new()];
        for _ in 0..self.flushes {
            // Their order does not matter.
            let longer = |it: Vec<usize>| {
                (*it.last().unwrap_or(&0)..3).map(move |next| [&it[..], &[next]].concat())
            };
            choices = choices.into_iter().flat_map(longer).collect();
        }
        let flush =
            |choice: usize| Flush { rest: [0..1, 1..2, 0..2][choice].clone(), ..Flush::default() };
        let state = |choices: Vec<usize>| State {
            written: [1; 2],
            writes_left: self.writes,
            entries: [Some(1); 2],
            marks: Default::default(),
            is_one_leaf: false,
            generations: vec![[ABSENT; 2]],
            covered: vec![Keys::default()],
            flushes: choices.into_iter().map(flush).collect(),
            retrieval: (0, 0),
        };
        choices.into_iter().map(state).collect()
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
            Step::CopyOrBegin { flush } => self.copy_or_begin(&mut next, flush)?,
            Step::Publish { flush } => self.publish(&mut next, flush)?,
            Step::Trim { flush, slice, key } => {
                self.trim(&mut next, &state.flushes[flush].published[slice], key);
            }
        }
        // So do those that differ only in what can never be published, or in the order of the flushes.
        let mut flushes = std::mem::take(&mut next.flushes);
        for flush in flushes.iter_mut().filter(|_| !self.makes(Mistake::PublishOverRival)) {
            if flush.unpublished.first().is_some_and(|it| next.has_rival(it.generation, &it.keys)) {
                *flush =
                    Flush { published: std::mem::take(&mut flush.published), ..Flush::default() };
            }
        }
        flushes.sort_by_key(|it| {
            (it.published.first().map(|it| it.generation), it.rest.start, it.rest.end, it.after)
        });
        Some(State { flushes, ..next })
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
    for mistake in [
        TrimAfterLaterCopy,
        NoTombstoneUntilTrim,
        MergeForgetsMarks,
        PublishOverRival,
        TrimForgetsNeighbour,
        MergeForgetsPendingFlush,
        MarkBelowTrim,
    ] {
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
