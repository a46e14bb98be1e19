//! Arrays of one dimension, for `= ANY ($1)` alone. Such a value is kept as its text.

use crate::{Context, Result, SqlError, SqlState, Type, Value};

/// Each type that has an array type, with that.
const ARRAYS: [(Type, Type); 8] = [
    (Type::Int2, Type::Int2Array),
    (Type::Int4, Type::Int4Array),
    (Type::Int8, Type::Int8Array),
    (Type::Numeric, Type::NumericArray),
    (Type::Text, Type::TextArray),
    (Type::Varchar, Type::VarcharArray),
    (Type::Uuid, Type::UuidArray),
    (Type::Date, Type::DateArray),
];

impl Type {
    pub fn array(self) -> Option<Self> {
        ARRAYS.iter().find(|(element, _)| *element == self).map(|(_, array)| *array)
    }

    pub fn element(self) -> Option<Self> {
        ARRAYS.iter().find(|(_, array)| *array == self).map(|(element, _)| *element)
    }

    pub(crate) fn arrays() -> impl Iterator<Item = Self> {
        ARRAYS.into_iter().map(|(_, array)| array)
    }
}

fn several_dimensions() -> SqlError {
    SqlError::unsupported("an array of several dimensions, or with bounds,")
}

fn is_space(character: char) -> bool {
    character.is_ascii_whitespace() || character == '\x0B'
}

/// Gives `take` each element of the array that `text` spells.
pub fn for_each_element(
    text: &str,
    element: Type,
    context: &Context,
    mut take: impl FnMut(Value) -> Result<()>,
) -> Result<()> {
    let trimmed = text.trim_matches(is_space);
    if trimmed.starts_with('[') {
        return Err(several_dimensions());
    }
    let malformed =
        || SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, "malformed array literal");
    let inner = trimmed.strip_prefix('{').and_then(|rest| rest.strip_suffix('}'));
    let mut rest = inner.ok_or_else(malformed)?.trim_start_matches(is_space);
    if rest.starts_with('{') {
        return Err(several_dimensions());
    }
    let mut is_last = rest.is_empty();
    while !is_last {
        take(match take_item(&mut rest).ok_or_else(malformed)? {
            Some(item) => Value::from_text(element, &item, context)?,
            None => Value::Null,
        })?;
        is_last = rest.is_empty();
        rest = rest.strip_prefix(if is_last { "" } else { "," }).ok_or_else(malformed)?;
    }
    Ok(())
}

/// Takes one item, which may be null, and the space around it.
fn take_item(rest: &mut &str) -> Option<Option<String>> {
    let start = rest.trim_start_matches(is_space);
    let is_quoted = start.starts_with('"');
    let mut characters = start[usize::from(is_quoted)..].chars();
    let (mut item, mut kept, mut is_plain) = (String::new(), 0, !is_quoted);
    loop {
        *rest = characters.as_str();
        match (characters.next(), is_quoted) {
            (Some('"'), true) => {
                *rest = characters.as_str().trim_start_matches(is_space);
                return Some(Some(item));
            }
            (None | Some(','), false) => break,
            (None, true) | (Some('"' | '{' | '}'), false) => return None,
            (Some('\\'), _) => {
                item.push(characters.next()?);
                (kept, is_plain) = (item.len(), false);
            }
            (Some(character), _) => {
                item.push(character);
                kept = if is_space(character) { kept } else { item.len() };
            }
        }
    }
    item.truncate(kept);
    let is_null = is_plain && item.eq_ignore_ascii_case("null");
    (kept > 0).then(|| (!is_null).then_some(item))
}

pub(crate) fn from_text(array: Type, text: &str, context: &Context) -> Result<Value> {
    let element = array.element().expect("it is an array's type");
    for_each_element(text, element, context, |_| Ok(())).map(|()| Value::text(text))
}

pub(crate) fn from_binary(array: Type, mut bytes: &[u8]) -> Result<Value> {
    let element = array.element().expect("it is an array's type");
    let malformed = || SqlError::new(SqlState::INVALID_BINARY_REPRESENTATION, "malformed array");
    let number = |bytes: &mut &[u8]| {
        let number = bytes.split_off(..4).and_then(|number| number.try_into().ok());
        number.map(i32::from_be_bytes).ok_or_else(malformed)
    };
    let (dimensions, _has_nulls, oid) =
        (number(&mut bytes)?, number(&mut bytes)?, number(&mut bytes)?);
    if oid.cast_unsigned() != element.oid() {
        return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, "wrong element type"));
    }
    let (count, _first_index) = match dimensions {
        0 => (0, 0),
        1 => (number(&mut bytes)?, number(&mut bytes)?),
        _ => return Err(several_dimensions()),
    };
    let mut text = String::from("{");
    for index in 0..count {
        text += if index == 0 { "" } else { "," };
        let Ok(length) = usize::try_from(number(&mut bytes)?) else {
            text += "NULL";
            continue;
        };
        let item = Value::from_binary(element, bytes.split_off(..length).ok_or_else(malformed)?)?;
        let item = item.to_text(&Context::default()).replace('\\', "\\\\").replace('"', "\\\"");
        text.extend(["\"", &item, "\""]);
        if text.len() > crate::VALUE_SIZE_MAX {
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the array is too long"));
        }
    }
    if bytes.is_empty() { Ok(Value::text(text + "}")) } else { Err(malformed()) }
}
