//! Plain files: any bytes, from any member, verified by checksums (`metadata::sums`), with mirrors that
//! end up equal whatever happens.

use std::ops::Range;

use bytes::Bytes;
use conclave_disk::Priority;
use conclave_types::BLOCK_SIZE;
use futures::future::try_join;

use super::{Access, BLOCK, File, blocks_of, unstoppable};
use crate::metadata::catalog::Intent;
use crate::metadata::map::Sequence;
use crate::metadata::sums::{self, Entry, GROUP_BLOCKS, GROUP_BYTES, Group, Sums, groups_of};
use crate::mirror::{Payload, Put};
use crate::protocol::ControlRequest;
use crate::register::span_of;
use crate::{Error, Extent};

/// Checksums that so many failure groups have are still certain once one of those has lost them.
const AMPLE_GROUPS: usize = 3;

/// What the copies of some blocks hold.
struct Survey {
    sums: Sums,
    blocks: Vec<Finding>,
}

struct Finding {
    place: u64,
    /// `None` if no copy is sound.
    right: Option<Bytes>,
    is_on_every_copy: bool,
    /// Whether a copy could not be read, and may be better.
    has_copy_away: bool,
}

impl Survey {
    fn is_sound(&self) -> bool {
        self.blocks.iter().all(|block| block.is_on_every_copy)
            && self.sums.0.iter().all(|group| !group.is_damaged)
    }

    /// The blocks that have a sum from before level 5, and on which all copies agree.
    fn renewable(&self) -> impl Iterator<Item = (u64, &Bytes)> {
        let agreed = self.blocks.iter().filter(|it| it.is_on_every_copy && !it.has_copy_away);
        let blocks = agreed.filter_map(|it| Some((it.place, it.right.as_ref()?)));
        blocks.filter(|(place, block)| self.sums.entry(*place).is_old_for(block))
    }
}

/// One member's turn at some blocks, by a map that it holds on to.
struct Turn<'a> {
    file: &'a File,
    access: Access<'a>,
    began_at: Sequence,
    priority: Priority,
}

impl File {
    pub(super) async fn read_plain(
        &self,
        offset: u64,
        length: usize,
        priority: Priority,
    ) -> Result<Bytes, Error> {
        let read = async move |file: &File| {
            let access = file.access_to(offset, length).await?;
            let blocks = blocks_of(&(offset..offset + length as u64));
            let data = file.contents(file.survey(&access, blocks, priority).await?)?;
            Ok(data.slice((offset % BLOCK) as usize..).slice(..length))
        };
        match read(self).await {
            // It may be no more than a write between the reads of the checksums and of the data.
            Err(Error::Rotten { .. }) => {
                let (file, blocks) = (self.clone(), blocks_of(&(offset..offset + length as u64)));
                let again = async move { file.in_turn(blocks, |_| read(&file)).await };
                unstoppable(&self.node.runtime, again).await
            }
            outcome => outcome,
        }
    }

    fn contents(&self, survey: Survey) -> Result<Bytes, Error> {
        let mut data = Vec::with_capacity(survey.blocks.len() * BLOCK_SIZE);
        for Finding { place, right, .. } in survey.blocks {
            data.extend_from_slice(&right.ok_or_else(|| self.rotten(place))?);
        }
        Ok(data.into())
    }

    fn rotten(&self, place: u64) -> Error {
        Error::Rotten { name: self.name().to_owned(), offset: place * BLOCK }
    }

    async fn sums_file(&self) -> Result<File, Error> {
        let open =
            async || Ok::<_, Error>(File::from_id(&self.node, self.cached.id.next()).await?.cached);
        let cached = self.cached.sums.get_or_try_init(open).await?.clone();
        Ok(File { node: self.node.clone(), cached })
    }

    fn knows_of_labels(&self, groups: &Range<u64>) -> bool {
        self.cached.map().is_some_and(|map| map.tenure.first_unlabelled(groups).is_none())
    }

