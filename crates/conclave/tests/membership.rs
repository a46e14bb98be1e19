//! Who survives a pause, a split or a slow disk, with real processes. How long it takes is for
//! `examples/eviction.rs` to say.

#![expect(clippy::disallowed_methods, reason = "this drives real processes in real time")]

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use conclave_cluster::{DiskEvent, Event, View};
use conclave_disk::{DataClient, Durability, Priority};
use conclave_instance::admin::Session;
use conclave_instance::status::{DiskState, InstanceState, Status};
use conclave_runtime::{Bug, Runtime};
use conclave_testbed::{Options, Process, Testbed};
use conclave_types::{BLOCK_SIZE, DiskId, Member, NodeId};

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");

const PAUSE: Duration = Duration::from_secs(20);
const LATENESS: Duration = Duration::from_secs(5);
const QUEUE_DEPTH: Duration = Duration::from_secs(5);

/// A broken promise. It is returned, not panicked with, so that a planted bug leaves no logs behind.
type Outcome = Result<(), String>;

fn require(holds: bool, complaint: impl Into<String>) -> Outcome {
    if holds { Ok(()) } else { Err(complaint.into()) }
}

fn instances(ids: &[u16]) -> Vec<Process> {
    ids.iter().copied().map(Process::Instance).collect()
}

fn incarnations(status: &Status) -> Vec<u64> {
    status.instances.iter().map(|instance| instance.incarnation.0).collect()
}

fn cluster_config(cluster: &Testbed) -> conclave_cluster::Config {
    cluster.deployment().cluster_config(&conclave_cluster::Settings::default())
}

/// Writes the last block of a disk, which no file of these tests reaches.
struct ScratchWriter(DataClient, u64);

impl ScratchWriter {
    fn new(runtime: &Runtime, cluster: &Testbed, view: &View, disk: DiskId, key: Member) -> Self {
        let (config, entry) = (cluster_config(cluster), &view.disks[&disk]);
        let (endpoint, settings) = (view.endpoint(disk), &config.settings.disk);
        let client =
            DataClient::new(runtime, &config.credentials, endpoint, key, entry.boot, settings);
        Self(client, entry.capacity - BLOCK_SIZE as u64)
    }

    fn write(&self) -> conclave_disk::Pending<()> {
        let block = Bytes::from_static(&[1; BLOCK_SIZE]);
        self.0.write(self.1, block, Durability::Volatile, Priority::Background)
    }
}

/// Instance 3's write is held up in the network while it is paused, and arrives after another
/// instance has written the same block.
fn pause_with_a_write_in_flight(bugs: Vec<Bug>) -> Outcome {
    let cluster = Testbed::start(PROGRAM, Options { cuttable: true, bugs, ..Options::default() });
    let (victim, before) = (Process::Instance(3), cluster.status());
    let old = Member { node: NodeId(3), incarnation: before.instances[2].incarnation };
    let write = |instance: &str, byte: u8| {
        let arguments = ["fs", "write", "file", "0", "--instance", instance];
        cluster.run(arguments, &[byte; BLOCK_SIZE]).status.success()
    };
    cluster.succeed(["fs", "create", "file", "4MiB"]);
    assert!(write("3", b'a'));

    let delayed = async |runtime: Runtime| {
        let attaching = Session::attach(&runtime, cluster.deployment(), Some(old.node));
        let mut session = attaching.await.unwrap();
        session.open("file".into()).await.unwrap();
        // An earlier cut would hold up only the read of the block's checksum.
        let await_cut = cluster.cut_at(victim, &cluster.disks(), &[b'b'; 64]);
        let block = Bytes::from_static(&[b'b'; BLOCK_SIZE]);
        let late_write = runtime.spawn_owned(async move { session.write(0, block).await });
        await_cut();
        sleep(Duration::from_secs(1));
        cluster.pause(victim);
        let resumes_at = Instant::now() + PAUSE;
        let status = cluster.await_serving(&[1, 2]);
        assert_eq!(status.instances[2].state, InstanceState::Evicted);
        assert!(write("1", b'c'));
        sleep(resumes_at.saturating_duration_since(Instant::now()));
        cluster.heal();
        cluster.resume(victim);
        late_write.await.unwrap().is_ok()
    };
    let late_write_succeeded = Runtime::run(2, delayed).unwrap();
    let after = cluster.await_all_serving();
    assert_eq!(after.instances[2].incarnation, old.incarnation.next());
    require(every_disk_refuses(&cluster, old), "a write was taken after the eviction")?;
    assert!(!late_write_succeeded);
    assert!(cluster.status().disks.iter().any(|disk| disk.refused_writes > Some(0)));
    for instance in ["1", "2", "3"] {
        let read = cluster.succeed(["fs", "read", "file", "0", "4096", "--instance", instance]);
        assert!(read.bytes().all(|byte| byte == b'c'), "the late write landed");
    }
    cluster.succeed(["check"]);
    Ok(())
}

