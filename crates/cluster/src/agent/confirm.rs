//! "Am I still a member?", asked once for everyone who is waiting.
//!
//! One round to the vote disks is in flight at a time. A caller joins the next one to start, so the
//! busier the node, the more callers share a round.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_disk::{Confirmation, ControlClient, Endpoint};
use conclave_runtime::{Bug, Instant, Watched};
use conclave_types::{DiskId, Epoch, Member};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Agent;
use crate::Evicted;
use crate::record::Record;

#[derive(Default)]
pub(crate) struct Rounds {
    next: Mutex<NextRound>,
    wanted: Notify,
    /// For even and for odd rounds, so that the end of one does not wake the callers of the next.
    progress: [Watched<Progress>; 2],
    /// When the last round that succeeded began.
    pub(super) confirmed_at: Mutex<Instant>,
}

#[derive(Default)]
struct NextRound {
    number: u64,
    is_wanted: bool,
}

#[derive(Default)]
struct Progress {
    /// Every round below this has succeeded.
    passed: u64,
    ended: bool,
}

impl Rounds {
    /// Asks for a round that starts after this call, and returns its number.
    pub fn request(&self) -> u64 {
        let mut next = self.next.lock();
        if !std::mem::replace(&mut next.is_wanted, true) {
            self.wanted.notify_one();
        }
        next.number
    }

    pub async fn outcome(&self, round: u64) -> Result<(), Evicted> {
        let outcome = |progress: &Progress| match progress.ended {
            true => Some(Err(Evicted)),
            false => (progress.passed > round).then_some(Ok(())),
        };
        self.progress_of(round).wait_for(outcome).await
    }

    pub(super) fn end(&self) {
        self.progress.iter().for_each(|progress| progress.update(|it| it.ended = true));
    }

    fn start_next(&self) -> u64 {
        let mut next = self.next.lock();
        let round = next.number;
        *next = NextRound { number: round + 1, is_wanted: false };
        round
    }

    fn progress_of(&self, round: u64) -> &Watched<Progress> {
        &self.progress[(round % 2) as usize]
    }
}

impl Agent {
    pub(super) async fn run_confirmations(self: Arc<Self>) {
        let mut canvass = Canvass {
            agent: &self,
            epoch: Epoch(0),
            voters: BTreeMap::new(),
            answers: FuturesUnordered::new(),
        };
        loop {
            self.rounds.wanted.notified().await;
            // Tasks that are ready to run may be about to ask too.
            self.workers.yield_now().await;
            let round = self.rounds.start_next();
            let began = self.workers.now();
            if !self.workers.planted(Bug::ConfirmWithoutAsking) {
                canvass.run(round).await;
            }
            self.rounds.progress_of(round).update(|progress| {
                assert!(progress.passed <= round, "invariant 3: no round passes before it is run");
                progress.passed = round + 1;
            });
            *self.rounds.confirmed_at.lock() = began;
        }
    }
}

struct Canvass<'a> {
    agent: &'a Agent,
    /// That of the record which `voters` follows.
    epoch: Epoch,
    voters: BTreeMap<DiskId, Voter>,
    answers: FuturesUnordered<BoxFuture<'static, Answer>>,
}

/// A connection of its own, since the heartbeats' must stay idle enough to be prompt.
struct Voter {
    endpoint: Endpoint,
    client: ControlClient,
    /// It has at most one question at a time, so that a slow disk builds no backlog.
    is_asked: bool,
    /// After a failure it is left alone for a moment.
    rests_until: Instant,
    /// The last round in which it admitted this member, and the epoch that it then held.
    admitted: Option<(u64, Epoch)>,
}

struct Answer {
    disk: DiskId,
    round: u64,
    confirmation: Option<Confirmation>,
}

impl Canvass<'_> {
    async fn run(&mut self, round: u64) {
        let agent = self.agent;
        let (member, _) = agent.admission.get().expect("only a member asks");
        loop {
            let record = agent.record.get().expect("a member has a record");
            // A later epoch than we know of may have other vote disks, so it proves nothing.
            let admits = |disk| {
                let admitted = self.voters.get(&disk).and_then(|voter| voter.admitted);
                admitted.is_some_and(|(when, epoch)| when == round && epoch <= record.epoch())
            };
            if record.holds_on_vote_majority(admits) {
                return;
            }
            self.ask(&record, *member, round);
            let pause = agent.settings().hurried_period;
            match agent.workers.timeout(pause, self.answers.next()).await {
                Ok(Some(answer)) => self.take(answer),
                Ok(None) => agent.workers.sleep(pause).await,
                Err(_) => {}
            }
        }
    }

    fn ask(&mut self, record: &Record, member: Member, round: u64) {
        let (agent, now) = (self.agent, self.agent.workers.now());
        if std::mem::replace(&mut self.epoch, record.epoch()) != record.epoch() {
            let view = &record.view;
            let is_current = |voter: &Voter| {
                view.vote_disks().any(|disk| voter.endpoint == agent.endpoint(disk, Some(view)))
            };
            self.voters.retain(|_, voter| is_current(voter));
        }
        for disk in record.view.vote_disks() {
            let voter = self.voters.entry(disk).or_insert_with(|| {
                let endpoint = agent.endpoint(disk, Some(&record.view));
                let (credentials, settings) = (&agent.config.credentials, &agent.settings().disk);
                let client =
                    ControlClient::new(&agent.workers, credentials, endpoint.clone(), settings);
                Voter { endpoint, client, is_asked: false, rests_until: now, admitted: None }
            });
            let has_answered = voter.admitted.is_some_and(|(when, _)| when == round);
            if !has_answered && !voter.is_asked && now >= voter.rests_until {
                voter.is_asked = true;
                let answer = move |it: Result<_, _>| Answer { disk, round, confirmation: it.ok() };
                self.answers.push(voter.client.confirm(member).map(answer).boxed());
            }
        }
    }

    fn take(&mut self, answer: Answer) {
        let Some(voter) = self.voters.get_mut(&answer.disk) else { return };
        voter.is_asked = false;
        match answer.confirmation {
            Some(Confirmation { epoch: Some(epoch), open: true, admitted: true }) => {
                voter.admitted = Some((answer.round, epoch));
            }
            // A denial is not final: the disk may be behind. The heartbeats will bring the truth.
            _ => {
                voter.rests_until = self.agent.workers.now() + self.agent.settings().hurried_period
            }
        }
    }
}
