//! Which publications a client's names mean at each position of the stream.
//!
//! As in PostgreSQL, a name means the publication that had it then. Failing that, it means the one that has it now,
//! which may have been renamed since. While it means neither, a change is passed over only if its table is known
//! to stay out of the publication that takes the name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use conclave_plan::catalog::{ObjectKey, Oid, Publication, object_key};
use conclave_plan::replication::{Action, FeedOptions, Relation};
use conclave_plan::stop::error;
use conclave_transaction::TreeId;
use conclave_value::{Lsn, SqlError};

use crate::slot::Relations;

#[derive(Default)]
pub(crate) struct Selection {
    meant: Vec<Oid>,
    /// With those that have since been renamed, by whose new name the client may go on.
    ever_meant: BTreeSet<Oid>,
    /// A name that means none.
    pub missing: Option<String>,
    /// Without a roster, a name that has no table may still mean one. These have none,
    doubtful: Vec<String>,
    /// and these are known to have been dropped or renamed.
    given_up: BTreeSet<String>,
    /// The tables of the client's catalog that the names neither have there, nor have been seen to have.
    unconcerned: BTreeSet<Oid>,
    /// The publications of that catalog which the stream has come to.
    reached: BTreeSet<Oid>,
    /// Whether that catalog is from after each missing name's return. Otherwise any table may yet be published.
    is_foreseen: bool,
    /// The present trees, with the table whose rows are in each. That is none for an index or a sequence.
    owners: BTreeMap<TreeId, Option<Oid>>,
}

impl Selection {
    pub fn new(
        FeedOptions { catalog, publications, .. }: &FeedOptions,
        system_trees: Vec<TreeId>,
    ) -> Self {
        let mut selection = Self::default();
        let sequences = catalog.sequences().map(|it| it.tree);
        let all = catalog.tables().flat_map(|it| it.trees()).chain(sequences).chain(system_trees);
        selection.owners.extend(all.chain(TreeId::FIXED).map(|tree| (tree, None)));
        for table in catalog.tables() {
            selection.owners.insert(table.storage_id(), Some(table.oid));
            if !table.publishing.publications.iter().any(|it| publications.contains(&it.name)) {
                selection.unconcerned.insert(table.oid);
            }
        }
        selection
    }

    /// The missing name that keeps a change of this table from being passed over.
    pub fn missing_for(&self, table: Oid) -> Option<&String> {
        self.missing.as_ref().filter(|_| self.concerns(table))
    }

    fn concerns(&self, table: Oid) -> bool {
        !self.is_foreseen || !self.unconcerned.contains(&table)
    }

    /// A tree that is gone may have been any table's.
    pub fn may_concern(&self, tree: TreeId) -> bool {
        self.owners.get(&tree).is_none_or(|owner| owner.is_some_and(|it| self.concerns(it)))
    }

    pub fn follow(&mut self, options: &FeedOptions, relations: &Relations) {
        let roster = relations.get(&Relation::ROSTER);
        let known: Vec<&Arc<Publication>> = match roster {
            Some(roster) => roster.publications.iter().collect(),
            None => relations.values().flat_map(|it| &it.publications).collect(),
        };
        (self.meant, self.missing, self.doubtful) = Default::default();
        self.is_foreseen = roster.is_some();
        for present in
            options.catalog.publications().filter(|it| options.publications.contains(&it.name))
        {
            if known.iter().any(|it| it.oid == present.oid) {
                self.reached.insert(present.oid);
            } else if self.reached.contains(&present.oid) {
                self.is_foreseen = false;
            }
        }
        for name in &options.publications {
            let now = options.catalog.publications().find(|it| it.name == *name).map(|it| it.oid);
            let then = known.iter().find(|it| it.name == *name);
            match then.or_else(|| known.iter().find(|it| Some(it.oid) == now)) {
                Some(found) => self.meant.push(found.oid),
                None if roster.is_some() || self.given_up.contains(name) => {
                    self.missing = Some(name.clone())
                }
                None => self.doubtful.push(name.clone()),
            }
        }
        self.ever_meant.retain(|&oid| known.iter().any(|it| it.oid == oid) || roster.is_none());
        self.ever_meant.extend(&self.meant);
        let is_meant = |it: &&Arc<Relation>| {
            it.publications.iter().any(|it| self.ever_meant.contains(&it.oid))
        };
        for relation in relations.values().filter(is_meant) {
            self.unconcerned.remove(&relation.oid);
        }
    }

    /// Stands in for a roster, at the start and at the end of a commit. `keeps` says of a row of the catalog that
    /// it writes whether that is there afterwards. Meanwhile it may have been gone.
    pub fn follow_catalog(
        &mut self,
        options: &FeedOptions,
        has_ended: bool,
        keeps: impl Fn(&[u8]) -> Option<bool>,
    ) {
        for name in &options.publications {
            match keeps(&object_key(&ObjectKey::Publication(name.clone()))) {
                Some(true) if has_ended => self.given_up.remove(name),
                Some(true) if self.doubtful.contains(name) => continue,
                Some(_) => self.given_up.insert(name.clone()),
                None => continue,
            };
        }
    }

    /// The name that keeps a change of this table from being passed over. Without a roster, one that has no table
    /// may be that of the successor of the table's own publication.
    pub fn lacks(&self, options: &FeedOptions, relation: &Relation) -> Option<&String> {
        let is_present = |oid| options.catalog.publications().any(|it| it.oid == oid);
        let is_orphan = || {
            relation
                .publications
                .iter()
                .all(|it| !is_present(it.oid) && !self.meant.contains(&it.oid))
        };
        self.doubtful.first().filter(|_| is_orphan())
    }

    /// For each of [`Action::ALL`].
    pub fn wants(&self, relation: &Relation) -> [bool; 4] {
        let meant = || relation.publications.iter().filter(|it| self.meant.contains(&it.oid));
        Action::ALL.map(|action| meant().any(|it| it.actions.contains(&action)))
    }
}

/// A name that has been given up still reads the backlog from before that.
pub(crate) fn require_known_names(
    options: &FeedOptions,
    relations: &Relations,
) -> Result<(), SqlError> {
    let was_taken = |name: &String| {
        relations.values().flat_map(|it| &it.publications).any(|it| it.name == *name)
    };
    let mut others = options.publications.iter().filter(|name| !was_taken(name));
    others.try_for_each(|name| options.catalog.publication(name).map(drop))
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
