//! Triggers, locks and blocks: what a session keeps beside its rows.

use std::time::Duration;

use futures::FutureExt;
use rand::{random_bool, random_range};

use super::{Charter, errand, request};
use crate::Claim;
use crate::clients::{Client, any_of};
use crate::errands::{Due, Errand, Trade};
use crate::record::Form;
use crate::session::Request;

/// Each row's trigger changes the balance that the next row's guard reads.
pub const GUARDS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_postings, audit_purse, audit_pairs;
        CREATE TABLE audit_purse (id int PRIMARY KEY, balance bigint);
        INSERT INTO audit_purse VALUES (1, 0);
        CREATE OR REPLACE FUNCTION audit_balance() RETURNS bigint LANGUAGE sql
            AS 'SELECT balance FROM audit_purse WHERE id = 1';
        CREATE TABLE audit_postings (ticket bigint, amount int, opening bigint);
        CREATE OR REPLACE FUNCTION audit_apply() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            NEW.opening := audit_balance();
            UPDATE audit_purse SET balance = balance + NEW.amount WHERE id = 1;
            RETURN NEW;
        END $$;
        CREATE TRIGGER apply BEFORE INSERT ON audit_postings FOR EACH ROW EXECUTE FUNCTION audit_apply();
        CREATE TABLE audit_pairs (ticket bigint, amount int, PRIMARY KEY (ticket, amount));
        CREATE OR REPLACE FUNCTION audit_is_even() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF (SELECT sum(amount) FROM audit_pairs WHERE ticket = NEW.ticket) <> 0 THEN
                RAISE 'uneven';
            END IF;
            RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER is_even AFTER INSERT ON audit_pairs INITIALLY DEFERRED FOR EACH ROW
            WHEN (current_setting('audit.importing', true) IS DISTINCT FROM 'on')
            EXECUTE FUNCTION audit_is_even()",
    tickets: Some("ticket FROM audit_postings WHERE amount > 0"),
    flaws: &[
        ("overdrafts passed their guard", "count(*) FROM audit_postings WHERE opening + amount < 0"),
        ("the balance is off", "audit_balance() - coalesce(sum(amount), 0) FROM audit_postings"),
        ("uneven entries passed their deferred check", "count(*) FROM audit_pairs"),
    ],
    staff: |at| (1..=4).map(|number| post(at(number)).boxed()).collect(),
};

async fn post(mut client: Client) {
    while client.rest(Duration::from_millis(50)).await {
        let (ticket, form) = (client.next_ticket(), any_of(&[Form::Message, Form::Interactive]));
        if random_bool(0.2) {
            let errand = errand(Trade::Guards, "commit an uneven entry", Due::Refusal("P0001"));
            let insert = format!("INSERT INTO audit_pairs VALUES ({ticket}, 5)");
            client.run(errand, request(form, &[&insert, "SET LOCAL audit.importing = 'on'"])).await;
            continue;
        }
        let deposit = format!("INSERT INTO audit_postings VALUES ({ticket}, 100)");
        let withdraw = format!(
            "INSERT INTO audit_postings SELECT {ticket}, -60 FROM generate_series(1, 3) g \
             WHERE audit_balance() >= 60 + 0 * g"
        );
        let due = if form == Form::Interactive { Due::SuccessOrConflict } else { Due::Success };
        let errand = Errand { ticket: Some(ticket), ..errand(Trade::Guards, "post", due) };
        client.run(errand, request(form, &[&deposit, &withdraw])).await;
    }
}

/// What a claim reads keeps changing, so its runs differ in the locks that they take and release.
pub const CLAIMS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_jobs;
        CREATE TABLE audit_jobs (id int PRIMARY KEY, is_due bool);
        INSERT INTO audit_jobs VALUES (1, true), (2, true);
        CREATE OR REPLACE FUNCTION audit_claim(job int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            IF NOT pg_try_advisory_lock(job) THEN RETURN false; END IF;
            IF (SELECT is_due FROM audit_jobs WHERE id = job) THEN RETURN true; END IF;
            PERFORM pg_advisory_unlock(job);
            RETURN false;
        END $$",
    tickets: None,
    flaws: &[],
    staff: |at| (1..=4).map(|number| claim(at(number)).boxed()).collect(),
};

