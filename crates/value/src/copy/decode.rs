//! From the data of `COPY FROM` to rows.

use std::ops::Range;

use super::{CopyFormat, CopyOptions, ESCAPES, Force, SIGNATURE};
use crate::{
    Cast, Coercion, Context, DeclaredType, Encoding, Result, SqlError, SqlState, Type,
    VALUE_SIZE_MAX, Value, client_text,
};

/// Turns the client's data, cut anywhere, into rows.
pub struct CopyDecoder {
    options: CopyOptions,
    table: String,
    columns: Vec<Column>,
    buffer: Vec<u8>,
    /// Where the next row begins in `buffer`.
    start: usize,
    /// How far past `start` the line is known not to end, and whether a quote is open there. A
    /// long line is thus searched once, however many messages it comes in.
    searched: usize,
    quoted: bool,
    line_number: u64,
    /// The byte that ends lines, once the first has shown it.
    newline: Option<u8>,
    /// Likewise, whether a carriage return comes before that.
    has_returns: Option<bool>,
    encoding: Encoding,
    awaits_header: bool,
    input_ended: bool,
    saw_end_marker: bool,
    /// A field with its quotes and escapes undone.
    scratch: Vec<u8>,
}

struct Column {
    name: String,
    base: Type,
    modifier: Cast,
    is_never_null: bool,
    is_null_if_quoted: bool,
}

fn malformed(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}

impl CopyDecoder {
    pub fn new(
        options: CopyOptions,
        table: &str,
        columns: Vec<(String, DeclaredType)>,
        context: &Context,
    ) -> Result<Self> {
        options.require_columns(&columns)?;
        let column = |(name, declared): (String, DeclaredType)| {
            let modifier = Cast::find(declared.base, declared, Coercion::Assignment)
                .expect("a type can be cast to itself");
            let [is_never_null, is_null_if_quoted] =
                [Force::NotNull, Force::Null].map(|it| options.forces(it, &name));
            Column { name, base: declared.base, modifier, is_never_null, is_null_if_quoted }
        };
        Ok(Self {
            columns: columns.into_iter().map(column).collect(),
            encoding: options.encoding_in(context)?,
            newline: None,
            has_returns: None,
            awaits_header: options.header || options.format == CopyFormat::Binary,
            options,
            table: table.into(),
            buffer: Vec::new(),
            start: 0,
            searched: 0,
            quoted: false,
            line_number: 0,
            input_ended: false,
            saw_end_marker: false,
            scratch: Vec::new(),
        })
    }

