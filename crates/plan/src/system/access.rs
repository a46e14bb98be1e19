//! How the system tables show roles, owners and privileges.

use conclave_value::{Result, Type, Value};

use super::describe::{DATABASE_OWNER, Describer, put};
use super::lookup::Lookup;
use super::{ADMINISTRATOR_OID, Field, PUBLIC_OID};
use crate::catalog::{Acl, Class, Grants, Object, Oid, Role, Securable, Table};
use crate::stop::fail;

/// As an entry of a list of privileges has it. Unlike in SQL, a keyword needs no quotes.
fn spelt(role: &str) -> String {
    match role.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_') {
        true => role.to_owned(),
        false => format!("\"{}\"", role.replace('"', "\"\"")),
    }
}

/// One for each role that has something, the owner's first.
fn entries(class: Class, grants: &Grants, owner: &str) -> Vec<String> {
    let (privileges, letters) = class.lettered();
    let mut all = Vec::from_iter(grants.list(privileges));
    all.sort_by_key(|it| it.0 != owner);
    let entry = |(role, has): (&str, _)| {
        let held: String = letters.chars().zip(has).filter(|it| it.1).map(|it| it.0).collect();
        let role = if role == Grants::EVERYONE { String::new() } else { spelt(role) };
        (!held.is_empty()).then(|| format!("{role}={held}/{}", spelt(owner)))
    };
    all.into_iter().filter_map(entry).collect()
}

/// Those of a new object, with everyone's first.
fn initial_entries(class: Class, owner: &str) -> Vec<String> {
    let everyone = match class {
        Class::Routine | Class::Type => Some(class.lettered().1),
        Class::Database => Some("Tc"),
        _ => None,
    };
    let (letters, owner) = (class.lettered().1, spelt(owner));
    let everyone = everyone.map(|it| format!("={it}/{owner}"));
    everyone.into_iter().chain([format!("{owner}={letters}/{owner}")]).collect()
}

/// `acldefault`.
pub(super) fn default_access(kind: &str, owner: &str) -> Vec<String> {
    let class = match kind {
        "c" => return Vec::new(),
        "r" => Class::Relation,
        "s" => Class::Sequence,
        "f" => Class::Routine,
        "n" => Class::Schema,
        "d" => Class::Database,
        "T" | "l" => Class::Type,
        _ => return vec![format!("{0}=U/{0}", spelt(owner))],
    };
    initial_entries(class, owner)
}

/// `aclexplode`.
pub(super) fn exploded(lookup: Lookup, list: &Value) -> Result<Vec<Vec<Value>>> {
    use Class::{Database, Relation, Routine, Schema};
    let (mut rows, classes) =
        (Vec::new(), [Relation, Routine, Schema, Database].map(Class::lettered));
    for entry in list.items().unwrap_or_default().iter().filter_map(Value::as_str) {
        let mut is_quoted = false;
        let ends_part = |it: char| {
            is_quoted ^= it == '"';
            !is_quoted && matches!(it, '=' | '/')
        };
        let [grantee, letters, grantor] = Vec::from_iter(entry.split(ends_part))[..] else {
            fail!(
                INVALID_TEXT_REPRESENTATION,
                "\"{entry}\" is not an entry of a list of privileges"
            );
        };
        let role = |name: &str| match name {
            "" => Ok(0),
            _ if name.starts_with('"') => lookup.find(Type::RegRole, name),
            _ => lookup.find(Type::RegRole, &format!("\"{name}\"")),
        };
        let (grantor, grantee) = (role(grantor)?, role(grantee)?);
        for letter in letters.chars() {
            conclave_value::fuel::burn(1)?;
            let found = classes.iter().find_map(|(all, letters)| all.get(letters.find(letter)?));
            let name = found.map(|it| format!("{it:?}").to_uppercase());
            rows.extend(
                name.map(|it| vec![grantor.value(), grantee.value(), it.value(), false.value()]),
            );
        }
    }
    Ok(rows)
}

