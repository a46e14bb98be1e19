//! The table, in Markdown that also reads well on a terminal.

use std::fmt;

use crate::measure::Figures;
use crate::{Outcome, Run, Scorecard, Server};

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
    cost("I/Os", |it| it.disk_ios),
    cost("disk KB", |it| Some(it.disk_bytes? / 1000.0)),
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

/// The binaries are called A, B and so on.
impl fmt::Display for Server {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Program(index) => {
                write!(
                    out,
                    "{}",
                    ('A'..).nth(index).expect("there are more characters than binaries")
                )
            }
            Self::PostgresConnections(count) => write!(out, "PG{count}"),
        }
    }
}

impl Scorecard {
    fn runs_of(&self, case: &str, server: Server) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(move |run| run.case == case && run.server == server)
    }

    fn verified(&self, case: &str, server: Server) -> impl Iterator<Item = &Figures> {
        self.runs_of(case, server).filter_map(|run| match &run.outcome {
            Outcome::Verified(figures) => Some(figures),
            Outcome::Void(_) => None,
        })
    }

    fn postgres_runs(&self) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(|run| matches!(run.server, Server::PostgresConnections(_)))
    }

    fn rates(&self, case: &str, server: Server) -> impl Iterator<Item = f64> {
        self.verified(case, server).map(|figures| figures.settled_per_second)
    }

    /// The rates over PostgreSQL's best median on the same ledger, in any case and with any connections.
    fn multiples(&self, case: &str, server: Server) -> Option<Spread> {
        let ledger = self.runs_of(case, server).next()?.ledger;
        let rivals = self.postgres_runs().filter(|run| run.ledger == ledger);
        let spreads = rivals.filter_map(|run| Spread::of(self.rates(run.case, run.server)));
        let best = spreads.map(|spread| spread.median()).max_by(f64::total_cmp)?;
        Spread::of(self.rates(case, server).map(|rate| rate / best))
    }

    fn row(&self, case: &str, server: Server) -> Vec<String> {
        let cell = |column: &Column| {
            let spread = |server| Spread::of(self.verified(case, server).filter_map(column.value));
            let own = spread(server)?;
            let first = spread(Server::Program(0)).filter(|_| matches!(server, Server::Program(_)));
            let mark = first.map_or("", |first| own.mark(&first, column.more_is_better));
            Some(format!("{own}{mark}"))
        };
        let books = match self.runs_of(case, server).count() - self.verified(case, server).count() {
            0 => "verified".into(),
            void => format!("{void} VOID"),
        };
        let cells = COLUMNS.iter().map(|column| cell(column).unwrap_or_default());
        let multiples = self.multiples(case, server).map(|it| it.to_string()).unwrap_or_default();
        let cells = cells.chain(self.postgres_runs().next().map(|_| multiples));
        [format!("{case} {server}")].into_iter().chain(cells).chain([books]).collect()
    }

    fn rows(&self) -> Vec<Vec<String>> {
        let headings = COLUMNS.iter().map(|column| column.heading);
        let headings = headings.chain(self.postgres_runs().next().map(|_| "× PostgreSQL"));
        let headings = ["case"].into_iter().chain(headings).chain(["books"]).map(String::from);
        let firsts = self.runs.iter().filter(|run| run.round == 1);
        let rows = firsts.map(|run| self.row(run.case, run.server));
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
            writeln!(out, "{} is {}.", Server::Program(program), path.display())?;
        }
        if self.postgres_runs().next().is_some() {
            writeln!(
                out,
                "PG16 is PostgreSQL with 16 connections. Multiples are of its best median on that ledger."
            )?;
        }
        for Run { case, server, round, outcome, .. } in &self.runs {
            if let Some(remark) = outcome.remark() {
                writeln!(out, "- {case} {server}, round {round}: {remark}")?;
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
                Run { case: "even", ledger: None, server: Server::Program(program), round, outcome }
            }));
        }
        Scorecard { programs: Vec::new(), hold_seconds: 60.0, runs }.row("even", Server::Program(1))
    }

    #[test]
    fn a_multiple_is_of_the_best_median_that_postgresql_has_on_that_ledger() {
        let run = |case, ledger, server, settled_per_second| {
            let outcome = Outcome::Verified(Figures { settled_per_second, ..Figures::default() });
            Run { case, ledger, server, round: 1, outcome }
        };
        let (ours, theirs) = (Server::Program(0), Server::PostgresConnections);
        let runs = vec![
            run("a-single", Some("a"), ours, 600.0),
            run("a-single", Some("a"), theirs(64), 10.0),
            run("a-pipelined", Some("a"), theirs(16), 20.0),
            run("a-pipelined", Some("a"), theirs(16), 40.0),
            run("b-single", Some("b"), theirs(16), 300.0),
            run("even", None, ours, 600.0),
        ];
        let scorecard = Scorecard { programs: Vec::new(), hold_seconds: 60.0, runs };
        let multiple = |case| scorecard.row(case, ours).into_iter().nth_back(1).unwrap();
        assert_eq!([multiple("a-single"), multiple("even")], ["20.0", ""]);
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
