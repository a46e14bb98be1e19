//! The disk group as a whole: making it, opening it, and changing its list of files.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use conclave_cluster::{Change, Membership, ProposeError, View};
use conclave_runtime::{Bug, Runtime};
use conclave_types::{DiskId, Epoch};
use futures::future::BoxFuture;

use crate::control::Log;
use crate::metadata::layout::{Geometry, Halves, Root};
use crate::metadata::space::Space;
use crate::mirror::{Estate, IsLastWrite};
use crate::node::Node;
use crate::protocol::{ControlRequest, FileChange, FileState, MemberRequest};
use crate::{
    CheckReport, Error, Extent, File, FileMap, Options, Outset, Problem, Purpose, Reshape,
    Settings, Status, check, service,
};

/// Makes an empty disk group of the cluster's disks, and opens it. No other member may exist yet.
pub async fn format(
    runtime: &Runtime,
    membership: &Membership,
    settings: Settings,
) -> Result<DiskGroup, Error> {
    let view = membership.view();
    if !view.storage_root.is_empty() {
        return Err(Error::CannotFormat("it has been formatted already".to_owned()));
    }
    let root = Root::new(settings.extent_size, runtime.random() as u32)?;
    let mut geometry = Geometry::of(&view, settings.extent_size);
    if runtime.planted(Bug("MirrorsIgnoreZones")) {
        geometry.disks.values_mut().for_each(|disk| disk.zone = 0);
    }
    geometry.pairs = geometry.choose_pairs();
    if geometry.pairs.is_empty() {
        return Err(Error::TooFewFailureGroups(2));
    }
    let metadata = Halves::plan(&Space::default(), &geometry, &view.vote_disks().collect(), 0)?;
    propose(membership, Change::SetMirrorSets(geometry.pairs.iter().map(Vec::from).collect()))
        .await?;

    let new = root.encode(&metadata).into();
    let node = Node::start(runtime, membership, settings, root)?;
    service::start(&node);
    Log::format(&node, metadata).await?;
    // The root comes last: whoever finds it also finds a checkpoint.
    propose(membership, Change::SetStorageRoot { expected: Bytes::new(), new }).await?;
    Ok(DiskGroup { node, purpose: Purpose::Growth })
}

async fn propose(membership: &Membership, change: Change) -> Result<(), Error> {
    match membership.propose(change).await {
        Ok(_) => Ok(()),
        Err(ProposeError::Evicted(_)) => Err(Error::Evicted),
        Err(refused) => Err(Error::CannotFormat(refused.to_string())),
    }
}

/// One member's handle to the files of the cluster. Cheap to clone.
///
/// Its methods ask the control node, and wait while a new one takes over. Each change happens once,
/// entirely or not at all.
#[derive(Clone)]
pub struct DiskGroup {
    node: Arc<Node>,
    purpose: Purpose,
}

impl DiskGroup {
    /// Opens the disk group. Every member must, once, and soon after it joins: the others need its
    /// answers to shrink a file or to give up a disk.
    pub async fn open(
        runtime: &Runtime,
        membership: &Membership,
        settings: Settings,
    ) -> Result<Self, Error> {
        let (root, _) = Root::decode(&membership.view().storage_root)?;
        let group = Self {
            node: Node::start(runtime, membership, settings, root)?,
            purpose: Purpose::Growth,
        };
        service::start(&group.node);
        // Damaged metadata is reported here rather than by the first use.
        group.status().await?;
        Ok(group)
    }

    /// A handle that may take some of the headroom when it makes or extends a file.
    pub fn for_purpose(&self, purpose: Purpose) -> Self {
        Self { node: self.node.clone(), purpose }
    }

    /// This member's reads and writes so far, counting each copy.
    pub fn ios(&self) -> u64 {
        self.node.disks.ios.load(std::sync::atomic::Ordering::Relaxed)
    }

    pub async fn outset(&self) -> Result<Outset, Error> {
        self.node.disks.outset().await
    }

    /// The disks whose copies some read of all copies by this member may have left out.
    pub async fn disks_left_out_since(&self, outset: &Outset) -> Result<Vec<DiskId>, Error> {
        self.node.disks.left_out_since(outset).await
    }

    /// Whether any of this member's reads and writes is waiting for a disk.
    pub fn waits_for_a_disk(&self) -> bool {
        self.node.disks.any_client(|client| !client.silent_for().is_zero())
    }

    /// Whether they have waited for one that gives no sign of life, as a busy disk would.
    pub fn has_a_silent_disk(&self) -> bool {
        let suspicion = self.node.membership.settings().suspicion;
        self.node.disks.any_client(|client| client.silent_for() >= suspicion)
    }

    #[cfg(test)]
    pub(crate) fn node(&self) -> &Arc<Node> {
        &self.node
    }

    pub fn runtime(&self) -> &Runtime {
        &self.node.runtime
    }

    /// The unit in which files are given space.
    pub fn extent_size(&self) -> u64 {
        self.node.root.extent_size
    }

