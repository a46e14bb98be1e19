//! A trial of allocators, chosen by `ALLOCATOR`: (m)imalloc, (l)ast in first out, (j)emalloc.
#![allow(unsafe_code, unsafe_op_in_unsafe_fn)]
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use mimalloc::MiMalloc as M;
use tikv_jemallocator::Jemalloc as J;
pub struct Trial;
static MODE: AtomicU8 = AtomicU8::new(0);
unsafe extern "C" { fn getenv(name: *const std::ffi::c_char) -> *const u8; }
#[inline] fn mode() -> u8 { match MODE.load(Relaxed) { 0 => choose(), m => m } }
#[cold] fn choose() -> u8 { let m = unsafe { let p = getenv(c"ALLOCATOR".as_ptr()); if p.is_null() { b'm' } else { *p } }; MODE.store(m, Relaxed); m }
thread_local! { static BINS: [(Cell<*mut u8>, Cell<usize>); 64] = const { [const { (Cell::new(std::ptr::null_mut()), Cell::new(0)) }; 64] }; }
#[inline] fn class(l: Layout) -> Option<(usize, usize)> {
    let s = l.size();
    if l.align() > 16 || s > 16384 { return None; }
    if s <= 128 { let c = s.div_ceil(16); return Some((c, c * 16)); }
    let b = (s - 1).ilog2() as usize; let q = (s - 1) >> (b - 2);
    Some((9 + (b - 7) * 4 + (q - 4), (q + 1) << (b - 2)))
}
unsafe impl GlobalAlloc for Trial {
    #[inline] unsafe fn alloc(&self, l: Layout) -> *mut u8 {
        match mode() {
            b'j' => J.alloc(l),
            b'l' if let Some((c, s)) = class(l) => BINS.with(|b| { let (h, n) = &b[c & 63]; let p = h.get();
                if p.is_null() { M.alloc(Layout::from_size_align_unchecked(s, 16)) } else { h.set(*p.cast()); n.set(n.get().wrapping_sub(1)); p } }),
            _ => M.alloc(l),
        }
    }
    #[inline] unsafe fn dealloc(&self, p: *mut u8, l: Layout) {
        match mode() {
            b'j' => J.dealloc(p, l),
            b'l' if let Some((c, _)) = class(l) => BINS.with(|b| { let (h, n) = &b[c & 63];
                if n.get() >= 32 { M.dealloc(p, l) } else { *p.cast() = h.get(); h.set(p); n.set(n.get().wrapping_add(1)); } }),
            _ => M.dealloc(p, l),
        }
    }
    unsafe fn alloc_zeroed(&self, l: Layout) -> *mut u8 {
        match mode() {
            b'j' => J.alloc_zeroed(l),
            b'l' if class(l).is_some() => { let p = self.alloc(l); p.write_bytes(0, l.size()); p }
            _ => M.alloc_zeroed(l),
        }
    }
    unsafe fn realloc(&self, p: *mut u8, l: Layout, s: usize) -> *mut u8 {
        let n = Layout::from_size_align_unchecked(s, l.align());
        match mode() {
            b'j' => J.realloc(p, l, s),
            b'l' if class(l).is_some() || class(n).is_some() => { if class(l) == class(n) { return p; }
                let q = self.alloc(n); q.copy_from_nonoverlapping(p, s.min(l.size())); self.dealloc(p, l); q }
            _ => M.realloc(p, l, s),
        }
    }
}
