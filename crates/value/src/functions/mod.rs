//! The built-in operators and functions, and how a call finds its overload.

/// Declares a table of overloads, each as `"name"(parameters) -> Result = body;`.
///
/// The types are those of [`kind`], which unpacks the arguments and checks the result. A body runs
/// only if no argument is null. `[context]` after the parameters gives it the [`Context`].
macro_rules! overloads {
    ($($($name:literal)|+ ($($argument:ident: $kind:ident),*) $([$context:ident])? -> $result:ident = $body:expr;)*) => {
        &[$(Function {
            names: &[$($name),+],
            parameters: &[$(Type::$kind),*],
            result: Type::$result,
            yields: None,
            reads_context: !stringify!($($context)?).is_empty(),
            body: Body::Strict(|arguments, _context| {
                let [$($argument),*] = arguments else { return Err(mismatch()) };
                $(let $argument = kind::$kind::unpack($argument)?;)*
                $(let $context = _context;)?
                kind::$result::pack($body)
            }),
        }),*]
    };
}

/// In the body of an overload, makes the result null if an option is empty.
macro_rules! or_null {
    ($option:expr) => {
        match $option {
            Some(value) => value,
            None => return Ok(Value::Null),
        }
    };
}

mod array;
mod bits;
mod digest;
mod json;
mod kind;
mod moment;
mod number;
mod pattern;
mod regular;
mod template;
mod text;

use std::cmp::Ordering;

pub(crate) use number::checked_float;

use crate::{
    Collation, Context, NoChoice, Resolved, Result, SqlError, SqlState, Type, VALUE_SIZE_MAX,
    Value, choose_overload, fuel,
};

/// A built-in operator or function. None is volatile: `random`, `nextval`, `clock_timestamp` and
/// `gen_random_uuid` are the executor's. `now()` and its relatives are here, and read the context.
#[derive(Debug)]
pub struct Function {
    names: &'static [&'static str],
    parameters: &'static [Type],
    pub result: Type,
    /// Set if it returns a set, which it then gives as an array. These are the set's columns; with
    /// more than one, the elements are rows. An empty name stands for the function's.
    pub yields: Option<&'static [(&'static str, Type)]>,
    reads_context: bool,
    body: Body,
}

#[derive(Debug)]
enum Body {
    Compare(Comparison),
    /// Of one or two integers, to an integer. It is quick.
    Integer(fn(i64, i64) -> Result<i64>),
    Strict(fn(&[Value], &Context) -> Result<Value>),
    /// Takes nulls.
    Lenient(fn(&[Value], &Context) -> Result<Value>),
    /// Takes nulls, and any number of further arguments of any type.
    Variadic(fn(&[Value], &Context) -> Result<Value>),
    /// An overload that PostgreSQL has. It is listed so that no other is chosen in its place.
    Missing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    #[inline]
    pub fn holds(self, ordering: Ordering) -> bool {
        match self {
            Self::Equal => ordering.is_eq(),
            Self::NotEqual => ordering.is_ne(),
            Self::Less => ordering.is_lt(),
            Self::LessOrEqual => ordering.is_le(),
            Self::Greater => ordering.is_gt(),
            Self::GreaterOrEqual => ordering.is_ge(),
        }
    }

    /// Unknown if either is null.
    #[inline]
    pub fn between(self, left: &Value, right: &Value) -> Option<bool> {
        (!left.is_null() && !right.is_null()).then(|| self.holds(left.cmp(right)))
    }

    /// The comparison that says the same with its sides exchanged.
    pub fn commuted(self) -> Self {
        match self {
            Self::Less => Self::Greater,
            Self::LessOrEqual => Self::GreaterOrEqual,
            Self::Greater => Self::Less,
            Self::GreaterOrEqual => Self::LessOrEqual,
            symmetric => symmetric,
        }
    }
}

