//! Clients that learn what has become of their transactions from `pg_xact_status`, on any instance.

use std::collections::BTreeSet;

use anyhow::Result;
use rand::{random_bool, random_range};

use super::{CHORE_PATIENCE, Client, RETRY_PERIOD, only_row};
use crate::Claim;
use crate::record::{Form, Outcome};
use crate::session::{Request, Statement};

pub const SCHEMA: &str = "DROP TABLE IF EXISTS audit_inquiries, audit_inquiry_count;
    CREATE TABLE audit_inquiries (id bigint PRIMARY KEY);
    CREATE TABLE audit_inquiry_count (id int PRIMARY KEY, n bigint); INSERT INTO audit_inquiry_count VALUES (1, 0)";

/// It judges its own record, once the faults are over.
pub async fn inquire(mut client: Client) {
    let (crowd, mut verdicts) = (client.crowd.clone(), Vec::new());
    let mut askers =
        Vec::from_iter((1..=crowd.instances()).map(|it| crowd.client(&client.runtime, it)));
    while client.rest(crowd.load.thinking).await {
        let mut texts = vec![
            "UPDATE audit_inquiry_count SET n = n + 1 WHERE id = 1",
            "INSERT INTO audit_inquiries VALUES (txid_current())",
        ];
        let place = random_range(0..=texts.len());
        texts.insert(place, "SELECT pg_current_xact_id()");
        let statements = texts.into_iter().map(|it| Statement::new(it, &[])).collect();
        let mut request = Request::new(Form::Interactive, statements);
        (request.rolls_back, request.hangs_up) = (random_bool(0.1), random_bool(0.05));
        let (outcome, results) = client.attempt(&request, crowd.load.patience).await;
        let Some([id]) = results.get(place).and_then(only_row) else {
            client.runtime.sleep(RETRY_PERIOD).await;
            continue;
        };
        let Some(status) = await_status(&mut askers, id).await else {
            return crowd.object(Claim::Outcome, format!("{id} has no outcome after {outcome:?}"));
        };
        let is_allowed = match status.as_str() {
            "committed" => !outcome.had_no_effect(),
            "aborted" => outcome != Outcome::Committed,
            _ => false,
        };
        if !is_allowed {
            crowd.object(Claim::Outcome, format!("{id} is {status:?} after {outcome:?}"));
        }
        verdicts.push((id, status));
    }
    if let Err(error) = judge(&mut client, &verdicts).await {
        crowd.object(Claim::Outcome, format!("cannot read the outcomes again: {error:#}"));
    }
}

async fn await_status(askers: &mut [Client], id: i64) -> Option<String> {
    let crowd = askers[0].crowd.clone();
    let request = Request::script(format!("SELECT coalesce(pg_xact_status('{id}'), 'unknown')"));
    let deadline = crowd.now() + 2 * CHORE_PATIENCE;
    while crowd.now() < deadline {
        let asker = &mut askers[random_range(0..askers.len())];
        match asker.attempt(&request, crowd.load.patience).await {
            (Outcome::Committed, rows) if rows[0][0][0] != "in progress" => {
                return Some(rows[0][0][0].clone());
            }
            _ => asker.runtime.sleep(RETRY_PERIOD).await,
        }
    }
    None
}

async fn judge(client: &mut Client, verdicts: &[(i64, String)]) -> Result<()> {
    let (crowd, rows) = (client.crowd.clone(), client.chore("TABLE audit_inquiries".into()).await?);
    let landed = BTreeSet::from_iter(rows.concat().concat());
    for (id, status) in verdicts {
        let again = client.chore(format!("SELECT pg_xact_status('{id}')")).await?.concat().concat();
        let has_landed = landed.contains(&id.to_string());
        if has_landed != (status == "committed") || again != [status.as_str()] {
            let evidence = format!("{id} was {status}, is {again:?}, and has landed: {has_landed}");
            crowd.object(Claim::Outcome, evidence);
        }
    }
    if ["committed", "aborted"].iter().any(|kind| verdicts.iter().all(|it| it.1 != *kind)) {
        crowd.object(Claim::Exercised, "a client has not been told both outcomes");
    }
    Ok(())
}
