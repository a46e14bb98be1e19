//! A stream with its buffers: cuts what arrives into messages, and sends what is queued.
//!
//! Every future here may be dropped at any point without losing a byte, and without giving a
//! stalled client more time: the deadlines are kept in the socket.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use conclave_runtime::{Instant, Keepalive, Runtime, Stream};
use conclave_session::{
    Canceller, ChangeStage, Charge, Client, CopyInput, Disconnected, Engine, Request, Response,
    TransactionStatus,
};
use conclave_value::{SqlError, SqlState};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::server::Shared;
use crate::throttle::Throttle;
use crate::tls::Link;
use crate::turns::Turns;
use crate::{decode, encode};

/// What a connection keeps for each direction while it is idle. A payment fits several times.
const BUFFER_BYTES_IDLE: usize = 2048;
/// How much is asked for at once from a client that keeps filling the buffer.
const READ_BYTES_MAX: usize = 64 << 10;
/// Bounds what is read ahead of a blocked request.
const BACKLOG_BATCHES_MAX: usize = 8;
/// A statement's tree and plan can take about this many times the memory of its text.
const STATEMENT_WEIGHT: usize = 64;
/// What a message takes beyond its bytes, once it has been decoded.
const MESSAGE_OVERHEAD: usize = 256;
/// Less than this fits into any client's socket, whether or not it reads.
const LARGE_OUTPUT_BYTES: usize = 8 << 10;
const UNPAID_OUTPUT_TIMEOUT: Duration = Duration::from_millis(100);
pub(crate) const HEADER_BYTES: usize = 5;

/// Why a connection ends.
#[derive(Debug)]
pub(crate) enum End {
    Closed,
    /// The client is told first.
    Fatal(SqlError),
}

impl From<SqlError> for End {
    fn from(error: SqlError) -> Self {
        Self::Fatal(error)
    }
}

impl From<Disconnected> for End {
    fn from(_: Disconnected) -> Self {
        Self::Closed
    }
}

impl From<std::io::Error> for End {
    fn from(_: std::io::Error) -> Self {
        Self::Closed
    }
}

pub(crate) struct Message {
    pub tag: u8,
    pub body: Bytes,
}

pub(crate) struct Socket {
    pub runtime: Runtime,
    shared: Arc<Shared>,
    stream: Link,
    /// What the session has asked for.
    keepalive: Keepalive,
    has_sent_much: bool,
    /// That which the client was last told of.
    encoding: conclave_value::Encoding,
    input: BytesMut,
    /// Doubles while reads fill the buffer.
    read_bytes: usize,
    /// Pays for a large message, from its header until it has been dealt with.
    budget: Option<OwnedSemaphorePermit>,
    /// What that is taken from. Each role has its own, since it can keep it for as long as it likes.
    pub large_messages: Arc<Semaphore>,
    /// A role's.
    pub throttle: Option<Arc<Throttle>>,
    /// Pays for the tree of a role's large statement, until that has been charged for.
    parsing: Option<(OwnedSemaphorePermit, OwnedSemaphorePermit)>,
    /// The administrator's large statements are taken to be loads, and cost only their length.
    pub is_trusted: bool,
    /// Who has logged in, and the session's pid.
    pub user: Option<(String, u32)>,
    /// Present if that was as a replication connection.
    pub replication: Option<Box<crate::replication::Replication>>,
    /// The session's, once there is one.
    pub canceller: Canceller,
    /// The session's termination has ended a request. The client hears of it once, as the connection's end.
    is_cut_short: bool,
    /// The client has been told that an outcome is unknown.
    pub is_in_doubt: bool,
    /// For a role, the engine from whose memory it pays for its messages and its output.
    pub payer: Option<Engine>,
    charge: Charge,
    /// The memory of the messages that may still be in use.
    received_bytes: usize,
    pub output: Vec<u8>,
    /// How much of `output` has been written.
    written: usize,
    /// Present once the client has logged in.
    turns: Option<Turns>,
    /// How much of `output` those have passed.
    checked: usize,
    /// They have not, so the connection ends with what is in `output`.
    is_out_of_turn: bool,
    /// Set while a message is awaited that may not take for ever, and while output is stuck.
    read_deadline: Option<Instant>,
    write_deadline: Option<Instant>,
}

