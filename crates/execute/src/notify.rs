//! `LISTEN` and `NOTIFY`.
//!
//! A transaction's last act is to append its notifications to a queue in the root tree. So they exist only if it commits, are in
//! the order of the commits, and outlive any instance. Listeners poll that queue.
//!
//! | key | value |
//! |---|---|
//! | `15`, a position, big-endian | the sender's pid, and a list of channels with payloads |
//! | `15`, `FF` | the position of the next row |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use conclave_plan::configuration::Configuration;
use conclave_plan::stop::{Flow, error, fail};
use conclave_transaction::{Cursor, Direction, Error, Intent, Transaction, TreeId};
use conclave_types::codec;
use serde::{Deserialize, Serialize};

use crate::Engine;
use crate::executor::Executor;

const PREFIX: u8 = 15;
const END_KEY: &[u8] = &[PREFIX, 0xFF];
/// Positions count bytes, and so many more for each row.
const ROW_OVERHEAD: u64 = 128;
const QUEUE_BYTES: u64 = 16 << 20;
const TRANSACTION_BYTES_MAX: usize = 4 << 20;
const ROW_BYTES: usize = 2048;
const PAYLOAD_BYTES_MAX: usize = 7999;
const CHANNEL_BYTES_MAX: usize = 63;
const CHANNELS_MAX: usize = 4096;
const BATCH_ROWS: usize = 256;
/// So little that a listener seldom needs a snapshot.
const BATCH_BYTES: u64 = 32 << 10;

/// Some of one transaction's.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Notifications {
    pub pid: u32,
    /// Channels and payloads.
    pub sent: Vec<(String, String)>,
}

fn key_at(position: u64) -> Vec<u8> {
    [&[PREFIX][..], &position.to_be_bytes()].concat()
}

fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Flow<T> {
    codec::decode(bytes)
        .map_err(|cause| error!(DATA_CORRUPTED, "a bad row of notifications: {cause}").into())
}

async fn read_end(transaction: &mut Transaction, intent: Intent) -> Flow<u64> {
    transaction.get(TreeId::ROOT, END_KEY, intent).await?.map_or(Ok(0), decode)
}

/// The position that follows all notifications so far.
pub async fn end_of_queue(engine: &Engine) -> Flow<u64> {
    let mut transaction = engine.database().begin();
    let end = read_end(&mut transaction, Intent::Read).await?;
    transaction.confirm().await?;
    Ok(end)
}

/// The first rows from `start` up to `end`, each with its position, and the position after them.
pub async fn read(
    engine: &Engine,
    mut start: u64,
    end: u64,
) -> Flow<(Vec<(u64, Notifications)>, u64)> {
    let (mut transaction, mut all) = (engine.database().begin(), Vec::new());
    let [low, high] = [start, end.min(start + BATCH_BYTES)].map(key_at);
    let rows = loop {
        let mut cursor =
            Cursor::new(TreeId::ROOT, &low, Some(&high), Direction::Forward, Intent::Read);
        let outcome = match transaction.scan(&mut cursor, BATCH_ROWS).await {
            Ok(rows) => transaction.confirm().await.map(|()| rows),
            failure => failure,
        };
        match outcome {
            // A read that counts as long ends so every time, until it is restarted on a snapshot.
            Err(Error::Conflict) => transaction.restart().await?,
            outcome => break outcome?,
        }
    };
    if rows.get(0).is_none_or(|(key, _)| key != key_at(start)) {
        fail!(
            PROGRAM_LIMIT_EXCEEDED,
            "this listener has fallen more than {QUEUE_BYTES} bytes of notifications behind"
        );
    }
    for (_, value) in rows.iter() {
        all.push((start, decode(value)?));
        start += ROW_OVERHEAD + value.len() as u64;
    }
    Ok((all, start))
}

pub(crate) fn notify(executor: &mut Executor, channel: &str, payload: &str) -> Flow<()> {
    if channel.is_empty() || channel.len() > CHANNEL_BYTES_MAX {
        fail!(
            INVALID_PARAMETER_VALUE,
            "channel name {}",
            if channel.is_empty() { "cannot be empty" } else { "too long" }
        );
    } else if payload.len() > PAYLOAD_BYTES_MAX {
        fail!(INVALID_PARAMETER_VALUE, "payload string too long");
    }
    executor.refuse_if_read_only("NOTIFY")?;
    conclave_plan::catalog::require_finalized(
        executor.engine.database().membership().view().level,
        "NOTIFY",
    )?;
    executor.work.expect_writes();
    executor.leave_snapshot()?;
    executor.work.note_effect(&(channel, payload));
    if executor.work.attempt.deferred.add_notification(channel, payload) > TRANSACTION_BYTES_MAX {
        fail!(
            PROGRAM_LIMIT_EXCEEDED,
            "a transaction can send at most {TRANSACTION_BYTES_MAX} bytes of notifications"
        );
    }
    Ok(())
}

