//! Where callers wait until they have proved who they are.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::{Instant, Runtime, Stream};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::handshake::{Pass, STRANGERS_DEADLINE};
use crate::{Connection, Credentials, Error, Incoming, Purpose};

const PLACES: usize = 1024;
const STEPS: usize = 3;
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(1);
/// Between two handshakes of strangers. With TLS each costs a signature, and heartbeats may need the same thread.
const STRANGERS_INTERVAL: Duration = Duration::from_millis(20);
const PASSES_REMEMBERED: usize = 4096;

/// Bounds a listener's unfinished handshakes. A newcomer always gets a place, so strangers cannot
/// keep a member out by taking them all. If none is free, the host that holds the most loses its
/// oldest, so a flood from one host pushes out only itself. A caller whose greeting has a pass no
/// longer counts with its host, and outlasts every stranger. The others go on from their greetings one at
/// a time, and slowly. Cheap to clone.
#[derive(Clone)]
pub struct Lobby(Arc<Mutex<Places>>);

#[derive(Default)]
struct Places {
    capacity: usize,
    last_number: u64,
    taken: usize,
    /// By party and step, and then from the oldest. Dropping a sender dismisses its caller.
    callers: BTreeMap<Party, [BTreeMap<u64, oneshot::Sender<()>>; STEPS]>,
    next_complaint_at: Instant,
    next_stranger_at: Arc<tokio::sync::Mutex<Instant>>,
    shown_passes: BTreeSet<Pass>,
}

/// The callers that push each other out.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    /// Only one, unless its greeting has been overheard and is repeated.
    Pass(Pass),
    Host(String),
}

/// A caller's place, which is given back when this is dropped.
pub struct Permit {
    lobby: Lobby,
    party: Party,
    ticket: Ticket,
}

#[derive(Clone, Copy)]
struct Ticket {
    step: usize,
    number: u64,
}

impl Default for Lobby {
    fn default() -> Self {
        Self::new(PLACES)
    }
}

impl Lobby {
    pub fn new(capacity: usize) -> Self {
        Self(Arc::new(Mutex::new(Places { capacity, ..Places::default() })))
    }

    /// Frees a place, and so a socket, if anyone is waiting.
    pub fn dismiss_one(&self) {
        self.0.lock().dismiss_one();
    }

    /// Runs the handshake of the caller at `peer` ("host:port"). If the caller loses its place,
    /// the handshake is dropped, and the error is [`Error::Closed`].
    pub async fn admit<T>(
        &self,
        peer: &str,
        handshake: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let keeping = |permit| async move {
            let _permit = permit;
            handshake.await
        };
        self.with_permit(peer, keeping).await
    }

    /// The same for a handshake that can earn a better place. It must keep the permit until it ends.
    pub async fn with_permit<T, F: Future<Output = Result<T, Error>>>(
        &self,
        peer: &str,
        handshake: impl FnOnce(Permit) -> F,
    ) -> Result<T, Error> {
        let party = Party::Host(peer.rsplit_once(':').map_or(peer, |(host, _)| host).to_owned());
        let (dismiss, dismissed) = oneshot::channel();
        let ticket = self.0.lock().enter(party.clone(), 0, dismiss);
        tokio::select! {
            biased;
            outcome = handshake(Permit { lobby: self.clone(), party, ticket }) => outcome,
            _ = dismissed => Err(Error::Closed),
        }
    }

    /// Whether a caller that was turned away may have a line in the log. Strangers must not fill that.
    pub fn may_complain(&self, now: Instant) -> bool {
        let next = &mut self.0.lock().next_complaint_at;
        let is_due = now >= *next;
        if is_due {
            *next = now + COMPLAINT_INTERVAL;
        }
        is_due
    }
}

impl Permit {
    /// Reads the caller's greeting, and turns it away unless it wants one of `served`.
    pub async fn greet(
        &mut self,
        runtime: &Runtime,
        credentials: &Credentials,
        stream: Stream,
        served: &[Purpose],
    ) -> Result<Incoming, Error> {
        let incoming = Incoming::greet(runtime, credentials, stream, served).await?;
        if let Some(pass) = incoming.pass(credentials) {
            self.move_to(Party::Pass(pass), 0)?;
            if self.lobby.0.lock().is_new(pass) {
                return Ok(incoming);
            }
        }
        let next_at = self.lobby.0.lock().next_stranger_at.clone();
        let turn = async {
            let mut next_at = next_at.lock().await;
            runtime.sleep_until(*next_at).await;
            *next_at = runtime.now() + STRANGERS_INTERVAL;
        };
        runtime.timeout(STRANGERS_DEADLINE, turn).await.map_err(|_| Error::TimedOut)?;
        Ok(incoming)
    }

