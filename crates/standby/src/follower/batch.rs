//! Applying the segments that are in the inbox.
//!
//! The rows of the root tree are kept back, and committed with the bookmark at the end of a *step*. A batch is one step,
//! unless those rows are many, or the batch goes on to destroy a tree that they drop.

use std::collections::{BTreeMap, BTreeSet};

use conclave_runs::RunId;
use conclave_runtime::Runtime;
use conclave_stream::{Batch, Commit, Flaw, Link, Segment, Slice};
use conclave_transaction::{Attachment, TreeId, UNFINISHED_KEY, UNFINISHED_ROOT_KEY, tree_kept_by};
use conclave_tree::{Operation, Row};
use conclave_types::codec;
use futures::{StreamExt, stream};
use tokio::sync::OwnedRwLockWriteGuard;

use super::inbox::{Place, Reading};
use super::{Follower, RootChanges, flawed, is_local_row};
use crate::{Result, for_now, refused};

/// A step has no more of the root tree than this, or else one commit's.
const STEP_BYTES: usize = 16 << 10;
const SEGMENTS_AHEAD: usize = 4;

struct Application<'a> {
    follower: &'a mut Follower,
    runtime: Runtime,
    /// The number of the batch's last segment.
    last: u64,
    rows: Batch,
    root: RootChanges,
    root_bytes: usize,
    place: Place,
    has_loads: bool,
    /// The size of each attached run that has yet to be read.
    loads: BTreeMap<RunId, u64>,
    slices: Reading,
    /// Present once readers have been told of the batch.
    gate: Option<OwnedRwLockWriteGuard<()>>,
}

impl Follower {
    pub(super) async fn apply(
        &mut self,
        mut segments: Vec<Segment>,
        (place, slices): (Place, Reading),
    ) -> Result<()> {
        self.keep_what_fits(&mut segments).await?;
        let Some(segment) = segments.last() else { return Ok(()) };
        let (last, closed) = (segment.link(), segment.closed());
        self.periods.present = segment.since();
        let (runtime, mut passed) = (self.database.runtime().clone(), self.bookmark.applied);
        let mut done = self.bookmark.commits;
        let loads = self.attached_to(&segments)?.into_iter();
        let loads = loads.map(|(_, run)| (run.id, run.bytes())).collect();
        self.watches.expire(runtime.now());
        let mut application = Application {
            follower: self,
            runtime: runtime.clone(),
            last: last.number,
            rows: Batch::default(),
            root: RootChanges::new(),
            root_bytes: 0,
            place,
            has_loads: !BTreeMap::is_empty(&loads),
            loads,
            slices,
            gate: None,
        };
        let unpack = move |segment: Segment| {
            let aside = runtime.clone();
            runtime.spawn_owned(async move {
                (segment.link(), aside.aside(async { segment.unpack() }).await)
            })
        };
        let mut bodies = stream::iter(segments).map(unpack).buffered(SEGMENTS_AHEAD).boxed();
        while let Some(unpacked) = bodies.next().await {
            let (link, body) = unpacked.map_err(for_now)?;
            application.take_segment((passed, link), &body.map_err(flawed(link))?, done).await?;
            (passed, done) = (link, 0);
            application.runtime.yield_now().await;
        }
        application.write_rows().await?;
        application.follower.reach(closed);
        application.end_step(last, 0).await?;
        application.runtime.probe("standby: a batch was applied");
        drop(application);
        if self.bookmark.is_whole() { self.inbox.shrink().await } else { Ok(()) }
    }
}

