//! A cluster of real processes on one machine, for tests to kill, pause and cut apart.
//!
//! ```no_run
//! use conclave_testbed::{Options, Process, Testbed};
//!
//! // Tests in crates/conclave find the program with env!("CARGO_BIN_EXE_conclave").
//! let cluster = Testbed::start("conclave", Options { cuttable: true, ..Options::default() });
//! cluster.isolate(Process::Instance(3));
//! cluster.await_serving(&[1, 2]);
//! cluster.heal();
//! cluster.await_serving(&[1, 2, 3]);
//! ```
//!
//! # Invariants
//!
//! 1. Testbeds never meet, even in different test programs. Each has a range of loopback addresses
//!    to itself, which it holds by listening on one port in it.
//! 2. Nothing is left behind. Dropping a testbed kills its processes and removes its files, and a
//!    process ends by itself if the test program is killed. Only a failed test's logs are kept.
//!
//! Anything that goes wrong panics, with the reason.

#![expect(clippy::disallowed_methods, reason = "this drives real processes in real time")]

mod adopt;
mod backup;
mod disks;
mod instances;
mod monitor;
mod network;
mod ports;
mod standby;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fmt;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::net::{TcpListener, TcpStream, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use conclave_instance::config::{Address, ByteSize, Config, DiskConfig, Layout, Tuning};
use conclave_instance::status::{InstanceState, Status};
use conclave_instance::{Deployment, Directory, Settings};
use conclave_runtime::{Bug, Runtime};
use conclave_types::{ClusterId, DiskId, Level, NodeId};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

pub use self::disks::Reshaping;
pub use self::instances::Drain;
pub use self::monitor::http_get;
pub use self::network::NetworkPath;
use self::network::{Delay, Network, Route};
pub use self::ports::claim_port;
pub use self::standby::Running;

/// How long anything may take that should take a few seconds. It is generous because the machine
/// may be small and busy; how fast things happen is for benchmarks to say.
pub const PATIENCE: Duration = Duration::from_secs(90);

const FIRST_PORT: u16 = 15433;
const POLL_PERIOD: Duration = Duration::from_millis(20);

/// One of a cluster's processes, by its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Process {
    Instance(u16),
    Disk(u16),
}

impl Process {
    fn arguments(self) -> [String; 2] {
        match self {
            Self::Instance(id) => ["instance".into(), id.to_string()],
            Self::Disk(id) => ["disk".into(), id.to_string()],
        }
    }
}

impl fmt::Display for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.arguments().join("-"))
    }
}

#[derive(Clone, Debug)]
pub struct Options {
    pub instances: u16,
    pub disks: u16,
    /// Each disk has a failure group of its own, but for those beyond this, which share the last.
    pub failure_groups: u16,
    /// Odd numbers are at site 1, and even ones at site 2. One more disk votes at site 3.
    pub has_sites: bool,
    /// The files are sparse, so only what is written takes space.
    pub disk_size: u64,
    pub cache: u64,
    /// The size of each instance's log.
    pub redo: u64,
    pub tuning: Tuning,
    /// Each instance's worker threads, or `None` for as many as in production.
    pub threads: Option<usize>,
    pub tls: bool,
    /// Sends traffic between processes through relays, which is slower, so that links can be cut.
    pub cuttable: bool,
    /// Planted in every process. The program must have been built with `planted-bugs`.
    pub bugs: Vec<Bug>,
    /// Makes [`Testbed::kill_at`] work, at the price of a look at a file for each probe.
    pub traps: bool,
    /// Makes [`Testbed::set_wall_clock`] work. It needs the Debian package `libfaketime`.
    pub false_clocks: bool,
    /// Another build of the program, for [`Testbed::upgrade`].
    pub successor: Option<PathBuf>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            instances: 3,
            disks: 6,
            failure_groups: u16::MAX,
            has_sites: false,
            disk_size: 4 << 30,
            cache: 64 << 20,
            redo: 64 << 20,
            tuning: Tuning::default(),
            threads: Some(2),
            tls: false,
            cuttable: false,
            bugs: Vec::new(),
            traps: false,
            false_clocks: false,
            successor: None,
        }
    }
}

