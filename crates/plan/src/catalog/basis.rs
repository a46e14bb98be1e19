//! What a plan or a program was made from, so that it outlives changes to anything else.
//!
//! Nobody lists the dependencies. The catalog itself notes what it is asked, and has no other way
//! to its contents than the functions here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::versions::{Topic, Topics};
use super::{Absence, Catalog, Contents, Named, Object, SearchPath, schemas_of};

/// The lookups that something was made from, with their answers.
#[derive(Default)]
pub struct Basis {
    names: BTreeMap<String, Option<Arc<Named>>>,
    /// The relations that were missed, which each use misses again.
    pub(super) absences: BTreeSet<Absence>,
    pub(super) topics: Topics,
    /// What was found that a role may have made (`impostors`).
    pub(super) of_roles: Vec<Object>,
    /// The names without a schema that it would give to new relations or types.
    pub(super) created: BTreeSet<String>,
    /// There was no lookup but by name.
    is_complete: bool,
    /// Absent if it has a search path of its own, to which only `temporary_schema` is added.
    path: Option<SearchPath>,
    temporary_schema: Option<String>,
    /// It searches the path with its owner's rights, whatever those of its user are.
    has_own_rights: bool,
    /// One more than the newest committed version in which it is known to hold.
    holds_before: AtomicU64,
}

impl Basis {
    /// Whether `catalog` would give the same answers.
    #[inline]
    pub fn holds_in(&self, catalog: &Catalog) -> bool {
        if catalog.lookups.is_some() || catalog.notes_absences() {
            self.note_in(catalog);
        }
        if catalog.notes_topics() {
            catalog.note_topics(self.topics.iter());
        }
        let has_path = match &self.path {
            Some(path) => {
                *path == catalog.path
                    || (self.has_own_rights && schemas_of(path).eq(schemas_of(&catalog.path)))
            }
            None => self.temporary_schema.as_deref() == catalog.temporary_schema(),
        };
        has_path && (self.is_known_in(catalog) || self.compare(catalog))
    }

    #[inline]
    fn is_known_in(&self, catalog: &Catalog) -> bool {
        self.holds_before.load(Ordering::Relaxed) == catalog.version.next().0 && !catalog.is_private
    }

    #[cold]
    fn note_in(&self, catalog: &Catalog) {
        self.names.keys().for_each(|name| catalog.note_name(name));
        self.absences.iter().for_each(|&absence| catalog.note_absence(absence));
        // In any other catalog it is made anew, which notes just what is asked.
        if !self.is_complete && self.is_known_in(catalog) {
            catalog.note_listing();
        }
    }

    fn compare(&self, catalog: &Catalog) -> bool {
        // The old answers are kept alive here, so no other can have their addresses.
        let is_same = |(name, then): (&String, &Option<Arc<Named>>)| {
            catalog.contents.names.get(name).map(Arc::as_ptr) == then.as_ref().map(Arc::as_ptr)
        };
        // Nothing that was made while `public` was open has asked who may use it.
        let holds = self.is_complete
            && !catalog.contents.is_public_closed
            && self.names.iter().all(is_same);
        if holds {
            self.note_holding_in(catalog);
        }
        holds
    }

    fn note_holding_in(&self, catalog: &Catalog) {
        if !catalog.is_private {
            self.holds_before.fetch_max(catalog.version.next().0, Ordering::Relaxed);
        }
    }

    pub(crate) fn for_any_path(self) -> Self {
        Self { path: None, ..self }
    }

    pub(crate) fn for_any_rights(self) -> Self {
        Self { has_own_rights: true, ..self }
    }

    /// The names that were looked up.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.names.keys()
    }
}

impl Catalog {
    /// Makes something from this catalog, and says what that depends on.
    pub fn derive<T>(&self, make: impl FnOnce(&Self) -> T) -> (T, Basis) {
        let witness = Some(Mutex::new(Basis {
            is_complete: !self.contents.is_public_closed,
            path: Some(self.path.clone()),
            temporary_schema: self.temporary_schema().map(str::to_owned),
            ..Basis::default()
        }));
        let watched = Self { witness, ..self.with_path(self.path.clone()) };
        let made = make(&watched);
        let mut basis = watched.witness.expect("it was given one").into_inner();
        basis.of_roles = basis.names.values().flatten().flat_map(|it| it.of_roles()).collect();
        basis.note_holding_in(self);
        (made, basis)
    }

    #[inline]
    pub(super) fn named(&self, name: &str) -> Option<&Named> {
        let found = self.contents.names.get(name);
        self.note_name(name);
        if let Some(witness) = &self.witness {
            conclave_value::fuel::note(crate::plan::effort::BINDING_FUEL);
            witness.lock().names.insert(name.to_owned(), found.cloned());
        }
        found.map(|named| &**named)
    }

    /// For a lookup whose answer any change of an object may alter.
    #[inline]
    pub(super) fn whole(&self) -> &Contents {
        self.part(|| Topic::LISTING)
    }

    /// For one whose answer changes only with the version of `topic`.
    #[inline]
    pub(super) fn part(&self, topic: impl FnOnce() -> Topic) -> &Contents {
        self.note_topic(topic);
        self.without_topic()
    }

    /// For one by an identifier. The caller must note the name of what is found.
    #[inline]
    pub(super) fn by_id<T>(&self, find: impl FnOnce(&Contents) -> Option<&T>) -> Option<&T> {
        let found = find(self.without_topic());
        if found.is_none() {
            self.note_topic(|| Topic::LISTING);
        }
        found
    }

    /// Behind any lookup but by name. What is derived from it holds in this version only.
    #[inline]
    pub(super) fn without_topic(&self) -> &Contents {
        if let Some(witness) = &self.witness {
            witness.lock().is_complete = false;
        }
        &self.contents
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::{Grants, View};

    fn with_view(catalog: &Catalog, name: &str) -> Catalog {
        let (name, text, grants) = (name.to_owned(), "SELECT".to_owned(), Grants::default());
        let view = View { oid: 0, name, text, columns: Vec::new(), uses: Vec::new(), grants };
        let object = Object::View(Arc::new(view));
        catalog.changed(object.key(), Some(object))
    }

    #[test]
    fn a_basis_holds_until_an_answer_changes_even_that_a_name_is_free() {
        let catalog = with_view(&Catalog::default(), "a");
        let (_, basis) = catalog.derive(|it| (it.is_name_taken("a"), it.is_name_taken("b")));
        let holds = ["a", "b", "c"].map(|name| basis.holds_in(&with_view(&catalog, name)));
        assert_eq!(holds, [false, false, true]);
        let (_, basis) = catalog.derive(|it| it.views().count());
        assert!(!basis.holds_in(&with_view(&catalog, "c")));
    }
}
