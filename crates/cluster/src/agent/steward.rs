//! Turning verdicts and requested changes into decided records.

use std::sync::Arc;
use std::time::Duration;

use conclave_disk::{Ballot, BootId, ControlClient, Pending, Vote};
use conclave_runtime::{Bug, Instant};
use conclave_types::{Epoch, Level};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::Agent;
use crate::Rule;
use crate::ballot::{Electorate, Proposal, Tally, has_restarted_voter};
use crate::evidence::DiskEvidence;
use crate::record::{FORMATTER, Hindsight, Record};
use crate::{Error, Evicted, ProposeError, Refusal, View, verdict};

/// For how long the time that a vote has taken is expected again, and up to which length.
const VOTE_MEMORY: Duration = Duration::from_secs(15);
const VOTE_TIME_MAX: Duration = Duration::from_millis(1500);

impl Agent {
    pub(super) async fn act_on_verdicts(self: Arc<Self>) {
        // The epoch that has needed a successor without a break, and since when.
        let mut wanting: Option<(Epoch, Instant)> = None;
        loop {
            let (alarm, now) = (self.alarm.get(), self.runtime.now());
            let Some((base, mut evidence)) = self.know(|knowledge| knowledge.evidence()) else {
                self.rest(alarm).await;
                continue;
            };
            evidence.ignores_zones = self.runtime.planted(Bug("SplitIgnoresZones"));
            // Until all disks have had their time, this may be the record of one that missed the upgrade.
            if base.view.level < Level::OLDEST
                && self.know(|knowledge| knowledge.node) != FORMATTER
                && evidence.disks.steady_for >= self.settings().disk_timeout
            {
                return self.fail(Error::NeedsUpgrade(base.view.level));
            }
            let verdict = verdict::judge(&base, &evidence, self.settings(), || self.hindsight());
            self.takeover.note_verdict(verdict.as_ref().map_or(&[], |it| &it.rules), now);
            wanting = wanting.filter(|&(epoch, _)| epoch == base.epoch() && verdict.is_some());
            if let Some(verdict) = verdict {
                if verdict.needs_cold_start {
                    self.runtime
                        .probe("cluster: a member resigns since mirrors restarted together");
                    return self.end(
                        "a disk restarted while no mirror of it ran, so every log must be replayed",
                    );
                }
                let &mut (_, since) = wanting.get_or_insert((base.epoch(), now));
                // Slow devices make a ballot take seconds, and a rival's would spoil it. A slow member can wait for that.
                let can_wait = !verdict.rules.is_empty()
                    && verdict.rules.iter().all(|(_, rule)| *rule == Rule::Slow);
                let last_vote =
                    self.last_vote.lock().filter(|(at, _)| can_wait && now - *at < VOTE_MEMORY);
                let ballots =
                    last_vote.map_or(Duration::ZERO, |(_, took)| 2 * took.min(VOTE_TIME_MAX));
                if now - since >= self.turn(verdict.rank) + ballots * verdict.rank as u32 {
                    tracing::debug!(rank = verdict.rank, rules = ?verdict.rules, waited = ?(now - since), ?ballots, "proposing");
                    self.takeover.note_proposal(&verdict.rules);
                    self.put_to_vote(&base, &verdict.record, &evidence.disks).await;
                    continue;
                }
            }
            let (gap, period) = self.know(|it| (it.least_gap(), it.judging_period()));
            self.rest_at_least(gap, period, alarm).await;
        }
    }

    /// Decides records until one holds what `edit` asks for, and returns it once it is published.
    /// `edit` notes an event in the draft unless there is nothing left to do.
    pub async fn amend(
        self: &Arc<Self>,
        edit: impl Fn(&mut Record, &DiskEvidence) -> Result<(), Refusal> + Send + Sync + 'static,
    ) -> Result<Arc<View>, ProposeError> {
        let agent = self.clone();
        let amending = self.runtime.spawn_owned(async move {
            loop {
                let (base, evidence) =
                    agent.know(|it| it.evidence()).expect("a member has a record");
                let view = agent.view_where(|view| view.epoch >= base.epoch()).await?;
                if view.epoch > base.epoch() {
                    continue;
                }
                let mut draft = base.successor(&agent.hindsight());
                // A view can be learnt from a peer before the disks have been seen to record it.
                if !draft.former_vote_disks.is_empty() || !draft.former_mirror_sets.is_empty() {
                    agent.runtime.probe("cluster: a change waited for the last one to be recorded");
                    agent.runtime.sleep(agent.settings().beat_period).await;
                    continue;
                }
                edit(&mut draft, &evidence.disks)?;
                if draft.events().is_empty() {
                    return Ok(view);
                }
                agent.put_to_vote(&base, &draft, &evidence.disks).await;
            }
        });
        amending.await.map_err(|_| Evicted)?
    }

    fn hindsight(&self) -> Hindsight {
        self.know(|knowledge| knowledge.hindsight(self.runtime.wall_clock()))
    }

    /// Runs one ballot for `draft`. Returns once some successor of `base` is known, or it is time
    /// to try again.
    async fn put_to_vote(self: &Arc<Self>, base: &Record, draft: &Record, evidence: &DiskEvidence) {
        draft.assert_follows(base);
        let is_unvouched = |disk| {
            draft.view.is_online(disk)
                && base.view.is_mirrored(disk)
                && base.view.irreplaceable_since(disk).is_none()
        };
        assert!(
            draft.view.founded == draft.epoch() || !draft.reopened_since(base).any(is_unvouched),
            "invariant 8: a mirror without receipts stays online through a restart only in a cold start"
        );
        let attempt = async {
            let began = self.runtime.now();
            if let Some(electorate) = Electorate::choose(&base.view, evidence, self.settings()) {
                self.know(|it| it.has_given_up_disks |= evidence.gives_up_missing);
                let ballot = self.run_ballot(base, draft, evidence, electorate.clone());
                tokio::select! {
                    biased;
                    () = ballot => {}
                    () = self.ballot_overdue() => {}
                    () = self.electorate_other_than(base, &electorate) => return,
                }
            }
            self.runtime.sleep(self.back_off(self.runtime.now() - began)).await;
        };
        tokio::select! {
            biased;
            _ = self.record_other_than(Some(base.epoch())) => {}
            () = attempt => self.runtime.probe("cluster: ballot lost"),
        }
    }

