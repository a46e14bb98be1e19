//! What every change of the catalog must meet, whichever statement makes it.

use std::collections::BTreeSet;

use conclave_transaction::TreeId;
use conclave_value::Result;

use super::{Catalog, NEW_OID, Object, ObjectKey, Oid, Table, TableLockTarget};
use crate::stop::fail;

/// One change of the catalog.
pub enum Edit {
    /// Adds an object, or replaces the one that has its oid and its key.
    Put(Object),
    Remove(Object),
    /// Changes no object, but raises the version, and reserves so many identifiers: those up to [`Catalog::last_oid`].
    Reserve(Oid),
}

/// What the log of changes has for [`Edit::Reserve`]. No object has this key.
pub(super) const NO_OBJECT: ObjectKey =
    ObjectKey::TableLock(TableLockTarget::Shared(TreeId::ROOT, 0));

impl Edit {
    pub fn key(&self) -> ObjectKey {
        match self {
            Self::Put(object) | Self::Remove(object) => object.key(),
            Self::Reserve(_) => NO_OBJECT,
        }
    }
}

impl Catalog {
    /// Fails unless the edit touches nothing but its own object.
    pub(super) fn admit(&self, edit: &Edit) -> Result<()> {
        let present = self.contents.objects.get(&edit.key());
        match (edit, present) {
            (Edit::Put(new), Some(old)) if old.oid() != new.oid() => match new.key() {
                ObjectKey::Relation(name) => {
                    fail!(DUPLICATE_TABLE, "relation \"{name}\" already exists")
                }
                _ => fail!(INTERNAL_ERROR, "{} would replace {}", new.title(), old.title()),
            },
            (Edit::Put(new), _) => self.admit_oids(new).and_then(|()| self.admit_names(new)),
            (Edit::Remove(meant), Some(old)) if old.oid() == meant.oid() => Ok(()),
            (Edit::Remove(meant), _) => fail!(INTERNAL_ERROR, "{} is gone already", meant.title()),
            (Edit::Reserve(_), _) => Ok(()),
        }
    }

    fn admit_oids(&self, new: &Object) -> Result<()> {
        let (key, mut seen) = (new.key(), BTreeSet::new());
        for oid in new.oids() {
            if oid == NEW_OID {
                fail!(INTERNAL_ERROR, "{} lacks an identifier", new.title());
            } else if !seen.insert(oid) || self.contents.oids.get(&oid).is_some_and(|it| *it != key)
            {
                fail!(INTERNAL_ERROR, "{} would share the identifier {oid}", new.title());
            }
        }
        Ok(())
    }

    /// Relations, types and indexes share one set of names.
    fn admit_names(&self, new: &Object) -> Result<()> {
        let ObjectKey::Relation(own) = new.key() else { return Ok(()) };
        let mut names = vec![own.clone()];
        if let Object::Table(table) = new {
            require_distinct_constraints(table)?;
            names.extend(table.index_keys());
        }
        let mut seen = BTreeSet::new();
        for name in &names {
            let is_anothers = self.contents.names.get(name).is_some_and(|named| {
                (named.relation.is_some() && *name != own)
                    || named.indexed.as_ref().is_some_and(|table| table.name != own)
            });
            if is_anothers || !seen.insert(name) {
                fail!(DUPLICATE_TABLE, "relation \"{name}\" already exists");
            }
        }
        Ok(())
    }
}

fn require_distinct_constraints(table: &Table) -> Result<()> {
    let mut seen = BTreeSet::new();
    match table.constraints().find(|(name, _)| !seen.insert(*name)) {
        Some((name, _)) => fail!(
            DUPLICATE_OBJECT,
            "constraint \"{name}\" for relation \"{}\" already exists",
            table.name
        ),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::catalog::{Grants, Schema};

    fn schema(oid: Oid, name: &str) -> Object {
        let (name, grants) = (name.to_owned(), Grants::default());
        Object::Schema(Arc::new(Schema { oid, name, grants, host: None }))
    }

    #[test]
    fn an_edit_touches_only_the_object_that_it_means() {
        let catalog = Catalog::default().changed(schema(4, "a").key(), Some(schema(4, "a")));
        let admits = |edit: fn(Object) -> Edit| {
            [(4, "a"), (8, "a"), (4, "b"), (8, "b")]
                .map(|(oid, name)| catalog.admit(&edit(schema(oid, name))).is_ok())
        };
        assert_eq!(admits(Edit::Put), [true, false, false, true]);
        assert_eq!(admits(Edit::Remove), [true, false, false, false]);
    }
}
