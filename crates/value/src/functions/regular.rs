//! Regular expressions, in the part of their syntax that means the same here as in PostgreSQL.
//!
//! PostgreSQL takes the longest match, and our matcher the first. That cannot change whether there
//! is a match; but a function that uses the matched text accepts only a pattern with no choice in
//! it beyond one greedy repetition.

use std::ops::Range;

use regex_lite::{Regex, RegexBuilder};

use super::automaton::Automaton;
use super::*;

pub(super) static TABLES: &[&[Function]] = &[MATCHING, MISSING];

static MATCHING: &[Function] = overloads! {
    "~"(text: Text, pattern: Text) -> Bool = is_match(text, pattern, false)?;
    "~"(text: Char, pattern: Text) -> Bool = is_match(text, pattern, false)?;
    "!~"(text: Text, pattern: Text) -> Bool = !is_match(text, pattern, false)?;
    "!~"(text: Char, pattern: Text) -> Bool = !is_match(text, pattern, false)?;
    "~*"(text: Text, pattern: Text) -> Bool = is_match(text, pattern, true)?;
    "~*"(text: Char, pattern: Text) -> Bool = is_match(text, pattern, true)?;
    "!~*"(text: Text, pattern: Text) -> Bool = !is_match(text, pattern, true)?;
    "!~*"(text: Char, pattern: Text) -> Bool = !is_match(text, pattern, true)?;
    "substring"(text: Text, pattern: Text) -> Text = &text[or_null!(unambiguous(text, pattern, false)?.find(text, 0))];
    "regexp_replace"(text: Text, pattern: Text, new: Text) -> Text = replace(text, pattern, new, "")?;
    "regexp_replace"(text: Text, pattern: Text, new: Text, flags: Text) -> Text = replace(text, pattern, new, flags)?;
};

static MISSING: &[Function] = {
    use Type::{Int4, Text};
    &[
        Function::missing(&["regexp_replace"], &[Text, Text, Text, Int4]),
        Function::missing(&["regexp_replace"], &[Text, Text, Text, Int4, Int4]),
        Function::missing(&["regexp_replace"], &[Text, Text, Text, Int4, Int4, Text]),
    ]
};

/// The sizes that a compiled pattern is tried in, since the matcher does not tell its size.
const COMPILED_BYTES: [usize; 4] = [2 << 10, 8 << 10, 24 << 10, 64 << 10];
const PATTERN_BYTES_MAX: usize = 64 << 10;
const TEXT_BYTES_MAX: usize = 256 << 10;
/// Nothing can stop a quick match, which may try each state of the pattern on each byte of the text. So
/// its fuel is burnt beforehand, and is bounded.
const COMPILED_BYTES_PER_UNIT: usize = 8;
const FUEL_MAX: usize = 64 << 20;

enum Matcher {
    Quick(Regex),
    /// For a large pattern on a long text.
    Stoppable(Automaton),
}

impl Matcher {
    fn is_match(&self, text: &str) -> bool {
        match self {
            Self::Quick(regex) => regex.is_match(text),
            Self::Stoppable(automaton) => automaton.find(text, 0).is_some(),
        }
    }

    fn find(&self, text: &str, start: usize) -> Option<Range<usize>> {
        match self {
            Self::Quick(regex) => regex.find_at(text, start).map(|it| it.range()),
            Self::Stoppable(automaton) => automaton.find(text, start),
        }
    }
}

/// What a pattern was found to contain.
#[derive(Default)]
struct Survey {
    repetitions: usize,
    has_other_choices: bool,
    /// Such as `\w`, whose meaning beyond ASCII we do not know.
    has_classes: bool,
}

fn unsupported(pattern: &str) -> SqlError {
    SqlError::unsupported(format_args!("this use of the regular expression \"{pattern}\""))
}

/// `None` if the pattern has anything that the two syntaxes might read differently.
fn survey(mut rest: &[u8]) -> Option<Survey> {
    let mut survey = Survey::default();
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
            | ([b'[', ..] | [b'&', b'&', ..] | [b'-', b'-', ..] | [b'~', b'~', ..], true) => {
                return None;
            }
            ([b'[', b']' | b':', ..] | [b'[', b'^', b']', ..], false) => return None,
            ([bracket @ (b'[' | b']'), ..], _) => {
                is_in_set = *bracket == b'[';
                1
            }
            ([b'*' | b'+' | b'?' | b'{', ..], false) => {
                survey.repetitions += 1;
                rest = &rest
                    [repetition_length(rest).filter(|_| std::mem::take(&mut is_repeatable))?..];
                continue;
            }
            _ => 1,
        };
        survey.has_other_choices |= !is_in_set && b"(|".contains(&rest[0]);
        is_repeatable = !b"(|^$".contains(&rest[0]);
        rest = &rest[length..];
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

