//! The cancels that origins have passed on, for requests that may be waiting or running here.

use conclave_runtime::Instant;
use conclave_types::{HashMap, Member};
use parking_lot::Mutex;

use super::{Forwarded, RequestId};
use crate::Router;

/// Beyond so many, a request only ends as late as it would without its cancel.
const CANCELS_MAX: usize = 4096;

/// For a session's origin and process id, the number of its last cancel among that origin's requests, and its arrival.
#[derive(Default)]
pub(super) struct Cancels(Mutex<HashMap<(Member, u32), (u64, Instant)>>);

/// What ends a request early: its session's cancel, and the timeout of its first statement.
#[derive(Clone, Copy)]
pub struct Interruption {
    id: RequestId,
    pid: u32,
    timeout: Option<Instant>,
}

impl Forwarded {
    /// For a request of the session `pid`.
    pub fn interruption(&self, pid: u32) -> Interruption {
        Interruption {
            id: self.id,
            pid,
            timeout: self.terms.timeout.map(|it| self.arrived_at + it),
        }
    }
}

impl Router {
    /// Takes a `cancel` of all that the session `pid` of its origin has sent before it.
    pub fn note_cancel(&self, cancel: &Forwarded, pid: u32) {
        let (mut all, now) = (self.forwarder.cancels.0.lock(), self.forwarder.runtime.now());
        all.retain(|_, (_, at)| now - *at < self.forwarder.blocked_limit);
        if all.len() < CANCELS_MAX {
            all.insert((cancel.origin, pid), (cancel.id.number, now));
        }
    }

    /// Whether work had better go back to its origin, which knows the time that each statement has.
    pub fn is_interrupted(&self, Interruption { id, pid, timeout }: Interruption) -> bool {
        timeout.is_some_and(|at| self.forwarder.runtime.now() >= at) || self.is_cancelled(id, pid)
    }

    pub fn is_cancelled(&self, request: RequestId, pid: u32) -> bool {
        let all = self.forwarder.cancels.0.lock();
        all.get(&(request.origin, pid)).is_some_and(|&(number, _)| number > request.number)
    }
}
