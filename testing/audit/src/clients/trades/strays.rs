//! An administrator's tools and test suites, which ask for some other database.

use std::sync::Arc;
use std::time::Duration;

use conclave_bench::{Dialer, Target};
use futures::FutureExt;
use rand::random_bool;

use super::{Charter, errand, request};
use crate::clients::{Client, any_of};
use crate::errands::{Due, Trade};
use crate::record::{Form, Outcome, Work};

pub const STRAYS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_keepsakes;
        CREATE TABLE audit_keepsakes (id serial PRIMARY KEY);
        INSERT INTO audit_keepsakes DEFAULT VALUES",
    tickets: None,
    flaws: &[("a table was changed from another database", "count(*) - 1 FROM audit_keepsakes")],
    staff: |at| vec![stray(at(1)).boxed()],
};

/// Others have planned the first two, and the last two find their names only as they run.
const STATEMENTS: &[&str] = &[
    "SELECT nextval('audit_serials')",
    "UPDATE audit_own_1 SET changes = changes + 1 WHERE id = 1",
    "SELECT count(*) FROM public.audit_accounts",
    "CALL audit_linger(0)",
    "INSERT INTO audit_keepsakes DEFAULT VALUES",
    "TRUNCATE audit_keepsakes",
    "SELECT nextval('audit_' || 'serials')",
    "DO $$ BEGIN EXECUTE 'DELETE FROM audit_keepsakes'; END $$",
];

async fn stray(mut client: Client) {
    let crowd = client.crowd.clone();
    let own = &crowd.dialer.target;
    while client.rest(Duration::from_millis(200)).await {
        let (database, errand) = if own.database != "postgres" && random_bool(0.7) {
            ("postgres".into(), errand(Trade::Strays, "find a table in postgres", Due::AnyRefusal))
        } else {
            let errand = errand(Trade::Strays, "open another database", Due::Refusal("3D000"));
            (format!("{}_test", own.database), errand)
        };
        let dialer = Dialer::new(Target { database, ..own.clone() });
        client.dialer = Arc::new(dialer.expect("the crowd reaches the same hosts"));
        let form = any_of(&[Form::Message, Form::Pipeline, Form::Interactive]);
        let (request, sent) = (request(form, &[any_of(STATEMENTS)]), crowd.now());
        let (outcome, _) = client.attempt(&request, crowd.load.patience).await;
        if outcome != Outcome::Abandoned {
            client.note(form, sent, outcome, Work::Errand(errand));
        }
        client.move_on();
    }
}