    /// The checksums of some `bytes`, as far as the file reaches. They shrink only once `access` ends.
    pub(super) async fn read_sums(
        &self,
        access: &Access<'_>,
        bytes: &Range<u64>,
        priority: Priority,
    ) -> Result<Sums, Error> {
        let mut groups = groups_of(bytes);
        groups.end = groups.end.min(sums::size_for(access.map.size) / BLOCK);
        if groups.is_empty() {
            return Ok(Sums(Vec::new()));
        }
        let file = self.sums_file().await?;
        // Another member may have had them labelled, and written them.
        if !file.knows_of_labels(&groups) {
            file.refresh().await?;
        }
        let mut heard = file.read_editions(groups.clone(), priority).await?;
        if heard.iter().any(|it| !it.is_certain) {
            let question = ControlRequest::Attested(file.id(), groups.clone());
            let versions: Vec<Option<u64>> = self.node.ask_control(question).await?;
            for (heard, version) in heard.iter_mut().zip(versions) {
                version.inspect(|version| heard.attest(*version));
            }
        }
        Ok(Sums(groups.zip(&heard).map(|(number, heard)| Group::parse(number, heard)).collect()))
    }

    /// Reads every online copy of some whole `blocks` within the file.
    async fn survey(
        &self,
        access: &Access<'_>,
        blocks: Range<u64>,
        priority: Priority,
    ) -> Result<Survey, Error> {
        let spans = access.spans(blocks.clone());
        let read = self.node.disks.read_copies(&spans, priority);
        let (sums, pieces) = try_join(self.read_sums(access, &blocks, priority), read).await?;
        let indexes = pieces.iter().flat_map(|copies| {
            (0..copies.current[0].len() / BLOCK_SIZE).map(move |index| (copies, index))
        });
        let blocks = (blocks.start / BLOCK..).zip(indexes).map(|(place, (copies, index))| {
            let right = sums.pick(place, copies, index);
            if right.is_none() && copies.complete {
                self.note_loss(place);
            }
            Finding {
                place,
                right: right.map(Bytes::copy_from_slice),
                is_on_every_copy: copies.of_block(index).all(|copy| Some(copy) == right),
                has_copy_away: !copies.complete,
            }
        });
        let blocks = blocks.collect();
        Ok(Survey { sums, blocks })
    }

    pub(super) async fn write_plain(
        self,
        offset: u64,
        data: Bytes,
        priority: Priority,
    ) -> Result<(), Error> {
        drop(self.access_to(offset, data.len()).await?);
        if data.is_empty() {
            return Ok(());
        }
        let (file, blocks) = (&self, blocks_of(&(offset..offset + data.len() as u64)));
        self.in_turn(blocks, |began_at| async move {
            let access = file.access_to(offset, data.len()).await?;
            Turn { file, access, began_at, priority }.overwrite(offset, data).await
        })
        .await
    }

    /// Runs `work` while no other member writes `blocks`. If this member dies meanwhile, the control
    /// node makes their copies equal. This future must not be dropped, or the turn never ends.
    async fn in_turn<T, F: Future<Output = Result<T, Error>>>(
        &self,
        blocks: Range<u64>,
        work: impl FnOnce(Sequence) -> F,
    ) -> Result<T, Error> {
        let node = &self.node;
        let _room = node.plain_writes.acquire().await.expect("it is never closed");
        let request = node.open_request();
        let intent = Intent { request: request.id, file: self.cached.id, bytes: blocks };
        let outcome = work(node.ask_control(ControlRequest::BeginWrite(intent)).await?).await;
        // There is no log to redo this write from, should a disk be rolled back to before it.
        node.stamps.raise().await?;
        node.ask_control::<()>(ControlRequest::EndWrite(request.id)).await?;
        outcome
    }

