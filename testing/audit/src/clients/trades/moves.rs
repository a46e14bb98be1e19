//! Rows that move from one table to another. Each must always be in exactly one of them.

use std::time::Duration;

use futures::FutureExt;
use rand::random_bool;

use super::{Charter, errand, long_errand, request};
use crate::clients::{Client, any_of};
use crate::errands::{Due, Errand, Trade};
use crate::record::Form;
use crate::session::Request;

/// There are so many rows that several workers scan them, and each scan breaks ties differently.
pub const BATCHES: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_pending, audit_settled;
        CREATE TABLE audit_pending (id int PRIMARY KEY, due int);
        CREATE TABLE audit_settled (id int, due int);
        INSERT INTO audit_pending SELECT g, g % 3 FROM generate_series(1, 150000) g",
    tickets: None,
    flaws: &[
        (
            "rows are lost",
            "150000 - count(DISTINCT id) FROM \
             (SELECT id FROM audit_pending UNION ALL SELECT id FROM audit_settled) it",
        ),
        (
            "rows are doubled",
            "count(*) - count(DISTINCT id) FROM \
             (SELECT id FROM audit_pending UNION ALL SELECT id FROM audit_settled) it",
        ),
    ],
    staff: |at| vec![move_batches(at(1)).boxed()],
};

async fn move_batches(mut client: Client) {
    while client.rest(Duration::from_secs(2)).await {
        let (what, sql) = if random_bool(0.7) {
            let sql = "WITH batch AS (SELECT * FROM audit_pending ORDER BY due LIMIT 1000), \
                copied AS (INSERT INTO audit_settled SELECT * FROM batch) \
                DELETE FROM audit_pending WHERE id IN (SELECT id FROM batch)";
            ("settle a batch", sql)
        } else {
            let sql = "WITH gone AS (DELETE FROM audit_settled RETURNING *) \
                INSERT INTO audit_pending SELECT * FROM gone";
            ("reopen all batches", sql)
        };
        client.run(long_errand(Trade::Batches, what, Due::Success), Request::script(sql)).await;
        client.move_on();
    }
}

pub const QUEUES: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_queue, audit_taken;
        CREATE TABLE audit_queue (ticket bigint PRIMARY KEY);
        CREATE TABLE audit_taken (ticket bigint)",
    tickets: Some("ticket FROM audit_queue UNION ALL SELECT ticket FROM audit_taken"),
    flaws: &[],
    staff: |at| {
        let producers = (1..=4).map(|number| produce(at(number)).boxed());
        producers.chain((1..=6).map(|number| consume(at(number)).boxed())).collect()
    },
};

async fn produce(mut client: Client) {
    while client.rest(Duration::from_millis(40)).await {
        let ticket = client.next_ticket();
        let errand =
            Errand { ticket: Some(ticket), ..errand(Trade::Queues, "add a job", Due::Success) };
        let sql = format!("INSERT INTO audit_queue VALUES ({ticket})");
        client.run(errand, Request::script(sql)).await;
    }
}

const NEXT_JOBS: &str =
    "SELECT ticket FROM audit_queue ORDER BY ticket LIMIT 2 FOR UPDATE SKIP LOCKED";

async fn consume(mut client: Client) {
    let take = format!(
        "WITH next AS ({NEXT_JOBS}), \
         copied AS (INSERT INTO audit_taken SELECT * FROM next RETURNING pg_sleep(0.005)::text), \
         gone AS (DELETE FROM audit_queue WHERE ticket IN (TABLE next) RETURNING 1) \
         SELECT (SELECT count(*) FROM copied) - (SELECT count(*) FROM gone)"
    );
    while client.rest(Duration::from_millis(60)).await {
        if random_bool(0.3) {
            // A worker that takes jobs and gives them up changes what the others skip.
            let errand = errand(Trade::Queues, "give up jobs", Due::SuccessOrConflict);
            let statements = [NEXT_JOBS, "SELECT pg_sleep(0.02)"];
            let request = Request { rolls_back: true, ..request(Form::Interactive, &statements) };
            client.run(errand, request).await;
            continue;
        }
        let form = any_of(&[Form::Message, Form::Pipeline, Form::Interactive]);
        let due = if form == Form::Interactive { Due::SuccessOrConflict } else { Due::Success };
        client.expect(errand(Trade::Queues, "take jobs", due), request(form, &[&take]), 0).await;
    }
}
