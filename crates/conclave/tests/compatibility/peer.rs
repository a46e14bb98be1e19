//! A client that sends any bytes it is told to, and writes down what comes back.

use std::fmt;
use std::io::{BufReader, Read, Write};
use std::net::TcpStream;

use bytes::{Buf, BufMut};
use conclave_testbed::{PATIENCE, Testbed};
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};

pub trait Duplex: Read + Write + Send {}
impl<T: Read + Write + Send> Duplex for T {}

pub struct Peer {
    stream: BufReader<Box<dyn Duplex>>,
    /// What a cancel request must quote.
    pub key: Vec<u8>,
}

/// One line for each message, without what may rightly differ, such as the wording of errors.
#[derive(Default)]
pub struct Transcript {
    pub lines: Vec<String>,
    wording: String,
}

impl Transcript {
    pub fn has(&self, line: &str) -> bool {
        self.lines.iter().any(|other| other == line)
    }

    pub fn is_error(&self) -> bool {
        self.lines.iter().any(|line| line.starts_with("ERROR") || line.starts_with("FATAL"))
    }

    pub fn shown_from(&self, line: usize) -> String {
        format!("{:.700} {}", self.lines[line..].join("; "), self.wording)
    }

    pub fn is_refusal(&self) -> bool {
        self.has("ERROR 0A000")
    }

    /// Rows may come in any order unless one was asked for. What precedes an error is not an answer.
    fn settled(mut self, sql: &str) -> Self {
        let is_outermost = |rest: &str| rest.matches('(').count() == rest.matches(')').count();
        if !sql.rsplit_once("order by").is_some_and(|(_, rest)| is_outermost(rest)) {
            self.lines
                .chunk_by_mut(|a, b| a.starts_with("row") && b.starts_with("row"))
                .for_each(<[_]>::sort);
        }
        // A notice may come at any point of its statement.
        for statement in self.lines.split_mut(|line| line.starts_with("done")) {
            statement.sort_by_key(|line| !line.starts_with("NOTICE"));
        }
        if let Some(error) = self.lines.iter().position(|line| line.starts_with("ERROR")) {
            let start = self.lines[..error]
                .iter()
                .rposition(|line| line.starts_with("done"))
                .map_or(0, |done| done + 1);
            self.lines.drain(start..error);
        }
        self
    }
}

impl fmt::Display for Transcript {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.shown_from(0))
    }
}

pub fn message(tag: u8, body: &[u8]) -> Vec<u8> {
    [&[tag], &untagged(body)[..]].concat()
}

