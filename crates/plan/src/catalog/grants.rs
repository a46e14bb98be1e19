//! Who owns an object, and what each role has been granted on it.
//!
//! Before level 6 a role could own an object, or be granted `CREATE` or `REFERENCES`, and still change no schema. Those
//! stay *dormant* until they are given again, so that an upgrade gives nobody a right.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_syntax::ast::Privilege;
use serde::{Deserialize, Serialize};

use super::{Catalog, NEW_OID, Object, ObjectKey, Oid};

/// The kinds of object that differ in their privileges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    Relation,
    Sequence,
    Routine,
    Schema,
    Type,
    Database,
}

impl Class {
    /// Those that it has, and PostgreSQL's letter for each.
    pub fn lettered(self) -> (&'static [Privilege], &'static str) {
        use Privilege::*;
        match self {
            Self::Relation => {
                (&[Insert, Select, Update, Delete, Truncate, References, Trigger], "arwdDxt")
            }
            Self::Sequence => (&[Select, Update, Usage], "rwU"),
            Self::Routine => (&[Execute], "X"),
            Self::Schema => (&[Usage, Create], "UC"),
            Self::Type => (&[Usage], "U"),
            Self::Database => (&[Create, Temporary, Connect], "CTc"),
        }
    }

    pub fn privileges(self) -> &'static [Privilege] {
        self.lettered().0
    }
}

type Holders = BTreeMap<String, u16>;

/// Administrators may do anything, and need no grant.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Grants {
    holders: Holders,
    /// By the positions of a table's columns. They are stored after all the rest (`store`).
    #[serde(skip)]
    pub(super) columns: BTreeMap<usize, Grants>,
}

impl Grants {
    pub const EVERYONE: &str = "public";
    /// Marks the role that the object has been given to. A view, a `SECURITY DEFINER` routine and a cascade
    /// into a table run with its rights. Older catalogs have only one of the two bits.
    const OWNER: u16 = 0b11 << 14;
    /// The owner may alter and drop it.
    const IN_CHARGE: u16 = 1 << 13;
    /// All that is missing from what is dormant.
    const AWAKE: u16 = 0b111 << 11;

    /// The bit by which it is listed, and that by which it counts. No object has two privileges that share one.
    #[inline]
    fn bits(privilege: Privilege) -> [u16; 2] {
        match privilege {
            Privilege::Select => [1; 2],
            Privilege::Insert => [1 << 1; 2],
            Privilege::Update => [1 << 2; 2],
            Privilege::Delete => [1 << 3; 2],
            Privilege::Truncate => [1 << 4; 2],
            Privilege::References => [1 << 5, 1 << 12],
            Privilege::Usage | Privilege::Connect => [1 << 6; 2],
            Privilege::Execute => [1 << 7; 2],
            Privilege::Trigger => [1 << 8; 2],
            Privilege::Create => [1 << 9, 1 << 11],
            Privilege::Temporary => [1 << 10, 1 << 12],
        }
    }

    fn both_bits(privilege: Privilege) -> u16 {
        let [listed, counted] = Self::bits(privilege);
        listed | counted
    }

    /// Those of a new object of the administrator's, as PostgreSQL has them.
    pub fn initial(class: Class) -> Self {
        let bits = match class {
            Class::Routine => Self::both_bits(Privilege::Execute),
            // Only roles that were made at level 6 have this `TEMPORARY`.
            Class::Database => {
                Self::both_bits(Privilege::Connect) | Self::bits(Privilege::Temporary)[0]
            }
            _ => return Self::default(),
        };
        Self { holders: [(Self::EVERYONE.to_owned(), bits)].into(), columns: BTreeMap::new() }
    }

    #[inline]
    fn has(&self, role: &str, bit: u16) -> bool {
        self.holders.get(role).is_some_and(|bits| bits & bit != 0)
    }

    /// Whether this very role, or [`Self::EVERYONE`], has it.
    #[inline]
    pub fn give(&self, role: &str, privilege: Privilege) -> bool {
        self.has(role, Self::bits(privilege)[1])
    }

    /// The same, even if it is dormant.
    pub(super) fn show(&self, role: &str, privilege: Privilege) -> bool {
        self.has(role, Self::bits(privilege)[0])
    }

