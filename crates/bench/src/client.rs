//! As much of the PostgreSQL protocol as the workload needs.
//!
//! The client shares its machine with what it measures. General drivers spend a task, a channel and
//! several allocations on each request; here a request is one write and one read on reused buffers.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

use crate::ledger::Ledger;

const SMALLEST_READ: usize = 1024;
const LARGEST_READ: usize = 256 << 10;
const LARGEST_MESSAGE: usize = 16 << 20;

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{message} (SQLSTATE {code})")]
    Server { code: String, message: String },
    /// The connection is of no more use.
    #[error("{0}")]
    Lost(#[from] io::Error),
}

impl Failure {
    pub fn garbled(what: &str) -> Self {
        Self::Lost(io::Error::new(io::ErrorKind::InvalidData, what))
    }

    pub fn parse(fields: &[u8]) -> Self {
        let field = |tag| {
            let found = fields.split(|&byte| byte == 0).find(|field| field.first() == Some(&tag));
            String::from_utf8_lossy(found.map_or(&[], |field| &field[1..])).into_owned()
        };
        Self::Server { code: field(b'C'), message: field(b'M') }
    }

    /// Whether the server is there, but not serving yet.
    pub fn is_temporary(&self) -> bool {
        match self {
            Self::Server { code, .. } => code == "57P03" || code == "57P01",
            Self::Lost(error) => error.kind() == io::ErrorKind::TimedOut,
        }
    }

    /// The SQLSTATE, if the server gave one.
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Server { code, .. } => Some(code),
            Self::Lost(_) => None,
        }
    }
}

/// A statement whose parameters are all integers, and whose results come in binary.
pub struct Statement<'a> {
    pub name: &'static str,
    pub sql: &'a str,
    pub parameters: &'static [Integer],
}

impl Statement<'_> {
    fn put_name(&self, ledger: Ledger, body: &mut Vec<u8>) {
        body.extend_from_slice(self.name.as_bytes());
        body.extend(ledger.0.filter(|_| !self.name.is_empty()).map(|number| b'0' + number));
        body.push(0);
    }
}

/// An SQL type, by its object id.
#[derive(Clone, Copy)]
pub enum Integer {
    Int = 23,
    Big = 20,
}

/// One row of a result.
#[derive(Clone, Copy)]
pub struct Row<'a>(&'a [u8]);

impl<'a> Row<'a> {
    /// The columns, up to the first that is null.
    pub fn columns(self) -> impl Iterator<Item = &'a [u8]> {
        let mut rest = self.0.get(2..).unwrap_or_default();
        std::iter::from_fn(move || {
            let length = i32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?);
            rest.split_off(..usize::try_from(length).ok()?)
        })
    }

    /// The row, if it begins with so many integers in binary form.
    pub fn integers<const COUNT: usize>(self) -> Option<[i64; COUNT]> {
        let (mut columns, mut numbers) = (self.columns(), [0; COUNT]);
        for number in &mut numbers {
            let column = columns.next()?;
            *number = match column.try_into() {
                Ok(big) => i64::from_be_bytes(big),
                Err(_) => i32::from_be_bytes(column.try_into().ok()?).into(),
            };
        }
        Some(numbers)
    }
}

/// Messages are queued by the plain methods, and sent by the `async` ones.
pub struct Connection {
    socket: Box<dyn Socket>,
    output: Vec<u8>,
    /// How much of `output` has been sent.
    sent: usize,
    input: Vec<u8>,
    /// How much of `input` has been dealt with.
    consumed: usize,
    in_transaction: bool,
    /// The first error of the reply that is being read.
    error: Option<Failure>,
}

impl Connection {
    pub fn new(socket: Box<dyn Socket>) -> Self {
        let (output, input) = Default::default();
        Self { socket, output, sent: 0, input, consumed: 0, in_transaction: false, error: None }
    }