/// A cluster. It can be shared between threads.
pub struct Testbed {
    program: PathBuf,
    options: Options,
    directory: Directory,
    deployment: Deployment,
    children: Mutex<BTreeMap<Process, Child>>,
    network: Option<Network>,
    root: TempDir,
    keeps_logs: AtomicBool,
    is_upgraded: AtomicBool,
    /// Absent if the cluster is someone else's.
    claim: Option<TcpListener>,
    /// The one process of someone else's cluster that runs here.
    guest: Option<Process>,
}

impl Testbed {
    /// Starts and formats a cluster, and waits until every instance serves.
    pub fn start(program: impl Into<PathBuf>, options: Options) -> Self {
        let testbed = Self::new(program, options);
        testbed.disks().into_iter().for_each(|disk| testbed.launch(disk));
        match testbed.options.failure_groups {
            // Earlier releases made such clusters, and the command no longer does.
            ..3 => testbed.format_at(Level::CURRENT),
            _ => drop(testbed.succeed(["format"])),
        }
        testbed.instances().into_iter().for_each(|instance| testbed.launch(instance));
        testbed.await_all_serving();
        testbed
    }

    /// Formats the running disks as the release of `level` would, whatever their failure groups.
    pub fn format_at(&self, level: Level) {
        let deployment = self.directory.load().expect("the cluster's directory can be read");
        let mut settings = Settings::of(&deployment.config, &deployment.config.instances[0]);
        settings.cluster.first_level = level;
        let format =
            async |runtime| conclave_instance::format(&runtime, &deployment, &settings).await;
        let run = || Runtime::run(1, format).expect("an executor").expect("the disks are blank");
        std::thread::scope(|scope| scope.spawn(run).join()).expect("the format did not panic");
    }

    /// Writes a cluster's directory, and starts nothing.
    pub fn new(program: impl Into<PathBuf>, options: Options) -> Self {
        // It will hold secrets.
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
        let root = tempfile::Builder::new()
            .prefix("conclave-")
            .permissions(private)
            .tempdir()
            .expect("a directory");
        let directory = Directory::new(root.path().join("cluster"));
        let (subnet, claim) = claim_subnet();
        let mut layout = Layout {
            instances: options.instances,
            disks: options.disks,
            disk_size: ByteSize(options.disk_size),
            cache: ByteSize(options.cache),
            redo: Some(ByteSize(options.redo)),
            port: FIRST_PORT,
            database: Layout::default().database,
            instance_hosts: vec![format!("{subnet}.1")],
            disk_hosts: vec![format!("{subnet}.1")],
            tls: Some(options.tls),
            ..Layout::default()
        };
        if options.has_sites {
            (layout.vote_hosts, layout.vote_sites) = (layout.disk_hosts.clone(), vec![3]);
            (layout.instance_sites, layout.disk_sites) = (vec![1, 2], vec![1, 2]);
        }
        with_runtime(|runtime| {
            let mut config = layout.plan(ClusterId(runtime.random())).expect("a valid shape");
            config.instances.iter_mut().for_each(|instance| instance.threads = options.threads);
            if options.successor.is_some() {
                // The first program may be of a release that does not know it.
                config.instances.iter_mut().for_each(|instance| instance.hub_sql = None);
            }
            for disk in &mut config.disks {
                disk.failure_group = disk.failure_group.min(options.failure_groups);
            }
            config.tuning = options.tuning.clone();
            directory.create(runtime, &config).expect("a new directory can be written");
        });
        let deployment = directory.load().expect("a new directory can be read");
        let network = options.cuttable.then(|| reroute(root.path(), &deployment.config, &subnet));
        let (program, children) = (program.into(), Mutex::default());
        Self {
            program,
            options,
            directory,
            deployment,
            children,
            network,
            root,
            keeps_logs: AtomicBool::new(false),
            is_upgraded: AtomicBool::new(false),
            claim: Some(claim),
            guest: None,
        }
    }

