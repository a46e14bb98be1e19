//! Applications that rely on sequences and on the clock.

use std::time::Duration;

use futures::FutureExt;
use rand::random_bool;

use super::{Charter, errand, long_errand, request};
use crate::clients::{Client, any_of, only_row};
use crate::errands::{Due, Errand, Trade};
use crate::record::{Form, Work};
use crate::session::{Request, Rows};

/// An entry is made under a lock on its account, so it has a later number than every earlier one, and
/// on one machine a later time.
pub const BALANCES: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_heads, audit_by_time, audit_by_number;
        CREATE TABLE audit_heads (id int PRIMARY KEY, entries bigint);
        INSERT INTO audit_heads VALUES (1, 0);
        CREATE TABLE audit_by_time (at timestamptz DEFAULT clock_timestamp(), ticket bigint, balance bigint);
        CREATE INDEX ON audit_by_time (at);
        INSERT INTO audit_by_time (balance) VALUES (0);
        CREATE TABLE audit_by_number (number bigserial PRIMARY KEY, ticket bigint, balance bigint);
        INSERT INTO audit_by_number (number, balance) VALUES (0, 0);
        CREATE OR REPLACE PROCEDURE audit_enter_by_time(p bigint) LANGUAGE plpgsql AS $$ BEGIN
            UPDATE audit_heads SET entries = entries + 1 WHERE id = 1;
            INSERT INTO audit_by_time (ticket, balance)
                SELECT p, balance + 1 FROM audit_by_time ORDER BY at DESC LIMIT 1;
        END $$;
        CREATE OR REPLACE PROCEDURE audit_enter_by_number(p bigint) LANGUAGE plpgsql AS $$ BEGIN
            UPDATE audit_by_number SET balance = 0 WHERE number = 0;
            INSERT INTO audit_by_number (ticket, balance)
                SELECT p, balance + 1 FROM audit_by_number ORDER BY number DESC LIMIT 1;
        END $$",
    tickets: Some(
        "ticket FROM audit_by_time WHERE ticket > 0 \
         UNION ALL SELECT ticket FROM audit_by_number WHERE ticket > 0",
    ),
    flaws: &[
        ("the latest balance lacks payments, by time", "count(ticket) - max(balance) FROM audit_by_time"),
        ("the latest balance lacks payments, by number", "count(ticket) - max(balance) FROM audit_by_number"),
    ],
    staff: |at| {
        let by_time = (1..=4).map(|number| enter(at(number), "audit_enter_by_time").boxed());
        by_time.chain((1..=4).map(|number| enter(at(number), "audit_enter_by_number").boxed())).collect()
    },
};

async fn enter(mut client: Client, procedure: &'static str) {
    while client.rest(Duration::from_millis(30)).await {
        let ticket = client.next_ticket();
        let errand =
            Errand { ticket: Some(ticket), ..errand(Trade::Balances, procedure, Due::Success) };
        // The sleep makes its lock real, so that others wait and are run again.
        let sleep = if random_bool(0.1) { "; SELECT pg_sleep(0.01)" } else { "" };
        client.run(errand, Request::script(format!("CALL {procedure}({ticket}){sleep}"))).await;
    }
}

/// Whoever finds the day over restarts the invoices' numbers. If that is lost the day is still over,
/// so the next one does it again, and no invoice of the old day comes between.
pub const SEQUENCES: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_today, audit_invoices, audit_receipts;
        DROP SEQUENCE IF EXISTS audit_invoice_numbers, audit_receipt_numbers;
        CREATE SEQUENCE audit_invoice_numbers;
        CREATE SEQUENCE audit_receipt_numbers;
        CREATE TABLE audit_receipts (id int PRIMARY KEY, amount int);
        INSERT INTO audit_receipts SELECT g, g FROM generate_series(1, 5000) g;
        CREATE TABLE audit_today (id int PRIMARY KEY, day int, is_over bool);
        INSERT INTO audit_today VALUES (1, 0, false);
        CREATE TABLE audit_invoices (ticket bigint, day int, number bigint);
        CREATE OR REPLACE PROCEDURE audit_invoice(p bigint) LANGUAGE plpgsql AS $$ BEGIN
            PERFORM FROM audit_today WHERE id = 1 FOR UPDATE;
            UPDATE audit_today SET day = day + 1, is_over = false WHERE id = 1 AND is_over;
            IF FOUND THEN PERFORM setval('audit_invoice_numbers', 1, false); END IF;
            INSERT INTO audit_invoices
                SELECT p, day, nextval('audit_invoice_numbers') FROM audit_today WHERE id = 1;
        END $$",
    tickets: Some("ticket FROM audit_invoices"),
    flaws: &[(
        "an invoice's number was given twice in a day",
        "count(*) FROM (SELECT FROM audit_invoices GROUP BY day, number HAVING count(*) > 1) it",
    )],
    staff: |at| {
        let pair = |number| [draw(at(number)).boxed(), invoice(at(number)).boxed()];
        (1..=4).flat_map(pair).chain([alter_sequence(at(2)).boxed()]).collect()
    },
};

async fn draw(mut client: Client) {
    let errand = long_errand(Trade::Sequences, "draw a number", Due::Success);
    while client.rest(Duration::from_millis(20)).await {
        let form = any_of(&[Form::Message, Form::Pipeline, Form::Interactive]);
        let request = request(form, &["SELECT nextval('audit_receipt_numbers')"]);
        let describe = |results: &[Rows]| {
            let number = results.first().and_then(only_row).map(|[number]| number);
            Work::Errand(Errand { number, ..errand })
        };
        client.ask(&request, describe).await;
    }
}

async fn invoice(mut client: Client) {
    while client.rest(Duration::from_millis(30)).await {
        if random_bool(0.01) {
            let request = Request::script("UPDATE audit_today SET is_over = true WHERE id = 1");
            client.run(errand(Trade::Sequences, "end the day", Due::Success), request).await;
        }
        let ticket = client.next_ticket();
        let errand =
            Errand { ticket: Some(ticket), ..errand(Trade::Sequences, "invoice", Due::Success) };
        client.run(errand, Request::script(format!("CALL audit_invoice({ticket})"))).await;
    }
}

/// The index makes it large work, which reads a snapshot while the others go on drawing.
async fn alter_sequence(mut client: Client) {
    while client.rest(Duration::from_secs(3)).await {
        let widen =
            format!("ALTER SEQUENCE audit_receipt_numbers MAXVALUE {}", client.next_ticket() << 32);
        let statements = [
            "DROP INDEX IF EXISTS audit_receipts_amount",
            "CREATE INDEX audit_receipts_amount ON audit_receipts (amount)",
            &widen,
            "SELECT pg_sleep(0.2)",
        ];
        let errand = long_errand(Trade::Sequences, "widen a sequence", Due::SuccessOrConflict);
        client.run(errand, request(any_of(&[Form::Message, Form::Interactive]), &statements)).await;
        client.move_on();
    }
}
