//! How a connection starts.
//!
//! ```text
//! caller: "CONCLAVE" offer:2 purpose:u8 tls:u8 cluster:u64 nonce:8 pass:8    (the greeting)
//! callee: "CONCLAVE" offer:2 verdict:u8 nonce:16                       (the challenge)
//!         -- the TLS handshake, if both want it --
//! caller: rest:8 HMAC(secret, "caller" greeting challenge rest), for each of its two secrets
//! callee: verdict:u8 HMAC(secret, "callee" greeting challenge rest), with one that both have
//! ```
//!
//! The first two messages are in the clear and keep their shape in every version, so that any
//! mismatch gets a clear error rather than a failure to decrypt or decode. The greeting has room for only
//! half of the caller's nonce, so the rest comes with its proofs.
//!
//! The pass is four bytes of HMAC(secret, "pass" what precedes it), for each of the two secrets. It can be
//! replayed, so it proves nothing. It only keeps the caller's place in a [`Lobby`](crate::Lobby).
//!
//! A callee that refuses a caller with a pass sends a seal in place of its nonce: eight bytes of
//! HMAC(secret, "refusal" greeting what precedes it), for each secret.

use std::time::Duration;

use bytes::{Buf, BufMut};
use conclave_runtime::{Runtime, Stream};
use conclave_types::ClusterId;
use ring::hmac;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::credentials::Keys;
use crate::{Connection, Credentials, Error, Offer, Tls};

const MAGIC: &[u8; 8] = b"CONCLAVE";
const GREETING_BYTES: usize = 36;
const CHALLENGE_BYTES: usize = 27;
const PROOF_BYTES: usize = 32;
const WELCOME: u8 = 0;
const PASS_BYTES: usize = 8;
const SEAL_BYTES: usize = 16;

pub(crate) type Pass = [u8; PASS_BYTES];

/// The half of the caller's nonce whose place in the greeting the pass has taken.
type Rest = [u8; PASS_BYTES];

/// For each stage of a handshake, unless the caller has shown a pass.
pub(crate) const STRANGERS_DEADLINE: Duration = Duration::from_secs(10);

/// With TLS the second stage has two round trips, which may be five seconds late.
/// Callers that must act sooner add a timeout of their own.
const MEMBERS_DEADLINE: Duration = Duration::from_secs(12);

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Purpose {
    DiskControl = 1,
    DiskData = 2,
    Mesh = 3,
    Admin = 4,
    Heartbeat = 5,
}

/// Why two processes will not talk to each other. Both ends get the same reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[repr(u8)]
pub enum Refusal {
    #[error("the peer is not a Conclave process")]
    NotConclave = 1,
    #[error("the peer speaks another version of the cluster protocol")]
    OtherVersion = 2,
    #[error("the peer belongs to another cluster")]
    OtherCluster = 3,
    #[error("that address serves something else")]
    OtherPurpose = 4,
    #[error("one end requires TLS and the other does not")]
    TlsMismatch = 5,
    #[error("the two ends do not hold the same cluster secret")]
    WrongSecret = 6,
}

impl Refusal {
    fn check(verdict: u8) -> Result<(), Self> {
        if verdict == WELCOME {
            return Ok(());
        }
        let known = [
            Self::NotConclave,
            Self::OtherCluster,
            Self::OtherPurpose,
            Self::TlsMismatch,
            Self::WrongSecret,
        ];
        Err(known.into_iter().find(|&it| it as u8 == verdict).unwrap_or(Self::OtherVersion))
    }
}

/// Connects to `address` ("host:port") and authenticates both ends.
pub async fn connect(
    runtime: &Runtime,
    credentials: &Credentials,
    address: &str,
    purpose: Purpose,
) -> Result<Connection, Error> {
    within(runtime, MEMBERS_DEADLINE, call(runtime, credentials, address, purpose)).await
}