impl Socket {
    pub fn new(runtime: Runtime, shared: Arc<Shared>, stream: Link) -> Self {
        Self {
            runtime,
            large_messages: shared.large_messages.clone(),
            throttle: None,
            parsing: None,
            shared,
            stream,
            keepalive: Keepalive::default(),
            has_sent_much: false,
            encoding: Default::default(),
            input: BytesMut::new(),
            read_bytes: BUFFER_BYTES_IDLE,
            budget: None,
            is_trusted: false,
            user: None,
            replication: None,
            canceller: Canceller::default(),
            is_cut_short: false,
            is_in_doubt: false,
            payer: None,
            charge: Charge::default(),
            received_bytes: 0,
            output: Vec::new(),
            written: 0,
            turns: None,
            checked: 0,
            is_out_of_turn: false,
            read_deadline: None,
            write_deadline: None,
        }
    }

    /// Fails if the client has sent more: those bytes would pass for part of the TLS stream.
    pub fn into_stream(self) -> Result<Stream, End> {
        match self.stream {
            Link::Plain(stream) if self.input.is_empty() => Ok(stream),
            _ => Err(End::Closed),
        }
    }

    pub fn set_keepalive(&mut self, keepalive: Keepalive) -> Result<(), Disconnected> {
        let is_new = std::mem::replace(&mut self.keepalive, keepalive) != keepalive;
        if is_new { self.apply_keepalive() } else { Ok(()) }
    }

    /// The kernel cannot tell a client that leaves a result unread from one that has vanished. So one
    /// that is sent large results gets a stalled reader's time, unless it has asked for something else.
    fn apply_keepalive(&self) -> Result<(), Disconnected> {
        let mut keepalive = self.keepalive;
        if self.has_sent_much && keepalive.user_timeout.is_none() {
            let probing = keepalive.idle + keepalive.interval * keepalive.count;
            keepalive.user_timeout = Some(probing.max(self.shared.settings.stall_timeout));
        }
        self.stream.raw().set_keepalive(keepalive).map_err(|_| Disconnected)
    }

    /// The client is known to be alive, and may take more time to read what its role has paid for.
    pub fn excuse_stall(&mut self) {
        let is_paid = self.pay(0).is_ok();
        self.write_deadline.take_if(|_| is_paid);
    }

    /// The client has asked for more, so it has read what it was sent, unless it pipelines.
    pub fn note_request(&mut self) -> Result<(), Disconnected> {
        let has_read = self.input.is_empty() && std::mem::take(&mut self.has_sent_much);
        if has_read { self.apply_keepalive() } else { Ok(()) }
    }

    async fn fill(&mut self, wanted: usize) -> Result<(), End> {
        while self.input.len() < wanted {
            self.input.reserve((wanted - self.input.len()).max(self.read_bytes / 2));
            if self.stream.read_buf(&mut self.input).await? == 0 {
                return Err(End::Closed);
            }
            if self.input.len() == self.input.capacity() {
                self.read_bytes = READ_BYTES_MAX.min(2 * self.read_bytes);
            }
        }
        Ok(())
    }

    /// Waits until something has arrived, and takes in up to about [`READ_BYTES_MAX`] of what has.
    pub async fn receive(&mut self) -> Result<(), End> {
        let mut may_have_more = !self.input.is_empty();
        self.fill(1).await?;
        may_have_more |= self.input.len() == self.input.capacity();
        if may_have_more && self.input.len() < READ_BYTES_MAX / 2 {
            self.read_bytes = READ_BYTES_MAX;
            // Its end is noticed once all that came before has been answered.
            _ = self.fill(self.input.len() + 1).now_or_never();
        }
        Ok(())
    }

    /// What has arrived, and is yet to be looked at.
    pub fn input(&self) -> &[u8] {
        &self.input
    }

    /// For messages that have been answered straight from the [input](Self::input).
    pub fn pass_over(&mut self, bytes: usize) {
        self.turns.iter_mut().for_each(|turns| turns.expect_calls(&self.input[..bytes]));
        self.input.advance(bytes);
    }

    /// Ends the login. From now on only what the client waits for may leave.
    pub fn take_turns(&mut self) {
        (self.turns, self.checked) = (Some(Turns::default()), self.output.len());
    }

