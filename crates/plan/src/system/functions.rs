//! The functions that look at the catalog or the session.

use conclave_value::keywords::{self, Reservation};
use conclave_value::{
    DeclaredType, NoChoice, Result, Shape, SqlError, SqlState, Text, Type, UserType, Value,
    choose_overload, fuel,
};

use super::access::{default_access, exploded};
use super::deparse::{Deparser, index_parts};
use super::inquiries::*;
use super::lookup::Lookup;
use super::{Field, SessionView};
use crate::catalog::Object;
use crate::plan::Expression;
use crate::stop::{Flow, fail};

/// To find an object by its name or its identifier may take a look at all.
const LOOKUP_FUEL: usize = 4096;

/// Its result is null if an argument is, but for the modifier of `format_type`. It has no effect, and may be stopped or run twice.
pub struct SystemFunction {
    names: &'static [&'static str],
    pub parameters: &'static [Type],
    pub result: Type,
    /// The columns, if it returns a set. It gives that as an array, of rows if there are several.
    pub yields: &'static [(&'static str, Type)],
    body: fn(&dyn SessionView, &[Value]) -> Flow<Value>,
}

/// Declares functions as `"name"(parameters) -> Result = |session, arguments| body;`.
macro_rules! functions {
    ($($($name:literal)|+ ($($parameter:expr),*) -> $result:expr $(, yields $yields:expr)? => |$session:pat_param, $arguments:pat_param| $body:expr;)*) => {
        &[$(SystemFunction {
            names: &[$($name),+],
            parameters: &[$($parameter),*],
            result: $result,
            yields: functions!(@yields $($yields)?),
            body: |$session, $arguments| Ok(Field::value($body)),
        }),*]
    };
    (@yields) => { &[] };
    (@yields $yields:expr) => { &$yields };
}

