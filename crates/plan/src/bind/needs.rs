//! Notes the privileges that a statement takes. They are checked each time it runs, so all roles share its plan.

use std::ops::Range;
use std::sync::Arc;

use conclave_syntax::ast::Privilege;

use super::Binder;
use crate::catalog::{Need, Object, Part, Rights, Table, View};
use crate::plan::Slot;

/// Whose rights stand in for those of the statement's user, where relations are read. Only a view has one.
#[derive(Clone, Default)]
pub(super) enum Lender {
    #[default]
    Nobody,
    Role(String),
    Administrator,
}

impl Lender {
    pub(super) fn of(view: &View) -> Self {
        view.grants.owner().map_or(Self::Administrator, |it| Self::Role(it.to_owned()))
    }
}

/// The slots of the columns of a table that has privileges on columns.
pub(super) struct GuardedRow {
    table: Arc<Table>,
    slots: Range<Slot>,
}

impl Binder<'_> {
    pub(super) fn need(&mut self, object: Object, privilege: Privilege) {
        self.need_on(object, privilege, Part::Whole)
    }

    /// A view reads with its owner's rights, but calls routines with its user's.
    pub(super) fn need_on(&mut self, object: Object, privilege: Privilege, part: Part) {
        let (need, rights) = (Need { object, privilege, part }, &mut self.uses.rights);
        let is_call = privilege == Privilege::Execute;
        if self.is_in_view {
            self.stored.names_a_relation |= !is_call;
        } else {
            rights.needs.extend(self.catalog.usage_for(need.object.name()));
        }
        let lent = match &self.lender {
            // No rights reach it.
            _ if self.catalog.is_of_another_session(need.object.name()) => {
                rights.forbidden.get_or_insert(need.object);
                return;
            }
            _ if is_call => return rights.needs.push(need),
            Lender::Nobody => return rights.needs.push(need),
            Lender::Role(owner) => self.catalog.rights_of_owner(Some(owner)),
            Lender::Administrator => Rights::All,
        };
        if !lent.cover(&need.object, privilege, part) {
            rights.forbidden.get_or_insert_with(|| need.object.clone());
        }
        if let Lender::Role(owner) = &self.lender {
            rights.lent.push((owner.clone(), need));
        }
    }

    /// For a privilege that the caller goes on to ask for on each column that takes it. Unless the table has privileges
    /// on columns, it asks for none, and so only one on the whole will do, even once there are some.
    pub(super) fn need_on_some(&mut self, object: Object, privilege: Privilege) {
        let has_columns = object.grants().is_some_and(|it| it.has_columns());
        self.need_on(object, privilege, if has_columns { Part::AnyColumn } else { Part::Whole })
    }

    pub(super) fn need_on_columns(
        &mut self,
        table: &Arc<Table>,
        privilege: Privilege,
        columns: impl IntoIterator<Item = usize>,
    ) {
        for column in columns.into_iter().filter(|_| table.grants.has_columns()) {
            self.need_on(Object::Table(table.clone()), privilege, Part::Column(column));
        }
    }

    /// From now on, whatever reads a column of the table's row at `base` needs to be allowed to.
    pub(super) fn guard_row(&mut self, table: &Arc<Table>, base: Slot) {
        if table.grants.has_columns() {
            let slots = base..base + table.width();
            self.guarded_rows.push(GuardedRow { table: table.clone(), slots });
        }
    }

    /// Must accompany every use of a slot that the text has asked for. No name reaches into a view, so the rights
    /// that count here are those that counted for the table.
    pub(super) fn need_to_read(&mut self, slot: Slot) {
        if let Some(row) = self.guarded_rows.iter().find(|it| it.slots.contains(&slot)) {
            let (table, column) = (row.table.clone(), slot - row.slots.start);
            self.need_on_columns(&table, Privilege::Select, [column]);
        }
    }
}
