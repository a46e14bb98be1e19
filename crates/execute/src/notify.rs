//! `LISTEN` and `NOTIFY`.
//!
//! A transaction's last act is to append its notifications to a queue in the root tree. So they exist only if it commits, are in
//! the order of the commits, and outlive any instance. Listeners poll that queue.
//!
//! | key | value |
//! |---|---|
//! | `15`, a position, big-endian | the sender's pid, and a list of channels with payloads |
//! | `15`, `FD` | the range of positions over which trimmed rows have been noted |
//! | `15`, `FE`, 12 bits of a channel's hash | the position of the last trimmed row that had such a channel |
//! | `15`, `FF` | the position of the next row |

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_plan::configuration::Configuration;
use conclave_plan::stop::{Flow, error, fail};
use conclave_transaction::{Cursor, Direction, Error, Intent, Rows, Transaction, TreeId};
use conclave_types::codec;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::Engine;
use crate::answers::Hasher;
use crate::executor::Executor;

const PREFIX: u8 = 15;
const NOTED_KEY: &[u8] = &[PREFIX, 0xFD];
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
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Notifications {
    pub pid: u32,
    /// Channels and payloads.
    pub sent: Vec<(String, String)>,
}

/// Rows, each with its position, and the position after them.
pub type Stretch = (Vec<(u64, Notifications)>, u64);

fn key_at(position: u64) -> Vec<u8> {
    [&[PREFIX][..], &position.to_be_bytes()].concat()
}

fn key_of_loss(channel: &str) -> [u8; 4] {
    let mut hasher = Hasher::default();
    hasher.add(channel.as_bytes());
    let [high, low, ..] = hasher.finish();
    [PREFIX, 0xFE, high >> 4, low]
}

/// A channel of the maintenance database begins with a zero, as no client's name can.
fn stored_name(executor: &Executor, channel: &str) -> String {
    [if executor.is_apart() { "\0" } else { "" }, channel].concat()
}

