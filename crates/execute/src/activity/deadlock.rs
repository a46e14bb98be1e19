//! Finds cycles among the sessions that wait for rows, tables and advisory locks, on all instances.
//!
//! The members answer at different moments, so one survey may show a cycle that never was. It counts only
//! once the next ones show the very same waits. Each waiter looks for itself, and gives way only if it has the
//! greatest pid of those in the cycle that can: one that waits for a row does not look.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use conclave_plan::protocol::TransactionStatus;
use conclave_runtime::Instant;
use serde::{Deserialize, Serialize};

use super::{Blockage, Pid, survey};
use crate::Engine;

/// All waiters of an instance make do with one survey for this long.
const FRESHNESS: Duration = Duration::from_millis(200);

/// What one member knows.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Waits {
    /// The tokens of holds, and whose they are.
    holders: Vec<(u64, Pid)>,
    waiters: Vec<Waiter>,
    rows: Vec<(Pid, Pid)>,
}

#[derive(Serialize, Deserialize)]
struct Waiter {
    pid: Pid,
    /// Tells the session's waits apart.
    number: u64,
    blockage: Blockage,
    rivals: Vec<Pid>,
}

type Graph = BTreeMap<Pid, Waiter>;

/// The last survey, and when it was begun.
#[derive(Default)]
pub(super) struct LastSurvey(tokio::sync::Mutex<Option<(Instant, Arc<Graph>)>>);

/// One that the session which has found it is in.
#[derive(PartialEq)]
pub struct Cycle {
    waits: Vec<(Pid, u64)>,
    /// It is for this session to break it.
    pub is_mine: bool,
    /// The session waits only for its turn, so it can go first instead of failing.
    pub is_of_turns: bool,
}

impl Waits {
    pub(super) fn of(engine: &Engine) -> Self {
        let listed: Vec<_> = engine.sessions().listed.lock().by_pid.values().cloned().collect();
        let mut waits = Self { rows: engine.row_waits(), ..Self::default() };
        for activity in listed.iter().filter_map(Weak::upgrade) {
            let state = activity.state.lock();
            let (pid, number) = (state.pid, state.waits);
            if state.is_running || state.status != TransactionStatus::Idle {
                waits.holders.extend(state.hold.map(|token| (token, pid)));
            }
            if let Some(blockage @ (Blockage::Table(_) | Blockage::Advisory { .. })) =
                state.blockage
            {
                waits.waiters.push(Waiter { pid, number, blockage, rivals: state.rivals.clone() });
            }
        }
        waits
    }
}

fn connect(all: Vec<Waits>) -> Graph {
    let holders = BTreeMap::from_iter(all.iter().flat_map(|waits| waits.holders.iter().copied()));
    let mut graph = Graph::new();
    for &(pid, holder) in all.iter().flat_map(|waits| &waits.rows) {
        let new = || Waiter { pid, number: 0, blockage: Blockage::Row, rivals: Vec::new() };
        graph.entry(pid).or_insert_with(new).rivals.push(holder);
    }
    for mut waiter in all.into_iter().flat_map(|waits| waits.waiters) {
        if let Blockage::Table(token) = waiter.blockage {
            waiter.rivals = Vec::from_iter(holders.get(&token).copied());
        }
        graph.insert(waiter.pid, waiter);
    }
    graph
}

fn waits_for_turn(waiter: &Waiter) -> bool {
    waiter.blockage == Blockage::Advisory { is_for_turn: true }
}

fn cycle_in(graph: &Graph, me: Pid, is_mine: bool) -> Option<Cycle> {
    let is_of_turns = waits_for_turn(graph.get(&me)?);
    let leaves_it_to_me = |other: &&Waiter| {
        !is_mine
            || is_of_turns
            || other.blockage == Blockage::Row
            || (!waits_for_turn(other) && other.pid < me)
    };
    let (mut reached_from, mut next) = (BTreeMap::new(), VecDeque::from([me]));
    while let Some(pid) = next.pop_front() {
        for rival in graph[&pid].rivals.iter().filter(|&&rival| rival != pid) {
            if *rival == me {
                let path = std::iter::successors(Some(pid), |pid| reached_from.get(pid).copied());
                let waits = path.map(|pid| (pid, graph[&pid].number)).collect();
                return Some(Cycle { waits, is_mine, is_of_turns });
            }
            if graph.get(rival).filter(leaves_it_to_me).is_some()
                && let Entry::Vacant(new) = reached_from.entry(*rival)
            {
                new.insert(pid);
                next.push_back(*rival);
            }
        }
    }
    None
}

pub async fn find_cycle(engine: &Engine, me: Pid) -> Option<Cycle> {
    let asked_at = engine.runtime().now();
    let mut last = engine.sessions().last_survey.0.lock().await;
    let graph = match &*last {
        Some((begun, graph)) if *begun + FRESHNESS > asked_at => graph.clone(),
        _ => {
            let begun = engine.runtime().now();
            last.insert((begun, Arc::new(connect(survey::waits(engine).await)))).1.clone()
        }
    };
    drop(last);
    cycle_in(&graph, me, true).or_else(|| cycle_in(&graph, me, false))
}
