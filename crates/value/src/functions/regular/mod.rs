//! The functions and operators of regular expressions.
//!
//! `regex-automata` makes the automata. The syntax and the choice among matches are PostgreSQL's, and so are our own.

mod automaton;
mod former;
mod matcher;
mod syntax;

use std::rc::Rc;

use self::matcher::Regex;
use self::syntax::Options;
use super::*;
use crate::Reading;

pub(super) static TABLES: &[&[Function]] = &[CURRENT[0], CURRENT[1], SIMILAR];

static SIMILAR: &[Function] = overloads! {
    "similar_to_escape"(pattern: Text) -> Text = of_similar(pattern, "\\")?;
    "similar_to_escape"(pattern: Text, escape: Text) -> Text = of_similar(pattern, escape)?;
};

const TEXTS: Type = Type::Array(&Type::Text);

/// It takes a text, a pattern and perhaps flags.
const fn list(
    names: &'static [&'static str],
    has_flags: bool,
    body: fn(&[Value], &Context) -> Result<Value>,
) -> Function {
    let parameters: &[Type] = if has_flags { &[Type::Text; 3] } else { &[Type::Text; 2] };
    Function::new(names, parameters, TEXTS, Body::Strict(body))
}

/// All the functions whose second argument is a pattern, as they read it under one [`Reading`].
macro_rules! tables {
    ($reading:expr) => {
        &[overloads! {
            "~"(text: Text, pattern: Text) -> Bool = is_match($reading, text, pattern, "")?;
            "~"(text: Char, pattern: Text) -> Bool = is_match($reading, text, pattern, "")?;
            "!~"(text: Text, pattern: Text) -> Bool = !is_match($reading, text, pattern, "")?;
            "!~"(text: Char, pattern: Text) -> Bool = !is_match($reading, text, pattern, "")?;
            "~*"(text: Text, pattern: Text) -> Bool = is_match($reading, text, pattern, "i")?;
            "~*"(text: Char, pattern: Text) -> Bool = is_match($reading, text, pattern, "i")?;
            "!~*"(text: Text, pattern: Text) -> Bool = !is_match($reading, text, pattern, "i")?;
            "!~*"(text: Char, pattern: Text) -> Bool = !is_match($reading, text, pattern, "i")?;
            "regexp_like"(text: Text, pattern: Text) -> Bool = is_match($reading, text, pattern, "")?;
            "regexp_like"(text: Text, pattern: Text, flags: Text) -> Bool = is_match($reading, text, pattern, flags)?;
            "substring"(text: Text, pattern: Text) -> Text = or_null!(part($reading, text, pattern, [1, 1], "", None)?);
            "substring"(text: Text, pattern: Text, escape: Text) -> Text =
                or_null!(part($reading, text, &of_similar(pattern, escape)?, [1, 1], "", None)?);
            "regexp_substr"(text: Text, pattern: Text) -> Text = or_null!(part($reading, text, pattern, [1, 1], "", Some(0))?);
            "regexp_substr"(text: Text, pattern: Text, start: Int4) -> Text =
                or_null!(part($reading, text, pattern, [start, 1], "", Some(0))?);
            "regexp_substr"(text: Text, pattern: Text, start: Int4, nth: Int4) -> Text =
                or_null!(part($reading, text, pattern, [start, nth], "", Some(0))?);
            "regexp_substr"(text: Text, pattern: Text, start: Int4, nth: Int4, flags: Text) -> Text =
                or_null!(part($reading, text, pattern, [start, nth], flags, Some(0))?);
            "regexp_substr"(text: Text, pattern: Text, start: Int4, nth: Int4, flags: Text, group: Int4) -> Text =
                or_null!(part($reading, text, pattern, [start, nth], flags, Some(group))?);
            "regexp_count"(text: Text, pattern: Text) -> Int4 = count($reading, text, pattern, 1, "")?;
            "regexp_count"(text: Text, pattern: Text, start: Int4) -> Int4 = count($reading, text, pattern, start, "")?;
            "regexp_count"(text: Text, pattern: Text, start: Int4, flags: Text) -> Int4 = count($reading, text, pattern, start, flags)?;
            "regexp_replace"(text: Text, pattern: Text, new: Text) -> Text = replace($reading, text, pattern, new, (1, None), "")?;
            "regexp_replace"(text: Text, pattern: Text, new: Text, flags: Text) -> Text =
                replace($reading, text, pattern, new, (1, None), flags)?;
            "regexp_replace"(text: Text, pattern: Text, new: Text, start: Int4) -> Text =
                replace($reading, text, pattern, new, (start, None), "")?;
            "regexp_replace"(text: Text, pattern: Text, new: Text, start: Int4, nth: Int4) -> Text =
                replace($reading, text, pattern, new, (start, Some(nth)), "")?;
            "regexp_replace"(text: Text, pattern: Text, new: Text, start: Int4, nth: Int4, flags: Text) -> Text =
                replace($reading, text, pattern, new, (start, Some(nth)), flags)?;
        }, &[
            list(&["regexp_match"], false, |it, _| first_groups($reading, it)),
            list(&["regexp_match"], true, |it, _| first_groups($reading, it)),
            list(&["regexp_matches"], false, |it, _| all_groups($reading, it)).yielding(&[("", TEXTS)]),
            list(&["regexp_matches"], true, |it, _| all_groups($reading, it)).yielding(&[("", TEXTS)]),
            list(&["regexp_split_to_array"], false, |it, _| split($reading, it)),
            list(&["regexp_split_to_array"], true, |it, _| split($reading, it)),
            list(&["regexp_split_to_table"], false, |it, _| split($reading, it)).yielding(&[("", Type::Text)]),
            list(&["regexp_split_to_table"], true, |it, _| split($reading, it)).yielding(&[("", Type::Text)]),
        ]]
    };
}

