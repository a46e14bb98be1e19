//! A table's constraints as one list, as PostgreSQL has them.

use crate::catalog::{Check, ForeignKey, Oid, Path, Table, Trigger};

pub struct Constraint<'t> {
    pub oid: Oid,
    pub name: &'t str,
    pub kind: Kind<'t>,
}

#[derive(Clone, Copy)]
pub enum Kind<'t> {
    Key(Path),
    Check(&'t Check),
    Foreign(&'t ForeignKey),
    Trigger(&'t Trigger),
}

/// Its indexes, a primary key being one too.
pub(super) fn indexes(table: &Table) -> impl Iterator<Item = Path> {
    table.paths().filter(|&path| !table.name_of(path).is_empty())
}

/// One that goes with an index or a trigger has the oid after that one's.
pub fn constraints(table: &Table) -> impl Iterator<Item = Constraint<'_>> {
    let of = |oid, name, kind| Constraint { oid, name, kind };
    let keys = indexes(table).filter(|&path| table.index(path).is_none_or(|it| it.is_constraint));
    let triggers = table.triggers.iter().filter(|trigger| trigger.is_constraint);
    (keys.map(move |path| of(table.oid_of(path) + 1, table.name_of(path), Kind::Key(path))))
        .chain(table.checks.iter().map(move |it| of(it.oid, &it.name, Kind::Check(it))))
        .chain(table.foreign_keys.iter().map(move |it| of(it.oid, &it.name, Kind::Foreign(it))))
        .chain(triggers.map(move |it| of(it.oid + 1, &it.name, Kind::Trigger(it))))
}
