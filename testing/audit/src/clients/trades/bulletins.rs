//! Notifications that bear consecutive numbers, and idle and busy listeners on every instance.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use rand::{random_bool, random_range};

use super::{Charter, errand, request};
use crate::Claim;
use crate::clients::tables::select;
use crate::clients::{Client, RETRY_PERIOD, any_of, numbers, only_row};
use crate::errands::{Due, Errand, Hearing, Trade};
use crate::record::{Form, Remains};
use crate::session::{Request, Statement};

pub const BULLETINS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_bulletins, audit_announced;
        CREATE TABLE audit_bulletins (last bigint PRIMARY KEY, ticket bigint);
        CREATE TABLE audit_announced (id int PRIMARY KEY, count bigint);
        INSERT INTO audit_announced VALUES (1, 0);
        CREATE OR REPLACE PROCEDURE audit_announce(p_ticket bigint, p_count bigint) LANGUAGE plpgsql AS $$
        DECLARE v_last bigint;
        BEGIN
            UPDATE audit_announced SET count = count + p_count WHERE id = 1 RETURNING count INTO v_last;
            INSERT INTO audit_bulletins VALUES (v_last, p_ticket);
            PERFORM pg_notify('audit', g || ' ' || p_ticket || ' ' || repeat('x', 80))
                FROM generate_series(v_last - p_count + 1, v_last) g;
            PERFORM pg_notify('audit_elsewhere', '0 0');
        END $$",
    tickets: Some("ticket FROM audit_bulletins"),
    flaws: &[],
    staff: |at| {
        let on_each = |number| {
            let [idle, busy] = [false, true].map(|is_busy| listen(at(number), is_busy).boxed());
            [announce(at(number)).boxed(), idle, busy]
        };
        (1..=4).flat_map(on_each).collect()
    },
};

/// A listener needs several reads for so many.
const BURST: i64 = 2000;

/// A listener is deaf if it has been answered so often, and for longer than its patience, without hearing what is due.
const ANSWERS_IN_VAIN_MAX: usize = 20;

pub async fn read_back(client: &mut Client, remains: &mut Remains) -> Result<()> {
    for row in select(client, "last, ticket FROM audit_bulletins").await? {
        let [last, ticket] = numbers(&row).context("a bulletin is garbled")?;
        remains.bulletins.insert(last, ticket);
    }
    Ok(())
}

async fn announce(mut client: Client) {
    while client.rest(Duration::from_millis(100)).await {
        let ticket = client.next_ticket();
        let count = if random_bool(0.005) { BURST } else { random_range(1..4) };
        let call = Statement::new("CALL audit_announce($1, $2)", &[ticket, count]);
        let (due, request) = match any_of(&[Form::Routine, Form::Message, Form::Interactive]) {
            Form::Interactive => {
                let undone = ["SAVEPOINT early", "NOTIFY audit, '0 0'", "ROLLBACK TO early"];
                let mut request = request(Form::Interactive, &undone);
                request.statements.push(call);
                (Due::SuccessOrConflict, Request { rolls_back: random_bool(0.2), ..request })
            }
            form => (Due::Success, Request::new(form, vec![call])),
        };
        let errand = Errand { ticket: Some(ticket), ..errand(Trade::Bulletins, "notify", due) };
        client.run(errand, request).await;
    }
}

async fn listen(mut client: Client, is_busy: bool) {
    while client.rest(RETRY_PERIOD).await {
        let Some(before) = count_announced(&mut client).await else { continue };
        let errand = errand(Trade::Bulletins, "listen", Due::Success);
        if client.run(errand, Request::script("LISTEN audit")).await.is_some() {
            let mut hearing = Hearing { client: client.id, before, ..Hearing::default() };
            hear_out(&mut client, is_busy, &mut hearing).await;
            client.crowd.record.lock().hearings.push(hearing);
        }
        client.session = None;
    }
}

async fn count_announced(client: &mut Client) -> Option<i64> {
    let errand = errand(Trade::Bulletins, "count the notifications", Due::Success);
    let results = client.run(errand, Request::script("SELECT count FROM audit_announced")).await?;
    results.first().and_then(only_row).map(|[count]| count)
}

/// Listens for as long as the connection lasts, or until the work has ended and all that is due has been heard.
async fn hear_out(client: &mut Client, is_busy: bool, hearing: &mut Hearing) {
    let silence = Duration::from_millis(if is_busy { 15 } else { 1000 });
    let (mut due, mut due_since, mut answers) = (0, client.crowd.now(), 0);
    while let Some(session) = &mut client.session {
        let number = |word: Option<&str>| word.and_then(|it| it.parse().ok()).unwrap_or(0);
        for payload in session.hear(&client.runtime, silence).await {
            let mut words = payload.split(' ');
            hearing.heard.push((number(words.next()), number(words.next())));
        }
        if !session.is_usable() {
            return;
        }
        let Some(count) = count_announced(client).await else { continue };
        let (after, now) = (*hearing.after.get_or_insert(count), client.crowd.now());
        answers += 1;
        if hearing.heard.last().map_or(after, |last| last.0) >= due {
            if !client.crowd.is_working() {
                return;
            }
            (due, due_since, answers) = (count, now, 0);
        } else if answers > ANSWERS_IN_VAIN_MAX && now - due_since > client.crowd.load.patience {
            let evidence = format!("client {} has lacked {due} since {due_since:?}", client.id);
            return client.crowd.object(Claim::Heard, evidence);
        }
    }
}