/// [`connect`] without a deadline.
pub(crate) async fn call(
    runtime: &Runtime,
    credentials: &Credentials,
    address: &str,
    purpose: Purpose,
) -> Result<Connection, Error> {
    let mut stream = runtime.connect(address).await?;
    let (greeting, rest) = greeting(runtime, credentials, purpose);
    stream.write_all(&greeting).await?;
    let mut challenge = [0; CHALLENGE_BYTES];
    stream.read_exact(&mut challenge).await?;
    let mut fields = after_offer(&challenge, credentials);
    if let Err(Error::OtherRelease(other)) = &mut fields {
        let (head, shown) = challenge.split_at(CHALLENGE_BYTES - SEAL_BYTES);
        other.is_proven = share_a_half(&seal_for(&greeting, head, credentials), shown);
    }
    Refusal::check(fields?.get_u8())?;

    let transcript = [&greeting[..], &challenge].concat();
    match &credentials.keys().tls {
        None => {
            prove_as_caller(stream, credentials, &transcript, rest).await.map(Connection::plain)
        }
        Some(tls) => {
            let stream = tls.connector.connect(Tls::peer_name(), stream).await?;
            prove_as_caller(stream.into(), credentials, &transcript, rest)
                .await
                .map(Connection::encrypted)
        }
    }
}

/// Authenticates both ends of a stream that a listener accepted.
pub async fn accept(
    runtime: &Runtime,
    credentials: &Credentials,
    stream: Stream,
    purpose: Purpose,
) -> Result<Connection, Error> {
    let incoming = Incoming::greet(runtime, credentials, stream, &[purpose]).await?;
    incoming.authenticate(runtime, credentials).await
}

/// A caller that has said what it wants, and has proved nothing yet. For a listener that serves
/// several purposes on different threads.
pub struct Incoming {
    stream: Stream,
    greeting: [u8; GREETING_BYTES],
    purpose: Purpose,
}

impl Incoming {
    /// Reads the caller's greeting, and turns it away unless it wants one of `served`.
    pub(crate) async fn greet(
        runtime: &Runtime,
        credentials: &Credentials,
        mut stream: Stream,
        served: &[Purpose],
    ) -> Result<Self, Error> {
        within(runtime, STRANGERS_DEADLINE, async {
            let mut greeting = [0; GREETING_BYTES];
            stream.read_exact(&mut greeting).await?;
            match judge(&greeting, credentials, served) {
                Ok(purpose) => Ok(Self { stream, greeting, purpose }),
                Err(error) => {
                    let refusal =
                        if let Error::Refused(it) = error { it } else { Refusal::OtherVersion };
                    let mut answer = challenge(runtime, credentials, refusal as u8);
                    if pass_in(&greeting, credentials).is_some() {
                        let (head, end) = answer.split_last_chunk_mut().expect("it has a nonce");
                        *end = seal_for(&greeting, head, credentials);
                    }
                    stream.write_all(&answer).await?;
                    Err(error)
                }
            }
        })
        .await
    }

    pub fn purpose(&self) -> Purpose {
        self.purpose
    }

    /// Present if it was made with one of the cluster's secrets. It is ours, since a caller could vary
    /// one half of its own.
    pub(crate) fn pass(&self, credentials: &Credentials) -> Option<Pass> {
        pass_in(&self.greeting, credentials)
    }

    /// Hands the socket to the thread behind `runtime`.
    pub fn move_to(self, runtime: &Runtime) -> Result<Self, Error> {
        Ok(Self { stream: runtime.adopt(self.stream)?, ..self })
    }

