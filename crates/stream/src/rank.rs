//! The order of commits among all logs.
//!
//! It is that of their steady times, so it is what clients have seen, while the machines' raw clocks keep pace. But no conflict
//! rests on those clocks. Each part of a [`Rank`] rides on the members' readings (see [`conclave_pages::Clock`]). So a
//! commit that rests on one of another log has a greater rank than *every* record of that log up to there.
//!
//! That fails only if the other log's member has died between them: all survivors exchange their readings before any
//! of its pages is served, but its own is lost. So its log comes whole before the generations that lack it.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_cluster::{Event, View};
use conclave_pages::{CommitHeader, Position};
use conclave_runtime::Bug;
use conclave_transaction::{Cut, Database};
use conclave_types::{Epoch, Member};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    /// How many of the open snapshots precede it. A slot can begin only at a snapshot that is a place in the stream. No
    /// answer from beyond a cut leaves until all members are beyond it, so this agrees with what clients have seen.
    pub cuts: u32,
    unix_micros: u64,
    pub position: Position,
}

/// It holds for one tick.
pub(crate) struct Ranking {
    view: Arc<View>,
    cuts: Vec<Cut>,
    evictions: BTreeMap<Member, Epoch>,
    ignores_times: bool,
}

impl Ranking {
    pub fn new(database: &Database, view: Arc<View>) -> Self {
        let mut evictions = BTreeMap::new();
        for summary in database.membership().history() {
            for event in summary.events {
                if let Event::Evicted { member, .. } = event {
                    evictions.insert(member, summary.epoch);
                }
            }
        }
        let ignores_times = database.runtime().planted(Bug("StreamIgnoresTimes"));
        Self { view, cuts: database.open_cuts(), evictions, ignores_times }
    }

    pub fn rank(&self, &CommitHeader { position, unix_micros, .. }: &CommitHeader) -> Rank {
        let cuts = self.cuts.iter().filter(|cut| cut.precedes(position)).count() as u32;
        Rank { cuts, unix_micros: if self.ignores_times { 0 } else { unix_micros }, position }
    }

    /// If `member` is dead, the first generation that must wait for its record of this `rank`.
    pub fn barrier(&self, member: Member, rank: Rank) -> Option<Epoch> {
        self.view.has_evicted(member).then(|| {
            let evicted_in = self.evictions.get(&member).copied().unwrap_or_default();
            evicted_in.max(rank.position.generation.next())
        })
    }
}
