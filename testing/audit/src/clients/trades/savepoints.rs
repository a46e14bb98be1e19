//! What a transaction undoes in part, and tables that only their session has.

use std::time::Duration;

use futures::FutureExt;
use rand::random_range;

use super::{Charter, errand, request};
use crate::clients::Client;
use crate::errands::{Due, Errand, Trade};
use crate::record::Form;
use crate::session::Request;

/// Odd steps stay, and even ones are undone. The tally is a hot row, which takes the work to the hub.
pub const SAVEPOINTS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_steps, audit_stepped;
        CREATE TABLE audit_steps (ticket bigint, step int, caught text);
        CREATE TABLE audit_stepped (id int PRIMARY KEY, count bigint);
        INSERT INTO audit_stepped VALUES (1, 0);
        CREATE OR REPLACE PROCEDURE audit_stumble(p bigint, nap float8) LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO audit_steps VALUES (p, 4);
            UPDATE audit_stepped SET count = count + 1000 WHERE id = 1;
            PERFORM pg_sleep(nap), count(*) FROM audit_accounts WHERE id < 20;
            RAISE 'stumbled';
        EXCEPTION WHEN OTHERS THEN
            INSERT INTO audit_steps VALUES (p, 5, SQLSTATE);
        END $$",
    tickets: Some("ticket FROM audit_steps WHERE step = 1"),
    flaws: &[
        (
            "transactions have other steps than the odd ones",
            "count(*) FROM (SELECT FROM audit_steps GROUP BY ticket \
             HAVING array_agg(step ORDER BY step) <> '{1,3,5}') it",
        ),
        (
            "the tally is off",
            "count - (SELECT count(*) FROM audit_steps WHERE step = 1) FROM audit_stepped",
        ),
        ("a refusal or a timeout was caught", "count(*) FROM audit_steps WHERE caught <> 'P0001'"),
    ],
    staff: |at| (1..=4).map(|number| step(at(number)).boxed()).collect(),
};

async fn step(mut client: Client) {
    while client.rest(Duration::from_millis(150)).await {
        let ticket = client.next_ticket();
        let step = |step| format!("INSERT INTO audit_steps VALUES ({ticket}, {step})");
        let steps = [
            &step(1),
            "UPDATE audit_stepped SET count = count + 1 WHERE id = 1",
            "SAVEPOINT early",
            &step(2),
            "UPDATE audit_stepped SET count = count + 1000 WHERE id = 1",
            "SAVEPOINT late",
            "ROLLBACK TO early",
            &step(3),
            "RELEASE early",
            &format!("CALL audit_stumble({ticket}, 0)"),
        ];
        let (what, due, request) = match random_range(0..10) {
            0 => {
                let sql =
                    format!("SET LOCAL statement_timeout = 20; CALL audit_stumble({ticket}, 5)");
                ("catch a timeout", Due::Refusal("57014"), Request::script(sql))
            }
            1..5 => {
                let whole = [&["BEGIN"], &steps[..], &["COMMIT"]].concat();
                ("undo steps in one message", Due::Success, request(Form::Message, &whole))
            }
            _ => ("undo steps", Due::SuccessOrConflict, request(Form::Interactive, &steps)),
        };
        let errand = Errand { ticket: Some(ticket), ..errand(Trade::Savepoints, what, due) };
        client.run(errand, request).await;
    }
}

pub const SCRATCHPADS: Charter = Charter {
    setup: "",
    tickets: None,
    flaws: &[(
        "temporary tables have outlived their sessions",
        "count(*) FROM pg_class WHERE relname = 'audit_scratchpad'",
    )],
    staff: |at| [1, 1, 2, 4].map(|number| scribble(at(number)).boxed()).into(),
};

/// A new session must be able to make the table, and for as long as it lasts find just its own row.
async fn scribble(mut client: Client) {
    let errand = |what| errand(Trade::Scratchpads, what, Due::Success);
    while client.rest(Duration::from_secs(1)).await {
        let ticket = client.next_ticket();
        let make =
            format!("CREATE TEMP TABLE audit_scratchpad AS SELECT {ticket}::bigint AS ticket");
        let read = || Request::script("SELECT sum(ticket)::bigint FROM audit_scratchpad");
        if client.run(errand("make a temporary table"), Request::script(make)).await.is_some() {
            for _ in 0..20 {
                if client.session.is_some() && client.rest(Duration::from_millis(200)).await {
                    client.expect(errand("read a temporary table"), read(), ticket).await;
                }
            }
        }
        client.move_on();
    }
}