    /// Finishes the handshake.
    pub async fn authenticate(
        self,
        runtime: &Runtime,
        credentials: &Credentials,
    ) -> Result<Connection, Error> {
        let deadline = self.pass(credentials).map_or(STRANGERS_DEADLINE, |_| MEMBERS_DEADLINE);
        let Self { mut stream, greeting, .. } = self;
        within(runtime, deadline, async {
            let challenge = challenge(runtime, credentials, WELCOME);
            stream.write_all(&challenge).await?;
            let transcript = [&greeting[..], &challenge].concat();
            match &credentials.keys().tls {
                None => {
                    prove_as_callee(stream, credentials, &transcript).await.map(Connection::plain)
                }
                Some(tls) => {
                    let stream = tls.acceptor.accept(stream).await?;
                    Tls::require_peer_name(stream.get_ref().1).map_err(std::io::Error::other)?;
                    prove_as_callee(stream.into(), credentials, &transcript)
                        .await
                        .map(Connection::encrypted)
                }
            }
        })
        .await
    }
}

async fn within<T>(
    runtime: &Runtime,
    deadline: Duration,
    stage: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    runtime.timeout(deadline, stage).await.unwrap_or(Err(Error::TimedOut))
}

fn greeting(runtime: &Runtime, credentials: &Credentials, purpose: Purpose) -> (Vec<u8>, Rest) {
    let mut fields = vec![purpose as u8, u8::from(credentials.keys().tls.is_some())];
    fields.put_u64_le(credentials.cluster().0);
    let mut greeting = opening(runtime, credentials, &fields);
    let (head, end) = greeting.split_last_chunk_mut().expect("it ends with a nonce");
    let rest = std::mem::replace(end, pass_for(head, credentials));
    (greeting, rest)
}

fn pass_for(head: &[u8], credentials: &Credentials) -> Pass {
    sign_with_both(&[b"pass", head].concat(), credentials)
}

fn pass_in(greeting: &[u8; GREETING_BYTES], credentials: &Credentials) -> Option<Pass> {
    let (head, shown) = greeting.split_at(GREETING_BYTES - PASS_BYTES);
    Some(pass_for(head, credentials)).filter(|own| share_a_half(own, shown))
}

fn seal_for(greeting: &[u8], head: &[u8], credentials: &Credentials) -> [u8; SEAL_BYTES] {
    sign_with_both(&[b"refusal", greeting, head].concat(), credentials)
}

/// Each half is made with one of the two secrets.
fn sign_with_both<const BYTES: usize>(message: &[u8], credentials: &Credentials) -> [u8; BYTES] {
    let mut both = [0; BYTES];
    for (half, secret) in both.chunks_mut(BYTES / 2).zip(&credentials.keys().secrets) {
        half.copy_from_slice(&hmac::sign(secret, message).as_ref()[..BYTES / 2]);
    }
    both
}

fn share_a_half(own: &[u8], shown: &[u8]) -> bool {
    own.chunks(own.len() / 2).any(|half| shown.chunks(half.len()).any(|it| it == half))
}

fn challenge(runtime: &Runtime, credentials: &Credentials, verdict: u8) -> Vec<u8> {
    opening(runtime, credentials, &[verdict])
}

fn opening(runtime: &Runtime, credentials: &Credentials, fields: &[u8]) -> Vec<u8> {
    let mut message = MAGIC.to_vec();
    message.put_slice(&credentials.offer().to_bytes());
    message.put_slice(fields);
    message.put_u64_le(runtime.random());
    message.put_u64_le(runtime.random());
    message
}

fn after_offer<'a>(opening: &'a [u8], credentials: &Credentials) -> Result<&'a [u8], Error> {
    let fields = opening.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk);
    let (&theirs, rest) = fields.ok_or(Refusal::NotConclave)?;
    credentials.offer().meet(Offer::from_bytes(theirs))?;
    Ok(rest)
}

fn judge(
    greeting: &[u8; GREETING_BYTES],
    credentials: &Credentials,
    served: &[Purpose],
) -> Result<Purpose, Error> {
    let mut fields = after_offer(greeting, credentials)?;
    let (purpose, tls) = (fields.get_u8(), fields.get_u8());
    if ClusterId(fields.get_u64_le()) != credentials.cluster() {
        return Err(Refusal::OtherCluster.into());
    }
    if tls != u8::from(credentials.keys().tls.is_some()) {
        return Err(Refusal::TlsMismatch.into());
    }
    served.iter().copied().find(|&it| it as u8 == purpose).ok_or(Refusal::OtherPurpose.into())
}

