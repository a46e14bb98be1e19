//! Strictly serializable transactions on rows of bytes. (Interface only; the bodies follow.)
//!
//! A whole transaction is run like this:
//!
//! ```text
//! if let Some(hub) = database.route(&footprint) { return database.forward(hub, &request).await }
//! let mut transaction = database.begin();
//! loop {
//!     transaction.prefetch(&footprint).await?;
//!     match run(&mut transaction).await, then commit() (or confirm() if it ended in an error) {
//!         Err(Error::Conflict) => transaction.restart().await?,   // may also come from get or scan
//!         other => return other,
//!     }
//! }
//! ```
#![allow(unused_variables, dead_code, clippy::all)]

use bytes::Bytes;
use conclave_types::Member;
use futures::future::BoxFuture;

/// Stands in for `conclave_tree::TreeId`, which will be re-exported here: Copy, Ord, Hash, serde.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct TreeId(u64);
impl TreeId {
    /// Exists after format. Keep the catalog and the schema version here.
    pub const ROOT: Self = Self(0);
}

/// The longest key. Keys must not begin with 0xFF.
pub const MAX_KEY_LENGTH: usize = 960;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No effect. Call `restart` and run again. From `forward`: route again and run again.
    #[error("what the transaction read has changed")]
    Conflict,
    /// No effect: `restart` has been called too often for too long (40001).
    #[error("the transaction met conflicts for too long")]
    Starved,
    /// No effect (57P03).
    #[error("this instance is not serving, or the data is being recovered")]
    Unavailable,
    /// The commit may or may not have happened (08007).
    #[error("the outcome of the transaction is unknown")]
    Unknown,
    /// 54000.
    #[error("the transaction is too large")]
    TooLarge,
    /// 54000.
    #[error("a key of {0} bytes is longer than the limit of {MAX_KEY_LENGTH}")]
    KeyTooLong(usize),
    /// From a bulk load (23505).
    #[error("a key was loaded twice")]
    DuplicateKey(Vec<u8>),
    /// 53100.
    #[error("the disk group is full")]
    NoSpace,
    /// XX001.
    #[error("{0}")]
    Corrupt(String),
}
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Whether the transaction expects to write what it reads. Only a hint: it saves a second fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    Read,
    Write,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}

/// The rows that a transaction is expected to touch. Only a hint. Cheap to clear and reuse.
#[derive(Clone, Debug, Default)]
pub struct Footprint;
impl Footprint {
    pub fn clear(&mut self) {}
    /// A whole key, or where a forward scan starts.
    pub fn add_key(&mut self, tree: TreeId, key: &[u8], intent: Intent) {}
    /// The end of the run of keys with this prefix (which may be empty): where an insert with an
    /// unknown suffix most likely lands, or where a backward scan starts.
    pub fn add_prefix(&mut self, tree: TreeId, prefix: &[u8], intent: Intent) {}
}

/// What is left of a scan. It does not borrow the transaction.
pub struct Cursor;
impl Cursor {
    /// The keys from `low` (included) to `high` (excluded; `None` is the end of the tree).
    pub fn new(
        tree: TreeId,
        low: &[u8],
        high: Option<&[u8]>,
        direction: Direction,
        intent: Intent,
    ) -> Self {
        todo!()
    }
    /// The keys that begin with `prefix`.
    pub fn prefix(tree: TreeId, prefix: &[u8], direction: Direction, intent: Intent) -> Self {
        todo!()
    }
}

/// The first key above all keys that begin with `prefix`; `None` if there is none.
pub fn prefix_end(prefix: &[u8]) -> Option<Vec<u8>> {
    todo!()
}

/// A batch of rows in scan order.
#[derive(Default)]
pub struct Rows;
impl Rows {
    pub fn len(&self) -> usize {
        todo!()
    }
    pub fn is_empty(&self) -> bool {
        todo!()
    }
    pub fn get(&self, index: usize) -> Option<(&[u8], &[u8])> {
        todo!()
    }
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        std::iter::empty()
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Savepoint(usize);

/// Dropping it rolls it back.
pub struct Transaction;
impl Transaction {
    /// Fetches the footprint's pages in one wave and keeps them until `confirm` or `commit`.
    pub async fn prefetch(&mut self, footprint: &Footprint) -> Result<()> {
        todo!()
    }
    /// Sees the transaction's own writes. Values may be of any length.
    pub async fn get(&mut self, tree: TreeId, key: &[u8], intent: Intent) -> Result<Option<&[u8]>> {
        todo!()
    }
    /// The next rows, at most `limit` and perhaps fewer; none means the end. Pass the smallest
    /// limit you know: everything returned counts as read. Sees the transaction's own writes, even
    /// those made since the cursor was opened, so collect rows before you change their keys.
    ///
    /// A read-only transaction that turns out long gets one `Conflict` early on, and runs on a
    /// snapshot after `restart`. So don't stream before `confirm` has succeeded with
    /// `is_on_snapshot()`, or until the scan has ended.
    pub async fn scan(&mut self, cursor: &mut Cursor, limit: usize) -> Result<Rows> {
        todo!()
    }
    /// The key must have been read by this transaction (`get` or `scan`), or be known to be absent
    /// or to hold a value of under 256 bytes: a long value's pieces are found through that read.
    pub fn put(&mut self, tree: TreeId, key: &[u8], value: &[u8]) -> Result<()> {
        todo!()
    }
    /// As for `put`.
    pub fn delete(&mut self, tree: TreeId, key: &[u8]) -> Result<()> {
        todo!()
    }
    pub fn has_writes(&self) -> bool {
        todo!()
    }
    pub fn savepoint(&mut self) -> Savepoint {
        todo!()
    }
    /// Undoes the writes made since. The reads still count.
    pub fn rollback_to(&mut self, savepoint: Savepoint) {
        todo!()
    }

