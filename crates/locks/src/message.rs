//! What lockers' members and masters say to each other. Each message travels under one domain and term.

use conclave_masters::Term;
use conclave_transaction::SessionId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Blockade;
use crate::claim::{Claim, Domain, Manner, Owner};
use crate::table::Verdict;

/// The term in which each of some domains is asked.
pub(crate) type Terms = SmallVec<[(Domain, Term); 4]>;

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    /// Under the domain of the first claim.
    Acquire {
        owner: Owner,
        request: u64,
        claims: Vec<Claim>,
        terms: Terms,
        manner: Manner,
        /// For how long it has been asking for the first.
        waited: std::time::Duration,
    },
    Verdict {
        locker: u64,
        request: u64,
        verdict: Verdict,
    },
    /// Of these claims, or else of all in the domain.
    Release {
        owner: Owner,
        claims: Option<Vec<Claim>>,
        receipt: u64,
    },
    Transfer {
        from: Owner,
        to: Owner,
        claims: Vec<Claim>,
        receipt: u64,
    },
    Receipt(u64),
    /// A failure has blocked this holder.
    Dismiss(SessionId),
    /// From the master: this owner holds something. Its keeper releases that if it knows no such owner.
    Holding(Owner, Option<Blockade>),
    /// To a session's origin, from a hub that keeps locks for it: what those have cost others so far.
    Blame(SessionId, Blockade),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Message);
    }
}
