//! Slows the guessing of passwords.
//!
//! Each wrong password for a user from a host adds to a debt that time pays off. While the debt is
//! large, no password for them is judged, right or wrong: otherwise a guesser would not wait for
//! the answer. Other hosts and other users are not delayed.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use conclave_runtime::{Instant, Runtime};
use parking_lot::Mutex;

const PENALTY: Duration = Duration::from_secs(1);
const TOLERANCE: Duration = Duration::from_secs(5);

/// Beyond this, any password counts as wrong, and adds nothing to the debt.
const WAIT_MAX: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Guesses(Mutex<Debts>);

#[derive(Default)]
struct Debts {
    /// When each will have been paid.
    paid_at: BTreeMap<u64, Instant>,
    /// How many were left when those that had been paid were last removed.
    kept: usize,
}

impl Guesses {
    /// Gives the verdict, which is absent for a wrong password, once it may be known.
    pub async fn reveal<T>(
        &self,
        runtime: &Runtime,
        peer: &str,
        user: &str,
        verdict: Option<T>,
    ) -> Option<T> {
        let mut hasher = DefaultHasher::new();
        (peer.rsplit_once(':').map_or(peer, |(host, _)| host), user).hash(&mut hasher);
        let wait = self.take_turn(runtime.now(), hasher.finish(), verdict.is_none())?;
        if !wait.is_zero() {
            runtime.sleep(wait).await;
        }
        verdict
    }

    /// Returns how long to wait, or nothing if too many wait already.
    fn take_turn(&self, now: Instant, key: u64, is_wrong: bool) -> Option<Duration> {
        let mut debts = self.0.lock();
        let paid_at = debts.paid_at.get(&key).map_or(now, |at| now.max(*at));
        let wait = Some((paid_at - now).saturating_sub(TOLERANCE)).filter(|it| *it <= WAIT_MAX)?;
        if is_wrong {
            debts.paid_at.insert(key, paid_at + PENALTY);
        }
        if debts.paid_at.len() > 2 * debts.kept {
            debts.paid_at.retain(|_, at| *at > now);
            debts.kept = debts.paid_at.len();
        }
        Some(wait)
    }
}