static FUNCTIONS: &[SystemFunction] = {
    use Type::*;
    functions! {
        "version"() -> Text => |_, _| concat!("PostgreSQL 15.0 (Conclave ", env!("CARGO_PKG_VERSION"), ")");
        "current_schema"() -> Name => |it, _| listed_schemas(it).first().copied();
        "current_schemas"(Bool) -> Array(&Name) => |it, given| {
            let (listed, wants_all) = (listed_schemas(it), given[0].is_true());
            let temporary = it.catalog().temporary_schema().filter(|_| wants_all);
            let implicit = (wants_all && !listed.contains(&"pg_catalog")).then_some("pg_catalog");
            Vec::from_iter(temporary.into_iter().chain(implicit).chain(listed))
        };
        "pg_my_temp_schema"() -> Oid => |it, _| temporary_schema(it);
        "pg_is_other_temp_schema"(Oid) -> Bool => |it, given| oid(given) != temporary_schema(it)
            && matches!(lookup(it).object(oid(given)), Some(Object::Schema(own)) if own.host.is_some());
        "session_user"() -> Name => |it, _| it.user_name()?;
        "current_database" | "current_catalog"() -> Name => |it, _| it.database_name()?;
        "pg_get_serial_sequence"(Text, Text) -> Text => |it, names| match names {
            [Value::Text(table), Value::Text(column)] => it.serial_sequence(table, column)?,
            _ => Value::Null,
        };
        "pg_backend_pid"() -> Int4 => |it, _| it.pid()?;
        "pg_trigger_depth"() -> Int4 => |it, _| it.trigger_depth();
        "inet_client_addr"() -> Inet => |it, _| it.client_host()?
            .and_then(|host| Value::from_text(Inet, &host, it.context()).ok());
        "pg_is_in_recovery"() -> Bool => |it, _| it.is_in_recovery();
        "pg_encoding_to_char"(Int4) -> Name => |_, given| if oid(given) == 6 { "UTF8" } else { "" };
        "getdatabaseencoding"() -> Name => |_, _| "UTF8";
        "pg_client_encoding"() -> Name => |it, _| it.context().encoding.name();
        "quote_ident"(Text) -> Text => |_, given| conclave_syntax::quote_identifier(text(given));
        "pg_get_keywords"() -> Array(&Record),
            yields [("word", Text), ("catcode", Letter), ("barelabel", Bool), ("catdesc", Text), ("baredesc", Text)] =>
            |_, _| Vec::from_iter(keywords::all().into_iter().map(keyword));

        "regclass"(Text) -> RegClass => |it, given| refer(it, RegClass, given)?;
        "regclass of a name"(Text) -> RegClass => |it, given| refer_by_name(it, RegClass, given)?;
        "regtype"(Text) -> RegType => |it, given| refer(it, RegType, given)?;
        "regproc"(Text) -> RegProc => |it, given| refer(it, RegProc, given)?;
        "regprocedure"(Text) -> RegProcedure => |it, given| refer(it, RegProcedure, given)?;
        "regnamespace"(Text) -> RegNamespace => |it, given| refer(it, RegNamespace, given)?;
        "regrole"(Text) -> RegRole => |it, given| refer(it, RegRole, given)?;
        "regclass[]"(Array(&Text)) -> Array(&RegClass) => |it, given| refer_to_each(it, RegClass, given)?;
        "regtype[]"(Array(&Text)) -> Array(&RegType) => |it, given| refer_to_each(it, RegType, given)?;
        "to_regclass"(Text) -> RegClass => |it, given| try_to_refer(it, RegClass, given)?;
        "to_regtype"(Text) -> RegType => |it, given| try_to_refer(it, RegType, given)?;
        "to_regproc"(Text) -> RegProc => |it, given| try_to_refer(it, RegProc, given)?;
        "to_regprocedure"(Text) -> RegProcedure => |it, given| try_to_refer(it, RegProcedure, given)?;
        "to_regnamespace"(Text) -> RegNamespace => |it, given| try_to_refer(it, RegNamespace, given)?;
        "to_regrole"(Text) -> RegRole => |it, given| try_to_refer(it, RegRole, given)?;
        "pg_table_is_visible" | "pg_type_is_visible" | "pg_function_is_visible"(Oid) -> Bool =>
            |it, given| lookup(it).is_visible(oid(given));
        "pg_collation_is_visible" | "pg_opclass_is_visible" | "pg_opfamily_is_visible" | "pg_operator_is_visible"(Oid) -> Bool => |_, _| true;
        "pg_get_userbyid"(Oid) -> Name => |it, given| lookup(it).role_name(oid(given)).unwrap_or("unknown");
        "obj_description"(Oid) -> Text => |it, given| lookup(it).comment(oid(given), 0);
        "obj_description" | "shobj_description"(Oid, Name) -> Text => |it, given| lookup(it).comment(oid(given), 0);
        "col_description"(Oid, Int4) -> Text => |it, given| lookup(it).comment(oid(given), oid(&given[1..]) as usize);
        "acldefault"(Letter, Oid) -> Array(&Text) => |it, given|
            lookup(it).role_name(oid(&given[1..])).map(|owner| default_access(text(given), owner));
        "has_table_privilege" | "has_function_privilege"(Oid, Text) -> Bool =>
            |it, given| is_allowed(it, RegClass, given)?;
        "has_table_privilege"(Text, Text) -> Bool => |it, given| is_allowed(it, RegClass, given)?;
        "has_sequence_privilege"(Oid, Text) -> Bool => |it, given| is_allowed_on_sequence(it, given)?;
        "has_sequence_privilege"(Text, Text) -> Bool => |it, given| is_allowed_on_sequence(it, given)?;
        "has_sequence_privilege"(Name, Text, Text) -> Bool => |it, given| is_allowed_on_sequence(it, given)?;
        "has_sequence_privilege"(Name, Oid, Text) -> Bool => |it, given| is_allowed_on_sequence(it, given)?;
        "has_schema_privilege"(Oid, Text) -> Bool => |it, given| is_allowed(it, RegNamespace, given)?;
        "has_schema_privilege"(Text, Text) -> Bool => |it, given| is_allowed(it, RegNamespace, given)?;
        "has_table_privilege"(Name, Text, Text) -> Bool => |it, given| is_allowed(it, RegClass, given)?;
        "has_table_privilege" | "has_function_privilege"(Name, Oid, Text) -> Bool =>
            |it, given| is_allowed(it, RegClass, given)?;
        "has_column_privilege"(Text, Text, Text) -> Bool => |it, given| is_allowed_on_column(it, given)?;
        "has_column_privilege"(Text, Int2, Text) -> Bool => |it, given| is_allowed_on_column(it, given)?;
        "has_column_privilege"(Oid, Text, Text) -> Bool => |it, given| is_allowed_on_column(it, given)?;
        "has_column_privilege"(Oid, Int2, Text) -> Bool => |it, given| is_allowed_on_column(it, given)?;
        "has_column_privilege"(Name, Text, Text, Text) -> Bool => |it, given| is_allowed_on_column(it, given)?;
        "has_column_privilege"(Name, Text, Int2, Text) -> Bool => |it, given| is_allowed_on_column(it, given)?;
        "has_column_privilege"(Name, Oid, Text, Text) -> Bool => |it, given| is_allowed_on_column(it, given)?;
        "has_column_privilege"(Name, Oid, Int2, Text) -> Bool => |it, given| is_allowed_on_column(it, given)?;
        "has_any_column_privilege"(Text, Text) -> Bool => |it, given| is_allowed_on_any_column(it, given)?;
        "has_any_column_privilege"(Oid, Text) -> Bool => |it, given| is_allowed_on_any_column(it, given)?;
        "has_any_column_privilege"(Name, Text, Text) -> Bool => |it, given| is_allowed_on_any_column(it, given)?;
        "has_any_column_privilege"(Name, Oid, Text) -> Bool => |it, given| is_allowed_on_any_column(it, given)?;
        "has_function_privilege"(Text, Text) -> Bool => |it, given| is_allowed(it, RegProcedure, given)?;
        "has_function_privilege"(Name, Text, Text) -> Bool => |it, given| is_allowed(it, RegProcedure, given)?;
        "has_schema_privilege"(Name, Text, Text) -> Bool => |it, given| is_allowed(it, RegNamespace, given)?;
        "has_schema_privilege"(Name, Oid, Text) -> Bool => |it, given| is_allowed(it, RegNamespace, given)?;
        "has_database_privilege"(Text, Text) -> Bool => |it, given| is_allowed_on_database(it, given)?;
        "has_database_privilege"(Oid, Text) -> Bool => |it, given| is_allowed_on_database(it, given)?;
        "has_database_privilege"(Name, Text, Text) -> Bool => |it, given| is_allowed_on_database(it, given)?;
        "has_database_privilege"(Name, Oid, Text) -> Bool => |it, given| is_allowed_on_database(it, given)?;
        "aclexplode"(Array(&Text)) -> Array(&Record), yields [("grantor", Oid), ("grantee", Oid), ("privilege_type", Text), ("is_grantable", Bool)] =>
            |it, given| exploded(lookup(it), &given[0])?;
        "pg_has_role"(Name, Text) -> Bool => |it, given| has_role(it, given)?;
        "pg_has_role"(Oid, Text) -> Bool => |it, given| has_role(it, given)?;
        "pg_has_role"(Name, Name, Text) -> Bool => |it, given| has_role(it, given)?;
        "pg_has_role"(Name, Oid, Text) -> Bool => |it, given| has_role(it, given)?;

        "pg_relation_is_publishable"(Oid) -> Bool =>
            |it, given| matches!(lookup(it).object(oid(given)), Some(Object::Table(table)) if !table.is_temporary());
        "pg_get_publication_tables"(Text) -> Array(&Record), yields [("relid", Oid), ("attrs", Int2Vector), ("qual", Text)] => |it, given| {
            let publication = it.catalog().publication(text(given))?;
            let tables = it.catalog().tables().filter(|table| table.is_in(publication));
            Vec::from_iter(tables.map(|table| vec![Some(table.oid), None, None]))
        };
        "pg_get_replica_identity_index"(Oid) -> RegClass => |it, given| {
            let table = lookup(it).table(oid(given)).filter(|own| !own.key.is_empty() && !own.logs_old_rows());
            table.map(|table| lookup(it).reference(RegClass, table.key_oid))
        };
        "pg_last_wal_receive_lsn" | "pg_last_wal_replay_lsn"() -> Lsn => |_, _| Value::Null;

        "format_type"(Oid, Int4) -> Text => |it, given| format_type(it, given);
        "pg_get_expr"(Text, Oid) -> Text => |it, given| expression(it, given)?;
        "pg_get_expr"(Text, Oid, Bool) -> Text => |it, given| expression(it, given)?;
        "pg_get_indexdef"(Oid) -> Text => |it, given| index(it, given)?;
        "pg_get_indexdef"(Oid, Int4, Bool) -> Text => |it, given| index(it, given)?;
        "pg_get_constraintdef"(Oid) -> Text => |it, given| constraint(it, given)?;
        "pg_get_constraintdef"(Oid, Bool) -> Text => |it, given| constraint(it, given)?;
        "pg_get_triggerdef"(Oid) -> Text => |it, given| trigger(it, given)?;
        "pg_get_triggerdef"(Oid, Bool) -> Text => |it, given| trigger(it, given)?;
        "pg_get_viewdef"(Oid) -> Text => |it, given| view(it, given)?;
        "pg_get_viewdef"(Oid, Bool) -> Text => |it, given| view(it, given)?;
        "pg_get_viewdef"(Text) -> Text => |it, given| view(it, given)?;
        "pg_get_viewdef"(Text, Bool) -> Text => |it, given| view(it, given)?;
        "pg_get_functiondef"(Oid) -> Text =>
            |it, given| lookup(it).routine(oid(given)).map(|own| deparser(it, &[]).routine(own)).transpose()?;
        "pg_get_function_arguments"(Oid) -> Text =>
            |it, given| lookup(it).routine(oid(given)).map(|own| deparser(it, &[]).arguments(own, true)).transpose()?;
        "pg_get_function_identity_arguments"(Oid) -> Text =>
            |it, given| lookup(it).routine(oid(given)).map(|own| deparser(it, &[]).arguments(own, false)).transpose()?;
        "pg_get_function_result"(Oid) -> Text =>
            |it, given| lookup(it).routine(oid(given)).and_then(|own| deparser(it, &[]).result(own));

        "pg_size_pretty"(Int8) -> Text => |_, given| size(given[0].as_int().unwrap_or_default());
        "pg_size_pretty"(Numeric) -> Text => |_, given| match given[0].to_text(&Default::default()).parse() {
            Ok(bytes) => size(bytes),
            Err(_) => fail!(FEATURE_NOT_SUPPORTED, "pg_size_pretty of a number that is no bigint is not supported"),
        };


        // No object has what these describe.
        "pg_get_function_sqlbody" | "pg_get_partkeydef" | "pg_get_ruledef" | "pg_get_statisticsobjdef"
            | "pg_get_statisticsobjdef_columns" | "pg_get_partition_constraintdef"(Oid) -> Text => |_, _| Value::Null;
        "pg_get_ruledef"(Oid, Bool) -> Text => |_, _| Value::Null;
        "pg_tablespace_location"(Oid) -> Text => |_, _| "";
        "pg_partition_ancestors"(Oid) -> Array(&RegClass), yields [("relid", RegClass)] => |_, _| Value::list([]);
        "pg_options_to_table"(Array(&Text)) -> Array(&Record), yields [("option_name", Text), ("option_value", Text)] =>
            |_, given| options(given);
    }
};

