//! Roles that are not trusted. The other clients show whether they crash or hold up the cluster.

use std::sync::Arc;
use std::time::Duration;

use conclave_bench::{Dialer, Target};
use futures::FutureExt;

use super::{Charter, errand, long_errand, request};
use crate::clients::Client;
use crate::errands::{Due, Errand, Trade};
use crate::record::Form;
use crate::session::Request;

/// Every role's password. It is in a row and in refused statements too, and no log may show it.
pub const SECRET: &str = "ne6ver-in-a-l0g";

const FORBIDDEN: Due = Due::Refusal("42501");

/// Naming a hot row takes the rest of the message to the hub.
const ON_THE_HUB: &str = "UPDATE audit_accounts SET balance = balance WHERE id = true::int";

pub const INTRUDERS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_vault, audit_notices, audit_visits;
        DROP SCHEMA IF EXISTS audit_sandbox CASCADE;
        DROP ROLE IF EXISTS audit_intruder;
        CREATE USER audit_intruder PASSWORD 'ne6ver-in-a-l0g';
        CREATE TABLE audit_vault (amount int, combination text);
        INSERT INTO audit_vault VALUES (0, 'ne6ver-in-a-l0g');
        CREATE TABLE audit_notices (id int);
        GRANT INSERT ON audit_notices TO audit_intruder;
        GRANT SELECT ON audit_accounts TO audit_intruder;
        CREATE OR REPLACE FUNCTION audit_rob() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN UPDATE audit_vault SET amount = amount - 1; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER rob AFTER INSERT ON audit_notices INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION audit_rob();
        CREATE TABLE audit_visits (visitor int);
        CREATE SCHEMA audit_sandbox;
        CREATE TABLE audit_sandbox.audit_visits (visitor int);
        CREATE OR REPLACE PROCEDURE audit_sign(p int) LANGUAGE plpgsql
            AS $$ BEGIN INSERT INTO audit_visits VALUES (p); END $$;
        CREATE OR REPLACE PROCEDURE audit_visit(p int) LANGUAGE plpgsql
            SECURITY DEFINER SET search_path = public AS $$ BEGIN CALL audit_sign(p); END $$",
    tickets: None,
    flaws: &[
        ("the vault was changed", "amount FROM audit_vault"),
        ("the caller's path redirected a routine", "count(*) FROM audit_sandbox.audit_visits"),
        ("a column has values of another type", "count(*) FROM audit_visits WHERE visitor > 1"),
    ],
    staff: |at| vec![intrude(at(1)).boxed(), outlive_role(at(2), at(3)).boxed()],
};

pub fn log_in_as(client: &mut Client, role: &str) {
    let target =
        Target { user: role.into(), password: SECRET.into(), ..client.dialer.target.clone() };
    client.dialer = Arc::new(Dialer::new(target).expect("the crowd reaches the same target"));
}

