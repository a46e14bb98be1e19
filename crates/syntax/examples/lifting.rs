//! Times the lifting of literals against parsing: `cargo run --release -p conclave-syntax --example lifting`.
#![allow(clippy::disallowed_methods, reason = "a benchmark reads the real clock")]

use std::hint::black_box;
use std::time::Instant;

use conclave_syntax::{Lifter, parse};

const ROUNDS: u32 = 300_000;

fn nanoseconds_each(mut work: impl FnMut()) -> u128 {
    let start = Instant::now();
    (0..ROUNDS).for_each(|_| work());
    (start.elapsed() / ROUNDS).as_nanos()
}

fn main() {
    let mut lifter = Lifter::default();
    for text in [
        "CALL settle(17, 3141592653589793238, 8675309, 4242424, 99999);",
        "UPDATE accounts SET balance = balance + -99999, entries = entries + 1 WHERE id = 8675309 RETURNING entries, balance",
    ] {
        let lifting = nanoseconds_each(|| assert!(lifter.lift(black_box(text))));
        let parsing = nanoseconds_each(|| assert!(parse(black_box(text)).is_ok()));
        println!("lift {lifting:5} ns   parse {parsing:6} ns   {text}");
    }
}
