//! Plausible bugs, which the simulator plants one at a time to show that it would catch them.
//!
//! Without the `flaws` feature nothing can be planted, and every check for a flaw is a constant
//! that the compiler removes. The feature is off by default, and the `shardwright` command refuses
//! to compile with it.

/// Whether flaws can be planted in this build.
pub const ARE_BUILT_IN: bool = cfg!(feature = "flaws");

/// A rule that is broken on purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A pack is proposed once a majority holds anything of it.
    CommitOnMajority,
    /// A server vouches for shares that are not on its disk yet.
    AnnounceBeforeSync,
    /// A cover counts an acknowledgement from a disk that has since been lost.
    CountLostDisk,
    /// A server that may have lost some shares does not retract its acknowledgements of them.
    SkipRetraction,
    /// A server that loses a drive repairs the packs that have committed, and forgets those that
    /// may still commit.
    ForgetOpenBatches,
    /// A server that lost its disk counts as recovered with layer 0 of each pack, whatever the
    /// floor.
    RejoinWithOneFragment,
    /// Such a server counts as recovered wherever the watermarks make a cover, though it holds
    /// nothing.
    RejoinOnOthersWord,
    /// A read uses whatever its server has applied, without asking the leader for a read index.
    SkipReadIndex,
    /// The leader confirms a round of reads with the answers to the round of reads before it.
    TrustOldEchoes,
    /// A share that is not in the pack table is dropped after a wait, although its batch could
    /// commit.
    DropUnfenced,
    /// A wiped server carries on as its first incarnation, and is believed.
    VoteAsFormerSelf,
    /// A batch that is proposed twice is applied twice.
    ApplyTwice,
    /// Writes are dealt to the lanes in turn, whatever their keys.
    SplitKeyAmongLanes,
    /// A version loses its lock when a newer one is written.
    UnlockWhenOverwritten,
    /// Expiry removes a noncurrent version although it is locked.
    ExpireLockedVersions,
    /// Each lane judges a quota by its own writes alone.
    DecideQuotasInLanes,
    /// A voter that starts does not load the ids of balancers' writes from its index.
    ForgetIdsAtRestart,
    /// A copy of the catalog is not told of a page whose last entry has been removed.
    KeepEmptiedPages,
    /// A move takes effect even if its key has been overwritten since the value was read.
    MoveBlindly,
    /// A set that is being drained is removed, whatever it still holds.
    RemoveUnemptied,
    /// A set that cannot take a pack leaves it to one that survives fewer failures.
    SpillIntoSmallerSet,
    /// A new release stamps its directory when it starts, and not when the level is raised.
    StampBeforeRaise,
    /// A drained set is removed while its servers still have requests.
    RemoveUnclosed,
    /// The old voters apply the hand-over, and go on answering until they hear of the new ones.
    AnswerAfterHandOver,
    /// A relay answers subscribers' queries from whatever it has applied, without a read index.
    RelayStale,
    /// A relay sends the changes that it remembers, though it has forgotten some that are needed.
    FeedWithGaps,
    /// A planner advances to a later state while it has only a part of that state's pack table.
    FollowPartOfTable,
    /// A subscriber that misses changes while it loads the pack table does not reload the earlier
    /// pages.
    KeepOutdatedPages,
    /// A session that a server has not heard of yet, such as a new guest's, is taken to be closed.
    DropUnheardOf,
    /// A subscriber that starts does not retract what its disk may have forgotten.
    TrustOldShares,
    /// A guest session is closed only by its own gateway, and so never if that crashes.
    KeepIdleGuests,
    /// A share that cannot be read is taken to be lost, and its blocks are freed.
    FreeUnreadable,
    /// A read of a range checks its blocks' checksums, and not that of the value as it was written.
    TrustBlocksOfRanges,
    /// A range is served without being compared with the leaves of its hash tree.
    TrustLeaves,
    /// A repair compares its pack with no share that it was not read from.
    RepairWithoutWitness,
    /// Shares are coded from any pack that has the right checksum and live values.
    IgnoreRivalPacks,
    /// A tie between two such packs is decided while a server is away.
    DecideTieAlone,
    /// A share that is coded by itself, as for a repair, is coded as if its pack were not interleaved.
    IgnoreLayout,
    /// A value that has no hash is given that of any bytes which have its checksums.
    TrustOldChecksums,
    /// Shares are sent as the coder made them, without a check.
    TrustCoder,
    /// A helper does not check a decoded pack again for the servers that it has invited.
    TrustDecodedPack,
    /// A move commits on its own server's word that the new pack is right.
    TrustMover,
    /// A cached value is served without a check.
    TrustCachedValue,
    /// A restart believes the cached bytes of a file of shares, though their sync may have failed.
    TrustCache,
    /// A direct write of shares is taken to be durable without a sync.
    TrustDirectWrites,
    /// One copy of a share is dropped because the index in memory has another, which is not read.
    TrustSecondCopy,
    /// A drive is taken for the current one, although a later copy of it has been used.
    TrustOldDrive,
    /// A drive's new number is recorded in the data directory before the drive has it.
    RecordDriveNumberFirst,
    /// A restarted voter takes part in Raft at once.
    SkipRecovery,
    /// A restarted voter relies on its own inquiry, and so only on the voters that it can hear
    /// itself.
    InquireAlone,
    /// Voters never fetch the tail of a fuller log, and a restarted one takes part in Raft without
    /// it.
    IgnoreFullerLog,
    /// A voter answers an inquiry without leaving its term.
    InquireWithoutFence,
    /// A candidate wins with a majority of votes, without asking whether they are remembered.
    CountForgottenVote,
    /// A voter lets its vote stand without asking the others what they know.
    SkipCanvass,
    /// A canvass does without its last voter, although another may have lost an entry in a restart.
    SpareBesideRestart,
    /// Any majority counts as a wide quorum.
    TrustBareMajority,
    /// A canvass gives a holder no more time for the pieces of its tail than for its answer.
    RushPieces,
    /// A leader whose quorum is named goes on with any majority.
    IgnoreNames,
    /// A voter that has been left out of a quorum waits no longer for its members than for others.
    IgnoreWarning,
    /// A voter that has been out of touch takes it that nobody has left it out meanwhile.
    OverlookLapse,
    /// A leader's read index is its own commit index, whatever its followers have acknowledged.
    TrustOwnCommits,
    /// A poll ends with the leader's answer alone.
    PollLeaderAlone,
    /// A voter says nothing of its log until it can answer an inquiry in full.
    KeepCommitsQuiet,
    /// A voter whose log is a copy gives up on silent voters, like any other.
    TrustCopiedLog,
    /// A log that is behind its bookmark is taken for one whose machine has merely booted.
    TrustOutdatedLog,
    /// Batches of shares do not say in which history they were written.
    LeaveSharesUnstamped,
    /// Holders free the shares of the batches that only an overruled voter's log may have.
    ForgetOverruled,
    /// A voter's log loses its replaced entries while they are only in memory.
    TruncateUnsaved,
    /// A server that is resumed from a snapshot with its memory carries on, and is believed.
    TrustResumedRun,
    /// A leader appends entries at once, without asking whether a majority still follows it.
    AppendUnconfirmed,
    /// The rounds in which a leader asks that are told apart by their numbers alone.
    TrustUnmarkedEchoes,
    /// A server asks to rejoin the first time that it cannot use its directory.
    RejoinInHaste,
    /// A server removes its identity as soon as it finds a file missing or damaged.
    DiscardIdentity,
    /// A server's request to rejoin commits after its disk has turned up, and that disk stops
    /// voting although the others need it.
    DeposeFoundDisk,
    /// `cluster recover` keeps its source's uncommitted writes at their positions.
    KeepDoubtfulPositions,
    /// A read ignores the writes that a recovery has yet to replay.
    ReadPastReplay,
    /// So does a write, which an older one then replaces.
    ReplayOverNewerWrite,
    /// Keys, tokens and public buckets stay in force through a recovery.
    TrustRecoveredKeys,
    /// Servers do not compare their committed histories.
    IgnoreDivergence,
    /// A voter keeps its watches through a snapshot, though it cannot tell which keys that has put.
    WatchThroughSnapshot,
    /// A gateway takes the outcome of any batch with its batch's id for its own.
    TakeRivalsOutcome,
    /// The leader dates writes by its own clock alone.
    DateByOwnClock,
    /// A write that is made while the time is in doubt is stored with only the latest time that it could be.
    StoreLatestDate,
    /// A clock is believed because another was slow, although that may have been put right since.
    JoinClocksOfTwoMoments,
    /// A date that was stored so is shown as it is.
    ShowStoredDates,
    /// An idempotency key is forgotten once there are too many, however new it is.
    ForgetKeysByCount,
    /// The leader expires objects by its own clock alone.
    ExpireByOwnClock,
    /// Objects go on expiring while a restore surveys the cluster.
    ExpireDuringSurvey,
    /// The raise to level 13 aborts clients' uploads with the hidden ones.
    FreeEveryUpload,
    /// The readers of an upload end cleanly when its last byte has arrived.
    EndStreamBeforeCommit,
    /// They end cleanly even if it had committed, and been deleted, before they began.
    StreamDeletedValue,
    /// A value that dies is freed although a backup's snapshot has it.
    FreeHeldValues,
    /// A refusal of one copy of a write is passed on, although another may still take effect.
    LetRefusalWin,
}

