//! Trees that nobody has written since the cut.
//!
//! Each read of a snapshot ends with a question to every member. If those keep finding nothing, one
//! question about the whole tree stands for all the reads that were made before it was asked. The first
//! change anywhere in the tree ends that.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use conclave_runtime::Instant;
use conclave_tree::TreeId;
use conclave_types::HashMap;
use parking_lot::Mutex;

use super::{Question, Snapshot};
use crate::{KeyRange, Result};

/// So many reads ask for themselves. A short reader of a busy tree should not fetch all its changes.
const READS_BEFORE_SHARING: u64 = 4;
/// A tree that is written at any rate that matters shows it within this time.
const QUIET_BEFORE_KEEPING: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct QuietTrees(Mutex<HashMap<TreeId, Arc<Quiet>>>);

struct Quiet {
    first_read_at: Instant,
    reads: AtomicU64,
    has_changed: AtomicBool,
    has_lasted: AtomicBool,
    /// How many questions have been begun, and the last that has found nothing.
    asked: AtomicU64,
    answered: tokio::sync::Mutex<u64>,
}

impl Snapshot {
    fn quiet(&self, tree: TreeId) -> Arc<Quiet> {
        let new = || {
            let (reads, has_changed, has_lasted, asked, answered) = Default::default();
            let first_read_at = self.runtime.now();
            Arc::new(Quiet { first_read_at, reads, has_changed, has_lasted, asked, answered })
        };
        self.quiet_trees.0.lock().entry(tree).or_insert_with(new).clone()
    }

    /// True only if no row of `tree` was changed between the cut and this call.
    pub(super) async fn is_untouched(&self, tree: TreeId) -> bool {
        let quiet = self.quiet(tree);
        if quiet.reads.fetch_add(1, SeqCst) < READS_BEFORE_SHARING || quiet.has_changed.load(SeqCst)
        {
            return false;
        }
        let too_early = quiet.asked.load(SeqCst);
        let mut answered = quiet.answered.lock().await;
        let is_hasty =
            *answered > 0 && self.runtime.planted(conclave_runtime::Bug("QuietTreeStaysQuiet"));
        if *answered > too_early || is_hasty {
            self.runtime.probe("snapshot: one question stood for several reads");
            return true;
        } else if quiet.has_changed.load(SeqCst) {
            return false;
        }
        let (number, asked_at) = (quiet.asked.fetch_add(1, SeqCst) + 1, self.runtime.now());
        // After an error each read asks for itself, and so meets it only if it matters.
        match self.has_before_images(tree).await {
            Ok(false) => {
                *answered = number;
                quiet
                    .has_lasted
                    .store(asked_at - quiet.first_read_at >= QUIET_BEFORE_KEEPING, SeqCst);
                true
            }
            _ => {
                self.note_change(tree);
                false
            }
        }
    }

    pub async fn has_before_images(&self, tree: TreeId) -> Result<bool> {
        let question = Question { tree, range: &KeyRange::all(), keys: &[], is_paged: true };
        let (changed, end) = self.earliest_before_images(question).await?;
        Ok(!changed.is_empty() || end != question.range.high)
    }

    pub fn note_change(&self, tree: TreeId) {
        self.quiet(tree).has_changed.store(true, SeqCst);
    }

    pub fn has_seen_change(&self, tree: TreeId) -> bool {
        self.quiet(tree).has_changed.load(SeqCst)
    }

    /// Whether the tree's leaves may as well be cached here, since no writer would have to recall them.
    pub fn has_stayed_quiet(&self, tree: TreeId) -> bool {
        let quiet = self.quiet(tree);
        quiet.has_lasted.load(SeqCst) && !quiet.has_changed.load(SeqCst)
    }
}
