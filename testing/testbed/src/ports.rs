//! Ports for other people's servers, which must be told their port before they start.

use std::net::{TcpListener, UdpSocket};
use std::ops::Range;

/// Linux gives none of these to a connection, or to a listener on port 0.
const PORTS: Range<u16> = 20_000..30_000;

/// A free TCP port of 127.0.0.1, which no other test takes while this process lives.
pub fn claim_port() -> u16 {
    let claim = |&port: &u16| {
        // The claim is the UDP port of that number.
        let claim = UdpSocket::bind(("127.0.0.1", port));
        let is_free = claim.is_ok() && TcpListener::bind(("127.0.0.1", port)).is_ok();
        is_free.then(|| std::mem::forget(claim)).is_some()
    };
    // A server of a test that has just ended may still be there, so each begins elsewhere.
    let first = std::process::id() as usize * 16 % PORTS.len();
    PORTS.cycle().skip(first).take(PORTS.len()).find(claim).expect("a free port")
}
