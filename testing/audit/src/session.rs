//! Sends a transaction in any of its forms, and says only what the answer proves.

use std::sync::Arc;
use std::time::{Duration, Instant};

use conclave_bench::{Connection, Dialer, Failure};
use conclave_runtime::Runtime;

use rand::random_range;

use crate::patience::Patience;
use crate::record::{BLOCKER_ENDED, DRAINED, Form, NOT_SERVING, Outcome};

/// Long enough for several flushes.
pub const DAWDLE_MAX: Duration = Duration::from_secs(2);

/// Between an error and the next statement, so that the instance may serve again by then.
const HEEDLESS_PAUSE: Duration = Duration::from_millis(30);

const COPY_MESSAGE_BYTES: usize = 1 << 16;

/// A result, as text.
pub type Rows = Vec<Vec<String>>;

/// SQL with parameters `$1` to `$9`, and their values as literals would give them.
#[derive(Clone, Debug)]
pub struct Statement {
    sql: String,
    values: Vec<Value>,
}

#[derive(Clone, Debug)]
pub enum Value {
    Number(i64),
    /// It holds no quote.
    Text(String),
}

impl Statement {
    pub fn new(sql: impl Into<String>, numbers: &[i64]) -> Self {
        Self { sql: sql.into(), values: numbers.iter().copied().map(Value::Number).collect() }
    }

    pub fn and_text(mut self, text: String) -> Self {
        self.values.push(Value::Text(text));
        self
    }

    fn with_literals(&self) -> String {
        self.values.iter().zip(1..).fold(self.sql.clone(), |sql, (value, number)| {
            let literal = match value {
                Value::Number(number) => number.to_string(),
                Value::Text(text) => format!("'{text}'"),
            };
            sql.replace(&format!("${number}"), &literal)
        })
    }
}

pub struct Request {
    pub form: Form,
    pub statements: Vec<Statement>,
    /// Whether an interactive transaction ends with `ROLLBACK`.
    pub rolls_back: bool,
    /// Whether it ends by losing its connection instead.
    pub hangs_up: bool,
    /// Makes it `READ ONLY`, and has it wait so long between two statements.
    pub dwell: Option<Duration>,
    /// What is sent when a `COPY` asks for it.
    pub input: String,
    /// It is a large job, or may wait for one.
    pub is_long: bool,
}

impl Request {
    pub fn new(form: Form, statements: Vec<Statement>) -> Self {
        Self {
            form,
            statements,
            rolls_back: false,
            hangs_up: false,
            dwell: None,
            input: String::new(),
            is_long: false,
        }
    }

    pub fn script(sql: impl Into<String>) -> Self {
        Self::new(Form::Message, vec![Statement::new(sql, &[])])
    }
}

/// Why a round trip ended badly.
enum Mishap {
    Error { code: String, message: String },
    Lost,
}

pub struct Session {
    connection: Connection,
    /// The index of each is its name.
    prepared: Vec<String>,
    /// The result of each statement of the last request that ran to its end.
    results: Vec<(Instant, Rows)>,
    /// The payloads that nobody has taken yet.
    notifications: Vec<String>,
    /// Whether the server has been asked for anything that it could commit.
    may_commit: bool,
    in_block: bool,
    is_lost: bool,
    /// Of the round trips of the last request.
    pub longest_wait: Duration,
    /// When each result of the last request came, or each answer of the last pipeline.
    pub arrivals: Vec<Instant>,
}

impl Session {
    pub async fn open(
        runtime: &Runtime,
        dialer: &Arc<Dialer>,
        instance: u16,
    ) -> Result<Self, Failure> {
        let connection = dialer.connect(runtime, usize::from(instance - 1)).await?;
        let (prepared, results) = (Vec::new(), Vec::new());
        Ok(Self {
            connection,
            prepared,
            results,
            notifications: Vec::new(),
            may_commit: false,
            in_block: false,
            is_lost: false,
            longest_wait: Duration::ZERO,
            arrivals: Vec::new(),
        })
    }

    pub fn is_usable(&self) -> bool {
        !self.is_lost && !self.in_block
    }

    /// Returns the outcome, and the result of each statement that got as far as giving one.
    pub async fn ask(
        &mut self,
        runtime: &Runtime,
        request: &Request,
        patience: Patience<'_>,
    ) -> (Outcome, Vec<Rows>) {
        (self.may_commit, self.longest_wait) = (false, Duration::ZERO);
        let outcome = match patience.bear(runtime, self.send(runtime, request)).await {
            Some(Ok(())) if request.rolls_back => Outcome::Abandoned,
            end => self.outcome_of(end),
        };
        let results;
        (self.arrivals, results) = self.results.drain(..).unzip();
        if self.in_block && !self.is_lost {
            let _ = patience.bear(runtime, self.control("ROLLBACK")).await;
            self.results.clear();
        }
        (outcome, results)
    }

