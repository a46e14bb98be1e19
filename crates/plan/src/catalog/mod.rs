//! The schema and the roles, as of one schema version.
//!
//! A catalog is made of persistent maps, so the next one shares with it all that did not change.
//! A change therefore costs time and memory in proportion to itself, not to the schema.

mod absences;
pub(crate) mod allowance;
mod basis;
mod database;
mod domain;
mod extension;
mod grants;
mod identity;
mod impostors;
mod index;
mod labels;
mod level;
mod lookups;
mod names;
mod objects;
mod publication;
mod retention;
mod rights;
mod role;
mod store;
mod table;
mod table_locks;
mod type_debts;
mod uncommitted;
mod versions;
mod vintage;
mod weight;

use std::sync::Arc;

pub use self::level::require_finalized;
pub use absences::{ABSENCES_MAX, Absence};
use arc_swap::{ArcSwapOption, Guard};
pub use basis::Basis;
use conclave_transaction::{Prefixer, TreeId};
use conclave_types::number_type;
use conclave_value::Result;
pub use database::{Audience, Defaults, MAINTENANCE_DATABASE};
pub use domain::Domain;
pub use extension::{CreatedExtension, EXTENSIONS, KnownExtension, PLPGSQL, STATEMENT_STATISTICS};
pub use grants::{Acl, Class, Grants, Securable};
pub use identity::Edit;
pub use index::Index;
pub use labels::renew_labels;
pub use lookups::Change;
pub use names::*;
pub use objects::*;
use parking_lot::Mutex;
pub use publication::{Publication, Publishing};
pub use retention::{Retention, age_of_value};
pub(crate) use rights::schemas_of;
pub use rights::{Need, Part, Rights, RoleId, permission_denied};
pub use role::{Role, RoleDetails};
use rpds::{RedBlackTreeMapSync as Map, RedBlackTreeSetSync as Set};
pub use store::{
    VERSION_KEY, decode_version, feed_hold_with_key, is_key_of_numbering, is_key_of_object,
    number_changes, object_key, read_table_lock, read_version, write_change, write_object,
};
pub use table::*;
pub use table_locks::{Announcement, Exclusion, Holder, LockedRows, TableLock, TableLockTarget};
pub use type_debts::{charge_for_type, has_room_for_types};
pub(crate) use vintage::Seniority;
pub use vintage::Vintage;
pub(crate) use vintage::{added_at, relation_added_at};

use self::versions::{Topic, Versions};
use crate::memory::GRAIN;
use crate::routine::Program;
use crate::stop::fail;
use crate::system::Description;

type HashMap<K, V> = rpds::HashTrieMapSync<K, V, rustc_hash::FxBuildHasher>;

number_type! {
    /// Rises by one with every change of an object.
    SchemaVersion(u64)
}

/// Never changed once made: a change of schema makes a new one.
#[derive(Default)]
#[repr(align(64))] // Keeps the hot reference count off the fields' cache lines.
pub struct Catalog {
    pub version: SchemaVersion,
    /// Holds changes that are not committed, so its version may come to name another catalog.
    pub is_private: bool,
    /// It differs from session to session, and the rest is shared.
    pub path: SearchPath,
    /// Those that are not committed, the latest first, for the audit log.
    pub changes: rpds::ListSync<String>,
    /// The name of the object of each change that is not committed, the latest first.
    changed_names: rpds::ListSync<String>,
    contents: Arc<Contents>,
    /// Notes every lookup, during [`Catalog::derive`].
    witness: Option<Mutex<Basis>>,
    lookups: lookups::Noted,
    uncommitted: Option<uncommitted::Uncommitted>,
    absences: absences::Noted,
    topics: versions::Noted,
}

#[derive(Clone, Default)]
struct Contents {
    objects: Map<ObjectKey, Object>,
    /// The greatest that has ever been given or reserved.
    last_oid: Oid,
    /// The greatest that any object here has had.
    newest_oid: Oid,
    /// In the maintenance database, the objects of the real one.
    hidden: Option<Map<ObjectKey, Object>>,
    versions: Versions,
    /// That of the level at which it was read.
    reading: conclave_value::Reading,
    /// Shared with the catalogs that it was made from.
    allowances: Arc<allowance::Allowances>,

