//! Which member reads which part of a log. A part keeps its bounds while the log grows and is cut, and its
//! reader while others come and go. So what was read ahead is what a recovery asks for.

use conclave_redo::{Chunk, LogSpan};
use conclave_types::Member;

use crate::peers::roster::scramble;
use crate::recovery::Recovery;

impl Recovery {
    /// This member's chunks of `log`, in order. Its writer has none, unless it is alone.
    pub(super) fn share_of(&self, log: LogSpan, members: &[Member]) -> impl Iterator<Item = Chunk> {
        let is_mine = move |chunk: &Chunk| {
            let place = scramble(chunk.start().0 ^ u64::from(log.member.node.0));
            let score = |it: &&Member| (**it != log.member, scramble(place ^ u64::from(it.node.0)));
            members.iter().max_by_key(score) == Some(&self.context.me)
        };
        log.aligned_chunks(self.context.settings.scan_chunk_bytes).filter(is_mine)
    }
}
