//! Feeds decoders sound inputs with a few bytes changed.
//!
//! The edits, and the `PROPTEST_CASES` variable, are those of the property tests of values and SQL.
//! What this adds is that an input which decodes becomes a sample in its turn, so that every variant
//! of a message is reached without an example of each. A run is the same every time.

use std::panic::{self, AssertUnwindSafe};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

const USUAL_INPUTS: u64 = 20_000;
const OFFSPRING_MAX: usize = 512;
const OFFSPRING_BYTES_MAX: usize = 512;

/// Formats keep their lengths and tags near the start.
const HEADER_BYTES: usize = 48;

/// The greatest 16-, 32- and 64-bit numbers in LEB128, and others that lengths get wrong.
const EDGES: &[&[u8]] = &[
    b"\xFF\xFF\x03",
    b"\xFF\xFF\xFF\xFF\x0F",
    b"\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\x01",
    b"\xFF\xFF\xFF\xFF",
    b"\0\0\0\0",
    "é".as_bytes(),
];

/// Fails if `decode` panics on a mutant of `samples`, or if it accepts none. When it accepts one,
/// it returns a sound input to mutate further.
pub fn fuzz(name: &str, samples: &[&[u8]], mut decode: impl FnMut(&[u8]) -> Option<Vec<u8>>) {
    let inputs = std::env::var("PROPTEST_CASES")
        .map_or(USUAL_INPUTS, |text| text.parse().expect("PROPTEST_CASES is a number"));
    let mut random = Pcg64Mcg::seed_from_u64(inputs);
    let mut corpus: Vec<Vec<u8>> = samples.iter().map(|sample| sample.to_vec()).collect();
    let mut accepted = 0_u64;
    for _ in 0..inputs {
        let input = mutant(&mut random, &corpus);
        let outcome = panic::catch_unwind(AssertUnwindSafe(|| decode(&input)));
        let Ok(outcome) = outcome else { panic!("{name} fails on b\"{}\"", input.escape_ascii()) };
        accepted += u64::from(outcome.is_some());
        if let Some(sound) = outcome.filter(|sound| sound.len() <= OFFSPRING_BYTES_MAX) {
            match corpus.get_mut(samples.len() + random.random_range(0..OFFSPRING_MAX)) {
                Some(place) => *place = sound,
                None => corpus.push(sound),
            }
        }
    }
    assert!(accepted > 0, "{name} accepted nothing, so only its first check was tried");
    println!("{name}: {inputs} inputs, {accepted} accepted");
}

fn mutant(random: &mut Pcg64Mcg, corpus: &[Vec<u8>]) -> Vec<u8> {
    let mut input = corpus.choose(random).expect("there is a sample").clone();
    for _ in 0..random.random_range(0..4) {
        let reach = if random.random() { input.len().min(HEADER_BYTES) } else { input.len() };
        let start = random.random_range(0..=reach);
        let donor = corpus.choose(random).expect("there is a sample");
        let inserted: &[u8] = match random.random_range(0..8) {
            0..3 => &[random.random_range(0..16)],
            3..5 => &[random.random()],
            5 => EDGES.choose(random).expect("there are edges"),
            6 => &donor[random.random_range(0..=donor.len())..],
            _ => &[],
        };
        let removed = match random.random_range(0..8) {
            0..4 => inserted.len(),
            4..7 => random.random_range(0..3),
            _ => input.len(),
        };
        let end = input.len().min(start + removed);
        input = [&input[..start], inserted, &input[end..]].concat();
    }
    input
}

/// Fuzzes the common encoding of each of these types. What decodes must do so again once encoded.
#[macro_export]
macro_rules! fuzz_codec {
    ($($message:ty),+ $(,)?) => {$(
        let name = concat!(module_path!(), ": ", stringify!($message));
        $crate::fuzz(name, &[&[]], |input| {
            use conclave_types::codec::{decode, decode_prefix, encode};
            _ = decode::<$message>(input);
            // Zeros complete almost any beginning: they are first variants and empty lists.
            let padded = [input, &[0; 128]].concat();
            let sound = encode(&decode_prefix::<$message>(&padded).ok()?.0);
            // Only the length, since a hash table may come back in another order.
            assert_eq!(encode(&decode::<$message>(&sound).unwrap()).len(), sound.len());
            Some(sound)
        });
    )+};
}
