//! A transaction's *change log*: bytes in which the layer above tells readers of the stream what it has done.
//!
//! It is committed and rolled back with the writes. Each part is one attachment of the commit: the bytes themselves,
//! or runs into which they have *spilled*. No tree lists those, so they last for as long as the stream needs them.

use conclave_runs::{Purpose, RunMeta};
use conclave_runtime::Bug;
use conclave_types::codec;

use crate::commit::Proposal;
use crate::{BulkLoad, Database, IngestedRun, Result, Savepoint, Transaction};

// What begins each kind of part. An [`crate::Attachment`] begins with 0.
const INLINE: u8 = 1;
const SPILLED: u8 = 2;

/// A spilled row's key is its number, and its value a zero and up to so many bytes.
const CHUNK_BYTES: usize = 1900;

/// One part of a committed change log.
#[derive(Debug, PartialEq, Eq)]
pub enum ChangePart<'a> {
    Inline(&'a [u8]),
    /// The first `length` bytes of the [chunks](Self::chunk_in) of the runs' rows. Without any runs, it is *forgone*: the
    /// disks had no room for it, and no reader of change logs can pass it.
    Spilled {
        length: u64,
        runs: Vec<RunMeta>,
    },
}

impl<'a> ChangePart<'a> {
    pub(crate) fn is_one(attachment: &[u8]) -> bool {
        matches!(attachment, [INLINE | SPILLED, ..])
    }

    pub fn decode(attachment: &'a [u8]) -> Option<Self> {
        match attachment.split_first()? {
            (&INLINE, bytes) => Some(Self::Inline(bytes)),
            (&SPILLED, rest) => {
                codec::decode(rest).ok().map(|(length, runs)| Self::Spilled { length, runs })
            }
            _ => None,
        }
    }

    pub fn length(&self) -> u64 {
        match self {
            Self::Inline(bytes) => bytes.len() as u64,
            Self::Spilled { length, .. } => *length,
        }
    }

    pub fn chunk_in(value: &[u8]) -> &[u8] {
        value.get(1..).unwrap_or_default()
    }
}

/// Writes a part of a change log to runs.
pub struct ChangeSpiller {
    load: Option<BulkLoad>,
    chunk: Vec<u8>,
    length: u64,
}

/// What a [`ChangeSpiller`] has written.
#[derive(Clone)]
pub struct SpilledChanges {
    ingested_run: Option<IngestedRun>,
    length: u64,
}

impl ChangeSpiller {
    /// Without a `purpose` it writes nothing, and the part is forgone.
    pub fn new(database: &Database, purpose: Option<Purpose>) -> Self {
        Self {
            load: purpose.map(|it| database.bulk_load_with(None, it)),
            chunk: vec![0],
            length: 0,
        }
    }

    pub async fn write(&mut self, mut bytes: &[u8]) -> Result<()> {
        while let Some(fitting) = bytes.split_off(..1 + CHUNK_BYTES - self.chunk.len()) {
            self.chunk.extend_from_slice(fitting);
            self.end_chunk().await?;
        }
        self.chunk.extend_from_slice(bytes);
        Ok(())
    }

    async fn end_chunk(&mut self) -> Result<()> {
        if let Some(load) = &mut self.load {
            load.push(&self.length.to_be_bytes(), &self.chunk).await?;
        }
        self.length += self.chunk.len() as u64 - 1;
        self.chunk.truncate(1);
        Ok(())
    }

    pub async fn finish(mut self) -> Result<SpilledChanges> {
        self.end_chunk().await?;
        let ingested_run = match self.load {
            Some(load) => Some(load.into_ingested_run().await?),
            None => None,
        };
        Ok(SpilledChanges { ingested_run, length: self.length })
    }
}

impl SpilledChanges {
    fn attachment(&self) -> Vec<u8> {
        let runs =
            Vec::from_iter(self.ingested_run.iter().flat_map(|it| it.runs()).map(|run| &run.meta));
        codec::encode(&(SPILLED, self.length, runs))
    }
}

/// What goes with the parts, which are all the attachments of a transaction that logs changes.
#[derive(Default)]
pub(crate) struct ChangeLog {
    length: u64,
    inline_bytes: usize,
    spills: Vec<SpilledChanges>,
    /// A rollback to a point before one of these leaves at most so many bytes.
    marks: Vec<(Savepoint, u64)>,
}

impl ChangeLog {
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.inline_bytes + size_of_val(&self.marks[..])
    }

    pub fn has_spilled(&self) -> bool {
        !self.spills.is_empty()
    }
}

