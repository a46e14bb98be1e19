//! A command's end of the admin service.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::Runtime;
use conclave_storage::{Rebalancing, Reshape};
use conclave_transport::{Connection, Purpose};
use conclave_types::{Level, NodeId, codec};
use futures::future::select_ok;
use serde::de::DeserializeOwned;

use super::{Answer, Error, Files, MESSAGE_BYTES_MAX, Opening, Report, Request};
use crate::Deployment;
use crate::check::CheckReport;
use crate::config::InstanceConfig;
use crate::monitor::Reading;
use crate::scrub::{Order, Scrub};

/// For reaching an instance at all.
const ATTACH_PATIENCE: Duration = Duration::from_secs(5);

/// For a message that is sent together with the one before it.
const SEQUEL_PATIENCE: Duration = Duration::from_millis(100);

/// For an answer about files. It outlasts any takeover or eviction.
const FILE_PATIENCE: Duration = Duration::from_secs(120);

/// For a request that may be made twice, and is better made elsewhere than left with a dead machine.
const REPEATABLE_PATIENCE: Duration = Duration::from_secs(15);

pub(crate) async fn ask_for_report(
    runtime: &Runtime,
    deployment: &Deployment,
    instance: &InstanceConfig,
) -> Result<Report, conclave_transport::Error> {
    let (mut connection, report) = open(runtime, deployment, instance, Opening::Report).await?;
    // An instance that has none hangs up.
    let standstills = runtime.timeout(SEQUEL_PATIENCE, connection.reader.receive()).await;
    let standstills = standstills.ok().and_then(Result::ok).unwrap_or_default();
    let wrong_clocks = runtime.timeout(SEQUEL_PATIENCE, connection.reader.receive()).await;
    let wrong_clocks = wrong_clocks.ok().and_then(Result::ok).unwrap_or_default();
    Ok(Report { standstills, wrong_clocks, ..report })
}

pub(crate) async fn ask_for_takeover(
    runtime: &Runtime,
    deployment: &Deployment,
    instance: &InstanceConfig,
) -> Result<Option<conclave_cluster::Takeover>, conclave_transport::Error> {
    Ok(open(runtime, deployment, instance, Opening::Takeover).await?.1)
}

/// Has `instance` drain and end, as SIGTERM does, unless no other would serve. Returns whether it could be reached.
pub async fn ask_to_drain(
    runtime: &Runtime,
    deployment: &Deployment,
    instance: &InstanceConfig,
) -> bool {
    let asking = open::<()>(runtime, deployment, instance, Opening::Drain);
    matches!(runtime.timeout(ATTACH_PATIENCE, asking).await, Ok(Ok(_)))
}

/// The instance's counters, and the tables and keys that were busiest on it within `window`.
pub async fn ask_for_reading(
    runtime: &Runtime,
    deployment: &Deployment,
    instance: &InstanceConfig,
    window: Duration,
) -> Result<Reading, conclave_transport::Error> {
    Ok(open(runtime, deployment, instance, Opening::Reading { window }).await?.1)
}

/// What it has counted for `pg_stat_statements`. Only from level 6 on.
pub async fn ask_for_statements(
    runtime: &Runtime,
    deployment: &Deployment,
    instance: &InstanceConfig,
) -> Result<Option<crate::monitor::StatementCounts>, conclave_transport::Error> {
    Ok(open(runtime, deployment, instance, Opening::Statements).await?.1)
}

async fn open<T: DeserializeOwned>(
    runtime: &Runtime,
    deployment: &Deployment,
    instance: &InstanceConfig,
    opening: Opening,
) -> Result<(Connection, T), conclave_transport::Error> {
    let (credentials, address) = (&deployment.credentials, instance.admin.to_string());
    let mut connection =
        conclave_transport::connect(runtime, credentials, &address, Purpose::Admin).await?;
    connection.reader.set_limit(MESSAGE_BYTES_MAX);
    connection.writer.send(&opening).await?;
    let answer = connection.reader.receive().await?;
    Ok((connection, answer))
}

/// A connection to one incarnation of one instance. After an [`Error::Unknown`] it is of no use.
pub struct Session {
    runtime: Runtime,
    connection: Connection,
}

impl Session {
    /// Why no later try will attach either.
    pub(crate) const OUTDATED: &str =
        "the cluster has been upgraded beyond this program; run the new release";

