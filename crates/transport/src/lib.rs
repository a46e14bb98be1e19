//! Authenticated, framed connections between the processes of a cluster.
//!
//! # Invariants
//!
//! 1. A [`Connection`] exists only once each end has proved that it holds the cluster's secret.
//!    Each proof covers a fresh number from both ends and names who gives it, so it can be neither
//!    replayed nor reflected.
//! 2. Both ends agree on what the connection is for, and have a level in common that neither knows the
//!    cluster to have left. The cluster's level says which messages may be sent.
//! 3. A stranger costs a fixed few bytes and a bounded time: the handshake has no length fields,
//!    and has a deadline. In a [`Lobby`], no number of strangers keeps a member out, from any host,
//!    and all together get fifty handshakes a second.
//! 4. A frame arrives whole and in order, or the connection fails. Its length is checked against
//!    the reader's limit before any memory is set aside for it.
//!
//! Without TLS, only the start of a connection is authenticated, and nothing is hidden. That suits
//! loopback; on a network, give the [`Credentials`] a [`Tls`] identity.

mod credentials;
mod echo;
mod frame;
mod handshake;
mod lobby;
mod outbox;
mod redial;
mod release;

use std::io;

use conclave_types::codec::Malformed;

pub use credentials::{Credentials, Secret, Tls, TlsError};
pub use frame::{Connection, DEFAULT_FRAME_LIMIT, FrameReader, FrameWriter, append_frame};
pub use handshake::{Incoming, Purpose, Refusal, accept, connect};
pub use lobby::{Lobby, Permit};
pub use outbox::Outbox;
pub use redial::{HANDSHAKE_TIME_MAX, Redialer};
pub use release::{Offer, OtherRelease, Outdated, PROTOCOL_VERSION};

/// Why a connection could not be made, or cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Io(io::Error),
    #[error("the peer did not finish the handshake in time")]
    TimedOut,
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    OtherRelease(#[from] OtherRelease),
    #[error("a message of {length} bytes exceeds the limit of {limit}")]
    TooLarge { length: usize, limit: usize },
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

impl Error {
    /// Whether a process is there, and one end does not accept the other's key or certificate.
    pub fn is_about_credentials(&self) -> bool {
        match self {
            Self::Refused(it) => matches!(it, Refusal::WrongSecret | Refusal::TlsMismatch),
            Self::Io(error) => error.get_ref().is_some_and(|it| it.is::<rustls::Error>()),
            _ => false,
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::Closed,
            _ => Self::Io(error),
        }
    }
}