    /// Someone else's running cluster, perhaps on other machines. It can be watched and given
    /// commands, but its processes and its directory are left alone.
    pub fn attach(program: impl Into<PathBuf>, directory: Directory) -> Self {
        let deployment = directory.load().expect("the cluster's directory can be read");
        let Config { instances, disks, .. } = &deployment.config;
        let (instances, disks) = (instances.len() as u16, disks.len() as u16);
        Self {
            program: program.into(),
            options: Options { instances, disks, ..Options::default() },
            directory,
            deployment,
            children: Mutex::default(),
            network: None,
            root: tempfile::Builder::new().prefix("conclave-").tempdir().expect("a directory"),
            keeps_logs: AtomicBool::new(false),
            is_upgraded: AtomicBool::new(false),
            claim: None,
            guest: None,
        }
    }

    /// The same, but one of its processes is this testbed's to start and to harm, and logs to this
    /// program's standard error. If it is a `cuttable` instance, its links to the disks can be cut.
    pub fn host(
        program: impl Into<PathBuf>,
        directory: Directory,
        guest: Process,
        cuttable: bool,
    ) -> Self {
        let mut testbed = Self::attach(program, directory);
        testbed.guest = Some(guest);
        if cuttable {
            let (subnet, mut config) = (claim_subnet().0, testbed.config());
            let relay_host = format!("{subnet}.1");
            let divert = |disk: &mut DiskConfig| {
                divert(guest, Process::Disk(disk.id.0), &mut disk.address, &relay_host)
            };
            let network = Network::new(config.disks.iter_mut().map(divert).collect());
            write_rerouted(testbed.root.path(), guest, &config, testbed.directory());
            testbed.disks().into_iter().for_each(|disk| network.set_alive(disk, true));
            testbed.network = Some(network);
        }
        testbed
    }

    pub fn is_attached(&self) -> bool {
        self.claim.is_none()
    }

    /// The cluster as seen from outside, where no link is ever cut.
    pub fn deployment(&self) -> &Deployment {
        &self.deployment
    }

    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn instances(&self) -> Vec<Process> {
        (1..=self.options.instances).map(Process::Instance).collect()
    }

    pub fn disks(&self) -> Vec<Process> {
        self.config().disks.iter().map(|disk| Process::Disk(disk.id.0)).collect()
    }

    /// `cluster.toml` as it is now. That of [`Testbed::deployment`] is as it was at the start.
    pub fn config(&self) -> Config {
        self.directory.read_config().expect("the configuration can be read")
    }

    pub fn vote_disks(&self) -> Vec<Process> {
        let voters = self.config().disks.into_iter().filter(|disk| disk.vote);
        voters.map(|disk| Process::Disk(disk.id.0)).collect()
    }

    /// The file that holds a disk, for removing, swapping or damaging.
    pub fn disk_path(&self, disk: u16) -> PathBuf {
        self.directory.disk_path(self.config().disk(DiskId(disk)).expect("no such disk"))
    }

    pub fn sql_address(&self, instance: u16) -> &Address {
        &self.deployment.config.instance(NodeId(instance)).expect("no such instance").sql
    }

    /// All that a process has logged, in all its lives.
    pub fn log(&self, process: Process) -> String {
        fs::read_to_string(self.log_path(process)).unwrap_or_default()
    }

    /// The [probes](Runtime::probe) that the processes have reached, oldest first. It is empty unless
    /// the program was built with `planted-bugs`.
    pub fn trail(&self) -> Vec<String> {
        let text = fs::read_to_string(self.root.path().join("trail")).unwrap_or_default();
        text.lines().map(String::from).collect()
    }

    pub fn program(&self) -> &Path {
        let successor = self.options.successor.as_ref();
        successor.filter(|_| self.is_upgraded.load(Ordering::Relaxed)).unwrap_or(&self.program)
    }

    /// From now on, whatever is started is [`Options::successor`]. If there is none, a test build poses as one.
    pub fn upgrade(&self) {
        self.is_upgraded.store(true, Ordering::Relaxed);
    }

    /// Undoes [`Testbed::upgrade`].
    pub fn downgrade(&self) {
        self.is_upgraded.store(false, Ordering::Relaxed);
    }

    /// A path for the test's own use, which is removed with the testbed.
    pub fn scratch_path(&self, name: &str) -> PathBuf {
        self.directory().join(name)
    }

