//! A matcher of regular expressions that burns fuel as it goes, and so can be stopped.

use std::ops::Range;

use regex_automata::nfa::thompson::{self, NFA, State, WhichCaptures};
use regex_automata::util::primitives::StateID;
use regex_automata::util::syntax;

use crate::fuel;

const COMPILED_BYTES_MAX: usize = 4 << 20;
const FUEL_PER_STATE: usize = 4;

pub(super) struct Automaton(NFA);

impl Automaton {
    /// Classes and cases are those of ASCII, so they may be used only if pattern and text `are_ascii`.
    pub fn new(pattern: &str, ignores_case: bool, are_ascii: bool) -> Option<Self> {
        let syntax = syntax::Config::new().unicode(!are_ascii).utf8(!are_ascii);
        let syntax = syntax.case_insensitive(ignores_case).dot_matches_new_line(true);
        let config = thompson::Config::new().which_captures(WhichCaptures::None);
        let config = config.nfa_size_limit(Some(COMPILED_BYTES_MAX));
        let states = NFA::compiler().syntax(syntax).configure(config).build(pattern).ok()?;
        fuel::note(states.memory_usage());
        Some(Self(states))
    }

    /// The longest of the matches that begin first, at `from` or later.
    pub fn find(&self, text: &str, from: usize) -> Option<Range<usize>> {
        let (bytes, states) = (text.as_bytes(), &self.0);
        // Each with where its match began, the earliest first.
        let (mut entered, mut next) = (Vec::<(StateID, usize)>::new(), Vec::new());
        let (mut visited_at, mut stack) = (vec![usize::MAX; states.states().len()], Vec::new());
        let (mut found, mut visits) = (None::<Range<usize>>, visited_at.len());
        for at in from..=bytes.len() {
            if found.is_none() && text.is_char_boundary(at) {
                entered.push((states.start_anchored(), at));
            }
            for (first, start) in entered.drain(..) {
                stack.extend(found.as_ref().is_none_or(|it| start <= it.start).then_some(first));
                while let Some(id) = stack.pop() {
                    visits += 1;
                    if std::mem::replace(&mut visited_at[id.as_usize()], at) == at {
                        continue;
                    }
                    match states.state(id) {
                        State::Match { .. } => found = Some(start..at),
                        state => next
                            .extend(self.follow(state, (bytes, at), &mut stack).zip(Some(start))),
                    }
                }
            }
            let goes_on = fuel::note(FUEL_PER_STATE * std::mem::take(&mut visits));
            if !goes_on || (next.is_empty() && found.is_some()) {
                break;
            }
            std::mem::swap(&mut entered, &mut next);
        }
        found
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
