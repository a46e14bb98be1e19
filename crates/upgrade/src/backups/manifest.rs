//! Format 1 of a backup's manifest. A directory then held one backup, which had no runs.

use std::collections::BTreeMap;
use std::time::SystemTime;

use conclave_backup::{Error, Manifest, Result, Store};
use conclave_types::codec;
use serde::{Deserialize, Serialize};

use super::damaged;

const NAME: &str = "manifest";
/// With the number of the format.
const MAGIC: &[u8] = b"CONCLAVE BACKUP\n\x01\0\0\0";
const FILE_BYTES_MAX: u64 = 1 << 30;
/// Of changes, and of trees.
const FORMATS: [u32; 2] = [1, 2];

#[derive(Deserialize)]
struct Old {
    formats: [u32; 2],
    head: Head,
    /// Whether each is of redo, and its salt, length and last page.
    parts: Vec<(bool, [u64; 3])>,
}

/// The id, the instant, the number of pages and the nodes' latest lives.
type Head = (u64, SystemTime, u64, BTreeMap<u16, u64>);

/// Of a part, in format 5.
#[derive(Serialize)]
enum Kind {
    Pages { layer: u32 },
    Redo,
}

/// `None` unless the store has a manifest of format 1.
pub async fn of_bd4fd95(store: &dyn Store, number: Option<u64>) -> Result<Option<Manifest>> {
    let Some(&length) = store.list().await?.get(NAME) else { return Ok(None) };
    let file = store.read(NAME.into(), 0..length.min(FILE_BYTES_MAX)).await?;
    let Some((checked, checksum)) = file.split_last_chunk() else { return Ok(None) };
    let is_sound = crc32c::crc32c(checked) == u32::from_le_bytes(*checksum);
    let Some(value) = checked.strip_prefix(MAGIC).filter(|_| is_sound) else { return Ok(None) };
    let Old { formats: FORMATS, head, parts } = codec::decode(value).map_err(damaged)? else {
        return Err(damaged("it is older than the first release"));
    };
    if let Some(number) = number.filter(|&number| number != 1) {
        return Err(Error::NoSuchBackup(number));
    }
    let kind = |is_redo| if is_redo { Kind::Redo } else { Kind::Pages { layer: 0 } };
    let parts = Vec::from_iter(parts.into_iter().map(|(is_redo, rest)| (kind(is_redo), rest)));
    let (format_of_runs, database, number, runs) = (1_u32, 0_u32, 1_u64, Vec::<()>::new());
    let (cut, level) = (None::<()>, None::<()>);
    let new =
        codec::encode(&(FORMATS, format_of_runs, database, number, head, parts, runs, cut, level));
    codec::decode(&new).map(Some).map_err(damaged)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_manifests() {
        crate::fuzz_decoder::<Old>();
    }
}
