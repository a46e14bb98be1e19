//! An instance's life: join, open, serve until evicted, and start over.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use conclave_cluster::Membership;
use conclave_pages::EmptyCache;
use conclave_runtime::{Runtime, Watched};
use conclave_types::NodeId;

use crate::catalog::CatalogState;
use crate::departure::{Departure, Stop};
use crate::monitor::{self, Vitals};
use crate::{Deployment, RememberedDisks, Settings, Stack, admin};

/// What the SQL port derives a key from the cluster's for.
const SALTS: &str = "the salts of SCRAM";

/// How far the present incarnation has come.
#[derive(Clone)]
pub(crate) enum Phase {
    Joining,
    Opening(Membership),
    Serving(Stack),
    /// It takes no new clients, and is about to leave.
    Draining(Stack),
}

/// One node of a cluster, through all its incarnations.
pub struct Instance {
    runtime: Runtime,
    node: NodeId,
    cluster: conclave_cluster::Config,
    settings: Settings,
    phase: Watched<Phase>,
    stop: Watched<Option<Stop>>,
    sql: conclave_wire::Server,
    remembered_disks: Watched<RememberedDisks>,
}

impl Instance {
    /// Starts listening, in `runtime`'s scope. All work is refused until [`Instance::run`] serves.
    pub fn new(
        runtime: &Runtime,
        deployment: &Deployment,
        node: NodeId,
        settings: Settings,
    ) -> Result<Self> {
        let own =
            deployment.config.instance(node).ok_or(conclave_cluster::Error::UnknownNode(node))?;
        let cannot_listen = |address| format!("cannot listen on {address}");
        let sql = conclave_wire::Config {
            listen: own.sql.to_string(),
            administrator: deployment.config.user.clone(),
            password: deployment.password.clone(),
            salt_key: deployment.credentials.derive(SALTS),
            tls: deployment.server_tls()?,
            proxies: deployment.config.clients.proxies.iter().map(|it| it.0).collect(),
            settings: settings.wire.clone(),
        };
        let sql =
            conclave_wire::Server::start(runtime, sql).with_context(|| cannot_listen(&own.sql))?;
        if let Some(address) = &own.hub_sql {
            sql.listen_as_hub(&address.to_string()).with_context(|| cannot_listen(address))?;
        }
        let admin =
            runtime.listen(&own.admin.to_string()).with_context(|| cannot_listen(&own.admin))?;
        let (phase, stop) = (Watched::new(Phase::Joining), Watched::default());
        let vitals =
            Vitals::start(runtime, node, phase.clone(), sql.gauges(), &deployment.credentials);
        if let Some(address) = &own.monitor {
            monitor::serve_instance(address, vitals.clone())
                .with_context(|| cannot_listen(address))?;
        }
        admin::serve(&deployment.credentials, admin, vitals, stop.clone(), &settings.departure);
        let (cluster, mut settings) = (deployment.cluster_config(&settings.cluster), settings);
        settings.sql.administrator.clone_from(&deployment.config.user);
        settings.sql.database.clone_from(&deployment.config.database);
        let (runtime, remembered_disks) =
            (runtime.clone(), Watched::new(deployment.remembered_disks.clone()));
        Ok(Self { runtime, node, cluster, settings, phase, stop, sql, remembered_disks })
    }

    /// Uses the password, keys and certificates of `deployment` for all later connections.
    pub fn take_up_secrets(&self, deployment: &Deployment) -> Result<()> {
        let salt_key = deployment.credentials.derive(SALTS);
        self.sql.set_secrets(&deployment.password, salt_key, deployment.server_tls()?);
        self.cluster.credentials.replace(&deployment.credentials);
        Ok(())
    }

    /// Waits until this instance knows of other disks than those that were `saved` for its next start.
    pub async fn disks_other_than(&self, saved: &RememberedDisks) -> RememberedDisks {
        let is_news = |now: &RememberedDisks| now.addresses() != saved.addresses();
        self.remembered_disks.wait_for(|now| is_news(now).then(|| now.clone())).await
    }

    /// The layers of the present incarnation, if it is serving.
    pub fn stack(&self) -> Option<Stack> {
        match self.phase.get() {
            Phase::Serving(stack) => Some(stack),
            _ => None,
        }
    }

    /// Waits until some incarnation serves, and has read its catalog.
    pub async fn serves(&self) {
        let is_ready = || matches!(self.phase.get(), Phase::Serving(it) if it.catalog.get() != CatalogState::Loading);
        while !is_ready() {
            self.runtime.sleep(Duration::from_millis(10)).await;
        }
    }

    /// Makes [`Instance::run`] return. A drain can be cut short, but not called off.
    pub fn stop(&self, how: Stop) {
        self.stop.update(|stop| *stop = Some(how).max(*stop));
    }

