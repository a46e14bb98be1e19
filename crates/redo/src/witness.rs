//! Noting on every disk how far a log is durable, while it may have just one copy online.
//!
//! If that copy drops its last writes, it looks like the log of a writer who died a moment earlier. So
//! in that state nothing is acknowledged before it is noted, and sealing compares (invariant 8).

use conclave_cluster::{Note, Notes, Topic, View};
use conclave_types::{Epoch, Member};

use crate::Lsn;

/// What the disks have been told of one log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Progress {
    /// The blocks before this one were durable.
    pub(crate) blocks: u64,
    /// The writer's epoch. It acknowledged no more unless a later view gave every log two copies.
    pub(crate) epoch: Epoch,
}

impl Progress {
    /// The default, if nothing was ever noted of that log.
    pub(crate) fn of(member: Member, notes: &Notes) -> Self {
        match notes.on(Topic::Log(member.node)) {
            Note([life, blocks, epoch]) if life == member.incarnation.0 => {
                Self { blocks, epoch: Epoch(epoch) }
            }
            _ => Self::default(),
        }
    }

    pub(crate) fn as_notes(self, member: Member) -> Notes {
        Notes::of(Topic::Log(member.node), Note([member.incarnation.0, self.blocks, self.epoch.0]))
    }
}

/// Decides when the writer makes a note, and what it may acknowledge meanwhile.
#[derive(Default)]
pub(crate) struct Witness {
    /// Of the last view that was looked at.
    epoch: Epoch,
    single_since: Option<Epoch>,
    /// The blocks before this one may have been written to a single copy.
    owed: u64,
    noted: Progress,
    /// The end of the last record that is durable, unless it has been acknowledged.
    held: Option<Lsn>,
    /// The note that is being made, and what it will allow to be acknowledged.
    under_way: Option<(Progress, Option<Lsn>)>,
}

impl Witness {
    /// Takes the latest view, and the first block that no write has begun with.
    pub(crate) fn look(&mut self, view: &View, unwritten: u64) {
        let was_single = self.single_since.is_some();
        if view.epoch != self.epoch {
            (self.epoch, self.single_since) = (view.epoch, view.single_copy_since());
        }
        if was_single || self.single_since.is_some() {
            self.owed = unwritten;
        }
    }

    /// Given that the blocks before `durable` are, and perhaps a new `last_end` among them, returns what
    /// may be acknowledged now.
    pub(crate) fn release(&mut self, durable: u64, last_end: Option<Lsn>) -> Option<Lsn> {
        self.held = last_end.or(self.held);
        let is_owing = self.is_owing(durable);
        self.held.take_if(|_| !is_owing)
    }

    /// The note to make now, if any.
    pub(crate) fn begin(&mut self, durable: u64) -> Option<Progress> {
        let is_news = self.single_since.is_some_and(|since| self.noted.epoch < since);
        (self.under_way.is_none() && (is_news || self.is_owing(durable))).then(|| {
            let progress = Progress { blocks: durable, epoch: self.epoch };
            self.under_way = Some((progress, self.held.take()));
            progress
        })
    }

    /// Notes that the disks have it, and returns what may be acknowledged for that.
    pub(crate) fn finish(&mut self) -> Option<Lsn> {
        let (progress, position) = self.under_way.take().expect("a note was begun");
        self.noted = progress;
        position
    }

    fn is_owing(&self, durable: u64) -> bool {
        self.noted.blocks < self.owed.min(durable)
    }
}
