//! How far a long statement has come. It is counted by the batch, so short ones pay next to nothing.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Running,
    /// Merging what a bulk load has sorted.
    Merging,
    /// That new keys are free, and that foreign keys hold.
    Checking,
    /// With what others have changed meanwhile, before its commit.
    CatchingUp,
}

/// Since its request began. Rows that it reads or writes again count again.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub stage: Stage,
    pub rows_read: u64,
    pub rows_written: u64,
}

/// A session's progress, to which its workers add too.
#[derive(Default)]
pub struct Meter {
    stage: AtomicU8,
    rows_read: AtomicU64,
    rows_written: AtomicU64,
}

impl Stage {
    const ALL: [Self; 4] = [Self::Running, Self::Merging, Self::Checking, Self::CatchingUp];

    pub fn name(self) -> &'static str {
        ["running", "merging", "checking", "catching up"][self as usize]
    }
}

impl Meter {
    pub fn reset(&self) {
        self.enter(Stage::Running);
        self.rows_read.store(0, Relaxed);
        self.rows_written.store(0, Relaxed);
    }

    pub fn enter(&self, stage: Stage) {
        self.stage.store(stage as u8, Relaxed);
    }

    pub(crate) fn count_read(&self, rows: usize) {
        self.rows_read.fetch_add(rows as u64, Relaxed);
    }

    pub(crate) fn count_written(&self, rows: usize) {
        self.rows_written.fetch_add(rows as u64, Relaxed);
    }

    pub fn read(&self) -> Progress {
        Progress {
            stage: Stage::ALL[usize::from(self.stage.load(Relaxed))],
            rows_read: self.rows_read.load(Relaxed),
            rows_written: self.rows_written.load(Relaxed),
        }
    }
}
