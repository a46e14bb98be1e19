//! The database's name, the settings that sessions begin with, and what is seen from outside it.
//!
//! There is one database. Tools also expect one called `postgres`, to list databases and manage roles
//! from. Its sessions get a catalog from which everything else has been taken, so no name or identifier
//! can lead them to a table.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Catalog, Contents, Object, ObjectKey, Oid};

pub const MAINTENANCE_DATABASE: &str = "postgres";

/// Whose sessions some defaults are for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Audience {
    /// Absent for all roles.
    pub role: Option<Oid>,
    /// They do not hold in the maintenance database.
    pub is_in_database: bool,
}

/// What `ALTER ROLE … SET` or `ALTER DATABASE … SET` has stored. Only administrators can.
#[derive(Clone, Serialize, Deserialize)]
pub struct Defaults {
    pub audience: Audience,
    /// Names, in lower case, and values.
    pub settings: Vec<(String, String)>,
}

impl Catalog {
    /// Absent until the first login, which stores the name that `cluster.toml` gives.
    pub fn database_name(&self) -> Option<&str> {
        self.object(&ObjectKey::Database).map(Object::name)
    }

    pub fn defaults(&self, audience: Audience) -> Option<&Arc<Defaults>> {
        match self.object(&ObjectKey::Defaults(audience))? {
            Object::Defaults(defaults) => Some(defaults),
            _ => None,
        }
    }

    /// The settings that a session of `role` begins with. A later one overrides an earlier.
    pub fn defaults_of(&self, role: Oid, is_in_database: bool) -> Vec<(String, String)> {
        let audiences = [(None, false), (None, true), (Some(role), false), (Some(role), true)]
            .map(|(role, is_in_database)| Audience { role, is_in_database });
        let own = audiences.into_iter().filter(|it| is_in_database || !it.is_in_database);
        own.filter_map(|it| self.defaults(it)).flat_map(|it| it.settings.clone()).collect()
    }

    /// This catalog as the maintenance database has it. It counts as private, so that nothing which
    /// is planned by it is shared or sent to a hub.
    #[cold]
    pub fn for_maintenance(&self) -> Self {
        let mut catalog = self.with_path(self.path.clone());
        let all = catalog.contents.objects.clone();
        let is_shared = |it: &&Object| {
            matches!(it, Object::Role(_) | Object::Database(_) | Object::Defaults(_))
                || it.key() == ObjectKey::Acl(super::Securable::Database)
        };
        catalog.is_private = true;
        let Contents { last_oid, newest_oid, .. } = *self.contents;
        let mut contents = Contents { last_oid, newest_oid, ..Contents::default() };
        for object in all.values().filter(is_shared) {
            contents.set(object.key(), Some(object.clone()));
        }
        catalog.contents = Arc::new(Contents { hidden: Some(all), ..contents });
        catalog
    }

    pub fn is_for_maintenance(&self) -> bool {
        self.contents.hidden.is_some()
    }

    /// Even those that this catalog hides.
    pub fn objects_of_database(&self) -> impl Iterator<Item = &Object> {
        self.objects().chain(self.contents.hidden.iter().flat_map(|all| all.values()))
    }

    /// An object that grants the role something, even if this catalog hides that.
    pub fn object_that_mentions(&self, role: &str) -> Option<Object> {
        let role = role.to_owned();
        let is_meant = move |it: &Object| it.grants().is_some_and(|it| it.mention(&role));
        let mut hidden = self.contents.hidden.iter().flat_map(|all| all.values());
        let hidden = hidden.find(|it| is_meant(it)).cloned();
        self.search(is_meant).into_iter().next().or(hidden)
    }
}

impl Contents {
    /// Those of the real database, as they were committed, if this is the maintenance database.
    pub(super) fn all_objects(&self) -> impl Iterator<Item = &Object> {
        self.hidden.as_ref().unwrap_or(&self.objects).values()
    }
}
