//! `conclave disk` and `conclave instance`: the two kinds of long-lived process.

use std::io::{self, IsTerminal};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use conclave_cluster::{LogEnd, MissingDisks};
use conclave_disk::{DiskServer, RESERVED_BYTES};
use conclave_instance::{Deployment, Directory, Instance, Settings, Stop, monitor};
use conclave_runtime::{DeviceTraits, Runtime};
use conclave_types::{DiskId, NodeId};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, getppid, getrlimit, set_parent_process_death_signal, setrlimit,
};
use tokio::signal::unix::{SignalKind, signal};
use tracing_appender::non_blocking::WorkerGuard;
use tracing_subscriber::EnvFilter;

use crate::log::Log;
use crate::service::{as_wrong_usage_if_lasting, report_ready, survive_hangups};
use crate::{no_such, secrets};

/// It would warn whenever a Java client closes a connection.
const QUIET: &str = "rustls::common_state=error";

#[derive(clap::Args)]
pub struct DiskArguments {
    /// The process that has started this one, and with which it ends.
    #[arg(long, hide = true)]
    borrower: Option<i32>,
    /// Which disk of cluster.toml.
    id: u16,
    /// A block device, or a file, which is created sparse if it is missing.
    #[arg(long, value_name = "PATH")]
    data: Option<PathBuf>,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
pub struct InstanceArguments {
    /// Which instance of cluster.toml.
    id: u16,
    /// Worker threads. The default depends on the machine's cores, and on who shares them.
    #[arg(long, value_name = "N", env = "CONCLAVE_WORKERS", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    /// After a stop of everything, start without these disks. `conclave status` prints the value,
    /// which holds for that one epoch. Use it only if no disk was put back from a copy: the last
    /// commits could then be lost unnoticed.
    #[arg(long, value_name = "EPOCH:DISK,DISK")]
    give_up_missing_disks: Option<MissingDisks>,
    /// After a stop of all instances, let these logs end at these blocks. The instance's error prints
    /// the value. Whatever was committed there is lost, perhaps only in part, so prefer a backup.
    #[arg(long, value_name = "LOG:BLOCK", value_delimiter = ',')]
    give_up_damaged_log_ends: Vec<LogEnd>,
    /// If no instance can start for lack of marks: believe what is left of them, and exit. Stop the others first.
    /// A write is then lost unnoticed if a disk has also dropped it, so prefer a backup.
    #[arg(long)]
    trust_damaged_marks: bool,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Common {
    /// What to log, such as `debug` or `info,conclave_pages=debug`.
    #[arg(long, value_name = "FILTER", env = "CONCLAVE_LOG", default_value = "info")]
    log: String,
    /// Log one JSON object a line.
    #[arg(long, env = "CONCLAVE_LOG_JSON", value_parser = clap::builder::FalseyValueParser::new())]
    log_json: bool,
    /// Exit at once when standard input closes, so as not to outlive a test.
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
}

impl Common {
    /// The log is flushed when the result is dropped.
    fn prepare(&self) -> WorkerGuard {
        if self.exit_with_stdin {
            #[expect(clippy::disallowed_methods, reason = "no runtime can wait on standard input")]
            std::thread::spawn(|| {
                let _ = io::copy(&mut io::stdin(), &mut io::sink());
                std::process::exit(1);
            });
        }
        let (writer, guard) = Log::start(io::stderr());
        let log = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::new(format!("{QUIET},{}", self.log)))
            .with_writer(writer);
        match self.log_json {
            true => log.json().init(),
            false => log.with_ansi(io::stderr().is_terminal()).init(),
        }
        guard
    }
}

pub fn disk(directory: &Directory, arguments: DiskArguments) -> Result<()> {
    if let Some(borrower) = arguments.borrower {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        anyhow::ensure!(getppid() == Pid::from_raw(borrower), "its borrower has ended");
    }
    let deployment = directory.load()?;
    let disk = deployment
        .config
        .disk(DiskId(arguments.id))
        .ok_or_else(|| no_such("disk", arguments.id))?;
    let path = arguments.data.unwrap_or_else(|| directory.disk_path(disk));
    let listen = disk.address.to_string();
    let config =
        conclave_disk::Config { disk: disk.id, listen, path: path.clone(), capacity: disk.size.0 };

    // Files on one machine are taken to be on one device.
    let is_file = path.metadata().map_or(true, |metadata| metadata.is_file());
    let neighbours =
        deployment.config.disks.iter().filter(|it| it.address.shares_a_machine_with(&disk.address));
    let sharers = if is_file { neighbours.count() as u32 } else { 1 };
    let settings = conclave_disk::Settings::sharing_a_device(sharers);

    let _log = arguments.common.prepare();
    Runtime::run(1, async |runtime| {
        survive_hangups(&runtime)?;
        let stop = stop_requested()?;
        let server = DiskServer::start(&runtime, &deployment.credentials, config, &settings).await;
        let server = server.with_context(|| format!("disk {} at {}", disk.id, path.display()));
        let server = server.map_err(as_wrong_usage_if_lasting)?;
        if let Some(address) = &disk.monitor {
            monitor::serve_disk(&runtime, address, &deployment.credentials, server.header_reader())
                .with_context(|| format!("cannot listen on {address}"))?;
        }
        let conclave_disk::Header { capacity, epoch, .. } = server.header();
        let epoch = epoch.map(|epoch| epoch.0);
        let DeviceTraits { sector_bytes, engine } = server.device_traits();
        tracing::info!(disk = %disk.id, address = %disk.address, path = %path.display(), capacity, epoch, sector_bytes, engine, "serving");
        report_ready();
        let take_up = |new: &Deployment| {
            deployment.credentials.replace(&new.credentials);
            Ok(())
        };
        let advice = format!(
            "while disk {} was running; start it again, and it will be refilled from its mirrors",
            disk.id
        );
        tokio::select! {
            biased;
            _ = stop => tracing::info!("stopping"),
            never = secrets::follow(&runtime, directory, &deployment, take_up) => never,
            () = until_unlinked(&runtime, &path), if is_file => {
                bail!("{} was removed or replaced {advice}", path.display());
            }
            () = server.replaced() => {
                // Writes may have made an emptied file grow again, to a size too small to serve.
                if is_file {
                    let file = std::fs::OpenOptions::new().write(true).open(&path)?;
                    file.set_len(file.metadata()?.len().max(RESERVED_BYTES + capacity))?;
                }
                bail!("the contents of {} were replaced {advice}", path.display());
            }
        }
        Ok(())
    })?
}

/// Resolves once the file now at `path` has no name left, so that what is written to it is doomed.
async fn until_unlinked(runtime: &Runtime, path: &Path) {
    let Ok(file) = std::fs::File::open(path) else { return };
    while !file.metadata().is_ok_and(|metadata| metadata.nlink() == 0) {
        runtime.sleep(conclave_disk::Settings::default().contents_check).await;
    }
}

pub fn instance(directory: &Directory, arguments: &InstanceArguments) -> Result<()> {
    let deployment = directory.load()?;
    let own = deployment
        .config
        .instance(NodeId(arguments.id))
        .ok_or_else(|| no_such("instance", arguments.id))?;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads =
        arguments.threads.map_or_else(|| deployment.config.threads_for(own, cores), usize::from);
    let share = deployment.config.share_for(own, cores).unwrap_or(threads);

    let _log = arguments.common.prepare();
    Runtime::run_beside_others(threads, share, async |runtime| {
        survive_hangups(&runtime)?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut settings = Settings::of(&deployment.config, own);
        if let Some(bytes) = machine_memory() {
            settings.fit_into(bytes);
            let alarm = settings.sql.memory_alarm.clone();
            runtime.spawn(watch_memory(runtime.clone(), bytes, move |sounds| alarm.set(sounds)));
        }
        settings.cluster.given_up_disks.clone_from(&arguments.give_up_missing_disks);
        settings.cluster.given_up_log_ends.clone_from(&arguments.give_up_damaged_log_ends);
        if arguments.trust_damaged_marks {
            let trust =
                conclave_instance::trust_damaged_marks(&runtime, &deployment, own.id, settings);
            let pages = tokio::select! {
                biased;
                _ = interrupt.recv() => None,
                _ = terminate.recv() => None,
                pages = trust => Some(pages?),
            };
            let interrupted =
                || conclave_instance::admin::Error::Unknown("interrupted; run this again".into());
            return crate::print(format_args!(
                "Trusted the damaged marks of {} pages. Start the instances.\n",
                pages.ok_or_else(interrupted)?
            ));
        }
        let instance = Instance::new(&runtime, &deployment, own.id, settings)?;
        tracing::info!(instance = %own.id, sql = %own.sql, cache = %own.cache, threads, "listening");
        let mut run = std::pin::pin!(instance.run());
        let take_up = |new: &Deployment| instance.take_up_secrets(new);
        let mut follow = std::pin::pin!(secrets::follow(&runtime, directory, &deployment, take_up));
        let mut save = std::pin::pin!(save_disks(&instance, directory, &deployment));
        let mut is_ready = false;
        loop {
            tokio::select! {
                biased;
                () = instance.serves(), if !is_ready => {
                    is_ready = true;
                    report_ready();
                }
                never = &mut follow => never,
                never = &mut save => never,
                _ = interrupt.recv() => instance.stop(Stop::Now),
                _ = terminate.recv() => instance.stop(Stop::Drain),
                outcome = &mut run => return outcome.map_err(as_wrong_usage_if_lasting),
            }
        }
    })?
}

/// Lets the next start find the cluster even if every disk of `cluster.toml` has been replaced.
async fn save_disks(instance: &Instance, directory: &Directory, deployment: &Deployment) -> ! {
    let mut saved = deployment.remembered_disks.clone();
    loop {
        saved = instance.disks_other_than(&saved).await;
        let (directory, config, disks) =
            (directory.clone(), deployment.config.clone(), saved.clone());
        // A file system that hangs must not stop a thread that has heartbeats to answer.
        let save = tokio::task::spawn_blocking(move || directory.remember_disks(&config, &disks));
        if let Ok(Err(error)) = save.await {
            tracing::warn!(%error, "cannot note the new disks; run `conclave disks sync` on this host");
        }
    }
}

/// Resolves at Ctrl-C or SIGTERM, however soon after this call it comes.
pub fn stop_requested() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            biased;
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// The usual soft limit of 1,024 descriptors is too few for thousands of connections.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// In bytes: what the machine has, or what this process's control group or one above it may have.
fn machine_memory() -> Option<u64> {
    let read = |path: &std::path::Path| std::fs::read_to_string(path).unwrap_or_default();
    let total = read("/proc/meminfo".as_ref());
    let total: u64 = total.strip_prefix("MemTotal:")?.split_whitespace().next()?.parse().ok()?;
    let groups = read("/proc/self/cgroup".as_ref());
    let own = groups.lines().find_map(|line| line.strip_prefix("0::")).unwrap_or("/");
    let own = std::path::PathBuf::from(format!("/sys/fs/cgroup{own}"));
    let limits = own.ancestors().filter_map(|it| read(&it.join("memory.max")).trim().parse().ok());
    limits.chain([total << 10]).min()
}

/// Sounds the alarm while this process has nearly all of so much memory, well before the kernel would end it.
async fn watch_memory(runtime: Runtime, bytes: u64, set_alarm: impl Fn(bool) -> bool) {
    const PERIOD: Duration = Duration::from_millis(50);
    let limit = bytes - (bytes / 16).min(1 << 30);
    loop {
        let resident = resident_memory().unwrap_or_default();
        if !set_alarm(resident > limit) && resident > limit {
            tracing::warn!(resident, limit, "short of memory: large statements are refused");
            // One line a second at most.
            runtime.sleep(20 * PERIOD).await;
        }
        runtime.sleep(PERIOD).await;
    }
}

/// In bytes.
fn resident_memory() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.split_once("VmRSS:")?.1.split_whitespace().next()?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn the_alarm_sounds_only_if_the_process_nearly_fills_its_machine() {
        Runtime::run(1, async |runtime| {
            for (bytes, is_full) in [(1 << 20, true), (1 << 40, false)] {
                let alarm = Cell::new(!is_full);
                let watch = watch_memory(runtime.clone(), bytes, |sounds| alarm.replace(sounds));
                assert!(runtime.timeout(Duration::from_millis(1), watch).await.is_err());
                assert_eq!(alarm.get(), is_full);
            }
        })
        .unwrap();
    }
}
