//! Giving a disk the blocks that it lacks, and taking from it none that may be the last good one.
//!
//! That the disk's block is sound and the source's is not does not make it current: it would be
//! served in place of an error. It stays in use only if it is known to be, and is otherwise set aside.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use conclave_disk::{Error as DiskError, Priority};
use conclave_runtime::{Bug, Durability};
use conclave_types::{BLOCK_SIZE, DiskId};
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;

use super::{Blocks, Disks, Payload, Put, Span};
use crate::blocks::{
    MISSED, Quality, UNREADABLE, invert_checksum, is_same_write, is_stray, to_stray,
};
use crate::metadata::sums::Sums;
use crate::register::{Answers, Register, SECTOR_BYTES};
use crate::{BlockFormat, Copies, Error, Location};

static ZEROS: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];

/// Whether a sound block is the last write to its place. See [`crate::DiskGroup::recognise_last_writes`].
pub type IsLastWrite = Arc<dyn Fn(&[u8]) -> BoxFuture<'static, bool> + Send + Sync>;

/// What a resync does where its disk gives junk or zeros, and a source is sound. The disk may have misread the last write,
/// and the source may have dropped that.
#[derive(Clone, Copy)]
pub(crate) enum Misreads<'a> {
    /// Both are left alone for now, and their places in the file are listed.
    List(&'a Mutex<Vec<u64>>),
    /// Junk is kept, unless the source is known for the last write.
    KeepJunk,
    /// So are zeros.
    KeepBoth,
}

/// Judges the blocks of one span of a file.
pub(crate) struct Verifier<'a> {
    pub file: &'a str,
    pub format: BlockFormat,
    /// For a plain file. A block that matches them is not just sound, but current.
    pub sums: Option<Sums>,
    /// The place in the file of the span's first block.
    pub first: u64,
    /// That of the first block beyond the file.
    pub end: u64,
    /// From this place on, the disk that is being resynced may hold what another file or a truncation
    /// left; see `metadata::tenure`.
    pub foreign_from: u64,
    /// If it is known, all that the disk has missed of this file; see `metadata::absences`.
    pub missed: Option<&'a Blocks>,
    /// The failure group of the disk that is being resynced, if it is taken for the one that lies.
    pub liar: Option<u16>,
    /// For opaque blocks that are written once: the disk is given only the sectors that it lacks.
    pub spares_contents: bool,
    pub register: Option<Register<'a>>,
    pub is_last_write: Option<IsLastWrite>,
    pub misreads: Misreads<'a>,
}

