//! Functions of `json` and `jsonb`.

use Type::{Bool, Json, Jsonb, Text};

use super::*;
use crate::json::{self, Node, ShortJsonb, name_of, text_of};

pub(super) static TABLES: &[&[Function]] =
    &[JSON, JSONB, CONVERSIONS, JSONB_ONLY, WITH_PATHS, BUILDERS, SETS];

const PATH: Type = Type::Array(&Text);
const TIGHT: [&str; 2] = [":", ","];

macro_rules! for_either {
    ($kind:ident, $type_of:literal, $length:literal, $strip:literal) => {
        overloads! {
            "->"(json: $kind, name: Text) -> $kind = or_null!(member(json, name)?);
            "->"(json: $kind, index: Int4) -> $kind = or_null!(element(json, index, Type::$kind)?);
            "->>"(json: $kind, name: Text) -> Text = or_null!(unquoted(member(json, name)?)?);
            "->>"(json: $kind, index: Int4) -> Text = or_null!(unquoted(element(json, index, Type::$kind)?)?);
            $type_of(json: $kind) -> Text = Node::of(json)?.kind();
            $length(json: $kind) -> Int4 = elements(json)?.len();
            $strip(json: $kind) -> $kind = strip_nulls(json, 0)?;
        }
    };
}

static JSON: &[Function] =
    for_either!(Json, "json_typeof", "json_array_length", "json_strip_nulls");
static JSONB: &[Function] =
    for_either!(Jsonb, "jsonb_typeof", "jsonb_array_length", "jsonb_strip_nulls");

static CONVERSIONS: &[Function] = overloads! {
    "to_json" | "row_to_json" | "array_to_json"(value: Any) [context] -> Json = text_of(value, context);
    "member as json"(json: Json, name: Text) -> Text = or_null!(column(json, name)?);
    "member as text"(json: Json, name: Text) -> Text = or_null!(unquoted(column(json, name)?)?);
    "member as array"(json: Json, name: Text) -> Text = match or_null!(column(json, name)?) {
        text if text.starts_with('"') => or_null!(unquoted(Some(text))?),
        items if elements(items)?.iter().any(|it| it.starts_with('[')) => return Err(crate::array::several_dimensions()),
        items => each_element(&Value::Json(items.into()), true)?.to_text(&Context::default()),
    };
};

static JSONB_ONLY: &[Function] = overloads! {
    "@>" | "jsonb_contains"(a: Jsonb, b: Jsonb) -> Bool = contains(a, b, true, &mut 0)?;
    "<@"(a: Jsonb, b: Jsonb) -> Bool = contains(b, a, true, &mut 0)?;
    "?" | "jsonb_exists"(json: Jsonb, name: Text) -> Bool = names(json)?.iter().any(|own| own == name);
    "||" | "jsonb_concat"(a: Jsonb, b: Jsonb) -> Jsonb = concatenate(a, b)?;
    "-"(json: Jsonb, name: Text) -> Jsonb = without(json, &[Value::text(name)])?;
    "-"(json: Jsonb, index: Int4) -> Jsonb = match Node::of(json)? {
        Node::Array(_) => edit(json, &[Value::text(index.to_string())], None, false)?,
        node => return Err(cannot("delete by index from", &node)),
    };
    "jsonb_pretty"(json: Jsonb) -> Text = pretty(json, 0)?;
};

const fn strict(
    names: &'static [&'static str],
    parameters: &'static [Type],
    result: Type,
    body: fn(&[Value], &Context) -> Result<Value>,
) -> Function {
    Function::new(names, parameters, result, Body::Strict(body))
}

