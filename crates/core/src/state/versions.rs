//! Reading and listing the [versions](crate::model::versions) of keys.

use shardwright_api::{
    Key, ListRequest, Name, Position, Refusal, VersionId, VersionListing, VersionsRequest,
};

use crate::model::index::{Result, Row};
use crate::model::replays::Replay;
use crate::model::rows::{self, ByKey, Unlisted, Value};
use crate::model::versions::{self, noncurrent_row};
use crate::state::listing::common_prefix;
use crate::state::read::{Answer, State};

impl State {
    /// A key's value with this id, or else its latest version.
    pub(super) fn value_by_id(&self, key: &Key, id: Option<VersionId>) -> Answer<Value> {
        let id = versions::renumbered(self.view(), &self.meta.catalog, id)?;
        Ok(match versions::find(self.view(), key, id)? {
            Some(it) if it.info.state().is_marker => {
                Err(Refusal::DeleteMarker { id: it.info.state().id })
            }
            Some(value) => Ok(value),
            None if matches!(id, None | Some(VersionId::Null)) => Err(Refusal::NoSuchKey),
            None => Err(Refusal::NoSuchVersion),
        })
    }

    /// The versions that a pack may have of the key that it knows by this name. It reads few rows,
    /// however many versions there are: the value is the null version, or its batch gave it its position.
    pub(super) fn versions_under(&self, name: &Name, unlisted: &Unlisted) -> Result<Vec<Value>> {
        let Name::Key(key) = name else { return Ok(Vec::new()) };
        let mut found = Vec::from_iter(versions::find(self.view(), key, Some(VersionId::Null))?);
        found.retain(|null| !null.info.state().is_current());
        if let Unlisted::Versions { first, count, .. } | Unlisted::Appends { first, count } =
            *unlisted
        {
            let ends = [first.saturating_add(count.into()), first.saturating_sub(1)];
            let [from, to] = ends.map(|position| noncurrent_row(key, position));
            for row in self.view.scan(&from, &to) {
                found.push(rows::decode(&row?.1)?);
            }
        }
        Ok(found)
    }

    /// One page of a bucket's versions. It merges the current values with the other table.
    pub fn versions(&self, request: &VersionsRequest) -> Answer<VersionListing> {
        let ListRequest { bucket, prefix, delimiter, after, limit } = &request.keys;
        if !self.meta.catalog.buckets.contains_key(bucket) {
            return Ok(Err(Refusal::NoSuchBucket));
        }
        let marker = Key { bucket: bucket.clone(), key: after.clone() };
        let passed = self.last_listed(&marker, request.after_version)?;
        let mut from = [rows::object(&marker), noncurrent_row(&marker, passed)];
        let tables = [ByKey::Objects, ByKey::Versions];
        let (mut page, mut last) = (VersionListing::default(), None);
        'scans: loop {
            let [mut current, mut others] = [0, 1].map(|number| {
                let (table, first) = (tables[number], tables[number].start(bucket, prefix));
                let end = rows::after_all(&first);
                let decode =
                    move |(key, row): Row| Ok((table.key_in(bucket, &key)?, rows::info_in(&row)?));
                let scan = self.view.scan((&from[number]).clamp(&first, &end), &end);
                scan.map(move |row| row.and_then(decode)).peekable()
            });
            loop {
                let next = match (current.peek(), others.peek()) {
                    (Some(Ok((key, _))), Some(Ok((other, _)))) if other < key => others.next(),
                    (None, _) | (_, Some(Err(_))) => others.next(),
                    _ => current.next(),
                };
                let Some((key, info)) = next.transpose()? else { break 'scans };
                let common = common_prefix(&key, prefix, delimiter);
                let is_wanted = match common {
                    Some(common) => common > after.as_str(),
                    None => key != *after || info.position < passed,
                };
                if is_wanted && page.versions.len() + page.prefixes.len() == *limit {
                    page.next = last;
                    break 'scans;
                }
                if let Some(common) = common {
                    if is_wanted {
                        last = Some((common.to_owned(), None));
                        page.prefixes.push(common.to_owned());
                    }
                    from = tables.map(|table| rows::after_all(&table.start(bucket, common)));
                    continue 'scans;
                }
                if is_wanted {
                    last = Some((key.clone(), Some(info.state().id)));
                    page.versions.push((key, info));
                }
            }
        }
        let last = page.next.as_ref().map(|(key, _)| key);
        if self.is_page_undecided(&request.keys, last, Replay::changes_object)? {
            return Ok(Err(Refusal::InDoubt));
        }
        Ok(Ok(page))
    }

    /// The position down to which a key's versions have been listed. If the last of them was a null
    /// version that has since gone, the key is listed afresh, so that none is left out.
    fn last_listed(&self, key: &Key, id: Option<VersionId>) -> Result<Position> {
        Ok(match versions::renumbered(self.view(), &self.meta.catalog, id)? {
            None => Position(0),
            Some(VersionId::Value(position) | VersionId::Marker(position)) => position,
            null => {
                versions::find(self.view(), key, null)?.map_or(Position::MAX, |it| it.info.position)
            }
        })
    }
}
