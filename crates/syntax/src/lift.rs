//! Lifts the literals out of simple queries, so that they find their plans without being parsed.
//!
//! A literal may become a parameter only where a parameter means the same:
//!
//! - It follows an operator, a comma, an opening parenthesis or one of a few keywords. That leaves
//!   `date '…'`, `interval '…'` and `LIMIT 10` alone.
//! - It is not in `ORDER BY`, `GROUP BY`, `DISTINCT ON` or a window, where `1` names a column and
//!   expressions are matched with those of the select list; nor in that list, if they follow.
//! - It is not cast to `regclass` or a relative, which is looked up when it is bound.
//! - Its type is part of the shape, and is the one that the parser would give it. The two numbers
//!   whose type changes when a minus sign is folded in are left alone.
//! - It has one type. A string in shorthand such as `BETWEEN` has one for each comparison. Only the binder
//!   can tell: it then fails, or says that the plan needs its literals.
//!
//! Whatever this scanner does not fully understand (comments, `$`, prefixed or continued strings),
//! it declines, and the parser gets the text instead.

use std::fmt::Write;

use conclave_value::{Type, Value};

use crate::lexer::{begins_word, is_space, number_length};
use crate::parser::{expansion, number_literal};

/// Longer statements are seldom repeated, and would crowd others out of a cache.
const TEXT_LENGTH_MAX: usize = 8192;

/// In a shape, the literals stand as bytes from here up, which UTF-8 never uses.
const FIRST_MARKER: u8 = 0xF8;
const MARKED_TYPES: [Type; 4] = [Type::Int4, Type::Int8, Type::Numeric, Type::Unknown];

/// Splits a simple query into statements and lifts their literals out, so that statements which
/// differ only in those share a plan. Keep one for each session: it reuses its buffers.
#[derive(Debug, Default)]
pub struct Lifter {
    shapes: Vec<u8>,
    literals: Vec<Value>,
    /// Where each statement begins in the two lists above, and where the last one ends.
    boundaries: Vec<(usize, usize)>,
}

/// One statement without its literals. A string has become a parameter of [`Type::Unknown`]: once
/// the binder has inferred its type, convert its text with `Value::from_text`.
///
/// If a template fails to parse or to bind, run the original text through [`crate::parse`]
/// instead: that is always right, and gives errors their true positions.
#[derive(Clone, Copy, Debug)]
pub struct Lifted<'a> {
    /// Equal for two statements only if their templates and their literals' types are.
    pub shape: &'a [u8],
    pub literals: &'a [Value],
}

impl Lifted<'_> {
    /// The statement's text with `$1`, `$2`… for the literals, and their types.
    pub fn template(&self) -> (String, Vec<Type>) {
        let (mut text, mut types) = (String::new(), Vec::new());
        for chunk in self.shape.utf8_chunks() {
            text += chunk.valid();
            for marker in chunk.invalid() {
                types.push(MARKED_TYPES[usize::from(marker - FIRST_MARKER)]);
                _ = write!(text, "${}", types.len());
            }
        }
        (text, types)
    }
}

/// A word's first eight bytes in lower case, to be compared in one step.
const fn packed(word: &[u8]) -> u64 {
    let (mut bits, mut index) = (0, 0);
    while index < word.len() && index < 8 {
        bits = bits << 8 | word[index].to_ascii_lowercase() as u64;
        index += 1;
    }
    bits
}

macro_rules! is_one_of {
    ($word:expr, $($candidate:literal)+) => { $($word == const { packed($candidate.as_bytes()) })||+ };
}

/// What the scanner knows of the statement so far.
#[derive(Default)]
struct Surroundings {
    /// The last token, if it was a word.
    word: u64,
    /// Whether a literal could be lifted as the next token.
    expects_operand: bool,
    /// In a clause whose literals stay where they are.
    frozen: bool,
    depth: i32,
    past_where: bool,
    lifted_before_where: bool,
}

impl Surroundings {
    fn see_word(&mut self, word: u64) -> Option<()> {
        self.word = word;
        self.expects_operand =
            is_one_of!(word, "select" "and" "or" "between" "when" "then" "else" "like" "ilike");
        if is_one_of!(word, "order" "group") && self.lifted_before_where {
            return None;
        }
        if is_one_of!(word, "where") && self.depth == 0 {
            (self.frozen, self.past_where) = (false, true);
        }
        self.frozen |= is_one_of!(word, "order" "group" "distinct" "over" "window");
        Some(())
    }

    fn see_symbol(&mut self, symbol: u8) {
        // The parentheses of a type hold no expressions, and a sequence is looked up when bound.
        let after = std::mem::take(&mut self.word);
        self.frozen |= symbol == b'('
            && is_one_of!(after, "numeric" "decimal" "varchar" "char" "character" "varying" "timestamp");
        self.expects_operand = symbol != b')' && !is_one_of!(after, "nextval" "currval" "setval");
        self.depth += i32::from(symbol == b'(') - i32::from(symbol == b')');
    }

