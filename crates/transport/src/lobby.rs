//! Where callers wait until they have proved who they are.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::{Instant, Runtime, Stream};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::handshake::Pass;
use crate::{Connection, Credentials, Error, Incoming, Purpose};

const PLACES: usize = 1024;
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(1);

/// Bounds a listener's unfinished handshakes. A newcomer always gets a place, so strangers cannot
/// keep a member out by taking them all. If none is free, the host that holds the most loses its
/// oldest, so a flood from one host pushes out only itself. A caller whose greeting has a pass no
/// longer counts with its host, and outlasts every stranger. Cheap to clone.
#[derive(Clone)]
pub struct Lobby(Arc<Mutex<Places>>);

#[derive(Default)]
struct Places {
    capacity: usize,
    last_number: u64,
    taken: usize,
    /// By party, and then from the oldest. Dropping a sender dismisses its caller.
    callers: BTreeMap<Party, BTreeMap<u64, oneshot::Sender<()>>>,
    next_complaint_at: Instant,
}

/// The callers that push each other out.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    /// Only one, unless its greeting has been overheard and is repeated.
    Pass(Pass),
    Host(String),
}

/// A caller's place, which is given back when this is dropped.
pub struct Seat {
    lobby: Lobby,
    party: Party,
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
        let keeping = |seat| async move {
            let _seat = seat;
            handshake.await
        };
        self.seat(peer, keeping).await
    }

    /// The same for a handshake between cluster processes. It must keep the seat until it ends.
    pub async fn seat<T, F: Future<Output = Result<T, Error>>>(
        &self,
        peer: &str,
        handshake: impl FnOnce(Seat) -> F,
    ) -> Result<T, Error> {
        let party = Party::Host(peer.rsplit_once(':').map_or(peer, |(host, _)| host).to_owned());
        let (dismiss, dismissed) = oneshot::channel();
        let number = self.0.lock().enter(party.clone(), dismiss);
        tokio::select! {
            biased;
            outcome = handshake(Seat { lobby: self.clone(), party, number }) => outcome,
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

impl Seat {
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
            let mut places = self.lobby.0.lock();
            let dismiss = places.leave(&self.party, self.number).ok_or(Error::Closed)?;
            self.party = Party::Pass(pass);
            self.number = places.enter(self.party.clone(), dismiss);
        }
        Ok(incoming)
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
    fn enter(&mut self, party: Party, dismiss: oneshot::Sender<()>) -> u64 {
        if self.taken >= self.capacity {
            self.dismiss_one();
        }
        self.taken += 1;
        self.last_number += 1;
        self.callers.entry(party).or_default().insert(self.last_number, dismiss);
        self.last_number
    }

    /// The oldest caller of the party that has the most, and a stranger before a member.
    fn dismiss_one(&mut self) {
        let ranked = self.callers.iter().filter_map(|(party, callers)| {
            let is_stranger = matches!(party, Party::Host(_));
            Some((callers.len(), is_stranger, Reverse(*callers.keys().next()?), party))
        });
        if let Some((_, _, Reverse(oldest), party)) = ranked.max() {
            self.leave(&party.clone(), oldest);
        }
    }

    fn leave(&mut self, party: &Party, number: u64) -> Option<oneshot::Sender<()>> {
        let callers = self.callers.get_mut(party)?;
        let dismiss = callers.remove(&number)?;
        self.taken -= 1;
        if callers.is_empty() {
            self.callers.remove(party);
        }
        Some(dismiss)
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.lobby.0.lock().leave(&self.party, self.number);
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
            places.enter(Party::Host(host.into()), dismiss);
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
