//! Functions of strings and of bytes. Positions count characters, from 1.

use std::ops::Range;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use sha2::Digest;

use super::*;
use crate::format::{parse_escaped, parse_hex, write_hex};
use crate::value::unpadded;

/// The fuel for finding one character in a set.
const LOOKUP: usize = 8;

pub(super) static TABLES: &[&[Function]] = &[TEXT, BYTES, OTHERS];

static TEXT: &[Function] = overloads! {
    "||"(a: Text, b: Text) -> Text = concatenate(a, b);
    "length" | "char_length" | "character_length"(text: Text) -> Int4 = text.chars().count();
    "length" | "char_length" | "character_length"(text: Char) -> Int4 = unpadded(text).chars().count();
    "octet_length"(text: Text) -> Int4 = text.len();
    "octet_length"(text: Char) -> Int4 = text.len();
    "bit_length"(text: Text) -> Int4 = text.len() * 8;
    "upper"(text: Text) -> Text = text.chars().map(upper).collect::<String>();
    "lower"(text: Text) -> Text = lowercase(text);
    "initcap"(text: Text) -> Text = capitalize(text);
    "substring" | "substr"(text: Text, from: Int4) -> Text = characters(text, span(from, None)?);
    "substring" | "substr"(text: Text, from: Int4, count: Int4) -> Text = characters(text, span(from, Some(count))?);
    "left"(text: Text, count: Int4) -> Text = characters(text, 0..split_point(text, count));
    "right"(text: Text, count: Int4) -> Text = characters(text, right_start(text, count)?..usize::MAX);
    "position" | "strpos"(text: Text, sought: Text) -> Int4 = text.find(sought).map_or(0, |offset| text[..offset].chars().count() + 1);
    "overlay"(text: Text, new: Text, from: Int4) -> Text = overlay(text, new, from, new.chars().count() as i64)?;
    "overlay"(text: Text, new: Text, from: Int4, count: Int4) -> Text = overlay(text, new, from, count)?;
    "btrim"(text: Text) -> Text = text.trim_matches(' ');
    "ltrim"(text: Text) -> Text = text.trim_start_matches(' ');
    "rtrim"(text: Text) -> Text = text.trim_end_matches(' ');
    "btrim"(text: Text, set: Text) -> Text = text.trim_matches(member_of(set));
    "ltrim"(text: Text, set: Text) -> Text = text.trim_start_matches(member_of(set));
    "rtrim"(text: Text, set: Text) -> Text = text.trim_end_matches(member_of(set));
    "lpad"(text: Text, length: Int4) -> Text = pad(text, length, " ", true)?;
    "rpad"(text: Text, length: Int4) -> Text = pad(text, length, " ", false)?;
    "lpad"(text: Text, length: Int4, fill: Text) -> Text = pad(text, length, fill, true)?;
    "rpad"(text: Text, length: Int4, fill: Text) -> Text = pad(text, length, fill, false)?;
    "repeat"(text: Text, times: Int4) -> Text = repeat(text, times.max(0) as usize)?;
    "replace"(text: Text, old: Text, new: Text) -> Text = replace(text, old, new)?;
    "translate"(text: Text, old: Text, new: Text) -> Text = translate(text, old, new);
    "reverse"(text: Text) -> Text = text.chars().rev().collect::<String>();
    "split_part"(text: Text, separator: Text, field: Int4) -> Text = split_part(text, separator, field)?;
    "starts_with" | "^@"(text: Text, prefix: Text) -> Bool = text.starts_with(prefix);
    "ascii"(text: Text) -> Int4 = text.chars().next().map_or(0, u32::from);
    "chr"(code: Int4) -> Text = character(code)?.to_string();
    "md5"(text: Text) -> Text = md5(text.as_bytes());
};

/// As under the collation "C", where only the letters of ASCII have a case.
pub(super) static FOR_NAMES: &[Function] = overloads! {
    "upper"(text: Text) -> Text = text.to_ascii_uppercase();
    "lower"(text: Text) -> Text = text.to_ascii_lowercase();
    "initcap"(text: Text) -> Text = capitalize_ascii(text);
};

