//! Each instance's redo log: group commit, sealing after a death, and parallel reading.
//!
//! Each node has one file, a *ring* of blocks, with a copy on each vote disk. Each of the node's lives writes
//! one *log* of opaque records there, beginning where the last life's ended, so a restart needs no new space.
//! When a life ends, the control node *seals* its log: it finds the end and writes it down. The log is
//! *retired* once recovery no longer needs it.
//!
//! | module | idea |
//! |---|---|
//! | `quorum` | when a write counts, and when it can be shown that it never did |
//! | `log`, `room`, `space`, `tail` | appending, and room in the ring |
//! | `writer`, `pacing`, `packing`, `backlog`, `queue`, `ahead` | group commit, to each vote disk at its own pace |
//! | `ring`, `block`, `frame`, `register`, `directory` | the file and its bytes |
//! | `dense` | packing rows into fewer bytes than zstd does |
//! | `registrar`, `seal`, `known_rings` | starting, sealing and retiring logs |
//! | `read`, `locate`, `source` | reading them |
//! | `repair`, `check` | giving a vote disk what it lacks |
//! | `whole` | finding out when it lacks nothing of any ring |
//! | `import` | a ring for the logs of an earlier release |
//!
//! # Invariants
//!
//! They hold while at most one failure group *lies*, by showing sound but earlier contents. Any number may be
//! away, blank or rotten.
//!
//! 1. **A position is reported durable only when a quorum has every block up to it:** all the online vote disks
//!    but those of one failure group, and three if so many are online. That is four of five, three of four, three
//!    of three, or two where there are only three vote slots. An answer is forgotten when its disk leaves.
//! 2. **A block of a log only ever has one content.** A write closes its last block, however empty, and each
//!    sector names its life and its block. So a block that passes its checks is right, on whichever
//!    copy it is found, and nothing left by an earlier lap or an earlier life can pass.
//! 3. **A sealed log holds every record that was reported durable, and a prefix of the others.** A copy *has* a
//!    block, *denies* it by a sound sector from before or by its reach (`ahead`), or *cannot tell*.
//!    The log ends only before a block that
//!    so many deny that it cannot have had a quorum. Otherwise sealing waits for the disks that are away, or
//!    fails. Each block names the view of its writer, which adds an empty one when the vote slots change.
//!    A vote slot that has just moved denies what both its disks do. Until it is first written, it denies all of later views.
//! 4. **Everyone learns the same end.** Only the control node seals, and only a member that has been
//!    fenced. It writes the last blocks and the directory to every online vote disk before it tells anyone an end,
//!    even one that it has only read. Its successor begins only when it too has been fenced.
//! 5. **Space is reused only after its release is durable,** by a cut or a retirement, and all writes to it have
//!    ended. A reader that is overtaken gets [`Error::Cut`], never other records.
//! 6. **An append cannot fail or wait.** Its [`Reservation`] covers the most blocks that the record
//!    could open. Sealing, reading, cutting and retiring take no space, so a full ring can be freed.
//! 7. **Only a log's owner writes its ring:** its writer, or its sealer. A filler goes only where that vote slot's answer
//!    has yet to count. One that was copied from another vote slot would turn one denial into two.
//! 8. **The directory and the cut mark go to every online vote disk,** and again when the vote slots change. They
//!    are believed only if so many deny a later version that none can have reached them all.
//! 9. **A vote slot counts only once every ring in the catalog is whole on it,** whether or not that has a writer. The control node
//!    sees to that, and alone says so (`whole`). A block that cannot be given to it is made needless by a checkpoint.

mod ahead;
mod backlog;
mod block;
mod check;
mod dense;
mod directory;
mod frame;
mod import;
mod known_rings;
mod locate;
mod log;
mod pacing;
mod packing;
mod queue;
mod quorum;
mod read;
mod register;
mod registrar;
mod repair;
mod ring;
mod room;
mod seal;
mod source;
mod space;
mod tail;
mod whole;
mod writer;

use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::{Evicted, LogEnd, Membership, View};
use conclave_runtime::Runtime;
use conclave_storage::DiskGroup;
use conclave_types::{Epoch, HashMap, Member, NodeId, number_type};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

