//! A request is a *chain* of calls, each of which is a transaction of its own (invariant 7).
//!
//! The hub runs them in order without waiting for its log, and answers them together. Their records are in that order
//! in one log, so a hub that dies has committed a beginning of the chain.

use conclave_profile::Stopwatch;
use conclave_transaction::{Commit, Error, Result, Transaction, Validated};
use conclave_types::codec;
use smallvec::SmallVec;

use super::RequestId;
use super::note::Note;

/// A reader with a longer answer waits with it, and so stays within the limits on its memory.
const LEFT_ANSWER_BYTES_MAX: usize = 8 << 10;

/// The answers of some calls, each after its length.
#[derive(Default)]
pub(crate) struct Answers(pub SmallVec<[u8; 48]>);

impl Answers {
    pub fn push(&mut self, answer: &[u8]) {
        let mut length = [0; 10];
        let length = postcard::to_slice(&answer.len(), &mut length).expect("any length fits");
        length.iter().for_each(|&byte| self.0.push(byte));
        self.0.extend_from_slice(answer);
    }
}

fn answers_in(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = codec::try_take_number(&mut bytes)?;
        bytes.split_off(..length as usize)
    })
}

/// What an origin learns of its chain.
#[derive(Default)]
pub struct Outcome {
    pub(crate) answers: Answers,
    /// What has become of the calls that have no answers. Without a failure they were not begun. `Conflict` means that
    /// the hub has died, and `Unavailable` that it was blocked or is no member. Only after `Unknown` can they have an effect.
    pub failure: Option<Error>,
    /// The hub has said that it dies of this call.
    pub fatal_call: Option<u32>,
}

impl Outcome {
    pub fn failed(error: Error) -> Self {
        Self { failure: Some(error), ..Self::default() }
    }

    /// Those of the first calls, in order.
    pub fn answers(&self) -> impl Iterator<Item = &[u8]> {
        answers_in(&self.answers.0)
    }
}

/// A hub's record of the calls that it has run for one request.
pub struct Chain {
    /// It names the next call.
    pub(super) id: RequestId,
    /// If so, its origin dies with the hub, and needs no notes.
    is_own: bool,
    pub(super) answers: Answers,
    /// The length of the answers up to the last commit's.
    pub(super) noted_bytes: usize,
    pub(super) commits: SmallVec<[Commit; 1]>,
    /// Those since the last commit. Its record follows all that the earlier ones saw, and its write proves membership.
    pub(super) reads: SmallVec<[Validated; 1]>,
    pub(super) stopwatch: Stopwatch,
}

impl Chain {
    pub(crate) fn new(id: RequestId, is_own: bool, stopwatch: Stopwatch) -> Self {
        let (answers, commits, reads) = Default::default();
        Self { id, is_own, answers, noted_bytes: 0, commits, reads, stopwatch }
    }

    /// Names the next call, for [`RequestId::answer_for`].
    pub fn next_call(&self) -> RequestId {
        self.id
    }

    pub fn answer_bytes(&self) -> usize {
        self.answers.0.len()
    }

    /// Commits the next call, and does not wait for the log. `answer` also goes into the redo record, so that
    /// the origin gets it even if this instance dies. Keep it short.
    pub async fn commit(&mut self, transaction: &mut Transaction, answer: &[u8]) -> Result<()> {
        if !transaction.has_writes() {
            return self.confirm(transaction, answer).await;
        }
        let RequestId { origin, number: request, call, .. } = self.id;
        let note = match self.is_own {
            true => SmallVec::new(),
            false => {
                let earlier = answers_in(&self.answers.0[self.noted_bytes..]).collect();
                Note { origin, request, call, earlier }.with_answer(answer)
            }
        };
        let commit = transaction.commit_noting(&note).await?;
        self.commits.push(commit.expect("it has writes"));
        self.reads.clear();
        self.add_answer(answer);
        self.noted_bytes = self.answer_bytes();
        Ok(())
    }

    /// Ends the next call without committing anything. Its answer leaves only if all that it has read was true.
    pub async fn confirm(&mut self, transaction: &mut Transaction, answer: &[u8]) -> Result<()> {
        if answer.len() <= LEFT_ANSWER_BYTES_MAX
            && let Some(reads) = transaction.end_reading().await?
        {
            self.reads.push(reads);
        } else {
            Box::pin(transaction.confirm()).await?;
        }
        self.add_answer(answer);
        Ok(())
    }

    /// For a call that has had no effect, and whose answer says nothing about data.
    pub fn add_answer(&mut self, answer: &[u8]) {
        self.answers.push(answer);
        self.id.call += 1;
    }
}