pub(super) static FOR_VARIABLES: &[Function] = overloads! {
    "upper"(text: Text) [context] -> Text = match context.is_called_with_name {
        true => text.to_ascii_uppercase(),
        false => text.chars().map(upper).collect(),
    };
    "lower"(text: Text) [context] -> Text = lowercase_in(context, text);
    "initcap"(text: Text) [context] -> Text = if context.is_called_with_name { capitalize_ascii(text) } else { capitalize(text) };
};

pub(super) fn lowercase_in(context: &Context, text: &str) -> String {
    if context.is_called_with_name { text.to_ascii_lowercase() } else { lowercase(text) }
}

static BYTES: &[Function] = overloads! {
    "||"(a: Bytea, b: Bytea) -> Bytea = [a, b].concat();
    "length" | "octet_length"(bytes: Bytea) -> Int4 = bytes.len();
    "bit_length"(bytes: Bytea) -> Int4 = bytes.len() * 8;
    "substring" | "substr"(bytes: Bytea, from: Int4) -> Bytea = slice(bytes, span(from, None)?);
    "substring" | "substr"(bytes: Bytea, from: Int4, count: Int4) -> Bytea = slice(bytes, span(from, Some(count))?);
    "position"(bytes: Bytea, sought: Bytea) -> Int4 = memchr::memmem::find(bytes, sought).map_or(0, |offset| offset + 1);
    "get_byte"(bytes: Bytea, index: Int4) -> Int4 = bytes[byte_index(bytes, index)?];
    "set_byte"(bytes: Bytea, index: Int4, new: Int4) -> Bytea = { let mut bytes = bytes.to_vec(); let at = byte_index(&bytes, index)?; bytes[at] = new as u8; bytes };
    "int2send"(number: Int2) -> Bytea = (number as i16).to_be_bytes();
    "int4send"(number: Int4) -> Bytea = (number as i32).to_be_bytes();
    "int8send"(number: Int8) -> Bytea = number.to_be_bytes();
    "inet"(inet: Inet) -> Inet = *inet;
    "host"(inet: Inet) -> Text = inet.host_text();
    "masklen"(inet: Inet) -> Int4 = inet.prefix();
    "family"(inet: Inet) -> Int4 = if inet.host().is_ipv4() { 4 } else { 6 };
    "<<="(inner: Inet, outer: Inet) -> Bool = outer.covers(inner);
    ">>="(outer: Inet, inner: Inet) -> Bool = outer.covers(inner);
    "<<"(inner: Inet, outer: Inet) -> Bool = outer.covers(inner) && !inner.covers(outer);
    ">>"(outer: Inet, inner: Inet) -> Bool = outer.covers(inner) && !inner.covers(outer);
    "given text of key"(text: Text) -> Text = require_own_ctid(text).map(|()| text)?;
    "uuid_send"(bytes: Uuid) -> Bytea = bytes;
    "convert_to"(text: Text, encoding: Text) -> Bytea = in_encoding(text, encoding)?;
    "convert_from"(bytes: Bytea, encoding: Text) -> Text = crate::Encoding::named(encoding)?.decode(bytes)?.into_owned();
    "md5"(bytes: Bytea) -> Text = hex(&md5::Md5::digest(bytes));
    "encode"(bytes: Bytea, format: Text) -> Text = encode(bytes, format)?;
    "decode"(text: Text, format: Text) -> Bytea = decode(text, format)?;
};

/// In a `ctid`. It sorts before all digits.
const END_OF_KEY: char = '.';

/// One of any other form would find no row.
fn require_own_ctid(text: &str) -> Result<()> {
    if text.trim_start().starts_with('(') {
        Err(SqlError::unsupported("comparing ctid with a place in a file"))
    } else if !text.is_empty() && text.bytes().all(|it| it.is_ascii_hexdigit()) {
        Err(SqlError::unsupported("a ctid of a release before 0.5"))
    } else {
        Ok(())
    }
}

const TEXTS: Type = Type::Array(&Type::Text);

