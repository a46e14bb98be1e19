//! Monotonic time.

use std::future::poll_fn;
use std::ops::{Add, AddAssign, Sub};
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;

/// A reading of one process's monotonic clock. It means nothing to another process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(u64);

impl Instant {
    /// The instant `nanos` nanoseconds after the clock's arbitrary origin.
    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    /// Nanoseconds since the clock's arbitrary origin.
    pub const fn as_nanos(self) -> u64 {
        self.0
    }

    /// The time since `earlier`, or zero if that is in fact later.
    pub const fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Saturates, so that `Duration::MAX` can stand for "never".
impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

/// The same as [`Instant::duration_since`].
impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.duration_since(earlier)
    }
}

/// A timer. It must not be polled again once it has fired.
pub type Sleep = Pin<Box<dyn Future<Output = ()> + Send + Sync>>;

/// A time limit passed before the work ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("timed out")]
pub struct Elapsed;

impl From<Elapsed> for std::io::Error {
    fn from(_: Elapsed) -> Self {
        std::io::ErrorKind::TimedOut.into()
    }
}

/// Races `future` against a timer that is started only if the future has to wait.
pub(crate) async fn race<F: Future>(
    future: F,
    start_timer: impl Fn() -> Sleep,
) -> Result<F::Output, Elapsed> {
    let mut future = pin!(future);
    let mut timer = None;
    poll_fn(move |context| match future.as_mut().poll(context) {
        Poll::Ready(output) => Poll::Ready(Ok(output)),
        Poll::Pending => {
            timer.get_or_insert_with(&start_timer).as_mut().poll(context).map(|()| Err(Elapsed))
        }
    })
    .await
}

/// How the threads that run a process's ordinary tasks have fared, all together.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadUsage {
    pub running: Duration,
    /// Ready to run, and without a processor.
    pub waiting: Duration,
    /// For how long all the machine's processors together have had nothing to do.
    pub idle: Duration,
    /// For each second that those have run lately, for how many the host of this virtual machine has kept them waiting.
    pub stolen: f64,
    /// Whether one has slept in the middle of a task ever since this was last asked.
    pub is_blocked: bool,
}
