//! `conclave backup`, `conclave backups`, `conclave verify-backup` and `conclave restore`.

use std::io::{IsTerminal, stderr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::builder::{PathBufValueParser, TypedValueParser};
use conclave_backup::{
    Access, Contents, Error, Goal, Key, Location, Manifest, Progress, Route, Series, Settings,
    Store, Time, encrypt_if_empty, unlock,
};
use conclave_instance::Directory;
use conclave_instance::backup::Cluster;
use conclave_instance::config::ByteSize;
use conclave_runtime::{Runtime, Watched};
use conclave_types::{BLOCK_SIZE, NodeId};
use conclave_upgrade::Backup;
use serde::Serialize;
use serde_json::json;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::serve::stop_requested;
use crate::{ERASE_LINE, WrongUsage, local, print, print_json};

/// Enough to keep receiving while a file is sorted and checksummed.
pub const THREADS: usize = 4;

/// Enough for a restore to fill a link of 100 Gbit/s.
const THREADS_MAX: usize = 16;

#[derive(clap::Args)]
pub struct Place {
    /// The backups' directory, on this machine, or s3://BUCKET/PREFIX.
    #[arg(value_parser = PathBufValueParser::new().try_map(Location::parse))]
    pub path: Location,
    /// Encrypt, or decrypt, with the key in this file: 64 hexadecimal digits, such as
    /// `openssl rand -hex 32` prints.
    #[arg(long, value_name = "FILE", env = "CONCLAVE_BACKUP_KEY_FILE")]
    key_file: Option<PathBuf>,
    /// Print the result as JSON.
    #[arg(long)]
    pub json: bool,
}

#[derive(clap::Args)]
pub struct Choice {
    #[command(flatten)]
    place: Place,
    /// Which of the directory's backups, as `conclave backups` lists them. Without --to-time, a
    /// restore then leaves out the archive. The default is the latest, and all of the archive after it.
    #[arg(long)]
    number: Option<u64>,
    /// Go on through the archive up to this moment, such as 2027-01-08T13:05:00Z, or `latest`.
    #[arg(long, value_name = "TIME")]
    to_time: Option<Goal>,
}

#[derive(clap::Args)]
pub struct Listing {
    #[command(flatten)]
    place: Place,
    /// Remove all but the latest COUNT backups.
    #[arg(long, value_name = "COUNT")]
    keep: Option<NonZeroUsize>,
    /// Remove the backup with this number. The others do not depend on it.
    #[arg(long, value_name = "NUMBER", conflicts_with = "keep")]
    remove: Option<u64>,
}

/// How the cluster is read.
#[derive(clap::Args)]
pub struct Reading {
    /// The most to read of the database each second. Redo is read as fast as it is written.
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(Settings::default().bytes_per_second))]
    rate: ByteSize,
    /// The instance that reads for the backup, for as long as it serves. The default is not the hub.
    #[arg(long, value_name = "ID")]
    instance: Option<u16>,
}

impl Reading {
    pub fn settings(&self) -> Result<Settings> {
        ensure!(self.rate.0 >= 1 << 10, WrongUsage("--rate must be at least 1KiB".into()));
        Ok(Settings { bytes_per_second: self.rate.0, ..Settings::default() })
    }

    pub async fn reach(&self, runtime: &Runtime, directory: &Directory) -> Result<Arc<Cluster>> {
        let deployment = crate::secrets::load_and_follow(runtime, directory)?;
        let cluster = Cluster::new(runtime, &deployment).preferring(self.instance.map(NodeId))?;
        if let Err(error) = Cluster::reach(runtime, &deployment, None).await {
            eprintln!("conclave: for now, {error}");
        }
        Ok(cluster.into())
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    reading: Reading,
    /// Once it is finished, remove all but the latest COUNT backups.
    #[arg(long, value_name = "COUNT")]
    keep: Option<NonZeroUsize>,
    /// It has no effect: a backup always reads back all that it shares.
    #[arg(
        long,
        action = clap::ArgAction::Set,
        default_value_t = true,
        default_missing_value = "true",
        num_args = 0..=1,
        require_equals = true
    )]
    read_all: bool,
}