static CURRENT: &[&[Function]; 2] = tables!(Reading::Current);
static FORGIVING: &[&[Function]; 2] = tables!(Reading::Forgiving);
static OF_0_6: &[&[Function]; 2] = tables!(Reading::Of0_6);
static OF_0_5: &[&[Function]; 2] = tables!(Reading::Of0_5);

fn invalid(message: String) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

fn at_least(least: i64, name: &str, value: i64) -> Result<usize> {
    let invalid = || invalid(format!("invalid value for parameter \"{name}\": {value}"));
    usize::try_from(value).ok().filter(|_| value >= least).ok_or_else(invalid)
}

/// Where the character with this number is, or the end if that is just one beyond.
fn offset_of(text: &str, start: i64) -> Result<Option<usize>> {
    let offsets = text.char_indices().map(|it| it.0).chain([text.len()]);
    Ok(offsets.into_iter().nth(at_least(1, "start", start)? - 1))
}

fn compile(
    reading: Reading,
    text: &str,
    pattern: &str,
    flags: &str,
    keeps_groups: bool,
) -> Result<Rc<Regex>> {
    let mut options = Options::of(reading);
    options.keeps_groups = keeps_groups;
    for flag in flags.chars() {
        if !options.set(flag)? {
            return Err(invalid(format!("invalid regular expression option: \"{flag}\"")));
        }
    }
    Regex::for_text(text, pattern, options)
}

fn is_match(reading: Reading, text: &str, pattern: &str, flags: &str) -> Result<bool> {
    Ok(compile(reading, text, pattern, flags, false)?.is_match(text))
}

fn count(reading: Reading, text: &str, pattern: &str, start: i64, flags: &str) -> Result<usize> {
    let from = offset_of(text, start)?;
    Ok(compile(reading, text, pattern, flags, false)?.find_all(text, from).count())
}

