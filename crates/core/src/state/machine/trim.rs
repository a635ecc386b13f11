//! Removing trimmed appends, old history and old idempotency keys, a bounded amount in each record
//! so that none is slow to apply.

use serde::Deserialize;
use shardwright_api::{Etag, Op, Position};

use super::Machine;
use crate::model::index::{IndexError, Result};
use crate::model::migration::Old;
use crate::model::retained::Caps;
use crate::model::rows::{self, ByPosition, Value};
use crate::model::stored;

/// The most rows that one record removes from each table. The leader proposes one such record at a
/// time, some 25 a second under load, and 1,000 gateways add 50,000 rows of history in a second.
const ROWS: usize = 8192;
/// One record stops freeing values after this many extents. An empty value counts as one.
pub(super) const EXTENTS: usize = 1024;
/// One record stops removing history after this many bytes. A single row can have a megabyte.
const HISTORY_BYTES: u64 = 4 << 20;

impl Machine {
    pub(super) fn trim(&mut self, caps: Caps) -> Result<()> {
        self.free_released()?;
        self.collect_parts()?;
        self.trim_appends()?;
        self.trim_history(caps.history_bytes)?;
        self.trim_points(ROWS)?;
        self.trim_idempotency_keys(caps.idempotency_keys)
    }

    fn trim_appends(&mut self) -> Result<()> {
        let (from, to) = (self.meta.retained.appends_from, self.meta.retained.trimmed_before);
        if from >= to {
            return Ok(());
        }
        let table = ByPosition::Appends;
        self.begin_notes(table, from)?;
        let mut seen = 0;
        for row in self.view().scan(&table.key(from), &table.key(to)) {
            let (key, row) = row?;
            let value: Value = rows::decode(&row)?;
            self.free_unless_held(&key, &value)?;
            self.buffer.remove(&key);
            self.note_removed(table, "", rows::position_in(&key)?);
            seen += value.extents.len().max(1);
            if seen >= EXTENTS {
                self.meta.retained.appends_from = rows::position_in(&key)? + 1;
                return Ok(());
            }
        }
        self.meta.retained.appends_from = to;
        Ok(())
    }

    fn trim_history(&mut self, cap_bytes: u64) -> Result<()> {
        let before = self.meta.retained;
        if before.history_from >= before.unwanted_before() && before.history_bytes <= cap_bytes {
            return Ok(());
        }
        let table = ByPosition::History;
        self.begin_notes(table, before.history_from)?;
        // The last of some consecutive rows of one bucket. Its note stands for them all.
        let mut unnoted: Option<(String, Position)> = None;
        for row in self.view().scan(&table.key(before.history_from), &table.end()).take(ROWS) {
            let (key, row) = row?;
            let last = rows::position_in(&key)?;
            let lines = || {
                let ops: Vec<Op> = rows::decode(&row)?;
                Ok((last.saturating_add(1).saturating_sub(ops.len() as u64), ops))
            };
            let retained = &mut self.meta.retained;
            if last > self.meta.position || row.len() as u64 > retained.history_bytes {
                return Err(miscounted());
            }
            if last >= retained.unwanted_before() && retained.history_bytes <= cap_bytes {
                // The trim may end inside this row. Then only the row's first lines are removed.
                let (first, mut ops) = lines()?;
                let kept = match ops[..] {
                    // It may also end among the unused positions before a recovery's line.
                    [Op::Recover { .. } | Op::RecoverInDoubt { .. }] => 1,
                    _ => (last + 1 - retained.oldest()) as usize,
                };
                let first_kept = ops.len().checked_sub(kept).ok_or_else(miscounted)?;
                let mut rest = rows::encode(&ops.split_off(first_kept));
                rest.extend(stored::take::<Vec<Op>>(&row)?.1);
                retained.history_from = retained.oldest();
                retained.history_bytes -= (row.len() - rest.len()) as u64;
                self.buffer.put_bytes(key, rest);
                self.note_last(unnoted.take());
                self.note_removed_lines(first, &ops);
                break;
            }
            retained.history_from = last + 1;
            retained.history_bytes -= row.len() as u64;
            self.buffer.remove(key);
            match (sole_bucket(&row), &mut unnoted) {
                (Some(bucket), Some((same, position))) if bucket == same => *position = last,
                (Some(bucket), _) => self.note_last(unnoted.replace((bucket.into(), last))),
                (None, _) => {
                    self.note_last(unnoted.take());
                    lines().map(|(first, ops)| self.note_removed_lines(first, &ops))?;
                }
            }
            if before.history_bytes - self.meta.retained.history_bytes >= HISTORY_BYTES {
                break;
            }
        }
        self.note_last(unnoted);
        Ok(())
    }

