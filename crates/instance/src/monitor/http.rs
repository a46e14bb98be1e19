//! As much of HTTP as a scraper and a load balancer need: one GET or HEAD on each connection.
//!
//! A caller can cost at most a place in the lobby, one buffer and a few seconds, and the metrics
//! are worked out a few times a second however often they are asked for.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::{Instant, Listener, Runtime, Stream};
use conclave_transport::Lobby;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Mutex;

use crate::config::Address;

const REQUEST_BYTES_MAX: usize = 8 << 10;
const HEADERS_MAX: usize = 64;

/// For the whole exchange.
const PATIENCE: Duration = Duration::from_secs(5);
const METRICS_LIFETIME: Duration = Duration::from_millis(200);
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

/// The process that is being watched.
pub(super) trait Subject: Send + Sync + 'static {
    /// The reason if it is not.
    fn is_ready(&self) -> Result<(), String>;

    fn is_hub(&self) -> bool {
        false
    }

    fn metrics(&self) -> impl Future<Output = String> + Send;
}

/// Listens at `address`, for as long as `runtime`'s scope lasts.
pub(super) fn serve(runtime: &Runtime, address: &Address, subject: impl Subject) -> io::Result<()> {
    let runtime = runtime.dedicated("monitor");
    let listener = runtime.listen(&address.to_string())?;
    let (lobby, metrics) = Default::default();
    let server = Arc::new(Server { runtime: runtime.clone(), subject, lobby, metrics });
    runtime.spawn(server.accept_all(listener));
    Ok(())
}

struct Server<S> {
    runtime: Runtime,
    subject: S,
    /// Nobody ever proves who they are here, so each caller stays in it to the end.
    lobby: Lobby,
    metrics: Mutex<Option<(Instant, Arc<str>)>>,
}