pub use block::log_block_claim;
pub use check::Flaws;
pub use import::{RingImport, RingWrite};
use known_rings::KnownRings;
use locate::Reader;
use log::Log;
pub use log::Usage;
pub use read::{Chunk, Records};
pub use registrar::EndFound;
use registrar::Registrar;
use ring::Ring;
pub use ring::node_of_file;
pub use room::Reservation;
use source::Source;

number_type! {
    /// A position in one node's logs, in unpacked bytes since its first log began. A record is known
    /// by the position of its end. The default comes before every record, and is always durable.
    Lsn(u64)
}

/// The records of one log that lie wholly between two positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSpan {
    pub member: Member,
    pub start: Lsn,
    pub end: Lsn,
}

impl LogSpan {
    /// How the operator gives up all of a sealed log that cannot be read.
    fn name_to_give_up(&self) -> LogEnd {
        LogEnd::new(format!("{}-all", self.member), self.end.0)
    }
}

/// The whole of one log. What was cut or retired can still be read, until it is overwritten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    pub member: Member,
    /// Where the node's previous log ended, unless that is too long ago to be known.
    pub start: Lsn,
    /// Known once it is sealed.
    pub end: Option<Lsn>,
    /// All before this has been cut. `None` once it is retired.
    pub kept_from: Option<Lsn>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("this instance has been evicted from the cluster")]
    Evicted,
    #[error("a redo record of {bytes} bytes exceeds the limit of {limit}")]
    TooLarge { bytes: usize, limit: usize },
    #[error("that part of the redo log has been cut, and its space reused")]
    Cut,
    #[error("the redo log of node {node} is damaged: {detail}")]
    Corrupt { node: NodeId, detail: String },
    #[error(
        "the redo log of node {node} has format {format}, and this program knows only format {}",
        block::VERSION
    )]
    UnknownFormat { node: NodeId, format: u8 },
    #[error(transparent)]
    Storage(conclave_storage::Error),
}

impl From<Evicted> for Error {
    fn from(_: Evicted) -> Self {
        Self::Evicted
    }
}

impl From<conclave_storage::Error> for Error {
    fn from(error: conclave_storage::Error) -> Self {
        match error {
            conclave_storage::Error::Evicted => Self::Evicted,
            other => Self::Storage(other),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Settings {
    /// The size of a node's ring, fixed at its first start. At least 88 KiB.
    pub capacity_bytes: u64,
    /// The most that may be reserved or appended and not yet durable.
    pub buffer_bytes: u64,
    /// A write takes at most this much, and does not wait for more once it has it.
    pub write_bytes: usize,
    /// To each vote disk.
    pub writes_in_flight: usize,
    /// Under steady load, a write begins no sooner than this after the last.
    pub write_interval: Duration,
    /// All logs together begin no more writes than this in a second, unless those are full.
    pub shared_writes_per_second: u32,
    /// How far ahead of the log fillers are written.
    pub fillers_ahead_bytes: u64,
    /// How often a restarted node asks whether its earlier logs have been read, or retired.
    pub retirement_poll: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            capacity_bytes: 256 << 20,
            buffer_bytes: 128 << 20,
            write_bytes: 256 << 10,
            writes_in_flight: 12,
            write_interval: Duration::from_millis(1),
            shared_writes_per_second: 20_000,
            fillers_ahead_bytes: 64 << 20,
            retirement_poll: Duration::from_millis(100),
        }
    }
}

/// This member's own log, and its way to everyone else's. Cheap to clone.
#[derive(Clone)]
pub struct Redo(Arc<Shared>);

struct Shared {
    runtime: Runtime,
    membership: Membership,
    group: DiskGroup,
    log: Arc<Log>,
    registrar: Arc<Registrar>,
    known_rings: Arc<KnownRings>,
    /// Those opened for reading so far. By life, since a node's ring may be discarded and made anew.
    readers: Mutex<HashMap<Member, Arc<OnceCell<Reader>>>>,
}

impl Redo {
    /// Starts this member's log, making the node's ring if it has none. Every member must call this,
    /// once, since any of them may become the control node.
    pub async fn open(
        runtime: Runtime,
        membership: Membership,
        group: DiskGroup,
        settings: Settings,
    ) -> Result<Self, Error> {
        let known_rings = Arc::new(KnownRings::default());
        let registrar = registrar::serve(&runtime, &membership, &group, &known_rings);
        let opening = registrar::start(&membership, settings.capacity_bytes).await?;
        reach(&group, opening.0.vote_layout.epoch).await?;
        let ring = Ring::open(&group, membership.me().node).await?;
        let log = Log::start(&membership, ring, opening, settings)?;
        let readers = Mutex::default();
        runtime.spawn(known_rings.clone().keep_up(membership.clone(), group.clone()));
        runtime.spawn(registrar.clone().keep_rings_whole());
        let shared = Shared { runtime, membership, group, log, registrar, known_rings, readers };
        let redo = Self(Arc::new(shared));
        redo.serve_checks();
        redo.hold_vote_slots_until_whole();
        if redo.0.log.has_predecessors() {
            let redo = redo.clone();
            redo.0.runtime.clone().spawn(async move { redo.await_retirements().await });
        }
        Ok(redo)
    }

