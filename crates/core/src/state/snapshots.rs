//! Reading a backup's snapshot, a page at a time, from states that are later than it.

use std::ops::Range;

use shardwright_api::{
    Access, Ancestry, BackupAnswer, BackupQuery, BucketOrigin, Digest, Item, KeptVersion, Key,
    Line, LogRequest, Name, Op, Point, Position, Refusal, Snapshot, SnapshotId, TOKENS_PER_PAGE,
    Tags, Version, VersionState, Versioning,
};

use crate::model::backups::{self, Attempt, BucketMark, Former, Hold, Landmark, Table};
use crate::model::index::{Result, Row};
use crate::model::rows::{self, Unlisted, Value};
use crate::model::versions;
use crate::state::read::{Answer, State};

/// A page ends once it has read this many rows. It does not end among an object's parts.
const PAGE_ROWS: usize = 1000;
const PAGE_POINTS: usize = 8192;

/// A page that is being filled.
#[derive(Default)]
struct Page {
    items: Vec<Item>,
    tags: Vec<(Position, Tags)>,
    rows: usize,
    next: Option<Vec<u8>>,
}

impl State {
    /// Answers a backup or a restore.
    pub fn answer_backup(&self, query: &BackupQuery) -> Answer<BackupAnswer> {
        let backups = &self.meta.backups;
        Ok(Ok(match query {
            BackupQuery::Ancestry => BackupAnswer::Ancestry(Ancestry {
                point: backups.point,
                landmarks: backups.landmarks.iter().flat_map(Landmark::points).collect(),
                restored: backups.restored,
                is_undecided: self.meta.losses.undecided() > 0,
            }),
            BackupQuery::Points(serials) => BackupAnswer::Points(self.points(serials)?),
            BackupQuery::Access { with_secrets, from } => self.access(*with_secrets, from)?,
            BackupQuery::Restores { from } => self.restores(*from)?,
            BackupQuery::Restoring => BackupAnswer::Restoring(backups.restoring),
            BackupQuery::Origins => self.origins()?,
            BackupQuery::Snapshot(id)
            | BackupQuery::Values { id, .. }
            | BackupQuery::Writes { id, .. }
            | BackupQuery::Tagged { id, .. } => return self.answer_of_snapshot(*id, query),
        }))
    }

    fn answer_of_snapshot(&self, id: SnapshotId, query: &BackupQuery) -> Answer<BackupAnswer> {
        let Some((hold, snapshot)) = self.snapshot(id)? else {
            return Ok(Err(Refusal::NoSuchSnapshot));
        };
        let page = match query {
            BackupQuery::Writes { from, .. }
            | BackupQuery::Tagged { from, only_writes: true, .. } => {
                self.snapshot_writes(hold, &snapshot, from)?
            }
            BackupQuery::Values { from, .. } | BackupQuery::Tagged { from, .. } => {
                Ok(self.snapshot_values(hold, &snapshot, from)?)
            }
            _ => return Ok(Ok(BackupAnswer::Snapshot(snapshot))),
        };
        Ok(page.map(|Page { items, tags, next, .. }| match query {
            BackupQuery::Tagged { .. } => BackupAnswer::Tagged(items, tags, next),
            _ => BackupAnswer::Items(items, next),
        }))
    }

    /// The value or the marker of one write, if it lives or is kept.
    pub(crate) fn version(&self, key: Option<&Key>, position: Position) -> Result<Option<Value>> {
        let row = rows::live(key, position);
        let live = match key {
            Some(key) => versions::written_at(self.view(), key, position)?,
            None => self.get(&row)?,
        };
        if live.is_some() { Ok(live) } else { self.get(&rows::kept(&row, position)) }
    }

