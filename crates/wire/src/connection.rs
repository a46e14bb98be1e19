//! One client, from its login to its last message.

use std::pin::pin;

use conclave_runtime::{Runtime, Stream};
use conclave_session::{Engine, Pace, Request, Session};
use conclave_value::{SqlError, SqlState};
use futures::FutureExt;

use crate::calls::calls_in;
use crate::decode::{self, Next};
use crate::login::log_in;
use crate::server::{Registration, Welcome};
use crate::socket::{End, HEADER_BYTES, Message, Socket};

/// The room for requests that an idle connection keeps.
const BATCH_REQUESTS_IDLE: usize = 32;
/// Bounds a batch of tiny messages, whose requests are much larger than their bytes.
const BATCH_REQUESTS_MAX: usize = 32_768;
/// A batch may be so many times as long as a message that is not yet large.
const BATCH_MESSAGES_MAX: usize = 8;
/// To receive more takes far longer than a payment does, however soon it is answered.
const LARGE_BATCH_BYTES: usize = 16 << 10;

pub(crate) async fn serve(
    runtime: Runtime,
    mut registration: Registration,
    stream: Stream,
    peer: String,
) {
    let shared = registration.shared.clone();
    let Some((stream, peer)) =
        Box::pin(crate::proxy::find_client(&runtime, &shared, stream, peer)).await
    else {
        return;
    };
    // Boxed, or every connection would keep the room that a TLS handshake needs.
    let login = Box::pin(shared.lobby.with_permit(&peer, |permit| async {
        let login = pin!(log_in(&runtime, &mut registration, stream, (&peer, permit)));
        Ok(runtime.timeout(shared.settings.login_timeout, shared.strangers.run(None, login)).await)
    }));
    let outcome = login.await.ok().and_then(Result::ok).unwrap_or(Err(End::Closed));
    let end = match outcome {
        Ok((mut socket, mut session)) => {
            socket.canceller = session.canceller().clone();
            socket.take_turns();
            session.set_client_address(&peer);
            if let Some((_, throttle)) = &registration.role {
                socket.large_messages = throttle.large_messages.clone();
                socket.throttle = Some(throttle.clone());
            }
            let (engine, welcome, batch) = Default::default();
            let mut connection =
                Connection { runtime, registration, socket, session, engine, welcome, batch };
            connection.catch_up();
            connection.converse().await
        }
        Err(end) => end,
    };
    if let End::Fatal(error) = end {
        tracing::debug!(peer, %error, "closed a client's connection");
    }
}

pub(crate) struct Connection {
    pub runtime: Runtime,
    pub registration: Registration,
    pub socket: Socket,
    pub session: Session,
    pub engine: Option<Engine>,
    welcome: Welcome,
    pub batch: Vec<Request>,
}

impl Connection {
    async fn converse(mut self) -> End {
        let end = self.answer_batches().await.err().unwrap_or(End::Closed);
        let is_sent_away = self.welcome != Welcome::All || self.socket.is_in_doubt;
        let is_terminated = self.session.canceller().termination().is_some();
        // The transaction ends first: the client may be slow to take the news.
        drop((self.session, self.engine, self.socket.payer.take()));
        if let End::Fatal(error) = &end
            && error.state == SqlState::ADMIN_SHUTDOWN
            && !is_terminated
            && self.socket.replication.is_none()
        {
            Box::pin(self.socket.turn_away(error)).await;
        }
        Box::pin(self.socket.close(&end)).await;
        if is_sent_away {
            Box::pin(self.socket.linger()).await;
        }
        end
    }

    async fn answer_batches(&mut self) -> Result<(), End> {
        let (mut next, pace) = (Next::ReadMore, self.session.pace());
        // Of requests that have waited behind one that a failure blocked.
        let mut overdue_bytes = 0_usize;
        let throttle = self.registration.role.as_ref().map(|(_, throttle)| throttle.clone());
        throttle.iter().for_each(|it| pace.count_long_calls_in(it.long_calls.clone()));
        while next != Next::RunAndClose {
            self.socket.set_keepalive(self.session.keepalive())?;
            self.write_out().await?;
            self.socket.release(self.session.keeps_messages());
            self.batch.shrink_to(BATCH_REQUESTS_IDLE);
            if self.session.is_idle() && overdue_bytes == 0 && self.answer_calls(&pace).await? {
                if self.session.was_blocked() {
                    overdue_bytes = self.socket.backlog();
                }
                continue;
            }
            let bytes;
            (next, bytes) = match &throttle {
                None => self.read_batch().await?,
                Some(throttle) => {
                    let (read, time) = throttle.time(self.read_batch()).await;
                    read.inspect(|(_, bytes)| {
                        if *bytes > LARGE_BATCH_BYTES {
                            throttle.charge(time)
                        }
                    })?
                }
            };
            self.socket.note_request()?;
            self.socket.expect_answers(&self.batch);
            if self.socket.replication.is_some() {
                Box::pin(self.answer_replication_command()).await?;
            }
            let engine = self.engine.as_ref().filter(|_| overdue_bytes == 0);
            overdue_bytes = overdue_bytes.saturating_sub(bytes);
            if !self.batch.is_empty() {
                let may_hog = match &throttle {
                    Some(throttle) => self.socket.may_hog(&throttle.parsing).await,
                    None => false,
                };
                let mut run = pin!(self.session.run(engine, &mut self.batch, &mut self.socket));
                match &self.registration.role {
                    None => run.await?,
                    Some((_, throttle)) if may_hog => {
                        throttle.run(Some(&pace), pin!(self.runtime.aside(&mut run))).await?
                    }
                    Some((_, throttle)) => throttle.run(Some(&pace), run).await?,
                }
            }
            if self.session.was_blocked() {
                overdue_bytes = self.socket.backlog();
            }
        }
        Ok(())
    }

