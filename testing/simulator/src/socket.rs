//! The streams and listeners that simulated processes hold.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::{Buf, Bytes};
use conclave_runtime::host::{Acceptor, Host};
use conclave_runtime::{Listener, Stream};
use rand::Rng;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::World;
use crate::host::SimulatedHost;
use crate::network::{End, Port, RETRANSMISSION, Segment};
use crate::state::{State, wake};

/// How much may be written to a stream before its reader has to catch up.
const WINDOW_BYTES: usize = 1 << 20;

/// The share of writes that take only part of what they are given.
const SHORT_WRITE_CHANCE: f64 = 0.02;

/// The process that last listened at `address`, or else the one that its host part names.
fn owner(state: &State, address: &str) -> Option<usize> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    let listener = state.network.ports.get(address).map(|port| port.process);
    listener.or_else(|| state.processes.iter().position(|process| &*process.name == host))
}

pub(crate) async fn connect(host: &SimulatedHost, address: &str) -> io::Result<Stream> {
    let client = host.life.process;
    let mut wait = {
        let mut state = host.world.lock();
        let server = owner(&state, address).unwrap_or(client);
        state.packet_delay(client, server) + state.packet_delay(server, client)
    };
    loop {
        host.sleep_until(host.now() + wait).await;
        let mut state = host.world.lock();
        let server = owner(&state, address).filter(|_| state.is_alive(host.life));
        let server = server.ok_or(ErrorKind::ConnectionRefused)?;
        if !state.is_reachable(client, server) || !state.is_reachable(server, client) {
            wait = RETRANSMISSION.end;
            continue;
        }
        if state.network.ports.get(address).is_none_or(|port| port.listener.is_none()) {
            return Err(ErrorKind::ConnectionRefused.into());
        }
        let end = state.open_connection(client, server);
        let port = state.network.ports.get_mut(address).expect("it was just found");
        port.backlog.push_back(end.peer());
        wake(port.acceptor.take());
        return Ok(stream(&host.world, end));
    }
}

pub(crate) fn listen(host: &SimulatedHost, address: &str) -> io::Result<Listener> {
    let mut state = host.world.lock();
    let serial = state.serial();
    let (name, port) = address.rsplit_once(':').ok_or(ErrorKind::InvalidInput)?;
    let name = if name == "0.0.0.0" { &state.processes[host.life.process].name } else { name };
    let address =
        if port == "0" { format!("{name}:{}", 100_000 + serial) } else { format!("{name}:{port}") };
    if !state.is_alive(host.life)
        || state.network.ports.get(&address).is_some_and(|port| port.listener.is_some())
    {
        return Err(ErrorKind::AddrInUse.into());
    }
    let port = Port {
        process: host.life.process,
        listener: Some(serial),
        backlog: [].into(),
        acceptor: None,
    };
    state.network.ports.insert(address.clone(), port);
    Ok(Listener::new(
        address.clone(),
        Box::new(PortHandle { world: host.world.clone(), address, serial }),
    ))
}

struct PortHandle {
    world: World,
    address: String,
    serial: u64,
}

impl PortHandle {
    fn port<'a>(&self, state: &'a mut State) -> Option<&'a mut Port> {
        state.network.ports.get_mut(&self.address).filter(|port| port.listener == Some(self.serial))
    }
}

impl Acceptor for PortHandle {
    fn poll_accept(&self, context: &mut Context<'_>) -> Poll<io::Result<(Stream, String)>> {
        let mut state = self.world.lock();
        let Some(port) = self.port(&mut state) else { return Poll::Pending };
        let Some(end) = port.backlog.pop_front() else {
            port.acceptor = Some(context.waker().clone());
            return Poll::Pending;
        };
        let client = state.network.socket(end.peer()).expect("this end is open").process;
        let address = format!("{}:{}", state.processes[client].name, end.connection);
        Poll::Ready(Ok((stream(&self.world, end), address)))
    }
}

impl Drop for PortHandle {
    fn drop(&mut self) {
        let mut state = self.world.lock();
        if self.port(&mut state).is_some() {
            state.close_port(&self.address);
        }
    }
}

fn stream(world: &World, end: End) -> Stream {
    let half = || Half { world: world.clone(), end };
    Stream::from_halves(Box::new(Reader(half())), Box::new(Writer(half())))
}

/// A socket closes when both its halves are gone.
struct Half {
    world: World,
    end: End,
}

impl Drop for Half {
    fn drop(&mut self) {
        let mut state = self.world.lock();
        let Some(socket) = state.network.socket(self.end) else { return };
        socket.halves_dropped += 1;
        if socket.halves_dropped == 2 {
            state.close(self.end);
        }
    }
}

struct Reader(Half);

impl AsyncRead for Reader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.0.world.lock();
        let socket = state.network.usable(self.0.end)?;
        if socket.received.is_empty() && !socket.peer_finished {
            socket.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let room = buffer.remaining();
        while let Some(bytes) = socket.received.front_mut().filter(|_| buffer.remaining() > 0) {
            let length = bytes.len().min(buffer.remaining());
            buffer.put_slice(&bytes[..length]);
            bytes.advance(length);
            socket.received.pop_front_if(|bytes| bytes.is_empty());
        }
        let peer = state.network.socket(self.0.end.peer()).expect("this end is open");
        peer.unread_by_peer -= room - buffer.remaining();
        wake(peer.writer.take());
        Poll::Ready(Ok(()))
    }
}

struct Writer(Half);

impl Writer {
    fn finish(&self) -> io::Result<()> {
        let mut state = self.0.world.lock();
        if !std::mem::replace(&mut state.network.usable(self.0.end)?.finished, true) {
            state.send(self.0.end, Segment::Finish);
        }
        Ok(())
    }
}

impl AsyncWrite for Writer {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.0.world.lock();
        let mut length = bytes.len();
        if length > 1 && state.chance(SHORT_WRITE_CHANCE) {
            length = state.random.random_range(1..length);
        }
        let socket = state.network.usable(self.0.end)?;
        if socket.finished {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        if socket.unread_by_peer == WINDOW_BYTES {
            socket.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        let taken = &bytes[..length.min(WINDOW_BYTES - socket.unread_by_peer)];
        if !taken.is_empty() {
            socket.unread_by_peer += taken.len();
            state.witness(taken);
            state.send(self.0.end, Segment::Data(Bytes::copy_from_slice(taken)));
        }
        Poll::Ready(Ok(taken.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.finish())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        // A connection that is already broken has nobody to tell.
        let _ = self.finish();
    }
}
