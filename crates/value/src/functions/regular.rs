//! Regular expressions, in the part of their syntax that means the same here as in PostgreSQL.
//!
//! PostgreSQL takes the longest match, and our matcher the first. That cannot change whether there
//! is a match; but a function that uses the matched text accepts only a pattern with no choice in
//! it beyond one greedy repetition.

use regex_lite::{Regex, RegexBuilder};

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
    "substring"(text: Text, pattern: Text) -> Text = or_null!(unambiguous(text, pattern, false)?.find(text)).as_str();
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
/// Nothing can stop a match, which may try each state of the pattern on each byte of the text. So its
/// fuel is burnt beforehand, and is bounded.
const COMPILED_BYTES_PER_UNIT: usize = 8;
const FUEL_MAX: usize = 64 << 20;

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

fn compile(text: &str, pattern: &str, ignores_case: bool) -> Option<(Regex, Survey)> {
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
    let mut sizes = COMPILED_BYTES.into_iter().filter(|&bytes| fuel_for(bytes) <= FUEL_MAX);
    let (regex, bytes) = sizes.find_map(build)?;
    fuel::note(fuel_for(bytes)).then_some((regex, survey))
}

fn is_match(text: &str, pattern: &str, ignores_case: bool) -> Result<bool> {
    Ok(compile(text, pattern, ignores_case).ok_or_else(|| unsupported(pattern))?.0.is_match(text))
}

fn unambiguous(text: &str, pattern: &str, ignores_case: bool) -> Result<Regex> {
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
    checked_size(if repeats { regex.find_iter(text).count() * new.len() } else { 0 })?;
    Ok(regex.replacen(text, usize::from(!repeats), regex_lite::NoExpand(new)).into_owned())
}
