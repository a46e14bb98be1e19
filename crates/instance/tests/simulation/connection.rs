//! A client's end of PostgreSQL's protocol, for statements whose values are all integers.

use std::io;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use conclave_instance::Deployment;
use conclave_runtime::{Runtime, Stream};
use ring::{digest, hmac, pbkdf2};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

pub const DRAINED: &str = "57P01";

pub type Row = Vec<i64>;

/// A text with parameters from `$1` to `$9`, and their values.
#[derive(Clone, Debug)]
pub struct Statement {
    text: String,
    values: Vec<i64>,
}

impl Statement {
    pub fn new(text: &str, values: &[i64]) -> Self {
        Self { text: text.to_owned(), values: values.to_vec() }
    }

    pub fn has_parameters(&self) -> bool {
        !self.values.is_empty()
    }

    fn with_literals(&self) -> String {
        let numbered = (1..).zip(&self.values);
        numbered.fold(self.text.clone(), |text, (number, value)| {
            text.replace(&format!("${number}"), &format!("({value})"))
        })
    }
}

impl From<String> for Statement {
    fn from(text: String) -> Self {
        Self { text, values: Vec::new() }
    }
}

/// All that the server said before it was ready again.
#[derive(Debug, Default)]
pub struct Reply {
    /// Those of a statement that went on to fail count too.
    pub has_rows: bool,
    /// The rows of each statement that completed.
    pub results: Vec<Vec<Row>>,
    /// The SQLSTATE and the message.
    pub error: Option<(String, String)>,
}

pub struct Connection {
    stream: Stream,
    input: BytesMut,
    output: Vec<u8>,
    /// A prepared statement is named after its place here.
    prepared: Vec<String>,
    /// What to send when the server starts a `COPY FROM STDIN`.
    pub copy_data: String,
    /// How long to wait after each piece of it.
    pub copy_pause: Option<(Runtime, Duration)>,
    pub in_transaction: bool,
    /// What a cancel request quotes.
    pub cancel_key: Vec<u8>,
}

impl Connection {
    pub async fn open(
        runtime: &Runtime,
        deployment: &Deployment,
        instance: u16,
        statement_timeout_millis: u32,
    ) -> io::Result<Self> {
        let address = deployment.config.instances[usize::from(instance) - 1].sql.to_string();
        Self::open_at(runtime, deployment, &address, statement_timeout_millis).await
    }

    pub async fn open_at(
        runtime: &Runtime,
        deployment: &Deployment,
        address: &str,
        statement_timeout_millis: u32,
    ) -> io::Result<Self> {
        let user = &deployment.config.user;
        Self::open_as(runtime, deployment, (user, address), statement_timeout_millis).await
    }

    /// The user must have the administrator's password.
    pub async fn open_as(
        runtime: &Runtime,
        deployment: &Deployment,
        (user, address): (&str, &str),
        statement_timeout_millis: u32,
    ) -> io::Result<Self> {
        const VERSION_3_0: u32 = 3 << 16;
        let mut connection = Self {
            stream: runtime.connect(address).await?,
            input: BytesMut::new(),
            output: Vec::new(),
            prepared: Vec::new(),
            copy_data: String::new(),
            copy_pause: None,
            in_transaction: false,
            cancel_key: Vec::new(),
        };
        let options = format!(
            "user\0{user}\0database\0{}\0statement_timeout\0{statement_timeout_millis}\0\0",
            deployment.config.database
        );
        connection.output.put_u32(8 + options.len() as u32);
        connection.output.put_u32(VERSION_3_0);
        connection.output.put(options.as_bytes());
        connection.authenticate(&deployment.password).await?;
        connection.reply().await?;
        Ok(connection)
    }

    /// SCRAM-SHA-256. The libraries for it draw their own nonces, so no seed would replay.
    async fn authenticate(&mut self, password: &str) -> io::Result<()> {
        let sign =
            |key: &[u8], text: &[u8]| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text);
        let first = "n=,r=nonce";
        self.authentication_request().await?;
        let length = (3 + first.len() as u32).to_be_bytes();
        self.send(b'p', &[b"SCRAM-SHA-256\0", &length, b"n,,", first.as_bytes()]);
        let challenge = self.authentication_request().await?;
        let fields: Vec<_> = challenge.split(',').map(|field| &field[2..]).collect();
        let [nonce, salt, iterations] = fields[..] else { panic!("a challenge of {challenge}") };

