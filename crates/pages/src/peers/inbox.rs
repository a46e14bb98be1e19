//! Messages as they come in: each is handed to the part of the instance that it is for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use conclave_redo::LogSpan;
use conclave_types::{Epoch, HashMap, Member, NodeId, codec};
use parking_lot::Mutex;

use crate::checkpoint::coalesce::Tally;
use crate::checkpoint::{Progress, Round, Stage, Usage};
use crate::locks::directory::Outbox;
use crate::peers::message::{
    Call, Envelope, Holding, Message, Post, Selection, ToDirectory, ToMember,
};
use crate::peers::roster::{NodeSet, Partition, Roster};
use crate::standby::Cover;
use crate::{Instance, Pages};

/// Holds back the messages of generations that this instance has yet to hear of.
#[derive(Default)]
pub(crate) struct Gate {
    /// Raised under the lock of `early`, once the messages that it lets through have been handled.
    generation: AtomicU64,
    /// Peers wait for answers before they send much more, which bounds it.
    early: Mutex<Vec<(Member, Epoch, Vec<u8>)>>,
}

impl Gate {
    fn is_open_to(&self, generation: Epoch) -> bool {
        generation.0 <= self.generation.load(Ordering::Acquire)
    }
}

/// What the members have said of the present generation's steps.
#[derive(Default)]
pub(crate) struct Inbox {
    pub generation: Epoch,
    pub queries: Vec<(NodeId, Partition, Selection)>,
    pub begun: NodeSet,
    pub answered: NodeSet,
    pub live_logs: Vec<LogSpan>,
    pub passes: BTreeMap<u32, Pass>,
    pub usage: BTreeMap<NodeId, Usage>,
    pub pace: (Round, Progress),
    pub tallies: BTreeMap<NodeId, Tally>,
    pub stages: BTreeMap<NodeId, (Round, Stage)>,
    pub cut: Round,
}

/// One pass over the logs.
#[derive(Default)]
pub(crate) struct Pass {
    pub wanted: Vec<(Partition, Selection)>,
    pub asked: NodeSet,
    pub needs_another: bool,
    /// The standbys that offer to recover. The first does.
    pub covers: BTreeMap<NodeId, Cover>,
    pub claimed: HashMap<Partition, Vec<Holding>>,
    pub scanned: NodeSet,
    /// Runs of entries for this instance's partitions, in no order.
    pub found: HashMap<Partition, Vec<Vec<u8>>>,
}

impl Inbox {
    pub fn pass(&mut self, number: u32) -> &mut Pass {
        self.passes.entry(number).or_default()
    }

    fn note(&mut self, from: NodeId, message: ToMember) {
        match message {
            ToMember::Query(partition, selection) => {
                self.queries.push((from, partition, selection))
            }
            ToMember::Begun => self.begun.insert(from),
            ToMember::Answered(log) => {
                self.answered.insert(from);
                self.live_logs.push(log);
            }
            ToMember::Want(pass, partition, pages) => {
                self.pass(pass).wanted.push((partition, pages))
            }
            ToMember::Asked { pass, needs_another, cover } => {
                self.pass(pass).covers.extend(cover.map(|cover| (from, cover)));
                self.pass(pass).asked.insert(from);
                self.pass(pass).needs_another |= needs_another;
            }
            ToMember::Claimed(pass, partition, pages) => {
                self.pass(pass).claimed.insert(partition, pages);
            }
            ToMember::Scanned { pass } => self.pass(pass).scanned.insert(from),
            ToMember::Usage(usage) => drop(self.usage.insert(from, usage)),
            ToMember::Pace(round, progress) => self.pace = (round, progress),
            ToMember::Tally(tally) => drop(self.tallies.insert(from, tally)),
            ToMember::Reached(round, stage) => drop(self.stages.insert(from, (round, stage))),
            ToMember::Cut(round) => self.cut = round,
        }
    }
}

impl Outbox for &Post {
    fn send(&mut self, roster: &Roster, to: NodeId, message: Message) {
        Post::send(self, roster, to, message);
    }
}

fn decode(bytes: &[u8]) -> (Envelope, &[u8]) {
    codec::decode_prefix(bytes).expect("members speak one version of the protocol")
}

impl Instance {
    /// Runs on the task that reads the sender's link.
    pub(crate) fn receive(self: &Arc<Self>, from: Member, bytes: &[u8]) {
        let (envelope, image) = decode(bytes);
        if !self.gate.is_open_to(envelope.generation) {
            let mut early = self.gate.early.lock();
            if !self.gate.is_open_to(envelope.generation) {
                self.runtime.probe("pages: a message came before its generation");
                return early.push((from, envelope.generation, bytes.to_vec()));
            }
        }
        self.dispatch(from, envelope, image);
    }

    pub(crate) async fn answer(self: Arc<Self>, call: Bytes) -> Vec<u8> {
        match codec::decode(&call).expect("members speak one version of the protocol") {
            Call::Offer(pages) => codec::encode(&Pages(self).take_offer(&pages).await),
            Call::LogStatus => codec::encode(&self.log_status()),
        }
    }

    pub(crate) fn open_gate(self: &Arc<Self>, roster: &Roster) {
        let mut early = self.gate.early.lock();
        let due = early.extract_if(.., |(_, generation, _)| *generation <= roster.generation);
        for (from, _, bytes) in due.filter(|(from, ..)| roster.contains(*from)) {
            let (envelope, image) = decode(&bytes);
            self.dispatch(from, envelope, image);
        }
        self.gate.generation.store(roster.generation.0, Ordering::Release);
    }

    /// The generation is compared under the lock of the part concerned, as each moves on by itself.
    fn dispatch(self: &Arc<Self>, sender: Member, envelope: Envelope, image: &[u8]) {
        let from = sender.node;
        let Envelope { generation, clock, message } = envelope;
        self.post.clock.advance(clock);
        match message {
            Message::ToDirectory(page, message) => {
                let mut directory = self.directory(Partition::of(page));
                if directory.roster().generation == generation {
                    directory.handle(from, page, message, &mut &self.post);
                } else if message == ToDirectory::Evicted {
                    directory.forget_holder(page, from);
                }
            }
            Message::ToPartition(partition, message) => {
                let mut directory = self.directory(partition);
                if directory.roster().generation == generation {
                    directory.handle_partition(from, message, &mut &self.post);
                }
            }
            Message::ToHolder(page, message) => {
                self.holder(page).handle(self, generation, page, message, image);
            }
            Message::ToBorrower(number, loan) => self.receive_loan(number, loan, image),
            Message::ToDepositor(round, section) => self.end_deposit(sender, round, section),
            Message::ToMember(message) => self.inbox.update(|inbox| {
                if inbox.generation == generation {
                    inbox.note(from, message);
                }
            }),
        }
    }
}