    /// Must precede the answers to a batch.
    pub fn expect_answers(&mut self, batch: &[Request]) {
        self.turns.iter_mut().for_each(|turns| turns.expect_batch(batch));
    }

    /// Takes in what the client has sent so far, and returns how many bytes are yet to be looked at.
    pub fn backlog(&mut self) -> usize {
        _ = self.read_ahead();
        self.input.len()
    }

    fn read_ahead(&mut self) -> Result<(), End> {
        let limit = BACKLOG_BATCHES_MAX * self.shared.settings.batch_bytes_max;
        while self.input.len() < limit
            && let Some(filled) = self.fill(self.input.len() + 1).now_or_never()
        {
            filled?;
            self.pay(0)?;
        }
        Ok(())
    }

    /// The whole size of the next frame, whose length stands at `offset`.
    async fn frame_size(&mut self, offset: usize, limit: usize) -> Result<usize, End> {
        self.fill(offset + 4).await?;
        match (&self.input[offset..]).get_u32() as usize {
            length if (4..=limit).contains(&length) => Ok(offset + length),
            length => Err(decode::violation("invalid message length")
                .with_detail(format!("It is {length} bytes; the limit is {limit}."))
                .into()),
        }
    }

    /// The body of a connection's first message, which has no tag.
    pub async fn startup_packet(&mut self, limit: usize) -> Result<Bytes, End> {
        let size = self.frame_size(0, limit).await?;
        self.fill(size).await?;
        self.input.advance(4);
        Ok(self.input.split_to(size - 4).freeze())
    }

    pub async fn message(&mut self, limit: usize) -> Result<Message, End> {
        let size = self.frame_size(1, limit).await?;
        self.pay(size)?;
        if size > self.shared.settings.batch_bytes_max {
            Box::pin(self.fill_large(size)).await?;
        } else {
            self.fill(size).await?;
        }
        self.read_deadline = None;
        self.received_bytes += size + MESSAGE_OVERHEAD;
        let tag = self.input[0];
        self.input.advance(HEADER_BYTES);
        Ok(Message { tag, body: self.input.split_to(size - HEADER_BYTES).freeze() })
    }

    /// The next message of a batch. One of a copy ends a batch that `has_begun`, and is left for the `COPY` that may be in it.
    pub async fn message_of_batch(
        &mut self,
        limit: usize,
        has_begun: bool,
    ) -> Result<Option<Message>, End> {
        self.fill(1).await?;
        if has_begun && decode::is_of_copy(self.input[0]) {
            return Ok(None);
        }
        self.message(limit).await.map(Some)
    }

    /// Charges a role for all that the connection holds, and for `coming` bytes more.
    fn pay(&mut self, coming: usize) -> Result<(), SqlError> {
        // What has been read ahead begins with what is coming.
        let coming = coming.max(self.input.len().saturating_sub(READ_BYTES_MAX));
        let held = self.received_bytes + self.output.capacity();
        match &self.payer {
            Some(engine) => self.charge.resize(held + coming, engine),
            None => Ok(()),
        }
    }

    fn read_deadline(&mut self) -> Instant {
        *self
            .read_deadline
            .get_or_insert_with(|| self.runtime.now() + self.shared.settings.stall_timeout)
    }

    fn write_deadline(&mut self) -> Instant {
        *self
            .write_deadline
            .get_or_insert_with(|| self.runtime.now() + self.shared.settings.stall_timeout)
    }

    async fn fill_large(&mut self, size: usize) -> Result<(), End> {
        let (runtime, deadline) = (self.runtime.clone(), self.read_deadline());
        let receive = async {
            if self.budget.is_none() {
                let is_weighted = !self.is_trusted && matches!(self.input[0], b'Q' | b'P');
                let cost = if is_weighted { size * STATEMENT_WEIGHT } else { size };
                let bytes = cost.min(self.shared.settings.message_bytes_max) as u32;
                self.budget = self.large_messages.clone().acquire_many_owned(bytes).await.ok();
            }
            self.fill(size).await
        };
        let stalled = || {
            SqlError::new(SqlState::CONNECTION_FAILURE, "a large message took too long to receive")
        };
        runtime.timeout_at(deadline, receive).await.map_err(|_| stalled())?
    }

