//! What the matchers of earlier releases made of a pattern. See [`Reading`].

use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};

use super::syntax::{self, Options};
use super::{CURRENT, FORGIVING, Function, OF_0_5, OF_0_6};
use crate::{Reading, Type, Value};

impl Function {
    fn twins(reading: Reading) -> impl Iterator<Item = &'static Self> {
        let tables = match reading {
            Reading::Of0_5 => OF_0_5,
            Reading::Of0_6 => OF_0_6,
            Reading::Forgiving => FORGIVING,
            Reading::Current => CURRENT,
        };
        tables.iter().copied().flatten()
    }

    /// Its form for that reading, if its second argument is a regular expression.
    pub fn reading_pattern(&self, reading: Reading) -> Option<&'static Self> {
        let is_twin = |it: &&Self| (it.names, it.parameters) == (self.names, self.parameters);
        Self::twins(reading).find(is_twin)
    }

    /// Whether it may answer otherwise than its namesake in a query.
    pub fn is_former(&self) -> bool {
        Reading::FORMER.into_iter().flat_map(Self::twins).any(|it| it == self)
    }

    /// Whether any release has read the pattern of this call otherwise. `rest` are the later arguments, as far as they are constant.
    pub fn disputes(&self, pattern: &str, rest: &[Option<&Value>]) -> bool {
        let pattern = match (self.name(), rest) {
            ("substring", [Some(Value::Text(escape))]) => {
                &super::of_similar(pattern, escape).unwrap_or_default()
            }
            _ => pattern,
        };
        let may_ignore_case = match (self.name(), rest) {
            ("regexp_replace", [_, flags]) if self.parameters[3] == Type::Text => {
                flags.is_none_or(|it| it.as_str().is_some_and(|it| it.contains('i')))
            }
            (name, _) => name.ends_with('*'),
        };
        let may_heed_case = !may_ignore_case || rest.contains(&None);
        let read = |reading, ignores_case| {
            let mut options = Options::of(reading);
            options.ignores_case = ignores_case;
            syntax::parse(pattern, options).ok().map(|it| it.tree.whole)
        };
        let differs = |ignores_case| {
            let current = read(Reading::Current, ignores_case);
            Reading::FORMER.into_iter().any(|it| read(it, ignores_case) != current)
        };
        (may_ignore_case && differs(true)) || (may_heed_case && differs(false))
    }

    /// Whether release 0.5 could answer this call, at least for a text in ASCII. `rest` is as for [`Self::disputes`].
    pub fn was_answered_by_0_5(&self, pattern: &str, rest: &[Option<&Value>]) -> bool {
        let text = |at: usize| rest.get(at).copied().flatten().and_then(Value::as_str);
        let (new, flags) = (text(0).unwrap_or_default(), text(1).unwrap_or_default());
        let Some(survey) = Survey::of(pattern.as_bytes()) else { return false };
        let is_plain = survey.repetitions <= 1 && !survey.has_other_choices;
        let fits = match self.name() {
            "substring" => is_plain,
            "regexp_replace" => {
                let matches_nothing = || super::is_match(Reading::Of0_5, "", pattern, "");
                is_plain
                    && !new.contains('\\')
                    && flags.chars().all(|it| "gi".contains(it))
                    && !(flags.contains('g') && matches_nothing() == Ok(true))
            }
            _ => true,
        };
        fits && (pattern.is_ascii() || !survey.has_classes)
    }
}

/// Whether the pattern has only what release 0.5 knew.
pub(super) fn is_of_0_5(pattern: &str) -> bool {
    Survey::of(pattern.as_bytes()).is_some()
}

/// How release 0.5 ignored case. A range with both small and capital letters gained only the capitals of its small ones.
pub(super) fn add_cases_as_0_5(set: &mut ClassUnicode) {
    let other_case = |range: &ClassUnicodeRange| {
        let (low, high) = [('a', 'z'), ('A', 'Z')]
            .map(|(low, high)| (range.start().max(low), range.end().min(high)))
            .into_iter()
            .find(|(low, high)| low <= high)?;
        let flip = |letter: char| char::from(letter as u8 ^ b' ');
        Some(ClassUnicodeRange::new(flip(low), flip(high)))
    };
    set.union(&ClassUnicode::new(Vec::from_iter(set.iter().filter_map(other_case))));
}

/// What release 0.5 looked for in a pattern.
#[derive(Default)]
struct Survey {
    repetitions: usize,
    has_other_choices: bool,
    has_classes: bool,
}

impl Survey {
    /// `None` if that release refused it.
    fn of(mut rest: &[u8]) -> Option<Self> {
        let mut survey = Self::default();
        let (mut is_in_set, mut is_repeatable) = (false, false);
        loop {
            let length = match (rest, is_in_set) {
                ([], _) => return Some(survey),
                ([b'\\', b'd' | b's' | b'w' | b'D' | b'S' | b'W', ..], _) => {
                    survey.has_classes = true;
                    2
                }
                ([b'\\', next, ..], _) if b"\\.+*?()|[]{}^$-/nrt".contains(next) => 2,
                ([b'\\', ..], _)
                | ([b'[', ..] | [b'&', b'&', ..] | [b'-', b'-', ..] | [b'~', b'~', ..], true)
                | ([b'[', b']' | b':', ..] | [b'[', b'^', b']', ..], false) => return None,
                ([bracket @ (b'[' | b']'), ..], _) => {
                    is_in_set = *bracket == b'[';
                    1
                }
                ([b'*' | b'+' | b'?' | b'{', ..], false) => {
                    survey.repetitions += 1;
                    let length = repetition_length(rest);
                    rest = &rest[length.filter(|_| std::mem::take(&mut is_repeatable))?..];
                    continue;
                }
                _ => 1,
            };
            survey.has_other_choices |= !is_in_set && b"(|".contains(&rest[0]);
            is_repeatable = !b"(|^$".contains(&rest[0]);
            rest = &rest[length..];
        }
    }
}

fn repetition_length(text: &[u8]) -> Option<usize> {
    if text[0] != b'{' {
        return Some(1);
    }
    let bounds = str::from_utf8(&text[1..text.iter().position(|&byte| byte == b'}')?]).ok()?;
    let is_count = |count: &str| {
        count.starts_with(|first: char| first.is_ascii_digit()) && count.parse::<u8>().is_ok()
    };
    bounds.strip_suffix(',').unwrap_or(bounds).split(',').all(is_count).then_some(bounds.len() + 2)
}