/// Just before the commit.
pub(crate) async fn enqueue(executor: &mut Executor<'_>) -> Flow<()> {
    let (pending, mut seen) =
        (executor.work.attempt.deferred.take_notifications(), BTreeSet::new());
    let sent = Vec::from_iter(pending.iter().filter(|it| seen.insert(*it)).cloned());
    let work = &mut *executor.work;
    let all = Notifications { pid: work.locks.session().pid, sent };
    if !work.is_draft() {
        return append(&mut work.transaction, &all).await;
    }
    // Its writes to the queue would be dropped. This one only sees to it that it is committed as a draft.
    let end = read_end(&mut work.transaction, Intent::Write).await?;
    work.transaction.put(TreeId::ROOT, END_KEY, &codec::encode(&end))?;
    work.attempt.deferred.of_draft = Some(all.into());
    Ok(())
}

/// For the transaction that commits a draft.
pub(crate) async fn adopt(executor: &mut Executor<'_>, transaction: &mut Transaction) -> Flow<()> {
    match executor.work.attempt.deferred.of_draft.clone() {
        Some(all) => {
            executor.engine.runtime().probe("sql: a draft sent notifications");
            append(transaction, &all).await
        }
        None => Ok(()),
    }
}

async fn append(transaction: &mut Transaction, all: &Notifications) -> Flow<()> {
    let (pid, mut rest) = (all.pid, all.sent.clone().into_iter().peekable());
    let start = read_end(transaction, Intent::Write).await?;
    let mut end = start;
    while rest.peek().is_some() {
        let (mut row, mut bytes) = (Notifications { pid, sent: Vec::new() }, 0);
        while let Some(next) = rest.next_if(|_| bytes < ROW_BYTES) {
            bytes += next.0.len() + next.1.len();
            row.sent.push(next);
        }
        let (key, value) = (key_at(end), codec::encode(&row));
        transaction.get(TreeId::ROOT, &key, Intent::Write).await?;
        transaction.put(TreeId::ROOT, &key, &value)?;
        end += ROW_OVERHEAD + value.len() as u64;
    }
    transaction.put(TreeId::ROOT, END_KEY, &codec::encode(&end))?;
    if end > QUEUE_BYTES {
        let [low, high] = [start, end].map(|it| key_at(it.saturating_sub(QUEUE_BYTES)));
        let mut cursor =
            Cursor::new(TreeId::ROOT, &low, Some(&high), Direction::Forward, Intent::Write);
        while let Some(oldest) =
            Some(transaction.scan(&mut cursor, BATCH_ROWS).await?).filter(|it| !it.is_empty())
        {
            oldest.iter().try_for_each(|(key, _)| transaction.delete(TreeId::ROOT, key))?;
        }
    }
    Ok(())
}

pub(crate) async fn listen(executor: &mut Executor<'_>, channel: &str) -> Flow<()> {
    if executor.work.attempt.configuration.channels.len() >= CHANNELS_MAX {
        fail!(PROGRAM_LIMIT_EXCEEDED, "a session can listen on at most {CHANNELS_MAX} channels");
    }
    // An `UNLISTEN` takes effect only with the commit, so this one has never stopped.
    let start = match executor.work.initial_configuration().channels.get(channel) {
        Some(&start) => start,
        None => end_of_queue(executor.engine).await?,
    };
    change_channels(executor, |all| _ = all.entry(channel.to_owned()).or_insert(start))
}

pub(crate) fn unlisten(executor: &mut Executor, channel: Option<&str>) -> Flow<()> {
    change_channels(executor, |all| all.retain(|own, _| channel.is_some_and(|it| it != own)))
}

/// They are part of the configuration, and so follow commits and rollbacks as a `SET` does.
fn change_channels(
    executor: &mut Executor,
    change: impl FnOnce(&mut BTreeMap<String, u64>),
) -> Flow<()> {
    executor.identity()?;
    let attempt = &executor.work.attempt;
    let mut current = Configuration::clone(&attempt.configuration);
    let mut lasting =
        Configuration::clone(attempt.lasting.as_ref().unwrap_or(&attempt.configuration));
    change(Arc::make_mut(&mut current.channels));
    lasting.channels = current.channels.clone();
    executor.note_copied(current.channels.len() * CHANNEL_BYTES_MAX);
    executor.work.configure(Arc::new(current), Some(Arc::new(lasting)));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes() {
        let row = Notifications { pid: 7, sent: vec![("jobs".to_owned(), "1".to_owned())] };
        assert_eq!(codec::encode(&row), b"\x07\x01\x04jobs\x011");
        assert_eq!(key_at(258), [15, 0, 0, 0, 0, 0, 0, 1, 2]);
    }

    #[test]
    fn fuzz_notifications() {
        conclave_simulator::fuzz_codec!(Notifications);
    }
}
