//! From text to tokens.

use conclave_value::{Result, SqlError, SqlState, Text, client_text, fuel};

/// In bytes. A longer name is cut.
pub const NAME_LENGTH_MAX: usize = 63;

/// Bounds the memory that one message can make the parser take.
pub(crate) const TOKENS_MAX: usize = 1 << 20;

/// What it takes to make a token and its part of the tree, beside the looks at it.
const TOKEN_FUEL: usize = 64;

/// Whether the work on a text burns fuel, and so can be stopped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pace {
    Free,
    Counted,
}

impl Pace {
    #[inline]
    pub fn burn(self, units: usize) -> Result<()> {
        if self == Self::Counted { fuel::burn(units) } else { Ok(()) }
    }

    /// Where nothing can fail. The next [`Pace::burn`] will.
    #[inline]
    pub fn note(self, units: usize) {
        _ = self == Self::Counted && fuel::note(units);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// A keyword or a name, in lower case.
    Word,
    QuotedName,
    /// With its quotes and escapes undone.
    String,
    /// `B'…'` or `X'…'`. Its text is the letter and the digits.
    Bits,
    Number,
    /// The digits after a `$`.
    Parameter,
    Operator,
    Punctuation,
    End,
}

#[derive(Clone, Debug)]
pub(crate) struct Token {
    pub kind: Kind,
    pub text: Text,
    /// In bytes.
    pub start: u32,
    pub end: u32,
    /// In characters, counted from 1.
    pub position: u32,
}

pub(crate) fn syntax_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::SYNTAX_ERROR, message)
}

pub(crate) fn too_complex(what: &str) -> SqlError {
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, format!("the statement {what}"))
}

pub(crate) const fn begins_word(byte: u8) -> bool {
    byte.is_ascii_alphabetic() || byte == b'_' || byte >= 0x80
}

pub(crate) const fn is_space(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t' | b'\n' | b'\r' | 0x0C)
}

fn is_operator(byte: u8) -> bool {
    b"+-*/<>=~!@#%^&|`?".contains(&byte)
}

/// The length of the number that `text` begins with.
pub(crate) fn number_length(text: &[u8]) -> usize {
    let digits_from =
        |from: usize| from + text[from..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    let mut end = digits_from(0);
    if text.get(end) == Some(&b'.') && text.get(end + 1) != Some(&b'.') {
        end = digits_from(end + 1);
    }
    match text[end..] {
        [b'e' | b'E', b'0'..=b'9', ..] | [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] => {
            digits_from(end + 2)
        }
        _ => end,
    }
}

/// The last token is always of [`Kind::End`].
pub(crate) fn tokenize(source: &str, pace: Pace) -> Result<Vec<Token>> {
    if u32::try_from(source.len()).is_err() {
        return Err(too_complex("is too long"));
    }
    let mut lexer = Lexer { source, offset: 0 };
    let mut tokens = Vec::with_capacity(32);
    let (mut position, mut counted) = (1, 0);
    while tokens.len() < TOKENS_MAX {
        let skipped = lexer.skip_space();
        let start = lexer.offset;
        position += source[counted..start].chars().count() as u32;
        counted = start;
        let (kind, text) =
            skipped.and_then(|()| lexer.token()).map_err(|error| error.at(position))?;
        pace.burn(TOKEN_FUEL + lexer.offset - start)?;
        tokens.push(Token { kind, text, start: start as u32, end: lexer.offset as u32, position });
        if kind == Kind::End {
            return Ok(tokens);
        }
    }
    Err(too_complex("is too long"))
}

/// The tokens before the end or the first error, for a text that may have been cut. They have no positions.
pub(crate) fn leading_tokens(source: &str) -> Vec<Token> {
    let mut lexer = Lexer { source, offset: 0 };
    let next = || {
        lexer.skip_space().ok()?;
        let start = lexer.offset as u32;
        let (kind, text) = lexer.token().ok().filter(|it| it.0 != Kind::End)?;
        Some(Token { kind, text, start, end: lexer.offset as u32, position: 0 })
    };
    std::iter::from_fn(next).collect()
}

struct Lexer<'a> {
    source: &'a str,
    offset: usize,
}

