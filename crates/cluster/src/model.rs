//! An exhaustive check of the epoch and fencing protocol, for two nodes and a few disks.
//!
//! Each node takes the other for dead, always and wrongly, and tries to evict it, or to found the
//! cluster anew once it has been evicted itself. Verdicts, electorates, ballots, registers and the
//! rules for fencing and settling are the production code. The model supplies the disks, and every
//! order in which single requests can reach them. A node may stop for ever between any two, give
//! up a ballot, or finish the other's fence. Disks restart, and one may come back blank or old.
//!
//! With five voters and two moves of the votes there are too many states, and paths are drawn at random.
//!
//! Not modelled: a request that arrives after its own ballot was given up, and the draining of
//! writes inside a disk. The simulator covers both.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::iter::successors;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use conclave_disk::{Ballot, BootId, Register, Stamp};
use conclave_types::{DiskId, Epoch, Member};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::ballot::{Electorate, Proposal, Tally};
use crate::evidence::{DiskEvidence, Evidence};
use crate::fence::stamp_of;
use crate::record::{Record, Token};
use crate::{Change, Settings, fixture, verdict};

#[derive(Clone, Copy)]
struct Scenario {
    disks: u16,
    last_epoch: u64,
    /// In all, by both nodes.
    ballots: u8,
    restart: Restart,
    /// Whether the restart may bring one disk back blank, or as it was at the start.
    forgets: bool,
    /// Whether a judge may find one disk unreachable.
    hides: bool,
    /// The first so many disks vote at the start.
    voters: u16,
    /// The disks to which a node may move the votes in epoch 2, and in each that follows at once.
    moves: &'static [&'static [u16]],
    /// The disk that restarts alone, or forgets. Unless votes move, the vote disks are all alike.
    victim: DiskId,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Restart {
    Never,
    OneDisk,
    EveryDisk,
}

/// A simpler protocol, to show that the check can fail and why the real one is as it is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Flaw {
    AnyMajorityVotes,
    OnlyVoteDisksAreFenced,
    VerdictIsNotRechecked,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    disks: Vec<Disk>,
    nodes: [Node; 2],
    ballots_used: u8,
    has_restarted: bool,
    /// The rest is for the properties alone.
    decided: BTreeMap<Epoch, Shared<Record>>,
    has_two_records: bool,
    published: Epoch,
    /// A disk that lost an epoch that had been published, in the boot that it came back with.
    rolled_back: Option<DiskId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    boot: u64,
    open: bool,
    record: Option<Shared<Record>>,
    register: Register,
    recorded: Stamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    known: Shared<Record>,
    round: u64,
    recorded: Stamp,
    task: Task,
    /// The disks that have answered the task's current request.
    answered: Answered,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Task {
    Idle,
    Prepare(Proposal, Shared<(Record, DiskEvidence)>),
    Accept(Proposal, Bytes),
    Fence,
    Settle,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Judge { node: usize, hidden: Option<DiskId> },
    MoveVotes { node: usize },
    Request { node: usize, disk: DiskId },
    Read { node: usize, disk: DiskId },
    Restart { only: Option<DiskId>, forgets: Option<(DiskId, Image)> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Image {
    Blank,
    Initial,
}

/// A set of disks, one bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Answered(u8);

impl Answered {
    fn has(self, disk: DiskId) -> bool {
        self.0 >> disk.0 & 1 == 1
    }
}

/// A large value that many states hold, hashed once for all of them.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Shared<T>(u64, Arc<T>);

impl<T: Hash> Shared<T> {
    fn new(value: T) -> Self {
        Self(BuildHasherDefault::<DefaultHasher>::default().hash_one(&value), Arc::new(value))
    }
}

impl<T> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.hash(hasher);
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.1
    }
}

impl Disk {
    fn epoch(&self) -> Option<Epoch> {
        self.record.as_ref().map(|record| record.epoch())
    }

    fn takes_writes_of(&self, member: Member) -> bool {
        self.open && self.record.as_ref().is_some_and(|record| record.view.contains(member))
    }
}

impl Node {
    fn begin(&mut self, task: Task) {
        (self.task, self.answered) = (task, Answered::default());
    }