impl Verifier<'_> {
    fn quality(&self, index: usize, block: &[u8]) -> Quality {
        let place = self.first + index as u64;
        match &self.sums {
            Some(sums) if sums.entry(place).admits(block) => Quality::Sound(0, 0),
            Some(_) => Quality::Junk,
            None => self.format.quality(place, block),
        }
    }

    /// The best copy of a block. Of equally good ones, the first that most copies agree on.
    fn best<'a>(&self, copies: &'a Copies, index: usize) -> (&'a [u8], Quality) {
        let votes = |block: &[u8]| copies.of_block(index).filter(|other| *other == block).count();
        let judged = copies.of_block(index).map(|block| (block, self.quality(index, block)));
        judged.rev().max_by_key(|(block, quality)| (*quality, votes(block))).expect("there is one")
    }

    /// Puts the last write of each block in the place of sound `sources` that would outrank it, as an earlier
    /// database's may until this one has a name. `other` gives one more copy that has missed no write, if there is one.
    async fn disown_strangers<'a>(
        &self,
        sources: &mut Copies,
        other: impl Fn(usize) -> Option<&'a [u8]>,
    ) {
        let Some(is_last_write) = &self.is_last_write else { return };
        let mut outranked = Vec::new();
        for index in 0..sources.current[0].len() / BLOCK_SIZE {
            let all = Vec::from_iter(sources.of_block(index).chain(other(index)));
            if all.iter().all(|it| *it == all[0]) {
                continue;
            }
            let (best, rank) = self.best(sources, index);
            let is_outranked = |it: &&[u8]| {
                let quality = self.quality(index, it);
                *it != best && quality.is_sound() && quality <= rank
            };
            outranked.extend(all.into_iter().filter(is_outranked).map(|it| (index, it.to_vec())));
        }
        let asked = Vec::from_iter(outranked.iter().map(|(_, block)| is_last_write(block)));
        let verdicts = join_all(asked).await;
        for ((index, block), _) in outranked.iter().zip(verdicts).filter(|(_, is_last)| *is_last) {
            for copy in &mut sources.current {
                let mut repaired = copy.to_vec();
                repaired[index * BLOCK_SIZE..][..BLOCK_SIZE].copy_from_slice(block);
                *copy = repaired.into();
            }
        }
    }

    /// Whether no other copy could be better than these, unless a write was lost. Only the owner can tell that.
    pub fn are_intact(&self, copies: &Copies) -> bool {
        let in_file = self.end.saturating_sub(self.first) as usize;
        (0..in_file.min(copies.current[0].len() / BLOCK_SIZE)).all(|index| {
            let qualities = copies.of_block(index).map(|block| self.quality(index, block));
            qualities.clone().any(Quality::is_sound)
                || qualities.clone().all(|it| it == Quality::Zeros)
        })
    }

    /// Whether a read of the first copy has failed in a block that no other is sure to have. Only the owner can
    /// tell whether a sound version is the last.
    pub fn may_need_the_first(&self, copies: &Copies, may_misread: bool) -> bool {
        let in_file = self.end.saturating_sub(self.first) as usize;
        (0..in_file.min(copies.current[0].len() / BLOCK_SIZE)).any(|index| {
            let mut qualities = copies.of_block(index).map(|block| self.quality(index, block));
            let is_alone = |it: &[u8]| copies.of_block(index).skip(1).all(|other| other != it);
            let is_failed_read = |it: &[u8]| {
                it == UNREADABLE || may_misread && is_alone(it) && it != MISSED && !is_stray(it)
            };
            qualities.next() == Some(Quality::Junk)
                && copies.of_block(index).next().is_some_and(is_failed_read)
                && (self.format.is_labelled() || !qualities.any(Quality::is_sound))
        })
    }

    /// Whether the first copy has zeros in a block that another shows to have been written, and may not have as it was last.
    pub fn may_have_misread_zeros(&self, copies: &Copies) -> bool {
        let in_file = self.end.saturating_sub(self.first) as usize;
        (0..in_file.min(copies.current[0].len() / BLOCK_SIZE)).any(|index| {
            copies.of_block(index).next() == Some(&ZEROS[..])
                && match copies.of_block(index).any(|it| self.quality(index, it).is_sound()) {
                    true => self.format.is_labelled(),
                    false => copies.of_block(index).any(|it| self.may_be_misread(index, it)),
                }
        })
    }

    /// Of what the first copy has in the blocks that are sound on none, and of their places.
    pub fn checksum_of_losses(&self, copies: &Copies) -> u64 {
        let is_lost = |index| !copies.of_block(index).any(|it| self.quality(index, it).is_sound());
        let blocks = copies.current[0].chunks(BLOCK_SIZE).enumerate();
        let lost = blocks
            .filter(|&(index, _)| is_lost(index) && copies.of_block(index).any(|it| it != ZEROS));
        lost.fold(0, |sum, (index, block)| {
            xxhash_rust::xxh3::xxh3_64_with_seed(block, sum ^ (self.first + index as u64))
        })
    }

    fn may_be_misread(&self, index: usize, block: &[u8]) -> bool {
        block != ZEROS
            && self.quality(index, block) == Quality::Junk
            && block != MISSED
            && !is_stray(block)
    }

    /// The blocks of `found` that their sound sources must not replace, by [`Misreads`].
    async fn misreads_to_keep(&self, found: &[u8], sources: &Copies) -> Vec<usize> {
        let heeds_zeros = !matches!(self.misreads, Misreads::KeepJunk);
        let (mut indexes, mut asked) = (Vec::new(), Vec::new());
        if !self.format.is_labelled() {
            return indexes;
        }
        for (index, block) in found.chunks(BLOCK_SIZE).enumerate() {
            if self.first + (index as u64) < self.foreign_from.min(self.end)
                && sources.of_block(index).any(|it| it != block)
                && (self.may_be_misread(index, block) || heeds_zeros && block == ZEROS)
                && let (best, Quality::Sound(..)) = self.best(sources, index)
            {
                indexes.push(index);
                asked.push(best);
            }
        }
        if let Misreads::List(places) = self.misreads {
            places.lock().extend(indexes.iter().map(|index| self.first + *index as u64));
            return indexes;
        }
        let Some(is_last_write) = &self.is_last_write else { return Vec::new() };
        let asked = Vec::from_iter(asked.into_iter().map(|best| is_last_write(best)));
        let verdicts = indexes.into_iter().zip(join_all(asked).await);
        verdicts.filter(|(_, is_last)| !is_last).map(|(index, _)| index).collect()
    }

    /// What a returning disk should hold in place of `found`. Unless `is_suspect`, nobody has written
    /// the block without the disk.
    fn remedy<'a>(
        &self,
        index: usize,
        (found, sources): (&'a [u8], &'a Copies),
        is_suspect: bool,
    ) -> Cow<'a, [u8]> {
        if sources.of_block(index).all(|source| source == found) {
            return found.into();
        }
        let ((best, offered), held) = (self.best(sources, index), self.quality(index, found));
        if self.spares_contents && held.is_sound() {
            let sectors = found.chunks(SECTOR_BYTES).zip(best.chunks(SECTOR_BYTES));
            let lacks = |own: &[u8]| own == &ZEROS[..SECTOR_BYTES];
            return sectors
                .flat_map(|(own, other)| if lacks(own) { other } else { own })
                .copied()
                .collect();
        }
        // Zeros also match checksums that were never written, or have turned to zeros themselves.
        let is_proven = self.sums.is_some() && found != ZEROS && held.is_sound();
        let place = self.first + index as u64;
        if is_suspect && place >= self.foreign_from && !is_proven {
            return match (held.is_sound(), offered) {
                (true, Quality::Junk) if self.format.is_labelled() && best != UNREADABLE => {
                    self.doubt(index, found, sources)
                }
                _ if !offered.is_sound()
                    && self.format.is_labelled()
                    && (held >= Quality::SetAside || is_stray(found)) =>
                {
                    to_stray(found).into()
                }
                _ => self.for_new_copy(sources, index).into(),
            };
        }
        let is_vouched_for = sources.of_block(index).any(|source| source == found);
        match (held.is_sound(), offered.is_sound()) {
            (true, true) if offered > held => best.into(),
            (true, true) if offered == held && is_suspect && !is_vouched_for => best.into(),
            (true, true) => found.into(),
            (true, false) if is_suspect && self.sums.is_none() => self.doubt(index, found, sources),
            (true, false) => found.into(),
            // Those zeros tell the owner that a crash, and no damage, may have left it on one copy.
            (false, _) if (held, offered) == (Quality::Zeros, Quality::SetAside) => found.into(),
            // Beyond the file it is what a missed zeroing has left.
            (false, _)
                if offered == Quality::Zeros
                    && place >= self.end
                    && self.format.is_write_once() =>
            {
                best.into()
            }
            // It may be the last write, and be read aright another time. The other may be older, or none.
            (false, false) if held == Quality::Junk => {
                self.report_if_lost(index, offered, best);
                found.into()
            }
            (false, _) => {
                self.report_if_lost(index, offered.max(held), best);
                if offered > held { best.into() } else { found.into() }
            }
        }
    }

    /// What becomes of `found`, which is the last sound copy and may be out of date.
    fn doubt<'a>(&self, index: usize, found: &'a [u8], sources: &Copies) -> Cow<'a, [u8]> {
        let kept = match self.format {
            BlockFormat::WriteOnce { .. } => return found.into(),
            BlockFormat::Opaque | BlockFormat::Ring | BlockFormat::Register { .. } => {
                UNREADABLE[..].into()
            }
            _ if sources.of_block(index).any(|it| is_same_write(it, found)) => return found.into(),
            BlockFormat::Versioned { .. } | BlockFormat::Retagged { .. } => {
                invert_checksum(found).into()
            }
        };
        let (file, block) = (self.file, self.first + index as u64);
        tracing::warn!(file, block, "a block is sound only on a disk where it may be out of date");
        kept
    }

    /// What a new copy of a block should hold.
    fn for_new_copy<'a>(&self, sources: &'a Copies, index: usize) -> &'a [u8] {
        let (best, quality) = self.best(sources, index);
        // The first is the copy that a move replaces, and its zeros stay as they do in a resync.
        let first = sources.of_block(index).next().expect("there is one");
        if quality == Quality::SetAside && first == ZEROS {
            return &ZEROS;
        }
        if is_stray(first) && !quality.is_sound() {
            return first;
        }
        self.report_if_lost(index, quality, best);
        match best == UNREADABLE {
            true if self.format.is_labelled() => &MISSED,
            // Only the owner knows whether the place was ever written, and it tells that by the zeros.
            true if self.format != BlockFormat::Opaque => &ZEROS,
            _ => best,
        }
    }

    fn payload_over(&self, old: &[u8], new: Bytes) -> Payload {
        // An old block and the logs may be all that is left, should its source fail.
        let must_not_tear = (self.format.is_labelled() || self.sums.is_some())
            && old.chunks(BLOCK_SIZE).any(|block| block != ZEROS);
        match payload_of(new) {
            Payload::Data(data) if must_not_tear => Payload::Whole(data),
            other => other,
        }
    }

    fn report_if_lost(&self, index: usize, quality: Quality, source: &[u8]) {
        // A run that is being written may hold anything. The scrub reports what a finished one has lost.
        if !quality.is_sound() && source != ZEROS && !self.file.starts_with(crate::RUN_FILE_PREFIX)
        {
            let (file, block) = (self.file, self.first + index as u64);
            tracing::error!(file, block, "a block is sound on no copy; the others are copied");
        }
    }
}

