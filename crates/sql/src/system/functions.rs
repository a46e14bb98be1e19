//! The functions that look at the catalog or the session.

use conclave_value::{Result, Shape, Text, Type, UserType, Value, choose_overload};

use super::Field;
use crate::execute::Executor;
use crate::plan::Expression;
use crate::stop::{Flow, unsupported};

/// Its result is null if its first argument is.
pub(crate) struct SystemFunction {
    names: &'static [&'static str],
    pub parameters: &'static [Type],
    pub result: Type,
    /// The columns, if it returns a set. It gives that as an array, of rows if there are several.
    pub yields: &'static [(&'static str, Type)],
    body: fn(&Executor, &[Value]) -> Flow<Value>,
}

/// Declares functions as `"name"(parameters) -> Result = |executor, arguments| body;`.
macro_rules! functions {
    ($($($name:literal)|+ ($($parameter:expr),*) -> $result:expr $(, yields $yields:expr)? => |$executor:pat_param, $arguments:pat_param| $body:expr;)*) => {
        &[$(SystemFunction {
            names: &[$($name),+],
            parameters: &[$($parameter),*],
            result: $result,
            yields: functions!(@yields $($yields)?),
            body: |$executor, $arguments| Ok(Field::value($body)),
        }),*]
    };
    (@yields) => { &[] };
    (@yields $yields:expr) => { &$yields };
}

static FUNCTIONS: &[SystemFunction] = {
    use Type::*;
    functions! {
        "version"() -> Text => |_, _| concat!("PostgreSQL 15.0 (Conclave ", env!("CARGO_PKG_VERSION"), ")");
        "current_schema"() -> Name => |_, _| "public";
        "session_user"() -> Name => |it, _| &*it.identity()?.user.name;
        "current_database" | "current_catalog"() -> Name => |it, _| &it.identity()?.database;
        "pg_get_serial_sequence"(Text, Text) -> Text => |it, names| match names {
            [Value::Text(table), Value::Text(column)] => it.serial_sequence(table, column)?,
            _ => Value::Null,
        };
        "pg_backend_pid"() -> Int4 => |it, _| it.identity()?.pid().0;
        "::"(Text) -> Text => |_, _| refuse()?;
    }
};

fn refuse() -> Flow<Value> {
    unsupported!("a cast to the name of an object")
}

impl SystemFunction {
    pub fn call(&self, executor: &Executor, arguments: &[Value]) -> Flow<Value> {
        match arguments.first() {
            Some(Value::Null) => Ok(Value::Null),
            _ => (self.body)(executor, arguments),
        }
    }
}

pub(crate) fn function(name: &str, arguments: &[Type]) -> Result<Option<&'static SystemFunction>> {
    let named: Vec<_> = FUNCTIONS.iter().filter(|it| it.names.contains(&name)).collect();
    let signatures: Vec<_> = named.iter().map(|function| function.parameters).collect();
    match choose_overload(&signatures, arguments) {
        _ if named.is_empty() => Ok(None),
        Ok(chosen) => Ok(Some(named[chosen])),
        Err(why) => Err(why.explain("function", name, arguments)),
    }
}

/// Converts a name or an oid to one of the `reg…` types.
pub(crate) fn cast_to(_target: Type) -> &'static SystemFunction {
    FUNCTIONS.iter().find(|it| it.names == ["::"]).expect("each has a cast")
}

/// A declared type for the rows of a built-in function, so that a field can be selected from one.
pub(crate) fn row_type_of(function: &str, names: &[Text], values: &[Expression]) -> Option<Type> {
    let fields = || names.iter().cloned().zip(values.iter().map(|it| it.base().into())).collect();
    let intern = || UserType::new(Type::Record.oid(), "record", Shape::Row(fields())).intern();
    (function == "_pg_expandarray").then(intern)
}
