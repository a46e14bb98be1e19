//! Homogeneous ribbon filters (Dillinger and Walzer, 2021), in planes that can be loaded one by one.
//!
//! Each key's hash picks a window of 64 slots and a pattern of bits in it. A plane is a bit for each
//! slot, solved so that every key's pattern selects an even number of ones. Any other key does so by
//! chance, so each plane halves the false positives, for 1.125 bits a key. Building never fails.

/// With all of them, one absent key in about 4,000 costs a read.
pub(crate) const PLANES: usize = 12;
/// Every filter has so many, and those from before level 6 no more.
pub(crate) const PLANES_MIN: usize = 8;

const WINDOW: usize = u64::BITS as usize;

#[derive(Clone, Copy)]
pub(crate) struct KeyHash(pub u64);

impl KeyHash {
    pub fn of(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(key))
    }

    /// The first slot of the key's window in a plane of so many words, and its pattern.
    #[inline]
    fn equation(self, words: usize) -> (usize, u64) {
        let starts = (words - 1) * WINDOW;
        let start = (u128::from(self.0) * starts as u128) >> u64::BITS;
        (start as usize, scramble(self.0) | 1)
    }
}

/// The finaliser of SplitMix64.
fn scramble(number: u64) -> u64 {
    let number = (number ^ number >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let number = (number ^ number >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    number ^ number >> 31
}

/// The size of each plane for so many keys.
pub(crate) fn plane_bytes(keys: usize) -> usize {
    ((keys + keys / 8).div_ceil(WINDOW) + 1).max(2) * size_of::<u64>()
}

/// Appends the first `count` planes for `hashes`, one after another.
pub(crate) fn build(hashes: &[KeyHash], count: usize, output: &mut Vec<u8>) {
    let words = plane_bytes(hashes.len()) / size_of::<u64>();
    let band = eliminate(hashes, words);
    let mut planes = vec![[0u64; PLANES]; words];
    // The solution for the window that begins at the slot in hand.
    let mut windows = [0u64; PLANES];
    for (slot, &pattern) in band.iter().enumerate().rev() {
        // Free slots must look random, or absent keys would pass more often.
        let free = if pattern == 0 { scramble(slot as u64 + 1) } else { 0 };
        for (plane, window) in windows.iter_mut().enumerate() {
            *window <<= 1;
            *window |= (u64::from((*window & pattern).count_ones()) ^ free >> plane) & 1;
        }
        if slot.is_multiple_of(WINDOW) {
            planes[slot / WINDOW] = windows;
        }
    }
    for plane in 0..count {
        output.extend(planes.iter().flat_map(|word| word[plane].to_le_bytes()));
    }
}

/// Gaussian elimination, which leaves at most one equation beginning at each slot.
fn eliminate(hashes: &[KeyHash], words: usize) -> Vec<u64> {
    let mut band = vec![0u64; words * WINDOW];
    for hash in hashes {
        let (mut slot, mut pattern) = hash.equation(words);
        while band[slot] != 0 && band[slot] != pattern {
            pattern ^= band[slot];
            slot += pattern.trailing_zeros() as usize;
            pattern >>= pattern.trailing_zeros();
        }
        band[slot] = pattern;
    }
    band
}

/// Has the processor load what [`may_contain`] will read.
#[inline]
pub(crate) fn prefetch(plane: &[u8], hash: KeyHash) {
    let (start, _) = hash.equation(plane.len() / size_of::<u64>());
    prefetch_index::prefetch_index(plane, start / u8::BITS as usize);
}

/// False only if the key is not among those that `plane` was built for.
#[inline]
pub(crate) fn may_contain(plane: &[u8], hash: KeyHash) -> bool {
    satisfies(plane, hash.equation(plane.len() / size_of::<u64>()))
}

/// The same for all the planes of one filter.
#[inline]
pub(crate) fn all_may_contain(planes: &[&[u8]], hash: KeyHash) -> bool {
    let equation = hash.equation(planes[0].len() / size_of::<u64>());
    planes.iter().all(|plane| satisfies(plane, equation))
}

#[inline(always)]
fn satisfies(plane: &[u8], (start, pattern): (usize, u64)) -> bool {
    let pair = plane[start / WINDOW * size_of::<u64>()..].first_chunk();
    let pair = u128::from_le_bytes(*pair.expect("no window begins in the last word"));
    ((pair >> (start % WINDOW)) as u64 & pattern).count_ones().is_multiple_of(2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_passes_and_each_plane_halves_the_others() {
        let hash = |number: usize| KeyHash::of(&number.to_be_bytes());
        for keys in [1, 50, 1000, 70_000] {
            let (hashes, mut bytes) = (Vec::from_iter((0..keys).map(hash)), Vec::new());
            build(&hashes, PLANES, &mut bytes);
            let planes = Vec::from_iter(bytes.chunks(plane_bytes(keys)));
            let passes =
                |count: usize, hash| planes[..count].iter().all(|it| may_contain(it, hash));
            assert!(hashes.iter().all(|&hash| passes(PLANES, hash)));
            for count in [1, 4, PLANES_MIN] {
                let passed = (keys..keys + 100_000).filter(|&it| passes(count, hash(it))).count();
                assert!(passed < 125_000 >> count, "{passed} passed {count} planes of {keys}");
            }
            let passed = (keys..keys + 1_000_000).filter(|&it| passes(PLANES, hash(it))).count();
            assert!(passed < 1_500_000 >> PLANES, "{passed} passed all planes of {keys}");
        }
    }
}
