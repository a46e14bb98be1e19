//! Following the cluster's views: a client for each disk that is in the group, and the moment from
//! which a write may skip one that is not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use conclave_cluster::{Change, Disk, DiskState, Membership, Stamp, View, VoteSlot};
use conclave_disk::{DataClient, Endpoint};
use conclave_runtime::{Instant, Runtime, Watched};
use conclave_types::{DiskId, Epoch, Member, NodeId};
use tokio::sync::Semaphore;

use super::ChunkMask;
use super::hedge::ReadTimes;
use super::laggards::Lags;
use super::omissions::Omissions;
use super::receipts::Receipts;
use super::tracker::Tracker;
use super::{Changes, Estate, Grain, Handover, Handovers};
use crate::Mirrors;
use crate::{Error, Settings};

/// How often disks are looked at for silence, and at most reported.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

/// How often in that time it is looked whether blocks wait, since all members may be waiting for those.
const GLANCES: u32 = 4;

/// So much between two glances may fill a link of 1 Gbit/s.
const HEAVY_READ_BYTES: u64 = 16 << 20;

/// All disks, as this member uses them.
pub(crate) struct Disks {
    pub(super) runtime: Runtime,
    pub(super) membership: Membership,
    pub(super) settings: Settings,
    pub grain: Grain,
    pub handovers: Handovers,
    pub(super) read_times: ReadTimes,
    /// Reads and writes of files and metadata, one for each copy.
    pub ios: AtomicU64,
    pub(super) omissions: Omissions,
    pub(super) lags: Lags,
    pub(super) slow: Watched<BTreeSet<DiskId>>,
    state: Watched<State>,
}

struct State {
    /// `None` once this member has been evicted.
    routes: Option<Arc<Routes>>,
    /// The newest epoch that each node has said it has adopted, and in which of its lives.
    adopted: BTreeMap<NodeId, (Member, Epoch)>,
}

/// Where I/O goes, at one moment.
#[derive(Clone)]
pub(super) struct Routes {
    pub view: Arc<View>,
    pub links: BTreeMap<DiskId, Link>,
    /// No member reads by an older view than this one.
    adopted_by_all: Epoch,
}

#[derive(Clone)]
pub(super) struct Link {
    pub state: DiskState,
    pub since: Epoch,
    /// When this member first saw it online, or else first saw it away.
    turned_at: Instant,
    /// `None` while the disk is offline.
    pub client: Option<DataClient>,
    pub tracker: Tracker,
    pub receipts: Arc<Receipts>,
    /// Lets one complaint about the disk through at a time.
    complaints: Arc<Semaphore>,
}

impl Routes {
    /// The client of `disk`, if it may be read.
    pub fn online(&self, disk: DiskId) -> Option<&DataClient> {
        self.client(disk).filter(|_| self.links[&disk].state == DiskState::Online)
    }

    /// The client of `disk`, if it must be written.
    pub fn client(&self, disk: DiskId) -> Option<&DataClient> {
        self.links.get(&disk)?.client.as_ref()
    }

    /// Whether a write may leave `disk` out: nobody can read the old data from it any more.
    pub fn may_skip(&self, disk: DiskId) -> bool {
        let given_up = |link: &Link| link.client.is_none() && link.since <= self.adopted_by_all;
        self.links.get(&disk).is_some_and(given_up)
    }

    /// The vote slots that marks and metadata leave out (invariant 16). No member reads them, or believes what they had.
    pub fn passed_vote_slots(&self) -> BTreeSet<DiskId> {
        let mut passed = self.view.stale_vote_slots.clone();
        passed.retain(|disk| {
            let is_away = |it: &VoteSlot| !it.online && it.changed <= self.adopted_by_all;
            self.view.vote_slots().iter().any(|it| it.disk == *disk && is_away(it))
                && self.view.has_ample_logs_without(&[])
        });
        passed
    }
}

impl State {
    /// Members admitted later start from a later view, so `adopted_by_all` never has to fall.
    fn count_adoptions(&mut self) {
        let Some(routes) = &mut self.routes else { return };
        let adopted = |member: &Member| match self.adopted.get(&member.node) {
            Some((life, epoch)) if life == member => *epoch,
            _ => Epoch(0),
        };
        let by_all = routes.view.members.iter().map(adopted).fold(routes.view.epoch, Epoch::min);
        if by_all > routes.adopted_by_all {
            Arc::make_mut(routes).adopted_by_all = by_all;
        }
    }
}

