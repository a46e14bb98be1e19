//! The PostgreSQL protocol, version 3.0: connections, logins and the framing of messages. What the
//! messages mean is the business of [`conclave_session::Session`].
//!
//! # Invariants
//!
//! 1. A session gets all the messages up to a `Sync` at once, unless the client asks for results
//!    earlier or sends very many. A batch is therefore a whole transaction, which can be run
//!    again unseen. Short batches are offered together, as far as they have arrived, and
//!    their answers take one write. (`calls`)
//! 2. Nothing interrupts a session while it runs. A cancel request only raises a flag that the
//!    session looks at, and a closed socket is noticed at the next read or write. No commit is
//!    ever dropped halfway, short of the end of the process.
//! 3. Until it has proved its password, a client can make us hold a few kilobytes for a few
//!    seconds. Afterwards what a role sends, and has yet to read, counts towards its share of the
//!    engine's memory. Its large messages also wait for each other, and for others' only while those of
//!    several roles are parsed, never while they are planned.
//! 4. Connections outlive the engine. While there is none, logins and requests get 57P03 at once,
//!    and no idle connection keeps an evicted engine's memory alive.
//! 5. A server that drains, or sheds its clients, closes a connection only between requests, with 57P01, and runs nothing
//!    that it reads afterwards. So a client that gets 57P01 knows that its request had no effect. Those that arrive
//!    in its last moments each get that as their answer.
//! 6. The long requests of all roles that ask for too much together get half of the threads.
//!    So does a flood of logins, but no login waits behind such a request. (`throttle`)
//! 7. Logins and refusals make the log grow only by short lines, and at a bounded rate. (`audit`)
//! 8. Nothing is run after an answer of 08007, which the call that got it could still overtake. The connection
//!    is closed as in a drain.
//! 9. Only a role with the right `REPLICATION` is sent the feed, and for at most a second after it has lost that. (`replication`)
//! 10. No message leaves out of turn. One that would is a bug, and closes its connection with 08007. (`turns`)
//! 11. The port by which a client has come decides only whether it may log in, and where it is sent changes only speed:
//!     a cancel request works at any port of any instance.
//! 12. Only a listed proxy is believed about its client's address. (`proxy`)

#![recursion_limit = "256"] // A connection's future nests those of all the layers below.

mod audit;
mod calls;
mod connection;
mod decode;
mod encode;
mod guesses;
mod login;
mod proxy;
mod replication;
mod scram;
mod server;
mod socket;
mod throttle;
mod tls;
mod turns;

use std::time::Duration;

pub use server::{Config, Failure, Gauges, Server};
pub use tls::{Tls, TlsError};

#[derive(Clone, Debug)]
pub struct Settings {
    /// Of clients that have logged in. One more gets 53300. So does a role, the administrator
    /// apart, that already holds as many as are free: no role can take them all.
    pub connections_max: usize,
    /// Of clients that have not yet. One more closes the oldest from the host that has the most.
    pub logins_max: usize,
    pub login_timeout: Duration,
    /// How long a client may take to read results, or to send the rest of a copy or a large message.
    pub stall_timeout: Duration,
    /// How long a client that has been told to go is given to notice. To close a socket with unread
    /// requests in it would reset the connection, and might keep the reason from the client.
    pub farewell: Duration,
    pub message_bytes_max: usize,
    /// A longer message is large. A batch of eight times as much is run in parts, as an interactive transaction.
    pub batch_bytes_max: usize,
    /// For all the messages of one user above `batch_bytes_max` that are being received or run.
    pub large_messages_bytes_max: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            connections_max: 10_000,
            logins_max: 4096,
            login_timeout: Duration::from_secs(30),
            stall_timeout: Duration::from_secs(300),
            farewell: Duration::from_millis(250),
            message_bytes_max: 40 << 20,
            batch_bytes_max: 128 << 10,
            large_messages_bytes_max: 160 << 20,
        }
    }
}
