//! `conclave disks`: adding, replacing and removing disks while the cluster serves.
//!
//! The control node does the work, and carries on if the command is interrupted. The command starts
//! and stops servers that are this machine's to run, keeps `cluster.toml` up to date, and watches.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use conclave_cluster::{View, Zones, check_vote_groups};
use conclave_instance::admin::{Error, Session};
use conclave_instance::config::{ByteSize, ConfigEdit, DiskConfig, Layout};
use conclave_instance::status::{Logs, Status};
use conclave_instance::{Deployment, Directory};
use conclave_runtime::{Instant, Runtime};
use conclave_storage::{NewDisk, Obstacle, Rebalancing, Reshape};
use conclave_types::DiskId;

use crate::local::{self, Process};
use crate::{WrongUsage, print};

const POLL_PERIOD: Duration = Duration::from_millis(200);
const REPORT_PERIOD: Duration = Duration::from_secs(2);

/// For some instance to serve again, once the one that was asked has been lost.
const RETRY_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    /// The most bytes to move each second, such as 200MiB. The default is 64MiB, or the rate of the
    /// rebalancing that is under way.
    #[arg(long, global = true, value_name = "SIZE")]
    rate: Option<ByteSize>,
    /// Return once the data has begun to move. `conclave status` shows how far it has come.
    #[arg(long, global = true)]
    detach: bool,
    /// Only say whether it would be refused, and how much it would move.
    #[arg(long, global = true)]
    dry_run: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Add a disk, with an id that the cluster has never had, and move its share of the data to it.
    Add {
        id: u16,
        #[command(flatten)]
        place: Place,
    },
    /// Move all data, and the vote, from a disk to a new one, and remove it. It may be dead.
    Replace {
        id: u16,
        /// The new disk's id, which the cluster has never had.
        #[arg(long, value_name = "ID")]
        with: u16,
        #[command(flatten)]
        place: Place,
    },
    /// Move all data, and the vote, from a disk to the others, and remove it. It may be dead.
    Remove { id: u16 },
    /// Call off the removal of a disk.
    Keep { id: u16 },
    /// Make all disks about equally full, or watch or change the rate of a rebalancing under way.
    Rebalance,
    /// Bring this host's cluster.toml up to date with the cluster's disks.
    Sync,
}

/// Where a new disk is. The defaults follow the disk that it replaces, or else the last disk.
#[derive(clap::Args)]
struct Place {
    /// The machine that runs its server.
    #[arg(long)]
    host: Option<String>,
    /// The port of its server.
    #[arg(long)]
    port: Option<u16>,
    /// A block device, or a file. The default is disks/ID in the cluster's directory.
    #[arg(long)]
    path: Option<PathBuf>,
    /// Used only to create a missing file.
    #[arg(long)]
    size: Option<ByteSize>,
    /// The default is that of the host's other disks, or a new one if there is only one host.
    #[arg(long, value_name = "N")]
    failure_group: Option<u16>,
    /// In a cluster with sites. The default is that of its failure group, or of its host.
    #[arg(long, value_name = "N")]
    site: Option<u16>,
    /// Give it no data, only a vote with the logs and the metadata. It may be small.
    #[arg(long)]
    vote_only: bool,
}

pub async fn run(runtime: &Runtime, directory: &Directory, arguments: Arguments) -> Result<()> {
    let Arguments { rate, detach, dry_run, command } = arguments;
    if rate == Some(ByteSize(0)) {
        bail!(WrongUsage("the rate must be more than zero".into()));
    }
    let deployment = crate::secrets::load_and_follow(runtime, directory)?;
    let mut operator = Operator { runtime, directory, deployment, session: None };
    let view = if dry_run { operator.view().await? } else { operator.sync().await? };
    let mut request =
        Reshape { bytes_per_second: rate.map(|it| it.0), dry_run, ..Reshape::default() };
    let mut new = None;
    match command {
        Command::Add { id, place } => new = Some(operator.describe(&view, id, place, None)?),
        Command::Replace { id, with, .. } if id == with => bail!(WrongUsage(format!(
            "the new disk needs an id of its own. To refill disk {id} in place instead, start its \
             server on a blank device"
        ))),
        Command::Replace { id, with, place } => {
            request.remove = Some(DiskId(id));
            new = Some(operator.describe(&view, with, place, request.remove)?);
        }
        Command::Remove { id } if !dry_run && operator.is_only_configured(&view, DiskId(id)) => {
            operator.forget(DiskId(id)).await?;
            return print(format_args!(
                "Disk {id} had not been added. cluster.toml no longer has it.\n"
            ));
        }
        Command::Remove { id } => request.remove = Some(DiskId(id)),
        Command::Keep { id } => request.keep = Some(DiskId(id)),
        Command::Rebalance => {}
        Command::Sync => return print("cluster.toml lists the cluster's disks.\n"),
    }
    // Votes spread to three failure groups as soon as there are so many, and the control node then keeps them so.
    let groups = view.disks.values().map(|disk| disk.failure_group);
    if (new.is_some() || request.remove.is_some()) && check_vote_groups(groups).is_err() {
        let staying = view.disks.iter().filter(|(id, _)| request.remove != Some(**id));
        let groups = staying.map(|(_, disk)| disk.failure_group);
        check_vote_groups(groups.chain(new.as_ref().map(|disk| disk.failure_group)))?;
    }
    let bytes = match &new {
        Some(disk) => operator.begin_with(&view, disk, &mut request).await?,
        None => operator.begin(&request).await?,
    };
    print(format_args!("About {:#} to move.\n", ByteSize(bytes)))?;
    if dry_run {
        return Ok(());
    }
    if detach {
        return print("The cluster carries on by itself. Afterwards, run `conclave disks sync`.\n");
    }
    operator.watch(&request).await;
    operator.await_whole_logs().await?;
    operator.conclude(&request).await
}

