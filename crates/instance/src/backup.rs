//! Backing up a cluster through its admin service, and restoring in place of a format.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use conclave_backup::{Contents, Progress, Refusal, Request, Source};
use conclave_plan::catalog::Catalog;
use conclave_runtime::{Instant, Runtime, Watched};
use conclave_types::NodeId;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, select_ok};
use parking_lot::Mutex;

use crate::admin::{Session, ask_for_report};
use crate::config::InstanceConfig;
use crate::formatting::{Aim, Formatting};
use crate::{Deployment, Settings};

const REPORT_PATIENCE: Duration = Duration::from_millis(500);

/// How long the instances that read the data for a backup are not chosen anew.
const READERS_LIFE: Duration = Duration::from_secs(30);

/// How often a command that is in use notes where the cluster's disks are. To replace them all takes longer.
const LOOK_PERIOD: Duration = Duration::from_secs(2);

/// Attaching takes up to five round trips, and the other cluster may be seconds away.
const FAR_PATIENCE: Duration = Duration::from_secs(15);

/// What a restore leaves free, for the copies of the first pages and small files that an instance adds.
const SPARE_EXTENTS: u64 = 4;

/// A running cluster, as the source of a backup, or as one of a primary and its standby.
pub struct Cluster {
    pub(crate) runtime: Runtime,
    pub(crate) deployment: Deployment,
    /// The same as it was last found. A command may outlive all the disks and instances that it knew at its start.
    latest: Arc<Mutex<Deployment>>,
    looked_at: Mutex<Instant>,
    instance: Option<NodeId>,
    /// How long the last session took to attach.
    attach_time: Mutex<Duration>,
    idle: Mutex<Vec<Session>>,
    readers: tokio::sync::Mutex<Readers>,
    pub(crate) idle_at_control: Mutex<Vec<Session>>,
}

/// The instances that take turns at reading runs and pages, each with its idle sessions.
#[derive(Default)]
struct Readers {
    chosen_at: Option<Instant>,
    turns: VecDeque<(NodeId, Vec<Session>)>,
}

impl Cluster {
    /// It need not be running yet.
    pub fn new(runtime: &Runtime, deployment: &Deployment) -> Self {
        let (runtime, deployment) = (runtime.clone(), deployment.clone());
        Self {
            latest: Arc::new(Mutex::new(deployment.clone())),
            looked_at: Mutex::new(runtime.now()),
            runtime,
            deployment,
            instance: None,
            attach_time: Mutex::default(),
            idle: Mutex::default(),
            readers: Default::default(),
            idle_at_control: Mutex::default(),
        }
    }

    /// Reaches `instance`, or else one that serves. Later it moves on from one that fails.
    pub async fn reach(
        runtime: &Runtime,
        deployment: &Deployment,
        instance: Option<NodeId>,
    ) -> Result<Self> {
        Session::attach_within(runtime, deployment, instance, FAR_PATIENCE).await?;
        Ok(Self { instance, ..Self::new(runtime, deployment) })
    }

    /// The same without a first look, for a command that waits until some instance serves.
    pub fn preferring(self, instance: Option<NodeId>) -> Result<Self> {
        match instance.filter(|&id| self.deployment.config.instance(id).is_none()) {
            Some(id) => Err(conclave_cluster::Error::UnknownNode(id).into()),
            None => Ok(Self { instance, ..self }),
        }
    }

    async fn session(&self) -> Result<Session, crate::admin::Error> {
        if let Some(session) = self.idle.lock().pop() {
            return Ok(session);
        }
        self.attach(self.choose().await).await
    }

