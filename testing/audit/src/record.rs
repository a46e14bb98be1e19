//! All that a run leaves for the judge: what was sent and answered, what was done to the cluster
//! meanwhile, and what the database held at the end.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, Write};
use std::time::Duration;

use crate::Findings;
use crate::deeds::{Deed, Office, Survey, Ticket};
use crate::errands::{Errand, Hearing, Instalments};

/// The time since the run began, on the one clock that all its clients share.
pub type Moment = Duration;

/// What is appended to a list. Each is sent once only, so it names the request that sent it.
pub type Item = u32;

pub const OPENING_BALANCE: i64 = 1_000_000_000_000;

pub const NOT_SERVING: &str = "57P03";
pub const DRAINED: &str = "57P01";
pub const BLOCKER_ENDED: &str = "25P03";
pub const DUPLICATE_KEY: &str = "23505";
pub const CHECK_VIOLATED: &str = "23514";
pub const KEY_VIOLATED: &str = "23503";
pub const DISKS_FULL: &str = "53100";
pub const SNAPSHOT_TOO_OLD: &str = "72000";
pub const DAMAGED: &str = "XX001";

#[derive(Debug, Default)]
pub struct Record {
    pub exchanges: Vec<Exchange>,
    pub tabs: Vec<conclave_rivals::tabs::Tab>,
    /// From the sending of each of their pipelines to its last answer.
    pub waits_of_tabs: Vec<std::ops::Range<Moment>>,
    /// The payments that the feed gave, in its order.
    pub fed: Vec<TransferKey>,
    /// Likewise the legs of a relay, each with the last that had been answered before it was sent.
    pub relayed: Vec<(i64, i64)>,
    pub hearings: Vec<Hearing>,
    pub instalments: Vec<Instalments>,
    /// The payments that were loaded before the run, as if settled at its first moment.
    pub past: Vec<Exchange>,
    pub tenures: Vec<Tenure>,
    pub episodes: Vec<Episode>,
    /// Whether the audit started the cluster itself.
    pub is_local: bool,
    /// Payments of unknown outcome that were not there once their failure had been recovered from.
    pub absences: Vec<(Transfer, Moment)>,
    pub filings: Vec<Filing>,
    pub backups: Vec<Backup>,
    /// Absent if the database could not be read at the end.
    pub remains: Option<Remains>,
    /// What was wrong on its face, and needed no judge.
    pub findings: Findings,
}

/// One attempt at one transaction.
#[derive(Clone, Debug)]
pub struct Exchange {
    pub client: u32,
    pub instance: u16,
    pub form: Form,
    /// Taken before the first byte was sent.
    pub sent: Moment,
    /// Taken after the last was received.
    pub answered: Moment,
    /// The longest of its round trips.
    pub longest_wait: Duration,
    pub outcome: Outcome,
    pub work: Work,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Form {
    /// One call of a procedure or function.
    Routine,
    /// Prepared statements before one Sync.
    Pipeline,
    /// Statements with literals, in one message.
    Message,
    /// `BEGIN` to `COMMIT`, with a round trip for each statement.
    Interactive,
    /// The same, with a long wait before the `COMMIT`.
    Dawdling,
    /// Interactive, and it goes on after an error, as a script does in psql.
    Heedless,
    /// One statement and a Flush; then, before the Sync, a `ROLLBACK` is prepared but not run.
    Flushed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed,
    Refused {
        code: String,
        message: String,
    },
    /// The client ended it before any `COMMIT`, by `ROLLBACK` or by losing its connection.
    Abandoned,
    /// 08007, or the connection was lost.
    Unknown,
    /// The client gave up waiting.
    Unanswered,
}

#[derive(Clone, Debug)]
pub enum Work {
    /// The appends that were asked for, and the reads that were answered, in their order.
    Lists(Vec<Step>),
    Transfer(Transfer),
    Report(Option<Totals>),
    Recall(Option<Recollection>),
    Deed(Deed),
    Survey(Option<Box<Survey>>),
    Errand(Errand),
    Visit(Box<conclave_rivals::Visit>),
    /// Taking a lock, or releasing it.
    Lock,
    /// A change to a row that only this instance ever touches.
    OwnRow,
    /// A login, or a look at whether the instance serves.
    Knock,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Append(List, Item),
    Read(List, Vec<Item>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct List(pub Shape, pub i64);

/// How a list is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Shape {
    /// In one row.
    Text,
    /// In one row, which outgrows a page.
    Wide,
    /// A row for each item, read by a range of the primary key.
    Ranged,
    /// A row for each item, read through a secondary index.
    Indexed,
    /// The same in a table without a key, where each row also draws from a sequence.
    Keyless,
    /// In one row, which each append deletes and inserts again under another key.
    Moving,
    /// In one row, to which a trigger on another table appends.
    Triggered,
    /// In one row of a table that only these two instances use: one reads, and the other writes.
    Private(u16, u16),
}

impl Shape {
    /// Those of ordinary transactions.
    pub const COMMON: [Self; 6] =
        [Self::Text, Self::Wide, Self::Ranged, Self::Indexed, Self::Keyless, Self::Moving];

