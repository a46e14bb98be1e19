//! The real machine, through tokio.

#![expect(clippy::disallowed_methods, reason = "this is where real clocks and threads come from")]

mod alert;
mod demand;
mod device;
mod last_words;
mod poller;
mod pool;
mod run_queue;
mod threads;
mod trail;

use std::future::poll_fn;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::panic::AssertUnwindSafe;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::net::{TcpListener, TcpStream, lookup_host};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use self::poller::Poller;
use self::pool::Pool;
pub(crate) use self::pool::note_yield;
use self::trail::Trail;
use crate::host::{Acceptor, Host, LastWords};
use crate::network::{Socket, unpaced_socket};
use crate::{Bug, Device, Instant, Listener, Runtime, Sleep, Stream, ThreadUsage};

/// Room for thousands of clients that reconnect at once. The kernel may lower it.
const LISTEN_BACKLOG: u32 = 8192;

/// Parsing and planning recurse, so tasks get the stack of an ordinary main thread.
const STACK_BYTES: usize = 8 << 20;

/// A name lookup that hangs must not keep the process alive.
const SHUTDOWN_LIMIT: Duration = Duration::from_secs(1);

pub(crate) fn run<F: Future>(
    threads: usize,
    share: usize,
    main: impl FnOnce(Runtime) -> F,
) -> io::Result<F::Output> {
    let start = |handle: &Handle, pool| {
        let host = RealHost {
            handle: handle.clone(),
            pool,
            poller: Arc::default(),
            origin: std::time::Instant::now(),
            raw_origin: raw_clock(),
            threads: threads.max(1),
            bugs: bugs_from_environment(),
            trap: trap_from_environment(),
            trail: Trail::from_environment()?.map(Arc::new),
            thread_lease: None,
        };
        let scope = Runtime::over(Arc::new(host)).scope();
        io::Result::Ok(async move { main(scope.runtime()).await })
    };
    if threads > 1 {
        let pool = Pool::start(threads, share)?;
        let output = start(pool.handle(), Some(pool.clone())).map(|it| pool.handle().block_on(it));
        pool.close(SHUTDOWN_LIMIT);
        return output;
    }
    let executor = Builder::new_current_thread().enable_all().build()?;
    let output = executor.block_on(start(executor.handle(), None)?);
    executor.shutdown_timeout(SHUTDOWN_LIMIT);
    Ok(output)
}