impl Function {
    const fn compare(names: &'static [&'static str], comparison: Comparison) -> Self {
        Self {
            names,
            parameters: &[],
            result: Type::Bool,
            yields: None,
            reads_context: false,
            body: Body::Compare(comparison),
        }
    }

    const fn variadic(
        names: &'static [&'static str],
        parameters: &'static [Type],
        result: Type,
        body: fn(&[Value], &Context) -> Result<Value>,
    ) -> Self {
        Self { reads_context: true, ..Self::new(names, parameters, result, Body::Variadic(body)) }
    }

    const fn new(
        names: &'static [&'static str],
        parameters: &'static [Type],
        result: Type,
        body: Body,
    ) -> Self {
        Self { names, parameters, result, yields: None, reads_context: false, body }
    }

    const fn stable(self) -> Self {
        Self { reads_context: true, ..self }
    }

    const fn yielding(self, columns: &'static [(&'static str, Type)]) -> Self {
        Self { yields: Some(columns), ..self }
    }

    const fn missing(names: &'static [&'static str], parameters: &'static [Type]) -> Self {
        Self::new(names, parameters, Type::Unknown, Body::Missing)
    }

    #[inline]
    pub fn name(&self) -> &'static str {
        self.names[0]
    }

    pub fn is_strict(&self) -> bool {
        !matches!(self.body, Body::Variadic(_) | Body::Lenient(_))
    }

    /// The form that takes its place for arguments of this collation.
    pub fn collated(&'static self, collation: Collation) -> &'static Self {
        let tables = match collation {
            Collation::Default | Collation::Chosen => return self,
            Collation::OfCall => [text::FOR_VARIABLES, pattern::FOR_VARIABLES],
            Collation::Ascii => [text::FOR_NAMES, pattern::FOR_NAMES],
        };
        let is_twin = |it: &&Self| (it.names, it.parameters) == (self.names, self.parameters);
        tables.into_iter().flatten().find(is_twin).unwrap_or(self)
    }

    /// Deals with nulls itself.
    #[inline]
    pub fn call(&self, arguments: &[Value], context: &Context) -> Result<Value> {
        match (&self.body, arguments) {
            (Body::Variadic(body) | Body::Lenient(body), _) => body(arguments, context),
            (Body::Compare(comparison), [left, right]) => {
                Ok(comparison.between(left, right).map_or(Value::Null, Value::Bool))
            }
            _ if arguments.iter().any(Value::is_null) => Ok(Value::Null),
            (Body::Strict(body), _) => body(arguments, context),
            (Body::Integer(body), &[Value::Int(a)]) => body(a, 0).map(Value::Int),
            (Body::Integer(body), &[Value::Int(a), Value::Int(b)]) => body(a, b).map(Value::Int),
            _ => Err(mismatch()),
        }
    }

    /// Its body, if that is arithmetic on integers. One with a single parameter ignores the second.
    #[inline]
    pub fn on_integers(&self) -> Option<fn(i64, i64) -> Result<i64>> {
        if let Body::Integer(body) = self.body { Some(body) } else { None }
    }

    /// False if the result may depend on the [`Context`], and so must not be kept in a plan.
    pub fn is_immutable(&self) -> bool {
        !self.reads_context
    }

    /// Whether PostgreSQL takes a call with these types to depend on the session, although it may not here.
    pub fn is_stable_in_postgresql(&self, arguments: &[Type]) -> bool {
        match self.name() {
            "to_char" | "to_date" | "to_number" | "convert_from" | "convert_to" => true,
            "date_trunc" => self.result == Type::TimestampTz,
            "||" | "quote_literal" | "quote_nullable" => {
                self.result == Type::Text && arguments.iter().any(|it| it.has_stable_text())
            }
            _ => false,
        }
    }

    /// Set if this compares two values of one type in the order of `Value::cmp` and of keys.
    #[inline]
    pub fn comparison(&self) -> Option<Comparison> {
        if let Body::Compare(comparison) = self.body { Some(comparison) } else { None }
    }

    /// The parameters that a call with these arguments would have, if it could be meant.
    fn parameters_for(&self, arguments: &[Type]) -> Option<Vec<Type>> {
        let further = if let Body::Variadic(_) = self.body { arguments.len() } else { 0 };
        let declared = |at: usize| self.parameters.get(at).copied().unwrap_or(Type::Any);
        let parameter = |at: usize| match (declared(at), arguments.get(at)) {
            (Type::Any, Some(Type::Unknown)) => Some(Type::Text),
            (Type::Any, given) => given.copied(),
            (Type::AnyElement, _) => self.element_for(arguments),
            (Type::AnyArray, _) => self.element_for(arguments)?.array(),
            (fixed, _) => Some(fixed),
        };
        (0..self.parameters.len().max(further)).map(parameter).collect()
    }

    /// What `anyelement` stands for in a call with these arguments.
    fn element_for(&self, arguments: &[Type]) -> Option<Type> {
        let known = self.parameters.iter().zip(arguments).filter(|(_, it)| **it != Type::Unknown);
        let elements = known.filter_map(|(declared, given)| match declared {
            Type::AnyElement => Some(Some(*given).filter(|given| given.element().is_none())),
            Type::AnyArray => Some(given.element()),
            _ => None,
        });
        let elements: Vec<_> = elements.collect::<Option<_>>()?;
        crate::common_type(&elements, "").ok().filter(|_| !elements.is_empty())
    }

    /// The type that a result or a column that is `declared` has in a call with these arguments.
    pub fn instantiate(&self, declared: Type, arguments: &[Type]) -> Type {
        match declared {
            Type::AnyElement => self.element_for(arguments),
            Type::AnyArray => self.element_for(arguments).and_then(Type::array),
            _ => None,
        }
        .unwrap_or(declared)
    }
}

impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

static COMPARISONS: [Function; 6] = [
    Function::compare(&["="], Comparison::Equal),
    Function::compare(&["<>"], Comparison::NotEqual),
    Function::compare(&["<"], Comparison::Less),
    Function::compare(&["<="], Comparison::LessOrEqual),
    Function::compare(&[">"], Comparison::Greater),
    Function::compare(&[">="], Comparison::GreaterOrEqual),
];

fn all() -> impl Iterator<Item = &'static Function> {
    [
        array::TABLES,
        bits::TABLES,
        digest::TABLES,
        json::TABLES,
        number::TABLES,
        text::TABLES,
        pattern::TABLES,
        regular::TABLES,
        moment::TABLES,
        template::TABLES,
    ]
    .into_iter()
    .flatten()
    .copied()
    .flatten()
}

/// Every overload of a name, with the parameters that it would have for these arguments.
fn candidates(name: &str, arguments: &[Type]) -> Vec<(&'static Function, Vec<Type>)> {
    if let Some(function) = COMPARISONS.iter().find(|function| function.name() == name) {
        use Type::*;
        let is_plain = |base: &Type| {
            !base.is_pseudo() && !base.is_reference() && !matches!(base, Varchar | Name | Json)
        };
        let mut comparable: Vec<_> = Type::BUILT_IN.iter().copied().filter(is_plain).collect();
        for &given in arguments {
            if matches!(given, Array(_) | User(_) | Record) && !comparable.contains(&given) {
                comparable.push(given);
            }
        }
        return comparable.into_iter().map(|base| (function, vec![base; 2])).collect();
    }
    all()
        .filter(|function| function.names.contains(&name))
        .filter_map(|function| Some((function, function.parameters_for(arguments)?)))
        .collect()
}

fn choose(
    mut candidates: Vec<(&'static Function, Vec<Type>)>,
    arguments: &[Type],
) -> Result<Resolved<&'static Function>, NoChoice> {
    let lists: Vec<&[Type]> = candidates.iter().map(|(_, parameters)| &parameters[..]).collect();
    let (function, arguments) = candidates.swap_remove(choose_overload(&lists, arguments)?);
    let result = function.instantiate(function.result, &arguments);
    Ok(Resolved { function, arguments, result })
}