pub fn back_up(directory: &Directory, arguments: Arguments) -> Result<()> {
    let Arguments { place, reading, keep, read_all } = arguments;
    let settings = reading.settings()?;
    if !read_all {
        eprintln!("conclave: --read-all=false has no effect; a backup reads all that it shares");
    }
    place.run(("back up to", "Backed up"), async |runtime, progress| {
        let cluster = reading.reach(runtime, directory).await?;
        let store = place.open(runtime, Access::Create).await?;
        let manifest =
            conclave_backup::take(runtime, cluster, store.clone(), &settings, progress).await?;
        conclave_instance::backup::require_catalog((&store, &manifest).into(), &settings).await?;
        if let Some(count) = keep {
            Series::read_after(&*store, &manifest).await?.keep_latest(&store, count.get()).await?;
        }
        Ok((manifest, None))
    })
}

/// One line of `conclave backups`.
#[derive(Serialize)]
struct Listed {
    number: u64,
    instant: String,
    database_bytes: u64,
    backup_bytes: u64,
}

pub fn list(Listing { place, keep, remove }: &Listing) -> Result<()> {
    let outcome = Runtime::run(1, async |runtime| {
        let is_change = keep.is_some() || remove.is_some();
        let store =
            &place.open(&runtime, if is_change { Access::Change } else { Access::Read }).await?;
        let mut series = Series::read(&**store).await?;
        if let Some(count) = keep {
            series.keep_latest(store, count.get()).await?;
        } else if let Some(number) = *remove {
            series.remove(store, number).await?;
        }
        anyhow::Ok((series, store.list().await?.values().sum::<u64>()))
    })?;
    let (series, total) = outcome.with_context(|| format!("in {}", place.path))?;
    let backups = Vec::from_iter(series.backups().map(Listed::of));
    if place.json {
        let damaged = series.damaged();
        return print_json(
            &json!({ "backups": backups, "damaged": damaged, "directory_bytes": total }),
        );
    }
    for number in series.damaged() {
        print(format_args!("{number:>6}  damaged: its manifest cannot be read\n"))?;
    }
    for Listed { number, instant, database_bytes, .. } in &backups {
        print(format_args!("{number:>6}  {instant}  {}\n", amount(*database_bytes)))?;
    }
    print(format_args!("Backups: {}. Together they take {}.\n", backups.len(), amount(total)))
}

impl Listed {
    fn of(manifest: &Manifest) -> Self {
        Self {
            number: manifest.number,
            instant: humantime::format_rfc3339_micros(manifest.instant).to_string(),
            database_bytes: manifest.database_bytes(),
            backup_bytes: manifest.bytes(),
        }
    }
}

impl Choice {
    async fn open(&self, runtime: &Runtime) -> Result<(Backup, Option<Route>)> {
        let store = self.place.open(runtime, Access::Read).await?;
        let route = match self.to_time {
            Some(goal) => Some(Route::plan(&*store, self.number, goal).await?),
            None => None,
        };
        let backup = Backup::open(store, route.as_ref().map(|it| it.base).or(self.number)).await?;
        backup
            .warnings
            .iter()
            .for_each(|warning| eprintln!("conclave: after a restore, {warning}"));
        Ok((backup, route))
    }

    /// The way to the archive's last commit, if there is any after `backup`. Unless a number was chosen, it may
    /// begin at an earlier backup, from which alone the archive leads on.
    async fn route_onwards(&self, backup: &Backup) -> Result<Option<Route>, Error> {
        let Contents { store, manifest, conversion: None, .. } = backup.contents() else {
            return Ok(None);
        };
        let route = Route::plan(&**store, self.number, Goal::Latest).await?;
        Ok((route.time > manifest.instant.into() || !route.is_empty()).then_some(route))
    }
}

/// The backup at which `route` begins, unless that is `backup` itself.
async fn other_base(backup: &Backup, route: Option<&Route>) -> Result<Option<Backup>> {
    let Some(route) = route.filter(|it| it.base != backup.manifest.number) else { return Ok(None) };
    Ok(Some(Backup::open(backup.contents().store.clone(), Some(route.base)).await?))
}

