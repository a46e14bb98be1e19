//! The table, in Markdown that also reads well on a terminal.

use std::fmt;

use crate::measure::Figures;
use crate::{Outcome, Run, Scorecard};

/// With fewer runs of each binary, ranges that do not overlap are too often chance: one time in
/// three with two runs, against one in ten with three.
const RUNS_TO_JUDGE: usize = 3;

struct Column {
    heading: &'static str,
    value: fn(&Figures) -> Option<f64>,
    more_is_better: bool,
}

const fn cost(heading: &'static str, value: fn(&Figures) -> Option<f64>) -> Column {
    Column { heading, value, more_is_better: false }
}

const COLUMNS: &[Column] = &[
    Column { more_is_better: true, ..cost("transfers/s", |it| Some(it.settled_per_second)) },
    cost("p99 ms", |it| Some(it.p99_ms)),
    cost("p99.9 ms", |it| Some(it.p999_ms)),
    cost("longest ms", |it| Some(it.longest_ms)),
    cost("hub µs", |it| it.hub_microseconds),
    cost("I/Os", |it| Some(it.disk_ios)),
    cost("disk KB", |it| Some(it.disk_bytes / 1000.0)),
];

/// Differences of less than this share are never marked. At a fixed offered rate, for one, the
/// ranges are so narrow that they often miss each other.
const NEGLIGIBLE: f64 = 0.01;

/// One figure in every verified run of one case on one binary, in rising order. It is never empty.
struct Spread(Vec<f64>);

impl Spread {
    fn of(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut values: Vec<f64> = values.into_iter().collect();
        values.sort_by(f64::total_cmp);
        (!values.is_empty()).then_some(Self(values))
    }

    fn least(&self) -> f64 {
        self.0[0]
    }

    fn median(&self) -> f64 {
        self.0[(self.0.len() - 1) / 2].midpoint(self.0[self.0.len() / 2])
    }

    fn most(&self) -> f64 {
        self.0[self.0.len() - 1]
    }

    fn is_wholly_above(&self, other: &Self) -> bool {
        self.0.len().min(other.0.len()) >= RUNS_TO_JUDGE
            && self.least() > other.most()
            && self.median() > other.median() * (1.0 + NEGLIGIBLE)
    }

    fn mark(&self, reference: &Self, more_is_better: bool) -> &'static str {
        let (is_above, is_below) =
            (self.is_wholly_above(reference), reference.is_wholly_above(self));
        match is_above || is_below {
            false => "",
            true if is_above == more_is_better => " better",
            true => " WORSE",
        }
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}", rounded(self.median()))?;
        if self.0.len() > 1 {
            write!(out, " ({}-{})", rounded(self.least()), rounded(self.most()))?;
        }
        Ok(())
    }
}

fn rounded(value: f64) -> String {
    let decimals = [100.0, 10.0, 1.0].iter().filter(|&&bound| value < bound).count();
    format!("{value:.decimals$}")
}

/// What a binary is called: A, B and so on.
pub(crate) fn letter(program: usize) -> char {
    ('A'..).nth(program).expect("there are more characters than binaries")
}

impl Scorecard {
    fn runs_of(&self, case: &str, program: usize) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(move |run| run.case == case && run.program == program)
    }

    fn verified(&self, case: &str, program: usize) -> impl Iterator<Item = &Figures> {
        self.runs_of(case, program).filter_map(|run| match &run.outcome {
            Outcome::Verified(figures) => Some(figures),
            Outcome::Void(_) => None,
        })
    }

    fn row(&self, case: &str, program: usize) -> Vec<String> {
        let cell = |column: &Column| {
            let spread =
                |program| Spread::of(self.verified(case, program).filter_map(column.value));
            let own = spread(program)?;
            let mark = spread(0).map_or("", |first| own.mark(&first, column.more_is_better));
            Some(format!("{own}{mark}"))
        };
        let books = match self.runs_of(case, program).count() - self.verified(case, program).count()
        {
            0 => "verified".into(),
            void => format!("{void} VOID"),
        };
        let cells = COLUMNS.iter().map(|column| cell(column).unwrap_or_default());
        [format!("{case} {}", letter(program))].into_iter().chain(cells).chain([books]).collect()
    }

    fn rows(&self) -> Vec<Vec<String>> {
        let headings = COLUMNS.iter().map(|column| column.heading);
        let headings = ["case"].into_iter().chain(headings).chain(["books"]).map(String::from);
        let firsts = self.runs.iter().filter(|run| run.round == 1);
        let rows = firsts.map(|run| self.row(run.case, run.program));
        [headings.collect()].into_iter().chain(rows).collect()
    }
}

