//! The list of files, and the records that change it.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;

use conclave_cluster::{FORMATTER, Stamp};
use conclave_types::{BLOCK_SIZE, DiskId, Incarnation, Member, NodeId, codec};
use serde::{Deserialize, Serialize};

use super::absences::{Absence, Absences};
use super::attested::{Attestation, Attested};
use super::layout::DiskShape;
use super::map::{ExtentMap, FileId, FileMap, Kind, Move, Options, Placement, Run, Sequence};
use super::space::Space;
use super::sums::{self, groups_of};
use super::tenure::Zeroing;
use crate::mirror::{Blocks, Estate};
use crate::reshape::Goal;
use crate::{BlockFormat, Error};

/// A half of the metadata has at least one extent, of which the attested versions take a sixteenth or less.
const EXTENT_BYTES_PER_ATTESTED: u64 = 256;

/// Names a request, however often it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RequestId {
    pub member: Member,
    pub number: u64,
    /// The member has had its answer to every request below this number.
    pub answered_below: u64,
}

impl RequestId {
    /// No member has this one.
    pub const NOBODYS: Self = Self {
        member: Member { node: FORMATTER, incarnation: Incarnation(0) },
        number: 0,
        answered_below: 0,
    };
}

/// A member's notice that it writes some blocks of a plain file. It is also that member's place
/// in the queue for those blocks: it may write once no earlier intent overlaps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Intent {
    pub request: RequestId,
    pub file: FileId,
    pub bytes: Range<u64>,
}

impl Intent {
    pub fn overlaps(&self, other: &Intent) -> bool {
        // The blocks of a group share one block of checksums.
        let (ours, theirs) = (groups_of(&self.bytes), groups_of(&other.bytes));
        self.file == other.file && ours.start < theirs.end && theirs.start < ours.end
    }
}

/// What a file gains as it grows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NewExtents {
    pub data: ExtentMap,
    /// For the checksums of a plain file.
    pub sums: ExtentMap,
    pub zeroing: Zeroing,
}

impl NewExtents {
    pub fn runs(&self) -> Vec<Run> {
        [self.data.runs_from(0), self.sums.runs_from(0)].concat()
    }

    /// About how much longer the catalog gets when `file` gains them.
    pub fn catalog_bytes(&self, file: &FileMap) -> u64 {
        (codec::encode(self).len() + file.name.len()) as u64
    }
}

/// One change, whole. It was checked before it was made, so applying it cannot fail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Record {
    Create {
        request: RequestId,
        name: String,
        options: Options,
        size: u64,
        extents: NewExtents,
    },
    Extend {
        request: RequestId,
        file: FileId,
        size: u64,
        extents: NewExtents,
    },
    Truncate {
        request: RequestId,
        file: FileId,
        size: u64,
    },
    Delete {
        request: RequestId,
        file: FileId,
    },
    /// Frees what the file's last truncation or deletion put in quarantine.
    Release {
        file: FileId,
    },
    BeginWrite(Intent),
    EndWrite(RequestId),
    /// Begins, changes or ends a rebalancing.
    Aim(Option<Goal>),
    /// The steps of a move, of which each file has one at a time, and below level 6 only one file. `control::moves` explains them.
    BeginMove {
        file: FileId,
        planned: Move,
    },
    SwitchMove {
        file: FileId,
        /// It followed the copying.
        stamp: Stamp,
    },
    EndMove {
        file: FileId,
    },
    ReleaseMove,
    /// Leaves the last member's estate, or removes it once it has been inherited.
    Leave(Option<Estate>),
    /// A write of these blocks of a register has skipped a disk.
    Miss(Absence, Blocks),
    /// Forgets what was missed in an absence that is over.
    EndAbsence(Absence),
    /// Gives a file of the vote disks more copies, or fewer. Those that it loses are vacated, as by a move.
    Reseat {
        file: FileId,
        extents: ExtentMap,
    },
    /// These blocks of a file of checksums have been given labels, and may now be written.
    Label {
        file: FileId,
        blocks: Range<u64>,
    },
    Attest(FileId, Attestation),
    /// See [`Contents::has_new_sums`].
    SumsRenewed,
    /// From level 6 on.
    Reformat(FileId, BlockFormat),
    /// Like `ReleaseMove`, for one of [`Contents::also_vacated`]. From level 6 on.
    ReleaseMoveOf(FileId),
}

impl Record {
    /// The member whose request it carries out, if it names one.
    pub fn asker(&self) -> Option<Member> {
        match self {
            Self::Create { request, .. }
            | Self::Extend { request, .. }
            | Self::Truncate { request, .. }
            | Self::Delete { request, .. } => Some(request.member),
            _ => None,
        }
    }
}

