//! The instances that carry out a check, and which of them gets the next request.
//!
//! Each takes as many at a time as it has threads to spare. One that payments pass through takes none while there is
//! another. What was given to one that is lost is given to the next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::{Runtime, Task, Watched};
use conclave_session::check::{Checkers, Failure, Findings, Opened, Opening, Part};
use conclave_types::{NodeId, codec};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use super::layers::{Capacity, Request, answer};
use crate::admin::{Error, Session};
use crate::{Deployment, Stack};

const POLL_PERIOD: Duration = Duration::from_secs(1);
/// An instance that is silent for so long counts as lost.
const POLL_PATIENCE: Duration = Duration::from_secs(15);
/// At the start, so that the first request does not go to a hub only since that has answered first.
const MUSTER_PATIENCE: Duration = Duration::from_millis(500);
/// For any instance to serve.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(60);
/// So many instances may be lost with one request.
const LOSSES_MAX: usize = 10;

/// Keeps what a request has opened.
type Held = Box<dyn Send>;

pub(super) struct Crew {
    runtime: Runtime,
    place: Place,
    stations: Watched<BTreeMap<NodeId, Station>>,
    /// Requests wait here in order, and only the first looks for an instance.
    queue: tokio::sync::Mutex<()>,
    idle: Mutex<BTreeMap<NodeId, Vec<Session>>>,
    _polls: Vec<Task<()>>,
}

enum Place {
    Here(Box<Stack>),
    Cluster(Arc<Deployment>),
}

/// One instance.
#[derive(Clone, Copy, Default)]
struct Station {
    /// Absent while it does not serve.
    capacity: Option<Capacity>,
    /// How often it has been found so.
    absences: u64,
    running: usize,
}

/// How many requests each instance may have now, and has.
fn loads(all: &BTreeMap<NodeId, Station>) -> impl Iterator<Item = (NodeId, usize, usize)> {
    let are_all_busy = all.values().filter_map(|it| it.capacity).all(|it| it.is_busy);
    all.iter().filter_map(move |(&node, station)| {
        let Capacity { tasks, is_busy } = station.capacity?;
        Some((node, if is_busy { usize::from(are_all_busy) } else { tasks }, station.running))
    })
}

/// One request's place at an instance.
struct Slot<'a>(&'a Crew, NodeId);

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.0.stations.update(|all| all.entry(self.1).or_default().running -= 1);
    }
}

impl Crew {
    fn new(runtime: &Runtime, place: Place) -> Self {
        let (stations, queue, idle, _polls) = Default::default();
        Self { runtime: runtime.clone(), place, stations, queue, idle, _polls }
    }

    pub fn here(stack: &Stack) -> Self {
        let capacity = Some(Capacity { tasks: stack.forest.check_tasks(), is_busy: false });
        let crew = Self::new(&stack.runtime, Place::Here(stack.clone().into()));
        crew.stations
            .set([(stack.membership.me().node, Station { capacity, ..Station::default() })].into());
        crew
    }

    pub async fn of_cluster(
        runtime: &Runtime,
        deployment: &Deployment,
        only: Option<NodeId>,
    ) -> Self {
        let deployment = Arc::new(deployment.clone());
        let mut crew = Self::new(runtime, Place::Cluster(deployment.clone()));
        let nodes = deployment.config.instances.iter().map(|it| it.id);
        for node in nodes.filter(|&node| only.is_none_or(|only| only == node)) {
            let polling = poll(runtime.clone(), deployment.clone(), node, crew.stations.clone());
            crew._polls.push(runtime.spawn_owned(polling));
        }
        let count = crew._polls.len();
        let heard = crew.stations.wait_for(|all| (all.len() == count).then_some(()));
        _ = runtime.timeout(MUSTER_PATIENCE, heard).await;
        crew
    }

    pub fn width(&self) -> usize {
        self.stations.read(|all| loads(all).map(|(_, most, _)| most).sum::<usize>()).max(1)
    }

    pub async fn ask<T: DeserializeOwned>(&self, request: Request) -> Result<T, Error> {
        self.ask_and_hold(request, false).await.map(|(answer, _)| answer)
    }

