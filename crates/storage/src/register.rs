//! Registers: files on the vote disks whose blocks are overwritten in place, and read by quorum.
//!
//! All copies of a block are written at once, so a power cut can tear them all. Each sector therefore
//! stands by itself, as one *part* of its block, and a torn block is merely old in some parts.
//!
//! | bytes   | field of a sector, little-endian                                                    |
//! |---------|-------------------------------------------------------------------------------------|
//! | 0..4    | CRC-32C of the file's id, the sector's number and the rest, starting from the salt  |
//! | 4..8    | the owner's tag                                                                     |
//! | 8..16   | the version, which rises with each write                                            |
//! | 16..512 | the part                                                                            |

use bytes::Bytes;
use conclave_types::{BLOCK_SIZE, Epoch};
use smallvec::SmallVec;

use crate::error::Error;
use crate::metadata::sums;
use crate::{BlockFormat, FileMap, MISSED};

/// The register with the marks of the pages. It has one writer, the control node.
pub const WITNESS_FILE: &str = "db/witness";

/// The most that a device is trusted to write whole or not at all.
pub(crate) const SECTOR_BYTES: usize = 512;
const LABEL_BYTES: usize = 16;

/// How many parts a block of a register has.
pub const PARTS: usize = BLOCK_SIZE / SECTOR_BYTES;
/// What must change atomically must fit in so many bytes.
pub const PART_BYTES: usize = SECTOR_BYTES - LABEL_BYTES;

/// A version begins with its epoch, and so is above whatever an earlier writer has left on any disk.
const VERSIONS_PER_EPOCH: u64 = 1 << 32;

pub type Part = [u8; PART_BYTES];
static BLANK: Part = [0; PART_BYTES];

/// What one block of a register holds. The default is that of a new file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edition {
    pub version: u64,
    pub parts: Box<[Part; PARTS]>,
}

impl Default for Edition {
    fn default() -> Self {
        Self { version: 0, parts: Box::new([BLANK; PARTS]) }
    }
}

impl Edition {
    /// Comes before each write. Any other writer of the block must have been fenced by `epoch`.
    pub fn advance(&mut self, epoch: Epoch) {
        self.version = self.version.max(epoch.0 * VERSIONS_PER_EPOCH) + 1;
    }
}

/// What the vote disks that are online say of one block of a register.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heard {
    /// The newest sound copy of each part, or zeros if it has none.
    pub newest: Edition,
    /// Whether each part is sound in two failure groups. Only then is it sure to lack no finished write.
    pub is_certain: bool,
    pub is_part_certain: [bool; PARTS],
    pub(crate) part_versions: [u64; PARTS],
    /// The failure groups that alone have some part sound.
    pub lone_groups: Vec<u16>,
    /// Whether the copies differ, or are damaged.
    pub is_flawed: bool,
    /// The oldest copy of each part, if they differ and none is damaged. A writer that has died leaves that too.
    pub oldest: Option<Edition>,
    pub has_copy_away: bool,
}

impl Heard {
    /// Believes each part that has reached `version`, given that no later write has ended.
    pub(crate) fn attest(&mut self, version: u64) {
        for (is_certain, found) in self.is_part_certain.iter_mut().zip(self.part_versions) {
            *is_certain |= found >= version;
        }
        self.is_certain = !self.is_part_certain.contains(&false);
    }
}

/// The same blocks, as read from some of the vote disks.
#[derive(Clone, Debug)]
pub(crate) struct Answers {
    /// Each with the failure group of its disk.
    pub copies: SmallVec<[(u16, Bytes); 5]>,
    pub groups_needed: usize,
    /// A vote slot that is online can read nothing. That may pass, so nothing is given up for it.
    pub has_failed_vote_slot: bool,
    pub has_copy_away: bool,
}

/// How many different failure groups these are.
pub(crate) fn span_of(groups: impl Iterator<Item = u16>) -> usize {
    let mut groups: SmallVec<[u16; 8]> = groups.collect();
    groups.sort_unstable();
    groups.dedup();
    groups.len()
}