    /// The kept values that a pack may have, given the names under which it was written.
    pub(crate) fn kept_under<'a>(
        &self,
        names: impl Iterator<Item = &'a Name>,
        unlisted: &Unlisted,
    ) -> Result<Vec<(Name, Value)>> {
        let mut ranges = Vec::from_iter(names.map(|name| [name; 2].map(rows::value)));
        ranges.extend(match unlisted {
            &Unlisted::Appends { first, count } => {
                Some([first, first.saturating_add(count.into())].map(|at| rows::live(None, at)))
            }
            _ => unlisted.whole().map(|name| [name; 2].map(rows::value)),
        });
        let scan = |[first, last]: [Vec<u8>; 2]| {
            // Positions are below this, so the scan passes few longer keys.
            self.view
                .scan(&rows::kept(&first, Position(0)), &rows::kept(&last, self.meta.position + 1))
        };
        let decode = |(key, row): Row| Ok((rows::name_in(&key)?, rows::decode(&row)?));
        ranges.into_iter().flat_map(scan).take(4 * PAGE_ROWS).map(|row| decode(row?)).collect()
    }

    fn snapshot(&self, id: SnapshotId) -> Result<Option<(&Hold, Snapshot)>> {
        let row = self.view.get(&Table::Snapshots.key(id))?;
        Ok(self.meta.backups.hold(id).zip(row.as_deref().map(rows::decode).transpose()?))
    }

    fn restores(&self, from: Position) -> Result<BackupAnswer> {
        let last = self.view.get(&Attempt::row())?;
        let last = last.as_deref().map(rows::decode::<Attempt>).transpose()?;
        let runs = self.view.scan(&Table::RestoredRuns.key(from.0), &Table::RestoredRuns.end());
        let runs = runs.take(PAGE_ROWS).map(|row| rows::decode(&row?.1));
        Ok(BackupAnswer::Restores(last.map(|it| it.id), runs.collect::<Result<_>>()?))
    }

    fn origins(&self) -> Result<BackupAnswer> {
        let origins = self.meta.catalog.buckets.unsorted().map(|(bucket, entry)| {
            let mark = self.view.get(&BucketMark::row(bucket))?;
            let BucketMark { identity, is_half_configured } =
                mark.as_deref().map(rows::decode).transpose()?.unwrap_or_default();
            let creation = [entry.created_at.0, entry.created_ms].map(u64::to_be_bytes);
            let origin = BucketOrigin {
                created_at: entry.created_at,
                identity: identity.unwrap_or_else(|| Digest::of(creation.as_flattened())),
                is_restored: identity.is_some(),
                is_half_configured,
            };
            Ok((bucket.clone(), origin))
        });
        Ok(BackupAnswer::Origins(origins.collect::<Result<_>>()?))
    }

    fn points(&self, serials: &Range<u64>) -> Result<Vec<Point>> {
        let start = serials.start.max(self.meta.backups.forgotten_points);
        if start >= serials.end {
            return Ok(Vec::new());
        }
        let rows = self.view.scan(&Table::Points.key(start), &Table::Points.key(serials.end));
        rows.take(PAGE_POINTS).map(|row| rows::decode(&row?.1)).collect()
    }

    /// Lists the live values first, and then those that have died since the snapshot was taken. So a
    /// value that the first pass misses is found by the second.
    fn snapshot_values(&self, hold: &Hold, snapshot: &Snapshot, from: &[u8]) -> Result<Page> {
        let queue = (Table::Queue.key(hold.kept_from), Table::Queue.end());
        let whole = |table: u8| (vec![table], vec![table + 1]);
        let tables = [whole(b'a'), whole(b'o'), whole(b'O'), queue];
        let has_cursor = |(start, end): &(Vec<u8>, Vec<u8>)| (&start[..]..&end[..]).contains(&from);
        let mut page = Page::default();
        for table in &tables[tables.iter().position(has_cursor).unwrap_or(0)..] {
            for row in self.view.scan(if has_cursor(table) { from } else { &table.0 }, &table.1) {
                let (key, row) = row?;
                if page.rows >= PAGE_ROWS {
                    return Ok(Page { next: Some(key.into()), ..page });
                }
                let (key, value) = match key.first() {
                    Some(b'B') => {
                        let name = rows::decode(&row)?;
                        let value = versions::locate(self.view(), &name)?.map(|(_, value)| value);
                        (key_of(name), value)
                    }
                    _ => (key_of(rows::name_in(&key)?), Some(rows::decode(&row)?)),
                };
                let value = value.filter(|it| hold.positions.contains(&it.info.position));
                self.add_version(&mut page, (hold, snapshot), key, value)?;
            }
        }
        Ok(page)
    }

    fn snapshot_writes(&self, hold: &Hold, snapshot: &Snapshot, from: &[u8]) -> Answer<Page> {
        let mut next = rows::position_in(from).unwrap_or_default().max(hold.positions.start);
        let mut page = Page::default();
        let request = LogRequest { from: next, limit: PAGE_ROWS, appends_only: false };
        let lines = match self.log(request)? {
            _ if next >= hold.positions.end => Vec::new(),
            Ok(lines) => lines,
            Err(refusal) => return Ok(Err(refusal)),
        };
        for Line { position, op, .. } in lines {
            if page.rows >= PAGE_ROWS {
                break;
            }
            next = position + 1;
            let (key, position) = match op {
                _ if position >= hold.positions.end => break,
                Op::Put { key, .. } => (Some(key), position),
                Op::Append { .. } => (None, position),
                Op::ChangeVersion { key, written_at, .. } => (Some(key), written_at),
                Op::Delete { key } if has_versions(snapshot, &key) => (Some(key), position),
                Op::DeleteVersion { key, id, .. } if has_versions(snapshot, &key) => {
                    page.items.push(Item::Removed(key, id));
                    continue;
                }
                Op::Delete { key } | Op::DeleteVersion { key, .. } => {
                    page.items.push(Item::Deleted(key));
                    continue;
                }
                Op::CreateBucket { .. } | Op::DeleteBucket { .. } | Op::Trim { .. } => continue,
                Op::Recover { .. } | Op::RecoverInDoubt { .. } => continue,
            };
            let value = self.version(key.as_ref(), position)?;
            self.add_version(&mut page, (hold, snapshot), key, value)?;
        }
        let next = (next < hold.positions.end).then(|| next.0.to_be_bytes().into());
        Ok(Ok(Page { next, ..page }))
    }

    fn add_version(
        &self,
        page: &mut Page,
        (hold, snapshot): (&Hold, &Snapshot),
        key: Option<Key>,
        value: Option<Value>,
    ) -> Result<()> {
        page.rows += 1;
        // An append's row outlasts its trim by a moment.
        let is_in = |value: &Value| key.is_some() || value.info.position >= snapshot.trimmed_before;
        let Some(mut value) = value.filter(is_in) else { return Ok(()) };
        let (position, attributes) = (value.info.position, &mut value.info.attributes);
        if let Some(row) = self.view.get(&Table::Former.key(position.0))? {
            let mut states: Vec<Former> = rows::decode(&row)?;
            if let Some(at) = hold.state_among(&states) {
                Former { tags: attributes.tags, lock: attributes.lock, .. } =
                    states.swap_remove(at);
            }
        }
        if !attributes.tags.is_empty() {
            page.tags.push((position, attributes.tags.clone()));
            page.rows += attributes.tags.len();
        }
        let mut description = Vec::new();
        value.describe_to(&mut description);
        let mut parts = Vec::new();
        if let Some(layout) = &value.layout {
            for (number, bytes) in layout.parts() {
                let part = self.get(&rows::part(layout.upload, number))?;
                part.iter().for_each(|part| part.describe_to(&mut description));
                parts.push(bytes.end - bytes.start);
            }
        }
        page.rows += parts.len();
        let VersionState { id, is_marker, .. } = value.info.state();
        let kept =
            KeptVersion { id, is_marker, lock: value.info.attributes.lock.unwrap_or_default() };
        page.items.push(Item::Value(Version {
            kept: key.as_ref().is_some_and(|key| has_versions(snapshot, key)).then_some(kept),
            key,
            position: value.info.position,
            size: value.info.size,
            etag: value.info.attributes.etag.to_string(),
            parts,
            fingerprint: Digest::of(&description),
        }));
        Ok(())
    }

    /// The keyring comes last, so that it has the revocation of every token that the pages lack.
    fn access(&self, with_secrets: bool, from: &[u8]) -> Result<BackupAnswer> {
        let revoked = (Table::RevokedKeys.key(0), Table::RevokedKeys.end());
        let tables = [revoked, (rows::token(0), rows::token(u64::MAX))];
        let tables = tables.iter().filter(|(_, end)| from < &end[..]);
        let mut found = tables.flat_map(|(start, end)| self.view.scan(from.max(start), end));
        let mut access = Access::default();
        for row in found.by_ref().take(TOKENS_PER_PAGE) {
            let (key, row) = row?;
            match key.first() {
                Some(b'B') => access.revoked_keys.push(backups::revoked_key_in(&key)?),
                _ => access.tokens.push((rows::token_in(&key)?, rows::decode(&row)?)),
            }
        }
        if let Some((next, _)) = found.next().transpose()? {
            return Ok(BackupAnswer::Access(access, Some(next.into())));
        }
        let keyring = &self.meta.catalog.keyring;
        access.retired = keyring.retired.clone();
        access.token_keys = keyring.token_keys(self.meta.tokens.last_serial);
        access.last_token = self.meta.tokens.last_serial;
        access.revoked_tokens = keyring.revoked_tokens.clone();
        access.keys = keyring.keys_for_backup(|it| self.meta.catalog.buckets.contains_key(it));
        access.suspended = keyring.suspended.clone();
        // The snapshot has the buckets' suspended settings.
        access.suspended.buckets = Default::default();
        Ok(BackupAnswer::Access(if with_secrets { access } else { access.without_secrets() }, None))
    }
}

fn has_versions(snapshot: &Snapshot, key: &Key) -> bool {
    snapshot.buckets.get(&key.bucket).is_some_and(|config| config.versioning != Versioning::Off)
}

fn key_of(name: Name) -> Option<Key> {
    match name {
        Name::Key(key) | Name::Versioned { key, .. } => Some(key),
        Name::Version { key, .. } => key,
        Name::Position(_) | Name::Part { .. } => None,
    }
}
