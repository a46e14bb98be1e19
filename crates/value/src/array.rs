//! Arrays of one dimension, and their formats.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::format::{invalid_binary, take_counted, take_integer, write_counted};
use crate::functions::checked_size;
use crate::{Context, Result, SqlError, SqlState, Type, Value, fuel};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Array {
    pub(crate) items: Vec<Value>,
    /// The subscript of the first element.
    pub(crate) first: i32,
    /// It is written with spaces, and without braces.
    pub(crate) is_vector: bool,
    pub(crate) bytes: usize,
}

/// What a value counts for inside another. One that has parts counts double, as its quotes do in
/// the text; so the limit on size bounds nesting too, and the time that wide numbers take.
pub(crate) fn weight(item: &Value) -> usize {
    item.handling_size() << usize::from(item.items().is_some())
}

impl Array {
    pub(crate) fn new(items: Vec<Value>, first: i32, is_vector: bool) -> Self {
        let first = if items.is_empty() && !is_vector { 1 } else { first };
        Self { bytes: items.iter().map(weight).sum(), items, first, is_vector }
    }

    /// Fails as soon as it is too large, since each item may be large itself.
    pub(crate) fn collect(items: impl Iterator<Item = Result<Value>>) -> Result<Vec<Value>> {
        let mut bytes = 0;
        let admit = |item: Result<Value>| {
            fuel::burn(fuel::ITEM)?;
            bytes = checked_size(bytes + item.as_ref().map_or(0, weight))?;
            item
        };
        items.map(admit).collect()
    }

    pub(crate) fn checked(self) -> Result<Value> {
        checked_size(self.bytes).map(|_| Value::Array(Arc::new(self)))
    }

    pub(crate) fn write_text(&self, context: &Context, output: &mut Vec<u8>) {
        if self.is_vector {
            let items: Vec<_> = self.items.iter().map(|item| item.to_text(context)).collect();
            return output.extend(items.join(" ").bytes());
        }
        if self.first != 1 {
            output.extend(format!("[{}:{}]=", self.first, self.last()).bytes());
        }
        output.push(b'{');
        for (position, item) in fuel::paced(&self.items, fuel::ITEM).enumerate() {
            output.extend((position > 0).then_some(b','));
            let text = item.to_text(context);
            let is_special = |next| is_space(next) || "{},\"\\".contains(next);
            if item.is_null() {
                output.extend(b"NULL");
            } else if text.is_empty()
                || text.eq_ignore_ascii_case("null")
                || text.contains(is_special)
            {
                let escaped = text.replace('\\', "\\\\").replace('"', "\\\"");
                output.extend(format!("\"{escaped}\"").bytes());
            } else {
                output.extend(text.bytes());
            }
        }
        output.push(b'}');
    }

    pub(crate) fn write_binary(&self, element: Type, output: &mut Vec<u8>) {
        let has_dimension = self.is_vector || !self.items.is_empty();
        let has_nulls = self.items.iter().any(Value::is_null);
        let header = [
            has_dimension.into(),
            has_nulls.into(),
            element.oid().cast_signed(),
            self.items.len() as i32,
            self.first,
        ];
        output.extend(
            header[..if has_dimension { 5 } else { 3 }].iter().flat_map(|it| it.to_be_bytes()),
        );
        fuel::paced(&self.items, 0).for_each(|item| write_counted(item, element, output));
    }

    /// The subscript of the last element.
    pub(crate) fn last(&self) -> i64 {
        i64::from(self.first) + self.items.len() as i64 - 1
    }
}

impl Value {
    /// Fails if it is too large.
    pub fn array(items: Vec<Self>) -> Result<Self> {
        Array::new(items, 1, false).checked()
    }

    /// Replaces each element of an array, or each field of a row, given with its position.
    pub fn map_items(&self, mut map: impl FnMut(usize, &Self) -> Result<Self>) -> Result<Self> {
        let items = self.items().unwrap_or_default().iter().enumerate();
        let items = Array::collect(items.map(|(position, item)| map(position, item)))?;
        match self {
            Self::Array(array) => Array::new(items, array.first, array.is_vector).checked(),
            Self::Record(record) => Self::record(record.names.clone(), items),
            _ => Ok(self.clone()),
        }
    }

    /// An array of any size, for what the server itself has to list.
    pub fn list(items: impl IntoIterator<Item = Self>) -> Self {
        Self::Array(Arc::new(Array::new(items.into_iter().collect(), 1, false)))
    }

    /// An array whose first subscript is zero.
    pub fn list_from_zero(items: impl IntoIterator<Item = Self>) -> Self {
        Self::Array(Arc::new(Array::new(items.into_iter().collect(), 0, false)))
    }

    /// An `int2vector` or an `oidvector`.
    pub fn vector(numbers: impl IntoIterator<Item = i64>) -> Self {
        Self::Array(Arc::new(Array::new(numbers.into_iter().map(Self::Int).collect(), 0, true)))
    }
}

pub(crate) fn several_dimensions() -> SqlError {
    SqlError::unsupported("an array of several dimensions, or with bounds,")
}

fn is_space(character: char) -> bool {
    character.is_ascii_whitespace() || character == '\x0B'
}

/// Gives `take` each element of the array that `text` spells.
fn for_each_element(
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
    let (element, mut items) = (array.element().expect("it is an array's type"), Vec::new());
    let is_vector = !matches!(array, Type::Array(_));
    let mut bytes = 0;
    let mut add = |item| {
        fuel::burn(fuel::ITEM)?;
        bytes = checked_size(bytes + weight(&item))?;
        items.push(item);
        Ok(())
    };
    if is_vector {
        let mut words = text.split_ascii_whitespace();
        words.try_for_each(|word| add(Value::from_text(element, word, context)?))?;
    } else {
        for_each_element(text, element, context, add)?;
    }
    Array::new(items, i32::from(!is_vector), is_vector).checked()
}

pub(crate) fn from_binary(array: Type, mut bytes: &[u8]) -> Result<Value> {
    let (element, input) = (array.element().expect("it is an array's type"), &mut bytes);
    let (dimensions, _has_nulls, oid) =
        (take_integer(input)?, take_integer(input)?, take_integer(input)?);
    if oid.cast_unsigned() != element.oid() {
        return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, "wrong element type"));
    }
    let is_vector = !matches!(array, Type::Array(_));
    let (count, first) = match dimensions {
        0 => (0, 1),
        1 => (take_integer(input)?, take_integer(input)?),
        _ => return Err(several_dimensions()),
    };
    let count = usize::try_from(count).map_err(|_| invalid_binary())?;
    checked_size(count * size_of::<Value>())?;
    let items = Array::collect((0..count).map(|_| take_counted(element, input)))?;
    match bytes {
        [] if first.checked_add(count as i32).is_some() => {
            Array::new(items, first, is_vector).checked()
        }
        _ => Err(invalid_binary()),
    }
}
