//! The schema and the roles, as of one schema version.

mod objects;
mod store;
mod table;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use conclave_transaction::TreeId;
use conclave_types::{HashMap, number_type};
use conclave_value::Result;

pub(crate) use objects::*;
pub(crate) use store::{read_version, write_change};
pub(crate) use table::*;

use crate::routine::Program;
use crate::stop::fail;

number_type! {
    /// Rises with every change of the catalog.
    SchemaVersion(u64)
}

/// Never changed once made: a change of schema makes a new one.
#[derive(Default)]
#[repr(align(64))] // Keeps the hot reference count off the fields' cache lines.
pub(crate) struct Catalog {
    pub version: SchemaVersion,
    /// Holds changes that are not committed. Its version may come to name another catalog, so
    /// nothing made from it may be shared.
    pub is_private: bool,
    objects: BTreeMap<ObjectKey, Object>,

    // The rest is derived from the objects, for the lookups that execution makes.
    relations: HashMap<String, Object>,
    routines: HashMap<RoutineId, (Arc<Routine>, OnceLock<Arc<Program>>)>,
    referrers: HashMap<String, Vec<Referrer>>,
    holds: HashMap<TreeId, Hold>,
}

/// A foreign key, seen from the table that it refers to.
#[derive(Clone)]
pub(crate) struct Referrer {
    pub child: Arc<Table>,
    pub position: usize,
}

impl Referrer {
    pub fn key(&self) -> &ForeignKey {
        &self.child.foreign_keys[self.position]
    }
}

impl Catalog {
    fn new(version: SchemaVersion, is_private: bool, objects: BTreeMap<ObjectKey, Object>) -> Self {
        let mut catalog = Self { version, is_private, ..Self::default() };
        for (key, object) in &objects {
            if let ObjectKey::Relation(name) = key {
                catalog.relations.insert(name.clone(), object.clone());
            }
            match object {
                Object::Table(table) => {
                    for (position, key) in table.foreign_keys.iter().enumerate() {
                        let referrers = catalog.referrers.entry(key.parent.clone()).or_default();
                        referrers.push(Referrer { child: table.clone(), position });
                    }
                }
                Object::Routine(routine) => {
                    catalog.routines.insert(routine.id, (routine.clone(), OnceLock::new()));
                }
                Object::Hold(hold) => drop(catalog.holds.insert(hold.tree, *hold)),
                Object::View(_) | Object::Sequence(_) | Object::Role(_) => {}
            }
        }
        Self { objects, ..catalog }
    }

    /// This catalog with one object replaced, added or removed.
    fn changed(&self, key: ObjectKey, object: Option<Object>) -> Self {
        let mut objects = self.objects.clone();
        match object {
            Some(object) => objects.insert(key, object),
            None => objects.remove(&key),
        };
        Self::new(self.version.next(), true, objects)
    }

    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.objects.values()
    }

    /// A table, a view or a sequence.
    pub fn relation(&self, name: &str) -> Result<&Object> {
        match self.relations.get(name) {
            Some(object) => Ok(object),
            None if self.index(name).is_some() => {
                fail!(WRONG_OBJECT_TYPE, "\"{name}\" is an index")
            }
            None => fail!(UNDEFINED_TABLE, "relation \"{name}\" does not exist"),
        }
    }

    /// Tables, views, sequences and indexes share one set of names.
    pub fn is_name_taken(&self, name: &str) -> bool {
        self.relations.contains_key(name) || self.index(name).is_some()
    }

    pub fn table(&self, name: &str) -> Result<&Arc<Table>> {
        match self.relation(name)? {
            Object::Table(table) => Ok(table),
            _ => fail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a table"),
        }
    }

    pub fn sequence(&self, name: &str) -> Result<&Arc<Sequence>> {
        match self.relation(name)? {
            Object::Sequence(sequence) => Ok(sequence),
            _ => fail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a sequence"),
        }
    }

    /// The table that has an index or a primary key of this name.
    pub fn index(&self, name: &str) -> Option<&Arc<Table>> {
        self.tables().find(|table| table.has_index(name))
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.objects().filter_map(|object| match object {
            Object::Table(table) => Some(table),
            _ => None,
        })
    }

    pub fn views(&self) -> impl Iterator<Item = &Arc<View>> {
        self.objects().filter_map(|object| match object {
            Object::View(view) => Some(view),
            _ => None,
        })
    }

    pub fn sequences(&self) -> impl Iterator<Item = &Arc<Sequence>> {
        self.objects().filter_map(|object| match object {
            Object::Sequence(sequence) => Some(sequence),
            _ => None,
        })
    }

    pub fn routines(&self) -> impl Iterator<Item = &Arc<Routine>> {
        self.objects().filter_map(|object| match object {
            Object::Routine(routine) => Some(routine),
            _ => None,
        })
    }

    /// The routine's compiled form, which is made when it is first wanted.
    pub fn program(&self, id: RoutineId) -> Result<&Arc<Program>> {
        let Some((routine, program)) = self.routines.get(&id) else {
            fail!(UNDEFINED_FUNCTION, "a routine was dropped by the statement that calls it");
        };
        Ok(program.get_or_init(|| Program::of_routine(self, routine)))
    }

    /// Whether any of these routines, or any that they call, may change something.
    pub fn may_write(&self, routines: &[RoutineId]) -> bool {
        self.may_reach(routines, |program| program.writes)
    }

    /// Whether a call of one of the routines may see how far a change of the table has come.
    pub fn may_watch(&self, routines: &[RoutineId], table: &Table) -> bool {
        self.may_reach(routines, |program| {
            program.is_volatile()
                && (program.tables.contains(&table.tree)
                    || self.may_reach(&program.callees, |next| next.tables.contains(&table.tree)))
        })
    }

    fn may_reach(&self, routines: &[RoutineId], is_sought: impl Fn(&Program) -> bool) -> bool {
        let (mut reached, mut next) = (routines.to_vec(), 0);
        while let Some(&id) = reached.get(next) {
            next += 1;
            let Ok(program) = self.program(id) else { return true };
            if is_sought(program) {
                return true;
            }
            for callee in &program.callees {
                if !reached.contains(callee) {
                    reached.push(*callee);
                }
            }
        }
        false
    }

    pub fn role(&self, name: &str) -> Option<&Arc<Role>> {
        match self.objects.get(&ObjectKey::Role(name.to_owned()))? {
            Object::Role(role) => Some(role),
            _ => None,
        }
    }

    pub fn referrers(&self, table: &Table) -> &[Referrer] {
        self.referrers.get(&table.name).map_or(&[], Vec::as_slice)
    }

    pub fn hold_on(&self, tree: TreeId) -> Option<Hold> {
        self.holds.get(&tree).copied()
    }
}