    /// The longest record that this log takes.
    pub fn record_limit(&self) -> usize {
        self.0.log.record_limit()
    }

    /// Sets aside room for one record of up to `bytes`, if there is room and nobody waits for it.
    /// It may be called under any lock.
    pub fn try_reserve(&self, bytes: usize) -> Option<Reservation> {
        self.0.log.try_reserve(bytes)
    }

    /// Waits, in turn, for room for one record of up to `bytes`. That may need a cut.
    pub async fn reserve(&self, bytes: usize) -> Result<Reservation, Error> {
        self.0.log.reserve(bytes).await
    }

    /// Whether nothing but a task of this member keeps the log from going on: one that has room which
    /// others wait for, or the writer. That is so for moments in any log.
    pub fn waits_for_a_task(&self) -> bool {
        self.0.log.waits_for_a_task()
    }

    /// Adds a record, and returns the position of its end. It will be written without being asked.
    pub fn append(&self, reservation: Reservation, record: &[u8]) -> Lsn {
        self.0.log.append(reservation, record)
    }

    /// Has the records up to `position` written without waiting for others to join them.
    pub fn hurry(&self, position: Lsn) {
        self.0.log.hurry(position);
    }

    /// The same once no write is in flight, so that those who come meanwhile share the next.
    pub fn write_when_idle(&self, position: Lsn) {
        self.0.log.write_when_idle(position);
    }

    /// Says how many logs of the cluster are busy, and so share the vote disks' writes with this one.
    pub fn set_busy_logs(&self, count: usize) {
        self.0.log.set_busy_logs(count);
    }

    /// The end of the last record appended, or else the start of the log.
    pub fn end(&self) -> Lsn {
        self.0.log.end()
    }

    /// The end of the last record that is durable with all before it, or else the start of the log.
    pub fn durable_position(&self) -> Lsn {
        self.0.log.durable_position()
    }

    /// Waits until the log is durable up to `position`, which must not lie beyond [`Redo::end`].
    pub async fn durable(&self, position: Lsn) -> Result<(), Evicted> {
        self.0.log.durable(position).await
    }

    /// Gives up the records that end at or before `position`, which came from [`Redo::append`] or
    /// [`Redo::end`]. If they could redo writes to other files, raise the disk group's stamp first.
    pub async fn cut(&self, position: Lsn) -> Result<(), Error> {
        self.0.log.cut(position).await
    }

    /// This member's log, from the last cut to the durable position. Any member can read it.
    pub fn span(&self) -> LogSpan {
        self.0.log.span()
    }

    pub fn usage(&self) -> Usage {
        self.0.log.usage()
    }

    /// Waits until about `fraction` of the ring is in use, or someone waits for room in it.
    pub async fn wait_for_pressure(&self, fraction: f64) -> Result<(), Evicted> {
        self.0.log.wait_for_pressure(fraction).await
    }

    /// Waits until this log needs a block that some vote disk lacks, and cannot be given. Only a cut ends that.
    pub async fn wait_for_gaps(&self) -> Result<(), Evicted> {
        let log = &self.0.log;
        loop {
            let seen = log.gaps_end.get();
            if log.has_gaps() {
                return Ok(());
            }
            tokio::select! {
                biased;
                _ = log.gaps_end.wait_until(|now| *now != seen) => {}
                () = self.0.membership.evicted() => return Err(Evicted),
            }
        }
    }

