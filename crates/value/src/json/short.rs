//! Writes a short `jsonb` from values, straight in its normal form.
//!
//! The long way writes `json` and parses that. Whatever is large, deep or amiss is left to it, so nothing here fails.

use std::fmt::Write;

use super::{DEPTH_MAX, normalize, quote, text_of};
use crate::{Context, Value, fuel};

const BYTES_MAX: usize = 4 << 10;
const PARTS_MAX: usize = 128;

pub(crate) struct ShortJsonb<'c> {
    context: &'c Context,
    text: String,
}

impl<'c> ShortJsonb<'c> {
    /// What `to_jsonb` gives.
    pub fn of(value: &Value, context: &'c Context) -> Option<Value> {
        Self::make(context, |it| it.value(value, 0))
    }

    pub fn of_items(items: &[Value], context: &'c Context) -> Option<Value> {
        Self::make(context, |it| it.array(items, 0))
    }

    /// Of names and values.
    pub fn of_pairs(pairs: &[[Value; 2]], context: &'c Context) -> Option<Value> {
        let members = pairs.iter().map(|[name, value]| match name {
            Value::Text(name) => Some((name.as_str(), value)),
            _ => None,
        });
        Self::make(context, |it| it.object(members.collect::<Option<_>>()?, 0))
    }

    fn make(context: &'c Context, write: impl FnOnce(&mut Self) -> Option<()>) -> Option<Value> {
        let mut this = Self { context, text: String::with_capacity(256) };
        write(&mut this)?;
        fuel::burn(fuel::ITEM + this.text.len()).ok()?;
        Some(Value::Jsonb(this.text.into()))
    }

    fn has_room(&self, bytes: usize) -> Option<()> {
        (self.text.len() + bytes <= BYTES_MAX).then_some(())
    }

    fn value(&mut self, value: &Value, depth: usize) -> Option<()> {
        (depth < DEPTH_MAX).then_some(())?;
        self.has_room(value.handling_size())?;
        match value {
            Value::Null => self.text += "null",
            Value::Bool(truth) => write!(self.text, "{truth}").ok()?,
            Value::Int(integer) => write!(self.text, "{integer}").ok()?,
            Value::Text(text) => self.string(text)?,
            Value::Jsonb(text) if depth + text.matches(['[', '{']).count() < DEPTH_MAX => {
                self.text += text
            }
            Value::Array(array) => self.array(&array.items, depth)?,
            Value::Record(record) if record.names.len() == record.values.len() => {
                let names = record.names.iter().map(|it| it.as_str());
                self.object(names.zip(&record.values).collect(), depth)?
            }
            Value::Json(_) | Value::Record(_) => return None,
            _ => normalize(&text_of(value, self.context), depth, &mut self.text, &mut 0).ok()?,
        }
        Some(())
    }

    fn string(&mut self, text: &str) -> Option<()> {
        self.has_room(text.len())?;
        match text.bytes().any(|it| it < b' ' || it == b'"' || it == b'\\') {
            true if text.contains('\0') => return None,
            true => self.text += &quote(text),
            false => self.text.extend(["\"", text, "\""]),
        }
        Some(())
    }

    fn array(&mut self, items: &[Value], depth: usize) -> Option<()> {
        (items.len() <= PARTS_MAX).then(|| self.text.push('['))?;
        for (position, item) in items.iter().enumerate() {
            self.text += if position == 0 { "" } else { ", " };
            self.value(item, depth + 1)?;
        }
        self.text.push(']');
        Some(())
    }

    fn object(&mut self, mut members: Vec<(&str, &Value)>, depth: usize) -> Option<()> {
        (members.len() <= PARTS_MAX).then(|| self.text.push('{'))?;
        members.sort_unstable_by_key(|&(name, _)| (name.len(), name));
        members.is_sorted_by(|a, b| a.0 != b.0).then_some(())?;
        for (position, (name, value)) in members.into_iter().enumerate() {
            self.text += if position == 0 { "" } else { ", " };
            self.string(name)?;
            self.text += ": ";
            self.value(value, depth + 1)?;
        }
        self.text.push('}');
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::json::parse;
    use crate::{Array, Type};

    #[test]
    fn it_gives_what_the_long_way_gives() {
        let context = Context::default();
        let read = |base, text| Value::from_text(base, text, &context).unwrap();
        let mut values = vec![
            Value::Null,
            Value::Bool(true),
            Value::Int(i64::MIN),
            Value::Float(1e21),
            Value::Float(f64::NAN),
            Value::text("plain é\u{7f}"),
            Value::text("a \"b\"\\\n\u{1}"),
            read(Type::Numeric, "-0.50"),
            read(Type::Date, "2020-02-03"),
            read(Type::TimestampTz, "2020-02-03 04:05:06Z"),
            read(Type::Jsonb, r#"{"b": [1, 2e2], "a": null}"#),
        ];
        for _ in 0..2 {
            let names = (0..values.len()).rev().map(|at| format!("n\"{at}").into());
            values.push(Value::record(names.collect(), values.clone()).unwrap());
        }
        let items = [Ok(Value::Int(1)), Ok(Value::Null)];
        values.push(Value::array(Array::collect(items.into_iter()).unwrap()).unwrap());
        for value in &values {
            let long = parse(Type::Jsonb, &text_of(value, &context)).unwrap();
            let short = ShortJsonb::of(value, &context).unwrap();
            assert_eq!(short.to_text(&context), long.to_text(&context));
        }
    }

    #[test]
    fn it_leaves_alone_what_is_deep_large_or_repeated() {
        let context = Context::default();
        let deep = parse(Type::Jsonb, &("[".repeat(DEPTH_MAX) + &"]".repeat(DEPTH_MAX))).unwrap();
        let nested = (0..3).try_fold(deep, |inner, _| ShortJsonb::of_items(&[inner], &context));
        assert!(nested.is_none());
        assert!(ShortJsonb::of(&Value::text("x".repeat(BYTES_MAX + 1)), &context).is_none());
        let pair = [Value::text("a"), Value::Int(1)];
        assert!(ShortJsonb::of_pairs(&[pair.clone(), pair], &context).is_none());
    }
}
