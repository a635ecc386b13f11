//! Which type each table's rows have. Rows that come from another server are checked against that,
//! before they enter the index.

use std::borrow::Cow;

use serde::Serialize;
use shardwright_api::{
    Etag, Key, Name, Op, Pending, Point, Position, Refusal, RestoredRun, Sent, Snapshot,
    TokenRecord, UploadId,
};

use crate::model::backups::{Attempt, BucketMark, Former};
use crate::model::catalog::Catalog;
use crate::model::catalog_pages::PageId;
use crate::model::doubts::Doubts;
use crate::model::forgotten::{Forgotten, Sender};
use crate::model::id_page::{IdClock, IdPage};
use crate::model::ids::SetId;
use crate::model::losses::Fallback;
use crate::model::meta::ClusterMeta;
use crate::model::repeats::{Completions, Recent};
use crate::model::replays::Replay;
use crate::model::rows::{self, Pack, PartGc, Unlisted, UploadUsage, Usage, Value};
use crate::model::schedule;
use crate::model::stamps;
use crate::model::stored::{self, Format, Stored};
use crate::model::versions::Anchors;

/// A row as this program would write it, if it has the key and the value that its table calls for.
/// Voters that were upgraded at different entries have rows that are equal only in this form.
pub fn in_current_format<'a>(key: &[u8], row: &'a [u8]) -> Option<Cow<'a, [u8]>> {
    fn exactly<T: Stored + Serialize>(row: &[u8]) -> Option<Cow<'_, [u8]>> {
        let (value, rest) = stored::take::<T>(row).ok()?;
        let is_current = Format::of(row).0 == T::SINCE;
        rest.is_empty().then(|| if is_current { row.into() } else { stored::encode(&value).into() })
    }
    let (&table, name) = key.split_first()?;
    let is_number = name.len() == size_of::<u64>();
    match table {
        b'B' => match (name.first()?, name.len().checked_sub(1 + size_of::<u64>())?) {
            (b'a', 0) => exactly::<Attempt>(row),
            (b'f', 0) => exactly::<Vec<Former>>(row),
            (b'i', 1..) => exactly::<u64>(row),
            (b'k', _) => exactly::<()>(row),
            (b'o', 1..) => exactly::<BucketMark>(row),
            (b'p', 0) => exactly::<Point>(row),
            (b'q', 0) => exactly::<Name>(row),
            (b'r', 0) => exactly::<RestoredRun>(row),
            (b's', 0) => exactly::<Snapshot>(row),
            (b'u', 0) => exactly::<(Key, UploadId)>(row),
            (b'v', 1..) => exactly::<Value>(row),
            _ => None,
        },
        b'J' if name.is_empty() => exactly::<u64>(row),
        b'J' if is_number => exactly::<String>(row),
        b'N' if name.contains(&0) => exactly::<Anchors>(row),
        b'O' if rows::name_in(key).is_ok() => exactly::<Value>(row),
        b'T' if name.len() > size_of::<u64>() => exactly::<()>(row),
        b'U' => exactly::<UploadUsage>(row),
        b'W' => match (name.first()?, name.len()) {
            (b'a', 1) => exactly::<Doubts>(row),
            (b'u', 1) => exactly::<(Key, UploadId)>(row),
            (b'b', 1) => exactly::<Position>(row),
            (b'i', 1) => exactly::<Recent>(row),
            (b'j', 1) => exactly::<Completions>(row),
            (b'c', 1) => exactly::<IdClock>(row),
            (b'd', 25) => exactly::<()>(row),
            (b's', 17) => exactly::<Sender>(row),
            _ => None,
        },
        b'a' if is_number => exactly::<Value>(row),
        b'b' if is_number => exactly::<Fallback>(row),
        b'c' => exactly::<Usage>(row),
        b'd' => exactly::<u64>(row),
        b'e' | b'f' if schedule::is_well_formed(key, row) => Some(row.into()),
        b'g' if name.len() > size_of::<u64>() => exactly::<()>(row),
        b'h' if is_number => {
            let (ops, rest) = stored::take::<Vec<Op>>(row).ok()?;
            (rest.is_empty() || stamps::read(rest, ops.len()).is_some()).then_some(row.into())
        }
        b'i' => exactly::<(Position, Etag)>(row),
        b'j' if is_number => exactly::<String>(row),
        b'k' if is_number => exactly::<Forgotten>(row),
        b'l' => exactly::<Sent>(row),
        b'm' if name.len() == size_of::<UploadId>() + size_of::<u16>() => exactly::<Value>(row),
        b'n' if is_number => exactly::<u64>(row),
        b'o' if name.contains(&0) => exactly::<Value>(row),
        b'p' if is_pack(key, row) => exactly::<(Pack, Unlisted)>(row),
        b'q' if is_number => exactly::<IdPage>(row),
        b'r' => exactly::<(Result<Position, Refusal>, Option<Etag>)>(row),
        b's' if is_number => exactly::<PartGc>(row),
        b't' if is_number => exactly::<TokenRecord>(row),
        b'u' if name.len() >= 2 + size_of::<UploadId>() => exactly::<Pending>(row),
        b'v' => match name.split_first()? {
            (b'i', _) => exactly::<()>(row),
            (b'k', _) => exactly::<Vec<Replay>>(row),
            (b'p', at) if at.len() == size_of::<u64>() => exactly::<Option<Position>>(row),
            (b'w', at) if at.len() == size_of::<u64>() => exactly::<Position>(row),
            _ => None,
        },
        b'w' if name.len() == size_of::<u16>() => exactly::<()>(row),
        b'x' if name.len() == 2 * size_of::<u64>() => exactly::<()>(row),
        b'y' if !name.is_empty() => exactly::<u64>(row),
        _ if key == rows::META => exactly::<ClusterMeta>(row),
        _ => Catalog::default().set_page(PageId::of_row(key)?, Some(row)).then(|| row.into()),
    }
}

/// The same, or else the row as it is. So the most common rows need no decoding, unless they are old.
pub(crate) fn for_comparing<'a>(key: &[u8], row: &'a [u8]) -> Cow<'a, [u8]> {
    let since = match key.first() {
        Some(b'o') => Some(Value::SINCE),
        Some(b'p') => Some(<(Pack, Unlisted)>::SINCE),
        Some(b'q') => Some(IdPage::SINCE),
        Some(b'h') => return row.into(),
        _ => None,
    };
    match since == Some(Format::of(row).0) {
        true => row.into(),
        false => in_current_format(key, row).unwrap_or(row.into()),
    }
}

fn is_pack(key: &[u8], row: &[u8]) -> bool {
    let adds_up = |pack: Pack| [pack.live_bytes, pack.value_bytes, pack.len].is_sorted();
    rows::pack_in(key).is_ok_and(|id| rows::pack(SetId::FIRST, id).len() == key.len())
        && rows::decode(row).is_ok_and(adds_up)
}
