//! The control node: the one member that changes the catalog, and that tidies up after the others.
//!
//! The catalog in memory holds exactly the records that are durable. What is left to do after a
//! record, such as ending a quarantine or a dead writer's turn, is read from the catalog too, so a
//! new control node carries on with no other state.

mod agenda;
mod allocate;
mod changes;
mod commit;
mod intents;
mod log;
mod moves;
mod rebalance;
mod renewal;
mod repair;
mod reserve;
mod resync;
mod stale;
mod vote_slots;
mod watch;

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_cluster::Need;
use conclave_runtime::{Instant, Watched};
use conclave_types::{DiskId, Member, codec};
use tokio::sync::{Mutex, mpsc};

use self::commit::{BATCH_RECORDS, Proposal};
use self::log::End;
pub(crate) use self::log::Log;
use crate::headroom::{headroom_bytes, is_tight};
use crate::metadata::absences::Absence;
use crate::metadata::catalog::{Catalog, Intent, Record};
use crate::metadata::layout::{Geometry, Root};
use crate::metadata::map::{FileId, Mirrors};
use crate::metadata::space::disks_of;
use crate::mirror::{Blocks, Estate};
use crate::node::Node;
use crate::protocol::{FileState, Piece};
use crate::{DiskUsage, Error, FileMap, Obstacle, Placement, Problem, ResyncProgress, Status};

pub(crate) struct Control {
    node: Arc<Node>,
    catalog: Watched<Catalog>,
    /// Whoever holds this finds the catalog equal to the log.
    log: Mutex<Log>,
    queue: mpsc::Sender<Proposal>,
    /// Those for whom a record is on its way into the log and the catalog.
    askers_in_flight: Watched<Vec<Member>>,
    /// Held by a change to a file from its first look at the catalog until it is in the catalog.
    changing: Mutex<()>,
    /// Members' changes wait here for `changing`, so that a move or a resync is behind one at most.
    next_change: Mutex<()>,
    /// Moves do the same here.
    next_move: Mutex<()>,
    /// Changes that can wait queue here first, so that any other is behind at most one of them.
    tidying: Mutex<()>,
    /// Held, before `changing`, by whoever changes the goal or makes an epoch for it.
    reshaping: Mutex<()>,
    /// What kept the rebalancing from its last step.
    obstacle: parking_lot::Mutex<Option<Obstacle>>,
    /// Why the copies of a disk that is overdue have not begun to leave it.
    refused_repair: parking_lot::Mutex<Option<Obstacle>>,
    /// When a move first read some junk from a disk, by its checksum, in blocks that no mirror has.
    junk_since: parking_lot::Mutex<BTreeMap<(DiskId, u64), Instant>>,
    /// Extents whose last sound copy may be on a disk that is away or cannot read it, by file and index, and when that was found.
    unvouched: parking_lot::Mutex<BTreeMap<(FileId, u64), (DiskId, Instant)>>,
    /// How many pipelines the last agenda had for data that lacks a copy.
    repairs_at_once: parking_lot::Mutex<usize>,
    /// The bytes a second that have lately been moved for the present goal.
    achieved_rate: parking_lot::Mutex<Option<u64>>,
    /// How many errands each member has been given, and not yet ended.
    errands: parking_lot::Mutex<BTreeMap<Member, usize>>,
    /// The dead writer's turn in which this node is making copies equal.
    dead_turn: Watched<Option<Intent>>,
    /// A dead writer's turn cannot end, since its checksums are sound on no disk that is online.
    dead_turn_lacks_a_copy: Watched<bool>,
    resyncs: parking_lot::Mutex<BTreeMap<DiskId, ResyncProgress>>,
}

