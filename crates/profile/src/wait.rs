//! The things on which a request spends its time.

use std::ops::{Index, IndexMut};

use conclave_pages::Delay;
use serde::{Deserialize, Serialize};

macro_rules! waits {
    ($($(#[$attribute:meta])* $wait:ident $name:literal,)*) => {
        /// What a request is doing. At each instant it is exactly one of these.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Wait {
            $($(#[$attribute])* $wait,)*
        }

        impl Wait {
            pub const ALL: &[Self] = &[$(Self::$wait,)*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$wait => $name,)*
                }
            }
        }
    };
}

waits! {
    /// Running, or kept from it by a latch or by the operating system.
    Processor "processor",
    /// Able to run, and waiting for a thread.
    ProcessorQueue "processor_queue",
    /// In the hub's queue of forwarded work.
    HubQueue "hub_queue",
    /// From sending the transaction to the hub until its reply.
    Forwarding "forwarding",
    /// For the log to be durable.
    Redo "redo_flush",
    /// For a page's lock, or for the page to come from another cache.
    PageTransfer "page_transfer",
    DiskRead "disk_read",
    /// For pages or for an outcome, while the members changed or a dead one's log was read.
    Recovery "recovery",
    /// For room in the log, or for free pages.
    Space "space",
    RowQueue "row_queue",
    /// For another transaction's turn, or backing off after conflicts.
    Conflict "conflict",
    /// For a snapshot to be taken or read.
    Snapshot "snapshot",
    /// For the vote disks to confirm that the instance is still a member.
    Membership "membership",
    /// For a table that is being loaded or indexed.
    HeldTable "held_table",
    /// For the client to take results, or to send the data of a copy.
    Client "client",
    Other "other",
}

impl From<Delay> for Wait {
    fn from(delay: Delay) -> Self {
        match delay {
            Delay::Transfer => Self::PageTransfer,
            Delay::Disk => Self::DiskRead,
            Delay::Recovery => Self::Recovery,
        }
    }
}

/// A number for each [`Wait`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerWait([u64; Wait::ALL.len()]);

impl PerWait {
    pub fn iter(&self) -> impl Iterator<Item = (Wait, u64)> + use<> {
        Wait::ALL.iter().copied().zip(self.0)
    }

    pub fn total(&self) -> u64 {
        self.0.iter().sum()
    }

    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] + other.0[index]))
    }

    #[must_use]
    pub fn since(self, earlier: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index].saturating_sub(earlier.0[index])))
    }
}

impl Index<Wait> for PerWait {
    type Output = u64;

    fn index(&self, wait: Wait) -> &u64 {
        &self.0[wait as usize]
    }
}

impl IndexMut<Wait> for PerWait {
    fn index_mut(&mut self, wait: Wait) -> &mut u64 {
        &mut self.0[wait as usize]
    }
}
