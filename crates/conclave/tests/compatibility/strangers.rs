//! Nothing that comes from one who lacks the secrets stops a process, at any port.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Mutex;
use std::time::Duration;

use conclave_testbed::Testbed;
use conclave_transport::PROTOCOL_VERSION;

use crate::peer::{Peer, message, query, untagged};
use crate::security::{doors, log_in_as_bank, succeed};
use crate::start_cluster;

const MINUTE: Duration = Duration::from_secs(60);
/// No answer with a certificate is shorter.
const CERTIFICATE_BYTES: usize = 300;

/// That of TLS 1.3, with X25519 and P-384. The server goes as far as its signature for it.
fn client_hello() -> Vec<u8> {
    let extensions = b"\0\x2b\0\x03\x02\x03\x04\0\x0a\0\x04\0\x02\0\x1d\0\x0d\0\x04\0\x02\x05\x03\0\x33\0\x26\0\x24\0\x1d\0\x20";
    let head = b"\x16\x03\x01\0\x70\x01\0\0\x6c\x03\x03";
    [&head[..], &[7; 32], b"\0\0\x02\x13\x01\x01\0\0\x41", extensions, &[9; 32]].concat()
}

/// For each port, the longest conversations that need no secret, and a little more.
fn conversations(cluster: &Testbed, tls: bool) -> Vec<(String, Vec<u8>)> {
    let (config, mut all) = (&cluster.deployment().config, Vec::new());
    for (address, purpose) in doors(cluster) {
        let (version, id) = (PROTOCOL_VERSION.to_le_bytes(), config.id.0.to_le_bytes());
        let rest = if tls { client_hello() } else { [&[1; 72][..], b"\x01\0\0\0\0"].concat() };
        let parts = [b"CONCLAVE", &version[..], &[purpose as u8, tls.into()], &id, &[1; 16], &rest];
        all.push((address, parts.concat()));
    }
    for monitor in [&config.instances[0].monitor, &config.disks[0].monitor] {
        let request = b"GET /metrics?a HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n";
        all.push((monitor.as_ref().unwrap().to_string(), request.to_vec()));
    }
    let login = [
        untagged(b"\0\x03\0\x01user\0bank\0_pq_.a\0\0replication\0database\0options\0-c a=b\0\0"),
        message(b'p', b"SCRAM-SHA-256\0\0\0\0\x09n,,n=,r=a"),
        message(b'p', b"c=biws,r=a,p=AAAA"),
        query("select 1"),
    ];
    let cancel = untagged(b"\x04\xd2\x16\x2e\0\x98\x96\x81\0\0\0\0");
    let encrypt = [untagged(b"\x04\xd2\x16\x30"), untagged(b"\x04\xd2\x16\x2f"), client_hello()];
    let sql = cluster.sql_address(1).to_string();
    all.extend([login.concat(), cancel, encrypt.concat()].map(|it| (sql.clone(), it)));
    all
}

/// It is cut short at each byte, and each byte is changed in three ways.
fn variants(sound: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..sound.len()).flat_map(|at| {
        let with = |byte| [&sound[..at], &[byte], &sound[at + 1..]].concat();
        [sound[..at].to_vec(), with(0), with(0xFF), with(sound[at].wrapping_add(1))]
    })
}

/// Returns the answer, once the server has hung up. It signs nothing for one who has gone, so it gets that much `patience`.
fn say(address: &str, bytes: &[u8], patience: Duration) -> Vec<u8> {
    let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), Vec::new());
    stream.set_read_timeout(Some(MINUTE)).unwrap();
    // The SQL port takes no TLS before it has agreed to that.
    let is_asking = bytes.starts_with(b"\0\0\0\x08\x04\xd2\x16\x30\0\0\0\x08\x04\xd2\x16\x2f");
    let (requests, rest) = bytes.split_at(if is_asking { 16 } else { 0 });
    if is_asking {
        answer.resize(2, 0);
        stream.write_all(requests).and_then(|()| stream.read_exact(&mut answer)).unwrap();
    }
    _ = stream.write_all(rest);
    stream.set_read_timeout(Some(patience)).unwrap();
    _ = (&stream).take(CERTIFICATE_BYTES as u64).read_to_end(&mut answer);
    stream.set_read_timeout(Some(MINUTE)).unwrap();
    _ = stream.shutdown(Shutdown::Write);
    let end = stream.read_to_end(&mut answer).map_err(|it| it.kind());
    assert_ne!(end, Err(std::io::ErrorKind::WouldBlock), "{address} kept {}", bytes.escape_ascii());
    answer
}

fn withstand_strangers(cluster: &Testbed, tls: bool) {
    let lives = || Vec::from_iter(cluster.status().instances.iter().map(|it| it.incarnation));
    let (before, patience) = (lives(), Duration::from_millis(if tls { 1500 } else { 1 }));
    std::thread::scope(|scope| {
        for (address, sound) in conversations(cluster, tls) {
            scope.spawn(move || {
                if tls && sound.ends_with(&client_hello()) {
                    assert!(say(&address, &sound, MINUTE).len() >= CERTIFICATE_BYTES, "{address}");
                }
                // Side by side, since wrong passwords are answered slowly until too many wait.
                let (variants, address) = (Mutex::new(variants(&sound)), &address);
                let next = || variants.lock().unwrap().next();
                let talk =
                    || std::iter::from_fn(next).for_each(|it| drop(say(address, &it, patience)));
                std::thread::scope(|scope| (0..24).for_each(|_| drop(scope.spawn(talk))));
                say(address, &[sound.clone(), vec![0xFF; 1 << 20]].concat(), patience);
            });
        }
    });
    cluster.assert_no_crash();
    cluster.await_all_serving();
    assert_eq!(lives(), before);
}

#[test]
fn no_strangers_bytes_stop_a_process() {
    let cluster = start_cluster(false);
    succeed(&mut Peer::log_in(&cluster, 1), "create user bank password 'secret'");
    withstand_strangers(&cluster, false);
    succeed(&mut log_in_as_bank(&cluster, 2), "select 1");
}

#[test]
fn no_strangers_bytes_stop_a_process_that_uses_tls() {
    withstand_strangers(&start_cluster(true), true);
}
