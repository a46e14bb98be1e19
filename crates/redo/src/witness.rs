//! Noting on every disk how far a log is durable, while it may have just one copy online.
//!
//! If that copy drops its last writes, it looks like the log of a writer who died a moment earlier. So
//! in that state nothing is acknowledged before it is noted, and sealing compares (invariant 8).
//!
//! Such notes are *binding*: the writer acknowledges nothing beyond them until it has made one that is not.
//! So sealing need not mind what lies after a log that has reached a binding note.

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
    /// It acknowledged no more in any case, unless there is a later note.
    pub(crate) is_binding: bool,
}

impl Progress {
    /// The default, if nothing was ever noted of that log.
    pub(crate) fn of(member: Member, notes: &Notes) -> Self {
        match notes.on(Topic::Log(member.node)) {
            Note([life, blocks, last]) if life == member.incarnation.0 => {
                Self { blocks, epoch: Epoch(last / 2), is_binding: last % 2 == 0 }
            }
            _ => Self::default(),
        }
    }

    /// The note that ends a binding is the higher, even with the same blocks and epoch.
    pub(crate) fn as_notes(self, member: Member) -> Notes {
        let last = 2 * self.epoch.0 + u64::from(!self.is_binding);
        Notes::of(Topic::Log(member.node), Note([member.incarnation.0, self.blocks, last]))
    }
}

/// Decides when the writer makes a note, and what it may acknowledge meanwhile.
#[derive(Default)]
pub(crate) struct Witness {
    /// Of the last view that was looked at.
    epoch: Epoch,
    single_since: Option<Epoch>,
    /// The last time with a single copy that was seen to be over.
    over: Epoch,
    /// The blocks before this one may have been written to a single copy.
    owed: u64,
    noted: Progress,
    /// The end of the last record that is durable, unless it has been acknowledged.
    held: Option<Lsn>,
    /// The note that is being made, and what it will allow to be acknowledged.
    under_way: Option<(Progress, Option<Lsn>)>,
}

impl Witness {
    /// Takes the latest view, and the first block that no write has begun with. Returns whether a time
    /// with a single copy has ended since the last look, or before the first.
    pub(crate) fn look(&mut self, view: &View, unwritten: u64) -> bool {
        let (was_single, was_over) = (self.single_since.is_some(), self.over);
        if view.epoch != self.epoch {
            (self.epoch, self.single_since) = (view.epoch, view.single_copy_since());
            if self.single_since.is_none() {
                self.over = view.last_single_copy();
            }
        }
        if was_single || self.single_since.is_some() {
            self.owed = unwritten;
        }
        self.over > was_over
    }

    /// Given that the blocks before `durable` are, and perhaps a new `last_end` among them, returns what
    /// may be acknowledged now.
    pub(crate) fn release(&mut self, durable: u64, last_end: Option<Lsn>) -> Option<Lsn> {
        self.held = last_end.or(self.held);
        let is_owing = self.is_owing(durable);
        self.held.take_if(|_| !is_owing)
    }

    /// The note to make now, if any. Unless `is_filled`, the fillers ahead may be on a single copy.
    pub(crate) fn begin(&mut self, durable: u64, is_filled: bool) -> Option<Progress> {
        let is_binding = self.single_since.is_some()
            || self.noted.is_binding && (durable < self.owed || !is_filled);
        let is_news = is_binding != self.noted.is_binding
            || self.single_since.is_some_and(|since| self.noted.epoch < since);
        (self.under_way.is_none() && (is_news || self.is_owing(durable))).then(|| {
            let progress = Progress { blocks: durable, epoch: self.epoch, is_binding };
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
        let is_bound = self.noted.is_binding || self.under_way.is_some_and(|(it, _)| it.is_binding);
        self.noted.blocks < if is_bound { durable } else { self.owed.min(durable) }
    }
}
