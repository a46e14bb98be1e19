//! Hands a statement, a client's or a routine's, to what runs its kind.

use std::sync::Arc;

use conclave_plan::plan::{Body, Plan};
use conclave_plan::protocol::Outcome;
use conclave_plan::stop::Flow;
use conclave_value::{SqlError, Value};
use futures::future::BoxFuture;

use super::call::{call, run_block};
use super::route::explain_route;
use crate::change::Changer;
use crate::define::Definer;
use crate::executor::{Analysis, Executor, Frame, RowStore};
use crate::query::Cursor;

/// Runs a statement to its end, and adds its rows to `rows`. A query stops at `enough` rows.
pub async fn run(
    executor: &mut Executor<'_>,
    plan: &Plan,
    frame: &mut Frame,
    rows: &mut RowStore,
    enough: usize,
) -> Flow<Outcome> {
    executor.enter(&plan.uses, frame)?;
    match &plan.body {
        Body::Modify(modify)
            if plan.preludes.is_empty() && modify.is_single && modify.table.triggers.is_empty() =>
        {
            Changer::new(executor).modify_one(modify, frame, rows).await
        }
        Body::Call(it) => {
            call(executor, (it.routine, it.collation), &it.arguments, frame, rows).await?;
            Ok(Outcome::of("CALL"))
        }
        Body::Query(query) if plan.preludes.is_empty() => {
            Ok(Outcome::counted("SELECT", executor.collect(query, frame, rows, enough).await?))
        }
        _ => run_other(executor, plan, frame, rows, enough).await,
    }
}

/// Boxed, so that the futures of the commonest statements stay small.
fn run_other<'s>(
    executor: &'s mut Executor<'_>,
    plan: &'s Plan,
    frame: &'s mut Frame,
    rows: &'s mut RowStore,
    enough: usize,
) -> BoxFuture<'s, Flow<Outcome>> {
    match &plan.body {
        Body::Query(_) | Body::Modify(_) => {
            Box::pin(
                async move { Changer::new(executor).modify_many(plan, frame, rows, enough).await },
            )
        }
        Body::Block(source) => Box::pin(run_block(executor, source)),
        Body::Define(statement, _) => {
            executor.work.note_effect(&format_args!("{statement:?}"));
            Box::pin(async { Definer::new(executor).define(plan, frame).await })
        }
        Body::Explain(lines, routed) => Box::pin(async move {
            let route = routed.as_ref().map(|it| explain_route(executor, it, frame)).transpose()?;
            let lines = lines.iter().map(|it| Value::text(it.as_str()));
            for line in lines.chain(route.into_iter().flatten()) {
                rows.push([line], executor.engine)?;
            }
            Ok(Outcome::of("EXPLAIN"))
        }),
        Body::Analyze(inner) => Box::pin(analyze(executor, inner, frame, rows)),
        Body::Declare { .. } | Body::Call(_) | Body::CopyOut(..) => Box::pin(async {
            Err(SqlError::unsupported(
                "DECLARE or COPY TO in a routine, or with a data-modifying WITH,",
            )
            .into())
        }),
    }
}

async fn analyze(
    executor: &mut Executor<'_>,
    plan: &Plan,
    frame: &mut Frame,
    rows: &mut RowStore,
) -> Flow<Outcome> {
    let (analysis, outer, runtime) =
        (Arc::new(Analysis::default()), executor.counting.analysis(), executor.engine.runtime());
    let began = runtime.now();
    executor.counting.analyze(Some(analysis.clone()));
    let running = async {
        let (Body::Query(query), []) = (&plan.body, &plan.preludes[..]) else {
            return run(executor, plan, frame, &mut RowStore::default(), usize::MAX)
                .await
                .map(drop);
        };
        let mut cursor = Cursor::Fresh;
        while cursor.next(&query.node, executor, frame).await? {
            executor.values(&query.outputs, frame).await?;
        }
        Ok(())
    };
    let outcome = running.await;
    executor.counting.analyze(outer);
    outcome?;
    let time = format!("Execution Time: {:.3} ms", (runtime.now() - began).as_secs_f64() * 1e3);
    let time = executor.work.sight(Value::text(time));
    for line in analysis.explain(plan).into_iter().map(Value::text).chain([time]) {
        rows.push([line], executor.engine)?;
    }
    Ok(Outcome::of("EXPLAIN"))
}
