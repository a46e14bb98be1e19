//! A ledger of three trees, on real threads, sockets and files in one process.

use std::path::Path;

use conclave_disk::DiskServer;
use conclave_pages::testing::Setup;
use conclave_pages::{Lsn, Mode};
use conclave_runtime::Runtime;
use conclave_tree::{Forest, Settings, Side, Supplies, TreeId, Want, Write};

/// Starts disks in `directory`, and opens a forest on each of `nodes`.
pub async fn start(
    runtime: &Runtime,
    directory: &Path,
    nodes: u16,
    (setup, settings): (Setup, Settings),
) -> (Vec<Forest>, Vec<DiskServer>) {
    let (all, servers) =
        setup.start_on_threads(runtime, (directory, nodes), conclave_tree::apply).await;
    let mut forests = Vec::new();
    for pages in all {
        forests.push(Forest::open(pages, settings.clone()).await.unwrap());
    }
    (forests, servers)
}

#[derive(Clone, Copy)]
pub struct Ledger {
    /// Account to its count of entries, and a name.
    pub accounts: TreeId,
    /// Account and number to a reference.
    pub entries: TreeId,
    pub transfers: TreeId,
}

const NAME: [u8; 20] = *b"an account's holder ";

impl Ledger {
    pub async fn create(forest: &Forest, accounts: u32) -> Self {
        let mut builder = forest.builder(forest.create_tree().await.unwrap());
        for account in 0..accounts {
            builder.push(&account.to_be_bytes(), &account_row(0)).await.unwrap();
        }
        Self {
            accounts: builder.finish().await.unwrap(),
            entries: forest.create_tree().await.unwrap(),
            transfers: forest.create_tree().await.unwrap(),
        }
    }

    /// Records a transfer between two different accounts: five leaves and five writes.
    pub async fn transfer(&self, forest: &Forest, parties: [u32; 2], reference: u64) -> Lsn {
        let (keys, reference) = (parties.map(u32::to_be_bytes), reference.to_be_bytes());
        // The first key above an account's entries has no zeros at its end.
        let next = parties.map(|account| (account + 1).to_be_bytes());
        let ends =
            [0, 1].map(|it| &next[it][..4 - (parties[it] + 1).trailing_zeros() as usize / 8]);
        let mut wants = [
            (self.accounts, &keys[0][..], Side::At),
            (self.accounts, &keys[1], Side::At),
            (self.entries, ends[0], Side::Below),
            (self.entries, ends[1], Side::Below),
            (self.transfers, &reference, Side::At),
        ]
        .map(|(tree, key, side)| Want::new(tree, key, side, Mode::Exclusive));
        let mut claim = forest.pages().claim(forest.pages().age_now());
        let (mut supplies, payload) = (Supplies::default(), [reference[7]; 24]);
        loop {
            let outcome = forest.latch(&wants).map(|latched| {
                let counts =
                    [0, 1].map(|it| entry_count(latched.leaf(it).get(&keys[it]).unwrap()) + 1);
                let rows = counts.map(account_row);
                let entry = |it: usize| u64::from(parties[it]) << 32 | u64::from(counts[it]);
                let entries = [0, 1].map(|it| entry(it).to_be_bytes());
                let writes = [
                    (0, &keys[0][..], &rows[0][..]),
                    (1, &keys[1], &rows[1]),
                    (2, &entries[0], &payload),
                    (3, &entries[1], &payload),
                    (4, &reference, &payload),
                ];
                let writes =
                    writes.map(|(want, key, value)| Write { want, key, value: Some(value) });
                latched.apply(&writes, &mut supplies)
            });
            match outcome {
                Some(Ok(position)) => return position,
                Some(Err(needs)) => {
                    claim.release();
                    forest.provide(needs, &mut supplies).await.unwrap();
                }
                None => forest.acquire(&mut claim, &mut wants).await.unwrap(),
            }
        }
    }
}

fn account_row(entries: u32) -> [u8; 24] {
    let mut row = [0; 24];
    row[..4].copy_from_slice(&entries.to_be_bytes());
    row[4..].copy_from_slice(&NAME);
    row
}

fn entry_count(row: &[u8]) -> u32 {
    u32::from_be_bytes(*row.first_chunk().unwrap())
}

/// A cheap stand-in for a random number.
pub fn scatter(number: u64) -> u64 {
    let number = number.wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (number ^ number >> 32).wrapping_mul(0xBF58_476D_1CE4_E5B9)
}

/// The accounts of transfer `number`. Each power of two of them is equally popular if `is_skewed`.
pub fn parties(number: u64, accounts: u32, is_skewed: bool) -> [u32; 2] {
    let [payer, payee] = [2 * number, 2 * number + 1].map(|seed| {
        let random = scatter(seed);
        let shift = if is_skewed { (random >> 8) as u32 % (accounts.ilog2() + 1) } else { 0 };
        let rank = ((random >> 32) as u32 % accounts) >> shift;
        (u64::from(rank) * 2_654_435_761 % u64::from(accounts)) as u32
    });
    [payer, if payee == payer { (payer + 1) % accounts } else { payee }]
}