/// Some blocks, with those parts spoilt whose writer had not reached `epoch`.
pub(crate) fn parts_since(epoch: Epoch, blocks: &[u8]) -> Bytes {
    let keep_or_spoil = |sector| {
        let (label, _): (&[u8; LABEL_BYTES], _) =
            <[u8]>::split_first_chunk(sector).expect("a whole sector");
        let version = u64::from_le_bytes(*label.last_chunk().expect("a whole label"));
        if version / VERSIONS_PER_EPOCH >= epoch.0 { sector } else { &MISSED[..SECTOR_BYTES] }
    };
    Vec::from_iter(blocks.chunks(SECTOR_BYTES).map(keep_or_spoil)).concat().into()
}

/// Encodes and judges the blocks of one register.
#[derive(Clone, Copy)]
pub(crate) struct Register<'a> {
    map: &'a FileMap,
    tag: u32,
    seed: u32,
}

impl<'a> Register<'a> {
    /// `None` if the file is no register.
    pub fn of(map: &'a FileMap, salt: u32) -> Option<Self> {
        let BlockFormat::Register { tag } = map.options.format else { return None };
        Some(Self { map, tag, seed: map.id.seed(salt) })
    }

    pub fn holds_marks(&self) -> bool {
        self.map.holds_marks()
    }

    pub fn encode(&self, number: u64, edition: &Edition, into: &mut Vec<u8>) {
        for (index, part) in edition.parts.iter().enumerate() {
            self.encode_part((number, index), (edition.version, part), into);
        }
    }

    fn encode_part(&self, place: (u64, usize), (version, part): (u64, &Part), into: &mut Vec<u8>) {
        let start = into.len();
        into.extend_from_slice(&[0; 4]);
        into.extend_from_slice(&self.tag.to_le_bytes());
        into.extend_from_slice(&version.to_le_bytes());
        into.extend_from_slice(part);
        let checksum = self.checksum(place, &into[start..]);
        into[start..][..4].copy_from_slice(&checksum);
    }

    fn checksum(&self, (number, index): (u64, usize), sector: &[u8]) -> [u8; 4] {
        let place = number * PARTS as u64 + index as u64;
        let start = crc32c::crc32c_append(self.seed, &place.to_le_bytes());
        crc32c::crc32c_append(start, &sector[4..]).to_le_bytes()
    }