impl Describer<'_> {
    pub(super) fn role(&mut self, role: &Role) {
        let (oid, key, details) = (role.oid, &role.name, &role.details);
        let (limit, until) = (
            role.connection_limit.map_or(-1, i64::from),
            details.valid_until.map(Value::TimestampTz),
        );
        put!(self, pg_roles, oid: oid, rolname: key, rolsuper: role.is_superuser, rolinherit: !details.inherits_nothing,
            rolcanlogin: role.can_log_in, rolreplication: role.can_replicate, rolconfig: self.defaults(oid),
            rolconnlimit: limit, rolvaliduntil: until.clone());
        put!(self, pg_authid, oid: oid, rolname: key, rolsuper: role.is_superuser, rolinherit: !details.inherits_nothing,
            rolcanlogin: role.can_log_in, rolreplication: role.can_replicate, rolpassword: role.verifier.as_ref(),
            rolconnlimit: limit, rolvaliduntil: until);
        for (group, has_option) in &details.groups {
            put!(self, pg_auth_members, roleid: self.catalog.role(group).map(|it| it.oid), member: oid,
                grantor: ADMINISTRATOR_OID, admin_option: *has_option);
        }
    }

    pub(super) fn owner(&self, grants: &Grants) -> Oid {
        let role = grants.owner().and_then(|name| self.catalog.role(name));
        role.map_or(ADMINISTRATOR_OID, |role| role.oid)
    }

    pub(super) fn owner_of(&self, object: &Object) -> Oid {
        self.catalog.guard_of(object).grants().map_or(ADMINISTRATOR_OID, |it| self.owner(it))
    }

    /// Whoever stands in for a missing owner has every privilege.
    fn listed(class: Class, grants: &Grants, otherwise: &str) -> Vec<String> {
        let own =
            grants.owner().is_none().then(|| initial_entries(class, otherwise).pop()).flatten();
        own.into_iter().chain(entries(class, grants, grants.owner().unwrap_or(otherwise))).collect()
    }

    /// Absent if they are as at first. An owner comes first, and may lack some.
    pub(super) fn access(&self, class: Class, grants: &Grants) -> Option<Vec<String>> {
        let mut usual = initial_entries(class, grants.owner().unwrap_or(self.administrator));
        usual.rotate_right(1);
        Some(Self::listed(class, grants, self.administrator)).filter(|it| *it != usual)
    }

    pub(super) fn access_to_column(&self, table: &Table, position: usize) -> Option<Vec<String>> {
        let owner = || table.grants.owner().unwrap_or(self.administrator);
        table.grants.of_column(position).map(|it| entries(Class::Relation, it, owner()))
    }

    /// At first it is as PostgreSQL has it, so that a dump says nothing of it.
    pub(super) fn public_schema(&mut self) {
        let (acl, (role, oid)) = (self.catalog.acl(Securable::PublicSchema), DATABASE_OWNER);
        put!(self, pg_namespace, oid: PUBLIC_OID, nspname: "public",
            nspowner: acl.grants.owner().map_or(oid, |_| self.owner(&acl.grants)),
            nspacl: Self::listed(Class::Schema, &acl.grants, role));
    }

    pub(super) fn default_privileges(&mut self, acl: &Acl) {
        let Securable::Future { owner, schema, class } = acl.on else { return };
        let name = self.catalog.owner_of(owner).map_or(self.administrator, Object::name);
        let letter = match class {
            Class::Sequence => "S",
            Class::Routine => "f",
            Class::Schema => "n",
            _ => "r",
        };
        put!(self, pg_default_acl, oid: acl.oid, defaclrole: owner, defaclnamespace: schema.unwrap_or(0), defaclobjtype: letter,
            defaclacl: if schema.is_some() { entries(class, &acl.grants, name) } else { Self::listed(class, &acl.grants, name) });
    }
}
