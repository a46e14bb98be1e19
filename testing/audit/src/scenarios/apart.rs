//! A scenario on separate machines.
//!
//! Each machine plays one [`Part`]. They say nothing to each other but through the cluster under
//! test: all know the same [`Timetable`], and a machine that runs a process harms it when its time
//! comes. The judge takes no fault on trust. It waits for each to show, and objects if none does.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow};
use conclave_instance::Directory;
use conclave_instance::config::{ByteSize, Layout};
use conclave_instance::status::Status;
use conclave_runtime::Runtime;
use conclave_testbed::{Options, Process, Testbed};
use conclave_types::ClusterId;

use super::{Scenario, long_pause, quarantine, saturation};
use crate::stage::Stage;
use crate::{Claim, alongside};

const CONNECTIONS: u32 = 3000;

/// The benches connect so long before the start, and the ledger must be loaded by then.
const LOGGING_IN: Duration = Duration::from_secs(10);

/// A bench warms up for 3 s, and may wait 30 s for its last answers.
const WINDING_DOWN: Duration = Duration::from_secs(35);

/// Victims are chosen so long before a fault, so that asking does not delay it.
const CHOOSING: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Part {
    /// Write the directory of a cluster of the scenario's shape, to be copied to every machine
    Init {
        #[arg(long, value_delimiter = ',', required = true)]
        instance_hosts: Vec<String>,
        #[arg(long, value_delimiter = ',', required = true)]
        disk_hosts: Vec<String>,
        #[arg(long, default_value_t = Layout::default().port)]
        port: u16,
    },
    /// Run a disk server, until this is ended
    Disk { id: u16 },
    /// Run an instance, and make the faults that fall to it, until this is ended
    Instance { id: u16 },
    /// Make a share of the load, as one of so many machines, and verify the books against it
    Load {
        #[arg(value_parser = clap::value_parser!(u32).range(1..=32))]
        machines: u32,
    },
    /// Format the cluster, load the ledger, and judge all that follows
    Judge,
}

/// Times, counted from the start of the load. The machines' clocks must agree within 0.1 s or so.
#[derive(Clone, Copy, Debug)]
pub struct Timetable {
    pub unix_seconds: u64,
}

impl Timetable {
    fn start(self) -> SystemTime {
        UNIX_EPOCH + Duration::from_secs(self.unix_seconds)
    }

    /// False if that time has passed already.
    pub fn wait_until(self, time: Duration) -> bool {
        (self.start() + time).duration_since(SystemTime::now()).map(sleep).is_ok()
    }

    fn wait_until_logins(self) -> bool {
        (self.start() - LOGGING_IN).duration_since(SystemTime::now()).map(sleep).is_ok()
    }

    /// For the judge, which proves nothing of a fault that it was too late for.
    pub fn keep(self, stage: &Stage, time: Duration) {
        if !self.wait_until(time) {
            stage.crowd.object(Claim::Exercised, format!("the judge was not ready at {time:?}"));
        }
    }

    pub fn expect_load(self, stage: &Stage) {
        if !self.wait_until_logins() {
            stage.crowd.object(Claim::Exercised, "the load began before the judge was ready");
        }
    }

    /// Waits until `time` if `choose`, asked just before, names `instance`.
    pub fn falls_to(
        self,
        cluster: &Testbed,
        instance: u16,
        time: Duration,
        choose: impl Fn(&Status) -> Option<u16>,
    ) -> bool {
        self.wait_until(time - CHOOSING);
        let victim = cluster.await_until("a victim is known", || choose(&cluster.status()));
        self.wait_until(time);
        victim == instance
    }
}

pub fn hub_of(status: &Status) -> Option<u16> {
    status
        .instances
        .iter()
        .find_map(|it| it.activity.as_ref()?.transactions.hub)
        .map(|it| it.node.0)
}

pub fn init(directory: &Directory, shape: &Options, layout: Layout) -> Result<()> {
    let layout = Layout {
        instances: shape.instances,
        disks: shape.disks,
        disk_size: ByteSize(shape.disk_size),
        cache: ByteSize(shape.cache),
        redo: Some(ByteSize(shape.redo)),
        ..layout
    };
    Runtime::run(1, async |runtime| {
        let mut config = layout.plan(ClusterId(runtime.random())).map_err(|why| anyhow!(why))?;
        config.tuning = shape.tuning.clone();
        directory.create(&runtime, &config).context("cannot write the directory")
    })?
}

