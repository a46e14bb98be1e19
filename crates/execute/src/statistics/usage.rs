//! What the statements have cost between two looks at the counts, for `conclave top`.

use std::collections::BTreeMap;

use super::{Counts, Named};

/// Of one statement, for all roles.
#[derive(Debug, Default, PartialEq)]
pub struct Usage {
    pub query: String,
    pub calls: u64,
    pub total_ms: f64,
    pub home_calls: u64,
    pub fast_path_calls: u64,
    pub failed_attempts: u64,
    pub moved_pages: u64,
    /// How often each has happened, by its description.
    pub setbacks: BTreeMap<String, u64>,
}

impl Named {
    fn describe(&self) -> String {
        match self {
            Self::FailedAttempt(cause) => format!("rerun: {cause}"),
            Self::Declined(reason) => format!("declined: {reason}"),
            Self::Unchained(reason) => format!("slow path: {reason}"),
            Self::Unpredicted(relation) => format!("unpredicted: {relation}"),
            Self::MovedPage(relation) => format!("moved pages: {relation}"),
        }
    }
}

impl Usage {
    /// From each instance's earlier and later counts. The statement that has taken most time comes first. Counts that
    /// have been dropped or reset meanwhile began again at nothing.
    pub fn between<'a>(instances: impl Iterator<Item = (&'a Counts, &'a Counts)>) -> Vec<Self> {
        let mut all = BTreeMap::<i64, Self>::new();
        for (earlier, later) in instances {
            for (key, row) in &later.rows {
                let goes_on = |it: &&super::Counted| {
                    earlier.since == later.since && it.totals.calls <= row.totals.calls
                };
                let before = earlier.rows.get(key).filter(goes_on);
                let (old, new) = (before.map(|it| it.totals).unwrap_or_default(), row.totals);
                let sum = all.entry(key.shape).or_default();
                sum.query = row.text.to_string();
                sum.calls += new.calls - old.calls;
                sum.total_ms += (new.total_ms - old.total_ms).max(0.0);
                sum.home_calls += new.home_calls.saturating_sub(old.home_calls);
                sum.fast_path_calls += new.chained_calls.saturating_sub(old.chained_calls);
                for (setback, count) in &row.setbacks {
                    let old = before.and_then(|it| it.setbacks.get(setback)).unwrap_or(&0);
                    sum.add_setbacks(setback, count.saturating_sub(*old));
                }
            }
        }
        let mut all = Vec::from_iter(all.into_values());
        all.retain(|it| it.calls > 0 || !it.setbacks.is_empty());
        all.sort_by(|a, b| b.total_ms.total_cmp(&a.total_ms));
        all
    }

    fn add_setbacks(&mut self, setback: &Named, count: u64) {
        match setback {
            _ if count == 0 => return,
            Named::FailedAttempt(_) => self.failed_attempts += count,
            Named::MovedPage(_) => self.moved_pages += count,
            _ => {}
        }
        *self.setbacks.entry(setback.describe()).or_default() += count;
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Counted, Key, Totals};
    use super::*;

    fn counts(since: i64, calls: u64, moved: u64) -> Counts {
        let totals = Totals { calls, total_ms: 2.0 * calls as f64, ..Totals::default() };
        let setbacks = [(Named::MovedPage("accounts".into()), moved)].into();
        let row = Counted { text: "CALL pay($1)".into(), totals, setbacks };
        Counts {
            rows: [(Key { role: 10, shape: 7 }, row)].into(),
            evictions: 0,
            since: Some(since),
        }
    }

    #[test]
    fn only_what_is_new_counts_and_all_after_a_reset_is_new() {
        let (earlier, later, reset) = (counts(1, 10, 5), counts(1, 30, 6), counts(2, 15, 7));
        let expected = Usage {
            query: "CALL pay($1)".into(),
            calls: 35,
            total_ms: 70.0,
            moved_pages: 8,
            setbacks: [("moved pages: accounts".into(), 8)].into(),
            ..Usage::default()
        };
        assert_eq!(
            Usage::between([(&earlier, &later), (&earlier, &reset)].into_iter()),
            [expected]
        );
        assert_eq!(Usage::between([(&later, &later)].into_iter()), []);
    }
}
