//! Publications: which changes of which tables the feed carries.
//!
//! A table's definition has a copy of each publication that it is in. So its writers look at nothing else, and
//! publishing it conflicts with them as any change of the table does.

use std::sync::Arc;

use conclave_value::Result;
use serde::{Deserialize, Serialize};

use super::{Catalog, NEW_OID, Object, ObjectKey, Oid, Table, Topic};
use crate::replication::Action;
use crate::stop::{error, unsupported};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    pub oid: Oid,
    pub name: String,
    pub is_for_all_tables: bool,
    pub actions: Vec<Action>,
}

/// What a table's definition says about the feed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Publishing {
    /// `REPLICA IDENTITY FULL`.
    pub has_full_identity: bool,
    pub publications: Vec<Arc<Publication>>,
    /// It may be published with a retention column, although no deletes are sent for the rows that expire.
    /// This is the table's to say, since `pg_dump` keeps any parameter of a table, but no new one of a publication.
    pub retires_silently: bool,
}

impl Table {
    #[inline]
    pub fn is_published(&self) -> bool {
        !self.publishing.publications.is_empty()
    }

    /// Whether the feed names a row by all its columns, and not by its primary key.
    pub fn logs_old_rows(&self) -> bool {
        self.publishing.has_full_identity || (self.key.is_empty() && self.is_published())
    }

    pub fn is_in(&self, publication: &Publication) -> bool {
        self.publishing.publications.iter().any(|own| own.oid == publication.oid)
    }
}

impl Catalog {
    /// Every bulk transaction depends on these.
    pub fn publications(&self) -> impl Iterator<Item = &Arc<Publication>> {
        let rest = self
            .part(|| Topic::PUBLICATIONS)
            .objects
            .range(ObjectKey::Publication(String::new())..);
        rest.map_while(
            |(_, object)| if let Object::Publication(it) = object { Some(it) } else { None },
        )
    }

    pub fn publication(&self, name: &str) -> Result<&Arc<Publication>> {
        let found = self.publications().find(|it| it.name == name);
        found.ok_or_else(|| error!(UNDEFINED_OBJECT, "publication \"{name}\" does not exist"))
    }

    /// For a definition that is about to be stored. A new table joins the publications for all tables.
    pub(super) fn settle_publishing(&self, table: &mut Table) -> Result<()> {
        if table.oid == NEW_OID && !table.is_temporary() {
            table.publishing.publications =
                self.publications().filter(|it| it.is_for_all_tables).cloned().collect();
        }
        // A subscriber cannot take such a column, nor find a row without it.
        let sends_generated = |it: &Table| {
            it.is_published() && it.key.iter().any(|&at| it.columns[at].formula().is_some())
        };
        if sends_generated(table)
            && !matches!(self.owner_of(table.oid), Some(Object::Table(old)) if sends_generated(old))
        {
            unsupported!(
                "publishing \"{}\", whose primary key has a generated column,",
                table.name
            );
        }
        if table.is_published() && table.retention.is_some() && !table.publishing.retires_silently {
            let name = &table.name;
            return Err(error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "table \"{name}\" cannot both be published and have a retention column"
            )
            .with_detail(
                "Rows that expire are not sent as deletes, so a key may be inserted twice.",
            )
            .with_hint("To accept that, give the table the parameter retire_silently."));
        }
        Ok(())
    }
}
