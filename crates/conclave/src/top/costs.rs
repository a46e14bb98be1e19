//! The statements that have taken most time between two samples, and what has slowed each.

use conclave_instance::monitor::Usage;
use serde::Serialize;

use super::Sample;
use crate::table::{or_dash, printable, table};

const STATEMENTS_NAMED: usize = 8;
const CAUSES_SHOWN: usize = 3;
/// What happens to fewer of a statement's calls does not make it slow.
const NOTICEABLE_SHARE: f64 = 0.02;

/// Rates are per second.
#[derive(Serialize)]
pub struct Cost {
    query: String,
    /// Its part of the time of all statements.
    time_fraction: f64,
    calls: f64,
    mean_ms: Option<f64>,
    home_calls: f64,
    fast_path_calls: f64,
    failed_attempts: f64,
    moved_pages: f64,
    /// From the commonest on.
    causes: Vec<Cause>,
}

#[derive(Serialize)]
struct Cause {
    name: String,
    rate: f64,
}

pub fn between(earlier: &Sample, later: &Sample, seconds: f64) -> Vec<Cost> {
    let pairs = later.statements.iter();
    let all = Usage::between(pairs.filter_map(|(id, it)| Some((earlier.statements.get(id)?, it))));
    let total_ms = all.iter().map(|it| it.total_ms).sum::<f64>().max(f64::MIN_POSITIVE);
    all.into_iter().take(STATEMENTS_NAMED).map(|it| Cost::of(it, total_ms, seconds)).collect()
}

impl Cost {
    fn of(usage: Usage, total_ms: f64, seconds: f64) -> Self {
        let rate = |count: u64| count as f64 / seconds;
        let causes =
            usage.setbacks.into_iter().map(|(name, count)| Cause { name, rate: rate(count) });
        let mut causes = Vec::from_iter(causes);
        causes.sort_by(|a, b| b.rate.total_cmp(&a.rate));
        Self {
            query: usage.query,
            time_fraction: usage.total_ms / total_ms,
            calls: rate(usage.calls),
            mean_ms: (usage.calls > 0).then(|| usage.total_ms / usage.calls as f64),
            home_calls: rate(usage.home_calls),
            fast_path_calls: rate(usage.fast_path_calls),
            failed_attempts: rate(usage.failed_attempts),
            moved_pages: rate(usage.moved_pages),
            causes,
        }
    }

    fn row(&self) -> [String; 8] {
        let percent = |rate: f64| {
            or_dash((self.calls > 0.0).then(|| format!("{:.0}%", 100.0 * rate / self.calls)))
        };
        let causes = self.causes.iter().filter(|it| it.rate >= self.calls * NOTICEABLE_SHARE);
        let causes = Vec::from_iter(causes.take(CAUSES_SHOWN).map(|it| printable(&it.name)));
        [
            printable(&self.query.split_whitespace().collect::<Vec<_>>().join(" ")),
            format!("{:.0}%", 100.0 * self.time_fraction),
            format!("{:.0}", self.calls),
            super::screen::milliseconds(self.mean_ms),
            percent(self.home_calls),
            percent(self.fast_path_calls),
            format!("{:.0}", self.moved_pages),
            or_dash((!causes.is_empty()).then(|| causes.join("; "))),
        ]
    }
}

pub fn draw(costs: &[Cost]) -> String {
    let headings =
        ["QUERY", "TIME", "CALL/S", "MS", "FORWARDED", "FAST PATH", "XFER/S", "SLOWED BY"];
    table(headings, costs.iter().map(Cost::row))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_is_shown_with_its_commonest_causes_and_without_rare_ones() {
        let setbacks = [("moved pages: t", 300), ("rerun: conflict", 1), ("unpredicted: t", 90)];
        let usage = Usage {
            query: "CALL\n pay($1)".into(),
            calls: 200,
            total_ms: 800.0,
            home_calls: 50,
            fast_path_calls: 200,
            failed_attempts: 1,
            moved_pages: 300,
            setbacks: setbacks.map(|(name, count)| (name.to_owned(), count)).into(),
        };
        assert_eq!(
            Cost::of(usage, 1000.0, 2.0).row().join("|"),
            "CALL pay($1)|80%|100|4.00|25%|100%|150|moved pages: t; unpredicted: t"
        );
    }
}
