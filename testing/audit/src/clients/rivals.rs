//! Sends the transactions of [`conclave_rivals`], which compete for locks, keys and numbers.

use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use conclave_rivals::{Task, Visit};
use rand::{random_bool, random_range};

use super::{Client, RETRY_PERIOD, any_of};
use crate::Claim;
use crate::record::{Form, Outcome, Work};
use crate::session::{Request, Rows, Statement};

pub async fn compete(mut client: Client) {
    let crowd = client.crowd.clone();
    while client.rest(crowd.load.thinking).await {
        let ticket = client.next_ticket();
        let task = Task::choose(ticket, |limit| random_range(0..limit));
        let schema_rests =
            !crowd.load.changes_schema || crowd.lists.schema_rests.load(Ordering::Relaxed);
        if task.locks_table() && (schema_rests || random_bool(0.8)) {
            continue;
        }
        if client.log_in().await.is_err()
            || visit(&mut client, ticket, task).await.is_inconclusive()
        {
            client.runtime.sleep(RETRY_PERIOD).await;
        }
    }
}

async fn visit(client: &mut Client, ticket: i64, task: Task) -> Outcome {
    let form = any_of(&[Form::Message, Form::Pipeline, Form::Interactive]);
    let form = if form == Form::Pipeline && task.locks_table() { Form::Message } else { form };
    let is_interactive = form == Form::Interactive;
    let statements = task.statements(ticket).into_iter();
    let mut request =
        Request::new(form, statements.map(|(sql, values)| Statement::new(sql, &values)).collect());
    request.rolls_back = is_interactive && random_bool(0.1);
    request.hangs_up = is_interactive && random_bool(0.02);
    let sent = client.crowd.now();
    let (outcome, results) = client.attempt(&request, client.crowd.load.patience).await;
    let results = integers(&results).unwrap_or_else(|| {
        client.crowd.object(Claim::Answered, format!("{task:?} gave {results:?}"));
        Vec::new()
    });
    let answers = client.arrivals.iter().map(|&it| it - client.crowd.origin).zip(results).collect();
    let has_committed = match outcome {
        Outcome::Committed => Some(true),
        _ => outcome.had_no_effect().then_some(false),
    };
    let visit = Visit { ticket, task, is_interactive, sent, answers, has_committed };
    client.note(form, sent, outcome.clone(), Work::Visit(Box::new(visit)));
    outcome
}

pub async fn read_back(
    client: &mut Client,
    queries: &[&str],
) -> Result<Vec<conclave_rivals::Rows>> {
    integers(&client.chore(queries.join("; ")).await?).context("a rival's row is garbled")
}

fn integers(results: &[Rows]) -> Option<Vec<conclave_rivals::Rows>> {
    let row = |row: &Vec<String>| row.iter().map(|column| column.parse().ok()).collect();
    results.iter().map(|rows| rows.iter().map::<Option<_>, _>(row).collect()).collect()
}
