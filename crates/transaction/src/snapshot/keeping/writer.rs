//! Where a commit leaves its before-images.

use std::sync::atomic::Ordering;

use conclave_tree::TreeId;
use conclave_types::codec;

use super::shipping::LogMode;
use super::{Keeping, MOST_INBOXES_BEHIND};
use crate::snapshot::Timestamp;
use crate::snapshot::before_images::Arrival;
use crate::snapshot::logged::{GAP, Logged, WHOLE};

/// A commit logs its before-images only if both they and its rows take at most this part of the longest record.
const RECORD_DIVISOR: usize = 8;

/// Takes one commit's before-images. It must be dropped under that commit's latches.
pub(crate) struct BeforeImageWriter<'a> {
    keeping: &'a Keeping,
    timestamp: Timestamp,
    encoded: Vec<u8>,
    /// The entry for the log, unless there is to be none.
    logged: Option<Vec<u8>>,
}

impl Keeping {
    pub fn before_image_writer(&self, timestamp: Timestamp) -> Option<BeforeImageWriter<'_>> {
        let needed = timestamp.0 >= self.keep_from.load(Ordering::SeqCst);
        needed.then(|| BeforeImageWriter {
            keeping: self,
            timestamp,
            encoded: Vec::with_capacity(256),
            logged: (self.log_mode() == LogMode::Images).then(|| {
                let mut entry = Vec::with_capacity(256);
                entry.push(WHOLE);
                entry
            }),
        })
    }

    /// What a commit that has had no writer must log. It may have had none since a snapshot has been given up.
    pub fn entry_without_writer(&self) -> Vec<u8> {
        if self.log_mode() == LogMode::Gap { vec![GAP] } else { Vec::new() }
    }
}

impl BeforeImageWriter<'_> {
    /// Whether a snapshot may need the rows of `tree`.
    pub fn covers(&self, tree: TreeId) -> bool {
        self.keeping.coverage.load().includes(tree)
    }

    /// Whether a commit that this covers must wait for a spill.
    pub fn lacks_room(&self) -> bool {
        self.keeping.room.is_lacking()
    }

    /// Whether a large one had better.
    pub fn is_crowded(&self) -> bool {
        self.keeping.room.is_crowded()
    }

    pub fn keep(&mut self, tree: TreeId, key: &[u8], old: Option<&[u8]>) {
        if let Some(entry) = &mut self.logged {
            codec::encode_into::<Logged>(&(tree, key, old), entry);
            self.logged.take_if(|it| it.len() > self.keeping.pages.record_limit() / RECORD_DIVISOR);
        }
        self.keep_unlogged(tree, key, old);
    }

    /// For a row that did not exist, and that the log shows as inserted if it does now.
    pub fn keep_absence(&mut self, tree: TreeId, key: &[u8]) {
        self.keep_unlogged(tree, key, None);
    }

    fn keep_unlogged(&mut self, tree: TreeId, key: &[u8], old: Option<&[u8]>) {
        codec::encode_into::<Arrival>(&(self.timestamp, tree, key, old), &mut self.encoded);
        if self.encoded.len() > self.keeping.inbox_bytes() {
            self.hand_in();
        }
    }

    /// Hands all in, and returns what a commit of so many bytes must log. That is mostly nothing.
    pub fn finish(mut self, row_bytes: usize) -> Vec<u8> {
        let (keeping, entry) = (self.keeping, self.logged.take());
        drop(self);
        match (keeping.log_mode(), entry) {
            (LogMode::Nothing, _) => Vec::new(),
            (LogMode::Images, Some(entry))
                if row_bytes <= keeping.pages.record_limit() / RECORD_DIVISOR =>
            {
                entry
            }
            _ => vec![GAP],
        }
    }

    fn hand_in(&mut self) {
        let (keeping, mut inbox) = (self.keeping, self.keeping.inbox.lock());
        inbox.append(&mut self.encoded);
        let bytes = inbox.len();
        drop(inbox);
        if bytes > MOST_INBOXES_BEHIND * keeping.inbox_bytes() {
            keeping.file_arrivals(&mut keeping.state.lock());
        } else if bytes > keeping.inbox_bytes() {
            keeping.inbox_is_full.notify_one();
        }
    }
}

impl Drop for BeforeImageWriter<'_> {
    fn drop(&mut self) {
        self.hand_in();
    }
}
