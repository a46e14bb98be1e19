//! Reliable, ordered messages and calls between the members of a cluster.
//!
//! Each member has one [`Mesh`] for life. Between two members, each [`Channel`] is a *link* with a
//! connection of its own, made when it is first needed, so bulk traffic never delays urgent traffic.
//! Whatever is queued on a link while its last write is under way leaves as one *batch*.
//!
//! # Invariants
//!
//! 1. On each link, what is delivered is a prefix of what was sent: in order, with nothing missing
//!    and nothing twice. Batches are numbered and kept until acknowledged; a new connection starts
//!    by sending the kept ones again, and the receiver skips those it has had.
//! 2. While both ends are members, everything sent is delivered in the end, or else one of them
//!    reports the other in [`Mesh::broken_links`], and the cluster must evict one of the two. So the
//!    layers above never time out or resend: they wait for an answer or a change of membership.
//! 3. Once [`Mesh::set_members`] has returned, no handler is running or will run for a member that
//!    it removed. Handlers run under a lock of their link, which removal takes.
//! 4. Traffic with a member that has not been heard of here waits, rather than being dropped, since
//!    members learn of each other at different times.
//! 5. A full link slows its senders, and is never reported broken for that. Sending cannot wait, so
//!    it is the causes of sending that do: what arrives on a full link is held back from its
//!    handlers, which would answer it, and new work waits for [`Mesh::uncongested`]. A link is read
//!    however full it is, and only so much is held back, so two ends cannot wait for each other.
//! 6. No length is refused. The parts of a long message follow each other on their link, and a
//!    handler sees only the whole. It is for the layers above to bound what they hold in memory.

mod batch;
mod connection;
mod delivery;
mod link;
mod pacing;
mod probe;
mod roster;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use conclave_runtime::{Listener, Runtime, Watched};
use conclave_transport::Credentials;
use conclave_types::{HashMap, Member};
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use batch::Kind;
use delivery::Handlers;
pub use delivery::Messages;
use link::{Congestion, Link};
pub use probe::{answer_probes, probe};
pub use roster::Peer;
use roster::Roster;

/// The longest message, request or reply that travels in one batch. A longer one goes in parts.
pub const MESSAGE_BYTES_MAX: usize = 32 << 20;

/// A stream of messages with its own order, connections and handlers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Channel {
    Cluster,
    Storage,
    Redo,
    Pages,
    Recovery,
    Tree,
    Transaction,
    Forward,
    Placement,
    Backup,
    RedoCheck,
    Runs,
    Growth,
    Sessions,
    Lookups,
    Witness,
    Locks,
    Sequences,
    Stream,
    Standby,
    Feed,
}

/// The other end of a call, or this end, is no longer a member. The call may or may not have run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("one end of the call has left the cluster")]
pub struct Gone;

#[derive(Clone, Debug)]
pub struct Settings {
    /// A batch takes no further messages once it is this long.
    pub batch_bytes: usize,
    /// [`Mesh::room`] waits while a link has this much unsent. A receiver also acknowledges at once
    /// after this much.
    pub window_bytes: usize,
    /// A link is full from this much unsent until half of it has left. A receiver keeps at most as much
    /// back from its handlers.
    pub queue_limit_bytes: usize,
    /// How long an acknowledgement waits for a message to ride on. Stalls are timed in these ticks,
    /// so that a pause of this process does not count against its peers.
    pub tick: Duration,
    /// A connection that gets nothing acknowledged for this long is replaced.
    pub reconnect_after: Duration,
    /// A link that gets nothing acknowledged for this long is reported broken.
    pub broken_after: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            batch_bytes: 128 << 10,
            window_bytes: 1 << 20,
            queue_limit_bytes: 32 << 20,
            tick: Duration::from_millis(50),
            reconnect_after: Duration::from_secs(1),
            broken_after: Duration::from_secs(10),
        }
    }
}

/// One member's links to all the others, and to itself. Cheap to clone.
#[derive(Clone)]
pub struct Mesh(Arc<Shared>);

