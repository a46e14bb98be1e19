//! The functions that ask what a role may do.

use conclave_syntax::ast::{MONITOR, Privilege};
use conclave_value::{Result, Type, Value};

use super::SessionView;
use super::describe::SYSTEM_SCHEMAS;
use super::functions::{identify, lookup, oid, text};
use crate::catalog::{Class, Grants, Object, PUBLIC, Part, Rights, Role, Securable};
use crate::stop::fail;

const PRIVILEGES_BYTES_MAX: usize = 4096;

/// With whether it is the option to grant it that is meant. `RULE` is a name that nobody has any more.
fn privilege_named(text: &str) -> Result<(Option<Privilege>, bool)> {
    use Class::*;
    let whole = text.trim().to_lowercase();
    let name = whole.strip_suffix(" with grant option").unwrap_or(&whole);
    let mut all = [Relation, Routine, Schema, Database].into_iter().flat_map(Class::privileges);
    let spelt = if name == "temp" { "temporary" } else { name };
    let privilege = all.find(|it| format!("{it:?}").eq_ignore_ascii_case(spelt)).copied();
    if privilege.is_none() && name != "rule" {
        fail!(INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"{}\"", text.trim());
    }
    Ok((privilege, privilege.is_some() && name != whole))
}

/// Whether the role that is `named`, or else the session's, has any of a `list` of privileges on what `owner` has.
fn has_any(
    session: &dyn SessionView,
    (named, list): (&[Value], &[Value]),
    owner: Option<&str>,
    has: impl Fn(Rights, Privilege) -> bool,
) -> Result<bool> {
    let (name, list, stranger) = (text(named), text(list), Role::stranger());
    let rights = match session.catalog().role(name) {
        _ if named.is_empty() => session.rights(),
        _ if name == session.administrator() => Rights::All,
        Some(role) => Rights::of(role),
        None if [Grants::EVERYONE, MONITOR].contains(&name) => Rights::Of(&stranger),
        None => fail!(UNDEFINED_OBJECT, "role \"{name}\" does not exist"),
    };
    if list.len() > PRIVILEGES_BYTES_MAX {
        fail!(INVALID_PARAMETER_VALUE, "the list of privileges is too long");
    }
    let named: Vec<_> = list.split(',').map(privilege_named).collect::<Result<_>>()?;
    // Only an owner has the option, since it cannot be granted.
    Ok(named.into_iter().any(|(privilege, is_option)| match is_option {
        true => rights.include(owner),
        false => privilege.is_some_and(|it| has(rights, it)),
    }))
}

/// The arguments are perhaps a role, then an object, and privileges.
pub(super) fn is_allowed(
    session: &dyn SessionView,
    kind: Type,
    arguments: &[Value],
) -> Result<Option<bool>> {
    is_allowed_on(session, kind, Part::Whole, arguments)
}

fn is_allowed_on(
    session: &dyn SessionView,
    kind: Type,
    part: Part,
    arguments: &[Value],
) -> Result<Option<bool>> {
    let (named, arguments) = arguments.split_at(arguments.len() - 2);
    let (oid, catalog) = (identify(session, kind, arguments)?, session.catalog());
    let object = match oid {
        super::PUBLIC_OID => catalog.guard_of_schema(PUBLIC),
        _ => lookup(session).object(oid).cloned(),
    };
    let is_system_schema = SYSTEM_SCHEMAS.iter().any(|schema| schema.1 == oid);
    let has = |rights: Rights, privilege| match (&object, privilege) {
        (Some(Object::Acl(_)), Privilege::Create) => rights.may_create_in(catalog, PUBLIC),
        (Some(Object::Acl(_)), _) if let Some(it) = catalog.closed_public() => {
            rights.allow(&it.grants, privilege)
        }
        (Some(object), _) if let Some(grants) = object.grants() => {
            rights.allow_on(grants, privilege, part)
        }
        _ if is_system_schema => privilege == Privilege::Usage || !rights.are_limited(),
        _ => privilege == Privilege::Select,
    };
    let answer =
        has_any(session, (named, &arguments[1..]), object.as_ref().and_then(Object::owner), has)?;
    Ok((object.is_some() || is_system_schema || lookup(session).is_visible(oid).is_some())
        .then_some(answer))
}

