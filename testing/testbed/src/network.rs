//! Links that can be cut, without any privilege.
//!
//! Each instance is given a configuration in which every other process seems to be on a loopback
//! host of that instance's own. A relay listens there on the same port, and passes bytes on while
//! the link is whole. A cut link holds its bytes, and any close, as TCP does while its packets are
//! lost; they arrive once it is repaired.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::OnceLock;
use std::time::Duration;

use conclave_runtime::Watched;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

use crate::Process;

const CHUNK_BYTES: usize = 32 << 10;
const CHUNKS_IN_FLIGHT: usize = 256;

/// One port of `callee`, as `caller` sees it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Route {
    pub caller: Process,
    pub callee: Process,
    pub relay: SocketAddr,
    pub target: SocketAddr,
}

/// The (sender, receiver) pairs between which nothing passes.
type Cuts = Watched<BTreeSet<(Process, Process)>>;

/// For how long what a sender sends to a receiver is held up, on one path or on all.
type Delays = Watched<BTreeMap<(Process, Process, Option<NetworkPath>), Delay>>;

/// Cuts `links` just before `marker` would pass over one of them.
pub(crate) struct Tripwire {
    pub links: Vec<(Process, Process)>,
    pub marker: Vec<u8>,
}

/// It is taken away once it has been tripped.
type Tripwires = Watched<Option<Tripwire>>;

/// One kind of connection between two processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NetworkPath {
    /// To a disk: heartbeats, ballots and fences.
    DiskControl,
    DiskData,
    /// Between instances: pages, locks and forwarded work.
    Mesh,
    Heartbeat,
}

/// Where a caller's greeting has its purpose; see `conclave_transport`'s handshake.
const PURPOSE_AT: usize = 10;

