//! The leaves that an origin has predicted for a call, so that its hub need not compute their keys twice.
//!
//! ```text
//! wants:  count (tree kind:u8 length key)*
//! ```

use conclave_pages::Mode;
use conclave_tree::{Side, TreeId};
use conclave_types::codec::{self, append_number, try_take_number};

use crate::AccessSet;

const BELOW: u8 = 1;
const EXCLUSIVE: u8 = 2;

impl AccessSet {
    pub fn append_wants(&self, message: &mut Vec<u8>) {
        append_number(message, self.wants().count() as u64);
        for want in self.wants() {
            codec::encode_into(&want.tree, message);
            let side = if want.side == Side::Below { BELOW } else { 0 };
            message.push(side | if want.mode == Mode::Exclusive { EXCLUSIVE } else { 0 });
            append_number(message, want.key.len() as u64);
            message.extend_from_slice(want.key);
        }
    }

    /// Adds those at the start of `rest`, and moves past them.
    pub fn take_wants(&mut self, rest: &mut &[u8]) -> Option<()> {
        for _ in 0..try_take_number(rest)? {
            let (tree, kind, key): (TreeId, u8, &[u8]);
            ((tree, kind, key), *rest) = codec::decode_prefix(rest).ok()?;
            let side = if kind & BELOW == 0 { Side::At } else { Side::Below };
            let mode = if kind & EXCLUSIVE == 0 { Mode::Shared } else { Mode::Exclusive };
            self.add_leaf(tree, (key, side), mode);
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Intent;

    #[test]
    fn fuzz_wants_come_back_as_they_were() {
        let (mut sent, mut sound) = (AccessSet::default(), Vec::new());
        sent.add_key(TreeId::ROOT, b"key", Intent::Read);
        sent.add_append(TreeId::ROOT, b"prefix");
        sent.append_wants(&mut sound);
        let read = |mut bytes: &[u8]| {
            let (mut received, mut again) = (AccessSet::default(), Vec::new());
            received.take_wants(&mut bytes)?;
            received.append_wants(&mut again);
            Some(again)
        };
        assert_eq!(read(&sound).as_ref(), Some(&sound));
        conclave_simulator::fuzz("predicted leaves", &[&sound], read);
    }
}