/// What a checkpoint holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contents {
    pub sequence: Sequence,
    last_file: FileId,
    pub files: BTreeMap<FileId, Arc<FileMap>>,
    /// The files that have shrunk, but which some member may still write at their old size.
    pub quarantine: BTreeMap<FileId, Vec<Run>>,
    /// Oldest first.
    pub intents: Vec<Intent>,
    receipts: BTreeMap<NodeId, Receipts>,
    /// The copies that a move has given up, but that some member may still write.
    vacated: Option<(FileId, Vec<Run>)>,
    pub goal: Option<Goal>,
    pub estate: Option<Estate>,
    pub absences: Absences,
    /// In a checkpoint it follows the rest, unless it is empty.
    #[serde(skip)]
    pub attested: Attested,
    /// Whether every block of a plain file has been given the sum of level 5, unless it is lost.
    /// In a checkpoint it follows `attested`, if it is true.
    #[serde(skip)]
    pub has_new_sums: bool,
    /// What other moves have given up while there was something `vacated`. From level 6 on.
    /// In a checkpoint it follows `has_new_sums`, unless it is empty.
    #[serde(skip)]
    also_vacated: BTreeMap<FileId, Vec<Run>>,
}

impl Contents {
    /// Of a group that has just been formatted.
    pub fn first(has_new_sums: bool) -> Self {
        Self { has_new_sums, ..Self::default() }
    }

    /// As a checkpoint.
    pub fn encode(&self) -> Vec<u8> {
        if !self.also_vacated.is_empty() {
            codec::encode(&(self, &self.attested, self.has_new_sums, &self.also_vacated))
        } else if self.has_new_sums {
            codec::encode(&(self, &self.attested, true))
        } else if self.attested.is_empty() {
            codec::encode(self)
        } else {
            codec::encode(&(self, &self.attested))
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, codec::Malformed> {
        let (mut contents, mut rest): (Self, _) = codec::decode_prefix(bytes)?;
        if !rest.is_empty() {
            (contents.attested, rest) = codec::decode_prefix(rest)?;
        }
        if !rest.is_empty() {
            (contents.has_new_sums, rest) = codec::decode_prefix(rest)?;
        }
        if !rest.is_empty() {
            contents.also_vacated = codec::decode(rest)?;
        }
        Ok(contents)
    }

    /// All that is not free, apart from the metadata, with the file whose writes may land there.
    pub fn claims(&self) -> impl Iterator<Item = (FileId, Vec<Run>)> {
        let files = self.files.values().map(|file| (file.id, file.extents.runs_from(0)));
        let shadows = |file: &Arc<FileMap>| Some((file.id, file.moving.as_ref()?.shadow_runs()));
        let shadows = self.files.values().filter_map(shadows);
        let vacated = self.vacated.clone().into_iter().chain(self.also_vacated.clone());
        files.chain(shadows).chain(self.quarantine.clone()).chain(vacated)
    }
}

/// The requests of a node's latest life that took effect and may yet be sent again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Receipts {
    incarnation: Incarnation,
    changed: BTreeMap<u64, FileId>,
}

/// The [`Contents`], and what follows from them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Catalog {
    contents: Contents,
    extent_size: u64,
    names: BTreeMap<String, FileId>,
    metadata: ExtentMap,
    space: Space,
    /// By the name of the file that is to get them. They are taken in `space`, but never stored.
    reserved: BTreeMap<String, Vec<Run>>,
}

impl Catalog {
    /// Fails if some extent has two owners.
    pub fn new(extent_size: u64, contents: Contents) -> Result<Self, Error> {
        let mut space = Space::default();
        for (file, runs) in contents.claims() {
            space.take(&runs).map_err(|Run { disk, extents }| {
                Error::Damaged(format!("file {file} shares extents {extents:?} of disk {disk}"))
            })?;
        }
        let names = contents.files.values().map(|file| (file.name.clone(), file.id)).collect();
        Ok(Self {
            contents,
            extent_size,
            names,
            metadata: ExtentMap::default(),
            space,
            reserved: BTreeMap::new(),
        })
    }

    /// Follows the root, which alone says where the metadata lies.
    pub fn place_metadata(&mut self, extents: &ExtentMap) -> Result<(), Error> {
        self.space.give_back(&std::mem::replace(&mut self.metadata, extents.clone()).runs_from(0));
        self.space.take(&extents.runs_from(0)).map_err(|Run { disk, extents }| {
            Error::Damaged(format!("it shares extents {extents:?} of disk {disk} with a file"))
        })
    }