/// Fails with 42883, 42725 (ambiguous), or 0A000 for what PostgreSQL has and we lack.
pub fn resolve_operator(
    symbol: &str,
    left: Option<Type>,
    right: Type,
) -> Result<Resolved<&'static Function>> {
    let given: Vec<Type> = left.into_iter().chain([right]).collect();
    let candidates = candidates(symbol, &given);
    let has =
        |parameters: [Type; 2]| candidates.iter().any(|(_, candidate)| *candidate == parameters);
    let is_textual = |base: &Type| base.is_string() || *base == Type::Unknown;
    let assumed = match given[..] {
        // An unknown operand is first taken to be of the other's type.
        [Type::Unknown, known] | [known, Type::Unknown] if has([known; 2]) => vec![known; 2],
        // Text can be joined to anything but an array.
        [_, _]
            if symbol == "||"
                && given.iter().any(is_textual)
                && given.iter().all(|base| base.element().is_none()) =>
        {
            vec![Type::Text; 2]
        }
        // Neither row is converted to the type of the other.
        [Type::Record, other] | [other, Type::Record] if other.is_row() => vec![Type::Record; 2],
        // A name's trailing spaces count.
        [Type::Char, Type::Name] | [Type::Name, Type::Char] if has([Type::Char; 2]) => {
            vec![Type::Text; 2]
        }
        // A `real` meets any other kind of number in double precision.
        [Type::Float4, other] | [other, Type::Float4]
            if other.is_integer() || other == Type::Numeric =>
        {
            vec![Type::Float8; 2]
        }
        _ => given.clone(),
    };
    let is_absent = is_absent(symbol) || given.contains(&Type::Inet);
    let call = || {
        left.map_or_else(|| format!("{symbol} {right}"), |left| format!("{left} {symbol} {right}"))
    };
    match choose(candidates, &assumed) {
        Ok(resolved) if !matches!(resolved.function.body, Body::Missing) => Ok(resolved),
        Err(NoChoice::NoneFits) if !is_absent => Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, format!("operator does not exist: {}", call()))
            .with_hint("No operator matches the given name and argument types. You might need to add explicit type casts.")),
        Err(NoChoice::Ambiguous) => Err(SqlError::new(SqlState::AMBIGUOUS_FUNCTION, format!("operator is not unique: {}", call()))
            .with_hint("Could not choose a best candidate operator. You might need to add explicit type casts.")),
        _ => Err(SqlError::unsupported(format_args!("the operator {}", call()))),
    }
}

/// Fails as [`resolve_operator`] does, so look for aggregates and the user's routines first.
pub fn resolve_function(name: &str, arguments: &[Type]) -> Result<Resolved<&'static Function>> {
    let candidates = candidates(name, arguments);
    if is_absent(name) {
        return Err(SqlError::unsupported(format_args!("the function {name}")));
    } else if matches!((name, arguments), ("timezone", [_, Type::Time])) {
        return Err(SqlError::unsupported("the type time with time zone"));
    }
    // It quotes the text of a value of any type.
    let assumed = if matches!(name, "quote_literal" | "quote_nullable") && arguments.len() == 1 {
        &[Type::Text]
    } else {
        arguments
    };
    let resolved = choose(candidates, assumed)
        .map_err(|reason| reason.explain("function", name, arguments))?;
    if let Body::Missing = resolved.function.body {
        let types = resolved.arguments.iter().map(Type::to_string).collect::<Vec<_>>().join(", ");
        return Err(SqlError::unsupported(format_args!("the function {name}({types})")));
    }
    Ok(resolved)
}

/// Whether a function here is declared with just these parameters.
pub fn has_function(name: &str, parameters: &[Type]) -> bool {
    all().any(|function| {
        function.names.contains(&name)
            && function.parameters == parameters
            && !matches!(function.body, Body::Missing | Body::Variadic(_))
    })
}

/// Of all forms under all their names.
pub fn function_count() -> usize {
    all().filter(|it| !matches!(it.body, Body::Missing)).map(|it| it.names.len()).sum()
}

/// Tells a feature that we lack (0A000) from a misspelling (42883).
fn is_absent(name: &str) -> bool {
    !all().chain(&COMPARISONS).any(|function| function.names.contains(&name)) && is_built_in(name)
}

