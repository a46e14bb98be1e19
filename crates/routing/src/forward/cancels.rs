//! The cancels that origins have passed on, for requests that may be waiting here.

use conclave_runtime::Instant;
use conclave_types::{HashMap, Member};
use parking_lot::Mutex;

use super::Forwarded;
use crate::Router;

/// Beyond so many, a request only ends as late as it would without its cancel.
const CANCELS_MAX: usize = 4096;

/// For a session's origin and process id, the number of its last cancel among that origin's requests, and its arrival.
#[derive(Default)]
pub(super) struct Cancels(Mutex<HashMap<(Member, u32), (u64, Instant)>>);

impl Router {
    /// Takes a `cancel` of all that the session `pid` of its origin has sent before it.
    pub fn note_cancel(&self, cancel: &Forwarded, pid: u32) {
        let (mut all, now) = (self.forwarder.cancels.0.lock(), self.forwarder.runtime.now());
        all.retain(|_, (_, at)| now - *at < self.forwarder.blocked_limit);
        if all.len() < CANCELS_MAX {
            all.insert((cancel.origin, pid), (cancel.id.number, now));
        }
    }

    pub fn is_cancelled(&self, request: &Forwarded, pid: u32) -> bool {
        let all = self.forwarder.cancels.0.lock();
        all.get(&(request.origin, pid)).is_some_and(|&(number, _)| number > request.id.number)
    }
}
