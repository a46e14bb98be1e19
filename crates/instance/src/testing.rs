//! Whole instances in the simulator, assembled exactly as in production, with the checkers of every
//! layer watching. Instance `n` is the process `node{n}`, and disk `d` the process `disk{d}`.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::{Arc, Weak};
use std::time::Duration;

pub use conclave_cluster::testing::PATIENCE;
use conclave_cluster::{DiskState, LogEnd};
use conclave_disk::DiskServer;
use conclave_pages::testing::Setup;
use conclave_simulator::{Drive, Process, World};
use conclave_transport::Credentials;
use conclave_types::{ClusterId, Level, NodeId};
use parking_lot::Mutex;

use crate::config::{Config, DiskConfig, Layout};
pub use crate::role::Role;
use crate::status::Status;
use crate::{Deployment, Instance, Settings, Stack, Stop};

const POLL_PERIOD: Duration = Duration::from_millis(5);

/// As under a supervisor, a disk server that cannot start is tried again after this long.
const RESTART_PAUSE: Duration = Duration::from_millis(500);

impl Settings {
    /// Sizes that make the rare paths common, and timings drawn from the seed.
    pub fn varied(world: &World, cache_pages: u64) -> Self {
        let Setup { storage, pages } = Setup::varied(world, cache_pages);
        let (tree, transaction) =
            (conclave_tree::Settings::small(), conclave_transaction::Settings::small());
        let routing = conclave_routing::Settings::small();
        let bytes = [100, 8 << 10, 256 << 10][world.seed() as usize % 3];
        let (chunk_bytes, segment_bytes, batch_bytes) =
            (bytes.max(16 << 10), bytes.max(4 << 10), bytes);
        let stream = conclave_stream::Settings {
            chunk_bytes,
            segment_bytes,
            batch_bytes,
            ..Default::default()
        };
        Self { storage, pages, tree, transaction, routing, stream, ..Self::default() }
    }
}

/// A test's handle on a simulated cluster. Cheap to clone.
#[derive(Clone)]
pub struct SimulatedCluster {
    pub world: World,
    /// Has the addresses and the password that clients need.
    pub deployment: Deployment,
    /// Begins the names of its processes.
    prefix: &'static str,
    settings: Settings,
    fences: conclave_cluster::testing::Fences,
    instances: Arc<Mutex<BTreeMap<NodeId, Weak<Instance>>>>,
    added_disks: Arc<Mutex<Vec<u16>>>,
    /// The logs' ends that instances have asked to give up. Unless a test expects that, it fails.
    doubted_log_ends: Arc<Mutex<Option<Vec<LogEnd>>>>,
}

impl SimulatedCluster {
    pub const SECOND: &str = "second-";

    /// Starts and formats the disks, starts the instances, and waits until they all serve.
    pub async fn start(world: &World, instances: u16, disks: u16, settings: Settings) -> Self {
        let layout = Layout { instances, disks, ..Layout::default() };
        Self::start_with(world, layout, settings).await
    }

    /// As [`SimulatedCluster::start`], with the disk size and the failure groups of `layout`.
    pub async fn start_with(world: &World, layout: Layout, settings: Settings) -> Self {
        let cluster = Self::blank(world, layout, settings);
        let formatted =
            async { crate::format(&world.runtime(), &cluster.deployment, &cluster.settings).await };
        world.within(PATIENCE, formatted).await.expect("blank disks");
        cluster.start_instances().await;
        cluster
    }

    /// Starts only the disks, and leaves them blank.
    pub fn blank(world: &World, layout: Layout, settings: Settings) -> Self {
        let layout = Layout { tls: Some(false), ..layout };
        Self::with_config(world, layout.plan(ClusterId(1)).expect("a valid shape"), settings)
    }

    /// Starts only the disks, with whatever their drives hold.
    pub fn with_config(world: &World, config: Config, settings: Settings) -> Self {
        Self::named(world, "", config, settings)
    }

    /// As [`Self::blank`], beside another cluster. Its processes' names begin with [`Self::SECOND`], and so must
    /// that of the one which formats it.
    pub fn second(world: &World, layout: Layout, settings: Settings) -> Self {
        let config =
            Layout { tls: Some(false), ..layout }.plan(ClusterId(2)).expect("a valid shape");
        world.set_apart(Self::SECOND, || Self::named(world, Self::SECOND, config, settings))
    }

