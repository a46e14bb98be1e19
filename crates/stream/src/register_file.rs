//! Where the control node keeps the [`Register`], and how far it has [`Shown`] the spool.
//!
//! It is a register of the storage manager, on the vote disks, so no one disk can hide a write of it. Blocks 0 and 1 have
//! a frame, and blocks 2 and 3 the same again. They are written one after the other, so a pair that is torn leaves
//! the other. Each part of block 4 has what was shown.
//!
//! Releases before 0.5 had a mirrored file of two blocks, which get the frame in turn. That serves until the vote disks have room.

use conclave_storage::{
    DiskGroup, Edition, Error, File, Heard, Options, PART_BYTES, Priority, Purpose, Verdict,
};
use conclave_types::{BLOCK_SIZE, codec};
use serde::{Deserialize, Serialize};

use crate::frame::Frame;
use crate::register::Register;

const NAME: &str = "db/stream/register";
const TAG: u32 = u32::from_le_bytes(*b"str1");
const BLOCK_OF_SHOWN: u64 = 4;

const OLD_NAME: &str = "db/stream/readers";

const BLOCK: u64 = BLOCK_SIZE as u64;

/// The end of the spool, as far as readers may have seen it. Nothing beyond it need be looked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shown {
    pub spool: u64,
    /// The index of the last file, and the number of the last segment.
    pub file: u64,
    pub segment: u64,
    /// The feed's position there.
    pub offset: u64,
    /// Whether any run is kept for the readers.
    pub keeps_runs: bool,
}

#[derive(Default)]
pub(crate) struct RegisterFile {
    file: Option<File>,
    version: u64,
    /// That of the pair of blocks which is written first. The other one is whole.
    first_pair: u64,
    /// Whether some copy was found damaged or old.
    pub is_flawed: bool,
}

fn register_in(bytes: &bytes::Bytes) -> Option<Register> {
    Some(Frame::first_of(bytes).ok()?.open().ok()?.0)
}

impl RegisterFile {
    /// It fails while a disk that is away may know better.
    pub async fn load(group: &DiskGroup) -> Result<(Self, Register, Option<Shown>), Error> {
        let file = match group.open_file(NAME).await {
            Err(Error::NotFound(_)) => return Ok((Self::default(), load_old(group).await?, None)),
            file => file?,
        };
        let heard = file.read_editions(0..BLOCK_OF_SHOWN + 1, Priority::Read).await?;
        let (last, pairs) = heard.split_last().expect("there are blocks");
        let pairs = Vec::from_iter(pairs.chunks(2).map(|pair| {
            let bytes =
                pair.iter().flat_map(|it| it.newest.parts.as_flattened()).copied().collect();
            let is_settled = register_in(&bytes).is_some() || bytes.iter().all(|&byte| byte == 0);
            (register_in(&bytes), is_settled && pair.iter().all(|it| it.is_certain))
        }));
        let is_certain = pairs.iter().any(|pair| pair.1) && last.is_part_certain.contains(&true);
        if last.has_copy_away && !is_certain {
            return Err(Error::Unreadable);
        }
        let found = (0..).zip(pairs).filter_map(|(pair, (register, _))| Some((pair, register?)));
        let (whole_pair, register) = match found.max_by_key(|(_, register)| register.version) {
            Some(newest) => newest,
            None => (1, load_old(group).await?),
        };
        let version = heard.iter().map(|it| it.newest.version).fold(0, u64::max);
        let (first_pair, is_flawed) = (1 - whole_pair, heard.iter().any(|it| it.is_flawed));
        Ok((Self { file: Some(file), version, first_pair, is_flawed }, register, shown_in(last)))
    }

    pub async fn save(&mut self, group: &DiskGroup, register: &mut Register) -> Result<(), Error> {
        register.version += 1;
        if self.file.is_none() {
            let (group, size) =
                (group.for_purpose(Purpose::Rescuing), (BLOCK_OF_SHOWN + 1) * BLOCK);
            self.file = match open_or_create(&group, NAME, size, Options::register(TAG)).await {
                // Making room may take a change of the register.
                Err(Error::NoSpace { .. }) => None,
                file => Some(file?),
            };
        }
        let frame = Frame::seal(register, &[]);
        if self.file.is_none() {
            let file = open_or_create(group, OLD_NAME, 2 * BLOCK, Options::database()).await?;
            for turn in [register.version, register.version + 1] {
                file.write_record(turn % 2 * BLOCK, frame.bytes()).await?;
            }
            return Ok(());
        }
        let mut pair = [Edition::default(), Edition::default()];
        let mut parts = pair.iter_mut().flat_map(|edition| edition.parts.iter_mut());
        for bytes in frame.bytes().chunks(PART_BYTES) {
            parts.next().expect("the readers fit")[..bytes.len()].copy_from_slice(bytes);
        }
        self.write(group, 2 * self.first_pair, &mut pair).await?;
        self.write(group, 2 * (1 - self.first_pair), &mut pair).await?;
        match group.names(OLD_NAME).await?.is_empty() {
            true => Ok(()),
            false => group.delete(OLD_NAME).await,
        }
    }

    pub async fn note(&mut self, group: &DiskGroup, shown: Option<Shown>) -> Result<(), Error> {
        let (mut edition, bytes) = (Edition::default(), codec::encode(&shown));
        edition.parts.iter_mut().for_each(|part| part[..bytes.len()].copy_from_slice(&bytes));
        self.write(group, BLOCK_OF_SHOWN, &mut [edition]).await
    }

    async fn write(
        &mut self,
        group: &DiskGroup,
        first: u64,
        editions: &mut [Edition],
    ) -> Result<(), Error> {
        let Some(file) = &self.file else { return Ok(()) };
        for edition in &mut *editions {
            edition.version = self.version;
            edition.advance(group.epoch());
            self.version = edition.version;
        }
        file.write_editions(&Vec::from_iter((first..).zip(&*editions)), Priority::Read).await
    }
}

/// The parts differ only after a write that did not end, so any that is certain will do.
fn shown_in(heard: &Heard) -> Option<Shown> {
    let index = heard.is_part_certain.iter().position(|&it| it)?;
    codec::decode_prefix(&heard.newest.parts[index]).ok()?.0
}

async fn open_or_create(
    group: &DiskGroup,
    name: &str,
    size: u64,
    options: Options,
) -> Result<File, Error> {
    match group.open_file(name).await {
        Err(Error::NotFound(_)) => group.create(name, size, options).await,
        file => file,
    }
}

async fn load_old(group: &DiskGroup) -> Result<Register, Error> {
    let file = match group.open_file(OLD_NAME).await {
        Err(Error::NotFound(_)) => return Ok(Register::default()),
        file => file?,
    };
    let (mut newest, mut is_in_doubt) = (Register::default(), false);
    for offset in [0, BLOCK] {
        match file.read_copies(offset, BLOCK_SIZE, Priority::Read).await?.judge(register_in) {
            Verdict::Sound(register) if register.version > newest.version => newest = register,
            Verdict::Unknown => is_in_doubt = true,
            Verdict::Sound(_) | Verdict::Unwritten | Verdict::Lost => {}
        }
    }
    // Without a spool there is no reader that could be lost.
    match is_in_doubt && !group.names(crate::spool::PREFIX).await?.is_empty() {
        true => Err(Error::Unreadable),
        false => Ok(newest),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_what_was_shown() {
        let shown = Shown { spool: 77, file: 2, segment: 31, offset: 300, keeps_runs: true };
        assert_eq!(codec::encode(&Some(shown)), [1, 77, 2, 31, 0xac, 2, 1]);
    }
}