    /// `None` if the file has been deleted.
    async fn turn(&self, began_at: Sequence) -> Option<Turn<'_>> {
        Some(Turn { file: self, access: self.access().await?, began_at, priority: Priority::Read })
    }

    /// Makes all copies of `blocks` equal to the one that is read. The turn must be a dead member's.
    /// It fails with [`Error::Rotten`] while it needs a copy that is away.
    pub(crate) async fn make_equal(&self, blocks: Range<u64>, now: Sequence) -> Result<(), Error> {
        for group in groups_of(&blocks) {
            let Some(turn) = self.turn(now).await else { break };
            let start = blocks.start.max(group * GROUP_BYTES);
            let blocks = turn.access.within(start..blocks.end.min((group + 1) * GROUP_BYTES));
            turn.repair(blocks, |_| true).await?;
        }
        Ok(())
    }

    /// Zeroes the last extent from the end of the file on, for when the file grows again.
    pub(crate) async fn clear_tail(&self) -> Result<(), Error> {
        let size = self.size();
        if self.cached.kind == crate::Kind::Plain {
            let clear = |began_at| async move {
                let Some(turn) = self.turn(began_at).await else { return Ok(()) };
                turn.forget_from(size).await.map_err(wait_if_rotten)
            };
            self.in_turn(blocks_of(&(size - 1..size)), clear).await?;
        }
        let Some(access) = self.access().await else { return Ok(()) };
        let disks = &self.node.disks;
        let spans =
            access.spans(size.next_multiple_of(BLOCK)..size.next_multiple_of(access.extent_size));
        let puts =
            spans.iter().flat_map(|span| disks.puts(span, Payload::Zeros(span.len() as u64)));
        disks.write(&puts.collect::<Vec<Put>>(), Priority::Read).await
    }

    /// Verifies every online copy of some `blocks`. With `repair`, repairs what has a sound copy, and renews old sums.
    pub(crate) async fn check(&self, blocks: Range<u64>, repair: bool) -> Result<Extent, Error> {
        let Some(survey) = self.survey_within(&blocks).await? else { return Ok(Extent::Equal) };
        let renews = repair && survey.renewable().next().is_some();
        if survey.is_sound() && !renews {
            return Ok(Extent::Equal);
        }
        // It may be no more than a write under way.
        let file = self.clone();
        let look_again = async move {
            let (file, blocks) = (&file, &blocks);
            let look = |began_at| async move {
                if renews && let Some(turn) = file.turn(began_at).await {
                    turn.renew_sums(turn.access.within(blocks.clone())).await?;
                }
                if file.is_sound(blocks).await? {
                    return Ok(Extent::Equal);
                }
                if repair && let Some(turn) = file.turn(began_at).await {
                    match turn
                        .repair(turn.access.within(blocks.clone()), |it| !it.is_on_every_copy)
                        .await
                    {
                        Ok(()) | Err(Error::Rotten { .. }) => {}
                        Err(error) => return Err(error),
                    }
                }
                Ok(if repair && file.is_sound(blocks).await? {
                    Extent::Repaired
                } else {
                    Extent::Unequal
                })
            };
            file.in_turn(blocks.clone(), look).await
        };
        unstoppable(&self.node.runtime, look_again).await
    }

    /// Learns which checksums other members have written.
    pub(crate) async fn refresh_sums(&self) -> Result<(), Error> {
        File::from_id(&self.node, self.cached.id.next()).await.map(drop)
    }

    /// Whether all `blocks` should be zeros, and no copy of their checksums needs repairing. It may overlook what others have
    /// written since [`Self::refresh_sums`].
    pub(crate) async fn has_sound_sums_of_zeros(&self, blocks: Range<u64>) -> Result<bool, Error> {
        let Some(map) = self.sums_file().await?.cached.map() else { return Ok(true) };
        let Some(access) = self.access().await else { return Ok(true) };
        let blocks = access.within(blocks);
        let groups = groups_of(&blocks);
        let covers = |gap: Range<u64>| gap.start <= groups.start && groups.end <= gap.end;
        if blocks.is_empty() || map.tenure.first_unlabelled(&groups).is_some_and(covers) {
            return Ok(true);
        }
        let sums = self.read_sums(&access, &blocks, Priority::Background).await?;
        Ok(sums.0.iter().all(|group| !group.is_damaged)
            && (blocks.start / BLOCK..blocks.end / BLOCK).all(|it| sums.entry(it).is_of_zeros()))
    }

    async fn is_sound(&self, blocks: &Range<u64>) -> Result<bool, Error> {
        Ok(self.survey_within(blocks).await?.is_none_or(|it| it.is_sound()))
    }

    /// `None` if the file has none of these `blocks`.
    async fn survey_within(&self, blocks: &Range<u64>) -> Result<Option<Survey>, Error> {
        let Some(access) = self.access().await else { return Ok(None) };
        let blocks = access.within(blocks.clone());
        if blocks.is_empty() {
            return Ok(None);
        }
        self.survey(&access, blocks, Priority::Background).await.map(Some)
    }
}

