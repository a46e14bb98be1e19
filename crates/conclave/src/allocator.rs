//! jemalloc, behind a stack of each thread's last freed blocks.
//!
//! A transaction allocates some dozens of blocks and frees them within microseconds, so the stack keeps it
//! in memory that the processor remembers (journal 170). The caches' blocks are freed by any thread, and
//! jemalloc's shared arenas waste far less on that than a heap for each thread does (journal 230).
//!
//! # Invariant
//!
//! A block whose layout has a [`Class`] was allocated from jemalloc with that class's layout, so it
//! serves any other layout of the class. While it is on a stack, its first word links to the next.

#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use tikv_jemallocator::Jemalloc;

/// Few arenas, so that what one thread frees serves another, and memory goes back within a second.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &[u8; 64] = b"narenas:4,dirty_decay_ms:1000,background_thread:true,thp:always\0";

const ALIGNMENT: usize = 16;
/// Up to here the classes are `ALIGNMENT` apart. Beyond it there are four to each doubling, as
/// jemalloc's own are, so no memory is lost by rounding.
const EVEN_BYTES_MAX: usize = 128;
const BYTES_MAX: usize = 16 << 10;
const CLASSES: usize = Class::of_size(BYTES_MAX).index + 1;
/// A thread so keeps 3 MiB at the most.
const DEPTH_MAX: usize = 32;

#[derive(Clone, Copy, PartialEq)]
struct Class {
    index: usize,
    size: usize,
}

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        (layout.align() <= ALIGNMENT && layout.size() <= BYTES_MAX)
            .then(|| Self::of_size(layout.size()))
    }

    #[inline]
    const fn of_size(size: usize) -> Self {
        if size <= EVEN_BYTES_MAX {
            let index = size.div_ceil(ALIGNMENT);
            return Self { index, size: index * ALIGNMENT };
        }
        let power = (size - 1).ilog2();
        let quarters = ((size - 1) >> (power - 2)) + 1;
        let doublings = (power - EVEN_BYTES_MAX.ilog2()) as usize;
        let index = EVEN_BYTES_MAX / ALIGNMENT + 4 * doublings + (quarters - 4);
        Self { index, size: quarters << (power - 2) }
    }

    #[inline]
    fn layout(self) -> Layout {
        Layout::from_size_align(self.size, ALIGNMENT).expect("it is small")
    }
}

struct Stack {
    top: Cell<*mut u8>,
    depth: Cell<usize>,
}

impl Stack {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        self.depth.set(self.depth.get().checked_sub(1)?);
        // SAFETY: the stack is not empty, and its top block holds a link (the invariant).
        Some(self.top.replace(unsafe { self.top.get().cast::<*mut u8>().read() }))
    }

    /// Returns false if it is full.
    ///
    /// # Safety
    ///
    /// `block` must be of this stack's class, and no longer in use.
    #[inline]
    unsafe fn push(&self, block: *mut u8) -> bool {
        if self.depth.get() == DEPTH_MAX {
            return false;
        }
        // SAFETY: every class is large enough for a link, and aligned for it.
        unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
        self.depth.set(self.depth.get() + 1);
        true
    }
}

struct Stacks([Stack; CLASSES]);

impl Drop for Stacks {
    fn drop(&mut self) {
        let sizes = std::iter::successors(Some(1), |&size| Some(Class::of_size(size).size + 1));
        for class in sizes.take_while(|&size| size <= BYTES_MAX).map(Class::of_size) {
            while let Some(block) = self.0[class.index].pop() {
                // SAFETY: the invariant.
                unsafe { Jemalloc.dealloc(block, class.layout()) };
            }
        }
    }
}

thread_local! {
    static STACKS: Stacks = const {
        Stacks([const { Stack { top: Cell::new(ptr::null_mut()), depth: Cell::new(0) } }; CLASSES])
    };
}

pub struct Allocator;

// SAFETY: every block comes from jemalloc, at least as large and as aligned as was asked, and goes
// back with the layout that it came with. A block is on at most one stack, and only while it is free.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = Class::of(layout) else { return unsafe { Jemalloc.alloc(layout) } };
        let kept = STACKS.try_with(|stacks| stacks.0[class.index].pop()).ok().flatten();
        kept.unwrap_or_else(|| unsafe { Jemalloc.alloc(class.layout()) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = Class::of(layout) else {
            return unsafe { Jemalloc.dealloc(block, layout) };
        };
        if STACKS.try_with(|stacks| unsafe { stacks.0[class.index].push(block) }) != Ok(true) {
            unsafe { Jemalloc.dealloc(block, class.layout()) };
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc_zeroed(Class::of(layout).map_or(layout, Class::layout)) }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(size, old.align()) };
        match (Class::of(old), Class::of(new)) {
            (None, None) => unsafe { Jemalloc.realloc(block, old, size) },
            (before, after) if before == after => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, size.min(old.size()));
                    self.dealloc(block, old);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_has_the_least_class_that_holds_it() {
        let mut last = Class::of_size(0);
        for size in 1..=BYTES_MAX {
            let class = Class::of_size(size);
            assert!(class.size >= size && class.size.is_multiple_of(ALIGNMENT));
            assert!(class == last || (class.index, size) == (last.index + 1, last.size + 1));
            last = class;
        }
    }

    #[test]
    fn a_block_keeps_its_bytes_through_every_class_and_is_the_next_to_be_used() {
        let mut bytes = Vec::new();
        for byte in (0..2 * BYTES_MAX).map(|at| at as u8) {
            bytes.reserve_exact(1);
            bytes.push(byte);
        }
        bytes.truncate(100);
        bytes.shrink_to_fit();
        assert!(bytes.iter().copied().eq(0..100));
        let address = bytes.as_ptr();
        drop(bytes);
        let next = std::hint::black_box(Vec::<u8>::with_capacity(99));
        assert_eq!(next.as_ptr(), address);
    }
}
