//! An ordinary role migrates its own schema, and grants and revokes another's right to write in it.

use std::time::Duration;

use futures::FutureExt;

use super::intruders::log_in_as;
use super::{Charter, errand, request};
use crate::clients::{Client, any_of};
use crate::errands::{Due, Errand, Trade};
use crate::record::Form;
use crate::session::Request;

const FORBIDDEN: Due = Due::Refusal("42501");

/// The lease's check keeps a migration of unknown outcome from taking effect after a later one.
pub const OWNERS: Charter = Charter {
    setup: "DROP SCHEMA IF EXISTS audit_premises CASCADE;
        DROP ROLE IF EXISTS audit_landlord, audit_lodger;
        CREATE USER audit_landlord PASSWORD 'ne6ver-in-a-l0g';
        CREATE USER audit_lodger PASSWORD 'ne6ver-in-a-l0g';
        CREATE SCHEMA audit_premises AUTHORIZATION audit_landlord;
        GRANT USAGE ON SCHEMA audit_premises TO audit_lodger;
        CREATE TABLE audit_premises.lease (ticket bigint, earlier bigint, is_let bool, CHECK (ticket > earlier));
        INSERT INTO audit_premises.lease VALUES (0, -1, false);
        CREATE TABLE audit_premises.rents (ticket bigint PRIMARY KEY, was_allowed bool);
        ALTER TABLE audit_premises.lease OWNER TO audit_landlord;
        ALTER TABLE audit_premises.rents OWNER TO audit_landlord;
        GRANT SELECT ON audit_premises.lease TO audit_lodger",
    tickets: Some("ticket FROM audit_premises.rents"),
    flaws: &[
        ("a role wrote without the right", "count(*) FROM audit_premises.rents WHERE NOT was_allowed"),
        (
            "a migration is torn",
            "count(*) FROM audit_premises.lease
             WHERE is_let <> has_table_privilege('audit_lodger', 'audit_premises.rents', 'INSERT')
             OR is_let <> EXISTS (SELECT FROM pg_tables WHERE tablename = 'annex')
             OR is_let <> EXISTS (SELECT FROM pg_attribute
                 WHERE attrelid = 'audit_premises.rents'::regclass AND attname = 'remark')",
        ),
        (
            "a table has another owner than its maker",
            "count(*) FROM pg_tables WHERE schemaname = 'audit_premises' AND tableowner <> 'audit_landlord'",
        ),
    ],
    staff: |at| {
        let lodgers = (1..=2).map(|number| keep_paying(at(number)).boxed());
        lodgers.chain([migrate(at(1), at(3)).boxed()]).collect()
    },
};

const LET: &[&str] = &[
    "CREATE TABLE IF NOT EXISTS audit_premises.annex (id int PRIMARY KEY)",
    "ALTER TABLE audit_premises.rents ADD COLUMN IF NOT EXISTS remark text",
    "GRANT INSERT ON audit_premises.rents TO audit_lodger",
];

const EVICT: &[&str] = &[
    "DROP TABLE IF EXISTS audit_premises.annex",
    "ALTER TABLE audit_premises.rents DROP COLUMN IF EXISTS remark",
    "REVOKE INSERT ON audit_premises.rents FROM audit_lodger",
];

/// The lodger keeps its session, and must feel each change at its next statement.
async fn migrate(mut landlord: Client, mut lodger: Client) {
    log_in_as(&mut landlord, "audit_landlord");
    log_in_as(&mut lodger, "audit_lodger");
    for is_let in [true, false].into_iter().cycle() {
        if !landlord.rest(Duration::from_secs(2)).await {
            return;
        }
        landlord.move_on();
        let ticket = landlord.next_ticket();
        let note = format!(
            "UPDATE audit_premises.lease SET ticket = {ticket}, earlier = ticket, is_let = {is_let}"
        );
        let book = format!("INSERT INTO audit_premises.rents VALUES ({ticket}, true)");
        let statements = [&[&note[..], &book][..], if is_let { LET } else { EVICT }].concat();
        let (form, due) =
            any_of(&[(Form::Message, Due::Success), (Form::Interactive, Due::SuccessOrConflict)]);
        let migration = errand(Trade::Owners, "migrate an own schema", due);
        let migration = Errand { ticket: Some(ticket), ..migration };
        if landlord.run(migration, request(form, &statements)).await.is_some() {
            let due = if is_let { Due::Success } else { FORBIDDEN };
            pay(&mut lodger, "write after a grant or its revocation", due).await;
            let seize = Request::script("ALTER TABLE audit_premises.rents OWNER TO audit_lodger");
            lodger.run(errand(Trade::Owners, "take another's table", FORBIDDEN), seize).await;
        }
    }
}

async fn keep_paying(mut lodger: Client) {
    log_in_as(&mut lodger, "audit_lodger");
    while lodger.rest(Duration::from_millis(40)).await {
        pay(&mut lodger, "write beside grants and revocations", Due::AnyAnswer).await;
    }
}

async fn pay(lodger: &mut Client, what: &'static str, due: Due) {
    let ticket = lodger.next_ticket();
    let sql = format!(
        "INSERT INTO audit_premises.rents (ticket, was_allowed) \
         SELECT {ticket}, is_let FROM audit_premises.lease"
    );
    let payment = Errand { ticket: Some(ticket), ..errand(Trade::Owners, what, due) };
    lodger.run(payment, Request::script(sql)).await;
}