pub(super) fn is_allowed_on_sequence(
    session: &dyn SessionView,
    arguments: &[Value],
) -> Result<Option<bool>> {
    let oid = identify(session, Type::RegClass, &arguments[arguments.len() - 2..])?;
    match lookup(session).object(oid) {
        Some(Object::Sequence(_)) | None => is_allowed(session, Type::RegClass, arguments),
        Some(other) => fail!(WRONG_OBJECT_TYPE, "{} is not a sequence", other.title()),
    }
}

pub(super) fn is_allowed_on_column(
    session: &dyn SessionView,
    arguments: &[Value],
) -> Result<Option<bool>> {
    let (before, rest) = arguments.split_at(arguments.len() - 2);
    let relation = identify(session, Type::RegClass, &before[before.len() - 1..])?;
    let part = match (lookup(session).object(relation), &rest[0]) {
        (Some(Object::Table(table)), &Value::Int(number @ 0..)) => {
            match table.live_columns().find(|it| it.0 as i64 + 1 == number) {
                Some((at, _)) => Part::Column(at),
                None => return Ok(None),
            }
        }
        (Some(Object::Table(table)), Value::Text(name)) if !crate::bind::is_system_column(name) => {
            Part::Column(table.column(name)?)
        }
        _ => Part::Whole,
    };
    is_allowed_on(session, Type::RegClass, part, &[before, &rest[1..]].concat())
}

pub(super) fn is_allowed_on_any_column(
    session: &dyn SessionView,
    arguments: &[Value],
) -> Result<Option<bool>> {
    is_allowed_on(session, Type::RegClass, Part::AnyColumn, arguments)
}

pub(super) fn is_allowed_on_database(
    session: &dyn SessionView,
    arguments: &[Value],
) -> Result<bool> {
    let (catalog, (named, arguments)) =
        (session.catalog(), arguments.split_at(arguments.len() - 2));
    let acl = catalog.acl(Securable::Database);
    let is_other = match &arguments[0] {
        Value::Text(_) => catalog.database_name().is_some_and(|it| it != text(arguments)),
        _ => oid(arguments) != super::DATABASE_OID,
    };
    let has = |rights: Rights, privilege| match is_other {
        true => privilege == Privilege::Connect || !rights.are_limited(),
        false => rights.allow_on_database(catalog, privilege),
    };
    has_any(session, (named, &arguments[1..]), acl.grants.owner().filter(|_| !is_other), has)
}

/// The arguments are perhaps a role, then a group, and `MEMBER` or `USAGE`.
pub(super) fn has_role(session: &dyn SessionView, arguments: &[Value]) -> Result<bool> {
    let (catalog, lookup) = (session.catalog(), lookup(session));
    let (user, arguments) = arguments.split_at(arguments.len() - 2);
    let user = user.first().and_then(Value::as_str);
    let asked = match &arguments[0] {
        Value::Text(_) => Some(text(arguments)),
        _ => lookup.role_name(oid(arguments)),
    };
    // PostgreSQL's predefined roles, which psql asks about, begin with `pg_`.
    let exists = |name: &str| {
        name == lookup.administrator || name.starts_with("pg_") || catalog.role(name).is_some()
    };
    if let Some(name) = user.into_iter().chain(asked).find(|name| !exists(name)) {
        fail!(UNDEFINED_OBJECT, "role \"{name}\" does not exist");
    }
    let rights_of =
        |name| catalog.rights_of_owner(Some(name).filter(|&it| it != lookup.administrator));
    let (rights, database) =
        (user.map_or(session.rights(), rights_of), catalog.acl(Securable::Database));
    let group = if asked == Some(super::describe::DATABASE_OWNER.0) {
        database.grants.owner()
    } else {
        asked
    };
    let mut has = false;
    for way in text(&arguments[1..]).to_lowercase().split(',').map(str::trim) {
        has |= match way.split_once(" with ") {
            None if way == "usage" => rights.include(group),
            None if way == "member" => rights.may_become(group),
            Some(("usage" | "member", "admin option" | "grant option")) => {
                rights.administer(catalog, group)
            }
            _ => fail!(INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"{way}\""),
        };
    }
    Ok(has)
}