    /// Keeps the logs when the testbed is dropped, and says where they are.
    pub fn keep_logs(&self) -> PathBuf {
        self.keeps_logs.store(true, Ordering::Relaxed);
        self.root.path().to_owned()
    }

    fn log_path(&self, process: Process) -> PathBuf {
        self.root.path().join(format!("{process}.log"))
    }
}

/// Faults of processes.
impl Testbed {
    /// Starts a process that is not running, and waits until it listens.
    pub fn launch(&self, process: Process) {
        let is_guest = self.guest == Some(process);
        assert!(is_guest || !self.is_attached(), "{process} is someone else's to start");
        assert!(self.pid(process).is_none(), "{process} is already running");
        let log = OpenOptions::new().create(true).append(true).open(self.log_path(process));
        let mut command = self.command(process.arguments());
        if let (Process::Instance(_), Some(_)) = (process, &self.network) {
            command.env("CONCLAVE_DIR", self.root.path().join(process.to_string()));
        }
        command.env(conclave_runtime::TRAIL_VARIABLE, self.root.path().join("trail"));
        if self.options.traps {
            command.env(conclave_runtime::TRAPS_VARIABLE, self.root.path());
        }
        if self.options.false_clocks {
            self.preload_false_clock(process, &mut command);
        }
        command.arg("--exit-with-stdin").stdin(Stdio::piped());
        if !is_guest {
            command.stderr(log.expect("a log file"));
        }
        self.children.lock().insert(process, command.spawn().expect("the program can be run"));
        let config = self.config();
        let address = match process {
            Process::Instance(id) => {
                &self.deployment.config.instance(NodeId(id)).expect("no such instance").admin
            }
            Process::Disk(id) => &config.disk(DiskId(id)).expect("no such disk").address,
        };
        self.await_until(&format!("{process} listens"), || {
            TcpStream::connect(address.to_string()).ok()
        });
        self.network.iter().for_each(|network| network.set_alive(process, true));
    }

    /// Like `kill -9`. Returns when the process is gone.
    pub fn kill(&self, process: Process) {
        self.kill_all(&[process]);
    }

    /// Kills them all at nearly the same instant.
    pub fn kill_all(&self, processes: &[Process]) {
        self.end(processes, Signal::KILL);
    }

