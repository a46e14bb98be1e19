//! The two files that describe a backup: `draft` while it is being taken, and then `manifest`.
//!
//! Each is [`MAGIC`], the version of the whole format, a value in the common encoding, and the
//! CRC-32C of all that. Both numbers are little-endian `u32`s.

use std::collections::BTreeMap;
use std::time::SystemTime;

use bytes::Bytes;
use conclave_stream::{Cursors, Link};
use conclave_types::{Incarnation, Level, NodeId, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::part::Part;
use crate::run::{self, BLOCK, Run};
use crate::series::{name_of_earlier, number_of_earlier};
use crate::{Error, Result, Store};

const MAGIC: &[u8; 16] = b"CONCLAVE BACKUP\n";
/// The encoding of `None`.
const ABSENT: u8 = 0;
/// Room for the parts of some petabytes.
const FILE_BYTES_MAX: u64 = 1 << 30;

pub(crate) const MANIFEST: &str = "manifest";
pub(crate) const DRAFT: &str = "draft";

/// One of the two kinds of file.
pub(crate) trait Description: Serialize + DeserializeOwned {
    const FORMAT: u32;
    /// Earlier formats, the latest first. Each lacks one more of the last fields, which are options.
    const SHORTER_FORMATS: &[u32] = &[];

    /// Whether the last field is absent, so that the first of the shorter formats is written.
    fn is_short(&self) -> bool {
        false
    }
}

impl Description for Manifest {
    const FORMAT: u32 = 8;
    const SHORTER_FORMATS: &[u32] = &[5, 3];

    /// Release 0.5 must be able to use the backups of a cluster that may go back to it.
    fn is_short(&self) -> bool {
        self.level.is_none()
    }
}

impl Description for Draft {
    const FORMAT: u32 = 4;
}

/// The versions of what a backup holds without understanding it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Formats {
    changes: u32,
    trees: u32,
    runs: u32,
}

impl Formats {
    pub const KNOWN: Self = Self {
        changes: conclave_pages::export::FORMAT,
        trees: conclave_tree::FORMAT,
        runs: conclave_runs::FORMAT,
    };

    pub fn require_known(self) -> Result<()> {
        if !conclave_pages::export::FORMATS_READ.contains(&self.changes) {
            require("changes", self.changes, Self::KNOWN.changes)?;
        }
        require("runs", self.runs, Self::KNOWN.runs)?;
        require("trees", self.trees, Self::KNOWN.trees)
    }
}

fn require(what: &'static str, found: u32, known: u32) -> Result<()> {
    if found == known { Ok(()) } else { Err(Error::UnknownFormat { what, found, known }) }
}

/// A finished backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub(crate) formats: Formats,
    pub(crate) database: u32,
    /// Its place in its series, from 1.
    pub number: u64,
    /// Drawn at random.
    pub id: u64,
    /// The instant that it shows, by the wall clock of one instance.
    pub instant: SystemTime,
    pub page_count: u64,
    /// The data may name these members and earlier ones, so a restored cluster must use later ones.
    pub latest_lives: BTreeMap<NodeId, Incarnation>,
    /// Those of each layer of pages are in order.
    pub(crate) parts: Vec<Part>,
    pub(crate) runs: Vec<Run>,
    /// Absent if its release had no change stream.
    pub(crate) cut: Option<Cut>,
    /// The cluster's at that instant. Absent below level 6.
    pub(crate) level: Option<Level>,
}

/// Where a backup's instant lies among the commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cut {
    pub founding_id: u64,
    /// Where the logs ended.
    pub cursors: Cursors,
    /// If there was a stream: one of its segments from before the instant, and one from after.
    pub anchor: Option<(Link, Link)>,
}

impl Manifest {
    /// An earlier one goes by the number in its name. That is another if it could not be read when it was set aside.
    pub(crate) async fn read(
        store: &dyn Store,
        files: &BTreeMap<String, u64>,
        name: &str,
    ) -> Result<Option<Self>> {
        let found = read::<Self>(store, files, name).await?;
        Ok(found.map(|it| Self { number: number_of_earlier(name).unwrap_or(it.number), ..it }))
    }