impl<'a> Lexer<'a> {
    fn rest(&self) -> &'a [u8] {
        &self.source.as_bytes()[self.offset..]
    }

    fn take(&mut self, length: usize) -> &'a str {
        self.offset += length;
        &self.source[self.offset - length..self.offset]
    }

    fn take_while(&mut self, belongs: impl Fn(u8) -> bool) -> &'a str {
        self.take(self.rest().iter().take_while(|&&byte| belongs(byte)).count())
    }

    fn skip_line_comments(&mut self) {
        self.take_while(is_space);
        while self.rest().starts_with(b"--") {
            self.take_while(|byte| byte != b'\n' && byte != b'\r');
            self.take_while(is_space);
        }
    }

    fn skip_space(&mut self) -> Result<()> {
        self.skip_line_comments();
        while self.rest().starts_with(b"/*") {
            let (mut rest, mut depth) = (&self.rest()[2..], 1);
            while depth > 0 {
                (rest, depth) = match rest {
                    [b'/', b'*', rest @ ..] => (rest, depth + 1),
                    [b'*', b'/', rest @ ..] => (rest, depth - 1),
                    [_, rest @ ..] => (rest, depth),
                    [] => return Err(syntax_error("unterminated /* comment")),
                };
            }
            self.offset = self.source.len() - rest.len();
            self.skip_line_comments();
        }
        Ok(())
    }

    fn token(&mut self) -> Result<(Kind, Text)> {
        Ok(match *self.rest() {
            [] => (Kind::End, Text::new()),
            [b'\'', ..] => (Kind::String, self.string(false)?),
            [b'e' | b'E', b'\'', ..] => {
                self.take(1);
                (Kind::String, self.string(true)?)
            }
            [radix @ (b'b' | b'B' | b'x' | b'X'), b'\'', ..] => {
                self.take(1);
                (Kind::Bits, format!("{}{}", char::from(radix), self.string(false)?).into())
            }
            [b'n' | b'N', b'\'', ..] | [b'u' | b'U', b'&', b'\'' | b'"', ..] => {
                return Err(SqlError::unsupported("a national or Unicode string"));
            }
            [b'"', ..] => (Kind::QuotedName, self.quoted_name()?),
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => {
                (Kind::Number, self.digits(number_length(self.rest()))?)
            }
            [b'$', b'0'..=b'9', ..] => {
                self.take(1);
                (
                    Kind::Parameter,
                    self.digits(
                        self.rest().iter().take_while(|byte| byte.is_ascii_digit()).count(),
                    )?,
                )
            }
            [b'$', ..] => (Kind::String, self.dollar_quoted()?),
            [b':', b':' | b'=', ..] | [b'.', b'.', ..] => (Kind::Punctuation, self.take(2).into()),
            [first, ..] if begins_word(first) => {
                let word = self
                    .take_while(|byte| begins_word(byte) || byte.is_ascii_digit() || byte == b'$');
                (Kind::Word, shortened(word).to_ascii_lowercase())
            }
            [first, ..] if is_operator(first) => match self.operator() {
                "=>" => (Kind::Punctuation, "=>".into()),
                "!=" => (Kind::Operator, "<>".into()),
                symbol => (Kind::Operator, symbol.into()),
            },
            _ => (Kind::Punctuation, self.take(1).into()),
        })
    }

    fn digits(&mut self, length: usize) -> Result<Text> {
        let digits = self.take(length);
        if self.rest().first().copied().is_some_and(begins_word) {
            return Err(syntax_error(format!(
                "trailing junk after numeric literal at or near \"{digits}\""
            )));
        }
        Ok(digits.into())
    }

    /// An operator ends where a comment begins, and leaves signs at its end to what follows
    /// (`a*-1`) unless it has a character that no standard operator has.
    fn operator(&mut self) -> &'a str {
        let rest = self.rest();
        let continues = |index: &usize| {
            is_operator(rest[*index])
                && !matches!(rest[*index..], [b'-', b'-', ..] | [b'/', b'*', ..])
        };
        let mut length = (0..rest.len().min(NAME_LENGTH_MAX)).take_while(continues).count();
        if rest[..length].iter().all(|byte| b"+-*/<>=".contains(byte)) {
            while length > 1 && matches!(rest[length - 1], b'+' | b'-') {
                length -= 1;
            }
        }
        self.take(length)
    }

    fn quoted_name(&mut self) -> Result<Text> {
        let start = self.offset;
        while self.rest().starts_with(b"\"") {
            self.take(1);
            self.take_while(|byte| byte != b'"');
            if self.rest().is_empty() {
                return Err(syntax_error("unterminated quoted identifier"));
            }
            self.take(1);
        }
        match &self.source[start + 1..self.offset - 1] {
            "" => Err(syntax_error("zero-length delimited identifier")),
            name => Ok(shortened(&name.replace("\"\"", "\""))),
        }
    }

    fn dollar_quoted(&mut self) -> Result<Text> {
        let tag_length = self.rest()[1..]
            .iter()
            .take_while(|&&byte| begins_word(byte) || byte.is_ascii_digit())
            .count();
        if self.rest().get(tag_length + 1) != Some(&b'$') {
            return Err(syntax_error("syntax error at or near \"$\""));
        }
        let delimiter = self.take(tag_length + 2);
        let length = self.source[self.offset..]
            .find(delimiter)
            .ok_or_else(|| syntax_error("unterminated dollar-quoted string"))?;
        Ok(self.take(length + delimiter.len())[..length].into())
    }

    fn string(&mut self, has_escapes: bool) -> Result<Text> {
        let mut bytes = Vec::new();
        self.offset += 1;
        loop {
            match *self.rest() {
                [] => return Err(syntax_error("unterminated quoted string")),
                [b'\'', b'\'', ..] => {
                    bytes.push(b'\'');
                    self.offset += 2;
                }
                [b'\'', ..] if self.string_continues() => {}
                [b'\'', ..] => return client_text(&bytes).map(Text::from),
                [b'\\', _, ..] if has_escapes => self.escape(&mut bytes)?,
                [byte, ..] => {
                    bytes.push(byte);
                    self.offset += 1;
                }
            }
        }
    }

    /// Takes a closing quote, and also the next opening one if a line break lies between them.
    fn string_continues(&mut self) -> bool {
        self.offset += 1;
        let end = self.offset;
        self.skip_line_comments();
        let continues =
            self.rest().starts_with(b"'") && self.source[end..self.offset].contains(['\n', '\r']);
        self.offset = if continues { self.offset + 1 } else { end };
        continues
    }

    fn escape(&mut self, bytes: &mut Vec<u8>) -> Result<()> {
        match *self.rest() {
            [_, b'0'..=b'7', ..] => bytes.push(self.escaped_number(1, 3, 8).0 as u8),
            [_, b'x', digit, ..] if digit.is_ascii_hexdigit() => {
                bytes.push(self.escaped_number(2, 2, 16).0 as u8)
            }
            [_, b'u' | b'U', ..] => {
                let code = match self.code_point()? {
                    high @ 0xD800..0xDC00 if matches!(self.rest(), [b'\\', b'u' | b'U', ..]) => {
                        match self.code_point()? {
                            low @ 0xDC00..0xE000 => 0x10000 + ((high & 0x3FF) << 10 | low & 0x3FF),
                            _ => high,
                        }
                    }
                    code => code,
                };
                let character = char::from_u32(code)
                    .filter(|_| code != 0)
                    .ok_or_else(|| syntax_error("invalid Unicode escape value"))?;
                bytes.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
            }
            _ => {
                bytes.push(match self.rest()[1] {
                    b'b' => 8,
                    b'f' => 12,
                    b'n' => b'\n',
                    b'r' => b'\r',
                    b't' => b'\t',
                    other => other,
                });
                self.offset += 2;
            }
        }
        Ok(())
    }

    fn code_point(&mut self) -> Result<u32> {
        let wanted = if self.rest()[1] == b'u' { 4 } else { 8 };
        match self.escaped_number(2, wanted, 16) {
            (code, length) if length == wanted => Ok(code),
            _ => Err(SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape")),
        }
    }

    /// The value of the digits after a prefix, and how many there were.
    fn escaped_number(&mut self, prefix: usize, digits_max: usize, radix: u32) -> (u32, usize) {
        let digits = self.rest()[prefix..]
            .iter()
            .take(digits_max)
            .map_while(|&digit| char::from(digit).to_digit(radix));
        let (value, length) =
            digits.fold((0, 0), |(value, length), digit| (value * radix + digit, length + 1));
        self.offset += prefix + length;
        (value, length)
    }
}

fn shortened(name: &str) -> Text {
    name[..name.floor_char_boundary(NAME_LENGTH_MAX)].into()
}
