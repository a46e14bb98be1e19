//! `conclave standby`, and what `conclave status` says of standby clusters.

use std::io::{IsTerminal, stderr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use conclave_backup::{Access, Time};
use conclave_cluster::Role;
use conclave_instance::Directory;
use conclave_instance::backup::Cluster;
use conclave_instance::status::Status;
use conclave_runtime::{Runtime, Watched};
use conclave_standby::{Comparison, Error, Pair, Peer, Settings, promote_as_seen};
use conclave_stream::Kind;
use serde_json::json;

use crate::backup::{Place, Reading, THREADS};
use crate::secrets::load_and_follow;
use crate::serve::stop_requested;
use crate::{ERASE_LINE, local, print, print_json};

/// How long trouble must last before `follow` reports it. An error that ends the command is reported at once.
const TROUBLE_PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make this new cluster's blank disks a standby of the peer, in place of `format`.
    ///
    /// It adds a backup of the peer to those at PATH, and restores that. If it is interrupted, run it again.
    Create {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        reading: Reading,
        #[command(flatten)]
        other: Other,
    },
    /// Keep carrying the commits from whichever of the two clusters is the primary to the other.
    Follow(Other),
    /// Make this standby the primary, and the peer its standby. Nothing is lost.
    ///
    /// If it is interrupted, run it again: until then, neither cluster may take writes.
    Switchover(Reported),
    /// Make this cluster the primary, without a word to the old one. You must see that it stays stopped.
    Promote {
        /// Go ahead. Without this the command only says what may be lost.
        #[arg(long)]
        accept_loss: bool,
    },
    /// Compare every row of the two clusters, while both serve. Exit 0 only if none differs.
    Compare(Reported),
    /// Have this primary keep nothing more for a standby that is gone.
    Forget {
        /// As `conclave status` shows it.
        name: String,
    },
}

#[derive(clap::Args)]
pub struct Other {
    /// The other cluster's directory.
    #[arg(long, value_name = "DIR", env = "CONCLAVE_PEER_DIR")]
    peer: PathBuf,
}