/// The first argument, which is a number.
pub(super) fn oid(arguments: &[Value]) -> u32 {
    if let [Value::Int(number), ..] = arguments { *number as u32 } else { 0 }
}

/// The first argument, which is a string.
pub(super) fn text(arguments: &[Value]) -> &str {
    if let [Value::Text(text), ..] = arguments { text } else { "" }
}

pub(super) fn lookup(session: &dyn SessionView) -> Lookup<'_> {
    Lookup { catalog: session.catalog(), administrator: session.administrator() }
}

fn temporary_schema(session: &dyn SessionView) -> u32 {
    let catalog = session.catalog();
    catalog.temporary_schema().and_then(|name| catalog.schema(name)).map_or(0, |it| it.oid)
}

fn deparser<'s>(session: &'s dyn SessionView, arguments: &[Value]) -> Deparser<'s> {
    let is_pretty = matches!(arguments, [.., Value::Bool(true)]);
    Deparser { catalog: session.catalog(), is_pretty }
}

/// The first argument, which is an object's name or identifier.
pub(super) fn identify(session: &dyn SessionView, kind: Type, arguments: &[Value]) -> Result<u32> {
    match arguments {
        [Value::Text(name), ..] => lookup(session).find(kind, name),
        _ => Ok(oid(arguments)),
    }
}

