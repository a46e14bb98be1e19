//! What every member has, and how it talks to the others.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::{Membership, Need, View};
use conclave_mesh::Channel;
use conclave_runtime::{Runtime, Watched};
use conclave_types::{Level, Member, codec};
use futures::future::{BoxFuture, OptionFuture, try_join_all};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

use crate::errand::Errands;
use crate::file::MapCache;
use crate::metadata::catalog::RequestId;
use crate::metadata::layout::Root;
use crate::metadata::sums;
use crate::mirror::{Disks, Grain, IsLastWrite, Stamps};
use crate::protocol::{ControlRequest, MemberRequest, Piece, Request};
use crate::{Error, FileMap, Settings};

/// How long a member is given to make the logs whole, before the move of a vote slot is put off.
const VOTE_SLOT_HOOK_PATIENCE: Duration = Duration::from_secs(30);

type VoteSlotHook = Box<dyn Fn() -> BoxFuture<'static, ()> + Send>;
type VouchHook = Box<dyn Fn(Arc<FileMap>, Range<u64>) -> BoxFuture<'static, bool> + Send>;
type RenewalHook = Arc<dyn Fn() -> BoxFuture<'static, Result<(), Error>> + Send + Sync>;
type LastWriteHook = Box<dyn Fn(&str) -> Option<IsLastWrite> + Send>;
type DropHook = Arc<dyn Fn(&str, Vec<u64>) -> BoxFuture<'static, bool> + Send + Sync>;

/// One member's storage manager.
pub(crate) struct Node {
    pub runtime: Runtime,
    pub membership: Membership,
    pub settings: Settings,
    pub root: Root,
    pub first_view: Arc<View>,
    pub disks: Disks,
    pub stamps: Stamps,
    pub maps: MapCache,
    pub errands: Errands,
    /// See [`crate::File::note_loss`].
    pub losses: Mutex<BTreeSet<(String, u64)>>,
    pub plain_writes: Semaphore,
    pub before_a_vote_slot_moves: Mutex<Option<VoteSlotHook>>,
    pub voucher: Mutex<Option<VouchHook>>,
    pub last_writes: Mutex<Option<LastWriteHook>>,
    /// See [`crate::DiskGroup::look_for_dropped_writes`].
    pub dropped_writes: Watched<Option<DropHook>>,
    /// See [`crate::DiskGroup::renew_marks_by`].
    pub renew_marks: Watched<Option<RenewalHook>>,
    requests: Mutex<Requests>,
}

#[derive(Default)]
struct Requests {
    issued: u64,
    unanswered: BTreeSet<u64>,
}

/// A request that may still be sent, or sent again.
pub(crate) struct OpenRequest<'a> {
    node: &'a Node,
    pub id: RequestId,
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        self.node.requests.lock().unanswered.remove(&self.id.number);
    }
}

/// A node's background work. However that ends, whoever waits for it is told.
struct Running(Arc<Node>);

impl Running {
    async fn run(self, view: Arc<View>) {
        let node = &self.0;
        // Each of these ends only with this member's eviction.
        tokio::select! {
            biased;
            _ = node.follow_views(view) => {}
            _ = node.stamps.run(&node.membership, &node.disks, node.settings.stamp_interval) => {}
            _ = node.disks.watch_for_silence() => {}
            _ = node.disks.renew_receipts() => {}
            _ = node.disks.try_slow_disks() => {}
            _ = node.disks.resume_quick_vote_slots() => {}
            _ = node.keep_reporting_slow_disks() => {}
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.disks.close();
        self.0.stamps.close();
        // They may hold this node.
        self.0.before_a_vote_slot_moves.lock().take();
        self.0.last_writes.lock().take();
        self.0.dropped_writes.update(std::mem::take);
        self.0.renew_marks.update(std::mem::take);
        self.0.voucher.lock().take();
    }
}

impl Node {
    /// Starts to follow the cluster's views. Answering other members is up to the caller.
    pub fn start(
        runtime: &Runtime,
        membership: &Membership,
        settings: Settings,
        root: Root,
    ) -> Result<Arc<Self>, Error> {
        let view = membership.view();
        let node = Arc::new(Self {
            first_view: view.clone(),
            runtime: runtime.clone(),
            membership: membership.clone(),
            disks: Disks::new(
                runtime,
                (membership, &view),
                &settings,
                Grain::new(root.extent_size),
            ),
            stamps: Stamps::default(),
            maps: MapCache::default(),
            errands: Errands::default(),
            losses: Mutex::default(),
            plain_writes: Semaphore::new(settings.plain_writes_max),
            before_a_vote_slot_moves: Mutex::default(),
            last_writes: Mutex::default(),
            dropped_writes: Watched::default(),
            renew_marks: Watched::default(),
            voucher: Mutex::default(),
            requests: Mutex::default(),
            settings,
            root,
        });
        node.adopt(&view, true)?;
        runtime.spawn(Running(node.clone()).run(view));
        Ok(node)
    }

    async fn follow_views(self: &Arc<Self>, mut view: Arc<View>) -> Result<(), Error> {
        loop {
            let next = self.membership.view_after(view.epoch).await?;
            self.adopt(&next, view.members.iter().any(|member| !next.contains(*member)))?;
            view = next;
        }
    }

