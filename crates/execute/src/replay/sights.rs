//! What a client has been shown of the moment itself: sessions, locks and the time that a statement took.
//!
//! None of it is data, and no later run could find it again. So a replay is given the same.

use conclave_value::Value;

use crate::work::Work;

/// Later ones are not kept, and a replay of those gets 40001.
const BYTES_MAX: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct Sights {
    /// Each with its statement and its size, in order.
    kept: Vec<(u32, usize, Value)>,
    bytes: usize,
    /// How many this run has passed.
    position: usize,
}

impl Sights {
    pub fn rewind(&mut self) {
        self.position = 0;
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    fn repeat(&mut self, statement: u32) -> Option<Value> {
        // A statement that was interrupted is not run again.
        self.position += self.kept[self.position..].partition_point(|it| it.0 < statement);
        let (_, _, value) = self.kept.get(self.position).filter(|it| it.0 == statement)?;
        self.position += 1;
        Some(value.clone())
    }

    fn record(&mut self, statement: u32, value: &Value) {
        self.bytes -= self.kept.drain(self.position..).map(|it| it.1).sum::<usize>();
        let bytes = size_of::<(u32, usize, Value)>() + value.memory_size();
        if self.bytes + bytes <= BYTES_MAX {
            self.kept.push((statement, bytes, value.clone()));
            (self.bytes, self.position) = (self.bytes + bytes, self.kept.len());
        }
    }
}

impl Work {
    /// Returns what is to be shown in place of what is seen `now`.
    pub(crate) fn sight(&mut self, now: Value) -> Value {
        if self.request.is_interactive && !self.answers.is_replaying() {
            self.tape.sights.record(self.attempt.statement, &now);
        }
        self.repeated_sight().unwrap_or(now)
    }

    /// In a replay, what the first run was given next.
    pub(crate) fn repeated_sight(&mut self) -> Option<Value> {
        self.answers.is_replaying().then(|| self.tape.sights.repeat(self.attempt.statement))?
    }
}