fn listed_schemas(session: &dyn SessionView) -> Vec<&str> {
    session.catalog().schemas_in(session.configuration().search_path())
}

fn refer(session: &dyn SessionView, kind: Type, arguments: &[Value]) -> Result<Value> {
    Ok(lookup(session).reference(kind, identify(session, kind, arguments)?))
}

fn refer_by_name(session: &dyn SessionView, kind: Type, arguments: &[Value]) -> Result<Value> {
    let lookup = lookup(session);
    Ok(lookup.reference(kind, lookup.find_by_name(kind, text(arguments))?))
}

/// Null if there is no such object.
fn try_to_refer(session: &dyn SessionView, kind: Type, arguments: &[Value]) -> Result<Value> {
    refer_by_name(session, kind, arguments).or_else(|error| match error.state {
        SqlState::SYNTAX_ERROR if kind == Type::RegType => Err(error),
        SqlState::FEATURE_NOT_SUPPORTED | SqlState::INVALID_NAME => Err(error),
        _ => Ok(Value::Null),
    })
}

fn refer_to_each(session: &dyn SessionView, kind: Type, arguments: &[Value]) -> Result<Vec<Value>> {
    let each = |it: &[Value]| {
        fuel::burn(LOOKUP_FUEL)?;
        if it[0].is_null() { Ok(Value::Null) } else { refer(session, kind, it) }
    };
    arguments[0].items().unwrap_or_default().chunks(1).map(each).collect()
}