    /// Like the real service, a node takes up the fence of any record that it learns.
    fn learn(&mut self, record: Shared<Record>) -> Option<()> {
        (record.epoch() > self.known.epoch()).then(|| {
            (self.known, self.round) = (record, 0);
            self.begin(Task::Fence);
        })
    }
}

impl State {
    fn disk(&self, id: DiskId) -> &Disk {
        &self.disks[usize::from(id.0) - 1]
    }

    fn view(&self) -> &crate::View {
        &self.decided[&self.published].view
    }

    /// Each member that the published view has evicted, with a record that it may still believe.
    fn evicted(&self) -> impl Iterator<Item = (Member, &Record)> {
        let earlier = self.decided.range(..self.published).map(|(_, record)| &**record);
        let members =
            earlier.flat_map(|record| record.view.members.iter().map(move |&it| (it, record)));
        members.filter(|&(member, _)| !self.view().contains(member))
    }

    fn publish_what_is_settled(&mut self) {
        let is_settled = |record: &&Shared<Record>| record.is_settled(|id| self.disk(id).recorded);
        let settled = self.decided.values().filter(is_settled).map(|record| record.epoch()).max();
        self.published = self.published.max(settled.unwrap_or_default());
    }

    fn decide(&mut self, node: usize, value: &[u8]) {
        let record = Shared::new(Record::decode(value).unwrap());
        let first = self.decided.entry(record.epoch()).or_insert(record.clone());
        self.has_two_records |= *first != record;
        self.nodes[node].learn(record);
    }
}

impl Scenario {
    fn disk_ids(&self) -> impl Iterator<Item = DiskId> + use<> {
        (1..=self.disks).map(DiskId)
    }

    fn initial_disk(&self) -> Disk {
        let all: Vec<u16> = (1..=self.disks).collect();
        let mut record = fixture::first_record(2, self.disks, &[&all]);
        record.view.disks.iter_mut().for_each(|(id, disk)| disk.vote = id.0 <= self.voters);
        record.view.found_vote_slots();
        let record = Some(Shared::new(record));
        Disk { open: true, record, recorded: stamp_of(Epoch(1)), ..Disk::default() }
    }

    /// What the node sees now. It has heard every disk but `hidden`, and adopted their records; the
    /// stamps that they have recorded it may have read long ago.
    fn look(&self, state: &State, node: usize, hidden: Option<DiskId>) -> Option<DiskEvidence> {
        let node = &state.nodes[node];
        let seen = self.disk_ids().map(|id| (Some(id) != hidden).then(|| state.disk(id)));
        let seen: Vec<_> = seen.collect();
        if seen.iter().flatten().any(|disk| disk.epoch() > Some(node.known.epoch())) {
            return None;
        }
        let show =
            |disk: &Disk| fixture::shown(disk.boot, stamp_of(disk.epoch().unwrap_or_default()));
        let evidence = fixture::disk_evidence(seen.into_iter().map(|disk| disk.map(show)));
        Some(DiskEvidence { recorded: node.recorded, ..evidence })
    }

    fn judge(&self, state: &mut State, node: usize, hidden: Option<DiskId>) -> Option<()> {
        let (disks, base) = (self.look(state, node, hidden)?, &state.nodes[node].known);
        let (number, me) = (node as u16 + 1, Token(node as u64 + 1));
        let own = base.admitted().find(|member_info| member_info.token == me).cloned();
        let own = own.unwrap_or_else(|| fixture::member_info(base, number));
        let others = base
            .admitted()
            .filter(|member_info| member_info.token != me)
            .cloned()
            .map(fixture::unheard);
        let nodes = others.chain([fixture::healthy(own, BTreeMap::new(), &disks)]).collect();
        let hindsight = || fixture::hindsight(state.nodes[node].recorded);
        let evidence = Evidence {
            me,
            nodes,
            disks,
            expected_nodes: 1,
            alert_for: Default::default(),
            ignores_zones: false,
        };
        let draft = verdict::judge(base, &evidence, &Settings::default(), hindsight)?.record;
        self.propose(state, node, draft, evidence.disks)
    }

