//! Finding and mending damaged copies in a ring, while it is being written.
//!
//! Each block is mended by its only writer: the directory by the control node, and all else by the
//! member whose ring it is. That member holds its log short of a place while it rewrites it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use conclave_mesh::Channel;
use conclave_storage::DiskGroup;
use conclave_types::{BLOCK_SIZE, DiskId, NodeId, codec};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::block::{self, Header};
use crate::log::Log;
use crate::ring::{Track, node_of_file};
use crate::{Error, Redo, registrar};

/// The most places that are read at once.
const PIECE_BLOCKS: u64 = 256;

/// Counts blocks of one ring.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flaws {
    pub checked: u64,
    /// Those that had a bad copy.
    pub damaged: u64,
    /// Those of them that could not be mended. They matter until the next checkpoint has ended.
    pub beyond_repair: u64,
    /// Whether the ring's writer, which may be another member, could not read some copy.
    pub missed_copies: bool,
    /// If so, the disks that it has left out. The cluster may have yet to hear of them.
    pub unchecked_disks: Vec<DiskId>,
}

impl Redo {
    /// Checks some `bytes` of `node`'s file. Without `repair`, only what a recovery would need now is
    /// looked at. Of a node that is not a member that is the directory: its logs are about to be retired.
    pub async fn check(
        &self,
        node: NodeId,
        bytes: Range<u64>,
        repair: bool,
    ) -> Result<Flaws, Error> {
        let membership = &self.0.membership;
        let mut flaws = Flaws::default();
        if let Some(&member) = membership.view().members.iter().find(|it| it.node == node) {
            let request = codec::encode(&(&bytes, repair));
            if let Ok(reply) = membership.mesh().call(member, Channel::RedoCheck, &request).await {
                let reply: Result<Flaws, Error> =
                    codec::decode(&reply).expect("members speak one protocol");
                flaws =
                    reply.or_else(
                        |error| if error == Error::Evicted { Ok(flaws) } else { Err(error) },
                    )?;
            }
        }
        if bytes.start == 0 {
            flaws.damaged += u64::from(registrar::check(membership, node, repair).await?);
        }
        Ok(flaws)
    }

    /// What a resync has set aside would stop a later recovery, but its writers may know better until
    /// they die. So it is not left to the scrub.
    pub(crate) async fn mend_after_resyncs(self) {
        while let Ok(name) = self.0.group.next_file_in_doubt().await {
            let Some(node) = node_of_file(&name) else { continue };
            self.0.runtime.probe("redo: a ring is mended after a resync");
            if let Err(error) = self.check(node, 0..u64::MAX, true).await {
                tracing::warn!(%node, %error, "cannot mend a redo log after a resync");
            }
        }
    }

    pub(crate) fn serve_checks(&self) {
        let (log, turns) = (self.0.log.clone(), Arc::new(tokio::sync::Mutex::new(())));
        let group = self.0.group.clone();
        self.0.membership.mesh().serve_calls(Channel::RedoCheck, move |_, request| {
            let (log, group, turns) = (log.clone(), group.clone(), turns.clone());
            let (bytes, repair) = codec::decode(&request).expect("members speak one protocol");
            async move {
                let _turn = turns.lock().await;
                codec::encode(&log.check(&group, bytes, repair).await)
            }
        });
    }
}

/// One place in the ring, as the log stood at some moment.
#[derive(Clone, Copy)]
struct Place {
    /// The next block that will be written there.
    next: u64,
    /// The block that it holds, if that is a part of this log that has not been cut.
    needed: Option<u64>,
}

/// What to make of the copies of one place.
#[derive(Default)]
struct Verdict {
    is_damaged: bool,
    /// What to write to all of them.
    remedy: Option<Bytes>,
}

impl Log {
    async fn check(
        &self,
        group: &DiskGroup,
        bytes: Range<u64>,
        repair: bool,
    ) -> Result<Flaws, Error> {
        let (outset, mut flaws) = (group.outset().await?, Flaws::default());
        if bytes.start == 0 {
            flaws.damaged += u64::from(self.check_cut_mark(repair).await?);
        }
        let places = self.ring.places_in(bytes);
        for first in places.clone().step_by(PIECE_BLOCKS as usize) {
            self.check_piece(first..places.end.min(first + PIECE_BLOCKS), repair, &mut flaws)
                .await?;
        }
        if flaws.missed_copies {
            flaws.unchecked_disks = group.disks_left_out_since(&outset).await?;
        }
        Ok(flaws)
    }

