//! What the members have said of the present generation's reconfiguration and recovery.

use std::collections::BTreeMap;

use conclave_redo::LogSpan;
use conclave_types::{Epoch, HashMap, NodeId};

use crate::peers::message::{Holding, Selection, ToRecovery};
use crate::peers::report::Cover;
use crate::peers::roster::{NodeSet, Partition};

#[derive(Default)]
pub(super) struct Inbox {
    pub generation: Epoch,
    pub queries: Vec<(NodeId, Partition, Selection)>,
    pub begun: NodeSet,
    pub answered: NodeSet,
    pub live_logs: Vec<LogSpan>,
    pub passes: BTreeMap<u32, Pass>,
}

/// One pass over the logs.
#[derive(Default)]
pub(super) struct Pass {
    pub wanted: Vec<(Partition, Selection)>,
    pub asked: NodeSet,
    pub needs_another: bool,
    /// The warm spares that offer to recover. The first does.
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

    pub fn note(&mut self, from: NodeId, message: ToRecovery) {
        match message {
            ToRecovery::Query(partition, selection) => {
                self.queries.push((from, partition, selection))
            }
            ToRecovery::Unfollowed(_) => unreachable!("it belongs to no generation"),
            ToRecovery::Begun => self.begun.insert(from),
            ToRecovery::Answered(log) => {
                self.answered.insert(from);
                self.live_logs.push(log);
            }
            ToRecovery::Want(pass, partition, pages) => {
                self.pass(pass).wanted.push((partition, pages))
            }
            ToRecovery::Asked { pass, needs_another, cover } => {
                self.pass(pass).covers.extend(cover.map(|cover| (from, cover)));
                self.pass(pass).asked.insert(from);
                self.pass(pass).needs_another |= needs_another;
            }
            ToRecovery::Claimed(pass, partition, pages) => {
                self.pass(pass).claimed.insert(partition, pages);
            }
            ToRecovery::Scanned { pass } => self.pass(pass).scanned.insert(from),
        }
    }
}
