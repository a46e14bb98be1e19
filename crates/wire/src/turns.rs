//! Checks that each message that leaves is one that the client is waiting for (invariant 10).
//!
//! No answer names its request. So one too many, or too few, would give a client another request's outcome.

use std::collections::VecDeque;

use conclave_session::{Request, Target};
use conclave_value::{SqlError, SqlState};

use crate::encode;

/// The room that an idle connection keeps.
const TURNS_IDLE: usize = 4096;

/// What a client is waiting for.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Turn {
    Parse,
    Bind,
    Close,
    Parameters,
    Columns,
    Execute(Stage),
    /// The first statement of a simple query, or one that has begun.
    Query(Stage),
    /// Another statement of a simple query, or its end.
    MoreOfQuery,
    /// The end of a simple query that has failed, or of a `Sync` after an error.
    Ready,
    Sync,
    Error,
}

/// How far a statement's answer has got.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Start,
    Rows,
    CopyOut,
    /// Only its tag is left.
    Tag,
}

#[derive(Default)]
pub(crate) struct Turns {
    awaited: VecDeque<Turn>,
    /// Something has been answered since the last `ReadyForQuery`.
    is_in_pipeline: bool,
    /// After an error, nothing is answered until the next `Sync`.
    is_skipping: bool,
}

/// The tag and the whole length of each message.
fn messages(mut bytes: &[u8]) -> impl Iterator<Item = (u8, usize)> {
    std::iter::from_fn(move || {
        let [tag, length @ ..] = *bytes.first_chunk::<5>()?;
        let size = 1 + u32::from_be_bytes(length) as usize;
        bytes = &bytes[size..];
        Some((tag, size))
    })
}

impl Turns {
    pub fn expect_batch(&mut self, batch: &[Request]) {
        self.awaited.shrink_to(TURNS_IDLE);
        for request in batch {
            self.expect(match request {
                Request::Query(_) => Turn::Query(Stage::Start),
                Request::Parse { .. } => Turn::Parse,
                Request::Bind(_) => Turn::Bind,
                Request::Describe(Target::Statement(_)) => Turn::Parameters,
                Request::Describe(Target::Portal(_)) => Turn::Columns,
                Request::Execute { .. } => Turn::Execute(Stage::Start),
                Request::Close(_) => Turn::Close,
                Request::Sync => Turn::Sync,
                Request::Invalid(_) => Turn::Error,
            });
        }
    }

    /// For the messages of whole calls.
    pub fn expect_calls(&mut self, input: &[u8]) {
        for (tag, _) in messages(input) {
            self.expect(match tag {
                b'Q' => Turn::Query(Stage::Start),
                b'P' => Turn::Parse,
                b'B' => Turn::Bind,
                b'D' => Turn::Columns,
                b'E' => Turn::Execute(Stage::Start),
                b'S' => Turn::Sync,
                _ => unreachable!("no call has such a message"),
            });
        }
    }

    fn expect(&mut self, turn: Turn) {
        if !self.is_skipping {
            self.awaited.push_back(turn);
        } else if turn == Turn::Sync {
            self.is_skipping = false;
            self.awaited.push_back(Turn::Ready);
        }
    }

    /// Checks the messages from `start` on. If one is out of turn, any of them may be false: all give way to
    /// the news that the connection ends, and the error says what was amiss.
    pub fn check(&mut self, output: &mut Vec<u8>, start: usize) -> Result<(), String> {
        let checked = messages(&output[start..]).try_for_each(|(tag, _)| {
            let turn = self.awaited.front().copied();
            self.pass(tag).ok_or_else(|| format!("'{}' in place of {turn:?}", char::from(tag)))
        });
        checked.inspect_err(|_| {
            output.truncate(start);
            let error = SqlError::new(
                SqlState::TRANSACTION_RESOLUTION_UNKNOWN,
                "terminating connection because an answer was out of turn",
            );
            encode::fatal(&error.with_hint("What is unanswered may have been run."), output);
        })
    }

