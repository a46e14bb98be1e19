//! The metadata log, which has a copy on each vote disk.
//!
//! The metadata has two halves. The one in use starts with a checkpoint, which frames of records follow;
//! the next checkpoint goes to the start of the other half. One frame is written at a time, so only the last
//! can be torn. A checkpoint holds nothing that the log before it does not, so a torn one is passed over.
//!
//! The place after a frame holds a filler before the frame is written, and once a checkpoint is durable a
//! filler strikes out the one in the other half. Each control node begins with a checkpoint of its own, so
//! no place in a log is ever written with two different frames. `read` relies on all three.

mod read;

use std::sync::Arc;

use bytes::Bytes;
use conclave_cluster::{LogEnd, Need, View};
use conclave_disk::Priority;
use conclave_types::{BLOCK_SIZE, Epoch, codec};

pub(super) use self::read::{End, Found, read};
use crate::Error;
use crate::metadata::catalog::{Catalog, Contents, Record};
use crate::metadata::frame::{self, CheckpointId};
use crate::metadata::layout::Halves;
use crate::metadata::map::Sequence;
use crate::mirror::Payload;
use crate::node::Node;

/// How far beyond a frame fillers are written, when it needs some.
const FILLERS_AHEAD: u64 = 16 * BLOCK;
const BLOCK: u64 = BLOCK_SIZE as u64;

/// So many requests of a large checkpoint are under way to a disk at once.
const SPANS_AT_ONCE: usize = 16;

pub(crate) struct Log {
    node: Arc<Node>,
    pub(super) halves: Halves,
    checkpoint: CheckpointId,
    /// Where in its half the checkpoint ends, and where the log does.
    checkpoint_end: u64,
    end: u64,
    /// The places from `end` up to here hold fillers.
    filled: u64,
    /// Of the checkpoint and of the records since.
    pub(super) payload_bytes: u64,
}

impl Log {
    /// It is between halves, and about to write `checkpoint`.
    fn new(node: &Arc<Node>, halves: Halves, checkpoint: CheckpointId) -> Self {
        let (checkpoint_end, end, filled, payload_bytes) = Default::default();
        Self { node: node.clone(), halves, checkpoint, checkpoint_end, end, filled, payload_bytes }
    }

    pub async fn format(node: &Arc<Node>, halves: Halves) -> Result<(), Error> {
        let view = node.disks.view()?;
        let first = CheckpointId { epoch: view.epoch, number: 0 };
        let contents = Contents::first(!node.runtime.planted(crate::metadata::sums::OLD_SUMS));
        Self::new(node, halves, first).checkpoint(contents.encode()).await
    }

    /// Reads the log, and starts a new one. Every earlier control node was fenced by `in_control_since`.
    pub(super) async fn recover(
        node: &Arc<Node>,
        halves: &Halves,
        in_control_since: Epoch,
    ) -> Result<(Self, Catalog), Error> {
        let Found { checkpoint, catalog, frames, is_flawed, .. } = loop {
            let view = node.disks.catch_up().await?;
            let found = read(node, halves, &view, Some(in_control_since)).await;
            match found.and_then(|found| accept(node, found)) {
                Err(damage @ Error::Damaged(_)) => await_vote_disks(node, &view, damage).await?,
                outcome => break outcome?,
            }
        };
        node.runtime.probe("storage: step log read");
        let mut log = Self::new(node, halves.clone(), checkpoint.next(node.disks.view()?.epoch));
        // This half is all that is left if the next checkpoint tears.
        if is_flawed {
            node.runtime.probe("storage: the copies of the metadata log were made equal");
            let whole = [frames, frame::filler(node.root.salt, checkpoint)].concat();
            log.write(checkpoint.half(), 0, whole.into()).await?;
        }
        log.checkpoint(catalog.contents().encode()).await?;
        Ok((log, catalog))
    }

    /// The metadata must grow before its contents outgrow this. The rest of a half is left for the log,
    /// and for what shrinking and writing files adds, which must work in a full disk group too.
    pub(super) fn contents_limit(&self) -> u64 {
        self.halves.size() / 4
    }

    /// Makes `records` durable. They follow record `after`.
    pub(super) async fn append(
        &mut self,
        after: Sequence,
        records: &[Record],
    ) -> Result<(), Error> {
        let payload = codec::encode(&(after, records));
        self.write_frame(&payload).await?;
        // Damage to such a frame looks like a tear, unless another follows it.
        if frame::can_tear(payload.len()) {
            let last = Sequence(after.0 + records.len() as u64);
            self.write_frame(&codec::encode(&(last, &records[..0]))).await?;
        }
        Ok(())
    }

    /// A large checkpoint waits for as much log, so that a record's cost does not grow with the catalog.
    pub(super) fn wants_checkpoint(&self) -> bool {
        let due = self.node.settings.checkpoint_after_bytes.max(self.checkpoint_end);
        self.is_between_halves() || self.end - self.checkpoint_end >= due.min(self.contents_limit())
    }

    /// A checkpoint has failed, as on eviction. Whoever has the log next must repeat that one.
    fn is_between_halves(&self) -> bool {
        self.end == 0
    }