    /// Sends the statements at once, each with a Sync of its own. Returns what came of them while the connection lasted.
    pub async fn ask_each<'a>(
        &mut self,
        runtime: &Runtime,
        statements: &[Statement],
        patience: impl Fn() -> Patience<'a>,
    ) -> Vec<(Outcome, Vec<Rows>)> {
        let mut answers = Vec::new();
        for statement in statements {
            if !matches!(patience().bear(runtime, self.prepare(&statement.sql)).await, Some(Ok(())))
            {
                self.is_lost = true;
                return answers;
            }
        }
        for statement in statements {
            self.bind_and_execute(statement);
            self.connection.send(Some(b'S'), |_| ());
        }
        (self.may_commit, self.arrivals) = (true, Vec::new());
        while answers.len() < statements.len() && !self.is_lost {
            let end = patience().bear(runtime, self.round_trip("")).await;
            self.arrivals.push(Instant::now());
            answers.push((self.outcome_of(end), self.results.drain(..).map(|it| it.1).collect()));
        }
        answers
    }

    /// Sends nothing for so long, and returns the payloads of all notifications since it last did this.
    pub async fn hear(&mut self, runtime: &Runtime, silence: Duration) -> Vec<String> {
        let hearing = async {
            while let Ok((b'A', body)) = self.connection.receive().await {
                self.notifications.push(payload(body));
            }
        };
        // Anything else that comes unasked is the server's farewell.
        self.is_lost |= runtime.timeout(silence, hearing).await.is_ok();
        std::mem::take(&mut self.notifications)
    }

    fn outcome_of(&mut self, end: Option<Result<(), Mishap>>) -> Outcome {
        let outcome = match end {
            Some(Ok(())) => Outcome::Committed,
            Some(Err(Mishap::Error { code, .. })) if code == "08007" => Outcome::Unknown,
            Some(Err(Mishap::Error { code, message })) => Outcome::Refused { code, message },
            Some(Err(Mishap::Lost)) if self.may_commit => Outcome::Unknown,
            Some(Err(Mishap::Lost)) => Outcome::Abandoned,
            None => Outcome::Unanswered,
        };
        // The server hangs up after an unknown outcome.
        self.is_lost |= matches!(outcome, Outcome::Unknown | Outcome::Unanswered);
        outcome
    }

    async fn send(&mut self, runtime: &Runtime, request: &Request) -> Result<(), Mishap> {
        let statements = &request.statements;
        match request.form {
            Form::Routine | Form::Pipeline => {
                for statement in statements {
                    self.prepare(&statement.sql).await?;
                }
                statements.iter().for_each(|statement| self.bind_and_execute(statement));
                self.connection.send(Some(b'S'), |_| ());
                self.may_commit = true;
                self.round_trip("").await
            }
            Form::Message => {
                let texts: Vec<_> = statements.iter().map(Statement::with_literals).collect();
                self.may_commit = true;
                self.query(&texts.join("; "), &request.input).await
            }
            Form::Interactive | Form::Dawdling => {
                self.control(request.dwell.map_or("BEGIN", |_| "BEGIN READ ONLY")).await?;
                for (index, statement) in statements.iter().enumerate() {
                    if let Some(dwell) = request.dwell.filter(|_| index > 0) {
                        runtime.sleep(dwell).await;
                    }
                    self.query(&statement.with_literals(), &request.input).await?;
                }
                if request.form == Form::Dawdling {
                    runtime.sleep(random_range(Duration::ZERO..DAWDLE_MAX)).await;
                }
                if request.hangs_up {
                    self.is_lost = true;
                    return Err(Mishap::Lost);
                }
                self.may_commit = !request.rolls_back;
                self.control(if request.rolls_back { "ROLLBACK" } else { "COMMIT" }).await
            }
            Form::Heedless => self.send_heedlessly(runtime, statements).await,
            Form::Flushed => self.send_and_flush(&statements[0]).await,
        }
    }

    /// The first error dooms the block, so it decides the outcome.
    async fn send_heedlessly(
        &mut self,
        runtime: &Runtime,
        statements: &[Statement],
    ) -> Result<(), Mishap> {
        let texts = statements.iter().map(Statement::with_literals);
        let mut outcome = Ok(());
        for sql in ["BEGIN".into()].into_iter().chain(texts).chain(["COMMIT".into()]) {
            if outcome.is_err() && !self.is_lost {
                runtime.sleep(HEEDLESS_PAUSE).await;
            }
            self.may_commit = sql == "COMMIT";
            outcome = outcome.and(self.query(&sql, "").await);
            if self.is_lost {
                break;
            }
        }
        outcome
    }

    async fn send_and_flush(&mut self, statement: &Statement) -> Result<(), Mishap> {
        let parse = format!("\0{}\0\0\0", statement.with_literals());
        self.connection.send(Some(b'P'), |body| body.extend(parse.bytes()));
        self.connection.send(Some(b'B'), |body| body.extend([0; 8]));
        self.connection.send(Some(b'E'), |body| body.extend([0; 5]));
        self.connection.send(Some(b'H'), |_| ());
        let outcome = self.wait_for(b"CE", "").await;
        if self.is_lost {
            return outcome;
        }
        self.connection.send(Some(b'P'), |body| body.extend(b"\0ROLLBACK\0\0\0"));
        self.connection.send(Some(b'S'), |_| ());
        self.may_commit = true;
        outcome.and(self.round_trip("").await)
    }

    async fn query(&mut self, sql: &str, input: &str) -> Result<(), Mishap> {
        self.connection.query(|body| body.extend(sql.bytes()));
        self.round_trip(input).await
    }

    /// A statement whose result is not one of the request's.
    async fn control(&mut self, sql: &str) -> Result<(), Mishap> {
        let count = self.results.len();
        let outcome = self.query(sql, "").await;
        self.results.truncate(count);
        outcome
    }

    async fn prepare(&mut self, sql: &str) -> Result<(), Mishap> {
        if !self.prepared.iter().any(|known| known == sql) {
            let message = format!("s{}\0{sql}\0\0\0", self.prepared.len());
            self.connection.send(Some(b'P'), |body| body.extend(message.bytes()));
            self.connection.send(Some(b'S'), |_| ());
            // After a failure it is not known whether the name is taken.
            self.round_trip("").await.inspect_err(|_| self.is_lost = true)?;
            self.prepared.push(sql.to_owned());
        }
        Ok(())
    }

    fn bind_and_execute(&mut self, statement: &Statement) {
        let name = self.prepared.iter().position(|known| *known == statement.sql);
        let name = name.expect("it has been prepared");
        self.connection.send(Some(b'B'), |body| {
            body.extend(format!("\0s{name}\0\0\0").bytes());
            body.extend((statement.values.len() as i16).to_be_bytes());
            for value in &statement.values {
                let text = match value {
                    Value::Number(number) => &number.to_string(),
                    Value::Text(text) => text,
                };
                body.extend((text.len() as i32).to_be_bytes());
                body.extend(text.bytes());
            }
            body.extend([0; 2]);
        });
        self.connection.send(Some(b'E'), |body| body.extend([0; 5]));
    }

    async fn round_trip(&mut self, input: &str) -> Result<(), Mishap> {
        self.wait_for(b"Z", input).await
    }

    /// Sends what is queued, and reads up to a message with one of the `last` tags.
    async fn wait_for(&mut self, last: &[u8], input: &str) -> Result<(), Mishap> {
        let sent = Instant::now();
        let outcome = self.read_up_to(last, input).await;
        self.longest_wait = self.longest_wait.max(sent.elapsed());
        outcome
    }

    async fn read_up_to(&mut self, last: &[u8], input: &str) -> Result<(), Mishap> {
        let (mut rows, mut outcome) = (Rows::new(), Ok(()));
        if self.connection.flush().await.is_ok() {
            while let Ok((tag, body)) = self.connection.receive().await {
                match tag {
                    b'A' => self.notifications.push(payload(body)),
                    b'D' => rows.push(columns(body)),
                    b'C' => self.results.push((Instant::now(), std::mem::take(&mut rows))),
                    b'E' => outcome = outcome.and(Err(mishap(body))),
                    b'G' => {
                        for piece in input.as_bytes().chunks(COPY_MESSAGE_BYTES) {
                            self.connection.send(Some(b'd'), |body| body.extend(piece));
                        }
                        self.connection.send(Some(b'c'), |_| ());
                        if self.connection.flush().await.is_err() {
                            break;
                        }
                    }
                    b'Z' => self.in_block = body != b"I",
                    _ => {}
                }
                if last.contains(&tag) {
                    return outcome;
                }
            }
        }
        self.is_lost = true;
        outcome.and(Err(Mishap::Lost))
    }
}

