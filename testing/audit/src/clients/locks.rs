//! Clients that read a list and append to it only while they believe that they have its advisory
//! lock. The list then shows whether two had it at once.

use std::time::Duration;

use rand::{random_bool, random_range};

use super::lists::{FIRST_GUARDED, items_of, request_for};
use super::{Client, Crowd, any_of};
use crate::record::{Form, List, Outcome, Shape, Step, Tenure, Work};
use crate::session::{Request, Rows, Statement};

/// How long one list is in use, so that none grows very long.
const SECONDS_PER_LIST: u64 = 30;

const APPENDS_MAX: usize = 12;

/// The number of a list that has no lock, and that all append to. That sends their work to the hub.
const GATE: u16 = 0;

fn current_list(crowd: &Crowd, number: u16) -> List {
    let first = FIRST_GUARDED + (crowd.now().as_secs() / SECONDS_PER_LIST * 100) as i64;
    List(Shape::Text, first + i64::from(number))
}

/// Several take turns to keep the gate's row locked, so that a fault finds the holders' writes waiting on the hub.
pub async fn keep_gate(mut client: Client) {
    while client.rest(client.crowd.load.thinking).await {
        let List(_, gate) = current_list(&client.crowd, GATE);
        let lock = Statement::new("SELECT 1 FROM audit_texts WHERE list = $1 FOR UPDATE", &[gate]);
        // That is too brief to cost it the session.
        let statements = vec![lock, Statement::new("SELECT pg_sleep(0.15)", &[])];
        let request = Request { rolls_back: true, ..Request::new(Form::Interactive, statements) };
        client.ask(&request, |_| Work::Lock).await;
    }
}

/// Competes for the lock of this number.
pub async fn contend(mut client: Client, number: u16) {
    while client.rest(Duration::from_millis(100)).await {
        let list = current_list(&client.crowd, number);
        let mut tenure = Tenure { list, found: None, items: Vec::new() };
        let call = |function| Statement::new(format!("SELECT {function}($1)"), &[list.1]);
        let by_itself = |function| Request::new(Form::Message, vec![call(function)]);
        if random_bool(0.2) {
            append(&mut client, &mut tenure, Some(call("pg_advisory_xact_lock"))).await;
        } else if client.ask(&by_itself("pg_advisory_lock"), |_| Work::Lock).await
            == Outcome::Committed
        {
            hold(&mut client, &mut tenure).await;
            if random_bool(0.5) {
                client.ask(&by_itself("pg_advisory_unlock"), |_| Work::Lock).await;
            }
        }
        client.session = None;
        client.crowd.record.lock().tenures.push(tenure);
    }
}

/// Whatever fails, the lock is the session's for as long as that lasts.
async fn hold(client: &mut Client, tenure: &mut Tenure) {
    let read = request_for(Form::Message, &[Step::Read(tenure.list, Vec::new())]);
    let note = |results: &[Rows]| {
        let items = results.first().and_then(|rows| items_of(Shape::Text, rows).ok());
        tenure.found = items.as_ref().map(Vec::len);
        Work::Lists(Vec::from_iter(items.map(|items| Step::Read(tenure.list, items))))
    };
    client.ask(&read, note).await;
    let mut left = random_range(2..APPENDS_MAX);
    while left > 0 && client.session.is_some() && client.rest(client.crowd.load.thinking).await {
        left -= usize::from(append(client, tenure, None).await == Outcome::Committed);
    }
}

async fn append(client: &mut Client, tenure: &mut Tenure, first: Option<Statement>) -> Outcome {
    let crowd = client.crowd.clone();
    let item = crowd.lists.next_item();
    let mut steps = vec![Step::Append(tenure.list, item)];
    if random_bool(0.3) {
        steps.push(Step::Append(current_list(&crowd, GATE), crowd.lists.next_item()));
    }
    let form = any_of(&[Form::Pipeline, Form::Message, Form::Interactive]);
    let mut request = request_for(form, &steps);
    request.statements.splice(..0, first);
    request.is_long = true;
    tenure.items.push(item);
    client.ask(&request, |_| Work::Lists(steps)).await
}