    /// Starts the other half with `contents`: the encoding of all that has been appended.
    pub(super) async fn checkpoint(&mut self, contents: Vec<u8>) -> Result<(), Error> {
        if !self.is_between_halves() {
            self.checkpoint = self.checkpoint.next(self.checkpoint.epoch);
        }
        let (frame, filler) = (self.encode(&contents), self.encode(&[]));
        let end = frame.len() as u64;
        (self.end, self.filled) = (0, end);
        let start = [frame, self.fillers_beyond(end)].concat();
        self.write(self.checkpoint.half(), 0, start.into()).await?;
        self.node.runtime.probe("storage: step checkpoint written");
        self.write(1 - self.checkpoint.half(), 0, filler).await?;
        (self.checkpoint_end, self.end, self.payload_bytes) = (end, end, contents.len() as u64);
        Ok(())
    }

    /// What to write where the fillers now end, so that they reach beyond `end`.
    fn fillers_beyond(&mut self, end: u64) -> Bytes {
        assert!(end < self.halves.size(), "the metadata log has outgrown its half");
        let before =
            std::mem::replace(&mut self.filled, self.halves.size().min(end + FILLERS_AHEAD));
        self.encode(&[]).repeat(((self.filled - before) / BLOCK) as usize).into()
    }

    async fn write_frame(&mut self, payload: &[u8]) -> Result<(), Error> {
        let (frame, half, filled) = (self.encode(payload), self.checkpoint.half(), self.filled);
        let end = self.end + frame.len() as u64;
        if filled <= end {
            let fillers = self.fillers_beyond(end);
            self.write(half, filled, fillers).await?;
        }
        self.write(half, self.end, frame).await?;
        self.end = end;
        self.payload_bytes += payload.len() as u64;
        Ok(())
    }

    fn encode(&self, payload: &[u8]) -> Bytes {
        frame::encode(self.node.root.salt, self.checkpoint, payload)
    }

    async fn write(&self, half: u64, offset: u64, mut data: Bytes) -> Result<(), Error> {
        let disks = &self.node.disks;
        for spans in
            self.halves.spans(half, offset..offset + data.len() as u64).chunks(SPANS_AT_ONCE)
        {
            let mut puts = Vec::new();
            for span in spans {
                puts.extend(disks.puts(span, Payload::Data(data.split_to(span.len()))));
            }
            let write =
                |puts: Vec<_>| async move { disks.write_metadata(&puts, Priority::Redo).await };
            disks.on_a_quorum((&puts, true), write).await?;
        }
        Ok(())
    }
}

/// Takes a log whose end is certain, or whose end the operator has given up.
fn accept(node: &Node, found: Found) -> Result<Found, Error> {
    let last = found.catalog.contents().sequence;
    let CheckpointId { epoch, number } = found.checkpoint;
    let end = LogEnd::new(format!("metadata-{epoch}.{number}"), last.0);
    let is_given_up = node.membership.settings().given_up_log_ends.contains(&end);
    match found.end {
        End::Certain => Ok(found),
        End::InDoubt if is_given_up => {
            tracing::error!(%last, "whatever followed this record of the metadata is given up");
            Ok(found)
        }
        End::InDoubt => {
            node.runtime.probe("storage: the end of the metadata is in doubt");
            Err(Error::Damaged(format!(
                "too few vote disks can tell whether its log ends at record {last}; see {}",
                end.flag()
            )))
        }
        End::Broken => {
            Err(Error::Damaged(format!("no copy of the log is whole after record {last}")))
        }
    }
}

/// Waits for the next view, unless no vote disk is left to return. An error would stop every instance,
/// and none would be there to take that disk back.
async fn await_vote_disks(node: &Node, view: &View, damage: Error) -> Result<(), Error> {
    let away = Vec::from_iter(view.vote_disks().filter(|disk| !view.disks[disk].in_group()));
    if away.is_empty() && node.membership.view().epoch == view.epoch {
        return Err(damage);
    }
    tracing::warn!(%damage, ?away, "waiting for the vote disks that are away");
    node.runtime.probe("storage: a takeover waited for a vote disk");
    let _waiting = node.membership.note_wait(Need::SoundLog, away);
    node.disks.view_when(|later| later.epoch > view.epoch).await.map(drop)
}

#[cfg(test)]
mod tests {
    use conclave_simulator::simulate;

    use super::*;
    use crate::metadata::layout::Root;
    use crate::testing::{self, Shape};

    /// A resync gives the log up when its checkpoint fails, and a record may be waiting.
    #[test]
    fn a_checkpoint_that_an_eviction_has_failed_comes_before_the_next_record() {
        simulate(0..1, |world| async move {
            let cluster = testing::start(&world, Shape::new(2, 4), testing::settings()).await;
            let life = cluster.next_life(1).await;
            let (node, view) = (life.layers.node(), life.membership.view());
            let (_, halves) = Root::decode(&view.storage_root).unwrap();
            let (mut log, catalog) = Log::recover(node, &halves, view.epoch).await.unwrap();
            let contents = codec::encode(catalog.contents());
            let next = log.checkpoint.number + 1;
            life.membership.leave().await;
            cluster.next_life(1).await;
            for _ in 0..2 {
                assert_eq!(log.checkpoint(contents.clone()).await, Err(Error::Evicted));
                assert!(log.wants_checkpoint(), "a record would be appended to no checkpoint");
                assert!(log.checkpoint.number == next, "the half in use would be overwritten");
            }
        });
    }
}
