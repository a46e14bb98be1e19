//! What instances say to each other. All of it travels on one ordered channel, which the protocols
//! rely on; only bulk, for recovery and for checkpoints, takes others.

use conclave_mesh::{Channel, Mesh};
use conclave_redo::LogSpan;
use conclave_types::{Epoch, Member, NodeId, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::age::Age;
use crate::cache::Round;
use crate::cache::image;
use crate::clock::{Clock, Reading};
use crate::page::{Body, Mode, PageId, Version};
use crate::peers::report::{Cover, Progress, Stage, Usage};
use crate::peers::roster::{Partition, Roster};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub generation: Epoch,
    pub clock: Reading,
    pub message: Message,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::enum_variant_names, reason = "each is named for its addressee")]
pub(crate) enum Message {
    ToDirectory(PageId, ToDirectory),
    ToHolder(PageId, ToHolder),
    ToPartition(Partition, ToPartition),
    /// The answer to a [`ToDirectory::Borrow`] with this number.
    ToBorrower(u64, Loan),
    ToRecovery(ToRecovery),
    ToCheckpointer(ToCheckpointer),
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ToDirectory {
    /// `holds` says whether the sender has the page already, under a weaker lock.
    Request {
        mode: Mode,
        age: Age,
        holds: bool,
        /// A version of the page that the sender has a copy of, under no lock.
        warm_spare_copy: Option<Version>,
    },
    /// An older claim has come to wait for the sender's request.
    Urge(Age),
    /// The page that was recalled for the sender has arrived.
    Received,
    /// The answer to a recall that sent the page to nobody: the sender does not hold it now.
    Dropped,
    /// The sender has evicted the page, which it had no duty to write.
    Evicted,
    Borrow {
        number: u64,
    },
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ToHolder {
    /// The exclusive lock, on the page as it is on disk.
    GrantFromDisk,
    /// The exclusive lock, on the page that the receiver has.
    Upgrade,
    /// The lock and the page, whose image follows unless the receiver has a warm spare copy of this version.
    /// With an exclusive lock goes the duty to write.
    Transfer {
        mode: Mode,
        version: Version,
        dirty_since: Option<Round>,
    },
    Recall(Demand, Age),
    /// An older claim has come to wait for the recall.
    Urge(Age),
    Lend {
        number: u64,
        borrower: NodeId,
    },
}

/// What a recall asks of a holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Demand {
    Drop,
    /// With the version of the receiver's warm spare copy, if it has one.
    Send(NodeId, Mode, Option<Version>),
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ToPartition {
    /// From the partition's last lock master: a page that nobody owns is on disk, unless it is listed.
    Vouch {
        suspects: Vec<PageId>,
    },
    Holdings(Vec<Holding>),
    /// From the lock master or a warm spare: it has the redo of these lost pages, and now owns them. The
    /// partition's other suspects are on disk.
    Recovered(Vec<PageId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub page: PageId,
    pub is_owner: bool,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Loan {
    /// The page's image follows.
    Copy(Version),
    OnDisk,
    /// The page is on the move, or being recovered.
    Refused,
}

/// Some or all of the pages of one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Selection {
    Pages(Vec<PageId>),
    /// These are in order.
    AllBut(Vec<PageId>),
}

impl Selection {
    pub const EVERYTHING: Self = Self::AllBut(Vec::new());
}

/// The steps of a lock reconfiguration and of the recovery after it, in their order.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ToRecovery {
    /// Asks for the receiver's holdings among these pages.
    Query(Partition, Selection),
    /// The sender will send nothing more of an earlier generation, and has no more queries.
    Begun,
    /// The sender has answered every query. This much of its log may be needed by recovery.
    Answered(LogSpan),
    /// Asks, in a numbered pass over the logs, for the redo of these pages.
    Want(u32, Partition, Selection),
    /// The sender wants no more in this pass.
    Asked { pass: u32, needs_another: bool, cover: Option<Cover> },
    /// To the warm spare that recovers this partition: what the reconfiguration found held of its suspects.
    Claimed(u32, Partition, Vec<Holding>),
    /// All that the sender found in its part of this pass has been delivered.
    Scanned { pass: u32 },
    /// At any time: no warm spare follows this much of the sender's log, so it is worth reading ahead.
    Unfollowed(LogSpan),
}

/// The steps of a checkpoint round, in their order.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ToCheckpointer {
    /// To the coordinator, once the sender has rebuilt all its lost pages.
    Usage(Usage),
    /// From the coordinator: this round has begun, and this much of it should be done by now.
    Pace {
        round: Round,
        horizon: Round,
        progress: Progress,
    },
    Reached(Round, Stage),
    /// From the coordinator: all have written, so redo from before the round can go.
    Cut(Round),
}

/// A question that is answered after all that its sender has said before.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Call {
    /// From a draining member. Answered by a `bool`: whether the receiver has fetched these pages.
    Offer(Vec<PageId>),
    /// From a warm spare. Answered by a `LogStatus`.
    LogStatus { is_ready: bool },
}

/// Sends messages, each with its generation and the clock.
pub(crate) struct Post {
    pub mesh: Mesh,
    pub clock: Clock,
}

impl Post {
    pub fn send(&self, roster: &Roster, to: NodeId, message: Message) {
        self.send_to(roster.generation, roster.member(to), message, None);
    }

    pub fn send_to_directory(&self, roster: &Roster, page: PageId, message: ToDirectory) {
        let master = roster.master(Partition::of(page)).expect("the instance has joined");
        self.send(roster, master, Message::ToDirectory(page, message));
    }

    pub fn broadcast(&self, roster: &Roster, message: Message) {
        let envelope = codec::encode(&self.envelope(roster.generation, message));
        for &member in &roster.members {
            self.mesh.send(member, Channel::Pages, |buffer| buffer.extend_from_slice(&envelope));
        }
    }

    pub fn send_to(&self, generation: Epoch, to: Member, message: Message, image: Option<&Body>) {
        let envelope = self.envelope(generation, message);
        self.mesh.send(to, Channel::Pages, |buffer| {
            codec::encode_into(&envelope, buffer);
            if let Some(body) = image {
                image::append(buffer, body);
            }
        });
    }

    /// Returns nothing if either end has left the cluster.
    pub async fn call<T: DeserializeOwned>(&self, to: Member, call: &Call) -> Option<T> {
        let answer = self.mesh.call(to, Channel::Pages, &codec::encode(call)).await.ok()?;
        Some(codec::decode(&answer).expect("members speak one version of the protocol"))
    }

    fn envelope(&self, generation: Epoch, message: Message) -> Envelope {
        let clock = match message {
            // All members exchange these when one joins, whose steady time no tick has yet brought into step.
            Message::ToRecovery(_) => self.clock.fresh_reading(),
            _ => self.clock.reading(),
        };
        Envelope { generation, clock, message }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Envelope, Call, crate::peers::report::LogStatus);
    }
}
