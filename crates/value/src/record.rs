//! Rows as values, and their formats.

use std::cell::RefCell;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::array::weight;
use crate::format::{invalid_binary, take_counted, take_integer, write_counted};
use crate::functions::checked_size;
use crate::{Cast, Coercion, Context, DeclaredType, Result, SqlError, SqlState, Text, Type, Value};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// For JSON. Fields beyond them are called `f1`, `f2` and so on.
    pub(crate) names: Arc<[Text]>,
    pub(crate) values: Vec<Value>,
    pub(crate) bytes: usize,
}

impl Value {
    /// Fails if it is too large.
    pub fn record(names: Arc<[Text]>, values: Vec<Self>) -> Result<Self> {
        let bytes = checked_size(values.iter().map(weight).sum())?;
        Ok(Self::Record(Arc::new(Record { names, values, bytes })))
    }

    /// The same for `names` that all threads use, such as a plan's. Counting references to those would cost more than all the rest.
    pub fn record_with(names: &Arc<[Text]>, values: Vec<Self>) -> Result<Self> {
        const LISTS: usize = 16;
        const NAMES_MAX: usize = 128;
        thread_local!(static COPIES: RefCell<Vec<[Arc<[Text]>; 2]>> = const { RefCell::new(Vec::new()) });
        if names.len() > NAMES_MAX {
            return Self::record(names.clone(), values);
        }
        let own = COPIES.with_borrow_mut(|copies| {
            let found = copies.iter().position(|[shared, _]| Arc::ptr_eq(shared, names));
            let place = found.unwrap_or_else(|| {
                copies.truncate(LISTS - 1);
                copies.insert(
                    0,
                    [names.clone(), names.iter().map(|it| it.as_str().into()).collect()],
                );
                0
            });
            copies[place][1].clone()
        });
        Self::record(own, values)
    }

    /// What has been stored can be read, however it is weighed now.
    pub(crate) fn stored_record(names: Arc<[Text]>, values: Vec<Self>) -> Self {
        Self::Record(Arc::new(Record { names, bytes: values.iter().map(weight).sum(), values }))
    }
}

impl Record {
    /// These names, as a record keeps them. A thread remembers its last few short lists, since rows come in runs.
    pub fn names<'n>(names: impl Iterator<Item = &'n str> + Clone) -> Arc<[Text]> {
        const LISTS: usize = 8;
        const NAMES_MAX: usize = 128;
        thread_local!(static RECENT: RefCell<Vec<Arc<[Text]>>> = const { RefCell::new(Vec::new()) });
        RECENT.with_borrow_mut(|recent| {
            if let Some(known) =
                recent.iter().find(|it| it.iter().map(Text::as_str).eq(names.clone()))
            {
                return known.clone();
            }
            let list: Arc<[Text]> = names.map(Text::from).collect();
            if list.len() <= NAMES_MAX {
                recent.truncate(LISTS - 1);
                recent.insert(0, list.clone());
            }
            list
        })
    }

    pub(crate) fn name(&self, position: usize) -> Text {
        self.names.get(position).cloned().unwrap_or_else(|| format!("f{}", position + 1).into())
    }

    pub(crate) fn write_text(&self, context: &Context, output: &mut Vec<u8>) {
        output.push(b'(');
        for (position, value) in self.values.iter().enumerate() {
            output.extend((position > 0).then_some(b','));
            let text = if value.is_null() { continue } else { value.to_text(context) };
            if text.is_empty()
                || text.contains(|next| {
                    matches!(next, '(' | ')' | ',' | '"' | '\\' | ' ' | '\t'..='\r')
                })
            {
                let doubled = text.replace('\\', "\\\\").replace('"', "\"\"");
                output.extend(format!("\"{doubled}\"").bytes());
            } else {
                output.extend(text.bytes());
            }
        }
        output.push(b')');
    }

    /// Without a declared type, each field is given the widest type that its value could have.
    pub(crate) fn write_binary(&self, base: Type, output: &mut Vec<u8>) {
        output.extend((self.values.len() as i32).to_be_bytes());
        for (position, value) in self.values.iter().enumerate() {
            let field = base.fields().and_then(|fields| fields.get(position));
            let base = field.map_or_else(|| widest_type(value), |(_, declared)| declared.base);
            // A driver checks it against the catalog, which names a column's domain.
            output.extend(field.map_or(base.oid(), |it| it.1.oid()).to_be_bytes());
            write_counted(value, base, output);
        }
    }
}