async fn prove_as_caller<S: AsyncRead + AsyncWrite + Unpin>(
    mut stream: S,
    credentials: &Credentials,
    transcript: &[u8],
    rest: Rest,
) -> Result<S, Error> {
    let Keys { secrets, .. } = &*credentials.keys();
    let transcript = &[transcript, &rest].concat()[..];
    let proofs =
        secrets.each_ref().map(|secret| hmac::sign(secret, &[b"caller", transcript].concat()));
    stream.write_all(&[&rest, proofs[0].as_ref(), proofs[1].as_ref()].concat()).await?;
    stream.flush().await?;

    let mut answer = [0; 1 + PROOF_BYTES];
    stream.read_exact(&mut answer).await?;
    Refusal::check(answer[0])?;
    secret_behind(secrets, &[b"callee", transcript].concat(), &answer[1..])
        .ok_or(Refusal::WrongSecret)?;
    Ok(stream)
}

async fn prove_as_callee<S: AsyncRead + AsyncWrite + Unpin>(
    mut stream: S,
    credentials: &Credentials,
    transcript: &[u8],
) -> Result<S, Error> {
    let mut message = [0; size_of::<Rest>() + 2 * PROOF_BYTES];
    stream.read_exact(&mut message).await?;
    let (rest, proofs) = message.split_at(size_of::<Rest>());
    let transcript = &[transcript, rest].concat()[..];
    let keys = credentials.keys();
    let shared = secret_behind(&keys.secrets, &[b"caller", transcript].concat(), proofs);

    let mut answer = [0; 1 + PROOF_BYTES];
    if let Some(secret) = shared {
        let proof = hmac::sign(secret, &[b"callee", transcript].concat());
        answer[1..].copy_from_slice(proof.as_ref());
    } else {
        answer[0] = Refusal::WrongSecret as u8;
    }
    stream.write_all(&answer).await?;
    stream.flush().await?;
    shared.map(|_| stream).ok_or(Refusal::WrongSecret.into())
}

