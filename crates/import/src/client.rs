//! A blocking connection to either side. Messages and logins are `postgres-protocol`'s. The drivers
//! that are built on that have no connections for replication, which a slot's snapshot needs.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::{Buf, Bytes, BytesMut};
use fallible_iterator::FallibleIterator;
use postgres_protocol::IsNull;
use postgres_protocol::authentication::{md5_hash, sasl};
use postgres_protocol::message::backend::{ErrorFields, Header, Message};
use postgres_protocol::message::frontend;
use rustix::net::sockopt;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};

use crate::Address;

/// Both sides then write each value as the same text, and no name depends on a search path.
const SETTINGS: &str = "SET search_path = ''; SET TimeZone = 'UTC'; SET DateStyle = 'ISO, MDY';
    SET IntervalStyle = 'postgres'; SET extra_float_digits = 1; SET bytea_output = 'hex';
    SET standard_conforming_strings = on; SET row_security = off; SET statement_timeout = 0;
    SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0;
    SET check_function_bodies = off; SET client_min_messages = warning;
    SELECT set_config(name, 'off', false) FROM pg_settings WHERE name = 'quote_all_identifiers'";
const LOGIN_PATIENCE: Duration = Duration::from_secs(10);
/// Reading a whole table can take this long. A dead host is noticed far sooner, by TCP.
pub const PATIENCE: Duration = Duration::from_secs(6 * 3600);
/// TCP does not notice a paused server. So one that has been silent for so long must answer a new
/// login, if there is another to turn to.
const PROBE_PERIOD: Duration = Duration::from_secs(5);
/// No call on a socket waits longer.
const TICK: Duration = Duration::from_millis(250);
const BROKEN: &str = "08006";
const CHUNK: usize = 128 << 10;
/// The answers to so many statements fit any socket's buffer, so that both sides never wait to write.
const PIPELINE: usize = 500;
const COPY_BOTH_RESPONSE: u8 = b'W';

pub type Row = Vec<Option<String>>;

/// An error of a server, or of the way to it, with its SQLSTATE.
#[derive(Debug, thiserror::Error)]
#[error("{message} ({code})")]
pub struct Failure {
    pub code: String,
    pub message: String,
}

impl Failure {
    /// One that asks for another try.
    pub fn transient(message: impl ToString) -> Self {
        Self { code: BROKEN.into(), message: message.to_string() }
    }

    pub fn is_transient(error: &anyhow::Error) -> bool {
        const CODES: [&str; 9] =
            ["080", "25P03", "40", "57P0", "53300", "55006", "55P03", "57014", "72000"];
        CODES.iter().any(|code| Self::code_of(error).starts_with(code))
    }

    /// Empty for any other error.
    pub fn code_of(error: &anyhow::Error) -> &str {
        error.downcast_ref::<Self>().map_or("", |it| &it.code)
    }

    fn of(mut fields: ErrorFields) -> Result<Self> {
        let (mut code, mut parts) = (String::new(), Vec::new());
        while let Some(field) = fields.next()? {
            let text = String::from_utf8_lossy(field.value_bytes()).into_owned();
            match field.type_() {
                b'C' => code = text,
                b'M' | b'D' | b'H' => parts.push(text),
                _ => {}
            }
        }
        Ok(Self { code, message: parts.join("; ") })
    }
}

/// `value` as a string in SQL.
pub fn literal(value: &str) -> String {
    format!("'{}'", value.replace('\'', "''"))
}

#[derive(Default)]
pub struct Answer {
    pub rows: Vec<Row>,
    /// How many rows each statement has changed or given.
    pub counts: Vec<u64>,
}

trait Socket: Read + Write + Send {}
impl<T: Read + Write + Send> Socket for T {}

pub struct Client {
    socket: Box<dyn Socket>,
    descriptor: OwnedFd,
    input: BytesMut,
    output: BytesMut,
    buffer: Box<[u8]>,
    patience: Duration,
    /// A wait has run out, so the next answer may be that of an earlier request.
    is_given_up: bool,
    /// This server alone, if it is one of several.
    probed: Option<Address>,
    /// What the server has warned of, up to a limit.
    pub warnings: Vec<String>,
}

impl Client {
    pub fn connect(address: &Address) -> Result<Self> {
        Self::connect_with(address, &[])
    }

    pub fn connect_for_replication(address: &Address) -> Result<Self> {
        // A source that is stopping waits so long for a command that does not read.
        Self::connect_with(address, &[("replication", "database"), ("wal_sender_timeout", "20s")])
    }

