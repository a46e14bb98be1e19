//! `START_REPLICATION`: a copy in both directions, of the feed and keepalives out, and of confirmations in.

use std::time::Duration;

use bytes::BufMut;
use conclave_runtime::{Bug, Keepalive};
use conclave_session::replication::{Chunk, FeedOptions, Transmission};
use conclave_session::{Client, Engine, Response};
use conclave_value::{Lsn, Result, SqlError, SqlState, timestamp_of};
use futures::StreamExt;

use crate::connection::Connection;
use crate::decode::violation;
use crate::encode;
use crate::login::not_serving;
use crate::socket::{End, Message};

/// How often a command looks whether it has been cancelled, or its role has lost the right to it.
pub(super) const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A client that has been silent for so long is asked to answer,
const PING_AFTER: Duration = Duration::from_secs(10);
/// and after so long it loses the slot. This is `wal_sender_timeout`.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// How long a write may wait before the client's messages are looked at.
const WRITE_PAUSE: Duration = Duration::from_millis(200);
const MESSAGE_BYTES_MAX: usize = 10_000;

impl Connection {
    /// The inner error ends only the command.
    pub(super) async fn transmit(
        &mut self,
        engine: &Engine,
        name: &str,
        options: FeedOptions,
    ) -> Result<Result<()>, End> {
        let pid = self.session.list_in(engine).0;
        let mut options = FeedOptions { context: self.session.context(), ..options };
        let start = async {
            engine.admit_to_feed().await?;
            options.catalog = engine.latest_catalog();
            engine.slots()?.start(name, pid, options).await
        };
        let mut transmission = match self.unless_interrupted(engine, start).await {
            Ok(transmission) => transmission,
            Err(error) => return Ok(Err(error)),
        };
        // As text, and of no columns.
        encode::message(b'W', &mut self.socket.output, |output| output.put_bytes(0, 3));
        // Its silence is judged here. The kernel would also give up one that only reads slowly.
        let keepalive = self.session.keepalive();
        self.socket.set_keepalive(Keepalive { user_timeout: Some(Duration::ZERO), ..keepalive })?;
        self.session.note_feeding(true);
        let outcome = self.copy_both_ways(engine, &mut transmission).await?;
        self.session.note_feeding(false);
        self.socket.set_keepalive(keepalive)?;
        if let Err(error) = outcome {
            return Ok(Err(error));
        }
        let finished = self.unless_interrupted(engine, transmission.finish()).await;
        self.socket.send(Response::CopyDone);
        Ok(finished.map(|_| self.socket.send(Response::Complete("COPY 0"))))
    }

    /// Returns once the client has ended its side.
    async fn copy_both_ways(
        &mut self,
        engine: &Engine,
        transmission: &mut Transmission,
    ) -> Result<Result<()>, End> {
        let runtime = self.runtime.clone();
        let (mut sent, mut heard_at, mut next_look) =
            (Lsn(0), runtime.now(), runtime.now() + LOOK_INTERVAL);
        let mut pause = WRITE_PAUSE;
        loop {
            let written =
                runtime.timeout(std::mem::replace(&mut pause, WRITE_PAUSE), self.write_out());
            let is_written = written.await.ok().transpose()?.is_some();
            self.socket.release(false);
            self.require_welcome()?;
            if let Err(error) = self.require_service(engine) {
                return Ok(Err(error));
            }
            tokio::select! {
                biased;
                () = self.registration.signal.notified() => self.catch_up(),
                () = runtime.sleep_until(next_look) => {
                    let admitted = engine.admit_to_feed().await;
                    // What it has sent while it was being written to has yet to be looked at.
                    let silence = if self.socket.backlog() == 0 { runtime.now() - heard_at } else { Duration::ZERO };
                    if admitted.is_err() && !runtime.planted(Bug("FeedOutlivesRight")) {
                        return Ok(admitted);
                    } else if silence > SILENCE_MAX {
                        let reason = "terminating connection due to replication timeout";
                        return Err(SqlError::new(SqlState::CONNECTION_FAILURE, reason).into());
                    } else if silence > PING_AFTER && is_written {
                        self.send_keepalive(sent, true);
                    }
                    next_look = runtime.now() + LOOK_INTERVAL;
                }
                message = self.socket.message(MESSAGE_BYTES_MAX) => {
                    let Message { tag, body } = message?;
                    // More may have come with it.
                    (heard_at, pause) = (runtime.now(), Duration::ZERO);
                    self.socket.excuse_stall();
                    match (tag, &body[..]) {
                        // What has been written, flushed and applied, the time, and whether to answer.
                        (b'd', [b'r', numbers @ .., wants_answer]) if let ([_, flushed, _, _], []) = numbers.as_chunks() => {
                            let flushed = Lsn(u64::from_be_bytes(*flushed)).min(sent);
                            transmission.confirmed.update(|it| *it = flushed.max(*it));
                            if *wants_answer != 0 && is_written {
                                self.send_keepalive(sent, false);
                            }
                        }
                        // A standby's feedback concerns only PostgreSQL's vacuum.
                        (b'd', [b'h', ..]) => {}
                        (b'c', _) => return Ok(Ok(())),
                        (b'X', _) => return Err(End::Closed),
                        _ => return Err(violation(format!("unexpected message of type {tag:#04X} during replication")).into()),
                    }
                }
                () = std::future::ready(()), if !is_written => {}
                chunk = transmission.chunks.next() => match chunk.unwrap_or_else(|| Err(not_serving())) {
                    Ok(Chunk { bytes, through }) => {
                        (self.socket.output, sent) = (bytes, through);
                        self.send_keepalive(sent, false);
                        runtime.yield_now().await;
                    }
                    Err(error) => return Ok(Err(error)),
                },
            }
        }
    }

    fn send_keepalive(&mut self, sent: Lsn, wants_answer: bool) {
        encode::message(b'd', &mut self.socket.output, |output| {
            output.put_u8(b'k');
            output.put_u64(sent.0);
            output.put_i64(timestamp_of(self.runtime.wall_clock()));
            output.put_u8(wants_answer.into());
        });
    }
}