impl Proposal {
    fn mark_change(&mut self) {
        if self.writes.has_savepoints() {
            self.change_log.marks.push((self.writes.end(), self.change_log.length));
        }
    }

    fn append_spill(&mut self, spilled: SpilledChanges) {
        self.attachments.push(spilled.attachment());
        self.change_log.length += spilled.length;
        self.change_log.spills.push(spilled);
    }

    fn cut_change_log(&mut self, length: u64) {
        let log = &mut self.change_log;
        while log.length > length {
            let mut part = self.attachments.pop().expect("the bytes are in some part");
            let excess = log.length - length;
            if part[0] == INLINE {
                let cut = (part.len() - 1).min(excess as usize);
                part.truncate(part.len() - cut);
                (log.length, log.inline_bytes) = (log.length - cut as u64, log.inline_bytes - cut);
                self.attachments.extend((part.len() > 1).then_some(part));
            } else if let Some(whole) = log.spills.pop_if(|it| it.length <= excess) {
                log.length -= whole.length;
            } else {
                let last = log.spills.last_mut().expect("the part has spilled");
                (last.length, log.length) = (last.length - excess, length);
                self.attachments.push(last.attachment());
            }
        }
    }

    /// For the transaction that commits a bulk transaction's writes.
    pub(crate) fn adopt_change_log(&mut self, bulk_transaction: &Self) {
        self.attachments.extend_from_slice(&bulk_transaction.attachments);
        self.change_log.spills.clone_from(&bulk_transaction.change_log.spills);
    }
}

impl Transaction {
    /// Appends to the change log. It must follow a write, with no savepoint between, and is undone with that.
    pub fn log_change(&mut self, append: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        let proposal = &mut self.attempt.proposal;
        proposal.mark_change();
        let mut part = proposal.attachments.pop_if(|part| part[0] == INLINE).unwrap_or_else(|| {
            let mut part = Vec::with_capacity(512);
            part.push(INLINE);
            part
        });
        let before = part.len();
        append(&mut part);
        proposal.change_log.length += (part.len() - before) as u64;
        proposal.change_log.inline_bytes += part.len() - before;
        proposal.attachments.push(part);
        self.account_for_memory()
    }

    /// The same for what has been written to runs.
    pub fn log_spilled_changes(&mut self, spilled: SpilledChanges) {
        self.attempt.proposal.mark_change();
        self.attempt.proposal.append_spill(spilled);
    }

    /// Whether [`Self::spill_changes`] is due.
    pub fn has_many_changes(&self) -> bool {
        let shared = &self.database.0;
        let limit =
            shared.settings.sort_memory_bytes.max(shared.pages.group().extent_size() as usize);
        self.attempt
            .proposal
            .attachments
            .last()
            .is_some_and(|it| it[0] == INLINE && it.len() > limit)
    }

    pub async fn spill_changes(&mut self, purpose: Option<Purpose>) -> Result<()> {
        self.database.0.runtime.probe("transaction: a change log spilled");
        self.let_go();
        let (proposal, mut spiller) =
            (&mut self.attempt.proposal, ChangeSpiller::new(&self.database, purpose));
        spiller.write(&proposal.attachments.last().expect("it has many changes")[1..]).await?;
        let spilled = spiller.finish().await?;
        proposal.cut_change_log(proposal.change_log.length - spilled.length);
        proposal.append_spill(spilled);
        Ok(())
    }

    pub(crate) fn roll_back_changes(&mut self, savepoint: Savepoint) {
        let proposal = &mut self.attempt.proposal;
        let kept = proposal.change_log.marks.partition_point(|&(point, _)| point <= savepoint);
        let undone = proposal.change_log.marks.drain(kept..).next();
        if let Some((_, length)) =
            undone.filter(|_| !self.database.0.runtime.planted(Bug("ChangesSurviveRollback")))
        {
            proposal.cut_change_log(length);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPILL: &[u8] = b"\x02\x09\x01\x02\x03\x04\x01a\x01z\x06\x01\x07\x08\x05\x0a\x0b";

    #[test]
    fn golden_bytes_of_the_parts() {
        assert_eq!(ChangePart::decode(b"\x01abc"), Some(ChangePart::Inline(b"abc")));
        let Some(ChangePart::Spilled { length: 9, runs }) = ChangePart::decode(SPILL) else {
            panic!("it is no spill")
        };
        assert_eq!(runs[0].id.to_string(), "2.3.0000000000000004");
    }

    #[test]
    fn fuzz_parts() {
        conclave_simulator::fuzz("parts of change logs", &[SPILL], |input| {
            ChangePart::decode(input).map(|_| input.to_vec())
        });
    }
}
