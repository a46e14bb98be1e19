//! What a hurry means to an event loop that has one thread: a task that keeps it from sleeping.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::alert::{Alert, HURRY, POLL_SPAN};
use super::threads::own_idle_time;

/// If an offer of the processor takes so long, another thread has taken it. The kernel may find this one a free one
/// once it has slept.
const DISPLACEMENT: Duration = Duration::from_micros(40);

#[derive(Default)]
pub(super) struct Poller(Mutex<Option<State>>);

struct State {
    alert: Alert,
    hurried_at: Instant,
    is_running: bool,
}

impl Poller {
    /// A lone call starts no polling, as the next is probably far off.
    pub fn hurry(self: &Arc<Self>, handle: &Handle) {
        let (now, state) = (Instant::now(), &mut *self.0.lock());
        let Some(state) = state else {
            let alert = Alert::of_this_process(now);
            return *state = Some(State { alert, hurried_at: now, is_running: false });
        };
        if now - std::mem::replace(&mut state.hurried_at, now) < HURRY {
            state.alert.review(now, own_idle_time);
            if state.alert.may_poll() && !std::mem::replace(&mut state.is_running, true) {
                handle.spawn(self.clone().poll());
            }
        }
    }

    async fn poll(self: Arc<Self>) {
        loop {
            // Tokio looks at its sockets and timers before it goes on with a task that has yielded.
            tokio::task::yield_now().await;
            let offered_at = Instant::now();
            std::thread::yield_now();
            let (now, mut state) = (Instant::now(), self.0.lock());
            let state = state.as_mut().expect("a hurry has started this");
            state.is_running = now - offered_at < DISPLACEMENT
                && now < state.hurried_at + POLL_SPAN
                && state.alert.may_poll();
            if !state.is_running {
                return;
            }
        }
    }
}
