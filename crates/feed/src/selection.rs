//! Which publications a client's names mean at each position of the stream.
//!
//! As in PostgreSQL, a name means the publication that had it then. Failing that, it means the one that has it now,
//! which may have been renamed since.

use std::sync::Arc;

use conclave_plan::catalog::{Oid, Publication};
use conclave_plan::replication::{Action, FeedOptions, Relation};
use conclave_plan::stop::error;
use conclave_value::{Lsn, SqlError};

use crate::slot::Relations;

#[derive(Default)]
pub(crate) struct Selection {
    meant: Vec<Oid>,
    /// A name that means none.
    pub missing: Option<String>,
    /// The oldest that has been met, and is gone now.
    first_dropped: Option<Oid>,
}

impl Selection {
    pub fn follow(&mut self, options: &FeedOptions, relations: &Relations) {
        let (roster, present) = (relations.get(&Relation::ROSTER), &options.present_publications);
        let known: Vec<&Arc<Publication>> = match roster {
            Some(roster) => roster.publications.iter().collect(),
            None => relations.values().flat_map(|it| &it.publications).collect(),
        };
        let is_dropped = |oid: &Oid| present.iter().all(|it| it.oid != *oid);
        self.first_dropped =
            known.iter().map(|it| it.oid).filter(is_dropped).chain(self.first_dropped).min();
        (self.meant, self.missing) = Default::default();
        for name in &options.publications {
            let now = present.iter().find(|it| it.name == *name).map(|it| it.oid);
            let then = known.iter().find(|it| it.name == *name);
            // Without a roster, one that has no table cannot be told from one that is yet to be made.
            let may_be_successor = self.first_dropped.is_some_and(|it| Some(it) < now);
            match then.or_else(|| known.iter().find(|it| Some(it.oid) == now)) {
                Some(found) => self.meant.push(found.oid),
                None if roster.is_some() || may_be_successor => self.missing = Some(name.clone()),
                None => {}
            }
        }
    }

    /// For each of [`Action::ALL`].
    pub fn wants(&self, relation: &Relation) -> [bool; 4] {
        let meant = || relation.publications.iter().filter(|it| self.meant.contains(&it.oid));
        Action::ALL.map(|action| meant().any(|it| it.actions.contains(&action)))
    }
}

pub(crate) fn did_not_exist(name: &str, position: Lsn) -> SqlError {
    error!(UNDEFINED_OBJECT, "publication \"{name}\" does not exist")
        .with_detail(format!(
            "Rows were changed at {position}, when there was no such publication."
        ))
        .with_hint(
            "Begin again from a new snapshot, or pass over them with pg_replication_slot_advance.",
        )
}