    /// Whether the messages so far may keep a thread for long while they are parsed and planned. If so, it
    /// waits for its role's `share` of the budget for parsing, and only then for the budget itself.
    pub async fn may_hog(&mut self, share: &Arc<Semaphore>) -> bool {
        let Some(budget) = self.budget.as_ref().filter(|_| !self.is_trusted) else { return false };
        let bytes = budget.num_permits() as u32;
        let own = share.clone().acquire_many_owned(bytes).await.ok();
        self.parsing = own.zip(self.shared.parsing.clone().acquire_many_owned(bytes).await.ok());
        true
    }

    /// Gives back the memory that the messages so far have taken. To be called between messages,
    /// and in particular after a large one, so that nobody waits for budget while holding some.
    pub fn release(&mut self, keeps_messages: bool) {
        self.received_bytes *= usize::from(keeps_messages);
        self.read_deadline = None;
        let has_grown = self.read_bytes > BUFFER_BYTES_IDLE && self.input.is_empty();
        if self.budget.take().is_some() || has_grown {
            self.input = BytesMut::from(&self.input[..]);
            self.read_bytes = BUFFER_BYTES_IDLE;
        }
        if self.output.capacity() > BUFFER_BYTES_IDLE && self.output.is_empty() {
            self.output = Vec::new();
        }
        // It has only shrunk.
        _ = self.pay(0);
    }

    pub async fn write_out(&mut self) -> Result<(), Disconnected> {
        self.check_turns();
        self.write_checked().await?;
        if self.is_out_of_turn { Err(Disconnected) } else { Ok(()) }
    }

    fn check_turns(&mut self) {
        if self.is_out_of_turn {
            self.output.truncate(self.checked);
        } else if let Some(turns) = &mut self.turns
            && let Err(amiss) = turns.check(&mut self.output, self.checked)
        {
            tracing::error!(amiss, "closed a connection whose answer was out of turn");
            self.is_out_of_turn = true;
            debug_assert!(!self.is_out_of_turn, "invariant 10: {amiss}");
        }
        self.checked = self.output.len();
    }

    async fn write_checked(&mut self) -> Result<(), Disconnected> {
        if self.output.is_empty() {
            return Ok(());
        }
        if self.output.len() >= LARGE_OUTPUT_BYTES
            && !std::mem::replace(&mut self.has_sent_much, true)
        {
            self.apply_keepalive()?;
        }
        // Nearly always the socket takes it all, and no deadline is needed.
        if self.written == 0
            && let Some(written) = self.stream.write(&self.output).now_or_never()
        {
            self.written = written.map_err(|_| Disconnected)?;
            if self.written == self.output.len()
                && matches!(self.stream.flush().now_or_never(), Some(Ok(())))
            {
                self.output.clear();
                (self.written, self.checked, self.write_deadline) = (0, 0, None);
                return Ok(());
            }
        }
        Box::pin(self.write_slowly()).await
    }

    async fn write_slowly(&mut self) -> Result<(), Disconnected> {
        // If it cannot be paid for, it must leave at once.
        let is_paid = self.pay(0).is_ok();
        if !is_paid {
            self.write_deadline.get_or_insert(self.runtime.now() + UNPAID_OUTPUT_TIMEOUT);
        }
        while self.written < self.output.len() {
            let deadline = self.write_deadline();
            let write = self.stream.write(&self.output[self.written..]);
            let Ok(Ok(count @ 1..)) = self.runtime.timeout_at(deadline, write).await else {
                return Err(Disconnected);
            };
            self.written += count;
            self.write_deadline.take_if(|_| is_paid);
        }
        let deadline = self.write_deadline();
        let Ok(Ok(())) = self.runtime.timeout_at(deadline, self.stream.flush()).await else {
            return Err(Disconnected);
        };
        self.output.clear();
        (self.written, self.checked, self.write_deadline) = (0, 0, None);
        Ok(())
    }

