//! Cursors over shelves whose amounts always add up to nothing.

use std::time::Duration;

use futures::FutureExt;
use rand::{random_bool, random_range};

use super::{Charter, errand, request};
use crate::clients::{Client, any_of, numbers};
use crate::errands::{Due, Errand, Trade};
use crate::record::Form;
use crate::session::{Request, Rows};

/// The setup has this number too.
const SHELVES: i64 = 300;

pub const CURSORS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_shelves;
        CREATE TABLE audit_shelves (id bigint PRIMARY KEY, amount bigint, mark bigint);
        INSERT INTO audit_shelves SELECT g, 0, 0 FROM generate_series(1, 300) g",
    tickets: None,
    flaws: &[("amounts were made or lost", "sum(amount)::bigint FROM audit_shelves")],
    staff: |at| vec![restock(at(1)).boxed(), browse(at(2)).boxed(), browse(at(4)).boxed()],
};

const ALL: &str = "SELECT id, amount, mark FROM audit_shelves ORDER BY id";

fn transfer(from: i64, to: i64, mark: i64) -> String {
    format!(
        "UPDATE audit_shelves SET amount = amount + CASE id WHEN {from} THEN -1 ELSE 1 END, \
         mark = {mark} WHERE id IN ({from}, {to})"
    )
}

/// One shelf is among the first that a cursor gives, and one among the last.
fn any_transfer(mark: i64) -> String {
    transfer(random_range(1..=10), random_range(SHELVES / 2..=SHELVES), mark)
}

async fn restock(mut client: Client) {
    while client.rest(Duration::from_millis(200)).await {
        let errand = errand(Trade::Cursors, "restock", Due::Success);
        client.run(errand, Request::script(any_transfer(0))).await;
        client.move_on();
    }
}

async fn browse(mut client: Client) {
    while client.rest(Duration::from_millis(300)).await {
        match random_range(0..3) {
            0 => read_past_own_change(&mut client).await,
            1 => read_past_commit(&mut client).await,
            _ => lock_past_own_change(&mut client).await,
        }
    }
}

/// The rows must be those of the cursor's first instant.
fn judge(client: &Client, errand: Errand, fetches: [&Rows; 2], own_mark: i64) {
    let rows = Vec::from_iter(fetches.into_iter().flatten().filter_map(|row| numbers(row)));
    let is_whole = rows.iter().map(|[id, _, _]| *id).eq(1..=SHELVES);
    let sum: i64 = rows.iter().map(|[_, amount, _]| amount).sum();
    let own = rows.iter().filter(|[_, _, mark]| *mark == own_mark).count();
    if !is_whole || sum != 0 || own > 0 {
        let evidence = format!("{} rows that add up to {sum}, {own} of them too new", rows.len());
        client.crowd.object(errand.trade.claim(), format!("to {} gave {evidence}", errand.what));
    }
}

async fn read_past_own_change(client: &mut Client) {
    let (mark, form) = (client.next_ticket(), any_of(&[Form::Message, Form::Interactive]));
    let errand = errand(Trade::Cursors, "fetch past a change", Due::SuccessOrConflict);
    let declare = format!("DECLARE shelves CURSOR FOR {ALL}");
    let statements = [&declare, "FETCH 20 shelves", &any_transfer(mark), "FETCH ALL shelves"];
    let rolls_back = form == Form::Interactive && random_bool(0.3);
    let request = Request { rolls_back, ..request(form, &statements) };
    if let [_, first, _, rest] = &client.run_to_any_end(errand, request).await.1[..] {
        judge(client, errand, [first, rest], mark);
    }
}

async fn read_past_commit(client: &mut Client) {
    let errand = errand(Trade::Cursors, "fetch past a commit", Due::Success);
    let mark = client.next_ticket();
    let declare = format!("DECLARE shelves CURSOR WITH HOLD FOR {ALL}");
    let open = request(Form::Message, &[&declare, "FETCH 20 shelves", &any_transfer(mark)]);
    if let Some(first) = client.run(errand, open).await
        && client.rest(Duration::from_millis(300)).await
        && let Some(rest) = client.run(errand, Request::script("FETCH ALL shelves")).await
    {
        judge(client, errand, [&first[1], &rest[0]], mark);
    }
    client.session = None;
}

/// PostgreSQL leaves out a row that the cursor's own transaction has changed before it was locked.
/// A refusal is no wrong answer.
async fn lock_past_own_change(client: &mut Client) {
    let errand = errand(Trade::Cursors, "lock past a change", Due::AnyAnswer);
    let statements = [
        "DECLARE shelves CURSOR FOR SELECT id FROM audit_shelves WHERE id <= 3 ORDER BY id FOR UPDATE",
        "FETCH 1 shelves",
        &transfer(3, SHELVES, 0),
        "FETCH ALL shelves",
    ];
    let (_, results) = client.run_to_any_end(errand, request(Form::Interactive, &statements)).await;
    if let Some(rest) = results.get(3).filter(|rest| rest.concat() != ["2"]) {
        let evidence = format!("a FOR UPDATE cursor gave {rest:?} after its own change of 3");
        client.crowd.object(errand.trade.claim(), evidence);
    }
}
