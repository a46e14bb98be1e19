//! The transfers of a case.
//!
//! A transfer is a function of its [`Serial`], and its reference is that serial, scrambled. So the
//! books can be checked against all that was sent while remembering one byte for each transfer.
//! With rising keys it also depends on its connection, and its reference is a [`RisingKey`].

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Zipf};

use crate::Case;
use crate::journal::Traffic;
use crate::ledger::Ledger;

/// What every account opens with, in cents.
pub(crate) const OPENING_BALANCE: i64 = 1_000_000_000_000;

/// More than any account will ever hold.
pub(crate) const OVERDRAFT: i64 = 1000 * OPENING_BALANCE;

const LARGEST_AMOUNT: i64 = 100_000;
pub(crate) const BANKS: i64 = 3000;
const SKEW: f64 = 1.001;

/// Over so many of a thread's transfers, each tenant grows or shrinks to the size of another.
const TENANT_DRIFT: u64 = 200_000;
/// The same of all transfers, where each connection keeps to a tenant.
const TENANT_DRIFT_APART: f64 = 4e6;
/// Scatters the large tenants among the small ones. It is coprime to their number.
const TENANT_STRIDE: u64 = 27;

/// A longer history has the same banks, accounts and amounts again, under new references. So whoever loads a
/// range of its keys need not make up all of it. Every other period pays the other way, since the busiest account pays
/// more than it gets.
pub(crate) const HISTORY_PERIOD: u64 = if cfg!(test) { 1 << 18 } else { 1 << 27 };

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

    pub fn reference(self) -> i64 {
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

/// A reference that is above the connection's earlier ones, and above all of the history.
///
/// Which connection takes a transfer depends on timing. The reference names it, so that the journal need not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RisingKey {
    pub series: u64,
    pub sequence: u64,
    /// Its number among all of the run's.
    pub connection: usize,
}

impl RisingKey {
    const CONNECTION_BITS: u32 = BANKS.ilog2() + 1;
    const SEQUENCE_BITS: u32 = REFERENCE_BITS - SERIES_COUNT.ilog2() - Self::CONNECTION_BITS;

    fn reference(self) -> i64 {
        let Self { series, sequence, connection } = self;
        assert!(series < SERIES_COUNT && sequence >> Self::SEQUENCE_BITS == 0);
        assert!(connection >> Self::CONNECTION_BITS == 0);
        let numbered = series << Self::SEQUENCE_BITS | sequence;
        (1 << REFERENCE_BITS | numbered << Self::CONNECTION_BITS | connection as u64) as i64
    }

    /// `None` for a scrambled reference.
    pub fn of_reference(reference: i64) -> Option<Self> {
        let numbered = (reference as u64 & mask(REFERENCE_BITS)) >> Self::CONNECTION_BITS;
        (reference >> REFERENCE_BITS == 1).then_some(Self {
            series: numbered >> Self::SEQUENCE_BITS,
            sequence: numbered & mask(Self::SEQUENCE_BITS),
            connection: (reference as u64 & mask(Self::CONNECTION_BITS)) as usize,
        })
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
    case: Case,
    /// Of the accounts of one tenant.
    popularity: Option<Zipf<f64>>,
    traffic: Traffic,
}

impl Case {
    pub(crate) fn accounts(self) -> u32 {
        if self == Self::Banks { 1000 } else { 10_000_000 }
    }

    /// Each has an equal range of the accounts and of the banks. Each of the ledgers is one.
    pub(crate) fn tenants(self) -> u32 {
        match self {
            Self::Even | Self::Customers | Self::Banks => 1,
            Self::Ledgers => 8,
            Self::ManyLedgers => 32,
            Self::Tenants => 64,
        }
    }

    /// If each tenant has tables of its own: the number that those of the first end with.
    pub(crate) fn first_ledger(self) -> Option<u8> {
        match self {
            Self::Ledgers => Some(1),
            Self::ManyLedgers => Some(101),
            _ => None,
        }
    }

