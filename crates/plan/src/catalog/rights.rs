//! Who a role is, and what it may do by one catalog. Every question of rights is put to [`Rights`].

use std::sync::Arc;

use conclave_syntax::ast::Privilege;
use conclave_value::{Result, SqlError};
use serde::{Deserialize, Serialize};

use super::{
    Acl, Catalog, Grants, Object, Oid, PUBLIC, Role, SearchPath, Securable, Table, is_temporary,
    schema_name,
};
use crate::stop::{error, fail};

/// Names a role, and no later one of the same name.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct RoleId {
    pub name: Arc<str>,
    /// Absent only if the administrator, who may be any role, chose it while logging in.
    pub oid: Option<Oid>,
}

/// Precedes the name of a schema that a search passes over. No schema's name is long enough to begin with it.
const CLOSED: &str = "a schema that those who search this path have no right to use is: ";
const _: () = assert!(CLOSED.len() > conclave_syntax::NAME_LENGTH_MAX);

fn reopened(schema: &str) -> &str {
    schema.strip_prefix(CLOSED).unwrap_or(schema)
}

pub(super) fn is_open(schema: &str) -> bool {
    !schema.starts_with(CLOSED)
}

/// All that the path names, whoever may use them.
pub(crate) fn schemas_of(path: &SearchPath) -> impl Iterator<Item = &str> {
    let listed = path.iter().flat_map(|it| it.iter()).map(|it| reopened(it));
    listed.chain(path.is_none().then_some(PUBLIC))
}

/// What a statement must have been granted.
#[derive(Clone)]
pub struct Need {
    pub object: Object,
    pub privilege: Privilege,
    pub part: Part,
}

/// On which part of an object a privilege will do. One on the whole always does.
#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    Whole,
    Column(usize),
    AnyColumn,
}

impl Need {
    pub fn on_whole(object: Object, privilege: Privilege) -> Self {
        Self { object, privilege, part: Part::Whole }
    }

    pub fn is_same(&self, other: &Self) -> bool {
        (self.object.oid(), self.privilege, self.part)
            == (other.object.oid(), other.privilege, other.part)
    }
}

#[derive(Clone, Copy)]
pub enum Rights<'c> {
    /// Not even what everyone is granted.
    None,
    Of(&'c Role),
    All,
}

