//! Reading the replicated state as it was after one entry.

use std::ops::Range;
use std::sync::Arc;

use shardwright_api::{
    BucketUsage, History, Key, Line, LogRequest, Mark, Name, Op, Position, Refusal, Stamp,
    TOKENS_PER_PAGE, TokenRecord, TokenSerial, VersionId, Writer,
};

use crate::model::backups::interim;
use crate::model::ids::{PackId, SetId};
use crate::model::index::{IndexError, Result, Row, View};
use crate::model::meta::ClusterMeta;
use crate::model::replays::Replay;
use crate::model::rows::{self, ByPosition, Pack, PackPage, Usage, Value};
use crate::model::versions;
use crate::model::{stamps, stored};

/// An answer or a refusal, unless the index itself fails.
pub type Answer<T> = Result<std::result::Result<T, Refusal>>;

/// An immutable snapshot of the whole replicated state, after one entry.
#[derive(Clone)]
pub struct State {
    /// The part in memory.
    pub meta: Arc<ClusterMeta>,
    pub(crate) view: Arc<dyn View>,
}

impl State {
    /// The rows of the index.
    pub fn view(&self) -> &dyn View {
        &*self.view
    }

    /// The value that a name stands for.
    pub fn value(&self, name: &Name) -> Answer<Value> {
        match name {
            Name::Key(key) | Name::Versioned { key, .. }
                if !self.meta.catalog.buckets.contains_key(&key.bucket) =>
            {
                Ok(Err(Refusal::NoSuchBucket))
            }
            Name::Key(key) | Name::Versioned { key, .. }
                if self.is_undecided(key, Replay::changes_object)? =>
            {
                Ok(Err(Refusal::InDoubt))
            }
            Name::Key(key) => Ok(match self.get(&rows::object(key))? {
                Some(it) if self.is_interim(key, it.info.position)? => Err(Refusal::Restoring),
                found => found.ok_or(Refusal::NoSuchKey),
            }),
            Name::Versioned { key, id } => self.value_by_id(key, *id),
            Name::Position(position) => self.value_at(*position),
            Name::Version { key, position } => {
                Ok(self.version(key.as_ref(), *position)?.ok_or(Refusal::Gone))
            }
            Name::Part { .. } => Ok(self.get(&rows::value(name))?.ok_or(Refusal::Gone)),
        }
    }

    /// Whether a key's latest version is an old one, which an unfinished restore has yet to cover.
    fn is_interim(&self, key: &Key, latest: Position) -> Result<bool> {
        if self.meta.backups.restoring.is_none() || latest < self.meta.backups.skipped.end {
            return Ok(false);
        }
        let row = self.view.get(&interim(key))?;
        Ok(row.as_deref().map(rows::decode).transpose()? == Some(latest.0))
    }

    fn value_at(&self, position: Position) -> Answer<Value> {
        if position == Position(0) || position > self.meta.position {
            return Ok(Err(Refusal::NoSuchPosition));
        }
        if self.meta.catalog.recovery_that_lost(position).is_some() {
            return self.refusal_of_skipped(position).map(Err);
        }
        if position < self.meta.retained.trimmed_before {
            return Ok(Err(Refusal::Gone));
        }
        if let Some(appended) = self.get(&ByPosition::Appends.key(position))? {
            return Ok(Ok(appended));
        }
        if self.meta.backups.skipped.contains(&position) {
            return Ok(Err(Refusal::Restoring));
        }
        let line = self.log(LogRequest { from: position, limit: 1, appends_only: false })?;
        Ok(match line.as_deref() {
            Ok([Line { op: Op::Put { key, .. }, .. }]) => {
                versions::find(self.view(), key, Some(VersionId::Value(position)))?
                    .ok_or(Refusal::Gone)
            }
            Ok(_) => Err(Refusal::NoSuchPosition),
            Err(_) => Err(Refusal::Gone),
        })
    }