    pub fn send(&mut self, tag: Option<u8>, body: impl FnOnce(&mut Vec<u8>)) {
        self.output.extend(tag);
        let start = self.output.len();
        self.output.extend([0; 4]);
        body(&mut self.output);
        let length = (self.output.len() - start) as i32;
        self.output[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }

    /// Queues a simple query, whose results come as text.
    pub fn query(&mut self, sql: impl FnOnce(&mut Vec<u8>)) {
        self.send(Some(b'Q'), |body| {
            sql(body);
            body.push(0);
        });
    }

    pub fn prepare(&mut self, statement: &Statement, ledger: Ledger) {
        self.send(Some(b'P'), |body| {
            statement.put_name(ledger, body);
            body.extend(ledger.rename(statement.sql).bytes().chain([0]));
            body.extend((statement.parameters.len() as i16).to_be_bytes());
            body.extend(statement.parameters.iter().flat_map(|&kind| (kind as i32).to_be_bytes()));
        });
    }

    pub fn execute(&mut self, statement: &Statement, ledger: Ledger, values: &[i64]) {
        const ALL_BINARY: [u8; 4] = [0, 1, 0, 1];
        assert_eq!(values.len(), statement.parameters.len());
        self.send(Some(b'B'), |body| {
            body.push(0);
            statement.put_name(ledger, body);
            body.extend(ALL_BINARY);
            body.extend((values.len() as i16).to_be_bytes());
            for (kind, value) in statement.parameters.iter().zip(values) {
                let length = if matches!(kind, Integer::Int) { 4 } else { 8 };
                body.extend((length as i32).to_be_bytes());
                body.extend_from_slice(&value.to_be_bytes()[8 - length..]);
            }
            body.extend(ALL_BINARY);
        });
        self.send(Some(b'E'), |body| body.extend([0; 5]));
    }

    pub fn queue_sync(&mut self) {
        self.send(Some(b'S'), |_| ());
    }

    /// Ends the queued statements with a Sync, and shows `on_row` all their rows.
    pub async fn sync(&mut self, on_row: impl FnMut(Row)) -> Result<(), Failure> {
        self.queue_sync();
        self.finish(on_row).await
    }

    /// Runs a simple query.
    pub async fn run(&mut self, sql: &str, on_row: impl FnMut(Row)) -> Result<(), Failure> {
        self.query(|body| body.extend(sql.bytes()));
        self.finish(on_row).await
    }

    /// Ends the transaction block, if one is open.
    pub async fn roll_back(&mut self) -> Result<(), Failure> {
        if self.in_transaction { self.run("ROLLBACK", |_| ()).await } else { Ok(()) }
    }

    /// Runs `COPY table FROM STDIN` with the binary data that `fill` appends, until it appends none.
    pub async fn copy_in(
        &mut self,
        table: &str,
        mut fill: impl FnMut(&mut Vec<u8>),
    ) -> Result<(), Failure> {
        self.query(|body| body.extend(format!("COPY {table} FROM STDIN (FORMAT binary)").bytes()));
        self.flush().await?;
        loop {
            match self.receive().await? {
                (b'G', _) => break,
                (b'E', fields) => {
                    let failure = Failure::parse(fields);
                    return self.finish(|_| ()).await.and(Err(failure));
                }
                _ => {}
            }
        }
        let mut is_done = false;
        while !is_done {
            self.send(Some(b'd'), |body| {
                let start = body.len();
                fill(body);
                is_done = body.len() == start;
            });
            self.flush().await?;
        }
        self.send(Some(b'c'), |_| ());
        self.finish(|_| ()).await
    }

    /// Sends what is queued, and reads until the server is ready again.
    pub async fn finish(&mut self, mut on_row: impl FnMut(Row)) -> Result<(), Failure> {
        self.flush().await?;
        loop {
            if let Some(outcome) = self.take_reply(&mut on_row) {
                return outcome;
            }
            self.exchange().await?;
        }
    }

    /// Goes through what has been received, up to the end of a reply. `None` if more must come.
    pub fn take_reply(&mut self, mut on_row: impl FnMut(Row)) -> Option<Result<(), Failure>> {
        loop {
            let (tag, start) = match self.take_message() {
                Ok(message) => message?,
                Err(failure) => return Some(Err(failure)),
            };
            match (tag, &self.input[start..self.consumed]) {
                (b'D', row) => on_row(Row(row)),
                (b'E', fields) if is_fatal(fields) => return Some(Err(fatal(fields))),
                (b'E', fields) => _ = self.error.get_or_insert_with(|| Failure::parse(fields)),
                (b'Z', status) => {
                    self.in_transaction = status != b"I";
                    return Some(self.error.take().map_or(Ok(()), Err));
                }
                _ => {}
            }
        }
    }

    /// The next step of a login: its number, and its data.
    pub async fn authentication_request(&mut self) -> Result<(u8, String), Failure> {
        self.flush().await?;
        match self.receive().await? {
            (b'R', [0, 0, 0, step, data @ ..]) => Ok((*step, String::from_utf8_lossy(data).into())),
            (b'E', fields) => Err(Failure::parse(fields)),
            _ => Err(Failure::garbled("the server does not speak PostgreSQL's protocol")),
        }
    }

    /// Sends what is queued.
    pub async fn flush(&mut self) -> io::Result<()> {
        std::future::poll_fn(|context| self.poll_flush(context)).await
    }

    fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while self.sent < self.output.len() {
            let unsent = &self.output[self.sent..];
            match ready!(Pin::new(&mut self.socket).poll_write(context, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.sent += count,
            }
            // A full pipeline may add to the output as fast as it leaves.
            if self.sent >= self.output.len() / 2 {
                self.output.drain(..std::mem::take(&mut self.sent));
            }
        }
        Pin::new(&mut self.socket).poll_flush(context)
    }

    /// Sends what is queued until something is received, so that neither side of a long pipeline
    /// waits for the other to read. Dropping it loses nothing.
    pub async fn exchange(&mut self) -> io::Result<()> {
        // The buffer grows only on connections that fill it.
        let room = (2 * self.input.len()).clamp(SMALLEST_READ, LARGEST_READ);
        self.input.drain(..std::mem::take(&mut self.consumed));
        self.input.reserve(room);
        std::future::poll_fn(|context| {
            let sending = self.poll_flush(context);
            // A server that has hung up may have answered first.
            match pin!(self.socket.read_buf(&mut self.input)).poll(context)? {
                Poll::Ready(0) => Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
                Poll::Ready(_) => Poll::Ready(Ok(())),
                Poll::Pending if matches!(sending, Poll::Ready(Err(_))) => sending,
                Poll::Pending => Poll::Pending,
            }
        })
        .await
    }

    /// The next message: its tag, and its body.
    pub async fn receive(&mut self) -> Result<(u8, &[u8]), Failure> {
        loop {
            if let Some((tag, start)) = self.take_message()? {
                return Ok((tag, &self.input[start..self.consumed]));
            }
            self.exchange().await?;
        }
    }

    /// If a whole message has been received: its tag, and where in the input its body starts.
    fn take_message(&mut self) -> Result<Option<(u8, usize)>, Failure> {
        let [tag, a, b, c, d, rest @ ..] = &self.input[self.consumed..] else { return Ok(None) };
        let length = (u32::from_be_bytes([*a, *b, *c, *d]) as usize).wrapping_sub(4);
        if length > LARGEST_MESSAGE {
            return Err(Failure::garbled("the server sent a message of absurd length"));
        }
        if rest.len() < length {
            return Ok(None);
        }
        let start = self.consumed + 5;
        self.consumed = start + length;
        Ok(Some((*tag, start)))
    }
}

/// After such an error the server hangs up.
fn is_fatal(fields: &[u8]) -> bool {
    fields.split(|&byte| byte == 0).any(|field| matches!(field, b"SFATAL" | b"SPANIC"))
}

/// Only "not serving" says what became of the request. "No such database" comes before any.
fn fatal(fields: &[u8]) -> Failure {
    let failure = Failure::parse(fields);
    if failure.is_temporary() || failure.code() == Some("3D000") {
        failure
    } else {
        io::Error::other(failure.to_string()).into()
    }
}