    /// For a while, gives each request the error as its whole answer. Some drivers report an error, and even the results
    /// before it, only once its request has ended, and would otherwise tell of nothing but a closed connection.
    pub async fn turn_away(&mut self, error: &SqlError) {
        self.check_turns();
        self.turns = None;
        let (runtime, shared) = (self.runtime.clone(), self.shared.clone());
        let refusing = async {
            let mut is_told = false;
            while let Ok(Message { tag, .. }) =
                self.message(shared.settings.message_bytes_max).await
            {
                self.release(false);
                if tag == b'X' {
                    return;
                } else if !std::mem::replace(&mut is_told, !matches!(tag, b'Q' | b'S')) {
                    encode::fatal(error, &mut self.output);
                }
                if !is_told {
                    // A driver that took the session for idle would let a commit succeed without asking.
                    encode::ready(TransactionStatus::Failed, &mut self.output);
                }
                if self.write_out().await.is_err() {
                    return;
                }
            }
        };
        _ = runtime.timeout(shared.settings.farewell, refusing).await;
    }

    /// Says why the connection ends, if there is a reason to give.
    pub async fn close(&mut self, end: &End) {
        if let End::Fatal(error) = end {
            // It may come at any time.
            self.check_turns();
            encode::fatal(error, &mut self.output);
            if !self.is_out_of_turn {
                self.checked = self.output.len();
            }
            _ = self.write_out().await;
        }
        _ = self.runtime.timeout(self.shared.settings.login_timeout, self.stream.shutdown()).await;
    }

    /// Throws away what the client sends, until it hangs up or has had its time to.
    pub async fn linger(&mut self) {
        let mut nowhere = tokio::io::sink();
        let discard = tokio::io::copy(&mut self.stream, &mut nowhere);
        _ = self.runtime.timeout(self.shared.settings.farewell, discard).await;
    }

    async fn next_copy_input(&mut self) -> Result<CopyInput, End> {
        loop {
            let received_bytes = self.received_bytes;
            let Message { tag, body } =
                self.message(self.shared.settings.message_bytes_max).await?;
            // The copy pays for what it keeps of this.
            (self.budget, self.received_bytes) = (None, received_bytes);
            if let Some(input) = decode::copy_input(tag, body) {
                return Ok(input);
            }
        }
    }
}

impl Client for Socket {
    fn send(&mut self, response: Response<'_>) {
        if let Response::Error(error) = &response {
            if error.state == SqlState::ADMIN_SHUTDOWN && self.canceller.termination().is_some() {
                self.is_cut_short = true;
                return;
            }
            self.shared.count_error(error);
            if error.state == SqlState::QUERY_CANCELED {
                self.throttle.iter().for_each(|throttle| throttle.note_loss());
            }
            self.is_in_doubt |= error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN;
            if error.state == SqlState::INSUFFICIENT_PRIVILEGE
                && let Some((user, pid)) = &self.user
            {
                self.shared.audit.denied(self.runtime.now(), user, *pid, error);
            }
        } else if let Response::ParameterStatus { name: "client_encoding", value } = response {
            self.encoding = conclave_value::Encoding::named(value).unwrap_or_default();
        }
        encode::response(&response, self.encoding, &mut self.output);
    }

    fn ready(&mut self, status: TransactionStatus) {
        if !self.is_cut_short {
            encode::ready(status, &mut self.output);
        }
    }

    fn flush(&mut self) -> BoxFuture<'_, Result<(), Disconnected>> {
        Box::pin(self.write_out())
    }

    fn audit_change(&mut self, change: &str, stage: ChangeStage) {
        let (audit, now) = (&self.shared.audit, self.runtime.now());
        self.user.iter().for_each(|(user, pid)| audit.changed(now, user, *pid, change, stage));
    }

    fn note_parsed(&mut self) {
        self.parsing = None;
    }

    fn has_gone(&mut self) -> bool {
        self.read_ahead().is_err()
    }

    fn copy_input(&mut self) -> BoxFuture<'_, Result<CopyInput, Disconnected>> {
        Box::pin(async move {
            self.write_out().await?;
            let (runtime, deadline) = (self.runtime.clone(), self.read_deadline());
            let stalled = || {
                SqlError::new(
                    SqlState::CONNECTION_FAILURE,
                    "the client sent no COPY data for too long",
                )
                .into()
            };
            match runtime
                .timeout_at(deadline, self.next_copy_input())
                .await
                .unwrap_or_else(|_| Err(stalled()))
            {
                Ok(input) => Ok(input),
                Err(end) => {
                    self.close(&end).await;
                    Err(Disconnected)
                }
            }
        })
    }
}