impl Catalog {
    /// Without a role, they are the administrator's.
    #[inline]
    pub fn rights_of(&self, role: Option<&RoleId>) -> Rights<'_> {
        role.map_or(Rights::All, |id| self.rights_of_role(id))
    }

    fn rights_of_role(&self, id: &RoleId) -> Rights<'_> {
        match self.role(&id.name).filter(|role| id.oid.is_none_or(|oid| oid == role.oid)) {
            Some(role) => Rights::of(role),
            None => Rights::None,
        }
    }

    /// Whether a session of the role `login` has set its role to a group of which it is no longer a member.
    #[inline]
    pub fn has_lapsed(&self, login: Option<Oid>, current: Option<&RoleId>) -> bool {
        let Some((login, current)) = login.zip(current).filter(|it| it.1.oid != Some(it.0)) else {
            return false;
        };
        !matches!(self.owner_of(login), Some(Object::Role(it)) if Rights::of(it).may_become(Some(&current.name)))
    }

    /// An owner cannot be dropped, so its name is enough. Without one, the administrator owns.
    pub fn rights_of_owner(&self, owner: Option<&str>) -> Rights<'_> {
        owner.map_or(Rights::All, |name| self.role(name).map_or(Rights::None, |it| Rights::of(it)))
    }

    /// The path as those with these rights search it. A schema that they may not use keeps its place under
    /// a name that none has, so that a routine with its owner's rights finds it again.
    pub fn path_for(&self, rights: Rights, path: &SearchPath) -> SearchPath {
        let is_closed = |name: &str| {
            rights.are_limited()
                && match name {
                    PUBLIC => self
                        .closed_public()
                        .is_some_and(|it| !rights.allow(&it.grants, Privilege::Usage)),
                    _ if is_temporary(name) => false,
                    _ => (self.schema_of_user(name))
                        .is_some_and(|schema| !rights.allow(&schema.grants, Privilege::Usage)),
                }
        };
        let is_right =
            |listed: &[String]| listed.iter().all(|it| is_open(it) != is_closed(reopened(it)));
        if path.as_deref().map_or_else(|| !is_closed(PUBLIC), is_right) {
            return path.clone();
        }
        let entry = |name| [if is_closed(name) { CLOSED } else { "" }, name].concat();
        Some(schemas_of(path).map(entry).collect()).filter(|it: &Arc<[String]>| **it != [PUBLIC])
    }

    /// Whether [`Self::path_for`] may give another path than this, for some rights.
    #[inline]
    pub fn may_close(&self, path: &SearchPath) -> bool {
        path.is_some() || self.contents.is_public_closed
    }

    /// The grants of `public`, unless everyone may use it. It goes with the database until it is given away.
    pub fn closed_public(&self) -> Option<Arc<Acl>> {
        let mut acl = self.contents.is_public_closed.then(|| self.acl(Securable::PublicSchema))?;
        if acl.grants.owner().is_none()
            && let Some(owner) = self.acl(Securable::Database).grants.owner_in_charge()
        {
            Arc::make_mut(&mut acl).grants.set(owner, Privilege::Usage, true);
        }
        Some(acl)
    }

    /// What it takes to name the object with this key.
    pub fn usage_for(&self, key: &str) -> Option<Need> {
        let guard = match schema_name(key) {
            PUBLIC => Object::Acl(self.closed_public()?),
            schema => Object::Schema(self.schema(schema)?.clone()),
        };
        Some(Need::on_whole(guard, Privilege::Usage))
    }
}

pub fn permission_denied(object: &Object) -> SqlError {
    error!(INSUFFICIENT_PRIVILEGE, "permission denied for {}", object.title())
}

impl<'c> Rights<'c> {
    pub fn of(role: &'c Role) -> Self {
        if role.is_superuser { Self::All } else { Self::Of(role) }
    }

    #[inline]
    pub fn are_limited(self) -> bool {
        !matches!(self, Self::All)
    }