pub fn untagged(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

pub fn query(sql: &str) -> Vec<u8> {
    message(b'Q', format!("{sql}\0").as_bytes())
}

pub fn parse(name: &str, sql: &str, types: &[u32]) -> Vec<u8> {
    let mut body = format!("{name}\0{sql}\0").into_bytes();
    body.put_u16(types.len() as u16);
    types.iter().for_each(|&oid| body.put_u32(oid));
    message(b'P', &body)
}

/// `binary` applies to the parameters and to the results.
pub fn bind(portal: &str, statement: &str, values: &[Option<&[u8]>], binary: bool) -> Vec<u8> {
    let mut body = format!("{portal}\0{statement}\0").into_bytes();
    body.extend([0, 1, 0, binary.into()]);
    body.put_u16(values.len() as u16);
    for value in values {
        body.put_i32(value.map_or(-1, |bytes| bytes.len() as i32));
        body.extend(value.unwrap_or_default());
    }
    body.extend([0, 1, 0, binary.into()]);
    message(b'B', &body)
}

/// `target` is `S` or `P`, and then a name.
pub fn describe(target: &str) -> Vec<u8> {
    message(b'D', format!("{target}\0").as_bytes())
}

pub fn close(target: &str) -> Vec<u8> {
    message(b'C', format!("{target}\0").as_bytes())
}

pub fn execute(portal: &str, rows: u32) -> Vec<u8> {
    message(b'E', &[portal.as_bytes(), &[0], &rows.to_be_bytes()].concat())
}

pub fn sync() -> Vec<u8> {
    message(b'S', &[])
}

pub fn connect(cluster: &Testbed, instance: u16) -> Peer {
    let stream = TcpStream::connect(cluster.sql_address(instance).to_string()).unwrap();
    stream.set_nodelay(true).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    Peer::over(stream)
}

/// One of the variables that `conclave env` prints.
pub fn variable(cluster: &Testbed, name: &str) -> String {
    let client = cluster.client("psql", 1);
    let (_, value) = client.get_envs().find(|(key, _)| *key == name).unwrap();
    value.unwrap().to_str().unwrap().into()
}

impl Peer {
    pub fn over(stream: impl Duplex + 'static) -> Self {
        Self { stream: BufReader::new(Box::new(stream)), key: Vec::new() }
    }

    pub fn log_in(cluster: &Testbed, instance: u16) -> Self {
        let [user, database, password] =
            ["PGUSER", "PGDATABASE", "PGPASSWORD"].map(|name| variable(cluster, name));
        let mut peer = connect(cluster, instance);
        let greeting = peer.start(&user, &database, &password);
        assert!(greeting.has("ready I"), "{greeting}");
        peer
    }

    pub fn start(&mut self, user: &str, database: &str, password: &str) -> Transcript {
        self.send(&untagged(
            format!("\0\x03\0\0user\0{user}\0database\0{database}\0\0").as_bytes(),
        ));
        let mut scram = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
        let mut transcript = Transcript::default();
        while let Some((tag, body)) = self.receive() {
            match (tag, &body[..]) {
                (b'R', [0, 0, 0, 10, ..]) => {
                    let length = (scram.message().len() as u32).to_be_bytes();
                    self.send(&message(
                        b'p',
                        &[b"SCRAM-SHA-256\0", &length[..], scram.message()].concat(),
                    ));
                }
                (b'R', [0, 0, 0, 11, challenge @ ..]) => {
                    scram.update(challenge).unwrap();
                    self.send(&message(b'p', scram.message()));
                }
                (b'R', [0, 0, 0, 12, signature @ ..]) => scram.finish(signature).unwrap(),
                (b'K', _) => self.key = body,
                _ => record(tag, &body, &mut transcript),
            }
            if tag == b'Z' {
                break;
            }
        }
        transcript
    }

    /// The server may have hung up already, which the next read will show.
    pub fn send(&mut self, bytes: &[u8]) {
        _ = self.stream.get_mut().write_all(bytes);
    }

    pub fn receive(&mut self) -> Option<(u8, Vec<u8>)> {
        let mut header = [0; 5];
        match self.stream.read_exact(&mut header) {
            Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {
                panic!("the server has stopped answering")
            }
            read => read.ok()?,
        }
        let mut body = vec![0; (&header[1..]).get_u32() as usize - 4];
        self.stream.read_exact(&mut body).ok()?;
        Some((header[0], body))
    }

    /// Sends the messages, and listens until one with the tag `last` comes or the server hangs up.
    pub fn until(&mut self, last: u8, messages: &[Vec<u8>]) -> Transcript {
        self.until_any(&[last], messages)
    }

    pub fn until_any(&mut self, last: &[u8], messages: &[Vec<u8>]) -> Transcript {
        self.send(&messages.concat());
        let mut transcript = Transcript::default();
        while let Some((tag, body)) = self.receive() {
            record(tag, &body, &mut transcript);
            if last.contains(&tag) {
                return transcript;
            }
        }
        transcript.lines.push("closed".into());
        transcript
    }

    pub fn exchange(&mut self, messages: &[Vec<u8>]) -> Transcript {
        self.until(b'Z', messages)
    }

    pub fn query(&mut self, sql: &str) -> Transcript {
        self.exchange(&[query(sql)]).settled(sql)
    }

    /// Through the extended protocol, with binary results.
    pub fn prepared(&mut self, sql: &str) -> Transcript {
        self.exchange(&[
            parse("", sql, &[]),
            bind("", "", &[], true),
            describe("P"),
            execute("", 0),
            sync(),
        ])
        .settled(sql)
    }
}

fn take_string(body: &mut &[u8]) -> String {
    let string = body.split_off(..=body.iter().position(|&byte| byte == 0).unwrap()).unwrap();
    String::from_utf8(string[..string.len() - 1].into()).unwrap()
}

fn record(tag: u8, mut body: &[u8], transcript: &mut Transcript) {
    let column = |body: &mut &[u8]| {
        let name = take_string(body);
        // Each system has its own identifiers for tables, and its own columns in its catalog.
        let source = match (body.get_u32(), body.get_i16()) {
            (16384.., number @ 1..) => format!("@{number}"),
            _ => String::new(),
        };
        let (oid, size, _modifier, format) =
            (body.get_u32(), body.get_i16(), body.get_i32(), body.get_u16());
        // Each system numbers the types of its users in its own way.
        let oid = oid.min(1 << 14);
        format!("{name}{source}:{oid}/{size}/{format}")
    };
    let value = |body: &mut &[u8]| match usize::try_from(body.get_i32()) {
        Ok(length) => format!("'{}'", body.split_off(..length).unwrap().escape_ascii()),
        Err(_) => "null".into(),
    };
    let list = |mut body: &[u8], item: &dyn Fn(&mut &[u8]) -> String| {
        (0..body.get_u16()).map(|_| item(&mut body)).collect::<Vec<_>>().join(" ")
    };
    // A bad parameter is reported when its portal is run, where PostgreSQL does so when it is bound.
    transcript.lines.pop_if(|last| tag == b'E' && last == "2 ");
    transcript.lines.push(match tag {
        b'T' => format!("columns {}", list(body, &column)),
        b'D' => format!("row {}", list(body, &value)),
        b't' => format!("parameters {}", list(body, &|body| body.get_u32().to_string())),
        b'C' => format!("done {}", take_string(&mut body)),
        b'Z' => format!("ready {}", char::from(body[0])),
        b'E' | b'N' => {
            let fields: Vec<String> =
                std::iter::from_fn(|| (body[0] != 0).then(|| take_string(&mut body))).collect();
            let field = |code: char| {
                fields.iter().find_map(|field| field.strip_prefix(code)).unwrap_or_default()
            };
            transcript.wording += &format!("[{}]", field('M'));
            // The user's own messages must come through word for word.
            let is_raised = field('C') == "P0001" || field('M').starts_with("said");
            let extra = if is_raised {
                [field('M'), field('D'), field('H')].join("|")
            } else {
                field('n').into()
            };
            format!("{} {} {extra}", field('V'), field('C')).trim_end().into()
        }
        _ => format!("{} {}", char::from(tag), body.escape_ascii()),
    });
}
