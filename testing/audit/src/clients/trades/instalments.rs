//! Routines that commit one part after another, roll one back, and may fail halfway.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use rand::{random_bool, random_range};

use super::{Charter, long_errand};
use crate::clients::tables::select;
use crate::clients::{Client, numbers};
use crate::errands::{Due, Instalments, RAISED, Trade};
use crate::record::{DRAINED, Form, Outcome, Remains};
use crate::session::{Request, Statement};

/// The tally is a hot row, which takes the work to its home and puts the parts in order. The procedures do as
/// [`Instalments::due_parts`] says.
pub const INSTALMENTS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_parts, audit_parted;
        CREATE TABLE audit_parts (place bigint PRIMARY KEY, ticket bigint, part bigint);
        CREATE TABLE audit_parted (id int PRIMARY KEY, count bigint);
        INSERT INTO audit_parted VALUES (1, 0);
        CREATE OR REPLACE PROCEDURE audit_part(p_ticket bigint, p_part bigint, p_last bigint) LANGUAGE plpgsql AS $$
        DECLARE v_place bigint;
        BEGIN
            PERFORM pg_sleep(0.02);
            UPDATE audit_parted SET count = count + 1 WHERE id = 1 RETURNING count INTO v_place;
            INSERT INTO audit_parts VALUES (v_place, p_ticket, p_part);
            IF p_part > p_last THEN RAISE 'no further'; END IF;
        END $$;
        CREATE OR REPLACE PROCEDURE audit_count_parts(p_ticket bigint, p_last bigint) LANGUAGE plpgsql AS $$ BEGIN
            FOR v_part IN 1..8 LOOP
                CALL audit_part(p_ticket, v_part, p_last);
                IF v_part = 3 THEN ROLLBACK; ELSE COMMIT; END IF;
            END LOOP;
        END $$",
    tickets: None,
    flaws: &[("the tally is off", "count - (SELECT count(*) FROM audit_parts) FROM audit_parted")],
    staff: |at| (1..=4).map(|number| pay_in_parts(at(number)).boxed()).collect(),
};

const CALL: &str = "CALL audit_count_parts($1, $2)";

/// Its loop holds the rows of a query across the commits, and its last part commits with the statement.
const BLOCK: &str = "DO $do$ DECLARE v_part bigint; BEGIN
    FOR v_part IN SELECT id - 1000 FROM audit_accounts WHERE id BETWEEN 1001 AND 1008 ORDER BY id LOOP
        IF v_part = 4 THEN ROLLBACK; ELSIF v_part > 1 THEN COMMIT; END IF;
        CALL audit_part($1, v_part, $2);
    END LOOP; END $do$";

pub async fn read_back(client: &mut Client, remains: &mut Remains) -> Result<()> {
    for row in select(client, "ticket, part FROM audit_parts ORDER BY place").await? {
        let [ticket, part] = numbers(&row).context("a part is garbled")?;
        remains.parts.entry(ticket).or_default().push(part);
    }
    Ok(())
}

fn draw(client: &Client) -> Instalments {
    let last =
        if random_bool(0.2) { random_range(0..Instalments::PARTS) } else { Instalments::PARTS };
    Instalments { ticket: client.next_ticket(), last, outcome: Outcome::Unknown }
}

fn statement(sql: &str, call: &Instalments) -> Statement {
    Statement::new(sql, &[call.ticket, call.last])
}

async fn pay_in_parts(mut client: Client) {
    while client.rest(Duration::from_millis(50)).await {
        let calls = match random_range(0..4) {
            0 => vec![send(&mut client, Form::Message, BLOCK).await],
            1 => vec![send(&mut client, Form::Message, CALL).await],
            2 => vec![send(&mut client, Form::Routine, CALL).await],
            _ => pipeline(&mut client).await,
        };
        client.crowd.record.lock().instalments.extend(calls);
    }
}

async fn send(client: &mut Client, form: Form, sql: &str) -> Instalments {
    let call = draw(client);
    let due = if call.last < Instalments::PARTS { Due::Refusal(RAISED) } else { Due::Success };
    let errand = long_errand(Trade::Instalments, "commit in a routine", due);
    let request = Request::new(form, vec![statement(sql, &call)]);
    Instalments { outcome: client.run_to_any_end(errand, request).await.0, ..call }
}

async fn pipeline(client: &mut Client) -> Vec<Instalments> {
    if client.log_in().await.is_err() {
        return Vec::new();
    }
    let calls = [(); 3].map(|()| draw(client));
    let statements = calls.each_ref().map(|call| statement(CALL, call));
    let (crowd, session) = (&client.crowd, client.session.as_mut().expect("it has logged in"));
    let patience = || crowd.patience_with(client.instance, 4 * crowd.load.patience);
    let answers = session.ask_each(&client.runtime, &statements, patience).await;
    client.session.take_if(|session| !session.is_usable());
    let unanswered = match answers.last() {
        Some((last, _)) if last.code() == Some(DRAINED) => last.clone(),
        _ => Outcome::Unknown,
    };
    let outcomes = answers.into_iter().map(|it| it.0).chain(std::iter::repeat(unanswered));
    calls.into_iter().zip(outcomes).map(|(call, outcome)| Instalments { outcome, ..call }).collect()
}
