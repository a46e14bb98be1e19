//! Before-images in the log, for the replicas that their member's death leaves without its last ones.
//!
//! They are a tagged entry of their commit: the byte 1, and then each one's tree, key and old value. Those of inserted rows are
//! left out, since the commit's rows tell of them. The byte 0 alone is a *gap*: that commit's are not there.

use std::ops::ControlFlow;

use conclave_pages::{Entry, Tag};
use conclave_tree::{Operation, TreeId};
use conclave_types::codec;

use super::Timestamp;
use super::before_images::Arrival;
use crate::commits_of;

pub(super) const WHOLE: u8 = 1;
pub(super) const GAP: u8 = 0;

const TAIL_BYTES_MAX: usize = 128 << 20;

pub(super) type Logged<'a> = (TreeId, &'a [u8], Option<&'a [u8]>);

/// The before-images of some records.
pub(super) struct LogTail {
    /// Of encoded [`Arrival`]s.
    pub batches: Vec<Vec<u8>>,
    pub latest: Timestamp,
    batch_bytes: usize,
}

impl LogTail {
    pub fn new(batch_bytes: usize) -> Self {
        Self { batches: Vec::new(), latest: Timestamp(0), batch_bytes }
    }

    /// Breaks at a gap, or if there are too many.
    pub fn add(&mut self, record: &[u8]) -> ControlFlow<()> {
        match self.try_add(record) {
            Some(()) if self.batches.len() * self.batch_bytes <= TAIL_BYTES_MAX => {
                ControlFlow::Continue(())
            }
            _ => ControlFlow::Break(()),
        }
    }

    fn try_add(&mut self, record: &[u8]) -> Option<()> {
        let (mut commits, mut commit) = (commits_of(record).ok()?.into_iter(), None);
        for entry in conclave_pages::entries(record) {
            match entry {
                Entry::Tagged(Tag::COMMIT, _) => commit = commits.next(),
                Entry::Tagged(Tag::BEFORE_IMAGES, bytes) => {
                    let (commit, mut rest) = (commit.as_ref()?, bytes.strip_prefix(&[WHOLE])?);
                    let timestamp = Timestamp(commit.header.position.timestamp);
                    while !rest.is_empty() {
                        let image;
                        (image, rest) = codec::decode_prefix(rest).ok()?;
                        self.push(timestamp, image);
                    }
                    for row in commit.rows.iter().filter(|it| it.operation == Operation::Insert) {
                        self.push(timestamp, (row.tree, row.key, None));
                    }
                }
                _ => {}
            }
        }
        Some(())
    }

    fn push(&mut self, timestamp: Timestamp, (tree, key, old): Logged) {
        if self.batches.last().is_none_or(|it| it.len() >= self.batch_bytes) {
            self.batches.push(Vec::new());
        }
        let batch = self.batches.last_mut().expect("there is one");
        codec::encode_into::<Arrival>(&(timestamp, tree, key, old), batch);
        self.latest = self.latest.max(timestamp);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: &[u8] = b"\0\x07\x01\x02\x09\x00\x05\0\0";

    /// A commit at timestamp 9 has replaced the value `o` of `j`, and inserted `k`.
    #[test]
    fn golden_bytes_of_logged_before_images() {
        let (images, insert) =
            (b"\0\x09\x05\x01\x09\x01\x01j\x01\x01o", b"\x0b\x04\x08\x41\x09\x01\x00\x01k\x01v");
        let mut tail = LogTail::new(100);
        assert!(tail.add(&[HEADER, images, insert].concat()).is_continue());
        assert_eq!(tail.batches, [b"\x09\x09\x01\x01j\x01\x01o\x09\x09\x01\x01k\0"]);
        assert!(tail.add(&[HEADER, b"\0\x02\x05\0", insert].concat()).is_break());
    }

    #[test]
    fn fuzz_logged_before_images() {
        conclave_simulator::fuzz("before-images", &[b"\x01\x09\x01\x01j\x01\x01o"], |input| {
            let entry = codec::encode(&[&[5], input].concat());
            LogTail::new(100).try_add(&[HEADER, b"\0", &entry].concat()).map(|()| input.to_vec())
        });
    }
}
