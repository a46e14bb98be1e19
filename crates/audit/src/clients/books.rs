//! Payments, and reports on them.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::{random_bool, random_range};

use super::{Client, any_form, any_of, only_row};
use crate::Claim;
use crate::record::{Form, OPENING_BALANCE, Outcome, Totals, Transfer, Work};
use crate::session::{Request, Rows, Statement};

pub const ACCOUNTS: i64 = 40_000;
const BUSY_ACCOUNTS: i64 = 8;

/// Settles one payment after another, and sends each again until it has an answer. So the time
/// between two answers is a time for which some rows could not be written.
pub async fn settle(mut client: Client, is_busy: bool) {
    let crowd = client.crowd.clone();
    let account =
        || random_range(0..if is_busy && random_bool(0.6) { BUSY_ACCOUNTS } else { ACCOUNTS });
    let mut reference = 0;
    while client.rest(crowd.load.thinking).await {
        reference += 1;
        // A few keys are sent by many clients, on all instances, at about the same time.
        let contested = (0, (crowd.now().as_millis() / 50) as i64);
        let key =
            if is_busy && random_bool(0.1) { contested } else { (client.id.into(), reference) };
        let (payer, payee) = (account(), account());
        let excess = if random_bool(0.03) { 2 * OPENING_BALANCE } else { 0 };
        while payer != payee && crowd.is_working() {
            let transfer =
                Transfer { key, payer, payee, amount: excess + random_range(1..1_000_000) };
            let outcome = client.ask(&request_for(transfer), |_| Work::Transfer(transfer)).await;
            if outcome == Outcome::Committed {
                crowd.settled[usize::from(client.instance - 1)].fetch_add(1, Ordering::Relaxed);
            }
            if !outcome.is_inconclusive() {
                break;
            }
        }
    }
}

fn request_for(Transfer { key: (bank, reference), payer, payee, amount }: Transfer) -> Request {
    let (form, all) = (any_form(), [bank, reference, payer, payee, amount]);
    if form == Form::Routine {
        return Request::new(
            form,
            vec![Statement::new("CALL audit_settle($1, $2, $3, $4, $5)", &all)],
        );
    }
    let mut statements =
        vec![Statement::new("INSERT INTO audit_transfers VALUES ($1, $2, $3, $4, $5)", &all)];
    let mut postings = [(payer, -amount), (payee, amount)];
    postings.sort_unstable();
    for (account, change) in postings {
        let update =
            "UPDATE audit_accounts SET balance = balance + $2, entries = entries + 1 WHERE id = $1";
        let insert = "INSERT INTO audit_entries \
            SELECT id, entries, $2::bigint, $3::bigint, $4::bigint, balance FROM audit_accounts WHERE id = $1";
        statements.push(Statement::new(update, &[account, change]));
        statements.push(Statement::new(insert, &[account, bank, reference, change]));
    }
    Request::new(form, statements)
}

/// Sums two whole tables in one transaction, which is long enough to need a snapshot.
pub async fn report(mut client: Client) {
    let crowd = client.crowd.clone();
    while client.rest(Duration::from_millis(300) * crowd.instances().into()).await {
        let statements = [
            "SELECT count(*), sum(balance), sum(entries) FROM audit_accounts",
            "SELECT count(*) FROM audit_transfers",
        ];
        let form = any_of(&[Form::Pipeline, Form::Message, Form::Interactive]);
        let request = Request::new(form, statements.map(|sql| Statement::new(sql, &[])).to_vec());
        let describe = |results: &[Rows]| {
            let [sums, count] = results else { return Work::Report(None) };
            let Some(([accounts, money, entries], [transfers])) =
                only_row(sums).zip(only_row(count))
            else {
                crowd.object(Claim::Snapshot, format!("a report gave {results:?}"));
                return Work::Report(None);
            };
            Work::Report(Some(Totals { accounts, money, entries, transfers }))
        };
        client.ask(&request, describe).await;
    }
}
