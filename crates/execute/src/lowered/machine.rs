//! Runs the steps of a lowered statement.

use std::mem::take;

use conclave_plan::catalog::Path;
use conclave_plan::lowered::{Label, Lookup, Lowered, Origin, Register, RowChange, Step};
use conclave_plan::plan::effort::is_long;
use conclave_plan::plan::{Expression, Operation};
use conclave_plan::protocol::Outcome;
use conclave_plan::stop::{Flow, Stop};
use conclave_transaction::{Direction, KEY_LENGTH_MAX, Savepoint};
use conclave_value::{Context, Type, Value};
use smallvec::SmallVec;

use crate::change::Changer;
use crate::executor::{Duty, Executor, Frame, RowStore, stored_draw};
use crate::locks::oversight::Excuse;
use crate::query::entry_without_row;
use crate::routine::{Activation, require_row_count};
use crate::work::Work;

/// What a step counts for, of those that a loop repeats.
const STEP_BYTES: usize = 256;

pub(super) struct Machine<'m, 'a> {
    pub executor: &'m mut Executor<'a>,
    pub lowered: &'m Lowered,
    /// Its slots are the registers.
    pub frame: Frame,
    /// The step after the one that is running.
    pub next: Label,
    pub points: SmallVec<[Savepoint; 4]>,
    /// Of those running calls that have needed one, by their numbers.
    pub activations: Vec<(u16, Activation)>,
    /// With the number of the call that has earned it.
    excuse: Option<(u16, Excuse<'a>)>,
    /// That for which it has last ticked.
    turn: u32,
}

/// Runs a statement that [`super::form_of`] has just given, and adds its rows to `rows`.
#[inline]
pub async fn run(
    executor: &mut Executor<'_>,
    lowered: &Lowered,
    arguments: &[Value],
    rows: &mut RowStore,
) -> Flow<Outcome> {
    let mut machine = Machine {
        executor,
        lowered,
        frame: Frame::new(arguments, lowered.register_count),
        next: 0,
        points: SmallVec::new(),
        activations: Vec::new(),
        excuse: None,
        turn: u32::MAX,
    };
    for (register, value) in &lowered.constants {
        machine.frame.slots[*register].clone_from(value);
    }
    while let Err(stop) = machine.run_on(rows).await {
        let Stop::Error(error) = stop else { return Err(stop) };
        machine.catch(error)?;
    }
    let count = lowered.count.and_then(|it| machine.frame.slots[it].as_int());
    Ok(Outcome { verb: lowered.verb, count: count.map(i64::cast_unsigned) })
}

/// Runs steps for as long as they need only the registers, and succeed. Returns the position of the next.
#[inline(never)]
fn run_simple_steps(
    steps: &[Step],
    mut next: Label,
    registers: &mut [Value],
    context: &Context,
) -> Label {
    while let Some(step) = steps.get(next) {
        let mut following = next.wrapping_add(1);
        match *step {
            Step::Copies(ref pairs) => {
                for &(to, from) in pairs {
                    match registers[from] {
                        Value::Int(integer) => registers[to].set(Value::Int(integer)),
                        Value::Bool(truth) => registers[to].set(Value::Bool(truth)),
                        Value::Null => registers[to].set(Value::Null),
                        _ => copy_any(registers, to, from),
                    }
                }
            }
            Step::Copy { to, from, .. } if !is_long(&registers[from]) => {
                copy_any(registers, to, from)
            }
            Step::Evaluate { to, ref value, is_brief } => match value.shortcut(registers) {
                Some(value) => registers[to].set(value),
                None if is_brief && let Ok(value) = value.evaluate(registers, context) => {
                    registers[to].set(value)
                }
                None => break,
            },
            Step::Jump(target) => following = target,
            Step::JumpUnless(flag, target) if !registers[flag].is_true() => following = target,
            Step::JumpIfNull(register, target) if registers[register].is_null() => {
                following = target
            }
            Step::JumpUnlessFalse(truth, target) if registers[truth].as_bool() != Some(false) => {
                following = target
            }
            Step::JumpUnless(..) | Step::JumpUnlessFalse(..) | Step::JumpIfNull(..) => {}
            Step::ClearFlags(ref flags) => {
                flags.iter().for_each(|&it| registers[it].set(Value::Bool(false)))
            }
            Step::CountFlags { to, ref flags } => {
                let count = flags.iter().filter(|&&it| registers[it].is_true()).count();
                registers[to].set(Value::Int(count as i64));
            }
            Step::ExpectShape(record, shape) if registers[record].as_int() == Some(shape) => {}
            _ => break,
        }
        next = following;
    }
    next
}

#[inline(never)]
fn copy_any(registers: &mut [Value], to: Register, from: Register) {
    let value = registers[from].clone();
    registers[to].set(value)
}

fn sort_keys(keys: &mut [Value], direction: Direction) {
    keys.sort_unstable();
    for position in (1..keys.len()).rev() {
        if keys[position] == keys[position - 1] {
            keys[position] = Value::Null;
        }
    }
    if direction == Direction::Backward {
        keys.reverse();
    }
}

impl<'m> Machine<'m, '_> {
    /// That of the step which is running.
    pub fn origin(&self) -> Origin {
        self.lowered.origins[self.next - 1]
    }