    /// To be called only when [`Self::next_row`] has asked for more.
    pub fn push(&mut self, data: &[u8]) -> Result<()> {
        self.buffer.drain(..std::mem::take(&mut self.start));
        if self.buffer.len() > 2 * VALUE_SIZE_MAX {
            return Err(SqlError::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                "a row of COPY data is too long",
            ));
        }
        match self.encoding {
            _ if self.saw_end_marker => {}
            Encoding::Utf8 => self.buffer.extend_from_slice(data),
            // Each of its characters is one byte, so it can be cut anywhere too.
            other => self.buffer.extend_from_slice(other.decode(data)?.as_bytes()),
        }
        Ok(())
    }

    /// How much of the data it has yet to decode.
    pub fn pending_bytes(&self) -> usize {
        self.buffer.len() - self.start
    }

    /// No more data will come. Call `next_row` again: the last line may lack its newline.
    pub fn finish(&mut self) {
        self.input_ended = true;
    }

    /// Replaces `row` with the next one, cast to the columns' types. False if more data is needed.
    pub fn next_row(&mut self, row: &mut Vec<Value>, context: &Context) -> Result<bool> {
        row.clear();
        let found = match self.options.format {
            _ if self.saw_end_marker => Ok(false),
            CopyFormat::Binary => self.next_binary_row(row, context),
            _ => self.next_text_row(row, context),
        };
        found.map_err(|error| {
            let column = self
                .columns
                .get(row.len())
                .filter(|_| error.state != SqlState::BAD_COPY_FILE_FORMAT);
            let column =
                column.map(|column| format!(", column {}", column.name)).unwrap_or_default();
            error.with_context(format_args!(
                "COPY {}, line {}{column}",
                self.table, self.line_number
            ))
        })
    }

    fn next_text_row(&mut self, row: &mut Vec<Value>, context: &Context) -> Result<bool> {
        while let Some(line) = self.next_line()? {
            // Without a newline it is data in CSV, and otherwise a mistake.
            if &self.buffer[line.clone()] == b"\\." && line.end < self.start {
                self.saw_end_marker = true;
                break;
            }
            if !std::mem::take(&mut self.awaits_header) {
                return self.read_fields(line, row, context).map(|()| true);
            }
            self.check_header(line)?;
        }
        // A file that was cut to nothing has an empty header.
        if (self.input_ended || self.saw_end_marker) && std::mem::take(&mut self.awaits_header) {
            self.line_number = 1;
            self.check_header(0..0)?;
        }
        Ok(false)
    }

    fn check_header(&mut self, line: Range<usize>) -> Result<()> {
        let (mut rest, mut names) =
            (Some(&self.buffer[line]).filter(|_| self.options.matches_header), self.columns.iter());
        while let Some(line) = rest {
            self.scratch.clear();
            let length = match self.options.format {
                CopyFormat::Csv => unquote(line, &self.options, &mut self.scratch)?,
                _ => unescape(line, self.options.delimiter, &mut self.scratch)?,
            };
            rest = line.get(length + 1..);
            if names.next().is_none_or(|it| it.name.as_bytes() != self.scratch)
                || rest.is_none() != (names.len() == 0)
            {
                return Err(malformed(format!(
                    "the header line does not match the columns at \"{}\"",
                    String::from_utf8_lossy(&self.scratch)
                )));
            }
        }
        Ok(())
    }

    fn next_line(&mut self) -> Result<Option<Range<usize>>> {
        let start = self.start;
        let (end, next) = match self.find_newline() {
            Some(offset) => (start + offset, start + offset + 1),
            None if self.input_ended && start < self.buffer.len() => {
                (self.buffer.len(), self.buffer.len())
            }
            None => return Ok(None),
        };
        (self.start, self.searched) = (next, 0);
        self.line_number += 1;
        if self.quoted {
            return Err(malformed("unterminated CSV quoted field"));
        }
        let is_escaped = |line: &[u8]| {
            self.options.format != CopyFormat::Csv
                && line.iter().rev().take_while(|&&it| it == b'\\').count() % 2 == 1
        };
        let has_return =
            self.buffer[start..end].strip_suffix(b"\r").is_some_and(|it| !is_escaped(it));
        if end < next && *self.has_returns.get_or_insert(has_return) != has_return {
            return Err(malformed("this line does not end as the first does"));
        }
        Ok(Some(start..end - usize::from(has_return)))
    }

    fn find_newline(&mut self) -> Option<usize> {
        let is_csv = self.options.format == CopyFormat::Csv;
        let (quote, escape) =
            if is_csv { (self.options.quote, self.options.escape) } else { (b'\\', b'\\') };
        let data = &self.buffer[self.start..];
        let search = |rest: &[u8]| match self.newline {
            Some(newline) => memchr::memchr3(newline, quote, escape, rest),
            None => rest.iter().position(|it| [b'\n', b'\r', quote, escape].contains(it)),
        };
        while let Some(offset) = search(&data[self.searched..]) {
            self.searched += offset;
            let (byte, next) = (data[self.searched], data.get(self.searched + 1));
            if byte == b'\r' && next.is_none() && !self.input_ended {
                return None;
            } else if !self.quoted && (byte == b'\n' || (byte == b'\r' && next != Some(&b'\n'))) {
                self.newline = Some(byte);
                return Some(self.searched);
            }
            if byte == escape && (!is_csv || (self.quoted && escape != quote)) {
                // What an escape protects has to be here before it can be passed over.
                data.get(self.searched + 1)?;
                self.searched += 1;
            } else if byte == quote {
                self.quoted = !self.quoted;
            }
            self.searched += 1;
        }
        self.searched = data.len();
        None
    }

    fn read_fields(
        &mut self,
        line: Range<usize>,
        row: &mut Vec<Value>,
        context: &Context,
    ) -> Result<()> {
        let mut rest =
            Some(&self.buffer[line]).filter(|line| !line.is_empty() || !self.columns.is_empty());
        for column in &self.columns {
            let line = rest
                .ok_or_else(|| malformed(format!("missing data for column \"{}\"", column.name)))?;
            self.scratch.clear();
            let length = match self.options.format {
                CopyFormat::Csv => unquote(line, &self.options, &mut self.scratch)?,
                _ => unescape(line, self.options.delimiter, &mut self.scratch)?,
            };
            rest = line.get(length + 1..);
            // A wide number burns fuel, but does not stop for the lack of it.
            crate::fuel::burn(0)?;
            let null = self.options.null.as_bytes();
            let is_null = if &line[..length] == null {
                !column.is_never_null
            } else {
                column.is_null_if_quoted && self.scratch == null
            };
            row.push(if is_null {
                Value::Null
            } else {
                column.modifier.apply(
                    Value::from_text(column.base, client_text(&self.scratch)?, context)?,
                    context,
                )?
            });
        }
        if rest.is_some() {
            Err(malformed("extra data after last expected column"))
        } else {
            Ok(())
        }
    }

    fn next_binary_row(&mut self, row: &mut Vec<Value>, context: &Context) -> Result<bool> {
        let mut data = &self.buffer[self.start..];
        if self.awaits_header {
            let Some(header) = data.split_off(..SIGNATURE.len() + 8) else {
                return self.await_data();
            };
            if header.strip_prefix(SIGNATURE) != Some(&[0; 8]) {
                return Err(malformed("COPY file signature not recognized"));
            }
            self.start += header.len();
            self.awaits_header = false;
        }
        match take(&mut data).map(i16::from_be_bytes) {
            None if data.is_empty() => return Ok(false),
            None => return self.await_data(),
            Some(-1) => self.saw_end_marker = true,
            Some(count) if usize::try_from(count) == Ok(self.columns.len()) => {}
            Some(count) => {
                return Err(malformed(format!(
                    "row field count is {count}, expected {}",
                    self.columns.len()
                )));
            }
        }
        if self.saw_end_marker {
            return if data.is_empty() {
                Ok(false)
            } else {
                Err(malformed("received copy data after EOF marker"))
            };
        }
        for column in &self.columns {
            let Some(length) = take(&mut data).map(i32::from_be_bytes) else {
                return self.await_data();
            };
            crate::fuel::burn(0)?;
            row.push(match usize::try_from(length) {
                Ok(length) => match data.split_off(..length) {
                    Some(bytes) => {
                        column.modifier.apply(Value::from_binary(column.base, bytes)?, context)?
                    }
                    None => return self.await_data(),
                },
                Err(_) if length == -1 => Value::Null,
                Err(_) => return Err(malformed("invalid field size")),
            });
        }
        self.start = self.buffer.len() - data.len();
        self.line_number += 1;
        Ok(true)
    }

    fn await_data(&self) -> Result<bool> {
        if self.input_ended { Err(malformed("unexpected EOF in COPY data")) } else { Ok(false) }
    }
}