    // The rest is derived from the objects.
    names: HashMap<String, Arc<Named>>,
    routines: HashMap<RoutineId, Arc<Compiled>>,
    sequences: HashMap<SequenceId, Arc<Sequence>>,
    roles: HashMap<String, Arc<Role>>,
    bytes_by_role: HashMap<String, usize>,
    table_locks: HashMap<TableLockTarget, TableLock>,
    horizons: conclave_transaction::Horizons,
    announcements: HashMap<u64, Arc<Announcement>>,
    /// A name, and an object that has it among its [`Object::used_names`].
    dependents: Set<(String, ObjectKey)>,
    /// The name of each constraint, with its schema, and the table or domain that has it.
    constraints: Set<(String, Oid)>,
    /// Each of an object's [`Object::bare_names`].
    namesakes: Set<(String, ObjectKey)>,
    /// Whose each is.
    oids: HashMap<Oid, ObjectKey>,
    description: Arc<Description>,
    /// Not everyone may use `public`. All that is derived depends on this, and so nothing notes it.
    is_public_closed: bool,
}

/// All that one name stands for. It is replaced whenever any of that changes.
#[derive(Clone, Default)]
struct Named {
    relation: Option<Object>,
    /// The table that has an index of this name.
    indexed: Option<Arc<Table>>,
    overloads: Vec<Arc<Routine>>,
    referrers: Vec<Referrer>,
}

impl Named {
    fn objects(&self) -> impl Iterator<Item = Object> {
        self.relation.iter().cloned().chain(self.overloads.iter().cloned().map(Object::Routine))
    }

    /// Tables, views, sequences and indexes share one set of names.
    fn is_taken(&self) -> bool {
        self.relation.is_some() || self.indexed.is_some()
    }
}

enum Subject {
    Routine(Arc<Routine>),
    /// A trigger's function is compiled for its table.
    Trigger(Arc<Table>, usize),
    /// So is its `WHEN`.
    Condition(Arc<Table>, usize),
}

/// A routine, with its latest programs: for a committed catalog, and for a private one.
struct Compiled {
    subject: Subject,
    programs: [ArcSwapOption<Program>; 2],
    /// The last that has not fitted into its owner's allowance.
    unkept: parking_lot::Mutex<std::sync::Weak<Program>>,
}

impl Compiled {
    /// Absent for the administrator.
    fn owner(&self) -> Option<&str> {
        match &self.subject {
            Subject::Routine(routine) => routine.grants.owner_in_charge(),
            Subject::Trigger(table, _) | Subject::Condition(table, _) => {
                table.grants.owner_in_charge()
            }
        }
    }

    fn forget_large_programs(&self) {
        for place in &self.programs {
            if place.load().as_ref().is_some_and(|it| it.memory_bytes > GRAIN) {
                place.store(None);
            }
        }
    }
}

/// Keeps a program alive, nearly always without touching the reference count that all threads share.
pub struct LentProgram(Guard<Option<Arc<Program>>>);

impl LentProgram {
    pub fn to_arc(&self) -> Arc<Program> {
        self.0.clone().expect("only a program is lent")
    }
}

impl std::ops::Deref for LentProgram {
    type Target = Program;

    #[inline]
    fn deref(&self) -> &Program {
        self.0.as_deref().expect("only a program is lent")
    }
}

/// A foreign key, seen from the table that it refers to.
#[derive(Clone)]
pub struct Referrer {
    pub child: Arc<Table>,
    pub position: usize,
}

impl Referrer {
    pub fn key(&self) -> &ForeignKey {
        &self.child.foreign_keys[self.position]
    }
}

/// The positions of a table's foreign keys. Each edit of a parent copies the list of all that refer to it.
fn keys_by_parent(table: &Table) -> std::collections::BTreeMap<&str, Vec<usize>> {
    let mut all = std::collections::BTreeMap::<_, Vec<_>>::new();
    for (position, key) in table.foreign_keys.iter().enumerate() {
        all.entry(&*key.parent).or_default().push(position);
    }
    all
}

