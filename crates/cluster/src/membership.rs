//! One incarnation's handle on the cluster.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_disk::{Endpoint, Stamp};
use conclave_mesh::Mesh;
use conclave_runtime::{Bug, Instant, Runtime};
use conclave_transport::Credentials;
use conclave_types::{DiskId, Epoch, Level, Member, NodeId};

use crate::agent::Agent;
use crate::evidence::DiskEvidence;
use crate::jobs::{Job, JobKind, Standstill};
use crate::knowledge::Loading;
use crate::record::Record;
use crate::takeover::{Stage, Takeover};
use crate::waits::{DiskWait, Need, Waiting};
use crate::{Change, Config, EpochSummary, Error, Evicted, ProposeError, Settings, Timing, View};

/// Becomes a member as a new incarnation of `node`, or founds the cluster anew if it has no living
/// member. It waits for as long as that takes: for the disks to answer and be formatted, and for the
/// node's last incarnation to be evicted. The service's tasks run in `runtime`'s scope.
pub async fn join(runtime: &Runtime, config: &Config, node: NodeId) -> Result<Membership, Error> {
    if !config.nodes.contains_key(&node) {
        return Err(Error::UnknownNode(node));
    }
    let membership = Membership::obtain(runtime, config, node, None).await?;
    // Members of release 0.5 admit this one at levels that only they can serve.
    match membership.view().level {
        level if level < Level::OLDEST => {
            membership.leave().await;
            Err(Error::NeedsUpgrade(level))
        }
        _ => Ok(membership),
    }
}

/// Names a round to the vote disks that begins after [`Membership::ask`] was called. It serves one answer.
#[must_use]
pub struct Question(u64);

/// Shown to the simulator's checkers each time that a member is given a view.
#[derive(Clone, Debug)]
pub struct Published {
    pub member: Member,
    pub view: Arc<View>,
}

/// A member's standing in the cluster. Cheap to clone. Once it is evicted every call that waits
/// fails promptly; it never joins again. Dropping the last clone gives the membership up.
#[derive(Clone)]
pub struct Membership(Arc<Owner>);

struct Owner(Arc<Agent>);

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.end("it was shut down");
    }
}

impl Membership {
    pub(crate) async fn obtain(
        runtime: &Runtime,
        config: &Config,
        node: NodeId,
        mut first_record: Option<Record>,
    ) -> Result<Self, Error> {
        loop {
            let owner = Owner(Agent::start(runtime, config, node, first_record.clone()).await?);
            if owner.0.view_where(|_| true).await.is_ok() {
                return Ok(Self(Arc::new(owner)));
            }
            if let Some(error) = owner.0.failure.lock().take() {
                return Err(error);
            }
            first_record = owner.0.strangers.lock().right_record.take().or(first_record);
            runtime.sleep(config.settings.hurried_period).await;
        }
    }

    pub(crate) fn agent(&self) -> &Arc<Agent> {
        &self.0.0
    }

    fn admission(&self) -> &(Member, Mesh) {
        self.agent().admission.get().expect("a membership exists only once admitted")
    }

    pub fn me(&self) -> Member {
        self.admission().0
    }

    /// It learns of each view just before the view is published, and closes on eviction.
    pub fn mesh(&self) -> &Mesh {
        &self.admission().1
    }

    pub fn credentials(&self) -> &Credentials {
        &self.agent().config.credentials
    }

    pub fn settings(&self) -> &Settings {
        &self.agent().config.settings
    }

    /// Where to reach `disk`, if it is in the current view.
    pub fn endpoint(&self, disk: DiskId) -> Option<Endpoint> {
        let view = self.view();
        view.disks.contains_key(&disk).then(|| view.endpoint(disk))
    }

    /// The latest view that this member was given. It is always in it.
    pub fn view(&self) -> Arc<View> {
        self.look_at_view(Arc::clone)
    }

    /// The same for a glance, which writes nothing that other threads read.
    #[inline]
    pub fn look_at_view<R>(&self, look: impl FnOnce(&Arc<View>) -> R) -> R {
        look(self.agent().view.load().as_ref().expect("a membership exists only once admitted"))
    }