    /// Reads the latest manifest, and sees that each file is there at its full length.
    pub async fn open(store: &dyn Store) -> Result<Self> {
        Self::open_number(store, None).await
    }

    /// The same for any backup of the series.
    pub async fn open_number(store: &dyn Store, number: Option<u64>) -> Result<Self> {
        let files = store.list().await?;
        let earlier = number.map(name_of_earlier).filter(|name| files.contains_key(name));
        let found = Self::read(store, &files, earlier.as_deref().unwrap_or(MANIFEST)).await?;
        let Some(manifest) = found.filter(|it| number.is_none_or(|number| it.number == number))
        else {
            return Err(if let Some(number) = number {
                Error::NoSuchBackup(number)
            } else if files.contains_key(DRAFT) {
                Error::Unfinished
            } else if files.keys().any(|name| Part::is_name(name) || run::of_file(name).is_some()) {
                Error::Damaged("its manifest is missing".into())
            } else {
                Error::Absent
            });
        };
        manifest.formats.require_known()?;
        if let Some(Level(found)) = manifest.level.filter(|&level| level > Level::CURRENT) {
            require("contents", found.into(), Level::CURRENT.0.into())?;
        }
        require_parts(&manifest.parts, &files)?;
        manifest.runs.iter().try_for_each(|run| run.require_whole(&files))?;
        Ok(manifest)
    }

    /// The segment after which a stream has all that this backup lacks, and one that shows the stream to be of the
    /// backup's history. A stream that is begun later, but from this very instant, has the backup's id.
    pub(crate) fn anchor(&self) -> Option<(Link, Link)> {
        let start = Link::start_of(self.id);
        Some(self.cut.as_ref()?.anchor.unwrap_or((start, start)))
    }

    /// Where the logs ended at its instant, and a segment of the stream from before that and one from after.
    pub fn place_in_stream(&self) -> Option<(&Cursors, Link, Link)> {
        let (before, after) = self.anchor()?;
        Some((&self.cut.as_ref()?.cursors, before, after))
    }

    /// The size of its data, including what it shares with other backups.
    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.bytes).sum::<u64>() + self.run_blocks() * BLOCK
    }

    /// What the database takes, in one copy.
    pub fn database_bytes(&self) -> u64 {
        (self.page_count + self.run_blocks()) * BLOCK
    }

    pub(crate) fn run_blocks(&self) -> u64 {
        self.runs.iter().map(|run| run.blocks).sum()
    }
}

/// All that is needed to go on with a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Draft {
    pub formats: Formats,
    pub database: u32,
    /// That of the cluster when the first page was read.
    pub founding_id: u64,
    /// Later pages were blank when the backup began, so the redo has all of them.
    pub page_count: u64,
    /// That of its own pages. Those below are inherited.
    pub layer: u32,
    /// The parts hold the pages before this one.
    pub next_page: u64,
    /// The parts hold the redo before these.
    pub cursors: Cursors,
    pub parts: Vec<Part>,
}

pub(crate) fn require_parts(parts: &[Part], files: &BTreeMap<String, u64>) -> Result<()> {
    parts.iter().try_for_each(|part| {
        let (name, expected) = (part.name(), part.bytes);
        Err(Error::Damaged(match files.get(&name) {
            Some(&length) if length == expected => return Ok(()),
            Some(length) => format!("{name} has {length} bytes instead of {expected}"),
            None => format!("{name} is missing"),
        }))
    })
}

pub(crate) fn encode<T: Description>(value: &T) -> Bytes {
    let format = if value.is_short() { T::SHORTER_FORMATS[0] } else { T::FORMAT };
    let mut bytes = [&MAGIC[..], &format.to_le_bytes()].concat();
    codec::encode_into(value, &mut bytes);
    if value.is_short() {
        assert_eq!(bytes.pop(), Some(ABSENT));
    }
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes.into()
}

