//! Reading all values a page at a time, and missing none, although each page is of a later state.
//!
//! A value that passes to a table which has been read already would be missed. Most pass only one way, so
//! the order of the tables sees to them. But a version passes back and forth between the current values and
//! the others. So those two tables are read as one, in which it keeps the row that it has as an old version.

use itertools::Itertools;
use shardwright_api::Name;

use crate::model::index::{Result, Row};
use crate::model::rows;
use crate::model::versions::noncurrent_row;
use crate::state::read::State;

/// Every cursor begins with this, which begins no row. So a release that reads the tables in another
/// order starts again if it is given one, and passes over nothing. This one does the same with theirs.
const CURSOR_MARK: &[u8] = b"\0";

impl State {
    /// The rows of these tables in turn, and then each key's values, newest first. It begins at a
    /// [`cursor_at`], and may end after `limit` rows and one more.
    pub(super) fn sweep<'a>(
        &'a self,
        tables: &'a [(&[u8], &[u8])],
        cursor: &'a [u8],
        limit: usize,
    ) -> impl Iterator<Item = Result<Row>> {
        let from = cursor.strip_prefix(CURSOR_MARK).unwrap_or_default();
        let resumed = tables.iter().position(|&(start, end)| (start..end).contains(&from));
        let (first, object, version) = match rows::name_in(from) {
            Ok(Name::Versioned { key, .. }) => (tables.len(), rows::object(&key), from),
            _ => (resumed.unwrap_or(0), b"o".into(), &b"O"[..]),
        };
        let scan = move |(number, &(start, end))| {
            self.view.scan(if resumed == Some(number) { from } else { start }, end)
        };
        let keys = std::iter::once_with(move || self.keys_from(&object, version, limit));
        tables.iter().enumerate().skip(first).flat_map(scan).chain(keys.flatten())
    }

    fn keys_from<'a>(
        &'a self,
        object: &[u8],
        version: &'a [u8],
        limit: usize,
    ) -> impl Iterator<Item = Result<Row>> + use<'a> {
        let is_before =
            |row: &Result<Row>, place: &[u8]| Some(*place_of(row.as_ref().ok()?).ok()? < *place);
        let objects = || {
            let scan = self.view.scan(object, b"p");
            scan.skip_while(move |row| is_before(row, version) == Some(true))
        };
        // Otherwise every page would pass all the removed versions that lie before the next one.
        let end = objects().nth(limit).and_then(|row| place_of(&row.ok()?).ok());
        let versions = self.view.scan(version, end.as_deref().unwrap_or(b"P"));
        objects().take(limit + 1).merge_by(versions, move |object, version| {
            version.as_ref().is_ok_and(|(place, _)| is_before(object, place) != Some(false))
        })
    }
}

/// What makes a sweep begin with this row, wherever that is by then.
pub(super) fn cursor_at(row: &Row) -> Result<Vec<u8>> {
    Ok([CURSOR_MARK, &place_of(row)?].concat())
}

fn place_of((key, row): &Row) -> Result<Vec<u8>> {
    Ok(match rows::name_in(key) {
        Ok(Name::Key(name)) if key.starts_with(b"o") => {
            noncurrent_row(&name, rows::info_in(row)?.position)
        }
        _ => key.to_vec(),
    })
}
