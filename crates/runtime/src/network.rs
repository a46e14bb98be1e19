//! Byte streams between processes.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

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

impl Stream {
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
