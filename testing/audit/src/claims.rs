//! What Conclave says of itself, in the README, in `docs/guarantees.md` and at the top of each layer.

use std::collections::BTreeMap;
use std::fmt;

/// One broken thing tends to show thousands of times.
const EXAMPLES_MAX: usize = 5;

macro_rules! claims {
    ($($name:ident: $text:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Claim {
            $(#[doc = $text] $name,)*
        }

        impl Claim {
            pub const ALL: &[Claim] = &[$(Claim::$name,)*];

            pub fn text(self) -> &'static str {
                match self {
                    $(Self::$name => $text,)*
                }
            }
        }
    };
}

claims! {
    Durable: "What was acknowledged, or shown to anyone, is never lost (promises 1 and 2)",
    Once: "A transaction takes effect at most once, and entirely or not at all",
    NoEffect: "Every error but 08007 means that the transaction had no effect",
    Fresh: "A transaction sees all that were acknowledged before it began (promises 2 and 5)",
    Serializable: "All answers fit one order that respects real time, with no write skew",
    NoPhantoms: "A range, read by key or by index, does not change under its reader",
    Books: "The books verify, and overdrafts and duplicates are refused",
    History: "A payment of any age is found as it was booked, and so are its accounts' entries",
    Snapshot: "A long report sees one instant, between its question and its answer",
    Schema: "A change of schema is atomic, and is seen by all instances at once",
    LargeWork: "Loads, large changes, summaries, indexes and constraints give what a serial run does",
    Triggers: "A trigger fires once for each row that is committed, and for no other",
    Exclusive: "Only one session has an advisory lock, for as long as that session lasts",
    OneSide: "Only the rightful side serves, and the other refuses everything (promise 3)",
    Files: "A change to a file is whole or absent, and no extent has two owners (promise 4)",
    Backup: "A restored backup is the database at one instant, after the backup began (promise 6)",
    Planned: "An operator's command leaves no outcome unknown, and only what it stops refuses",
    Mended: "A scrub mends every damaged copy, and a disk that is swapped under its server stops it",
    Answered: "Every request is answered, and with no error that it did not earn",
    Recovers: "No process crashes, and after each repair all serve again by themselves (promise 5)",
    Sound: "Afterwards `conclave check` finds everything sound",
    Reclaimed: "Runs that were replaced, or never published, give their space back by themselves",
    Exercised: "The run did enough of every kind of work, and took the paths that it was meant to",
}

/// The evidence against each claim.
#[derive(Clone, Debug, Default)]
pub struct Findings(BTreeMap<Claim, Evidence>);

#[derive(Clone, Debug, Default)]
struct Evidence {
    count: usize,
    examples: Vec<String>,
}

impl Findings {
    pub fn note(&mut self, claim: Claim, evidence: impl fmt::Display) {
        let Evidence { count, examples } = self.0.entry(claim).or_default();
        *count += 1;
        if examples.len() < EXAMPLES_MAX {
            examples.push(evidence.to_string());
        }
    }

    pub fn broken(&self) -> Vec<Claim> {
        self.0.keys().copied().collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for claim in Claim::ALL {
            let Some(Evidence { count, examples }) = self.0.get(claim) else {
                writeln!(formatter, "  held    {}", claim.text())?;
                continue;
            };
            writeln!(formatter, "  BROKEN  {} ({count} times)", claim.text())?;
            for example in examples {
                writeln!(formatter, "          - {}", example.replace('\n', "\n            "))?;
            }
        }
        Ok(())
    }
}
