//! As much of the PostgreSQL protocol as the workload needs.
//!
//! The client shares its machine with what it measures. General drivers spend a task, a channel and
//! several allocations on each request; here a request is one write and one read on reused buffers.

use std::io;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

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

    fn parse(fields: &[u8]) -> Self {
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
    input: Vec<u8>,
    /// How much of `input` has been dealt with.
    consumed: usize,
    in_transaction: bool,
}

impl Connection {
    pub fn new(socket: Box<dyn Socket>) -> Self {
        Self { socket, output: Vec::new(), input: Vec::new(), consumed: 0, in_transaction: false }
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

    pub fn prepare(&mut self, statement: &Statement) {
        self.send(Some(b'P'), |body| {
            body.extend([statement.name, "\0", statement.sql, "\0"].concat().bytes());
            body.extend((statement.parameters.len() as i16).to_be_bytes());
            body.extend(statement.parameters.iter().flat_map(|&kind| (kind as i32).to_be_bytes()));
        });
    }

    pub fn execute(&mut self, statement: &Statement, values: &[i64]) {
        const ALL_BINARY: [u8; 4] = [0, 1, 0, 1];
        assert_eq!(values.len(), statement.parameters.len());
        self.send(Some(b'B'), |body| {
            body.push(0);
            body.extend_from_slice(statement.name.as_bytes());
            body.push(0);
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

    /// Ends the queued statements with a Sync, and shows `on_row` all their rows.
    pub async fn sync(&mut self, on_row: impl FnMut(Row)) -> Result<(), Failure> {
        self.send(Some(b'S'), |_| ());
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

    /// Runs `COPY table FROM STDIN` with the text that `fill` appends, until it appends none.
    pub async fn copy_in(
        &mut self,
        table: &str,
        mut fill: impl FnMut(&mut Vec<u8>),
    ) -> Result<(), Failure> {
        self.query(|body| body.extend(format!("COPY {table} FROM STDIN").bytes()));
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
        let mut outcome = Ok(());
        loop {
            match self.receive().await? {
                (b'D', row) => on_row(Row(row)),
                (b'E', fields) if is_fatal(fields) => return Err(fatal(fields)),
                (b'E', fields) => outcome = outcome.and(Err(Failure::parse(fields))),
                (b'Z', status) => {
                    self.in_transaction = status != b"I";
                    return outcome;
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
        self.socket.write_all(&self.output).await?;
        self.output.clear();
        self.socket.flush().await
    }

    /// The next message: its tag, and its body.
    pub async fn receive(&mut self) -> Result<(u8, &[u8]), Failure> {
        loop {
            if let [tag, a, b, c, d, rest @ ..] = &self.input[self.consumed..] {
                let length = (u32::from_be_bytes([*a, *b, *c, *d]) as usize).wrapping_sub(4);
                if length > LARGEST_MESSAGE {
                    return Err(Failure::garbled("the server sent a message of absurd length"));
                }
                if rest.len() >= length {
                    let (tag, start) = (*tag, self.consumed + 5);
                    self.consumed = start + length;
                    return Ok((tag, &self.input[start..self.consumed]));
                }
            }
            // The buffer grows only on connections that fill it.
            let room = (2 * self.input.len()).clamp(SMALLEST_READ, LARGEST_READ);
            self.input.drain(..std::mem::take(&mut self.consumed));
            self.input.reserve(room);
            if self.socket.read_buf(&mut self.input).await? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
        }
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
