//! Counts for operators and benchmarks.

use std::sync::atomic::{AtomicU64, Ordering};

#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

macro_rules! counters {
    ($($(#[$attribute:meta])* $name:ident,)*) => {
        #[derive(Default)]
        pub(crate) struct Counters {
            $(pub $name: Counter,)*
        }

        /// What one incarnation has done so far, and its present state.
        #[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
        pub struct Statistics {
            /// Pages that the cache has room for.
            pub cache_capacity: u64,
            pub cached_pages: u64,
            /// Bytes of this instance's log that are not yet covered by a checkpoint.
            pub redo_bytes: u64,
            pub redo_capacity: u64,
            /// Group commits.
            pub redo_writes: u64,
            /// Whether some pages may be blocked by a change of members.
            pub is_recovering: bool,
            $($(#[$attribute])* pub $name: u64,)*
        }

        impl Counters {
            /// The counts, with zeros for the present state.
            pub fn read(&self) -> Statistics {
                Statistics { $($name: self.$name.get(),)* ..Statistics::default() }
            }
        }
    };
}

counters! {
    /// Locks asked of the directory: the misses.
    lock_requests,
    /// Pages received from another cache.
    transfers_in,
    /// Pages sent to another cache.
    transfers_out,
    /// Those of them that were sent as a lock alone, because the receiver had a warm spare copy.
    lock_only_transfers_out,
    /// Those of them that had come from another cache only just before.
    #[serde(skip)]
    contended_transfers_out,
    /// Bytes of another instance's log that were read as its warm spare.
    followed_bytes,
    /// Copies borrowed from another cache or from disk.
    borrowed_pages,
    pages_read,
    pages_written,
    /// Writes to the data file, each of one or more neighbouring pages.
    disk_writes,
    /// Pages that were written to another pair, since their own was slow.
    #[serde(skip)]
    offloaded_pages,
    evicted_pages,
    /// Pages with a damaged copy that was replaced from its mirror.
    repaired_pages,
    /// Lost pages that were rebuilt from the logs.
    rebuilt_pages,
    /// Bytes of logs read for recovery.
    scanned_bytes,
    /// Bytes of logs read ahead of one.
    read_ahead_bytes,
    /// Checkpoint rounds completed.
    checkpoints,
}
