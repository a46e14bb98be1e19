//! The oracle for the ledger: all that clients asked and were told, held against the final books.
//!
//! An account's entries are numbered, so the books say in which order its transfers took effect,
//! and any look at the account says between which two of them it was taken. Together with "this
//! ended before that began", these give the edges of a graph. The history is strictly serializable
//! only if the graph has no cycle.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::client::Outcome;
use crate::connection::Row;

pub const OPENING_BALANCE: i64 = 1000;

/// A run that commits fewer transfers has shown nothing.
const TRANSFERS_MIN: usize = 5;

/// A bank and its reference.
pub type Key = (i64, i64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub key: Key,
    pub payer: i64,
    pub payee: i64,
    pub amount: i64,
}

impl Transfer {
    /// Each account, and what is added to it.
    pub fn postings(self) -> [(i64, i64); 2] {
        [(self.payer, -self.amount), (self.payee, self.amount)]
    }
}

/// Something that an answer said of the ledger, as it was before the transaction's own changes.
#[derive(Clone, Copy, Debug)]
pub enum Sighting {
    Account { account: i64, entries: i64, balance: i64 },
    Short { account: i64, of: i64 },
    Taken(Key),
    Free(Key),
}

/// One transaction. Its times count the beginnings and ends of all.
#[derive(Debug)]
struct Operation {
    transfer: Option<Transfer>,
    began: usize,
    /// One whose outcome is unknown may take effect at any later time.
    ended: Option<usize>,
    outcome: Outcome,
    saw: Vec<Sighting>,
}

/// The rows of the three tables.
pub struct Books {
    pub accounts: Vec<Row>,
    pub transfers: Vec<Row>,
    pub entries: Vec<Row>,
}

/// An account after some number of entries.
#[derive(Clone, Copy)]
struct Version {
    writer: Option<usize>,
    balance: i64,
}

#[derive(Default)]
pub struct History {
    clock: usize,
    operations: Vec<Operation>,
    last_sent: Option<Transfer>,
    acknowledged: Vec<Transfer>,
    /// The ids of each batch of accounts that was to be opened in bulk.
    pub openings: Vec<(Range<i64>, Outcome)>,
}

impl History {
    pub fn begin(&mut self, transfer: Option<Transfer>) -> usize {
        self.clock += 1;
        self.last_sent = transfer.or(self.last_sent);
        let (began, outcome) = (self.clock, Outcome::Unknown);
        self.operations.push(Operation { transfer, began, ended: None, outcome, saw: Vec::new() });
        tracing::debug!(?transfer, "operation {} begins", self.operations.len() - 1);
        self.operations.len() - 1
    }

    pub fn end(&mut self, index: usize, outcome: Outcome, saw: Vec<Sighting>) {
        tracing::debug!(?outcome, "operation {index} ends");
        self.clock += 1;
        let operation = &mut self.operations[index];
        if outcome == Outcome::Committed {
            self.acknowledged.extend(operation.transfer);
        }
        operation.ended = (outcome != Outcome::Unknown).then_some(self.clock);
        (operation.outcome, operation.saw) = (outcome, saw);
    }

    pub fn last_transfer(&self, acknowledged: bool) -> Option<Transfer> {
        if acknowledged { self.acknowledged.last().copied() } else { self.last_sent }
    }

    pub fn acknowledged(&self) -> &[Transfer] {
        &self.acknowledged
    }

    pub fn verify(&self, books: &Books, accounts: i64) {
        let winners = self.match_transfers(books);
        assert!(winners.len() >= TRANSFERS_MIN, "only {} transfers were made", winners.len());
        let versions = self.match_entries(books, &winners, accounts);
        self.match_accounts(books, &versions);

        let mut graph = Graph::of_time(&self.operations, self.clock);
        for [before, after] in versions.values().flat_map(|versions| versions.array_windows()) {
            graph.order(before.writer, after.writer);
        }
        for (index, operation) in self.operations.iter().enumerate() {
            for &sighting in &operation.saw {
                let place = self.place(index, sighting, &winners, &versions);
                let (after, before) = place.unwrap_or_else(|| {
                    panic!("{sighting:?} was never true, but operation {index} saw it")
                });
                graph.order(after, Some(index));
                graph.order(Some(index), before.filter(|&writer| writer != index));
            }
        }
        let describe = |&index: &usize| {
            let Operation { transfer, began, ended, outcome, saw } = self.operations.get(index)?;
            let saw = &saw[..saw.len().min(4)];
            Some(format!("\n{index}: {began}..{ended:?} {outcome:?} {transfer:?} saw {saw:?}"))
        };
        let cycle: String = graph.cycle().iter().filter_map(describe).collect();
        assert!(cycle.is_empty(), "there is no serial order: each must precede the next{cycle}");
    }

    /// For each key in the books, the operation that put it there.
    fn match_transfers(&self, books: &Books) -> BTreeMap<Key, usize> {
        let mut booked = BTreeMap::new();
        for row in &books.transfers {
            let transfer =
                Transfer { key: (row[0], row[1]), payer: row[2], payee: row[3], amount: row[4] };
            assert_eq!(booked.insert(transfer.key, transfer), None, "a key is booked twice");
        }
        let mut winners = BTreeMap::new();
        for (index, operation) in self.operations.iter().enumerate() {
            let Some(transfer) = operation.transfer else { continue };
            if booked.get(&transfer.key) == Some(&transfer) {
                assert!(!operation.outcome.had_no_effect(), "{index} took effect: {operation:?}");
                winners.insert(transfer.key, index);
            } else {
                assert!(operation.outcome != Outcome::Committed, "{index} is lost: {operation:?}");
            }
        }
        let invented = booked.values().find(|transfer| !winners.contains_key(&transfer.key));
        assert_eq!(invented, None, "nobody asked for this transfer");
        winners
    }