impl fmt::Display for Scorecard {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut rows = self.rows();
        let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
        let widths: Vec<usize> = (0..rows[0].len()).filter_map(width).collect();
        rows.insert(1, widths.iter().map(|&width| "-".repeat(width)).collect());
        for row in rows {
            row.iter()
                .zip(&widths)
                .try_for_each(|(cell, width)| write!(out, "| {cell:width$} "))?;
            writeln!(out, "|")?;
        }
        writeln!(
            out,
            "\nEach rate was held for {} s, or ten times that if sustained. Costs are per transfer.",
            self.hold_seconds
        )?;
        for (program, path) in self.programs.iter().enumerate() {
            writeln!(out, "{} is {}.", letter(program), path.display())?;
        }
        for Run { case, program, round, outcome } in &self.runs {
            if let Some(remark) = outcome.remark() {
                writeln!(out, "- {case} {}, round {round}: {remark}", letter(*program))?;
            }
        }
        Ok(())
    }
}

impl Outcome {
    /// What the table's cells do not show.
    fn remark(&self) -> Option<String> {
        match self {
            Self::Void(reason) => Some(format!("VOID: {reason}")),
            Self::Verified(Figures { hub_microseconds: Some(_), evictions: 1.., .. }) => {
                Some("an instance was evicted, though none was made to fail".into())
            }
            Self::Verified(figures) => figures.remark.clone(),
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut parts = Vec::new();
        if let Self::Verified(figures) = self {
            let part =
                |it: &Column| Some(format!("{} {}", it.heading, rounded((it.value)(figures)?)));
            parts.extend(COLUMNS.iter().filter_map(part));
        }
        parts.extend(self.remark());
        out.write_str(&parts.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cells of the second binary, given each binary's p99 in each round.
    fn second_row(p99s: [&[f64]; 2]) -> Vec<String> {
        let mut runs = Vec::new();
        for (program, p99s) in p99s.into_iter().enumerate() {
            runs.extend((1..).zip(p99s).map(|(round, &p99_ms)| {
                let outcome = match p99_ms.is_nan() {
                    true => Outcome::Void("the books are wrong".into()),
                    false => Outcome::Verified(Figures { p99_ms, ..Figures::default() }),
                };
                Run { case: "even", program, round, outcome }
            }));
        }
        Scorecard { programs: Vec::new(), hold_seconds: 60.0, runs }.row("even", 1)
    }

    #[test]
    fn only_what_lies_outside_the_spread_is_marked() {
        let old = &[10.0, 12.0, 11.0];
        assert_eq!(second_row([old, &[14.0, 13.0, 20.0]])[2], "14.0 (13.0-20.0) WORSE");
        assert_eq!(second_row([old, &[8.0, 9.0, 7.0]])[2], "8.00 (7.00-9.00) better");
        assert_eq!(second_row([old, &[14.0, 11.5, 20.0]])[2], "14.0 (11.5-20.0)");
        assert_eq!(second_row([old, &[14.0, 20.0]])[2], "17.0 (14.0-20.0)");
    }

    #[test]
    fn a_void_run_gives_no_figures_and_is_shown() {
        let row = second_row([&[10.0], &[f64::NAN, 12.0]]);
        assert_eq!((&*row[2], &**row.last().unwrap()), ("12.0", "1 VOID"));
    }
}
