//! A whole cluster in the simulator, for the tests of this layer and those above it.
//!
//! Node `n` is the process `node{n}`, and disk `d` the process `disk{d}`. Each node does what an
//! instance does: it joins, opens the layers under test, runs until it is evicted, and starts over.
//! Checkers watch every run for two records of one epoch, and for a write after an eviction.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use conclave_disk::{DiskServer, FenceRecord};
use conclave_runtime::Runtime;
use conclave_simulator::{Drive, Process, World};
use conclave_transport::Credentials;
use conclave_types::{ClusterId, DiskId, Epoch, NodeId};
use parking_lot::Mutex;

use crate::MissingDisks;
use crate::record::Record;
use crate::{Config, DiskConfig, DiskState, Membership, NodeAddresses, Published, Settings, View};

/// How long [`Cluster::start`] and the like wait, in simulated time, before they fail the test.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// The size of a cluster. The first disks vote.
#[derive(Clone, Debug)]
pub struct Shape {
    pub nodes: u16,
    pub disks: u16,
    pub vote_disks: u16,
    /// So many of those, from the first on, hold no data.
    pub vote_only_disks: u16,
    /// The disks are dealt out to so many in turn. By default each is one of its own.
    pub failure_groups: u16,
    /// In bytes. Simulated disks are sparse.
    pub disk_capacity: u64,
    pub settings: Settings,
}

impl Shape {
    pub fn new(nodes: u16, disks: u16) -> Self {
        let vote_disks = if disks >= 3 { 3 } else { 1 };
        // The layers' tests kill one node at step after step, and rests would only thin those faults out.
        // This crate's own tests have them, and so do those of whole instances.
        let settings = Settings { relapse_rest: Duration::ZERO, ..Settings::default() };
        Self {
            nodes,
            disks,
            vote_disks,
            vote_only_disks: 0,
            failure_groups: u16::MAX,
            disk_capacity: 1 << 30,
            settings,
        }
    }

    /// Starts a disk server for the first time.
    pub fn start_disk(&self, world: &World, number: u16) {
        let Config { credentials, settings, .. } = self.config();
        let config = conclave_disk::Config {
            disk: DiskId(number),
            listen: disk_address(number),
            path: format!("disk{number}").into(),
            capacity: self.disk_capacity,
        };
        world.process(&format!("disk{number}")).start(move |runtime| {
            let (credentials, config) = (credentials.clone(), config.clone());
            let settings = settings.disk.clone();
            async move {
                // As under a supervisor, a server that cannot start is tried again.
                let _server = loop {
                    match DiskServer::start(&runtime, &credentials, config.clone(), &settings).await
                    {
                        Ok(server) => break server,
                        Err(error) => tracing::warn!(%error, "the disk server cannot start"),
                    }
                    runtime.sleep(Duration::from_millis(500)).await;
                };
                std::future::pending().await
            }
        });
    }

    pub fn config(&self) -> Config {
        let disk = |number: u16| DiskConfig {
            address: disk_address(number),
            failure_group: (number - 1) % self.failure_groups + 1,
            vote: number <= self.vote_disks,
            holds_data: number > self.vote_only_disks,
        };
        Config {
            credentials: Credentials::new(ClusterId(1), [7; 32]),
            nodes: (1..=self.nodes)
                .map(|number| (NodeId(number), node_addresses(number)))
                .collect(),
            disks: (1..=self.disks).map(|number| (DiskId(number), disk(number))).collect(),
            remembered_disks: BTreeMap::new(),
            zones: Default::default(),
            settings: self.settings.clone(),
        }
    }
}

pub fn disk_address(number: u16) -> String {
    format!("disk{number}:1")
}

fn node_addresses(number: u16) -> NodeAddresses {
    NodeAddresses { mesh: format!("node{number}:1"), heartbeat: format!("node{number}:2") }
}

/// One incarnation of a node, with the layers that the test opened on it.
#[derive(Clone)]
pub struct Life<T> {
    /// Tasks spawned here run on the node, and die with the incarnation.
    pub runtime: Runtime,
    pub membership: Membership,
    pub layers: T,
    /// Which run of the process it belongs to. A killed one's tasks are not dropped at once.
    start: u32,
}

impl<T> Life<T> {
    /// Runs `work` on the node. `None` if the incarnation ends first.
    pub async fn run<R: Send + 'static>(
        &self,
        work: impl Future<Output = R> + Send + 'static,
    ) -> Option<R> {
        self.runtime.spawn_owned(work).await.ok()
    }
}

type Lives<T> = Arc<Mutex<BTreeMap<NodeId, Life<T>>>>;

/// A test's handle on a simulated cluster. Cheap to clone.
#[derive(Clone)]
pub struct Cluster<T> {
    pub world: World,
    pub shape: Shape,
    lives: Lives<T>,
    fences: Fences,
    launch: Arc<dyn Fn(NodeId, Config) + Send + Sync>,
}

