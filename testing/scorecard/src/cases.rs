//! The fixed list of cases. Changing one makes the figures in the journal incomparable: add another.

use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::Options;
use crate::disturbance::Disturbance;

#[derive(Clone, Copy)]
pub(crate) struct Case {
    pub name: &'static str,
    pub about: &'static str,
    /// Flags of `conclave bench`.
    workload: &'static str,
    /// Its file in workload/ledgers, if not the usual schema.
    pub ledger: Option<&'static str>,
    pace: Pace,
    /// If not the usual number.
    pub connections: Option<u32>,
    /// The rate is held for so many times as long as usual.
    length: u32,
    /// Past transfers.
    history: u64,
    /// Of each instance, if not the default.
    pub cache: Option<&'static str>,
    pub warmup: Duration,
    pub disturbance: Option<Disturbance>,
}

#[derive(Clone, Copy)]
enum Pace {
    Usual,
    High,
    /// So many transfers a second.
    At(u32),
    /// Each connection sends as fast as it is answered.
    Closed,
}

const EVEN: &str = "--case even";
const CUSTOMERS: &str = "--case customers";
const BANKS: &str = "--case banks";
const PIPELINED: &str = "--case customers --pipeline 1000";
const LEDGERS: &str = "--case ledgers";

/// These ledgers are for judging only, so a pattern must name them to choose them.
const HELD_BACK: &str = "held-back";

/// Directories of workload/ledgers, and their files.
const LEDGER_SETS: [(&str, [&str; 10]); 2] = [
    (
        "tuning",
        [
            "aliases",
            "append-only",
            "audited",
            "cards",
            "exchange",
            "journal",
            "limits",
            "outbox",
            "statement",
            "tariffs",
        ],
    ),
    (
        HELD_BACK,
        [
            "chained",
            "directory",
            "exposure",
            "merchants",
            "messages",
            "netting",
            "orm",
            "pockets",
            "reserves",
            "versioned",
        ],
    ),
];

/// Each of those ledgers is run in each of these ways.
const LEDGER_CASES: [Case; 3] = [
    case("single", "--case banks --rising-keys", "1,000 accounts and rising keys, flat out")
        .paced(Pace::Closed),
    case("pipelined", "--case banks --rising-keys --pipeline 256", "those, in 16 pipelines")
        .paced(Pace::Closed)
        .through(16),
    case(
        "mixed",
        "--case banks --rising-keys --full-mix",
        "those, in the full mix at the usual rate",
    ),
];

pub(crate) static CASES: LazyLock<Vec<Case>> = LazyLock::new(|| {
    let mut cases = MAIN_CASES.to_vec();
    for (set, ledgers) in LEDGER_SETS {
        for ledger in ledgers {
            cases.extend(LEDGER_CASES.map(|case| Case {
                name: format!("{set}-{ledger}-{}", case.name).leak(),
                ledger: Some(format!("{set}/{ledger}.sql").leak()),
                ..case
            }));
        }
    }
    cases
});