    /// Sets a trap for a process at a [probe](Runtime::probe). The closure that is returned waits
    /// until the process has got there, and kills it. This needs [`Options::traps`].
    pub fn kill_at(&self, process: Process, probe: &str) -> impl FnOnce() + use<'_> {
        let trap = self.root.path().join(self.pid(process).expect("it is not running").to_string());
        fs::write(&trap, probe).expect("a trap can be written");
        let what = format!("{process} reaches {probe:?}");
        move || {
            self.await_until(&what, || (!trap.exists()).then_some(()));
            self.kill(process);
        }
    }

    /// Asks a process to stop, and waits until it has.
    pub fn terminate(&self, process: Process) -> ExitStatus {
        self.end(&[process], Signal::TERM)[0]
    }

    /// Asks a process to stop without handing anything over, and waits until it has.
    pub fn interrupt(&self, process: Process) -> ExitStatus {
        self.end(&[process], Signal::INT)[0]
    }

    /// Waits for a process that is expected to end by itself.
    pub fn await_exit(&self, process: Process) -> ExitStatus {
        let mut child = self.children.lock().remove(&process).expect("it is not running");
        self.await_end(process, &mut child)
    }

    fn await_end(&self, process: Process, child: &mut Child) -> ExitStatus {
        let status =
            self.await_until(&format!("{process} ends"), || child.try_wait().ok().flatten());
        self.network.iter().for_each(|network| network.set_alive(process, false));
        status
    }

    /// Stops an instance so that the caller can join in its place, and be reached by the others.
    pub fn stand_in_for(&self, instance: Process) {
        self.terminate(instance);
        self.network.iter().for_each(|network| network.set_alive(instance, true));
    }

    /// Kills a process if it is running, and starts it again.
    pub fn restart(&self, process: Process) {
        if self.pid(process).is_some() {
            self.kill(process);
        }
        self.launch(process);
    }

    /// Starts afresh from any state, even one in which processes have crashed or are cut off.
    pub fn restart_everything(&self) {
        for (process, mut child) in std::mem::take(&mut *self.children.lock()) {
            drop((child.kill(), child.wait()));
            self.network.iter().for_each(|network| network.set_alive(process, false));
        }
        self.network.iter().for_each(|_| self.heal());
        [self.disks(), self.instances()].concat().into_iter().for_each(|it| self.launch(it));
        self.await_all_serving();
    }

    /// Within a second, puts a process's wall clock so many seconds ahead of the true time. This
    /// needs [`Options::false_clocks`].
    pub fn set_wall_clock(&self, process: Process, offset_seconds: i64) {
        let (path, draft) = (self.clock_path(process), self.root.path().join("clock.new"));
        fs::write(&draft, format!("{offset_seconds:+}\n")).expect("a clock can be written");
        fs::rename(draft, path).expect("a clock can be set");
    }

    fn clock_path(&self, process: Process) -> PathBuf {
        self.root.path().join(format!("{process}.clock"))
    }

    /// The monotonic clock is left true: the kernel would not know of the lie, and oversleep.
    fn preload_false_clock(&self, process: Process, command: &mut Command) {
        let library =
            format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
        assert!(Path::new(&library).exists(), "please install libfaketime");
        if !self.clock_path(process).exists() {
            self.set_wall_clock(process, 0);
        }
        command.env("LD_PRELOAD", library).env("FAKETIME_TIMESTAMP_FILE", self.clock_path(process));
        command.env("FAKETIME_CACHE_DURATION", "1").env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    }

    pub fn pause(&self, process: Process) {
        signal(self.pid(process).expect("it is not running"), Signal::STOP);
    }

    pub fn resume(&self, process: Process) {
        signal(self.pid(process).expect("it is not running"), Signal::CONT);
    }

    /// The id of a process that has been launched, and not since killed or terminated.
    pub fn pid(&self, process: Process) -> Option<u32> {
        self.children.lock().get(&process).map(Child::id)
    }

    /// Panics, with the end of its log, if a process has ended that the test did not end.
    pub fn assert_no_crash(&self) {
        let mut children = self.children.lock();
        for (&process, child) in children.iter_mut() {
            if let Ok(Some(status)) = child.try_wait() {
                let log = self.log(process);
                let lines: Vec<&str> = log.lines().collect();
                panic!(
                    "{process} ended ({status}):\n{}",
                    lines[lines.len().saturating_sub(20)..].join("\n")
                );
            }
        }
    }

    fn end(&self, processes: &[Process], how: Signal) -> Vec<ExitStatus> {
        self.assert_no_crash();
        let take = |process| self.children.lock().remove(process).expect("it is not running");
        let children: Vec<Child> = processes.iter().map(take).collect();
        children.iter().for_each(|child| signal(child.id(), how));
        let reap = |(mut child, &process): (Child, _)| {
            // Waiting would close its input, which is a second way to end it.
            let _input = child.stdin.take();
            let status = child.wait().expect("a child can be waited for");
            self.network.iter().for_each(|network| network.set_alive(process, false));
            status
        };
        children.into_iter().zip(processes).map(reap).collect()
    }
}

/// Faults of the network. They need [`Options::cuttable`], and add to those already in force.
/// Commands and SQL clients still reach every process.
impl Testbed {
    /// Nothing that `from` sends reaches `to`.
    pub fn cut_one_way(&self, from: Process, to: Process) {
        self.network().change_cuts(|cuts| cuts.extend([(from, to)]));
    }

