//! Which member should master a domain. Only speed rests on this.
//!
//! That is its home, where hot work runs. But work on cold trees runs wherever it arrives. If it drew values under locks
//! that another member masters, it would hold each of those for several round trips. So a domain's sole busy user gets it.

use conclave_types::Member;
use smallvec::SmallVec;

/// Between two reviews: a member with so many requests is busy, and one with fewer than `FEW` does not count.
pub(crate) const MANY: u32 = 32;
const FEW: u32 = 8;

/// What a master has been asked since its last review.
#[derive(Default)]
pub(crate) struct Demand {
    requests: SmallVec<[(Member, u32); 2]>,
    was_reviewed: bool,
}

impl Demand {
    pub fn count(&mut self, member: Member, requests: u32) {
        match self.requests.iter_mut().find(|it| it.0 == member) {
            Some((_, count)) => *count = count.saturating_add(requests),
            None => self.requests.push((member, requests)),
        }
    }

    /// Names the next master, and begins to count anew.
    pub fn review(&mut self, me: Member, home: Member) -> Member {
        let is_new = !std::mem::replace(&mut self.was_reviewed, true);
        let mut users = std::mem::take(&mut self.requests);
        users.retain(|it| it.1 >= FEW);
        match users[..] {
            [(user, count)] if user == me || count >= MANY => user,
            [] if is_new => me,
            _ => home,
        }
    }
}
