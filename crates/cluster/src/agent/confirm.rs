//! "Am I still a member?", asked once for everyone who is waiting.
//!
//! A caller joins the next round to start. If the vote disks are near, one round is in flight at a time, so the
//! busier the node, the more callers share a round. If they are far, or a round takes long, the next starts
//! beside it, so that a caller waits for one round trip and not two (journal 930).
//!
//! Near disks cost a round more in processor time than in distance. So most rounds ask only the majority that has lately
//! answered first, and the others once that is late or refuses (journal 1041).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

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

/// After how long a round, or a question to one disk, no longer holds up the next.
const OVERLAP: Duration = Duration::from_millis(250);

/// The vote disks are far if no round has lately been quicker than this. Load makes most rounds slow, but not all.
const FAR: Duration = Duration::from_micros(400);
/// So many rounds may then be open without any being late.
const FAR_OPEN_MAX: usize = 8;
/// The quickest round is forgotten after between one and two times so many.
const ROUNDS_REMEMBERED: u64 = 4096;

/// One of so many rounds asks all vote disks, to see which are the quickest.
const FULL_ROUND_PERIOD: u64 = 64;
/// How long the quickest have before the others are asked too.
const HEAD_START: Duration = Duration::from_millis(1);

/// Rounds that follow each other so soon are those of clients that converse, and wait for every wake-up.
const CONVERSATION_GAP: Duration = Duration::from_millis(1);

/// The most rounds that are open, and the most questions that wait for one disk.
const OPEN_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct Rounds {
    next: Mutex<NextRound>,
    wanted: Notify,
    /// By the round's number, so that the end of one does not wake the callers of the next.
    progress: [Watched<Progress>; FAR_OPEN_MAX + 1],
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
        &self.progress[round as usize % self.progress.len()]
    }
}

impl Agent {
    pub(super) async fn run_confirmations(self: Arc<Self>) {
        let mut canvass = Canvass {
            agent: &self,
            epoch: Epoch(0),
            voters: BTreeMap::new(),
            answers: FuturesUnordered::new(),
            distance: Distance::default(),
            quickest: Vec::new(),
        };
        // The rounds that have not passed, oldest first, each with the time that it began.
        let mut open = VecDeque::new();
        loop {
            if open.is_empty() {
                self.rounds.wanted.notified().await;
                let since_last = self.workers.now() - *self.rounds.confirmed_at.lock();
                if since_last < CONVERSATION_GAP && !canvass.distance.is_far() {
                    self.workers.hurry();
                }
                // Tasks that are ready to run may be about to ask too.
                self.workers.yield_now().await;
                open.push_back((self.rounds.start_next(), self.workers.now()));
            }
            let ((round, began), (latest, latest_began)) = (open[0], open[open.len() - 1]);
            if canvass.distance.is_far() || self.workers.now() - began >= HEAD_START {
                canvass.quickest.clear();
            }
            if !canvass.has_passed(round) && !self.workers.planted(Bug("ConfirmWithoutAsking")) {
                if canvass.distance.is_far() && open.len() < FAR_OPEN_MAX {
                    tokio::select! {
                        biased;
                        () = canvass.pursue(latest) => {}
                        () = self.rounds.wanted.notified() => {
                            self.workers.yield_now().await;
                            open.push_back((self.rounds.start_next(), self.workers.now()));
                        }
                    }
                    continue;
                }
                canvass.pursue(latest).await;
                let may_overlap =
                    self.workers.now() - latest_began >= OVERLAP && open.len() < OPEN_MAX;
                if may_overlap && self.rounds.wanted.notified().now_or_never().is_some() {
                    open.push_back((self.rounds.start_next(), self.workers.now()));
                }
                continue;
            }
            open.pop_front();
            self.rounds.progress_of(round).update(|progress| {
                assert!(progress.passed <= round, "invariant 3: no round passes before it is run");
                progress.passed = round + 1;
            });
            *self.rounds.confirmed_at.lock() = began;
            canvass.distance.note(round, self.workers.now() - began);
            canvass.choose_quickest(round);
        }
    }
}

/// How long the quickest round has taken, in this span of rounds and in the last. Only speed rests on it.
#[derive(Default)]
struct Distance([Duration; 2]);

impl Distance {
    fn note(&mut self, round: u64, took: Duration) {
        let [this, last] = self.0;
        self.0 = match round {
            0 => [took; 2],
            _ if round.is_multiple_of(ROUNDS_REMEMBERED) => [took, this],
            _ => [took.min(this), last],
        };
    }

    fn is_far(&self) -> bool {
        self.0[0].min(self.0[1]) >= FAR
    }
}

