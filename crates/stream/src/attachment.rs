//! The rows of a bulk transaction, which never went through a log.
//!
//! A segment only names their runs, so that no load holds up the collector. A reader fetches them in *slices*.
//! Each is a frame, whose body is rows as the redo has them.

use bytes::Bytes;
use conclave_runs::{Listed, Rank, RunId, RunMeta, Store};
use conclave_tree::{Operation, Row, TreeId};
use conclave_types::{Direction, KeyRange, key_after};
use serde::{Deserialize, Serialize};

use crate::frame::{Frame, Packed};
use crate::{Break, Flaw, Result, for_now};

#[derive(Serialize, Deserialize)]
struct Head {
    run: RunId,
    from: Vec<u8>,
    next: Option<Vec<u8>>,
}

pub struct Slice {
    /// The key from which the run's next slice goes on, unless this is the last.
    pub next: Option<Vec<u8>>,
    body: Packed,
}

impl Slice {
    /// `bytes` must be the slice of `run` that begins at the key `from`. The first begins at the empty key.
    pub fn open(bytes: &Bytes, run: RunId, from: &[u8]) -> Result<Self, Flaw> {
        let (head, body): (Head, _) = Frame::first_of(bytes)?.open()?;
        let fits = head.run == run && head.from == from;
        fits.then_some(Self { next: head.next, body }).ok_or(Flaw::Malformed)
    }

    /// For [`conclave_tree::rows`].
    pub fn unpack(&self) -> Result<Vec<u8>, Flaw> {
        self.body.unpack()
    }
}

/// Makes a slice of about `bytes`.
pub(crate) async fn read(
    store: &Store,
    (tree, meta): (TreeId, RunMeta),
    from: Vec<u8>,
    bytes: usize,
) -> Result<Bytes> {
    let run = meta.id;
    let levels = store.no_runs().replaced_by([Listed { rank: Rank::BOTTOM, meta }]);
    let mut scan = levels.scan(KeyRange::new(&from, KeyRange::END), Direction::Forward);
    let (mut rows, mut next) = (Vec::new(), None);
    while !scan.rest().is_empty() && next.is_none() {
        scan.read().await.map_err(|error| match error {
            conclave_runs::Error::Deleted(_) | conclave_runs::Error::Damaged(..) => {
                Break::Lost.into()
            }
            other => for_now(other),
        })?;
        scan.advance(|key, value| {
            let operation = if value.is_some() { Operation::Put } else { Operation::Delete };
            let value = value.unwrap_or_default();
            Row { operation, tree, key, value, old: None }.append_to(&mut rows);
            next = (rows.len() >= bytes).then(|| key_after(key).to_vec());
            next.is_none()
        });
    }
    Ok(Frame::seal(&Head { run, from, next }, &rows).bytes().clone())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_a_slice() {
        let run = conclave_types::codec::decode(&[2, 3, 4]).unwrap();
        let head = Head { run, from: b"a".into(), next: Some(b"k\0".into()) };
        let frame = Frame::seal(&head, b"\x4c\x09\x01\x01k\x01v");
        assert_eq!(
            crate::segment::tests::hex(frame.bytes()),
            "1a000000bf36cb1e2820c0af01020304016101026b0028b52ffd20073900004c0901016b0176"
        );
        let rows = Slice::open(frame.bytes(), run, b"a").unwrap().unpack().unwrap();
        assert_eq!(conclave_tree::rows(&rows).unwrap()[0].operation, Operation::Put);
        assert_eq!(Slice::open(frame.bytes(), run, b"b").err(), Some(Flaw::Malformed));
    }

    #[test]
    fn fuzz_slices() {
        conclave_simulator::fuzz_codec!(Head);
    }
}
