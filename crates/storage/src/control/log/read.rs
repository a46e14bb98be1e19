//! Reading the metadata log from the vote disks, and finding where it ends.
//!
//! A copy *denies* a frame if it has the log's checkpoint at the start of its half, and that checkpoint's
//! filler in the frame's place. A disk that tells the truth, and has missed no write, does so only if nothing
//! after that point has taken effect. So the log ends where two failure groups deny the next frame.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bytes::Bytes;
use conclave_cluster::View;
use conclave_disk::Priority;
use conclave_runtime::Bug;
use conclave_types::{BLOCK_SIZE, DiskId, Epoch, codec};
use futures::future::try_join_all;

use crate::Error;
use crate::metadata::catalog::{Catalog, Contents, Record};
use crate::metadata::frame::{CheckpointId, Header};
use crate::metadata::layout::Halves;
use crate::metadata::map::Sequence;
use crate::node::Node;
use crate::register::span_of;

/// How much is read at a time, and how far past its end a log is searched for signs of damage.
const READ_STEP: usize = 256 << 10;

/// A checkpoint, and the frames after it that some copy has whole.
pub(in crate::control) struct Found {
    pub checkpoint: CheckpointId,
    pub catalog: Catalog,
    pub frames: Bytes,
    /// Whether some copy that should have them lacks one, or does not deny the next.
    pub is_flawed: bool,
    pub end: End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::control) enum End {
    Certain,
    /// Too few copies deny the next frame.
    InDoubt,
    /// The next frame is whole on no copy, and others follow it.
    Broken,
}

/// Finds the log whose end is certain, or else the newest. It changes nothing.
///
/// A disk that is catching up may supply frames. It may also deny one if it left in `unwritten_since` or later.
/// It fails with [`Error::Unreadable`] if there is doubt, and a disk of the group has not answered.
pub(in crate::control) async fn read(
    node: &Node,
    halves: &Halves,
    view: &View,
    unwritten_since: Option<Epoch>,
) -> Result<Found, Error> {
    let vote_slots = view.vote_slots();
    let copies = vote_slots.iter().filter_map(|vote_slot| {
        let disk = &view.disks[&vote_slot.disk];
        let has_missed_nothing = (disk.behind.zip(unwritten_since))
            .is_some_and(|(behind, since)| behind.since >= since && !behind.rolled_back);
        let is_stale = view.stale_vote_slots.contains(&vote_slot.disk)
            && !node.runtime.planted(Bug("SuspendedMetadataDenies"));
        let may_deny = (vote_slot.online || has_missed_nothing) && !is_stale
            || node.runtime.planted(Bug("StaleMetadataDenies"));
        let is_read = vote_slot.online || disk.in_group() && unwritten_since.is_some() && !is_stale;
        is_read.then(|| Copy {
            disk: vote_slot.disk,
            group: vote_slot.group,
            may_deny,
            bytes: Vec::new(),
        })
    });
    let (copies, groups_needed) = (Vec::from_iter(copies), node.disks.groups_needed(view, true));
    let half = |number| Half { node, halves, number, copies: copies.clone(), groups_needed };
    let mut both = [0, 1].map(half);
    try_join_all(both.iter_mut().map(|half| half.read_up_to(BLOCK_SIZE))).await?;
    let checkpoints = both.iter().flat_map(|half| {
        let headers = half.copies.iter().filter_map(|copy| half.header(copy, 0));
        headers.filter(|it| !it.is_filler()).map(|it| it.checkpoint)
    });
    let mut newest = None;
    for checkpoint in BTreeSet::from_iter(checkpoints).into_iter().rev() {
        match both[checkpoint.half() as usize].follow(checkpoint).await? {
            Some(found) if found.end == End::Certain => return Ok(found),
            found => newest = newest.or(found),
        }
    }
    if both.iter().any(|half| half.copies.len() < copies.len()) {
        return Err(Error::Unreadable);
    }
    let found = newest.ok_or_else(|| Error::Damaged("no checkpoint can be read".to_owned()))?;
    let is_later = |header: Header| header.checkpoint > found.checkpoint;
    match both.iter().any(|half| half.has_frame_from(BLOCK_SIZE, is_later)) {
        true => Err(Error::Damaged("no copy of the latest checkpoint is whole".to_owned())),
        false => Ok(found),
    }
}

/// What has been read of one half from one vote disk.
#[derive(Clone)]
struct Copy {
    disk: DiskId,
    group: u16,
    may_deny: bool,
    bytes: Vec<u8>,
}

struct Half<'a> {
    node: &'a Node,
    halves: &'a Halves,
    number: u64,
    /// A disk that fails to answer is dropped.
    copies: Vec<Copy>,
    groups_needed: usize,
}

