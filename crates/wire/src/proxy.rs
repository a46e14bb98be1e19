//! The PROXY protocol, by which a load balancer says whose connection it passes on.
//!
//! Nothing is guessed: a listed address must send a header. Otherwise a client behind a balancer that sends none could write its own.
//! From any other address a header is just an invalid startup packet.

use std::net::SocketAddr;
use std::sync::Arc;

use conclave_runtime::{Runtime, Stream};
use conclave_value::{SqlError, SqlState};
use ipnet::IpNet;
use ppp::{v1, v2};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::server::Shared;
use crate::socket::{End, Socket};
use crate::tls::Link;

/// No header is shorter, and no first message of a client.
const START_BYTES: usize = 8;
const TEXT_BYTES_MAX: usize = 107;
const BINARY_HEAD_BYTES: usize = 16;
/// Its extensions may hold a client's certificate.
const BINARY_BYTES_MAX: usize = 8 << 10;

/// The stream after any header, and the address of its client.
pub(crate) async fn find_client(
    runtime: &Runtime,
    shared: &Arc<Shared>,
    mut stream: Stream,
    peer: String,
) -> Option<(Stream, String)> {
    if !is_listed(&shared.proxies, &peer) {
        return Some((stream, peer));
    }
    let reading = async {
        match read_header(&mut stream).await {
            Ok(client) => Some((stream, client.map_or(peer.clone(), |it| it.to_string()))),
            Err(end) => {
                // Drivers do not show an error that comes before TLS.
                if matches!(end, End::Fatal(_)) && shared.lobby.may_complain(runtime.now()) {
                    tracing::warn!(peer, "a listed proxy has sent no valid PROXY header");
                }
                Socket::new(runtime.clone(), shared.clone(), Link::Plain(stream)).close(&end).await;
                None
            }
        }
    };
    let reading = async { Ok(runtime.timeout(shared.settings.login_timeout, reading).await) };
    shared.lobby.admit(&peer, reading).await.ok()?.ok()?
}

fn is_listed(proxies: &[IpNet], peer: &str) -> bool {
    let is_among =
        |peer: SocketAddr| proxies.iter().any(|it| it.contains(&peer.ip().to_canonical()));
    peer.parse().is_ok_and(is_among)
}

/// Reads nothing beyond it. It names no client if the connection is the proxy's own, or not one of TCP.
async fn read_header(stream: &mut (impl AsyncRead + Unpin)) -> Result<Option<SocketAddr>, End> {
    let invalid = || {
        let message = "this address is listed as a proxy, but has sent no valid PROXY header";
        SqlError::new(SqlState::PROTOCOL_VIOLATION, message)
            .with_hint("Have it send one, or take it out of `proxies` in cluster.toml.")
    };
    let mut header = Vec::new();
    read_up_to(START_BYTES, stream, &mut header).await?;
    if v2::PROTOCOL_PREFIX.starts_with(&header) {
        read_up_to(BINARY_HEAD_BYTES, stream, &mut header).await?;
        let rest = header.last_chunk().copied().map_or(0, u16::from_be_bytes);
        let length =
            Some(BINARY_HEAD_BYTES + usize::from(rest)).filter(|&it| it <= BINARY_BYTES_MAX);
        read_up_to(length.ok_or_else(invalid)?, stream, &mut header).await?;
        let header = v2::Header::try_from(&header[..]).map_err(|_| invalid())?;
        return Ok(match header.addresses {
            _ if header.command == v2::Command::Local => None,
            v2::Addresses::IPv4(it) => Some((it.source_address, it.source_port).into()),
            v2::Addresses::IPv6(it) => {
                Some((it.source_address.to_canonical(), it.source_port).into())
            }
            _ => None,
        });
    }
    while header.starts_with(b"PROXY ")
        && !header.ends_with(b"\r\n")
        && header.len() < TEXT_BYTES_MAX
    {
        header.push(stream.read_u8().await?);
    }
    let text = str::from_utf8(&header).ok().filter(|it| it.is_ascii() && it.ends_with("\r\n"));
    let parsed =
        text.and_then(|it| v1::Header::try_from(it).ok().filter(|header| header.header == it));
    Ok(match parsed.ok_or_else(invalid)?.addresses {
        v1::Addresses::Tcp4(it) => Some((it.source_address, it.source_port).into()),
        v1::Addresses::Tcp6(it) => Some((it.source_address.to_canonical(), it.source_port).into()),
        v1::Addresses::Unknown => None,
    })
}

async fn read_up_to(
    length: usize,
    stream: &mut (impl AsyncRead + Unpin),
    bytes: &mut Vec<u8>,
) -> std::io::Result<usize> {
    let start = bytes.len();
    bytes.resize(length, 0);
    stream.read_exact(&mut bytes[start..]).await
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const TEXT: &[u8] = b"PROXY TCP6 2001:db8::7 2001:db8::1 4000 5432\r\n";
    const BINARY: &[u8] =
        b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\x0a\0\0\x07\x0a\0\0\x01\x0f\xa0\x15\x38";

    fn read(mut input: &[u8]) -> Option<(Option<String>, &[u8])> {
        let client = read_header(&mut input).now_or_never()?.ok()?;
        Some((client.map(|it| it.to_string()), input))
    }

    #[test]
    fn a_header_names_the_client_and_takes_none_of_its_bytes() {
        let own = [&BINARY[..12], b"\x20", &BINARY[13..]].concat();
        for (header, client) in [
            (TEXT, Some("[2001:db8::7]:4000")),
            (BINARY, Some("10.0.0.7:4000")),
            (b"PROXY UNKNOWN\r\n", None),
            (&own, None),
        ] {
            assert_eq!(
                read(&[header, b"rest"].concat()),
                Some((client.map(String::from), &b"rest"[..]))
            );
        }
    }

    #[test]
    fn a_missing_malformed_or_endless_header_is_refused() {
        let asks_for_tls = vec![0, 0, 0, 8, 4, 210, 22, 47];
        let huge = [&BINARY[..14], &[0xff; 70_000]].concat();
        let endless = [&b"PROXY UNKNOWN "[..], &[b'x'; 200], b"\r\n"].concat();
        for input in [asks_for_tls, huge, endless, b"PROXY TCP4 lb db 1 2\r\n".to_vec()] {
            assert!(matches!(
                read_header(&mut &input[..]).now_or_never(),
                Some(Err(End::Fatal(_)))
            ));
        }
    }

    #[test]
    fn only_listed_addresses_are_proxies() {
        let proxies = ["10.1.0.0/24".parse().unwrap()];
        let peers = ["10.1.0.9:1", "[::ffff:10.1.0.9]:1", "10.1.1.9:1", "balancer:1"];
        assert_eq!(peers.map(|peer| is_listed(&proxies, peer)), [true, true, false, false]);
    }

    #[test]
    fn fuzz_proxy_headers() {
        conclave_simulator::fuzz("PROXY headers", &[TEXT, BINARY], |input| {
            read(input).map(|_| input.to_vec())
        });
    }
}
