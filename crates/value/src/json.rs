//! JSON. Both `json` and `jsonb` are kept as text, which is taken apart one level at a time.

mod short;

use std::fmt;

use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

pub(crate) use self::short::ShortJsonb;
use crate::functions::checked_size;
use crate::{Context, Numeric, Result, SqlError, SqlState, Type, Value, fuel, key};

/// Everything here recurses, and reads a text once for each level.
pub(crate) const DEPTH_MAX: usize = 64;

/// The top level of a JSON text. What is nested stays text.
pub(crate) enum Node<'a> {
    Null,
    Bool(bool),
    Number(&'a str),
    String(String),
    Array(Vec<&'a str>),
    Object(Vec<(String, &'a str)>),
}

/// An object's members, in their order and with any duplicates.
struct Members<'a>(Vec<(String, &'a str)>);

impl<'a> Deserialize<'a> for Members<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Members(Vec::new()))
    }
}

impl<'a> Visitor<'a> for Members<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((name, value)) = map.next_entry::<String, &RawValue>()? {
            self.0.push((name, value.get()));
        }
        Ok(self)
    }
}

fn read<'a, T: Deserialize<'a>>(text: &'a str) -> Result<T> {
    serde_json::from_str(text).map_err(|cause| {
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
            .with_detail(cause.to_string())
    })
}

fn without_zeros(text: &str) -> Result<()> {
    match text.contains('\0') {
        true => Err(SqlError::new(
            SqlState::UNTRANSLATABLE_CHARACTER,
            "unsupported Unicode escape sequence",
        )),
        false => Ok(()),
    }
}

impl<'a> Node<'a> {
    /// The text must be valid.
    pub fn of(text: &'a str) -> Result<Self> {
        fuel::burn(fuel::ITEM + text.len())?;
        let text = text.trim_ascii();
        Ok(match text.as_bytes().first() {
            Some(b'n') => Self::Null,
            Some(first @ (b't' | b'f')) => Self::Bool(*first == b't'),
            Some(b'"') => {
                let string: String = read(text)?;
                without_zeros(&string).map(|()| Self::String(string))?
            }
            Some(b'[') => {
                Self::Array(read::<Vec<&RawValue>>(text)?.into_iter().map(RawValue::get).collect())
            }
            Some(b'{') => {
                let Members(members) = read(text)?;
                members.iter().try_for_each(|(name, _)| without_zeros(name))?;
                Self::Object(members)
            }
            _ => Self::Number(text),
        })
    }

    pub fn kind(&self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::Bool(_) => "boolean",
            Self::Number(_) => "number",
            Self::String(_) => "string",
            Self::Array(_) => "array",
            Self::Object(_) => "object",
        }
    }
}

pub(crate) fn quote(text: &str) -> String {
    serde_json::to_string(text).expect("any string can be written")
}

pub(crate) fn array<T: AsRef<str>>(items: impl IntoIterator<Item = T>, comma: &str) -> String {
    format!("[{}]", join(items, comma))
}

pub(crate) fn object<T: AsRef<str>>(
    members: impl IntoIterator<Item = (String, T)>,
    [colon, comma]: [&str; 2],
) -> String {
    let member = |(name, value): (String, T)| [&quote(&name), colon, value.as_ref()].concat();
    format!("{{{}}}", join(fuel::paced(members, fuel::ITEM).map(member), comma))
}

fn join<T: AsRef<str>>(items: impl IntoIterator<Item = T>, comma: &str) -> String {
    items.into_iter().enumerate().fold(String::new(), |text, (position, item)| {
        text + if position == 0 { "" } else { comma } + item.as_ref()
    })
}

/// A value of `json` or of `jsonb`.
pub(crate) fn parse(target: Type, text: &str) -> Result<Value> {
    read::<&RawValue>(&text[..checked_size(text.len())?])?;
    if target == Type::Json {
        return Ok(Value::Json(text.into()));
    }
    let mut normal = String::with_capacity(text.len());
    normalize(text, 0, &mut normal, &mut 0).map(|()| Value::Jsonb(normal.into()))
}