    pub fn reserve(&mut self, name: &str, runs: Vec<Run>) {
        self.space.take(&runs).expect("storage invariant 1: only free extents are reserved");
        assert!(
            self.reserved.insert(name.to_owned(), runs).is_none(),
            "{name:?} grows twice at once"
        );
    }

    pub fn end_reservation(&mut self, name: &str) {
        self.space.give_back(&self.reserved.remove(name).unwrap_or_default());
    }

    pub fn reserved(&self) -> &BTreeMap<String, Vec<Run>> {
        &self.reserved
    }

    /// Without what the log need not have.
    pub fn as_stored(&self) -> Self {
        let mut stored = self.clone();
        self.reserved.keys().for_each(|name| stored.end_reservation(name));
        stored
    }

    pub fn metadata(&self) -> &ExtentMap {
        &self.metadata
    }

    /// Of the metadata, and of the other files that each vote disk has.
    pub fn maps_of_a_vote_slot(&self) -> impl Iterator<Item = &ExtentMap> {
        let files = self.contents.files.values();
        let files = files.filter(|file| file.options.placement == Placement::VoteDisks);
        files.map(|file| &file.extents).chain([&self.metadata])
    }

    pub fn extents_lacking_for_a_vote_slot(&self, disk: DiskId) -> u64 {
        self.maps_of_a_vote_slot()
            .filter(|map| !map.disks().contains(&disk))
            .map(|map| map.len())
            .sum()
    }

    /// How many extents `disk` would have free with a vote. `None` if it has no room for one.
    pub fn room_beside_a_vote_slot(&self, disk: DiskId, shape: &DiskShape) -> Option<u64> {
        let free = shape.extents.saturating_sub(self.space.taken_on(disk));
        u64::from(free).checked_sub(self.extents_lacking_for_a_vote_slot(disk))
    }

    /// The id that the next file will get.
    pub fn next_file(&self) -> FileId {
        self.contents.last_file.next()
    }

    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    #[cfg(feature = "testing")]
    pub fn extent_size(&self) -> u64 {
        self.extent_size
    }

    pub fn space(&self) -> &Space {
        &self.space
    }

    pub fn file(&self, file: FileId) -> Option<&Arc<FileMap>> {
        self.contents.files.get(&file)
    }

    pub fn named(&self, name: &str) -> Option<&Arc<FileMap>> {
        self.file(*self.names.get(name)?)
    }

    /// The checksums of a plain file. They are deleted in its quarantine.
    pub fn sums_of(&self, file: FileId) -> Option<&Arc<FileMap>> {
        self.file(file.next()).filter(|next| sums::is_hidden(next))
    }

    /// The names that begin with `prefix` and follow `last`, in order.
    pub fn names(&self, prefix: &str, last: &str) -> impl Iterator<Item = &String> {
        let names = self.names.range(prefix.max(last).to_owned()..).map(|(name, _)| name);
        names.skip_while(move |name| *name == last).take_while(move |name| name.starts_with(prefix))
    }

    /// The files whose names follow `last`, in that order.
    pub fn files_after(&self, last: &str) -> impl Iterator<Item = &Arc<FileMap>> {
        let later = self.names.range::<str, _>((Bound::Excluded(last), Bound::Unbounded));
        later.map(|(_, id)| &self.contents.files[id])
    }

    /// Those that have a move, or whose last one has yet to be released.
    pub fn moving_files(&self) -> Vec<FileId> {
        let Contents { files, vacated, also_vacated, .. } = &self.contents;
        let moving = files.values().filter(|file| file.moving.is_some()).map(|file| file.id);
        moving.chain(vacated.iter().map(|it| it.0)).chain(also_vacated.keys().copied()).collect()
    }

    /// The record that frees the copies that `file` has given up, if there are any.
    pub fn release_of(&self, file: FileId) -> Option<Record> {
        match &self.contents.vacated {
            Some((first, _)) if *first == file => Some(Record::ReleaseMove),
            _ => self.contents.also_vacated.get(&file).map(|_| Record::ReleaseMoveOf(file)),
        }
    }

    pub fn is_shrinking(&self, file: FileId) -> bool {
        self.contents.quarantine.contains_key(&file)
    }

    /// The file that `request` changed, if it has taken effect.
    pub fn receipt(&self, request: RequestId) -> Option<FileId> {
        let receipts = self.contents.receipts.get(&request.member.node)?;
        let file = receipts.changed.get(&request.number)?;
        (receipts.incarnation == request.member.incarnation).then_some(*file)
    }

