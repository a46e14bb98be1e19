//! The network: connections as pairs of ordered pipes, over links that can be slowed or cut.
//!
//! As with TCP, a lost packet shows only as a delay, and what is sent over a cut link arrives after
//! the repair unless the connection has been closed. A cut in one direction stops new connections
//! both ways, but leaves the other direction of old ones working, which is the harder case.
//!
//! A machine's link has no limit of speed unless a test sets one. Its connections then take turns, as
//! under TCP or a fair queue: bulk data delays what follows it on the same connection, and the rest little.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::Instant;
use conclave_types::{HashMap, HashSet};

use crate::process::Status;
use crate::state::{Event, State, wake};
use crate::{Process, World};

/// How long a sender may take to notice a lost packet and send it again.
pub(crate) const RETRANSMISSION: Range<Duration> =
    Duration::from_millis(1)..Duration::from_millis(200);

/// The most that one connection sends in its turn on a link of limited speed.
const TURN_BYTES: usize = 16 << 10;

/// How packets fare in one direction between two machines.
#[derive(Clone, Debug)]
pub struct LinkQuality {
    pub delay: Range<Duration>,
    /// The share of packets that are lost and sent again, holding up those behind them.
    pub loss: f64,
}

impl Default for LinkQuality {
    fn default() -> Self {
        Self { delay: Duration::from_micros(20)..Duration::from_micros(300), loss: 0.0 }
    }
}

/// The connections that are made for one purpose, as a firewall or a queue might single them out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum NetworkPath {
    DiskControl = 1,
    DiskData = 2,
    Mesh = 3,
    Heartbeat = 5,
}

/// Which byte of a caller's greeting names its path.
const PATH_AT: usize = 10;

/// One end of one connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct End {
    pub(crate) connection: u64,
    pub(crate) side: usize,
}

impl End {
    pub(crate) fn peer(self) -> Self {
        Self { side: 1 - self.side, ..self }
    }
}

pub(crate) enum Segment {
    Data(Bytes),
    /// Data that has been given its turn on links of limited speed.
    Metered(Bytes),
    Finish,
    Reset,
}

/// One end's socket, and what is on its way there.
#[derive(Default)]
pub(crate) struct Socket {
    pub(crate) process: usize,
    /// Oldest first. If it is not empty, either an arrival is scheduled or `stalled` is set.
    approaching: VecDeque<(Instant, Segment)>,
    stalled: bool,
    /// The first bytes that this end has sent, as far as they are needed to tell its path.
    greeting: Vec<u8>,
    pub(crate) received: VecDeque<Bytes>,
    /// Bytes written to the peer that it has not yet read.
    pub(crate) unread_by_peer: usize,
    pub(crate) peer_finished: bool,
    pub(crate) finished: bool,
    pub(crate) reset: bool,
    pub(crate) closed: bool,
    pub(crate) halves_dropped: u8,
    pub(crate) reader: Option<Waker>,
    pub(crate) writer: Option<Waker>,
}

impl Socket {
    fn wake_both(&mut self) {
        wake(self.reader.take());
        wake(self.writer.take());
    }