fn every_disk_refuses(cluster: &Testbed, key: Member) -> bool {
    let attempt = async |runtime: Runtime| {
        let seen = conclave_cluster::observe(&runtime, &cluster_config(cluster)).await.unwrap();
        let (view, mut refusals) = (seen.view.unwrap(), 0);
        for &disk in view.disks.keys() {
            let outcome = ScratchWriter::new(&runtime, cluster, &view, disk, key).write().await;
            refusals += usize::from(outcome == Err(conclave_disk::Error::Revoked(key)));
        }
        refusals == view.disks.len()
    };
    Runtime::run(1, attempt).unwrap()
}

#[test]
fn an_instance_paused_for_twenty_seconds_is_fenced_and_rejoins() {
    pause_with_a_write_in_flight(Vec::new()).unwrap();
}

#[test]
fn without_the_fence_a_paused_instance_can_still_write() {
    pause_with_a_write_in_flight(vec![Bug("SkipFence")]).unwrap_err();
}

/// Brings on `fault`, and sees exactly `survivors` go on in their old lives, and the rest rejoin.
fn assert_survivors(cluster: &Testbed, survivors: &[u16], fault: impl FnOnce()) {
    let before = incarnations(&cluster.await_all_serving());
    fault();
    cluster.await_serving(survivors);
    let (name, instance) =
        (format!("after-{}", cluster.status().epoch.unwrap()), survivors[0].to_string());
    cluster.succeed(["fs", "create", &name, "1", "--instance", &instance]);
    cluster.heal();
    for process in cluster.instances().into_iter().filter(|&it| cluster.pid(it).is_none()) {
        cluster.launch(process);
    }
    let after = incarnations(&cluster.await_all_serving());
    let unchanged: Vec<u16> =
        (1..=8).filter(|&id| before[id as usize - 1] == after[id as usize - 1]).collect();
    assert_eq!(unchanged, survivors);
}

fn full_size() -> Testbed {
    let options = Options { instances: 8, disks: 24, cuttable: true, ..Options::default() };
    Testbed::start(PROGRAM, options)
}

#[test]
fn in_a_split_exactly_the_right_side_survives() {
    let cluster = full_size();
    let splits: [(&[u16], &[u16]); 3] = [
        (&[1, 6, 7, 8], &[2, 3, 4, 5]),
        (&[4, 5, 6, 7, 8], &[1, 2, 3]),
        (&[2, 3, 4, 5, 6, 7, 8], &[1]),
    ];
    for (winners, losers) in splits {
        assert_survivors(&cluster, winners, || {
            cluster.partition(&instances(winners), &instances(losers))
        });
    }
    assert_survivors(&cluster, &[1, 2, 3, 4, 6, 7, 8], || {
        cluster.cut_one_way(Process::Instance(2), Process::Instance(5));
    });
    assert_survivors(&cluster, &[2, 3, 4, 5, 6, 7, 8], || {
        cluster.partition(&instances(&[1]), &cluster.vote_disks()[..2]);
    });
    assert_survivors(&cluster, &[6], || cluster.kill_all(&instances(&[1, 2, 3, 4, 5, 7, 8])));
}

/// The test itself joins as instance 4, and keeps every disk's queue full.
fn kill_under_deep_queues(mut bugs: Vec<Bug>) -> Outcome {
    bugs.push(Bug("SlowDevice"));
    let cluster = Testbed::start(PROGRAM, Options { instances: 4, bugs, ..Options::default() });
    cluster.stand_in_for(Process::Instance(4));
    cluster.await_serving(&[1, 2, 3]);
    let test = async |runtime: Runtime| {
        let config = cluster_config(&cluster);
        let member = conclave_cluster::join(&runtime, &config, NodeId(4)).await.unwrap();
        let view = member.view();
        let queue = |&disk| {
            let writer = ScratchWriter::new(&runtime, &cluster, &view, disk, member.me());
            let waited_millis = Arc::new(AtomicU64::new(0));
            runtime.spawn(keep_queue_full(runtime.clone(), writer, waited_millis.clone()));
            move || Duration::from_millis(waited_millis.load(Ordering::Relaxed))
        };
        let waits: Vec<_> = view.disks.keys().map(queue).collect();
        let are_deep = || waits.iter().all(|waited| waited() >= QUEUE_DEPTH);
        cluster.await_until("every queue is deep", || are_deep().then_some(()));
        sleep(QUEUE_DEPTH);
        require(member.view().epoch == view.epoch && !member.is_evicted(), "someone was evicted")?;

        cluster.kill(Process::Instance(1));
        let next = runtime.timeout(QUEUE_DEPTH, member.view_after(view.epoch)).await;
        let next = next.map_err(|_| "the eviction waited for the queues")?.unwrap();
        assert_eq!(next.members, view.members[1..]);
        assert!(are_deep() && next.disks.values().all(|disk| disk.since < view.epoch));
        Ok(())
    };
    Runtime::run(2, test).unwrap()
}

