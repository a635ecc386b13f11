//! Whether a reader who is shown only some lines has missed any of them through a trim.
//!
//! Such a reader resumes after the last line that it saw, which may be long ago. So trimming notes the
//! last position that it has removed, for each bucket and for the appended values.

use serde::{Deserialize, Serialize};
use shardwright_api::{LogFilter, Op, Position};

use crate::model::index::Result;
use crate::model::rows::{self, ByPosition};
use crate::model::stored::Format;
use crate::state::read::State;

/// One query reads about this much of the history that has been trimmed, but not yet removed.
const SCANNED_BYTES: usize = 1 << 20;

/// How far a reader may skip from this position, over trimmed lines that it would not have been shown.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkipTrimmed(pub Position, pub LogFilter);

impl State {
    pub(super) fn skip_trimmed(&self, from: Position, filter: &LogFilter) -> Result<Position> {
        let retained = self.meta.retained;
        let (table, left_from, end, buckets) = match filter {
            LogFilter::Appends => {
                (ByPosition::Appends, retained.appends_from, retained.trimmed_before, None)
            }
            LogFilter::Buckets(names) => {
                (ByPosition::History, retained.history_from, retained.oldest(), Some(names))
            }
        };
        let noted = |bucket| -> Result<Option<u64>> {
            self.view.get(&table.last_removed(bucket))?.as_deref().map(rows::decode).transpose()
        };
        let mut last_removed = noted("")?.unwrap_or(left_from.0.saturating_sub(1));
        // Old formats dropped the notes of deleted buckets. From level 13 the state says how far that goes.
        let unnoted = match buckets.is_some_and(|it| it.contains(LogFilter::NAMESAKES)) {
            false => 0,
            true if self.meta.format >= Format::V13 => noted(LogFilter::NAMESAKES)?.unwrap_or(0),
            true => left_from.0.saturating_sub(1),
        };
        for bucket in buckets.into_iter().flatten().filter(|it| *it != LogFilter::NAMESAKES) {
            last_removed = last_removed.max(noted(bucket)?.unwrap_or(unnoted));
        }
        // What a recovery lost, or a restore brought back, has no lines.
        let has_gap = from < retained.skipped_before
            || self.meta.backups.has_skipped_from(from)
            || self.meta.catalog.recovery_that_lost(end.max(from)).is_some()
            || self.meta.catalog.recoveries.iter().any(|it| (from..=end).contains(&it.position));
        if has_gap || from.0 <= last_removed || from >= end {
            return Ok(from);
        }

        let (from, mut scanned_bytes) = (from.max(left_from), 0);
        for row in self.view.scan(&table.key(from), &table.end()) {
            let (key, row) = row?;
            let last = rows::position_in(&key)?;
            let Some(buckets) = buckets else { return Ok(last.min(end)) };
            let ops: Vec<Op> = rows::decode(&row)?;
            let lines = (from.0..=last.0).rev().zip(ops.iter().rev());
            let shown = lines.filter(|(_, op)| op.bucket().is_some_and(|it| buckets.contains(it)));
            if let Some((first, _)) = shown.last() {
                return Ok(Position(first).min(end));
            }
            scanned_bytes += row.len();
            if last >= end || scanned_bytes >= SCANNED_BYTES {
                return Ok(last.saturating_add(1).min(end));
            }
        }
        Ok(end)
    }
}