impl Application<'_> {
    /// An earlier attempt has applied the first `done` of its commits.
    async fn take_segment(
        &mut self,
        (passed, link): (Link, Link),
        body: &[u8],
        done: usize,
    ) -> Result<()> {
        for (index, commit) in Commit::all_of(body).enumerate() {
            let commit = commit.map_err(flawed(link))?;
            if self.follower.bookmark.is_in_base(&commit) {
                continue;
            }
            let rows =
                if index < done { Vec::new() } else { commit.rows().map_err(flawed(link))? };
            if !self.root.is_empty() && self.needs_own_step(&rows) {
                self.runtime.probe("standby: a batch had several steps");
                self.write_rows().await?;
                self.end_step(passed, index).await?;
            }
            for Attachment::Runs { runs, .. } in &commit.attachments {
                for run in runs {
                    self.take_run(run.id, index >= done).await?;
                }
            }
            if self.take_rows(&rows)? {
                self.make_room().await?;
            }
        }
        Ok(())
    }

    fn needs_own_step(&self, rows: &[Row]) -> bool {
        let of_root = rows.iter().filter(|row| row.tree == TreeId::ROOT);
        let bytes: usize = of_root.map(|row| row.key.len() + row.value.len()).sum();
        (bytes > 0 && self.root_bytes + bytes > STEP_BYTES.min(self.follower.batch_bytes))
            || rows
                .iter()
                .any(|it| it.tree == TreeId::REGISTRY && it.operation == Operation::Delete)
    }

    async fn take_run(&mut self, run: RunId, is_due: bool) -> Result<()> {
        let damaged =
            |flaw| refused(format_args!("a slice of run {run} in the standby's inbox {flaw}"));
        let mut next = Some(Vec::new());
        while let Some(from) = next {
            let slice = self.slices.next(|bytes| Slice::open(&bytes, run, &from).ok()).await?;
            let rows = if is_due { slice.unpack().map_err(damaged)? } else { Vec::new() };
            if self
                .take_rows(&conclave_tree::rows(&rows).ok_or(Flaw::Malformed).map_err(damaged)?)?
            {
                self.make_room().await?;
            }
            next = slice.next;
        }
        self.loads.remove(&run);
        Ok(())
    }

    /// Returns whether enough rows have gathered to be written.
    fn take_rows(&mut self, rows: &[Row]) -> Result<bool> {
        let Follower { masters, watches, batch_bytes, .. } = &mut *self.follower;
        let is_own = |tree: TreeId| tree.is_local() || Some(tree) == *masters;
        for row in rows {
            watches.note(row.tree, row.key);
            match row.tree {
                TreeId::ROOT if is_local_row(row.key) => {}
                TreeId::ROOT => {
                    let value = (row.operation != Operation::Delete).then(|| row.value.to_vec());
                    self.root_bytes += row.key.len() + row.value.len();
                    self.root.insert(row.key.to_vec(), value);
                }
                TreeId::REGISTRY if codec::decode(row.key).is_ok_and(is_own) => {}
                tree if is_own(tree) => {}
                _ => self.rows.push(row).map_err(refused)?,
            }
        }
        Ok(self.rows.bytes() >= *batch_bytes)
    }

    /// A load may take hours to apply. While nothing keeps its trees, readers need not wait for it.
    ///
    /// Only rows from before the commit that keeps their tree are written so. Any later batch that has that commit
    /// has them too, however short it is, and so this one need never be finished.
    async fn make_room(&mut self) -> Result<()> {
        if self.gate.is_none() {
            let mut unseen = Vec::new();
            let kept_here = BTreeSet::from_iter(self.root.keys().filter_map(|it| tree_kept_by(it)));
            for tree in self.rows.trees().into_iter().filter(|it| !kept_here.contains(it)) {
                let is_kept = self.follower.database.is_kept(tree).await.map_err(for_now)?;
                unseen.extend((!is_kept).then_some(tree));
            }
            let rows = self.rows.split_off(&unseen);
            if rows.bytes() > 0 {
                self.runtime.probe("standby: new trees were filled beside the readers");
                self.write(rows).await?;
            }
        }
        if 2 * self.rows.bytes() >= self.follower.batch_bytes {
            self.write_rows().await
        } else {
            Ok(())
        }
    }

    async fn begin(&mut self) -> Result<()> {
        let Follower { bookmark, database, .. } = &mut *self.follower;
        if bookmark.begun <= self.last {
            (bookmark.begun, bookmark.batch) = (self.last, self.place.to_keep());
        }
        bookmark.commit(database, &[(UNFINISHED_KEY.to_vec(), Some(Vec::new()))].into()).await
    }

    /// Rows that readers can see cannot be taken back, so no load is begun that the disks are unlikely to hold.
    async fn require_room(&mut self) -> Result<()> {
        let loaded: u64 = self.loads.values().sum();
        let bytes = loaded + self.rows.bytes() as u64;
        let group = self.follower.database.forest().pages().group();
        if !self.has_loads || self.follower.keeps_readers_out().await? {
            return Ok(());
        }
        // In two copies: as half full pages, or as runs beside what flushes must leave free.
        let disks = group.status().await.map_err(for_now)?;
        let slack = (disks.capacity_bytes() / 8).min(1 << 30);
        let needed = disks.headroom_bytes() + (5 * bytes).min(5 * bytes / 2 + slack);
        needed.checked_sub(disks.free_bytes()).map(super::room::lacking).map_or(Ok(()), Err)
    }

    async fn write_rows(&mut self) -> Result<()> {
        if self.gate.is_none() {
            self.require_room().await?;
            self.gate = Some(self.follower.gate.clone().write_owned().await);
            self.begin().await?;
            self.runtime.probe("standby: a batch was begun");
        }
        let rows = std::mem::take(&mut self.rows);
        self.write(rows).await
    }

    async fn write(&mut self, mut rows: Batch) -> Result<()> {
        let Follower { writer, database, .. } = &mut *self.follower;
        if writer.follow_registry(&mut rows).await.map_err(for_now)? {
            crate::service::announce_trees(database).await?;
        }
        writer.write(rows).await.map_err(for_now)?;
        self.runtime.probe("standby: rows were written");
        Ok(())
    }

    /// All other rows up to there must have been written.
    async fn end_step(&mut self, applied: Link, commits: usize) -> Result<()> {
        let Follower { bookmark, database, .. } = &mut *self.follower;
        (bookmark.applied, bookmark.commits, self.root_bytes) = (applied, commits, 0);
        if bookmark.is_whole() {
            bookmark.batch = Place::default();
            self.root.extend([UNFINISHED_KEY, UNFINISHED_ROOT_KEY].map(|key| (key.to_vec(), None)));
            bookmark.base.take_if(|(_, proof)| proof.number <= applied.number);
        }
        bookmark.commit_in_parts(database, std::mem::take(&mut self.root)).await
    }
}