    fn move_votes(&self, state: &mut State, node: usize) -> Option<()> {
        let (evidence, base) = (self.look(state, node, None)?, &state.nodes[node].known);
        // Like the real service, a member changes only an epoch that it has seen settled.
        let is_member = base.member_with(Token(node as u64 + 1)).is_some();
        (is_member && state.published >= base.epoch()).then_some(())?;
        let mut draft = base.successor(&fixture::hindsight(stamp_of(base.epoch())));
        let votes =
            self.moves.get(base.epoch().0 as usize - 1)?.iter().copied().map(DiskId).collect();
        Change::SetVoteDisks(votes).apply(&mut draft, &evidence).ok()?;
        self.propose(state, node, draft, evidence)
    }

    fn propose(
        &self,
        state: &mut State,
        index: usize,
        draft: Record,
        evidence: DiskEvidence,
    ) -> Option<()> {
        let node = &mut state.nodes[index];
        draft.assert_follows(&node.known);
        let view = &node.known.view;
        let electorate = if self.flaw == Some(Flaw::AnyMajorityVotes) {
            let voters = view.vote_disks().filter_map(|id| Some((id, evidence.present(id)?.boot)));
            Electorate { voters: voters.collect(), needed: view.vote_majority() }
        } else {
            Electorate::choose(view, &evidence, &Settings::default())?
        };
        node.round += 1;
        state.ballots_used += 1;
        let ballot = Ballot { epoch: draft.epoch(), round: node.round, proposer: index as u64 };
        node.begin(Task::Prepare(
            Proposal::new(ballot, electorate),
            Shared::new((draft, evidence)),
        ));
        Some(())
    }

    /// Carries out the node's current request on one disk. One that fails changes nothing, so it is
    /// left out: the node can move on at any time anyway.
    fn request(&self, state: &mut State, index: usize, id: DiskId) -> Option<()> {
        let (node, disk) = (&mut state.nodes[index], &mut state.disks[usize::from(id.0) - 1]);
        node.answered.0 |= 1 << id.0;
        let (voter, known, fenced) = ((id, BootId(disk.boot)), node.known.clone(), disk.epoch());
        match &mut node.task {
            Task::Idle => return None,
            Task::Prepare(proposal, plan) => {
                proposal.electorate.voters.contains(&voter).then_some(())?;
                disk.register.prepare(fenced, proposal.ballot, known.encode()).then_some(())?;
                node.recorded = node.recorded.max(disk.recorded);
                if proposal.on_promise(Some((&disk.register, disk.recorded))) == Tally::Passed {
                    let (draft, evidence) = &**plan;
                    let unchecked =
                        || (self.flaw == Some(Flaw::VerdictIsNotRechecked)).then(|| draft.encode());
                    let value = proposal.value(&known, draft, evidence).or_else(unchecked);
                    let next =
                        value.map_or(Task::Idle, |value| Task::Accept(proposal.clone(), value));
                    node.begin(next);
                }
            }
            Task::Accept(proposal, value) => {
                proposal.electorate.voters.contains(&voter).then_some(())?;
                disk.register.accept(fenced, proposal.ballot, value.clone()).then_some(())?;
                if proposal.on_acceptance(true) == Tally::Passed {
                    let value = value.clone();
                    state.decide(index, &value);
                }
            }
            Task::Fence => self.fence(node, id, disk)?,
            Task::Settle => {
                let entry = known.view.disks.get(&id)?;
                (entry.vote && entry.boot == voter.1).then_some(())?;
                disk.recorded = disk.recorded.max(stamp_of(known.epoch()));
                if known.holds_on_vote_majority(|id| node.answered.has(id)) {
                    node.begin(Task::Idle);
                }
                state.publish_what_is_settled();
            }
        }
        Some(())
    }

