//! The bytes of a manifest's rows.
//!
//! ```text
//! 'm', tree        header, any number of header fields
//! 'm', tree, run   rank and description of the run, any number of run fields
//! ```
//!
//! A field may change what the runs mean, so a release that cannot honour one refuses the manifest.

use std::fmt::Debug;

use conclave_runs::{Listed, RunId};
use conclave_tree::TreeId;
use conclave_types::{KeyRange, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Header;
use super::rivals::RecentFlushes;
use crate::{Error, Result, RowAge};

#[derive(Debug, Serialize, Deserialize)]
enum HeaderField {
    Ranges(RecentFlushes),
    /// Merges may have dropped the rows below this horizon.
    Applied(RowAge),
}

#[derive(Debug, Serialize, Deserialize)]
enum RunField {
    /// Only these ascending ranges of the run count. Parts of a merge have taken the rest.
    Remaining(Vec<KeyRange>),
    /// For some rising ages, how many of its entries are no newer.
    Ages(Vec<(RowAge, u64)>),
}

/// The header's key begins those of the runs.
pub(super) fn header_key(tree: TreeId) -> Vec<u8> {
    codec::encode(&(b'm', tree))
}

pub(super) fn run_key(tree: TreeId, run: RunId) -> Vec<u8> {
    codec::encode(&(b'm', tree, run))
}

pub(super) fn tree_of(key: &[u8]) -> Result<TreeId> {
    prefix::<(u8, TreeId)>(key).map(|((_, tree), _)| tree)
}

pub(super) fn header(value: &[u8]) -> Result<(Header, RecentFlushes)> {
    let (header, fields) = prefix(value)?;
    if fields.is_empty() {
        return Ok((header, RecentFlushes::default()));
    }
    match without_fields::<_, HeaderField>(fields)? {
        HeaderField::Ranges(recent) => Ok((header, recent)),
        field => Err(refusal_of(field)),
    }
}

pub(super) fn encode_header(header: &Header, recent: RecentFlushes) -> Vec<u8> {
    let mut value = codec::encode(header);
    if !recent.covered.is_empty() {
        codec::encode_into(&HeaderField::Ranges(recent), &mut value);
    }
    value
}

pub(super) fn listed(value: &[u8]) -> Result<Listed> {
    without_fields::<_, RunField>(value)
}

fn without_fields<T: DeserializeOwned, Field: DeserializeOwned + Debug>(bytes: &[u8]) -> Result<T> {
    let (value, fields) = prefix(bytes)?;
    if fields.is_empty() {
        return Ok(value);
    }
    Err(refusal_of(prefix::<Field>(fields)?.0))
}

fn refusal_of(field: impl Debug) -> Error {
    Error::Corrupt(format!("a manifest needs a later release, as it has {field:?}"))
}

fn prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8])> {
    codec::decode_prefix(bytes).map_err(|_| Error::Corrupt("a manifest is malformed".to_owned()))
}

#[cfg(test)]
mod tests {
    use conclave_tree::Generation;

    use super::*;
    use crate::manifest::Revision;

    const HEADER: &[u8] = b"\x09\x05\x02";
    const WITH_RANGES: &[u8] = b"\x09\x05\x02\0\x04\x01\x01a\x01c";
    const LISTED: &[u8] = b"\x40\x02\x03\x04\x01a\x01z\x06\x01\x07\x08\x05\x0a\x0b";

    #[test]
    fn golden_bytes_of_a_manifest() {
        let expected =
            Header { revision: Revision(9), generation: Generation(5), floor: Generation(2) };
        assert_eq!(header(HEADER), Ok((expected, RecentFlushes::default())));
        assert_eq!(encode_header(&expected, RecentFlushes::default()), HEADER);
        let recent =
            || RecentFlushes { since: Generation(4), covered: vec![KeyRange::new(b"a", b"c")] };
        assert_eq!(header(WITH_RANGES), Ok((expected, recent())));
        assert_eq!(encode_header(&expected, recent()), WITH_RANGES);
        let run = listed(LISTED).unwrap();
        assert_eq!(
            (run.rank.0, &run.meta.keys, run.meta.blocks),
            (64, &KeyRange::new(b"a", b"z"), 8)
        );
        assert_eq!(codec::encode(&run), LISTED);
        let key = b"m\x09\x01\x02\x03\x04";
        let tree = tree_of(key).unwrap();
        assert_eq!(
            (header_key(tree), run_key(tree, run.meta.id)),
            (key[..3].to_vec(), key.to_vec())
        );
    }

    #[test]
    fn fuzz_headers() {
        conclave_simulator::fuzz("headers of manifests", &[WITH_RANGES], |input| {
            header(input).ok().map(|(header, recent)| encode_header(&header, recent))
        });
    }

    #[test]
    fn golden_bytes_of_fields_which_are_refused() {
        let ranges = || vec![KeyRange::new(b"a", b"c")];
        let is_refusal = |error: Error| error.to_string().contains("needs a later release");
        assert_eq!(codec::encode(&HeaderField::Applied(RowAge(-2))), b"\x01\x03");
        for before in [HEADER, WITH_RANGES] {
            assert!(header(&[before, b"\x01\x03"].concat()).is_err_and(is_refusal));
        }
        for (field, golden) in [
            (RunField::Remaining(ranges()), &b"\0\x01\x01a\x01c"[..]),
            (RunField::Ages(vec![(RowAge(3), 9)]), b"\x01\x01\x06\x09"),
        ] {
            assert_eq!(codec::encode(&field), golden);
            assert!(listed(&[LISTED, golden].concat()).is_err_and(is_refusal));
        }
    }
}