static OTHERS: &[Function] = &[
    Function::new(
        &["given text of key"],
        &[TEXTS],
        TEXTS,
        Body::Strict(|given, _| {
            let items = given[0].items().unwrap_or_default();
            items.iter().filter_map(Value::as_str).try_for_each(require_own_ctid)?;
            Ok(given[0].clone())
        }),
    )
    .stable(),
    Function::missing(&["inet"], &[Type::Text]),
    Function::missing(&["+", "-"], &[Type::Lsn, Type::Numeric]),
    Function::missing(&["+"], &[Type::Numeric, Type::Lsn]),
    Function::variadic(&["concat"], &[], Type::Text, |values, context| join("", values, context)),
    Function::variadic(&["concat_ws"], &[Type::Text], Type::Text, |values, context| match values {
        [Value::Text(separator), values @ ..] => join(separator, values, context),
        _ => Ok(Value::Null),
    }),
    Function::variadic(&["text of field"], &[], Type::Text, |values, context| {
        let [row, Value::Int(position), Value::Int(count)] = values else { return Ok(Value::Null) };
        match row.items() {
            Some(fields) if fields.len() as i64 != *count => Err(SqlError::new(
                SqlState::DATATYPE_MISMATCH,
                "the record has other fields than were defined",
            )),
            fields => Ok(fields
                .and_then(|it| it.get(*position as usize))
                .filter(|it| !it.is_null())
                .map_or(Value::Null, |it| Value::text(it.to_text(context)))),
        }
    }),
    // Fails unless a record's field has come through its text unchanged.
    Function::variadic(&["field as defined"], &[], Type::Text, |values, context| {
        let [row, Value::Int(position), read] = values else { return Ok(Value::Null) };
        let is_same = |it: &Value| {
            let is_oid = matches!((it, read), (Value::Labeled(own), Value::Int(read)) if own.number == *read);
            (is_oid || std::mem::discriminant(it) == std::mem::discriminant(read))
                && it.to_text(context) == read.to_text(context)
        };
        match row.items().and_then(|it| it.get(*position as usize)) {
            Some(field) if !field.is_null() && !is_same(field) => Err(SqlError::new(
                SqlState::DATATYPE_MISMATCH,
                "a field of the record has another type than was defined",
            )),
            _ => Ok(read.clone()),
        }
    }),
    // It is given the key's length, the key, and the whole row.
    Function::variadic(&["text of key"], &[], Type::Text, |values, _| {
        let [Value::Int(length), values @ ..] = values else { return Err(super::mismatch()) };
        let ((key, row), mut bytes) = (values.split_at(*length as usize), Vec::new());
        if key.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        key.iter().for_each(|value| crate::key::encode(value, &mut bytes));
        let mut text = hex(&bytes);
        row.iter().for_each(|value| crate::row::encode(value, &mut bytes));
        text.push(END_OF_KEY);
        text += &hex(&md5::Md5::digest(&bytes)[..8]);
        kind::Text::pack(text)
    }),
    Function::missing(&["btrim", "ltrim", "rtrim"], &[Type::Bytea, Type::Bytea]),
    Function::missing(&["overlay"], &[Type::Bytea, Type::Bytea, Type::Int4]),
    Function::missing(&["overlay"], &[Type::Bytea, Type::Bytea, Type::Int4, Type::Int4]),
    Function::missing(&["length"], &[Type::Bytea, Type::Text]),
];

fn byte_index(bytes: &[u8], index: i64) -> Result<usize> {
    usize::try_from(index).ok().filter(|index| *index < bytes.len()).ok_or_else(|| {
        let state = SqlState::ARRAY_SUBSCRIPT_ERROR;
        SqlError::new(state, format!("index {index} out of valid range"))
    })
}

fn in_encoding(text: &str, encoding: &str) -> Result<Vec<u8>> {
    let mut bytes = Vec::from(text);
    crate::Encoding::named(encoding)?.convert_from(0, &mut bytes).map(|()| bytes)
}

/// Case is mapped one character to one, as in the C library, so "ß" stays as it is.
fn upper(character: char) -> char {
    let mut mapped = character.to_uppercase();
    if mapped.len() == 1 { mapped.next().unwrap_or(character) } else { character }
}