struct Shared {
    runtime: Runtime,
    credentials: Credentials,
    me: Member,
    settings: Settings,
    roster: Watched<Roster>,
    /// Replaced only under the roster's lock, and read without any.
    links: ArcSwap<HashMap<(Member, Channel), Arc<Link>>>,
    /// Likewise.
    handlers: ArcSwap<HashMap<Channel, Handlers>>,
    congestion: Arc<Congestion>,
    /// How many other members there are.
    peers: AtomicUsize,
}

impl Mesh {
    /// A mesh that knows only of `me`. It closes when the scope of `runtime` is dropped.
    pub fn new(runtime: Runtime, credentials: Credentials, me: Member, settings: Settings) -> Self {
        let roster = Watched::new(Roster::new(me));
        let (links, handlers, congestion, peers) = Default::default();
        let shared = Shared {
            runtime,
            credentials,
            me,
            settings,
            roster,
            links,
            handlers,
            congestion,
            peers,
        };
        let mesh = Self(Arc::new(shared));
        let closer = CloseOnDrop(mesh.clone());
        mesh.0.runtime.spawn(async move {
            let closer = closer;
            closer.0.closed().await;
        });
        mesh
    }

    pub fn me(&self) -> Member {
        self.0.me
    }

    /// Takes connections from other members until the mesh closes. The listener may be kept for
    /// this node's next life.
    pub fn listen(&self, listener: impl Into<Arc<Listener>>) {
        self.spawn_until_closed(connection::listen(self.clone(), listener.into()));
    }

    /// Tells the mesh of the latest life of each node. A life known before and missing now is gone.
    /// If that is so of this one, the mesh closes.
    ///
    /// Waits for running handlers, so call it neither from one nor under a lock that one takes.
    pub fn set_members(&self, peers: &[Peer]) {
        let others = peers.iter().filter(|peer| peer.present && peer.member != self.0.me);
        self.0.peers.store(others.count(), Ordering::Relaxed);
        self.change_roster(|roster| roster.update(peers));
    }

    /// Ends every link, fails every call and drops the handlers. It waits as `set_members` does.
    pub fn close(&self) {
        self.change_roster(Roster::close);
    }

    /// The members with which a link has long made no progress, in order.
    pub fn broken_links(&self) -> Vec<Member> {
        let links = self.0.links.load();
        let broken = links.values().filter(|link| link.is_broken());
        let mut members: Vec<Member> = broken.map(|link| link.peer).collect();
        members.sort_unstable();
        members.dedup();
        members
    }

    /// The peer of each link that is making no progress, and for how long, in no order.
    pub fn stalls(&self) -> Vec<(Member, Duration)> {
        let links = self.0.links.load();
        let stalls = links.values().map(|link| (link.peer, link.stall.get()));
        stalls.filter(|(_, stall)| !stall.is_zero()).collect()
    }

    /// Queues the message that `fill` appends to a buffer. It never waits, and never runs a handler,
    /// so it may be called under any lock. `fill` must not itself use the mesh, and is not called
    /// if `to` is gone.
    pub fn send(&self, to: Member, channel: Channel, fill: impl FnOnce(&mut Vec<u8>)) {
        self.with_link(to, channel, |link| link.push(Kind::Message, fill));
    }

    /// Queues a request at once, in order with the link's messages, and waits for the reply.
    pub fn call(
        &self,
        to: Member,
        channel: Channel,
        request: &[u8],
    ) -> impl Future<Output = Result<Bytes, Gone>> + use<> {
        let reply = self.with_link(to, channel, |link| link.call(request)).flatten();
        async move { reply.ok_or(Gone)?.await.map_err(|_| Gone) }
    }

    /// Waits until little is unsent on a link. Whoever sends without bound must call this in between.
    pub async fn room(&self, to: Member, channel: Channel) {
        if let Some(link) = self.with_link(to, channel, Arc::clone) {
            link.room().await;
        }
    }

    /// Whether some link is full. It costs one load, so every request may ask.
    pub fn is_congested(&self) -> bool {
        self.0.congestion.has_full_links()
    }

    /// Waits until no link is full. For whoever begins work that may send to anyone.
    pub async fn uncongested(&self) {
        self.0.congestion.relief().await;
    }

