//! `conclave instances`: adding, removing and restarting instances while the others serve.
//!
//! Each command is a series of steps that are harmless to repeat, and works out from the cluster's
//! state which are left. So one that was interrupted is finished by running it again.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use conclave_cluster::View;
use conclave_instance::admin::{Session, ask_to_drain};
use conclave_instance::config::{ByteSize, ConfigEdit, InstanceConfig};
use conclave_instance::status::{InstanceState, InstanceStatus, Status};
use conclave_instance::{Deployment, Directory};
use conclave_runtime::Runtime;
use conclave_types::NodeId;
use rustix::process::Signal;

use crate::local::{Process, is_local, last_words};
use crate::{WrongUsage, no_such, print, status};

const POLL_PERIOD: Duration = Duration::from_millis(100);
const PROGRESS_PERIOD: Duration = Duration::from_secs(2);

/// For one instance to come or to go. It outlasts the longest drain.
const PATIENCE: Duration = Duration::from_secs(180);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add an instance, and start it if `up` runs this cluster.
    Add(Newcomer),
    /// Drain an instance if it is running, free its redo log, and take it out of cluster.toml.
    Remove { id: u16 },
    /// Drain and restart, one at a time, instances that `up` started.
    Restart {
        /// The default is all of them.
        ids: Vec<u16>,
    },
}

/// What is not given is as for the first instance.
#[derive(clap::Args)]
pub struct Newcomer {
    /// From 1 to 64.
    id: u16,
    /// The machine that runs it.
    #[arg(long)]
    host: Option<String>,
    /// In a cluster with sites. The default is that of its host.
    #[arg(long, value_name = "N")]
    site: Option<u16>,
    /// The size of its cache.
    #[arg(long, value_name = "SIZE")]
    cache: Option<ByteSize>,
    /// The size of its redo log.
    #[arg(long, value_name = "SIZE")]
    redo: Option<ByteSize>,
}

impl Command {
    pub async fn run(self, runtime: &Runtime, directory: &Directory) -> Result<()> {
        let deployment = crate::secrets::load_and_follow(runtime, directory)?;
        let mut cluster = Cluster { runtime, directory, deployment };
        match self {
            Self::Add(newcomer) => cluster.add(&newcomer).await,
            Self::Remove { id } => cluster.remove(NodeId(id)).await,
            Self::Restart { ids } => cluster.restart(&ids).await,
        }
    }
}

struct Cluster<'a> {
    runtime: &'a Runtime,
    directory: &'a Directory,
    deployment: Deployment,
}

