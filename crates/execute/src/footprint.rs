//! The memory that each request of a session touches.
//!
//! Among thousands of connections, the processor has forgotten one by its next request. It would then miss its cache
//! some fifty times, one after the other. Asking for all those lines at once costs about as much as five.

use std::ops::Range;

use prefetch_index::prefetch_index;
use smallvec::SmallVec;

const LINE_BYTES: usize = 64;
/// Of one part.
const BYTES_MAX: usize = 3 << 10;

/// Addresses that are only ever prefetched, so it does no harm if their memory has been freed.
#[derive(Default)]
pub struct Footprint(SmallVec<[Range<usize>; 20]>);

impl Footprint {
    pub fn add<T: ?Sized>(&mut self, part: &T) {
        self.0.push(lines_of(part));
    }

    pub fn prefetch(&self) {
        self.0.iter().cloned().for_each(prefetch_lines);
    }

    pub fn prefetch_only<T: ?Sized>(part: &T) {
        prefetch_lines(lines_of(part));
    }
}

fn lines_of<T: ?Sized>(part: &T) -> Range<usize> {
    let start = std::ptr::from_ref(part).addr();
    start / LINE_BYTES..(start + size_of_val(part).min(BYTES_MAX)).div_ceil(LINE_BYTES)
}

#[inline]
fn prefetch_lines(lines: Range<usize>) {
    // An index may lie beyond its slice.
    let origin: &[u8] = &[];
    for line in lines {
        prefetch_index(origin, line.wrapping_mul(LINE_BYTES).wrapping_sub(origin.as_ptr().addr()));
    }
}
