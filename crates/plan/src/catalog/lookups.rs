//! What a bulk transaction has asked of the catalog, so that it outlives changes to anything else.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;

use conclave_types::codec;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

use super::versions::{SEARCHES_MAX, Search};
use super::{Absence, Catalog, Object, ObjectKey, Oid, Securable, Topic};

#[derive(Default)]
pub(super) struct Lookups {
    names: BTreeSet<String>,
    roles: BTreeSet<String>,
    acls: BTreeSet<Securable>,
    /// The names whose dependents it has asked for.
    used: BTreeSet<String>,
    /// The identifiers whose comments it has asked for.
    commented: BTreeSet<Oid>,
    /// It has asked what there is.
    has_listed: bool,
    searches: Vec<Search>,
}

pub(super) type Noted = Option<Arc<Mutex<Lookups>>>;

impl Catalog {
    /// The same catalog, but this one and those that are made from it note what they are asked.
    pub fn noting_lookups(&self) -> Self {
        Self { lookups: Some(Arc::default()), ..self.with_path(self.path.clone()) }
    }

    /// Whether it must be told of lookups that were made in another.
    #[inline]
    pub fn notes_lookups(&self) -> bool {
        self.notes_topics() || self.notes_absences() || self.lookups.is_some()
    }

    #[inline]
    pub fn note_name(&self, name: &str) {
        self.note_topic(|| Topic::name(name));
        if let Some(lookups) = &self.lookups {
            let names = &mut lookups.lock().names;
            if !names.contains(name) {
                names.insert(name.to_owned());
            }
        }
        if self.notes_absences() {
            self.note_if_held(name);
        }
    }

    /// Those of the names that were asked for whose tables `later` holds against readers.
    pub fn lookups_held_in(&self, later: &Self) -> Vec<Absence> {
        let lookups = self.lookups.as_ref().expect("it notes its lookups").lock();
        lookups.names.iter().filter_map(|name| later.held_name(name)).collect()
    }

    pub(super) fn note_role(&self, name: &str) {
        self.lookups.iter().for_each(|it| _ = it.lock().roles.insert(name.to_owned()));
    }

    pub(super) fn note_acl(&self, on: Securable) {
        self.lookups.iter().for_each(|it| _ = it.lock().acls.insert(on));
    }

    pub(super) fn note_dependents(&self, name: &str) {
        self.lookups.iter().for_each(|it| _ = it.lock().used.insert(name.to_owned()));
    }

    pub(super) fn note_comments(&self, oid: Oid) {
        self.lookups.iter().for_each(|it| _ = it.lock().commented.insert(oid));
    }

    pub(super) fn note_object(&self, object: &Object) {
        match object {
            _ if self.lookups.is_none() => {}
            Object::Role(role) => self.note_role(&role.name),
            Object::Acl(acl) => self.note_acl(acl.on),
            Object::Routine(routine) => self.note_name(&routine.name),
            Object::Comment(comment) => self.note_comments(comment.oid),
            Object::TableLock(_) | Object::LockedRows(_) | Object::Announcement(_) => {}
            _ => match object.key() {
                ObjectKey::Relation(name) => self.note_name(&name),
                _ => self.note_listing(),
            },
        }
        if let (Object::Table(table), Some(_)) = (object, &self.lookups) {
            table.index_keys().for_each(|name| self.note_name(&name));
        }
    }

    pub(super) fn note_search(&self, search: Search) {
        if let Some(mut lookups) = self.lookups.as_ref().map(|it| it.lock()) {
            match lookups.searches.len() < SEARCHES_MAX {
                true => lookups.searches.push(search.clone()),
                false => lookups.has_listed = true,
            }
        }
        self.note_topic_of_search(search);
    }

    /// Whether the search finds the same here as in `other`.
    pub(super) fn finds_alike(&self, other: &Self, search: &Search) -> bool {
        let [own, others] = [self, other]
            .map(|it| it.contents.all_objects().filter(|it| search(it)).map(Object::address));
        own.eq(others)
    }

    pub(super) fn note_listing(&self) {
        self.lookups.iter().for_each(|it| it.lock().has_listed = true);
    }

    /// Whether `later` gives all the answers that `base` gave through this catalog.
    pub fn lookups_stand(&self, base: &Self, later: &Self) -> bool {
        let lookups = self.lookups.as_ref().expect("it notes its lookups").lock();
        let (then, now) = (&base.contents, &later.contents);
        let has_name =
            |name| then.names.get(name).map(Arc::as_ptr) == now.names.get(name).map(Arc::as_ptr);
        let has_role =
            |name| then.roles.get(name).map(Arc::as_ptr) == now.roles.get(name).map(Arc::as_ptr);
        let addresses =
            |catalog: &Self| Vec::from_iter(catalog.objects().filter_map(Object::address));
        let dependents =
            |catalog: &Self, name| Vec::from_iter(catalog.dependents(name).map(Object::address));
        let comments =
            |catalog: &Self, oid| Vec::from_iter(catalog.comments_on(oid).map(Object::address));
        let acl = |catalog: &Self, on| catalog.contents.objects.get(&ObjectKey::Acl(on))?.address();
        lookups.names.iter().all(has_name)
            && then.is_public_closed == now.is_public_closed
            && lookups.acls.iter().all(|&on| acl(base, on) == acl(later, on))
            && lookups.commented.iter().all(|&oid| comments(base, oid) == comments(later, oid))
            && lookups.used.iter().all(|name| dependents(base, name) == dependents(later, name))
            && lookups.roles.iter().all(has_role)
            && lookups.searches.iter().all(|it| base.finds_alike(later, it))
            && base.publications().eq(later.publications())
            && (!lookups.has_listed || addresses(base) == addresses(later))
    }

    /// The objects among `keys` that are not as in `base`, as they were there and as they are here.
    pub fn changes_since(&self, base: &Self, keys: &BTreeSet<ObjectKey>) -> Vec<Change> {
        let change = |key: &ObjectKey| {
            let [old, new] = [base, self].map(|it| it.contents.objects.get(key).cloned());
            let addresses = [&old, &new].map(|it| it.as_ref().and_then(Object::address));
            (addresses[0] != addresses[1]).then(|| Change { key: key.clone(), old, new })
        };
        keys.iter().filter_map(change).collect()
    }
}

pub struct Change {
    pub key: ObjectKey,
    pub old: Option<Object>,
    pub new: Option<Object>,
}

impl Object {
    /// Tells one definition from another while both are alive. A table lock is none.
    fn address(&self) -> Option<usize> {
        Some(match self {
            Self::Table(it) => Arc::as_ptr(it).addr(),
            Self::View(it) => Arc::as_ptr(it).addr(),
            Self::Sequence(it) => Arc::as_ptr(it).addr(),
            Self::Routine(it) => Arc::as_ptr(it).addr(),
            Self::Role(it) => Arc::as_ptr(it).addr(),
            Self::Schema(it) => Arc::as_ptr(it).addr(),
            Self::Domain(it) => Arc::as_ptr(it).addr(),
            Self::Comment(it) => Arc::as_ptr(it).addr(),
            Self::Database(it) => Arc::as_ptr(it).addr(),
            Self::Defaults(it) => Arc::as_ptr(it).addr(),
            Self::Publication(it) => Arc::as_ptr(it).addr(),
            Self::Extension(it) => Arc::as_ptr(it).addr(),
            Self::Acl(it) => Arc::as_ptr(it).addr(),
            Self::Type(it) => FxBuildHasher.hash_one(codec::encode(it)) as usize,
            Self::TableLock(_) | Self::LockedRows(_) | Self::Announcement(_) => return None,
        })
    }
}
