//! A client without a socket.

use std::collections::VecDeque;
use std::future::{pending, ready};

use bytes::Bytes;
use conclave_session::*;
use futures::future::BoxFuture;

/// Rows with `|` between their values, or the SQLSTATE of the error.
pub type Outcome = Result<Vec<String>, String>;

pub struct Connection {
    pub session: Session,
    pub engine: Option<Engine>,
    pub inbox: Inbox,
    /// A role logs in with its first request.
    newcomer: Option<String>,
}

#[derive(Default)]
pub struct Inbox {
    rows: Vec<String>,
    pub rows_before_error: Vec<String>,
    error: Option<String>,
    /// Of the last error.
    pub detail: String,
    pub context: Option<String>,
    /// The tags of the last batch, and "suspended" for a portal that was.
    pub tags: Vec<String>,
    pub status: Option<TransactionStatus>,
    pub flushes: usize,
    pub notices: usize,
    /// Those of them that are warnings.
    pub warnings: usize,
    /// How many `ParseComplete` and `RowDescription` there have been.
    pub parsed: usize,
    pub described: usize,
    /// The numbers that the last described columns have in their tables.
    pub sources: Vec<i16>,
    /// It is used as soon as a `COPY` asks for data.
    pub cancels_copy: Option<Canceller>,
    /// The payloads of all notifications so far.
    pub heard: Vec<String>,
    pub has_gone: bool,
    /// What a `COPY` will be given. When it runs out, the client falls silent.
    pub copy: VecDeque<CopyInput>,
}

impl Client for Inbox {
    fn send(&mut self, response: Response<'_>) {
        match response {
            Response::Row(body) => self.rows.push(row_text(&body[2..])),
            Response::CopyData(line) => {
                self.rows.push(String::from_utf8_lossy(line).trim_end().to_owned())
            }
            Response::Complete(tag) => self.tags.push(tag.to_owned()),
            Response::PortalSuspended => self.tags.push("suspended".to_owned()),
            Response::ParseComplete => self.parsed += 1,
            Response::RowDescription(fields, _) => {
                self.described += 1;
                self.sources = fields.iter().map(|it| it.source.number).collect();
            }
            Response::DescriptionWithoutSources(..) => {
                self.described += 1;
                self.sources.clear();
            }
            Response::CopyIn { .. } => self.cancels_copy.iter().for_each(Canceller::cancel),
            Response::Notice(severity, ..) => {
                self.notices += 1;
                self.warnings += usize::from(matches!(severity, Severity::Warning));
            }
            Response::Notification { payload, .. } => self.heard.push(payload.to_owned()),
            Response::Error(error) => {
                assert_eq!(
                    self.error.replace(error.state.to_string()),
                    None,
                    "a second error: {error}"
                );
                self.tags.push(error.to_string());
                self.detail = error.detail.clone().unwrap_or_default();
                self.context.clone_from(&error.context);
            }
            _ => {}
        }
    }

    fn ready(&mut self, status: TransactionStatus) {
        self.status = Some(status);
    }

    fn flush(&mut self) -> BoxFuture<'_, Result<(), Disconnected>> {
        self.flushes += 1;
        Box::pin(ready(Ok(())))
    }

    fn has_gone(&mut self) -> bool {
        self.has_gone
    }

    fn copy_input(&mut self) -> BoxFuture<'_, Result<CopyInput, Disconnected>> {
        match self.copy.pop_front() {
            Some(input) => Box::pin(ready(Ok(input))),
            None => Box::pin(pending()),
        }
    }
}

fn row_text(mut body: &[u8]) -> String {
    let mut values = Vec::new();
    while let Some((length, rest)) = body.split_first_chunk() {
        let value;
        (value, body) = rest.split_at(i32::from_be_bytes(*length).max(0) as usize);
        values.push(String::from_utf8_lossy(value));
    }
    values.join("|")
}

fn bytes(text: &str) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}

