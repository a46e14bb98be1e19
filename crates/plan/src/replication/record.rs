//! The records of a transaction's change log, in the order in which it made the changes.
//!
//! Each is a [`Record`] in the common encoding. A row's *image* is its values one after the other, each as
//! [`row::encode`] has it: those of all the columns of its [`Relation`], or for an old row those of the identity.

use std::sync::Arc;

use conclave_transaction::{StoredCut, TreeId};
use conclave_types::codec;
use conclave_value::{Context, DeclaredType, Value, row};
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, Column, Oid, Publication, Table};
use crate::protocol::as_bytes;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Insert,
    Update,
    Delete,
    Truncate,
}

impl Action {
    pub const ALL: [Self; 4] = [Self::Insert, Self::Update, Self::Delete, Self::Truncate];
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Record<'a> {
    Row {
        table: Oid,
        action: Action,
        /// Empty for an insert, and for an update that keeps a primary key which is the identity.
        #[serde(serialize_with = "as_bytes")]
        old: &'a [u8],
        #[serde(serialize_with = "as_bytes")]
        new: &'a [u8],
    },
    Truncate {
        tables: Vec<Oid>,
        cascades: bool,
        restarts_identity: bool,
    },
    /// The table is published so from here on.
    Relation(Arc<Relation>),
    Unpublished(Oid),
    /// Rows of this table, which is in no publication, have changed at this place. It is logged only
    /// where the commit's trees would not show that.
    Unlogged(Oid),
    /// From level 6 on: the first record of a bulk transaction that has held the feed.
    Place(SerialPlace),
}

/// Where a bulk transaction comes in the serial order: after the commits that a cut includes, and before all others.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct SerialPlace {
    /// That of its hold on the feed.
    pub token: u64,
    pub cut: StoredCut,
}

impl Record<'_> {
    /// What [`Self::Place`] begins with. The feed looks for one in every commit, and must not decode other records for that.
    const PLACE_TAG: u8 = 5;

    /// The place with which a change log begins, if it does.
    pub fn place_in(log: &[u8]) -> Option<SerialPlace> {
        Some(codec::decode_prefix(log.strip_prefix(&[Self::PLACE_TAG])?).ok()?.0)
    }

    /// [`Self::Unlogged`] for any table. It is a truncation of nothing, which earlier releases pass over.
    pub const UNPUBLISHED_CHANGE: Self =
        Self::Truncate { tables: Vec::new(), cascades: false, restarts_identity: false };
}

