//! Turns the current row into the key and the payload of a record.

use conclave_plan::plan::{Expression, Slot, SortKey};
use conclave_plan::stop::Flow;
use conclave_value::{Value, key};

use super::{Executor, Frame, TICKS_OF_SHORT_REQUEST, TICKS_PER_PAUSE};
use crate::spill;
use crate::spill::Pool;

/// Copying so many bytes takes as long as a tick may.
const BYTES_PER_TICK: usize = 1024;

impl Executor<'_> {
    /// The memory for one more operator.
    pub fn pool(&self) -> Pool {
        Pool::new(self.engine, self.counts.as_ref().map(|it| it.analysis.spilled_bytes.clone()))
    }

    /// Brings the next pause nearer.
    #[inline]
    pub(crate) fn note_copied(&mut self, bytes: usize) {
        if bytes >= BYTES_PER_TICK {
            let left = !self.ticks % TICKS_PER_PAUSE;
            let was_short = self.ticks < TICKS_OF_SHORT_REQUEST;
            self.ticks += (bytes / BYTES_PER_TICK).min(left as usize) as u32;
            if was_short && self.ticks >= TICKS_OF_SHORT_REQUEST {
                self.lift_deadline();
            }
        }
    }

    #[inline]
    pub(crate) fn pack(&mut self, slots: &[Slot], frame: &Frame, payload: &mut Vec<u8>) {
        payload.clear();
        spill::pack(slots, &frame.slots, payload);
        self.note_copied(payload.len());
    }

    /// Adds to `output`. The key of a value that has parts can take long to make.
    #[inline]
    fn encode_with(
        &self,
        value: &Value,
        output: &mut Vec<u8>,
        encode: impl Fn(&Value, &mut Vec<u8>),
    ) -> Flow<()> {
        if !matches!(value, Value::Jsonb(_) | Value::Array(_) | Value::Record(_)) {
            encode(value, output);
            return Ok(());
        }
        let start = output.len();
        self.interrupts().run(|| {
            output.truncate(start);
            encode(value, output)
        })
    }

    /// For expressions without tasks.
    #[inline]
    pub(crate) fn encode_key_now(
        &mut self,
        expressions: &[Expression],
        frame: &mut Frame,
        output: &mut Vec<u8>,
    ) -> Flow<()> {
        output.clear();
        for expression in expressions {
            match expression.as_slot() {
                Some(slot) => self.encode_with(&frame.slots[slot], output, key::encode)?,
                None => {
                    let value = self.value_now(expression, frame)?;
                    self.encode_with(&value, output, key::encode)?
                }
            }
        }
        self.note_copied(output.len());
        Ok(())
    }

    /// Returns whether there is a null among the values.
    #[inline]
    pub(crate) async fn encode_key(
        &mut self,
        expressions: &[Expression],
        frame: &mut Frame,
        output: &mut Vec<u8>,
    ) -> Flow<bool> {
        output.clear();
        let mut has_null = false;
        for expression in expressions {
            let computed;
            let value = match expression.as_slot() {
                Some(slot) => &frame.slots[slot],
                None => {
                    computed = self.value(expression, frame).await?;
                    &computed
                }
            };
            has_null |= value.is_null();
            self.encode_with(value, output, key::encode)?;
        }
        self.note_copied(output.len());
        Ok(has_null)
    }

    #[inline]
    pub(crate) async fn encode_order(
        &mut self,
        keys: &[SortKey],
        frame: &mut Frame,
        output: &mut Vec<u8>,
    ) -> Flow<()> {
        output.clear();
        for key in keys {
            let encode = |value: &Value, output: &mut _| spill::encode_sort_key(key, value, output);
            match key.expression.as_slot() {
                Some(slot) => self.encode_with(&frame.slots[slot], output, encode)?,
                None => {
                    let value = self.value(&key.expression, frame).await?;
                    self.encode_with(&value, output, encode)?
                }
            }
        }
        self.note_copied(output.len());
        Ok(())
    }
}