    /// With the instance whose turn it is to read, unless none is fit.
    async fn session_for_data(&self) -> Result<(Option<NodeId>, Session), crate::admin::Error> {
        let (mut readers, now) = (self.readers.lock().await, self.runtime.now());
        if readers.chosen_at.is_none_or(|then| now - then > READERS_LIFE) {
            let instances = self.instances();
            let answers = instances.iter().map(|it| self.if_fit(it));
            let fit = join_all(Vec::from_iter(answers)).await.into_iter().flatten();
            *readers =
                Readers { chosen_at: Some(now), turns: fit.map(|id| (id, Vec::new())).collect() };
        }
        let Some((id, mut idle)) = readers.turns.pop_front() else {
            drop(readers);
            return Ok((None, self.session().await?));
        };
        let session = idle.pop();
        readers.turns.push_back((id, idle));
        drop(readers);
        match session {
            Some(session) => Ok((Some(id), session)),
            None => Ok((Some(id), self.attach(Some(id)).await?)),
        }
    }

    fn instances(&self) -> Vec<InstanceConfig> {
        self.latest.lock().config.instances.clone()
    }

    fn look(&self) -> impl Future<Output = Deployment> + use<> {
        let (runtime, latest) = (self.runtime.clone(), self.latest.clone());
        *self.looked_at.lock() = runtime.now();
        async move {
            let known = latest.lock().clone();
            let whole = known.brought_up_to_date(&runtime).await;
            latest.lock().clone_from(&whole);
            whole
        }
    }

    /// For each request. Once the last known disk has gone, only `cluster.toml` could tell of the others.
    pub(crate) fn keep_track(&self) {
        if self.runtime.now() - *self.looked_at.lock() >= LOOK_PERIOD {
            self.runtime.spawn(self.look().map(drop));
        }
    }

    pub(crate) async fn attach(&self, id: Option<NodeId>) -> Result<Session, crate::admin::Error> {
        let (runtime, deployment) = (&self.runtime, &self.latest.lock().clone());
        // A single instance may be dead, and is waited for only as long as the link needs.
        let patience = id.map_or(FAR_PATIENCE, |_| FAR_PATIENCE.min(2 * *self.attach_time.lock()));
        let attach = async |deployment: &Deployment| {
            let began = runtime.now();
            let session = Session::attach_within(runtime, deployment, id, patience).await;
            session.inspect(|_| *self.attach_time.lock() = runtime.now() - began)
        };
        let error = match attach(deployment).await {
            Ok(session) => return Ok(session),
            Err(error) => error,
        };
        let whole = self.look().await;
        match whole.config.instances.iter().any(|it| !deployment.config.instances.contains(it)) {
            true => attach(&whole).await,
            false => Err(error),
        }
    }

    async fn choose(&self) -> Option<NodeId> {
        let instances = self.instances();
        let answers = instances.iter().map(|it| Box::pin(self.if_fit(it)));
        select_ok(answers).await.ok().map(|(id, _)| id)
    }

    /// That is the one that was asked for, or else any but the hub, whose processors are the scarce ones.
    async fn if_fit(&self, instance: &InstanceConfig) -> Result<NodeId, ()> {
        let report = ask_for_report(&self.runtime, &self.deployment, instance);
        let report = self.runtime.timeout(REPORT_PATIENCE, report).await;
        let report = report.ok().and_then(Result::ok).filter(|it| it.serving).ok_or(())?;
        let mut homes = report.activity.into_iter().flat_map(|it| it.transactions.homes);
        let is_home = homes.any(|home| Some(home.member) == report.member);
        let is_wanted = self.instance.map_or(!is_home, |wanted| wanted == instance.id);
        is_wanted.then_some(instance.id).ok_or(())
    }

    async fn exchange(
        &self,
        request: Request,
        patience: Duration,
    ) -> Result<Result<Bytes, Refusal>, crate::admin::Error> {
        self.keep_track();
        let (reader, mut session) = match request {
            Request::Run { .. } | Request::Pages(_) => self.session_for_data().await?,
            _ => (None, self.session().await?),
        };
        let answer = session.back_up(request, patience).await?;
        if reader.is_none() {
            self.idle.lock().push(session);
        } else if let Some((_, idle)) =
            self.readers.lock().await.turns.iter_mut().find(|it| Some(it.0) == reader)
        {
            idle.push(session);
        }
        Ok(answer)
    }
}