/// Notes what `disk` may lack of the finished writes of members that have left. Their unfinished
/// ones are written again by whoever tidies up, and so are tracked like any other.
fn inherit_writes(
    (view, is_first_view): (&View, bool),
    disk: DiskId,
    tracker: &Tracker,
    handovers: Option<Vec<Handover>>,
) {
    match view.disks[&disk].behind {
        // The fence that shut them out was a stamp.
        None => tracker.rely_on(Stamp { epoch: view.epoch, count: 0 }),
        // It was online until the cold start, which replays whatever followed the last stamp.
        Some(behind) if behind.since >= view.founded && view.members_since == view.founded => {}
        Some(_) => match handovers {
            Some(handovers) => handovers.iter().for_each(|handover| tracker.inherit(handover)),
            None if is_first_view => tracker.start_without_past(),
            // The mirrors cannot tell: a write may have reached them many epochs before it gave the disk up.
            None => tracker.lose_track(),
        },
    }
}

impl Disks {
    /// Knows no disk until it has adopted a view.
    pub fn new(
        runtime: &Runtime,
        (membership, view): (&Membership, &Arc<View>),
        settings: &Settings,
        grain: Grain,
    ) -> Self {
        let (view, links) = (view.clone(), BTreeMap::new());
        let routes = Some(Arc::new(Routes { view, links, adopted_by_all: Epoch(0) }));
        Self {
            runtime: runtime.clone(),
            membership: membership.clone(),
            settings: settings.clone(),
            grain,
            handovers: Handovers::default(),
            read_times: ReadTimes::new(),
            ios: AtomicU64::default(),
            omissions: Omissions::default(),
            lags: Lags::default(),
            slow: Watched::default(),
            state: Watched::new(State { routes, adopted: BTreeMap::new() }),
        }
    }

    /// Sends all later I/O by `view`. With `inherit`, this member answers from now on for the writes
    /// of those that have left.
    pub fn adopt(&self, view: Arc<View>, inherit: bool) -> Result<(), Error> {
        let old = self.routes()?;
        assert!(
            old.view.epoch <= view.epoch,
            "storage invariant 3: reads go back to an older view"
        );
        let link = |(id, disk): (&DiskId, &Disk)| (*id, self.link(*id, disk, old.links.get(id)));
        let links: BTreeMap<DiskId, Link> = view.disks.iter().map(link).collect();
        for removed in old.links.iter().filter(|(id, _)| !links.contains_key(id)) {
            removed.1.client.iter().for_each(DataClient::close);
        }
        if inherit {
            for (id, link) in &links {
                let handovers = self.handovers.of_those_gone(&old.view, &view, *id);
                inherit_writes((&view, old.links.is_empty()), *id, &link.tracker, handovers);
            }
        }
        self.handovers.forget_those_gone(&view);
        self.state.update(|state| {
            if let Some(routes) = &mut state.routes {
                *routes = Arc::new(Routes { view, links, adopted_by_all: routes.adopted_by_all });
            }
            state.count_adoptions();
        });
        Ok(())
    }

    fn link(&self, id: DiskId, disk: &Disk, old: Option<&Link>) -> Link {
        let in_group = disk.in_group();
        let mut client = old.and_then(|old| old.client.clone());
        // Closing fails the requests that wait for this disk, and they look for another way.
        if let Some(outdated) = client.take_if(|client| !in_group || client.boot() != disk.boot) {
            outdated.close();
        }
        let connect = || {
            let Self { runtime, membership, settings, .. } = self;
            let (credentials, endpoint) =
                (membership.credentials(), Endpoint { disk: id, address: disk.address.clone() });
            DataClient::new(
                runtime,
                credentials,
                endpoint,
                membership.me(),
                disk.boot,
                &settings.disk,
            )
        };
        let is_online = |state| state == DiskState::Online;
        let unturned = old.filter(|old| is_online(old.state) == is_online(disk.state));
        Link {
            state: disk.state,
            turned_at: unturned.map_or_else(|| self.runtime.now(), |old| old.turned_at),
            since: disk.since,
            client: in_group.then(|| client.unwrap_or_else(connect)),
            tracker: old.map_or_else(|| Tracker::new(self.grain), |old| old.tracker.clone()),
            receipts: old.map(|old| old.receipts.clone()).unwrap_or_default(),
            complaints: Arc::new(Semaphore::new(1)),
        }
    }