/// A null comes out as an empty string.
fn columns(row: &[u8]) -> Vec<String> {
    let mut rest = row.get(2..).unwrap_or_default();
    let next = || {
        let length = i32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?);
        Some(String::from_utf8_lossy(rest.split_off(..length.max(0) as usize)?).into_owned())
    };
    std::iter::from_fn(next).collect()
}

/// It follows the sender's pid, and the channel.
fn payload(notification: &[u8]) -> String {
    let mut texts = notification.get(4..).unwrap_or_default().split(|&byte| byte == 0);
    String::from_utf8_lossy(texts.nth(1).unwrap_or_default()).into_owned()
}

fn mishap(fields: &[u8]) -> Mishap {
    let field = |tag| {
        let found = fields.split(|&byte| byte == 0).find(|field| field.first() == Some(&tag));
        String::from_utf8_lossy(found.map_or(&[], |field| &field[1..])).into_owned()
    };
    let code = field(b'C');
    // A server that hangs up is not speaking of the request, unless it says that it is not serving, or
    // that the session has kept others waiting.
    if field(b'S') != "ERROR" && ![NOT_SERVING, DRAINED, BLOCKER_ENDED].contains(&code.as_str()) {
        return Mishap::Lost;
    }
    let message = format!("{} {}", field(b'M'), field(b'D'));
    Mishap::Error { code, message: message.trim_end().to_owned() }
}
