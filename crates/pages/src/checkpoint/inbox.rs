//! What the members have said of the present generation's rounds.

use std::collections::BTreeMap;

use conclave_types::{Epoch, NodeId};

use crate::cache::Round;
use crate::peers::message::ToCheckpointer;
use crate::peers::report::{Progress, Stage, Usage};
use crate::peers::roster::{NodeSet, Roster};

#[derive(Default)]
pub(super) struct Inbox {
    pub generation: Epoch,
    pub usage: BTreeMap<NodeId, Usage>,
    pub pace: (Round, Progress),
    /// That round itself, or the one that it resumes.
    pub horizon: Round,
    pub stages: BTreeMap<NodeId, (Round, Stage)>,
    pub cut: Round,
}

impl Inbox {
    /// The members that have yet to reach `stage`.
    pub fn short_of(&self, roster: &Roster, round: Round, stage: Stage) -> NodeSet {
        roster.nodes().iter().filter(|it| self.stages.get(it) < Some(&(round, stage))).collect()
    }

    pub fn note(&mut self, from: NodeId, message: ToCheckpointer) {
        match message {
            ToCheckpointer::Usage(usage) => drop(self.usage.insert(from, usage)),
            ToCheckpointer::Pace { round, horizon, progress } => {
                (self.pace, self.horizon) = ((round, progress), horizon);
            }
            ToCheckpointer::Reached(round, stage) => drop(self.stages.insert(from, (round, stage))),
            ToCheckpointer::Cut(round) => {
                assert_eq!(self.pace.0, round, "pages invariant 5: a round cuts before it begins");
                self.cut = round;
            }
        }
    }
}