    /// Stops all new writes for good. Returns the view that the handovers are for, and the handovers.
    pub fn hand_over(&self) -> Result<(Arc<View>, BTreeMap<DiskId, Handover>), Error> {
        let routes = self.routes()?;
        let handover =
            |(id, link): (&DiskId, &Link)| (*id, link.tracker.hand_over(routes.view.members_since));
        Ok((routes.view.clone(), routes.links.iter().map(handover).collect()))
    }

    /// Takes over `estate`, as far as it holds for this member's `first` view.
    pub fn inherit_estate(&self, estate: &Estate, first: &View) -> Result<(), Error> {
        for (disk, link) in &self.routes()?.links {
            if let Some(handover) = estate.handover_for(first, *disk) {
                self.runtime.probe("storage: the last member's estate was inherited");
                link.tracker.inherit_past(handover);
            }
        }
        Ok(())
    }

    /// For each disk that is behind in the view that has just been adopted.
    pub fn make_wills(&self) -> Result<Vec<(DiskId, Handover)>, Error> {
        let routes = self.routes()?;
        let behind = routes.links.iter().filter(|(_, link)| link.state != DiskState::Online);
        Ok(behind.map(|(&disk, link)| (disk, link.tracker.make_will(&routes.view))).collect())
    }

    /// The chunks of an extent that were written from `epoch` on, by the word of a copy that has been
    /// online ever since. Without one, all.
    pub async fn written_since(&self, mirrors: &Mirrors, epoch: Epoch) -> Result<ChunkMask, Error> {
        let routes = self.routes()?;
        let witness = mirrors.iter().find_map(|copy| {
            let client = routes.online(copy.disk)?;
            (routes.links[&copy.disk].since <= epoch).then_some((client, self.offset(*copy, 0)))
        });
        let Some((client, start)) = witness else { return Ok(self.grain.whole_extent()) };
        Ok(match client.written_since(start..start + self.grain.extent_size, epoch).await {
            Ok(parts) => {
                let touched = parts.into_iter().flat_map(|part| self.grain.touched(part));
                touched.fold(0, |all, (_, chunks)| all | chunks)
            }
            Err(_) => self.grain.whole_extent(),
        })
    }

    pub fn note_adoption(&self, member: Member, epoch: Epoch) {
        self.state.update(|state| {
            let known = state.adopted.entry(member.node).or_insert((member, epoch));
            *known = (*known).max((member, epoch));
            state.count_adoptions();
        });
    }

    /// Fails all I/O, now and later.
    pub fn close(&self) {
        let routes = self.state.update(|state| state.routes.take());
        let links = routes.iter().flat_map(|routes| routes.links.values());
        links.filter_map(|link| link.client.as_ref()).for_each(DataClient::close);
    }

    pub(super) fn routes(&self) -> Result<Arc<Routes>, Error> {
        self.state.read(|state| state.routes.clone()).ok_or(Error::Evicted)
    }

    pub(super) async fn routes_when(
        &self,
        condition: impl Fn(&Arc<Routes>) -> bool,
    ) -> Result<Arc<Routes>, Error> {
        let found = |state: &State| match &state.routes {
            Some(routes) => condition(routes).then(|| Ok(routes.clone())),
            None => Some(Err(Error::Evicted)),
        };
        self.state.wait_for(found).await
    }

    /// The view that I/O now goes by. It may lag the cluster service's by a moment.
    pub fn view(&self) -> Result<Arc<View>, Error> {
        Ok(self.routes()?.view.clone())
    }

    /// Waits until I/O goes by the view that the cluster service has now, or by a later one.
    pub async fn catch_up(&self) -> Result<Arc<View>, Error> {
        let epoch = self.membership.view().epoch;
        self.view_when(|view| view.epoch >= epoch).await
    }

    pub async fn view_when(&self, condition: impl Fn(&View) -> bool) -> Result<Arc<View>, Error> {
        Ok(self.routes_when(|routes| condition(&routes.view)).await?.view.clone())
    }

    /// Waits until no member reads by a view before `epoch`.
    pub async fn await_adoption(&self, epoch: Epoch) -> Result<(), Error> {
        self.routes_when(|routes| routes.adopted_by_all >= epoch).await.map(drop)
    }

    /// For how long this member has seen `disk` online without a break, or else not online.
    pub fn steady_for(&self, disk: DiskId) -> Duration {
        let turned_at = self.routes().ok().and_then(|it| Some(it.links.get(&disk)?.turned_at));
        turned_at.map(|at| self.runtime.now() - at).unwrap_or_default()
    }