static WITH_PATHS: &[Function] = &[
    strict(&["#>"], &[Json, PATH], Json, |it, _| extract(&it[0], path(&it[1]), false)),
    strict(&["#>"], &[Jsonb, PATH], Jsonb, |it, _| extract(&it[0], path(&it[1]), false)),
    strict(&["#>>"], &[Json, PATH], Text, |it, _| extract(&it[0], path(&it[1]), true)),
    strict(&["#>>"], &[Jsonb, PATH], Text, |it, _| extract(&it[0], path(&it[1]), true)),
    Function::variadic(&["json_extract_path"], &[Json, Text], Json, |it, _| {
        extract(&it[0], &it[1..], false)
    }),
    Function::variadic(&["jsonb_extract_path"], &[Jsonb, Text], Jsonb, |it, _| {
        extract(&it[0], &it[1..], false)
    }),
    Function::variadic(&["json_extract_path_text"], &[Json, Text], Text, |it, _| {
        extract(&it[0], &it[1..], true)
    }),
    Function::variadic(&["jsonb_extract_path_text"], &[Jsonb, Text], Text, |it, _| {
        extract(&it[0], &it[1..], true)
    }),
    strict(&["?|"], &[Jsonb, PATH], Bool, |it, _| Ok(Value::Bool(present(it)?.contains(&true)))),
    strict(&["?&"], &[Jsonb, PATH], Bool, |it, _| Ok(Value::Bool(!present(it)?.contains(&false)))),
    strict(&["-"], &[Jsonb, PATH], Jsonb, |it, _| {
        json::parse(Jsonb, &without(text(&it[0]), path(&it[1]))?)
    }),
    strict(&["#-"], &[Jsonb, PATH], Jsonb, |it, _| set(it)),
    strict(&["jsonb_set"], &[Jsonb, PATH, Jsonb], Jsonb, |it, _| set(it)),
    strict(&["jsonb_set"], &[Jsonb, PATH, Jsonb, Bool], Jsonb, |it, _| set(it)),
    Function::missing(&["row_to_json", "array_to_json"], &[Type::Any, Bool]),
];

static BUILDERS: &[Function] = &[
    strict(&["to_jsonb"], &[Type::Any], Jsonb, |it, context| {
        ShortJsonb::of(&it[0], context)
            .map_or_else(|| json::parse(Jsonb, &text_of(&it[0], context)), Ok)
    })
    .stable(),
    Function::variadic(&["json_build_object"], &[], Json, |it, context| {
        build_object(Json, it, context)
    }),
    Function::variadic(&["jsonb_build_object"], &[], Jsonb, |it, context| {
        build_object(Jsonb, it, context)
    }),
    Function::variadic(&["json_build_array"], &[], Json, |it, context| {
        build_array(Json, it, context)
    }),
    Function::variadic(&["jsonb_build_array"], &[], Jsonb, |it, context| {
        build_array(Jsonb, it, context)
    }),
];

const ROWS: Type = Type::Array(&Type::Record);

static SETS: &[Function] = &[
    strict(&["json_array_elements"], &[Json], Type::Array(&Json), |it, _| {
        each_element(&it[0], false)
    })
    .yielding(&[("value", Json)]),
    strict(&["jsonb_array_elements"], &[Jsonb], Type::Array(&Jsonb), |it, _| {
        each_element(&it[0], false)
    })
    .yielding(&[("value", Jsonb)]),
    strict(&["json_array_elements_text"], &[Json], PATH, |it, _| each_element(&it[0], true))
        .yielding(&[("value", Text)]),
    strict(&["jsonb_array_elements_text"], &[Jsonb], PATH, |it, _| each_element(&it[0], true))
        .yielding(&[("value", Text)]),
    strict(&["json_each"], &[Json], ROWS, |it, _| each_member(&it[0], false))
        .yielding(&[("key", Text), ("value", Json)]),
    strict(&["jsonb_each"], &[Jsonb], ROWS, |it, _| each_member(&it[0], false))
        .yielding(&[("key", Text), ("value", Jsonb)]),
    strict(&["json_each_text"], &[Json], ROWS, |it, _| each_member(&it[0], true))
        .yielding(&[("key", Text), ("value", Text)]),
    strict(&["jsonb_each_text"], &[Jsonb], ROWS, |it, _| each_member(&it[0], true))
        .yielding(&[("key", Text), ("value", Text)]),
    strict(&["json_object_keys"], &[Json], PATH, |it, _| each_name(&it[0])).yielding(&[("", Text)]),
    strict(&["jsonb_object_keys"], &[Jsonb], PATH, |it, _| each_name(&it[0]))
        .yielding(&[("", Text)]),
];