    /// Deals connections out to the tenants by their sizes, from the largest on.
    pub(crate) fn connections_of_each(
        self,
        total: usize,
    ) -> impl Iterator<Item = std::ops::Range<usize>> {
        let count = self.tenants() as usize;
        let before = move |rank: usize| match self {
            Self::Tenants => (total as f64 * (rank as f64 / count as f64).sqrt()) as usize,
            _ => total * rank / count,
        };
        (0..count).map(move |rank| before(rank)..before(rank + 1))
    }

    /// That of the connections of one tenant, which are this `share` of all.
    pub(crate) fn traffic_apart(self, all: Traffic, rank: u8, share: f64) -> Traffic {
        match self {
            Self::Tenants => {
                Traffic { rank: Some((rank, (share * TENANT_DRIFT_APART) as u64)), ..all }
            }
            _ => Traffic { only: Some((u32::from(rank) + 1, u32::from(rank) + 1)), ..all },
        }
    }
}

impl Workload {
    /// The accounts are rounded, so that each tenant has as many, and at least two.
    pub fn new(case: Case, accounts: u32) -> Self {
        let each = (accounts / case.tenants()).max(2);
        let zipf = || Zipf::new(each.into(), SKEW).expect("there are accounts");
        let popularity = (case != Case::Even).then(zipf);
        Self { accounts: each * case.tenants(), case, popularity, traffic: Traffic::default() }
    }

    /// The same ledger and history, with other traffic.
    pub fn varied(self, traffic: Traffic) -> Self {
        Self { traffic, ..self }
    }

    /// In the order of their accounts and banks.
    pub fn ledgers(&self) -> Vec<Ledger> {
        let count = self.case.first_ledger().map_or(1, |_| self.case.tenants());
        (0..count.into()).map(|tenant| self.ledger(|| tenant)).collect()
    }

    pub fn ledger_of_account(&self, account: i64) -> Ledger {
        self.ledger(|| (account - 1) / self.accounts_per_tenant())
    }

    pub fn ledger_of_bank(&self, bank: i64) -> Ledger {
        self.ledger(|| bank / self.banks_per_tenant())
    }

    fn ledger(&self, tenant: impl FnOnce() -> i64) -> Ledger {
        Ledger(self.case.first_ledger().map(|first| first + tenant() as u8))
    }

    fn accounts_per_tenant(&self) -> i64 {
        (self.accounts / self.case.tenants()).into()
    }

    fn banks_per_tenant(&self) -> i64 {
        BANKS / i64::from(self.case.tenants())
    }

    pub fn transfer(&self, serial: Serial) -> Transfer {
        let reference = serial.reference();
        let is_past = serial == Serial::of_history(serial.sequence);
        if is_past && serial.sequence >= HISTORY_PERIOD {
            let original = self.transfer(Serial::of_history(serial.sequence % HISTORY_PERIOD));
            let mut repeated = Transfer { reference, ..original };
            if serial.sequence / HISTORY_PERIOD % 2 == 1 {
                std::mem::swap(&mut repeated.payer, &mut repeated.payee);
            }
            return repeated;
        }
        let random = &mut SmallRng::seed_from_u64(reference as u64);
        let traffic = if is_past { Traffic::default() } else { self.traffic };
        let shift = if is_past { 0 } else { self.shift(serial.sequence) };
        let (each, tenants) = (self.accounts_per_tenant(), i64::from(self.case.tenants()));
        let [payer, payee] = [(); 2].map(|()| (self.place(random) + shift) % each);
        let payee = if payee == payer { (payer + 1) % each } else { payee };
        let bank = random.random_range(0..self.banks_per_tenant());
        let amount = random.random_range(1..=LARGEST_AMOUNT);
        let own = self.tenant(traffic, serial.sequence, random);
        let crosses = tenants > 1 && random.random_ratio(traffic.crossing_per_million, 1_000_000);
        let other = if crosses { (own + random.random_range(1..tenants)) % tenants } else { own };
        Transfer {
            bank: own * self.banks_per_tenant() + bank,
            reference,
            payer: 1 + own * each + payer,
            payee: 1 + other * each + payee,
            amount,
        }
    }

