//! Finds the match that PostgreSQL finds, and divides it among the groups as PostgreSQL does.
//!
//! That is the earliest, and of those the longest or the shortest, as the pattern's first quantifier has it. Within it each part,
//! from left to right, takes what it prefers of that which leaves the rest a match.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use regex_syntax::hir::Hir;

use super::automaton::Automaton;
use super::syntax::{self, Alphabet, Greed, Options, Shape, Tree, refusal};
use crate::{Result, fuel};

const PATTERN_BYTES_MAX: usize = 64 << 10;
/// Each part of such a one has a copy of all that is within it.
const PATTERN_WITH_GROUPS_BYTES_MAX: usize = 2 << 10;
const COMPILED_BYTES_MAX: usize = 4 << 20;
const TEXT_BYTES_MAX: usize = 256 << 10;
/// Each thread keeps so many patterns, none larger than this.
const KEPT_COUNT_MAX: usize = 16;
const KEPT_BYTES_MAX: usize = 64 << 10;

thread_local! {
    /// The latest last.
    static KEPT: RefCell<Vec<Rc<Regex>>> = const { RefCell::new(Vec::new()) };
}

/// The whole match, and then what each group has captured.
pub(super) type Captures = Vec<Option<Range<usize>>>;

pub(super) struct Regex {
    source: (String, Options),
    root: Part,
    pub group_count: usize,
    alphabet: Alphabet,
    bytes: usize,
}

struct Part {
    automaton: Automaton,
    is_lazy: bool,
    inner: Inner,
}

/// As a [`Shape`].
enum Inner {
    Plain,
    Group(usize, Box<Part>),
    /// Each with all that follows it.
    Sequence(Vec<(Part, Automaton)>),
    Choice(Vec<Part>),
    Loop(Box<Part>, Option<u32>),
}

impl Regex {
    /// One that can be matched with `text`. A call burns the same fuel whether or not the pattern was kept.
    pub fn for_text(text: &str, pattern: &str, options: Options) -> Result<Rc<Self>> {
        let regex = KEPT.with_borrow_mut(|kept| -> Result<_> {
            let found =
                kept.iter().rposition(|it| it.source.0 == pattern && it.source.1 == options);
            let regex = match found {
                Some(at) => kept.remove(at),
                None => Rc::new(Self::compile(pattern, options)?),
            };
            kept.extend((regex.bytes <= KEPT_BYTES_MAX).then(|| regex.clone()));
            kept.drain(..kept.len().saturating_sub(KEPT_COUNT_MAX));
            Ok(regex)
        });
        // One that is refused may have been compiled up to the limit.
        fuel::burn(regex.as_ref().map_or(COMPILED_BYTES_MAX, |it| it.bytes))?;
        let regex = regex?;
        let is_known = match regex.alphabet {
            Alphabet::Any => true,
            Alphabet::NoSpaces => {
                text.chars().all(|it| it.is_ascii() || !(it.is_whitespace() || it == '\u{180e}'))
            }
            Alphabet::None => text.is_ascii(),
        };
        match (is_known, text.len() <= TEXT_BYTES_MAX) {
            (true, true) => Ok(regex),
            (false, _) => Err(refusal("matching a class with this text, which is not ASCII,")),
            (_, false) => Err(refusal(&format!("a text of over {TEXT_BYTES_MAX} bytes"))),
        }
    }

    fn compile(pattern: &str, options: Options) -> Result<Self> {
        let limit =
            if options.keeps_groups { PATTERN_WITH_GROUPS_BYTES_MAX } else { PATTERN_BYTES_MAX };
        if pattern.len() > limit {
            return Err(refusal(&format!("a pattern of over {limit} bytes")));
        }
        let syntax::Parsed { tree, group_count, alphabet } = syntax::parse(pattern, options)?;
        let mut room = COMPILED_BYTES_MAX;
        let root = Part::compile(tree, &mut room).ok_or_else(|| refusal("so much repetition"))?;
        let bytes = COMPILED_BYTES_MAX - room + pattern.len();
        Ok(Self { source: (pattern.to_owned(), options), root, group_count, alphabet, bytes })
    }

    pub fn is_match(&self, text: &str) -> bool {
        self.root.automaton.is_match(text)
    }

    pub fn find(&self, text: &str, from: usize) -> Option<Range<usize>> {
        self.root.automaton.find(text, from, self.root.is_lazy)
    }