fn take<const N: usize>(data: &mut &[u8]) -> Option<[u8; N]> {
    data.split_off(..N)?.try_into().ok()
}

/// Reads the first field of a line of the text format, and returns its length there.
fn unescape(line: &[u8], delimiter: u8, field: &mut Vec<u8>) -> Result<usize> {
    let mut rest = line;
    loop {
        let plain = rest
            .iter()
            .position(|&byte| byte == delimiter || byte == b'\\' || matches!(byte, b'\r' | b'\n'))
            .unwrap_or(rest.len());
        field.extend_from_slice(&rest[..plain]);
        rest = &rest[plain..];
        let (byte, length) = match rest {
            [b'\n', ..] => return Err(malformed("literal newline found in data")),
            [b'\r', ..] => return Err(malformed("literal carriage return found in data")),
            [b'\\'] => return Ok(line.len()),
            [b'\\', b'.', ..] => return Err(malformed("end-of-copy marker corrupt")),
            [b'\\', b'0'..=b'7', ..] => escaped_number(rest, 1, 8),
            [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => escaped_number(rest, 2, 16),
            [b'\\', next, ..] => (
                ESCAPES
                    .iter()
                    .find(|(_, letter)| letter == next)
                    .map_or(*next, |(control, _)| *control),
                2,
            ),
            _ => return Ok(line.len() - rest.len()),
        };
        field.push(byte);
        rest = &rest[length..];
    }
}

/// The byte that `\123` or `\x7F` stands for, and the length of that escape.
fn escaped_number(escape: &[u8], prefix: usize, radix: u32) -> (u8, usize) {
    let digits =
        escape.iter().take(4).skip(prefix).map_while(|&digit| char::from(digit).to_digit(radix));
    let (value, length) =
        digits.fold((0, prefix), |(value, length), digit| (value * radix + digit, length + 1));
    (value as u8, length)
}

/// The same for CSV.
fn unquote(line: &[u8], options: &CopyOptions, field: &mut Vec<u8>) -> Result<usize> {
    let CopyOptions { delimiter, quote, escape, .. } = *options;
    let mut quoted = false;
    let mut offset = 0;
    loop {
        match line[offset..] {
            [] if quoted => return Err(malformed("unterminated CSV quoted field")),
            [] => return Ok(offset),
            [byte, next, ..] if quoted && byte == escape && (next == quote || next == escape) => {
                field.push(next);
                offset += 1;
            }
            [byte, ..] if byte == quote => quoted = !quoted,
            [byte, ..] if byte == delimiter && !quoted => return Ok(offset),
            [b'\n', ..] if !quoted => return Err(malformed("unquoted newline found in data")),
            [b'\r', ..] if !quoted => {
                return Err(malformed("unquoted carriage return found in data"));
            }
            [byte, ..] => field.push(byte),
        }
        offset += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_carriage_return_is_dropped_only_from_the_end_of_every_line() {
        let read = |data: &[u8]| -> Result<Vec<String>> {
            let (context, columns) = (Context::default(), vec![("a".into(), Type::Text.into())]);
            let options = CopyOptions::default_for(CopyFormat::Text);
            let mut decoder = CopyDecoder::new(options, "t", columns, &context)?;
            let (mut row, mut all) = (Vec::new(), Vec::new());
            decoder.push(data).map(|()| decoder.finish())?;
            while decoder.next_row(&mut row, &context)? {
                all.push(row[0].to_text(&context));
            }
            Ok(all)
        };
        assert_eq!(read(b"a\r\nb\r\nc").unwrap(), ["a", "b", "c"]);
        assert_eq!(read(b"a\nb\\\r\n").unwrap(), ["a", "b\r"]);
        for mixed in [b"a\nb\r\n", b"a\r\nb\n"] {
            assert_eq!(read(mixed).unwrap_err().state, SqlState::BAD_COPY_FILE_FORMAT);
        }
    }
}
