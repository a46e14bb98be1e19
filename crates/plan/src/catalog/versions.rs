//! Each table's own schema version, and each name's and role's: that of the catalog in which it last changed.
//!
//! They are not stored. An instance works them out as it follows the log of changes, so they may be later than the
//! truth, but never earlier. A catalog notes which [`Topic`]s it is asked about, and a lookup that names none counts as
//! a listing. So a transaction need not mind a new schema version unless one of its own topics has it too.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use conclave_transaction::TreeId;
use conclave_types::codec;
use conclave_value::Reading;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

use super::identity::NO_OBJECT;
use super::{
    Basis, Catalog, Contents, Exclusion, HashMap, OID_STRIDE, Object, ObjectKey, Oid, Schema,
    SchemaVersion, TableLockTarget, is_temporary, schema_name,
};
use crate::stop::Flow;

/// Dropped names keep their versions. Beyond so many in all, everything is taken to have changed, once.
const VERSIONS_MAX: usize = 1 << 18;
/// Whoever asks about more is taken to have asked about everything.
const TOPICS_MAX: usize = 1 << 14;
/// Each is repeated to see whether it still stands. Whoever makes more is taken to have listed all objects.
pub(super) const SEARCHES_MAX: usize = 64;

/// Which objects a [`Catalog::search`] has asked for.
pub(super) type Search = Arc<dyn Fn(&Object) -> bool + Send + Sync>;

/// Something that has a version of its own, by its hash. Two that are taken for one only cost a conflict.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Topic(u64);

impl Topic {
    /// All objects and table locks.
    const EVERYTHING: Self = Self(0);
    /// Which objects there are, and what they are like.
    pub const LISTING: Self = Self(1);
    /// Which bulk transactions must hear of a name that is missed.
    pub const ABSENCES: Self = Self(2);

    /// Routines, roles and shared schemas. Another instance may have planned by one that came and went unseen here.
    const SURROUNDINGS: Self = Self(3);
    pub const PUBLICATIONS: Self = Self(4);
    /// How stored texts are read, which changes with the level.
    pub const READING: Self = Self(5);

    fn of(subject: impl Hash) -> Self {
        Self(FxBuildHasher.hash_one(subject))
    }

    /// All that it stands for, and the table locks on that.
    pub fn name(name: &str) -> Self {
        Self::of(('n', name))
    }

    pub fn role(name: &str) -> Self {
        Self::of(('r', name))
    }

    pub fn acl(on: super::Securable) -> Self {
        Self::of(('a', on))
    }

    /// For a key that has none of the topics above.
    pub fn object(key: &ObjectKey) -> Self {
        Self::of(('o', codec::encode(key)))
    }

    /// Which objects use the name.
    pub fn dependents(name: &str) -> Self {
        Self::of(('d', name))
    }

    pub fn comments(oid: Oid) -> Self {
        Self::of(('c', oid / OID_STRIDE))
    }

    /// The table or sequence that has it, and the table locks on that.
    pub fn tree(tree: TreeId) -> Self {
        Self::of(('t', tree))
    }
}

#[derive(Default)]
pub(super) struct Topics(BTreeSet<Topic>);

/// All that the catalogs of one attempt have been asked.
#[derive(Default)]
pub(super) struct Asked {
    topics: Topics,
    searches: Vec<Search>,
    /// Those of the objects that it has changed. Nobody else can give them to anything.
    own_oids: BTreeSet<Oid>,
}

pub(super) type Noted = Option<Arc<Mutex<Asked>>>;