impl Half<'_> {
    async fn read_up_to(&mut self, end: usize) -> Result<(), Error> {
        let end = (end.next_multiple_of(READ_STEP) as u64).min(self.halves.size());
        let start = self.copies.first().map_or(end, |copy| copy.bytes.len() as u64);
        for span in self.halves.spans(self.number, start..end) {
            let read =
                |copy: &Copy| self.node.disks.read_vote_slot(copy.disk, &span, Priority::Redo);
            let mut answers = try_join_all(self.copies.iter().map(read)).await?.into_iter();
            self.copies.retain_mut(|copy| {
                answers.next().flatten().map(|more| copy.bytes.extend_from_slice(&more)).is_some()
            });
        }
        Ok(())
    }

    fn header(&self, copy: &Copy, offset: usize) -> Option<Header> {
        Header::parse(self.node.root.salt, copy.bytes.get(offset..)?)
    }

    fn has_frame_from(&self, start: usize, is_wanted: impl Fn(Header) -> bool) -> bool {
        self.copies.iter().any(|copy| {
            let offsets = (start..copy.bytes.len()).step_by(BLOCK_SIZE);
            offsets
                .filter_map(|at| self.header(copy, at))
                .any(|it| !it.is_filler() && is_wanted(it))
        })
    }

    /// What the copies take for the frame at `offset`, the likeliest first. A checkpoint's log only ever has one frame in
    /// each place, but no frame names its place, so a disk may show another there.
    fn frames_at(&self, checkpoint: CheckpointId, offset: usize) -> Vec<Header> {
        let at = |offset| self.copies.iter().filter_map(move |copy| self.header(copy, offset));
        let mut headers = Vec::from_iter(at(offset));
        headers.retain(|header| header.checkpoint == checkpoint && !header.is_filler());
        headers.dedup();
        headers.sort_by_key(|header| {
            let count_at = |offset| at(offset).filter(|it| it == header).count();
            let places = (0..self.copies[0].bytes.len()).step_by(BLOCK_SIZE);
            (Reverse(count_at(offset)), places.map(count_at).sum::<usize>())
        });
        headers
    }

    /// `None` if no copy has the checkpoint itself whole.
    async fn follow(&mut self, checkpoint: CheckpointId) -> Result<Option<Found>, Error> {
        let (mut frames, mut catalog) = (Vec::new(), None::<Catalog>);
        let (torn, misfit) = 'log: loop {
            let (start, mut torn, mut misfit) = (frames.len(), None, None);
            for header in self.frames_at(checkpoint, start) {
                let end = start + header.frame_size();
                self.read_up_to(end + BLOCK_SIZE).await?;
                let copies = self.copies.iter().filter_map(|copy| copy.bytes.get(start..end));
                let Some(payload) = header.piece_together(&Vec::from_iter(copies)) else {
                    torn = torn.or(Some(header));
                    continue;
                };
                if let Err(error) = self.take_in(&mut catalog, &payload) {
                    misfit = misfit.or(Some(error));
                    continue;
                }
                frames.extend_from_slice(&header.encode(self.node.root.salt, &payload));
                continue 'log;
            }
            break (torn, misfit);
        };
        let Some(mut catalog) = catalog else { return misfit.map_or(Ok(None), Err) };
        // Not before: older records may speak of files that lay where the metadata has since grown.
        catalog.place_metadata(&self.halves.extents)?;

        // A frame that can tear takes effect only by the one that follows it.
        let torn_size = torn.filter(Header::can_tear).map_or(0, |header| header.frame_size());
        let places = [frames.len(), frames.len() + torn_size];
        let denies = |copy: &&Copy| places.iter().any(|at| self.denies(copy, checkpoint, *at));
        let trusted = || self.copies.iter().filter(|copy| copy.may_deny);
        let is_flawed = trusted().any(|copy| !denies(&copy) || !copy.bytes.starts_with(&frames));
        let end = if span_of(trusted().filter(denies).map(|it| it.group)) >= self.groups_needed {
            End::Certain
        } else if let Some(error) = misfit {
            return Err(error);
        } else {
            self.read_up_to(places[1] + READ_STEP).await?;
            match self.has_frame_from(places[0] + BLOCK_SIZE, |it| it.checkpoint == checkpoint) {
                true => End::Broken,
                false => End::InDoubt,
            }
        };
        Ok(Some(Found { checkpoint, catalog, frames: frames.into(), is_flawed, end }))
    }

    /// It changes nothing if the frame does not belong here.
    fn take_in(&self, catalog: &mut Option<Catalog>, payload: &[u8]) -> Result<(), Error> {
        if let Some(catalog) = catalog {
            return replay(catalog, payload);
        }
        let contents = Contents::decode(payload).map_err(damaged)?;
        *catalog = Some(Catalog::new(self.halves.extent_size, contents)?);
        Ok(())
    }

    fn denies(&self, copy: &Copy, checkpoint: CheckpointId, offset: usize) -> bool {
        let is_filler = |at| {
            self.header(copy, at).filter(|it| it.checkpoint == checkpoint).map(|it| it.is_filler())
        };
        let if_damaged = self.node.runtime.planted(Bug("DamagedMetadataDenies"));
        is_filler(0) == Some(false) && is_filler(offset).unwrap_or(if_damaged)
    }
}

fn replay(catalog: &mut Catalog, payload: &[u8]) -> Result<(), Error> {
    let (after, records): (Sequence, Vec<Record>) = codec::decode(payload).map_err(damaged)?;
    if after != catalog.contents().sequence {
        return Err(Error::Damaged(format!("the log is out of order at record {after}")));
    }
    records.iter().for_each(|record| catalog.apply(record));
    Ok(())
}

fn damaged(error: codec::Malformed) -> Error {
    Error::Damaged(error.to_string())
}
