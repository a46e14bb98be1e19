//! The customer's three scenarios. In each, `conclave bench` settles payments on 8 instances and 24
//! disks and verifies its books, while the audit's own clients work beside it at a gentle pace.

mod long_pause;
pub mod quarantine;
mod saturation;

use std::path::{Path, PathBuf};
use std::time::Duration;

use conclave_instance::Directory;
use conclave_testbed::{Options, Testbed};
use humantime::parse_duration;

use crate::stage::{Stage, perform, perform_on};
use crate::{Claim, Load, MIB, Verdict};

const INSTANCES: u16 = 8;

#[derive(Clone, Debug, clap::Args)]
pub struct Scenario {
    /// 1: saturated disks evict nobody. 2: a 200 GB file is extended and truncated under its
    /// writers. 3: the hub pauses for 20 s, with 30% of the locks and 2 GB of redo
    #[arg(value_parser = clap::value_parser!(u8).range(1..=3))]
    number: u8,
    /// Payments offered each second
    #[arg(long, default_value_t = 10_000)]
    rate: u32,
    #[arg(long, default_value_t = 1_000_000)]
    accounts: u32,
    /// How long scenario 1 lasts
    #[arg(long, default_value = "30m", value_parser = parse_duration)]
    duration: Duration,
    /// Leave the schema alone. Each change of it needs every instance, so only then is there work
    /// that needs nothing of a paused one
    #[arg(long)]
    steady_schema: bool,
    /// Scenario 1 only: use the running cluster that this directory describes, which may be on other
    /// machines. It needs the scenario's shape, and you make the last two faults when asked to
    #[arg(long)]
    dir: Option<PathBuf>,
}

fn assert_shape(cluster: &Testbed, wanted: &Options) {
    let config = &cluster.deployment().config;
    let Options { instances, disks, cache, redo, .. } = *wanted;
    assert!(
        (config.instances.len(), config.disks.len()) == (instances.into(), disks.into())
            && config.instances.iter().all(|it| (it.cache.0, it.redo.0) == (cache, redo)),
        "the cluster must be made with --instances {instances} --disks {disks} --cache {}MiB --redo {}MiB",
        cache / MIB,
        redo / MIB
    );
}

impl Scenario {
    pub fn run(&self, program: &Path) -> Verdict {
        let cluster = Options {
            instances: INSTANCES,
            disks: 24,
            cache: 512 * MIB,
            redo: 256 * MIB,
            threads: None,
            ..Options::default()
        };
        let (cluster, play): (_, fn(&mut Stage, &Self)) = match self.number {
            1 => (cluster, saturation::play),
            2 => (quarantine::cluster(cluster), quarantine::play),
            _ => (long_pause::cluster(cluster), long_pause::play),
        };
        let load = Load {
            clients: 4,
            thinking: Duration::from_millis(50),
            changes_schema: !self.steady_schema,
            ..Load::default()
        };
        let play = |stage: &mut Stage| {
            stage.cluster.succeed([
                "bench",
                "--steps",
                "load",
                "--accounts",
                &self.accounts.to_string(),
            ]);
            play(stage, self);
        };
        let Some(directory) = &self.dir else { return perform(program, cluster, load, play) };
        assert!(self.number == 1, "only scenario 1 can use a cluster that is already running");
        let attached = Testbed::attach(program, Directory::new(directory));
        assert_shape(&attached, &cluster);
        perform_on(&attached, false, load, play)
    }

    /// Runs `play` once the bench is under way. The bench goes on for `duration` in all.
    fn under_load(&self, stage: &mut Stage, duration: Duration, play: impl FnOnce(&mut Stage)) {
        let line = format!(
            "bench --steps run,verify --quiet --rate {} --duration {}s",
            self.rate,
            duration.as_secs()
        );
        let (cluster, began) = (stage.cluster, stage.crowd.now());
        let output = std::thread::scope(|scope| {
            let bench = scope.spawn(|| cluster.run(line.split(' '), &[]));
            std::thread::sleep(Duration::from_secs(8));
            play(stage);
            if stage.crowd.now() > began + duration {
                stage.crowd.object(Claim::Exercised, "the scenario outlasted its load");
            }
            bench.join().expect("the bench can be run")
        });
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if !output.status.success() {
            stage.crowd.object(Claim::Books, "the bench failed: see below");
        }
        stage.remarks.push(text);
    }
}
