//! Functions of arrays.

use std::collections::BTreeSet;

use Type::{Any, AnyArray, AnyElement, Int4, Text};

use super::*;
use crate::Array;

pub(super) static TABLES: &[&[Function]] = &[STRICT, LENIENT, SETS];

static STRICT: &[Function] = overloads! {
    "[]"(array: AnyArray, subscript: Int4) -> AnyElement = element(array, subscript);
    "[:]"(array: AnyArray, from: Int4, to: Int4) -> AnyArray = slice(array, from, to);
    "name[]"(name: Text, at: Int4) -> Text = or_null!(usize::try_from(at).ok().filter(|at| *at < 64).map(|at| name.get(at..=at).unwrap_or_default()));
    "cardinality"(array: AnyArray) -> Int4 = array.items.len();
    "array_ndims"(array: AnyArray) -> Int4 = or_null!(along(array, 1).map(|_| 1));
    "array_length"(array: AnyArray, dimension: Int4) -> Int4 = or_null!(along(array, dimension)).items.len();
    "array_lower"(array: AnyArray, dimension: Int4) -> Int4 = or_null!(along(array, dimension)).first;
    "array_upper"(array: AnyArray, dimension: Int4) -> Int4 = or_null!(along(array, dimension)).last();
    "array_dims"(array: AnyArray) -> Text = format!("[{}:{}]", or_null!(along(array, 1)).first, array.last());
    "array_to_string"(array: AnyArray, separator: Text) [context] -> Text = join(array, separator, None, context)?;
    "@>"(a: AnyArray, b: AnyArray) -> Bool = shared(a, b).all(|is_shared| is_shared);
    "<@"(a: AnyArray, b: AnyArray) -> Bool = shared(b, a).all(|is_shared| is_shared);
    "&&"(a: AnyArray, b: AnyArray) -> Bool = shared(a, b).any(|is_shared| is_shared);
};

const fn lenient(
    names: &'static [&'static str],
    parameters: &'static [Type],
    result: Type,
    body: fn(&[Value], &Context) -> Result<Value>,
) -> Function {
    Function::new(names, parameters, result, Body::Lenient(body))
}

static LENIENT: &[Function] = &[
    lenient(&["array_cat", "||"], &[AnyArray, AnyArray], AnyArray, |it, _| match it {
        [Value::Null, only] | [only, Value::Null] => Ok(only.clone()),
        _ => like(
            &it[usize::from(items(&it[0]).is_empty())],
            [items(&it[0]), items(&it[1])].concat(),
        ),
    }),
    lenient(&["array_append", "||"], &[AnyArray, AnyElement], AnyArray, |it, _| {
        like(&it[0], [items(&it[0]), &it[1..]].concat())
    }),
    lenient(&["array_prepend", "||"], &[AnyElement, AnyArray], AnyArray, |it, _| {
        like(&it[1], [&it[..1], items(&it[1])].concat())
    }),
    lenient(&["array_remove"], &[AnyArray, AnyElement], AnyArray, |it, _| {
        like(
            &it[0],
            fuel::paced(or_null!(it[0].items()), 1)
                .filter(|item| **item != it[1])
                .cloned()
                .collect(),
        )
    }),
    lenient(&["array_replace"], &[AnyArray, AnyElement, AnyElement], AnyArray, |it, _| {
        let replace = |item: &Value| if *item == it[1] { &it[2] } else { item }.clone();
        like(&it[0], fuel::paced(or_null!(it[0].items()), 1).map(replace).collect())
    }),
    lenient(&["array_position"], &[AnyArray, AnyElement], Int4, |it, _| {
        let Value::Array(array) = &it[0] else { return Ok(Value::Null) };
        let position = or_null!(fuel::paced(&array.items, 1).position(|item| *item == it[1]));
        Ok(Value::Int(i64::from(array.first) + position as i64))
    }),
    Function::missing(&["array_position"], &[AnyArray, AnyElement, Int4]),
    // An assignment to one element.
    lenient(&["[]="], &[AnyArray, Int4, AnyElement], AnyArray, |it, _| assign(it)),
    lenient(&["array_to_string"], &[AnyArray, Text, Text], Text, |it, context| match it {
        [Value::Array(array), Value::Text(separator), null] => {
            join(array, separator, null.as_str(), context).map(Value::text)
        }
        _ => Ok(Value::Null),
    })
    .stable(),
    lenient(&["string_to_array"], &[Text, Text], Type::Array(&Text), |it, _| split(it)),
    lenient(&["string_to_array"], &[Text, Text, Text], Type::Array(&Text), |it, _| split(it)),
    // Gives the first of two rows, or arrays of them, if they can be compared.
    Function::variadic(&["row like"], &[], Type::Record, |it, _| match it {
        [own, other] if (own.is_null() || own.items().is_some()) && are_alike(own, other) => {
            Ok(own.clone())
        }
        _ => Err(SqlError::new(
            SqlState::DATATYPE_MISMATCH,
            "cannot compare rows with unlike fields",
        )),
    }),
    Function::variadic(&["num_nulls"], &[Any], Int4, |it, _| {
        Ok(Value::Int(it.iter().filter(|value| value.is_null()).count() as i64))
    }),
    Function::variadic(&["num_nonnulls"], &[Any], Int4, |it, _| {
        Ok(Value::Int(it.iter().filter(|value| !value.is_null()).count() as i64))
    }),
];