fn text(json: &Value) -> &str {
    if let Value::Json(text) | Value::Jsonb(text) = json { text } else { "null" }
}

fn path(array: &Value) -> &[Value] {
    array.items().unwrap_or_default()
}

fn cannot(verb: &str, node: &Node) -> SqlError {
    SqlError::invalid_parameter(format!("cannot {verb} a JSON {}", node.kind()))
}

fn too_complex() -> SqlError {
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "the JSON is too complex for this operation")
}

/// A part of `whole`, as a value of the same type or as text.
fn part_of(whole: &Value, part: &str, as_text: bool) -> Result<Value> {
    Ok(match whole {
        _ if as_text => unquoted(Some(part))?.map_or(Value::Null, Value::text),
        Value::Json(_) => Value::Json(part.trim_ascii().into()),
        _ => Value::Jsonb(part.into()),
    })
}

fn unquoted(json: Option<&str>) -> Result<Option<String>> {
    Ok(match Node::of(json.unwrap_or("null"))? {
        Node::Null => None,
        Node::String(string) => Some(string),
        _ => json.map(|json| json.trim_ascii().to_owned()),
    })
}

fn elements(json: &str) -> Result<Vec<&str>> {
    match Node::of(json)? {
        Node::Array(items) => Ok(items),
        node => Err(cannot("take the elements of", &node)),
    }
}

fn members(json: &str) -> Result<Vec<(String, &str)>> {
    match Node::of(json)? {
        Node::Object(members) => Ok(members),
        node => Err(cannot("take the members of", &node)),
    }
}

fn member<'a>(json: &'a str, name: &str) -> Result<Option<&'a str>> {
    let Node::Object(members) = Node::of(json)? else { return Ok(None) };
    Ok(members.into_iter().rfind(|(own, _)| own == name).map(|(_, value)| value))
}

/// The member of what must be an object, unless it is null.
fn column<'a>(json: &'a str, name: &str) -> Result<Option<&'a str>> {
    Ok(members(json)?
        .into_iter()
        .rfind(|(own, _)| own == name)
        .map(|it| it.1)
        .filter(|it| *it != "null"))
}

/// A negative index counts from the end.
fn place(index: i64, length: usize) -> Option<usize> {
    usize::try_from(if index < 0 { index + length as i64 } else { index })
        .ok()
        .filter(|at| *at < length)
}

/// For `jsonb`, a scalar is an array of itself.
fn element(json: &str, index: i64, base: Type) -> Result<Option<&str>> {
    Ok(match Node::of(json)? {
        Node::Array(items) => place(index, items.len()).map(|at| items[at]),
        Node::Object(_) => None,
        _ => place(index, 1).filter(|_| base == Jsonb).map(|_| json),
    })
}

fn extract(whole: &Value, path: &[Value], as_text: bool) -> Result<Value> {
    let mut json = if whole.is_null() { return Ok(Value::Null) } else { text(whole) };
    for (depth, step) in path.iter().enumerate() {
        let step = or_null!(step.as_str());
        json = or_null!(match json.trim_ascii_start().starts_with('[') {
            _ if depth > 64 => return Err(too_complex()),
            true => element(json, or_null!(step.parse::<i32>().ok()).into(), Json)?,
            false => member(json, step)?,
        });
    }
    part_of(whole, json, as_text)
}

/// The keys of an object, or the strings in an array.
fn names(json: &str) -> Result<Vec<String>> {
    let string =
        |item| if let Ok(Node::String(string)) = Node::of(item) { Some(string) } else { None };
    Ok(match Node::of(json)? {
        Node::Object(members) => members.into_iter().map(|(name, _)| name).collect(),
        Node::Array(items) => fuel::paced(items, 0).filter_map(string).collect(),
        _ => string(json).into_iter().collect(),
    })
}

