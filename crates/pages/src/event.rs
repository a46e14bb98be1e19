//! What the simulator's checkers are shown.

use conclave_redo::Lsn;
use conclave_types::{Epoch, Member};

use crate::page::{Mode, PageId, Version};

/// The type that is given to [`conclave_runtime::Runtime::observe`].
#[derive(Clone, Debug)]
pub struct Observation {
    pub member: Member,
    pub event: Event,
}

#[derive(Clone, Debug)]
pub enum Event {
    /// The member has entered a generation.
    Adopted { generation: Epoch, members: Vec<Member> },
    /// What the member's latches may do with the page has changed.
    Access { page: PageId, access: Option<Mode>, version: Version },
    /// The page reached `version` through a record that ends at `position`.
    Changed { page: PageId, version: Version, position: Lsn },
    /// A copy of the page went to a disk or a peer, when the member's log was durable to `durable`.
    Left { page: PageId, version: Version, durable: Lsn },
    /// A disk write of the page, on behalf of `owner`, began or ended.
    Writing { page: PageId, owner: Member, is_in_flight: bool },
    /// Such a write is waited for no longer, or has ended since.
    Straggling { page: PageId, is_in_flight: bool },
    /// This version of the page is on every mirror, or else the page has been given up for lost.
    Stored { page: PageId, version: Version },
    /// The records of `log` that end at or before `end` are about to be discarded.
    Cut { log: Member, end: Lsn },
}
