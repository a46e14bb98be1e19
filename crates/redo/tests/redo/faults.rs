//! Nodes append, cut, read, seal and retire while nodes, disks and links fail. A ledger kept outside
//! the cluster says what each log must hold.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_cluster::Published;
use conclave_cluster::testing::{PATIENCE, Shape};
use conclave_redo::{EndFound, Error, LogSpan, Lsn, Settings, log_block_claim};
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{Drive, Mayhem, Probe, World, catch_bug, catch_bug_by, simulate};
use conclave_types::{BLOCK_SIZE, Member};
use parking_lot::Mutex;

use crate::{Cluster, Life, SECOND, read_all, start_as};

const NODES: u16 = 3;

#[derive(Default)]
struct History {
    /// Each record's end and length, in order.
    appended: Vec<(Lsn, usize)>,
    acknowledged: Lsn,
    cut_asked: Lsn,
    cut_done: Lsn,
    published: Option<LogSpan>,
    sealed: Option<LogSpan>,
    retire_asked: bool,
}

type Ledger = Arc<Mutex<BTreeMap<Member, History>>>;

/// Differs from life to life and from record to record, so that a stale block cannot pass for it.
fn record(member: Member, number: usize, length: usize) -> Vec<u8> {
    let pattern = format!("{member}:{number},");
    let mut record = pattern.repeat(length / pattern.len() + 1).into_bytes();
    record.truncate(length);
    record
}

async fn append(life: Life, ledger: Ledger) -> Result<(), Error> {
    let (runtime, redo, me) = (&life.runtime, &life.layers.redo, life.membership.me());
    loop {
        let mut position = Lsn::default();
        for _ in 0..runtime.random_in(1..6) {
            let longest = [1, 300, 300, 2 * BLOCK_SIZE, redo.record_limit().min(60_000)];
            let length =
                runtime.random_in(0..longest[runtime.random_in(0..5) as usize] as u64 + 1) as usize;
            let reservation = redo.reserve(length).await?;
            let mut ledger = ledger.lock();
            let history = ledger.entry(me).or_default();
            position = redo.append(reservation, &record(me, history.appended.len(), length));
            history.appended.push((position, length));
        }
        redo.durable(position).await?;
        note(&ledger, me, |history| {
            history.acknowledged = history.acknowledged.max(redo.durable_position());
            let is_an_end = |&(end, _): &(Lsn, usize)| end == history.acknowledged;
            assert!(history.appended.iter().rev().any(is_an_end), "half a record is durable");
            history.published = Some(redo.span());
        });
        // Bursts, so that faults often strike writes in flight without the run being long.
        if runtime.random_in(0..4) == 0 {
            runtime.sleep(Duration::from_millis(runtime.random_in(0..1000))).await;
        }
    }
}

fn note<R>(ledger: &Ledger, member: Member, change: impl FnOnce(&mut History) -> R) -> R {
    change(ledger.lock().entry(member).or_default())
}

async fn cut(life: Life, ledger: Ledger) -> Result<(), Error> {
    let (redo, me) = (&life.layers.redo, life.membership.me());
    loop {
        redo.wait_for_pressure(0.7).await?;
        let position = redo.end();
        life.runtime.sleep(Duration::from_millis(life.runtime.random_in(1..50))).await;
        note(&ledger, me, |history| history.cut_asked = position);
        redo.cut(position).await?;
        note(&ledger, me, |history| history.cut_done = position);
    }
}

/// Reads a span, and returns the end of its last record unless its space has rightly been reused.
async fn check_records(life: &Life, ledger: &Ledger, span: LogSpan) -> Result<Option<Lsn>, Error> {
    let chunk_bytes = BLOCK_SIZE << life.runtime.random_in(0..7);
    let outcome = read_all(&life.layers.redo, span, chunk_bytes).await;
    let mut ledger = ledger.lock();
    let history = ledger.entry(span.member).or_default();
    let found = match outcome {
        Err(Error::Cut) if history.retire_asked || history.cut_asked > span.start => {
            return Ok(None);
        }
        outcome => outcome?,
    };
    let numbered = history
        .appended
        .iter()
        .enumerate()
        .filter(|(_, (end, _))| span.start < *end && *end <= span.end);
    let expected =
        numbered.map(|(number, &(end, length))| (end, record(span.member, number, length)));
    assert!(found.iter().cloned().eq(expected), "{span:?} does not hold what was appended");
    Ok(Some(found.last().map_or(span.start, |(end, _)| *end)))
}

async fn check_sealed(life: &Life, ledger: &Ledger, span: LogSpan) -> Result<(), Error> {
    note(ledger, span.member, |history| {
        assert_eq!(*history.sealed.get_or_insert(span), span, "two recoveries disagree");
        assert!(history.acknowledged <= span.end, "{span:?} has lost an acknowledged record");
        assert!(history.cut_done <= span.start, "{span:?} has forgotten a cut");
        let first = history.appended.iter().find(|(end, _)| *end > history.cut_asked);
        assert!(first.is_none_or(|(end, _)| span.start < *end), "{span:?} starts too late");
    });
    check_records(life, ledger, span).await.map(drop)
}

