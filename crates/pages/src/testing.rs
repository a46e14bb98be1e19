//! Clusters with a page cache in the simulator or on real threads, for the tests of this layer and those above it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::Membership;
pub use conclave_cluster::testing::{Cluster, Life, PATIENCE, Shape};
use conclave_disk::DiskServer;
use conclave_redo::Lsn;
use conclave_runtime::Runtime;
use conclave_simulator::World;
use conclave_storage::DiskGroup;
use conclave_types::{Epoch, HashMap, Member, NodeId};
use parking_lot::Mutex;

use crate::{Apply, Error, Event, Mode, Observation, PageId, Pages, Settings, Version};

const KIB: u64 = 1 << 10;

/// The settings of the layers from storage up to this one.
#[derive(Clone, Debug)]
pub struct Setup {
    pub storage: conclave_storage::Settings,
    pub pages: Settings,
}

impl Setup {
    /// Sizes that suit the simulator: a cache of `cache_pages` pages, and logs of 4 MiB.
    pub fn small(cache_pages: u64) -> Self {
        let storage = conclave_storage::Settings {
            extent_size: 256 * KIB,
            checkpoint_after_bytes: 64 * KIB,
            ..Default::default()
        };
        let pages = Settings {
            cache_bytes: Settings::cache_bytes_for(cache_pages),
            redo: conclave_redo::Settings { capacity_bytes: 4096 * KIB, ..Default::default() },
            checkpoint_duration: Duration::from_secs(2),
            scan_chunk_bytes: 128 << 10,
            pending_bytes: 0,
            growth_bytes: 1024 * KIB,
            ..Settings::default()
        };
        Self { storage, pages }
    }

    /// As [`Setup::small`], with the timings, batch sizes and checkpoint policy drawn from the seed.
    pub fn varied(world: &World, cache_pages: u64) -> Self {
        let millis = |choices: &[u64]| Duration::from_millis(*world.choose(choices));
        let small = Self::small(cache_pages);
        let pages = Settings {
            turn: millis(&[0, 4, 20]),
            patience: millis(&[2, 40, 200]),
            redo_target_bytes: *world.choose(&[Some(64 * KIB), Some(1024 * KIB), None]),
            checkpoint_interval: millis(&[100, 2000, 300_000]),
            checkpoint_duration: millis(&[1, 300, 5000]),
            checkpoint_tick: millis(&[10, 50]),
            write_batch_pages: *world.choose(&[1, 8, 256]),
            write_batches: *world.choose(&[1, 4]),
            recovery_bytes: *world.choose(&[256, 16_384]) * KIB,
            scan_chunk_bytes: *world.choose(&[8 << 10, 128 << 10]),
            image_after_changes: *world.choose(&[3, 20, 2048]),
            requests_max: *world.choose(&[4, 16_384, 16_384]),
            sweep_pages: *world.choose(&[1, 1024]),
            read_ahead_bytes: *world.choose(&[32, 16_384]) * KIB,
            past_images: *world.choose(&[4, 8192, 8192]),
            pending_bytes: *world.choose(&[0, 16_384]) * KIB,
            ..small.pages
        };
        Self { pages, ..small }
    }

    /// Lays out the disk group and the data file, through the formatter's membership.
    pub async fn format(&self, runtime: &Runtime, membership: &Membership) {
        let group = conclave_storage::format(runtime, membership, self.storage.clone()).await;
        crate::format(&group.expect("blank disks")).await.expect("an empty disk group");
    }

    pub async fn open(
        &self,
        runtime: &Runtime,
        membership: &Membership,
        apply: Apply,
    ) -> Result<Pages, Error> {
        let group = DiskGroup::open(runtime, membership, self.storage.clone()).await?;
        Pages::open(runtime, membership, &group, self.pages.clone(), apply).await
    }