    /// Whether to lift the literal that comes next.
    fn see_literal(&mut self) -> bool {
        let lifts = std::mem::take(&mut self.expects_operand) && !self.frozen;
        self.lifted_before_where |= lifts && !self.past_where;
        self.word = 0;
        lifts
    }
}

impl Lifter {
    /// Returns false if the text is not made only of everyday statements (queries, changes of rows,
    /// `CALL`, transaction control), or is very long: then use [`crate::parse`].
    pub fn lift(&mut self, text: &str) -> bool {
        self.shapes.clear();
        self.literals.clear();
        self.boundaries.clear();
        self.boundaries.push((0, 0));
        let mut rest = text;
        while text.len() <= TEXT_LENGTH_MAX {
            rest = &rest[rest.bytes().take_while(|&byte| is_space(byte) || byte == b';').count()..];
            if rest.is_empty() {
                return self.boundaries.len() > 1;
            }
            let Some(length) = self.lift_statement(rest) else { break };
            self.boundaries.push((self.shapes.len(), self.literals.len()));
            rest = &rest[length..];
        }
        false
    }

    /// The statements of the text last lifted.
    pub fn statements(&self) -> impl ExactSizeIterator<Item = Lifted<'_>> {
        self.boundaries.windows(2).map(|pair| Lifted {
            shape: &self.shapes[pair[0].0..pair[1].0],
            literals: &self.literals[pair[0].1..pair[1].1],
        })
    }

    /// Returns the length of the statement that `text` begins with.
    fn lift_statement(&mut self, text: &str) -> Option<usize> {
        let bytes = text.as_bytes();
        let first = packed(&bytes[..word_length(bytes)]);
        if !is_one_of!(first, "call" "select" "insert" "update" "delete" "with" "begin" "start" "commit" "end" "rollback")
        {
            return None;
        }
        let mut surroundings = Surroundings::default();
        let (mut offset, mut copied) = (0, 0);
        loop {
            let rest = &bytes[offset..];
            let (length, is_literal) = match *rest {
                [] | [b';', ..] => break,
                [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => (number_token_length(rest)?, true),
                [b'\'', ..] => (string_length(rest)?, true),
                [byte, ..] if is_space(byte) => (1, false),
                [byte, ..] if begins_word(byte) => {
                    let length = word_length(rest);
                    surroundings.see_word(packed(&rest[..length]))?;
                    (rest.get(length) != Some(&b'\'')).then_some((length, false))?
                }
                [b'"', ..] => {
                    surroundings.see_word(0)?;
                    (rest[1..].iter().position(|&byte| byte == b'"')? + 2, false)
                }
                [b'$', ..] | [b'-', b'-', ..] | [b'/', b'*', ..] | [b'&', b'\'' | b'"', ..] => {
                    return None;
                }
                [symbol, ..] => {
                    surroundings.see_symbol(symbol);
                    (1, false)
                }
            };
            if is_literal
                && surroundings.see_literal()
                && !rest[length..].get(..5).is_some_and(|it| it.eq_ignore_ascii_case(b"::reg"))
                && let Some((value, base)) = literal(&text[offset..offset + length])
            {
                self.shapes.extend_from_slice(&bytes[copied..offset]);
                self.shapes.push(
                    FIRST_MARKER + MARKED_TYPES.iter().position(|&marked| marked == base)? as u8,
                );
                self.literals.push(value);
                copied = offset + length;
            }
            offset += length;
        }
        self.shapes.extend_from_slice(&bytes[copied..offset]);
        Some(offset)
    }
}

fn word_length(text: &[u8]) -> usize {
    text.iter().take_while(|&&byte| begins_word(byte) || byte.is_ascii_digit()).count()
}

fn number_token_length(text: &[u8]) -> Option<usize> {
    let length = number_length(text);
    (!text.get(length).is_some_and(|&next| begins_word(next) || next == b'.')).then_some(length)
}

fn string_length(text: &[u8]) -> Option<usize> {
    let mut length = 0;
    while text.get(length) == Some(&b'\'') {
        length += text[length + 1..].iter().position(|&byte| byte == b'\'')? + 2;
    }
    // Another string might continue this one, and a digit or a letter would stick to its `$1`.
    let is_followed =
        text[length..].trim_ascii_start().starts_with(b"'") || word_length(&text[length..]) > 0;
    (!is_followed).then_some(length)
}

fn literal(token: &str) -> Option<(Value, Type)> {
    match token.strip_prefix('\'').map(|rest| &rest[..rest.len() - 1]) {
        Some(inner) if inner.contains('\'') => {
            Some((Value::text(inner.replace("''", "'")), Type::Unknown))
        }
        Some(inner) => Some((Value::text(inner), Type::Unknown)),
        None if expansion(token) > 0 => None,
        None => match number_literal(token).ok()? {
            (Value::Int(0x8000_0000), _) => None,
            (Value::Numeric(_), _) if token.parse() == Ok(1u64 << 63) => None,
            number => Some(number),
        },
    }
}