/// The control node's duties wait for a copy that is away.
fn wait_if_rotten(error: Error) -> Error {
    if matches!(error, Error::Rotten { .. }) { Error::Unreadable } else { error }
}

impl Access<'_> {
    /// Those of some whole `blocks` that the file has.
    fn within(&self, blocks: Range<u64>) -> Range<u64> {
        let end = blocks.end.min(self.map.size.next_multiple_of(BLOCK));
        blocks.start.min(end)..end
    }
}

impl Turn<'_> {
    async fn survey(&self, blocks: Range<u64>) -> Result<Survey, Error> {
        self.file.survey(&self.access, blocks, self.priority).await
    }

    /// Writes `data`, keeping the rest of its first and last block.
    async fn overwrite(&self, offset: u64, mut data: Bytes) -> Result<(), Error> {
        let bytes = offset..offset + data.len() as u64;
        let blocks = blocks_of(&bytes);
        if blocks != bytes {
            let around = async |bytes: Range<u64>| {
                let (skipped, length) = (bytes.start % BLOCK, bytes.end - bytes.start);
                if length == 0 || bytes.start >= self.access.map.size {
                    return Ok(vec![0; length as usize].into());
                }
                let block = self.file.contents(self.survey(blocks_of(&bytes)).await?)?;
                Ok::<_, Error>(block.slice(skipped as usize..(skipped + length) as usize))
            };
            let (before, after) =
                try_join(around(blocks.start..bytes.start), around(bytes.end..blocks.end)).await?;
            data = [before, data, after].concat().into();
        }
        let mut sums = self.sums_to_change(&blocks).await?;
        let is_old = self.file.node.runtime.planted(sums::OLD_SUMS);
        let entry = if is_old { Entry::old } else { Entry::of };
        let entries = || (blocks.start / BLOCK..).zip(data.chunks(BLOCK_SIZE).map(entry));
        entries().for_each(|(place, entry)| sums.set(place, sums.entry(place).or(entry)));
        self.write_editions(&mut sums).await?;
        self.write_copies([(blocks.start, data.clone())]).await?;
        entries().for_each(|(place, entry)| sums.set(place, entry));
        self.write_sums(&mut sums).await
    }

    /// Writes the right contents of those of `blocks` that are `chosen` to every copy. One that has
    /// no sound copy is left as it is.
    async fn repair(&self, blocks: Range<u64>, chosen: fn(&Finding) -> bool) -> Result<(), Error> {
        // The file has shrunk, and the group in which it now ends is not part of this turn.
        if blocks.is_empty() {
            return Ok(());
        }
        let (mut sums, mut writes) = (self.sums_to_change(&blocks).await?, Vec::new());
        for block in self.survey(blocks).await?.blocks.into_iter().filter(chosen) {
            let Some(right) = block.right else { continue };
            sums.set(block.place, Entry::of(&right));
            writes.push((block.place, right));
        }
        let runs = writes.chunk_by(|(one, _), (next, _)| one + 1 == *next).map(|run| {
            let data = run.iter().flat_map(|(_, block)| block.iter().copied());
            (run[0].0 * BLOCK, Bytes::from_iter(data))
        });
        self.write_copies(Vec::from_iter(runs)).await?;
        self.write_sums(&mut sums).await
    }

    /// A group that is in doubt is left for [`Self::repair`].
    async fn renew_sums(&self, blocks: Range<u64>) -> Result<(), Error> {
        if blocks.is_empty() {
            return Ok(());
        }
        let survey = self.survey(blocks).await?;
        let entry = |(place, block): (u64, &Bytes)| (place, Entry::of(block));
        let (entries, mut sums) = (Vec::from_iter(survey.renewable().map(entry)), survey.sums);
        if sums.0.iter().any(|group| group.is_in_doubt) {
            return Ok(());
        }
        entries.into_iter().for_each(|(place, entry)| sums.set(place, entry));
        self.write_sums(&mut sums).await
    }

    /// Zeroes the rest of the block in which the file now ends, and the checksums of all later ones.
    async fn forget_from(&self, size: u64) -> Result<(), Error> {
        let last = blocks_of(&(size - 1..size));
        if size < last.end {
            let Finding { right, has_copy_away, .. } =
                self.survey(last.clone()).await?.blocks.remove(0);
            // A block that is lost for good stays an error.
            if right.is_some() || has_copy_away {
                self.overwrite(size, vec![0; (last.end - size) as usize].into()).await?;
            }
        }
        let (mut sums, end) = (self.sums_to_change(&last).await?, last.end / BLOCK);
        (end..end.next_multiple_of(GROUP_BLOCKS)).for_each(|it| sums.set(it, Entry::default()));
        self.write_sums(&mut sums).await
    }

    /// The checksums of `blocks`. Writing them gives up those that are in doubt, so it fails while a disk that
    /// is away may yet settle that.
    async fn sums_to_change(&self, blocks: &Range<u64>) -> Result<Sums, Error> {
        let sums = self.file.read_sums(&self.access, blocks, self.priority).await?;
        match sums.0.iter().find(|group| group.is_in_doubt && group.has_copy_away) {
            Some(group) => {
                Err(self.file.rotten((group.number * GROUP_BLOCKS).max(blocks.start / BLOCK)))
            }
            None => Ok(sums),
        }
    }

    /// The last write of a turn. See `metadata::attested`.
    async fn write_sums(&self, sums: &mut Sums) -> Result<(), Error> {
        let node = &self.file.node;
        let before = node.disks.view()?;
        self.write_editions(sums).await?;
        let after = node.disks.view()?;
        let steady =
            after.vote_slots().into_iter().filter(|it| it.online && it.changed <= before.epoch);
        let is_scarce = span_of(steady.map(|vote_slot| vote_slot.group)) < AMPLE_GROUPS;
        let news = sums.0.iter().map(|it| (it.number, is_scarce.then_some(it.version))).collect();
        node.ask_control(ControlRequest::Attest(self.file.id().next(), news)).await
    }

    async fn write_editions(&self, sums: &mut Sums) -> Result<(), Error> {
        let editions = Vec::from_iter(sums.0.iter_mut().map(|it| it.next_edition(self.began_at)));
        let blocks = Vec::from_iter(sums.0.iter().map(|group| group.number).zip(&editions));
        let (file, first) = (self.file.sums_file().await?, blocks.first().map_or(0, |it| it.0));
        let groups = first..first + blocks.len() as u64;
        if !file.knows_of_labels(&groups) {
            let state = file.node.ask_control(ControlRequest::Label(file.id(), groups)).await?;
            file.node.maps.update(&state);
        }
        file.write_editions(&blocks, self.priority).await
    }

    /// Writes one copy after another. The copy that is read comes last, so whatever a reader has seen
    /// survives the loss of that copy.
    async fn write_copies(
        &self,
        writes: impl IntoIterator<Item = (u64, Bytes)>,
    ) -> Result<(), Error> {
        let mut steps = vec![Vec::new(); 2 * usize::from(self.access.map.options.copies)];
        for (offset, data) in writes {
            self.file.for_each_put(&self.access, (offset, data), false, |place, put| {
                steps[place].push(put)
            });
        }
        steps.retain(|step| !step.is_empty());
        steps.reverse();
        self.file.node.disks.write_in_steps(&steps, self.priority).await
    }
}