impl Contents {
    /// Replaces, adds or removes one object.
    fn set(&mut self, key: ObjectKey, object: Option<Object>) {
        self.description = Arc::default();
        if key == ObjectKey::Acl(Securable::PublicSchema) {
            let grants = object.as_ref().and_then(Object::grants);
            self.is_public_closed = grants.is_some_and(Grants::close_a_schema);
        }
        if let Some(old) = self.objects.get(&key).cloned() {
            self.objects.remove_mut(&key);
            self.withdraw(&old);
        }
        if let Some(object) = object {
            self.enter(&object);
            self.objects.insert_mut(key, object);
        }
    }

    /// The lists are kept sorted, so that all instances agree however they came by their catalogs.
    fn enter(&mut self, object: &Object) {
        self.account_for(object, true);
        for used in object.used_names() {
            self.versions.raise(Topic::dependents(&used));
            self.dependents.insert_mut((used, object.key()));
        }
        for name in object.constraint_keys() {
            self.constraints.insert_mut((name, object.oid()));
        }
        for name in object.bare_names() {
            self.namesakes.insert_mut((name.to_owned(), object.key()));
        }
        for oid in object.oids() {
            self.oids.insert_mut(oid, object.key());
            self.newest_oid = self.newest_oid.max(oid);
        }
        if let ObjectKey::Relation(name) = object.key() {
            self.edit(&name, |named| named.relation = Some(object.clone()));
        }
        match object {
            Object::Table(table) => {
                for tree in table.trees().filter(|_| table.retention.is_some()) {
                    self.horizons.set(tree, table.horizon());
                }
                for name in table.index_keys() {
                    self.edit(&name, |named| named.indexed = Some(table.clone()));
                }
                for (position, trigger) in table.triggers.iter().enumerate() {
                    self.compile_later(
                        trigger.routine(),
                        Subject::Trigger(table.clone(), position),
                    );
                    if let Some(id) = trigger.condition_routine() {
                        self.compile_later(id, Subject::Condition(table.clone(), position));
                    }
                }
                for (parent, positions) in keys_by_parent(table) {
                    self.edit(parent, |Named { referrers, .. }| {
                        let referrer = |position| Referrer { child: table.clone(), position };
                        referrers.extend(positions.into_iter().map(referrer));
                        referrers.sort_by_key(|it| it.key().oid);
                    });
                }
            }
            Object::Routine(routine) => {
                self.compile_later(routine.id, Subject::Routine(routine.clone()));
                self.edit(&routine.name, |Named { overloads, .. }| {
                    let at = overloads.partition_point(|other| other.id < routine.id);
                    overloads.insert(at, routine.clone());
                });
            }
            Object::Sequence(sequence) => self.sequences.insert_mut(sequence.id, sequence.clone()),
            Object::Role(role) => self.roles.insert_mut(role.name.clone(), role.clone()),
            Object::TableLock(table_lock) => {
                self.table_locks.insert_mut(table_lock.target, *table_lock)
            }
            Object::Announcement(it) => self.announcements.insert_mut(it.holder.token, it.clone()),
            _ => {}
        }
    }