impl Control {
    /// This member must be the control node of its view, which means that the last one is fenced.
    pub async fn take_over(node: &Arc<Node>) -> Result<Arc<Self>, Error> {
        // The last control node may have moved the metadata since this member joined.
        let view = node.disks.view()?;
        let (_, halves) = Root::decode(&view.storage_root)?;
        let recover = || Log::recover(node, &halves, view.members_since);
        let (log, catalog) = persist(node, recover).await.inspect_err(|error| {
            tracing::error!(%error, "cannot take over the disk group");
        })?;
        tracing::info!(files = catalog.contents().files.len(), "took over the disk group");
        let shrinking: Vec<FileId> = catalog.contents().quarantine.keys().copied().collect();
        node.runtime.observe(|| catalog.clone());
        let estate = catalog.contents().estate.clone();
        estate.iter().try_for_each(|it| node.disks.inherit_estate(it, &node.first_view))?;
        let (queue, queued) = mpsc::channel(BATCH_RECORDS);
        let control = Arc::new(Self {
            node: node.clone(),
            catalog: Watched::new(catalog),
            log: Mutex::new(log),
            queue,
            askers_in_flight: Watched::default(),
            changing: Mutex::new(()),
            next_change: Mutex::new(()),
            next_move: Mutex::new(()),
            tidying: Mutex::new(()),
            reshaping: Mutex::new(()),
            obstacle: parking_lot::Mutex::default(),
            refused_repair: parking_lot::Mutex::default(),
            junk_since: parking_lot::Mutex::default(),
            unvouched: parking_lot::Mutex::default(),
            repairs_at_once: parking_lot::Mutex::default(),
            achieved_rate: parking_lot::Mutex::default(),
            errands: parking_lot::Mutex::default(),
            dead_turn: Watched::new(None),
            dead_turn_lacks_a_copy: Watched::new(false),
            resyncs: parking_lot::Mutex::default(),
        });
        control.spawn(control.clone().write_log(queued));
        if estate.is_some() {
            control.commit(Record::Leave(None)).await?;
        }
        control.spawn(control.clone().end_dead_turns());
        control.spawn(control.clone().resync_disks());
        control.spawn(control.clone().rebalance());
        control.spawn(control.clone().renew_stale_vote_slots());
        if !control.catalog.read(|it| it.contents().has_new_sums) {
            control.spawn(control.clone().renew_sums());
        }
        for file in shrinking {
            node.runtime.probe("storage: a new control node finished a quarantine");
            control.spawn(control.clone().end_quarantine(file));
        }
        node.runtime.probe("storage: step took over");
        Ok(control)
    }

    /// One that is too large for the catalog is dropped, which costs a full comparison.
    pub async fn leave_estate(&self, estate: Estate) -> Result<(), Error> {
        let limit = self.log.lock().await.contents_limit();
        match codec::encode(&estate).len() as u64 <= limit / 2 {
            true => self.commit(Record::Leave(Some(estate))).await,
            false => Ok(()),
        }
    }

    /// If the list outgrows its share of the catalog, the disk counts as having missed every block.
    pub async fn note_miss(&self, absence: Absence, blocks: Blocks) -> Result<(), Error> {
        if self.catalog.read(|it| it.contents().absences.lists(absence, &blocks)) {
            return Ok(());
        }
        let view = self.node.disks.view()?;
        for over in self.catalog.read(|it| it.contents().absences.over(&view)) {
            self.commit(Record::EndAbsence(over)).await?;
        }
        self.node.runtime.probe("storage: a disk missed a block of a register");
        let size = self.catalog.read(|it| it.contents().absences.size()) + blocks.size();
        let limit = self.log.lock().await.contents_limit() / 4;
        let blocks = if size as u64 <= limit { blocks } else { Blocks::ALL };
        self.commit(Record::Miss(absence, blocks)).await
    }

    /// Runs a duty that must be done for as long as this member is in control.
    fn spawn(&self, duty: impl Future<Output = Result<(), Error>> + Send + 'static) {
        self.node.runtime.spawn(async move {
            match duty.await {
                Ok(()) | Err(Error::Evicted) => {}
                Err(error) => panic!("the control node cannot go on: {error}"),
            }
        });
    }

    async fn checkpoint(&self, log: &mut Log) -> Result<(), Error> {
        self.node.runtime.probe("storage: a metadata checkpoint was written");
        log.checkpoint(self.catalog.read(|catalog| catalog.contents().encode())).await
    }

    fn geometry(&self) -> Result<Geometry, Error> {
        Ok(Geometry::of(&*self.node.disks.view()?, self.node.root.extent_size))
    }

    pub fn find_id(&self, file: FileId) -> FileState {
        self.catalog.read(|catalog| state_of(catalog, file))
    }

    pub fn find_name(&self, name: &str) -> Result<FileState, Error> {
        let state = self.catalog.read(|catalog| Some(state_of(catalog, catalog.named(name)?.id)));
        state.ok_or_else(|| Error::NotFound(name.to_owned()))
    }

    pub fn list(&self) -> Vec<Arc<FileMap>> {
        let mut files: Vec<_> =
            self.catalog.read(|catalog| catalog.contents().files.values().cloned().collect());
        files.sort_by(|one, other| one.name.cmp(&other.name));
        files
    }

