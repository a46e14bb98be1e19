//! A commit as a value.

use conclave_pages::{Age, PageId};
use conclave_runtime::Instant;
use conclave_tree::{Forest, Latched, Seen, Supplies, TreeId, Want};
use conclave_types::Member;
use smallvec::SmallVec;

use super::{Obstacle, Validated};
use crate::batch::Assumption;
use crate::reads::ReadSet;
use crate::writes::{Pending, WriteSet};
use crate::{FreshTree, IngestedRun, Notes};

/// Reads and writes that take about a millisecond under latches.
const LARGE_ENTRIES: usize = 2048;

/// Buffers of up to this size serve the next transaction too.
const KEPT_BYTES_MAX: usize = 8 << 10;

/// All that the committer needs of a transaction: what must still be so, and what is to change.
#[derive(Default)]
pub(crate) struct Proposal {
    pub reads: ReadSet,
    /// They must have become reads before it is offered.
    pub assumptions: Vec<Assumption>,
    pub locks: Notes,
    pub writes: WriteSet,
    /// The runs that its writes list above those of each tree, oldest first.
    pub ingested: Vec<(TreeId, IngestedRun)>,
    /// What the log says of those, or of a fresh tree's first runs. Each is an encoded [`crate::Attachment`],
    /// or a part of the change log.
    pub attachments: Vec<Vec<u8>>,
    pub change_log: crate::change_log::ChangeLog,
    /// The tree in which its writes only bring rows back from the runs.
    pub retrieves: Option<TreeId>,
    /// The trees that its writes keep.
    pub attached: Vec<FreshTree>,
    pub dropped_a_tree: bool,
    /// The trees in which it gives a row another key.
    pub rekeyed: Vec<TreeId>,
    pub when_durable: Option<Action>,
    pub request: Request,
    pub goal: Goal,
    /// When it will have waited long enough for before-images to be spilled.
    pub makes_way_until: Option<Instant>,
    /// Where the last fetch found each wanted leaf, which the inner-node cache may not know.
    pub located: Vec<Option<PageId>>,
    pub supplies: Supplies,
    pub(super) outcome: Option<Result<Validated, Obstacle>>,
}

pub(crate) type Action = Box<dyn FnOnce() + Send + Sync>;

/// Whose commit it is.
#[derive(Default)]
pub(crate) struct Request {
    pub age: Age,
    /// 0 for an administrator, or the system.
    pub role: u32,
    pub is_of_system: bool,
    /// See [`crate::Transaction::stay_local`].
    pub is_local: bool,
    /// The other member whose client it belongs to, if it was forwarded.
    pub origin: Option<Member>,
    /// What that member is to find in the redo record, should this one die.
    pub note: SmallVec<[u8; 64]>,
}

/// Whether the writes are to be applied, or only the reads validated.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Goal {
    #[default]
    Check,
    Apply,
}

impl Proposal {
    /// Becomes the default, but keeps small buffers.
    pub fn clear(&mut self) {
        if self.reads.capacity_bytes() + self.writes.capacity_bytes() > KEPT_BYTES_MAX {
            (self.reads, self.writes, self.locks) = Default::default();
        }
        let Self {
            reads,
            assumptions,
            locks,
            writes,
            ingested,
            attachments,
            change_log,
            retrieves,
            attached,
            dropped_a_tree,
            rekeyed,
            when_durable,
            request,
            goal,
            makes_way_until,
            located,
            supplies,
            outcome,
        } = self;
        reads.clear();
        writes.clear();
        locks.clear();
        rekeyed.clear();
        (*assumptions, *ingested, *attachments, *attached, *located) = Default::default();
        (*retrieves, *change_log, *dropped_a_tree, *when_durable, *request) = Default::default();
        (*goal, *makes_way_until, *supplies, *outcome) = Default::default();
    }

    /// The leaves of the reads, and after them those of the writes.
    pub fn wants(&self) -> Vec<Want<'_>> {
        let mut wants = Vec::from_iter(self.reads.wants());
        if self.goal == Goal::Apply {
            wants.extend(self.writes.iter().map(|write| write.want()));
        }
        wants.iter_mut().zip(&self.located).for_each(|(want, &page)| want.near = page);
        wants
    }

    /// Latches those leaves. They are nearly always where they were read.
    #[inline]
    pub fn latch<'a>(&self, forest: &'a Forest) -> Option<Latched<'a>> {
        let keeps_first = self.reads.begins_in_root_tree() && !self.writes.touches(TreeId::ROOT);
        let wants = || self.reads.wants().chain(self.writes.iter().map(|write| write.want()));
        let seen = self.located.is_empty().then(|| self.seen(forest)).flatten();
        match seen {
            Some(seen) => (forest.latch_seen(seen, keeps_first, wants))
                .or_else(|| forest.find_and_latch(&self.wants())),
            None => forest.latch(&self.wants()),
        }
    }

    #[inline]
    fn seen(&self, forest: &Forest) -> Option<Vec<Seen>> {
        let mut seen = Vec::with_capacity(self.reads.len() + self.writes.len());
        self.reads.add_leaves_to(&mut seen)?;
        if self.goal == Goal::Apply {
            self.writes.add_leaves_to(&mut seen, |want| forest.guess(want))?;
        }
        Some(seen)
    }

    /// Each write, after the index of its leaf among [`Self::wants`].
    #[inline]
    pub fn placed_writes(&self) -> impl Iterator<Item = (usize, Pending<'_>)> {
        self.writes.iter().enumerate().map(|(at, write)| (self.reads.len() + at, write))
    }

    #[inline(always)]
    pub fn memory_bytes(&self) -> usize {
        self.reads.memory_bytes()
            + self.writes.memory_bytes()
            + size_of_val(&self.assumptions[..])
            + self.change_log.memory_bytes()
    }

    pub fn is_large(&self) -> bool {
        self.reads.len() + self.writes.len() >= LARGE_ENTRIES
    }

    /// Others are waiting for any commit that changes the catalog or a manifest.
    pub fn is_urgent(&self) -> bool {
        TreeId::FIXED.iter().any(|&tree| self.writes.touches(tree))
    }

    pub fn take_outcome(&mut self) -> Result<Validated, Obstacle> {
        self.outcome.take().expect("the committer has had it")
    }

    /// Gives back what was gathered for it while it was on offer.
    pub fn withdraw(&mut self) {
        self.supplies = Supplies::default();
        self.located.clear();
    }
}
