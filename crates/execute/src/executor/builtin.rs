//! The parts of expressions that may wait, and the volatile functions among them.

use std::time::Duration;

use conclave_plan::catalog::parse_name;
use conclave_plan::plan::{Builtin, Expression, Operation, Task};
use conclave_plan::replication::FeedFunction;
use conclave_plan::stop::{Flow, fail};
use conclave_runtime::Bug;
use conclave_sequences::Place;
use conclave_syntax::ast::Privilege;
use conclave_value::Value;

use super::{Executor, Frame, RowStore};
use crate::activity::{Pid, Signal};
use crate::replay::signal::signal;
use crate::sequence::{Name, Naming};
use crate::{activity, query};

/// The sequence that a default draws from. Evaluating its name would count a reference that all threads share.
pub(crate) fn stored_draw<'e>(
    task: &Task,
    operands: &'e [Expression],
) -> Option<(Name<'e>, Naming)> {
    let naming = match task {
        Task::Identity => Naming::Identity,
        Task::Builtin(Builtin::StoredNextValue) => Naming::Stored,
        _ => return None,
    };
    let text = |it: &'e Expression| match &it.operation {
        Operation::Constant(Value::Text(text)) => Some(text.as_str()),
        _ => None,
    };
    match operands {
        [_, key] => Some((Name::Key(text(key)?), naming)),
        [name] => Some((Name::Text(text(name)?), naming)),
        _ => None,
    }
}

