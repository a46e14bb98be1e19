//! Keeps a request that has stopped one hub from being sent to the next (invariant 4).
//!
//! Thousands of requests are on their way when a hub dies, and all but one deserve another try. So
//! a hub that panics or aborts tells the origin, with its last words, which call it was running.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

use conclave_mesh::Channel;
use conclave_types::codec;
use futures::FutureExt;

use super::{Forwarder, RequestId};

thread_local! {
    static RUNNING: Cell<Option<RequestId>> = const { Cell::new(None) };
}

impl RequestId {
    /// Runs `work`, and blames a panic or an abort in it on this call. The handler itself is run so.
    pub async fn answer_for<F: Future>(self, work: F) -> F::Output {
        let mut work = pin!(work);
        poll_fn(|context| self.blamed_for(|| work.as_mut().poll(context))).await
    }

    /// The same for work that does not wait.
    #[inline]
    pub fn blamed_for<T>(self, work: impl FnOnce() -> T) -> T {
        let outer = RUNNING.replace(Some(self));
        let output = work();
        RUNNING.set(outer);
        output
    }

    /// Names the call at this place of the same chain.
    #[must_use]
    pub fn of_call(self, call: u32) -> Self {
        Self { call, ..self }
    }
}

impl Forwarder {
    pub(super) fn exchange_blame(self: &Arc<Self>) {
        let (as_hub, as_origin) = (Arc::downgrade(self), Arc::downgrade(self));
        self.runtime.set_last_words(Box::new(move || {
            let (id, forwarder) = (RUNNING.get()?, as_hub.upgrade()?);
            let tell = async move {
                let (mesh, call) =
                    (forwarder.membership.mesh(), codec::encode(&(id.number, id.call)));
                _ = mesh.call(id.origin, Channel::Forward, &call).await;
            };
            Some(tell.boxed())
        }));
        self.membership.mesh().serve_calls(Channel::Forward, move |_, words| {
            let (number, call): (u64, u32) =
                codec::decode(&words).expect("a member sends only these");
            // It may have committed before the panic, so it still waits for the hub's log.
            if let Some(forwarder) = as_origin.upgrade()
                && let Some(entry) = forwarder.state.lock().unanswered.get_mut(&number)
            {
                entry.fatal_call = Some(call);
            }
            async { Vec::new() }
        });
    }
}
