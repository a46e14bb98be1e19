//! A table whose rows are retired by a horizon, beside a twin whose rows are deleted. Keys are sent again on both
//! sides of the horizon, and every request counts the differences between the two.

use std::time::Duration;

use futures::FutureExt;
use rand::{random_bool, random_range};

use super::{Charter, long_errand, request};
use crate::clients::{Client, any_of};
use crate::errands::{Due, Trade};
use crate::record::Form;

const DIFFERENCES: &str = "count(*) FROM audit_aged a FULL JOIN audit_twin t USING (id)
    WHERE (a.token, a.day, a.note) IS DISTINCT FROM (t.token, t.day, t.note)";

pub const RETIREMENTS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_aged, audit_twin, audit_horizon;
        CREATE TABLE audit_twin (id bigint PRIMARY KEY, token bigint UNIQUE, day bigint NOT NULL, note text);
        CREATE TABLE audit_aged (LIKE audit_twin INCLUDING ALL) WITH (retention_column = day);
        CREATE TABLE audit_horizon AS SELECT 0::bigint AS first",
    tickets: None,
    flaws: &[("rows that a horizon and a delete treat differently", DIFFERENCES)],
    staff: |at| vec![send(at(1)).boxed(), send(at(2)).boxed(), retire(at(3)).boxed()],
};

const KEYS: i64 = 4000;

async fn send(mut client: Client) {
    while client.rest(Duration::from_millis(30)).await {
        let (key, more) = (random_range(0..KEYS), if random_bool(0.2) { 40 } else { 0 });
        let insert = |table| {
            format!(
                "INSERT INTO {table} SELECT n, -n, first + n % 5, repeat('x', 200 + (n % 50 = 0)::int * 5000)
                 FROM audit_horizon, generate_series({key}, {key} + {more}) n ON CONFLICT DO NOTHING RETURNING id"
            )
        };
        let (twin, aged) = (insert("audit_twin"), insert("audit_aged"));
        let sql = format!(
            "WITH t AS ({twin}), a AS ({aged})
             SELECT count(*) FROM t FULL JOIN a ON t.id = a.id WHERE t.id IS NULL OR a.id IS NULL"
        );
        let errand = long_errand(Trade::Retirements, "send keys", Due::SuccessOrConflict);
        client.expect(errand, request(any_of(&[Form::Message, Form::Pipeline]), &[&sql]), 0).await;
    }
}

async fn retire(mut client: Client) {
    const RETIRE: &str = "DO $$ DECLARE kept bigint; BEGIN
        UPDATE audit_horizon SET first = first + 1 RETURNING first INTO kept;
        DELETE FROM audit_twin WHERE day < kept;
        EXECUTE 'ALTER TABLE audit_aged SET (retain_from = ' || kept || ')'; END $$";
    let errand = |what| long_errand(Trade::Retirements, what, Due::SuccessOrConflict);
    while client.rest(Duration::from_secs(2)).await {
        client.run(errand("retire a day"), request(Form::Message, &[RETIRE])).await;
        client.move_on();
        client
            .expect(
                errand("compare"),
                request(Form::Message, &[&format!("SELECT {DIFFERENCES}")]),
                0,
            )
            .await;
    }
}