    /// Sets the handler of a channel's messages. Those that came earlier have been kept for it.
    ///
    /// It runs on the task that reads the link, so it must be quick. Messages from different
    /// members may be handled at the same time. It may send.
    pub fn serve(&self, channel: Channel, handler: impl Fn(Member, &[u8]) + Send + Sync + 'static) {
        self.serve_together(channel, move |from, all| all.for_each(|it| handler(from, it)));
    }

    /// The same for a handler that gains by getting those together which have arrived together. It must take them all.
    pub fn serve_together(
        &self,
        channel: Channel,
        handler: impl Fn(Member, Messages) + Send + Sync + 'static,
    ) {
        self.install(channel, &Handlers { messages: Some(Arc::new(handler)), calls: None });
    }

    /// Sets the handler of a channel's calls. It is called as a message handler is; the future
    /// that it returns then runs as a task, to its end even if the caller leaves the cluster.
    pub fn serve_calls<F>(
        &self,
        channel: Channel,
        handler: impl Fn(Member, Bytes) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Vec<u8>> + Send + 'static,
    {
        let boxing = move |from, request| handler(from, request).boxed();
        self.install(channel, &Handlers { messages: None, calls: Some(Arc::new(boxing)) });
    }

    fn install(&self, channel: Channel, new: &Handlers) {
        self.0.roster.read(|roster| {
            if !roster.is_closed() {
                let mut handlers = HashMap::clone(&self.0.handlers.load());
                handlers.entry(channel).or_default().add(new);
                self.0.handlers.store(Arc::new(handlers));
            }
        });
        let mesh = self.clone();
        self.0.runtime.spawn(async move {
            let links = mesh.0.links.load_full();
            links
                .values()
                .filter(|link| link.channel == channel)
                .for_each(|link| delivery::deliver_kept(&mesh, link));
        });
    }

    /// Applies `action` to a link, which is made if need be, unless `peer` is gone.
    fn with_link<R>(
        &self,
        peer: Member,
        channel: Channel,
        action: impl FnOnce(&Arc<Link>) -> R,
    ) -> Option<R> {
        match self.0.links.load().get(&(peer, channel)) {
            Some(link) => Some(action(link)),
            None => self.open_link(peer, channel).as_ref().map(action),
        }
    }

    fn open_link(&self, peer: Member, channel: Channel) -> Option<Arc<Link>> {
        let mut is_new = false;
        let link = self.0.roster.read(|roster| {
            if roster.is_gone(peer) {
                return None;
            }
            let mut links = HashMap::clone(&self.0.links.load());
            let link = links.entry((peer, channel)).or_insert_with(|| {
                is_new = true;
                Arc::new(Link::new(
                    peer,
                    channel,
                    self.0.settings.clone(),
                    self.0.congestion.clone(),
                ))
            });
            let link = link.clone();
            self.0.links.store(Arc::new(links));
            Some(link)
        })?;
        if is_new {
            self.0.runtime.spawn(connection::maintain(self.clone(), link.clone()));
        }
        Some(link)
    }

    fn change_roster(&self, change: impl FnOnce(&mut Roster)) {
        // What is removed is dropped outside the lock, as a handler may own anything.
        let (gone, _handlers) = self.0.roster.update(|roster| {
            change(roster);
            let links = HashMap::clone(&self.0.links.load()).into_iter();
            let (gone, kept): (HashMap<_, _>, _) =
                links.partition(|((peer, _), _)| roster.is_gone(*peer));
            self.0.links.store(Arc::new(kept));
            (gone, roster.is_closed().then(|| self.0.handlers.swap(Arc::default())))
        });
        gone.values().for_each(|link| link.close());
    }

    async fn closed(&self) {
        self.0.roster.wait_for(|roster| roster.is_closed().then_some(())).await;
    }

    fn spawn_until_closed(&self, work: impl Future<Output = ()> + Send + 'static) {
        let mesh = self.clone();
        self.0.runtime.spawn(async move {
            tokio::select! {
                biased;
                () = mesh.closed() => {}
                () = work => {}
            }
        });
    }
}

/// Handlers hold the layers that hold the mesh, so it must close for any of them to be freed.
struct CloseOnDrop(Mesh);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}