    /// For a caller that has taken one more of a few steps. Of its host's callers, those at the most crowded step are
    /// pushed out first.
    pub fn advance(&mut self) -> Result<(), Error> {
        self.move_to(self.party.clone(), self.ticket.step + 1)
    }

    fn move_to(&mut self, party: Party, step: usize) -> Result<(), Error> {
        let mut places = self.lobby.0.lock();
        let dismiss = places.leave(&self.party, self.ticket).ok_or(Error::Closed)?;
        self.ticket = places.enter(party.clone(), step, dismiss);
        self.party = party;
        Ok(())
    }

    /// Authenticates both ends of a stream that a listener accepted.
    pub async fn accept(
        &mut self,
        runtime: &Runtime,
        credentials: &Credentials,
        stream: Stream,
        purpose: Purpose,
    ) -> Result<Connection, Error> {
        let incoming = self.greet(runtime, credentials, stream, &[purpose]).await?;
        incoming.authenticate(runtime, credentials).await
    }
}

impl Places {
    fn enter(&mut self, party: Party, step: usize, dismiss: oneshot::Sender<()>) -> Ticket {
        if self.taken >= self.capacity {
            self.dismiss_one();
        }
        self.taken += 1;
        self.last_number += 1;
        self.callers.entry(party).or_default()[step].insert(self.last_number, dismiss);
        Ticket { step, number: self.last_number }
    }

    /// The oldest caller at the most crowded step of the party that has the most, and a stranger before a member.
    fn dismiss_one(&mut self) {
        let ranked = self.callers.iter().filter_map(|(party, steps)| {
            let is_stranger = matches!(party, Party::Host(_));
            let step = (0..STEPS).rev().max_by_key(|&step| steps[step].len())?;
            let count: usize = steps.iter().map(BTreeMap::len).sum();
            Some((count, is_stranger, Reverse(*steps[step].keys().next()?), step, party))
        });
        if let Some((_, _, Reverse(number), step, party)) = ranked.max() {
            self.leave(&party.clone(), Ticket { step, number });
        }
    }

    fn leave(&mut self, party: &Party, ticket: Ticket) -> Option<oneshot::Sender<()>> {
        let steps = self.callers.get_mut(party)?;
        let dismiss = steps[ticket.step].remove(&ticket.number)?;
        self.taken -= 1;
        if steps.iter().all(BTreeMap::is_empty) {
            self.callers.remove(party);
        }
        Some(dismiss)
    }

    /// One that is shown again has been overheard.
    fn is_new(&mut self, pass: Pass) -> bool {
        if self.shown_passes.len() == PASSES_REMEMBERED {
            self.shown_passes.clear();
        }
        self.shown_passes.insert(pass)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.lobby.0.lock().leave(&self.party, self.ticket);
    }
}

#[cfg(test)]
mod tests {
    use oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn a_flood_pushes_out_only_its_own_oldest() {
        let mut places = Places { capacity: PLACES, ..Places::default() };
        let hosts = ["member"].into_iter().chain(["flood"; 2 * PLACES]);
        let enter = |host: &str| {
            let (dismiss, dismissed) = oneshot::channel();
            places.enter(Party::Host(host.into()), 0, dismiss);
            dismissed
        };
        let mut callers: Vec<_> = hosts.map(enter).collect();
        let waiting =
            (0..callers.len()).filter(|&at| callers[at].try_recv() == Err(TryRecvError::Empty));
        assert!(waiting.eq([0].into_iter().chain(PLACES + 2..=2 * PLACES)));
    }

    #[test]
    fn strangers_get_one_line_a_second() {
        let (lobby, start) = (Lobby::default(), Instant::default());
        let times = (0..3000).map(|millis| start + Duration::from_millis(millis));
        assert_eq!(times.filter(|&now| lobby.may_complain(now)).count(), 3);
    }
}
