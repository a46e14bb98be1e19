//! `conclave backup`, `conclave verify-backup` and `conclave restore`.

use std::io::{IsTerminal, stderr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use conclave_backup::{Folder, Manifest, Progress, Settings};
use conclave_instance::Directory;
use conclave_instance::backup::Cluster;
use conclave_instance::config::ByteSize;
use conclave_runtime::{Runtime, Watched};
use conclave_types::{BLOCK_SIZE, NodeId};
use serde::Serialize;

use crate::serve::stop_requested;
use crate::{ERASE_LINE, WrongUsage, local, print, print_json};

/// Enough to keep receiving while a file is sorted and checksummed.
const THREADS: usize = 4;

#[derive(clap::Args)]
pub struct Place {
    /// The backup's directory.
    path: PathBuf,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    place: Place,
    /// The most to read of the database's pages each second. Redo is read as fast as it is written.
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(Settings::default().bytes_per_second))]
    rate: ByteSize,
    /// The instance that reads for the backup, for as long as it serves. The default is not the hub.
    #[arg(long, value_name = "ID")]
    instance: Option<u16>,
}

pub fn back_up(
    directory: &Directory,
    Arguments { place, rate, instance }: Arguments,
) -> Result<()> {
    ensure!(rate.0 >= 1 << 10, WrongUsage("--rate must be at least 1KiB".into()));
    let deployment = directory.load()?;
    let settings = Settings { bytes_per_second: rate.0, ..Settings::default() };
    place.run(("back up to", "Backed up"), async |runtime, progress| {
        let cluster = Arc::new(Cluster::reach(runtime, &deployment, instance.map(NodeId)).await?);
        let store = Arc::new(Folder::create(&place.path)?);
        Ok(conclave_backup::take(runtime, cluster, store, &settings, progress).await?)
    })
}

pub fn verify(place: &Place) -> Result<()> {
    place.run(("verify", "Verified"), async |_, progress| {
        let store = Arc::new(Folder::open(&place.path)?);
        Ok(conclave_backup::verify(store, &Settings::default(), progress).await?)
    })
}

pub fn restore(directory: &Directory, place: &Place) -> Result<()> {
    let deployment = directory.load()?;
    let config = &deployment.config;
    let settings = conclave_instance::Settings::of(config, &config.instances[0]);
    place.run(("restore", "Restored"), async |runtime, progress| {
        let store = Arc::new(Folder::open(&place.path)?);
        Manifest::open(&*store).await?;
        let _disks = local::borrow_disks(runtime, directory, &deployment).await?;
        conclave_instance::backup::restore(runtime, &deployment, &settings, store, progress).await
    })?;
    if !place.json {
        print("Start it with `conclave up`, or with `conclave instance ID` on each machine.\n")?;
    }
    Ok(())
}

/// What a command says when it has succeeded.
#[derive(Serialize)]
struct Report {
    /// The instant that the backup shows.
    instant: String,
    database_bytes: u64,
    backup_bytes: u64,
    /// Of the database's bytes, those that an earlier run had done.
    resumed_bytes: u64,
    restarts: u32,
    seconds: f64,
}

impl Place {
    fn run(
        &self,
        (verb, done): (&str, &str),
        work: impl AsyncFnOnce(&Runtime, &Watched<Progress>) -> Result<Manifest>,
    ) -> Result<()> {
        let progress = Watched::default();
        let outcome = Runtime::run(THREADS, async |runtime| {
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
        let (manifest, elapsed) =
            outcome.with_context(|| format!("cannot {verb} {}", self.path.display()))?;
        let Progress { resumed_pages, restarts, .. } = progress.get();
        let report = Report {
            instant: humantime::format_rfc3339_millis(manifest.instant).to_string(),
            database_bytes: bytes_of(manifest.page_count),
            backup_bytes: manifest.bytes(),
            resumed_bytes: bytes_of(resumed_pages),
            restarts,
            seconds: elapsed.as_secs_f64(),
        };
        if self.json {
            return print_json(&report);
        }
        let rate = (report.database_bytes - report.resumed_bytes) as f64 / report.seconds;
        print(format_args!(
            "{done} {} in {:.1} s, at {}/s. The backup takes {}, and shows the database as of {}.\n",
            amount(report.database_bytes),
            report.seconds,
            amount(rate as u64),
            amount(report.backup_bytes),
            report.instant,
        ))
    }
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
            eprintln!("{before}Starting over: redo was overwritten before it had been read.");
            started = runtime.now();
        }
        eprint!("{before}{}{after}", describe(&now, runtime.now() - started));
        last = now;
    }
}

fn describe(progress: &Progress, elapsed: Duration) -> String {
    if let Some((done, total)) = progress.read_back {
        return format!("Copied. Reading it back: {}%", 100 * done / total);
    }
    let [done, total, resumed] =
        [progress.done_pages, progress.total_pages, progress.resumed_pages].map(bytes_of);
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
