//! Blocks of numbers that are reserved by `nextval` and `setval`, while others draw single ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rand::random_bool;

use super::{Charter, long_errand, request};
use crate::Claim;
use crate::clients::{Client, any_of, only_row};
use crate::errands::{Due, Trade};
use crate::record::Form;
use crate::session::Request;

pub const RESERVATIONS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_vouchers; DROP SEQUENCE IF EXISTS audit_voucher_numbers;
        CREATE SEQUENCE audit_voucher_numbers;
        CREATE TABLE audit_vouchers (number bigint DEFAULT nextval('audit_voucher_numbers'))",
    tickets: None,
    flaws: &[],
    staff: |at| {
        let given = Arc::new(Given::default());
        let drawers = (1..=4).map(|number| draw(at(number), given.clone()).boxed());
        drawers.chain((1..=2).map(|number| reserve(at(number), given.clone()).boxed())).collect()
    },
};

const BLOCK: i64 = 20;
const NEXT: &str = "SELECT nextval('audit_voucher_numbers')";

/// Each number that a request which committed was given, and what that request was.
#[derive(Default)]
struct Given(Mutex<BTreeMap<i64, String>>);

impl Given {
    fn highest(&self) -> i64 {
        self.0.lock().last_key_value().map_or(0, |(&number, _)| number)
    }

    fn note(&self, client: &Client, what: &str, first: i64, count: i64) {
        let taker = format!("{what} on {} at {:.3?}", client.instance, client.crowd.now());
        for number in first..first + count {
            if let Some(other) = self.0.lock().insert(number, taker.clone()) {
                let evidence = format!("{number} was given to {other}, and to {taker}");
                client.crowd.object(Claim::Numbers, evidence);
            }
        }
    }
}

impl Client {
    /// The number that the last statement gave, if the request committed.
    async fn take(&mut self, what: &'static str, due: Due, request: Request) -> Option<i64> {
        let results = self.run(long_errand(Trade::Reservations, what, due), request).await?;
        results.last().and_then(only_row).map(|[number]| number)
    }
}

/// Draws come in bursts, so that the sequence keeps changing its master.
async fn draw(mut client: Client, given: Arc<Given>) {
    while client.rest(Duration::from_millis(if random_bool(0.1) { 3000 } else { 5 })).await {
        let floor = given.highest();
        let (what, sql) = if random_bool(0.2) {
            ("draw by a query", NEXT)
        } else {
            ("draw for a row", "INSERT INTO audit_vouchers DEFAULT VALUES RETURNING number")
        };
        let Some(number) = client.take(what, Due::Success, Request::script(sql)).await else {
            continue;
        };
        given.note(&client, what, number, 1);
        if number <= floor {
            client.crowd.object(Claim::Numbers, format!("{what} gave {number} after {floor}"));
        }
    }
}

async fn reserve(mut client: Client, given: Arc<Given>) {
    while client.rest(Duration::from_secs(1)).await {
        client.move_on();
        let (what, last) = if random_bool(0.5) {
            let what = "reserve in one transaction";
            let sql = format!("SELECT setval('audit_voucher_numbers', ({NEXT}) + {BLOCK} - 1)");
            let form = any_of(&[Form::Message, Form::Pipeline, Form::Interactive]);
            (what, client.take(what, Due::SuccessOrConflict, request(form, &[&sql])).await)
        } else {
            let what = "reserve in two transactions";
            (what, reserve_under_lock(&mut client, what).await)
        };
        client.session = None;
        if let Some(last) = last {
            given.note(&client, what, last - BLOCK + 1, BLOCK);
        }
    }
}

/// The drawers take no lock, but it shows that the two calls belong together.
async fn reserve_under_lock(client: &mut Client, what: &'static str) -> Option<i64> {
    let begin = Request::script(format!("SELECT pg_advisory_lock(7, 1); {NEXT}"));
    let first = client.take("begin a block", Due::Success, begin).await?;
    client.session.as_ref()?;
    let set = format!("SELECT setval('audit_voucher_numbers', {first} + {BLOCK} - 1)");
    client.take(what, Due::SuccessOrConflict, Request::script(set)).await
}
