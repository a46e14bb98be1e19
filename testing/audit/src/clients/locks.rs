//! Clients that append to a list only while they believe that they have its advisory lock. The list
//! then shows whether two had it at once.

use std::time::Duration;

use rand::{random_bool, random_range};

use super::lists::{FIRST_GUARDED, request_for};
use super::{Client, any_of};
use crate::record::{Form, List, Outcome, Shape, Step, Work};
use crate::session::{Request, Statement};

/// How long one list is in use, so that none grows very long.
const SECONDS_PER_LIST: u64 = 30;

const APPENDS_MAX: usize = 30;

/// Competes for the lock of this number.
pub async fn contend(mut client: Client, number: u16) {
    let crowd = client.crowd.clone();
    // A waiter looks ten times a second, and must find the lock free.
    while client.rest(Duration::from_millis(100)).await {
        let key = FIRST_GUARDED + (crowd.now().as_secs() / SECONDS_PER_LIST * 100) as i64;
        let (list, mut items) = (List(Shape::Text, key + i64::from(number)), Vec::new());
        let call = |function| Statement::new(format!("SELECT {function}($1)"), &[list.1]);
        let mut append = async |client: &mut Client, first: Option<Statement>| {
            let item = crowd.lists.next_item();
            let steps = vec![Step::Append(list, item)];
            let form = any_of(&[Form::Pipeline, Form::Message, Form::Interactive]);
            let mut request = request_for(form, &steps);
            request.statements.splice(..0, first);
            items.push(item);
            client.ask(&request, |_| Work::Lists(steps)).await
        };
        let by_itself = |function| Request::new(Form::Message, vec![call(function)]);
        if random_bool(0.2) {
            append(&mut client, Some(call("pg_advisory_xact_lock"))).await;
        } else if client.ask(&by_itself("pg_advisory_lock"), |_| Work::Lock).await
            == Outcome::Committed
        {
            // Whatever fails, the lock is the session's for as long as that lasts.
            let mut left = random_range(2..APPENDS_MAX);
            while left > 0 && client.session.is_some() && client.rest(crowd.load.thinking).await {
                left -= usize::from(append(&mut client, None).await == Outcome::Committed);
            }
            if random_bool(0.5) {
                client.ask(&by_itself("pg_advisory_unlock"), |_| Work::Lock).await;
            }
        }
        client.session = None;
        crowd.record.lock().tenures.push((list, items));
    }
}