fn format_type(session: &dyn SessionView, arguments: &[Value]) -> String {
    let modifier = if let Value::Int(number) = arguments[1] { number as i32 } else { -1 };
    match lookup(session).declared(oid(arguments)) {
        Some(it) if it.domain().is_some() => deparser(session, &[]).declared(it),
        // Without a length, `character` would mean a length of one.
        Some(DeclaredType { base: Type::Char, .. }) if modifier < 0 && !arguments[1].is_null() => {
            "bpchar".to_owned()
        }
        Some(DeclaredType { base: Type::Bit, .. }) if modifier < 0 && !arguments[1].is_null() => {
            "\"bit\"".to_owned()
        }
        Some(DeclaredType { base, .. }) => {
            deparser(session, &[]).declared(DeclaredType::with_wire_modifier(base, modifier))
        }
        None => if oid(arguments) == 0 { "-" } else { "???" }.to_owned(),
    }
}

fn expression(session: &dyn SessionView, arguments: &[Value]) -> Result<String> {
    deparser(session, arguments).text(text(arguments))
}

fn index(session: &dyn SessionView, arguments: &[Value]) -> Result<Option<String>> {
    let Some((table, path)) = lookup(session).index(oid(arguments)) else { return Ok(None) };
    let deparser = deparser(session, arguments);
    match (oid(&arguments[1..]) as usize).checked_sub(1) {
        None => deparser.index(table, path),
        Some(at) => index_parts(table, path)?
            .get(at)
            .map_or(Ok(String::new()), |it| deparser.text(&it.text)),
    }
    .map(Some)
}

fn constraint(session: &dyn SessionView, arguments: &[Value]) -> Result<Option<String>> {
    if let Some(Object::Domain(domain)) = session.catalog().look_up_oid(oid(arguments)) {
        let found = domain.checks.iter().find(|it| it.oid == oid(arguments));
        return found.map(|it| deparser(session, arguments).domain_check(it)).transpose();
    }
    let Some(table) = lookup(session).table(oid(arguments)) else { return Ok(None) };
    let found = super::constraints(table).find(|it| it.oid == oid(arguments));
    found.map(|it| deparser(session, arguments).constraint(table, it.kind)).transpose()
}

fn trigger(session: &dyn SessionView, arguments: &[Value]) -> Result<Option<String>> {
    let Some(table) = lookup(session).table(oid(arguments)) else { return Ok(None) };
    let found = table.triggers.iter().find(|it| it.oid == oid(arguments));
    found.map(|it| deparser(session, arguments).trigger(table, it)).transpose()
}

