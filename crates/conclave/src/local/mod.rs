//! `conclave up` and `conclave down`: a whole cluster on one machine.

mod process;

use std::net::TcpListener;
use std::pin::pin;
use std::process::{Child, ExitStatus};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use conclave_cluster::Error::AlreadyFormatted;
use conclave_instance::config::{Config, DiskConfig, Layout};
use conclave_instance::status::{InstanceState, Status};
use conclave_instance::{Deployment, Directory, Settings};
use conclave_runtime::Runtime;
use rustix::process::Signal;

pub use self::process::Process;
use crate::init::{self, Shape};
use crate::serve::stop_requested;
use crate::{print, quoted, status};

const POLL_PERIOD: Duration = Duration::from_millis(20);
const WATCH_PERIOD: Duration = Duration::from_millis(200);

/// For the whole start, which may include recovering from a crash.
const START_PATIENCE: Duration = Duration::from_secs(180);

/// A process that has been asked to stop is killed after this long.
const STOP_PATIENCE: Duration = Duration::from_secs(30);

pub async fn up(
    runtime: &Runtime,
    directory: &Directory,
    shape: &Shape,
    detach: bool,
) -> Result<()> {
    let mut stop = pin!(stop_requested()?);
    if !directory.holds_a_cluster() {
        init::create(runtime, directory, shape)?;
    }
    let deployment = crate::secrets::load_and_follow(runtime, directory)?;
    let (layout, config) = (shape.layout(), &deployment.config);
    if layout != Layout::default() && layout.plan(config.id).as_ref() != Ok(config) {
        eprintln!(
            "conclave: the cluster exists already, so it keeps the shape in its cluster.toml"
        );
    }
    let mut launcher =
        Launcher { runtime, directory, deployment: &deployment, children: Vec::new() };
    let started = tokio::select! {
        biased;
        () = &mut stop => Err(anyhow!("interrupted")),
        started = runtime.timeout(START_PATIENCE, launcher.start()) => {
            started.unwrap_or_else(|_| Err(anyhow!("not every instance has come to serve in time")))
        }
    };
    if started.is_err() {
        if let Ok(status) = launcher.status().await {
            eprint!("{}", status::describe(&status, runtime.wall_clock()));
        }
        launcher.stop_children().await;
        return started;
    }
    // A cluster that has started stays up, whether or not anyone reads this.
    let _ = print(welcome(directory, &deployment, detach));
    if detach {
        return Ok(());
    }
    tokio::select! {
        biased;
        () = stop => down(runtime, directory).await?,
        () = launcher.watch() => {}
    }
    launcher.reap();
    Ok(())
}

pub async fn down(runtime: &Runtime, directory: &Directory) -> Result<()> {
    let config = directory.read_config()?;
    // The instances go first, as they need the disks to stop cleanly.
    let instances = stop_all(runtime, &Process::instances(directory, &config)).await;
    let disks = stop_all(runtime, &Process::disks(directory, &config)).await;
    print(format_args!("Stopped {instances} instances and {disks} disk servers.\n"))
}

/// A server that a script has only just started gets this long to answer, before one is borrowed in its place.
const BORROW_PATIENCE: Duration = Duration::from_secs(1);

/// Disk servers that run for as long as one command needs them.
pub struct BorrowedDisks(Vec<(Process, Child)>);

/// Starts the servers of the `wanted` disks that do not answer, if the whole cluster is on this machine.
pub async fn borrow_disks(
    runtime: &Runtime,
    directory: &Directory,
    deployment: &Deployment,
    wanted: impl Fn(&DiskConfig) -> bool,
) -> Result<BorrowedDisks> {
    let disks = deployment.config.disks.iter().filter(|disk| wanted(disk));
    let disks = disks.map(|disk| Process::disk(directory, disk));
    let mut borrowed = BorrowedDisks(Vec::new());
    if Process::disks(directory, &deployment.config).iter().all(is_local) {
        let (mut silent, deadline) = (Vec::from_iter(disks), runtime.now() + BORROW_PATIENCE);
        while !silent.is_empty() && runtime.now() < deadline {
            runtime.sleep(POLL_PERIOD).await;
            let status = status::collect(runtime, directory, deployment).await?;
            silent.retain(|disk| {
                status.disks.iter().all(|it| it.address != disk.address || it.unreachable.is_some())
            });
        }
        for disk in silent {
            borrowed.0.extend(disk.borrow()?.map(|child| (disk, child)));
        }
    }
    Ok(borrowed)
}

impl Drop for BorrowedDisks {
    fn drop(&mut self) {
        self.0.iter().for_each(|(disk, _)| disk.signal(Signal::TERM));
        self.0.iter_mut().for_each(|(_, child)| drop(child.wait()));
    }
}

/// Returns how many of them were running.
async fn stop_all(runtime: &Runtime, processes: &[Process]) -> usize {
    let running = || processes.iter().filter(|process| process.pid().is_some()).count();
    let (stopped, deadline) = (running(), runtime.now() + STOP_PATIENCE);
    for process in processes {
        // SIGTERM would have the instances hand their pages to each other first.
        process.signal(Signal::INT);
        process.signal(Signal::CONT);
    }
    while running() > 0 {
        if runtime.now() > deadline {
            processes.iter().for_each(|process| process.signal(Signal::KILL));
        }
        runtime.sleep(POLL_PERIOD).await;
    }
    stopped
}

struct Launcher<'a> {
    runtime: &'a Runtime,
    directory: &'a Directory,
    deployment: &'a Deployment,
    /// What this run of `up` has started, and has not yet seen end.
    children: Vec<(Process, Child)>,
}

