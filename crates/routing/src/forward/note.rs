//! What a commit's redo record says of the request that it was made for.

use conclave_types::{Member, codec};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A request is a *chain* of calls, each of which commits by itself. Calls that only read or were
/// refused log nothing, so each note also holds the chain's answers since its last note.
/// The answer of the call that commits follows the note.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Note<'a> {
    pub origin: Member,
    pub request: u64,
    /// The place in its chain of the call that commits, from 0.
    pub call: u32,
    /// The answers of the calls just before it, in order.
    #[serde(borrow)]
    pub earlier: Vec<&'a [u8]>,
}

impl Note<'_> {
    pub fn with_answer(&self, answer: &[u8]) -> SmallVec<[u8; 64]> {
        let mut short = [0; 64];
        let mut bytes = match postcard::to_slice(self, &mut short).map(|used| used.len()) {
            Ok(length) => SmallVec::from_buf_and_len(short, length),
            Err(_) => SmallVec::from_vec(codec::encode(self)),
        };
        bytes.extend_from_slice(answer);
        bytes
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::{Incarnation, NodeId};

    use super::*;

    #[test]
    fn golden_bytes_of_a_note() {
        let origin = Member { node: NodeId(2), incarnation: Incarnation(9) };
        let note = Note { origin, request: 300, call: 5, earlier: vec![b"no", b""] };
        let golden = b"\x02\x09\xac\x02\x05\x02\x02no\x00yes";
        assert_eq!(note.with_answer(b"yes")[..], golden[..]);
        assert_eq!(codec::decode_prefix(golden), Ok((note, &b"yes"[..])));
    }

    #[test]
    fn fuzz_notes() {
        conclave_simulator::fuzz_codec!(Note);
    }
}