#[cfg(feature = "flaws")]
thread_local!(static PLANTED: std::cell::Cell<Option<Flaw>> = const { std::cell::Cell::new(None) });

/// Plants a flaw in the servers that run on this thread, or removes it.
#[cfg(feature = "flaws")]
pub fn plant(flaw: Option<Flaw>) {
    PLANTED.set(flaw);
}

#[cfg(feature = "flaws")]
thread_local!(static DEFERS_FREES: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });

/// Makes the servers on this thread leave every deleted or replaced value to part GC. That is not a
/// bug, but simulated values are far too small to take that path by themselves.
#[cfg(feature = "flaws")]
pub fn defer_frees(is_on: bool) {
    DEFERS_FREES.set(is_on);
}

pub(crate) fn defers_frees() -> bool {
    #[cfg(feature = "flaws")]
    return DEFERS_FREES.get();
    #[cfg(not(feature = "flaws"))]
    false
}

#[cfg(feature = "flaws")]
thread_local!(static SPOILS_TABLES: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });

/// Makes the servers on this thread write wrong tables of contents, which must do no harm.
#[cfg(feature = "flaws")]
pub fn spoil_tables(is_on: bool) {
    SPOILS_TABLES.set(is_on);
}

pub(crate) fn spoils_tables() -> bool {
    #[cfg(feature = "flaws")]
    return SPOILS_TABLES.get();
    #[cfg(not(feature = "flaws"))]
    false
}