fn compile(text: &str, pattern: &str, ignores_case: bool) -> Option<(Matcher, Survey)> {
    let is_short = text.len() <= TEXT_BYTES_MAX && pattern.len() <= PATTERN_BYTES_MAX;
    let survey = is_short.then(|| survey(pattern.as_bytes()))??;
    if (survey.has_classes || ignores_case) && !(text.is_ascii() && pattern.is_ascii()) {
        return None;
    }
    let mut builder = RegexBuilder::new(pattern);
    builder.case_insensitive(ignores_case).dot_matches_new_line(true);
    let fuel_for = |bytes| bytes / COMPILED_BYTES_PER_UNIT * text.len();
    let build = |bytes| {
        fuel::note(bytes + COMPILED_BYTES_PER_UNIT * pattern.len());
        Some((builder.size_limit(bytes).build().ok()?, bytes))
    };
    let (regex, bytes) = COMPILED_BYTES.into_iter().find_map(build)?;
    if fuel_for(bytes) <= FUEL_MAX {
        return fuel::note(fuel_for(bytes)).then_some((Matcher::Quick(regex), survey));
    }
    let automaton = Automaton::new(pattern, ignores_case, text.is_ascii() && pattern.is_ascii())?;
    Some((Matcher::Stoppable(automaton), survey))
}

fn is_match(text: &str, pattern: &str, ignores_case: bool) -> Result<bool> {
    Ok(compile(text, pattern, ignores_case).ok_or_else(|| unsupported(pattern))?.0.is_match(text))
}

fn unambiguous(text: &str, pattern: &str, ignores_case: bool) -> Result<Matcher> {
    match compile(text, pattern, ignores_case) {
        Some((regex, Survey { repetitions: ..=1, has_other_choices: false, .. })) => Ok(regex),
        _ => Err(unsupported(pattern)),
    }
}

fn replace(text: &str, pattern: &str, new: &str, flags: &str) -> Result<String> {
    let regex = unambiguous(text, pattern, flags.contains('i'))?;
    let repeats = flags.contains('g');
    // Matchers differ in where they find an empty match after another match.
    if new.contains('\\')
        || flags.contains(|flag| flag != 'g' && flag != 'i')
        || (repeats && regex.is_match(""))
    {
        return Err(unsupported(pattern));
    }
    let (mut replaced, mut done) = (String::new(), 0);
    while let Some(found) = regex.find(text, done) {
        checked_size(replaced.len() + new.len())?;
        replaced.extend([&text[done..found.start], new]);
        done = found.end;
        if !repeats {
            break;
        }
        // Each anchor holds in an empty text, so no pattern that gets here has an empty match.
        assert!(!found.is_empty(), "the search would not move on");
    }
    Ok(replaced + &text[done..])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_matchers_find_the_same() {
        let patterns =
            ["a+b", "^a{1,3}", "b.?$", "[^a]{2}", "x*", "\\w+", "\\D", "é.", "^$", "\\s\\/"];
        let texts = ["", "aaaab", "cab\nb", "AB_9 /", "aéébé", "bxx"];
        for (pattern, text) in patterns.into_iter().flat_map(|it| texts.map(|text| (it, text))) {
            for ignores_case in [false, true] {
                let Some((quick, _)) = compile(text, pattern, ignores_case) else { continue };
                let is_ascii = text.is_ascii() && pattern.is_ascii();
                let other = Automaton::new(pattern, ignores_case, is_ascii).unwrap();
                for start in (0..=text.len()).filter(|&at| text.is_char_boundary(at)) {
                    assert_eq!(
                        other.find(text, start),
                        quick.find(text, start),
                        "{pattern} {text}"
                    );
                }
            }
        }
    }

    #[test]
    fn a_large_pattern_is_matched_with_a_long_text_and_can_be_stopped() {
        let text = "x".repeat(100_000) + &"aé".repeat(300) + "b";
        let pattern = "(aé){250}b$";
        assert!(matches!(compile(&text, pattern, false), Some((Matcher::Stoppable(_), _))));
        assert_eq!(is_match(&text, pattern, false), Ok(true));
        assert_eq!(is_match(&text, "(aé){250}c", false), Ok(false));
        assert_eq!(replace(&text, "x{1,250}", "", "g").unwrap(), text[100_000..]);
        fuel::take();
        assert_eq!(fuel::within(1 << 20, || is_match(&text, ".{250}c", false)), None);
        assert!(fuel::take() < 2 << 20);
    }
}
