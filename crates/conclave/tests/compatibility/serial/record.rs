//! What a client has sent, and what has come back.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};

use super::workload::Step;
use crate::peer::{Peer, Transcript, message, query, sync};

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

/// Up to where the client sends before it waits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pause {
    /// The end of a query, or a `Sync`.
    Ready,
    Flush,
    /// The last statement of a query is a `COPY`, which asks for its data.
    CopyIn,
    /// It has no statements, and ends that `COPY`.
    CopyDone,
}

/// The statements that are sent together.
pub struct Exchange {
    steps: Vec<Step>,
    pause: Pause,
    pub outcome: Outcome,
    pub answers: Vec<String>,
}

impl Exchange {
    /// It has yet to be answered.
    pub fn of(steps: Vec<Step>) -> Self {
        Self::until(Pause::Ready, steps)
    }

    pub fn until(pause: Pause, steps: Vec<Step>) -> Self {
        Self { steps, pause, outcome: Outcome::Unknown, answers: Vec::new() }
    }

    /// The same statements with the answers of `peer`.
    pub fn put_to(&self, peer: &mut Peer) -> Self {
        peer.send(&self.request());
        let (last, count): (&[u8], _) = match self.pause {
            Pause::Ready | Pause::CopyDone => (b"Z", 1),
            Pause::Flush => (b"CE", self.steps.len()),
            Pause::CopyIn => (b"GZ", 1),
        };
        let mut transcript = Transcript::default();
        for _ in 0..count {
            if !transcript.is_error() {
                transcript.lines.extend(peer.until_any(last, &[]).lines);
            }
        }
        self.answered(&transcript)
    }

    pub fn request(&self) -> Vec<u8> {
        let messages = self.steps.iter().flat_map(Step::messages);
        match self.pause {
            Pause::Flush => messages.chain(message(b'H', &[])).collect(),
            Pause::CopyDone => message(b'c', &[]),
            _ if self.steps.is_empty() || self.steps.iter().any(Step::is_prepared) => {
                messages.chain(sync()).collect()
            }
            _ => query(&self.text()),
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
        Self { steps: self.steps.clone(), pause: self.pause, outcome, answers }
    }
}

pub struct Transaction {
    /// The number that it leaves in the feed if it commits. A report has none.
    pub mark: Option<usize>,
    pub exchanges: Vec<Exchange>,
    pub began: Moment,
    pub ended: Moment,
    /// When it was answered for a copy of the rate, which that answer does not show.
    pub copied_rate: Option<Moment>,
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
            writeln!(
                formatter,
                "  {} ({:?})\n    {:?}: {answers:.300}",
                it.text(),
                it.pause,
                it.outcome
            )
        })
    }
}