    /// The version and contents of one part of a copy of block `number`, unless it is damaged.
    fn part_of<'b>(
        &self,
        (number, index): (u64, usize),
        block: &'b [u8],
    ) -> Option<(u64, &'b Part)> {
        let sector = &block[index * SECTOR_BYTES..][..SECTOR_BYTES];
        let (label, part) = sector.split_last_chunk().expect("a whole sector");
        let floor = sums::first_version(self.map.tenure.last_cut(number));
        if sums::is_hidden(self.map)
            && self.map.tenure.first_unlabelled(&(number..number + 1)).is_some()
        {
            return Some((floor, &BLANK));
        }
        if label[4..8] == self.tag.to_le_bytes()
            && label[..4] == self.checksum((number, index), sector)
        {
            let version = u64::from_le_bytes(*label.last_chunk().expect("a whole label"));
            return Some(if version > floor { (version, part) } else { (floor, &BLANK) });
        }
        None
    }

    /// Judges block `number`, which is at `position` among those that were read.
    fn judge(&self, number: u64, answers: &Answers, position: usize) -> Heard {
        let block = |copy: usize| &answers.copies[copy].1[position * BLOCK_SIZE..][..BLOCK_SIZE];
        let (count, mut newest) = (answers.copies.len(), Edition::default());
        let (mut is_part_certain, mut is_flawed, mut lone_groups) =
            ([false; PARTS], false, Vec::new());
        let mut part_versions = [0; PARTS];
        // Equal copies need only one checksum.
        let are_equal = (1..count).all(|copy| block(copy) == block(0));
        for (index, is_certain) in is_part_certain.iter_mut().enumerate() {
            let mut parts = SmallVec::<[_; 5]>::new();
            for copy in 0..count {
                let known = parts.first().copied().filter(|_| are_equal);
                parts.push(known.unwrap_or_else(|| self.part_of((number, index), block(copy))));
            }
            let sound = answers.copies.iter().zip(&parts).filter(|(_, part)| part.is_some());
            let groups = sound.map(|((group, _), _)| *group);
            *is_certain = span_of(groups.clone()) >= answers.groups_needed;
            if !*is_certain {
                lone_groups.extend(groups);
            }
            let best = parts.iter().flatten().copied().max_by_key(|(version, _)| *version);
            is_flawed |= best.is_none() || !are_equal && parts.iter().any(|part| *part != best);
            if let Some((version, part)) = best {
                part_versions[index] = version;
                (newest.version, newest.parts[index]) = (newest.version.max(version), *part);
            }
        }
        let (is_certain, has_copy_away) =
            (!is_part_certain.contains(&false), answers.has_copy_away);
        Heard {
            newest,
            is_certain,
            is_part_certain,
            part_versions,
            lone_groups,
            is_flawed,
            oldest: is_flawed.then(|| self.oldest(number, (0..count).map(block))).flatten(),
            has_copy_away,
        }
    }

    fn oldest<'b>(
        &self,
        number: u64,
        copies: impl Iterator<Item = &'b [u8]> + Clone,
    ) -> Option<Edition> {
        let mut oldest = Edition::default();
        for (index, part) in oldest.parts.iter_mut().enumerate() {
            *part = *copies.clone().map(|copy| self.part_of((number, index), copy)).min()??.1;
        }
        Some(oldest)
    }

    /// Judges all that were read, from block `first` on. Doubt is an error while a failing disk may yet settle it.
    pub fn judge_all(
        &self,
        first: u64,
        count: usize,
        answers: &Answers,
    ) -> Result<Vec<Heard>, Error> {
        let heard = Vec::from_iter((0..count).map(|it| self.judge(first + it as u64, answers, it)));
        let may_pass = answers.has_failed_vote_slot && heard.iter().any(|it| !it.is_certain);
        if may_pass { Err(Error::Unreadable) } else { Ok(heard) }
    }

    /// What a disk that is catching up should hold in place of `found`. Unless `is_suspect`, it has missed
    /// no write of the block. Its copy will count as a second opinion, so it is never made from a single one,
    /// unless another group is known to be the `liar`.
    pub fn remedy(
        &self,
        (number, found): (u64, &[u8]),
        (answers, position): (&Answers, usize),
        is_suspect: bool,
        liar: Option<u16>,
    ) -> Vec<u8> {
        let mut wanted = Vec::with_capacity(BLOCK_SIZE);
        for (index, sector) in found.chunks(SECTOR_BYTES).enumerate() {
            let place = (number, index);
            let offered = answers.copies.iter().filter_map(|(group, copy)| {
                Some((*group, self.part_of(place, &copy[position * BLOCK_SIZE..])?))
            });
            let (offered, held) =
                (SmallVec::<[_; 5]>::from_iter(offered), self.part_of(place, found));
            let is_certain =
                span_of(offered.iter().map(|it| it.0).chain(liar)) >= answers.groups_needed;
            match offered.iter().map(|it| it.1).max_by_key(|it| it.0).filter(|_| is_certain) {
                Some(best) if held.is_none_or(|held| held.0 < best.0) => {
                    self.encode_part(place, best, &mut wanted);
                }
                None if is_suspect && held.is_some() => {
                    wanted.extend(sector[..4].iter().map(|byte| !byte));
                    wanted.extend_from_slice(&sector[4..]);
                }
                // It may be read aright another time, and would then be old.
                None if is_suspect => wanted.extend_from_slice(&MISSED[..SECTOR_BYTES]),
                _ => wanted.extend_from_slice(sector),
            }
        }
        wanted
    }
}
