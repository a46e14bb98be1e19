//! What Conclave says of itself, in the README, in `docs/guarantees.md` and at the top of each layer.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// One broken thing tends to show thousands of times, and must not crowd out another. So examples
/// are kept only if they differ in more than their numbers.
const EXAMPLES_MAX: usize = 10;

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
    Settled: "A payment of unknown outcome that is absent after the recovery stays absent",
    Outcome: "`pg_xact_status` comes to say whether a shown transaction took effect, and stays with that",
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
    Moves: "A row that is moved by WITH, or taken with SKIP LOCKED, is in exactly one place",
    Numbers: "A sequence gives no value twice, and the latest number or time is the latest entry's",
    Rising: "A draw that is sent after another was answered gets a later value, on any instance",
    Disjoint: "Holders of opposing locks on a row, a new key, an advisory key or a table never overlap",
    InTurn: "Values that are drawn under one lock are in the order of their commits",
    Pipelined: "The calls of a pipeline take effect once, in order, and as they were answered",
    Named: "Only the database's own name reaches its tables",
    Rights: "A role does only what it was granted, and no log or monitor shows a secret",
    Shown: "Sessions and locks are shown on every instance, and `status` explains each eviction",
    OneSide: "Only the rightful side serves, and the other refuses everything (promise 3)",
    Files: "A change to a file is whole or absent, and no extent has two owners (promise 4)",
    Backup: "A restored backup is the database at one instant, after the backup began (promise 6)",
    Feed: "A slot gives each transaction after its snapshot once, whole and in order",
    Heard: "A listener hears each committed notification once and in order, and no other",
    Parts: "A routine that commits leaves its first parts once each, and none if told to try again",
    Opened: "The disks that were given up when a site was opened return only blank",
    Planned: "An operator's command leaves no outcome unknown, and only what it stops refuses",
    Repaired: "A scrub mends every damaged copy, and a disk that is swapped under its server stops it",
    Answered: "Every request is answered, and with no error that it did not earn",
    Earned: "Only a failure earns 57P03 or 08007, and only a changed answer 40001 or 40P01",
    Prompt: "No stall, answer, return or release of space takes longer than its bound",
    Spared: "No healthy instance is evicted, and no sound disk is taken out",
    Recovers: "No process crashes, and after each repair all serve again by themselves (promise 5)",
    Sound: "Afterwards `conclave check` finds everything sound",
    Reclaimed: "Runs that were replaced, or never published, give their space back by themselves",
    Exercised: "The run did enough of every kind of work, and took the paths that it was meant to",
}

/// The evidence against each claim.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    evidence: BTreeMap<Claim, Evidence>,
    /// Nothing in the run could have broken these.
    untried: BTreeSet<Claim>,
}

#[derive(Clone, Debug, Default)]
struct Evidence {
    count: usize,
    examples: Vec<String>,
}

impl Findings {
    pub fn note(&mut self, claim: Claim, evidence: impl fmt::Display) {
        let Evidence { count, examples } = self.evidence.entry(claim).or_default();
        *count += 1;
        if examples.len() < EXAMPLES_MAX {
            let evidence = evidence.to_string();
            let words = |text: &str| text.replace(|it: char| it.is_ascii_digit(), "");
            if examples.iter().all(|example| words(example) != words(&evidence)) {
                examples.push(evidence);
            }
        }
    }

    pub fn extend(&mut self, other: Self) {
        for (claim, Evidence { examples, .. }) in other.evidence {
            examples.into_iter().for_each(|example| self.note(claim, example));
        }
    }

    pub fn note_untried(&mut self, claim: Claim) {
        self.untried.insert(claim);
    }

    pub fn broken(&self) -> Vec<Claim> {
        self.evidence.keys().copied().collect()
    }

    pub fn is_empty(&self) -> bool {
        self.evidence.is_empty()
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for claim in Claim::ALL {
            let Some(Evidence { count, examples }) = self.evidence.get(claim) else {
                let word = if self.untried.contains(claim) { "untried" } else { "held   " };
                writeln!(formatter, "  {word} {}", claim.text())?;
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