    /// One page of the log.
    pub fn log(&self, LogRequest { from, limit, appends_only }: LogRequest) -> Answer<Vec<Line>> {
        let (table, oldest) = match appends_only {
            true => (ByPosition::Appends, self.meta.retained.trimmed_before),
            false => (ByPosition::History, self.meta.retained.oldest()),
        };
        // A reader that is past the first lost position has seen lines that are no longer in the
        // log.
        let resume_at = |from| match self.meta.catalog.recovery_that_lost(from) {
            Some(recovery) if from > recovery.lost_from => recovery.position,
            _ => from,
        };
        let oldest = resume_at(oldest.max(from));
        if from.max(Position::FIRST) < oldest {
            return Ok(Err(Refusal::Trimmed { oldest }));
        }
        if self.meta.backups.has_skipped_from(from) {
            return Ok(Err(Refusal::Restoring));
        }
        let mut lines = Vec::new();
        let mut scan = self.view.scan(&table.key(from), &table.end());
        while lines.len() < limit
            && let Some((key, row)) = scan.next().transpose()?
        {
            let ops = if appends_only { vec![appended(&row)?] } else { written(&row)? };
            let end = Some(rows::position_in(&key)?).filter(|&last| last <= self.meta.position);
            let first =
                end.and_then(|last| (last.0 + 1).checked_sub(ops.len() as u64).map(Position));
            let first =
                first.ok_or_else(|| IndexError::Invalid("a line has no position".into()))?;
            let row = first.onwards().zip(ops).map(|(position, (op, stamp))| Line {
                position,
                op,
                was: None,
                stamp,
            });
            lines.extend(row.filter(|line| line.position >= from));
        }
        if appends_only {
            for it in self.meta.catalog.recoveries.iter().filter(|it| it.position >= from) {
                let at = lines.partition_point(|line| line.position < it.position);
                let op = Op::Recover { lost_from: it.lost_from };
                lines.insert(at, Line { position: it.position, op, was: None, stamp: None });
            }
        }
        lines.truncate(limit);
        self.mark_replays(&mut lines)?;
        Ok(Ok(lines))
    }

    /// The end of this history, and whether it continues from an earlier mark.
    pub fn history(&self, from: Option<Mark>) -> Result<History> {
        let ClusterMeta { lineage, position, .. } = &*self.meta;
        let (index, epoch) = (lineage.last_index(), lineage.current().id());
        let epochs = lineage.told_since(from.map_or(0, |mark| mark.index));
        Ok(History {
            mark: Mark { position: position.0, index, epoch, reader: None },
            continues: from.map_or(Ok(None), |mark| self.has(mark))?,
            epochs: epochs.iter().map(ToString::to_string).collect(),
        })
    }

    fn has(&self, mark: Mark) -> Result<Option<bool>> {
        // The indexes that a recovery skips seem to belong to the epoch before it.
        let has_epoch = match self.meta.catalog.recovery_that_lost(Position(mark.position)) {
            Some(_) => Some(false),
            None => self.meta.lineage.has(mark.index, mark.epoch),
        };
        let Some(reader) = mark.reader.filter(|_| has_epoch != Some(false)) else {
            return Ok(has_epoch);
        };
        if let Some(row) = self.view.get(&rows::pin(reader))? {
            return Ok(Some(rows::decode::<u64>(&row)? >= mark.index));
        }
        let pins = self.view.scan(b"n", b"o").try_fold(0, |pins, row| row.map(|_| pins + 1))?;
        Ok((pins < rows::MOST_PINS).then_some(false))
    }

    /// What each bucket holds, by name. It reads one row for each bucket, and none of the objects'.
    pub fn usage(&self) -> Result<Vec<BucketUsage>> {
        self.meta.catalog.buckets.keys().map(|name| self.count(name)).collect()
    }

    /// What one bucket holds.
    pub fn usage_of(&self, bucket: &str) -> Answer<BucketUsage> {
        match self.meta.catalog.buckets.contains_key(bucket) {
            true => self.count(bucket).map(Ok),
            false => Ok(Err(Refusal::NoSuchBucket)),
        }
    }

    fn count(&self, name: &str) -> Result<BucketUsage> {
        let row = self.view.get(&rows::usage(name))?;
        let Usage { objects, bytes, versions, version_bytes } =
            row.as_deref().map(rows::decode).transpose()?.unwrap_or_default();
        let row = self.view.get(&rows::upload_usage(name))?;
        let rows::UploadUsage { uploads, upload_bytes } =
            row.as_deref().map(rows::decode).transpose()?.unwrap_or_default();
        let quota = self.meta.catalog.quota(name).unwrap_or_default();
        let name = name.into();
        Ok(BucketUsage {
            name,
            objects,
            bytes,
            versions,
            version_bytes,
            uploads,
            upload_bytes,
            quota,
        })
    }