    /// Takes up to one turn's worth of the data that would have arrived by `now` over unlimited links.
    fn take_turn(&mut self, now: Instant) -> Vec<u8> {
        let mut turn = Vec::new();
        while let Some((time, Segment::Data(bytes))) = self.approaching.front_mut()
            && *time <= now
            && turn.len() < TURN_BYTES
        {
            turn.extend_from_slice(&bytes.split_to(bytes.len().min(TURN_BYTES - turn.len())));
            if bytes.is_empty() {
                self.approaching.pop_front();
            }
        }
        turn
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Direction {
    Out,
    In,
}

/// One direction of the link of a machine whose speed is limited.
struct Wire {
    bytes_per_second: u64,
    /// When the turns that have been given out end.
    free_at: Instant,
}

impl Wire {
    /// Queues `bytes`, and returns when they will have passed.
    fn carry(&mut self, bytes: usize, now: Instant) -> Instant {
        let length = Duration::from_nanos(bytes as u64 * 1_000_000_000 / self.bytes_per_second);
        self.free_at = self.free_at.max(now) + length;
        self.free_at
    }
}

pub(crate) struct Port {
    pub(crate) process: usize,
    /// The serial number of the listener, if there is one now.
    pub(crate) listener: Option<u64>,
    pub(crate) backlog: VecDeque<End>,
    pub(crate) acceptor: Option<Waker>,
}

#[derive(Default)]
pub(crate) struct Network {
    /// A connection is forgotten once both ends have closed it.
    connections: HashMap<u64, [Socket; 2]>,
    pub(crate) ports: BTreeMap<String, Port>,
    cuts: HashSet<(usize, usize)>,
    qualities: HashMap<(usize, usize), LinkQuality>,
    /// By sender, receiver and path: the added delay, or `None` for a cut.
    harmed_paths: HashMap<(usize, usize, u8), Option<Range<Duration>>>,
    /// By path: the packets of data so far, and their bytes.
    carried: HashMap<u8, (u64, u64)>,
    /// By process.
    wires: HashMap<(usize, Direction), Wire>,
}

impl Network {
    pub(crate) fn socket(&mut self, end: End) -> Option<&mut Socket> {
        self.connections.get_mut(&end.connection).map(|sockets| &mut sockets[end.side])
    }

    /// The socket at `end`, if its owner may still use it.
    pub(crate) fn usable(&mut self, end: End) -> io::Result<&mut Socket> {
        let socket = self.socket(end).filter(|socket| !socket.closed && !socket.reset);
        socket.ok_or(io::ErrorKind::ConnectionReset.into())
    }

    /// What has been done to the path of the packets that go to `end`.
    fn harm_towards(&self, end: End) -> Option<Option<Range<Duration>>> {
        let sockets = self.connections.get(&end.connection)?;
        let (from, to) = (sockets[end.peer().side].process, sockets[end.side].process);
        self.harmed_paths.get(&(from, to, *sockets[0].greeting.get(PATH_AT)?)).cloned()
    }

    /// Takes the next segment for `end`, if it has arrived. Data that must cross a link of limited speed first
    /// queues for that. A connection has one turn queued at a time, which makes the queue fair.
    fn take_arrived(&mut self, end: End, now: Instant) -> Option<Segment> {
        let sockets = self.connections.get_mut(&end.connection)?;
        let (from, to) = (sockets[end.peer().side].process, sockets[end.side].process);
        let (path, socket) =
            ([(from, Direction::Out), (to, Direction::In)], &mut sockets[end.side]);
        if let Some((time, Segment::Data(_))) = socket.approaching.front()
            && *time <= now
            && from != to
            && path.iter().any(|wire| self.wires.contains_key(wire))
        {
            let turn = socket.take_turn(now);
            let passed = path.map(|it| Some(self.wires.get_mut(&it)?.carry(turn.len(), now)));
            let time = passed.into_iter().flatten().fold(now, Instant::max);
            socket.approaching.push_front((time, Segment::Metered(turn.into())));
        }
        socket.approaching.pop_front_if(|(time, _)| *time <= now).map(|(_, segment)| segment)
    }

    /// The ends for which `test(socket, peer)` holds.
    fn ends_where(&self, test: impl Fn(&Socket, &Socket) -> bool) -> Vec<End> {
        let ends = self.connections.iter().flat_map(|(&connection, sockets)| {
            let sides = (0..2).filter(|&side| test(&sockets[side], &sockets[1 - side]));
            sides.map(move |side| End { connection, side })
        });
        ends.collect()
    }
}

impl State {
    pub(crate) fn is_reachable(&self, from: usize, to: usize) -> bool {
        !self.network.cuts.contains(&(from, to)) && self.processes[to].status != Status::PoweredOff
    }

    pub(crate) fn packet_delay(&mut self, from: usize, to: usize) -> Duration {
        let quality =
            self.network.qualities.get(&(from, to)).unwrap_or(&self.settings.link).clone();
        let resend =
            if self.chance(quality.loss) { self.draw(RETRANSMISSION) } else { Duration::ZERO };
        self.draw(quality.delay) + resend
    }

    /// Makes a connection, and returns the client's end.
    pub(crate) fn open_connection(&mut self, client: usize, server: usize) -> End {
        let connection = self.serial();
        let sockets = [client, server].map(|process| Socket { process, ..Socket::default() });
        self.network.connections.insert(connection, sockets);
        End { connection, side: 0 }
    }

    pub(crate) fn send(&mut self, from: End, segment: Segment) {
        let Some(sockets) = self.network.connections.get_mut(&from.connection) else { return };
        if let Segment::Data(bytes) = &segment {
            let greeting = &mut sockets[from.side].greeting;
            greeting.extend(bytes.iter().take(PATH_AT + 1 - greeting.len()));
            if let Some(&path) = sockets[0].greeting.get(PATH_AT) {
                let carried = self.network.carried.entry(path).or_default();
                *carried = (carried.0 + 1, carried.1 + bytes.len() as u64);
            }
        }
        let (sender, receiver) = (sockets[from.side].process, sockets[from.peer().side].process);
        let mut time = self.now + self.packet_delay(sender, receiver);
        if let Some(Some(delay)) = self.network.harm_towards(from.peer()) {
            time += self.draw(delay);
        }
        let peer = self.network.socket(from.peer()).expect("the connection exists");
        peer.approaching.push_back((time, segment));
        if peer.approaching.len() == 1 {
            self.schedule(time, Event::Arrival(from.peer()));
        }
    }

    pub(crate) fn arrive(&mut self, end: End) {
        let Some(sockets) = self.network.connections.get(&end.connection) else { return };
        let reachable = self
            .is_reachable(sockets[end.peer().side].process, sockets[end.side].process)
            && self.network.harm_towards(end) != Some(None);
        let now = self.now;
        let socket = self.network.socket(end).expect("the connection exists");
        socket.stalled = !reachable && !socket.approaching.is_empty();
        if !reachable {
            return;
        }
        let mut refused = false;
        while let Some(segment) = self.network.take_arrived(end, now) {
            let socket = self.network.socket(end).expect("the connection exists");
            match segment {
                Segment::Data(_) | Segment::Metered(_) if socket.closed || socket.reset => {
                    refused = true
                }
                Segment::Data(bytes) | Segment::Metered(bytes) => socket.received.push_back(bytes),
                Segment::Finish => socket.peer_finished = true,
                Segment::Reset => {
                    socket.reset = true;
                    socket.wake_both();
                }
            }
        }
        let socket = self.network.socket(end).expect("the connection exists");
        wake(socket.reader.take());
        if let Some(&(time, _)) = socket.approaching.front() {
            self.schedule(time, Event::Arrival(end));
        }
        if refused {
            self.send(end, Segment::Reset);
        }
    }

    /// Tries again whatever was held up by a cut link or a machine without power.
    pub(crate) fn retransmit(&mut self) {
        for end in self.network.ends_where(|socket, _| socket.stalled) {
            self.network.socket(end).expect("it was just found").stalled = false;
            let time = self.now + self.draw(RETRANSMISSION);
            self.schedule(time, Event::Arrival(end));
        }
    }

    pub(crate) fn close(&mut self, end: End) {
        let Some(socket) = self.network.socket(end).filter(|socket| !socket.closed) else { return };
        socket.closed = true;
        socket.wake_both();
        // As in TCP, closing with data unread resets the connection.
        let farewell = if socket.received.is_empty() { Segment::Finish } else { Segment::Reset };
        socket.received.clear();
        if self.network.socket(end.peer()).is_some_and(|peer| peer.closed) {
            self.network.connections.remove(&end.connection);
        } else {
            self.send(end, farewell);
        }
    }

    pub(crate) fn close_port(&mut self, address: &str) {
        let port = self.network.ports.get_mut(address).expect("ports are never forgotten");
        port.listener = None;
        wake(port.acceptor.take());
        for end in std::mem::take(&mut port.backlog) {
            self.close(end);
        }
    }

    pub(crate) fn close_sockets_of(&mut self, process: usize) {
        let ports = self.network.ports.iter().filter(|(_, port)| port.process == process);
        for address in ports.map(|(address, _)| address.clone()).collect::<Vec<_>>() {
            self.close_port(&address);
        }
        for end in self.network.ends_where(|socket, _| socket.process == process) {
            self.close(end);
        }
    }

    pub(crate) fn lose_packets_from(&mut self, process: usize) {
        for end in self.network.ends_where(|_, peer| peer.process == process) {
            let socket = self.network.socket(end).expect("it was just found");
            socket.approaching.clear();
            socket.stalled = false;
            // A peer that is waiting for room would probe the window, and be reset after the reboot.
            if socket.unread_by_peer > 0 {
                self.send(end, Segment::Data(Bytes::new()));
            }
        }
    }
}

impl World {
    /// How many packets of data have been sent on paths of this kind, and their bytes.
    pub fn carried(&self, path: NetworkPath) -> (u64, u64) {
        self.lock().network.carried.get(&(path as u8)).copied().unwrap_or_default()
    }

    /// Stops all packets from `from` to `to`, but not the other way.
    pub fn cut_one_way(&self, from: &Process, to: &Process) {
        tracing::info!("the link from {from:?} to {to:?} is cut");
        self.lock().network.cuts.insert((from.index, to.index));
    }

    /// Stops all packets between two processes.
    pub fn cut(&self, one: &Process, other: &Process) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    /// Cuts every link between two groups.
    pub fn partition(&self, one: &[Process], other: &[Process]) {
        for (one, other) in one.iter().flat_map(|one| other.iter().map(move |other| (one, other))) {
            self.cut(one, other);
        }
    }

    /// Cuts a process off from every other that exists now.
    pub fn isolate(&self, process: &Process) {
        self.processes()
            .iter()
            .filter(|other| *other != process)
            .for_each(|other| self.cut(process, other));
    }

    /// Changes the delay and loss of packets from `from` to `to`.
    pub fn set_link_quality(&self, from: &Process, to: &Process, quality: LinkQuality) {
        tracing::info!("the link from {from:?} to {to:?} now has {quality:?}");
        self.lock().network.qualities.insert((from.index, to.index), quality);
    }

    /// Limits what `process` sends to all others together, and likewise what it receives. This is no fault,
    /// so it outlasts repairs and restarts.
    pub fn limit_link_speed(&self, process: &Process, bytes_per_second: u64) {
        assert!(bytes_per_second > 0, "a link without speed is cut");
        tracing::info!(bytes_per_second, "the link of {process:?} is limited");
        for direction in [Direction::Out, Direction::In] {
            let wire = Wire { bytes_per_second, free_at: Instant::default() };
            self.lock().network.wires.insert((process.index, direction), wire);
        }
    }

    /// Makes round trips on one path between two processes longer by `delay`, half of it each way.
    pub fn delay_path(
        &self,
        one: &Process,
        other: &Process,
        path: NetworkPath,
        delay: Range<Duration>,
    ) {
        self.harm_path(one, other, path, Some(delay.start / 2..delay.end / 2));
    }

    /// Stops all packets of one path between two processes.
    pub fn cut_path(&self, one: &Process, other: &Process, path: NetworkPath) {
        self.harm_path(one, other, path, None);
    }

    fn harm_path(
        &self,
        a: &Process,
        b: &Process,
        path: NetworkPath,
        delay: Option<Range<Duration>>,
    ) {
        tracing::info!(?delay, "the lane {path:?} between {a:?} and {b:?} is delayed or cut");
        for (from, to) in [(a.index, b.index), (b.index, a.index)] {
            self.lock().network.harmed_paths.insert((from, to, path as u8), delay.clone());
        }
    }

    /// Resets every connection between two processes, losing whatever was in flight or unread.
    pub fn break_connections(&self, one: &Process, other: &Process) {
        tracing::info!("the connections between {one:?} and {other:?} are reset");
        let pairs = [(one.index, other.index), (other.index, one.index)];
        let mut state = self.lock();
        for end in
            state.network.ends_where(|socket, peer| pairs.contains(&(socket.process, peer.process)))
        {
            let socket = state.network.socket(end).expect("it was just found");
            socket.reset = true;
            socket.wake_both();
        }
    }

    /// Undoes cuts and changes of quality between two processes, both ways.
    pub fn repair_link(&self, one: &Process, other: &Process) {
        tracing::info!("the link between {one:?} and {other:?} is repaired");
        let mut state = self.lock();
        for pair in [(one.index, other.index), (other.index, one.index)] {
            state.network.cuts.remove(&pair);
            state.network.qualities.remove(&pair);
            state.network.harmed_paths.retain(|&(from, to, _), _| (from, to) != pair);
        }
        state.retransmit();
    }

    /// Repairs every link.
    pub fn repair_network(&self) {
        tracing::info!("the network is repaired");
        let mut state = self.lock();
        state.network.cuts.clear();
        state.network.qualities.clear();
        state.network.harmed_paths.clear();
        state.retransmit();
    }
}
