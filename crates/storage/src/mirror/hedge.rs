//! Reading whichever copy answers first, where all are known to be equal.
//!
//! A transaction that reads three pages waits for the slowest of three disks, and at any moment one
//! disk in a few dozen is stalled. So a read that is late is sent to the other mirror as well. Late
//! means several times the usual time, which keeps an overload from doubling the reads.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use conclave_disk::Priority;
use conclave_types::DiskId;

use super::{Disks, Span};
use crate::Error;

const LATE_AFTER_USUAL_TIMES: u32 = 3;

/// So many reads waiting at a disk count as much as its being twice as slow.
const QUEUE_WEIGHT: u32 = 4;

/// One read in so many begins with any copy.
const READS_PER_TRIAL: u64 = 16;

/// Each read moves the usual time by this part of the difference.
const SMOOTHING: u64 = 64;

/// Disks with equal remainders by this share one usual time.
const DISK_SLOTS: usize = 256;

/// How long this member's reads have taken lately.
pub(super) struct ReadTimes {
    all: UsualTime,
    by_disk: [UsualTime; DISK_SLOTS],
}

/// In nanoseconds.
#[derive(Default)]
struct UsualTime(AtomicU64);

impl ReadTimes {
    pub fn new() -> Self {
        Self { all: UsualTime::default(), by_disk: std::array::from_fn(|_| UsualTime::default()) }
    }

    fn of(&self, disk: DiskId) -> &UsualTime {
        &self.by_disk[usize::from(disk.0) % DISK_SLOTS]
    }
}

impl UsualTime {
    fn get(&self) -> Duration {
        Duration::from_nanos(self.0.load(Ordering::Relaxed))
    }

    /// Threads may lose each other's samples, which does no harm.
    fn note(&self, sample: Duration) {
        let usual = self.0.load(Ordering::Relaxed);
        let moved = usual - usual / SMOOTHING + sample.as_nanos() as u64 / SMOOTHING;
        self.0.store(moved, Ordering::Relaxed);
    }
}

impl Disks {
    /// Begins with the disk that should answer first, so that a slow one gets less to do.
    pub async fn read_soonest(&self, mut span: Span, priority: Priority) -> Result<Bytes, Error> {
        self.put_quickest_first(&mut span, priority)?;
        let started = self.runtime.now();
        let patience = || {
            let usual = self.read_times.all.get();
            self.settings.least_read_patience.max(LATE_AFTER_USUAL_TIMES * usual)
        };
        let second = async {
            // In a burst, those ahead of this one show that all are late.
            while self.runtime.now() < started + patience() {
                self.runtime.sleep_until(started + patience()).await;
            }
            self.runtime.probe("storage: a late read was sent to another copy");
            let mut span = span.clone();
            span.mirrors.rotate_left(1);
            self.read(&span, priority).await
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.read(&span, priority) => outcome,
            outcome = second => outcome,
        };
        // One long stall says nothing of what is usual.
        let time = (self.runtime.now() - started).min(2 * patience());
        self.read_times.all.note(time);
        self.read_times.of(span.mirrors[0].disk).note(time);
        outcome
    }

    fn put_quickest_first(&self, span: &mut Span, priority: Priority) -> Result<(), Error> {
        let routes = self.routes()?;
        let expected = |disk| {
            let Some(client) = routes.online(disk) else { return Duration::MAX };
            self.read_times.of(disk).get() * (client.waiting(priority) as u32 + QUEUE_WEIGHT)
        };
        let mut first = (0..span.mirrors.len()).min_by_key(|&it| expected(span.mirrors[it].disk));
        // Otherwise a disk that was slow once would never be tried again.
        first.take_if(|_| self.runtime.random_in(0..READS_PER_TRIAL) == 0);
        let count = span.mirrors.len() as u64;
        span.mirrors
            .rotate_left(first.unwrap_or_else(|| self.runtime.random_in(0..count) as usize));
        Ok(())
    }
}
