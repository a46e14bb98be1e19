//! Evaluates expressions.
//!
//! Evaluation never waits. What might (a subquery, a routine, a sequence) is a [`Task`]: on meeting
//! one the evaluator halts, the executor performs it and notes its result, and evaluation starts
//! over. The common expression therefore costs no future, and `CASE` stays lazy.
//!
//! Arithmetic on integers and comparisons have a shortcut, which copies no [`Value`] and counts no effort. It only
//! calls the bodies of functions, and leaves nulls, errors and all other operations to the [`Evaluator`].

use conclave_value::{Cast, Context, Function, SqlError, Type, Value, fuel};
use smallvec::SmallVec;

use super::effort::{Effort, PART_FUEL, is_long};
use super::{Expression, Operation, Task};

/// Nothing interrupts a shortcut, so it goes no deeper than this.
const SHORTCUT_DEPTH: u32 = 3;
const BRIEF_PARTS_MAX: usize = 32;

impl Expression {
    /// Evaluates an expression that has no tasks.
    #[inline]
    pub fn evaluate(&self, slots: &[Value], context: &Context) -> Result<Value, SqlError> {
        let evaluator = Evaluator { slots, context, performed: &[], effort: Effort::default() };
        evaluator.evaluate(self).map_err(|halt| match halt {
            Halt::Error(error) => error,
            _ => SqlError::unsupported("a subquery or a volatile function here"),
        })
    }

    /// Its value, if that is at hand.
    #[inline(always)]
    fn peek<'v>(&'v self, slots: &'v [Value]) -> Option<&'v Value> {
        match &self.operation {
            Operation::Slot(slot) => Some(&slots[*slot]),
            Operation::Constant(value) => Some(value),
            _ => None,
        }
    }

    /// The same, if it is too short to count as effort.
    #[inline(always)]
    pub fn at_hand<'v>(&'v self, slots: &'v [Value]) -> Option<&'v Value> {
        self.peek(slots).filter(|value| !is_long(value))
    }

    /// Its value, if the shortcut finds an integer.
    #[inline(always)]
    pub fn integer(&self, slots: &[Value]) -> Option<i64> {
        self.integer_within(slots, SHORTCUT_DEPTH)
    }

    #[inline(always)]
    fn integer_within(&self, slots: &[Value], depth: u32) -> Option<i64> {
        match self.operation {
            Operation::Slot(slot) => slots[slot].as_int(),
            Operation::Constant(ref value) => value.as_int(),
            Operation::Function(it) if it.on_integers().is_some() => {
                self.compute_integer(slots, depth)
            }
            _ => None,
        }
    }

    fn compute_integer(&self, slots: &[Value], depth: u32) -> Option<i64> {
        let operand = |it: &Self| it.integer_within(slots, depth.checked_sub(1)?);
        match (&self.operation, &self.operands[..]) {
            (Operation::Function(it), [a]) => it.on_integers()?(operand(a)?, 0).ok(),
            (Operation::Function(it), [a, b]) => it.on_integers()?(operand(a)?, operand(b)?).ok(),
            _ => None,
        }
    }

    /// Its value, if the shortcut finds a truth.
    pub fn truth(&self, slots: &[Value]) -> Option<bool> {
        let (Operation::Function(function), [a, b]) = (&self.operation, &self.operands[..]) else {
            return self.peek(slots)?.as_bool();
        };
        let comparison = function.comparison()?;
        match a.integer(slots) {
            Some(a) => Some(comparison.holds(a.cmp(&b.integer(slots)?))),
            None => comparison.between(a.at_hand(slots)?, b.at_hand(slots)?),
        }
    }

    /// Its value, if it is a function's and the shortcut finds it.
    #[inline(always)]
    pub fn shortcut(&self, slots: &[Value]) -> Option<Value> {
        let Operation::Function(function) = self.operation else { return None };
        match function.comparison() {
            Some(_) => self.truth(slots).map(Value::Bool),
            None => self.integer(slots).map(Value::Int),
        }
    }