    fn connect_with(address: &Address, parameters: &[(&str, &str)]) -> Result<Self> {
        let mut outcome = Err(anyhow!("there is no host"));
        for (host, port) in &address.hosts {
            let connect = || -> Result<Self> {
                let mut client = Self::dial(address, host, *port)?;
                client.log_in(address, parameters)?;
                client.query(SETTINGS)?;
                client.set_patience(PATIENCE);
                client.probed = (address.hosts.len() > 1)
                    .then(|| Address { hosts: vec![(host.clone(), *port)], ..address.clone() });
                Ok(client)
            };
            outcome = connect().with_context(|| format!("cannot connect to {host}, port {port}"));
            if !outcome.as_ref().is_err_and(Failure::is_transient) {
                break;
            }
        }
        outcome
    }

    fn dial(address: &Address, host: &str, port: u16) -> Result<Self> {
        let (descriptor, socket): (_, Box<dyn Socket>) = if host.starts_with('/') {
            let path = format!("{host}/.s.PGSQL.{port}");
            let socket = UnixStream::connect(path).map_err(Failure::transient)?;
            (socket.as_fd().try_clone_to_owned()?, Box::new(socket))
        } else {
            let socket = dial_tcp(host, port).map_err(Failure::transient)?;
            let descriptor = socket.as_fd().try_clone_to_owned()?;
            match &address.authority {
                Some(authority) => (descriptor, secure(socket, host, authority)?),
                None => (descriptor, Box::new(socket)),
            }
        };
        let (input, output, buffer) = (BytesMut::new(), BytesMut::new(), vec![0; CHUNK].into());
        for direction in [sockopt::Timeout::Send, sockopt::Timeout::Recv] {
            sockopt::set_socket_timeout(&descriptor, direction, Some(TICK))?;
        }
        let (patience, probed, warnings) = (LOGIN_PATIENCE, None, Vec::new());
        Ok(Self {
            socket,
            descriptor,
            input,
            output,
            buffer,
            patience,
            is_given_up: false,
            probed,
            warnings,
        })
    }

    fn log_in(&mut self, address: &Address, more: &[(&str, &str)]) -> Result<()> {
        let Address { user, password, database, .. } = address;
        let usual = [
            ("user", user.as_str()),
            ("database", database),
            ("client_encoding", "UTF8"),
            ("application_name", "conclave import"),
        ];
        frontend::startup_message(usual.iter().chain(more).copied(), &mut self.output)?;
        let password = password.as_bytes();
        let mut scram = sasl::ScramSha256::new(password, sasl::ChannelBinding::unsupported());
        loop {
            let message = self.receive()?;
            let output = &mut self.output;
            match message {
                Message::AuthenticationCleartextPassword => {
                    frontend::password_message(password, output)?
                }
                Message::AuthenticationMd5Password(body) => {
                    let hash = md5_hash(user.as_bytes(), password, body.salt());
                    frontend::password_message(hash.as_bytes(), output)?
                }
                Message::AuthenticationSasl(_) => {
                    frontend::sasl_initial_response(sasl::SCRAM_SHA_256, scram.message(), output)?
                }
                Message::AuthenticationSaslContinue(body) => {
                    scram.update(body.data())?;
                    frontend::sasl_response(scram.message(), output)?
                }
                Message::AuthenticationSaslFinal(body) => scram.finish(body.data())?,
                Message::AuthenticationOk | Message::BackendKeyData(_) => {}
                Message::ReadyForQuery(_) => return Ok(()),
                Message::ErrorResponse(body) => return Err(Failure::of(body.fields())?.into()),
                _ => bail!("the server asks for another kind of login than by password"),
            }
        }
    }

    /// For each wait from now on. Once it has run out, the connection is of no more use.
    pub fn set_patience(&mut self, patience: Duration) {
        self.patience = patience;
    }

    /// How long [`Self::poll_data`] waits.
    pub fn set_poll_period(&self, period: Duration) -> Result<()> {
        Ok(sockopt::set_socket_timeout(&self.descriptor, sockopt::Timeout::Recv, Some(period))?)
    }