pub fn shown_name(channel: &str) -> &str {
    channel.trim_start_matches('\0')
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

/// The first rows from `start` up to `end`. It reads so many `batches`
/// side by side. Rows that have been trimmed are passed over, unless they may have had something for the `channels`.
pub async fn read(
    engine: &Engine,
    channels: &BTreeMap<String, u64>,
    (start, end): (u64, u64),
    batches: u64,
) -> Flow<Stretch> {
    let lows = (0..batches).map(|it| start + it * BATCH_BYTES).take_while(|&low| low < end);
    let reads = lows.map(|low| read_batch(engine, low, end.min(low + BATCH_BYTES)));
    let (mut all, mut next) = (Vec::new(), start);
    for (key, value) in try_join_all(Vec::from_iter(reads)).await?.iter().flat_map(Rows::iter) {
        if key != key_at(next) {
            break;
        }
        all.push((next, decode(value)?));
        next += ROW_OVERHEAD + value.len() as u64;
    }
    if all.is_empty() {
        next = Box::pin(skip_trimmed(engine, channels, start)).await?;
    }
    Ok((all, next))
}

async fn read_batch(engine: &Engine, low: u64, high: u64) -> Flow<Rows> {
    let (mut transaction, [low, high]) = (engine.database().begin(), [low, high].map(key_at));
    loop {
        let mut cursor =
            Cursor::new(TreeId::ROOT, &low, Some(&high), Direction::Forward, Intent::Read);
        let outcome = match transaction.scan(&mut cursor, BATCH_ROWS).await {
            Ok(rows) => transaction.confirm().await.map(|()| rows),
            failure => failure,
        };
        match outcome {
            // A read that counts as long ends so every time, until it is restarted on a snapshot.
            Err(Error::Conflict) => transaction.restart().await?,
            outcome => return Ok(outcome?),
        }
    }
}

/// Returns the position of the oldest row.
async fn skip_trimmed(engine: &Engine, channels: &BTreeMap<String, u64>, start: u64) -> Flow<u64> {
    let mut transaction = engine.database().begin();
    transaction.use_snapshot().await?;
    let cut = read_end(&mut transaction, Intent::Read).await?.saturating_sub(QUEUE_BYTES);
    let mut is_whole = noted_since(&mut transaction, cut, Intent::Read).await? <= start;
    for (channel, &since) in channels {
        let lost = transaction.get(TreeId::ROOT, &key_of_loss(channel), Intent::Read).await?;
        is_whole &= lost.map(decode::<u64>).transpose()? < Some(start.max(since));
    }
    let mut cursor =
        Cursor::new(TreeId::ROOT, &key_at(cut), Some(NOTED_KEY), Direction::Forward, Intent::Read);
    let rows = transaction.scan(&mut cursor, 1).await?;
    transaction.confirm().await?;
    match rows.get(0).and_then(|(key, _)| key.last_chunk()).filter(|_| is_whole) {
        Some(oldest) => Ok(u64::from_be_bytes(*oldest)),
        None => fail!(
            PROGRAM_LIMIT_EXCEEDED,
            "this listener has fallen more than {QUEUE_BYTES} bytes of notifications behind"
        ),
    }
}

/// From where on all that was trimmed up to `cut` has been noted. Releases before 0.5 noted nothing.
async fn noted_since(transaction: &mut Transaction, cut: u64, intent: Intent) -> Flow<u64> {
    let noted = transaction.get(TreeId::ROOT, NOTED_KEY, intent).await?;
    let noted = noted.map(decode::<(u64, u64)>).transpose()?;
    Ok(noted.filter(|(_, until)| *until == cut).map_or(cut, |(since, _)| since))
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
    let configuration = &executor.work.attempt.configuration;
    if configuration.is_read_only && !configuration.is_in_recovery {
        conclave_plan::stop::unsupported!("NOTIFY in a read-only transaction");
    }
    executor.refuse_if_read_only("NOTIFY")?;
    executor.work.expect_writes();
    executor.leave_snapshot()?;
    executor.work.note_effect(&(channel, payload));
    let channel = stored_name(executor, channel);
    if executor.work.attempt.deferred.add_notification(&channel, payload) > TRANSACTION_BYTES_MAX {
        fail!(
            PROGRAM_LIMIT_EXCEEDED,
            "a transaction can send at most {TRANSACTION_BYTES_MAX} bytes of notifications"
        );
    }
    Ok(())
}

/// Just before the commit.
pub(crate) async fn enqueue(executor: &mut Executor<'_>) -> Flow<()> {
    let sent = Vec::from_iter(executor.work.attempt.deferred.take_notifications().iter().cloned());
    let work = &mut *executor.work;
    let all = Notifications { pid: work.locks.session().pid, sent };
    if !work.is_bulk_transaction() {
        return append(&mut work.transaction, &all).await;
    }
    // Its writes to the queue would be dropped. This one only sees to it that it is committed as a bulk transaction.
    let end = read_end(&mut work.transaction, Intent::Write).await?;
    work.transaction.put(TreeId::ROOT, END_KEY, &codec::encode(&end))?;
    work.attempt.deferred.of_bulk_transaction = Some(all.into());
    Ok(())
}

/// For the transaction that commits a bulk transaction.
pub(crate) async fn adopt(executor: &mut Executor<'_>, transaction: &mut Transaction) -> Flow<()> {
    match executor.work.attempt.deferred.of_bulk_transaction.clone() {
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
        trim(transaction, start.saturating_sub(QUEUE_BYTES), end - QUEUE_BYTES).await?;
    }
    Ok(())
}

async fn trim(transaction: &mut Transaction, from: u64, cut: u64) -> Flow<()> {
    let ([low, high], mut losses) = ([from, cut].map(key_at), BTreeMap::new());
    let mut cursor =
        Cursor::new(TreeId::ROOT, &low, Some(&high), Direction::Forward, Intent::Write);
    while let Some(oldest) =
        Some(transaction.scan(&mut cursor, BATCH_ROWS).await?).filter(|it| !it.is_empty())
    {
        for (key, value) in oldest.iter() {
            let position = u64::from_be_bytes(*key.last_chunk().expect("it is a row's"));
            let Notifications { sent, .. } = decode(value)?;
            losses.extend(sent.iter().map(|(channel, _)| (key_of_loss(channel), position)));
            transaction.delete(TreeId::ROOT, key)?;
        }
    }
    let since = noted_since(transaction, from, Intent::Write).await?;
    transaction.put(TreeId::ROOT, NOTED_KEY, &codec::encode(&(since, cut)))?;
    for (key, position) in losses {
        transaction.get(TreeId::ROOT, &key, Intent::Write).await?;
        transaction.put(TreeId::ROOT, &key, &codec::encode(&position))?;
    }
    Ok(())
}

pub(crate) async fn listen(executor: &mut Executor<'_>, channel: &str) -> Flow<()> {
    if executor.work.attempt.configuration.channels.len() >= CHANNELS_MAX {
        fail!(PROGRAM_LIMIT_EXCEEDED, "a session can listen on at most {CHANNELS_MAX} channels");
    }
    let channel = &stored_name(executor, channel);
    // An `UNLISTEN` takes effect only with the commit, so this one has never stopped.
    let start = match executor.work.initial_configuration().channels.get(channel) {
        Some(&start) => start,
        None => end_of_queue(executor.engine).await?,
    };
    change_channels(executor, |all| _ = all.entry(channel.to_owned()).or_insert(start))
}

pub(crate) fn unlisten(executor: &mut Executor, channel: Option<&str>) -> Flow<()> {
    let channel = channel.map(|it| stored_name(executor, it));
    change_channels(executor, |all| {
        all.retain(|own, _| channel.as_ref().is_some_and(|it| it != own))
    })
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
        assert_eq!(key_of_loss("abc"), [15, 0xFE, 0x0B, 0x78]);
        assert_eq!(codec::encode(&(1_u64, 300_u64)), [1, 0xAC, 2]);
    }

    #[test]
    fn fuzz_notifications() {
        conclave_simulator::fuzz_codec!(Notifications);
    }
}
