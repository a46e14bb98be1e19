//! `conclave scrub`.

use std::fmt::Write;
use std::io::{IsTerminal, stderr};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use conclave_cluster::DiskState;
use conclave_instance::admin::Session;
use conclave_instance::config::ByteSize;
use conclave_instance::scrub::{Order, Pass, Scrub};
use conclave_instance::{Deployment, Directory};
use conclave_runtime::Runtime;
use futures::future::select_ok;

use crate::{ERASE_LINE, WrongUsage, print, print_json};

const POLL_PERIOD: Duration = Duration::from_millis(200);

/// It outlasts any change of the control node.
const PATIENCE: Duration = Duration::from_secs(30);

/// For one command, should disks keep coming and going.
const PASSES_MAX: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// The most of the files to check each second. All their copies are read.
    #[arg(long, value_name = "SIZE", default_value = "128MiB")]
    rate: ByteSize,
    /// Return once it has begun. `status` shows how far it has come.
    #[arg(long)]
    detach: bool,
    /// Let a scrub that was asked for go on at the background rate.
    #[arg(long, conflicts_with_all = ["rate", "detach"])]
    slow_down: bool,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

pub async fn run(runtime: &Runtime, directory: &Directory, arguments: Arguments) -> Result<()> {
    ensure!(arguments.rate.0 >= 1 << 10, WrongUsage("--rate must be at least 1KiB".into()));
    let deployment = crate::secrets::load_and_follow(runtime, directory)?;
    let mut control = Control { runtime, deployment, session: None };
    let run = Order::Run { bytes_per_second: arguments.rate.0 };
    let scrub = control.order(if arguments.slow_down { Order::SlowDown } else { run }).await?;
    let Some(mut pass) = scrub.running else {
        return print(if arguments.json { "null\n" } else { "No scrub is running.\n" });
    };
    let mut has_given_up = false;
    if !arguments.detach && !arguments.slow_down {
        let outcome = follow_until_whole(&mut control, pass.number, run).await;
        if stderr().is_terminal() {
            eprint!("{ERASE_LINE}");
        }
        (pass, has_given_up) = outcome?;
    }
    if arguments.json { print_json(&pass) } else { print(describe(&pass)?) }?;
    ensure!(pass.unrepairable == 0, "the scrub found damage that it cannot repair");
    ensure!(
        !has_given_up,
        "a disk was away in each of {PASSES_MAX} passes, so some copies may not have been read"
    );
    ensure!(
        !pass.missed_copies || pass.ended_unix_ms.is_none(),
        "a disk is not online, so its copies have not been read"
    );
    Ok(())
}

/// A pass leaves out the copies on a disk that is away, so another follows if that is back by its end.
/// Returns the last, and whether that was one too many.
async fn follow_until_whole(
    control: &mut Control<'_>,
    number: u64,
    run: Order,
) -> Result<(Pass, bool)> {
    let mut pass = follow(control, number, run).await?;
    for _ in 1..PASSES_MAX {
        if !pass.missed_copies || control.lacks_a_disk().await? {
            return Ok((pass, false));
        }
        let erase = if stderr().is_terminal() { ERASE_LINE } else { "" };
        eprintln!("{erase}A disk was away for a part of that pass, so another follows.");
        let next = control.order(run).await?.running.map_or(pass.number + 1, |it| it.number);
        // What could not be repaired is found again, but what was is not.
        let repaired = pass.repaired;
        pass = follow(control, next, run).await?;
        pass.repaired += repaired;
    }
    let has_given_up = pass.missed_copies;
    Ok((pass, has_given_up))
}

/// Shows the progress of a pass until it has ended.
async fn follow(control: &mut Control<'_>, mut number: u64, run: Order) -> Result<Pass> {
    let (runtime, is_terminal) = (control.runtime, stderr().is_terminal());
    let (started, mut line_after) = (runtime.now(), Duration::from_secs(2));
    loop {
        runtime.sleep(POLL_PERIOD).await;
        let Scrub { running, last, .. } = control.order(Order::Look).await?;
        if let Some(pass) = last.filter(|pass| pass.number >= number) {
            return Ok(pass);
        }
        match running.filter(|pass| pass.number >= number) {
            Some(pass) if is_terminal => eprint!("{ERASE_LINE}{}", progress(&pass)),
            Some(pass) if runtime.now() - started >= line_after => {
                eprintln!("{}", progress(&pass));
                line_after += line_after.min(Duration::from_secs(60));
            }
            Some(_) => {}
            // The control node died before it had written the order down.
            None => number = control.order(run).await?.running.map_or(number, |pass| pass.number),
        }
    }
}

