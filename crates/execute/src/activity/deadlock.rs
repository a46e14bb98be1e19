//! Finds cycles among the sessions that wait for rows, tables and advisory locks, on all instances.
//!
//! The members answer at different moments, so one survey may show a cycle that never was. It counts only
//! once the next ones show the very same waits. Each waiter looks for itself, and gives way only if it has the
//! highest rank in the cycle: first those who wait only for their turn, last those who wait for rows, and then by pid.
//! Of several cycles it follows that of the oldest waits, so one who keeps beginning anew cannot hide a lasting one.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use conclave_plan::protocol::TransactionStatus;
use conclave_runtime::Instant;
use conclave_transaction::LockKind;
use serde::{Deserialize, Serialize};

use super::{Blockage, Pid, survey};
use crate::Engine;

/// All waiters of an instance make do with one survey for this long.
const FRESHNESS: Duration = Duration::from_millis(200);

/// What one member knows.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Waits {
    /// The tokens of table locks, and whose they are.
    holders: Vec<(u64, Pid)>,
    waiters: Vec<Waiter>,
}

#[derive(Serialize, Deserialize)]
struct Waiter {
    pid: Pid,
    /// Tells the session's waits apart.
    number: u64,
    blockage: Blockage,
    rivals: Vec<Pid>,
    /// They are only waiting themselves.
    is_for_turn: bool,
    #[serde(skip)]
    place: Place,
    /// How many of this instance's earlier surveys in a row have shown this wait.
    #[serde(skip)]
    age: u64,
}

/// What members tell of each wait.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Place {
    is_at_origin: bool,
    /// The rivals that are in its way only with what they have at a hub.
    rivals_at_hubs: Vec<Pid>,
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
    /// It rests on a lock that a session has left at a hub, and whose release should be on its way.
    pub has_leftovers: bool,
}

impl Cycle {
    /// Whether only somebody's letting go will end it.
    pub fn is_true(&self) -> bool {
        !self.is_of_turns && !self.has_leftovers
    }
}

impl Waits {
    pub(super) fn of(engine: &Engine) -> Self {
        let listed: Vec<_> = engine.sessions().listed.lock().by_pid.values().cloned().collect();
        let at_master = engine.locks().waits().into_iter().map(|it| Waiter {
            pid: Pid::of(it.pid),
            number: it.request,
            blockage: Blockage::Lock(it.kind),
            rivals: it.rivals.into_iter().map(Pid::of).collect(),
            is_for_turn: it.is_for_turn,
            place: Place {
                is_at_origin: it.is_at_origin,
                rivals_at_hubs: it.rivals_at_hubs.into_iter().map(Pid::of).collect(),
            },
            age: 0,
        });
        let mut waits = Self { waiters: at_master.collect(), ..Self::default() };
        for activity in listed.iter().filter_map(Weak::upgrade) {
            let state = activity.state.lock();
            let (pid, number) = (state.pid, state.waits);
            if state.is_running || state.status != TransactionStatus::Idle {
                waits.holders.extend(state.table_lock.map(|token| (token, pid)));
            }
            if let Some(blockage @ Blockage::Table(_)) = state.blockage {
                let (rivals, is_for_turn, age) = Default::default();
                let place = Place { is_at_origin: true, ..Place::default() };
                waits.waiters.push(Waiter {
                    pid,
                    number,
                    blockage,
                    rivals,
                    is_for_turn,
                    place,
                    age,
                });
            }
        }
        waits
    }

    pub(super) fn take_places(&mut self) -> Vec<Place> {
        self.waiters.iter_mut().map(|it| std::mem::take(&mut it.place)).collect()
    }

    pub(super) fn with_places(mut self, places: Vec<Place>) -> Self {
        self.waiters.iter_mut().zip(places).for_each(|(waiter, place)| waiter.place = place);
        self
    }
}

fn connect(all: Vec<Waits>, earlier: Option<&Graph>) -> Graph {
    let holders = BTreeMap::from_iter(all.iter().flat_map(|waits| waits.holders.iter().copied()));
    let mut graph = Graph::new();
    for mut waiter in all.into_iter().flat_map(|waits| waits.waiters) {
        if let Blockage::Table(token) = waiter.blockage {
            waiter.rivals = Vec::from_iter(holders.get(&token).copied());
        }
        let same =
            earlier.and_then(|it| it.get(&waiter.pid)).filter(|it| it.number == waiter.number);
        waiter.age = same.map_or(0, |it| it.age + 1);
        graph.insert(waiter.pid, waiter);
    }
    graph
}

fn waits_for_row(waiter: &Waiter) -> bool {
    matches!(waiter.blockage, Blockage::Lock(LockKind::Row | LockKind::Key))
}

fn cycle_in(graph: &Graph, me: Pid, is_mine: bool, has_leftovers: bool) -> Option<Cycle> {
    let rank = |it: &Waiter| (it.is_for_turn, !waits_for_row(it), it.pid);
    let own @ (is_of_turns, ..) = rank(graph.get(&me)?);
    let leaves_it_to_me = |other: &&Waiter| !is_mine || is_of_turns || rank(other) < own;
    let (mut reached_from, mut next) = (BTreeMap::new(), BinaryHeap::from([(0, Reverse(0), me)]));
    while let Some((_, _, pid)) = next.pop() {
        let Waiter { rivals, place, .. } = &graph[&pid];
        let is_leftover = |rival| {
            place.rivals_at_hubs.contains(rival)
                && graph.get(rival).is_some_and(|it| it.place.is_at_origin)
        };
        for rival in
            rivals.iter().filter(|&rival| *rival != pid && (has_leftovers || !is_leftover(rival)))
        {
            if *rival == me {
                let path = std::iter::successors(Some(pid), |pid| reached_from.get(pid).copied());
                let waits = path.map(|pid| (pid, graph[&pid].number)).collect();
                return Some(Cycle { waits, is_mine, is_of_turns, has_leftovers });
            }
            if let Some(waiter) = graph.get(rival).filter(leaves_it_to_me)
                && let Entry::Vacant(new) = reached_from.entry(*rival)
            {
                new.insert(pid);
                next.push((waiter.age, Reverse(reached_from.len()), *rival));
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
            let graph = connect(survey::waits(engine).await, last.as_ref().map(|(_, it)| &**it));
            last.insert((begun, Arc::new(graph))).1.clone()
        }
    };
    drop(last);
    let find = |has_leftovers| {
        [true, false].into_iter().find_map(|is_mine| cycle_in(&graph, me, is_mine, has_leftovers))
    };
    find(false).or_else(|| find(true))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_keeps_its_bytes() {
        let place = Place { is_at_origin: true, rivals_at_hubs: vec![Pid(7)] };
        assert_eq!(conclave_types::codec::encode(&place), [1, 1, 14]);
    }
}