    pub fn is_one_row(self) -> bool {
        !matches!(self, Self::Ranged | Self::Indexed | Self::Keyless)
    }
}

/// What was done to a list under one grant of its advisory lock.
#[derive(Debug)]
pub struct Tenure {
    pub list: List,
    /// Its length at the start, if that was read.
    pub found: Option<usize>,
    pub items: Vec<Item>,
}

/// A bank, and its reference.
pub type TransferKey = (i64, i64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub key: TransferKey,
    pub payer: i64,
    pub payee: i64,
    /// It differs between attempts with one key, so the books show which of them took effect.
    pub amount: i64,
}

/// What was found of a payment that had been acknowledged, and of one of its accounts.
#[derive(Clone, Debug)]
pub struct Recollection {
    pub key: TransferKey,
    pub payments: Vec<Transfer>,
    pub account: i64,
    pub newest_first: bool,
    pub limit: usize,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Totals {
    pub accounts: i64,
    pub money: i64,
    pub entries: i64,
    pub transfers: i64,
}

/// The whole database, read while nothing changes it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Remains {
    pub lists: BTreeMap<List, Vec<Item>>,
    pub transfers: Vec<Transfer>,
    /// Each with its entries, in the order of their numbers.
    pub accounts: BTreeMap<i64, Account>,
    pub office: Option<Office>,
    /// How often the trades' tables have each.
    pub tickets: BTreeMap<Ticket, usize>,
    pub rivals: Vec<conclave_rivals::Rows>,
    pub tab_entries: conclave_rivals::Rows,
    /// The requests that notified, each by the number of its last notification.
    pub bulletins: BTreeMap<i64, Ticket>,
    /// What each routine has committed, in that order.
    pub parts: BTreeMap<Ticket, Vec<i64>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Account {
    pub balance: i64,
    pub entry_count: i64,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub number: i64,
    pub key: TransferKey,
    pub amount: i64,
    pub balance: i64,
}

/// One change to a file, and the size that another instance then gave. `None` is no file.
#[derive(Clone, Debug)]
pub struct Filing {
    pub name: String,
    pub before: Option<u64>,
    pub wanted: Option<u64>,
    pub outcome: Result<(), conclave_instance::admin::Error>,
    pub found: Option<u64>,
}

/// What was restored from a backup, and when the command that made it ran.
#[derive(Clone, Debug)]
pub struct Backup {
    pub began: Moment,
    pub ended: Moment,
    pub kind: CopyKind,
    pub restored: Remains,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyKind {
    Instant,
    /// Its order of two commits that do not conflict rests on the clocks.
    Standby,
    /// A site that was cut off. What was under way then may have taken effect in either history alone.
    Fork,
}

/// One fault, from its start until the cluster was whole again.
#[derive(Clone, Debug, Default)]
pub struct Episode {
    pub name: String,
    /// When its preparations began, which may disturb the cluster too.
    pub opened: Moment,
    /// The cluster had been whole and at work for a while at this moment.
    pub began: Moment,
    pub repaired: Moment,
    pub whole: Moment,
    /// The instances that could not be expected to serve.
    pub victims: Vec<u16>,
    pub victims_sleep: bool,
    /// They were sick, and may be kept out for longer than the repair.
    pub victims_convalesce: bool,
    /// An error that this fault earns, and no other does.
    pub excused: Option<&'static str>,
    /// An operator did it, and nothing failed.
    pub is_planned: bool,
    /// From when the victims were known to be evicted, if that was before the repair.
    pub evicted: Option<Moment>,
    /// The longest that the others' clients should have waited.
    pub stall_bound: Option<Duration>,
}

impl Outcome {
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Refused { code, .. } => Some(code),
            _ => None,
        }
    }