    fn pass(&mut self, tag: u8) -> Option<()> {
        use Turn::*;
        if matches!(tag, b'N' | b'S' | b'A') {
            return Some(());
        }
        let was_in_pipeline = std::mem::replace(&mut self.is_in_pipeline, tag != b'Z');
        let Some(turn) = self.awaited.pop_front() else {
            // It answers whatever comes next.
            let may_fail = tag == b'E' && was_in_pipeline && !self.is_skipping;
            return may_fail.then(|| self.skip_to_sync());
        };
        let rest = match (turn, tag) {
            (Parse, b'1') | (Bind, b'2') | (Close, b'3') | (Columns, b'T' | b'n') => None,
            (Sync | Ready | MoreOfQuery, b'Z') => None,
            (Parameters, b't') => Some(Columns),
            (Ready, _) => return None,
            (Query(_) | MoreOfQuery | Sync, b'E') => Some(Ready),
            (_, b'E') => {
                self.skip_to_sync();
                None
            }
            (Execute(Stage::Start | Stage::Rows), b'D') => Some(Execute(Stage::Rows)),
            (Execute(Stage::Rows), b's') => None,
            (Execute(stage), _) => {
                // A copy passes over the `Sync` that was sent before its data.
                self.awaited.pop_back_if(|last| tag == b'G' && *last == Sync);
                stage.after(tag)?.map(Execute)
            }
            (Query(Stage::Start) | MoreOfQuery, b'T') | (Query(Stage::Rows), b'D') => {
                Some(Query(Stage::Rows))
            }
            (Query(stage), _) => Some(stage.after(tag)?.map_or(MoreOfQuery, Query)),
            (MoreOfQuery, _) => Some(Stage::Start.after(tag)?.map_or(MoreOfQuery, Query)),
            _ => return None,
        };
        rest.into_iter().for_each(|turn| self.awaited.push_front(turn));
        Some(())
    }

    fn skip_to_sync(&mut self) {
        while self.awaited.pop_front_if(|turn| *turn != Turn::Sync).is_some() {}
        match self.awaited.front_mut() {
            Some(sync) => *sync = Turn::Ready,
            None => self.is_skipping = true,
        }
    }
}

impl Stage {
    /// Nothing if the message may not come now, and no stage if it ends the statement.
    fn after(self, tag: u8) -> Option<Option<Self>> {
        use Stage::*;
        Some(match (self, tag) {
            (Start | Rows | Tag, b'C') | (Start, b'I') => None,
            (Start, b'G') | (CopyOut, b'c') => Some(Tag),
            (Start, b'H' | b'W') | (CopyOut, b'd') => Some(CopyOut),
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn framed(tags: &str) -> Vec<u8> {
        tags.bytes().flat_map(|tag| [tag, 0, 0, 0, 4]).collect()
    }

    /// What leaves of the `answers`.
    fn leaving(requests: &str, answers: &str) -> Vec<u8> {
        let (mut turns, mut output) = (Turns::default(), framed(answers));
        turns.expect_calls(&framed(requests));
        assert_eq!(turns.check(&mut output, 0).is_ok(), output == framed(answers));
        output
    }

    #[test]
    fn answers_in_turn_leave() {
        for (requests, answers) in [
            ("PBDESBES", "12TDNDCSZ2CAZ"),
            ("BEES", "2DsDCZ"),
            ("PBEBEQSQ", "12EZIZ"),
            ("BESBES", "2CEZ2CZ"),
            ("BES", "2GC"),
            ("QQ", "TDCGCHddcCZTDEZ"),
            ("Q", "WddcCCZ"),
        ] {
            assert_eq!(leaving(requests, answers), framed(answers), "{answers}");
        }
    }

    #[test]
    fn one_out_of_turn_ends_the_connection_with_an_unknown_outcome() {
        for (requests, answers) in [
            ("PBES", "12GEZ"),
            ("PBES", "12CDCZ"),
            ("PBES", "112CZ"),
            ("PBES", "12Z"),
            ("BEBES", "2E2CZ"),
            ("BES", "2EEZ"),
            ("BE", "2EE"),
            ("Q", "CZZ"),
            ("Q", "CZE"),
            ("Q", "ECZ"),
            ("Q", "TDZ"),
            ("Q", "TTDCZ"),
            ("Q", "DCZ"),
            ("Q", "Z"),
        ] {
            let output = leaving(requests, answers);
            assert_eq!(Vec::from_iter(messages(&output)), [(b'E', output.len())], "{answers}");
            assert!(output.escape_ascii().to_string().contains("FATAL\\x00C08007"));
        }
    }
}
