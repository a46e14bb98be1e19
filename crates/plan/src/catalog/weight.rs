//! What an object costs every instance, and how much of the catalog each role takes.

use conclave_types::codec;

use super::{Catalog, Column, Contents, Grants, Object, ObjectKey, Securable};

/// What indexes an object in memory, beside its definition.
const OVERHEAD_BYTES: usize = 1 << 10;
/// With the entry for its identifier, and its place in the layout.
const COLUMN_BYTES: usize = size_of::<Column>() + 256;

/// What it takes to enter a constraint, an index or a trigger, as so many bytes of a formula.
const PART_EFFORT: usize = 512;
/// What one takes in memory.
const PART_BYTES: usize = 512;

impl Object {
    /// A role's type may be no larger as it is stored, since each counts as so much.
    pub const TYPE_BYTES_MAX: usize = 32 << 10;

    pub fn stored_bytes(&self) -> usize {
        let columns = self.grants().map_or(0, |it| codec::encode(&it.columns).len());
        codec::length_within(self, usize::MAX).expect("nothing is that long") + columns
    }

    /// That of its checks, indexes and generated columns.
    fn weight_of_formulas(&self) -> usize {
        match self {
            Self::Table(table) => table.weight_of_formulas(),
            Self::Domain(domain) => domain.weight_of_formulas(),
            _ => 0,
        }
    }

    /// How long every instance takes to load it, as so many bytes of a formula. Its texts are parsed for their names and
    /// its types are decoded at each use, but a routine's body is only copied.
    pub fn effort(&self) -> usize {
        let (parts, copied) = match self {
            Self::Table(it) => {
                (it.checks.len() + it.foreign_keys.len() + it.indexes.len() + it.triggers.len(), 0)
            }
            Self::Routine(routine) => (0, routine.body.len()),
            _ => (0, 0),
        };
        self.weight_of_formulas() + parts * PART_EFFORT + 2 * (self.stored_bytes() - copied)
    }

    /// What every instance reads, builds and keeps for it, in bytes.
    pub fn weight(&self) -> usize {
        let built = match self {
            Self::Table(it) => {
                let parts = it.checks.len() + it.foreign_keys.len() + it.triggers.len();
                it.columns.len() * COLUMN_BYTES + parts * PART_BYTES
            }
            Self::View(view) => size_of_val(&view.columns[..]),
            Self::Routine(routine) => size_of_val(&routine.parameters[..]),
            _ => 0,
        };
        self.stored_bytes() + built + self.weight_of_formulas()
    }
}

impl Catalog {
    /// Roughly how much of the catalog the objects take that the role is in charge of.
    pub fn bytes_of(&self, role: &str) -> usize {
        self.contents.bytes_by_role.get(role).copied().unwrap_or_default()
    }
}

impl Contents {
    /// The role against whose quota the object counts, and as how much.
    ///
    /// The owner of a type is in another object. A domain's checks count while both are there, whichever comes last.
    fn charge_for<'c>(&'c self, object: &'c Object) -> Option<(&'c str, usize)> {
        let in_charge = |it: &'c Object| it.grants().and_then(Grants::owner_in_charge);
        match object {
            Object::Domain(domain) => {
                let guard = self.objects.get(&ObjectKey::Acl(Securable::Type(domain.oid)))?;
                Some((in_charge(guard)?, domain.weight_of_formulas()))
            }
            Object::Acl(acl) if let Securable::Type(oid) = acl.on => {
                let guarded = self.oids.get(&oid).and_then(|key| self.objects.get(key));
                let formulas = guarded.map_or(0, Object::weight_of_formulas);
                Some((in_charge(object)?, Object::TYPE_BYTES_MAX + OVERHEAD_BYTES + formulas))
            }
            Object::Comment(it) => Some((it.author.as_deref()?, object.weight() + OVERHEAD_BYTES)),
            _ => {
                let role = in_charge(object)?;
                let trees = if let Object::Table(it) = object { it.trees().count() } else { 0 };
                Some((role, object.weight() + (1 + trees) * OVERHEAD_BYTES))
            }
        }
    }

    pub(super) fn account_for(&mut self, object: &Object, is_entered: bool) {
        let Some((role, bytes)) = self.charge_for(object) else { return };
        let role = role.to_owned();
        let before = self.bytes_by_role.get(&role).copied().unwrap_or_default();
        match if is_entered { before + bytes } else { before.saturating_sub(bytes) } {
            0 => _ = self.bytes_by_role.remove_mut(&role),
            after => self.bytes_by_role.insert_mut(role, after),
        }
    }
}