static SETS: &[Function] = &[
    lenient(&["unnest"], &[AnyArray], AnyArray, |it, _| Ok(it[0].clone()))
        .yielding(&[("", AnyElement)]),
    Function::missing(&["string_to_table"], &[Text, Text, Text]),
    lenient(&["string_to_table"], &[Text, Text], Type::Array(&Text), |it, _| split(it))
        .yielding(&[("", Text)]),
    lenient(&["generate_subscripts"], &[AnyArray, Int4], Type::Array(&Int4), |it, _| {
        let [Value::Array(array), Value::Int(1)] = it else { return Ok(Value::Null) };
        Value::array((array.first.into()..=array.last()).map(Value::Int).collect())
    })
    .yielding(&[("", Int4)]),
    lenient(&["_pg_expandarray"], &[AnyArray], Type::Array(&Type::Record), |it, _| {
        let pair = |(item, n): (&Value, _)| {
            Value::record(["x".into(), "n".into()].into(), vec![item.clone(), Value::Int(n)])
        };
        Value::array(items(&it[0]).iter().zip(1..).map(pair).collect::<Result<_>>()?)
    })
    .yielding(&[("x", AnyElement), ("n", Int4)]),
];

fn are_alike(own: &Value, other: &Value) -> bool {
    let (parts, others) = (items(own), items(other));
    own.is_null()
        || other.is_null()
        || (std::mem::discriminant(own) == std::mem::discriminant(other)
            && (parts.len() == others.len() || matches!(own, Value::Array(_)))
            && fuel::paced(parts, 1).zip(others).all(|(a, b)| are_alike(a, b)))
}

fn items(array: &Value) -> &[Value] {
    array.items().unwrap_or_default()
}

/// An array that begins with the same subscript as `model`.
fn like(model: &Value, items: Vec<Value>) -> Result<Value> {
    let first = if let Value::Array(array) = model { array.first } else { 1 };
    Array::new(items, first, false).checked()
}

/// The array, if it has this dimension. An empty one has none.
fn along(array: &Array, dimension: i64) -> Option<&Array> {
    (dimension == 1 && (array.is_vector || !array.items.is_empty())).then_some(array)
}

fn element(array: &Array, subscript: i64) -> Value {
    let position = usize::try_from(subscript - i64::from(array.first)).ok();
    position.and_then(|position| array.items.get(position)).cloned().unwrap_or_default()
}

fn slice(array: &Array, from: i64, to: i64) -> Array {
    let subscripts = from.max(array.first.into())..=to.min(array.last());
    Array::new(subscripts.map(|subscript| element(array, subscript)).collect(), 1, false)
}

fn assign(arguments: &[Value]) -> Result<Value> {
    let [array, Value::Int(subscript), value] = arguments else {
        let message = "array subscript in assignment must not be null";
        return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
    };
    let first = if let Value::Array(array) = array { array.first } else { 1 };
    let (mut items, position) = (items(array).to_vec(), subscript - i64::from(first));
    let position = usize::try_from(position).ok().filter(|at| *at == 0 || !items.is_empty());
    let position = position.ok_or_else(crate::array::several_dimensions)?;
    checked_size(position * size_of::<Value>())?;
    items.resize(items.len().max(position + 1), Value::Null);
    items[position] = value.clone();
    like(array, items)
}

/// For each element of `b`, whether `a` has it. A null is in no array. Keys are compared, since to compare
/// a short value with a long one may take as long as to read that.
fn shared<'a>(a: &'a Array, b: &'a Array) -> impl Iterator<Item = bool> {
    let key_of = |item| {
        let mut key = Vec::new();
        crate::key::encode(item, &mut key);
        key
    };
    let mut set = BTreeSet::new();
    set.extend(fuel::paced(&a.items, fuel::ITEM).map(key_of));
    fuel::paced(&b.items, fuel::ITEM)
        .map(move |item| !item.is_null() && set.contains(&key_of(item)))
}

fn join(array: &Array, separator: &str, null: Option<&str>, context: &Context) -> Result<String> {
    let text = |item: &Value| match item.is_null() {
        true => null.map(String::from),
        false => Some(item.to_text(context)),
    };
    checked_size((separator.len() + null.map_or(0, str::len)) * array.items.len())?;
    Ok(fuel::paced(&array.items, fuel::ITEM).filter_map(text).collect::<Vec<_>>().join(separator))
}

fn split(arguments: &[Value]) -> Result<Value> {
    let (text, null) = (or_null!(arguments[0].as_str()), arguments.get(2).and_then(Value::as_str));
    let parts: Box<dyn Iterator<Item = &str>> = match arguments[1].as_str() {
        _ if text.is_empty() => Box::new(std::iter::empty()),
        None => Box::new(text.split_inclusive(|_| true)),
        Some("") => Box::new(std::iter::once(text)),
        Some(separator) => Box::new(text.split(separator)),
    };
    let value = |part| if Some(part) == null { Value::Null } else { Value::text(part) };
    Value::array(parts.take(VALUE_SIZE_MAX / size_of::<Value>() + 1).map(value).collect())
}