impl NetworkPath {
    fn of(greeting: &[u8]) -> Option<Self> {
        match greeting.get(PURPOSE_AT)? {
            1 => Some(Self::DiskControl),
            2 => Some(Self::DiskData),
            3 => Some(Self::Mesh),
            5 => Some(Self::Heartbeat),
            _ => None,
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Delay {
    Always(Duration),
    /// One chunk in so many is lost, and comes when TCP has sent it again.
    Lossy(u32),
}

const RETRANSMISSION: Duration = Duration::from_millis(200);

impl Delay {
    /// Of a link's chunk of this number. Losses are spread evenly, but in no rhythm.
    fn of_chunk(self, number: u32) -> Option<Duration> {
        match self {
            Self::Always(delay) => Some(delay),
            Self::Lossy(odds) => {
                (number.wrapping_mul(0x9E37_79B9) < u32::MAX / odds).then_some(RETRANSMISSION)
            }
        }
    }
}

pub(crate) struct Network {
    executor: tokio::runtime::Runtime,
    routes: Vec<Route>,
    cuts: Cuts,
    pub delays: Delays,
    pub tripwire: Tripwires,
    listening: Mutex<Listening>,
}

#[derive(Default)]
struct Listening {
    alive: BTreeSet<Process>,
    relays: BTreeMap<Route, JoinHandle<()>>,
}

impl Network {
    pub fn new(routes: Vec<Route>) -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let executor = builder.worker_threads(4).enable_all().build().expect("an executor");
        let (cuts, delays, tripwire, listening) = Default::default();
        Self { executor, routes, cuts, delays, tripwire, listening }
    }

    /// Unlike dropping, this is allowed inside another executor.
    pub fn shut_down(self) {
        self.executor.shutdown_background();
    }

    pub fn change_cuts(&self, change: impl FnOnce(&mut BTreeSet<(Process, Process)>)) {
        self.cuts.update(change);
        self.adjust_listeners(&mut self.listening.lock());
    }

    pub fn set_alive(&self, process: Process, alive: bool) {
        let mut listening = self.listening.lock();
        listening.alive.retain(|&other| other != process);
        listening.alive.extend(alive.then_some(process));
        self.adjust_listeners(&mut listening);
    }

    /// A dead process refuses connections, but only to a caller that the refusal could reach.
    fn adjust_listeners(&self, listening: &mut Listening) {
        for &route in &self.routes {
            let cut = self.cuts.read(|cuts| route.is_cut(cuts));
            if cut || listening.alive.contains(&route.callee) {
                listening.relays.entry(route).or_insert_with(|| self.listen(route));
            } else if let Some(relay) = listening.relays.remove(&route) {
                relay.abort();
                futures::executor::block_on(relay).expect_err("a relay runs until it is aborted");
            }
        }
    }

    fn listen(&self, route: Route) -> JoinHandle<()> {
        let listener = std::net::TcpListener::bind(route.relay).expect("a relay's port is free");
        listener.set_nonblocking(true).expect("a socket can be made non-blocking");
        let faults = (self.cuts.clone(), self.delays.clone(), self.tripwire.clone());
        let executor = self.executor.handle().clone();
        self.executor.spawn(async move {
            let listener = TcpListener::from_std(listener).expect("a listener can be watched");
            loop {
                if let Ok((caller, _)) = listener.accept().await {
                    executor.spawn(relay(route, caller, faults.clone()));
                }
            }
        })
    }
}

impl Route {
    fn is_cut(self, cuts: &BTreeSet<(Process, Process)>) -> bool {
        cuts.contains(&(self.caller, self.callee)) || cuts.contains(&(self.callee, self.caller))
    }
}

type Faults = (Cuts, Delays, Tripwires);

async fn relay(route: Route, caller: TcpStream, faults: Faults) -> std::io::Result<()> {
    let (cuts, ..) = &faults;
    // A connection cannot be made unless packets pass both ways.
    cuts.wait_for(|cuts| (!route.is_cut(cuts)).then_some(())).await;
    let callee = TcpStream::connect(route.target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let path = OnceLock::new();
    let ((from_caller, to_caller), (from_callee, to_callee)) =
        (caller.into_split(), callee.into_split());
    tokio::join!(
        pump(from_caller, to_callee, (route.caller, route.callee), &path, &faults),
        pump(from_callee, to_caller, (route.callee, route.caller), &path, &faults),
    );
    Ok(())
}

async fn pump(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    link: (Process, Process),
    path: &OnceLock<Option<NetworkPath>>,
    (cuts, delays, tripwire): &Faults,
) {
    // Reading goes on while a chunk is held up, so that delays do not add up.
    let (sender, mut receiver) = tokio::sync::mpsc::channel(CHUNKS_IN_FLIGHT);
    let receive = async {
        let mut buffer = vec![0; CHUNK_BYTES];
        for number in 1.. {
            let length = from.read(&mut buffer).await.unwrap_or(0);
            // The caller speaks first, and writes its greeting in one piece.
            let path = *path.get_or_init(|| NetworkPath::of(&buffer[..length]));
            let find = |path| delays.read(|delays| delays.get(&(link.0, link.1, path)).copied());
            let delay = find(path).or_else(|| find(None));
            let delay = delay.and_then(|delay| delay.of_chunk(number));
            let due = delay.map(|delay| tokio::time::Instant::now() + delay);
            if sender.send((due, buffer[..length].to_vec())).await.is_err() || length == 0 {
                return;
            }
        }
    };
    let deliver = async move {
        while let Some((due, chunk)) = receiver.recv().await {
            if let Some(due) = due {
                let repaired = delays.wait_for(|delays| delays.is_empty().then_some(()));
                let _ = tokio::time::timeout_at(due, repaired).await;
            }
            let is_tripped = |wire: &Tripwire| {
                wire.links.contains(&link)
                    && chunk.windows(wire.marker.len()).any(|bytes| bytes == wire.marker)
            };
            if tripwire.read(|wire| wire.as_ref().is_some_and(is_tripped)) {
                let links = tripwire.update(Option::take).into_iter().flat_map(|wire| wire.links);
                cuts.update(|cuts| cuts.extend(links));
            }
            cuts.wait_for(|cuts| (!cuts.contains(&link)).then_some(())).await;
            if chunk.is_empty() || to.write_all(&chunk).await.is_err() {
                return;
            }
        }
    };
    tokio::select! {
        biased;
        () = async { receive.await; std::future::pending().await } => {}
        () = deliver => {}
    }
}