    /// Whether it is sure to take no time, so that nothing need count or interrupt its evaluation.
    pub fn is_brief(&self) -> bool {
        let parts = std::cell::Cell::new(0);
        !self.any(&|part| {
            use Type::{Bool, Date, Timestamp, TimestampTz, Uuid};
            let is_fixed = part.base().is_integer()
                || matches!(part.base(), Bool | Date | Timestamp | TimestampTz | Uuid);
            parts.replace(parts.get() + 1) == BRIEF_PARTS_MAX
                || !is_fixed
                || matches!(part.operation, Operation::Check(_) | Operation::Task(_))
        })
    }
}

pub enum Halt<'e> {
    Error(SqlError),
    /// The task must be performed, on these operands.
    Needs(&'e Task, &'e [Expression]),
    /// Its executor has stopped it.
    Interrupted,
}

impl From<SqlError> for Halt<'_> {
    fn from(error: SqlError) -> Self {
        Self::Error(error)
    }
}

pub struct Evaluator<'a> {
    pub slots: &'a [Value],
    pub context: &'a Context,
    pub performed: &'a [(&'a Task, Value)],
    pub effort: Effort,
}

impl Evaluator<'_> {
    #[inline(always)]
    pub fn evaluate<'e>(&self, expression: &'e Expression) -> Result<Value, Halt<'e>> {
        let Some(value) = expression.peek(self.slots) else { return self.compute(expression) };
        self.effort.count(value)?;
        Ok(value.clone())
    }

    /// The same, for a condition.
    #[inline]
    fn test<'e>(&self, condition: &'e Expression) -> Result<Option<bool>, Halt<'e>> {
        match condition.truth(self.slots) {
            None => self.evaluate(condition).map(|it| it.as_bool()),
            truth => Ok(truth),
        }
    }

    /// The common operations have functions of their own, which save few registers and need little stack.
    #[inline(never)]
    fn compute<'e>(&self, expression: &'e Expression) -> Result<Value, Halt<'e>> {
        match &expression.operation {
            Operation::Function(function) => self.compute_call(function, expression),
            Operation::Cast(cast) => self.convert(cast, &expression.operands[0]),
            _ => self.compute_other(expression),
        }
    }

    #[inline(always)]
    fn counted<'e>(&self, value: Value) -> Result<Value, Halt<'e>> {
        self.effort.count(&value)?;
        Ok(value)
    }

    #[inline(never)]
    fn compute_call<'e>(
        &self,
        function: &Function,
        call: &'e Expression,
    ) -> Result<Value, Halt<'e>> {
        fuel::burn(PART_FUEL * call.operands.len())?;
        match call.shortcut(self.slots) {
            Some(value) => Ok(value),
            None => self.counted(self.call(function, &call.operands)?),
        }
    }

    #[inline(never)]
    fn convert<'e>(&self, cast: &Cast, operand: &'e Expression) -> Result<Value, Halt<'e>> {
        fuel::burn(PART_FUEL)?;
        match operand.integer(self.slots) {
            Some(integer) => self.counted(cast.apply_to_integer(integer, self.context)?),
            None => self.counted(cast.apply(self.evaluate(operand)?, self.context)?),
        }
    }

    #[inline(never)]
    fn compute_other<'e>(&self, expression: &'e Expression) -> Result<Value, Halt<'e>> {
        fuel::burn(PART_FUEL * expression.operands.len())?;
        self.counted(self.operate(expression)?)
    }

    #[inline(always)]
    fn call<'e>(&self, function: &Function, operands: &'e [Expression]) -> Result<Value, Halt<'e>> {
        let apply = |arguments: &[Value]| {
            self.effort.count_series(function, arguments)?;
            function.call(arguments, self.context)
        };
        Ok(match operands {
            [] => apply(&[])?,
            [only] => apply(&[self.evaluate(only)?])?,
            [left, right] => {
                let arguments = [self.evaluate(left)?, self.evaluate(right)?];
                self.effort.count_matching(function, &arguments)?;
                apply(&arguments)?
            }
            _ => {
                let mut arguments = SmallVec::<[Value; 4]>::new();
                for operand in operands {
                    arguments.push(self.evaluate(operand)?);
                }
                apply(&arguments)?
            }
        })
    }

    #[inline(always)]
    fn operate<'e>(&self, expression: &'e Expression) -> Result<Value, Halt<'e>> {
        let operands = expression.operands.as_slice();
        let operand = |position: usize| self.evaluate(&operands[position]);
        Ok(match &expression.operation {
            Operation::Slot(_)
            | Operation::Constant(_)
            | Operation::Function(_)
            | Operation::Cast(_) => {
                unreachable!("its caller knows these")
            }
            Operation::Field(position) if let Some(row) = operands[0].peek(self.slots) => {
                field_of(row, *position)
            }
            Operation::And => self.connect(operands, false)?,
            Operation::Or => self.connect(operands, true)?,
            Operation::Not => {
                self.test(&operands[0])?.map_or(Value::Null, |truth| Value::Bool(!truth))
            }
            Operation::IsNull => Value::Bool(operand(0)?.is_null()),
            Operation::IsTruth(truth) => Value::Bool(operand(0)?.as_bool() == *truth),
            Operation::IsDistinct => Value::Bool(operand(0)? != operand(1)?),
            Operation::In => self.search(operand(0)?, &operands[1..])?,
            Operation::Case => {
                let (branches, otherwise) = operands.as_chunks();
                for [condition, result] in branches {
                    if self.test(condition)? == Some(true) {
                        return self.evaluate(result);
                    }
                }
                self.evaluate(&otherwise[0])?
            }
            Operation::Coalesce => {
                let mut values = (0..operands.len()).map(operand);
                values.find(|value| !matches!(value, Ok(Value::Null))).unwrap_or(Ok(Value::Null))?
            }
            Operation::Greatest => self.extreme(operands, |value, best| value > best)?,
            Operation::Least => self.extreme(operands, |value, best| value < best)?,
            Operation::Array
            | Operation::Row(_)
            | Operation::Field(_)
            | Operation::Check(_)
            | Operation::CheckElements(_)
            | Operation::CheckFields(_)
            | Operation::ToVersion
            | Operation::LabelOids(_)
            | Operation::Quantified(..) => self.compute_with_parts(expression)?,
            Operation::Fail(error) => return Err(error.clone().into()),
            Operation::Task(task) => {
                let found = self.performed.iter().find(|(done, _)| std::ptr::eq(*done, &**task));
                found.ok_or(Halt::Needs(task, operands))?.1.clone()
            }
        })
    }

    #[inline(never)]
    fn compute_with_parts<'e>(&self, expression: &'e Expression) -> Result<Value, Halt<'e>> {
        let operands = expression.operands.iter().map(|operand| self.evaluate(operand));
        let operands: Vec<_> = operands.collect::<Result<_, _>>()?;
        Ok(match (&expression.operation, &operands[..]) {
            (Operation::Array, _) => Value::array(operands)?,
            (Operation::Row(names), _) => Value::record_with(names, operands)?,
            (Operation::Check(domain), [value]) => {
                domain.check(value, self.context).map(|()| value.clone())?
            }
            (Operation::CheckElements(domains), [array]) => {
                for item in array.items().unwrap_or_default() {
                    fuel::burn(1)?;
                    domains.iter().rev().try_for_each(|it| it.check(item, self.context))?;
                }
                array.clone()
            }
            (Operation::CheckFields(checks), [value]) => {
                let admit = |row: &Value| {
                    row.map_items(|position, field| {
                        let mut own = checks.iter().filter(|it| it.0 == position);
                        own.try_fold(field.clone(), |field, it| it.1.admit(field, self.context))
                    })
                };
                match expression.base().element() {
                    Some(_) => value.map_items(|_, row| admit(row))?,
                    None => admit(value)?,
                }
            }
            (Operation::ToVersion, [value]) => {
                to_version(value, expression.operands[0].base(), expression.base())?
            }
            (Operation::LabelOids(places), [value]) => label_oids(value, places)?,
            (Operation::Field(position), [row]) => field_of(row, *position),
            (Operation::Quantified(test, all), [left, array])
                if let Some(items) = array.items() =>
            {
                let mut result = Value::Bool(*all);
                for item in items {
                    fuel::burn(1)?;
                    let pair = [left.clone(), item.clone()];
                    self.effort.count(left).and(self.effort.count_matching(test, &pair))?;
                    match test.call(&pair, self.context)?.as_bool() {
                        Some(holds) if holds != *all => return Ok(Value::Bool(holds)),
                        Some(_) => {}
                        None => result = Value::Null,
                    }
                }
                result
            }
            _ => Value::Null,
        })
    }

    /// `AND`, which false decides, or `OR`, which true decides.
    fn connect<'e>(&self, operands: &'e [Expression], decisive: bool) -> Result<Value, Halt<'e>> {
        let mut result = Value::Bool(!decisive);
        for operand in operands {
            match self.test(operand)? {
                Some(truth) if truth == decisive => return Ok(Value::Bool(decisive)),
                Some(_) => {}
                None => result = Value::Null,
            }
        }
        Ok(result)
    }

    fn search<'e>(&self, sought: Value, list: &'e [Expression]) -> Result<Value, Halt<'e>> {
        let mut result = Value::Bool(false);
        for item in list {
            let item = self.evaluate(item)?;
            self.effort.count_comparison(&sought)?;
            if item.is_null() || sought.is_null() {
                result = Value::Null;
            } else if item == sought {
                return Ok(Value::Bool(true));
            }
        }
        Ok(result)
    }

    fn extreme<'e>(
        &self,
        operands: &'e [Expression],
        beats: fn(&Value, &Value) -> bool,
    ) -> Result<Value, Halt<'e>> {
        let mut best = Value::Null;
        for operand in operands {
            let value = self.evaluate(operand)?;
            self.effort.count_comparison(&best)?;
            if !value.is_null() && (best.is_null() || beats(&value, &best)) {
                best = value;
            }
        }
        Ok(best)
    }
}

