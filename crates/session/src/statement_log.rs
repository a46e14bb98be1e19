//! `log_statement` and `log_min_duration_statement`.
//!
//! A session logs its own statements, so it does not matter where they run, nor how often. `log_statement` logs a batch
//! before any of it runs. Statements that arrive together may run as one at a hub, so they have only one duration.
//!
//! `log_statement` cuts nothing, or padding would hide a value: what is too long for a line goes on in the next.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use conclave_execute::Engine;
use conclave_execute::statement::Statement;
use conclave_plan::configuration::{Configuration, is_for_superusers};
use conclave_plan::log::{LOG_BACKLOG, Logging, StatementClass};
use conclave_plan::protocol::{Format, Formats};
use conclave_runtime::{Instant, Runtime};
use conclave_syntax::{ast, may_hold_a_password, without_passwords};
use conclave_value::Encoding;

use crate::step::{Arguments, Sent, Step};
use crate::{CallForm, CallPart, Chain, Session};

/// The bytes of a text, of each parameter, and of all parameters as they are shown.
#[derive(Clone, Copy)]
struct Bounds {
    text: usize,
    parameter: usize,
    parameters: usize,
}

/// That is all that a slow statement gets.
const LINE: Bounds = Bounds { text: 16 << 10, parameter: 256, parameters: 4 << 10 };
const WHOLE: Bounds = Bounds { text: usize::MAX, parameter: usize::MAX, parameters: usize::MAX };
/// A session waits while the log is so many lines behind, so that it loses none and crowds out nobody else's.
const BACKLOG_LINES_MAX: usize = 256;
/// For the first lines of all of one batch's statements, and for so many more lines of one as the backlog may have.
const PATIENCE: Duration = Duration::from_secs(1);

enum Text {
    /// A simple query, or the text of a `Parse`, in UTF-8.
    Sent(Bytes),
    Prepared(Arc<Statement>),
}

/// A simple query with all its statements, or one `Execute`.
struct Entry {
    text: Text,
    /// What an `EXECUTE` in the text runs.
    executed: Option<Arc<Statement>>,
    parameters: Vec<Option<Bytes>>,
    formats: Formats,
    class: StatementClass,
    /// The settings that hold for it.
    logging: Logging,
}

/// The statements of a batch that may turn out to be slow.
pub(super) struct Timed {
    entries: Vec<Entry>,
    began: Instant,
}

fn class_of(statement: &Statement) -> StatementClass {
    statement.tree.as_ref().map_or(StatementClass::Other, StatementClass::of)
}

impl Entry {
    fn new(text: Text, logging: Logging) -> Self {
        let (executed, parameters, formats) = Default::default();
        Self { text, executed, parameters, formats, class: StatementClass::Other, logging }
    }

    fn parameters_may_hold_a_password(&self) -> bool {
        let texts =
            Vec::from_iter(self.parameters.iter().flatten().map(|it| String::from_utf8_lossy(it)));
        may_hold_a_password(texts.iter().map(|it| &**it))
    }

    /// As `$1 = 'text', $2 = NULL, $3 = '\x00ff'`. A value that is cut is followed by `…`.
    fn shown_parameters(&self, encoding: Encoding, bounds: Bounds) -> String {
        let mut shown = Vec::new();
        let mut room = bounds.parameters;
        for (at, value) in self.parameters.iter().enumerate() {
            let value = value.as_deref().map_or("NULL".to_owned(), |all| {
                let head = &all[..all.len().min(bounds.parameter)];
                let text = match self.formats.of(at) {
                    Format::Text => encoding
                        .decode(head)
                        .unwrap_or_else(|_| String::from_utf8_lossy(head))
                        .replace('\'', "''"),
                    Format::Binary => {
                        let digits = head.iter().flat_map(|it| [it >> 4, it & 15]);
                        "\\x"
                            .chars()
                            .chain(digits.flat_map(|it| char::from_digit(it.into(), 16)))
                            .collect()
                    }
                };
                format!("'{text}'{}", if head.len() < all.len() { "…" } else { "" })
            });
            let item = format!("${} = {value}", at + 1);
            let Some(left) = room.checked_sub(item.len() + 2) else {
                shown.push("…".to_owned());
                break;
            };
            room = left;
            shown.push(item);
        }
        shown.join(", ")
    }
}