impl Launcher<'_> {
    async fn start(&mut self) -> Result<()> {
        let config = &self.deployment.config;
        let disks = Process::disks(self.directory, config);
        let instances = Process::instances(self.directory, config);
        if let Some(remote) = disks.iter().chain(&instances).find(|it| !is_local(it)) {
            bail!("{remote} is on {}, but `up` runs a cluster on one machine", remote.address.host);
        }
        // Each turn looks again at what is running: a process that was killed a moment ago may
        // still have held its lock the last time.
        loop {
            let status = self.status().await?;
            // A disk that has been removed is not in the status, whatever the configuration says.
            let absent = status.disks.iter().filter(|disk| disk.unreachable.is_some());
            let absent = absent.filter_map(|disk| config.disk(disk.id));
            let absent = Vec::from_iter(absent.map(|disk| Process::disk(self.directory, disk)));
            absent.iter().try_for_each(|disk| self.ensure_started(disk))?;
            // Only when all the disks answer is it known whether they are blank, and only then
            // does a cold start find none of them missing.
            if absent.is_empty() {
                let mark = self.directory.served_path(config);
                if status.all_serve() {
                    // A full device must not keep a cluster from starting.
                    drop(std::fs::File::create(mark));
                    return Ok(());
                }
                if status.formatted == Some(false) {
                    if mark.exists() {
                        bail!(
                            "this cluster has served before, but no disk holds its database; mount their \
                             volume, or restore a backup. For an empty database, remove {}",
                            mark.display()
                        );
                    }
                    crate::init::check_votes(config)?;
                    let settings = Settings::of(config, &config.instances[0]);
                    match conclave_instance::format(self.runtime, self.deployment, &settings).await
                    {
                        Ok(()) => eprintln!("Formatted {} blank disks.", disks.len()),
                        // A format or a restore was interrupted in its very last step.
                        Err(error) if matches!(error.downcast_ref(), Some(AlreadyFormatted(_))) => {
                        }
                        Err(error) => return Err(error),
                    }
                }
                let down = instances
                    .iter()
                    .zip(&status.instances)
                    .filter(|(_, it)| it.state == InstanceState::Down);
                down.into_iter().try_for_each(|(instance, _)| self.ensure_started(instance))?;
            }
            self.runtime.sleep(POLL_PERIOD).await;
            if let Some((process, status)) = self.reap().first() {
                bail!("{process} ended ({status}): {}", last_words(process));
            }
        }
    }

    async fn status(&self) -> Result<Status> {
        status::collect(self.runtime, self.directory, self.deployment).await
    }

    fn ensure_started(&mut self, process: &Process) -> Result<()> {
        if !self.children.iter().any(|(started, _)| started.address == process.address) {
            self.children.extend(process.start()?.map(|child| (process.clone(), child)));
        }
        Ok(())
    }

    /// Forgets the children that have ended, and returns them.
    fn reap(&mut self) -> Vec<(Process, ExitStatus)> {
        let mut ended = Vec::new();
        self.children.retain_mut(|(process, child)| {
            let status = child.try_wait().ok().flatten();
            ended.extend(status.map(|status| (process.clone(), status)));
            status.is_none()
        });
        ended
    }

    /// Reports each child that fails. Returns once nothing that `up` started is running.
    async fn watch(&mut self) {
        let config = &self.deployment.config;
        let all =
            [Process::instances(self.directory, config), Process::disks(self.directory, config)]
                .concat();
        while all.iter().any(|process| process.pid().is_some()) {
            self.runtime.sleep(WATCH_PERIOD).await;
            for (process, status) in self.reap().iter().filter(|(_, status)| !status.success()) {
                let log = process.log_path();
                eprintln!(
                    "conclave: {process} ended ({status}); see {}. `conclave up` starts it again.",
                    log.display()
                );
            }
        }
    }

    async fn stop_children(&mut self) {
        while let Some((process, mut child)) = self.children.pop() {
            stop_all(self.runtime, &[process]).await;
            let _ = child.wait();
        }
    }
}

/// Returns whether `up` had started it, and it was running.
pub async fn stop_disk(runtime: &Runtime, disk: &Process) -> bool {
    stop_all(runtime, std::slice::from_ref(disk)).await > 0
}

/// Whether `up` runs the cluster, and `process` belongs on this machine.
pub fn runs_here(directory: &Directory, config: &Config, process: &Process) -> bool {
    is_local(process) && Process::disks(directory, config).iter().any(|it| it.log_path().exists())
}

pub fn is_local(process: &Process) -> bool {
    TcpListener::bind((process.address.host.as_str(), 0)).is_ok()
}

pub fn last_words(process: &Process) -> String {
    let log = std::fs::read_to_string(process.log_path()).unwrap_or_default();
    let last = log.lines().last().unwrap_or_default();
    format!("{} (see {})", last.trim_start_matches("conclave: "), process.log_path().display())
}

fn welcome(directory: &Directory, deployment: &Deployment, detach: bool) -> String {
    let config = &deployment.config;
    let addresses: Vec<String> = config.instances.iter().map(|it| it.sql.to_string()).collect();
    let program = quoted(&std::env::args().next().unwrap_or_else(|| "conclave".into()));
    let command =
        |name| format!("{program} {name} --dir {}", quoted(&directory.path().to_string_lossy()));
    format!(
        "Conclave is up: {} instances on {} disks.\n\n  \
         SQL      {}\n  \
         connect  eval \"$({})\" && psql\n  \
         look     {}\n  \
         stop     {}\n",
        config.instances.len(),
        config.disks.len(),
        addresses.join(" "),
        command("env"),
        command("status"),
        if detach { command("down") } else { "Ctrl-C".into() },
    )
}