const MAIN_CASES: &[Case] = &[
    case("even", EVEN, "10 million accounts, all equally popular"),
    case("customers", CUSTOMERS, "10 million accounts, the busiest in 12% of transfers"),
    case("banks", BANKS, "1,000 accounts, the busiest in 25% of transfers"),
    case("high-even", EVEN, "even, at the high rate").paced(Pace::High),
    case("high-customers", CUSTOMERS, "customers, at the high rate").paced(Pace::High),
    case("high-banks", BANKS, "banks, at the high rate").paced(Pace::High),
    Case {
        warmup: Duration::ZERO,
        ..case("sudden-start", CUSTOMERS, "customers, timed from the very first transfer")
    },
    case(
        "full-mix",
        "--case customers --full-mix --bursts 3 --drift 50000",
        "customers with reads, refusals and a report, in threefold bursts, with a drifting hot set",
    ),
    case("history-even", "--case even --accounts 1000000", "even, on a long history").cold(),
    case("history-customers", "--case customers --accounts 1000000", "customers, likewise").cold(),
    case("hub-killed", CUSTOMERS, "customers; the hub is killed").with(Disturbance::KillHub),
    case("hub-paused", CUSTOMERS, "customers; the hub is paused for 5 s")
        .with(Disturbance::PauseHub),
    case("disk-stutters", CUSTOMERS, "customers; every 2 s the busiest disk is paused for 0.3 s")
        .with(Disturbance::StutterDisk),
    case(
        "back-office",
        "--case customers --accounts 1000000",
        "customers, beside back-office work",
    )
    .with(Disturbance::BackOffice),
    case("interactive-even", "--case even --form interactive", "even, statement by statement")
        .paced(Pace::Closed),
    case("interactive-customers", "--case customers --form interactive", "customers, likewise")
        .paced(Pace::Closed),
    case("interactive-banks", "--case banks --form interactive", "banks, likewise")
        .paced(Pace::Closed),
    case("sustained-customers", CUSTOMERS, "customers, on a long history, for ten times as long")
        .sustained(),
    case("sustained-banks", BANKS, "banks, likewise").sustained(),
    case("peak-single", CUSTOMERS, "customers, at 300,000 a second").paced(Pace::At(300_000)),
    case("peak-pipelined", PIPELINED, "customers, at 500,000 a second in 64 pipelines")
        .paced(Pace::At(500_000))
        .through(64),
    case("peak-gateways", PIPELINED, "customers, at 100,000 a second in 16 pipelines")
        .paced(Pace::At(100_000))
        .through(16),
    case("batches", "--case banks --batch 100", "banks, 100 calls under each Sync, flat out")
        .paced(Pace::Closed)
        .through(64),
    case("homes-ledgers", LEDGERS, "eight ledgers in separate tables, at the high rate")
        .paced(Pace::High),
    case(
        "homes-pipelined",
        "--case ledgers --apart --pipeline 200",
        "those, flat out in 8 pipelines each",
    )
    .paced(Pace::Closed)
    .through(64),
    case(
        "homes-gateways",
        "--case ledgers --pipeline 1000",
        "those, at 100,000 a second in 16 pipelines that mix them",
    )
    .paced(Pace::At(100_000))
    .through(16),
    Case {
        warmup: Duration::ZERO,
        ..case("homes-sudden-start", LEDGERS, "those, flat out from the very first transfer")
            .paced(Pace::Closed)
    },
    case("homes-killed", LEDGERS, "eight ledgers; a home is killed").with(Disturbance::KillHub),
    case("homes-paused", LEDGERS, "eight ledgers; a home is paused for 5 s")
        .with(Disturbance::PauseHub),
    case("tenants", "--case tenants --crossing 3", "64 tenants, 3% crossing, at the high rate")
        .paced(Pace::High),
    case("tenants-crossing", "--case tenants --crossing 100", "those, all crossing")
        .paced(Pace::High),
    case(
        "rising-single",
        "--case customers --rising-keys",
        "customers; each connection is a bank whose references rise",
    )
    .paced(Pace::High),
    case(
        "rising-pipelined",
        "--case customers --rising-keys --pipeline 1000",
        "those, at 100,000 a second in 16 pipelines",
    )
    .paced(Pace::At(100_000))
    .through(16),
    case(
        "rising-history",
        "--case customers --accounts 1000000 --rising-keys",
        "those, singly on a long history",
    )
    .cold(),
];

const fn case(name: &'static str, workload: &'static str, about: &'static str) -> Case {
    let (pace, warmup) = (Pace::Usual, Duration::from_secs(3));
    Case {
        name,
        about,
        workload,
        ledger: None,
        pace,
        connections: None,
        length: 1,
        history: 0,
        cache: None,
        warmup,
        disturbance: None,
    }
}

impl Case {
    const fn paced(self, pace: Pace) -> Self {
        Self { pace, ..self }
    }

    const fn through(self, connections: u32) -> Self {
        Self { connections: Some(connections), ..self }
    }