    /// Starts disks in `directory`, and opens the pages on each of `nodes`, all in this process.
    pub async fn start_on_threads(
        &self,
        runtime: &Runtime,
        (directory, nodes): (&Path, u16),
        apply: Apply,
    ) -> (Vec<Pages>, Vec<DiskServer>) {
        let (mut config, mut servers) = (Shape::new(nodes, 3).config(), Vec::new());
        for (&disk, entry) in &mut config.disks {
            let (listen, path) = ("127.0.0.1:0".into(), directory.join(disk.to_string()));
            let own = conclave_disk::Config { disk, listen, path, capacity: 4 << 30 };
            let thread = runtime.dedicated("disk");
            let server =
                DiskServer::start(&thread, &config.credentials, own, &config.settings.disk);
            let server = server.await.unwrap();
            entry.address = server.address().to_owned();
            servers.push(server);
        }
        let free_address = || {
            std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string()
        };
        for addresses in config.nodes.values_mut() {
            (addresses.mesh, addresses.heartbeat) = (free_address(), free_address());
        }
        let formatter = conclave_cluster::format(runtime, &config).await.unwrap();
        self.format(runtime, &formatter).await;
        formatter.finish_format().await.unwrap();
        let mut all = Vec::new();
        for node in (1..=nodes).map(NodeId) {
            let membership = conclave_cluster::join(runtime, &config, node).await.unwrap();
            all.push(self.open(runtime, &membership, apply).await.unwrap());
        }
        (all, servers)
    }
}

/// Starts a cluster whose nodes open their pages, with this layer's checkers watching.
pub async fn start(world: &World, shape: Shape, setup: Setup, apply: Apply) -> Cluster<Pages> {
    start_with(world, shape, setup, apply, |pages| std::future::ready(Ok::<_, Error>(pages))).await
}

/// As [`start`], but each incarnation goes on to `open` the layers above. That may fail only because
/// the node was evicted meanwhile.
pub async fn start_with<T, E, Opening>(
    world: &World,
    shape: Shape,
    setup: Setup,
    apply: Apply,
    open: impl Fn(Pages) -> Opening + Send + Sync + 'static,
) -> Cluster<T>
where
    T: Clone + Send + 'static,
    E: std::fmt::Display,
    Opening: Future<Output = Result<T, E>> + Send,
{
    install_checkers(world);
    let (its_setup, open) = (setup.clone(), Arc::new(open));
    let format = |runtime, membership| async move { its_setup.format(&runtime, &membership).await };
    let open = move |runtime: Runtime, membership: Membership| {
        let (setup, open) = (setup.clone(), open.clone());
        async move {
            let pages = setup.open(&runtime, &membership, apply).await;
            let pages = pages.map_err(|error| error.to_string())?;
            open(pages).await.map_err(|error| error.to_string())
        }
    };
    Cluster::start(world, shape, format, open).await
}

/// Watches this layer's invariants.
pub fn install_checkers(world: &World) {
    let histories = Arc::new(Mutex::new((Checker::default(), None)));
    let shared = histories.clone();
    world.observe(move |_, Fork(node)| {
        let (trunk, branch) = &mut *shared.lock();
        *branch = Some((*node, trunk.clone(), BTreeSet::from([*node])));
    });
    world.observe(move |_, Observation { member, event }| {
        let (trunk, branch) = &mut *histories.lock();
        let Some((first, branch, nodes)) = branch else { return trunk.check(*member, event) };
        if let Event::Adopted { members, .. } = event
            && members.iter().any(|it| it.node == *first)
        {
            nodes.insert(member.node);
        }
        if nodes.contains(&member.node) { branch } else { trunk }.check(*member, event);
    });
}

struct Fork(NodeId);

/// From now on `node`, with whoever joins it, has a history of its own. It must show all that has been published so far, and nothing more is asked
/// of it for what the others do, or of them for what it does.
pub fn fork_history(world: &World, node: NodeId) {
    world.runtime().observe(|| Fork(node));
}

/// Returns a function that tells whether the memory of the incarnation behind `pages` has been freed.
pub fn watch_memory(pages: &Pages) -> impl Fn() -> bool + use<> {
    pages.watch_memory()
}

/// The crate's first five invariants, watched from outside.
#[derive(Clone, Default)]
struct Checker {
    newest: (Epoch, Vec<Member>),
    generations: HashMap<Member, Epoch>,
    pages: HashMap<PageId, PageState>,
    /// The changes in each log that has not been cut beyond them.
    logs: HashMap<Member, VecDeque<(Lsn, PageId, Version)>>,
}