fn present(arguments: &[Value]) -> Result<Vec<bool>> {
    let (own, mut names) = (names(text(&arguments[0]))?, std::collections::BTreeSet::new());
    names.extend(fuel::paced(own, fuel::ITEM));
    Ok(path(&arguments[1]).iter().filter_map(Value::as_str).map(|it| names.contains(it)).collect())
}

/// This cannot pause, and may be quadratic, so the bytes that it looks at are counted.
fn contains(a: &str, b: &str, is_top: bool, effort: &mut usize) -> Result<bool> {
    *effort += a.len() + b.len() + 32;
    if *effort > 8 * VALUE_SIZE_MAX {
        return Err(too_complex());
    }
    let mut is_among = |items: &[&str], sought| -> Result<bool> {
        let mut outcomes = items.iter().map(|item| contains(item, sought, false, effort));
        outcomes.find(|outcome| *outcome != Ok(false)).unwrap_or(Ok(false))
    };
    let mut outcomes: Box<dyn Iterator<Item = Result<bool>>> = match (Node::of(a)?, Node::of(b)?) {
        (Node::Object(own), Node::Object(sought)) => {
            let own: std::collections::BTreeMap<_, _> = own.into_iter().collect();
            Box::new(
                sought
                    .into_iter()
                    .map(move |(name, value)| is_among(own.get(&name).copied().as_slice(), value)),
            )
        }
        (Node::Array(own), Node::Array(sought)) => {
            Box::new(sought.into_iter().map(move |it| is_among(&own, it)))
        }
        (Node::Object(_), _) | (_, Node::Object(_) | Node::Array(_)) => return Ok(false),
        (Node::Array(own), _) => return Ok(is_top && is_among(&own, b)?),
        _ => return Ok(json::sort_key(a) == json::sort_key(b)),
    };
    outcomes.find(|outcome| *outcome != Ok(true)).unwrap_or(Ok(true))
}

fn concatenate(a: &str, b: &str) -> Result<String> {
    Ok(match [Node::of(a)?, Node::of(b)?] {
        [Node::Object(a), Node::Object(b)] => json::object(a.into_iter().chain(b), TIGHT),
        nodes => {
            let items =
                |(node, text)| if let Node::Array(items) = node { items } else { vec![text] };
            json::array(nodes.into_iter().zip([a, b]).flat_map(items), ",")
        }
    })
}

fn without(json: &str, names: &[Value]) -> Result<String> {
    let names: std::collections::BTreeSet<_> = names.iter().filter_map(Value::as_str).collect();
    let is_kept =
        |item: &&str| !matches!(Node::of(item), Ok(Node::String(it)) if names.contains(&*it));
    match Node::of(json)? {
        Node::Array(items) => Ok(json::array(fuel::paced(items, 0).filter(is_kept), ",")),
        Node::Object(all) => {
            Ok(json::object(all.into_iter().filter(|it| !names.contains(&*it.0)), TIGHT))
        }
        node => Err(cannot("delete from", &node)),
    }
}

/// `jsonb_set`, or with no new value `#-`.
fn set(arguments: &[Value]) -> Result<Value> {
    let (json, creates) = (text(&arguments[0]), arguments.get(3).is_none_or(Value::is_true));
    match Node::of(json)? {
        _ if matches!(json, "[]" | "{}") && !(creates && arguments.len() > 2) => {
            Ok(arguments[0].clone())
        }
        Node::Array(_) | Node::Object(_) => json::parse(
            Jsonb,
            &edit(json, path(&arguments[1]), arguments.get(2).map(text), creates)?,
        ),
        node => Err(cannot("follow a path in", &node)),
    }
}

