//! What a private catalog has that the committed one lacks, and what its commit needs besides its lookups.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_syntax::ast::OnCommit;
use conclave_value::Result;

use super::{
    Catalog, Contents, NEW_OID, OID_STRIDE, Object, ObjectKey, Oid, Schema, SchemaVersion, Set,
    Topic, is_temporary, schema_name,
};
use crate::stop::fail;

const OID_MAX: Oid = 0x7FF0_0000;

#[derive(Clone)]
pub(super) struct Uncommitted {
    base: Arc<Contents>,
    base_version: SchemaVersion,
    keys: Set<ObjectKey>,
    /// The greatest of any object that it has put.
    greatest_oid: Oid,
}

impl Object {
    /// How many of its parts, and itself, have yet to be given an identifier.
    pub fn lacking_oids(&self) -> usize {
        self.oids().into_iter().filter(|&oid| oid == NEW_OID).count()
    }

    /// Gives those the identifiers, in order.
    pub fn give_oids(&mut self, free: &[Oid]) {
        let new = self.oids_mut().into_iter().filter(|oid| **oid == NEW_OID);
        new.zip(free).for_each(|(oid, &free)| *oid = free);
    }

    pub fn is_temporary(&self) -> bool {
        match (self, self.key()) {
            (_, ObjectKey::Relation(key)) => is_temporary(schema_name(&key)),
            (Self::Routine(routine), _) => is_temporary(schema_name(&routine.name)),
            _ => false,
        }
    }
}

impl Catalog {
    pub(super) fn uncommitted_with(&self, key: &ObjectKey, new: Option<&Object>) -> Uncommitted {
        let mut own = self.uncommitted.clone().unwrap_or_else(|| Uncommitted {
            base: self.contents.clone(),
            base_version: self.version,
            keys: Set::default(),
            greatest_oid: 0,
        });
        own.keys.insert_mut(key.clone());
        own.greatest_oid = new.into_iter().flat_map(Object::oids).fold(own.greatest_oid, Oid::max);
        own
    }

    /// Whatever its statement has looked up, an object rests on its own names, and on all that it names.
    pub(super) fn note_footing(&self, object: &Object) {
        if !self.notes_topics() {
            return;
        }
        let mut names = object.used_names();
        if let Object::Table(table) = object {
            names.extend(table.index_keys());
            names.extend(table.foreign_keys.iter().map(|it| it.parent.clone()));
        }
        if matches!(object.key(), ObjectKey::Relation(_) | ObjectKey::Routine(_)) {
            names.extend([object.name().to_owned(), Schema::key(schema_name(object.name()))]);
        }
        self.note_topics(names.iter().map(|it| Topic::name(it)).chain([Topic::READING]));
        self.note_own_oids(&object.oids());
    }

    pub fn has_uncommitted_changes(&self) -> bool {
        self.uncommitted.is_some()
    }

    /// The keys of those changes: of the objects that came and went again, and of the others.
    pub fn uncommitted_keys(&self) -> (Vec<ObjectKey>, Vec<ObjectKey>) {
        let Some(Uncommitted { base, keys, .. }) = &self.uncommitted else {
            return Default::default();
        };
        let is_fleeting = |key: &ObjectKey| {
            !base.objects.contains_key(key) && !self.contents.objects.contains_key(key)
        };
        keys.iter().cloned().partition(is_fleeting)
    }

    /// The schemas of its changes, if those only make, drop or empty a few temporary objects, and it has listed no others.
    /// Then they rest on no rows, and on nothing that such changes in other schemas could alter.
    pub fn temporary_schemas_changed(&self) -> Option<BTreeSet<String>> {
        const WEIGHT_MAX: usize = 64 << 10;
        let Uncommitted { base, keys, .. } = self.uncommitted.as_ref()?;
        let (mut schemas, mut weight) = (BTreeSet::new(), 0);
        for key in keys {
            let [old, new] = [base, &self.contents].map(|it| it.objects.get(key));
            let stands_alone = match (old, new) {
                (_, Some(Object::Table(new))) if !new.foreign_keys.is_empty() => false,
                (Some(Object::Table(old)), Some(Object::Table(new))) => {
                    old.storage_id() != new.storage_id() && old.on_commit == OnCommit::DeleteRows
                }
                _ => old.is_none() || new.is_none(),
            };
            weight += new.map_or(0, Object::weight);
            let ObjectKey::Relation(name) = key else { return None };
            (stands_alone && is_temporary(schema_name(name)) && weight <= WEIGHT_MAX)
                .then_some(())?;
            schemas.insert(schema_name(name).to_owned());
        }
        self.has_asked_only_by_name().then_some(schemas)
    }

    /// Whether all that its transaction has looked up is the same in `latest`. It must note its topics.
    pub fn stands_in(&self, latest: &Self) -> bool {
        let own = self.uncommitted.as_ref().expect("it has changes");
        let (version, contents) = (own.base_version, own.base.clone());
        let base = Self { version, contents, ..self.with_path(None) };
        latest.can_stand_in_for(&base, std::iter::empty())
    }

    /// Whether its changes, together with those that `latest` has, take some role beyond `limit` bytes.
    pub fn outgrows_quota_in(&self, latest: &Self, limit: usize) -> bool {
        let Some(Uncommitted { base, .. }) = &self.uncommitted else { return false };
        self.contents.bytes_by_role.iter().any(|(role, &own)| {
            let (then, now) =
                (base.bytes_by_role.get(role).map_or(0, |it| *it), latest.bytes_of(role));
            own > then && now > then && now + (own - then) > limit
        })
    }

    /// A new identifier must be above this, to follow those of the objects that its transaction has put.
    pub fn greatest_own_oid(&self) -> Oid {
        self.uncommitted.as_ref().map_or(0, |it| it.greatest_oid)
    }

    /// And above this, to follow those of all objects.
    pub fn newest_oid(&self) -> Oid {
        self.contents.newest_oid
    }

    /// No identifier above this has been given or reserved.
    pub fn last_oid(&self) -> Oid {
        self.contents.last_oid.max(Self::LAST_SYSTEM_OID)
    }

    /// The same catalog, in which the next `count` identifiers are reserved.
    pub(super) fn reserving(&self, count: Oid) -> Result<Self> {
        let mut changed = Self {
            version: self.version.next(),
            is_private: true,
            ..self.with_path(self.path.clone())
        };
        if count > 0 && self.last_oid() >= OID_MAX {
            fail!(PROGRAM_LIMIT_EXCEEDED, "all identifiers for objects have been used");
        } else if count > 0 {
            Arc::make_mut(&mut changed.contents).last_oid = self.last_oid() + count * OID_STRIDE;
        }
        Ok(changed)
    }
}