#[cfg(feature = "flaws")]
thread_local!(static OMITS_HASHES: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });

/// Makes the gateways on this thread write values without hashes, as they were before format 11.
#[cfg(feature = "flaws")]
pub fn omit_hashes(is_on: bool) {
    OMITS_HASHES.set(is_on);
}

/// Whether `omit_hashes` is on.
pub fn omits_hashes() -> bool {
    #[cfg(feature = "flaws")]
    return OMITS_HASHES.get();
    #[cfg(not(feature = "flaws"))]
    false
}

#[cfg(feature = "flaws")]
thread_local!(static CLOSES_GAPS: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });

/// Makes the gateways on this thread number their batches one by one. A resumed one then always
/// repeats an id, which it otherwise does too seldom to test.
#[cfg(feature = "flaws")]
pub fn close_gaps(is_on: bool) {
    CLOSES_GAPS.set(is_on);
}

/// Whether `close_gaps` is on.
pub fn closes_gaps() -> bool {
    #[cfg(feature = "flaws")]
    return CLOSES_GAPS.get();
    #[cfg(not(feature = "flaws"))]
    false
}

impl Flaw {
    /// Every flaw.
    pub const ALL: [Flaw; 92] = [
        Flaw::CommitOnMajority,
        Flaw::AnnounceBeforeSync,
        Flaw::CountLostDisk,
        Flaw::SkipRetraction,
        Flaw::ForgetOpenBatches,
        Flaw::RejoinWithOneFragment,
        Flaw::RejoinOnOthersWord,
        Flaw::SkipReadIndex,
        Flaw::TrustOldEchoes,
        Flaw::DropUnfenced,
        Flaw::VoteAsFormerSelf,
        Flaw::ApplyTwice,
        Flaw::SplitKeyAmongLanes,
        Flaw::UnlockWhenOverwritten,
        Flaw::ExpireLockedVersions,
        Flaw::DecideQuotasInLanes,
        Flaw::ForgetIdsAtRestart,
        Flaw::KeepEmptiedPages,
        Flaw::MoveBlindly,
        Flaw::RemoveUnemptied,
        Flaw::SpillIntoSmallerSet,
        Flaw::StampBeforeRaise,
        Flaw::RemoveUnclosed,
        Flaw::AnswerAfterHandOver,
        Flaw::RelayStale,
        Flaw::FeedWithGaps,
        Flaw::FollowPartOfTable,
        Flaw::KeepOutdatedPages,
        Flaw::DropUnheardOf,
        Flaw::TrustOldShares,
        Flaw::KeepIdleGuests,
        Flaw::FreeUnreadable,
        Flaw::TrustBlocksOfRanges,
        Flaw::TrustLeaves,
        Flaw::RepairWithoutWitness,
        Flaw::IgnoreRivalPacks,
        Flaw::DecideTieAlone,
        Flaw::IgnoreLayout,
        Flaw::TrustOldChecksums,
        Flaw::TrustCoder,
        Flaw::TrustDecodedPack,
        Flaw::TrustMover,
        Flaw::TrustCachedValue,
        Flaw::TrustCache,
        Flaw::TrustDirectWrites,
        Flaw::TrustSecondCopy,
        Flaw::TrustOldDrive,
        Flaw::RecordDriveNumberFirst,
        Flaw::SkipRecovery,
        Flaw::InquireAlone,
        Flaw::IgnoreFullerLog,
        Flaw::InquireWithoutFence,
        Flaw::CountForgottenVote,
        Flaw::SkipCanvass,
        Flaw::SpareBesideRestart,
        Flaw::TrustBareMajority,
        Flaw::RushPieces,
        Flaw::IgnoreNames,
        Flaw::IgnoreWarning,
        Flaw::OverlookLapse,
        Flaw::TrustOwnCommits,
        Flaw::PollLeaderAlone,
        Flaw::KeepCommitsQuiet,
        Flaw::TrustCopiedLog,
        Flaw::TrustOutdatedLog,
        Flaw::LeaveSharesUnstamped,
        Flaw::ForgetOverruled,
        Flaw::TruncateUnsaved,
        Flaw::TrustResumedRun,
        Flaw::AppendUnconfirmed,
        Flaw::TrustUnmarkedEchoes,
        Flaw::RejoinInHaste,
        Flaw::DiscardIdentity,
        Flaw::DeposeFoundDisk,
        Flaw::FreeHeldValues,
        Flaw::KeepDoubtfulPositions,
        Flaw::ReadPastReplay,
        Flaw::ReplayOverNewerWrite,
        Flaw::TrustRecoveredKeys,
        Flaw::IgnoreDivergence,
        Flaw::WatchThroughSnapshot,
        Flaw::TakeRivalsOutcome,
        Flaw::DateByOwnClock,
        Flaw::StoreLatestDate,
        Flaw::JoinClocksOfTwoMoments,
        Flaw::ShowStoredDates,
        Flaw::ForgetKeysByCount,
        Flaw::ExpireByOwnClock,
        Flaw::ExpireDuringSurvey,
        Flaw::FreeEveryUpload,
        Flaw::EndStreamBeforeCommit,
        Flaw::StreamDeletedValue,
    ];

    /// Whether this flaw is planted on the current thread.
    #[inline]
    pub fn is_planted(self) -> bool {
        #[cfg(feature = "flaws")]
        return PLANTED.get() == Some(self);
        #[cfg(not(feature = "flaws"))]
        false
    }
}