fn lower(character: char) -> char {
    character.to_lowercase().next().unwrap_or(character)
}

pub(super) fn lowercase(text: &str) -> String {
    text.chars().map(lower).collect()
}

fn capitalize(text: &str) -> String {
    let mut inside_word = false;
    let map = |next: char| {
        if std::mem::replace(&mut inside_word, next.is_alphanumeric()) {
            lower(next)
        } else {
            upper(next)
        }
    };
    text.chars().map(map).collect()
}

fn capitalize_ascii(text: &str) -> String {
    let mut inside_word = false;
    let map = |next: char| match std::mem::replace(&mut inside_word, next.is_ascii_alphanumeric()) {
        true => next.to_ascii_lowercase(),
        false => next.to_ascii_uppercase(),
    };
    text.chars().map(map).collect()
}

fn negative_length() -> SqlError {
    SqlError::new(SqlState::SUBSTRING_ERROR, "negative substring length not allowed")
}

/// The indexes of `count` items from position `from`, which may lie before the first.
fn span(from: i64, count: Option<i64>) -> Result<Range<usize>> {
    let index = |position: i64| (position - 1).max(0) as usize;
    match count {
        Some(..0) => Err(negative_length()),
        Some(count) => Ok(index(from)..index(from + count)),
        None => Ok(index(from)..usize::MAX),
    }
}

fn characters(text: &str, indexes: Range<usize>) -> &str {
    let offset = |index| text.char_indices().nth(index).map_or(text.len(), |(offset, _)| offset);
    &text[offset(indexes.start)..offset(indexes.end)]
}

fn slice(bytes: &[u8], indexes: Range<usize>) -> &[u8] {
    &bytes[indexes.start.min(bytes.len())..indexes.end.min(bytes.len())]
}

/// The index `count` characters from the start, or from the end if negative.
fn split_point(text: &str, count: i64) -> usize {
    if count >= 0 {
        count as usize
    } else {
        text.chars().count().saturating_sub(count.unsigned_abs() as usize)
    }
}

fn right_start(text: &str, count: i64) -> Result<usize> {
    // PostgreSQL 15.18 overflows here, and gives the whole text where its manual says none.
    if count == i64::from(i32::MIN) {
        return Err(SqlError::unsupported(format_args!("a count of {count} in right()")));
    }
    Ok(if count == 0 { usize::MAX } else { split_point(text, -count) })
}

fn overlay(text: &str, new: &str, from: i64, count: i64) -> Result<String> {
    if from <= 0 {
        return Err(negative_length());
    }
    kind::Int4::pack(from + count)?;
    Ok([characters(text, 0..from as usize - 1), new, characters(text, span(from + count, None)?)]
        .concat())
}

fn member_of(set: &str) -> impl Fn(char) -> bool {
    let mut members = std::collections::BTreeSet::new();
    members.extend(fuel::paced(set.chars(), LOOKUP));
    move |character| fuel::note(LOOKUP) && members.contains(&character)
}

fn pad(text: &str, length: i64, fill: &str, on_left: bool) -> Result<crate::Text> {
    let length = checked_size(length.max(0) as usize)?;
    let kept = if text.len() <= length { text } else { characters(text, 0..length) };
    let (missing, period) = (length - kept.chars().count(), fill.chars().count().max(1));
    checked_size(missing / period * fill.len())?;
    let mut padding = fill.repeat(missing / period);
    if missing % period > 0 {
        padding += characters(fill, 0..missing % period);
    }
    Ok(if on_left { concatenate(&padding, kept) } else { concatenate(kept, &padding) })
}

fn md5(bytes: &[u8]) -> crate::Text {
    let mut digits = [0; 32];
    crate::format::fill_with_hex(&md5::Md5::digest(bytes), &mut digits);
    crate::value::copy_text(str::from_utf8(&digits).expect("digits are ASCII"))
}

fn concatenate(a: &str, b: &str) -> crate::Text {
    let mut text = crate::Text::with_capacity(a.len() + b.len());
    text.push_str(a);
    text.push_str(b);
    text
}