    /// That of [`Self::view`]. It takes no lock.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.agent().epoch.load(Ordering::Acquire))
    }

    /// Whether that view's role is [`crate::Role::Primary`]. It takes no lock either.
    #[inline]
    pub fn is_primary(&self) -> bool {
        self.agent().is_primary.load(Ordering::SeqCst)
    }

    /// Waits for a view of a later epoch than `epoch`.
    pub async fn view_after(&self, epoch: Epoch) -> Result<Arc<View>, Evicted> {
        self.agent().view_where(|view| view.epoch > epoch).await
    }

    /// Whether this incarnation is known to be over. `false` proves nothing: see [`Self::confirm`].
    pub fn is_evicted(&self) -> bool {
        self.agent().has_ended.load(Ordering::SeqCst)
    }

    /// Waits until this incarnation is over. Its writes may still land until others have fenced it.
    pub async fn evicted(&self) {
        self.agent().standing.wait_for(|standing| standing.ended.then_some(())).await;
    }

    /// Whether it is worth taking on new work: not if evicted, nor while a majority of the vote
    /// disks has been silent for so long that [`Self::confirm`] would only wait.
    pub fn in_contact(&self) -> bool {
        self.agent().in_contact.load(Ordering::Relaxed) && !self.is_evicted()
    }

    /// The same without the longer patience of members that all wait alike. So it turns false after
    /// [`Settings::contact_timeout`] exactly.
    pub fn has_answers(&self) -> bool {
        self.agent().has_answers.load(Ordering::Relaxed) && !self.is_evicted()
    }

    /// Whether a member, or a disk that is online, is still waited for although it is silent, or its device fails.
    pub fn misses_a_peer_or_a_disk(&self) -> bool {
        self.agent().know(|knowledge| knowledge.misses_a_peer_or_a_disk())
    }

    /// Whether no online disk of some mirror set has answered for seconds. Its data is out of reach, and no epoch can settle.
    pub fn misses_a_mirror_set(&self) -> bool {
        self.agent().know(|knowledge| knowledge.misses_a_mirror_set())
    }

    /// Whether this member's blocks keep taking long to a disk, and those of `other` do not.
    pub fn is_outpaced_by(&self, other: Member) -> bool {
        self.agent().quicker_members.read(|members| members.contains(&other))
    }

    /// The other members that run markedly later than most, though perhaps not enough to be evicted.
    pub fn ailing_members(&self) -> Vec<Member> {
        self.agent().know(|knowledge| knowledge.ailing_members())
    }

    /// Succeeds only if no view without this member had been published anywhere at the time of the
    /// call, which is when the question is queued. It waits while no vote-disk majority answers.
    pub fn confirm(&self) -> impl Future<Output = Result<(), Evicted>> + Send + '_ {
        self.answer_to(self.ask())
    }

    /// The first half of [`Self::confirm`], for a caller that has other work meanwhile.
    pub fn ask(&self) -> Question {
        Question(self.agent().rounds.request())
    }

    pub fn answer_to(
        &self,
        Question(round): Question,
    ) -> impl Future<Output = Result<(), Evicted>> + Send + '_ {
        self.agent().rounds.outcome(round)
    }

    /// Whether the eviction of `member` is known to be decided, even if no view shows it yet. Once a
    /// [`Self::confirm`] has succeeded, every eviction is known that had been published anywhere before it.
    pub fn knows_evicted(&self, member: Member) -> bool {
        self.agent().record.get().is_some_and(|record| record.view.has_evicted(member))
    }

    /// True only if nobody has joined since `view`, and the programs of all its members have `level`, finalized or not.
    pub fn all_since_support(&self, view: &View, level: Level) -> bool {
        self.agent().record.get().is_some_and(|record| {
            let supports = |it: &Member| {
                let info = record.member_infos.get(&it.node);
                info.is_some_and(|info| info.member == *it && info.newest_level >= level)
            };
            record.view.latest_lives == view.latest_lives && view.members.iter().all(supports)
        })
    }

    /// Makes `change` in a new epoch, and returns a view in which it is in effect.
    pub async fn propose(&self, change: Change) -> Result<Arc<View>, ProposeError> {
        if let Change::Resynced { .. }
        | Change::VoteSlotResynced { .. }
        | Change::VoteSlotsRenewed(_) = change
        {
            // A copy made during the resync must not pass for the disk once that is online.
            self.raise_stamp().await?;
        }
        let is_hasty = self.agent().runtime.planted(Bug("FinalizeIgnoresDisks"));
        let edit = move |draft: &mut Record, evidence: &DiskEvidence| match &change {
            Change::RaiseLevel { level, .. } if is_hasty => {
                let mut evidence = evidence.clone();
                let servers = evidence.sightings.values_mut().flat_map(|it| &mut it.shown);
                servers.for_each(|shown| shown.newest_level = *level);
                change.apply(draft, &evidence)
            }
            _ => change.apply(draft, evidence),
        };
        self.agent().amend(edit).await
    }

    /// Once this returns, a copy of any disk of the group that was made before the call is
    /// recognised as rolled back before it can be read, even after a stop of the whole cluster.
    /// It takes four rounds to the disks, two of them durable, and no new epoch.
    pub async fn raise_stamp(&self) -> Result<Stamp, Evicted> {
        self.agent().raise_stamp().await
    }

    /// For the control node, which has found every ring whole on the vote slots that were online in `epoch`, unless they have
    /// changed since. From level 7 on that is stored. Below it, each control node has to find out anew.
    pub async fn note_whole_logs(&self, epoch: Epoch) -> Result<(), Evicted> {
        assert_eq!(self.view().control, self.me(), "invariant 15: only the control node says so");
        // An image from during the refill must not pass for the disk.
        self.raise_stamp().await?;
        self.agent().logs_whole_in.fetch_max(epoch.0, Ordering::SeqCst);
        if self.view().level < Level::V0_7 {
            return Ok(());
        }
        let note = move |draft: &mut Record, _: &_| {
            if draft.view.logs_whole_in < epoch {
                draft.view.logs_whole_in = epoch;
                draft.note(crate::Event::LogsWhole);
            }
            Ok(())
        };
        self.agent().amend(note).await.map(drop).map_err(|_| Evicted)
    }

    /// [`Self::view`], with what this member has [noted](Self::note_whole_logs) and no record has stored.
    pub fn view_with_whole_logs(&self) -> View {
        let mut view = View::clone(&self.view());
        let noted = Epoch(self.agent().logs_whole_in.load(Ordering::SeqCst));
        view.logs_whole_in = view.logs_whole_in.max(noted);
        view
    }

    /// For a `disk` that is [irreplaceable](View::irreplaceable_since) in `view`. Once this has returned true, the disk
    /// is not taken back without a write that it had answered by `written_at`, except by a cold start. The caller
    /// promises to let no later write to it end without a receipt. It returns false only if `view` has been replaced.
    pub async fn take_receipt(
        &self,
        disk: DiskId,
        view: &View,
        written_at: Instant,
    ) -> Result<bool, Evicted> {
        self.agent().take_receipt(disk, view, written_at).await
    }

    /// Shows operators that this member waits for `disks`, until what is returned is dropped.
    pub fn note_wait(&self, need: Need, disks: impl IntoIterator<Item = DiskId>) -> Waiting {
        self.agent().waits.begin(DiskWait { need, disks: disks.into_iter().collect() })
    }

    /// See [`Self::note_wait`].
    pub fn disk_waits(&self) -> Vec<DiskWait> {
        self.agent().waits.list()
    }

    /// Has the watchdog follow `job`, until what is returned is dropped.
    pub fn watch_job(&self, kind: JobKind, job: &Job) -> impl Drop + Send + Sync + use<> {
        self.agent().jobs.watch(kind, job)
    }

    /// Those of such jobs that have finished nothing for some seconds, as of the last beat.
    pub fn standstills(&self) -> Vec<Standstill> {
        self.agent().jobs.standstills()
    }

    /// Says that the layers above are open, so that the next newcomer need wait no longer.
    pub fn note_opened(&self) {
        self.agent().know(|knowledge| (knowledge.has_opened, knowledge.alarmed) = (true, true));
    }

    /// Has nobody admitted for `length` from now, whatever was asked before. Members can then leave
    /// only so often, which lets work end that each departure begins again.
    pub fn hold_newcomers(&self, length: Duration) {
        self.agent().know(|knowledge| knowledge.hold_newcomers(length));
    }

    /// Says that members may fill their own links for `length` from now, whatever was said before. This one
    /// then finds nobody slow whose heartbeats are only somewhat late.
    pub fn expect_full_links(&self, length: Duration) {
        self.agent().know(|knowledge| knowledge.expect_full_links(length));
    }

    /// Says that a recovery may make members slow, and that their eviction would begin it again. For as long as
    /// any [holds newcomers](Self::hold_newcomers), one is then slow only if no other has been nearly as late.
    pub fn bear_slow_members(&self) {
        self.agent().know(|knowledge| knowledge.bear_slow_members());
    }

    /// Whether the heartbeats of every member are late to `disk`, and quick to most others. So its own link is at fault.
    pub fn is_late_for_all(&self, disk: DiskId) -> bool {
        self.agent().know(|knowledge| knowledge.is_late_for_all(disk))
    }

    /// Says that this member is writing a bulk load, which may fill its link or its machine. Unless it is pivotal, it is slow
    /// meanwhile only if it crawls: its eviction would lose that work, and the next member would fare no better.
    pub fn begin_bulk_load(&self) -> Loading {
        match self.agent().runtime.planted(conclave_runtime::Bug("LoadIsNoExcuse")) {
            true => Loading::default(),
            false => self.agent().know(|knowledge| knowledge.loads.clone()),
        }
    }

    /// Says that this member is reading from the disks at a rate which may fill its link, and which no slow link would carry.
    /// For a moment it is then slow only if it crawls, even if it is pivotal: its heir would have to read the same.
    pub fn note_heavy_reads(&self) {
        self.agent().know(|knowledge| knowledge.note_heavy_reads());
    }

    /// Says whether the other members' work passes through this one. If so, they wait less for it.
    pub fn set_pivotal(&self, is_pivotal: bool) {
        self.agent().know(|knowledge| knowledge.is_pivotal = is_pivotal);
    }

    pub fn is_pivotal(&self) -> bool {
        self.agent().know(|knowledge| knowledge.is_pivotal)
    }

    /// Says for how long this member's tasks have been waiting for each other, and for nothing outside
    /// it. After a few seconds it is evicted, as only that ends them.
    pub fn note_impasse(&self, length: Duration) {
        self.agent().know(|knowledge| knowledge.impasse = length);
    }

    /// Says that this member's blocks have waited for a disk. All members then try their data paths
    /// for a while, and if those are at fault, either this member or the disk goes.
    pub fn doubt_data_paths(&self) {
        self.agent().know(|knowledge| knowledge.doubt_data_paths());
    }

    /// For how long such a trial has found the way to `disk` quick. Zero while this member's own tasks
    /// lag, as its blocks then wait for those.
    pub fn data_path_clear_for(&self, disk: DiskId) -> Duration {
        self.agent().know(|knowledge| knowledge.data_path_clear_for(disk))
    }

    /// Whether such a trial is under way, and gets its answers from `disk` within a second.
    pub fn data_path_works(&self, disk: DiskId) -> bool {
        self.agent().know(|knowledge| knowledge.data_path_works(disk))
    }

    /// For the history: this member took `took` to recover what those evicted in `epoch` left.
    pub fn note_recovery(&self, epoch: Epoch, took: Duration) {
        let timing = Timing { fencing: None, recovery: Some(took) };
        self.agent().know(|knowledge| knowledge.note_timing(epoch, timing));
    }

    /// Says that this member has reached `stage` in `epoch`. That counts for the last failover, if it was no
    /// later and still lacks the stage, so a layer may report every epoch.
    pub fn reach(&self, epoch: Epoch, stage: Stage) {
        self.agent().takeover.reach(epoch, stage, self.agent().runtime.now());
    }

    /// The same for a stage that is reached piece by piece, and only if `evicted` left such work. The last
    /// piece counts, if the last failover evicted that member.
    pub fn reach_for(&self, evicted: Member, stage: Stage) {
        self.agent().takeover.reach_for(evicted, stage, self.agent().runtime.now());
    }

    /// Says that a client's transaction has committed here. But for [`Stage::FirstCommit`] it costs one relaxed load.
    #[inline]
    pub fn note_commit(&self) {
        if self.agent().takeover.awaits_commit() {
            self.agent().takeover.note_commit(self.agent().runtime.now());
        }
    }

    /// The last failover that this member has lived through, as far as it has come.
    pub fn last_takeover(&self) -> Option<Takeover> {
        self.agent().takeover.last(self.agent().runtime.now())
    }

    /// The level that the disks had before `conclave upgrade` raised them, if it has.
    pub fn upgraded_from(&self) -> Option<Level> {
        self.history().iter().find_map(EpochSummary::upgraded_from)
    }

    /// The recent epochs, oldest first.
    pub fn history(&self) -> Vec<EpochSummary> {
        self.agent().know(|knowledge| knowledge.history())
    }

    /// How long a majority of the vote disks took to answer the last heartbeat.
    pub fn heartbeat_latency(&self) -> Duration {
        let report = self.agent().know(|knowledge| knowledge.report());
        report.map(|report| report.vote_latency).unwrap_or_default()
    }

    /// Takes this member off duty, for good, and returns a view that says so.
    pub async fn drain(&self) -> Result<Arc<View>, Evicted> {
        let me = self.me();
        let drain = move |draft: &mut Record, _: &_| {
            draft.drain(me);
            Ok(())
        };
        self.agent().amend(drain).await.map_err(|_| Evicted)
    }

    /// The same, unless no other member would be left on duty.
    pub async fn drain_unless_last(&self) -> Result<Arc<View>, ProposeError> {
        let me = self.me();
        let drain = move |draft: &mut Record, _: &_| {
            draft.drain(me);
            let is_last = draft.view.is_closing() && !draft.events().is_empty();
            if is_last { Err(crate::Refusal::LastOnDuty) } else { Ok(()) }
        };
        self.agent().amend(drain).await
    }

    /// Gives up the membership. The others evict it at once, and record that it left.
    pub async fn leave(&self) {
        let agent = self.agent();
        agent.know(|knowledge| (knowledge.leaving, knowledge.alarmed) = (true, true));
        // Nobody may be left to evict it. This is time enough for its last words to get out.
        let _ = agent.runtime.timeout(self.settings().beat_period, self.evicted()).await;
        agent.end("it left");
    }
}

impl std::fmt::Debug for Membership {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Membership").field(&self.me()).finish()
    }
}
