//! `conclave archive`, and what `conclave status` says of backups and archives.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow};
use conclave_backup::{Access, Archiver, Error, Settings, Store, Time, end_archive, unlock};
use conclave_instance::Directory;
use conclave_instance::backup::Cluster;
use conclave_runtime::{Runtime, Watched};
use conclave_stream::{Kind, Status};
use serde_json::json;

use crate::backup::{Place, Reading, THREADS, show_log};
use crate::serve::stop_requested;
use crate::status::is_behind;
use crate::{print, print_json};

/// As in the alert.
/// How long an archiver that is told to end may take to copy what was committed before that.
const LAST_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    reading: Reading,
    /// Give the archive up, so that the cluster keeps nothing more for it. Its files stay.
    #[arg(long)]
    forget: bool,
}

pub fn run(directory: &Directory, Arguments { place, reading, forget }: &Arguments) -> Result<()> {
    let settings = reading.settings()?;
    show_log(tracing::Level::INFO);
    let outcome = Runtime::run(THREADS, async |runtime| {
        let (cluster, name) =
            (reading.reach(&runtime, directory).await?, place.path.canonical_name()?);
        if *forget {
            let store = place.open(&runtime, Access::Look).await.ok();
            let name = end_archive(&*cluster, (store.as_deref(), &name), &settings).await?;
            let unknown =
                "the cluster has no such archive; `conclave status` lists those that it has";
            let forgotten = json!({ "forgotten": name.context(unknown)? });
            return place.say(forgotten, "The cluster keeps nothing more for it.");
        }
        crate::service::survive_hangups(&runtime)?;
        let store = open_patiently(&runtime, place, &settings).await?;
        let archiver = Archiver::new(&runtime, cluster.clone(), (store, name), &settings);
        let archiver = archiver.claim_store().await?;
        keep_archiving(&runtime, &archiver, (cluster, place), &settings).await
    })?;
    let verb = if *forget { "forget" } else { "archive to" };
    outcome.with_context(|| format!("cannot {verb} {}", place.path))
}

async fn open_patiently(
    runtime: &Runtime,
    place: &Place,
    settings: &Settings,
) -> Result<Arc<dyn Store>> {
    let is_busy = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Error::Io(it)) if it.kind() == std::io::ErrorKind::ResourceBusy);
    loop {
        match place.open(runtime, Access::Archive).await {
            Err(error) if is_busy(&error) => eprintln!("conclave: for now, {error}"),
            store => return store,
        }
        runtime.sleep(settings.archive_period).await;
    }
}

async fn keep_archiving(
    runtime: &Runtime,
    archiver: &Archiver,
    (cluster, place): (Arc<Cluster>, &Place),
    settings: &Settings,
) -> Result<()> {
    let (key, stop) = (place.key()?, stop_requested()?);
    let back_up = || async {
        let store = unlock(place.path.open(runtime, Access::Base).await?, key).await?;
        conclave_backup::take(runtime, cluster.clone(), store, settings, &Watched::default()).await
    };
    let ending = pin!(async {
        stop.await;
        runtime.timeout(LAST_PATIENCE, archiver.catch_up()).await
    });
    tokio::select! {
        biased;
        Err(error) = archiver.run(back_up) => Err(error.into()),
        outcome = announce(archiver, place) => outcome,
        standing = ending => {
            let through = standing.map_err(|_| anyhow!("interrupted while behind; run the command again to go on"))?.through;
            place.say(json!({ "through": through.to_string() }), &format!("The archive reaches {through}. The cluster keeps what follows until this command runs again, or is given --forget."))
        }
    }
}

/// Says so each time that all has become well.
async fn announce(archiver: &Archiver, place: &Place) -> Result<()> {
    let is_well = |it: &conclave_backup::Standing| {
        it.has_base && it.trouble.is_none() && it.through > Time(0)
    };
    loop {
        let through = archiver.standing.wait_until(is_well).await.through;
        place.say(
            json!({ "through": through.to_string() }),
            &format!("Archiving to {}, which reaches {through}.", place.path),
        )?;
        archiver.standing.wait_until(|it| !is_well(it)).await;
    }
}

impl Place {
    fn say(&self, json: serde_json::Value, text: &str) -> Result<()> {
        if self.json { print_json(&json) } else { print(format_args!("{text}\n")) }
    }
}

pub fn advice(status: &Status, now: SystemTime) -> Vec<String> {
    let age = |time| {
        humantime::format_duration(Duration::from_secs(Time::from(now).since(time).as_secs()))
    };
    let archives = status.of_kind(Kind::Archive).map(|(name, archive)| {
        let lag = age(archive.through);
        match archive.last_break.filter(|_| archive.is_broken) {
            Some((_, why)) => format!("The archive {name} is broken, as {why}. `conclave archive` begins it again."),
            None if is_behind(Kind::Archive, archive.through, now) => format!("The archive {name} is {lag} behind. See that `conclave archive` runs, or give it --forget."),
            None if !archive.has_base => format!("The archive {name} is {lag} behind, and has no backup to build on yet."),
            None => format!("The archive {name} is {lag} behind."),
        }
    });
    let slots = status.of_kind(Kind::Slot).map(|(name, slot)| {
        let lag = age(slot.through);
        match slot.last_break.filter(|_| slot.is_broken) {
            Some((_, why)) => format!("The replication slot {name} is lost, as {why}. Drop it, and have its client copy the tables again."),
            None if is_behind(Kind::Slot, slot.through, now) => format!("The replication slot {name} is {lag} behind. See that its client runs, or drop it."),
            None => format!("The replication slot {name} is {lag} behind."),
        }
    });
    let backup =
        status.last_backup.map(|instant| format!("The last backup is {} old.", age(instant)));
    backup.into_iter().chain(archives).chain(slots).collect()
}