    fn adopt(self: &Arc<Self>, view: &Arc<View>, members_left: bool) -> Result<(), Error> {
        // A member that has left took along its memory of what it wrote. The control node speaks
        // for it: it cannot have missed that member, who needed maps from it to write at all.
        self.disks.adopt(view.clone(), members_left && view.control == self.membership.me())?;
        self.tell_all(view, MemberRequest::Adopted(view.epoch));
        for (disk, handover) in self.disks.make_wills()? {
            self.tell_all(view, MemberRequest::HandOver { disk, handover });
        }
        Ok(())
    }

    /// The control node chooses where new extents go, and may itself have no cause to use those disks.
    pub async fn report_slow_disks(&self) -> Result<(), Error> {
        let (view, slow) = (self.disks.view()?, Vec::from_iter(self.disks.slow_disks()));
        if slow.is_empty() || view.level < Level::V0_6 || view.control == self.membership.me() {
            return Ok(());
        }
        self.ask_control(ControlRequest::SlowDisks(slow)).await
    }

    async fn keep_reporting_slow_disks(&self) -> Result<(), Error> {
        loop {
            self.disks.some_are_slow().await;
            if self.report_slow_disks().await == Err(Error::Evicted) {
                return Err(Error::Evicted);
            }
            self.runtime.sleep(Duration::from_secs(1)).await;
        }
    }

    /// Not while the old vote slot may be the one that can tell where a dead member's log ends.
    pub async fn may_a_vote_slot_move(&self) -> bool {
        let awaits_a_log =
            || self.membership.disk_waits().iter().any(|it| it.need != Need::SoundData);
        let hook =
            OptionFuture::from(self.before_a_vote_slot_moves.lock().as_ref().map(|hook| hook()));
        !awaits_a_log()
            && self.runtime.timeout(VOTE_SLOT_HOOK_PATIENCE, hook).await.is_ok()
            && !awaits_a_log()
    }

    /// Whether the online copies of some `bytes` are whole. `None` if there is nobody to ask.
    pub async fn ask_owner(&self, file: Arc<FileMap>, bytes: Range<u64>) -> Option<bool> {
        let answer = self.voucher.lock().as_ref().map(|hook| hook(file, bytes));
        OptionFuture::from(answer).await
    }

    pub fn open_request(&self) -> OpenRequest<'_> {
        let mut requests = self.requests.lock();
        requests.issued += 1;
        let number = requests.issued;
        let answered_below = requests.unanswered.first().copied().unwrap_or(number);
        requests.unanswered.insert(number);
        let id = RequestId { member: self.membership.me(), number, answered_below };
        OpenRequest { node: self, id }
    }

    /// Asks the control node, and its successors until one answers.
    pub async fn ask_control<T: DeserializeOwned>(
        &self,
        request: ControlRequest,
    ) -> Result<T, Error> {
        let request = codec::encode(&Request::ToControl(request));
        loop {
            if let Some(answer) = self.ask(self.disks.view()?.control, &request).await? {
                return Ok(answer);
            }
            self.runtime.probe("storage: a request was sent again after a takeover");
        }
    }

    /// All files in the order of their names. One that is made or deleted meanwhile may be missing.
    pub async fn list(&self, with_sums: bool) -> Result<Vec<Arc<FileMap>>, Error> {
        let request = |last: Option<&Arc<FileMap>>| ControlRequest::List {
            after: last.map(|file| file.name.clone()).unwrap_or_default(),
        };
        let mut files = self.ask_in_pieces(request).await?;
        files.retain(|file| with_sums || !sums::is_hidden(file));
        Ok(files)
    }

    /// Gathers a list that may not fit in a message. `request` is given its last item so far.
    pub async fn ask_in_pieces<T: DeserializeOwned>(
        &self,
        request: impl Fn(Option<&T>) -> ControlRequest,
    ) -> Result<Vec<T>, Error> {
        let mut all = Vec::new();
        loop {
            let request = request(all.last());
            let Piece { items, is_last } = self.ask_control(request).await?;
            all.extend::<Vec<T>>(items);
            if is_last {
                return Ok(all);
            }
        }
    }

    /// Asks every member of `view`. `None` stands for one that has been fenced instead.
    pub async fn ask_all<T: DeserializeOwned>(
        &self,
        view: &View,
        request: MemberRequest,
    ) -> Result<Vec<Option<T>>, Error> {
        let request = codec::encode(&Request::ToMember(request));
        try_join_all(view.members.iter().map(|member| self.ask(*member, &request))).await
    }

    /// Sends `request` to every member of `view`, and waits for none.
    pub fn tell_all(self: &Arc<Self>, view: &Arc<View>, request: MemberRequest) {
        let (node, view) = (self.clone(), view.clone());
        self.runtime.spawn(async move { drop(node.ask_all::<()>(&view, request).await) });
    }

    /// Returns `None` only once a view without `member` has been adopted.
    pub async fn ask<T: DeserializeOwned>(
        &self,
        member: Member,
        request: &[u8],
    ) -> Result<Option<T>, Error> {
        let answer = self.membership.mesh().call(member, Channel::Storage, request).await;
        match answer.map(|answer| codec::decode(&answer).expect("members speak one protocol")) {
            Ok(Err(Error::Evicted)) | Err(_) => {
                self.disks.view_when(|view| !view.contains(member)).await?;
                Ok(None)
            }
            Ok(answer) => answer.map(Some),
        }
    }
}
