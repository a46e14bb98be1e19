//! In which epoch each part of the disk was last written, since the server started. It lets a disk
//! that was away learn from its mirror where a member wrote that has since died.

use std::ops::Range;

use conclave_types::{Epoch, HashMap};
use parking_lot::Mutex;

/// A terabyte that has all been written takes 64 MiB to remember.
const CHUNK_BYTES: u64 = 128 << 10;
const CHUNKS_PER_REGION: u64 = 64;

#[derive(Default)]
pub(super) struct Written(Mutex<HashMap<u64, Box<[Epoch; CHUNKS_PER_REGION as usize]>>>);

fn chunks(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / CHUNK_BYTES..bytes.end.div_ceil(CHUNK_BYTES)
}

impl Written {
    pub fn note(&self, bytes: Range<u64>, epoch: Epoch) {
        let mut regions = self.0.lock();
        for chunk in chunks(&bytes) {
            let blank = || Box::new([Epoch(0); CHUNKS_PER_REGION as usize]);
            let region = regions.entry(chunk / CHUNKS_PER_REGION).or_insert_with(blank);
            let last = &mut region[(chunk % CHUNKS_PER_REGION) as usize];
            *last = epoch.max(*last);
        }
    }

    /// The parts of `bytes` that may have been written in `epoch` or later.
    pub fn since(&self, bytes: Range<u64>, epoch: Epoch) -> Vec<Range<u64>> {
        let regions = self.0.lock();
        let is_written = |chunk: &u64| {
            let region = regions.get(&(chunk / CHUNKS_PER_REGION));
            region.is_some_and(|region| region[(chunk % CHUNKS_PER_REGION) as usize] >= epoch)
        };
        let part = |chunk: u64| {
            (chunk * CHUNK_BYTES).max(bytes.start)..((chunk + 1) * CHUNK_BYTES).min(bytes.end)
        };
        chunks(&bytes).filter(is_written).map(part).collect()
    }
}