impl Executor<'_> {
    /// [`Self::perform`] for the tasks that rows are commonly stamped with, if that takes no wait.
    pub(super) fn perform_at_once(
        &mut self,
        task: &Task,
        operands: &[Expression],
        frame: &Frame,
    ) -> Flow<Option<Value>> {
        let operand = |position: usize| operands.get(position).map(|it| it.at_hand(&frame.slots));
        Ok(Some(match task {
            Task::System(function) if function.is_of_session() => function.call(self, &[])?,
            Task::Builtin(Builtin::CurrentUser) => self.current_user()?,
            Task::Builtin(Builtin::RandomUuid) => self.random_uuid(),
            Task::Builtin(Builtin::Feed(FeedFunction::TransactionId)) => {
                return crate::feed::try_transaction_id(self);
            }
            Task::Builtin(Builtin::CurrentSetting) => match (operand(0).flatten(), operand(1)) {
                (Some(Value::Text(name)), None) => self.current_setting(name, false)?,
                (Some(Value::Text(name)), Some(Some(&Value::Bool(may_be_missing)))) => {
                    self.current_setting(name, may_be_missing)?
                }
                _ => return Ok(None),
            },
            _ => return Ok(None),
        }))
    }

    pub(crate) async fn perform(
        &mut self,
        task: &Task,
        operands: &[Expression],
        frame: &mut Frame,
    ) -> Flow<Value> {
        if let Some((name, naming)) = stored_draw(task, operands) {
            return self.drawing().next_value(name, naming).await.map(Value::Int);
        }
        match task {
            Task::Subquery(subquery) => {
                Box::pin(query::subquery(self, subquery, operands, frame)).await
            }
            Task::Routine { id, collation, .. } => {
                let mut rows = RowStore::default();
                (self.caller)(self, (*id, *collation), operands, frame, &mut rows).await?;
                Ok(match rows.get(0) {
                    None => Value::Null,
                    Some([only]) => only.clone(),
                    Some(outputs) => Value::record(Default::default(), outputs.to_vec())?,
                })
            }
            Task::Inlined { first, .. } => {
                let (body, arguments) = operands.split_last().expect("it has a body");
                let arguments = self.values(arguments, frame).await?;
                frame.restore(*first.., &arguments);
                self.value(body, frame).await
            }
            Task::Fold { first, is_strict } => {
                Box::pin(self.fold((*first, *is_strict), operands, frame)).await
            }
            Task::Identity => unreachable!("its sequence is a constant"),
            Task::IsUnchanged(table) => {
                let key = self.values(operands, frame).await?;
                Box::pin(self.is_unchanged(table, &key, frame.as_of)).await.map(Value::Bool)
            }
            Task::LockRow(lock) => {
                let row = self.values(operands, frame).await?;
                Box::pin(self.locking().lock_row(lock, &row, frame)).await.map(Value::Bool)
            }
            Task::Size(size) => {
                let arguments = self.values(operands, frame).await?;
                Box::pin(crate::sizes::estimate(self, *size, &arguments[0])).await
            }
            Task::System(function) => {
                let arguments = self.values(operands, frame).await?;
                let value = self.interrupts().run(|| function.call(self, &arguments))??;
                if value.is_null() && function.result.is_reference() {
                    let name = arguments.first().and_then(Value::as_str).unwrap_or_default();
                    Box::pin(self.doubt_catalog(name)).await?;
                }
                Ok(value)
            }
            Task::Builtin(Builtin::RandomUuid) => Ok(self.random_uuid()),
            Task::Builtin(builtin) => {
                let arguments = self.values(operands, frame).await?;
                self.builtin(*builtin, &arguments).await
            }
        }
    }

    async fn fold(
        &mut self,
        (first, is_strict): (usize, bool),
        operands: &[Expression],
        frame: &mut Frame,
    ) -> Flow<Value> {
        let (group, mut state) =
            (self.value(&operands[0], frame).await?, self.value(&operands[1], frame).await?);
        let mut items =
            group.items().unwrap_or_default().iter().filter(|it| !(is_strict && it.is_null()));
        if is_strict && state.is_null() {
            state = items.next().cloned().unwrap_or_default();
        }
        for item in Vec::from_iter(items) {
            self.tick().await?;
            frame.restore(first.., &[state, item.clone()]);
            state = self.value(&operands[2], frame).await?;
        }
        Ok(state)
    }

    pub fn random(&mut self) -> u64 {
        let runtime = self.engine.runtime();
        self.work.tape.draws.random(|| runtime.random().cast_signed()).cast_unsigned()
    }

    async fn builtin(&mut self, builtin: Builtin, arguments: &[Value]) -> Flow<Value> {
        // `set_config` takes a null for `RESET`.
        if builtin == Builtin::SetSetting && arguments[0].is_null() {
            fail!(NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
        } else if !matches!(builtin, Builtin::SetSetting | Builtin::Notify)
            && arguments.iter().any(Value::is_null)
        {
            return Ok(Value::Null);
        }
        let text = |position: usize| match &arguments[position] {
            Value::Labeled(object) => object.label.as_str(),
            value => value.as_str().unwrap_or_default(),
        };
        if matches!(builtin, Builtin::NextValue | Builtin::CurrentValue | Builtin::SetValue(_)) {
            self.authorize_naming(&self.catalog().resolve(&parse_name(text(0))))?;
        }
        self.work.attempt.effects.waits +=
            usize::from(matches!(builtin, Builtin::Sleep | Builtin::Lock(_)));
        let pid = || Pid(arguments[0].as_int().unwrap_or_default() as i32);
        Ok(match builtin {
            Builtin::Random if self.engine.runtime().planted(Bug("MistypedValue")) => Value::Int(1),
            Builtin::Random => Value::Float((self.random() >> 11) as f64 / (1u64 << 53) as f64),
            Builtin::RandomUuid => self.random_uuid(),
            Builtin::Clock => Value::TimestampTz(self.drawing().read_clock().await?),
            Builtin::StatementTime => Value::TimestampTz(self.statement_time()?),
            Builtin::CurrentQuery => self.current_query()?,
            Builtin::Sleep => Box::pin(self.sleep_for(&arguments[0])).await?,
            Builtin::NextValue => Value::Int(
                Box::pin(self.drawing().next_value(Name::Text(text(0)), Naming::Call)).await?,
            ),
            Builtin::StoredNextValue => Value::Int(
                Box::pin(self.drawing().next_value(Name::Text(text(0)), Naming::Stored)).await?,
            ),
            Builtin::CurrentValue => Value::Int(self.drawing().current_value(Some(text(0)))?),
            Builtin::LastValue => Value::Int(self.drawing().current_value(None)?),
            Builtin::SequencePlace => {
                let sequence =
                    self.drawing().sequence(text(0), &[Privilege::Usage, Privilege::Select])?;
                let place = Box::pin(self.drawing().place_of(&sequence)).await?;
                if place.is_called { Value::Int(place.last) } else { Value::Null }
            }
            Builtin::SetValue(origin) => {
                let last = arguments[1].as_int().unwrap_or(0);
                let place = Place { last, is_called: arguments.get(2).is_none_or(Value::is_true) };
                Value::Int(Box::pin(self.drawing().set_value(text(0), place, origin)).await?)
            }
            Builtin::CurrentSetting => {
                self.current_setting(text(0), arguments.get(1).is_some_and(Value::is_true))?
            }
            Builtin::SetSetting => {
                let name = text(0).to_lowercase();
                self.set_parameter(&name, arguments[1].as_str(), arguments[2].is_true()).await?;
                self.current_setting(&name, arguments[1].is_true())?
            }
            Builtin::Notify => {
                crate::notify::notify(self, text(0), text(1)).map(|()| Value::text(""))?
            }
            Builtin::CurrentUser => self.current_user()?,
            Builtin::Lock(request) => {
                Box::pin(self.locking().advisory_lock(request, arguments)).await?
            }
            Builtin::Feed(function) => {
                Box::pin(crate::feed::call(self, function, arguments)).await?
            }
            Builtin::BlockingPids => Box::pin(activity::blocking_pids(self, pid())).await?,
            Builtin::ResetStatistics => Box::pin(crate::statistics::reset(self)).await?,
            Builtin::CancelBackend => Box::pin(signal(self, pid(), Signal::Cancel)).await?,
            Builtin::TerminateBackend => Box::pin(signal(self, pid(), Signal::Terminate)).await?,
        })
    }

    fn random_uuid(&mut self) -> Value {
        let mut bytes = (u128::from(self.random()) << 64 | u128::from(self.random())).to_be_bytes();
        (bytes[6], bytes[8]) = (bytes[6] & 0x0f | 0x40, bytes[8] & 0x3f | 0x80);
        Value::Uuid(bytes)
    }

    async fn sleep_for(&mut self, seconds: &Value) -> Flow<Value> {
        if let (Value::Float(seconds), false) = (seconds, self.work.answers.is_replaying()) {
            self.locking().make_locks_real().await?;
            // No page is kept from others meanwhile.
            self.work.transaction.confirm_midway().await?;
            let span = Duration::try_from_secs_f64(seconds.min(1e9)).unwrap_or_default();
            // Under such a hold it would only keep others waiting, and be ended for that.
            let credit = self.is_overseen().then(|| self.work.tape.naps.credit());
            self.sleep(span.saturating_sub(credit.unwrap_or_default())).await?;
            self.work.tape.naps.note_sleep(span);
        }
        Ok(Value::text(""))
    }
}
