//! Messages as they come in: each is handed to the part of the instance that it is for.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use conclave_mesh::Channel;
use conclave_types::{Epoch, Member, codec};
use parking_lot::Mutex;

use crate::instance::Instance;
use crate::peers::message::{Call, Envelope, Message};
use crate::peers::roster::Roster;

/// Holds back the messages of generations that this instance has yet to hear of.
#[derive(Default)]
pub(super) struct Gate {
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

fn decode(bytes: &[u8]) -> (Envelope, &[u8]) {
    codec::decode_prefix(bytes).expect("members speak one version of the protocol")
}

impl Instance {
    /// The mesh drops its handlers when it closes, which frees the instance.
    pub(super) fn serve(self: &Arc<Self>) {
        let (mesh, instance) = (&self.post.mesh, self.clone());
        mesh.serve(Channel::Pages, move |from, bytes| instance.receive(from, bytes));
        let recovery = self.recovery.clone();
        mesh.serve_calls(Channel::Recovery, move |_, bytes| {
            recovery.receive_findings(&bytes);
            std::future::ready(Vec::new())
        });
        let instance = self.clone();
        mesh.serve_calls(Channel::Pages, move |_, it| instance.clone().answer(it));
    }

    /// Runs on the task that reads the sender's link.
    fn receive(self: &Arc<Self>, from: Member, bytes: &[u8]) {
        let (envelope, image) = decode(bytes);
        if !self.gate.is_open_to(envelope.generation) {
            let mut early = self.gate.early.lock();
            if !self.gate.is_open_to(envelope.generation) {
                self.context.runtime.probe("pages: a message came before its generation");
                return early.push((from, envelope.generation, bytes.to_vec()));
            }
        }
        self.dispatch(from, envelope, image);
    }

    async fn answer(self: Arc<Self>, call: Bytes) -> Vec<u8> {
        match codec::decode(&call).expect("members speak one version of the protocol") {
            Call::Offer(pages) => codec::encode(&self.take_offer(&pages).await),
            Call::LogStatus { is_ready } => codec::encode(&self.warm_spare.log_status(is_ready)),
        }
    }

    pub(super) fn open_gate(self: &Arc<Self>, roster: &Roster) {
        let mut early = self.gate.early.lock();
        let due = early.extract_if(.., |(_, generation, _)| *generation <= roster.generation);
        for (from, _, bytes) in due.filter(|(from, ..)| roster.contains(*from)) {
            let (envelope, image) = decode(&bytes);
            self.dispatch(from, envelope, image);
        }
        self.gate.generation.store(roster.generation.0, Ordering::Release);
    }

    fn dispatch(self: &Arc<Self>, sender: Member, envelope: Envelope, image: &[u8]) {
        let from = sender.node;
        let Envelope { generation, clock, message } = envelope;
        self.post.clock.observe(clock);
        match message {
            Message::ToDirectory(page, it) => self.locks.tell_directory(generation, from, page, it),
            Message::ToPartition(partition, it) => {
                self.locks.tell_partition(generation, from, partition, it)
            }
            Message::ToHolder(page, it) => self.locks.tell_holder(generation, page, it, image),
            Message::ToBorrower(number, loan) => self.locks.receive_loan(number, loan, image),
            Message::ToRecovery(it) => self.recovery.receive(generation, from, it),
            Message::ToCheckpointer(it) => self.checkpointer.receive(generation, from, it),
        }
    }
}
