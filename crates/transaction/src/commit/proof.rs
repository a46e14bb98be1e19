//! Proofs of membership, which spare an interactive transaction the vote disks at most statements.
//!
//! One transaction's proof serves every other that had begun before it was asked for. So whoever has
//! long waited for a hot row does not keep it for a further round trip to the disks.

use std::time::Duration;

use conclave_runtime::Instant;
use parking_lot::Mutex;

/// Not for safety: an instance that was paused should refuse at once.
const LIFETIME: Duration = Duration::from_millis(50);

/// This instance was a member after `at`, when so many pages and manifests had come to it. Those hold
/// a state that the cluster has had since then, even if the instance has been evicted meanwhile. So a
/// transaction that began before `at` can be placed there without asking again. A page that came
/// later could be from after the eviction.
#[derive(Clone, Copy)]
pub(crate) struct MembershipProof {
    pub at: Instant,
    pub arrivals: u64,
}

/// The latest proof of this incarnation.
#[derive(Default)]
pub(crate) struct Proofs(Mutex<Option<MembershipProof>>);

/// What one transaction needs of a proof.
#[derive(Default)]
pub(crate) struct Standing {
    /// A time at which it had begun.
    since: Option<Instant>,
    has_answered: bool,
    /// It has learnt something other than from pages since its last answer, so no earlier proof will do.
    pub needs_new_proof: bool,
}

impl Standing {
    pub fn note_time(&mut self, now: Instant) {
        self.since.get_or_insert(now);
    }

    /// Returns whether this is its first.
    pub fn note_answer(&mut self) -> bool {
        self.needs_new_proof = false;
        !std::mem::replace(&mut self.has_answered, true)
    }
}

impl Proofs {
    pub fn add(&self, proof: MembershipProof) {
        let mut latest = self.0.lock();
        *latest = latest.filter(|latest| latest.at > proof.at).or(Some(proof));
    }

    /// Equal times say nothing of order, unless the transaction has had a proof, which the latest
    /// is at least as good as.
    pub fn cover(&self, standing: &Standing, wanted: MembershipProof) -> bool {
        self.0.lock().is_some_and(|proof| {
            (standing.has_answered || standing.since.is_some_and(|since| since < proof.at))
                && !standing.needs_new_proof
                && proof.arrivals == wanted.arrivals
                && wanted.at < proof.at + LIFETIME
        })
    }
}