impl Topics {
    fn add(&mut self, topics: impl Iterator<Item = Topic>) {
        for topic in topics {
            self.0.insert(if self.0.len() < TOPICS_MAX { topic } else { Topic::EVERYTHING });
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Topic> + Clone {
        self.0.iter().copied()
    }
}

#[derive(Clone, Default)]
pub(super) struct Versions {
    /// That of every topic which is not listed.
    floor: SchemaVersion,
    listed: HashMap<Topic, SchemaVersion>,
    /// Present while the committed changes up to it are being entered.
    coming: Option<SchemaVersion>,
}

impl Versions {
    pub fn all_at(floor: SchemaVersion) -> Self {
        Self { floor, ..Self::default() }
    }

    pub fn raise(&mut self, topic: Topic) {
        match self.coming {
            Some(version) if self.listed.size() >= VERSIONS_MAX => *self = Self::all_at(version),
            Some(version) => self.listed.insert_mut(topic, version),
            None => {}
        }
    }
}

fn is_of_surroundings(key: &ObjectKey) -> bool {
    match key {
        ObjectKey::Relation(key) => {
            *key == Schema::key(schema_name(key)) && !is_temporary(schema_name(key))
        }
        key => matches!(key, ObjectKey::Routine(_) | ObjectKey::Role(_)),
    }
}

fn trees_of(object: &Object) -> Vec<TreeId> {
    match object {
        Object::Table(table) => table.trees().collect(),
        Object::Sequence(sequence) => vec![sequence.tree],
        _ => Vec::new(),
    }
}

impl Contents {
    /// Enters the committed changes up to `version`. A table lock that has come and gone counts, as its table may have
    /// been ingested meanwhile.
    pub(super) fn advance(
        &mut self,
        version: SchemaVersion,
        changes: Vec<(ObjectKey, Option<Object>)>,
        reading: Reading,
    ) -> Flow<()> {
        let keys = Vec::from_iter(changes.iter().map(|it| it.0.clone()));
        self.versions.coming = Some(version);
        if reading != self.reading {
            self.versions.raise(Topic::READING);
        }
        let (mut held, mut has_newcomers) = (BTreeSet::new(), false);
        for (key, new) in changes.into_iter().filter(|it| it.0 != NO_OBJECT) {
            self.versions.raise(Topic::EVERYTHING);
            match &key {
                ObjectKey::TableLock(target) => match *target {
                    TableLockTarget::Table(tree) | TableLockTarget::Shared(tree, _) => {
                        _ = held.insert(tree)
                    }
                    TableLockTarget::Name(_) => has_newcomers |= new.is_some(),
                    TableLockTarget::Backup | TableLockTarget::Feed(_) => {}
                },
                ObjectKey::LockedRows(tree) => _ = held.insert(*tree),
                ObjectKey::Announcement(_) => {
                    has_newcomers |= new.is_some() && !self.objects.contains_key(&key)
                }
                ObjectKey::Relation(name) => self.versions.raise(Topic::name(name)),
                ObjectKey::Role(name) => self.versions.raise(Topic::role(name)),
                ObjectKey::Acl(on) => self.versions.raise(Topic::acl(*on)),
                key => self.versions.raise(Topic::object(key)),
            }
            match key {
                ObjectKey::Comment(oid, _) => self.versions.raise(Topic::comments(oid)),
                ObjectKey::Publication(_) => self.versions.raise(Topic::PUBLICATIONS),
                _ => {}
            }
            if is_of_surroundings(&key) {
                self.versions.raise(Topic::SURROUNDINGS);
            }
            if !key.is_transient() {
                self.versions.raise(Topic::LISTING);
            }
            for tree in self.objects.get(&key).into_iter().chain(&new).flat_map(trees_of) {
                self.versions.raise(Topic::tree(tree));
            }
            let was_public_closed = self.is_public_closed;
            self.set(key, new);
            if self.is_public_closed != was_public_closed {
                self.versions = Versions::all_at(version);
            }
        }
        keys.iter().try_for_each(|key| self.spread_enum(key).map(drop))?;
        if has_newcomers {
            // From now on the name of a table that is held against readers counts as missed, too.
            self.versions.raise(Topic::ABSENCES);
            let locked_out = self
                .table_locks
                .values()
                .filter(|table_lock| table_lock.excludes == Exclusion::Readers);
            held.extend(locked_out.filter_map(|table_lock| table_lock.target.table()));
        }
        if !held.is_empty() {
            self.raise_owners_of(&held);
        }
        self.versions.coming = None;
        Ok(())
    }

    fn raise_owners_of(&mut self, held: &BTreeSet<TreeId>) {
        for object in self.objects.values() {
            let trees = trees_of(object);
            if !trees.iter().any(|tree| held.contains(tree)) {
                continue;
            }
            trees.into_iter().for_each(|tree| self.versions.raise(Topic::tree(tree)));
            self.versions.raise(Topic::name(object.name()));
            if let Object::Table(table) = object {
                table.index_keys().for_each(|name| self.versions.raise(Topic::name(&name)));
            }
        }
    }
}

impl Catalog {
    /// The same catalog, but this one and those that are made from it note what they are asked about.
    pub fn noting_topics(&self) -> Self {
        Self { topics: Some(Arc::default()), ..self.with_path(self.path.clone()) }
    }

    #[inline]
    pub(super) fn notes_topics(&self) -> bool {
        self.topics.is_some() || self.witness.is_some()
    }

    #[inline]
    pub(super) fn note_topic(&self, topic: impl FnOnce() -> Topic) {
        if self.notes_topics() {
            self.note_topics([topic()].into_iter());
        }
    }

    /// For a transaction that rests on lookups which were made in another catalog.
    pub fn note_any_change(&self) {
        self.note_topic(|| Topic::EVERYTHING);
    }

    pub(super) fn note_topics(&self, topics: impl Iterator<Item = Topic> + Clone) {
        self.topics.iter().for_each(|noted| noted.lock().topics.add(topics.clone()));
        self.witness.iter().for_each(|basis| basis.lock().topics.add(topics.clone()));
    }

    /// What is derived keeps only topics.
    pub(super) fn note_topic_of_search(&self, search: Search) {
        let asked = self.topics.as_ref().filter(|_| self.witness.is_none()).map(|it| it.lock());
        match asked.filter(|it| it.searches.len() < SEARCHES_MAX) {
            Some(mut asked) => asked.searches.push(search),
            None => self.note_topic(|| Topic::LISTING),
        }
    }

    /// Or by a search. It is false of one that does not note its topics.
    pub(super) fn has_asked_only_by_name(&self) -> bool {
        let is_wide = |it: Topic| it == Topic::LISTING || it == Topic::EVERYTHING;
        self.topics.as_ref().is_some_and(|it| !it.lock().topics.iter().any(is_wide))
    }

    pub(super) fn note_own_oids(&self, oids: &[Oid]) {
        self.topics.iter().for_each(|it| it.lock().own_oids.extend(oids));
    }

    /// If so, the lack of an object with it is no topic.
    pub(super) fn is_own_oid(&self, oid: Oid) -> bool {
        self.witness.is_none()
            && self.topics.as_ref().is_some_and(|it| it.lock().own_oids.contains(&oid))
    }

    pub(super) fn is_unchanged_since(&self, version: SchemaVersion, topic: Topic) -> bool {
        assert!(
            !self.is_private && self.version >= version,
            "invariant 3: only a later committed catalog can tell"
        );
        let Versions { floor, listed, .. } = &self.contents.versions;
        *listed.get(&topic).unwrap_or(floor) <= version
    }

    /// Whether what has this `basis` here came out the same in the catalog of another instance, which has that `version`.
    pub fn agrees_with(&self, version: SchemaVersion, basis: &Basis) -> bool {
        let mut topics = basis.topics.iter().chain([Topic::SURROUNDINGS]);
        !self.is_private
            && version <= self.version
            && topics.all(|topic| self.is_unchanged_since(version, topic))
    }

    /// Whether this catalog would have served a transaction just as the `earlier` one has, which notes its topics.
    /// The transaction has used these `trees`.
    pub fn can_stand_in_for(&self, earlier: &Self, trees: impl Iterator<Item = TreeId>) -> bool {
        let noted = earlier.topics.as_ref().expect("it notes its topics").lock();
        let mut last = None;
        let trees = trees.filter(|&tree| last.replace(tree) != Some(tree)).map(Topic::tree);
        let is_unchanged = |topic| self.is_unchanged_since(earlier.version, topic);
        noted.topics.iter().chain(trees).all(is_unchanged)
            && (noted.searches.is_empty()
                || is_unchanged(Topic::LISTING)
                || noted.searches.iter().all(|it| self.finds_alike(earlier, it)))
    }
}