/// The blocks of `member`'s log that are on a drive and not torn, by their numbers.
fn blocks_on(drive: &Drive, member: Member) -> BTreeMap<u64, Bytes> {
    let whole = |offset| {
        let block = drive.peek(offset, BLOCK_SIZE);
        let claim = log_block_claim(&block).filter(|(writer, _)| *writer == member)?;
        let is_whole = block.chunks(512).all(|sector| log_block_claim(sector) == Some(claim));
        is_whole.then_some((claim.1, block))
    };
    drive.used_blocks().into_iter().filter_map(whole).collect()
}

/// When a log is sealed, most vote slots have each of its blocks, and all copies are equal. Unless a later epoch
/// has come, the last block is on every vote slot that is online.
async fn watch_the_copies(cluster: &Cluster) {
    let newest = Watched::new(cluster.whole().await);
    let outset = newest.get().epoch;
    let (told, drives) = (newest.clone(), cluster.clone());
    cluster.world.observe(move |_, Published { view, .. }| {
        if told.get().epoch < view.epoch {
            told.set(view.clone());
        }
    });
    cluster.world.observe(move |_, EndFound { member, blocks, sealer, epoch }| {
        let view = newest.get();
        if view.control != *sealer {
            return;
        }
        let vote_slots = view.vote_slots();
        let held = Vec::from_iter(
            vote_slots.iter().map(|it| blocks_on(&drives.drive(it.disk.0), *member)),
        );
        for number in blocks.clone() {
            let copies = Vec::from_iter(held.iter().filter_map(|it| it.get(&number)));
            let is_spread = vote_slots
                .iter()
                .zip(&held)
                .all(|(vote_slot, it)| !vote_slot.online || it.contains_key(&number));
            // Of the vote slots that have never left, a commit passes only one of five, and none of three.
            let steady =
                vote_slots.iter().zip(&held).filter(|(vote_slot, _)| vote_slot.changed <= outset);
            let passed = steady.filter(|(_, it)| !it.contains_key(&number)).count();
            let must_be_spread = number + 1 == blocks.end && view.epoch == *epoch;
            assert!(
                copies.len() > vote_slots.len() / 2
                    && passed <= vote_slots.len() / 5
                    && (is_spread || !must_be_spread),
                "block {number} of {member} has too few copies"
            );
            assert!(copies.iter().all(|it| *it == copies[0]), "the copies of {member} differ");
        }
    });
}

async fn recover(life: Life, ledger: Ledger) -> Result<(), Error> {
    let (runtime, redo) = (&life.runtime, &life.layers.redo);
    loop {
        let epoch = life.membership.view().epoch;
        let sealed = redo.sealed_logs().await?;
        for &span in &sealed {
            check_sealed(&life, &ledger, span).await?;
            if runtime.random_in(0..2) == 0 {
                note(&ledger, span.member, |history| history.retire_asked = true);
                redo.retire(span.member).await?;
            }
        }
        let peer = *life.membership.view().members.last().expect("there is this one");
        if let Some(span) = note(&ledger, peer, |history| history.published) {
            check_records(&life, &ledger, span).await?;
        }
        let rest = if sealed.is_empty() { 3 * SECOND } else { SECOND / 2 };
        let _ = runtime.timeout(rest, life.membership.view_after(epoch)).await;
    }
}

fn spawn(life: &Life, work: impl Future<Output = Result<(), Error>> + Send + 'static) {
    life.runtime.spawn(async move { assert_eq!(work.await, Err(Error::Evicted)) });
}

/// Puts each new life of each node to work.
async fn employ(cluster: Cluster, ledger: Ledger) {
    let mut employed = Vec::new();
    loop {
        for life in (1..=NODES).filter_map(|node| cluster.life(node)) {
            if !employed.contains(&life.membership.me()) {
                employed.push(life.membership.me());
                (0..2).for_each(|_| spawn(&life, append(life.clone(), ledger.clone())));
                spawn(&life, cut(life.clone(), ledger.clone()));
                spawn(&life, recover(life.clone(), ledger.clone()));
            }
        }
        cluster.world.sleep(Duration::from_millis(20)).await;
    }
}

/// Kills nodes at the worst moments: with their writes in flight, and while they seal.
fn ambush(cluster: &Cluster, until: Duration) {
    let kill_soon = {
        let world = cluster.world.clone();
        move |victim: conclave_simulator::Process, chance: f64, within: Duration| {
            if world.elapsed() < until && world.chance(chance) {
                let world = world.clone();
                world.runtime().spawn(async move {
                    let strike = world.elapsed() + world.random_duration(Duration::ZERO..within);
                    while world.elapsed() < strike {
                        world.runtime().yield_now().await;
                    }
                    // With no power, what it has sent to one copy may never reach the other.
                    victim.cut_power();
                    world.sleep(world.random_duration(Duration::ZERO..SECOND)).await;
                    victim.restart();
                });
            }
        }
    };
    let (kill_writer, writers) = (kill_soon.clone(), cluster.clone());
    cluster.world.observe(move |_, event: &conclave_disk::Event| {
        if let conclave_disk::Event::Written { member, .. } = event {
            kill_writer(writers.node(member.node.0), 0.002, Duration::from_micros(200));
        }
    });
    cluster.world.observe(move |origin, probe: &Probe| {
        if probe.0 == "redo: sealing begins" {
            kill_soon(origin.process.clone(), 0.2, Duration::from_millis(8));
        }
    });
}