/// What a `group` has of the `nth` match. Without one it is the first, if the pattern has any.
fn part<'t>(
    reading: Reading,
    text: &'t str,
    pattern: &str,
    [start, nth]: [i64; 2],
    flags: &str,
    group: Option<i64>,
) -> Result<Option<&'t str>> {
    let (from, nth) = (offset_of(text, start)?, at_least(1, "n", nth)?);
    let group = at_least(0, "subexpr", group.unwrap_or(1))?;
    let regex = compile(reading, text, pattern, flags, group > 0 && pattern.contains('('))?;
    let Some(found) = regex.find_all(text, from).nth(nth - 1) else { return Ok(None) };
    let group = if (group, regex.group_count) == (1, 0) { 0 } else { group };
    Ok(regex.captures(text, found).get(group).cloned().flatten().map(|it| &text[it]))
}

/// An `nth` of 0 is every match.
fn replace(
    reading: Reading,
    text: &str,
    pattern: &str,
    new: &str,
    (start, nth): (i64, Option<i64>),
    flags: &str,
) -> Result<String> {
    let from = offset_of(text, start)?;
    let nth = at_least(0, "n", nth.unwrap_or((!flags.contains('g')).into()))?;
    let uses_groups = new.as_bytes().windows(2).any(|it| matches!(it, [b'\\', b'1'..=b'9']));
    let regex = compile(reading, text, pattern, &flags.replace('g', ""), uses_groups)?;
    let wanted = regex.find_all(text, from).skip(nth.saturating_sub(1));
    let (mut replaced, mut done) = (String::new(), 0);
    for found in wanted.take(if nth == 0 { usize::MAX } else { 1 }) {
        replaced += &text[std::mem::replace(&mut done, found.end)..found.start];
        let (captures, mut rest) = (regex.captures(text, found), new);
        let group = |number: u8| captures.get(usize::from(number)).cloned().flatten();
        fuel::burn(new.len())?;
        while let Some((before, after)) = rest.split_once('\\') {
            let (meant, length) = match after.as_bytes() {
                [b'&', ..] => (group(0).map_or("", |it| &text[it]), 1),
                [digit @ b'1'..=b'9', ..] => (group(digit - b'0').map_or("", |it| &text[it]), 1),
                other => ("\\", usize::from(other.starts_with(b"\\"))),
            };
            checked_size(replaced.len() + before.len() + meant.len())?;
            replaced.extend([before, meant]);
            rest = &after[length..];
        }
        checked_size(replaced.len() + rest.len())?;
        replaced += rest;
    }
    Ok(replaced + &text[done..])
}

fn texts_of(arguments: &[Value]) -> [&str; 3] {
    [0, 1, 2].map(|at| arguments.get(at).and_then(Value::as_str).unwrap_or_default())
}

/// For each of so many matches, an array of its groups, or of itself if the pattern has none.
fn groups(reading: Reading, [text, pattern, flags]: [&str; 3], count: usize) -> Result<Vec<Value>> {
    let (regex, mut bytes) = (compile(reading, text, pattern, flags, pattern.contains('('))?, 0);
    let list = |found| {
        let captures = regex.captures(text, found).into_iter().skip(regex.group_count.min(1));
        let texts = captures.map(|it| {
            bytes =
                checked_size(bytes + size_of::<Value>() + it.as_ref().map_or(0, |it| it.len()))?;
            Ok(it.map_or(Value::Null, |it| Value::text(&text[it])))
        });
        Value::array(texts.collect::<Result<_>>()?)
    };
    regex.find_all(text, Some(0)).take(count).map(list).collect()
}

fn first_groups(reading: Reading, arguments: &[Value]) -> Result<Value> {
    Ok(groups(reading, texts_of(arguments), 1)?.pop().unwrap_or_default())
}

fn all_groups(reading: Reading, arguments: &[Value]) -> Result<Value> {
    let [text, pattern, flags] = texts_of(arguments);
    let count = if flags.contains('g') { usize::MAX } else { 1 };
    groups(reading, [text, pattern, &flags.replace('g', "")], count).map(Value::list)
}

