//! What a run was told of each transfer, which the books are later checked against.

use serde::{Deserialize, Serialize};

use crate::workload::{Serial, Workload};

/// What the books must say of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Fate {
    Unknown,
    Settled,
    Refused,
}

/// The fate of every transfer that one thread made up in one run, by sequence number.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Journal {
    pub(crate) series: u64,
    pub(crate) worker: u8,
    pub(crate) traffic: Traffic,
    #[serde(with = "run_lengths")]
    pub(crate) fates: Vec<Fate>,
}

/// What decides a transfer, besides its serial and the ledger.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Traffic {
    pub popular_sets: u32,
    /// For how many of a thread's transfers the same accounts stay popular.
    pub drift: Option<u64>,
    /// How many transfers pay another tenant.
    #[serde(default)]
    pub crossing_per_million: u32,
    /// The first and the last tenant that pay, from 1.
    pub only: Option<(u32, u32)>,
    /// Or the rank of the one tenant that pays, and after how many transfers the next has that rank.
    #[serde(default)]
    pub rank: Option<(u8, u64)>,
    /// The thread's connections, if each is a bank whose references rise.
    #[serde(default)]
    pub rising: Option<Senders>,
}

/// Some of a run's connections, by their numbers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Senders {
    pub first: usize,
    pub count: usize,
}

impl Senders {
    /// The place of the run's connection `number` among these.
    pub fn place_of(self, number: usize) -> Option<usize> {
        number.checked_sub(self.first).filter(|&place| place < self.count)
    }
}

impl Default for Traffic {
    fn default() -> Self {
        Self {
            popular_sets: 1,
            drift: None,
            crossing_per_million: 0,
            only: None,
            rank: None,
            rising: None,
        }
    }
}

impl Traffic {
    pub fn on(self, ledger: Workload) -> Workload {
        ledger.varied(self)
    }
}

impl Journal {
    pub(crate) fn serial(&self, sequence: usize) -> Serial {
        Serial { series: self.series, worker: self.worker, sequence: sequence as u64 }
    }

    pub(crate) fn settled(&self) -> u64 {
        self.fates.iter().filter(|&&fate| fate == Fate::Settled).count() as u64
    }
}

/// Nearly all transfers are settled, so hours of them take a few bytes.
mod run_lengths {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::Fate;

    pub fn serialize<S: Serializer>(fates: &[Fate], out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(fates.chunk_by(Fate::eq).map(|run| (run[0], run.len())))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Fate>, D::Error> {
        let runs = Vec::<(Fate, usize)>::deserialize(input)?;
        Ok(runs.into_iter().flat_map(|(fate, count)| std::iter::repeat_n(fate, count)).collect())
    }
}
