//! The work of a day's end: sweeps of balances, archives, and entries that are numbered under a lock.

use std::time::Duration;

use futures::FutureExt;
use rand::{random_bool, random_range};

use super::{Charter, errand, long_errand, request};
use crate::clients::{Client, any_of, only_row};
use crate::errands::{Due, Errand, Trade};
use crate::record::Form;
use crate::session::Request;

const MISSING: &str = "count(*) - (SELECT sum(balance) FROM audit_pots) FROM audit_deposits";

/// Each turn of the loop fills the pot whose balance the next turn's row asks for. A procedure that
/// is called outside a transaction block reads no row ahead.
pub const SWEEPS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_pots, audit_deposits;
        CREATE TABLE audit_pots (id int PRIMARY KEY, balance bigint);
        INSERT INTO audit_pots SELECT generate_series(1, 12), 0;
        CREATE TABLE audit_deposits (ticket bigint);
        CREATE OR REPLACE FUNCTION audit_pot(p int) RETURNS bigint LANGUAGE sql
            AS 'SELECT balance FROM audit_pots WHERE id = p';
        CREATE OR REPLACE PROCEDURE audit_sweep() LANGUAGE plpgsql AS $$ DECLARE pot record; BEGIN
            FOR pot IN SELECT id, audit_pot(id) AS balance FROM audit_pots ORDER BY id LOOP
                UPDATE audit_pots SET balance = pot.balance / 2 WHERE id = pot.id;
                UPDATE audit_pots SET balance = balance + pot.balance - pot.balance / 2
                    WHERE id = pot.id % 12 + 1;
            END LOOP;
        END $$",
    tickets: Some("ticket FROM audit_deposits"),
    flaws: &[("the pots do not hold the deposits", MISSING)],
    staff: |at| (1..=4).map(|number| sweep(at(number)).boxed()).collect(),
};

async fn sweep(mut client: Client) {
    let errand = |what| errand(Trade::Sweeps, what, Due::Success);
    while client.rest(Duration::from_millis(80)).await {
        if random_bool(0.3) {
            client.run(errand("sweep the pots"), Request::script("CALL audit_sweep()")).await;
        } else if random_bool(0.1) {
            let count = Request::script(format!("SELECT {MISSING}"));
            client.expect(Errand { is_long: true, ..errand("count the pots") }, count, 0).await;
        } else {
            let (ticket, pot) = (client.next_ticket(), random_range(1..=12));
            let sql = format!(
                "INSERT INTO audit_deposits VALUES ({ticket}); \
                 UPDATE audit_pots SET balance = balance + 1 WHERE id = {pot}"
            );
            let errand = Errand { ticket: Some(ticket), ..errand("fill a pot") };
            client.run(errand, Request::script(sql)).await;
        }
    }
}

/// Only their schemas tell the two tables apart.
pub const ARCHIVES: Charter = Charter {
    setup: "DROP SCHEMA IF EXISTS audit_live, audit_past CASCADE;
        CREATE SCHEMA audit_live; CREATE TABLE audit_live.slips (ticket bigint PRIMARY KEY);
        CREATE SCHEMA audit_past; CREATE TABLE audit_past.slips (ticket bigint PRIMARY KEY)",
    tickets: Some("ticket FROM audit_live.slips UNION SELECT ticket FROM audit_past.slips"),
    flaws: &[],
    staff: |at| (1..=4).map(|number| archive(at(number)).boxed()).collect(),
};

const IS_ARCHIVED: &str =
    "EXISTS (SELECT FROM audit_past.slips WHERE audit_past.slips.ticket = audit_live.slips.ticket)";

async fn archive(mut client: Client) {
    let copy = format!(
        "INSERT INTO audit_past.slips SELECT * FROM audit_live.slips WHERE NOT {IS_ARCHIVED}"
    );
    let purge = format!("DELETE FROM audit_live.slips WHERE {IS_ARCHIVED}");
    while client.rest(Duration::from_millis(100)).await {
        let (what, ticket, sql) = match random_range(0..8) {
            0 => ("archive slips", None, copy.clone()),
            1 => ("purge slips", None, purge.clone()),
            _ => {
                let ticket = client.next_ticket();
                let sql = format!("INSERT INTO audit_live.slips VALUES ({ticket})");
                ("file a slip", Some(ticket), sql)
            }
        };
        let errand = Errand { ticket, ..long_errand(Trade::Archives, what, Due::Success) };
        client.run(errand, request(any_of(&[Form::Message, Form::Pipeline]), &[&sql])).await;
    }
}

/// Nothing but a lock keeps two entries from having one number.
pub const REGISTERS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_by_table_lock, audit_by_session_lock;
        CREATE TABLE audit_by_table_lock (number bigint, ticket bigint, PRIMARY KEY (number, ticket));
        CREATE TABLE audit_by_session_lock (number bigint, ticket bigint, PRIMARY KEY (number, ticket))",
    tickets: Some(
        "ticket FROM audit_by_table_lock UNION ALL SELECT ticket FROM audit_by_session_lock",
    ),
    flaws: &[
        ("two had a table's lock", "count(*) - count(DISTINCT number) FROM audit_by_table_lock"),
        ("two had a session's lock", "count(*) - count(DISTINCT number) FROM audit_by_session_lock"),
    ],
    staff: |at| {
        let by_session = (1..=4).map(|number| enter_by_session_lock(at(number)).boxed());
        by_session.chain((1..=2).map(|number| enter_by_table_lock(at(number)).boxed())).collect()
    },
};

/// It cannot commit if one of the registers' locks has outlived its session.
pub const TAKE_REGISTERS: &str = "SET LOCAL lock_timeout = '10s'; \
    SELECT pg_advisory_xact_lock(7, 2); LOCK audit_by_table_lock IN EXCLUSIVE MODE";

async fn enter_by_session_lock(mut client: Client) {
    let errand = |what| long_errand(Trade::Registers, what, Due::Success);
    while client.rest(Duration::from_millis(300)).await {
        let lock = "SELECT pg_advisory_lock(7, 2)";
        let read = "SELECT coalesce(max(number), 0) + 1 FROM audit_by_session_lock";
        // After an error the next request could be another session's.
        if client.run(errand("lock a register"), Request::script(lock)).await.is_some()
            && client.session.is_some()
            && let Some(next) = client.run(errand("read a register"), Request::script(read)).await
            && let Some([number]) = only_row(&next[0]).filter(|_| client.session.is_some())
        {
            client.rest(Duration::from_millis(50)).await;
            let ticket = client.next_ticket();
            let sql = format!("INSERT INTO audit_by_session_lock VALUES ({number}, {ticket})");
            let errand = Errand { ticket: Some(ticket), ..errand("enter under a session's lock") };
            client.run(errand, Request::script(sql)).await;
        }
        client.session = None;
    }
}

/// Without the lock, the number that it was shown would cost it a 40001.
async fn enter_by_table_lock(mut client: Client) {
    while client.rest(Duration::from_millis(800)).await {
        client.move_on();
        let ticket = client.next_ticket();
        let enter = format!(
            "INSERT INTO audit_by_table_lock \
             SELECT coalesce(max(number), 0) + 1, {ticket} FROM audit_by_table_lock RETURNING number"
        );
        let lock = "LOCK audit_by_table_lock IN EXCLUSIVE MODE";
        let statements = [lock, &enter, "SELECT pg_sleep(0.3)"];
        let errand = long_errand(Trade::Registers, "enter under a table's lock", Due::Success);
        let errand = Errand { ticket: Some(ticket), ..errand };
        client.run(errand, request(Form::Interactive, &statements)).await;
    }
}
