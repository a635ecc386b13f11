//! The rules that formats before 12 had, and later ones lack.
//!
//! No cluster serves by them. They decide only the entries of an old Raft log that come before its raise
//! to level 12, which must have the effect that they had when they were first applied.

use crate::model::id_page::{Held, Remembered};
use crate::model::meta::ClusterMeta;
use crate::model::stored::Format;

impl Format {
    /// Formats 7 to 10, each of which only added to the one before.
    pub const V10: Format = Format(10);
    /// The first with marks.
    pub const V11: Format = Format(11);
    /// The first that a cluster reaches without stopping.
    pub const V12: Format = Format(12);
    /// That of a row or a record without a mark, and of the state before the first record.
    pub(crate) const UNMARKED: Format = Format::V10;
    /// The mark of every record since there have been marks.
    pub(crate) const OF_RECORDS: Format = Format::V11;
}

/// How an earlier format differed.
#[derive(Clone, Copy)]
pub(crate) enum Old {
    /// A bucket had no identity, so keys and tokens went by its name, and outlived it.
    BucketsAreNames,
    /// A bucket's usage was dropped with its last object, whatever bytes it counted.
    UsageEndsWithObjects,
    /// A bucket's usage did not count its unfinished uploads.
    UploadsAreNotCounted,
    /// Dates were kept apart by the millisecond, and no value knew that it shared its second.
    SecondsAreNotKeptApart,
    /// The nonce of every expiry was noted, even of one that came too late.
    AnyExpiryIsTheLast,
    /// The id of a lifecycle rule stated no suffix.
    RulesHaveNoSuffix,
    /// Each write id had a row of its own, and only a million were kept.
    IdsHaveNoPages,
    /// Lines of the log had neither a time nor a writer.
    LinesHaveNoStamps,
    /// A trim did not note what it removed.
    TrimsLeaveNoNotes,
    /// There could be only 2,000 access keys.
    KeysAreFew,
    /// The lineage forgot its first epochs, and the end of a fork suspended nothing.
    LineageIsShort,
    /// The log did not hold every revocation for good.
    AdminsAreUncertain,
    /// Entries were applied in one lane.
    ///
    /// It must stay the last of the rules that format 11 ended. Format 12 ended those that follow.
    OneLane,

    /// The ACL `public-read` of a new bucket opened its objects.
    NewPublicBucketsAreOpen,
    /// Neither lines nor the state told that the time had been in doubt.
    DoubtsAreNotNoted,
    /// Each overwrite of a date that lay ahead added a second.
    DatesRunAhead,
    /// Write ids aged by a leap of the time.
    IdsAgeByLeaps,
    /// An answer had no version, and a remembered one had no seal.
    AnswersAreBrief,
    /// Forgotten write ids were noted by their token, and not by their sender.
    SendersShareRows,
    /// A long idempotency key was stored whole.
    IdempotencyKeysAreWhole,
    /// The completion of an upload was remembered among the appends' idempotency keys.
    CompletionsDisplaceAppends,
    /// A key signed tokens beyond its leader's term.
    SigningKeysLast,
    /// Tokens were not listed under their buckets.
    TokensAreUnlisted,
    /// Trimming a bucket's deletion could remove the note of its last trimmed line.
    NotesEndWithBuckets,
    /// A write did not take undecided writes of its key or its bucket into account.
    UndecidedWritesAreIgnored,
    /// A restore had no attempts, and went on only from the same head.
    RestoresHaveNoAttempts,
    /// Snapshots belonged to no series, and kept their order when they ended.
    SnapshotsHaveNoSeries,
    /// A snapshot showed the tags and locks that were set after it.
    SnapshotsShowLaterTags,
    /// A writer that may only add could hide a value under a null version.
    NullVersionsMayHide,
    /// Replacing a null version renewed the time since which the one under it was noncurrent.
    NullVersionsRenewAge,
    /// A token could name a version.
    TokensNameVersions,
    /// A delete marker matched an ETag of zeros.
    MarkersHaveEtags,
}

impl Old {
    /// The limit of [`Old::KeysAreFew`].
    pub(crate) const MAX_KEYS: usize = 2000;

    /// The first format without it.
    fn ended_in(self) -> Format {
        if self as u8 <= Old::OneLane as u8 { Format::V11 } else { Format::V12 }
    }

    /// Whether this format has it.
    pub(crate) fn holds_in(self, format: Format) -> bool {
        format < self.ended_in()
    }
}

impl ClusterMeta {
    /// Whether entries are still applied by this rule.
    pub(crate) fn follows(&self, rule: Old) -> bool {
        rule.holds_in(self.format)
    }
}

impl Held {
    /// What a page of this format keeps of an answer.
    pub(crate) fn in_format(format: Format, remembered: Remembered) -> Held {
        if Old::IdsHaveNoPages.holds_in(format) {
            Held::Apart
        } else if Old::AnswersAreBrief.holds_in(format) {
            Held::Brief(remembered.brief())
        } else {
            Held::Whole(remembered)
        }
    }
}