#[derive(clap::Args)]
pub struct Reported {
    #[command(flatten)]
    other: Other,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

fn cluster_in(runtime: &Runtime, directory: &Directory) -> Result<Arc<dyn Peer>> {
    Ok(Arc::new(Cluster::new(runtime, &load_and_follow(runtime, directory)?)))
}

impl Other {
    /// With the cluster of `directory` for the standby.
    fn pair(&self, runtime: &Runtime, directory: &Directory) -> Result<Pair> {
        Ok(Pair {
            runtime: runtime.clone(),
            primary: cluster_in(runtime, &Directory::new(&self.peer))?,
            standby: cluster_in(runtime, directory)?,
            settings: Settings::default(),
        })
    }
}

pub fn run(directory: &Directory, command: &Command) -> Result<()> {
    match command {
        Command::Create { place, reading, other } => create(directory, place, reading, other),
        Command::Follow(other) => block_on(async |it| follow(other.pair(it, directory)?).await),
        Command::Switchover(Reported { other, json }) => {
            block_on(async |it| switch_over(&other.pair(it, directory)?, *json).await)
        }
        Command::Promote { accept_loss } => {
            block_on(async |it| promote(it, &*cluster_in(it, directory)?, *accept_loss).await)
        }
        Command::Compare(Reported { other, json }) => {
            block_on(async |it| compare(other.pair(it, directory)?, *json).await)
        }
        Command::Forget { name } => block_on(async |runtime| {
            let primary = cluster_in(runtime, directory)?;
            let was_known = conclave_standby::forget(&*primary, name, &Settings::default()).await?;
            ensure!(
                was_known,
                "the cluster has no such standby; `conclave status` lists those that it has"
            );
            print("The cluster keeps nothing more for it.\n")
        }),
    }
}

fn block_on(command: impl AsyncFnOnce(&Runtime) -> Result<()>) -> Result<()> {
    Runtime::run(THREADS, async |runtime| command(&runtime).await)?
}

fn create(directory: &Directory, place: &Place, reading: &Reading, other: &Other) -> Result<()> {
    let backup = reading.settings()?;
    place.run(("make a standby by way of", "Copied"), async |runtime, progress| {
        let deployment = load_and_follow(runtime, directory)?;
        crate::init::check_votes(&deployment.config)?;
        let mut settings =
            conclave_instance::Settings::of(&deployment.config, &deployment.config.instances[0]);
        settings.backup.bytes_per_second = backup.bytes_per_second;
        let primary = reading.reach(runtime, &Directory::new(&other.peer)).await?;
        let store = place.open(runtime, Access::Create).await?;
        let _disks = local::borrow_disks(runtime, directory, &deployment, |_| true).await?;
        let creating = conclave_instance::standby::create(
            runtime,
            (&deployment, &settings),
            (primary, store),
            progress,
        );
        Ok((creating.await?, None))
    })?;
    if !place.json {
        print(
            "Start it with `conclave up` or `conclave instance ID`, and keep `conclave standby follow` running.\n",
        )?;
    }
    Ok(())
}

async fn follow(pair: Pair) -> Result<()> {
    let state = Watched::new(Err(Error::ForNow(String::new())));
    let topic = |state: &Result<(String, _), Error>| match state {
        Ok((standby, _)) => Ok(standby.clone()),
        Err(error) => Err(error.clone()),
    };
    let announce = async {
        let mut said = state.read(topic);
        loop {
            said = state.wait_for(|now| Some(topic(now)).filter(|it| *it != said)).await;
            // A healthy switchover breaks the relay too, until that has turned round.
            let recovery = || state.wait_for(|now| now.is_ok().then_some(()));
            if said.is_err() && pair.runtime.timeout(TROUBLE_PATIENCE, recovery()).await.is_ok() {
                continue;
            }
            match &said {
                Ok(standby) => print(format_args!("Relaying to the standby {standby}.\n"))?,
                Err(error) => eprintln!("conclave: the standby is held up: {error}"),
            }
            pair.runtime.sleep(Duration::from_secs(1)).await;
        }
    };
    crate::service::survive_hangups(&pair.runtime)?;
    let stop = stop_requested()?;
    tokio::select! {
        biased;
        () = stop => Ok(()),
        outcome = announce => outcome,
        Err(error) = conclave_standby::follow(pair.clone(), &state) => Err(error).context("cannot relay"),
    }
}

async fn switch_over(pair: &Pair, json: bool) -> Result<()> {
    let stop = stop_requested()?;
    let unfinished = |why: String| {
        let advice = "run the command again, since it may have left both clusters without writes";
        conclave_instance::admin::Error::Unknown(format!("{why}; {advice}"))
    };
    // A cluster that is down need not be waited for.
    for peer in [&pair.primary, &pair.standby] {
        conclave_standby::look(&**peer, &pair.settings).await.context("cannot switch over")?;
    }
    let stopped = tokio::select! {
        biased;
        () = stop => bail!(unfinished("interrupted".into())),
        outcome = pair.switch_over() => match outcome {
            Err(Error::ForNow(why)) => bail!(unfinished(why)),
            outcome => outcome.context("cannot switch over")?.as_secs_f64(),
        },
    };
    let (new, old) = (pair.standby.name(), pair.primary.name());
    match json {
        true => print_json(&json!({ "primary": new, "standby": old, "stopped_seconds": stopped })),
        false => print(format_args!(
            "Cluster {new} is the primary, and {old} its standby. Writes were stopped for {stopped:.2} s.\n"
        )),
    }
}

async fn promote(runtime: &Runtime, cluster: &dyn Peer, accepts_loss: bool) -> Result<()> {
    let standing = conclave_standby::look(cluster, &Settings::default()).await?;
    let loss = |progress: Option<conclave_standby::Progress>| {
        match progress.map(|it| it.through) {
        // A demoted cluster is promoted by way of a standby that has applied nothing.
        through if standing.role == Role::Demoted || through == Some(Default::default()) => {
            "It has all its own commits, and none that its successor may have made.".to_owned()
        }
        Some(through) if through.since(runtime.wall_clock().into()).as_secs() > 0 => {
            "It may lack the old primary's last commits. Which is not known, since its time is ahead of this machine's clock.".to_owned()
        }
        Some(through) => format!(
            "It has every commit up to {through}, which is {} ago, and may lack any that the old primary made later.",
            age(through, runtime.wall_clock())
        ),
        None => "It may lack the old primary's last commits.".to_owned(),
    }
    };
    if standing.role == Role::Primary {
        let earlier = promote_as_seen(runtime, (cluster, &standing), &Settings::default()).await?;
        let loss = earlier.map(|it| format!(" {}", loss(Some(it)))).unwrap_or_default();
        return print(format_args!("The cluster is the primary already.{loss}\n"));
    } else if !accepts_loss {
        print(format_args!("{}\n", loss(standing.progress.clone())))?;
        bail!(
            "nothing was changed; see that the other cluster stays stopped, and then give --accept-loss"
        );
    }
    let progress = promote_as_seen(runtime, (cluster, &standing), &Settings::default()).await;
    let progress = progress.map_err(|error| match error {
        Error::ForNow(why) => {
            conclave_instance::admin::Error::Unknown(format!("{why}; run the command again")).into()
        }
        other => anyhow!("cannot promote: {other}"),
    })?;
    print(format_args!(
        "The cluster is the primary. {}\n",
        loss(progress.or(standing.progress.clone()))
    ))
}

async fn compare(pair: Pair, json: bool) -> Result<()> {
    let is_reversed =
        conclave_standby::look(&*pair.primary, &pair.settings).await?.role == Role::Standby;
    let (pair, is_shown) =
        (if is_reversed { pair.reversed() } else { pair }, stderr().is_terminal());
    let show = |so_far: &Comparison| {
        if is_shown {
            eprint!("{ERASE_LINE}{} rows compared; {} differ", so_far.rows, so_far.differences);
        }
    };
    let comparison = pair.compare(show).await.context("cannot compare")?;
    eprint!("{}", if is_shown { ERASE_LINE } else { "" });
    let Comparison { trees, rows, rows_in_flight, differences, examples } = &comparison;
    if json {
        print_json(&comparison)?;
    } else {
        for it in examples {
            match &it.key {
                Some(key) => print(format_args!(
                    "{}: the row with the stored key {} differs\n",
                    it.object,
                    hex::encode(key)
                ))?,
                None => print(format_args!("{}: the standby lacks it\n", it.object))?,
            }
        }
        print(format_args!(
            "Compared {rows} rows in {trees} trees, of which {rows_in_flight} were just being changed. Differences: {differences}.\n"
        ))?;
    }
    ensure!(
        *differences == 0,
        "the standby differs from the primary; run `conclave check` on both"
    );
    Ok(())
}

fn age(time: Time, now: SystemTime) -> humantime::FormattedDuration {
    humantime::format_duration(Duration::from_secs(Time::from(now).since(time).as_secs()))
}

pub fn advice(status: &Status, now: SystemTime) -> Vec<String> {
    let behind = |through| match age(through, now) {
        lag if crate::status::is_behind(Kind::Standby, through, now) => {
            format!("{lag} behind. See that `conclave standby follow` runs")
        }
        lag => format!("{lag} behind"),
    };
    let own = match (status.role, status.standby_through) {
        (Some(Role::Standby), Some(conclave_stream::Time(0))) => {
            Some("This cluster's promotion was cut short. Run `conclave standby promote --accept-loss` again.".to_owned())
        }
        (Some(Role::Standby), Some(through)) => Some(format!("This cluster is a standby, and {}.", behind(through))),
        (Some(Role::Standby), None) => Some("This cluster is a standby.".to_owned()),
        (Some(Role::Demoted), _) => {
            Some("This cluster is demoted, and takes no writes. Run `conclave standby switchover` again to finish that.".to_owned())
        }
        _ => None,
    };
    let standbys = status.stream.iter().flat_map(|it| it.of_kind(Kind::Standby)).map(|(name, it)| {
        match it.last_break.filter(|_| it.is_broken) {
            Some((_, why)) => format!("The standby cluster {name} is broken, as {why}. Create it anew, or run `conclave standby forget {name}`."),
            None if !it.has_base => format!("The standby cluster {name} has yet to begin following."),
            None => format!("The standby cluster {name} is {}.", behind(it.through)),
        }
    });
    own.into_iter().chain(standbys).collect()
}