    async fn check_piece(
        &self,
        piece: Range<u64>,
        repair: bool,
        flaws: &mut Flaws,
    ) -> Result<(), Error> {
        let places = self.places_at_rest(piece.clone(), repair);
        if places.iter().all(Option::is_none) {
            return Ok(());
        }
        let copies = self.ring.read_places(piece).await?;
        flaws.missed_copies |= !copies.complete;
        let (untaken, mut remedies) = (self.untaken(), Vec::new());
        for (place, start) in places.into_iter().zip((0..).step_by(BLOCK_SIZE)) {
            // The log may have reached it during the read.
            let Some(place) = place.filter(|place| place.next >= untaken) else { continue };
            let blocks = copies.current.iter().map(|copy| copy.slice(start..start + BLOCK_SIZE));
            let verdict = self.judge(place, blocks.collect(), copies.complete);
            flaws.checked += 1;
            flaws.damaged += u64::from(verdict.is_damaged);
            flaws.beyond_repair += u64::from(verdict.is_damaged && verdict.remedy.is_none());
            remedies.extend(verdict.remedy.filter(|_| repair).map(|block| (place.next, block)));
        }
        self.mend(remedies).await
    }

    /// Leaves out those that are being written, and those that nothing has been written to yet.
    fn places_at_rest(&self, places: Range<u64>, even_unneeded: bool) -> Vec<Option<Place>> {
        let (cut, settled) = (self.span().start.block(), self.settled_blocks());
        let (untaken, size) = (self.untaken(), self.ring.blocks);
        let filled = untaken + self.settings.fillers_ahead_bytes / BLOCK_SIZE as u64;
        let at_rest = |place: u64| {
            let next = untaken + (place + size - untaken % size) % size;
            let last = next.checked_sub(size);
            let needed = last.filter(|&last| last >= cut);
            let is_at_rest = last.map_or(next <= filled, |last| last < settled);
            (is_at_rest && (even_unneeded || needed.is_some())).then_some(Place { next, needed })
        };
        places.map(at_rest).collect()
    }

    fn judge(&self, place: Place, copies: Vec<Bytes>, is_complete: bool) -> Verdict {
        let label =
            |copy: &Bytes| Header::read(copy, self.me.node).map(|it| (it.number, it.member));
        let revived = Vec::from_iter(copies.iter().map(block::revived));
        if let Some(number) = place.needed {
            let right = revived.iter().find(|copy| label(copy) == Some((number, self.me)));
            let is_damaged = copies.iter().any(|copy| Some(copy) != right);
            return Verdict { is_damaged, remedy: right.filter(|_| is_damaged).cloned() };
        }
        // An earlier life's log may still need this place, and a copy that is away may be its best.
        // Sound copies may differ: a life can end between two of them.
        let is_sound = |copy: &Bytes| block::is_filler(copy, self.me.node) || label(copy).is_some();
        let is_zeros = |copy: &Bytes| copy.iter().all(|&byte| byte == 0);
        let is_unfilled = place.next < self.ring.blocks && copies.iter().all(is_zeros);
        if !is_complete || is_unfilled || copies.iter().all(is_sound) {
            return Verdict::default();
        }
        let newest =
            revived.iter().filter(|copy| label(copy).is_some()).max_by_key(|copy| label(copy));
        Verdict {
            is_damaged: copies.iter().any(|copy| !is_sound(copy) && !is_zeros(copy)),
            remedy: Some(newest.cloned().unwrap_or_else(|| block::filler(self.me.node).into())),
        }
    }

    /// Writes each block where the given one will go, unless the log has got there already.
    async fn mend(&self, mut remedies: Vec<(u64, Bytes)>) -> Result<(), Error> {
        {
            let mut appended = self.appended.lock();
            remedies.retain(|(next, _)| *next >= appended.tail.first());
            let Some(nearest) = remedies.iter().map(|(next, _)| *next).min() else { return Ok(()) };
            appended.held_at = Some(nearest);
        }
        self.runtime.probe("redo: damaged copies are mended");
        // Only an eviction fails a write, and the log then writes no more.
        try_join_all(
            remedies.into_iter().map(|(next, block)| self.ring.write(Track::Ring, next, block)),
        )
        .await?;
        self.appended.lock().held_at = None;
        self.work.notify_one();
        Ok(())
    }

    fn untaken(&self) -> u64 {
        self.appended.lock().tail.first()
    }
}
