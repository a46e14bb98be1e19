//! The transfers of a case.
//!
//! A transfer is a function of its [`Serial`], and its reference is that serial, scrambled. So the
//! books can be checked against all that was sent while remembering one byte for each transfer.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Zipf};

use crate::Case;

/// What every account opens with, in cents.
pub(crate) const OPENING_BALANCE: i64 = 1_000_000_000_000;

/// More than any account will ever hold.
pub(crate) const OVERDRAFT: i64 = 1000 * OPENING_BALANCE;

const LARGEST_AMOUNT: i64 = 100_000;
pub(crate) const BANKS: i64 = 3000;
const SKEW: f64 = 1.001;

pub(crate) const SEQUENCE_BITS: u32 = 34;
const WORKER_BITS: u32 = 8;
const REFERENCE_BITS: u32 = 62;

/// Series 0 is the history. Each run draws another, so that runs and machines do not collide.
pub(crate) const SERIES_COUNT: u64 = 1 << (REFERENCE_BITS - WORKER_BITS - SEQUENCE_BITS);

/// Names a transfer by who made it up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Serial {
    pub series: u64,
    pub worker: u8,
    pub sequence: u64,
}

impl Serial {
    pub fn of_history(sequence: u64) -> Self {
        Self { series: 0, worker: 0, sequence }
    }

    fn reference(self) -> i64 {
        assert!(self.sequence >> SEQUENCE_BITS == 0 && self.series < SERIES_COUNT);
        let source = self.series << WORKER_BITS | u64::from(self.worker);
        scramble(source << SEQUENCE_BITS | self.sequence, REFERENCE_BITS, ROUNDS) as i64
    }

    /// The serial that has this reference. Someone else's reference gives a meaningless one.
    pub fn of_reference(reference: i64) -> Self {
        let bits = reference as u64 & mask(REFERENCE_BITS);
        let packed = scramble(bits, REFERENCE_BITS, ROUNDS.rev());
        let source = packed >> SEQUENCE_BITS;
        let sequence = packed & mask(SEQUENCE_BITS);
        Self { series: source >> WORKER_BITS, worker: source as u8, sequence }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Transfer {
    pub bank: i64,
    pub reference: i64,
    pub payer: i64,
    pub payee: i64,
    pub amount: i64,
}

impl Transfer {
    pub fn columns(&self) -> [i64; 5] {
        [self.bank, self.reference, self.payer, self.payee, self.amount]
    }

    /// Each account and what it gains, the lower account first.
    pub fn postings(&self) -> [(i64, i64); 2] {
        let (debit, credit) = ((self.payer, -self.amount), (self.payee, self.amount));
        if self.payer < self.payee { [debit, credit] } else { [credit, debit] }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Workload {
    /// They are numbered from 1.
    pub accounts: u32,
    popularity: Option<Zipf<f64>>,
    popular_sets: u32,
    /// For how many of a thread's transfers the same accounts stay popular.
    drift: Option<u64>,
}

impl Case {
    pub(crate) fn accounts(self) -> u32 {
        match self {
            Self::Even | Self::Customers => 10_000_000,
            Self::Banks => 1000,
        }
    }
}

impl Workload {
    pub fn new(case: Case, accounts: u32) -> Self {
        let zipf = || Zipf::new(accounts.into(), SKEW).expect("there are accounts");
        Self { accounts, popularity: (case != Case::Even).then(zipf), popular_sets: 1, drift: None }
    }

    /// The same ledger and history, with popularity that is divided, or that moves.
    pub fn varied(self, popular_sets: u32, drift: Option<u64>) -> Self {
        Self { popular_sets, drift, ..self }
    }

    pub fn transfer(&self, serial: Serial) -> Transfer {
        let reference = serial.reference();
        let mut random = SmallRng::seed_from_u64(reference as u64);
        let (shift, accounts) = (self.shift(serial), i64::from(self.accounts));
        let [payer, payee] =
            [(); 2].map(|()| 1 + (self.account(&mut random) - 1 + shift) % accounts);
        Transfer {
            bank: random.random_range(0..BANKS),
            reference,
            payer,
            payee: if payee == payer { 1 + payer % accounts } else { payee },
            amount: random.random_range(1..=LARGEST_AMOUNT),
        }
    }

    /// How far this transfer's popular accounts lie from the usual ones.
    fn shift(&self, serial: Serial) -> i64 {
        if serial == Serial::of_history(serial.sequence) {
            return 0;
        }
        let sets = u64::from(self.popular_sets);
        let period = self.drift.map_or(0, |transfers| serial.sequence / transfers);
        (mix(period * sets + serial.sequence % sets) % u64::from(self.accounts)) as i64
    }

    /// An account, drawn by popularity. The popular ones are scattered among the rest.
    pub fn account(&self, random: &mut SmallRng) -> i64 {
        let Some(zipf) = self.popularity else {
            return random.random_range(1..=self.accounts).into();
        };
        let bits = (self.accounts.ilog2() + 1).next_multiple_of(2);
        let mut number = zipf.sample(random) as u64 - 1;
        loop {
            // Repeating a permutation until it lands in a range permutes that range.
            number = scramble(number, bits, ROUNDS);
            if number < self.accounts.into() {
                return 1 + number as i64;
            }
        }
    }
}

const ROUNDS: std::ops::Range<u64> = 1..5;

/// A Feistel permutation of the numbers of `bits` bits, an even count. The same rounds in reverse
/// undo it.
fn scramble(number: u64, bits: u32, rounds: impl Iterator<Item = u64>) -> u64 {
    let half = bits / 2;
    let (mut left, mut right) = (number >> half, number & mask(half));
    for round in rounds {
        (left, right) = (right, left ^ mix(right | round << 32) & mask(half));
    }
    right << half | left
}

/// A bijection in which every bit affects every other.
pub(crate) fn mix(number: u64) -> u64 {
    let number = (number ^ number >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let number = (number ^ number >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    number ^ number >> 31
}

const fn mask(bits: u32) -> u64 {
    (1 << bits) - 1
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_reference_gives_back_its_serial() {
        for (series, worker, sequence) in [(0, 0, 0), (77, 3, 12_345), (SERIES_COUNT - 1, 255, 9)] {
            let serial = Serial { series, worker, sequence };
            assert_eq!(Serial::of_reference(serial.reference()), serial);
        }
    }

    #[test]
    fn the_busiest_account_has_its_stated_share() {
        for (case, percent) in [(Case::Even, 0), (Case::Customers, 12), (Case::Banks, 25)] {
            let (workload, mut counts) = (Workload::new(case, case.accounts()), BTreeMap::new());
            for sequence in 0..200_000 {
                let transfer = workload.transfer(Serial::of_history(sequence));
                assert_ne!(transfer.payer, transfer.payee);
                for (account, _) in transfer.postings() {
                    assert!((1..=case.accounts().into()).contains(&account));
                    *counts.entry(account).or_insert(0) += 1;
                }
            }
            let busiest: u32 = counts.into_values().max().unwrap();
            assert_eq!((busiest + 1000) / 2000, percent, "{case:?}: {busiest}");
        }
    }
}