struct Canvass<'a> {
    agent: &'a Agent,
    /// That of the record which `voters` follows.
    epoch: Epoch,
    /// By disk, and by whether the connection is a detour.
    voters: BTreeMap<(DiskId, bool), Voter>,
    answers: FuturesUnordered<BoxFuture<'static, Answer>>,
    distance: Distance,
    /// Unless there are none, only these are asked.
    quickest: Vec<DiskId>,
}

/// A connection of its own, since the heartbeats' must stay idle enough to be prompt.
struct Voter {
    endpoint: Endpoint,
    client: ControlClient,
    /// How many questions it has yet to answer. They are few, so that a slow disk builds no backlog.
    questions: usize,
    /// The round and the time of the last.
    asked: (u64, Instant),
    /// After a failure it is left alone for a moment.
    rests_until: Instant,
    /// The last round in which it admitted this member, and the epoch that it then held.
    admitted: Option<(u64, Epoch)>,
}

impl Voter {
    fn new(agent: &Agent, endpoint: Endpoint, is_detour: bool) -> Self {
        let (client, now) = (agent.extra_client(endpoint.clone(), is_detour), agent.workers.now());
        Self { endpoint, client, questions: 0, asked: (0, now), rests_until: now, admitted: None }
    }
}

struct Answer {
    voter: (DiskId, bool),
    round: u64,
    confirmation: Option<Confirmation>,
}

impl Canvass<'_> {
    /// A question of a later round was asked later still, so its answer counts as well.
    fn has_passed(&self, round: u64) -> bool {
        let record = self.agent.record.get().expect("a member has a record");
        // A later epoch than we know of may have other vote disks, so it proves nothing.
        let admits = |disk| {
            let mut admitted =
                self.voters.range((disk, false)..=(disk, true)).filter_map(|it| it.1.admitted);
            admitted.any(|(when, epoch)| when >= round && epoch <= record.epoch())
        };
        record.holds_on_vote_majority(admits)
    }

    /// Must follow the passing of `round`.
    fn choose_quickest(&mut self, round: u64) {
        if round.is_multiple_of(FULL_ROUND_PERIOD) {
            self.quickest.clear();
        } else if self.quickest.is_empty() {
            let has_admitted =
                |voter: &Voter| voter.admitted.is_some_and(|(when, _)| when >= round);
            self.quickest
                .extend(self.voters.iter().filter(|it| has_admitted(it.1)).map(|it| it.0.0));
        }
    }

    /// Asks whoever is yet to be asked in `round`, and waits a moment for one answer.
    async fn pursue(&mut self, round: u64) {
        let agent = self.agent;
        let (member, _) = agent.admission.get().expect("only a member asks");
        self.ask(&agent.record.get().expect("a member has a record"), *member, round);
        let pause =
            if self.quickest.is_empty() { agent.settings().hurried_period } else { HEAD_START };
        match agent.workers.timeout(pause, self.answers.next()).await {
            Ok(Some(answer)) => self.take(answer),
            Ok(None) => agent.workers.sleep(pause).await,
            Err(_) => {}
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
            self.quickest.clear();
        }
        let is_asked = |disk: &DiskId| self.quickest.is_empty() || self.quickest.contains(disk);
        for disk in record.view.vote_disks().filter(is_asked) {
            let is_detour = agent.takes_detour(disk);
            let connect = || Voter::new(agent, agent.endpoint(disk, Some(&record.view)), is_detour);
            let voter = self.voters.entry((disk, is_detour)).or_insert_with(connect);
            let has_answered = voter.admitted.is_some_and(|(when, _)| when == round);
            let is_due = now - voter.asked.1 >= OVERLAP
                || (self.distance.is_far() && voter.questions < FAR_OPEN_MAX);
            let may_overlap = voter.asked.0 < round && is_due;
            let is_free = voter.questions == 0 || may_overlap && voter.questions < OPEN_MAX;
            if !has_answered && is_free && agent.workers.now() >= voter.rests_until {
                (voter.questions, voter.asked) = (voter.questions + 1, (round, now));
                let answer = move |it: Result<_, _>| Answer {
                    voter: (disk, is_detour),
                    round,
                    confirmation: it.ok(),
                };
                self.answers.push(voter.client.confirm(member).map(answer).boxed());
            }
        }
    }

    fn take(&mut self, answer: Answer) {
        let Some(voter) = self.voters.get_mut(&answer.voter) else { return };
        voter.questions = voter.questions.saturating_sub(1);
        match answer.confirmation {
            Some(Confirmation { epoch: Some(epoch), open: true, admitted: true }) => {
                voter.admitted = voter.admitted.max(Some((answer.round, epoch)));
            }
            // A denial is not final: the disk may be behind. The heartbeats will bring the truth.
            _ => {
                self.quickest.clear();
                voter.rests_until = self.agent.workers.now() + self.agent.settings().hurried_period
            }
        }
    }
}