    /// The epoch that this member has reached.
    pub fn epoch(&self) -> Epoch {
        self.node.membership.view().epoch
    }

    /// The view that this member's I/O goes by. It may lag the cluster service's by a moment.
    pub fn view(&self) -> Result<Arc<View>, Error> {
        self.node.disks.view()
    }

    /// Waits until I/O goes by a later view than that of `epoch`.
    pub async fn view_after(&self, epoch: Epoch) -> Result<Arc<View>, Error> {
        self.node.disks.view_when(|view| view.epoch > epoch).await
    }

    /// Asks the cluster to take offline a vote disk that has fallen too far behind a log.
    pub fn report_lagging(&self, disk: DiskId) {
        self.node.disks.report_lagging(disk);
    }

    /// Asks the cluster to take offline a disk that is far slower than its mirrors. It is for when commits are about to wait for it.
    pub fn give_up_laggards(&self) {
        self.node.disks.give_up_laggards();
    }

    /// Whether some pair has both its disks online, and is not [slow](File::is_slow_at).
    pub fn has_a_quick_pair(&self) -> bool {
        let is_quick = |view: &View, pair: &[DiskId]| {
            pair.iter().all(|it| view.is_online(*it)) && !self.node.disks.are_slow(pair.to_vec())
        };
        self.view().is_ok_and(|view| view.mirror_sets.iter().any(|pair| is_quick(&view, pair)))
    }

    /// From the return on, new extents avoid the pairs that this member finds slow, if others have room.
    pub async fn report_slow_disks(&self) -> Result<(), Error> {
        self.node.report_slow_disks().await
    }

    /// A vote slot arrives without its copies of the rings, so a few moves in a row could blank a log. Each therefore
    /// waits for `hook` on every member, which returns once its logs are whole on every vote slot that is online.
    pub fn before_a_vote_slot_moves(
        &self,
        hook: impl Fn() -> BoxFuture<'static, ()> + Send + 'static,
    ) {
        *self.node.before_a_vote_slot_moves.lock() = Some(Box::new(hook));
    }

    /// A lost write leaves a block that looks sound, or unwritten. So the copies of a database file
    /// leave an absent disk by themselves only if `hook` says that those online have every write to these bytes of one extent.
    /// Without a hook, only those of an [opaque](crate::BlockFormat::Opaque) one do.
    pub fn before_a_copy_is_given_up(
        &self,
        hook: impl Fn(Arc<FileMap>, Range<u64>) -> BoxFuture<'static, bool> + Send + 'static,
    ) {
        *self.node.voucher.lock() = Some(Box::new(hook));
    }

    /// A disk that drops writes may keep an earlier database's block, with a higher version. So a move or a resync
    /// prefers a lower one that has missed no write, if it is known for the last write to its place. `hook` gives the judge of that for a file's name.
    pub fn recognise_last_writes(
        &self,
        hook: impl Fn(&str) -> Option<IsLastWrite> + Send + 'static,
    ) {
        *self.node.last_writes.lock() = Some(Box::new(hook));
    }

    /// Before a resync puts sound blocks over zeros or junk, it gives the file's name and their places to `hook`. That tells whether the online
    /// copies have dropped a write of one, which only the returning disk may then have. What it can write again, it does.
    /// It may wait for the disks that are online, but not for long for the one that returns.
    pub fn look_for_dropped_writes(
        &self,
        hook: impl Fn(&str, Vec<u64>) -> BoxFuture<'static, bool> + Send + Sync + 'static,
    ) {
        self.node.dropped_writes.set(Some(Arc::new(hook)));
    }

    /// On the control node, `hook` is to write every block of the [witness](crate::WITNESS_FILE) again. It fails only on eviction.
    pub fn renew_marks_by(
        &self,
        hook: impl Fn() -> BoxFuture<'static, Result<(), Error>> + Send + Sync + 'static,
    ) {
        self.node.renew_marks.set(Some(Arc::new(hook)));
    }

    /// Each block that [`File::note_loss`] was given, with the name of its file.
    pub fn losses(&self) -> Vec<(String, u64)> {
        self.node.losses.lock().iter().cloned().collect()
    }

    pub fn forget_loss(&self, loss: &(String, u64)) {
        self.node.losses.lock().remove(loss);
    }

    /// Drawn when the disks were formatted, so it tells this group from an earlier one on them.
    pub fn identity(&self) -> u32 {
        self.node.root.salt
    }

    /// The size of the extents for `bytes`, less one block. That is what to ask for if a run's file need not be zeroed. Its maker must write a sound block to
    /// every place that it does not truncate, since a resync or a move takes anything but those and zeros for damage.
    ///
    /// Zeroing makes holes in a sparse file or a thin volume, which stalls the device, and makes the next writes there slower.
    /// A run is spared that if its size is no whole number of extents.
    pub fn size_to_fill(&self, bytes: u64) -> u64 {
        let whole = bytes.next_multiple_of(self.extent_size());
        whole.saturating_sub(conclave_types::BLOCK_SIZE as u64)
    }

