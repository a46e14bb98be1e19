//! Aggregate functions.

use crate::functions::{checked_float, checked_size, mismatch};
use crate::{
    Context, Interval, NoChoice, Numeric, Resolved, Result, SqlError, Type, Value, choose_overload,
    fuel, json, row,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Aggregate {
    kind: Kind,
    result: Type,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Count,
    Sum,
    Average,
    Minimum,
    Maximum,
    Concatenation,
    Spread {
        sample: bool,
        root: bool,
    },
    /// Into an array, or a JSON array.
    Collection,
    /// Into a JSON object.
    Pairs,
}

fn kind_of(name: &str) -> Option<Kind> {
    Some(match name {
        "count" => Kind::Count,
        "sum" => Kind::Sum,
        "avg" => Kind::Average,
        "min" | "bool_and" | "every" => Kind::Minimum,
        "max" | "bool_or" => Kind::Maximum,
        "string_agg" => Kind::Concatenation,
        "array_agg" | "json_agg" | "jsonb_agg" => Kind::Collection,
        "json_object_agg" | "jsonb_object_agg" => Kind::Pairs,
        "variance" | "var_samp" => Kind::Spread { sample: true, root: false },
        "var_pop" => Kind::Spread { sample: false, root: false },
        "stddev" | "stddev_samp" => Kind::Spread { sample: true, root: true },
        "stddev_pop" => Kind::Spread { sample: false, root: true },
        _ => return None,
    })
}

pub fn is_aggregate(name: &str) -> bool {
    kind_of(name).is_some()
}

/// `count(*)` is `count` without arguments.
pub fn resolve_aggregate(name: &str, arguments: &[Type]) -> Result<Resolved<Aggregate>> {
    use Type::*;
    let explain = |reason: NoChoice| reason.explain("function", name, arguments);
    let kind = kind_of(name).ok_or_else(|| explain(NoChoice::NoneFits))?;
    let given = |at| arguments.get(at).copied().filter(|&given| given != Unknown).unwrap_or(Text);
    let (anything, pair) = ([given(0)], [given(0), given(1)]);
    let overloads: &[&[Type]] = match kind {
        Kind::Count => &[&[], &anything],
        Kind::Collection => &[&anything],
        Kind::Pairs => &[&pair],
        Kind::Minimum | Kind::Maximum
            if name.starts_with('m')
                && (matches!(anything, [Array(_) | Float4 | Time | Oid | Xid8])
                    || given(0).labels().is_some()) =>
        {
            &[&anything]
        }
        Kind::Minimum | Kind::Maximum
            if name.starts_with('m') && matches!(anything, [Inet | Lsn]) =>
        {
            return Err(SqlError::unsupported(format_args!("{name} of {}", given(0))));
        }
        Kind::Sum if anything == [Float4] => &[&anything],
        Kind::Sum | Kind::Average => {
            &[&[Int2], &[Int4], &[Int8], &[Numeric], &[Float8], &[Interval]]
        }
        Kind::Spread { .. } => &[&[Int2], &[Int4], &[Int8], &[Numeric], &[Float8]],
        Kind::Concatenation => &[&[Text, Text], &[Bytea, Bytea]],
        Kind::Minimum | Kind::Maximum if name == "min" || name == "max" => &[
            &[Int2],
            &[Int4],
            &[Int8],
            &[Numeric],
            &[Float8],
            &[Text],
            &[Char],
            &[Date],
            &[Timestamp],
            &[TimestampTz],
            &[Interval],
        ],
        Kind::Minimum | Kind::Maximum => &[&[Bool]],
    };
    let parameters = overloads[choose_overload(overloads, arguments).map_err(explain)?];
    let result = match (kind, parameters) {
        (Kind::Count, _) | (Kind::Sum, [Int2 | Int4]) => Int8,
        _ if name.starts_with("jsonb") => Jsonb,
        _ if name.starts_with("json") => Json,
        (Kind::Collection, _) => {
            parameters[0].array().ok_or_else(crate::array::several_dimensions)?
        }
        (Kind::Spread { .. }, [Float8]) => {
            return Err(SqlError::unsupported(format_args!("{name} of {}", parameters[0])));
        }
        (Kind::Sum | Kind::Average | Kind::Spread { .. }, [Int2 | Int4 | Int8]) => Numeric,
        _ => parameters[0],
    };
    Ok(Resolved { function: Aggregate { kind, result }, arguments: parameters.to_vec(), result })
}

impl Aggregate {
    /// Whether accumulators of parts of a group, in any order, add up to that of the whole.
    pub fn is_divisible(self) -> bool {
        match self.kind {
            Kind::Count | Kind::Minimum | Kind::Maximum | Kind::Spread { .. } => true,
            Kind::Sum | Kind::Average => !matches!(self.result, Type::Float4 | Type::Float8),
            Kind::Concatenation | Kind::Collection | Kind::Pairs => false,
        }
    }
}

/// The state of one aggregate over one group.
#[derive(Clone, Debug)]
pub struct Accumulator {
    aggregate: Aggregate,
    count: i64,
    /// The sum of integers, which fewer than 2^63 of them cannot overflow.
    integer_sum: i128,
    /// Any other sum, the extreme, or the concatenation so far.
    running: Value,
    sum_of_squares: Numeric,
}

impl Accumulator {
    pub fn new(aggregate: Aggregate) -> Self {
        Self { aggregate, count: 0, integer_sum: 0, running: Value::Null, sum_of_squares: 0.into() }
    }

    /// Skips nulls itself.
    #[inline]
    pub fn add(&mut self, arguments: &[Value]) -> Result<()> {
        match (self.aggregate.kind, arguments, &mut self.running) {
            (Kind::Count, [], _) => {}
            (Kind::Sum | Kind::Average, [Value::Int(integer)], _) => {
                self.integer_sum += i128::from(*integer)
            }
            (Kind::Sum | Kind::Average, [Value::Numeric(more)], Value::Numeric(sum)) => {
                *sum = sum.add(more).map_err(interim_overflow)?
            }
            (Kind::Minimum, [Value::Int(integer)], Value::Int(least)) => {
                *least = *integer.min(least)
            }
            (Kind::Maximum, [Value::Int(integer)], Value::Int(most)) => *most = *integer.max(most),
            _ => return self.add_any(arguments),
        }
        self.count += 1;
        Ok(())
    }

    fn add_any(&mut self, arguments: &[Value]) -> Result<()> {
        match (self.aggregate.kind, arguments) {
            (Kind::Collection | Kind::Pairs, _) => self.collect(arguments)?,
            (_, [Value::Null, ..]) => return Ok(()),
            (Kind::Count, _) => {}
            (Kind::Spread { .. }, [value]) => {
                self.add_with_square(value).map_err(interim_overflow)?
            }
            (_, [value, ..]) if self.count == 0 => self.running = value.clone(),
            (Kind::Sum | Kind::Average, [value]) => self.running = sum(&self.running, value)?,
            (kind @ (Kind::Minimum | Kind::Maximum), [value]) => {
                // Of equal values PostgreSQL keeps the later one, except among padded strings.
                let ordering = if kind == Kind::Minimum {
                    self.running.cmp(value)
                } else {
                    value.cmp(&self.running)
                };
                if ordering.is_gt() || (ordering.is_eq() && !matches!(value, Value::Char(_))) {
                    self.running = value.clone();
                }
            }
            (Kind::Concatenation, [Value::Bytes(next), separator]) => {
                let Value::Bytes(bytes) = &mut self.running else { return Err(mismatch()) };
                if let Value::Bytes(separator) = separator {
                    bytes.extend_from_slice(separator);
                }
                bytes.extend_from_slice(next);
                checked_size(bytes.len())?;
            }
            (Kind::Concatenation, [Value::Text(next), separator]) => {
                let Value::Text(text) = &mut self.running else { return Err(mismatch()) };
                text.push_str(separator.as_str().unwrap_or(""));
                text.push_str(next);
                checked_size(text.len())?;
            }
            _ => return Err(mismatch()),
        }
        self.count += 1;
        Ok(())
    }

    #[inline(never)]
    fn collect(&mut self, values: &[Value]) -> Result<()> {
        if self.count == 0 {
            self.running = Value::list([]);
        }
        let Value::Array(array) = &mut self.running else { return Err(mismatch()) };
        let array = std::sync::Arc::make_mut(array);
        array.items.extend_from_slice(values);
        array.bytes += values.iter().map(crate::array::weight).sum::<usize>();
        checked_size(array.bytes).map(drop)
    }

    /// Makes the result of `json_agg` and its relatives from the array that they have collected.
    fn json(&self, context: &Context) -> Result<Value> {
        let (items, text_of) =
            (self.running.items().unwrap_or_default(), |it| json::text_of(it, context));
        let text = if self.aggregate.kind == Kind::Pairs {
            let member = |[name, value]: &[Value; 2]| {
                Ok(format!(
                    "{} : {}",
                    json::quote(&json::name_of(name, context)?),
                    json::text_of(value, context)
                ))
            };
            let members: Vec<_> = items.as_chunks().0.iter().map(member).collect::<Result<_>>()?;
            format!("{{ {} }}", members.join(", "))
        } else {
            let line =
                |(at, it): (_, &'_ Value)| if at > 0 && it.items().is_some() { "\n " } else { "" };
            let lines = fuel::paced(items, fuel::ITEM)
                .enumerate()
                .map(|it| line(it).to_owned() + &text_of(it.1));
            json::array(lines, ", ")
        };
        json::parse(self.aggregate.result, &text)
    }

    /// Writes its state for [`Self::absorb`]. The aggregate must be divisible.
    #[inline]
    pub fn save(&self, output: &mut Vec<u8>) {
        row::encode(&Value::Int(self.count), output);
        match (self.aggregate.kind, &self.running) {
            (Kind::Count, _) => {}
            _ if self.count == 0 => {}
            (Kind::Sum | Kind::Average, Value::Null) => match i64::try_from(self.integer_sum) {
                Ok(sum) => row::encode(&Value::Int(sum), output),
                Err(_) => row::encode(&Value::Uuid(self.integer_sum.to_le_bytes()), output),
            },
            (_, running) => row::encode(running, output),
        }
        if matches!(self.aggregate.kind, Kind::Spread { .. }) && self.count > 0 {
            row::encode(&Value::Numeric(self.sum_of_squares.clone()), output);
        }
    }

    /// Adds all that another accumulator had when it was saved.
    #[inline]
    pub fn absorb(&mut self, input: &mut &[u8]) -> Result<()> {
        let count = row::decode(input)?.as_int().ok_or_else(mismatch)?;
        let total = self.count + count;
        match self.aggregate.kind {
            Kind::Count => {}
            _ if count == 0 => {}
            Kind::Spread { .. } => {
                let (Value::Numeric(sum), Value::Numeric(squares)) =
                    (row::decode(input)?, row::decode(input)?)
                else {
                    return Err(mismatch());
                };
                self.running =
                    Value::Numeric(self.exact_sum().add(&sum).map_err(interim_overflow)?);
                self.sum_of_squares =
                    self.sum_of_squares.add(&squares).map_err(interim_overflow)?;
            }
            _ => match row::decode(input)? {
                // Sixteen bytes, which are no argument of a sum, hold one of integers that is too large.
                Value::Uuid(bytes) if matches!(self.aggregate.kind, Kind::Sum | Kind::Average) => {
                    self.integer_sum += i128::from_le_bytes(bytes)
                }
                value => self.add(&[value])?,
            },
        }
        self.count = total;
        Ok(())
    }

    fn add_with_square(&mut self, value: &Value) -> Result<()> {
        let number = match value {
            Value::Int(integer) => Numeric::from(*integer),
            Value::Numeric(number) => number.clone(),
            _ => return Err(mismatch()),
        };
        // Its square would be rounded, and PostgreSQL's is not.
        if 2 * number.scale() > crate::numeric::SCALE_MAX {
            return Err(SqlError::unsupported("the variance of numbers with so many decimals"));
        }
        self.sum_of_squares = self.sum_of_squares.add(&number.multiply(&number)?)?;
        self.running = Value::Numeric(self.exact_sum().add(&number)?);
        Ok(())
    }

    fn exact_sum(&self) -> Numeric {
        if let Value::Numeric(sum) = &self.running {
            sum.clone()
        } else {
            Numeric::new(self.integer_sum, 0)
        }
    }

    /// The result so far; more may be added afterwards, for a running total.
    pub fn result(&self, context: &Context) -> Result<Value> {
        Ok(match (self.aggregate.kind, &self.running) {
            (Kind::Count, _) => Value::Int(self.count),
            _ if self.count == 0 => Value::Null,
            _ if self.aggregate.result.is_json() => self.json(context)?,
            (Kind::Sum, Value::Null) if self.aggregate.result == Type::Int8 => {
                crate::cast::checked_integer(Type::Int8, self.integer_sum.try_into().ok())?
            }
            (Kind::Sum, Value::Null) => Value::Numeric(self.exact_sum()),
            (Kind::Average, Value::Float(sum)) => Value::Float((sum + 0.0) / self.count as f64),
            (Kind::Average, Value::Interval(sum)) => {
                Value::Interval(sum.divide(self.count as f64)?)
            }
            (Kind::Average, _) => Value::Numeric(self.exact_sum().divide(&self.count.into())?),
            (Kind::Spread { sample: true, .. }, _) if self.count == 1 => Value::Null,
            (Kind::Spread { sample, root }, _) => {
                Value::Numeric(self.spread(sample, root).map_err(interim_overflow)?)
            }
            (_, running) => running.clone(),
        })
    }

    fn spread(&self, sample: bool, root: bool) -> Result<Numeric> {
        let (count, sum) = (Numeric::from(self.count), self.exact_sum());
        let numerator = count.multiply(&self.sum_of_squares)?.subtract(&sum.multiply(&sum)?)?;
        if numerator.is_zero() {
            return Ok(0.into());
        }
        let variance =
            numerator.divide(&count.multiply(&(self.count - i64::from(sample)).into())?)?;
        if root { variance.square_root_at(variance.scale()) } else { Ok(variance) }
    }

    pub fn memory_size(&self) -> usize {
        size_of::<Self>() + self.running.memory_size()
    }
}

/// PostgreSQL's sums of `numeric` have no limit before their result, so no handler may catch this error.
#[cold]
fn interim_overflow(error: SqlError) -> SqlError {
    match error.state {
        crate::SqlState::NUMERIC_VALUE_OUT_OF_RANGE => {
            SqlError::unsupported("an aggregate whose sums are beyond the range of numeric")
        }
        _ => error,
    }
}

fn sum(a: &Value, b: &Value) -> Result<Value> {
    Ok(match (a, b) {
        (Value::Numeric(a), Value::Numeric(b)) => Value::Numeric(a.add(b)?),
        (Value::Float(a), Value::Float(b)) => Value::Float(checked_float(a + b, &[*a, *b])?),
        (Value::Real(a), Value::Real(b)) => {
            Value::Real(crate::format::checked_real(a + b, f64::from(*a) + f64::from(*b))?)
        }
        (Value::Interval(a), Value::Interval(b)) => Value::Interval(Interval::add(*a, *b, 1)?),
        _ => return Err(mismatch()),
    })
}
