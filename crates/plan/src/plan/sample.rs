//! The planner's only statistics: some thousands of a table's rows, read when they are wanted.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use conclave_runtime::Instant;
use conclave_transaction::{Database, Rows, TreeId};
use conclave_types::HashMap;
use conclave_value::{Value, key};
use parking_lot::Mutex;

use crate::catalog::{Path, Table};
use crate::stop::Flow;

const STRETCHES: usize = 128;
const ROWS_MAX: usize = 3072;
const VALUES_MAX: usize = 64 << 10;
const SAMPLES_MAX: usize = 32;
/// A sample is kept for as long as this many new rows a second would take to double the table.
const FAST_GROWTH: f64 = 200_000.0;
const AGE_MAX: Duration = Duration::from_secs(600);

pub struct Sample {
    pub row_count: f64,
    pub rows: Vec<Vec<Value>>,
    /// Ascending keys, about equally far apart.
    pub cuts: Vec<Vec<u8>>,
    /// For each column, about how many values it has in the whole table.
    distinct: Vec<OnceLock<f64>>,
    table: Arc<Table>,
    expires_at: Instant,
}

#[derive(Default)]
pub struct Samples(Mutex<HashMap<TreeId, Arc<Sample>>>);

impl Samples {
    pub async fn of(
        &self,
        table: &Arc<Table>,
        database: &Database,
        now: Instant,
    ) -> Flow<Arc<Sample>> {
        let is_good =
            |sample: &&Arc<Sample>| now < sample.expires_at && Arc::ptr_eq(&sample.table, table);
        if let Some(sample) = self.0.lock().get(&table.storage_id()).filter(is_good) {
            return Ok(sample.clone());
        }
        let read =
            database.sample(table.tree_of(Path::Primary), STRETCHES, table.horizon()).await?;
        let sample = Arc::new(Sample::new(table, read.row_count, &read.stretches, now));
        let mut all = self.0.lock();
        all.retain(|_, other| now < other.expires_at);
        if all.len() >= SAMPLES_MAX {
            all.clear();
        }
        all.insert(table.storage_id(), sample.clone());
        Ok(sample)
    }
}

impl Sample {
    fn new(table: &Arc<Table>, row_count: f64, stretches: &[Rows], now: Instant) -> Self {
        let all: Vec<_> = stretches.iter().flat_map(Rows::iter).collect();
        let count = all.len().min(ROWS_MAX).min(VALUES_MAX / table.width().max(1));
        let decode = |(key, value): (&[u8], &[u8])| {
            let mut row = vec![Value::Null; table.width()];
            table.decode(key, value, |_| true, &mut row).is_ok().then_some(row)
        };
        let rows = (0..count).filter_map(|at| decode(all[at * all.len() / count])).collect();
        let firsts = stretches.iter().filter_map(|rows| Some(rows.get(0)?.0.to_vec()));
        let mut cuts: Vec<_> = firsts.collect();
        cuts.sort_unstable();
        let age = Duration::from_secs_f64((row_count / FAST_GROWTH).min(AGE_MAX.as_secs_f64()));
        let sample = Self {
            row_count: row_count.max(1.0),
            rows,
            cuts,
            distinct: vec![OnceLock::new(); table.width()],
            table: table.clone(),
            expires_at: now + age.max(Duration::from_millis(200)),
        };
        if let Some(&first) = table.key.first() {
            let distinct = sample.count_leading_values(first, stretches).max(sample.tally(first).0);
            sample.distinct[first].get_or_init(|| distinct);
        }
        sample
    }

    /// Equal values of the key's first column are adjacent, so count how often it changes.
    fn count_leading_values(&self, column: usize, stretches: &[Rows]) -> f64 {
        let base = self.table.columns[column].declared.base;
        let (mut pairs, mut changes) = (0, 0);
        for rows in stretches {
            for ((before, _), (after, _)) in rows.iter().zip(rows.iter().skip(1)) {
                let mut rest = before;
                _ = key::decode(base, &mut rest);
                pairs += 1;
                changes += u32::from(!after.starts_with(&before[..before.len() - rest.len()]));
            }
        }
        self.row_count * f64::from(changes) / f64::from(pairs.max(1))
    }

    /// How many values the sample has in a column, and how many of them it has once.
    fn tally(&self, column: usize) -> (f64, f64) {
        let mut counts = HashMap::<&Value, u32>::default();
        self.rows.iter().for_each(|row| *counts.entry(&row[column]).or_default() += 1);
        (counts.len().max(1) as f64, counts.values().filter(|&&count| count == 1).count() as f64)
    }

    /// By the estimator of Haas and Stokes.
    pub fn distinct(&self, column: usize) -> f64 {
        *self.distinct[column].get_or_init(|| {
            let ((seen, once), size) = (self.tally(column), self.rows.len().max(1) as f64);
            let guess = size * seen / (size - once + once * size / self.row_count);
            guess.min(self.row_count).max(seen)
        })
    }
}