    /// Drops what the other calls have kept.
    pub fn keep_calls(&mut self, is_running: impl Fn(u16) -> bool) {
        self.activations.retain(|it| is_running(it.0));
        self.excuse.take_if(|it| !is_running(it.0));
    }

    fn excuse(&mut self, call: u16) {
        let source = &self.lowered.calls[usize::from(call)].program.source;
        let excuse =
            self.executor.holding().excuse_call(source.routine.oid, source.owner.as_deref());
        self.excuse = excuse.map(|it| (call, it));
    }

    #[inline]
    async fn run_on(&mut self, rows: &mut RowStore) -> Flow<()> {
        while let Some(step) = self.run_ready_steps(rows)? {
            match step {
                Step::Find(lookup, absent) => {
                    if !self.find(lookup).await? {
                        self.next = *absent;
                    }
                }
                Step::Write(change) => {
                    let (old, new) = change.rows(&self.frame.slots);
                    self.executor
                        .writer(change.is_returned)
                        .write_row(&change.table, old, new)
                        .await?;
                }
                Step::CheckReference(reference) => {
                    let (old, new) = reference.change.rows(&self.frame.slots);
                    self.executor.check_reference(reference, old, new).await?;
                }
                Step::Interpret(exchange) => Box::pin(self.interpret(Some(exchange))).await?,
                Step::Perform { to, value, minds_caller: false }
                    if let Operation::Task(task) = &value.operation
                        && let Some((name, naming)) = stored_draw(task, &value.operands) =>
                {
                    let drawn = Box::pin(self.executor.drawing().next_value(name, naming)).await?;
                    self.frame.slots[*to].set(Value::Int(drawn));
                }
                Step::Perform { to, value, minds_caller: false } => {
                    self.executor.tick().await?;
                    let value = self.executor.value(value, &mut self.frame).await?;
                    self.frame.slots[*to].set(value);
                }
                _ => Box::pin(self.run_rare_step(step)).await?,
            }
        }
        Ok(())
    }

