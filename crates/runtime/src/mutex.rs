//! Waiting for a mutex that many threads take in turn, each for a microsecond or two.

use parking_lot::{Mutex, MutexGuard};

/// They take some tens of microseconds, as does waking a thread.
const SPINS: u32 = 512;

/// [`Mutex::lock`] parks its thread after about as long as one holder takes. Each holder must then wake the next, which
/// makes the queue longer still (journal 1040).
pub trait BusyMutex<T> {
    /// Parks only if the holder seems to have lost its processor.
    fn lock_busy(&self) -> MutexGuard<'_, T>;
}

impl<T> BusyMutex<T> for Mutex<T> {
    #[inline]
    fn lock_busy(&self) -> MutexGuard<'_, T> {
        self.try_lock().unwrap_or_else(|| spin_for(self))
    }
}

#[cold]
fn spin_for<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    let attempt = |_| {
        (0..4).for_each(|_| std::hint::spin_loop());
        mutex.try_lock()
    };
    (0..SPINS).find_map(attempt).unwrap_or_else(|| mutex.lock())
}