    /// Cuts the way from `from` to all of `to` once it sends `marker` to one of them, so that this is
    /// held up. The result waits for that.
    pub fn cut_at(&self, from: Process, to: &[Process], marker: &[u8]) -> impl FnOnce() + use<'_> {
        let (links, marker) = (to.iter().map(|&to| (from, to)).collect(), marker.to_vec());
        let tripwire = &self.network().tripwire;
        tripwire.set(Some(network::Tripwire { links, marker }));
        || self.await_until("the marker is sent", || tripwire.read(Option::is_none).then_some(()))
    }

    pub fn cut(&self, one: Process, other: Process) {
        self.partition(&[one], &[other]);
    }

    /// Cuts every link between the two sides, at one instant.
    pub fn partition(&self, one: &[Process], other: &[Process]) {
        let links = one.iter().flat_map(|&a| other.iter().flat_map(move |&b| [(a, b), (b, a)]));
        self.network().change_cuts(|cuts| cuts.extend(links));
    }

    /// Cuts a process off from every instance and every disk.
    pub fn isolate(&self, process: Process) {
        self.partition(&[process], &[self.instances(), self.disks()].concat());
    }

    /// Whatever `from` sends reaches `to` at least `delay` late.
    pub fn delay(&self, from: Process, to: Process, delay: Duration) {
        self.network()
            .delays
            .update(|delays| delays.insert((from, to, None), Delay::Always(delay)));
    }

    /// The same for one path of every link between the two sides, in both directions.
    pub fn delay_path(
        &self,
        one: &[Process],
        other: &[Process],
        path: NetworkPath,
        delay: Duration,
    ) {
        let links = one.iter().flat_map(|&a| other.iter().flat_map(move |&b| [(a, b), (b, a)]));
        let late = links.map(|(from, to)| ((from, to, Some(path)), Delay::Always(delay)));
        self.network().delays.update(|delays| delays.extend(late));
    }

    /// One packet in `odds` that `from` sends to `to` has to be sent again.
    pub fn lose(&self, from: Process, to: Process, odds: u32) {
        self.network().delays.update(|delays| delays.insert((from, to, None), Delay::Lossy(odds)));
    }

    /// Repairs every link.
    pub fn heal(&self) {
        self.network().delays.set(BTreeMap::new());
        self.network().change_cuts(|cuts| cuts.clear());
    }

    fn network(&self) -> &Network {
        self.network.as_ref().expect("links can be cut only with Options::cuttable")
    }
}

