//! Who reads the stream. Readers keep their own places too.

use std::collections::BTreeMap;

use conclave_types::BLOCK_SIZE;
use serde::{Deserialize, Serialize};

use crate::{Break, Link, Time};

pub(crate) const NAME_BYTES_MAX: usize = 400;
/// The most that a reader takes beside its name, and the register beside its readers.
const ENTRY_BYTES_MAX: usize = 60;
/// Any role with the right may make slots, so those leave room for an archive and a standby cluster, whatever their names.
const SLOTS_BYTES_MAX: usize = BLOCK_SIZE - 2 * (NAME_BYTES_MAX + ENTRY_BYTES_MAX);

/// What a reader is, which the start of its name says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Slot,
    Standby,
    Archive,
}

impl Kind {
    fn prefix(self) -> &'static str {
        match self {
            Self::Slot => "slot:",
            Self::Standby => "standby:",
            Self::Archive => "",
        }
    }

    /// The name under which the stream knows it.
    pub fn reader(self, name: &str) -> String {
        [self.prefix(), name].concat()
    }

    fn split(reader: &str) -> (Self, &str) {
        let part = |kind: Self| Some((kind, reader.strip_prefix(kind.prefix())?));
        part(Self::Slot).or(part(Self::Standby)).unwrap_or((Self::Archive, reader))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reader {
    /// It needs nothing up to here any more.
    pub link: Link,
    /// It has all commits up to this time.
    pub through: Time,
    /// Whether it has a copy of the database to which its part of the stream applies.
    pub has_base: bool,
    /// Whether nothing is kept for it any more. It stays so until it subscribes again.
    pub is_broken: bool,
    pub last_break: Option<(Time, Break)>,
}

/// What operators are shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub readers: BTreeMap<String, Reader>,
    /// The instant of the last backup that was finished.
    pub last_backup: Option<Time>,
}

impl Status {
    /// Each with the name that [`Kind::reader`] was given.
    pub fn of_kind(&self, kind: Kind) -> impl Iterator<Item = (&str, &Reader)> {
        let all = self.readers.iter().map(|(name, reader)| (Kind::split(name), reader));
        all.filter_map(move |((own, name), reader)| (own == kind).then_some((name, reader)))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Register {
    /// Rises with each write.
    pub version: u64,
    /// Names the spool's files. It is there for just as long as some reader is not broken.
    pub spool: Option<u64>,
    pub status: Status,
}

impl Register {
    pub fn has_room_for(&self, name: &str) -> bool {
        let names = || self.status.readers.keys().map(String::as_str).chain([name]);
        let add = |sum, name: &str| sum + name.len() + ENTRY_BYTES_MAX;
        let is_slot = |name: &&str| Kind::split(name).0 == Kind::Slot;
        names().fold(ENTRY_BYTES_MAX, add) <= BLOCK_SIZE
            && (!is_slot(&name)
                || names().filter(is_slot).fold(ENTRY_BYTES_MAX, add) <= SLOTS_BYTES_MAX)
    }

    /// The feed's position at which a new stream begins. It is above those of earlier ones.
    pub fn first_offset(&self) -> u64 {
        (self.version + 1) << 32
    }

    /// Has the next stream begin at about this position, or above.
    pub fn skip_to(&mut self, position: u64) {
        // The blocks keep their turns.
        self.version += (position >> 32).saturating_sub(self.version) & !1;
    }

    /// The number of the last segment that no reader needs, if any reader is left.
    pub fn released(&self) -> Option<u64> {
        self.status.readers.values().filter(|it| !it.is_broken).map(|it| it.link.number).min()
    }

    pub fn inherit(&mut self, name: String, now: Time) {
        if self.has_room_for(&name) {
            let (link, last_break) = (Link::default(), Some((now, Break::Copied)));
            let broken =
                Reader { link, through: now, has_base: false, is_broken: true, last_break };
            self.status.readers.entry(name).or_insert(broken);
        }
    }

    pub fn break_readers(
        &mut self,
        when: Time,
        why: Break,
        chosen: impl Fn(&str, &Reader) -> bool,
    ) {
        for (name, reader) in &mut self.status.readers {
            if !reader.is_broken && chosen(name, reader) {
                tracing::error!(reader = name, %why, "a reader of the change stream is broken");
                (reader.is_broken, reader.has_base) = (true, false);
                reader.last_break = Some((when, why));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::Frame;

    fn example(names: impl IntoIterator<Item = String>, number: u64) -> Register {
        let reader = Reader {
            link: conclave_types::codec::decode(&conclave_types::codec::encode(&[number; 3]))
                .unwrap(),
            through: Time(number),
            has_base: true,
            is_broken: false,
            last_break: Some((Time(number), Break::Forked)),
        };
        let readers = names.into_iter().map(|name| (name, reader)).collect();
        let status = Status { readers, last_backup: Some(Time(number)) };
        Register { version: number, spool: Some(number), status }
    }

    #[test]
    fn golden_bytes_of_the_register() {
        let frame = Frame::seal(&example(["/a".into()], 9), &[]);
        assert_eq!(
            crate::segment::tests::hex(frame.bytes()),
            "13000000677bb82d108cc6670109010901022f610909090901000109040109"
        );
    }

    #[test]
    fn the_largest_register_fits_a_block() {
        for (length, most) in [(NAME_BYTES_MAX, 8), (68, 31), (2, 65)] {
            let name = |number: usize| format!("{number:0length$}");
            let register = |count| example((0..count).map(name), u64::MAX);
            assert!(
                register(most - 1).has_room_for(&name(0)) && !register(most).has_room_for(&name(0))
            );
            assert!(Frame::seal(&register(most), &[]).bytes().len() <= BLOCK_SIZE);
        }
    }

    #[test]
    fn slots_leave_room_for_an_archive_and_a_standby() {
        for (length, most) in [(63, 24), (38, 30), (2, 46)] {
            let slot = |number: usize| Kind::Slot.reader(&format!("{number:0length$}"));
            let fits = |count| example((0..count).map(slot), 0).has_room_for(&slot(0));
            assert!(fits(most - 1) && !fits(most), "{length}");
            let long = "a".repeat(NAME_BYTES_MAX);
            assert!(example((0..most).map(slot).chain([long.clone()]), 0).has_room_for(&long));
        }
    }

    #[test]
    fn fuzz_registers() {
        conclave_simulator::fuzz_codec!(Register);
    }
}
