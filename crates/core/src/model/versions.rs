//! Where the versions of a key are stored.
//!
//! | key | value |
//! |---|---|
//! | `o` bucket, 0, key | its current [`Value`], as in any bucket |
//! | `O` bucket, 0, escaped key, 0, 0, inverted position | each of its other values, and each marker |
//! | `N` bucket, 0, key | its [`Anchors`], if it needs any |
//!
//! So reads and listings of current values pass no version and no marker. Each version also has the
//! positions of its two neighbours, so that no write ever scans, however many have been deleted.

use serde::{Deserialize, Serialize};
use shardwright_api::{Key, Name, Position, VersionId};

use crate::model::catalog::Catalog;
use crate::model::index::{IndexError, Result, View};
use crate::model::replays;
use crate::model::rows::{self, ByKey, Value};
use crate::model::stored::Stored;

/// It follows each zero byte of a key, so that a key's rows sort before those of any longer key. No
/// UTF-8 text has this byte.
const ESCAPE: u8 = 0xff;
const SUFFIX_BYTES: usize = 2 + size_of::<u64>();

/// Rows that can be looked up: a snapshot of the index, or the state machine's buffer.
pub(crate) trait Rows {
    fn row<T: Stored>(&self, key: &[u8]) -> Result<Option<T>>;
}

impl Rows for dyn View + '_ {
    fn row<T: Stored>(&self, key: &[u8]) -> Result<Option<T>> {
        self.get(key)?.as_deref().map(rows::decode).transpose()
    }
}

/// The positions of those of a key's rows in `O` that are asked for without one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Anchors {
    /// Its latest version, if that is a marker.
    pub(crate) marker: Option<Position>,
    /// Its null version, unless that is its current value.
    pub(crate) null: Option<Position>,
}

pub(crate) fn anchors_row(key: &Key) -> Vec<u8> {
    [b"N", key.bucket.as_bytes(), b"\0", key.key.as_bytes()].concat()
}

pub(crate) fn escape(key: &str) -> Vec<u8> {
    Vec::from_iter(key.as_bytes().split(|&byte| byte == 0)).join(&[0, ESCAPE][..])
}

/// The client's key, given what follows the bucket and its zero in the key of a row of `O`.
pub(crate) fn unescape(rest: &[u8]) -> Option<String> {
    let escaped = &rest[..rest.len().checked_sub(SUFFIX_BYTES)?];
    String::from_utf8(escaped.iter().copied().filter(|&byte| byte != ESCAPE).collect()).ok()
}

/// The key of a version's row in `O`.
pub(crate) fn noncurrent_row(key: &Key, position: Position) -> Vec<u8> {
    let start = ByKey::Versions.start(&key.bucket, &key.key);
    [&start, &[0, 0][..], &(!position.0).to_be_bytes()].concat()
}

/// The reverse of [`noncurrent_row`].
pub(crate) fn name_in(row: &[u8]) -> Result<Name> {
    let bucket = row.split(|&byte| byte == 0).next().and_then(|start| start.get(1..));
    let bucket = String::from_utf8_lossy(bucket.unwrap_or_default()).into_owned();
    let key = Key { key: ByKey::Versions.key_in(&bucket, row)?, bucket };
    Ok(Name::of(key, Some(VersionId::Value(Position(!rows::position_in(row)?.0)))))
}

/// The key of the row that a version belongs in.
pub(crate) fn row_of(key: &Key, version: &Value) -> Vec<u8> {
    match version.info.state().is_current() {
        true => rows::object(key),
        false => noncurrent_row(key, version.info.position),
    }
}

/// A key's version with this id, or else its latest. Either may be a marker.
pub(crate) fn find<R: Rows + ?Sized>(
    index: &R,
    key: &Key,
    id: Option<VersionId>,
) -> Result<Option<Value>> {
    if let Some(VersionId::Value(position) | VersionId::Marker(position)) = id {
        let is_marker = matches!(id, Some(VersionId::Marker(_)));
        return Ok(
            written_at(index, key, position)?.filter(|it| it.info.state().is_marker == is_marker)
        );
    }
    if let Some(current) = index.row::<Value>(&rows::object(key))?
        && id.is_none_or(|id| id == current.info.state().id)
    {
        return Ok(Some(current));
    }
    let Anchors { marker, null } = index.row(&anchors_row(key))?.unwrap_or_default();
    let position = if id.is_some() { null } else { marker };
    position.map(|position| linked(index, key, position)).transpose()
}

/// The value or the marker that was written at a position.
pub(crate) fn written_at<R: Rows + ?Sized>(
    index: &R,
    key: &Key,
    position: Position,
) -> Result<Option<Value>> {
    if let Some(noncurrent) = index.row(&noncurrent_row(key, position))? {
        return Ok(Some(noncurrent));
    }
    Ok(index.row::<Value>(&rows::object(key))?.filter(|it| it.info.position == position))
}

/// The version at a position that another row names.
pub(crate) fn linked<R: Rows + ?Sized>(index: &R, key: &Key, position: Position) -> Result<Value> {
    written_at(index, key, position)?
        .ok_or_else(|| IndexError::Invalid(format!("the version at {position} is missing")))
}

/// Whether at least `count` versions lie between a noncurrent one and its key's latest.
pub(crate) fn has_newer<R: Rows + ?Sized>(
    index: &R,
    key: &Key,
    version: &Value,
    count: u8,
) -> Result<bool> {
    let mut successor = version.info.state().successor;
    for _ in 0..count {
        let Some(next) = successor else { break };
        successor = linked(index, key, next.position)?.info.state().successor;
    }
    Ok(successor.is_some())
}

/// The value that compaction knows by this name, and the key of its row.
pub(crate) fn locate<R: Rows + ?Sized>(index: &R, name: &Name) -> Result<Option<(Vec<u8>, Value)>> {
    if let Name::Versioned { key, id } = name {
        return Ok(find(index, key, *id)?.map(|value| (row_of(key, &value), value)));
    }
    let row = rows::value(name);
    Ok(index.row(&row)?.map(|value| (row, value)))
}

/// The id that a version has now, if a recovery has replayed its write since a client got this one.
pub(crate) fn renumbered<R: Rows + ?Sized>(
    index: &R,
    catalog: &Catalog,
    mut id: Option<VersionId>,
) -> Result<Option<VersionId>> {
    if let Some(VersionId::Value(position) | VersionId::Marker(position)) = &mut id
        && catalog.recovery_that_lost(*position).is_some()
        && let Some(Some(new)) = index.row(&replays::new_position(*position))?
    {
        *position = new;
    }
    Ok(id)
}
