//! Pipelines payments, and the calls of [`conclave_rivals::tabs`].

use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_rivals::tabs::{Answer, Tab};
use rand::random_range;

use super::books::{draw_chain, draw_payment, request_in};
use super::{Client, RETRY_PERIOD, only_row};
use crate::Claim;
use crate::record::{CHECK_VIOLATED, DRAINED, Form, NOT_SERVING, Outcome, Work};
use crate::session::Statement;

const CALLS_MAX: usize = 24;
const PAUSE: Duration = Duration::from_millis(50);

/// So many payments are a chain that spans several writes of the log.
const RUSHED_PAYMENTS: usize = 300;

/// A rush is meant to saturate the cluster. So each of its payments accounts for this much of a later one's wait.
const RUSHED_TURN: Duration = Duration::from_millis(100);
const TURNS_MAX: Duration = Duration::from_secs(10);

/// Says whether the run still goes on.
async fn rest(client: &mut Client, usual: Duration) -> bool {
    let is_rushing = client.crowd.is_rushing.load(Ordering::Relaxed) && client.session.is_some();
    client.rest(if is_rushing { Duration::ZERO } else { PAUSE.max(usual) }).await
}

/// Sends each payment once. Those that are unanswered when the server says that it hangs up must have had no effect.
pub async fn pay(mut client: Client) {
    let (crowd, mut references) = (client.crowd.clone(), 1..);
    while rest(&mut client, CALLS_MAX as u32 * crowd.load.thinking / 4).await {
        if client.log_in().await.is_err() {
            continue;
        }
        let is_rushing = crowd.is_rushing.load(Ordering::Relaxed);
        let transfers = if is_rushing {
            draw_chain(&client, references.by_ref().take(RUSHED_PAYMENTS))
        } else {
            let references = references.by_ref().take(random_range(1..=CALLS_MAX));
            Vec::from_iter(references.filter_map(|it| Some(draw_payment(&client, it, true)?())))
        };
        let calls = Vec::from_iter(
            transfers.iter().flat_map(|&it| request_in(Form::Routine, it).statements),
        );
        let (sent, session) = (crowd.now(), client.session.as_mut().expect("it has logged in"));
        let patience = || crowd.patience_with(client.instance, crowd.load.patience);
        let answers = session.ask_each(&client.runtime, &calls, patience).await;
        let (mut arrivals, mut answered) =
            (std::mem::take(&mut session.arrivals).into_iter(), sent);
        client.session.take_if(|session| !session.is_usable());
        let unanswered = match answers.last() {
            None => continue,
            Some((last, _)) if last.code() == Some(DRAINED) => last.clone(),
            Some(_) => Outcome::Unknown,
        };
        let outcomes = answers.into_iter().map(|it| it.0).chain(std::iter::repeat(unanswered));
        for (ahead, (transfer, outcome)) in (0..).zip(transfers.into_iter().zip(outcomes)) {
            crowd.paid.lock().extend((outcome == Outcome::Committed).then_some(transfer));
            let excused = ahead * if is_rushing { RUSHED_TURN } else { Duration::ZERO };
            let (turn, arrival) = (answered.min(sent + excused.min(TURNS_MAX)), arrivals.next());
            answered = arrival.map_or(answered, |at| at - crowd.origin);
            client.longest_wait = arrival.map_or(Duration::ZERO, |_| answered - turn);
            client.note_span(Form::Routine, sent..answered, outcome, Work::Transfer(transfer));
        }
    }
}

pub async fn pipeline(mut client: Client) {
    while client.rest(RETRY_PERIOD).await {
        if client.log_in().await.is_ok() {
            let mut tab = Tab { id: client.next_ticket(), ..Tab::default() };
            let thinking = client.crowd.load.thinking;
            while client.session.is_some() && rest(&mut client, thinking).await {
                send_some(&mut client, &mut tab).await;
            }
            client.crowd.record.lock().tabs.push(tab);
        }
    }
}

async fn send_some(client: &mut Client, tab: &mut Tab) {
    let call = |_| {
        let (sql, values) = tab.add_call(|limit| random_range(0..limit));
        Statement::new(sql, &values)
    };
    let calls = Vec::from_iter((0..random_range(1..=CALLS_MAX)).map(call));
    let (crowd, session) = (&client.crowd, client.session.as_mut().expect("it has logged in"));
    let patience = || crowd.patience_with(client.instance, 4 * crowd.load.patience);
    let role_changes = || crowd.role_changes.load(Ordering::SeqCst);
    let (before, sent) = (role_changes(), crowd.now());
    let answers = session.ask_each(&client.runtime, &calls, patience).await;
    crowd.record.lock().waits_of_tabs.push(sent..crowd.now());
    let may_have_met_standby = before % 2 == 1 || role_changes() > before;
    for (outcome, results) in answers {
        tab.answers.push(match (&outcome, results.first().and_then(only_row)) {
            (Outcome::Committed, Some([balance])) => Answer::Balance(balance),
            (Outcome::Unknown, _) => Answer::Unknown,
            (Outcome::Unanswered, _) if crowd.deployment.is_none() => Answer::Unknown,
            (Outcome::Refused { code, .. }, _)
                if [CHECK_VIOLATED, NOT_SERVING, DRAINED].contains(&&**code) =>
            {
                Answer::of_error(code)
            }
            // Which other errors a fault earns is judged by the other clients' exchanges.
            (Outcome::Refused { code, .. }, _) if ["40", "53", "XX"].contains(&&code[..2]) => {
                Answer::NoEffect
            }
            (Outcome::Refused { code, .. }, _) if code == "25006" && may_have_met_standby => {
                Answer::NoEffect
            }
            _ => {
                crowd.object(
                    Claim::Answered,
                    format!("a pipelined call got {outcome:?} and {results:?}"),
                );
                Answer::Unknown
            }
        });
    }
    client.session.take_if(|session| !session.is_usable());
}