    pub fn has_intent(&self, request: RequestId) -> bool {
        self.contents.intents.iter().any(|intent| intent.request == request)
    }

    /// Whether `intent` has no earlier one to wait for.
    pub fn is_turn_of(&self, intent: &Intent) -> bool {
        let mut earlier = self.contents.intents.iter().take_while(|other| *other != intent);
        !self.has_intent(intent.request) || !earlier.any(|other| other.overlaps(intent))
    }

    pub fn apply(&mut self, record: &Record) {
        self.contents.sequence = self.contents.sequence.next();
        match record {
            Record::Create { request, name, options, size, extents } => {
                let file = self.create(name, *options);
                if options.kind == Kind::Plain {
                    self.create(&sums::name_for(file), sums::OPTIONS);
                }
                self.grow(file, *size, extents);
                self.note_receipt(*request, file);
            }
            Record::Extend { request, file, size, extents } => {
                self.grow(*file, *size, extents);
                self.note_receipt(*request, *file);
            }
            Record::Truncate { request, file, size } => {
                self.truncate(*file, *size);
                self.note_receipt(*request, *file);
            }
            Record::Delete { request, file } => {
                self.truncate(*file, 0);
                let deleted = self.contents.files.remove(file).expect("it was just truncated");
                self.names.remove(&deleted.name);
                self.note_receipt(*request, *file);
            }
            Record::Release { file } => {
                let runs = self.contents.quarantine.remove(file).expect("a release follows a cut");
                self.space.give_back(&runs);
            }
            Record::BeginWrite(intent) => self.contents.intents.push(intent.clone()),
            Record::EndWrite(request) => {
                self.contents.intents.retain(|intent| intent.request != *request);
            }
            Record::Aim(goal) => self.contents.goal.clone_from(goal),
            Record::Leave(estate) => self.contents.estate.clone_from(estate),
            Record::Miss(absence, blocks) => self.contents.absences.add(*absence, blocks),
            Record::EndAbsence(absence) => self.contents.absences.forget(*absence),
            Record::Reseat { file, extents } => {
                let old = std::mem::replace(&mut self.remap(*file).extents, extents.clone());
                self.take(*file, &extents.runs_beyond(&old));
                self.vacate(*file, old.runs_beyond(extents));
            }
            Record::Label { file, blocks } => self.remap(*file).tenure.note_labels(blocks.clone()),
            Record::Reformat(file, format) => self.remap(*file).options.format = *format,
            Record::Attest(file, news) => self.attest(*file, news),
            Record::SumsRenewed => self.contents.has_new_sums = true,
            Record::BeginMove { file, planned } => {
                assert!(
                    self.contents.files[file].moving.is_none() && self.release_of(*file).is_none(),
                    "storage invariant 7: a move begins before the last has ended"
                );
                self.take(*file, &planned.shadow_runs());
                self.remap(*file).moving = Some(planned.clone());
            }
            Record::SwitchMove { file, stamp } => self.switch_move(*file, *stamp),
            Record::EndMove { file } => self.end_move(*file),
            Record::ReleaseMoveOf(file) => {
                let runs = self.contents.also_vacated.remove(file);
                self.space.give_back(&runs.expect("a release follows an end"));
            }
            Record::ReleaseMove => {
                let (_, runs) = self.contents.vacated.take().expect("a release follows an end");
                self.space.give_back(&runs);
            }
        }
    }

    fn attest(&mut self, file: FileId, news: &Attestation) {
        let most = self.extent_size / EXTENT_BYTES_PER_ATTESTED;
        self.contents.attested.note(file, news, most as usize);
    }

    fn switch_move(&mut self, file: FileId, stamp: Stamp) {
        let FileMap { extents, moving, tenure, options, .. } = self.remap(file);
        let moving = moving.as_mut().expect("a switch follows a beginning");
        if !options.format.is_write_once() {
            tenure.note_move(moving, stamp);
        }
        assert!(!moving.has_switched, "storage invariant 7: file {file} switches twice");
        extents.relocate(moving.rows, &moving.to);
        moving.has_switched = true;
        self.count_move(file);
    }

    fn count_move(&mut self, file: FileId) {
        let moving = self.contents.files[&file].moving.as_ref().expect("a move has begun");
        let copies = u64::from(moving.rows.count) * moving.gained().count() as u64;
        self.contents.goal.iter_mut().for_each(|goal| goal.moved_extents += copies);
    }

