//! Failures, grouped by what the caller can do about them.

use serde::{Deserialize, Serialize};

use crate::{Etag, Position, VersionId};

/// The result of a call to a server.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a request did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The state machine refused the request. A refused write did not happen.
    #[error(transparent)]
    Refused(Refusal),
    /// This server has too much to do. Nothing happened; try again soon.
    #[error("the server is overloaded")]
    Overloaded,
    /// Too many disks are full. Nothing happened; delete something.
    #[error("the cluster is full: delete objects or add space")]
    Full,
    /// Too many servers have filled their flash, although their drives have room. Nothing happened;
    /// try again when merging has caught up.
    #[error(
        "the servers' flash is full, since values arrive faster than they can be merged onto the drives: write more slowly"
    )]
    FlashFull,
    /// Too many voters are down to their disk reserve, so no key can be added, whatever space the
    /// other sets have. Nothing happened; delete something.
    #[error(
        "the voters have no room for more keys on their disks: delete objects or add space there"
    )]
    IndexFull,
    /// Too many voters have no room even to record a delete. Nothing happened; reads go on.
    #[error("the voters have no room even to record a delete on their disks: add space there")]
    LogFull,
    /// No answer could be had, for the reason given. A write may have happened, at most once.
    #[error("{0}")]
    Unavailable(String),
    /// The voters have too little room to record these deletes together. Nothing happened.
    #[error(
        "the voters have no room to record so many deletes at once: send fewer in each request"
    )]
    TooManyDeletes,
    /// A value's bytes changed in this server's memory. Nothing happened; send it again.
    #[error("the value was damaged in this server's memory, and was not stored: send it again")]
    Corrupted,
}

impl From<Refusal> for Error {
    /// A full index depends on the voters' disks and not on the stored data, so it is not reported
    /// as a refusal.
    fn from(refusal: Refusal) -> Error {
        match refusal {
            Refusal::IndexFull => Error::IndexFull,
            Refusal::Full => Error::Full,
            refusal => Error::Refused(refusal),
        }
    }
}

/// A definite "no". Outcomes are replicated, so this is a stored format: add variants at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refusal {
    #[error("the bucket does not exist")]
    NoSuchBucket,
    #[error("the key does not exist")]
    NoSuchKey,
    #[error("the bucket exists already")]
    BucketExists,
    #[error("the bucket is not empty")]
    BucketNotEmpty,
    #[error("the condition does not hold")]
    ConditionFailed,
    #[error("the range lies outside the value's {size} bytes")]
    BadRange { size: u64 },
    #[error("no value has been written at that position")]
    NoSuchPosition,
    #[error("the value written at that position is overwritten, deleted or trimmed")]
    Gone,
    #[error("the log is complete only from position {oldest}")]
    Trimmed { oldest: Position },
    #[error("that idempotency key was used for a different value")]
    IdempotencyMismatch,
    #[error("the set does not exist, or has been removed")]
    NoSuchSet,
    #[error("no other set takes values, so this one cannot be drained")]
    LastSet,
    #[error("there is no key or token with that id")]
    NoSuchCredential,
    #[error("that is the last admin key: create another first")]
    LastAdmin,
    #[error(
        "a cluster may have 20,000 access keys and 200,000 tokens, and a bucket's admin 1,000 for that bucket: revoke some"
    )]
    TooManyCredentials,
    #[error("a bucket may have 64 KiB of configuration, and all buckets together 24 MiB")]
    TooMuchConfig,
    #[error("the upload does not exist: it may have been completed or aborted")]
    NoSuchUpload,
    #[error("a part was replaced while its upload was being completed")]
    PartsChanged,
    #[error("a cluster may have 10,000 buckets")]
    TooManyBuckets,
    #[error("the bucket exists already, with another ACL: only PutBucketAcl changes that")]
    BucketHasOtherAcl,
    #[error("the key or token has been revoked, or the bucket that it was for has been deleted")]
    Revoked,
    #[error("the voters have no room for more keys on their disks")]
    IndexFull,
    #[error("that is not the `next` of an earlier page")]
    BadCursor,
    #[error(
        "another key has that id: revoke it first, unless it is a founding key, whose id stays taken"
    )]
    CredentialExists,
    #[error("the buckets that this key is limited to may have 128 KiB of configuration together")]
    TooMuchConfigForKey,
    #[error("the write is older than the ids that are kept, so a copy of it may have taken effect")]
    TooLate,
    #[error("a version of this playlist that was sent later has been stored already")]
    Overtaken,
    #[error("another set has that id, or has had it")]
    SetExists,
    #[error(
        "the answer depends on a write from just before the recovery, and the servers that may have its bytes have yet to answer"
    )]
    InDoubt,
    #[error("the backup's snapshot has ended, or the cluster has gone back to before it")]
    NoSuchSnapshot,
    #[error(
        "a restore has yet to bring back a key's latest version, or the appends at these positions"
    )]
    Restoring,
    #[error(
        "a recovery has skipped that position, and the write that it kept from there is now at {position}"
    )]
    Renumbered { position: Position },
    #[error("the key keeps another value than this write's: {}", crate::OWN_DIRECTORIES)]
    Duplicate { position: Position, etag: Etag },
    #[error(
        "the playlist is under a redundant prefix, and keeps its value: {}",
        crate::OWN_DIRECTORIES
    )]
    GoesBack { position: Position, etag: Etag },
    #[error("the other sets survive fewer failures; to drain this one even so, give --shrink")]
    LargestSet,
    #[error("some server is down, or runs a release that does not know that level")]
    NotUpgraded,
    #[error("the key has no version with that id")]
    NoSuchVersion,
    #[error("the version {id} is a delete marker")]
    DeleteMarker { id: VersionId },
    #[error("the version is protected by its retention or by a legal hold")]
    Locked,
    #[error("the bucket does not have Object Lock")]
    NoObjectLock,
    #[error("versioning cannot be turned off, nor suspended in a bucket that has Object Lock")]
    VersioningStays,
    #[error("the bucket exists already, without Object Lock")]
    BucketHasNoLock,
    #[error(
        "this key may put but not delete, and the bucket would not keep the value that is there"
    )]
    MayOnlyAdd,
    #[error(
        "the voters can move only to a set that was added after theirs, and is not being drained"
    )]
    CannotVote,
    #[error(
        "the bucket would exceed its quota, which counts old versions and unfinished uploads too"
    )]
    QuotaExceeded,
    #[error("the write has been called off")]
    CalledOff,
    #[error("the cluster is full")]
    Full,
    #[error("a token or a temporary key cannot name a version, except to read the current one")]
    TokenNamesVersion,
    #[error("a retention must end in the future")]
    RetentionPassed,
    #[error(
        "the voters' clocks leave the time in doubt, so it is not known when the bucket's default retention would end"
    )]
    TimeInDoubt,
    #[error("the key is under a redundant prefix, and keeps its value: {}", crate::OWN_DIRECTORIES)]
    NameReused { position: Position, etag: Etag },
    #[error(
        "the cluster remembers no more idempotency keys, or completions of uploads, until some are ten minutes old"
    )]
    TooManyToRemember,
}
