//! The sizes of tables and indexes, estimated from a sample of what has been committed.

use conclave_plan::stop::Flow;
use conclave_plan::system::Size;
use conclave_transaction::Rows;
use conclave_value::{Context, Type, Value};

use crate::executor::Executor;

/// A listing asks this of every table.
const STRETCHES: usize = 16;
/// PostgreSQL's.
const PAGE_BYTES: i64 = 8192;

pub(crate) async fn estimate(executor: &mut Executor<'_>, size: Size, of: &Value) -> Flow<Value> {
    if of.is_null() {
        return Ok(Value::Null);
    }
    // Only the session's own instance can show a replay the same.
    executor.identity()?;
    let Some(trees) = size.trees(executor, of)? else { return Ok(Value::Null) };
    let (mut rows, mut pages) = (0.0, 0);
    for tree in trees {
        let database = executor.engine.database();
        // A sample has only the runs that this instance knows of.
        database.read_manifest(tree).await?;
        let sample =
            database.sample(tree, STRETCHES, executor.catalog().horizons().of(tree)).await?;
        let seen = || sample.stretches.iter().flat_map(Rows::iter);
        let seen_bytes: usize = seen().map(|(key, value)| key.len() + value.len()).sum();
        let row_bytes = (seen_bytes as f64 / seen().count().max(1) as f64).max(1.0);
        // Its own rows are in no sample, and must not pass for an empty table.
        let own_rows = u8::from(executor.work.attempt.written.contains(&tree));
        let count = sample.row_count.ceil().max(own_rows.into());
        rows += count;
        pages += (count * row_bytes / PAGE_BYTES as f64).ceil() as i64;
    }
    let value = match size {
        Size::Rows => Value::from_text(Type::Float4, &rows.to_string(), &Context::default())?,
        Size::Pages => Value::Int(pages.min(i32::MAX.into())),
        _ => Value::Int(pages.saturating_mul(PAGE_BYTES)),
    };
    Ok(executor.work.sight(value))
}
