//! Payments, and reports on them.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::{random_bool, random_range};

use super::{Client, any_form, any_of, only_row};
use crate::Claim;
use crate::record::{Form, Moment, OPENING_BALANCE, Outcome, Totals, Transfer, TransferKey, Work};
use crate::session::{Request, Rows, Statement};

pub const ACCOUNTS: i64 = 40_000;
pub const HOT_ACCOUNTS: i64 = 8;
const TENANTS: i64 = 8;

/// It is seldom used, but lies beside the hot ones, so its payments go to the hub.
const QUIET_ACCOUNT: i64 = HOT_ACCOUNTS;

/// Well within the time that a drain allows an open transaction.
const DWELL_MAX: Duration = Duration::from_secs(3);

/// Settles one payment after another, and sends each again until it has an answer. So the time
/// between two answers is a time for which some rows could not be written.
pub async fn settle(mut client: Client, is_hot: bool) {
    let crowd = client.crowd.clone();
    let mut reference = 0;
    while client.rest(crowd.load.thinking).await {
        reference += 1;
        let Some(attempt) = draw_payment(&client, reference, is_hot) else { continue };
        while crowd.is_working() {
            let transfer = attempt();
            let outcome = client.ask(&request_for(transfer), |_| Work::Transfer(transfer)).await;
            if outcome == Outcome::Committed {
                crowd.settled[usize::from(client.instance - 1)].fetch_add(1, Ordering::Relaxed);
                crowd.paid.lock().push(transfer);
            }
            if !outcome.is_inconclusive() {
                break;
            }
        }
    }
}

/// Gives attempts at one payment, which differ in their amounts.
pub fn draw_payment(
    client: &Client,
    reference: i64,
    is_hot: bool,
) -> Option<impl Fn() -> Transfer + use<>> {
    let is_contested = is_hot && random_bool(0.1);
    let any_tenant = || if client.crowd.load.has_tenants { random_range(0..TENANTS) } else { 0 };
    let own = if is_contested { 0 } else { any_tenant() };
    let account = |tenant| {
        let each = if client.crowd.load.has_tenants { ACCOUNTS / TENANTS } else { ACCOUNTS };
        tenant * each
            + random_range(0..if is_hot && random_bool(0.6) { HOT_ACCOUNTS } else { each })
    };
    let bank = (own << 32) + i64::from(client.id);
    let key = if is_contested { contested_key(client.crowd.now()) } else { (bank, reference) };
    let (payer, payee) =
        (account(own), account(if random_bool(0.03) { any_tenant() } else { own }));
    let excess = if random_bool(0.03) { 2 * OPENING_BALANCE } else { 0 };
    let attempt =
        move || Transfer { key, payer, payee, amount: excess + random_range(1..1_000_000) };
    (payer != payee).then_some(attempt)
}

/// Payments within their tenants, of which none is refused. A refusal would have their chain wait for the vote
/// disks, which hides whether it waits for the log.
pub fn draw_chain(client: &Client, references: impl Iterator<Item = i64>) -> Vec<Transfer> {
    let tenants = if client.crowd.load.has_tenants { TENANTS } else { 1 };
    let (usual, each) = (2 * i64::from(client.instance) % tenants, ACCOUNTS / tenants);
    let mixes = client.crowd.do_rushes_mix.load(Ordering::Relaxed);
    let draw = |reference| {
        let own = if mixes { random_range(0..tenants) } else { usual };
        let (key, payer) = (((own << 32) + i64::from(client.id), reference), random_range(0..each));
        let [payer, payee] =
            [payer, (payer + random_range(1..each)) % each].map(|it| own * each + it);
        Transfer { key, payer, payee, amount: random_range(1..1_000_000) }
    };
    references.map(draw).collect()
}

/// A few keys are sent by many clients, on all instances, at about the same time.
fn contested_key(at: Moment) -> TransferKey {
    (0, (at.as_millis() / 50) as i64)
}