    /// Each match from a position on. After an empty one the search moves on by a character.
    pub fn find_all<'t>(
        &'t self,
        text: &'t str,
        mut from: Option<usize>,
    ) -> impl Iterator<Item = Range<usize>> + 't {
        std::iter::from_fn(move || {
            let found = self.find(text, from.filter(|_| fuel::note(fuel::ITEM))?)?;
            from = match found.is_empty() {
                true => text[found.end..].chars().next().map(|it| found.end + it.len_utf8()),
                false => Some(found.end),
            };
            Some(found)
        })
    }

    pub fn captures(&self, text: &str, found: Range<usize>) -> Captures {
        let mut captures = vec![None; 1 + self.group_count];
        fuel::note(captures.len());
        self.root.divide(text, found.clone(), &mut captures);
        captures[0] = Some(found);
        captures
    }
}

impl Part {
    fn compile(tree: Tree, room: &mut usize) -> Option<Self> {
        let automaton = Automaton::new(&tree.whole, room)?;
        let inner = match tree.shape {
            Shape::Plain => Inner::Plain,
            Shape::Group(number, it) => Inner::Group(number, Box::new(Self::compile(*it, room)?)),
            Shape::Loop(it, max) => Inner::Loop(Box::new(Self::compile(*it, room)?), max),
            Shape::Choice(all) => Inner::Choice(
                all.into_iter().map(|it| Self::compile(it, room)).collect::<Option<_>>()?,
            ),
            Shape::Sequence(all) => {
                let (mut parts, mut rest) = (Vec::new(), Hir::empty());
                for it in all.into_iter().rev() {
                    let after = Automaton::new(&rest, room)?;
                    rest = Hir::concat(vec![it.whole.clone(), rest]);
                    parts.push((Self::compile(it, room)?, after));
                }
                parts.reverse();
                Inner::Sequence(parts)
            }
        };
        Some(Self { automaton, is_lazy: tree.traits.greed == Some(Greed::Shortest), inner })
    }

    /// Where its matches that begin the `span` end within that, the one that it prefers last.
    fn ends(&self, text: &str, span: Range<usize>) -> Vec<usize> {
        let mut ends = self.automaton.ends(text, span);
        if self.is_lazy {
            ends.reverse();
        }
        ends
    }

    /// It matches just the `span`. If the work is stopped, any groups may be left out.
    fn divide(&self, text: &str, mut span: Range<usize>, captures: &mut Captures) -> Option<()> {
        match &self.inner {
            Inner::Plain => Some(()),
            Inner::Group(number, inner) => {
                captures[*number] = Some(span.clone());
                inner.divide(text, span, captures)
            }
            Inner::Choice(branches) => {
                let branch = branches.iter().find(|it| it.automaton.spans(text, span.clone()))?;
                branch.divide(text, span, captures)
            }
            Inner::Sequence(parts) => parts.iter().try_for_each(|(part, rest)| {
                let ends = fuel::paced(part.ends(text, span.clone()).into_iter().rev(), 1);
                let end = ends.into_iter().find(|&end| rest.spans(text, end..span.end))?;
                part.divide(text, std::mem::replace(&mut span.start, end)..end, captures)
            }),
            // A greedy one would rather match the empty text once than not at all.
            Inner::Loop(body, _) if span.is_empty() => {
                match !body.is_lazy && body.automaton.spans(text, span.clone()) {
                    true => body.divide(text, span, captures),
                    false => Some(()),
                }
            }
            Inner::Loop(body, max) => {
                body.divide(text, body.last_time(text, span.clone(), *max)?..span.end, captures)
            }
        }
    }

    /// Where the last of at most `max` matches in a row begins, if each takes what it prefers and none is empty.
    fn last_time(&self, text: &str, span: Range<usize>, max: Option<u32>) -> Option<usize> {
        let (mut pending, mut tried) = (vec![(span.start, 0)], BTreeSet::new());
        // Only the starts are kept, since their lists of ends together could be the square of the text.
        while let Some((start, next)) = pending.pop().filter(|_| fuel::note(fuel::ITEM)) {
            let count = pending.len() + 1;
            let ends = self.ends(text, start..span.end).into_iter().rev();
            let is_open = |&(_, end): &(usize, usize)| {
                let has_room = max.is_none_or(|it| count < it as usize);
                end == span.end
                    || (end > start && has_room && tried.insert((end, max.map(|_| count))))
            };
            match ends.enumerate().skip(next).find(is_open) {
                Some((_, end)) if end == span.end => return Some(start),
                Some((at, end)) => pending.extend([(start, at + 1), (end, 0)]),
                None => {}
            }
        }
        None
    }
}