pub(crate) async fn read<T: Description>(
    store: &dyn Store,
    files: &BTreeMap<String, u64>,
    name: &str,
) -> Result<Option<T>> {
    let Some(&length) = files.get(name) else { return Ok(None) };
    decode(name, &store.read(name.to_owned(), 0..length.min(FILE_BYTES_MAX)).await?).map(Some)
}

fn decode<T: Description>(name: &str, bytes: &[u8]) -> Result<T> {
    let damaged = || Error::Damaged(format!("its {name} fails its checksum"));
    let rest = bytes.strip_prefix(MAGIC).ok_or_else(damaged)?;
    let (format, rest) = rest.split_first_chunk().ok_or_else(damaged)?;
    let (value, checksum) = rest.split_last_chunk::<4>().ok_or_else(damaged)?;
    let format = u32::from_le_bytes(*format);
    // Every format ends in this checksum, so a rotten number is not taken for another release's.
    if *checksum != crc32c::crc32c(&bytes[..bytes.len() - checksum.len()]).to_le_bytes() {
        return Err(match format == T::FORMAT || T::SHORTER_FORMATS.contains(&format) {
            true => damaged(),
            false => {
                Error::Damaged(format!("its {name} claims format {format}, and fails its checksum"))
            }
        });
    }
    if let Some(place) = T::SHORTER_FORMATS.iter().position(|&it| it == format) {
        return codec::decode(&[value, &vec![ABSENT; place + 1]].concat()).map_err(|_| damaged());
    }
    require("files", format, T::FORMAT)?;
    codec::decode(value).map_err(|_| damaged())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn example() -> Manifest {
        Manifest {
            formats: Formats::KNOWN,
            database: 5,
            number: 1,
            id: 7,
            instant: SystemTime::UNIX_EPOCH,
            page_count: 300,
            latest_lives: [(NodeId(1), Incarnation(2))].into(),
            parts: Vec::new(),
            runs: Vec::new(),
            cut: Some(Cut {
                founding_id: 9,
                cursors: Cursors::default(),
                anchor: Some((Link::start_of(8), Link::start_of(8))),
            }),
            level: Some(Level::V0_6),
        }
    }

    #[test]
    fn golden_bytes_of_a_manifest_with_a_level_and_without() {
        let (new, old) = (example(), Manifest { level: None, ..example() });
        let body = |manifest| {
            let bytes = encode(manifest);
            assert_eq!(decode::<Manifest>(MANIFEST, &bytes).unwrap(), *manifest);
            bytes[MAGIC.len()..bytes.len() - 4].to_vec()
        };
        let fields =
            b"\x02\x04\x01\x05\x01\x07\0\0\xac\x02\x01\x01\x02\0\0\x01\x09\0\x01\x08\0\0\x08\0\0";
        assert_eq!(body(&old), [&b"\x05\0\0\0"[..], fields].concat());
        assert_eq!(body(&new), [&b"\x08\0\0\0"[..], fields, b"\x01\x06"].concat());
    }

    #[test]
    fn any_flipped_bit_is_damage_and_only_a_sound_file_can_be_of_another_format() {
        let sound = encode(&example());
        for bit in 0..sound.len() * 8 {
            let mut bytes = sound.to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(
                matches!(decode::<Manifest>(MANIFEST, &bytes), Err(Error::Damaged(_))),
                "{bit}"
            );
        }
        assert!(matches!(decode::<Draft>(DRAFT, &sound), Err(Error::UnknownFormat { .. })));
    }

    #[test]
    fn fuzz_manifests() {
        let manifest = example();
        conclave_simulator::fuzz("manifests", &[&encode(&manifest)], |input| {
            assert_eq!(decode::<Manifest>(MANIFEST, input).ok()?, manifest);
            Some(input.to_vec())
        });
    }
}
