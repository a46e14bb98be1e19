//! What the routines of a statement may do, judged before any of them has run.

use std::sync::Arc;

use conclave_plan::catalog::{Catalog, RoutineId, Table};
use conclave_plan::plan::{Body, Expression, Plan, Uses};
use conclave_plan::routine::Program;

use super::Executor;

#[derive(Clone, Copy)]
pub struct Reach<'e, 'a> {
    pub(super) executor: &'e Executor<'a>,
}

impl Reach<'_, '_> {
    /// Whether any of these routines, or any that they call, may change something.
    pub fn may_write(&self, routines: &[RoutineId]) -> bool {
        self.may_reach(self.executor.catalog(), routines, &|program, _| program.writes)
    }

    /// Whether a statement's functions may change what it, or another of them, reads.
    #[inline]
    pub(crate) fn may_disturb(&self, uses: &Uses) -> bool {
        uses.routines.len() + usize::from(!uses.tables.is_empty()) > 1
            && self.may_write(&uses.routines)
    }

    /// See [`Program::keeps_surroundings`]. It knows nothing of the triggers that they fire.
    pub(crate) fn may_change_surroundings(&self, routines: &[RoutineId]) -> bool {
        self.may_reach(self.executor.catalog(), routines, &|it, _| !it.keeps_surroundings())
    }

    /// Whether a call of one of the routines may see how far a change of the table has come.
    pub(crate) fn may_watch(&self, routines: &[RoutineId], table: &Table) -> bool {
        self.may_reach(self.executor.catalog(), routines, &|program, catalog| {
            program.is_volatile()
                && (program.may_use(table)
                    || self.may_reach(catalog, &program.callees, &|next, _| next.may_use(table)))
        })
    }

    /// Whether it may matter in which order the routines are called, and their statement's other functions.
    pub(crate) fn may_mind_order(&self, routines: &[RoutineId]) -> bool {
        self.may_reach(self.executor.catalog(), routines, &|it, _| {
            it.writes || it.is_dynamic || it.minds_order
        })
    }

    /// The same, but for which call gets which value of a sequence.
    pub(crate) fn may_heed_others(&self, routines: &[RoutineId]) -> bool {
        self.may_reach(self.executor.catalog(), routines, &|it, _| {
            it.writes || it.is_dynamic || it.heeds_others
        })
    }

    /// Whether a cursor may work its rows out before they are asked for.
    pub fn may_read_ahead(&self, plan: &Plan) -> bool {
        // A routine may have far more rows than anybody will fetch.
        matches!(&plan.body, Body::Query(query) if query.is_steady())
            && !plan.uses.reads_session
            && self.may_read_an_old_snapshot(plan)
    }

    /// Whether its functions neither need the latest rows, nor have an effect.
    pub(crate) fn may_read_an_old_snapshot(&self, plan: &Plan) -> bool {
        let Body::Query(query) = &plan.body else { return false };
        query.node.is_steady_with(&self.stable_routines(&plan.uses))
            && query.outputs.iter().all(Expression::is_steady)
            && !self.may_reach(self.executor.catalog(), &plan.uses.routines, &|it, _| {
                it.involves_session
            })
    }

    /// Whether a routine's loop could tell that its query has been run to its end before the first turn.
    pub(crate) fn loop_could_tell(&self, plan: &Plan, routine: &Program) -> bool {
        let (Body::Query(_), [], uses) = (&plan.body, &plan.preludes[..], &plan.uses) else {
            return false;
        };
        let is_sensitive = |it: &Program, _: &Catalog| {
            it.writes || it.is_dynamic || it.involves_session || !it.tables.is_empty()
        };
        let calls_volatile =
            || self.may_reach(self.executor.catalog(), &uses.routines, &|it, _| it.is_volatile());
        let reads_clock = || {
            uses.reads_clock
                || self.may_reach(self.executor.catalog(), &uses.routines, &|it, _| it.reads_clock)
        };
        (uses.minds_order() || reads_clock() || self.may_be_reconfigured(uses, routine)
            // Others could, by the rows that are locked and never reached.
            || plan.locks_a_range()
            || (calls_volatile() && self.may_reach(self.executor.catalog(), &uses.routines, &is_sensitive)))
            // Otherwise its locks could not tell which rows the loop has changed.
            && (uses.skips_changed || !uses.locks_rows)
    }

    /// Whether a statement, or a routine or a trigger that it leads to, may change a setting.
    pub fn may_reconfigure(&self, uses: &Uses) -> bool {
        uses.acts
            || uses.tables.iter().any(|it| it.has_enabled_triggers())
            || self.may_reach(self.executor.catalog(), &uses.routines, &|it, _| {
                it.acts || it.is_dynamic
            })
    }