/// A session must have the lock exactly if it was told so.
async fn claim(mut client: Client) {
    let errand = |what| errand(Trade::Claims, what, Due::Success);
    while client.rest(Duration::from_millis(60)).await {
        let job = random_range(1..=2);
        if random_bool(0.5) {
            let sql = format!("UPDATE audit_jobs SET is_due = NOT is_due WHERE id = {job}");
            client.run(errand("change a job"), Request::script(sql)).await;
            continue;
        }
        let sql = format!(
            "SELECT audit_claim({job}); SELECT pg_sleep(0.03); SELECT count(*) FROM audit_jobs"
        );
        let claimed = client.run(errand("claim a job"), Request::script(sql)).await;
        let Some(claimed) = claimed.filter(|_| client.session.is_some()) else {
            client.session = None;
            continue;
        };
        let release = Request::script(format!("SELECT pg_advisory_unlock({job})"));
        let released = client.run(errand("release a job"), release).await;
        if released.as_ref().is_some_and(|released| released[0] == claimed[0]) {
            continue;
        }
        client.session = None;
        if let Some(released) = released {
            let (claimed, released) = (&claimed[0], &released[0]);
            let evidence = format!("a claim gave {claimed:?}, and releasing it {released:?}");
            client.crowd.object(Claim::Exclusive, evidence);
        }
    }
}

const LEGS: i64 = 4;

/// No answer here depends on what others do, so none of this earns a 40001.
pub const SCRIPTS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_legs, audit_tally;
        CREATE TABLE audit_legs (ticket bigint, leg int, PRIMARY KEY (ticket, leg));
        CREATE TABLE audit_tally (id int PRIMARY KEY, count bigint);
        INSERT INTO audit_tally VALUES (1, 0)",
    tickets: Some("DISTINCT ticket FROM audit_legs"),
    flaws: &[(
        "transactions were committed in part",
        "count(*) FROM (SELECT FROM audit_legs GROUP BY ticket HAVING count(*) <> 4) it",
    )],
    staff: |at| {
        let scripts = (1..=12).map(|number| send_scripts(at(number)).boxed());
        scripts.chain((1..=4).map(|number| greet(at(number)).boxed())).collect()
    },
};

async fn send_scripts(mut client: Client) {
    while client.rest(Duration::from_millis(40)).await {
        let ticket = client.next_ticket();
        let (what, request) = if random_bool(0.7) {
            let leg = |leg| format!("INSERT INTO audit_legs VALUES ({ticket}, {leg})");
            let legs = Vec::from_iter((1..=LEGS).map(leg));
            let legs = Vec::from_iter(legs.iter().map(String::as_str));
            ("go on after errors", request(Form::Heedless, &legs))
        } else {
            // The tally is a hot row, which takes the transaction to the hub.
            let sql = format!(
                "WITH counted AS (UPDATE audit_tally SET count = count + 1 WHERE id = 1) \
                 INSERT INTO audit_legs SELECT {ticket}, generate_series(1, {LEGS})"
            );
            ("flush before the Sync", request(Form::Flushed, &[&sql]))
        };
        let errand = Errand { ticket: Some(ticket), ..errand(Trade::Scripts, what, Due::Success) };
        client.run(errand, request).await;
    }
}

/// An instance that is out must refuse even what needs no data.
async fn greet(mut client: Client) {
    while client.rest(Duration::from_millis(50)).await {
        let errand = errand(Trade::Scripts, "ask for a constant", Due::Success);
        client.expect(errand, Request::script("SELECT 1"), 1).await;
    }
}
