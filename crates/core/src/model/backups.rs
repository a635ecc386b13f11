//! What the replicated state keeps for backups. A cluster that has never had one keeps nothing.
//!
//! | key | value |
//! |---|---|
//! | `Ba` 0 | the last [`Attempt`] at a restore |
//! | `Bf` a value's position | its [`Former`] tags and locks that snapshots have, oldest first |
//! | `Bi` 0, its key's row | the position of an *interim* value: an old version that a restore has yet to cover |
//! | `Bk` when it was made, id | nothing: an access key that has been revoked |
//! | `Bo` 0, bucket | its [`BucketMark`] |
//! | `Bp` serial number | a [`Point`] |
//! | `Bq` number | the `Name` of a *kept* value, in the order of their deaths |
//! | `Br` its first position | a [`RestoredRun`] |
//! | `Bs` id | a [`Snapshot`](shardwright_api::Snapshot) |
//! | `Bu` upload | its key, if the open attempt has begun it and not ended it |
//! | `Bv` its former row's key, position | a kept [`Value`](super::rows::Value): one that has died, but is in a snapshot |

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardwright_api::{
    AttemptId, Digest, Key, KeyIdentity, Lock, Point, Position, RESTORE_SERIES, RestoredRun,
    SnapshotId, Tags, UploadId, series_of,
};

use crate::flaws::Flaw;
use crate::model::ids::COUNTER_LIMIT;
use crate::model::index::{IndexError, Result};
use crate::model::stored::Stored;

/// The part that is in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backups {
    /// The history's current point. There is none before the first snapshot.
    pub point: Option<Point>,
    /// How many of the oldest points have been removed from the index.
    pub forgotten_points: u64,
    /// The snapshots that have not ended, oldest first.
    pub holds: Arc<Vec<Hold>>,
    /// What remains of the latest snapshots, oldest first.
    pub landmarks: Arc<Vec<Landmark>>,
    /// As in [`Snapshot`](shardwright_api::Snapshot).
    pub configured_at: u64,
    /// As in [`Snapshot`](shardwright_api::Snapshot).
    pub skipped: Range<Position>,
    /// As in [`Snapshot`](shardwright_api::Snapshot).
    pub restoring: Option<Point>,
    /// The point of the last head that was restored.
    pub restored: Option<Point>,
}

/// A snapshot's claim on values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The snapshot.
    pub id: SnapshotId,
    /// It holds the values that were written at these positions.
    pub positions: Range<Position>,
    /// The kept values from this number on have died since it was taken.
    pub kept_from: u64,
    /// The Raft index at which it was last renewed.
    pub renewed_at: u64,
}

/// The tags and the lock that a value had until a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "said above")]
pub struct Former {
    pub changed_at: Position,
    pub tags: Tags,
    pub lock: Option<Lock>,
}

impl Hold {
    /// Which of a value's former states the snapshot has, unless it has the present one.
    pub(crate) fn state_among(&self, states: &[Former]) -> Option<usize> {
        states.iter().position(|it| it.changed_at >= self.positions.end)
    }
}

/// The points of a snapshot and of its parent. One of the two is a backup's latest head: the cluster
/// cannot know whether the snapshot's manifest has been written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "said above")]
pub struct Landmark {
    pub id: SnapshotId,
    pub point: Point,
    pub parent: Option<Point>,
}

/// One run of `backup restore`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// Its name.
    pub id: AttemptId,
    /// Whether its writes still take effect.
    pub is_open: bool,
    /// The last consecutive positions that it has taken.
    pub run: Range<Position>,
}

impl Attempt {
    pub(crate) fn row() -> Vec<u8> {
        Table::Attempt.key(0)
    }
}

/// What restores have set of a bucket's [origin](shardwright_api::BucketOrigin).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "said there")]
pub struct BucketMark {
    pub identity: Option<Digest>,
    pub is_half_configured: bool,
}

impl BucketMark {
    pub(crate) fn row(bucket: &str) -> Vec<u8> {
        [&Table::BucketMarks.key(0), bucket.as_bytes()].concat()
    }
}

impl Landmark {
    pub(crate) fn points(&self) -> impl Iterator<Item = Point> + use<> {
        self.parent.into_iter().chain([self.point])
    }
}

impl Backups {
    pub(crate) fn hold(&self, id: SnapshotId) -> Option<&Hold> {
        self.holds.iter().find(|hold| hold.id == id)
    }

    /// Whether a restore is surveying or changing the cluster, so that nothing may expire. A restore
    /// that dies stops renewing its snapshot, which then ends.
    pub(crate) fn is_restore_running(&self) -> bool {
        let is_restores = |hold: &Hold| {
            series_of(hold.id) == RESTORE_SERIES && !Flaw::ExpireDuringSurvey.is_planted()
        };
        self.holds.iter().any(|hold| is_restores(hold) || self.restoring.is_some())
    }

    /// Whether an unfinished restore has skipped this position, or a later one.
    pub(crate) fn has_skipped_from(&self, position: Position) -> bool {
        !self.skipped.is_empty() && position < self.skipped.end
    }

    /// Whether records could have led to these counters.
    pub(crate) fn is_valid(&self) -> bool {
        let serial = self.point.map_or(0, |point| point.serial);
        self.forgotten_points <= serial && serial < COUNTER_LIMIT
    }
}

/// The tables whose rows are keyed by a number.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum Table {
    Attempt = b'a',
    Former = b'f',
    Interim = b'i',
    RevokedKeys = b'k',
    BucketMarks = b'o',
    Points = b'p',
    Queue = b'q',
    RestoredRuns = b'r',
    Snapshots = b's',
    RestoreUploads = b'u',
}

impl Table {
    pub(crate) fn key(self, number: u64) -> Vec<u8> {
        [&[b'B', self as u8], &number.to_be_bytes()[..]].concat()
    }

    pub(crate) fn end(self) -> Vec<u8> {
        vec![b'B', self as u8 + 1]
    }
}

pub(crate) fn interim(key: &Key) -> Vec<u8> {
    [Table::Interim.key(0), super::rows::object(key)].concat()
}

pub(crate) fn revoked_key(key: &KeyIdentity) -> Vec<u8> {
    [&Table::RevokedKeys.key(key.created_ms), key.id.as_bytes()].concat()
}

/// The reverse of [`revoked_key`].
pub(crate) fn revoked_key_in(row: &[u8]) -> Result<KeyIdentity> {
    let too_short = || IndexError::Invalid("a revoked key has no date".into());
    let ([_, _, date @ ..], id) = row.split_first_chunk::<10>().ok_or_else(too_short)?;
    Ok(KeyIdentity {
        id: String::from_utf8_lossy(id).into(),
        created_ms: u64::from_be_bytes(*date),
    })
}

impl Stored for Attempt {}
impl Stored for BucketMark {}
impl Stored for RestoredRun {}
impl Stored for (Key, UploadId) {}
impl Stored for Vec<Former> {}