async fn keep_queue_full(runtime: Runtime, writer: ScratchWriter, waited_millis: Arc<AtomicU64>) {
    // The slow device takes eight at a time, and ten turns a second: this is six seconds' worth.
    const WRITES: usize = 480;
    let send = || (runtime.now(), writer.write());
    let mut queue: VecDeque<_> = (0..WRITES).map(|_| send()).collect();
    while let Some((sent, answer)) = queue.pop_front()
        && answer.await.is_ok()
    {
        waited_millis.store((runtime.now() - sent).as_millis() as u64, Ordering::Relaxed);
        queue.push_back(send());
    }
}

#[test]
fn deep_data_queues_evict_nobody_and_delay_no_eviction() {
    kill_under_deep_queues(Vec::new()).unwrap();
}

#[test]
fn without_the_heartbeat_path_deep_data_queues_stop_evictions() {
    kill_under_deep_queues(vec![Bug("NoHeartbeatLane")]).unwrap_err();
}

#[test]
fn heartbeats_that_are_five_seconds_late_evict_no_healthy_instance() {
    let cluster = Testbed::start(PROGRAM, Options { cuttable: true, ..Options::default() });
    let before = incarnations(&cluster.status());
    // First one instance, which the others might blame, and then all of them.
    for late in [instances(&[1]), cluster.instances()] {
        for &instance in &late {
            cluster
                .vote_disks()
                .into_iter()
                .for_each(|disk| cluster.delay(instance, disk, LATENESS));
        }
        sleep(LATENESS * 3);
        let latency = cluster.status().instances[0].heartbeat_ms.unwrap();
        assert!(latency >= LATENESS.as_millis() as f64, "heartbeats took only {latency} ms");
    }
    cluster.heal();
    sleep(LATENESS);
    assert_eq!(incarnations(&cluster.await_all_serving()), before);
}

#[test]
fn a_restart_of_everything_with_a_blank_vote_disk_fences_the_older_lives() {
    let cluster = Testbed::start(PROGRAM, Options::default());
    let before = cluster.status();
    let everything = [cluster.disks(), cluster.instances()].concat();
    cluster.kill_all(&everything);
    let blank = before.disks.iter().find(|disk| disk.vote).unwrap().id;
    std::fs::remove_file(cluster.disk_path(blank.0)).unwrap();
    everything.into_iter().for_each(|process| cluster.launch(process));

    cluster.await_all_serving();
    let is_whole = |status: &Status| status.disks.iter().all(|it| it.state == DiskState::Online);
    let history = cluster.await_status("every disk is online", is_whole).history;
    let recognised = Event::Disk(blank, DiskEvent::RolledBack).to_string();
    assert!(history.iter().any(|epoch| epoch.events.contains(&recognised)));
    for old in before.instances {
        assert!(every_disk_refuses(
            &cluster,
            Member { node: old.id, incarnation: old.incarnation }
        ));
    }
}

/// The command learns from the disks that the instance has left, before the others do.
#[test]
fn an_instance_is_removed_although_the_others_are_slow_to_hear_that_it_has_left() {
    let cluster = Testbed::start(PROGRAM, Options { cuttable: true, ..Options::default() });
    for (disk, id) in cluster.disks().into_iter().flat_map(|disk| [(disk, 1), (disk, 2)]) {
        cluster.delay(disk, Process::Instance(id), Duration::from_millis(200));
    }
    cluster.remove_instance(3);
    assert!(!cluster.succeed(["fs", "ls"]).contains("db/redo-3"));
}

/// The processes that `parent` has started, and that have not ended.
fn children_of(parent: u32) -> Vec<u32> {
    let all = std::fs::read_dir("/proc").unwrap();
    let all = all.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
    all.filter(|&pid| parent_of_living(pid) == Some(parent)).collect()
}

fn parent_of_living(pid: u32) -> Option<u32> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
    fields.next().filter(|state| *state != "Z").and(fields.next()?.parse().ok())
}

#[test]
fn the_keeper_of_an_instances_memory_holds_only_a_pipe_and_ends_with_it() {
    let cluster = Testbed::start(PROGRAM, Options::default());
    let instance = Process::Instance(1);
    let endings: [&dyn Fn(); 3] = [
        &|| {
            cluster.pause(instance);
            cluster.kill(instance);
        },
        &|| assert!(cluster.terminate(instance).success()),
        &|| _ = cluster.interrupt(instance),
    ];
    for end in endings {
        cluster.await_all_serving();
        let [keeper] = children_of(cluster.pid(instance).unwrap())[..] else {
            panic!("an instance has one child")
        };
        let files = std::fs::read_dir(format!("/proc/{keeper}/fd")).unwrap();
        let files = Vec::from_iter(files.map(|it| it.unwrap().path().read_link().unwrap()));
        assert!(files.len() == 1 && files[0].to_string_lossy().starts_with("pipe:"), "{files:?}");
        end();
        cluster.await_until("it has ended", || parent_of_living(keeper).is_none().then_some(()));
        cluster.launch(instance);
    }
}
