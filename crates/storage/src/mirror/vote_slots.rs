//! I/O to the copies on the vote disks: one vote slot at a time, or a quorum of them (invariants 9 and 10).

use std::collections::BTreeSet;

use bytes::Bytes;
use conclave_cluster::{Change, Need, View, VoteSlot};
use conclave_disk::{Error as DiskError, Priority, heads_of};
use conclave_runtime::{Bug, Durability};
use conclave_types::{DiskId, Level};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::io::OVERLOAD_PAUSE;
use super::routes::Routes;
use super::{Disks, Put, Span};
use crate::Error;
use crate::register::{Answers, Register, parts_since, span_of};

/// In how many failure groups something must be found, so that one that lies cannot hide a write.
const GROUPS_MIN: usize = 2;

/// Whether the vote slots that are `present` are a majority, and lie in enough failure groups to be read.
fn is_quorum(view: &View, is_present: impl Fn(DiskId) -> bool) -> bool {
    let vote_slots = view.vote_slots();
    let present = || vote_slots.iter().filter(|vote_slot| is_present(vote_slot.disk));
    present().count() > vote_slots.len() / 2
        && span_of(present().map(|vote_slot| vote_slot.group)) >= GROUPS_MIN.min(vote_slots.len())
}

impl Disks {
    /// The cluster leaves a single group online only where that is to be believed (cluster invariant 4). Only the opening of a
    /// minority leaves a single one that is not stale.
    pub fn groups_needed(&self, view: &View, heeds_staleness: bool) -> usize {
        let online = span_of(view.vote_slots().iter().filter(|it| it.online).map(|it| it.group));
        let is_alone = online == 1 || heeds_staleness && view.groups_with_marks() == 1;
        if is_alone || self.runtime.planted(Bug("OneVoteDiskIsBelieved")) { 1 } else { GROUPS_MIN }
    }

    /// `puts`, and the vote slots that they no longer go to, if they `may_pass` those that are suspended.
    pub async fn past_suspended(
        &self,
        puts: &[Put],
        may_pass: bool,
    ) -> Result<(Vec<Put>, BTreeSet<DiskId>), Error> {
        if !may_pass || self.runtime.planted(Bug("MarksWaitForSuspendedVoteSlots")) {
            return Ok((puts.to_vec(), BTreeSet::new()));
        }
        // A version that was made in the epoch of a vote slot's return says that no later write passes it.
        self.catch_up().await?;
        let passed = self.routes()?.passed_vote_slots();
        Ok((puts.iter().filter(|put| !passed.contains(&put.disk)).cloned().collect(), passed))
    }

    /// Has `write`, which skips the disks that are offline, repeat `puts` until a quorum has been there throughout.
    ///
    /// A disk that is catching up counts. It keeps what it takes, and it cannot come online without such writes.
    pub async fn on_a_quorum<F>(
        &self,
        (puts, may_pass): (&[Put], bool),
        write: impl Fn(Vec<Put>) -> F,
    ) -> Result<(), Error>
    where
        F: Future<Output = Result<(), Error>>,
    {
        loop {
            let (puts, passed) = self.past_suspended(puts, may_pass).await?;
            let before = self.view()?;
            let takes_it = |disk| before.disks[&disk].in_group() && !passed.contains(&disk);
            if !is_quorum(&before, takes_it) {
                self.runtime.probe("storage: a write waited for a quorum of the vote disks");
                let away = before.disks_away().filter(|disk| before.disks[disk].vote);
                let _waiting = self.membership.note_wait(Need::SoundData, away);
                // The view may be newer than the choice of whom to pass.
                self.view_when(|view| view.epoch > before.epoch || !passed.is_empty()).await?;
                continue;
            }
            write(puts).await?;
            let after = self.view()?;
            let has_stayed = |disk| {
                let since = before.disks[&disk].since;
                takes_it(disk) && after.disks.get(&disk).is_some_and(|now| now.since == since)
            };
            if is_quorum(&before, has_stayed) {
                return Ok(());
            }
        }
    }