/// How long some statements took together, and how many they were.
#[derive(Clone, Copy)]
struct Timing {
    duration: Duration,
    statements: usize,
}

impl Session {
    /// Whether anything of a batch may have to be logged.
    #[inline]
    pub(super) fn may_log(&self, steps: &[Step]) -> bool {
        let is_about_log = |step: &Step| step.setting().is_some_and(|it| is_for_superusers(it.0));
        // The configuration of a transaction that the batch ends need not be that of the next.
        self.current_configuration().logging.is_on()
            || self.configuration.logging.is_on()
            || steps.iter().any(is_about_log)
    }

    /// Logs what `log_statement` asks for. `query` is the text of the simple query that ends the batch.
    pub(super) async fn log_batch(
        &mut self,
        engine: &Engine,
        query: Option<&Bytes>,
        steps: &[Step],
    ) -> Timed {
        let (mut entries, runtime) = (self.entries_of(engine, query, steps), engine.runtime());
        let deadline = runtime.now() + PATIENCE;
        for entry in entries.iter().filter(|it| it.class <= it.logging.statements) {
            self.write(entry, None, (runtime, deadline)).await;
        }
        if entries.iter().all(|it| it.logging.duration_min.is_none()) {
            entries = Vec::new();
        }
        Timed { entries, began: runtime.now() }
    }

    fn entries_of(&self, engine: &Engine, query: Option<&Bytes>, steps: &[Step]) -> Vec<Entry> {
        let configuration = self.current_configuration();
        let mut logging = configuration.logging.or(self.configuration.logging);
        let (mut entries, mut simple) = (Vec::new(), None);
        for step in steps {
            let run = match step {
                Step::Execute(run) => run,
                Step::Resume { prepared, .. } => {
                    entries.push(Entry::new(Text::Prepared(prepared.statement.clone()), logging));
                    continue;
                }
                _ => continue,
            };
            let statement = &run.prepared.statement;
            let entry = match query.filter(|_| run.sent != Sent::AsPortal) {
                Some(text) => simple.get_or_insert_with(|| {
                    let text = configuration
                        .encoding
                        .decode(text)
                        .map_or(Bytes::new(), |it| it.into_owned().into());
                    Entry::new(Text::Sent(text), logging)
                }),
                None => entries.push_mut(Entry::new(Text::Prepared(statement.clone()), logging)),
            };
            entry.class = entry.class.min(class_of(statement));
            match &run.arguments {
                Arguments::Wire(values, formats) => {
                    (entry.parameters, entry.formats) = (values.clone(), formats.clone())
                }
                Arguments::Expressions(_) => {
                    _ = entry.executed.get_or_insert_with(|| statement.clone())
                }
                _ => {}
            }
            logging = logging.or(self.logging_after(engine, statement));
        }
        entries.extend(simple);
        entries
    }

    /// What a `SET` asks to be logged, which holds for the rest of its batch.
    fn logging_after(&self, engine: &Engine, statement: &Statement) -> Logging {
        let mut asked = Configuration::default();
        if let Some(ast::Statement::Set { name, value: Some(value), .. }) = &statement.tree
            && is_for_superusers(name)
            && !engine.latest_catalog().rights_of(self.identity.startup.role.as_ref()).are_limited()
        {
            // A bad value is reported by its own step.
            _ = asked.set(name, value, &self.identity.user);
        }
        asked.logging
    }

    /// Logs what `log_min_duration_statement` asks for.
    pub(super) async fn log_durations(&mut self, engine: &Engine, Timed { entries, began }: Timed) {
        let (runtime, now) = (engine.runtime(), engine.runtime().now());
        let timing = Timing { duration: now - began, statements: entries.len() };
        for entry in &entries {
            if entry.logging.duration_min.is_some_and(|least| timing.duration >= least) {
                self.write(entry, Some(timing), (runtime, now + PATIENCE)).await;
            }
        }
    }

