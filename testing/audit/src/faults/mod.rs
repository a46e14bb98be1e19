//! Everything that the audit does to a cluster. Each fault is repaired before the next, but in
//! [`storms`].

mod age;
mod backups;
mod chains;
mod damage;
mod disks;
mod drains;
mod instances;
mod limits;
mod logs;
mod lone_copy;
mod machines;
mod migrations;
mod minorities;
mod office;
mod paths;
mod reshaping;
mod runs;
mod sites;
mod slow;
mod storms;
mod upgrades;

use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::Duration;

use clap::ValueEnum;
use conclave_testbed::NetworkPath;

pub use self::backups::Taken;
use self::disks::Return;
pub use self::lone_copy::CHECKPOINT_SECONDS;
use self::lone_copy::Damage;
pub use self::migrations::MIGRATING;
pub use self::paths::with_late_heartbeats;
use self::reshaping::Mishap;
pub use self::sites::VOTE_PATIENCE_SECONDS;
use crate::draws::random_range;
use crate::stage::{Stage, any};

/// How long a fault goes on once the survivors are at work. The victims' clients keep asking.
pub(crate) const LINGER: Duration = Duration::from_millis(1500);

/// Longer than the 10 s after which a blocked request must be answered.
const OUTAGE: Duration = Duration::from_secs(14);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    KillOne,
    KillControl,
    KillHub,
    /// The hub dies, and its heir up to 10 s after it has taken over
    KillHubAndHeir,
    /// The hub dies four times under long pipelines, with their answers unsent or their redo unwritten
    KillHubInChains,
    /// Kill a home other than the hub
    KillHome,
    /// Pause one until it has been evicted
    PauseHome,
    /// Drain one
    DrainHome,
    /// All instances but one
    KillSeveral,
    /// An instance's writes stop reaching the disks, and it dies while it still talks to its peers
    KillWithRedoUnwritten,
    KillAllInstances,
    /// Every instance and every disk server
    KillEverything,
    /// An instance dies while it builds an index on a table that every payment writes
    KillIndexBuilder,
    /// The hub dies at each step of a flush in turn
    KillWhileFlushing,
    /// Another instance dies at each step of a compaction in turn
    KillWhileCompacting,
    /// An instance dies at each step of a large job in turn
    KillInLargeWork,
    /// An instance pauses in the middle of a large change
    PauseInLargeWork,
    /// Instances other than the hub die in turn, while their clients write under advisory locks
    KillLockHolders,
    /// Instances die in the middle of changes of schema: their own, or another's
    KillInMigrations,
    /// The same with pauses
    PauseInMigrations,
    /// An instance dies while its payments wait on the hub for a row
    KillBehindLockedRow,
    /// An instance dies and is started again, every 2 s
    CrashLoop,
    /// Instances are drained again and again, up to epoch 500, and then the hub dies
    HundredsOfEpochs,
    /// The same for 2,000 more, beside one that stays. Sizes and memory must stay flat. Only if named
    ThousandsOfEpochs,
    /// A new incarnation arrives before the old one has been missed
    RestartAtOnce,
    /// The hub gets SIGTERM
    DrainHub,
    /// The hub gets SIGINT, and hands nothing over
    InterruptHub,
    /// Each instance in turn is drained and started again
    RollingRestart,
    /// Each disk and then each instance is stopped, and started from the program of --upgrade-to
    RollingUpgrade,
    /// Every process is killed into the next release, back, and forward again. One dies as that is finalized
    UpgradeBackAndFinalize,
    /// Only forward and back, for two releases of one level. Only if named
    UpgradeAndGoBack,
    /// The hub dies while it drains
    KillWhileDraining,
    /// Another instance dies while the hub drains
    KillHeirWhileDraining,
    /// The hub is removed from the cluster, and added again
    RemoveInstance,
    /// The same once it has died
    RemoveDeadInstance,
    /// This needs the work to be on the hub
    KillStandby,
    /// Both at once, or the standby while it takes over. This needs the work to be on the hub
    KillHubAndStandby,
    /// The standby stops following for a moment, and the hub dies then. This needs the work to be on the hub
    KillHubAheadOfStandby,
    PauseOne,
    PauseControl,
    PauseHub,
    PauseSeveral,
    PauseAllInstances,
    /// An instance pauses until runs that it was reading have been freed, and their space reused
    PauseReadingRuns,
    /// The hub and a vote disk pause together, as if their machine had
    PauseHubWithDisk,
    /// The hub pauses for 20 s
    PauseHubForLong,
    /// Pauses of about the time that it takes to be evicted
    PauseBriefly,
    /// The hub runs for 20 ms in every 920
    LimpingHub,
    /// The same for another instance
    LimpingOne,
    /// Every link between instances is 30 ms late, so nobody is to blame
    SlowLinksOfAll,
    /// All that the hub sends or is sent is 30 ms late
    SlowLinkOfHub,
    /// One packet in five that the hub sends or is sent is lost
    LossyLinkOfHub,
    /// One thread of the hub stops in the middle of a task
    DeadlockedHub,
    /// The hub dies, and others at random moments of its recovery
    KillDuringRecovery,
    /// The hub dies, and the control node while it seals the hub's log
    KillWhileSealing,
    /// The hub dies, and a disk during its recovery
    KillDiskDuringRecovery,
    /// Everything dies, and dies again while it starts
    KillDuringColdStart,
    /// An instance is cut off from everything but its clients
    IsolateOne,
    /// The same while the schema rests, so that it has all that it needs to give a stale answer
    IsolateWarm,
    /// The same for the hub, and for longer than a request may be blocked
    IsolateHub,
    /// Two sides, which both reach the disks
    Split,
    /// Two sides that reach different disks: the smaller has the vote majority
    SplitWithDisks,
    /// One instance's messages to another are lost
    CutOneWay,
    /// The hub sends, but hears nothing
    Deafen,
    /// The hub hears, but nothing that it sends arrives
    Mute,
    /// An instance reaches its peers, but no vote disk
    CutFromVoteDisks,
    /// All heartbeats to the vote disks are 5 s late, and nothing else is wrong
    LateHeartbeats,
    /// Those of one instance are now and then up to 1 s late
    UnevenHeartbeats,
    /// All are 5 s late, and the hub dies
    KillBehindLateHeartbeats,
    /// The hub's heartbeats reach the disks, but its blocks do not
    CutBlocksOfHub,
    /// The same for another instance
    CutBlocksOfOne,
    /// An instance exchanges heartbeats with the others, but no pages or locks
    CutMeshOfOne,
    /// The reverse
    CutHeartbeatsOfOne,
    /// A round trip from the hub to a disk takes 4 s
    SlowDisksOfHub,
    /// A round trip between the hub and one other instance takes 0.8 s
    SlowLinkBetweenTwo,
    KillDisk,
    KillVoteDisk,
    PauseDisk,
    PauseVoteDisk,
    /// A majority of the vote disks is paused for longer than a request may be blocked
    PauseVoteMajority,
    /// Both copies of some data are paused for as long
    PauseMirrors,
    KillAllDisks,
    BlankDisk,
    /// Every vote disk is swapped as soon as `status` allows, beside an instance that never ran. One is then lost, and everything restarts
    SwapVoteDisks,
    OldDisk,
    /// The three disks of one failure group die together with the hub, and return blank
    BlankFailureGroup,
    /// They are rolled back while everything is down
    OldFailureGroup,
    /// Of two failure groups, one dies together with the hub or the control node
    KillMachine,
    /// The same, and the hub's log has lost its last writes on the disks that are left
    KillMachineAndLoseWrites,
    /// A site with data loses power, and returns once a vote has moved
    LoseSite,
    /// It is cut off from the other two
    CutOffSite,
    /// The two sites with data are cut from each other, and both reach the third
    CutBetweenSites,
    /// The site that only votes is cut off
    CutOffThirdSite,
    /// Two sites are lost at once, and the last is opened. Their disks return as they were, and then blank
    OpenLastSite,
    /// A site is cut off while the others go on. A copy of it is opened after the last fault
    OpenCutOffSite,
    /// A vote disk is rolled back while everything is down
    OldDiskAtColdStart,
    BlankDiskAtColdStart,
    /// A vote disk is rolled back while every disk is down, and the instances live on
    OldDiskAmongRestarted,
    /// Everything dies. A disk returns a moment old, and its mirror is late
    OldDiskWithoutMirror,
    /// The same with a second disk late
    OldDiskWithoutTwo,
    /// The same for only the disk and its mirror, while the instances live on
    OldDiskRestartsAlone,
    /// A disk restarts, with all that it had, while its mirror is down
    DiskRestartsAlone,
    /// Of three vote disks, one returns old and one has missed the same epochs. The third is late
    OldVoteMajority,
    /// Runs rot on a disk while its mirror is away, which is then compared with it in full
    RotBeforeResync,
    /// A disk has lost the last write of a page, and its mirror is away while every instance dies
    LostWriteWithoutMirror,
    /// The same with zeros in place of the page, while the database grows
    ZerosWithoutMirror,
    /// The same with garbage
    GarbageWithoutMirror,
    /// An old copy is put in the place of a disk while its server runs
    SwapUnderServer,
    /// A vote disk answers late, so that the logs go on without it
    SlowDisk,
    /// Both disks of a pair, of which at most one votes, take over a second for each block
    SlowPair,
    /// The same, and then every instance is killed
    SlowPairKillingAll,
    /// The hub dies while a vote disk lacks its last commits
    KillAheadOfVoteDisk,
    AddDisk,
    RemoveVoteDisk,
    ReplaceVoteDisk,
    ReplaceDeadVoteDisk,
    /// A vote disk dies, and once the cluster has repaired itself, its mirror. Both return blank
    LoseDisksInTurn,
    /// A disk is being added, and the control node dies
    AddDiskKillingControl,
    /// A disk is being removed, and the control node pauses until it is evicted
    RemoveDiskPausingControl,
    /// A vote disk is being replaced, and dies for good
    ReplaceKillingOld,
    /// A vote disk is being replaced, and its successor restarts
    ReplaceKillingNew,
    /// A vote disk is being replaced, and every process dies
    ReplaceKillingEverything,
    /// A disk is replaced while it, or its mirror, has blocks that have rotted
    ReplaceBesideRot,
    /// A backup is taken, and restored after the last fault
    BackUp,
    /// The same while the command, the hub and a disk die
    BackUpThroughFailures,
    /// The same while one link between instances is slow
    BackUpOverSlowLink,
    /// Four backups share a directory while the command and the hub die, and one is removed
    BackUpIncrementally,
    /// A backup is timed, and another falls silent once it has its instant
    BackUpAndFallSilent,
    /// An archive is kept while its command, the hub, the control node and everything die, and two moments are restored
    ArchiveThroughFailures,
    /// A standby cluster follows while its relay, instances and everything die on both sides. It is compared, and promoted
    FollowThroughFailures,
    /// The cluster gives its place to a standby as its hub dies, and takes it back. The standby is compared, and promoted
    SwitchOverAndBack,
    /// Clients hold rows, silently or busily, and others wait for them
    HoldRows,
    /// Callers fall silent in a handshake, a login, a result and a load. This takes five minutes
    Loiter,
    /// A report stays open until the before-images that it needs have been spilled
    LongReport,
    /// Blocks of a running disk are overwritten, and the control node dies during the scrub
    Scrub,
    /// Blocks of one disk are overwritten, and then everything is read afresh
    CorruptBlocks,
    /// The disk group fills up, and the hub dies then
    FullDisks,
    /// The hub's log fills up, and it dies then
    FullLog,
    /// Wall clocks jump by days, either way, beside an archive that is restored, and the hub dies then
    ClockJumps,
    /// Up to a dozen faults of any kind overlap, at random offsets. A failure group may return blank or old
    Storm,
    /// The hub dies, and a disk fails during its recovery. More may follow
    StormInRecovery,
    /// Faults overlap while an instance drains
    StormInDrain,
    /// The same while a backup is added to a series
    StormInBackup,
    /// The same while a disk is added, replaced or removed
    StormInMove,
    /// The same while a disk has rotted, and is being scrubbed
    StormInScrub,
}