/// `excess` adds up what wide numbers count for beyond their size.
fn normalize(text: &str, depth: usize, output: &mut String, excess: &mut usize) -> Result<()> {
    if depth > DEPTH_MAX {
        return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "JSON is nested too deeply"));
    }
    match Node::of(text)? {
        Node::Null | Node::Bool(_) => *output += text.trim_ascii(),
        Node::Number(number) => {
            let number = Numeric::parse(number)?;
            *output += &number.to_string();
            let number = Value::Numeric(number);
            *excess = checked_size(*excess + number.handling_size() - number.memory_size())?;
        }
        Node::String(string) => *output += &quote(&string),
        Node::Array(items) => {
            output.push('[');
            for (position, item) in items.into_iter().enumerate() {
                *output += if position == 0 { "" } else { ", " };
                normalize(item, depth + 1, output, excess)?;
            }
            output.push(']');
        }
        Node::Object(mut members) => {
            // Of duplicates the last counts.
            members.reverse();
            members.sort_by(|(a, _), (b, _)| (a.len(), a).cmp(&(b.len(), b)));
            members.dedup_by(|(a, _), (b, _)| a == b);
            output.push('{');
            for (position, (name, value)) in members.into_iter().enumerate() {
                output.extend([if position == 0 { "" } else { ", " }, &quote(&name), ": "]);
                normalize(value, depth + 1, output, excess)?;
            }
            output.push('}');
        }
    }
    checked_size(output.len()).map(drop)
}

/// Bytes that sort as `jsonb` does. None is a prefix of another.
pub(crate) fn sort_key(text: &str) -> Vec<u8> {
    fn add(text: &str, output: &mut Vec<u8>) {
        let mut put = |class, value| {
            output.push(class);
            key::encode(&value, output);
        };
        match Node::of(text).unwrap_or(Node::Null) {
            Node::Null => put(2, Value::Null),
            Node::String(string) => put(3, Value::text(string)),
            Node::Number(number) => {
                put(4, Numeric::parse(number).map_or(Value::Null, Value::Numeric))
            }
            Node::Bool(truth) => put(5, Value::Bool(truth)),
            Node::Array(items) => {
                put(6, Value::Int(items.len() as i64));
                fuel::paced(items, 0).for_each(|item| add(item, output));
            }
            Node::Object(members) => {
                put(7, Value::Int(members.len() as i64));
                for (name, value) in fuel::paced(members, 0) {
                    key::encode(&Value::text(name), output);
                    add(value, output);
                }
            }
        }
    }
    // As in PostgreSQL, an empty array comes before everything, but only at the top.
    let mut output = Vec::new();
    if text == "[]" {
        output.push(1)
    } else {
        add(text, &mut output)
    }
    output
}

/// What `to_json` gives.
pub(crate) fn text_of(value: &Value, context: &Context) -> String {
    let plain = || value.to_text(context);
    match value {
        Value::Null => "null".to_owned(),
        Value::Bool(truth) => truth.to_string(),
        Value::Json(text) | Value::Jsonb(text) => text.to_string(),
        Value::Int(_) | Value::Numeric(_) | Value::Float(_) | Value::Real(_) => {
            let text = plain();
            if text.ends_with(['N', 'y']) { quote(&text) } else { text }
        }
        Value::Timestamp(_) | Value::TimestampTz(_) => {
            let text = plain().replacen(' ', "T", 1);
            let (moment, era) = text.split_at(text.find(' ').unwrap_or(text.len()));
            let lacks_minutes = moment.bytes().nth_back(2).is_some_and(|it| b"+-".contains(&it));
            format!("\"{moment}{}{era}\"", if lacks_minutes { ":00" } else { "" })
        }
        Value::Array(items) => {
            array(fuel::paced(&items.items, fuel::ITEM).map(|item| text_of(item, context)), ",")
        }
        Value::Record(record) => {
            let member = |(at, value)| (record.name(at).to_string(), text_of(value, context));
            object(record.values.iter().enumerate().map(member), [":", ","])
        }
        _ => quote(&plain()),
    }
}

/// The name of the member that `value` gives.
pub(crate) fn name_of(value: &Value, context: &Context) -> Result<String> {
    match value {
        Value::Null => Err(SqlError::invalid_parameter("a key must not be null")),
        Value::Array(_) | Value::Record(_) | Value::Json(_) | Value::Jsonb(_) => Err(
            SqlError::invalid_parameter("key value must be scalar, not array, composite, or json"),
        ),
        _ => {
            let text = text_of(value, context);
            Ok(if let Node::String(string) = Node::of(&text)? { string } else { text })
        }
    }
}

/// For a cast from `jsonb` to a number or a boolean.
pub(crate) fn scalar(text: &str, target: Type) -> Result<Value> {
    match (Node::of(text)?, target) {
        (Node::Bool(truth), Type::Bool) => Ok(Value::Bool(truth)),
        (Node::Number(number), _) if target != Type::Bool => {
            Numeric::parse(number).map(Value::Numeric)
        }
        (node, _) => Err(SqlError::invalid_parameter(format!(
            "cannot cast jsonb {} to type {target}",
            node.kind()
        ))),
    }
}