impl Source for Cluster {
    fn ask(&self, request: Request, patience: Duration) -> BoxFuture<'_, Result<Bytes, Refusal>> {
        async move {
            let why = match self.exchange(request, patience).await {
                Ok(answer) => return answer,
                Err(crate::admin::Error::Failed(why) | crate::admin::Error::Unknown(why)) => why,
            };
            // The others probably lead to the same instance.
            self.idle.lock().clear();
            self.readers.lock().await.chosen_at = None;
            Err(if why == Session::OUTDATED { Refusal::ForGood(why) } else { Refusal::ForNow(why) })
        }
        .boxed()
    }
}

/// Reads all of a backup, and fails unless this release could restore and serve it.
pub async fn verify(contents: Contents<'_>, progress: &Watched<Progress>) -> Result<()> {
    let settings = conclave_backup::Settings::default();
    require_catalog(contents, &settings).await?;
    Ok(conclave_backup::verify_contents(contents, &settings, progress).await?)
}

/// Fails unless an instance could load the backup's catalog.
pub async fn require_catalog(
    contents: Contents<'_>,
    settings: &conclave_backup::Settings,
) -> Result<()> {
    let catalog = Catalog::of_rows(&contents.root_rows(settings).await?);
    catalog.map(drop).map_err(|stop| {
        let why = &stop.into_error().message;
        anyhow!("no instance could serve it, as {why}")
    })
}

/// Makes running, blank disks into a disk group with the database of a backup. Until it has
/// succeeded no instance can join. Run again, it goes on from where it was.
pub async fn restore<'a>(
    runtime: &Runtime,
    deployment: &Deployment,
    settings: &Settings,
    contents: impl Into<Contents<'a>>,
    progress: &Watched<Progress>,
) -> Result<()> {
    restore_as(runtime, deployment, settings, (contents.into(), None), progress).await
}

/// With a `bookmark`, the result is a standby.
pub(crate) async fn restore_as(
    runtime: &Runtime,
    deployment: &Deployment,
    settings: &Settings,
    (contents, bookmark): (Contents<'_>, Option<&conclave_standby::Bookmark>),
    progress: &Watched<Progress>,
) -> Result<()> {
    require_catalog(contents, &settings.backup).await?;
    let settings = &mut settings.clone();
    settings.cluster.first_level = contents.level().await?;
    let aim = Aim::Restore { backup: contents.id() };
    let formatting =
        Formatting::begin(runtime, deployment, settings, aim).await.map_err(|error| match error
            .downcast_ref()
        {
            Some(conclave_cluster::Error::AlreadyFormatted(_)) => anyhow!(
                "{error}, and a restore never overwrites one; make a new cluster with \
                     `conclave init`, and restore into it in place of `conclave format`. (If an \
                     earlier restore was interrupted at 100%, it is complete.)"
            ),
            _ => error,
        })?;
    let Formatting { scope, membership, group } = &formatting;
    // An instance that found no room for its log could not start, and then no disk could be added.
    let provide_ring = async |node, bytes| {
        let ring = conclave_pages::provide_ring(group, node, bytes).await;
        ring.context("cannot make the redo logs; if they lack room, use more or larger disks")
    };
    // While the archive is applied, the formatter's log has the room of the first instance's.
    let (first, others) = deployment.config.instances.split_first().expect("there is an instance");
    let rolls_forward = contents.route.is_some_and(|route| !route.is_empty());
    provide_ring(if rolls_forward { membership.me().node } else { first.id }, first.redo.0).await?;
    for instance in others {
        provide_ring(instance.id, instance.redo.0).await?;
    }
    let target = (group, SPARE_EXTENTS * group.extent_size());
    let mut restoration =
        conclave_backup::restore(&scope.runtime(), contents, target, &settings.backup, progress)
            .await?;
    if rolls_forward {
        crate::roll_forward::run(&formatting, &mut restoration, settings.clone()).await?;
        provide_ring(first.id, first.redo.0).await?;
    }
    if let Some(bookmark) = bookmark {
        bookmark.leave_in(group).await?;
    }
    let followed = bookmark.map(|it| it.followed);
    membership.finish_format_after(restoration.finish().await?, followed).await?;
    Ok(())
}