fn view(session: &dyn SessionView, arguments: &[Value]) -> Result<Option<String>> {
    match lookup(session).object(identify(session, Type::RegClass, arguments)?) {
        Some(Object::View(view)) => deparser(session, arguments).view(view).map(Some),
        _ => Ok(None),
    }
}

fn keyword((word, reservation): (&str, Reservation)) -> Vec<Value> {
    let (code, description) = match reservation {
        Reservation::Free => ("U", "unreserved"),
        Reservation::ColumnName => ("C", "unreserved (cannot be function or type name)"),
        Reservation::FunctionName => ("T", "reserved (can be function or type name)"),
        Reservation::Reserved => ("R", "reserved"),
    };
    let is_bare = !keywords::needs_as(word);
    let label = if is_bare { "can be bare label" } else { "requires AS" };
    vec![word.value(), code.value(), is_bare.value(), description.value(), label.value()]
}

fn size(bytes: i64) -> String {
    let scaled = |step: usize| (i128::from(bytes).abs() * 2 / (1 << (10 * step)) + 1) / 2;
    let step = (0..5).find(|&step| scaled(step) < 10240).unwrap_or(5);
    format!(
        "{} {}",
        scaled(step) * i128::from(bytes.signum()),
        ["bytes", "kB", "MB", "GB", "TB", "PB"][step]
    )
}

fn options(arguments: &[Value]) -> Vec<Vec<Option<&str>>> {
    let options = arguments[0].items().unwrap_or_default().chunks(1).map(text);
    options
        .map(|it| {
            it.split_once('=')
                .map_or(vec![Some(it), None], |(name, value)| vec![Some(name), Some(value)])
        })
        .collect()
}

impl SystemFunction {
    /// Whether it only names something of the session, which takes no time, and is the same in any routine.
    pub fn is_of_session(&self) -> bool {
        matches!(
            self.names[0],
            "session_user" | "current_database" | "pg_backend_pid" | "inet_client_addr"
        )
    }

    pub fn call(&self, session: &dyn SessionView, arguments: &[Value]) -> Flow<Value> {
        let needed = if self.names == ["format_type"] { &arguments[..1] } else { arguments };
        if needed.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        (self.body)(session, arguments)
    }
}

pub fn function(name: &str, arguments: &[Type]) -> Result<Option<&'static SystemFunction>> {
    let named: Vec<_> = FUNCTIONS.iter().filter(|it| it.names.contains(&name)).collect();
    let signatures: Vec<_> = named.iter().map(|function| function.parameters).collect();
    match choose_overload(&signatures, arguments) {
        _ if named.is_empty() => Ok(None),
        Ok(chosen) => Ok(Some(named[chosen])),
        Err(NoChoice::NoneFits) => {
            Err(SqlError::unsupported(format_args!("this form of the function {name}")))
        }
        Err(why) => Err(why.explain("function", name, arguments)),
    }
}

/// Of all forms under all their names.
#[cfg(test)]
pub(crate) fn function_count() -> usize {
    FUNCTIONS.iter().map(|it| it.names.len()).sum()
}

/// Converts a name or an oid to one of the `reg…` types.
/// Only to `regclass` has a `text` a cast of its own, which takes no number.
pub fn cast_to(target: Type, is_from_text: bool) -> &'static SystemFunction {
    let name = match target {
        Type::RegClass if is_from_text => "regclass of a name",
        _ => target.internal_name(),
    };
    FUNCTIONS.iter().find(|it| it.names == [name]).expect("each has a cast")
}

/// A declared type for the rows of a built-in function, so that a field can be selected from one.
pub fn row_type_of(function: &str, names: &[Text], values: &[Expression]) -> Option<Type> {
    let fields = || names.iter().cloned().zip(values.iter().map(|it| it.base().into())).collect();
    let intern = || UserType::new(Type::Record.oid(), "record", Shape::Row(fields())).intern();
    // Types are never freed, so a loop must not be able to make ever deeper ones.
    let is_made = |it: &Expression| it.base().user().is_some_and(|it| it.oid == Type::Record.oid());
    (function == "_pg_expandarray" && !values.iter().any(is_made)).then(intern)
}