    /// Repeats `step` until it gives something, or the server is given up.
    fn wait<T>(&mut self, mut step: impl FnMut(&mut Self) -> Result<Option<T>>) -> Result<T> {
        let start = Instant::now();
        let mut probed_at = start;
        loop {
            ensure!(!self.is_given_up, Failure::transient("the server does not answer"));
            if let Some(value) = step(self)? {
                return Ok(value);
            }
            self.is_given_up = start.elapsed() >= self.patience;
            if let Some(address) = &self.probed
                && !self.is_given_up
                && probed_at.elapsed() > PROBE_PERIOD
            {
                // A refusal is an answer too.
                if let Err(error) = Self::connect(address)
                    && Failure::code_of(&error) == BROKEN
                {
                    return Err(error);
                }
                probed_at = Instant::now();
            }
        }
    }

    fn flush(&mut self) -> Result<()> {
        fn in_time<T>(outcome: io::Result<T>) -> Result<Option<T>> {
            use io::ErrorKind::{Interrupted, WouldBlock};
            match outcome {
                Err(error) if matches!(error.kind(), Interrupted | WouldBlock) => Ok(None),
                outcome => Ok(Some(outcome.map_err(Failure::transient)?)),
            }
        }
        let mut output = self.output.split();
        while !output.is_empty() {
            let sent = self.wait(|it| Ok(in_time(it.socket.write(&output))?.filter(|&n| n > 0)))?;
            output.advance(sent);
        }
        self.wait(|it| in_time(it.socket.flush()))
    }

    /// Sends what is due, and gives the next message, or none if it does not come soon.
    fn poll(&mut self) -> Result<Option<Message>> {
        if !self.output.is_empty() {
            self.flush()?;
        }
        loop {
            let header = Header::parse(&self.input)?;
            let length = header.filter(|it| it.tag() == COPY_BOTH_RESPONSE).map(|it| it.len());
            let message = match length {
                Some(length) if self.input.len() > length as usize => {
                    self.input.advance(length as usize + 1);
                    Some(Message::NoData)
                }
                _ => Message::parse(&mut self.input)?,
            };
            match message {
                Some(Message::NoticeResponse(body)) if self.warnings.len() < 100 => {
                    self.warnings.push(Failure::of(body.fields())?.message)
                }
                Some(Message::NoticeResponse(_) | Message::ParameterStatus(_)) => {}
                Some(message) => return Ok(Some(message)),
                None => match self.socket.read(&mut self.buffer) {
                    Ok(0) => bail!(Failure::transient("the server has closed the connection")),
                    Ok(length) => self.input.extend_from_slice(&self.buffer[..length]),
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
                    Err(error) => bail!(Failure::transient(error)),
                },
            }
        }
    }

    fn receive(&mut self) -> Result<Message> {
        self.wait(Self::poll)
    }

    /// Reads up to the end of a request's answers, and gives the data of a `COPY` to `sink`.
    fn finish(&mut self, mut sink: impl FnMut(&[u8]) -> Result<()>) -> Result<Answer> {
        let mut answer = Answer::default();
        loop {
            match self.receive()? {
                Message::CopyData(body) => sink(body.data())?,
                Message::DataRow(body) => {
                    let text = |range| str::from_utf8(&body.buffer()[range]).map(str::to_owned);
                    let ranges: Vec<_> = body.ranges().collect()?;
                    let values = ranges.into_iter().map(|range| range.map(text).transpose());
                    answer.rows.push(values.collect::<Result<_, _>>()?);
                }
                Message::CommandComplete(body) => {
                    let count = body.tag()?.rsplit(' ').next().and_then(|it| it.parse().ok());
                    answer.counts.push(count.unwrap_or(0));
                }
                Message::ErrorResponse(body) => return Err(self.fail(body.fields())),
                Message::ReadyForQuery(_) => return Ok(answer),
                _ => {}
            }
        }
    }

    fn fail(&mut self, fields: ErrorFields) -> anyhow::Error {
        while self.receive().is_ok_and(|it| !matches!(it, Message::ReadyForQuery(_))) {}
        Failure::of(fields).map_or_else(|error| error, Into::into)
    }

    pub fn query(&mut self, sql: &str) -> Result<Answer> {
        self.copy_out(sql, |_| Ok(()))
    }

    /// The rows of a query, with an empty text for null.
    pub fn texts<const N: usize>(&mut self, sql: &str) -> Result<Vec<[String; N]>> {
        let texts = |row: Row| {
            let texts = Vec::from_iter(row.into_iter().map(Option::unwrap_or_default));
            texts.try_into().ok().context("a row has an unexpected number of columns")
        };
        self.query(sql)?.rows.into_iter().map(texts).collect()
    }

    pub fn row<const N: usize>(&mut self, sql: &str) -> Result<[String; N]> {
        self.texts(sql)?.pop().context("a query gave no row")
    }