fn repeat(text: &str, times: usize) -> Result<String> {
    checked_size(text.len().saturating_mul(times))?;
    Ok(text.repeat(times))
}

fn replace(text: &str, old: &str, new: &str) -> Result<String> {
    if old.is_empty() {
        return Ok(text.into());
    }
    checked_size(text.matches(old).count().saturating_mul(new.len()))?;
    Ok(text.replace(old, new))
}

fn translate(text: &str, old: &str, new: &str) -> String {
    let mut replacements = std::collections::BTreeMap::new();
    let mut new = new.chars();
    for character in fuel::paced(old.chars(), LOOKUP) {
        replacements.entry(character).or_insert(new.next());
    }
    fuel::paced(text.chars(), LOOKUP)
        .filter_map(|character| replacements.get(&character).copied().unwrap_or(Some(character)))
        .collect()
}

fn split_part<'a>(text: &'a str, separator: &str, field: i64) -> Result<&'a str> {
    if field == 0 {
        return Err(SqlError::invalid_parameter("field position must not be zero"));
    }
    if separator.is_empty() {
        return Ok(if field.abs() == 1 { text } else { "" });
    }
    let index = if field > 0 { field - 1 } else { text.split(separator).count() as i64 + field };
    Ok(usize::try_from(index).ok().and_then(|index| text.split(separator).nth(index)).unwrap_or(""))
}

fn character(code: i64) -> Result<char> {
    let limit = |message: String| SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
    match code {
        ..0 => Err(SqlError::invalid_parameter("character number must be positive")),
        0 => Err(limit("null character not permitted".into())),
        _ => char::from_u32(code as u32)
            .ok_or_else(|| limit(format!("requested character not valid for encoding: {code}"))),
    }
}

fn join(separator: &str, values: &[Value], context: &Context) -> Result<Value> {
    let mut text = String::new();
    for (index, value) in values.iter().filter(|value| !value.is_null()).enumerate() {
        text += if index > 0 { separator } else { "" };
        text += &value.to_text(context);
        checked_size(text.len())?;
    }
    Ok(Value::text(text))
}

fn hex(bytes: &[u8]) -> String {
    let mut digits = Vec::new();
    write_hex(bytes, &mut digits);
    String::from_utf8(digits).expect("digits are ASCII")
}

fn unknown_encoding(format: &str) -> SqlError {
    SqlError::invalid_parameter(format!("unrecognized encoding: \"{format}\""))
}

fn encode(bytes: &[u8], format: &str) -> Result<String> {
    const BYTES_PER_LINE: usize = 57;
    let line =
        |chunk: &[u8]| BASE64.encode(chunk) + if chunk.len() == BYTES_PER_LINE { "\n" } else { "" };
    let escape = |&byte: &u8| match byte {
        0 | 0x80.. => format!("\\{byte:03o}"),
        b'\\' => "\\\\".into(),
        _ => char::from(byte).into(),
    };
    match &*format.to_ascii_lowercase() {
        "hex" => Ok(hex(bytes)),
        "base64" => Ok(bytes.chunks(BYTES_PER_LINE).map(line).collect()),
        "escape" => Ok(fuel::paced(bytes, LOOKUP).map(escape).collect()),
        _ => Err(unknown_encoding(format)),
    }
}

fn decode(text: &str, format: &str) -> Result<crate::Blob> {
    use base64::engine::{GeneralPurpose, GeneralPurposeConfig};
    const LENIENT: GeneralPurpose = GeneralPurpose::new(
        &base64::alphabet::STANDARD,
        GeneralPurposeConfig::new().with_decode_allow_trailing_bits(true),
    );
    match &*format.to_ascii_lowercase() {
        "hex" => parse_hex(text),
        "escape" => parse_escaped(text),
        "base64" => match LENIENT.decode(text.replace([' ', '\t', '\n', '\r'], "")) {
            Ok(bytes) => Ok(bytes.into()),
            Err(_) => Err(SqlError::invalid_parameter("invalid base64 sequence")),
        },
        _ => Err(unknown_encoding(format)),
    }
}
