//! `EXECUTE` in a routine.

use std::sync::Arc;

use conclave_plan::bind::bind_dynamic;
use conclave_plan::catalog::Catalog;
use conclave_plan::memory::Charge;
use conclave_plan::plan::{Body, Expression, Moment, Plan};
use conclave_plan::protocol::Field;
use conclave_plan::routine::{Destination, Dynamic, DynamicMode, Program, fill};
use conclave_plan::stop::{Flow, fail, unsupported};
use conclave_syntax::ast::Statement;
use conclave_value::Value;

use super::run::{Interpreter, store};
use super::{dispatch, require_row_count};
use crate::executor::{Frame, RowStore};

impl Interpreter<'_, '_> {
    pub(super) async fn run_dynamic(
        &mut self,
        program: &Program,
        command: &Dynamic,
        frame: &mut Frame,
        rows: &mut RowStore,
    ) -> Flow<()> {
        let (text, mut arguments) = (self.executor.value(&command.text, frame).await?, Vec::new());
        let Some(text) = text.as_str() else {
            fail!(NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null");
        };
        for argument in &command.using {
            arguments.push(self.executor.value(argument, frame).await?);
        }
        // A role pays for the statement as for one that it sends.
        let mut charge = Charge::default();
        charge.resize(64 * text.len(), self.executor.engine)?;
        let statements =
            self.executor.interrupts().run(|| conclave_syntax::parse_paced(text))??;
        if command.mode == DynamicMode::Open {
            let [only] = &statements[..] else {
                unsupported!("a cursor over more or less than one statement")
            };
            let plan = Arc::new(self.plan_dynamic(program, command, &only.tree)?);
            if plan.fields.is_none() {
                unsupported!("a cursor over a statement that gives no rows");
            }
            let mut own = Frame::new(&arguments, plan.slot_count);
            return self.open_loop((program, &plan), None, &mut own, rows).await.map(drop);
        }

        let (mut result, mut fields) = (RowStore::default(), None);
        frame.slots[program.found + 1] = Value::Int(0);
        for statement in statements {
            self.executor.tick().await?;
            let plan = self.plan_dynamic(program, command, &statement.tree)?;
            (result, fields) = (RowStore::default(), plan.fields.clone());
            let mut own = Frame::new(&arguments, plan.slot_count);
            let outcome =
                dispatch::run(self.executor, &plan, &mut own, &mut result, usize::MAX).await?;
            frame.slots[program.found + 1] = Value::Int(outcome.count.unwrap_or(0) as i64);
        }
        match fields {
            Some(fields) => {
                self.take_dynamic(program, command, (&result, &fields), frame, rows).await
            }
            None if matches!(&command.into, Destination::Scalars(it) if it.is_empty()) => Ok(()),
            None => fail!(SYNTAX_ERROR, "INTO used with a command that cannot return data"),
        }
    }

    fn plan_dynamic(
        &mut self,
        program: &Program,
        command: &Dynamic,
        statement: &Statement,
    ) -> Flow<Plan> {
        let (now, types) = (
            Moment::of(&self.executor.work.context),
            Vec::from_iter(command.using.iter().map(Expression::base)),
        );
        let bind_as = |catalog: &Catalog, is_cursor| {
            bind_dynamic(catalog, &program.source.routine, (statement, &types), &now, is_cursor)
        };
        let bind = |catalog: &Catalog| match bind_as(catalog, false)? {
            Plan { body: Body::Query(_), ref uses, .. }
                if uses.locks_rows && command.mode == DynamicMode::Open =>
            {
                bind_as(catalog, true)
            }
            plan => Ok(plan),
        };
        let plan = self.executor.without_impostors(
            Some(&program.source.routine),
            |catalog| self.executor.interrupts().run(|| bind(catalog)),
            |it| if let Ok(Ok(plan)) = it { &plan.uses.routines } else { &[] },
        )???;
        plan.pay(self.executor.engine)?;
        if plan.writes() && !program.is_volatile() {
            fail!(FEATURE_NOT_SUPPORTED, "changes are not allowed in a non-volatile function");
        }
        Ok(plan)
    }

    async fn take_dynamic(
        &mut self,
        program: &Program,
        command: &Dynamic,
        (result, fields): (&RowStore, &[Field]),
        frame: &mut Frame,
        rows: &mut RowStore,
    ) -> Flow<()> {
        let (catalog, interrupts) = (self.executor.catalog(), self.executor.interrupts());
        let (DynamicMode::Return, Destination::Scalars(into)) = (command.mode, &command.into)
        else {
            let targets =
                interrupts.run(|| command.into.targets(catalog, &program.source, fields))??;
            let (is_strict, nulls) = (
                command.mode == DynamicMode::First { strict: true },
                vec![Value::Null; fields.len()],
            );
            require_row_count(result.len(), is_strict, !is_strict)?;
            return store(self.executor, &targets, result.get(0).unwrap_or(&nulls), frame);
        };
        let targets = interrupts
            .run(|| fill::fill_result(catalog, &program.source.routine, into, fields))??;
        frame.slots[program.found] = Value::Bool(!result.is_empty());
        for row in (0..).map_while(|position| result.get(position)) {
            self.executor.tick().await?;
            store(self.executor, &targets, row, frame)?;
            rows.push(into.iter().map(|it| frame.slots[it.slot].clone()), self.executor.engine)?;
        }
        Ok(())
    }
}
