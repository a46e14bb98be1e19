//! A table that is filled in bursts and consumed from its head, so that its rows keep being flushed and
//! retrieved. Each transaction is its own oracle: a row of `backlog_ends` says which row must be first.

use conclave_instance::Stack;
use conclave_transaction::{Result, TreeId};

use crate::client::{Client, Form, Outcome};
use crate::connection::Statement;
use crate::files::inside;
use crate::run::{MILLISECOND, Run, SECOND};

const BURST: i64 = 120;

const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS backlog (id bigint PRIMARY KEY, body text);
    CREATE TABLE IF NOT EXISTS backlog_ends (id bigint PRIMARY KEY, head bigint, tail bigint);
    INSERT INTO backlog_ends VALUES (1, 0, 0) ON CONFLICT DO NOTHING";

pub async fn consume(run: Run) {
    let mut client = Client::new(&run, None, &[]).patient();
    client.insist(&[Statement::new(SCHEMA, &[])]).await;
    let take = [
        "DELETE FROM backlog WHERE id = (SELECT id FROM backlog ORDER BY id LIMIT 1) RETURNING id",
        "UPDATE backlog_ends SET head = head + 1 WHERE head < tail RETURNING head - 1",
    ];
    let take = take.map(|text| Statement::new(text, &[]));
    let fill = [
        "INSERT INTO backlog SELECT tail + n, repeat('x', 40) FROM backlog_ends, generate_series(0, $1 - 1) n",
        "UPDATE backlog_ends SET tail = tail + $1",
    ];
    let fill = fill.map(|text| Statement::new(text, &[BURST]));
    while run.think(60 * MILLISECOND).await {
        if client.transact(Form::Message, &take).await != Outcome::Committed {
            continue;
        }
        assert_eq!(client.results[0], client.results[1], "the backlog's first row is wrong");
        if client.results[0].is_empty() {
            client.transact(Form::Message, &fill).await;
            // The instance may be paused.
            let flush = inside(run.any_stack().await, flush_all);
            let _ = run.runtime.timeout(5 * SECOND, flush).await;
        }
    }
}

/// Left to itself, the server would take the backlog for a queue, and keep it in leaves.
pub async fn flush_all(Stack { forest, database, compactor, .. }: Stack) -> Result<()> {
    for tree in forest.trees().await?.into_iter().rev().map(|tree| tree.id) {
        if !TreeId::FIXED.contains(&tree) && database.is_kept(tree).await? {
            let _ = compactor.flush(tree).await;
        }
    }
    Ok(())
}