    /// Whether a query, or one of its routines, may read a setting that `routine` may set.
    fn may_be_reconfigured(&self, query: &Uses, routine: &Program) -> bool {
        let reaches = |routines, test: fn(&Program) -> bool| {
            self.may_reach(self.executor.catalog(), routines, &|it, _| test(it))
        };
        let may_set = || routine.acts || reaches(&routine.callees, |it| it.acts);
        if query.reads_session || reaches(&query.routines, |it| it.involves_session) {
            // Between the rows of a function in SQL it is its caller that runs, and that may set anything.
            routine.is_sql()
                || routine.is_dynamic
                || may_set()
                || reaches(&routine.callees, |it| it.is_dynamic)
        } else {
            (query.reads_context || !query.routines.is_empty()) && may_set()
        }
    }

    /// Those that read as of the start of their statement.
    pub(crate) fn stable_routines(&self, uses: &Uses) -> Vec<RoutineId> {
        let is_volatile = |id| {
            self.executor.program_in(self.executor.catalog(), id).is_ok_and(|it| it.is_volatile())
        };
        uses.routines.iter().copied().filter(|&id| !is_volatile(id)).collect()
    }

    pub(crate) fn may_use(&self, routines: &[RoutineId], table: &Table) -> bool {
        self.may_reach(self.executor.catalog(), routines, &|program, _| program.may_use(table))
    }

    /// Whether one of the routines may name such a table.
    pub(crate) fn may_name(
        &self,
        routines: &[RoutineId],
        is_meant: &dyn Fn(&Table) -> bool,
    ) -> bool {
        self.may_reach(self.executor.catalog(), routines, &|program, _| {
            program.tables.iter().any(|it| is_meant(it))
        })
    }

    /// Whether a second call of one of them, on the same rows, may have an effect or another result.
    pub(crate) fn may_differ_by_itself(&self, routines: &[RoutineId]) -> bool {
        self.may_mind_order(routines)
            || self.may_reach(self.executor.catalog(), routines, &|it, _| it.reads_clock)
    }

    /// Whether one of the routines may use a table that was not the same in an `earlier` catalog.
    pub(crate) fn may_use_changes(&self, routines: &[RoutineId], earlier: &Catalog) -> bool {
        self.may_reach(self.executor.catalog(), routines, &|program, _| {
            program.is_dynamic || !program.tables.iter().all(|table| earlier.has_table(table))
        })
    }

    /// `is_sought` is also given the catalog, with the search path, under which the program runs.
    #[inline]
    fn may_reach(
        &self,
        start: &Catalog,
        routines: &[RoutineId],
        is_sought: &dyn Fn(&Program, &Catalog) -> bool,
    ) -> bool {
        !routines.is_empty() && self.search(start, routines, is_sought)
    }

    fn search(
        &self,
        start: &Catalog,
        routines: &[RoutineId],
        is_sought: &dyn Fn(&Program, &Catalog) -> bool,
    ) -> bool {
        let administrator = &self.executor.engine.settings().administrator;
        let mut reached = Vec::from_iter(routines.iter().map(|&id| (id, None::<Arc<Catalog>>)));
        let (mut next, mut definers, mut with_paths) = (0, Vec::new(), Vec::new());
        while let Some((id, view)) = reached.get(next).cloned() {
            next += 1;
            let catalog = view.as_deref().unwrap_or(start);
            let Ok(program) = self.executor.program_in(catalog, id) else { return true };
            let view = program.view_for_callees(catalog).map(Arc::new).or(view);
            let catalog = view.as_deref().unwrap_or(start);
            if program.depends_on_user(catalog, administrator) || is_sought(&program, catalog) {
                return true;
            }
            match &*program.source.routine {
                it if it.security_definer => definers.extend(program.source.owner.clone()),
                it if it.search_path.is_some() => with_paths.push(program.to_arc()),
                _ => {}
            }
            for &callee in &program.callees {
                let is_same = |(id, view): &(_, Option<Arc<Catalog>>)| {
                    *id == callee && view.as_deref().unwrap_or(start).path == catalog.path
                };
                if !reached.iter().any(is_same) {
                    reached.push((callee, view.clone()));
                }
            }
        }
        // A caller that passes over a schema of a routine's own path may find other names.
        with_paths.iter().any(|program| {
            let owners = definers.iter().map(|it| start.rights_of_owner(Some(it)));
            owners.chain([self.executor.rights()]).any(|it| !program.is_for_rights(start, it))
        })
    }

    /// Whether a loop, or a stable routine of its query, may yet read the table as of its start.
    pub(crate) fn is_looped_over(&self, table: &Table) -> bool {
        self.executor.in_use.loops().any(|uses| {
            uses.tables.iter().any(|it| it.oid == table.oid)
                || self.may_use(&self.stable_routines(&uses), table)
        })
    }
}