impl<T: Clone + Send + 'static> Cluster<T> {
    /// Starts the disks, formats them, starts the nodes, and waits until all have opened.
    ///
    /// `format` lays out the disks through the formatter's membership. `open` runs on a node each
    /// time that it has joined. It may fail only because the node was evicted meanwhile.
    pub async fn start<Formatting, Opening, E>(
        world: &World,
        shape: Shape,
        format: impl FnOnce(Runtime, Membership) -> Formatting + Send + 'static,
        open: impl Fn(Runtime, Membership) -> Opening + Send + Sync + 'static,
    ) -> Self
    where
        Formatting: Future<Output = ()> + Send,
        Opening: Future<Output = Result<T, E>> + Send + 'static,
        E: Display + Send + 'static,
    {
        let fences = install_checkers(world);
        let (lives, open) = (Lives::default(), Arc::new(open));
        let (its_world, its_lives) = (world.clone(), lives.clone());
        let launch = Arc::new(move |node: NodeId, config: Config| {
            let (lives, open) = (its_lives.clone(), open.clone());
            let process = its_world.process(&format!("node{node}"));
            process.clone().start(move |runtime| {
                let (config, start) = (config.clone(), process.starts());
                run_node(runtime, config, node, start, lives.clone(), open.clone())
            });
        });
        let cluster = Self { world: world.clone(), shape, lives, fences, launch };
        (1..=cluster.shape.disks).for_each(|number| cluster.start_disk(number));
        cluster.format(format).await;
        (1..=cluster.shape.nodes).for_each(|number| cluster.start_node(number));
        world.within(PATIENCE, cluster.whole()).await;
        cluster
    }

    async fn format<Formatting: Future<Output = ()> + Send>(
        &self,
        format: impl FnOnce(Runtime, Membership) -> Formatting + Send + 'static,
    ) {
        let (process, config) = (self.world.process("formatter"), self.shape.config());
        let runtime = process.boot();
        let formatting = runtime.clone().spawn_owned(async move {
            let membership = crate::format(&runtime, &config).await.expect("blank disks");
            format(runtime, membership.clone()).await;
            membership.finish_format().await.expect("no faults yet");
        });
        self.world.within(PATIENCE, formatting).await.expect("nothing kills the formatter");
        process.kill();
    }

    /// Starts a disk server beyond those of the shape.
    pub fn start_disk(&self, number: u16) {
        self.shape.start_disk(&self.world, number);
    }

    /// Starts a node for the first time. One beyond the shape is in no configuration but its own.
    pub fn start_node(&self, number: u16) {
        let mut config = self.shape.config();
        config.nodes.insert(NodeId(number), node_addresses(number));
        (self.launch)(NodeId(number), config);
    }

    /// Does as the operator of a cold start that waits: starts a node with the word that no disk is old.
    pub fn give_up_missing_disks(&self, number: u16) {
        self.restart_with(number, |settings| self.fences.give_up_any_disk(settings));
    }

    pub fn restart_with(&self, number: u16, change: impl FnOnce(&mut Settings)) {
        let mut config = self.shape.config();
        change(&mut config.settings);
        self.node(number).kill();
        (self.launch)(NodeId(number), config);
    }

    /// Kill, pause or restart a node through this.
    pub fn node(&self, number: u16) -> Process {
        self.world.process(&format!("node{number}"))
    }

    pub fn disk(&self, number: u16) -> Process {
        self.world.process(&format!("disk{number}"))
    }

    /// The device under a disk server, to snapshot, restore, wipe, slow or corrupt.
    pub fn drive(&self, number: u16) -> Drive {
        self.world.drive(format!("disk{number}"))
    }

    pub fn nodes(&self) -> Vec<Process> {
        (1..=self.shape.nodes).map(|number| self.node(number)).collect()
    }

    pub fn disks(&self) -> Vec<Process> {
        (1..=self.shape.disks).map(|number| self.disk(number)).collect()
    }

    /// The node's open incarnation. It may be paused, or evicted without knowing it yet.
    pub fn life(&self, number: u16) -> Option<Life<T>> {
        let life = self.lives.lock().get(&NodeId(number)).cloned();
        let process = self.node(number);
        let is_current = |life: &Life<T>| process.is_alive() && process.starts() == life.start;
        life.filter(|life| is_current(life) && !life.membership.is_evicted())
    }

    /// Waits until the node has an open incarnation.
    pub async fn next_life(&self, number: u16) -> Life<T> {
        self.poll(|| self.life(number)).await
    }

    /// Waits until exactly `nodes` are the members, and have all opened and seen the same view.
    pub async fn members(&self, nodes: impl IntoIterator<Item = u16>) -> Arc<View> {
        let nodes: Vec<u16> = nodes.into_iter().collect();
        self.poll(|| self.agreed_view(&nodes)).await
    }

    /// Waits until every node is a member and has opened, and every disk is online.
    pub async fn whole(&self) -> Arc<View> {
        let nodes: Vec<u16> = (1..=self.shape.nodes).collect();
        let is_whole =
            |view: &Arc<View>| view.disks.values().all(|it| it.state == DiskState::Online);
        self.poll(|| self.agreed_view(&nodes).filter(is_whole)).await
    }

    fn agreed_view(&self, nodes: &[u16]) -> Option<Arc<View>> {
        let lives: Vec<_> = nodes.iter().map(|&number| self.life(number)).collect::<Option<_>>()?;
        let view = lives.first()?.membership.view();
        let agree = lives.iter().all(|life| life.membership.view().epoch == view.epoch);
        (agree && view.members.len() == nodes.len()).then_some(view)
    }

    async fn poll<R>(&self, find: impl Fn() -> Option<R>) -> R {
        loop {
            match find() {
                Some(found) => return found,
                None => self.world.sleep(Duration::from_millis(2)).await,
            }
        }
    }
}