    /// Whether a chain that has just been run is to be given to [`Self::log_slow_calls`].
    #[inline]
    pub fn was_slow(&self, engine: &Engine, chain: &Chain) -> bool {
        let least = self.configuration.logging.duration_min;
        least.is_some_and(|least| engine.runtime().now() - chain.began() >= least)
    }

    /// `parts` are the messages that the chain has answered.
    pub async fn log_slow_calls(
        &mut self,
        engine: &Engine,
        chain: &Chain,
        parts: impl Iterator<Item = CallPart<'_>>,
    ) {
        let logging = self.configuration.logging;
        let entry = |(part, statement): (CallPart, &Arc<Statement>)| match part.form {
            CallForm::Query(text) => Entry::new(Text::Sent(Bytes::copy_from_slice(text)), logging),
            CallForm::Portal(call) => Entry {
                parameters: call
                    .parameters
                    .iter()
                    .map(|it| it.map(Bytes::copy_from_slice))
                    .collect(),
                formats: call.parameter_formats,
                ..Entry::new(Text::Prepared(statement.clone()), logging)
            },
        };
        let entries = parts.zip(chain.statements_of_parts()).map(entry).collect();
        self.log_durations(engine, Timed { entries, began: chain.began() }).await;
    }

    /// Texts are given as fields, which the log quotes and escapes, and never as its message.
    async fn write(
        &mut self,
        entry: &Entry,
        timing: Option<Timing>,
        (runtime, mut deadline): (&Runtime, Instant),
    ) {
        let text = match &entry.text {
            Text::Sent(text) => String::from_utf8_lossy(text),
            Text::Prepared(statement) => statement.template.text.as_str().into(),
        };
        let bounds = if timing.is_some() { LINE } else { WHOLE };
        let executed =
            entry.executed.as_ref().map(|it| without_passwords(&it.template.text, bounds.text));
        let mut shown = without_passwords(&text, bounds.text);
        if executed.as_ref().is_some_and(|it| it.hides_values) {
            let first_value = text.find(['\'', '$']).unwrap_or(text.len());
            shown = without_passwords(&text, first_value.min(bounds.text));
        }
        let parameters = (!shown.hides_values)
            .then(|| entry.shown_parameters(self.current_configuration().encoding, bounds))
            .filter(|_| !entry.parameters_may_hold_a_password());
        let mut rest =
            [Some(&shown.text), parameters.as_ref(), executed.as_ref().map(|it| &it.text)]
                .map(|it| it.map_or("", String::as_str));
        for part in 1.. {
            let [text, parameters, executes] =
                [(0, LINE.text), (1, LINE.parameters), (2, LINE.text)].map(|(field, bytes_max)| {
                    let (head, tail) =
                        rest[field].split_at(rest[field].floor_char_boundary(bytes_max));
                    rest[field] = tail;
                    Some(head).filter(|it| !it.is_empty())
                });
            let is_last = timing.is_some() || rest.iter().all(|it| it.is_empty());
            if part % BACKLOG_LINES_MAX == 0 {
                deadline = runtime.now() + PATIENCE;
            }
            await_log(runtime, deadline).await;
            tracing::info!(
                target: "statement",
                user = &*self.identity.user.name,
                pid = self.identity.pid().0,
                duration_ms = timing.map(|it| it.duration.as_micros() as f64 / 1000.0),
                together = timing.map(|it| it.statements).filter(|count| *count > 1),
                part = Some(part).filter(|it| *it > 1 || !is_last),
                text = text.or((part == 1).then_some("")),
                cut_bytes = Some(shown.cut_bytes).filter(|bytes| *bytes > 0),
                parameters,
                executes,
                "{}",
                if timing.is_some() { "slow statement" } else { "statement" }
            );
            if is_last {
                break;
            }
        }
    }
}

/// Also gives way to other sessions, since a batch may have thousands of long lines.
async fn await_log(runtime: &Runtime, deadline: Instant) {
    runtime.yield_now().await;
    while LOG_BACKLOG.load(Relaxed) > BACKLOG_LINES_MAX && runtime.now() < deadline {
        runtime.sleep(Duration::from_millis(1)).await;
    }
}
