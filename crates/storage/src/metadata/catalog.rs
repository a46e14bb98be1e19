//! The list of files, and the records that change it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use conclave_types::{Incarnation, Member, NodeId};
use serde::{Deserialize, Serialize};

use super::layout::{METADATA_FILE, Root};
use super::map::{ExtentMap, FileId, FileMap, Options, Run, Sequence};
use super::space::Space;
use crate::Error;

/// Names a request, however often it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RequestId {
    pub member: Member,
    pub number: u64,
    /// The member has had its answer to every request below this number.
    pub answered_below: u64,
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
    fn overlaps(&self, other: &Intent) -> bool {
        self.file == other.file
            && self.bytes.start < other.bytes.end
            && other.bytes.start < self.bytes.end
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
        extents: ExtentMap,
    },
    Extend {
        request: RequestId,
        file: FileId,
        size: u64,
        extents: ExtentMap,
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
}

impl Record {
    pub fn changes_a_file(&self) -> bool {
        !matches!(self, Self::Release { .. } | Self::BeginWrite(_) | Self::EndWrite(_))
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
    space: Space,
}

impl Catalog {
    /// Fails if some extent has two owners.
    pub fn new(root: &Root, contents: Contents) -> Result<Self, Error> {
        let mut space = Space::default();
        let files = contents.files.values().map(|file| (file.id, file.extents.runs_from(0)));
        let metadata = [(METADATA_FILE, root.metadata.runs_from(0))];
        for (file, runs) in metadata.into_iter().chain(files).chain(contents.quarantine.clone()) {
            space.take(&runs).map_err(|Run { disk, extents }| {
                Error::Damaged(format!("file {file} shares extents {extents:?} of disk {disk}"))
            })?;
        }
        let names = contents.files.values().map(|file| (file.name.clone(), file.id)).collect();
        Ok(Self { contents, extent_size: root.extent_size, names, space })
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
                self.extend(file, *size, extents);
                self.note_receipt(*request, file);
            }
            Record::Extend { request, file, size, extents } => {
                self.extend(*file, *size, extents);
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
        }
    }

    fn create(&mut self, name: &str, options: Options) -> FileId {
        let id = self.contents.last_file.next();
        self.contents.last_file = id;
        assert!(self.names.insert(name.to_owned(), id).is_none(), "two files are named {name:?}");
        let (generation, extents) = (self.contents.sequence, ExtentMap::default());
        let file = FileMap { id, generation, name: name.to_owned(), options, size: 0, extents };
        self.contents.files.insert(id, Arc::new(file));
        id
    }

    fn extend(&mut self, file: FileId, size: u64, extents: &ExtentMap) {
        if let Err(run) = self.space.take(&extents.runs_from(0)) {
            panic!("file {file} was given {run:?}, which is not free");
        }
        let count = size.div_ceil(self.extent_size);
        let file = self.resize(file, size);
        file.extents.append(extents);
        assert_eq!(file.extents.len(), count, "a file has the extents that its size needs");
    }

    fn truncate(&mut self, id: FileId, size: u64) {
        let count = size.div_ceil(self.extent_size);
        let file = self.resize(id, size);
        let cut_off = file.extents.runs_from(count);
        file.extents.truncate(count);
        self.contents.quarantine.insert(id, cut_off);
    }

    fn resize(&mut self, id: FileId, size: u64) -> &mut FileMap {
        assert!(!self.is_shrinking(id), "file {id} changed before its quarantine ended");
        let file = self.contents.files.get_mut(&id).expect("a record names a file that exists");
        let file = Arc::make_mut(file);
        file.size = size;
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
