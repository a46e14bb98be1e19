//! `pg_stat_statements` and its relatives, which add up what all members have counted.

use std::collections::btree_map::Entry;

use conclave_plan::catalog::require_finalized;
use conclave_plan::memory::Charge;
use conclave_plan::stop::{Flow, fail};
use conclave_plan::system::{Rows, add};
use conclave_value::{Context, Type, Value};

use super::{Counted, Counts, Named};
use crate::activity::{all_counts, reset_counts};
use crate::executor::Executor;

/// About what a row takes, beside its text.
const ROW_BYTES: usize = 1024;

impl Counts {
    pub fn add(&mut self, other: Self) {
        self.evictions += other.evictions;
        self.since = self.since.into_iter().chain(other.since).min();
        for (key, row) in other.rows {
            match self.rows.entry(key) {
                Entry::Vacant(free) => _ = free.insert(row),
                Entry::Occupied(sum) => {
                    let sum = sum.into_mut();
                    sum.totals.add(&row.totals);
                    for (setback, count) in row.setbacks {
                        *sum.setbacks.entry(setback).or_default() += count;
                    }
                }
            }
        }
    }
}

impl Counted {
    /// The sum of the setbacks that `name_of` has a name for, and an object with the count of each.
    fn tally(&self, name_of: impl Fn(&Named) -> Option<&String>) -> Flow<(i64, Value)> {
        let counts = self.setbacks.iter().filter_map(|(it, count)| Some((name_of(it)?, *count)));
        let members =
            Vec::from_iter(counts.clone().map(|(name, count)| format!("{}:{count}", quoted(name))));
        let object = format!("{{{}}}", members.join(","));
        let sum = counts.map(|(_, count)| count as i64).sum();
        Ok((sum, Value::from_text(Type::Jsonb, &object, &Context::default())?))
    }
}

/// As a string of JSON.
fn quoted(name: &str) -> String {
    let escape = |letter: char| match letter {
        '"' | '\\' | ..' ' => format!("\\u{:04x}", u32::from(letter)),
        _ => letter.to_string(),
    };
    format!("\"{}\"", String::from_iter(name.chars().map(escape)))
}

/// A member of an earlier release could not read the question.
fn require_support(executor: &Executor<'_>) -> Flow<()> {
    executor.identity()?;
    Ok(require_finalized(executor.work.transaction.level(), "pg_stat_statements")?)
}

/// As in PostgreSQL, a role sees the numbers of other roles' statements, but not what those are.
pub async fn list_statements(executor: &mut Executor<'_>, rows: &mut Rows<'_>) -> Flow<()> {
    require_support(executor)?;
    let counts = all_counts(executor).await?;
    let bytes = counts.rows.values().map(|it| ROW_BYTES + it.text.len()).sum();
    Charge::default().resize_for_role(bytes, executor.engine)?;
    let rights = executor.rights();
    for (key, row) in &counts.rows {
        let is_shown = !rights.are_limited() || rights.role().is_some_and(|it| it.oid == key.role);
        let (failed_attempts, causes) =
            row.tally(|it| if let Named::FailedAttempt(name) = it { Some(name) } else { None })?;
        let (declines, reasons) =
            row.tally(|it| if let Named::Declined(name) = it { Some(name) } else { None })?;
        let (_, unchained) =
            row.tally(|it| if let Named::Unchained(name) = it { Some(name) } else { None })?;
        let (unpredicted_misses, unpredicted) =
            row.tally(|it| if let Named::Unpredicted(name) = it { Some(name) } else { None })?;
        let (moved_pages, moved) =
            row.tally(|it| if let Named::MovedPage(name) = it { Some(name) } else { None })?;
        // Its tables would say much of what it is.
        let [unpredicted, moved] =
            [unpredicted, moved].map(|it| if is_shown { it } else { Value::Null });
        let totals = &row.totals;
        let mean_ms = if totals.calls == 0 { 0.0 } else { totals.total_ms / totals.calls as f64 };
        add!(rows,
            userid: key.role, queryid: is_shown.then_some(key.shape),
            query: if is_shown { &*row.text } else { "<insufficient privilege>" },
            calls: totals.calls as i64, rows: totals.rows as i64,
            total_exec_time: Value::Float(totals.total_ms), mean_exec_time: Value::Float(mean_ms),
            min_exec_time: Value::Float(totals.min_ms), max_exec_time: Value::Float(totals.max_ms),
            shared_time_calls: totals.shared_time_calls as i64,
            origin_calls: (totals.calls - totals.home_calls) as i64,
            home_calls: totals.home_calls as i64, fast_path_calls: totals.chained_calls as i64,
            failed_attempts: failed_attempts, failed_attempt_causes: causes,
            declines: declines, decline_reasons: reasons, slow_path_reasons: unchained,
            unpredicted_misses: unpredicted_misses, unpredicted_relations: unpredicted,
            moved_pages: moved_pages, moved_page_relations: moved,
        );
    }
    Ok(())
}

/// `pg_stat_statements_info`.
pub async fn list_evictions(executor: &mut Executor<'_>, rows: &mut Rows<'_>) -> Flow<()> {
    require_support(executor)?;
    let Counts { evictions, since, .. } = all_counts(executor).await?;
    add!(rows, dealloc: evictions as i64, stats_reset: since.map(Value::TimestampTz));
    Ok(())
}

/// `pg_stat_statements_reset()`.
pub async fn reset(executor: &mut Executor<'_>) -> Flow<Value> {
    require_support(executor)?;
    if executor.rights().are_limited() {
        fail!(INSUFFICIENT_PRIVILEGE, "permission denied for function pg_stat_statements_reset");
    }
    // A later run would also wipe out what has been counted since. Only its origin knows of all runs.
    executor.identity()?;
    let call = executor.work.call_of(&"pg_stat_statements_reset");
    if let Some(result) = executor.work.repeat_deed(&call)? {
        return Ok(result);
    }
    let grounds = executor.ground().await?;
    executor.work.begin_outside_effect(grounds);
    reset_counts(executor).await?;
    Ok(executor.work.record_deed(call, Value::text("")))
}
