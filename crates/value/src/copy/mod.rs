//! The data formats of `COPY`: text, CSV and binary.

mod decode;

pub use decode::CopyDecoder;

use crate::{Context, Encoding, Result, SqlError, SqlState, Type, Value};

/// What binary data begins with. Flags and the length of a header extension follow.
const SIGNATURE: &[u8] = b"PGCOPY\n\xFF\r\n\0";

/// In the text format: control characters, and the letters that stand for them after a backslash.
const ESCAPES: [(u8, u8); 6] =
    [(8, b'b'), (b'\t', b't'), (b'\n', b'n'), (11, b'v'), (12, b'f'), (b'\r', b'r')];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    Text,
    Csv,
    Binary,
}

/// Checked, and with the defaults filled in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyOptions {
    pub format: CopyFormat,
    pub delimiter: u8,
    pub null: String,
    pub header: bool,
    pub quote: u8,
    pub escape: u8,
    /// The header must name the columns.
    pub matches_header: bool,
    /// Absent for the client's.
    pub encoding: Option<Encoding>,
    /// The columns of `FORCE_QUOTE`, `FORCE_NULL` and `FORCE_NOT_NULL`. No name stands for all.
    pub forced: Vec<(Force, Option<String>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Force {
    Quote,
    Null,
    NotNull,
}

impl CopyOptions {
    pub fn encoding_in(&self, context: &Context) -> Result<Encoding> {
        match (self.encoding.unwrap_or(context.encoding), self.format) {
            (other, CopyFormat::Binary) if other != Encoding::Utf8 => Err(SqlError::unsupported(
                format_args!("binary COPY in the encoding {}", other.name()),
            )),
            (encoding, _) => Ok(encoding),
        }
    }

    fn forces(&self, force: Force, column: &str) -> bool {
        self.forced
            .iter()
            .any(|(own, name)| *own == force && name.as_ref().is_none_or(|it| it == column))
    }

    fn require_columns<T>(&self, columns: &[(String, T)]) -> Result<()> {
        match self
            .forced
            .iter()
            .flat_map(|it| &it.1)
            .find(|name| columns.iter().all(|it| it.0 != **name))
        {
            Some(name) => Err(SqlError::new(
                SqlState::UNDEFINED_COLUMN,
                format!("column \"{name}\" is not among those that are copied"),
            )),
            None => Ok(()),
        }
    }

    pub fn default_for(format: CopyFormat) -> Self {
        let (delimiter, null) = if format == CopyFormat::Csv { (b',', "") } else { (b'\t', "\\N") };
        Self {
            format,
            delimiter,
            null: null.into(),
            header: false,
            quote: b'"',
            escape: b'"',
            matches_header: false,
            encoding: None,
            forced: Vec::new(),
        }
    }
}

pub struct CopyEncoder {
    options: CopyOptions,
    columns: Vec<(String, Type)>,
    always_quoted: Vec<bool>,
}

impl CopyEncoder {
    pub fn new(options: CopyOptions, columns: Vec<(String, Type)>) -> Result<Self> {
        options.require_columns(&columns)?;
        let always_quoted = columns.iter().map(|it| options.forces(Force::Quote, &it.0)).collect();
        Ok(Self { options, columns, always_quoted })
    }

    /// What goes before the first row, which may be nothing.
    pub fn write_header(&self, output: &mut Vec<u8>) {
        if self.options.format == CopyFormat::Binary {
            output.extend_from_slice(SIGNATURE);
            output.extend([0; 8]);
        } else if self.options.header {
            let names: Vec<Value> =
                self.columns.iter().map(|(name, _)| Value::text(name.as_str())).collect();
            self.write_line(&names, &[], &Context::default(), output);
        }
    }

    /// What goes after the last row, which may be nothing.
    pub fn write_trailer(&self, output: &mut Vec<u8>) {
        if self.options.format == CopyFormat::Binary {
            output.extend((-1i16).to_be_bytes());
        }
    }

    pub fn write_row(&self, row: &[Value], context: &Context, output: &mut Vec<u8>) {
        if self.options.format == CopyFormat::Binary {
            return self.write_binary_row(row, output);
        }
        self.write_line(row, &self.always_quoted, context, output);
    }

    fn write_line(&self, row: &[Value], quoted: &[bool], context: &Context, output: &mut Vec<u8>) {
        for (index, value) in row.iter().enumerate() {
            if index > 0 {
                output.push(self.options.delimiter);
            }
            let start = output.len();
            value.write_text(context, output);
            match self.options.format {
                _ if value.is_null() => output.extend_from_slice(self.options.null.as_bytes()),
                CopyFormat::Csv => self.quote(start, quoted.get(index) == Some(&true), output),
                _ => self.escape(start, output),
            }
        }
        output.push(b'\n');
    }

    fn write_binary_row(&self, row: &[Value], output: &mut Vec<u8>) {
        output.extend((row.len() as i16).to_be_bytes());
        for (value, (_, base)) in row.iter().zip(&self.columns) {
            output.extend((-1i32).to_be_bytes());
            let start = output.len();
            if !value.is_null() {
                value.write_binary(*base, output);
                let length = (output.len() - start) as u32;
                output[start - 4..start].copy_from_slice(&length.to_be_bytes());
            }
        }
    }

    /// Rewrites the field at the end of `output`, if it has characters that need it.
    fn escape(&self, start: usize, output: &mut Vec<u8>) {
        let is_special =
            |byte: u8| (8..=13).contains(&byte) || byte == b'\\' || byte == self.options.delimiter;
        if output[start..].iter().copied().any(is_special) {
            for byte in output.split_off(start) {
                output.extend(is_special(byte).then_some(b'\\'));
                output.push(
                    ESCAPES
                        .iter()
                        .find(|(control, _)| *control == byte)
                        .map_or(byte, |(_, letter)| *letter),
                );
            }
        }
    }

    fn quote(&self, start: usize, is_forced: bool, output: &mut Vec<u8>) {
        let CopyOptions { delimiter, quote, escape, ref null, .. } = self.options;
        let field = &output[start..];
        let is_ambiguous = field == null.as_bytes() || (self.columns.len() == 1 && field == b"\\.");
        if is_forced
            || is_ambiguous
            || field.iter().any(|byte| [delimiter, quote, b'\n', b'\r'].contains(byte))
        {
            let field = output.split_off(start);
            output.push(quote);
            for byte in field {
                output.extend((byte == quote || byte == escape).then_some(escape));
                output.push(byte);
            }
            output.push(quote);
        }
    }
}