    /// Whether `zone` has data, and all of that has been offline for so long that its votes leave.
    pub fn has_lost_zone(&self, view: &View, zone: u16) -> bool {
        let Some(patience) = self.settings.vote_patience else { return false };
        let is_overdue = |disk| !view.disks[&disk].in_group() && self.steady_for(disk) >= patience;
        let mut disks = view.data_disks_in(zone).peekable();
        disks.peek().is_some() && disks.all(is_overdue)
    }

    /// For a disk that every member has heard of.
    pub fn tracker_unless_removed(&self, disk: DiskId) -> Option<Tracker> {
        Some(self.routes().ok()?.links.get(&disk)?.tracker.clone())
    }

    pub(super) async fn tracker(&self, disk: DiskId) -> Result<Tracker, Error> {
        let routes = self.routes_when(|routes| routes.links.contains_key(&disk)).await?;
        Ok(routes.links[&disk].tracker.clone())
    }

    /// What `disk`, resyncing since `since`, may lack of this member's writes. From the return on,
    /// each of its writes goes to the disk, and none that it gave up on can still land there.
    pub async fn changes(&self, disk: DiskId, since: Epoch) -> Result<Option<Changes>, Error> {
        let routes = self.routes_when(|routes| routes.view.epoch >= since).await?;
        let link = routes.links.get(&disk).filter(|link| link.since == since);
        let Some(Link { client: Some(client), tracker, .. }) = link else { return Ok(None) };
        if client.ready().await.is_err() {
            return Ok(None);
        }
        let lowest_stamp = routes.view.disks[&disk].behind.and_then(|behind| behind.lowest_stamp);
        Ok(Some(tracker.drain(lowest_stamp).await))
    }

    /// Asks the cluster for `change`, unless a complaint about `disk` was made a moment ago.
    pub(super) fn complain(&self, routes: &Routes, disk: DiskId, change: Change) {
        let Ok(turn) = routes.links[&disk].complaints.clone().try_acquire_owned() else { return };
        let (runtime, membership) = (self.runtime.clone(), self.membership.clone());
        self.runtime.spawn(async move {
            tracing::warn!(?change, "a disk is failing");
            if let Err(error) = membership.propose(change).await {
                tracing::warn!(%disk, %error, "the failing disk stays as it is");
            }
            runtime.sleep(WATCH_INTERVAL).await;
            drop(turn);
        });
    }

    pub fn any_client(&self, is_so: impl Fn(&DataClient) -> bool) -> bool {
        let Ok(routes) = self.routes() else { return false };
        routes.links.values().filter_map(|link| link.client.as_ref()).any(is_so)
    }

    /// Reports disks that answer heartbeats, so that the cluster service is content, but no data.
    ///
    /// The fault may lie with this member or with the way to the disk, and all members together find
    /// that out. One member's word is enough only if the way has been clear all along.
    pub async fn watch_for_silence(&self) -> Result<(), Error> {
        // It takes two looks, since a process that has been paused finds every disk silent.
        let mut suspects = Vec::new();
        loop {
            for _ in 0..GLANCES {
                self.runtime.sleep(WATCH_INTERVAL / GLANCES).await;
                let routes = self.routes()?;
                self.lags.glance(&routes);
                let clients = routes.links.values().filter_map(|link| link.client.as_ref());
                if clients.map(DataClient::take_bytes_read).sum::<u64>() >= HEAVY_READ_BYTES {
                    self.membership.note_heavy_reads();
                }
                self.note_slow(self.lags.far_behind_most());
                self.note_slow(self.lags.pairs_late_with_logs(&routes));
                self.suspend_slow_vote_slots(&routes);
                if self.any_client(|client| client.silent_for() > WATCH_INTERVAL / 2) {
                    self.membership.doubt_data_paths();
                }
            }
            let routes = self.routes()?;
            let clients = routes.links.values().filter_map(|link| link.client.as_ref());
            let clear_for =
                |client: &DataClient| self.membership.data_path_clear_for(client.disk());
            let silent: Vec<_> = clients
                .filter(|client| clear_for(client) > self.settings.disk_silence_limit / 2)
                .filter(|client| client.silent_for() > self.settings.disk_silence_limit)
                .map(|client| (client.disk(), client.boot()))
                .collect();
            for &(disk, boot) in silent.iter().filter(|disk| suspects.contains(*disk)) {
                self.complain(&routes, disk, Change::DiskFailed { disk, boot });
            }
            suspects = silent;
        }
    }
}
