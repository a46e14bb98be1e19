//! Changes rows: inserts, updates and deletes, their constraints, bulk loads, and the commits of bulk transactions.

mod commit;
mod ingested_run;
mod interleave;
mod load;
mod modify;
mod parents;
mod partners;
mod publish;
mod rebuild;
mod reference;
mod reuse;
mod rewrite;
mod trigger;
mod watch;
mod write;

use conclave_types::HashSet;

pub use self::load::copy_format;
pub(crate) use self::publish::Unlogged;
use self::reference::Pending;
use self::trigger::Firing;
pub(crate) use self::trigger::{TRIGGER_NESTING, event_of, precedes_foreign_keys};
pub use self::write::check_row;
pub(crate) use self::write::check_row_by;
use crate::executor::Executor;
use crate::replay::tape::Summary;

/// Makes the changes of one statement.
pub struct Changer<'e, 'a> {
    executor: &'e mut Executor<'a>,
    /// What is left to do about foreign keys.
    pending: Pending,
    /// The columns that an update assigns to, if its table has triggers.
    assigned: Vec<usize>,
    firing: Firing,
    /// The keys of the rows that an upsert of several has written.
    upserted: Option<HashSet<Vec<u8>>>,
    /// Another part of the statement changes the same table.
    shares_table: bool,
    /// It inserts so many rows that it assumes their keys to be free and their parents to exist.
    is_batch: bool,
    /// The change that is being made has `RETURNING`.
    returns_rows: bool,
    /// The transaction itself reads the rows of that change, as they are now, and nothing else runs meanwhile.
    reads_afresh: bool,
    /// Takes the change log of a statement that is run in bulk.
    spiller: Option<Box<conclave_transaction::ChangeSpiller>>,
    summary: Summary,
}

impl<'e, 'a> Changer<'e, 'a> {
    #[inline]
    pub fn new(executor: &'e mut Executor<'a>) -> Self {
        Self {
            executor,
            pending: Pending::default(),
            assigned: Vec::new(),
            firing: Firing::default(),
            upserted: None,
            shares_table: false,
            is_batch: false,
            returns_rows: false,
            reads_afresh: false,
            spiller: None,
            summary: Summary::default(),
        }
    }

    pub(crate) fn returning(executor: &'e mut Executor<'a>, returns_rows: bool) -> Self {
        Self { returns_rows, ..Self::new(executor) }
    }
}
