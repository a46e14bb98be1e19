//! Packing the stretches that have left the tail, and handing them on in order.
//!
//! Packing takes about a microsecond for a payment, so one thread could not keep up with a million a second.
//! A long stretch is therefore packed by a task of its own, while the writer sees to the answers.

use std::collections::VecDeque;
use std::future::pending;

use conclave_runtime::{Runtime, Task};
use conclave_types::Level;

use crate::Error;
use crate::frame::{self, Packed, Packer, Stretch};

/// Anything shorter is packed sooner than another thread wakes.
const TASK_BYTES_MIN: usize = 48 << 10;

enum Job {
    Running(Task<(Packer, Packed)>),
    Done(Packed),
}

#[derive(Default)]
pub(crate) struct Packing {
    jobs: VecDeque<Job>,
    idle: Vec<Packer>,
    /// The most that the jobs can take together.
    pub(crate) blocks: u64,
}

impl Packing {
    pub(crate) fn len(&self) -> usize {
        self.jobs.len()
    }

    pub(crate) fn begin(&mut self, runtime: &Runtime, stretch: Stretch, level: Level) {
        self.blocks += frame::blocks_of(stretch.bytes.len());
        let mut packer = self.idle.pop().unwrap_or_default();
        if stretch.bytes.len() >= TASK_BYTES_MIN || runtime.buggify("redo: pack in a task") {
            self.jobs.push_back(Job::Running(runtime.urgent().spawn_owned(async move {
                let packed = packer.pack(stretch, level);
                (packer, packed)
            })));
        } else {
            self.jobs.push_back(Job::Done(packer.pack(stretch, level)));
            self.idle.push(packer);
        }
    }

    /// The oldest stretch, if it has been packed.
    pub(crate) fn take(&mut self) -> Option<Packed> {
        let Job::Done(packed) = self.jobs.pop_front_if(|job| matches!(job, Job::Done(_)))? else {
            return None;
        };
        self.blocks -= frame::blocks_of(packed.stretch.bytes.len());
        Some(packed)
    }

    /// Waits for the oldest stretch's task, and for ever if it has none. It may be dropped.
    pub(crate) async fn progress(&mut self) -> Result<(), Error> {
        let Some(Job::Running(task)) = self.jobs.front_mut() else { return pending().await };
        let (packer, packed) = task.await.map_err(|_| Error::Evicted)?;
        self.idle.push(packer);
        self.jobs[0] = Job::Done(packed);
        Ok(())
    }
}
