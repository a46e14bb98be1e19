//! Changes of the ledger's own schema, and bulk loads into it, while it is in use.

use crate::client::{Client, Form};
use crate::connection::Statement;
use crate::ledger::{Ledger, SCHEMA, UNUSED_ACCOUNTS};
use crate::shelves::TOO_LARGE;

/// None of these changes any answer. The final check holds each index against its table.
const CHANGES: &[&str] = &[
    "CREATE INDEX IF NOT EXISTS by_payer ON transfers (payer)",
    "CREATE UNIQUE INDEX IF NOT EXISTS by_key ON entries (bank, reference, account)",
    "CREATE INDEX IF NOT EXISTS by_balance ON accounts (balance)",
    "DROP INDEX IF EXISTS by_payer",
    "DROP INDEX IF EXISTS by_key",
    "DROP INDEX IF EXISTS by_balance",
    "ALTER TABLE accounts ADD COLUMN IF NOT EXISTS rating bigint NOT NULL DEFAULT 3",
    "ALTER TABLE accounts DROP COLUMN IF EXISTS rating",
];

pub async fn alter(Ledger { run, history }: Ledger) {
    let (world, mut unused) = (&run.world, UNUSED_ACCOUNTS);
    let procedures = &SCHEMA[SCHEMA.find("CREATE PROCEDURE").expect("the schema has procedures")..];
    let procedures = procedures.replace("CREATE PROCEDURE", "CREATE OR REPLACE PROCEDURE");
    let mut client = Client::new(&run, None, &[TOO_LARGE]);
    while run.think(run.shape.schema_pause).await {
        let form = *world.choose(&[Form::Message, Form::Interactive]);
        client.connect().await;
        if world.chance(0.25) {
            let ids = unused..unused + world.choose(&[10, 200]);
            unused = ids.end;
            let text = "INSERT INTO accounts SELECT n, 'new', 0 FROM generate_series($1, $2) n";
            let opening = Statement::new(text, &[ids.start, ids.end - 1]);
            let outcome = client.transact(form, &[opening]).await;
            history.lock().openings.push((ids, outcome));
        } else if world.chance(0.1) {
            client.transact(form, &[procedures.clone().into()]).await;
        } else {
            client.transact(form, &[Statement::new(world.choose::<&str>(CHANGES), &[])]).await;
        }
    }
}
