//! The short way for a *call*: a few statements that are a whole transaction, and need nothing of its session.
//!
//! A connection's calls that have arrived, and have one home, are sent there as one *chain* (`forward::links`), even if
//! that is this instance. No step or script is made here. Their messages stay with the connection until they have been
//! answered, so whatever is declined or left over is simply read again, for the next chain or for [`Session::run`].
//!
//! | module | idea |
//! |---|---|
//! | `compose` | which calls can go, and the message for them |
//! | `deliver` | sending it, and what each outcome means for the client |

mod compose;
mod deliver;

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use conclave_execute::statistics::Unchained;
use conclave_plan::protocol::Formats;
use smallvec::SmallVec;

pub use self::compose::Chain;
use self::compose::Ground;
use crate::Session;
use crate::forward::Forwarding;
use crate::step::Prepared;

const CALLS_MAX: usize = 512;
const CALLS_MIN: usize = 8;
/// A declined run may leave a gap in a sequence. So a statement is chained only after so many runs in a row that would not have been declined.
const TRIALS: u8 = 3;

/// A simple query, or the messages for one statement of a call.
pub struct CallPart<'a> {
    /// Their length.
    pub bytes: usize,
    pub form: CallForm<'a>,
    /// They end with one that asks for `ReadyForQuery`.
    pub is_last: bool,
}

#[expect(clippy::large_enum_variant, reason = "it lives only to be taken apart")]
pub enum CallForm<'a> {
    Query(&'a [u8]),
    /// The unnamed portal is bound, and run to its end.
    Portal(PortalCall<'a>),
}

pub struct PortalCall<'a> {
    /// The text and the parameters' types of the unnamed statement, if that is first prepared.
    pub parse: Option<(&'a [u8], SmallVec<[u32; 8]>)>,
    pub statement: &'a [u8],
    pub parameter_formats: Formats,
    pub parameters: SmallVec<[Option<&'a [u8]>; 8]>,
    pub result_formats: Formats,
    pub is_described: bool,
}

/// How many of a statement's last runs a hub could have made.
#[derive(Default)]
pub(super) struct Trials(AtomicU8);

impl Trials {
    fn are_passed(&self) -> bool {
        self.0.load(Relaxed) >= TRIALS
    }

    fn require_another(&self) {
        self.0.store(TRIALS - 1, Relaxed);
    }
}

/// What a session keeps from one chain to the next.
#[derive(Default)]
pub(super) struct Chaining {
    ground: Option<Ground>,
    /// Why the next batch is run the long way.
    pub obstacle: Unchained,
    /// The statements that are about to be run the long way, for want of trials.
    on_trial: Vec<Arc<Prepared>>,
    /// Once a chain has ended early, how many calls the next may have. All beyond its end were prepared in vain.
    calls_max: Option<usize>,
    /// So many of the next requests were with a hub when it died.
    suspects: usize,
    /// Its deaths are those since the first of the suspects was sent. The texts go with one chain only.
    forwarding: Forwarding,
    /// When the next request was first sent, if that was in vain. Its deadline counts from then.
    pub waiting_since: Option<conclave_runtime::Instant>,
    /// A hub has died of the request that follows so many others.
    fatal_after: SmallVec<[usize; 1]>,
}

impl Chaining {
    /// Must follow the answers to so many requests.
    pub fn count_answered(&mut self, count: usize) {
        self.waiting_since = None;
        if self.suspects > 0 {
            self.suspects = self.suspects.saturating_sub(count);
            self.forwarding.deaths *= usize::from(self.suspects > 0);
            self.fatal_after.retain(|left| left.checked_sub(count).map(|it| *left = it).is_some());
        }
    }

    pub fn is_next_fatal(&self) -> bool {
        self.fatal_after.contains(&0)
    }
}

impl Session {
    /// Must follow each batch that has been run the long way.
    pub(super) fn end_trial(&mut self) {
        self.chaining.obstacle = Unchained::default();
        let was_needed = self.identity.was_needed.swap(false, Relaxed);
        // It may have changed what it lends.
        self.chaining.ground.take_if(|_| was_needed);
        for prepared in std::mem::take(&mut self.chaining.on_trial) {
            let Trials(passed) = &prepared.trials;
            passed
                .store(if was_needed { 0 } else { TRIALS.min(passed.load(Relaxed) + 1) }, Relaxed);
        }
    }
}
