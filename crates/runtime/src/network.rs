//! Byte streams between processes.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};

use crate::host::Acceptor;

/// The receiving half of a [`Stream`].
pub type ReadHalf = Box<dyn AsyncRead + Send + Sync + Unpin>;

/// The sending half of a [`Stream`]. Dropping it ends the stream for the peer's reader.
pub type WriteHalf = Box<dyn AsyncWrite + Send + Sync + Unpin>;

/// A TCP connection that sends without delay, or the simulator's imitation of one.
pub struct Stream(pub(crate) Socket);

pub(crate) enum Socket {
    Tcp(TcpStream),
    Halves(ReadHalf, WriteHalf),
}

/// Where BBR is the machine's default, it spreads each write over time, and every ten seconds allows only four packets
/// in flight for 200 ms. Whoever waits for an answer pays for both (journal 473). It must go before the connection is made.
pub(crate) fn unpaced_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if sockopt::tcp_congestion(&socket).is_ok_and(|name| name.starts_with("bbr")) {
        // The machine may allow only some users the first, but allows everybody the second.
        _ = sockopt::set_tcp_congestion(&socket, "cubic")
            .or_else(|_| sockopt::set_tcp_congestion(&socket, "reno"));
    }
    Ok(socket)
}

/// When a connection is given up whose peer has vanished, as when its machine has lost power.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keepalive {
    /// The silence after which the peer is probed.
    pub idle: Duration,
    /// Between two probes.
    pub interval: Duration,
    /// How many may go unanswered.
    pub count: u32,
    /// For how long data or probes may go unacknowledged, or the peer have no room for more. It
    /// overrides `count`. By default it is as long as all the probes take.
    pub user_timeout: Option<Duration>,
}

impl Default for Keepalive {
    fn default() -> Self {
        let period = Duration::from_secs(15);
        Self { idle: period, interval: period, count: 9, user_timeout: None }
    }
}

impl Keepalive {
    /// Linux takes no more.
    pub const PERIOD_MAX: Duration = Duration::from_secs(32767);
    pub const COUNT_MAX: u32 = 127;
}

impl Stream {
    /// Does nothing to a stream that was joined from halves.
    pub fn set_keepalive(&self, keepalive: Keepalive) -> io::Result<()> {
        let Socket::Tcp(socket) = &self.0 else { return Ok(()) };
        let Keepalive { idle, interval, count, user_timeout } = keepalive;
        sockopt::set_socket_keepalive(socket, true)?;
        sockopt::set_tcp_keepidle(socket, idle)?;
        sockopt::set_tcp_keepintvl(socket, interval)?;
        sockopt::set_tcp_keepcnt(socket, count)?;
        // Nothing is probed while data is in flight, and that would be sent again for a quarter of an hour.
        let timeout = user_timeout.unwrap_or(idle + interval * count).as_millis();
        Ok(sockopt::set_tcp_user_timeout(socket, timeout.min(i32::MAX as u128) as u32)?)
    }

    /// Joins two halves into a stream.
    pub fn from_halves(reader: ReadHalf, writer: WriteHalf) -> Self {
        Self(Socket::Halves(reader, writer))
    }

    /// Splits the stream into halves that two tasks can use without sharing a lock.
    pub fn into_split(self) -> (ReadHalf, WriteHalf) {
        match self.0 {
            Socket::Tcp(stream) => {
                let (reader, writer) = stream.into_split();
                (Box::new(reader), Box::new(writer))
            }
            Socket::Halves(reader, writer) => (reader, writer),
        }
    }

    fn writer(self: Pin<&mut Self>) -> Pin<&mut (dyn AsyncWrite + Unpin)> {
        match &mut self.get_mut().0 {
            Socket::Tcp(stream) => Pin::new(stream),
            Socket::Halves(_, writer) => Pin::new(writer),
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match &mut self.get_mut().0 {
            Socket::Tcp(stream) => Pin::new(stream).poll_read(context, buffer),
            Socket::Halves(reader, _) => Pin::new(reader).poll_read(context, buffer),
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.writer().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.writer().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        match &self.0 {
            Socket::Tcp(stream) => stream.is_write_vectored(),
            Socket::Halves(_, writer) => writer.is_write_vectored(),
        }
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.writer().poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.writer().poll_shutdown(context)
    }
}

/// A listening socket. Dropping it refuses further connections.
pub struct Listener {
    address: String,
    acceptor: Box<dyn Acceptor>,
}

impl Listener {
    /// A listener at `address`. Only a [`crate::host::Host`] needs this.
    pub fn new(address: String, acceptor: Box<dyn Acceptor>) -> Self {
        Self { address, acceptor }
    }

    /// The `host:port` that this listens on.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// The next connection and its peer's address. Only one task at a time may wait here. An error
    /// (too many open files, say) concerns one attempt, and the listener stays usable.
    pub async fn accept(&self) -> io::Result<(Stream, String)> {
        poll_fn(|context| self.acceptor.poll_accept(context)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Runtime;

    #[test]
    fn both_ends_give_up_unacknowledged_data_as_soon_as_unanswered_probes() {
        Runtime::run(1, async |runtime| {
            let listener = runtime.listen("127.0.0.1:0").unwrap();
            let caller = runtime.connect(listener.address()).await.unwrap();
            for stream in [caller, listener.accept().await.unwrap().0] {
                let Socket::Tcp(socket) = &stream.0 else { panic!("a real socket") };
                assert_eq!(sockopt::tcp_user_timeout(socket), Ok(150_000));
                assert_ne!(sockopt::tcp_congestion(socket).unwrap(), "bbr");
                let (idle, count) = (Duration::from_secs(2), 3);
                stream.set_keepalive(Keepalive { idle, count, ..Keepalive::default() }).unwrap();
                assert_eq!(sockopt::tcp_keepidle(socket), Ok(idle));
                assert_eq!(sockopt::tcp_user_timeout(socket), Ok(47_000));
            }
        })
        .unwrap();
    }
}