    /// Runs one statement with each of these lists of parameters.
    pub fn execute_each(&mut self, sql: &str, rows: &[&Row]) -> Result<Answer> {
        let mut all = Answer::default();
        frontend::parse("", sql, [], &mut self.output)?;
        for rows in rows.chunks(PIPELINE) {
            for row in rows {
                let put = |value: &Option<String>, output: &mut BytesMut| {
                    output.extend_from_slice(value.as_deref().unwrap_or_default().as_bytes());
                    Ok(if value.is_some() { IsNull::No } else { IsNull::Yes })
                };
                let bound = frontend::bind("", "", [], row.iter(), put, [], &mut self.output);
                ensure!(bound.is_ok(), "a row is too large");
                frontend::execute("", 0, &mut self.output)?;
            }
            frontend::sync(&mut self.output);
            let answer = self.finish(|_| Ok(()))?;
            all.rows.extend(answer.rows);
            all.counts.extend(answer.counts);
        }
        Ok(all)
    }

    /// If `sink` fails, the connection is of no more use.
    pub fn copy_out(&mut self, sql: &str, sink: impl FnMut(&[u8]) -> Result<()>) -> Result<Answer> {
        frontend::query(sql, &mut self.output)?;
        self.finish(sink)
    }

    /// Begins a `COPY FROM STDIN`, or a stream of replication.
    pub fn begin_copy(&mut self, sql: &str) -> Result<()> {
        frontend::query(sql, &mut self.output)?;
        match self.receive()? {
            Message::CopyInResponse(_) | Message::NoData => Ok(()),
            Message::ErrorResponse(body) => Err(self.fail(body.fields())),
            _ => bail!("the server has not begun to copy"),
        }
    }

    pub fn send_data(&mut self, data: &[u8]) -> Result<()> {
        for chunk in data.chunks(CHUNK) {
            frontend::CopyData::new(chunk)?.write(&mut self.output);
            self.flush()?;
        }
        Ok(())
    }

    pub fn end_copy(&mut self) -> Result<Answer> {
        frontend::copy_done(&mut self.output);
        self.finish(|_| Ok(()))
    }

    /// Ends the session in order, so that the server logs no error, and gives it a moment to let go.
    pub fn close(mut self) {
        frontend::terminate(&mut self.output);
        self.set_patience(TICK);
        drop(self.wait(|it| it.poll().map(|_| None::<()>)));
    }

    /// The next message of a stream of replication, or none if it does not come soon.
    pub fn poll_data(&mut self) -> Result<Option<Bytes>> {
        match self.poll()? {
            None => Ok(None),
            Some(Message::CopyData(body)) => Ok(Some(body.into_bytes())),
            Some(Message::ErrorResponse(body)) => Err(Failure::of(body.fields())?.into()),
            Some(_) => bail!(Failure::transient("the source has ended the stream")),
        }
    }
}

fn dial_tcp(host: &str, port: u16) -> io::Result<TcpStream> {
    let mut socket = Err(io::Error::other("the name has no address"));
    for address in (host, port).to_socket_addrs()? {
        socket = socket.or_else(|_| TcpStream::connect_timeout(&address, LOGIN_PATIENCE));
    }
    let socket = socket?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(LOGIN_PATIENCE))?;
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, Duration::from_secs(5))?;
    sockopt::set_tcp_keepintvl(&socket, Duration::from_secs(2))?;
    sockopt::set_tcp_keepcnt(&socket, 5)?;
    Ok(socket)
}

fn secure(mut socket: TcpStream, host: &str, authority: &Path) -> Result<Box<dyn Socket>> {
    let mut roots = rustls::RootCertStore::empty();
    let unreadable = || format!("cannot read certificates from {}", authority.display());
    for certificate in CertificateDer::pem_file_iter(authority).with_context(unreadable)? {
        roots.add(certificate.with_context(unreadable)?)?;
    }
    #[allow(deprecated, reason = "it lacks post-quantum key exchange, but builds anywhere")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let (mut request, mut answer) = (BytesMut::new(), [0]);
    frontend::ssl_request(&mut request);
    let asked = socket.write_all(&request).and_then(|()| socket.read_exact(&mut answer));
    asked.map_err(Failure::transient)?;
    ensure!(answer == *b"S", "the server has no TLS");
    let name = ServerName::try_from(host.to_owned())?;
    let session = rustls::ClientConnection::new(Arc::new(config), name)?;
    Ok(Box::new(rustls::StreamOwned::new(session, socket)))
}