    /// What a rename has already given to another object is left alone.
    fn withdraw(&mut self, object: &Object) {
        self.account_for(object, false);
        for used in object.used_names() {
            self.versions.raise(Topic::dependents(&used));
            self.dependents.remove_mut(&(used, object.key()));
        }
        for name in object.constraint_keys() {
            self.constraints.remove_mut(&(name, object.oid()));
        }
        for name in object.bare_names() {
            self.namesakes.remove_mut(&(name.to_owned(), object.key()));
        }
        for oid in object.oids() {
            if self.oids.get(&oid) == Some(&object.key()) {
                self.oids.remove_mut(&oid);
            }
        }
        if let ObjectKey::Relation(name) = object.key() {
            self.edit(&name, |named| named.relation = None);
        }
        match object {
            Object::Table(table) => {
                let is_this = |other: &Arc<Table>| Arc::ptr_eq(other, table);
                // It may have been entered under its new name already.
                let heir = self.oids.get(&table.oid).and_then(|key| self.objects.get(key));
                let is_passed_on = |tree| matches!(heir, Some(Object::Table(it)) if it.trees().any(|it| it == tree));
                for tree in
                    table.trees().filter(|&it| table.retention.is_some() && !is_passed_on(it))
                {
                    self.horizons.set(tree, None);
                }
                for name in table.index_keys() {
                    self.edit(&name, |named| drop(named.indexed.take_if(|it| is_this(it))));
                }
                let conditions = table.triggers.iter().filter_map(Trigger::condition_routine);
                for id in table.triggers.iter().map(Trigger::routine).chain(conditions) {
                    let subject = self.routines.get(&id).map(|compiled| &compiled.subject);
                    if matches!(subject, Some(Subject::Trigger(own, _) | Subject::Condition(own, _)) if is_this(own))
                    {
                        self.routines.remove_mut(&id);
                    }
                }
                for parent in keys_by_parent(table).into_keys() {
                    self.edit(parent, |it| it.referrers.retain(|it| !is_this(&it.child)));
                }
            }
            Object::Routine(routine) => {
                self.routines.remove_mut(&routine.id);
                self.edit(&routine.name, |it| it.overloads.retain(|it| it.id != routine.id));
            }
            Object::Sequence(sequence)
                if self.sequences.get(&sequence.id).is_some_and(|it| Arc::ptr_eq(it, sequence)) =>
            {
                self.sequences.remove_mut(&sequence.id);
            }
            Object::Role(role) => _ = self.roles.remove_mut(&role.name),
            Object::TableLock(table_lock) => _ = self.table_locks.remove_mut(&table_lock.target),
            Object::Announcement(it) => _ = self.announcements.remove_mut(&it.holder.token),
            _ => {}
        }
    }

    fn relations_from<'a>(&'a self, prefix: &str) -> impl Iterator<Item = &'a Object> {
        let entries = self.objects.range(ObjectKey::Relation(prefix.to_owned())..);
        let has_prefix =
            move |key: &_| matches!(key, ObjectKey::Relation(it) if it.starts_with(prefix));
        entries.take_while(move |(key, _)| has_prefix(key)).map(|(_, object)| object)
    }

    fn compile_later(&mut self, id: RoutineId, subject: Subject) {
        let (programs, unkept) = Default::default();
        self.routines.insert_mut(id, Arc::new(Compiled { subject, programs, unkept }));
    }

    fn edit(&mut self, name: &str, change: impl FnOnce(&mut Named)) {
        let mut named = self.names.get(name).map_or_else(Named::default, |it| Named::clone(it));
        change(&mut named);
        self.versions.raise(Topic::name(name));
        match &named {
            Named { relation: None, indexed: None, overloads, referrers }
                if overloads.is_empty() && referrers.is_empty() =>
            {
                self.names.remove_mut(name);
            }
            _ => self.names.insert_mut(name.to_owned(), Arc::new(named)),
        }
    }
}

impl Catalog {
    /// Below this, PostgreSQL's tools take an object for one of the system's.
    pub(crate) const LAST_SYSTEM_OID: Oid = 1 << 14;

    /// This catalog with one object replaced, added or removed.
    fn changed(&self, key: ObjectKey, object: Option<Object>) -> Self {
        let mut changed = Self {
            version: self.version.next(),
            is_private: true,
            uncommitted: Some(self.uncommitted_with(&key, object.as_ref())),
            ..self.with_path(self.path.clone())
        };
        let (verb, subject) = match (self.object(&key), &object) {
            (None, new) => ("created", new.as_ref()),
            (old, None) => ("dropped", old),
            (_, new) => ("changed", new.as_ref()),
        };
        if let (Some(subject), ObjectKey::Relation(_) | ObjectKey::Routine(_)) = (subject, &key) {
            changed.changed_names.push_front_mut(subject.name().to_owned());
        }
        if let Some(subject) = subject.filter(|_| !key.is_transient()) {
            changed
                .changes
                .push_front_mut(format!("{verb} {}", subject.title().replace('\0', ".")));
        }
        object.iter().for_each(|new| self.note_object(new));
        let oids = object.iter().flat_map(Object::oids);
        let contents = Arc::make_mut(&mut changed.contents);
        contents.last_oid = oids.fold(self.contents.last_oid, Oid::max);
        contents.set(key, object);
        changed
    }

