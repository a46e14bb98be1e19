//! `conclave sites`: stretching a running cluster over sites, and opening what is left of one.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use conclave_cluster::{Minority, MissingDisks, View, Zones};
use conclave_instance::admin::{Error, Session};
use conclave_instance::config::Config;
use conclave_instance::sites::SiteStatus;
use conclave_instance::{Deployment, Directory};
use conclave_runtime::Runtime;

use crate::table::{or_dash, table};
use crate::{WrongUsage, print};

const MAY_HAVE_LOST: &str = "Acknowledged commits may be lost: the missing disks may have gone on without \
    these, and nothing here could show it.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give the cluster the sites that this host's cluster.toml names, with `site = N` for every disk
    /// and instance. Votes and copies then move by themselves.
    Apply,
    /// Do without sites. Nothing moves.
    Clear,
    /// Go on with the disks that answer, although most votes are lost for good. Commits may be lost.
    ///
    /// Stop every instance first. Without the flag, it only says what would be given up.
    Open {
        /// Your word that these disks, and every instance that can reach them, are stopped for good.
        #[arg(long, value_name = "EPOCH:DISKS")]
        give_up_missing_disks: Option<MissingDisks>,
    },
}

pub async fn run(runtime: &Runtime, directory: &Directory, command: Command) -> Result<()> {
    let deployment = directory.load()?;
    let zones = match command {
        Command::Open { give_up_missing_disks } => {
            return open(runtime, &deployment, give_up_missing_disks).await;
        }
        Command::Apply => match deployment.config.instances.iter().find(|it| it.site.is_none()) {
            Some(it) => bail!(WrongUsage(format!(
                "instance {} has no site; write `site = N` for every disk and instance in cluster.toml",
                it.id
            ))),
            None => deployment.config.zones(),
        },
        Command::Clear => Zones::default(),
    };
    let view = change(runtime, &deployment, |old| *old = zones).await?;
    directory.edit_config(&deployment.config.edits_for(&view))?;
    print(match view.zones.is_empty() {
        true => "The cluster has no sites.\n",
        false => "Votes and copies now move. `conclave status` says when each site can be lost.\n",
    })
}

/// Edits the cluster's zones, and returns its view with them.
pub async fn change(
    runtime: &Runtime,
    deployment: &Deployment,
    edit: impl FnOnce(&mut Zones),
) -> Result<View> {
    let config = deployment.cluster_config(&Default::default());
    let seen = conclave_cluster::observe(runtime, &config).await?;
    let view = seen.view.filter(|_| seen.formatted && seen.has_vote_majority);
    let mut view =
        view.context("too few disks answer, or they are not formatted; see `conclave status`")?;
    let before = view.zones.clone();
    edit(&mut view.zones);
    if view.zones != before {
        Session::attach(runtime, deployment, None).await?.set_zones(view.zones.clone()).await?;
    }
    Ok(view)
}

async fn open(
    runtime: &Runtime,
    deployment: &Deployment,
    word: Option<MissingDisks>,
) -> Result<()> {
    let config = deployment.cluster_config(&Default::default());
    let minority = Minority::find(runtime, &config).await?;
    if let Some(missing) = minority.missing.as_ref().filter(|it| Some(*it) != word.as_ref()) {
        bail!(
            "nothing was changed. The disks that answer can be opened. {MAY_HAVE_LOST} Once those disks, \
             and every instance that can reach them, are stopped for good, run `conclave sites open {}`",
            missing.flag()
        );
    }
    let opened = minority.open(runtime, &config).await;
    opened.map_err(|error| Error::Unknown(format!("{error}; run this again")))?;
    print(format_args!(
        "Opened. {MAY_HAVE_LOST}\nStart the instances, reconcile the latest payments with their senders, and take a \
         backup. The missing disks can return only blank.\n"
    ))
}

/// Present if a new cluster has sites, and not the votes that they call for.
pub fn warning(config: &Config) -> Option<String> {
    let voters = || config.disks.iter().filter(|disk| disk.vote && disk.site.is_some());
    let most = voters().map(|one| voters().filter(|it| it.site == one.site).count()).max()?;
    (most > 2 || BTreeSet::from_iter(voters().map(|it| it.failure_group)).len() < 5).then(|| {
        "The votes are not 2 + 2 + 1 on five hosts of three sites. So the loss of a site may need an \
         operator, or every commit may wait for the farthest. Add --vote-hosts; see docs/sites.md."
            .into()
    })
}

pub fn advice(site: &SiteStatus) -> Option<String> {
    let why = site.needed_because.as_ref()?;
    Some(format!("The loss of site {} would stop the cluster: {why}.", site.id))
}

pub fn describe(sites: &[SiteStatus]) -> Option<String> {
    fn list<T: ToString>(ids: &[T]) -> String {
        or_dash(ids.iter().map(T::to_string).reduce(|all, id| format!("{all},{id}")))
    }
    let row = |site: &SiteStatus| {
        let verdict = if site.can_be_lost { "yes" } else { "no" };
        [
            site.id.to_string(),
            verdict.into(),
            site.votes.to_string(),
            list(&site.instances),
            list(&site.disks),
        ]
    };
    let headings = ["SITE", "CAN BE LOST NOW", "VOTES", "INSTANCES", "DISKS"];
    (!sites.is_empty()).then(|| table(headings, sites.iter().map(row)))
}
