//! `LIKE` and `ILIKE`.

use super::text::{lowercase, lowercase_in};
use super::*;

pub(super) static TABLES: &[&[Function]] = &[LIKE, MISSING];

static LIKE: &[Function] = overloads! {
    "~~"(text: Text, pattern: Text) -> Bool = like(text, pattern)?;
    "~~"(text: Char, pattern: Text) -> Bool = like(text, pattern)?;
    "!~~"(text: Text, pattern: Text) -> Bool = !like(text, pattern)?;
    "!~~"(text: Char, pattern: Text) -> Bool = !like(text, pattern)?;
    "~~*"(text: Text, pattern: Text) -> Bool = like(&lowercase(text), &lowercase(pattern))?;
    "~~*"(text: Char, pattern: Text) -> Bool = like(&lowercase(text), &lowercase(pattern))?;
    "!~~*"(text: Text, pattern: Text) -> Bool = !like(&lowercase(text), &lowercase(pattern))?;
    "!~~*"(text: Char, pattern: Text) -> Bool = !like(&lowercase(text), &lowercase(pattern))?;
    "like_escape"(pattern: Text, escape: Text) -> Text = with_backslashes(pattern, escape)?;
    "prefix of pattern"(pattern: Text) -> Text = pattern.split(['%', '_', '\\']).next().unwrap_or_default();
    "end of prefix"(prefix: Text) -> Text = end_of_prefix(prefix);
};

pub(super) static FOR_NAMES: &[Function] = overloads! {
    "~~*"(text: Text, pattern: Text) -> Bool = like_in_ascii(text, pattern)?;
    "~~*"(text: Char, pattern: Text) -> Bool = like_in_ascii(text, pattern)?;
    "!~~*"(text: Text, pattern: Text) -> Bool = !like_in_ascii(text, pattern)?;
    "!~~*"(text: Char, pattern: Text) -> Bool = !like_in_ascii(text, pattern)?;
};

pub(super) static FOR_VARIABLES: &[Function] = overloads! {
    "~~*"(text: Text, pattern: Text) [context] -> Bool = like_in(context, text, pattern)?;
    "~~*"(text: Char, pattern: Text) [context] -> Bool = like_in(context, text, pattern)?;
    "!~~*"(text: Text, pattern: Text) [context] -> Bool = !like_in(context, text, pattern)?;
    "!~~*"(text: Char, pattern: Text) [context] -> Bool = !like_in(context, text, pattern)?;
};

static MISSING: &[Function] =
    &[Function::missing(&["~~", "!~~", "like_escape"], &[Type::Bytea, Type::Bytea])];

/// One match cannot pause, so it must not be able to occupy a thread for long.
const STEPS_MAX: usize = 4 * VALUE_SIZE_MAX;

fn invalid_escape(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, message)
}

fn like_in(context: &Context, text: &str, pattern: &str) -> Result<bool> {
    like(&lowercase_in(context, text), &lowercase_in(context, pattern))
}

fn like_in_ascii(text: &str, pattern: &str) -> Result<bool> {
    like(&text.to_ascii_lowercase(), &pattern.to_ascii_lowercase())
}

/// Only the latest `%` ever needs to take more text: whatever an earlier one could, so can it.
fn like(text: &str, pattern: &str) -> Result<bool> {
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let mut retry = None;
    for step in 1..=STEPS_MAX {
        if step % fuel::ITEM == 0 {
            fuel::burn(fuel::ITEM)?;
        }
        let Some(next) = text.clone().next() else {
            return Ok(pattern.all(|wanted| wanted == '%'));
        };
        let matched = match pattern.next() {
            Some('%') if pattern.as_str().is_empty() => return Ok(true),
            Some('%') => {
                retry = Some((text.clone(), pattern.clone()));
                continue;
            }
            Some('_') => true,
            Some('\\') => {
                next == pattern.next().ok_or_else(|| {
                    invalid_escape("LIKE pattern must not end with escape character")
                })?
            }
            wanted => wanted == Some(next),
        };
        if matched {
            text.next();
            continue;
        }
        let Some((from, rest)) = &mut retry else { return Ok(false) };
        from.next();
        (text, pattern) = (from.clone(), rest.clone());
    }
    Err(SqlError::new(
        SqlState::PROGRAM_LIMIT_EXCEEDED,
        "LIKE pattern is too complex for a text this long",
    ))
}

/// A text that no key with this prefix comes after.
fn end_of_prefix(prefix: &str) -> String {
    /// It takes more bytes than any key has.
    const BEYOND_KEYS: usize = 1024;
    let mut kept = prefix.trim_end_matches(char::MAX).chars();
    match kept.next_back().and_then(|last| (last..=char::MAX).nth(1)) {
        Some(next) => format!("{}{next}", kept.as_str()),
        None => String::from_iter([char::MAX; BEYOND_KEYS]),
    }
}

pub(super) fn escape_character(escape: &str) -> Result<Option<char>> {
    let mut characters = escape.chars();
    let escape = characters.next();
    if characters.next().is_some() {
        return Err(invalid_escape("invalid escape string")
            .with_hint("Escape string must be empty or one character."));
    }
    Ok(escape)
}

/// Rewrites a pattern that has another escape character, or none.
fn with_backslashes(pattern: &str, escape: &str) -> Result<String> {
    let (escape, mut rewritten) = (escape_character(escape)?, String::new());
    let mut escaped = false;
    for next in pattern.chars() {
        let escapes = !escaped && Some(next) == escape;
        if escapes || (!escaped && next == '\\') {
            rewritten.push('\\');
        }
        if !escapes {
            rewritten.push(next);
        }
        escaped = escapes;
    }
    Ok(rewritten)
}