fn widest_type(value: &Value) -> Type {
    match value {
        Value::Bool(_) => Type::Bool,
        Value::Int(_) => Type::Int8,
        Value::Numeric(_) => Type::Numeric,
        Value::Real(_) => Type::Float4,
        Value::Float(_) => Type::Float8,
        Value::Text(_) | Value::Labeled(_) | Value::Null => Type::Text,
        Value::Char(_) => Type::Char,
        Value::Bytes(_) => Type::Bytea,
        Value::Inet(_) => Type::Inet,
        Value::Uuid(_) => Type::Uuid,
        Value::Date(_) => Type::Date,
        Value::Time(_) => Type::Time,
        Value::Timestamp(_) => Type::Timestamp,
        Value::TimestampTz(_) => Type::TimestampTz,
        Value::Interval(_) => Type::Interval,
        Value::Json(_) => Type::Json,
        Value::Jsonb(_) => Type::Jsonb,
        Value::Record(_) => Type::Record,
        Value::Array(array) => {
            let element = array.items.iter().find(|item| !item.is_null());
            element.and_then(|it| widest_type(it).array()).unwrap_or(Type::Array(&Type::Text))
        }
    }
}

fn fields_of(target: Type) -> Result<&'static [(Text, DeclaredType)]> {
    target.fields().ok_or_else(|| SqlError::unsupported("input of anonymous composite types"))
}

/// Gives each value its field's length, scale and name.
fn assemble(target: Type, values: Vec<Value>) -> Result<Value> {
    let fields = fields_of(target)?;
    let fit = |(value, (_, declared)): (Value, &(Text, DeclaredType))| {
        let cast = Cast::find(declared.base, *declared, Coercion::Assignment);
        cast.expect("a type converts to itself").apply(value, &Context::default())
    };
    let values = crate::Array::collect(values.into_iter().zip(fields).map(fit))?;
    Value::record(fields.iter().map(|(name, _)| name.clone()).collect(), values)
}

pub(crate) fn from_text(target: Type, text: &str, context: &Context) -> Result<Value> {
    let malformed = || {
        let message = format!("malformed record literal: \"{text}\"");
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    };
    let (fields, mut values) = (fields_of(target)?, Vec::new());
    let mut rest = crate::format::trim_space(text).strip_prefix('(').ok_or_else(malformed)?;
    for (position, (_, declared)) in fields.iter().enumerate() {
        rest = rest.strip_prefix(if position == 0 { "" } else { "," }).ok_or_else(malformed)?;
        values.push(match rest.starts_with([',', ')']) {
            true => Value::Null,
            false => {
                let field = take_field(&mut rest).ok_or_else(malformed)?;
                Value::from_text(declared.base, &field, context)?
            }
        });
    }
    if rest == ")" { assemble(target, values) } else { Err(malformed()) }
}

fn take_field(rest: &mut &str) -> Option<String> {
    let (mut field, mut is_quoted, mut characters) = (String::new(), false, rest.chars());
    loop {
        *rest = characters.as_str();
        match characters.next()? {
            ',' | ')' if !is_quoted => return Some(field),
            '"' if is_quoted && characters.as_str().starts_with('"') => {
                field.push(characters.next()?)
            }
            '"' => is_quoted = !is_quoted,
            '\\' => field.push(characters.next()?),
            other => field.push(other),
        }
    }
}

pub(crate) fn from_binary(target: Type, mut bytes: &[u8]) -> Result<Value> {
    let (fields, input) = (fields_of(target)?, &mut bytes);
    let mismatch =
        || SqlError::new(SqlState::DATATYPE_MISMATCH, "wrong number or types of columns");
    if take_integer(input)? != fields.len() as i32 {
        return Err(mismatch());
    }
    let mut field = |it: DeclaredType| match [it.oid(), it.base.oid()]
        .contains(&take_integer(input)?.cast_unsigned())
    {
        true => take_counted(it.base, input),
        false => Err(mismatch()),
    };
    let values = fields.iter().map(|(_, declared)| field(*declared)).collect::<Result<_>>()?;
    if bytes.is_empty() { assemble(target, values) } else { Err(invalid_binary()) }
}