    async fn ask_and_hold<T: DeserializeOwned>(
        &self,
        request: Request,
        holds: bool,
    ) -> Result<(T, Option<Held>), Error> {
        let mut losses = 0;
        let (answer, held) = loop {
            let slot = self.take_slot().await?;
            match self.ask_at(slot.1, request.clone(), holds).await {
                Ok(answered) => break answered,
                Err(error) if losses == LOSSES_MAX => return Err(error),
                Err(_) => losses += 1,
            }
            self.runtime.probe("check: a request went to another instance");
            self.idle.lock().remove(&slot.1);
            // It is left alone until it answers its next poll.
            self.stations.update(|all| all.entry(slot.1).or_default().capacity = None);
        };
        Ok((codec::decode(&answer?).map_err(|error| Error::Unknown(error.to_string()))?, held))
    }

    async fn take_slot(&self) -> Result<Slot<'_>, Error> {
        let _first = self.queue.lock().await;
        let node = loop {
            let least_loaded = self.stations.wait_for(|all| {
                let free = loads(all).filter(|(_, most, running)| running < most);
                free.min_by_key(|&(_, _, running)| (running, self.runtime.random())).map(|it| it.0)
            });
            match self.runtime.timeout(OUTAGE_PATIENCE, least_loaded).await {
                Ok(node) => break node,
                Err(_) if self.stations.read(|all| loads(all).next().is_some()) => {}
                Err(_) => {
                    return Err(Error::Failed(
                        "no instance is serving; see `conclave status`".into(),
                    ));
                }
            }
        };
        self.stations.update(|all| all.entry(node).or_default().running += 1);
        Ok(Slot(self, node))
    }

    /// It fails only if the instance is lost.
    async fn ask_at(
        &self,
        node: NodeId,
        request: Request,
        holds: bool,
    ) -> Result<(Result<Vec<u8>, Error>, Option<Held>), Error> {
        let deployment = match &self.place {
            Place::Cluster(deployment) => deployment,
            Place::Here(stack) => {
                let stack = stack.clone();
                let answering = self.runtime.spawn_owned(async move {
                    let mut held = None;
                    (answer(&stack, request, &mut held).await, Some(Box::new(held) as Held))
                });
                let evicted = |_| (Err(Error::Unknown("the instance was evicted".into())), None);
                return Ok(answering.await.unwrap_or_else(evicted));
            }
        };
        let absences = self.stations.read(|all| all[&node].absences);
        let idle = self.idle.lock().get_mut(&node).and_then(Vec::pop);
        let asking = async {
            let mut session = match idle {
                Some(session) => session,
                None => Session::attach(&self.runtime, deployment, Some(node)).await?,
            };
            let answer = session.check_part(request, Duration::MAX).await?;
            if holds {
                return Ok((answer, Some(Box::new(session) as Held)));
            }
            self.idle.lock().entry(node).or_default().push(session);
            Ok((answer, None))
        };
        tokio::select! {
            biased;
            answered = asking => answered,
            () = self.stations.wait_for(|all| (all[&node].absences > absences).then_some(())) => {
                Err(Error::Unknown(format!("instance {node} does not answer")))
            }
        }
    }
}

/// Keeps the station of `node` up to date.
async fn poll(
    runtime: Runtime,
    deployment: Arc<Deployment>,
    node: NodeId,
    stations: Watched<BTreeMap<NodeId, Station>>,
) {
    let mut session = None;
    loop {
        if session.is_none() {
            session = Session::attach(&runtime, &deployment, Some(node)).await.ok();
        }
        let answer = match &mut session {
            Some(session) => session.check_part(Request::Capacity, POLL_PATIENCE).await.ok(),
            None => None,
        };
        let capacity = answer.and_then(|answer| codec::decode(&answer.ok()?).ok());
        session.take_if(|_| capacity.is_none());
        stations.update(|all| {
            let station = all.entry(node).or_default();
            station.capacity = capacity;
            station.absences += u64::from(capacity.is_none());
        });
        runtime.sleep(POLL_PERIOD).await;
    }
}

fn failure(error: Error) -> Failure {
    Failure::Other(error.to_string())
}

impl Checkers for Crew {
    type Held = Option<Held>;

    fn width(&self) -> usize {
        self.width()
    }

    async fn open(&self, opening: Opening) -> Result<Option<(Self::Held, Opened)>, Failure> {
        let asking = self.ask_and_hold::<Result<Option<Opened>, _>>(Request::Open(opening), true);
        let (opened, held) = asking.await.map_err(failure)?;
        opened.map(|opened| opened.map(|opened| (held, opened)))
    }

    async fn check(&self, part: Part) -> Result<Findings, Failure> {
        self.ask(Request::Part(part)).await.map_err(failure)?
    }
}
