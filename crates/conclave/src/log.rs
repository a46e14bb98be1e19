//! The log of a long-lived process. A thread of its own writes it, so that it holds nothing up.
//!
//! Only the audit line that precedes a change of schema is waited for, and not if the log is stuck.

use std::io::{self, Write};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use conclave_instance::{ChangeStage, LOG_BACKLOG};
use tracing::Metadata;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::fmt::MakeWriter;

/// Beyond this many unwritten lines, new ones are dropped, and counted.
const BACKLOG_LINES: usize = 4096;
/// Since the log last said so.
static DROPPED_LINES: AtomicU64 = AtomicU64::new(0);
const PATIENCE: Duration = Duration::from_secs(1);
/// Begins a line that is waited for, and is followed by its number. No other line begins so.
const AWAITED: u8 = 0;

#[derive(Clone)]
pub struct Log {
    queue: NonBlocking,
    progress: Arc<(Mutex<Progress>, Condvar)>,
    is_awaited: bool,
}

/// Of the lines that are waited for.
#[derive(Default)]
struct Progress {
    queued: u64,
    written: u64,
    /// One was waited for in vain, and nothing has been written since.
    is_stuck: bool,
}

struct Sink<W> {
    output: W,
    progress: Arc<(Mutex<Progress>, Condvar)>,
}

impl Log {
    /// The log is flushed when the guard is dropped.
    pub fn start(output: impl Write + Send + 'static) -> (Self, WorkerGuard) {
        let progress = Arc::default();
        let sink = Sink { output, progress: Arc::clone(&progress) };
        // The queue has room for all that `enqueue` lets in, and so drops nothing uncounted.
        let backlog = NonBlockingBuilder::default().buffered_lines_limit(BACKLOG_LINES + 1);
        let (queue, guard) = backlog.thread_name("log").finish(sink);
        (Self { queue, progress, is_awaited: false }, guard)
    }

    fn enqueue(&mut self, entry: &[u8]) -> io::Result<()> {
        if LOG_BACKLOG.fetch_add(1, Relaxed) < BACKLOG_LINES {
            return self.queue.write_all(entry);
        }
        LOG_BACKLOG.fetch_sub(1, Relaxed);
        DROPPED_LINES.fetch_add(1, Relaxed);
        Ok(())
    }

    fn write_and_wait(&mut self, line: &[u8]) -> io::Result<()> {
        let shared = self.progress.clone();
        let mut progress = shared.0.lock().expect("a panic ends the process");
        progress.queued += 1;
        let number = progress.queued;
        self.enqueue(&[&[AWAITED], &number.to_le_bytes()[..], line].concat())?;
        let is_due = |it: &mut Progress| it.written < number && !it.is_stuck;
        let waited = shared.1.wait_timeout_while(progress, PATIENCE, is_due);
        let (mut progress, wait) = waited.expect("a panic ends the process");
        progress.is_stuck |= wait.timed_out();
        Ok(())
    }
}

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match self.is_awaited {
            true => self.write_and_wait(line).map(|()| line.len()),
            false => self.enqueue(line).map(|()| line.len()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl MakeWriter<'_> for Log {
    type Writer = Self;

    fn make_writer(&self) -> Self {
        self.clone()
    }

    fn make_writer_for(&self, event: &Metadata) -> Self {
        let has_field = || event.fields().field(ChangeStage::AWAITED_FIELD).is_some();
        Self { is_awaited: event.target() == "audit" && has_field(), ..self.clone() }
    }
}

impl<W: Write> Write for Sink<W> {
    fn write(&mut self, entry: &[u8]) -> io::Result<usize> {
        let awaited = entry.strip_prefix(&[AWAITED]).and_then(<[u8]>::split_first_chunk);
        let outcome = self.output.write_all(awaited.map_or(entry, |(_, line)| line));
        if LOG_BACKLOG.fetch_sub(1, Relaxed) == 1
            && let lines @ 1.. = DROPPED_LINES.swap(0, Relaxed)
        {
            tracing::warn!(lines, "the log fell behind, and dropped lines");
        }
        let mut progress = self.progress.0.lock().expect("a panic ends the process");
        progress.is_stuck = false;
        if let Some((number, _)) = awaited {
            progress.written = u64::from_le_bytes(*number);
            self.progress.1.notify_all();
        }
        outcome.map(|()| entry.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn a_log_that_is_stuck_is_waited_for_once() {
        let (mut reader, writer) = io::pipe().unwrap();
        let (log, _guard) = Log::start(writer);
        let mut log = Log { is_awaited: true, ..log };
        let line = vec![b'x'; 2 << 20];
        for _ in 0..3 {
            log.write_all(&line).unwrap();
            let progress = log.progress.0.lock().unwrap();
            assert!(progress.is_stuck && progress.written == 0);
        }
        let mut all = vec![0; 3 * line.len()];
        reader.read_exact(&mut all).unwrap();
        assert!(all == line.repeat(3));
    }
}
