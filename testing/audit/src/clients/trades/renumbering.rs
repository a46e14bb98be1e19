//! Migrations that call `setval`. A value that one has been shown is never given again, however it ends.

use std::time::Duration;

use futures::FutureExt;

use super::{Charter, long_errand, request};
use crate::Claim;
use crate::clients::{Client, only_row};
use crate::errands::{Due, Trade};
use crate::record::Form;
use crate::session::Request;

pub const RENUMBERING: Charter = Charter {
    setup: "DROP SCHEMA IF EXISTS audit_renumbering CASCADE; CREATE SCHEMA audit_renumbering",
    tickets: None,
    flaws: &[],
    staff: |at| vec![renumber(at(1), at(2)).boxed()],
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum End {
    Commit,
    Rollback,
    Timeout,
    HangUp,
}

/// Each sequence is new and is set only once, so no `setval` can have taken it back.
async fn renumber(mut migrator: Client, mut drawer: Client) {
    let errand = |what, due| long_errand(Trade::Renumbering, what, due);
    for end in [End::Commit, End::Rollback, End::Timeout, End::HangUp].into_iter().cycle() {
        if !migrator.rest(Duration::from_millis(700)).await {
            return;
        }
        [&mut migrator, &mut drawer].into_iter().for_each(Client::move_on);
        let name = format!("audit_renumbering.numbers_{}", migrator.next_ticket());
        let create = Request::script(format!("CREATE SEQUENCE {name}"));
        if migrator.run(errand("make a sequence", Due::Success), create).await.is_none() {
            continue;
        }
        let (what, due) = match end {
            End::Timeout => ("set a sequence and time out", Due::AnyRefusal),
            _ => ("set a sequence", Due::SuccessOrConflict),
        };
        let (outcome, results) = migrator.migrate(errand(what, due), migration(&name, end)).await;
        let draw = format!("SELECT nextval('{name}') FROM generate_series(1, 10)");
        let drawn = drawer.run(errand("draw after a setval", Due::Success), Request::script(draw));
        if let Some(drawn) = drawn.await
            && let Some([shown]) = results.get(2).and_then(only_row)
            && drawn[0].contains(&vec![shown.to_string()])
        {
            let evidence = format!("{shown} was given again after {end:?}, which gave {outcome:?}");
            drawer.crowd.object(Claim::Numbers, evidence);
        }
        let drop = format!("DROP SEQUENCE {name}; DROP TABLE IF EXISTS {name}_table");
        drawer.run(errand("drop a sequence", Due::Success), Request::script(drop)).await;
    }
}

fn migration(name: &str, end: End) -> Request {
    let statements: [&str; 5] = [
        &format!("CREATE TABLE {name}_table (id int)"),
        &format!("SELECT setval('{name}', 2)"),
        &format!("SELECT nextval('{name}')"),
        if end == End::Timeout { "SET LOCAL statement_timeout = 200" } else { "SELECT 1" },
        "SELECT pg_sleep(0.4)",
    ];
    let (rolls_back, hangs_up) = (end == End::Rollback, end == End::HangUp);
    Request { rolls_back, hangs_up, ..request(Form::Interactive, &statements) }
}