impl Cluster<'_> {
    async fn add(&mut self, newcomer: &Newcomer) -> Result<()> {
        let instance = self.plan(newcomer)?;
        let (id, edit) = (instance.id, [ConfigEdit::PutInstance(instance.clone())]);
        let config = self.deployment.config.edited(&edit).map_err(|it| WrongUsage(it.message))?;
        let mut session = Session::attach(self.runtime, &self.deployment, None).await?;
        if self.deployment.config.instance(id).is_none() && self.is_member(id).await? {
            bail!(
                "instance {id} is a member already, so this host's cluster.toml is out of date; copy \
                 that of the host where it was added, or choose another id"
            );
        }
        let is_known = |it: &InstanceConfig| it.sql.host == instance.sql.host;
        if config.tls
            && !self.deployment.config.instances.iter().any(is_known)
            && !self.directory.certifies(&instance.sql.host)?
        {
            self.directory.certify_hosts(self.runtime, &config)?;
        }
        if let Some(site) = instance.site {
            crate::sites::change(self.runtime, &self.deployment, |it| it.put_node(id, site))
                .await?;
        }
        // No later step can be refused, so no log is left behind.
        session.provide_ring(id, instance.redo.0).await.with_context(|| {
            format!(
                "cannot make a redo log of {}; add disks, or give less with --redo",
                instance.redo
            )
        })?;
        self.deployment.config = self.directory.edit_config(&edit)?;
        let process = Process::instance(self.directory, &instance);
        if self.is_run_by_up() && is_local(&process) {
            self.start(&instance).await?;
        }
        if self.status_of(id).await?.state == InstanceState::Serving {
            return print(format_args!("Instance {id} serves on {}.\n", instance.sql));
        }
        print(format_args!(
            "Added instance {id}. Copy {} to {}, and run `conclave instance {id}` there. The other\n\
             instances will find it by themselves; give their hosts the new cluster.toml at leisure.\n",
            self.directory.path().display(),
            instance.sql.host
        ))
    }

    fn plan(&self, newcomer: &Newcomer) -> Result<InstanceConfig> {
        let (config, id) = (&self.deployment.config, NodeId(newcomer.id));
        let model = config.instance(id).unwrap_or(&config.instances[0]);
        let host = newcomer.host.as_ref().unwrap_or(&model.sql.host);
        let mut instance = match model.id == id && *host == model.sql.host {
            true => model.clone(),
            false => config.sibling_of(model, id, host).map_err(WrongUsage)?,
        };
        instance.cache = newcomer.cache.unwrap_or(instance.cache);
        instance.redo = newcomer.redo.unwrap_or(instance.redo);
        instance.site = newcomer.site.or(instance.site).or(config.site_of_host(host));
        if instance.site.is_none() && !config.zones().is_empty() {
            bail!(WrongUsage("the cluster has sites, so give the instance one with --site".into()));
        }
        if model.id == id && instance != *model {
            bail!(
                "there is already an instance {id}, on {} with other settings; choose another id, \
                 or remove that one first",
                model.sql
            );
        }
        Ok(instance)
    }

    async fn remove(&mut self, id: NodeId) -> Result<()> {
        let instance = self.deployment.config.instance(id).cloned();
        if instance.is_none() && !self.has_ever_served(id).await? && !self.has_a_ring(id).await? {
            bail!(no_such("instance", id.0));
        }
        self.attach_to_other_than(id).await?;
        if let Some(instance) = &instance {
            ask_to_drain(self.runtime, &self.deployment, instance).await;
            self.await_departure(instance).await?;
        }
        let mut session = self.attach_to_other_than(id).await?;
        eprintln!("instance {id}: freeing its redo log, after a checkpoint");
        if !self.discard_ring(&mut session, id).await? {
            bail!(
                "instance {id} is running, and this command cannot stop it; stop it on its host so \
                 that it stays down (`systemctl disable --now conclave-instance@{id}`), and try again"
            );
        }
        self.directory.edit_config(&[ConfigEdit::RemoveInstance(id)])?;
        print(format_args!(
            "Removed instance {id}. Give every host the new cluster.toml: with the old one it could\n\
             be started again, and would rejoin.\n"
        ))
    }

    /// False if the instance is a member. The disks may know that it has left before `session` does.
    async fn discard_ring(&self, session: &mut Session, id: NodeId) -> Result<bool> {
        let deadline = self.runtime.now() + PATIENCE;
        while !session.discard_ring(id).await? {
            if self.is_member(id).await? || self.runtime.now() > deadline {
                return Ok(false);
            }
            self.runtime.sleep(POLL_PERIOD).await;
        }
        Ok(true)
    }

    async fn is_member(&self, id: NodeId) -> Result<bool> {
        Ok(self.view().await?.is_some_and(|view| view.member_on(id).is_some()))
    }

    async fn has_ever_served(&self, id: NodeId) -> Result<bool> {
        Ok(self.view().await?.is_some_and(|view| view.latest_lives.contains_key(&id)))
    }

    /// An interrupted `add` leaves one.
    async fn has_a_ring(&self, id: NodeId) -> Result<bool> {
        Ok(Session::attach(self.runtime, &self.deployment, None).await?.has_ring(id).await?)
    }

    /// As the disks have it.
    async fn view(&self) -> Result<Option<View>> {
        let config = self.deployment.cluster_config(&Default::default());
        Ok(conclave_cluster::observe(self.runtime, &config).await?.view)
    }

    async fn restart(&self, ids: &[u16]) -> Result<()> {
        let config = &self.deployment.config;
        if let Some(&id) = ids.iter().find(|&&id| config.instance(NodeId(id)).is_none()) {
            bail!(no_such("instance", id));
        }
        let status = self.status().await?;
        let hub = status.instances.iter().find_map(|it| it.activity.as_ref()?.transactions.hub);
        let mut turns = Vec::from_iter(config.instances.iter().zip(&status.instances));
        turns.retain(|(it, _)| ids.is_empty() || ids.contains(&it.id.0));
        let is_foreign = |it: &InstanceStatus| {
            it.pid.is_none() && (it.state != InstanceState::Down || !self.is_run_by_up())
        };
        if let Some((it, _)) = turns.iter().find(|(_, status)| is_foreign(status)) {
            bail!(
                "`up` does not run instance {}; restart each on its host (`systemctl restart`), and \
                 wait until it is ready before the next",
                it.id
            );
        }
        // Those that do not serve cost nothing, and the hub's pages need move only once.
        turns.sort_by_key(|(it, status)| {
            (status.state == InstanceState::Serving, hub.is_some_and(|hub| hub.node == it.id))
        });
        for &(instance, _) in &turns {
            if self.status_of(instance.id).await?.state == InstanceState::Serving {
                self.attach_to_other_than(instance.id).await?;
            }
            Process::instance(self.directory, instance).signal(Signal::TERM);
            self.await_departure(instance).await?;
            self.start(instance).await?;
        }
        print(format_args!("Restarted {} instances.\n", turns.len()))
    }

    /// Refuses to go on if `id` is all that serves.
    async fn attach_to_other_than(&self, id: NodeId) -> Result<Session> {
        let mut others = self.deployment.clone();
        others.config.instances.retain(|it| it.id != id);
        if !others.config.instances.is_empty()
            && let Ok(session) = Session::attach(self.runtime, &others, None).await
        {
            return Ok(session);
        }
        bail!(
            "no other instance serves, so the cluster cannot do without instance {id}; start or \
             add another first"
        )
    }

    async fn await_departure(&self, instance: &InstanceConfig) -> Result<()> {
        let (id, started) = (instance.id, self.runtime.now());
        let mut told_at = started;
        loop {
            let (status, now) = (self.status_of(id).await?, self.runtime.now());
            if !status.member && status.pid.is_none() {
                eprintln!("instance {id}: stopped after {:.1?}", now - started);
                return Ok(());
            }
            if status.state == InstanceState::Serving && now - started > PROGRESS_PERIOD {
                self.attach_to_other_than(id).await?;
            }
            if now - started > PATIENCE {
                bail!("instance {id} does not stop; see its log, or kill it, and try again");
            }
            if let Some(activity) = status.activity.filter(|_| now - told_at >= PROGRESS_PERIOD) {
                eprintln!("instance {id}: draining, {} pages left", activity.pages.cached_pages);
                told_at = now;
            }
            self.runtime.sleep(POLL_PERIOD).await;
        }
    }

    /// Starts it unless it is running, and waits until it serves.
    async fn start(&self, instance: &InstanceConfig) -> Result<()> {
        let (process, started) = (Process::instance(self.directory, instance), self.runtime.now());
        let mut child = None;
        loop {
            match self.status_of(instance.id).await?.state {
                InstanceState::Serving => break,
                InstanceState::Down if child.is_none() => child = process.start()?,
                _ => {}
            }
            if let Some(status) = child.as_mut().and_then(|child| child.try_wait().ok()?) {
                bail!("{process} ended ({status}): {}", last_words(&process));
            }
            if self.runtime.now() - started > PATIENCE {
                bail!("{process} has not come to serve; see {}", process.log_path().display());
            }
            self.runtime.sleep(POLL_PERIOD).await;
        }
        eprintln!("{process}: serving after {:.1?}", self.runtime.now() - started);
        Ok(())
    }

    fn is_run_by_up(&self) -> bool {
        let disks = Process::disks(self.directory, &self.deployment.config);
        disks.iter().any(|disk| disk.pid().is_some())
    }

    async fn status(&self) -> Result<Status> {
        status::collect(self.runtime, self.directory, &self.deployment).await
    }

    async fn status_of(&self, id: NodeId) -> Result<InstanceStatus> {
        let mut instances = self.status().await?.instances.into_iter();
        Ok(instances.find(|it| it.id == id).expect("a status has every configured instance"))
    }
}
