//! A client that runs transactions in any form, and sorts their outcomes as the interface says.

use std::pin::pin;
use std::time::Duration;

use crate::connection::{Connection, DRAINED, Reply, Row, Statement};
use crate::run::{MILLISECOND, Run, SECOND, Trouble};

/// No request may be left unanswered for this long by an instance that runs all the while.
const HANG: Duration = Duration::from_secs(40);

/// How a transaction's statements are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Message,
    Pipeline,
    /// In a block, with a round trip for each.
    Interactive,
}

impl Form {
    pub const ALL: &[Self] = &[Self::Message, Self::Pipeline, Self::Interactive];
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed,
    /// No effect, with this SQLSTATE.
    Refused(String),
    /// No effect, as the client never asked for the commit.
    Abandoned,
    Unknown,
}

impl Outcome {
    pub fn is(&self, code: &str) -> bool {
        matches!(self, Self::Refused(own) if own == code)
    }

    pub fn had_no_effect(&self) -> bool {
        matches!(self, Self::Refused(_) | Self::Abandoned)
    }
}

pub struct Client {
    pub run: Run,
    /// The instance that it keeps to, if any.
    home: Option<u16>,
    connection: Option<(u16, Connection)>,
    /// When it hangs up on a silent instance. Most wait for as long as it takes.
    patience: Duration,
    /// Whether it asks the server to give up on statements that take long.
    has_timeout: bool,
    /// The errors that its own statements may earn.
    expected: &'static [&'static str],
    /// The rows of each statement of the last transaction, as far as it got.
    pub results: Vec<Vec<Row>>,
    /// When each of those came.
    pub arrivals: Vec<Duration>,
}