fn edit(json: &str, path: &[Value], new: Option<&str>, creates: bool) -> Result<String> {
    let Some((step, rest)) = path.split_first() else { return Ok(json.to_owned()) };
    let Some(step) = step.as_str() else {
        return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "a path element is null"));
    };
    let changed = |old| match rest {
        [] => Ok(new.map(String::from)),
        _ => edit(old, rest, new, creates).map(Some),
    };
    let added = new.filter(|_| creates && rest.is_empty()).map(String::from);
    Ok(match Node::of(json)? {
        Node::Object(mut members) => {
            let old = members.extract_if(.., |(name, _)| name == step).next();
            let value = old.map_or(Ok(added), |(_, old)| changed(old))?;
            members.extend(value.as_deref().map(|value| (step.to_owned(), value)));
            json::object(members, TIGHT)
        }
        Node::Array(mut items) => {
            let index =
                step.parse::<i32>().map_err(|_| SqlError::invalid_input("integer", step))?;
            let (at, value) = match place(index.into(), items.len()) {
                Some(at) => (at, changed(items.remove(at))?),
                None => (if index < 0 { 0 } else { items.len() }, added),
            };
            items.splice(at..at, value.as_deref());
            json::array(items, ",")
        }
        _ => json.to_owned(),
    })
}

fn strip_nulls(json: &str, depth: usize) -> Result<String> {
    let inner = |json| strip_nulls(json, depth + 1);
    Ok(match Node::of(json)? {
        _ if depth > 64 => return Err(too_complex()),
        Node::Array(items) => {
            json::array(items.into_iter().map(inner).collect::<Result<Vec<_>>>()?, ",")
        }
        Node::Object(members) => {
            let kept = members.into_iter().filter(|(_, value)| *value != "null");
            json::object(
                kept.map(|(name, value)| Ok((name, inner(value)?))).collect::<Result<Vec<_>>>()?,
                TIGHT,
            )
        }
        Node::String(string) => json::quote(&string),
        _ => json.trim_ascii().to_owned(),
    })
}

fn pretty(json: &str, depth: usize) -> Result<String> {
    let (brackets, lines): (_, Vec<_>) = match Node::of(json)? {
        Node::Array(items) => {
            (['[', ']'], items.into_iter().map(|it| (String::new(), it)).collect())
        }
        Node::Object(all) => {
            (['{', '}'], all.into_iter().map(|it| (json::quote(&it.0) + ": ", it.1)).collect())
        }
        _ => return Ok(json.to_owned()),
    };
    let (indent, mut output) = ("    ".repeat(depth), brackets[0].to_string());
    for (position, (label, value)) in lines.into_iter().enumerate() {
        let comma = if position == 0 { "" } else { "," };
        output += &format!("{comma}\n{indent}    {label}{}", pretty(value, depth + 1)?);
        checked_size(output.len())?;
    }
    Ok(format!("{output}\n{indent}{}", brackets[1]))
}

fn build_array(base: Type, values: &[Value], context: &Context) -> Result<Value> {
    if base == Jsonb
        && let Some(short) = ShortJsonb::of_items(values, context)
    {
        return Ok(short);
    }
    json::parse(base, &json::array(values.iter().map(|value| text_of(value, context)), ", "))
}

fn build_object(base: Type, values: &[Value], context: &Context) -> Result<Value> {
    let (pairs, []) = values.as_chunks() else {
        return Err(SqlError::invalid_parameter("argument list must have even number of elements"));
    };
    if base == Jsonb
        && let Some(short) = ShortJsonb::of_pairs(pairs, context)
    {
        return Ok(short);
    }
    let member =
        |[name, value]: &[Value; 2]| Ok((name_of(name, context)?, text_of(value, context)));
    json::parse(
        base,
        &json::object(pairs.iter().map(member).collect::<Result<Vec<_>>>()?, [" : ", ", "]),
    )
}

fn each_element(whole: &Value, as_text: bool) -> Result<Value> {
    let parts = elements(text(whole))?.into_iter().map(|part| part_of(whole, part, as_text));
    Value::array(crate::Array::collect(parts)?)
}

fn each_member(whole: &Value, as_text: bool) -> Result<Value> {
    let names: std::sync::Arc<[_]> = ["key".into(), "value".into()].into();
    let row = |(name, part)| {
        Value::record(names.clone(), vec![Value::text(name), part_of(whole, part, as_text)?])
    };
    Value::array(crate::Array::collect(members(text(whole))?.into_iter().map(row))?)
}

fn each_name(whole: &Value) -> Result<Value> {
    Value::array(members(text(whole))?.into_iter().map(|(name, _)| Value::text(name)).collect())
}