    /// The unretired logs of all who are absent from a view at least as new as the caller's, in
    /// order of member. A log's span never changes once it has been given out here.
    pub async fn sealed_logs(&self) -> Result<Vec<LogSpan>, Error> {
        let logs = registrar::sealed_logs(&self.0.membership).await?;
        self.0.log.note_unretired(&logs);
        let view = self.0.membership.view();
        let is_readable =
            |member| view.contains(member) || logs.iter().any(|it| it.member == member);
        self.0.readers.lock().retain(|&member, _| is_readable(member));
        Ok(logs)
    }

    /// The latest logs of every node, in order of member. The absent are sealed first, as for
    /// [`Redo::sealed_logs`]. Every unretired log is among them.
    pub async fn lives(&self) -> Result<Vec<Life>, Error> {
        registrar::lives(&self.0.membership).await
    }

    /// Gives up all of a sealed log, as [`Redo::cut`] does part of a live one. It may be repeated.
    pub async fn retire(&self, member: Member) -> Result<(), Error> {
        registrar::retire(&self.0.membership, member).await
    }

    /// Makes a ring for `node` unless it has one, which spares its first start the wait.
    pub async fn provide_ring(&self, node: NodeId, capacity_bytes: u64) -> Result<(), Error> {
        registrar::provide(&self.0.membership, node, capacity_bytes).await.map(drop)
    }

    /// Frees the ring of `node`, unless it holds a log that is open or not retired. Returns whether
    /// the node is now without one.
    pub async fn discard_ring(&self, node: NodeId) -> Result<bool, Error> {
        Ok(registrar::discard(&self.0.membership, node).await?.is_empty())
    }

    /// Reads one chunk of any member's log. Many chunks may be read at once, by different members.
    pub async fn read(&self, chunk: Chunk) -> Result<Records, Error> {
        let member = chunk.member();
        let error = match self.read_once_or_twice(chunk).await {
            Err(error) if self.0.membership.view().has_evicted(member) => error,
            outcome => return outcome,
        };
        // A search cannot tell a block that is lost from one that is overwritten, but the directory can.
        let log = self.sealed_logs().await?.into_iter().find(|log| log.member == member);
        let log = log.ok_or(Error::Cut)?;
        let flaw = match error {
            Error::Cut if chunk.start() >= log.start => {
                format!("a block after position {} is sound on no copy", chunk.start())
            }
            Error::Corrupt { detail, .. } => detail,
            other => return Err(other),
        };
        let detail = seal::with_advice(&flaw, &log.name_to_give_up());
        Err(Error::Corrupt { node: member.node, detail })
    }

    /// A search that knows no end of the log can be misled by the node's next log.
    async fn read_once_or_twice(&self, chunk: Chunk) -> Result<Records, Error> {
        let (Shared { membership, group, readers, .. }, member) = (&*self.0, chunk.member());
        let open = async || {
            let bounds = registrar::locate(membership, member).await?;
            let ring = match self.0.known_rings.of(member) {
                Some(ring) => ring,
                None => Ring::open(group, member.node).await?,
            };
            Ok::<_, Error>(Reader::new(Source::new(ring, member), bounds))
        };
        let cell = readers.lock().entry(member).or_default().clone();
        let reader = cell.get_or_try_init(open).await?;
        match read::read(reader, chunk).await {
            Err(Error::Cut) if reader.end.is_none() => {
                let reader = open().await?;
                reader.end.ok_or(Error::Cut)?;
                let records = read::read(&reader, chunk).await;
                readers.lock().insert(member, Arc::new(reader.into()));
                records
            }
            outcome => outcome,
        }
    }

    /// Takes over the space of this node's earlier logs as they are retired.
    async fn await_retirements(&self) {
        while self.0.log.has_predecessors() {
            self.0.runtime.sleep(self.0.log.settings.retirement_poll).await;
            match self.sealed_logs().await {
                Ok(_) => {}
                Err(Error::Evicted) => return,
                Err(error) => tracing::warn!(%error, "cannot list the sealed redo logs"),
            }
        }
    }
}

/// [`Redo::provide_ring`], for a group that no instance has opened yet.
pub async fn provide_ring(
    group: &DiskGroup,
    node: NodeId,
    capacity_bytes: u64,
) -> Result<(), Error> {
    Ring::create(group, node, capacity_bytes).await.map(drop)
}

/// Waits until this member's I/O goes by `epoch` or a later one.
async fn reach(group: &DiskGroup, epoch: Epoch) -> Result<Arc<View>, Error> {
    Ok(group.view_after(Epoch(epoch.0.saturating_sub(1))).await?)
}