struct Operator<'a> {
    runtime: &'a Runtime,
    directory: &'a Directory,
    deployment: Deployment,
    session: Option<Session>,
}

impl Operator<'_> {
    async fn observe(&self) -> Result<conclave_cluster::Observation> {
        let config = self.deployment.cluster_config(&Default::default());
        Ok(conclave_cluster::observe(self.runtime, &config).await?)
    }

    async fn view(&self) -> Result<View> {
        let seen = self.observe().await?;
        match seen.view.filter(|_| seen.formatted && seen.has_vote_majority) {
            Some(view) => Ok(view),
            None => bail!("too few disks answer, or they are not formatted; see `conclave status`"),
        }
    }

    /// Makes `cluster.toml` follow the epoch record, and stops the servers of removed disks.
    async fn sync(&mut self) -> Result<View> {
        let view = self.view().await?;
        let config = &self.deployment.config;
        for disk in config.disks.iter().filter(|disk| view.removed_disks.contains(&disk.id)) {
            let (id, path) = (disk.id, self.directory.disk_path(disk));
            print(match self.stop(disk).await {
                true => {
                    format!("Disk {id} is out, and stopped. {} can be deleted.\n", path.display())
                }
                false => format!(
                    "Disk {id} is out. Its server on {} can be stopped.\n",
                    disk.address.host
                ),
            })?;
        }
        self.edit(&config.edits_for(&view))?;
        Ok(view)
    }

    fn edit(&mut self, edits: &[ConfigEdit]) -> Result<()> {
        if !edits.is_empty() {
            self.deployment.config = self.directory.edit_config(edits)?;
        }
        Ok(())
    }

    /// Returns whether it was running, and this machine's to stop.
    async fn stop(&self, disk: &DiskConfig) -> bool {
        local::stop_disk(self.runtime, &Process::disk(self.directory, disk)).await
    }

    fn is_only_configured(&self, view: &View, id: DiskId) -> bool {
        !view.disks.contains_key(&id) && self.deployment.config.disk(id).is_some()
    }

    async fn forget(&mut self, id: DiskId) -> Result<()> {
        if let Some(disk) = self.deployment.config.disk(id) {
            self.stop(disk).await;
        }
        self.edit(&[ConfigEdit::RemoveDisk(id)])
    }

    /// The new disk. An earlier run of the same command may have configured it, or even added it.
    fn describe(
        &self,
        view: &View,
        id: u16,
        place: Place,
        replaces: Option<DiskId>,
    ) -> Result<DiskConfig> {
        let (config, id) = (&self.deployment.config, DiskId(id));
        let known = config.disk(id);
        let is_there =
            |disk: &&DiskConfig| place.host.as_ref().is_none_or(|it| *it == disk.address.host);
        let mut disk = (known.filter(is_there).cloned())
            .unwrap_or_else(|| config.next_disk(id, place.host.as_deref(), replaces));
        disk.address.port = place.port.unwrap_or(disk.address.port);
        disk.path = place.path.or(disk.path);
        if place.vote_only && !disk.vote_only {
            (disk.vote_only, disk.size) = (true, Layout::default().vote_disk_size);
        }
        disk.size = place.size.unwrap_or(disk.size);
        disk.failure_group = place.failure_group.unwrap_or(disk.failure_group);
        let of_group = config.disks.iter().find(|it| it.failure_group == disk.failure_group);
        disk.site = place.site.or(of_group.and_then(|it| it.site)).or(disk.site);
        if let Some(known) = known.filter(|known| view.disks.contains_key(&id) && **known != disk) {
            bail!("there is already a disk {id}, at {}; choose another id", known.address);
        }
        config.edited(&[ConfigEdit::PutDisk(disk.clone())]).map_err(|it| WrongUsage(it.message))?;
        Ok(disk)
    }

    /// Begins `request` with `disk` as what it adds. A refusal leaves nothing configured or running.
    async fn begin_with(
        &mut self,
        view: &View,
        disk: &DiskConfig,
        request: &mut Reshape,
    ) -> Result<u64> {
        let recorded = view.disks.get(&disk.id).map(|it| it.capacity).filter(|it| *it > 0);
        let new = |capacity_bytes| NewDisk {
            id: disk.id,
            address: disk.address.to_string(),
            failure_group: disk.failure_group,
            capacity_bytes,
            holds_data: !disk.vote_only,
        };
        request.add = Some(new(recorded.unwrap_or(disk.size.0)));
        let bytes = self.begin(&Reshape { dry_run: true, ..request.clone() }).await?;
        if request.dry_run {
            return Ok(bytes);
        }
        self.edit(&[ConfigEdit::PutDisk(disk.clone())])?;
        let outcome = async {
            if let Some(site) = disk.site {
                let put = |zones: &mut Zones| zones.put_group(disk.failure_group, site);
                crate::sites::change(self.runtime, &self.deployment, put).await?;
            }
            request.add = Some(new(self.bring_up(disk).await?));
            self.begin(request).await
        };
        let outcome = outcome.await;
        let is_unknown =
            |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Error::Unknown(_)));
        if outcome.as_ref().is_err_and(|it| !is_unknown(it)) && !view.disks.contains_key(&disk.id) {
            self.forget(disk.id).await?;
        }
        outcome
    }

    /// Starts the disk's server if `up` runs the cluster here, waits for it, and returns its capacity.
    async fn bring_up(&self, disk: &DiskConfig) -> Result<u64> {
        let process = Process::disk(self.directory, disk);
        let is_ours = local::runs_here(self.directory, &self.deployment.config, &process);
        let mut child = if is_ours { process.start()? } else { None };
        let mut has_asked = is_ours;
        loop {
            if let Some(Ok(header)) = self.observe().await?.disks.get(&disk.id) {
                return Ok(header.capacity);
            }
            if let Some(status) = child.as_mut().and_then(|child| child.try_wait().ok()?) {
                bail!("{process} ended ({status}): {}", local::last_words(&process));
            }
            if !std::mem::replace(&mut has_asked, true) {
                print(format_args!(
                    "Waiting for disk {id} at {}. Copy {} to that host, and run `conclave disk {id}` there.\n{}\n",
                    disk.address,
                    self.directory.path().display(),
                    crate::init::KEEP_AUTHORITY_KEY,
                    id = disk.id,
                ))?;
            }
            self.runtime.sleep(POLL_PERIOD).await;
        }
    }

    /// A request may be made twice, so one whose answer is lost is simply made again.
    async fn begin(&mut self, request: &Reshape) -> Result<u64> {
        let mut lost: Option<(Instant, Error)> = None;
        loop {
            let outcome = match (self.attach().await, &lost) {
                (Ok(session), _) => session.reshape(request.clone()).await,
                (Err(_), Some((_, unknown))) => Err(unknown.clone()),
                (Err(error), None) => Err(error),
            };
            let Err(unknown @ Error::Unknown(_)) = outcome else { return Ok(outcome?) };
            self.session = None;
            let (since, unknown) = lost.get_or_insert((self.runtime.now(), unknown));
            if self.runtime.now() - *since > RETRY_PATIENCE {
                bail!(unknown.clone());
            }
            self.runtime.sleep(POLL_PERIOD).await;
        }
    }

    async fn attach(&mut self) -> Result<&mut Session, Error> {
        let session = match self.session.take() {
            Some(session) => session,
            None => Session::attach(self.runtime, &self.deployment, None).await?,
        };
        Ok(self.session.insert(session))
    }

    /// Shows progress until the rebalancing has ended, or all that is left of it is waiting for a disk
    /// that has nothing to do with `request`.
    async fn watch(&mut self, request: &Reshape) {
        let (mut reported_at, mut reported) = (self.runtime.now(), String::new());
        loop {
            let progress = match self.attach().await {
                Ok(session) => session.rebalancing().await,
                Err(error) => Err(error),
            };
            let news = match progress {
                Ok(None) => return,
                Ok(Some(progress)) if !progress.has_begun() => return,
                Ok(Some(progress)) if self.is_enough(request, &progress).await => {
                    return eprintln!("{}", describe(&progress));
                }
                Ok(Some(progress)) => describe(&progress),
                Err(Error::Failed(why) | Error::Unknown(why)) => {
                    self.session = None;
                    format!("Waiting: {why}.")
                }
            };
            if news != reported && self.runtime.now() - reported_at >= REPORT_PERIOD {
                eprintln!("{news}");
                (reported_at, reported) = (self.runtime.now(), news);
            }
            self.runtime.sleep(POLL_PERIOD).await;
        }
    }

    /// A disk that has just got a vote does not count until then.
    async fn await_whole_logs(&self) -> Result<()> {
        let (mut reported_at, mut reported) = (self.runtime.now(), None);
        loop {
            let status =
                Status::collect(self.runtime, &self.deployment, &Default::default()).await?;
            let may_lack_logs = |logs| matches!(logs, Some(Logs::Refilling | Logs::Unknown));
            let Some(disk) = status.disks.iter().find(|it| may_lack_logs(it.logs)) else {
                return Ok(());
            };
            if let Some(control) = status.earlier_control_node() {
                eprintln!(
                    "Disk {} may lack logs until instance {control}, the control node, runs this release. \
                     Change no other vote disk before then.",
                    disk.id
                );
                return Ok(());
            }
            if reported != Some(disk.id) && self.runtime.now() - reported_at >= REPORT_PERIOD {
                eprintln!("Waiting: disk {} is catching up on the logs.", disk.id);
                (reported_at, reported) = (self.runtime.now(), Some(disk.id));
            }
            self.runtime.sleep(POLL_PERIOD).await;
        }
    }

    async fn is_enough(&self, request: &Reshape, progress: &Rebalancing) -> bool {
        let Some(Obstacle::Away(away)) = progress.obstacle else { return false };
        let is_done = |view: View| {
            let is_used = |new: &NewDisk| match new.holds_data {
                true => view.mirror_sets.iter().any(|set| set.contains(&new.id)),
                false => view.has_online_vote_slot(new.id),
            };
            let is_gone = |old| view.removed_disks.contains(&old);
            request.add.as_ref().is_none_or(|new| new.id != away && is_used(new))
                && request.remove.map_or(request.add.is_some(), is_gone)
        };
        self.view().await.is_ok_and(is_done)
    }

    async fn conclude(&mut self, request: &Reshape) -> Result<()> {
        let view =
            self.sync().await.map_err(|it| Error::Unknown(format!("{it:#}; run this again")))?;
        if let Some(disk) = request.remove.filter(|disk| !view.removed_disks.contains(disk)) {
            bail!("the removal of disk {disk} was called off");
        }
        print(format_args!("Done: the cluster has {} disks.\n", view.disks.len()))?;
        let config = &self.deployment.config;
        let is_here = |process: &Process| local::runs_here(self.directory, config, process);
        let all =
            [Process::disks(self.directory, config), Process::instances(self.directory, config)];
        if (request.add.is_some() || request.remove.is_some()) && !all.iter().flatten().all(is_here)
        {
            print(
                "On the other hosts, copy cluster.toml or run `conclave disks sync`. Nothing needs a restart.\n",
            )?;
        }
        Ok(())
    }
}

/// One line on how far a rebalancing has come.
pub fn describe(progress: &Rebalancing) -> String {
    let Rebalancing { leaving, moved_bytes, total_bytes, bytes_per_second, obstacle } = progress;
    let [moved, total, rate] = [moved_bytes, total_bytes, bytes_per_second].map(|it| ByteSize(*it));
    let emptying: String = leaving.iter().map(|disk| format!(", emptying disk {disk}")).collect();
    let outlook = match obstacle {
        Some(obstacle) if !progress.has_begun() => return format!("Repair is stuck: {obstacle}."),
        // Nothing can check the files of a load before it has committed.
        Some(obstacle @ Obstacle::LastCopy(_)) => format!(
            "Waiting. If a bulk load is open, this goes on by itself 10 s after its end. If none is, {obstacle}"
        ),
        Some(obstacle) => format!("Waiting: {obstacle}"),
        None => {
            let left = Duration::from_secs((total.0 - moved.0).div_ceil(rate.0));
            format!("At {rate:#}/s, about {} more", crate::status::age(left))
        }
    };
    format!("Rebalancing{emptying}: {moved:#} of about {total:#} moved. {outlook}.")
}