    /// Serves as one incarnation after another until it is stopped, then leaves the cluster. It
    /// fails only for a reason that joining again would not cure.
    pub async fn run(&self) -> Result<()> {
        let mut lives = std::pin::pin!(self.live_for_ever());
        let how = tokio::select! {
            biased;
            how = self.stop.wait_for(|&stop| stop) => how,
            Err(error) = &mut lives => return Err(error),
        };
        tracing::info!(?how, "stopping");
        let departure = Departure {
            runtime: &self.runtime,
            sql: &self.sql,
            stop: &self.stop,
            settings: &self.settings.departure,
        };
        match self.phase.get() {
            Phase::Joining => {}
            Phase::Opening(membership) => membership.leave().await,
            Phase::Serving(stack) | Phase::Draining(stack) => {
                self.enter(Phase::Draining(stack.clone()));
                departure.leave(&stack).await;
            }
        }
        self.enter(Phase::Joining);
        self.sql.drain(Duration::ZERO).await;
        Ok(())
    }

    async fn live_for_ever(&self) -> Result<Infallible> {
        let mut cluster = self.cluster.clone();
        loop {
            let scope = self.runtime.scope();
            let outcome = self.live(scope.runtime(), &cluster).await;
            // The operator vouched for this start, not for whichever disks are missing at a later one.
            cluster.settings.given_up_disks = None;
            cluster.remembered_disks = self.remembered_disks.get().addresses();
            self.enter(Phase::Joining);
            outcome?;
        }
    }

    async fn live(&self, runtime: Runtime, cluster: &conclave_cluster::Config) -> Result<()> {
        tracing::info!("joining");
        let cache = EmptyCache::new(&self.settings.pages);
        let membership = conclave_cluster::join(&runtime, cluster, self.node).await?;
        let (member, joined) = (membership.me(), runtime.now());
        self.enter(Phase::Opening(membership.clone()));
        runtime.spawn(self.remember_disks(membership.clone()));
        let opened = tokio::select! {
            biased;
            () = membership.evicted() => None,
            opened = Stack::open(runtime.clone(), membership.clone(), cache, self.settings.clone()) => Some(opened),
        };
        match opened {
            Some(Ok(stack)) => {
                membership.note_opened();
                tracing::info!(%member, opened_in = ?(runtime.now() - joined), "serving");
                self.serve(stack).await;
            }
            // A layer may hear of the eviction, from a disk, before the cluster service does.
            Some(Err(error)) if membership.confirm().await.is_ok() => {
                membership.leave().await;
                return Err(error);
            }
            Some(Err(_)) | None => runtime.probe("instance: evicted while opening"),
        }
        tracing::warn!(%member, "evicted");
        Ok(())
    }

    fn remember_disks(&self, membership: Membership) -> impl Future<Output = ()> + use<> {
        let (remembered, config) = (self.remembered_disks.clone(), self.cluster.clone());
        async move {
            let mut next = Ok(membership.view());
            while let Ok(view) = next {
                remembered.set(RememberedDisks::of(&view, &config));
                next = membership.view_after(view.epoch).await;
            }
        }
    }

    /// Serves until the eviction. An instance that is cut off cannot learn of that, so it turns new
    /// requests away while it has no contact, rather than let them wait.
    async fn serve(&self, stack: Stack) {
        self.enter(Phase::Serving(stack.clone()));
        let (membership, mut had_contact) = (&stack.membership, true);
        let period = self.settings.cluster.beat_period;
        let (router, me) = (stack.router.clone(), membership.me());
        self.sql.set_hub_test(Some(Arc::new(move || router.owners().first() == Some(&me))));
        while self.runtime.timeout(period, membership.evicted()).await.is_err() {
            if membership.view().has_passed_over(membership.me()) {
                tracing::info!("joining anew, as a member of a standby");
                return membership.leave().await;
            }
            self.sql.set_shedding(stack.router.sheds_clients());
            let has_contact = membership.in_contact();
            if has_contact != std::mem::replace(&mut had_contact, has_contact) {
                tracing::warn!(has_contact, "contact with the vote disks changed");
                self.sql.set_engine(has_contact.then(|| stack.engine.clone()));
            }
        }
    }

    fn enter(&self, phase: Phase) {
        self.sql.set_hub_test(None);
        self.sql.set_engine(match &phase {
            Phase::Serving(stack) | Phase::Draining(stack) => Some(stack.engine.clone()),
            _ => None,
        });
        // The last phase may hold a whole cache, which is not to be freed under the lock.
        drop(self.phase.update(|current| std::mem::replace(current, phase)));
    }
}