impl Fault {
    /// These need a slowed or shrunken cluster, which would skew the others' stalls.
    pub const SLOWING: &[Self] = &[
        Self::KillWhileSealing,
        Self::ClockJumps,
        Self::FullLog,
        Self::FullDisks,
        Self::KillWhileFlushing,
        Self::KillWhileCompacting,
    ];

    /// The links of a disk that was added cannot be cut, so no cut may follow one of these.
    pub const RESHAPING: &[Self] = &[
        Self::AddDisk,
        Self::RemoveVoteDisk,
        Self::ReplaceVoteDisk,
        Self::ReplaceDeadVoteDisk,
        Self::AddDiskKillingControl,
        Self::RemoveDiskPausingControl,
        Self::ReplaceKillingOld,
        Self::ReplaceKillingNew,
        Self::ReplaceKillingEverything,
        Self::ReplaceBesideRot,
    ];

    /// A round of these is long, and bounds no wait.
    pub const STORMS: &[Self] = &[
        Self::Storm,
        Self::StormInRecovery,
        Self::StormInDrain,
        Self::StormInBackup,
        Self::StormInMove,
        Self::StormInScrub,
    ];

    /// These need frequent checkpoints.
    pub const OF_A_LONE_COPY: &[Self] =
        &[Self::LostWriteWithoutMirror, Self::ZerosWithoutMirror, Self::GarbageWithoutMirror];

