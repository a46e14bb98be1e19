//! A matcher of regular expressions that burns fuel as it goes, and so can be stopped.

use std::ops::Range;

use regex_automata::nfa::thompson::{self, NFA, State, WhichCaptures};
use regex_automata::util::primitives::StateID;
use regex_syntax::hir::Hir;

use crate::fuel;

const FUEL_PER_STATE: usize = 4;

pub(super) struct Automaton(NFA);

impl Automaton {
    /// Takes its memory from the `room` that is left.
    pub fn new(pattern: &Hir, room: &mut usize) -> Option<Self> {
        let config = thompson::Config::new().which_captures(WhichCaptures::None);
        let config = config.nfa_size_limit(Some(*room));
        let states = NFA::compiler().configure(config).build_from_hir(pattern).ok()?;
        *room = room.checked_sub(states.memory_usage())?;
        Some(Self(states))
    }

    pub fn is_match(&self, text: &str) -> bool {
        let mut is_found = false;
        self.run(text, 0..text.len(), text.len(), |_| {
            is_found = true;
            0
        });
        is_found
    }

    /// The longest or the shortest of the matches that begin first, at `from` or later.
    pub fn find(&self, text: &str, from: usize, is_lazy: bool) -> Option<Range<usize>> {
        let mut best = None;
        self.run(text, from..text.len(), text.len(), |found| {
            best.insert(found).start + usize::from(!is_lazy)
        });
        best
    }

    /// Where the matches that begin the `span` end within it, in order.
    pub fn ends(&self, text: &str, span: Range<usize>) -> Vec<usize> {
        let mut ends = Vec::new();
        self.run(text, span.clone(), span.start, |found| {
            ends.push(found.end);
            usize::MAX
        });
        ends
    }

    pub fn spans(&self, text: &str, span: Range<usize>) -> bool {
        self.ends(text, span.clone()).last() == Some(&span.end)
    }

    /// Offers matches that begin at `last_start` or before, by their ends: for each end the one that begins first.
    /// `take` says before which position any others must begin.
    fn run(
        &self,
        text: &str,
        span: Range<usize>,
        last_start: usize,
        mut take: impl FnMut(Range<usize>) -> usize,
    ) {
        let (bytes, states) = (text.as_bytes(), &self.0);
        // Each with where its match began, the earliest first.
        let (mut entered, mut next) = (Vec::<(StateID, usize)>::new(), Vec::new());
        let (mut visited_at, mut stack) = (vec![usize::MAX; states.states().len()], Vec::new());
        let (mut starts_before, mut visits) = (last_start + 1, visited_at.len());
        for at in span.start..=span.end {
            if at < starts_before && text.is_char_boundary(at) {
                entered.push((states.start_anchored(), at));
            }
            for (first, start) in entered.drain(..) {
                stack.extend((start < starts_before).then_some(first));
                while let Some(id) = stack.pop() {
                    visits += 1;
                    if std::mem::replace(&mut visited_at[id.as_usize()], at) == at {
                        continue;
                    }
                    match states.state(id) {
                        State::Match { .. } => starts_before = starts_before.min(take(start..at)),
                        state => next
                            .extend(self.follow(state, (bytes, at), &mut stack).zip(Some(start))),
                    }
                }
            }
            let goes_on = fuel::note(FUEL_PER_STATE * std::mem::take(&mut visits));
            if !goes_on || (next.is_empty() && at + 1 >= starts_before) {
                break;
            }
            std::mem::swap(&mut entered, &mut next);
        }
    }

    /// The state that the byte `at` leads to. Adds those that need no byte to `free`.
    fn follow(
        &self,
        state: &State,
        (bytes, at): (&[u8], usize),
        free: &mut Vec<StateID>,
    ) -> Option<StateID> {
        match state {
            State::ByteRange { trans } => return trans.matches(bytes, at).then_some(trans.next),
            State::Sparse(transitions) => return transitions.matches(bytes, at),
            State::Dense(transitions) => return transitions.matches(bytes, at),
            State::Look { look, next } => {
                free.extend(self.0.look_matcher().matches(*look, bytes, at).then_some(*next))
            }
            State::Union { alternates } => free.extend_from_slice(alternates),
            State::BinaryUnion { alt1, alt2 } => free.extend([*alt1, *alt2]),
            State::Capture { next, .. } => free.push(*next),
            State::Fail | State::Match { .. } => {}
        }
        None
    }
}
