//! Reads and writes through io_uring: many to a system call, and no hand-over between threads.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use bytes::Bytes;
use io_uring::{IoUring, opcode, types};
use rustix::io::{Errno, ReadWriteFlags};
use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use super::{Direction, Transfer, file};
use crate::{DeviceFuture, Durability};

/// The most transfers in the kernel at once. More wait their turn.
const ENTRIES: usize = 256;

struct Job {
    transfer: Transfer,
    done: oneshot::Sender<io::Result<Bytes>>,
}

pub(super) struct Ring(mpsc::UnboundedSender<Job>);

impl Ring {
    pub fn start(handle: &Handle, file: Arc<File>) -> io::Result<Self> {
        let _entered = handle.enter();
        let ring = IoUring::builder().setup_coop_taskrun().build(ENTRIES as u32);
        // Linux has that flag only from 5.19 on.
        let ring = ring.or_else(|_| IoUring::new(ENTRIES as u32))?;
        // This came with the operations `Read` and `Write`, in 5.6.
        if !ring.params().is_feature_rw_cur_pos() {
            return Err(io::Error::other("the kernel is too old"));
        }
        #[expect(unsafe_code, reason = "the only way to wait on a foreign descriptor")]
        // SAFETY: the ring owns its descriptor, and is never replaced inside the `AsyncFd`.
        let ring = unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?;
        let (sender, jobs) = mpsc::unbounded_channel();
        handle.spawn(Driver { ring, file, running: Slab::new() }.run(jobs));
        Ok(Self(sender))
    }

    pub fn submit(&self, transfer: Transfer) -> DeviceFuture<Bytes> {
        let (done, outcome) = oneshot::channel();
        let _ = self.0.send(Job { transfer, done });
        Box::pin(async move { outcome.await.map_err(|_| io::Error::other("shutting down"))? })
    }
}

struct Driver {
    ring: AsyncFd<IoUring>,
    file: Arc<File>,
    /// The kernel has each one's buffer until its completion has been seen.
    running: Slab<Job>,
}

impl Driver {
    async fn run(mut self, mut jobs: mpsc::UnboundedReceiver<Job>) {
        let mut batch = Vec::new();
        loop {
            let room = ENTRIES - self.running.len();
            tokio::select! {
                biased;
                ready = self.ring.readable(), if room < ENTRIES => {
                    ready.expect("the event loop outlives its tasks").clear_ready();
                }
                1.. = jobs.recv_many(&mut batch, room), if room > 0 => {
                    batch.drain(..).for_each(|job| self.enqueue(job));
                    self.enter(0);
                }
                else => return,
            }
            self.reap();
        }
    }

    #[expect(unsafe_code, reason = "journal/decisions/11-disk-io-engine.md measures the gain")]
    fn enqueue(&mut self, job: Job) {
        let key = self.running.insert(job);
        let transfer = &mut self.running[key].transfer;
        let file = types::Fd(self.file.as_raw_fd());
        let length = u32::try_from(transfer.buffer.length).expect("a transfer under 4 GiB");
        let memory = transfer.buffer.bytes().as_mut_ptr();
        let entry = match transfer.direction {
            Direction::Read => {
                opcode::Read::new(file, memory, length).offset(transfer.offset).build()
            }
            Direction::Write(durability) => {
                let flags = match durability {
                    Durability::Volatile => ReadWriteFlags::empty(),
                    Durability::Durable => ReadWriteFlags::DSYNC,
                };
                let write = opcode::Write::new(file, memory, length).offset(transfer.offset);
                write.rw_flags(flags.bits() as _).build()
            }
        };
        // SAFETY: the buffer is on the heap and stays untouched in `running`, and the file stays
        // open, until `reap` has seen this entry's completion. Dropping the driver waits for that.
        let pushed = unsafe { self.ring.get_mut().submission().push(&entry.user_data(key as u64)) };
        pushed.expect("the ring has an entry for every running job");
    }

    /// Hands every queued entry to the kernel, and waits for `completions`.
    fn enter(&mut self, completions: usize) {
        let ring = self.ring.get_mut();
        loop {
            match ring.submit_and_wait(completions).map_err(|error| Errno::from_io_error(&error)) {
                Ok(_) if ring.submission().is_empty() => return,
                Ok(_) | Err(Some(Errno::INTR | Errno::AGAIN | Errno::NOMEM)) => {}
                Err(error) => {
                    // Unwinding would free buffers that the kernel may still write to.
                    eprintln!("io_uring has failed: {error:?}");
                    std::process::abort();
                }
            }
        }
    }

    fn reap(&mut self) {
        for completion in self.ring.get_mut().completion() {
            let Job { transfer, done } = self.running.remove(completion.user_data() as usize);
            let outcome = match usize::try_from(completion.result()) {
                Ok(length) if length == transfer.buffer.length => Ok(transfer.buffer.freeze()),
                Err(_) if !is_transient(-completion.result()) => {
                    Err(io::Error::from_raw_os_error(-completion.result()))
                }
                // Cut short or put off. A blocking call will finish it, or name the real error.
                _ => {
                    let file = self.file.clone();
                    tokio::task::spawn_blocking(move || done.send(file::transfer(&file, transfer)));
                    continue;
                }
            };
            let _ = done.send(outcome);
        }
    }
}

fn is_transient(code: i32) -> bool {
    matches!(Errno::from_raw_os_error(code), Errno::AGAIN | Errno::INTR | Errno::OPNOTSUPP)
}

impl Drop for Driver {
    fn drop(&mut self) {
        while !self.running.is_empty() {
            self.enter(1);
            for completion in self.ring.get_mut().completion() {
                self.running.remove(completion.user_data() as usize);
            }
        }
    }
}