    pub fn list_after(&self, last: &str) -> Piece<Arc<FileMap>> {
        self.catalog.read(|it| Piece::of(it.files_after(last).cloned(), self.piece_bytes()))
    }

    pub fn names(&self, prefix: &str, last: &str) -> Piece<String> {
        self.catalog.read(|it| Piece::of(it.names(prefix, last).cloned(), self.piece_bytes()))
    }

    fn piece_bytes(&self) -> usize {
        (self.node.root.extent_size as usize).min(conclave_mesh::MESSAGE_BYTES_MAX / 4)
    }

    pub fn status(&self) -> Result<Status, Error> {
        let (geometry, to_fill) = (self.geometry()?, self.geometry_to_fill()?);
        let (extent_size, capacity) = (geometry.extent_size, geometry.capacity_bytes().max(1));
        let (resyncs, rebalancing) = (self.resyncs.lock().clone(), self.rebalancing());
        Ok(self.catalog.read(|catalog| {
            let kept = headroom_bytes(catalog, &geometry) as f64 / capacity as f64;
            let disks = geometry.disks.iter().map(|(disk, shape)| DiskUsage {
                disk: *disk,
                capacity_bytes: u64::from(shape.extents) * extent_size,
                used_bytes: u64::from(catalog.space().taken_on(*disk)) * extent_size,
                headroom_bytes: u64::from(shape.holds_data)
                    * (f64::from(shape.extents) * extent_size as f64 * kept) as u64,
                resync: resyncs.get(disk).copied(),
            });
            let quarantined = catalog.contents().quarantine.values().flatten();
            let quarantined_bytes =
                quarantined.map(|run| run.extents.len() as u64 * extent_size).sum();
            let is_tight = is_tight(catalog, &to_fill);
            Status {
                disks: disks.collect(),
                quarantined_bytes,
                is_tight,
                rebalancing,
                unpaired_bytes: 0,
            }
        }))
    }

    /// Reads the catalog back from the disks, which also proves that no extent has two owners and
    /// that none is missing from the free space. A new checkpoint repairs a damaged log.
    pub async fn check(&self, repair: bool) -> Result<Vec<Problem>, Error> {
        let mut log = self.log.lock().await;
        let (node, halves) = (&*self.node, &log.halves);
        let read =
            || async move { log::read(node, halves, &*node.disks.catch_up().await?, None).await };
        let damage = match persist(node, read).await {
            Ok(found)
                if self
                    .catalog
                    .read(|catalog| catalog.as_stored() != found.catalog.as_stored()) =>
            {
                Some("the metadata on disk differs from the control node's".to_owned())
            }
            Ok(found) => (found.is_flawed || found.end != End::Certain)
                .then(|| "a copy of the metadata is damaged".to_owned()),
            Err(Error::Evicted) => return Err(Error::Evicted),
            Err(error) => Some(error.to_string()),
        };
        if repair && damage.is_some() {
            self.checkpoint(&mut log).await?;
        }
        drop(log);

        // A rebalancing changes the pairs only while no file depends on the change.
        let changing = self.changing.lock().await;
        let (view, geometry, files) = (self.node.disks.view()?, self.geometry()?, self.list());
        drop(changing);
        let has_every_vote_slot =
            |lane: &Mirrors| view.vote_disks().all(|it| disks_of(lane).contains(&it));
        let misplaced = files.into_iter().filter(|file| match file.options.placement {
            Placement::Pairs => !geometry.is_safe(&file.extents),
            Placement::VoteDisks => {
                !file.extents.lanes().all(|(_, lane)| has_every_vote_slot(lane))
            }
        });
        let misplaced = misplaced.map(|file| Problem {
            description: format!("one failure could take every copy of part of {:?}", file.name),
            repaired: false,
        });
        let damage = damage.map(|description| Problem { description, repaired: repair });
        Ok(damage.into_iter().chain(misplaced).collect())
    }
}

/// Repeats `attempt` while the disks cannot read what it needs. They may again: one that is away
/// may return, or the blocks may be overwritten.
async fn persist<T, F>(node: &Node, attempt: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    loop {
        match attempt().await {
            Err(error @ Error::Unreadable) => tracing::error!(%error, "trying again"),
            outcome => return outcome,
        }
        let _waiting = node.membership.note_wait(Need::SoundData, node.disks.view()?.disks_away());
        node.runtime.sleep(node.settings.retry_pause).await;
    }
}

fn state_of(catalog: &Catalog, id: FileId) -> FileState {
    FileState { id, map: catalog.file(id).cloned(), as_of: catalog.contents().sequence }
}
