//! Callers that fall silent, each of whom must be sent away in the time that the documents give.

use std::time::Duration;

use anyhow::{Result, ensure};
use conclave_bench::Connection;
use conclave_instance::config::Address;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};

use super::Client;
use crate::Claim;
use crate::record::Outcome;
use crate::session::Request;

const HANDSHAKE_SECONDS: u64 = 10;
const LOGIN_SECONDS: u64 = 30;
const LOAD_SECONDS: u64 = 120;
const STALL_SECONDS: u64 = 300;

/// For getting to the silence, and for noticing its end.
const ALLOWANCE: Duration = Duration::from_secs(5);

/// Of a kilobyte each, which makes a large `COPY`.
const LOAD_ROWS: usize = 40_000;

pub async fn loiter_everywhere(client: &mut Client) {
    let setup = "DROP TABLE IF EXISTS audit_idle, audit_stalled; \
        CREATE TABLE audit_idle (id int PRIMARY KEY, padding text); CREATE TABLE audit_stalled (id int)";
    client.chore(setup.into()).await.expect("the tables can be made");
    let (client, crowd) = (&*client, &client.crowd);
    let config = &crowd.deployment.as_ref().expect("the audit has made this cluster").config;
    let instance = &config.instances[usize::from(client.instance - 1)];
    let result = "SELECT repeat('x', 1000000) FROM generate_series(1, 100)";
    let mut silences: Vec<(&str, u64, LocalBoxFuture<Result<()>>)> = vec![
        ("a login", LOGIN_SECONDS, say_nothing(client, &instance.sql).boxed_local()),
        ("a load", LOAD_SECONDS, keep_writers_out(client).boxed_local()),
        ("a result", STALL_SECONDS, stall(client, result).boxed_local()),
        ("a COPY", STALL_SECONDS, stall(client, "COPY audit_stalled FROM STDIN").boxed_local()),
    ];
    for door in [&instance.mesh, &instance.heartbeat, &instance.admin, &config.disks[0].address] {
        silences.push(("a handshake", HANDSHAKE_SECONDS, say_nothing(client, door).boxed_local()));
    }
    let time = async |(what, seconds, silence): (&str, u64, LocalBoxFuture<Result<()>>)| {
        let (began, due) = (crowd.now(), Duration::from_secs(seconds));
        let outcome = client.runtime.timeout(due + 4 * ALLOWANCE, silence).await;
        let borne = crowd.now() - began;
        let evidence = format!("silence in {what} was borne for {borne:.1?}, against {due:?}");
        match outcome {
            Ok(Err(error)) => crowd.object(Claim::Answered, format!("{evidence}: {error:#}")),
            _ if borne < due => crowd.object(Claim::Answered, evidence),
            _ if borne > due + ALLOWANCE && crowd.load.is_strict => {
                crowd.object(Claim::Prompt, evidence);
            }
            _ => {}
        }
    };
    join_all(silences.into_iter().map(time)).await;
}

async fn connect(client: &Client) -> Result<Connection> {
    Ok(client.dialer.connect(&client.runtime, usize::from(client.instance - 1)).await?)
}

/// Returns when the other end has hung up.
async fn say_nothing(client: &Client, address: &Address) -> Result<()> {
    let stream = client.runtime.connect(&address.to_string()).await?;
    let mut connection = Connection::new(Box::new(stream));
    while connection.receive().await.is_ok() {}
    Ok(())
}

/// Sends `sql` and reads nothing. Returns when the session has ended.
async fn stall(client: &Client, sql: &str) -> Result<()> {
    let (mut connection, mut pid) = (connect(client).await?, String::new());
    let mut note = |column: &[u8]| pid = String::from_utf8_lossy(column).into();
    connection.run("SELECT pg_backend_pid()", |row| row.columns().for_each(&mut note)).await?;
    connection.query(|body| body.extend(sql.bytes()));
    connection.flush().await?;
    let mut watcher = client.crowd.client(&client.runtime, client.instance);
    let question = format!("SELECT 1 FROM pg_stat_activity WHERE pid = {pid}");
    while !watcher.chore(question.clone()).await?[0].is_empty() {
        client.runtime.sleep(Duration::from_millis(500)).await;
    }
    Ok(())
}

/// Returns when a writer has got past the load, which must then have failed.
async fn keep_writers_out(client: &Client) -> Result<()> {
    let mut loader = connect(client).await?;
    loader.query(|body| body.extend(b"COPY audit_idle FROM STDIN"));
    for id in 0..LOAD_ROWS {
        loader.send(Some(b'd'), |body| body.extend(format!("{id}\t{:1000}\n", "x").bytes()));
    }
    loader.flush().await?;
    client.runtime.sleep(ALLOWANCE).await;
    let insert = Request::script("INSERT INTO audit_idle VALUES (-1)");
    let mut writer = client.crowd.client(&client.runtime, client.instance);
    let (outcome, _) = writer.attempt(&insert, Duration::from_secs(STALL_SECONDS)).await;
    ensure!(outcome == Outcome::Committed, "the writer got {outcome:?}");
    loader.send(Some(b'c'), |_| ());
    let ended = loader.finish(|_| ()).await;
    ensure!(ended.as_ref().is_err_and(|it| it.code() == Some("57014")), "the load got {ended:?}");
    Ok(())
}
