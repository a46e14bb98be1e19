//! The back office's part of the record: large jobs, the small changes that race with them, and
//! what was seen of both.
//!
//! Every deed logs its own place in its transaction: its number among its clerk's deeds, and how
//! many jobs came before it. No two clerks share a row, so the log at the end gives a serial order.

use std::collections::BTreeMap;

use crate::record::Totals;

/// They make the small changes, and are numbered from 1.
pub const CLERKS: usize = 4;

/// In the log, jobs are the deeds of this clerk.
pub const MANAGER: usize = 0;

/// After so many jobs, there has been one of each kind.
pub const JOB_KINDS: usize = 15;

/// Values are below this.
pub const MODULUS: i64 = 1_000_003;

/// So few rows have a value below this that they are read through an index, while there is one.
pub const LOW_VALUE: i64 = 2000;

/// Names one attempt at a deed. The rows of a load are the *batch* of its ticket.
pub type Ticket = i64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowKey {
    pub batch: Ticket,
    pub number: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deed {
    pub ticket: Ticket,
    pub task: Task,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    /// Of so many rows, whose keys lie between those of all other batches.
    Copy(i64),
    Insert(i64),
    /// Updates two thirds of a batch.
    Revalue(Ticket),
    /// Deletes half of a batch, unless one of those rows is referred to.
    Purge(Ticket),
    /// The same, having deleted all references to the batch.
    PurgeWithReferences(Ticket),
    /// Moves this batch and all earlier ones to another table.
    Archive(Ticket),
    /// Adds the constraint that no value is minus its ticket.
    Constrain,
    /// Adds a unique index that allows its ticket's batch only one row.
    CreateUniqueIndex,
    AddColumn,
    CreateIndex,
    DropIndex,
    /// Stores the totals of the ledger.
    Summarize,
    /// The same from a copy of the accounts, made by `CREATE TABLE AS`.
    Duplicate,

    Upsert(RowKey),
    Update(RowKey),
    Delete(RowKey),
    /// Inserts a row that refers to this one by a foreign key.
    Refer(RowKey),
    /// Inserts this row and the clerk's next, which the job that their batch names cannot live with.
    Obstruct(RowKey),
}

/// How many rows there are, and a sum of their keys and values.
pub type Digest = [i64; 2];

/// The digests of all of one clerk's rows, and of those below [`LOW_VALUE`].
pub type Holding = [Digest; 2];

/// What one transaction saw.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Survey {
    /// How many deeds each had done.
    pub progress: [usize; CLERKS + 1],
    /// The entries of the hot accounts. It rises all the time, and so tells the order of its readers.
    pub pulse: i64,
    /// For each clerk from the first, unless it was only a glance.
    pub holdings: Option<[Holding; CLERKS]>,
}

/// The office's tables, read while nothing changes them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Office {
    /// For each clerk: the deeds that took effect, each with the number of jobs before it.
    pub log: [Vec<(Ticket, usize)>; CLERKS + 1],
    pub survey: Survey,
    pub archives: BTreeMap<Ticket, Digest>,
    /// With the pulse, if it was read in the job's place in history.
    pub summaries: BTreeMap<Ticket, (Totals, Option<i64>)>,
}

impl RowKey {
    pub fn clerk(self) -> usize {
        self.number as usize % CLERKS + 1
    }

    /// In SQL it is [`WEIGHT`].
    pub fn weight(self) -> i64 {
        (self.number * 131 + self.batch) % 9973 + 1
    }
}

pub const WEIGHT: &str = "((number * 131 + batch) % 9973 + 1)";

impl Task {
    pub fn clerk(self) -> usize {
        match self {
            Self::Upsert(key)
            | Self::Update(key)
            | Self::Delete(key)
            | Self::Refer(key)
            | Self::Obstruct(key) => key.clerk(),
            _ => MANAGER,
        }
    }
}

impl Deed {
    /// The value that it loads into the row of this number.
    pub fn loads(self, number: i64) -> i64 {
        (number * 7919 + self.ticket) % MODULUS
    }

    /// What its update makes of a value. No two updates commute.
    pub fn revalues(self, value: i64) -> i64 {
        (value.abs() * 31 + self.ticket) % MODULUS
    }
}