    /// Reads `span` from the vote slots that are online. It does not wait for the last failure group if the
    /// others' answers `suffice`.
    pub async fn read_vote_slots(
        &self,
        (span, register): (&Span, Register<'_>),
        suffice: impl Fn(&Answers) -> bool,
        priority: Priority,
    ) -> Result<Answers, Error> {
        // A caller who has seen a disk come online expects its copy too.
        self.catch_up().await?;
        loop {
            let routes = &self.routes()?;
            let mut awaited = routes.view.vote_slots();
            let mut answers = Answers {
                copies: Default::default(),
                groups_needed: self.groups_needed(&routes.view, register.holds_marks()),
                has_failed_vote_slot: false,
                has_copy_away: awaited.iter().any(|vote_slot| !vote_slot.online),
            };
            awaited.retain(|vote_slot| vote_slot.online);
            let read = |vote_slot: VoteSlot| async move {
                (vote_slot, self.read_from(routes, vote_slot.disk, span, priority).await)
            };
            let mut reads = FuturesUnordered::from_iter(awaited.iter().copied().map(read));
            let is_stale = |disk| {
                register.holds_marks()
                    && routes.view.stale_vote_slots.contains(&disk)
                    && !self.runtime.planted(Bug("StaleMarksAreBelieved"))
            };
            let mut failure = None;
            while let Some((vote_slot, outcome)) = reads.next().await {
                match outcome {
                    Ok(Some(copy)) if is_stale(vote_slot.disk) => {
                        self.runtime.probe("storage: a stale vote slot was read");
                        answers
                            .copies
                            .push((vote_slot.group, parts_since(vote_slot.changed, &copy)));
                    }
                    Ok(Some(copy)) => answers.copies.push((vote_slot.group, copy)),
                    Ok(None) => answers.has_failed_vote_slot = true,
                    Err(error) => {
                        failure = Some(error);
                        continue;
                    }
                }
                awaited.retain(|other| other.disk != vote_slot.disk);
                if span_of(awaited.iter().map(|vote_slot| vote_slot.group)) == 1
                    && suffice(&answers)
                {
                    return Ok(answers);
                }
            }
            match failure {
                None => return Ok(answers),
                error => self.before_retry(routes, error).await?,
            }
        }
    }

    /// What `disk` holds of `span`, online or not. `None` if it cannot tell.
    pub async fn read_vote_slot(
        &self,
        disk: DiskId,
        span: &Span,
        priority: Priority,
    ) -> Result<Option<Bytes>, Error> {
        loop {
            match self.read_from(&*self.routes()?, disk, span, priority).await {
                Ok(copy) => return Ok(copy),
                Err(DiskError::Overloaded) => self.runtime.sleep(OVERLOAD_PAUSE).await,
                Err(_) => return self.routes().map(|_| None),
            }
        }
    }

    /// The [heads](heads_of) of that. An older disk sends all of it, and so does one with a bad sector.
    pub async fn read_vote_slot_heads(
        &self,
        disk: DiskId,
        span: &Span,
        priority: Priority,
    ) -> Result<Option<Bytes>, Error> {
        let (routes, copy) = (self.routes()?, span.mirrors.iter().find(|copy| copy.disk == disk));
        if let Some((client, copy)) = routes.client(disk).zip(copy)
            && routes.view.level >= Level::V0_6
            && !routes.view.may_hold_foreign_vote_files(disk)
        {
            self.count_ios(1);
            let offset = self.offset(*copy, span.bytes.start);
            if let Ok(heads) = client.read_heads(offset, span.len(), priority).await {
                return Ok(Some(heads));
            }
        }
        Ok(self.read_vote_slot(disk, span, priority).await?.map(|it| heads_of(&it)))
    }

    /// `None` if the disk is offline, has no copy, or can read nothing at all. One that has come back blank reads as zeros.
    async fn read_from(
        &self,
        routes: &Routes,
        disk: DiskId,
        span: &Span,
        priority: Priority,
    ) -> Result<Option<Bytes>, DiskError> {
        let copy = span.mirrors.iter().find(|copy| copy.disk == disk);
        let (Some(client), Some(copy)) = (routes.client(disk), copy) else { return Ok(None) };
        if routes.view.may_hold_foreign_vote_files(disk)
            && !self.runtime.planted(Bug("BlankDiskKeepsItsVoteFiles"))
        {
            return Ok(Some(vec![0; span.len()].into()));
        }
        let offset = self.offset(*copy, span.bytes.start);
        self.count_ios(1);
        let read = client.read(offset, span.len(), priority);
        match self.finish_read(client, (offset, span.len()), read, priority).await {
            Err(DiskError::Device(_)) => {
                self.distrust(routes, client);
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    /// Makes one attempt at `put`, and returns whether it is durable. No resync will hear of it.
    pub async fn write_vote_slot(&self, put: Put, priority: Priority) -> Result<bool, Error> {
        loop {
            let routes = self.routes()?;
            let Some(client) = routes.client(put.disk) else { return Ok(false) };
            self.count_ios(1);
            let began = self.runtime.now();
            match put.send(client, Durability::Durable, priority).await {
                Ok(()) => {
                    if priority == Priority::Redo {
                        self.lags.note_log_write(put.disk, self.runtime.now() - began);
                    }
                    return Ok(true);
                }
                Err(DiskError::Overloaded) => self.runtime.sleep(OVERLOAD_PAUSE).await,
                Err(error) => {
                    self.report_failed_write(&routes, client, &error);
                    return self.routes().map(|_| false);
                }
            }
        }
    }

    /// If the way to the disk is at fault, all members together find out whether it goes, or this member.
    pub fn report_lagging(&self, disk: DiskId) {
        let Ok(routes) = self.routes() else { return };
        self.membership.doubt_data_paths();
        let is_at_fault =
            self.membership.data_path_works(disk) || self.membership.is_late_for_all(disk);
        if let Some(client) = routes.client(disk).filter(|_| is_at_fault) {
            self.complain(&routes, disk, Change::DiskFailed { disk, boot: client.boot() });
        }
    }
}