    /// Returns the first step that may have to wait, if there is one.
    #[inline(never)]
    fn run_ready_steps(&mut self, rows: &mut RowStore) -> Flow<Option<&'m Step>> {
        let steps = &self.lowered.steps[..];
        loop {
            let (executor, registers) = (&mut *self.executor, &mut self.frame.slots[..]);
            let position = run_simple_steps(steps, self.next, registers, &executor.work.context);
            let Some(step) = steps.get(position) else { return Ok(None) };
            self.next = position + 1;
            match *step {
                Step::BeginWriting(ref table) => executor.begin_writing_unheld(table),
                Step::BeginLocking(ref tables) => executor.begin_locking(tables)?,
                Step::LockRow { ref table, row, mode } => {
                    executor.locking().note_row_lock(table, &registers[row..], mode)
                }
                Step::SetPoint(point) => {
                    self.points.truncate(point);
                    assert!(self.points.len() == point, "invariant 6: a statement lacks its point");
                    self.points.push(executor.work.transaction.savepoint());
                }
                Step::SortKeys { first, count, direction } => {
                    let keys = &mut registers[first..][..count];
                    sort_keys(keys, direction)
                }
                Step::RequireRows { count, is_strict, admits_many } => {
                    let count = registers[count].as_int().unwrap_or(0);
                    require_row_count(count as usize, is_strict, admits_many)?
                }
                Step::RequireUnwritten { ref table, row, since } => {
                    executor.require_unwritten(table, &registers[row..], self.points[since])?
                }
                Step::CompleteRow { ref table, row, is_insert } => {
                    Changer::new(executor).complete_row(table, &mut registers[row..], is_insert)?
                }
                Step::LockForTrigger(ref change) => {
                    let (old, new) = change.rows(registers);
                    executor.writer(change.is_returned).lock_for_trigger(
                        &change.table,
                        old,
                        new.is_some(),
                    )
                }
                Step::Output(ref values) => {
                    values.iter().for_each(|&it| rows.add_value(registers[it].clone()));
                    rows.end_row(executor.engine)?
                }
                Step::Defer(oid, ref values) => {
                    let values = values.iter().map(|&it| registers[it].clone()).collect();
                    executor.defer(Duty::new(oid, values, false))
                }
                Step::Protect => self.protect()?,
                Step::Open(ref rows) => self.open_loop(rows)?,
                Step::Excuse(call) => self.excuse(call),
                Step::Leave(call) => self.keep_calls(|it| it < call),
                Step::Evaluate { to, ref value, .. } if self.try_tick() => {
                    self.evaluate(to, value)?
                }
                Step::Repeat(target) => {
                    self.executor.note_copied((self.next - target) * STEP_BYTES);
                    if !self.executor.try_tick() {
                        return Ok(Some(step));
                    }
                    self.next = target;
                }
                Step::Find(ref lookup, absent) => match self.try_find(lookup)? {
                    Some(true) => {}
                    Some(false) => self.next = absent,
                    None => return Ok(Some(step)),
                },
                _ => return Ok(Some(step)),
            }
        }
    }

    /// Ticks once for each turn, unless that would take a pause.
    fn try_tick(&mut self) -> bool {
        let turn = self.origin().turn;
        std::mem::replace(&mut self.turn, turn) == turn || self.executor.try_tick()
    }

    async fn tick(&mut self) -> Flow<()> {
        self.executor.depth = self.call().map_or(0, |(_, call)| call.depth);
        let outcome = self.executor.tick().await;
        self.executor.depth = 0;
        outcome
    }

    #[inline(never)]
    fn evaluate(&mut self, to: Register, value: &Expression) -> Flow<()> {
        let value = self.executor.value_now(value, &mut self.frame)?;
        self.frame.slots[to].set(value);
        Ok(())
    }

    async fn run_rare_step(&mut self, step: &Step) -> Flow<()> {
        match *step {
            Step::Copy { to, from, .. } => {
                if !self.try_tick() {
                    self.tick().await?;
                }
                self.evaluate(to, &Expression::slot(from, Type::Void))
            }
            Step::Evaluate { to, ref value, .. } => {
                self.tick().await?;
                self.evaluate(to, value)
            }
            Step::Perform { to, ref value, .. } => {
                self.tick().await?;
                let entered = self.enter_call()?;
                let value = self.executor.value(value, &mut self.frame).await;
                self.leave_call(entered);
                value.map(|value| self.frame.slots[to].set(value))
            }
            Step::Repeat(target) => self.tick().await.map(|()| self.next = target),
            Step::MeetObstacle(ref conflict, is_free) => {
                let RowChange { ref table, old: Some(old), new: Some(new), is_returned } =
                    conflict.change
                else {
                    unreachable!("it has both rows")
                };
                self.frame.as_of = conflict.as_of.map(|it| self.points[it]);
                let mut changer = Changer::returning(self.executor, is_returned);
                let clause = (&conflict.arbiters[..], conflict.updates);
                if !changer.meet_obstacle(table, clause, [old, new], &mut self.frame).await? {
                    self.next = is_free;
                }
                Ok(())
            }
            Step::Fetch(row, ended) => self.fetch(row, ended).await,
            Step::ExpectShape(..) => Box::pin(self.interpret(None)).await,
            _ => unreachable!("its caller knows the others"),
        }
    }

    /// [`Self::find`], if that takes no wait and no index.
    #[inline]
    fn try_find(&mut self, lookup: &Lookup) -> Flow<Option<bool>> {
        let (table, registers) = (&lookup.table, &mut self.frame.slots[..]);
        let Work { transaction, key, .. } = &mut *self.executor.work;
        let is_simple = lookup.path == Path::Primary
            && !self.executor.is_loading
            && lookup.encode_key(registers, key)
            && key.len() <= KEY_LENGTH_MAX;
        let as_of = lookup.as_of.map(|it| self.points[it]);
        let usage = (lookup.intent, Some(lookup.columns));
        let found = if is_simple {
            transaction.try_get((table.tree_for(key), key), usage, as_of)
        } else {
            None
        };
        if let Some(Some(value)) = found {
            table.decode_wanted(key, value, &lookup.wanted, &mut registers[lookup.row..])?;
        }
        Ok(found.map(|it| it.is_some()))
    }

    #[inline]
    async fn find(&mut self, lookup: &Lookup) -> Flow<bool> {
        let Lookup { ref table, path, row, intent, .. } = *lookup;
        let mut key = take(&mut self.executor.work.key);
        let mut is_found = lookup.encode_key(&self.frame.slots, &mut key);
        let (row, as_of) = (&mut self.frame.slots[row..], lookup.as_of.map(|it| self.points[it]));
        if is_found && path != Path::Primary {
            let entry = self.executor.get(table, table.tree_of(path), &key, intent, as_of).await?;
            is_found = entry.map(|row_key| row_key.clone_into(&mut key)).is_some();
        }
        if is_found {
            let usage = (intent, Some(lookup.columns));
            match self
                .executor
                .get_columns(table, (table.tree_for(&key), &key), usage, as_of)
                .await?
            {
                Some(value) => table.decode_wanted(&key, value, &lookup.wanted, row)?,
                None if let Some(index) = table.index(path) => {
                    return Err(entry_without_row(index));
                }
                None => is_found = false,
            }
        }
        self.executor.work.key = key;
        Ok(is_found)
    }
}
