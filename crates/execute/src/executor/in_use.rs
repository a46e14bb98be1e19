//! The tables that statements around a running routine are in the middle of, so that it may not alter them.

use std::sync::{Arc, Weak};

use conclave_plan::catalog::{Catalog, Object, Oid, Table};
use conclave_plan::plan::Uses;
use conclave_plan::stop::{Flow, fail};
use smallvec::SmallVec;

use super::Duty;

#[derive(Default)]
pub struct TablesInUse {
    /// Rows of these wait for triggers, and so must keep their shape.
    firing: SmallVec<[Oid; 4]>,
    /// This one is being written anew from what it had, so whatever is written to it would be lost.
    pub rewritten: Option<Oid>,
    /// Loops have yet to read the rest of these queries, whose tables must therefore keep their trees.
    looped: Vec<Weak<Uses>>,
    /// The values of enums that have been renamed, as they were.
    pub(crate) former_labels: Vec<Arc<conclave_value::Labeled>>,
}

impl TablesInUse {
    /// It holds until the result is dropped.
    pub(crate) fn begin_loop(&mut self, uses: &Uses) -> Arc<Uses> {
        let (tables, routines) = (uses.tables.clone(), uses.routines.clone());
        let uses = Arc::new(Uses { tables, routines, ..Uses::default() });
        self.looped.retain(|it| it.strong_count() > 0);
        self.looped.push(Arc::downgrade(&uses));
        uses
    }

    pub(crate) fn is_firing(&self, table: &Table) -> bool {
        self.firing.contains(&table.oid)
    }

    pub(crate) fn end_firing(&mut self, mark: usize) {
        self.firing.truncate(mark);
    }

    #[inline]
    pub(crate) fn admit_writer(&self, table: &Table) -> Flow<()> {
        if self.rewritten == Some(table.oid) {
            fail!(OBJECT_IN_USE, "table \"{}\" is being written anew by this session", table.name);
        }
        Ok(())
    }

    /// Returns the mark for [`TablesInUse::end_firing`], which must follow whatever comes of the duties.
    pub(crate) fn begin_firing<'d>(
        &mut self,
        catalog: &Catalog,
        duties: impl IntoIterator<Item = &'d Duty>,
    ) -> usize {
        let (firing, mut last) = (&mut self.firing, None);
        let mark = firing.len();
        for duty in duties.into_iter().filter(|duty| last.replace(duty.oid) != Some(duty.oid)) {
            let table = catalog.owner_of(duty.oid).map(Object::oid);
            firing.extend(table.filter(|it| !firing.contains(it)));
        }
        mark
    }

    pub(super) fn loops(&self) -> impl Iterator<Item = Arc<Uses>> {
        self.looped.iter().filter_map(Weak::upgrade)
    }
}