        let (salt, mut salted) = (BASE64.decode(salt).unwrap(), [0; 32]);
        let (algorithm, iterations) = (pbkdf2::PBKDF2_HMAC_SHA256, iterations.parse().unwrap());
        pbkdf2::derive(algorithm, iterations, &salt, password.as_bytes(), &mut salted);
        let (key, last) = (sign(&salted, b"Client Key"), format!("c=biws,r={nonce}"));
        let stored = digest::digest(&digest::SHA256, key.as_ref());
        let signature = sign(stored.as_ref(), format!("{first},{challenge},{last}").as_bytes());
        let proof = key.as_ref().iter().zip(signature.as_ref()).map(|(one, other)| one ^ other);
        let proof = BASE64.encode(proof.collect::<Vec<_>>());
        self.send(b'p', &[format!("{last},p={proof}").as_bytes()]);
        Ok(())
    }

    async fn authentication_request(&mut self) -> io::Result<String> {
        match self.receive().await? {
            (b'R', body) => Ok(String::from_utf8_lossy(&body[4..]).into()),
            (_, body) => {
                let error = error_of(&body);
                assert_eq!(error.0, "57P03", "a login was refused: {}", error.1);
                Err(io::ErrorKind::ConnectionRefused.into())
            }
        }
    }

    /// Sends the statements as one text.
    pub async fn query(&mut self, statements: &[Statement]) -> io::Result<Reply> {
        self.queue(statements);
        self.reply().await
    }

    /// The same, but they leave with the next wait for a reply.
    pub fn queue(&mut self, statements: &[Statement]) {
        let texts: Vec<_> = statements.iter().map(Statement::with_literals).collect();
        self.send(b'Q', &[texts.join(";\n").as_bytes(), b"\0"]);
    }

    /// Sends the statements, prepared, before one Sync.
    pub async fn pipeline(&mut self, statements: &[Statement]) -> io::Result<Reply> {
        let prepared = self.prepare(statements).await?;
        if prepared.error.is_some() {
            return Ok(prepared);
        }
        self.queue_prepared(statements);
        self.reply().await
    }

    async fn prepare(&mut self, statements: &[Statement]) -> io::Result<Reply> {
        for Statement { text, values } in statements {
            if !self.prepared.contains(text) {
                self.parse(&format!("s{}", self.prepared.len()), text, values.len());
                self.send(b'S', &[]);
                let reply = self.reply().await?;
                if reply.error.is_some() {
                    return Ok(reply);
                }
                self.prepared.push(text.clone());
            }
        }
        Ok(Reply::default())
    }

    fn parse(&mut self, name: &str, text: &str, parameters: usize) {
        const BIGINT: u32 = 20;
        let mut body = format!("{name}\0{text}\0").into_bytes();
        body.put_u16(parameters as u16);
        (0..parameters).for_each(|_| body.put_u32(BIGINT));
        self.send(b'P', &[&body]);
    }

    /// Queues the statements before one Sync. One that has not been prepared goes as the unnamed one.
    pub fn queue_prepared(&mut self, statements: &[Statement]) {
        self.queue_without_sync(statements);
        self.send(b'S', &[]);
    }

    pub fn queue_without_sync(&mut self, statements: &[Statement]) {
        for Statement { text, values } in statements {
            let number = self.prepared.iter().position(|known| known == text);
            let name = number.map_or(String::new(), |number| format!("s{number}"));
            if name.is_empty() {
                self.parse("", text, values.len());
            }
            let mut body = format!("\0{name}\0\0\0").into_bytes();
            body.put_u16(values.len() as u16);
            for value in values.iter().map(i64::to_string) {
                body.put_u32(value.len() as u32);
                body.put(value.as_bytes());
            }
            self.send(b'B', &[&body, &[0; 2]]);
            self.send(b'E', &[&[0; 5]]);
        }
    }

    pub async fn reply(&mut self) -> io::Result<Reply> {
        let (mut reply, mut rows) = (Reply::default(), Vec::new());
        loop {
            match self.receive().await? {
                (b'D', body) => {
                    reply.has_rows = true;
                    rows.push(row_of(body));
                }
                (b'C', _) => reply.results.push(std::mem::take(&mut rows)),
                // The server hangs up after this one.
                (b'E', body) if error_of(&body).0 == DRAINED => {
                    return Ok(Reply { error: Some(error_of(&body)), ..reply });
                }
                (b'E', body) => reply.error = Some(error_of(&body)),
                (b'K', key) => self.cancel_key = key.into(),
                (b'G', _) => {
                    let data = std::mem::take(&mut self.copy_data);
                    for chunk in data.as_bytes().chunks(5000) {
                        self.send(b'd', &[chunk]);
                        if let Some((runtime, pause)) = &self.copy_pause {
                            self.stream.write_all(&std::mem::take(&mut self.output)).await?;
                            runtime.sleep(*pause).await;
                        }
                    }
                    self.send(b'c', &[]);
                }
                (b'Z', status) => {
                    self.in_transaction = status != "I";
                    return Ok(reply);
                }
                _ => {}
            }
        }
    }

    fn send(&mut self, tag: u8, parts: &[&[u8]]) {
        let body = parts.concat();
        self.output.put_u8(tag);
        self.output.put_u32(4 + body.len() as u32);
        self.output.extend(body);
    }

    async fn receive(&mut self) -> io::Result<(u8, Bytes)> {
        self.stream.write_all(&std::mem::take(&mut self.output)).await?;
        loop {
            if let Some(&[tag, length @ ..]) = self.input.first_chunk::<5>()
                && let length = 1 + u32::from_be_bytes(length) as usize
                && self.input.len() >= length
            {
                return Ok((tag, self.input.split_to(length).freeze().slice(5..)));
            }
            self.input.reserve(4096);
            if self.stream.read_buf(&mut self.input).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }
}

fn row_of(mut body: Bytes) -> Row {
    let count = body.get_u16();
    let column = |_| {
        let length = usize::try_from(body.get_i32()).expect("a null");
        str::from_utf8(&body.split_to(length)).unwrap().parse::<i64>().expect("an integer")
    };
    (0..count).map(column).collect()
}

fn error_of(body: &[u8]) -> (String, String) {
    let field = |tag| {
        let mut fields = body.split(|&byte| byte == 0);
        let field = fields.find_map(|field| field.strip_prefix(&[tag])).unwrap_or_default();
        String::from_utf8_lossy(field).into_owned()
    };
    (field(b'C'), field(b'M'))
}