    /// Says that the transaction will write, so that a long read does not try a snapshot first.
    pub fn expect_writes(&mut self) {
        todo!()
    }
    /// Says that only these trees (and the root) will be read, which makes a snapshot much cheaper
    /// for writers. Reading another then costs a `Conflict`. Survives `restart`.
    pub fn expect_trees(&mut self, trees: &[TreeId]) {
        todo!()
    }
    /// Moves a transaction that has read nothing yet onto a snapshot (about two round trips).
    pub async fn use_snapshot(&mut self) -> Result<()> {
        todo!()
    }
    pub fn is_on_snapshot(&self) -> bool {
        todo!()
    }

    /// Waits for this row's cluster-wide queue, and keeps the place until the transaction ends.
    /// For interactive transactions only; call it before reading the row (or read it again).
    pub async fn queue_for(&mut self, tree: TreeId, key: &[u8]) -> Result<()> {
        todo!()
    }

    /// Checks that all reads so far fit one instant, are durable, and that this instance is still a
    /// member. Nothing that depends on data may leave before this or `commit` has succeeded.
    /// Free if nothing was read since the last success. Lets go of all pages.
    pub async fn confirm(&mut self) -> Result<()> {
        todo!()
    }
    /// Returns when durable. Without writes it is `confirm`. Never drop this future midway.
    pub async fn commit(&mut self) -> Result<()> {
        todo!()
    }
    /// Commits forwarded work. `reply` goes into the redo record, so that the origin's `forward`
    /// returns it even if this instance dies. Keep it short.
    pub async fn commit_forwarded(&mut self, ticket: Ticket, reply: &[u8]) -> Result<()> {
        todo!()
    }
    /// Forgets reads and writes after a `Conflict`, keeping the transaction's age and its places in
    /// queues, and takes measures against meeting the same conflict again.
    pub async fn restart(&mut self) -> Result<()> {
        todo!()
    }

    /// Keeps a fresh tree if the transaction commits. Otherwise it is reclaimed.
    pub fn attach_tree(&mut self, tree: &FreshTree) -> Result<()> {
        todo!()
    }
    /// Reclaims the tree after the transaction has committed.
    pub fn drop_tree(&mut self, tree: TreeId) -> Result<()> {
        todo!()
    }
}

/// A tree that nothing refers to yet. It can be read and written like any other. It is reclaimed
/// when the last clone is dropped or this instance dies, unless `attach_tree` was committed.
#[derive(Clone)]
pub struct FreshTree;
impl FreshTree {
    pub fn id(&self) -> TreeId {
        todo!()
    }
}

/// Builds a fresh tree from any number of rows in any order, in bounded memory.
pub struct BulkLoad;
impl BulkLoad {
    pub async fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        todo!()
    }
    pub async fn finish(self) -> Result<FreshTree> {
        todo!()
    }
}

/// Names one piece of forwarded work.
#[derive(Clone, Copy, Debug)]
pub struct Ticket;

pub struct Forwarded {
    pub origin: Member,
    pub ticket: Ticket,
    pub request: Bytes,
}

#[derive(Clone)]
pub struct Database;
impl Database {
    pub fn begin(&self) -> Transaction {
        todo!()
    }
    pub fn me(&self) -> Member {
        todo!()
    }
    /// False is final for a member that was once seen in committed data.
    pub async fn is_member(&self, member: Member) -> Result<bool> {
        todo!()
    }
    /// A key for a row without one: never repeated in the cluster, ascending on each instance.
    pub fn unique_key(&self) -> smallvec::SmallVec<[u8; 32]> {
        todo!()
    }

    pub async fn create_tree(&self) -> Result<FreshTree> {
        todo!()
    }
    pub fn bulk_load(&self) -> BulkLoad {
        todo!()
    }
    /// Reads a tree that nobody is writing (a fresh one, or one whose writers are kept out), at any
    /// size, with no transaction and no snapshot.
    pub async fn scan_still(&self, cursor: &mut Cursor) -> Result<Rows> {
        todo!()
    }

    /// Another instance that had better run a whole transaction with this footprint.
    pub fn route(&self, footprint: &Footprint) -> Option<Member> {
        todo!()
    }
    /// Returns the handler's reply. `Conflict` means that the hub died and it surely had no effect.
    pub async fn forward(&self, hub: Member, request: &[u8]) -> Result<Bytes> {
        todo!()
    }
    /// Each request runs as its own task. The handler uses `begin_forwarded`, commits at most once
    /// and by `commit_forwarded`, and does not route again.
    pub fn serve_forwarded(
        &self,
        handler: impl Fn(Forwarded) -> BoxFuture<'static, Vec<u8>> + Send + Sync + 'static,
    ) {
        todo!()
    }
    pub fn begin_forwarded(&self, ticket: Ticket) -> Transaction {
        todo!()
    }
}