    fn named(world: &World, prefix: &'static str, mut config: Config, settings: Settings) -> Self {
        let fences = conclave_cluster::testing::install_checkers(world);
        conclave_storage::testing::install_checkers(world);
        conclave_pages::testing::install_checkers(world);
        for disk in &mut config.disks {
            disk.address.host = format!("{prefix}disk{}", disk.id);
        }
        for it in &mut config.instances {
            (it.monitor, it.redo.0) = (None, settings.pages.redo.capacity_bytes);
            it.move_to(&format!("{prefix}node{}", it.id));
        }
        let credentials = Credentials::new(config.id, [7; 32]);
        let deployment = Deployment {
            config,
            directory: None,
            remembered_disks: Default::default(),
            credentials,
            password: "password".into(),
            server_identity: None,
            secrets_digest: [0; 32],
        };
        let cluster = Self {
            world: world.clone(),
            deployment,
            prefix,
            settings,
            fences,
            instances: Arc::default(),
            added_disks: Arc::default(),
            doubted_log_ends: Arc::default(),
        };

        cluster.deployment.config.disks.iter().for_each(|disk| cluster.start_disk(disk));
        cluster
    }

    /// Starts the server of a disk that is in no instance's configuration.
    pub fn add_disk_server(&self, disk: &DiskConfig) {
        self.added_disks.lock().push(disk.id.0);
        self.start_disk(disk);
    }

    /// Waits until they all serve.
    pub async fn start_instances(&self) {
        self.deployment.config.instances.iter().for_each(|it| self.start_instance(it.id));
        self.world.within(PATIENCE, self.whole()).await;
    }

    fn start_disk(&self, disk: &DiskConfig) {
        let (credentials, settings) =
            (self.deployment.credentials.clone(), self.settings.storage.disk.clone());
        let (listen, path) = (disk.address.to_string(), disk.address.host.clone().into());
        let config = conclave_disk::Config { disk: disk.id, listen, path, capacity: disk.size.0 };
        self.disk(disk.id.0).start(move |runtime| {
            let (credentials, settings, config) =
                (credentials.clone(), settings.clone(), config.clone());
            async move {
                loop {
                    match DiskServer::start(&runtime, &credentials, config.clone(), &settings).await
                    {
                        Ok(_server) => pending().await,
                        Err(_) => runtime.sleep(RESTART_PAUSE).await,
                    }
                }
            }
        });
    }

    /// Asks an instance to stop. Returns when its process has ended, or has been restarted.
    pub async fn stop(&self, id: u16, how: Stop) {
        let instance = self.instances.lock().get(&NodeId(id)).cloned().unwrap_or_default();
        instance.upgrade().inspect(|instance| instance.stop(how));
        while instance.strong_count() > 0 {
            self.world.sleep(POLL_PERIOD).await;
        }
    }

    /// Starts an instance that only it knows of: the others keep the configuration that they have.
    pub fn add_instance(&mut self, id: u16) {
        let (config, host) = (&mut self.deployment.config, format!("{}node{id}", self.prefix));
        config
            .instances
            .push(config.sibling_of(&config.instances[0], NodeId(id), &host).expect("a valid id"));
        self.start_instance(NodeId(id));
    }

    /// Does as the operator of a cold start that waits: starts an instance with the word that no disk is old.
    pub fn give_up_missing_disks(&self, id: u16) {
        self.restart_with(id, |settings| self.fences.give_up_any_disk(&mut settings.cluster));
    }

    /// The logs' ends for which instances have refused to serve since the last call. Before the first, none may.
    pub fn take_doubted_log_ends(&self) -> Vec<LogEnd> {
        self.doubted_log_ends.lock().replace(Vec::new()).unwrap_or_default()
    }

    /// Its later restarts have these settings too.
    pub fn restart_with(&self, id: u16, change: impl FnOnce(&mut Settings)) {
        let mut changed = self.clone();
        change(&mut changed.settings);
        self.node(id).kill();
        changed.start_instance(NodeId(id));
    }