pub fn verify(choice: &Choice) -> Result<()> {
    choice.place.run(("verify", "Verified"), async |runtime, progress| {
        let (backup, mut route) = choice.open(runtime).await?;
        conclave_instance::backup::verify(backup.contents(), progress).await?;
        let unsound = "the backup is sound, but not the archive after it";
        if route.is_none() {
            route = choice.route_onwards(&backup).await.context(unsound)?;
        }
        if let Some(base) = other_base(&backup, route.as_ref()).await.context(unsound)? {
            conclave_instance::backup::verify(base.contents(), progress).await.context(unsound)?;
        }
        if let Some(route) = &route {
            route.verify(runtime, backup.contents().store, progress).await.context(unsound)?;
        }
        Ok((backup.manifest, route.map(|it| it.time)))
    })
}

pub fn restore(directory: &Directory, choice: &Choice) -> Result<()> {
    let (place, mut needs_finalizing) = (&choice.place, false);
    place.run(("restore", "Restored"), async |runtime, progress| {
        let deployment = crate::secrets::load_and_follow(runtime, directory)?;
        let config = &deployment.config;
        crate::init::check_votes(config)?;
        let settings = conclave_instance::Settings::of(config, &config.instances[0]);
        let (mut backup, mut route) = choice.open(runtime).await?;
        if route.is_none() {
            match (choice.route_onwards(&backup).await, choice.number) {
                (onwards, None) => {
                    route = onwards.context(
                        "the archive cannot be applied to its end (to restore less, give --to-time, or --number for a backup alone)",
                    )?;
                    backup = other_base(&backup, route.as_ref()).await?.unwrap_or(backup);
                }
                (Ok(None), Some(_)) => {}
                (_, Some(_)) => eprintln!("conclave: --number leaves out the archive; see --to-time"),
            }
        }
        let _disks = local::borrow_disks(runtime, directory, &deployment, |_| true).await?;
        let contents = Contents { route: route.as_ref(), ..backup.contents() };
        needs_finalizing = contents.level().await? < conclave_types::Level::CURRENT;
        conclave_instance::backup::restore(runtime, &deployment, &settings, contents, progress)
            .await?;
        Ok((backup.manifest, route.map(|it| it.time)))
    })?;
    if !place.json {
        print("Start it with `conclave up`, or with `conclave instance ID` on each machine.\n")?;
    }
    let advice =
        "It has an earlier release's level. Once it serves, run `conclave upgrade finalize`.";
    match (needs_finalizing, place.json) {
        (true, true) => eprintln!("conclave: {advice}"),
        (true, false) => print(format_args!("{advice}\n"))?,
        (false, _) => {}
    }
    Ok(())
}

/// What a command says when it has succeeded.
#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    backup: Listed,
    /// Of the database's bytes, those that an earlier backup, or an interrupted command, had done.
    resumed_bytes: u64,
    restarts: u32,
    /// The moment to which the archive has brought it.
    #[serde(skip_serializing_if = "Option::is_none")]
    to_time: Option<String>,
    seconds: f64,
}

impl Place {
    pub async fn open(&self, runtime: &Runtime, access: Access) -> Result<Arc<dyn Store>> {
        let (key, store) = (self.key()?, self.path.open(runtime, access).await?);
        if let (Some(key), Access::Create | Access::Archive) = (key, access) {
            encrypt_if_empty(store.clone(), key).await?;
        }
        Ok(unlock(store, key).await?)
    }

    pub fn key(&self) -> Result<Option<Key>> {
        let Some(path) = &self.key_file else { return Ok(None) };
        let text = conclave_instance::read_private_file(path)?;
        let mut key = Key::default();
        let unfit =
            |_| WrongUsage(format!("{} does not hold 64 hexadecimal digits", path.display()));
        hex::decode_to_slice(text.trim(), &mut key).map_err(unfit)?;
        Ok(Some(key))
    }