/// An empty match does not count at either end, nor right after another.
fn split(reading: Reading, arguments: &[Value]) -> Result<Value> {
    let [text, pattern, flags] = texts_of(arguments);
    let (mut pieces, mut done) = (Vec::new(), 0);
    for found in compile(reading, text, pattern, flags, false)?.find_all(text, Some(0)) {
        if found.start < text.len() && found.end > done {
            pieces.push(Value::text(&text[std::mem::replace(&mut done, found.end)..found.start]));
        }
    }
    pieces.push(Value::text(&text[done..]));
    Value::array(pieces)
}

/// The regular expression for a pattern of `SIMILAR TO`. What is between its two escaped quotes is its one group.
fn of_similar(pattern: &str, escape: &str) -> Result<String> {
    let escape = super::pattern::escape_character(escape)?;
    let (mut regex, mut letters) = ("^(?:".to_owned(), pattern.chars());
    let mut separators = ["){1,1}?(", "){1,1}(?:"].into_iter();
    // How deep in brackets it is, and how far: 1 at their start, 2 after a `^`, 3 once a `]` closes them.
    let (mut depth, mut place) = (0, 0);
    fuel::burn(pattern.len())?;
    while let Some(letter) = letters.next() {
        match letter {
            _ if Some(letter) == escape => match letters.next() {
                Some('"') if depth == 0 => {
                    regex += separators.next().ok_or_else(|| {
                        let message = "SQL regular expression may not contain more than two escape-double-quote separators";
                        SqlError::new(SqlState::INVALID_USE_OF_ESCAPE_CHARACTER, message)
                    })?
                }
                Some(next) => {
                    regex.extend(['\\', next]);
                    place = 3;
                }
                None => {}
            },
            _ if depth > 0 => {
                regex.extend((letter == '\\').then_some('\\').into_iter().chain([letter]));
                (depth, place) = match letter {
                    ']' if place > 2 => (depth - 1, place),
                    '[' => (depth + 1, 3),
                    '^' => (depth, place + 1),
                    _ => (depth, 3),
                };
            }
            '[' => {
                regex.push('[');
                (depth, place) = (1, 1);
            }
            '%' => regex += ".*",
            '_' => regex.push('.'),
            '(' => regex += "(?:",
            '\\' | '.' | '^' | '$' => regex.extend(['\\', letter]),
            _ => regex.push(letter),
        }
    }
    Ok(regex + ")$")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_pattern_is_matched_with_a_long_text_and_can_be_stopped() {
        let text = "x".repeat(100_000) + &"aé".repeat(300) + "b";
        assert_eq!(is_match(Reading::Current, &text, "(aé){250}b$", ""), Ok(true));
        assert_eq!(is_match(Reading::Current, &text, "(aé){250}c", ""), Ok(false));
        assert_eq!(
            replace(Reading::Current, &text, "x{1,250}", "", (1, None), "g").unwrap(),
            text[100_000..]
        );
        fuel::take();
        assert_eq!(
            fuel::within(1 << 20, || is_match(Reading::Current, &text, ".{250}c", "")),
            None
        );
        assert!(fuel::take() < 2 << 20);
    }

    #[test]
    fn dividing_a_match_among_its_groups_can_be_stopped() {
        let text = "a".repeat(100_000);
        fuel::take();
        let divide = || part(Reading::Current, &text, "(a|a.*b)*", [1, 1], "", None);
        assert_eq!(fuel::within(64 << 20, divide), None);
        assert!(fuel::take() < 65 << 20);
    }

    #[test]
    fn a_kept_pattern_burns_what_a_new_one_does() {
        let burnt =
            || is_match(Reading::Current, "DE89", "^[A-Z]{2}[0-9]{2}$", "").map(|_| fuel::take());
        fuel::take();
        assert_eq!(burnt(), burnt());
    }
}