    const fn sustained(self) -> Self {
        Self { pace: Pace::At(200_000), history: 100_000_000, length: 10, ..self }
    }

    pub fn hold(&self, options: &Options) -> Duration {
        options.hold() * self.length
    }

    const fn with(self, disturbance: Disturbance) -> Self {
        Self { disturbance: Some(disturbance), ..self }
    }

    /// With a history several times as large as all the caches together.
    const fn cold(self) -> Self {
        Self { history: 100_000_000, cache: Some("256MiB"), ..self }
    }

    /// The ledger, if this case looks for its highest rate, which can be compared with PostgreSQL's.
    pub fn compared_ledger(&self) -> Option<&'static str> {
        self.ledger.filter(|_| matches!(self.pace, Pace::Closed))
    }

    /// The flags of `conclave bench` that run this case, but for its ledger.
    pub fn flags(&self, options: &Options) -> String {
        let rate = match self.pace {
            Pace::Usual => format!("--rate {}", options.rate),
            Pace::High => format!("--rate {}", options.high_rate),
            Pace::At(rate) => format!("--rate {rate}"),
            Pace::Closed => String::new(),
        };
        format!(
            "{} {rate} --history {} --connections {} --warmup {}ms --duration {}ms --quiet",
            self.workload,
            if options.short { self.history / 5 } else { self.history },
            self.connections.unwrap_or(options.connections),
            self.warmup.as_millis(),
            self.hold(options).as_millis(),
        )
    }

    fn matches(&self, pattern: &str) -> bool {
        let fits = match pattern.split_once('*') {
            Some((start, end)) => self.name.strip_prefix(start).is_some_and(|it| it.ends_with(end)),
            None => self.name == pattern,
        };
        fits && (pattern.starts_with(HELD_BACK) || !self.name.starts_with(HELD_BACK))
    }
}

/// The cases that match any of the patterns, or that match `*` if there are none.
pub(crate) fn choose(patterns: &[String]) -> Result<Vec<&'static Case>> {
    for pattern in patterns {
        let is_known = CASES.iter().any(|case| case.matches(pattern));
        ensure!(is_known, "no case is called {pattern}: see --list");
    }
    let patterns = if patterns.is_empty() { &["*".into()] } else { patterns };
    Ok(CASES.iter().filter(|case| patterns.iter().any(|pattern| case.matches(pattern))).collect())
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[test]
    fn the_bench_accepts_every_case() {
        let options = Options::parse_from(["scorecard", "conclave"]);
        for case in CASES.iter() {
            crate::measure::bench_options(&options, case, "run").unwrap();
        }
    }

    #[test]
    fn every_ledger_of_both_sets_has_its_cases() {
        for (set, ledgers) in LEDGER_SETS {
            let directory = format!("{}/../../workload/ledgers/{set}", env!("CARGO_MANIFEST_DIR"));
            let files = std::fs::read_dir(directory).unwrap();
            let mut files = Vec::from_iter(files.map(|it| it.unwrap().file_name()));
            files.sort();
            assert_eq!(files, ledgers.map(|it| std::ffi::OsString::from(format!("{it}.sql"))));
        }
    }

    #[test]
    fn held_back_ledgers_are_chosen_only_by_name() {
        let held_back = |patterns: &[&str]| {
            let chosen = choose(&Vec::from_iter(patterns.iter().map(|&it| it.into()))).unwrap();
            chosen.iter().filter(|case| case.name.starts_with(HELD_BACK)).count()
        };
        assert_eq!(held_back(&[]) + held_back(&["*", "h*", "*-single"]), 0);
        assert_eq!(held_back(&["held-back-*-single"]), 10);
    }

    #[test]
    fn cases_are_chosen_by_name_or_by_its_beginning() {
        let chosen = choose(&["hub*".into(), "even".into()]).unwrap();
        let names: Vec<_> = chosen.iter().map(|case| case.name).collect();
        assert_eq!(names, ["even", "hub-killed", "hub-paused"]);
        assert!(choose(&["hub".into()]).is_err());
    }
}
