//! Lets a later run of a transaction take a bulk load as it is.
//!
//! Any change of schema makes a transaction run again, and the data of a large `COPY` is gone by
//! then. So a load is kept, but only if it is a pure function of its [`Recipe`] and its table.
//! That is not a list of things that seemed to matter: it is all that the evaluator is handed (a
//! plan, slots and a context), and all that the tasks which [`Task::is_reproducible`] admits can
//! reach (the configuration and the tape). A statement with any other task is computed afresh.
//!
//! [`Task::is_reproducible`]: conclave_plan::plan::Task::is_reproducible

use conclave_plan::catalog::Table;
use conclave_plan::plan::{Modify, Node};
use conclave_plan::stop::Flow;
use conclave_runtime::Bug;
use conclave_syntax::ast::Privilege;
use conclave_transaction::RowAge;
use conclave_types::codec;
use conclave_value::{Context, Value};

use crate::answers::{Hash, Hasher};
use crate::executor::Executor;
use crate::query::TableReader;
use crate::replay::tape::{Built, Load, Positions, Summary};
use crate::sequence::Drawn;

/// Each takes disk space until the commit. Beyond these, only those are kept that cannot be made again.
const LOADS_MAX: usize = 16;

/// All that a load is made from.
pub(super) struct Recipe<'a> {
    statement: (&'a Modify, Vec<Value>),
    /// As they were before the load.
    positions: Positions,
    drawn: Drawn,
}

impl<'a> Recipe<'a> {
    /// There is none within a routine, whose statements have no numbers and no fixed arguments.
    pub fn new(executor: &Executor, (modify, arguments): (&'a Modify, &[Value])) -> Option<Self> {
        (executor.depth == 0).then(|| Self {
            statement: (modify, arguments.to_vec()),
            positions: executor.work.tape.draws.positions(),
            drawn: executor.work.attempt.drawn.clone(),
        })
    }

    /// Finds what an earlier run built from the same, and goes on from where that left the run.
    pub(crate) async fn reuse(&self, executor: &mut Executor<'_>) -> Flow<Option<Load>> {
        let statement = executor.work.attempt.statement;
        let last = executor.work.tape.loads.iter().rfind(|load| load.statement == statement);
        let Some(built) = last.map(|load| load.built.clone()) else { return Ok(None) };
        let recipe = self.hash(executor, &built).await?;
        let work = &mut *executor.work;
        let fits = |load: &&Load| {
            let mut drawn_from = work.tape.draws.sequences_until(&load.positions);
            let (least_age, horizon) = (load.summary.least_age, self.statement.0.table.horizon());
            (load.statement, load.recipe) == (statement, recipe)
                && least_age.is_some() == horizon.is_some()
                && least_age >= horizon
                && drawn_from.all(|tree| {
                    let mut all = work.attempt.catalog.candidate_sequences();
                    let found = all.find(|own| own.tree == tree);
                    found.inspect(|own| work.attempt.catalog.note_name(&own.name)).is_some()
                })
        };
        let Some(load) = work.tape.loads.iter().find(fits).cloned() else { return Ok(None) };
        work.tape.draws.skip_to(&load.positions);
        work.attempt.drawn = load.drawn.clone();
        work.note_change(&self.statement.0.table)?;
        executor.engine.runtime().probe("sql: kept a bulk load for a later run");
        Ok(Some(load))
    }

    /// Must precede the change of the table.
    pub async fn keep(
        &self,
        executor: &mut Executor<'_>,
        (built, logged): (&Built, &Option<conclave_transaction::SpilledChanges>),
        summary: Summary,
        count: u64,
    ) -> Flow<()> {
        let work = &mut *executor.work;
        // What an earlier run built here did not fit, and takes space.
        work.tape.loads.retain(|load| load.statement != work.attempt.statement);
        let is_copy = matches!(self.statement.0.source, Node::CopyIn(_));
        let is_last_chance = is_copy && work.tape.copy_data(work.attempt.statement).is_spent;
        if !work.history.is_replayable || (work.tape.loads.len() >= LOADS_MAX && !is_last_chance) {
            return Ok(());
        }
        let recipe = self.hash(executor, built).await?;
        let (work, built) = (&mut *executor.work, built.clone());
        let (positions, drawn) = (work.tape.draws.positions(), work.attempt.drawn.clone());
        work.tape.loads.push(Load {
            statement: work.attempt.statement,
            table: self.statement.0.table.oid,
            recipe,
            built,
            logged: logged.clone(),
            count,
            summary,
            positions,
            drawn,
        });
        Ok(())
    }

    async fn hash(&self, executor: &mut Executor<'_>, built: &Built) -> Flow<Hash> {
        let (work, mut hasher) = (&executor.work, Hasher::default());
        // No pattern has `..`, so that a new field cannot be forgotten.
        let Self { statement, positions, drawn } = self;
        let (
            Modify {
                table,
                source,
                action,
                old,
                new,
                carried,
                returning,
                is_postponed,
                is_single: _,
            },
            arguments,
        ) = statement;
        let statement = (source, action, old, new, carried, returning, is_postponed, arguments);
        let mut buffer = codec::encode(&(statement, positions, drawn));
        let Context {
            zone,
            now,
            interval_style,
            date_order,
            encoding,
            is_called_with_name,
            reading: _,
        } = &work.context;
        let context = (zone, now, interval_style, date_order, encoding, is_called_with_name);
        let session = (context, work.attempt.configuration.as_statements_see_it());
        codec::encode_into(&(session, usable_sequences(executor)), &mut buffer);
        if !executor.engine.runtime().planted(Bug("ReuseLoadByTables")) {
            hasher.add(&buffer);
        }
        // A load depends on no tree, and an earlier statement may make new ones in each run. Nor does the daily
        // rise of a horizon concern one whose rows are all above it.
        let mut timeless = Table::clone(table);
        timeless.retention.iter_mut().for_each(|it| it.horizon = RowAge::OLDEST);
        // An ingested run does not depend on the rows either: it is checked against them each time.
        let is_ingested_run = matches!(built, Built::IngestedRuns(_));
        hasher.add(&codec::encode(&(timeless.definition(), is_ingested_run)));
        let mut reader = TableReader::whole(table);
        while !is_ingested_run && let Some(row) = reader.next(executor).await? {
            buffer.clear();
            // An opaque key differs from run to run, and nothing depends on it.
            codec::encode_into(&row[..table.columns.len()], &mut buffer);
            hasher.add(&buffer);
        }
        Ok(hasher.finish())
    }
}

/// The names of the sequences that the role may draw from, if it needs grants at all.
fn usable_sequences<'e>(executor: &'e Executor) -> Option<Vec<&'e str>> {
    let rights = Some(executor.rights()).filter(|rights| rights.are_limited())?;
    let usable = executor.catalog().sequences().filter(|sequence| {
        rights.allow(&sequence.grants, Privilege::Usage)
            || rights.allow(&sequence.grants, Privilege::Update)
    });
    Some(usable.map(|sequence| &*sequence.name).collect())
}