    /// The relations, types and routines that it has otherwise than `earlier`, from which it was made, and their namesakes.
    pub fn objects_changed_since(&self, earlier: &Self) -> Vec<Object> {
        let names = std::collections::BTreeSet::from_iter(self.names_changed_since(earlier));
        names.into_iter().filter_map(|it| self.named(it)).flat_map(Named::objects).collect()
    }

    /// Those of the relations, types and routines that were changed to make this catalog of `earlier`.
    pub fn names_changed_since(&self, earlier: &Self) -> impl Iterator<Item = &str> + use<'_> {
        let count = self.changed_names.len().saturating_sub(earlier.changed_names.len());
        self.changed_names.iter().take(count).map(String::as_str)
    }

    pub fn with_path(&self, path: SearchPath) -> Self {
        // A witness will not see what the other is asked.
        if self.witness.is_some() {
            self.whole();
        }
        Self {
            path,
            changes: self.changes.clone(),
            changed_names: self.changed_names.clone(),
            contents: self.contents.clone(),
            topics: self.topics.clone(),
            witness: None,
            lookups: self.lookups.clone(),
            absences: self.absences.clone(),
            uncommitted: self.uncommitted.clone(),
            ..*self
        }
    }

    pub fn description(&self) -> &Description {
        self.note_listing();
        &self.whole().description
    }

    pub fn object(&self, key: &ObjectKey) -> Option<&Object> {
        let contents = match key {
            ObjectKey::Relation(name) => self.part(|| Topic::name(name)),
            ObjectKey::Role(name) => self.part(|| Topic::role(name)),
            &ObjectKey::Acl(on) => {
                self.note_acl(on);
                self.part(|| Topic::acl(on))
            }
            key => self.part(|| Topic::object(key)),
        };
        contents.objects.get(key).inspect(|it| self.note_object(it))
    }

    /// The object that has this identifier, or a part that has.
    pub fn owner_of(&self, oid: Oid) -> Option<&Object> {
        let oid = oid - oid % OID_STRIDE;
        if self.is_own_oid(oid) {
            return self.object(self.contents.oids.get(&oid)?);
        }
        self.object(self.by_id(|it| it.oids.get(&oid))?)
    }

    /// Those on an object or a part, on its columns, and on what goes with it.
    pub fn comments_on(&self, oid: Oid) -> impl Iterator<Item = &Object> {
        self.note_comments(oid);
        let keys = ObjectKey::Comment(oid, 0)..ObjectKey::Comment(oid + OID_STRIDE, 0);
        self.part(|| Topic::comments(oid)).objects.range(keys).map(|(_, comment)| comment)
    }

    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.note_listing();
        self.whole().objects.values()
    }

    /// Unlike [`Self::objects`], this has a transaction depend only on the objects that are meant, or that come to be.
    pub fn search(
        &self,
        is_meant: impl Fn(&Object) -> bool + Send + Sync + 'static,
    ) -> Vec<Object> {
        let all = self.without_topic().objects.values();
        let found = Vec::from_iter(all.filter(|it| is_meant(it)).cloned());
        self.note_search(Arc::new(is_meant));
        found
    }

    /// The schemas, relations and types whose keys begin so. A bulk transaction does not depend on the answer.
    pub fn relations_from<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = &'a Object> {
        self.whole().relations_from(prefix)
    }

    /// Those of the session's temporary schema, to which no other session can add.
    pub fn temporary_relations(&self) -> Vec<&Object> {
        let Some(prefix) = self.temporary_schema().map(Schema::key) else { return Vec::new() };
        self.without_topic().relations_from(&prefix).collect()
    }

    /// What has the name, if that is a relation or an index.
    #[inline]
    fn taker_of(&self, name: &str) -> Option<&Named> {
        let found = self.named(name).filter(|it| it.is_taken());
        if found.is_none() {
            self.note_missing(name);
        }
        found
    }

    /// A table, a view or a sequence.
    pub fn relation(&self, name: &str) -> Result<&Object> {
        match self.taker_of(name) {
            Some(Named { relation: Some(object), .. }) => Ok(object),
            Some(Named { indexed: Some(_), .. }) => {
                fail!(WRONG_OBJECT_TYPE, "\"{name}\" is an index")
            }
            _ => fail!(UNDEFINED_TABLE, "relation \"{name}\" does not exist"),
        }
    }

    pub fn is_name_taken(&self, name: &str) -> bool {
        self.taker_of(name).is_some()
    }

    /// Whether a table or domain other than `owner` has a constraint of this name and schema. Only
    /// invented names avoid those, and as in PostgreSQL two that race may get the same.
    pub fn is_anothers_constraint(&self, key: &str, owner: Oid) -> bool {
        let all = (key.to_owned(), Oid::MIN)..=(key.to_owned(), Oid::MAX);
        self.contents.constraints.range(all).any(|(_, other)| *other != owner)
    }

    pub fn table(&self, name: &str) -> Result<&Arc<Table>> {
        match self.relation(name)? {
            Object::Table(table) => Ok(table),
            _ => fail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a table"),
        }
    }

    /// Whether it has the table, and just as it is here.
    pub fn has_table(&self, table: &Arc<Table>) -> bool {
        self.table(&table.name).is_ok_and(|it| Arc::ptr_eq(it, table))
    }

    pub fn sequence(&self, name: &str) -> Result<&Arc<Sequence>> {
        match self.relation(name)? {
            Object::Sequence(sequence) => Ok(sequence),
            _ => fail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a sequence"),
        }
    }

    /// The table that has an index or a primary key of this name.
    pub fn index(&self, name: &str) -> Option<&Arc<Table>> {
        self.taker_of(name)?.indexed.as_ref()
    }

    pub fn overloads(&self, name: &str) -> &[Arc<Routine>] {
        self.named(name).map_or(&[], |named| &named.overloads)
    }

    pub fn trigger_function(&self, name: &str) -> Option<&Arc<Routine>> {
        self.overloads(name).iter().find(|routine| routine.parameters.is_empty())
    }

    pub fn sequence_by_id(&self, id: SequenceId) -> Option<&Arc<Sequence>> {
        self.by_id(|it| it.sequences.get(&id)).inspect(|it| self.note_name(&it.name))
    }

    /// For one that the transaction has made itself, and that nobody else can bring back.
    pub fn own_sequence(&self, id: SequenceId) -> Option<&Arc<Sequence>> {
        self.without_topic().sequences.get(&id)
    }

    /// In no order. A bulk transaction does not depend on the answer, but only on those that it goes on to use.
    pub fn candidate_sequences(&self) -> impl Iterator<Item = &Arc<Sequence>> {
        self.whole().sequences.values()
    }

    /// The objects that have this name among their [`Object::used_names`].
    pub fn dependents<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Object> {
        self.note_dependents(name);
        let first = (name.to_owned(), ObjectKey::Relation(String::new()));
        let all = &self.part(|| Topic::dependents(name)).dependents;
        let entries = all.range(first..).take_while(move |(used, _)| used == name);
        entries.filter_map(|(_, dependent)| self.object(dependent))
    }

    /// The objects, in any schema, that have this name or a part with it. If it `is_prefix`, any that begins so will do.
    pub(crate) fn namesakes<'a>(
        &'a self,
        name: &str,
        is_prefix: bool,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Vec<&'a Object> {
        self.note_listing();
        let Contents { namesakes, objects, .. } = self.whole();
        let entries = namesakes.range((name.to_owned(), ObjectKey::Relation(String::new()))..);
        let entries = entries.take_while(|it| it.0 == name || is_prefix && it.0.starts_with(name));
        entries.filter(|it| is_wanted(&it.0)).filter_map(|it| objects.get(&it.1)).collect()
    }

    /// How the keys of `tree` fall into groups, if it is a table's or an index's and they do.
    pub fn prefixer(&self, tree: TreeId) -> Option<Prefixer> {
        let mut paths = self.tables().flat_map(|it| it.paths().map(move |path| (it, path)));
        let (table, path) = paths.find(|&(table, path)| table.tree_of(path) == tree)?;
        table.prefixer(path)
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.objects().filter_map(|object| match object {
            Object::Table(table) => Some(table),
            _ => None,
        })
    }

    /// The same without noting a listing, for a caller that cares only for tables which the transaction has used by name.
    pub fn tables_unnoted(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.whole().objects.values().filter_map(|object| match object {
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

    pub fn routine(&self, id: RoutineId) -> Option<&Arc<Routine>> {
        match &self.by_id(|it| it.routines.get(&id))?.subject {
            Subject::Routine(routine) => Some(routine).inspect(|it| self.note_name(&it.name)),
            Subject::Trigger(table, at) => self.trigger_function(&table.triggers[*at].function),
            Subject::Condition(..) => None,
        }
    }

    /// The routine's compiled form, which is made when it is first wanted.
    pub fn program(&self, id: RoutineId) -> Result<LentProgram> {
        let Some(compiled) = self.by_id(|it| it.routines.get(&id)) else {
            fail!(UNDEFINED_FUNCTION, "a routine was dropped by the statement that calls it");
        };
        self.note_name(match &compiled.subject {
            Subject::Routine(routine) => &routine.name,
            Subject::Trigger(table, _) | Subject::Condition(table, _) => &table.name,
        });
        for kept in &compiled.programs {
            let kept = kept.load();
            if kept.as_ref().is_some_and(|program| program.basis.holds_in(self)) {
                return Ok(LentProgram(kept));
            }
        }
        self.compile(compiled).map(|program| LentProgram(Guard::from_inner(Some(program))))
    }

    #[cold]
    fn compile(&self, compiled: &Compiled) -> Result<Arc<Program>> {
        let in_use = compiled.unkept.lock().upgrade();
        if let Some(program) = in_use.filter(|it| it.basis.holds_in(self)) {
            return Ok(program);
        }
        let program = match &compiled.subject {
            Subject::Routine(routine) => Program::of_routine(self, routine),
            Subject::Trigger(table, position) => Program::of_trigger(self, table, *position),
            Subject::Condition(table, position) => Program::of_condition(self, table, *position),
        };
        // What was stopped must not be kept.
        conclave_value::fuel::burn(0)?;
        let place = &compiled.programs[usize::from(self.is_private)];
        if let Some(owner) = compiled.owner().filter(|_| program.memory_bytes > GRAIN) {
            // The one that it replaces gives its part back first.
            place.store(None);
            let take = || self.contents.allowances.take(owner, program.memory_bytes);
            let make_room = || {
                let all = self.contents.routines.values();
                all.filter(|it| it.owner() == Some(owner))
                    .for_each(|it| it.forget_large_programs());
                take()
            };
            let Some(_part) = take().or_else(make_room) else {
                _ = program.allowance.set(allowance::Keep::ByCaller(Default::default()));
                *compiled.unkept.lock() = Arc::downgrade(&program);
                return Ok(program);
            };
            _ = program.allowance.set(allowance::Keep::Allowed { _part });
        }
        place.store(Some(program.clone()));
        Ok(program)
    }

    pub fn role(&self, name: &str) -> Option<&Arc<Role>> {
        self.note_role(name);
        self.part(|| Topic::role(name)).roles.get(name)
    }

    pub fn role_count(&self) -> usize {
        self.contents.roles.size()
    }

    pub fn referrers(&self, table: &Table) -> &[Referrer] {
        self.named(&table.name).map_or(&[], |named| &named.referrers)
    }
}