    /// Every state that each account has been in.
    fn match_entries(
        &self,
        books: &Books,
        winners: &BTreeMap<Key, usize>,
        accounts: i64,
    ) -> BTreeMap<i64, Vec<Version>> {
        let opening = Version { writer: None, balance: OPENING_BALANCE };
        let mut versions = BTreeMap::from_iter((1..=accounts).map(|id| (id, vec![opening])));
        let mut due = BTreeMap::new();
        for (&key, &index) in winners {
            let postings = self.operations[index].transfer.expect("a transfer").postings();
            due.extend(postings.map(|(account, amount)| ((account, key, amount), index)));
        }
        for row in &books.entries {
            let [account, number, bank, reference, amount, balance] = row[..] else { panic!() };
            let writer = due.remove(&(account, (bank, reference), amount));
            assert!(writer.is_some(), "no transfer accounts for the entry {row:?}");
            let versions = versions.get_mut(&account).expect("a transfer's account");
            let expected = (versions.len() as i64, versions[versions.len() - 1].balance + amount);
            assert!((number, balance) == expected && balance >= 0, "{row:?} is out of line");
            versions.push(Version { writer, balance });
        }
        assert_eq!(due.first_key_value(), None, "an entry is missing");
        versions
    }

    fn match_accounts(&self, books: &Books, versions: &BTreeMap<i64, Vec<Version>>) {
        let mut expected = Vec::from_iter(versions.iter().map(|(&id, versions)| {
            vec![id, versions.len() as i64 - 1, versions[versions.len() - 1].balance]
        }));
        for (ids, outcome) in &self.openings {
            let is_there = books.accounts.iter().any(|row| ids.contains(&row[0]));
            if *outcome == Outcome::Committed || (*outcome == Outcome::Unknown && is_there) {
                expected.extend(ids.clone().map(|id| vec![id, 0, 0]));
            }
        }
        for index in 0..expected.len().max(books.accounts.len()) {
            assert_eq!(books.accounts.get(index), expected.get(index), "an account is wrong");
        }
    }

    /// The transfers between which operation `index` must lie to have seen this, if it can have.
    fn place(
        &self,
        index: usize,
        sighting: Sighting,
        winners: &BTreeMap<Key, usize>,
        versions: &BTreeMap<i64, Vec<Version>>,
    ) -> Option<(Option<usize>, Option<usize>)> {
        let writer = |account, number: usize| versions[&account].get(number)?.writer;
        match sighting {
            Sighting::Taken(key) => Some((Some(*winners.get(&key)?), None)),
            Sighting::Free(key) => Some((None, winners.get(&key).copied())),
            Sighting::Account { account, entries, balance } => {
                let version = versions[&account].get(entries as usize)?;
                let next = writer(account, entries as usize + 1);
                (version.balance == balance).then_some((version.writer, next))
            }
            // This names no version, so it is enough that a fitting one may have been current.
            Sighting::Short { account, of } => {
                let precedes = |one: Option<usize>, other: Option<usize>| {
                    one.zip(other).is_some_and(|(one, other)| {
                        let began = self.operations[other].began;
                        self.operations[one].ended.is_some_and(|ended| ended < began)
                    })
                };
                let fits = |(number, version): (usize, &Version)| {
                    version.balance < of
                        && !precedes(Some(index), version.writer)
                        && !precedes(writer(account, number + 1), Some(index))
                };
                versions[&account].iter().enumerate().any(fits).then_some((None, None))
            }
        }
    }
}

/// For each node, those that must come before it. The operations are followed by the instants.
struct Graph(Vec<Vec<usize>>);

impl Graph {
    fn of_time(operations: &[Operation], last_instant: usize) -> Self {
        let node_of = |instant| operations.len() + instant;
        let mut graph = Self(vec![Vec::new(); node_of(last_instant) + 1]);
        for instant in 0..last_instant {
            graph.order(Some(node_of(instant)), Some(node_of(instant + 1)));
        }
        for (index, operation) in operations.iter().enumerate() {
            graph.order(Some(node_of(operation.began)), Some(index));
            graph.order(Some(index), operation.ended.map(node_of));
        }
        graph
    }

    fn order(&mut self, earlier: Option<usize>, later: Option<usize>) {
        if let (Some(earlier), Some(later)) = (earlier, later) {
            self.0[later].push(earlier);
        }
    }

    /// The nodes of some cycle, in order, or none.
    fn cycle(mut self) -> Vec<usize> {
        let mut is_on_path = vec![false; self.0.len()];
        for start in 0..self.0.len() {
            // An edge is used up as it is followed, so a node that was cleared is left at once.
            let mut path = vec![start];
            while let Some(&node) = path.last() {
                is_on_path[node] = true;
                match self.0[node].pop() {
                    Some(earlier) if is_on_path[earlier] => {
                        let since = path.into_iter().rev().take_while(|&node| node != earlier);
                        return since.chain([earlier]).collect();
                    }
                    Some(earlier) => path.push(earlier),
                    None => {
                        is_on_path[node] = false;
                        path.pop();
                    }
                }
            }
        }
        Vec::new()
    }
}