    /// The role to whose rights they are limited.
    pub fn role(self) -> Option<&'c Role> {
        if let Self::Of(role) = self { Some(role) } else { None }
    }

    pub fn allow(self, grants: &Grants, privilege: Privilege) -> bool {
        match self {
            Self::None => false,
            Self::Of(role) => {
                grants.give(&role.name, privilege)
                    || grants.give(Grants::EVERYONE, privilege)
                    || role.details.inherited.iter().any(|it| grants.give(it, privilege))
            }
            Self::All => true,
        }
    }

    /// Whether they have all the privileges of that role, or else of the administrator.
    pub fn include(self, owner: Option<&str>) -> bool {
        match (self, owner) {
            (Self::Of(role), Some(name)) => {
                role.name == name || role.details.inherited.contains(name)
            }
            _ => !self.are_limited(),
        }
    }

    /// Whether they are of a member of that role, which may act as it and give it objects.
    pub fn may_become(self, group: Option<&str>) -> bool {
        self.role().zip(group).map_or(!self.are_limited(), |(role, name)| role.is_member_of(name))
    }

    /// Whether they may give that role members, and take them away.
    pub fn administer(self, catalog: &Catalog, group: Option<&str>) -> bool {
        let Some((role, group)) = self.role().zip(group) else { return !self.are_limited() };
        let others =
            role.details.all_groups.iter().filter_map(|it| catalog.role(it)).map(|it| &**it);
        others.chain([role]).any(|it| it.details.groups.get(group) == Some(&true))
    }

    /// Whether they may alter and drop it. The schema `public` goes with the database until it is given away.
    pub fn own(self, catalog: &Catalog, object: &Object) -> bool {
        !self.are_limited()
            || match catalog.guard_of(object) {
                Object::Acl(acl)
                    if acl.on == Securable::PublicSchema && acl.grants.owner().is_none() =>
                {
                    self.include(catalog.acl(Securable::Database).grants.owner_in_charge())
                }
                guard => self.include(guard.grants().and_then(Grants::owner_in_charge)),
            }
    }

    pub fn allow_on_database(self, catalog: &Catalog, privilege: Privilege) -> bool {
        let Self::Of(role) = self else { return !self.are_limited() };
        let grants = &catalog.acl(Securable::Database).grants;
        self.allow(grants, privilege)
            || (privilege == Privilege::Temporary
                && role.details.is_recent
                && grants.show(Grants::EVERYONE, privilege))
    }

    /// A schema that does not exist has no objection.
    pub fn may_create_in(self, catalog: &Catalog, schema: &str) -> bool {
        if !self.are_limited() || is_temporary(schema) || schema == conclave_syntax::ast::TEMPORARY
        {
            return self.allow_on_database(catalog, Privilege::Temporary);
        }
        catalog.guard_of_schema(schema).is_none_or(|guard| {
            self.cover(&guard, Privilege::Create, Part::Whole)
                || (schema == PUBLIC && guard.owner().is_none() && self.own(catalog, &guard))
        })
    }

    pub fn cover(self, object: &Object, privilege: Privilege, part: Part) -> bool {
        let is_hidden = matches!(object, Object::Table(it) if it.has_row_security)
            && !self.include(object.owner());
        !is_hidden && object.grants().is_none_or(|it| self.allow_on(it, privilege, part))
    }

    pub fn allow_on(self, grants: &Grants, privilege: Privilege, part: Part) -> bool {
        self.allow(grants, privilege)
            || match part {
                Part::Whole => false,
                Part::Column(at) => {
                    grants.of_column(at).is_some_and(|it| self.allow(it, privilege))
                }
                Part::AnyColumn => grants.columns.values().any(|it| self.allow(it, privilege)),
            }
    }

    #[inline]
    pub fn cover_all(self, needs: &[Need]) -> bool {
        match self {
            Self::None => false,
            Self::Of(_) => needs.iter().all(|it| self.cover(&it.object, it.privilege, it.part)),
            Self::All => true,
        }
    }

    /// For a session's rights, which are none once its role has been dropped.
    pub fn require_existence(self, role: Option<&RoleId>) -> Result<()> {
        if let (Self::None, Some(RoleId { name, .. })) = (self, role) {
            fail!(INSUFFICIENT_PRIVILEGE, "role \"{name}\" does not exist");
        }
        Ok(())
    }

    /// Whether a message may show them any of the table's values.
    pub fn may_read(self, catalog: &Catalog, table: &Table) -> bool {
        !self.are_limited()
            || (self.allow(&table.grants, Privilege::Select)
                && !table.has_row_security
                && self.cover_all(catalog.usage_for(&table.name).as_slice()))
    }

    /// Takes the values out of a violated constraint's error, unless the role could select them.
    pub fn redact(self, catalog: &Catalog, error: &mut SqlError) {
        let Some(oid) = error.table_oid.filter(|_| self.are_limited()) else { return };
        let may_read = |table: &Table| self.may_read(catalog, table);
        let is_readable = matches!(catalog.owner_of(oid), Some(Object::Table(table)) if {
            let mut keys = table.foreign_keys.iter();
            let key = keys.find(|key| error.constraint.as_ref() == Some(&key.name));
            may_read(table)
                && key.is_none_or(|key| catalog.table(&key.parent).is_ok_and(|it| may_read(it)))
        });
        if !is_readable {
            error.detail = None;
        }
    }
}
