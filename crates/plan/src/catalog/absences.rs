//! The names under which a run may have missed what a bulk transaction is about to commit (`large::newcomers`): those
//! of no relation, and those of tables that are held against readers.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Catalog, Exclusion, Object, ObjectKey, Oid, Topic, is_temporary, schema_name};

/// Whoever misses more names is taken to have listed them all.
pub const ABSENCES_MAX: usize = 64;

/// A name, by a hash that is the same on all instances. Two that are taken for one only cost a wait or a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Absence(pub u64);

impl Absence {
    /// Stands for every name, as a listing shows all that are absent.
    pub const ALL: Self = Self(0);

    /// No other session can use a temporary relation.
    fn of(key: &str) -> Option<Self> {
        let digest = || ring::digest::digest(&ring::digest::SHA256, key.as_bytes());
        let first = || *digest().as_ref().first_chunk().expect("it has 32 bytes");
        let is_shared = !is_temporary(schema_name(key));
        is_shared.then(|| Self(u64::from_le_bytes(first())))
    }

    /// The names that the object takes.
    pub fn names_of(object: &Object) -> Vec<Self> {
        let ObjectKey::Relation(key) = object.key() else { return Vec::new() };
        let indexes = if let Object::Table(it) = object { Some(it.index_keys()) } else { None };
        let keys = indexes.into_iter().flatten().chain([key]);
        keys.filter_map(|key| Self::of(&key)).collect()
    }
}

/// Each with whether it has been taken.
pub(super) type Noted = Option<Arc<Mutex<BTreeMap<Absence, bool>>>>;

impl Catalog {
    /// The same catalog, but this one and those that are made from it note what they lack.
    pub fn noting_absences(&self) -> Self {
        Self { absences: Some(Arc::default()), ..self.with_path(self.path.clone()) }
    }

    /// For one who has noted all that its answer rests on.
    pub(crate) fn ignoring_absences(&self) -> Self {
        Self { absences: None, ..self.with_path(self.path.clone()) }
    }

    #[inline]
    pub fn notes_absences(&self) -> bool {
        self.absences.is_some()
    }

    #[cold]
    pub(super) fn note_missing(&self, key: &str) {
        if self.absences.is_some() || self.notes_topics() {
            Absence::of(key).into_iter().for_each(|it| self.note_absence(it));
        }
    }

    /// Its holder may have given the table another definition, and have its place in history already.
    #[cold]
    pub(super) fn note_if_held(&self, key: &str) {
        self.held_name(key).into_iter().for_each(|it| self.note_in_run(it));
    }

    pub(super) fn held_name(&self, key: &str) -> Option<Absence> {
        let named = self.contents.names.get(key)?;
        let table = match &named.relation {
            Some(Object::Table(table)) => table,
            _ => named.indexed.as_ref()?,
        };
        let table_lock = self.contents.table_locks.get(&table.storage_id().into())?;
        Absence::of(key).filter(|_| table_lock.excludes == Exclusion::Readers)
    }

    /// [`Catalog::owner_of`], for an identifier that a client has given.
    pub(crate) fn look_up_oid(&self, oid: Oid) -> Option<&Object> {
        let owner = self.owner_of(oid);
        match owner {
            Some(Object::Table(table)) => self.note_name(&table.name),
            // A bulk transaction may have been given it.
            None if oid > Self::LAST_SYSTEM_OID => self.note_all_absent(),
            _ => {}
        }
        owner
    }

    /// Must precede any answer that tells which relations there are, or what they are like.
    pub fn note_all_absent(&self) {
        self.note_topic(|| Topic::LISTING);
        self.note_any_absent();
    }

    /// The same for the answer of a [`Self::search`].
    pub fn note_any_absent(&self) {
        self.note_absence(Absence::ALL);
    }

    pub(super) fn note_absence(&self, absence: Absence) {
        self.note_topic(|| Topic::ABSENCES);
        self.witness.iter().for_each(|it| _ = it.lock().absences.insert(absence));
        self.note_in_run(absence);
    }

    fn note_in_run(&self, absence: Absence) {
        if let Some(mut noted) = self.absences.as_ref().map(|it| it.lock()) {
            let has_room = noted.len() < ABSENCES_MAX || noted.contains_key(&absence);
            noted.entry(if has_room { absence } else { Absence::ALL }).or_insert(false);
        }
    }

    pub fn absences(&self) -> Vec<Absence> {
        self.absences.as_ref().map_or(Vec::new(), |it| it.lock().keys().copied().collect())
    }

    /// Those that have not been settled. Once a listing has been, there are none.
    pub fn unsettled_absences(&self) -> Vec<Absence> {
        let Some(noted) = self.absences.as_ref().map(|it| it.lock()) else { return Vec::new() };
        let is_due =
            |(_, is_settled): &(_, &bool)| !**is_settled && noted.get(&Absence::ALL) != Some(&true);
        noted.iter().filter(is_due).map(|(absence, _)| *absence).collect()
    }

    pub fn settle_absences(&self, settled: &[Absence]) {
        self.absences.iter().for_each(|it| it.lock().extend(settled.iter().map(|&it| (it, true))));
    }

    /// For a step whose answers are taken back.
    pub fn forget_unsettled_absences(&self) {
        self.absences.iter().for_each(|it| it.lock().retain(|_, is_settled| *is_settled));
    }
}
