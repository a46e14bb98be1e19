//! What a client has sent, and what has come back.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};

use super::workload::Step;
use crate::peer::{Transcript, query, sync};

/// The classes of errors that are answers, which PostgreSQL must give too. Which of two violations is found first may differ.
const REFUSALS: [&str; 3] = ["22", "23", "P0"];
/// The errors that only say that the transaction has had no effect.
const SETBACKS: [&str; 5] = ["40001", "40P01", "55P03", "57P01", "57P03"];

/// Orders what the clients' threads do.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub struct Moment(u64);

impl Moment {
    pub fn now() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Ordering::SeqCst))
    }
}

/// How an exchange has ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Done,
    Refused,
    SetBack,
    /// It may have committed.
    Unknown,
}

/// The statements before one `Sync`, or of one query.
pub struct Exchange {
    steps: Vec<Step>,
    pub outcome: Outcome,
    pub answers: Vec<String>,
}

impl Exchange {
    /// It has yet to be answered.
    pub fn of(steps: Vec<Step>) -> Self {
        Self { steps, outcome: Outcome::Unknown, answers: Vec::new() }
    }

    pub fn request(&self) -> Vec<u8> {
        match self.steps.iter().any(Step::is_prepared) {
            true => self.steps.iter().flat_map(Step::messages).chain(sync()).collect(),
            false => query(&self.text()),
        }
    }

    pub fn text(&self) -> String {
        Vec::from_iter(self.steps.iter().map(|it| it.text.as_str())).join("; ")
    }

    /// The same statements with the answers of `transcript`.
    pub fn answered(&self, transcript: &Transcript) -> Self {
        let (mut answers, mut rows, mut outcome) = (Vec::new(), Vec::new(), Outcome::Done);
        for line in &transcript.lines {
            match line.split(' ').collect::<Vec<_>>()[..] {
                ["row", ..] => rows.push(line.clone()),
                ["done", ..] => {
                    rows.sort();
                    answers.extend(rows.drain(..).chain([line.clone()]));
                }
                ["ERROR" | "FATAL", "08007", ..] | ["closed"] => outcome = Outcome::Unknown,
                ["ERROR" | "FATAL", state, ..] if SETBACKS.contains(&state) => {
                    outcome = Outcome::SetBack;
                }
                ["ERROR" | "FATAL", state, ..] => {
                    assert!(REFUSALS.contains(&&state[..2]), "{} gave {transcript}", self.text());
                    answers.push(format!("an error of class {}", &state[..2]));
                    outcome = Outcome::Refused;
                }
                _ => {}
            }
        }
        Self { steps: self.steps.clone(), outcome, answers }
    }
}

pub struct Transaction {
    /// The number that it leaves in the feed if it commits. A report has none.
    pub mark: Option<usize>,
    pub exchanges: Vec<Exchange>,
    pub began: Moment,
    pub ended: Moment,
}

impl Transaction {
    /// `Done` means that it has committed.
    pub fn outcome(&self) -> Outcome {
        self.exchanges.last().expect("it has sent something").outcome
    }
}

impl fmt::Display for Transaction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.exchanges.iter().try_for_each(|it| {
            let answers = it.answers.join("; ");
            writeln!(formatter, "  {}\n    {:?}: {answers:.300}", it.text(), it.outcome)
        })
    }
}