    fn note_last(&mut self, line: Option<(String, Position)>) {
        if let Some((bucket, position)) = line {
            self.note_removed(ByPosition::History, &bucket, position);
        }
    }

    /// Nothing is known of what was removed before a table's first note.
    fn begin_notes(&mut self, table: ByPosition, left_from: Position) -> Result<()> {
        if self.buffer.get::<u64>(&table.last_removed(""))?.is_none() {
            self.note_removed(table, "", left_from.saturating_sub(1));
        }
        Ok(())
    }

    fn note_removed_lines(&mut self, first: Position, ops: &[Op]) {
        let mut next = first;
        for run in ops.chunk_by(|a, b| a.bucket() == b.bucket()) {
            next = next.saturating_add(run.len() as u64);
            match &run[run.len() - 1] {
                Op::DeleteBucket { bucket }
                    if self.meta.follows(Old::NotesEndWithBuckets)
                        && !self.meta.catalog.keyring.has_reader_of(bucket) =>
                {
                    self.buffer.remove(ByPosition::History.last_removed(bucket));
                }
                op if let Some(bucket) = op.bucket() => {
                    self.note_removed(ByPosition::History, bucket, next.saturating_sub(1));
                }
                _ => {}
            }
        }
    }

    fn note_removed(&mut self, table: ByPosition, bucket: &str, position: Position) {
        if !self.meta.follows(Old::TrimsLeaveNoNotes) {
            self.buffer.put(table.last_removed(bucket), &position.0);
        }
    }

    fn trim_idempotency_keys(&mut self, cap: u64) -> Result<()> {
        let kept = cap.max(self.recent_keys()?);
        let excess = self.meta.retained.idempotency_keys.saturating_sub(kept);
        if excess == 0 {
            return Ok(());
        }
        let table = ByPosition::IdempotencyKeys;
        let from = self.meta.retained.idempotency_from;
        for row in self.view().scan(&table.key(from), &table.end()).take(ROWS.min(excess as usize))
        {
            let (key, row) = row?;
            self.meta.retained.idempotency_from = rows::position_in(&key)?.saturating_add(1);
            self.meta.retained.idempotency_keys -= 1;
            self.buffer.remove(rows::idempotency(&rows::decode::<String>(&row)?));
            self.buffer.remove(key);
        }
        Ok(())
    }
}

/// The first variants of [`Op`], with their strings left where they are.
#[derive(Deserialize)]
#[allow(dead_code, reason = "the fields are there to be passed over")]
enum Skimmed<'a> {
    CreateBucket,
    DeleteBucket,
    Put(&'a [u8], &'a [u8], u64, Etag),
    Delete(&'a [u8], &'a [u8]),
}

/// The bucket of a row of history that has only puts and deletes, all in that one. Most rows do.
fn sole_bucket(row: &[u8]) -> Option<&str> {
    let (lines, mut rest): (usize, _) = postcard::take_from_bytes(row).ok()?;
    let mut sole = None;
    for _ in 0..lines {
        let line;
        (line, rest) = postcard::take_from_bytes(rest).ok()?;
        let (Skimmed::Put(bucket, ..) | Skimmed::Delete(bucket, _)) = line else { return None };
        if *sole.get_or_insert(bucket) != bucket {
            return None;
        }
    }
    str::from_utf8(sole?).ok()
}

fn miscounted() -> IndexError {
    IndexError::Invalid("history does not match its bounds".into())
}

#[cfg(test)]
mod tests {
    use shardwright_api::Key;

    use super::*;

    #[test]
    fn a_row_is_skimmed_only_if_all_its_lines_are_puts_and_deletes_in_one_bucket() {
        let key = |bucket: &str| Key { bucket: bucket.into(), key: "key".into() };
        let put = |bucket| Op::Put { key: key(bucket), size: 1 << 40, etag: Etag::of([0xff; 16]) };
        let delete = |bucket| Op::Delete { key: key(bucket) };
        assert_eq!(sole_bucket(&rows::encode(&vec![put("a"), delete("a"), put("a")])), Some("a"));
        let others = [
            delete("b"),
            Op::CreateBucket { bucket: "a".into() },
            Op::DeleteBucket { bucket: "a".into() },
            Op::Trim { before: Position(1) },
        ];
        for other in others {
            assert_eq!(sole_bucket(&rows::encode(&vec![put("a"), other])), None);
        }
    }
}
