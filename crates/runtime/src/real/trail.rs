//! Lets a test of real processes see which rare paths they have taken.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::time::{Duration, Instant};

use conclave_types::HashMap;
use parking_lot::Mutex;

use crate::Bug;

/// A probe that is reached all the time is noted only this often.
const PERIOD: Duration = Duration::from_millis(200);

pub(super) struct Trail {
    file: File,
    noted: Mutex<HashMap<&'static str, Instant>>,
}

impl Trail {
    pub fn from_environment() -> io::Result<Option<Self>> {
        let path = std::env::var_os(crate::TRAIL_VARIABLE).filter(|_| Bug::CAN_BE_PLANTED);
        let file = path.map(|path| OpenOptions::new().create(true).append(true).open(path));
        Ok(file.transpose()?.map(|file| Self { file, noted: Mutex::default() }))
    }

    pub fn note(&self, probe: &'static str) {
        let mut noted = self.noted.lock();
        if noted.get(probe).is_none_or(|last| last.elapsed() >= PERIOD) {
            noted.insert(probe, Instant::now());
            drop(noted);
            // A line that is lost can only make a test fail for having done too little.
            let _ = (&self.file).write_all(format!("{probe}\n").as_bytes());
        }
    }
}