/// Whichever instance runs the scrub.
struct Control<'a> {
    runtime: &'a Runtime,
    deployment: Deployment,
    session: Option<Session>,
}

impl Control<'_> {
    async fn lacks_a_disk(&self) -> Result<bool> {
        let config = self.deployment.cluster_config(&Default::default());
        let view = conclave_cluster::observe(self.runtime, &config).await?.view;
        Ok(view.is_none_or(|view| view.disks.values().any(|disk| disk.state != DiskState::Online)))
    }

    async fn order(&mut self, order: Order) -> Result<Scrub> {
        if let Some(session) = &mut self.session
            && let Ok(Some(scrub)) = session.scrub(order).await
        {
            return Ok(scrub);
        }
        let (runtime, deployment) =
            (self.runtime, &self.deployment.brought_up_to_date(self.runtime).await);
        if self.session.is_none() {
            // With no cluster to begin with, there is nothing to wait for.
            Session::attach(runtime, deployment, None).await?;
        }
        let ask = async |id| {
            let mut session = Session::attach(runtime, deployment, Some(id)).await.map_err(drop)?;
            Ok::<_, ()>((session.scrub(order).await.ok().flatten().ok_or(())?, session))
        };
        let deadline = runtime.now() + PATIENCE;
        while runtime.now() < deadline {
            let instances = deployment.config.instances.iter();
            if let Ok(((scrub, session), _)) =
                select_ok(instances.map(|it| Box::pin(ask(it.id)))).await
            {
                self.session = Some(session);
                return Ok(scrub);
            }
            runtime.sleep(POLL_PERIOD).await;
        }
        bail!("the control node does not answer; a scrub that has begun goes on when there is one")
    }
}

/// What `status` has to say.
pub fn advice(scrub: &Scrub) -> Vec<String> {
    let mut lines = Vec::from_iter(scrub.running.iter().map(progress));
    let passes = || scrub.running.iter().chain(&scrub.last);
    if let Some(problem) = passes().flat_map(|pass| &pass.problems).next() {
        lines.push(format!(
            "The scrub cannot repair everything ({} in all): {problem}. Run `conclave check`, and see \
             \"Scrubbing\" in the guide for operators.",
            scrub.unrepairable()
        ));
    } else if let Some(last) = scrub.last.as_ref().filter(|pass| pass.repaired > 0) {
        lines.push(format!(
            "The last scrub repaired {} damaged copies. If it goes on, a disk is failing.",
            last.repaired
        ));
    }
    lines
}

fn progress(pass: &Pass) -> String {
    let Pass { done_bytes, total_bytes, repaired, unrepairable, .. } = *pass;
    let percent = 100.0 * done_bytes as f64 / total_bytes.max(1) as f64;
    format!(
        "Scrubbing: {percent:.0}% of {:#}; {repaired} repaired, {unrepairable} beyond repair.",
        ByteSize(total_bytes)
    )
}

fn describe(pass: &Pass) -> Result<String> {
    let Some(ended) = pass.ended_unix_ms else { return Ok(progress(pass) + "\n") };
    let Pass { repaired, unrepairable, .. } = pass;
    let seconds = ended.saturating_sub(pass.began_unix_ms) as f64 / 1000.0;
    let mut text = format!(
        "Scrubbed {:#} in {seconds:.1} s: {repaired} repaired, {unrepairable} beyond repair.\n",
        ByteSize(pass.total_bytes)
    );
    if pass.missed_copies {
        writeln!(text, "Some disk was not online, so its copies were left out.")?;
    }
    pass.problems.iter().try_for_each(|problem| writeln!(text, "- {problem}"))?;
    Ok(text)
}