    /// Kills a process, and starts it as a release that has the levels up to `newest_level`.
    pub fn install(&self, process: &Process, newest_level: Level) {
        let mut release = self.clone();
        release.deployment.credentials = self.deployment.credentials.posing_as(newest_level);
        process.kill();
        let config = &self.deployment.config;
        let disk = config.disks.iter().find(|it| self.disk(it.id.0) == *process);
        let instance = config.instances.iter().find(|it| self.node(it.id.0) == *process);
        disk.inspect(|disk| release.start_disk(disk));
        instance.inspect(|instance| release.start_instance(instance.id));
    }

    fn start_instance(&self, node: NodeId) {
        let parts = (self.deployment.clone(), self.settings.clone(), self.instances.clone());
        let doubted = self.doubted_log_ends.clone();
        self.node(node.0).start(move |runtime| {
            let (deployment, settings, instances) = parts.clone();
            let doubted = doubted.clone();
            async move {
                let instance = Arc::new(
                    Instance::new(&runtime, &deployment, node, settings).expect("free ports"),
                );
                instances.lock().insert(node, Arc::downgrade(&instance));
                use conclave_cluster::Error::{OtherRelease, Outdated};
                let Err(error) = instance.run().await else { return };
                let end = LogEnd::quoted_in(&format!("{error:#}"));
                match (error.downcast_ref(), doubted.lock().as_mut().zip(end)) {
                    (Some(OtherRelease(..) | Outdated(_)), _) => {
                        runtime.probe("instance: refused as too old")
                    }
                    (_, Some((doubted, end))) => {
                        doubted.push(end);
                        runtime.probe("instance: refused for a log's end")
                    }
                    _ => panic!("instance {node} gave up: {error:#}"),
                }
            }
        });
    }

    pub fn node(&self, id: u16) -> Process {
        self.world.process(&format!("{}node{id}", self.prefix))
    }

    pub fn disk(&self, id: u16) -> Process {
        self.world.process(&format!("{}disk{id}", self.prefix))
    }

    /// The device under a disk server.
    pub fn drive(&self, id: u16) -> Drive {
        self.world.drive(format!("{}disk{id}", self.prefix))
    }

    pub fn nodes(&self) -> Vec<Process> {
        self.deployment.config.instances.iter().map(|it| self.node(it.id.0)).collect()
    }

    pub fn disks(&self) -> Vec<Process> {
        let first = self.deployment.config.disks.iter().map(|it| it.id.0);
        first.chain(self.added_disks.lock().clone()).map(|id| self.disk(id)).collect()
    }

    /// The layers of a serving instance. It may be paused, or evicted without knowing it yet.
    pub fn stack(&self, id: u16) -> Option<Stack> {
        let instance = self.instances.lock().get(&NodeId(id)).and_then(Weak::upgrade);
        instance?.stack().filter(|stack| self.node(id).is_alive() && !stack.membership.is_evicted())
    }

    /// What `conclave status` would say.
    pub async fn status(&self) -> Status {
        let runtime = self.world.runtime();
        Status::collect(&runtime, &self.deployment, &self.settings.cluster)
            .await
            .expect("a sound record")
    }

    pub fn has_loaded_catalog(&self, instance: u16) -> bool {
        self.stack(instance)
            .is_some_and(|it| it.catalog.get() == crate::catalog::CatalogState::Loaded)
    }

    /// Waits until every instance serves in one epoch, in which every disk is online.
    pub async fn whole(&self) {
        while self.whole_epoch().is_none() {
            self.world.sleep(POLL_PERIOD).await;
        }
    }

    fn whole_epoch(&self) -> Option<conclave_types::Epoch> {
        let view_of = |id: NodeId| Some(self.stack(id.0)?.membership.view());
        let instances = self.deployment.config.instances.iter();
        let views: Vec<_> = instances.map(|it| view_of(it.id)).collect::<Option<_>>()?;
        let agreed = views.iter().all(|view| view.epoch == views[0].epoch);
        let online = views[0].disks.values().all(|disk| disk.state == DiskState::Online);
        (agreed && online).then_some(views[0].epoch)
    }
}