/// Whether PostgreSQL has a function of this name.
pub fn is_built_in(name: &str) -> bool {
    let mut known = include_str!("postgresql_names.txt").split_ascii_whitespace();
    name.starts_with("pg_") || known.any(|known| known == name)
}

/// The binder has let a value of the wrong type through. Nothing has been changed yet, so this
/// fails the statement rather than the process.
pub(crate) fn mismatch() -> SqlError {
    SqlError::new(SqlState::INTERNAL_ERROR, "a function was given arguments of the wrong types")
}

pub(crate) fn checked_size(bytes: usize) -> Result<usize> {
    if bytes > VALUE_SIZE_MAX {
        let error = SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "requested length too large");
        return Err(error.with_detail(format!("A value may take at most {VALUE_SIZE_MAX} bytes.")));
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cast, Coercion, TimeZone};

    fn extremes(base: Type) -> Vec<Value> {
        let texts = match base {
            Type::Int2 | Type::Int4 | Type::Int8 => {
                "0|-1|1|32767|-32768|2147483647|-2147483648|9223372036854775807|-9223372036854775808"
            }
            Type::AnyArray => return extremes(Type::Array(&Type::Text)),
            Type::Any | Type::AnyElement => return extremes(Type::Text),
            Type::Array(_) => "{}|{NULL}|{a,0,-1}|{-2147483648}",
            Type::Json | Type::Jsonb => {
                r#"null|1e1000|"a"|[]|{}|[1,{"a":[null]}]|{"a":{"0":1},"a":[2]}"#
            }
            Type::Bit | Type::VarBit => "|1|x8000000000000000|xffffffffffffffffff",
            Type::Time => "00:00|24:00",
            Type::Xid8 => "0|18446744073709551615",
            Type::Lsn => "0/0|FFFFFFFF/FFFFFFFF",
            Type::Numeric | Type::Float4 | Type::Float8 => {
                "0|-1|0.5|1|1e-307|1e308|-1e19|1e-2000|1e2000|NaN|Infinity|-Infinity"
            }
            Type::Date | Type::Timestamp | Type::TimestampTz => {
                "4714-11-24 BC|294276-12-31 23:59:59.999999|5874897-12-31|infinity|-infinity"
            }
            Type::Interval => {
                "0|2147483647 mons 2147483647 days 9223372036854775807 us|-2147483648 mons -2147483648 days -9223372036854775808 us"
            }
            _ => "|é|\\|%|[|week|millennium|epoch|UTC-167|Asia/Tokyo|IYYY Month OF|FM990.99|base64",
        };
        texts
            .split('|')
            .filter_map(|text| Value::from_text(base, text, &Context::default()).ok())
            .collect()
    }

    fn for_each_combination(
        parameters: &[Type],
        arguments: &mut Vec<Value>,
        call: &impl Fn(&[Value]),
    ) {
        let Some(&next) = parameters.get(arguments.len()) else { return call(arguments) };
        for value in
            extremes(next).into_iter().rev().take(if parameters.len() > 4 { 3 } else { usize::MAX })
        {
            arguments.push(value);
            for_each_combination(parameters, arguments, call);
            arguments.pop();
        }
    }

    /// A panic would end the instance. Whatever comes out must also be fit to print.
    #[test]
    fn no_extreme_argument_causes_a_panic() {
        for zone in ["America/New_York", "UTC-167", "UTC+167"] {
            let context = Context { zone: TimeZone::parse(zone).unwrap(), ..Context::default() };
            let print = |result: Result<Value>| _ = result.map(|value| value.to_text(&context));
            for function in all() {
                for_each_combination(function.parameters, &mut Vec::new(), &|arguments| {
                    print(function.call(arguments, &context))
                });
            }
            let types = || Type::BUILT_IN.iter().copied().chain([Type::Array(&Type::Text)]);
            for (from, to) in types().flat_map(|from| types().map(move |to| (from, to))) {
                let cast = Cast::find(from, to, Coercion::Procedural).unwrap();
                extremes(from).into_iter().for_each(|value| print(cast.apply(value, &context)));
            }
        }
    }
}