fn raw_clock() -> Instant {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::MonotonicRaw);
    Instant::from_nanos(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

fn bugs_from_environment() -> Vec<String> {
    let names = std::env::var(Bug::VARIABLE).ok().filter(|_| Bug::CAN_BE_PLANTED);
    names.iter().flat_map(|names| names.split(',')).map(str::to_owned).collect()
}

fn trap_from_environment() -> Option<PathBuf> {
    let directory = std::env::var_os(crate::TRAPS_VARIABLE).filter(|_| Bug::CAN_BE_PLANTED)?;
    Some(Path::new(&directory).join(std::process::id().to_string()))
}

/// A dedicated thread runs until the last clone of its lease is dropped.
type ThreadLease = Option<Arc<oneshot::Sender<()>>>;

#[derive(Clone)]
#[repr(align(64))] // Keeps the hot reference count off the fields' cache lines.
struct RealHost {
    handle: Handle,
    /// Without it, there is one thread, and tokio runs the tasks.
    pool: Option<Arc<Pool>>,
    /// For that one thread.
    poller: Arc<Poller>,
    origin: std::time::Instant,
    raw_origin: Instant,
    threads: usize,
    bugs: Vec<String>,
    trap: Option<PathBuf>,
    trail: Option<Arc<Trail>>,
    thread_lease: ThreadLease,
}

impl RealHost {
    fn start(&self, mut task: BoxFuture<'static, ()>, is_urgent: bool) {
        let lease = self.thread_lease.clone();
        let task = async move {
            let task = poll_fn(|context| match lease {
                None => threads::polling(|| task.poll_unpin(context)),
                Some(_) => task.poll_unpin(context),
            });
            // Release builds abort on any panic. This makes the other builds agree.
            if AssertUnwindSafe(task).catch_unwind().await.is_err() {
                std::process::abort();
            }
            drop(lease);
        };
        match &self.pool {
            Some(pool) => pool.spawn(task, is_urgent),
            None => drop(self.handle.spawn(task)),
        }
    }

    /// Runs `future` so that the sockets it makes belong to this host's threads, whoever polls it.
    async fn entered<F: Future>(&self, future: F) -> F::Output {
        let mut future = pin!(future);
        poll_fn(|context| {
            let _entered = self.handle.enter();
            future.as_mut().poll(context)
        })
        .await
    }
}

impl Host for RealHost {
    fn now(&self) -> Instant {
        Instant::default() + self.origin.elapsed()
    }

    fn raw_now(&self) -> Instant {
        Instant::default() + (raw_clock() - self.raw_origin)
    }

    fn wall_clock(&self) -> SystemTime {
        SystemTime::now()
    }

    fn sleep_until(&self, deadline: Instant) -> Sleep {
        let _entered = self.handle.enter();
        let deadline = self.origin + Duration::from_nanos(deadline.as_nanos());
        let sleep = tokio::time::sleep_until(deadline.into());
        let lease = self.thread_lease.clone();
        Box::pin(async move {
            sleep.await;
            drop(lease);
        })
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.start(task, false);
    }

    fn spawn_urgent(&self, task: BoxFuture<'static, ()>) {
        self.start(task, true);
    }

    fn dedicated(self: Arc<Self>, name: &str) -> Arc<dyn Host> {
        let executor =
            Builder::new_current_thread().enable_all().build().expect("cannot make an event loop");
        let handle = executor.handle().clone();
        let (lease, released) = oneshot::channel();
        std::thread::Builder::new()
            .name(name.to_owned())
            .stack_size(STACK_BYTES)
            .spawn(move || last_words::with_room_for_signals(|| executor.block_on(released)))
            .expect("cannot start a thread");
        let thread_lease = Some(Arc::new(lease));
        Arc::new(Self {
            handle,
            pool: None,
            poller: Arc::default(),
            origin: self.origin,
            raw_origin: self.raw_origin,
            threads: 1,
            bugs: self.bugs.clone(),
            trap: self.trap.clone(),
            trail: self.trail.clone(),
            thread_lease,
        })
    }

    fn step_aside(&self, work: &mut dyn FnMut()) {
        match &self.pool {
            Some(pool) => pool.step_aside(work),
            None => work(),
        }
    }

    fn set_last_words(&self, words: LastWords) {
        // Without a pool there is no other thread to say them.
        if self.pool.is_some() {
            last_words::set(self.clone(), words);
        }
    }

    fn hurry(&self) {
        match &self.pool {
            Some(pool) => pool.hurry(),
            None => self.poller.hurry(&self.handle),
        }
    }

    fn add_thread(&self) {
        self.pool.iter().for_each(Pool::add_thread);
    }

    fn stay_alert(&self, threads: usize) {
        self.pool.iter().for_each(|pool| pool.stay_alert(threads));
    }

    fn parallelism(&self) -> usize {
        self.threads
    }

    fn thread_usage(&self) -> ThreadUsage {
        threads::usage()
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(self.entered(dial(address)))
    }

    fn listen(&self, address: &str) -> io::Result<Listener> {
        let _entered = self.handle.enter();
        let address = address_to_bind(address)?;
        let socket = unpaced_socket(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        let address = listener.local_addr()?.to_string();
        let acceptor = TcpAcceptor {
            listener,
            handle: self.handle.clone(),
            _lease: self.thread_lease.clone(),
        };
        Ok(Listener::new(address, Box::new(acceptor)))
    }

    fn adopt(&self, stream: Stream) -> io::Result<Stream> {
        let Socket::Tcp(socket) = stream.0 else { return Ok(stream) };
        let socket = socket.into_std()?;
        let _entered = self.handle.enter();
        Ok(Stream(Socket::Tcp(TcpStream::from_std(socket)?)))
    }

    fn open_device<'a>(
        &'a self,
        path: &'a Path,
        create_size: Option<u64>,
    ) -> BoxFuture<'a, io::Result<Device>> {
        let (handle, path) = (self.handle.clone(), path.to_owned());
        let opening = self.handle.spawn_blocking(move || device::open(handle, &path, create_size));
        Box::pin(async move { opening.await? })
    }

    fn is_tested(&self) -> bool {
        self.trail.is_some() || self.trap.is_some()
    }

    fn probe(&self, name: &'static str) {
        if let Some(trail) = &self.trail {
            trail.note(name);
        }
        if let Some(trap) = &self.trap
            && std::fs::read_to_string(trap).is_ok_and(|wanted| wanted == name)
            && std::fs::remove_file(trap).is_ok()
        {
            loop {
                std::thread::park();
            }
        }
    }

    fn planted(&self, bug: Bug) -> bool {
        self.bugs.iter().any(|name| name == bug.0)
    }
}

/// One of this machine's own IP addresses is taken at its word. A host name is not, because on its
/// own machine it often resolves to loopback; nor is an address that a router translates.
fn address_to_bind(address: &str) -> io::Result<SocketAddr> {
    let resolved = address
        .to_socket_addrs()?
        .min_by_key(SocketAddr::is_ipv6)
        .ok_or_else(|| unknown(address))?;
    let is_exact = address.parse::<SocketAddr>().is_ok() || address.starts_with("localhost:");
    if is_exact && UdpSocket::bind((resolved.ip(), 0)).is_ok() {
        return Ok(resolved);
    }
    let any = if resolved.is_ipv4() {
        Ipv4Addr::UNSPECIFIED.into()
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    };
    Ok(SocketAddr::new(any, resolved.port()))
}

fn unknown(address: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{address} has no address"))
}

/// Tries each of the host's addresses in turn.
async fn dial(address: &str) -> io::Result<Stream> {
    let mut failure = unknown(address);
    for resolved in lookup_host(address).await? {
        match async { unpaced_socket(resolved)?.connect(resolved).await }.await {
            Ok(socket) => return tuned(socket),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

fn tuned(socket: TcpStream) -> io::Result<Stream> {
    socket.set_nodelay(true)?;
    let stream = Stream(Socket::Tcp(socket));
    stream.set_keepalive(crate::Keepalive::default())?;
    Ok(stream)
}

struct TcpAcceptor {
    listener: TcpListener,
    handle: Handle,
    _lease: ThreadLease,
}

impl Acceptor for TcpAcceptor {
    fn poll_accept(&self, context: &mut Context<'_>) -> Poll<io::Result<(Stream, String)>> {
        let _entered = self.handle.enter();
        let (socket, peer) = ready!(self.listener.poll_accept(context))?;
        Poll::Ready(Ok((tuned(socket)?, peer.to_string())))
    }
}
