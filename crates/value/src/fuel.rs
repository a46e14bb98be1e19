//! Counts the work that is done on large values, and stops it when its result is no longer wanted.
//!
//! Functions of values never wait, so nothing else can end one. Whatever may take long *burns* fuel as
//! it goes, in units of about the time that it takes to hash a byte. The count belongs to the thread,
//! since even a comparison can be long, and has no argument to carry it.
//!
//! Work is stopped only inside [`within`] and [`watched`]. From then on it may skip anything and give
//! any result, but must not panic: those two throw the result away. So what they run must have no
//! other effect than its result, such as on a cache.

use std::cell::{Cell, RefCell};

use crate::{Result, SqlError, SqlState};

/// So much is burnt between two looks at a watch: a few milliseconds.
const LOOK_INTERVAL: u64 = 1 << 20;

/// What it takes to convert, print or parse one item of an array or of JSON.
pub(crate) const ITEM: usize = 128;

/// Says whether the work should go on.
pub type Watch = Box<dyn Fn() -> bool>;

struct Gauge {
    burnt: Cell<u64>,
    /// How much of that [`take`] has told of.
    taken: Cell<u64>,
    /// Beyond this the work is stopped, unless a watch moves it on.
    mark: Cell<u64>,
}

thread_local! {
    static GAUGE: Gauge =
        const { Gauge { burnt: Cell::new(0), taken: Cell::new(0), mark: Cell::new(u64::MAX) } };
    static WATCH: RefCell<Option<Watch>> = const { RefCell::new(None) };
}

/// Returns whether the work may go on.
#[inline]
pub fn note(units: usize) -> bool {
    GAUGE.with(|gauge| {
        gauge.burnt.set(gauge.burnt.get() + units as u64);
        gauge.burnt.get() <= gauge.mark.get() || look(gauge)
    })
}

#[cold]
fn look(gauge: &Gauge) -> bool {
    WATCH.with_borrow_mut(|watch| {
        watch.take_if(|goes_on| !goes_on());
        watch.iter().for_each(|_| gauge.mark.set(gauge.burnt.get() + LOOK_INTERVAL));
        watch.is_some()
    })
}

/// Fails if the work has been stopped. Nobody sees that error.
#[inline]
pub fn burn(units: usize) -> Result<()> {
    #[cold]
    fn stopped() -> SqlError {
        SqlError::new(SqlState::QUERY_CANCELED, "the work on a value has been stopped")
    }
    if note(units) { Ok(()) } else { Err(stopped()) }
}

/// Burns so much for each item, and ends early if the work is stopped.
pub fn paced<I: IntoIterator>(items: I, units: usize) -> impl Iterator<Item = I::Item> {
    items.into_iter().take_while(move |_| note(units))
}

/// How much this thread has burnt since it was last asked.
#[inline]
pub fn take() -> usize {
    GAUGE.with(|gauge| (gauge.burnt.get() - gauge.taken.replace(gauge.burnt.get())) as usize)
}

/// The result of `work`, and how much it has burnt.
pub fn measured<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let burnt = || GAUGE.with(|gauge| gauge.burnt.get());
    let before = burnt();
    (work(), (burnt() - before) as usize)
}

/// The result of `work`, unless it needs more than `limit`.
#[inline]
pub fn within<T>(limit: usize, work: impl FnOnce() -> T) -> Option<T> {
    let (result, is_whole) = with_mark(GAUGE.with(|it| it.burnt.get()) + limit as u64, work);
    is_whole.then_some(result)
}

/// The result of `work`, unless `watch` has stopped it.
pub fn watched<T>(watch: Watch, work: impl FnOnce() -> T) -> Option<T> {
    let outer = WATCH.replace(Some(watch));
    let result = with_mark(GAUGE.with(|gauge| gauge.burnt.get()), work).0;
    WATCH.replace(outer).map(|_| result)
}

/// Returns also whether the work has stayed below the mark.
#[inline]
fn with_mark<T>(mark: u64, work: impl FnOnce() -> T) -> (T, bool) {
    let outer = GAUGE.with(|gauge| gauge.mark.replace(mark));
    let result = work();
    (result, GAUGE.with(|gauge| gauge.burnt.get() <= gauge.mark.replace(outer)))
}

/// Fuel for many pieces of work that can be done without, such as a planner's.
pub struct Ration(Cell<Option<usize>>);

impl Ration {
    pub fn new(units: usize) -> Self {
        Self(Cell::new(Some(units)))
    }

    /// Once one piece has run out of fuel, no other is begun. Within [`watched`] that piece may be
    /// completed all the same.
    #[inline]
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        let burnt = || GAUGE.with(|gauge| gauge.burnt.get());
        let (left, before) = (self.0.get().filter(|_| note(0))?, burnt());
        let result = within(left, work);
        self.0.set(left.checked_sub((burnt() - before) as usize));
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MUCH: usize = 10 * LOOK_INTERVAL as usize;

    #[test]
    fn a_result_is_given_only_if_nothing_was_skipped() {
        let count = || paced(0..100, MUCH).count();
        assert_eq!((within(MUCH, count), within(100 * MUCH, count)), (None, Some(100)));
        assert_eq!(watched(Box::new(|| true), count), Some(100));
        assert_eq!(watched(Box::new(|| false), count), None);
        assert_eq!(count(), 100);
    }

    #[test]
    fn what_is_nested_neither_hides_a_stop_nor_makes_one_up() {
        let count = || paced(0..100, MUCH).count();
        let rationed = || Ration::new(MUCH).run(count);
        assert_eq!(watched(Box::new(|| true), rationed), Some(Some(100)));
        assert_eq!(watched(Box::new(|| false), rationed), None);
        assert_eq!(within(0, || assert!(count() == 0 && burn(0).is_err())), None);
    }
}
