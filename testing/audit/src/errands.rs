//! The trades' part of the record. A trade is a kind of application, with tables of its own.

use clap::ValueEnum;

use crate::Claim;
use crate::deeds::Ticket;
use crate::record::Outcome;

/// The code of a routine's own error.
pub const RAISED: &str = "P0001";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Trade {
    /// Batches move between two tables by `WITH`
    Batches,
    /// Workers take jobs with `SKIP LOCKED`
    Queues,
    /// Each entry takes its balance from the latest, by time or by number
    Balances,
    /// Sequences are drawn from, widened and restarted
    Sequences,
    /// A table is retyped, rekeyed and indexed beside its writers
    Migrations,
    /// Large loads and deletes, each followed by a small insert that must be refused
    Uploads,
    /// Triggers guard a balance
    Guards,
    /// Routines that are run again take and release advisory locks
    Claims,
    /// Clients go on after an error, flush without a Sync, or ask for nothing stored
    Scripts,
    /// Roles try to exceed their rights, and to crash or hold up the cluster
    Intruders,
    /// A plain file is rewritten for as long as the run lasts
    Documents,
    /// Migrations call `setval`, draw, and then commit, fail or are lost
    Renumbering,
    /// Cursors are read on after their own transaction, and others, have changed their table
    Cursors,
    /// Savepoints and `EXCEPTION` clauses undo a part of a transaction
    Savepoints,
    /// Sessions have temporary tables of one name
    Scratchpads,
    /// A role is dropped under its session, and another takes its name
    Successors,
    /// One instance is asked about a session, and its lock, on another
    Overseers,
    /// Blocks of numbers are reserved by `setval`, beside those who draw one at a time
    Reservations,
    /// A routine's loop reads the balances that it changes
    Sweeps,
    /// Rows are copied and purged between two tables of one name
    Archives,
    /// Entries are numbered under `LOCK`, or under a session's advisory lock
    Registers,
    /// Clients ask for another database, or look for the tables in `postgres`
    Strays,
    /// Rows are retired by a horizon, while their keys are sent again
    Retirements,
    /// A slot is read through one instance after another, and its copy of the ledger compared
    Followers,
    /// Transactions notify, and every instance has an idle and a busy listener
    Bulletins,
    /// Routines commit and roll back their parts
    Instalments,
    /// psycopg and JDBC use savepoints, row limits and prepared statements
    Drivers,
    /// Rows are stamped with their session's user and settings, and their transaction's identifier
    Stamps,
    /// An ordinary role migrates its own schema, and grants and revokes under another's sessions
    Owners,
    /// Three instances load interleaved keys into one table at once
    Loads,
}

impl Trade {
    /// What a flaw in its answers or its tables disproves.
    pub fn claim(self) -> Claim {
        match self {
            Self::Batches | Self::Queues | Self::Archives | Self::Retirements => Claim::Moves,
            Self::Balances | Self::Sequences | Self::Renumbering | Self::Reservations => {
                Claim::Numbers
            }
            Self::Followers => Claim::Feed,
            Self::Bulletins => Claim::Heard,
            Self::Instalments => Claim::Parts,
            Self::Sweeps => Claim::Books,
            Self::Migrations | Self::Scratchpads => Claim::Schema,
            Self::Uploads | Self::Loads => Claim::LargeWork,
            Self::Guards => Claim::Triggers,
            Self::Claims | Self::Registers => Claim::Exclusive,
            Self::Scripts | Self::Savepoints | Self::Drivers => Claim::Once,
            Self::Cursors | Self::Stamps => Claim::Serializable,
            Self::Overseers => Claim::Shown,
            Self::Intruders | Self::Successors | Self::Owners => Claim::Rights,
            Self::Strays => Claim::Named,
            Self::Documents => Claim::Durable,
        }
    }
}

/// One request of a trade.
#[derive(Clone, Copy, Debug)]
pub struct Errand {
    pub trade: Trade,
    pub what: &'static str,
    /// The trade's tables have this once if the request took effect, and otherwise not at all.
    pub ticket: Option<Ticket>,
    pub due: Due,
    /// It is large work, or may wait for some, so no bound on waits applies.
    pub is_long: bool,
    /// A value of a sequence that it was given.
    pub number: Option<i64>,
}

/// The answer that a request must get, unless a failure comes between.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    Success,
    /// It is interactive or large, and others change what it reads.
    SuccessOrConflict,
    Refusal(&'static str),
    AnyRefusal,
    AnyAnswer,
}

impl Due {
    pub fn allows_success(self) -> bool {
        !matches!(self, Self::Refusal(_) | Self::AnyRefusal)
    }

    /// Errors of class XX are the server's own confusion, which no request earns.
    pub fn allows(self, code: &str) -> bool {
        match self {
            Self::Success => false,
            Self::SuccessOrConflict => ["40001", "40P01"].contains(&code),
            Self::Refusal(due) => code == due,
            Self::AnyRefusal | Self::AnyAnswer => !code.starts_with("XX"),
        }
    }
}

/// All that one connection heard. Each notification bears its number, and the ticket of its request.
#[derive(Clone, Debug, Default)]
pub struct Hearing {
    pub client: u32,
    /// So many had been committed before its `LISTEN`.
    pub before: i64,
    /// And so many at some time after that.
    pub after: Option<i64>,
    pub heard: Vec<(i64, Ticket)>,
}

/// One call of a routine that commits.
#[derive(Clone, Debug)]
pub struct Instalments {
    pub ticket: Ticket,
    /// It raises an error in the part after this, if there is one.
    pub last: i64,
    pub outcome: Outcome,
}

impl Instalments {
    pub const PARTS: i64 = 8;
    const ROLLED_BACK: i64 = 3;

    /// What it leaves if no failure comes between.
    pub fn due_parts(&self) -> Vec<i64> {
        (1..=self.last).filter(|&part| part != Self::ROLLED_BACK).collect()
    }
}