    pub fn had_no_effect(&self) -> bool {
        matches!(self, Self::Refused { .. } | Self::Abandoned)
    }

    /// Whether a client would have to send the request again to learn its answer.
    pub fn is_inconclusive(&self) -> bool {
        match self {
            Self::Committed => false,
            Self::Refused { code, .. } => [
                "40001",
                "40P01",
                NOT_SERVING,
                DRAINED,
                DISKS_FULL,
                SNAPSHOT_TOO_OLD,
                BLOCKER_ENDED,
            ]
            .contains(&code.as_str()),
            Self::Abandoned | Self::Unknown | Self::Unanswered => true,
        }
    }
}

impl Exchange {
    pub fn is_committed(&self) -> bool {
        self.outcome == Outcome::Committed
    }

    /// Whether it is large work, or waits for a lock, and so may take any time.
    pub fn is_long(&self) -> bool {
        match self.work {
            Work::Report(_) | Work::Deed(_) | Work::Survey(_) | Work::Lock => true,
            Work::Errand(errand) => errand.is_long,
            Work::Visit(ref visit) => visit.task.may_wait(),
            _ => self.form == Form::Dawdling,
        }
    }
}

impl fmt::Display for Exchange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { client, instance, form, outcome, work, .. } = self;
        let (sent, answered) = (self.sent.as_secs_f64(), self.answered.as_secs_f64());
        write!(
            formatter,
            "{sent:.6}..{answered:.6} client {client} at instance {instance}, {form:?}, \
             {outcome:?}: {work:?}"
        )
    }
}

impl Record {
    /// The latest that `exchange` can have taken effect. One of unknown outcome may linger, but not
    /// through a time when the cluster was whole: that would be a commit back from the dead.
    pub fn deadline(&self, exchange: &Exchange) -> Moment {
        match exchange.outcome {
            Outcome::Unanswered => Moment::MAX,
            Outcome::Unknown => {
                let mut pairs = self.episodes.iter().zip(self.episodes.iter().skip(1));
                let calm = pairs.find(|(episode, _)| exchange.answered <= episode.whole);
                calm.map_or(Moment::MAX, |(_, next)| next.began)
            }
            _ => exchange.answered,
        }
    }

    /// Whether all processes ran on this machine, and saw its true time.
    pub fn has_one_clock(&self) -> bool {
        let jumps = crate::Fault::ClockJumps.name();
        self.is_local && self.episodes.iter().all(|it| it.name != jumps)
    }

    /// For a person to search.
    pub fn write_to(&self, file: impl Write) -> io::Result<()> {
        let mut file = io::BufWriter::new(file);
        self.episodes.iter().try_for_each(|episode| writeln!(file, "{episode:?}"))?;
        self.filings.iter().try_for_each(|filing| writeln!(file, "{filing:?}"))?;
        self.instalments.iter().try_for_each(|call| writeln!(file, "{call:?}"))?;
        self.hearings.iter().try_for_each(|hearing| writeln!(file, "{hearing:?}"))?;
        self.absences.iter().try_for_each(|absence| writeln!(file, "absent: {absence:?}"))?;
        self.exchanges.iter().try_for_each(|exchange| writeln!(file, "{exchange}"))?;
        for (list, items) in self.remains.iter().flat_map(|remains| &remains.lists) {
            writeln!(file, "at the end {list:?} held {items:?}")?;
        }
        for office in self.remains.iter().flat_map(|remains| &remains.office) {
            writeln!(file, "at the end there was {office:?}")?;
        }
        for table in self.remains.iter().flat_map(|remains| &remains.rivals) {
            writeln!(file, "the rivals left {table:?}")?;
        }
        for Backup { began, ended, restored, .. } in &self.backups {
            writeln!(file, "from {began:?} to {ended:?} a backup took {restored:?}")?;
        }
        file.flush()
    }
}
