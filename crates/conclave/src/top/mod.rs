//! `conclave top`: what the cluster is doing now.
//!
//! Every instance and disk is asked for its counters once in each interval (`Sample`). Two samples
//! make a `Frame` of rates, which is the JSON form, and which `screen` turns into text.

mod costs;
mod frame;
mod screen;

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::Result;
use conclave_instance::monitor::{Reading, StatementCounts, ask_for_reading, ask_for_statements};
use conclave_instance::status::Status;
use conclave_instance::{Deployment, Directory};
use conclave_runtime::{Instant, Runtime};
use conclave_types::{Level, NodeId};
use futures::future::join_all;

use self::frame::Frame;
use crate::print;
use crate::serve::stop_requested;

/// A process that is paused or cut off holds a frame up for this long.
const PATIENCE: Duration = Duration::from_millis(700);
const SHORTEST_INTERVAL: Duration = Duration::from_millis(100);

const ENTER_SCREEN: &str = "\x1b[?1049h\x1b[?25l\x1b[?7l";
const LEAVE_SCREEN: &str = "\x1b[?7h\x1b[?25h\x1b[?1049l";

#[derive(clap::Args)]
pub struct Arguments {
    /// How long each frame covers.
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = parse_interval)]
    interval: Duration,
    /// Print so many frames, one below the other, and stop.
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// The same as `--count 1`.
    #[arg(long, conflicts_with = "count")]
    once: bool,
    /// Print each frame as one line of JSON.
    #[arg(long)]
    json: bool,
}

fn parse_interval(text: &str) -> Result<Duration> {
    let interval = humantime::parse_duration(text)?;
    anyhow::ensure!(interval >= SHORTEST_INTERVAL, "it must be at least {SHORTEST_INTERVAL:?}");
    Ok(interval)
}

/// The cluster's counters at about one instant.
struct Sample {
    taken_at: Instant,
    status: Status,
    /// Of the instances that answered.
    readings: BTreeMap<NodeId, Reading>,
    statements: BTreeMap<NodeId, StatementCounts>,
}

impl Sample {
    async fn take(runtime: &Runtime, deployment: &Deployment, window: Duration) -> Result<Self> {
        let read = deployment.config.instances.iter().map(async |instance| {
            let reading = ask_for_reading(runtime, deployment, instance, window);
            Some((instance.id, runtime.timeout(PATIENCE, reading).await.ok()?.ok()?))
        });
        let taken_at = runtime.now();
        let (status, readings) =
            tokio::join!(biased; Status::glance(runtime, deployment, PATIENCE), join_all(read));
        let (status, readings) = (status?, BTreeMap::from_iter(readings.into_iter().flatten()));
        // An earlier release would not know the question, and a silent instance is not waited for twice.
        let can_ask = status.level >= Some(Level::V0_6);
        let asked = deployment.config.instances.iter();
        let count = asked.filter(|it| can_ask && readings.contains_key(&it.id)).map(async |it| {
            let counts = ask_for_statements(runtime, deployment, it);
            Some((it.id, runtime.timeout(PATIENCE, counts).await.ok()?.ok()??))
        });
        let statements = join_all(count).await.into_iter().flatten().collect();
        Ok(Self { taken_at, status, readings, statements })
    }
}

pub async fn run(runtime: &Runtime, directory: &Directory, arguments: Arguments) -> Result<()> {
    let Arguments { interval, count, once, json } = arguments;
    let deployment = crate::secrets::load_and_follow(runtime, directory)?;
    let stop = stop_requested()?;
    let count = count.or(once.then_some(1));
    let is_live = count.is_none() && !json && io::stdout().is_terminal();
    let show = async {
        let mut earlier = Sample::take(runtime, &deployment, interval).await?;
        for _ in 0..count.unwrap_or(u64::MAX) {
            runtime.sleep_until(earlier.taken_at + interval).await;
            let later = Sample::take(runtime, &deployment, interval).await?;
            let frame = Frame::between(&earlier, &later, runtime.wall_clock());
            match (json, is_live) {
                (true, _) => print(serde_json::to_string(&frame)? + "\n")?,
                (false, true) => repaint(&screen::draw(&frame))?,
                (false, false) => print(screen::draw(&frame) + "\n")?,
            }
            earlier = later;
        }
        Ok(())
    };
    if is_live {
        print(ENTER_SCREEN)?;
        repaint("Measuring. Ctrl-C ends this.")?;
    }
    let outcome = tokio::select! {
        biased;
        _ = stop => Ok(()),
        outcome = show => outcome,
    };
    if is_live {
        print(LEAVE_SCREEN)?;
    }
    outcome
}

/// Writes over the last frame, without a blank moment between them, as much as fits.
fn repaint(text: &str) -> Result<()> {
    let rows = rustix::termios::tcgetwinsize(io::stdout()).map_or(0, |size| size.ws_row);
    let lines: Vec<_> =
        text.lines().take(if rows == 0 { usize::MAX } else { rows.into() }).collect();
    print(format_args!("\x1b[H{}\x1b[J", lines.join("\x1b[K\n")))?;
    Ok(io::Write::flush(&mut io::stdout())?)
}