    pub fn run(
        &self,
        (verb, done): (&str, &str),
        work: impl AsyncFnOnce(&Runtime, &Watched<Progress>) -> Result<(Manifest, Option<Time>)>,
    ) -> Result<()> {
        show_log(Level::WARN);
        let progress = Watched::default();
        let threads = std::thread::available_parallelism()
            .map_or(THREADS, |it| it.get().clamp(THREADS, THREADS_MAX));
        let outcome = Runtime::run(threads, async |runtime| {
            let (started, stop) = (runtime.now(), stop_requested()?);
            tokio::select! {
                biased;
                () = stop => Err(anyhow!("interrupted; run the command again to go on")),
                manifest = work(&runtime, &progress) => Ok((manifest?, runtime.now() - started)),
                () = show(&runtime, &progress) => unreachable!("it goes on for ever"),
            }
        })?;
        if stderr().is_terminal() {
            eprint!("{ERASE_LINE}");
        }
        let ((manifest, to_time), elapsed) =
            outcome.with_context(|| format!("cannot {verb} {}", self.path))?;
        let Progress { resumed_pages, shared_pages, run_blocks, restarts, .. } = progress.get();
        let to_time = to_time.filter(|&time| time != manifest.instant.into());
        let report = Report {
            backup: Listed::of(&manifest),
            resumed_bytes: bytes_of(resumed_pages + shared_pages + run_blocks.found),
            restarts,
            to_time: to_time.map(|time| time.to_string()),
            seconds: elapsed.as_secs_f64(),
        };
        if self.json {
            return print_json(&report);
        }
        let Report { backup, resumed_bytes, seconds, .. } = report;
        let rate = backup.database_bytes.saturating_sub(resumed_bytes) as f64 / seconds;
        let earlier = match resumed_bytes {
            0 => String::new(),
            bytes => format!(", of which {} was there already,", amount(bytes)),
        };
        print(format_args!(
            "{done} {}{earlier} in {seconds:.1} s, at {}/s. Backup {} takes {}, and shows the database as of {}.\n",
            amount(backup.database_bytes),
            amount(rate as u64),
            backup.number,
            amount(backup.backup_bytes),
            backup.instant,
        ))?;
        to_time.map_or(Ok(()), |time| {
            print(format_args!("{done} the archive from there up to {time}.\n"))
        })
    }
}

/// Shows what backups and archives have to say, but nothing of the layers below them.
pub fn show_log(level: Level) {
    let lines =
        tracing_subscriber::fmt::layer().with_writer(stderr).with_target(false).with_ansi(false);
    tracing_subscriber::registry()
        .with(lines)
        .with(Targets::new().with_target("conclave_backup", level))
        .init();
}

/// Keeps one line up to date on a terminal, and otherwise adds a line now and then.
async fn show(runtime: &Runtime, progress: &Watched<Progress>) {
    let (period, before, after) = match stderr().is_terminal() {
        true => (Duration::from_millis(500), ERASE_LINE, ""),
        false => (Duration::from_secs(2), "", "\n"),
    };
    let mut last = progress.wait_until(|it| it.total_pages > 0).await;
    let mut started = runtime.now();
    if last.resumed_pages > 0 {
        eprintln!(
            "Going on from an earlier run, which did {}.",
            amount(bytes_of(last.resumed_pages))
        );
    }
    for tick in 1_u32.. {
        // A log gets a line a minute once it is clear that this will take long.
        runtime.sleep(if after.is_empty() || tick <= 30 { period } else { 30 * period }).await;
        let now = progress.get();
        if now.restarts > last.restarts {
            eprintln!("{before}The pages start over: redo was overwritten before it was read.");
            started = runtime.now();
        }
        eprint!("{before}{}{after}", describe(&now, runtime.now() - started));
        last = now;
    }
}

fn describe(progress: &Progress, elapsed: Duration) -> String {
    if let Some(time) = progress.replayed {
        return format!("The archive has been read up to {time}");
    } else if let Some((done, total)) = progress.read_back {
        return format!("Copied. Reading it back: {}%", 100 * done / total);
    }
    let done = bytes_of(progress.done_pages + progress.run_blocks.done);
    let total = bytes_of(progress.total_pages + progress.run_blocks.total);
    let resumed = bytes_of(progress.resumed_pages + progress.run_blocks.found);
    let mut line = format!("{:3}%  {} of {}", 100 * done / total, amount(done), amount(total));
    if progress.redo_bytes > 0 {
        line += &format!(", and {} of redo", amount(progress.redo_bytes));
    }
    if resumed < done && done < total {
        let rate = (done - resumed) as f64 / elapsed.as_secs_f64();
        let left = Duration::from_secs(((total - done) as f64 / rate).ceil() as u64);
        line += &format!("; {}/s, {} left", amount(rate as u64), humantime::format_duration(left));
    }
    line
}

fn bytes_of(pages: u64) -> u64 {
    pages * BLOCK_SIZE as u64
}

fn amount(bytes: u64) -> String {
    format!("{:#}", ByteSize(bytes))
}