#[derive(Debug, PartialEq)]
enum Request {
    Get { path: String, wants_body: bool },
    Refused(&'static str),
}

impl<S: Subject> Server<S> {
    async fn accept_all(self: Arc<Self>, listener: Listener) {
        loop {
            let Ok((stream, peer)) = listener.accept().await else {
                self.runtime.sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let server = self.clone();
            self.runtime.spawn(async move {
                let exchange = async { Ok(server.exchange(stream).await?) };
                let _ = server.runtime.timeout(PATIENCE, server.lobby.admit(&peer, exchange)).await;
            });
        }
    }

    async fn exchange(&self, mut stream: Stream) -> io::Result<()> {
        let (status, body, wants_body) = match receive(&mut stream).await? {
            Request::Refused(status) => (status, Arc::default(), true),
            Request::Get { path, wants_body } => {
                let (status, body) = self.answer(&path).await;
                (status, body, wants_body)
            }
        };
        let head = format!(
            "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n\
             Content-Length: {}\r\nConnection: close\r\n\r\n",
            body.len()
        );
        stream.write_all(head.as_bytes()).await?;
        stream.write_all(if wants_body { body.as_bytes() } else { &[] }).await?;
        stream.shutdown().await
    }

    async fn answer(&self, path: &str) -> (&'static str, Arc<str>) {
        match path {
            "/metrics" => ("200 OK", self.recent_metrics().await),
            "/ready" | "/hub" => match self.subject.is_ready() {
                Ok(()) if path == "/hub" && !self.subject.is_hub() => {
                    ("503 Service Unavailable", "not the hub\n".into())
                }
                Ok(()) => ("200 OK", "ready\n".into()),
                Err(why) => ("503 Service Unavailable", format!("{why}\n").into()),
            },
            _ => ("404 Not Found", "There are /metrics, /ready and /hub.\n".into()),
        }
    }

    async fn recent_metrics(&self) -> Arc<str> {
        let mut last = self.metrics.lock().await;
        match &*last {
            Some((made, text)) if self.runtime.now() - *made < METRICS_LIFETIME => text.clone(),
            _ => {
                let text = self.subject.metrics().await.into();
                last.insert((self.runtime.now(), text)).1.clone()
            }
        }
    }
}

async fn receive(stream: &mut Stream) -> io::Result<Request> {
    let (mut buffer, mut filled) = (vec![0; REQUEST_BYTES_MAX], 0);
    while filled < buffer.len() {
        match stream.read(&mut buffer[filled..]).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => filled += count,
        }
        if let Some(request) = parse(&buffer[..filled]) {
            return Ok(request);
        }
    }
    Ok(Request::Refused("431 Request Header Fields Too Large"))
}

/// Returns nothing if more is to come.
fn parse(bytes: &[u8]) -> Option<Request> {
    let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
    let mut request = httparse::Request::new(&mut headers);
    match (request.parse(bytes), request.method, request.path) {
        (Ok(httparse::Status::Partial), ..) => None,
        (Ok(_), Some(method @ ("GET" | "HEAD")), Some(target)) => {
            let path = target.split_once('?').map_or(target, |(path, _)| path).to_owned();
            Some(Request::Get { path, wants_body: method == "GET" })
        }
        (Ok(_), ..) => Some(Request::Refused("405 Method Not Allowed")),
        (Err(_), ..) => Some(Request::Refused("400 Bad Request")),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use conclave_simulator::simulate;

    use super::*;

    const ADDRESS: &str = "watched:80";

    #[derive(Default)]
    struct Counting(AtomicU32);

    impl Subject for Counting {
        fn is_ready(&self) -> Result<(), String> {
            Err("joining".into())
        }

        async fn metrics(&self) -> String {
            self.0.fetch_add(1, Ordering::Relaxed).to_string()
        }
    }

    async fn ask(runtime: &Runtime, request: &[u8]) -> String {
        let (mut stream, mut answer) = (runtime.connect(ADDRESS).await.unwrap(), String::new());
        stream.write_all(request).await.unwrap();
        let _ = stream.read_to_string(&mut answer).await;
        answer
    }

    #[test]
    fn hostile_callers_are_refused_or_dropped_and_keep_nobody_out() {
        simulate(0..2, |world| async move {
            world.process("watched").start(|runtime| async move {
                let address = ADDRESS.to_owned().try_into().unwrap();
                serve(&runtime, &address, Counting::default()).unwrap();
                std::future::pending().await
            });
            world.sleep(Duration::from_secs(1)).await;
            let runtime = world.runtime();
            let connect = |_| async { runtime.connect(ADDRESS).await.unwrap() };
            let mut idlers = futures::future::join_all((0..1500).map(connect)).await;

            let answer = ask(&runtime, b"GET /ready?now HTTP/1.0\r\n\r\n").await;
            assert!(answer.starts_with("HTTP/1.1 503") && answer.ends_with("\r\n\r\njoining\n"));
            let scrapes = (0..50).map(|_| ask(&runtime, b"GET /metrics HTTP/1.1\r\n\r\n"));
            for answer in futures::future::join_all(scrapes).await {
                let (_, times_made) = answer.rsplit_once('\n').unwrap();
                assert!(times_made.parse::<u32>().unwrap() < 5, "{answer}");
            }
            let mut endless = b"GET / HTTP/1.1\r\nCookie: ".to_vec();
            endless.resize(REQUEST_BYTES_MAX, b'a');
            for (request, status) in [
                (&b"HEAD /metrics HTTP/1.1\r\n\r\n"[..], "200"),
                (b"GET /../secrets HTTP/1.1\r\n\r\n", "404"),
                (b"POST /ready HTTP/1.1\r\n\r\n", "405"),
                (b"\x16\x03\x01", "400"),
                (&endless, "431"),
            ] {
                let answer = ask(&runtime, request).await;
                assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{answer}");
            }

            for idler in &mut idlers {
                let read = world.within(2 * PATIENCE, idler.read(&mut [0])).await;
                assert!(!matches!(read, Ok(1)));
            }
        });
    }

    #[test]
    fn fuzz_requests() {
        let sound = b"GET /metrics?a=b HTTP/1.1\r\nHost: db1\r\nAccept: */*\r\n\r\n";
        conclave_simulator::fuzz("HTTP requests", &[sound], |input| {
            matches!(parse(input)?, Request::Get { .. }).then(|| input.to_vec())
        });
    }
}