    /// Attaches to `instance`, or else to whichever serving instance answers first.
    pub async fn attach(
        runtime: &Runtime,
        deployment: &Deployment,
        instance: Option<NodeId>,
    ) -> Result<Self, Error> {
        let error = match Self::attach_within(runtime, deployment, instance, Duration::ZERO).await {
            Err(error) if deployment.directory.is_some() => error,
            outcome => return outcome,
        };
        let whole = deployment.brought_up_to_date(runtime).await;
        match whole.config.instances == deployment.config.instances {
            true => Err(error),
            false => Self::attach_within(runtime, &whole, instance, Duration::ZERO).await,
        }
    }

    /// The same among only the instances that `deployment` has, with at least so much `patience`.
    pub(crate) async fn attach_within(
        runtime: &Runtime,
        deployment: &Deployment,
        instance: Option<NodeId>,
        patience: Duration,
    ) -> Result<Self, Error> {
        let (is_outdated, refusal) = (AtomicBool::new(false), OnceLock::new());
        let attach = async |instance: &InstanceConfig| {
            let opening = open(runtime, deployment, instance, Opening::Attach);
            let why = match runtime.timeout(patience.max(ATTACH_PATIENCE), opening).await {
                Ok(Ok((connection, true))) => {
                    return Ok(Self { runtime: runtime.clone(), connection });
                }
                Ok(Ok((_, false))) => "is not serving".to_owned(),
                Ok(Err(error)) => {
                    let is_later = matches!(error, conclave_transport::Error::OtherRelease(it) if it.is_later());
                    is_outdated.fetch_or(is_later, Ordering::Relaxed);
                    if error.is_about_credentials() {
                        _ = refusal
                            .set(format!("instance {} refuses this host: {error}", instance.id));
                    }
                    format!("cannot be reached: {error}")
                }
                Err(_) => "does not answer".to_owned(),
            };
            Err(Error::Failed(format!("instance {} {why}", instance.id)))
        };
        let wanted =
            deployment.config.instances.iter().filter(|it| instance.is_none_or(|id| id == it.id));
        let attempts = Vec::from_iter(wanted.map(|it| Box::pin(attach(it))));
        if let Some(id) = instance.filter(|_| attempts.is_empty()) {
            return Err(Error::Failed(conclave_cluster::Error::UnknownNode(id).to_string()));
        }
        let explain = |last| match (instance, refusal.get()) {
            (Some(_), _) => last,
            _ if is_outdated.load(Ordering::Relaxed) => Error::Failed(Self::OUTDATED.into()),
            (_, Some(refusal)) => Error::Failed(format!(
                "{refusal}. The cluster may well be serving: copy its current secrets here"
            )),
            _ => Error::Failed("no instance is serving; see `conclave status`".into()),
        };
        select_ok(attempts).await.map(|(session, _)| session).map_err(explain)
    }

    /// Has this instance alone verify the disk group and the database, for as long as that takes.
    pub async fn check(&mut self, repair: bool) -> Result<CheckReport, Error> {
        self.call(Request::Check { repair }, Duration::MAX).await
    }

    /// From level 6 on.
    pub(crate) async fn check_part(
        &mut self,
        request: crate::check::Request,
        patience: Duration,
    ) -> Result<Result<Vec<u8>, Error>, Error> {
        self.call(Request::CheckPart(request), patience).await
    }

    /// See [`conclave_pages::Pages::trust_damaged_marks`].
    pub async fn trust_damaged_marks(&mut self) -> Result<u64, Error> {
        self.call(Request::TrustDamagedMarks, Duration::MAX).await
    }

    /// Asks for a piece of a backup.
    pub async fn back_up(
        &mut self,
        request: conclave_backup::Request,
        patience: Duration,
    ) -> Result<Result<Bytes, conclave_backup::Refusal>, Error> {
        self.call(Request::Backup(request), patience).await
    }

    pub async fn order_standby(
        &mut self,
        order: conclave_standby::Order,
        patience: Duration,
    ) -> Result<conclave_standby::Reply, Error> {
        self.call(Request::Standby(order), patience).await
    }

    /// Returns the state of the scrub afterwards, or `None` if this instance does not run it.
    pub async fn scrub(&mut self, order: Order) -> Result<Option<Scrub>, Error> {
        self.call(Request::Scrub(order), ATTACH_PATIENCE).await
    }

    pub async fn list(&mut self) -> Result<Files, Error> {
        self.look(Request::List).await
    }

