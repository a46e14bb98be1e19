//! What an origin makes of a hub that has not answered its work. Chains and statements share this.

use conclave_value::SqlError;

use super::message::Reply;

/// How many hubs may die under the administrator's work before no further one is tried.
const HUBS_MAX: usize = 3;
/// The same for any other user's. A hub that panics or aborts names the request that is to blame, but one that the
/// kernel kills cannot.
const HUBS_OF_ROLE_MAX: usize = 2;

/// What an origin keeps from one sending of the same work to the next.
#[derive(Default)]
pub(crate) struct Forwarding {
    /// The hub did not know a statement by its fingerprint.
    pub sends_texts: bool,
    /// How many hubs have died while they had the work.
    pub deaths: usize,
}

/// Why work has no answers from its hub.
pub(crate) enum Halt {
    /// The work was not begun, or may simply be sent again.
    NotBegun,
    /// The hub has had the texts, and still lacks a statement or the transaction's beginning. Nothing has happened.
    Forgotten,
    /// Nothing has happened, and the origin must run the work itself.
    Declined,
    Failed(SqlError),
    /// The work may have committed.
    Unknown,
}

impl Forwarding {
    /// For a `reply` other than those which the work's form expects. It is absent if it could not be decoded.
    pub fn judge(&mut self, reply: Option<Reply>) -> Halt {
        match reply {
            Some(Reply::Unacquainted) if !self.sends_texts => {
                self.sends_texts = true;
                Halt::NotBegun
            }
            Some(Reply::Unacquainted) => Halt::Forgotten,
            Some(Reply::Declined) => Halt::Declined,
            Some(Reply::Lost(error)) => Halt::Failed(error),
            _ => Halt::Unknown,
        }
    }

    /// Whether so many hubs have died that the work may be what stops them.
    pub fn is_suspect(&self, is_administrator: bool) -> bool {
        self.deaths >= if is_administrator { HUBS_MAX } else { HUBS_OF_ROLE_MAX }
    }
}