fn field_of(row: &Value, position: usize) -> Value {
    row.items().and_then(|fields| fields.get(position)).cloned().unwrap_or_default()
}

fn label_oids(value: &Value, places: &super::OidPlaces) -> Result<Value, SqlError> {
    use super::OidPlaces::{Fields, Whole};
    fuel::burn(1)?;
    match (value, places) {
        (Value::Array(_), _) => value.map_items(|_, item| label_oids(item, places)),
        (&Value::Int(number), Whole) => {
            let label = number.to_string().into();
            Ok(Value::Labeled(conclave_value::Labeled { number, label }.into()))
        }
        (_, Fields(fields)) => value.map_items(|at, field| {
            let own = fields.iter().find(|it| it.0 == at);
            own.map_or_else(|| Ok(field.clone()), |it| label_oids(field, &it.1))
        }),
        _ => Ok(value.clone()),
    }
}

fn to_version(value: &Value, from: Type, to: Type) -> Result<Value, SqlError> {
    if let (Value::Labeled(own), Some(labels)) = (value, to.labels()) {
        let label = labels.iter().find(|it| it.number == own.number);
        return Ok(Value::Labeled(label.unwrap_or(own).clone()));
    }
    let Some(items) = value.items().filter(|_| !from.is_same_version(to)) else {
        return Ok(value.clone());
    };
    if let Some((from, to)) = from.element().zip(to.element()) {
        return value.map_items(|_, item| to_version(item, from, to));
    }
    let (mut names, mut values) = (Vec::new(), Vec::new());
    for ((name, old), item) in from.fields().unwrap_or_default().iter().zip(items) {
        if let Some((_, new)) = to.fields().unwrap_or_default().iter().find(|it| it.0 == *name) {
            names.push(name.clone());
            values.push(to_version(item, old.base, new.base)?);
        }
    }
    Value::record(names.into(), values)
}
