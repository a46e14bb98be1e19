//! Commits as the logs tell of them.
//!
//! Merge the logs by their commits' positions, as the `stream` crate does, and apply each one's attachments and then its rows.
//! That gives the contents of every tree, as they are stored. Trees come and go as rows too: the registry's say that
//! one exists, and the root tree's that it is kept (`fresh`). So a fresh tree's rows precede the commit that keeps it.
//! Manifests, flushes, compactions, retrievals and scratch trees change no row, and are not told of.

use conclave_pages::{CommitHeader, Entry, Tag};
use conclave_runs::RunMeta;
use conclave_tree::{Row, TreeId};
use conclave_types::codec;
use serde::{Deserialize, Serialize};

use crate::{ChangePart, Error, Result, Transaction};

#[derive(Debug, PartialEq, Eq)]
pub struct LoggedCommit<'a> {
    pub header: CommitHeader,
    pub attachments: Vec<Attachment>,
    pub rows: Vec<Row<'a>>,
    /// Each is for [`ChangePart::decode`].
    pub changes: smallvec::SmallVec<[&'a [u8]; 1]>,
}

/// Changes that did not go through the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attachment {
    /// The entries and tombstones of `runs`, which ascend, take the place of the tree's.
    Runs {
        tree: TreeId,
        runs: Vec<RunMeta>,
        /// Runs with all the rows that they replace or delete, if those are known.
        replaced: Option<Vec<RunMeta>>,
    },
}

impl Transaction {
    /// Sets a row to its value as another cluster has stored it, or deletes it. Any key may be written, and a
    /// long value's pieces are rows like others.
    pub fn replay(&mut self, tree: TreeId, key: &[u8], stored: Option<&[u8]>) -> Result<()> {
        self.stay_local();
        self.write(tree, key, stored)
    }
}

/// The commits of one redo record.
pub fn commits_of(record: &[u8]) -> Result<Vec<LoggedCommit<'_>>> {
    parse(record).ok_or_else(|| Error::Corrupt("a commit in the log is malformed".to_owned()))
}

fn parse(record: &[u8]) -> Option<Vec<LoggedCommit<'_>>> {
    let mut commits = Vec::<LoggedCommit>::new();
    for entry in conclave_pages::entries(record) {
        match (entry, commits.last_mut()) {
            (Entry::Tagged(Tag::COMMIT, bytes), _) => {
                let (header, (attachments, rows, changes)) =
                    (CommitHeader::decode(bytes)?, Default::default());
                commits.push(LoggedCommit { header, attachments, rows, changes });
            }
            (Entry::Tagged(Tag::ATTACHMENT, bytes), commit) if ChangePart::is_one(bytes) => {
                commit?.changes.push(bytes);
            }
            (Entry::Tagged(Tag::ATTACHMENT, bytes), commit) => {
                commit?.attachments.push(codec::decode(bytes).ok()?);
            }
            (Entry::Tagged(Tag::ROWS, bytes), commit) => {
                conclave_tree::append_rows(bytes, &mut commit?.rows)?;
            }
            (Entry::Change(change), Some(commit)) if !change.is_image => {
                conclave_tree::append_rows(change.bytes, &mut commit.rows)?;
            }
            _ => {}
        }
    }
    Some(commits)
}

#[cfg(test)]
mod tests {
    use conclave_tree::Operation;

    use super::*;

    /// Two commits. The first has an attachment of one run, and a row that is part of no page's change.
    #[test]
    fn golden_bytes_of_commits() {
        let attachment = b"\0\x09\x01\x01\x02\x03\x04\x01a\x01z\x06\x01\x07\x08\x05\x0a\x0b\0";
        let record: [&[u8]; 6] = [
            b"\0\x07\x01\x02\x09\x00\x05\0\0",
            &[0, attachment.len() as u8 + 1, 3],
            attachment,
            b"\0\x07\x02\x48\x09\x01\x01k\0",
            b"\0\x07\x01\x02\x09\x01\x05\0\0",
            b"\x0b\x04\x08\x41\x09\x01\x00\x01k\x01v",
        ];
        let record = record.concat();
        let [first, second] = &commits_of(&record).unwrap()[..] else { panic!("there are two") };
        assert!(first.header.position < second.header.position);
        let [Attachment::Runs { tree, runs, replaced: None }] = &first.attachments[..] else {
            panic!("{first:?}")
        };
        assert_eq!(
            (runs[0].id.to_string(), runs[0].digest.entries),
            ("2.3.0000000000000004".into(), 6)
        );
        assert_eq!(codec::encode(&first.attachments[0]), attachment);
        let row = |operation, value| Row { operation, tree: *tree, key: b"k", value, old: None };
        assert_eq!(first.rows, [row(Operation::Delete, &b""[..])]);
        assert_eq!(second.rows, [row(Operation::Insert, b"v")]);
    }

    /// The entries' own framing is fuzzed where it is defined.
    #[test]
    fn fuzz_commits() {
        conclave_simulator::fuzz_codec!(Attachment);
        let header = b"\x01\x02\x09\x00\x05\0\0";
        conclave_simulator::fuzz(
            "commits",
            &[header, b"\x02\x48\x09\x01\x01k\0", b"\x03\0\x09\x01\0\0"],
            |input| {
                input.first()?;
                let record = [&b"\0\x07"[..], header, b"\0", &codec::encode(input)].concat();
                commits_of(&record).ok().map(|_| input.to_vec())
            },
        );
    }
}