    fn end_move(&mut self, file: FileId) {
        let moving = self.remap(file).moving.take().expect("an end follows a beginning");
        self.vacate(file, moving.shadow_runs());
    }

    fn vacate(&mut self, file: FileId, runs: Vec<Run>) {
        assert!(
            self.release_of(file).is_none(),
            "storage invariant 1: the extents of a move would leak"
        );
        match self.contents.vacated {
            None => self.contents.vacated = Some((file, runs)),
            Some(_) => _ = self.contents.also_vacated.insert(file, runs),
        }
    }

    fn take(&mut self, file: FileId, runs: &[Run]) {
        if let Err(run) = self.space.take(runs) {
            panic!("storage invariant 1: file {file} was given {run:?}, which is not free");
        }
    }

    fn create(&mut self, name: &str, options: Options) -> FileId {
        let id = self.contents.last_file.next();
        self.contents.last_file = id;
        assert!(self.names.insert(name.to_owned(), id).is_none(), "two files are named {name:?}");
        let file =
            FileMap { generation: self.contents.sequence, ..FileMap::empty(id, name, options) };
        self.contents.files.insert(id, Arc::new(file));
        id
    }

    fn grow(&mut self, file: FileId, size: u64, extents: &NewExtents) {
        self.extend(file, size, &extents.data, extents.zeroing);
        if self.sums_of(file).is_some() {
            self.extend(file.next(), sums::size_for(size), &extents.sums, extents.zeroing);
        }
    }

    fn extend(&mut self, file: FileId, size: u64, extents: &ExtentMap, zeroing: Zeroing) {
        self.take(file, &extents.runs_from(0));
        let count = size.div_ceil(self.extent_size);
        let (old_size, extent_size) = (self.contents.files[&file].size, self.extent_size);
        let file = self.resize(file, size);
        if file.options.kind == Kind::Plain && size > old_size {
            // What a truncation has cut from its last extent is as foreign as another file's.
            file.tenure.note_growth(old_size / extent_size, zeroing);
        } else if file.options.format.is_labelled() && extents.len() > 0 {
            file.tenure.note_growth(file.extents.len(), zeroing);
        } else if file.options.format.is_write_once()
            && file.options.placement == crate::Placement::Pairs
            && old_size == 0
            && size > 0
        {
            // Release 0.4.0 could not move a vote if a file on the vote disks had one.
            file.tenure.note_birth(zeroing);
        }
        file.extents.append(extents);
        assert_eq!(file.extents.len(), count, "a file has the extents that its size needs");
    }

    fn truncate(&mut self, id: FileId, size: u64) {
        let count = size.div_ceil(self.extent_size);
        let file = self.remap(id);
        assert!(!file.is_switching(), "storage invariant 7: file {id} shrank during a switch");
        if file.moving.as_ref().is_some_and(|moving| moving.rows.last() >= count) {
            // Otherwise a rebalancing could chase short-lived files for ever.
            self.count_move(id);
            self.end_move(id);
        }
        let file = self.resize(id, size);
        if sums::is_hidden(file) {
            file.tenure.note_cut(size / BLOCK_SIZE as u64, file.generation);
        }
        let cut_off = file.extents.runs_from(count);
        file.extents.truncate(count);
        self.contents.attested.forget_from(id, size / BLOCK_SIZE as u64);
        let earlier = self.contents.quarantine.insert(id, cut_off);
        assert!(earlier.is_none(), "storage invariant 1: extents of file {id} would leak");
    }

    fn resize(&mut self, id: FileId, size: u64) -> &mut FileMap {
        assert!(!self.is_shrinking(id), "storage invariant 2: file {id} changed in quarantine");
        let file = self.remap(id);
        file.size = size;
        file
    }

    fn remap(&mut self, id: FileId) -> &mut FileMap {
        let file = self.contents.files.get_mut(&id).expect("a record names a file that exists");
        let file = Arc::make_mut(file);
        file.generation = self.contents.sequence;
        file
    }

    fn note_receipt(&mut self, request: RequestId, file: FileId) {
        let Member { node, incarnation } = request.member;
        let receipts = self.contents.receipts.entry(node).or_default();
        if receipts.incarnation < incarnation {
            *receipts = Receipts { incarnation, changed: BTreeMap::new() };
        }
        // A request of an earlier life can never be sent again.
        if receipts.incarnation == incarnation {
            receipts.changed.retain(|number, _| *number >= request.answered_below);
            receipts.changed.insert(request.number, file);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_checkpoints_and_records() {
        conclave_simulator::fuzz_codec!(Contents, (Sequence, Vec<Record>));
    }
}