impl Client {
    pub fn new(run: &Run, home: Option<u16>, expected: &'static [&'static str]) -> Self {
        let patience = *run.world.choose(&[SECOND, 5 * SECOND, Duration::MAX, Duration::MAX]);
        let (run, has_timeout) = (run.clone(), run.world.chance(0.15));
        let (results, arrivals) = Default::default();
        Self { run, home, connection: None, patience, has_timeout, expected, results, arrivals }
    }

    pub fn patient(self) -> Self {
        Self { patience: Duration::MAX, has_timeout: false, ..self }
    }

    /// Waits until some instance lets it in. Now and then it changes instance for no reason.
    pub async fn connect(&mut self) -> &mut Connection {
        let (world, deployment) = (&self.run.world, &self.run.cluster.deployment);
        self.connection.take_if(|_| self.home.is_none() && world.chance(0.01));
        while self.connection.is_none() {
            let instance = self.home.unwrap_or_else(|| self.run.any_instance());
            let timeout = if self.has_timeout { *world.choose(&[2, 20, 500]) } else { 0 };
            let opening = Connection::open(&self.run.runtime, deployment, instance, timeout);
            match self.run.runtime.timeout(SECOND / 2, opening).await {
                Ok(Ok(connection)) => self.connection = Some((instance, connection)),
                _ => self.run.sleep_up_to(100 * MILLISECOND).await,
            }
        }
        &mut self.connection.as_mut().unwrap().1
    }

    /// Runs `statements` as one transaction, on the connection that it has or a new one.
    pub async fn transact(&mut self, form: Form, statements: &[Statement]) -> Outcome {
        if form != Form::Interactive {
            self.start().await;
            return self.exchange(form, statements).await;
        }
        let attempt = async {
            self.begin().await?;
            for statement in statements {
                self.step(statement).await?;
            }
            Ok(())
        };
        let so_far = attempt.await;
        self.end(so_far).await
    }

    /// Runs `statements` until they are known to have committed.
    pub async fn insist(&mut self, statements: &[Statement]) -> Vec<Vec<Row>> {
        while self.transact(Form::Message, statements).await != Outcome::Committed {
            self.run.sleep_up_to(200 * MILLISECOND).await;
        }
        std::mem::take(&mut self.results)
    }

    async fn start(&mut self) {
        self.results.clear();
        if self.connection.is_none() {
            self.connect().await;
        }
    }

    pub async fn begin(&mut self) -> Result<(), Outcome> {
        self.start().await;
        self.step(&Statement::new("BEGIN", &[])).await?;
        self.results.clear();
        Ok(())
    }

    /// Sets what the next `COPY` of a block that has begun is sent.
    pub fn supply(&mut self, data: String) {
        self.connection.as_mut().expect("the block has a connection").1.copy_data = data;
    }

    /// Runs one statement of a block.
    pub async fn step(&mut self, statement: &Statement) -> Result<&[Row], Outcome> {
        if self.run.world.chance(0.02) {
            self.run.sleep_up_to(300 * MILLISECOND).await;
        }
        let is_prepared = statement.has_parameters() && self.run.world.chance(0.5);
        let form = if is_prepared { Form::Pipeline } else { Form::Message };
        match self.exchange(form, std::slice::from_ref(statement)).await {
            Outcome::Committed => Ok(self.results.last().expect("a result for each statement")),
            Outcome::Unknown => Err(Outcome::Abandoned),
            refused => Err(refused),
        }
    }

    /// Ends a block: by a commit if all has gone well `so_far`, bar an occasional change of mind.
    pub async fn end(&mut self, so_far: Result<(), Outcome>) -> Outcome {
        let statements = self.results.len();
        let outcome = match so_far {
            Ok(()) if self.run.world.chance(0.03) => Outcome::Abandoned,
            Ok(()) => self.exchange(Form::Message, &[Statement::new("COMMIT", &[])]).await,
            Err(outcome) => outcome,
        };
        let is_open = |(_, connection): &(u16, Connection)| connection.in_transaction;
        if self.connection.as_ref().is_some_and(is_open) && self.run.world.chance(0.9) {
            self.exchange(Form::Message, &[Statement::new("ROLLBACK", &[])]).await;
        }
        self.connection.take_if(|connection| is_open(connection));
        self.results.truncate(statements);
        outcome
    }

    async fn exchange(&mut self, form: Form, statements: &[Statement]) -> Outcome {
        let is_whole = self.connection.as_ref().is_some_and(|(_, it)| !it.in_transaction);
        let Some(Reply { results, error, has_rows }) = self.await_reply(form, statements).await
        else {
            self.connection = None;
            return Outcome::Unknown;
        };
        self.arrivals.truncate(self.results.len());
        self.results.extend(results);
        self.arrivals.resize(self.results.len(), self.run.world.elapsed());
        let Some((code, message)) = error else { return Outcome::Committed };
        tracing::debug!(code, message, "a client is refused");
        let needs_a_fault = match code.as_str() {
            "08007" | "57P03" | DRAINED => true,
            // Once rows have left, it cannot be run again unseen.
            "40001" => is_whole && !has_rows,
            _ => false,
        };
        let is_unearned = needs_a_fault && self.run.is_calm.get();
        assert!(!is_unearned, "no fault earned {code} ({message}) for {statements:?}");
        let is_expected = match code.as_str() {
            "08007" => {
                self.connection = None;
                return Outcome::Unknown;
            }
            "40001" | "40P01" | "57P03" => true,
            DRAINED => {
                self.connection = None;
                true
            }
            "53100" => self.run.expects(Trouble::FullGroup),
            "XX001" => self.run.may_meet_damage(),
            "72000" => self.run.world.probe_count("snapshot: given up for lack of memory") > 0,
            "57014" => self.has_timeout,
            code => self.expected.contains(&code),
        };
        assert!(is_expected, "error {code} ({message}) in answer to {statements:?}");
        Outcome::Refused(code)
    }

    async fn await_reply(&mut self, form: Form, statements: &[Statement]) -> Option<Reply> {
        let (instance, connection) = self.connection.as_mut()?;
        let process = self.run.cluster.node(*instance);
        let mut reply = pin!(async {
            match form {
                Form::Pipeline => connection.pipeline(statements).await,
                _ => connection.query(statements).await,
            }
        });
        let (starts, period) = (process.starts(), SECOND / 2);
        let (mut waited, mut ignored) = (Duration::ZERO, Duration::ZERO);
        // A machine that lost power says nothing, even once it is back.
        while waited < self.patience && process.starts() == starts {
            if let Ok(reply) = self.run.runtime.timeout(period, &mut reply).await {
                return reply.ok();
            }
            waited += period;
            ignored = if process.is_running() { ignored + period } else { Duration::ZERO };
            assert!(ignored < HANG, "instance {instance} hangs on {statements:?}");
        }
        None
    }
}