    /// The transfer as it is sent if the thread's `connection` is the first to take it.
    pub fn transfer_through(&self, serial: Serial, connection: usize) -> Transfer {
        let transfer = self.transfer(serial);
        let Some(senders) = self.traffic.rising else { return transfer };
        let (connection, banks) = (senders.first + connection, self.banks_per_tenant());
        let key = RisingKey { series: serial.series, sequence: serial.sequence, connection };
        let bank = transfer.bank / banks * banks + connection as i64 % banks;
        Transfer { bank, reference: key.reference(), ..transfer }
    }

    /// An account, drawn by popularity, at the time of a thread's transfer number `sequence`.
    pub fn account(&self, sequence: u64, random: &mut SmallRng) -> i64 {
        let tenant = self.tenant(self.traffic, sequence, random);
        1 + tenant * self.accounts_per_tenant() + self.place(random)
    }

    /// From zero.
    fn tenant(&self, traffic: Traffic, sequence: u64, random: &mut SmallRng) -> i64 {
        let count = self.case.tenants();
        let of_rank = |rank: u64| (rank * TENANT_STRIDE % u64::from(count)) as i64;
        if let Some((rank, period)) = traffic.rank {
            return of_rank(u64::from(rank) + sequence / period.max(1));
        }
        match (self.case, traffic.only) {
            (_, Some((first, last))) => random.random_range(first - 1..last).into(),
            (Case::Tenants, None) => {
                // The largest sends an eighth of the transfers, 16 times as many as the smallest.
                let rank = (random.random::<f64>().powi(2) * f64::from(count)) as u64;
                let drift = (sequence + random.random_range(0..TENANT_DRIFT)) / TENANT_DRIFT;
                of_rank(rank + drift)
            }
            (_, None) => random.random_range(0..count).into(),
        }
    }

    /// How far this transfer's popular accounts lie from the usual ones.
    fn shift(&self, sequence: u64) -> i64 {
        let sets = u64::from(self.traffic.popular_sets);
        let period = self.traffic.drift.map_or(0, |transfers| sequence / transfers);
        (mix(period * sets + sequence % sets) % u64::from(self.accounts)) as i64
    }

    /// An account's place among its tenant's. The popular ones are scattered among the rest.
    fn place(&self, random: &mut SmallRng) -> i64 {
        let accounts = self.accounts_per_tenant() as u32;
        let Some(zipf) = self.popularity else {
            return i64::from(random.random_range(1..=accounts)) - 1;
        };
        let bits = (accounts.ilog2() + 1).next_multiple_of(2);
        let mut number = zipf.sample(random) as u64 - 1;
        loop {
            // Repeating a permutation until it lands in a range permutes that range.
            number = scramble(number, bits, ROUNDS);
            if number < accounts.into() {
                return number as i64;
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
    fn no_balance_drifts_over_the_periods_of_a_history() {
        let (workload, mut gains) = (Workload::new(Case::Banks, 1000), vec![0; 1001]);
        for sequence in 0..2 * HISTORY_PERIOD {
            let postings = workload.transfer(Serial::of_history(sequence)).postings();
            postings.into_iter().for_each(|(account, gain)| gains[account as usize] += gain);
        }
        assert_eq!(gains, [0; 1001]);
    }

    #[test]
    fn tenants_are_uneven_and_drift_and_cross_as_often_as_asked() {
        let traffic = Traffic { crossing_per_million: 30_000, ..Traffic::default() };
        let workload = Workload::new(Case::Tenants, 6400).varied(traffic);
        let largest_from = |first: u64| {
            let (mut sizes, mut crossing) = ([0; 64], 0);
            for sequence in first..first + 10_000 {
                let transfer = workload.transfer(Serial { series: 1, worker: 0, sequence });
                let [own, other] = [transfer.payer, transfer.payee].map(|it| (it - 1) / 100);
                assert_eq!(transfer.bank / 46, own);
                sizes[own as usize] += 1;
                crossing += u32::from(own != other);
            }
            assert!((240..360).contains(&crossing), "{crossing}");
            let largest = (0..64).max_by_key(|&tenant| sizes[tenant]).unwrap();
            assert!(sizes[largest] > 10 * sizes.iter().min().unwrap());
            largest
        };
        assert_ne!(largest_from(0), largest_from(TENANT_DRIFT));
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