impl Scenario {
    /// Runs `process` here for ever, but for its faults.
    pub(super) fn host(&self, program: &Path, directory: Directory, process: Process) -> ! {
        let cuttable = self.number == 2 && quarantine::DELAYED.contains(&process);
        let cluster = Testbed::host(program, directory, process, cuttable);
        cluster.launch(process);
        let timetable = self.timetable().expect("there is a start");
        match (self.number, process) {
            (1, Process::Instance(id)) => {
                saturation::suffer(&cluster, id, timetable, self.duration)
            }
            (2, _) => quarantine::suffer(&cluster, process, timetable),
            (3, _) => long_pause::suffer(&cluster, process, timetable),
            _ => {}
        }
        loop {
            cluster.assert_no_crash();
            sleep(Duration::from_secs(1));
        }
    }

    /// Whether every answer was right, and the books verified.
    pub(super) fn share_load(&self, cluster: &Testbed, machines: u32) -> bool {
        let timetable = self.timetable().expect("there is a start");
        let (length, faults, over) = match self.number {
            1 => {
                let length = saturation::load_length(self.duration);
                (length, saturation::fault_times(self.duration), length + WINDING_DOWN)
            }
            2 => (quarantine::LOAD_APART, Vec::new(), quarantine::LOAD_APART + WINDING_DOWN),
            _ => (long_pause::LOAD, long_pause::fault_times(), long_pause::OVER),
        };
        let results = cluster.scratch_path(&format!("bench-{}.json", std::process::id()));
        let bench = |line: String| {
            let mut command = cluster.command(line.split(' '));
            command.arg(&results).status().expect("the bench can be run").success()
        };
        // The bench counts from the end of its warm-up.
        let phases = faults.iter().map(|time| format!(" --phases {}", time.as_secs() - 3));
        let run = format!(
            "bench --steps run --quiet --rate {} --connections {} --duration {}s --start-at {}{} --json",
            self.rate / machines,
            CONNECTIONS / machines,
            length.as_secs(),
            timetable.unix_seconds,
            String::from_iter(phases),
        );
        let saturate = |stop: &_| {
            if self.number == 1 {
                timetable.wait_until(super::UNDER_WAY);
                saturation::saturate(cluster, machines as usize, stop);
            }
        };
        timetable.wait_until_logins();
        let has_run = alongside(saturate, || bench(run));
        timetable.wait_until(over);
        println!("The figures are in {}.", results.display());
        bench("bench --steps verify --quiet --acknowledged".into()) && has_run
    }
}

/// Formats the cluster once its disks answer, unless someone else has.
pub fn found(cluster: &Testbed) {
    cluster.await_until("the cluster is formatted", || {
        let is_formatted = cluster.status().formatted == Some(true);
        (is_formatted || cluster.run(["format"], &[]).status.success()).then_some(())
    });
    cluster.await_all_serving();
}

/// Follows a fault that another machine makes now to one instance, and that it will repair. Calls
/// `meanwhile` once the others go on without the victim, which must be `expected` if that is known.
pub fn witness(stage: &mut Stage, expected: Option<u16>, meanwhile: impl FnOnce(&mut Stage)) {
    let (cluster, crowd) = (stage.cluster, stage.crowd.clone());
    let outsider = || cluster.status().instances.into_iter().find(|it| !it.member);
    let victim = cluster.await_until("the fault has been made", outsider).id;
    if expected.is_some_and(|expected| expected != victim.0) {
        crowd.object(Claim::Exercised, format!("instance {victim} was not the hub"));
    }
    stage.name_victims(&[victim.0]);
    // The repair counts from the last moment at which the victim is known to have been out.
    let await_repair = || {
        let mut last_out = Duration::ZERO;
        cluster.await_until("the fault has been repaired", || {
            let asked = crowd.now();
            let is_out = outsider().is_some_and(|it| it.id == victim);
            last_out = if is_out { asked } else { last_out };
            (!is_out).then_some(last_out)
        })
    };
    let (carried_on, repaired) = std::thread::scope(|scope| {
        let repair = scope.spawn(await_repair);
        stage.await_eviction();
        let carried_on = crowd.now();
        meanwhile(stage);
        (carried_on, repair.join().expect("the fault is repaired"))
    });
    stage.repair_at(repaired);
    if repaired < carried_on {
        crowd.object(Claim::Exercised, format!("instance {victim} was brought back too early"));
    }
}