    /// Waits for as long as the two phases of a ballot may take, however late answers turn out to be.
    async fn ballot_overdue(&self) {
        let (began, mut allowance) = (self.runtime.now(), Duration::ZERO);
        while self.runtime.now() - began < self.settings().request_timeout + 2 * allowance {
            self.runtime.sleep(self.settings().beat_period).await;
            allowance = allowance.max(self.know(|knowledge| knowledge.vote_allowance()));
        }
    }

    /// Waits until other disks would be asked. The ballot may be waiting for one that has gone silent.
    async fn electorate_other_than(&self, base: &Record, asked: &Electorate) {
        loop {
            self.runtime.sleep(self.settings().beat_period).await;
            let Some((_, evidence)) = self.know(|knowledge| knowledge.evidence()) else { continue };
            let chosen = Electorate::choose(&base.view, &evidence.disks, self.settings());
            // A restart calls for another verdict, even if nobody may vote on that yet.
            let is_outdated = || has_restarted_voter(&base.view, &evidence.disks);
            if chosen.map_or_else(is_outdated, |chosen| chosen != *asked) {
                return;
            }
        }
    }

    /// Long enough for a rival's ballot to finish, judging by how long our own took.
    fn back_off(&self, took: Duration) -> Duration {
        let longest = self.know(|knowledge| knowledge.vote_lag()).max(self.settings().suspicion);
        let unit = took.clamp(self.settings().hurried_period, longest);
        unit * self.runtime.random_in(100..400) as u32 / 100
    }

    async fn run_ballot(
        self: &Arc<Self>,
        base: &Record,
        draft: &Record,
        evidence: &DiskEvidence,
        electorate: Electorate,
    ) {
        let began = self.runtime.now();
        let mut round = self.round.lock().await;
        *round += 1;
        if electorate.voters.iter().any(|(disk, boot)| base.view.disks[disk].boot != *boot) {
            self.runtime.probe("cluster: restarted disks vote");
        }
        let ballot = Ballot { epoch: draft.epoch(), round: *round, proposer: self.token.0 };
        let mut proposal = Proposal::new(ballot, electorate);
        let voters = proposal.electorate.voters.clone();
        let voters: Vec<_> = voters
            .iter()
            .map(|&(it, boot)| (self.disk_client(it, Some(&base.view)), boot))
            .collect();

        let encoded_base = base.encode();
        let prepare = |it: &ControlClient, boot| it.prepare(boot, ballot, encoded_base.clone());
        let on_promise = |vote: Option<&Vote>| {
            proposal.on_promise(vote.map(|vote| (&vote.register, vote.header.recorded)))
        };
        if !self.canvass(&voters, ballot, &mut round, prepare, on_promise).await {
            return;
        }
        self.runtime.probe("cluster: step prepared");
        if proposal.has_adopted() {
            self.runtime.probe("cluster: ballot finishes another's record");
        }
        let Some(value) = proposal.value(base, draft, evidence) else {
            return self.runtime.probe("cluster: a verdict lacked the latest stamp");
        };
        let accept = |client: &ControlClient, boot| client.accept(boot, ballot, value.clone());
        let on_acceptance = |vote: Option<&Vote>| proposal.on_acceptance(vote.is_some());
        if self.canvass(&voters, ballot, &mut round, accept, on_acceptance).await {
            *self.decided_here.lock() = Some((ballot.epoch, began));
            self.runtime.probe("cluster: step decided");
            self.learn(&value);
        }
    }

    /// Runs one phase of `ballot`, and returns whether it passed. `count` is given each vote in
    /// favour, or `None` for a voter that failed.
    async fn canvass(
        &self,
        voters: &[(ControlClient, BootId)],
        ballot: Ballot,
        round: &mut u64,
        ask: impl Fn(&ControlClient, BootId) -> Pending<Vote>,
        mut count: impl FnMut(Option<&Vote>) -> Tally,
    ) -> bool {
        let mut votes = FuturesUnordered::new();
        for (client, boot) in voters {
            let vote = ask(client, *boot);
            votes.push(async move { (client, vote.await.ok()) });
        }
        let mut asked_at = Some(self.runtime.now());
        while let Some((client, vote)) = votes.next().await {
            if let Some(asked_at) = asked_at.take() {
                // A refusal may need no write, and so says little.
                let (now, mut last) = (self.runtime.now(), self.last_vote.lock());
                if last.is_none_or(|(at, took)| now - at >= VOTE_MEMORY || now - asked_at > took) {
                    *last = Some((now, now - asked_at));
                }
            }
            if let Some(Vote { header, granted, register }) = &vote {
                self.know(|knowledge| knowledge.saw(header));
                // Someone is ahead. Waiting for the other voters could mean waiting for a dead one.
                if !granted {
                    *round = register.promised.round.max(*round);
                    if register.promised.epoch > ballot.epoch && !register.base.is_empty() {
                        self.learn(&register.base);
                    }
                    let _ = self.catch_up(client, header).await;
                    return false;
                }
            }
            match count(vote.as_ref()) {
                Tally::Open => {}
                tally => return tally == Tally::Passed,
            }
        }
        false
    }
}
