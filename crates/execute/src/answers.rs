//! A transaction's answers, held until they may leave, and remembered once they have.
//!
//! What a transaction tells its client is one stream of bytes. Of the part that has left, only the
//! length and a hash are kept. When the transaction is run again it owes exactly that part first:
//! if it produces it, nothing the client saw depended on the difference, and it may go on.

use conclave_plan::configuration::Configuration;
use conclave_plan::protocol::{Client, Response};
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_types::codec;
use serde::{Deserialize, Serialize};

pub type Hash = [u8; 16];

/// SHA-256, cut short.
#[derive(Clone)]
pub struct Hasher(ring::digest::Context);

impl Default for Hasher {
    fn default() -> Self {
        Self(ring::digest::Context::new(&ring::digest::SHA256))
    }
}

impl Hasher {
    pub fn add(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub fn finish(self) -> Hash {
        *self.0.finish().as_ref().first_chunk().expect("the digest is longer")
    }
}

/// Identifies the beginning of a stream.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    length: u64,
    hash: Hash,
}

#[derive(Clone, Default)]
struct Transcript {
    length: u64,
    hasher: Hasher,
}

impl Transcript {
    fn add(&mut self, bytes: &[u8]) {
        self.length += bytes.len() as u64;
        self.hasher.add(bytes);
    }

    fn digest(&self) -> Digest {
        Digest { length: self.length, hash: self.hasher.clone().finish() }
    }
}

#[derive(Default)]
pub struct Answers {
    /// Encoded responses that have not left.
    held: Vec<u8>,
    given: Option<Digest>,
    /// Of what has left, or of as much of that as this run has produced again.
    transcript: Option<Box<Transcript>>,
    is_replaying: bool,
    /// How many bytes have left, of any kind.
    released: usize,
    framing: Option<Box<Framing>>,
}

/// What has left after the last result, in answer to the new steps. Another run must not send it again.
#[derive(Default)]
struct Framing {
    given: Transcript,
    /// As much of it as this run has produced again, until that is all.
    repeated: Option<Transcript>,
}

/// The responses in `bytes`, which [`Answers`] encoded, each with its encoding.
pub fn responses(mut bytes: &[u8]) -> impl Iterator<Item = (Response<'_>, &[u8])> {
    std::iter::from_fn(move || {
        let all = Some(bytes).filter(|bytes| !bytes.is_empty())?;
        let response;
        (response, bytes) = codec::decode_prefix(all).expect("we encoded it");
        Some((response, &all[..all.len() - bytes.len()]))
    })
}

impl Answers {
    /// For a transaction that another instance began, and that gave these answers there.
    pub fn owing(given: Option<Digest>) -> Self {
        Self { given, is_replaying: given.is_some(), ..Self::default() }
    }

    /// For the next transaction.
    pub(crate) fn clear(&mut self) {
        (self.given, self.released, self.framing) = (None, 0, None);
        self.restart();
    }

    /// Must precede new steps. The framing steps before them are not run again.
    pub fn forget_framing(&mut self) {
        self.framing = None;
    }

    pub fn given(&self) -> Option<Digest> {
        self.given
    }

    pub fn mark(&self) -> (Option<Digest>, usize) {
        (self.given(), self.released + self.held().len())
    }

    /// Takes back those since the mark that have not left. Returns whether that is all of them.
    pub fn take_back(&mut self, mark: (Option<Digest>, usize)) -> bool {
        self.truncate(mark.1.saturating_sub(self.released));
        self.can_take_back(mark)
    }

    /// Whether none has left since the mark.
    pub(crate) fn can_take_back(&self, (given, position): (Option<Digest>, usize)) -> bool {
        self.given() == given && position >= self.released
    }

    pub fn held(&self) -> &[u8] {
        &self.held
    }

    pub fn memory_bytes(&self) -> usize {
        self.held.capacity()
    }

    /// Drops the answers that were put after `length` bytes were held.
    pub fn truncate(&mut self, length: usize) {
        self.held.truncate(length);
    }

    /// Whether this run has yet to catch up with what the client has seen.
    pub fn is_replaying(&self) -> bool {
        self.is_replaying
    }

    pub fn restart(&mut self) {
        self.held.clear();
        self.transcript = None;
        self.is_replaying = self.given.is_some();
        self.framing.iter_mut().for_each(|it| it.repeated = Some(Transcript::default()));
    }

    /// Gives up what is held and what is owed, for a transaction that is ending.
    pub fn abandon(&mut self) {
        self.held.clear();
        (self.is_replaying, self.framing) = (false, None);
    }

    pub fn put(&mut self, response: &Response) -> Flow<()> {
        codec::encode_into(response, &mut self.held);
        if !self.is_replaying {
            return if self.owes_framing() { self.repeat_framing() } else { Ok(()) };
        }
        let transcript = self.transcript.get_or_insert_default();
        if response.is_result() {
            transcript.add(&self.held);
        }
        self.held.clear();
        match self.given {
            Some(given) if transcript.length < given.length => {}
            Some(given) if transcript.digest() == given => self.is_replaying = false,
            _ => return Err(Stop::Retry(RetryCause::Diverged)),
        }
        Ok(())
    }

    #[inline]
    fn owes_framing(&self) -> bool {
        self.framing.as_ref().is_some_and(|it| it.repeated.is_some())
    }

    #[cold]
    fn repeat_framing(&mut self) -> Flow<()> {
        let Some(Framing { given, repeated }) = self.framing.as_deref_mut() else { return Ok(()) };
        repeated.get_or_insert_default().add(&self.held);
        self.held.clear();
        match repeated.take_if(|it| it.length >= given.length) {
            Some(all) if all.digest() != given.digest() => Err(Stop::Retry(RetryCause::Diverged)),
            _ => Ok(()),
        }
    }

    /// Takes over a response that another instance encoded.
    pub fn put_encoded(&mut self, bytes: &[u8]) {
        self.held.extend_from_slice(bytes);
    }

    /// Fails unless this run has produced all that the client has seen.
    pub fn require_caught_up(&self) -> Flow<()> {
        if self.is_replaying || self.owes_framing() {
            Err(Stop::Retry(RetryCause::Diverged))
        } else {
            Ok(())
        }
    }

    /// Lets the held answers leave, once the transaction has been confirmed or has committed.
    pub fn deliver(
        &mut self,
        client: &mut dyn Client,
        judge: Option<&Configuration>,
        goes_on: bool,
    ) {
        self.release(goes_on, |response| {
            if judge.is_none_or(|it| it.wants(&response)) {
                client.send(response)
            }
        });
    }

    /// The same, for answers that leave by some other way.
    pub fn release(&mut self, goes_on: bool, mut send: impl FnMut(Response)) {
        let mut framing_bytes = 0;
        for (response, bytes) in responses(&self.held) {
            if goes_on && response.is_result() {
                self.transcript.get_or_insert_default().add(bytes);
                (self.framing, framing_bytes) = (None, 0);
            } else if goes_on {
                framing_bytes += bytes.len();
            }
            send(response);
        }
        if framing_bytes > 0 {
            let framing = &self.held[self.held.len() - framing_bytes..];
            self.framing.get_or_insert_default().given.add(framing);
        }
        self.released += self.held.len();
        self.held.clear();
        self.held.shrink_to(1 << 20);
        if goes_on {
            self.given = self.transcript.as_ref().map(|transcript| transcript.digest());
        }
    }
}
