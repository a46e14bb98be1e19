//! Roles, and the groups that they are in.

use std::collections::{BTreeMap, BTreeSet};

use conclave_value::Result;
use serde::{Deserialize, Serialize};

use super::{Catalog, Object, Oid};
use crate::stop::fail;

/// Of one role, also through other groups. A statement may have to look for a privilege in each.
const GROUPS_MAX: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
pub struct Role {
    pub oid: Oid,
    pub name: String,
    pub can_log_in: bool,
    pub is_superuser: bool,
    pub verifier: Option<String>,
    /// For each instance.
    pub connection_limit: Option<u32>,
    /// It is stored after all the rest (`store`).
    #[serde(skip)]
    pub can_replicate: bool,
    /// Likewise, from level 6 on.
    #[serde(skip)]
    pub details: RoleDetails,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RoleDetails {
    /// It was made at level 6, and so has the `TEMPORARY` that a database grants to everyone at first.
    pub is_recent: bool,
    /// When its password expires, as a timestamp.
    pub valid_until: Option<i64>,
    /// `NOINHERIT`.
    pub inherits_nothing: bool,
    /// Those that it has been granted, each with whether it has the admin option.
    pub groups: BTreeMap<String, bool>,
    /// Those, their groups, and so on. This and the next follow from `groups`. They are stored so that a role's
    /// rights never change unless the role does, and take no other lookup.
    pub all_groups: BTreeSet<String>,
    /// Those of them whose privileges it has without `SET ROLE`.
    pub inherited: BTreeSet<String>,
}

impl Role {
    /// One that is not in the catalog, and has only what everyone has.
    pub fn stranger() -> Self {
        Self {
            oid: super::NEW_OID,
            name: String::new(),
            can_log_in: false,
            is_superuser: false,
            verifier: None,
            connection_limit: None,
            can_replicate: false,
            details: RoleDetails { is_recent: true, ..RoleDetails::default() },
        }
    }

    /// Whether it may become that role.
    pub fn is_member_of(&self, name: &str) -> bool {
        self.name == name || self.details.all_groups.contains(name)
    }
}

impl Catalog {
    /// The role's details, with what follows from its groups in this catalog.
    pub fn details_with_groups(&self, role: &Role) -> Result<RoleDetails> {
        let reach = |follows: fn(&Role) -> bool| {
            let (mut found, mut unvisited) = (BTreeSet::new(), vec![role]);
            while let Some(member) = unvisited.pop() {
                for name in member.details.groups.keys().filter(|_| follows(member)) {
                    if found.insert(name.clone()) {
                        unvisited.extend(self.role(name).map(|it| &**it));
                    }
                }
            }
            found
        };
        let (all_groups, inherited) = (reach(|_| true), reach(|it| !it.details.inherits_nothing));
        if all_groups.len() > GROUPS_MAX {
            fail!(PROGRAM_LIMIT_EXCEEDED, "a role can be a member of at most {GROUPS_MAX} roles");
        }
        Ok(RoleDetails { all_groups, inherited, ..role.details.clone() })
    }

    /// The roles that are members of `group`, directly or not.
    pub fn members_of(&self, group: &str) -> Vec<std::sync::Arc<Role>> {
        let group = group.to_owned();
        let found =
            self.search(move |it| matches!(it, Object::Role(it) if it.is_member_of(&group)));
        Vec::from_iter(found.into_iter().filter_map(|it| match it {
            Object::Role(role) => Some(role),
            _ => None,
        }))
    }
}
