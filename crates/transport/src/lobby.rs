//! Where callers wait until they have proved who they are.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::Error;

const PLACES: usize = 1024;

/// Bounds a listener's unfinished handshakes. A newcomer always gets a place, so strangers cannot
/// keep a member out by taking them all. If none is free, the host that holds the most loses its
/// oldest, so a flood from one host pushes out only itself. Cheap to clone.
#[derive(Clone)]
pub struct Lobby(Arc<Mutex<Places>>);

#[derive(Default)]
struct Places {
    capacity: usize,
    last_number: u64,
    taken: usize,
    /// By host, and then from the oldest. Dropping a sender dismisses its caller.
    callers: BTreeMap<String, BTreeMap<u64, oneshot::Sender<()>>>,
}

/// Gives a place back when dropped.
struct Seat<'a> {
    lobby: &'a Lobby,
    host: &'a str,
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
        let host = peer.rsplit_once(':').map_or(peer, |(host, _)| host);
        let (dismiss, dismissed) = oneshot::channel();
        let _seat = Seat { lobby: self, host, number: self.0.lock().enter(host, dismiss) };
        tokio::select! {
            biased;
            outcome = handshake => outcome,
            _ = dismissed => Err(Error::Closed),
        }
    }
}

impl Places {
    fn enter(&mut self, host: &str, dismiss: oneshot::Sender<()>) -> u64 {
        if self.taken >= self.capacity {
            self.dismiss_one();
        }
        self.taken += 1;
        self.last_number += 1;
        self.callers.entry(host.to_owned()).or_default().insert(self.last_number, dismiss);
        self.last_number
    }

    /// The oldest caller from the host that has the most.
    fn dismiss_one(&mut self) {
        let ranked = self.callers.iter().filter_map(|(host, callers)| {
            Some((callers.len(), Reverse(*callers.keys().next()?), host))
        });
        if let Some((_, Reverse(oldest), host)) = ranked.max() {
            self.leave(&host.clone(), oldest);
        }
    }

    fn leave(&mut self, host: &str, number: u64) {
        let Some(callers) = self.callers.get_mut(host) else { return };
        self.taken -= usize::from(callers.remove(&number).is_some());
        if callers.is_empty() {
            self.callers.remove(host);
        }
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.lobby.0.lock().leave(self.host, self.number);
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
        let enter = |host| {
            let (dismiss, dismissed) = oneshot::channel();
            places.enter(host, dismiss);
            dismissed
        };
        let mut callers: Vec<_> = hosts.map(enter).collect();
        let waiting =
            (0..callers.len()).filter(|&at| callers[at].try_recv() == Err(TryRecvError::Empty));
        assert!(waiting.eq([0].into_iter().chain(PLACES + 2..=2 * PLACES)));
    }
}