/// One of `secrets` with which any of `proofs` was made.
fn secret_behind<'a>(
    secrets: &'a [hmac::Key],
    message: &[u8],
    proofs: &[u8],
) -> Option<&'a hmac::Key> {
    let proves = |secret, proof| hmac::verify(secret, message, proof).is_ok();
    secrets.iter().find(|secret| proofs.chunks(PROOF_BYTES).any(|proof| proves(secret, proof)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_callees_proof_is_good_for_only_one_rest_of_the_nonce() {
        Runtime::run(1, async |_| {
            let credentials = Credentials::new(ClusterId(7), [1; 32]);
            let (caller, callee) = tokio::io::duplex(256);
            let (caller, callee) = tokio::join!(
                prove_as_caller(caller, &credentials, b"same", [1; 8]),
                prove_as_callee(callee, &credentials, b"same")
            );
            assert!(caller.is_ok() && callee.is_ok());

            let overheard =
                hmac::sign(&credentials.keys().secrets[0], &[&b"calleesame"[..], &[1; 8]].concat());
            for (rest, is_believed) in [([1; 8], true), ([2; 8], false)] {
                let (caller, mut stranger) = tokio::io::duplex(256);
                stranger.write_all(&[&[WELCOME], overheard.as_ref()].concat()).await.unwrap();
                let outcome = prove_as_caller(caller, &credentials, b"same", rest).await;
                assert_eq!(outcome.is_ok(), is_believed);
            }
        })
        .unwrap();
    }

    #[test]
    fn a_stranger_has_ten_seconds_for_each_stage_and_a_member_twelve_for_the_second() {
        conclave_simulator::simulate(0..1, |world| async move {
            let runtime = world.process("host").boot();
            let listener = runtime.listen("host:1").unwrap();
            let credentials = |secret| Credentials::new(ClusterId(7), [secret; 32]);
            let (ours, other) = (credentials(1), credentials(2));
            for (greeter, seconds) in [(None, 10), (Some(&other), 10), (Some(&ours), 12)] {
                let mut caller = runtime.connect(listener.address()).await.unwrap();
                if let Some(greeter) = greeter {
                    caller.write_all(&greeting(&runtime, greeter, Purpose::Mesh).0).await.unwrap();
                }
                let (callee, began) = (listener.accept().await.unwrap().0, runtime.now());
                let outcome = accept(&runtime, &ours, callee, Purpose::Mesh).await;
                assert!(matches!(outcome, Err(Error::TimedOut)));
                assert_eq!((runtime.now() - began).as_secs_f64().round(), f64::from(seconds));
            }
        });
    }

    #[test]
    fn strangers_and_their_overheard_greetings_get_fifty_handshakes_a_second_and_members_any_number()
     {
        conclave_simulator::simulate(0..1, |world| async move {
            let runtime = &world.process("host").boot();
            let listener = &runtime.listen("host:1").unwrap();
            let credentials = |secret| Credentials::new(ClusterId(7), [secret; 32]);
            let (ours, other) = (&credentials(1), &credentials(2));
            let fresh = |greeter| greeting(runtime, greeter, Purpose::Mesh).0;
            let (overheard, lobby) = (fresh(ours), &crate::Lobby::default());
            for (greeter, expected) in
                [(Some(other), 40..53), (None, 40..53), (Some(ours), 200..201)]
            {
                let mut pairs = Vec::new();
                for _ in 0..200 {
                    let mut caller = runtime.connect(listener.address()).await.unwrap();
                    caller.write_all(&greeter.map_or(overheard.clone(), fresh)).await.unwrap();
                    pairs.push((caller, listener.accept().await.unwrap()));
                }
                let greet = |(_caller, (stream, peer)): (_, (_, String))| async move {
                    let greeted = lobby.with_permit(&peer, |mut permit| async move {
                        permit.greet(runtime, ours, stream, &[Purpose::Mesh]).await
                    });
                    matches!(runtime.timeout(Duration::from_secs(1), greeted).await, Ok(Ok(_)))
                };
                let outcomes = futures::future::join_all(pairs.into_iter().map(greet)).await;
                let count = outcomes.into_iter().filter(|&it| it).count();
                assert!(expected.contains(&count), "{count} handshakes went on");
            }
        });
    }

    #[test]
    fn fuzz_greetings() {
        let credentials = Credentials::new(ClusterId(7), [1; 32]);
        let sound = [
            &MAGIC[..],
            &crate::PROTOCOL_VERSION.to_le_bytes(),
            &[Purpose::Mesh as u8, 0],
            &7_u64.to_le_bytes(),
        ]
        .concat();
        conclave_simulator::fuzz("greetings and challenges", &[&sound], |input| {
            let mut bytes = input.to_vec();
            bytes.resize(GREETING_BYTES, 0);
            _ = after_offer(&bytes[..CHALLENGE_BYTES], &credentials)
                .map(|mut rest| Refusal::check(rest.get_u8()));
            let verdict = judge(bytes.first_chunk().unwrap(), &credentials, &[Purpose::Mesh]);
            // A release also speaks the level before its own.
            let offered = bytes[8].saturating_sub(bytes[9])..=bytes[8];
            let is_offered = (sound[8] - 1..=sound[8]).any(|it| offered.contains(&it));
            let is_sound = bytes.starts_with(MAGIC) && bytes[10..].starts_with(&sound[10..]);
            assert_eq!(verdict.is_ok(), is_sound && is_offered);
            verdict.is_ok().then_some(bytes)
        });
    }
}