async fn logs_survive_faults(world: World) {
    let settings = Settings {
        capacity_bytes: *world.choose(&[72 << 10, 300 << 10, 2 << 20]),
        buffer_bytes: *world.choose(&[64 << 10, 1 << 20]),
        write_bytes: *world.choose(&[4 << 10, 16 << 10, 256 << 10]),
        writes_in_flight: *world.choose(&[1, 4, 8]),
        write_interval: *world.choose(&[Duration::ZERO, Duration::from_millis(1)]),
        ..Settings::default()
    };
    let (disks, vote_disks) = *world.choose(&[(4, 3), (6, 5)]);
    let cluster =
        start_as(&world, Shape { vote_disks, ..Shape::new(NODES, disks) }, settings).await;
    let ledger = Ledger::default();
    watch_the_copies(&cluster).await;
    world.runtime().spawn(employ(cluster.clone(), ledger.clone()));
    ambush(&cluster, world.elapsed() + 15 * SECOND);
    let victims = if world.chance(0.5) {
        cluster.nodes()
    } else {
        [cluster.nodes(), cluster.disks()].concat()
    };
    Mayhem::new(&victims).run(&world, 15 * SECOND).await;
    if world.chance(0.5) {
        cluster.nodes().iter().chain(&cluster.disks()).for_each(|process| process.cut_power());
    }
    world.sleep(SECOND).await;

    let view = world.heal_and_demand(60 * SECOND, cluster.whole()).await;
    let before: Vec<_> =
        view.members.iter().map(|&member| note(&ledger, member, |log| log.acknowledged)).collect();
    let all_is_settled = || {
        let Some(view) = cluster.life(1).map(|life| life.membership.view()) else { return false };
        let progressed = |(&member, before)| note(&ledger, member, |log| log.acknowledged > before);
        view.members.iter().zip(before.iter().copied()).all(progressed)
            && ledger.lock().iter().all(|(&member, log)| {
                view.contains(member) || log.retire_asked || log.appended.is_empty()
            })
    };
    world.until(60 * SECOND, all_is_settled).await;
}

#[test]
fn a_sealed_log_holds_every_acknowledged_record_and_never_changes() {
    simulate(0..60, logs_survive_faults).assert_reached(&[
        "redo: a record waits for room",
        "redo: sealing makes the copies equal",
        "redo: a reader turns to the other copies",
        "redo: damaged copies are mended",
    ]);
}

#[test]
fn acknowledging_before_the_write_is_caught() {
    catch_bug(Bug("AcknowledgeBeforeDurable"), 0..60, logs_survive_faults);
}

#[test]
fn a_sealer_that_leaves_too_few_copies_is_caught() {
    catch_bug_by(Bug("SealerLeavesLoneBlocks"), &["too few copies"], 0..60, logs_survive_faults);
}

/// Node 3 gets its first ring, commits, and dies with the control node. In even seeds the others have had time to open that ring.
async fn a_newcomer_dies_with_the_control_node(world: conclave_simulator::World) {
    world.heal();
    let cluster = crate::start_as(&world, Shape::new(3, 3), crate::ring_of(1 << 20)).await;
    cluster.node(3).kill();
    world.within(PATIENCE, cluster.members([1, 2])).await;
    let redo = cluster.next_life(1).await.layers.redo;
    for log in redo.sealed_logs().await.unwrap() {
        redo.retire(log.member).await.unwrap();
    }
    assert!(redo.discard_ring(conclave_types::NodeId(3)).await.unwrap());
    crate::restart(&cluster, 2).await;
    world.sleep(3 * SECOND).await;
    cluster.node(3).restart();
    let end = crate::commit(&cluster.next_life(3).await.layers.redo, b"a payment").await.unwrap();
    if world.seed().is_multiple_of(2) {
        world.sleep(3 * SECOND).await;
    }
    [1, 3].into_iter().for_each(|node| cluster.node(node).kill());
    world.within(PATIENCE, cluster.members([2])).await;
    let logs = cluster.next_life(2).await.layers.redo.sealed_logs().await.unwrap();
    assert!(logs.iter().any(|it| it.member.node.0 == 3 && it.end == end), "a log is overlooked");
}

#[test]
fn a_new_control_node_goes_by_the_rings_that_it_knew_only_if_no_life_has_begun_since() {
    let test = a_newcomer_dies_with_the_control_node;
    simulate(0..4, test).assert_reached(&["redo: a new control node knew the rings"]);
    conclave_simulator::catch_bug_by(Bug("KnownRingsOutlastNewLives"), &["overlooked"], 0..4, test);
}
