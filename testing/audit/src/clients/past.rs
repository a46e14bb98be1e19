//! Loads payments of the past, so that the ledger outgrows the caches before the first fault. They
//! are then resent, read and judged like any other.

use std::fmt::Write;

use anyhow::{Result, ensure};
use rand::random_range;

use super::{ACCOUNTS, CHORE_PATIENCE, Client};
use crate::record::{Exchange, Form, Moment, OPENING_BALANCE, Outcome, Transfer, Work};
use crate::session::Request;

/// Each load leaves runs of its own, which are compacted into levels.
const TRANSFERS_PER_LOAD: u64 = 200_000;

/// A client's bank is its id and its references are positive, so the old keys lie between the new.
pub const BANKS: i64 = 256;

/// Returns each account's balance and number of entries.
pub async fn load(client: &mut Client) -> Result<Vec<(i64, i64)>> {
    let (crowd, mut accounts) =
        (client.crowd.clone(), vec![(OPENING_BALANCE, 0); ACCOUNTS as usize]);
    for first in (0..crowd.load.history).step_by(TRANSFERS_PER_LOAD as usize) {
        let (mut transfers, mut entries) = (String::new(), String::new());
        for number in first..crowd.load.history.min(first + TRANSFERS_PER_LOAD) {
            let (bank, reference) = (random_range(1..BANKS), -1 - number as i64);
            let (payer, amount) = (random_range(0..ACCOUNTS), random_range(1..1_000_000));
            let payee = (payer + random_range(1..ACCOUNTS)) % ACCOUNTS;
            writeln!(transfers, "{bank}\t{reference}\t{payer}\t{payee}\t{amount}")?;
            for (id, change) in [(payer, -amount), (payee, amount)] {
                let (balance, count) = &mut accounts[id as usize];
                (*balance, *count) = (*balance + change, *count + 1);
                writeln!(entries, "{id}\t{count}\t{bank}\t{reference}\t{change}\t{balance}")?;
            }
            let transfer = Transfer { key: (bank, reference), payer, payee, amount };
            crowd.paid.lock().push(transfer);
            crowd.record.lock().past.push(Exchange {
                client: client.id,
                instance: client.instance,
                form: Form::Message,
                sent: Moment::ZERO,
                answered: Moment::ZERO,
                longest_wait: Moment::ZERO,
                outcome: Outcome::Committed,
                work: Work::Transfer(transfer),
            });
        }
        for (table, input) in [("audit_transfers", transfers), ("audit_entries", entries)] {
            let request = Request { input, ..Request::script(format!("COPY {table} FROM STDIN")) };
            let (outcome, _) = client.attempt(&request, CHORE_PATIENCE).await;
            ensure!(outcome == Outcome::Committed, "cannot fill {table}: {outcome:?}");
        }
    }
    Ok(accounts)
}