    pub async fn has_ring(&mut self, node: NodeId) -> Result<bool, Error> {
        let files = self.list().await?;
        Ok(files.iter().any(|file| conclave_pages::ring_of_file(&file.name) == Some(node)))
    }

    pub async fn create(&mut self, name: String, size: u64, copies: u8) -> Result<(), Error> {
        self.call(Request::Create { name, size, copies }, FILE_PATIENCE).await
    }

    pub async fn extend(&mut self, name: String, size: u64) -> Result<(), Error> {
        self.call(Request::Extend { name, size }, FILE_PATIENCE).await
    }

    pub async fn truncate(&mut self, name: String, size: u64) -> Result<(), Error> {
        self.call(Request::Truncate { name, size }, FILE_PATIENCE).await
    }

    pub async fn delete(&mut self, name: String) -> Result<(), Error> {
        self.call(Request::Delete { name }, FILE_PATIENCE).await
    }

    /// Chooses the file that later reads and writes go to, and returns its size.
    pub async fn open(&mut self, name: String) -> Result<u64, Error> {
        self.look(Request::Open { name }).await
    }

    /// Reads at most [`TRANSFER_MAX`](super::TRANSFER_MAX) bytes.
    pub async fn read(&mut self, offset: u64, length: usize) -> Result<Bytes, Error> {
        self.look(Request::Read { offset, length }).await
    }

    /// Durably writes at most [`TRANSFER_MAX`](super::TRANSFER_MAX) bytes.
    pub async fn write(&mut self, offset: u64, data: Bytes) -> Result<(), Error> {
        self.call(Request::Write { offset, data }, FILE_PATIENCE).await
    }

    /// Makes the file for a new instance's redo, unless it has one.
    pub async fn provide_ring(&mut self, node: NodeId, bytes: u64) -> Result<(), Error> {
        self.call(Request::ProvideRing { node, bytes }, FILE_PATIENCE).await
    }

    /// Frees the file of an instance's redo, after any checkpoint that this needs. Returns false,
    /// and frees nothing, if the instance is a member.
    pub async fn discard_ring(&mut self, node: NodeId) -> Result<bool, Error> {
        self.call(Request::DiscardRing(node), Duration::MAX).await
    }

    /// Begins to add or remove a disk, or to rebalance. Returns about how many bytes are to move.
    pub async fn reshape(&mut self, request: Reshape) -> Result<u64, Error> {
        self.call(Request::Reshape(request), REPEATABLE_PATIENCE).await
    }

    /// Ends a rolling upgrade: raises the cluster to the level of this program, which every instance of
    /// `deployment` and every disk must be running. Returns the cluster's level.
    pub async fn finalize(&mut self, deployment: &Deployment) -> Result<Level, Error> {
        let level = deployment.credentials.newest_level();
        let instances = deployment.config.instances.iter().map(|it| it.id).collect();
        self.call(Request::RaiseLevel { level, instances }, REPEATABLE_PATIENCE).await
    }

    /// Gives the cluster its zones.
    pub async fn set_zones(&mut self, zones: conclave_cluster::Zones) -> Result<(), Error> {
        self.call(Request::SetZones(zones), REPEATABLE_PATIENCE).await
    }

    /// The rebalancing that is under way, if any.
    pub async fn rebalancing(&mut self) -> Result<Option<Rebalancing>, Error> {
        self.call(Request::Rebalancing, REPEATABLE_PATIENCE).await
    }

    /// A request that changes nothing has no unknown outcome.
    async fn look<T: DeserializeOwned>(&mut self, request: Request) -> Result<T, Error> {
        let outcome = self.call(request, FILE_PATIENCE).await;
        outcome.map_err(|(Error::Failed(why) | Error::Unknown(why))| Error::Failed(why))
    }

    async fn call<T: DeserializeOwned>(
        &mut self,
        request: Request,
        patience: Duration,
    ) -> Result<T, Error> {
        let Connection { reader, writer } = &mut self.connection;
        let exchange = async {
            writer.send(&request).await?;
            reader.receive::<Answer>().await
        };
        match self.runtime.timeout(patience, exchange).await {
            Ok(Ok(answer)) => {
                codec::decode(&answer?).map_err(|error| Error::Unknown(error.to_string()))
            }
            Ok(Err(error)) => {
                Err(Error::Unknown(format!("the instance was lost or evicted: {error}")))
            }
            Err(_) => Err(Error::Unknown("the instance did not answer in time".into())),
        }
    }
}
