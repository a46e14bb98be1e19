//! How long a client waits for an answer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::time::{Duration, Instant};

use conclave_runtime::Runtime;
use parking_lot::Mutex;

/// The customer's longest pause. So much of any counts against an instance, like any other wait.
const PAUSE_COUNTED: Duration = Duration::from_secs(20);

/// Of each instance, the part of its last open-ended pause that does not count.
#[derive(Default)]
pub struct Pauses(Mutex<BTreeMap<u16, Range<Instant>>>);

/// Ends its pause when it is dropped, so that nobody waits for ever after a panic.
pub struct Pause<'a>(&'a Pauses, u16);

impl Pauses {
    /// For a pause that lasts until other instances have done some work, however slow they are.
    pub fn begin(&self, instance: u16) -> Pause<'_> {
        let start = Instant::now() + PAUSE_COUNTED;
        self.0.lock().insert(instance, start..start + Duration::from_secs(u32::MAX.into()));
        Pause(self, instance)
    }

    /// How much of `wait` counts against the instance.
    fn counted(&self, instance: u16, wait: Range<Instant>) -> Duration {
        let overlap = |it: &Range<Instant>| {
            it.end.min(wait.end).saturating_duration_since(it.start.max(wait.start))
        };
        (wait.end - wait.start) - self.0.lock().get(&instance).map_or(Duration::ZERO, overlap)
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        self.0.0.lock().entry(self.1).and_modify(|it| it.end = Instant::now());
    }
}

#[derive(Clone, Copy)]
pub struct Patience<'a> {
    pub limit: Duration,
    pub instance: u16,
    pub pauses: &'a Pauses,
}

impl Patience<'_> {
    pub async fn bear<T>(self, runtime: &Runtime, work: impl Future<Output = T>) -> Option<T> {
        let (began, mut work, mut left) = (Instant::now(), pin!(work), self.limit);
        while !left.is_zero() {
            if let Ok(answer) = runtime.timeout(left, &mut work).await {
                return Some(answer);
            }
            let counted = self.pauses.counted(self.instance, began..Instant::now());
            left = self.limit.saturating_sub(counted);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_sleeper_is_excused_and_only_beyond_the_customers_pause() {
        let (pauses, origin) = (Pauses::default(), Instant::now());
        let at = |seconds| origin + Duration::from_secs(seconds);
        let counted = |instance, from, to| pauses.counted(instance, at(from)..at(to)).as_secs();
        drop(pauses.begin(1));
        assert_eq!(counted(1, 0, 100), 100);
        pauses.0.lock().insert(1, at(20)..at(60));
        assert_eq!([counted(1, 0, 70), counted(1, 30, 70), counted(1, 60, 105)], [30, 10, 45]);
        assert_eq!(counted(2, 0, 70), 70);
    }
}