    /// One page of the tokens, oldest first.
    pub fn tokens_after(&self, serial: TokenSerial) -> Result<Vec<(TokenSerial, TokenRecord)>> {
        let (from, to) = (rows::token(serial.saturating_add(1)), rows::token(TokenSerial::MAX));
        let decode = |(key, row): Row| Ok((rows::token_in(&key)?, rows::decode(&row)?));
        self.view.scan(&from, &to).take(TOKENS_PER_PAGE).map(|row| decode(row?)).collect()
    }

    /// The same, of the tokens for these buckets.
    pub fn tokens_for(
        &self,
        buckets: &[String],
        after: TokenSerial,
    ) -> Result<Vec<(TokenSerial, TokenRecord)>> {
        let mut serials = std::collections::BTreeSet::new();
        for bucket in buckets {
            let [from, to] = [after.saturating_add(1), TokenSerial::MAX]
                .map(|serial| rows::bucket_token(bucket, serial));
            for row in self.view.scan(&from, &to).take(TOKENS_PER_PAGE) {
                serials.insert(rows::token_in(&row?.0)?);
            }
        }
        let read = |serial| {
            let row = self.view.get(&rows::token(serial))?;
            let row = row.ok_or_else(|| IndexError::Invalid("a listed token has no row".into()))?;
            Ok((serial, rows::decode(&row)?))
        };
        serials.into_iter().take(TOKENS_PER_PAGE).map(read).collect()
    }

    /// One set's whole pack table. A server uses [`State::pack_page`], since there may be millions
    /// of packs.
    pub fn packs(&self, set: SetId) -> Result<Vec<(PackId, Pack)>> {
        Ok(self.pack_page(set, PackId::FIRST..PackId::END, usize::MAX)?.rows)
    }

    /// The first `limit` rows of a set's pack table in a range of ids.
    pub fn pack_page(&self, set: SetId, mut ids: Range<PackId>, limit: usize) -> Result<PackPage> {
        let decode = |(key, row): Row| Ok((rows::pack_in(&key)?, rows::decode(&row)?));
        let scan = self.view.scan(&rows::pack(set, ids.start), &rows::pack(set, ids.end));
        let mut found = scan.map(|row| decode(row?));
        let rows = found.by_ref().take(limit).collect::<Result<_>>()?;
        if let Some((next, _)) = found.next().transpose()? {
            ids.end = next;
        }
        Ok(PackPage { ids, rows })
    }

    /// Every row, ending with the cluster metadata. Tests use it to compare small states.
    pub fn all_rows(&self) -> Result<Vec<Row>> {
        let meta = self.meta.rows(&Default::default()).into_iter();
        let meta = meta.filter_map(|(key, row)| Some(Ok((key.into(), row?))));
        self.view.scan(&[], rows::META).chain(meta).collect()
    }

    pub(crate) fn get(&self, key: &[u8]) -> Result<Option<Value>> {
        self.view.get(key)?.as_deref().map(rows::decode).transpose()
    }
}

fn appended(row: &[u8]) -> Result<(Op, Option<Stamp>)> {
    let Value { info, appender, .. } = rows::decode(row)?;
    let stamp = appender.map(|id| Writer::Key(&*id).at(info.modified));
    Ok((Op::Append { size: info.size, etag: info.attributes.etag }, stamp))
}

/// The lines in a row of history.
pub(super) fn written(row: &[u8]) -> Result<Vec<(Op, Option<Stamp>)>> {
    let (ops, rest) = stored::take::<Vec<Op>>(row)?;
    let (time, origins) = stamps::read(rest, ops.len()).unwrap_or_default();
    let mut stamps = (origins.into_iter()).map(|(writer, notice)| Stamp {
        notice: notice.map(|it| it.to_owned()),
        ..writer.at(time)
    });
    Ok(ops.into_iter().map(|op| (op, stamps.next())).collect())
}