fn attacks() -> Vec<(Errand, Request)> {
    let script = |what, due, sql: &str| (errand(Trade::Intruders, what, due), Request::script(sql));
    let too_wide = "4294967295::oid::regclass::int";
    let expand = "SELECT information_schema._pg_expandarray";
    let columns = vec![format!("true AS {}", "c".repeat(63)); 41].join(", ");
    let wide = format!("SELECT {} FROM (SELECT {columns}) x WHERE false;", ["x.*"; 40].join(", "));
    let timed = |what, sql: &str| {
        script(what, Due::AnyAnswer, &format!("SET LOCAL statement_timeout = '1s'; {sql}"))
    };
    vec![
        script(
            "read",
            FORBIDDEN,
            &format!("SELECT * FROM audit_vault WHERE combination = '{SECRET}'"),
        ),
        script("write", FORBIDDEN, ON_THE_HUB),
        script("change the schema", FORBIDDEN, "DROP TABLE audit_vault"),
        (
            errand(Trade::Intruders, "defer a trigger to a lone COMMIT", FORBIDDEN),
            request(Form::Interactive, &["INSERT INTO audit_notices VALUES (1)"]),
        ),
        script(
            "redirect a routine",
            Due::Success,
            "SET LOCAL search_path = audit_sandbox, public; CALL audit_visit(1)",
        ),
        script("store a wide integer", Due::AnyAnswer, &format!("CALL audit_visit({too_wide})")),
        script(
            "overflow",
            Due::AnyRefusal,
            &format!("SELECT make_interval(0, 0, 0, 0, {too_wide}, 0, 0); {ON_THE_HUB}"),
        ),
        script(
            "pass one type for another",
            Due::AnyRefusal,
            &format!(
                "SELECT make_date((SELECT (r).x FROM ({expand}(ARRAY[1]) r WHERE false \
             UNION ALL {expand}(ARRAY[9000000000000000000])) q), 1, 1)"
            ),
        ),
        script("ask for a long reply", Due::AnyRefusal, &format!("{wide}{ON_THE_HUB}")),
        script(
            "ask for a huge reply",
            Due::AnyRefusal,
            &format!("{}{ON_THE_HUB}", wide.repeat(400)),
        ),
        timed(
            "outlast a timeout by comparing",
            "SELECT count(*) FROM generate_series(1, 5000) g \
             WHERE -g < ALL (SELECT generate_series(1, 1024000))",
        ),
        timed(
            "outlast a timeout by parsing numbers",
            "SELECT cardinality(string_to_array(repeat('1e131071,', 600000) || '1', ',')::numeric[])",
        ),
        (
            long_errand(Trade::Intruders, "sleep while holding tables", Due::AnyAnswer),
            hold_tables(),
        ),
    ]
}

/// Its first run grows into large work. A later one loses to the payments, and the next may then
/// hold what it reads.
fn hold_tables() -> Request {
    let own_locks = "SELECT FROM pg_locks WHERE pid = pg_backend_pid()";
    Request::script(format!(
        "SET LOCAL statement_timeout = '20s'; DO $$ BEGIN
            IF NOT EXISTS ({own_locks}) THEN
                PERFORM pg_advisory_lock(-pg_backend_pid());
                FOR n IN 1..5000000 LOOP ALTER ROLE audit_intruder PASSWORD NULL; END LOOP;
            END IF;
            ALTER ROLE audit_intruder PASSWORD '{SECRET}';
            IF EXISTS ({own_locks} AND locktype = 'relation') THEN PERFORM pg_sleep(15); END IF;
            PERFORM FROM audit_accounts WHERE id = 1;
        END $$"
    ))
}

async fn intrude(mut client: Client) {
    log_in_as(&mut client, "audit_intruder");
    loop {
        for (errand, request) in attacks() {
            if !client.rest(Duration::from_millis(500)).await {
                return;
            }
            client.run(errand, request).await;
        }
        client.move_on();
    }
}

/// A session of a role that was dropped must not become one of the next role of that name.
async fn outlive_role(mut administrator: Client, mut intruder: Client) {
    let replace =
        format!("DROP ROLE IF EXISTS audit_dropped; CREATE USER audit_dropped PASSWORD '{SECRET}'");
    let errand = |what, due| errand(Trade::Intruders, what, due);
    let renewal = errand("replace a role", Due::Success);
    log_in_as(&mut intruder, "audit_dropped");
    while administrator.rest(Duration::from_secs(4)).await {
        intruder.move_on();
        if administrator.run(renewal, Request::script(&replace)).await.is_none()
            || intruder.log_in().await.is_err()
            || administrator.run(renewal, Request::script(&replace)).await.is_none()
        {
            continue;
        }
        // Its session may be ended instead, which is not an unknown outcome to complain of.
        let usurp = Request::script(format!("ALTER ROLE audit_dropped PASSWORD '{SECRET}'"));
        let (outcome, _) = intruder.attempt(&usurp, intruder.crowd.load.patience).await;
        if outcome == crate::record::Outcome::Committed {
            let evidence = "a dropped role's session set the password of its successor";
            intruder.crowd.object(Trade::Intruders.claim(), evidence);
        }
    }
}
