//! The encodings that a client or its files may have. Inside, all text is UTF-8.

use std::borrow::Cow;

use crate::{Result, SqlError, SqlState, Type, client_text};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Encoding {
    #[default]
    Utf8,
    Latin1,
    Latin2,
    Latin9,
    Win1250,
    Win1252,
}

impl Encoding {
    pub fn named(name: &str) -> Result<Self> {
        Ok(match &*name.to_ascii_lowercase().replace(|it: char| !it.is_alphanumeric(), "") {
            "utf8" | "unicode" => Self::Utf8,
            "latin1" | "iso88591" => Self::Latin1,
            "latin2" | "iso88592" => Self::Latin2,
            "latin9" | "iso885915" => Self::Latin9,
            "win1250" | "windows1250" => Self::Win1250,
            "win1252" | "windows1252" => Self::Win1252,
            _ => return Err(SqlError::unsupported(format_args!("the encoding {name}"))),
        })
    }

    pub fn name(self) -> String {
        format!("{self:?}").to_uppercase()
    }

    /// The web takes Latin-1 for Windows-1252, so that has no table.
    fn table(self) -> Option<&'static encoding_rs::Encoding> {
        match self {
            Self::Utf8 | Self::Latin1 => None,
            Self::Latin2 => Some(encoding_rs::ISO_8859_2),
            Self::Latin9 => Some(encoding_rs::ISO_8859_15),
            Self::Win1250 => Some(encoding_rs::WINDOWS_1250),
            Self::Win1252 => Some(encoding_rs::WINDOWS_1252),
        }
    }

    /// The tables give control characters for the bytes that Windows leaves undefined.
    fn has_undefined(self, text: &str) -> bool {
        matches!(self, Self::Win1250 | Self::Win1252)
            && text.contains(|it| matches!(it, '\u{80}'..'\u{a0}'))
    }

    #[inline]
    pub fn decode(self, bytes: &[u8]) -> Result<Cow<'_, str>> {
        if self == Self::Utf8 || bytes.contains(&0) {
            return client_text(bytes).map(Cow::Borrowed);
        }
        let text = match self.table() {
            Some(table) => table.decode_without_bom_handling(bytes).0,
            None => encoding_rs::mem::decode_latin1(bytes),
        };
        if self.has_undefined(&text) { Err(untranslatable(self, Self::Utf8)) } else { Ok(text) }
    }

    /// Converts the UTF-8 that `output` has from `start` on. If that fails, it is left with `?` for what is not ASCII.
    #[inline]
    pub fn convert_from(self, start: usize, output: &mut Vec<u8>) -> Result<()> {
        if self == Self::Utf8 { Ok(()) } else { self.convert(start, output) }
    }

    fn convert(self, start: usize, output: &mut Vec<u8>) -> Result<()> {
        let source = output.split_off(start);
        let text = String::from_utf8_lossy(&source);
        let bytes = match self.table().map(|it| it.encode(&text)) {
            Some((bytes, _, lacks_some)) => {
                (!lacks_some && !self.has_undefined(&text)).then_some(bytes)
            }
            None => encoding_rs::mem::is_str_latin1(&text)
                .then(|| encoding_rs::mem::encode_latin1_lossy(&text)),
        };
        let Some(bytes) = bytes else {
            output.extend(text.chars().map(|it| if it.is_ascii() { it as u8 } else { b'?' }));
            return Err(untranslatable(Self::Utf8, self));
        };
        output.extend_from_slice(&bytes);
        Ok(())
    }

    /// That in which the binary form of this type is, taken as a whole.
    #[inline]
    pub fn of_binary(self, base: Type) -> Result<Self> {
        let is_text = |it: Type| {
            it.is_string() || it.is_json() || it.labels().is_some() || it == Type::Unknown
        };
        if self == Self::Utf8 || is_text(base) {
            Ok(self)
        } else if base.is_row() || base.element().is_some_and(|it| is_text(it) || it.is_row()) {
            Err(SqlError::unsupported(format_args!(
                "the binary form of {base} in the encoding {}",
                self.name()
            )))
        } else {
            Ok(Self::Utf8)
        }
    }
}

fn untranslatable(from: Encoding, to: Encoding) -> SqlError {
    let message = format!(
        "a character in encoding \"{}\" has no equivalent in encoding \"{}\"",
        from.name(),
        to.name()
    );
    SqlError::new(SqlState::UNTRANSLATABLE_CHARACTER, message)
}
