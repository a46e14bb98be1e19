//! Letting an instance's sockets close the moment that it dies.
//!
//! Linux frees a process's memory before it closes its files, which takes some 40 ms for each GiB of cache. The other instances learn
//! of the death only then. So a second process shares that memory, and does nothing but outlive the first.
//! It gains a fifth of a failover with 1 GiB in use, and more with more; see journal/decisions/942.
#![expect(unsafe_code, reason = "only `clone` makes a process that shares another's memory")]

use std::ffi::{c_int, c_void};
use std::io;
use std::os::fd::{AsRawFd, IntoRawFd};

const STACK_BYTES: usize = 64 << 10;

/// To be called while the process has one thread, and no file that another process may wait for.
pub fn outlive_this_process() -> io::Result<()> {
    // Only this process keeps the writing end, so the reader learns when its files have been closed.
    let (reader, writer) = io::pipe()?;
    let stack = Box::leak(vec![0_u128; STACK_BYTES / size_of::<u128>()].into_boxed_slice());
    let descriptor = std::ptr::without_provenance_mut(reader.as_raw_fd() as usize);
    // SAFETY: The stack is never freed. The child makes only system calls, and with all signals blocked runs no handler.
    let outcome = unsafe {
        let (mut all, mut before) = (std::mem::zeroed(), std::mem::zeroed());
        libc::sigfillset(&raw mut all);
        libc::pthread_sigmask(libc::SIG_SETMASK, &raw const all, &raw mut before);
        let top = stack.as_mut_ptr_range().end.cast();
        let child = libc::clone(await_the_end, top, libc::CLONE_VM, descriptor);
        let outcome = if child < 0 { Err(io::Error::last_os_error()) } else { Ok(()) };
        libc::pthread_sigmask(libc::SIG_SETMASK, &raw const before, std::ptr::null_mut());
        outcome
    };
    let _kept_open = writer.into_raw_fd();
    outcome
}

/// It shares the first thread's local storage, so it must call nothing but the kernel.
extern "C" fn await_the_end(reader: *mut c_void) -> c_int {
    let mut byte = 0_u8;
    // SAFETY: The descriptors are this process's own copies, and the name and the byte outlive the calls.
    unsafe {
        libc::syscall(libc::SYS_prctl, libc::PR_SET_NAME, c"conclave-memory".as_ptr());
        // If any other stayed open, this would keep a socket or a lock, or wait for itself.
        if libc::syscall(libc::SYS_dup3, reader.addr(), 0, 0) == 0
            && libc::syscall(libc::SYS_close_range, 1, u32::MAX, 0) == 0
        {
            libc::syscall(libc::SYS_read, 0, &raw mut byte, 1);
        }
    }
    0
}
