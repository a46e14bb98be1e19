//! Snapshots that a transaction on any member can take up by name.
//!
//! The opener keeps such a snapshot open for each borrower, so the others know only of the one.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use conclave_cluster::View;
use conclave_pages::Position;
use conclave_types::{Epoch, Incarnation, Member, NodeId};
use serde::{Deserialize, Serialize};

use super::{Coverage, Era, Reply, Request, Snapshot, SnapshotId, Survival, Timestamp};
use crate::{Database, Error, Result, Transaction, TreeId};

/// Names one borrowing.
pub(super) type Loan = (Member, u64);

/// Of this member's own snapshots.
#[derive(Default)]
pub(super) struct Exports {
    offered: BTreeMap<SnapshotId, Weak<Snapshot>>,
    lent: BTreeMap<Loan, Arc<Snapshot>>,
}

impl Exports {
    /// Only if it covers all that is `wanted`.
    pub fn lend(&mut self, id: SnapshotId, loan: Loan, wanted: &Coverage) -> Reply {
        let covers = |snapshot: &Arc<Snapshot>| match wanted {
            Coverage::All => matches!(snapshot.coverage, Coverage::All),
            Coverage::Trees(trees) => trees.iter().all(|&tree| snapshot.covers(tree)),
        };
        let Some(snapshot) = self.offered.get(&id).and_then(Weak::upgrade).filter(covers) else {
            return Reply::GivenUp;
        };
        let (members, lives) = (snapshot.view.members.clone(), snapshot.view.latest_lives.clone());
        let reply = Reply::Lent { cut: snapshot.cut, members, lives };
        self.lent.insert(loan, snapshot);
        reply
    }

    pub fn end_loans(&mut self, has_ended: impl Fn(Loan) -> bool) {
        self.lent.retain(|&loan, _| !has_ended(loan));
    }
}

/// It can be imported while this lasts.
pub struct ExportedSnapshot(Arc<Snapshot>);

/// No snapshot separates two commits of one generation that agree in this.
pub fn era_of(position: Position) -> u64 {
    Timestamp(position.timestamp).era().0
}

/// Where a snapshot parts the commits.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    /// Earlier generations may have had members whose clocks were further on.
    pub(super) members_since: Epoch,
    pub(super) era: Era,
}

impl Cut {
    /// If it precedes a commit, it also precedes all that rest on that one.
    pub fn precedes(self, position: Position) -> bool {
        position.generation >= self.members_since && era_of(position) >= self.era.0
    }
}

/// Which commits a snapshot shows, in a form that can be stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredCut {
    era: u64,
    members: Vec<Member>,
    latest_lives: BTreeMap<NodeId, Incarnation>,
}

impl StoredCut {
    fn of(Snapshot { view, cut, .. }: &Snapshot) -> Self {
        Self { era: cut.0, members: view.members.clone(), latest_lives: view.latest_lives.clone() }
    }

    /// Of two cuts that were taken while one member lived, the later has no lower one.
    pub fn era(&self) -> u64 {
        self.era
    }

    /// Whether its snapshot shows the commit that has this position in the log of `member`.
    pub fn includes(&self, member: Member, position: Position) -> bool {
        match self.members.contains(&member) {
            true => era_of(position) < self.era,
            false => self.latest_lives.get(&member.node) >= Some(&member.incarnation),
        }
    }
}

impl Transaction {
    /// That of the snapshot on which it reads.
    pub fn stored_cut(&self) -> Option<StoredCut> {
        self.attempt.snapshot.as_deref().map(StoredCut::of)
    }
}

impl ExportedSnapshot {
    /// For [`crate::Transaction::import_snapshot`].
    pub fn name(&self) -> String {
        let SnapshotId { opener, number } = self.0.id;
        format!("{:08X}-{:08X}-{number:X}", opener.node.0, opener.incarnation.0)
    }

    pub fn stored_cut(&self) -> StoredCut {
        StoredCut::of(&self.0)
    }
}

fn id_named(name: &str) -> Option<SnapshotId> {
    let mut numbers = name.splitn(3, '-').map(|part| u64::from_str_radix(part, 16).ok());
    let (node, incarnation) =
        (NodeId(numbers.next()??.try_into().ok()?), Incarnation(numbers.next()??));
    Some(SnapshotId { opener: Member { node, incarnation }, number: numbers.next()?? })
}

impl Database {
    /// Those of the open snapshots that any member may have exported.
    pub fn open_cuts(&self) -> Vec<Cut> {
        self.0.snapshots.keeping.cuts_of_all_trees()
    }

    /// A snapshot of all trees at some instant during the call.
    pub async fn export_snapshot(&self) -> Result<ExportedSnapshot> {
        self.export(Coverage::All).await
    }

    /// The same of only these trees and the root, for [`Self::begin_on`].
    pub async fn export_snapshot_of(&self, trees: &[TreeId]) -> Result<ExportedSnapshot> {
        self.export(Coverage::of(trees)).await
    }

    /// A transaction that reads these trees on the snapshot of this name. It is a `Conflict` if there is none any more.
    /// Below level 6 the snapshot must be this member's.
    pub async fn begin_on(&self, name: &str, trees: &[TreeId]) -> Result<Transaction> {
        let snapshot = Snapshot::borrow(self, name, Coverage::of(trees)).await?;
        let mut transaction = self.begin();
        transaction.move_onto(Some(snapshot.ok_or(Error::Conflict)?)).await?;
        Ok(transaction)
    }

    async fn export(&self, coverage: Coverage) -> Result<ExportedSnapshot> {
        let snapshot = self.unless_blocked(self.open_snapshot(coverage)).await?;
        snapshot.want_replicas();
        let offered = &mut self.0.snapshots.keeping.exports.lock().offered;
        offered.retain(|_, it| it.strong_count() > 0);
        offered.insert(snapshot.id, Arc::downgrade(&snapshot));
        Ok(ExportedSnapshot(snapshot))
    }
}

impl Snapshot {
    /// The exported one of this name, if there is one.
    pub async fn borrow(
        database: &Database,
        name: &str,
        coverage: Coverage,
    ) -> Result<Option<Arc<Self>>> {
        let (shared, view) = (&database.0, database.membership().view());
        let Some(id) = id_named(name).filter(|id| view.contains(id.opener)) else {
            return Ok(None);
        };
        let loan = (database.me(), shared.runtime.random());
        let request = match &coverage {
            Coverage::All => Request::Borrow(loan),
            Coverage::Trees(trees) => Request::BorrowTrees(loan, trees.clone()),
        };
        // It is made first, so that the loan is ended even if the answer is never heard.
        let mut snapshot = Self {
            runtime: shared.runtime.clone(),
            membership: shared.membership.clone(),
            view,
            id,
            loan: Some(loan),
            coverage,
            cut: Era::default(),
            quiet_trees: Arc::default(),
            is_too_old: AtomicBool::new(false),
            blocked_limit: shared.settings.blocked_limit,
            original: None,
            survival: Survival::new(&shared.runtime, &shared.snapshots.inquests),
        };
        match snapshot.ask(id.opener, &request).await {
            Ok(Reply::Lent { cut, members, lives }) => {
                let view: &mut View = Arc::make_mut(&mut snapshot.view);
                (view.members, view.latest_lives, snapshot.cut) = (members, lives, cut);
                Ok(Some(Arc::new(snapshot).outlasting_deaths()))
            }
            Ok(_) | Err(Error::Conflict) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