    fn fence(&self, node: &mut Node, id: DiskId, disk: &mut Disk) -> Option<()> {
        let record = &node.known;
        let target = record.fence_targets().find(|it| it.disk == id && it.boot.0 == disk.boot)?;
        (disk.epoch() < Some(record.epoch()) || disk.record.as_ref() == Some(record))
            .then_some(())?;
        (disk.record, disk.open) = (Some(record.clone()), disk.open || target.open);
        let acknowledged = |id| node.answered.has(id);
        let is_fenced = match self.flaw {
            Some(Flaw::OnlyVoteDisksAreFenced) => record.holds_on_vote_majority(acknowledged),
            _ => record.is_fenced(acknowledged),
        };
        if is_fenced {
            node.begin(Task::Settle);
        }
        Some(())
    }

    fn restart(&self, state: &mut State, only: Option<DiskId>, forgets: Option<(DiskId, Image)>) {
        state.has_restarted = true;
        if let Some((id, image)) = forgets {
            let old = if image == Image::Blank { Disk::default() } else { self.initial_disk() };
            let was_in_group = state.view().disks[&id].in_group();
            state.rolled_back = (was_in_group && old.epoch() < Some(state.published)).then_some(id);
            state.disks[usize::from(id.0) - 1] = old;
        }
        for (id, disk) in self.disk_ids().zip(&mut state.disks) {
            if only.is_none_or(|only| only == id) {
                (disk.boot, disk.open) = (1, false);
            }
        }
    }

    fn restarts(&self) -> impl Iterator<Item = Action> {
        let only = (self.restart == Restart::OneDisk).then_some(self.victim);
        let images = [Image::Blank, Image::Initial].into_iter().filter(|_| self.forgets);
        let losses = images.map(|image| Some((self.victim, image))).chain([None]);
        losses.map(move |forgets| Action::Restart { only, forgets })
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let disk = self.initial_disk();
        let known = disk.record.clone().unwrap();
        let (recorded, answered) = Default::default();
        let node = Node { known: known.clone(), round: 0, recorded, task: Task::Idle, answered };
        vec![State {
            disks: vec![disk; self.disks.into()],
            nodes: [node.clone(), node],
            ballots_used: 0,
            has_restarted: false,
            decided: [(Epoch(1), known)].into(),
            has_two_records: false,
            published: Epoch(1),
            rolled_back: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (node, Node { known, task, answered, .. }) in state.nodes.iter().enumerate() {
            let unasked =
                self.disk_ids().filter(|&disk| *task != Task::Idle && !answered.has(disk));
            actions.extend(unasked.map(|disk| Action::Request { node, disk }));
            let has_news = |disk: &Disk| {
                disk.epoch() > Some(known.epoch())
                    || disk.register.promised.epoch > known.epoch().next()
            };
            let ahead = self.disk_ids().filter(|&disk| has_news(state.disk(disk)));
            actions.extend(ahead.map(|disk| Action::Read { node, disk }));
            if state.ballots_used < self.ballots && known.epoch().0 < self.last_epoch {
                let hidden = self.disk_ids().filter(|_| self.hides).map(Some).chain([None]);
                actions.extend(hidden.map(|hidden| Action::Judge { node, hidden }));
                actions.extend(self.moves.first().map(|_| Action::MoveVotes { node }));
            }
        }
        if self.restart != Restart::Never && !state.has_restarted {
            actions.extend(self.restarts());
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Judge { node, hidden } => self.judge(&mut state, node, hidden)?,
            Action::MoveVotes { node } => self.move_votes(&mut state, node)?,
            Action::Request { node, disk } => self.request(&mut state, node, disk)?,
            Action::Read { node, disk } => {
                let disk = before.disk(disk);
                let base = Record::decode(&disk.register.base).ok().map(Shared::new);
                let records = base.into_iter().chain(disk.record.clone());
                state.nodes[node].learn(records.max_by_key(|record| record.epoch())?)?;
            }
            Action::Restart { only, forgets } => self.restart(&mut state, only, forgets),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_RECORD, |_, state: &State| !state.has_two_records),
            Property::always(NO_WRITE, |_, state: &State| {
                let writable = |member| {
                    state.view().group().any(|(id, _)| state.disk(id).takes_writes_of(member))
                };
                !state.evicted().any(|(member, _)| writable(member))
            }),
            Property::always(NO_CONFIRMATION, |_, state: &State| {
                !state.evicted().any(|(member, record)| {
                    let admits = |disk: &Disk| {
                        disk.takes_writes_of(member) && disk.epoch() <= Some(record.epoch())
                    };
                    record.holds_on_vote_majority(|id| admits(state.disk(id)))
                })
            }),
            Property::always(NO_OLD_DISK, |_, state: &State| {
                let view = state.view();
                state
                    .rolled_back
                    .is_none_or(|id| !view.is_online(id) || view.disks[&id].boot == BootId(0))
            }),
            Property::sometimes(PROGRESS, |scenario: &Self, state: &State| {
                state.published.0 == scenario.last_epoch
            }),
        ]
    }
}

const ONE_RECORD: &str = "one record for each epoch";
const NO_WRITE: &str = "no write after an eviction";
const NO_CONFIRMATION: &str = "no confirmation after an eviction";
const NO_OLD_DISK: &str = "no rolled-back disk online";
const PROGRESS: &str = "the last epoch is published";

const BASIC: Scenario = Scenario {
    disks: 3,
    last_epoch: 2,
    ballots: 2,
    restart: Restart::Never,
    forgets: false,
    hides: false,
    voters: 3,
    moves: &[],
    victim: DiskId(1),
    flaw: None,
};

/// Every mix of faults that the service claims to survive.
const SURVIVED: [Scenario; 4] = [
    Scenario { hides: true, ..BASIC },
    Scenario { restart: Restart::OneDisk, forgets: true, ..BASIC },
    Scenario { restart: Restart::EveryDisk, forgets: true, ..BASIC },
    Scenario { restart: Restart::EveryDisk, hides: true, ..BASIC },
];

const WALKS: u64 = 5000;

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, |count| count.get().min(8))
}