    /// Each role that has been granted something, with whether it has each of `privileges`.
    pub fn list<'a>(
        &'a self,
        privileges: &'a [Privilege],
    ) -> impl Iterator<Item = (&'a str, impl Iterator<Item = bool>)> {
        self.holders.iter().map(move |(role, bits)| {
            (&**role, privileges.iter().map(move |it| bits & Self::bits(*it)[0] != 0))
        })
    }

    fn holder_of(&self, mark: u16) -> Option<&str> {
        self.holders.iter().find(|(_, bits)| **bits & mark != 0).map(|(role, _)| &**role)
    }

    /// Absent for the administrator.
    pub fn owner(&self) -> Option<&str> {
        self.holder_of(Self::OWNER)
    }

    /// The same, unless it is dormant.
    pub fn owner_in_charge(&self) -> Option<&str> {
        self.holder_of(Self::IN_CHARGE)
    }

    /// As in PostgreSQL, the role gets just what the last owner had, who keeps nothing. The administrator has all.
    pub fn hand_over(&mut self, role: Option<&str>, class: Class) {
        if let Some(last) = self.owner().map(str::to_owned) {
            for column in self.columns.values_mut() {
                let bits = column.holders.remove(&last);
                role.zip(bits)
                    .inspect(|it| *column.holders.entry(it.0.to_owned()).or_default() |= it.1);
            }
            self.columns.retain(|_, it| !it.holders.is_empty());
        }
        let last = self.holders.extract_if(.., |_, bits| *bits & Self::OWNER != 0).last();
        let is_kept =
            |it: &&Privilege| last.as_ref().is_none_or(|last| last.1 & Self::bits(**it)[0] != 0);
        let kept =
            class.privileges().iter().filter(is_kept).fold(0, |all, it| all | Self::both_bits(*it));
        if let Some(role) = role {
            *self.holders.entry(role.to_owned()).or_default() |=
                Self::OWNER | Self::IN_CHARGE | kept;
        }
    }

    /// Gives a column's sequence to the owner of its table, who is no more in charge of the one than of the other.
    pub fn follow(&mut self, table: &Self) {
        self.hand_over(table.owner(), Class::Sequence);
        if table.owner_in_charge().is_none() {
            self.make_dormant();
        }
    }

    pub(super) fn is_dormant(&self) -> bool {
        self.holder_of(Self::AWAKE).is_none()
    }

    pub(super) fn make_dormant(&mut self) {
        self.holders.values_mut().for_each(|bits| *bits &= !Self::AWAKE);
    }

    /// Those of a column's sequence, as the catalog shows them. In an older catalog it did not go to its
    /// table's owner, and PostgreSQL restores no such pair. Each role still shows just the privileges that it has.
    pub fn under(&self, owner_of_table: Option<&str>) -> Self {
        let mut shown = self.clone();
        if let (None, Some(role)) = (self.owner(), owner_of_table) {
            *shown.holders.entry(role.to_owned()).or_default() |= Self::OWNER;
        }
        shown
    }

    pub fn mention(&self, role: &str) -> bool {
        self.holders.contains_key(role) || self.columns.values().any(|it| it.mention(role))
    }

    /// As in PostgreSQL, what is revoked on a table is revoked on its columns too.
    pub fn set(&mut self, role: &str, privilege: Privilege, is_granted: bool) {
        let (bits, own) =
            (Self::both_bits(privilege), self.holders.entry(role.to_owned()).or_default());
        *own = if is_granted { *own | bits } else { *own & !bits };
        if *own == 0 {
            self.holders.remove(role);
        }
        if !is_granted {
            self.columns.values_mut().for_each(|it| it.set(role, privilege, false));
            self.columns.retain(|_, it| !it.holders.is_empty());
        }
    }

    /// Adds the privileges that `other` gives.
    pub fn add(&mut self, other: &Self) {
        for (role, bits) in &other.holders {
            *self.holders.entry(role.clone()).or_default() |= bits;
        }
    }

    pub fn has_columns(&self) -> bool {
        !self.columns.is_empty()
    }

    pub fn of_column(&self, position: usize) -> Option<&Self> {
        self.columns.get(&position)
    }

    pub fn set_on_column(
        &mut self,
        position: usize,
        role: &str,
        privilege: Privilege,
        is_granted: bool,
    ) {
        self.columns.entry(position).or_default().set(role, privilege, is_granted);
        self.columns.retain(|_, it| !it.holders.is_empty());
    }

    pub fn forget_column(&mut self, position: usize) {
        self.columns.remove(&position);
    }
}