/// The messages that run one statement through the unnamed portal.
pub fn extended(text: &str, parameters: &[i64], row_limit: u32) -> [Request; 4] {
    let bind = Bind {
        portal: Bytes::new(),
        statement: Bytes::new(),
        parameter_formats: Formats::default(),
        parameters: parameters.iter().map(|value| Some(bytes(&value.to_string()))).collect(),
        result_formats: Formats::default(),
    };
    [
        Request::Parse { name: Bytes::new(), text: bytes(text), parameter_types: Vec::new() },
        Request::Bind(bind),
        Request::Describe(Target::Portal(Bytes::new())),
        Request::Execute { portal: Bytes::new(), row_limit },
    ]
}

impl Connection {
    pub fn new(engine: Engine, user: &str, is_administrator: bool) -> Self {
        let session =
            Session::new(User { name: user.into(), is_administrator }, "conclave", &[]).unwrap();
        Self {
            session,
            engine: Some(engine.for_role(None)),
            inbox: Inbox::default(),
            newcomer: (!is_administrator).then(|| user.into()),
        }
    }

    pub async fn send(&mut self, requests: impl IntoIterator<Item = Request>) -> Outcome {
        if let (Some(name), Some(engine)) = (self.newcomer.take(), &self.engine) {
            let oid = engine.role_oid(&name).await.unwrap().unwrap_or_default();
            self.session.identify_role(oid);
            self.engine = Some(engine.clone().for_role(Some(oid)));
        }
        let inbox = &mut self.inbox;
        (inbox.tags, inbox.status, inbox.flushes) = Default::default();
        let mut requests = requests.into_iter().collect();
        self.session.run(self.engine.as_ref(), &mut requests, inbox).await.unwrap();
        let rows = std::mem::take(&mut inbox.rows);
        let Some(error) = inbox.error.take() else { return Ok(rows) };
        inbox.rows_before_error = rows;
        Err(error)
    }

    pub async fn query(&mut self, text: &str) -> Outcome {
        self.send([Request::Query(bytes(text))]).await
    }

    /// The same as a call, once the session can make a chain of it.
    pub async fn call(&mut self, text: &str) -> Outcome {
        let engine = self.engine.clone().unwrap();
        (self.inbox.tags, self.inbox.status) = Default::default();
        while self.inbox.status.is_none() {
            let call = CallPart { bytes: 1, form: CallForm::Query(text.as_bytes()), is_last: true };
            let chain = self
                .session
                .is_idle()
                .then(|| self.session.begin_chain(&engine, [call].into_iter()));
            let Some(mut chain) = chain.flatten() else {
                return self.query(text).await;
            };
            self.session.run_chain(&engine, &mut chain, &mut self.inbox).await;
        }
        let rows = std::mem::take(&mut self.inbox.rows);
        self.inbox.error.take().map_or(Ok(rows), Err)
    }

    /// Sends so many calls at once.
    pub async fn pipeline(&mut self, text: &str, mut left: usize) {
        let engine = self.engine.clone().unwrap();
        let call = || CallPart { bytes: 1, form: CallForm::Query(text.as_bytes()), is_last: true };
        while left > 0 {
            left -= match self.session.begin_chain(&engine, (0..left).map(|_| call())) {
                Some(mut chain) => {
                    self.session.run_chain(&engine, &mut chain, &mut self.inbox).await
                }
                None => self.query(text).await.map(|_| 1).unwrap(),
            };
        }
    }

    /// Runs statements that must succeed, and returns their rows with spaces between them.
    pub async fn run(&mut self, text: &str) -> String {
        self.query(text).await.unwrap_or_else(|_| panic!("{text}: {:?}", self.inbox.tags)).join(" ")
    }

    /// Runs statements that must fail, and returns the SQLSTATE.
    pub async fn refusal(&mut self, text: &str) -> String {
        self.query(text).await.expect_err(text)
    }

    /// Queues lines for a `COPY`, a few to a message.
    pub fn supply(&mut self, lines: impl Iterator<Item = String>, is_all: bool) {
        let lines: Vec<_> = lines.map(|line| line + "\n").collect();
        self.inbox.copy =
            lines.chunks(20).map(|chunk| CopyInput::Data(bytes(&chunk.concat()))).collect();
        self.inbox.copy.extend(is_all.then_some(CopyInput::Done));
    }
}