fn holds(scenario: Scenario) {
    let checker = scenario.checker().threads(threads()).spawn_dfs().join();
    checker.assert_properties();
    println!("{} distinct states", checker.unique_state_count());
}

/// Takes random paths through a scenario that is too large to exhaust. Returns a property that fails.
fn walk(scenario: Scenario) -> Option<&'static str> {
    let mut properties = scenario.properties();
    properties.retain(|it| it.name != PROGRESS);
    let last_votes = scenario.moves.last().expect("votes move").iter().copied().map(DiskId);
    let mut arrivals = 0;
    for seed in 0..WALKS {
        let states = successors(scenario.init_states().pop(), |it| step(&scenario, it, seed));
        let mut has_arrived = false;
        for state in states {
            if let Some(broken) = properties.iter().find(|it| !(it.condition)(&scenario, &state)) {
                println!("{:?} fails on walk {seed}", broken.name);
                return Some(broken.name);
            }
            has_arrived |= state.published.0 == scenario.last_epoch
                && state.view().vote_disks().eq(last_votes.clone());
        }
        arrivals += u64::from(has_arrived);
    }
    println!("{arrivals} walks made every move and went on to the last epoch");
    assert!(arrivals > 0);
    None
}

/// Mostly a request, or else no ballot would ever end.
fn step(scenario: &Scenario, state: &State, seed: u64) -> Option<State> {
    let mut actions = Vec::new();
    scenario.actions(state, &mut actions);
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let place = hasher.hash_one((state, seed));
    let turn = |(index, action): &(usize, Action)| {
        let rarity = match action {
            Action::Request { .. } | Action::Read { .. } => 1,
            Action::MoveVotes { .. } => 10,
            Action::Judge { .. } | Action::Restart { .. } => 100,
        };
        (hasher.hash_one((place, index)) >> 8) * rarity
    };
    let mut actions = Vec::from_iter(actions.into_iter().enumerate());
    actions.sort_by_cached_key(turn);
    actions.into_iter().find_map(|(_, action)| scenario.next_state(state, action))
}

fn breaks(scenario: Scenario, property: &'static str) {
    let checker = scenario.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
    let path = checker.threads(threads()).spawn_dfs().join().assert_any_discovery(property);
    println!("{property:?} fails after {:?}", path.into_actions());
}