/// What has no place of its own for its [`Grants`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Securable {
    Database,
    PublicSchema,
    /// A type or a domain, by its [`Object::oid`].
    Type(Oid),
    /// What a role will create: its default privileges. Those for one schema are added to those for all.
    Future {
        owner: Oid,
        schema: Option<Oid>,
        class: Class,
    },
}

impl Securable {
    pub fn class(self) -> Class {
        match self {
            Self::Database => Class::Database,
            Self::PublicSchema => Class::Schema,
            Self::Type(_) => Class::Type,
            Self::Future { class, .. } => class,
        }
    }

    pub(super) fn title(self) -> &'static str {
        match self {
            Self::Database => "the database",
            Self::PublicSchema => "schema public",
            Self::Type(_) => "the owner of a type",
            Self::Future { .. } => "default privileges",
        }
    }
}

/// It is stored only while it differs from the [initial](Acl::initial) one, and from level 6 on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Acl {
    pub oid: Oid,
    pub on: Securable,
    pub grants: Grants,
}

impl Grants {
    /// Whether some role may lack the use of the schema that has them.
    pub fn close_a_schema(&self) -> bool {
        !self.give(Self::EVERYONE, Privilege::Usage)
    }
}

impl Acl {
    /// `owner` is the name of the role of [`Securable::Future`], unless that is the administrator.
    pub fn initial(on: Securable, owner: Option<&str>) -> Self {
        let mut grants = Grants::initial(on.class());
        match on {
            Securable::PublicSchema => grants.set(Grants::EVERYONE, Privilege::Usage, true),
            Securable::Future { schema: Some(_), .. } => {
                grants.holders = owner
                    .map(|it| (it.to_owned(), Grants::OWNER | Grants::IN_CHARGE))
                    .into_iter()
                    .collect()
            }
            Securable::Future { class, .. } => grants.hand_over(owner, class),
            Securable::Database | Securable::Type(_) => {}
        }
        Self { oid: NEW_OID, on, grants }
    }
}

impl Catalog {
    /// As it is stored, or else as it is at first.
    pub fn acl(&self, on: Securable) -> Arc<Acl> {
        match (self.object(&ObjectKey::Acl(on)), on) {
            (Some(Object::Acl(acl)), _) => acl.clone(),
            _ => Arc::new(self.initial_acl(on)),
        }
    }

    pub fn initial_acl(&self, on: Securable) -> Acl {
        let Securable::Future { owner, .. } = on else { return Acl::initial(on, None) };
        let role = self.contents.oids.get(&owner).and_then(|key| self.object(key));
        Acl::initial(on, role.map(Object::name))
    }

    /// The default privileges that there are for this schema.
    pub fn default_privileges_in(&self, schema: Oid) -> Vec<Object> {
        self.search(move |it| {
            matches!(it, Object::Acl(acl) if matches!(acl.on, Securable::Future { schema: it, .. } if it == Some(schema)))
        })
    }

    /// The object that has the grants of this one.
    pub fn guard_of(&self, object: &Object) -> Object {
        match object {
            Object::Type(_) | Object::Domain(_) => {
                Object::Acl(self.acl(Securable::Type(object.oid())))
            }
            _ => object.clone(),
        }
    }

    /// The same for the schema of this name, if there is one.
    pub fn guard_of_schema(&self, name: &str) -> Option<Object> {
        match name {
            super::PUBLIC => Some(Object::Acl(self.acl(Securable::PublicSchema))),
            _ => self.schema(name).cloned().map(Object::Schema),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sequence_of_an_older_catalog_shows_the_owner_of_its_table_and_no_more_privileges() {
        let mut grants = Grants::default();
        grants.set("north", Privilege::Usage, true);
        let shown = grants.under(Some("north"));
        assert_eq!((shown.owner(), grants.under(None).owner()), (Some("north"), None));
        let held = shown.list(Class::Sequence.privileges()).flat_map(|(_, has)| has);
        assert_eq!(Vec::from_iter(held), [false, false, true]);
    }
}