/// Finds a key free just before others send it, and commits when theirs may have been flushed.
pub async fn dawdle(mut client: Client) {
    while client.rest(Duration::from_millis(50)).await {
        let key = contested_key(client.crowd.now() + Duration::from_millis(200));
        let (payer, amount) =
            (random_range(HOT_ACCOUNTS..ACCOUNTS - 1), random_range(1..1_000_000));
        let transfer = Transfer { key, payer, payee: payer + 1, amount };
        client.ask(&request_in(Form::Dawdling, transfer), |_| Work::Transfer(transfer)).await;
    }
}

/// Notes those that are not in the books.
pub async fn look_up(client: &mut Client, transfers: Vec<Transfer>) {
    for transfer @ Transfer { key: (bank, reference), amount, .. } in transfers {
        let request = Request::script(format!(
            "SELECT 1 FROM audit_transfers \
             WHERE bank = {bank} AND reference = {reference} AND amount = {amount}"
        ));
        let (outcome, results) = client.attempt(&request, client.crowd.load.patience).await;
        if outcome == Outcome::Committed && results.concat().is_empty() {
            client.crowd.record.lock().absences.push((transfer, client.crowd.now()));
        }
    }
}

pub async fn pay_from_quiet_account(client: &mut Client) {
    let (key, amount) = ((client.id.into(), 1), random_range(1..1_000_000));
    let transfer = Transfer { key, payer: QUIET_ACCOUNT, payee: QUIET_ACCOUNT + 1, amount };
    client.ask(&request_in(Form::Routine, transfer), |_| Work::Transfer(transfer)).await;
}

pub async fn hold_quiet_account(client: &mut Client) {
    let lock =
        Statement::new("SELECT 1 FROM audit_accounts WHERE id = $1 FOR UPDATE", &[QUIET_ACCOUNT]);
    let fidget =
        Statement::new("SELECT pg_sleep(0.01) FROM audit_accounts WHERE id = $1", &[QUIET_ACCOUNT]);
    let statements = [vec![lock], vec![fidget; 150]].concat();
    let request = Request { rolls_back: true, ..Request::new(Form::Interactive, statements) };
    client.ask(&request, |_| Work::Lock).await;
}

pub fn request_for(transfer: Transfer) -> Request {
    request_in(any_form(), transfer)
}

pub fn request_in(form: Form, transfer: Transfer) -> Request {
    let Transfer { key: (bank, reference), payer, payee, amount } = transfer;
    let all = [bank, reference, payer, payee, amount];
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

pub async fn report(mut client: Client) {
    while client.rest(Duration::from_millis(300) * client.crowd.instances().into()).await {
        let form = any_of(&[Form::Pipeline, Form::Message, Form::Interactive]);
        let dwells = form == Form::Interactive && random_bool(0.5);
        let dwell = dwells.then(|| random_range(Duration::ZERO..DWELL_MAX));
        report_once(&mut client, form, dwell).await;
    }
}

/// Sums two whole tables in one transaction, which is long enough to need a snapshot. If it dwells
/// between them, the accounts have moved on by the time that it reads them.
pub async fn report_once(client: &mut Client, form: Form, dwell: Option<Duration>) -> Outcome {
    let crowd = client.crowd.clone();
    let mut statements = [
        "SELECT count(*), sum(balance), sum(entries) FROM audit_accounts",
        "SELECT count(*) FROM audit_transfers",
    ];
    let turn = usize::from(dwell.is_some());
    statements.rotate_left(turn);
    let statements = statements.map(|sql| Statement::new(sql, &[])).to_vec();
    let describe = |results: &[Rows]| {
        if results.len() != 2 {
            return Work::Report(None);
        }
        let Some(([accounts, money, entries], [transfers])) =
            only_row(&results[turn]).zip(only_row(&results[1 - turn]))
        else {
            crowd.object(Claim::Snapshot, format!("a report gave {results:?}"));
            return Work::Report(None);
        };
        Work::Report(Some(Totals { accounts, money, entries, transfers }))
    };
    client.ask(&Request { dwell, ..Request::new(form, statements) }, describe).await
}