    /// Waits for the next messages. Returns false, and leaves them, unless they begin with calls that can be chained.
    async fn answer_calls(&mut self, pace: &Pace) -> Result<bool, End> {
        loop {
            self.require_welcome()?;
            let (period, runtime) =
                (self.session.listening_period().filter(|_| self.engine.is_some()), &self.runtime);
            tokio::select! {
                biased;
                () = self.registration.signal.notified() => self.catch_up(),
                received = self.socket.receive() => break received?,
                () = async { runtime.sleep(period.unwrap_or_default()).await }, if period.is_some() => Box::pin(self.hear()).await?,
            }
        }
        let Self { socket, session, engine: Some(engine), registration, .. } = self else {
            return Ok(false);
        };
        let answer = async {
            let mut chain = session.begin_chain(engine, calls_in(socket.input()))?;
            let bytes = session.run_chain(engine, &mut chain, socket).await;
            if session.was_slow(engine, &chain) {
                let answered = calls_in(&socket.input()[..bytes]);
                Box::pin(session.log_slow_calls(engine, &chain, answered)).await;
            }
            Some(bytes)
        };
        let answered = match &registration.role {
            None => answer.await,
            Some((_, throttle)) => throttle.run(Some(pace), pin!(answer)).await,
        };
        let Some(bytes) = answered else { return Ok(false) };
        socket.pass_over(bytes);
        socket.note_request()?;
        Ok(true)
    }

    pub async fn write_out(&mut self) -> Result<(), End> {
        loop {
            tokio::select! {
                biased;
                written = self.socket.write_out() => return Ok(written?),
                () = self.registration.signal.notified() => self.catch_up(),
            }
            // A client that reads nothing must not keep its transaction by that.
            self.session.canceller().termination().map_or(Ok(()), Err)?;
        }
    }

    async fn hear(&mut self) -> Result<(), End> {
        if let Some(engine) = &self.engine {
            self.session.hear(engine, &mut self.socket).await?;
        }
        self.write_out().await
    }

    /// Reads messages until the client waits for answers, or the batch is full, and counts their bytes.
    async fn read_batch(&mut self) -> Result<(Next, usize), End> {
        let mut bytes = 0;
        loop {
            let Some(Message { tag, body }) = self.next_message().await? else {
                return Ok((Next::Run, bytes));
            };
            bytes += HEADER_BYTES + body.len();
            let next = decode::add_to_batch(tag, body, &mut self.batch)?;
            if next != Next::ReadMore
                || bytes > BATCH_MESSAGES_MAX * self.registration.shared.settings.batch_bytes_max
                || self.batch.len() >= BATCH_REQUESTS_MAX
            {
                return Ok((next, bytes));
            }
        }
    }

    async fn next_message(&mut self) -> Result<Option<Message>, End> {
        let size_limit = self.registration.shared.settings.message_bytes_max;
        let has_begun = !self.batch.is_empty();
        // The rest of a pipeline has usually arrived with its first message.
        if has_begun
            && let Some(message) = self.socket.message_of_batch(size_limit, true).now_or_never()
        {
            return message;
        }
        loop {
            self.require_welcome()?;
            let idle_limit = self.session.idle_limit();
            let message = async {
                let message = self.socket.message_of_batch(size_limit, has_begun);
                let Some(limit) = idle_limit else { return message.await };
                let idle = || {
                    SqlError::new(
                        SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                        "terminating connection due to idle-in-transaction timeout",
                    )
                };
                self.runtime.timeout(limit, message).await.map_err(|_| idle())?
            };
            tokio::select! {
                biased;
                () = self.registration.signal.notified() => self.catch_up(),
                message = message => return message,
            }
        }
    }

    pub fn require_welcome(&self) -> Result<(), SqlError> {
        match self.welcome {
            _ if let Some(error) = self.session.canceller().termination() => Err(error),
            _ if self.socket.is_in_doubt => Err(SqlError::new(
                SqlState::ADMIN_SHUTDOWN,
                "terminating connection because the outcome of a transaction is unknown",
            )
            .with_hint("Nothing that is unanswered has been run. Connect again.")),
            Welcome::All => Ok(()),
            Welcome::Shed | Welcome::InTransaction if self.session.holds_engine() => Ok(()),
            // An idle client does not look at its socket, and would go on believing that it has its locks.
            Welcome::Shed if self.session.has_belongings() || self.socket.replication.is_some() => {
                Ok(())
            }
            Welcome::Shed => Err(SqlError::new(
                SqlState::ADMIN_SHUTDOWN,
                "terminating connection because this instance is a busy home",
            )
            .with_hint("Nothing that is unanswered has been run. Use another instance.")),
            _ => Err(SqlError::new(
                SqlState::ADMIN_SHUTDOWN,
                "terminating connection due to administrator command",
            )
            .with_hint("This instance is stopping, and has changed nothing more. Use another.")),
        }
    }

    pub fn catch_up(&mut self) {
        let (engine, welcome) = self.registration.shared.standing();
        if self.engine.as_ref().is_some_and(|old| engine.as_ref().is_none_or(|new| !new.is(old))) {
            self.session.release_engine();
        }
        engine.as_ref().map(|engine| self.session.list_in(engine));
        let role = self.registration.role.as_ref().map(|(role, _)| *role);
        (self.engine, self.welcome) = (engine.map(|engine| engine.for_role(role)), welcome);
        self.socket.payer = role.and_then(|_| self.engine.clone());
    }
}