#[test]
fn two_ballots_for_one_epoch() {
    SURVIVED.into_iter().for_each(holds);
}

#[test]
#[ignore = "takes minutes"]
fn three_ballots_for_one_epoch() {
    SURVIVED.into_iter().for_each(|scenario| holds(Scenario { ballots: 3, ..scenario }));
}

#[test]
#[ignore = "takes minutes"]
fn two_epochs_in_a_row() {
    SURVIVED.into_iter().for_each(|scenario| holds(Scenario { last_epoch: 3, ..scenario }));
    holds(Scenario { disks: 4, last_epoch: 3, moves: &[&[4]], hides: true, ..BASIC });
}

/// Disk 4 takes the vote of disk 1, and the new voters decide an epoch. Meanwhile a disk cannot be
/// reached, or the leaving, a staying or the new voter forgets.
#[test]
#[ignore = "takes minutes"]
fn a_vote_disk_is_replaced() {
    let replacing = Scenario { disks: 4, last_epoch: 3, moves: &[&[2, 3, 4]], ..BASIC };
    holds(Scenario { hides: true, ..replacing });
    for victim in [1, 2, 4].map(DiskId) {
        for restart in [Restart::OneDisk, Restart::EveryDisk] {
            holds(Scenario { restart, forgets: true, victim, ..replacing });
        }
    }
}

/// The three voters have nothing in common.
#[test]
fn a_single_vote_moves_twice_in_a_row() {
    let twice = Scenario { voters: 1, moves: &[&[2], &[3]], last_epoch: 3, ballots: 3, ..BASIC };
    holds(Scenario { hides: true, ..twice });
    holds(Scenario { restart: Restart::EveryDisk, ..twice });
}

#[test]
#[ignore = "takes minutes"]
fn a_move_to_five_voters_races_with_an_eviction() {
    holds(Scenario { disks: 5, hides: true, moves: &[&[1, 2, 3, 4, 5]], ..BASIC });
}

/// Two moves and an eviction in a row, while disks are hidden and any one forgets.
#[test]
#[ignore = "takes minutes"]
fn three_or_five_votes_move_twice_in_a_row() {
    let twice = Scenario { last_epoch: 4, ballots: 8, hides: true, forgets: true, ..BASIC };
    for twice in [
        Scenario { disks: 5, moves: &[&[2, 3, 4], &[3, 4, 5]], ..twice },
        Scenario { disks: 5, moves: &[&[1, 2, 3, 4, 5], &[3, 4, 5]], ..twice },
        Scenario { disks: 7, voters: 5, moves: &[&[2, 3, 4, 5, 6], &[3, 4, 5, 6, 7]], ..twice },
    ] {
        for victim in twice.disk_ids() {
            for restart in [Restart::OneDisk, Restart::EveryDisk] {
                assert_eq!(walk(Scenario { restart, victim, ..twice }), None);
            }
        }
        let flaw = Some(Flaw::OnlyVoteDisksAreFenced);
        assert_eq!(walk(Scenario { flaw, ..twice }), Some(NO_WRITE));
    }
}

#[test]
fn a_disk_that_forgot_must_not_make_a_majority() {
    let flaw = Some(Flaw::AnyMajorityVotes);
    breaks(Scenario { restart: Restart::OneDisk, forgets: true, flaw, ..BASIC }, ONE_RECORD);
}

#[test]
fn every_disk_of_the_group_must_be_fenced() {
    breaks(Scenario { flaw: Some(Flaw::OnlyVoteDisksAreFenced), ..BASIC }, NO_WRITE);
}

#[test]
fn a_verdict_must_be_checked_against_the_promises() {
    let flaw = Some(Flaw::VerdictIsNotRechecked);
    breaks(Scenario { restart: Restart::EveryDisk, forgets: true, flaw, ..BASIC }, NO_OLD_DISK);
}

/// Two faults among three vote disks.
#[test]
fn one_disk_that_forgot_and_one_that_is_unreachable_decide_nothing() {
    for restart in [Restart::OneDisk, Restart::EveryDisk] {
        holds(Scenario { restart, forgets: true, hides: true, ..BASIC });
    }
}
