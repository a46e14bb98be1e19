//! Payments of every age are sent again and read, so that answers come from runs of every level.

use rand::{random_bool, random_range};

use super::books::request_for;
use super::{Client, any_of, numbers};
use crate::Claim;
use crate::record::{Entry, Form, Recollection, Transfer, Work};
use crate::session::{Request, Rows, Statement};

/// No first attempt at a payment is for so much, unless it is an overdraft.
const RESENT_AMOUNTS: std::ops::Range<i64> = 1_000_000..1_000_000_000;

const PAYMENT: &str =
    "SELECT payer, payee, amount FROM audit_transfers WHERE bank = $1 AND reference = $2";
const ENTRIES: &str = "SELECT number, bank, reference, amount, balance FROM audit_entries \
    WHERE account = $1 ORDER BY number";

pub async fn revisit(mut client: Client) {
    while client.rest(client.crowd.load.thinking).await {
        let Some(old) = of_any_age(&client.crowd.paid.lock()) else { continue };
        if random_bool(0.4) {
            let again = Transfer { amount: random_range(RESENT_AMOUNTS), ..old };
            client.ask(&request_for(again), |_| Work::Transfer(again)).await;
        } else {
            recall(&mut client, old).await;
        }
    }
}

/// Each level holds payments several times as old as the one above, so ages are drawn by their logarithm.
fn of_any_age(paid: &[Transfer]) -> Option<Transfer> {
    let age = (paid.len() as f64).powf(random_range(0.3..1.0)) as usize;
    paid.iter().rev().nth(age).copied()
}

/// Asks for a payment, and for one end of its payee's entries.
async fn recall(client: &mut Client, Transfer { key, payee: account, .. }: Transfer) {
    let (crowd, newest_first, limit) =
        (client.crowd.clone(), random_bool(0.7), any_of(&[1, 10, 100]));
    let order = if newest_first { "DESC" } else { "" };
    let statements = vec![
        Statement::new(PAYMENT, &[key.0, key.1]),
        Statement::new(format!("{ENTRIES} {order} LIMIT {limit}"), &[account]),
    ];
    let payment = |row: &Vec<String>| {
        numbers(row).map(|[payer, payee, amount]| Transfer { key, payer, payee, amount })
    };
    let entry = |row: &Vec<String>| {
        let [number, bank, reference, amount, balance] = numbers(row)?;
        Some(Entry { number, key: (bank, reference), amount, balance })
    };
    let describe = |results: &[Rows]| {
        let [payments, entries] = results else { return Work::Recall(None) };
        let payments: Option<_> = payments.iter().map(payment).collect();
        let Some((payments, entries)) = payments.zip(entries.iter().map(entry).collect()) else {
            crowd.object(Claim::History, format!("an old payment was garbled: {results:?}"));
            return Work::Recall(None);
        };
        Work::Recall(Some(Recollection { key, payments, account, newest_first, limit, entries }))
    };
    let form = any_of(&[Form::Pipeline, Form::Message, Form::Interactive]);
    client.ask(&Request::new(form, statements), describe).await;
}