/// Commands, and waiting.
impl Testbed {
    /// `conclave` with these arguments, aimed at this cluster.
    pub fn command(&self, arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> Command {
        let bugs: Vec<&str> = self.options.bugs.iter().map(|bug| bug.0).collect();
        let mut command = Command::new(self.program());
        command
            .args(arguments)
            .env("CONCLAVE_DIR", self.directory())
            .env(Bug::VARIABLE, bugs.join(","));
        if self.is_upgraded.load(Ordering::Relaxed) && self.options.successor.is_none() {
            command.env(Directory::NEXT_RELEASE_VARIABLE, "1");
        }
        command
    }

    /// Runs a command to its end, with `input` as its standard input.
    pub fn run(&self, arguments: impl IntoIterator<Item: AsRef<OsStr>>, input: &[u8]) -> Output {
        let mut command = self.command(arguments);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().expect("the program can be run");
        let mut stdin = child.stdin.take().expect("its input is a pipe");
        std::thread::scope(|scope| {
            scope.spawn(move || stdin.write_all(input));
            child.wait_with_output().expect("a child can be waited for")
        })
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub fn succeed(&self, arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> String {
        let Output { status, stdout, stderr } = self.run(arguments, &[]);
        let [stdout, stderr] =
            [stdout, stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
        assert!(status.success(), "a command failed ({status}):\n{stdout}{stderr}");
        stdout
    }

    /// A PostgreSQL client such as `psql` or `pgbench`, aimed at one instance.
    pub fn client(&self, program: &str, instance: u16) -> Command {
        let mut command = Command::new(program);
        command.envs(self.deployment.client_variables(self.sql_address(instance)));
        command
    }

    pub fn status(&self) -> Status {
        serde_json::from_str(&self.succeed(["status", "--json"])).expect("a status")
    }

    /// Asks again and again until `find` returns something. Panics, saying `what` it was waiting
    /// for, after [`PATIENCE`] or if a process crashes.
    pub fn await_until<T>(&self, what: &str, mut find: impl FnMut() -> Option<T>) -> T {
        let deadline = Instant::now() + PATIENCE;
        loop {
            self.assert_no_crash();
            if let Some(found) = find() {
                return found;
            }
            assert!(
                Instant::now() < deadline,
                "gave up waiting until {what}\n{}",
                self.succeed(["status"])
            );
            std::thread::sleep(POLL_PERIOD);
        }
    }

    pub fn await_status(&self, what: &str, condition: impl Fn(&Status) -> bool) -> Status {
        self.await_until(what, || Some(self.status()).filter(&condition))
    }

    /// Waits until exactly these instances are members, and they all serve.
    pub fn await_serving(&self, instances: &[u16]) -> Status {
        self.await_status(&format!("exactly the instances {instances:?} serve"), |status| {
            status.instances.iter().all(|it| {
                let wanted = instances.contains(&it.id.0);
                it.member == wanted && (it.state == InstanceState::Serving) == wanted
            })
        })
    }

    pub fn await_all_serving(&self) -> Status {
        self.await_serving(&(1..=self.options.instances).collect::<Vec<_>>())
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        let children = self.children.get_mut();
        children.values_mut().for_each(|child| drop(child.kill()));
        children.values_mut().for_each(|child| drop(child.wait()));
        if std::thread::panicking() || *self.keeps_logs.get_mut() {
            if !self.is_attached() {
                let _ = fs::remove_dir_all(self.directory.path());
            }
            self.root.disable_cleanup(true);
            eprintln!("the processes' logs are in {}", self.root.path().display());
        }
        if let Some(network) = self.network.take() {
            network.shut_down();
        }
    }
}

fn signal(pid: u32, signal: Signal) {
    let pid = Pid::from_raw(pid as i32).expect("a child's id is positive");
    kill_process(pid, signal).expect("a child can be signalled");
}

/// Runs `work` on a thread of its own, since the caller's may already be running an executor.
fn with_runtime<T: Send>(work: impl FnOnce(&Runtime) -> T + Send) -> T {
    let run = || Runtime::run(1, async |runtime| work(&runtime)).expect("an executor");
    std::thread::scope(|scope| scope.spawn(run).join()).expect("the work did not panic")
}

/// Finds addresses 127.A.B.* that no other testbed uses, and returns "127.A.B".
fn claim_subnet() -> (String, TcpListener) {
    with_runtime(|runtime| {
        let attempt = |_| {
            let subnet = format!("127.{}.{}", runtime.random_in(1..255), runtime.random_in(0..256));
            let claim = TcpListener::bind(format!("{subnet}.1:{}", FIRST_PORT - 1)).ok()?;
            Some((subnet, claim))
        };
        (0..100).find_map(attempt).expect("a free range of loopback addresses")
    })
}

/// Gives each instance a directory of its own, in which every other process is behind a relay.
fn reroute(root: &Path, config: &Config, subnet: &str) -> Network {
    let mut routes = Vec::new();
    for id in config.instances.iter().map(|instance| instance.id) {
        let (caller, mut config) = (Process::Instance(id.0), config.clone());
        let relay_host = format!("{subnet}.{}", 100 + id.0);
        let mut divert =
            |callee, address: &mut _| routes.push(divert(caller, callee, address, &relay_host));
        for peer in config.instances.iter_mut().filter(|peer| peer.id != id) {
            divert(Process::Instance(peer.id.0), &mut peer.mesh);
            divert(Process::Instance(peer.id.0), &mut peer.heartbeat);
        }
        for disk in &mut config.disks {
            divert(Process::Disk(disk.id.0), &mut disk.address);
        }
        write_rerouted(root, caller, &config, &root.join("cluster"));
    }
    Network::new(routes)
}

/// Makes `address` that of a relay to what it was.
fn divert(caller: Process, callee: Process, address: &mut Address, relay_host: &str) -> Route {
    let resolve = |address: &Address| {
        address.to_string().to_socket_addrs().ok().and_then(|mut it| it.next()).expect("a host")
    };
    let target = resolve(address);
    address.host = relay_host.into();
    Route { caller, callee, relay: resolve(address), target }
}

fn write_rerouted(root: &Path, caller: Process, config: &Config, original: &Path) {
    let directory = Directory::new(root.join(caller.to_string()));
    fs::create_dir(directory.path()).expect("a directory");
    let secrets = std::path::absolute(original.join("secrets")).expect("a path");
    std::os::unix::fs::symlink(secrets, directory.path().join("secrets")).expect("a link");
    directory.write_config(config).expect("a configuration can be written");
}
