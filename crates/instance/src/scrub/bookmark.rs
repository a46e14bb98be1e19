//! The state of the scrub on disk: one block, which only the control node writes.
//!
//! ```text
//! checksum:u32 version:u8 Scrub
//! ```
//!
//! The checksum is the CRC-32C of the rest of the block. Nothing depends on the bookmark, so if it
//! cannot be read, understood or written, as in a full disk group, the scrub does without.

use conclave_storage::{DiskGroup, Error, File, Options, Priority};
use conclave_types::{BLOCK_SIZE, codec};

use super::Scrub;

pub(crate) const FILE: &str = "db/scrub";
const VERSION: u8 = 1;
const CHECKSUM_BYTES: usize = size_of::<u32>();

pub(super) struct Bookmark {
    group: DiskGroup,
    file: Option<File>,
}

impl Bookmark {
    pub async fn load(group: &DiskGroup) -> (Self, Scrub) {
        let (file, mut scrub) = (group.open_file(FILE).await.ok(), None);
        if let Some(file) = &file
            && let Ok(copies) = file.read_copies(0, BLOCK_SIZE, Priority::Background).await
        {
            scrub = copies.current.iter().find_map(|copy| decode(copy));
        }
        (Self { group: group.clone(), file }, scrub.unwrap_or_default())
    }

    pub async fn save(&mut self, scrub: &Scrub) {
        if let Err(error) = self.write(scrub).await {
            tracing::warn!(%error, "cannot note how far the scrub has come");
        }
    }

    async fn write(&mut self, scrub: &Scrub) -> Result<(), Error> {
        if self.file.is_none() {
            self.file =
                Some(match self.group.create(FILE, BLOCK_SIZE as u64, Options::database()).await {
                    Err(Error::AlreadyExists(_)) => self.group.open_file(FILE).await?,
                    file => file?,
                });
        }
        let file = self.file.as_ref().expect("it was just opened");
        file.write(0, encode(scrub).into(), Priority::Background).await
    }
}

fn encode(scrub: &Scrub) -> Vec<u8> {
    let mut rest = codec::encode(&(VERSION, scrub));
    assert!(rest.len() <= BLOCK_SIZE - CHECKSUM_BYTES, "the scrub's state has outgrown its block");
    rest.resize(BLOCK_SIZE - CHECKSUM_BYTES, 0);
    [&crc32c::crc32c(&rest).to_le_bytes()[..], &rest].concat()
}

fn decode(block: &[u8]) -> Option<Scrub> {
    let (checksum, rest) = block.split_at(CHECKSUM_BYTES);
    let rest =
        rest.strip_prefix(&[VERSION]).filter(|_| checksum == crc32c::crc32c(rest).to_le_bytes())?;
    Some(codec::decode_prefix(rest).ok()?.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scrub::Pass;
    use crate::scrub::step::Findings;

    #[test]
    fn the_largest_state_fits_and_reads_back() {
        let most = u64::MAX;
        let mut pass = Pass {
            number: most,
            began_unix_ms: most,
            ended_unix_ms: Some(most),
            requested_bytes_per_second: Some(most),
            done_bytes: most,
            total_bytes: most,
            file: "n".repeat(255),
            offset: most,
            ..Pass::default()
        };
        let problems = vec!["é".repeat(1000); 10];
        pass.note(Findings { repaired: most, unrepairable: most, problems, ..Findings::default() });
        let scrub = Scrub { running: Some(pass.clone()), last: Some(pass), repaired_total: most };
        assert_eq!(decode(&encode(&scrub)), Some(scrub));
    }
}