    /// So do these, and a hub that has all pages in its cache.
    pub const OF_A_SLOW_PAIR: &[Self] = &[Self::SlowPair, Self::SlowPairKillingAll];

    /// These need a failure group of several disks.
    pub const OF_A_GROUP: &[Self] = &[Self::BlankFailureGroup, Self::OldFailureGroup];

    /// These need a cluster of two failure groups.
    pub const OF_A_MACHINE: &[Self] = &[Self::KillMachine, Self::KillMachineAndLoseWrites];

    /// These need a cluster of three sites.
    pub const OF_A_SITE: &[Self] = &[
        Self::LoseSite,
        Self::CutOffSite,
        Self::CutBetweenSites,
        Self::CutOffThirdSite,
        Self::OpenCutOffSite,
        Self::OpenLastSite,
    ];

    /// These bring the trades that migrate into their round.
    pub const OF_MIGRATIONS: &[Self] = &[Self::KillInMigrations, Self::PauseInMigrations];

    pub const OF_THE_STANDBY: &[Self] =
        &[Self::KillStandby, Self::KillHubAndStandby, Self::KillHubAheadOfStandby];

    /// These bring the back office into their round.
    pub const OF_THE_OFFICE: &[Self] =
        &[Self::KillInLargeWork, Self::PauseInLargeWork, Self::KillLockHolders];

