//! The data formats of `COPY`: text, CSV and binary.

mod decode;

pub use decode::CopyDecoder;

use crate::{Context, Type, Value};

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
}

impl CopyOptions {
    pub fn default_for(format: CopyFormat) -> Self {
        let (delimiter, null) = if format == CopyFormat::Csv { (b',', "") } else { (b'\t', "\\N") };
        Self { format, delimiter, null: null.into(), header: false, quote: b'"', escape: b'"' }
    }
}

pub struct CopyEncoder {
    options: CopyOptions,
    columns: Vec<(String, Type)>,
}

impl CopyEncoder {
    pub fn new(options: CopyOptions, columns: Vec<(String, Type)>) -> Self {
        Self { options, columns }
    }

    /// What goes before the first row, which may be nothing.
    pub fn write_header(&self, output: &mut Vec<u8>) {
        if self.options.format == CopyFormat::Binary {
            output.extend_from_slice(SIGNATURE);
            output.extend([0; 8]);
        } else if self.options.header {
            let names: Vec<Value> =
                self.columns.iter().map(|(name, _)| Value::text(name.as_str())).collect();
            self.write_row(&names, &Context::default(), output);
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
        for (index, value) in row.iter().enumerate() {
            if index > 0 {
                output.push(self.options.delimiter);
            }
            let start = output.len();
            value.write_text(context, output);
            match self.options.format {
                _ if value.is_null() => output.extend_from_slice(self.options.null.as_bytes()),
                CopyFormat::Csv => self.quote(start, output),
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

    fn quote(&self, start: usize, output: &mut Vec<u8>) {
        let CopyOptions { delimiter, quote, escape, ref null, .. } = self.options;
        let field = &output[start..];
        let is_ambiguous = field == null.as_bytes() || (self.columns.len() == 1 && field == b"\\.");
        if is_ambiguous || field.iter().any(|byte| [delimiter, quote, b'\n', b'\r'].contains(byte))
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