/// All that the feed knows of a published table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relation {
    pub oid: Oid,
    /// With its schema.
    pub name: String,
    pub tree: TreeId,
    pub has_full_identity: bool,
    pub attributes: Vec<Attribute>,
    pub publications: Vec<Arc<Publication>>,
    /// The retention column's name, and the text of `retain_from`, once that is set.
    pub retained_from: Option<(String, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attribute {
    pub name: String,
    pub declared: DeclaredType,
    pub is_in_identity: bool,
}

impl Relation {
    /// No table has this oid.
    pub const ROSTER: Oid = 0;

    /// The *roster* stands for the catalog itself, and is in every publication. It is logged and stored like any
    /// other, and so tells which publications there are at each position, even if they have no table.
    pub fn roster(catalog: &Catalog) -> Self {
        Self {
            oid: Self::ROSTER,
            name: String::new(),
            tree: TreeId::ROOT,
            has_full_identity: false,
            attributes: Vec::new(),
            publications: catalog.publications().cloned().collect(),
            retained_from: None,
        }
    }
}

impl Table {
    /// As in PostgreSQL, generated columns are not sent. But the identity is always whole.
    fn published_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.live_columns()
            .filter(|(at, column)| column.formula().is_none() || self.key.contains(at))
    }

    /// Absent unless it is published.
    pub fn relation(&self) -> Option<Relation> {
        let attribute = |(at, column): (usize, &Column)| Attribute {
            name: column.name.clone(),
            declared: column.declared,
            is_in_identity: self.logs_old_rows() || self.key.contains(&at),
        };
        self.is_published().then(|| Relation {
            oid: self.oid,
            name: self.name.clone(),
            tree: self.storage_id(),
            has_full_identity: self.logs_old_rows(),
            attributes: self.published_columns().map(attribute).collect(),
            publications: self.publishing.publications.clone(),
            retained_from: self.retention.zip(self.retained_from()).map(|(retention, from)| {
                (self.columns[retention.column].name.clone(), from.to_text(&Context::default()))
            }),
        })
    }

    /// Appends the record of one row's change to `log`. `images` is a spare buffer.
    pub fn log_row(
        &self,
        (old, new): (Option<&[Value]>, Option<&[Value]>),
        images: &mut Vec<u8>,
        log: &mut Vec<u8>,
    ) {
        let is_full = self.logs_old_rows();
        let keeps_key = |old: &[Value], new: &[Value]| {
            self.key.iter().all(|&at| old[at].is_identical(&new[at]))
        };
        let (action, old) = match (old, new) {
            (None, _) => (Action::Insert, None),
            (_, None) => (Action::Delete, old),
            (Some(old), Some(new)) => {
                (Action::Update, (is_full || !keeps_key(old, new)).then_some(old))
            }
        };
        images.clear();
        if let Some(old) = old {
            let identity =
                self.published_columns().filter(|(at, _)| is_full || self.key.contains(at));
            identity.for_each(|(at, _)| row::encode(&old[at], images));
        }
        let old_bytes = images.len();
        if let Some(new) = new {
            self.published_columns().for_each(|(at, _)| row::encode(&new[at], images));
        }
        let (old, new) = images.split_at(old_bytes);
        codec::encode_into(&Record::Row { table: self.oid, action, old, new }, log);
    }
}

#[cfg(test)]
mod tests {
    use conclave_value::Type;

    use super::*;

    const LOG: &[u8] = b"\x02\x08\x01t\x03\0\0\x01\x01a\0\x05\0\0\x01\0\0\0\x08\x01\x01o\x01n\x01\x01\x08\x01\0\x03\x08";

    #[test]
    fn golden_bytes_of_the_records() {
        let relation = Relation {
            oid: 8,
            name: "t".into(),
            tree: TreeId::ROOT,
            has_full_identity: false,
            attributes: vec![Attribute {
                name: "a".into(),
                declared: Type::Int8.into(),
                is_in_identity: true,
            }],
            publications: Vec::new(),
            retained_from: None,
        };
        let records = [
            Record::Relation(relation.into()),
            Record::Row { table: 8, action: Action::Update, old: b"o", new: b"n" },
            Record::Truncate { tables: vec![8], cascades: true, restarts_identity: false },
            Record::Unpublished(8),
        ];
        assert_eq!(codec::encode(&records), LOG);
        assert_eq!(codec::decode(LOG), Ok(records));
    }

    #[test]
    fn golden_bytes_of_a_place() {
        let stored = [5, 9, 7, 1, 1, 2, 2, 1, 2, 3, 4];
        let place = Record::place_in(&stored).unwrap();
        assert_eq!((place.token, place.cut.era()), (9, 7));
        assert_eq!(codec::encode(&Record::Place(place)), stored);
    }

    #[test]
    fn golden_bytes_of_an_unlogged_change() {
        assert_eq!(codec::encode(&Record::Unlogged(8)), [4, 8]);
    }

    #[test]
    fn golden_bytes_of_the_roster() {
        assert_eq!(codec::encode(&Relation::roster(&Catalog::default())), b"\0\0\x03\0\0\0\0\0");
    }

    #[test]
    fn fuzz_records() {
        conclave_simulator::fuzz("records of change logs", &[LOG], |input| {
            codec::decode::<[Record; 4]>(input).ok().map(|it| codec::encode(&it))
        });
    }
}