    /// Makes a file of `size` zero bytes.
    pub async fn create(&self, name: &str, size: u64, options: Options) -> Result<File, Error> {
        let state =
            self.change(name, FileChange::Create { size, options, purpose: self.purpose }).await?;
        File::from_state(&self.node, state).await
    }

    /// Grows a file to `size` with zeros. I/O to it goes on meanwhile.
    pub async fn extend(&self, name: &str, size: u64) -> Result<(), Error> {
        self.change(name, FileChange::Extend { size, purpose: self.purpose }).await.map(drop)
    }

    /// Shrinks a file to `size`. On return the space is free, and no member can write to it.
    pub async fn truncate(&self, name: &str, size: u64) -> Result<(), Error> {
        self.change(name, FileChange::Truncate { size }).await.map(drop)
    }

    /// Deletes a file. On return its space is free, and I/O to it fails on every member.
    pub async fn delete(&self, name: &str) -> Result<(), Error> {
        self.change(name, FileChange::Delete).await.map(drop)
    }

    async fn change(&self, name: &str, change: FileChange) -> Result<FileState, Error> {
        let request = self.node.open_request();
        let change = ControlRequest::Change { request: request.id, name: name.to_owned(), change };
        let state = self.node.ask_control(change).await?;
        self.node.maps.update(&state);
        Ok(state)
    }

    /// Opens the file that now has this name. Keep the handle: I/O through it needs no other node.
    pub async fn open_file(&self, name: &str) -> Result<File, Error> {
        let state = self.node.ask_control(ControlRequest::FindName(name.to_owned())).await?;
        File::from_state(&self.node, state).await
    }

    /// Every file that was asked for, in the order of their names.
    pub async fn list(&self) -> Result<Vec<Arc<FileMap>>, Error> {
        self.node.list(false).await
    }

    /// The same, with the files that hold the checksums of plain ones.
    pub async fn list_all(&self) -> Result<Vec<Arc<FileMap>>, Error> {
        self.node.list(true).await
    }

    /// The names that begin with `prefix`, in order. Among thousands of files, it costs far less than [`Self::list`].
    pub async fn names(&self, prefix: &str) -> Result<Vec<String>, Error> {
        let request = |last: Option<&String>| ControlRequest::Names {
            prefix: prefix.to_owned(),
            after: last.cloned().unwrap_or_default(),
        };
        self.node.ask_in_pieces(request).await
    }

    pub async fn status(&self) -> Result<Status, Error> {
        let status: Status = self.node.ask_control(ControlRequest::Status).await?;
        Ok(status.paired_as_in(&Geometry::of(&*self.view()?, self.extent_size())))
    }

    /// Adds or removes a disk, or just evens out the data. It returns once that has begun, with about
    /// how many bytes are left to move. Every control node carries it on; [`Status`] shows how far.
    pub async fn reshape(&self, request: Reshape) -> Result<u64, Error> {
        self.node.ask_control(ControlRequest::Reshape(request)).await
    }

    /// Verifies the metadata and the mirrors of plain files, while they stay in use.
    pub async fn check(&self, repair: bool) -> Result<CheckReport, Error> {
        check::run(&self.node, repair).await
    }

    /// Verifies the metadata alone, and repairs its copies.
    pub async fn scrub_metadata(&self) -> Result<Vec<Problem>, Error> {
        self.node.ask_control(ControlRequest::Check { repair: true }).await
    }

    /// Verifies the copies of one extent of a plain file, and repairs what has a sound one.
    pub async fn scrub_extent(&self, map: &FileMap, index: u64) -> Result<Extent, Error> {
        let file = File::from_id(&self.node, map.id).await?;
        let Some(map) = file.access().await.map(|access| access.map) else {
            return Ok(Extent::Hole);
        };
        file.refresh_sums().await?;
        check::check_extent(&self.node, &file, &map, index, true).await
    }

    /// For a member that is about to leave. Its writes from now on never end, and the others learn
    /// where it has written, so that a disk that is away need not be compared in full.
    pub async fn hand_over(&self) -> Result<(), Error> {
        let (view, handovers) = self.node.disks.hand_over()?;
        if let Some(estate) = Estate::of(&view, &handovers) {
            self.node.ask_control::<()>(ControlRequest::Leave(estate)).await?;
        }
        let tell = |(disk, handover)| {
            self.node.ask_all::<()>(&view, MemberRequest::HandOver { disk, handover })
        };
        futures::future::try_join_all(handovers.into_iter().map(tell)).await.map(drop)
    }

    /// From the return on, a disk that comes back without some write that ended before the call is
    /// recognised as rolled back, even across a stop of the whole cluster. A log that could redo
    /// such writes must be kept until then.
    pub async fn raise_stamp(&self) -> Result<(), Error> {
        self.node.stamps.raise().await.map(drop)
    }
}