#[derive(Clone, Default)]
struct PageState {
    access: BTreeMap<Member, Mode>,
    /// Each member's changes that are not known to be durable, oldest first.
    changes: BTreeMap<Member, Vec<(Version, Lsn)>>,
    /// The newest version that has left an instance.
    published: Version,
    stored: Version,
    /// Who is writing it, and for which owner.
    writer: Option<(Member, Member)>,
    /// Whose write of it may yet land, although it has counted as ended.
    straggler: Option<Member>,
}

impl Checker {
    /// An evicted instance may do as it likes with its own memory.
    fn is_evicted(&self, member: Member) -> bool {
        self.generations[&member] < self.newest.0 && !self.newest.1.contains(&member)
    }

    fn check_cut(&mut self, log: Member, end: Lsn) {
        let changes = self.logs.entry(log).or_default();
        while let Some((_, page, version)) = changes.pop_front_if(|change| change.0 <= end) {
            let stored = self.pages[&page].stored;
            assert!(
                stored >= version,
                "the redo of page {page} is cut early: {stored} < {version}"
            );
        }
    }

    fn check(&mut self, member: Member, event: &Event) {
        let page = match *event {
            Event::Adopted { generation, ref members } => {
                self.generations.insert(member, generation);
                self.newest = self.newest.clone().max((generation, members.clone()));
                return;
            }
            _ if self.is_evicted(member) => return,
            Event::Cut { log, end } => return self.check_cut(log, end),
            Event::Changed { page, version, position } => {
                self.logs.entry(member).or_default().push_back((position, page, version));
                page
            }
            Event::Access { page, .. }
            | Event::Stored { page, .. }
            | Event::Left { page, .. }
            | Event::Straggling { page, .. }
            | Event::Writing { page, .. } => page,
        };
        let mut state = self.pages.remove(&page).unwrap_or_default();
        state.access.retain(|&holder, _| !self.is_evicted(holder));
        state.writer.take_if(|(writer, _)| self.is_evicted(*writer));
        state.straggler.take_if(|writer| self.is_evicted(*writer));
        state.check(member, page, event);
        self.pages.insert(page, state);
    }
}

impl PageState {
    fn check(&mut self, member: Member, page: PageId, event: &Event) {
        match *event {
            Event::Adopted { .. } | Event::Cut { .. } => {}
            Event::Stored { version, .. } => self.stored = version,
            Event::Access { access: None, .. } => drop(self.access.remove(&member)),
            Event::Access { access: Some(mode), version, .. } => {
                self.access.insert(member, mode);
                let is_exclusive = self.access.values().any(|&mode| mode == Mode::Exclusive);
                assert!(
                    !is_exclusive || self.access.len() == 1,
                    "page {page} has an exclusive holder and others: {:?}",
                    self.access
                );
                let published = self.published;
                assert!(
                    version >= published,
                    "{member} has page {page} stale: {version} < {published}"
                );
                assert!(
                    mode == Mode::Shared || self.writer.is_none_or(|(_, owner)| owner == member),
                    "page {page} changed owners while it was being written"
                );
                assert!(
                    mode == Mode::Shared || self.straggler.is_none_or(|it| it == member),
                    "page {page} changed owners while a write of it straggled"
                );
            }
            Event::Changed { version, position, .. } => {
                assert_eq!(
                    self.access.get(&member),
                    Some(&Mode::Exclusive),
                    "page {page} is not locked"
                );
                self.changes.entry(member).or_default().push((version, position));
            }
            Event::Left { version, durable, .. } => {
                let changes = self.changes.entry(member).or_default();
                changes.retain(|&(_, position)| position > durable);
                assert!(
                    changes.first().is_none_or(|&(changed, _)| changed > version),
                    "version {version} of page {page} left {member} ahead of its redo"
                );
                self.published = self.published.max(version);
            }
            Event::Straggling { is_in_flight, .. } => {
                let before = std::mem::replace(&mut self.straggler, is_in_flight.then_some(member));
                assert!(before.is_some() != is_in_flight, "two writes of page {page} straggled");
            }
            Event::Writing { is_in_flight: false, .. } => self.writer = None,
            Event::Writing { is_in_flight: true, owner, .. } => {
                assert_eq!(
                    self.writer.replace((member, owner)),
                    None,
                    "page {page} has two writes in flight"
                );
            }
        }
    }
}