async fn run_node<T, E: Display, Opening: Future<Output = Result<T, E>>>(
    runtime: Runtime,
    config: Config,
    node: NodeId,
    start: u32,
    lives: Lives<T>,
    open: Arc<impl Fn(Runtime, Membership) -> Opening>,
) {
    loop {
        let scope = runtime.scope();
        let runtime = scope.runtime();
        let membership = crate::join(&runtime, &config, node).await.expect("a sound configuration");
        let opened = tokio::select! {
            biased;
            () = membership.evicted() => continue,
            opened = open(runtime.clone(), membership.clone()) => opened,
        };
        match opened {
            Ok(layers) => {
                membership.note_opened();
                let _listed = Listed::new(
                    &lives,
                    Life { runtime, membership: membership.clone(), layers, start },
                );
                membership.evicted().await;
            }
            Err(error) => {
                // A disk may tell a layer of the eviction before the heartbeats tell the service.
                let evicted = runtime.timeout(PATIENCE, membership.evicted()).await;
                assert!(evicted.is_ok(), "node {node} cannot open: {error}");
            }
        }
    }
}

/// Keeps an incarnation on the list for as long as its node's task runs.
struct Listed<T>(Lives<T>, conclave_types::Member);

impl<T> Listed<T> {
    fn new(lives: &Lives<T>, life: Life<T>) -> Self {
        let member = life.membership.me();
        let _replaced = lives.lock().insert(member.node, life);
        Self(lives.clone(), member)
    }
}

impl<T> Drop for Listed<T> {
    fn drop(&mut self) {
        let mut lives = self.0.lock();
        let is_mine = lives.get(&self.1.node).is_some_and(|life| life.membership.me() == self.1);
        let removed = is_mine.then(|| lives.remove(&self.1.node));
        drop(lives);
        drop(removed);
    }
}

/// Every record that some disk has been fenced with.
#[derive(Clone, Default)]
pub struct Fences(Arc<Mutex<BTreeMap<Epoch, FenceRecord>>>);

impl Fences {
    /// Gives up whichever disks are missing at the newest epoch.
    pub fn give_up_any_disk(&self, settings: &mut Settings) {
        let records = self.0.lock();
        let (&epoch, fence) = records.last_key_value().expect("the disks are formatted");
        let disks = Record::decode(&fence.payload).expect("a sound record").view.disks;
        settings.given_up_disks = Some(MissingDisks { epoch, disks: disks.into_keys().collect() });
    }
}

/// Watches for two records of one epoch, and for a write after an eviction.
pub fn install_checkers(world: &World) -> Fences {
    let newest: Arc<Mutex<Option<Arc<View>>>> = Arc::default();
    let published = newest.clone();
    world.observe(move |_, Published { view, .. }| {
        let mut newest = published.lock();
        match &*newest {
            Some(newest) if newest.epoch == view.epoch => assert_eq!(newest, view),
            Some(newest) if newest.epoch > view.epoch => {}
            _ => *newest = Some(view.clone()),
        }
    });
    let fences = Fences::default();
    let records = fences.0.clone();
    world.observe(move |_, event: &conclave_disk::Event| match event {
        conclave_disk::Event::Fenced { record, .. } => {
            let mut records = records.lock();
            let first = records.entry(record.epoch).or_insert_with(|| record.clone());
            assert!(first == record, "two records for epoch {}", record.epoch);
        }
        conclave_disk::Event::Written { disk, member, .. } => {
            let Some(view) = newest.lock().clone() else { return };
            let in_group = view.disks.get(disk).is_some_and(|disk| disk.in_group());
            assert!(
                view.contains(*member) || !in_group,
                "a write of {member} landed on disk {disk} after its eviction, in epoch {}",
                view.epoch
            );
        }
    });
    fences
}