/// What the disks that are online hold.
enum Sources<'a> {
    Mirrors(Copies),
    VoteSlots(Register<'a>, Box<Answers>),
}

impl Disks {
    /// Brings `span` on `disk` up to date, unless a write races with that. Only `suspects` have been
    /// written without it. `announce` is given the blocks that are about to be overwritten. Returns whether it
    /// could: one attempt is made, and the disk may be gone again.
    pub async fn copy_to<F: Future<Output = Result<(), Error>>>(
        &self,
        disk: DiskId,
        (span, verifier): (&Span, &Verifier<'_>),
        suspects: &Blocks,
        announce: impl FnOnce(Blocks) -> F,
        priority: Priority,
    ) -> Result<bool, Error> {
        let routes = self.routes()?;
        let Some(client) = routes.client(disk) else { return Ok(false) };
        let copy = span.mirrors.iter().find(|copy| copy.disk == disk).expect("it has a copy there");
        let offset = self.offset(*copy, span.bytes.start);
        let found = client.read(offset, span.len(), priority);
        let mut sources = match verifier.register {
            Some(register) => {
                let answers = self.vote_slots_as_sources((span, register), priority).await?;
                register.judge_all(verifier.first, span.len() / BLOCK_SIZE, &answers)?;
                Sources::VoteSlots(register, answers)
            }
            None => Sources::Mirrors(self.sources(span, priority).await?),
        };
        let found = match self.finish_read(client, (offset, span.len()), found, priority).await {
            Ok(found) => found,
            // What it holds may be the last good copy, so it is not overwritten unseen.
            Err(error) => {
                if !matches!(error, DiskError::Overloaded) {
                    self.report_failed_write(&routes, client, &error);
                }
                return Ok(false);
            }
        };
        let at = |index: usize| offset + (index * BLOCK_SIZE) as u64;
        let is_suspect = |index| {
            suspects.contains(at(index)) && verifier.missed.is_none_or(|it| it.contains(at(index)))
        };
        let mut kept = Vec::new();
        if let Sources::Mirrors(copies) = &mut sources {
            let unless_suspect = |it| found.chunks(BLOCK_SIZE).nth(it).filter(|_| !is_suspect(it));
            verifier.disown_strangers(copies, unless_suspect).await;
            kept = verifier.misreads_to_keep(&found, copies).await;
        }
        let remedy = |(index, found)| {
            let is_suspect = is_suspect(index);
            match &sources {
                _ if kept.contains(&index) => Cow::Borrowed(found),
                Sources::Mirrors(copies) => verifier.remedy(index, (found, copies), is_suspect),
                Sources::VoteSlots(register, answers) => {
                    let number = verifier.first + index as u64;
                    register
                        .remedy((number, found), (answers, index), is_suspect, verifier.liar)
                        .into()
                }
            }
        };
        let wanted = Vec::from_iter(found.chunks(BLOCK_SIZE).enumerate().map(remedy));
        let runs = differing_runs(&found, &wanted);
        if !runs.is_empty() {
            let mut blocks = Blocks::default();
            runs.iter().for_each(|run| blocks.add(at(run.start)..at(run.end)));
            announce(blocks).await?;
        }
        let write = |run: Range<usize>| {
            let offset = at(run.start);
            let old = &found[run.start * BLOCK_SIZE..run.end * BLOCK_SIZE];
            let payload = verifier.payload_over(old, wanted[run].concat().into());
            Put { disk, offset, payload }.send(client, Durability::Durable, priority)
        };
        let writes = Vec::from_iter(runs.into_iter().map(write));
        let written = join_all(writes).await.into_iter().collect::<Result<(), _>>();
        Ok(written.inspect_err(|error| self.report_failed_write(&routes, client, error)).is_ok())
    }

    /// Gives `copy`, which is new, the best of the online mirrors of `span`, unless a write races with
    /// that. Returns what those held, or `None` if it could not, as in [`Disks::copy_to`].
    pub async fn fill(
        &self,
        copy: Location,
        (span, verifier): (&Span, &Verifier<'_>),
        priority: Priority,
    ) -> Result<Option<Copies>, Error> {
        let mut sources = self.sources(span, priority).await?;
        verifier.disown_strangers(&mut sources, |_| None).await;
        let data = match sources.current.iter().all(|copy| *copy == sources.current[0])
            && sources.current[0].chunks(BLOCK_SIZE).all(|block| block != UNREADABLE)
        {
            true => sources.current[0].clone(),
            false => {
                let blocks =
                    (0..span.len() / BLOCK_SIZE).map(|it| verifier.for_new_copy(&sources, it));
                Vec::from_iter(blocks).concat().into()
            }
        };
        let routes = self.routes()?;
        let Some(client) = routes.client(copy.disk) else { return Ok(None) };
        let offset = self.offset(copy, span.bytes.start);
        let put = Put { disk: copy.disk, offset, payload: payload_of(data) };
        let written = put.send(client, Durability::Durable, priority).await;
        let written = written.inspect_err(|error| self.report_failed_write(&routes, client, error));
        Ok(written.ok().map(|()| sources))
    }

    /// Zeroes one copy of an extent, unless it was never written. Returns whether it could, as [`Disks::copy_to`] does.
    pub async fn zero_copy(&self, copy: Location) -> Result<bool, Error> {
        let routes = self.routes()?;
        let Some(client) = routes.client(copy.disk) else { return Ok(false) };
        let (offset, length) = (self.offset(copy, 0), self.grain.extent_size);
        if client.holds_data(offset, length, Priority::Background).await == Ok(false) {
            return Ok(true);
        }
        let put = Put { disk: copy.disk, offset, payload: Payload::Zeros(length) };
        let written = put.send(client, Durability::Durable, Priority::Background).await;
        Ok(written.inspect_err(|error| self.report_failed_write(&routes, client, error)).is_ok())
    }

    /// Makes durable all that `disk` has shown. Returns whether it could, as [`Disks::copy_to`] does.
    pub async fn flush(&self, disk: DiskId) -> Result<bool, Error> {
        let routes = self.routes()?;
        let Some(client) = routes.client(disk) else { return Ok(false) };
        let flushed = client.flush(Priority::Read).await;
        Ok(flushed.inspect_err(|error| self.report_failed_write(&routes, client, error)).is_ok())
    }

    /// Whether `disk` is in the group, and serves a read.
    pub async fn can_read(&self, disk: DiskId) -> Result<bool, Error> {
        let routes = self.routes()?;
        let Some(client) = routes.client(disk) else { return Ok(false) };
        let read = client.read(0, BLOCK_SIZE, Priority::Read);
        Ok(self.finish_read(client, (0, BLOCK_SIZE), read, Priority::Read).await.is_ok())
    }

    async fn vote_slots_as_sources(
        &self,
        span: (&Span, Register<'_>),
        priority: Priority,
    ) -> Result<Box<Answers>, Error> {
        let mut answers = self.read_vote_slots(span, |_| false, priority).await?;
        if self.runtime.planted(Bug("ResyncFromOneVoteDisk")) {
            answers.groups_needed = 1;
        }
        Ok(answers.into())
    }

    async fn sources(&self, span: &Span, priority: Priority) -> Result<Copies, Error> {
        Ok(self.read_copies(std::slice::from_ref(span), priority).await?.remove(0))
    }
}

/// Zeros are sent as such, which keeps a sparse device sparse.
fn payload_of(data: Bytes) -> Payload {
    match data.iter().all(|byte| *byte == 0) {
        true => Payload::Zeros(data.len() as u64),
        false => Payload::Data(data),
    }
}

/// The runs of blocks to write so that `found` becomes `wanted`.
fn differing_runs(found: &[u8], wanted: &[Cow<[u8]>]) -> Vec<Range<usize>> {
    let differs = |index: &usize| found[index * BLOCK_SIZE..][..BLOCK_SIZE] != *wanted[*index];
    let indexes = Vec::from_iter((0..wanted.len()).filter(differs));
    let runs = indexes.chunk_by(|one, next| one + 1 == *next);
    runs.map(|run| run[0]..run[run.len() - 1] + 1).collect()
}