    /// These only end or pause processes, which is no cause to lose a slot of the feed.
    const KEEPING_SLOTS: &[Self] = &[
        Self::KillOne,
        Self::KillControl,
        Self::KillHub,
        Self::KillHubAndHeir,
        Self::KillHome,
        Self::KillSeveral,
        Self::KillWithRedoUnwritten,
        Self::KillAllInstances,
        Self::KillEverything,
        Self::KillDuringRecovery,
        Self::RestartAtOnce,
        Self::RollingRestart,
        Self::DrainHub,
        Self::DrainHome,
        Self::PauseOne,
        Self::PauseControl,
        Self::PauseHub,
        Self::PauseHome,
        Self::ArchiveThroughFailures,
        Self::FollowThroughFailures,
    ];

    fn note_hazard_to_slots(self, stage: &Stage) {
        let hazards = &stage.crowd.slot_hazards;
        if hazards.load(Ordering::SeqCst).is_multiple_of(2) != Self::KEEPING_SLOTS.contains(&self) {
            hazards.fetch_add(1, Ordering::SeqCst);
        }
    }

    pub fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().to_owned()
    }

    #[expect(clippy::too_many_lines, reason = "it is a table, with a line for each fault")]
    pub(crate) fn inflict(self, stage: &mut Stage) {
        self.note_hazard_to_slots(stage);
        let all = Vec::from_iter(stage.instances());
        let (one, control, hub) = (stage.ordinary(), stage.control(), stage.hub());
        let several = Vec::from_iter(stage.instances().filter(|&id| id != one));
        let (plain_disk, vote_disk) = (stage.any_disk(false), stage.any_disk(true));
        match self {
            Self::KillOne => instances::kill(stage, &[one]),
            Self::KillControl => instances::kill(stage, &[control]),
            Self::KillHub => instances::kill(stage, &[hub]),
            Self::KillHubAndHeir => instances::kill_with_heir(stage, hub),
            Self::KillHubInChains => chains::kill_hub(stage),
            Self::KillHome => instances::kill(stage, &[stage.other_home()]),
            Self::PauseHome => instances::pause(stage, &[stage.other_home()]),
            Self::DrainHome => drains::drain(stage, stage.other_home()),
            Self::KillSeveral => instances::kill(stage, &several),
            Self::KillWithRedoUnwritten => {
                instances::kill_with_redo_unwritten(stage, any(&[one, hub]))
            }
            Self::KillAllInstances => instances::kill(stage, &all),
            Self::KillEverything => instances::kill_everything(stage, 1),
            Self::KillIndexBuilder => instances::kill_index_builder(stage, any(&[one, hub])),
            Self::KillWhileFlushing => {
                runs::kill_at_each(stage, runs::STEPS_OF_A_FLUSH, |it| it.hub())
            }
            Self::KillWhileCompacting => {
                runs::kill_at_each(stage, runs::STEPS_OF_A_COMPACTION, |it| it.ordinary())
            }
            Self::KillInLargeWork => office::kill_at_each_step(stage),
            Self::PauseInLargeWork => office::pause_manager(stage, any(&[one, hub])),
            Self::KillLockHolders => office::kill_lock_holders(stage),
            Self::KillBehindLockedRow => instances::kill_behind_locked_row(stage, one, hub),
            Self::KillInMigrations => migrations::strike_in_each(stage, instances::kill),
            Self::PauseInMigrations => migrations::strike_in_each(stage, instances::pause),
            Self::CrashLoop => age::crash_in_a_loop(stage, one),
            Self::ThousandsOfEpochs => age::soak(stage),
            Self::HundredsOfEpochs => age::drain_for_hundreds_of_epochs(stage),
            Self::RestartAtOnce => instances::restart_at_once(stage, hub),
            Self::DrainHub => drains::drain(stage, hub),
            Self::InterruptHub => drains::interrupt(stage, hub),
            Self::RollingRestart => drains::restart_in_turn(stage),
            Self::RollingUpgrade => drains::upgrade_in_turn(stage),
            Self::UpgradeBackAndFinalize => upgrades::roll_and_finalize(stage),
            Self::UpgradeAndGoBack => {
                upgrades::roll_forward_and_back(stage);
                stage.repair();
            }
            Self::KillWhileDraining => drains::kill_leaver(stage, hub),
            Self::KillHeirWhileDraining => drains::kill_heir(stage, hub),
            Self::RemoveInstance => drains::remove(stage, hub),
            Self::RemoveDeadInstance => drains::remove_dead(stage, hub),
            Self::KillStandby => instances::kill(stage, &[stage.standby()]),
            Self::KillHubAndStandby => instances::kill_in_turn(stage, &[hub, stage.standby()]),
            Self::KillHubAheadOfStandby => instances::kill_ahead_of_standby(stage),
            Self::PauseOne => instances::pause(stage, &[one]),
            Self::PauseControl => instances::pause(stage, &[control]),
            Self::PauseHub => instances::pause(stage, &[hub]),
            Self::PauseSeveral => instances::pause(stage, &several),
            Self::PauseAllInstances => instances::pause(stage, &all),
            Self::PauseReadingRuns => runs::pause_until_its_runs_are_reused(stage, one),
            Self::PauseHubWithDisk => disks::pause_with_instance(stage, hub, vote_disk),
            Self::PauseHubForLong => instances::pause_for_long(stage, hub),
            Self::PauseBriefly => instances::pause_briefly(stage),
            Self::LimpingHub => slow::limp(stage, hub),
            Self::LimpingOne => slow::limp(stage, one),
            Self::SlowLinksOfAll => slow::slow_all_links(stage),
            Self::SlowLinkOfHub => slow::slow_link(stage, hub),
            Self::LossyLinkOfHub => slow::lossy_link(stage, hub),
            Self::DeadlockedHub => slow::deadlock(stage, hub),
            Self::KillDuringRecovery => instances::kill_during_recovery(stage, hub),
            Self::KillWhileSealing => instances::kill_while_sealing(stage, control, hub),
            Self::KillDiskDuringRecovery => disks::kill_during_recovery(stage, hub, vote_disk),
            Self::KillDuringColdStart => instances::kill_everything(stage, 4),
            Self::IsolateOne => instances::isolate(stage, one, Duration::ZERO),
            Self::IsolateWarm => instances::isolate_warm(stage, one),
            Self::IsolateHub => instances::isolate(stage, hub, OUTAGE),
            Self::Split => instances::split(stage),
            Self::SplitWithDisks => instances::split_with_disks(stage, one),
            Self::CutOneWay => instances::cut_one_way(stage, hub),
            Self::Deafen => instances::cut_one_direction(stage, hub, false),
            Self::Mute => instances::cut_one_direction(stage, hub, true),
            Self::CutFromVoteDisks => instances::cut_from_vote_disks(stage, one),
            Self::LateHeartbeats => paths::late_heartbeats(stage),
            Self::UnevenHeartbeats => paths::uneven_heartbeats(stage, one),
            Self::KillBehindLateHeartbeats => paths::kill_behind_late_heartbeats(stage, hub),
            Self::CutBlocksOfHub => paths::cut_path(stage, hub, NetworkPath::DiskData),
            Self::CutBlocksOfOne => paths::cut_path(stage, one, NetworkPath::DiskData),
            Self::CutMeshOfOne => paths::cut_path(stage, one, NetworkPath::Mesh),
            Self::CutHeartbeatsOfOne => paths::cut_path(stage, one, NetworkPath::Heartbeat),
            Self::SlowDisksOfHub => paths::slow_links_to_disks(stage, hub),
            Self::SlowLinkBetweenTwo => paths::slow_one_link(stage, hub, one),
            Self::KillDisk => disks::kill(stage, plain_disk, Return::Intact),
            Self::KillVoteDisk => disks::kill(stage, vote_disk, Return::Intact),
            Self::PauseDisk => disks::pause(stage, plain_disk),
            Self::PauseVoteDisk => disks::pause(stage, vote_disk),
            Self::PauseVoteMajority => disks::pause_vote_majority(stage),
            Self::PauseMirrors => disks::pause_mirrors(stage),
            Self::KillAllDisks => disks::kill_all(stage, vote_disk, Return::Intact),
            Self::OldDiskAmongRestarted => disks::kill_all(stage, vote_disk, Return::Old),
            Self::BlankDisk => disks::kill(stage, vote_disk, Return::Blank),
            Self::SwapVoteDisks => disks::swap_all_that_vote(stage),
            Self::OldDisk => disks::kill(stage, vote_disk, Return::Old),
            Self::BlankFailureGroup => disks::lose_group(stage, hub),
            Self::OldFailureGroup => disks::roll_back_group(stage),
            Self::LoseSite => sites::lose(stage),
            Self::CutOffSite => sites::cut_off(stage),
            Self::CutBetweenSites => sites::cut_between(stage),
            Self::CutOffThirdSite => sites::cut_off_the_third(stage),
            Self::OpenLastSite => minorities::open_the_last(stage),
            Self::OpenCutOffSite => minorities::copy_one_that_is_cut_off(stage),
            Self::KillMachine => machines::kill(stage),
            Self::KillMachineAndLoseWrites => machines::kill_and_lose_writes(stage),
            Self::OldDiskAtColdStart => disks::swap_while_down(stage, vote_disk, Return::Old),
            Self::BlankDiskAtColdStart => disks::swap_while_down(stage, vote_disk, Return::Blank),
            Self::OldDiskWithoutMirror => logs::start_without_mirror(stage, plain_disk),
            Self::OldDiskWithoutTwo => logs::start_without_two(stage, plain_disk),
            Self::OldDiskRestartsAlone => logs::restart_without_mirror(stage, plain_disk),
            Self::OldVoteMajority => disks::start_with_old_vote_majority(stage),
            Self::RotBeforeResync => damage::rot_before_resync(stage, plain_disk),
            Self::LostWriteWithoutMirror => lone_copy::damage(stage, Damage::LostWrite),
            Self::ZerosWithoutMirror => lone_copy::damage(stage, Damage::Zeros),
            Self::GarbageWithoutMirror => lone_copy::damage(stage, Damage::Garbage),
            Self::SwapUnderServer => disks::swap_under_server(stage, any(&[plain_disk, vote_disk])),
            Self::SlowDisk => logs::slow_disk(stage),
            Self::SlowPair => disks::slow_pair(stage, &[]),
            Self::SlowPairKillingAll => disks::slow_pair(stage, &all),
            Self::KillAheadOfVoteDisk => logs::kill_ahead_of_a_vote_disk(stage),
            Self::LoseDisksInTurn => disks::lose_in_turn(stage),
            Self::DiskRestartsAlone => disks::restart_without_mirror(stage, plain_disk),
            Self::AddDisk => reshaping::add(stage, Mishap::None),
            Self::RemoveVoteDisk => reshaping::remove(stage, vote_disk, Mishap::None),
            Self::ReplaceVoteDisk => reshaping::replace(stage, vote_disk, Mishap::None),
            Self::ReplaceDeadVoteDisk => reshaping::replace_dead(stage, vote_disk),
            Self::AddDiskKillingControl => reshaping::add(stage, Mishap::ControlDies),
            Self::RemoveDiskPausingControl => {
                reshaping::remove(stage, plain_disk, Mishap::ControlPauses)
            }
            Self::ReplaceKillingOld => {
                reshaping::replace(stage, vote_disk, Mishap::DiskDies(vote_disk))
            }
            Self::ReplaceKillingNew => {
                reshaping::replace(stage, vote_disk, Mishap::NewestDiskRestarts)
            }
            Self::ReplaceKillingEverything => {
                reshaping::replace(stage, vote_disk, Mishap::EverythingDies)
            }
            Self::ReplaceBesideRot => damage::replace_beside_rot(stage, plain_disk),
            Self::BackUpOverSlowLink => backups::back_up_over_slow_link(stage, hub),
            Self::ArchiveThroughFailures => backups::archive_through_failures(stage),
            Self::FollowThroughFailures => backups::follow_through_failures(stage),
            Self::SwitchOverAndBack => backups::switch_over_and_back(stage, hub),
            Self::BackUp => backups::back_up(stage),
            Self::BackUpThroughFailures => backups::back_up_through_failures(stage, hub, vote_disk),
            Self::BackUpIncrementally => backups::back_up_incrementally(stage),
            Self::BackUpAndFallSilent => backups::back_up_and_fall_silent(stage),
            Self::HoldRows => limits::bear(stage, |crowd| crowd.hold_rows(one, any(&several))),
            Self::Loiter => limits::bear(stage, |crowd| crowd.loiter(one)),
            Self::LongReport => limits::outgrow_snapshot_memory(stage),
            Self::Scrub => damage::scrub(stage, any(&[plain_disk, vote_disk])),
            Self::CorruptBlocks => damage::corrupt(stage, vote_disk),
            Self::FullDisks => limits::fill_disks(stage, hub),
            Self::FullLog => limits::fill_log(stage, hub),
            Self::ClockJumps => limits::jump_clocks(stage, hub),
            Self::Storm => storms::anywhere(stage),
            Self::StormInRecovery => storms::in_recovery(stage, hub),
            Self::StormInDrain => storms::in_drain(stage, any(&[one, hub, control])),
            Self::StormInBackup => storms::in_backup(stage),
            Self::StormInMove => storms::in_move(stage),
            Self::StormInScrub => storms::in_scrub(stage, any(&[plain_disk, vote_disk])),
        }
        if Self::RESHAPING.contains(&self) {
            stage.await_whole();
            // A write that a move has missed would soon be covered by the next one.
            stage.check();
        }
    }
}

fn sleep_up_to(milliseconds: u64) {
    sleep(Duration::from_millis(random_range(0..milliseconds)));
}
