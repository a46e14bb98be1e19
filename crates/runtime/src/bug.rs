//! Mistakes that a test build can be told to make, to prove that the tests would notice them.

macro_rules! bugs {
    ($($(#[$attribute:meta])* $name:ident,)*) => {
        /// A deliberate mistake. See [`crate::Runtime::planted`].
        ///
        /// The simulator plants bugs by call. A real process built with the `planted-bugs` feature
        /// reads their names, separated by commas, from the variable [`Bug::VARIABLE`].
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Bug {
            $($(#[$attribute])* $name,)*
        }

        impl Bug {
            /// Every bug that can be planted.
            pub const ALL: &[Bug] = &[$(Bug::$name,)*];
        }
    };
}

bugs! {
    // Upgrades.
    /// An upgrade takes an old log for empty although a hedge log has more.
    UpgradeIgnoresHedgeLogs,
    /// An upgrade leaves behind what the old logs hold beyond their cuts.
    UpgradeDropsLogs,
    /// An upgrade takes marks and checksums from their first copy.
    UpgradeBelievesOneCopy,
    /// An upgrade believes copies that agree, although the old release noted a later write.
    UpgradeIgnoresNotes,

    // Disks and membership.
    /// A disk server accepts writes from a member that it has fenced.
    SkipFence,
    /// A disk server writes pages only in place, although its device may tear them.
    NoDoublewrite,
    /// A disk server keeps the record of a failed write while its blocks are written again.
    DoublewriteOutlivesLaterWrites,
    /// Heartbeats queue behind data instead of using their own lane.
    NoHeartbeatLane,
    /// A disk takes five seconds over each heartbeat. The cluster must tolerate this one.
    LateHeartbeats,
    /// A disk takes a tenth of a second over each background write of one block, so that a test can
    /// build deep queues on a fast device. The cluster must tolerate this one too.
    SlowDevice,
    /// A member answers "am I still a member" from its own memory.
    ConfirmWithoutAsking,
    /// Any answer of a vote disk counts as contact, even if the disk is blank.
    BlankVoteDisksCount,
    /// The level is raised although a disk server does not support it.
    FinalizeIgnoresDisks,

    // Storage.
    /// Extents cut off a file are freed without waiting for the members that may write to them.
    NoQuarantine,
    /// A move does not copy again what was written while it copied.
    MoveIgnoresRaces,
    /// A move stops writing the old copies while some member may still read them.
    MoveEndsEarly,
    /// Metadata, marks and checksums are believed on the word of one failure group.
    OneVoteDiskIsBelieved,
    /// A resync copies marks and checksums that only one failure group has sound.
    ResyncFromOneVoteDisk,
    /// Marks and checksums count as written although one vote disk lacks them.
    RegisterSkipsAVoteDisk,
    /// A damaged place in the metadata log is taken for one that was never written.
    DamagedMetadataDenies,
    /// A vote disk that has yet to catch up is believed about where the metadata log ends.
    StaleMetadataDenies,
    /// New extents go to a pair that lacks a disk, although others are whole.
    AllocateOnHalfAPair,
    /// An absent disk loses its vote or its copies on a timer, although it may have the last sound ones.
    TimerGivesUpLastCopy,
    /// A disk without a mirror is taken back after a restart, although it lacks a write that has ended.
    IgnoreReceipts,
    /// The rings of a disk that has lost its vote are freed before the logs are whole on the new seats.
    SeatLeavesWithItsRings,
    /// A resync begins while a member is still copying for an earlier control node.
    ResyncOvertakesErrands,

    // Sites.
    /// A log block counts as durable although a site with data, and a vote disk online, lacks it.
    QuorumIgnoresZones,
    /// A disk is mirrored within its own site.
    MirrorsIgnoreZones,
    /// A split keeps the most members, even if their site lacks some of the data.
    SplitIgnoresZones,
    /// A vote that has moved to another site stays there when its own has returned.
    VotesStayAbroad,
    /// A surviving site is opened although its disks had been left behind.
    StaleSiteOpens,
    /// A surviving site is opened as part of the old history, so that the lost disks can return as they are.
    OpenedSiteKeepsLineage,

    // Runs.
    /// A run counts as written while its last blocks are still on their way.
    PublishRunBeforeDurable,
    /// A compaction is published although its inputs have been replaced meanwhile.
    CompactionIgnoresRivals,
    /// A compaction drops tombstones although an older run may hold their keys.
    DropTombstonesEarly,
    /// A block of a run that fails its checksum is taken to hold no rows.
    DamagedRunReadsAsEmpty,
    /// A filter that is not in memory says "absent".
    MissingFilterSaysAbsent,
    /// A scan backwards takes a run for empty once it has the ends of its prefixes in memory.
    EndsHideRowsBackwards,
    /// A group of keys that ends beyond a range is taken to have no key within it.
    TailIgnoresOpenGroup,
    /// A write goes to the slot that its read found, although the leaf has changed since.
    SlotOutlivesVersion,
    /// A thread's bias towards a page is not revoked when that is written, or leaves.
    BiasIsNotRevoked,

    // Redo.
    /// A log position is reported durable before its write has finished.
    AcknowledgeBeforeDurable,
    /// The writer of a log waits for ever, as for another task. Its member must be evicted.
    WriterSleeps,
    /// A log block counts as durable on any three vote disks, although five are online.
    AnyThreeMakeAQuorum,
    /// A sealer does not allow for a failure group that has dropped a write.
    SealerTrustsEveryDisk,
    /// A sealer takes the vote disks to have been online, or away, all along.
    SealerForgetsAbsences,
    /// A sealer takes a damaged copy for proof that the block was never written there.
    DamageDenies,
    /// A vote disk that has returned or taken a seat gets fillers in place of the blocks that it lacks.
    RefillWritesFillers,
    /// One of five vote disks counts as having fillers ahead of a log, and gets none.
    FillersAtFour,
    /// A sealer does not copy a log's last blocks to the vote disks that lack them.
    SealerLeavesLoneBlocks,
    /// A control node tells the ends in a directory that it has read, without writing it first.
    SealerTellsWhatItOnlyRead,
    /// One sound copy of a directory is believed.
    DirectoryFromOneDisk,

    // Pages.
    /// A member's part of a checkpoint waits for ever, as for another task.
    CheckpointSleeps,
    /// A page is sent to another instance before its redo is durable.
    ShipBeforeRedo,
    /// A page is written to disk before its redo is durable.
    WriteBeforeRedo,
    /// A page is sent to another instance while its disk write is in flight.
    ShipWhileWriting,
    /// A checkpoint cuts the logs without writing the dirty pages.
    CutLogEarly,
    /// A checkpoint overlooks dirty pages that move between instances during it.
    OverlookMovingPages,
    /// A standby rebuilds a page from its standby copy although later changes may have been cut.
    TrustOldStandbyCopies,
    /// A standby stands in for a log although it has dropped entries of it, and has no later copy of their page.
    TrustThinnedStandbyCopies,
    /// A member keeps nothing of a page that it passes on unwritten, and its log is not read either.
    ForgetPastImages,
    /// A chunk at the end of a log is read ahead, and kept, before it is complete.
    KeepUnfinishedChunk,

    // Trees.
    /// A flush trims a leaf that a later flush has copied.
    TrimAfterLaterCopy,
    /// A flush that trims a part of a leaf ends the need for tombstones in the rest, which another may have copied.
    TrimForgetsNeighbour,
    /// A flush trims a row that has changed since it was copied.
    TrimIgnoresValues,
    /// A flush's misses wait behind those of all clients.
    FlushHasNoPrecedence,
    /// Work is let in however far the flushes are behind.
    AdmissionIgnoresFlushes,
    /// Trees keep their leaves until look-ups have missed many.
    CrowdingIsIgnored,
    /// A run's last extent keeps what an earlier file had there.
    RunKeepsForeignTail,

    // Transactions.
    /// A look-up in runs is trusted although its leaf has been trimmed since.
    TrustOldGenerations,
    /// What was read from the runs is not checked against its leaf.
    RunHitExcusesDelta,
    /// The members are told of an edit of a manifest before it is committed.
    NoticeBeforeCommit,
    /// A row is deleted without a tombstone from a leaf that has been copied, and not yet trimmed.
    NoTombstoneUntilTrim,
    /// A retrieval cuts rows out of the runs that it has not brought back to the leaves.
    RetrievalSkipsRows,
    /// A flush is published although another has flushed its keys since it copied them.
    FlushIgnoresRivals,
    /// A before-image says "absent" of a row that is in a run.
    BeforeImageIgnoresRuns,
    /// A read is answered from the cache without asking whether the instance is still a member.
    NoMembershipCheckOnReads,
    /// A hub replies to a batch of forwarded reads before what they saw is durable.
    ReplyToReadsEarly,
    /// An origin finds no commit in a dead hub's log, and so runs its transactions again.
    OverlookDeadHubsCommits,
    /// Answers are not held back while a snapshot is being opened.
    AnswersLeaveDuringOpening,
    /// A snapshot's reader believes the first round of answers about before-images.
    BeforeImagesAskedOnce,
    /// A long value is stored without its first piece. Reading it must give an error that says so.
    LongValueLacksAPiece,

    // Masters.
    /// A member takes a message of an old term for one of the present term.
    AcceptAnOldTerm,
    /// A new master serves before every member has answered its roll call.
    ServeBeforeAllAnswer,
    /// A former master gives up a domain that has since become another's.
    VacateAnothersTerm,
    /// A new member takes every domain for vacant.
    JoinerIgnoresMasterships,

    // Locks.
    /// A commit does not look whether another holds the locks that it has noted.
    CommitsIgnoreLocks,
    /// A new master restores none of the other members' locks.
    NewMasterForgetsLocks,
    /// A value may be drawn under a noted lock that another has before the commit.
    DrawsIgnoreTenures,
    /// An origin releases its locks although a hub may still commit for it.
    LocksReleasedInDoubt,

    // Sequences.
    /// A master gives values below a new ceiling before that is durable.
    CeilingUsedBeforeDurable,
    /// A new master carries out a setting again that its predecessor has committed.
    SetvalRepeatsInANewTerm,
    /// A setting is answered while instances still have cached values from before it.
    CachesOutliveSetval,
    /// An instance keeps values in stock, although the sequence has no `CACHE`.
    DrawsAreAlwaysCached,

    // SQL.
    /// A later run takes a bulk load whenever its tables are the same.
    ReuseLoadByTables,
    /// Deferred triggers do not fire in a transaction that runs on another instance than its client's.
    HubSkipsDeferredTriggers,
    /// An advisory lock excludes only the sessions of the same instance.
    AdvisoryLocksAreLocal,
    /// A session goes on after an eviction has cost it an advisory lock.
    SessionsOutliveTheirLocks,
    /// A session keeps the advisory locks that only a run which was thrown away has taken.
    LostRunsKeepTheirLocks,
    /// A listener that has read a batch of notifications takes it for all that there are.
    ListenerSkipsBacklog,
    /// A routine that a failure ends after its first commit is refused, as if it had done nothing.
    RoutineIsRefusedAfterCommit,
    /// A later run takes the values that an earlier one drew, whatever it has read since.
    RerunsKeepOldDraws,
    /// A later run carries out a `setval` again, although values have been drawn since.
    RerunsRepeatSetvals,
    /// Writing a row that has the text `panic`, `abort` or `overflow` stops the process. The other instances must survive it.
    PanicOnRequest,
    /// `random()` gives a value of another type than it is bound with. No table may take it.
    MistypedValue,
    /// A lowered assignment of several variables overwrites one before it has read it.
    LoweringOverwritesSources,
    /// A lowered statement reads the rows that it has changed itself.
    LoweredStatementSeesItsChanges,

    // The schema.
    /// A transaction outlives every change of schema.
    SchemaChangesAreIgnored,
    /// A migration that has given way in a deadlock again locks a sequence before that one's table.
    MigrationRepeatsItsDeadlock,
    /// One that has outlived a change may go on to use what was changed.
    PremiseIsJudgedOnce,
    /// A hub runs statements whose origin has planned them for other definitions.
    HubTrustsOldPlans,
    /// `REPEATABLE READ` shows what was committed after its first query.
    AnchorIsIgnored,

    // Large work.
    /// A draft commits although what it read has changed.
    DraftIgnoresChanges,
    /// Trees that a draft builds do not follow the rows that others change.
    RebuildIgnoresChanges,
    /// A tree that a snapshot once found untouched is never asked about again.
    QuietTreeStaysQuiet,
    /// A hold never keeps readers out.
    HoldsAdmitReaders,
    /// A patch is listed beneath leaves that were not flushed.
    PatchOverUnflushedLeaves,
    /// A member goes on using its manifests from before a patch.
    IgnorePatches,
    /// A snapshot from before a patch reads it.
    SnapshotsIgnorePatches,
    /// An index that is being built keeps the entries of rows that change meanwhile.
    IndexBuildKeepsOldEntries,
    /// A new constraint is not checked against rows that are written while it is added.
    ConstraintIgnoresLateRows,
    /// A load is committed although another has inserted one of its keys meanwhile.
    PatchIgnoresLateKeys,
    /// The commit that lists a patch deletes rows of it without tombstones.
    PatchDropsTombstones,
    /// A retrieval trims tombstones that are newer than a patch that has followed it.
    RetrievalTrimsAnyTombstone,
    /// A hub judges a batch by the manifests that it happens to have.
    ImportIgnoresPatches,
    /// A commit's position lacks its generation.
    PositionIsTimestampAlone,
    /// After a hub's death, a call that it refused is sent again although a later one has committed.
    RefusedCallsAreSentAgain,
    /// A chain is answered once its first commit is durable.
    ChainsAwaitOneCommit,
    /// Forwarded requests and their replies do not move the clock.
    ForwardWithoutClock,
    /// What a draft is excused from noting goes for its workers too.
    ExcuseCoversWorkers,
    /// A load is kept for a later run although its statement returns rows.
    KeptLoadForgetsReturning,

    // The hub's queue.
    /// A hub takes five milliseconds over each call, so that a test can overload it. It must tolerate this one.
    SlowHub,
    /// All roles wait in one line.
    QueueIgnoresRoles,
    /// A request waits for as long as the queue takes.
    QueueIgnoresDeadlines,
    /// A hub's worker runs a call with the settings of the one before.
    WorkerKeepsSettings,

    // Flushes and compactions.
    /// A flush trims its leaves before its run is published.
    TrimBeforePublishing,
    /// A compaction deletes its inputs before its outputs are published.
    DeleteRunsBeforePublishing,
    /// A sweep deletes runs that their maker is about to publish.
    SweepUnpublishedRuns,
    /// A merge drops expired rows that an open snapshot still keeps.
    ExpiryIgnoresSnapshots,
    /// A merge drops an expired row without a tombstone, although an older run may hold its key.
    ExpiryLeavesNoTombstone,

    // Backups.
    /// A backup ends each log wherever it is when asked, instead of all at one instant.
    BackupEndsRaggedly,
    /// A backup follows the logs from their ends, and misses what was not yet in the pages on disk.
    BackupStartsLate,
    /// A backup removes the runs that only earlier backups need.
    BackupRemovesEarlierRuns,
    /// A backup shares a page with the one before although it has changed.
    BackupSharesChangedPages,

    // The change stream.
    /// A commit's time is that of its own instance, although it has seen a commit with a later one.
    CommitTimeIsLocal,
    /// A sequence's values do not bring their master's clock with them.
    DrawsWithoutClock,
    /// The collector takes one log after the other, whatever their positions.
    StreamIgnoresPositions,
    /// The collector merges the logs by their logical clocks alone.
    StreamIgnoresTimes,
    /// A tick takes each log to wherever it ended when its writer was asked.
    TickEndsRaggedly,
    /// The collector passes over redo that has been overwritten.
    StreamSkipsLostRedo,
    /// A new collector gives up the spool that the last has left.
    StreamForgetsSpool,
    /// A new collector does not know which runs the segments have attached.
    StreamForgetsAttachments,
    /// The runs into which a change log has spilled are not kept for the stream's readers.
    StreamForgetsSpills,
    /// A new collector counts the feed's positions from the start of the spool's last file.
    FeedPositionsRestart,
    /// A new timeline's feed takes no heed of the positions of the last.
    CopyRepeatsPositions,
    /// As in release 0.4.0, the feed's positions never leap.
    CollectorCannotLeap,
    /// Transactions' identifiers begin anew from the clocks once all members have died.
    IdentifiersIgnoreCeiling,
    /// A rollback to a savepoint leaves the change log as it is.
    ChangesSurviveRollback,
    /// A batch that is sent to a hub leaves its change log behind.
    BatchLeavesChangesBehind,
    /// A statement that is run in bulk logs no changes.
    BulkLogsNoChanges,
    /// A new slot begins at the end of the stream, instead of at its snapshot.
    SlotBeginsLate,
    /// A slot moves past what has been sent, although its client has not confirmed that.
    SlotConfirmsWhatWasSent,
    /// A slot moves on without storing the definitions of the tables at its new position.
    SlotKeepsOldDefinitions,
    /// A feed goes on after its role has lost the right to it.
    FeedOutlivesRight,
    /// A reader does not look whether a segment follows the one before.
    ReaderIgnoresLinks,
    /// An archiver tells the cluster that it has segments before they are durable.
    ArchiveConfirmsEarly,
    /// A restore notes how far it has come before those rows are written.
    AppliedBeforeWritten,
    /// A standby opens snapshots while a batch is half applied.
    SnapshotOpensWithinBatch,
    /// A standby validates reads while a batch is half applied.
    ReadsPassWithinBatch,
    /// A transaction that began before its cluster was demoted may still commit.
    DemotedClusterCommits,
    /// A switchover promotes the standby before that has the last commits.
    SwitchoverSkipsTheEnd,
    /// A standby is promoted with a batch half applied.
    PromotionLeavesBatch,
    /// A demoted cluster follows a successor that was promoted without its last commits.
    FollowsAfterLoss,
    /// A standby's members keep names that the primary has since given out too.
    StandbyRepeatsMembers,
    /// A standby reclaims trees that the primary is still filling.
    StandbyReclaimsTrees,
    /// A standby numbers its scratch trees as the primary does its own.
    StandbySharesTreeNumbers,
    /// A standby applies segments without looking whether they follow the last.
    StandbyIgnoresLinks,
    /// A standby's members are not told where the roots of new trees are.
    AdoptedTreesAreUntold,
    /// A restore gives out again the names of members that joined after its backup.
    RestoreRepeatsMembers,
    /// Of several changes of a row in one batch, the applier keeps the first.
    ApplierKeepsFirstChange,
    /// A restore leaves a new tree's leaf without the mark that has it defer to its first runs.
    FirstRunsStayHidden,
}

impl Bug {
    /// Whether this build has the `planted-bugs` feature.
    pub const CAN_BE_PLANTED: bool = cfg!(feature = "planted-bugs");

    /// The environment variable that names a real process's planted bugs.
    pub const VARIABLE: &str = "CONCLAVE_PLANTED_BUGS";

    /// The bug whose variant is called `name`.
    pub fn named(name: &str) -> Option<Bug> {
        Bug::ALL.iter().copied().find(|bug| format!("{bug:?}") == name)
    }
}
